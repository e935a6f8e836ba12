//! Tells every peer where this node is, when some may look for the member elsewhere.
//!
//! A note does that. Only peers that answer none are greeted.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, Shared};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keelway_signature::PublicKey;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::greeter::{Greeter, GreetingRole};
use super::pacing::{GreetingWindow, MOST_AT_ONCE};
use super::record::{Contact, Record};

/// Doubles each time, or a lying peer could have this node call everyone again and again.
const FIRST_GAP: Duration = Duration::from_secs(2);

/// The last time that this node told everyone.
pub(super) struct Announcement {
    /// The node's key and takeover at the time.
    claim: (PublicKey, u64),
    at: Instant,
    gap: Duration,
    task: JoinHandle<()>,
    /// The peers that have called since it began. They know where this node is.
    callers: HashSet<PublicKey>,
}

/// The last time that this node sent every member a note.
pub(super) struct NoteRound {
    /// Its takeover and contact at the time.
    claim: (u64, Contact),
    at: Instant,
    silent: Silent,
}

type Silent = Shared<BoxFuture<'static, Arc<HashSet<(PublicKey, SocketAddr)>>>>;

impl Greeter {
    pub(super) fn note_call_of(&self, peer: PublicKey) {
        if let Some(it) = self.announced.lock().as_mut().filter(|it| !it.task.is_finished()) {
            it.callers.insert(peer);
        }
    }

    /// Announces the node's takeover, unless it has done so in this run.
    pub(super) fn announce_once(self: &Arc<Self>) {
        let claim = self.claim();
        if self.announced.lock().as_ref().is_none_or(|last| last.claim != claim) {
            self.announce();
        }
    }

    fn claim(&self) -> (PublicKey, u64) {
        let state = self.directory.state();
        (state.identity(), state.rank().takeover)
    }

    /// Tells every peer in the background, unless it is doing so or just did.
    pub(super) fn announce(self: &Arc<Self>) {
        let (now, claim) = (Instant::now(), self.claim());
        let mut announced = self.announced.lock();
        let gap = match announced.as_ref().filter(|last| last.claim == claim) {
            Some(last) if now < last.at + last.gap || !last.task.is_finished() => return,
            Some(last) => last.gap * 2,
            None => FIRST_GAP,
        };
        let task = tokio::spawn(self.clone().tell_all());
        let new = Announcement { claim, at: now, gap, task, callers: HashSet::new() };
        announced.replace(new).inspect(|earlier| earlier.task.abort());
    }

    /// The other members and where to reach them, the largest stakes first.
    pub(super) fn peers_by_stake(&self) -> Vec<(PublicKey, SocketAddr)> {
        let (slot, state) = ((self.tip)(), self.directory.state());
        let mut peers: Vec<_> = state.membership.list.peers().iter().collect();
        peers.sort_by_key(|peer| Reverse(peer.stake_at(slot)));
        let others = peers.iter().map(|peer| peer.identity).filter(|key| *key != state.member);
        others.filter_map(|key| Some((key, state.reach(&key)?))).collect()
    }

    async fn tell_all(self: Arc<Self>) {
        let (peers, own) = (self.peers_by_stake(), self.directory.own_record());
        let at_once = {
            let state = self.directory.state();
            // The node that had this identity comes first. It takes no note under its own key.
            let former = state.reach(&state.member).map(|at| (state.member, at));
            Vec::from_iter(
                former.into_iter().chain(peers.iter().copied().filter(|_| own.is_none())),
            )
        };
        let greeted: HashSet<_> = at_once.iter().copied().collect();
        let by_note = async {
            let Some(own) = own else { return };
            let silent = self.note_all(&own).await;
            let is_left = |it: &(_, _)| silent.contains(it) && !greeted.contains(it);
            self.greet_all(peers.into_iter().filter(is_left).collect()).await;
        };
        tokio::join!(by_note, self.greet_all(at_once));
    }

    /// Sends the node's record to every member, and gives those that do not answer. A move makes the node
    /// do that at its start and again once it has votes, but in a large cluster the first time serves for both.
    pub(super) fn note_all(self: &Arc<Self>, own: &Record) -> Silent {
        let (peers, claim) = (self.peers_by_stake(), (own.rank.takeover, own.contact.clone()));
        self.directory.state().tenure.has_told_all = true;
        let last = &mut self.visits.lock().last_round;
        let serves = |it: &&NoteRound| it.claim == claim && it.at.elapsed() < FIRST_GAP;
        if let Some(last) = last.as_ref().filter(serves).filter(|_| peers.len() > MOST_AT_ONCE) {
            return last.silent.clone();
        }
        let this = self.clone();
        let task = tokio::spawn(async move { this.visit_all(peers).await });
        let silent = task.map(|it| Arc::new(it.into_iter().flatten().collect())).boxed().shared();
        last.insert(NoteRound { claim, at: Instant::now(), silent }).silent.clone()
    }

    async fn greet_all(&self, peers: Vec<(PublicKey, SocketAddr)>) {
        // A peer that has answered no note is dead or swamped.
        let is_wary = self.directory.state().is_large();
        let mut window = if is_wary { GreetingWindow::SLOW_START } else { <_>::default() };
        let mut running = FuturesUnordered::new();
        for (peer, address) in peers {
            while running.len() >= window.size() {
                window.note(running.next().await.flatten());
            }
            if !self.announced.lock().as_ref().is_some_and(|it| it.callers.contains(&peer)) {
                running.push(self.greet_anywhere(peer, address));
            }
        }
        running.count().await;
    }

    /// Returns how long the greeting took. A node that was a spare may only have heard where the peer is.
    async fn greet_anywhere(&self, peer: PublicKey, address: SocketAddr) -> Option<Duration> {
        let greet = async |address| {
            let began = Instant::now();
            self.greet(peer, address, GreetingRole::Call).await.ok().map(|_| began.elapsed())
        };
        let elsewhere = async {
            let hint = self.directory.state().hint(&peer)?;
            tokio::join!(greet(hint), self.follow_report(peer, hint)).0
        };
        let (here, elsewhere) = tokio::join!(greet(address), elsewhere);
        here.or(elsewhere)
    }
}
