//! A member that rotates its key has two lines in the list, and is still one node with one set of spares.

use std::net::SocketAddr;

use futures_util::future::join_all;
use keelway_signature::PublicKey;

use super::directory::{Membership, Role};
use super::greeter::{Greeter, GreetingRole};
use super::state::State;
use crate::list::Peer;

pub(super) fn are_staked_together(one: &Peer, other: &Peer) -> bool {
    let mut slots = one.stakes.iter().chain(&other.stakes).map(|change| change.from_slot);
    slots.any(|slot| one.stake_at(slot).and(other.stake_at(slot)).is_some())
}

/// Whether the line has no stake from `slot` on.
pub(super) fn has_ended(line: &Peer, slot: u64) -> bool {
    let mut later = line.stakes.iter().filter(|change| change.from_slot > slot);
    line.stake_at(slot).is_none() && later.all(|change| change.stake.is_none())
}

impl Membership {
    /// The primary, if its line goes on after `slot` and that of the node's own key has ended.
    pub(super) fn successor(&self, slot: u64) -> Option<PublicKey> {
        let (own, primary) =
            (self.list.find(&self.endpoint.identity())?, self.list.find(&self.primary?)?);
        (has_ended(own, slot) && !has_ended(primary, slot)).then_some(primary.identity)
    }
}

impl State {
    /// Every address at which a key is listed, or is known or said to be.
    fn places(&self, key: &PublicKey) -> impl Iterator<Item = SocketAddr> + use<> {
        let (moved, last_seen) = (self.moves.get(key), self.membership.last_seen.get(key));
        let all = [self.listed_address(key), moved.map(|at| at.address), last_seen.copied()];
        all.into_iter().flatten().filter(|at| *at != Peer::UNKNOWN)
    }

    /// Whether `key` is listed, but for no slot in which this node's member is.
    pub fn takes_turns(&self, key: &PublicKey) -> bool {
        let [own, other] = [&self.member, key].map(|key| self.membership.list.find(key));
        *key != self.member && own.zip(other).is_some_and(|it| !are_staked_together(it.0, it.1))
    }

    /// Whether `key` is an earlier or a later key of this node's member: they take turns at one address.
    pub fn is_other_key(&self, key: &PublicKey) -> bool {
        self.takes_turns(key)
            && self.places(key).any(|at| self.places(&self.member).any(|own| own == at))
    }

    /// Whether this node was the spare of `key` until it took the key that comes after.
    pub fn is_predecessor(&self, key: &PublicKey) -> bool {
        self.predecessor == Some(*key) && self.takes_turns(key)
    }

    /// The member's other keys, each with every address that it has.
    pub fn other_keys(&self) -> impl Iterator<Item = (PublicKey, SocketAddr)> {
        let keys = self.membership.list.peers().iter().map(|peer| peer.identity);
        let keys = keys.filter(|key| self.is_other_key(key));
        keys.flat_map(|key| self.places(&key).map(move |at| (key, at)))
    }

    /// In a list whose keys all take turns with this node's, the addresses of those that it takes for
    /// peers. If one is the node's own, that line is its next key.
    pub fn doubtful_addresses(&self) -> Vec<SocketAddr> {
        let is_possible =
            self.role != Role::Spare && self.peers().all(|it| self.takes_turns(&it.identity));
        let peers = self.peers().take_while(|_| is_possible);
        let strangers = peers.filter(|it| !self.is_other_key(&it.identity));
        strangers.map(|it| it.address).filter(|at| *at != Peer::UNKNOWN).collect()
    }
}

impl Greeter {
    /// Makes a node whose key has been retired the spare of its `primary`. Unless it has been a spare, it
    /// waits until that answers, since it may itself be the node that is yet to get the new key.
    pub(super) async fn leave_retired_key(&self) {
        let slot = (self.tip)();
        let (primary, was_spare, greeting_role, places) = {
            let state = self.directory.state();
            let primary = state.membership.successor(slot);
            let Some(primary) = primary.filter(|it| *it != state.member) else { return };
            let places = Vec::from_iter(state.places(&primary).chain(state.places(&state.member)));
            let (was_spare, greeting_role) = match state.role {
                Role::Spare => (true, GreetingRole::Peek),
                Role::Joining => {
                    (state.membership.last_seen.contains_key(&primary), GreetingRole::Peek)
                }
                Role::Member { .. } => (false, GreetingRole::Glance),
            };
            (primary, was_spare, greeting_role, places)
        };
        let calls = places.into_iter().map(|at| self.answers(primary, at, greeting_role));
        if was_spare || join_all(calls).await.iter().any(Option::is_some) {
            self.directory.retire_key(slot);
        }
    }
}
