//! Tells which slots a new schedule has given another leader.

use std::collections::BTreeMap;
use std::sync::Arc;

use keelway_fragment::{PublicKey, Schedule};

/// The leaders under which its holder has been collecting sets.
#[derive(Default)]
pub struct LeaderChanges {
    schedule: Arc<Schedule>,
    /// The last leaders of the slots that this schedule lacks.
    lapsed: BTreeMap<u64, PublicKey>,
}

impl LeaderChanges {
    pub(crate) fn leader(&self, slot: u64) -> Option<&PublicKey> {
        self.schedule.leader(slot)
    }

    /// Whether this is the schedule that it was last given.
    pub fn follows(&self, schedule: &Arc<Schedule>) -> bool {
        Arc::ptr_eq(&self.schedule, schedule)
    }

    /// Takes the next schedule, and returns those of `slots` that had another leader before, in order and with that leader.
    pub fn follow(
        &mut self,
        next: Arc<Schedule>,
        slots: impl Iterator<Item = u64>,
    ) -> Vec<(u64, PublicKey)> {
        let (lapsed, mut changed) = (std::mem::take(&mut self.lapsed), Vec::new());
        for slot in slots {
            match (self.schedule.leader(slot).or(lapsed.get(&slot)), next.leader(slot)) {
                (Some(old), None) => _ = self.lapsed.insert(slot, *old),
                (Some(old), Some(new)) if old != new => changed.push((slot, *old)),
                _ => {}
            }
        }
        self.schedule = next;
        changed.sort_unstable();
        changed
    }
}
