//! The peer protocol on real sockets, as tokio tasks around the core.

mod ancestors;
mod compare;
mod driver;
mod fetcher;
mod images;
mod inquiry;
mod lookups;
mod server;
mod spares;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::SignedSet;
use keelway_signature::PublicKey;
use keelway_transfer::links::Links;
use keelway_transfer::verdict::Waits;
use keelway_types::{CheckedProof, SlotSet};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

pub use self::ancestors::Searched;
use crate::local::{Chain, LocalLog};
use crate::{Readiness, Repairer, View};
use keelway_peers::PeerList;
use keelway_peers::net::{Directory, Greeter};
use keelway_peers::{Counter, Counters, UploadBudget};
use keelway_transfer::Transfers;
use keelway_transfer::draft::{Draft, Drafts};

/// Blocks that every peer is asked for at one time. More would slow each other's search.
const CONCURRENT_SEARCHES: usize = 2;

/// The node that a [`Service`] works for.
pub trait Host: Sized + Send + Sync + 'static {
    /// Its log.
    fn log(&self) -> &LocalLog;
    /// Its schedule as it is now.
    fn chain(&self) -> Chain;
    /// Holds the `coming` slots open, and gives the window as it is now. `None` once the node has stopped.
    /// The `earlier` view is for [`LocalLog::complete_after`].
    fn view(&self, coming: SlotSet, earlier: View) -> impl Future<Output = Option<View>> + Send;
    /// Those of these slots that are [full](View::full_slots).
    fn full_among(&self, _slots: Vec<u64>) -> Vec<u64> {
        Vec::new()
    }
    /// Whether its validator has submitted fragments of the slot in this run.
    fn has_led(&self, _slot: u64) -> bool {
        false
    }
    /// How many seats the chain has at its tip.
    fn seats(&self) -> u64 {
        1
    }
    /// The budget that answers share with all else that it sends.
    fn upload_budget(&self) -> Arc<UploadBudget> {
        Arc::new(UploadBudget::new(std::time::Instant::now()))
    }
    /// Whether its disk takes nothing now.
    fn is_stalled(&self) -> bool {
        false
    }
    /// See [`View::socket_wait`].
    fn socket_wait(&self) -> Option<Duration> {
        None
    }
    /// Takes what the repairer knows after each step. Its clock counts from the `origin`.
    fn note_step(&self, _repairer: &Repairer, _origin: Instant) {}
    /// What its drafts start from.
    fn drafts(&self) -> Drafts;
    /// Gives a draft from [`Drafts::for_log`] to the ledger if it is whole.
    /// Returns whether that took it. What found no room comes from the `service` again.
    fn log_late(
        &self,
        draft: Arc<Draft>,
        service: &Arc<Service<Self>>,
    ) -> impl Future<Output = bool> + Send;
    /// Gives the ledger the proof of a conflict.
    fn log_proof(&self, _proof: CheckedProof) {}
    /// Changes after each commit.
    fn commits(&self) -> watch::Receiver<()>;
    /// Feeds repaired packets to the owners, waiting for room.
    fn ingest(&self, fragments: Vec<Bytes>) -> impl Future<Output = ()> + Send;
    /// The same for whole sets of one slot.
    fn ingest_sets(&self, sets: Vec<SignedSet>) -> impl Future<Output = ()> + Send;
}

/// What a [`Service`] is made from.
pub struct Parts<H> {
    /// The node.
    pub host: H,
    /// The node's identity, and where its peers are.
    pub directory: Arc<Directory>,
    /// Where readiness is published.
    pub readiness: watch::Sender<Readiness>,
    /// The most that one peer is served.
    pub serve_bytes_per_s: u64,
    /// Where counts go.
    pub counters: Arc<Counters>,
}

/// One node's part in the peer protocol.
pub struct Service<H> {
    parts: Parts<H>,
    greeter: Arc<Greeter>,
    started: Instant,
    /// Peers known to answer, which a fetch tries first.
    partners: Mutex<Vec<PublicKey>>,
    records: Mutex<crate::PeerRecords>,
    /// The node is cut off or behind.
    is_lagging: AtomicBool,
    transfers: Transfers,
    searches: Semaphore,
    /// When a search last got its turn.
    searched_at: Mutex<Instant>,
    links: Links,
    /// See [`Self::links_for_search`].
    lookup_links: Links,
    /// For one waiting search at a time, since those that have the turns hold up the other connections.
    trial_links: tokio::sync::Mutex<Links>,
    silent_spares: spares::SilentSpares,
    lookups: lookups::Lookups,
    waits: Mutex<Waits>,
    ancestors: Mutex<ancestors::Ancestors>,
}

impl<H: Host> Service<H> {
    /// Does nothing until [`Self::run`]. Peers compare their stakes from the `tip` on.
    pub fn new(parts: Parts<H>, tip: impl Fn() -> u64 + Send + Sync + 'static) -> Arc<Self> {
        let greeter = Arc::new(Greeter::new(parts.directory.clone(), tip));
        let rules = parts.host.log().rules();
        let new_links = || Links::new(parts.directory.clone(), parts.counters.clone(), rules);
        let (links, lookup_links, trial_links) = (new_links(), new_links(), new_links().into());
        Arc::new(Self {
            parts,
            greeter,
            started: Instant::now(),
            partners: Mutex::default(),
            records: Mutex::default(),
            is_lagging: AtomicBool::new(false),
            transfers: Transfers::default(),
            searches: Semaphore::new(CONCURRENT_SEARCHES),
            searched_at: Mutex::new(Instant::now()),
            links,
            lookup_links,
            trial_links,
            silent_spares: spares::SilentSpares::default(),
            lookups: lookups::Lookups::default(),
            waits: Mutex::default(),
            ancestors: Mutex::default(),
        })
    }

    /// Serves peers, catches up and repairs, until the host stops or the future is dropped.
    pub async fn run(self: Arc<Self>, listener: TcpListener) {
        tokio::select! {
            () = self.greeter.run() => {}
            () = self.retry_spares() => {}
            () = self.clone().run_unlisted(listener) => {}
        }
    }

    /// The same for an observer or a lone node, which greets nobody and has no spares.
    pub async fn run_unlisted(self: Arc<Self>, listener: TcpListener) {
        // A node that knows of no peer yet would call itself ready.
        let repair = async {
            self.parts.directory.until_joined().await;
            self.parts.directory.views.until_compared().await;
            driver::repair(self.clone()).await;
        };
        tokio::select! {
            () = server::accept_peers(self.clone(), listener) => {}
            () = repair => {}
            () = self.forget_ancestors() => {}
        }
    }

    /// What greets the other members for this node.
    pub fn greeter(&self) -> Arc<Greeter> {
        self.greeter.clone()
    }

    /// How the peers that were asked lately have answered.
    pub fn peer_records(&self) -> Vec<(PublicKey, crate::PeerRecord)> {
        self.records.lock().at(self.now())
    }

    /// How many partners have answered and are still connected.
    pub fn partner_count(&self) -> usize {
        self.partners.lock().len()
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn list(&self) -> Arc<PeerList> {
        self.parts.directory.sources().borrow().clone()
    }

    fn count(&self, counter: Counter, amount: usize) {
        self.parts.counters.add(counter, amount);
    }
}
