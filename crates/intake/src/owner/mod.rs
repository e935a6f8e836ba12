//! The owner of all sets: it keeps each slot's accounts, admits and drops sets, and queues what the
//! sequencer must hear.
//!
//! The sets themselves lie in [shards](crate::shard). A [`Worker`](crate::Worker) locks the owner when a batch
//! begins, to learn what it may do, and when it ends, to have that gathered.

mod account;
mod admission;
mod aside;
mod backlog;
mod filing_pace;
mod gather;
mod host;
mod invariants;
mod packing;
mod parity_ends;
mod recovery;
mod relay_marks;
mod relaying;
mod reports;
mod sets;
mod shape_search;
mod taken;
mod whole;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelway_fragment::{Paged, PublicKey, Schedule, SetKey};
use keelway_ring::FinishedSets;
use keelway_types::{
    Command, DropReason, FairQueue, KnownSet, MemoryLimits, Pace, Payers, Report, SetMemory,
    SetTable, SlotLength, SlotSet,
};

use self::account::Shares;
use self::aside::Aside;
pub(crate) use self::aside::{Chunk, PACKETS_PER_CHUNK};
pub use self::backlog::Filling;
use self::backlog::SocketBacklog;
pub(crate) use self::host::Brought;
pub(crate) use self::parity_ends::Landmark;
pub(crate) use self::reports::Queued;
use self::reports::Reports;
use self::sets::Sets;
use self::shape_search::SearchQueue;
use crate::shard::{Changes, Incomplete, Row, Rows, SHARDS, ShardSet, Shards, State, shard_of};
use crate::{Counters, Origin, Outcome};

/// Packets that are put aside leave this part of the pool free for the sets of the next batches.
const ASIDE_MARGIN_ONE_IN: usize = 16;
/// They always get half of that part, up to 1 MiB, so that a slot with few packets can wait out a full pool.
const LEAST_ASIDE_ONE_IN: usize = 2 * ASIDE_MARGIN_ONE_IN;

/// While a pool that has shrunk waits for the log, young sets may still grow by this much.
const SLACK_BYTES: usize = 2 << 20;

/// How often the node measures its memory while the sets take over a quarter of what is reserved.
const MEASURE_EVERY: Duration = Duration::from_millis(5);
/// Below that, it measures whenever their use has changed by this much. The rest of the process may have grown into
/// their part, and the ledger, which would notice, may be waiting for the disk.
const MEASURE_STEP_BYTES: usize = 4 << 20;

/// Says whether this node has anyone to pass a set's position on to.
pub type RelayFilter = Arc<dyn Fn(SetKey, u8) -> bool + Send + Sync>;

/// How the node came by a fragment that it passes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelaySource {
    /// It arrived, and is authentic.
    Arrived(Origin),
    /// It was rebuilt.
    Recovered {
        /// Whether the set needed repair.
        repaired: bool,
    },
    /// It shows a conflict with a fragment that was passed on. Members get proofs, and do not need it.
    Evidence,
}

/// A fragment to pass on. Each data or parity index of a slot comes out at most once in a run, and then
/// only as [`RelaySource::Evidence`].
#[derive(Clone, Debug)]
pub struct Relayed {
    /// Its set.
    pub key: SetKey,
    /// Its position in the set.
    pub position: u8,
    /// The wire bytes. Those of the host's fragments are a part of its request, and keep all of that in memory.
    pub bytes: bytes::Bytes,
    /// The key that it was checked under. It is not sent once its slot has another leader.
    pub signer: PublicKey,
    /// How it came.
    pub source: RelaySource,
    /// It is unchecked, and with one the [`RelayFilter`] was not asked.
    pub permit: Option<crate::Permit>,
    /// The slot's packets since its last such fragment, duplicates included. They pay for relaying it.
    pub packets: usize,
}

/// What the owner has let go of. Drop it after the lock, since pages may go back to the system.
#[derive(Default)]
pub(crate) struct Released {
    sets: Vec<Paged<Incomplete>>,
    chunks: Vec<Chunk>,
}

