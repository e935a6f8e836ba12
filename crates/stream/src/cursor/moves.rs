//! What a consumer takes along to another log: where it began, and how far it read the logs before.
//!
//! Another log is read from its oldest event, since any of them may be news. Most are not. They are
//! of slots that the consumer has had, or that ended before it began, and losing those to a trim costs nothing.

use std::ops::RangeInclusive;
use std::time::Duration;

use keelway_ancestry::SlotSet;
use keelway_ledger::Checkpoint;
use serde::{Deserialize, Serialize};

use super::{Backlog, Cursor};
use crate::head::Head;

/// Enough for a consumer that takes five nodes in turn.
const MOST_LOGS_LEFT: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Moves {
    /// When the consumer began. It is 0 if no log is to leave anything out by time.
    pub began_unix_us: u64,
    /// The tip when the consumer began, if its log had no slot to begin from. That log ends the slots
    /// from here on by itself, and may yet correct its first tip. So they are owed only on another log.
    first_tip: Option<u64>,
    /// The tip, while a live consumer reads what was logged before it began.
    live_tip: Option<u64>,
    /// Where the log ended when the consumer came to it from another.
    pub arrived_at_seq: u64,
    /// The mark and next sequence number at which it left other logs, latest first.
    logs_left: Vec<(u64, u64)>,
    /// The wait for a parent that only the cursor knows to be missing.
    pub wait: Option<Wait>,
    /// The consumer began on a part of this log that was about to go. A trim of the events before this
    /// one gives it a `gap`, and no refusal.
    head_start_until_seq: u64,
    /// The consumer has stepped over damage before this segment of the log, as over a trim.
    stepped_to_segment: u64,
    /// It has left a log that `logs_left` no longer has.
    has_forgotten_a_log: bool,
    /// It came to a log that may be a copy of one that it had read up to this time. A later event is no repeat.
    #[serde(skip)]
    pub reread_until_unix_us: u64,
}

/// A subscription's [`ParentTimer`](crate::ParentTimer), so that the next one need not start it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Wait {
    /// The run of the node on whose clock it began.
    pub mark: u64,
    pub began: Duration,
    pub owed_below: u64,
    /// The waits before this one have given up on the slots below this.
    pub overdue_below: u64,
}

/// The number below which the consumer has read this log, as one of those that it has left.
fn read_until_seq(logs_left: &[(u64, u64)], head: &Head) -> u64 {
    let shared = logs_left.iter().filter_map(|&(mark, seq)| Some(head.end_of_run(mark)?.min(seq)));
    shared.max().unwrap_or(0)
}

impl Cursor {
    /// Notes the time of the consumer's start, and its first slot if the log shows one.
    pub(crate) fn begin(&mut self, unix_us: u64, first_slot: Option<u64>, tip: Option<u64>) {
        self.moves.began_unix_us = unix_us;
        match first_slot {
            Some(slot) => self.owe_from(slot),
            None => self.moves.first_tip = tip,
        }
    }

    /// Notes that the consumer begins on events that the log is about to trim, up to this one.
    pub(crate) fn give_head_start(&mut self, until_seq: u64) {
        self.moves.head_start_until_seq = until_seq;
    }

    /// Whether trimming has got no further than the consumer's head start, given the oldest event kept.
    pub(crate) fn is_in_head_start(&self, oldest_seq: u64) -> bool {
        oldest_seq <= self.moves.head_start_until_seq
    }

    /// Moves on to the checkpoint of `segment`, unless the consumer needs events from the damage before it,
    /// which began after `sound`. The block of a slot that ended for it without one is such an event,
    /// but not for a fill. That has the block or asks History for it, and its cursor does not tell which.
    pub(crate) fn step_over_damage(
        &mut self,
        sound: &Checkpoint,
        segment: u64,
        checkpoint: &Checkpoint,
    ) -> bool {
        let (earlier, decided) = (sound.sequencer.decided(), checkpoint.sequencer.decided());
        let awaited =
            self.blockless.slots.iter().map(|run| *run.start()..run.end().saturating_add(1));
        let lacks_block = (awaited.flat_map(|run| decided.within(run)))
            .any(|run| earlier.holes(run).next().is_some());
        (self.is_of_fill || !lacks_block) && self.step_over_trim(checkpoint) && {
            self.moves.stepped_to_segment = segment;
            true
        }
    }

