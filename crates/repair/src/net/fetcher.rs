//! Runs transfers over real connections, and asks peers which blocks they have.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::OptionFuture;
use keelway_fragment::{MAX_SHARDS, PARITY_BYTES, Root};
use keelway_pool::Queue;
use keelway_signature::PublicKey;
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;

use super::links::Stalled;
use super::{Host, Service};
use crate::Leaders;
use keelway_peers::checked::Page;
use keelway_peers::{Answer, Request};
use keelway_transfer::draft::Draft;
use keelway_transfer::history::Listing;
use keelway_transfer::{Ask, Outcome, Plan, Report, Route, Scope};

/// An answer's last set may reach this far beyond the indices asked for.
const OVERSHOOT: usize = MAX_SHARDS as usize - 1;
/// The answers of one transfer may together be this many indices longer than that.
const EXCESS_INDICES: usize = 384;
/// Twice what a full page takes.
const LARGEST_LISTING_BYTES: usize = 32 << 10;

struct NetRoute<'a, H> {
    service: &'a Service<H>,
    draft: &'a Arc<Draft>,
    excess: Semaphore,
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
        use io::ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof};
        // Even a set of one index is shorter, as an image, than a parity fragment.
        let room_for = |bytes: usize| {
            let excess = bytes.div_ceil(PARITY_BYTES).saturating_sub(indices as usize + OVERSHOOT);
            self.excess.try_acquire_many(excess as u32).ok()
        };
        let request = Request::Chain { slot: self.draft.slot(), root, indices };
        match self.service.call_patiently(peer, request, patience, room_for).await {
            Ok((Answer::Chain(images), _room)) => {
                let draft = self.draft.clone();
                let add = move || draft.add_images(images, root);
                Outcome::Gain(keelway_pool::run(Queue::Host, add).await)
            }
            Ok(_) => Outcome::Refused,
            Err(error) if error.get_ref().is_some_and(|it| it.is::<Stalled>()) => Outcome::Stalled,
            Err(error) => match error.kind() {
                TimedOut | UnexpectedEof | ConnectionReset | BrokenPipe => Outcome::Interrupted,
                _ => Outcome::Refused,
            },
        }
    }
}

impl<H: Host> Service<H> {
    /// Adds to `draft` what peers have, until it wants no more or none gives any.
    pub async fn fetch(self: Arc<Self>, draft: Arc<Draft>, plan: Plan) -> Report {
        let is_search = plan.scope == Scope::Everyone;
        let _turn = OptionFuture::from(is_search.then(|| self.searches.acquire())).await;
        let everyone = || self.peers_to_ask(self.parts.host.chain().leader(draft.slot()));
        let route =
            NetRoute { service: &self, draft: &draft, excess: Semaphore::new(EXCESS_INDICES) };
        self.transfers.run(&route, plan, everyone).await
    }

    /// The first blocks that a peer says that it holds of these slots. `None` if it does not say.
    pub async fn list_blocks(
        self: Arc<Self>,
        peer: PublicKey,
        slots: Range<u64>,
    ) -> Option<Listing> {
        let room_for = |bytes| (bytes <= LARGEST_LISTING_BYTES).then_some(());
        let request = Request::Blocks { slots: vec![slots.clone()] };
        let (answer, ()) = self.call(peer, request, room_for).await.ok()?;
        Page::check(&[slots], answer).map(Listing::from)
    }

    /// Every other peer: partners, then the `preferred` one, then the rest in random order.
    pub fn peers_to_ask(&self, preferred: Option<PublicKey>) -> Vec<PublicKey> {
        let mut peers: Vec<_> = self.list().peers().iter().map(|peer| peer.identity).collect();
        peers.retain(|peer| *peer != self.parts.directory.identity());
        peers.shuffle(&mut rand::rng());
        let partners = self.partners.lock();
        peers.sort_by_key(|peer| (!partners.contains(peer), Some(*peer) != preferred));
        peers
    }
}
