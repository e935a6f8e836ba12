//! Makes each [`View`] from the last one, so that the work follows what has changed.
//!
//! A window can have 40,000 slots. The ledger's thread gives only an outline of it, as runs of slots.
//! A slot is read from the log again if its place in the outline has changed, if it has a new record,
//! or if it is unfinished or had a torn set.

use std::collections::{BTreeMap, BTreeSet};

use keelway_fragment::{Positions, Schedule};
use keelway_log::Position;
use keelway_peers::{Holding, most_polled_slots};
use keelway_sequencer::Sequencer;
use keelway_types::{Seats, SlotLength, SlotSet, Window};

use crate::{SlotView, View};

/// What a view's slots are made from. The default is for a view that is made by hand.
#[derive(Clone, Debug, Default)]
pub struct Outline {
    /// The keys of [`View::slots`].
    slots: SlotSet,
    /// Those that are tracked and may yet complete.
    unfinished: SlotSet,
    /// Those with a torn set, which can come back without a record.
    pub(crate) torn: SlotSet,
    partial_sets: BTreeMap<u64, Vec<(u32, Positions)>>,
    /// The view shows every record before this position.
    pub(crate) log_end: Option<Position>,
    /// Where the extra slots that were read in turn ended.
    read_in_turn_to: u64,
    /// The slots of which the view may say something else than the last one. `None` stands for all.
    pub(crate) changed: Option<SlotSet>,
    /// See [`View::busy`]. `None` if they were not listed.
    pub(crate) busy: Option<BTreeSet<u64>>,
}

/// The most slots in a poll from slot `first` on. After a change to fewer seats, the window still has rounds with more.
pub(crate) fn longest_poll(seats: Seats, first: u64, at_tip: SlotLength) -> u64 {
    most_polled_slots(
        seats.among(first..u64::MAX).map(|it| it.stride()).fold(at_tip.seats(), u64::max),
    )
}

impl View {
    /// What the sequencer knows. Take it right after a commit, and pass it to
    /// [`LocalLog::complete`](crate::local::LocalLog::complete).
    pub fn of(sequencer: &Sequencer, window: Window, schedule: &Schedule, log_bytes: u64) -> Self {
        let end = window.held_above.min(schedule.last_slot().unwrap_or(0)) + 1;
        // A leader who signs early must not push the oldest slots out of what catching up waits for.
        let tail = window.held_below.saturating_sub(window.tip_doubt);
        let start =
            tail.max(end.saturating_sub(longest_poll(window.seats, tail, window.slot_length)));
        let polled = start..end.max(start);
        let least_tail =
            window.held_below.saturating_sub(window.tip.saturating_sub(window.least_tip));
        let doubted_slots = start.saturating_sub(least_tail);
        let in_poll = |slots: &SlotSet| SlotSet::from_runs(slots.within(polled.clone()));
        let tracked = sequencer.tracked();
        let outside = tracked.without(&in_poll(tracked));
        let wanted = in_poll(&SlotSet::from_runs(schedule.runs())).union(&outside);
        let lacking = sequencer.lacking(window);
        let wanted = wanted.without(&lacking.ended_among(&wanted));
        // These take no more packets. Their proofs come by a comparison.
        let closed = sequencer.closed_among(&wanted);
        let slots = wanted.without(&closed);
        let partial_sets = sequencer.needs(window).into_iter().map(|needs| {
            (needs.slot, needs.incomplete.iter().map(|set| (set.index, set.held)).collect())
        });
        let outline = Outline {
            slots: SlotSet::from_runs(slots.within(0..window.last.saturating_add(1))),
            unfinished: tracked.without(lacking.decided()),
            partial_sets: partial_sets.collect(),
            ..Outline::default()
        };
        let mut late_proofs = Vec::from_iter(
            sequencer.late_conflicts().filter(|((slot, kind), _)| *slot < start && kind.abandons()),
        );
        late_proofs.sort_unstable_by_key(|(_, position)| *position);
        Self {
            late_proofs: late_proofs.into_iter().map(|(proof, _)| proof).collect(),
            tip: window.tip,
            slot_length: window.slot_length,
            seats: window.seats,
            outline,
            closed: in_poll(&closed),
            polled,
            doubted_slots,
            on_trial: window.on_trial(),
            is_tip_unproven: window.first_doubt > 0,
            lacking,
            disputed_parents: sequencer.disputed_parents(),
            filled_bytes: sequencer.counters().filled_bytes,
            fill_limit_bytes: log_bytes / 2,
            ..Self::default()
        }
    }

    /// Fills in the slots, given an earlier view and the slots that have had a record since.
    /// `read` gives what the log holds of one, the last index of its block, and whether its parent may be earlier.
    pub(crate) fn fill(
        &mut self,
        earlier: Option<(Self, SlotSet)>,
        extra_slots: u64,
        read: impl Fn(u64) -> (Holding, u32, bool),
    ) {
        let mut busy = BTreeSet::new();
        if let Some((earlier, logged)) = earlier {
            let from = earlier.outline.read_in_turn_to;
            let is_round_over = self.outline.slots.last().is_none_or(|last| last < from);
            let rest = self.outline.slots.within(if is_round_over { 0 } else { from }..u64::MAX);
            let in_turn: SlotSet = rest.flatten().take(extra_slots as usize).collect();
            self.outline.read_in_turn_to = in_turn.last().map_or(0, |last| last + 1);
            let changed = self.changes_since(&earlier).union(&logged).union(&in_turn);
            (self.slots, busy) = (earlier.slots, earlier.outline.busy.unwrap_or_default());
            for gone in earlier.outline.slots.without(&self.outline.slots).within(0..u64::MAX) {
                self.slots.extract_if(gone.clone(), |_, _| true).for_each(drop);
                busy.extract_if(gone, |_| true).for_each(drop);
            }
            self.outline.changed = Some(changed);
        }
        let Outline { slots, changed, partial_sets, .. } = &mut self.outline;
        let unread = changed.as_ref().map_or(slots.clone(), |it| it.intersection(slots));
        for slot in unread.runs().flatten() {
            let (holding, last_index, has_far_parent) = read(slot);
            let ended = holding.id.is_some() || self.lacking.decided().contains(slot);
            let partial_sets = partial_sets.remove(&slot).unwrap_or_default();
            let mut mine =
                SlotView { holding, ended, unended_below: 0, partial_sets, has_far_parent };
            mine.unended_below = mine.prefix_end().min(last_index);
            match mine.is_busy() {
                true => busy.insert(slot),
                false => busy.remove(&slot),
            };
            self.slots.insert(slot, mine);
        }
        self.outline.busy = Some(busy);
    }

    fn changes_since(&self, earlier: &Self) -> SlotSet {
        let sets = |view: &Self| {
            let polled = SlotSet::from_runs([view.polled.clone()]);
            let own = [polled, view.outline.slots.clone(), view.closed.clone()];
            view.lacking.sets().into_iter().chain(own)
        };
        let differing = sets(self).zip(sets(earlier)).filter(|(now, before)| now != before);
        let unfinished = self.outline.unfinished.union(&earlier.outline.unfinished);
        differing.fold(unfinished.union(&earlier.outline.torn), |changed, (now, before)| {
            changed.union(&now.without(&before)).union(&before.without(&now))
        })
    }
}
