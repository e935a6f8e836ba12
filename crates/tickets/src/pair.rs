//! This node and one peer: their secret, what the peer has shown of it, and how its ticket is used.

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use keelway_signature::PublicKey;

use crate::{Conduct, Direction, PairSecret, Purpose};

/// What a peer has shown of its pair's secret.
#[derive(Clone, Copy)]
pub(crate) enum Shown {
    Nothing,
    HasIt,
    LacksIt,
}

/// This node and one peer.
pub struct Pair {
    /// Tells it from the keyring's other pairs, past and present.
    pub number: u32,
    /// The peer's key.
    pub identity: PublicKey,
    /// What has come under the peer's ticket.
    pub conduct: Arc<Conduct>,
    pub(crate) secret: PairSecret,
    /// Outgoing, and incoming.
    pub(crate) permit_keys: [[u8; 16]; 2],
    shown: AtomicU8,
}

impl Pair {
    pub(crate) fn new(
        number: u32,
        identity: PublicKey,
        secret: PairSecret,
        conduct: Arc<Conduct>,
    ) -> Self {
        let permit_keys = [Direction::Outgoing, Direction::Incoming]
            .map(|direction| secret.key(Purpose::Permit, direction));
        let shown = AtomicU8::new(Shown::Nothing as u8);
        Self { number, identity, conduct, secret, permit_keys, shown }
    }

    /// Notes that the peer has sent its ticket, so it has this node's ticket key.
    #[inline]
    pub fn note_ticket(&self) {
        if !self.has_shown(Shown::HasIt) {
            self.shown.store(Shown::HasIt as u8, Relaxed);
        }
    }

    /// Notes that the peer has answered a probe without its ticket. So it lacks this node's record,
    /// and until its next ticket it gets neither tickets nor permits.
    pub fn note_plain_answer(&self) {
        self.shown.store(Shown::LacksIt as u8, Relaxed);
    }

    #[inline]
    pub(crate) fn has_shown(&self, what: Shown) -> bool {
        self.shown.load(Relaxed) == what as u8
    }
}
