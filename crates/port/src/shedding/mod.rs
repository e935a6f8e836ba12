//! Has the kernel drop some blocks whole when the port would otherwise overflow, and lose a part of each.
//!
//! A node with peers [shuts](shutter) a queue for a while, and repairs later. One [without peers](lone) drops slots by name.

mod forecast;
mod lone;
mod shutter;
mod skipping;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use keelway_intake::Counters;
use keelway_types::{SlotLength, SlotSet, Window};
use parking_lot::Mutex;

use self::lone::Lone;
use self::shutter::Shutter;
use super::program::slot_filter;
use super::{Port, Queue, filter, sys};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A shut or narrow queue opens at this part of the sockets.
const EMPTIED: f32 = 0.125;
/// Four rounds of the most seats.
const BEGUN_PLACES: usize = 4 * SlotLength::MOST_SEATS as usize;

pub struct LoadShedder {
    /// Whether it has anything to decide or to undo. Other batches take no lock.
    is_in_use: AtomicBool,
    policy: Policy,
}

enum Policy {
    /// For each queue.
    WithPeers(Mutex<[Shutter; 2]>),
    /// With the slots whose start it has been told, each plus one.
    Lone(Box<Mutex<Lone>>, Box<[AtomicU64; BEGUN_PLACES]>),
}

impl LoadShedder {
    /// For a node that `is_lone`, or has peers.
    pub fn new(is_lone: bool) -> Self {
        let policy = match is_lone {
            true => {
                let begun = [const { AtomicU64::new(0) }; BEGUN_PLACES];
                Policy::Lone(Box::new(Lone::new().into()), Box::new(begun))
            }
            false => Policy::WithPeers(Mutex::default()),
        };
        Self { is_in_use: false.into(), policy }
    }

    /// Only a worker opens a queue, and what the kernel drops wakes none.
    pub fn longest_sleep(&self) -> Option<Duration> {
        self.is_in_use.load(Relaxed).then_some(LOOK_EVERY)
    }

    fn change_lone(&self, change: impl FnOnce(&mut Lone)) {
        if let Policy::Lone(lone, _) = &self.policy {
            let mut lone = lone.lock();
            change(&mut lone);
            self.is_in_use.store(lone.is_in_use(), Relaxed);
        }
    }
}

impl Port {
    /// Gives the `window`, and the *settled* slots, from which the node expects no block.
    pub fn note_tick(&self, window: &Window, settled: &SlotSet) {
        self.load_shedder.change_lone(|lone| {
            lone.skipper.set_length(window.slot_length);
            lone.tip = window.tip;
            lone.set_settled(settled);
        });
    }

    /// For a stranger's authentic packet that has opened a set. So a forger names no slot.
    pub(crate) fn note_opened(&self, slot: u64, received_unix: Duration, now: Duration) {
        let Policy::Lone(_, begun) = &self.load_shedder.policy else { return };
        let (place, mark) = (&begun[slot as usize % BEGUN_PLACES], slot.wrapping_add(1));
        if place.load(Relaxed) != mark && place.swap(mark, Relaxed) != mark {
            let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let began = now.saturating_sub(unix.saturating_sub(received_unix));
            self.load_shedder.change_lone(|lone| lone.skipper.note_start(slot, began, lone.tip));
        }
    }

    /// A part of each review, with the workers' `counters` and the open queue's `drops`.
    /// Returns whether authentic work has put a node without peers past its CPU.
    pub(crate) fn review_slots(&self, counters: Counters, drops: u64, now: Duration) -> bool {
        let mut is_overloaded = false;
        self.load_shedder.change_lone(|lone| {
            lone.review(self, counters, drops, now);
            is_overloaded = lone.skipper.is_overloaded();
        });
        is_overloaded
    }

    /// For a batch that left more in the port, with the queue whose wait is growing, if any.
    pub fn note_backlog(&self, outrun: Option<Queue>, now: Duration) {
        let LoadShedder { is_in_use, policy } = &self.load_shedder;
        match policy {
            // A flood can overflow the sockets between two reviews.
            Policy::Lone(lone, _) if self.sockets_have_backlog(Queue::Open) => {
                let sockets = self.open_sockets();
                lone.try_lock().into_iter().for_each(|mut it| it.look(self, sockets, now));
                is_in_use.store(true, Relaxed);
            }
            Policy::WithPeers(shutters) if outrun.is_some() || is_in_use.load(Relaxed) => {
                let Some(mut shutters) = shutters.try_lock() else { return };
                is_in_use.store(true, Relaxed);
                let queues = 1 + usize::from(self.has_ticketed_queue());
                for (queue, shutter) in Queue::BOTH.into_iter().zip(&mut shutters[..queues]) {
                    if outrun == Some(queue) {
                        shutter.note_outrun(now);
                    }
                    let is_flooded = queue == Queue::Open && self.guard.is_flooded();
                    self.change_shutter(queue, shutter, |it| {
                        let fullness = self.fullness(queue).unwrap_or(0.0);
                        it.look(fullness, is_flooded, || self.drops_of(queue), now);
                    });
                }
            }
            _ => {}
        }
    }

    /// How full the open queue's sockets are, and about how long their oldest packet has waited.
    fn open_sockets(&self) -> (f32, Duration) {
        if !self.sockets_have_backlog(Queue::Open) {
            return Default::default();
        }
        let oldest = Duration::from_nanos(self.read_up_to(self.laggard(Queue::Open)));
        let wait = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(oldest);
        (self.fullness(Queue::Open).unwrap_or(0.0), wait)
    }

    /// For a read that left nothing in a queue.
    pub(crate) fn note_emptied(&self, queue: Queue) {
        if let LoadShedder { is_in_use, policy: Policy::WithPeers(shutters) } = &self.load_shedder
            && is_in_use.load(Relaxed)
        {
            let mut shutters = shutters.lock();
            self.change_shutter(queue, &mut shutters[queue as usize], Shutter::note_emptied);
            is_in_use.store(shutters.iter().any(Shutter::is_in_use), Relaxed);
        }
    }

    /// Changes a queue's shutter, and has the kernel follow.
    fn change_shutter(
        &self,
        queue: Queue,
        shutter: &mut Shutter,
        change: impl FnOnce(&mut Shutter),
    ) {
        let was_shut = shutter.is_shut;
        change(shutter);
        if shutter.is_shut != was_shut {
            self.set_classic_filter(queue, shutter.is_shut.then(|| slot_filter(None)));
        }
    }

    /// Has a lone queue drop just these slots' fragments.
    fn refuse(&self, skipped: &SlotSet, settled: &SlotSet) {
        self.rules.refuse(skipped, settled);
        if self.cells.rings.is_none() {
            let slots = Some(skipped.union(settled)).filter(|it| !it.is_empty());
            self.set_classic_filter(Queue::Open, slots.map(|it| slot_filter(Some(&it))));
        }
    }

    /// `None` brings the usual filter back. A socket that is refused its classic filter stays as it was.
    fn set_classic_filter(&self, queue: Queue, steps: Option<Vec<libc::sock_filter>>) {
        for socket in self.places(queue).map(|at| &self.sockets[at]) {
            if let Some(steps) = &steps {
                _ = sys::attach_classic_filter(socket, steps);
            } else {
                sys::detach_filter(socket);
                _ = filter::attach(&self.cells, queue, socket);
            }
        }
    }
}
