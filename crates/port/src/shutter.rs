//! Has the kernel drop packets in long runs, or by slot, while the node is past its CPU.
//!
//! The kernel opens a full socket once a quarter of it has been read. A node that stays short of CPU would
//! thus lose a part of every block, and finish none. So a queue that overflows again and again is *shut* until it has been read.
//!
//! A flood shuts no queue, since a forger's pulses would keep honest packets out for longer than they last. When one fills
//! the sockets of a node without peers, its queue is *narrowed*: it drops the slots before those that are sending.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

use super::program::slot_filter;
use super::{Port, Queue, filter, sys};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A full queue's wait stops growing, so it counts as outrun for this long after that.
const OUTRUN_LASTS: Duration = Duration::from_secs(1);
/// A shorter overload is a burst, and loses least if the queue takes all that fits.
const LONGEST_BURST: Duration = Duration::from_millis(500);
/// Overflows that are further apart belong to two overloads.
const OVERLOAD_LASTS: Duration = Duration::from_secs(5);
/// Sockets overflow only above the first of these parts. On a node with peers, a shut queue opens at the second.
const FULL: f32 = 0.5;
const EMPTIED: f32 = 0.125;
/// A shut queue also opens if fewer packets come, which is under a tenth of full load.
const CALM_PER_S: f32 = 20_000.0;

/// A flood narrows a queue once it has filled this much more of the sockets. After a pause they only get emptier.
const FILLING: f32 = 0.125;
/// It stays narrow for at least this long, since a change of filter takes a system call for each socket.
const NARROW_FOR: Duration = Duration::from_millis(100);

type Slots = RangeInclusive<u64>;
const ALL: Slots = 0..=u64::MAX;
const NONE: Slots = Slots::new(1, 0);

pub struct Shutters {
    is_lone: bool,
    /// Whether either has anything to decide. Other batches take no lock.
    are_in_use: AtomicBool,
    /// When a lone queue last opened again, in microseconds since 1970.
    reopened_us: AtomicU64,
    each: Mutex<[Shutter; 2]>,
}

impl Shutters {
    /// For a node that `is_lone`, or has peers.
    pub fn new(is_lone: bool) -> Self {
        let (are_in_use, reopened_us) = Default::default();
        let each = Mutex::new([is_lone, false].map(Shutter::new));
        Self { is_lone, are_in_use, reopened_us, each }
    }

    /// Only a read opens a queue, and what the kernel drops wakes no reader.
    pub fn longest_sleep(&self) -> Option<Duration> {
        self.are_in_use.load(Relaxed).then_some(LOOK_EVERY)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Open,
    Narrow { since: Duration },
    Shut,
}

/// For one queue. Times are monotonic.
struct Shutter {
    is_lone: bool,
    state: State,
    /// What the kernel should let in.
    admitted: Slots,
    outrun_until: Duration,
    /// The last count of the kernel's drops in this backlog, with its time.
    last_look: Option<(Duration, u64)>,
    /// The emptiest that the sockets have been in it.
    least_fullness: f32,
    /// The first and the last overflow of the latest overload.
    overload: Option<(Duration, Duration)>,
}

/// A queue's backlog, and what has brought it.
struct Backlog {
    /// The part of the sockets that it fills.
    fullness: f32,
    is_flooded: bool,
    /// The lowest slot that is sending, on a node without peers.
    sending_from: Option<u64>,
}

impl Shutter {
    fn new(is_lone: bool) -> Self {
        let (outrun_until, last_look, overload) = Default::default();
        Self {
            is_lone,
            state: State::Open,
            admitted: ALL,
            outrun_until,
            last_look,
            least_fullness: 1.0,
            overload,
        }
    }

    fn is_shut(&self) -> bool {
        self.state == State::Shut
    }

    fn is_in_use(&self) -> bool {
        self.state != State::Open || self.last_look.is_some()
    }

    /// The drops a second since the last look, if another is due.
    fn drop_rate(&mut self, drops: impl FnOnce() -> u64, now: Duration) -> Option<f32> {
        self.last_look.is_none_or(|(at, _)| now >= at + LOOK_EVERY).then_some(())?;
        let drops = drops();
        let (since, before) = self.last_look.replace((now, drops))?;
        Some((drops - before) as f32 / (now - since).as_secs_f32())
    }

