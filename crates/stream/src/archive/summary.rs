//! What became of one slot, in a bounded number of bytes. The Borsh encoding is the stored format.

use std::ops::{ControlFlow, Range};

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_fragment::PublicKey;
use keelway_ledger::{Checkpoint, LedgerError};
use keelway_log::{LogReader, Position};
use keelway_types::{AbandonReason, ConflictKind, DropReason, Event, LoggedSet, Record};

use super::late::{SlotRecords, read_late};
use super::read_fragments;
use super::shelves::ConflictSearch;
use super::slot_index::{Ending, SlotIndex};
use crate::walk::{first_segment_of, walk};

/// Longer lists of ranges and drops are only counted.
const MOST_LISTED: usize = 16;

/// One slot's story, as the log tells it. Times are Unix microseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotSummary {
    /// The slot.
    pub slot: u64,
    /// Its leader's key, if the schedule was at hand.
    pub leader: Option<[u8; 32]>,
    /// The slot of its parent block.
    pub parent_slot: Option<u64>,
    /// How it ended, and when. `None` while it is open.
    pub ending: Option<(Ending, u64)>,
    /// When its first and last logged sets had enough fragments.
    pub received_unix_us: Option<(u64, u64)>,
    /// Sets that were recovered and logged.
    pub sets: u32,
    /// Block bytes in them.
    pub bytes: u64,
    /// Sets that needed repair.
    pub repaired_sets: u32,
    /// Fragments that came by repair.
    pub repaired_fragments: u32,
    /// The data indices below this were delivered.
    pub delivered_end: u32,
    /// One past the highest logged data index.
    pub logged_end: u32,
    /// Whether the set with the end marker is logged. If not, all from `logged_end` on is missing.
    pub has_end_marker: bool,
    /// The first holes below `logged_end`.
    pub missing: Vec<Range<u32>>,
    /// How many holes there are.
    pub missing_count: u32,
    /// The first incomplete sets that were let go.
    pub drops: Vec<DropSummary>,
    /// How many were let go.
    pub drop_count: u32,
    /// The first conflict of each kind.
    pub conflicts: Vec<ConflictSummary>,
    /// Unclean restarts while it was open.
    pub restarts: u32,
    /// Packets, of any slot, that the node lost to overload while it was open.
    pub overload_packets: u64,
    /// Its first records were trimmed before they could be read, so the counts and holes are unsure.
    pub is_partial: bool,
}

/// An incomplete set that was let go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DropSummary {
    /// Its set index.
    pub set: u32,
    /// Why.
    pub reason: DropReason,
    /// Positions that had come.
    pub held: u8,
    /// Positions needed, if known.
    pub k: Option<u8>,
}

/// A broken rule.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ConflictSummary {
    /// The rule.
    pub kind: ConflictKind,
    /// The index of the set that showed it.
    pub set: u32,
    /// When it was found.
    pub unix_us: u64,
    /// The signed fragments that show it. Empty if they are no longer kept.
    pub proof: Vec<Vec<u8>>,
}

impl SlotSummary {
    /// Whether its block came after it had ended, and so was never delivered as ranges.
    pub fn is_late(&self) -> bool {
        matches!(self.ending, Some((Ending::Complete { .. }, _))) && self.delivered_end == 0
    }

    /// Sums up what the log holds of a slot. `None` if it holds nothing.
    pub fn from_log(reader: &LogReader, slot: u64) -> Result<Option<Self>, LedgerError> {
        let Some(newest) = reader.segments().next_back() else { return Ok(None) };
        let mut late = Checkpoint::read(reader, newest)?.sequencer.late.unwrap_or_default();
        walk(reader, &mut Position::start_of(newest), |position, record| {
            late.note(record, position);
            Ok(ControlFlow::Continue(()))
        })?;
        late.forget_before(0, reader.segments().start);
        let (segments, mut found) = (late.segment_of(slot).map(|segment| (slot, segment)), None);
        read_late(reader, segments.into_iter().collect(), |_, draft| found = Some(draft))?;
        if found.is_none() {
            found = Draft::of_first_records(reader, slot)?;
        }
        let Some(mut draft) = found else { return Ok(None) };
        for (_, mut position) in ConflictSearch::new(&late, &[slot].into()).finish(reader)? {
            walk(reader, &mut position, |position, record| {
                draft.note(position, record);
                Ok(ControlFlow::Break(()))
            })?;
        }
        draft.read_proofs(reader, usize::MAX);
        Ok(Some(draft.finish(None)))
    }
}

