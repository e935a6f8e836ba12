//! Gives late blocks, and those that History has for a gap, as `range` and `block` events.
//!
//! A [`Fill`] sits between the node's stream and the consumer. It does no I/O and reads no clock: its
//! driver runs the calls that it names, and reports what came of them. [`Events`](crate::Events) is
//! that driver for a real node.
//!
//! | The node sends | The consumer gets |
//! | --- | --- |
//! | `late` | the block, or the `late` if it has `maybe_had` or the block can't be had |
//! | the log's `gap` or `expired` | that event at once, and then whichever of its blocks History finds |
//! | a `gap` or `lost` of the consumer's own | the blocks in its place, and the ending for the rest |
//!
//! Timers decide only whether a block comes before or after its slot's ending and later events.

pub(crate) mod calls;
mod progress;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use keelway_proto::runs::Runs;
use keelway_proto::{
    Abandoned, Event, EventBatch, FetchedBlock, Gap, HistoryItem, Kind, Late, Range, Refusal,
    SetEnd, Start,
};

use self::progress::{OpenSlot, Progress, Search};
use crate::Error;

const LOST: &str = "lost";
const EXPIRED: &str = "expired";
/// Later events wait this long for the next block, so that a fill that flows keeps the slots in order.
const HOLD_EVENTS: Duration = Duration::from_millis(400);
/// An ending is held back this long after the last block. The search goes on without it.
const HOLD_ENDINGS: Duration = Duration::from_secs(2);
/// The pause after a call that failed for a passing reason.
const RETRY: Duration = Duration::from_millis(250);
/// With this many late blocks to fetch, later events wait as they do for a gap.
const FEW_LATES: usize = 8;
/// These two bound the cursor. Past them an event is passed on as it is.
const MOST_LATES: usize = 64;
const MOST_SEARCHES: usize = 256;
/// How many runs of given slots it remembers. It keeps more for late blocks that a search has yet to reach.
const USUAL_RUNS: usize = 96;
const MOST_RUNS: usize = 512;
/// A resumed search goes back this many blocks, which may all be a fork above a hole.
const FORK_BLOCKS: usize = 32;
/// As much of a root as the node's cursors keep.
const ROOT_PREFIX_BYTES: usize = 20;

/// One consumer's fill. Call [`poll`](Self::poll) after each report, and by the [`deadline`](Self::deadline).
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
    pub(crate) takes_no_more: bool,
    /// The slots of the History call that is running, for the first search.
    history: Option<RangeInclusive<u64>>,
    /// Since when it has been holding something back without getting a block.
    waiting_since: Option<Duration>,
    is_holding_events: bool,
    history_retry_at: Option<Duration>,
    fetch_retry_at: Option<Duration>,
}