/// Every set of a node. See the [crate] docs.
#[derive(Default)]
// Threads that wait for the lock keep taking its cache line, so no field may lie there.
#[repr(align(128))]
pub struct Owner {
    /// Totals since the start.
    pub counters: Counters,
    /// `None` on a node that passes nothing on.
    pub relay_filter: Option<RelayFilter>,
    /// See [`Self::most_offered_to_relay`].
    offers: Option<std::collections::BTreeMap<u64, relay_marks::Marks>>,
    /// Whether what repair brings stays unmarked, for the forwarder to pass on once its set is logged. Repair can bring
    /// seconds of the chain at once, which would push live fragments out of the relay's queue.
    pub defers_repaired: bool,
    /// Set when a report is queued that can't wait for the ledger's next step. Whoever wakes it clears this.
    pub has_urgent_report: bool,
    /// The one pool, for incomplete sets and reports together.
    pool_bytes: usize,
    /// At least that. When the pool shrinks, this follows only as fast as its use does.
    lagging_pool_bytes: usize,
    /// `None` if nobody measures the memory.
    measured_at: Option<Duration>,
    /// What the sets' pages held then, idle cells included.
    measured_bytes: usize,
    /// The same without idle cells.
    measured_use: usize,
    packing: packing::Packing,
    closed: SlotSet,
    schedule: Arc<Schedule>,
    /// What workers and the port know without any lock.
    pub(crate) finished: Option<Arc<FinishedSets>>,
    closed_marks: relay_marks::ClosedMarks,
    former_marks: relay_marks::FormerMarks,
    pub(crate) shards: Arc<Shards>,
    pub(crate) sets: Sets,
    /// Empty, and kept for its memory.
    no_changes: Changes,
    pub(crate) relayed: Vec<Relayed>,
    /// This batch's reports. Verdicts come after all claims.
    claims: Vec<Queued>,
    verdicts: Vec<Queued>,
    reports: Reports,
    /// The slots of this batch's accepted packets, each with a count.
    accepted: Vec<(u64, usize)>,
    /// The index and the bytes of sets that have k positions, at their cost in leaves. A leader can leave any
    /// number of sets one fragment short, so even cheap ones take turns.
    recoverable: FairQueue<(u32, u32)>,
    /// For the slots whose recoveries cost more than their packets pay for.
    recovery_pace: Pace,
    /// What this batch's fragments add to the leaves that its step may recover.
    leaves_earned: usize,
    /// About what this batch's recoveries will add to the reports.
    coming_bytes: usize,
    searches: SearchQueue,
    sockets: SocketBacklog,
    shares: Shares,
    reviews_to_skip: usize,
    aside: Aside,
}

impl Owner {
    /// An owner that knows no set. Give it the sequencer's first commands before any packet.
    pub fn new(limits: MemoryLimits) -> Self {
        let MemoryLimits { set_bytes, .. } = limits;
        let mut owner =
            Self { pool_bytes: set_bytes, sets: Sets::new(set_bytes), ..Self::default() };
        (owner.reports.limit, owner.lagging_pool_bytes) = (set_bytes, set_bytes);
        owner
    }

    /// Sizes the pool by what the node has now, for the next step. Once called, call it again by [`Owner::measure_due`].
    pub fn note_memory(&mut self, memory: SetMemory, now: Duration) {
        let used = self.used_bytes();
        let with_loan = memory.free_bytes.map_or(0, |free| used.saturating_add_signed(free));
        self.pool_bytes = memory.reserved_bytes.max(with_loan);
        self.lagging_pool_bytes =
            self.lagging_pool_bytes.min(used + SLACK_BYTES).max(self.pool_bytes);
        let by_pages = memory.reserved_bytes.saturating_sub(memory.idle_bytes).max(with_loan);
        self.sets.pinned_bytes = self.pool_bytes - by_pages;
        (self.measured_use, self.measured_bytes) = (used, used + memory.idle_bytes);
        self.packing.take_turn_if_due(memory, &self.shards, now);
        (self.reports.limit, self.measured_at) = (memory.reserved_bytes, Some(now));
    }

