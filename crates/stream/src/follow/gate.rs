//! Decides what one follower is given. It judges a range by its slot, indices and roots alone, and
//! never by its place in a log. So a source may offer anything, at any time and more than once.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use keelway_ancestry::{NO_ID, Seats, may_be_earlier};
use keelway_fragment::{PublicKey, Root};
use keelway_proto::{
    Abandoned, Begun, Block, BlockName, Conflict, FarParent, FollowEvent, FollowKind, Inventory,
    Missing, Range,
};
use prost::Message;

use super::searches::Searches;
use crate::select::{LOST, bytes_of};
use crate::subscription::BATCH_BYTES;

/// The length of [`Abandoned::root_prefix`].
const ROOT_PREFIX_BYTES: usize = 20;

/// How a range stands to what the consumer has begun of its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    /// It is the one that the consumer needs now.
    Next,
    /// The consumer is past it.
    Behind,
    /// The consumer lacks earlier ranges.
    Ahead,
    /// It belongs to another version.
    Diverged,
}

/// One follower's state, and the events that it has yet to be sent.
pub struct Gate {
    has: Inventory,
    /// For the parents that `has` lacks.
    pub searches: Searches,
    /// Those of them that may be in an earlier slot than their child names, by id and that slot.
    far_parents: BTreeSet<(Root, u64)>,
    /// The chain's, each of which may begin with a block of its own.
    pub seats: Seats,
    leader_of: Box<dyn Fn(u64) -> Option<PublicKey> + Send>,
    events: Vec<FollowEvent>,
    event_bytes: usize,
}

impl Gate {
    /// For a consumer that `has` this, under a schedule that may change.
    pub fn new(
        has: Inventory,
        leader_of: impl Fn(u64) -> Option<PublicKey> + Send + 'static,
        now: Duration,
    ) -> Self {
        let (searches, far_parents, events, event_bytes) = Default::default();
        let (listed, seats, leader_of) =
            (Vec::from_iter(has.blocks()), Seats::ONE, Box::new(leader_of));
        let mut gate = Self { has, searches, far_parents, seats, leader_of, events, event_bytes };
        // Newest first, so that each far parent is wanted before its own entry comes.
        for (block @ (slot, _), parent) in listed.into_iter().rev() {
            gate.place_far_parent(block, now);
            gate.want_parent(slot, parent, &[(gate.leader_of)(slot)], now);
        }
        gate
    }

    /// What the consumer will have once it has had all events so far.
    pub fn has(&self) -> &Inventory {
        &self.has
    }

    /// Raises the lowest slot of a consumer that has nothing yet.
    pub(super) fn forget_below(&mut self, slot: u64) {
        self.has.forget_below(slot);
    }

    /// Judges a range without looking at its bytes.
    pub fn fit(&self, range: &Range) -> Fit {
        self.fit_of(range.slot, range.start..range.end, &range.root, &range.chained_root)
    }

    pub(super) fn fit_of(
        &self,
        slot: u64,
        range: std::ops::Range<u32>,
        root: &[u8],
        chained_root: &[u8],
    ) -> Fit {
        let Some(Begun { next_index, last_root }) = self.has.begun(slot) else {
            return if range.start == 0 { Fit::Next } else { Fit::Ahead };
        };
        if range.start > next_index {
            Fit::Ahead
        } else if range.start == next_index && chained_root == last_root {
            Fit::Next
        } else if range.end < next_index || range.end == next_index && root == last_root {
            Fit::Behind
        } else {
            Fit::Diverged
        }
    }

    /// Whether a version may be given. `id` is `None` if the version is not whole yet. It may then
    /// turn out to be a block that the consumer has, so it must be the slot's first.
    pub fn lacks_version(&self, slot: u64, id: Option<Root>) -> bool {
        self.has.wants(slot)
            && !id.map_or_else(|| self.has.has_block_in(slot), |id| self.has.has_block((slot, id)))
    }

