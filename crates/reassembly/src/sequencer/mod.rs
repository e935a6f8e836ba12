//! The rules between sets, the order within a slot, and every verdict on a slot.
//!
//! There is no queue of pending checks: a slot keeps its claims in index order, and each new claim
//! is held against its neighbours at the end of its batch, before any of the batch is delivered.
//! Sets that wait for an earlier one wait in the log.
//!
//! A slot is *open*, then *ended* (one `block` or `abandoned`), then *closed*: forgotten, but for
//! the fact that it was there. An ended slot still logs its sets and reports conflicts.
//! An open or ended slot can also be *parked*, with most of its claims in the log instead of in memory.

mod conflicts;
mod needs;
mod parking;
mod restore;
mod retire;
mod room;
mod roots;
mod slot;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::{FragmentBuf, Positions, SetKey, WholeSet};
use keelway_log::Position;

pub use self::needs::{IncompleteSet, SlotNeeds, SlotStatus};
pub use self::parking::Resumptions;
pub use self::restore::SequencerSnapshot;
pub use self::room::{LEAST_SPARE_SETS, SETS_RESERVED_PER_SLOT};
use self::roots::Roots;
use self::slot::{Ending, Slot};
use crate::{
    AbandonReason, Claim, Command, ConflictKind, DropReason, Event, LoggedSet, MAX_SETS_PER_SLOT,
    MemoryLimits, Now, Record, Report, SlotSet, Window, Witnessed, encode_fragments,
};

/// Where records go. What is appended from one [`Sequencer::settle`] to the next must become durable
/// all or not at all.
pub trait Store {
    /// Adds a record after all earlier ones.
    fn append(&mut self, record: Record, blob: Bytes) -> Position;

    /// An earlier record's blob. `None` if it can't be read.
    fn blob(&self, position: Position) -> Option<Bytes>;
}

/// Totals since the start of this run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SequencerCounters {
    /// Recovered sets logged.
    pub sets: u64,
    /// Blocks completed.
    pub blocks: u64,
    /// Slots abandoned.
    pub abandoned: u64,
    /// Conflicts found, those that were only counted included.
    pub conflicts: u64,
    /// Incomplete sets let go.
    pub drops: u64,
}

/// Turns the owners' reports into records. See the [crate] docs.
pub struct Sequencer {
    chain_version: u16,
    limits: MemoryLimits,
    /// As of the last tick.
    window: Window,
    /// How many more sets may finish or be dropped before room is looked at again.
    headroom: usize,
    /// How many more parked sets may be read back before the next tick.
    resume_allowance: usize,
    /// It stays in memory, so that repair can finish it.
    last_resumed: Option<u64>,
    slots: BTreeMap<u64, Slot>,
    roots: Roots,
    /// Sets of which the current batch has brought news.
    unsettled: Vec<SetKey>,
    closed: SlotSet,
    /// Slots that a block names as its parent, and that this node has not seen.
    missing_parents: BTreeSet<u64>,
    gaps_reported_below: u64,
    downtime_checked: bool,
    next_seq: u64,
    commands: Vec<Command>,
    counters: SequencerCounters,
}

/// The time and the store, which every step of one call needs.
struct Turn<'a> {
    now: Now,
    store: &'a mut dyn Store,
}

impl Sequencer {
    /// Takes one report from an owner.
    pub fn apply(&mut self, report: Report, now: Now, store: &mut dyn Store) {
        let turn = &mut Turn { now, store };
        match report {
            Report::Claim { facts, held } => self.take_claim(facts, held, turn),
            Report::Stalled { key, held } => self.note_progress(key, held),
            Report::Recovered { set, repaired, received_unix } => {
                self.take_whole(&set, repaired, received_unix, turn);
            }
            Report::Failed { facts, proof } => self.take_failure(facts, proof, turn),
            Report::EndOfBatch => self.settle(now, turn.store),
            Report::Dropped { key, held, reason } => {
                self.log_remnant(key, false, turn);
                self.report_drop(key, held, reason, turn);
            }
            Report::Parked { slot, sets, owners } => self.take_parked(slot, &sets, owners, turn),
            Report::Wanted { slot } => self.take_wish(slot, turn),
        }
    }

