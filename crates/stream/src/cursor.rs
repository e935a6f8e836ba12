//! Where a consumer is, in the log and in each slot.
//!
//! A cursor holds all of a subscription's state, so the node keeps none and any client can resume. The
//! mark and sequence number say where to read on. The positions in slots say what to pass on, and are
//! what is left to go by when the log turns out to be another one.
//!
//! Its size is about 90 bytes, plus 2 for each run of slots that it remembers, 7 for each slot with a conflict and
//! 30 for each open slot. The first two are capped here. The node's window caps the third.

mod blockless;
mod chains;
mod invariants;
mod leaders;
mod moves;
mod owed;
mod refused;
mod text;
mod watched;
mod writer;

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use keelway_ancestry::{Ancestry, SlotSet};
use keelway_ledger::Checkpoint;
use keelway_types::{ConflictKind, Seats, SlotLength};
use serde::{Deserialize, Serialize};

use self::blockless::Blockless;
pub(crate) use self::chains::HadChain;
use self::leaders::Leaders;
use self::moves::Moves;
pub(crate) use self::moves::Wait;
pub(crate) use self::owed::{Loss, finished_runs, lacked_before};
pub(crate) use self::refused::Refused;
use self::watched::Watched;
pub(crate) use self::writer::CursorWriter;

const MOST_CONFLICTED_SLOTS: usize = 32;
/// More than the 84 runs that the default window can hold. Like that window, it grows with shorter slots.
const MOST_RUNS: usize = 96;
/// With more runs than this, only some endings sweep them: about this many runs for each event.
const RUNS_ALWAYS_SWEPT: usize = 256;
const RUNS_SWEPT_PER_EVENT: usize = 8;
/// The default window, in slots of the default length.
const WINDOW_SLOTS: u64 = 168;

/// The part of a root that a cursor keeps: as much as the Merkle tree keeps of its own nodes.
type RootPrefix = [u8; 20];

/// A consumer's place. `to_string` and `parse` give and read the text that consumers hold.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    pub(crate) chain_version: u16,
    /// The start of the node under which the log had reached `next_seq`, or the end of a live start's backlog.
    pub(crate) mark: u64,
    pub(crate) next_seq: u64,
    /// When the newest event read was logged.
    pub(crate) unix_us: u64,
    /// The consumer wants nothing of lower slots.
    pub(crate) from_slot: u64,
    pub(crate) backlog: Option<Backlog>,
    pub(crate) open: Watched<BTreeMap<u64, OpenSlot>>,
    /// Slots that the log may still deliver, but that are over for this consumer. `open` overrides it.
    closed: Watched<SlotSet>,
    /// What the consumer was told, and what it is owed. Its ended slots filter nothing, because one log
    /// never ends a slot twice. They join `closed` when the log changes.
    ///
    /// The log ends the slots that it owes by itself. So a debt has a timer only if this log may never
    /// have seen the block that named it.
    ancestry: Watched<Ancestry>,
    /// The consumer's start slot, or the lowest that it was given since.
    owed_from: Watched<Option<u64>>,
    /// Slots that the log will not give. The consumer is yet to be told of those that have not ended for it.
    unavailable: Watched<SlotSet>,
    conflicts: Watched<BTreeMap<u64, ConflictKinds>>,
    blockless: Watched<Blockless>,
    moves: Watched<Moves>,
    /// The slots for each kind of [`Refused`].
    refused: Watched<[SlotSet; 3]>,
    leaders: Watched<Leaders>,
    chains: Watched<Vec<HadChain>>,
    /// No fill has given a block of this slot or a higher one. `None` if that is not known.
    unfilled_from: Option<u64>,
    /// The present subscriber says that it fills. This is not in the text, since the next one may not.
    pub(crate) is_of_fill: bool,
    /// The node's, for the limits on what is remembered. It is not in the text.
    pub(crate) slot_length: SlotLength,
    seats: Seats,
    /// The text lacked the part that says which slots ended without a block.
    pub(crate) is_of_older_version: bool,
    /// The text lacked the part that says where the consumer began.
    lacks_moves: bool,
}

