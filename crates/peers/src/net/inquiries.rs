//! Paces the calls in which this node asks a member whether a key is its spare.
//!
//! Anyone can pose as a spare, so all strangers share one turn. A key that the member has named has
//! a turn of its own, which no stranger can take.

use std::collections::HashMap;
use std::time::Duration;

use keelway_signature::PublicKey;
use tokio::time::Instant;

use super::greeting::KeyPrefix;

const GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Inquiries {
    /// What each member last said of its spares.
    named: HashMap<PublicKey, Vec<KeyPrefix>>,
    /// When the next turn comes, for the spares of a member or for strangers.
    next: HashMap<Option<(PublicKey, KeyPrefix)>, Instant>,
}

pub(super) fn prefix(key: &PublicKey) -> KeyPrefix {
    std::array::from_fn(|byte| key.0[byte])
}

impl Inquiries {
    pub fn note_spares(&mut self, member: PublicKey, spares: &[KeyPrefix]) {
        match spares {
            [] => self.named.remove(&member),
            _ => self.named.insert(member, spares.to_vec()),
        };
    }

    /// Whether `member` may be asked about `key` now. If so, it counts.
    pub fn admit(&mut self, key: PublicKey, member: PublicKey, now: Instant) -> bool {
        let is_named = self.named.get(&member).is_some_and(|it| it.contains(&prefix(&key)));
        let turn = is_named.then(|| (member, prefix(&key)));
        self.next.retain(|_, at| now < *at);
        !self.next.contains_key(&turn) && self.next.insert(turn, now + GAP).is_none()
    }
}
