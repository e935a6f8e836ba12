//! A `Follow` call that outlives connections. It keeps the list of what it has given.

use bytes::{Bytes, BytesMut};
use keelway_proto::{
    BlockName, FollowBatch, FollowRequest, Inventory, MOST_ENTRIES, encode_message,
};

use crate::node_stream::{Call, NodeStream};
use crate::{Client, Error};

/// A new call ends the node's searches for ancestors, so one is made only to drop this many entries.
/// It also sends the whole list, so it must drop a quarter as many as that has.
const MOST_FORGOTTEN: usize = 256;

/// Every block from a slot on, and their ancestors, each exactly once.
///
/// It waits for a node that is down, busy or catching up, or [fails over](Client::or), and goes on where
/// it was. An error is one that waiting can't cure. Dropping a pending call loses no event.
pub struct Follower {
    stream: NodeStream<Following>,
}

struct Following {
    has: Inventory,
    /// The entries that the node still keeps for this call, though they are below the lowest slot.
    forgotten: usize,
    /// The node's copy of the list is wrong. For example, it has sent something below the lowest slot, and
    /// may be fetching more of it.
    is_outdated: bool,
    wants_oldest_first: bool,
}

impl Client {
    /// Follows the chain for a consumer that already `has` this.
    ///
    /// ```no_run
    /// use keelway_client::{Client, FollowKind, Inventory};
    ///
    /// # async fn validate() -> Result<(), keelway_client::Error> {
    /// let mut chain = Client::for_data_dir("/var/lib/keelway").follow(Inventory::from_slot(1000));
    /// loop {
    ///     for event in chain.next_batch().await?.events {
    ///         if let Some(FollowKind::Block(block)) = event.kind {
    ///             chain.forget_below(block.slot.saturating_sub(150));
    ///         }
    ///     }
    /// }
    /// # }
    /// ```
    pub fn follow(&self, has: Inventory) -> Follower {
        let call = Following { has, forgotten: 0, is_outdated: false, wants_oldest_first: false };
        Follower { stream: NodeStream::new(self.clone(), call) }
    }
}

impl Follower {
    /// Calls `report` when a wait for the node starts, or its cause changes.
    pub fn on_wait(mut self, report: impl FnMut(&Error) + Send + 'static) -> Self {
        self.stream.on_wait = Box::new(report);
        self
    }

    /// What the consumer has after the last batch. A later [`Client::follow`] goes on from it.
    pub fn inventory(&self) -> &Inventory {
        &self.stream.call.has
    }

    /// Raises the lowest slot. Call it as your root moves, or the follower fails once it has
    /// [`MOST_ENTRIES`]. No later batch has an event of a lower slot.
    pub fn forget_below(&mut self, slot: u64) {
        let Following { has, forgotten, .. } = &mut self.stream.call;
        let before = has.entries();
        has.forget_below(slot);
        *forgotten += before - has.entries();
    }

    /// Has each call give everything oldest first until it has caught up.
    pub(crate) fn oldest_first(mut self) -> Self {
        self.stream.call.wants_oldest_first = true;
        self
    }

    /// Makes a block that was given come once more.
    pub(crate) fn ask_again(&mut self, block: BlockName) {
        self.stream.call.has.forget_block(block);
        self.stream.call.is_outdated = true;
    }

    /// Its first node is the one in use.
    pub(crate) fn client(&self) -> &Client {
        &self.stream.client
    }

    /// The next events. The first batch of a connection may be empty.
    pub async fn next_batch(&mut self) -> Result<FollowBatch, Error> {
        let Following { has, forgotten, is_outdated, .. } = &mut self.stream.call;
        let room = MOST_ENTRIES.saturating_sub(has.entries());
        if *is_outdated || *forgotten > room.min(MOST_FORGOTTEN.max(has.entries() / 4)) {
            (*forgotten, *is_outdated) = (0, false);
            self.stream.call_again();
        }
        self.stream.next().await
    }
}

impl Call for Following {
    type Batch = FollowBatch;
    const METHOD: &str = "Follow";

    fn request(&self) -> Bytes {
        let mut request = FollowRequest::from(&self.has);
        if self.wants_oldest_first && request.from_slot.is_some() {
            request.read_to.get_or_insert_default().slow = true;
        }
        encode_message(&request, &mut BytesMut::new())
    }

    fn has_events(batch: &FollowBatch) -> bool {
        !batch.events.is_empty()
    }

    fn is_heartbeat(batch: &FollowBatch) -> bool {
        !batch.log_stalled
    }

    /// The node's copy of the list also has what was forgotten here during the call.
    fn is_cured_by_new_request(&self, error: &Error) -> bool {
        matches!(error, Error::Refused(why) if *why == Inventory::too_long())
            && self.has.entries() <= MOST_ENTRIES
    }

    fn take(&mut self, batch: &mut FollowBatch) -> Result<bool, Error> {
        self.has.forget_below(batch.from_slot);
        self.has.note_read_to(batch.read_to);
        batch.from_slot = self.has.lowest_slot().unwrap_or_default();
        let sent = batch.events.len();
        batch.events.retain(|event| {
            event.kind.as_ref().and_then(|kind| kind.slot()).is_none_or(|it| self.has.wants(it))
        });
        self.is_outdated |= batch.events.len() < sent;
        batch.events.iter().flat_map(|event| &event.kind).try_for_each(|it| self.has.note(it))?;
        Ok(sent > 0)
    }
}
