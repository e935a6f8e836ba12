//! The peer list: who is in the cluster, where, and with what stake from which slot.
//!
//! The file has one peer a line, and `#` starts a comment:
//!
//! ```text
//! IDENTITY  IP:PORT  STAKE[@SLOT]...  [upload=RATE]
//! ```
//!
//! `500 700@864000` is a stake of 500 that becomes 700 at slot 864,000. A peer is outside the relay
//! tree before its first stake, and again from `none@SLOT`. The file holds past and future stakes
//! alike, so nodes agree on each slot's tree whenever they load it. The order of lines is free.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Write as _};
use std::io::Read;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use keelway_signature::{PublicKey, without_secrets};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::tree::{FragmentId, Tree};
use crate::upload::Upload;

/// A peer's place in one [`PeerList`]. It is not stable across reloads.
pub type PeerIndex = u16;

const MAX_PEERS: usize = 20_000;
/// Each slot at which any stake changes costs a tree in memory.
const MAX_CHANGE_SLOTS: usize = 16;
const MAX_FILE_BYTES: u64 = 16 << 20;

/// A peer's stake from one slot on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StakeChange {
    /// The first slot with this stake.
    pub from_slot: u64,
    /// `None` is outside the tree. Zero receives but never relays.
    pub stake: Option<u64>,
}

/// One line of the list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    /// The key that the peer proves on every connection.
    pub identity: PublicKey,
    /// Takes fragments over UDP, and the peer protocol over TCP.
    pub address: SocketAddr,
    /// In rising order of slot.
    pub stakes: Box<[StakeChange]>,
    /// What the peer can send, which caps its relay duty.
    pub upload: Upload,
}

impl Peer {
    /// The address `unknown`. Nothing is sent there, and the peer is found once it greets.
    pub const UNKNOWN: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0));

    /// A peer with one stake for all slots.
    pub fn new(identity: PublicKey, address: SocketAddr, stake: u64) -> Self {
        let stakes = Box::new([StakeChange { from_slot: 0, stake: Some(stake) }]);
        Self { identity, address, stakes, upload: Upload::default() }
    }

    /// The stake in `slot`, if the peer is in that slot's tree.
    pub fn stake_at(&self, slot: u64) -> Option<u64> {
        self.stakes.iter().rfind(|change| change.from_slot <= slot)?.stake
    }

    /// Whether this entry names a node that listens on `address`, which may be every interface.
    pub fn is_at(&self, address: SocketAddr) -> bool {
        self.address == address
            || (address.ip().is_unspecified() && self.address.port() == address.port())
    }

    fn parse(line: &str) -> Result<Self, String> {
        let mut words = line.split_whitespace();
        let (Some(identity), Some(address)) = (words.next(), words.next()) else {
            return Err("expected an identity, an address and a stake".into());
        };
        let identity =
            identity.parse().map_err(|_| format!("{identity:?} is not a base58 public key"))?;
        let parsed = if address == "unknown" { Ok(Self::UNKNOWN) } else { address.parse() };
        let address = parsed.map_err(|_| {
            format!("{address:?} is not an IP address with a port, such as 192.0.2.1:8002")
        })?;
        let mut words: Vec<_> = words.collect();
        let upload = words.last().and_then(|word| word.strip_prefix("upload="));
        let upload = upload.map(str::parse::<Upload>).transpose()?;
        words.truncate(words.len() - usize::from(upload.is_some()));
        let stakes = words.into_iter().map(parse_stake).collect::<Result<_, _>>()?;
        Ok(Self { identity, address, stakes, upload: upload.unwrap_or_default() })
    }

    fn check(&self) -> Result<(), String> {
        let ip = self.address.ip();
        let is_unusable = self.address.port() == 0 || ip.is_unspecified() || ip.is_multicast();
        if is_unusable && self.address != Self::UNKNOWN {
            Err(format!("{} can't be reached at {}", self.identity, self.address))
        } else if self.stakes.is_empty() {
            Err(format!("{} has no stake", self.identity))
        } else if !self.stakes.is_sorted_by(|a, b| a.from_slot < b.from_slot) {
            Err(format!("the stakes of {} are not in rising order of slot", self.identity))
        } else {
            Ok(())
        }
    }
}

