//! What repair knows of its own node. Only durable records count as held.

use std::collections::BTreeMap;
use std::ops::Range;

use keelway_fragment::Positions;
use keelway_reassembly::Resumptions;

use crate::message::Holding;

/// The node's window at one moment.
#[derive(Clone, Debug, Default)]
pub struct View {
    /// The slot that the clock or the host says is current.
    pub tip: u64,
    /// Every scheduled slot of the window. Nothing else is asked for.
    pub slots: BTreeMap<u64, SlotView>,
    /// The node can't take more now. Nothing is asked for, and no peer is blamed for the wait.
    pub congested: bool,
}

/// One slot of a [`View`].
#[derive(Clone, Debug, Default)]
pub struct SlotView {
    /// What the log holds.
    pub holding: Holding,
    /// Complete or abandoned: no more sets are wanted.
    pub ended: bool,
    /// The incomplete sets, by set index, with the positions held.
    pub partial_sets: Vec<(u32, Positions)>,
    /// A parked slot turns good answers away.
    pub resumptions: Resumptions,
}

impl SlotView {
    pub(super) fn is_seen(&self) -> bool {
        !self.holding.is_empty() || !self.partial_sets.is_empty()
    }

    /// Where the run of indices from 0 ends.
    pub(super) fn prefix_end(&self) -> u32 {
        self.holding.ranges.first().filter(|first| first.start == 0).map_or(0, |first| first.end)
    }

    pub(super) fn covers(&self, indices: &Range<u32>) -> bool {
        let ranges = &self.holding.ranges;
        let around = ranges.get(ranges.partition_point(|range| range.end <= indices.start));
        around.is_some_and(|range| range.start <= indices.start && indices.end <= range.end)
    }

    /// Whether `offer` is another complete block, and there is no proof of that yet.
    pub(super) fn has_rival_in(&self, offer: &Holding) -> bool {
        let ids = self.holding.id.zip(offer.id);
        ids.is_some_and(|(mine, theirs)| mine != theirs) && !self.holding.is_conflicted()
    }

    /// Takes out of `offer` whatever is held or not wanted. Returns whether anything is left.
    pub(super) fn trim(&self, offer: &mut Holding) -> bool {
        offer.proof_kinds &= !self.holding.proof_kinds;
        if self.has_rival_in(offer) {
            // Its last set alone conflicts with the block here.
            let last = offer.ranges.pop().map(|last| last.end - 1..last.end);
            offer.ranges = last.into_iter().collect();
        } else {
            offer.ranges.retain(|range| !self.ended && !self.covers(range));
        }
        !offer.is_empty()
    }
}
