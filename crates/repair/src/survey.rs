//! Asks a partner which blocks it holds of the slots that this node lacks.
//!
//! A poll covers only slots that are in both nodes' windows, and a survey covers both whole logs.
//! The answers become offers like any others. That is all that it takes to fill an outage, to reach
//! back to the host's root, and to learn of the other side's blocks after a partition.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::partner::Partner;
use super::{Action, Leaders, Repairer, View};
use keelway_peers::checked::Offers;
use keelway_peers::{Holding, MAX_SURVEY_RANGES, Request};

/// While old slots are being delivered, partners are surveyed this often. They may be filling too.
const FILLING_PERIOD: Duration = Duration::from_secs(1);
/// The next page is asked for when no more offers than this are left for each seat.
const OFFERS_AHEAD: usize = 64;

/// How far one partner has told what it holds.
#[derive(Debug, Default)]
pub(super) struct Survey {
    /// `None` if a new survey is due.
    started_at: Option<Duration>,
    /// From the first slot wanted to the window's tail, at that time.
    slots: Range<u64>,
    /// It is asked about no slot from this one on.
    end: u64,
    /// It has told of every slot below this one.
    listed_below: u64,
    /// It has passed over some of those, to get to a window that lies ahead of a stale tip.
    has_skipped: bool,
    /// Since it began, polls have passed over some slots.
    pub is_outrun: bool,
    pub open_id: Option<u64>,
    pub sent_at: Duration,
    /// The open page tells of nothing from this slot on.
    page_end: u64,
    /// When it last delivered one of these slots.
    pub delivered_at: Option<Duration>,
}

impl Survey {
    /// Slots below this one had left the window when it began.
    pub fn tail(&self) -> u64 {
        self.slots.end
    }

    pub fn listed_below(&self) -> u64 {
        self.listed_below
    }

    pub fn is_finished(&self) -> bool {
        self.listed_below == u64::MAX
    }

    /// Has the partner surveyed again from the start, since its pages so far were read without some leaders.
    pub fn restart(&mut self) {
        self.started_at = None;
    }

    /// Has the partner surveyed again, unless that is under way.
    pub fn repeat(&mut self) {
        self.started_at.take_if(|_| self.listed_below == u64::MAX);
    }
}

impl Partner {
    /// Takes one page. Returns false if it does not lead on.
    pub fn take_page(&mut self, held: Offers, listed_below: u64, leaders: &impl Leaders) -> bool {
        let listed = self.survey.listed_below..listed_below.min(self.survey.page_end);
        self.survey.listed_below = listed.end;
        let is_wanted = |slot: &u64| listed.contains(slot) && leaders.leader(*slot).is_some();
        let wanted = held.into_iter().filter(|(slot, _)| is_wanted(slot));
        self.offers.extend(wanted.map(|(slot, held)| (slot, held.into_offer())));
        self.limit_offers(&listed);
        self.news.insert_run(listed.clone());
        !listed.is_empty()
    }

    /// The slots that it offers, as ranges or as late blocks.
    pub fn offered(&self) -> impl Iterator<Item = u64> {
        self.offers.keys().chain(self.late_offers.keys()).copied()
    }
}

/// The parts of `hole` that a partner has not yet offered as whole blocks.
fn unoffered(hole: Range<u64>, offers: [&BTreeMap<u64, Holding>; 2]) -> Vec<Range<u64>> {
    let offers = offers.into_iter().flat_map(|it| it.range(hole.clone()));
    let whole = BTreeSet::from_iter(offers.filter(|it| it.1.id.is_some()).map(|it| *it.0));
    let mut start = hole.start;
    let parts = whole.into_iter().chain([hole.end]);
    let parts = parts.map(|end| std::mem::replace(&mut start, end.saturating_add(1))..end);
    parts.filter(|part| !part.is_empty()).collect()
}

