//! Gets one slot's whole block from one validator.
//!
//! A validator has one version of a slot, so no other validator's shreds are mixed in.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_fragment::{
    Authentic, Copied, Fragment, Hashed, Offer, PartialSet, ProvenData, Workspace,
};
use keelway_signature::PublicKey;

use crate::wire::Want;

/// Sent together, like a set's requests in a repair.
const SHREDS_AT_ONCE: usize = 32;
/// A round asks once for each shred that is lacking.
const MOST_VAIN_ROUNDS: u32 = 16;
/// Enough for heavy loss each way. A validator that trickles gets no more.
const MOST_REQUESTS_PER_SHRED: usize = 16;

/// A block of which the last shred has come.
#[derive(Debug)]
pub struct Download {
    /// Its slot.
    pub slot: u64,
    /// The validator that gives it.
    pub giver: PublicKey,
    leader: PublicKey,
    sets: BTreeMap<u32, PartialSet>,
    /// For each data index, whether it has come.
    held: Vec<bool>,
    lacking: usize,
    /// This round has asked for the indices below this one.
    next: usize,
    /// When the last request's answer is overdue.
    overdue_at: Duration,
    vain_rounds: u32,
    requests: usize,
}

impl Download {
    /// `None` unless this is the shred that ends a block, and the `leader` signed it.
    pub(crate) fn new(last: Fragment<'_>, giver: PublicKey, leader: PublicKey) -> Option<Self> {
        let shreds = last.ends_block().then(|| last.index() as usize + 1)?;
        let mut download = Self {
            slot: last.slot(),
            giver,
            leader,
            sets: BTreeMap::new(),
            held: vec![false; shreds],
            lacking: shreds,
            next: 0,
            overdue_at: Duration::ZERO,
            vain_rounds: 0,
            requests: 0,
        };
        download.take(last).map(|()| download)
    }

    /// How many shreds the block has.
    pub(crate) fn len(&self) -> usize {
        self.held.len()
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.lacking == 0
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.vain_rounds > MOST_VAIN_ROUNDS || self.requests > MOST_REQUESTS_PER_SHRED * self.len()
    }

    /// Keeps a data shred of its slot, if that is new and authentic and has the root of its set.
    pub(crate) fn take(&mut self, shred: Fragment<'_>) -> Option<()> {
        let held =
            self.held.get_mut(shred.index() as usize).filter(|it| !**it && shred.is_data())?;
        match self.sets.get_mut(&shred.key().index) {
            Some(set) => {
                let offer = set.offer(Copied::new(&Hashed::new(shred).climb()));
                (offer == Offer::Added).then_some(())?
            }
            None => {
                let set = PartialSet::new(Authentic::check(shred, &self.leader)?);
                self.sets.insert(shred.key().index, set);
            }
        }
        (*held, self.lacking, self.vain_rounds) = (true, self.lacking - 1, 0);
        Some(())
    }

    /// Has `send` make the requests that are due. That returns how long their answers may take, or `None` if it can't send now.
    pub(crate) fn step(
        &mut self,
        mut send: impl FnMut(&[Want]) -> Option<Duration>,
        now: Duration,
    ) {
        if self.next == self.len() && now >= self.overdue_at {
            (self.next, self.vain_rounds) = (0, self.vain_rounds + 1);
        }
        while self.next < self.len() {
            let lacking = (self.next..self.len()).filter(|&index| !self.held[index]);
            let indices = Vec::from_iter(lacking.take(SHREDS_AT_ONCE));
            let wants = Vec::from_iter(indices.iter().map(|&index| Want::Shred(index as u32)));
            if !wants.is_empty() {
                let Some(timeout) = send(&wants) else { return };
                (self.overdue_at, self.requests) = (now + timeout, self.requests + wants.len());
            }
            self.next = indices.last().map_or(self.len(), |last| last + 1);
        }
    }

    /// The block's sets in order, if its shreds make whole ones. It costs as much as encoding the block.
    pub fn into_sets(self) -> Option<Vec<ProvenData>> {
        let (mut workspace, mut parity_end) = (Workspace::default(), 0);
        let proven = self.sets.into_values().map(|set| {
            let set = ProvenData::of(&set, parity_end, &mut workspace)?;
            parity_end = set.coding().parity_end();
            Some(set)
        });
        proven.collect()
    }
}
