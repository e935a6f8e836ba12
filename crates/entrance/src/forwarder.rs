//! Makes the fragments that spares and `forward-to` are owed of sets and proofs that went round the workers.
//!
//! It learns of those from the log and reads them from there, so no way into the log can miss it, and none waits
//! for it. The owner's relay marks then leave out what has gone already. See journal/one-entrance.md.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;
use keelway_fragment::{Authentic, Fragment, Schedule, SetKey};
use keelway_intake::{Relayed, Shared};
use keelway_ledger::{Logged, decode_record};
use keelway_log::Position;
use keelway_stream::archive::{Archive, ArchivedSet};
use keelway_types::{ConflictKind, Event, Record, Tag, decode_fragments};
use parking_lot::Mutex;
use rangemap::{RangeMap, RangeSet};

/// 1,024 fragments in 32:32 sets, which is a sixteenth of the relay's queue.
const SETS_PER_STEP: usize = 16;
/// About 1 MB. A block is one run unless its sets come scattered. Past this, the lowest runs are given up.
const MOST_RUNS: usize = 16_384;

/// A backlog of fewer data indices is no more than a crash loses of the relay's own queue.
const LEAST_BACKLOG: usize = 8192;

/// What comes before the backlog in the stored form: the relay marks of open slots, closed slots and evidence.
/// Releases up to 0.7.0 filled these lists at a stop. They are now written empty, and skipped.
type StoredMarks =
    (Vec<(u64, [Vec<u64>; 2], u8)>, Vec<(u64, [u8; 32], [Vec<u64>; 2])>, Vec<(u64, Vec<u64>)>);

/// Makes the fragments of logged sets and proofs that the workers have not passed on.
pub struct Forwarder {
    shared: Arc<Shared>,
    archive: Archive,
    /// Never held across I/O, and taken before the owner.
    owed: Mutex<Owed>,
}

#[derive(Default)]
struct Owed {
    is_on: bool,
    /// Data indices. No run spans two slots.
    sets: RangeSet<SetKey>,
    /// Data indices that a step did not find, or that were owed when their slot's leader changed, and where the log was then.
    /// They are owed again if they are logged again, as when that leader comes back.
    missed: RangeMap<SetKey, Position>,
    /// Whether that has happened since the last step began.
    is_owed_again: bool,
    last_closed_slot: Option<u64>,
    proofs: BTreeMap<(u64, ConflictKind), Position>,
    given_up: usize,
    /// The highest slot of which something was owed, and never went.
    last_lost_slot: Option<u64>,
    /// The last record that it has taken.
    noted: Position,
}

impl Owed {
    fn stored(&self, noted: Option<Position>) -> Vec<u8> {
        let (sets, missed) = (Vec::from_iter(self.sets.iter()), Vec::from_iter(self.missed.iter()));
        borsh::to_vec(&(StoredMarks::default(), sets, noted, missed)).expect("writing to memory")
    }

    fn note_sets(&mut self, record: &Record, position: Position, has_gone: impl Fn() -> bool) {
        let again = match *record {
            Record::Set(set) => Some(run_of(set.claim.key, set.claim.end())),
            Record::NewLeader { slot } => {
                let runs = self.sets.overlapping(all_of(slot));
                return self.missed.extend(runs.map(|run| (run.clone(), position)));
            }
            _ => None,
        };
        let again = again.filter(|run| self.missed.overlaps(run));
        self.is_owed_again |= again.is_some();
        self.sets.extend(again.or(owed_by(record)).filter(|_| !has_gone()));
    }

    /// A step has found all of the `run` but its `holes`, in sets of which the `newest` was logged there.
    fn settle(&mut self, run: Range<SetKey>, holes: RangeSet<SetKey>, newest: Option<Position>) {
        // A set that came after the change may be the other leader's.
        if self.missed.overlapping(&run).all(|(_, &since)| newest <= Some(since)) {
            self.missed.remove(run.clone());
        }
        self.remove(run, !holes.is_empty());
        self.missed.extend(holes.into_iter().map(|hole| (hole, self.noted)));
    }

    fn awaits_sets(&self) -> bool {
        self.missed.last_range_value().map(|(run, _)| run.start.slot) > self.last_closed_slot
    }

