//! Whether a node that serves is up to date.
//!
//! No signature can show that the chain has left a node behind, since a leader may sign early. So
//! partners only raise the question, and it takes more members than can be liars to settle it.

use std::collections::BTreeSet;
use std::time::Duration;

use keelway_signature::PublicKey;
use rand::seq::IteratorRandom;

use super::partner::Kind;
use super::roster::Roster;
use super::{Action, Repairer, View};

/// A node is behind once its newest block has been this far from its peers' for a while.
const MOST_SLOTS_BEHIND: u64 = 10;
const BEHIND_AFTER: Duration = Duration::from_secs(1);
/// In a larger cluster, the node asks only this many members.
const MOST_WITNESSES: usize = 96;
/// If a third of the members lie, one draw in millions has more liars than this.
const MOST_LYING_WITNESSES: usize = 55;
const VISIT_PERIOD: Duration = Duration::from_millis(200);

/// Why a node that serves is not up to date.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lag {
    /// Holds the latest failure, with the peer's address.
    #[error("cut off: no peer has answered for 4 s (last try: {})", .0.as_deref().unwrap_or("none"))]
    CutOff(Option<String>),
    /// Holds the number of slots.
    #[error("{0} slots behind its peers; check the clock, the schedule and the UDP port")]
    Behind(u64),
}

/// The members whose word says whether the node is behind. They are drawn once for each list, so
/// that liars can't have the node draw again until they are lucky.
#[derive(Debug, Default)]
pub(super) struct Witnesses {
    all: Vec<PublicKey>,
    /// Those that were far ahead at their last answer.
    ahead: BTreeSet<PublicKey>,
    /// Since when partners have said that the node is behind.
    suspected_since: Option<Duration>,
    visits: usize,
    pub next_visit: Duration,
}

impl Witnesses {
    fn next(&mut self) -> Option<PublicKey> {
        self.visits += 1;
        self.all.get(self.visits.checked_rem(self.all.len())?).copied()
    }

    fn draw_if_none(&mut self, roster: &mut Roster) {
        if self.all.is_empty() {
            let members = roster.list.peers().iter().map(|peer| peer.identity);
            let others = members.filter(|peer| *peer != roster.me);
            self.all = others.choose_multiple(&mut roster.rng, MOST_WITNESSES);
        }
    }
}

impl Repairer {
    pub(super) fn judge_lag(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        if self.roster.others() == 0 {
            self.contact.note_member(now);
        }
        let behind = self.slots_behind(view, now, out);
        let is_cut_off = now >= self.contact.cut_off_at();
        let cut_off = is_cut_off.then(|| Lag::CutOff(self.roster.last_error.clone()));
        self.lag = cut_off.or(behind.map(Lag::Behind));
    }

    fn slots_behind(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) -> Option<u64> {
        let lead_of = |theirs: u64| {
            let closed = view.lacking.last_closed_below(theirs.saturating_add(1));
            let mine = view.newest_block().max(closed).unwrap_or(view.lacking.slots.start);
            theirs.saturating_sub(mine)
        };
        let serving = self.partners.iter().filter(|partner| partner.is_serving);
        let mut leads: Vec<_> = serving.map(|it| (lead_of(it.newest_block), it.identity)).collect();
        leads.sort_unstable_by(|a, b| b.cmp(a));
        let (behind, witnesses) = (leads.get(1).or(leads.first()), &mut self.witnesses);
        let Some(&(behind, _)) = behind.filter(|(lead, _)| *lead > MOST_SLOTS_BEHIND) else {
            witnesses.suspected_since = None;
            witnesses.ahead.clear();
            return None;
        };
        witnesses.draw_if_none(&mut self.roster);
        for (lead, peer) in leads.into_iter().filter(|(_, peer)| witnesses.all.contains(peer)) {
            match lead > MOST_SLOTS_BEHIND {
                true => witnesses.ahead.insert(peer),
                false => witnesses.ahead.remove(&peer),
            };
        }
        let has_lasted = now >= *witnesses.suspected_since.get_or_insert(now) + BEHIND_AFTER;
        let is_shown = witnesses.ahead.len() > self.roster.most_liars().min(MOST_LYING_WITNESSES);
        if has_lasted && self.catch_up.is_none() && now >= witnesses.next_visit {
            witnesses.next_visit = now + VISIT_PERIOD;
            if let Some(peer) = witnesses.next().filter(|peer| self.position(peer).is_none()) {
                self.visit(peer, Kind::Visitor, view, now, out);
            }
        }
        (has_lasted && is_shown).then_some(behind)
    }
}
