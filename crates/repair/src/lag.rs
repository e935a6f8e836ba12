//! Whether a node that serves is up to date.
//!
//! No signature can show that the chain has left a node behind, since a leader may sign early. So
//! partners only raise the question, and it takes more members than can be liars to settle it.
//!
//! A node with most of the stake would then never be behind. So while its own tip stands still, most
//! of the others' stake is enough: if those lie, the chain has halted, and being unready costs nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keelway_peers::PeerList;
use keelway_signature::PublicKey;
use rand::seq::IteratorRandom;

use super::partner::{Kind, Partner};
use super::roster::Roster;
use super::{Action, Repairer, View};

/// A node is behind once its newest block has been this far from its peers' for a while.
const MOST_LAG: Duration = Duration::from_secs(4);
const BEHIND_AFTER: Duration = Duration::from_secs(1);
/// In a larger cluster, the node asks only this many members.
const MOST_SAMPLED: usize = 96;
/// If a third of the members lie, one draw in millions has more liars than this.
const MOST_SAMPLED_LIARS: usize = 55;
/// If only half of the others' stake is ahead, one draw in millions has more of it than this.
const MOST_SAMPLED_OF_HALF: usize = 72;
/// A partner's claim outlasts it by this long, which is more than any time on the bench.
const CLAIM_LASTS: Duration = Duration::from_secs(30);
/// After a cut, the node takes at most this long to find out what it has missed.
const REJOINING_TIME: Duration = Duration::from_secs(4);
/// Of that time, it waits this long for partners that have yet to answer.
const STRAGGLERS_TIME: Duration = Duration::from_secs(1);
const VISIT_PERIOD: Duration = Duration::from_millis(200);

/// Why a node that serves is not up to date.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lag {
    /// Holds the latest failure, with the peer's address.
    #[error("cut off: no peer has answered for 4 s (last try: {})", .0.as_deref().unwrap_or("none"))]
    CutOff(Option<String>),
    /// A spare reaches the cluster only through its primary, and an observer through its upstreams.
    #[error("cut off: its primary is not ready, or none of its upstreams is")]
    PrimaryUnready,
    /// Peers answer again, and the status does not yet count what is left to fill.
    #[error("finding out what it missed while it was cut off")]
    Rejoining,
    /// Holds the number of slots.
    #[error("{0} slots behind its peers; check the clock, the schedule and the UDP port")]
    Behind(u64),
    /// Likewise, on the claims of peers that could be liars.
    #[error(
        "its tip stands still, {0} slots behind most of the other members' stake; \
         --trust-own-tip overrides this"
    )]
    TipStuck(u64),
}

/// The members whose answers say whether the node is behind. They are drawn once for each list, so
/// that liars can't have the node draw again until they are lucky.
#[derive(Debug, Default)]
pub(super) struct LagSample {
    all: Vec<PublicKey>,
    /// Those that were far ahead at their last answer, with their newest block.
    ahead: BTreeMap<PublicKey, u64>,
    /// While the node is behind, a slot that an honest peer's blocks have reached.
    pub reached: Option<u64>,
    /// The newest block of each peer that was far ahead as a partner, and when it last was one.
    claims: BTreeMap<PublicKey, (u64, Duration)>,
    /// While the node has no block, the first one that each peer has named.
    first_named: BTreeMap<PublicKey, u64>,
    /// Since when partners have said that the node is behind.
    suspected_since: Option<Duration>,
    /// The node's own tip, and since when it has been there.
    tip: (u64, Duration),
    /// It has logged that all its peers together can't show that it is behind.
    has_warned: bool,
    visits: usize,
    pub next_visit: Duration,
}

impl LagSample {
    fn next(&mut self) -> Option<PublicKey> {
        self.visits += 1;
        self.all.get(self.visits.checked_rem(self.all.len())?).copied()
    }

    /// Where anyone with stake can join, a new list must not end an inquiry or begin it again.
    pub fn note_new_list(&mut self, list: &PeerList) {
        if !list.is_weighed() {
            *self = Self::default();
        } else if self.suspected_since.is_none() {
            self.all.clear();
        }
    }

    /// The newest slot that more of them have reached than can be liars.
    fn vouched_slot(&self, roster: &Roster) -> Option<u64> {
        let others_share = roster.others_weight() as f64 / roster.list.total_weight() as f64;
        let others_share = if roster.list.is_weighed() { others_share } else { 1.0 };
        let is_vouched = |&slot: &u64| {
            let has_reached = |peer: &&PublicKey| self.ahead.get(*peer) >= Some(&slot);
            !roster.may_all_lie(self.ahead.keys().filter(has_reached))
                || self.all.iter().filter(has_reached).count() as f64 * others_share
                    > MOST_SAMPLED_LIARS as f64
        };
        let slots = BTreeSet::from_iter(self.ahead.values().copied());
        slots.into_iter().rev().find(is_vouched)
    }

    fn are_most_ahead(&self, roster: &Roster) -> bool {
        roster.are_most_others(self.ahead.keys())
            || self.all.iter().filter(|it| self.ahead.contains_key(it)).count()
                > MOST_SAMPLED_OF_HALF
    }

    fn is_tip_still(&mut self, view: &View, now: Duration) -> bool {
        if self.tip.0 != view.tip {
            self.tip = (view.tip, now);
        }
        now > self.tip.1 + view.slot_length.duration() + MOST_LAG
    }

