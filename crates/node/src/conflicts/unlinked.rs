//! Looks in the log for the `parent_root` conflicts that the sequencer no longer has both sides of.
//!
//! Lying leaders decide how many there are, so the checks are [paced](crate::conflicts::log_checks).
//! What waits is kept as runs of slots, so none is left out.

use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::Root;
use keelway_log::Position;
use keelway_sequencer::{Arrival, Link};
use keelway_stream::archive::Ending;
use keelway_types::SlotSet;
use parking_lot::Mutex;

use crate::conflicts::log_checks::{Checker, Paced, new_proof};
use crate::core::Core;

/// How often to look whether the records that a check needs have become durable.
const DURABLE_POLL: Duration = Duration::from_millis(50);

/// The parents to check, and the last record that those checks need.
type Waiting = Arc<Mutex<(SlotSet, Position)>>;

pub struct LinkChecks {
    waiting: Waiting,
    task: Paced<LinkChecker>,
}

struct LinkChecker {
    core: Arc<Core>,
    waiting: Waiting,
    taken: (SlotSet, Position),
    /// The first sets that name another version of the last of those parents.
    firsts: Vec<Link>,
}

impl LinkChecks {
    pub fn new(core: Arc<Core>) -> Self {
        let (waiting, taken, firsts) = <(Waiting, _, _)>::default();
        let checker = LinkChecker { core, waiting: waiting.clone(), taken, firsts };
        Self { waiting, task: Paced::new(checker) }
    }

    /// Never waits for a check.
    pub fn offer(&self, (unlinked, needed): (SlotSet, Position)) {
        if !unlinked.is_empty() {
            let mut waiting = self.waiting.lock();
            waiting.0 = waiting.0.union(&unlinked);
            waiting.1 = waiting.1.max(needed);
            drop(waiting);
            self.task.wake();
        }
    }
}

impl Checker for LinkChecker {
    fn check_next(&mut self) -> Option<Duration> {
        if self.taken.0.is_empty() && self.firsts.is_empty() {
            self.taken = std::mem::take(&mut self.waiting.lock());
        }
        let (parents, needed) = &mut self.taken;
        if self.core.reader.end() <= *needed {
            return Some(DURABLE_POLL);
        }
        if let Some(first) = self.firsts.pop() {
            self.check(&first);
        } else {
            let parent = parents.first()?;
            parents.remove_slots(parent..=parent);
            if let Some(id) = self.undisputed_id(parent) {
                self.firsts = self.core.archive.children(parent).unwrap_or_default();
                self.firsts.retain(|first| first.id != id);
            }
        }
        Some(Duration::ZERO)
    }
}

impl LinkChecker {
    fn check(&self, first: &Link) -> Option<()> {
        (self.undisputed_id(first.parent)? != first.id).then_some(())?;
        let archive = &self.core.archive;
        // Only a data fragment names the parent.
        let data = archive.witnesses_of(first).ok()?.into_iter().find(|it| it.view().is_data())?;
        let last = archive.read_sets(vec![archive.sets(first.parent).ok()?.pop()?]).next()?.ok()?;
        let proof = new_proof(&self.core, data.view(), &last)?;
        self.core.enter(vec![Arrival::Proof(proof)]);
        Some(())
    }

    /// Only a parent that is complete and has no conflict counts.
    fn undisputed_id(&self, slot: u64) -> Option<Root> {
        let held = self.core.archive.held_in(slot..slot + 1).ok()?.slots.remove(&slot)?;
        let Some(Ending::Complete { id }) = held.ending else { return None };
        held.proof_kinds.is_empty().then_some(id)
    }
}