    /// Checks the sets reported so far against the others, and then delivers what it can. The end of
    /// a batch does this, so call it only before a commit in the middle of one.
    pub fn settle(&mut self, now: Now, store: &mut dyn Store) {
        let turn = &mut Turn { now, store };
        self.check_and_deliver(turn);
        if self.headroom == 0 {
            self.make_room(turn);
        }
    }

    fn check_and_deliver(&mut self, turn: &mut Turn<'_>) {
        let mut keys = std::mem::take(&mut self.unsettled);
        keys.sort_unstable();
        keys.dedup();
        self.check_against_others(&keys, turn);
        keys.dedup_by_key(|key| key.slot);
        keys.drain(..).for_each(|key| self.deliver(key.slot, turn));
        self.unsettled = keys;
    }

    /// Logs an event that is about no slot: `overload` or `restart`.
    pub fn announce(&mut self, event: Event, now: Now, store: &mut dyn Store) {
        self.emit(event, Bytes::new(), &mut Turn { now, store });
    }

    /// What the owners must be told, in order.
    pub fn take_commands(&mut self) -> Vec<Command> {
        std::mem::take(&mut self.commands)
    }

    /// The number that the next event will have.
    pub fn next_seq(&self) -> u64 {
        self.next_seq
    }

    /// Totals since the start of this run.
    pub fn counters(&self) -> SequencerCounters {
        self.counters
    }

    /// Sets that are in memory now, finished or not.
    pub fn tracked_sets(&self) -> usize {
        self.slots.values().map(|slot| slot.sets.len()).sum()
    }

    fn take_claim(&mut self, facts: Witnessed, held: Positions, turn: &mut Turn<'_>) {
        let key = facts.claim.key;
        if self.admit(facts.claim, facts.witnesses, turn) {
            self.note_progress(key, held);
            self.check_root_has_one_name(&facts.claim, turn);
            self.unsettled.push(key);
        }
    }

    fn take_whole(
        &mut self,
        set: &WholeSet,
        repaired: u8,
        received: Duration,
        turn: &mut Turn<'_>,
    ) {
        let claim = Claim::of_whole(set);
        let is_one_too_many = self.is_one_too_many(claim.key);
        if is_one_too_many {
            self.check_and_deliver(turn);
        } else if !self.admit(claim, Vec::new(), turn) {
            return;
        }
        let bytes = set.payload().len() as u32;
        let received_unix_us = received.as_micros() as u64;
        let logged = LoggedSet { claim, bytes, repaired, received_unix_us };
        self.append(Record::Set(logged), set.image(), turn);
        self.counters.sets += 1;
        if is_one_too_many {
            // It was logged so that a peer that repairs from this node passes the limit too.
            return self.close(claim.key.slot, AbandonReason::TooManySets, turn);
        }
        self.headroom = self.headroom.saturating_sub(1);
        self.unsettled.push(claim.key);
    }

    fn take_failure(&mut self, facts: Witnessed, proof: Vec<FragmentBuf>, turn: &mut Turn<'_>) {
        let key = facts.claim.key;
        if self.admit(facts.claim, facts.witnesses, turn) {
            self.log_remnant(key, true, turn);
            self.report_conflict(ConflictKind::BadSet, key, None, proof, turn);
        }
    }

