//! Gives late blocks, and those that History has for a gap, as `range` and `block` events.
//!
//! A [`Fill`] sits between the node's stream and the consumer. It does no I/O and reads no clock: its
//! driver runs the calls that it names, and reports what came of them. [`Events`](crate::Events) is
//! that driver for a real node. The calls may go to a different node each time.
//!
//! | The node sends | The consumer gets |
//! | --- | --- |
//! | `late` | the block, or the `late` if it has `maybe_had` or the block can't be had |
//! | the log's `gap` or `expired` | that event at once, and then whichever of its blocks History finds |
//! | a `gap` or `lost` of the consumer's own | the blocks in its place, and the ending for the rest |
//! | a `gap` with `maybe_had` | that event alone |
//!
//! Only the node ends a slot. The fill may hold an ending back or replace it with the block, and never
//! makes one up. It [reports](Fill::report) the blocks that it gives, so that the node ends their ancestors.
//!
//! Timers decide only when to ask, and whether a block comes before or after its slot's ending.

pub(crate) mod answers;
mod by_seat;
mod bypass;
pub(crate) mod calls;
mod conflicts;
mod earlier_gaps;
mod progress;
mod wanted;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use keelway_proto::runs::Runs;
use keelway_proto::{
    Abandoned, Event, EventBatch, FilledBlock, Gap, HistoryRequest, Kind, Late, Refusal, Start,
};

use self::bypass::Bypass;
use self::progress::{Fetch, OpenSlot, Progress};
use self::wanted::{Prospect, Search, Turns, within};

const LOST: &str = "lost";
/// The kind of conflict that never ends its slot.
const PARENT_ROOT: &str = "parent_root";
/// Later events wait this long for the next block, so that a fill that flows keeps the slots in order.
const HOLD_EVENTS: Duration = Duration::from_millis(400);
/// An ending is held back this long after the last block. The search goes on without it.
const HOLD_ENDINGS: Duration = Duration::from_secs(2);
/// With this many blocks to fetch, later events wait as they do for a gap.
const FEW_FETCHES: usize = 8;
/// A fetch that takes this long is searching peers, and gives way to the others.
const SLOW_FETCH: Duration = Duration::from_secs(2);
/// Bounds the cursor. Past it History is asked for late blocks, since runs of slots take less room.
const MOST_FETCHES: usize = 64;
/// Past this many runs the cursor may forget such a slot, so the consumer gets its `late` as well.
const MOST_UNASKED_LATES: usize = 256;
/// A leader can cause many of the log's endings. Past this many they wait with the unlikely slots.
const MOST_UNASKED_ENDINGS: usize = 64;
/// Each report costs a new subscription.
const REPORT_PAUSE: Duration = Duration::from_secs(1);
/// Bounds the cursor. With this many blocks to report, History waits for the node's stream.
const MOST_UNREPORTED: usize = 64;

/// One consumer's fill. Call [`poll`](Self::poll) and then [`report`](Self::report) after each
/// answer or batch, and by the [`deadline`](Self::deadline).
#[derive(Default)]
pub struct Fill {
    progress: Progress,
    /// After the last of the node's events that was dealt with.
    node_cursor: String,
    /// The rest of the node's last batch, and that batch's cursor.
    received: Option<(VecDeque<Event>, String)>,
    /// What the next poll returns.
    ready: Option<EventBatch>,
    /// It only finishes what its cursor had begun.
    takes_no_more: bool,
    /// The History call that is running.
    search: Option<Search>,
    bypass: Bypass,
    turns: Turns,
    /// Wanted slots that surely have a block. The cursor does not say which, so a resumed fill takes all missing ones.
    named: Runs,
    /// Slots that have ended as `diverged` in this run.
    diverged: Runs,
    /// The parents of the node's last blocks. A block may come before the gap for its parent.
    parents: Runs,
    fetch_retry_at: Option<Duration>,
    /// The slot of the running fetch, and when that will count as slow.
    slow_at: Option<(u64, Duration)>,
    /// Since when it has been holding something back without getting a block.
    waiting_since: Option<Duration>,
    /// Since when events of the node's last batch have waited without a block. Waits that bring none add up.
    held_since: Option<Duration>,
    is_holding_events: bool,
    /// The highest slot of a block that the node has sent since the fill was made.
    newest_block: u64,
    /// How many of the unreported blocks the present subscription was told of.
    reported: usize,
    next_report_at: Duration,
}

