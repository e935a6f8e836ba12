//! Letting go of slots, and owning up to the ones that were never seen.

use bytes::Bytes;
use keelway_fragment::SetKey;

use super::slot::{Ending, Slot};
use super::{Sequencer, Store, Turn};
use crate::{AbandonReason, Claim, Command, DropReason, Event, Now, Record, Window};

impl Sequencer {
    /// Closes what has left the window. Call it at the start, and then about once a slot.
    pub fn tick(&mut self, window: Window, now: Now, store: &mut dyn Store) {
        let turn = &mut Turn { now, store };
        self.report_gaps(window, turn);
        // Ended slots outlast a jump of the clock too, but not at the cost of more than a window.
        let room = (window.last - window.first).saturating_add(1);
        let mut excess = (self.slots.len() as u64).saturating_sub(room);
        self.close_all(turn, |slot, state| {
            let makes_way = excess > 0 && state.ending != Ending::Open && slot < window.first;
            let is_due = slot < window.expire_below || makes_way;
            excess = excess.saturating_sub(is_due.into());
            is_due
        });
        self.backlog.set_tip(window.tip);
        self.make_room(window, turn);
    }

    /// Closes every slot with a record in this segment or an older one, so that it can be trimmed.
    ///
    /// Open slots go `margin` segments sooner. Otherwise a late fragment could release a range whose
    /// bytes are next to go, and throw even a prompt consumer out of the log.
    pub fn release_segment(&mut self, segment: u64, margin: u64, now: Now, store: &mut dyn Store) {
        self.close_all(&mut Turn { now, store }, |_, state| {
            let last = segment + if state.ending == Ending::Open { margin } else { 0 };
            state.first_segment.is_some_and(|first| first <= last)
        });
    }

    fn close_all(&mut self, turn: &mut Turn<'_>, mut is_due: impl FnMut(u64, &Slot) -> bool) {
        let due: Vec<u64> = (self.slots.iter())
            .filter_map(|(&slot, state)| is_due(slot, state).then_some(slot))
            .collect();
        for slot in due {
            self.close(slot, AbandonReason::Expired, turn);
        }
    }

    pub(super) fn close(&mut self, slot: u64, if_open: AbandonReason, turn: &mut Turn<'_>) {
        let Some(state) = self.slots.get(&slot) else { return };
        let incomplete: Vec<_> = state
            .collecting
            .iter()
            .map(|(&index, set)| (SetKey { slot, index }, set.held))
            .collect();
        for (key, held) in incomplete {
            self.report_drop(key, held, DropReason::Expired, turn);
        }
        self.abandon(slot, if_open, turn);
        self.append(Record::Closed { slot }, Bytes::new(), turn);
        self.commands.push(Command::Close { slot });
    }

    /// A slot that was never seen may have been skipped by its leader. It was missed only if a
    /// block names it as its parent.
    pub(super) fn note_lineage(&mut self, claim: &Claim) {
        self.missing_parents.remove(&claim.key.slot);
        if let Some(parent) = claim.parent_slot()
            && parent >= self.gaps_reported_below
            && !self.slots.contains_key(&parent)
            && !self.closed.contains(parent)
            // Or one leader could name thousands.
            && self.slots.get(&claim.key.slot).is_some_and(|slot| slot.conflicts.is_empty())
        {
            self.missing_parents.insert(parent);
        }
    }

    fn report_gaps(&mut self, window: Window, turn: &mut Turn<'_>) {
        // A gap that a clock reported before it came back must not hide later ones.
        self.gaps_reported_below = self.gaps_reported_below.min(window.last);
        // Until a host has set the tip, there is no telling how long the node was down.
        if window.first > 0 && !std::mem::replace(&mut self.downtime_checked, true) {
            let highest = self.slots.keys().next_back().copied().max(self.closed.last());
            if highest.is_some_and(|highest| highest < window.first) {
                // Gaps are reported in rising order, so those from before the stop go first.
                self.report_missing_parents(window.first, turn);
                self.report_gap_up_to(window.first, turn);
            }
        }
        self.report_missing_parents(window.expire_below, turn);
    }

    fn report_missing_parents(&mut self, below: u64, turn: &mut Turn<'_>) {
        while let Some(&parent) = self.missing_parents.first()
            && parent < below
        {
            self.missing_parents.pop_first();
            self.report_gap_up_to(parent + 1, turn);
        }
    }

    /// Reports the unseen slots just below `end`. Those from before the node's first slot are no gap.
    fn report_gap_up_to(&mut self, end: u64, turn: &mut Turn<'_>) {
        let tracked = self.slots.range(..end).next_back().map(|(&slot, _)| slot);
        let Some(seen) = tracked.max(self.closed.last_below(end)) else { return };
        let start = (seen + 1).max(self.gaps_reported_below);
        if start < end {
            self.emit(Event::Gap { start, end }, Bytes::new(), turn);
        }
    }
}
