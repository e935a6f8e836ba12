//! A spare that can't reach its member at the recorded address looks for it at its entrypoints.
//!
//! That changes only where this node calls. No location moves, so peers are told nothing of it.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use super::directory::Role;
use super::followers::Holder;
use super::greeter::{Greeter, GreetingRole};
use super::state::State;
use super::tls::Ends;

const ROUND: Duration = Duration::from_secs(2);
/// Longer than a spare needs to follow a move or to find a fallback address.
const LACKS_MEMBER_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct FallbackAddress {
    /// The fallback address ends when the member moves.
    in_place_of: Holder,
    address: SocketAddr,
    /// Where the node there sees this one's calls come from.
    seen_at: IpAddr,
}

impl State {
    fn fallback(&self) -> Option<FallbackAddress> {
        self.fallback.filter(|it| Some(it.in_place_of) == self.followed())
    }

    fn followed(&self) -> Option<Holder> {
        let address = self.named_address(&self.member).filter(|_| self.role == Role::Spare)?;
        Some(Holder { key: self.member, address })
    }

    /// Where this spare calls in place of its member's address.
    pub fn fallback_address(&self) -> Option<SocketAddr> {
        self.fallback().map(|it| it.address)
    }

    /// This node's address for the node at the fallback address, if no NAT lies between them. That one
    /// can't reach the advertised address either.
    pub fn inside_address(&self, ends: Ends) -> Option<SocketAddr> {
        let fallback = self.fallback()?;
        let is_inside = (fallback.address.ip(), fallback.seen_at) == (ends.remote, ends.local);
        is_inside.then_some((ends.local, self.membership.listen?.port()).into())
    }

    /// A spare has called its member.
    pub fn note_members_answer(&mut self, has_answered: bool) {
        self.is_stranger_to_member &= !has_answered;
        let since = &mut self.member_silent_since;
        *since = (!has_answered).then(|| since.unwrap_or_else(Instant::now));
    }

    pub fn lacks_member(&self) -> bool {
        self.role == Role::Spare
            && self.member_silent_since.is_some_and(|it| it.elapsed() >= LACKS_MEMBER_AFTER)
    }

    fn set_fallback(&mut self, fallback: Option<FallbackAddress>) {
        self.is_changed |= std::mem::replace(&mut self.fallback, fallback) != fallback;
    }
}

impl Greeter {
    /// Runs for as long as it is polled.
    pub(super) async fn keep_fallback(&self) {
        loop {
            sleep(ROUND).await;
            let followed = {
                let state = self.directory.state();
                let is_due = state.member_silent_since.is_some() || state.fallback.is_some();
                state.followed().filter(|_| is_due && state.membership.is_open())
            };
            let Some(member) = followed else { continue };
            let is_silent = self.directory.state().member_silent_since.is_some();
            let found = if is_silent { self.find_fallback(member).await } else { None };
            // Afterwards, or a member that has just started would seem to answer only elsewhere.
            if self.answers(member.key, member.address, GreetingRole::Probe).await.is_some() {
                self.directory.update(|state| state.set_fallback(None));
            } else if found.is_some() {
                self.directory.update(|state| state.set_fallback(found));
            }
        }
    }

    async fn find_fallback(&self, member: Holder) -> Option<FallbackAddress> {
        let own = self.directory.address;
        let (places, recorded, own_ip, present) = {
            let state = self.directory.state();
            // A primary that has given way knows its successor as a spare.
            let spares = state.spares().filter_map(|key| state.membership.last_seen.get(key));
            let places = BTreeSet::from_iter(spares.chain(&state.membership.entrypoints).copied());
            let own_ip = Some(own.ip()).filter(|ip| !ip.is_unspecified()).or(state.book.own_ip);
            (places, state.book.address(&member.key), own_ip, state.fallback_address())
        };
        // This node was the member, and has lost the key. The old primary still has peers to ask.
        let was_member = own_ip.is_some_and(|ip| member.address == (ip, own.port()).into());
        let ask = async |address: SocketAddr| {
            let reply = self.greet(member.key, address, GreetingRole::Probe).await.ok()?;
            (reply.instance != self.directory.state().instance).then_some(())?;
            let (named, is_spare) = (reply.address(address.ip()), reply.role == Role::Spare);
            // A member that names the address called is followed there by the usual rule.
            let is_sought =
                named != address && (named == member.address || Some(named) == recorded);
            (if is_spare { was_member } else { is_sought }).then_some((is_spare, address, reply))
        };
        let others = places.into_iter().filter(|at| ![own, member.address].contains(at));
        let answers = join_all(others.map(ask)).await.into_iter().flatten();
        let (_, address, reply) = answers.min_by_key(|it| (it.0, Some(it.1) != present))?;
        self.directory.state().has_member_met_others = reply.knows_cluster();
        Some(FallbackAddress { in_place_of: member, address, seen_at: reply.sees_you_at })
    }
}
