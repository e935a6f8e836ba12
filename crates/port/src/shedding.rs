//! Has the kernel drop packets in long runs, or by slot, while the node is past its CPU.
//!
//! The kernel opens a full socket once a quarter of it has been read. A node that stays short of CPU would
//! thus lose a part of every block, and finish none. So a queue that overflows again and again is *shut* until it has been read.
//!
//! A flood shuts no queue, since a forger's pulses would keep honest packets out for longer than they last. When one fills
//! the sockets of a node without peers, its queue is *narrowed*: it drops the *settled* slots, from which the node expects no block.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use keelway_ring::MOST_REFUSED_RUNS;
use keelway_types::SlotSet;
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

pub struct LoadShedder {
    is_lone: bool,
    /// Whether either has anything to decide. Other batches take no lock.
    are_in_use: AtomicBool,
    /// When a lone queue last opened again, in microseconds since 1970.
    reopened_us: AtomicU64,
    each: Mutex<[QueueShedder; 2]>,
    /// See [`Port::note_settled`].
    settled: Mutex<SlotSet>,
}

impl LoadShedder {
    /// For a node that `is_lone`, or has peers.
    pub fn new(is_lone: bool) -> Self {
        let (are_in_use, reopened_us, settled) = Default::default();
        let each = Mutex::new([is_lone, false].map(QueueShedder::new));
        Self { is_lone, are_in_use, reopened_us, each, settled }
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
struct QueueShedder {
    is_lone: bool,
    state: State,
    /// The slots that the kernel should drop.
    refused: SlotSet,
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
    settled: SlotSet,
}

impl QueueShedder {
    fn new(is_lone: bool) -> Self {
        let (outrun_until, last_look, overload) = Default::default();
        Self {
            is_lone,
            state: State::Open,
            refused: SlotSet::default(),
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
        let Backlog { fullness, is_flooded, settled } = backlog;
        let drop_rate = self.drop_rate(drops, now);
        self.least_fullness = self.least_fullness.min(fullness);
        let overflows = drop_rate > Some(0.0) && fullness > FULL;
        let is_filling = overflows || fullness > self.least_fullness + FILLING;
        let is_relieved =
            drop_rate.is_some_and(|it| it < CALM_PER_S) || (!self.is_lone && fullness <= EMPTIED);
        match (self.state, Some(settled).filter(|_| is_flooded && self.is_lone)) {
            (State::Shut, _) if is_flooded || is_relieved => self.open(),
            (State::Narrow { .. }, None) => self.open(),
            (State::Narrow { .. }, Some(settled)) => self.refused = settled,
            (State::Open, Some(settled)) if is_filling => {
                (self.state, self.refused) = (State::Narrow { since: now }, settled);
            }
            (State::Open, _) if overflows && !is_flooded && now < self.outrun_until => {
                if self.note_overflow(now) > LONGEST_BURST {
                    self.state = State::Shut;
                    self.refused.insert_slots(0..=u64::MAX);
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
        (self.state, self.refused) = (State::Open, SlotSet::default());
    }
}

impl Port {
    /// Says from which slots the node expects no block. A narrow queue drops their longest runs.
    pub fn note_settled(&self, slots: &SlotSet) {
        let mut runs = Vec::from_iter(slots.runs());
        runs.sort_by_key(|it| Reverse(it.end() - it.start()));
        let mut longest = SlotSet::default();
        runs.into_iter().take(MOST_REFUSED_RUNS).for_each(|it| longest.insert_slots(it));
        *self.load_shedder.settled.lock() = longest;
    }

    /// For a batch that left more in the port, with the queue whose wait is growing, if any.
    pub fn note_backlog(&self, outrun: Option<Queue>, now: Duration) {
        let LoadShedder { is_lone, are_in_use, each, settled, .. } = &self.load_shedder;
        let may_narrow =
            *is_lone && self.guard.is_flooded() && self.sockets_have_backlog(Queue::Open);
        if outrun.is_none() && !may_narrow && !are_in_use.load(Relaxed) {
            return;
        }
        let Some(mut load_shedder) = each.try_lock() else { return };
        are_in_use.store(true, Relaxed);
        let queues = 1 + usize::from(self.has_ticketed_queue());
        for (queue, shedder) in Queue::BOTH.into_iter().zip(&mut load_shedder[..queues]) {
            if outrun == Some(queue) {
                shedder.outrun_until = now + OUTRUN_LASTS;
            }
            let backlog = Backlog {
                fullness: self.fullness(queue).unwrap_or(0.0),
                is_flooded: queue == Queue::Open && self.guard.is_flooded(),
                settled: settled.lock().clone(),
            };
            self.change(queue, shedder, |it| it.look(backlog, || self.drops_of(queue), now));
        }
    }

    /// When a node without peers last opened its queue after that was shut, since 1970.
    pub fn reopening(&self) -> Option<Duration> {
        Some(self.load_shedder.reopened_us.load(Relaxed))
            .filter(|&it| it > 0)
            .map(Duration::from_micros)
    }

    /// For a read that left nothing in a queue.
    pub(crate) fn note_emptied(&self, queue: Queue, now: Duration) {
        if self.load_shedder.are_in_use.load(Relaxed) {
            let mut load_shedder = self.load_shedder.each.lock();
            self.change(queue, &mut load_shedder[queue as usize], |it| it.note_emptied(now));
            self.load_shedder
                .are_in_use
                .store(load_shedder.iter().any(QueueShedder::is_in_use), Relaxed);
        }
    }

    /// Changes a queue's shedder, and has the kernel follow.
    fn change(
        &self,
        queue: Queue,
        shedder: &mut QueueShedder,
        change: impl FnOnce(&mut QueueShedder),
    ) {
        let (was_shut, before) = (shedder.is_shut(), shedder.refused.clone());
        change(shedder);
        if shedder.refused != before {
            self.refuse(queue, &shedder.refused);
        }
        if was_shut && !shedder.is_shut() && shedder.is_lone {
            let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            self.load_shedder.reopened_us.store(unix.as_micros() as u64, Relaxed);
        }
    }

    /// A socket that is refused its classic filter stays as it was.
    fn refuse(&self, queue: Queue, slots: &SlotSet) {
        if self.load_shedder.is_lone && self.cells.rings.is_some() {
            return self.rules.refuse(slots);
        }
        for socket in self.places(queue).map(|at| &self.sockets[at]) {
            if slots.is_empty() {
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
