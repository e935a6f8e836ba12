//! Reads the log for one consumer, a batch at a time.

use std::time::Duration;

use keelway_ancestry::SlotSet;
use keelway_ledger::{Checkpoint, LedgerError};
use keelway_log::{LogError, LogReader, Position, ReadUnderWay};
use keelway_proto::{Event, EventBatch, Kind, Refusal, Start};
use keelway_sequencer::SequencerSnapshot;
use keelway_types::{Record, Seats, SlotLength, Window};
use prost::Message;

use crate::{
    archive::Archive,
    cursor::{Cursor, CursorWriter, Loss, Wait, finished_runs},
    fault::{Fault, oldest_checkpoint},
    head::Head,
    lookahead::Lookahead,
    recheck::Recheck,
    select::{
        Logged, end_condemned, leave_out_the_past, precede, select, slot_of_verdict, tell_loss,
    },
    start::{IfTooOld, Place, Present, locate, past_damage, past_trim},
    tracer::Tracer,
};

/// A batch ends with the event that takes it past this. Sending one holds up other consumers, and
/// gRPC keeps a few for each consumer that stalls.
pub(crate) const BATCH_BYTES: usize = 96 << 10;
/// Bounds a poll that skips what it reads.
const LISTINGS_PER_POLL: usize = 4;
/// Each can take a search of the log, during which live events wait.
const RECHECKS_PER_POLL: usize = 4;

/// What a poll of memory alone found.
#[derive(Debug)]
pub enum Polled<B = EventBatch> {
    /// The next events.
    Batch(B),
    /// Nothing more until the next commit.
    CaughtUp,
    /// Only a poll that may wait for the disk can go on.
    NeedsDisk,
}

/// The part of a node's window that times the parents which its log does not know to be missing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ParentTimer {
    /// The window's `owed_below`.
    pub owed_below: u64,
    /// The window's `waited`.
    pub waited: Duration,
    /// The window's `patience`.
    pub patience: Duration,
    /// How many slots the regular window has behind its tip.
    pub slots_behind: u64,
    /// The window's `slot_length`.
    pub slot_length: SlotLength,
    /// The window's `seats`.
    pub seats: Seats,
}

impl From<Window> for ParentTimer {
    fn from(window: Window) -> Self {
        let Window { owed_below, waited, patience, slot_length, seats, .. } = window;
        let slots_behind = window.tip.saturating_sub(window.held_below);
        Self { owed_below, waited, patience, slots_behind, slot_length, seats }
    }
}

/// One consumer's view of a log: each durable event once and in order, each slot from index 0.
///
/// Opening one from any cursor that it gave out yields the events that followed that cursor.
pub struct Subscription {
    log: LogReader,
    recheck: Recheck,
    tracer: Tracer,
    /// The schedule that the cursor's leaders were last compared with.
    schedule_number: u64,
    cursor: Cursor,
    lookahead: Lookahead,
    /// A batch that is given out even if it stays empty. The first is one, since it carries the first cursor.
    greeting: Option<EventBatch>,
    expired_below_slot: u64,
    abandoned_below_slot: u64,
    /// The mark of the node's present run.
    run: u64,
    parent_wait: Option<Wait>,
    /// It goes on from an earlier subscription to this log, whose wait may not be in the cursor that was saved.
    is_resumed: bool,
    /// The log will give no slot below this. Records before `floor_as_of` are out of date.
    floor: u64,
    floor_as_of: Position,
    unread: Unread,
    /// [`Self::filled_below`], and the log's segments when that was read.
    filled_below: (std::ops::Range<u64>, u64),
    /// This subscription has named all of the consumer's lower slots in doubt.
    doubted_below: u64,
    /// The next batch is the first of a live start. It has only the cursor, however much was logged before.
    is_starting_live: bool,
    if_too_old: IfTooOld,
    /// The latest slot that the chain is known to have reached.
    tip: Option<u64>,
    writer: CursorWriter,
}

