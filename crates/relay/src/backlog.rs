//! When the upload has room for what spares and `forward-to` are still owed, without I/O.
//!
//! The relay never waits for those, so a link loses whatever it can't carry of it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelway_peers::{Priority, Upload};
use keelway_types::Window;

use crate::Relay;

/// A step leaves at once, so it has about what the pace allows in this time.
const BURST: Duration = Duration::from_millis(5);
/// The rest of the upload is for transfers, which give way to the backlog.
const MOST_FILL: f64 = 0.9;
/// The backlog's share of an upload that seems full. Its receivers may have a link of their own.
const LEAST_SHARE: f64 = 0.1;
/// A backlog that the upload can't carry in time goes this much faster than its receivers' windows.
const URGENT_PACE: f64 = 1.25;
/// It does so until the rest needs only this part of the upload that is left for it.
const SAFE_NEED: f64 = 2.0 / 3.0;
/// A block is due this long before it leaves the window, since a receiver's tip may be ahead.
const MARGIN: Duration = Duration::from_secs(2);

/// What a relay has sent up to a moment.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    at: Duration,
    /// The time that the upload has needed for duty, repair and observers.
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
        let uplink = *shared.uplink.lock();
        let fed = datagram.mul_f64(shared.fed.load(Relaxed) as f64);
        Traffic {
            at: shared.now(),
            others: uplink.used(Priority::Duty) + uplink.used(Priority::Repair) + fed,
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
    /// Just before the first step.
    began: Option<Traffic>,
    /// The fragments of all steps, and the data indices that those were for.
    all_fragments: u64,
    all_indices: u64,
    is_urgent: bool,
}

impl BacklogPace {
    /// The time until the next step is due, unless more traffic comes.
    pub fn wait(&self, now: Traffic) -> Duration {
        let forwarded = self.fragments.max(now.forwarded - self.before.forwarded);
        let busy =
            now.each.mul_f64(forwarded as f64) + now.others.saturating_sub(self.before.others);
        self.latest.min(self.before.at + busy.div_f64(MOST_FILL)).saturating_sub(now.at)
    }

    /// How many fragments may go now.
    pub fn fragments_due(&self, now: Traffic) -> usize {
        if !self.wait(now).is_zero() {
            return 0;
        }
        let mut each = now.each;
        if self.is_urgent {
            each = each.min((self.latest - self.before.at) / self.fragments.max(1) as u32);
        }
        (BURST.div_duration_f64(each) as usize).max(1)
    }

    /// Call it before the relay gets these `fragments`, which are for so many data `indices`.
    pub fn note_step(&mut self, fragments: u64, indices: u64, now: Traffic) {
        self.began.get_or_insert(now);
        self.all_fragments += fragments;
        self.all_indices += indices;
        self.latest = now.at + now.each.mul_f64(fragments as f64 / LEAST_SHARE);
        (self.before, self.fragments) = (now, fragments);
    }

    /// Has the next step outrun the window, if the upload can't carry each of the `owed` slots' data indices before that
    /// slot leaves it. Waiting would then lose a block too, and a receiver may have a faster link of its own.
    /// The last step was this share of its block.
    pub fn meet_deadlines(&mut self, owed: &[(u64, usize)], window: &Window, share_of_block: f64) {
        let (slot_time, mut indices) = (window.slot_length.duration(), 0);
        let bearable = if self.is_urgent { SAFE_NEED } else { 1.0 };
        // Only a receiver that waits longer than this node takes an older slot, and nothing says how long.
        let half_window = window.tip.saturating_sub(window.held_below) / 2;
        self.is_urgent = owed.iter().any(|&(slot, its_indices)| {
            indices += its_indices;
            let slots_left = slot.checked_sub(window.held_below).unwrap_or(half_window);
            let left = window.slot_length.time_of(slots_left).as_secs_f64() - MARGIN.as_secs_f64();
            self.seconds_for(indices as f64) > bearable * self.spare_seconds(left.max(0.0))
        });
        if self.is_urgent {
            let pause = slot_time.mul_f64(share_of_block / URGENT_PACE);
            self.latest = self.latest.min(self.before.at + pause);
        }
    }

