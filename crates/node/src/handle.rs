//! What a host can do with a running node. The gRPC API is these same calls.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use keelway_api::{
    Backend, FetchedBlock, NodeStatus, Refusal, Subscriber, WaitingBlock, WaitingHistory, proto,
};
use keelway_fragment::{Fragment, Keypair, Root, Schedule, ScheduleError, Signer, Verifier};
use keelway_pool::Queue;
use keelway_reassembly::{TipSource, Window, authenticate_all};

use crate::cluster::Cluster;
use crate::core::Core;
use crate::monitor::status;
use crate::reload::Reloads;
use crate::{History, NodeError, fetch};

/// The host's fragments are checked in runs of this many, between which consumers are served.
const CHECKED_AT_ONCE: usize = 256;

/// A running node's controls. Clones are cheap, and work from any thread.
///
/// The async methods need a tokio runtime of the caller's. The node's port and data folder stay
/// taken until every handle and [`Subscriber`] is dropped.
#[derive(Clone)]
pub struct NodeHandle {
    pub(crate) core: Arc<Core>,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) reloads: Arc<Reloads>,
    /// For the host's own fragments.
    pub(crate) verifier: Verifier,
}

impl NodeHandle {
    /// The UDP address for fragments, with the port that the system chose if the setting had 0.
    pub fn local_addr(&self) -> SocketAddr {
        self.core.port.address
    }

    /// Follows the durable events from a [`Start`](crate::Start). Bytes reach the subscriber without a copy.
    pub async fn subscribe(
        &self,
        start: impl Into<proto::SubscribeRequest>,
    ) -> Result<Subscriber, Refusal> {
        self.core.feed.subscribe(start).await
    }

    /// Takes the host's own fragments. They are verified, logged and delivered like any others, and
    /// never turned away for load: the call waits instead, until the owners have worked on them all.
    ///
    /// If any is malformed, outside the window or not signed by its slot's leader, the call is refused
    /// and takes none.
    pub async fn submit_fragments(&self, fragments: Vec<Bytes>) -> Result<(), Refusal> {
        self.check_admissible(&fragments).await.map_err(Refusal::Invalid)?;
        self.cluster.submit(fragments).await;
        if self.core.is_stopping() { Err(Refusal::Stopping) } else { Ok(()) }
    }

    /// Waits until all that the node has made of the packets counted so far is durable.
    pub async fn flush(&self) -> Result<(), Refusal> {
        while !self.core.with_ledger(|ledger| ledger.is_idle()).await.ok_or(Refusal::Stopping)? {}
        Ok(())
    }

    /// Gets one whole block by slot and id, from the log or from peers. No event comes of it.
    ///
    /// The block that it returns is the host's memory, outside the node's limit.
    pub async fn fetch_block(&self, slot: u64, id: Root) -> Result<FetchedBlock, Refusal> {
        fetch::load(fetch::find(self, slot, id).await?).await
    }

    /// Gets the whole blocks of these slots, oldest first, from the log and from whichever peers reach
    /// back that far. No event comes of it.
    pub fn history(&self, first_slot: u64, last_slot: u64) -> Result<History, Refusal> {
        History::new(self.clone(), first_slot, last_slot)
    }

    /// Sets the window's tip. `None` hands it back to the clock.
    pub fn set_tip(&self, slot: Option<u64>) -> proto::Window {
        let source = slot.map_or(self.core.settings.clock_tip(), |tip| TipSource::Host { tip });
        self.core.set_by_host(|tip| tip.set_source(source));
        status::window(&self.core)
    }

    /// Holds the window's tail at the host's last rooted slot. `None` lets go of it.
    pub fn set_root(&self, slot: Option<u64>) -> proto::Window {
        let mut before = None;
        self.core.set_by_host(|tip| {
            before = tip.host().root;
            tip.set_root(slot);
        });
        // Until the lower floor is durable, the log says that it will never give those slots.
        if slot.is_some_and(|root| root < before.unwrap_or(u64::MAX)) {
            let (core, delay) = (self.core.clone(), self.core.feed.delay_subscriptions());
            self.core.on_ledger(move |_, _| {
                let window = core.window();
                core.feed.expire_below(window.lost_below);
                core.feed.abandon_below(window.abandon_below);
                // A job that is queued from another runs after the next commit.
                core.on_ledger(move |_, _| delay);
            });
        }
        status::window(&self.core)
    }

    /// Adds leaders that the host has worked out. It fails, and changes nothing, if a slot that the
    /// node may still take would get another leader.
    pub fn add_schedule(&self, more: &Schedule) -> Result<(), ScheduleError> {
        let _changing = self.core.schedule_files.lock();
        let schedule = self.schedule_still_needed().merged(more)?;
        *self.core.schedule.lock() = Arc::new(schedule);
        Ok(())
    }

    /// Switches the node's key. With a listed key it takes that member's place, from any node that
    /// has it. With another it follows its `primary` as a spare. It fails if the node has no tip, or
    /// has not caught up since it started. A signer can't be stored, so give it again at a restart.
    ///
    /// The switch is at once. The call blocks until it is durable, or for 3 s, and then fails with
    /// [`NodeError::TakeoverNotStored`].
    pub fn set_identity(&self, signer: Arc<dyn Signer>) -> Result<proto::MemberStatus, NodeError> {
        let (status, receipt) = self.cluster.set_identity(signer, None, false)?;
        receipt.wait().map(|()| status)
    }

