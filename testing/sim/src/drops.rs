//! Holds the sets that a run drops for memory against the order in which it opened them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use keelway_fragment::{SetKey, peek_key};
use keelway_intake::{Origin, Owner, Packet};
use keelway_sequencer::{Sequencer, SlotStatus};
use keelway_types::Window;

/// Ages count the checks, so sets that were opened between two checks are equally old.
#[derive(Default)]
pub(crate) struct DropOrder {
    checks: u64,
    /// For each incomplete set of an open slot, the check that first saw it.
    ages: BTreeMap<SetKey, u64>,
    youngest_dropped: u64,
    /// Sets that the host has submitted fragments of, which outlast all others.
    hosts_sets: BTreeSet<SetKey>,
    /// Since the last check.
    dropped: Vec<SetKey>,
}

impl DropOrder {
    pub fn note_packets(&mut self, packets: &[Packet<'_>]) {
        let submitted = packets.iter().filter(|packet| packet.origin == Origin::Host);
        self.hosts_sets.extend(submitted.filter_map(|packet| peek_key(packet.bytes)));
    }

    /// Takes a `drop` event.
    pub fn note_drop(&mut self, key: SetKey, is_for_memory: bool) {
        self.dropped.push(key);
        let age =
            self.ages.remove(&key).filter(|_| is_for_memory && !self.hosts_sets.contains(&key));
        self.youngest_dropped = self.youngest_dropped.max(age.unwrap_or(0));
    }

    /// Call it when every report is durable. No incomplete set that is kept may be older than one that
    /// was dropped. Only the owner knows that a set has k positions by now, and so is not incomplete.
    pub fn check(&mut self, sequencer: &Sequencer, owner: &Owner) -> Result<()> {
        let is_gone = |key: &&SetKey| {
            sequencer.status(key.slot) == SlotStatus::Open && sequencer.is_let_go(**key)
        };
        let unreported: Vec<_> = self.ages.keys().filter(is_gone).collect();
        ensure!(unreported.is_empty(), "unreported drops: {unreported:?}");
        for &key in std::mem::take(&mut self.dropped).iter().filter(is_gone) {
            ensure!(!owner.counts_as_finished(key), "the dropped set {key:?} can never complete");
        }

        self.checks += 1;
        let mut ages = BTreeMap::new();
        for needs in sequencer.needs(Window::EVERYTHING) {
            for set in needs.incomplete.iter().filter(|set| !set.held.is_empty()) {
                let key = SetKey { slot: needs.slot, index: set.index };
                let age = self.ages.get(&key).copied().unwrap_or(self.checks);
                ensure!(
                    age >= self.youngest_dropped
                        || self.hosts_sets.contains(&key)
                        || owner.awaits_recovery(key),
                    "a set was dropped before an older one, {key:?}"
                );
                ages.insert(key, age);
            }
        }
        (self.ages, self.youngest_dropped) = (ages, 0);
        Ok(())
    }
}
