//! The relay tree: the leader sends each fragment to one relay, which sends it to every member.
//!
//! Members' [duties](crate::duty) lie end to end on a ring, in order of stake. A set's positions
//! sit evenly around it, so any band of stakes gets its share of each set to within one position.
//! The positions keep their relays for a **run** of sets, whose fragments can then leave in one
//! batch. The next run turns the ring by the golden ratio, which spaces each member's runs evenly.
//!
//! There is no state for a slot, and only integer arithmetic, so all machines agree. Every
//! constant here is part of the peer protocol, except for [`LARGE_PERCENT`].

use std::ops::Range;

use crate::duty::{self, WHOLE};
use crate::list::{Peer, PeerIndex};
use crate::upload::Upload;

/// How many substitutes a leader chooses from. Only the leader needs to know.
const CANDIDATES: u64 = 16;

/// How often a fragment that its member's upload can't carry is offered to another.
const HANDOVER_DRAWS: u64 = 32;

/// The data indices of a run: four 32:32 sets.
const RUN_INDICES: u32 = 128;
/// Below this index a run is one such set, so that a small block is shared among more relays.
const SHORT_RUNS_END: u32 = 1024;
const SHORT_RUN_INDICES: u32 = 32;
/// 39.618 of the 64 gaps between a set's positions, as a fraction of 2^64.
const TURN_PER_RUN: u64 = 39 << 58 | GOLDEN_RATIO >> 6;
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// A relay sends first to the largest stakes that hold this much together. It is more than a quorum
/// of 80%, since some of them are far away or down.
pub const LARGE_PERCENT: u128 = 90;

/// What a fragment's relay depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FragmentId {
    /// The fragment's slot.
    pub slot: u64,
    /// The index of its set's first data fragment.
    pub set_index: u32,
    /// Its position in the set.
    pub position: u8,
}

impl FragmentId {
    /// The number of the fragment's run within its slot.
    pub fn run(self) -> u32 {
        let short_runs = self.set_index.min(SHORT_RUNS_END) / SHORT_RUN_INDICES;
        short_runs + self.set_index.saturating_sub(SHORT_RUNS_END) / RUN_INDICES
    }

    /// How many data indices the fragment's run has.
    pub fn run_indices(self) -> u32 {
        if self.set_index < SHORT_RUNS_END { SHORT_RUN_INDICES } else { RUN_INDICES }
    }

    /// Where a lane's ring has its candidates for the fragment, as fractions of 2^64. The first
    /// places of a set's positions lie evenly around it.
    pub fn places_in_lane(self) -> impl Iterator<Item = u64> {
        let first = self.place().wrapping_add(GOLDEN_RATIO);
        [first].into_iter().chain((1..CANDIDATES).map(move |rank| split_mix(first ^ rank)))
    }

    /// A fraction of 2^64. With its bits reversed, the position is even for sets of any size.
    fn place(self) -> u64 {
        let turn = TURN_PER_RUN.wrapping_mul(self.run().into());
        split_mix(self.slot)
            .wrapping_add(turn)
            .wrapping_add(u64::from(self.position).reverse_bits())
    }
}