/// The consumer's holes whose endings were trimmed before it came to them.
#[derive(Default)]
struct Unread {
    trimmed: SequencerSnapshot,
    slots: SlotSet,
    /// The consumer's start when `slots` were worked out. It falls with each older block.
    owed_from: Option<u64>,
}

impl Unread {
    /// A trim may have overtaken the cursor since it was placed. Its next read then finds that out.
    fn by(cursor: &Cursor, log: &LogReader) -> Result<Self, Fault> {
        let trimmed = match oldest_checkpoint(log)? {
            (oldest, checkpoint) if oldest >= cursor.stepped_to_segment() => checkpoint.sequencer,
            _ => match Checkpoint::read(log, cursor.stepped_to_segment()) {
                Err(LedgerError::Log(LogError::Trimmed { .. })) => return Self::by(cursor, log),
                checkpoint => checkpoint?.sequencer,
            },
        };
        Ok(if trimmed.next_seq <= cursor.next_seq {
            Self::before(trimmed)
        } else {
            Self::default()
        })
    }

    fn before(trimmed: SequencerSnapshot) -> Self {
        Self { trimmed, ..Self::default() }
    }

    fn slots(&mut self, cursor: &Cursor) -> &SlotSet {
        if self.owed_from != cursor.owed_from() {
            (self.owed_from, self.slots) =
                (cursor.owed_from(), cursor.unread_before(&self.trimmed));
        }
        &self.slots
    }
}

/// A batch being filled.
#[derive(Default)]
struct Filling {
    events: Vec<Event>,
    bytes: usize,
}

impl Filling {
    fn push(&mut self, mut event: Event, cursor: String) {
        event.cursor = cursor;
        self.bytes += event.encoded_len();
        self.events.push(event);
    }

    fn is_full(&self) -> bool {
        self.bytes >= BATCH_BYTES
    }
}

/// The first slot that this event ends without a block.
fn missed_from(event: keelway_types::Event) -> Option<u64> {
    match event {
        keelway_types::Event::Gap { start, .. } => Some(start),
        keelway_types::Event::Abandoned { slot, .. } => Some(slot),
        _ => None,
    }
}

fn text_of(writer: &mut CursorWriter, cursor: &mut Cursor) -> String {
    let text = writer.text_of(cursor);
    debug_assert_eq!(text, cursor.to_string());
    text.into()
}

impl Subscription {
    /// Finds `start` in the log. It reads the disk.
    pub fn open(log: LogReader, start: &Start) -> Result<Self, Refusal> {
        Self::open_with(log, start, IfTooOld::Refuse)
    }

    /// As [`open`](Self::open), with a choice of what happens when trimming overtakes the consumer.
    pub fn open_with(log: LogReader, start: &Start, if_too_old: IfTooOld) -> Result<Self, Refusal> {
        Self::open_at(log, start, if_too_old, Present::default())
    }

    /// As [`open_with`](Self::open_with), on a running node.
    pub fn open_at(
        log: LogReader,
        start: &Start,
        if_too_old: IfTooOld,
        now: Present,
    ) -> Result<Self, Refusal> {
        Self::open_checked(log.clone(), Archive::new(log), start, if_too_old, now)
    }

