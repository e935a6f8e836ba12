//! Leaders who sign far more for one slot than a node may log or relay.

use anyhow::Result;
use bytes::Bytes;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::findings::hold;
use crate::node::folder_bytes;
use crate::record::{Conduct, MOST_SETS, Sent, SignedSlot};
use crate::run::Audit;
use crate::wire::Draft;

const MOST_LOGGED_BYTES: u64 = 200_000_000;
const MOST_RELAYED: usize = 196_608;
/// 260 MB in sets of 67 data fragments.
const LARGE_SETS: usize = 4000;
/// So many packets fit the sockets' buffers.
const IN_FLIGHT: usize = 256;

impl Audit {
    pub async fn try_sprawl(&mut self, sent: &mut Sent) -> Result<()> {
        let slot = self.free_slot().max(sent.slots.keys().last().map_or(0, |last| last + 2));
        // Data ranges that overlap, and then parity ranges, so that indices run out in neither.
        let large = |at| Draft { k: 67, m: 1, ..Draft::usual(slot, at as u32, 1) };
        self.sprawl("overlap", (0..LARGE_SETS).map(large).collect(), sent).await?;
        let slot = self.free_slot().max(slot + 2);
        let wide = |at| Draft { k: 1, m: 67, ..Draft::usual(slot, at as u32, 1) };
        self.sprawl("parity_overlap", (0..MOST_SETS).map(wide).collect(), sent).await
    }

    /// Sends the fewest fragments that recover each set, from the last set to the first.
    async fn sprawl(
        &mut self,
        lie: &'static str,
        drafts: Vec<Draft>,
        sent: &mut Sent,
    ) -> Result<()> {
        let (slot, node) = (drafts[0].slot, &self.nodes[0]);
        let (key, before) =
            (self.setup.chain.leader(slot), (folder_bytes(&node.data), node.forwarded()));
        let mut signed = SignedSlot { conduct: Conduct::Sprawl, sets: Vec::new() };
        for drafts in drafts.rchunks(IN_FLIGHT) {
            let seal = |draft: &Draft| draft.code(draft.start.into()).seal([1; 32], &key);
            let mut packets = Vec::<Bytes>::new();
            for (truth, fragments) in drafts.par_iter().map(seal).collect::<Vec<_>>() {
                sent.fragments.extend(fragments.iter().map(|fragment| xxh3_64(fragment)));
                packets.extend(fragments.into_iter().rev().take(drafts[0].k));
                signed.sets.push(truth);
            }
            for packets in packets.chunks(IN_FLIGHT) {
                self.outcomes(packets).await?;
            }
        }
        sent.slots.insert(slot, signed);
        self.idle(1600..1601).await;
        let node = &self.nodes[0];
        let (bytes, relayed) =
            (folder_bytes(&node.data).saturating_sub(before.0), node.forwarded() - before.1);
        let figure = format!("{lie}: the log grew by {bytes} bytes, and {relayed} were relayed");
        hold!(
            self.findings,
            "slot-bounds",
            bytes <= MOST_LOGGED_BYTES && relayed <= MOST_RELAYED,
            "{figure}"
        );
        self.findings.figures.push(figure);
        Ok(())
    }
}
