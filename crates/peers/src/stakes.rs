//! The stakes of the epochs around the tip, from which a node without a peer list makes its own.

use std::collections::BTreeMap;

use keelway_signature::PublicKey;

use crate::list::{Peer, PeerList, StakeChange};
use crate::tree::Tree;
use crate::upload::Upload;

/// Who may be a member, and with what stake. A key with a stake of 0 gets fragments and never relays.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stakes {
    /// By first slot. The first also holds for earlier slots, and the last for later ones.
    epochs: BTreeMap<u64, BTreeMap<PublicKey, u64>>,
    /// A slot of the epoch by whose stakes the votes of peers are weighed.
    present: u64,
}

impl Stakes {
    /// Takes the first epochs, as many as a list can have. The tip is in the same epoch as `present`.
    pub fn new(mut epochs: BTreeMap<u64, BTreeMap<PublicKey, u64>>, present: u64) -> Self {
        while epochs.len() > PeerList::MOST_CHANGE_SLOTS {
            epochs.pop_last();
        }
        Self { epochs, present }
    }

    /// Whether no epoch is known.
    pub fn is_empty(&self) -> bool {
        self.epochs.is_empty()
    }

    /// Whether any of the epochs names `key`.
    pub fn names(&self, key: &PublicKey) -> bool {
        self.epochs.values().any(|stakes| stakes.contains_key(key))
    }

    /// Whether any of the epochs names a key besides `key`.
    pub(crate) fn names_other_than(&self, key: &PublicKey) -> bool {
        self.epochs.values().flat_map(BTreeMap::keys).any(|it| it != key)
    }

    /// Whether the present epoch and the later ones name no key besides `key`.
    pub(crate) fn is_only_key_left(&self, key: &PublicKey) -> bool {
        let from = self.epochs.range(..=self.present).next_back().map_or(0, |(first, _)| *first);
        self.epochs.range(from..).flat_map(|(_, stakes)| stakes.keys()).all(|it| it == key)
    }

    /// All the stake by which the votes of peers are weighed, with a record or without.
    pub(crate) fn total(&self) -> u128 {
        let present = self.epochs.range(..=self.present).next_back();
        let stakes = present.or(self.epochs.first_key_value()).into_iter();
        stakes.flat_map(|(_, stakes)| stakes.values()).copied().map(u128::from).sum()
    }

    /// The list of these `members`. It has no addresses, since each must first prove its key.
    pub(crate) fn list_of(&self, members: BTreeMap<PublicKey, Upload>) -> Option<PeerList> {
        let line = |(identity, upload)| {
            let change = |(number, (&first_slot, stakes)): (usize, (_, &BTreeMap<_, u64>))| {
                let from_slot = if number == 0 { 0 } else { first_slot };
                StakeChange { from_slot, stake: stakes.get(&identity).copied() }
            };
            let mut stakes = Vec::from_iter(self.epochs.iter().enumerate().map(change));
            stakes.extend(self.is_empty().then_some(StakeChange { from_slot: 0, stake: None }));
            Peer { identity, address: Peer::UNKNOWN, stakes: stakes.into(), upload }
        };
        let lines = members.into_iter().take(PeerList::MOST_PEERS).map(line).collect();
        Some(PeerList::with_trees(lines, Tree::steady).ok()?.weighed_at(self.present))
    }
}
