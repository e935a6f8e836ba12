//! Compares old blocks with a peer's when repair asks for that, as the node does.

use std::ops::Range;

use keelway_fragment::PublicKey;
use keelway_ledger::Ledger;
use keelway_peers::{Answer, Request};
use keelway_reassembly::{CheckedProof, Now};
use keelway_repair::Repairer;
use keelway_repair::local::LocalLog;
use keelway_transfer::history::Sources;

use crate::Tally;
use crate::caller::Task;
use crate::fetch::Fetcher;
use crate::scenario::CHAIN_VERSION;

/// The slots that were covered, unless the peer failed, and the proofs that were found.
type Compared = (Option<Range<u64>>, Vec<CheckedProof>);

pub(crate) struct Comparisons {
    fetcher: Fetcher,
    running: Vec<(PublicKey, Task<Compared>)>,
}

impl Comparisons {
    pub fn new(fetcher: Fetcher) -> Self {
        Self { fetcher, running: Vec::new() }
    }

    pub fn start(&mut self, peer: PublicKey, slots: Range<u64>) {
        let fetcher = self.fetcher.clone();
        let task = Task::new(async move {
            let mut proofs = Vec::new();
            (compare(&fetcher, peer, slots, &mut proofs).await, proofs)
        });
        self.running.push((peer, task));
    }

    /// Returns whether any has ended.
    pub fn step(
        &mut self,
        repairer: &mut Repairer,
        ledger: &mut Ledger,
        now: Now,
        tally: &mut Tally,
    ) -> bool {
        let before = self.running.len();
        self.running.retain_mut(|(peer, task)| {
            let Some((compared, proofs)) = task.poll() else { return true };
            for proof in proofs {
                tally.note("other version found by comparing");
                ledger.log_rival(&proof, now);
            }
            repairer.on_compared(*peer, compared, now.monotonic);
            false
        });
        self.running.len() < before
    }
}

async fn compare(
    fetcher: &Fetcher,
    peer: PublicKey,
    slots: Range<u64>,
    proofs: &mut Vec<CheckedProof>,
) -> Option<Range<u64>> {
    let listing = fetcher.list(Some(peer), slots.clone()).await?;
    let log = LocalLog::new(fetcher.archive.clone());
    for (slot, mine, root) in log.rivals_among(&listing.blocks) {
        let Some(leader) = fetcher.schedule.get().leader(slot).copied() else { continue };
        let answer = fetcher.caller.call(peer, Request::Chain { slot, root, indices: 1 }).await;
        let Ok(Answer::Chain(images)) = answer else { return None };
        let image = images.into_iter().next()?;
        proofs.extend(log.judge_rival((slot, mine), image, &leader, CHAIN_VERSION)?);
    }
    Some(slots.start..listing.next.min(slots.end))
}
