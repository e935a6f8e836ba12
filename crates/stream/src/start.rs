//! Turns a [`Start`] into a cursor and a place in the log.
//!
//! Each segment opens with a checkpoint that says which events and slots came before it. So a start
//! costs a binary search over checkpoints and the metas of two segments, however long the log is.

use std::{
    collections::BTreeSet,
    ops::{ControlFlow, RangeInclusive},
};

use keelway_ledger::{Checkpoint, Mark};
use keelway_log::{LogReader, Position};
use keelway_proto::{Refusal, Start};
use keelway_reassembly::{Event, Record, SequencerSnapshot};

use crate::{
    cursor::{Backlog, Cursor, finished_runs},
    fault::{Fault, oldest_checkpoint},
    walk::{last_segment_where, walk},
};

/// In a full log the oldest segment can go at any moment, so [`Start::Oldest`] leaves this share of the
/// segments as a head start: 5 s of the default log at full load.
const HEAD_START_ONE_IN: u64 = 32;
/// A shorter log has none to spare.
const LEAST_SEGMENTS_FOR_HEAD_START: u64 = 8;

/// Where a subscription begins.
pub(crate) struct Place {
    pub cursor: Cursor,
    /// No event from the cursor's on is before this.
    pub position: Position,
    pub log_changed: bool,
}

/// What to do when slots that the consumer is owed have been trimmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfTooOld {
    /// End the subscription with `too_old`.
    Refuse,
    /// Name those slots in a `gap`, and go on with the rest.
    Gap,
}

/// Also returns the slot below which the log, as it now stands, will give nothing.
pub(crate) fn locate(
    log: &LogReader,
    start: &Start,
    if_too_old: IfTooOld,
) -> Result<(Place, u64), Fault> {
    if log.segments().is_empty() {
        return Err(Fault::Refused(Refusal::CatchingUp(
            "catching up: the log is not written yet".into(),
        )));
    }
    loop {
        let found = Head::read(log).and_then(|head| {
            let place = match start {
                Start::Oldest => at_oldest(log),
                Start::Live => at_live(log, &head),
                Start::Slot(slot) => at_slot(log, *slot, if_too_old),
                Start::Cursor(text) => {
                    at_cursor(log, &head, text.parse().map_err(Fault::Refused)?, if_too_old)
                }
            };
            let mut place = place?;
            place.cursor.note_subscriber(if_too_old == IfTooOld::Gap);
            Ok((place, head.final_below))
        });
        if !matches!(found, Err(Fault::Overtaken)) {
            return found;
        }
    }
}

/// The oldest segment that is not about to go, and the state before it.
fn oldest_lasting(log: &LogReader) -> Result<(u64, SequencerSnapshot), Fault> {
    let kept = log.segments();
    let count = kept.end - kept.start;
    let is_full = kept.start > 0 && count >= LEAST_SEGMENTS_FOR_HEAD_START;
    let segment = kept.start + if is_full { count.div_ceil(HEAD_START_ONE_IN) } else { 0 };
    Ok((segment, Checkpoint::read(log, segment)?.sequencer))
}

fn at_oldest(log: &LogReader) -> Result<Place, Fault> {
    let (segment, before) = oldest_lasting(log)?;
    let mut cursor = Cursor::new(log.chain_version());
    before.open.runs().for_each(|run| cursor.close_slots(run));
    cursor.note_ended(finished_runs(&before));
    cursor.start_after(before.highest_begun());
    seek(log, segment, before.next_seq, cursor)
}

/// Goes on from `least_seq` or the oldest event, and gives up the slots that began earlier.
///
/// A consumer that has lost whole slots also gives up those of the head start. It still reads their
/// events, which costs little, so that the blocks among them come as `late`.
pub(crate) fn past_trim(
    log: &LogReader,
    mut cursor: Cursor,
    least_seq: u64,
    if_too_old: IfTooOld,
) -> Result<Place, Fault> {
    if if_too_old == IfTooOld::Refuse {
        return Err(Fault::Trimmed { seq: 0 });
    }
    let (_, Checkpoint { sequencer: trimmed, .. }) = oldest_checkpoint(log)?;
    cursor.skip_slots_before(&trimmed);
    if cursor.lacks_slots_before(&trimmed) {
        cursor.skip_slots_before(&oldest_lasting(log)?.1);
    }
    seek_seq(log, least_seq.max(trimmed.next_seq), cursor)
}

