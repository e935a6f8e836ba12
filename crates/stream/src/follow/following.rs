//! Reads the log's newest records for one follower, and leaves to its [`Backlog`] what they can't give.

use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::{WholeSet, running_root};
use keelway_ledger::{Previews, decode_record};
use keelway_log::{Entry, LogError, LogReader, Position};
use keelway_proto::{
    self as proto, BlockName, FollowBatch, FollowKind, Inventory, MOST_ENTRIES, ReadMark, Refusal,
};
use keelway_types::{Event, Record, SlotSet, decode_fragments};

use super::backlog::{Backlog, OldRead};
use super::gate::{Fit, Gate};
use super::pace::Pace;
use super::version::{Ancestor, tolerate_loss};
use crate::archive::{Archive, has_torn_set};
use crate::fault::Fault;
use crate::select::{alpenglow_of, bytes_of, conflict_of, logged_range};
use crate::{Polled, Present};

const RECORDS_PER_LISTING: usize = 32;
/// Bounds a poll that skips what it reads.
const LISTINGS_PER_POLL: usize = 128;
/// An entry in a tree whose nodes are half full. A wanted ancestor has a second one in its leader's queue.
const ENTRY_BYTES: usize = 192;

/// One `Follow` call on one log. Its caller fetches the ancestors that it asks for.
pub struct Following {
    archive: Archive,
    gate: Gate,
    backlog: Backlog,
    pace: Pace,
    lowest_slot: u64,
    /// The call has no use for what the log held of lower slots when it began.
    old_from: u64,
    /// The lower slots of which the log has got more since.
    grown: SlotSet,
    /// The tip when a live call began, until the first range shows whether the chain was there.
    unproven_tip: Option<u64>,
    /// The next record to read.
    next: Position,
    /// The log's end when the call began, or last met a loss. The blocks and conflicts before it are the backlog's.
    news_from: Position,
    /// The archive's edition in which the backlog was begun.
    edition: u64,
    owes_batch: bool,
    /// Its first batch does not wait for the backlog.
    is_new: bool,
    progress: (u64, u64),
    early: Option<Early>,
}

/// How far an early follower has read past the log's end.
struct Early {
    previews: Previews,
    next: Position,
    /// Whether a range before `next` did not fit.
    has_passed_over: bool,
    /// Whether another source has moved since, so that such a range may fit now.
    is_stale: bool,
}

impl Following {
    /// Starts at the inventory's lowest slot, or else at the `tip`. It reads nothing.
    /// The `previews` are those of the archive's ledger, and count only if the inventory asks for early ranges.
    pub fn new(
        archive: Archive,
        previews: Previews,
        mut has: Inventory,
        tip: Option<u64>,
        now: Duration,
    ) -> Result<Self, Refusal> {
        let no_tip = "catching up: the node has no tip yet, so it can't start at the present";
        let lowest_slot = has.lowest_slot().or(tip).ok_or(Refusal::CatchingUp(no_tip.into()))?;
        has.forget_below(lowest_slot);
        let signers = archive.signers.clone();
        let early =
            Early { previews, next: Position::default(), has_passed_over: false, is_stale: false };
        let news_from = archive.reader().end();
        let read_to = has.read_to().filter(|mark| mark.run == archive.run);
        Ok(Self {
            pace: Pace::new(has.read_to().is_some_and(|mark| mark.slow), now),
            early: has.is_early().then_some(early),
            next: read_to.map_or(news_from, |mark| news_from.min(mark.position.into())),
            news_from,
            edition: archive.edition(),
            gate: Gate::new(has, move |slot| signers.schedule().leader(slot).copied(), now),
            backlog: Backlog::new(archive.clone(), lowest_slot),
            archive,
            lowest_slot,
            old_from: 0,
            grown: SlotSet::default(),
            unproven_tip: None,
            owes_batch: true,
            is_new: true,
            progress: (u64::MAX, 0),
        })
    }

