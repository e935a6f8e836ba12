//! Finds slots on the disk. Checkpoints say which slots had begun and closed before each segment, so
//! a binary search leads to a slot's first record, and only its own stretch of metas is read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use keelway_ledger::{Checkpoint, LedgerError};
use keelway_log::{LogReader, Position};
use keelway_sequencer::SequencerSnapshot;
use keelway_types::{Record, SlotSet};

use super::slot_index::{SlotIndex, SlotIndexes};
use crate::walk::{first_checkpoint, last_segment_where, split_damage, walk};

/// The sets of 64 full blocks, or of five of the largest.
const MOST_BYTES: usize = 1 << 20;

/// How far a search must read. Conflicts can come long after a slot's block.
#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    Sets,
    Everything,
}

/// The slots that may have records in a part of the log that can't be read, each with the error.
pub type Damage = BTreeMap<u64, LedgerError>;

/// Indexes those of the `wanted` slots that the log has records of. It reads on after `damage`.
pub fn index_slots(
    reader: &LogReader,
    mut wanted: BTreeSet<u64>,
    need: Need,
    damage: &mut Damage,
) -> Result<BTreeMap<u64, SlotIndex>, LedgerError> {
    let (mut found, mut segments) = (SlotIndexes::new(MOST_BYTES), reader.segments());
    while !wanted.is_empty() && !segments.is_empty() {
        let before = split_damage(Checkpoint::read(reader, segments.start))?;
        let before = before.unwrap_or_default().sequencer;
        wanted.retain(|&slot| !before.closed.contains(slot));
        if wanted.is_empty() {
            break;
        }
        let none_begun = |at: &SequencerSnapshot| !wanted.iter().any(|&slot| at.has_begun(slot));
        if none_begun(&before) {
            segments.start = last_segment_where(reader, segments.clone(), none_begun)?;
        }
        let visited = visit_segment(reader, segments.start, |slot, position, record| {
            if wanted.contains(&slot) {
                found.note(slot, position, record);
                let is_enough = need == Need::Sets && found.by_slot()[&slot].is_complete();
                if is_enough || matches!(record, Record::Closed { .. }) {
                    wanted.remove(&slot);
                }
            }
            !wanted.is_empty()
        });
        segments.start += 1;
        if let Err(error) = split_damage(visited)? {
            let after = first_checkpoint(reader, segments.clone())?;
            let has_begun = |slot: &&u64| after.as_ref().is_none_or(|(_, it)| it.has_begun(**slot));
            damage.extend(wanted.iter().filter(has_begun).map(|&slot| (slot, error.clone())));
        }
    }
    let mut found = found.into_by_slot();
    found.values_mut().for_each(|index| index.lacks_late_conflicts = need == Need::Sets);
    Ok(found)
}

/// For a slot that counts as `closed` and has no record: the next that may have one. Checkpoints
/// forget old holes, and one hole can be millions of slots wide.
pub fn end_of_hole(reader: &LogReader, slot: u64, closed: &SlotSet) -> Result<u64, LedgerError> {
    let segments = reader.segments();
    let segment = last_segment_where(reader, segments.clone(), |before| !before.has_begun(slot))?;
    let before = Checkpoint::read_or_blank(reader, segment)?.sequencer;
    let after = match segment + 1 < segments.end {
        true => &Checkpoint::read(reader, segment + 1)?.sequencer.closed,
        false => closed,
    };
    let hole = after.runs().find(|run| run.contains(&slot) && !before.has_begun(slot));
    let mut end = hole.map_or(slot, |run| *run.end()).saturating_add(1);
    for begun in [&before.open, &before.ended, &before.closed] {
        end = begun.runs().map(|run| *run.start()).filter(|&next| next > slot).fold(end, u64::min);
    }
    visit_segment(reader, segment, |logged, _, _| {
        end = if logged > slot { end.min(logged) } else { end };
        true
    })?;
    Ok(end)
}

/// Visits the segment's records that are about a slot, for as long as `visit` says to go on.
fn visit_segment(
    reader: &LogReader,
    segment: u64,
    mut visit: impl FnMut(u64, Position, &Record) -> bool,
) -> Result<(), LedgerError> {
    let mut next = Position::start_of(segment);
    let walked = walk(reader, &mut next, |position, record| {
        let goes_on = position.segment() == segment
            && record.slot().is_none_or(|slot| visit(slot, position, record));
        Ok(if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    });
    // The walk ends at the next segment's first record, which need not be readable.
    if next.segment() > segment { Ok(()) } else { walked }
}
