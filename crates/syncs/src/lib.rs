//! Slows or holds the syncs of another program, as a slow or hung disk would. It needs no root.
//!
//! A seccomp filter stops each `fsync`, each `fdatasync`, and each `pwritev2` that asks for a sync, until
//! a thread here lets it go on. See seccomp_unotify(2). A sync that is asked for in another way, such as
//! by `O_DSYNC` or by asynchronous I/O, is not seen. Nothing here is shared with the node.

mod filter;

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use filter::Listener;

/// How soon a release, or the end of the program, is noticed.
const LONGEST_WAIT: Duration = Duration::from_millis(5);

/// The syncs of one program. Once this is dropped, they all fail.
pub struct Syncs(Arc<Shared>);

#[derive(Default)]
struct Shared {
    is_held: AtomicBool,
    waiting: AtomicUsize,
}

impl Syncs {
    /// Calls `start` on a thread that lasts as long as the result does. Each sync of a process that it
    /// starts first waits for a flush of `flush_time`.
    pub fn of<T: Send + 'static>(
        flush_time: Duration,
        start: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<(Self, T)> {
        let (syncs, (result, started)) = (Self(Arc::default()), mpsc::channel());
        let shared = Arc::downgrade(&syncs.0);
        std::thread::Builder::new().name("syncs".into()).spawn(
            move || match Listener::install().and_then(|listener| Ok((listener, start()?))) {
                Ok((listener, program)) => {
                    let _ = result.send(Ok(program));
                    serve(&listener, flush_time, &shared);
                }
                Err(error) => _ = result.send(Err(error)),
            },
        )?;
        Ok((syncs, started.recv().map_err(io::Error::other)??))
    }

    /// While they are held, no new sync begins. A synced write that is held has written nothing.
    pub fn hold(&self, is_held: bool) {
        self.0.is_held.store(is_held, SeqCst);
    }

    /// How many syncs are waiting.
    pub fn waiting(&self) -> usize {
        self.0.waiting.load(SeqCst)
    }
}

/// A disk does one flush at a time, and the next covers all who asked before it began.
struct Flushes {
    each: Duration,
    last: Range<Instant>,
}

impl Flushes {
    /// When a flush that is asked for `now` ends.
    fn ask(&mut self, now: Instant) -> Instant {
        if now >= self.last.start {
            let start = now.max(self.last.end);
            self.last = start..start + self.each;
        }
        self.last.end
    }
}

fn serve(listener: &Listener, each: Duration, shared: &Weak<Shared>) {
    let mut flushes = Flushes { each, last: Instant::now()..Instant::now() };
    let mut calls = VecDeque::<(u64, Instant)>::new();
    while let Some(shared) = shared.upgrade() {
        let (is_held, now) = (shared.is_held.load(SeqCst), Instant::now());
        while let Some((call, _)) = calls.pop_front_if(|(_, due)| !is_held && *due <= now) {
            listener.let_go(call);
        }
        shared.waiting.store(calls.len(), SeqCst);
        let next = calls.front().filter(|_| !is_held);
        let wait = next.map_or(LONGEST_WAIT, |(_, due)| (*due - now).min(LONGEST_WAIT));
        calls.extend(listener.next(wait).map(|call| (call, flushes.ask(Instant::now()))));
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_held_sync_waits_for_its_release() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (go, told) = io::pipe().unwrap();
        let mut command = Command::new("sh");
        command.args(["-c", r#"read line; sync "$0""#]).arg(file.path()).stdin(go);
        let (syncs, mut child) = Syncs::of(Duration::ZERO, move || command.spawn()).unwrap();
        syncs.hold(true);
        drop(told);
        while syncs.waiting() == 0 {
            assert_eq!(child.try_wait().unwrap(), None, "the sync was not held");
            std::thread::sleep(LONGEST_WAIT);
        }
        syncs.hold(false);
        assert!(child.wait().unwrap().success());
    }

    #[test]
    fn all_who_ask_during_a_flush_share_the_next() {
        let (zero, ms) = (Instant::now(), Duration::from_millis);
        let mut flushes = Flushes { each: ms(10), last: zero..zero };
        let ends = [0, 1, 9, 11, 50].map(|at| flushes.ask(zero + ms(at)) - zero);
        assert_eq!(ends, [10, 20, 20, 30, 60].map(ms));
    }
}
