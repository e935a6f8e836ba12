//! Tells from the port's counts whether a flood is on, and what to do about it. It does no I/O.
//!
//! Ticketed packets are always read first, and strangers get all the time that is left. That can be every
//! core, which delays the log and the relay. So strangers are *rationed* while three things hold:
//! their flood overflows the open queue, ticketed packets are filling the sets, and their own are not.

use std::time::Duration;

/// How often the counts are looked at while packets come.
pub const REVIEW_GAP: Duration = Duration::from_millis(10);
/// Twice the forgeries of full load.
const LEAST_FLOOD_PER_S: f64 = 100_000.0;
/// With a smaller share of bad packets, drops show no flood. A node that is past its CPU drops in long runs, whose
/// forgeries would pass for one, and would keep its queue from being shut.
const LEAST_FLOOD_SHARE: f64 = 1.0 / 3.0;
/// Shorter bursts are no flood.
const FLOOD_BURST: Duration = Duration::from_millis(100);
/// A flood is over, and so is its ration, after this long without it. One that pulses gains nothing.
const FLOOD_LASTS: Duration = Duration::from_secs(5);
/// A queue in which packets wait for so long is behind.
pub const BEHIND: Duration = Duration::from_millis(5);
/// A backlog is over once no packet has waited so long for this time.
const BACKLOG_LASTS: Duration = Duration::from_millis(500);
/// Ticketed packets count as filling the sets for this long after the last one that did.
const FILLING_LASTS: Duration = Duration::from_millis(200);
/// Strangers count as needed for this long after any new fragment from one. No share is too small, since
/// one set that lacks one fragment holds up its block.
const NEED_LASTS: Duration = Duration::from_secs(2);
/// The ration: 50,000 bad packets a second, or a million others. An honest feed thus passes between pulses.
const BAD_PACKET: Duration = Duration::from_micros(20);
const OTHER_PACKET: Duration = Duration::from_micros(1);
/// When the ticketed queue is behind, tickets are suspended until it gets so many packets for each new
/// fragment, or so many a second. Peak load has under five for each.
const KEPT_PER_ACCEPTED: f64 = 6.0;
const KEPT_PER_S: f64 = 500_000.0;
/// It must have been behind for this long, which is more than a set's packets lie apart.
const CROWDED_FOR: Duration = Duration::from_millis(150);

/// What has happened since the last review.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub ticketed: QueueCounts,
    pub open: QueueCounts,
    /// Packets that were forged, malformed, outside the window, or turned away for want of a check.
    pub bad: u64,
}

#[derive(Clone, Copy, Default)]
pub struct QueueCounts {
    pub read: u64,
    pub accepted: u64,
    pub dropped: u64,
    pub longest_wait: Duration,
}

/// What the port should do until the next review.
#[derive(Debug, Default, PartialEq)]
pub struct Verdict {
    /// The time from one stranger's packet to the next, if they are rationed.
    pub ration: Option<Duration>,
    /// The share of the ticketed packets whose senders should be suspended.
    pub excess: Option<f32>,
}

/// Times are monotonic.
#[derive(Default)]
pub struct Watch {
    /// How long all floods have lasted.
    pub flooded_time: Duration,
    reviewed_at: Duration,
    /// The strangers' longest wait in the present backlog, and when that backlog is over.
    longest_wait: Duration,
    backlog_until: Duration,
    /// What that wait has not yet excused.
    credit: Duration,
    hostile: keelway_types::LeakyBucket,
    /// The share of the strangers' recent packets that were bad.
    bad_share: f64,
    flooded_until: Duration,
    outrun_until: Duration,
    filling_until: Duration,
    needed_until: Duration,
    /// Since when the ticketed queue is behind, and its packets and new fragments since then.
    crowding: Option<(Duration, u64, u64)>,
}

impl Watch {
    pub fn is_flooded(&self, now: Duration) -> bool {
        now < self.flooded_until
    }

