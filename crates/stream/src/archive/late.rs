//! Late blocks, whose records lie apart from the rest of their slot's: holding a new one against
//! what the log has, and reading a logged one back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use keelway_fragment::{Fragment, FragmentBuf, SignedSet, WholeSet};
use keelway_ledger::{LedgerError, Signers};
use keelway_log::{BLOCK_BYTES, LogError, LogReader, Position};
use keelway_sequencer::LatePart;
use keelway_types::{Claim, Event, MAX_LOG_BYTES_PER_SLOT, Record, Tag};

use super::{read_fragments, unless_overtaken};
use crate::walk::{first_checkpoint, first_segment_of, split_damage, walk};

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

impl LateCheck {
    /// Sets from earlier tries, which lie in the segments `tried_in`, count like any others. What can't
    /// be read counts as trimmed, or it would keep the block out for good.
    pub(super) fn new(
        reader: &LogReader,
        signers: &Signers,
        slot: u64,
        tried_in: &BTreeSet<u64>,
    ) -> Result<Self, LedgerError> {
        unless_overtaken(|| {
            let (mut logged, mut slot_bytes) = (Vec::new(), 0);
            let mut note = |position, record: &Record| {
                let (Claim { key, root, .. }, bytes) = match *record {
                    _ if record.slot() != Some(slot) => return,
                    Record::Set(set) | Record::LateSet { set, logged_at: None } => {
                        (set.claim, Some(set.bytes))
                    }
                    Record::Remnant { claim, .. } => (claim, None),
                    _ => return,
                };
                // Each may have had a commit of its own, and a remnant has up to two fragments.
                slot_bytes += u64::from(bytes.unwrap_or(0)) + BLOCK_BYTES as u64;
                let (root, is_whole) = (Tag::of(&root), bytes.is_some());
                logged.push(LoggedClaim { index: key.index, root, position, is_whole });
            };
            let mut from = first_segment_of(reader, slot)?.map(|first| first.segment);
            while let Some(mut next) = from.take().map(Position::start_of) {
                let walked = walk(reader, &mut next, |position, record| {
                    if !matches!(record, Record::LateSet { .. }) {
                        note(position, record);
                    }
                    Ok(stop_if(*record == Record::Closed { slot }))
                });
                if split_damage(walked)?.is_err() {
                    let later =
                        first_checkpoint(reader, next.segment() + 1..reader.segments().end)?;
                    from = later.filter(|(_, at)| !at.closed.contains(slot)).map(|later| later.0);
                }
            }
            for &segment in tried_in.range(reader.segments().start..) {
                let walked = walk(reader, &mut Position::start_of(segment), |position, record| {
                    let is_past = position.segment() > segment;
                    if !is_past && matches!(record, Record::LateSet { .. }) {
                        note(position, record);
                    }
                    Ok(stop_if(is_past))
                });
                _ = split_damage(walked)?;
            }
            logged.sort_unstable_by_key(|it| std::cmp::Reverse(it.index));
            let avoids_copies = slot_bytes > MAX_LOG_BYTES_PER_SLOT / 2;
            Ok(Self { reader: reader.clone(), signers: signers.clone(), logged, avoids_copies })
        })
    }

    /// The roots of the sets, whole or not, that are yet to be compared.
    pub fn roots(&self) -> Vec<Tag> {
        self.logged.iter().map(|it| it.root).collect()
    }

    /// What the ledger must log for the block's next set. It may wait for the disk.
    ///
    /// The block's sets tile the slot, so a logged set that is none of them breaks a rule.
    pub fn next(&mut self, set: SignedSet) -> Result<LatePart, LedgerError> {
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
            } else if let Some(conflict) = LatePart::conflict(&set, self.witnesses(&other)?) {
                return Ok(conflict);
            }
        }
        Ok(LatePart::Set { set, logged_at })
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

/// Gathers late records into a `T` for each block. Tries that a crash cut short come to nothing.
pub struct LateRecords<T> {
    /// The latest try that has sets and no end yet, with its slot. Only one is logged at a time.
    latest: Option<(u64, T)>,
    /// The try whose next record is its last. A late proof may come between another block's sets.
    ending: Option<(u64, T)>,
}

impl<T> Default for LateRecords<T> {
    fn default() -> Self {
        Self { latest: None, ending: None }
    }
}

/// What is made of the records of one slot.
pub trait SlotRecords {
    /// Starts at a slot's first late record. Earlier ones of its block were missed if `is_partial`.
    fn for_late(slot: u64, first: Position, is_partial: bool) -> Self;
    /// Takes in the next record.
    fn note_late(&mut self, position: Position, record: &Record);
}

impl<T: SlotRecords> LateRecords<T> {
    pub fn is_under_way(&self) -> bool {
        self.latest.is_some() || self.ending.is_some()
    }

    /// Takes in any record. `Break` says that it was a late one, with the result if it was the last.
    pub fn note(&mut self, position: Position, record: &Record) -> ControlFlow<Option<(u64, T)>> {
        let (slot, starts, is_end) = match *record {
            Record::LateSet { set, .. } => (set.claim.key.slot, set.claim.key.index == 0, false),
            Record::LateEnd { slot, first_segment } => (slot, first_segment.is_none(), true),
            Record::Event { event: Event::Late { .. } | Event::Conflict { .. }, .. }
                if self.ending.is_some() =>
            {
                return ControlFlow::Break(self.ending.take().map(|(slot, mut made)| {
                    made.note_late(position, record);
                    (slot, made)
                }));
            }
            _ => return ControlFlow::Continue(()),
        };
        let earlier = self.latest.take_if(|(of, _)| *of == slot).filter(|_| !starts);
        let mut made = earlier.map_or_else(|| T::for_late(slot, position, !starts), |it| it.1);
        made.note_late(position, record);
        self.ending = None;
        *(if is_end { &mut self.ending } else { &mut self.latest }) = Some((slot, made));
        ControlFlow::Break(None)
    }
}

/// Reads the late records of these slots, given the segment in which each one's start.
pub fn read_late<T: SlotRecords>(
    reader: &LogReader,
    mut segments: BTreeMap<u64, u64>,
    mut found: impl FnMut(u64, T),
) -> Result<(), LedgerError> {
    while let Some(&first) = segments.values().min() {
        let mut records = LateRecords::default();
        if first >= reader.segments().start {
            walk(reader, &mut Position::start_of(first), |position, record| {
                if record.slot().is_some_and(|slot| segments.get(&slot) == Some(&first))
                    && let ControlFlow::Break(Some((slot, made))) = records.note(position, record)
                {
                    segments.remove(&slot);
                    found(slot, made);
                    return Ok(stop_if(segments.values().all(|&segment| segment != first)));
                }
                Ok(ControlFlow::Continue(()))
            })?;
        }
        segments.retain(|_, segment| *segment != first);
    }
    Ok(())
}

pub(super) fn stop_if(is_last: bool) -> ControlFlow<()> {
    if is_last { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}
