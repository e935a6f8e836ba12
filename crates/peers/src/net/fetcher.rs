//! Runs a [`Fetch`] against real connections, and asks peers which blocks they have.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keelway_fragment::PARITY_BYTES;
use keelway_pool::Queue;
use keelway_signature::PublicKey;
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;
use tokio::time::{sleep_until, timeout};

use super::{Host, Service};
use crate::checked::Page;
use crate::draft::Draft;
use crate::fetch::{Ask, Fetch, Gain, Outcome};
use crate::history::{Listing, Scope};
use crate::message::{Answer, Request};
use crate::repair::Leaders;

/// No fetch that a caller waits for takes longer, however slowly a sole holder trickles.
const TOTAL_TIME: Duration = Duration::from_secs(300);
/// An answer's last set may reach this far beyond the indices asked for.
const OVERSHOOT: u32 = keelway_fragment::MAX_SHARDS as u32 - 1;
/// The answers of one fetch may together be this many indices longer than that.
const EXCESS_INDICES: usize = 384;
/// Twice what a full page takes.
const LARGEST_LISTING_BYTES: usize = 32 << 10;

impl<H: Host> Service<H> {
    /// Adds to `draft` what the peers in `scope` have, until it wants no more or none gives any.
    /// Returns the [stalled peers](Fetch::stalled_peers).
    pub async fn fetch(self: Arc<Self>, draft: Arc<Draft>, scope: Scope) -> Vec<PublicKey> {
        let _turn = self.fetches.acquire().await;
        let fetch = match scope {
            Scope::Everyone => {
                let leader = self.parts.host.chain().leader(draft.slot());
                Fetch::new(self.peers_to_ask(leader), false, self.now())
            }
            Scope::Holders(mut holders) => {
                holders.shuffle(&mut rand::rng());
                Fetch::new(holders, true, self.now())
            }
        };
        timeout(TOTAL_TIME, self.run_fetch(fetch, &draft)).await.unwrap_or_default()
    }

    pub(super) async fn run_fetch(&self, mut fetch: Fetch, draft: &Arc<Draft>) -> Vec<PublicKey> {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof};
        let excess = Semaphore::new(EXCESS_INDICES);
        let outcome_of =
            async |ask: Ask| match self.ask(ask, draft, &excess).await.map_err(|it| it.kind()) {
                Ok(gain) => (ask.peer, Outcome::Gain(gain)),
                Err(TimedOut | UnexpectedEof | ConnectionReset | BrokenPipe) => {
                    (ask.peer, Outcome::Interrupted)
                }
                Err(_) => (ask.peer, Outcome::Refused),
            };
        let (mut asks, mut open) = (Vec::new(), FuturesUnordered::new());
        while let Some(due) = fetch.step(draft.wanted(), self.now(), &mut asks) {
            open.extend(asks.drain(..).map(&outcome_of));
            tokio::select! {
                Some((peer, outcome)) = open.next() => fetch.on_outcome(peer, outcome, self.now()),
                () = sleep_until(self.started + due) => {}
            }
        }
        fetch.stalled_peers()
    }

    async fn ask(&self, ask: Ask, draft: &Arc<Draft>, excess: &Semaphore) -> io::Result<Gain> {
        let (Ask { peer, root, indices }, slot) = (ask, draft.slot());
        let room_for = |bytes: usize| {
            // Even a set of one index is shorter, as an image, than a parity fragment.
            let needed = bytes.div_ceil(PARITY_BYTES) as u32;
            excess.try_acquire_many(needed.saturating_sub(indices + OVERSHOOT)).ok()
        };
        let request = Request::Chain { slot, root, indices };
        let (answer, _room) = self.call(peer, request, room_for).await?;
        let Answer::Chain(images) = answer else {
            return Err(io::ErrorKind::NotFound.into());
        };
        let draft = draft.clone();
        Ok(keelway_pool::run(Queue::Host, move || draft.add_images(images, root)).await)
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
