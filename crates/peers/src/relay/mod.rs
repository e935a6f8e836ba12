//! Passes fragments on, from threads of their own, so that owners never wait for the network.
//!
//! The queue is bounded in length and in age. What does not fit is counted and left to the erasure
//! code and to repair.

mod outlet;
mod route;

use std::io;
use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use keelway_reassembly::{RelayFilter, Relayed};

use self::outlet::{Datagram, Outlet};
pub use self::route::Routes;
use crate::counters::{Counter, Counters};

/// 20 MB, or 80 ms of a full load's fragments.
const QUEUED_FRAGMENTS: usize = 16_384;
/// By then the receivers have asked for repair.
const MAX_WAIT: Duration = Duration::from_secs(2);
const DATAGRAMS_PER_CALL: usize = 128;
const FRAGMENTS_PER_TURN: usize = 512;
/// One thread sends about 250,000 single datagrams a second, which is barely a full load.
const MAX_THREADS: usize = 4;
/// How many of the host's own slots are remembered.
const OWN_SLOTS: usize = 32;

struct Shared {
    routes: ArcSwap<Routes>,
    /// Slot `s` is at `s % OWN_SLOTS`.
    own_slots: [AtomicU64; OWN_SLOTS],
    queued: AtomicUsize,
    counters: Arc<Counters>,
}

impl Shared {
    fn own_slot(&self, slot: u64) -> &AtomicU64 {
        &self.own_slots[slot as usize % OWN_SLOTS]
    }

    fn is_own(&self, slot: u64) -> bool {
        self.own_slot(slot).load(Relaxed) == slot
    }
}

type Batch = (Instant, Vec<Relayed>);

/// A handle to the relay's threads, which end when the last clone is dropped.
#[derive(Clone)]
pub struct Relay {
    shared: Arc<Shared>,
    queues: Vec<mpsc::Sender<Batch>>,
}

impl Relay {
    /// Starts threads for this many `owners`. They send from the address `listen`, and ask `tip` for
    /// the current slot.
    pub fn start(
        routes: Routes,
        owners: usize,
        listen: IpAddr,
        tip: impl Fn() -> u64 + Clone + Send + 'static,
        counters: Arc<Counters>,
    ) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            routes: ArcSwap::from_pointee(routes),
            own_slots: [const { AtomicU64::new(u64::MAX) }; OWN_SLOTS],
            queued: AtomicUsize::new(0),
            counters,
        });
        let start_thread = |number| {
            let ((queue, batches), shared, tip) = (mpsc::channel(), shared.clone(), tip.clone());
            let thread = std::thread::Builder::new().name(format!("kw-relay-{number}"));
            thread.spawn(move || run(&shared, &batches, listen, tip)).map(|_| queue)
        };
        let queues =
            (0..owners.clamp(1, MAX_THREADS)).map(start_thread).collect::<Result<_, _>>()?;
        Ok(Self { shared, queues })
    }

    /// Tells owners which fragments to hand over. It follows reloads.
    pub fn filter(&self) -> RelayFilter {
        let shared = self.shared.clone();
        Arc::new(move |key, position| {
            shared.is_own(key.slot) || shared.routes.load().wants(key, position)
        })
    }

    /// Takes all of `fragments` from the owner with this index. Never waits.
    pub fn pass_on(&self, owner: usize, fragments: &mut Vec<Relayed>) {
        if fragments.is_empty() {
            return;
        }
        if self.shared.queued.load(Relaxed) >= QUEUED_FRAGMENTS {
            self.shared.counters.add(Counter::RelayDropped, fragments.len());
            return fragments.clear();
        }
        self.shared.queued.fetch_add(fragments.len(), Relaxed);
        // The threads outlive every handle.
        let _ = self.queues[owner % self.queues.len()]
            .send((Instant::now(), std::mem::take(fragments)));
    }

    /// Call before the host's fragments of `slot` are fed. Each goes to its first hop once it is
    /// verified or recovered.
    pub fn lead(&self, slot: u64) {
        self.shared.own_slot(slot).store(slot, Relaxed);
    }

    /// Whether the host should wait before it submits more.
    pub fn is_backed_up(&self) -> bool {
        self.shared.queued.load(Relaxed) >= QUEUED_FRAGMENTS / 4
    }

    /// Takes effect at once, for queued fragments too.
    pub fn set_routes(&self, routes: Routes) {
        self.shared.routes.store(Arc::new(routes));
    }
}

fn run(shared: &Shared, batches: &mpsc::Receiver<Batch>, listen: IpAddr, tip: impl Fn() -> u64) {
    let mut outlets = Outlet::all(listen);
    while let Ok((queued_at, mut batch)) = batches.recv() {
        // Whatever has piled up goes along, so trains get longer as the load rises.
        while batch.len() < FRAGMENTS_PER_TURN
            && let Ok((_, more)) = batches.try_recv()
        {
            batch.extend(more);
        }
        if queued_at.elapsed() < MAX_WAIT {
            send(shared, &mut batch, tip(), &mut outlets);
        } else {
            shared.counters.add(Counter::RelayDropped, batch.len());
        }
        shared.queued.fetch_sub(batch.len(), Relaxed);
    }
}

fn send(shared: &Shared, batch: &mut [Relayed], tip: u64, outlets: &mut [Outlet]) {
    let routes = shared.routes.load_full();
    let (mut addresses, mut datagrams) = (Vec::new(), Vec::new());
    let mut flush = |datagrams: &mut Vec<Datagram>| {
        outlets.iter_mut().for_each(|outlet| outlet.send(datagrams, &shared.counters));
        datagrams.clear();
    };
    batch.sort_by_key(|fragment| fragment.key);
    for set in batch.chunk_by(|a, b| a.key == b.key) {
        let first = datagrams.len();
        for fragment @ Relayed { key, bytes, .. } in set {
            routes.addresses(fragment, shared.is_own(key.slot), tip, &mut addresses);
            datagrams.extend(addresses.drain(..).map(|to| Datagram { set: *key, to, bytes }));
        }
        if set.len() > 1 {
            datagrams[first..].sort_by_key(|datagram| datagram.to);
        }
        if datagrams.len() >= DATAGRAMS_PER_CALL {
            flush(&mut datagrams);
        }
    }
    flush(&mut datagrams);
}
