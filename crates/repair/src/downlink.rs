//! Holds the fetching of a backlog a little under the most that the node has been seen to take in.
//!
//! The node is not told the rate of its link, and TCP alone would keep that link's queue full, ahead
//! of live packets. So it fetches freely until its rate stops growing, and then asks at a pace just
//! below the best. Now and then it tries a faster one. Only deliveries are measured, since a busy
//! machine delays answers just as a queue does. journal/catching-up-by-measured-room.md has the figures.

use std::time::Duration;

use keelway_types::LeakyBucket;

/// Deliveries are counted, and the pace is set, for this long at a time.
const PERIOD: Duration = Duration::from_millis(250);
/// One period of each cycle tries a faster pace. A cycle in which the rate has not grown by a quarter ends the start.
const CYCLE_PERIODS: u32 = 6;
/// The usual pace, as a part of the best rate.
const CRUISE: f64 = 0.85;
/// A try is this much above the best rate. One that succeeds is followed by another, with twice the step.
const FIRST_STEP: f64 = 0.15;
/// The best rate shrinks to this in each period, since the room may have shrunk.
const FADING: f64 = 0.99;
/// A step that comes up to this late makes up for it.
const BURST: Duration = Duration::from_millis(100);
/// An answer can take this many without any queue, as TCP mends losses.
const ROUND_TRIPS_ON_THE_WAY: u32 = 3;
/// A partner may sit on its requests, and those must not stop the others for long.
const MOST_DRAINED: Duration = Duration::from_millis(500);
/// The link is idle if no answer has come in this time, beside the time that so many indices take.
/// That is one request on each connection of three near partners.
const LEAST_IDLE: Duration = Duration::from_millis(40);
const INDICES_AWAITED: f64 = 3072.0;

#[derive(Debug, Default)]
pub(super) struct Downlink {
    period_began: Duration,
    delivered_indices: u32,
    /// In indices a second.
    best_rate: f64,
    /// The periods of this cycle, and the best rate at its start.
    periods: u32,
    level: f64,
    try_period: u32,
    /// How far above the best the next try goes. `None` during the start.
    step: Option<f64>,
    asked: LeakyBucket,
    moved_at: Duration,
}

impl Downlink {
    pub fn note_delivery(&mut self, indices: u32) {
        self.delivered_indices += indices;
    }

    pub fn note_answer(&mut self, now: Duration) {
        self.moved_at = now;
    }

    /// When a request last went out, or an answer came.
    pub fn moved_at(&self) -> Duration {
        self.moved_at
    }

    /// When the link counts as idle unless an answer comes first. `None` until its rate is known.
    pub fn idle_at(&self, round_trip: Duration) -> Option<Duration> {
        let answers = Duration::try_from_secs_f64(INDICES_AWAITED / self.best_rate).ok()?;
        self.moved_at.checked_add(answers + LEAST_IDLE + ROUND_TRIPS_ON_THE_WAY * round_trip)
    }

    pub fn note_request(&mut self, indices: u32, now: Duration) {
        self.moved_at = now;
        if let Some(step) = self.step {
            let gain = if self.periods == self.try_period { 1.0 + step } else { CRUISE };
            self.asked
                .charge(Duration::from_secs_f64(f64::from(indices) / (gain * self.best_rate)), now);
        }
    }

    /// When the next request may go out.
    pub fn opens_at(&self) -> Duration {
        self.asked.due(BURST)
    }

    /// Call at each step, with the indices that are asked for and not yet durable. Without a backlog, it forgets its pace.
    pub fn measure(&mut self, open_indices: u32, round_trip: Duration, now: Duration) {
        let time = now.saturating_sub(self.period_began);
        if time < PERIOD {
            return;
        }
        self.period_began = now;
        let rate = f64::from(std::mem::take(&mut self.delivered_indices)) / time.as_secs_f64();
        if rate == 0.0 {
            // A pause of the node or its peers says nothing of the link.
            if open_indices == 0 && self.asked.debt(now).is_zero() {
                *self = Self { period_began: now, ..Self::default() };
            }
            return;
        }
        self.best_rate = rate.max(FADING * self.best_rate);
        self.periods += 1;
        if self.best_rate > self.level * (1.0 + self.step.map_or(0.25, |step| step / 2.0)) {
            self.step = self.step.map(|step| (2.0 * step).min(1.0));
            self.try_period = 0;
        } else if self.periods >= CYCLE_PERIODS {
            (self.step, self.try_period) = (Some(FIRST_STEP), CYCLE_PERIODS / 2);
            self.drain(open_indices, round_trip, now);
        } else {
            return;
        }
        (self.periods, self.level) = (0, self.best_rate);
    }

    /// Asks for nothing until what is queued has come. Answers come in lumps, so the best rate can be too high.
    fn drain(&mut self, open_indices: u32, round_trip: Duration, now: Duration) {
        let open =
            Duration::from_secs_f64(f64::from(open_indices) / self.best_rate).min(MOST_DRAINED);
        let queued = open.saturating_sub(ROUND_TRIPS_ON_THE_WAY * round_trip);
        self.asked = LeakyBucket::default();
        self.asked.charge(BURST + queued, now);
    }
}
