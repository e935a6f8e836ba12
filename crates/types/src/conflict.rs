//! The rules between two sets. The sequencer and the proof checker both use these and no others.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Claim, Rules};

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
    strum::IntoStaticStr,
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
    /// A `chain` under Solana's rules, where it abandons nothing. Peers are not told of it, since they find
    /// it in the sets.
    #[strum(serialize = "chain")]
    ChainBreak,
}

impl std::str::FromStr for ConflictKind {
    type Err = strum::ParseError;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let kind = Self::ALL.iter().find(|kind| kind.name() == name);
        kind.copied().ok_or(strum::ParseError::VariantNotFound)
    }
}

impl ConflictKind {
    /// The kinds of Keelway's rules, in order of precedence. Peers know each by its place here.
    pub const ALL: &[Self] = {
        use ConflictKind::*;
        &[Equivocation, BadSet, Overlap, ParityOverlap, Chain, PastEnd, Parent, ParentRoot]
    };

    /// The kinds that two sets can show under these rules, in order of precedence. Under Solana's, they
    /// can't show `parent_root`, which holds only of a block without an Alpenglow header.
    pub fn under(rules: Rules) -> &'static [Self] {
        use ConflictKind::*;
        match rules {
            Rules::Keelway => Self::ALL,
            Rules::Solana => {
                &[Equivocation, BadSet, Overlap, ParityOverlap, PastEnd, Parent, ChainBreak]
            }
        }
    }

    /// Whether peers know the kind.
    pub fn is_shared(self) -> bool {
        self != Self::ChainBreak
    }

    /// The name in JSON and metrics.
    pub fn name(self) -> &'static str {
        self.into()
    }

    /// `parent_root` shows only that one of two leaders lied, so it must not kill either's slot.
    /// Solana can make a block with a broken chain final.
    pub fn abandons(self) -> bool {
        !matches!(self, Self::ParentRoot | Self::ChainBreak)
    }

    /// The first rule that two claims break, if any.
    pub fn between<R: Copy + PartialEq, S: Copy>(
        a: &Claim<R, S>,
        b: &Claim<R, S>,
        rules: Rules,
    ) -> Option<Self> {
        Self::under(rules).iter().copied().find(|kind| kind.is_shown_by(a, b))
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
                    && !crate::may_be_earlier(high.key.slot, low.key.slot)
            }
            _ if !two_sets_of_a_slot => false,
            Self::Overlap => high.key.index < low.end(),
            Self::ParityOverlap => (low.parity().zip(high.parity()))
                .is_some_and(|(a, b)| a.start < b.end && b.start < a.end),
            // If `low` runs on, the kind is `overlap`.
            Self::Chain | Self::ChainBreak => {
                low.end_is_certain() && high.key.index == low.end() && high.chained_root != low.root
            }
            Self::PastEnd => low.ends_block && high.key.index >= low.end(),
            Self::Parent => low.parent_offset.zip(high.parent_offset).is_some_and(|(a, b)| a != b),
        }
    }
}

#[cfg(test)]
mod tests {
    use keelway_fragment::SetKey;

    use super::*;

    /// Bug 12007.
    #[test]
    fn the_greatest_parent_offset_is_no_proof_since_it_may_stand_for_an_earlier_slot() {
        let block = |slot, parent_offset, root: u8| Claim {
            key: SetKey { slot, index: 0 },
            root,
            chained_root: 0,
            signature: (),
            least_k: 1,
            coding: None,
            parent_offset: Some(parent_offset),
            ends_block: true,
        };
        let is_shown = |offset: u16| {
            let (parent, child) = (block(9, 1, 1), block(9 + u64::from(offset), offset, 2));
            ConflictKind::ParentRoot.is_shown_by(&parent, &child)
        };
        assert_eq!([65_534, 65_535].map(is_shown), [true, false]);
    }
}
