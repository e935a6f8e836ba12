//! The few messages of Solana's gossip and repair that an unstaked node needs. Numbers are little-endian.

use std::net::SocketAddrV4;
use std::time::Duration;

use keelway_signature::{PublicKey, Signer};
use sha2::{Digest, Sha256};

/// Solana's largest datagram.
pub const MOST_BYTES: usize = 1232;
/// A ping has a tag, a key, a token and a signature. So has a pong, with a hash for the token.
pub const PING_BYTES: usize = 4 + 32 + 32 + 64;

const PUSH: u32 = 2;
const CONTACT_INFO: u32 = 11;
const WINDOW_INDEX: u32 = 8;
const HIGHEST_WINDOW_INDEX: u32 = 9;
const GOSSIP_SOCKET: u8 = 0;
const TVU_SOCKET: u8 = 10;
/// Solana has given Keelway no client id. This one is far from those that it has given.
const CLIENT_ID: u16 = u16::from_be_bytes(*b"KW");

/// Each has a socket, and its own tags for pings and pongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// Tells the cluster where the node is.
    Gossip,
    /// Asks validators for shreds.
    Repair,
}

impl Protocol {
    fn ping_and_pong_tags(self) -> [u32; 2] {
        match self {
            Self::Gossip => [4, 5],
            Self::Repair => [0, 7],
        }
    }
}

/// Where the node is, for one run.
#[derive(Clone, Copy, Debug)]
pub struct Contact {
    /// Where validators send pings.
    pub gossip: SocketAddrV4,
    /// Where Turbine sends shreds.
    pub tvu: SocketAddrV4,
    /// Validators drop a contact that has another.
    pub shred_version: u16,
    /// The Unix time of the start. The contact of a later start replaces this one.
    pub outset: Duration,
}

impl Contact {
    /// A push message with this contact alone, signed at the Unix time `wallclock`.
    pub fn push(&self, key: &dyn Signer, wallclock: Duration) -> Vec<u8> {
        let mut value = [&CONTACT_INFO.to_le_bytes()[..], &key.public().0].concat();
        put_varint(&mut value, wallclock.as_millis() as u64);
        value.extend((self.outset.as_micros() as u64).to_le_bytes());
        value.extend(self.shred_version.to_le_bytes());
        for part in env!("CARGO_PKG_VERSION").split('.').take(3) {
            put_varint(&mut value, part.parse().unwrap_or(0));
        }
        // Neither a commit nor a feature set.
        value.extend([0; 8]);
        put_varint(&mut value, CLIENT_ID.into());

        let mut ips = vec![self.gossip.ip(), self.tvu.ip()];
        ips.dedup();
        value.push(ips.len() as u8);
        for ip in &ips {
            value.extend([[0; 4], ip.octets()].as_flattened());
        }
        // Sockets go by port, and each gives its distance from the one before.
        let mut sockets =
            [(self.gossip.port(), GOSSIP_SOCKET, 0), (self.tvu.port(), TVU_SOCKET, ips.len() - 1)];
        sockets.sort_unstable();
        value.push(sockets.len() as u8);
        let mut last_port = 0;
        for (port, tag, ip) in sockets {
            value.extend([tag, ip as u8]);
            put_varint(&mut value, (port - std::mem::replace(&mut last_port, port)).into());
        }
        // No extensions.
        value.push(0);

        let count = 1_u64.to_le_bytes();
        [&PUSH.to_le_bytes()[..], &key.public().0, &count, &key.sign(&value), &value].concat()
    }
}

fn put_varint(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// A validator's test that the node is at its address.
pub struct Ping<'a> {
    /// The key that it names. Its signature is not checked, since anyone can make a key or repeat a ping.
    pub from: PublicKey,
    token: &'a [u8; 32],
    protocol: Protocol,
}

impl<'a> Ping<'a> {
    /// `None` for any other message.
    pub fn parse(packet: &'a [u8], protocol: Protocol) -> Option<Self> {
        (packet.len() == PING_BYTES).then_some(())?;
        let rest = packet.strip_prefix(&protocol.ping_and_pong_tags()[0].to_le_bytes())?;
        let (from, rest) = rest.split_first_chunk()?;
        Some(Self { from: PublicKey(*from), token: rest.first_chunk()?, protocol })
    }

    /// As long as the ping. The key signs only a hash, so the sender can't choose what it signs.
    pub fn pong(&self, key: &dyn Signer) -> Vec<u8> {
        let hash = Sha256::new_with_prefix("SOLANA_PING_PONG").chain_update(self.token).finalize();
        let tag = self.protocol.ping_and_pong_tags()[1].to_le_bytes();
        [&tag[..], &key.public().0, &hash, &key.sign(&hash)].concat()
    }
}

/// What one repair request asks of a slot. A validator answers with one data shred, or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    /// The shred with this index.
    Shred(u32),
    /// The highest shred that it has, if that has this index or more.
    Highest(u32),
}

/// A signed repair request, which only the validator `to` takes.
pub fn request(
    key: &dyn Signer,
    to: &PublicKey,
    (slot, want): (u64, Want),
    nonce: u32,
    unix: Duration,
) -> Vec<u8> {
    let (tag, index) = match want {
        Want::Shred(index) => (WINDOW_INDEX, index),
        Want::Highest(index) => (HIGHEST_WINDOW_INDEX, index),
    };
    let [timestamp, slot, index] =
        [unix.as_millis() as u64, slot, index.into()].map(u64::to_le_bytes);
    let (tag, nonce) = (tag.to_le_bytes(), nonce.to_le_bytes());
    let signed = [&tag[..], &key.public().0, &to.0, &timestamp, &nonce, &slot, &index].concat();
    [&tag[..], &key.sign(&signed), &signed[tag.len()..]].concat()
}

/// The shred of an answer, and the nonce of its request.
pub fn answer(packet: &[u8]) -> Option<(&[u8], u32)> {
    let (shred, nonce) = packet.split_last_chunk().filter(|_| packet.len() <= MOST_BYTES)?;
    Some((shred, u32::from_le_bytes(*nonce)))
}
