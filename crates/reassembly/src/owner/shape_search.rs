//! Finding the shape of a set that has only data, by trying candidates against its root.
//!
//! A withheld tail looks the same as a whole set, so failed tries are paid for from the slot's
//! budget and the owner's. An empty budget puts tries off and never cancels them. The slot that has
//! failed least goes first, and within it fresh sets go before long searches.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keelway_fragment::{Coding, SetKey, Shape, candidate_shapes};

use super::Owner;
use super::sets::State;

/// Hashing a leaf takes about 0.3 µs, so one slot gets about a tenth of a core, and all a third.
const SLOT_TIME_PER_LEAF: Duration = Duration::from_micros(3);
const OWNER_TIME_PER_LEAF: Duration = Duration::from_micros(1);
/// How far a slot may run ahead of its rate: 40,000 leaves, or ten searches of the worst shape.
const SLOT_BURST: Duration = Duration::from_millis(120);
/// Keeps one tick short, since packets wait while it runs.
const OWNER_BURST: Duration = Duration::from_micros(500);
const TURNS_PER_TICK: usize = 32;
/// A set's first turn covers the likeliest shapes only.
const FIRST_TURN_TRIES: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Depth {
    Fresh,
    Long,
}

#[derive(Default)]
struct SlotSearches {
    waiting: BTreeSet<(Depth, u32)>,
    /// When the slot's failed tries will have been paid off.
    paid_at: Duration,
    /// Leaders mostly repeat themselves.
    last_found: Option<Shape>,
}

#[derive(Default)]
pub(super) struct SearchQueue {
    slots: BTreeMap<u64, SlotSearches>,
    /// The slots with a set waiting, least debt first.
    busy: BTreeSet<(Duration, u64)>,
    paid_at: Duration,
}

impl SearchQueue {
    pub fn next_deadline(&self) -> Option<Duration> {
        let (slot_paid_at, _) = self.busy.first()?;
        Some(slot_paid_at.saturating_sub(SLOT_BURST).max(self.paid_at.saturating_sub(OWNER_BURST)))
    }

    pub fn forget_slot(&mut self, slot: u64) {
        if let Some(searches) = self.slots.remove(&slot) {
            self.busy.remove(&(searches.paid_at, slot));
        }
    }

    fn push(&mut self, key: SetKey, depth: Depth) {
        self.update(key.slot, |searches| searches.waiting.insert((depth, key.index)));
    }

    fn pop_due(&mut self, now: Duration) -> Option<(SetKey, Depth)> {
        self.next_deadline().filter(|&due| due <= now)?;
        let &(_, slot) = self.busy.first()?;
        let (depth, index) = self.update(slot, |searches| searches.waiting.pop_first())?;
        Some((SetKey { slot, index }, depth))
    }

    /// Returns whether the budgets allow another try now.
    fn charge(&mut self, slot: u64, leaves: u32, now: Duration) -> bool {
        self.paid_at = self.paid_at.max(now) + OWNER_TIME_PER_LEAF * leaves;
        let slot_paid_at = self.update(slot, |searches| {
            searches.paid_at = searches.paid_at.max(now) + SLOT_TIME_PER_LEAF * leaves;
            searches.paid_at
        });
        self.paid_at <= now + OWNER_BURST && slot_paid_at <= now + SLOT_BURST
    }

    fn update<T>(&mut self, slot: u64, change: impl FnOnce(&mut SlotSearches) -> T) -> T {
        let searches = self.slots.entry(slot).or_default();
        self.busy.remove(&(searches.paid_at, slot));
        let result = change(searches);
        if !searches.waiting.is_empty() {
            self.busy.insert((searches.paid_at, slot));
        }
        result
    }
}

impl Owner {
    pub(super) fn hint_parity(&mut self, key: SetKey, first_parity: u32) {
        let Some(set) = self.sets.incomplete(key) else { return };
        // A set that is still arriving starts its search when it goes quiet.
        if set.parity_hint.replace(first_parity) != Some(first_parity) && !set.timer_armed {
            self.begin_search(key);
        }
    }

    pub(super) fn begin_search(&mut self, key: SetKey) {
        if self.sets.incomplete(key).is_some_and(|set| set.partial.data_prefix().is_some()) {
            self.searches.push(key, Depth::Fresh);
        }
    }

    pub(super) fn search_shapes(&mut self, now: Duration) {
        for _ in 0..TURNS_PER_TICK {
            let Some((key, depth)) = self.searches.pop_due(now) else { break };
            self.take_turn(key, depth, now);
        }
    }

    fn take_turn(&mut self, key: SetKey, depth: Depth, now: Duration) {
        // A set that has grown since will come back when it goes quiet again.
        let Some(set) = self.sets.incomplete(key).filter(|set| !set.timer_armed) else { return };
        let (Some(k), Some(last)) = (set.partial.data_prefix(), set.partial.last_data()) else {
            return;
        };
        let mut tries = usize::MAX;
        if depth == Depth::Fresh {
            let last_found = self.searches.update(key.slot, |searches| searches.last_found);
            set.untried = candidates(key, k, last.height(), set.parity_hint, last_found);
            tries = FIRST_TURN_TRIES;
        }
        for _ in 0..tries {
            let Some(coding) = set.untried.pop() else { break };
            match set.partial.try_coding(coding, &mut self.workspace) {
                Ok(whole) => {
                    let shape = Some(coding.shape);
                    self.searches.update(key.slot, |searches| searches.last_found = shape);
                    // The sequencer would say so too, but a run of such sets would wait a sync each.
                    let (index, first_parity) = (whole.end(), coding.parity_end());
                    if first_parity != index && !whole.ends_block() {
                        let key = SetKey { index, ..key };
                        self.hint_parity(key, first_parity);
                    }
                    let set = self.sets.take(key, State::Recovering).expect("it was just tried");
                    let mut workspace = std::mem::take(&mut self.workspace);
                    self.finish_recovery(&set, Ok(whole), &mut workspace);
                    self.workspace = workspace;
                    return;
                }
                Err(leaves) => {
                    self.counters.failed_shape_tries += 1;
                    // Coding the parity costs about as much again as hashing the data did.
                    if !self.searches.charge(key.slot, leaves + u32::from(k) / 4 + 1, now) {
                        break;
                    }
                }
            }
        }
        if !set.untried.is_empty() {
            self.searches.push(key, Depth::Long);
        }
    }
}

/// Every coding that a set of `k` data fragments must be tried with, likeliest last.
fn candidates(
    key: SetKey,
    k: u8,
    height: u8,
    parity_hint: Option<u32>,
    last_found: Option<Shape>,
) -> Vec<Coding> {
    let mut shapes: Vec<Shape> = candidate_shapes(k, height).collect();
    shapes.sort_by_key(|&shape| Some(shape) != last_found);
    let starts = parity_hint.filter(|&hint| hint != key.index).into_iter().chain([key.index]);
    (shapes.into_iter())
        .flat_map(|shape| starts.clone().map(move |first_parity| Coding { shape, first_parity }))
        .rev()
        .collect()
}