/// One step of the SplitMix64 generator.
fn split_mix(state: u64) -> u64 {
    let mut x = state.wrapping_add(GOLDEN_RATIO);
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

/// The relays of all fragments under one set of stakes.
#[derive(Debug)]
pub struct Tree {
    /// In rising order of stake.
    members: Vec<PeerIndex>,
    /// How many of them are not among the largest stakes.
    small: usize,
    /// For each member, where its stretch of the ring ends.
    relay_ends: Vec<u64>,
    /// The same stretches by peer, so that a node can tell its own fragments without a search.
    stretches: Vec<Range<u64>>,
    /// The ends for the ring of substitutes, which is shared by what upload the duty leaves.
    substitute_ends: Vec<u64>,
    /// The lengths of those stretches, by peer.
    substitute_shares: Vec<u64>,
    /// Only in a [steady](Self::steady) tree in which some stretch is cut short: for each peer, the share
    /// that it takes over from those, or `None` if its own is cut.
    taken_over: Vec<Option<f64>>,
}

impl Tree {
    /// The tree of those `peers` that are members in `slot`.
    pub fn of(peers: &[Peer], slot: u64) -> Self {
        Self::by_uploads(peers, slot, |peer| peer.upload)
    }

    /// The tree for members that state their own uploads, and may tell each node another.
    ///
    /// A shorter stretch would shift all that follow it on the ring, so nodes that differ on one upload would
    /// differ on nearly every relay. Here the ring is that of equal uploads. A member with less keeps the start
    /// of its stretch, and the rest goes to members that are drawn as substitutes are.
    pub fn steady(peers: &[Peer], slot: u64) -> Self {
        let mut tree = Self::by_uploads(peers, slot, |_| Upload::default());
        let (mut stretches, mut taken_over) = (tree.stretches.clone(), vec![None; peers.len()]);
        let mut cut_off = 0;
        for member in tree.members.iter().map(|&it| usize::from(it)) {
            let room = tree.substitute_shares[member];
            let (stretch, upload) = (&mut stretches[member], peers[member].upload);
            let most = stretch.start.saturating_add(duty::most_for(upload, tree.members.len()));
            match most < stretch.end && upload < Upload::default() {
                true => cut_off += std::mem::replace(&mut stretch.end, most) - most,
                false => taken_over[member] = Some(room as f64),
            }
        }
        let room: f64 = taken_over.iter().flatten().sum();
        if cut_off > 0 && room > 0.0 {
            taken_over
                .iter_mut()
                .flatten()
                .for_each(|it| *it *= cut_off as f64 / WHOLE as f64 / room);
            (tree.stretches, tree.taken_over) = (stretches, taken_over);
        }
        tree
    }

    fn by_uploads(peers: &[Peer], slot: u64, upload: impl Fn(&Peer) -> Upload) -> Self {
        let stakes = (0..).zip(peers).filter_map(|(i, peer)| Some((peer.stake_at(slot)?, i)));
        let mut stakes: Vec<(u64, PeerIndex)> = stakes.collect();
        stakes.sort_unstable();
        let offers: Vec<_> =
            stakes.iter().map(|&(stake, i)| (stake, upload(&peers[usize::from(i)]))).collect();
        let [relay_ends, substitute_ends]: [Vec<u64>; 2] = duty::shares(&offers).map(|shares| {
            let add = |sum: &mut u64, share| Some((*sum += share, *sum).1);
            shares.into_iter().scan(0, add).collect()
        });
        let small = count_small(&stakes);
        let members: Vec<_> = stakes.into_iter().map(|(_, index)| index).collect();
        let (mut stretches, mut start) = (vec![0..0; peers.len()], 0);
        for (&member, &end) in members.iter().zip(&relay_ends) {
            stretches[usize::from(member)] = std::mem::replace(&mut start, end)..end;
        }
        let (mut substitute_shares, mut start) = (vec![0; peers.len()], 0);
        for (&member, &end) in members.iter().zip(&substitute_ends) {
            substitute_shares[usize::from(member)] = end - std::mem::replace(&mut start, end);
        }
        let taken_over = Vec::new();
        Self {
            members,
            small,
            relay_ends,
            stretches,
            substitute_ends,
            substitute_shares,
            taken_over,
        }
    }

    /// Everyone who gets the fragments, in rising order of stake.
    pub fn members(&self) -> &[PeerIndex] {
        &self.members
    }

    /// The members in the order in which a relay sends to them: the largest stakes, and then the rest.
    /// Each group starts where `random` says, so that no member is last in every relay's round.
    pub fn sending_order(&self, random: u32) -> impl Iterator<Item = PeerIndex> {
        let (small, large) = self.members.split_at(self.small);
        [large, small].into_iter().flat_map(move |group| {
            let (end, start) = group.split_at(random as usize % group.len().max(1));
            start.iter().chain(end).copied()
        })
    }

    /// Each member with the share of all fragments that it relays.
    pub fn duties(&self) -> impl Iterator<Item = (PeerIndex, f64)> {
        self.members.iter().map(|&it| (it, self.duty(it)))
    }

    /// The share of all fragments that `peer` relays.
    pub fn duty(&self, peer: PeerIndex) -> f64 {
        let Range { start, end } = self.stretches[usize::from(peer)];
        let taken_over = self.taken_over.get(usize::from(peer)).copied().flatten();
        (end - start) as f64 / WHOLE as f64 + taken_over.unwrap_or(0.0)
    }

    /// The relay of `fragment`. `None` if there are no members.
    pub fn first_hop(&self, fragment: FragmentId) -> Option<PeerIndex> {
        let place = fragment.place();
        let member = self.member_at(&self.relay_ends, place)?;
        if self.taken_over.is_empty()
            || self.stretches[usize::from(member)].contains(&on_ring(place))
        {
            return Some(member);
        }
        let draw =
            |rank| self.member_at(&self.substitute_ends, split_mix(!split_mix(place) ^ rank));
        let has_room = |it: &PeerIndex| self.taken_over[usize::from(*it)].is_some();
        (0..HANDOVER_DRAWS).filter_map(draw).find(has_room).or(Some(member))
    }

    /// Whether `node` is the relay of `fragment`.
    pub fn is_relay(&self, node: PeerIndex, fragment: FragmentId) -> bool {
        self.stretches[usize::from(node)].contains(&on_ring(fragment.place()))
            || !self.taken_over.is_empty() && self.first_hop(fragment) == Some(node)
    }

    /// The share of all substitutes' fragments for which `peer` is drawn.
    pub fn share_as_substitute(&self, peer: PeerIndex) -> f64 {
        self.substitute_shares[usize::from(peer)] as f64 / WHOLE as f64
    }

    /// The members that the leader tries in place of the relay, in order of preference.
    pub fn candidates(&self, fragment: FragmentId) -> impl Iterator<Item = PeerIndex> {
        let seed = split_mix(fragment.place());
        let draw = move |rank| self.member_at(&self.substitute_ends, split_mix(seed ^ rank));
        (0..CANDIDATES).filter_map(draw)
    }

    /// Appends the members to which `node` passes `fragment`, unless it is named a substitute.
    pub fn children(&self, node: PeerIndex, fragment: FragmentId, out: &mut Vec<PeerIndex>) {
        if self.is_relay(node, fragment) {
            out.extend(self.members.iter().filter(|&&member| member != node));
        }
    }

    /// A member drawn by its stake as capped for duty. `random` is uniform over all `u64`.
    pub fn draw_by_stake(&self, random: u64) -> Option<PeerIndex> {
        self.member_at(&self.relay_ends, random)
    }

    fn member_at(&self, ends: &[u64], place: u64) -> Option<PeerIndex> {
        self.members.get(ends.partition_point(|&end| end <= on_ring(place))).copied()
    }
}

/// How many of these rising stakes [`LARGE_PERCENT`] leaves out. Equal stakes are never parted.
fn count_small(stakes: &[(u64, PeerIndex)]) -> usize {
    let total: u128 = stakes.iter().map(|it| u128::from(it.0)).sum();
    let mut sum = 0;
    let is_large =
        |it: &&(u64, _)| (sum += u128::from(it.0), sum * 100 > total * (100 - LARGE_PERCENT)).1;
    let least_large = stakes.iter().find(is_large).map_or(0, |it| it.0);
    stakes.partition_point(|it| it.0 < least_large)
}

/// A fraction of 2^64 as one of [`WHOLE`].
fn on_ring(place: u64) -> u64 {
    place >> (u64::BITS - WHOLE.ilog2())
}
