//! Whole blocks by slot range, oldest first, from this log and from peers.
//!
//! Sources list the blocks that they hold, and each listed block is fetched by its id. A listing is
//! only a claim, so what is missing is told by the parent links of checked blocks alone. A few peers
//! are asked at first, and the rest only where those links show a hole.
//!
//! For example, slots 5 to 7 are asked for and nobody lists them. If block 8 names 4 as its parent
//! they look skipped, but 8 may be a fork. So the links of the next blocks are read too, and if one
//! names 7, all three are a gap. Above a longer fork, the log or a peer lists the link.
//! No gap is named unless a peer answers at that time.

mod far;
mod holes;
mod search;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use keelway_fragment::Root;
use keelway_reassembly::{ConflictKind, FarLink, SlotSet};
use keelway_signature::PublicKey;

pub use self::holes::History;
use crate::{Plan, Report};
use keelway_peers::checked::Page;

/// A block's slot and id.
pub type BlockName = (u64, Root);

/// The first blocks that a source holds of some slots.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// Each block's id, by slot.
    pub blocks: BTreeMap<u64, Root>,
    /// A kind of conflict that ends the slot, for each slot of which it has such a proof.
    pub proofs: BTreeMap<u64, ConflictKind>,
    /// Where to ask on from.
    pub next: u64,
}

impl From<Page> for Listing {
    fn from(Page { held, listed_below, .. }: Page) -> Self {
        let proofs = held.iter().filter(|(_, held)| held.is_conflicted());
        let proofs = proofs
            .map(|(&slot, held)| {
                (slot, ConflictKind::ALL[held.proof_kinds.trailing_zeros() as usize])
            })
            .collect();
        let blocks = held.into_iter().filter_map(|(slot, held)| Some((slot, held.id?)));
        Self { blocks: blocks.collect(), proofs, next: listed_below }
    }
}

/// A node's log and its peers.
pub trait Sources {
    /// A checked block.
    type Block;
    /// What ends the whole call.
    type Error;

    /// The other members, likeliest to answer first.
    fn peers(&self) -> Vec<PublicKey>;
    /// The time on any monotonic clock.
    fn now(&self) -> Duration;
    /// The error for a hole that can't be judged, because no peer answers.
    fn cut_off(&self) -> Self::Error;
    /// Asks a peer, or with `None` the log. It returns `None` if there is no answer.
    fn list(
        &self,
        peer: Option<PublicKey>,
        slots: Range<u64>,
    ) -> impl Future<Output = Option<Listing>> + Send;
    /// The far links that a peer, or with `None` the log, claims to parents from `first_slot` on.
    fn far_links(
        &self,
        _peer: Option<PublicKey>,
        _first_slot: u64,
    ) -> impl Future<Output = Vec<FarLink>> + Send {
        async { Vec::new() }
    }
    /// The parent that a block of the log names, if that can be told without reading the block.
    fn logged_parent(&self, _: BlockName) -> impl Future<Output = Option<BlockName>> + Send {
        async { None }
    }
    /// The slots that blocks of the log name as their parents from over [`keelway_reassembly::ANCHOR_SLOTS`] slots above.
    fn far_parents(&self) -> SlotSet;
    /// Says that [`Self::fetch`] will soon be called for this block, which only peers list.
    fn fetch_ahead(&self, _block: BlockName, _plan: Plan) {}
    /// The block and the parent that it names, from the log or else from peers. What those
    /// did goes in `report`.
    fn fetch(
        &self,
        block: BlockName,
        plan: Plan,
        report: &mut Report,
    ) -> impl Future<Output = Result<Option<(Self::Block, BlockName)>, Self::Error>> + Send;
}

/// One step of a [`History`].
#[derive(Debug, PartialEq, Eq)]
pub enum Step<B> {
    /// The next block. Its parent came before it, is older than the range, or was named as missing.
    Block(B),
    /// Slots that may have blocks which can't be had.
    Missing {
        /// Never empty.
        slots: Range<u64>,
        /// The id that a child gives to the block in the last of them.
        id: Option<Root>,
    },
}
