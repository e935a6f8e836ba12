//! How the packet path takes its locks. The owner's comes before a shard's or the schedule's, and no thread holds two otherwise.

#[cfg(not(test))]
pub(crate) use std::sync::{Mutex, MutexGuard};
use std::sync::{PoisonError, TryLockError};
use std::time::Duration;

#[cfg(test)]
pub(crate) use shuttle::sync::{Mutex, MutexGuard};

/// About 50 µs.
const SPINS: usize = 128;
const LOCK_NAP: Duration = Duration::from_micros(200);

/// It spins first, since sleeping and waking cost more than the lock is held for. If the holder has
/// lost its core, it then naps and tries again. Waiting in the kernel would form a queue in which
/// each thread is woken only once the one before it has had a core.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    if cfg!(test) {
        // The test's scheduler picks who goes next, and must know who waits.
        return mutex.lock().unwrap_or_else(PoisonError::into_inner);
    }
    loop {
        for _ in 0..SPINS {
            match mutex.try_lock() {
                Ok(guard) => return guard,
                // A panic stops the node, so poisoning tells nothing new.
                Err(TryLockError::Poisoned(poisoned)) => return poisoned.into_inner(),
                Err(TryLockError::WouldBlock) => (0..16).for_each(|_| std::hint::spin_loop()),
            }
        }
        std::thread::sleep(LOCK_NAP);
    }
}
