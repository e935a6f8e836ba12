//! The slots that a consumer is owed, and that its log will never give.
//!
//! A log accounts for each slot from its floor on with a block, an `abandoned` or a `gap`. A consumer
//! can be owed older ones: it started from an older slot, or its cursor is from another log. Those
//! end in a `gap` of its own, and are closed for it. If the log gets one after all, it comes as `late`.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use keelway_ancestry::{Block, SlotSet};
use keelway_proto::runs::Runs;
use keelway_sequencer::SequencerSnapshot;

use super::Cursor;

/// A third of a default window's leaders could name 56 parents. The log answers each with a block or a gap.
pub(super) const MOST_DEBTS: usize = 128;
/// With more debts than this, only some endings sweep them.
const DEBTS_SWEPT_PER_EVENT: usize = 8;
/// A gap for trimmed slots leaves out this many runs of the newest unseen ones for each seat, so it has few pieces.
const MOST_SPARED_HOLES: usize = 64;
/// Four times the slots that a default window admits ahead of its tip.
const MOST_CURRENT_SLOTS: u64 = 64;
/// If the log has given no block and no gap for the holes under a slot in this long, they were skipped.
const LONGEST_WAIT: Duration = Duration::from_secs(2 * 3600);

/// What a consumer must be told of slots that it will not get.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Loss {
    /// It has a part of this one.
    OpenSlot(u64),
    /// It has nothing of these.
    Gap(RangeInclusive<u64>),
    /// The cursor has forgotten whether these have ended for it.
    Doubt(RangeInclusive<u64>),
}

impl Cursor {
    /// From here on the consumer is owed this slot and all higher ones.
    pub(crate) fn owe_from(&mut self, slot: u64) {
        let first = self.owed_from.map_or(slot, |from| from.min(slot));
        *self.owed_from = Some(first);
        self.ancestry.set_floor(first.max(self.from_slot));
    }

    /// Notes that the consumer was given a range. Most change nothing here, and so keep the cursor's text.
    pub(crate) fn note_range(&mut self, slot: u64) {
        if self.owed_from.is_none_or(|first| slot < first) {
            self.owe_from(slot);
        }
    }

    /// Notes that the consumer was given a block, as ranges or as `late`.
    pub(crate) fn note_block(&mut self, slot: u64, parent: Option<u64>) {
        // Even where the cursor has forgotten the holes, a gap shows that its slots and the one below have ended.
        let is_told = |parent: u64| {
            self.blockless.slots.overlaps(&(parent..=parent.saturating_add(1)))
                && self.ancestry.ended().contains(parent)
        };
        let parent = parent.filter(|&parent| parent >= self.from_slot && !is_told(parent));
        self.ancestry.note_block(Block::in_slot(slot), parent.map(Block::in_slot));
        self.open.remove(&slot);
        self.note_told(slot..=slot, false);
        self.stay_small();
    }

    /// Notes that the consumer was told that these slots ended without a block.
    pub(crate) fn note_blockless(&mut self, slots: RangeInclusive<u64>, may_come_late: bool) {
        let was_open = self.open.extract_if(slots.clone(), |_, _| true).count() > 0;
        // Such a gap only announces a late block. The consumer is owed nothing around it.
        if !was_open && may_come_late && self.is_past(&slots) {
            return self.note_told(slots, true);
        }
        self.owe_from(*slots.start());
        self.ancestry.note_ended(slots.clone());
        // A closed slot is named only in doubt, unless it ended before the start. The consumer may have had
        // its block, and a `late` must say so.
        let named = self.blockless.before_start.gaps(&slots).filter(|_| !was_open);
        let doubted =
            named.flat_map(|run| self.closed.within(*run.start()..run.end().saturating_add(1)));
        let doubted = Vec::from_iter(doubted);
        self.note_told(slots.clone(), may_come_late);
        doubted.into_iter().for_each(|run| self.blockless.slots.remove(run.start..=run.end - 1));
        self.note_unknown_parent(slots);
    }

    /// Notes that the chain may run through a block of these slots whose parent the consumer does not know.
    pub(crate) fn note_unknown_parent(&mut self, slots: RangeInclusive<u64>) {
        self.ancestry.owe_holes_under(slots);
        self.stay_small();
    }