    /// Files a claim. Returns false if it is not to be worked on: its slot is closed or over its
    /// limit of sets, or its set has another root.
    fn admit(&mut self, claim: Claim, witnesses: Vec<FragmentBuf>, turn: &mut Turn<'_>) -> bool {
        let key = claim.key;
        if self.is_closed(key.slot) {
            return false;
        }
        if self.is_one_too_many(key) {
            self.check_and_deliver(turn);
            self.close(key.slot, AbandonReason::TooManySets, turn);
            return false;
        }
        let slot = self.slots.entry(key.slot).or_default();
        match slot.sets.get(&key.index) {
            Some(known) if known.claim.root != claim.root => {
                self.report_conflict(ConflictKind::Equivocation, key, None, witnesses, turn);
                return false;
            }
            // Its owner has not seen both, since the set was dropped in between.
            Some(known) if known.claim.contradicts(&claim) => {
                self.report_conflict(ConflictKind::BadSet, key, Some(key), witnesses, turn);
                return true;
            }
            _ => {}
        }
        slot.file(claim, witnesses);
        self.note_lineage(&claim);
        true
    }

    fn is_one_too_many(&self, key: SetKey) -> bool {
        self.slots.get(&key.slot).is_some_and(|slot| {
            slot.sets.len() + slot.parking.sets() >= MAX_SETS_PER_SLOT
                && !slot.sets.contains_key(&key.index)
        })
    }

    fn is_closed(&self, slot: u64) -> bool {
        !self.slots.contains_key(&slot) && self.closed.contains(slot)
    }

    fn note_progress(&mut self, key: SetKey, held: Positions) {
        if let Some(partial) =
            self.slots.get_mut(&key.slot).and_then(|slot| slot.collecting(key.index))
        {
            partial.held = held;
        }
    }

    /// Moves an incomplete set's evidence from memory to the log.
    fn log_remnant(&mut self, key: SetKey, failed: bool, turn: &mut Turn<'_>) {
        let Some(slot) = self.slots.get_mut(&key.slot) else { return };
        let Some((known, witnesses)) = slot.let_go(key.index) else { return };
        self.headroom = self.headroom.saturating_sub(1);
        if failed || !witnesses.is_empty() {
            let shown = witnesses.iter().map(|one| Claim::of_fragment(one.view(), known.root));
            let claim = shown.fold(known.bare(), |claim, one| claim.widened(&one));
            self.append(Record::Remnant { claim, failed }, encode_fragments(&witnesses), turn);
        }
    }

    fn report_drop(
        &mut self,
        key: SetKey,
        held: Positions,
        reason: DropReason,
        turn: &mut Turn<'_>,
    ) {
        let Some(set) = self.slots.get(&key.slot).and_then(|slot| slot.sets.get(&key.index)) else {
            return;
        };
        let (held, k) = (held.len() as u8, set.claim.coding.map(|coding| coding.shape.k));
        self.counters.drops += 1;
        let event = Event::Drop { slot: key.slot, set: key.index, reason, held, k };
        self.emit(event, Bytes::new(), turn);
    }

    /// Releases every logged set that now follows on from index 0.
    fn deliver(&mut self, slot: u64, turn: &mut Turn<'_>) {
        while let Some(event) = self.slots.get(&slot).and_then(|state| state.next_event(slot)) {
            self.emit(event, Bytes::new(), turn);
            if matches!(event, Event::Block { .. }) {
                self.counters.blocks += 1;
                self.check_children(slot, turn);
            }
        }
    }

    fn abandon(&mut self, slot: u64, reason: AbandonReason, turn: &mut Turn<'_>) {
        if self.slots.get(&slot).is_some_and(|state| state.ending == Ending::Open) {
            self.counters.abandoned += 1;
            self.emit(Event::Abandoned { slot, reason }, Bytes::new(), turn);
        }
    }

    fn emit(&mut self, event: Event, blob: Bytes, turn: &mut Turn<'_>) {
        let unix_us = turn.now.unix.as_micros() as u64;
        self.append(Record::Event { seq: self.next_seq, unix_us, event }, blob, turn);
    }

    /// Lasting state changes by [`Sequencer::note_record`], here as at a restart, so the two can't
    /// drift apart.
    fn append(&mut self, record: Record, blob: Bytes, turn: &mut Turn<'_>) -> Position {
        let position = turn.store.append(record, blob);
        self.note_record(&record, position);
        position
    }
}
