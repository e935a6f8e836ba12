//! What a follower has. The consumer and the node each keep one and note the same events in it, so
//! the consumer's copy is all that another call needs.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::{
    Alpenglow, BegunVersion, Block, Conflict, FollowKind, FollowRequest, ReadMark, Refusal,
};

/// The most entries in a [`FollowRequest`]. A node also ends a call whose inventory outgrows this.
pub const MOST_ENTRIES: usize = 32_768;
/// Longer than the name of any kind of conflict.
const LONGEST_KIND_BYTES: usize = 32;

/// A block's slot and id.
pub type BlockName = (u64, [u8; 32]);

/// How far a follower has got in one version of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Begun {
    /// The `end` of its last range.
    pub next_index: u32,
    /// The `root` of its last range.
    pub last_root: [u8; 32],
}

impl Block {
    /// Whether an `UpdateParent` marker begins at this offset in its bytes.
    pub fn is_voided_at(&self, offset: u32) -> bool {
        offset > 0 && self.alpenglow.as_ref().is_some_and(|it| it.void_bytes == offset)
    }

    /// Its id, and its Alpenglow id if it has one.
    pub fn ids(&self) -> impl Iterator<Item = &Bytes> {
        std::iter::once(&self.id).chain(self.alpenglow.as_ref().map(|it| &it.id))
    }

    /// The parent's id as consensus has it.
    pub fn named_parent_id(&self) -> &Bytes {
        self.alpenglow.as_ref().map_or(&self.parent_id, |it| &it.parent_id)
    }
}

/// The blocks, begun versions and conflicts that a follower has, from its lowest slot on.
///
/// The default has nothing, and starts at the present.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory {
    lowest_slot: Option<u64>,
    is_early: bool,
    /// Each with its parent, as consensus names it.
    blocks: BTreeMap<BlockName, BlockName>,
    /// The `id` of each that has an Alpenglow id, by that.
    alpenglow_ids: BTreeMap<BlockName, [u8; 32]>,
    begun: BTreeMap<u64, Begun>,
    /// By slot and kind.
    conflicts: BTreeSet<(u64, String)>,
    read_to: Option<ReadMark>,
}

impl Inventory {
    /// It has nothing, and wants this slot and all higher ones.
    pub fn from_slot(slot: u64) -> Self {
        Self { lowest_slot: Some(slot), ..Self::default() }
    }

    /// Asks for new ranges before they are durable. Replay them, but save and vote on nothing until their `block`.
    pub fn early(self, is_early: bool) -> Self {
        Self { is_early, ..self }
    }

    /// Whether it asks for [early](Self::early) ranges.
    pub fn is_early(&self) -> bool {
        self.is_early
    }

    /// Takes in a batch's `read_to`, after its events. The next call then gives the `drop` and
    /// `overload` events since that batch.
    pub fn note_read_to(&mut self, read_to: Option<ReadMark>) {
        self.read_to = read_to;
    }

    /// The `read_to` of the last batch that it has.
    pub fn read_to(&self) -> Option<ReadMark> {
        self.read_to
    }

    /// `None` until a node has said which slot is the present one.
    pub fn lowest_slot(&self) -> Option<u64> {
        self.lowest_slot
    }

    /// Whether this slot is at or above the lowest.
    pub fn wants(&self, slot: u64) -> bool {
        Some(slot) >= self.lowest_slot
    }

    /// Raises the lowest slot. It never goes down.
    pub fn forget_below(&mut self, slot: u64) {
        if Some(slot) > self.lowest_slot {
            self.lowest_slot = Some(slot);
            self.blocks = self.blocks.split_off(&(slot, [0; 32]));
            self.alpenglow_ids = self.alpenglow_ids.split_off(&(slot, [0; 32]));
            self.begun = self.begun.split_off(&slot);
            self.conflicts = self.conflicts.split_off(&(slot, String::new()));
        }
    }

    /// Takes in an event, unless it is below the lowest slot. It fails if a root is not 32 bytes.
    pub fn note(&mut self, event: &FollowKind) -> Result<(), Refusal> {
        match event {
            _ if event.slot().is_some_and(|slot| !self.wants(slot)) => {}
            FollowKind::Range(range) => {
                let begun = Begun { next_index: range.end, last_root: root(&range.root)? };
                self.begun.insert(range.slot, begun);
            }
            FollowKind::Block(block) => {
                let parent = (block.parent_slot, root(block.named_parent_id())?);
                self.blocks.insert((block.slot, root(&block.id)?), parent);
                if let Some(it) = &block.alpenglow {
                    self.alpenglow_ids.insert((block.slot, root(&it.id)?), root(&block.id)?);
                }
                self.begun.remove(&block.slot);
            }
            FollowKind::Abandoned(abandoned) => _ = self.begun.remove(&abandoned.slot),
            FollowKind::Conflict(it) => _ = self.conflicts.insert((it.slot, it.kind.clone())),
            _ => {}
        }
        Ok(())
    }

    /// Takes a whole block off the list, so that the next call gives it again.
    pub fn forget_block(&mut self, (slot, id): BlockName) {
        self.blocks.remove(&(slot, id));
        let of_slot = (slot, [0; 32])..=(slot, [u8::MAX; 32]);
        self.alpenglow_ids.extract_if(of_slot, |_, it| *it == id).for_each(drop);
    }