    /// The monotonic time from which [`Owner::note_memory`] is wanted. It may be past.
    pub fn measure_due(&self) -> Option<Duration> {
        let has_changed = self.used_bytes().abs_diff(self.measured_use) > MEASURE_STEP_BYTES;
        self.measured_at.filter(|_| self.is_in_use() || has_changed).map(|at| at + MEASURE_EVERY)
    }

    /// Whether the sets take so much that an idle worker wakes to measure the memory.
    fn is_in_use(&self) -> bool {
        self.used_bytes().max(self.measured_bytes) > self.reports.limit / 4
    }

    /// The tip's length and seats say who pays for each slot, and how much memory each payer is guaranteed.
    pub(crate) fn set_slot_length(&mut self, slot_length: SlotLength) {
        if slot_length != self.sets.payers.slot_length {
            self.set_payers(Payers { slot_length, ..self.sets.payers.clone() });
        }
    }

    fn set_payers(&mut self, payers: Payers) {
        self.reports.queue.set_payers(payers.clone());
        self.recoverable.set_payers(payers.clone());
        self.aside.set_payers(payers.clone());
        self.sets.set_payers(payers);
    }

    /// Brings a worker's copy of the filter up to date, without touching its count of owners if it is.
    pub(crate) fn share_relay_filter(&self, copy: &mut Option<RelayFilter>) {
        let address = |it: &Option<RelayFilter>| it.as_ref().map(|it| Arc::as_ptr(it).addr());
        if address(copy) != address(&self.relay_filter) {
            copy.clone_from(&self.relay_filter);
        }
    }

    /// For a replay: when memory is short, always drop the oldest set and never refuse a new one.
    pub fn admit_every_set(&mut self) {
        self.sets.is_replay = true;
    }

    /// Applies the sequencer's commands.
    pub fn command(&mut self, command: Command) {
        match command {
            Command::ParityHint { key, first_parity } => self.hint_parity(key, first_parity),
            Command::AwaitLate { slot, logged } => self.await_late(slot, logged),
            Command::Finish { key, set, signer } => _ = self.finish(key, set, &signer),
            Command::Close { slot } => {
                self.closed.insert(slot);
                self.former_marks.forget(slot);
                if let Some((state, rows)) = self.forget_sets(slot) {
                    self.close_marks(slot, state.marks, &rows);
                }
                self.counters[Outcome::SlotClosed] += self.aside.forget_slot(slot) as u64;
            }
            Command::Charge { slot, bytes } => self.reports.charge(slot, bytes),
            Command::RestoreClosed(mut slots) => {
                // They lack the slots that are still logging their drops, which must stay closed.
                self.closed.runs().for_each(|run| slots.insert_slots(run));
                self.closed = slots;
            }
            Command::Forget { slot } => drop(self.forget_sets(slot)),
            Command::Disown { slot, signer } => self.disown(slot, signer),
            Command::RestoreSets { slot, signer: Some(signer), .. }
                if !self.takes_signer(slot, &signer) => {}
            Command::RestoreSets { slot, signer, sets, drops, remnants, is_unloaded } => {
                self.restore(slot, &sets, drops, remnants);
                let state = self.sets.slots.entry(slot).or_default();
                state.signer = signer.or(state.signer).or(self.schedule.leader(slot).copied());
                state.counts.is_unloaded.store(is_unloaded, Relaxed);
            }
            Command::NoRemnant { slot } => {
                let state = self.sets.slots.get_mut(&slot);
                state.into_iter().for_each(|it| it.remnants = it.remnants.saturating_sub(1));
            }
        }
    }

