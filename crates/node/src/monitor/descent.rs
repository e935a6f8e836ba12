//! Finds a missing block that the chain runs through.
//!
//! One child proves nothing, since any leader can name a false parent. A missing block stops the
//! validator once most of the newest blocks descend from it.

use std::collections::BTreeMap;

/// About half an hour of blocks. A late block further back than that is taken to close every hole.
pub const MOST_BLOCKS: usize = 4096;
/// Four leaders' turns, so that a majority takes three of them.
const NEWEST_BLOCKS: usize = 16;
const LEAST_DESCENDANTS: usize = 3;

/// For each logged block, the nearest ancestor that is not known to be logged.
#[derive(Default)]
pub struct Descent(BTreeMap<u64, u64>);

impl Descent {
    /// Blocks may come in any order.
    pub fn note_block(&mut self, slot: u64, parent_slot: u64) {
        if parent_slot >= slot {
            return;
        }
        let unknown = self.0.get(&parent_slot).copied().unwrap_or(parent_slot);
        let descendants = self.0.range_mut(slot..).filter(|(_, ancestor)| **ancestor == slot);
        descendants.for_each(|(_, ancestor)| *ancestor = unknown);
        self.0.insert(slot, unknown);
        if self.0.len() > MOST_BLOCKS {
            self.0.pop_first();
        }
    }

    /// The ancestor at which most of the newest blocks' known descent ends.
    pub fn common_end(&self) -> Option<u64> {
        let ends = self.0.values().rev().take(NEWEST_BLOCKS).copied();
        let needed = (ends.len() / 2 + 1).max(LEAST_DESCENDANTS);
        ends.clone().find(|&end| ends.clone().filter(|&it| it == end).count() >= needed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hole_counts_once_most_blocks_descend_from_it_and_until_it_is_filled() {
        let mut descent = Descent::default();
        (10..30).for_each(|slot| descent.note_block(slot, slot - 1));
        assert_eq!(descent.common_end(), Some(9));

        // One leader's fork from a slot that was skipped.
        (31..35).for_each(|slot| descent.note_block(slot, slot - 1));
        descent.note_block(35, 29);
        assert_eq!(descent.common_end(), Some(9));

        (38..50).for_each(|slot| descent.note_block(slot, slot - 1));
        assert_eq!(descent.common_end(), Some(37));
        descent.note_block(37, 36);
        assert_eq!(descent.common_end(), Some(36));
        descent.note_block(36, 35);
        assert_eq!(descent.common_end(), Some(9));
    }
}
