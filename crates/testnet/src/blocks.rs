//! What one process knows of recent slots, shared by its leader, its forgers and its checker.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use keelway_fragment::Root;
use parking_lot::Mutex;

use crate::run::Run;
use crate::traffic::{BlockIds, BlockPlan, Chain, SignedBlock};

/// More than a long outage. Any other slot is worked out again from the seed.
const ROUNDS_KEPT: usize = 2048;
/// Of the largest set, 67:67.
const POSITIONS: usize = 134;
const SAMPLES_PER_ROUND: usize = 128;

pub(crate) struct KnownSlot {
    pub plan: BlockPlan,
    /// For each set, when this process sent its k-th position.
    ready_us: Vec<AtomicU64>,
    /// For each fragment, when it was first sent, if that is being noted. It reaches 71 minutes.
    sent_us: OnceLock<Vec<AtomicU32>>,
    signed: OnceLock<Signed>,
    whole: OnceLock<Weak<SignedBlock>>,
}

/// What is kept of a block's fragments.
pub(crate) struct Signed {
    /// Each set's root and chained root.
    pub roots: Vec<(Root, Root)>,
    /// Fragments from all over an honest block, in order, and too few to recover a set.
    pub samples: Vec<Vec<u8>>,
}

impl Signed {
    fn of(block: &SignedBlock, chain: &Chain) -> Self {
        let fragments = block.sets.iter().flat_map(|set| &set.fragments);
        let samples = SAMPLES_PER_ROUND / chain.seats.count as usize;
        let step = (fragments.clone().count() / samples).max(4) | 1;
        let samples =
            fragments.step_by(step).filter(|_| block.plan.lie.is_none()).cloned().collect();
        let roots = block.sets.iter().map(|set| set.root).zip(block.chained_roots.iter().copied());
        Self { roots: roots.collect(), samples }
    }
}

impl KnownSlot {
    pub fn keep(&self, block: &Arc<SignedBlock>, chain: &Chain) {
        self.signed.get_or_init(|| Signed::of(block, chain));
        self.whole.get_or_init(|| Arc::downgrade(block));
    }

    /// All its fragments, from when this process signs them until it has sent them.
    pub fn whole(&self) -> Option<Arc<SignedBlock>> {
        self.whole.get()?.upgrade()
    }

    pub fn if_signed(&self) -> Option<&Signed> {
        self.signed.get()
    }

    /// Signs the block first if this process has not, which takes long.
    pub fn signed(&self, run: &Run) -> &Signed {
        self.signed.get_or_init(|| {
            Signed::of(&run.signer().sign(self.plan.slot).expect("it has a plan"), &run.plan.chain)
        })
    }

    pub fn note_ready(&self, set: usize, at_us: u64) {
        self.ready_us[set].store(at_us, Ordering::Release);
    }

    pub fn ready_us(&self, set: usize) -> u64 {
        self.ready_us[set].load(Ordering::Acquire)
    }

    pub fn note_sent(&self, set: usize, position: u8, at_us: u64) {
        let unsent = || (0..self.plan.sets.len() * POSITIONS).map(|_| u32::MAX.into()).collect();
        self.sent_us.get_or_init(unsent)[set * POSITIONS + usize::from(position)]
            .fetch_min(at_us.try_into().unwrap_or(u32::MAX), Ordering::Release);
    }

    /// When a node could first have had a fragment: by its own packet, or by recovering its set.
    pub fn available_us(&self, set: usize, position: u8) -> u64 {
        let sent =
            self.sent_us.get().and_then(|all| all.get(set * POSITIONS + usize::from(position)));
        let sent = sent.map(|at| at.load(Ordering::Acquire)).filter(|&at| at != u32::MAX);
        let ready =
            self.ready_us.get(set).map(|at| at.load(Ordering::Acquire)).filter(|&at| at > 0);
        sent.map(u64::from).into_iter().chain(ready).min().unwrap_or(0)
    }

    /// When the last set became ready.
    pub fn all_ready_us(&self) -> u64 {
        (0..self.ready_us.len()).map(|set| self.ready_us(set)).max().unwrap_or(0)
    }
}

#[derive(Default)]
pub(crate) struct Blocks {
    kept: Mutex<Kept>,
    pub ids: BlockIds,
}

#[derive(Default)]
struct Kept {
    by_slot: HashMap<u64, Arc<KnownSlot>>,
    oldest_first: VecDeque<u64>,
}

impl Blocks {
    /// The slot, if it is at hand.
    pub fn peek(&self, slot: u64) -> Option<Arc<KnownSlot>> {
        self.kept.lock().by_slot.get(&slot).cloned()
    }

    /// The slot, unless its leader signs nothing.
    pub fn get(&self, chain: &Chain, slot: u64) -> Option<Arc<KnownSlot>> {
        self.peek(slot).or_else(|| {
            let plan = chain.plan(slot)?;
            let ready_us = plan.sets.iter().map(|_| AtomicU64::new(0)).collect();
            let known = Arc::new(KnownSlot {
                plan,
                ready_us,
                sent_us: OnceLock::new(),
                signed: OnceLock::new(),
                whole: OnceLock::new(),
            });
            let Kept { by_slot, oldest_first } = &mut *self.kept.lock();
            if oldest_first.len() == ROUNDS_KEPT * chain.seats.count as usize {
                by_slot.remove(&oldest_first.pop_front()?);
            }
            let entry = by_slot.entry(slot).or_insert_with(|| {
                oldest_first.push_back(slot);
                known
            });
            Some(entry.clone())
        })
    }
}
