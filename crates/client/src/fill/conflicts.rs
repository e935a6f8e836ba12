//! Gives a conflict once, whether History or the node's stream brings it first.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use keelway_proto::Conflict;
use serde::{Deserialize, Serialize};

use super::PARENT_ROOT;

/// Bounds the cursor. The node never logs the conflict of a slot from before its log.
const MOST_CONFLICTS: usize = 32;

/// The conflicts that the consumer has from one source, and that the other may bring again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct GivenConflicts {
    /// The slot and kind of each that History has given, and the node's stream has not.
    known: BTreeSet<(u64, String)>,
    /// A lower slot's may have been given and forgotten.
    doubted_below: u64,
    /// The slots of which the stream has given a proof that ends them. History brings one such at most.
    logged: BTreeSet<u64>,
    /// The same doubt for those.
    logged_doubted_below: u64,
}

impl GivenConflicts {
    /// Those of these slots of which the stream has given a proof that ends them.
    pub fn ended(&self, slots: RangeInclusive<u64>) -> impl Iterator<Item = u64> {
        self.logged.range(slots).copied()
    }

    /// Takes a conflict from History, and returns whether the consumer is to get it.
    pub fn admit_fetched(&mut self, conflict: &mut Conflict) -> bool {
        if self.logged.contains(&conflict.slot) {
            return false;
        }
        conflict.maybe_had |= conflict.slot < self.logged_doubted_below;
        self.known.insert((conflict.slot, conflict.kind.clone()));
        if self.known.len() > MOST_CONFLICTS
            && let Some((slot, _)) = self.known.pop_first()
        {
            self.doubted_below = self.doubted_below.max(slot.saturating_add(1));
        }
        true
    }

    /// Takes a conflict from the node's stream, and returns whether the consumer is to get it.
    pub fn admit(&mut self, conflict: &mut Conflict) -> bool {
        if conflict.kind != PARENT_ROOT && !conflict.tolerated && !conflict.proof.is_empty() {
            self.logged.insert(conflict.slot);
        }
        if self.logged.len() > MOST_CONFLICTS
            && let Some(slot) = self.logged.pop_first()
        {
            self.logged_doubted_below = self.logged_doubted_below.max(slot.saturating_add(1));
        }
        conflict.maybe_had |= conflict.slot < self.doubted_below;
        !self.known.remove(&(conflict.slot, conflict.kind.clone()))
    }
}
