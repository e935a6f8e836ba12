//! Whole blocks, each after its parent.

mod held;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use keelway_proto::{self as proto, BlockName, FollowKind, Inventory, Refusal, block_id};

use self::held::{HeldBytes, Joined, Ticket};
use crate::{Client, Error, Follower};

/// A block with its bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WholeBlock {
    /// Its slot. A leader that lies can give a slot several blocks.
    pub slot: u64,
    /// The `root` of its last range.
    pub id: [u8; 32],
    /// Its parent's slot. If that is over 65,535 back and below the lowest slot, this may be a later one.
    /// It is 0 if that is over 65,535 back and no node has a block that old.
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
///
/// Blocks that are unfinished or lack their parent hold at most 1 GiB. Past that, their bytes are dropped,
/// and the node is asked again when their turn comes.
pub struct Blocks {
    follower: Follower,
    order: ParentsFirst,
}

impl Client {
    /// The whole blocks from `from_slot` on, or from the present slot.
    pub fn blocks(&self, from_slot: impl Into<Option<u64>>) -> Blocks {
        let has = from_slot.into().map(Inventory::from_slot).unwrap_or_default();
        // New blocks would only wait here for the old ones, and then come in a rush for one seat.
        Blocks { follower: self.follow(has).oldest_first(), order: ParentsFirst::default() }
    }
}