impl Fill {
    /// Also returns where to subscribe from, with `gap_if_too_old`.
    pub fn new(start: Start) -> Result<(Self, Start), Refusal> {
        let (mut fill, start) = Self::switched_off(start)?;
        fill.switch_on();
        Ok((fill, start))
    }

    /// As [`Self::new`], for a fill that only finishes what its cursor had begun.
    pub(crate) fn switched_off(start: Start) -> Result<(Self, Start), Refusal> {
        let fill = Self { takes_no_more: true, ..Self::default() };
        let Start::Cursor(cursor) = &start else { return Ok((fill, start)) };
        let (progress, node_cursor) = Progress::from_cursor(cursor)?;
        let named = progress.wanted.missing.clone();
        let fill = Self { progress, named, node_cursor: node_cursor.into(), ..fill };
        Ok((fill, Start::Cursor(node_cursor.into())))
    }

    /// Has it fill coming gaps, and those that the consumer got while it was off.
    pub(crate) fn switch_on(&mut self) {
        self.takes_no_more = false;
        self.progress.want_earlier_gaps(&self.node_cursor);
    }

    /// Says how many seats the chain has, so that one seat's outage counts as one, and not as one in each round.
    pub fn set_seats(&mut self, seats: u8) {
        self.progress.wanted.set_seats(seats);
    }

    /// Whether it has dealt with all of the node's last batch.
    pub fn wants_batch(&self) -> bool {
        self.received.is_none()
    }

    /// Takes the node's next batch, if it [wants one](Self::wants_batch).
    pub fn on_batch(&mut self, EventBatch { events, cursor, log_changed }: EventBatch) {
        self.received = Some((events.into(), cursor));
        if log_changed {
            self.ready.get_or_insert_default().log_changed = true;
        }
    }

    /// Blocks that the node must hear of. The driver subscribes again from the node's last batch,
    /// with these as `filled`, and takes no more batches from the old subscription.
    pub fn report(&mut self, now: Duration) -> Option<Vec<FilledBlock>> {
        self.report_at().filter(|at| *at <= now)?;
        (self.reported, self.next_report_at) = (self.progress.unreported.len(), now + REPORT_PAUSE);
        let filled = |&(slot, parent_slot)| FilledBlock { slot, parent_slot };
        Some(self.progress.unreported.iter().map(filled).collect())
    }

    fn report_at(&self) -> Option<Duration> {
        let has_news = self.reported == 0 && !self.progress.unreported.is_empty();
        (has_news && self.wants_batch()).then_some(self.next_report_at)
    }

    /// The History call that should be running. Any other is to be dropped.
    pub fn history_request(&self) -> Option<&HistoryRequest> {
        self.search.as_ref().map(|search| &*search.request)
    }

    /// A second History call that should be running, while that one is slow. Any other is to be dropped.
    pub fn bypass_request(&self) -> Option<&HistoryRequest> {
        self.bypass.look.as_ref().map(|look| &*look.request)
    }

    /// The first call's range. If it names many runs, this is one of them.
    pub fn history(&self) -> Option<RangeInclusive<u64>> {
        self.search.as_ref().map(|search| search.slots.clone())
    }

    /// The slot and id that FetchBlock should be running for. A call for another is to be dropped.
    pub fn fetch(&self) -> Option<(u64, Bytes)> {
        let fetch = self.progress.fetches.front().filter(|_| self.fetch_retry_at.is_none())?;
        Some((fetch.slot, Bytes::copy_from_slice(&fetch.id)))
    }

    /// Whether that block's `conflict` must be got from History too, since FetchBlock brings none. The
    /// node's stream has the conflict of a late block, and a half-given one has had it.
    pub fn wants_conflict(&self) -> bool {
        let Progress { fetches, open, .. } = &self.progress;
        fetches.front().is_some_and(|it| it.late.is_none() && !open.contains_key(&it.slot))
    }

    /// When to poll again if nothing is answered before.
    pub fn deadline(&self) -> Option<Duration> {
        let events = self.held_since.filter(|_| self.is_holding_events).map(|it| it + HOLD_EVENTS);
        let endings = self.waiting_since.filter(|_| !self.progress.untold.is_empty());
        let hold_end = events.or(endings.map(|since| since + HOLD_ENDINGS));
        let may_search = self.search.is_none() && !self.is_history_paused();
        let turn = self.turns.deadline(&self.progress.wanted, self.is_awaiting_history());
        let turn = turn.filter(|_| may_search);
        let fetch = self.fetch_retry_at.or(self.slow_at.map(|(_, at)| at));
        [hold_end, turn, self.bypass.due, fetch, self.report_at()].into_iter().flatten().min()
    }

