//! The zones that nodes find with the production [`ZoneFinder`], and those that liars claim.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_peers::Zone;
use keelway_relay::ZoneFinder;

use crate::network::{Network, identity};
use crate::{NEVER, duration};

/// Each node's zone, after its first search.
pub fn found(network: &Network) -> Vec<Zone> {
    if network.nodes.len() < ZoneFinder::LEAST_MEMBERS {
        return vec![Zone::NONE; network.nodes.len()];
    }
    let find = |node: usize| {
        let (mut zone_finder, mut now) = (ZoneFinder::default(), Duration::ZERO);
        loop {
            for (peer, probe) in zone_finder.due((&network.list, node as u16), 0, now) {
                let (peer, packet) = (usize::from(peer), now.as_millis() as u64 * 65_536);
                let way =
                    |from, to| network.delay(from, to) + network.mishap(packet + from as u64, to);
                let round_trip = way(node, peer) + way(peer, node);
                if let Some(answer) = probe.answer(&identity(peer)).filter(|_| round_trip < NEVER) {
                    zone_finder.on_answer(&answer, now + duration(round_trip));
                }
            }
            match zone_finder.zone() {
                Some(zone) => return zone,
                None => now += Duration::from_millis(100),
            }
        }
    };
    (0..network.nodes.len()).map(find).collect()
}

/// The zones of most stake, the largest first.
pub fn by_stake(network: &Network, zones: &[Zone]) -> Vec<Zone> {
    let mut stakes = BTreeMap::<_, u128>::new();
    for (zone, node) in zones.iter().zip(&network.nodes) {
        *stakes.entry(zone).or_default() += u128::from(node.stake);
    }
    let mut names = Vec::from_iter(stakes.keys().copied().cloned());
    names.sort_by_key(|zone| std::cmp::Reverse(stakes[zone]));
    names
}
