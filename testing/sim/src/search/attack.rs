//! The space of attacks: what one leader can sign for one slot and how it sends it, or a run of forgeries.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use keelway_fragment::{Coding, END_OF_BLOCK, Keypair, SetKey, Shape};
use keelway_testnet::traffic::{
    BlockPlan, Content, Damage, Forger, Link, Seed, SetIndices, SetSpec,
};
use keelway_types::MAX_SETS_PER_SLOT;
use rand::Rng;
use rand::seq::SliceRandom;
use strum::VariantArray;

use super::rivals::Rivals;
use crate::scenario::{CHAIN_VERSION, pick};

/// Enough to log twice the bound of a slot.
const MOST_PACKETS: usize = 350_000;
/// An attack is cut off after this long.
const MOST_SECONDS: usize = 4;
/// They last past the start of the next slot.
const FORGED_PACKETS: usize = 60_000;
const SETS_IN_TURN: usize = 128;
const DATA_INDICES: u32 = 65_536;
const PARITY_INDICES: u32 = 131_072;

/// Names an attack: the seed that draws it, and then the seed of each change to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recipe(pub Vec<u64>);

impl fmt::Display for Recipe {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.iter().map(u64::to_string).collect::<Vec<_>>().join("."))
    }
}

impl FromStr for Recipe {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split('.').map(str::parse).collect::<Result<_, _>>().map(Self)
    }
}

/// Where each set's indices start, against those of the set before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
enum Spacing {
    Tiled,
    Holes,
    /// One index later.
    Overlapping,
    /// Every two sets start at one index.
    Pairs,
    AllAtZero,
}

/// A rule that the sets break, apart from those of their indices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
enum Flaw {
    None,
    /// The second set does not chain to the first, which abandons the slot.
    SecondUnchained,
    AllUnchained,
    WrongParity,
    TwoShapes,
    EarlyEnd,
    FirstEndsBlock,
    ManyParents,
}