fn parse_stake(word: &str) -> Result<StakeChange, String> {
    if word.starts_with("upload") {
        return Err("the upload goes last, as one word such as upload=25Gbit".into());
    }
    let bad = |_| format!("{word:?} is not a stake such as 500, 700@864000 or none@864000");
    let (stake, slot) = word.split_once('@').unwrap_or((word, "0"));
    let stake = if stake == "none" { None } else { Some(stake.parse().map_err(bad)?) };
    Ok(StakeChange { from_slot: slot.parse().map_err(bad)?, stake })
}

/// Why a peer list was refused.
#[derive(Debug, thiserror::Error)]
#[error("peer list{}: {cause}", .path.as_ref().map_or(String::new(), |p| format!(" {}", p.display())))]
pub struct PeerListError {
    path: Option<PathBuf>,
    cause: String,
}

impl From<String> for PeerListError {
    fn from(cause: String) -> Self {
        Self { path: None, cause }
    }
}

impl PeerListError {
    /// Names the file that the list came from.
    pub fn of_file(self, path: Option<&Path>) -> Self {
        Self { path: path.map(Into::into), ..self }
    }
}

/// A checked list, sorted by identity, with its relay trees.
#[derive(Debug)]
pub struct PeerList {
    peers: Vec<Peer>,
    /// Each tree with its first slot, in rising order from slot 0.
    trees: Arc<[(u64, Tree)]>,
    /// The fingerprint of each tree's slots. Every greeting needs one, and it takes long to make.
    fingerprints: Arc<[u64]>,
    /// The slot by whose stakes peers are [weighed](Self::weight), and the sum of those.
    weighed: Option<(u64, u128)>,
}

impl PeerList {
    /// The most slots at which its stakes may begin.
    pub const MOST_CHANGE_SLOTS: usize = MAX_CHANGE_SLOTS;

    /// The most lines.
    pub(crate) const MOST_PEERS: usize = MAX_PEERS;

    /// Checks `peers` and builds their trees.
    pub fn new(peers: Vec<Peer>) -> Result<Self, PeerListError> {
        Self::with_trees(peers, Tree::of)
    }

    pub(crate) fn with_trees(
        mut peers: Vec<Peer>,
        tree: fn(&[Peer], u64) -> Tree,
    ) -> Result<Self, PeerListError> {
        if peers.is_empty() || peers.len() > MAX_PEERS {
            return Err(format!("has {} peers, but needs 1 to {MAX_PEERS}", peers.len()).into());
        }
        peers.iter().try_for_each(Peer::check)?;
        peers.sort_unstable_by_key(|peer| peer.identity);
        if let Some(pair) = peers.windows(2).find(|pair| pair[0].identity == pair[1].identity) {
            return Err(format!("identity {} is listed twice", pair[0].identity).into());
        }
        peers.shrink_to_fit();

        let mut first_slots = BTreeSet::from([0]);
        first_slots.extend(peers.iter().flat_map(|peer| &peer.stakes).map(|c| c.from_slot));
        if first_slots.len() > MAX_CHANGE_SLOTS {
            let cause = format!("stakes start at over {MAX_CHANGE_SLOTS} slots; remove past ones");
            return Err(cause.into());
        }
        // A member that changes its key keeps its address.
        for &slot in &first_slots {
            let mut taken = BTreeSet::new();
            let known = peers.iter().filter(|peer| peer.address != Peer::UNKNOWN);
            let mut members = known.filter(|peer| peer.stake_at(slot).is_some());
            if let Some(peer) = members.find(|peer| !taken.insert(peer.address)) {
                return Err(format!("address {} is listed twice", peer.address).into());
            }
        }
        let trees: Arc<[_]> =
            first_slots.into_iter().map(|slot| (slot, tree(&peers, slot))).collect();
        let fingerprints = trees.iter().map(|&(slot, _)| hash_stakes(&peers, slot, slot)).collect();
        Ok(Self { peers, trees, fingerprints, weighed: None })
    }

