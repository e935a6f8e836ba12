//! Finds a missing block that the chain runs through.
//!
//! One child proves nothing, since any leader can name a false parent. A missing block stops the
//! validator once most of the newest blocks descend from it. Each seat has its own line of blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use keelway_fragment::Root;
use keelway_fragment::alpenglow::Alpenglow;
use keelway_types::{Block, Seat, Seats, may_be_earlier};

/// About half an hour of one seat's blocks. A late block further back than that is taken to close every hole.
const MOST_ROUNDS: u64 = 4096;
/// With many seats, 100 s of 16 at 50 ms.
const MOST_BLOCKS: u64 = 32_768;
/// Four leaders' turns, so that a majority takes three of them.
const NEWEST_BLOCKS: usize = 16;
const LEAST_DESCENDANTS: usize = 3;
/// Bounds the work for each block that is logged.
const MOST_RIVALS: usize = 64;

#[derive(Default)]
pub struct Descent {
    /// The newest logged blocks, by slot.
    blocks: BTreeMap<u64, Logged>,
    /// The slot at which each one's descent ends, and its own.
    by_end: BTreeSet<(u64, u64)>,
    /// The same by that ancestor's id, where it may be in an earlier slot.
    by_far_id: BTreeSet<(Option<[u8; 16]>, u64)>,
    /// The lowest slot of each seat that was ever among them.
    lowest_slots: BTreeMap<Seat, u64>,
    pub seats: Seats,
}

/// A block by its usual id and by its Alpenglow id. In a link to a parent that has both, the usual id is only a guess.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Named {
    pub usual: Block,
    alpenglow: Option<Block>,
    /// In a link: the parent may be in an earlier slot.
    is_far: bool,
}

impl Named {
    /// A block and its parent, from the fields of its event.
    pub fn link(block: (u64, Root), parent: (u64, Root), ids: Option<Alpenglow>) -> (Self, Self) {
        let alpenglow =
            ids.map(|it| (Block::new(block.0, &it.id), Block::parent(parent.0, &it.parent_id)));
        let ((own, parents), is_far) = (alpenglow.unzip(), may_be_earlier(block.0, parent.0));
        (
            Self { usual: Block::new(block.0, &block.1), alpenglow: own, is_far: false },
            Self { usual: Block::parent(parent.0, &parent.1), alpenglow: parents, is_far },
        )
    }

    /// Whether this link leads to that block. The guess counts only for a block that was logged without an Alpenglow id.
    fn names(self, block: Self) -> bool {
        let is = |link: Block, block: Block| link == block || link == Block::in_slot(block.slot);
        match (self.alpenglow, block.alpenglow) {
            _ if self.stands_for(block) => true,
            (Some(link), Some(id)) => is(link, id),
            (link, _) => link.into_iter().chain([self.usual]).any(|link| is(link, block.usual)),
        }
    }

    /// Whether this link names that block by a later slot.
    fn stands_for(self, block: Self) -> bool {
        self.is_far && self.usual.id == block.usual.id && block.usual.slot < self.usual.slot
    }
}

impl From<Block> for Named {
    fn from(usual: Block) -> Self {
        Self { usual, alpenglow: None, is_far: false }
    }
}

struct Logged {
    block: Named,
    /// The nearest ancestor that is not known to be logged. `None` if all are, back to slot 0.
    end: Option<Named>,
}

impl Descent {
    /// Blocks may come in any order.
    pub fn note_block(&mut self, block: impl Into<Named>, parent: impl Into<Named>) {
        let block = block.into();
        let slot = block.usual.slot;
        let lowest = self.lowest_slots.entry(self.seats.of(slot)).or_insert(slot);
        *lowest = slot.min(*lowest);
        let parent = Some(parent.into()).filter(|parent| parent.usual.slot < slot);
        let end = parent.and_then(|parent| self.end_from(parent));
        self.lead_through(block, end);
        self.insert(block, end);
        if self.blocks.len() as u64 > most_blocks(self.seats.at(slot))
            && let Some(&lowest) = self.blocks.keys().next()
        {
            self.remove(lowest);
        }
    }

    /// Has the links that stand for this block lead to it, whether or not it is logged.
    pub fn note_far_parent(&mut self, block: Named) {
        self.lead_through(block, self.end_from(block));
    }