    /// How many entries its request has.
    pub fn entries(&self) -> usize {
        self.blocks.len() + self.begun.len() + self.conflicts.len()
    }

    /// The slot that has about half of the entries below it.
    pub fn middle_slot(&self) -> Option<u64> {
        self.slot_above(self.entries() / 2)
    }

    /// The slot that has about so many entries below it.
    pub fn slot_above(&self, entries: usize) -> Option<u64> {
        let mut slots = Vec::from_iter(self.blocks.keys().map(|block| block.0));
        slots.extend(self.begun.keys().chain(self.conflicts.iter().map(|conflict| &conflict.0)));
        slots.sort_unstable();
        slots.get(entries).copied()
    }

    /// Each whole block with its parent, oldest first.
    pub fn blocks(&self) -> impl Iterator<Item = (BlockName, BlockName)> {
        self.blocks.iter().map(|(&block, &parent)| (block, parent))
    }

    /// Whether it has this block whole, by either of its ids.
    pub fn has_block(&self, block: BlockName) -> bool {
        self.blocks.contains_key(&block) || self.alpenglow_ids.contains_key(&block)
    }

    /// Whether it has any whole block of this slot.
    pub fn has_block_in(&self, slot: u64) -> bool {
        self.blocks.range((slot, [0; 32])..=(slot, [u8::MAX; 32])).next().is_some()
    }

    /// The slot's version that is under way.
    pub fn begun(&self, slot: u64) -> Option<Begun> {
        self.begun.get(&slot).copied()
    }

    /// Whether it has had this kind of conflict in this slot.
    pub fn has_conflict(&self, slot: u64, kind: &str) -> bool {
        self.conflicts.contains(&(slot, kind.into()))
    }

    /// The refusal for more than [`MOST_ENTRIES`].
    pub fn too_long() -> Refusal {
        Refusal::Invalid(format!(
            "a follower may have at most {MOST_ENTRIES} blocks, begun versions and conflicts; \
             call again with a higher `from_slot`"
        ))
    }
}

fn root(bytes: &[u8]) -> Result<[u8; 32], Refusal> {
    let wrong = |_| Refusal::Invalid(format!("an id or root is 32 bytes, not {}", bytes.len()));
    bytes.try_into().map_err(wrong)
}

impl TryFrom<FollowRequest> for Inventory {
    type Error = Refusal;

    fn try_from(request: FollowRequest) -> Result<Self, Refusal> {
        let FollowRequest { from_slot, blocks, begun, conflicts, early, read_to } = request;
        if blocks.len() + begun.len() + conflicts.len() > MOST_ENTRIES {
            return Err(Self::too_long());
        }
        let invalid = |slot, what| Err(Refusal::Invalid(format!("slot {slot} is listed {what}")));
        let mut has = Self { lowest_slot: from_slot, is_early: early, read_to, ..Self::default() };
        for block in blocks {
            has.note(&FollowKind::Block(block))?;
        }
        for conflict in conflicts {
            if conflict.kind.len() > LONGEST_KIND_BYTES {
                return invalid(conflict.slot, "with a kind of conflict that is too long");
            }
            has.note(&FollowKind::Conflict(conflict))?;
        }
        for BegunVersion { slot, next_index, last_root } in begun {
            let begun = Begun { next_index, last_root: root(&last_root)? };
            if next_index == 0 {
                return invalid(slot, "as begun, but its next index is 0");
            } else if has.wants(slot) && has.begun.insert(slot, begun).is_some() {
                return invalid(slot, "with two begun versions");
            }
        }
        Ok(has)
    }
}

impl From<&Inventory> for FollowRequest {
    fn from(has: &Inventory) -> Self {
        let copy = |root: [u8; 32]| Bytes::copy_from_slice(&root);
        let by_id =
            BTreeMap::from_iter(has.alpenglow_ids.iter().map(|(it, &id)| ((it.0, id), it.1)));
        let blocks = has.blocks().map(|((slot, id), (parent_slot, parent_id))| Block {
            slot,
            id: copy(id),
            parent_slot,
            parent_id: copy(parent_id),
            bytes: 0,
            alpenglow: by_id.get(&(slot, id)).map(|&id| Alpenglow {
                id: copy(id),
                parent_id: copy(parent_id),
                void_bytes: 0,
            }),
        });
        let begun = has.begun.iter().map(|(&slot, at)| BegunVersion {
            slot,
            next_index: at.next_index,
            last_root: copy(at.last_root),
        });
        let conflict = |(slot, kind)| Conflict { slot, kind, ..Conflict::default() };
        Self {
            from_slot: has.lowest_slot,
            blocks: blocks.collect(),
            begun: begun.collect(),
            conflicts: has.conflicts.iter().cloned().map(conflict).collect(),
            early: has.is_early,
            read_to: has.read_to,
        }
    }
}

impl FollowKind {
    /// The slot that this event is about, if it is about one.
    pub fn slot(&self) -> Option<u64> {
        match self {
            Self::Range(it) => Some(it.slot),
            Self::Block(it) => Some(it.slot),
            Self::Abandoned(it) => Some(it.slot),
            Self::Conflict(it) => Some(it.slot),
            Self::Missing(it) => Some(it.slot),
            Self::FarParent(it) => Some(it.slot),
            Self::Drop(it) => Some(it.slot),
            Self::Overload(_) | Self::Restart(_) => None,
        }
    }
}
