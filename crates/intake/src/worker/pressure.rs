//! Whether checking every packet would cost the node other packets. Only then may any be turned away.
//!
//! The measure is how long packets wait unread. Every worker is called long before that reaches [`BEHIND`], so a forger
//! can get it there only by using up the cores. A pause does so too, but leaves a backlog that can be checked
//! whole. So *pressure* begins only once the node is behind and will not catch up:
//!
//! - unverified packets come faster than all of full load's packets, or
//! - the backlog has built up while the workers made checks, or has stopped shrinking, or
//! - the port is about to overflow.
//!
//! It ends once a batch has not waited, that rate is over, and spare time keeps the unverified queue from overflowing.
//! Until then the spare cores go on checking, and to check more would only bring the backlog back.

use std::time::Duration;

/// Workers that keep up read a packet within a quarter of this.
const BEHIND: Duration = Duration::from_millis(2);

/// The rate is judged in laps of so many packets. A lap is fast at 400,000 a second.
const LAP_PACKETS: isize = 1024;
const FAST_LAP: Duration = Duration::from_micros(2560);
/// It is a flood if so many of the last laps were fast. A backlog is not read in order, which makes some look slow.
const FAST_LAPS: u32 = 10;
const LAPS: u32 = 12;
/// A lap that takes this long ends a flood.
const SLOW_LAP: Duration = Duration::from_millis(100);

/// A backlog has stopped shrinking if its least wait in one period is this long, and no shorter than in the last.
const PERIOD: Duration = Duration::from_millis(100);
const STANDING_WAIT: Duration = Duration::from_millis(20);

/// The wait at which a backlog that checks have built up is pressure. A ring holds little more, and sockets cost too much to catch up.
const BUILT_UP: Duration = Duration::from_millis(12);
/// A wait that rises by more from one batch to the next was caused by a pause.
const LARGEST_STEP: Duration = Duration::from_millis(8);

/// Spare time is enough once the unverified queue has not overflowed for this long.
const OVERFLOW_LASTS: Duration = Duration::from_millis(50);

/// What a worker knows of a batch from strangers. Times are since 1970.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    /// When its oldest and its newest packet came, and when it was read.
    pub oldest: Duration,
    pub newest: Duration,
    pub read: Duration,
    pub is_port_full: bool,
}

#[derive(Default)]
pub(super) struct Pressure {
    is_on: bool,
    rate: Rate,
    backlog: Option<Backlog>,
    last_wait: Duration,
    /// Since a batch last had not waited: whether checks have made room, and whether the node was paused.
    has_checked: bool,
    was_paused: bool,
    /// Monotonic.
    overflows_until: Duration,
}

/// How fast unverified packets come, by their own times.
#[derive(Default)]
struct Rate {
    /// In this lap, without those that have turned out to need no check.
    packets: isize,
    lap_began: Duration,
    /// A bit for each of the last laps.
    fast_laps: u32,
}

/// Times are monotonic.
struct Backlog {
    period_began: Duration,
    last_read: Duration,
    least_wait: Duration,
    least_wait_before: Duration,
}

impl Pressure {
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// Whether there are too many unverified packets to hash each as it comes.
    pub fn is_on_or_near(&self) -> bool {
        self.is_on || self.rate.is_flood()
    }

    /// Takes a batch, which may be empty, of which so many packets are `unverified`. `now` is monotonic.
    pub fn note_batch(&mut self, reading: Reading, unverified: usize, now: Duration) {
        self.rate.add(unverified, reading.newest);
        let wait = reading.read.saturating_sub(reading.oldest);
        self.was_paused |= wait > std::mem::replace(&mut self.last_wait, wait) + LARGEST_STEP;
        if wait < BEHIND {
            let goes_on = self.rate.is_flood() || now < self.overflows_until;
            self.is_on = reading.is_port_full || (self.is_on && goes_on);
            (self.backlog, self.has_checked, self.was_paused) = (None, false, false);
        } else {
            let has_built_up = self.has_checked && !self.was_paused && wait >= BUILT_UP;
            self.is_on |= self.stands(wait, now)
                || has_built_up
                || self.rate.is_flood()
                || reading.is_port_full;
        }
    }

    /// For packets that are checked because their room is needed.
    pub fn note_checks(&mut self) {
        self.has_checked = true;
    }