fn at_live(log: &LogReader, head: &Head) -> Result<Place, Fault> {
    let mut cursor = Cursor::new(log.chain_version());
    cursor.note_ended(finished_runs(&head.before));
    cursor.note_ended(head.ended.iter().cloned());
    let newest = head.ended.iter().map(|run| *run.end()).chain(head.before.highest_begun()).max();
    cursor.start_after(newest);
    let next = newest.map(|slot| slot.saturating_add(1));
    head.open.iter().copied().chain(next).for_each(|slot| cursor.owe_from(slot));
    if head.open.is_empty() {
        return seek(log, head.segment, head.next_seq, cursor);
    }
    cursor.backlog = Some(Backlog::BeforeLive { until_seq: head.next_seq });
    let none_begun =
        |before: &SequencerSnapshot| !head.open.iter().any(|&slot| before.has_begun(slot));
    let segment = last_segment_where(log, log.segments(), none_begun)?.min(head.segment);
    // Trimming may have cut into an open slot since the head was read.
    let before = Checkpoint::read(log, segment)?.sequencer;
    for &slot in &head.open {
        cursor.open.entry(slot).or_default().orphaned = before.has_begun(slot);
    }
    seek(log, segment, 0, cursor)
}

fn at_slot(log: &LogReader, slot: u64, if_too_old: IfTooOld) -> Result<Place, Fault> {
    let mut cursor = Cursor::new(log.chain_version());
    cursor.from_slot = slot;
    cursor.owe_from(slot);
    let (oldest, Checkpoint { sequencer: trimmed, .. }) = oldest_checkpoint(log)?;
    if trimmed.highest_begun() >= Some(slot) {
        return past_trim(log, cursor, 0, if_too_old);
    }
    let all_ahead = |before: &SequencerSnapshot| {
        before.highest_begun() < Some(slot) && before.gaps_reported_below <= slot
    };
    let segment = last_segment_where(log, log.segments(), all_ahead)?;
    // The search ends on the oldest segment by default, and that may no longer be the one checked above.
    if segment != oldest && Checkpoint::read(log, segment)?.sequencer.highest_begun() >= Some(slot)
    {
        return Err(Fault::Overtaken);
    }
    seek(log, segment, 0, cursor)
}

fn at_cursor(
    log: &LogReader,
    head: &Head,
    mut cursor: Cursor,
    if_too_old: IfTooOld,
) -> Result<Place, Fault> {
    if cursor.chain_version != log.chain_version() {
        let (theirs, ours) = (cursor.chain_version, log.chain_version());
        let why = format!("the cursor is from chain version {theirs}, and this node is on {ours}");
        return Err(Fault::Refused(Refusal::OtherChain(why)));
    }
    if if_too_old == IfTooOld::Gap {
        cursor.doubt_old_gaps();
    }
    let shared_until_seq = head.end_of_run(cursor.mark);
    let (_, trimmed) = oldest_checkpoint(log)?;
    if shared_until_seq.is_some_and(|end| cursor.next_seq <= end) {
        if cursor.next_seq < trimmed.sequencer.next_seq && !cursor.step_over_trim(&trimmed) {
            return past_trim(log, cursor, 0, if_too_old);
        }
        return seek_seq(log, cursor.next_seq, cursor);
    }

    cursor.leave_log();
    // Without a run in common, this is another log or an older copy of the same one. Only the clock can
    // tell which events of its earlier runs the consumer has had. The run now going is new either way.
    cursor.backlog = shared_until_seq.is_none().then(|| Backlog::Shared {
        until_seq: head.marks.last().map_or(0, |run| run.first_seq),
        until_unix_us: cursor.unix_us,
    });
    let from_seq = shared_until_seq.unwrap_or(0).max(trimmed.sequencer.next_seq);
    let place = match cursor.lacks_slots_before(&trimmed.sequencer) {
        true => past_trim(log, cursor, from_seq, if_too_old),
        false => seek_seq(log, from_seq, cursor),
    };
    Ok(Place { log_changed: true, ..place? })
}

