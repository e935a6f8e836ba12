//! Where one node sends each fragment, without I/O.

use std::net::SocketAddr;
use std::sync::Arc;

use keelway_fragment::SetKey;
use keelway_reassembly::{Origin, RelaySource, Relayed};
use keelway_signature::PublicKey;

use crate::list::{PeerIndex, PeerList};
use crate::tree::FragmentId;

/// Repaired fragments go down the tree only this many slots behind the tip. Later, whoever lacks
/// them has asked for them, and a node that is catching up would flood the rest.
const FRESH_SLOTS: u64 = 8;

/// One node's place in the tree, and its extra addresses.
#[derive(Clone, Debug)]
pub struct Routes {
    member: Option<(Arc<PeerList>, PeerIndex)>,
    forward_to: Vec<SocketAddr>,
}

fn fragment_id(key: SetKey, position: u8) -> FragmentId {
    FragmentId { slot: key.slot, set_index: key.index, position }
}

impl Routes {
    /// `member` is the list and the node's identity. `forward_to` gets every fragment.
    pub fn new(member: Option<(Arc<PeerList>, PublicKey)>, forward_to: Vec<SocketAddr>) -> Self {
        let member = member.and_then(|(list, me)| list.index_of(&me).map(|me| (list, me)));
        Self { member, forward_to }
    }

    /// Whether a fragment of another leader may have anywhere to go. Takes constant time.
    pub fn wants(&self, key: SetKey, position: u8) -> bool {
        let relays = |(list, me): &(Arc<PeerList>, _)| {
            list.tree(key.slot).relays(*me, fragment_id(key, position))
        };
        !self.forward_to.is_empty() || self.member.as_ref().is_some_and(relays)
    }

    /// Appends the addresses that `fragment` goes to. `is_own` says that the host submitted its
    /// slot, so that this node must start it on its way.
    pub fn addresses(&self, fragment: &Relayed, is_own: bool, tip: u64, out: &mut Vec<SocketAddr>) {
        let is_repaired = matches!(
            fragment.source,
            RelaySource::Arrived(Origin::Repair) | RelaySource::Recovered { repaired: true }
        );
        if let Some((list, me)) = &self.member
            && (!is_repaired || fragment.key.slot >= tip.saturating_sub(FRESH_SLOTS))
        {
            let id = fragment_id(fragment.key, fragment.position);
            let tree = list.tree(id.slot);
            let first_hop = is_own.then(|| tree.first_hop(id)).flatten();
            let mut peers: Vec<_> = first_hop.filter(|first| first != me).into_iter().collect();
            tree.children(*me, id, &mut peers);
            out.extend(peers.into_iter().map(|peer| list.peer(peer).address));
        }
        out.extend(&self.forward_to);
    }
}
