//! Runs a [comparison](crate::rivals) with one peer.

use std::ops::Range;
use std::sync::Arc;

use keelway_peers::{Answer, Request};
use keelway_pool::{Queue, run};
use keelway_signature::PublicKey;
use keelway_types::CheckedProof;

use super::{Host, Service};
use crate::local::{Chain, LocalLog};
use crate::rivals::{Sides, compare};

struct NetSides<H> {
    service: Arc<Service<H>>,
    peer: PublicKey,
}

impl<H: Host> Sides for NetSides<H> {
    async fn ask(&self, request: Request, most_bytes: usize) -> Option<Answer> {
        self.service.links.call_briefly(self.peer, request, most_bytes).await
    }

    async fn with_log<T: Send + 'static>(
        &self,
        work: impl FnOnce(&LocalLog, &Chain) -> T + Send + 'static,
    ) -> T {
        let service = self.service.clone();
        run(Queue::Peers, move || work(service.parts.host.log(), &service.parts.host.chain())).await
    }

    fn log_rival(&self, proof: CheckedProof) {
        self.service.parts.host.log_proof(proof);
    }
}

impl<H: Host> Service<H> {
    /// See [`compare`].
    pub(super) async fn compare(
        self: Arc<Self>,
        peer: PublicKey,
        slots: Range<u64>,
    ) -> Option<Range<u64>> {
        compare(&NetSides { service: self, peer }, slots).await
    }
}