    /// Notes that the consumer got the block of an ended slot elsewhere, so that the log may not know its parent.
    pub(crate) fn note_filled(&mut self, slot: u64, parent: Option<u64>) {
        if !self.is_over(slot) || slot < self.from_slot {
            return;
        }
        self.note_block(slot, parent);
        parent.inspect(|&parent| self.ancestry.start_timer(parent, Duration::ZERO));
        // No event has named the slots that ended before the consumer began.
        let below_start = self.owed_from.and_then(|first| first.checked_sub(1));
        while let Some(slots) = below_start.and_then(|below| self.unnamed_above(below)) {
            self.blockless.before_start.remove(slots.clone());
            self.closed.remove_slots(slots.clone());
            self.ancestry.reopen(slots.clone());
            self.unavailable.insert_slots(slots);
        }
    }

    pub(super) fn limit_debts(&mut self) {
        // No release reads more than twice as many back from a text. That is over a third of any default window.
        let (debts, most) =
            (self.ancestry.owed().len(), self.scaled(MOST_DEBTS).min(2 * MOST_DEBTS));
        // A sweep searches under each debt. One that it would drop owes nothing, and so can wait.
        if debts <= most
            && !self.next_seq.is_multiple_of(1 + (debts / DEBTS_SWEPT_PER_EVENT) as u64)
        {
            return;
        }
        // One leader may have signed far ahead, so the chain's place is taken from below the newest run.
        let newest = self.ancestry.ended().runs().rev().take(2).map(|run| *run.end()).min();
        let stale_below =
            newest.unwrap_or(0).saturating_sub(self.slot_length.slots_in(LONGEST_WAIT));
        self.ancestry.limit_debts(most, stale_below);
    }

    /// Gives up on the missing ancestors below `end` that this log does not know to be owed.
    /// Returns whether there is anything to tell.
    pub(crate) fn expire_orphaned_parents(&mut self, end: u64) -> bool {
        self.give_up_through(self.ancestry.last_missing_below(end, |since| since.is_some()));
        self.next_loss().is_some()
    }

    /// Whether a parent is missing that the log does not know to be owed.
    pub(crate) fn has_orphaned_parent(&self) -> bool {
        self.ancestry.last_missing_below(u64::MAX, |since| since.is_some()).is_some()
    }

    /// Notes that the log will give no slot below `floor`. If the consumer's chain is whole across
    /// that line, its holes below it were skipped. If not, unseen blocks may descend from any of them.
    pub(crate) fn note_floor(&mut self, floor: u64) {
        self.correct_first_tip(floor);
        if self.owed_from.is_some_and(|first| first < floor) {
            self.give_up_through(match self.is_over(floor - 1) {
                true => self.ancestry.last_missing_below(floor, |_| true),
                false => Some(floor - 1),
            });
        }
    }

    /// Notes that the log ended these slots in events that the consumer will never read. They may
    /// have been skipped, so it is told of them only once they are owed.
    pub(crate) fn note_unread(&mut self, slots: &SlotSet) {
        for run in slots.within(0..u64::MAX) {
            if self.ancestry.last_missing_below(run.end, |_| true) >= Some(run.start) {
                self.unavailable.insert_run(run);
            }
        }
    }

    fn give_up_through(&mut self, last: Option<u64>) {
        if let Some((first, last)) = self.owed_from.zip(last) {
            self.unavailable.insert_slots(first..=last);
        }
    }