/// Which positions of each set are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
enum Sent {
    OneData,
    OneParity,
    OneShort,
    DataAlone,
    EnoughWithParity,
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
enum Order {
    Rising,
    Falling,
    EvenSetsFirst,
    /// One position of every set, then the next.
    ByPosition,
    Shuffled,
}

/// Who is sent the attack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub(super) enum Audience {
    /// A node without peers, which passes on every fragment.
    Lone,
    /// One node of a cluster.
    OneMember,
    /// Each set goes to one of two members.
    TwoMembers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
enum Forgery {
    /// Fragments under one bogus root.
    Siblings,
    /// One fragment again and again.
    Repeats,
}

/// One point of the space. A `k` or `m` of 0 is drawn anew for each set.
#[derive(Clone, Debug)]
pub(super) struct Signed {
    sets: usize,
    k: u8,
    m: u8,
    data: Spacing,
    parity: Spacing,
    flaw: Flaw,
    sent: Sent,
    withholds_first_set: bool,
    order: Order,
    /// So many fragments of each of [`SETS_IN_TURN`] sets go in turn. 0 leaves each set in one piece.
    piece: u8,
    passes: usize,
    pub packets_per_s: usize,
    /// Where the slot is when the attack begins, against the tip.
    pub slots_ahead: i64,
    pub audience: Audience,
    pub incomplete_mib: usize,
}

#[derive(Clone, Debug)]
pub(super) struct Forged {
    group: u8,
    kind: Forgery,
    /// Whether a group's packets are spread among those of all the others.
    is_shuffled: bool,
    /// Whether the keys are those of real sets.
    takes_real_keys: bool,
    pub has_fresh_addresses: bool,
    /// Whether they come faster than the node can check them.
    pub saturates: bool,
}

#[derive(Clone, Debug)]
pub(super) enum Attack {
    Signed(Signed),
    Forged(Forged),
    Rivals(Rivals),
}

impl Attack {
    pub fn new(recipe: &Recipe) -> Self {
        let (first, changes) = recipe.0.split_first().expect("a recipe has a seed");
        let rng = &mut Seed(*first).rng("attack", 0);
        if first % 8 == 7 {
            return Self::Forged(Forged::draw(&mut Seed(recipe.0.iter().sum()).rng("forged", 0)));
        }
        let changes = changes.iter().map(|&change| Seed(change).rng("change", *first));
        if matches!(first % 16, 1 | 2 | 8 | 12 | 14) {
            let mut rivals = Rivals::draw_any_honest(rng);
            if matches!(first % 32, 8 | 14 | 17 | 18 | 28) {
                rivals.blocks.jitter_ms = Some(pick(rng, &[5, 20, 100]));
            }
            changes.for_each(|mut rng| rivals.change_any_honest(&mut rng));
            return Self::Rivals(rivals);
        }
        if matches!(first % 16, 0 | 5 | 9 | 13) {
            let mut rivals = Rivals::draw(rng);
            changes.for_each(|mut rng| rivals.change(&mut rng));
            return Self::Rivals(rivals);
        }
        let mut signed = Signed::draw(rng);
        changes.for_each(|mut rng| signed.take_some_of(&Signed::draw(&mut rng), &mut rng));
        Self::Signed(signed)
    }
}

/// Takes about one in five of these choices from `$other`.
macro_rules! mix {
    ($own:ident, $other:ident, $rng:ident, $($choice:ident)*) => {
        $(if $rng.random_ratio(1, 5) { $own.$choice = $other.$choice })*
    };
}
pub(super) use mix;

/// Most choices that break a rule would hide what the others cost, so half of the draws break none.
fn often_first<T: VariantArray + Copy>(rng: &mut impl Rng) -> T {
    if rng.random() { T::VARIANTS[0] } else { pick(rng, T::VARIANTS) }
}

impl Signed {
    fn draw(rng: &mut impl Rng) -> Self {
        Self {
            sets: pick(rng, &[500, 2_060, 6_000, 16_384, 16_384, 17_000]),
            k: pick(rng, &[1, 1, 2, 4, 12, 32, 67, 0]),
            m: pick(rng, &[1, 1, 2, 8, 32, 67, 0]),
            data: often_first(rng),
            parity: often_first(rng),
            flaw: often_first(rng),
            sent: pick(rng, Sent::VARIANTS),
            withholds_first_set: rng.random_ratio(1, 4),
            order: often_first(rng),
            piece: 0,
            passes: pick(rng, &[1, 1, 3]),
            packets_per_s: pick(rng, &[5_000, 50_000, 250_000, 250_000]),
            slots_ahead: pick(rng, &[-100, 0, 0, 16]),
            audience: often_first(rng),
            incomplete_mib: pick(rng, &[16, 128]),
        }
    }

    /// Sets that cost much for their packets, or just less than honest ones. Most break no rule.
    pub fn draw_costly(rng: &mut impl Rng) -> Self {
        let shapes =
            [(1, 1), (1, 1), (2, 2), (2, 2), (1, 67), (1, 67), (3, 2), (32, 28), (67, 1), (0, 0)];
        let (k, m) = pick(rng, &shapes);
        let any = Self {
            sets: pick(rng, &[1_956, 16_384, 16_384, 16_385]),
            k,
            m,
            withholds_first_set: false,
            order: pick(rng, &[Order::VARIANTS, &[Order::Rising, Order::Shuffled]].concat()),
            packets_per_s: pick(rng, &[5_000, 50_000, 80_000, 250_000]),
            ..Self::draw(rng)
        };
        if rng.random_ratio(1, 4) {
            return any;
        }
        Self {
            sets: if k > 4 { DATA_INDICES as usize / usize::from(k) } else { any.sets },
            data: Spacing::Tiled,
            parity: Spacing::Tiled,
            flaw: Flaw::None,
            sent: if k == 2 && rng.random_ratio(2, 3) {
                Sent::OneParity
            } else {
                Sent::EnoughWithParity
            },
            passes: 1,
            ..any
        }
    }

