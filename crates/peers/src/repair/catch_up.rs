//! Decides when a node that has just started may answer consumers and peers.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use keelway_signature::PublicKey;

use super::partner::Want;
use super::roster::Roster;
use super::{Action, Repairer, View};

/// A node is ready once it has all that this many peers held.
const PEERS_NEEDED: usize = 3;
/// With no other peer left, those that answered and then failed are tried again for this long.
const RETRY_TIME: Duration = Duration::from_secs(30);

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

#[derive(Debug)]
pub(super) struct CatchUp {
    pub readiness: Readiness,
    /// Peers of which the node has everything.
    matched: BTreeSet<PublicKey>,
    /// Peers that were replaced.
    failed: BTreeSet<PublicKey>,
    answered: BTreeSet<PublicKey>,
    /// The slots of the first poll that was answered.
    owed: Option<Range<u64>>,
    /// Since when no untried peer is left, and none of those slots has come.
    retrying_since: Option<Duration>,
    /// Some of those slots came in this step.
    has_progress: bool,
}

impl CatchUp {
    pub fn new() -> Self {
        let (matched, failed, answered, owed, retrying_since, has_progress) = Default::default();
        let readiness = Readiness::NoPeerReached { last_error: None };
        Self { readiness, matched, failed, answered, owed, retrying_since, has_progress }
    }

    pub fn owed_from(&self) -> Option<u64> {
        self.owed.as_ref().map(|owed| owed.start)
    }

    pub fn has_tried(&self, peer: &PublicKey) -> bool {
        self.matched.contains(peer) || self.failed.contains(peer)
    }

    pub fn failures(&self) -> usize {
        self.failed.len()
    }

    pub fn note_failure(&mut self, peer: PublicKey) {
        if !self.matched.contains(&peer) {
            self.failed.insert(peer);
        }
    }

    /// A peer has answered. Failures from before the first answer may have been this node's own
    /// network, or peers that had not started yet, so those peers are tried again.
    pub fn note_answer(&mut self, peer: PublicKey, polled: &Range<u64>) {
        self.answered.insert(peer);
        if self.owed.is_none() {
            self.owed = Some(polled.clone());
            self.failed.clear();
        }
    }

    /// Live slots don't count, or they would keep the node waiting for a withholder for ever.
    pub fn note_delivery(&mut self, slot: u64) {
        self.has_progress |= self.owed.as_ref().is_some_and(|owed| owed.contains(&slot));
    }

    /// Addresses may have been mended, so every peer gets a new chance.
    pub fn note_new_list(&mut self, roster: &Roster) {
        self.failed.clear();
        self.retrying_since = None;
        for peers in [&mut self.matched, &mut self.answered] {
            peers.retain(|peer| roster.list.index_of(peer).is_some());
        }
    }

    fn judge(&mut self, roster: &Roster, slots_behind: usize, now: Duration) -> Readiness {
        let (matched, needed) = (self.matched.len(), PEERS_NEEDED.min(roster.others()));
        let is_any_left = |it: &Self| matched + it.failed.len() < roster.others();
        if matched >= needed {
            return Readiness::Ready;
        }
        if self.owed.is_none() {
            if !is_any_left(self) {
                self.failed.clear();
            }
            return Readiness::NoPeerReached { last_error: roster.last_error.clone() };
        }
        if !is_any_left(self) && now < *self.retrying_since.get_or_insert(now) + RETRY_TIME {
            self.failed.retain(|peer| !self.answered.contains(peer));
        }
        match is_any_left(self) {
            true => Readiness::CatchingUp { matched, needed, slots_behind },
            false => Readiness::Ready,
        }
    }
}

impl Repairer {
    /// A tip from before a restart can be far behind. Once it has caught up with a partner's newest
    /// slot, that partner also owes what it holds of the window as it is then.
    pub(super) fn renew_stale_debts(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        for at in 0..self.partners.len() {
            let (Some(catch_up), partner) = (&mut self.catch_up, &mut self.partners[at]) else {
                return;
            };
            if partner.beyond_poll.is_some_and(|newest| newest < view.polled.end) {
                catch_up.owed = Some(view.polled.clone());
                catch_up.matched.remove(&partner.identity);
                self.poll(at, &view.polled, view, now, out);
            }
        }
    }

    pub(super) fn judge_readiness(&mut self, view: &View, now: Duration) {
        let Some(catch_up) = &mut self.catch_up else { return };
        let mut slots_behind = 0;
        for partner in &self.partners {
            let Some(owed) = &partner.debt else { continue };
            slots_behind = slots_behind.max(owed.len());
            let may_give_more = !partner.survey.is_finished()
                || partner.offers.range(view.polled.end..).next().is_some();
            if partner.beyond_poll.is_some_and(|newest| {
                newest < view.polled.end || (newest < view.lacking.slots.end && may_give_more)
            }) {
                continue;
            }
            let owed_from = catch_up.owed_from();
            let mut polled = partner.requests.iter().filter(|r| Some(r.slot) >= owed_from);
            if owed.is_empty() && polled.all(|r| !matches!(r.want, Want::Proofs(_))) {
                catch_up.failed.remove(&partner.identity);
                catch_up.matched.insert(partner.identity);
            }
        }
        // A peer that is still giving what it owes gets the whole time again.
        let mut unmatched =
            self.partners.iter().filter(|it| !catch_up.matched.contains(&it.identity));
        if std::mem::take(&mut catch_up.has_progress) && unmatched.any(|it| it.has_delivered) {
            catch_up.retrying_since = None;
        }
        // Those that wait on the bench for another try don't get it once the time is up.
        if catch_up.retrying_since.is_some_and(|since| now >= since + RETRY_TIME) {
            let absent = |peer: &&PublicKey| self.partners.iter().all(|it| it.identity != **peer);
            catch_up.failed.extend(catch_up.answered.difference(&catch_up.matched).filter(absent));
        }
        catch_up.readiness = catch_up.judge(&self.roster, slots_behind, now);
        self.catch_up.take_if(|catch_up| catch_up.readiness == Readiness::Ready);
    }
}
