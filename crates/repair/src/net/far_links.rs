//! Asks a peer which of its blocks name a parent far below them.

use std::sync::Arc;

use keelway_reassembly::FarLink;
use keelway_signature::PublicKey;

use super::{Host, Service};
use keelway_peers::{Answer, Request};

const LARGEST_ANSWER_BYTES: usize = 64 + FarLink::MOST * size_of::<FarLink>();

impl<H: Host> Service<H> {
    /// The links that the peer claims to parents from `first_slot` on. None if it does not say.
    pub async fn far_links(self: Arc<Self>, peer: PublicKey, first_slot: u64) -> Vec<FarLink> {
        let room_for = |bytes| (bytes <= LARGEST_ANSWER_BYTES).then_some(());
        match self.call(peer, Request::far_links(first_slot), room_for).await {
            Ok((Answer::FarLinks(links), ())) => links,
            _ => Vec::new(),
        }
    }
}