    /// As [`Self::new`], for a tip that may be too high. A live call then starts where the next block can be,
    /// and its lowest slot rises to the tip or to the first range's slot, whichever is lower.
    pub fn at(
        archive: Archive,
        previews: Previews,
        has: Inventory,
        present: Present,
        now: Duration,
    ) -> Result<Self, Refusal> {
        let (tip, start) = (present.tip, present.live_from());
        let unproven_tip = tip.filter(|_| has.lowest_slot().is_none() && start < tip);
        let mut following = Self { unproven_tip, ..Self::new(archive, previews, has, start, now)? };
        following.gate.seats = present.seats;
        Ok(following)
    }

    /// Gives a slot below this one only if the log gets more of it. Call it before the first poll.
    pub fn skip_old_below(&mut self, slot: u64) {
        self.old_from = slot;
        self.backlog = Backlog::new(self.archive.clone(), slot.max(self.lowest_slot));
    }

    /// Spares a live call the search for ancestors from before it began.
    fn settle_start(&mut self, slot: u64) {
        if slot >= self.lowest_slot
            && let Some(tip) = self.unproven_tip.take()
            && self.gate.has().entries() == 0
            && self.backlog.is_empty()
        {
            self.lowest_slot = slot.min(tip);
            self.gate.forget_below(self.lowest_slot);
        }
    }

    /// Makes the next poll give a batch, even if it has no events.
    pub fn ask_for_batch(&mut self) {
        self.owes_batch = true;
    }

    /// The number of the first event logged during the call that it has not read, or `u64::MAX` before
    /// it has read any, and when the one before was logged.
    pub fn progress(&self) -> (u64, u64) {
        self.progress
    }

    /// Whether it may have old slots left to give.
    pub fn is_behind(&self) -> bool {
        self.backlog.has_old()
    }

    /// The memory that grows with the inventory.
    pub fn memory_bytes(&self) -> usize {
        (self.gate.has().entries() + 2 * self.gate.searches.wanted()) * ENTRY_BYTES
    }

    /// While it does, poll it at least every [`SCAN_PERIOD`](super::SCAN_PERIOD).
    pub fn lacks_ancestors(&self) -> bool {
        self.gate.searches.wanted() > 0
    }

    /// An ancestor to look for now. Call [`Self::end_search`] with the outcome.
    pub fn begin_search(&mut self, now: Duration) -> Option<BlockName> {
        self.gate.searches.begin(|slot| self.backlog.has(slot), now)
    }

    /// The same when there is no room for one more. Another search is then no longer [needed](Self::needs_search).
    pub fn begin_search_instead(&mut self, now: Duration) -> Option<BlockName> {
        self.gate.searches.begin_instead(|slot| self.backlog.has(slot), now)
    }

    /// The ancestor to look for beside the only search, if that may no longer be ended.
    pub fn begin_search_beside_spared(&mut self, now: Duration) -> Option<BlockName> {
        self.gate.searches.begin_beside_spared(|slot| self.backlog.has(slot), now)
    }

    /// Whether that ancestor may be in an earlier slot. Its search may then end by [`Self::end_search_in`].
    pub fn may_be_earlier(&self, block: BlockName) -> bool {
        self.gate.may_be_earlier(block)
    }

    /// False once the block has come from the log. Its search may then be dropped.
    pub fn needs_search(&self, block: BlockName) -> bool {
        self.gate.searches.is_running(block)
    }

    /// Takes a search's outcome. A block that the log can take must be left to the log, so
    /// that it is durable first.
    pub fn end_search(&mut self, block: BlockName, found: Option<Ancestor>, now: Duration) {
        match found {
            Some(ancestor) => {
                self.gate.searches.note_found(block, ancestor.block.bytes, now);
                self.backlog.add_ancestor(ancestor);
            }
            None => self.gate.searches.note_failed(block, now),
        }
    }

    /// Takes a search that has found only an ancestor's [true slot](proto::FarParent::true_slot). It is then sought there.
    pub fn end_search_in(&mut self, block: BlockName, true_slot: u64, now: Duration) {
        // 0 may only mean that no log reaches back, which is of no use to a follower that wants every slot.
        if self.gate.has().wants(0) && true_slot == 0 {
            return self.end_search(block, None, now);
        }
        self.gate.searches.note_found(block, 0, now);
        self.gate.place_far_parent((true_slot, block.1), now);
    }

    /// More of an [`Ancestor`]'s pieces can be taken.
    pub fn note_piece(&mut self) {
        self.backlog.note_piece();
    }

