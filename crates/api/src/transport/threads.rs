//! More threads for a server. At full load, one can write to about ten consumers without delaying them.

use std::io;
use std::sync::{Arc, Weak};

use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;

/// A thread takes this many connections before the next is used, so that a few clients wake only one.
const FIRST_CONNECTIONS: usize = 4;

/// Threads that share the connections with the one that [serves](crate::Server::serve).
#[derive(Default)]
pub struct Threads {
    /// Each connection holds a clone of its own runtime.
    runtimes: Vec<Arc<Handle>>,
    /// Dropping it ends the threads.
    alive: watch::Sender<()>,
}

impl Threads {
    /// Returns what one more thread must run. That ends when `self` is dropped.
    pub fn add(&mut self) -> io::Result<impl FnOnce() + Send + use<>> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        self.runtimes.push(Arc::new(runtime.handle().clone()));
        let mut alive = self.alive.subscribe();
        Ok(move || {
            keelway_pool::ask_for_short_slices();
            _ = runtime.block_on(alive.changed());
        })
    }

    pub(crate) fn with_current(mut self) -> Self {
        self.runtimes.insert(0, Arc::new(Handle::current()));
        self
    }

    /// The one after `runtime`, for a connection that a process opens beside its last. A leader submits on several
    /// at once, and one thread can't read them fast enough.
    pub(crate) fn after(&self, runtime: &Weak<Handle>) -> Arc<Handle> {
        let at = self.runtimes.iter().position(|it| Arc::as_ptr(it) == runtime.as_ptr());
        self.runtimes[at.map_or(0, |at| (at + 1) % self.runtimes.len())].clone()
    }

    pub(crate) fn least_busy(&self) -> Arc<Handle> {
        let busyness = |runtime: &&Arc<Handle>| Arc::strong_count(runtime).max(FIRST_CONNECTIONS);
        self.runtimes.iter().min_by_key(busyness).expect("the server has added its own").clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_first_thread_takes_a_few_connections_and_many_are_shared_evenly() {
        let mut threads = Threads::default();
        let running = std::thread::spawn(threads.add().unwrap());
        let (threads, mut open) = (threads.with_current(), Vec::new());
        for (connections, shares) in [(4, [4, 0]), (6, [4, 2]), (20, [10, 10])] {
            open.resize_with(connections, || threads.least_busy());
            assert_eq!([0, 1].map(|nth| Arc::strong_count(&threads.runtimes[nth]) - 1), shares);
        }
        let after = |nth: usize| threads.after(&Arc::downgrade(&threads.runtimes[nth]));
        assert!([0, 1].iter().all(|&nth| Arc::ptr_eq(&after(nth), &threads.runtimes[1 - nth])));
        drop(threads);
        running.join().unwrap();
    }
}
