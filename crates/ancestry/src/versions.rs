//! Which version of a slot's block was given, and which is wanted. A leader may sign several.

use std::collections::BTreeMap;
use std::ops::Range;

/// The first half of a block's id. A leader can't find two versions that share it.
pub type IdPrefix = [u8; 16];

/// The parent's id in a chain's first block. Any leader may sign it, so it means "no parent" only
/// while no older block is known. Otherwise the parent's slot still counts.
pub const NO_ID: [u8; 32] = [0; 32];

/// A block, by its slot and perhaps its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Block {
    /// Its slot.
    pub slot: u64,
    /// `None` stands for any version.
    pub id: Option<IdPrefix>,
}

impl Block {
    /// The version with this id.
    pub fn new(slot: u64, id: &[u8; 32]) -> Self {
        Self { slot, id: id.first_chunk().copied() }
    }

    /// Any version.
    pub fn in_slot(slot: u64) -> Self {
        Self { slot, id: None }
    }

    /// The parent that a block names. Any version will do for [`NO_ID`].
    pub fn parent(slot: u64, id: &[u8; 32]) -> Self {
        if *id == NO_ID { Self::in_slot(slot) } else { Self::new(slot, id) }
    }
}

/// The block that would settle a debt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Wanted {
    /// Any block of the slot.
    #[default]
    Any,
    /// The one with this id.
    Version(IdPrefix),
    /// Whichever comes, the chain may run through another one.
    Another,
}

impl Wanted {
    /// What is wanted once this id is named too.
    pub fn and(self, id: Option<IdPrefix>) -> Self {
        match (self, id) {
            (Self::Any, Some(id)) => Self::Version(id),
            (Self::Version(first), Some(id)) if first != id => Self::Another,
            _ => self,
        }
    }

    pub(crate) fn is_met_by(self, block: Block) -> bool {
        self == Self::Any || Some(self) == block.id.map(Self::Version)
    }
}

/// The given blocks whose ids are remembered.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Versions {
    blocks: BTreeMap<Block, Remembered>,
    inserted: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Remembered {
    order: u64,
    has_child: bool,
}

impl Versions {
    pub fn insert(&mut self, block: Block, has_child: bool) {
        if block.id.is_some() {
            self.inserted += 1;
            self.blocks.entry(block).or_insert(Remembered { order: self.inserted, has_child });
        }
    }

    pub fn len(&self) -> usize {
        self.blocks.len()
    }

    pub fn contains(&self, block: Block) -> bool {
        self.blocks.contains_key(&block)
    }

    /// Returns whether the block is remembered.
    pub fn note_child_of(&mut self, block: Block) -> bool {
        let found = self.blocks.range_mut(block..).next().filter(|(known, _)| {
            known.slot == block.slot && (block.id.is_none() || block.id == known.id)
        });
        found.map(|(_, known)| known.has_child = true).is_some()
    }

    pub fn within(&self, slots: Range<u64>) -> impl DoubleEndedIterator<Item = Block> {
        self.blocks
            .range(Block::in_slot(slots.start)..Block::in_slot(slots.end))
            .map(|(&block, _)| block)
    }

    pub fn remove(&mut self, slot: u64) {
        let all = Block::in_slot(slot)..=Block::new(slot, &[u8::MAX; 32]);
        self.blocks.extract_if(all, |_, _| true).for_each(drop);
    }

    pub fn remove_below(&mut self, slot: u64) {
        self.blocks.extract_if(..Block::in_slot(slot), |_, _| true).for_each(drop);
    }

    /// Keeps the `most` latest blocks with a child, and as many without. The last block before an
    /// outage has no child until the outage is filled, so live blocks must not push it out.
    pub fn keep_latest(&mut self, most: usize, is_kept: impl Fn(u64) -> bool) {
        for has_child in [true, false] {
            let alike = self.blocks.iter().filter(|(_, known)| known.has_child == has_child);
            let alike = alike.filter(|(block, _)| !is_kept(block.slot));
            let mut alike = Vec::from_iter(alike.map(|(&block, known)| (known.order, block)));
            if let Some(excess) = alike.len().checked_sub(most).filter(|&excess| excess > 0) {
                alike.select_nth_unstable(excess - 1);
                alike[..excess].iter().for_each(|(_, block)| _ = self.blocks.remove(block));
            }
        }
    }
}
