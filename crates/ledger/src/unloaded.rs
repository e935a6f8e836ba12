//! Reads the sets that a crowded start has left in the log.
//!
//! A liar's slots can share every segment, so all are read in one pass. That takes seconds, so it goes
//! in turns between commits, and only what comes for those slots waits for it.

use std::ops::Range;
use std::time::Duration;

use keelway_intake::Shared;
use keelway_log::Entry;
use keelway_sequencer::Arrival;
use keelway_types::Now;

use crate::{Ledger, decode_record};

/// About 2 ms of work.
const RECORDS_PER_TURN: usize = 4096;
const SEGMENT_COST_RECORDS: usize = 256;
/// After a step with a turn, the pass rests for as long as that step took, within these bounds.
const SHORTEST_REST: Duration = Duration::from_millis(3);
const LONGEST_REST: Duration = Duration::from_millis(100);
/// Anyone can repeat old fragments, so only this many wait.
const MOST_WAITING: usize = 1024;

#[derive(Default)]
pub(crate) struct Loading {
    unread: Range<u64>,
    /// What is left of the segment before those.
    entries: std::vec::IntoIter<Entry>,
    turn_began: Option<Duration>,
    next_turn: Duration,
    waiting: Vec<Arrival>,
}

impl Loading {
    pub fn of(segments: Range<u64>) -> Self {
        Self { unread: segments, ..Self::default() }
    }

    pub fn end_step(&mut self, now: Duration) {
        if let Some(began) = self.turn_began.take() {
            self.next_turn = now + now.saturating_sub(began).clamp(SHORTEST_REST, LONGEST_REST);
        }
    }

    /// Keeps evidence against an unloaded slot until that can be judged.
    pub fn keep(&mut self, arrival: Arrival) {
        let conflict = |it: &Arrival| match it {
            Arrival::Proof(proof) => Some((it.slot(), proof.kind())),
            _ => None,
        };
        let has_room = match conflict(&arrival) {
            None => self.waiting.len() < MOST_WAITING,
            new => self.waiting.iter().all(|it| conflict(it) != new),
        };
        self.waiting.extend(has_room.then_some(arrival));
    }
}

impl Ledger {
    /// The monotonic time of the next turn, if any is left.
    pub(crate) fn loading_due(&self) -> Option<Duration> {
        (self.sequencer.unloaded().next().is_some() || !self.loading.waiting.is_empty())
            .then_some(self.loading.next_turn)
    }

    pub(crate) fn load_if_due(&mut self, now: Now) {
        if self.loading_due().is_some_and(|due| due <= now.monotonic) {
            self.loading.turn_began = Some(now.monotonic);
            self.load_records(RECORDS_PER_TURN, true, now);
        }
    }

    /// For a clean stop: ends the pass at once if anything waits for it.
    pub fn load_awaited(&mut self, shared: &Shared, now: Now) {
        let mut awaited = shared.owner().slots_with_sets_in_work();
        awaited.retain(|&slot| self.sequencer.is_unloaded(slot));
        if !awaited.is_empty() || !self.loading.waiting.is_empty() {
            self.load_records(usize::MAX, false, now);
        }
    }

    /// The slots that may not close yet, given those that have work at the owner.
    pub(crate) fn awaiting_load(&self, with_work: &[u64]) -> Vec<u64> {
        let reported = with_work.iter().copied().filter(|&it| self.sequencer.is_unloaded(it));
        reported.chain(self.loading.waiting.iter().map(Arrival::slot)).collect()
    }

    fn load_records(&mut self, most: usize, may_retry: bool, now: Now) {
        let mut done = 0;
        while done < most {
            let Some(slot) = self.sequencer.unloaded().next() else {
                let waiting = std::mem::take(&mut self.loading).waiting;
                return waiting.into_iter().for_each(|it| _ = self.take(it, now));
            };
            if let Some(entry) = self.loading.entries.next() {
                if let Ok(record) = decode_record(&entry) {
                    self.sequencer.load(&record, entry.position);
                }
                done += 1;
            } else if self.loading.unread.is_empty() {
                self.collect_torn_sets();
                done += self.sequencer.end_loading(slot, now, &mut self.journal);
            } else {
                // A slot that lacks sets at the end is closed, so a lost segment needs no note.
                self.loading.entries =
                    match self.log().reader().entries_of(self.loading.unread.start) {
                        Err(error) if error.is_temporary() && may_retry => return,
                        entries => entries.unwrap_or_default().into_iter(),
                    };
                self.loading.unread.start += 1;
                done += SEGMENT_COST_RECORDS + self.loading.entries.len() / 4;
            }
        }
    }
}
