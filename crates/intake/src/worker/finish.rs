//! The end of a batch: the owner gathers what it has changed, and hands out the recoveries and searches that are due.

use std::time::Duration;

use keelway_fragment::SetKey;

use super::Worker;
use crate::shard::{Rebuilt, shard_of};

/// Searches for shapes that one step makes, in leaves: about 0.3 ms.
const SEARCH_LEAVES_PER_STEP: u32 = 768;

impl Worker {
    /// Recovers a set whose turn the owner has named.
    fn recover(&mut self, key: SetKey) {
        self.changed.insert(shard_of(key));
        // It is freed after the lock, since pages may go back to the system.
        let Some(set) = self.shared.shards.of(key).take_to_recover(key) else { return };
        let (wanted, workspace) = (self.relay_filter.as_ref(), &mut self.workspace);
        let verdict = set.partial.recover(workspace).map(|it| Rebuilt::new(it, wanted, workspace));
        self.shared.shards.of(key).finish_recovery(&set, verdict);
    }

    /// Reports are queued with the counts, so whoever sees a packet counted can wait for its effects.
    /// Returns whether any packets are aside.
    pub(super) fn finish_batch(&mut self, now: Duration) -> bool {
        let mut owner = self.shared.owner();
        owner.gather(self.changed);
        self.duplicates.tell(&owner);
        owner.set_slot_length(self.window.slot_length);
        owner.advance(now);
        owner.share_relay_filter(&mut self.relay_filter);
        let recoverable = owner.take_recoverable(now);
        self.changed = owner.timers_due(self.changed, now);
        if !(recoverable.is_empty() && self.changed.is_empty()) {
            drop(owner);
            let timers = self.changed;
            recoverable.into_iter().for_each(|key| self.recover(key));
            timers.iter().for_each(|number| self.shared.shards.lock(number).run_timers(now));
            owner = self.shared.owner();
            owner.gather(std::mem::take(&mut self.changed));
        }
        let wanted = self.relay_filter.as_ref();
        let (mut leaves, mut finished) = (0, None);
        while leaves < SEARCH_LEAVES_PER_STEP
            && let Some(search) = owner.next_search(now)
        {
            drop(owner);
            // The last search may be all that holds its set, so that too is freed without the lock.
            let search = finished.insert(search);
            leaves += search.run(wanted, &mut self.workspace);
            owner = self.shared.owner();
            owner.finish_search(search, now);
        }
        let released = owner.finish_batch(now);
        owner.counters += std::mem::take(&mut self.counters);
        self.relayed.append(&mut owner.relayed);
        let has_aside = owner.packets_aside() > 0;
        drop(owner);
        drop(released);
        has_aside
    }
}