    /// As [`open_at`](Self::open_at), and it gives no range or proof that the signers of this log's `archive`
    /// refuse. A slot with such a range ends as `diverged`, and its block comes as `late` if a later schedule admits it.
    pub fn open_checked(
        log: LogReader,
        archive: Archive,
        start: &Start,
        if_too_old: IfTooOld,
        now: Present,
    ) -> Result<Self, Refusal> {
        let (floor_as_of, schedule_number) = (log.end(), archive.signers.schedule_number());
        let (Place { cursor, position, log_changed }, head) =
            locate(&log, start, if_too_old, now, &archive.signers.schedule())
                .map_err(|fault| fault.into_refusal(&log))?;
        let unread = Unread::by(&cursor, &log).map_err(|fault| fault.into_refusal(&log))?;
        let run = head.run().mark;
        let parent_wait = cursor.wait().filter(|wait| wait.mark == run);
        let greeting = Some(EventBatch { log_changed, ..EventBatch::default() });
        Ok(Self {
            log: log.reading_ahead(),
            recheck: Recheck::new(archive),
            tracer: Tracer::default(),
            schedule_number,
            cursor,
            lookahead: Lookahead::starting_at(position),
            greeting,
            expired_below_slot: 0,
            abandoned_below_slot: 0,
            run,
            parent_wait,
            is_resumed: matches!(start, Start::Cursor(_)) && !log_changed,
            floor: head.final_below,
            floor_as_of,
            unread,
            filled_below: (0..0, 0),
            doubted_below: 0,
            is_starting_live: *start == Start::Live,
            if_too_old,
            tip: now.tip,
            writer: CursorWriter::default(),
        })
    }

    /// Says that the consumer has got this block elsewhere, after its slot had ended for it. Call it
    /// before the first poll. The parent is then owed as a late block's is, though the log may never see either.
    pub fn note_filled(&mut self, slot: u64, parent_slot: Option<u64>) {
        self.cursor.note_filled(slot, parent_slot);
    }

    /// Says that the log will take no more sets of slots below `slot`: the window's `lost_below`.
    ///
    /// Without it, a slot that the consumer began on another log, and this one never sees, stays open.
    pub fn expire_below(&mut self, slot: u64) {
        self.expired_below_slot = slot;
    }

    /// As [`expire_below`](Self::expire_below), but it ends only begun slots, and gives up on no parent.
    pub fn abandon_below(&mut self, slot: u64) {
        self.abandoned_below_slot = slot;
    }

    /// Ends the parents that only the cursor knows to be missing, after a window's length. A host that
    /// lacks such a parent keeps its root below it, and so [`expire_below`](Self::expire_below) stands still.
    pub fn run_parent_timer(&mut self, now: ParentTimer) {
        self.tip = self.tip.max(Some(now.owed_below).filter(|&slot| slot > 0));
        self.cursor.set_timing(self.cursor.slot_length.min(now.slot_length), now.seats);
        let (mark, began, owed_below) = (self.run, now.waited, now.owed_below);
        let fresh = |overdue_below| Wait { mark, began, owed_below, overdue_below };
        // A wait counts only for the slots that the chain had passed when it began.
        let mut wait = self.parent_wait.filter(|it| it.owed_below > 0).unwrap_or(fresh(0));
        if now.waited >= wait.began.saturating_add(now.patience) {
            wait = fresh(wait.owed_below);
        }
        // The consumer may save no cursor between events. So a resumed subscription also ends
        // parents that have left the window.
        if self.is_resumed && now.waited >= now.patience {
            wait.overdue_below =
                wait.overdue_below.max(now.owed_below.saturating_sub(now.slots_behind));
        }
        wait.overdue_below = wait.overdue_below.min(now.owed_below);
        self.parent_wait = Some(wait);
        self.cursor.note_wait(self.parent_wait);
    }

    /// Makes the next poll give a batch, even if it has no events.
    pub fn ask_for_batch(&mut self) {
        self.greeting.get_or_insert_default();
    }

    /// The next events, or `None` until the next commit. It may read the disk.
    ///
    /// A batch is empty if it is the first, or if the consumer wanted none of the events read.
    pub fn poll(&mut self) -> Result<Option<EventBatch>, Refusal> {
        self.tracer.work(&self.recheck.archive, &mut self.cursor);
        let log = self.log.clone();
        let (mut read, mut skipped_to) = (self.read_batch(&log), None);
        // A second skip can help only after a further trim.
        while matches!(read, Err(Fault::Trimmed { .. } | Fault::Overtaken))
            && skipped_to < Some(log.segments().start)
            && self.accepts_trim(&log)
        {
            skipped_to = Some(log.segments().start);
            read = self.skip_what_was_trimmed(&log).and_then(|()| self.read_batch(&log));
        }
        Ok(read.map_err(|fault| fault.into_refusal(&log))?.or_else(|| self.recheck_refused()))
    }

