//! Keeps a conflict that came with a block of History from coming again when the node logs it.

use std::collections::BTreeSet;

use keelway_proto::Conflict;
use serde::{Deserialize, Serialize};

/// Bounds the cursor. The node never logs the conflict of a slot from before its log.
const MOST_CONFLICTS: usize = 32;

/// The conflicts that History has given, and the node's stream has not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct GivenConflicts {
    /// The slot and kind of each.
    known: BTreeSet<(u64, String)>,
    /// A lower slot's may have been given and forgotten.
    doubted_below: u64,
}

impl GivenConflicts {
    pub fn note(&mut self, conflict: &Conflict) {
        self.known.insert((conflict.slot, conflict.kind.clone()));
        if self.known.len() > MOST_CONFLICTS
            && let Some((slot, _)) = self.known.pop_first()
        {
            self.doubted_below = self.doubted_below.max(slot.saturating_add(1));
        }
    }

    /// Takes a conflict from the node's stream, and returns whether the consumer is to get it.
    pub fn admit(&mut self, conflict: &mut Conflict) -> bool {
        conflict.maybe_had |= conflict.slot < self.doubted_below;
        !self.known.remove(&(conflict.slot, conflict.kind.clone()))
    }
}