    pub fn review(&mut self, Counts { ticketed, open, bad }: Counts, now: Duration) -> Verdict {
        let since = std::mem::replace(&mut self.reviewed_at, now);
        self.flooded_time += self.flooded_until.min(now).saturating_sub(since);
        if open.read > 0 {
            // A check can come a review later than its packet, so one review's share says little.
            self.bad_share += ((bad as f64 / open.read as f64).min(1.0) - self.bad_share) / 4.0;
        }
        self.note_wait(open.longest_wait, now);
        let cost = Duration::from_secs_f64(bad as f64 / LEAST_FLOOD_PER_S);
        self.hostile.charge(cost.saturating_sub(self.credit), since);
        self.hostile.cap(2 * FLOOD_BURST, now);
        self.credit = self.credit.saturating_sub(cost);
        let is_mostly_honest = self.bad_share < LEAST_FLOOD_SHARE;
        let bad_drops = if is_mostly_honest { 0.0 } else { open.dropped as f64 * self.bad_share };
        if self.hostile.debt(now) > FLOOD_BURST
            || bad_drops > LEAST_FLOOD_PER_S * (now - since).as_secs_f64()
        {
            self.flooded_until = now + FLOOD_LASTS;
            if open.dropped > 0 {
                self.outrun_until = self.flooded_until;
            }
        }
        if ticketed.accepted > 0 {
            self.filling_until = now + FILLING_LASTS;
        }
        if open.accepted > 0 {
            self.needed_until = now + NEED_LASTS;
        }
        let is_rationed =
            now < self.outrun_until.min(self.filling_until) && now >= self.needed_until;
        let ration = is_rationed.then(|| BAD_PACKET.mul_f64(self.bad_share).max(OTHER_PACKET));
        Verdict { ration, excess: self.excess(ticketed, since, now) }
    }

    /// A backlog is read quickly and in no fixed order, and would pass for a flood. So its longest wait
    /// excuses as many bad packets as may come in that time.
    fn note_wait(&mut self, wait: Duration, now: Duration) {
        if now > self.backlog_until {
            (self.longest_wait, self.credit) = Default::default();
        }
        if wait > BEHIND {
            self.credit += wait.saturating_sub(self.longest_wait);
            (self.longest_wait, self.backlog_until) =
                (wait.max(self.longest_wait), now + BACKLOG_LASTS);
        }
    }

