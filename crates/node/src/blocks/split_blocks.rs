//! Joins a block that lies in two versions of its slot, because the schedule named another key in between.
//!
//! The earlier sets go to the owner as if they had come again, so every reader learns of the block from the log.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::SignedSet;
use keelway_ledger::{LedgerError, Logged};
use keelway_pool::Task;
use keelway_stream::archive::ArchivedSet;
use keelway_types::{Record, SlotSet};
use parking_lot::Mutex;

use crate::core::Core;

const ROOM_RETRY: Duration = Duration::from_millis(10);

pub struct SplitBlocks {
    /// The slots whose newest version may have no set yet.
    begun: SlotSet,
    due: Arc<Mutex<Vec<u64>>>,
    task: Task<Joiner>,
}

struct Joiner {
    core: Arc<Core>,
    due: Arc<Mutex<Vec<u64>>>,
    slot: u64,
    sets: VecDeque<ArchivedSet>,
}

impl SplitBlocks {
    /// A crash may have cut the work on the tracked slots `with_versions` short.
    pub fn new(core: Arc<Core>, with_versions: Vec<u64>) -> Self {
        let begun = SlotSet::from_iter(with_versions.iter().copied());
        let due = Arc::new(Mutex::new(with_versions));
        let joiner = Joiner { core, due: due.clone(), slot: 0, sets: VecDeque::new() };
        let task = Task::new(joiner, |it| {
            it.step().unwrap_or_else(|error| {
                tracing::warn!(slot = it.slot, %error, "an earlier set of a block can't be read");
                Some(Duration::ZERO)
            })
        });
        Self { begun, due, task }
    }

    pub fn note_commit(&mut self, logged: &[Logged]) {
        for Logged { record, .. } in logged {
            match *record {
                Record::NewLeader { slot } => self.begun.insert(slot),
                _ if self.begun.is_empty() => {}
                Record::Started { .. } => self.task.wake_after(Duration::ZERO),
                Record::Closed { slot } => self.begun.remove_slots(slot..=slot),
                Record::Set(set) if self.begun.contains(set.claim.key.slot) => {
                    let slot = set.claim.key.slot;
                    self.begun.remove_slots(slot..=slot);
                    self.due.lock().push(slot);
                    self.task.wake_after(Duration::ZERO);
                }
                _ => {}
            }
        }
    }
}

impl Joiner {
    fn step(&mut self) -> Result<Option<Duration>, LedgerError> {
        let core = &self.core;
        if core.is_stopping() {
            return Ok(None);
        } else if self.sets.is_empty() {
            let Some(slot) = self.due.lock().pop() else { return Ok(None) };
            self.slot = slot;
            self.sets = core.archive.sets_left_behind(slot)?.into();
        } else if !core.shared.owner().has_room(self.slot) {
            return Ok(Some(ROOM_RETRY));
        } else if let Some(set) =
            core.archive.read_sets(Vec::from_iter(self.sets.pop_front())).next()
            && let Some(leader) = core.schedule().leader(self.slot)
            && let Some(set) = SignedSet::check(set?, leader)
        {
            // The slot may be tracked behind the window. The owner refuses a closed one.
            core.shared.owner().take_again(set, core.now());
            core.ledger_thread.unpark();
        }
        Ok(Some(Duration::ZERO))
    }
}