    fn remove(&mut self, run: Range<SetKey>, is_lost: bool) {
        self.last_lost_slot = self.last_lost_slot.max(is_lost.then_some(run.start.slot));
        self.sets.remove(run);
    }

    fn has_any_of(&self, slot: u64) -> bool {
        self.sets.overlaps(&all_of(slot)) || self.proofs.keys().any(|it| it.0 == slot)
    }
}

/// What one step has made.
pub struct Forwarded {
    /// For the relay.
    pub fragments: Vec<Relayed>,
    /// Data fragments that were owed and will never go, such as those that the log has trimmed.
    pub lost: usize,
    /// The data indices that are no longer owed.
    pub indices: usize,
    /// How much of their block the sets are, up to its last index that is owed. A proof counts as a whole block.
    pub share_of_block: f64,
}

impl Forwarder {
    /// It owes nothing yet.
    pub fn new(shared: Arc<Shared>, archive: Archive) -> Self {
        Self { shared, archive, owed: Mutex::default() }
    }

    /// Takes every record once it is durable, and the schedule if the node has anyone to forward to.
    /// Returns whether a [step](Self::step) is due. It never waits for the disk.
    pub fn note_commit(&self, logged: &[Logged], schedule: Option<&Schedule>) -> bool {
        let mut owed = self.owed.lock();
        let awaited_sets = owed.awaits_sets();
        owed.is_on = schedule.is_some();
        owed.noted = logged.last().map_or(owed.noted, |last| last.position);
        for &Logged { position, ref record } in logged.iter().filter(|_| schedule.is_some()) {
            let has_gone = || matches!(record, Record::Set(set) if self.shared.owner().has_relayed(&set.claim));
            owed.note_sets(record, position, has_gone);
            if let Record::Event { event: Event::Conflict { slot, kind, .. }, .. } = *record
                && kind.abandons()
            {
                owed.proofs.entry((slot, kind)).or_insert(position);
            }
        }
        while let Some(run) = owed.sets.first().filter(|_| owed.sets.len() > MOST_RUNS).cloned() {
            owed.given_up += indices(&run).len();
            owed.remove(run, true);
        }
        while owed.missed.len() > MOST_RUNS
            && let Some(run) = owed.missed.first_range_value().map(|it| it.0.clone())
        {
            owed.missed.remove(run);
        }
        for logged in logged {
            if let Record::Closed { slot } = logged.record {
                owed.last_closed_slot = owed.last_closed_slot.max(Some(slot));
                let sets = self.shared.owner().review_marks(slot, schedule, owed.has_any_of(slot));
                self.mark_unless_owed(slot, sets, &owed);
            }
        }
        !owed.sets.is_empty() || !owed.proofs.is_empty() || awaited_sets
    }

    /// Whether sets that never went may soon be logged again. It has a [backlog](Self::backlog) to store meanwhile.
    pub fn awaits_sets(&self) -> bool {
        self.owed.lock().awaits_sets()
    }

    /// A late block repeats the sets that the log has of its slot. Those have gone, though a restart may have cost their marks.
    pub(crate) fn expect_block(&self, slot: u64) {
        if self.owed.lock().is_on {
            let sets = self.archive.read_sets(self.archive.sets(slot).unwrap_or_default());
            let logged = Vec::from_iter(sets.flatten().map(|set| {
                [set.coding().first_parity..set.coding().parity_end(), set.key().index..set.end()]
            }));
            self.mark_unless_owed(slot, logged, &self.owed.lock());
        }
    }

    /// Takes the parity and data indices of logged sets. Each has gone, unless it is still owed or was missed.
    fn mark_unless_owed(&self, slot: u64, mut sets: Vec<[Range<u32>; 2]>, owed: &Owed) {
        let has_gone = |key| !owed.sets.contains(&key) && !owed.missed.contains_key(&key);
        sets.retain(|[_, data]| has_gone(SetKey { slot, index: data.start }));
        if !sets.is_empty() {
            self.shared.owner().mark_sets(slot, &sets);
        }
    }