impl Draft {
    fn of_first_records(reader: &LogReader, slot: u64) -> Result<Option<Self>, LedgerError> {
        let Some(first) = first_segment_of(reader, slot)? else { return Ok(None) };
        let mut draft = first.head_is_trimmed.then(|| Draft::new(slot, first.segment, true));
        walk(reader, &mut Position::start_of(first.segment), |position, record| {
            let mut is_last = false;
            if record.slot() == Some(slot) && !matches!(record, Record::LateSet { .. }) {
                is_last = draft
                    .get_or_insert_with(|| Draft::new(slot, first.segment, false))
                    .note(position, record);
            } else if let Some(draft) = &mut draft {
                draft.note_trouble(record);
            }
            Ok(if is_last { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(draft)
    }
}

/// The summary of a late block takes the place of its slot's earlier one.
impl SlotRecords for Draft {
    fn for_late(slot: u64, first: Position, is_partial: bool) -> Self {
        Self::new(slot, first.segment(), is_partial)
    }

    fn note_late(&mut self, position: Position, record: &Record) {
        self.note(position, record);
        if let Record::Event { event: Event::Conflict { .. }, unix_us, .. } = *record {
            self.summary.ending = Some((Ending::Abandoned(AbandonReason::Conflict), unix_us));
        }
    }
}

/// A summary while its slot's records are being read.
pub struct Draft {
    summary: SlotSummary,
    index: SlotIndex,
    /// How many of the summary's conflicts have had their proofs read.
    proofs_read: usize,
    pub first_segment: u64,
}

impl Draft {
    pub fn new(slot: u64, first_segment: u64, is_partial: bool) -> Self {
        let summary = SlotSummary { slot, is_partial, ..SlotSummary::default() };
        let index = SlotIndex::without_sets(Position::start_of(first_segment));
        Self { summary, index, proofs_read: 0, first_segment }
    }

    /// Takes in one of the slot's records, and returns whether it is the last.
    pub fn note(&mut self, position: Position, record: &Record) -> bool {
        if let Record::NewLeader { slot } = *record {
            let ended_at = self.summary.ending.map_or(0, |(_, unix_us)| unix_us);
            *self = Self::new(slot, self.first_segment, false);
            self.summary.ending = Some((Ending::Abandoned(AbandonReason::Diverged), ended_at));
        }
        let summary = &mut self.summary;
        match *record {
            Record::Set(set) | Record::LateSet { set, .. } => {
                let LoggedSet { claim, bytes, repaired, received_unix_us: at } = set;
                let (first, last) = summary.received_unix_us.unwrap_or((at, at));
                summary.received_unix_us = Some((first.min(at), last.max(at)));
                summary.parent_slot = summary.parent_slot.or(claim.parent_slot());
                summary.has_end_marker |= claim.ends_block;
                summary.sets += 1;
                summary.bytes += u64::from(bytes);
                summary.repaired_sets += u32::from(repaired > 0);
                summary.repaired_fragments += u32::from(repaired);
            }
            Record::Event { event: Event::Range { end, .. }, .. } => summary.delivered_end = end,
            Record::Event { event: Event::Drop { set, reason, held, k, .. }, .. } => {
                summary.drop_count = summary.drop_count.saturating_add(1);
                if summary.drops.len() < MOST_LISTED {
                    summary.drops.push(DropSummary { set, reason, held, k });
                }
            }
            Record::Event { event: Event::Conflict { set, kind, .. }, unix_us, .. }
                if summary.conflicts.iter().all(|conflict| conflict.kind != kind) =>
            {
                summary.conflicts.push(ConflictSummary { kind, set, unix_us, proof: Vec::new() });
            }
            Record::Event { event, unix_us, .. } => {
                summary.ending =
                    Ending::of(&event).map(|ending| (ending, unix_us)).or(summary.ending);
            }
            _ => {}
        }
        self.index.note(position, record);
        matches!(record, Record::Closed { .. })
    }

    /// Takes in a record that is about no slot.
    pub fn note_trouble(&mut self, record: &Record) {
        let summary = &mut self.summary;
        match *record {
            _ if summary.ending.is_some() => {}
            Record::Event { event: Event::Restart, .. } => summary.restarts += 1,
            Record::Event { event: Event::Overload { socket_drops, turned_away }, .. } => {
                summary.overload_packets = summary
                    .overload_packets
                    .saturating_add(socket_drops)
                    .saturating_add(turned_away);
            }
            _ => {}
        }
    }

    /// Reads the proofs of new conflicts, leaving out any that is unreadable or would pass `most_bytes` in all.
    pub fn read_proofs(&mut self, reader: &LogReader, most_bytes: usize) {
        let conflicts = &mut self.summary.conflicts;
        for (number, &(_, position)) in self.index.proofs.iter().enumerate().skip(self.proofs_read)
        {
            let proof = read_fragments(reader, position).unwrap_or_default();
            let held = conflicts.iter().flat_map(|conflict| &conflict.proof);
            if held.chain(&proof).map(Vec::len).sum::<usize>() <= most_bytes {
                conflicts[number].proof = proof;
            }
        }
        self.proofs_read = conflicts.len();
    }

    /// The size of the proofs that it holds.
    pub fn proof_bytes(&self) -> usize {
        self.summary.conflicts.iter().flat_map(|conflict| &conflict.proof).map(Vec::len).sum()
    }

    pub fn finish(self, leader: Option<PublicKey>) -> SlotSummary {
        let mut summary = self.summary;
        summary.leader = leader.map(|leader| leader.0);
        summary.logged_end = summary.delivered_end;
        for range in self.index.ranges() {
            if range.start > summary.logged_end {
                summary.missing_count += 1;
                summary.missing.push(summary.logged_end..range.start);
            }
            summary.logged_end = summary.logged_end.max(range.end);
        }
        summary.missing.truncate(MOST_LISTED);
        summary
    }
}
