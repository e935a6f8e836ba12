//! The one way in which slots share a queue, so that no leader can hold up another.
//!
//! Each slot's items leave in the order they came. Between slots the order is self-clocked fair
//! queueing: every slot with something waiting is served the same cost, except that a slot at the
//! tip is served [`TIP_WEIGHT`] times as much. So the tip goes first, and no slot is starved.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A slot at the tip outweighs a third of a window of others.
const TIP_WEIGHT: u64 = 64;
/// Slots away from the tip may take what they like while the queue is emptier than this.
const COMMON_ONE_IN: usize = 4;
/// After that, each still has room for this part of the limit.
const GUARANTEED_ONE_IN: usize = 1024;

/// Whether a slot is the tip or next to it. Packets are late, and leaders' clocks early.
pub fn is_at_tip(slot: u64, tip: u64) -> bool {
    slot.abs_diff(tip) <= 1
}

struct Lane<T> {
    items: VecDeque<(usize, T)>,
    cost: usize,
}

/// A bounded queue that is shared by slot and by cost. The cost is in any one unit, such as bytes.
pub struct FairQueue<T> {
    /// None is empty.
    lanes: BTreeMap<u64, Lane<T>>,
    /// For each lane, the virtual time at which its first item is due, and its slot.
    turns: BTreeSet<(u64, u64)>,
    virtual_time: u64,
    tip: u64,
    cost: usize,
    limit: usize,
}

/// Without a limit.
impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self::new(usize::MAX, 0)
    }
}

impl<T> FairQueue<T> {
    /// An empty queue. With a limit of `usize::MAX` it only puts items in a fair order.
    pub fn new(limit: usize, tip: u64) -> Self {
        let (lanes, turns) = Default::default();
        Self { lanes, turns, virtual_time: 0, tip, cost: 0, limit }
    }

    /// Moves the tip.
    pub fn set_tip(&mut self, tip: u64) {
        self.tip = tip;
    }

    /// The tip, as last set.
    pub fn tip(&self) -> u64 {
        self.tip
    }

    /// Whether the slot is within its share. One at the tip may hold as much as is still free, so
    /// it always leaves room for others. A slot with nothing waiting has room unless all is full.
    pub fn has_room(&self, slot: u64) -> bool {
        self.has_room_after(slot, 0)
    }

    /// Whether the slot would be within its share with `coming` more.
    pub fn has_room_after(&self, slot: u64, coming: usize) -> bool {
        let (held, all) = (self.cost_of(slot) + coming, self.cost + coming);
        let free = self.limit.saturating_sub(all);
        match is_at_tip(slot, self.tip) {
            true => held < free,
            false if all < self.limit / COMMON_ONE_IN => true,
            false => free > 0 && held <= self.limit / GUARANTEED_ONE_IN,
        }
    }

    /// Adds an item, or gives it back if its slot is over its share. The queue never holds more
    /// than its limit and one item.
    pub fn try_push(&mut self, slot: u64, cost: usize, item: T) -> Result<(), T> {
        if !self.has_room(slot) {
            return Err(item);
        }
        self.push(slot, cost, item);
        Ok(())
    }

    /// Adds an item that may not be lost. Its source must heed [`FairQueue::has_room`].
    pub fn push(&mut self, slot: u64, cost: usize, item: T) {
        if !self.lanes.contains_key(&slot) {
            self.schedule(slot, cost);
        }
        let lane = self.lanes.entry(slot).or_insert(Lane { items: VecDeque::new(), cost: 0 });
        lane.items.push_back((cost, item));
        lane.cost += cost;
        self.cost += cost;
    }

    /// Takes the item whose turn it is, with its slot.
    pub fn pop(&mut self) -> Option<(u64, T)> {
        self.pop_if(|_| true)
    }

    /// Like [`FairQueue::pop`], among the slots that `may_go`. The others keep their places.
    pub fn pop_if(&mut self, may_go: impl Fn(u64) -> bool) -> Option<(u64, T)> {
        let (due, slot) = self.turns.extract_if(.., |&(_, slot)| may_go(slot)).next()?;
        self.virtual_time = self.virtual_time.max(due);
        let lane = self.lanes.get_mut(&slot).expect("a turn has a lane");
        let (cost, item) = lane.items.pop_front().expect("no lane is empty");
        lane.cost -= cost;
        self.cost -= cost;
        match lane.items.front() {
            Some(&(next_cost, _)) => self.schedule(slot, next_cost),
            None => drop(self.lanes.remove(&slot)),
        }
        Some((slot, item))
    }

    /// Discards all that waits for a slot.
    pub fn remove_slot(&mut self, slot: u64) {
        if let Some(lane) = self.lanes.remove(&slot) {
            self.cost -= lane.cost;
            self.turns.retain(|&(_, other)| other != slot);
        }
    }

    /// The slots that have something waiting, lowest first.
    pub fn slots(&self) -> impl Iterator<Item = u64> {
        self.lanes.keys().copied()
    }

    /// The cost of all that waits.
    pub fn cost(&self) -> usize {
        self.cost
    }

    /// The cost of what waits for one slot.
    pub fn cost_of(&self, slot: u64) -> usize {
        self.lanes.get(&slot).map_or(0, |lane| lane.cost)
    }

    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    fn schedule(&mut self, slot: u64, cost: usize) {
        let price = if is_at_tip(slot, self.tip) { 1 } else { TIP_WEIGHT };
        self.turns.insert((self.virtual_time + cost.max(1) as u64 * price, slot));
    }
}