    /// Gives up what the consumer lacks of the slots that had begun before this point. The chain
    /// has not passed the slots from `tip` on, so no gap may name them.
    pub(crate) fn skip_slots_before(&mut self, before: &SequencerSnapshot, tip: Option<u64>) {
        let begun = before.open.runs().chain(finished_runs(before));
        let open = self.open.keys().filter(|&&slot| before.has_begun(slot));
        let begun: Runs = begun.collect();
        let mut lacked = self.lacked_of(begun.iter().cloned());
        // A leader may have signed early, so unseen slots that are not final may be still to come.
        let recent = before.missed.final_below..=u64::MAX;
        let unseen: Vec<_> = begun.gaps(&recent).collect();
        unseen
            .into_iter()
            .rev()
            .take(MOST_SPARED_HOLES * self.slot_length.seats() as usize)
            .for_each(|hole| lacked.remove(hole));
        let current = lacked.iter().rev().flat_map(|run| run.clone().rev());
        let current = current.take_while(|&slot| tip.is_some_and(|tip| slot >= tip));
        let most_current = self.slot_length.scale_slots(MOST_CURRENT_SLOTS) as usize;
        let current = current.take(most_current).filter(|&slot| before.has_begun(slot));
        let current: Vec<_> = current.collect();
        let lost: Vec<_> = open.map(|&slot| slot..=slot).chain(lacked).collect();
        // As open slots, each of them is abandoned instead.
        current.into_iter().for_each(|slot| _ = self.open.entry(slot).or_default());
        lost.into_iter().for_each(|run| self.unavailable.insert_slots(run));
        // The gaps that it skips may have named holes that the cursor has filled.
        let forgotten = lacked_before(before).runs().map(|run| self.forgotten_among(run));
        let ends = forgotten.filter_map(|slots| Some(slots.first()?..slots.last()? + 1));
        if let Some(slots) = ends.reduce(|lowest, next| lowest.start..next.end) {
            // Only closed slots are not taken for told once the log is found to have ended them.
            let ended = Vec::from_iter(self.ancestry.ended().within(slots.clone()));
            self.closed.insert_runs(ended);
            self.tell_in_doubt(slots);
        }
        // Other slots that are open at this checkpoint can't be given from index 0 either. They began
        // before the consumer's start, so they are closed without an event.
        for slot in before.open.runs().flatten() {
            if !self.unavailable.contains(slot) {
                if !self.is_over(slot) {
                    self.blockless.before_start.insert(slot..=slot);
                }
                self.close_slots(slot..=slot);
            }
        }
    }

    /// Whether the consumer's place is before this point, so that it has yet to hear of slots that ended there.
    ///
    /// One that has a slot which ended later is past that point. The holes under that slot may have been skipped.
    pub(crate) fn lacks_slots_before(&self, before: &SequencerSnapshot) -> bool {
        let finished: Runs = finished_runs(before).collect();
        let mut later = self.ancestry.ended().clone();
        finished.iter().for_each(|run| later.remove_slots(run.clone()));
        let lacked = self.lacked_of(finished.into_iter());
        lacked.last().is_some_and(|run| Some(*run.end()) > later.last())
    }

    /// The consumer's holes that ended before this point.
    pub(crate) fn unread_before(&self, before: &SequencerSnapshot) -> SlotSet {
        let mut unread = SlotSet::default();
        for run in finished_runs(before) {
            let first = self.owed_from.unwrap_or(u64::MAX).max(*run.start());
            let holes = self.ancestry.ended().holes(first..run.end().saturating_add(1));
            holes.filter(|hole| !hole.is_empty()).for_each(|hole| unread.insert_run(hole));
        }
        unread
    }

    /// For each of the consumer's holes, the stretch from the first of these slots in it to the last.
    fn lacked_of(&self, slots: impl Iterator<Item = RangeInclusive<u64>>) -> Runs {
        let slots: Runs = slots.collect();
        let first = self.owed_from.or(self.closed.first());
        let holes = self.holes_in(first.unwrap_or(0)..=u64::MAX);
        let stretch = |hole: RangeInclusive<u64>| {
            let mut met = slots.overlapping(&hole);
            let lowest = met.next()?;
            let highest = met.next_back().unwrap_or(lowest);
            Some(*lowest.start().max(hole.start())..=*highest.end().min(hole.end()))
        };
        holes.runs().filter_map(stretch).collect()
    }

    /// The next thing that the consumer must be told of the slots that the log will not give.
    pub(crate) fn next_loss(&mut self) -> Option<Loss> {
        loop {
            let slots = self.unavailable.runs().next()?;
            let loss = self.losses_in(slots.clone()).into_iter().next();
            // The slots below the first loss are known to have ended, and the cursor may soon forget that.
            let last_known = match &loss {
                Some(Loss::OpenSlot(slot)) => slot.checked_sub(1),
                Some(Loss::Gap(gap) | Loss::Doubt(gap)) => gap.start().checked_sub(1),
                None => Some(*slots.end()),
            };
            last_known.inspect(|&last| self.ancestry.dismiss_doubt(*slots.start()..=last));
            if loss.is_some() {
                return loss;
            }
            self.unavailable.remove_slots(slots);
        }
    }

