//! Settles this node's own role: it is the member while its peers look for the member here.
//!
//! A member asks one peer every few seconds. A node that is joining, or whose peer looks elsewhere,
//! asks several, because one may lie. A node becomes a spare once it meets a later takeover, or
//! finds that its peers follow another node. Only `set-identity` or a restart ends that role.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use keelway_signature::PublicKey;
use rand::seq::IndexedRandom;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep};

use super::directory::{Location, Role};
use super::greeter::{Greeter, Speech};
use super::pacing::GreetingWindow;

/// Between a member's greetings, and between those of any other node.
const MEMBER_ROUND: Duration = Duration::from_secs(3);
const SHORT_ROUND: Duration = Duration::from_millis(500);
const LOOK_BACK_ROUND: Duration = Duration::from_secs(2);
/// Liars with a third of the stake make up all of these once in 6,500 draws.
const VOTERS: usize = 8;
/// A spare that has lost its member asks this many peers where it is.
const GUIDES: usize = 3;
/// A peer takes up to 0.6 s to check this node's claim, so it is asked again a few times.
const ASKS: usize = 8;
const ASK_GAP: Duration = Duration::from_millis(150);
/// Doubles each time, or a lying peer could have this node call everyone again and again.
const FIRST_ANNOUNCEMENT_GAP: Duration = Duration::from_secs(2);

/// Where one peer looks for the member with this node's key.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Vote {
    /// At this node, and perhaps only since this node's greeting. The address is `None` unless this
    /// node could confirm that it is its own: a peer's report alone moves no member, not even this one.
    Here { address: Option<SocketAddr>, is_new: bool },
    /// At another node, which answers with that key.
    Rival,
    /// At an address that this node can't reach.
    Elsewhere { is_later_takeover: bool },
}

/// The last time that this node greeted everyone.
pub(super) struct Announcement {
    role: Role,
    at: Instant,
    gap: Duration,
    task: JoinHandle<()>,
    /// The peers that have called since it began. They know where this node is.
    callers: HashSet<PublicKey>,
}

impl Announcement {
    pub fn note_call_of(&mut self, peer: PublicKey) {
        if !self.task.is_finished() {
            self.callers.insert(peer);
        }
    }
}

impl Greeter {
    /// Greets for as long as it is polled.
    pub async fn run(self: &Arc<Self>) {
        let rounds = async {
            loop {
                tokio::select! {
                    () = self.round() => {}
                    () = self.directory.role_changed.notified() => {}
                }
            }
        };
        // The node that was the member before may not know of the takeover, and may reach no peer.
        let look_back = async {
            loop {
                let (me, left) = self.directory.update(|state| {
                    state.end_lapsed_leases();
                    (state.identity(), state.addresses_left())
                });
                join_all(left.into_iter().map(|at| self.greet(me, at, Speech::Call))).await;
                sleep(LOOK_BACK_ROUND).await;
            }
        };
        tokio::join!(rounds, look_back);
    }

    async fn round(self: &Arc<Self>) {
        if let Some((member, address)) = self.directory.following() {
            if self.answers(member, address, Speech::Call).await.is_none() {
                let ask = async |peer| {
                    let at = self.directory.state().location(&peer)?;
                    let reply = self.greet(peer, at.address, Speech::Call).await.ok()?;
                    Some(self.follow_report(member, reply.knows_you_at?).await)
                };
                join_all(self.random_peers(GUIDES).into_iter().map(ask)).await;
            }
            return sleep(SHORT_ROUND).await;
        }
        let role = self.directory.state().shown_role();
        if role.takeover() > 0
            && self.announced.lock().as_ref().is_none_or(|last| last.role != role)
        {
            self.announce();
        }
        if role == Role::Joining || !self.hold_vote(1).await {
            self.hold_vote(VOTERS).await;
        }
        let is_settled =
            matches!(role, Role::Member { .. }) && self.directory.state().shown_role() == role;
        sleep(if is_settled { MEMBER_ROUND } else { SHORT_ROUND }).await;
    }

    /// One peer is drawn evenly, so that each is met in time. Several are drawn by stake, so that
    /// many keys with little stake can't outvote the rest.
    fn random_peers(&self, count: usize) -> Vec<PublicKey> {
        let slot = (self.tip)();
        let state = self.directory.state();
        let peers = state.membership.list.peers().iter();
        let peers: Vec<_> = peers.filter(|peer| peer.identity != state.member).collect();
        let stake = |peer: &&crate::Peer| peer.stake_at(slot).filter(|_| count > 1).unwrap_or(0);
        let drawn =
            peers.choose_multiple_weighted(&mut rand::rng(), count, |it| stake(it) as f64 + 1.0);
        drawn.into_iter().flatten().map(|peer| peer.identity).collect()
    }