    /// The consumer's next events, if there is any news. Each cursor resumes a fill.
    pub fn poll(&mut self, now: Duration) -> Option<EventBatch> {
        self.fetch_retry_at.take_if(|at| *at <= now);
        self.pass_doubted_lates_on();
        // The consumer's time over a block must not count as waiting for History. So held events move on,
        // and their wait starts, only once it has taken the batch that is ready.
        if self.ready.is_none() {
            self.pass_events_on(now);
        }
        self.choose_fetch(now);
        let (is_paused, is_awaited) = (self.is_history_paused(), self.is_awaiting_history());
        let Progress { wanted, untold, .. } = &self.progress;
        // While events are held back, a History call for other slots is cancelled, so that they don't
        // wait for it.
        let is_in_the_way =
            |search: &Search| is_awaited && !search.runs().any(|run| untold.overlaps(&run));
        self.search.take_if(|it| is_paused || is_in_the_way(it) || !it.is_of_use(wanted));
        if self.search.is_none() {
            self.bypass = Bypass::default();
        }
        if self.search.is_none() && !is_paused {
            self.search = self.turns.next(wanted, untold, !self.takes_no_more, now);
        }
        if self.search.is_some() && self.ready.is_none() {
            self.bypass.step(wanted, now);
        }
        let batch = self.ready.take()?;
        Some(EventBatch { cursor: self.progress.cursor(&self.node_cursor), ..batch })
    }

    /// Puts the first block that is not slow in front, and times its call.
    fn choose_fetch(&mut self, now: Duration) {
        let fetches = &mut self.progress.fetches;
        let overdue = self.slow_at.take_if(|(_, at)| *at <= now);
        if let (Some(first), Some((slot, _))) = (fetches.front_mut(), overdue) {
            first.is_slow |= first.slot == slot;
        }
        let quick = fetches.iter().position(|fetch| !fetch.is_slow);
        if let Some(fetch) = quick.and_then(|place| fetches.remove(place)) {
            fetches.push_front(fetch);
        }
        let timed = fetches.front().filter(|it| !it.is_slow && self.fetch_retry_at.is_none());
        let is_timing = |slot| self.slow_at.filter(|(running, _)| *running == slot);
        self.slow_at = timed.map(|it| is_timing(it.slot).unwrap_or((it.slot, now + SLOW_FETCH)));
    }

    fn is_history_paused(&self) -> bool {
        let Progress { fetches, unreported, .. } = &self.progress;
        fetches.iter().any(|it| it.late.is_none() && !it.is_slow)
            || unreported.len() >= MOST_UNREPORTED
    }

    /// Whether it holds back the ending of a slot that History has yet to reach.
    fn is_awaiting_history(&self) -> bool {
        self.progress.untold.iter().any(|run| self.progress.wanted.unasked.overlaps(run))
    }