    /// Runs at the log's end, where the cursor has had every event that the log has of these slots.
    fn recheck_refused(&mut self) -> Option<EventBatch> {
        let (mut batch, writer) = (Filling::default(), &mut self.writer);
        for _ in 0..RECHECKS_PER_POLL {
            let Some(slot) = self.recheck.next_slot(&self.cursor) else { break };
            _ = self.recheck.look_at(slot, &mut self.cursor, |event, cursor| {
                batch.push(event, text_of(writer, cursor));
            });
            if batch.is_full() {
                break;
            }
        }
        let has_news = !batch.events.is_empty() || self.recheck.next_slot(&self.cursor).is_some();
        let events = has_news.then_some(batch.events)?;
        Some(EventBatch { events, cursor: self.cursor_text(), ..EventBatch::default() })
    }

    fn accepts_trim(&self, log: &LogReader) -> bool {
        self.if_too_old != IfTooOld::Refuse
            || oldest_checkpoint(log)
                .is_ok_and(|(_, oldest)| self.cursor.is_in_head_start(oldest.sequencer.next_seq))
    }

    fn skip_what_was_trimmed(&mut self, log: &LogReader) -> Result<(), Fault> {
        let place =
            past_trim(log, self.cursor.clone(), self.cursor.next_seq, self.if_too_old, self.tip)?;
        self.move_to(log, place)
    }

    fn move_to(&mut self, log: &LogReader, place: Place) -> Result<(), Fault> {
        self.unread = Unread::by(&place.cursor, log)?;
        (self.cursor, self.lookahead) = (place.cursor, Lookahead::starting_at(place.position));
        Ok(())
    }

    /// Resumes after the last batch, or from the start if there has been none.
    pub fn cursor(&self) -> String {
        self.cursor.to_string()
    }

    /// The number of the first event that it has not read, and when the one before was logged, or 0.
    pub fn progress(&self) -> (u64, u64) {
        (self.cursor.next_seq, self.cursor.unix_us)
    }

    /// As [`poll`](Self::poll), without ever waiting for the disk. It leaves errors to that too.
    pub fn poll_memory(&mut self) -> Polled {
        if self.tracer.has_work(&self.cursor) {
            return Polled::NeedsDisk;
        }
        match self.read_batch(&self.log.memory_only()) {
            Ok(Some(batch)) => Polled::Batch(batch),
            Ok(None) if self.recheck.next_slot(&self.cursor).is_none() => Polled::CaughtUp,
            Ok(None) | Err(_) => Polled::NeedsDisk,
        }
    }

    /// After [`Polled::NeedsDisk`]: see [`LogReader::read_under_way`].
    pub fn read_under_way(&self) -> Option<ReadUnderWay> {
        self.log.read_under_way()
    }

    fn cursor_text(&mut self) -> String {
        text_of(&mut self.writer, &mut self.cursor)
    }

    fn read_batch(&mut self, log: &LogReader) -> Result<Option<EventBatch>, Fault> {
        let (mut batch, first_seq) = (Filling::default(), self.cursor.next_seq);
        let is_greeting = std::mem::take(&mut self.is_starting_live);
        let read = if is_greeting { Ok(false) } else { self.fill(log, &mut batch) };
        let has_news = self.greeting.is_some()
            || !batch.events.is_empty()
            || self.cursor.next_seq != first_seq;
        // A fault comes again at the next poll, after the events before it.
        if !has_news && read? {
            return Ok(None);
        }
        let greeting = self.greeting.take().unwrap_or_default();
        Ok(Some(EventBatch { events: batch.events, cursor: self.cursor_text(), ..greeting }))
    }