    /// Takes a proof, or else a few of the oldest sets: those that fit in `most_fragments`, and one unless that is 0.
    /// `None` if nothing is owed. It waits for the disk. Only one thread at a time may call it.
    pub fn step(&self, schedule: &Schedule, most_fragments: usize) -> Option<Forwarded> {
        let mut owed = self.owed.lock();
        let (mut fragments, mut lost) = (Vec::new(), std::mem::take(&mut owed.given_up));
        let (mut taken, mut share_of_block) = (0, 1.0);
        // Each stays owed until it has passed the marks, or its slot could close without keeping those.
        if let Some((&conflict, &position)) = owed.proofs.first_key_value() {
            drop(owed);
            fragments = self.proof_at(position, schedule).unwrap_or_default();
            self.owed.lock().proofs.remove(&conflict);
        } else if let mut run = owed.sets.first()?.clone()
            && most_fragments > 0
        {
            let rest = run_of(run.start, u32::MAX);
            let end = owed.sets.overlapping(&rest).fold(1, |_, it| it.end.index);
            owed.is_owed_again = false;
            drop(owed);
            let mut sets = self.archive.sets_in(run.start.slot, indices(&run)).unwrap_or_default();
            // Only reading a set tells its parity, which is mostly as much as its data.
            let may_fit =
                |set: &&ArchivedSet| 2 * (run.start.index..set.start()).len() < most_fragments;
            let to_read = sets.iter().take(SETS_PER_STEP).take_while(may_fit).count();
            if let Some(next) = sets.drain(to_read..).next() {
                run.end.index = next.start().max(run.start.index + 1);
            }
            let (leader, mut found) = (schedule.leader(run.start.slot), RangeSet::new());
            let newest = sets.iter().map(|set| set.position).max();
            for (set, leader) in self.archive.read_sets(sets).flatten().zip(leader.iter().cycle()) {
                let shape = set.coding().shape;
                if !fragments.is_empty() && fragments.len() + shape.total() > most_fragments {
                    run.end.index = set.key().index.max(run.start.index + 1);
                    break;
                }
                let mut unsent = Relayed::all_of(&set, leader);
                if !self.shared.owner().relay_set(&set, &mut unsent, leader) {
                    // The run stays owed, and the next step has the new schedule.
                    return Some(Forwarded { fragments, lost, indices: 0, share_of_block: 0.0 });
                }
                found.insert(run_of(set.key(), set.end()));
                fragments.append(&mut unsent);
            }
            taken = indices(&run).len();
            share_of_block = taken as f64 / f64::from(end);
            let (holes, mut owed) = (RangeSet::from_iter(found.gaps(&run)), self.owed.lock());
            // What it lacked may have been logged just after it looked.
            if holes.is_empty() || !owed.is_owed_again {
                lost += holes.iter().map(|hole| indices(hole).len()).sum::<usize>();
                owed.settle(run, holes, newest);
            }
        }
        Some(Forwarded { fragments, lost, indices: taken, share_of_block })
    }

    /// The slots that have sets owed, in the order that they go, each with its number of data indices.
    pub fn owed_slots(&self) -> Vec<(u64, usize)> {
        let mut slots = Vec::new();
        for run in self.owed.lock().sets.iter() {
            match slots.last_mut() {
                Some((slot, owed)) if *slot == run.start.slot => *owed += indices(run).len(),
                _ => slots.push((run.start.slot, indices(run).len())),
            }
        }
        slots
    }

    /// Only the first conflict of each kind has a proof.
    fn proof_at(&self, position: Position, schedule: &Schedule) -> Option<Vec<Relayed>> {
        let (archive, reader) = (&self.archive, self.archive.reader());
        let (proof, mut unsent) =
            (decode_fragments(&reader.blob(position).ok()?).ok()?, Vec::new());
        let parsed = proof.iter().flat_map(|it| Fragment::parse(it, reader.chain_version()));
        // One root under two names can be in two slots.
        for fragments in Vec::from_iter(parsed).chunk_by(|a, b| a.slot() == b.slot()) {
            let (slot, mut whole) = (fragments[0].slot(), Vec::new());
            for set in [archive.sets(slot).ok()?, self.gone_and_trimmed(slot)].concat() {
                let at_its_index = fragments.iter().filter(|it| it.key().index == set.start());
                let mut roots = at_its_index.map(|it| it.root()).filter(|it| set.may_have_root(it));
                let Some(root) = roots.next() else { continue };
                // Only the start of its root is left of a damaged or trimmed set, and a liar can give two roots one start.
                let only = roots.all(|it| it == root).then_some(root);
                let read = archive
                    .read_sets(vec![set])
                    .flat_map(|it| it.map_or(only, |it| Some(*it.root())));
                whole.extend(read.map(|root| Tag::of(&root)));
            }
            let leader = schedule.leader(slot)?;
            // The slot may have had another leader when the proof was logged.
            fragments.iter().try_for_each(|&it| Authentic::check(it, leader).map(drop))?;
            unsent.extend(self.shared.owner().relay_proof(fragments, &whole, leader));
        }
        Some(unsent)
    }

