//! Compares old blocks with a peer's when repair asks for that, as the node does.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use keelway_fragment::PublicKey;
use keelway_peers::{Answer, Request};
use keelway_repair::Repairer;
use keelway_repair::local::{Chain, LocalLog};
use keelway_repair::rivals::{Sides, compare};
use keelway_sequencer::Arrival;
use keelway_types::CheckedProof;

use crate::Tally;
use crate::caller::Task;
use crate::entrance::Entrance;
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
        let sides = SimSides { fetcher: self.fetcher.clone(), peer, proofs: RefCell::default() };
        let task = Task::new(async move { (compare(&sides, slots).await, sides.proofs.take()) });
        self.running.push((peer, task));
    }

    /// Returns whether any has ended.
    pub fn step(
        &mut self,
        repairer: &mut Repairer,
        entrance: &Entrance,
        now: Duration,
        tally: &mut Tally,
    ) -> bool {
        let before = self.running.len();
        self.running.retain_mut(|(peer, task)| {
            let Some((compared, proofs)) = task.poll() else { return true };
            for proof in proofs {
                tally.note("other version found by comparing");
                entrance.enter(Arrival::Proof(proof));
            }
            repairer.on_compared(*peer, compared, now);
            false
        });
        self.running.len() < before
    }
}

struct SimSides {
    fetcher: Fetcher,
    peer: PublicKey,
    proofs: RefCell<Vec<CheckedProof>>,
}

impl Sides for SimSides {
    async fn ask(&self, request: Request, _: usize) -> Option<Answer> {
        self.fetcher.caller.call(self.peer, request).await.ok()
    }

    async fn with_log<T>(&self, work: impl FnOnce(&LocalLog, &Chain) -> T) -> T {
        let chain = Chain { schedule: self.fetcher.schedule.get(), version: CHAIN_VERSION };
        work(&LocalLog::new(self.fetcher.archive.clone()), &chain)
    }

    fn log_rival(&self, proof: CheckedProof) {
        self.proofs.borrow_mut().push(proof);
    }
}