    /// For packets that were let go unchecked. `now` is monotonic.
    pub fn note_overflow(&mut self, now: Duration) {
        self.overflows_until = now + OVERFLOW_LASTS;
    }

    /// Takes back packets that one check has settled.
    pub fn note_passed(&mut self, packets: usize) {
        self.rate.packets = (self.rate.packets - packets as isize).max(-8 * LAP_PACKETS);
    }

    /// Whether the backlog has stopped shrinking.
    fn stands(&mut self, wait: Duration, now: Duration) -> bool {
        let period = |least_wait_before| Backlog {
            period_began: now,
            last_read: now,
            least_wait: wait,
            least_wait_before,
        };
        // What has come during a further pause shows nothing.
        let Some(backlog) = self.backlog.as_mut().filter(|it| now < it.last_read + PERIOD / 2)
        else {
            self.backlog = Some(period(Duration::MAX));
            return false;
        };
        (backlog.last_read, backlog.least_wait) = (now, backlog.least_wait.min(wait));
        if now < backlog.period_began + PERIOD {
            return false;
        }
        let Backlog { least_wait, least_wait_before, .. } = *backlog;
        *backlog = period(least_wait);
        least_wait >= least_wait_before.max(STANDING_WAIT)
    }
}

impl Rate {
    fn add(&mut self, packets: usize, came: Duration) {
        if came > self.lap_began + SLOW_LAP {
            self.fast_laps = 0;
        }
        self.packets += packets as isize;
        while self.packets >= LAP_PACKETS {
            let is_fast = came.abs_diff(self.lap_began) < FAST_LAP;
            self.fast_laps = (self.fast_laps << 1 | u32::from(is_fast)) % (1 << LAPS);
            (self.packets, self.lap_began) = (self.packets - LAP_PACKETS, came);
        }
    }

    fn is_flood(&self) -> bool {
        self.fast_laps.count_ones() >= FAST_LAPS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Packets come at one rate, and are read at another after a pause. Returns when pressure began, in ms of reading.
    fn onset(per_s: u32, read_per_s: u32, pause_ms: u64) -> Option<u128> {
        let (mut pressure, pause) = (Pressure::default(), Duration::from_millis(pause_ms));
        (0..4000).find_map(|batch| {
            let time = |per_s| Duration::from_secs(256 * batch) / per_s;
            let (came, read) = (time(per_s), time(per_s).max(pause + time(read_per_s)));
            let reading = Reading { oldest: came, newest: came, read, is_port_full: false };
            pressure.note_batch(reading, 256, read);
            pressure.note_checks();
            pressure.is_on().then(|| (read - pause).as_millis())
        })
    }

    #[test]
    fn no_rate_is_pressure_while_the_workers_keep_up() {
        assert_eq!([onset(300_000, 300_000, 0), onset(2_000_000, 2_000_000, 0)], [None; 2]);
    }

    #[test]
    fn a_pauses_backlog_at_full_loads_rate_is_no_pressure_while_it_shrinks() {
        assert_eq!([onset(50_000, 800_000, 3000), onset(300_000, 330_000, 600)], [None; 2]);
    }

    #[test]
    fn a_flood_that_outruns_the_workers_is_pressure_before_it_has_waited_long() {
        assert_eq!(onset(1_400_000, 1_000_000, 0), Some(9));
    }

    /// Bug 13702.
    #[test]
    fn pressure_outlasts_its_backlog_while_the_queue_overflows() {
        let mut pressure = Pressure::default();
        let is_on = [0, 40, 80, 130].map(|ms| {
            let read = Duration::from_millis(ms);
            let reading = Reading { oldest: read, newest: read, read, is_port_full: ms == 0 };
            pressure.note_batch(reading, 100, read);
            pressure.note_overflow(read);
            pressure.is_on()
        });
        assert_eq!(is_on, [true, true, true, false]);
    }

    #[test]
    fn any_rate_is_pressure_once_checks_have_built_up_a_backlog() {
        assert!(onset(100_000, 70_000, 0).is_some_and(|ms| (40..45).contains(&ms)));
    }

    #[test]
    fn a_pauses_backlog_is_pressure_once_it_has_grown_for_two_periods() {
        assert!(onset(100_000, 70_000, 50).is_some_and(|ms| (200..220).contains(&ms)));
    }
}
