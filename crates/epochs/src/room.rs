//! How many epochs a node keeps, and which of them may make way for a new one.

use std::collections::BTreeSet;

use keelway_proto::SetEpochRequest;
use keelway_types::Window;

use crate::{Epoch, Epochs};

/// How many epochs are kept, if they are small.
pub const MOST_EPOCHS: usize = 256;
/// The previous, the current and the next epoch fit, however large they are.
const LEAST_EPOCHS: usize = 3;
/// The leaders of about 30 of Solana's epochs.
const MOST_MEMORY_BYTES: usize = 8 << 20;
const MOST_DISK_BYTES: usize = 32 << 20;

/// The room that one new epoch may take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Room {
    /// Only epochs that end before this slot make way.
    pub needed_from: u64,
    /// If too few can, the store may grow to twice its usual size.
    pub has_reserve: bool,
}

impl Epochs {
    /// The room for a `new` epoch. `window` is `None` without a tip.
    ///
    /// Without a tip any epoch may be the current one, so none goes. The reserve is for that case, for a tip
    /// that has grown old, and for an epoch that is due: one that the window reaches, or one of the next two.
    ///
    /// A root or a silent host can hold the window's tail for ever, and a node without the coming epoch takes
    /// no block at all. So only the regular window counts against an epoch that is due.
    pub fn room_for(&self, new: &SetEpochRequest, window: Option<Window>) -> Room {
        let Some(window) = window else { return Room { needed_from: 0, has_reserve: true } };
        let (first, end) =
            (new.first_slot, new.first_slot.saturating_add(new.leaders.len() as u64));
        let starts = self.iter().map(|epoch| *epoch.slots.start());
        let between = BTreeSet::from_iter(starts.filter(|&it| window.tip < it && it < first));
        let is_due = end > window.held_below && between.len() <= 1;
        Room {
            needed_from: if is_due { window.held_below } else { window.sought_from() },
            has_reserve: is_due || window.is_host_silent,
        }
    }
}

/// Whether these epochs fit in so many `times` the store's usual size.
pub(crate) fn fit<'a>(epochs: impl Iterator<Item = &'a Epoch>, times: usize) -> bool {
    let (count, memory, disk) = epochs.fold((0, 0, 0), |(count, memory, disk), it| {
        (count + 1, memory + it.leaders.bytes(), disk + it.file_bytes)
    });
    count <= times * LEAST_EPOCHS
        || count <= times * MOST_EPOCHS
            && memory <= times * MOST_MEMORY_BYTES
            && disk <= times * MOST_DISK_BYTES
}
