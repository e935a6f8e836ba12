//! The relay tree: who passes each fragment to whom.
//!
//! Members are cut into as few groups as the fan-out allows. For each fragment every group gets
//! one relay, drawn by stake from the whole cluster. The leader sends to the first relay, which
//! sends to the other relays, and each relay sends to its group. So every member gets each
//! fragment exactly once, through at most two other members, and uploads in proportion to stake.
//!
//! Stakes lie end to end on a ring, and the relays sit at evenly spaced points from a start that
//! a hash of the fragment picks. A member finds the points in its own stretch by division, so
//! there is no state for a slot and no search for a fragment that it does not relay. Only integer
//! arithmetic is used, so all machines agree. The leader's own node is a member like any other.

use std::ops::Range;

use crate::list::{Peer, PeerIndex};

/// The most members in one relay's group.
pub const FAN_OUT: usize = 200;

/// Stakes are scaled to a ring of about this length, so that sums can't overflow.
const RING_LENGTH: u128 = 1 << 48;

/// What a fragment's tree depends on.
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
    /// Part of the protocol: changing it splits a cluster's trees.
    fn hash(self) -> u64 {
        let within_slot = u64::from(self.set_index) << 8 | u64::from(self.position);
        split_mix(split_mix(self.slot) ^ within_slot)
    }
}

/// One step of the SplitMix64 generator.
fn split_mix(state: u64) -> u64 {
    let mut x = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

/// The trees of all fragments under one set of stakes.
#[derive(Debug)]
pub struct Tree {
    members: Vec<PeerIndex>,
    /// For each peer index, where its stretch of the ring ends. Peers outside have no length.
    stretch_ends: Vec<u64>,
    groups: u64,
    /// The distance between two relays' points. The ring is `groups * spacing` long.
    spacing: u64,
}

impl Tree {
    /// The tree of those `peers` that are members in `slot`.
    pub fn of(peers: &[Peer], slot: u64) -> Self {
        let stakes = (0..).zip(peers).filter_map(|(i, peer)| Some((i, peer.stake_at(slot)?)));
        Self::new(stakes.collect(), FAN_OUT)
    }

    /// Takes each member's index and stake, in rising order of index. If all stakes are zero, they
    /// count as equal.
    pub fn new(stakes: Vec<(PeerIndex, u64)>, fan_out: usize) -> Self {
        let groups = stakes.len().div_ceil(fan_out).max(1) as u64;
        let spacing = (RING_LENGTH / u128::from(groups)) as u64;
        let floor = u64::from(stakes.iter().all(|&(_, stake)| stake == 0));
        let weight = |stake: u64| u128::from(stake.max(floor));
        let total: u128 = stakes.iter().map(|&(_, stake)| weight(stake)).sum();

        let mut stretch_ends = Vec::with_capacity(stakes.len());
        let mut sum = 0;
        for &(index, stake) in &stakes {
            stretch_ends.resize(usize::from(index), stretch_ends.last().copied().unwrap_or(0));
            sum += weight(stake);
            stretch_ends.push((sum * u128::from(groups * spacing) / total) as u64);
        }
        let members = stakes.into_iter().map(|(index, _)| index).collect();
        Self { members, stretch_ends, groups, spacing }
    }

    /// The member to which the leader sends `fragment`. `None` if there are no members.
    pub fn first_hop(&self, fragment: FragmentId) -> Option<PeerIndex> {
        let draw = self.draw(fragment);
        (!self.members.is_empty()).then(|| self.relay(draw, draw.first_point))
    }

    /// Whether `node` is one of the relays of `fragment`. Takes constant time.
    pub fn relays(&self, node: PeerIndex, fragment: FragmentId) -> bool {
        !self.points_of(node, self.draw(fragment)).is_empty()
    }

    /// Appends the members to which `node` passes `fragment`: other relays first, as they have
    /// further to go.
    pub fn children(&self, node: PeerIndex, fragment: FragmentId, out: &mut Vec<PeerIndex>) {
        let draw = self.draw(fragment);
        let points = self.points_of(node, draw);
        if points.is_empty() {
            return;
        }
        let mut relays: Vec<_> = (0..self.groups).map(|point| self.relay(draw, point)).collect();
        relays.dedup();
        if points.contains(&draw.first_point) {
            out.extend(relays.iter().filter(|&&relay| relay != node));
        }
        for point in points {
            let group = ((point + draw.rotation) % self.groups) as usize;
            let group = self.members.iter().skip(group).step_by(self.groups as usize);
            out.extend(group.filter(|member| relays.binary_search(member).is_err()));
        }
    }

    /// The member whose stake covers `random`, which is uniform over all `u64`.
    pub fn draw_by_stake(&self, random: u64) -> Option<PeerIndex> {
        let place = random % (self.groups * self.spacing);
        (!self.members.is_empty()).then(|| self.member_at(place))
    }

    fn draw(&self, fragment: FragmentId) -> Draw {
        let hash = fragment.hash();
        let place = hash % (self.groups * self.spacing);
        Draw {
            offset: place % self.spacing,
            first_point: place / self.spacing,
            rotation: split_mix(hash) % self.groups,
        }
    }

    fn relay(&self, draw: Draw, point: u64) -> PeerIndex {
        self.member_at(draw.offset + point * self.spacing)
    }

    fn member_at(&self, place: u64) -> PeerIndex {
        self.stretch_ends.partition_point(|&end| end <= place) as PeerIndex
    }

    fn points_of(&self, node: PeerIndex, draw: Draw) -> Range<u64> {
        let node = usize::from(node);
        let Some(&end) = self.stretch_ends.get(node) else { return 0..0 };
        let start = node.checked_sub(1).map_or(0, |before| self.stretch_ends[before]);
        let points_below = |place: u64| place.saturating_sub(draw.offset).div_ceil(self.spacing);
        points_below(start)..points_below(end)
    }
}

/// One fragment's relays: point `i` lies at `offset + i * spacing` and serves group `i + rotation`.
#[derive(Clone, Copy)]
struct Draw {
    offset: u64,
    first_point: u64,
    rotation: u64,
}
