//! Holds a late block against what the log has of its slot.

use keelway_fragment::{Fragment, FragmentBuf, SignedSet, WholeSet};
use keelway_ledger::{Key, LedgerError, Logged, Order, Signers, split_damage};
use keelway_log::{BLOCK_BYTES, LogError, LogReader, Position};
use keelway_sequencer::Arrival;
use keelway_types::{CheckedProof, Claim, MAX_LOG_BYTES_PER_SLOT, Record, Tag};

use super::{Archive, read_fragments, unless_overtaken};

/// Holds a late block's sets, in index order, against what the log has of their slot.
pub struct LateCheck {
    reader: LogReader,
    signers: Signers,
    /// The records that are yet to be compared, highest set index first.
    logged: Vec<LoggedClaim>,
    /// A copy of each set keeps the block whole for longest, but could take this slot past its limit.
    avoids_copies: bool,
}

struct LoggedClaim {
    index: u32,
    root: Tag,
    position: Position,
    is_whole: bool,
}

impl Archive {
    /// Starts checking a late block of this slot against what the log has of it. Sets from earlier tries count
    /// like any others. What can't be read counts as trimmed, or it would keep the block out for good.
    pub fn check_late(&self, slot: u64) -> Result<LateCheck, LedgerError> {
        unless_overtaken(|| {
            let (mut logged, mut slot_bytes) = (Vec::new(), 0);
            let mut search = self.search(Key::Slot, slot..=slot, Order::Log)?;
            while let Some(found) = search.next_segment()? {
                for Logged { position, record } in found.records.unwrap_or_default() {
                    let (Claim { key, root, .. }, bytes) = match record {
                        Record::Set(set) | Record::LateSet { set, logged_at: None } => {
                            (set.claim, Some(set.bytes))
                        }
                        Record::Remnant { claim, .. } => (claim, None),
                        _ => continue,
                    };
                    // Each may have had a commit of its own, and a remnant has up to two fragments.
                    slot_bytes += u64::from(bytes.unwrap_or(0)) + BLOCK_BYTES as u64;
                    let (root, is_whole) = (Tag::of(&root), bytes.is_some());
                    logged.push(LoggedClaim { index: key.index, root, position, is_whole });
                }
            }
            logged.sort_unstable_by_key(|it| std::cmp::Reverse(it.index));
            let avoids_copies = slot_bytes > MAX_LOG_BYTES_PER_SLOT / 2;
            let (reader, signers) = (self.reader.clone(), self.signers.clone());
            Ok(LateCheck { reader, signers, logged, avoids_copies })
        })
    }
}

impl LateCheck {
    /// For a block that is to take the place of whatever the log has.
    pub fn pass_over_all(&mut self) {
        self.logged.clear();
    }

    /// What the ledger must log for the block's next set. It may wait for the disk.
    ///
    /// The block's sets tile the slot, so a logged set that is none of them breaks a rule.
    pub fn next(&mut self, set: SignedSet) -> Result<Arrival, LedgerError> {
        let (own, mut logged_at) = ((set.key().index, Tag::of(set.root())), None);
        while let Some(other) = self.logged.pop_if(|it| it.index < set.end() || set.ends_block()) {
            if (other.index, other.root) == own {
                let is_kept = self.reader.segments().contains(&other.position.segment());
                let is_reused = self.avoids_copies
                    && other.is_whole
                    && is_kept
                    && (!self.signers.needs_check(other.position)
                        || !self.witnesses(&other)?.is_empty());
                logged_at = logged_at.max(is_reused.then_some(other.position));
            } else if let Some(proof) =
                CheckedProof::between(&set, self.witnesses(&other)?, self.reader.rules())
            {
                return Ok(Arrival::Proof(proof));
            }
        }
        Ok(Arrival::Set { set, logged_at })
    }

    fn witnesses(&self, claim: &LoggedClaim) -> Result<Vec<FragmentBuf>, LedgerError> {
        let read = read_witnesses(&self.reader, &self.signers, claim.position, claim.is_whole);
        Ok(split_damage(read)?.unwrap_or_default())
    }
}

/// The fragments that show the claim of a logged set or remnant. None if a trim has taken them
/// meanwhile, if they are torn, or if the slot's leader did not sign them.
pub(super) fn read_witnesses(
    reader: &LogReader,
    signers: &Signers,
    position: Position,
    is_whole: bool,
) -> Result<Vec<FragmentBuf>, LedgerError> {
    let read = || {
        let fragments = match is_whole {
            true => WholeSet::from_image(reader.blob(position)?).ok().map(|set| {
                match signers.admits_set(position, &set) {
                    true => Claim::witnesses_of(&set),
                    false => Vec::new(),
                }
            }),
            false => Some(read_fragments(reader, position)?)
                .filter(|fragments| signers.admits_fragments(position, fragments))
                .iter()
                .flatten()
                .map(|it| Some(Fragment::parse(it, reader.chain_version()).ok()?.to_buf()))
                .collect(),
        };
        fragments.ok_or(LedgerError::Undecodable(position))
    };
    match read() {
        Err(LedgerError::Log(LogError::Trimmed { .. } | LogError::Torn { .. })) => Ok(Vec::new()),
        outcome => outcome,
    }
}
