//! Whole blocks by slot range, oldest first, from this log and from peers.
//!
//! Sources list the blocks that they hold, and each listed block is fetched by its id. To pass over
//! a slot is an answer too, so every peer that can be reached is asked about it first. A listing is
//! only a claim, so what is missing is told by the parent links of checked blocks alone.
//!
//! For example, slots 5 to 7 are asked for and nobody lists them. If block 8 names 4 as its parent
//! they look skipped, but 8 may be a fork. So the links of the next blocks are read too, and if one
//! names 7, all three are a gap. Above a longer fork, the log or a peer lists the link.
//! With several seats, only later blocks of a slot's own seat can show that it was skipped.
//! No gap is named unless a peer answers at that time.

mod again;
mod far;
mod far_parent;
mod first_block;
mod holes;
mod last_round;
mod later_blocks;
mod listing;
mod search;
mod source;
mod wanted;

use std::ops::Range;
use std::time::Duration;

use keelway_fragment::Root;
use keelway_sequencer::FarLink;
use keelway_signature::PublicKey;
use keelway_types::{Seats, SlotSet};

pub use self::far_parent::{FarParent, find_far_parent};
pub use self::first_block::FirstBlock;
pub use self::holes::History;
pub use self::listing::Listing;
use crate::{Miss, Plan, Report};

/// A block's slot and id.
pub type BlockName = (u64, Root);

/// A node's log and its peers. Trouble of the node's own is an error, never an empty answer.
pub trait Sources {
    /// A checked block.
    type Block;
    /// What ends the whole call.
    type Error;

    /// The other members, likeliest to answer first.
    fn peers(&self) -> Vec<PublicKey>;
    /// The other nodes of this member, such as its spares. They are asked as peers are, but their answers
    /// don't show that the node reaches the cluster.
    fn relatives(&self) -> Vec<PublicKey> {
        Vec::new()
    }
    /// The time on any monotonic clock.
    fn now(&self) -> Duration;
    /// The chain's current slot.
    fn tip(&self) -> u64;
    /// Which seat each slot has.
    fn seats(&self) -> Seats {
        Seats::ONE
    }
    /// The slot's scheduled leader.
    fn leader(&self, slot: u64) -> Option<PublicKey>;
    /// The slots that have no [leader](Self::leader). No peer's block of them is listed.
    fn unscheduled(&self) -> SlotSet {
        SlotSet::default()
    }
    /// The error for a hole that can't be judged, because no peer answers.
    fn cut_off(&self) -> Self::Error;
    /// Whether the peers can't speak for the cluster even if all answer. A spare's primary may be cut
    /// off, and a first node may not have met the other members.
    fn is_cut_off_from_members(&self) -> bool {
        false
    }
    /// Whether the peers are only the few nodes that a spare or an observer follows. Any other member may
    /// hold a fork's block of a slot that they leave empty, so such a slot is a gap.
    fn is_downstream(&self) -> bool {
        false
    }
    /// Whether the node has been without contact to any member at some time in the call.
    fn has_been_cut_off(&self) -> bool {
        false
    }
    /// Waits some seconds at most for spares that may be about to follow this node.
    fn await_spares(&self) -> impl Future<Output = ()> + Send {
        async {}
    }
    /// Lists the log.
    fn list_log(
        &self,
        slots: Range<u64>,
    ) -> impl Future<Output = Result<Listing, Self::Error>> + Send;
    /// Asks a peer about these runs of slots, which are in order.
    fn list_peer(
        &self,
        peer: PublicKey,
        slots: Vec<Range<u64>>,
        patience: Duration,
    ) -> impl Future<Output = Result<Result<Listing, Miss>, Self::Error>> + Send;
    /// The same for one run, with the blocks of slots that have no [leader](Self::leader) too.
    fn list_peer_in_any_epoch(
        &self,
        peer: PublicKey,
        slots: Range<u64>,
        patience: Duration,
    ) -> impl Future<Output = Result<Result<Listing, Miss>, Self::Error>> + Send {
        self.list_peer(peer, vec![slots], patience)
    }
    /// The last block before a halt may be in this slot, so its leader is needed however old it is.
    fn note_halt(&self, _slot: u64) {}
    /// See [`Transfers::is_overloaded`](crate::Transfers::is_overloaded).
    fn is_overloaded(&self) -> bool {
        false
    }
    /// Waits until one more peer may be called in a search of the whole cluster.
    fn pace(&self) -> impl Future<Output = ()> + Send {
        async {}
    }
    /// The far links that a peer, or with `None` the log, claims to parents from `first_slot` on.
    fn far_links(
        &self,
        peer: Option<PublicKey>,
        first_slot: u64,
        patience: Duration,
    ) -> impl Future<Output = Result<Result<Vec<FarLink>, Miss>, Self::Error>> + Send;
    /// The parent that a block of the log names, if that can be told without reading the block.
    fn logged_parent(&self, _: BlockName) -> impl Future<Output = Option<BlockName>> + Send {
        async { None }
    }
    /// The slots that blocks of the log name as their parents from over [`keelway_types::ANCHOR_SLOTS`] slots above.
    fn far_parents(&self) -> SlotSet;
    /// Says that [`Self::fetch`] will soon be called for this block, which only peers list.
    fn fetch_ahead(&self, _block: BlockName, _plan: Plan) {}
    /// Gets the block from the log or else from peers. What those did goes in `report`.
    fn fetch(
        &self,
        block: BlockName,
        plan: Plan,
        report: &mut Report,
    ) -> impl Future<Output = Result<Fetched<Self::Block>, Self::Error>> + Send;
}

/// What came of [`Sources::fetch`].
#[derive(Debug)]
pub enum Fetched<B> {
    /// The block, and the parent that it names.
    Block(B, BlockName),
    /// No source gave it.
    Missing,
    /// The log can't be read where it has the block, and no peer made up for that.
    Damaged,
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
        /// The id of the block in the last of them, if a child or a source names it.
        id: Option<Root>,
    },
}