/// The log's state at its end.
struct Head {
    segment: u64,
    /// The state before that segment.
    before: SequencerSnapshot,
    marks: Vec<Mark>,
    next_seq: u64,
    /// Slots that may have ranges and have not ended.
    open: BTreeSet<u64>,
    /// Slots that ended since `before`.
    ended: Vec<RangeInclusive<u64>>,
    /// The log will give no slot below this.
    final_below: u64,
}

impl Head {
    fn read(log: &LogReader) -> Result<Self, Fault> {
        let segment = log.segments().end - 1;
        let Checkpoint { marks, sequencer: before } = Checkpoint::read(log, segment)?;
        let open = before.open.runs().flatten().collect();
        let (next_seq, final_below, ended) =
            (before.next_seq, before.missed.final_below, Vec::new());
        let mut head = Self { segment, marks, next_seq, before, open, ended, final_below };
        scan(log, segment, |record| {
            head.note(record);
            ControlFlow::Continue(())
        })?;
        Ok(head)
    }

    fn note(&mut self, record: Record) {
        match record {
            Record::Started { mark } => self.marks.push(Mark { mark, first_seq: self.next_seq }),
            Record::Floor { final_below, .. } => self.final_below = final_below,
            Record::Event { seq, event, .. } => {
                self.next_seq = seq + 1;
                match event {
                    Event::Range { slot, .. } => _ = self.open.insert(slot),
                    Event::Block { slot, .. } | Event::Abandoned { slot, .. } => {
                        self.open.remove(&slot);
                        self.ended.push(slot..=slot);
                    }
                    Event::Gap { start, end } if start < end => self.ended.push(start..=end - 1),
                    _ => {}
                }
            }
            _ => {}
        }
    }

    /// One past the last event that this log holds of the run with this mark.
    fn end_of_run(&self, mark: u64) -> Option<u64> {
        let run = self.marks.iter().rposition(|run| run.mark == mark)?;
        Some(self.marks.get(run + 1).map_or(self.next_seq, |next| next.first_seq))
    }
}

/// Reads on from the start of `segment`. Returns the position of the record that `visit` broke at, or the end.
fn scan(
    log: &LogReader,
    segment: u64,
    mut visit: impl FnMut(Record) -> ControlFlow<()>,
) -> Result<Position, Fault> {
    let (mut next, mut broke_at) = (Position::start_of(segment), None);
    walk(log, &mut next, |position, record| {
        let flow = visit(*record);
        broke_at = flow.is_break().then_some(position);
        Ok(flow)
    })?;
    Ok(broke_at.unwrap_or(next))
}

/// Moves the cursor to an event that was kept a moment ago.
fn seek_seq(log: &LogReader, seq: u64, cursor: Cursor) -> Result<Place, Fault> {
    let place = seek(
        log,
        last_segment_where(log, log.segments(), |before| before.next_seq <= seq)?,
        seq,
        cursor,
    )?;
    if place.cursor.next_seq == seq {
        Ok(place)
    } else if oldest_checkpoint(log)?.1.sequencer.next_seq > seq {
        Err(Fault::Overtaken)
    } else {
        Err(log.damaged(place.position).into())
    }
}

/// Moves the cursor to the first event from `segment` on whose number is at least `least_seq`.
fn seek(log: &LogReader, segment: u64, least_seq: u64, mut cursor: Cursor) -> Result<Place, Fault> {
    cursor.enter(&Checkpoint::read(log, segment)?);
    let position = scan(log, segment, |record| {
        match record {
            Record::Started { mark } => cursor.mark = mark,
            Record::Event { seq, .. } if seq >= least_seq => return ControlFlow::Break(()),
            Record::Event { seq, unix_us, .. } => cursor.pass(seq, unix_us),
            _ => {}
        }
        ControlFlow::Continue(())
    })?;
    Ok(Place { cursor, position, log_changed: false })
}
