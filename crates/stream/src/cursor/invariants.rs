//! What must hold of every cursor that a consumer is given. The simulator checks it after each step.
//! A node never does, since it must not panic on a consumer's input.

use super::{Backlog, Cursor, MOST_CONFLICTED_SLOTS};

impl Cursor {
    /// Panics if the cursor's parts disagree with each other, or its text would lose any.
    pub fn check_invariants(&self) {
        assert_eq!(
            self.to_string().parse().ok().as_ref(),
            Some(self),
            "its text reads differently"
        );
        assert!(self.next_seq > 0, "events are numbered from 1");
        assert!(self.conflicts.len() <= MOST_CONFLICTED_SLOTS, "it names too many conflicts");
        if let Some(Backlog::BeforeLive { until_seq } | Backlog::Shared { until_seq, .. }) =
            self.backlog
        {
            assert!(self.next_seq <= until_seq, "it keeps a backlog that it has read");
        }
        for (&slot, _) in self.open.iter().filter(|(_, place)| !place.is_untouched()) {
            assert!(slot >= self.from_slot, "it has a range of slot {slot}, below its start");
            let is_owed = self.owed_from.is_some_and(|first| first <= slot);
            assert!(is_owed, "it has a range of slot {slot}, and is not owed its end");
        }
        for (slot, _) in self.ancestry.owed() {
            assert!(slot >= self.from_slot, "it is owed slot {slot}, below its start");
        }
    }
}