    /// Asks `count` peers and acts on their votes. Returns false if one peer was too few to tell.
    async fn hold_vote(self: &Arc<Self>, count: usize) -> bool {
        let role = self.directory.state().role;
        let mut voters: JoinSet<_> =
            self.random_peers(count).into_iter().map(|peer| self.clone().vote_of(peer)).collect();
        let (asked, mut here, mut against) = (voters.len(), Vec::new(), Vec::new());
        while here.len() * 2 <= asked
            && let Some(vote) = voters.join_next().await
        {
            match vote.ok().flatten() {
                Some(Vote::Here { address, is_new }) => here.push((address, is_new)),
                vote => against.extend(vote),
            }
        }
        voters.detach_all();
        if here.is_empty() && (against.is_empty() || count == 1) {
            return against.is_empty();
        }
        let is_member = self.directory.update(|state| {
            let was_member = matches!(state.shown_role(), Role::Member { .. });
            let is_member = here.len() > if was_member { 0 } else { against.len() };
            let later =
                against.iter().filter(|it| **it == Vote::Elsewhere { is_later_takeover: true });
            let is_outvoted = !was_member && here.is_empty() && later.count() * 2 > asked;
            if state.role != role || role == Role::Spare {
                return false;
            } else if is_member {
                let takeover = state.takeover();
                state.set_role(Role::Member { takeover });
                let known = state.location(&state.identity()).map(|at| at.address);
                if let Some(address) = here.iter().find_map(|(address, _)| *address).or(known) {
                    state.set_location(state.identity(), Location { address, takeover });
                }
            } else if is_outvoted || against.contains(&Vote::Rival) {
                state.step_down();
            }
            state.is_followed = is_member;
            is_member
        });
        if is_member && (!against.is_empty() || here.iter().any(|(_, is_new)| *is_new)) {
            self.announce();
        }
        true
    }

    /// Greets `peer`, which makes it check this node's claim, and follows the moves that it reports.
    async fn vote_of(self: Arc<Self>, peer: PublicKey) -> Option<Vote> {
        let (me, own) = (self.directory.identity(), self.directory.address);
        let (mut probed, mut is_later_takeover) = (None, false);
        for ask in 0..ASKS {
            let at = self.directory.state().location(&peer)?;
            let reply = self.greet(peer, at.address, Speech::Call).await.ok()?;
            let (advertised, takeover, known) = {
                let state = self.directory.state();
                (state.membership.advertised_ip, state.takeover(), state.location(&me))
            };
            is_later_takeover = reply.moves.iter().any(|it| it.0 == me.0 && it.2 > takeover);
            if ask == 0 {
                tokio::spawn(self.clone().follow_moves(reply.moves));
            }
            let address = reply.knows_you_at?;
            let here = |is_confirmed: bool| {
                Some(Vote::Here { address: is_confirmed.then_some(address), is_new: ask > 0 })
            };
            if address == own {
                return here(true);
            }
            // Behind a NAT, only the peer can tell where this node's calls come from.
            let is_source = address == (advertised.unwrap_or(reply.sees_you_at), own.port()).into();
            if is_source && (advertised.is_some() || known.is_some_and(|it| it.address == address))
            {
                return here(true);
            }
            // On a machine with several addresses, the node that answers there may be this one.
            if probed.replace(address).is_none()
                && let Some(it) = self.answers(me, address, Speech::Probe).await
            {
                return match it.instance == self.directory.instance {
                    true => here(it.address(address.ip()) == address),
                    false => Some(Vote::Rival),
                };
            }
            if is_source {
                return here(false);
            }
            sleep(ASK_GAP).await;
        }
        Some(Vote::Elsewhere { is_later_takeover })
    }

    /// Greets every peer in the background, the largest stakes first, unless it is doing so or just did.
    fn announce(self: &Arc<Self>) {
        let (slot, now) = ((self.tip)(), Instant::now());
        let (state, mut announced) = (self.directory.state(), self.announced.lock());
        let gap = match announced.as_ref().filter(|last| last.role == state.role) {
            Some(last) if now < last.at + last.gap || !last.task.is_finished() => return,
            Some(last) => last.gap * 2,
            None => FIRST_ANNOUNCEMENT_GAP,
        };
        let mut peers: Vec<_> = state.membership.list.peers().iter().collect();
        // The node that had this identity comes first.
        peers.sort_by_key(|peer| Reverse((peer.identity == state.member, peer.stake_at(slot))));
        let at = |key| Some((key, state.location(&key)?.address));
        let peers = peers.iter().filter_map(|peer| at(peer.identity)).collect();
        let task = tokio::spawn(self.clone().greet_all(peers));
        let new = Announcement { role: state.role, at: now, gap, task, callers: HashSet::new() };
        announced.replace(new).inspect(|earlier| earlier.task.abort());
    }

    async fn greet_all(self: Arc<Self>, peers: Vec<(PublicKey, SocketAddr)>) {
        let (mut window, mut running) = (GreetingWindow::default(), FuturesUnordered::new());
        for (peer, address) in peers {
            while running.len() >= window.size() {
                window.note(running.next().await.flatten());
            }
            if !self.announced.lock().as_ref().is_some_and(|it| it.callers.contains(&peer)) {
                let (greeting, began) = (self.greet(peer, address, Speech::Call), Instant::now());
                running.push(async move { greeting.await.ok().map(|_| began.elapsed()) });
            }
        }
        running.count().await;
    }
}