    /// The consumer may not have read the endings before this segment, though the log keeps them.
    pub(crate) fn stepped_to_segment(&self) -> u64 {
        self.moves.stepped_to_segment
    }

    /// Notes that the log will give no slot below `floor`, so that a lower first tip was wrong.
    pub(super) fn correct_first_tip(&mut self, floor: u64) {
        if self.moves.first_tip.is_some_and(|tip| tip < floor) {
            self.moves.first_tip = Some(floor);
        }
    }

    /// Starts a live consumer on the events before `until_seq`, in the run with this mark.
    pub(crate) fn read_back(&mut self, mark: u64, until_seq: u64, tip: Option<u64>) {
        (self.mark, self.backlog) = (mark, Some(Backlog::BeforeLive { until_seq }));
        self.moves.live_tip = tip;
    }

    /// Whether the slot was still to come when a live consumer began.
    pub(crate) fn is_early(&self, slot: u64) -> bool {
        self.moves.live_tip.is_some_and(|tip| slot > tip)
    }

    /// The cursor holds only for a log that has all events of its run below this number. A live one
    /// knows how slots ended in events that it has yet to pass.
    pub(crate) fn assumes_until_seq(&self) -> u64 {
        match self.backlog {
            Some(Backlog::BeforeLive { until_seq }) => until_seq.max(self.next_seq),
            _ => self.next_seq,
        }
    }

    /// Version 0.5.0 named the run that a live cursor was reading back. This names the one in which it began.
    pub(crate) fn name_run_of_start(&mut self, head: &Head) {
        let has_run = head.end_of_run(self.mark).is_some_and(|end| self.next_seq <= end);
        if std::mem::take(&mut self.lacks_moves) && has_run {
            let mut later = head.marks.iter().skip_while(|run| run.mark != self.mark);
            let reaches = |mark| head.end_of_run(mark) >= Some(self.assumes_until_seq());
            self.mark = later.find(|run| reaches(run.mark)).map_or(self.mark, |run| run.mark);
        }
    }

    /// Whether the cursor's place is one in this log. A place in an old part of a copy is not, if the
    /// consumer had read on in the original.
    pub(crate) fn is_of_log(&self, head: &Head) -> bool {
        head.end_of_run(self.mark).is_some_and(|end| self.assumes_until_seq() <= end)
            && read_until_seq(&self.moves.logs_left, head) <= self.next_seq
    }

    /// Goes to another log, and returns the number below which the consumer has read that one.
    pub(crate) fn change_log(&mut self, head: &Head) -> u64 {
        let end_of_run = |mark| head.end_of_run(mark);
        // A node of 0.5.0 writes a cursor without the logs that it has left.
        self.moves.has_forgotten_a_log |=
            self.blockless.has_left_a_log && self.moves.logs_left.is_empty();
        self.leave_log();
        // No block has borne out its start, so a fast clock may have put that in the future.
        if self.owed_from.is_none() {
            self.moves.began_unix_us = 0;
        }
        self.moves.first_tip.take().inspect(|&tip| self.owe_from(tip));
        (self.moves.head_start_until_seq, self.moves.stepped_to_segment) = (0, 0);
        let Moves { logs_left, arrived_at_seq, live_tip, has_forgotten_a_log, .. } =
            &mut *self.moves;
        logs_left.insert(0, (self.mark, self.next_seq));
        let (read_until_seq, known) = (read_until_seq(logs_left, head), logs_left.len());
        logs_left.retain(|&(mark, seq)| end_of_run(mark).is_none_or(|end| end < seq));
        // All the rest is news if the consumer was last in this run, or comes back to a log that it
        // left. Any other may be a copy of the last one, and only the clock can tell which events of
        // its earlier runs the consumer has had. The run now going is new either way.
        let is_rest_new = end_of_run(self.mark).is_some() || logs_left.len() < known;
        let (until_seq, until_unix_us) = (head.run().first_seq, self.unix_us);
        self.backlog = (!is_rest_new).then_some(Backlog::Shared { until_seq, until_unix_us });
        *has_forgotten_a_log |= logs_left.len() > MOST_LOGS_LEFT;
        logs_left.truncate(MOST_LOGS_LEFT);
        (*arrived_at_seq, *live_tip) = (head.next_seq, None);
        // The backlog ends if the consumer moves on, and a cursor from it passes for one of any other copy.
        if !is_rest_new {
            self.moves.reread_until_unix_us = until_unix_us;
        }
        read_until_seq
    }

