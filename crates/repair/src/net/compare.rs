//! Compares old blocks with a peer's, and logs the proof if the two hold different versions of one.

use std::ops::Range;
use std::sync::Arc;

use keelway_fragment::{MAX_SHARDS, PARITY_BYTES, Root};
use keelway_pool::{Queue, run};
use keelway_signature::PublicKey;

use super::{Host, Service};
use crate::Leaders;
use keelway_peers::{Answer, Request};

/// No set's image is longer.
const LARGEST_SET_BYTES: usize = MAX_SHARDS as usize * PARITY_BYTES;

impl<H: Host> Service<H> {
    /// Compares the first page of these slots, and returns the slots that it covered. `None` if the
    /// peer does not answer, or can't show a version that it lists.
    pub(super) async fn compare(
        self: Arc<Self>,
        peer: PublicKey,
        slots: Range<u64>,
    ) -> Option<Range<u64>> {
        let listing = self.clone().list_blocks(peer, slots.clone()).await?;
        let listed = slots.start..listing.next.min(slots.end);
        let (service, theirs) = (self.clone(), listing.blocks);
        let rivals = run(Queue::Peers, move || service.parts.host.log().rivals_among(&theirs));
        for (slot, mine, theirs) in rivals.await {
            // Without the slot's schedule, nothing of it can be checked.
            let Some(leader) = self.parts.host.chain().leader(slot) else { continue };
            self.log_rival(peer, slot, leader, [mine, theirs]).await?;
        }
        Some(listed)
    }

    /// The last sets of two versions always break a rule between them.
    async fn log_rival(
        self: &Arc<Self>,
        peer: PublicKey,
        slot: u64,
        leader: PublicKey,
        [mine, theirs]: [Root; 2],
    ) -> Option<()> {
        let request = Request::Chain { slot, root: theirs, indices: 1 };
        let Answer::Chain(images) =
            self.links.call_briefly(peer, request, LARGEST_SET_BYTES).await?
        else {
            return None;
        };
        let service = self.clone();
        run(Queue::Peers, move || {
            let (host, image) = (&service.parts.host, images.into_iter().next()?);
            let proof =
                host.log().judge_rival((slot, mine), image, &leader, host.chain().version)?;
            proof.into_iter().for_each(|proof| host.log_rival(proof));
            Some(())
        })
        .await
    }
}
