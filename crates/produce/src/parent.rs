//! Which block a leader may build on, as a pure function of the log and of what partners have listed.
//!
//! A block on an old parent takes every newer one off the chain. But any partner may lie or be slow, so a
//! few of them can only delay the answer, and only once after each start or silence.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keelway_proto::BlockName;
use keelway_types::{FURTHEST_PARENT_SLOTS, Seats};
use tokio::time::Instant;

/// For how long a block that few partners name is awaited.
const WAIT_FOR_FEW: Duration = Duration::from_secs(2);
/// The same, if the node would otherwise begin a chain.
const WAIT_BEFORE_FIRST: Duration = Duration::from_secs(30);

/// What a node's partners have listed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lists {
    /// When they had first done so after the last start or silence.
    pub listed_at: Instant,
    /// For each its weight, and its newest blocks.
    pub named: Arc<[(u128, Vec<BlockName>)]>,
    /// Enough members to start a cluster have listed no block below this slot.
    pub empty_below: u64,
}

/// How far the fetch of a block from before the window has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fetched {
    /// It is under way.
    Coming,
    /// The block is whole, and its leader has signed it.
    Checked,
    /// No peer gave it.
    Absent,
    /// It can't be checked, since the node does not know its slot's leader.
    Unscheduled,
}

/// Why no parent can be offered now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Doubt {
    #[error("the node is still getting its peers' block of slot {0}")]
    Lacks(u64),
    #[error(
        "its peers' newest block is in slot {0}, whose leader the node does not know; give it that epoch"
    )]
    LacksLeader(u64),
    #[error(
        "the chain's newest block is in slot {0}, and under Solana's rules no parent can be over 65,535 slots back"
    )]
    TooFar(u64),
    #[error("the chain has begun in the later slot {0}, so this block would begin a second one")]
    BeganLater(u64),
    #[error(
        "the node has no block, and too few members have said that they have none; on a new chain, \
         --cold-start overrides this"
    )]
    MayHaveBegun,
    #[error(
        "the node has no block, but its primary or spare has named one; start that node, or name the \
         parent. On a new chain, --cold-start overrides this"
    )]
    HasBegun,
}

#[derive(Clone, Debug)]
pub(crate) struct Evidence {
    /// The slot to be led.
    pub slot: u64,
    pub seats: Seats,
    /// The chain's rules let a block name a parent that is further back than it can state.
    pub spans_halts: bool,
    /// Repair brings the blocks from this slot on. Older ones are fetched by id.
    pub first: u64,
    /// The log's newest block of the slot's seat that can be a parent, or else its newest of all below the slot.
    pub logged: Option<BlockName>,
    /// If there is none, the slot of the log's newest block.
    pub later: Option<u64>,
    /// `None` if the node has no peers.
    pub lists: Option<Lists>,
    /// See [`Node::has_heard_of_block`](crate::Node::has_heard_of_block).
    pub has_heard_of_block: bool,
    /// For each of [`Self::old_blocks`].
    pub fetched: BTreeMap<BlockName, Fetched>,
    /// When the first of those was wanted, since no fetch begins before that.
    pub sought_old_at: Option<Instant>,
    pub now: Instant,
}

impl Evidence {
    pub fn at(now: Instant) -> Self {
        let (slot, seats, first, logged, later, lists, fetched, sought_old_at) = Default::default();
        Self {
            slot,
            seats,
            spans_halts: false,
            first,
            logged,
            later,
            lists,
            has_heard_of_block: false,
            fetched,
            sought_old_at,
            now,
        }
    }

    /// Each partner's best block, if that would be a better parent than the log has and repair may not bring it.
    pub fn old_blocks(&self) -> Vec<BlockName> {
        let best = self.named().filter_map(|(_, blocks)| self.best_above(blocks, self.logged));
        best.filter(|&(slot, _)| slot < self.first && self.can_name(slot)).collect()
    }

