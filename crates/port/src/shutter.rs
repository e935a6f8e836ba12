//! Has the kernel drop some slots whole while the node is past its CPU, so that it can finish the others.
//!
//! The kernel opens a full socket once a quarter of it has been read. A node that stays short of CPU would
//! thus lose a part of every block, and finish none. So a queue that overflows again and again is *shut* until it has been read.
//!
//! A node without peers can't repair a slot, so its queue goes by the slots that are sending:
//!
//! - After an overload, it shuts long before it would overflow again, and still lets those slots in. Not so in a flood.
//! - When a flood fills the sockets, it is first *narrowed*: it drops only the slots before those.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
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
/// Sockets overflow only above the first of these parts. A queue that lets nothing in opens at the second.
const FULL: f32 = 0.5;
const EMPTIED: f32 = 0.125;
/// A narrow queue always has drops, so only this shows its overflow. The kernel frees a socket by quarters.
const BRIM_FULL: f32 = 0.75;
/// A shut one also opens if fewer packets come, which is under a tenth of full load.
const CALM_PER_S: f32 = 20_000.0;

/// A shut queue lets the sending slots in for this long. One that never ends would otherwise keep it shut.
const SPARED_FOR: Duration = Duration::from_millis(600);
/// For so long after it has opened, it shuts again at this part of its ring and sockets. The rest is for the slots that it lets in.
const SHUTS_EARLY_FOR: Duration = Duration::from_secs(1);
const EARLY: f32 = 0.2;
/// A flood narrows a queue once it has filled this much more of the sockets. After a pause they only get emptier.
const FILLING: f32 = 0.125;
/// It stays narrow for at least this long, since a change of filter takes a system call for each socket. One that
/// overflows for as long is shut.
const NARROW_FOR: Duration = Duration::from_millis(100);
/// What a packet takes of a socket's buffer.
const SOCKET_BYTES_PER_PACKET: usize = 2304;

type Slots = RangeInclusive<u64>;
const ALL: Slots = 0..=u64::MAX;
const NONE: Slots = Slots::new(1, 0);

pub struct Shutters {
    is_lone: bool,
    /// Whether either has anything to decide. Other batches take no lock.
    are_in_use: AtomicBool,
    /// When a lone queue last opened again, in microseconds since 1970, and the first slot that it had dropped.
    reopened_us: AtomicU64,
    first_lost: AtomicU64,
    each: Mutex<[Shutter; 2]>,
}

impl Shutters {
    /// For a node that `is_lone`, or has peers.
    pub fn new(is_lone: bool) -> Self {
        let (are_in_use, reopened_us, first_lost) = Default::default();
        let each = Mutex::new([is_lone, false].map(Shutter::new));
        Self { is_lone, are_in_use, reopened_us, first_lost, each }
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
    Shut { since: Duration },
}

/// For one queue. Times are monotonic.
struct Shutter {
    is_lone: bool,
    state: State,
    /// What the kernel should let in.
    admitted: Slots,
    outrun_until: Duration,
    shuts_early_until: Duration,
    /// The last count of the kernel's drops in this backlog, with its time.
    last_look: Option<(Duration, u64)>,
    /// The emptiest that the sockets have been in it.
    least_fullness: f32,
    /// The first and the last overflow of the latest overload.
    overload: Option<(Duration, Duration)>,
}

/// A queue's backlog, and what has brought it.
#[derive(Clone)]
struct Backlog {
    /// The part of the sockets that it fills, and of those and the ring together.
    fullness: f32,
    with_ring: f32,
    is_flooded: bool,
    sending: Option<Slots>,
}

impl Shutter {
    fn new(is_lone: bool) -> Self {
        let (outrun_until, shuts_early_until, last_look, overload) = Default::default();
        Self {
            is_lone,
            state: State::Open,
            admitted: ALL,
            outrun_until,
            shuts_early_until,
            last_look,
            least_fullness: 1.0,
            overload,
        }
    }

    fn is_shut(&self) -> bool {
        matches!(self.state, State::Shut { .. })
    }

    fn is_in_use(&self, now: Duration) -> bool {
        self.state != State::Open || self.last_look.is_some() || now < self.shuts_early_until
    }

    /// The drops a second since the last look, if another is due.
    fn drop_rate(&mut self, drops: impl FnOnce() -> u64, now: Duration) -> Option<f32> {
        self.last_look.is_none_or(|(at, _)| now >= at + LOOK_EVERY).then_some(())?;
        let drops = drops();
        let (since, before) = self.last_look.replace((now, drops))?;
        Some((drops - before) as f32 / (now - since).as_secs_f32())
    }

