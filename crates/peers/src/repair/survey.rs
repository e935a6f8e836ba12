//! Asks each partner which blocks it holds of the slots that this node lacks outside its window.
//!
//! The answers become offers like any others. That is all that it takes to fill an outage, to reach
//! back to the host's root, and to learn of the other side's blocks after a partition.

use std::ops::Range;
use std::time::Duration;

use super::partner::Partner;
use super::{Action, Leaders, Repairer, View};
use crate::message::{Call, Holding, MAX_SURVEY_RANGES, Request};

/// A partner is surveyed again after this long, or once the window has moved this far.
const PERIOD: Duration = Duration::from_secs(15);
const PERIOD_SLOTS: u64 = 48;
/// The next page is asked for when fewer offers than this are left.
const OFFERS_AHEAD: usize = 64;
/// Of the holes that are older than this many, only the wide ones are asked about. The rest are
/// slots that were skipped hours ago.
const NEWEST_HOLES: usize = MAX_SURVEY_RANGES / 2;
const WIDE_HOLE_SLOTS: u64 = 64;
/// About what the log takes for each data index.
const BYTES_PER_INDEX: u64 = 1000;
const MOST_KNOWN_HELD: usize = 4096;
/// An outage's budget is renewed once nothing has been filled for this long.
const FILL_PAUSE: Duration = Duration::from_secs(10);

/// How far one partner has told what it holds.
#[derive(Debug, Default)]
pub(super) struct Survey {
    pub started_at: Option<Duration>,
    /// From the first slot wanted to the window's tail, at that time.
    slots: Range<u64>,
    /// It has told of every slot below this one.
    pub listed_below: u64,
    /// Its log has lost nothing from this slot on.
    pub reaches_from: u64,
    pub open_id: Option<u64>,
    /// The open page tells of nothing from this slot on.
    page_end: u64,
}

impl Survey {
    /// It is about slots below this one, unless the host is silent.
    pub fn tail(&self) -> u64 {
        self.slots.end
    }
}

/// What the outage that is being filled has taken of the log.
#[derive(Debug, Default)]
pub(super) struct Fill {
    bytes_before: u64,
    pub progress_at: Duration,
    /// The next block would take it over its limit, so the rest is a gap.
    pub is_spent: bool,
}

impl Repairer {
    /// Slots from this one on count as the window: a node that is catching up is owed them.
    pub(super) fn window_from(&self, view: &View) -> u64 {
        let owed_from = self.catch_up.as_ref().and_then(|catch_up| catch_up.owed_from);
        owed_from.map_or(view.polled.start, |from| from.min(view.polled.start))
    }

    pub(super) fn survey(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        let searching_since = self.search.as_ref().map(|search| search.started_at);
        let slots = view.past.wanted.start..view.polled.start;
        for partner in &mut self.partners {
            let outside = partner.offers.keys().filter(|slot| !view.polled.contains(slot)).count();
            let survey = &mut partner.survey;
            if !partner.is_serving || survey.open_id.is_some() {
                continue;
            }
            let is_due = survey.started_at.is_none_or(|started_at| {
                let is_old =
                    now >= started_at + PERIOD || slots.end >= survey.slots.end + PERIOD_SLOTS;
                (is_old && survey.listed_below == u64::MAX && outside == 0)
                    || slots.start < survey.slots.start
                    || searching_since.max(self.leader_calls.asked_since(&partner.identity))
                        > Some(started_at)
            });
            if is_due {
                (survey.started_at, survey.slots, survey.listed_below) =
                    (Some(now), slots.clone(), 0);
            } else if survey.listed_below == u64::MAX || outside >= OFFERS_AHEAD {
                continue;
            }
            let (slots, page_end) = page(view, survey.listed_below);
            if slots.is_empty() {
                survey.listed_below = u64::MAX;
                continue;
            }
            self.last_id += 1;
            partner.start_waiting(now);
            (partner.survey.open_id, partner.survey.page_end) = (Some(self.last_id), page_end);
            let call = Call { id: self.last_id, request: Request::Blocks { slots } };
            out.push(Action::Call { peer: partner.identity, call });
        }
    }