impl Repairer {
    /// Slots from this one on count as the window: a node that is catching up is owed them.
    ///
    /// While the host is silent, the tip may lie before a whole outage, and the window then ends at
    /// the partners' newest block. Of several partners, one alone can't move it.
    pub(super) fn window_from(&self, view: &View) -> u64 {
        let Some(catch_up) = &self.catch_up else { return view.polled.start };
        let newest = self.partners_newest_block().min(view.lacking.slots.end);
        if view.lacking.slots.end > view.polled.end && newest >= view.polled.end {
            return newest - view.tip.min(view.polled.end).saturating_sub(view.polled.start);
        }
        catch_up.owed_from().map_or(view.polled.start, |from| from.min(view.polled.start))
    }

    /// The newest block that two partners have reached, or the only one. It is 0 if there is none.
    pub(super) fn partners_newest_block(&self) -> u64 {
        let serving = self.partners.iter().filter(|partner| partner.is_serving);
        let mut newest = Vec::from_iter(serving.map(|partner| partner.newest_block));
        newest.sort_unstable_by(|a, b| b.cmp(a));
        newest.get(1).or(newest.first()).map_or(0, |&it| it)
    }

    pub(super) fn survey(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        let slots = view.lacking.slots.start..view.polled.start;
        let window_from = self.window_from(view);
        let is_tip_stale = window_from > view.polled.start;
        let delivered_at = self.partners.iter().filter_map(|it| it.survey.delivered_at).max();
        let offers_ahead = OFFERS_AHEAD * view.slot_length.seats() as usize;
        for partner in &mut self.partners {
            // A primary that is cut off tells its spare so in polls, and still lists its blocks.
            let lists = partner.is_serving || (self.roster.is_spare() && partner.has_answered());
            let outside = [&partner.offers, &partner.late_offers]
                .into_iter()
                .flat_map(|it| it.range(..view.polled.start).chain(it.range(view.polled.end..)));
            let outside = outside.take(offers_ahead + 1).count();
            let survey = &mut partner.survey;
            if !lists || survey.open_id.is_some() {
                continue;
            }
            let is_filling = |at| delivered_at > Some(at) && now >= at + FILLING_PERIOD;
            // After a pause, the window may have passed slots that no poll has covered.
            let has_jumped = survey.is_outrun || slots.end > partner.polled_below;
            // A host that replays old slots waits for each block before it moves the window on.
            let is_ahead = partner.newest_block >= view.polled.end;
            let is_host_silent = view.lacking.slots.end > view.polled.end;
            let end =
                if is_ahead || is_host_silent { view.lacking.slots.end } else { view.past_below() };
            if survey.started_at.is_some_and(is_filling)
                || has_jumped
                || (survey.has_skipped && !is_tip_stale)
                || (is_ahead && end > survey.end)
            {
                survey.repeat();
            }
            if survey.started_at.is_none() || slots.start < survey.slots.start {
                (survey.started_at, survey.slots, survey.listed_below) =
                    (Some(now), slots.clone(), 0);
                (survey.end, survey.has_skipped, survey.is_outrun) = (end, false, false);
                partner.polled_below = partner.polled_below.max(view.polled.end);
            } else if survey.is_finished() {
                continue;
            }
            if outside > offers_ahead && survey.listed_below > 0 {
                // The outage may not fit in the log, and only the newest blocks can move the tip.
                if !is_tip_stale || survey.listed_below > window_from {
                    continue;
                }
                (survey.listed_below, survey.has_skipped) = (window_from, true);
            }
            let holes = view.surveyed(survey.listed_below..survey.end, &self.budget);
            let mut holes =
                holes.flat_map(|it| unoffered(it, [&partner.offers, &partner.late_offers]));
            let slots: Vec<_> = holes.by_ref().take(MAX_SURVEY_RANGES).collect();
            if slots.is_empty() {
                survey.listed_below = u64::MAX;
                continue;
            }
            survey.page_end = holes.next().map_or(u64::MAX, |next| next.start);
            survey.sent_at = now;
            drop(holes);
            partner.survey.open_id = Some(partner.call(Request::Blocks { slots }, now, out));
        }
    }
}