    /// Where peers count by stake, one can be drawn several times, and counts each time.
    fn draw_if_none(&mut self, roster: &mut Roster) {
        if self.all.is_empty() && roster.list.is_weighed() {
            let draw = |_| roster.list.draw_by_weight(&mut roster.rng, |it| *it != roster.me);
            self.all.extend((0..MOST_SAMPLED).filter_map(draw));
        } else if self.all.is_empty() {
            let members = roster.list.peers().iter().map(|peer| peer.identity);
            let others = members.filter(|peer| *peer != roster.me);
            self.all = others.choose_multiple(&mut roster.rng, MOST_SAMPLED);
        }
    }
}

fn is_far(lead_slots: u64, view: &View) -> bool {
    view.slot_length.time_of(lead_slots) > MOST_LAG
}

impl Repairer {
    pub(super) fn judge_lag(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        if self.roster.others() == 0 && !view.expects_peers {
            self.contact.note_member(now);
        }
        let behind = self.behind(view, now, out);
        let is_cut_off = now >= self.contact.cut_off_at();
        let cut_off = is_cut_off.then(|| Lag::CutOff(self.roster.last_error.clone()));
        let doubt = self.contact.doubts_primary(&self.roster).then_some(Lag::PrimaryUnready);
        let was_cut_off =
            matches!(self.lag, Some(Lag::CutOff(_) | Lag::PrimaryUnready | Lag::Rejoining));
        let is_rejoining = was_cut_off && self.catch_up.is_none() && !self.knows_outage(view, now);
        let rejoining = is_rejoining.then_some(Lag::Rejoining);
        self.lag = cut_off.or(behind).or(doubt).or(rejoining);
    }

    /// Whether all that partners offer of the past is [coming](Self::coming), and so is counted.
    fn knows_outage(&self, view: &View, now: Duration) -> bool {
        let (waited, coming) = (now.saturating_sub(self.contact.resumed_at), self.coming(view));
        let is_counted = |partner: &Partner| {
            let is_counted = |slot| coming.contains(slot) || !view.lacking.contains(slot);
            let mut past = partner.offered().filter(|&slot| slot < view.past_below());
            let has_listed = partner.survey.is_finished()
                || partner.offered().any(|slot| slot < partner.survey.tail());
            match partner.is_serving {
                true => has_listed && past.all(is_counted),
                false => partner.has_answered() || waited >= STRAGGLERS_TIME,
            }
        };
        waited >= REJOINING_TIME || self.partners.iter().all(is_counted)
    }

    /// How far ahead the partners are, and the peers that were ahead when they were dropped. Each comes
    /// with its newest block.
    fn leads(&mut self, view: &View, now: Duration) -> Vec<(u64, PublicKey, u64)> {
        let LagSample { claims, first_named, .. } = &mut self.lag_sample;
        let serving = self.partners.iter().filter(|partner| partner.is_serving);
        claims.extend(serving.map(|it| (it.identity, (it.newest_block, now))));
        let (mut leads, newest_block) = (Vec::new(), view.newest_block());
        claims.retain(|&peer, &mut (theirs, heard_at)| {
            let closed = view.lacking.last_closed_below(theirs.saturating_add(1));
            // The log begins at the node's own tip, which may be wrong. So a node without a block is
            // also behind by as much as the peer has moved on.
            let mine = newest_block.max(closed).unwrap_or_else(|| {
                let first = if theirs > 0 { *first_named.entry(peer).or_insert(theirs) } else { 0 };
                view.lacking.slots.start.min(first)
            });
            let lead = theirs.saturating_sub(mine);
            leads.push((lead, peer, theirs));
            is_far(lead, view) && now < heard_at + CLAIM_LASTS
        });
        leads
    }

    fn behind(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) -> Option<Lag> {
        let mut leads = self.leads(view, now);
        leads.sort_unstable_by(|a, b| b.cmp(a));
        let lag_sample = &mut self.lag_sample;
        let doubts_tip = lag_sample.is_tip_still(view, now) && !view.trusts_own_tip;
        let alone = leads.first().filter(|it| doubts_tip && self.roster.are_most_others([&it.1]));
        let behind = alone.or(leads.get(1)).or(leads.first());
        let Some(&(behind, ..)) = behind.filter(|(lead, ..)| is_far(*lead, view)) else {
            (lag_sample.suspected_since, lag_sample.reached) = (None, None);
            lag_sample.ahead.clear();
            return None;
        };
        lag_sample.draw_if_none(&mut self.roster);
        for (lead, peer, newest) in leads.into_iter().filter(|it| lag_sample.all.contains(&it.1)) {
            match is_far(lead, view) {
                true => lag_sample.ahead.insert(peer, newest),
                false => lag_sample.ahead.remove(&peer),
            };
        }
        let has_lasted = now >= *lag_sample.suspected_since.get_or_insert(now) + BEHIND_AFTER;
        lag_sample.reached = lag_sample.vouched_slot(&self.roster);
        let is_stuck = doubts_tip && lag_sample.are_most_ahead(&self.roster);
        let lag = lag_sample.reached.map(|_| Lag::Behind(behind));
        let lag = lag.or(is_stuck.then_some(Lag::TipStuck(behind)));
        if has_lasted && self.catch_up.is_none() && now >= lag_sample.next_visit {
            lag_sample.next_visit = now + VISIT_PERIOD;
            if self.roster.list.may_all_lie(self.roster.others_weight())
                && !std::mem::replace(&mut lag_sample.has_warned, true)
            {
                tracing::warn!(
                    behind,
                    "peers with too little stake to be believed are ahead; check the tip"
                );
            }
            if let Some(peer) = lag_sample.next().filter(|peer| self.position(peer).is_none()) {
                self.visit(peer, Kind::Visitor, view, now, out);
                let asked_from = self.roster.benched_until(&peer);
                self.position(&peer).inspect(|&at| self.partners[at].asked_from = asked_from);
            }
        }
        lag.filter(|_| has_lasted)
    }
}