    /// Sets that break no rule, and cost a little less for each packet than honest ones of this shape.
    pub fn draw_like(honest: Shape, rng: &mut impl Rng) -> Self {
        let k = (honest.k + pick(rng, &[0, 1])).min(67);
        Self {
            sets: (DATA_INDICES as usize / usize::from(k)).min(MAX_SETS_PER_SLOT),
            k,
            m: pick(rng, &[1, 1, honest.m]),
            data: Spacing::Tiled,
            parity: Spacing::Tiled,
            flaw: Flaw::None,
            sent: pick(rng, &[Sent::EnoughWithParity, Sent::EnoughWithParity, Sent::All]),
            withholds_first_set: false,
            order: Order::Rising,
            piece: pick(rng, &[0, 1, 2, 2]),
            passes: 1,
            packets_per_s: pick(rng, &[80_000, 300_000, 300_000]),
            ..Self::draw(rng)
        }
    }

    pub fn take_some_of(&mut self, other: &Self, rng: &mut impl Rng) {
        mix!(self, other, rng, sets k m data parity flaw sent withholds_first_set order passes packets_per_s);
        mix!(self, other, rng, slots_ahead audience incomplete_mib);
    }

    /// The most packets that an attack on one slot sends.
    pub fn most_packets(&self) -> usize {
        MOST_PACKETS.min(self.packets_per_s * MOST_SECONDS)
    }

    /// Indices that run out start again, which is a conflict like any other.
    pub fn plan(&self, slot: u64, most_packets: usize) -> BlockPlan {
        let rng = &mut Seed(slot).rng("shapes", 0);
        let (mut sets, mut packets) = (Vec::<SetSpec>::new(), 0);
        while sets.len() < self.sets && packets < most_packets / self.passes {
            let [k, m] =
                [self.k, self.m].map(|n| if n == 0 { rng.random_range(1..=67) } else { n });
            let (number, shape) = (sets.len(), Shape { k, m });
            let (index, first_parity) = sets.last().map_or((0, 0), |last| {
                let Coding { shape, first_parity } = last.coding;
                (
                    self.data.next(last.index, shape.k, number),
                    self.parity.next(first_parity, shape.m, number),
                )
            });
            let index = index % (DATA_INDICES - u32::from(k) + 1);
            let first_parity = first_parity % (PARITY_INDICES - u32::from(m) + 1);
            let before = (number.saturating_sub(2)..number).rfind(|&set| sets[set].end() == index);
            let link = match (self.flaw, number) {
                (_, 0) => Link::Parent,
                (Flaw::SecondUnchained, 1) | (Flaw::AllUnchained, _) => Link::Broken,
                _ => before.map_or(Link::Broken, Link::Set),
            };
            let sent = match self.sent {
                _ if self.withholds_first_set && index == 0 => 0..0,
                Sent::OneData => 0..1,
                Sent::OneParity => k..k + 1,
                Sent::OneShort => 2..k + 1,
                Sent::DataAlone => 0..k,
                Sent::EnoughWithParity => 1..k + 1,
                Sent::All => 0..k + m,
            };
            packets += sent.len();
            let ends_block =
                number + 1 == self.sets || (self.flaw, number) == (Flaw::FirstEndsBlock, 0);
            sets.push(SetSpec {
                index,
                coding: Coding { shape, first_parity },
                parent_offset: if self.flaw == Flaw::ManyParents {
                    1 + number as u16 % 500
                } else {
                    500
                },
                link,
                last_flags: if ends_block { END_OF_BLOCK } else { 0 },
                content: Content(rng.random()),
                bytes: shape.capacity(false),
                damage: match self.flaw {
                    Flaw::WrongParity => Some(Damage::WrongParity),
                    Flaw::TwoShapes if m > 1 => Some(Damage::TwoShapes),
                    Flaw::EarlyEnd if k > 1 => Some(Damage::EarlyEnd),
                    _ => None,
                },
                sent,
            });
        }
        BlockPlan { slot, lie: None, sets }
    }

