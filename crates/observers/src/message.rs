//! What an observer and its upstream say. The observer asks, and the upstream answers each question in turn.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_peers::Delegation;
use keelway_peers::Message;
use keelway_peers::net::{Appointment, Record};
use keelway_relay::Stripes;
use keelway_types::SlotTiming;

use crate::Quality;
use crate::leaders::{Leaders, MOST_PIECES, Piece};

/// The most other nodes that one answer names.
pub const MOST_REFERRALS: usize = 24;
/// The most among them that are its observers and have no place free.
pub const FULL_REFERRALS: usize = 4;
/// The most keys and the most contacts in a [`Trail`].
pub const TRAIL_KEYS: usize = 3;
/// See [`TRAIL_KEYS`].
pub const TRAIL_CONTACTS: usize = 8;
/// 0.7.0 speaks version 2, and would hang up at [`Ask::Rules`].
pub const RULES_SINCE: u16 = 3;
const MOST_SLOT_CHANGES: usize = 1024;
const CHALLENGE_MAGIC: &[u8; 8] = b"keelway#";
const BEACON_MAGIC: &[u8; 8] = b"keelway>";

/// An observer's question.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ask {
    /// Takes or keeps a place. It must be the first.
    Follow(Follow),
    /// For the list of the schedule's pieces.
    Pieces,
    /// For one of them.
    Leaders(Piece),
    /// For the address of a member that has one of these keys. It is a call of its own, and takes no place.
    Way(Vec<[u8; 32]>),
    /// For its [`Trail`].
    Trail,
    /// For what has replaced this delegation. It too is a call of its own.
    Replacement(Box<Delegation>),
    /// To pass an [`Ask::Sought`] to a member or observer that has one of these keys. Each of the two is a call
    /// of its own, and is answered with an empty [`Told::Way`].
    Seek {
        /// As in [`Ask::Way`].
        keys: Vec<[u8; 32]>,
        /// As in [`Follow`].
        port: u16,
        /// For the [`Beacon`].
        token: u64,
    },
    /// From a member or an upstream: an observer looks for the callee.
    Sought {
        /// The key that the observer has proved.
        by: [u8; 32],
        /// Its UDP address.
        at: SocketAddr,
        /// What to send there, if the callee would feed that key.
        beacon: Beacon,
    },
    /// For the rules by which it judges blocks. It needs a connection of version [`RULES_SINCE`].
    Rules,
}

/// What an observer wants.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Follow {
    /// `None` if it calls to find that out.
    pub chain_version: Option<u16>,
    /// Its UDP port, at the IP address that it calls from. With 0 it gets no datagram.
    pub port: u16,
    /// What it wants sent there.
    pub stripes: Stripes,
    /// Names this connection in the [`Challenge`].
    pub token: u64,
    /// The secret of that challenge, once it has come.
    pub secret: Option<u64>,
    /// Whether it feeds anyone who asks, and so may be named to others.
    pub feeds: bool,
    /// Whether it has a place free.
    pub has_room: bool,
    /// Whether it wants to hear of other nodes.
    pub wants_referrals: bool,
    /// Its X25519 key for tickets.
    pub ticket_key: [u8; 32],
}

/// An upstream's answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Told {
    /// It gives no place, and names other nodes that may.
    Refused(Refusal, Vec<SocketAddr>),
    /// For [`Ask::Follow`].
    Welcome(Welcome),
    /// For [`Ask::Pieces`].
    Pieces(Vec<Piece>),
    /// For [`Ask::Leaders`]. `None` if it no longer has them all.
    Leaders(Option<Leaders>),
    /// For [`Ask::Way`]. `None` if it does not know, or does not tell this caller.
    Way(Option<SocketAddr>),
    /// For [`Ask::Trail`].
    Trail(Trail),
    /// For [`Ask::Replacement`]. `None` if it knows of none, or does not tell this caller.
    Replacement(Option<Appointment>),
    /// For [`Ask::Rules`], as a [`Rules`](keelway_types::Rules)' number.
    Rules(u8),
}

/// How to find an upstream again, once it has another address or key.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trail {
    /// The key that it has now, and then those under which it or its member may go on.
    pub keys: Vec<[u8; 32]>,
    /// Its spares or its primary, and a few other members. An observer names its upstreams.
    pub contacts: Vec<SocketAddr>,
}

