//! Gives blocks in order, and infers from their parent links which slots are missing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::once;
use std::ops::Range;

use keelway_fragment::Root;
use keelway_reassembly::{ANCHOR_SLOTS, holes_under};
use rangemap::RangeSet;

use super::search::{Search, Wanted};
use super::{BlockName, Sources, Step};

/// Bounds a walk back through blocks that nobody lists.
const MOST_WANTED: usize = 8192;
/// No block names a parent further back.
const FURTHEST_PARENT_SLOTS: u64 = u16::MAX as u64;

/// A block, unless only its links are needed, and its parent.
pub(super) type Linked<B> = (Option<B>, BlockName);

/// The blocks of some slots, one at a time. Its memory does not grow with their number.
pub struct History<S: Sources> {
    pub(super) store: S,
    pub(super) slots: Range<u64>,
    pub(super) search: Search,
    pub(super) wanted: BTreeMap<BlockName, Wanted>,
    /// The blocks that were dealt with or named as missing, by slot and half of the id.
    told: BTreeSet<(u64, [u8; 16])>,
    /// The slots that a gap has named.
    named: RangeSet<u64>,
    /// Gaps that are yet to be given.
    gaps: VecDeque<Step<S::Block>>,
    /// How many blocks past the range have had their links read.
    blocks_past_end: u64,
    /// The last block that had to wait for its parent, and that parent.
    pub(super) waiting: Option<(BlockName, Linked<S::Block>)>,
    is_done: bool,
}

fn shortened((slot, id): BlockName) -> (u64, [u8; 16]) {
    (slot, std::array::from_fn(|byte| id[byte]))
}

impl<S: Sources> History<S> {
    /// Asks nobody until [`Self::next`] is called.
    pub fn new(store: S, slots: Range<u64>) -> Self {
        let search = Search::new(store.peers(), slots.start);
        let (wanted, told, named, gaps, blocks_past_end, waiting) = Default::default();
        let is_done = slots.is_empty();
        Self { store, slots, search, wanted, told, named, gaps, blocks_past_end, waiting, is_done }
    }

    /// The next block or hole, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Step<S::Block>>, S::Error> {
        while self.gaps.is_empty() && !self.is_done {
            let looks_on = self.blocks_past_end < ANCHOR_SLOTS
                && self.holes_under(self.slots.end - 1).next().is_some();
            let end_of_use = if looks_on { u64::MAX } else { self.slots.end };
            self.follow_listings(end_of_use).await;
            let tail = self.hole_below(self.slots.end);
            let is_tail_unknown = !tail.is_empty() && self.blocks_past_end == 0;
            match self.wanted.pop_first().filter(|((slot, _), _)| *slot < end_of_use) {
                Some((name, wanted)) => {
                    if let Some(block) = self.take(name, wanted).await? {
                        return Ok(Some(Step::Block(block)));
                    }
                }
                None if !is_tail_unknown => match self.untold_far_parent() {
                    Some(slot) if self.find_holder(slot..slot + 1).await => {}
                    Some(slot) => self.name_gap(slot, None).await?,
                    None => self.is_done = true,
                },
                None if self.find_holder(tail.start..u64::MAX).await => {}
                None => {
                    self.check_contact(tail.start).await?;
                    self.gaps.push_back(Step::Missing { slots: tail.clone(), id: None });
                    self.named.insert(tail);
                }
            }
        }
        Ok(self.gaps.pop_front())
    }

    /// Fetches the lowest wanted block, and returns it if it is to be given. It is put back if its
    /// parent has to come first.
    async fn take(
        &mut self,
        name: BlockName,
        wanted: Wanted,
    ) -> Result<Option<S::Block>, S::Error> {
        let Some((block, parent)) = self.fetch(name, &wanted).await? else {
            if wanted.is_parent {
                self.name_gap(name.0, Some(name.1)).await?;
            }
            return Ok(None);
        };
        let names_a_parent = (self.slots.start..name.0).contains(&parent.0) && parent.1 != [0; 32];
        if !names_a_parent || self.told.contains(&shortened(parent)) {
            self.note_told(name);
            self.blocks_past_end += u64::from(name.0 >= self.slots.end);
            return Ok(block.filter(|_| name.0 < self.slots.end));
        }
        self.wanted.insert(name, wanted);
        self.waiting = Some((name, (block, parent)));
        let hole = self.hole_below(parent.0 + 1);
        if hole.is_empty() || !self.find_holder(hole).await {
            // A walk back by id from far past the range would fetch much, and give nothing.
            let is_far = parent.0 >= self.slots.end.saturating_add(ANCHOR_SLOTS);
            if !is_far && self.wanted.len() < MOST_WANTED {
                self.wanted.entry(parent).or_default().is_parent = true;
            } else {
                self.name_gap(parent.0, Some(parent.1)).await?;
            }
        }
        Ok(None)
    }

    /// Names a parent that can't be had, and the holes in which its own ancestors may lie.
    async fn name_gap(&mut self, slot: u64, id: Option<Root>) -> Result<(), S::Error> {
        let holes: RangeSet<u64> = self.holes_under(slot).chain(once(slot..slot + 1)).collect();
        if let Some(lowest) = holes.first().filter(|hole| hole.start < self.slots.end) {
            self.check_contact(lowest.start).await?;
        }
        for hole in holes {
            let id = id.filter(|_| hole.end == slot + 1 && slot < self.slots.end);
            let slots = hole.start..hole.end.min(self.slots.end);
            self.gaps.extend((!slots.is_empty()).then_some(Step::Missing { slots, id }));
            self.named.insert(hole);
        }
        id.inspect(|&id| self.note_told((slot, id)));
        Ok(())
    }

    /// A slot of the range that nothing was told of, though a block past those that were read names it.
    fn untold_far_parent(&self) -> Option<u64> {
        let read_to = self.told.last().map_or(0, |(slot, _)| *slot);
        let slots =
            self.slots.start.max(read_to.saturating_sub(FURTHEST_PARENT_SLOTS))..self.slots.end;
        let far_parents = self.store.far_parents();
        far_parents.within(slots).flatten().find(|&slot| !self.hole_below(slot + 1).is_empty())
    }

    fn known_below(&self, end: u64) -> Option<u64> {
        let told = self.told.range(..(end, [0; 16])).next_back().map(|(slot, _)| *slot);
        let named = self.named.overlapping(0..end).next_back().map(|run| run.end.min(end) - 1);
        told.max(named)
    }

    /// It looks no further back than it looks ahead, so a range's gaps don't depend on where it ends.
    fn holes_under(&self, slot: u64) -> impl Iterator<Item = Range<u64>> {
        let anchor = self.told.range(..(slot, [0; 16])).nth_back(ANCHOR_SLOTS as usize - 1);
        let floor = anchor.map_or(self.slots.start, |(slot, _)| *slot);
        holes_under(slot, floor, |end| self.known_below(end))
    }

    fn note_told(&mut self, name: BlockName) {
        self.told.insert(shortened(name));
        while let Some(&(slot, _)) = self.told.first()
            && name.0.saturating_sub(slot) > FURTHEST_PARENT_SLOTS
        {
            self.named.remove(0..slot + 1);
            self.told.pop_first();
        }
    }

    /// The slots just below `end` of which nothing has been told.
    fn hole_below(&self, end: u64) -> Range<u64> {
        self.known_below(end).map_or(self.slots.start, |slot| slot + 1)..end
    }

    /// Whether the block was dealt with or named as missing.
    pub(super) fn is_told(&self, name: BlockName) -> bool {
        self.told.contains(&shortened(name))
    }
}
