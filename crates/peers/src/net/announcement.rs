//! Tells every peer where this node is, when some may look for the member elsewhere.
//!
//! A note does that. Only peers that answer none, as those of 0.6.0, are greeted.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keelway_signature::PublicKey;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::greeter::{Greeter, Speech};
use super::pacing::GreetingWindow;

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
        let (peers, has_record) = (self.peers_by_stake(), self.directory.own_record().is_some());
        let (by_note, by_greeting) = {
            let mut state = self.directory.state();
            state.tenure.has_told_all = true;
            // The node that had this identity comes first. It takes no note under its own key.
            let former = state.reach(&state.member).map(|at| (state.member, at));
            let reads_notes = |it: &(_, _)| has_record && state.book.records.contains_key(&it.0);
            let (by_note, by_greeting): (Vec<_>, Vec<_>) = peers.into_iter().partition(reads_notes);
            (by_note, former.into_iter().chain(by_greeting).collect::<Vec<_>>())
        };
        // The record of a listed peer may only be lacking. If it answers before its turn, it is skipped.
        let unknown = by_greeting.iter().skip(1).filter(|_| has_record).copied().collect();
        let notes = async { self.greet_all(self.visit_all(by_note).await).await };
        tokio::join!(notes, self.visit_all(unknown), self.greet_all(by_greeting));
    }

    async fn greet_all(&self, peers: Vec<(PublicKey, SocketAddr)>) {
        let (mut window, mut running) = (GreetingWindow::default(), FuturesUnordered::new());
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
            self.greet(peer, address, Speech::Call).await.ok().map(|_| began.elapsed())
        };
        let elsewhere = async {
            let hint = self.directory.state().hint(&peer)?;
            tokio::join!(greet(hint), self.follow_report(peer, hint)).0
        };
        let (here, elsewhere) = tokio::join!(greet(address), elsewhere);
        here.or(elsewhere)
    }
}
