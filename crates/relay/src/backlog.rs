//! When the upload has room for what spares and `forward-to` are still owed, without I/O.
//!
//! The relay never waits for those, so a link loses whatever it can't carry of it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelway_fragment::Shape;
use keelway_peers::Upload;

use crate::Relay;

/// A step leaves at once, so it takes about this much of the upload at most.
const BURST: Duration = Duration::from_millis(5);
/// The rest of the upload is for what the relay does not see, such as repair.
const MOST_FILL: f64 = 0.9;
/// The backlog's share of an upload that seems full. Its receivers may have a link of their own.
const LEAST_SHARE: f64 = 0.1;
/// An urgent backlog goes this much faster than new fragments, so that it gains on its receivers' windows.
const URGENT_PACE: f64 = 1.25;
/// The rate of new fragments is measured over this time, which holds a slot of any length.
const MEASURE_OVER: Duration = Duration::from_secs(2);

/// What a relay has sent up to a moment.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    at: Duration,
    /// The time that the upload has needed for members and observers.
    others: Duration,
    /// The fragments for spares and `forward-to`, and the time that the upload needs for one.
    forwarded: u64,
    each: Duration,
}

impl Relay {
    /// Sets the upload that counts while no peer list gives one.
    pub fn set_unlisted_upload(&self, upload: Upload) {
        self.0.shared.queue.lock().waiting.unlisted_upload = upload;
    }

    /// What it has sent so far.
    pub fn traffic(&self) -> Traffic {
        let shared = &self.0.shared;
        let (datagram, each) = shared.queue.lock().waiting.times(&shared.routes.load());
        Traffic {
            at: shared.now(),
            others: shared.uplink.lock().used + datagram.mul_f64(shared.fed.load(Relaxed) as f64),
            forwarded: shared.forwarded.load(Relaxed),
            each,
        }
    }
}

/// Gives a backlog the upload that duty, observers and new fragments leave.
#[derive(Default)]
pub struct BacklogPace {
    /// Just before the last step.
    before: Traffic,
    /// That step's fragments.
    fragments: u64,
    /// When the next step is due even if the upload is full.
    latest: Duration,
    /// When the rate of new fragments was last measured. The steps since then count as forwarded in it.
    measured: Traffic,
    new_per_s: f64,
}

impl BacklogPace {
    /// How many sets may go now.
    pub fn sets_due(&self, now: Traffic) -> usize {
        let forwarded = self.fragments.max(now.forwarded - self.before.forwarded);
        let busy =
            now.each.mul_f64(forwarded as f64) + now.others.saturating_sub(self.before.others);
        if now.at < self.latest.min(self.before.at + busy.div_f64(MOST_FILL)) {
            return 0;
        }
        (BURST.div_duration_f64(now.each) as usize / Shape::STANDARD.total()).max(1)
    }

    /// Call it before the relay gets these `fragments`. They are urgent if their receivers' windows will soon
    /// leave them behind, so that waiting would lose them too.
    pub fn note_step(&mut self, fragments: u64, is_urgent: bool, now: Traffic) {
        if now.at >= self.measured.at + MEASURE_OVER {
            let new = now.forwarded.saturating_sub(self.measured.forwarded);
            self.new_per_s = new as f64 / (now.at - self.measured.at).as_secs_f64();
            self.measured = now;
        }
        self.measured.forwarded += fragments;
        let urgent_per_s = if is_urgent { URGENT_PACE * self.new_per_s } else { 0.0 };
        let least_per_s = urgent_per_s.max(LEAST_SHARE / now.each.as_secs_f64());
        self.latest = now.at + Duration::from_secs_f64(fragments as f64 / least_per_s);
        (self.before, self.fragments) = (now, fragments);
    }

    /// Call it after an urgent step, with the part of a slot's time that its sets stand for.
    /// Windows move in slots, however small the new blocks are.
    pub fn outrun_window(&mut self, chain_time: Duration) {
        self.latest = self.latest.min(self.before.at + chain_time.div_f64(URGENT_PACE));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The backlog's share of the upload in percent, beside these shares of duty and of new fragments.
    fn share(duty: u32, new: u64, is_urgent: bool) -> u64 {
        let (tick, mut pace, mut sent) = (Duration::from_millis(1), BacklogPace::default(), 0);
        let mut now = Traffic { each: tick / 100, ..Traffic::default() };
        for ms in 0..20_000 {
            let fragments = 64 * pace.sets_due(now) as u64;
            assert!(now.each * fragments as u32 <= BURST);
            if fragments > 0 {
                pace.note_step(fragments, is_urgent, now);
            }
            sent += if ms < 10_000 { 0 } else { fragments };
            now.at += tick;
            now.others += now.each * duty;
            now.forwarded += fragments + new;
        }
        sent / 10_000
    }

    #[test]
    fn a_backlog_takes_what_duty_and_new_fragments_leave_of_the_upload() {
        for (duty, new, is_urgent) in [(0, 0, false), (20, 16, true), (60, 0, true), (0, 70, false)]
        {
            let all = share(duty, new, is_urgent) + u64::from(duty) + new;
            assert!((80..=90).contains(&all), "{all}% with {duty}% and {new}%");
        }
    }

    #[test]
    fn a_backlog_on_a_link_of_its_own_never_stops_and_outruns_the_window_once_it_is_urgent() {
        assert!((9..=10).contains(&share(0, 200, false)));
        assert!(share(0, 200, true) > 200);
    }

    #[test]
    fn a_backlog_that_stays_on_this_machine_does_not_wait() {
        let (mut pace, now) = (BacklogPace::default(), Traffic::default());
        pace.note_step(1024, false, now);
        assert!(pace.sets_due(Traffic { others: MEASURE_OVER, ..now }) > 16);
    }
}
