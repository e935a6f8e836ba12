//! Gives blocks in order, and asks an [`Ancestry`] of their parent links which slots are missing.

use std::collections::{BTreeMap, VecDeque};
use std::iter::once;
use std::ops::Range;

use keelway_ancestry::{ANCHOR_SLOTS, Ancestry, Block};
use keelway_fragment::Root;
use rangemap::RangeSet;

use super::far::FarLinks;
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
    /// What the caller was told. A block that was named as missing counts as given.
    pub(super) ancestry: Ancestry,
    /// Gaps that are yet to be given.
    pub(super) gaps: VecDeque<Step<S::Block>>,
    /// How many blocks past the range have had their links read.
    blocks_past_end: u64,
    /// The last block that had to wait for its parent, and that parent.
    pub(super) waiting: Option<(BlockName, Linked<S::Block>)>,
    /// `None` until the rest of the range is done.
    pub(super) far_links: Option<FarLinks>,
    is_done: bool,
}

impl<S: Sources> History<S> {
    /// Asks nobody until [`Self::next`] is called.
    pub fn new(store: S, slots: Range<u64>) -> Self {
        let search = Search::new(store.peers(), slots.start);
        let ancestry = Ancestry::from_floor(slots.start);
        let (wanted, gaps, blocks_past_end, waiting) = Default::default();
        let is_done = slots.is_empty();
        Self {
            store,
            slots,
            search,
            wanted,
            ancestry,
            gaps,
            blocks_past_end,
            waiting,
            far_links: None,
            is_done,
        }
    }

    /// The next block or hole, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Step<S::Block>>, S::Error> {
        while self.gaps.is_empty() && !self.is_done {
            let looks_on = self.blocks_past_end < ANCHOR_SLOTS
                && self.ancestry.near_holes_under(self.slots.end - 1).next().is_some();
            let end_of_use = if looks_on { u64::MAX } else { self.slots.end };
            self.follow_listings(end_of_use).await;
            let tail = self.ancestry.hole_below(self.slots.end);
            let is_tail_unknown = !tail.is_empty() && self.blocks_past_end == 0;
            match self.wanted.pop_first().filter(|((slot, _), _)| *slot < end_of_use) {
                Some((name, wanted)) => {
                    self.fetch_ahead();
                    if let Some(block) = self.take(name, wanted).await? {
                        return Ok(Some(Step::Block(block)));
                    }
                }
                None if !is_tail_unknown => self.follow_far_link().await?,
                None if self.find_holder(tail.start..u64::MAX).await => {}
                None => {
                    self.check_contact(tail.start).await?;
                    self.gaps.push_back(Step::Missing { slots: tail.clone(), id: None });
                    self.ancestry.note_ended(tail.start..=tail.end - 1);
                }
            }
        }
        Ok(self.gaps.pop_front())
    }

    /// Takes on the next parent that is named from far above the range, or else ends the call.
    async fn follow_far_link(&mut self) -> Result<(), S::Error> {
        if let Some(parent) = self.next_far_parent().await? {
            self.wanted.entry(parent).or_default().is_parent = true;
            return Ok(());
        }
        // The log remembers a far parent's slot for longer than its child.
        match self.untold_far_parent() {
            Some(slot) if self.find_holder(slot..slot + 1).await => {}
            Some(slot) => self.name_gap(slot, None).await?,
            None => self.is_done = true,
        }
        Ok(())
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
        if !names_a_parent || self.is_told(parent) {
            self.note_told(name);
            self.blocks_past_end += u64::from(name.0 >= self.slots.end);
            return Ok(block.filter(|_| name.0 < self.slots.end));
        }
        self.wanted.insert(name, wanted);
        self.waiting = Some((name, (block, parent)));
        let hole = self.ancestry.hole_below(parent.0 + 1);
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
        // It looks no further back than it looks ahead, so a range's gaps don't depend on where it ends.
        let holes: RangeSet<u64> =
            self.ancestry.near_holes_under(slot).chain(once(slot..slot + 1)).collect();
        if let Some(lowest) = holes.first().filter(|hole| hole.start < self.slots.end) {
            self.check_contact(lowest.start).await?;
        }
        for hole in holes {
            let id = id.filter(|_| hole.end == slot + 1 && slot < self.slots.end);
            let slots = hole.start..hole.end.min(self.slots.end);
            self.gaps.extend((!slots.is_empty()).then_some(Step::Missing { slots, id }));
            self.ancestry.note_ended(hole.start..=hole.end - 1);
        }
        id.inspect(|&id| self.note_told((slot, id)));
        Ok(())
    }

    /// A slot of the range that nothing was told of, though a block past those that were read names it.
    fn untold_far_parent(&self) -> Option<u64> {
        self.store
            .far_parents()
            .within(self.slots.clone())
            .flatten()
            .find(|&slot| !self.ancestry.hole_below(slot + 1).is_empty())
    }

    fn note_told(&mut self, (slot, id): BlockName) {
        self.ancestry.note_block(Block::new(slot, &id), None);
        self.ancestry.raise_floor(slot.saturating_sub(FURTHEST_PARENT_SLOTS));
    }

    /// Whether the block was dealt with or named as missing.
    pub(super) fn is_told(&self, name: BlockName) -> bool {
        self.ancestry.has(Block::new(name.0, &name.1))
    }
}
