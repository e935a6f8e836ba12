//! Tells the absence of other nodes from this node's own.
//!
//! A node that was down or cut off has missed moves, and its spares' leases have ended. So the time
//! that it gives a silent node to answer counts only while it hears from the members.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use keelway_signature::PublicKey;
use tokio::time::Instant;

use super::directory::{Directory, Role};
use super::state::State;

/// Repair polls every second. A member that has heard from no other for this long is cut off.
const LONGEST_SILENCE: Duration = Duration::from_secs(4);
/// A spare that does not follow counts as unreachable after this. Peers ask this node again for
/// longer, so they still get the blocks of its own log.
const SPARE_TIME: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Absence {
    /// The first and the last time in the latest unbroken run of contact with members.
    contact: Option<(Instant, Instant)>,
    /// When the node last began to wait for spares.
    awaits_since: Option<Instant>,
    /// It has just started or taken over, so any of its spares may be about to follow.
    awaits_all: bool,
    /// The followers whose leases have ended meanwhile.
    lapsed: BTreeSet<SocketAddr>,
}

impl State {
    /// The node has started, or has taken a member's place.
    pub fn note_arrival(&mut self) {
        (self.absence.awaits_since, self.absence.awaits_all) = (Some(Instant::now()), true);
    }

    /// Awaits the followers whose leases have just ended, and forgets those that have had their time.
    pub fn note_lapsed(&mut self, followers: impl Iterator<Item = SocketAddr>) {
        if self.has_awaited_spares() == Some(true) {
            self.absence = Absence { contact: self.absence.contact, ..Absence::default() };
        }
        for follower in followers {
            self.absence.lapsed.insert(follower);
            self.absence.awaits_since = Some(Instant::now());
        }
    }

    fn in_contact_for(&self) -> Option<Duration> {
        if self.role == Role::Spare || self.outsiders.upstreams.is_some() || !self.has_peers() {
            return Some(Duration::MAX);
        }
        let (first, last) = self.absence.contact?;
        (last.elapsed() <= LONGEST_SILENCE).then(|| first.elapsed())
    }

    /// `None` while the node awaits none, or is cut off.
    fn has_awaited_spares(&self) -> Option<bool> {
        Some(self.absence.awaits_since?.elapsed().min(self.in_contact_for()?) >= SPARE_TIME)
    }

    /// The spares that don't follow and where they last did, if this node is the only member.
    pub fn lost_spares_of_sole_member(&self) -> Vec<(PublicKey, SocketAddr)> {
        let is_sole = matches!(self.role, Role::Member { .. }) && !self.has_peers();
        let lost = self
            .spares()
            .filter(|key| is_sole && **key != self.member && self.has_no_follower(key));
        lost.filter_map(|key| Some((*key, *self.membership.last_seen.get(key)?))).collect()
    }

    fn has_no_follower(&self, key: &PublicKey) -> bool {
        self.relatives().all(|it| it.key != *key)
    }
}

impl Directory {
    /// Notes that a request or an answer has come from `peer`.
    pub fn note_contact(&self, peer: &PublicKey) {
        let (mut state, now) = (self.state(), Instant::now());
        if *peer != state.member && state.membership.list.find(peer).is_some() {
            let unbroken = state.absence.contact.filter(|it| now - it.1 <= LONGEST_SILENCE);
            state.absence.contact = Some((unbroken.map_or(now, |it| it.0), now));
        }
    }

    /// How long this member has been hearing from the others, or `None` if it is cut off. There is no
    /// limit for a node that has no other member to hear from.
    pub fn in_contact_for(&self) -> Option<Duration> {
        self.state().in_contact_for()
    }

    /// Whether a spare that does not follow this node may be just about to.
    pub fn awaits_spares(&self) -> bool {
        let state = self.state();
        // The node that had this key before may run on, and no setting names it.
        let has_moved =
            state.membership.takeover > 0 || state.membership.last_seen.contains_key(&state.member);
        let mut keys = state.spares().chain(has_moved.then_some(&state.member));
        let is_gone = |at: &SocketAddr| state.relatives().all(|it| it.address != *at);
        state.role != Role::Spare
            && state.has_awaited_spares() == Some(false)
            && (state.absence.awaits_all && keys.any(|key| state.has_no_follower(key))
                || state.absence.lapsed.iter().any(is_gone))
    }

    /// How many of the spares that this member's settings name don't follow it.
    pub fn absent_spares(&self) -> u32 {
        let state = self.state();
        let named = state.membership.spares.iter().filter(|_| state.role != Role::Spare);
        named.filter(|key| **key != state.member && state.has_no_follower(key)).count() as u32
    }

    /// Whether another node has taken this one's place, under the key that this one still has.
    pub fn is_demoted(&self) -> bool {
        self.state().is_demoted()
    }
}