/// What an upstream says of itself and the chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Welcome {
    /// The chain's version.
    pub chain_version: u16,
    /// Each slot from which slots have another length, with that length in milliseconds.
    pub slot_ms: Vec<(u64, u64)>,
    /// The tip as its own clock, host, RPC or upstream has last given it.
    pub tip: Option<u64>,
    /// Changes when the schedule does.
    pub schedule_revision: u64,
    /// How good an upstream it is.
    pub quality: Quality,
    /// Other nodes that may have a place.
    pub referrals: Vec<SocketAddr>,
    /// Its X25519 key for tickets.
    pub ticket_key: [u8; 32],
    /// The rest of `quality`.
    pub flow: Flow,
    /// Each slot from which rounds have another number of seats, with that number. It is empty while there
    /// has only been one, since 0.7.0 refuses a welcome that has more.
    #[borsh(
        deserialize_with = "keelway_types::read_if_present",
        serialize_with = "keelway_types::write_unless_default"
    )]
    pub proposers: Vec<(u64, u64)>,
}

/// The parts of a [`Quality`] that come last on the wire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Flow {
    /// [`Quality::leads`].
    pub leads: [u16; Stripes::COUNT],
    /// [`Quality::is_receiving`].
    pub is_receiving: bool,
}

impl Welcome {
    /// Its `quality` together with its `flow`.
    pub fn whole_quality(&self) -> Quality {
        let Flow { leads, is_receiving } = self.flow;
        Quality { leads, is_receiving, ..self.quality }
    }

    /// `None` if no chain can have those slot lengths.
    pub fn timing(&self) -> Option<SlotTiming> {
        let steps = [&self.slot_ms, &self.proposers];
        SlotTiming::from_steps(steps.map(|it| it.iter().copied().collect())).ok()
    }
}

/// Why a node gives an observer no place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    /// It is not set to feed any.
    #[error("it feeds no observers; its `observers` setting is 0")]
    FeedsNone,
    /// It feeds only certain keys.
    #[error("its `observer-keys` does not name this node's key")]
    NotNamed,
    /// Holds how many places it has.
    #[error("all of its {0} places for observers are taken")]
    Full(u32),
    /// Many have come in the last second.
    #[error("too many observers are calling it just now")]
    Busy,
    /// Holds its version.
    #[error("it is on another chain, with version {0}")]
    OtherChain(u16),
    /// The caller has the callee's key.
    #[error("it has this node's own key")]
    SameKey,
}

impl Message for Ask {
    const MAX_BYTES: usize = 192;

    fn is_valid(&self) -> bool {
        if let Self::Leaders(piece) = self { piece.is_valid() } else { true }
    }
}

impl Told {
    /// The largest that is no [`Told::Leaders`].
    pub const MAX_SHORT_BYTES: usize = 20 << 10;
}

impl Message for Told {
    /// The most keys, and another leader for each slot.
    const MAX_BYTES: usize = 1792 << 10;

    fn is_valid(&self) -> bool {
        match self {
            Self::Refused(_, referrals) => referrals.len() <= MOST_REFERRALS,
            Self::Welcome(it) => {
                it.referrals.len() <= MOST_REFERRALS
                    && it.slot_ms.len() + it.proposers.len() <= MOST_SLOT_CHANGES
                    && it.timing().is_some()
            }
            Self::Pieces(pieces) => {
                pieces.len() <= MOST_PIECES && pieces.iter().all(Piece::is_valid)
            }
            Self::Trail(it) => it.keys.len() <= TRAIL_KEYS && it.contacts.len() <= TRAIL_CONTACTS,
            Self::Replacement(Some(Appointment::Itself(record))) => {
                record.len() <= Record::MAX_BYTES
            }
            Self::Leaders(_) | Self::Way(_) | Self::Replacement(_) | Self::Rules(_) => true,
        }
    }
}

/// A datagram to the port that an observer has named. Fragments follow only once the observer has repeated
/// its secret, so nobody can aim them at another program on a shared address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    /// [`Follow::token`].
    pub token: u64,
    /// Drawn for each connection.
    pub secret: u64,
}

impl Challenge {
    /// The datagram.
    pub fn to_bytes(self) -> Vec<u8> {
        datagram_of(CHALLENGE_MAGIC, self)
    }

    /// Reads a datagram.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        borsh::from_slice(datagram.strip_prefix(CHALLENGE_MAGIC)?).ok()
    }
}

/// A datagram by which an upstream tells an observer that seeks it where it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Beacon {
    /// That of the [`Ask::Seek`].
    pub token: u64,
    /// Where to call it.
    pub address: SocketAddr,
}

impl Beacon {
    /// The datagram.
    pub fn to_bytes(self) -> Vec<u8> {
        datagram_of(BEACON_MAGIC, self)
    }

    /// Reads a datagram.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        borsh::from_slice(datagram.strip_prefix(BEACON_MAGIC)?).ok()
    }
}

fn datagram_of(magic: &[u8; 8], fields: impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(&(magic, fields)).expect("a vector takes any write")
}
