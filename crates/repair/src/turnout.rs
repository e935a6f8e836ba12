//! Whether enough members have been heard from for a node to start among starters alone.
//!
//! A starter holds nothing, so its answer says nothing of the window. Members that are silent may be
//! running behind a cut, and hold all of it. No wait can tell that from machines that are off.

use std::collections::BTreeSet;

use keelway_peers::Peer;
use keelway_signature::PublicKey;

use super::roster::Roster;

/// In a larger cluster, this many members that were drawn at random stand for all.
const SAMPLE: usize = 96;

/// The share of the members, in whole percent, that are not among those `heard` from, if it is over a
/// third. The node itself counts as heard. `asked` has the others that it has called.
pub(super) fn unheard_percent<'a>(
    roster: &Roster,
    heard: impl Iterator<Item = &'a PublicKey>,
    asked: impl Iterator<Item = &'a PublicKey>,
) -> Option<u8> {
    let heard = BTreeSet::from_iter(heard.copied().chain([roster.me]));
    let counted: BTreeSet<_> = if heard.len() > SAMPLE {
        asked.copied().chain(heard.clone()).collect()
    } else {
        // A list that is made from records names no address, but each of its members has one.
        let has_address = |it: &&Peer| roster.list.is_weighed() || it.address != Peer::UNKNOWN;
        let reachable = roster.list.peers().iter().filter(has_address);
        reachable.map(|it| it.identity).chain([roster.me]).collect()
    };
    let total = roster.list.weight(&counted);
    let unheard = roster.list.weight(counted.difference(&heard));
    (3 * unheard > total).then(|| (100 * unheard).div_ceil(total) as u8)
}
