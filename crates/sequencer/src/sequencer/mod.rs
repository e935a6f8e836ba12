//! The rules between sets, the order within a slot, and every verdict on a slot.
//!
//! There is no queue of pending checks: a slot keeps its claims in index order, and each new claim
//! is held against its neighbours at the end of its batch, before any of the batch is delivered.
//! Sets that wait for an earlier one wait in the log.
//!
//! A slot is *open*, then *ended* (one `block` or `abandoned`), then *closed*: forgotten, but for
//! the fact that it was there. An ended slot still logs its sets and reports conflicts. One that
//! expired or was in a gap can still get a *late* block, from its fragments or whole from a peer.

mod carried;
mod close;
mod conflicts;
mod deliver;
mod disown;
mod entrance;
mod gaps;
mod invariants;
mod late;
mod links;
mod missed;
mod names;
mod needs;
mod old_holes;
mod old_lists;
mod remnants;
mod restore;
mod retire;
mod room;
mod roots;
mod row;
mod slot;
mod switch;
mod torn;
mod tracked;
mod unloaded;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelway_ancestry::Ancestry;
use keelway_fragment::alpenglow::Edges;
use keelway_fragment::{FragmentBuf, Paged, Positions, Schedule, SetKey, SignedSet, WholeSet};
use keelway_log::Position;
use keelway_types::{
    AbandonReason, Claim, Command, ConflictKind, DropReason, Event, FairQueue, KnownSet, LoggedSet,
    MAX_SETS_PER_SLOT, MemoryLimits, Now, Pace, Payers, Record, Report, Rules, SetTable, SlotSet,
    Tag, Window, Witnessed,
};

pub use self::entrance::Arrival;
use self::entrance::Arriving;
pub use self::late::{FarLink, LateBlocks};
pub use self::links::Link;
pub use self::missed::Missed;
pub use self::needs::{IncompleteSet, Lacking, SlotNeeds, SlotStatus};
pub use self::old_lists::Named;
pub use self::restore::SequencerSnapshot;
use self::row::Logged;
use self::slot::{Ending, Partial, Slot};
use self::tracked::Tracked;

/// Replays can have a set dropped again and again. Past this many in a slot, only a set's first drop is an event.
const MOST_DROP_EVENTS_PER_SLOT: usize = 2 * MAX_SETS_PER_SLOT;

/// About what a logged set and its `range` take besides the block's bytes.
const SET_OVERHEAD_BYTES: u64 = 600;

/// Where records go. What is appended from one [`Sequencer::settle`] to the next must become durable
/// all or not at all.
pub trait Store {
    /// Adds a record after all earlier ones.
    fn append(&mut self, record: Record, blob: Bytes) -> Position;

    /// An earlier record's blob. `None` if it can't be read.
    fn blob(&self, position: Position) -> Option<Bytes>;

    /// The slots with a set whose record is known to lack its bytes.
    fn torn_slots(&self) -> SlotSet {
        SlotSet::default()
    }

    /// Writes the set's bytes back if its record lacks them.
    fn restore(&mut self, _set: &WholeSet) {}

    /// False if another key than its slot's leader signed that record's whole set, or its fragments.
    fn is_signed(&self, _position: Position, _is_whole: bool) -> bool {
        true
    }

    /// Whether a consumer gets that blob without a disk read.
    fn is_in_memory(&self, position: Position) -> bool;

    /// How long such a read has lately taken.
    fn read_time(&self) -> Duration {
        Duration::ZERO
    }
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
    /// Those of them that a conflict ended.
    pub abandoned_for_conflict: u64,
    /// Conflicts found, those that were only counted included.
    pub conflicts: u64,
    /// Incomplete sets let go.
    pub drops: u64,
    /// Open slots that were visited to hold them to their limit.
    pub open_slot_visits: u64,
    /// About what the log has taken of slots behind the regular window.
    pub filled_bytes: u64,
    /// What a consumer must read for the sets that their own packets have paid for.
    pub arrived_cost_bytes: u64,
}

