//! Decides how many later blocks it takes to show that a slot was skipped.
//!
//! A leader can sign any number of forks in its own slots. So blocks count only through their leaders:
//! one that leads most of the nearby slots, or several.
//!
//! A link says nothing of the other seats' slots that it passes over. So each seat counts only its own blocks.

use std::collections::{BTreeMap, BTreeSet};

use keelway_ancestry::{ANCHOR_SLOTS, Seat, Seats};
use keelway_signature::PublicKey;

/// A lone leader's share of a seat is taken over this many rounds on either side.
const NEARBY_ROUNDS: u64 = 64;
/// The share of an anchor's leaders is taken over no more rounds than this.
const MOST_SPAN_ROUNDS: u64 = 256;
/// Nor over more blocks than this.
const MOST_SPAN_BLOCKS: u64 = 8 * ANCHOR_SLOTS;

/// A slot's leader. All unscheduled slots count as one leader's: only the log has blocks of them.
type Leader = Option<PublicKey>;

/// The checked blocks that a call has read.
pub(super) struct LaterBlocks {
    pub seats: Seats,
    lines: BTreeMap<Seat, Line>,
}

/// The slots of one seat's blocks, each with the anchor of the blocks up to it.
#[derive(Default)]
struct Line(BTreeMap<u64, Option<u64>>);

impl LaterBlocks {
    pub fn new(seats: Seats) -> Self {
        Self { seats, lines: BTreeMap::new() }
    }

    pub fn insert(&mut self, slot: u64, leader_of: impl Fn(u64) -> Leader) {
        let seat = self.seats.of(slot);
        let line = self.lines.entry(seat).or_default();
        line.0.entry(slot).or_default();
        line.0.insert(slot, line.anchor_of(seat, slot, leader_of));
    }

    pub fn forget_below(&mut self, slot: u64) {
        for line in self.lines.values_mut() {
            line.0.extract_if(..slot, |_, _| true).for_each(drop);
        }
    }

    pub fn contains(&self, slot: u64) -> bool {
        self.lines.get(&self.seats.of(slot)).is_some_and(|line| line.0.contains_key(&slot))
    }

    /// Each seat's lowest block.
    pub fn firsts(&self) -> impl Iterator<Item = u64> {
        self.lines.values().filter_map(|line| line.0.keys().next().copied())
    }

    pub fn last(&self) -> Option<u64> {
        self.lines.values().filter_map(|line| line.0.keys().next_back().copied()).max()
    }

    /// An empty slot of the seat from this one on has too few later blocks to count as skipped.
    pub fn reach(&self, seat: Seat, leader_of: impl Fn(u64) -> Leader) -> u64 {
        self.of_seat_or_heirs(seat, |seat, line| line.reach(seat, &leader_of)).unwrap_or(0)
    }

    /// No later block's missing ancestors in the seat are looked for below this slot.
    pub fn newest_anchor(&self, seat: Seat) -> Option<u64> {
        self.of_seat_or_heirs(seat, |_, line| line.anchor_under(u64::MAX))
    }

    pub fn has_anchor(&self) -> bool {
        self.lines.values().any(|line| line.anchor_under(u64::MAX).is_some())
    }

    /// How far below `slot` the ancestors of a missing block are looked for. That is the highest anchor
    /// of any block of its seat under it, so a page that has stopped at an anchor misses no gap.
    pub fn anchor_under(&self, slot: u64) -> Option<u64> {
        let seat = self.seats.of(slot);
        let under = |seat| self.lines.get(&seat)?.anchor_under(slot);
        // A new seat may go on from any of the old ones.
        under(seat).or_else(|| {
            let last_old = seat.since().checked_sub(1)?;
            let old = seat.since().saturating_sub(self.seats.at(last_old))..seat.since();
            self.seats.among(old).map(under).min()?
        })
    }

    /// Once the number of seats has changed, any of the new ones may go on from an old one. So all must agree.
    fn of_seat_or_heirs(
        &self,
        seat: Seat,
        slot_of: impl Fn(Seat, &Line) -> Option<u64>,
    ) -> Option<u64> {
        let slot_of = |seat| slot_of(seat, self.lines.get(&seat)?);
        let newest = self.lines.keys().next_back().filter(|it| it.since() > seat.since());
        let heirs = newest.map(|it| self.seats.among(it.since()..it.since() + it.stride()));
        slot_of(seat).max(heirs.and_then(|heirs| heirs.map(slot_of).min()?))
    }
}

impl Line {
    fn reach(&self, seat: Seat, leader_of: impl Fn(u64) -> Leader) -> Option<u64> {
        let (&last, width) = (self.0.keys().next_back()?, NEARBY_ROUNDS * seat.stride());
        let leaders = BTreeSet::from([leader_of(last)]);
        let nearby = seat.slots_in(last.saturating_sub(width)..last.saturating_add(width));
        if lead_enough(&leaders, nearby, &leader_of) {
            return Some(last);
        }
        self.0.keys().rev().copied().find(|&slot| !leaders.contains(&leader_of(slot)))
    }

    fn anchor_under(&self, slot: u64) -> Option<u64> {
        let mut highest = None;
        for (&block, &anchor) in self.0.range(..slot).rev() {
            if Some(block) <= highest {
                break;
            }
            highest = highest.max(anchor);
        }
        highest
    }

    /// [`ANCHOR_SLOTS`] blocks down from `top`, and further while liars could have signed all the blocks between.
    fn anchor_of(&self, seat: Seat, top: u64, leader_of: impl Fn(u64) -> Leader) -> Option<u64> {
        let mut leaders = BTreeSet::new();
        (1..=MOST_SPAN_BLOCKS).zip(self.0.range(..=top).rev()).find_map(|(count, (&lowest, _))| {
            leaders.insert(leader_of(lowest));
            let last = top.min(lowest.saturating_add(MOST_SPAN_ROUNDS * seat.stride()));
            (count.is_multiple_of(ANCHOR_SLOTS)
                && lead_enough(&leaders, seat.slots_in(lowest..last + 1), &leader_of))
            .then_some(lowest)
        })
    }
}

/// Whether one leader has most of these slots, or several have more than the third that may lie.
fn lead_enough(
    leaders: &BTreeSet<Leader>,
    slots: impl Iterator<Item = u64>,
    leader_of: impl Fn(u64) -> Leader,
) -> bool {
    let (mut theirs, mut all) = (0, 0);
    for leader in slots.map(leader_of) {
        let is_theirs = leaders.contains(&leader);
        theirs += u64::from(is_theirs);
        all += u64::from(is_theirs || leader.is_some());
    }
    theirs * if leaders.len() == 1 { 2 } else { 3 } > all
}