    fn excess(&mut self, ticketed: QueueCounts, since: Duration, now: Duration) -> Option<f32> {
        let (began, read, accepted) = self.crowding.take().unwrap_or((since, 0, 0));
        (ticketed.longest_wait > BEHIND || ticketed.dropped > 0).then_some(())?;
        let (read, accepted) = (read + ticketed.read, accepted + ticketed.accepted);
        if now < began + CROWDED_FOR {
            self.crowding = Some((began, read, accepted));
            return None;
        }
        let kept =
            (accepted as f64 * KEPT_PER_ACCEPTED).max((now - began).as_secs_f64() * KEPT_PER_S);
        (read as f64 > kept).then(|| (1.0 - kept / read as f64) as f32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATE: Duration = Duration::from_millis(50);
    /// The 10 ms of a member at full load, and of a flood of two million forgeries a second.
    const MEMBERS: QueueCounts =
        QueueCounts { read: 2500, accepted: 1000, dropped: 0, longest_wait: Duration::ZERO };
    const FORGERS: QueueCounts =
        QueueCounts { read: 5000, accepted: 0, dropped: 15_000, longest_wait: LATE };
    const FLOOD: Counts = Counts { ticketed: MEMBERS, open: FORGERS, bad: 5000 };

    /// The verdicts of so many reviews that all have these counts.
    fn run(watch: &mut Watch, counts: Counts, reviews: usize) -> Vec<Verdict> {
        (0..reviews).map(|_| watch.review(counts, watch.reviewed_at + REVIEW_GAP)).collect()
    }

    fn is_ever_rationed(counts: Counts) -> bool {
        run(&mut Watch::default(), counts, 100).iter().any(|it| it.ration.is_some())
    }

    #[test]
    fn strangers_are_rationed_only_if_they_flood_outrun_the_node_and_are_not_needed() {
        assert!(is_ever_rationed(FLOOD));
        let held = QueueCounts { dropped: 0, ..FORGERS };
        let needed = QueueCounts { accepted: 1, ..FORGERS };
        assert!(!is_ever_rationed(Counts { bad: 0, ..FLOOD }));
        assert!(!is_ever_rationed(Counts { open: held, ..FLOOD }));
        assert!(!is_ever_rationed(Counts { open: needed, ..FLOOD }));
        assert!(!is_ever_rationed(Counts { ticketed: QueueCounts::default(), ..FLOOD }));
    }

    #[test]
    fn a_ration_outlasts_a_pause_of_the_flood_and_meanwhile_lets_honest_feeds_pass() {
        let (mut watch, feed) = (Watch::default(), QueueCounts { accepted: 0, ..MEMBERS });
        assert!(run(&mut watch, FLOOD, 50)[49].ration > Some(BAD_PACKET * 9 / 10));
        let pause = run(&mut watch, Counts { ticketed: MEMBERS, open: feed, bad: 0 }, 600);
        assert_eq!([pause[20].ration, pause[599].ration], [Some(OTHER_PACKET), None]);
        assert!(!watch.is_flooded(watch.reviewed_at));
        assert_eq!(watch.flooded_time.as_secs(), 5);
    }

    #[test]
    fn the_forgeries_of_full_load_are_no_flood_even_after_a_pause() {
        let mut watch = Watch::default();
        run(&mut watch, Counts { open: MEMBERS, bad: 500, ..Counts::default() }, 1000);
        // A pause of 3 s. The queue holds the first second, which is then read in 100 ms.
        let mut now = watch.reviewed_at + Duration::from_secs(3);
        for tenth in 0..10 {
            let (dropped, longest_wait) =
                (100_000 * u64::from(tenth == 0), Duration::from_millis(3000 - 90 * tenth));
            let open = QueueCounts { dropped, longest_wait, ..FORGERS };
            watch.review(Counts { open, ..FLOOD }, now);
            now += REVIEW_GAP;
        }
        assert_eq!(watch.flooded_time, Duration::ZERO);
    }

    #[test]
    fn a_pauses_junk_is_no_flood_even_if_it_is_read_all_at_once_after_a_review() {
        for (bad, is_flood) in [(30_000, false), (300_000, true)] {
            let (mut watch, paused) = (Watch::default(), Duration::from_millis(1500));
            watch.review(Counts::default(), paused);
            let open = QueueCounts { read: bad, longest_wait: paused, ..QueueCounts::default() };
            run(&mut watch, Counts { open, bad, ..Counts::default() }, 1);
            assert_eq!(watch.is_flooded(watch.reviewed_at), is_flood);
        }
    }

    #[test]
    fn long_drops_of_mostly_honest_packets_are_no_flood() {
        let mut watch = Watch::default();
        run(&mut watch, Counts { open: FORGERS, bad: 750, ..Counts::default() }, 100);
        assert_eq!(watch.flooded_time, Duration::ZERO);
    }

    #[test]
    fn members_are_shed_only_if_their_copies_outrun_the_node_and_pass_those_of_peak_load() {
        let excess = |read, longest_wait| {
            let ticketed = QueueCounts { read, accepted: 2000, dropped: 0, longest_wait };
            let verdicts = run(&mut Watch::default(), Counts { ticketed, ..Counts::default() }, 20);
            verdicts.iter().find_map(|it| it.excess)
        };
        assert_eq!([excess(24_000, Duration::ZERO), excess(10_000, LATE)], [None; 2]);
        assert_eq!(excess(24_000, LATE), Some(0.5));
    }
}