/// Turns the owners' reports into records. See the [crate] docs.
#[derive(Default)]
pub struct Sequencer {
    chain_version: u16,
    rules: Rules,
    limits: MemoryLimits,
    payers: Payers,
    slots: Tracked,
    /// The name under which each unrecovered set's root was first seen. A recovered set needs no
    /// entry: all of its leaves are known, and they agree on one name.
    roots: BTreeMap<Tag, SetKey>,
    /// How many entries it has got since the last sweep.
    unswept: usize,
    /// The slots that [`Self::take`] has reported a proof of in this run, by whether that abandons them.
    rivals_reported: [SlotSet; 2],
    /// See [`Self::take_unlinked`].
    unlinked: SlotSet,
    /// Slots with more to deliver than one turn allowed.
    backlog: FairQueue<()>,
    /// `None` if the backlog has no limit.
    pace: Option<Pace>,
    /// What the backlog's events cost without their data. No consumer's speed lifts this.
    event_pace: Pace,
    /// In this run.
    largest_range_bytes: usize,
    consumer: deliver::SlowestConsumer,
    /// What the backlog has lately released, less the live ranges that were charged against that.
    live_share: usize,
    closing: BTreeMap<u64, close::Drops>,
    /// As counted at the last tick, or when the last slot opened.
    open_slots: usize,
    /// So many more slots may open before they are counted again.
    openings_until_count: usize,
    /// As of the last tick. `None` while it is unknown.
    window: Option<Window>,
    /// Records taken on since the start, which times the looks at memory.
    records: u64,
    /// During a restart, and for slots that are not loaded: what the owner will be told.
    restored: BTreeMap<u64, SetTable<KnownSet>>,
    /// See [`Self::is_unloaded`].
    unloaded: BTreeSet<u64>,
    /// The slots that have a `Parked` record and no `Resumed`.
    parked: BTreeSet<u64>,
    /// See [`Self::doubt_unsigned`].
    doubted: BTreeSet<u64>,
    /// See [`Self::doubt_closed`].
    doubted_closed: SlotSet,
    /// See [`Self::note_torn`].
    torn: SlotSet,
    /// See [`Self::note_unwritable`].
    unwritable: SlotSet,
    /// The slots whose links to other blocks are to be checked again, since a torn set may have hidden a conflict.
    mended: BTreeSet<u64>,
    unproven: BTreeMap<u64, torn::Unproven>,
    /// The slot of the last late block, if that came only for a torn set.
    restoring: Option<u64>,
    /// The slot whose torn or discarded block is being replaced by another version.
    replacing: Option<u64>,
    switch: switch::Switch,
    /// Sets of which the current batch has brought news.
    unsettled: Vec<SetKey>,
    closed: SlotSet,
    missed: Missed,
    ancestry: Ancestry,
    queued_gaps: gaps::QueuedGaps,
    /// When each tracked slot was first seen, as a [`Window::waited`](keelway_types::Window::waited).
    timers: BTreeMap<u64, Duration>,
    carried: BTreeMap<u64, carried::Carried>,
    held_open: SlotSet,
    /// See [`Self::spare`].
    spared: SlotSet,
    /// See [`Self::keep_collecting`].
    at_work: SlotSet,
    late: LateBlocks,
    arriving: Option<Arriving>,
    recalled: old_holes::Recalled,
    /// Trimming has taken the slots below this one, so they are looked for only if they want a late block.
    begins_at: u64,
    gaps_reported_below: u64,
    /// The regular window's tail at the last tick.
    held_below: u64,
    /// The tip and the time of the last tick, if no slot had been seen by then.
    empty_at: Option<(u64, Duration)>,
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
    /// Takes the reports that came of one batch of packets, and judges them together.
    pub fn apply(&mut self, batch: Vec<Report>, now: Now, store: &mut dyn Store) {
        let turn = &mut Turn { now, store };
        let tracked = self.slots.len();
        self.backlog.advance(now.monotonic);
        let mut is_saved_up = false;
        for report in batch {
            match report {
                _ if self.closing.contains_key(&report.slot()) => {}
                Report::Claim { facts, held, .. } => self.take_claim(*facts, held, turn),
                Report::Stalled { key, held, .. } => self.note_progress(key, held),
                Report::Recovered { set, repaired, received_unix } => {
                    let packets = if is_saved_up { 1 } else { set.coding().shape.k };
                    self.backlog.credit(set.key().slot, packets.into());
                    self.note_arrival(set.payload_len(), packets.into());
                    self.take_whole(&set, repaired, received_unix, turn);
                }
                Report::SavedUp { .. } => is_saved_up = true,
                Report::Failed { facts, proof, .. } => self.take_failure(*facts, proof, turn),
                Report::Dropped { key, .. } if self.logged_root(key).is_some() => {}
                Report::Dropped { key, held, reason } => {
                    self.report_drop(key, held.len() as u8, reason, turn);
                    self.let_go(key, false, turn);
                    self.expire_if_worn(key.slot, turn);
                }
            }
        }
        self.settle(now, store);
        if self.slots.len() > tracked {
            self.note_new_slots(self.slots.len() - tracked, &mut Turn { now, store });
        }
    }