    /// Whether all of these slots are closed, so that no log can settle a doubt about them.
    pub(crate) fn has_closed(&self, slots: &RangeInclusive<u64>) -> bool {
        self.closed.holes(*slots.start()..slots.end().saturating_add(1)).next().is_none()
    }

    /// Settles what the log can of a doubt about these slots, and returns whether that is anything.
    /// It has surely ended the `recorded` slots, and has ended none but the `finished` ones.
    pub(crate) fn settle_doubt(
        &mut self,
        slots: RangeInclusive<u64>,
        recorded: &SlotSet,
        finished: &SlotSet,
    ) -> bool {
        let mut settled = SlotSet::default();
        // The log's endings reach the consumer, but for those of closed slots.
        for run in self.closed.holes(*slots.start()..slots.end().saturating_add(1)) {
            recorded.within(run.clone()).for_each(|told| settled.insert_run(told));
            // An earlier log's endings, and the consumer's own, are among the closed slots.
            for untold in finished.holes(run).filter(|_| !self.blockless.has_left_a_log) {
                self.ancestry.reopen(untold.start..=untold.end - 1);
                settled.insert_run(untold);
            }
        }
        settled.runs().for_each(|run| self.ancestry.dismiss_doubt(run));
        !settled.is_empty()
    }

    /// Notes a gap that the log gave the consumer while its cursor kept no record of gaps.
    pub(crate) fn note_old_gap(&mut self, slots: RangeInclusive<u64>) {
        let first = self.owed_from.unwrap_or(u64::MAX).max(*slots.start());
        for run in self.holes_in(first..=*slots.end()).runs() {
            self.note_told(run.clone(), true);
            self.note_ended([run]);
        }
    }

    pub(crate) fn owed_from(&self) -> Option<u64> {
        *self.owed_from
    }

    pub(crate) fn has_left_a_log(&self) -> bool {
        self.blockless.has_left_a_log
    }

    /// Notes that a log has ended these slots without a block. A closed one would pass for a repeat. But the cursor may
    /// only have filled in its hole, so the consumer is told in doubt of those that it is not known to have heard of.
    pub(crate) fn doubt_forgotten_of(&mut self, slots: RangeInclusive<u64>) {
        let forgotten = self.forgotten_among(slots);
        let closed = forgotten.within(0..u64::MAX).flat_map(|run| self.closed.within(run));
        Vec::from_iter(closed).into_iter().for_each(|run| self.tell_in_doubt(run));
    }

    /// The owed ones of these slots that count as ended, though the cursor has forgotten whether an event named them.
    fn forgotten_among(&self, slots: RangeInclusive<u64>) -> SlotSet {
        let first = self.ancestry.floor().max(*slots.start());
        let end = self.ancestry.forgotten_below().min(slots.end().saturating_add(1));
        if first >= end {
            return SlotSet::default();
        }
        let mut forgotten = SlotSet::from_runs(self.ancestry.ended().within(first..end));
        let named = [&self.blockless.slots, &self.blockless.before_start];
        let named = named.into_iter().flat_map(|runs| runs.overlapping(&slots).cloned());
        let open = self.open.range(slots.clone()).map(|(&slot, _)| slot..=slot);
        named.chain(open).for_each(|run| forgotten.remove_slots(run));
        forgotten
    }

    fn tell_in_doubt(&mut self, slots: Range<u64>) {
        self.ancestry.doubt_all(slots.clone());
        self.unavailable.insert_run(slots);
    }

    /// Whether the log may have filled in holes next to a gap that begins here. It does so only far behind. With one
    /// seat an outage is one wide hole, which it keeps. With several, it is the narrowest hole of each round.
    pub(crate) fn may_border_on_filled_holes(&self, slot: u64) -> bool {
        let newest = self.ancestry.ended().last().unwrap_or(0);
        self.seats.at(slot) > 1
            && self.ancestry.anchor_under(slot) < newest.saturating_sub(u16::MAX.into())
    }

