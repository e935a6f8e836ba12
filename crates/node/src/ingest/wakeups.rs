//! When the workers sleep, and who wakes them.
//!
//! One worker, the *reader*, is enough while it gets a core whenever it asks. The others are *helpers*.
//! The work is *late* if a packet, a submission or one of the owner's timers has waited for a worker
//! for a while, be it for a flood or because other programs have the reader's core. Helpers are
//! then called one by one, and stay *on watch* for a while: they wake by themselves if it is late and nobody has called.
//! Under load, the first helper is always on watch. It takes over from a stalled reader, and makes the checks that can wait.
//!
//! Each helper keeps to cores of its own. The kernel would otherwise wake them all on the caller's
//! core when none is idle, where together they would get no more than that one core's share. It may
//! leave them during a step, or a program that takes its core would hold up its batch or the owner's lock.

use std::io;
use std::num::NonZero;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use keelway_pool::share_of;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::clock::Clock;
use crate::ingest::wake::{EventFd, Unparker};

/// The work is late after this long, and the first helper is called.
const LATE_US: u64 = 450;
/// One more is called each time that this passes, while each has a core.
const NEXT_HELPER_US: u64 = 150;
/// A helper without a core of its own waits this much longer instead, since it takes time from the ledger.
const CROWDED_HELPER_US: u64 = 600;
/// How long a helper stays on watch after it was last called.
const WATCH_US: u64 = 20_000;
/// It wakes by itself this long after it would have been called. Each wake-up costs as much as a set.
const WATCH_LAG_US: u64 = 900;
/// One more helper is called for each so many unverified packets.
const UNVERIFIED_PER_HELPER: usize = 512;
/// The reader, the ledger and one more thread need a core each. Any others are spare.
const BUSY_CORES: usize = READER_AND_LEDGER + 1;
const READER_AND_LEDGER: usize = 2;

#[derive(Default)]
struct Helper {
    unparker: Unparker,
    is_resting: AtomicBool,
    on_watch_until_us: AtomicU64,
    /// How late the work must be.
    joins_after_us: u64,
}

impl Helper {
    fn new(number: usize, spare_cores: usize) -> Self {
        let (quick, slow) =
            (number.min(spare_cores) as u64, number.saturating_sub(spare_cores) as u64);
        let first_us = if spare_cores > 0 { LATE_US } else { CROWDED_HELPER_US };
        let joins_after_us = first_us + NEXT_HELPER_US * quick + CROWDED_HELPER_US * slow;
        Self { joins_after_us, ..Self::default() }
    }
}

/// What the workers know of each other. Times are monotonic.
pub struct Wakeups {
    reader: EventFd,
    /// Until when the reader sleeps. 0 while it is awake or only naps.
    sleeps_until_us: AtomicU64,
    /// Nothing that had come by this time still waits for a worker.
    caught_up_us: AtomicU64,
    /// The packets that were worth a check when a worker last looked.
    unverified: AtomicUsize,
    helpers: Vec<Helper>,
    /// How many of them make those checks in spare time. The others join in once the work is late.
    checkers: usize,
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

impl Wakeups {
    pub fn new(workers: usize) -> io::Result<Self> {
        Self::on_cores(workers, std::thread::available_parallelism().map_or(1, NonZero::get))
    }

    fn on_cores(workers: usize, cores: usize) -> io::Result<Self> {
        let (sleeps_until_us, caught_up_us, unverified) = Default::default();
        let spare_cores = cores.saturating_sub(BUSY_CORES);
        let helpers = (0..workers - 1).map(|number| Helper::new(number, spare_cores)).collect();
        let checkers = cores.saturating_sub(READER_AND_LEDGER).max(1);
        Ok(Self {
            reader: EventFd::new()?,
            sleeps_until_us,
            caught_up_us,
            unverified,
            helpers,
            checkers,
        })
    }

