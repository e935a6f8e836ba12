//! A Solana validator without I/O. It reads and checks each message by itself, to Agave's rules.

use std::collections::{BTreeMap, HashSet};
use std::net::{Ipv4Addr, SocketAddrV4};

use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, PublicKey, Root, Shape};
use keelway_signature::verify_strict;
use sha2::{Digest, Sha256};

const SHAPE: Shape = Shape { k: 32, m: 32 };
const TOKEN: [u8; 32] = [7; 32];

/// Each slot's sets, with their data shreds and then their parity.
#[derive(Clone, Default)]
pub struct Blocks {
    pub sets: BTreeMap<u64, Vec<Vec<Vec<u8>>>>,
    pub parents: BTreeMap<u64, u64>,
    last: (u64, Root),
}

impl Blocks {
    /// Adds a block on top of the last, and returns its bytes.
    pub fn add(&mut self, leader: &Keypair, chain_version: u16, slot: u64, sets: usize) -> Vec<u8> {
        let parent = if self.sets.is_empty() { slot - 1 } else { self.last.0 };
        let parent_offset = (slot - parent) as u16;
        let plan = BlockPlan { chain_version, slot, parent_offset, parent_id: self.last.1 };
        let bytes = slot.to_le_bytes().repeat(((sets - 1) * SHAPE.capacity(false)) / 8 + 9);
        let sets = Vec::from_iter(BlockEncoder::new(plan).finish(leader, SHAPE, &bytes));
        self.last = (slot, sets.last().unwrap().root);
        self.parents.insert(slot, parent);
        self.sets.insert(slot, sets.into_iter().map(|set| set.fragments).collect());
        bytes
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Contact {
    pub key: PublicKey,
    pub wallclock_ms: u64,
    pub outset_us: u64,
    pub shred_version: u16,
    pub gossip: SocketAddrV4,
    pub tvu: SocketAddrV4,
}

pub struct Validator {
    pub key: Keypair,
    /// The last one that was pushed from an address that has answered a ping.
    pub contact: Option<Contact>,
    proved: HashSet<(PublicKey, SocketAddrV4)>,
}

struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    fn take<const N: usize>(&mut self) -> [u8; N] {
        self.0.split_off(..N).unwrap().try_into().unwrap()
    }

    fn varint(&mut self) -> u64 {
        let [byte] = self.take();
        if byte < 128 { byte.into() } else { u64::from(byte - 128) + 128 * self.varint() }
    }
}

pub fn ping(tag: u32, key: &Keypair) -> Vec<u8> {
    [&tag.to_le_bytes()[..], &key.public().0, &TOKEN, &key.sign(&TOKEN)].concat()
}

/// Panics at any message that a validator would refuse.
impl Validator {
    pub fn new(key: Keypair) -> Self {
        Self { key, contact: None, proved: HashSet::new() }
    }

    pub fn on_gossip(&mut self, packet: &[u8], from: SocketAddrV4) -> Option<Vec<u8>> {
        let mut bytes = Reader(packet);
        match u32::from_le_bytes(bytes.take()) {
            5 => return self.on_pong(bytes, from),
            tag => assert_eq!(tag, 2),
        }
        let (key, count, signature) = (PublicKey(bytes.take()), bytes.take(), bytes.take());
        assert!(u64::from_le_bytes(count) == 1 && verify_strict(&key, bytes.0, &signature));
        assert_eq!((u32::from_le_bytes(bytes.take()), bytes.take()), (11, key.0));
        let (wallclock_ms, outset_us) = (bytes.varint(), u64::from_le_bytes(bytes.take()));
        let shred_version = u16::from_le_bytes(bytes.take());
        let _version = ([(); 3].map(|()| bytes.varint()), bytes.take::<8>(), bytes.varint());
        let ips = Vec::from_iter((0..bytes.varint()).map(|_| {
            assert_eq!(bytes.take(), [0; 4]);
            Ipv4Addr::from(bytes.take::<4>())
        }));
        let (mut sockets, mut port) = (BTreeMap::new(), 0);
        for _ in 0..bytes.varint() {
            let [tag, ip] = bytes.take();
            port += bytes.varint() as u16;
            sockets.insert(tag, SocketAddrV4::new(ips[usize::from(ip)], port));
        }
        assert_eq!(bytes.0, [0]);
        assert_eq!(HashSet::<_>::from_iter(sockets.values().map(|it| it.ip())).len(), ips.len());
        let (gossip, tvu) = (sockets[&0], sockets[&10]);
        if !self.proved.contains(&(key, gossip)) {
            return Some(ping(4, &self.key));
        }
        self.contact = Some(Contact { key, wallclock_ms, outset_us, shred_version, gossip, tvu });
        None
    }

    pub fn on_repair(
        &mut self,
        packet: &[u8],
        from: SocketAddrV4,
        has: &Blocks,
    ) -> Option<Vec<u8>> {
        let mut bytes = Reader(packet);
        let tag = u32::from_le_bytes(bytes.take());
        if tag == 7 {
            return self.on_pong(bytes, from);
        }
        let (signature, signed) = (bytes.take(), [&packet[..4], bytes.0].concat());
        let (sender, recipient) = (PublicKey(bytes.take()), PublicKey(bytes.take()));
        assert!(recipient == self.key.public() && verify_strict(&sender, &signed, &signature));
        let (_timestamp, nonce) = (bytes.take::<8>(), bytes.take::<4>());
        let [slot, index] = [(); 2].map(|()| u64::from_le_bytes(bytes.take()));
        assert!(bytes.0.is_empty() && [8, 9].contains(&tag));
        if !self.proved.contains(&(sender, from)) {
            return Some(ping(0, &self.key));
        }
        let sets = has.sets.get(&slot)?;
        let index = if tag == 8 { index as usize } else { sets.len() * 32 - 1 };
        Some([&sets.get(index / 32)?[index % 32][..], &nonce].concat())
    }

    fn on_pong(&mut self, mut bytes: Reader, from: SocketAddrV4) -> Option<Vec<u8>> {
        let (key, hash, signature) = (PublicKey(bytes.take()), bytes.take::<32>(), bytes.take());
        assert_eq!(hash[..], Sha256::digest([&b"SOLANA_PING_PONG"[..], &TOKEN].concat())[..]);
        assert!(bytes.0.is_empty() && verify_strict(&key, &hash, &signature));
        self.proved.insert((key, from));
        None
    }
}
