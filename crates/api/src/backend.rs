//! The calls that the server hands on to the node.

use bytes::Bytes;
use futures_util::stream::BoxStream;
use keelway_proto::{self as proto, HistoryItem, NodeStatus, Refusal};

use crate::limits::fetches::Turn;

/// A block that has been checked whole, and whose bytes are yet to be read.
pub struct WaitingBlock {
    /// Its slot, id, parent and size.
    pub block: proto::Block,
    /// Offsets in the block at which a batch ends.
    pub batch_ends: Vec<u32>,
    /// Its sets, in order.
    pub sets: Vec<proto::SetEnd>,
    /// In a history, a conflict in its slot, if a source has the proof of one.
    pub conflict: Option<proto::Conflict>,
    /// Its bytes, in order. Each is read only when it is asked for.
    pub pieces: BoxStream<'static, Result<Bytes, Refusal>>,
}

/// The blocks and gaps of a range of slots. Each is looked for only when it is asked for.
pub type WaitingHistory = BoxStream<'static, Result<HistoryItem<WaitingBlock>, Refusal>>;

/// What the server needs of the node, besides its log. No method may block the runtime.
pub trait Backend: Send + Sync + 'static {
    /// The node's state. The server fills in `subscribers`.
    fn status(&self) -> NodeStatus;

    /// The status's `ready`, which the health service follows. It is asked ten times a second.
    fn is_ready(&self) -> bool;

    /// Finds a block in the log or at peers. Not called while the node is catching up.
    fn fetch_block(
        &self,
        slot: u64,
        id: [u8; 32],
        turn: Turn,
    ) -> impl Future<Output = Result<WaitingBlock, Refusal>> + Send;

    /// Refuses a follower while the node is catching up, though the [`Feed`](crate::Feed) may serve subscribers already.
    fn check_caught_up(&self) -> Result<(), Refusal> {
        Ok(())
    }

    /// See [`FindAncestor`](crate::FindAncestor). The default suits a backend that logs nothing it fetches.
    fn find_ancestor(
        &self,
        block: proto::BlockName,
    ) -> impl Future<Output = Option<WaitingBlock>> + Send {
        self.read_ancestor(block)
    }

    /// The same for a remote reader. It logs nothing, or a reader could pick the version of a slot that the log has.
    fn read_ancestor(
        &self,
        (slot, id): proto::BlockName,
    ) -> impl Future<Output = Option<WaitingBlock>> + Send {
        async move { self.fetch_block(slot, id, Turn::default()).await.ok() }
    }

    /// For a parent that is named from 65,535 slots above: its [true slot](proto::FarParent::true_slot), if that is earlier.
    fn find_earlier(&self, _: proto::BlockName) -> impl Future<Output = Option<u64>> + Send {
        async { None }
    }

    /// Starts on the blocks of these slots. Not called while the node is catching up.
    fn history(
        &self,
        request: proto::HistoryRequest,
        turn: Turn,
    ) -> Result<WaitingHistory, Refusal>;

    /// Says whether a key may lead now, and waits for that as long as it is asked to.
    fn may_lead(
        &self,
        request: proto::MayLeadRequest,
    ) -> impl Future<Output = Result<proto::MayLeadReply, Refusal>> + Send;

    /// Makes one block of the host's bytes. It asks `hold` for all the memory that its unsigned sets take.
    fn produce(
        &self,
        requests: BoxStream<'static, Result<proto::ProduceRequest, Refusal>>,
        reply: impl Fn(proto::ProduceReply) + Send + Sync,
        hold: impl FnMut(usize) -> Result<(), Refusal> + Send,
    ) -> impl Future<Output = Result<(), Refusal>> + Send;

    /// Takes the host's own fragments, waiting for room if need be.
    fn submit_fragments(
        &self,
        fragments: Vec<Bytes>,
    ) -> impl Future<Output = Result<(), Refusal>> + Send;

    /// Sets the window's tip, or hands it back to the clock.
    fn set_tip(&self, slot: Option<u64>) -> Result<proto::Window, Refusal>;

    /// Holds the window's tail at a rooted slot, or lets go of it, and waits until that is durable.
    fn set_root(
        &self,
        slot: Option<u64>,
    ) -> impl Future<Output = Result<proto::Window, Refusal>> + Send;

    /// Takes an epoch's leaders and stakes, and waits until they are durable.
    fn set_epoch(
        &self,
        epoch: proto::SetEpochRequest,
    ) -> impl Future<Output = Result<proto::ScheduleStatus, Refusal>> + Send;

    /// Reads the schedule and peer files again. A bad file is [`Refusal::Invalid`] and changes nothing.
    fn reload(&self) -> impl Future<Output = Result<proto::ReloadReply, Refusal>> + Send;

    /// Switches the node to the key with this seed. Without `force`, it must have caught up.
    fn set_identity(
        &self,
        seed: [u8; 32],
        force: bool,
    ) -> impl Future<Output = Result<proto::MemberStatus, Refusal>> + Send;
}
