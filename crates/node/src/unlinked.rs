//! Looks in the log for the `parent_root` conflicts that the sequencer no longer has both sides of.
//!
//! Lying leaders decide how many there are, so the checks are [paced](crate::log_checks).
//! What waits is kept as runs of slots, so none is left out.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{Fragment, FragmentBuf, Root};
use keelway_log::Position;
use keelway_sequencer::{Link, Shelf, Unlinked};
use keelway_stream::archive::Ending;
use keelway_types::{Claim, SlotSet};
use parking_lot::Mutex;

use crate::core::Core;
use crate::log_checks::{Checker, Paced, new_proof};

/// How often to look whether the records that a check needs have become durable.
const DURABLE_POLL: Duration = Duration::from_millis(50);

/// The checks, and the last record that they need.
type Waiting = Arc<Mutex<(Unlinked, Position)>>;

pub struct LinkChecks {
    waiting: Waiting,
    task: Paced<LinkChecker>,
}

struct LinkChecker {
    core: Arc<Core>,
    waiting: Waiting,
    taken: (Unlinked, Position),
    /// Of the shelf that was read last: the first sets whose parent has come.
    firsts: VecDeque<Link>,
}

impl LinkChecks {
    pub fn new(core: Arc<Core>) -> Self {
        let (waiting, taken, firsts) = <(Waiting, _, _)>::default();
        let checker = LinkChecker { core, waiting: waiting.clone(), taken, firsts };
        Self { waiting, task: Paced::new(checker) }
    }

    /// Never waits for a check.
    pub fn offer(&self, (unlinked, needed): (Unlinked, Position)) {
        if !unlinked.is_empty() {
            let mut waiting = self.waiting.lock();
            waiting.0.merge(unlinked);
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
        let (unlinked, needed) = &mut self.taken;
        if self.core.reader.end() <= *needed {
            return Some(DURABLE_POLL);
        }
        if let Some((_, fragment)) = unlinked.fragments.pop_first() {
            self.check(fragment.view());
        } else if let Some(child) = unlinked.children.first() {
            unlinked.children.remove_slots(child..=child);
            self.check_among(self.logged_first(child));
        } else if let Some(first) = self.firsts.pop_front() {
            if self.undisputed_id(first.parent).is_some_and(|id| id != first.id) {
                self.check_among(self.core.archive.witnesses_of(&first).ok());
            }
        } else {
            let shelf = unlinked.shelves.pop()?;
            self.firsts = waiting_for(&self.core, shelf, &unlinked.parents);
        }
        Some(Duration::ZERO)
    }
}

impl LinkChecker {
    fn logged_first(&self, slot: u64) -> Option<Vec<FragmentBuf>> {
        let archive = &self.core.archive;
        let set = archive.read_sets(archive.sets_in(slot, 0..1).ok()?).next()?.ok()?;
        Some(Claim::witnesses_of(&set))
    }

    /// Only a data fragment names the parent.
    fn check_among(&self, witnesses: Option<Vec<FragmentBuf>>) {
        let data = witnesses.into_iter().flatten().find(|it| it.view().is_data());
        data.and_then(|it| self.check(it.view()));
    }

    fn check(&self, fragment: Fragment<'_>) -> Option<()> {
        let claim = Claim::of_fragment(fragment, fragment.root());
        let parent = claim.parent_slot()?;
        (self.undisputed_id(parent)? != claim.chained_root).then_some(())?;
        let archive = &self.core.archive;
        let last = archive.read_sets(vec![archive.sets(parent).ok()?.pop()?]).next()?.ok()?;
        let proof = new_proof(&self.core, fragment, &last)?;
        self.core.on_ledger(move |core, ledger| ledger.log_rival(&proof, core.now()));
        Some(())
    }

    /// Only a parent that is complete and has no conflict counts.
    fn undisputed_id(&self, slot: u64) -> Option<Root> {
        let held = self.core.archive.held_in(slot..slot + 1).ok()?.slots.remove(&slot)?;
        let Some(Ending::Complete { id }) = held.ending else { return None };
        held.proof_kinds.is_empty().then_some(id)
    }
}

fn waiting_for(core: &Core, shelf: Shelf, parents: &SlotSet) -> VecDeque<Link> {
    let firsts = core.archive.shelved_firsts(shelf).into_iter().flatten();
    firsts.filter(|it| shelf.slots().contains(&it.parent) && parents.contains(it.parent)).collect()
}