    /// Has the logs that the consumer has left read from their start again, if it goes back to one.
    pub(super) fn forget_logs_left(&mut self) {
        self.moves.has_forgotten_a_log |= !std::mem::take(&mut self.moves.logs_left).is_empty();
    }

    /// Whether a `restart`, `drop` or `overload` that was logged at `unix_us` needs `maybe_had`. The consumer
    /// may have read it before if this log is a copy of an earlier one, or one that the cursor has forgotten.
    /// `run` is the mark of the node's present run, whose events can't be in any copy.
    pub(crate) fn doubts_report(&self, unix_us: u64, run: u64) -> bool {
        matches!(self.backlog, Some(Backlog::Shared { .. }))
            || (unix_us <= self.moves.reread_until_unix_us && self.mark != run)
            || (self.moves.has_forgotten_a_log && self.has_arrived_after(self.next_seq + 1))
    }

    pub(crate) fn wait(&self) -> Option<Wait> {
        self.moves.wait
    }

    /// Keeps the wait only while there is a parent to wait for, so that other cursors do not change with time.
    pub(crate) fn note_wait(&mut self, wait: Option<Wait>) {
        let wait = wait.filter(|_| self.has_orphaned_parent());
        if wait != self.moves.wait {
            self.moves.wait = wait;
        }
    }

    /// Whether the events before `seq` were all logged before the consumer came to this log from another.
    pub(super) fn has_arrived_after(&self, seq: u64) -> bool {
        seq <= self.moves.arrived_at_seq
    }

    /// Whether the next event, which was logged at this time, is one that another log had before the consumer began.
    ///
    /// The clocks of two nodes may differ, so this alone must hide no slot that the consumer is owed.
    pub(crate) fn is_before_its_time(&self, unix_us: u64) -> bool {
        self.has_arrived_after(self.next_seq + 1) && unix_us <= self.moves.began_unix_us
    }

    /// Whether the slot is below the consumer's start, and it has no part of it.
    pub(crate) fn is_below_start(&self, slot: u64) -> bool {
        self.owed_from.is_some_and(|first| slot < first) && !self.open.contains_key(&slot)
    }

    /// Ends those of these slots that are below the consumer's start, without an event, and returns them.
    pub(crate) fn end_before_start(&mut self, slots: RangeInclusive<u64>) -> SlotSet {
        let last = self.owed_from.and_then(|first| first.checked_sub(1));
        let ended = last.map(|last| self.holes_in(*slots.start()..=last.min(*slots.end())));
        let ended = ended.unwrap_or_default();
        for run in ended.runs() {
            // Only the holes, since a lower slot may have had a gap for its late block.
            let holes = self.ancestry.ended().holes(0..run.end() + 1);
            self.blockless.before_start.extend(holes.map(|hole| hole.start..=hole.end - 1));
            self.close_slots(run);
            self.stay_small();
        }
        ended
    }

    /// Whether the consumer is only looking back at `slot`, so that it need not be refused if a trim cuts into that.
    pub(crate) fn has_passed(&self, slot: u64) -> bool {
        let is_past = self.is_below_start(slot) || self.ancestry.ended().last() > Some(slot);
        matches!(self.backlog, Some(Backlog::BeforeLive { .. }))
            || (self.has_arrived_after(self.next_seq + 1) && is_past)
    }
}