impl Fill {
    /// Also returns where to subscribe from, with `gap_if_too_old`.
    pub fn new(start: Start) -> Result<(Self, Start), Refusal> {
        let Start::Cursor(cursor) = &start else { return Ok((Self::default(), start)) };
        let (progress, node_cursor) = Progress::from_cursor(cursor)?;
        let fill = Self { progress, node_cursor: node_cursor.into(), ..Self::default() };
        Ok((fill, Start::Cursor(node_cursor.into())))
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

    /// The History call that should be running. One for other slots is to be dropped.
    pub fn history(&self) -> Option<RangeInclusive<u64>> {
        self.history.clone()
    }

    /// The slot and id that FetchBlock should be running for. A call for another is to be dropped.
    pub fn fetch(&self) -> Option<(u64, Bytes)> {
        let late = self.progress.lates.front().filter(|_| self.fetch_retry_at.is_none())?;
        Some((late.slot, Bytes::copy_from_slice(&late.id)))
    }

    /// When to poll again if nothing is reported before.
    pub fn deadline(&self) -> Option<Duration> {
        let events = self.is_holding_events.then_some(HOLD_EVENTS);
        let hold = events.or(self.holds_endings().then_some(HOLD_ENDINGS));
        let hold_end = self.waiting_since.zip(hold).map(|(since, hold)| since + hold);
        [hold_end, self.history_retry_at, self.fetch_retry_at].into_iter().flatten().min()
    }

    /// The consumer's next events, if there is any news. Each cursor resumes a fill.
    pub fn poll(&mut self, now: Duration) -> Option<EventBatch> {
        self.history_retry_at.take_if(|at| *at <= now);
        self.fetch_retry_at.take_if(|at| *at <= now);
        // The time that a consumer takes over a block is no wait, so the clock starts at a later poll.
        if self.ready.is_none() {
            self.pass_events_on(now);
        }
        let start = self.progress.searches.first().and_then(|search| self.start_of(search));
        let last = self.progress.searches.first().map(|search| *search.slots.end());
        self.history.take_if(|running| Some(*running.end()) != last);
        if self.history.is_none() && self.history_retry_at.is_none() {
            self.history = last.map(|last| start.unwrap_or(last)..=last);
        }
        let batch = self.ready.take()?;
        Some(EventBatch { cursor: self.progress.cursor(&self.node_cursor), ..batch })
    }

    /// Takes what the running History call gave next. `None` or an error ends that call.
    pub fn on_history(&mut self, item: Result<Option<HistoryItem>, Error>, now: Duration) {
        let (Some(call), Some(search)) = (self.history.clone(), self.progress.searches.first_mut())
        else {
            return;
        };
        let (first, last) = search.slots.clone().into_inner();
        match item {
            Ok(Some(HistoryItem::Block(fetched))) => {
                let (slot, parent) = (fetched.block.slot, fetched.block.parent_slot);
                if (first..*call.start()).contains(&parent)
                    && !self.progress.given.contains(&parent)
                {
                    // A call that resumed above this parent does not look for it.
                    (search.next, self.history) = (parent, None);
                } else if search.slots.contains(&slot) {
                    search.next = search.next.max(slot.saturating_add(1));
                    if self.give(fetched) {
                        self.waiting_since = None;
                    }
                }
            }
            Ok(Some(HistoryItem::Gap(gap))) => {
                search.next = search.next.max(gap.last_slot.saturating_add(1));
                self.tell(first..=gap.last_slot.min(last));
            }
            Err(error) if error.is_temporary() => {
                (self.history, self.history_retry_at) = (None, Some(now + RETRY));
            }
            // What is left may only have been skipped, but no block proves that.
            Ok(None) | Err(_) => self.end_search(),
        }
    }

    /// Takes what came of the running FetchBlock call.
    pub fn on_fetch(&mut self, fetched: Result<FetchedBlock, Error>, now: Duration) {
        let Some(late) = self.progress.lates.front().cloned() else { return };
        match fetched {
            Ok(fetched) => {
                if self.progress.untold.is_empty() {
                    self.waiting_since = None;
                }
                if self.joins_at(&fetched).is_none() {
                    self.tell(late.slot..=late.slot);
                }
                self.give(fetched);
            }
            Err(error) if error.is_temporary() => self.fetch_retry_at = Some(now + RETRY),
            Err(_) => {
                self.tell(late.slot..=late.slot);
                self.progress.lates.pop_front();
                self.push(own_event(Kind::Late(late.into())));
            }
        }
    }

    fn holds_endings(&self) -> bool {
        !self.progress.untold.is_empty() || !self.progress.open.is_empty()
    }

    fn pass_events_on(&mut self, now: Duration) {
        if self.waiting_since.is_some_and(|since| now >= since + HOLD_ENDINGS) {
            self.tell(0..=u64::MAX);
        }
        loop {
            let is_waiting = self.holds_endings() || self.progress.lates.len() >= FEW_LATES;
            self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(now));
            self.is_holding_events = self.waiting_since.is_some_and(|it| now < it + HOLD_EVENTS);
            let Some((events, cursor)) = &mut self.received else { return };
            match events.pop_front() {
                None => {
                    self.node_cursor = std::mem::take(cursor);
                    self.received = None;
                    self.ready.get_or_insert_default();
                }
                // Endings of its own come together, and share one wait.
                Some(event)
                    if self.is_holding_events && (event.seq > 0 || fillable(&event).is_none()) =>
                {
                    return events.push_front(event);
                }
                Some(event) => self.take(event),
            }
        }
    }

