//! Tells a slot that was missed from one that its leader skipped.
//!
//! A slot without a block may simply have been skipped. It is *owed* only once a block descends
//! from it. [`Ancestry`] holds one reader's view of the chain, and keeps one rule for it: **every
//! ancestor of a block that was given ends by a deadline**, in a block or in a notice that there is none.
//!
//! The sequencer keeps one for the log, each cursor one for its consumer, and History one for each
//! call. A client's fill reports its blocks to the cursor. Nothing here reads a clock or does I/O.
//!
//! ```
//! use keelway_ancestry::{Ancestry, Block};
//!
//! let mut chain = Ancestry::from_floor(10);
//! chain.note_block(Block::in_slot(10), None);
//! chain.note_block(Block::in_slot(12), Some(Block::in_slot(10)));
//! assert_eq!(chain.owed().count(), 0, "slot 11 was skipped");
//!
//! // Block 15 is missing, and its own parent may be in any slot that has not been seen.
//! chain.note_block(Block::in_slot(16), Some(Block::in_slot(15)));
//! assert_eq!(Vec::from_iter(chain.holes_under(15)), [13..16, 11..12]);
//! ```

mod fate;
mod forget;
mod seats;
mod slot_set;
mod versions;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use itertools::Itertools;

pub use fate::{Fate, Fates};
pub use seats::{Seat, Seats};
pub use slot_set::SlotSet;
use versions::Versions;
pub use versions::{Block, IdPrefix, NO_ID, Wanted};

/// The search for a missing block's ancestors stops at this many known slots of its seat in a row. No one leader
/// can sign that many. If a fork hides an ancestor under them, the missing block itself is still named.
pub const ANCHOR_SLOTS: u64 = 32;

/// The greatest distance that a block can state for its parent.
pub const FURTHEST_PARENT_SLOTS: u64 = u16::MAX as u64;

/// Whether the parent of the block in `slot` may be in an earlier slot than the one that it names. The
/// greatest distance stands for any greater one too, as after a long halt. The parent's id then says which.
pub fn may_be_earlier(slot: u64, parent_slot: u64) -> bool {
    slot.checked_sub(parent_slot) == Some(FURTHEST_PARENT_SLOTS)
}

/// Why a slot is owed, and since when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Debt {
    /// The block that would settle it.
    pub wanted: Wanted,
    /// When its timer started, on the reader's own clock. `None` until [`Ancestry::start_timers`].
    pub since: Option<Duration>,
}

/// Slots that are owed, though the view has forgotten which of them have ended.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Doubt {
    /// They may be more than are really owed, but never fewer.
    pub slots: SlotSet,
    /// As for a [`Debt`].
    pub since: Option<Duration>,
}

/// One reader's view of the chain. See the [crate] docs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ancestry {
    /// The reader is not told of lower slots. Their debts are kept, since the floor may fall.
    floor: u64,
    seats: Seats,
    /// The reader has had a block of these slots, or a notice that there is none.
    ended: SlotSet,
    /// Part of a block of these has come. They will end by themselves, so they are no holes.
    begun: SlotSet,
    /// The parents that begun or abandoned slots name.
    parents: BTreeMap<u64, u64>,
    versions: Versions,
    /// An owed slot that has ended stands for the holes under it.
    owed: BTreeMap<u64, Debt>,
    /// A lower slot that counts as ended may really be a hole.
    forgotten_below: u64,
    doubt: Doubt,
    /// How many more slots retire before old ids and parents are next forgotten.
    until_sweep: usize,
}

impl Ancestry {
    /// An empty view, for a reader that wants the slots from `floor` on.
    pub fn from_floor(floor: u64) -> Self {
        Self { floor, ..Self::default() }
    }

    /// The lowest slot that the reader is told of.
    pub fn floor(&self) -> u64 {
        self.floor
    }

    /// Moves the lowest slot that the reader is told of.
    pub fn set_floor(&mut self, floor: u64) {
        self.floor = floor;
    }

    /// Says which seat each slot has. Until then, there is one seat.
    pub fn set_seats(&mut self, seats: Seats) {
        self.seats = seats;
    }

    /// The slots that have ended.
    pub fn ended(&self) -> &SlotSet {
        &self.ended
    }

