//! What the two ends of a greeting tell each other.

use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_signature::PublicKey;

use super::Role;
use super::rank::{NOT_ELECTED, Rank, RankProof};
use super::views::ChainView;
use crate::message::Message;

pub(super) const MOST_MOVES_TOLD: usize = 32;
pub(super) const MOST_SPARES_TOLD: usize = 32;

/// A member's key, its new address, and its takeover.
pub(super) type Move = ([u8; 32], SocketAddr, u64);

/// A member with a peer list tells its spares this if no peer has moved. The key is nobody's, so every
/// release passes over it, whereas a new field would have them refuse the greeting.
pub(super) const HAS_LIST: Move = ([0; 32], crate::Peer::UNKNOWN, 0);

/// What each end of a greeting says.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Greeting {
    /// Random for each run.
    pub instance: u64,
    /// The speaker's role. A node that is joining claims to be the member.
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
    /// Left out of the answer to another member's spare. A speaker without them ranks as not elected.
    #[borsh(serialize_with = "write_if_any", deserialize_with = "read_if_any")]
    pub credentials: Option<Credentials>,
}

/// The second part of a [`Greeting`].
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

/// The end of a [`Greeting`], which settles who is the member.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credentials {
    /// The speaker's [`Rank::since`].
    pub since: u64,
    /// The speaker's [`Rank::stands_in_for`].
    pub stands_in_for: u64,
    /// Peers have looked for the member at the speaker, so a node that outranks it must greet them.
    pub had_votes: bool,
    /// In a call: asks for a proof from the node that the callee follows in the caller's place.
    pub nonce: Option<u64>,
    /// In a call: the nonce of a node that claims the callee's place. It asks for the callee's own proof.
    pub rivals_nonce: Option<u64>,
    /// In an answer: the proof that the call asked for.
    pub proof: Option<RankProof>,
    /// How the keys of the speaker's spares begin.
    pub spare_prefixes: Vec<KeyPrefix>,
    /// In an answer of version `VIEW_SINCE` or later, if the speaker has a tip.
    #[borsh(serialize_with = "write_if_any", deserialize_with = "read_if_any")]
    pub view: Option<ChainView>,
}

/// Too long for a stranger to find a key that begins with it.
pub(super) type KeyPrefix = [u8; 8];

fn write_if_any(last: &Option<impl BorshSerialize>, out: &mut impl Write) -> io::Result<()> {
    last.iter().try_for_each(|it| it.serialize(out))
}

fn read_if_any<T: BorshDeserialize>(from: &mut impl Read) -> io::Result<Option<T>> {
    let mut rest = Vec::new();
    from.read_to_end(&mut rest)?;
    (!rest.is_empty()).then(|| borsh::from_slice(&rest)).transpose()
}

impl Greeting {
    /// A caller of an earlier version would refuse an answer with a view.
    pub(super) const VIEW_SINCE: u16 = 3;

    /// The speaker's claim to its key.
    pub(super) fn rank(&self) -> Rank {
        let since = self.credentials.as_ref().map_or(NOT_ELECTED, |it| it.since);
        let stands_in_for = self.credentials.as_ref().map_or(0, |it| it.stands_in_for);
        Rank { takeover: self.role.takeover(), since, instance: self.instance, stands_in_for }
    }

    /// The address and takeover that the speaker reports of `member`.
    pub(super) fn last_move_of(&self, member: &PublicKey) -> Option<(SocketAddr, u64)> {
        self.moves.iter().find(|it| it.0 == member.0).map(|it| (it.1, it.2))
    }

    /// In a member's answer to its spare: whether it has a peer list, or has met another member.
    pub(super) fn knows_cluster(&self) -> bool {
        // Earlier releases don't say `HAS_LIST`, but only a list gives an address without a move.
        let is_listed =
            self.moves.is_empty() && self.knows_you_at.is_some_and(|at| at != crate::Peer::UNKNOWN);
        is_listed || self.moves.iter().any(|it| it.0 != self.member)
    }

    /// The address that the speaker names, given the IP address that the connection shows.
    pub(super) fn address(&self, shown: IpAddr) -> SocketAddr {
        (self.postscript.as_ref().and_then(|it| it.ip).unwrap_or(shown), self.port).into()
    }
}

impl Message for Greeting {
    const MAX_BYTES: usize = 8 << 10;

    fn is_valid(&self) -> bool {
        self.moves.len() <= MOST_MOVES_TOLD
            && self.postscript.is_some()
            && self.credentials.iter().all(|it| {
                it.spare_prefixes.len() <= MOST_SPARES_TOLD
                    && it.view.iter().all(ChainView::is_valid)
            })
    }
}