    /// Moves the descents that end at this block on to `end`.
    fn lead_through(&mut self, block: Named, end: Option<Named>) {
        let far = self.by_far_id.range((block.usual.id, 0)..=(block.usual.id, u64::MAX));
        let candidates = self.ending_in(block.usual.slot).chain(far.map(|it| &self.blocks[&it.1]));
        let descendants = candidates.filter(|it| it.end.is_some_and(|end| end.names(block)));
        Vec::from_iter(descendants.map(|it| it.block))
            .into_iter()
            .for_each(|it| self.insert(it, end));
    }

    fn insert(&mut self, block: Named, end: Option<Named>) {
        let slot = block.usual.slot;
        self.remove(slot);
        self.by_end.extend(end.map(|end| (end.usual.slot, slot)));
        self.by_far_id.extend(end.filter(|end| end.is_far).map(|end| (end.usual.id, slot)));
        self.blocks.insert(slot, Logged { block, end });
    }

    fn remove(&mut self, slot: u64) {
        if let Some(end) = self.blocks.remove(&slot).and_then(|it| it.end) {
            self.by_end.remove(&(end.usual.slot, slot));
            self.by_far_id.remove(&(end.usual.id, slot));
        }
    }

    /// The blocks whose descent ends in this slot, lowest first.
    fn ending_in(&self, slot: u64) -> impl Iterator<Item = &Logged> {
        self.by_end.range((slot, 0)..=(slot, u64::MAX)).map(|(_, own)| &self.blocks[own])
    }

    fn end_from(&self, link: Named) -> Option<Named> {
        let slot = link.usual.slot;
        let mut candidates = self.blocks.range(if link.is_far { 0 } else { slot }..=slot).rev();
        candidates.find(|(_, it)| link.names(it.block)).map_or(Some(link), |(_, it)| it.end)
    }

    /// For each seat, the ancestor at which most of its newest blocks' known descent ends. Slots past `last` were signed early.
    pub fn common_ends(&self, last: u64) -> impl Iterator<Item = Block> {
        let newest = self.blocks.range(..=last).next_back().map_or(0, |(&slot, _)| slot);
        let mut lines = BTreeMap::<_, Vec<_>>::new();
        let most = NEWEST_BLOCKS * self.seats.at(newest) as usize;
        for (&slot, logged) in self.blocks.range(..=last).rev().take(most) {
            lines.entry(self.seats.of(slot)).or_default().push(logged.end.map(|it| it.usual));
        }
        lines
            .into_values()
            .filter_map(|ends| self.most_common(&ends[..ends.len().min(NEWEST_BLOCKS)]))
    }

    fn most_common(&self, ends: &[Option<Block>]) -> Option<Block> {
        // The lowest block starts the chain if it names its parent by zeros.
        let exists = |end: &Block| end.id.is_some() || !self.is_before_first(end.slot);
        let ends = ends.iter().map(|end| end.filter(exists));
        let needed = (ends.clone().count() / 2 + 1).max(LEAST_DESCENDANTS);
        ends.clone().find(|&end| ends.clone().filter(|&it| it == end).count() >= needed)?
    }

    /// The first block that the log `lacks`, from `end` down. The log can't take one of which it has another
    /// version, and does not know its parent. So most of the blocks before it show the way, or else that version.
    pub fn first_lacking(&self, end: Block, lacks: impl Fn(u64) -> bool) -> Option<Block> {
        let is_missing = |it: &Block| lacks(it.slot) || self.has_rival_of(*it);
        let below = |end: &Block| {
            self.has_rival_of(*end).then_some(())?;
            let common = self.common_ends(end.slot.checked_sub(1)?).find(is_missing);
            common.or(self.blocks.get(&end.slot)?.end.map(|it| it.usual).filter(is_missing))
        };
        successors(Some(end), below).take(MOST_RIVALS).find(|&it| !self.has_rival_of(it))
    }

    /// The slot of the lowest block whose descent ends at `end`, which is its child.
    pub fn child_of(&self, end: Block) -> Option<u64> {
        let child = self.ending_in(end.slot).find(|it| it.end.is_some_and(|it| it.usual == end));
        child.map(|it| it.block.usual.slot)
    }

