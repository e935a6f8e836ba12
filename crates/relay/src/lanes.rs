//! Which zones get a lane, when, and through whom, without I/O.
//!
//! The tree takes a block to where most relays are and back, even for the leader's neighbours. A
//! **lane** is a second copy of a set, from the leader to relays that serve only their own zone.
//! Only the end of a block needs one: the tree has brought the rest by the time the lane brings that.
//! journal/lanes.md has the trials behind these numbers.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use keelway_peers::{FragmentId, PeerIndex, PeerList};

use crate::duty::lane_quota;
use crate::echoes::ECHO_WAIT;
use crate::liveness::Liveness;
use crate::zones::{Zones, lane_shares};

const MOST_LANES: usize = 10;
/// Lanes open this much earlier than the tree's detour asks for, since relays queue.
const MARGIN: Duration = Duration::from_millis(25);
/// A fragment goes to the nearest of so many relays.
const NEAREST_OF: usize = 3;
/// A zone with so many relays gives none of them more than its part of a set.
const LEAST_RELAYS_OF_A_SET: usize = 3;

struct LaneRelay {
    peer: PeerIndex,
    /// Where its stretch of the lane's ring ends.
    end: f64,
    round_trip: Duration,
    /// How many more fragments of the slot it takes.
    quota: u32,
    /// The last set of which it got any, and how many.
    given: (u32, usize),
}

/// One zone's live relays. It has at least one.
pub(crate) struct Lane {
    relays: Vec<LaneRelay>,
    /// By position, its last run and that run's place in `relays`. A run keeps its relays, so that the
    /// leader chooses a quarter as often, and can send in batches.
    chosen: [Option<(u32, usize)>; 256],
    stake: u128,
}

impl Lane {
    /// The relay for one of a set's so many `positions`, among those that `suits`. A lane brings no echo,
    /// so it prefers one that `has_echoed` in the tree.
    pub fn choose(
        &mut self,
        id: FragmentId,
        positions: usize,
        suits: impl Fn(PeerIndex) -> bool,
        has_echoed: impl Fn(PeerIndex) -> bool,
    ) -> Option<PeerIndex> {
        let (relays, last) = (&self.relays, self.relays.len() - 1);
        let most = positions.div_ceil(relays.len().min(LEAST_RELAYS_OF_A_SET));
        let given = |it: &LaneRelay| if it.given.0 == id.set_index { it.given.1 } else { 0 };
        let drawn = id.places_in_lane().map(|place| {
            let place = place as f64 / u64::MAX as f64 * relays[last].end;
            relays[..last].partition_point(|it| it.end <= place)
        });
        let has_room = |&at: &usize| relays[at].quota > 0 && given(&relays[at]) < most;
        let fit = drawn.filter(|at| has_room(at) && suits(relays[*at].peer)).take(NEAREST_OF);
        let nearest =
            || fit.min_by_key(|&at| (!has_echoed(relays[at].peer), relays[at].round_trip));
        let chosen = &mut self.chosen[usize::from(id.position)];
        let kept = chosen.filter(|it| it.0 == id.run()).map(|it| it.1).filter(has_room);
        let relay = kept.or_else(nearest)?;
        *chosen = Some((id.run(), relay));
        let relay = &mut self.relays[relay];
        (relay.quota, relay.given) = (relay.quota - 1, (id.set_index, given(relay) + 1));
        Some(relay.peer)
    }

    /// A lane gains the more, the nearer its zone is. Stake counts, since cheap keys could make many zones.
    fn worth(&self) -> u128 {
        let mut round_trips = Vec::from_iter(self.relays.iter().map(|it| it.round_trip));
        self.stake / (round_trips.select_nth_unstable(self.relays.len() / 2).1.as_millis() + 5)
    }
}

/// The lanes of one slot.
pub(crate) struct Lanes {
    /// What the lanes were made from.
    pub zones: Arc<Zones>,
    /// When the host submitted the slot's first set.
    pub began_at: Duration,
    /// The round trip within which two thirds of the duty are. No way through those relays is longer
    /// than the direct one by more than that.
    detour: Duration,
    /// In the order in which they get the leader's upload.
    pub lanes: Vec<Lane>,
}

impl Lanes {
    pub fn new(
        (list, me): (&PeerList, PeerIndex),
        zones: &Arc<Zones>,
        liveness: &Liveness,
        (slot, began_at): (u64, Duration),
    ) -> Self {
        let (tree, round_trip) =
            (list.tree(slot), |peer| liveness.round_trip(&list.peer(peer).identity));
        let lane = |members: Vec<PeerIndex>| {
            let (mut relays, mut end, mut stake) = (Vec::new(), 0.0, 0);
            for (peer, share) in lane_shares(&members, tree) {
                if peer != me && !liveness.is_dead(&list.peer(peer).identity, began_at) {
                    end += share;
                    stake += u128::from(list.peer(peer).stake_at(slot).unwrap_or(0));
                    let (round_trip, quota) =
                        (round_trip(peer).unwrap_or(ECHO_WAIT), lane_quota(share));
                    relays.push(LaneRelay { peer, end, round_trip, quota, given: (0, 0) });
                }
            }
            (!relays.is_empty()).then_some(Lane { relays, chosen: [None; _], stake })
        };
        let mut lanes = Vec::from_iter(zones.members(tree).into_iter().filter_map(lane));
        lanes.sort_by_key(|it| it.stake);
        // The largest zone always has a place. Once a site there fails, the tree no longer serves it alone.
        let largest = lanes.pop();
        lanes.sort_by_cached_key(|it| Reverse(it.worth()));
        lanes.truncate(MOST_LANES - 1);
        lanes.extend(largest);
        lanes.sort_by_cached_key(|it| Reverse(it.worth()));

        let timed = tree.duties().filter_map(|(peer, duty)| Some((round_trip(peer)?, duty)));
        let mut timed = Vec::from_iter(timed);
        timed.sort_by_key(|it| it.0);
        let mut left = timed.iter().map(|it| it.1).sum::<f64>() * 2.0 / 3.0;
        let detour = timed.iter().find(|it| (left -= it.1, left <= 0.0).1);
        let detour = detour.map_or(Duration::ZERO, |it| it.0);
        Self { zones: zones.clone(), began_at, detour, lanes }
    }

    /// Whether the slot's last set is so near that the tree could bring a set after that one's lane.
    /// The latest set `took` so long to come back.
    pub fn are_open(&self, slot_length: Duration, took: Duration, now: Duration) -> bool {
        now + self.detour.max(took) + MARGIN >= self.began_at + slot_length
    }
}