    /// Forgets all that another key has signed for a slot than the leader that it has now.
    pub(crate) fn follow_schedule(&mut self, schedule: &Arc<Schedule>) {
        if Arc::ptr_eq(&self.schedule, schedule) {
            return;
        }
        self.schedule = schedule.clone();
        let others = self.sets.slots.iter_mut().filter_map(|(&slot, state)| {
            let leader = schedule.leader(slot)?;
            Some((slot, *state.signer.get_or_insert(*leader))).filter(|(_, it)| it != leader)
        });
        let mut others = Vec::from_iter(others);
        others.sort_unstable();
        others.into_iter().for_each(|(slot, signer)| self.disown(slot, signer));
        self.set_payers(Payers { schedule: Some(schedule.clone()), ..self.sets.payers.clone() });
    }

    /// Whether the slot takes what was checked under this key. The schedule may have changed since that check.
    pub(crate) fn takes_signer(&self, slot: u64, signer: &PublicKey) -> bool {
        let collected = || self.sets.slots.get(&slot)?.signer.as_ref();
        self.schedule.leader(slot).or_else(collected).is_none_or(|it| it == signer)
    }

    /// Forgets the slot's sets if they are this key's.
    fn disown(&mut self, slot: u64, signer: PublicKey) {
        if self.sets.slots.get(&slot).is_some_and(|it| it.signer == Some(signer))
            && let Some((state, rows)) = self.forget_sets(slot)
        {
            self.former_marks.put(slot, signer, state.marks, &rows);
        }
    }

    fn restore(&mut self, slot: u64, sets: &SetTable<KnownSet>, drops: usize, remnants: usize) {
        let state = self.sets.slots.entry(slot).or_default();
        // The limit on a slot's `drop` events spans restarts, so the one on its openings must too.
        state.counts.openings.store(drops, Relaxed);
        state.remnants = remnants;
        for (index, &KnownSet { root, signature, finished }) in sets.from(0) {
            let key = SetKey { slot, index };
            let mut shard = self.shards.of(key);
            shard.add_slot(slot, &state.counts);
            let state = if finished { State::Finished } else { State::Unfinished };
            shard.put_row(key, Row { root, signature, state, rival_reported: false });
        }
    }

    fn forget_sets(&mut self, slot: u64) -> Option<(sets::Slot, [Rows; SHARDS])> {
        self.sets.slots.get(&slot)?;
        let mut forgotten = std::mem::take(&mut self.sets.forgotten);
        let forget = |number| self.change_shard(number, |it| it.forget_slot(slot, &mut forgotten));
        let rows = std::array::from_fn(forget);
        self.sets.forgotten = forgotten;
        self.searches.forget_slot(slot);
        while self.recoverable.pop_of(slot).is_some() {}
        self.finished.as_ref().inspect(|it| it.forget(slot));
        self.sets.with_workers.remove(&slot);
        Some((self.sets.slots.remove(&slot)?, rows))
    }

    /// The reports whose turn it is, until they reach `bytes`, in batches. Each batch is about one
    /// slot, and must be judged together. Given the time, those that no packets paid for are paced.
    pub fn take_reports(&mut self, bytes: usize, paced_at: Option<Duration>) -> Vec<Vec<Report>> {
        // Halve each slot's past packets and past costs at the same moment, or its cost per packet would
        // seem to double.
        paced_at.inspect(|&now| self.advance(now));
        self.reports.take(bytes, paced_at, &self.shards)
    }

    /// Gives these slots' reports no turn until the next call. The slots must be in order.
    pub fn hold_reports(&mut self, slots: Vec<u64>) {
        self.reports.queue.paused_slots = slots;
    }

    /// The monotonic time from which there is another report to take. It may be past.
    pub fn reports_due(&self) -> Option<Duration> {
        self.reports.next().map(|(due, _)| due)
    }

    /// The slots with packets aside, or a report, a recovery or a search that is waiting or under way, in no order and with repeats.
    pub fn slots_with_work(&self) -> Vec<u64> {
        self.slots_with_sets_in_work().into_iter().chain(self.aside.slots()).collect()
    }

