//! The spares that follow a node.
//!
//! Several can have one key, as demoted primaries do. So a follower is known by its address.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use keelway_signature::PublicKey;
use sha2::{Digest, Sha256};
use tokio::time::Instant;

/// A spare follows for this long after it last asked.
pub(super) const LEASE: Duration = Duration::from_secs(3);
/// Each of these costs its primary a copy of the whole stream.
pub(super) const MOST_FED: usize = 4;
/// The others are still asked for blocks that only they may hold.
const MOST_KNOWN: usize = 16;
/// A spare that goes on asking is called back, and fails, more often than this.
const UNREACHED_FOR: Duration = Duration::from_secs(8);

/// One node among those that have a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Holder {
    pub key: PublicKey,
    pub address: SocketAddr,
}

impl Holder {
    /// Repair tells its peers apart by key, and gets this in place of one.
    pub fn alias(self) -> PublicKey {
        let hash = Sha256::new().chain_update(self.key.0).chain_update(self.address.to_string());
        PublicKey(hash.finalize().into())
    }
}

#[derive(Default)]
pub(super) struct Followers {
    /// Each follower and the end of its lease, in the order in which they came.
    leases: Vec<(Holder, Instant)>,
    /// Where a spare asked to follow and did not answer the call-back, and when.
    unreached: BTreeMap<SocketAddr, Instant>,
}

impl Followers {
    pub fn all(&self) -> impl Iterator<Item = Holder> {
        self.leases.iter().map(|(follower, _)| *follower)
    }

    /// Those that are sent fragments.
    pub fn fed(&self) -> impl Iterator<Item = SocketAddr> {
        self.all().take(MOST_FED).map(|follower| follower.address)
    }

    /// Returns whether that changed who follows.
    pub fn renew(&mut self, follower: Holder) -> bool {
        self.unreached.remove(&follower.address);
        let (lease, has_room) =
            ((follower, Instant::now() + LEASE), self.leases.len() < MOST_KNOWN);
        match self.leases.iter_mut().find(|(it, _)| it.address == follower.address) {
            Some(known) => std::mem::replace(known, lease).0 != follower,
            None => {
                self.leases.extend(has_room.then_some(lease));
                has_room
            }
        }
    }

    pub fn note_unreached(&mut self, address: SocketAddr) {
        self.unreached.retain(|at, when| *at != address && when.elapsed() < UNREACHED_FOR);
        if self.unreached.len() < MOST_KNOWN && self.all().all(|it| it.address != address) {
            self.unreached.insert(address, Instant::now());
        }
    }

    pub fn unreached(&self) -> impl Iterator<Item = SocketAddr> {
        self.unreached.iter().filter(|it| it.1.elapsed() < UNREACHED_FOR).map(|it| *it.0)
    }

    /// Returns those that had lapsed.
    pub fn end_lapsed(&mut self) -> Vec<Holder> {
        let now = Instant::now();
        self.leases.extract_if(.., |(_, end)| *end <= now).map(|it| it.0).collect()
    }
}
