//! The jobs that wait, and the threads that take them.

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::{self, Thread};
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};

use crate::{Queue, USUAL_THREADS};

const QUEUES: usize = Queue::Upkeep as usize + 1;
/// Added to the threads' niceness: when cores are short, live traffic goes first.
const NICENESS: i32 = 5;

type Job = Box<dyn FnOnce() + Send>;

pub struct Pool(Mutex<State>);

struct State {
    threads: usize,
    /// The last to fall idle is woken first, so a light load stays on one warm thread.
    idle: Vec<Thread>,
    waiting: [VecDeque<Job>; QUEUES],
    running: [usize; QUEUES],
    /// The queue that was served last.
    turn: usize,
    delayed: Vec<(Instant, Queue, Job)>,
    /// When an idle thread will wake by itself.
    alarm: Option<Instant>,
}

impl Pool {
    pub const fn new() -> Self {
        Self(Mutex::new(State {
            threads: 0,
            idle: Vec::new(),
            waiting: [const { VecDeque::new() }; QUEUES],
            running: [0; QUEUES],
            turn: 0,
            delayed: Vec::new(),
            alarm: None,
        }))
    }

    pub fn reserve(&'static self, threads: usize) -> io::Result<()> {
        let mut state = self.0.lock();
        while state.threads < threads {
            let name = format!("kw-pool-{}", state.threads);
            thread::Builder::new().name(name).spawn(|| self.work())?;
            state.threads += 1;
        }
        Ok(())
    }

    pub fn most_running(&self) -> usize {
        self.0.lock().most_running()
    }

    pub fn push(&'static self, queue: Queue, due: Option<Instant>, job: Job) {
        let mut state = self.0.lock();
        if state.threads == 0 {
            let reserved = MutexGuard::unlocked(&mut state, || self.reserve(USUAL_THREADS));
            assert!(state.threads > 0, "can't start a thread: {reserved:?}");
        }
        match due {
            Some(due) => state.delayed.push((due, queue, job)),
            None => state.waiting[queue as usize].push_back(job),
        }
        state.wake_if_needed();
    }

    fn work(&self) {
        // On Linux this affects the calling thread alone.
        _ = rustix::process::nice(NICENESS);
        let (me, mut state) = (thread::current(), self.0.lock());
        loop {
            if let Some((queue, job)) = state.take() {
                state.running[queue] += 1;
                state.wake_if_needed();
                _ = MutexGuard::unlocked(&mut state, || catch_unwind(AssertUnwindSafe(job)));
                state.running[queue] -= 1;
                continue;
            }
            let alarm = state.missing_alarm();
            state.alarm = alarm.or(state.alarm);
            state.idle.push(me.clone());
            MutexGuard::unlocked(&mut state, || match alarm {
                Some(due) => thread::park_timeout(due.saturating_duration_since(Instant::now())),
                None => thread::park(),
            });
            state.idle.retain(|idle| idle.id() != me.id());
            state.alarm.take_if(|set| Some(*set) == alarm);
        }
    }
}

impl State {
    fn take(&mut self) -> Option<(usize, Job)> {
        let now = Instant::now();
        for (_, queue, job) in self.delayed.extract_if(.., |(due, ..)| *due <= now) {
            self.waiting[queue as usize].push_back(job);
        }
        self.turn = self.next_queue()?;
        Some((self.turn, self.waiting[self.turn].pop_front()?))
    }

    fn most_running(&self) -> usize {
        (self.threads * 3 / 4).max(1)
    }

    fn next_queue(&self) -> Option<usize> {
        let most_running = self.most_running();
        let mut in_turn = (1..=QUEUES).map(|step| (self.turn + step) % QUEUES);
        in_turn.find(|&queue| !self.waiting[queue].is_empty() && self.running[queue] < most_running)
    }

    /// When the next delayed job is due, unless a thread will wake by then.
    fn missing_alarm(&self) -> Option<Instant> {
        let first_due = self.delayed.iter().map(|&(due, ..)| due).min();
        first_due.filter(|&due| self.alarm.is_none_or(|alarm| due < alarm))
    }

    fn wake_if_needed(&mut self) {
        // A thread that is doing upkeep sets the alarm when it is done, which saves a wake-up a step.
        let needs_alarm =
            self.running[Queue::Upkeep as usize] == 0 && self.missing_alarm().is_some();
        if self.next_queue().is_some() || needs_alarm {
            self.idle.pop().inspect(|idle| idle.unpark());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};
    use std::time::Duration;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(10);

    fn pool_of(threads: usize) -> &'static Pool {
        let pool = Box::leak(Box::new(Pool::new()));
        let pool: &'static Pool = pool;
        pool.reserve(threads).unwrap();
        pool
    }

    #[test]
    fn jobs_that_hang_in_one_queue_leave_threads_to_the_others() {
        let (pool, gate) = (pool_of(4), Arc::new(Mutex::new(())));
        let _closed = gate.lock();
        for _ in 0..100 {
            let gate = gate.clone();
            pool.push(Queue::Peers, None, Box::new(move || drop(gate.lock())));
        }
        let (done, is_done) = mpsc::channel();
        let soon = Instant::now() + Duration::from_millis(50);
        pool.push(Queue::Upkeep, Some(soon), Box::new(move || _ = done.send(Instant::now())));
        assert!(is_done.recv_timeout(PATIENCE).unwrap() >= soon);
        assert_eq!(pool.0.lock().threads, 4);
    }

    #[test]
    fn on_one_thread_queues_take_turns() {
        let (pool, (ran, order)) = (pool_of(1), mpsc::channel());
        let (open, gate) = mpsc::channel::<()>();
        pool.push(Queue::Peers, None, Box::new(move || _ = gate.recv()));
        for queue in [Queue::Peers; 100].into_iter().chain([Queue::Subscribers]) {
            let ran = ran.clone();
            pool.push(queue, None, Box::new(move || _ = ran.send(queue)));
        }
        drop(open);
        assert!(matches!(order.recv_timeout(PATIENCE), Ok(Queue::Subscribers)));
    }
}