    /// Whether the slot is older than every block that its seat may go on from.
    pub fn is_before_first(&self, slot: u64) -> bool {
        let seat = self.seats.of(slot);
        !self.lowest_slots.values().any(|&it| it <= slot && seat.may_have_one_of(it..it + 1))
    }

    /// Whether the log has another version of this block, at which some descent ends.
    pub fn has_rival_of(&self, end: Block) -> bool {
        self.blocks.contains_key(&end.slot)
    }
}

/// How many of the newest blocks are kept.
pub fn most_blocks(seats: u64) -> u64 {
    (MOST_ROUNDS * seats).min(MOST_BLOCKS)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn block(slot: u64) -> Block {
        Block::new(slot, &[1; 32])
    }

    #[test]
    fn a_hole_counts_once_most_blocks_descend_from_it_and_until_it_is_filled() {
        let mut descent = Descent::default();
        let mut end_after = |links: &mut dyn Iterator<Item = (u64, u64)>| {
            links.for_each(|(slot, parent)| descent.note_block(block(slot), block(parent)));
            descent.common_ends(99).next().map(|it| it.slot)
        };
        let run = |slots: std::ops::Range<u64>| slots.map(|slot| (slot, slot - 1));
        assert_eq!(end_after(&mut run(10..30)), Some(9));

        // One leader's fork from a slot that was skipped.
        assert_eq!(end_after(&mut run(31..35).chain([(35, 29)])), Some(9));

        assert_eq!(end_after(&mut run(200..220)), Some(9));
        assert_eq!(end_after(&mut run(38..50)), Some(37));
        assert_eq!(end_after(&mut run(37..38)), Some(36));
        assert_eq!(end_after(&mut run(36..37)), Some(9));
    }

    #[test]
    fn a_link_across_a_halt_leads_to_the_block_with_its_id() {
        let end_after = |order: [u64; 5], found: Option<u64>| {
            let mut descent = Descent::default();
            for slot in order {
                let id = |slot: u64| [slot as u8; 32];
                let parent =
                    if slot == 90_000 { (24_465, id(10)) } else { (slot - 1, id(slot - 1)) };
                let (block, parent) = Named::link((slot, id(slot)), parent, None);
                descent.note_block(block, parent);
            }
            found.inspect(|&it| descent.note_far_parent(Block::new(it, &[10; 32]).into()));
            descent.common_ends(u64::MAX).next().map(|it| it.slot)
        };
        assert_eq!(end_after([9, 10, 90_000, 90_001, 90_002], None), Some(8));
        assert_eq!(end_after([90_000, 90_001, 90_002, 10, 9], None), Some(8));
        assert_eq!(end_after([90_000, 90_001, 90_002, 8, 9], None), Some(24_465));
        assert_eq!(end_after([90_000, 90_001, 90_002, 8, 9], Some(10)), Some(10));
    }

    #[test]
    fn one_seats_hole_counts_though_the_other_seats_are_whole() {
        let mut descent = Descent { seats: Seats::ONE.then(0, 4), ..Descent::default() };
        // The first block that is heard of seat 2 is later than those of the others.
        for slot in (8..100).filter(|slot| ![10, 23].contains(slot)) {
            descent.note_block(block(slot), block(slot - 4));
        }
        let inside = descent.common_ends(99).filter(|it| !descent.is_before_first(it.slot));
        assert_eq!(Vec::from_iter(inside), [block(23)]);
    }

    #[test]
    fn a_hole_is_found_below_a_slot_with_another_version() {
        // The log's version is far above the hole and names a false parent, or is just above it.
        for (twice, its_parent) in [(40, 2), (22, 21)] {
            let mut descent = Descent::default();
            for slot in (1..20).chain(21..60) {
                match slot == twice {
                    true => descent.note_block(Block::new(slot, &[2; 32]), block(its_parent)),
                    false => descent.note_block(block(slot), block(slot - 1)),
                }
            }
            assert_eq!(descent.common_ends(99).next(), Some(block(twice)));
            assert_eq!(descent.first_lacking(block(twice), |slot| slot == 20), Some(block(20)));
            assert_eq!(descent.first_lacking(block(twice), |_| false), None);
        }
    }
}