    /// The reader and the helpers.
    pub fn workers(&self) -> usize {
        self.helpers.len() + 1
    }

    pub fn has_helpers(&self) -> bool {
        !self.helpers.is_empty()
    }

    /// For the reader: waits out the time between two reads, unless it is woken.
    pub fn nap(&self, time: Duration) {
        if !time.is_zero() {
            self.reader.wait(time);
        }
    }

    /// For the reader: sleeps until a packet comes, it is woken, or the owner's deadline.
    pub fn sleep(
        &self,
        port: &keelway_port::Port,
        clock: Clock,
        deadline: impl FnOnce() -> Option<Duration>,
    ) {
        // Until the true time is known, any new deadline must wake this thread.
        self.sleeps_until_us.store(u64::MAX, SeqCst);
        let deadline = deadline();
        self.sleeps_until_us.store(deadline.map_or(u64::MAX, micros), SeqCst);
        let now = clock.monotonic();
        self.reader.wait_with(port, deadline.map(|due| due.saturating_sub(now)), now);
        self.sleeps_until_us.store(0, SeqCst);
        self.note_caught_up(clock.now().monotonic);
    }

    pub fn wake_reader(&self) {
        self.reader.notify();
    }

    /// Wakes the reader if it would sleep past the deadline.
    pub fn wake_reader_by(&self, deadline: Option<Duration>) {
        if deadline.is_some_and(|due| micros(due) < self.sleeps_until_us.load(SeqCst)) {
            self.wake_reader();
        }
    }

    pub fn wake_all(&self) {
        self.wake_reader();
        self.helpers.iter().for_each(|helper| helper.unparker.unpark());
    }

    /// Makes the calling thread that helper, and pins it.
    pub fn join(&self, helper: usize) -> Pinning {
        self.helpers[helper].unparker.register();
        // A refusal only leaves the choice of core to the kernel.
        Pinning(sched_getaffinity(None).ok().map(|allowed| {
            let own = share_of(&allowed, helper, self.helpers.len());
            let _ = sched_setaffinity(None, &own);
            (own, allowed)
        }))
    }

    /// For a helper that has nothing to do: naps if it is on watch, and else sleeps until it is called.
    pub fn rest(&self, helper: usize, now: Duration) {
        let Helper { is_resting, on_watch_until_us, joins_after_us, .. } = &self.helpers[helper];
        is_resting.store(true, SeqCst);
        if micros(now) < on_watch_until_us.load(SeqCst) {
            let due_us = self.caught_up_us.load(Relaxed) + joins_after_us + WATCH_LAG_US;
            std::thread::park_timeout(Duration::from_micros(due_us).saturating_sub(now));
        } else {
            std::thread::park();
        }
        is_resting.store(false, SeqCst);
    }

    /// Notes that nothing which had come by the time a read `began` is still waiting for a worker.
    pub fn note_caught_up(&self, began: Duration) {
        self.caught_up_us.fetch_max(micros(began), Relaxed);
    }

    /// Whether that has been noted of this time.
    pub fn has_caught_up_with(&self, time: Duration) -> bool {
        self.caught_up_us.load(Relaxed) >= micros(time)
    }

    /// Whether the work is so late that this helper is needed.
    pub fn is_late(&self, helper: usize, now: Duration) -> bool {
        self.helpers_needed(now) > helper
    }

    /// Calls as many helpers as the lateness of the work asks for.
    pub fn call_if_late(&self, now: Duration) {
        self.call(self.helpers_needed(now), now);
    }

    /// Keeps the first helper on watch.
    pub fn keep_watch(&self, now: Duration) {
        // With a margin, since the helper goes by its own reading of the clock.
        let is_ending =
            |it: &&Helper| it.on_watch_until_us.load(Relaxed) < micros(now) + WATCH_US / 2;
        self.call(self.helpers.first().filter(is_ending).into_iter().count(), now);
    }

