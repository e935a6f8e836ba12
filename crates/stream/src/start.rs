//! Turns a [`Start`] into a cursor and a place in the log.
//!
//! Each segment opens with a checkpoint that says which events and slots came before it. So a start
//! costs a binary search over checkpoints and the metas of two segments, however long the log is.

use std::ops::{ControlFlow, Range, RangeInclusive};
use std::time::Duration;

use keelway_fragment::Schedule;
use keelway_ledger::Checkpoint;
use keelway_log::{LogReader, Position};
use keelway_proto::{Refusal, Start};
use keelway_sequencer::SequencerSnapshot;
use keelway_types::{Event, Record, Seats, SlotLength, Window};

use crate::{
    cursor::{Cursor, finished_runs, lacked_before},
    fault::{Fault, oldest_checkpoint},
    head::Head,
    walk::{last_segment_where, scan},
};

/// In a full log the oldest segment can go at any moment, so this share of the segments is a consumer's
/// head start: 5 s of the default log at full load.
const HEAD_START_ONE_IN: u64 = 32;
/// A log that has yet to trim counts as full once less than this share of it is free. It grows by
/// a segment at a time, so that must be more than one.
const NEARLY_FULL_ONE_IN: u64 = 8;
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
    /// As `Gap`, for a consumer that asks History for its gaps. Damage that hides their blocks does not stop it.
    Fill,
}

/// Where the chain is when a subscription opens. The log alone can't tell, since a leader may sign early.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Present {
    /// The current slot. If it is not known, every slot that the log has ended counts as past.
    pub tip: Option<u64>,
    /// See [`Window::next_block_from`].
    pub next_block_from: Option<u64>,
    /// The oldest slot of the window.
    pub window_from: u64,
    /// The node's clock.
    pub unix_us: u64,
    /// What the log's files take, which tells whether its first trim is near.
    pub log_bytes: u64,
    /// With shorter slots, a cursor remembers more of them.
    pub slot_length: SlotLength,
    /// The window's `seats`.
    pub seats: Seats,
}

impl Present {
    /// The tip, or a lower slot if the next block may be there.
    pub fn live_from(&self) -> Option<u64> {
        self.tip.map(|tip| tip.min(self.next_block_from.unwrap_or(tip)))
    }

    /// The present of a node with this window and clock.
    pub fn of(window: &Window, unix: Duration) -> Self {
        // A tip of 0 is one that the host has yet to set.
        let tip = Some(window.tip - window.tip_doubt).filter(|&tip| tip > 0);
        Self {
            tip,
            next_block_from: Some(window.next_block_from),
            window_from: window.first,
            unix_us: unix.as_micros() as u64,
            log_bytes: 0,
            slot_length: window.slot_length,
            seats: window.seats,
        }
    }

    fn last_passed(self) -> u64 {
        self.tip.unwrap_or(u64::MAX)
    }

    /// Those of these slots that are not above the tip.
    fn passed_of(self, slots: RangeInclusive<u64>) -> Option<RangeInclusive<u64>> {
        Some(*slots.start()..=self.last_passed().min(*slots.end())).filter(|it| !it.is_empty())
    }
}

/// Also returns the log's end as it now stands.
pub(crate) fn locate(
    log: &LogReader,
    start: &Start,
    if_too_old: IfTooOld,
    now: Present,
    schedule: &Schedule,
) -> Result<(Place, Head), Fault> {
    if log.segments().is_empty() {
        return Err(Fault::Refused(Refusal::CatchingUp(
            "catching up: the log is not written yet".into(),
        )));
    }
    loop {
        let found = Head::read(log).and_then(|head| {
            let place = match start {
                Start::Oldest => at_oldest(log, now),
                Start::Live => at_live(log, &head, now),
                Start::Slot(slot) => at_slot(log, *slot, if_too_old, now),
                Start::Cursor(text) => {
                    let mut cursor: Cursor = text.parse().map_err(Fault::Refused)?;
                    cursor.set_timing(now.slot_length, now.seats);
                    cursor.compare_leaders(schedule);
                    cursor.is_of_fill = if_too_old == IfTooOld::Fill;
                    at_cursor(log, &head, cursor, if_too_old, now)
                }
            };
            let mut place = place?;
            place.cursor.is_of_fill = if_too_old == IfTooOld::Fill;
            place.cursor.note_subscriber(if_too_old != IfTooOld::Refuse);
            Ok((place, head))
        });
        if !matches!(found, Err(Fault::Overtaken)) {
            return found;
        }
    }
}

/// The oldest segment that is not about to go, and the state before it.
fn oldest_lasting(log: &LogReader, log_bytes: u64) -> Result<(u64, SequencerSnapshot), Fault> {
    let kept = oldest_checkpoint(log)?.0..log.segments().end;
    let capacity = log.room().capacity_bytes();
    let will_trim = kept.start > 0 || log_bytes > capacity - capacity / NEARLY_FULL_ONE_IN;
    let segment = if will_trim { after_head_start(kept) } else { kept.start };
    Ok((segment, Checkpoint::read(log, segment)?.sequencer))
}