    /// Like [`Self::set_identity`], even if the node has no tip or has not caught up.
    pub fn force_identity(
        &self,
        signer: Arc<dyn Signer>,
    ) -> Result<proto::MemberStatus, NodeError> {
        let (status, receipt) = self.cluster.set_identity(signer, None, true)?;
        receipt.wait().map(|()| status)
    }

    /// Counts, latencies and state. It never waits for the disk.
    pub fn status(&self) -> NodeStatus {
        let reload_refusal = self.reloads.refusal.lock().clone();
        let status = self.cluster.status(NodeStatus { reload_refusal, ..status::of(&self.core) });
        status::with_turn(&self.core, status)
    }

    /// Whether the node can log, or else why not.
    pub fn health(&self) -> Result<(), String> {
        status::health(&self.core)
    }

    /// Whether a stop has been asked for, or the node has failed.
    pub fn is_stopping(&self) -> bool {
        self.core.is_stopping()
    }

    /// Whether the node is healthy and serves consumers and peers, or else why not.
    pub fn readiness(&self) -> Result<(), String> {
        status::readiness(&self.core)
    }

    /// Begins a clean stop and returns at once. [`Node::wait`](crate::Node::wait) says when it is done.
    pub fn request_stop(&self) {
        self.core.request_stop(None);
    }

    /// The owners would only count these, and the host would believe that its block had gone out.
    async fn check_admissible(&self, fragments: &[Bytes]) -> Result<(), String> {
        let (Window { first, last, .. }, schedule) = (self.core.window(), self.core.schedule());
        let mut parsed = Vec::with_capacity(fragments.len());
        for (number, bytes) in fragments.iter().enumerate() {
            let fragment = Fragment::parse(bytes, self.core.settings.chain_version);
            let fragment =
                fragment.map_err(|why| format!("fragment {number} is refused: {why}"))?;
            let slot = fragment.slot();
            if !(first..=last).contains(&slot) {
                return Err(format!(
                    "slot {slot} is outside the window, {first} to {last}; check the clock or set the tip"
                ));
            }
            let leader = schedule.leader(slot);
            parsed.push((
                fragment,
                *leader.ok_or_else(|| format!("slot {slot} is not in the schedule"))?,
            ));
        }
        for run in parsed.chunks(CHECKED_AT_ONCE) {
            if let Err(forged) = authenticate_all(run, &mut self.verifier.clone()) {
                let (fragment, leader) = run[forged];
                let (slot, set) = (fragment.slot(), fragment.key().index);
                return Err(format!(
                    "a fragment of set {set} is not signed by {leader}, the leader of slot {slot}"
                ));
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Past epochs are let go, or a year of them would outgrow the memory limit.
    pub(crate) fn schedule_still_needed(&self) -> Schedule {
        /// Seven hours, for an outage that is yet to be found.
        const SLOTS_KEPT: u64 = 65_536;
        let (schedule, window) = (self.core.schedule(), self.core.window());
        let first = window.first.min(window.expire_below).saturating_sub(SLOTS_KEPT);
        schedule.since(first)
    }
}

/// The handle as the gRPC server sees it.
pub(crate) struct ApiBackend(pub NodeHandle);

impl Backend for ApiBackend {
    fn status(&self) -> NodeStatus {
        self.0.status()
    }

    fn is_ready(&self) -> bool {
        self.0.readiness().is_ok()
    }

    async fn fetch_block(&self, slot: u64, id: Root) -> Result<WaitingBlock, Refusal> {
        fetch::find(&self.0, slot, id).await
    }

    fn history(&self, first_slot: u64, last_slot: u64) -> Result<WaitingHistory, Refusal> {
        let next =
            async |mut history: History| Ok(history.next_waiting().await?.zip(Some(history)));
        Ok(Box::pin(futures_util::stream::try_unfold(self.0.history(first_slot, last_slot)?, next)))
    }

    async fn submit_fragments(&self, fragments: Vec<Bytes>) -> Result<(), Refusal> {
        self.0.submit_fragments(fragments).await
    }

    fn set_tip(&self, slot: Option<u64>) -> Result<proto::Window, Refusal> {
        Ok(self.0.set_tip(slot))
    }

    fn set_root(&self, slot: Option<u64>) -> Result<proto::Window, Refusal> {
        Ok(self.0.set_root(slot))
    }

    async fn set_identity(
        &self,
        seed: [u8; 32],
        force: bool,
    ) -> Result<proto::MemberStatus, Refusal> {
        let signer = Arc::new(Keypair::from_seed(seed));
        let switched = self.0.cluster.set_identity(signer, Some(seed), force);
        let (status, receipt) = switched.map_err(|error| Refusal::Invalid(error.to_string()))?;
        receipt.arrival().await.map_err(|error| Refusal::NotStored(error.to_string()))?;
        Ok(status)
    }

    async fn reload(&self) -> Result<proto::ReloadReply, Refusal> {
        let node = self.0.clone();
        let reloaded = keelway_pool::run(Queue::Host, move || node.reload()).await;
        reloaded.map_err(|error| Refusal::Invalid(error.to_string()))
    }
}
