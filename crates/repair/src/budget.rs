//! Keeps what one outage fetches to half of the log, so that a fill can't trim its own first blocks.

use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;

use super::View;

/// About what the log takes for each data index.
const BYTES_PER_INDEX: u64 = 1000;
/// An outage is over once nothing of it has been fetched for this long.
const PAUSE: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Outage {
    /// Later slots were still in the window when the fill began, and are not limited.
    end: u64,
    filled_bytes_before: u64,
    fetched_at: Duration,
}

#[derive(Debug, Default)]
pub(super) struct FillBudget {
    outage: Option<Outage>,
    /// The slots that did not fit. This run no longer looks for them.
    left_to_history: RangeSet<u64>,
    /// While the node is catching up, the data indices of its window, held or owed. Consumers can't
    /// read yet, so those and the old slots together must fit, or the old ones wait.
    pub window_indices: Option<usize>,
}

impl FillBudget {
    /// Whether a slot may be begun that has so many data indices, while `open_indices` of other old
    /// slots are still to come. If it can never fit, the rest of the outage is left to History.
    pub fn admits(
        &mut self,
        (slot, indices): (u64, usize),
        open_indices: usize,
        window_from: u64,
        view: &View,
        now: Duration,
    ) -> bool {
        if slot >= window_from {
            return true;
        }
        self.outage.take_if(|outage| now >= outage.fetched_at + PAUSE);
        let begun =
            Outage { end: window_from, filled_bytes_before: view.filled_bytes, fetched_at: now };
        let outage = self.outage.get_or_insert(begun);
        if slot >= outage.end {
            return true;
        }
        outage.fetched_at = now;
        let used = view.filled_bytes - outage.filled_bytes_before;
        let room = view.fill_limit_bytes.saturating_sub(used);
        let bytes = (indices + open_indices) as u64 * BYTES_PER_INDEX;
        if let Some(window) = self.window_indices {
            return bytes + window as u64 * BYTES_PER_INDEX <= room;
        }
        if open_indices > 0 {
            return bytes <= room;
        }
        // The size is only a peer's word, so it ends the fill only once the fill has used more than the
        // room that is left.
        if bytes.min(used) > room {
            self.left_to_history.insert(slot..outage.end);
        }
        !self.has_left(slot)
    }

    /// The fill is still at work on `slot`, however long that takes.
    pub fn note_fetching(&mut self, slot: u64, now: Duration) {
        self.outage.iter_mut().filter(|it| slot < it.end).for_each(|it| it.fetched_at = now);
    }

    pub fn has_left(&self, slot: u64) -> bool {
        self.left_to_history.contains(&slot)
    }

    /// The parts of `slots` that are still looked for.
    pub fn wanted_of(&self, slots: Range<u64>) -> Vec<Range<u64>> {
        self.left_to_history.gaps(&slots).collect()
    }
}
