//! The one budget for all that a node sends. See journal/one-upload-budget.md.
//!
//! Each kind of traffic may fill the upload a short time ahead, counting itself and the kinds above it. So a
//! kind gets all that those leave, and holds them up for no longer than that time and one send.

use std::time::{Duration, Instant};

use keelway_types::LeakyBucket;
use parking_lot::{Mutex, MutexGuard};
use strum::EnumCount;

use crate::Upload;
use crate::duty::WIRE_BYTES;

/// What is sent without asking can exceed the upload, and must not shut the rest out long after it has ended.
const MOST_DEBT: Duration = Duration::from_millis(100);
/// A kind has its least share only once it has waited this long, which is longer than a burst of duty.
const STARVED_AFTER: Duration = Duration::from_millis(50);
/// Repair and transfers each get that share, so together they fit in the fifth that duty leaves spare.
const LEAST_SHARE_ONE_IN: u32 = 10;

/// The kinds of traffic, from the most urgent on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount)]
pub enum Priority {
    /// Fragments for members.
    Duty,
    /// Answers to polls, and to members' live repair.
    Repair,
    /// Fragments for observers, spares and `forward-to`.
    Feed,
    /// Catching up, History, whole blocks, and observers' repair.
    Transfer,
}

impl Priority {
    /// No send of this kind starts while the upload is filled further ahead.
    pub const fn ahead(self) -> Duration {
        Duration::from_millis(match self {
            Self::Duty => 25,
            Self::Feed => 1,
            // Their timers can be a millisecond late, and the link should not run dry meanwhile.
            Self::Repair | Self::Transfer => 2,
        })
    }

    /// Nothing stands in for these two, so they go on even if the kinds above them fill the upload.
    fn has_least_share(self) -> bool {
        matches!(self, Self::Repair | Self::Transfer)
    }
}

/// The budget's accounts, without I/O.
#[derive(Clone, Copy, Default)]
pub struct Uplink {
    /// For each kind, the time that the upload needs for it and for the kinds above it.
    queues: [LeakyBucket; Priority::COUNT],
    /// For each kind that waits, when its least share allows the next send.
    starved_at: [Option<Duration>; Priority::COUNT],
    used: [Duration; Priority::COUNT],
}

impl Uplink {
    /// Takes on a send that needs this `time` of the upload, or says when to ask again.
    pub fn take(
        &mut self,
        priority: Priority,
        time: Duration,
        now: Duration,
    ) -> Result<(), Duration> {
        let opens_at = self.queues[priority as usize].due(priority.ahead());
        let starved_at = &mut self.starved_at[priority as usize];
        if opens_at <= now {
            *starved_at = None;
            self.charge(priority, time, now);
        } else if !priority.has_least_share() {
            return Err(opens_at);
        } else if let at = *starved_at.get_or_insert(now + STARVED_AFTER)
            && now < at
        {
            return Err(at.min(opens_at));
        } else {
            *starved_at = Some(now + time * LEAST_SHARE_ONE_IN);
            // All kinds make room for it, or the sum would pass the upload.
            self.charge(Priority::Duty, time, now);
        }
        Ok(())
    }

    /// Notes a send that does not wait.
    pub fn charge(&mut self, priority: Priority, time: Duration, now: Duration) {
        self.used[priority as usize] += time;
        self.queues[priority as usize..].iter_mut().for_each(|queue| queue.charge(time, now));
        let most = self.queues[Priority::Duty as usize].debt(now) + MOST_DEBT;
        self.queues.iter_mut().for_each(|queue| queue.cap(most, now));
    }

    /// Takes on `datagrams` of duty, and returns how long their sender must wait first.
    pub fn reserve(&mut self, datagrams: u64, upload: Upload, now: Duration) -> Duration {
        let wait = self.free_at().saturating_sub(now + Priority::Duty.ahead());
        self.charge(Priority::Duty, upload.time_for(datagrams * WIRE_BYTES), now);
        wait
    }

    /// Like [`Self::reserve`], and the wait is such that these too are within the burst.
    pub fn wait_to_send(&mut self, datagrams: u64, upload: Upload, now: Duration) -> Duration {
        self.reserve(datagrams, upload, now);
        self.reserve(0, upload, now)
    }