    /// The consumer's slots below `unknown_below`, if the outage in which it has missed `slot` may go on among them.
    /// With one seat an outage is one hole. With several, it may go on there from a few rounds above.
    pub(crate) fn reach_of_outage(&self, slot: u64, unknown_below: u64) -> Option<Range<u64>> {
        let reaches = self.seats.at(slot) > 1 && self.ancestry.anchor_under(slot) < unknown_below;
        Some(self.ancestry.floor()..unknown_below).filter(|it| reaches && !it.is_empty())
    }

    /// Has the consumer told of [those slots](Self::reach_of_outage), unless they are known to have ended for it.
    pub(crate) fn doubt_if_outage_reaches(&mut self, slot: u64, unknown_below: u64) {
        self.reach_of_outage(slot, unknown_below).into_iter().for_each(|it| self.tell_in_doubt(it));
    }

    /// Call it before a gap of the consumer's own. No log searches under that, and the cursor can only as far as it remembers.
    pub(crate) fn doubt_under_own_gap(&mut self, slots: &RangeInclusive<u64>) {
        let (first, seats) = (*slots.start(), self.seats.at(*slots.start()));
        // Such gaps come lowest first, so the one of the round before has done this.
        let follows_gap = |slot: u64| self.blockless.slots.contains(&slot.saturating_sub(seats));
        if self.blockless.has_left_a_log && !slots.clone().take(seats as usize).all(follows_gap) {
            self.doubt_if_outage_reaches(first, self.ancestry.forgotten_below().min(first));
        }
    }

    /// What a logged gap means for the consumer, lowest slots first.
    pub(crate) fn losses_in_gap(&mut self, slots: RangeInclusive<u64>) -> Vec<Loss> {
        // The log never ended these, so they are at most a hole that the cursor has filled.
        let holes = self.closed.holes(*slots.start()..slots.end().saturating_add(1));
        holes.for_each(|hole| self.ancestry.reopen(hole.start..=hole.end - 1));
        self.losses_in(slots)
    }

    /// Those of these slots that have not ended for the consumer, lowest first.
    pub(crate) fn losses_in(&self, slots: RangeInclusive<u64>) -> Vec<Loss> {
        let open = self.open.range(slots.clone()).map(|(&slot, _)| (slot, Loss::OpenSlot(slot)));
        let holes = self.holes_in(slots);
        let mut unended = holes.clone();
        let mut losses: Vec<_> = open.collect();
        for hole in holes.within(0..self.ancestry.forgotten_below()) {
            for Range { start, end } in self.ancestry.ended().within(hole) {
                unended.remove_run(start..end);
                losses.push((start, Loss::Doubt(start..=end - 1)));
            }
        }
        losses.extend(unended.runs().map(|hole| (*hole.start(), Loss::Gap(hole))));
        losses.sort_by_key(|(first, _)| *first);
        losses.into_iter().map(|(_, loss)| loss).collect()
    }

    /// The wanted ones of these slots that are not open, and are not known to be over.
    pub(super) fn holes_in(&self, slots: RangeInclusive<u64>) -> SlotSet {
        let (first, last) = ((*slots.start()).max(self.from_slot), *slots.end());
        let mut holes = SlotSet::default();
        holes.insert_slots(first..=last);
        self.ancestry.ended().runs().for_each(|run| holes.remove_slots(run));
        let forgotten = first..last.saturating_add(1).min(self.ancestry.forgotten_below());
        self.ancestry.doubt().slots.within(forgotten).for_each(|run| holes.insert_run(run));
        self.open.keys().for_each(|&slot| holes.remove_slots(slot..=slot));
        holes
    }

    pub(crate) fn is_over(&self, slot: u64) -> bool {
        slot < self.from_slot
            || (self.ancestry.ended().contains(slot) && !self.open.contains_key(&slot))
    }
}

/// The slots that had ended without a block before this point, and may yet get one.
pub(crate) fn lacked_before(before: &SequencerSnapshot) -> &SlotSet {
    before.late.as_ref().map_or(&before.missed.gaps, |late| late.wanted())
}

/// The slots that had a verdict, or were in a gap, before this point.
pub(crate) fn finished_runs(
    before: &SequencerSnapshot,
) -> impl Iterator<Item = RangeInclusive<u64>> {
    before.closed.runs().chain(before.ended.runs()).chain(before.missed.gaps.runs())
}