    /// Returns whether it reached the end of the log.
    fn fill(&mut self, log: &LogReader, batch: &mut Filling) -> Result<bool, Fault> {
        for _ in 0..LISTINGS_PER_POLL {
            self.cursor.note_floor(self.floor);
            self.cursor.note_unread(self.unread.slots(&self.cursor));
            // These go first, or one that this log lacks would end as `lost`, and be filled.
            while let Some(event) = end_condemned(&mut self.cursor) {
                batch.push(event, self.cursor_text());
                if batch.is_full() {
                    return Ok(false);
                }
            }
            while let Some(loss) = self.cursor.next_loss() {
                if self.settles_by_log(log, &loss)? {
                    continue;
                }
                batch.push(tell_loss(&mut self.cursor, loss), self.cursor_text());
                if batch.is_full() {
                    return Ok(false);
                }
            }
            let overdue_below = self.parent_wait.map_or(0, |wait| wait.overdue_below);
            let given_up_below = self.expired_below_slot.max(overdue_below);
            match self.lookahead.refill(log, &self.cursor) {
                Ok(true) => {}
                Ok(false) if self.cursor.expire_orphaned_parents(given_up_below) => {}
                Ok(false) => {
                    self.abandon_expired_orphans(batch);
                    return Ok(true);
                }
                Err(Fault::Overtaken) => self.step_over_trim(log)?,
                Err(fault) => {
                    let place = past_damage(log, &self.cursor, self.lookahead.segment(), fault)?;
                    self.move_to(log, place)?;
                }
            }
            while let Some(&(position, record)) = self.lookahead.records.front() {
                match self.take(log, position, record, batch) {
                    // The next listing steps over the trim, or refuses.
                    Err(Fault::Overtaken) => break,
                    taken => _ = taken?.then(|| self.lookahead.records.pop_front()),
                }
                // Only an ending gives the tracer work, and asking takes a walk of the cursor's runs.
                let is_range = matches!(
                    record,
                    Record::Event { event: keelway_types::Event::Range { .. }, .. }
                );
                if batch.is_full() || !is_range && self.tracer.has_work(&self.cursor) {
                    return Ok(false);
                }
            }
        }
        Ok(false)
    }

    /// Asks the log how the slots of a doubt ended. Returns whether it could tell of any.
    fn settles_by_log(&mut self, log: &LogReader, loss: &Loss) -> Result<bool, Fault> {
        let Loss::Doubt(slots) = loss else { return Ok(false) };
        if self.cursor.has_closed(slots) {
            return Ok(false);
        }
        let head = loop {
            match Head::read(log) {
                Err(Fault::Overtaken) => {}
                head => break head?,
            }
        };
        let mut recorded = head.recorded();
        // What this log had trimmed before the consumer came to it, the consumer was never told.
        if self.cursor.has_left_a_log() {
            finished_runs(&self.unread.trimmed).for_each(|run| recorded.remove_slots(run));
        }
        Ok(self.cursor.settle_doubt(slots.clone(), &recorded, &head.finished()))
    }

