//! Checks a block backwards from its id, without I/O.
//!
//! The id is the last set's root, and each set names the root before it. So every set is checked
//! against a root that is already trusted, whoever sent it, and sets can come from several sources.

use bytes::Bytes;
use keelway_fragment::{Root, SignedSet, WholeSet};
use keelway_signature::PublicKey;
use keelway_types::{Claim, ConflictKind, MAX_SETS_PER_SLOT};
use rangemap::RangeSet;

/// Holds the sets of a block to the [rules](ConflictKind) between them. It keeps none of their bytes.
#[derive(Debug)]
pub struct BlockCheck {
    chain_version: u16,
    slot: u64,
    pub(crate) id: Root,
    /// The set that was added last.
    front: Option<Claim>,
    sets: usize,
    parity: RangeSet<u32>,
    is_broken: bool,
    /// How many sets are wanted, if it checks only a stretch of a block.
    stretch: Option<usize>,
}

impl BlockCheck {
    /// Starts with nothing.
    pub fn new(chain_version: u16, slot: u64, id: Root) -> Self {
        let parity = RangeSet::new();
        Self {
            chain_version,
            slot,
            id,
            front: None,
            sets: 0,
            parity,
            is_broken: false,
            stretch: None,
        }
    }

    /// Wants only so many sets, back from the one with `last_root`, of a block that was checked before.
    pub fn of_stretch(chain_version: u16, slot: u64, last_root: Root, sets: usize) -> Self {
        Self { stretch: Some(sets), ..Self::new(chain_version, slot, last_root) }
    }

    /// The root of the next set needed. `None` once the block is whole, or known to break a rule.
    pub fn wanted_root(&self) -> Option<Root> {
        match &self.front {
            _ if self.is_broken || self.stretch == Some(self.sets) => None,
            None => Some(self.id),
            Some(front) => (front.key.index > 0).then_some(front.chained_root),
        }
    }

    /// Adds `set`, whose bytes must give its root, if it is the next one needed and fits the sets
    /// after it. If it is needed and does not fit, no source can have a better one.
    pub fn add(&mut self, set: &WholeSet) -> bool {
        if Some(*set.root()) != self.wanted_root() {
            return false;
        }
        let parity = set.coding().first_parity..set.coding().parity_end();
        let claim = Claim::of_whole(set);
        let joins = match &self.front {
            None => set.ends_block() || self.stretch.is_some(),
            Some(next) => {
                claim.end() == next.key.index && ConflictKind::between(&claim, next).is_none()
            }
        };
        self.is_broken = !joins
            || (set.chain_version(), set.key().slot) != (self.chain_version, self.slot)
            || self.parity.overlaps(&parity)
            || self.sets == MAX_SETS_PER_SLOT;
        if !self.is_broken {
            self.sets += 1;
            self.parity.insert(parity);
            self.front = Some(claim);
        }
        !self.is_broken
    }

    /// Whether the id is known to be no valid block's.
    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    /// The slot and id of the block's parent, if the block is whole.
    pub fn parent(&self) -> Option<(u64, Root)> {
        let first = self.front.as_ref().filter(|front| front.key.index == 0)?;
        Some((first.parent_slot()?, first.chained_root))
    }
}

/// The sets in a peer's answer, for as long as they chain back from `root` and `leader` signed them.
///
/// A set is rebuilt only once its claimed root is the right one, so a liar wastes one at most.
pub fn proven_sets(
    images: Vec<Bytes>,
    mut root: Root,
    leader: PublicKey,
) -> impl Iterator<Item = SignedSet> {
    let chained = images.into_iter().map_while(move |image| {
        let set = WholeSet::from_image(image).ok().filter(|set| *set.root() == root)?;
        root = *set.chained_root();
        Some(set)
    });
    SignedSet::check_all(chained.collect(), &leader).into_iter()
}
