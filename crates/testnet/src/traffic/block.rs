//! What a leader signs for one slot: first as a plan, which is cheap, then as fragments.

use std::ops::Range;

use keelway_fragment::{
    Coding, END_OF_BATCH, END_OF_BLOCK, EncodedSet, Keypair, Root, SetKey, SetPlan, Shape, Stage,
    encode_set_with, offset,
};
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::{Content, Lie, Seed};

/// How an honest leader cuts its block into sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Shapes {
    /// Every set is 32:32
    Even,
    /// Every set is 4:4
    Small,
    /// Every set is 2:2
    Tiny,
    /// Each set draws k and m from 1 to 67
    Mixed,
    /// Every set is 32:32, and no parity is sent
    DataOnly,
    /// Each set draws k and m from 1 to 67, and no parity is sent
    MixedDataOnly,
}

impl Shapes {
    /// Whether sets differ in shape.
    pub fn is_mixed(self) -> bool {
        matches!(self, Self::Mixed | Self::MixedDataOnly)
    }

    /// Whether parity is withheld.
    pub fn is_data_only(self) -> bool {
        matches!(self, Self::DataOnly | Self::MixedDataOnly)
    }
}

/// Where a set's chained root comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    /// The id of the parent block.
    Parent,
    /// The id of another block.
    Block(Root),
    /// The root of this earlier set of the plan.
    Set(usize),
    /// Bytes that are no set's root.
    Broken,
}

/// A way to sign one root that is not one consistent set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// A parity shard is not what the data encodes to.
    WrongParity,
    /// Every other parity fragment states a smaller m.
    TwoShapes,
    /// The first data fragment carries the end marker.
    EarlyEnd,
}

/// One set before it is signed.
#[derive(Clone, Debug)]
pub struct SetSpec {
    /// The index of its first data fragment.
    pub index: u32,
    /// Its shape and first parity index.
    pub coding: Coding,
    /// How far back its parent slot is.
    pub parent_offset: u16,
    /// What it chains to.
    pub link: Link,
    /// The flags of its last data fragment.
    pub last_flags: u8,
    /// Its bytes.
    pub content: Content,
    /// How many of them.
    pub bytes: usize,
    /// Set if no node may deliver it.
    pub damage: Option<Damage>,
    /// The positions that the leader sends.
    pub sent: Range<u8>,
}

impl SetSpec {
    /// One past its last data index.
    pub fn end(&self) -> u32 {
        self.index + u32::from(self.coding.shape.k)
    }

    /// Whether its last byte ends a batch.
    pub fn ends_batch(&self) -> bool {
        self.last_flags & END_OF_BATCH != 0
    }

    /// Whether it carries the end marker.
    pub fn ends_block(&self) -> bool {
        self.last_flags == END_OF_BLOCK
    }
}

/// Every set that a slot's leader signs. Those of an honest leader are the block, in order.
#[derive(Clone, Debug)]
pub struct BlockPlan {
    /// The slot.
    pub slot: u64,
    /// How its leader lies, if it does.
    pub lie: Option<Lie>,
    /// Each set comes after the one that it chains to.
    pub sets: Vec<SetSpec>,
}

impl BlockPlan {
    /// A block of exactly `bytes` bytes.
    pub fn honest(seed: Seed, slot: u64, parent_offset: u16, bytes: usize, shapes: Shapes) -> Self {
        let mut rng = seed.rng("block", slot);
        let mut plan = Self { slot, lie: None, sets: Vec::new() };
        let mut left = bytes;
        loop {
            let shape = if shapes.is_mixed() {
                Shape { k: rng.random_range(1..=67), m: rng.random_range(1..=67) }
            } else if shapes == Shapes::Small {
                Shape { k: 4, m: 4 }
            } else if shapes == Shapes::Tiny {
                Shape { k: 2, m: 2 }
            } else {
                Shape::STANDARD
            };
            let set = plan.append(shape, parent_offset, &mut rng);
            set.bytes = set.bytes.min(left);
            left -= set.bytes;
            if shapes.is_data_only() {
                set.sent = 0..shape.k;
            }
            if left == 0 {
                set.last_flags = END_OF_BLOCK;
                return plan;
            }
        }
    }