    /// Deals with one of the node's events.
    fn take(&mut self, mut event: Event) {
        let Progress { searches, untold, open, .. } = &mut self.progress;
        // A leader can cause many of the log's endings, so those leave room for the others.
        let most = if event.seq == 0 { MOST_SEARCHES } else { MOST_SEARCHES / 4 };
        let slots = fillable(&event).filter(|_| !self.takes_no_more && searches.len() < most);
        let mut is_passed_on = true;
        match (slots, &mut event.kind) {
            (Some(slots), kind) if event.seq == 0 => {
                if let Some(Kind::Abandoned(Abandoned { slot, end, root_prefix, .. })) = kind {
                    let last_root = root_prefix.to_vec();
                    open.insert(*slot, OpenSlot { next_index: *end, last_root });
                }
                // It goes before the searches that nothing waits for.
                let place = searches.iter().take_while(|it| untold.overlaps(&it.slots)).count();
                untold.insert(slots.clone());
                searches.insert(place, Search { next: *slots.start(), slots });
                is_passed_on = false;
            }
            // The node is looking for these itself, unless they are past its budget.
            (Some(slots), _) => searches.push(Search { next: *slots.start(), slots }),
            (None, Some(Kind::Late(late))) => is_passed_on = !self.take_late(late),
            _ => {}
        }
        self.node_cursor = std::mem::take(&mut event.cursor);
        if is_passed_on {
            self.push(event);
        }
    }

    /// Returns false if the consumer is to get the event itself.
    fn take_late(&mut self, late: &mut Late) -> bool {
        let Progress { given, forgotten, lates, .. } = &mut self.progress;
        if !late.maybe_had && given.contains(&late.slot) {
            return true;
        }
        late.maybe_had |= forgotten.as_ref().is_some_and(|slots| slots.contains(&late.slot));
        let is_taken = !late.maybe_had && !self.takes_no_more && lates.len() < MOST_LATES;
        match is_taken {
            true => lates.push_back((&*late).into()),
            false => self.tell(late.slot..=late.slot),
        }
        is_taken
    }

    /// Where a call for this search starts: at the lowest hole that a fork may yet show to be a block.
    fn start_of(&self, search: &Search) -> Option<u64> {
        let open = self.progress.open.range(search.slots.clone()).next();
        let below_next = |run: &RangeInclusive<u64>| {
            (*run.start()..search.next.min(run.end().saturating_add(1))).rev()
        };
        let fork = self.progress.given.iter().rev().flat_map(below_next).nth(FORK_BLOCKS - 1);
        let from = fork.unwrap_or(0).min(open.map_or(u64::MAX, |it| *it.0));
        self.progress.given.gaps(&search.slots).find(|it| *it.end() >= from).map(|it| *it.start())
    }

    /// Ends the first search, and tells what it still holds back.
    fn end_search(&mut self) {
        self.tell(self.progress.searches[0].slots.clone());
        self.progress.searches.remove(0);
        self.history = None;
        self.ready.get_or_insert_default();
    }

    /// Gives the endings that are held back for these slots.
    fn tell(&mut self, slots: RangeInclusive<u64>) {
        if slots.is_empty() {
            return;
        }
        while let Some((slot, at)) =
            self.progress.open.extract_if(slots.clone(), |_, _| true).next()
        {
            self.progress.untold.remove(slot..=slot);
            let (end, root_prefix) = (at.next_index, at.last_root.into());
            let abandoned = Abandoned { slot, reason: LOST.into(), end, root_prefix };
            self.push(own_event(Kind::Abandoned(abandoned)));
        }
        let untold: Vec<_> = self.progress.untold.intersection(&Runs::from([slots])).collect();
        for run in untold {
            self.progress.untold.remove(run.clone());
            self.push(own_event(Kind::Gap(Gap {
                first_slot: *run.start(),
                last_slot: *run.end(),
            })));
        }
    }

    /// The index that the consumer is at in this block. `None` if it has begun another version.
    fn joins_at(&self, fetched: &FetchedBlock) -> Option<u32> {
        let Some(at) = self.progress.open.get(&fetched.block.slot) else { return Some(0) };
        let joins = |set: &SetEnd| set.end == at.next_index && set.root.starts_with(&at.last_root);
        (at.next_index == 0 || fetched.sets.iter().any(joins)).then_some(at.next_index)
    }

