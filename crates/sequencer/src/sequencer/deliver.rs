//! Releasing a slot's events no faster than consumers read them.
//!
//! Consumers read in log order, and one packet can release a whole slot's ranges or close a slot
//! of 16,384 incomplete sets. So a set releases only itself at once, and only while its slot costs
//! no more than its packets pay for. The rest joins a backlog, which slots share at a limited pace.
//!
//! That pace is the slowest consumer's that the node is built for. Consumers that show themselves faster get
//! the ranges' bytes as fast as they read them, but events never come faster, since they cost the ledger too.

use std::time::Duration;

use bytes::Bytes;
use keelway_log::{BLOCK_BYTES, Position};
use keelway_types::{Event, Now, Pace};

use super::{Sequencer, Store, Turn};

/// The events that a slot in the backlog may release in one turn.
pub(super) const EVENTS_PER_TURN: usize = 16;
/// A whole 40 MB block fits in one commit.
const TURNS_PER_COMMIT: usize = 96;
/// Costs are in bytes that a consumer could read meanwhile. This is what a packet pays for.
const PRICE: f32 = 2048.0;
/// An event takes `keelway tail` about 5 µs, whatever it holds.
const EVENT_BYTES: usize = 3584;
/// Every event has a cursor, which names each open slot.
const OPEN_SLOT_BYTES: usize = 40;
/// A set that has left memory, and is not next to the one before it in the log, takes a disk read.
const READ_BYTES: usize = 30_000;
/// Sets that lie further apart never share a read, so on a slow or busy disk they cost more.
const JOINED_READ_BYTES: usize = 256 << 10;
/// At this price, three of a consumer's six reads are under way.
const BYTES_PER_READ_US: usize = 200;
/// How far a slot whose packets pay may run ahead of the pace: 23 MB, of which expensive slots may have taken 3.
const PAID_BURST: Duration = Duration::from_millis(38);
/// Covers the live ranges between two releases.
const MOST_LIVE_SHARE: usize = 1 << 20;
/// The backlog is looked at again when this much more may be released.
const LEAST_RELEASE: Duration = Duration::from_millis(1);
/// A consumer that reads faster than this gains on the usual [`Pace`].
const USUAL_BYTES_PER_US: usize = 600;
/// An earlier look at the consumers was for another backlog.
const LONGEST_LOOK: Duration = Duration::from_millis(10);

/// What the last look at the slowest consumer showed.
#[derive(Default)]
pub(super) struct SlowestConsumer {
    /// The first event that it had not read, and the monotonic time.
    last_look: Option<(u64, Duration)>,
    /// How much more than the usual pace it has lately read from one look to the next.
    gained_bytes: usize,
    /// What the next commit may release beyond the pace.
    credit_bytes: usize,
}

impl Sequencer {
    /// Limits the backlog's rate from now on, to the usual pace or to this one if it is higher. A replay has no use for that.
    pub fn pace_backlog(&mut self, bytes_per_us: u64) {
        self.pace.get_or_insert_default().raise_to(bytes_per_us);
        self.event_pace.raise_to(bytes_per_us);
    }

    /// Says that no consumer has more than so many events left to read, which may let the backlog go sooner.
    ///
    /// What is released now reaches consumers only after a sync, which is also about how far apart the looks are.
    /// So what the slowest one has gained on the pace since the last look, it is taken to gain again meanwhile.
    /// Otherwise it would get one burst for two syncs.
    pub fn note_unread_events(&mut self, events: u64, now: Duration) {
        let event_bytes = self.largest_range_bytes + self.event_cost();
        let bytes_of = |events: u64| events.min(u32::MAX.into()) as usize * event_bytes;
        let unread_from = self.next_seq().saturating_sub(events);
        let last_look = self.consumer.last_look.replace((unread_from, now));
        let gained_bytes = last_look.map_or(0, |(from, then)| {
            let elapsed = now.saturating_sub(then);
            let paced_bytes = elapsed.as_micros() as usize * USUAL_BYTES_PER_US;
            let gained = bytes_of(unread_from.saturating_sub(from)).saturating_sub(paced_bytes);
            // It gains less in a look for which it had too little to read.
            let gained = gained.max(self.consumer.gained_bytes / 8 * 7);
            if elapsed <= LONGEST_LOOK { gained } else { 0 }
        });
        self.consumer.gained_bytes = gained_bytes;
        self.consumer.credit_bytes = gained_bytes.saturating_sub(bytes_of(events));
        let left_bytes = bytes_of(events).saturating_sub(gained_bytes);
        self.pace.iter_mut().for_each(|pace| pace.note_left(left_bytes, now));
    }

