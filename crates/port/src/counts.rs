//! What became of the datagrams that no worker saw.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelway_intake::{Counters, Outcome};
use keelway_ring::Filtered;

use crate::{Port, Queue, sys};

impl Port {
    /// The datagrams that were filtered, by the kernel or by a [`Reader`](crate::Reader), under their outcomes.
    pub fn filtered(&self) -> Counters {
        let mut counters = Counters::default();
        for filtered in [self.filtered_by_kernel(), self.filtered_by_readers()] {
            counters[Outcome::Malformed] += filtered.junk;
            counters[Outcome::Duplicate] += filtered.duplicates;
        }
        counters
    }

    fn filtered_by_kernel(&self) -> Filtered {
        self.cells.rings.as_ref().map(|it| it.filtered()).unwrap_or_default()
    }

    fn filtered_by_readers(&self) -> Filtered {
        Filtered { junk: self.junk.load(Relaxed), duplicates: self.duplicates.load(Relaxed) }
    }

    /// When a datagram of 64 bytes or more last came, since 1970. Filtered ones count, and a shorter one is no sign that peers reach the port.
    pub fn last_traffic(&self) -> Option<Duration> {
        let by_sockets = Duration::from_nanos(self.last_traffic_ns.load(Relaxed));
        let by_rings = self.cells.rings.as_ref().and_then(|it| it.last_traffic());
        by_rings.max(Some(by_sockets)).filter(|it| !it.is_zero())
    }

    /// Adds what a reader has filtered since it had the counts `before`.
    pub(crate) fn add_filtered(&self, counts: Filtered, before: Filtered) {
        if counts != before {
            self.junk.fetch_add(counts.junk - before.junk, Relaxed);
            self.duplicates.fetch_add(counts.duplicates - before.duplicates, Relaxed);
        }
    }

    /// Gives each slot with about how many of its duplicates were filtered since the last call.
    pub fn take_duplicates(&self, take: impl FnMut(u64, usize)) {
        self.rules.take_duplicates(take);
    }

    /// Datagrams that were lost for want of room. Ask at least once for each 2^31 of them.
    pub fn drops(&self) -> u64 {
        Queue::BOTH.into_iter().map(|queue| self.drops_of(queue)).sum()
    }

    pub(crate) fn drops_of(&self, queue: Queue) -> u64 {
        let total = &mut *self.drops[queue as usize].lock();
        let by_sockets = self.places(queue).try_fold(0u32, |sum, socket| {
            sys::queue_state(&self.sockets[socket]).map(|state| sum.wrapping_add(state.drops))
        });
        // A socket also counts what its filter has taken. The filter counts that first and is asked last,
        // so the difference can only be too low, and only while packets come.
        let consumed = self.cells.rings.as_ref().map_or(0, |it| it.consumed(queue));
        if let Ok(count) = by_sockets {
            let rise = count.wrapping_sub(consumed as u32).wrapping_sub(*total as u32) as i32;
            *total += rise.max(0) as u64;
        }
        let rings = self.cells.rings.as_ref().filter(|_| queue == Queue::Open);
        *total + rings.map_or(0, |it| it.refused()) + self.lost[queue as usize].load(Relaxed)
    }
}