    /// Adds a full set that follows on from the last one.
    pub fn append(&mut self, shape: Shape, parent_offset: u16, rng: &mut impl Rng) -> &mut SetSpec {
        let last = self.sets.last();
        let first_parity =
            last.map_or(0, |last| last.coding.first_parity + u32::from(last.coding.shape.m));
        let set = SetSpec {
            index: last.map_or(0, SetSpec::end),
            coding: Coding { shape, first_parity },
            parent_offset,
            link: self.sets.len().checked_sub(1).map_or(Link::Parent, Link::Set),
            last_flags: if rng.random() { END_OF_BATCH } else { 0 },
            content: Content(rng.random()),
            bytes: shape.capacity(false),
            damage: None,
            sent: 0..shape.k + shape.m,
        };
        self.sets.push_mut(set)
    }

    /// The sets from index 0 up to and including `set`, by their chained roots.
    pub fn path_to(&self, set: usize) -> Vec<usize> {
        let earlier = |&set: &usize| match self.sets[set].link {
            Link::Set(earlier) => Some(earlier),
            Link::Parent | Link::Block(_) | Link::Broken => None,
        };
        let mut path: Vec<_> = std::iter::successors(Some(set), earlier).collect();
        path.reverse();
        path
    }

    /// Encodes and signs every set with the key of the slot's leader. Fragments of [`Lie::WideSets`]
    /// that are never sent are left empty, as they would take 1.3 GB.
    pub fn sign(self, leader: &Keypair, chain_version: u16, parent_id: Root) -> SignedBlock {
        let mut sets: Vec<EncodedSet> = Vec::with_capacity(self.sets.len());
        let mut chained_roots = Vec::with_capacity(self.sets.len());
        let mut payload = Vec::new();
        for spec in &self.sets {
            let chained_root = match spec.link {
                Link::Parent => parent_id,
                Link::Block(id) => id,
                Link::Set(earlier) => sets[earlier].root,
                Link::Broken => [0xbb; 32],
            };
            let plan = SetPlan {
                chain_version,
                key: SetKey { slot: self.slot, index: spec.index },
                coding: spec.coding,
                parent_offset: spec.parent_offset,
                chained_root,
                last_flags: spec.last_flags,
                resigned: false,
            };
            payload.resize(spec.bytes, 0);
            spec.content.fill(&mut payload);
            let set = sets.push_mut(encode_set_with(
                leader,
                &plan,
                &payload,
                |stage, position, bytes| {
                    let is_parity = position >= spec.coding.shape.k;
                    match (spec.damage, stage) {
                        (Some(Damage::WrongParity), _) if position == spec.coding.shape.k => {
                            bytes[500] ^= 1
                        }
                        (Some(Damage::TwoShapes), _) if is_parity && position % 2 == 0 => {
                            bytes[offset::M] -= 1
                        }
                        (Some(Damage::EarlyEnd), Stage::BeforeCoding) if position == 0 => {
                            bytes[offset::FLAGS] = END_OF_BLOCK
                        }
                        _ => {}
                    }
                },
            ));
            if self.lie == Some(Lie::WideSets) {
                set.fragments[spec.sent.end.into()..].fill_with(Vec::new);
            }
            chained_roots.push(chained_root);
        }
        SignedBlock { plan: self, sets, chained_roots }
    }
}

/// A plan with its fragments.
pub struct SignedBlock {
    /// What was signed.
    pub plan: BlockPlan,
    /// One for each set of the plan.
    pub sets: Vec<EncodedSet>,
    /// One for each set of the plan.
    pub chained_roots: Vec<Root>,
}

impl SignedBlock {
    /// The id on which the next leader builds: the root of the first set with an end marker.
    pub fn id(&self) -> Option<Root> {
        self.plan.sets.iter().position(SetSpec::ends_block).map(|last| self.sets[last].root)
    }

    /// The bytes of one packet.
    pub fn fragment(&self, set: u16, position: u8) -> &[u8] {
        &self.sets[usize::from(set)].fragments[usize::from(position)]
    }
}
