//! Standard error for a node. Threads only queue their lines, and the main thread writes them when
//! there is room, so a reader that has stopped costs lines and nothing else.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use keelway_node::LOST_LOG_LINES;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::Errno;

use super::outlet::Outlet;

const MOST_QUEUED_BYTES: usize = 64 << 10;
/// A pipe that has any room takes this much without waiting.
const WRITE_BYTES: usize = 4096;

pub struct Stderr {
    queue: Mutex<Queue>,
    /// Readable once a line has been queued.
    queued: OwnedFd,
    /// Lost lines that a later line has told of.
    told_lost: Mutex<u64>,
    outlet: Outlet,
}

#[derive(Default)]
struct Queue {
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
}

impl Stderr {
    pub fn new() -> io::Result<Self> {
        let queued = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let outlet = Outlet::to(io::stderr().as_fd())?;
        Ok(Self { queue: Mutex::default(), queued, told_lost: Mutex::default(), outlet })
    }

    /// Writes what there is room for, and waits until there is more to do, `other` is readable, or
    /// `patience` has passed.
    pub fn write_or_wait(&self, other: Option<BorrowedFd>, patience: Duration) {
        let (out, has_lines) = (&self.outlet.out, self.has_lines());
        let mut watched = vec![match has_lines {
            true => PollFd::new(out, PollFlags::OUT),
            false => PollFd::new(&self.queued, PollFlags::IN),
        }];
        watched.extend(other.map(|other| PollFd::from_borrowed_fd(other, PollFlags::IN)));
        _ = poll(&mut watched, Timespec::try_from(patience).ok().as_ref());
        if has_lines && !watched[0].revents().is_empty() {
            self.write_line();
        }
        _ = rustix::io::read(&self.queued, &mut [0; 8]);
    }

    /// For the last lines of a process.
    pub fn drain(&self, patience: Duration) {
        let until = Instant::now() + patience;
        while self.has_lines()
            && let Some(left) = until.checked_duration_since(Instant::now())
        {
            self.write_or_wait(None, left);
        }
    }

    fn has_lines(&self) -> bool {
        !lock(&self.queue).lines.is_empty()
    }

    fn write_line(&self) {
        let Some(mut line) = lock(&self.queue).lines.pop_front() else { return };
        let (done, is_working) = match self.outlet.write(&line[..line.len().min(WRITE_BYTES)]) {
            Ok(written) => (written, true),
            Err(Errno::AGAIN | Errno::INTR) => (0, false),
            Err(_) => {
                LOST_LOG_LINES.fetch_add(1, Relaxed);
                (line.len(), false)
            }
        };
        let mut queue = lock(&self.queue);
        queue.bytes -= done;
        if done < line.len() {
            queue.lines.push_front(line.split_off(done));
        } else if is_working && queue.lines.is_empty() {
            drop(queue);
            let lost = LOST_LOG_LINES.load(Relaxed);
            let lines = lost - std::mem::replace(&mut *lock(&self.told_lost), lost);
            if lines > 0 {
                tracing::warn!(lines, "standard error was not read, so lines were lost");
            }
        }
    }
}

/// Each call is one whole line.
impl Write for &Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = lock(&self.queue);
        queue.bytes += line.len();
        queue.lines.push_back(line.to_vec());
        // The newest lines say why a node stopped. The first may be half written.
        while queue.bytes > MOST_QUEUED_BYTES
            && let Some(old) = queue.lines.remove(1)
        {
            queue.bytes -= old.len();
            LOST_LOG_LINES.fetch_add(1, Relaxed);
        }
        _ = rustix::io::write(&self.queued, &1u64.to_ne_bytes());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
