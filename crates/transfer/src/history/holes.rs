//! Gives blocks in order, and decides which empty slots are gaps and which were skipped.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use keelway_ancestry::{
    ANCHOR_SLOTS, Ancestry, Block, FURTHEST_PARENT_SLOTS, NO_ID, Seat, SlotSet,
};
use keelway_fragment::Root;

use super::far::FarLinks;
use super::first_block::FirstBlock;
use super::later_blocks::LaterBlocks;
use super::search::Search;
use super::wanted::{Pace, Wanted};
use super::{BlockName, Sources, Step};

/// Bounds a walk back through blocks that nobody lists.
const MOST_WANTED: usize = 8192;
/// So many gaps may wait for a later block, so that holders who all trickle don't keep the call silent.
const MOST_OVERDUE: usize = 16;
/// A seat may stay empty for good. So once the other seats have gone on past the range for this many
/// rounds, the call stops waiting for its blocks, and names its empty slots as gaps.
const MOST_ROUNDS_AWAITED: u64 = 256;

/// A block, unless only its links are needed, and its parent.
pub(super) type Linked<B> = (Option<B>, BlockName);

/// The blocks of some slots, one at a time. Its memory does not grow with their number.
pub struct History<S: Sources> {
    pub(super) store: S,
    pub(super) slots: Range<u64>,
    pub(super) search: Search,
    pub(super) wanted: BTreeMap<BlockName, Wanted>,
    pub(super) pace: Pace,
    /// What the caller was told. A block that was named as missing counts as given.
    pub(super) ancestry: Ancestry,
    later_blocks: LaterBlocks,
    /// The tip when the call began. Blocks of later slots may have come since they were listed.
    pub(super) tip: u64,
    /// Peers that are not followed must list every slot too.
    pub(super) asks_all: bool,
    /// Every peer that could be reached was asked about the empty slots below this one.
    pub(super) passed: u64,
    /// A missing parent from this slot on puts no slot of the range in doubt. `None` until that is known.
    doubts_end: Option<u64>,
    /// The call has stopped reading though some seat had no anchor above its empty slots.
    has_given_up_on_seat: bool,
    /// The slots that have had no leader at some time in the call. An epoch that comes meanwhile may
    /// be too late for the peers' lists.
    unscheduled: SlotSet,
    /// What is yet to be given.
    pub(super) steps: VecDeque<Step<S::Block>>,
    /// The blocks that ran out of time, and whose gaps have not been given yet.
    overdue: BTreeSet<BlockName>,
    /// The last block that had to wait for its parent, and that parent.
    pub(super) waiting: Option<(BlockName, Linked<S::Block>)>,
    /// `None` until the rest of the range is done.
    pub(super) far_links: Option<FarLinks>,
    /// The slots that the log knows as far parents, but that have turned out to stand for earlier ones.
    pub(super) stand_ins: SlotSet,
    /// After a halt, nothing is forgotten below this slot, so that every seat has had time for a block.
    resuming_until: u64,
    is_done: bool,
}

impl<S: Sources> History<S> {
    /// Asks nobody until [`Self::next`] is called.
    pub fn new(store: S, slots: Range<u64>) -> Self {
        let search = Search::new(store.peers(), store.relatives(), &slots);
        Self {
            asks_all: true,
            search,
            wanted: BTreeMap::new(),
            pace: Pace::default(),
            ancestry: Ancestry::from_floor(slots.start),
            later_blocks: LaterBlocks::new(store.seats()),
            tip: store.tip(),
            passed: slots.start,
            doubts_end: None,
            has_given_up_on_seat: false,
            unscheduled: SlotSet::default(),
            steps: VecDeque::new(),
            overdue: BTreeSet::new(),
            waiting: None,
            far_links: None,
            resuming_until: 0,
            stand_ins: SlotSet::default(),
            is_done: slots.is_empty(),
            store,
            slots,
        }
    }

