//! Whole blocks, each after its parent.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use keelway_proto::{self as proto, BlockName, FollowKind, Inventory, Refusal, block_id};

use crate::{Client, Error, Follower};

/// A block with its bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WholeBlock {
    /// Its slot. A leader that lies can give a slot several blocks.
    pub slot: u64,
    /// The `root` of its last range.
    pub id: [u8; 32],
    /// Its parent's slot.
    pub parent_slot: u64,
    /// Its parent's id, which is all zeros for a chain's first block.
    pub parent_id: [u8; 32],
    /// Its bytes, as the leader signed them.
    pub data: Bytes,
    /// Offsets in `data` at which a batch ends.
    pub batch_ends: Vec<u32>,
}

/// Every block from a slot on, each once and after its parent, unless that is below the lowest slot.
///
/// It waits and fails over like a [`Follower`]. Dropping a pending call loses no block.
pub struct Blocks {
    follower: Follower,
    order: ParentsFirst,
}

impl Client {
    /// The whole blocks from `from_slot` on, or from the present slot.
    pub fn blocks(&self, from_slot: impl Into<Option<u64>>) -> Blocks {
        let has = from_slot.into().map(Inventory::from_slot).unwrap_or_default();
        Blocks { follower: self.follow(has), order: ParentsFirst::default() }
    }
}

impl Blocks {
    /// The next block. One whose parent never comes is held until [`Self::forget_below`] passes that parent.
    pub async fn next(&mut self) -> Result<WholeBlock, Error> {
        loop {
            if let Some(block) = self.order.ready.pop_front() {
                return Ok(block);
            }
            let batch = self.follower.next_batch().await?;
            self.order.forget_below(batch.from_slot);
            for kind in batch.events.into_iter().filter_map(|event| event.kind) {
                let ids = match &kind {
                    FollowKind::Block(proto::Block { alpenglow: Some(it), .. }) => {
                        Some((block_id(&it.id)?, block_id(&it.parent_id)?))
                    }
                    _ => None,
                };
                if let Some(block) = self.order.versions.add(kind)? {
                    self.order.add(block, ids);
                }
            }
        }
    }

    /// Raises the lowest slot. Call it as your root moves, as for [`Follower::forget_below`].
    pub fn forget_below(&mut self, slot: u64) {
        self.follower.forget_below(slot);
        self.order.forget_below(slot);
    }
}

/// Joins the ranges that a [`Follower`] gives into blocks, in the order in which they complete.
#[derive(Default)]
pub struct BegunBlocks(BTreeMap<u64, (Vec<u8>, Vec<u32>)>);

impl BegunBlocks {
    /// Takes the next event, and returns the block that it completes.
    pub fn add(&mut self, kind: FollowKind) -> Result<Option<WholeBlock>, Refusal> {
        match kind {
            FollowKind::Range(range) => {
                if range.start == 0 {
                    self.0.remove(&range.slot);
                }
                let (data, batch_ends) = self.0.entry(range.slot).or_default();
                batch_ends.extend(range.batch_ends.iter().map(|end| data.len() as u32 + end));
                data.extend_from_slice(&range.data);
            }
            FollowKind::Abandoned(abandoned) => _ = self.0.remove(&abandoned.slot),
            FollowKind::Block(block) => {
                let (slot, parent_slot) = (block.slot, block.parent_slot);
                let (data, batch_ends) = self.0.remove(&slot).unwrap_or_default();
                if data.len() as u64 != block.bytes {
                    return Err(Refusal::Invalid(format!(
                        "the ranges of slot {slot} are not its block"
                    )));
                }
                let (id, parent_id) = (block_id(&block.id)?, block_id(&block.parent_id)?);
                let data = data.into();
                return Ok(Some(WholeBlock { slot, id, parent_slot, parent_id, data, batch_ends }));
            }
            _ => {}
        }
        Ok(None)
    }

    /// Lets go of the ranges of lower slots.
    pub fn forget_below(&mut self, slot: u64) {
        self.0 = self.0.split_off(&slot);
    }
}

/// A block, and the id by which its children name it under Solana's rules.
type Named = (WholeBlock, Option<[u8; 32]>);

#[derive(Default)]
struct ParentsFirst {
    lowest_slot: u64,
    versions: BegunBlocks,
    /// By their parent.
    waiting: BTreeMap<BlockName, Vec<Named>>,
    /// The `id` of each that is ready or has been taken, by either of its ids.
    released: BTreeMap<BlockName, [u8; 32]>,
    ready: VecDeque<WholeBlock>,
}

