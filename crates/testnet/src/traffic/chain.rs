//! What the leader of each slot does, and how the blocks link up.

use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroU64;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{Keypair, PublicKey, Root, Schedule};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{BlockPlan, FULL_SLOT, Floods, Lie, Link, Seats, Seed, Shapes, SignedBlock};

/// A run of slots, each with an honest block, a lie or nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chain {
    /// Gives the keys and the bytes.
    pub seed: Seed,
    /// The chain version in every fragment.
    pub chain_version: u16,
    /// The slots of the run. The first is at least 2.
    pub slots: Range<u64>,
    /// The length of a slot, which is that of a round.
    pub slot_time: Duration,
    /// Its proposers. With several, the run has whole rounds and no flood.
    #[serde(default)]
    pub seats: Seats,
    /// The size of each honest block, unless it makes room for a flood. Seats share it unevenly.
    pub block_bytes: usize,
    /// The shares of that size which slots take in turn, if blocks differ in size.
    #[serde(default)]
    pub size_shares: Vec<f64>,
    /// Each of those shares holds for this many slots from the run's first, and not for one.
    #[serde(default)]
    pub step_slots: Option<NonZeroU64>,
    /// The sets of honest blocks.
    pub shapes: Shapes,
    /// One honest block in this many is sent without parity.
    #[serde(default)]
    pub data_only_every: Option<u64>,
    /// 1 for a block in every slot, more for idle slots between blocks.
    pub block_every: u64,
    /// The lies, which are told in turn.
    pub lies: Vec<Lie>,
    /// One slot in this many has a lie, if there are any. At least 2.
    pub lie_every: u64,
    /// The size and timing of the lies that are floods.
    pub floods: Floods,
    /// The node that leads each slot of the run. Any other slot has its tenure's own key.
    pub leaders: Vec<usize>,
    /// The parent that a slot's block names, or `None` if its leader skips it. A named slot that has no
    /// block is a false link. Any other slot builds on its seat's last one.
    #[serde(default)]
    pub parents: BTreeMap<u64, Option<u64>>,
    /// The block on which the second version of a [`Lie::Split`] builds, if it is not the first's parent.
    #[serde(default)]
    pub rival_parents: BTreeMap<u64, u64>,
}

impl Chain {
    /// With one seat, every fourth block names a parent from before the run. So any block can be made without
    /// signing more than three others, and several threads can sign one chain.
    pub const BRANCH_SLOTS: u64 = 4;

    /// An honest block of 32:32 sets in every slot.
    pub fn honest(seed: Seed, chain_version: u16, slots: Range<u64>, block_bytes: usize) -> Self {
        Self {
            seed,
            chain_version,
            slots,
            slot_time: FULL_SLOT,
            seats: Seats::default(),
            block_bytes,
            size_shares: Vec::new(),
            step_slots: None,
            shapes: Shapes::Even,
            data_only_every: None,
            block_every: 1,
            lies: Vec::new(),
            lie_every: 3,
            floods: Floods::default(),
            leaders: Vec::new(),
            parents: BTreeMap::new(),
            rival_parents: BTreeMap::new(),
        }
    }

    /// How many whole slots pass in `time`.
    pub fn slots_in(&self, time: Duration) -> u64 {
        (time.as_micros() / self.slot_time.as_micros()) as u64 * self.seats.count
    }

    /// The node that leads `slot`, if one does.
    pub fn leader_node(&self, slot: u64) -> Option<usize> {
        self.leaders.get(slot.checked_sub(self.slots.start)? as usize).copied()
    }

    /// The key that signs `slot`.
    pub fn leader(&self, slot: u64) -> Keypair {
        let own_key = || self.seed.leader(self.seats.tenure(slot));
        self.leader_node(slot).map_or_else(own_key, |node| self.seed.identity(node))
    }

    /// The key of each of `slots`. Deriving one takes long, so each is derived once.
    pub fn public_keys(&self, slots: RangeInclusive<u64>) -> impl Iterator<Item = PublicKey> {
        let mut keys = HashMap::new();
        slots.map(move |slot| {
            let holder = self.leader_node(slot).ok_or(self.seats.tenure(slot));
            *keys.entry(holder).or_insert_with(|| self.leader(slot).public())
        })
    }

    /// The leaders of `slots`.
    pub fn schedule(&self, slots: RangeInclusive<u64>) -> Schedule {
        Schedule::from_leaders(slots.clone().zip(self.public_keys(slots)))
    }

    /// The lie told in `slot`.
    pub fn lie(&self, slot: u64) -> Option<Lie> {
        let offset = self.is_led(slot).then(|| slot - self.slots.start)?;
        if let Some(lie) = self.seats.lie(slot) {
            return Some(lie);
        }
        let turn = (offset / self.lie_every).checked_rem(self.lies.len() as u64)?;
        (offset % self.lie_every == self.lie_every - 1).then(|| self.lies[turn as usize])
    }

    /// Whether `slot` has an honest block.
    pub fn is_honest(&self, slot: u64) -> bool {
        self.is_led(slot)
            && (self.slots.end - 1 - slot).is_multiple_of(self.block_every)
            && self.lie(slot).is_none()
    }

