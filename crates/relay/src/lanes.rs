//! Which zones get a lane, when, and through whom, without I/O.
//!
//! The tree takes a block to where most relays are and back, even for the leader's neighbours. A
//! **lane** is a second copy of a set, from the leader to relays that serve only their own zone.
//! Only the end of a block needs one: the tree has brought the rest by the time the lane brings that.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use keelway_peers::{FragmentId, PeerIndex, PeerList};

use crate::liveness::Liveness;
use crate::trial;
use crate::zones::{Zones, lane_shares};

/// One zone's relays.
pub(crate) struct Lane {
    /// Each with where its stretch of a ring from 0 to 1 ends.
    relays: Vec<(PeerIndex, f64)>,
    pub is_largest: bool,
}

impl Lane {
    /// Members that could take the fragment, in order of preference.
    pub fn candidates(&self, id: FragmentId) -> impl Iterator<Item = PeerIndex> {
        let last = self.relays.len() - 1;
        id.places_in_lane().map(move |place| {
            let place = place as f64 / u64::MAX as f64 * self.relays[last].1;
            self.relays[self.relays[..last].partition_point(|it| it.1 <= place)].0
        })
    }

    /// How many of a set's `positions` one relay may get, so that the lane outlasts a few losses of each.
    pub fn most_for_one(&self, positions: usize) -> usize {
        positions.div_ceil(self.relays.len().min(3))
    }
}

/// The lanes of one slot.
pub(crate) struct Lanes {
    pub slot: u64,
    /// What the lanes were made from.
    pub zones: Arc<Zones>,
    /// When the host submitted the slot's first set.
    pub began_at: Duration,
    /// The round trip within which two thirds of the duty are. No way through the tree is longer
    /// than the direct one by more than that.
    pub detour: Duration,
    /// The most useful first.
    pub lanes: Vec<Lane>,
}

impl Lanes {
    pub fn new(
        (list, me): (&PeerList, PeerIndex),
        zones: &Arc<Zones>,
        liveness: &Liveness,
        (slot, began_at): (u64, Duration),
    ) -> Self {
        let tree = list.tree(slot);
        let stake = |members: &Vec<PeerIndex>| -> u128 {
            members.iter().filter_map(|&it| list.peer(it).stake_at(slot)).map(u128::from).sum()
        };
        let mut members = zones.members(tree);
        for members in &mut members {
            members.retain(|&it| it != me && !liveness.is_dead(&list.peer(it).identity, began_at));
        }
        // By stake, since zones of cheap keys must not crowd out the others.
        members.sort_by_cached_key(|members| Reverse(stake(members)));
        if trial("BY_NEARNESS", 0) > 0 && !members.is_empty() {
            let round_trip = |members: &Vec<PeerIndex>| {
                let mut all = Vec::from_iter(
                    members.iter().filter_map(|&it| liveness.round_trip(&list.peer(it).identity)),
                );
                all.sort();
                all.get(all.len() / 2).map_or(300, Duration::as_millis)
            };
            members[1..].sort_by_cached_key(|it| {
                Reverse(stake(it) / (round_trip(it) + trial("BY_NEARNESS", 0) as u128))
            });
        }
        members.truncate(trial("MOST_LANES", 8));
        let lane = |(number, members): (usize, &Vec<_>)| {
            let (mut relays, mut end) = (lane_shares(members, tree), 0.0);
            relays.iter_mut().for_each(|it| (end, it.1) = (end + it.1, end + it.1));
            (!relays.is_empty()).then_some(Lane { relays, is_largest: number == 0 })
        };
        let mut lanes = Vec::from_iter(members.iter().enumerate().filter_map(lane));
        // The tree serves the largest zone nearly as well.
        if !lanes.is_empty() {
            lanes.rotate_left(trial("HUB_LAST", 1));
        }
        lanes.retain(|it| !it.is_largest || trial("HUB_LANE", 1) == 1);

        let round_trip =
            |(peer, duty)| Some((liveness.round_trip(&list.peer(peer).identity)?, duty));
        let mut round_trips = Vec::from_iter(tree.duties().filter_map(round_trip));
        round_trips.sort_by_key(|it| it.0);
        let mut left = round_trips.iter().map(|it| it.1).sum::<f64>() * 2.0 / 3.0;
        let detour = round_trips.iter().find(|it| (left -= it.1, left <= 0.0).1);
        let detour = detour.map_or(Duration::ZERO, |it| it.0);
        Self { slot, zones: zones.clone(), began_at, detour, lanes }
    }
}