    /// Checks the sets reported so far against the others, and then delivers. The end of a batch does this.
    pub fn settle(&mut self, now: Now, store: &mut dyn Store) {
        let turn = &mut Turn { now, store };
        self.prove_parked(turn);
        let mut keys = std::mem::take(&mut self.unsettled);
        keys.sort_unstable();
        keys.dedup();
        self.check_against_others(&keys, turn);
        for of_slot in keys.chunk_by(|a, b| a.slot == b.slot) {
            let is_paid_for = self.is_paid_for(of_slot[0].slot);
            let is_new = |start| of_slot.binary_search_by_key(&start, |key| key.index).is_ok();
            self.deliver(of_slot[0].slot, |_, start| is_paid_for && is_new(start), turn);
        }
        keys.clear();
        self.unsettled = keys;
    }

    /// Says who leads each slot. From the next tick on, a leader's slots [share an account](Payers).
    pub fn follow_schedule(&mut self, schedule: Option<Arc<Schedule>>) {
        self.payers.schedule = schedule;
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
        self.slots.sets()
    }

    fn take_claim(&mut self, facts: Witnessed, held: Positions, turn: &mut Turn<'_>) {
        let claim = facts.claim;
        if self.collect(facts, held, turn) {
            self.check_root_has_one_name(&claim, turn);
            self.unsettled.push(claim.key);
        }
    }

    fn take_whole(
        &mut self,
        set: &SignedSet,
        repaired: u8,
        received: Duration,
        turn: &mut Turn<'_>,
    ) {
        let claim = Claim::of_whole(set);
        self.disown_if_doubted(claim.key.slot, turn);
        self.restore_if_torn(set, turn);
        if self.is_logged_whole(&claim) {
            return;
        }
        let (key, is_one_too_many) = (claim.key, self.is_one_too_many(claim.key, turn));
        if !is_one_too_many && !self.admit(&claim, || Claim::witnesses_of(set), turn) {
            return;
        }
        let Some(slot) = self.slots.get_mut(&key.slot) else { return };
        slot.collecting.remove(&key.index);
        if slot.may_log_sets() {
            let bytes = set.payload_len() as u32;
            let received_unix_us = received.as_micros() as u64;
            let edges = (self.rules == Rules::Solana).then(|| Edges::of(set));
            let logged = LoggedSet { claim, bytes, repaired, received_unix_us, edges };
            self.append(Record::Set(logged), set.image(), turn);
            self.counters.sets += 1;
            if key.slot < self.held_below {
                self.counters.filled_bytes += u64::from(bytes) + SET_OVERHEAD_BYTES;
            }
        } else {
            slot.file(&claim.tagged()).logged = Logged::Refused;
            self.forget_root(Tag::of(&claim.root), key);
        }
        if is_one_too_many {
            // The set past the limit is logged too, so that a peer that repairs from this node also
            // abandons the slot.
            return self.close(key.slot, AbandonReason::TooManySets, turn);
        }
        self.unsettled.push(key);
    }

    fn take_failure(&mut self, facts: Witnessed, proof: Vec<FragmentBuf>, turn: &mut Turn<'_>) {
        let key = facts.claim.key;
        if self.collect(facts, Positions::default(), turn) {
            self.let_go(key, true, turn);
            self.report_conflict(ConflictKind::BadSet, key, None, proof, turn);
        }
    }

    /// Files the claim of an incomplete set, and keeps its witnesses. Returns whether it was admitted.
    fn collect(&mut self, facts: Witnessed, held: Positions, turn: &mut Turn<'_>) -> bool {
        let key = facts.claim.key;
        self.disown_if_doubted(key.slot, turn);
        if self.is_logged_whole(&facts.claim) {
            self.hint_if_torn(key);
            return false;
        }
        let known = self.slots.get(&key.slot).and_then(|slot| slot.claim(key.index));
        let is_admitted = self.admit(&facts.claim, || facts.witnesses.to_vec(), turn);
        if let Some(slot) = self.slots.get_mut(&key.slot).filter(|_| is_admitted) {
            let remnant = slot.collecting.get(&key.index).map_or(known, |set| set.remnant);
            slot.collecting.insert(key.index, Paged::new(Partial { held, facts, remnant }));
        }
        is_admitted
    }