    /// A node seeks a proof against a block while it has that, but a trim can come before the proof does.
    fn gone_and_trimmed(&self, slot: u64) -> Vec<ArchivedSet> {
        let (mut sets, owed) = (self.archive.trimmed_sets(slot), self.owed.lock());
        let is_owed = |index| owed.sets.contains(&SetKey { slot, index });
        sets.retain(|set| Some(slot) > owed.last_lost_slot && !is_owed(set.start()));
        sets
    }

    /// What is owed, if anything, for the run after a stop.
    pub fn stored(&self) -> Option<Vec<u8>> {
        let owed = self.owed.lock();
        (!owed.sets.is_empty() || !owed.missed.is_empty()).then(|| owed.stored(None))
    }

    /// What is owed, if that is much or `has_lasted`, for the run after a crash. That repeats what has gone since this call.
    pub fn backlog(&self, has_lasted: bool) -> Option<Vec<u8>> {
        let owed = self.owed.lock();
        let least = if has_lasted { 0 } else { LEAST_BACKLOG };
        let is_due = owed.sets.iter().flat_map(indices).nth(least).is_some() || owed.awaits_sets();
        is_due.then(|| owed.stored(Some(owed.noted)))
    }

    /// Only the sets that missed their turn, if any. Unlike a backlog, that stays true while others are forwarded.
    pub fn missed(&self) -> Option<Vec<u8>> {
        let missed = self.owed.lock().missed.clone();
        (!missed.is_empty()).then(|| Owed { missed, ..Owed::default() }.stored(None))
    }

    /// Takes any of the three. Call it before the first packet. After a crash, it reads the records that came later.
    pub fn restore(&self, mut stored: &[u8]) {
        let (_, runs, noted) =
            <(StoredMarks, Vec<Range<SetKey>>, Option<Position>)>::deserialize(&mut stored)
                .unwrap_or_default();
        let missed = Vec::<(Range<SetKey>, Position)>::deserialize(&mut stored).unwrap_or_default();
        let mut owed = Owed::default();
        owed.sets.extend(runs.into_iter().filter(|run| !run.is_empty()));
        owed.missed.extend(missed.into_iter().filter(|(run, _)| !run.is_empty()));
        if let Some(noted) = noted {
            _ = self.archive.reader().visit_entries(noted.segment(), |entry| {
                decode_record(entry).map(|record| {
                    if entry.position > noted {
                        owed.note_sets(&record, entry.position, || false);
                    }
                })
            });
        }
        let mut own = self.owed.lock();
        (own.sets, own.missed) = (owed.sets, owed.missed);
    }
}

/// The data indices of a record that the workers may not have passed on. A late block counts once it is whole.
fn owed_by(record: &Record) -> Option<Range<SetKey>> {
    let (claim, first) = match *record {
        Record::Set(set) if set.repaired > 0 => (set.claim, set.claim.key.index),
        Record::LateSet { set, .. } if set.claim.ends_block => (set.claim, 0),
        _ => return None,
    };
    Some(run_of(SetKey { index: first, ..claim.key }, claim.end()))
}

fn run_of(start: SetKey, end: u32) -> Range<SetKey> {
    start..SetKey { index: end, ..start }
}

fn all_of(slot: u64) -> Range<SetKey> {
    run_of(SetKey { slot, index: 0 }, u32::MAX)
}

fn indices(run: &Range<SetKey>) -> Range<u32> {
    run.start.index..run.end.index
}
