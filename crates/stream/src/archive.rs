//! The table of slots in a node's log: for repair, history, fetch by id and `keelway slot`.
//!
//! An [`Archive`] follows the log by itself, and keeps 12 bytes for each set of the slots that are
//! not closed yet, within [`ARCHIVE_BYTES`]. Any other slot's row is folded from the segments that the log's
//! [`Catalog`](keelway_ledger::Catalog) names, in a time that grows only with the logarithm of the log's length.
//!
//! Every method but [`Archive::holdings`] and [`Archive::refresh_from_memory`] may wait for the
//! disk. No lock is held meanwhile, so those two never wait.

mod audit;
mod late;
mod lists;
mod look_up;
mod names;
mod newest;
mod row;
mod set_reader;
mod signed;
mod slots;
mod summary;
mod summary_store;
mod version;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::Arc;

use itertools::Either;
use keelway_fragment::{Root, WholeSet};
use keelway_ledger::{
    Checkpoint, LedgerError, SearchCache, Signers, decode_record, replaced_sets, split_damage,
    torn_sets,
};
use keelway_log::{LogError, LogReader, Position};
use keelway_signature::Verifier;
use keelway_types::{ConflictKind, Rules, SlotSet, decode_fragments};
use parking_lot::Mutex;

pub use self::audit::{Audit, audit_checksums, audit_segment};
pub use self::late::LateCheck;
pub use self::lists::{Conflicts, cut_to_page};
use self::look_up::Damage;
pub(crate) use self::set_reader::SetReader;
pub(crate) use self::signed::TornSigner;
use self::slots::Slots;
pub use self::summary::{ConflictSummary, DropSummary, SlotSummary};
pub use self::summary_store::{
    Remembered, SUMMARY_FOLDER, SummaryWriter, recall, summary_limit_bytes,
};
use self::version::Version;
pub use self::version::{ArchivedSet, Ending, Holdings};
use crate::walk::replay_start;

/// The most memory that an archive and a summary writer keep between calls, for the default window.
pub const ARCHIVE_BYTES: usize = 20 << 20;

/// The most slots that one call of [`Archive::held_in`] describes.
pub const MOST_SLOTS_PER_LOOK_UP: usize = 64;

/// The signature tables of 16 leaders. They are built only once sets from before a start or a reload are read.
const TABLE_BYTES: usize = 1 << 20;

/// The lock is held while this many are taken in.
const RECORDS_PER_READ: usize = 1024;

/// The first part of the answer to "what does the log hold of these slots?".
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Held {
    /// Each slot below `next` that has a record.
    pub slots: BTreeMap<u64, Holdings>,
    /// The slots below `next` of which damage keeps the log from telling what it holds.
    pub damaged: BTreeSet<u64>,
    /// Where to ask on from. It is the end of the range once all is told.
    pub next: u64,
}

/// Signed fragments that show a conflict.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    /// The rule that they break.
    pub kind: ConflictKind,
    /// As on the wire.
    pub fragments: Vec<Vec<u8>>,
}

/// Finds a slot's durable records. Clones share one index.
#[derive(Clone)]
pub struct Archive {
    reader: LogReader,
    pub(crate) signers: Signers,
    verifier: Verifier,
    /// Random, so that no position is taken for one of another log, or of this log before a rollback.
    pub(crate) run: u64,
    /// `None` until the first refresh.
    slots: Arc<Mutex<Option<Slots>>>,
    searched: Arc<SearchCache>,
}

impl Archive {
    /// Reads nothing, and takes no memory, until it is first used.
    pub fn new(reader: LogReader) -> Self {
        let run = RandomState::new().hash_one(());
        let verifier = Verifier::new(TABLE_BYTES);
        let (signers, slots, searched) = Default::default();
        Self { reader, signers, verifier, run, slots, searched }
    }

    /// Gives no set or proof that `signers` refuse, and lists no slot once they have refused it.
    pub fn checked_by(self, signers: Signers) -> Self {
        Self { signers, ..self }
    }

    /// The log that it reads.
    pub fn reader(&self) -> &LogReader {
        &self.reader
    }

    /// Takes in the records that have become durable.
    pub fn refresh(&self) -> Result<(), LedgerError> {
        unless_overtaken(|| {
            self.read_on(&self.reader)?;
            let oldest = self.reader.segments().start;
            if self.with_slots(|slots| slots.oldest < oldest) == Some(true) {
                let trimmed = Checkpoint::read_or_blank(&self.reader, oldest)?.sequencer.closed;
                self.with_slots(|slots| slots.note_oldest(oldest, trimmed));
            }
            Ok(())
        })
    }

