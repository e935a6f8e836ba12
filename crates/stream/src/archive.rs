//! Look-ups by slot in a node's log: for repair, history, fetch by id and `keelway slot`.
//!
//! An [`Archive`] follows the log by itself, and keeps 12 bytes for each set of the slots that are
//! not closed yet, within [`ARCHIVE_BYTES`]. Any other slot is found on the disk, in a time that
//! grows only with the logarithm of the log's length.
//!
//! Every method but [`Archive::holdings`] and [`Archive::refresh_from_memory`] may wait for the
//! disk. No lock is held meanwhile, so those two never wait.

mod audit;
mod late;
mod search;
mod shelves;
mod slot_index;
mod slots;
mod summary;
mod summary_store;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use keelway_fragment::{Root, WholeSet};
use keelway_ledger::{Checkpoint, LedgerError, Signers, decode_record, replaced_sets, torn_sets};
use keelway_log::{LogError, LogReader, Position};
use keelway_types::{ConflictKind, SlotSet, decode_fragments};
use parking_lot::Mutex;

pub use self::audit::{Audit, audit_checksums, audit_segment};
pub use self::late::LateCheck;
use self::late::read_late;
use self::search::{Damage, Need, end_of_hole, index_slots};
pub use self::shelves::cut_to_page;
use self::slot_index::SlotIndex;
pub use self::slot_index::{ArchivedSet, Ending, Holdings};
use self::slots::Slots;
pub use self::summary::{ConflictSummary, DropSummary, SlotSummary};
pub use self::summary_store::{
    Remembered, SUMMARY_FOLDER, SummaryWriter, recall, summary_limit_bytes,
};
use crate::walk::{replay_start, split_damage};

/// The most memory that an archive and a summary writer keep between calls, for the default window.
pub const ARCHIVE_BYTES: usize = 20 << 20;

/// The most slots that one call of [`Archive::held_in`] describes.
pub const MOST_SLOTS_PER_LOOK_UP: usize = 64;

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
    /// `None` until the first refresh.
    slots: Arc<Mutex<Option<Slots>>>,
}