    /// Call it when nothing is owed, so that the next backlog is judged by itself.
    pub fn end_backlog(&mut self) {
        let Self { before, fragments, latest, .. } = *self;
        *self = Self { before, fragments, latest, ..Self::default() };
    }

    /// What the upload needs for so many data indices and their parity.
    fn seconds_for(&self, indices: f64) -> f64 {
        let parity = self.all_fragments.saturating_sub(self.all_indices) as f64;
        self.before.each.as_secs_f64()
            * (indices + foresee(parity, self.all_indices as f64, indices))
    }

    /// What other traffic will leave of the upload's next `seconds`.
    fn spare_seconds(&self, seconds: f64) -> f64 {
        let (now, began) = (self.before, self.began.unwrap_or(self.before));
        let own = self.all_fragments.saturating_sub(self.fragments);
        let new = (now.forwarded - began.forwarded).saturating_sub(own);
        let taken = now.each.mul_f64(new as f64) + now.others.saturating_sub(began.others);
        let taken = foresee(taken.as_secs_f64(), (now.at - began.at).as_secs_f64(), seconds);
        (seconds - taken).max(LEAST_SHARE * seconds)
    }
}

/// Scales what was `seen` in the `past` to the `future`, but never up: it may have been one burst.
fn foresee(seen: f64, past: f64, future: f64) -> f64 {
    if future < past { seen * future / past } else { seen }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(1);

    /// The backlog's share of the upload in percent, beside these shares of duty and of new fragments.
    fn share(duty: u32, new: u64) -> u64 {
        let (mut pace, mut sent) = (BacklogPace::default(), 0);
        let mut now = Traffic { each: TICK / 100, ..Traffic::default() };
        for ms in 0..20_000 {
            let fragments = pace.fragments_due(now) as u64;
            assert!(now.each * fragments as u32 <= BURST);
            if fragments > 0 {
                pace.note_step(fragments, fragments / 2, now);
            }
            sent += if ms < 10_000 { 0 } else { fragments };
            now.at += TICK;
            now.others += now.each * duty;
            now.forwarded += fragments + new;
        }
        sent / 10_000
    }

    /// Sends blocks that each take 2 s of the upload, of which duty takes a part. The first is `age` slots old.
    /// Returns how many went faster than the upload, and how many had left the window.
    fn hurried_and_late(blocks: u64, age: u64, duty: f64) -> (usize, usize) {
        let mut owed = Vec::from_iter((0..blocks).map(|block| (1000 + block, 3200)));
        let (mut pace, mut hurried, mut late) = (BacklogPace::default(), Vec::new(), 0);
        let mut now = Traffic { each: Duration::from_secs(2) / 6400, ..Traffic::default() };
        while let Some((slot, indices)) = owed.first_mut() {
            let window = Window::around(1000 + age + now.at.as_millis() as u64 / 400);
            if pace.fragments_due(now) > 0 {
                let is_early = now.at < pace.before.at + now.each * pace.fragments as u32;
                hurried.extend(is_early.then_some(*slot));
                *indices -= 32;
                late += usize::from(*indices == 0 && *slot < window.held_below);
                owed.retain(|it| it.1 > 0);
                pace.note_step(64, 32, now);
                pace.meet_deadlines(&owed, &window, 0.01);
                now.forwarded += 64;
            }
            now.at += TICK;
            now.others += TICK.mul_f64(duty);
        }
        hurried.dedup();
        (hurried.len(), late)
    }

    #[test]
    fn a_backlog_takes_what_duty_and_new_fragments_leave_of_the_upload() {
        for (duty, new) in [(0, 0), (20, 16), (60, 0), (0, 70)] {
            let all = share(duty, new) + u64::from(duty) + new;
            assert!((80..=90).contains(&all), "{all}% with {duty}% and {new}%");
        }
    }

    #[test]
    fn a_backlog_on_a_link_of_its_own_never_stops_and_outruns_the_window_once_it_is_urgent() {
        assert!((9..=10).contains(&share(0, 200)));
        for (blocks, age, duty) in [(60, 76, 0.0), (4, 80, 2.0), (10, 80, 0.6), (4, 148, 0.0)] {
            assert_eq!(hurried_and_late(blocks, age, duty).1, 0, "{blocks} of age {age}");
        }
    }

    #[test]
    fn a_backlog_keeps_to_the_upload_while_that_meets_its_deadlines() {
        for (blocks, age, duty) in [(4, 80, 0.0), (4, 120, 0.0), (4, 80, 0.4), (4, 200, 0.0)] {
            assert_eq!(hurried_and_late(blocks, age, duty).0, 0, "{blocks} of age {age}");
        }
        let (hurried, _) = hurried_and_late(20, 76, 0.0);
        assert!((1..=10).contains(&hurried), "{hurried} of a backlog that is too large");
    }

    /// The share of the upload in percent that an old backlog takes in its first second, beside these shares of duty and
    /// of new fragments. With its parity it needs so many `seconds` of the upload, and it is due in 20 s.
    /// It has had 60 s to measure the others and its parity.
    fn old_share(seconds: usize, duty: u32, new: u64) -> u64 {
        let (mut pace, mut sent, window) = (BacklogPace::default(), 0, Window::around(1000));
        let mut now = Traffic { each: TICK / 100, ..Traffic::default() };
        let owed = [(window.held_below + 55, seconds * 50_000)];
        for ms in 0..61_000 {
            let fragments = pace.fragments_due(now) as u64;
            if fragments > 0 {
                pace.note_step(fragments, fragments / 2, now);
            }
            if fragments > 0 && ms >= 60_000 {
                // A chain of such blocks would fill the upload twice.
                pace.meet_deadlines(&owed, &window, fragments as f64 / 80_000.0);
                sent += fragments;
            }
            now.at += TICK;
            now.others += now.each * duty;
            now.forwarded += fragments + new;
        }
        sent / 1000
    }

    #[test]
    fn an_old_backlog_outruns_the_chain_only_if_duty_and_new_fragments_leave_it_too_little() {
        for (duty, new, fits, too_much) in
            [(0, 0, 17, 22), (20, 16, 10, 14), (60, 0, 5, 9), (0, 70, 3, 7)]
        {
            let all = old_share(fits, duty, new) + u64::from(duty) + new;
            assert!((80..=90).contains(&all), "{all}% with {duty}% and {new}%");
            assert!(old_share(too_much, duty, new) > 200, "with {duty}% and {new}%");
        }
        assert!((9..=10).contains(&old_share(1, 0, 200)));
        assert!(old_share(3, 0, 200) > 200);
    }

    #[test]
    fn a_step_has_what_the_pace_in_force_allows_in_a_burst() {
        let (mut pace, mut now) =
            (BacklogPace::default(), Traffic { each: TICK / 20, ..Traffic::default() });
        pace.note_step(4, 2, now);
        assert!((TICK / 5..TICK / 4).contains(&pace.wait(now)));
        now.at += TICK;
        assert_eq!(pace.fragments_due(now), 100);
        // A block of 32,000 fragments must then go in 320 ms.
        let window = Window::around(1000);
        pace.meet_deadlines(&[(window.held_below, 16_000)], &window, 1.0 / 8000.0);
        assert_eq!(pace.fragments_due(now), 500);
        pace.end_backlog();
        assert_eq!(pace.fragments_due(now), 100);
    }

    #[test]
    fn a_backlog_that_stays_on_this_machine_does_not_wait() {
        let (mut pace, now) = (BacklogPace::default(), Traffic::default());
        pace.note_step(1024, 512, now);
        assert!(pace.fragments_due(Traffic { others: Duration::from_secs(2), ..now }) >= 17 * 64);
    }
}