    /// Whether `slot` has a flood.
    pub fn is_flood(&self, slot: u64) -> bool {
        self.lie(slot).is_some_and(Lie::is_flood)
    }

    /// Whether `slot` has a block, honest or not, that a later leader can build on.
    pub fn has_block(&self, slot: u64) -> bool {
        self.is_honest(slot) || self.lie(slot).is_some_and(|lie| !lie.is_flood())
    }

    /// The block of this run on which the block of `slot` builds.
    pub fn parent(&self, slot: u64) -> Option<u64> {
        let seats = self.seats.at(slot).count;
        let begins_branch = seats == 1 && slot.is_multiple_of(Self::BRANCH_SLOTS);
        let usual = slot.checked_sub(seats).filter(|_| !begins_branch);
        let named = self.parents.get(&slot).copied().unwrap_or(usual);
        named.filter(|&parent| self.has_block(parent) && !self.is_flood(slot))
    }

    /// The sets of the honest block in `slot`.
    pub fn shapes_in(&self, slot: u64) -> Shapes {
        match self.data_only_every.is_some_and(|every| slot.is_multiple_of(every)) {
            true if self.shapes.is_mixed() => Shapes::MixedDataOnly,
            true => Shapes::DataOnly,
            false => self.shapes,
        }
    }

    fn is_led(&self, slot: u64) -> bool {
        self.slots.contains(&slot) && self.parents.get(&slot) != Some(&None)
    }

    /// What the leader of `slot` signs, if anything.
    pub fn plan(&self, slot: u64) -> Option<BlockPlan> {
        let lie = self.lie(slot);
        if lie.is_none() && !self.is_honest(slot) {
            return None;
        }
        let seats = self.seats.at(slot).count;
        let offset = if let Some(Some(named)) = self.parents.get(&slot) {
            (slot - named) as u16
        } else if self.parent(slot).is_some() || lie == Some(Lie::ParentRoot) {
            seats as u16
        } else {
            let rounds = (slot - self.slots.start) / seats + 1;
            (rounds * seats).min(u64::from(u16::MAX - 1)) as u16
        };
        let mut plan = match lie {
            Some(lie) => self.plan_lie(lie, slot, offset),
            None => BlockPlan::honest(
                self.seed,
                slot,
                offset,
                self.honest_bytes(slot),
                self.shapes_in(slot),
            ),
        };
        if let Some(parent) = self.rival_parents.get(&slot) {
            let second = plan.sets.len() / 2;
            plan.sets[second..]
                .iter_mut()
                .for_each(|set| set.parent_offset = (slot - parent) as u16);
        }
        Some(plan)
    }

    /// Starts signing.
    pub fn signer(&self) -> ChainSigner<'_> {
        self.signer_with(BlockIds::default())
    }

    /// The same, with what other signers of this chain have found.
    pub fn signer_with(&self, ids: BlockIds) -> ChainSigner<'_> {
        ChainSigner { chain: self, ids }
    }

    /// A number that the slots of one branch, or else of one seat, have. One signer takes them all.
    pub fn branch(&self, slot: u64) -> u64 {
        let seats = self.seats.at(slot).count;
        if seats == 1 { slot / Self::BRANCH_SLOTS } else { slot % seats }
    }
}

/// The ids of the blocks that have been signed, by slot. Clones share them.
#[derive(Clone, Default)]
pub struct BlockIds(Arc<Mutex<BTreeMap<u64, Root>>>);

/// Signs the blocks of a chain in any order. In rising order it signs each only once.
pub struct ChainSigner<'a> {
    chain: &'a Chain,
    ids: BlockIds,
}

impl ChainSigner<'_> {
    /// The fragments of `slot`, if its leader signs any.
    pub fn sign(&mut self, slot: u64) -> Option<SignedBlock> {
        let mut plan = self.chain.plan(slot)?;
        let parent_id = match self.chain.parent(slot) {
            None => self.chain.seed.derive("block before the run", 0),
            Some(parent) => self.id(parent)?,
        };
        if let Some(&parent) = self.chain.rival_parents.get(&slot) {
            let second = plan.sets.len() / 2;
            plan.sets[second].link = Link::Block(self.id(parent)?);
        }
        let block = plan.sign(&self.chain.leader(slot), self.chain.chain_version, parent_id);
        self.ids.0.lock().extend(block.id().map(|id| (slot, id)));
        Some(block)
    }

    fn id(&mut self, slot: u64) -> Option<Root> {
        let known = |ids: &BlockIds, slot| ids.0.lock().get(&slot).copied();
        // Oldest first, since a seat's chain is too long to recurse along.
        let ancestors = std::iter::successors(Some(slot), |&slot| self.chain.parent(slot));
        let unsigned = Vec::from_iter(ancestors.take_while(|&it| known(&self.ids, it).is_none()));
        for &ancestor in unsigned.iter().rev() {
            self.sign(ancestor)?;
        }
        known(&self.ids, slot)
    }
}
