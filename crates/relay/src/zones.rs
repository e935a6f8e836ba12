//! Which members are in which zone, as they say themselves, and how a zone's members share its lane.

use std::collections::BTreeMap;

use keelway_peers::{PeerIndex, PeerList, Tree, Zone};
use keelway_signature::PublicKey;

/// This part of a lane is shared equally, so that a zone with one large stake has other relays too.
const EQUAL_PART: f64 = 0.2;

/// A zone's number in one [`Zones`].
pub(crate) type ZoneIndex = u16;

/// The zones of one list's peers.
#[derive(Default)]
pub(crate) struct Zones {
    names: Vec<Zone>,
    sizes: Vec<usize>,
    /// By peer.
    numbers: Vec<Option<ZoneIndex>>,
}

impl Zones {
    /// A peer whose zone is unknown or empty is in none.
    pub fn new(list: &PeerList, zones: &BTreeMap<PublicKey, Zone>) -> Self {
        let mut names = Vec::from_iter(zones.values().filter(|&it| *it != Zone::NONE));
        names.sort();
        names.dedup();
        let number = |identity| Some(names.binary_search(&zones.get(identity)?).ok()? as ZoneIndex);
        let numbers = Vec::from_iter(list.peers().iter().map(|peer| number(&peer.identity)));
        let mut sizes = vec![0; names.len()];
        numbers.iter().flatten().for_each(|&zone| sizes[usize::from(zone)] += 1);
        Self { names: names.into_iter().cloned().collect(), sizes, numbers }
    }

    pub fn count(&self) -> usize {
        self.names.len()
    }

    pub fn of(&self, peer: PeerIndex) -> Option<ZoneIndex> {
        *self.numbers.get(usize::from(peer))?
    }

    pub fn name_of(&self, peer: PeerIndex) -> Option<&Zone> {
        Some(&self.names[usize::from(self.of(peer)?)])
    }

    /// How many peers the zone of `peer` has.
    pub fn size_around(&self, peer: PeerIndex) -> usize {
        self.of(peer).map_or(0, |zone| self.sizes[usize::from(zone)])
    }

    /// Each zone's members, in rising order of stake.
    pub fn members(&self, tree: &Tree) -> Vec<Vec<PeerIndex>> {
        let mut members = vec![Vec::new(); self.count()];
        for &member in tree.members() {
            self.of(member).inspect(|&zone| members[usize::from(zone)].push(member));
        }
        members
    }

    pub fn share_of_lane(&self, peer: PeerIndex, tree: &Tree) -> f64 {
        let Some(zone) = self.of(peer) else { return 0.0 };
        let shares = lane_shares(&self.members(tree)[usize::from(zone)], tree);
        shares.into_iter().find(|it| it.0 == peer).map_or(0.0, |it| it.1)
    }
}

/// Those of a zone's `members` that relay, each with its share of the lane. The shares add up to 1.
pub(crate) fn lane_shares(members: &[PeerIndex], tree: &Tree) -> Vec<(PeerIndex, f64)> {
    let weights = members.iter().map(|&it| (it, tree.share_as_substitute(it)));
    let mut relays = Vec::from_iter(weights.filter(|it| it.1 > 0.0));
    let (total, count) = (relays.iter().map(|it| it.1).sum::<f64>(), relays.len() as f64);
    for (_, share) in &mut relays {
        *share = (1.0 - EQUAL_PART) * *share / total + EQUAL_PART / count;
    }
    relays
}