/// A stretch of the log that is read only for the sake of slots, because it is not news to the consumer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Backlog {
    /// What was logged before a live subscription began. Only its open slots count.
    BeforeLive { until_seq: u64 },
    /// What a changed log may share with the one that the cursor came from.
    Shared { until_seq: u64, until_unix_us: u64 },
}

/// How far the consumer is in a slot that has not ended for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OpenSlot {
    pub next_index: u32,
    pub last_root: RootPrefix,
    /// The position is from an earlier log or a trimmed stretch, and the log has not shown since
    /// that it knows the slot.
    pub orphaned: bool,
}

/// One bit for each kind of conflict that the consumer was given a proof of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ConflictKinds {
    from_this_log: u16,
    from_earlier_logs: u16,
}

fn bit_of(kind: u8) -> u16 {
    1 << (kind % 16)
}

/// How a range of the log fits a consumer's position in its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fit {
    /// The consumer has those indices.
    Behind,
    /// It starts where the consumer is.
    Next,
    /// It is of another version of the block.
    Diverged,
    /// The ranges before it are gone.
    Ahead,
}

impl OpenSlot {
    pub fn after(end: u32, root: &[u8; 32]) -> Self {
        Self { next_index: end, last_root: std::array::from_fn(|byte| root[byte]), orphaned: false }
    }

    pub fn is_untouched(&self) -> bool {
        self.next_index == 0
    }

    pub fn adopted(self) -> Self {
        Self { orphaned: false, ..self }
    }

    pub fn is_before(&self, index: u32) -> bool {
        self.next_index < index
    }

    /// Whether the consumer's last range had this end and root. Roots chain, so it vouches for all before it.
    pub fn is_at(&self, end: u32, root: &[u8; 32]) -> bool {
        self.next_index == end && root.starts_with(&self.last_root)
    }

    pub fn fit(&self, start: u32, end: u32, root: &[u8; 32], chained_root: &[u8; 32]) -> Fit {
        if self.is_before(start) {
            Fit::Ahead
        } else if self.is_untouched() || self.is_at(start, chained_root) {
            Fit::Next
        } else if end < self.next_index || self.is_at(end, root) {
            Fit::Behind
        } else {
            Fit::Diverged
        }
    }
}

impl Cursor {
    pub(crate) fn new(chain_version: u16) -> Self {
        Self { chain_version, ancestry: Ancestry::from_floor(u64::MAX).into(), ..Self::default() }
    }

    /// Refuses a cursor that is not from the node's chain.
    pub fn check_chain(&self, ours: u16) -> Result<(), keelway_proto::Refusal> {
        let theirs = self.chain_version;
        let why =
            || format!("the cursor is from chain version {theirs}, and this node is on {ours}");
        (theirs == ours).then_some(()).ok_or_else(|| keelway_proto::Refusal::OtherChain(why()))
    }

    /// Moves to the start of the segment that opens with this checkpoint.
    pub(crate) fn enter(&mut self, checkpoint: &Checkpoint) {
        self.move_to(checkpoint.sequencer.next_seq);
        self.enter_run(checkpoint.marks.last().map_or(0, |run| run.mark));
    }

    /// Passes a start of the node. A live cursor names the run in which it began, so that it notices if that is cut short.
    pub(crate) fn enter_run(&mut self, mark: u64) {
        if !matches!(self.backlog, Some(Backlog::BeforeLive { .. })) {
            self.mark = mark;
        }
    }

    /// Moves on to the oldest checkpoint, unless events that the consumer needs were trimmed before it.
    /// A backlog has few of those. Its slots that trimming cuts into are left as orphans.
    pub(crate) fn step_over_trim(&mut self, oldest: &Checkpoint) -> bool {
        let before = &oldest.sequencer;
        if self.next_seq != before.next_seq {
            let is_no_loss = match self.backlog {
                Some(Backlog::BeforeLive { until_seq }) => before.next_seq <= until_seq,
                _ => self.has_arrived_after(before.next_seq) && !self.lacks_slots_before(before),
            };
            if !is_no_loss {
                return false;
            }
            for (&slot, position) in self.open.iter_mut() {
                position.orphaned |= before.has_begun(slot);
            }
        }
        self.enter(oldest);
        true
    }