    /// The next long read of old slots, for another thread. Polls leave those slots alone until it has
    /// [ended](Self::end_old_read). If nobody asks for it, [`Self::poll`] reads them while new ranges wait.
    pub fn begin_old_read(&mut self, now: Duration) -> Option<OldRead> {
        self.backlog.begin_old_read(&self.gate).inspect(|_| self.pace.note_reading(true, now))
    }

    /// Takes back a read that has [run](OldRead::run). The next poll gives its events.
    pub fn end_old_read(&mut self, read: OldRead, now: Duration) -> Result<(), Refusal> {
        self.note_move();
        let before = self.gate.event_bytes();
        let outcome = self.backlog.end_old_read(read, &mut self.gate, now);
        self.pace.note_reading(false, now);
        self.pace.note_turn(self.gate.event_bytes() - before);
        outcome.map_err(|fault| fault.into_refusal(self.archive.reader()))
    }

    /// The next events, or `None` until a commit, a preview, a search's end or a later time. It may read the disk.
    pub fn poll(&mut self, now: Duration) -> Result<Option<FollowBatch>, Refusal> {
        let log = self.archive.reader().clone();
        let mut read = || {
            let is_at_end = self.read_news(&log, now)?;
            // New ranges don't wait while the disk is read for old ones.
            if is_at_end && !self.has_batch_due() {
                self.give_backlog_a_turn(true, now)?;
            }
            let may_fit_now = !self.pace.is_slow()
                && self.early.as_ref().is_some_and(|it| it.is_stale && it.has_passed_over);
            Ok(self.batch(!is_at_end || !self.backlog.is_idle() || may_fit_now))
        };
        read().map_err(|fault: Fault| fault.into_refusal(&log))
    }

    /// As [`poll`](Self::poll), without ever waiting for the disk. It leaves errors to that too.
    pub fn poll_memory(&mut self, now: Duration) -> Polled<FollowBatch> {
        let read = self.read_news(&self.archive.reader().memory_only(), now);
        // A consumer that is slower than the heartbeats must still get its backlog.
        let is_idle = matches!(read, Ok(true)) && (self.is_new || self.backlog.is_idle());
        let has_given = matches!(read, Ok(true))
            && !is_idle
            && !self.has_batch_due()
            && self.give_backlog_a_turn(false, now).is_ok_and(|bytes| bytes > 0);
        match is_idle || has_given || self.has_batch_due() {
            true => self.batch(false).map_or(Polled::CaughtUp, Polled::Batch),
            false => Polled::NeedsDisk,
        }
    }

    /// Returns how many bytes it gave.
    fn give_backlog_a_turn(&mut self, can_wait: bool, now: Duration) -> Result<usize, Fault> {
        if !self.backlog.is_empty() {
            self.note_move();
        }
        let before = self.gate.event_bytes();
        self.backlog.work(&mut self.gate, self.pace.is_slow(), can_wait, now)?;
        let bytes = self.gate.event_bytes() - before;
        self.pace.note_turn(bytes);
        Ok(bytes)
    }

    /// Whether the gate's events go out before the backlog has a turn. A slow follower would find
    /// a new `drop` or the like at each call, so those travel with its next ranges.
    fn has_batch_due(&self) -> bool {
        match self.pace.is_slow() {
            true => self.gate.has_ranges() || self.gate.is_full(),
            false => self.gate.has_events(),
        }
    }

    fn batch(&mut self, has_more: bool) -> Option<FollowBatch> {
        self.is_new = false;
        let is_due = std::mem::take(&mut self.owes_batch) || has_more || self.gate.has_events();
        is_due.then(|| FollowBatch {
            events: self.gate.take_events(),
            from_slot: self.lowest_slot,
            log_stalled: self.early.is_some() && self.archive.reader().stall().is_some(),
            read_to: Some(ReadMark {
                run: self.archive.run,
                position: self.next.into(),
                slow: self.pace.is_slow(),
            }),
        })
    }