    /// The same list, in which each peer's vote weighs as much as its stake in `slot`. That is for a
    /// cluster which anyone with stake can join, where keys are cheap.
    pub fn weighed_at(self, slot: u64) -> Self {
        let total = self.peers.iter().filter_map(|it| it.stake_at(slot)).map(u128::from).sum();
        Self { weighed: (total > 0).then_some((slot, total)), ..self }
    }

    /// Whether peers count by their stake, and not each as one.
    pub fn is_weighed(&self) -> bool {
        self.weighed.is_some()
    }

    /// What the votes of these peers count for together.
    pub fn weight<'a>(&self, keys: impl IntoIterator<Item = &'a PublicKey>) -> u128 {
        let peers = keys.into_iter().filter_map(|key| self.find(key));
        peers.map(|peer| u128::from(self.weight_of(peer))).sum()
    }

    fn weight_of(&self, peer: &Peer) -> u64 {
        self.weighed.map_or(1, |(slot, _)| peer.stake_at(slot).unwrap_or(0))
    }

    /// The weight of all peers.
    pub fn total_weight(&self) -> u128 {
        self.weighed.map_or(self.peers.len() as u128, |(_, total)| total)
    }

    /// Whether peers of this weight can all be liars, who have under a third of the total.
    pub fn may_all_lie(&self, weight: u128) -> bool {
        3 * weight < self.total_weight()
    }

    /// One of the peers that `suits`, drawn by weight. `None` if those weigh nothing.
    pub fn draw_by_weight(
        &self,
        rng: &mut impl Rng,
        suits: impl Fn(&PublicKey) -> bool,
    ) -> Option<PublicKey> {
        let weight = |it: &Peer| if suits(&it.identity) { self.weight_of(it) as f64 } else { 0.0 };
        self.peers.choose_weighted(rng, weight).ok().map(|peer| peer.identity)
    }

    /// Reads the text of a list.
    pub fn parse(text: &str) -> Result<Self, PeerListError> {
        let mut peers = Vec::new();
        let lines = text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r'));
        for (number, line) in (1..).zip(lines) {
            let line = line.split('#').next().unwrap_or_default().trim();
            if !line.is_empty() {
                let named = |cause| format!("line {number}: {}", without_secrets(cause));
                peers.push(Peer::parse(line).map_err(named)?);
            }
        }
        Self::new(peers)
    }

    /// Reads a list from a file. The error names the file.
    pub fn from_file(path: &Path) -> Result<Self, PeerListError> {
        Ok(Self::from_file_with_text(path)?.0)
    }

    /// Also gives the file's text, with its comments. A pipe can't be read again for those.
    pub fn from_file_with_text(path: &Path) -> Result<(Self, String), PeerListError> {
        let named = |cause| PeerListError { path: Some(path.to_owned()), cause };
        let mut bytes = Vec::new();
        std::fs::File::open(path)
            .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
            .map_err(|error| named(error.to_string()))?;
        if bytes.len() as u64 > MAX_FILE_BYTES {
            return Err(named(format!("is larger than {} MiB", MAX_FILE_BYTES >> 20)));
        }
        let text = str::from_utf8(&bytes).map_err(|_| named("is not UTF-8 text".into()))?;
        Ok((Self::parse(text).map_err(|error| named(error.cause))?, text.into()))
    }

    /// Writes the list in the form that [`Self::from_file`] reads.
    pub fn write_file(&self, path: &Path) -> std::io::Result<()> {
        std::fs::write(path, self.to_string())
    }

    /// The same list, with the peers in `moved` at their new addresses.
    pub fn with_addresses(&self, moved: &BTreeMap<PublicKey, SocketAddr>) -> Self {
        let mut peers = self.peers.clone();
        for (identity, &address) in moved {
            if let Some(index) = self.index_of(identity) {
                peers[usize::from(index)].address = address;
            }
        }
        let (trees, fingerprints) = (self.trees.clone(), self.fingerprints.clone());
        Self { peers, trees, fingerprints, weighed: self.weighed }
    }

    /// A hash of all that decides the trees of these slots. Addresses and other stakes don't.
    pub fn fingerprint(&self, slots: RangeInclusive<u64>) -> u64 {
        let (first, last) = slots.into_inner();
        match self.tree_number(first) {
            number if number == self.tree_number(last) => self.fingerprints[number],
            _ => hash_stakes(&self.peers, first, last),
        }
    }

    fn tree_number(&self, slot: u64) -> usize {
        self.trees.partition_point(|(first, _)| *first <= slot) - 1
    }

    /// All peers; a [`PeerIndex`] indexes this slice.
    pub fn peers(&self) -> &[Peer] {
        &self.peers
    }

    /// The peer at `index`, which must come from this list.
    pub fn peer(&self, index: PeerIndex) -> &Peer {
        &self.peers[usize::from(index)]
    }

    /// Where `identity` is in the list.
    pub fn index_of(&self, identity: &PublicKey) -> Option<PeerIndex> {
        let index = self.peers.binary_search_by(|peer| peer.identity.cmp(identity)).ok()?;
        Some(index as PeerIndex)
    }

    /// The peer with `identity`.
    pub fn find(&self, identity: &PublicKey) -> Option<&Peer> {
        self.index_of(identity).map(|index| self.peer(index))
    }

    /// The relay tree of `slot`.
    pub fn tree(&self, slot: u64) -> &Tree {
        &self.trees[self.tree_number(slot)].1
    }

    /// The one peer to which the leader sends a fragment. `None` if no peer has a stake yet.
    pub fn first_hop(&self, fragment: FragmentId) -> Option<&Peer> {
        self.tree(fragment.slot).first_hop(fragment).map(|index| self.peer(index))
    }

    /// Appends the peers to which `node` passes a fragment on.
    pub fn children(&self, node: PeerIndex, fragment: FragmentId, out: &mut Vec<PeerIndex>) {
        self.tree(fragment.slot).children(node, fragment, out);
    }
}

