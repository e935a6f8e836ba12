//! Lets one thread run at a time. It runs until it waits, and then hands the turn to the next.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use rand::Rng;
use rustix::thread::{CpuSet, futex, sched_getcpu, sched_setaffinity};

use super::descriptors::ObjectId;
use super::{Kernel, Process, Timer, TimerId, with};

/// Work takes no time, except that reading the clock takes this long. So a loop that waits for a time ends.
const CLOCK_READ: Duration = Duration::from_nanos(100);
/// A thread that reads the clock so often without waiting lets the others run.
const READS_PER_TURN: u32 = 2000;

pub type ThreadId = usize;

thread_local!(static ME: Cell<Option<ThreadId>> = const { Cell::new(None) });

/// What a thread can wait for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    Futex(usize),
    Change(ObjectId),
    Exit(ThreadId),
}

pub struct Thread {
    pub process: Process,
    pub handle: libc::pthread_t,
    pub has_ended: bool,
    /// A real futex, which is 1 when the thread's turn has come.
    pub gate: &'static AtomicU32,
    causes: Vec<Cause>,
    timer: Option<TimerId>,
    has_timed_out: bool,
    clock_reads: u32,
}

impl Thread {
    pub fn new(process: Process) -> Self {
        Self {
            process,
            handle: 0,
            has_ended: false,
            gate: Box::leak(Box::default()),
            causes: Vec::new(),
            timer: None,
            has_timed_out: false,
            clock_reads: 0,
        }
    }
}

pub fn is_simulated() -> bool {
    ME.get().is_some()
}

pub fn me() -> ThreadId {
    ME.get().expect("the thread is simulated")
}

pub fn become_thread(thread: ThreadId) {
    ME.set(Some(thread));
    with(|kernel| kernel.processes[kernel.own_process().0].pool).enter();
}

/// Handing the turn to a thread on another core takes many times as long. It also makes every machine look alike to a node.
pub fn keep_to_one_core() {
    let mut cores = CpuSet::new();
    cores.set(sched_getcpu());
    sched_setaffinity(None, &cores).expect("a thread may stay where it is");
}

pub fn wait_for_turn(gate: &AtomicU32) {
    while gate.swap(0, Ordering::Acquire) == 0 {
        _ = futex::wait(gate, futex::Flags::PRIVATE, 0, None);
    }
}

/// Waits for any of the causes, and returns false if the deadline came first.
pub fn wait(causes: &[Cause], deadline: Option<Duration>) -> bool {
    let me = me();
    let (own_gate, next_gate) = with(|kernel| {
        kernel.waiting.extend(causes.iter().map(|&cause| (cause, me)));
        kernel.threads[me].causes.extend(causes);
        kernel.threads[me].timer = deadline.map(|due| kernel.set_timer(due, Timer::Wake(me)));
        let next = kernel.next_thread();
        (kernel.threads[me].gate, (next != me).then(|| kernel.threads[next].gate))
    });
    if let Some(next_gate) = next_gate {
        next_gate.store(1, Ordering::Release);
        _ = futex::wake(next_gate, futex::Flags::PRIVATE, 1);
        wait_for_turn(own_gate);
    }
    with(|kernel| !kernel.threads[me].has_timed_out)
}

pub fn sleep(time: Duration) {
    wait(&[], Some(super::now() + time));
}

/// The real thread stays, since its end would run beside the next thread.
pub fn exit() {
    with(|kernel| {
        kernel.threads[me()].has_ended = true;
        kernel.wake(Cause::Exit(me()), usize::MAX);
    });
    wait(&[], None);
}

pub fn read_clock(is_wall_clock: bool) -> Duration {
    let has_run_long = with(|kernel| {
        kernel.now += CLOCK_READ;
        kernel.threads[me()].clock_reads += 1;
        kernel.threads[me()].clock_reads > READS_PER_TURN
    });
    if has_run_long {
        sleep(Duration::ZERO);
    }
    with(|it| if is_wall_clock { it.wall_clock(it.own_machine()) } else { it.now })
}

impl Kernel {
    /// Wakes at most so many of the threads that wait for `cause`, and says how many.
    pub(super) fn wake(&mut self, cause: Cause, most: usize) -> usize {
        let mut woken = 0;
        while woken < most
            && let Some(&(_, thread)) = self.waiting.range((cause, 0)..=(cause, usize::MAX)).next()
        {
            self.end_wait(thread, false);
            woken += usize::from(!self.processes[self.threads[thread].process.0].is_dead);
        }
        woken
    }

    fn end_wait(&mut self, id: ThreadId, has_timed_out: bool) {
        let thread = &mut self.threads[id];
        thread.causes.drain(..).for_each(|cause| _ = self.waiting.remove(&(cause, id)));
        thread.timer.take().and_then(|timer| self.timers.remove(&timer));
        thread.has_timed_out = has_timed_out;
        if !self.processes[thread.process.0].is_dead {
            self.runnable.push(id);
        }
    }

    fn next_thread(&mut self) -> ThreadId {
        loop {
            while let Some(timer) = self.timers.first_entry().filter(|it| it.key().0 <= self.now) {
                match timer.remove() {
                    Timer::Wake(thread) => self.end_wait(thread, true),
                    Timer::Datagram(datagram) => self.deliver_datagram(datagram),
                    Timer::Segment(stream) => self.deliver_segment(stream),
                    Timer::Reset(stream) => self.reset(stream),
                }
            }
            let may_run = |&place: &usize| {
                let process = &self.processes[self.threads[self.runnable[place]].process.0];
                !process.is_paused && !process.is_dead
            };
            let mut places = (0..self.runnable.len()).filter(may_run);
            if let count @ 1.. = places.clone().count() {
                let place = places.nth(self.rng.random_range(0..count)).expect("it was counted");
                let thread = self.runnable.swap_remove(place);
                self.threads[thread].clock_reads = 0;
                self.turns += 1;
                self.record(thread);
                return thread;
            }
            self.now = self.timers.first_key_value().expect("all threads wait for ever").0.0;
        }
    }
}