    /// Moves past one event.
    pub(crate) fn pass(&mut self, seq: u64, unix_us: u64) {
        self.unix_us = self.unix_us.max(unix_us);
        self.move_to(seq + 1);
    }

    fn move_to(&mut self, next_seq: u64) {
        self.next_seq = next_seq;
        self.backlog.take_if(|backlog| {
            let (Backlog::BeforeLive { until_seq } | Backlog::Shared { until_seq, .. }) = *backlog;
            until_seq <= next_seq
        });
    }

    /// Whether the consumer wants no ranges and no verdict of `slot`.
    pub(crate) fn is_closed(&self, slot: u64) -> bool {
        slot < self.from_slot || (self.closed.contains(slot) && !self.open.contains_key(&slot))
    }

    /// Notes that the log ended these slots.
    pub(crate) fn note_ended(&mut self, slots: impl IntoIterator<Item = RangeInclusive<u64>>) {
        slots.into_iter().for_each(|run| self.ancestry.note_ended(run));
        self.stay_small();
    }

    /// Ends slots for this consumer alone, whatever the log goes on to say of them.
    pub(crate) fn close_slots(&mut self, slots: RangeInclusive<u64>) {
        self.open.retain(|slot, _| !slots.contains(slot));
        self.closed.insert_slots(slots.clone());
        self.ancestry.note_ended(slots);
    }

    /// A count that suits the default window at the default slot length, for this one.
    fn scaled(&self, count: usize) -> usize {
        self.slot_length.scale(count as u64) as usize
    }

    /// Takes what the text does not have.
    pub(crate) fn set_timing(&mut self, slot_length: SlotLength, seats: Seats) {
        self.slot_length = slot_length;
        if std::mem::replace(&mut self.seats, seats) != seats {
            self.ancestry.set_seats(seats);
        }
    }

    /// As the node last said.
    pub(crate) fn seats(&self) -> Seats {
        self.seats
    }

    /// How many of these runs are kept: at least those of the newest window. An empty seat makes one in each
    /// round. A limit that allowed for that at all times would make every cursor long, however few slots are skipped.
    fn most_of(&self, runs: impl DoubleEndedIterator<Item = RangeInclusive<u64>>) -> usize {
        let mut ends = runs.rev().map(|run| *run.end()).peekable();
        let first = ends.peek().map_or(0, |&newest| self.window_before(newest));
        ends.take_while(|&end| end >= first).count().max(self.scaled(MOST_RUNS))
    }

    /// The first slot of the default window that ends in this one.
    fn window_before(&self, slot: u64) -> u64 {
        slot.saturating_sub(self.slot_length.scale_slots(WINDOW_SLOTS))
    }

    fn stay_small(&mut self) {
        self.limit_debts();
        let runs = self.ancestry.ended().runs();
        // A sweep walks each seat's holes, and an outage of several seats leaves thousands.
        let period = 1 + runs.len().saturating_sub(RUNS_ALWAYS_SWEPT) / RUNS_SWEPT_PER_EVENT;
        if !self.next_seq.is_multiple_of(period as u64) {
            return;
        }
        let most_runs = self.most_of(runs);
        self.ancestry.limit_runs(most_runs);
        // Closed slots have all ended, so two runs of them can join where every slot between has too.
        let excess = self.closed.runs().len().saturating_sub(most_runs);
        if excess > 0 {
            let holes = self
                .closed
                .holes(self.closed.first().unwrap_or(0)..self.closed.last().unwrap_or(0));
            let ended =
                holes.filter(|hole| self.ancestry.ended().holes(hole.clone()).next().is_none());
            Vec::from_iter(ended.take(excess))
                .into_iter()
                .for_each(|it| self.closed.insert_run(it));
        }
    }

