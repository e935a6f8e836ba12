//! The ways in which a leader can lie. Each conflict lie breaks exactly one rule, so that every
//! node must name the same kind, whichever fragments it gets first.

use std::ops::Range;

use keelway_fragment::{END_OF_BLOCK, Shape};
use rand::{Rng, seq::IndexedRandom};
use serde::{Deserialize, Serialize};

use super::floods::Pace;
use super::{BlockPlan, Content, Damage, Link, Seed, SetSpec, Shapes};

const SMALL: Shape = Shape { k: 8, m: 8 };
const TINY: Shape = Shape { k: 1, m: 1 };
const WIDE: Shape = Shape { k: 1, m: 67 };
const MOST_SETS: usize = 16_384;
const SETS_WITH_HOLES: usize = 2_060;
/// As many 32:32 sets as a slot has indices for.
const SLOT_OF_EVEN_SETS: usize = 2_048;
const SLOT_OF_WIDE_SETS: usize = 1_956;

/// What a lying leader does with its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Lie {
    /// Two roots for one set index
    Equivocation,
    /// One root that is not one consistent set
    BadSet,
    /// A set that starts inside another
    Overlap,
    /// Two sets whose parity indices meet
    ParityOverlap,
    /// A set that does not chain to the one before it
    Chain,
    /// A set beyond the end marker
    PastEnd,
    /// Two parent offsets
    Parent,
    /// A first set that does not chain to the parent block
    ParentRoot,
    /// One whole block for half of the nodes, and another for the rest
    Split,
    /// 17,000 sets, which is more than a slot may have
    TooManySets,
    /// 2,048 sets that each lack one fragment
    NeverFinish,
    /// 60 MB without its first set
    WithholdFirst,
    /// 16,384 sets, and one fragment of each
    TinySets,
    /// 2,048 sets, and only the first data fragments of each
    DataPrefixes,
    /// 16,384 sets of 1:1 whose parity indices all meet; one packet of each, at 50,000 a second
    ParityOverlaps,
    /// 16,384 sets of 4:4; one packet of each, in four slots at once, at 200,000 a second
    UnfinishedSets,
    /// 16,384 sets of 1:67 in a slot that the second one abandons; one packet of each, at 50,000 a second
    WideSets,
    /// 2,060 sets of 1:1 with a hole after each
    Holes,
    /// 16,384 sets of 67:1 that overlap; enough of each to recover it, at 125,000 packets a second
    Overlaps,
    /// 16,384 sets of 1:1 in a random order, and the first one last; one packet of each, at 50,000 a second
    ShuffledSets,
    /// 16,385 sets of 2:2, so that the last closes the slot; one packet of each, at 50,000 a second
    ClosingSets,
    /// 1,956 sets of 1:67 that break no rule; one packet of each, at 5,000 a second
    MultipliedSets,
    /// From a hostile seat: a whole block of ten times the seat's share
    #[value(skip)]
    Oversized,
    /// From a hostile seat: a whole block in sets of 1:1
    #[value(skip)]
    SingleSets,
    /// From a hostile seat: a block whose sets each lack one fragment
    #[value(skip)]
    Unfinished,
}

impl Lie {
    /// One lie for each kind of conflict.
    pub const CONFLICTS: [Self; 8] = [
        Self::Equivocation,
        Self::BadSet,
        Self::Overlap,
        Self::ParityOverlap,
        Self::Chain,
        Self::PastEnd,
        Self::Parent,
        Self::ParentRoot,
    ];

