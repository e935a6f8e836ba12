//! The one way in which slots share a queue, so that no leader can hold up another.
//!
//! The slot that has lately cost the least for each of its packets goes first. Leaders together send
//! no more than full load's packets, so all slots that are cheaper than an honest one fit beside it.
//! Work that a leader multiplies, or saves up and sets off at once, has few recent packets behind
//! it, and gets only what is spare. How near a slot is to the tip counts for nothing.
//!
//! An honest leader sends more of a set than it takes, so those packets count for its slot's place too.
//! Anyone can send repeats, so they count only up to the positions that its sets did not need.
//!
//! Costs are only a model, and an honest slot can look a little costlier than a liar's. So an eighth
//! of all service goes to the waiting slot that has lately had the least, and none is starved.
//!
//! Where several slots have one [payer](Payers), all of this goes by the payer, and its lowest slot goes first.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::{LeakyBucket, Payer, Payers};

/// A slot's packets and costs count half after this long. Full load delays packets by as much.
const HALF_LIFE: Duration = Duration::from_millis(100);
/// Every slot counts as having this many packets more, so that a new one is cheap.
const FREE_PACKETS: usize = 16;
/// A slot that has lately cost less than this part of the limit has room unless all is full. The part
/// is smaller for short slots, since a window has more of them.
const GUARANTEED_ONE_IN: u64 = 256;

/// This part of the service is shared equally. A relay's duty leaves a fifth of its upload spare.
const SHARED_ONE_IN: isize = 8;

/// One slot's items, each after its cost.
struct Items<T> {
    queue: VecDeque<(usize, T)>,
    held: usize,
}

/// One payer's account.
struct Lane<T> {
    /// At most one is empty. That is kept for its memory.
    slots: BTreeMap<u64, Items<T>>,
    /// The cost of those items.
    held: usize,
    /// An item counts here from when it is added.
    recent_cost: usize,
    /// The work that was really done for it.
    recent_service: usize,
    recent_packets: usize,
    recent_duplicates: Cell<usize>,
    /// The positions that its sets did not need.
    recent_spare: usize,
}

impl<T> Lane<T> {
    fn cost_per_packet(&self) -> f32 {
        self.recent_cost.max(self.held) as f32 / (self.recent_packets + FREE_PACKETS) as f32
    }

    /// The lowest goes first.
    fn rank(&self) -> f32 {
        let packets = self.recent_packets + self.recent_duplicates.get().min(self.recent_spare);
        self.recent_cost.max(self.held) as f32 / (packets + FREE_PACKETS) as f32
    }

    /// What is held does not count, or a slow sync would make an honest slot expensive as its packets fade.
    fn cost_per_arrival(&self) -> f32 {
        self.recent_cost as f32 / (self.arrivals() + FREE_PACKETS) as f32
    }

    fn arrivals(&self) -> usize {
        self.recent_packets + self.recent_duplicates.get()
    }
}

/// A queue that slots share by cost, in any one unit. Each slot's items keep their order.
pub struct FairQueue<T> {
    /// These get no turn. They must be in order.
    pub paused_slots: Vec<u64>,
    payers: Payers,
    lanes: BTreeMap<Payer, Lane<T>>,
    held: usize,
    items: usize,
    recent_packets: usize,
    halvings: u128,
    /// While this is positive, the next turn goes to the slot that has had the least.
    owed_to_least_served: isize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            paused_slots: Vec::new(),
            payers: Payers::default(),
            lanes: BTreeMap::new(),
            held: 0,
            items: 0,
            recent_packets: 0,
            halvings: 0,
            owed_to_least_served: 0,
        }
    }
}

