//! An operating system in memory, on which unchanged nodes run in virtual time.
//!
//! This program defines libc's calls for threads, time, randomness and sockets, and the linker prefers those
//! to the real ones. Threads are real, but only one runs at a time, and the seed picks which. When all
//! of them wait, the clock jumps to the next timer. No packet leaves the process.

mod calls;
mod descriptors;
mod network;
mod scheduler;
mod tcp;
mod udp;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::Ipv4Addr;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use keelway_testnet::traffic::Seed;
use rand_chacha::ChaCha8Rng;

pub use self::calls::fix_addresses_of_children;
use self::descriptors::{Descriptors, ObjectId};
use self::network::Network;
pub use self::network::{Link, first_address};
use self::scheduler::{Cause, Thread, ThreadId};

/// The true Unix time at which a run begins.
pub const BOOT_UNIX: Duration = Duration::from_secs(1_800_000_000);

/// An error number, as libc has them.
type Errno = i32;

/// It is locked only by the thread whose turn it is, so nobody waits for it.
static KERNEL: Mutex<Option<Kernel>> = Mutex::new(None);

struct Kernel {
    now: Duration,
    /// For scheduling and the network.
    rng: ChaCha8Rng,
    /// For `getrandom`.
    entropy: ChaCha8Rng,
    /// Of each turn and each packet so far.
    trace: DefaultHasher,
    turns: u64,
    processes: Vec<ProcessState>,
    threads: Vec<Thread>,
    runnable: Vec<ThreadId>,
    waiting: BTreeSet<(Cause, ThreadId)>,
    timers: BTreeMap<TimerId, Timer>,
    timers_set: u64,
    descriptors: Descriptors,
    network: Network,
    /// By how many milliseconds each machine's wall clock is fast.
    clock_errors: BTreeMap<usize, i64>,
}

/// When a timer is due, and how many were set before it.
type TimerId = (Duration, u64);

enum Timer {
    Wake(ThreadId),
    Datagram(udp::Datagram),
    /// The stream's first unsent segment may arrive now.
    Segment(ObjectId),
    Reset(ObjectId),
}

struct ProcessState {
    machine: usize,
    pool: &'static keelway_pool::Scope,
    is_paused: bool,
    is_dead: bool,
    /// Real files that it has locked, and its real Unix sockets.
    real_descriptors: BTreeSet<i32>,
}

impl Kernel {
    fn set_timer(&mut self, due: Duration, timer: Timer) -> TimerId {
        self.timers_set += 1;
        self.timers.insert((due, self.timers_set), timer);
        (due, self.timers_set)
    }

    fn record(&mut self, what: impl Hash) {
        (self.now, what).hash(&mut self.trace);
    }

    fn wall_clock(&self, machine: usize) -> Duration {
        let error_ms = self.clock_errors.get(&machine).copied().unwrap_or(0);
        let (time, error) = (BOOT_UNIX + self.now, Duration::from_millis(error_ms.unsigned_abs()));
        if error_ms < 0 { time - error } else { time + error }
    }

    fn add_process(&mut self, machine: usize) -> Process {
        self.processes.push(ProcessState {
            machine,
            pool: keelway_pool::Scope::separate(),
            is_paused: false,
            is_dead: false,
            real_descriptors: BTreeSet::new(),
        });
        Process(self.processes.len() - 1)
    }

    fn own_process(&self) -> Process {
        self.threads[scheduler::me()].process
    }

    fn own_machine(&self) -> usize {
        self.processes[self.own_process().0].machine
    }
}

fn with<T>(work: impl FnOnce(&mut Kernel) -> T) -> T {
    let mut kernel: MutexGuard<_> = KERNEL.try_lock().expect("only one thread runs");
    work(kernel.as_mut().expect("it has booted"))
}

/// Puts the calling thread, and all that it starts, under the simulation for good, as a process of `machine`.
pub fn boot(seed: Seed, machine: usize) {
    calls::check_linking();
    scheduler::keep_to_one_core();
    let mut kernel = Kernel {
        now: Duration::ZERO,
        rng: seed.rng("kernel", 0),
        entropy: seed.rng("entropy", 0),
        trace: DefaultHasher::new(),
        turns: 0,
        processes: Vec::new(),
        threads: Vec::new(),
        runnable: Vec::new(),
        waiting: BTreeSet::new(),
        timers: BTreeMap::new(),
        timers_set: 0,
        descriptors: Descriptors::default(),
        network: Network::default(),
        clock_errors: BTreeMap::new(),
    };
    let process = kernel.add_process(machine);
    kernel.threads.push(Thread::new(process));
    *KERNEL.lock().expect("nobody else has locked it") = Some(kernel);
    scheduler::become_thread(0);
}

/// The true time since the boot.
pub fn now() -> Duration {
    with(|kernel| kernel.now)
}

/// The machine on which the calling thread runs.
pub fn machine() -> usize {
    with(|kernel| kernel.own_machine())
}

/// How often a thread has got its turn, and a hash of those turns and of all packets.
pub fn trace() -> (u64, u64) {
    with(|kernel| (kernel.turns, kernel.trace.finish()))
}

/// Makes a machine's wall clock fast by so much, or slow if that is negative.
pub fn set_clock_error(machine: usize, error_ms: i64) {
    with(|kernel| kernel.clock_errors.insert(machine, error_ms));
}

/// Where a machine is now.
pub fn address_of(machine: usize) -> Ipv4Addr {
    with(|kernel| kernel.network.address_of(machine))
}

/// Gives a machine a new address. The old one falls silent.
pub fn move_machine(machine: usize) {
    with(|kernel| *kernel.network.moves.entry(machine).or_default() += 1);
}

/// Changes the way from one machine to another, but not the way back.
pub fn change_link(from: usize, to: usize, change: impl FnOnce(&mut Link)) {
    with(|kernel| change(kernel.network.link(from, to)));
}

/// Some threads and their sockets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process(usize);

impl Process {
    /// Turns the machine on, and runs `main` there.
    pub fn spawn(machine: usize, main: impl FnOnce() + Send + 'static) -> Self {
        // A new thread belongs to the process of the one that starts it.
        let swap = |process| {
            with(|kernel| std::mem::replace(&mut kernel.threads[scheduler::me()].process, process))
        };
        let process = with(|kernel| {
            kernel.network.unpowered.remove(&machine);
            kernel.add_process(machine)
        });
        let own = swap(process);
        std::thread::spawn(main);
        swap(own);
        process
    }

    /// Stops or continues its threads. Its sockets go on taking packets.
    pub fn pause(self, is_paused: bool) {
        with(|kernel| kernel.processes[self.0].is_paused = is_paused);
    }

    /// None of its threads runs again, and its sockets close. Its memory is not freed.
    pub fn kill(self) {
        with(|kernel| {
            kernel.processes[self.0].is_dead = true;
            kernel.close_all(self);
            let real = std::mem::take(&mut kernel.processes[self.0].real_descriptors);
            real.into_iter().for_each(calls::release);
        });
    }

    /// Like [`Self::kill`], but its peers are told nothing, and the machine is silent until its next process.
    pub fn cut_power(self) {
        self.kill();
        with(|kernel| {
            let machine = kernel.processes[self.0].machine;
            kernel.network.unpowered.insert(machine);
            kernel.forget_streams(machine);
        });
    }
}
