//! Fetches what a block lacks from whichever peers have it, and asks peers which blocks they have.
//!
//! Several peers are tried at once, and each may add the next sets. One that is overtaken stands by
//! and steps in if progress slows, so a slow or lying peer costs little and the block is sent about
//! once. One that gives little must make way for the others, and gets its turn again after them.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keelway_fragment::{PARITY_BYTES, Root};
use keelway_pool::Queue;
use keelway_signature::PublicKey;
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Host, Service};
use crate::counters::Counter;
use crate::draft::Draft;
use crate::fetch::proven_sets;
use crate::history::{Listing, Scope};
use crate::message::{Answer, Call, MAX_REQUEST_INDICES, Request};
use crate::repair::{Leaders, PATIENCE};

const PEERS_AT_ONCE: usize = 8;
/// Each peer that lacks the next set makes room for two, up to this. So 2,500 distant ones take 16 s.
const MOST_PEERS_AT_ONCE: usize = 64;
/// Of the peers that say that they hold a block, one gets this long alone. A small block then comes once.
const HEAD_START: Duration = Duration::from_millis(250);
/// A fetch that adds no set for this long gives up, even if some peers are still untried.
const SEARCH_TIME: Duration = Duration::from_secs(20);
/// No fetch takes longer, however slowly a sole holder trickles.
const TOTAL_TIME: Duration = Duration::from_secs(300);
/// A peer that stands by asks again when fewer than a full request's indices came in this time.
/// No peer is called again sooner.
const STAND_BY: Duration = Duration::from_millis(500);
/// A peer keeps its place only if it gave over a third of what came in this time.
const TURN: Duration = Duration::from_secs(2);
/// What a peer is asked for at first, and again after slow or short answers.
const LEAST_INDICES: u32 = 32;
/// Every peer has room for this many. Beyond it they share one full request, which a liar can hog.
const OWN_INDICES: u32 = 128;
/// An answer's last set may reach this far beyond the indices asked for.
const OVERSHOOT: u32 = keelway_fragment::MAX_SHARDS as u32 - 1;
/// Twice what a full page takes.
const LARGEST_LISTING_BYTES: usize = 32 << 10;

struct Search<'a, H> {
    service: &'a Service<H>,
    draft: &'a Arc<Draft>,
    /// Bounds the answers in memory.
    spare_indices: Semaphore,
}

struct Candidate {
    peer: PublicKey,
    /// The root that it lacked, or else the first of its last visit. It is called only for another.
    /// So a refusal or a bad answer ends its part only if nothing was gained before it.
    tried_for: Option<Root>,
    not_before: Instant,
    /// The size of its next request. A distant peer needs longer than one turn to reach a useful one.
    indices: u32,
}

/// What came of one request.
struct Gain {
    /// The indices of the sets that were what was asked for.
    proven: u32,
    /// Those of them that no other peer gave first.
    added: u32,
    is_quick_and_full: bool,
}

/// Such a failure says nothing of what the peer holds.
fn may_be_the_links_fault(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof};
    matches!(error.kind(), TimedOut | UnexpectedEof | ConnectionReset | BrokenPipe)
}

impl<H: Host> Service<H> {
    /// Adds to `draft` what the peers in `scope` have, until it wants no more or the search is given up.
    pub async fn fetch(self: Arc<Self>, draft: Arc<Draft>, scope: Scope) {
        let _turn = self.fetches.acquire().await;
        let spare_indices = Semaphore::new((MAX_REQUEST_INDICES - OWN_INDICES) as usize);
        let search = Search { service: &self, draft: &draft, spare_indices };
        let _ = timeout(TOTAL_TIME, search.run(scope)).await;
    }