    /// How many datagrams a burst of duty may have. It is two at the least upload.
    pub fn burst(upload: Upload) -> usize {
        let burst_ms = Priority::Duty.ahead().as_millis() as u64;
        (upload.bits_per_s() * burst_ms / (WIRE_BYTES * 8000)) as usize
    }

    /// When the upload will have carried all duty.
    pub fn free_at(&self) -> Duration {
        self.queues[Priority::Duty as usize].due(Duration::ZERO)
    }

    /// The time that all sends of this kind so far take on the upload.
    pub fn used(&self, priority: Priority) -> Duration {
        self.used[priority as usize]
    }
}

/// A node's [`Uplink`] and its clock, which all of its sending threads share.
pub struct UploadBudget {
    started: Instant,
    uplink: Mutex<Uplink>,
}

impl UploadBudget {
    /// Its times count from `started`.
    pub fn new(started: Instant) -> Self {
        Self { started, uplink: Mutex::default() }
    }

    /// The time by its clock.
    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// Its accounts.
    pub fn lock(&self) -> MutexGuard<'_, Uplink> {
        self.uplink.lock()
    }
}

#[cfg(test)]
mod tests {
    use super::Priority::{Duty, Feed, Repair, Transfer};
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// For 10 s, duty wants this percentage of the upload in runs of 10 ms, and each of `greedy` all that it can get.
    /// Returns each kind's percentage, and the longest that other traffic held up a run on the link.
    fn share(duty_percent: u32, greedy: &[Priority]) -> ([u128; 4], Duration) {
        let (mut uplink, mut sent) = (Uplink::default(), [Duration::ZERO; 4]);
        let (mut link, mut alone) = (LeakyBucket::default(), LeakyBucket::default());
        let mut held_up = Duration::ZERO;
        for now in (0..100_000).map(|step| MS / 10 * step) {
            let is_due = sent[0] < now * duty_percent / 100;
            if is_due && uplink.take(Duty, 10 * MS, now).is_ok() {
                held_up = held_up.max(link.debt(now) - alone.debt(now));
                link.charge(10 * MS, now);
                alone.charge(10 * MS, now);
                sent[0] += 10 * MS;
            }
            for &priority in greedy {
                while uplink.take(priority, MS / 2, now).is_ok() {
                    link.charge(MS / 2, now);
                    sent[priority as usize] += MS / 2;
                }
            }
            assert!(link.debt(now) < 45 * MS, "more than the upload was sent by {now:?}");
        }
        (sent.map(|it| (it.as_millis() + 50) / 100), held_up)
    }

    /// Bug 8102.
    #[test]
    fn observers_and_transfers_share_what_duty_leaves_and_hold_it_up_for_under_5_ms() {
        for duty in [10, 50, 70] {
            for greedy in [&[Feed, Transfer][..], &[Transfer, Feed], &[Repair], &[Transfer]] {
                let (shares, held_up) = share(duty, greedy);
                assert_eq!(shares[0], duty.into());
                assert!((99..=101).contains(&shares.iter().sum::<u128>()), "{shares:?}");
                assert!(held_up < 5 * MS, "{held_up:?} with {duty}% and {greedy:?}");
            }
        }
    }

    #[test]
    fn each_kind_gets_what_those_above_leave_and_repair_and_transfers_at_least_a_tenth() {
        assert_eq!(share(0, &[Transfer]).0, [0, 0, 0, 100]);
        assert_eq!(share(60, &[Transfer]).0, [60, 0, 0, 40]);
        assert_eq!(share(20, &[Transfer, Feed]).0, [20, 0, 70, 10]);
        assert_eq!(share(20, &[Transfer, Feed, Repair]).0, [20, 70, 0, 10]);
        assert_eq!(share(500, &[Transfer, Feed, Repair]).0, [80, 10, 0, 10]);
    }

    #[test]
    fn what_was_sent_without_asking_is_soon_forgiven() {
        let mut uplink = Uplink::default();
        uplink.charge(Feed, 60_000 * MS, Duration::ZERO);
        assert_eq!(uplink.take(Feed, MS, MS), Err(MOST_DEBT - Feed.ahead()));
        assert_eq!(uplink.take(Repair, MS, MS), Ok(()));
    }
}