    /// The owed slots, lowest first, those under the floor included.
    pub fn owed(&self) -> impl DoubleEndedIterator<Item = (u64, Debt)> + ExactSizeIterator {
        self.owed.iter().map(|(&slot, &debt)| (slot, debt))
    }

    /// The debt on one slot, if it is owed.
    pub fn debt(&self, slot: u64) -> Option<Debt> {
        self.owed.get(&slot).copied()
    }

    /// Whether this very version of a block was given, as far as the view remembers.
    pub fn has(&self, block: Block) -> bool {
        self.versions.contains(block)
    }

    /// The remembered blocks whose ids are known, lowest first.
    pub fn blocks(&self) -> impl DoubleEndedIterator<Item = Block> {
        self.blocks_in(0..u64::MAX)
    }

    /// Those of them that are in these slots.
    pub fn blocks_in(&self, slots: Range<u64>) -> impl DoubleEndedIterator<Item = Block> + use<'_> {
        self.versions.within(slots)
    }

    /// The parents that slots without a block name, by slot.
    pub fn parents(&self) -> &BTreeMap<u64, u64> {
        &self.parents
    }

    /// Notes a block that the reader was given. Its parent is owed, unless that was given too.
    pub fn note_block(&mut self, block: Block, parent: Option<Block>) {
        // Note the parent first. Once the block's own slot has ended, a hole above the parent would be
        // hidden.
        if let Some(parent) = parent.filter(|parent| parent.slot < block.slot) {
            self.owe(parent);
            // The true parent is likeliest in the block's own seat, which may have stopped before the others.
            if may_be_earlier(block.slot, parent.slot) && !self.has(parent) {
                let own = self.seats.of(block.slot).slots_in(0..parent.slot + 1).next_back();
                own.into_iter().for_each(|slot| self.owe(Block::in_slot(slot)));
            }
        }
        let is_named = self.debt(block.slot).is_some_and(|debt| debt.wanted.is_met_by(block));
        if is_named {
            self.owed.remove(&block.slot);
        }
        self.parents.remove(&block.slot);
        self.versions.insert(block, is_named);
        self.note_ended(block.slot..=block.slot);
    }

    /// Notes that part of a slot's block has come, and the parent that it names, if just one.
    pub fn note_begun(&mut self, slot: u64, parent: Option<u64>) {
        if !self.ended.contains(slot) && !self.begun.contains(slot) {
            self.begun.insert(slot);
        }
        match parent.filter(|&parent| parent < slot) {
            None => _ = self.parents.remove(&slot),
            Some(parent) => {
                let is_news = self.parents.insert(slot, parent) != Some(parent);
                if is_news && self.owed.contains_key(&slot) {
                    self.owe_ancestors(Block::in_slot(parent));
                }
            }
        }
    }

    /// Notes that the reader was told how these slots ended. A debt on one stays, for the holes under it.
    pub fn note_ended(&mut self, slots: RangeInclusive<u64>) {
        self.begun.remove_slots(slots.clone());
        self.dismiss_doubt(slots.clone());
        self.ended.insert_slots(slots);
    }

    /// Takes back [`Self::note_ended`], for slots that turn out not to have ended for the reader.
    pub fn reopen(&mut self, slots: RangeInclusive<u64>) {
        self.ended.remove_slots(slots);
    }

    /// Notes that a given block names this one as its parent. If the id is left out, any ending of
    /// the slot will do. If not, a version that the view has forgotten counts as another one.
    pub fn owe(&mut self, parent: Block) {
        if parent.id.is_some() || !self.ended.contains(parent.slot) {
            self.owe_ancestors(parent);
        } else if self.may_be_forgotten_hole(parent.slot) {
            self.add_doubt(parent.slot, None);
        }
    }

    /// Follows the links from `ancestor` down to a given block, or as far as they are known.
    fn owe_ancestors(&mut self, ancestor: Block) {
        let mut next = Some(ancestor);
        while let Some(block) = next.filter(|&block| !self.versions.note_child_of(block)) {
            if !self.ended.contains(block.slot) || self.has_holes_under(block.slot) {
                let debt = self.owed.entry(block.slot).or_default();
                debt.wanted = debt.wanted.and(block.id);
            }
            next = self.parents.get(&block.slot).map(|&parent| Block::in_slot(parent));
        }
    }

    /// Owes the holes under these slots, because the chain may run through a block of theirs whose
    /// parent is unknown. The earliest timer among their own debts runs on.
    pub fn owe_holes_under(&mut self, slots: RangeInclusive<u64>) {
        let slot = *slots.start();
        let debts = self.owed.extract_if(slots, |_, _| true);
        let since = debts.filter_map(|(_, debt)| debt.since).min();
        if self.has_holes_under(slot) {
            self.owed.insert(slot, Debt { wanted: Wanted::Another, since });
        }
    }

    /// Puts back a debt that [`Self::owed`] gave.
    pub fn restore_debt(&mut self, slot: u64, debt: Debt) {
        self.owed.insert(slot, debt);
    }

    /// Starts the timers that are not running. Those of slots from `coming` on start again, since
    /// no block is late before its slot's own time.
    pub fn start_timers(&mut self, now: Duration, coming: u64) {
        for (&slot, debt) in &mut self.owed {
            let is_timed = (self.floor..coming).contains(&slot);
            debt.since = Some(debt.since.filter(|_| is_timed).unwrap_or(now));
        }
        if !self.doubt.slots.is_empty() {
            self.doubt.since.get_or_insert(now);
        }
    }

    /// Starts the timer of one slot's debt, unless it is running.
    pub fn start_timer(&mut self, slot: u64, now: Duration) {
        self.owed.entry(slot).and_modify(|debt| _ = debt.since.get_or_insert(now));
        if self.doubt.slots.contains(slot) {
            self.doubt.since.get_or_insert(now);
        }
    }

    /// Settles the debts on these slots, which are in order, and returns the slots that the reader
    /// must be told of. The `held` ones are left out, and a debt stays while one of its holes is held.
    pub fn settle(&mut self, due: &[u64], held: &SlotSet) -> SlotSet {
        self.settle_at_most(usize::MAX, due, held).unwrap_or_else(|holes| holes)
    }

    /// Like [`Self::settle`]. If those slots are in more than `most` runs, it returns them as an error, and the debts stay.
    pub fn settle_at_most(
        &mut self,
        most: usize,
        due: &[u64],
        held: &SlotSet,
    ) -> Result<SlotSet, SlotSet> {
        let (mut missing, mut settled) = (SlotSet::default(), Vec::new());
        let mut walks = BTreeMap::new();
        for &slot in due.iter().rev() {
            let (walked_to, is_held) =
                walks.entry(self.seats.of(slot)).or_insert((u64::MAX, false));
            // Skip a slot that the walk from a higher one of its seat has passed, since that covered its holes.
            if slot < *walked_to {
                let holes = Vec::from_iter(self.holes_under(slot));
                *walked_to = holes.last().map_or(*walked_to, |hole| hole.start);
                *is_held = holes.iter().any(|hole| held.within(hole.clone()).next().is_some());
                missing.insert_runs(holes.into_iter().flat_map(|hole| held.holes(hole)));
            }
            settled.extend((!*is_held).then_some(slot));
        }
        let is_too_much = missing.runs().len() > most;
        settled.iter().filter(|_| !is_too_much).for_each(|slot| _ = self.owed.remove(slot));
        // The missing ancestors may go on below the floor. Keep a debt there, in case the floor falls
        // later.
        let mut lowest = due.iter().unique_by(|&&slot| self.seats.of(slot));
        if let Some(under) = self.floor.checked_sub(1)
            && lowest.any(|&slot| self.holes_between(under, slot).any(|hole| hole.start == under))
        {
            self.owed.entry(under).or_default();
        }
        if is_too_much {
            return Err(missing);
        }
        self.note_all_ended(&missing);
        Ok(missing)
    }

    /// Like [`Self::note_ended`], for many runs.
    pub fn note_all_ended(&mut self, slots: &SlotSet) {
        // A seat that was long empty has thousands of holes, and filling each alone would move all runs above it.
        self.ended.insert_runs(slots.within(0..u64::MAX));
        slots.runs().for_each(|run| self.note_ended(run));
    }

    /// The highest slot below `end` that may hold a missing ancestor, among the debts whose timer passes `test`.
    pub fn last_missing_below(
        &self,
        end: u64,
        test: impl Fn(Option<Duration>) -> bool,
    ) -> Option<u64> {
        let last_under = |(&slot, _): (&u64, &Debt)| {
            let hole = self.holes_under(slot).find(|hole| hole.start < end)?;
            Some(hole.end.min(end) - 1)
        };
        // A slot that has not ended may yet name its own parent. Of the others, each seat's nearest reaches lowest.
        let above = self.owed.range(end..).filter(|(slot, _)| self.ended.contains(**slot));
        let above = above.filter(|(_, debt)| test(debt.since));
        let above = above.unique_by(|(slot, _)| self.seats.of(**slot)).find_map(last_under);
        let mut below = self.owed.range(..end).rev().filter(|(_, debt)| test(debt.since));
        let doubted = self.doubt.slots.last_below(end).filter(|_| test(self.doubt.since));
        above.or_else(|| below.find_map(last_under)).max(doubted.filter(|&it| it >= self.floor))
    }

    /// The stretches of unknown slots that may hold a missing block of `slot` and its ancestors, highest first.
    ///
    /// The nearest known slot proves nothing, since it may be a fork's or a liar's. So the stretches go
    /// down to the floor, or to [`ANCHOR_SLOTS`] known slots in a row. If 100..=140 and 143 are known,
    /// slot 145 gives `144..146` and `141..143`.
    ///
    /// With several seats, only the slot's own seat must be known for that long, or an empty seat would draw
    /// every search down to the floor. The other seats' holes on the way still count, since a parent may be there.
    pub fn holes_under(&self, slot: u64) -> impl Iterator<Item = Range<u64>> {
        self.holes_between(self.floor, slot)
    }

    /// The first slot of the [`ANCHOR_SLOTS`] rounds before `end`.
    pub fn anchor_under(&self, end: u64) -> u64 {
        end.saturating_sub(ANCHOR_SLOTS * self.seats.at(end.saturating_sub(1)))
    }

    /// It counts holes under the floor too, since that may fall.
    fn has_holes_under(&self, slot: u64) -> bool {
        self.holes_between(0, slot).next().is_some()
    }

    /// Whether over two thirds of the seat's slots in the [`ANCHOR_SLOTS`] rounds from `first` on have only part of
    /// a block. No block may then have owed their ancestors, so they are no anchor.
    fn is_half_heard(&self, seat: Seat, first: u64) -> bool {
        let slots = seat.slots_in(first..first.saturating_add(ANCHOR_SLOTS * seat.stride()));
        let parts = slots.filter(|&it| self.parents.contains_key(&it) || self.begun.contains(it));
        3 * parts.count() as u64 > 2 * ANCHOR_SLOTS
    }

    /// Whether the seat's last one of these slots is unknown, on a chain with several seats. The unbroken
    /// stretch above may then be another seat's gap, which has named only a part of this seat's outage.
    fn goes_on_under(&self, seat: Seat, slots: Range<u64>) -> bool {
        let is_unknown = |slot| !self.ended.contains(slot) && !self.begun.contains(slot);
        seat.stride() > 1 && seat.slots_in(slots).next_back().is_some_and(is_unknown)
    }

    fn holes_between(&self, floor: u64, slot: u64) -> impl Iterator<Item = Range<u64>> {
        let (seat, mut end) = (self.seats.of(slot), slot.saturating_add(1));
        let anchor_under = move |end| self.anchor_under(end).max(floor);
        let mut anchor = anchor_under(end);
        std::iter::from_fn(move || {
            loop {
                while end <= anchor && anchor > floor && self.is_half_heard(seat, anchor) {
                    anchor = anchor_under(anchor);
                }
                if end <= anchor && self.goes_on_under(seat, floor..end) {
                    anchor = anchor_under(end);
                }
                if end <= anchor {
                    return None;
                }
                let sets = [&self.ended, &self.begun].into_iter();
                let known = sets.filter_map(|set| set.within(0..end).next_back());
                let known = known.max_by_key(|run| run.end).unwrap_or(0..0);
                let start = known.end.max(floor);
                if start < end {
                    if seat.may_have_one_of(start..end) {
                        anchor = anchor.min(anchor_under(start));
                    }
                    return Some(start..std::mem::replace(&mut end, start));
                }
                end = known.start;
            }
        })
        .fuse()
    }
}
