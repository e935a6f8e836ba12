//! Decides how many later blocks it takes to show that a slot was skipped.
//!
//! A leader can sign any number of forks in its own slots. So blocks count only through their leaders:
//! one that leads most of the nearby slots, or several.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use keelway_ancestry::ANCHOR_SLOTS;
use keelway_signature::PublicKey;

/// A lone leader's share of the schedule is taken over this many slots on either side.
const NEARBY_SLOTS: u64 = 64;
/// The share of an anchor's leaders is taken over no more slots than this.
const MOST_SPAN_SLOTS: u64 = 256;
/// Nor over more blocks than this.
const MOST_SPAN_BLOCKS: u64 = 8 * ANCHOR_SLOTS;

/// A slot's leader. All unscheduled slots count as one leader's: only the log has blocks of them.
type Leader = Option<PublicKey>;

/// The slots of the checked blocks that a call has read, each with the anchor of the blocks up to it.
#[derive(Default)]
pub(super) struct Witnesses(BTreeMap<u64, Option<u64>>);

impl Witnesses {
    pub fn insert(&mut self, slot: u64, leader_of: impl Fn(u64) -> Leader) {
        self.0.entry(slot).or_default();
        self.0.insert(slot, self.anchor_of(slot, leader_of));
    }

    pub fn forget_below(&mut self, slot: u64) {
        self.0.extract_if(..slot, |_, _| true).for_each(drop);
    }

    pub fn contains(&self, slot: u64) -> bool {
        self.0.contains_key(&slot)
    }

    pub fn first(&self) -> Option<u64> {
        self.0.keys().next().copied()
    }

    pub fn last(&self) -> Option<u64> {
        self.0.keys().next_back().copied()
    }

    /// An empty slot from this one on has too few later blocks to count as skipped.
    pub fn reach(&self, leader_of: impl Fn(u64) -> Leader) -> u64 {
        let Some(last) = self.last() else { return 0 };
        let leaders = BTreeSet::from([leader_of(last)]);
        let nearby = last.saturating_sub(NEARBY_SLOTS)..last.saturating_add(NEARBY_SLOTS);
        if lead_enough(&leaders, nearby, &leader_of) {
            return last;
        }
        self.0.keys().rev().copied().find(|&slot| !leaders.contains(&leader_of(slot))).unwrap_or(0)
    }

    /// How far below `slot` the ancestors of a missing block are looked for. That is the highest anchor
    /// of any block under it, so a page that has stopped at an anchor misses no gap.
    pub fn anchor_under(&self, slot: u64) -> Option<u64> {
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
    fn anchor_of(&self, top: u64, leader_of: impl Fn(u64) -> Leader) -> Option<u64> {
        let mut leaders = BTreeSet::new();
        (1..=MOST_SPAN_BLOCKS).zip(self.0.range(..=top).rev()).find_map(|(count, (&lowest, _))| {
            leaders.insert(leader_of(lowest));
            let last = top.min(lowest.saturating_add(MOST_SPAN_SLOTS));
            (count.is_multiple_of(ANCHOR_SLOTS)
                && lead_enough(&leaders, lowest..last + 1, &leader_of))
            .then_some(lowest)
        })
    }
}

/// Whether one leader has most of these slots, or several have more than the third that may lie.
fn lead_enough(
    leaders: &BTreeSet<Leader>,
    slots: Range<u64>,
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
