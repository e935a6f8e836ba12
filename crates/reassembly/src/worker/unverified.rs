//! The one queue of packets that wait for a signature check.
//!
//! Packets with the same set, root and signature form a *group*, which one check settles. Groups
//! with the most positions are checked first, and the oldest group goes when the queue is full. So a
//! forger who wants to get ahead of an honest set must spend as many packets on each check as the
//! set does. A group that was turned away keeps its count, since a set's relays can be far apart.
//! Repeats and sender addresses count for nothing.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;

use foldhash::HashMap;
use keelway_fragment::{Fragment, Positions, PublicKey, Root, Rooted, RootedBuf};
use smallvec::SmallVec;

use super::Receipt;

/// At 700,000 forgeries a second a packet stays for 11 ms.
pub(super) const MOST_PACKETS: usize = 8192;
/// The most memory that the queue takes: each packet may be a group, with its index entries.
pub const UNVERIFIED_BYTES: usize = MOST_PACKETS * (RootedBuf::BYTES + size_of::<Group>() + 176);
/// What a table of 8,192 places holds without growing.
const MOST_SHOWN: usize = 7168;
/// For late siblings of a packet that has passed its check.
const TOP_RANK: u32 = u32::MAX;

/// A packet, and the leader who should have signed it.
type Waiting = (RootedBuf, Receipt, PublicKey);

#[derive(Default)]
pub(super) struct Group {
    /// Never empty, except in the place of a group that has left.
    pub packets: SmallVec<[Waiting; 1]>,
    id: u64,
    positions: Positions,
    /// The logarithm of the number of positions.
    rank: u32,
}

#[derive(Default)]
pub(super) struct Unverified {
    /// Oldest first, and numbered from `first`.
    groups: VecDeque<Group>,
    first: usize,
    /// By a keyed hash. A collision affects only the order, since every packet gets its own verdict.
    numbers: HashMap<u64, usize>,
    /// The groups of two positions or more.
    ranked: BTreeSet<(Reverse<u32>, usize)>,
    packets: usize,
    /// The ids that passed their check last.
    passed: [u64; 32],
    /// The positions of ranked groups that were turned away, each at a place that its id picks.
    shown: HashMap<usize, (u64, Positions)>,
}

impl Unverified {
    pub fn len(&self) -> usize {
        self.packets
    }

    /// Returns the groups that were turned away to make room.
    pub fn push_all(&mut self, packets: impl ExactSizeIterator<Item = Waiting>) -> Vec<Group> {
        let mut turned_away = Vec::new();
        while self.packets.max(self.groups.len()) + packets.len() > MOST_PACKETS {
            let oldest = self.remove(self.first);
            if oldest.rank > 0 {
                self.shown.insert(oldest.id as usize % MOST_SHOWN, (oldest.id, oldest.positions));
            }
            turned_away.push(oldest);
        }
        packets.for_each(|packet| self.push(packet));
        turned_away
    }

    fn push(&mut self, packet: Waiting) {
        let (id, position) =
            (self.id_of(packet.0.fragment(), packet.0.root()), packet.0.fragment().position());
        let number = *self.numbers.entry(id).or_insert_with(|| {
            let positions = match self.shown.entry(id as usize % MOST_SHOWN) {
                Entry::Occupied(shown) if shown.get().0 == id => shown.remove().1,
                _ => Positions::default(),
            };
            self.groups.push_back(Group { id, positions, ..Group::default() });
            self.first + self.groups.len() - 1
        });
        let group = &mut self.groups[number - self.first];
        group.packets.push(packet);
        group.positions.insert(position);
        self.packets += 1;
        let rank = if self.passed.contains(&id) { TOP_RANK } else { group.positions.len().ilog2() };
        self.raise(number, rank);
    }

    /// Takes the groups that are next, up to `most`. Those of one position only if `lone_too`.
    pub fn take(&mut self, most: usize, lone_too: bool) -> Vec<Group> {
        let next = || {
            let oldest = (lone_too && self.packets > 0).then_some(self.first);
            let number = self.ranked.first().map(|&(_, number)| number).or(oldest)?;
            Some(self.remove(number))
        };
        std::iter::from_fn(next).take(most).collect()
    }

    /// Puts this packet's siblings first, since its set may need them. Other workers may still hold some.
    pub fn note_passed(&mut self, rooted: &Rooted<'_>) {
        let id = self.id_of(rooted.fragment(), rooted.root());
        self.passed.rotate_right(1);
        self.passed[0] = id;
        if let Some(&number) = self.numbers.get(&id) {
            self.raise(number, TOP_RANK);
        }
    }

    fn id_of(&self, fragment: Fragment<'_>, root: &Root) -> u64 {
        self.numbers.hasher().hash_one((fragment.key(), root, fragment.signature()))
    }

    fn raise(&mut self, number: usize, rank: u32) {
        let group = &mut self.groups[number - self.first];
        if rank > group.rank {
            self.ranked.remove(&(Reverse(std::mem::replace(&mut group.rank, rank)), number));
            self.ranked.insert((Reverse(rank), number));
        }
    }

    fn remove(&mut self, number: usize) -> Group {
        let group = std::mem::take(&mut self.groups[number - self.first]);
        self.numbers.remove(&group.id);
        self.ranked.remove(&(Reverse(group.rank), number));
        self.packets -= group.packets.len();
        while self.groups.pop_front_if(|group| group.packets.is_empty()).is_some() {
            self.first += 1;
        }
        group
    }
}