    /// The packets in the order of sending, each with the number of its set.
    pub fn sign(&self, plan: &BlockPlan, leader: &Keypair) -> Vec<(usize, Bytes)> {
        let (mut roots, mut packets) = (Vec::new(), Vec::new());
        // One set at a time, because the fragments that are never sent could take gigabytes.
        for (number, spec) in plan.sets.iter().enumerate() {
            let chained_root =
                if let Link::Set(before) = spec.link { roots[before] } else { [0xbb; 32] };
            let alone = BlockPlan {
                slot: plan.slot,
                lie: None,
                sets: vec![SetSpec { link: Link::Parent, ..spec.clone() }],
            };
            let set = alone.sign(leader, CHAIN_VERSION, chained_root).sets.remove(0);
            roots.push(set.root);
            let sent =
                (0..).zip(set.fragments).filter(|(position, _)| spec.sent.contains(position));
            packets.extend(sent.map(|(position, bytes)| (number, position, Bytes::from(bytes))));
        }
        match self.order {
            Order::Rising => {}
            Order::Falling => packets.reverse(),
            Order::EvenSetsFirst => packets.sort_by_key(|(set, ..)| set % 2),
            Order::ByPosition => packets.sort_by_key(|(_, position, _)| *position),
            Order::Shuffled => packets.shuffle(&mut Seed(plan.slot).rng("order", 0)),
        }
        if self.piece > 0 {
            packets.sort_by_key(|(set, position, _)| (set / SETS_IN_TURN, position / self.piece));
        }
        let pass = packets.iter().map(|(set, _, bytes)| (*set, bytes.clone()));
        std::iter::repeat_n(pass, self.passes).flatten().collect()
    }
}

impl Spacing {
    /// The start of set `number`, after one of `length` at `start`.
    fn next(self, start: u32, length: u8, number: usize) -> u32 {
        match self {
            Self::Tiled => start + u32::from(length),
            Self::Holes => start + u32::from(length) + 1,
            Self::Overlapping => start + 1,
            Self::Pairs => start + u32::from(length) * u32::from(number.is_multiple_of(2)),
            Self::AllAtZero => 0,
        }
    }
}

impl Forged {
    /// The forgeries that others are measured against.
    pub const SINGLE: Self = Self {
        group: 1,
        kind: Forgery::Siblings,
        is_shuffled: false,
        takes_real_keys: false,
        has_fresh_addresses: false,
        saturates: false,
    };
    pub const PACKETS_PER_S: usize = 125_000;

    fn draw(rng: &mut impl Rng) -> Self {
        Self {
            group: if rng.random() { rng.random_range(1..=4) } else { rng.random_range(1..=64) },
            kind: often_first(rng),
            is_shuffled: rng.random(),
            takes_real_keys: rng.random(),
            has_fresh_addresses: rng.random(),
            saturates: rng.random(),
        }
    }

    /// Groups spread over the window around `tip`, or else aimed at the next block.
    pub fn packets(&self, tip: u64) -> Vec<(usize, Bytes)> {
        let mut forger = Forger::new(Seed(tip), CHAIN_VERSION, 0, 1);
        let (mut packets, mut group) = (Vec::new(), Vec::new());
        while packets.len() < FORGED_PACKETS {
            let key = match self.takes_real_keys {
                true => SetKey { slot: tip + 1, index: 0 },
                false => forger.fresh_key(tip - 140..=tip + 16, SetIndices::Unused),
            };
            forger.siblings(
                key,
                if self.kind == Forgery::Repeats { 1 } else { self.group },
                &mut group,
            );
            let bytes = group.iter().cycle().take(self.group.into());
            packets.extend(bytes.map(|bytes| (0, Bytes::copy_from_slice(bytes))));
        }
        if self.is_shuffled {
            packets.shuffle(&mut Seed(tip).rng("order", 0));
        }
        packets
    }
}
