//! What a host can do with a running node. The gRPC API is these same calls.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::BoxStream;
use keelway_api::{
    Backend, FetchedBlock, NodeStatus, Refusal, Subscriber, Turn, WaitingBlock, WaitingHistory,
    proto,
};
use keelway_fragment::{Keypair, PublicKey, Root, Signer, Verifier};

use crate::blocks::fetch;
use crate::cluster::Cluster;
use crate::core::Core;
use crate::monitor::status;
use crate::reload::Reloads;
use crate::{History, NodeError};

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
    pub(crate) producer: Arc<keelway_produce::Producer>,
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

    /// The API's `MayLead`, for the simulator of whole nodes, which has no gRPC.
    #[doc(hidden)]
    pub async fn may_lead(
        &self,
        request: proto::MayLeadRequest,
    ) -> Result<proto::MayLeadReply, Refusal> {
        ApiBackend(self.clone()).may_lead(request).await
    }

    /// Gets one whole block by slot and id, from the log or from peers. No event comes of it.
    ///
    /// The block that it returns is the host's memory, outside the node's limit.
    pub async fn fetch_block(&self, slot: u64, id: Root) -> Result<FetchedBlock, Refusal> {
        fetch::load(fetch::find(self, slot, id, &Turn::default()).await?).await
    }

    /// Gets the whole blocks of these slots, oldest first, from the log and from whichever peers reach
    /// back that far. No event comes of it.
    pub fn history(&self, first_slot: u64, last_slot: u64) -> Result<History, Refusal> {
        History::new(
            self.clone(),
            proto::HistoryRequest { first_slot, last_slot, ..Default::default() },
            Turn::default(),
        )
    }

    /// Gets the `block` with this slot and id and its ancestors, newest first, as far as they lie in
    /// these slots. An ancestor that can't be had ends it with a gap.
    pub fn history_along(
        &self,
        (slot, id): proto::BlockName,
        first_slot: u64,
        last_slot: u64,
    ) -> Result<History, Refusal> {
        let chain = Some(proto::FetchBlockRequest { slot, id: id.to_vec().into() });
        let request = proto::HistoryRequest { first_slot, last_slot, chain, ..Default::default() };
        History::new(self.clone(), request, Turn::default())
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

    /// The members that get the fragments of `slot`, each with the address to which this node sends them.
    /// That is `None` until the member has proved its key somewhere.
    pub fn members(&self, slot: u64) -> Vec<(PublicKey, Option<SocketAddr>)> {
        self.cluster.members(slot)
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
        let (reload_refusal, start_risk) = self.reloads.outcome(self.core.window().tip);
        let start_risk = start_risk.or(self.cluster.takeover_risk().map(String::from));
        let status = self.cluster.status(NodeStatus { reload_refusal, ..status::of(&self.core) });
        status::with_turn(&self.core, status, start_risk)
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

    async fn fetch_block(&self, slot: u64, id: Root, turn: Turn) -> Result<WaitingBlock, Refusal> {
        fetch::find(&self.0, slot, id, &turn).await
    }

    fn check_caught_up(&self) -> Result<(), Refusal> {
        crate::blocks::follow::check_caught_up(&self.0)
    }

    async fn find_ancestor(&self, block: proto::BlockName) -> Option<WaitingBlock> {
        crate::blocks::follow::find_ancestor(self.0.clone(), block).await
    }

    async fn read_ancestor(&self, block: proto::BlockName) -> Option<WaitingBlock> {
        crate::blocks::follow::read_ancestor(&self.0, block).await
    }

    async fn find_earlier(&self, block: proto::BlockName) -> Option<u64> {
        crate::blocks::history::find_earlier(&self.0, block).await
    }

    fn history(
        &self,
        request: proto::HistoryRequest,
        turn: Turn,
    ) -> Result<WaitingHistory, Refusal> {
        let next =
            async |mut history: History| Ok(history.next_waiting().await?.zip(Some(history)));
        Ok(Box::pin(futures_util::stream::try_unfold(
            History::new(self.0.clone(), request, turn)?,
            next,
        )))
    }

    async fn may_lead(
        &self,
        request: proto::MayLeadRequest,
    ) -> Result<proto::MayLeadReply, Refusal> {
        self.0.producer.may_lead(self, request).await
    }

    async fn produce(
        &self,
        requests: BoxStream<'static, Result<proto::ProduceRequest, Refusal>>,
        reply: impl Fn(proto::ProduceReply) + Send + Sync,
        hold: impl FnMut(usize) -> Result<(), Refusal> + Send,
    ) -> Result<(), Refusal> {
        self.0.producer.produce(self, requests, reply, hold).await
    }

    async fn submit_fragments(&self, fragments: Vec<Bytes>) -> Result<(), Refusal> {
        self.0.submit_fragments(fragments).await
    }

    fn set_tip(&self, slot: Option<u64>) -> Result<proto::Window, Refusal> {
        Ok(self.0.set_tip(slot))
    }

    async fn set_root(&self, slot: Option<u64>) -> Result<proto::Window, Refusal> {
        self.0.set_root_async(slot).await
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

    async fn set_epoch(
        &self,
        epoch: proto::SetEpochRequest,
    ) -> Result<proto::ScheduleStatus, Refusal> {
        self.0.add_epoch_async(keelway_epochs::Source::Host, epoch).await
    }

    async fn reload(&self) -> Result<proto::ReloadReply, Refusal> {
        let reloaded = self.0.begin_reload().await.map_err(|_| Refusal::Stopping)?;
        reloaded.map_err(Refusal::Invalid)
    }
}