    /// Settles, and releases a fair share of the backlog. Call it before each commit.
    pub fn prepare_commit(&mut self, now: Now, store: &mut dyn Store) {
        self.backlog.advance(now.monotonic);
        self.settle(now, store);
        self.free_closing_sets();
        self.log_queued_gaps(&mut Turn { now, store });
        let mut credit_bytes = std::mem::take(&mut self.consumer.credit_bytes);
        for _ in 0..TURNS_PER_COMMIT {
            let next = self.next_turn(now.monotonic).filter(|&(due, _)| due <= now.monotonic);
            let Some((_, slot)) = next else { break };
            self.backlog.pop_of(slot);
            let turn = &mut Turn { now, store };
            let closing_cost = self.go_on_closing(slot, EVENTS_PER_TURN, turn);
            let (cost, data_cost) = self.release(slot, |count, _| count < EVENTS_PER_TURN, turn);
            let cost = cost + closing_cost;
            self.event_pace.charge(cost - data_cost, now.monotonic);
            self.backlog.note_turn(slot, cost);
            self.charge_pace(cost.saturating_sub(credit_bytes), now.monotonic);
            credit_bytes = credit_bytes.saturating_sub(cost);
            self.live_share = (self.live_share + cost).min(MOST_LIVE_SHARE);
        }
    }

    /// Whether [`Sequencer::prepare_commit`] has work now or later, even if no report comes.
    pub fn has_backlog(&self) -> bool {
        self.backlog.items() > 0 || self.queued_gaps.due().is_some()
    }

    /// The logged sets that wait for an earlier one, or for their turn.
    pub fn undelivered_sets(&self) -> usize {
        self.slots.undelivered_sets()
    }

    /// The monotonic time from which [`Sequencer::prepare_commit`] has work.
    pub fn backlog_due(&self) -> Option<Duration> {
        let turn = self.next_turn(Duration::ZERO);
        let turn = turn.map(|(due, _)| if due.is_zero() { due } else { due + LEAST_RELEASE });
        turn.into_iter().chain(self.queued_gaps.due()).min()
    }

    fn next_turn(&self, now: Duration) -> Option<(Duration, u64)> {
        self.backlog.next_due(now, |slot| {
            // A turn that is reserved for the least served slot gets the larger burst too. Otherwise
            // slots that pay their way could keep the pace so far ahead that it never came.
            let is_paid = self.is_paid_for(slot) || self.backlog.is_shared_turn();
            let burst = if is_paid { PAID_BURST } else { Pace::SPARE_BURST };
            Some(
                self.pace
                    .as_ref()
                    .map_or(Duration::ZERO, |pace| pace.due(burst).max(self.event_pace.due(burst))),
            )
        })
    }

    pub(super) fn is_paid_for(&self, slot: u64) -> bool {
        self.pace.is_none() || self.backlog.cost_per_packet(slot) <= PRICE
    }

    pub(super) fn note_arrival(&mut self, bytes: usize, packets: usize) {
        if (bytes + EVENT_BYTES) as f32 <= packets as f32 * PRICE {
            self.counters.arrived_cost_bytes += (bytes + self.event_cost()) as u64;
        }
    }

    pub(super) fn event_cost(&self) -> usize {
        EVENT_BYTES + self.open_slots * OPEN_SLOT_BYTES
    }