    pub fn parent(&self) -> Result<Option<BlockName>, Doubt> {
        let checked = self.fetched.iter().filter(|(_, it)| **it == Fetched::Checked);
        let held = checked.map(|(block, _)| *block).chain(self.logged);
        let parent = held.max_by_key(|it| self.merit(it.0));
        let lacked =
            |(weight, blocks): &(u128, Vec<_>)| Some((*weight, self.best_above(blocks, parent)?));
        let lacked = Vec::from_iter(self.named().filter_map(lacked));
        let weight: u128 = lacked.iter().map(|(weight, _)| weight).sum();
        let is_by_most = lacked.len() >= self.named().count().min(2)
            && 2 * weight > self.named().map(|(weight, _)| weight).sum();
        let awaited =
            lacked.iter().filter(|(_, block)| is_by_most || self.waits_for(block, parent));
        let round = self.seats.round_of(self.slot);
        match (awaited.map(|(_, (slot, _))| *slot).max(), parent) {
            (Some(slot), _) | (None, Some((slot, _))) if !self.can_name(slot) => {
                Err(Doubt::TooFar(slot))
            }
            (Some(slot), _) if self.is_unscheduled(slot) => Err(Doubt::LacksLeader(slot)),
            (Some(slot), _) => Err(Doubt::Lacks(slot)),
            (None, Some(_)) => Ok(parent),
            // The seats of a chain's first round begin side by side.
            (None, None) => match self.later.filter(|later| !round.contains(later)) {
                Some(later) => Err(Doubt::BeganLater(later)),
                None if self.lists.iter().any(|it| it.empty_below < round.start.max(1)) => {
                    Err(Doubt::MayHaveBegun)
                }
                None if self.has_heard_of_block => Err(Doubt::HasBegun),
                None => Ok(None),
            },
        }
    }

    fn named(&self) -> impl Iterator<Item = &(u128, Vec<BlockName>)> {
        self.lists.iter().flat_map(|it| it.named.iter())
    }

    fn is_unscheduled(&self, slot: u64) -> bool {
        self.fetched.iter().any(|(block, it)| block.0 == slot && *it == Fetched::Unscheduled)
    }

    fn is_in_reach(&self, parent: u64) -> bool {
        self.slot - parent <= FURTHEST_PARENT_SLOTS
    }

    fn can_name(&self, parent: u64) -> bool {
        self.spans_halts || self.is_in_reach(parent)
    }

    fn merit(&self, parent: u64) -> (bool, u64) {
        (self.is_in_reach(parent) && self.seats.of(parent) == self.seats.of(self.slot), parent)
    }

    /// The best of these `blocks`, if it is a reason not to build on `held`. Another seat's is only if that is no parent.
    fn best_above(&self, blocks: &[BlockName], held: Option<BlockName>) -> Option<BlockName> {
        let best = blocks.iter().filter(|it| it.0 < self.slot).max_by_key(|it| self.merit(it.0))?;
        let Some((held, _)) = held else { return Some(*best) };
        let merit @ (is_own_seat, _) = self.merit(best.0);
        // A change of their number leaves no seat a block of its own.
        let counts =
            is_own_seat || !self.is_in_reach(held) || best.0 < self.seats.of(self.slot).since();
        (counts && merit > self.merit(held)).then_some(*best)
    }

    /// Whether a block that few partners name is still worth a wait.
    fn waits_for(&self, block: &BlockName, parent: Option<BlockName>) -> bool {
        let fetched = self.fetched.get(block);
        let since = fetched.and(self.sought_old_at).or(self.lists.as_ref().map(|it| it.listed_at));
        let wait = if parent.is_some() { WAIT_FOR_FEW } else { WAIT_BEFORE_FIRST };
        !matches!(fetched, Some(Fetched::Absent | Fetched::Unscheduled))
            && since.is_some_and(|since| self.now < since + wait)
    }
}

#[cfg(test)]
mod tests;
