//! Whose account a slot's work is charged to.

use std::sync::Arc;

use keelway_fragment::Schedule;

use crate::SlotLength;

/// One account. Each gets its own share of the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Payer {
    /// A slot by itself.
    Slot(u64),
    /// All the slots of the key that begins with these bytes.
    Leader(u64),
}

/// Gives each slot its [`Payer`].
///
/// With several seats, a leader has thousands of slots in the window, so they share one account. With one
/// seat it has few, and each pays for itself, so a leader's late block does not wait for its next one.
#[derive(Clone, Default)]
pub struct Payers {
    /// Without it, each slot pays for itself.
    pub schedule: Option<Arc<Schedule>>,
    /// The tip's.
    pub slot_length: SlotLength,
}

impl Payers {
    /// Who pays for this slot.
    #[inline]
    pub fn of(&self, slot: u64) -> Payer {
        let leader = self.leaders().and_then(|schedule| schedule.leader(slot)?.0.first_chunk());
        leader.map_or(Payer::Slot(slot), |&prefix| Payer::Leader(u64::from_le_bytes(prefix)))
    }

    /// Whether the two are sure to give each slot the same payer.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.leaders().map(Arc::as_ptr) == other.leaders().map(Arc::as_ptr)
    }

    fn leaders(&self) -> Option<&Arc<Schedule>> {
        self.schedule.as_ref().filter(|_| self.slot_length.seats() > 1)
    }
}
