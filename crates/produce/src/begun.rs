//! The slots that a node has begun, and the roots that it has offered for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keelway_fragment::{BlockPlan, Root};
use keelway_proto::Refusal;
use parking_lot::Mutex;

/// So many of the highest begun slots are listed.
const MOST_LISTED: usize = 256;
/// The lower ones are kept in so many runs, in which every slot counts as begun.
const MOST_RUNS: usize = 32;
/// The roots of so many unfinished slots are kept, at up to 64 KiB each.
const MOST_ATTEMPTS: usize = 64;

/// All the roots that a node has ever offered for one slot. Every call for that slot shares it.
pub struct Attempt {
    /// Lets a host tell this from another node's, or from one after a wipe.
    pub name: [u8; 16],
    /// The plan that the first root was made by, and the roots. `None` until one is offered.
    offered: Mutex<Option<(BlockPlan, Vec<Root>)>>,
}

impl Attempt {
    /// `None` while a call may still choose any parent.
    pub fn plan(&self) -> Option<BlockPlan> {
        self.offered.lock().as_ref().map(|(plan, _)| *plan)
    }

    /// Whether `root` may be offered for the set with this number, which follows those of the same call.
    /// A new root may not if the key has signed that set or a later one elsewhere.
    pub fn admits(
        &self,
        plan: BlockPlan,
        (number, root): (usize, Root),
        is_signed_elsewhere: impl FnOnce() -> bool,
    ) -> bool {
        let mut offered = self.offered.lock();
        if let Some(earlier) = offered.as_ref().and_then(|(_, roots)| roots.get(number)) {
            return *earlier == root;
        } else if is_signed_elsewhere() {
            return false;
        }
        offered.get_or_insert((plan, Vec::new())).1.push(root);
        true
    }
}

/// The part that outlasts a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BegunSlots {
    pub all_below: u64,
    /// The first and last slot of each, in order.
    pub runs: Vec<(u64, u64)>,
    pub listed: BTreeSet<u64>,
}

impl BegunSlots {
    fn contains(&self, slot: u64) -> bool {
        slot < self.all_below
            || self.listed.contains(&slot)
            || self.runs.iter().any(|&(first, last)| (first..=last).contains(&slot))
    }

    /// To make room, it fills the gap that is narrowest for its distance from `slot`. So the gap that a
    /// wrong tip has jumped over stays free, and so do the slots beside the present one.
    fn insert(&mut self, slot: u64) {
        self.listed.insert(slot);
        if self.listed.len() <= MOST_LISTED {
            return;
        }
        let lowest = self.listed.pop_first().expect("it is not empty");
        if !self.contains(lowest) {
            self.runs.insert(self.runs.partition_point(|run| run.0 < lowest), (lowest, lowest));
        }
        let worth = |&at: &usize| {
            let (below, above) = (self.runs[at - 1].1, self.runs[at].0);
            let distance = slot.saturating_sub(above).max(below.saturating_sub(slot));
            (u128::from(above - below - 1) << 64) / (u128::from(distance) + 1)
        };
        if self.runs.len() > MOST_RUNS
            && let Some(at) = (1..self.runs.len()).min_by_key(worth)
        {
            self.runs[at - 1].1 = self.runs.remove(at).1;
        }
    }
}

#[derive(Default)]
pub struct Begun {
    pub slots: BegunSlots,
    attempts: BTreeMap<u64, Arc<Attempt>>,
}

impl Begun {
    pub fn after_restart(slots: BegunSlots) -> Self {
        Self { slots, attempts: BTreeMap::new() }
    }

    pub fn contains(&self, slot: u64) -> bool {
        self.slots.contains(slot)
    }

    pub fn attempt(&self, slot: u64) -> Option<Arc<Attempt>> {
        self.attempts.get(&slot).cloned()
    }

    /// Refuses a slot that is begun, and whose attempt is gone.
    pub fn check_not_lost(&self, slot: u64) -> Result<(), Refusal> {
        match self.contains(slot) && !self.attempts.contains_key(&slot) {
            true => Err(Refusal::AlreadyBegun(format!(
                "slot {slot} may have been begun here, and the node no longer knows the roots that \
                 it offered, as after a restart; leave the slot"
            ))),
            false => Ok(()),
        }
    }

    /// The slot's attempt, which gets `name` if it is new. Store [`Self::slots`] before offering a root.
    pub fn begin(&mut self, slot: u64, name: [u8; 16]) -> Result<Arc<Attempt>, Refusal> {
        self.check_not_lost(slot)?;
        if let Some(attempt) = self.attempt(slot) {
            return Ok(attempt);
        }
        self.slots.insert(slot);
        if self.attempts.len() == MOST_ATTEMPTS {
            self.attempts.pop_first();
        }
        let attempt = Arc::new(Attempt { name, offered: Mutex::default() });
        self.attempts.insert(slot, attempt.clone());
        Ok(attempt)
    }

    /// Keeps a slot from ever getting a block here. Returns false if it may have been begun already.
    pub fn keep_empty(&mut self, slot: u64) -> bool {
        let is_new = !self.contains(slot);
        if is_new {
            self.slots.insert(slot);
        }
        is_new
    }

    /// Lets go of the roots of a slot whose block the log has.
    pub fn finish(&mut self, slot: u64) {
        self.attempts.remove(&slot);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Bug 12501.
    #[test]
    fn slots_that_were_begun_under_a_wrong_tip_leave_the_present_ones_free() {
        for (before, jump) in [(0, 1 << 40), (1000, 9000), (1000, 1 << 40)] {
            let (mut slots, mut begun) = (BegunSlots::default(), Vec::new());
            // Every second pair of turns is out of order.
            let turns =
                |first: u64, count| (0..count).map(move |it: u64| first + 4 * (it ^ (it >> 1 & 1)));
            for slot in turns(1, before).chain(turns(jump, 2000)).chain(turns(5000, 900)) {
                assert!(!slots.contains(slot), "{slot}");
                slots.insert(slot);
                begun.push(slot);
            }
            assert!(begun.iter().all(|&it| slots.contains(it)) && slots.runs.len() == MOST_RUNS);
        }
    }

    #[test]
    fn no_slot_gets_two_attempts_however_many_are_begun_and_in_whatever_order() {
        let (mut random, mut begun) = (ChaCha8Rng::seed_from_u64(1), Begun::default());
        let mut names = BTreeMap::new();
        for step in 0..20_000_u64 {
            let slot = (step / 10).saturating_sub(random.random_range(0..40_u64).pow(2));
            match begun.begin(slot, random.random()) {
                Ok(attempt) => assert_eq!(*names.entry(slot).or_insert(attempt.name), attempt.name),
                Err(_) => {
                    assert!(names.range(slot..).count() >= MOST_LISTED || names.contains_key(&slot))
                }
            }
            match random.random_range(0..1000) {
                0 => begun = Begun::after_restart(begun.slots),
                1..100 => begun.finish(slot),
                _ => {}
            }
            assert!(
                begun.slots.listed.len() <= MOST_LISTED && begun.attempts.len() <= MOST_ATTEMPTS
            );
        }
        assert!(names.len() > 2 * MOST_LISTED);
    }
}