impl<T> FairQueue<T> {
    /// Says who pays for each slot. The items that wait go over to their new payers.
    pub fn set_payers(&mut self, payers: Payers) {
        if std::mem::replace(&mut self.payers, payers).agrees_with(&self.payers) {
            return;
        }
        let mut moved = Vec::new();
        for (&payer, lane) in &mut self.lanes {
            for (slot, items) in lane.slots.extract_if(.., |&it, _| self.payers.of(it) != payer) {
                lane.held -= items.held;
                moved.extend((!items.queue.is_empty()).then_some((slot, items)));
            }
        }
        for (slot, items) in moved {
            let lane = self.lane(slot);
            lane.held += items.held;
            lane.slots.insert(slot, items);
        }
    }

    /// Who pays for this slot.
    pub fn payer_of(&self, slot: u64) -> Payer {
        self.payers.of(slot)
    }

    /// Lets past packets and costs fade, up to this monotonic time. Returns how often they were halved.
    pub fn advance(&mut self, now: Duration) -> u32 {
        let more = (now.as_millis() / HALF_LIFE.as_millis()).saturating_sub(self.halvings);
        if more > 0 {
            self.halvings += more;
            self.lanes.retain(|_, lane| {
                lane.recent_cost >>= more.min(63);
                lane.recent_service >>= more.min(63);
                lane.recent_packets >>= more.min(63);
                *lane.recent_duplicates.get_mut() >>= more.min(63);
                lane.recent_spare >>= more.min(63);
                lane.recent_cost + lane.recent_service + lane.recent_packets > 0
                    || lane.slots.values().any(|items| !items.queue.is_empty())
            });
            self.recent_packets = self.lanes.values().map(|lane| lane.recent_packets).sum();
        }
        more.min(63) as u32
    }

    /// Notes authentic packets of a slot, which pay for its costs.
    pub fn credit(&mut self, slot: u64, packets: usize) {
        self.lane(slot).recent_packets += packets;
        self.recent_packets += packets;
    }

    /// Notes packets that the slot did not need. They pay for room, and never for pace.
    pub fn note_duplicates(&self, slot: u64, count: usize) {
        if let Some(lane) = self.lane_of(slot) {
            lane.recent_duplicates.update(|packets| packets + count);
        }
    }

    /// Notes positions that a set did not need. So many duplicates pay for the slot's place too.
    pub fn note_spare(&mut self, slot: u64, positions: usize) {
        self.lane(slot).recent_spare += positions;
    }

    /// Notes a cost that is no item's.
    pub fn charge(&mut self, slot: u64, cost: usize) {
        self.lane(slot).recent_cost += cost;
    }

    /// Adds an item, and charges its slot.
    pub fn push(&mut self, slot: u64, cost: usize, item: T) {
        self.charge(slot, cost);
        self.hold(slot, cost, item);
    }

    /// Adds an item whose cost counts against its slot only while it waits.
    pub fn hold(&mut self, slot: u64, cost: usize, item: T) {
        let lane = self.lane(slot);
        let items = lane.slots.entry(slot).or_insert(Items { queue: VecDeque::new(), held: 0 });
        items.queue.push_back((cost, item));
        (items.held, lane.held) = (items.held + cost, lane.held + cost);
        (self.held, self.items) = (self.held + cost, self.items + 1);
    }

    /// The slot whose turn it is, among those that `may_go`. End the turn with [`Self::note_turn`].
    pub fn next(&self, may_go: impl Fn(u64) -> bool) -> Option<u64> {
        let due = |slot| may_go(slot).then_some(Duration::ZERO);
        self.next_due(Duration::ZERO, due).map(|(_, slot)| slot)
    }

    /// The next turn and its time, where each slot may go from when it is `due`. A slot that has to
    /// wait for its pace holds up no other.
    pub fn next_due(
        &self,
        now: Duration,
        due: impl Fn(u64) -> Option<Duration>,
    ) -> Option<(Duration, u64)> {
        let (mut earliest, mut best) = (Duration::MAX, None);
        for (slot, lane) in self.waiting() {
            let rank = if self.is_shared_turn() { lane.recent_service as f32 } else { lane.rank() };
            let is_beaten = |from| best.is_some_and(|(turn, _)| turn <= (from, rank));
            // Asking when a slot is due costs the most, so it is left out where the answer can change nothing.
            if !(earliest.is_zero() && is_beaten(now))
                && let Some(due) = due(slot)
            {
                earliest = earliest.min(due);
                if !is_beaten(due.max(now)) {
                    best = Some(((due.max(now), rank), slot));
                }
            }
        }
        best.map(|(_, slot)| (earliest, slot))
    }