fn hash_stakes(peers: &[Peer], first: u64, last: u64) -> u64 {
    let mut bytes = Vec::new();
    for peer in peers {
        let current = StakeChange { from_slot: 0, stake: peer.stake_at(first) };
        let mut stakes = vec![current];
        stakes.extend(peer.stakes.iter().filter(|it| it.from_slot > first && it.from_slot <= last));
        stakes.dedup_by_key(|change| change.stake);
        if stakes.iter().any(|change| change.stake.is_some()) {
            let stakes: Vec<_> = stakes.iter().map(|it| (it.from_slot, it.stake)).collect();
            let member = (peer.identity.0, peer.upload.bits_per_s(), stakes);
            borsh::to_writer(&mut bytes, &member).expect("a vector takes any write");
        }
    }
    twox_hash::XxHash3_64::oneshot(&bytes)
}

impl fmt::Display for PeerList {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for peer in &self.peers {
            match peer.address {
                Peer::UNKNOWN => write!(out, "{} unknown", peer.identity)?,
                address => write!(out, "{} {address}", peer.identity)?,
            }
            for change in &peer.stakes {
                match change.stake {
                    Some(stake) => write!(out, " {stake}")?,
                    None => out.write_str(" none")?,
                }
                if change.from_slot > 0 {
                    write!(out, "@{}", change.from_slot)?;
                }
            }
            if peer.upload != Upload::default() {
                write!(out, " upload={}", peer.upload)?;
            }
            out.write_char('\n')?;
        }
        Ok(())
    }
}
