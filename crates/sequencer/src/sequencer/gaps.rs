//! Logs the gaps for the holes under owed slots.
//!
//! A seat that was long empty leaves a hole in each round, and each hole is an event. So many at once would hold up
//! live ranges, so they wait in a queue. It is not logged: the debts stay until it is empty, and a restart finds the rest again.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use keelway_types::{Event, Record, SlotSet};

use super::{Sequencer, Turn};

/// They take a consumer about half of its time, and the most holes that a log keeps are told in half a second.
const GAPS_PER_MS: usize = 128;
const MS: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct QueuedGaps {
    holes: SlotSet,
    /// The monotonic time of the last part.
    last_logged: Duration,
}

impl QueuedGaps {
    /// The monotonic time of the next part.
    pub fn due(&self) -> Option<Duration> {
        (!self.holes.is_empty()).then_some(self.last_logged + MS)
    }
}

impl Sequencer {
    /// Logs or queues a gap for each hole under these owed slots, which are in order, but for the `held` slots.
    pub(super) fn settle_debts(&mut self, slots: &[u64], held: &SlotSet, turn: &mut Turn<'_>) {
        if self.queued_gaps.due().is_some() {
            return;
        }
        let most = if self.pace.is_some() { GAPS_PER_MS } else { usize::MAX };
        match self.ancestry.settle_at_most(most, slots, held) {
            Ok(holes) => self.log_gaps(slots, &holes, turn),
            Err(holes) => self.queued_gaps = QueuedGaps { holes, last_logged: turn.now.monotonic },
        }
    }

    /// Logs the lowest ones first, since a search from a debt stops at a stretch of slots that have ended.
    pub(super) fn log_queued_gaps(&mut self, turn: &mut Turn<'_>) {
        let (now, queue) = (turn.now.monotonic, &mut self.queued_gaps);
        let most = now.saturating_sub(queue.last_logged).as_millis() as usize * GAPS_PER_MS;
        let part = SlotSet::from_runs(queue.holes.within(0..u64::MAX).take(most));
        let Some(last) = part.last_below(u64::MAX) else { return };
        queue.holes.remove_slots(0..=last);
        queue.last_logged = now;
        let known = [self.ancestry.ended(), self.slots.numbers(), &self.held_open, &self.spared];
        let mut holes = known.into_iter().fold(part, |part, known| part.without(known));
        holes.remove_run(0..self.ancestry.floor());
        self.ancestry.note_all_ended(&holes);
        self.log_gaps(&[], &holes, turn);
    }

    fn log_gaps(&mut self, owed: &[u64], holes: &SlotSet, turn: &mut Turn<'_>) {
        // Slots that are left out because they were seen must still have been seen after a crash.
        let ends = owed.iter().copied().chain(holes.runs().map(|hole| *hole.start()));
        let mut passed = SlotSet::default();
        passed.insert_runs(ends.map(|end| self.ancestry.anchor_under(end)..end));
        let tracked = passed.runs().flat_map(|run| self.slots.range(run));
        let unlogged = tracked.filter(|(_, state)| state.first_segment.is_none());
        for slot in Vec::from_iter(unlogged.map(|(&slot, _)| slot)) {
            self.log_one_claim(slot, turn);
        }
        for Range { start, end } in holes.within(0..u64::MAX) {
            self.append(Record::GivenUp { start, end }, Bytes::new(), turn);
            self.emit(Event::Gap { start, end }, Bytes::new(), turn);
        }
    }
}