    fn look(&mut self, backlog: Backlog, drops: impl FnOnce() -> u64, now: Duration) {
        let Backlog { fullness, with_ring, is_flooded, sending } = backlog;
        let drop_rate = self.drop_rate(drops, now);
        self.least_fullness = self.least_fullness.min(fullness);
        if let State::Shut { since } = self.state {
            let is_calm = drop_rate.is_some_and(|it| it < CALM_PER_S);
            if self.admitted.is_empty() && (is_calm || (!self.is_lone && fullness <= EMPTIED)) {
                self.shuts_early_until = now;
                self.open();
            } else if now >= since + SPARED_FOR && drop_rate.is_some() {
                self.admitted = NONE;
            }
            return;
        }
        let full = if self.state == State::Open { FULL } else { BRIM_FULL };
        let overflows = drop_rate > Some(0.0) && fullness > full;
        // In a flood the ring is read first, and so its wait does not grow.
        let is_outrun = now < self.outrun_until || self.state != State::Open;
        let burst = if self.state == State::Open { LONGEST_BURST } else { NARROW_FOR };
        let is_overloaded = overflows && is_outrun && self.note_overflow(now) > burst;
        let was_overloaded = now < self.shuts_early_until;
        // A forger's pulses would keep a member's honest strangers out for longer than they last.
        if is_overloaded && (self.is_lone || !is_flooded) {
            // The overflow has spoiled the slots that are sending.
            (self.state, self.admitted) = (State::Shut { since: now }, NONE);
        } else if was_overloaded && with_ring > EARLY && !is_flooded {
            // Each such shut renews the overload, so a forger's small pulses could keep it up for ever.
            (self.state, self.admitted) = (State::Shut { since: now }, sending.unwrap_or(NONE));
        } else if let Some(sending) = sending.filter(|_| is_flooded) {
            let is_filling =
                overflows || was_overloaded || fullness > self.least_fullness + FILLING;
            if self.state == State::Open && is_filling {
                self.state = State::Narrow { since: now };
            }
            if self.state != State::Open {
                self.admitted = *sending.start()..=u64::MAX;
            }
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
        match self.state {
            State::Narrow { since } if now < self.shuts_early_until.max(since + NARROW_FOR) => {
                return;
            }
            State::Shut { .. } if self.is_lone => self.shuts_early_until = now + SHUTS_EARLY_FOR,
            _ => {}
        }
        self.open();
    }

    fn open(&mut self) {
        (self.state, self.admitted) = (State::Open, ALL);
    }
}

impl Port {
    /// For a batch that left more in the port, with the queue whose wait is growing, if any, and the slots that are `sending`.
    pub fn note_backlog(
        &self,
        outrun: Option<Queue>,
        sending: impl Fn() -> Option<RangeInclusive<u64>>,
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
            let backlog = self.measure_backlog(queue, is_lone.then(&sending).flatten());
            self.change(queue, shutter, |it| it.look(backlog, || self.drops_of(queue), now));
        }
    }

    fn measure_backlog(&self, queue: Queue, sending: Option<Slots>) -> Backlog {
        let fullness = self.fullness(queue).unwrap_or(0.0);
        let in_sockets =
            self.sockets_per_queue * self.buffer_bytes as usize / SOCKET_BYTES_PER_PACKET;
        let (unread, in_ring) =
            self.cells.rings.as_ref().map_or((0, 0), |it| (it.backlog(queue), it.capacity()));
        let with_ring =
            (unread as f32 + fullness * in_sockets as f32) / (in_ring + in_sockets) as f32;
        let is_flooded = queue == Queue::Open && self.guard.is_flooded();
        Backlog { fullness, with_ring, is_flooded, sending }
    }

    /// When a node without peers last opened its queue after that was shut, since 1970, and the first slot that it had dropped.
    pub fn reopening(&self) -> Option<(Duration, u64)> {
        let unix_us = Some(self.shutters.reopened_us.load(SeqCst)).filter(|&it| it > 0)?;
        Some((Duration::from_micros(unix_us), self.shutters.first_lost.load(SeqCst)))
    }

    /// For a read that left nothing in a queue.
    pub(crate) fn note_emptied(&self, queue: Queue, now: Duration) {
        if self.shutters.are_in_use.load(Relaxed) {
            let mut shutters = self.shutters.each.lock();
            self.change(queue, &mut shutters[queue as usize], |it| it.note_emptied(now));
            self.shutters.are_in_use.store(shutters.iter().any(|it| it.is_in_use(now)), Relaxed);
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
            self.shutters.first_lost.store(before.end().saturating_add(1), SeqCst);
            self.shutters.reopened_us.store(unix.as_micros() as u64, SeqCst);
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