impl ParentsFirst {
    /// `alpenglow` is the block's Alpenglow id and the one that names its parent. Its `parent_id` is then only the node's guess.
    fn add(&mut self, block: WholeBlock, alpenglow: Option<([u8; 32], [u8; 32])>) {
        let (own_id, parent_id) = alpenglow.unzip();
        let parent = (block.parent_slot, parent_id.unwrap_or(block.parent_id));
        let is_first = parent.1 == [0; 32] || block.slot == 0;
        if let Some(&parent_id) = self.released.get(&parent) {
            self.release(vec![(WholeBlock { parent_id, ..block }, own_id)]);
        } else if is_first || block.parent_slot < self.lowest_slot {
            self.release(vec![(block, own_id)]);
        } else {
            self.waiting.entry(parent).or_default().push((block, own_id));
        }
    }

    /// With their descendants.
    fn release(&mut self, blocks: Vec<Named>) {
        let mut blocks = VecDeque::from(blocks);
        while let Some((block, alpenglow_id)) = blocks.pop_front() {
            for name in
                [Some(block.id), alpenglow_id].into_iter().flatten().map(|id| (block.slot, id))
            {
                let children = self.waiting.remove(&name).into_iter().flatten();
                blocks.extend(
                    children.map(|(it, id)| (WholeBlock { parent_id: block.id, ..it }, id)),
                );
                self.released.insert(name, block.id);
            }
            self.ready.push_back(block);
        }
    }

    fn forget_below(&mut self, slot: u64) {
        if slot <= self.lowest_slot {
            return;
        }
        self.lowest_slot = slot;
        self.versions.forget_below(slot);
        let still_waiting = self.waiting.split_off(&(slot, [0; 32]));
        let freed = std::mem::replace(&mut self.waiting, still_waiting);
        self.release(freed.into_values().flatten().collect());
        self.released = self.released.split_off(&(slot, [0; 32]));
        self.ready.retain(|block| block.slot >= slot);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use keelway_proto::{Abandoned, Block, Range};
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn block(slot: u64, parent_slot: u64) -> WholeBlock {
        let [id, parent_id] = [slot, parent_slot].map(|it| [it as u8; 32]);
        WholeBlock { slot, id, parent_slot, parent_id, ..Default::default() }
    }

    #[test]
    fn each_block_of_a_tree_comes_once_and_after_its_parent() {
        for seed in 0..100 {
            let (mut random, mut order) =
                (ChaCha8Rng::seed_from_u64(seed), ParentsFirst::default());
            order.forget_below(10);
            let mut blocks =
                Vec::from_iter((10..40).map(|it| block(it, it - random.random_range(1..5))));
            blocks.shuffle(&mut random);
            blocks.into_iter().for_each(|it| order.add(it, None));
            let mut given = BTreeSet::new();
            for block in order.ready {
                assert!(block.parent_slot < 10 || given.contains(&block.parent_slot));
                assert!(given.insert(block.slot));
            }
            assert_eq!(given.len(), 30);
        }
    }

    #[test]
    fn a_block_waits_for_the_version_that_it_names_until_that_is_forgotten() {
        let mut order = ParentsFirst::default();
        let orphan = WholeBlock { parent_id: [9; 32], ..block(3, 2) };
        [block(2, 0), orphan, block(5, 3)].into_iter().for_each(|it| order.add(it, None));
        assert_eq!(order.ready, [block(2, 0)]);
        order.forget_below(4);
        assert_eq!(order.ready, [block(5, 3)]);
        assert!(order.waiting.is_empty());
    }

    #[test]
    fn an_abandoned_version_leaves_no_byte_in_the_next() {
        let range = |start, data: &'static str| {
            let batch_ends = vec![data.len() as u32];
            FollowKind::Range(Range { start, data: data.into(), batch_ends, ..Default::default() })
        };
        let id = Bytes::from_static(&[1; 32]);
        let end = Block { id: id.clone(), parent_id: id, bytes: 3, ..Default::default() };
        let abandoned = FollowKind::Abandoned(Abandoned::default());
        let kinds =
            [range(0, "old"), abandoned, range(0, "ne"), range(32, "w"), FollowKind::Block(end)];
        let mut begun = BegunBlocks::default();
        let block = kinds.into_iter().find_map(|kind| begun.add(kind).unwrap()).unwrap();
        assert_eq!((&block.data[..], block.batch_ends), (&b"new"[..], vec![2, 3]));
    }
}
