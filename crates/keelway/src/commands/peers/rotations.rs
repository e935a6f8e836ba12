//! Finds the changes of identity in a list. Solana's stakes name the old one until the change has happened.

use std::collections::BTreeMap;

use keelway_peers::Peer;
use keelway_signature::PublicKey;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rotation {
    /// The new key's first slot.
    pub slot: u64,
    pub old: PublicKey,
    pub new: PublicKey,
}

/// Each line that begins where another ends: the one that `old_keys` names for it, or else one with its
/// address, or else one with its stake. The earliest come first.
pub fn rotations_in(peers: &[Peer], old_keys: &BTreeMap<PublicKey, PublicKey>) -> Vec<Rotation> {
    let changes = || {
        let all = peers.iter().flat_map(|peer| peer.stakes.iter().map(move |it| (peer, it)));
        all.filter_map(|(peer, it)| Some((peer, it, peer.stake_at(it.from_slot.checked_sub(1)?))))
    };
    let ends = Vec::from_iter(changes().filter(|(_, it, was)| it.stake.is_none() && was.is_some()));
    let starts = changes().filter(|(_, it, was)| it.stake.is_some() && was.is_none());
    let mut rotations = Vec::from_iter(starts.filter_map(|(new, start, _)| {
        let ends = || ends.iter().filter(|(_, end, _)| end.from_slot == start.from_slot);
        let by_name = ends().find(|(old, ..)| old_keys.get(&new.identity) == Some(&old.identity));
        let by_address =
            ends().find(|(old, ..)| old.address == new.address && old.address != Peer::UNKNOWN);
        let by_stake = ends().find(|(.., was)| *was == start.stake);
        let (old, ..) = by_name.or(by_address).or(by_stake)?;
        Some(Rotation { slot: start.from_slot, old: old.identity, new: new.identity })
    }));
    rotations.sort();
    rotations
}