    /// Calls helpers if more packets wait for a check than the one on watch would come for.
    pub fn call_for_checks(&self, unverified: usize, now: Duration) {
        self.unverified.store(unverified, Relaxed);
        if unverified > UNVERIFIED_PER_HELPER {
            self.call(self.checkers_needed(unverified), now);
        }
    }

    pub fn unverified(&self) -> usize {
        self.unverified.load(Relaxed)
    }

    /// How many helpers should check so many packets.
    pub fn checkers_needed(&self, unverified: usize) -> usize {
        unverified.div_ceil(UNVERIFIED_PER_HELPER).min(self.checkers)
    }

    /// Wakes so many helpers, and puts them on watch.
    fn call(&self, helpers: usize, now: Duration) {
        for helper in self.helpers.iter().take(helpers) {
            helper.on_watch_until_us.store(micros(now) + WATCH_US, SeqCst);
            if helper.is_resting.swap(false, SeqCst) {
                helper.unparker.unpark();
            }
        }
    }

    fn helpers_needed(&self, now: Duration) -> usize {
        let late_us = micros(now).saturating_sub(self.caught_up_us.load(Relaxed));
        self.helpers.iter().take_while(|helper| helper.joins_after_us <= late_us).count()
    }
}

/// A helper's own cores, and all that the process may use.
pub struct Pinning(Option<(CpuSet, CpuSet)>);

impl Pinning {
    /// Runs `work` on any core, unless an operator has given the thread other cores than its own.
    pub fn lifted<T>(&self, work: impl FnOnce() -> T) -> T {
        let Some((own, allowed)) = self.0.filter(|(own, _)| sched_getaffinity(None) == Ok(*own))
        else {
            return work();
        };
        let _ = sched_setaffinity(None, &allowed);
        let result = work();
        let _ = sched_setaffinity(None, &own);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_helper_sleeps_on_its_own_cores_and_works_on_any() {
        let cores = || sched_getaffinity(None).unwrap();
        let helper = move || {
            let (allowed, pinning) = (cores(), Wakeups::new(3).unwrap().join(1));
            let own = share_of(&allowed, 1, 2);
            assert_eq!([cores(), pinning.lifted(cores), cores()], [own, allowed, own]);
            let operators = share_of(&allowed, 0, 2);
            sched_setaffinity(None, &operators).unwrap();
            assert_eq!([pinning.lifted(cores), cores()], [operators; 2]);
        };
        std::thread::spawn(helper).join().unwrap();
    }

    #[test]
    fn a_helper_joins_only_when_those_before_it_are_not_enough() {
        let (wakeups, now) =
            (Wakeups::on_cores(4, 8).unwrap(), Duration::from_micros(LATE_US + NEXT_HELPER_US));
        assert_eq!([0, 1, 2].map(|helper| wakeups.is_late(helper, now)), [true, true, false]);
    }

    #[test]
    fn every_spare_core_checks() {
        let checkers = |cores| Wakeups::on_cores(12, cores).unwrap().checkers_needed(8192);
        assert_eq!([2, 8, 13].map(checkers), [1, 6, 11]);
    }

    #[test]
    fn more_helpers_go_on_watch_the_longer_the_work_is_late() {
        let (wakeups, start) = (Wakeups::on_cores(4, 4).unwrap(), Duration::from_secs(1));
        wakeups.note_caught_up(start);
        let on_watch = |late_us| {
            let now = start + Duration::from_micros(late_us);
            wakeups.call_if_late(now);
            wakeups
                .helpers
                .iter()
                .filter(|it| it.on_watch_until_us.load(Relaxed) > micros(now))
                .count()
        };
        assert_eq!(
            [LATE_US - 1, LATE_US, LATE_US + NEXT_HELPER_US, 2 * LATE_US, 9 * LATE_US]
                .map(on_watch),
            [0, 1, 2, 2, 3]
        );
    }
}
