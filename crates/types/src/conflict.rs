//! The rules between two sets. The sequencer and the proof checker both use these and no others.

use borsh::{BorshDeserialize, BorshSerialize};
use strum::VariantArray;

use crate::Claim;

/// A rule that authentic fragments broke. Where several fit, the earliest here wins.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    VariantArray,
    strum::IntoStaticStr,
    strum::EnumString,
    strum::Display,
)]
#[strum(serialize_all = "snake_case")]
pub enum ConflictKind {
    /// Two roots for one set index.
    Equivocation,
    /// One root that is not one consistent set.
    BadSet,
    /// A set that starts inside another's data range.
    Overlap,
    /// Two sets whose parity index ranges meet.
    ParityOverlap,
    /// A set whose chained root is not the root of the set that ends where it starts.
    Chain,
    /// A set beyond an end marker.
    PastEnd,
    /// Two parent offsets in one slot.
    Parent,
    /// A first set whose chained root is not the id of its parent block.
    ParentRoot,
}

impl ConflictKind {
    /// Every kind, in order of precedence.
    pub const ALL: &[Self] = Self::VARIANTS;

    /// The name in JSON and metrics.
    pub fn name(self) -> &'static str {
        self.into()
    }

    /// `parent_root` shows only that one of two leaders lied, so it must not kill either's slot.
    pub fn abandons(self) -> bool {
        self != Self::ParentRoot
    }

    /// The first rule that two claims break, if any.
    pub fn between<R: Copy + PartialEq, S: Copy>(a: &Claim<R, S>, b: &Claim<R, S>) -> Option<Self> {
        Self::ALL.iter().copied().find(|kind| kind.is_shown_by(a, b))
    }

    /// Whether two claims, in either order, break this rule. Some bad sets take more to show.
    pub fn is_shown_by<R: Copy + PartialEq, S: Copy>(
        self,
        a: &Claim<R, S>,
        b: &Claim<R, S>,
    ) -> bool {
        let (low, high) = if a.key <= b.key { (a, b) } else { (b, a) };
        let two_sets_of_a_slot = low.key.slot == high.key.slot && low.key != high.key;
        match self {
            Self::Equivocation => low.key == high.key && low.root != high.root,
            Self::BadSet => low.root == high.root && low.contradicts(high),
            Self::ParentRoot => {
                low.ends_block
                    && low.key.slot != high.key.slot
                    && high.key.index == 0
                    && high.parent_slot() == Some(low.key.slot)
                    && high.chained_root != low.root
            }
            _ if !two_sets_of_a_slot => false,
            Self::Overlap => high.key.index < low.end(),
            Self::ParityOverlap => (low.parity().zip(high.parity()))
                .is_some_and(|(a, b)| a.start < b.end && b.start < a.end),
            // If `low` runs on, the kind is `overlap`.
            Self::Chain => {
                low.end_is_certain() && high.key.index == low.end() && high.chained_root != low.root
            }
            Self::PastEnd => low.ends_block && high.key.index >= low.end(),
            Self::Parent => low.parent_offset.zip(high.parent_offset).is_some_and(|(a, b)| a != b),
        }
    }
}
