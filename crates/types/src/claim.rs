//! What a leader has committed to for one set, as far as the fragments seen so far show.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_fragment::{Coding, Fragment, FragmentBuf, Root, SetKey, Signature, WholeSet};

use crate::Tag;

/// Enough of a signature to know it again: 20 bytes of its scalar. To sign two roots under one tag,
/// a leader needs the 2^80 steps that would also break the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignatureTag([u8; 20]);

impl From<&Signature> for SignatureTag {
    fn from(signature: &Signature) -> Self {
        Self(std::array::from_fn(|byte| signature[32 + byte]))
    }
}

impl SignatureTag {
    /// The form that is kept in memory.
    pub fn tag(&self) -> Tag {
        Tag::of(&self.0)
    }
}

/// The facts about one set that the rules between sets need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim<R = Root, S = SignatureTag> {
    /// The set's name.
    pub key: SetKey,
    /// The set's identity.
    pub root: R,
    /// The root that it says comes before it.
    pub chained_root: R,
    /// The signature that it was first seen under.
    pub signature: S,
    /// It has at least this many data fragments.
    pub least_k: u8,
    /// Known from any parity fragment.
    pub coding: Option<Coding>,
    /// Known from any data fragment.
    pub parent_offset: Option<u16>,
    /// Whether an end marker was seen in it.
    pub ends_block: bool,
}

impl Claim {
    /// What one authentic fragment under `root` shows.
    pub fn of_fragment(fragment: Fragment<'_>, root: Root) -> Self {
        let coding = fragment.coding();
        Self {
            key: fragment.key(),
            root,
            chained_root: *fragment.chained_root(),
            signature: fragment.signature().into(),
            least_k: coding.map_or_else(|| fragment.position() + 1, |coding| coding.shape.k),
            coding,
            parent_offset: fragment.parent_offset(),
            ends_block: fragment.ends_block(),
        }
    }

    /// Everything about a recovered set.
    pub fn of_whole(set: &WholeSet) -> Self {
        Self {
            key: set.key(),
            root: *set.root(),
            chained_root: *set.chained_root(),
            signature: set.signature().into(),
            least_k: set.coding().shape.k,
            coding: Some(set.coding()),
            parent_offset: Some(set.parent_offset()),
            ends_block: set.ends_block(),
        }
    }

    /// The two fragments that show all of a recovered set's claim: its last data and first parity.
    pub fn witnesses_of(set: &WholeSet) -> Vec<FragmentBuf> {
        set.fragments().into_iter().skip(usize::from(set.coding().shape.k) - 1).take(2).collect()
    }

    /// The form that is kept in memory.
    pub fn tagged(&self) -> Claim<Tag, ()> {
        let Self { key, least_k, coding, parent_offset, ends_block, .. } = *self;
        let (root, chained_root) = (Tag::of(&self.root), Tag::of(&self.chained_root));
        Claim { key, root, chained_root, signature: (), least_k, coding, parent_offset, ends_block }
    }
}

impl<R: Copy + PartialEq, S: Copy> Claim<R, S> {
    /// Only what every fragment of the set shows.
    pub fn bare(self) -> Self {
        Self { least_k: 1, coding: None, parent_offset: None, ends_block: false, ..self }
    }

    /// Both claims' facts. They must be about one root.
    pub fn widened(self, other: &Self) -> Self {
        Self {
            least_k: self.least_k.max(other.least_k),
            coding: self.coding.or(other.coding),
            parent_offset: self.parent_offset.or(other.parent_offset),
            ends_block: self.ends_block || other.ends_block,
            ..self
        }
    }

    /// Whether [`Claim::end`] is where the set ends. With data alone it may run on.
    pub fn end_is_certain(&self) -> bool {
        self.coding.is_some() || self.ends_block
    }

    /// Whether no consistent set has both claims' facts.
    pub fn contradicts(&self, other: &Self) -> bool {
        let ends_before = |a: &Self, b: &Self| a.end_is_certain() && a.least_k < b.least_k;
        (self.key, self.chained_root) != (other.key, other.chained_root)
            || self.coding.zip(other.coding).is_some_and(|(a, b)| a != b)
            || self.parent_offset.zip(other.parent_offset).is_some_and(|(a, b)| a != b)
            || ends_before(self, other)
            || ends_before(other, self)
    }

    /// One past the last data index that the set is known to cover.
    pub fn end(&self) -> u32 {
        self.key.index.saturating_add(self.least_k.into())
    }

    /// Its parity indices, once known.
    pub fn parity(&self) -> Option<Range<u32>> {
        let Coding { shape, first_parity } = self.coding?;
        Some(first_parity..first_parity.saturating_add(shape.m.into()))
    }

    /// The parent block's slot, once known. Slot 0 is its own parent.
    pub fn parent_slot(&self) -> Option<u64> {
        self.key.slot.checked_sub(self.parent_offset?.into())
    }
}