    /// The same without those that only have packets put aside, which anyone can send.
    pub fn slots_with_sets_in_work(&self) -> Vec<u64> {
        let mut slots = Vec::from_iter(self.sets.with_workers.keys().copied());
        slots.extend(self.recoverable.slots().chain(self.reports.queue.slots()));
        slots.extend(self.searches.waiting_slots());
        slots.retain(|slot| self.sets.slots.contains_key(slot));
        // A worker queues its batch's verdicts only at the batch's end.
        slots.extend(self.verdicts.iter().map(Queued::slot));
        for shard in ShardSet::ALL.iter().map(|number| self.shards.lock(number)) {
            slots.extend(shard.changes.slots.iter().map(|change| change.slot));
            // A set without parity starts its search only once it has gone quiet.
            let quiet = shard.quiet_timers.iter().map(|(_, key)| key);
            slots.extend(quiet.chain(shard.changes.searches.iter().copied()).map(|key| key.slot));
            slots.extend(shard.changes.verdicts.iter().map(Queued::slot));
        }
        slots
    }

    /// Whether the slot's reports are within their share of the queue. If not, its sets wait to be
    /// recovered, and its fragments from the host or from repair should wait too.
    pub fn has_room(&self, slot: u64) -> bool {
        self.reports.has_room(slot, 0)
    }

    /// Bytes in reports that wait for the sequencer.
    pub fn report_bytes(&self) -> usize {
        self.reports.queue.cost()
    }

    /// Packets that wait until their slot has time or room, and are not counted yet.
    pub fn packets_aside(&self) -> usize {
        self.aside.packets()
    }

    /// How often a set was opened since the start. Each time took a signature check.
    pub fn sets_opened(&self) -> u64 {
        self.sets.opened
    }

    /// Bytes in incomplete sets.
    pub fn incomplete_bytes(&self) -> usize {
        self.sets.bytes()
    }

    /// The part of those that may be lent to others, since sets would still live long enough without it.
    pub fn stale_bytes(&self) -> usize {
        self.sets.stale_bytes()
    }

    /// The monotonic time by which a worker must take a step, even with no packet. It may be past.
    pub fn next_deadline(&self) -> Option<Duration> {
        let quiet = self.sets.summaries.iter().filter_map(|shard| shard.next_timer).min();
        let searches = self.searches.next(|slot| self.has_room(slot)).map(|(due, _)| due);
        let at_once = self.sets.forgotten.first().map(|_| Duration::ZERO);
        let recovery = self.next_recovery(0, Duration::ZERO).map(|(due, _)| due);
        let measure = self.measure_due().filter(|_| self.is_in_use());
        [quiet, searches, recovery, at_once, self.aside_due(), measure].into_iter().flatten().min()
    }

    /// See [`Shared::prepare_to_stop`](crate::Shared::prepare_to_stop).
    pub(crate) fn prepare_to_stop(&mut self) {
        self.recover_waiting();
        for number in ShardSet::ALL.iter() {
            self.change_shard(number, |shard| shard.run_timers(Duration::MAX));
        }
        self.queue_reports();
    }

    /// For a clean stop: recovers the sets that have k positions, and drops every other.
    pub(crate) fn shut_down(&mut self) {
        self.prepare_to_stop();
        self.search_waiting();
        self.shrink_aside_to(0, &mut Released::default());
        while self.drop_oldest(DropReason::Shutdown, &mut Released::default()) {}
    }

    /// Credits each slot with the packets that this batch has accepted.
    pub(crate) fn advance(&mut self, now: Duration) {
        self.reports.advance(now);
        if let halvings @ 1.. = self.recoverable.advance(now) {
            self.sets.fade(halvings);
        }
        for (slot, packets) in self.accepted.drain(..) {
            self.reports.queue.credit(slot, packets);
            self.recoverable.credit(slot, packets);
        }
    }

