//! Limits how much of the log an outage's old blocks may take.
//!
//! One outage may take half of the log. Only logged bytes spend that: the size in an offer is a
//! peer's claim, and decides about that offer alone. A spent budget is renewed once the window has
//! moved on, if consumers have read what it brought.

use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;

use super::View;

/// About what the log takes for each data index.
pub(crate) const BYTES_PER_INDEX: u64 = 1000;
/// An outage is over once nothing of it has been fetched for this long.
const PAUSE: Duration = Duration::from_secs(10);
/// Each spent outage has taken a quarter of the log, so older ones have been trimmed.
const MOST_OUTAGES: usize = 64;
/// A window that falls back by more than this many default slots was in the wrong place.
const MOST_TAIL_DOUBT: u64 = 16;

#[derive(Debug)]
struct Outage {
    /// Later slots were still in the window when the fill began. They are another outage's.
    end: u64,
    filled_bytes_before: u64,
    /// What came while the tip was stale, and so is missing from [`View::filled_bytes`].
    early_bytes: u64,
    /// The slots of which something has come.
    delivered: RangeSet<u64>,
    fetched_at: Duration,
    /// It has spent most of its budget and refused a block, so a pause must not give it a new one.
    is_spent: bool,
}

/// Whether an offer of a slot behind the window may be taken up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Now,
    /// It may fit once the open requests have ended, or the node is ready.
    Later,
    /// It is to be dropped.
    TooLarge,
}

#[derive(Debug, Default)]
pub(super) struct FillBudget {
    /// Oldest first.
    outages: Vec<Outage>,
    /// The slots that did not fit. The node no longer looks for them.
    left_to_history: RangeSet<u64>,
    /// While the node is catching up, the data indices of its window that are held, and those that
    /// are owed. Those and the old slots together must fit, or the window could be trimmed unserved.
    pub window_indices: Option<(usize, usize)>,
    /// Where the regular window started at the last step.
    regular_from: u64,
    /// The tip when an outage was last found to be spent, unless more of one has come since.
    spent_at_tip: Option<u64>,
}

impl FillBudget {
    /// Judges an offer of so many data indices, while requests for `open_indices` of other old slots
    /// are open. Once the outage has no room for a usual block, its rest is left to History.
    pub fn admit(
        &mut self,
        (slot, indices): (u64, usize),
        open_indices: usize,
        window_from: u64,
        view: &View,
        now: Duration,
    ) -> Admission {
        let window_indices = self.window_indices;
        let Some(outage) = self.outage_of(slot, window_from, view, now) else {
            return Admission::Now;
        };
        let used = view.filled_bytes - outage.filled_bytes_before + outage.early_bytes;
        let room = view.fill_limit_bytes.saturating_sub(used);
        let [own, open] = [indices, open_indices].map(bytes_of);
        let fits = match window_indices {
            Some((held, owed)) => {
                let unread = view.logged_bytes.unwrap_or(0).max(used + bytes_of(held));
                unread + bytes_of(owed) + own + open <= view.fill_limit_bytes
            }
            None if open > 0 => own + open <= room,
            // An outage's first block is fetched whatever its size.
            None if own.min(used) <= room => true,
            None => {
                let blocks: u64 = outage.delivered.iter().map(|run| run.end - run.start).sum();
                let rest = slot..outage.end;
                outage.is_spent |= used > room;
                if room < used / blocks.max(1) {
                    self.left_to_history.insert(rest);
                }
                return Admission::TooLarge;
            }
        };
        outage.fetched_at = now;
        if fits { Admission::Now } else { Admission::Later }
    }

    /// The outage that `slot` is part of, which begins now if there is none.
    fn outage_of(
        &mut self,
        slot: u64,
        window_from: u64,
        view: &View,
        now: Duration,
    ) -> Option<&mut Outage> {
        (slot < window_from).then_some(())?;
        self.outages.retain(|outage| now < outage.fetched_at + PAUSE || outage.is_spent);
        self.outages.drain(..self.outages.len().saturating_sub(MOST_OUTAGES));
        // A node that is catching up may only now have learned where its window is.
        if let Some(last) = self.outages.last_mut().filter(|_| self.window_indices.is_some()) {
            last.end = last.end.max(window_from);
        }
        if self.outages.last().is_none_or(|last| slot >= last.end) {
            self.outages.push(Outage {
                end: window_from,
                filled_bytes_before: view.filled_bytes,
                early_bytes: 0,
                delivered: RangeSet::new(),
                fetched_at: now,
                is_spent: false,
            });
        }
        self.outages.iter_mut().find(|outage| slot < outage.end)
    }