    /// Releases a batch's own ranges. They leave less spare for the backlog, since consumers read
    /// them too. But once a backlog is into its burst, they take no more than half of the pace.
    pub(super) fn deliver(
        &mut self,
        slot: u64,
        may_go: impl Fn(usize, u32) -> bool,
        turn: &mut Turn<'_>,
    ) {
        let ((cost, _), now) = (self.release(slot, may_go, turn), turn.now.monotonic);
        self.backlog.note_overtaking(cost);
        if self.is_into_burst(now) {
            let shared = cost.min(self.live_share);
            self.live_share -= shared;
            self.charge_pace(shared, now);
        } else {
            self.charge_pace(cost, now);
        }
    }

    fn is_into_burst(&self, now: Duration) -> bool {
        self.pace.as_ref().is_some_and(|pace| pace.due(2 * Pace::SPARE_BURST) > now)
    }

    fn charge_pace(&mut self, cost: usize, now: Duration) {
        self.pace.iter_mut().for_each(|pace| pace.charge(cost, now));
    }

    /// Releases ranges while `may_go`, given how many went and the next one's start, unless the slot
    /// is waiting for its turn. Returns their cost, and the part of it that a fast consumer makes up for.
    /// Nothing of the slot may be unsettled.
    fn release(
        &mut self,
        slot: u64,
        may_go: impl Fn(usize, u32) -> bool,
        turn: &mut Turn<'_>,
    ) -> (usize, usize) {
        let (mut cost, mut data_cost) = (0, 0);
        let (mut last_set, mut last_read) = (None::<Position>, None::<Position>);
        if self.backlog.cost_of(slot) > 0 || self.awaits_evidence(slot) || self.is_in_doubt(slot) {
            return (0, 0);
        }
        self.name_logged_sets(slot, turn.store);
        for released in 0.. {
            let next = self.slots.get(&slot).and_then(|state| state.next_event(turn.store));
            match next {
                Some(Event::Range { start, .. }) if !may_go(released, start) => {
                    // If only released events counted, a long backlog would look as cheap as its pace.
                    let waiting = self.slots[&slot].undelivered.len().max(1);
                    self.backlog.hold(slot, waiting * self.event_cost(), ());
                    break;
                }
                Some(event @ Event::Range { bytes, set, .. }) => {
                    let is_in_memory = turn.store.is_in_memory(set);
                    // A consumer's reads join neighbours, also if sets from memory come between them.
                    let before = if is_in_memory { last_set } else { last_read.replace(set) };
                    last_set = Some(set);
                    let distance =
                        before.map_or(0, |last| u64::from(last).abs_diff(set.into()) as usize);
                    let is_apart = distance > bytes as usize + BLOCK_BYTES;
                    let is_read = is_apart && !is_in_memory;
                    let mut least = if is_read { READ_BYTES } else { 0 };
                    if is_read && distance > JOINED_READ_BYTES {
                        let read_us = turn.store.read_time().as_micros() as usize;
                        least = least.max(read_us * BYTES_PER_READ_US);
                    }
                    cost +=
                        least.max(bytes as usize + least.min(READ_BYTES) / 2) + self.event_cost();
                    data_cost += bytes as usize;
                    self.largest_range_bytes = self.largest_range_bytes.max(bytes as usize);
                    // Consumers are behind, so it may have left memory by the time that they get to it.
                    if is_apart && !is_read && self.is_into_burst(turn.now.monotonic) {
                        let risk = READ_BYTES.min(bytes as usize) / 2;
                        (cost, data_cost) = (cost + risk, data_cost + risk);
                    }
                    self.emit(event, Bytes::new(), turn);
                }
                Some(block) => {
                    let block = self.named(block, self.slots[&slot].naming(), turn.store);
                    self.emit(block, Bytes::new(), turn);
                    self.counters.blocks += 1;
                    self.check_children(slot, turn);
                    self.decide_doubts(slot, turn);
                }
                None => break,
            }
        }
        self.backlog.charge(slot, cost);
        (cost, data_cost)
    }

    /// What a `drop` or a `conflict` is charged. No packet pays for these, so they may take only
    /// half of a consumer's time.
    pub(super) fn notice_cost(&self) -> usize {
        2 * self.event_cost()
    }
}