    /// The first blocks that a peer says that it holds of these slots. `None` if it does not say.
    pub async fn list_blocks(
        self: Arc<Self>,
        peer: PublicKey,
        slots: Range<u64>,
    ) -> Option<Listing> {
        let mut lease = self.lease(peer).await.ok()?;
        let call = Call { id: 0, request: Request::Blocks { slots: vec![slots] } };
        let exchange = async {
            let (sender, receiver) = &mut lease.link;
            self.count(Counter::SentBytes, sender.send(&call).await.ok()?);
            receiver.next_size().await.ok().filter(|&bytes| bytes <= LARGEST_LISTING_BYTES)?;
            receiver.receive().await.ok()
        };
        let (reply, bytes) = timeout(PATIENCE, exchange).await.ok()??;
        lease.give_back();
        self.count(Counter::ReceivedBytes, bytes);
        let Answer::Blocks { held, listed_below, .. } = reply.answer else { return None };
        let blocks = held.into_iter().filter_map(|(slot, held)| Some((slot, held.id?)));
        Some(Listing { blocks: blocks.collect(), next: listed_below })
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

impl<H: Host> Search<'_, H> {
    async fn run(&self, scope: Scope) {
        let (peers, mut at_once) = match scope {
            Scope::Everyone => (self.service.peers_to_ask(self.leader()), PEERS_AT_ONCE),
            Scope::Holders(mut holders) => {
                holders.shuffle(&mut rand::rng());
                (holders, 1)
            }
        };
        let (not_before, indices) = (Instant::now(), LEAST_INDICES);
        let candidate = |peer| Candidate { peer, tried_for: None, not_before, indices };
        let mut waiting: VecDeque<_> = peers.into_iter().map(candidate).collect();
        let mut visits = FuturesUnordered::new();
        let (mut progress, mut deadline) = (self.draft.progress(), Instant::now() + SEARCH_TIME);
        while let Some(root) = progress.wanted {
            while visits.len() < at_once
                && let Some(next) = waiting.iter().position(|one| one.tried_for != Some(root))
            {
                visits.extend(waiting.remove(next).map(|candidate| self.visit(candidate)));
            }
            tokio::select! {
                           biased;
                           () = self.draft.moved_on_from(progress) => {
                               (progress, deadline) = (self.draft.progress(), Instant::now() + SEARCH_TIME);
                               at_once = at_once.min(PEERS_AT_ONCE);
                           }
                           () = sleep_until(deadline) => return,
                           () = sleep_until(not_before + HEAD_START), if at_once < PEERS_AT_ONCE => at_once = PEERS_AT_ONCE,
                           visited = visits.next() => match visited {
                               Some(candidate) => {
            at_once += usize::from(candidate.tried_for == Some(root));
            at_once = at_once.min(MOST_PEERS_AT_ONCE);
            waiting.push_back(candidate);
            }
                               None => return,
                           },
                       }
        }
    }

    fn leader(&self) -> Option<PublicKey> {
        self.service.parts.host.chain().leader(self.draft.slot())
    }

    async fn visit(&self, mut candidate: Candidate) -> Candidate {
        if candidate.not_before > Instant::now() {
            sleep_until(candidate.not_before).await;
        }
        candidate.tried_for = self.draft.progress().wanted;
        if let Err(error) = self.draw_from(&mut candidate).await {
            candidate.indices = LEAST_INDICES;
            candidate.tried_for.take_if(|_| may_be_the_links_fault(&error));
        }
        Candidate { not_before: Instant::now() + STAND_BY, ..candidate }
    }

    /// Asks one peer until it has no more, fails or must make way.
    async fn draw_from(&self, candidate: &mut Candidate) -> io::Result<()> {
        let Candidate { peer, tried_for, indices, .. } = candidate;
        loop {
            let (turn_end, found_before) = (Instant::now() + TURN, self.draft.progress().indices);
            let mut given = 0;
            while Instant::now() < turn_end {
                let Some(root) = self.draft.progress().wanted else { return Ok(()) };
                let gain = self.ask(*peer, root, *indices).await?;
                if gain.proven == 0 {
                    *tried_for = Some(root);
                    return Ok(());
                }
                given += gain.added;
                *indices = if gain.is_quick_and_full { *indices * 2 } else { *indices / 2 }
                    .clamp(LEAST_INDICES, MAX_REQUEST_INDICES);
                if gain.added < gain.proven {
                    self.stand_by(turn_end).await;
                }
            }
            if 3 * given <= self.draft.progress().indices - found_before {
                return Ok(());
            }
        }
    }

    /// Asks for `indices` back from `root`, or as many as there is room for.
    async fn ask(&self, peer: PublicKey, root: Root, indices: u32) -> io::Result<Gain> {
        let mut lease = self.service.lease(peer).await?;
        let (sender, receiver) = &mut lease.link;
        let own = indices.min(OWN_INDICES);
        let extra = (indices - own).min(self.spare_indices.available_permits() as u32);
        let _room = self.spare_indices.acquire_many(extra).await;
        let (slot, indices) = (self.draft.slot(), own + extra);
        let asked_at = Instant::now();
        let exchange = async {
            let call = Call { id: 0, request: Request::Chain { slot, root, indices } };
            self.service.count(Counter::SentBytes, sender.send(&call).await?);
            // Even a set of one index is shorter, as an image, than a parity fragment.
            let needed = receiver.next_size().await?.div_ceil(PARITY_BYTES) as u32;
            let excess = needed.saturating_sub(indices + OVERSHOOT);
            let room = self.spare_indices.try_acquire_many(excess).map_err(io::Error::other)?;
            io::Result::Ok((receiver.receive().await?, room))
        };
        let ((reply, bytes), _room_for_excess) = timeout(PATIENCE, exchange).await??;
        lease.give_back();
        self.service.count(Counter::ReceivedBytes, bytes);
        let is_quick = asked_at.elapsed() < PATIENCE / 4;

        let Answer::Chain(images) = reply.answer else {
            return Err(io::ErrorKind::NotFound.into());
        };
        let (draft, leader) = (self.draft.clone(), self.leader());
        let add = move || {
            let sets: Vec<_> = proven_sets(images, root, leader).collect();
            let proven = sets.iter().map(|set| u32::from(set.coding().shape.k)).sum();
            let added = if sets.is_empty() { 0 } else { draft.add(&sets) };
            Gain { proven, added, is_quick_and_full: is_quick && proven >= indices }
        };
        Ok(keelway_pool::run(Queue::Host, add).await)
    }

    async fn stand_by(&self, turn_end: Instant) {
        while Instant::now() < turn_end {
            let before = self.draft.progress().indices;
            sleep(STAND_BY).await;
            if self.draft.progress().indices < before + MAX_REQUEST_INDICES {
                return;
            }
        }
    }
}