    /// Refreshes as far as the log's memory allows, which is all the way if it is called often.
    /// If it returns false, [`Self::refresh`] must do the rest.
    pub fn refresh_from_memory(&self) -> bool {
        self.read_on(&self.reader.memory_only()).is_ok()
    }

    /// Several threads may read the same page. Only the first to come back with it takes it in.
    fn read_on(&self, reader: &LogReader) -> Result<(), LedgerError> {
        while let Some(newest) = reader.segments().next_back() {
            let next = self.with_slots(|slots| slots.next);
            let page = match next.filter(|next| *next >= self.oldest()) {
                Some(from) => {
                    Some(split_damage(reader.entries(from, RECORDS_PER_READ).map_err(Into::into))?)
                }
                None => None,
            };
            let (Some(from), Some(Ok(page))) = (next, &page) else {
                let checkpoint = Checkpoint::read(reader, newest)?;
                let first = replay_start(reader, newest, &checkpoint.sequencer);
                let mut fresh = Slots::new(first, newest, checkpoint);
                // The checkpoint may name proofs that have been trimmed since.
                fresh.late.forget_before(0, reader.segments().start);
                // Damage is left behind like a trim, unless a slot that is not closed began before it.
                if let Some(Err(damage)) = page.filter(|_| Some(fresh.next) <= next) {
                    return Err(damage);
                }
                let mut slots = self.slots.lock();
                if slots.as_ref().map(|slots| slots.next) == next {
                    *slots = Some(fresh);
                }
                continue;
            };
            let records: Vec<_> =
                page.entries.iter().map(decode_record).collect::<Result<_, _>>()?;
            if let Some(slots) = self.slots.lock().as_mut().filter(|slots| slots.next == from) {
                for (entry, record) in page.entries.iter().zip(&records) {
                    slots.note(entry.position, record);
                }
                slots.next = page.next;
            }
            if records.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// The memory that its index takes now.
    pub fn memory_bytes(&self) -> usize {
        self.with_slots(|slots| slots.bytes()).unwrap_or_default()
    }

    /// What was logged of a slot by the last refresh, from memory alone. `None` if nothing was, and
    /// perhaps if the slot is closed.
    pub fn holdings(&self, slot: u64) -> Option<Holdings> {
        let oldest = self.oldest();
        let holdings = |version: &Version| match version.first >= oldest
            && !self.signers.has_refused(slot, version.first..=version.last_set)
        {
            true => self.untorn(slot, version),
            false => Holdings { ending: version.ending(), ..Holdings::default() },
        };
        self.with_slots(|slots| slots.get(slot)?.latest().map(holdings))?
    }

    /// What the log holds of the lowest of these slots, however old they are and wherever in the log
    /// they lie. Stretches that it lacks are passed over in a call or two. It fails if damage hides one.
    pub fn held_in(&self, range: Range<u64>) -> Result<Held, LedgerError> {
        let (held, damage) = self.held_and_damage(std::slice::from_ref(&range))?;
        let held = Held { next: held.next.min(range.end), ..held };
        damage.into_values().next().map_or(Ok(held), Err)
    }

    /// As [`Self::held_in`], for any number of ranges, and damage costs only the slots that it hides.
    /// `next` is `u64::MAX` once all is told.
    pub fn held_among(&self, ranges: &[Range<u64>]) -> Result<Held, LedgerError> {
        let (held, damage) = self.held_and_damage(ranges)?;
        Ok(Held { damaged: damage.into_keys().collect(), ..held })
    }

    fn held_and_damage(&self, ranges: &[Range<u64>]) -> Result<(Held, Damage), LedgerError> {
        unless_overtaken(|| {
            let begun = self.begun_among(ranges)?;
            let mut next = begun.get(MOST_SLOTS_PER_LOOK_UP - 1).map_or(u64::MAX, |last| last + 1);
            let (slots, damage) =
                self.look_up_all(&begun, |slot, it| Some(self.usable(slot, it)))?;
            // Checkpoints fill in old holes, and one can be millions of slots wide.
            if slots.is_empty() && damage.is_empty() && next < u64::MAX {
                let unclosed = self.with_slots(|slots| slots.lowest_unclosed(next)).flatten();
                next =
                    unclosed.into_iter().chain(self.lowest_closed(next)?).min().unwrap_or(u64::MAX);
            }
            Ok((Held { slots, next, ..Held::default() }, damage))
        })
    }

    fn usable(&self, slot: u64, version: &Version) -> Holdings {
        if version.is_replaced.is_none()
            && self.signers.has_refused(slot, version.first..=version.last_set)
        {
            self.signers.note_lacking(slot, version.first);
            return Holdings::default();
        }
        self.untorn(slot, version)
    }

    /// Leaves out the indices of the slot's torn sets. One is given up before its replacement is durable.
    fn untorn(&self, slot: u64, version: &Version) -> Holdings {
        let mut held = version.holdings();
        // In this order, a set that is being given up is on at least one list.
        let (torn, replaced) = (torn_sets(&self.reader), replaced_sets(&self.reader));
        let replaced = replaced.filter(|&(at, _)| !version.is_late || version.lists(at));
        for (position, claim) in torn.chain(replaced).filter(|(_, claim)| claim.key.slot == slot) {
            if version.is_beside_block(position) {
                continue;
            }
            let mut ranges = rangemap::RangeSet::from_iter(held.ranges);
            ranges.remove(claim.key.index..claim.end());
            held.ranges = ranges.into_iter().collect();
        }
        held
    }

    /// Whether the slot has a torn set, and no block that is whole without it. It may wait for the disk.
    pub(crate) fn is_torn(&self, slot: u64) -> Result<bool, LedgerError> {
        let held = || self.held_in(slot..slot.saturating_add(1));
        Ok(has_torn_set(&self.reader, slot)
            && held()?.slots.get(&slot).and_then(Holdings::block_id).is_none())
    }

    /// The id of the slot's logged block, if one of its sets is torn. It may wait for the disk.
    pub fn torn_block(&self, slot: u64) -> Option<Root> {
        self.is_torn(slot).ok().filter(|&is_torn| is_torn)?;
        match self.held_in(slot..slot.saturating_add(1)).ok()?.slots.get(&slot)?.ending? {
            Ending::Complete { id } => Some(id),
            Ending::Abandoned(_) => None,
        }
    }

    /// Whether the slot's logged block has a torn set, and another id than this. It may wait for the disk.
    pub fn has_torn_rival(&self, slot: u64, id: Root) -> bool {
        self.torn_block(slot).is_some_and(|logged| logged != id)
    }

    /// Changes whenever a set that could not be given may have become one that can.
    pub(crate) fn edition(&self) -> u64 {
        self.signers.schedule_number() + self.reader.torn_blobs_ended()
    }

    /// The log holds nothing of any lower slot. `None` if it holds no slot at all.
    pub fn oldest_slot(&self) -> Result<Option<u64>, LedgerError> {
        unless_overtaken(|| {
            self.refresh()?;
            let known = self.with_slots(|it| (it.is_lowest_known, it.oldest, it.lowest()));
            let Some((is_known, oldest, lowest)) = known else { return Ok(None) };
            if is_known {
                return Ok(lowest);
            }
            let closed = self.lowest_closed(0)?;
            if let Some(slots) = self.slots.lock().as_mut().filter(|slots| slots.oldest == oldest) {
                slots.note_closed(closed);
                slots.is_lowest_known = true;
            }
            Ok(lowest.into_iter().chain(closed).min())
        })
    }

    /// The lowest of these slots that may have a record in the log.
    fn begun_among(&self, ranges: &[Range<u64>]) -> Result<Vec<u64>, LedgerError> {
        self.refresh()?;
        let mut wanted = SlotSet::default();
        wanted.insert_runs(ranges.iter().cloned());
        if self.with_slots(|slots| slots.last_trimmed).flatten() >= wanted.first() {
            wanted.remove_run(0..self.oldest_slot()?.unwrap_or(u64::MAX));
        }
        let begun = self.with_slots(|slots| slots.begun_among(&wanted, MOST_SLOTS_PER_LOOK_UP));
        Ok(begun.unwrap_or_default())
    }

    /// Whether the slot has begun and not ended. Its [`Holdings`] alone can't tell, since a trim may take a
    /// slot's ending and leave sets that were logged after it.
    pub(crate) fn is_open(&self, slot: u64) -> Result<bool, LedgerError> {
        let held = self.held_in(slot..slot.saturating_add(1))?;
        let oldest = self.oldest();
        Ok(held.slots.get(&slot).is_some_and(|it| it.ending.is_none())
            && self.with_slots(|slots| slots.is_unclosed_since(slot, oldest)) == Some(true))
    }

    /// The slots that had begun and not ended by the last refresh, from memory alone.
    pub fn open_slots(&self) -> Vec<u64> {
        self.with_slots(|slots| slots.open()).unwrap_or_default()
    }

    /// Whether the log has lost its first segment.
    pub fn is_trimmed(&self) -> bool {
        self.reader.segments().start > 0
    }

    /// The oldest slot of a log that is trimmed, or `u64::MAX` if none can be found. 0 for any other log.
    pub fn trimmed_below(&self) -> u64 {
        if self.is_trimmed() { self.oldest_slot().ok().flatten().unwrap_or(u64::MAX) } else { 0 }
    }

    /// A slot's logged sets, in index order, whether or not they were delivered.
    pub fn sets(&self, slot: u64) -> Result<Vec<ArchivedSet>, LedgerError> {
        self.sets_in(slot, 0..u32::MAX)
    }

    /// The logged sets of a slot that cover any of these data indices, in index order.
    pub fn sets_in(&self, slot: u64, indices: Range<u32>) -> Result<Vec<ArchivedSet>, LedgerError> {
        self.look_up(slot, |version| version.sets_in(&indices))
    }

    /// The sets that the log has trimmed since the slot was closed or looked up, if that was lately. It reads only memory.
    pub fn trimmed_sets(&self, slot: u64) -> Vec<ArchivedSet> {
        let oldest = self.oldest();
        self.with_slots(|slots| Some(slots.get(slot)?.sets_before(oldest)))
            .flatten()
            .unwrap_or_default()
    }

    /// Reads these sets in this order, ahead of their use. Those that are torn, or that their leader did not sign, are left out.
    pub fn read_sets(
        &self,
        sets: Vec<ArchivedSet>,
    ) -> impl Iterator<Item = Result<WholeSet, LedgerError>> + use<> {
        let reader = SetReader::new(self);
        reader.will_read(&sets);
        sets.into_iter().filter_map(move |set| reader.read(set, true).transpose())
    }

    /// The first proof of each kind of conflict in a slot.
    pub fn proofs(&self, slot: u64) -> Result<Vec<Proof>, LedgerError> {
        let mut proofs = Vec::new();
        let logged = |version: &Version| Some(version.proofs.clone());
        for (kind, position) in self.look_up(slot, logged)? {
            let fragments = read_fragments(&self.reader, position)?;
            if self.signers.admits_fragments(position, &fragments) {
                proofs.push(Proof { kind, fragments });
            } else if kind.abandons() {
                self.signers.note_lacking(slot, position);
            }
        }
        Ok(proofs)
    }

    /// The logged set with `root` and those that it chains back to, last first, until they cover
    /// `indices` indices or the log lacks one. They need not have been delivered, and are not checked against each other.
    ///
    /// Under Solana's rules, either id of a block stands for its last root, and its sets go on across a break in the chain.
    pub fn chain(
        &self,
        slot: u64,
        mut root: Root,
        indices: u32,
    ) -> Result<impl Iterator<Item = Result<WholeSet, LedgerError>>, LedgerError> {
        let mut earlier = self.leaders_sets(slot)?;
        let held = match self.rules_of(slot) {
            Rules::Keelway => Holdings::default(),
            Rules::Solana => self.look_up(slot, |version| Some(version.holdings()))?,
        };
        let is_id = held.ending == Some(Ending::Complete { id: root })
            || held.alpenglow.is_some_and(|it| it.id == root);
        root = held.last_root.filter(|_| is_id).unwrap_or(root);
        let is_whole = held.block_id().is_some();
        let has_break = held.proof_kinds.contains(&ConflictKind::ChainBreak)
            && (is_whole || !held.proof_kinds.iter().any(|kind| kind.abandons()));
        if has_break && is_whole {
            ArchivedSet::keep_tiling(&mut earlier, held.end);
        }
        earlier.truncate(self.position_of(&earlier, &root)?.map_or(0, |at| at + 1));
        if has_break {
            return Ok(Either::Left(self.across_breaks(earlier, root, indices)));
        }
        let from = earlier.last().map_or(0, |last| last.end().saturating_sub(indices.max(1)));
        earlier.retain(|set| set.end() > from);
        let mut covered = 0;
        let mut reads = self.read_kept(earlier.iter().rev().copied().collect());
        // Asking the index first stops it at a hole, where reading on would find nothing.
        Ok(Either::Right(std::iter::from_fn(move || {
            earlier.truncate(earlier.iter().rposition(|set| set.may_have_root(&root))?);
            // A lying leader's sets can overlap, and so hold more indices than they span.
            (covered < indices.max(1)).then_some(())?;
            let read = reads.find(|read| !read.as_ref().is_ok_and(|set| *set.root() != root))?;
            Some(read.inspect(|set| {
                root = *set.chained_root();
                covered += u32::from(set.coding().shape.k);
            }))
        })))
    }

    /// The last of these sets of a block, which must have `root`, and those before it.
    ///
    /// A peer can't name the set beyond a break. Once it has seen one, it asks on from a set that it has. So
    /// this gives two sets at least, and never stops just short of the first break.
    fn across_breaks(
        &self,
        mut sets: Vec<ArchivedSet>,
        root: Root,
        indices: u32,
    ) -> impl Iterator<Item = Result<WholeSet, LedgerError>> {
        let from = sets.last().map_or(0, |last| last.end().saturating_sub(indices));
        sets.reverse();
        let hole = sets.windows(2).position(|pair| pair[0].start() != pair[1].end());
        sets.truncate(hole.map_or(usize::MAX, |hole| hole + 1));
        let wanted = sets.partition_point(|set| set.end() > from).max(2);
        sets.truncate(wanted + 1);
        let (mut chained_root, mut has_crossed) = (root, false);
        self.read_kept(sets).enumerate().map_while(move |(nth, read)| {
            let Ok(set) = &read else { return Some(read) };
            let is_break = std::mem::replace(&mut chained_root, *set.chained_root()) != *set.root();
            let is_given =
                if nth == 0 { !is_break } else { nth < wanted || is_break && !has_crossed };
            has_crossed |= is_break;
            is_given.then_some(read)
        })
    }

    /// Which of `sets` may have this root. The disk is read only if several share its first bytes.
    fn position_of(&self, sets: &[ArchivedSet], root: &Root) -> Result<Option<usize>, LedgerError> {
        let mut likely = (0..sets.len()).filter(|&at| sets[at].may_have_root(root));
        let last_resort = likely.next();
        for at in likely {
            let read = self.read_kept(vec![sets[at]]).next().transpose()?;
            if read.is_some_and(|set| set.root() == root) {
                return Ok(Some(at));
            }
        }
        Ok(last_resort)
    }

    /// Leaves out the sets that have just been trimmed.
    fn read_kept(
        &self,
        sets: Vec<ArchivedSet>,
    ) -> impl Iterator<Item = Result<WholeSet, LedgerError>> {
        let read = self.read_sets(sets);
        read.filter(|read| !matches!(read, Err(LedgerError::Log(LogError::Trimmed { .. }))))
    }

    fn oldest(&self) -> Position {
        Position::start_of(self.reader.segments().start)
    }

    fn with_slots<T>(&self, with: impl FnOnce(&mut Slots) -> T) -> Option<T> {
        self.slots.lock().as_mut().map(with)
    }
}

/// Starts again if a trim overtakes the reading.
fn unless_overtaken<T>(mut read: impl FnMut() -> Result<T, LedgerError>) -> Result<T, LedgerError> {
    loop {
        match read() {
            Err(LedgerError::Log(LogError::Trimmed { .. })) => {}
            outcome => return outcome,
        }
    }
}

/// Whether the log lacks the bytes of one of the slot's sets.
pub(crate) fn has_torn_set(log: &LogReader, slot: u64) -> bool {
    torn_sets(log).any(|(_, claim)| claim.key.slot == slot)
}

/// The same, also for a version that another has replaced.
pub(crate) fn has_torn_version(log: &LogReader, slot: u64) -> bool {
    torn_sets(log).chain(replaced_sets(log)).any(|(_, claim)| claim.key.slot == slot)
}

/// The fragments in the blob of a conflict's record.
fn read_fragments(reader: &LogReader, position: Position) -> Result<Vec<Vec<u8>>, LedgerError> {
    decode_fragments(&reader.blob(position)?).map_err(|_| LedgerError::Undecodable(position))
}