    /// Returns whether it reached the end of the log.
    fn read_news(&mut self, log: &LogReader, now: Duration) -> Result<bool, Fault> {
        self.pace.update(self.backlog.has_work(), self.gate.has().entries(), now);
        let before = self.gate.event_bytes();
        let is_at_end = self.read_records(log, now);
        let bytes = self.gate.event_bytes() - before;
        if bytes > 0 && !self.backlog.is_idle() {
            self.pace.note_overtaken(bytes, self.backlog.may_be_trimmed(), now);
        }
        is_at_end
    }

    fn read_records(&mut self, log: &LogReader, now: Duration) -> Result<bool, Fault> {
        if self.gate.has().entries() > MOST_ENTRIES {
            return Err(Fault::Refused(Inventory::too_long()));
        }
        let edition = self.archive.edition();
        if std::mem::replace(&mut self.edition, edition) != edition {
            self.begin_backlog_anew();
        }
        for _ in 0..LISTINGS_PER_POLL {
            match self.read_listing(log, now) {
                Ok(true) if !self.read_previews(log)? => break,
                Ok(true) => {
                    self.gate.tell_missing(|slot| self.backlog.has(slot), now);
                    return Ok(true);
                }
                Ok(false) if self.gate.is_full() => break,
                Ok(false) => {}
                Err(fault) => {
                    self.leave_to_backlog(fault)?;
                    let segment = log.segments().start.max(self.next.segment() + 1);
                    self.next = Position::start_of(segment).min(log.end());
                }
            }
        }
        Ok(false)
    }

    /// For records that are trimmed or damaged. Skip no others, since the backlog gives no `drop` or `overload`.
    fn leave_to_backlog(&mut self, fault: Fault) -> Result<(), Fault> {
        tolerate_loss(fault)?;
        self.news_from = self.archive.reader().end();
        self.begin_backlog_anew();
        Ok(())
    }

    fn begin_backlog_anew(&mut self) {
        self.backlog.add_all_from(self.lowest_slot.max(self.old_from));
        self.grown.runs().flatten().for_each(|slot| self.backlog.add_old(slot));
    }

    fn note_growth(&mut self, slot: u64) {
        if (self.lowest_slot..self.old_from).contains(&slot) {
            self.grown.insert(slot);
        }
    }

    fn note_move(&mut self) {
        self.early.iter_mut().for_each(|early| early.is_stale = true);
    }

    /// Goes on from the log's end. Returns whether it has read them all.
    fn read_previews(&mut self, log: &LogReader) -> Result<bool, Fault> {
        let Some(mut early) = self.early.take_if(|_| !self.pace.is_slow()) else { return Ok(true) };
        let is_done = self.read_previews_of(&mut early, log);
        self.early = Some(early);
        is_done
    }

    fn read_previews_of(&mut self, early: &mut Early, log: &LogReader) -> Result<bool, Fault> {
        if std::mem::take(&mut early.is_stale) && std::mem::take(&mut early.has_passed_over) {
            early.next = self.next;
        }
        early.next = early.next.max(self.next);
        while !self.gate.is_full() {
            let Some((position, event)) = early.previews.next_range(early.next) else { break };
            let image = |set| early.previews.set(set).map_or_else(|| log.blob(set), Ok);
            let is_settled = self.take_range(log, event, image).or_else(|fault| {
                // The same range comes from the log later, and that reader deals with the loss.
                tolerate_loss(fault).map(|()| true)
            })?;
            early.has_passed_over |= !is_settled;
            early.next = position.after();
        }
        Ok(!self.gate.is_full())
    }

