//! Greets every peer, when some may look for the member elsewhere.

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

/// The last time that this node greeted everyone.
pub(super) struct Announcement {
    /// The node's key and takeover at the time.
    claim: (PublicKey, u64),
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

    /// Greets every peer in the background, the largest stakes first, unless it is doing so or just did.
    pub(super) fn announce(self: &Arc<Self>) {
        let (slot, now, claim) = ((self.tip)(), Instant::now(), self.claim());
        let (state, mut announced) = (self.directory.state(), self.announced.lock());
        let gap = match announced.as_ref().filter(|last| last.claim == claim) {
            Some(last) if now < last.at + last.gap || !last.task.is_finished() => return,
            Some(last) => last.gap * 2,
            None => FIRST_GAP,
        };
        let mut peers: Vec<_> = state.membership.list.peers().iter().collect();
        // The node that had this identity comes first.
        peers.sort_by_key(|peer| Reverse((peer.identity == state.member, peer.stake_at(slot))));
        let at = |key| Some((key, state.location(&key)?.address));
        let peers = peers.iter().filter_map(|peer| at(peer.identity)).collect();
        let task = tokio::spawn(self.clone().greet_all(peers));
        let new = Announcement { claim, at: now, gap, task, callers: HashSet::new() };
        announced.replace(new).inspect(|earlier| earlier.task.abort());
    }

    async fn greet_all(self: Arc<Self>, peers: Vec<(PublicKey, SocketAddr)>) {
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