    /// Queues the batch's reports, and drops sets if memory is short.
    pub(crate) fn finish_batch(&mut self, now: Duration) -> Released {
        self.queue_reports();
        let mut released = Released::default();
        self.keep_within_pool(now, &mut released);
        released.sets.extend(self.sets.take_forgotten());
        self.sets.batch_ended = now;
        self.sets.find_median();
        self.review_shares();
        released
    }

    /// Drops the oldest incomplete sets until they fit in what the reports leave of the pool.
    fn keep_within_pool(&mut self, now: Duration, released: &mut Released) {
        self.sets.limit_bytes = self.pool_bytes.saturating_sub(self.report_bytes());
        while self.must_drop(now) && self.drop_oldest(DropReason::Pressure, released) {}
        self.reports.leave_for_host(self.sets.hosts_bytes(), self.pool_bytes);
        let usable = self.sets.unpinned_bytes() - self.sets.unpinned_bytes() / ASIDE_MARGIN_ONE_IN;
        self.reports.holds_up_drops =
            self.reports.is_behind_with_drops() && self.sets.bytes() > usable;
        let least = (self.pool_bytes / LEAST_ASIDE_ONE_IN).min(SLACK_BYTES / 2);
        self.shrink_aside_to(usable.saturating_sub(self.sets.bytes()).max(least), released);
    }

    /// A dropped set's witnesses keep their pages until the drop is logged. So if drops did not wait for the
    /// log, each would call for the next, until no set was left and no slot had room for its reports.
    ///
    /// For the same reason, a young set is not dropped for the first few MB of drops that wait.
    fn must_drop(&self, now: Duration) -> bool {
        let waiting_drops = usize::from(self.reports.drops > 0) * self.reports.forced;
        let held_bytes = self.sets.bytes() + self.report_bytes();
        if held_bytes <= self.pool_bytes + waiting_drops.min(2 * SLACK_BYTES)
            && self.sets.is_oldest_young(now)
        {
            return false;
        }
        match self.reports.is_behind_with_drops() {
            true => {
                self.sets.bytes()
                    > self.sets.limit_bytes + self.lagging_pool_bytes - self.pool_bytes
            }
            false => self.sets.must_drop(now),
        }
    }

    /// All that the pool holds.
    pub fn used_bytes(&self) -> usize {
        self.sets.bytes() + self.report_bytes() + self.aside.bytes()
    }

    /// Returns false if there is no set. It drops none if a worker has just finished the oldest, or brought it to k positions.
    fn drop_oldest(&mut self, reason: DropReason, released: &mut Released) -> bool {
        let Some((keep, (age, key))) = self.sets.next_to_drop() else { return false };
        let set = self.change_shard(shard_of(key), |shard| {
            shard.by_age[keep as usize].contains_key(&age).then(|| shard.remove(key))?
        });
        let Some(mut set) = set else { return true };
        // The set's earlier reports may have been gathered only now.
        self.queue_reports();
        self.sets.note_drop(key.slot);
        let held = set.partial.held();
        let reports = set.new_claim().into_iter().chain([Report::Dropped { key, held, reason }]);
        self.reports.push(key.slot, reports.map(Queued::from).collect());
        self.has_urgent_report = true;
        released.sets.push(set);
        true
    }

    fn queue_reports(&mut self) {
        self.coming_bytes = 0;
        self.has_urgent_report |= !self.verdicts.is_empty();
        // The shards have shuffled the sets, and the sequencer is quickest if they come in order.
        self.claims.sort_by_key(Queued::key);
        self.verdicts.sort_by_key(Queued::key);
        self.claims.append(&mut self.verdicts);
        self.claims.sort_by_key(Queued::slot);
        let mut reports = self.claims.drain(..).peekable();
        while let Some(slot) = reports.peek().map(Queued::slot) {
            let own: Vec<_> =
                std::iter::from_fn(|| reports.next_if(|next| next.slot() == slot)).collect();
            self.reports.push(slot, own);
        }
    }
}
