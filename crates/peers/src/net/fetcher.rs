//! Fetches a block by id from whichever peers have it.
//!
//! Several peers are tried at once, and each may add the next sets. One that is overtaken stands by
//! and steps in if progress slows, so a slow or lying peer costs little and the block is sent about
//! once.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use keelway_fragment::{Root, WholeSet};
use keelway_signature::PublicKey;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::{Host, Service};
use crate::counters::Counter;
use crate::fetch::{BlockFetch, CheckedSet};
use crate::message::{Answer, Call, MAX_REQUEST_INDICES};
use crate::repair::{Leaders, PATIENCE};

const PEERS_AT_ONCE: usize = 8;
/// A fetch that adds no set for this long gives up, even if some peers are still untried.
const SEARCH_TIME: Duration = Duration::from_secs(20);
/// No fetch takes longer, however slowly a sole holder trickles.
const TOTAL_TIME: Duration = Duration::from_secs(300);
/// A peer that stands by asks again when fewer than a full request's indices came in this time.
const STAND_BY: Duration = Duration::from_millis(500);

struct Shared {
    block: BlockFetch,
    indices: u32,
    progressed_at: Instant,
}

pub(super) async fn fetch<H: Host>(
    service: &Arc<Service<H>>,
    slot: u64,
    id: Root,
) -> Option<Vec<WholeSet>> {
    let block = BlockFetch::new(slot, id);
    let shared = Arc::new(Mutex::new(Shared { block, indices: 0, progressed_at: Instant::now() }));
    add_from_log(service, &shared).await.ok()?;

    let tries = stream::iter(candidates(service, slot));
    let mut tries =
        tries.map(|peer| ask(service, peer, slot, &shared)).buffer_unordered(PEERS_AT_ONCE);
    let search = async {
        while shared.lock().block.wanted_root().is_some()
            && shared.lock().progressed_at.elapsed() < SEARCH_TIME
            && tries.next().await.is_some()
        {}
    };
    timeout(TOTAL_TIME, search).await.ok()?;
    shared.lock().block.block()
}

/// Two versions of a block often share their first sets, so the log is tried at each step.
async fn add_from_log<H: Host>(
    service: &Arc<Service<H>>,
    shared: &Arc<Mutex<Shared>>,
) -> io::Result<()> {
    let Some((slot, root)) = ({
        let block = &shared.lock().block;
        block.wanted_root().map(|root| (block.slot(), root))
    }) else {
        return Ok(());
    };
    let service = service.clone();
    let sets =
        spawn_blocking(move || CheckedSet::chain_in(service.parts.host.log(), slot, &root)).await?;
    let block = &mut shared.lock().block;
    sets.into_iter().all(|set| block.add(set));
    Ok(())
}

/// Every other peer: partners, then the slot's leader, then the rest in random order.
fn candidates<H: Host>(service: &Service<H>, slot: u64) -> Vec<PublicKey> {
    let mut peers: Vec<_> = service.list().peers().iter().map(|peer| peer.identity).collect();
    peers.retain(|peer| *peer != service.parts.endpoint.identity());
    peers.shuffle(&mut rand::rng());
    let (partners, leader) = (service.partners.lock(), service.parts.host.chain().leader(slot));
    peers.sort_by_key(|peer| (!partners.contains(peer), Some(*peer) != leader));
    peers
}

/// Asks one peer until the block is whole, or the peer has no more or fails.
async fn ask<H: Host>(
    service: &Arc<Service<H>>,
    peer: PublicKey,
    slot: u64,
    shared: &Arc<Mutex<Shared>>,
) -> io::Result<()> {
    let (mut sender, mut receiver) = timeout(PATIENCE, service.connect(peer)).await??;
    let leader = service.parts.host.chain().leader(slot);
    let mut indices = 32;
    loop {
        let (wanted, request) = {
            let block = &shared.lock().block;
            (block.wanted_root(), block.request(indices))
        };
        let Some(request) = request else { return Ok(()) };
        let asked_at = Instant::now();
        let exchange = async {
            service.count(Counter::SentBytes, sender.send(&Call { id: 0, request }).await?);
            receiver.receive().await
        };
        let (reply, bytes) = timeout(PATIENCE, exchange).await??;
        service.count(Counter::ReceivedBytes, bytes);
        let is_quick = asked_at.elapsed() < PATIENCE / 4;
        indices = if is_quick { indices * 2 } else { indices / 2 }.clamp(32, MAX_REQUEST_INDICES);

        let Answer::Chain(images) = reply.answer else { return Ok(()) };
        let check = move || {
            images.into_iter().map_while(|image| CheckedSet::new(image, leader.as_ref())).collect()
        };
        let sets: Vec<CheckedSet> = spawn_blocking(check).await?;
        if sets.first().map(CheckedSet::root) != wanted {
            return Ok(());
        }
        let is_overtaken = shared.lock().block.wanted_root() != wanted;
        let has_added = shared.lock().add(sets);
        if has_added {
            add_from_log(service, shared).await?;
        }
        if is_overtaken && shared.lock().block.wanted_root().is_some() {
            stand_by(shared).await;
        } else if !has_added {
            return Ok(());
        }
    }
}

async fn stand_by(shared: &Mutex<Shared>) {
    loop {
        let before = shared.lock().indices;
        sleep(STAND_BY).await;
        if shared.lock().indices < before + MAX_REQUEST_INDICES {
            return;
        }
    }
}

impl Shared {
    /// Adds the sets that no other peer gave first, and returns whether there were any.
    fn add(&mut self, sets: Vec<CheckedSet>) -> bool {
        let (before, wanted) = (self.indices, self.block.wanted_root());
        for set in sets.into_iter().skip_while(|set| Some(set.root()) != wanted) {
            let indices = set.indices();
            if !self.block.add(set) {
                break;
            }
            (self.indices, self.progressed_at) = (self.indices + indices, Instant::now());
        }
        self.indices > before
    }
}