    /// The kind of conflict that a node must report. Most floods break no rule and have none.
    pub fn conflict_kind(self) -> Option<&'static str> {
        Some(match self {
            Self::Equivocation | Self::Split => "equivocation",
            Self::BadSet => "bad_set",
            Self::Overlap | Self::Overlaps => "overlap",
            Self::ParityOverlap | Self::ParityOverlaps | Self::WideSets => "parity_overlap",
            Self::Chain => "chain",
            Self::PastEnd => "past_end",
            Self::Parent => "parent",
            Self::ParentRoot => "parent_root",
            _ => return None,
        })
    }

    /// Whether this is an attack on memory or CPU, which its leader sends ahead of its slot.
    pub fn is_flood(self) -> bool {
        let is_of_a_seat = matches!(self, Self::Oversized | Self::SingleSets | Self::Unfinished);
        self.conflict_kind().is_none() && !is_of_a_seat || self.pace().is_some()
    }

    /// Floods without a pace are spread over the slots since the last lie.
    pub(super) fn pace(self) -> Option<Pace> {
        let (sets, packets_per_set, packets_per_s) = match self {
            Self::ParityOverlaps | Self::WideSets | Self::ShuffledSets => (MOST_SETS, 1, 50_000.0),
            Self::ClosingSets => (MOST_SETS + 1, 1, 50_000.0),
            Self::MultipliedSets => (SLOT_OF_WIDE_SETS, 1, 5_000.0),
            Self::UnfinishedSets => (MOST_SETS, 1, 200_000.0),
            Self::Holes => (SETS_WITH_HOLES, 1, 50_000.0),
            Self::Overlaps => (MOST_SETS, 67, 125_000.0),
            _ => return None,
        };
        Some(Pace { sets, packets_per_set, packets_per_s })
    }

    /// The sets that tell this lie. [`Lie::Split`] gives two blocks of equal length, one after the other.
    pub fn plan(self, seed: Seed, slot: u64, parent_offset: u16) -> BlockPlan {
        let mut rng = seed.rng("lie", slot);
        let mut sets_of = |count, shape| {
            let mut plan = BlockPlan { slot, lie: None, sets: Vec::new() };
            for _ in 0..count {
                plan.append(shape, parent_offset, &mut rng);
            }
            plan
        };
        let mut plan = match self {
            Self::TooManySets => sets_of(17_000, TINY),
            Self::ParityOverlaps | Self::ShuffledSets => sets_of(MOST_SETS, TINY),
            Self::UnfinishedSets => sets_of(MOST_SETS, Shape { k: 4, m: 4 }),
            Self::WideSets => sets_of(MOST_SETS, WIDE),
            Self::MultipliedSets => sets_of(SLOT_OF_WIDE_SETS, WIDE),
            Self::ClosingSets => sets_of(MOST_SETS + 1, Shape { k: 2, m: 2 }),
            Self::Holes => sets_of(SETS_WITH_HOLES, TINY),
            Self::Overlaps => sets_of(MOST_SETS, Shape { k: 67, m: 1 }),
            // In even slots each fragment finishes its set, and in odd slots none does.
            Self::TinySets => sets_of(MOST_SETS, Shape { k: 1 + 3 * (slot % 2) as u8, m: 1 }),
            Self::NeverFinish | Self::DataPrefixes => sets_of(SLOT_OF_EVEN_SETS, Shape::STANDARD),
            Self::WithholdFirst => {
                BlockPlan::honest(seed, slot, parent_offset, 60_000_000, Shapes::Even)
            }
            Self::PastEnd => sets_of(4, SMALL),
            _ => sets_of(3, SMALL),
        };
        plan.lie = Some(self);
        if !self.is_flood() {
            plan.sets[2].last_flags = END_OF_BLOCK;
        }
        self.edit(&mut plan.sets, &mut rng);
        plan
    }

    fn edit(self, sets: &mut Vec<SetSpec>, rng: &mut impl Rng) {
        let mut rival = |set: &SetSpec| SetSpec { content: Content(rng.random()), ..set.clone() };
        match self {
            Self::Equivocation => sets.push(rival(&sets[2])),
            Self::BadSet => {
                let damages = [Damage::WrongParity, Damage::TwoShapes, Damage::EarlyEnd];
                sets[2].damage = damages.choose(rng).copied();
            }
            Self::Overlap => {
                let mut inside = SetSpec { index: sets[2].index + 2, ..rival(&sets[1]) };
                inside.coding.shape.k = 4;
                inside.coding.first_parity = 100;
                (inside.bytes, inside.sent) = (100, 0..12);
                sets.push(inside);
            }
            Self::ParityOverlap => sets[1].coding.first_parity -= 4,
            Self::Chain => sets[1].link = Link::Broken,
            Self::PastEnd | Self::Oversized | Self::SingleSets | Self::Unfinished => {}
            Self::Parent => sets[1].parent_offset += 1,
            Self::ParentRoot => sets[0].link = Link::Broken,
            Self::Split => {
                for (twin, link) in
                    [Link::Parent, Link::Set(3), Link::Set(4)].into_iter().enumerate()
                {
                    sets.push(SetSpec { link, ..rival(&sets[twin]) });
                }
            }
            Self::TooManySets
            | Self::TinySets
            | Self::UnfinishedSets
            | Self::ShuffledSets
            | Self::ClosingSets
            | Self::MultipliedSets => send_only(sets, one_parity),
            Self::ParityOverlaps | Self::WideSets => {
                sets.iter_mut().for_each(|set| set.coding.first_parity = 0);
                send_only(sets, one_parity);
            }
            Self::Holes => {
                sets.iter_mut().for_each(|set| set.index *= 2);
                sets[1..].iter_mut().for_each(|set| set.link = Link::Broken);
                send_only(sets, one_parity);
            }
            Self::Overlaps => {
                for (number, set) in sets.iter_mut().enumerate().skip(1) {
                    set.index = number as u32;
                    set.link = number.checked_sub(67).map_or(Link::Broken, Link::Set);
                }
                send_only(sets, |_| 1..68);
            }
            Self::NeverFinish => send_only(sets, |_| 16..47),
            Self::WithholdFirst => send_only(sets, |set| if set.index == 0 { 0..0 } else { 1..33 }),
            Self::DataPrefixes => send_only(sets, |_| 0..rng.random_range(1..32)),
        }
    }
}

fn one_parity(set: &SetSpec) -> Range<u8> {
    set.coding.shape.k..set.coding.shape.k + 1
}

fn send_only(sets: &mut [SetSpec], mut positions: impl FnMut(&SetSpec) -> Range<u8>) {
    for set in sets {
        set.sent = positions(set);
    }
}