impl Archive {
    /// Reads nothing, and takes no memory, until it is first used.
    pub fn new(reader: LogReader) -> Self {
        Self { reader, signers: Signers::default(), slots: Arc::default() }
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
            self.follow_shelves()?;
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
            && self.with_slots(|slots| slots.segment_with_shelves()).flatten().is_none()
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
                let snapshot = Checkpoint::read(reader, newest)?.sequencer;
                let mut fresh = Slots::new(replay_start(reader, newest, &snapshot), snapshot);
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
        let holdings = |index: &SlotIndex| match index.first >= oldest
            && !self.signers.has_refused(slot, index.first..=index.last_set)
        {
            true => self.untorn(slot, index),
            false => Holdings { ending: index.ending(), ..Holdings::default() },
        };
        self.with_slots(|slots| slots.get(slot).map(holdings))?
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
            let (begun, oldest) = (self.begun_among(ranges)?, self.oldest());
            let next = begun.get(MOST_SLOTS_PER_LOOK_UP - 1).map_or(u64::MAX, |last| last + 1);
            let (mut held, mut on_disk) = (Held { next, ..Held::default() }, BTreeSet::new());
            let (mut with_one_version, mut damage) = (Vec::new(), Damage::new());
            for slot in begun {
                match split_damage(self.signed_version(slot))? {
                    Ok(Some(index)) => _ = held.slots.insert(slot, self.untorn(slot, &index)),
                    Ok(None) => with_one_version.push(slot),
                    Err(error) => _ = damage.insert(slot, error),
                }
            }
            self.with_slots(|slots| {
                for slot in with_one_version {
                    let is_whole = |it: &&SlotIndex| it.first >= oldest && !it.lacks_late_conflicts;
                    match slots.get(slot).filter(is_whole) {
                        Some(index) => _ = held.slots.insert(slot, self.usable(slot, index)),
                        None => _ = on_disk.insert(slot),
                    }
                }
            });
            for (slot, index) in self.read_indexes(on_disk, Need::Everything, &mut damage)? {
                held.slots.insert(slot, self.usable(slot, &index));
                self.with_slots(|slots| slots.cache(slot, index));
            }
            if held.slots.is_empty() && damage.is_empty() && next < u64::MAX {
                let closed: Option<SlotSet> = self.with_slots(|slots| slots.closed.clone());
                let end = end_of_hole(&self.reader, next - 1, &closed.unwrap_or_default());
                held.next = split_damage(end)?.unwrap_or(next);
            }
            Ok((held, damage))
        })
    }

    fn usable(&self, slot: u64, index: &SlotIndex) -> Holdings {
        if self.signers.has_refused(slot, index.first..=index.last_set) {
            self.signers.note_lacking(slot, index.first);
            return Holdings::default();
        }
        self.untorn(slot, index)
    }

    /// Leaves out the indices of the slot's torn sets.
    fn untorn(&self, slot: u64, index: &SlotIndex) -> Holdings {
        let mut held = index.holdings();
        let replaced = replaced_sets(&self.reader).filter(|_| !index.is_late);
        for (_, claim) in
            torn_sets(&self.reader).chain(replaced).filter(|(_, claim)| claim.key.slot == slot)
        {
            let mut ranges = rangemap::RangeSet::from_iter(held.ranges);
            ranges.remove(claim.key.index..claim.end());
            held.ranges = ranges.into_iter().collect();
        }
        held
    }

    /// Whether the slot's logged block has a torn set, and another id than this. It may wait for the disk.
    pub fn has_torn_rival(&self, slot: u64, id: Root) -> bool {
        let ending = || self.held_in(slot..slot.saturating_add(1)).ok()?.slots.get(&slot)?.ending;
        has_torn_set(&self.reader, slot)
            && matches!(ending(), Some(Ending::Complete { id: logged }) if logged != id)
    }

    /// Changes whenever a set that could not be given may have become one that can.
    pub(crate) fn edition(&self) -> u64 {
        self.signers.schedule_number() + self.reader.torn_blobs_ended()
    }

    /// The log holds nothing of any lower slot. `None` if it holds no slot at all.
    pub fn oldest_slot(&self) -> Result<Option<u64>, LedgerError> {
        let everything = std::slice::from_ref(&(0..u64::MAX));
        Ok(unless_overtaken(|| self.begun_among(everything))?.first().copied())
    }

    /// Starts checking a late block of this slot against what the log has of it.
    pub fn check_late(&self, slot: u64) -> Result<LateCheck, LedgerError> {
        self.refresh()?;
        let tried_in = self.with_slots(|slots| slots.late.tried_in(slot));
        LateCheck::new(&self.reader, &self.signers, slot, &tried_in.unwrap_or_default())
    }

    /// The slots that a logged block names as its parent from far above, by the last refresh.
    pub fn far_parents(&self) -> SlotSet {
        self.with_slots(|slots| slots.late.far_parents.clone()).unwrap_or_default()
    }

    /// Indexes from the disk those of these slots that the log has records of. A slot that damage
    /// touches goes in `damage` instead, unless all the sets of its block lie outside it.
    fn read_indexes(
        &self,
        wanted: BTreeSet<u64>,
        need: Need,
        damage: &mut Damage,
    ) -> Result<BTreeMap<u64, SlotIndex>, LedgerError> {
        let mut late_by_segment = BTreeMap::<u64, BTreeMap<u64, u64>>::new();
        self.with_slots(|slots| {
            for (slot, segment) in
                wanted.iter().filter_map(|&it| Some((it, slots.late.segment_of(it)?)))
            {
                late_by_segment.entry(segment).or_default().insert(slot, segment);
            }
        });
        let mut indexes = index_slots(&self.reader, wanted, need, damage)?;
        for late in late_by_segment.into_values() {
            let read = read_late(&self.reader, late.clone(), |slot, late: SlotIndex| {
                let index = late.following(indexes.remove(&slot));
                indexes.insert(slot, index);
            });
            if let Err(error) = split_damage(read)? {
                damage.extend(late.into_keys().map(|slot| (slot, error.clone())));
            }
        }
        damage.retain(|&slot, _| {
            let whole = indexes.remove(&slot).filter(|it| it.holdings().whole_id().is_some());
            let Some(mut index) = whole else { return true };
            index.lacks_late_conflicts = true;
            indexes.insert(slot, index);
            false
        });
        for ((slot, kind), at) in self.late_conflicts(&indexes.keys().copied().collect())? {
            indexes.entry(slot).and_modify(|index| index.add_proofs([(kind, at)]));
        }
        Ok(indexes)
    }

    /// The lowest of these slots that may have a record in the log.
    fn begun_among(&self, ranges: &[Range<u64>]) -> Result<Vec<u64>, LedgerError> {
        self.refresh()?;
        let ranges = ranges.iter().filter(|range| !range.is_empty());
        let wanted = ranges.map(|range| range.start..=range.end - 1).collect();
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
        self.look_up(slot, Need::Sets, |index| index.sets_in(&indices))
    }

    /// Reads these sets in this order, ahead of their use. Those that are torn, or that their leader did not sign, are left out.
    pub fn read_sets(
        &self,
        sets: Vec<ArchivedSet>,
    ) -> impl Iterator<Item = Result<WholeSet, LedgerError>> + use<> {
        let reader = self.reader.reading_ahead();
        reader.will_read(sets.iter().map(|set| (set.position, set.most_image_bytes())));
        let signers = self.signers.clone();
        let read = move |logged| {
            let Some((set, is_admitted)) = read_set(&reader, &signers, logged)? else {
                return Ok(None);
            };
            if !is_admitted {
                signers.note_lacking(set.key().slot, logged.position);
            }
            Ok(is_admitted.then_some(set))
        };
        sets.into_iter().map(read).filter_map(Result::transpose)
    }

    /// The first proof of each kind of conflict in a slot.
    pub fn proofs(&self, slot: u64) -> Result<Vec<Proof>, LedgerError> {
        let mut proofs = Vec::new();
        let logged = |index: &SlotIndex| Some(index.proofs.clone());
        for (kind, position) in self.look_up(slot, Need::Everything, logged)? {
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
    pub fn chain(
        &self,
        slot: u64,
        mut root: Root,
        indices: u32,
    ) -> Result<impl Iterator<Item = Result<WholeSet, LedgerError>>, LedgerError> {
        let mut earlier = self.sets(slot)?;
        earlier.truncate(self.position_of(&earlier, &root)?.map_or(0, |at| at + 1));
        let from = earlier.last().map_or(0, |last| last.end().saturating_sub(indices.max(1)));
        earlier.retain(|set| set.end() > from);
        let mut covered = 0;
        let mut reads = self.read_kept(earlier.iter().rev().copied().collect());
        // Asking the index first stops it at a hole, where reading on would find nothing.
        Ok(std::iter::from_fn(move || {
            earlier.truncate(earlier.iter().rposition(|set| set.may_have_root(&root))?);
            // A lying leader's sets can overlap, and so hold more indices than they span.
            (covered < indices.max(1)).then_some(())?;
            let read = reads.find(|read| !read.as_ref().is_ok_and(|set| *set.root() != root))?;
            Some(read.inspect(|set| {
                root = *set.chained_root();
                covered += u32::from(set.coding().shape.k);
            }))
        }))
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

    /// Answers from the slot's index in memory, or else from the disk.
    fn look_up<T: Default>(
        &self,
        slot: u64,
        need: Need,
        answer: impl Fn(&SlotIndex) -> Option<T>,
    ) -> Result<T, LedgerError> {
        self.refresh()?;
        if let Some(index) = unless_overtaken(|| self.signed_version(slot))? {
            return Ok(answer(&index).unwrap_or_default());
        }
        let (oldest, mut was_closed) = (self.oldest(), false);
        let from_memory = self.with_slots(|slots| {
            was_closed = slots.closed.contains(slot);
            match slots.get(slot) {
                Some(index) if need == Need::Everything && index.lacks_late_conflicts => None,
                Some(index) => (index.first >= oldest).then(|| answer(index))?,
                None => (!was_closed).then(T::default),
            }
        });
        if let Some(found) = from_memory.flatten() {
            return Ok(found);
        }
        let index = unless_overtaken(|| {
            let mut damage = Damage::new();
            let index = self.read_indexes([slot].into(), need, &mut damage)?.remove(&slot);
            damage.remove(&slot).map_or(Ok(index), Err)
        })?;
        let Some(index) = index else { return Ok(T::default()) };
        let found = answer(&index).unwrap_or_default();
        if was_closed {
            self.with_slots(|slots| slots.cache(slot, index));
        }
        Ok(found)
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

/// A set, and whether it may be used. `None` if it is torn.
fn read_set(
    reader: &LogReader,
    signers: &Signers,
    ArchivedSet { position, is_late, .. }: ArchivedSet,
) -> Result<Option<(WholeSet, bool)>, LedgerError> {
    let image = match reader.blob(position) {
        Err(LogError::Torn { .. }) => return Ok(None),
        image => image?,
    };
    let set = WholeSet::from_image(image).map_err(|_| LedgerError::Undecodable(position))?;
    let is_admitted = match is_late {
        true => signers.admits_late_set(position, &set)?,
        false => signers.admits_set(position, &set),
    };
    Ok(Some((set, is_admitted)))
}

/// The fragments in the blob of a conflict's record.
fn read_fragments(reader: &LogReader, position: Position) -> Result<Vec<Vec<u8>>, LedgerError> {
    decode_fragments(&reader.blob(position)?).map_err(|_| LedgerError::Undecodable(position))
}
