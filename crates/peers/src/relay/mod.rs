//! Passes fragments on, from a thread of its own, so that owners never wait for the network.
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

use self::outlet::Outlet;
pub use self::route::Routes;
use crate::counters::{Counter, Counters};

/// 20 MB, or 80 ms of a full load's fragments.
const QUEUED_FRAGMENTS: usize = 16_384;
/// By then the receivers have asked for repair.
const MAX_WAIT: Duration = Duration::from_secs(2);
const DATAGRAMS_PER_CALL: usize = 128;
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

/// A handle to the relay thread, which ends when the last clone is dropped.
#[derive(Clone)]
pub struct Relay {
    shared: Arc<Shared>,
    queue: mpsc::Sender<(Instant, Vec<Relayed>)>,
}

impl Relay {
    /// Starts the thread. It sends from the address `listen`, and asks `tip` for the current slot.
    pub fn start(
        routes: Routes,
        listen: IpAddr,
        tip: impl Fn() -> u64 + Send + 'static,
        counters: Arc<Counters>,
    ) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            routes: ArcSwap::from_pointee(routes),
            own_slots: [const { AtomicU64::new(u64::MAX) }; OWN_SLOTS],
            queued: AtomicUsize::new(0),
            counters,
        });
        let (queue, batches) = mpsc::channel::<(Instant, Vec<Relayed>)>();
        let relay = Self { shared: shared.clone(), queue };
        std::thread::Builder::new().name("keelway-relay".into()).spawn(move || {
            let mut outlets = Outlet::pair(listen);
            for (queued_at, batch) in batches {
                if queued_at.elapsed() < MAX_WAIT {
                    send(&shared, &batch, tip(), &mut outlets);
                } else {
                    shared.counters.add(Counter::RelayDropped, batch.len());
                }
                shared.queued.fetch_sub(batch.len(), Relaxed);
            }
        })?;
        Ok(relay)
    }

    /// Tells owners which fragments to hand over. It follows reloads.
    pub fn filter(&self) -> RelayFilter {
        let shared = self.shared.clone();
        Arc::new(move |key, position| {
            shared.is_own(key.slot) || shared.routes.load().wants(key, position)
        })
    }

    /// Takes all of `fragments`. Never waits.
    pub fn pass_on(&self, fragments: &mut Vec<Relayed>) {
        if fragments.is_empty() {
            return;
        }
        if self.shared.queued.load(Relaxed) >= QUEUED_FRAGMENTS {
            self.shared.counters.add(Counter::RelayDropped, fragments.len());
            return fragments.clear();
        }
        self.shared.queued.fetch_add(fragments.len(), Relaxed);
        // The thread outlives every handle.
        let _ = self.queue.send((Instant::now(), std::mem::take(fragments)));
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

fn send(shared: &Shared, batch: &[Relayed], tip: u64, outlets: &mut [Outlet]) {
    let routes = shared.routes.load_full();
    let (mut addresses, mut datagrams) = (Vec::new(), Vec::new());
    for (done, fragment) in (1..).zip(batch) {
        routes.addresses(fragment, shared.is_own(fragment.key.slot), tip, &mut addresses);
        datagrams.extend(addresses.drain(..).map(|to| (&fragment.bytes[..], to)));
        if datagrams.len() >= DATAGRAMS_PER_CALL || done == batch.len() {
            outlets.iter_mut().for_each(|outlet| outlet.send(&datagrams, &shared.counters));
            datagrams.clear();
        }
    }
}
