//! Checks a block backwards from its id, without I/O.
//!
//! The id is the last set's root, and each set names the root before it. So every set is checked
//! against a root that is already trusted, whoever sent it, and sets can come from several sources.

use bytes::Bytes;
use keelway_fragment::{Root, WholeSet};
use keelway_signature::PublicKey;
use rangemap::RangeSet;

use crate::message::Request;
use crate::serve::{Store, chain};

/// The part of a block that has been found so far.
#[derive(Debug)]
pub struct BlockFetch {
    slot: u64,
    id: Root,
    /// Last set first.
    sets: Vec<WholeSet>,
    parity: RangeSet<u32>,
}

/// A set whose bytes give its root.
#[derive(Debug)]
pub struct CheckedSet(WholeSet);

impl CheckedSet {
    /// Rebuilds the set in `image`. Its signature is checked if the slot's leader is still known.
    pub fn new(image: Bytes, leader: Option<&PublicKey>) -> Option<Self> {
        let set = WholeSet::from_image(image).ok()?;
        let is_sound = match leader {
            Some(leader) => set.is_signed_by(leader),
            None => set.fragments().first()?.view().root() == *set.root(),
        };
        is_sound.then_some(Self(set))
    }

    /// The set with `root` and those before it, as far as the node's own log has them.
    pub fn chain_in(store: &(impl Store + ?Sized), slot: u64, root: &Root) -> Vec<Self> {
        chain(store, slot, root, u32::MAX).into_iter().map(Self).collect()
    }

    /// Its root.
    pub fn root(&self) -> Root {
        *self.0.root()
    }

    /// How many data indices it covers.
    pub fn indices(&self) -> u32 {
        self.0.coding().shape.k.into()
    }
}

impl BlockFetch {
    /// Starts with nothing.
    pub fn new(slot: u64, id: Root) -> Self {
        Self { slot, id, sets: Vec::new(), parity: RangeSet::new() }
    }

    /// The root of the next set needed. `None` once the block is whole.
    pub fn wanted_root(&self) -> Option<Root> {
        match self.sets.last() {
            None => Some(self.id),
            Some(set) => (set.key().index > 0).then(|| *set.chained_root()),
        }
    }

    /// The request for about `indices` more data indices. `None` once the block is whole.
    pub fn request(&self, indices: u32) -> Option<Request> {
        Some(Request::Chain { slot: self.slot, root: self.wanted_root()?, indices })
    }

    /// Adds `set` if it is the next one needed, and fits the sets after it.
    pub fn add(&mut self, CheckedSet(set): CheckedSet) -> bool {
        let coding = set.coding();
        let parity = coding.first_parity..coding.first_parity + u32::from(coding.shape.m);
        let fits = match self.sets.last() {
            None => set.ends_block(),
            Some(next) => {
                !set.ends_block()
                    && set.end() == next.key().index
                    && set.parent_offset() == next.parent_offset()
            }
        };
        let is_next = set.key().slot == self.slot && Some(*set.root()) == self.wanted_root();
        let is_added = is_next && fits && !self.parity.overlaps(&parity);
        if is_added {
            self.parity.insert(parity);
            self.sets.push(set);
        }
        is_added
    }

    /// The block's slot.
    pub fn slot(&self) -> u64 {
        self.slot
    }

    /// The block's sets from index 0, if it is whole.
    pub fn block(&self) -> Option<Vec<WholeSet>> {
        self.wanted_root().is_none().then(|| self.sets.iter().rev().cloned().collect())
    }
}
