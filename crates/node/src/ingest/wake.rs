//! How the workers and the ledger's thread are woken, and how async callers hand them work.

use std::io;
use std::os::fd::AsFd;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::Thread;
use std::time::{Duration, Instant};

use keelway_port::Port;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::{self, EfdFlags};
use parking_lot::Mutex;
use tokio::sync::mpsc;

/// Wakes a thread that sleeps in [`std::thread::park`].
#[derive(Default)]
pub struct Unparker {
    thread: OnceLock<Thread>,
    is_called: AtomicBool,
}

impl Unparker {
    /// Names the calling thread as the one. It must look for work before it first parks.
    pub fn register(&self) {
        self.thread.get_or_init(std::thread::current);
    }

    pub fn unpark(&self) {
        self.is_called.store(true, SeqCst);
        self.thread.get().inspect(|thread| thread.unpark());
    }

    /// Like parking, for a thread that has a core to itself. It yields, since the kernel may queue
    /// a disk's work on that core.
    pub fn spin(&self, timeout: Duration) {
        let since = Instant::now();
        while !self.is_called.load(SeqCst) && since.elapsed() < timeout {
            std::thread::yield_now();
        }
        self.is_called.store(false, SeqCst);
    }
}

/// Wakes a thread that also waits for sockets. It calls through libc, which the simulator replaces.
pub struct EventFd(eventfd::EventFd);

impl EventFd {
    pub fn new() -> io::Result<Self> {
        Ok(Self(eventfd::EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?))
    }

    /// Ends the current wait, or else the next.
    pub fn notify(&self) {
        // It fails only if the counter overflows, and then the wait ends anyway.
        let _ = self.0.write(1);
    }

    /// Sleeps until a notification or the timeout.
    pub fn wait(&self, timeout: Duration) {
        let mut sources = [PollFd::new(self.0.as_fd(), PollFlags::POLLIN)];
        // An interrupted wait is only an early step.
        if ppoll(&mut sources, Some(timeout.into()), None) == Ok(1) {
            let _ = self.0.read();
        }
    }

    /// The same, but a packet at the port ends it too.
    pub fn wait_with(&self, port: &Port, timeout: Option<Duration>, now: Duration) {
        if port.wait(self.0.as_fd(), timeout, now) {
            let _ = self.0.read();
        }
    }
}

/// Both ends of a bounded channel from async callers to one of the node's threads.
pub struct Channel<T> {
    pub sender: mpsc::Sender<T>,
    receiver: Mutex<mpsc::Receiver<T>>,
}

impl<T> Channel<T> {
    pub fn new(capacity: usize) -> Self {
        let (sender, receiver) = mpsc::channel(capacity);
        Self { sender, receiver: Mutex::new(receiver) }
    }

    pub fn try_recv(&self) -> Option<T> {
        self.receiver.lock().try_recv().ok()
    }

    /// Drops what waits and refuses more, so that no caller waits for a thread that has ended.
    pub fn close(&self) {
        *self.receiver.lock() = mpsc::channel(1).1;
    }
}
