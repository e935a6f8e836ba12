//! Which members near the leader relay its fragments, without I/O.
//!
//! No way through a relay is longer than the direct one by more than the leader's round trip to that relay.
//! So one copy through near relays is quick for everyone, and needs no lanes. Probes measure the round trips,
//! and nobody can make its own look shorter. journal/near-relays.md has the trials behind these numbers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use keelway_peers::{FragmentId, Peer, PeerIndex, PeerList};

use crate::liveness::Liveness;
use crate::route::Routes;

/// The longest round trips of each ring. A ring gets what the one before it has no room for.
const RADII: [Duration; 2] = [Duration::from_millis(8), Duration::from_millis(25)];
/// A relay gets no new run while its upload is further behind than this.
const MOST_BACKLOG: Duration = Duration::from_millis(3);
/// The rings are drawn anew so often, as probes are answered.
const RINGS_LAST: Duration = Duration::from_millis(100);
/// If more round trips than this are lost, so are too many fragments on their two hops. That is 15% on each.
const HEAVY_LOSS: f32 = 0.28;
/// Two rounds of the most seats.
const SLOTS_COUNTED: usize = 64;

/// What the leader knows of a member that was drawn for a fragment.
pub(crate) enum Standing {
    /// Its fragments come back, and its upload is so far behind.
    Proven(Duration),
    /// It may have the fragment if no proven member can.
    Untried(Duration),
    /// Another is drawn.
    Unfit,
    /// Monitors have lacked its fragments. The tree gets this one, so liars gain nothing by accusing it.
    Accused,
}

/// The members near one leader.
#[derive(Default)]
pub(crate) struct Near {
    /// What the rings were made from, and when.
    made: Option<(Arc<PeerList>, Duration)>,
    /// Each member with where its stretch ends. The stretches go by stake and unused upload.
    rings: [Vec<(PeerIndex, f64)>; RADII.len()],
    /// By position: a slot, a run and its relay. A run keeps its relays, so that they can send in batches.
    chosen: HashMap<u8, (u64, u32, Option<PeerIndex>)>,
    /// By slot, how many fragments each member has been given.
    given: BTreeMap<u64, HashMap<PeerIndex, u32>>,
    /// Probes show heavy loss. No relay of the tree then steps in for a lost first hop, so each fragment needs two.
    pub is_lossy: bool,
}

impl Near {
    pub fn refresh(&mut self, routes: &Routes, slot: u64, liveness: &Liveness, now: Duration) {
        let Some((list, me)) = routes.list.as_ref().zip(routes.own_entry()) else { return };
        let is_same_list = self.made.as_ref().is_some_and(|it| Arc::ptr_eq(&it.0, list));
        if !is_same_list {
            *self = Self::default();
        } else if self.made.as_ref().is_some_and(|it| now < it.1 + RINGS_LAST) {
            return;
        }
        (self.made, self.rings) = (Some((list.clone(), now)), Default::default());
        self.is_lossy = liveness.loss() > HEAVY_LOSS;
        let tree = list.tree(slot);
        // Members in the leader's own site answer soonest, but may fill the link that its own sends need.
        let own = me.address.ip();
        let shares_link = |peer: &Peer| {
            peer.address.ip() == own && !own.is_loopback()
                || liveness.is_in_same_site(&peer.identity)
        };
        for &peer in tree.members().iter().filter(|&&it| !shares_link(list.peer(it))) {
            let Some(round_trip) = liveness.distance(&list.peer(peer).identity) else { continue };
            for (ring, _) in self.rings.iter_mut().zip(RADII).filter(|it| round_trip <= it.1) {
                let start = ring.last().map_or(0.0, |it| it.1);
                ring.push((peer, start + tree.share_as_substitute(peer)));
            }
        }
    }

    /// `None` leaves the fragment to the tree. One that `is_trial` may as well go to an untried member.
    pub fn choose(
        &mut self,
        id: FragmentId,
        is_trial: bool,
        routes: &Routes,
        standing: impl Fn(PeerIndex) -> Standing,
    ) -> Option<PeerIndex> {
        let given = self.given.get(&id.slot);
        let standing = |peer| {
            let given = given.and_then(|it| it.get(&peer)).copied().unwrap_or(0);
            if given < routes.quota_of(peer, id.slot) { standing(peer) } else { Standing::Unfit }
        };
        let of_run = self.chosen.get(&id.position).filter(|it| (it.0, it.1) == (id.slot, id.run()));
        let is_fit =
            |&peer: &_| matches!(standing(peer), Standing::Proven(_) | Standing::Untried(_));
        let relay = match of_run.map(|it| it.2) {
            Some(kept) if kept.as_ref().is_none_or(is_fit) => kept,
            _ => self.draw(id, is_trial, standing),
        };
        self.chosen.insert(id.position, (id.slot, id.run(), relay));
        *self.given.entry(id.slot).or_default().entry(relay?).or_default() += 1;
        if self.given.len() > SLOTS_COUNTED {
            self.given.pop_first();
        }
        relay
    }

    /// The first proven member that is idle, or else the fittest that has room.
    fn draw(
        &self,
        id: FragmentId,
        is_trial: bool,
        standing: impl Fn(PeerIndex) -> Standing,
    ) -> Option<PeerIndex> {
        for ring in &self.rings {
            let Some((&(_, length), others)) = ring.split_last() else { continue };
            let mut best = None;
            for place in id.places_in_lane() {
                let place = place as f64 / u64::MAX as f64 * length;
                let peer = ring[others.partition_point(|it| it.1 <= place)].0;
                let rank = match standing(peer) {
                    Standing::Proven(Duration::ZERO) => return Some(peer),
                    Standing::Untried(Duration::ZERO) if is_trial => return Some(peer),
                    Standing::Proven(backlog) if backlog <= MOST_BACKLOG => (backlog, peer),
                    Standing::Untried(backlog) if backlog <= MOST_BACKLOG => (backlog, peer),
                    Standing::Accused if best.is_none() => return None,
                    _ => continue,
                };
                best = best.filter(|it: &(Duration, _)| it.0 <= rank.0).or(Some(rank));
            }
            if let Some((_, peer)) = best {
                return Some(peer);
            }
        }
        None
    }
}
