//! Lets a node get its observers and spares the sets that its own log lacks.
//!
//! After an equivocation the chain may build on a version that this node has not logged, and those can call
//! nobody else. So the node asks a few of its own peers. The asker checks that like any answer.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use keelway_fragment::Root;
use keelway_peers::{Answer, Request};
use keelway_pool::Queue;
use keelway_signature::PublicKey;
use keelway_transfer::fetch::proven_sets;
use keelway_transfer::links::{Links, Query};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::fetcher::{OVERSHOOT, image_bytes};
use super::{Host, Service};
use crate::Leaders;

/// Under an asker's least patience. It also ends a lookup that has gone round a loop of observers.
const LOOKUP_TIME: Duration = Duration::from_secs(3);
/// How long the peer that gave the block's last sets is asked alone.
const GIVER_TIME: Duration = Duration::from_secs(1);
/// An outcome stands this long, so that made-up roots cost few calls and nothing circles.
const KEPT_FOR: Duration = Duration::from_secs(1);
const MOST_LOOKUPS: usize = 8;
const MOST_PER_ASKER: usize = 2;
const MOST_INDICES: u32 = 128;
/// The partners, the leader, and others that are drawn anew each time.
const MOST_PEERS: usize = 16;
/// All the upstreams that an observer may have.
const PEERS_AT_ONCE: usize = 8;

/// By slot and root. Askers that want the same sets share one.
#[derive(Default)]
pub(super) struct Lookups(Mutex<HashMap<(u64, Root), Lookup>>);

struct Lookup {
    asker: PublicKey,
    outcome: Arc<OnceCell<Outcome>>,
}

struct Outcome {
    ended_at: Duration,
    found: Option<Found>,
}

struct Found {
    giver: PublicKey,
    images: Vec<Bytes>,
    /// How many data indices each image covers.
    indices: Vec<u32>,
}

impl Lookup {
    fn giver(&self) -> Option<PublicKey> {
        Some(self.outcome.get()?.found.as_ref()?.giver)
    }
}

impl Lookups {
    fn giver_of(&self, slot: u64) -> Option<PublicKey> {
        self.0.lock().iter().filter(|(key, _)| key.0 == slot).find_map(|(_, it)| it.giver())
    }

    /// `None` if there is no room for one more.
    fn join(
        &self,
        asker: PublicKey,
        key: (u64, Root),
        now: Duration,
    ) -> Option<Arc<OnceCell<Outcome>>> {
        let mut all = self.0.lock();
        all.retain(|_, it| it.outcome.get().is_none_or(|it| now < it.ended_at + KEPT_FOR));
        if !all.contains_key(&key) {
            if all.len() == MOST_LOOKUPS {
                all.retain(|_, it| it.giver().is_none());
            }
            let fruitless = all.values().filter(|it| it.asker == asker && it.giver().is_none());
            if all.len() == MOST_LOOKUPS || fruitless.count() == MOST_PER_ASKER {
                return None;
            }
        }
        Some(all.entry(key).or_insert(Lookup { asker, outcome: Arc::default() }).outcome.clone())
    }
}

impl<H: Host> Service<H> {
    /// The connections on which to ask for sets that the peer may lack. An upstream or a primary then
    /// looks them up, and since a connection answers in order, that would hold up every other transfer.
    pub(super) fn links_for_search(&self) -> &Links {
        if self.parts.directory.is_downstream() { &self.lookup_links } else { &self.links }
    }

    /// Answers a [`Request::Chain`] for which the log has nothing.
    pub(super) async fn look_up(
        &self,
        asker: PublicKey,
        (slot, root): (u64, Root),
        indices: u32,
    ) -> Answer {
        let (leader, giver) = (self.parts.host.chain().leader(slot), self.lookups.giver_of(slot));
        let mut peers = [self.relatives(), self.peers_to_ask(leader)].concat();
        peers.truncate(MOST_PEERS);
        let Some(leader) = leader.filter(|_| peers.iter().any(|it| *it != asker)) else {
            return Answer::Chain(Vec::new());
        };
        let Some(outcome) = self.lookups.join(asker, (slot, root), self.now()) else {
            return Answer::CatchingUp;
        };
        let ask = |peer| self.ask_for_sets(peer, (slot, root), leader);
        let search = async {
            if let Some(giver) = giver
                && let Ok(Some(found)) = timeout(GIVER_TIME, ask(giver)).await
            {
                return Some(found);
            }
            let mut answers = stream::iter(peers).map(ask).buffer_unordered(PEERS_AT_ONCE);
            loop {
                if let Some(found) = answers.next().await? {
                    return Some(found);
                }
            }
        };
        let run = || async {
            let found = timeout(LOOKUP_TIME, search).await.ok().flatten();
            Outcome { ended_at: self.now(), found }
        };
        let found = outcome.get_or_init(run).await.found.iter();
        let mut covered = 0;
        let wanted =
            found.flat_map(|it| it.images.iter().zip(&it.indices)).map_while(|(image, more)| {
                covered += more;
                (covered - more < indices).then(|| image.clone())
            });
        Answer::Chain(wanted.collect())
    }

    /// The sets are checked here too, or one quick liar could hide every honest answer.
    async fn ask_for_sets(
        &self,
        giver: PublicKey,
        (slot, root): (u64, Root),
        leader: PublicKey,
    ) -> Option<Found> {
        let query = Query {
            request: Request::Chain { slot, root, indices: MOST_INDICES },
            patience: LOOKUP_TIME,
            most_bytes: image_bytes(MOST_INDICES as usize + OVERSHOOT),
            excess: None,
        };
        let (answer, _room) = self.links_for_search().call(giver, query).await.ok()?;
        let Answer::Chain(images) = answer else { return None };
        let check = move || {
            let sets = proven_sets(images.clone(), root, leader);
            let indices = Vec::from_iter(sets.map(|set| set.end() - set.key().index));
            let is_good = !images.is_empty() && indices.len() == images.len();
            is_good.then_some(Found { giver, images, indices })
        };
        keelway_pool::run(Queue::Peers, check).await
    }
}