    fn pass_events_on(&mut self, now: Duration) {
        let may_come =
            self.search.is_some() || self.is_history_paused() || self.is_awaiting_history();
        if !may_come || self.waiting_since.is_some_and(|since| now >= since + HOLD_ENDINGS) {
            self.tell(0..=u64::MAX);
        }
        loop {
            let Progress { untold, fetches, unreported, .. } = &self.progress;
            let is_waiting = !untold.is_empty()
                || fetches.iter().filter(|it| !it.is_slow).count() >= FEW_FETCHES;
            self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(now));
            self.held_since =
                self.held_since.filter(|_| self.received.is_some()).or(self.waiting_since);
            self.is_holding_events = is_waiting
                && unreported.len() < MOST_UNREPORTED
                && self.held_since.is_some_and(|since| now < since + HOLD_EVENTS);
            let Some((events, cursor)) = &mut self.received else { return };
            match events.pop_front() {
                None => {
                    let cursor = std::mem::take(cursor);
                    self.move_to(cursor);
                    self.received = None;
                    self.ready.get_or_insert_default();
                }
                // While events are held back, take only further endings with `seq` 0. The node sends
                // those together, so they can share one wait.
                Some(event)
                    if self.is_holding_events && (event.seq > 0 || fillable(&event).is_none()) =>
                {
                    return events.push_front(event);
                }
                Some(event) => self.take(event),
            }
        }
    }

    /// Every cursor of a subscription remembers the blocks that it was opened with.
    fn move_to(&mut self, node_cursor: String) {
        self.progress.unreported.drain(..std::mem::take(&mut self.reported));
        self.node_cursor = node_cursor;
    }

    /// Deals with one of the node's events.
    fn take(&mut self, mut event: Event) {
        let ended = fillable(&event).filter(|_| !self.takes_no_more);
        let is_passed_on = match (ended, &mut event.kind) {
            (Some(slots), Some(kind)) => !self.take_ending(slots, kind, event.seq == 0),
            (_, Some(Kind::Late(late))) => !self.take_late(late),
            (_, Some(Kind::Conflict(conflict))) => {
                if conflict.kind != PARENT_ROOT && !conflict.tolerated {
                    self.give_up(conflict.slot);
                }
                self.progress.conflicts.admit(conflict)
            }
            (_, Some(Kind::Block(block))) => {
                self.newest_block = self.newest_block.max(block.slot);
                self.parents.insert(block.parent_slot..=block.parent_slot);
                keelway_proto::runs::pop_excess(&mut self.parents);
                self.note_parent(block.parent_slot);
                true
            }
            _ => true,
        };
        self.move_to(std::mem::take(&mut event.cursor));
        if is_passed_on {
            self.push(event);
        }
        self.forget_excess();
    }

    /// Returns whether the ending is held back.
    fn take_ending(&mut self, slots: RangeInclusive<u64>, kind: &Kind, is_own: bool) -> bool {
        let Progress { wanted, untold, open, given, conflicts, .. } = &mut self.progress;
        let is_same_outage = matches!(kind, Kind::Gap(_)) && wanted.goes_on_in(&slots);
        let has_room = is_own || is_same_outage || wanted.unasked.len() < MOST_UNASKED_ENDINGS;
        let prospect = if has_room { Prospect::Unasked } else { Prospect::Unlikely };
        let is_held = match kind {
            Kind::Abandoned(Abandoned { slot, reason, end, root_prefix }) if reason == LOST => {
                open.insert(*slot, OpenSlot { next_index: *end, last_root: root_prefix.to_vec() });
                true
            }
            Kind::Abandoned(it) if it.reason == "diverged" => {
                self.diverged.insert(slots.clone());
                keelway_proto::runs::pop_excess(&mut self.diverged);
                false
            }
            // A gap is held back to keep slots in order, which is pointless below a block that the
            // consumer has. A leader could otherwise cause such waits.
            Kind::Gap(gap) => is_own && gap.last_slot >= self.newest_block,
            _ => false,
        };
        for run in given.gaps(&slots) {
            untold.extend(is_held.then(|| run.clone()));
            wanted.insert(run, prospect);
        }
        conflicts.ended(slots).for_each(|slot| wanted.remove(slot..=slot));
        is_held
    }

    /// Returns false if the consumer is to get the event itself.
    fn take_late(&mut self, late: &mut Late) -> bool {
        let Progress { wanted, given, doubted_below, fetches, .. } = &mut self.progress;
        let slot = late.slot;
        if !late.maybe_had && given.contains(&slot) {
            return true;
        }
        let is_fills_own = given.contains(&slot)
            || self.diverged.contains(&slot)
            || fetches.iter().any(|fetch| fetch.slot == slot);
        if late.maybe_had && is_fills_own && !self.takes_no_more {
            // The leader may change back, and the node does not repeat its doubt in that `late`.
            *doubted_below = slot.saturating_add(1).max(*doubted_below);
            given.remove(slot..=slot);
        }
        if slot < *doubted_below {
            fetches.retain(|it| !it.is_late_of_another(slot, &late.id));
        }
        if !wanted.overlaps(&(slot..=slot)) {
            late.maybe_had |= slot < *doubted_below;
        } else if self.diverged.contains(&slot) {
            // After a change of leader, the node can't know that History has given nothing of this slot.
            late.maybe_had = false;
        }
        let is_under_way = fetches.iter().any(|fetch| fetch.slot == slot && fetch.late.is_none());
        if !is_under_way && (late.maybe_had || self.takes_no_more) {
            // The consumer fetches this block itself, so the fill must not give it too.
            self.leave_alone(slot);
            return false;
        }
        if !is_under_way && fetches.len() >= MOST_FETCHES {
            return self.leave_to_history(slot);
        }
        let parent = (late.parent_slot, late.parent_id.to_vec());
        fetches.push_back(Fetch::new(slot, late.id.to_vec(), Some(parent)));
        true
    }

    /// Gives each waiting `late` whose slot may have had a block meanwhile.
    fn pass_doubted_lates_on(&mut self) {
        while let Some(late) = self.progress.take_doubted_late() {
            self.push_own(Kind::Late(late));
        }
    }

    /// Has History asked for a block that the node has announced. Returns whether the cursor keeps the slot.
    fn leave_to_history(&mut self, slot: u64) -> bool {
        self.named.insert(slot..=slot);
        let wanted = &mut self.progress.wanted;
        let has_room = wanted.unasked.len() < MOST_UNASKED_LATES;
        wanted.insert(slot..=slot, if has_room { Prospect::Unasked } else { Prospect::Missing });
        if !has_room {
            self.tell(slot..=slot);
        } else if let Some(search) = &mut self.search {
            search.overtaken.insert(slot..=slot);
        }
        has_room
    }

    /// Stops looking for the block of a slot whose leader has broken a rule. One that is under way is finished.
    fn give_up(&mut self, slot: u64) {
        if !self.progress.fetches.iter().any(|fetch| fetch.slot == slot) {
            self.leave_alone(slot);
        }
    }

    fn leave_alone(&mut self, slot: u64) {
        self.tell(slot..=slot);
        self.progress.wanted.remove(slot..=slot);
        self.progress.open.remove(&slot);
        self.named.remove(slot..=slot);
    }

    /// A slot that a block names was not skipped after all.
    fn note_parent(&mut self, slot: u64) {
        if self.progress.wanted.overlaps(&(slot..=slot)) {
            self.named.insert(slot..=slot);
        }
        if self.progress.wanted.unlikely.contains(&slot) {
            self.progress.wanted.note_missing_parent(slot);
        }
    }

    /// Gives the endings that are held back for these slots.
    fn tell(&mut self, slots: RangeInclusive<u64>) {
        let untold = within(&self.progress.untold, slots);
        let open = untold.iter().flat_map(|run| self.progress.open.range(run.clone()));
        for slot in Vec::from_iter(open.map(|(slot, _)| *slot)) {
            let OpenSlot { next_index: end, last_root } =
                self.progress.open.remove(&slot).unwrap_or_default();
            self.progress.untold.remove(slot..=slot);
            let (reason, root_prefix) = (LOST.into(), last_root.into());
            self.push_own(Kind::Abandoned(Abandoned { slot, reason, end, root_prefix }));
        }
        for run in untold {
            for gap in within(&self.progress.untold, run) {
                self.progress.untold.remove(gap.clone());
                self.push_own(Kind::Gap(Gap {
                    first_slot: *gap.start(),
                    last_slot: *gap.end(),
                    maybe_had: false,
                }));
            }
        }
    }

    /// Bounds the memory and the cursor.
    fn forget_excess(&mut self) {
        while let Some(run) = self.progress.wanted.excess() {
            self.tell(run.clone());
            self.named.remove(run.clone());
            self.progress.wanted.remove(run);
        }
        // An ending may be held back only while the cursor knows of its slot.
        for run in self.progress.wanted.unsaved(&self.progress.untold) {
            self.tell(run);
        }
        let Progress { given, doubted_below, .. } = &mut self.progress;
        while let Some(run) = keelway_proto::runs::pop_excess(given) {
            *doubted_below = run.end().saturating_add(1).max(*doubted_below);
        }
    }

    fn push_own(&mut self, kind: Kind) {
        self.push(Event { kind: Some(kind), ..Event::default() });
    }

    fn push(&mut self, event: Event) {
        let event = Event { cursor: self.progress.cursor(&self.node_cursor), ..event };
        self.ready.get_or_insert_default().events.push(event);
    }
}

/// The slots of an ending that a block may follow. The consumer may have the blocks of a gap in doubt.
fn fillable(event: &Event) -> Option<RangeInclusive<u64>> {
    let slots = match event.kind.as_ref()? {
        Kind::Gap(gap) if !gap.maybe_had => gap.first_slot..=gap.last_slot,
        Kind::Abandoned(it) if [LOST, "expired", "diverged"].contains(&&it.reason[..]) => {
            it.slot..=it.slot
        }
        _ => return None,
    };
    Some(slots).filter(|slots| !slots.is_empty())
}