    /// The next block or hole, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Step<S::Block>>, S::Error> {
        if self.search.is_for_holes && !self.is_done {
            return self.look_again().await;
        }
        while self.steps.is_empty() && !self.is_done {
            let end_of_use = self.end_of_use();
            let unscheduled = self.store.unscheduled();
            unscheduled.within(self.slots.clone()).for_each(|run| self.unscheduled.insert_run(run));
            self.list_on(end_of_use).await?;
            let lowest = self.wanted.keys().next().map_or(u64::MAX, |(slot, _)| *slot);
            if self.passed < self.slots.end && lowest >= self.slots.end {
                self.pass_over(self.slots.end).await?;
            } else if lowest < end_of_use
                && let Some((name, wanted)) = self.wanted.pop_first()
            {
                self.fetch_ahead();
                self.take(name, wanted).await?;
            } else {
                self.follow_far_link().await?;
            }
        }
        Ok(self.steps.pop_front())
    }

    /// Whether the log is damaged at any of these slots, as far as the call has found.
    pub fn has_damage(&self, slots: Range<u64>) -> bool {
        self.search.damaged.within(slots).next().is_some()
    }

    /// Whether any of these slots has had no leader during the call.
    pub fn has_unscheduled(&self, slots: Range<u64>) -> bool {
        self.unscheduled.within(slots).next().is_some()
    }

    /// The slot up to which blocks are read. The answer for a slot must not depend on where the range
    /// ends, so that takes in every near child of a block that could bear on the range.
    fn end_of_use(&mut self) -> u64 {
        if self.passed < self.slots.end {
            return self.slots.end;
        }
        if self.doubts_end.is_none() {
            let (end, top) = (self.slots.end, self.later_blocks.last().map_or(0, |slot| slot + 1));
            let is_in_doubt = self.unanchored_holes().next().is_some();
            self.has_given_up_on_seat = is_in_doubt && self.has_outrun_seat(top);
            if !is_in_doubt || self.has_given_up_on_seat {
                self.doubts_end =
                    Some(if self.later_blocks.has_anchor() { top.max(end) } else { end });
            }
        }
        self.doubts_end.map_or(u64::MAX, |end| end.saturating_add(ANCHOR_SLOTS))
    }

    /// The empty slots of the range in which a later block of their seat may yet have missing ancestors.
    fn unanchored_holes(&self) -> impl Iterator<Item = Range<u64>> {
        self.holes_from(0..self.slots.end, |seat| {
            self.later_blocks.newest_anchor(seat).unwrap_or(0)
        })
    }

    /// Whether some seat below `top` has an anchor far past the range.
    fn has_outrun_seat(&self, top: u64) -> bool {
        let (seats, end) = (self.later_blocks.seats, self.slots.end);
        let far = end.saturating_add(MOST_ROUNDS_AWAITED * seats.at(top));
        far < top && seats.among(far..top).any(|it| self.later_blocks.newest_anchor(it) > Some(far))
    }

    /// Takes on the next parent that is named from far above the range, or else ends the call.
    async fn follow_far_link(&mut self) -> Result<(), S::Error> {
        let end = self.doubts_end.unwrap_or(u64::MAX);
        if let Some(parent) = self.next_far_parent(end).await? {
            return self.want_parent(parent).await;
        }
        if self.ask_all(end).await? {
            return Ok(());
        }
        // The log remembers a far parent's slot for longer than its child.
        let far_parents = self.store.far_parents().without(&self.stand_ins);
        let untold = far_parents.within(self.slots.clone()).find_map(|run| self.holes(run).next());
        if let Some(hole) = untold {
            return self.name_gap(hole.start, None).await;
        }
        let mut unshown = SlotSet::from_runs(self.unshown_holes(self.slots.end));
        if self.has_given_up_on_seat {
            self.unanchored_holes().for_each(|hole| unshown.insert_run(hole));
        }
        self.holes(self.unasked_from()..self.slots.end).for_each(|hole| unshown.insert_run(hole));
        let unscheduled = self.unscheduled.within(self.slots.clone());
        unscheduled.flat_map(|run| self.holes(run)).for_each(|hole| unshown.insert_run(hole));
        let last_hole = self.holes(self.slots.clone()).last();
        if let Some(hole) = last_hole.filter(|_| self.doubts_contact() || !unshown.is_empty()) {
            self.check_contact(hole.start).await?;
        }
        unshown.within(self.slots.clone()).for_each(|hole| self.name_slots(hole, None));
        self.name_overdue(u64::MAX);
        self.is_done = true;
        Ok(())
    }

    /// Fetches the lowest wanted block, and gives it. It is put back if its parent has to come first.
    async fn take(&mut self, name: BlockName, wanted: Wanted) -> Result<(), S::Error> {
        let Some((block, parent)) = self.fetch(name, &wanted).await? else {
            if wanted.is_parent {
                self.name_gap(name.0, Some(name.1)).await?;
            }
            return Ok(());
        };
        let true_parent = self.true_parent(name.0, parent).await?;
        let parent = true_parent.unwrap_or(parent);
        let names_a_parent = true_parent.is_some()
            && (self.slots.start..name.0).contains(&parent.0)
            && !self.starts_chain(name.0, parent).await?;
        if names_a_parent && parent.0 < self.ancestry.floor() {
            // The call has forgotten whether it gave that block. To give it now could repeat it for ever.
            self.check_contact(parent.0).await?;
            self.give(parent.0, missing(parent.0..parent.0 + 1, Some(parent.1)));
        } else if names_a_parent && !self.is_told(parent) {
            self.wanted.insert(name, wanted);
            self.waiting = Some((name, (block, parent)));
            // Past the range, only the followed peers have listed so far.
            if parent.0 >= self.search.end {
                self.search.end = parent.0 + 1;
                return Ok(());
            }
            return self.want_parent(parent).await;
        }
        self.overdue.remove(&name);
        self.pass_over(name.0.min(self.slots.end)).await?;
        if let Some(block) = block.filter(|_| name.0 < self.slots.end) {
            self.give(name.0, Step::Block(block));
        }
        self.ancestry.note_block(Block::new(name.0, &name.1), None);
        if self
            .later_blocks
            .last()
            .is_some_and(|it| name.0.saturating_sub(it) >= FURTHEST_PARENT_SLOTS)
        {
            let slots = MOST_ROUNDS_AWAITED * self.later_blocks.seats.at(name.0);
            self.resuming_until = name.0.saturating_add(slots);
        }
        self.later_blocks.insert(name.0, |slot| self.store.leader(slot));
        self.forget_under(name.0).await
    }

    /// Has every peer asked for a parent that nobody lists.
    async fn want_parent(&mut self, parent: BlockName) -> Result<(), S::Error> {
        // A walk back by id from far past the range would fetch much, and give nothing.
        let is_far = parent.0 >= self.slots.end.saturating_add(ANCHOR_SLOTS);
        if is_far || parent.1 == NO_ID || self.wanted.len() >= MOST_WANTED {
            return self.name_gap(parent.0, Some(parent.1)).await;
        }
        self.wanted.entry(parent).or_default().is_parent = true;
        Ok(())
    }

    /// Moves on to `end`. That tells the caller that no peer has a block of the empty slots on the way,
    /// so it fails while no peer answers. Those that are yet to come, have no leader, that the log
    /// can't read, or that not every member can be asked about, are gaps.
    async fn pass_over(&mut self, end: u64) -> Result<(), S::Error> {
        // A walk back by id gives blocks of slots that were passed, and their gaps must come in between.
        let from = if self.names_every_hole() { self.slots.start } else { self.passed };
        let holes = Vec::from_iter(self.holes(from..end));
        let mut gaps = SlotSet::default();
        for hole in &holes {
            self.search.damaged.within(hole.clone()).for_each(|run| gaps.insert_run(run));
            // Those at the end of the range are named last, together with the empty slots before them.
            if end < self.slots.end {
                gaps.insert_run(hole.start.max(self.unasked_from())..hole.end);
                self.unscheduled.within(hole.clone()).for_each(|run| gaps.insert_run(run));
            }
        }
        if let Some(hole) = holes.first().filter(|_| self.doubts_contact() || !gaps.is_empty()) {
            self.check_contact(hole.start).await?;
        }
        gaps.within(0..end).for_each(|run| self.name_slots(run, None));
        self.passed = self.passed.max(end);
        Ok(())
    }

    /// Names a parent that can't be had, and the holes in which its own ancestors may lie.
    async fn name_gap(&mut self, slot: u64, id: Option<Root>) -> Result<(), S::Error> {
        let anchor = self.later_blocks.anchor_under(slot);
        // A second gap for a slot is news only if it has another id.
        let is_news = id != Some(NO_ID) || !self.ancestry.ended().contains(slot);
        let mut holes = SlotSet::from_iter(is_news.then_some(slot));
        self.holes(anchor.unwrap_or(0)..slot).for_each(|hole| holes.insert_run(hole));
        if let Some(lowest) = holes.first().filter(|&lowest| lowest < self.slots.end) {
            self.check_contact(lowest).await?;
        }
        for hole in holes.within(0..slot + 1) {
            let id = id.filter(|_| hole.end == slot + 1 && slot < self.slots.end);
            self.name_slots(hole, id);
        }
        id.inspect(|id| self.ancestry.note_block(Block::new(slot, id), None));
        Ok(())
    }

    /// Gives a gap for those of these slots that are in the range.
    pub(super) fn name_slots(&mut self, hole: Range<u64>, id: Option<Root>) {
        let slots = hole.start..hole.end.min(self.slots.end);
        if !slots.is_empty() {
            self.give(slots.start, missing(slots, id));
        }
        self.ancestry.note_ended(hole.start..=hole.end - 1);
    }

    /// Gives a step of this slot. A caller resumes after its last step, so the gaps up to there go first.
    fn give(&mut self, slot: u64, step: Step<S::Block>) {
        self.name_overdue(slot);
        self.steps.push_back(step);
    }

    /// Holds back the gap of a block that ran out of time. The node's own link may have been the cause,
    /// and if the next block names this one as its parent, it gets all the time that it needs.
    pub(super) fn put_off_gap(&mut self, name: BlockName) {
        self.ancestry.note_ended(name.0..=name.0);
        self.overdue.insert(name);
        if let Some(&(slot, _)) = self.overdue.iter().nth_back(MOST_OVERDUE) {
            self.name_overdue(slot);
        }
    }

    /// Gives the gaps that were put off, up to this slot.
    pub(super) fn name_overdue(&mut self, last: u64) {
        let due = self.overdue.extract_if(..=(last, [u8::MAX; 32]), |_| true);
        self.steps.extend(due.map(|(slot, id)| missing(slot..slot + 1, Some(id))));
    }

    /// The runs among these slots that nothing was told of, as far as the call remembers.
    pub(super) fn holes(&self, slots: Range<u64>) -> impl Iterator<Item = Range<u64>> + use<'_, S> {
        let first = slots.start.max(self.ancestry.floor()).min(slots.end);
        self.ancestry.ended().holes(first..slots.end)
    }

    /// Nothing shows that a slot was skipped if not every member can be asked, or if its seat is forgotten.
    fn names_every_hole(&self) -> bool {
        self.store.is_downstream() || self.slots.start < self.later_blocks.seats.known_from()
    }

    /// The peers' lists don't rule out a block of an empty slot from this one on.
    fn unasked_from(&self) -> u64 {
        if self.names_every_hole() { self.slots.start } else { self.tip }
    }

    /// The part of each hole among these slots from the lowest slot that `first_of` gives for a seat in it.
    fn holes_from(
        &self,
        slots: Range<u64>,
        first_of: impl Fn(Seat) -> u64,
    ) -> impl Iterator<Item = Range<u64>> {
        let seats = self.later_blocks.seats;
        let known = self.ancestry.floor().max(slots.start)..slots.end;
        let firsts = BTreeMap::from_iter(seats.among(known).map(|seat| (seat, first_of(seat))));
        let lowest = firsts.values().min().map_or(slots.end, |&first| first.max(slots.start));
        self.holes(lowest..slots.end).filter_map(move |hole| {
            let first = seats.among(hole.clone()).map(|seat| firsts[&seat]).min()?;
            Some(hole.start.max(first)..hole.end).filter(|part| !part.is_empty())
        })
    }

    /// An empty slot of the seat from this one on is not shown to have been skipped.
    fn skipped_below(&self, seat: Seat) -> u64 {
        self.later_blocks.reach(seat, |slot| self.store.leader(slot)).min(self.tip)
    }

    fn unshown_holes(&self, end: u64) -> impl Iterator<Item = Range<u64>> {
        self.holes_from(0..end, |seat| self.skipped_below(seat))
    }

    /// Forgets the slots that no block from `slot` on can name, once those of its seat are shown to be
    /// skipped. The empty ones of a seat that has had no block since are gaps.
    async fn forget_under(&mut self, slot: u64) -> Result<(), S::Error> {
        let floor = slot.min(self.slots.end).saturating_sub(FURTHEST_PARENT_SLOTS);
        if floor > self.ancestry.floor() && slot >= self.resuming_until {
            let floor = floor.min(self.skipped_below(self.later_blocks.seats.of(slot)));
            let unshown = Vec::from_iter(self.unshown_holes(floor));
            if let Some(hole) = unshown.first().filter(|_| self.doubts_contact()) {
                self.check_contact(hole.start).await?;
            }
            unshown.into_iter().for_each(|hole| self.name_slots(hole, None));
            self.ancestry.raise_floor(floor);
            self.later_blocks.forget_below(floor);
        }
        Ok(())
    }

    /// Whether the call has read some block of this slot.
    pub(super) fn has_block_of(&self, slot: u64) -> bool {
        self.later_blocks.contains(slot)
    }

    /// Whether the call has read a block that this one would come after.
    pub(super) fn has_block_before(&self, first: FirstBlock) -> bool {
        self.later_blocks.firsts().any(|slot| first.comes_after(slot))
    }

    /// Whether the block was dealt with or named as missing.
    pub(super) fn is_told(&self, name: BlockName) -> bool {
        self.ancestry.has(Block::new(name.0, &name.1))
            || (name.1 == NO_ID && self.has_block_of(name.0))
    }
}

fn missing<B>(slots: Range<u64>, id: Option<Root>) -> Step<B> {
    Step::Missing { slots, id: id.filter(|id| *id != NO_ID) }
}
