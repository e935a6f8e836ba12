//! The owner's lock, and that of the unverified packets. No thread holds both.

use std::sync::{Arc, PoisonError, TryLockError};
#[cfg(not(test))]
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use keelway_fragment::reserve_pages;
use keelway_types::{Command, Report};
#[cfg(test)]
use shuttle::sync::{Mutex, MutexGuard};

use super::unverified::Unverified;
use crate::{Counters, Outcome, Owner};

/// For the sets' fragments, and as much again for unverified packets.
const RESERVED_BYTES: usize = 2 << 20;
/// About 50 µs.
const SPINS: usize = 128;
const LOCK_NAP: Duration = Duration::from_micros(200);

/// What a node's workers and its ledger share.
pub struct Shared {
    owner: Mutex<Owner>,
    queue: Mutex<Unverified>,
}

impl Shared {
    /// Puts `owner` behind a lock.
    pub fn new(owner: Owner) -> Arc<Self> {
        Arc::new(Self { owner: Mutex::new(owner), queue: Mutex::default() })
    }

    /// Locks the owner. Packets wait meanwhile, so do no I/O with it.
    pub fn owner(&self) -> MutexGuard<'_, Owner> {
        lock(&self.owner)
    }

    /// Forgeries spend most of their time here, so they don't hold up the sets.
    pub(super) fn queue(&self) -> MutexGuard<'_, Unverified> {
        lock(&self.queue)
    }

    /// Takes the buffers that full load needs. Page faults would hold up its first packets for long
    /// enough that they would need many more.
    pub fn reserve_buffers(&self) {
        self.queue().reserve(RESERVED_BYTES);
        reserve_pages(RESERVED_BYTES);
    }

    /// The reports whose turn it is, until they reach `bytes`, in batches, and when the next is due. Each
    /// batch is about one slot, and must be judged together. Given the time, those that no packets paid
    /// for are paced. Only one thread at a time may take reports and apply them.
    pub fn take_reports(
        &self,
        bytes: usize,
        paced_at: Option<Duration>,
    ) -> (Vec<Vec<Report>>, Option<Duration>) {
        let mut owner = self.owner();
        (owner.take_reports(bytes, paced_at), owner.reports_due())
    }

    /// Takes the sequencer's word.
    pub fn command(&self, commands: Vec<Command>) {
        if !commands.is_empty() {
            let mut owner = self.owner();
            commands.into_iter().for_each(|command| owner.command(command));
        }
    }

    /// See [`Owner::slots_with_work`].
    pub fn slots_with_work(&self) -> Vec<u64> {
        self.owner().slots_with_work()
    }

    /// Totals since the start.
    pub fn counters(&self) -> Counters {
        self.owner().counters
    }

    /// Packets that wait for [`Worker::check_unverified`](crate::Worker::check_unverified), and are not counted yet.
    pub fn unverified(&self) -> usize {
        self.queue().len()
    }

    /// For a clean stop, after the workers' last steps: turns away what is still unverified, and
    /// drops every incomplete set.
    pub fn shut_down(&self) {
        let unverified = self.queue().clear();
        let mut owner = self.owner();
        owner.counters[Outcome::TurnedAway] += unverified as u64;
        owner.shut_down();
    }
}

/// It spins first, since sleeping and waking cost more than the lock is held for. If the holder has
/// lost its core, it then naps and tries again. Waiting in the kernel would form a queue in which
/// each thread is woken only once the one before it has had a core.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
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
