//! Puts commits before the log's bulk transfers.
//!
//! A commit is a write and then a flush, and a disk that serves in order makes each wait for all that
//! is ahead of it. So bulk transfers begin between commits, and only so many bytes at a time.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

const MOST_BULK_BYTES: usize = 1 << 20;
/// A slow disk is always committing, and must still be read.
const LONGEST_WAIT_FOR_COMMIT: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Priority {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    is_committing: bool,
    bulk_bytes: usize,
}

impl Priority {
    pub fn commit<T>(&self, write: impl FnOnce() -> T) -> T {
        self.state.lock().is_committing = true;
        let outcome = write();
        self.state.lock().is_committing = false;
        self.changed.notify_all();
        outcome
    }

    pub fn bulk<T>(&self, bytes: usize, transfer: impl FnOnce() -> T) -> T {
        let bytes = bytes.min(MOST_BULK_BYTES);
        let must_wait = |state: &mut State| state.bulk_bytes + bytes > MOST_BULK_BYTES;
        let (mut state, until) = (self.state.lock(), Instant::now() + LONGEST_WAIT_FOR_COMMIT);
        self.changed.wait_while_until(&mut state, |it| it.is_committing || must_wait(it), until);
        self.changed.wait_while(&mut state, must_wait);
        state.bulk_bytes += bytes;
        drop(state);
        let outcome = transfer();
        self.state.lock().bulk_bytes -= bytes;
        self.changed.notify_all();
        outcome
    }
}
