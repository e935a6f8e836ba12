//! What became of one slot, in a bounded number of bytes. The Borsh encoding is the stored format.

use std::ops::{ControlFlow, Range};

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_ledger::{Catalog, Checkpoint, Key, LedgerError, Logged, Order};
use keelway_log::{LogReader, Position};
use keelway_types::{AbandonReason, ConflictKind, DropReason, Event, LoggedSet, Record, SlotSet};

use super::read_fragments;
use super::row::Row;
use super::version::{Ending, Version};
use crate::walk::walk;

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
        let (catalog, wanted) = (Catalog::read(reader)?, SlotSet::from_iter([slot]));
        let mut search = catalog.search(reader, Key::Slot, &wanted, Order::Log);
        let (mut row, mut next) = (Row::without_sets(), Position::default());
        while let Some(found) = search.next_segment()? {
            for Logged { position, record } in found.records? {
                if position < next {
                    continue;
                }
                let was_blank = row.latest().is_none();
                row.note(position, &record);
                next = position.after();
                if was_blank && row.latest().is_some() {
                    read_while_open(reader, slot, &mut row, &mut next)?;
                }
            }
        }
        Ok(row.versions.pop().map(|latest| latest.sum_up(slot, reader, usize::MAX)))
    }

    /// Counts one of the slot's records, or one that is about no slot.
    pub(super) fn note(&mut self, record: &Record) {
        let is_open = self.ending.is_none();
        match *record {
            Record::Set(set) | Record::LateSet { set, .. } => {
                let LoggedSet { claim, bytes, repaired, received_unix_us: at, .. } = set;
                let (first, last) = self.received_unix_us.unwrap_or((at, at));
                self.received_unix_us = Some((first.min(at), last.max(at)));
                self.parent_slot = self.parent_slot.or(claim.parent_slot());
                self.has_end_marker |= claim.ends_block;
                self.sets += 1;
                self.bytes += u64::from(bytes);
                self.repaired_sets += u32::from(repaired > 0);
                self.repaired_fragments += u32::from(repaired);
            }
            Record::Event { event: Event::Range { end, .. }, .. } => self.delivered_end = end,
            Record::Event { event: Event::Drop { set, reason, held, k, .. }, .. } => {
                self.drop_count = self.drop_count.saturating_add(1);
                if self.drops.len() < MOST_LISTED {
                    self.drops.push(DropSummary { set, reason, held, k });
                }
            }
            Record::Event { event: Event::Conflict { set, kind, .. }, unix_us, .. }
                if self.conflicts.iter().all(|conflict| conflict.kind != kind) =>
            {
                self.conflicts.push(ConflictSummary { kind, set, unix_us, proof: Vec::new() });
            }
            Record::Event { event: Event::Restart, .. } if is_open => self.restarts += 1,
            Record::Event { event: Event::Overload { socket_drops, turned_away }, .. }
                if is_open =>
            {
                let lost = socket_drops.saturating_add(turned_away);
                self.overload_packets = self.overload_packets.saturating_add(lost);
            }
            Record::Event { event, unix_us, .. } => {
                self.ending = Ending::of(&event).map(|ending| (ending, unix_us)).or(self.ending);
            }
            _ => {}
        }
    }

    /// The size of the proofs that it holds.
    pub(super) fn proof_bytes(&self) -> usize {
        self.conflicts.iter().flat_map(|conflict| &conflict.proof).map(Vec::len).sum()
    }
}

/// Reads on from a slot's first record to its ending, since the catalog does not find restarts and overloads.
fn read_while_open(
    reader: &LogReader,
    slot: u64,
    row: &mut Row,
    next: &mut Position,
) -> Result<(), LedgerError> {
    let oldest = Checkpoint::read_or_blank(reader, reader.segments().start)?.sequencer;
    if let Some(first) = row.versions.first_mut().filter(|_| oldest.has_begun(slot)) {
        first.summary.is_partial |= !first.is_late && !row.has_versions;
        return Ok(());
    }
    walk(reader, next, |position, record| {
        if record.slot().is_none_or(|of| of == slot) {
            row.note(position, record);
        }
        let has_ended = row.latest().and_then(Version::ending).is_some();
        let is_last = has_ended || *record == Record::Closed { slot };
        Ok(if is_last { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })
}

impl Version {
    /// Reads the proofs that its summary lacks, leaving out any that is unreadable or would pass `most_bytes` in all.
    pub fn read_proofs(&mut self, reader: &LogReader, most_bytes: usize) {
        for (number, &(_, position)) in self.proofs.iter().enumerate() {
            if self.summary.conflicts[number].proof.is_empty() {
                let proof = read_fragments(reader, position).unwrap_or_default();
                if self.summary.proof_bytes() + proof.iter().map(Vec::len).sum::<usize>()
                    <= most_bytes
                {
                    self.summary.conflicts[number].proof = proof;
                }
            }
        }
    }

    /// Its whole summary, but for the leader.
    pub fn sum_up(mut self, slot: u64, reader: &LogReader, most_proof_bytes: usize) -> SlotSummary {
        self.read_proofs(reader, most_proof_bytes);
        let ranges = self.ranges();
        let mut summary = SlotSummary { slot, ..self.summary };
        // Like a late block, the conflict that one showed takes the place of the slot's earlier story.
        if self.is_refuted {
            let conflicts = summary.conflicts;
            let found_at = conflicts.iter().find(|it| it.kind.abandons()).map(|it| it.unix_us);
            let ending = found_at.map(|at| (Ending::Abandoned(AbandonReason::Conflict), at));
            return SlotSummary { slot, ending, conflicts, ..SlotSummary::default() };
        }
        summary.logged_end = summary.delivered_end;
        for range in ranges {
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