    fn look(&mut self, backlog: Backlog, drops: impl FnOnce() -> u64, now: Duration) {
        let Backlog { fullness, is_flooded, sending_from } = backlog;
        let drop_rate = self.drop_rate(drops, now);
        self.least_fullness = self.least_fullness.min(fullness);
        let overflows = drop_rate > Some(0.0) && fullness > FULL;
        let is_filling = overflows || fullness > self.least_fullness + FILLING;
        let is_relieved =
            drop_rate.is_some_and(|it| it < CALM_PER_S) || (!self.is_lone && fullness <= EMPTIED);
        match (self.state, sending_from.filter(|_| is_flooded)) {
            (State::Shut, _) if is_flooded || is_relieved => self.open(),
            (State::Narrow { .. }, None) => self.open(),
            (State::Narrow { .. }, Some(first)) => self.admitted = first..=u64::MAX,
            (State::Open, Some(first)) if is_filling => {
                (self.state, self.admitted) = (State::Narrow { since: now }, first..=u64::MAX);
            }
            (State::Open, _) if overflows && !is_flooded && now < self.outrun_until => {
                if self.note_overflow(now) > LONGEST_BURST {
                    (self.state, self.admitted) = (State::Shut, NONE);
                }
            }
            (State::Open | State::Shut, _) => {}
        }
    }

    /// Returns how long this overload has lasted.
    fn note_overflow(&mut self, now: Duration) -> Duration {
        let ongoing = self.overload.filter(|&(_, last)| now < last + OVERLOAD_LASTS);
        let first = ongoing.map_or(now, |(first, _)| first);
        self.overload = Some((first, now));
        now.saturating_sub(first)
    }

    fn note_emptied(&mut self, now: Duration) {
        (self.last_look, self.least_fullness) = (None, 1.0);
        if !matches!(self.state, State::Narrow { since } if now < since + NARROW_FOR) {
            self.open();
        }
    }

    fn open(&mut self) {
        (self.state, self.admitted) = (State::Open, ALL);
    }
}

impl Port {
    /// For a batch that left more in the port, with the queue whose wait is growing, if any, and the lowest slot that is sending.
    pub fn note_backlog(
        &self,
        outrun: Option<Queue>,
        sending_from: impl Fn() -> Option<u64>,
        now: Duration,
    ) {
        let Shutters { is_lone, are_in_use, each, .. } = &self.shutters;
        let may_narrow =
            *is_lone && self.guard.is_flooded() && self.sockets_have_backlog(Queue::Open);
        if outrun.is_none() && !may_narrow && !are_in_use.load(Relaxed) {
            return;
        }
        let Some(mut shutters) = each.try_lock() else { return };
        are_in_use.store(true, Relaxed);
        let queues = 1 + usize::from(self.has_ticketed_queue());
        for (queue, shutter) in Queue::BOTH.into_iter().zip(&mut shutters[..queues]) {
            if outrun == Some(queue) {
                shutter.outrun_until = now + OUTRUN_LASTS;
            }
            let backlog = Backlog {
                fullness: self.fullness(queue).unwrap_or(0.0),
                is_flooded: queue == Queue::Open && self.guard.is_flooded(),
                sending_from: is_lone.then(&sending_from).flatten(),
            };
            self.change(queue, shutter, |it| it.look(backlog, || self.drops_of(queue), now));
        }
    }

    /// When a node without peers last opened its queue after that was shut, since 1970.
    pub fn reopening(&self) -> Option<Duration> {
        Some(self.shutters.reopened_us.load(Relaxed))
            .filter(|&it| it > 0)
            .map(Duration::from_micros)
    }

    /// For a read that left nothing in a queue.
    pub(crate) fn note_emptied(&self, queue: Queue, now: Duration) {
        if self.shutters.are_in_use.load(Relaxed) {
            let mut shutters = self.shutters.each.lock();
            self.change(queue, &mut shutters[queue as usize], |it| it.note_emptied(now));
            self.shutters.are_in_use.store(shutters.iter().any(Shutter::is_in_use), Relaxed);
        }
    }

    /// Changes a queue's shutter, and has the kernel follow.
    fn change(&self, queue: Queue, shutter: &mut Shutter, change: impl FnOnce(&mut Shutter)) {
        let (was_shut, before) = (shutter.is_shut(), shutter.admitted.clone());
        change(shutter);
        if shutter.admitted != before {
            self.admit_only(queue, &shutter.admitted);
        }
        if was_shut && !shutter.is_shut() && shutter.is_lone {
            let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            self.shutters.reopened_us.store(unix.as_micros() as u64, Relaxed);
        }
    }

    /// A socket that is refused its classic filter stays as it was.
    pub(crate) fn admit_only(&self, queue: Queue, slots: &Slots) {
        if self.shutters.is_lone && self.cells.rings.is_some() {
            return self.rules.admit_only(slots);
        }
        for socket in self.places(queue).map(|at| &self.sockets[at]) {
            if *slots == ALL {
                sys::detach_filter(socket);
                _ = filter::attach(&self.cells, queue, socket);
            } else {
                _ = sys::attach_classic_filter(socket, &slot_filter(slots));
            }
        }
    }
}

#[cfg(test)]
mod tests;
