//! Fetches the late blocks that repair asks for, and gives them to the ledger, as the node does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use keelway_fragment::PublicKey;
use keelway_ledger::Ledger;
use keelway_repair::{LateBlock, LateEnd};
use keelway_sequencer::LatePart;
use keelway_transfer::draft::Draft;
use keelway_types::{Now, Window};
use rand::Rng;

use crate::caller::Task;
use crate::fetch::Fetcher;

/// A block takes several steps, so that faults can strike in the middle of it.
const MOST_PARTS_A_STEP: usize = 4;

/// `None` is a part that could not be read.
type Parts = Box<dyn Iterator<Item = Option<LatePart>>>;

/// Fetches go by the numbers that repair gave them.
pub(crate) struct LateFetches {
    pub proofs: Vec<LatePart>,
    /// For the owner: the blocks whose slots had not ended.
    pub unended: Vec<LatePart>,
    fetcher: Fetcher,
    running: BTreeMap<u64, Task<(Draft, BTreeSet<PublicKey>)>>,
    /// The ledger takes one block at a time.
    fetched: VecDeque<(LateEnd, Parts)>,
}

impl LateFetches {
    pub fn new(fetcher: Fetcher) -> Self {
        Self {
            proofs: Vec::new(),
            unended: Vec::new(),
            fetcher,
            running: BTreeMap::new(),
            fetched: VecDeque::new(),
        }
    }

    pub fn start(&mut self, block: LateBlock) {
        let LateBlock { number, slot, id, leader, .. } = block;
        let fetcher = self.fetcher.clone();
        let task = Task::new(async move {
            let draft = fetcher.drafts().for_log((slot, id), leader);
            let givers = fetcher.ask_peers(slot, &draft, block.plan()).await.givers;
            (draft, givers)
        });
        self.running.insert(number, task);
    }

    pub fn cancel(&mut self, number: u64) {
        self.running.remove(&number);
        self.fetched.retain(|(fetched, _)| fetched.number != number);
    }

    /// If a fetch has ended, returns how.
    pub fn step(
        &mut self,
        ledger: &mut Ledger,
        window: Window,
        now: Now,
        rng: &mut impl Rng,
    ) -> Option<LateEnd> {
        self.proofs.drain(..).for_each(|proof| _ = ledger.log_late(proof, now));
        self.running.retain(|&number, task| {
            let Some((draft, givers)) = task.poll() else { return true };
            let parts: Parts = match draft.finish_late() {
                Ok(parts) if !ledger.sequencer().lacking(window).has_ended(draft.slot()) => {
                    self.unended.extend(parts.flatten());
                    Box::new(std::iter::empty())
                }
                Ok(parts) => Box::new(parts.map(Result::ok)),
                Err(_) => Box::new(std::iter::once(None)),
            };
            self.fetched.push_back((LateEnd { number, is_logged: false, givers }, parts));
            false
        });
        let (_, parts) = self.fetched.front_mut()?;
        let is_logged =
            (0..rng.random_range(1..=MOST_PARTS_A_STEP)).find_map(|_| match parts.next() {
                Some(part) => {
                    (!part.is_some_and(|part| ledger.log_late(part, now))).then_some(false)
                }
                None => Some(true),
            })?;
        self.fetched.pop_front().map(|(end, _)| LateEnd { is_logged, ..end })
    }
}
