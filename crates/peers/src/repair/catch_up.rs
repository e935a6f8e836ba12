//! Decides when a node that has just started may answer consumers and peers, and what keeps one that
//! does from being up to date.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use keelway_signature::PublicKey;

use super::partner::Want;
use super::{Action, Repairer, View};

/// A node is ready once it has all that this many peers held.
const WITNESSES: usize = 3;
/// A node that no peer has answered for this long is cut off.
const CUT_OFF_AFTER: Duration = Duration::from_secs(4);
/// A node is behind once its newest block has been this far from its peers' for a while.
const MOST_SLOTS_BEHIND: u64 = 10;
const BEHIND_AFTER: Duration = Duration::from_secs(1);

/// Whether a node serves consumers and peers. Once ready, it stays ready.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Readiness {
    /// It serves.
    Ready,
    /// No peer has answered yet.
    NoPeerReached {
        /// The latest failure, with the peer's address.
        last_error: Option<String>,
    },
    /// Peers have answered, and the node is fetching what they held.
    CatchingUp {
        /// The peers whose holdings it has.
        matched: usize,
        /// How many it needs.
        needed: usize,
        /// The most slots that it lacks of any one peer's holdings.
        slots_behind: usize,
    },
}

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

impl fmt::Display for Readiness {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ready => write!(out, "ready"),
            Self::NoPeerReached { last_error: None } => write!(out, "no peer has answered yet"),
            Self::NoPeerReached { last_error: Some(error) } => {
                write!(out, "no peer can be reached (last try: {error})")
            }
            Self::CatchingUp { matched, needed, slots_behind } => {
                write!(
                    out,
                    "has all that {matched} of {needed} peers held; {slots_behind} slots to go"
                )
            }
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct CatchUp {
    /// Peers of which the node has everything.
    pub matched: BTreeSet<PublicKey>,
    /// Peers that were replaced.
    pub given_up: BTreeSet<PublicKey>,
    /// The first slot of the first poll that was answered.
    pub owed_from: Option<u64>,
}

impl CatchUp {
    pub fn has_tried(&self, peer: &PublicKey) -> bool {
        self.matched.contains(peer) || self.given_up.contains(peer)
    }

    pub fn give_up_on(&mut self, peer: PublicKey) {
        if !self.matched.contains(&peer) {
            self.given_up.insert(peer);
        }
    }

    /// A peer has answered. Failures from before the first answer may have been this node's own
    /// network, or peers that had not started yet, so those peers are tried again.
    pub fn note_answer(&mut self, first_slot: u64) {
        if self.owed_from.is_none() {
            self.owed_from = Some(first_slot);
            self.given_up.clear();
        }
    }

    /// Judges the node, given how many peers there are besides it.
    fn judge(
        &mut self,
        others: usize,
        slots_behind: usize,
        last_error: &Option<String>,
    ) -> Readiness {
        let reached_any = self.owed_from.is_some();
        let (matched, needed) = (self.matched.len(), WITNESSES.min(others));
        let none_left = matched + self.given_up.len() >= others;
        if matched >= needed || (none_left && reached_any) {
            return Readiness::Ready;
        }
        if reached_any {
            return Readiness::CatchingUp { matched, needed, slots_behind };
        }
        if none_left {
            self.given_up.clear();
        }
        Readiness::NoPeerReached { last_error: last_error.clone() }
    }
}

impl Repairer {
    /// A tip from before a restart can be far behind. Once it has caught up with a partner's newest
    /// block, that partner also owes what it holds of the window as it is then.
    pub(super) fn renew_stale_debts(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        for at in 0..self.partners.len() {
            let (Some(catch_up), partner) = (&mut self.catch_up, &mut self.partners[at]) else {
                return;
            };
            if partner.beyond_poll.is_some_and(|newest| newest < view.polled.end) {
                catch_up.owed_from = Some(view.polled.start);
                catch_up.matched.remove(&partner.identity);
                self.poll(at, &view.polled, view, now, out);
            }
        }
    }

    pub(super) fn judge_readiness(&mut self, view: &View) {
        let Some(catch_up) = &mut self.catch_up else { return };
        let mut slots_behind = 0;
        for partner in &self.partners {
            let Some(owed) = &partner.debt else { continue };
            slots_behind = slots_behind.max(owed.len());
            let may_give_more = partner.survey.listed_below < u64::MAX
                || partner.offers.range(view.polled.end..).next().is_some();
            if partner.beyond_poll.is_some_and(|newest| {
                newest < view.polled.end || (newest < view.past.wanted.end && may_give_more)
            }) {
                continue;
            }
            let mut polled = partner.requests.iter().filter(|r| Some(r.slot) >= catch_up.owed_from);
            if owed.is_empty() && polled.all(|r| !matches!(r.want, Want::Proofs(_))) {
                catch_up.given_up.remove(&partner.identity);
                catch_up.matched.insert(partner.identity);
            }
        }
        self.readiness = catch_up.judge(self.roster.others(), slots_behind, &self.last_error);
        if self.readiness == Readiness::Ready {
            self.catch_up = None;
        }
    }

    pub(super) fn judge_lag(&mut self, view: &View, now: Duration) {
        let serving = self.partners.iter().filter(|partner| partner.is_serving);
        let mut newest: Vec<u64> = serving.map(|partner| partner.newest_block).collect();
        newest.sort_unstable_by(|a, b| b.cmp(a));
        // Where there are two, one liar's word counts for nothing.
        let theirs = newest.get(1).or(newest.first()).copied().unwrap_or(0);
        let closed = view.past.finished[0].last_below(theirs.saturating_add(1));
        let mine = view.newest_block().max(closed).unwrap_or(view.past.wanted.start);
        let behind = theirs.saturating_sub(mine);
        self.behind_since = (behind > MOST_SLOTS_BEHIND).then(|| self.behind_since.unwrap_or(now));
        self.lag = if self.roster.others() > 0 && now >= self.answered_at + CUT_OFF_AFTER {
            Some(Lag::CutOff(self.last_error.clone()))
        } else {
            self.behind_since
                .filter(|&since| now >= since + BEHIND_AFTER)
                .map(|_| Lag::Behind(behind))
        };
    }
}