    /// Gives a range if it is the next one. Returns false if the consumer may need it after something else.
    fn take_range(
        &mut self,
        log: &LogReader,
        event: Event,
        image: impl FnOnce(Position) -> Result<Bytes, LogError>,
    ) -> Result<bool, Fault> {
        let Event::Range { slot, start, end, root, chained_root, set, .. } = event else {
            return Ok(true);
        };
        self.settle_start(slot);
        self.note_growth(slot);
        match self.gate.fit_of(slot, start..end, &root, &chained_root) {
            _ if !self.gate.lacks_version(slot, None) => {}
            Fit::Behind => {}
            Fit::Next if !self.backlog.bars(slot) => {
                let whole = WholeSet::from_image(image(set)?).ok();
                let whole = whole.filter(|it| running_root::is_of(it, &chained_root, &root));
                let whole = whole.ok_or_else(|| log.damaged(set))?;
                if self.archive.admits_set(set, &whole) {
                    self.gate.offer_range(logged_range(&event, &whole), None);
                }
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Returns whether there was nothing to read.
    fn read_listing(&mut self, log: &LogReader, now: Duration) -> Result<bool, Fault> {
        let page = log.entries(self.next, RECORDS_PER_LISTING)?;
        for entry in &page.entries {
            self.note_move();
            self.read_entry(log, entry, now).or_else(|fault| self.leave_to_backlog(fault))?;
            self.next = entry.position.after();
            if self.gate.is_full() {
                return Ok(false);
            }
        }
        self.next = page.next;
        Ok(page.entries.is_empty())
    }

    fn read_entry(&mut self, log: &LogReader, entry: &Entry, now: Duration) -> Result<(), Fault> {
        if let Record::Event { seq, unix_us, event } = decode_record(entry)? {
            let is_news = entry.position >= self.news_from
                || matches!(event, Event::Drop { .. } | Event::Overload { .. });
            if is_news && event.slot().is_none_or(|slot| slot >= self.lowest_slot) {
                if let Event::Range { slot, .. } | Event::Late { slot, .. } = event {
                    self.note_growth(slot);
                }
                self.take(log, entry.position, event, now)?;
            }
            self.progress = (seq + 1, unix_us);
        }
        Ok(())
    }

    /// If it fails, it has changed nothing.
    fn take(
        &mut self,
        log: &LogReader,
        position: Position,
        event: Event,
        now: Duration,
    ) -> Result<(), Fault> {
        let Self { gate, backlog, archive: Archive { signers, .. }, .. } = self;
        match event {
            Event::Range { slot, .. } if !gate.lacks_version(slot, None) => {}
            Event::Range { slot, start, end, root, chained_root, .. }
                if gate.fit_of(slot, start..end, &root, &chained_root) == Fit::Behind => {}
            Event::Range { slot, bytes, .. }
                if self.pace.is_slow() || position < log.in_memory_from() =>
            {
                backlog.add_old(slot);
                self.pace.note_growth(bytes as usize, now);
            }
            Event::Range { slot, bytes, .. } => {
                if !self.take_range(log, event, |set| log.blob(set))? {
                    self.backlog.add_current(slot);
                    self.pace.note_growth(bytes as usize, now);
                }
            }
            Event::Block { slot, id, parent_slot, parent_id, bytes, alpenglow, .. } => {
                let (id, parent_id) = (bytes_of(id), bytes_of(parent_id));
                let alpenglow = alpenglow.map(alpenglow_of);
                let block = proto::Block { slot, id, parent_slot, parent_id, bytes, alpenglow };
                if backlog.bars(slot) || has_torn_set(log, slot) || !gate.offer_block(block, now) {
                    backlog.add_old(slot);
                }
            }
            Event::Late { slot, .. } => backlog.add_old(slot),
            Event::Abandoned { slot, .. } => backlog.add_current(slot),
            Event::Conflict { slot, kind, .. } if gate.has().has_conflict(slot, kind.name()) => {}
            Event::Conflict { slot, set, kind } => {
                let proof = decode_fragments(&log.blob(position)?);
                let proof = proof.map_err(|_| log.damaged(position))?;
                if signers.admits_fragments(position, &proof) {
                    gate.offer_conflict(conflict_of(slot, set, kind, proof));
                    // In a slot that has expired, no `abandoned` is logged for it.
                    backlog.add_current(slot);
                }
            }
            Event::Drop { slot, set, reason, held, k } => {
                let (reason, held, needed) = (reason.to_string(), held.into(), k.map(u32::from));
                let drop = proto::DroppedSet { slot, set, reason, held, needed, maybe_had: false };
                gate.give(FollowKind::Drop(drop));
            }
            Event::Overload { socket_drops: lost_at_socket, turned_away } => {
                let overload = proto::Overload { lost_at_socket, turned_away, maybe_had: false };
                gate.give(FollowKind::Overload(overload));
            }
            Event::Restart => gate.give(FollowKind::Restart(proto::Restart::default())),
            Event::Gap { .. } => {}
        }
        Ok(())
    }
}