    /// Notes the work that a slot's turn took.
    pub fn note_turn(&mut self, slot: u64, cost: usize) {
        self.lane(slot).recent_service += cost;
        let weight = if self.is_shared_turn() { 1 - SHARED_ONE_IN } else { 1 };
        self.owed_to_least_served += weight * cost as isize;
    }

    /// Notes work that went ahead without waiting for a turn. Those that wait are owed their part of it too.
    pub fn note_overtaking(&mut self, cost: usize) {
        self.owed_to_least_served += if self.items > 0 { cost as isize } else { 0 };
    }

    /// Whether the next turn goes to the slot that has had the least, however expensive it is.
    pub fn is_shared_turn(&self) -> bool {
        self.owed_to_least_served > 0
    }

    /// The costliest slot that has anything waiting.
    pub fn last(&self) -> Option<u64> {
        let costs = self.waiting().map(|(slot, lane)| (slot, lane.cost_per_packet()));
        costs.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(slot, _)| slot)
    }

    /// Takes a slot's oldest item, with its cost.
    pub fn pop_of(&mut self, slot: u64) -> Option<(usize, T)> {
        let lane = self.lanes.get_mut(&self.payers.of(slot))?;
        let items = lane.slots.get_mut(&slot)?;
        let (cost, item) = items.queue.pop_front()?;
        (items.held, lane.held) = (items.held - cost, lane.held - cost);
        if items.queue.is_empty() && lane.slots.len() > 1 {
            lane.slots.remove(&slot);
        }
        (self.held, self.items) = (self.held - cost, self.items - 1);
        Some((cost, item))
    }

    /// What a slot has lately cost, or still holds, for each of its recent packets.
    pub fn cost_per_packet(&self, slot: u64) -> f32 {
        self.lane_of(slot).map_or(0.0, Lane::cost_per_packet)
    }

    /// What a slot has lately cost for each packet that arrived, duplicates included.
    pub fn cost_per_arrival(&self, slot: u64) -> f32 {
        self.lane_of(slot).map_or(0.0, Lane::cost_per_arrival)
    }

    /// A slot's recent packets, and those of all slots.
    pub fn packets(&self, slot: u64) -> (usize, usize) {
        (self.lane_of(slot).map_or(0, |lane| lane.recent_packets), self.recent_packets)
    }

    /// A slot's recent packets, with its duplicates.
    pub fn arrivals(&self, slot: u64) -> usize {
        self.lane_of(slot).map_or(0, Lane::arrivals)
    }

    /// Whether a slot may add to a queue of items that can't be dropped, once `coming` is in it.
    ///
    /// A slot that costs `price` for each packet that arrives has room until half of `limit` is taken,
    /// a cheaper one up to seven eighths, and a costlier one down to a quarter. So only slots that fill
    /// the queue no faster than honest ones can take those ones' room. None may hold more than is free.
    pub fn has_room(&self, slot: u64, coming: usize, limit: usize, price: f32) -> bool {
        self.has_room_beside(0, slot, coming, limit, price)
    }

    /// The same, where those parts are of what some items leave that take `exempt` of the limit.
    pub fn has_room_beside(
        &self,
        exempt: usize,
        slot: u64,
        coming: usize,
        limit: usize,
        price: f32,
    ) -> bool {
        let lane = self.lane_of(slot);
        let (held, all) = (lane.map_or(0, |lane| lane.held) + coming, self.held + coming);
        let recent = lane.map_or(0, |lane| lane.recent_cost).max(held);
        let cost = lane.map_or(0.0, Lane::cost_per_arrival);
        let open_part = (1.0 - cost / price / 2.0).clamp(0.25, 0.875);
        let guaranteed = || limit / self.payers.slot_length.scale(GUARANTEED_ONE_IN) as usize;
        held < limit.saturating_sub(all)
            && (((all - exempt) as f32) < open_part * limit.saturating_sub(exempt) as f32
                || recent <= guaranteed())
    }

    /// The cost of all that waits.
    pub fn cost(&self) -> usize {
        self.held
    }

    /// The cost of what waits for one slot.
    pub fn cost_of(&self, slot: u64) -> usize {
        self.lane_of(slot).and_then(|lane| lane.slots.get(&slot)).map_or(0, |items| items.held)
    }

    /// How many items wait.
    pub fn items(&self) -> usize {
        self.items
    }

    /// Each item that waits, after its slot and its cost.
    pub fn iter(&self) -> impl Iterator<Item = (u64, usize, &T)> {
        (self.lanes.values().flat_map(|lane| &lane.slots))
            .flat_map(|(&slot, it)| it.queue.iter().map(move |(cost, item)| (slot, *cost, item)))
    }

    /// The slots that have anything waiting, in no order.
    pub fn slots(&self) -> impl Iterator<Item = u64> {
        let slots = self.lanes.values().flat_map(|lane| &lane.slots);
        slots.filter(|(_, items)| !items.queue.is_empty()).map(|(&slot, _)| slot)
    }

    /// Each payer's next slot.
    fn waiting(&self) -> impl Iterator<Item = (u64, &Lane<T>)> {
        let lanes = (self.items > 0).then(|| self.lanes.values()).into_iter().flatten();
        let may_go = |&(slot, items): &(&u64, &Items<T>)| {
            !items.queue.is_empty() && self.paused_slots.binary_search(slot).is_err()
        };
        lanes.filter_map(move |lane| Some((*lane.slots.iter().find(may_go)?.0, lane)))
    }

    fn lane_of(&self, slot: u64) -> Option<&Lane<T>> {
        self.lanes.get(&self.payers.of(slot))
    }

    fn lane(&mut self, slot: u64) -> &mut Lane<T> {
        let new = || Lane {
            slots: BTreeMap::new(),
            held: 0,
            recent_cost: 0,
            recent_service: 0,
            recent_packets: 0,
            recent_duplicates: Cell::new(0),
            recent_spare: 0,
        };
        self.lanes.entry(self.payers.of(slot)).or_insert_with(new)
    }
}

/// Limits work to what the slowest consumer absorbs beside the live slots. Costs are in bytes.
#[derive(Default)]
pub struct Pace {
    bucket: LeakyBucket,
    raised_bytes_per_us: u64,
}

impl Pace {
    const BYTES_PER_US: u64 = 600;
    /// How far work that no packets paid for may run ahead: 3 MB.
    pub const SPARE_BURST: Duration = Duration::from_millis(5);

    /// Lets work go at this rate from now on, if that is above the usual one.
    pub fn raise_to(&mut self, bytes_per_us: u64) {
        self.raised_bytes_per_us = bytes_per_us;
    }

    /// Counts work of this cost.
    pub fn charge(&mut self, bytes: usize, now: Duration) {
        self.bucket.charge(self.time_for(bytes), now);
    }

    /// Says that no more than this is left of the work that was counted.
    pub fn note_left(&mut self, bytes: usize, now: Duration) {
        self.bucket.cap(self.time_for(bytes), now);
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_nanos(bytes as u64 * 1000 / Self::BYTES_PER_US.max(self.raised_bytes_per_us))
    }

    /// From when more may go, if it may be `burst` ahead.
    pub fn due(&self, burst: Duration) -> Duration {
        self.bucket.due(burst)
    }
}
