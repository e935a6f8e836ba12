//! Runs transfers over real connections, and asks peers which blocks they have.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::OptionFuture;
use keelway_fragment::{MAX_SHARDS, PARITY_BYTES, Root};
use keelway_pool::Queue;
use keelway_reassembly::{CheckedProof, ConflictKind, FarLink};
use keelway_signature::PublicKey;
use keelway_transfer::links::{Query, Room, Stalled, is_hang_up};
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;

use super::{Host, Service};
use crate::Leaders;
use crate::rivals::LARGEST_ANSWER_BYTES;
use keelway_peers::checked::{CheckedReply, Page};
use keelway_peers::{Answer, Call, Reply, Request};
use keelway_transfer::draft::Draft;
use keelway_transfer::history::Listing;
use keelway_transfer::{Ask, FIRST_PATIENCE, Outcome, Plan, Report, Route, Scope};

/// An answer's last set may reach this far beyond the indices asked for.
const OVERSHOOT: usize = MAX_SHARDS as usize - 1;
/// The answers of one transfer may together be this many indices longer than that.
const EXCESS_INDICES: usize = 384;
/// Twice what a full page takes.
const LARGEST_LISTING_BYTES: usize = 32 << 10;
const LARGEST_FAR_LINKS_BYTES: usize = 64 + FarLink::MOST * size_of::<FarLink>();

/// Even a set of one index is shorter, as an image, than a parity fragment.
fn image_bytes(indices: usize) -> usize {
    indices * PARITY_BYTES
}

struct NetRoute<'a, H> {
    service: &'a Service<H>,
    draft: &'a Arc<Draft>,
    excess: Arc<Semaphore>,
}

impl<H: Host> Route for NetRoute<'_, H> {
    fn now(&self) -> Duration {
        self.service.now()
    }

    async fn sleep_until(&self, time: Duration) {
        tokio::time::sleep_until(self.service.started + time).await;
    }

    fn wanted(&self) -> Option<Root> {
        self.draft.wanted()
    }

    async fn ask(&self, Ask { peer, root, indices, patience }: Ask) -> Outcome {
        let query = Query {
            request: Request::Chain { slot: self.draft.slot(), root, indices },
            patience,
            most_bytes: image_bytes(indices as usize + OVERSHOOT),
            excess: Some(self.excess.clone()),
        };
        match self.service.links.call(peer, query).await {
            Ok((Answer::Chain(images), _room)) => {
                let draft = self.draft.clone();
                let add = move || draft.add_images(images, root);
                Outcome::Gain(keelway_pool::run(Queue::Host, add).await)
            }
            Ok(_) => Outcome::Refused,
            Err(error) if error.get_ref().is_some_and(|it| it.is::<Stalled>()) => Outcome::Stalled,
            Err(error) if error.kind() == io::ErrorKind::TimedOut || is_hang_up(&error) => {
                Outcome::Interrupted
            }
            Err(_) => Outcome::Refused,
        }
    }
}

impl<H: Host> Service<H> {
    /// Adds to `draft` what peers have, until it wants no more or none gives any.
    pub async fn fetch(self: Arc<Self>, draft: Arc<Draft>, plan: Plan) -> Report {
        let is_search = plan.scope == Scope::Everyone;
        let _turn = OptionFuture::from(is_search.then(|| self.searches.acquire())).await;
        let everyone = || self.peers_to_ask(self.parts.host.chain().leader(draft.slot()));
        let route = NetRoute {
            service: &self,
            draft: &draft,
            excess: Arc::new(Semaphore::new(image_bytes(EXCESS_INDICES))),
        };
        self.transfers.run(&route, plan, everyone).await
    }

    /// Makes a call for the images of so many data indices, and checks them away from live work.
    pub(super) async fn fetch_images(
        &self,
        peer: PublicKey,
        Call { id, request }: Call,
        indices: usize,
    ) -> io::Result<(CheckedReply, Room)> {
        let (patience, most_bytes) = (FIRST_PATIENCE, image_bytes(indices + 2 * OVERSHOOT));
        let query = Query { request: request.clone(), patience, most_bytes, excess: None };
        let (answer, room) = self.links.call(peer, query).await?;
        let chain = self.parts.host.chain();
        let check = move || (Reply { id, answer }.check(&request, &chain), room);
        Ok(keelway_pool::run(Queue::Host, check).await)
    }

    /// The links that the peer claims to parents from `first_slot` on. None if it does not say.
    pub async fn far_links(self: Arc<Self>, peer: PublicKey, first_slot: u64) -> Vec<FarLink> {
        let request = Request::FarLinks { first_slot };
        match self.links.call_briefly(peer, request, LARGEST_FAR_LINKS_BYTES).await {
            Some(Answer::FarLinks(links)) => links,
            _ => Vec::new(),
        }
    }

    /// The peer's proof of this kind of conflict, if it gives one.
    pub async fn fetch_proof(
        self: Arc<Self>,
        peer: PublicKey,
        (slot, kind): (u64, ConflictKind),
    ) -> Option<CheckedProof> {
        let request = Request::Proofs { slot, kinds: 1 << kind as u8 };
        let answer = self.links.call_briefly(peer, request, LARGEST_ANSWER_BYTES).await?;
        let (Answer::Proofs(proofs), chain) = (answer, self.parts.host.chain()) else {
            return None;
        };
        let check = move || chain.check_proof(slot, proofs.first()?).filter(|it| it.kind() == kind);
        keelway_pool::run(Queue::Host, check).await
    }

    /// The first blocks that a peer says that it holds of these slots. `None` if it does not say.
    pub async fn list_blocks(
        self: Arc<Self>,
        peer: PublicKey,
        slots: Range<u64>,
    ) -> Option<Listing> {
        let request = Request::Blocks { slots: vec![slots.clone()] };
        let answer = self.links.call_briefly(peer, request, LARGEST_LISTING_BYTES).await?;
        Page::check(&[slots], answer).map(Listing::from)
    }

    /// Every other peer: partners, then the `preferred` one, then the rest in random order.
    pub fn peers_to_ask(&self, preferred: Option<PublicKey>) -> Vec<PublicKey> {
        let mut peers: Vec<_> = self.list().peers().iter().map(|peer| peer.identity).collect();
        peers.retain(|peer| *peer != self.parts.directory.repair_name());
        peers.shuffle(&mut rand::rng());
        let partners = self.partners.lock();
        peers.sort_by_key(|peer| (!partners.contains(peer), Some(*peer) != preferred));
        peers
    }
}
