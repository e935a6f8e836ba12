//! What the two ends of a greeting tell each other.

use std::net::{IpAddr, SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};

use super::Role;
use crate::message::Message;

pub(super) const MOST_MOVES_TOLD: usize = 32;
pub(super) const MOST_SPARES_TOLD: usize = 32;

/// A member's key, its new address, and its takeover.
pub(super) type Move = ([u8; 32], SocketAddr, u64);

/// What each end of a greeting says.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Greeting {
    /// Random for each run.
    pub instance: u64,
    /// The speaker's role. A node that is joining claims to be the member, with no takeover.
    pub role: Role,
    /// The listed identity that the speaker has or follows.
    pub member: [u8; 32],
    /// The speaker's port.
    pub port: u16,
    /// The caller's tip.
    pub slot: u64,
    /// The speaker's fingerprint of the stakes in `slot`.
    pub stakes: u64,
    /// The other end's IP address, as the speaker sees it.
    pub sees_you_at: IpAddr,
    /// Where the speaker looks for the other end's `member`.
    pub knows_you_at: Option<SocketAddr>,
    /// In an answer: some moves that the speaker has followed. Nodes that restarted,
    /// or moved at the same time, have no other way to hear of them.
    pub moves: Vec<Move>,
    /// A greeting without one is refused.
    pub postscript: Option<Postscript>,
}

/// The end of a [`Greeting`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Postscript {
    /// The IP address that the speaker names as its own. `None` names the source of the call.
    pub ip: Option<IpAddr>,
    /// The caller has only heard of the address that it called, and wants to be greeted back.
    pub is_probe: bool,
    /// From a member to its spares: all the keys that may follow it. In a call to another member: a
    /// key that claims to be that member's spare. In the answer: the same key, if it is not.
    pub spares: Vec<[u8; 32]>,
}

impl Greeting {
    /// The address that the speaker names, given the IP address that the connection shows.
    pub(super) fn address(&self, shown: IpAddr) -> SocketAddr {
        (self.postscript.as_ref().and_then(|it| it.ip).unwrap_or(shown), self.port).into()
    }
}

impl Message for Greeting {
    const MAX_BYTES: usize = 4 << 10;

    fn is_valid(&self) -> bool {
        self.moves.len() <= MOST_MOVES_TOLD && self.postscript.is_some()
    }
}