    /// The same for a whole block. The consumer may have listed it by one id while a child names it by the
    /// other, so this ends any search for a block that it has.
    pub(super) fn lacks_block(&mut self, block: &Block) -> bool {
        let names = || block.ids().map(|id| (block.slot, root_of(id)));
        let has_it = names().any(|name| self.has.has_block(name));
        names().filter(|_| has_it).for_each(|name| _ = self.searches.end(name));
        self.has.wants(block.slot) && !has_it
    }

    /// Gives a range of the version with this `id`, if it is the next one. It need not be durable.
    pub fn offer_range(&mut self, range: Range, id: Option<Root>) {
        if self.lacks_version(range.slot, id) && self.fit(&range) == Fit::Next {
            self.give(FollowKind::Range(range));
        }
    }

    /// Gives a durable block's event, if all its ranges have been given. Returns whether the
    /// consumer needs no more of this block.
    pub fn offer_block(&mut self, block: Block, now: Duration) -> bool {
        let (slot, id) = (block.slot, root_of(&block.id));
        if !self.lacks_block(&block) {
            return true;
        } else if self.has.begun(slot).is_none_or(|begun| begun.last_root != id) {
            return false;
        }
        let parent = (block.parent_slot, root_of(block.named_parent_id()));
        let searches = block.ids().filter_map(|id| self.searches.end((slot, root_of(id)))).last();
        self.give(FollowKind::Block(block));
        // A search stays on the account of those who began it, however far back it leads.
        let leaders = searches.unwrap_or_else(|| vec![(self.leader_of)(slot)]);
        self.searches.end((slot, NO_ID));
        self.place_far_parent((slot, id), now);
        if self.want_parent(slot, parent, &leaders, now) {
            let earlier = self.has.blocks().map(|it| it.0).take_while(|it| it.0 < parent.0);
            let had = { earlier }.find(|it| it.1 == parent.1);
            had.into_iter().for_each(|it| self.place_far_parent(it, now));
        }
        true
    }

    /// Returns whether the consumer lacks it in the named slot, and it may be in an earlier one.
    fn want_parent(
        &mut self,
        child_slot: u64,
        parent @ (slot, id): BlockName,
        leaders: &[Option<PublicKey>],
        now: Duration,
    ) -> bool {
        if !lacks(&self.has, child_slot, parent) {
            return false;
        }
        self.searches.want(parent, leaders, now);
        let is_far = may_be_earlier(child_slot, slot) && id != NO_ID;
        self.far_parents.extend(is_far.then_some((id, slot)));
        is_far
    }

    /// Whether this wanted parent may be in an earlier slot.
    pub fn may_be_earlier(&self, (slot, id): BlockName) -> bool {
        self.far_parents.contains(&(id, slot))
    }

    /// Takes a checked block's slot and id. If children name it by later slots, the consumer is told the true one.
    pub fn place_far_parent(&mut self, block @ (true_slot, id): BlockName, now: Duration) {
        let named = self.far_parents.extract_if((id, true_slot)..=(id, u64::MAX), |_| true);
        for (_, slot) in Vec::from_iter(named.filter(|it| it.1 > true_slot)) {
            let leaders = self.searches.end((slot, id)).unwrap_or_default();
            self.give(FollowKind::FarParent(FarParent { slot, id: bytes_of(id), true_slot }));
            if lacks(&self.has, slot, block) {
                self.searches.want(block, &leaders, now);
            }
        }
    }

    /// The same for a block that does not come from the log. Its event says so.
    pub(super) fn offer_unlogged_block(&mut self, block: Block, now: Duration) -> bool {
        let earlier = self.events.len();
        let is_done = self.offer_block(block, now);
        self.events[earlier..].iter_mut().for_each(|event| event.unlogged = true);
        is_done
    }

