//! Puts commits before reading ahead.
//!
//! A commit is a write and then a flush, and a disk that serves in order makes each wait for all that
//! is ahead of it. So a long read begins only as a commit ends, or between commits, and only so many bytes
//! are read at a time.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

const MOST_BULK_BYTES: usize = 1 << 20;
/// The pool's threads bound such reads. If each also waited for a commit, scattered sets would crawl.
const SHORT_READ_BYTES: usize = 128 << 10;
/// One stall does not make a disk slow.
const LONGEST_COUNTED_READ: Duration = Duration::from_millis(3);
/// A slow disk must still be read.
const LONGEST_WAIT_FOR_COMMIT: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Priority {
    state: Mutex<State>,
    committed: Condvar,
    has_room: Condvar,
    /// A moving average.
    short_read: Mutex<Duration>,
}

#[derive(Default)]
struct State {
    commits_begun: u64,
    commits_ended: u64,
    bulk_bytes: usize,
}

impl Priority {
    pub fn note_read(&self, bytes: usize, time: Duration) {
        if bytes <= SHORT_READ_BYTES {
            let mut average = self.short_read.lock();
            *average = (*average * 15 + time.min(LONGEST_COUNTED_READ)) / 16;
        }
    }

    pub fn short_read_time(&self) -> Duration {
        *self.short_read.lock()
    }

    pub fn commit<T>(&self, write: impl FnOnce() -> T) -> T {
        self.state.lock().commits_begun += 1;
        let outcome = write();
        self.state.lock().commits_ended += 1;
        self.committed.notify_all();
        outcome
    }

    pub fn bulk<T>(&self, bytes: usize, transfer: impl FnOnce() -> T) -> T {
        if bytes <= SHORT_READ_BYTES {
            return transfer();
        }
        let (bytes, mut state) = (bytes.min(MOST_BULK_BYTES), self.state.lock());
        self.has_room.wait_while(&mut state, |state| state.bulk_bytes + bytes > MOST_BULK_BYTES);
        state.bulk_bytes += bytes;
        let (is_committing, ended) =
            (state.commits_begun > state.commits_ended, state.commits_ended);
        let is_same_commit = |state: &mut State| is_committing && state.commits_ended == ended;
        self.committed.wait_while_for(&mut state, is_same_commit, LONGEST_WAIT_FOR_COMMIT);
        drop(state);
        let outcome = transfer();
        self.state.lock().bulk_bytes -= bytes;
        self.has_room.notify_all();
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::time::Instant;

    use super::*;

    #[test]
    fn reads_are_few_at_a_time_and_wait_for_a_commit_but_not_for_one_that_hangs() {
        let (priority, reading) = (Priority::default(), AtomicUsize::new(0));
        let read = || {
            let asked = Instant::now();
            priority.bulk(MOST_BULK_BYTES / 2, || {
                assert!(
                    asked.elapsed() >= LONGEST_WAIT_FOR_COMMIT && reading.fetch_add(1, SeqCst) < 2
                );
                std::thread::sleep(LONGEST_WAIT_FOR_COMMIT);
                reading.fetch_sub(1, SeqCst);
            })
        };
        priority.commit(|| std::thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(read))));
    }
}