    /// Whether an earlier log may have proved a conflict of this slot that the cursor has forgotten.
    pub(crate) fn doubts_conflicts_of(&self, slot: u64) -> bool {
        self.blockless.has_left_a_log && !self.remembers_conflicts_of(slot)
    }

    pub(crate) fn remembers_conflicts_of(&self, slot: u64) -> bool {
        self.conflicts.len() < MOST_CONFLICTED_SLOTS
            || self.conflicts.range(..=slot).next().is_some()
    }

    /// Whether an earlier log has proved a conflict of this kind in the slot.
    pub(crate) fn has_had_conflict(&self, slot: u64, kind: u8) -> bool {
        self.conflicts.get(&slot).is_some_and(|kinds| kinds.from_earlier_logs & bit_of(kind) != 0)
    }

    /// Notes that the consumer was given the proof of a conflict.
    pub(crate) fn note_conflict(&mut self, slot: u64, kind: u8) {
        self.conflicts.entry(slot).or_default().from_this_log |= bit_of(kind);
        if self.conflicts.len() > MOST_CONFLICTED_SLOTS {
            self.conflicts.pop_first();
        }
    }

    /// A slot that an earlier log has proved a conflict of, and had yet to abandon. This log may hold only one version.
    pub(crate) fn next_condemned(&self) -> Option<u64> {
        let harmless =
            bit_of(ConflictKind::ParentRoot as u8) | bit_of(ConflictKind::ChainBreak as u8);
        let proved = self.conflicts.iter().filter(|(_, it)| it.from_earlier_logs & !harmless != 0);
        proved
            .map(|(&slot, _)| slot)
            .find(|&slot| !self.is_over(slot) && !self.is_below_start(slot))
    }

    /// Stops relying on the log for "at most once": all that the consumer has had becomes a filter.
    fn leave_log(&mut self) {
        *self.closed = self.ancestry.ended().clone();
        self.blockless.has_left_a_log = true;
        self.forget_order_of_versions();
        self.ancestry.start_timers(Duration::ZERO, u64::MAX);
        for position in self.open.values_mut() {
            position.orphaned = true;
        }
        for kinds in self.conflicts.values_mut() {
            kinds.from_earlier_logs |= std::mem::take(&mut kinds.from_this_log);
        }
    }

    /// Call it at the start of each subscription. Every fill asks for gaps in place of `too_old`.
    pub(crate) fn note_subscriber(&mut self, may_fill: bool) {
        let after_ended = self.ancestry.ended().last().map_or(0, |slot| slot.saturating_add(1));
        self.unfilled_from = (!may_fill).then(|| self.unfilled_from.unwrap_or(after_ended));
    }

    /// If the cursor's text had no record of what a fill gave, any of its gaps may have been filled.
    pub(crate) fn doubt_old_gaps(&mut self) {
        if self.is_of_older_version {
            *self.closed = self.ancestry.ended().clone();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 10302. Each sweep that finds an old hole forgets it, so that counts the sweeps.
    #[test]
    fn a_window_full_of_holes_is_swept_now_and_then_and_stays_bounded() {
        const ROUNDS_IN_WINDOW: u64 = WINDOW_SLOTS * 8;
        let mut cursor = Cursor::new(0);
        cursor.set_timing(SlotLength::SHORTEST.with_seats(16).unwrap(), Seats::ONE.then(0, 16));
        let slots = (0..16 * (ROUNDS_IN_WINDOW + 600)).filter(|slot| slot % 16 != 3);
        let mut sweeps = 0;
        for (seq, slot) in (0..).zip(slots) {
            let forgotten_below = cursor.ancestry.forgotten_below();
            cursor.pass(seq, 0);
            cursor.note_range(slot);
            cursor.note_block(slot, slot.checked_sub(16));
            sweeps += u64::from(cursor.ancestry.forgotten_below() != forgotten_below);
            assert!(cursor.ancestry.ended().runs().len() as u64 <= ROUNDS_IN_WINDOW + 32);
        }
        assert!((1..100).contains(&sweeps), "{sweeps}");
    }
}