    /// Files a claim. Returns false if it is not to be worked on: its slot is closed or over its
    /// limit of sets, or its set has another root.
    fn admit(
        &mut self,
        claim: &Claim,
        witnesses: impl FnOnce() -> Vec<FragmentBuf>,
        turn: &mut Turn<'_>,
    ) -> bool {
        let (key, tagged) = (claim.key, claim.tagged());
        if self.is_closed(key.slot) || self.is_arriving(key.slot) {
            // The owner may have opened the set just before the slot was closed.
            if !matches!(self.commands.last(), Some(&Command::Close { slot }) if slot == key.slot) {
                self.commands.push(Command::Close { slot: key.slot });
            }
            return false;
        }
        if self.is_one_too_many(key, turn) {
            self.close(key.slot, AbandonReason::TooManySets, turn);
            return false;
        }
        self.lower_floor_to(key.slot, turn);
        let slot = self.track(key.slot);
        match slot.claim(key.index) {
            Some(known) if known.root != tagged.root => {
                self.report_conflict(ConflictKind::Equivocation, key, None, witnesses(), turn);
                return false;
            }
            // The owner has not seen both, since the set was dropped in between.
            Some(known) if known.contradicts(&tagged) => {
                self.report_conflict(ConflictKind::BadSet, key, Some(key), witnesses(), turn);
                return true;
            }
            _ => {}
        }
        slot.file(&tagged);
        true
    }

    /// The owner hears only afterwards of the sets that a peer's whole block has brought.
    fn logged_root(&self, key: SetKey) -> Option<Tag> {
        let row = self.slots.get(&key.slot)?.rows.get(key.index)?;
        (row.logged == Logged::Whole).then_some(row.root)
    }

    fn is_logged_whole(&self, claim: &Claim) -> bool {
        self.logged_root(claim.key).is_some_and(|root| root == Tag::of(&claim.root))
    }

    /// Whether a set would take its slot past the limit, once the earlier ones are settled. A complete
    /// slot has room for one more, which can only be a conflict and must be reported as one.
    fn is_one_too_many(&mut self, key: SetKey, turn: &mut Turn<'_>) -> bool {
        let is_full = |slot: &Slot| {
            let most = MAX_SETS_PER_SLOT + usize::from(slot.ending == Ending::Complete);
            slot.rows.len() >= most && slot.rows.get(key.index).is_none()
        };
        self.slots.get(&key.slot).is_some_and(is_full) && {
            self.settle(turn.now, turn.store);
            self.slots.get(&key.slot).is_some_and(is_full)
        }
    }

    fn track(&mut self, slot: u64) -> &mut Slot {
        self.slots.get_or_add(slot, || {
            let mut state = Slot::new(slot);
            if self.missed.gaps.contains(slot) {
                state.ending = Ending::Expired;
            }
            state
        })
    }

    /// Whether the slot takes no packets. One in a gap takes them for as long as it wants a late block.
    fn is_closed(&self, slot: u64) -> bool {
        let is_given_up = || self.missed.gaps.contains(slot) && !self.late.wanted.contains(slot);
        self.is_retired(slot) || (is_given_up() && !self.slots.contains_key(&slot))
    }

    /// Whether the slot has had its `Closed` record.
    fn is_retired(&self, slot: u64) -> bool {
        !self.slots.contains_key(&slot) && self.closed.contains(slot)
    }

    fn note_progress(&mut self, key: SetKey, held: Positions) {
        let slot = self.slots.get_mut(&key.slot);
        if let Some(set) = slot.and_then(|slot| slot.collecting.get_mut(&key.index)) {
            set.held = held;
        }
    }

    fn report_drop(&mut self, key: SetKey, held: u8, reason: DropReason, turn: &mut Turn<'_>) {
        let Some(slot) = self.slots.get(&key.slot) else { return };
        let Some(claim) = slot.claim(key.index) else { return };
        self.counters.drops += 1;
        let is_first = slot.rows.get(key.index).is_some_and(|row| row.logged == Logged::Nothing);
        if is_first || slot.drops < MOST_DROP_EVENTS_PER_SLOT || reason != DropReason::Pressure {
            let k = claim.coding.map(|coding| coding.shape.k);
            let event = Event::Drop { slot: key.slot, set: key.index, reason, held, k };
            self.emit(event, Bytes::new(), turn);
        }
    }

    fn abandon(&mut self, slot: u64, reason: AbandonReason, turn: &mut Turn<'_>) {
        if self.slots.get(&slot).is_some_and(|state| state.ending == Ending::Open) {
            self.counters.abandoned += 1;
            self.counters.abandoned_for_conflict += u64::from(reason == AbandonReason::Conflict);
            self.emit(Event::Abandoned { slot, reason }, Bytes::new(), turn);
        }
    }

    fn emit(&mut self, event: Event, mut blob: Bytes, turn: &mut Turn<'_>) {
        if let Event::Late { slot, .. } = event
            && let Some(first) = self.slots.get(&slot).and_then(|state| state.rows.get(0))
        {
            blob = self.late_blob(slot, first.position);
        }
        if let Event::Conflict { slot, .. }
        | Event::Drop { slot, reason: DropReason::Pressure, .. } = event
        {
            self.commands.push(Command::Charge { slot, bytes: self.notice_cost() });
        }
        if let Event::Range { slot, start, .. } = event {
            keelway_stamps::sequenced(slot, start);
        }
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
