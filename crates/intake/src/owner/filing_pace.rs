//! Spreads out the reports of small sets, while a leader with larger ones is sending.
//!
//! The ledger and each consumer take about as long for a set of one packet as for one of 32. So a burst of tiny sets,
//! filed at once, would hold up the next commit for milliseconds, and then lie before others' ranges in every stream.
//! The pace rises with the number of reports that wait, so it delays them and never limits how many are filed.

use std::time::Duration;

use foldhash::HashMap;
use keelway_types::{FairQueue, LeakyBucket, Payer};

/// A longer batch from the workers is queued in parts, if it is paced.
pub(super) const REPORTS_PER_TURN: usize = 16;
/// So that they take about a third of the ledger's time.
const TIME_PER_REPORT: Duration = Duration::from_micros(30);
const BURST: Duration = Duration::from_millis(1);
/// Only the part of a commit past this is made up for. Otherwise each long step would earn a longer one.
const USUAL_STEP: Duration = Duration::from_millis(4);
/// For each so many reports that wait, the pace rises by its usual rate. So a report waits for about 30 commits at most.
const WAITING_PER_RATE: usize = 1024;
/// A payer may have lately had so many reports, of any size. That is about 600 a second.
const FREE_REPORTS: usize = 128;
/// Sets that take over four packets for each report are never small, and nor are any over half as large as the largest.
const LEAST_SMALL_REPORTS_PER_PACKET: f32 = 0.25;
/// A payer counts as sending for this long after a report.
const SENDING_LASTS: Duration = Duration::from_millis(100);
const REVIEW_EVERY: Duration = Duration::from_millis(1);

struct Sender {
    /// One of its slots.
    slot: u64,
    /// They fade as the queue's packets do.
    recent_reports: usize,
    last_report: Duration,
}

impl Sender {
    fn reports_per_packet<T>(&self, queue: &FairQueue<T>) -> f32 {
        self.recent_reports as f32 / queue.packets(self.slot).0.max(1) as f32
    }
}

#[derive(Default)]
pub(super) struct FilingPace {
    senders: HashMap<Payer, Sender>,
    /// Past so many reports for each packet, a payer's are paced. `None` while nobody is sending.
    small_from: Option<f32>,
    reviewed_at: Duration,
    waiting: usize,
    bucket: LeakyBucket,
}

impl FilingPace {
    pub fn note_queued<T>(&mut self, queue: &FairQueue<T>, slot: u64, reports: usize) {
        let new = Sender { slot, recent_reports: 0, last_report: Duration::ZERO };
        let sender = self.senders.entry(queue.payer_of(slot)).or_insert(new);
        (sender.slot, sender.last_report) = (slot, self.reviewed_at);
        sender.recent_reports += reports;
        self.waiting += reports;
    }

    /// If they were paced, `waited_from` is when reports began to wait.
    pub fn note_taken(&mut self, reports: usize, waited_from: Option<Duration>, now: Duration) {
        if let Some(from) = waited_from.map(|since| now.min(since + USUAL_STEP)) {
            // At a raised rate, making up for a long step would take longer than that step did.
            let makes_up = from.max(self.bucket.due(Duration::ZERO)) < now;
            let rates = if makes_up { 1 } else { 1 + self.waiting / WAITING_PER_RATE };
            self.bucket.charge(TIME_PER_REPORT * reports as u32 / rates as u32, from);
        }
        self.waiting -= reports;
    }

    pub fn fade(&mut self, halvings: u32) {
        self.senders.retain(|_, it| {
            it.recent_reports >>= halvings;
            it.recent_reports > 0
        });
    }

    /// Looks for the largest sets that are being sent.
    pub fn review<T>(&mut self, queue: &FairQueue<T>, now: Duration) {
        if now >= self.reviewed_at + REVIEW_EVERY {
            let sending = self.senders.values().filter(|it| it.last_report + SENDING_LASTS > now);
            let least = sending.map(|it| it.reports_per_packet(queue)).min_by(f32::total_cmp);
            self.small_from = least.map(|it| (2.0 * it).max(LEAST_SMALL_REPORTS_PER_PACKET));
            self.reviewed_at = now;
        }
    }

    pub fn applies_to<T>(&self, queue: &FairQueue<T>, slot: u64) -> bool {
        let sender = self.senders.get(&queue.payer_of(slot));
        sender.zip(self.small_from).is_some_and(|(it, small_from)| {
            it.recent_reports > FREE_REPORTS && it.reports_per_packet(queue) >= small_from
        })
    }

    /// From when more paced reports may be taken.
    pub fn due(&self) -> Duration {
        self.bucket.due(BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_step_is_made_up_for_at_the_usual_rate_however_many_reports_wait() {
        let taken_after = |ms| {
            let (mut pace, now) = (FilingPace::default(), Duration::from_secs(1));
            pace.note_queued(&FairQueue::<()>::default(), 9, 5_000);
            while pace.due() <= now {
                pace.note_taken(REPORTS_PER_TURN, Some(now - Duration::from_millis(ms)), now);
            }
            5_000 - pace.waiting
        };
        assert!((150..200).contains(&taken_after(1)), "{}", taken_after(1));
        assert!((750..900).contains(&taken_after(24)), "{}", taken_after(24));
    }
}