    /// Returns false if the batch is full, or the tracer has work, before the record is dealt with.
    fn take(
        &mut self,
        log: &LogReader,
        position: Position,
        record: Record,
        batch: &mut Filling,
    ) -> Result<bool, Fault> {
        match record {
            Record::Started { mark } => self.cursor.enter_run(mark),
            Record::Floor { final_below, .. } if position >= self.floor_as_of => {
                self.floor = final_below
            }
            Record::Event { seq, .. } if seq != self.cursor.next_seq => {
                return Err(log.damaged(position).into());
            }
            Record::Event { seq, unix_us, event } => {
                let logged = Logged { position, seq, unix_us, event };
                leave_out_the_past(&mut self.cursor, &logged);
                if let Some(slot) = missed_from(event) {
                    self.doubt_filled_holes(log, slot, batch)?;
                }
                if matches!(event, keelway_types::Event::Gap { end, .. } if end <= self.doubted_below)
                {
                    self.cursor.pass(seq, unix_us);
                    return Ok(true);
                }
                while let Some(event) = precede(&mut self.cursor, &logged) {
                    batch.push(event, self.cursor_text());
                    if batch.is_full() {
                        return Ok(false);
                    }
                }
                let was_done_with = |slot| self.tracer.was_done_with(slot, &self.cursor);
                let Some(is_had) = logged.slot_of_block().map_or(Some(false), was_done_with) else {
                    return Ok(false);
                };
                event.slot().inspect(|&slot| self.recheck.look_again(slot));
                // The log's search for missed blocks stops at its floor.
                missed_from(event)
                    .inspect(|&it| self.cursor.doubt_if_outage_reaches(it, self.floor));
                let archive = &self.recheck.archive;
                if let Some(event) =
                    select(log, self.run, archive, &self.unread.trimmed, &mut self.cursor, &logged)?
                {
                    if let Some(slot) = event.kind.as_ref().and_then(slot_of_verdict) {
                        self.note_leader(slot);
                    }
                    if !(is_had && matches!(&event.kind, Some(Kind::Late(it)) if it.maybe_had)) {
                        batch.push(event, self.cursor_text());
                    }
                }
            }
            _ => {}
        }
        Ok(true)
    }

    /// The log's search for missed blocks also stops where it has filled in its holes. If the missed `slot` is near
    /// those, one gap in doubt stands for them all, and for the thousands of gaps that the log may have among them.
    fn doubt_filled_holes(
        &mut self,
        log: &LogReader,
        slot: u64,
        batch: &mut Filling,
    ) -> Result<(), Fault> {
        if self.cursor.may_border_on_filled_holes(slot) {
            let below = self.filled_below(log)?;
            if below > self.doubted_below
                && let Some(slots) = self.cursor.reach_of_outage(slot, below)
            {
                let doubt = Loss::Doubt(slots.start.max(self.doubted_below)..=below - 1);
                batch.push(tell_loss(&mut self.cursor, doubt), self.cursor_text());
                self.doubted_below = below;
            }
        }
        Ok(())
    }

    /// See [`SequencerSnapshot::filled_below`]. Thousands of gaps may ask in a row.
    fn filled_below(&mut self, log: &LogReader) -> Result<u64, Fault> {
        let segments = log.segments();
        if self.filled_below.0 != segments {
            let newest = Checkpoint::read(log, segments.end - 1)?.sequencer;
            let slot = newest.filled_below(&oldest_checkpoint(log)?.1.sequencer);
            self.filled_below = (segments, slot);
        }
        Ok(self.filled_below.1)
    }

    /// A reload may have corrected a leader since the subscription opened.
    fn note_leader(&mut self, slot: u64) {
        let signers = &self.recheck.archive.signers;
        let (number, schedule) = (signers.schedule_number(), signers.schedule());
        if std::mem::replace(&mut self.schedule_number, number) != number {
            self.cursor.compare_leaders(&schedule);
        }
        self.cursor.note_leader(slot, &schedule);
    }

    /// The segment being read is gone.
    fn step_over_trim(&mut self, log: &LogReader) -> Result<(), Fault> {
        let (oldest, checkpoint) = oldest_checkpoint(log)?;
        if !self.cursor.step_over_trim(&checkpoint) {
            return Err(Fault::Trimmed { seq: 0 });
        }
        self.unread = Unread::before(checkpoint.sequencer);
        self.lookahead = Lookahead::starting_at(Position::start_of(oldest));
        Ok(())
    }

    fn abandon_expired_orphans(&mut self, batch: &mut Filling) {
        let below = self.expired_below_slot.max(self.abandoned_below_slot);
        while !batch.is_full()
            && let Some((&slot, _)) = self.cursor.open.range(..below).find(|(_, at)| at.orphaned)
        {
            batch.push(tell_loss(&mut self.cursor, Loss::OpenSlot(slot)), self.cursor_text());
        }
    }
}
