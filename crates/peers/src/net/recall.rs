//! A node that is catching up asks each member where it last knew it.
//!
//! A member's old address may have a closed port, or the node that was replaced. Neither says what the
//! member holds. So unless it answers at the last address, the member counts as silent, until a node with
//! as late a takeover answers elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use keelway_signature::PublicKey;
use tokio::time::sleep;

use super::directory::{Directory, LaterTakeover, Role};
use super::greeter::{Greeter, GreetingRole};
use super::pacing::MOST_AT_ONCE;
use super::state::{Location, State};

const ROUND: Duration = Duration::from_millis(500);

/// Where an earlier run last knew a member.
#[derive(Clone, Copy)]
pub(super) struct Recalled {
    at: Location,
    /// A node with an earlier takeover answers in its place.
    has_stand_in: bool,
}

impl State {
    /// Call it once, at the start. A spare asks only its own member.
    pub fn recall(&mut self) {
        let takeovers = take(&mut self.membership.peers_takeovers);
        let moved = self.hints().map(|(key, address)| (key, address, 0));
        let taken = takeovers.iter().filter_map(|it| Some((it.identity, it.address?, it.number)));
        let all = moved.chain(taken).filter(|it| it.0 != self.member && self.role != Role::Spare);
        let recalled = |(key, address, takeover)| {
            (key, Recalled { at: Location { address, takeover }, has_stand_in: false })
        };
        self.recalled = all.map(recalled).collect();
    }

    fn hints(&self) -> impl Iterator<Item = (PublicKey, SocketAddr)> {
        let peers = self.peers().filter(|_| self.role != Role::Spare);
        peers.filter_map(|it| Some((it.identity, self.hint(&it.identity)?)))
    }

    /// Where to ask `member` for blocks, if that is not its location.
    pub fn recalled_address(&self, member: &PublicKey) -> Option<SocketAddr> {
        let address = self.recalled.get(member)?.at.address;
        (self.location(member)?.address != address).then_some(address)
    }

    fn recalled_elsewhere(&self) -> impl Iterator<Item = (PublicKey, SocketAddr)> {
        self.recalled.keys().filter_map(|key| Some((*key, self.recalled_address(key)?)))
    }

    /// From now on `member` is asked at its location.
    pub fn forget_recalled(&mut self, member: &PublicKey) {
        self.is_changed |= self.recalled.remove(member).is_some();
    }
}

impl Directory {
    /// The node has caught up, or the operator has said that silent members hold nothing newer.
    pub fn end_recall(&self) {
        self.state().may_end_recall = true;
    }

    /// [`Membership::peers_takeovers`](super::Membership::peers_takeovers) for the next run.
    pub fn peers_takeovers(&self) -> Vec<LaterTakeover> {
        let state = self.state();
        let mut latest = BTreeMap::from_iter(state.recalled.iter().map(|(key, it)| (*key, it.at)));
        for (key, at) in state.moves.iter().filter(|it| it.1.takeover > 0) {
            if latest.get(key).is_none_or(|it| it.takeover <= at.takeover) {
                latest.insert(*key, *at);
            }
        }
        latest.retain(|key, at| at.takeover > 0 && *key != state.member);
        let stored = |(identity, at): (_, Location)| LaterTakeover {
            identity,
            number: at.takeover,
            address: Some(at.address),
        };
        latest.into_iter().map(stored).collect()
    }

    /// The address of a node that took a member's key over and is silent, while an earlier one answers.
    pub fn awaited_takeover(&self) -> Option<SocketAddr> {
        let state = self.state();
        state.recalled_elsewhere().find(|(key, _)| state.recalled[key].has_stand_in).map(|it| it.1)
    }
}

impl Greeter {
    /// Tries each member where an earlier run knew it. In a large cluster, reports take minutes to do that.
    pub(super) async fn recall_moves(&self) {
        let mut due = BTreeSet::from_iter(self.directory.state().hints());
        loop {
            due.extend(self.directory.state().recalled_elsewhere());
            for some in Vec::from_iter(take(&mut due)).chunks(MOST_AT_ONCE) {
                join_all(some.iter().map(|&(member, at)| self.recall(member, at))).await;
            }
            // Only now, or a member that has answered would be asked at its old address until it is followed.
            let is_done = self.directory.update(|state| {
                if state.may_end_recall {
                    state.is_changed |= !take(&mut state.recalled).is_empty();
                }
                state.recalled.is_empty()
            });
            if is_done {
                return;
            }
            sleep(ROUND).await;
        }
    }

    /// The last address goes first, since the node there may outrank one with the same takeover.
    async fn recall(&self, member: PublicKey, last: SocketAddr) -> Option<()> {
        self.follow_report(member, last).await;
        let location = {
            let state = self.directory.state();
            state.recalled_address(&member).and(state.location(&member))?
        };
        let takeover =
            self.answers(member, location.address, GreetingRole::Call).await?.role.takeover();
        self.directory.update(|state| {
            let recalled = state.recalled.get_mut(&member)?;
            recalled.has_stand_in = takeover < recalled.at.takeover;
            (!recalled.has_stand_in).then(|| state.forget_recalled(&member))
        })
    }
}