    /// Gives the first version of a slot that goes on from where the consumer is. Returns false for another.
    fn give(&mut self, fetched: FetchedBlock) -> bool {
        let slot = fetched.block.slot;
        let Some(from) = self.joins_at(&fetched).filter(|_| !self.progress.given.contains(&slot))
        else {
            return false;
        };
        let block = fetched.block.clone();
        for range in ranges_of(fetched).filter(|range| range.end > from) {
            let last_root = range.root.iter().copied().take(ROOT_PREFIX_BYTES).collect();
            self.progress.open.insert(slot, OpenSlot { next_index: range.end, last_root });
            self.push(own_event(Kind::Range(range)));
        }
        let Progress { searches, untold, open, lates, given, .. } = &mut self.progress;
        open.remove(&slot);
        untold.remove(slot..=slot);
        lates.retain(|late| late.slot != slot);
        given.extend(searches.iter().any(|it| it.slots.contains(&slot)).then_some(slot..=slot));
        searches.retain(|search| given.gaps(&search.slots).next().is_some());
        self.push(own_event(Kind::Block(block)));
        self.forget_lowest_run();
        true
    }

    /// Keeps the cursor small. No search may cover what is forgotten, or a block could come twice.
    fn forget_lowest_run(&mut self) {
        let Progress { given, searches, .. } = &self.progress;
        let is_ahead =
            |slot: &u64| searches.iter().any(|it| it.slots.contains(slot) && it.next <= *slot);
        let mut runs = given.iter().filter(|run| given.len() > MOST_RUNS || !is_ahead(run.start()));
        let Some(run) = runs.next().filter(|_| given.len() > USUAL_RUNS).cloned() else { return };
        let last = *run.end();
        while let Some(at) =
            self.progress.searches.iter().position(|search| {
                *search.slots.start() <= last && run.start() <= search.slots.end()
            })
        {
            let slots = self.progress.searches[at].slots.clone();
            self.tell(*slots.start()..=last.min(*slots.end()));
            match last < *slots.end() {
                true => self.progress.searches[at].slots = last + 1..=*slots.end(),
                false => _ = self.progress.searches.remove(at),
            }
        }
        let Progress { given, forgotten, .. } = &mut self.progress;
        given.remove(run.clone());
        let old = forgotten.take().unwrap_or(run.clone());
        *forgotten = Some(*old.start().min(run.start())..=last.max(*old.end()));
    }

    fn push(&mut self, event: Event) {
        let event = Event { cursor: self.progress.cursor(&self.node_cursor), ..event };
        self.ready.get_or_insert_default().events.push(event);
    }
}

/// The slots of an ending whose blocks History may have.
fn fillable(event: &Event) -> Option<RangeInclusive<u64>> {
    let slots = match event.kind.as_ref()? {
        Kind::Gap(gap) => gap.first_slot..=gap.last_slot,
        Kind::Abandoned(it) if [LOST, EXPIRED].contains(&&it.reason[..]) => it.slot..=it.slot,
        _ => return None,
    };
    Some(slots).filter(|slots| !slots.is_empty())
}

fn own_event(kind: Kind) -> Event {
    Event { kind: Some(kind), ..Event::default() }
}

/// The `range` events that the stream would have had.
fn ranges_of(fetched: FetchedBlock) -> impl Iterator<Item = Range> {
    let FetchedBlock { block, batch_ends, sets, pieces } = fetched;
    let (mut data, mut batch_ends) = (Bytes::from(pieces.concat()), batch_ends.into_iter());
    let (mut start, mut offset, mut chained_root) = (0, 0, block.parent_id);
    sets.into_iter().map(move |SetEnd { end, root, bytes, batches }| {
        let before = offset;
        offset += bytes;
        Range {
            slot: block.slot,
            start: std::mem::replace(&mut start, end),
            end,
            chained_root: std::mem::replace(&mut chained_root, root.clone()),
            root,
            parent_slot: block.parent_slot,
            batch_ends: batch_ends.by_ref().take(batches as usize).map(|at| at - before).collect(),
            ready_unix_us: 0,
            data: data.split_to(bytes as usize),
        }
    })
}