/// The first of a full log's segments that is not about to go.
pub(crate) fn after_head_start(kept: Range<u64>) -> u64 {
    match kept.end - kept.start {
        ..LEAST_SEGMENTS_FOR_HEAD_START => kept.start,
        // Segment 0 is short, so the first trim may take the next one with it.
        count => kept.start.max(1) + count.div_ceil(HEAD_START_ONE_IN),
    }
}

/// Nobody knows whether a trim will come before the consumer has read the oldest segment. So it begins
/// there, and is told of a trim of its head start by a `gap`.
fn at_oldest(log: &LogReader, now: Present) -> Result<Place, Fault> {
    let (segment, Checkpoint { sequencer: before, .. }) = oldest_checkpoint(log)?;
    let mut cursor = Cursor::new(log.chain_version());
    cursor.set_timing(now.slot_length, now.seats);
    let (lasting, before_lasting) = oldest_lasting(log, now.log_bytes)?;
    if lasting > segment {
        cursor.give_head_start(before_lasting.next_seq);
    }
    before.open.runs().for_each(|run| cursor.close_slots(run));
    cursor.note_ended(finished_runs(&before).filter_map(|run| now.passed_of(run)));
    cursor.start_after(before.highest_begun().map(|slot| slot.min(now.last_passed())));
    cursor.note_lacked_at_start(lacked_before(&before));
    // The first cursor comes before any event, and must already say where its consumer begins.
    let mut first = None;
    scan(log, segment, |record| match record {
        Record::Event { unix_us, event: Event::Range { slot, .. }, .. }
            if !cursor.is_closed(slot) && slot <= now.last_passed() =>
        {
            first = Some((unix_us, slot));
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    })?;
    let (unix_us, first_slot) = first.unzip();
    cursor.begin(unix_us.unwrap_or(now.unix_us), first_slot, now.tip);
    seek(log, segment, before.next_seq, cursor)
}

/// Goes on from `least_seq` or the oldest event, and gives up the slots that began earlier.
///
/// A consumer that asked for gaps and has lost whole slots also gives up those of the head start. It still
/// reads their events, which costs little, so that the blocks among them come as `late`.
pub(crate) fn past_trim(
    log: &LogReader,
    mut cursor: Cursor,
    least_seq: u64,
    if_too_old: IfTooOld,
    tip: Option<u64>,
) -> Result<Place, Fault> {
    let (oldest, Checkpoint { sequencer: trimmed, .. }) = oldest_checkpoint(log)?;
    if if_too_old == IfTooOld::Refuse && !cursor.is_in_head_start(trimmed.next_seq) {
        return Err(Fault::lacking_before(log, oldest));
    }
    let is_cut_short = trimmed.open.runs().flatten().any(|slot| !cursor.is_over(slot));
    cursor.skip_slots_before(&trimmed, tip);
    if if_too_old != IfTooOld::Refuse {
        // The next oldest blocks would go the same way. A follower skips by the same rule.
        let lacks_slots = cursor.lacks_slots_before(&trimmed);
        if lacks_slots || is_cut_short {
            let (_, lasting) = oldest_lasting(log, 0)?;
            if lacks_slots || (1..=lasting.next_seq).contains(&least_seq) {
                cursor.skip_slots_before(&lasting, tip);
            }
        }
    }
    seek_seq(log, least_seq.max(trimmed.next_seq), cursor)
}

/// Goes on after a `segment` that can't be read, if the consumer needs nothing of it. One that comes from
/// another log reads this one from its start, and has had nearly all of that.
pub(crate) fn past_damage(
    log: &LogReader,
    cursor: &Cursor,
    segment: u64,
    fault: Fault,
) -> Result<Place, Fault> {
    if !matches!(fault, Fault::Refused(Refusal::DamagedLog(_))) {
        return Err(fault);
    }
    let sound = Checkpoint::read_or_blank(log, segment)?;
    for next in segment + 1..log.segments().end {
        let checkpoint = match Checkpoint::read(log, next) {
            Err(error) if error.is_damage() => continue,
            checkpoint => checkpoint?,
        };
        let (mut cursor, position) = (cursor.clone(), Position::start_of(next));
        if cursor.step_over_damage(&sound, next, &checkpoint) {
            return Ok(Place { cursor, position, log_changed: false });
        }
        break;
    }
    Err(fault)
}

/// A slot that its leader signed before its time is no part of the past, even if it has ended. It
/// comes from index 0, as the open slots do.
fn at_live(log: &LogReader, head: &Head, now: Present) -> Result<Place, Fault> {
    let mut cursor = Cursor::new(log.chain_version());
    cursor.set_timing(now.slot_length, now.seats);
    let mut seen = head.finished();
    let early_from = now.last_passed().saturating_add(1);
    let has_early = seen.last() > Some(now.last_passed());
    cursor.note_ended(seen.runs().filter_map(|run| now.passed_of(run)));
    head.before.open.runs().for_each(|run| seen.insert_slots(run));
    let newest = seen.last_below(early_from);
    cursor.start_after(newest);
    cursor.note_lacked_at_start(&head.lacked);
    cursor.begin(now.unix_us.max(head.unix_us), newest.map(|slot| slot + 1), now.tip);
    head.open.first().inspect(|&&slot| cursor.owe_from(slot));
    if head.open.is_empty() && !has_early {
        return seek(log, head.segment, head.next_seq, cursor);
    }
    cursor.read_back(head.run().mark, head.next_seq, now.tip);
    let none_begun = |before: &SequencerSnapshot| {
        before.highest_begun().max(before.missed.gaps.last()) < Some(early_from)
            && !head.open.iter().any(|&slot| before.has_begun(slot))
    };
    let kept = oldest_checkpoint(log)?.0..log.segments().end;
    let segment = last_segment_where(log, kept, none_begun)?.min(head.segment);
    // Trimming may have cut into an open slot since the head was read.
    let before = Checkpoint::read(log, segment)?.sequencer;
    for &slot in &head.open {
        cursor.open.entry(slot).or_default().orphaned = before.has_begun(slot);
    }
    seek(log, segment, 0, cursor)
}

fn at_slot(log: &LogReader, slot: u64, if_too_old: IfTooOld, now: Present) -> Result<Place, Fault> {
    let mut cursor = Cursor::new(log.chain_version());
    cursor.set_timing(now.slot_length, now.seats);
    cursor.from_slot = slot;
    cursor.owe_from(slot);
    let (oldest, Checkpoint { sequencer: trimmed, .. }) = oldest_checkpoint(log)?;
    if trimmed.highest_begun() >= Some(slot) {
        return past_trim(log, cursor, 0, if_too_old, now.tip);
    }
    let all_ahead = |before: &SequencerSnapshot| {
        before.highest_begun() < Some(slot) && before.gaps_reported_below <= slot
    };
    let segment = last_segment_where(log, oldest..log.segments().end, all_ahead)?;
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
    now: Present,
) -> Result<Place, Fault> {
    cursor.check_chain(log.chain_version()).map_err(Fault::Refused)?;
    if if_too_old != IfTooOld::Refuse {
        cursor.doubt_old_gaps();
    }
    let (oldest, trimmed) = oldest_checkpoint(log)?;
    cursor.name_run_of_start(head);
    if cursor.is_of_log(head) {
        if cursor.is_of_older_version {
            recall_gaps(log, oldest, &mut cursor)?;
        }
        if cursor.next_seq < trimmed.sequencer.next_seq && !cursor.step_over_trim(&trimmed) {
            return past_trim(log, cursor, 0, if_too_old, now.tip);
        }
        return seek_seq(log, cursor.next_seq, cursor);
    }

    let from_seq = cursor.change_log(head).max(trimmed.sequencer.next_seq);
    let place = match cursor.lacks_slots_before(&trimmed.sequencer) {
        true => past_trim(log, cursor, from_seq, if_too_old, now.tip),
        false => seek_seq(log, from_seq, cursor),
    };
    Ok(Place { log_changed: true, ..place? })
}

/// Tells a cursor that does not list its gaps of those that it has passed.
fn recall_gaps(log: &LogReader, oldest: u64, cursor: &mut Cursor) -> Result<(), Fault> {
    scan(log, oldest, |record| {
        match record {
            Record::Event { seq, .. } if seq >= cursor.next_seq => return ControlFlow::Break(()),
            Record::Event { event: Event::Gap { start, end }, .. } if start < end => {
                cursor.note_old_gap(start..=end - 1);
            }
            _ => {}
        }
        ControlFlow::Continue(())
    })?;
    cursor.note_gaps_listed();
    Ok(())
}

/// Moves the cursor to an event that was kept a moment ago.
fn seek_seq(log: &LogReader, seq: u64, mut cursor: Cursor) -> Result<Place, Fault> {
    let readable = oldest_checkpoint(log)?.0..log.segments().end;
    let segment = last_segment_where(log, readable, |before| before.next_seq <= seq)?;
    let place = match seek(log, segment, seq, cursor.clone()) {
        Ok(place) => place,
        Err(fault) => {
            cursor.next_seq = seq;
            return past_damage(log, &cursor, segment, fault);
        }
    };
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
            Record::Started { mark } => cursor.enter_run(mark),
            Record::Event { seq, .. } if seq >= least_seq => return ControlFlow::Break(()),
            Record::Event { seq, unix_us, .. } => cursor.pass(seq, unix_us),
            _ => {}
        }
        ControlFlow::Continue(())
    })?;
    Ok(Place { cursor, position, log_changed: false })
}
