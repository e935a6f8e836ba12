//! Goes on looking for the holes that are too many for every checkpoint to list.
//!
//! Those are filled in, so that they take no packets, and one checkpoint lists them as a *page*. The log
//! keeps that page for as long as it reaches back to them. Pages are read back into memory, in turns if
//! they are many. A block of such a slot can come only whole, so the log's late blocks say which are found.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keelway_types::{Event, Record, SlotSet};

use super::{Sequencer, SequencerSnapshot, Turn};

/// A checkpoint lists the newest so many holes, and about as many of the pages' are in memory.
const MOST_HOLES: usize = 65_536;
/// Each page costs the reading of a checkpoint, so older holes wait until they make a large one.
const LEAST_PAGE_HOLES: usize = 8192;
/// Repair visits every peer that it ever will in this time.
const TURN: Duration = Duration::from_secs(120);

/// Slots that lack a block, though they take no packets and are not among the wanted ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Page {
    pub slots: SlotSet,
    /// Those of them that no event has named.
    unnamed: SlotSet,
}

impl Page {
    fn without(&self, slots: &SlotSet) -> Self {
        Self { slots: self.slots.without(slots), unnamed: self.unnamed.without(slots) }
    }
}

/// What each checkpoint says of the pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Pages {
    /// The segments whose checkpoints have one.
    pub segments: BTreeSet<u64>,
    /// A lower slot that is wanted stays so. An older page may list it as unnamed.
    pub wanted_from: u64,
    /// This checkpoint's own.
    page: Page,
}

/// The pages that are in memory.
#[derive(Debug, Default)]
pub(super) struct Recalled {
    pub page: Page,
    /// This turn has read the pages of the segments from `first` up to `next`.
    first: u64,
    next: u64,
    read_at: Duration,
    being_fetched: SlotSet,
}

impl Sequencer {
    /// Moves the oldest holes to a page if they are too many. The next snapshot must open `segment`.
    pub fn page_out_holes(&mut self, segment: u64) {
        self.late.pages.page = Page::default();
        let sets = [&self.closed, &self.missed.gaps, &self.late.wanted];
        let crowded =
            sets.map(|it| it.start_of_newest_runs(MOST_HOLES)).into_iter().fold(0, u64::max);
        let begins_at = self.begins_at.max(self.missed.floor.unwrap_or(0));
        let filled = begins_at..crowded.saturating_sub(u16::MAX.into());
        let unwanted = self.late.pages.wanted_from..crowded;
        let counts = sets.iter().zip([&filled, &filled, &unwanted]);
        if counts.map(|(set, slots)| set.within(slots.clone()).count()).max()
            < Some(LEAST_PAGE_HOLES)
        {
            return;
        }

        let at_work = self.slots.keys().copied().chain(self.arriving_slot()).collect();
        let named = SlotSet::from_runs(self.late.wanted.within(unwanted)).without(&at_work);
        self.late.wanted = self.late.wanted.without(&named);
        let unended =
            |it: &Self| SlotSet::from_runs(it.closed.union(&it.missed.gaps).holes(filled.clone()));
        let before = unended(self);
        self.fill_holes_below(filled.end);
        self.close_unwanted_gaps();
        let unnamed = before.without(&unended(self)).without(&at_work);

        let pages = &mut self.late.pages;
        pages.page = Page { slots: named.union(&unnamed), unnamed };
        pages.wanted_from = pages.wanted_from.max(crowded);
        pages.segments.extend((!pages.page.slots.is_empty()).then_some(segment));
    }

    /// The segment whose checkpoint [`Self::recall_page`] wants next. `now` is monotonic.
    pub fn page_due(&mut self, now: Duration) -> Option<u64> {
        let (recalled, segments) = (&mut self.recalled, &self.late.pages.segments);
        let next = segments.range(recalled.next..).next().copied();
        if next.is_some() && recalled.page.slots.runs().len() < MOST_HOLES {
            return next;
        }
        let waiting = next.or(segments.first().copied().filter(|&it| it < recalled.first))?;
        (now >= recalled.read_at + TURN).then_some(())?;
        recalled.page =
            recalled.page.without(&recalled.page.slots.without(&recalled.being_fetched));
        (recalled.first, recalled.next, recalled.read_at) = (waiting, waiting, now);
        Some(waiting)
    }

    /// Looks for the holes in the page of the snapshot that opens `segment`. `None` passes over a damaged one.
    pub fn recall_page(
        &mut self,
        segment: u64,
        snapshot: Option<SequencerSnapshot>,
        now: Duration,
    ) {
        let read = snapshot.and_then(|it| it.late).unwrap_or_default().pages.page;
        let mut settled = self.late.slots().fold(self.late.wanted.clone(), |all, it| all.union(it));
        settled.insert_run(0..self.begins_at);
        let (read, Recalled { page, .. }) = (read.without(&settled), &self.recalled);
        let page = Page {
            slots: page.slots.union(&read.slots),
            unnamed: page.unnamed.union(&read.unnamed),
        };
        (self.recalled.page, self.recalled.next, self.recalled.read_at) = (page, segment + 1, now);
    }

    /// Keeps these slots wanted past their page's turn, in place of the last ones.
    pub fn note_fetches(&mut self, slots: SlotSet) {
        self.recalled.being_fetched = slots;
    }

    /// Makes a slot of a page want a late block like any other, since it turns out to have one.
    pub(super) fn want_if_recalled(&mut self, slot: u64, turn: &mut Turn<'_>) {
        let (page, (start, end)) = (&mut self.recalled.page, (slot, slot.saturating_add(1)));
        if !page.slots.contains(slot) {
            return;
        }
        let is_unnamed = page.unnamed.contains(slot);
        [&mut page.slots, &mut page.unnamed].into_iter().for_each(|it| it.remove_run(start..end));
        self.append(Record::GivenUp { start, end }, Bytes::new(), turn);
        if is_unnamed {
            self.emit(Event::Gap { start, end }, Bytes::new(), turn);
        }
        // Packets must not complete it after a restart, since only whole blocks are taken off a page.
        if !self.closed.contains(slot) {
            self.append(Record::Closed { slot }, Bytes::new(), turn);
        }
    }
}