    /// Has the consumer discard what it has begun of this slot, if anything.
    pub fn abandon(&mut self, slot: u64, reason: &str) {
        if let Some(Begun { next_index: end, last_root }) = self.has.begun(slot) {
            let root_prefix = Bytes::copy_from_slice(&last_root[..ROOT_PREFIX_BYTES]);
            let reason = reason.into();
            self.give(FollowKind::Abandoned(Abandoned { slot, reason, end, root_prefix }));
        }
    }

    /// Damage keeps the log from giving this slot. Peers are asked for its block, if the log still knows the `id`.
    pub(super) fn note_damage(&mut self, slot: u64, id: Option<Root>, now: Duration) {
        if self.lacks_version(slot, id) {
            let (block, is_told) = ((slot, id.unwrap_or(NO_ID)), self.has.begun(slot).is_some());
            self.searches.want_damaged(block, (self.leader_of)(slot), is_told, now);
            self.abandon(slot, LOST);
        }
    }

    /// Gives the first proof of each kind in a slot. A liar could fill the inventory with the others.
    pub fn offer_conflict(&mut self, conflict: Conflict) {
        if !conflict.proof.is_empty() && !self.has.has_conflict(conflict.slot, &conflict.kind) {
            self.give(FollowKind::Conflict(conflict));
        }
    }

    /// Names the ancestors and damaged slots that are overdue, but for slots in which one `may_be_here` already.
    pub fn tell_missing(&mut self, may_be_here: impl Fn(u64) -> bool, now: Duration) {
        // Below its seat's oldest block, zeros may mean that the seat starts there.
        let may_be_start = |(slot, id)| {
            let mut older =
                self.has.blocks().map(|(block, _)| block.0).take_while(|&it| it <= slot);
            id == NO_ID && !older.any(|it| self.seats.of(slot).may_have_one_of(it..it + 1))
        };
        let must_wait = |block: BlockName, is_ancestor| {
            is_ancestor && may_be_start(block) || may_be_here(block.0)
        };
        for ((slot, id), is_ancestor) in self.searches.take_overdue(must_wait, now) {
            if is_ancestor {
                let unscheduled = (self.leader_of)(slot).is_none();
                self.give(FollowKind::Missing(Missing { slot, id: bytes_of(id), unscheduled }));
            } else if self.has.begun(slot).is_none() {
                self.give(FollowKind::Abandoned(Abandoned {
                    slot,
                    reason: LOST.into(),
                    ..Abandoned::default()
                }));
            }
        }
    }

    pub(super) fn give(&mut self, kind: FollowKind) {
        if kind.slot().is_none_or(|slot| self.has.wants(slot)) {
            self.has.note(&kind).expect("the node's own roots are whole");
            let event = FollowEvent { kind: Some(kind), unlogged: false };
            self.event_bytes += event.encoded_len();
            self.events.push(event);
        }
    }

    pub(super) fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    pub(super) fn has_ranges(&self) -> bool {
        self.events.iter().rev().any(|it| matches!(it.kind, Some(FollowKind::Range(_))))
    }

    pub(super) fn event_bytes(&self) -> usize {
        self.event_bytes
    }

    pub(super) fn is_full(&self) -> bool {
        self.event_bytes >= BATCH_BYTES
    }

    /// The events since the last call.
    pub fn take_events(&mut self) -> Vec<FollowEvent> {
        self.event_bytes = 0;
        std::mem::take(&mut self.events)
    }
}

/// Whether the consumer is owed this parent of a block in `slot`. For an id of zeros, any version will do.
fn lacks(has: &Inventory, slot: u64, parent: BlockName) -> bool {
    let has_it = if parent.1 == NO_ID { has.has_block_in(parent.0) } else { has.has_block(parent) };
    parent.0 < slot && has.wants(parent.0) && !has_it
}

pub(super) fn root_of(bytes: &[u8]) -> Root {
    bytes.try_into().expect("the node's own roots are whole")
}
