//! Keeps a queue that overflows again and again shut until it has been read.
//!
//! The kernel opens a full socket once a quarter of it has been read. A node that stays short of CPU would
//! thus lose a part of every block, and finish none. The same drops in a few long runs leave whole blocks between them.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

use super::{Port, Queue, filter, sys};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A full queue's wait stops growing, so it counts as outrun for this long after that.
const OUTRUN_LASTS: Duration = Duration::from_secs(1);
/// A shorter overload is a burst, and loses least if the queue takes all that fits.
const LONGEST_BURST: Duration = Duration::from_millis(500);
/// Overflows that are further apart belong to two overloads.
const OVERLOAD_LASTS: Duration = Duration::from_secs(5);
/// A queue shuts only above the first of these parts, and opens at the second.
const FULL: f32 = 0.5;
const EMPTIED: f32 = 0.125;
/// It also opens if fewer packets come, which is under a tenth of full load.
const CALM_PER_S: f32 = 20_000.0;

#[derive(Default)]
pub struct Shutters {
    /// Whether either is outrun or shut. Other batches take no lock.
    are_in_use: AtomicBool,
    /// When the open queue last opened again, in microseconds since 1970.
    reopened_us: AtomicU64,
    each: Mutex<[Shutter; 2]>,
}

/// For one queue. Times are monotonic.
#[derive(Default)]
struct Shutter {
    is_shut: bool,
    outrun_until: Duration,
    /// The last look at this backlog, with the kernel's count of drops.
    last_look: Option<(Duration, u64)>,
    /// The first and the last overflow of the latest overload.
    overload: Option<(Duration, Duration)>,
}

impl Shutter {
    fn is_look_due(&self, now: Duration) -> bool {
        self.last_look.is_none_or(|(at, _)| now >= at + LOOK_EVERY)
    }

    /// Returns whether the queue should be shut.
    fn look(&mut self, fullness: f32, drops: u64, now: Duration) -> bool {
        let Some((since, before)) = self.last_look.replace((now, drops)) else { return false };
        if self.is_shut {
            let is_calm = ((drops - before) as f32) < CALM_PER_S * (now - since).as_secs_f32();
            return fullness > EMPTIED && !is_calm;
        } else if drops == before || now >= self.outrun_until {
            return false;
        }
        let ongoing = self.overload.filter(|&(_, last)| now < last + OVERLOAD_LASTS);
        let first = ongoing.map_or(now, |(first, _)| first);
        self.overload = Some((first, now));
        now > first + LONGEST_BURST && fullness > FULL
    }
}

impl Port {
    /// For a batch that left more in the sockets, with the queue whose wait is growing, if any.
    /// The caller must read again, since no packet may come to wake it.
    pub fn note_backlog(&self, outrun: Option<Queue>, now: Duration) {
        if outrun.is_none() && !self.shutters.are_in_use.load(Relaxed) {
            return;
        }
        let Some(mut shutters) = self.shutters.each.try_lock() else { return };
        self.shutters.are_in_use.store(true, Relaxed);
        for (queue, shutter) in Queue::BOTH.into_iter().zip(&mut *shutters) {
            if outrun == Some(queue) {
                shutter.outrun_until = now + OUTRUN_LASTS;
            }
            if shutter.is_look_due(now) {
                let fullness = self.fullness(queue).unwrap_or(0.0);
                let shuts = shutter.look(fullness, self.drops_of(queue), now);
                // A forger's pulses would keep honest strangers out for longer than they last.
                let is_flooded = queue == Queue::Open && self.guard.is_flooded();
                self.set_shut(queue, shutter, shuts && !is_flooded);
            }
        }
    }

    /// When the open queue last opened after it was shut, since 1970. It is zero if it never has.
    pub fn reopened_unix(&self) -> Duration {
        Duration::from_micros(self.shutters.reopened_us.load(Relaxed))
    }

    /// For a read that left nothing in a queue.
    pub(crate) fn note_emptied(&self, queue: Queue) {
        if self.shutters.are_in_use.load(Relaxed) {
            let mut shutters = self.shutters.each.lock();
            self.set_shut(queue, &mut shutters[queue as usize], false);
            shutters[queue as usize].last_look = None;
            let is_in_use = |it: &Shutter| it.is_shut || it.last_look.is_some();
            self.shutters.are_in_use.store(shutters.iter().any(is_in_use), Relaxed);
        }
    }

    /// A socket that is refused the filter that shuts it stays open.
    fn set_shut(&self, queue: Queue, shutter: &mut Shutter, is_shut: bool) {
        if std::mem::replace(&mut shutter.is_shut, is_shut) == is_shut {
            return;
        }
        for socket in self.places(queue).map(|at| &self.sockets[at]) {
            if is_shut {
                _ = sys::drop_all(socket);
            } else {
                sys::detach_filter(socket);
                _ = filter::attach(&self.cells, queue, socket);
            }
        }
        if !is_shut && queue == Queue::Open {
            let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            self.shutters.reopened_us.store(unix.as_micros() as u64, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::{Rig, message};

    /// Takes so many looks, with `dropped` packets before each. Returns after how many it was shut.
    fn run(shutter: &mut Shutter, looks: usize, fullness: f32, dropped: u64) -> usize {
        let look = |_: &usize| {
            let (at, drops) = shutter.last_look.unwrap_or_default();
            shutter.is_shut = shutter.look(fullness, drops + dropped, at + LOOK_EVERY);
            shutter.is_shut
        };
        (0..looks).filter(look).count()
    }

    fn outrun() -> Shutter {
        Shutter { outrun_until: Duration::MAX, ..Shutter::default() }
    }

    #[test]
    fn a_queue_that_keeps_overflowing_is_shut_until_it_is_read_or_the_load_ends() {
        let shutter = &mut outrun();
        assert!(run(shutter, 40, 0.9, 1000) > 0);
        assert_eq!([0.3, 0.1].map(|fullness| run(shutter, 5, fullness, 5000)), [5, 0]);
        assert_eq!([0, 1000, 10].map(|dropped| run(shutter, 1, 0.9, dropped)), [0, 1, 0]);
    }

    #[test]
    fn rare_bursts_and_pauses_shut_no_queue() {
        let shutter = &mut outrun();
        for _ in 0..3 {
            assert_eq!(run(shutter, 20, 1.0, 5000) + run(shutter, 300, 0.9, 0), 0);
        }
        assert_eq!(run(&mut Shutter::default(), 100, 1.0, 5000), 0);
    }

    #[test]
    fn a_shut_queue_counts_its_drops_and_opens_at_a_read_that_empties_it() {
        for mut rig in Rig::both(1) {
            let port = &rig.port;
            port.note_backlog(Some(Queue::Open), Duration::ZERO);
            port.set_shut(Queue::Open, &mut port.shutters.each.lock()[0], true);
            rig.send(&message(1, 5));
            let began = std::time::Instant::now();
            while port.drops() == 0 {
                assert!(began.elapsed() < Duration::from_secs(60), "no drop was counted");
            }
            assert_eq!(rig.read(Queue::Open), (Vec::new(), false));
            rig.send(&message(2, 5));
            assert_eq!(rig.receive(1)[0].bytes, message(2, 5));
            assert_eq!(rig.port.filter_status().overflows, 0);
            assert_eq!(
                rig.port.cells.rings.as_ref().map(|it| it.consumed(Queue::Open)),
                rig.has_ring().then_some(1)
            );
        }
    }
}
