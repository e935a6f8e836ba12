//! Lasting work that needs no thread of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::{Queue, spawn_after};

/// A state, and a step that the pool applies to it when asked, never twice at once.
///
/// Dropping the task waits for a step that is running, and then drops the state.
pub struct Task<S>(Arc<Shared<S>>);

struct Shared<S> {
    state: Mutex<Option<S>>,
    step: fn(&mut S) -> Option<Duration>,
    is_queued: AtomicBool,
}

impl<S: Send + 'static> Task<S> {
    /// `step` returns the pause before it runs again, or `None` to wait for [`Self::wake_after`].
    pub fn new(state: S, step: fn(&mut S) -> Option<Duration>) -> Self {
        Self(Arc::new(Shared { state: Mutex::new(Some(state)), step, is_queued: false.into() }))
    }

    /// Has a step run after `pause`, unless one is already waiting. It never blocks.
    pub fn wake_after(&self, pause: Duration) {
        self.0.queue(pause);
    }

    /// The state, once no step is running. The caller may do the task's work in the pool's place.
    pub fn lock(&self) -> MappedMutexGuard<'_, S> {
        MutexGuard::map(self.0.state.lock(), |state| state.as_mut().expect("not dropped yet"))
    }
}

impl<S: Send + 'static> Shared<S> {
    fn queue(self: &Arc<Self>, pause: Duration) {
        if self.is_queued.swap(true, SeqCst) {
            return;
        }
        let task = self.clone();
        spawn_after(pause, Queue::Upkeep, move || {
            let mut state = task.state.lock();
            task.is_queued.store(false, SeqCst);
            if let Some(pause) = state.as_mut().and_then(task.step) {
                task.queue(pause);
            }
        });
    }
}

impl<S> Drop for Task<S> {
    fn drop(&mut self) {
        let state = self.0.state.lock().take();
        drop(state);
    }
}
