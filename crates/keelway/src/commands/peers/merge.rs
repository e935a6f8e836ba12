//! Merges one import's stakes and addresses into a list's lines.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use keelway_peers::{Peer, PeerList, StakeChange};
use keelway_signature::PublicKey;

use super::rotations::Rotation;

/// An update keeps the stakes of this many epochs, its own included.
const EPOCHS_KEPT: u64 = 4;

/// Gives each new key its old key's stake, and returns those rotations. Stakes are taken in the epoch
/// before `from_slot`, so they may be older than a rotation in that epoch.
pub fn follow_rotations(
    stakes: &mut BTreeMap<PublicKey, u64>,
    planned: &[Rotation],
    from_slot: u64,
    epoch_slots: u64,
) -> Vec<Rotation> {
    let mut kept = Vec::new();
    for rotation in planned {
        if from_slot.checked_sub(rotation.slot).is_some_and(|age| age < epoch_slots)
            && !stakes.contains_key(&rotation.new)
            && let Some(stake) = stakes.remove(&rotation.old)
        {
            stakes.insert(rotation.new, stake);
            kept.push(*rotation);
        }
    }
    kept
}

/// The old peers and the new, with `stakes` in force from `from_slot` until a peer's next change.
/// A new peer was in none of the `later_imports`.
pub fn with_stakes(
    old: &[Peer],
    stakes: &BTreeMap<PublicKey, u64>,
    from_slot: u64,
    epoch_slots: u64,
    later_imports: &[u64],
) -> Vec<Peer> {
    let earlier = earlier_slots_kept(old, from_slot, epoch_slots);
    let new = stakes.keys().map(|&identity| {
        let absent = later_imports.iter().map(|&from_slot| StakeChange { from_slot, stake: None });
        (identity, Peer { stakes: absent.collect(), ..Peer::new(identity, Peer::UNKNOWN, 0) })
    });
    let mut peers: BTreeMap<_, _> = new.collect();
    peers.extend(old.iter().map(|peer| (peer.identity, peer.clone())));
    let updated = peers.into_values().map(|peer| {
        // The oldest stakes that are kept stand for all earlier slots.
        let kept = earlier.iter().enumerate().map(|(nth, &slot)| StakeChange {
            from_slot: if nth == 0 { 0 } else { slot },
            stake: peer.stake_at(slot),
        });
        // Solana knows nothing of a member that an operator has listed only to get fragments.
        let listener = peer.stake_at(from_slot).filter(|stake| *stake == 0);
        let next =
            StakeChange { from_slot, stake: stakes.get(&peer.identity).copied().or(listener) };
        let later = peer.stakes.iter().copied().filter(|change| change.from_slot > from_slot);
        let mut changes: Vec<_> =
            kept.chain([next]).chain(later).skip_while(|it| it.stake.is_none()).collect();
        changes.dedup_by_key(|change| change.stake);
        Peer { stakes: changes.into(), ..peer }
    });
    updated.filter(|peer| !peer.stakes.is_empty()).collect()
}

/// The slots before `from_slot` at which stakes that are kept begin. They are counted in slots, since a
/// change may be a key's rotation that is yet to come. Short epochs go once the list is full.
fn earlier_slots_kept(old: &[Peer], from_slot: u64, epoch_slots: u64) -> Vec<u64> {
    let all = old.iter().flat_map(|peer| &peer.stakes).map(|change| change.from_slot);
    let all: BTreeSet<_> = all.chain([0, from_slot]).collect();
    let horizon = from_slot.saturating_sub(epoch_slots.saturating_mul(EPOCHS_KEPT - 1));
    let oldest = all.range(..=horizon).next_back().copied().unwrap_or(0);
    let room = PeerList::MOST_CHANGE_SLOTS.saturating_sub(all.range(from_slot..).count());
    let kept = all.range(oldest..from_slot).rev().take(room.max(EPOCHS_KEPT as usize - 1));
    Vec::from_iter(kept.copied()).into_iter().rev().collect()
}

/// Where two members would share an address in some slot, the larger stake gets it. The other is
/// found once its node greets this one. A validator that changes its identity keeps it under both.
pub fn set_addresses(
    peers: &mut [Peer],
    slot: u64,
    gossiped: impl Fn(&Peer) -> Option<SocketAddr>,
) {
    peers.sort_by_key(|peer| Reverse((gossiped(peer).is_some(), peer.stake_at(slot))));
    let changes = peers.iter().flat_map(|peer| &peer.stakes);
    let first_slots: BTreeSet<_> = changes.map(|change| change.from_slot).collect();
    let mut taken = BTreeSet::new();
    for peer in peers {
        let address = gossiped(peer).unwrap_or(peer.address);
        let staked = first_slots.iter().filter(|slot| peer.stake_at(**slot).is_some());
        let needed: BTreeSet<_> = staked.map(|&slot| (address, slot)).collect();
        peer.address = if taken.is_disjoint(&needed) { address } else { Peer::UNKNOWN };
        taken.extend(needed.into_iter().filter(|_| peer.address == address));
    }
}