    /// Takes one page. Returns false if it does not lead on.
    pub(super) fn take_page(
        &mut self,
        at: usize,
        held: Vec<(u64, Holding)>,
        listed_below: u64,
        leaders: &impl Leaders,
    ) -> bool {
        let survey = &mut self.partners[at].survey;
        let listed = survey.listed_below..listed_below.min(survey.page_end);
        survey.listed_below = listed.end;
        for (slot, held) in held.into_iter().filter(|(slot, _)| listed.contains(slot)) {
            match leaders.leader(slot) {
                Some(_) => _ = self.partners[at].offers.insert(slot, held.into_offer()),
                None => self.note_lost_offers(at, slot..slot + 1),
            }
        }
        !listed.is_empty()
    }

    /// A partner held these slots and can't give them. If no other does, they become a gap.
    pub(super) fn note_lost_offers(&mut self, at: usize, slots: impl IntoIterator<Item = u64>) {
        let room = MOST_KNOWN_HELD.saturating_sub(self.known_held.len());
        if self.partners[at].has_delivered {
            self.known_held.extend(slots.into_iter().take(room));
        }
    }

    /// Whether the log has room for a slot behind the window. One that is begun is finished.
    pub(super) fn may_fill(&mut self, slot: u64, view: &View) -> bool {
        let past = self.open_requests().filter(|open| open.slot < self.window_from(view));
        let mut open: Vec<u64> = past.map(|open| open.slot).collect();
        if open.contains(&slot) || view.slot(slot).is_some_and(|mine| mine.is_seen()) {
            return true;
        }
        open.sort_unstable();
        open.dedup();
        let bytes_to_come = |&slot: &u64| {
            let offers = self.partners.iter().filter_map(|partner| partner.offers.get(&slot));
            let held = view.slot(slot).map_or(0, |mine| mine.holding.indices());
            offers.map(Holding::indices).min().unwrap_or(0).saturating_sub(held) as u64
                * BYTES_PER_INDEX
        };
        let used = view.past.filled_bytes - self.fill.bytes_before;
        let room = view.past.fill_limit_bytes.saturating_sub(used);
        if !open.is_empty() {
            return open.iter().chain([&slot]).map(bytes_to_come).sum::<u64>() <= room;
        }
        // The size is only a peer's word, so it can end no more than the second half of a fill.
        self.fill.is_spent |= bytes_to_come(&slot).min(used) > room;
        !self.fill.is_spent
    }

    pub(super) fn keep_to_fill_limit(&mut self, view: &View, now: Duration) {
        let is_settled = self.known_held.is_empty()
            && !view.past.overdue.iter().any(|it| it.gaps_from.is_some());
        if is_settled && now >= self.fill.progress_at + FILL_PAUSE {
            (self.fill.bytes_before, self.fill.is_spent) = (view.past.filled_bytes, false);
        }
        if !self.fill.is_spent {
            return;
        }
        let window_from = self.window_from(view);
        for at in 0..self.partners.len() {
            let is_unseen = |&slot: &u64, _: &mut _| view.slot(slot).is_none_or(|it| !it.is_seen());
            let offers = self.partners[at].offers.extract_if(..window_from, is_unseen);
            let slots: Vec<_> = offers.map(|(slot, _)| slot).collect();
            slots.iter().for_each(|&slot| self.partners[at].forget(slot, None));
            self.note_lost_offers(at, slots);
        }
    }
}

impl Partner {
    /// Whether it has said, since that time, that it has nothing more to give up to `slot`.
    pub(super) fn lacks(&self, slot: u64, since: Duration) -> bool {
        self.survey.started_at >= Some(since) && self.clear_below() > slot
    }

    /// It holds nothing that this node lacks below this slot.
    pub(super) fn clear_below(&self) -> u64 {
        self.lowest_slot().unwrap_or(u64::MAX).min(self.survey.listed_below)
    }
}

/// The stretches to ask about from `first` on, and the slot that they reach to.
fn page(view: &View, first: u64) -> (Vec<Range<u64>>, u64) {
    let mut holes = view.lacking(first);
    let newest_from = holes.len().checked_sub(NEWEST_HOLES).map_or(0, |at| holes[at].start);
    holes.retain(|hole| {
        hole.start >= newest_from
            || hole.end - hole.start >= WIDE_HOLE_SLOTS
            || view.past.overdue.iter().any(|overdue| hole.contains(&overdue.slot))
    });
    let end = holes.get(MAX_SURVEY_RANGES).map_or(u64::MAX, |next| next.start);
    holes.truncate(MAX_SURVEY_RANGES);
    (holes, end)
}