impl Blocks {
    /// The next block. One whose parent never comes is held until [`Self::forget_below`] passes that parent.
    pub async fn next(&mut self) -> Result<WholeBlock, Error> {
        loop {
            if let Some(block) = self.order.ready.pop_front() {
                return Ok(block);
            }
            self.order.again.drain(..).for_each(|block| self.follower.ask_again(block));
            let batch = self.follower.next_batch().await?;
            self.order.forget_below(batch.from_slot);
            for kind in batch.events.into_iter().filter_map(|event| event.kind) {
                self.order.take(kind)?;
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
pub struct BegunBlocks(BTreeMap<u64, Joined>);

impl BegunBlocks {
    /// Takes the next event, and returns the block that it completes.
    pub fn add(&mut self, kind: FollowKind) -> Result<Option<WholeBlock>, Refusal> {
        match kind {
            FollowKind::Range(range) => {
                if range.start == 0 {
                    self.0.remove(&range.slot);
                }
                self.0.entry(range.slot).or_default().append(&range);
            }
            FollowKind::Abandoned(abandoned) => _ = self.0.remove(&abandoned.slot),
            FollowKind::Block(block) => {
                let joined = self.0.remove(&block.slot).unwrap_or_default();
                joined.check_is(&block)?;
                return Ok(Some(joined.fill(without_bytes(&block)?)));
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

/// What a block's children may know it by.
#[derive(Clone, Copy)]
struct Ids {
    id: [u8; 32],
    alpenglow_id: Option<[u8; 32]>,
}

/// A whole block that has not been released.
struct Finished {
    /// Without its bytes.
    block: WholeBlock,
    ids: Ids,
    /// As consensus has it. With an Alpenglow header, the block's own `parent_id` is only the node's guess.
    named_parent_id: [u8; 32],
    bytes: Ticket,
}

impl Finished {
    /// For a block in its parent's slot. That guess counts only for a parent that came without an Alpenglow id.
    fn is_child_of(&self, parent: Ids) -> bool {
        self.named_parent_id == parent.id
            || parent
                .alpenglow_id
                .map_or(self.block.parent_id == parent.id, |id| self.named_parent_id == id)
    }
}

#[derive(Default)]
struct ParentsFirst {
    lowest_slot: u64,
    held: HeldBytes,
    begun: BTreeMap<u64, Ticket>,
    /// By their parent's slot.
    waiting: BTreeMap<u64, Vec<Finished>>,
    /// Those that are ready or have been taken, by slot.
    released: BTreeMap<u64, Vec<Ids>>,
    ready: VecDeque<WholeBlock>,
    /// The blocks whose bytes were dropped, and whose turn has come or is next.
    again: Vec<BlockName>,
}

impl ParentsFirst {
    fn take(&mut self, kind: FollowKind) -> Result<(), Refusal> {
        match kind {
            FollowKind::Range(range) => {
                let ticket = self.begun.get(&range.slot).copied();
                if let Some(mut joined) =
                    ticket.map_or_else(|| Some(Joined::default()), |it| self.held.take(it))
                {
                    joined.append(&range);
                    self.begun.insert(range.slot, self.held.put(joined));
                }
            }
            FollowKind::Abandoned(abandoned) => {
                self.begun.remove(&abandoned.slot).and_then(|it| self.held.take(it));
            }
            FollowKind::Block(block) => {
                let bytes = self.begun.remove(&block.slot);
                let bytes = bytes.unwrap_or_else(|| self.held.put(Joined::default()));
                self.held.get(bytes).map_or(Ok(()), |it| it.check_is(&block))?;
                let alpenglow_id =
                    block.alpenglow.as_ref().map(|it| block_id(&it.id)).transpose()?;
                let named_parent_id = block_id(block.named_parent_id())?;
                let block = without_bytes(&block)?;
                let ids = Ids { id: block.id, alpenglow_id };
                self.add(Finished { block, ids, named_parent_id, bytes });
            }
            FollowKind::FarParent(parent) => {
                let waiting = self.waiting.remove(&parent.slot).unwrap_or_default();
                for mut child in waiting {
                    if *parent.id == child.named_parent_id {
                        child.block.parent_slot = parent.true_slot;
                    }
                    self.add(child);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn add(&mut self, mut finished: Finished) {
        let parent_slot = finished.block.parent_slot;
        let is_first = finished.named_parent_id == [0; 32] || parent_slot >= finished.block.slot;
        let mut candidates = self.released.get(&parent_slot).into_iter().flatten();
        if let Some(parent) = candidates.find(|&&it| finished.is_child_of(it)) {
            finished.block.parent_id = parent.id;
        } else if !is_first && parent_slot >= self.lowest_slot {
            return self.waiting.entry(parent_slot).or_default().push(finished);
        }
        self.release(vec![finished]);
    }

    /// With their descendants.
    fn release(&mut self, blocks: Vec<Finished>) {
        let mut blocks = VecDeque::from(blocks);
        while let Some(Finished { block, ids, bytes, .. }) = blocks.pop_front() {
            match self.held.take(bytes) {
                _ if block.slot < self.lowest_slot => {}
                None => self.ask_again(block.slot, ids),
                Some(joined) => {
                    if let Some(waiting) = self.waiting.get_mut(&block.slot) {
                        for mut child in waiting.extract_if(.., |it| it.is_child_of(ids)) {
                            child.block.parent_id = ids.id;
                            blocks.push_back(child);
                        }
                    }
                    self.released.entry(block.slot).or_default().push(ids);
                    self.ready.push_back(joined.fill(block));
                }
            }
        }
    }

    /// Asks for a block that has lost its bytes, and at once for all its descendants that have too.
    fn ask_again(&mut self, slot: u64, ids: Ids) {
        self.again.push((slot, ids.id));
        let mut parents = vec![(slot, ids)];
        while let Some((slot, ids)) = parents.pop() {
            let Some(waiting) = self.waiting.get_mut(&slot) else { continue };
            let children = waiting.iter().filter(|it| it.is_child_of(ids));
            parents.extend(children.map(|it| (it.block.slot, it.ids)));
            let is_dropped =
                |it: &mut Finished| it.is_child_of(ids) && self.held.get(it.bytes).is_none();
            self.again
                .extend(waiting.extract_if(.., is_dropped).map(|it| (it.block.slot, it.ids.id)));
        }
    }

    fn forget_below(&mut self, slot: u64) {
        if slot <= self.lowest_slot {
            return;
        }
        self.lowest_slot = slot;
        self.begun.extract_if(..slot, |_, _| true).for_each(|(_, it)| _ = self.held.take(it));
        let still_waiting = self.waiting.split_off(&slot);
        let freed = std::mem::replace(&mut self.waiting, still_waiting);
        self.release(freed.into_values().flatten().collect());
        self.released = self.released.split_off(&slot);
        self.ready.retain(|block| block.slot >= slot);
    }
}

fn without_bytes(block: &proto::Block) -> Result<WholeBlock, Refusal> {
    let (id, parent_id) = (block_id(&block.id)?, block_id(&block.parent_id)?);
    let (slot, parent_slot) = (block.slot, block.parent_slot);
    Ok(WholeBlock { slot, id, parent_slot, parent_id, ..WholeBlock::default() })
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

    fn give(order: &mut ParentsFirst, block: WholeBlock) {
        let WholeBlock { slot, id, parent_slot, parent_id, data, .. } = block;
        let (id, parent_id, bytes) =
            (id.to_vec().into(), parent_id.to_vec().into(), data.len() as u64);
        order.take(FollowKind::Range(Range { slot, data, ..Range::default() })).unwrap();
        let block = Block { slot, id, parent_slot, parent_id, bytes, alpenglow: None };
        order.take(FollowKind::Block(block)).unwrap();
    }

    /// Bug 12204. A node gives the parent so before an upgrade, and the child after it.
    #[test]
    fn a_parent_without_an_alpenglow_id_is_known_by_its_plain_id() {
        for (parents_alpenglow_id, blocks) in [(None, 2), (Some([8; 32]), 1)] {
            let mut order = ParentsFirst::default();
            for (slot, alpenglow_id, named_parent_id) in
                [(2, Some([7; 32]), [9; 32]), (1, parents_alpenglow_id, [0; 32])]
            {
                let (block, bytes) = (block(slot, slot - 1), order.held.put(Joined::default()));
                let ids = Ids { id: block.id, alpenglow_id };
                order.add(Finished { block, ids, named_parent_id, bytes });
            }
            assert_eq!(order.ready.len(), blocks);
        }
    }

    /// Bugs 11017 and 12503.
    #[test]
    fn blocks_past_the_memory_limit_are_asked_for_again_in_one_call() {
        let mut order = ParentsFirst { held: HeldBytes::with_limit(30), ..Default::default() };
        let full = |slot| WholeBlock { data: vec![slot as u8; 10].into(), ..block(slot, slot - 1) };
        (2..=9).for_each(|slot| give(&mut order, full(slot)));
        assert!(order.again.is_empty());
        give(&mut order, full(1));
        let again = std::mem::take(&mut order.again);
        assert_eq!(Vec::from_iter(again.iter().map(|it| it.0)), [2, 3, 4, 5, 6, 7]);
        again.iter().for_each(|it| give(&mut order, full(it.0)));
        assert_eq!(order.ready, Vec::from_iter((1..=9).map(full)));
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
            blocks.into_iter().for_each(|it| give(&mut order, it));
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
        [block(2, 0), orphan, block(5, 3)].into_iter().for_each(|it| give(&mut order, it));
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