    /// The log has taken these indices since the last step.
    pub fn note_delivery(
        &mut self,
        (slot, indices): (u64, usize),
        window_from: u64,
        view: &View,
        now: Duration,
    ) {
        if slot >= self.regular_from
            && let Some(outage) = self.outage_of(slot, window_from, view, now)
        {
            outage.early_bytes += bytes_of(indices);
        }
        self.note_block(slot);
    }

    /// The log has taken some or all of this slot.
    pub fn note_block(&mut self, slot: u64) {
        let outage = self.outages.iter_mut().find(|it| slot < it.end);
        self.spent_at_tip.take_if(|_| outage.as_ref().is_some_and(|it| it.is_spent));
        outage.into_iter().for_each(|it| it.delivered.insert(slot..slot + 1));
    }

    /// Call after the deliveries of each step. Slots that were left to History are looked for again,
    /// with a new budget, once the window or the host's root has come to them.
    pub fn note_window(&mut self, window_from: u64, view: &View) {
        self.regular_from = view.polled.start;
        let after_root = view.root.map(|root| root.saturating_add(1));
        let by_root = after_root.and_then(|slot| Some(slot..self.left_to_history.get(&slot)?.end));
        let by_window = || {
            let wrong_from =
                window_from.saturating_add(view.slot_length.scale_slots(MOST_TAIL_DOUBT));
            self.left_to_history.overlapping(wrong_from..u64::MAX).next().cloned()
        };
        if let Some(slots) = by_root.or_else(by_window) {
            self.outages.retain(|outage| outage.end <= slots.start);
            self.left_to_history.remove(slots);
        }
        if window_from < u64::MAX {
            self.left_to_history.remove(window_from..u64::MAX);
        }
        self.outages.iter_mut().for_each(|outage| outage.end = outage.end.min(window_from));
        self.renew(view);
    }

    /// The wait of a window keeps the fill from pushing out slots that peers may still repair from this log.
    fn renew(&mut self, view: &View) {
        let is_spent =
            self.outages.iter().any(|it| it.is_spent) || !self.left_to_history.is_empty();
        self.spent_at_tip = is_spent.then(|| self.spent_at_tip.unwrap_or(view.tip).min(view.tip));
        let window = view.polled.end.saturating_sub(view.polled.start);
        let has_moved_on = self.spent_at_tip.is_some_and(|tip| view.tip - tip >= window);
        if has_moved_on && view.consumers_keep_up && self.window_indices.is_none() {
            self.outages.retain(|outage| !outage.is_spent);
            self.left_to_history.clear();
            self.spent_at_tip = None;
        }
    }

    /// The fill is still at work on `slot`, however long that takes.
    pub fn note_fetching(&mut self, slot: u64, now: Duration) {
        let outage = self.outages.iter_mut().find(|it| slot < it.end);
        outage.into_iter().for_each(|it| it.fetched_at = now);
    }

    /// The slots that are left to History.
    pub fn left(&self) -> impl Iterator<Item = Range<u64>> {
        self.left_to_history.iter().cloned()
    }

    /// The parts of `slots` that are still looked for.
    pub fn wanted_of(&self, slots: Range<u64>) -> Vec<Range<u64>> {
        self.left_to_history.gaps(&slots).collect()
    }
}

fn bytes_of(indices: usize) -> u64 {
    indices as u64 * BYTES_PER_INDEX
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_whose_later_blocks_are_larger_gets_no_second_budget_after_a_pause() {
        let (mut budget, mut view) = (FillBudget::default(), View::default());
        view.fill_limit_bytes = 1_000_000;
        let mut fetch = |slot, indices, now| {
            if budget.admit((slot, indices), 0, 990, &view, now) == Admission::Now {
                budget.note_block(slot);
                view.filled_bytes += bytes_of(indices);
            }
            view.filled_bytes
        };
        (900..930).for_each(|slot| _ = fetch(slot, 1, Duration::ZERO));
        let filled = [930, 931, 932, 933].map(|slot| fetch(slot, 300, Duration::ZERO));
        assert_eq!(filled, [330_000, 630_000, 930_000, 930_000]);
        assert_eq!(fetch(933, 300, 2 * PAUSE), 930_000);
        assert_eq!(fetch(940, 50, 2 * PAUSE), 980_000);
    }
}
