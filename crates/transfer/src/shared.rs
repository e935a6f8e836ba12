//! What a node's transfers share: their knowledge of each peer, and the room for their answers.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_fragment::Root;
use keelway_signature::PublicKey;
use keelway_types::LeakyBucket;

use super::breadth::Load;
use super::limit::Progress;
use super::{Ask, Gain, Outcome};
use keelway_peers::MAX_REQUEST_INDICES;

/// An answer is quick if it comes within this time.
pub(super) const QUICK: Duration = Duration::from_millis(500);
/// What a peer is asked for at first, and again after slow or short answers.
const LEAST_INDICES: u32 = 32;
/// While this many indices are asked for, further requests are of the least size. That is 5 MB.
const MOST_OPEN_INDICES: u32 = 4096;
/// TLS hands over 16 kB at a time, which takes 2 s at 64 kbit/s. The patience doubles whenever an
/// answer stalls, since many nodes may be sharing such a link.
pub const FIRST_PATIENCE: Duration = Duration::from_secs(4);
/// It also doubles, up to this, for a peer that is busy or out of reach, since a handshake gets half of it.
pub(super) const BUSY_PATIENCE: Duration = Duration::from_secs(16);
const MOST_PATIENCE: Duration = Duration::from_secs(64);
/// A peer that was not asked for this long is as good as new.
const MEMORY: Duration = Duration::from_secs(120);
/// A request size that was quick longer ago than this is not relied on.
const SIZE_MEMORY: Duration = Duration::from_secs(5);
/// Past this many blocks that nobody waits for, the slowest makes way once it has had its turn.
/// Each has holders of its own, so liars who are under a third of 32 members can't take every place.
pub const MOST_BACKGROUND_BLOCKS: usize = 12;
const TURN: Duration = Duration::from_secs(10);
/// Each call of a search may need a handshake, and all members may be searching at once.
const SEARCH_CALL_GAP: Duration = Duration::from_millis(16);
const SEARCH_BURST: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct Standing {
    /// The size of its next request. A distant peer needs several answers to reach a useful one.
    indices: u32,
    patience: Duration,
    open_requests: u32,
    /// Its last request brought nothing, or was overtaken.
    is_lagging: bool,
    /// The size of the sets that it has added to any transfer.
    given_bytes: u64,
    used_at: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Shared {
    peers: BTreeMap<PublicKey, Standing>,
    open_indices: u32,
    last_number: u64,
    /// The transfers that nobody waits for, by number.
    background: BTreeMap<u64, Progress>,
    search_calls: LeakyBucket,
    pub load: Load,
}

impl Shared {
    /// Numbers a new transfer.
    pub fn begin(&mut self, now: Duration) -> u64 {
        self.peers.retain(|_, it| it.open_requests > 0 || now < it.used_at + MEMORY);
        self.last_number += 1;
        self.last_number
    }

    pub fn end(&mut self, number: u64) {
        self.background.remove(&number);
    }

    pub fn given_by(&self, peer: &PublicKey) -> u64 {
        self.peers.get(peer).map_or(0, |it| it.given_bytes)
    }

    pub fn book_search_call(&mut self, now: Duration) -> Duration {
        self.search_calls.charge(SEARCH_CALL_GAP, now);
        self.search_calls.due(SEARCH_BURST)
    }

    /// Notes the progress of a background transfer, and returns whether it must make way.
    pub fn is_crowded_out(&mut self, number: u64, progress: Progress, now: Duration) -> bool {
        self.background.insert(number, progress);
        let settled = self.background.iter().filter(|(_, it)| now >= it.began + TURN);
        let slowest =
            settled.min_by(|(_, a), (_, b)| a.bytes_per_s(now).total_cmp(&b.bytes_per_s(now)));
        self.background.len() > MOST_BACKGROUND_BLOCKS && slowest.is_some_and(|it| *it.0 == number)
    }

    /// Puts lagging peers last, and idle ones before busy ones, so that blocks spread over holders.
    pub fn rank(&self, holders: &mut [PublicKey]) {
        holders.sort_by_key(|peer| {
            self.peers.get(peer).map_or((false, 0), |it| (it.is_lagging, it.open_requests))
        });
    }

    /// The next request to `peer`. It may be a large one only if no other peer is ahead of it.
    pub fn open(&mut self, peer: PublicKey, root: Root, is_ahead: bool, now: Duration) -> Ask {
        let standing = self.peers.entry(peer).or_insert(Standing {
            indices: LEAST_INDICES,
            patience: FIRST_PATIENCE,
            open_requests: 0,
            is_lagging: false,
            given_bytes: 0,
            used_at: now,
        });
        if now >= standing.used_at + SIZE_MEMORY {
            standing.indices = LEAST_INDICES;
        }
        let has_room = is_ahead && self.open_indices + standing.indices <= MOST_OPEN_INDICES;
        let indices = if has_room { standing.indices } else { LEAST_INDICES };
        standing.open_requests += 1;
        standing.used_at = now;
        self.open_indices += indices;
        Ask { peer, root, indices, patience: standing.patience }
    }

    /// Learns from a request that took this long. Returns whether a stall has earned the peer more patience.
    pub fn close(&mut self, ask: Ask, outcome: Outcome, took: Duration, now: Duration) -> bool {
        let Some(standing) = self.release(ask) else { return false };
        let Gain { proven, added_bytes, .. } =
            if let Outcome::Gain(gain) = outcome { gain } else { Gain::default() };
        standing.given_bytes += added_bytes;
        let is_quick = took < QUICK;
        let indices =
            if is_quick && proven >= ask.indices { ask.indices * 2 } else { ask.indices / 2 };
        standing.indices = indices.clamp(LEAST_INDICES, MAX_REQUEST_INDICES);
        (standing.is_lagging, standing.used_at) = (proven == 0, now);
        let before = standing.patience;
        standing.patience = match outcome {
            Outcome::Stalled => (ask.patience * 2).min(MOST_PATIENCE),
            Outcome::Busy => before.max((2 * ask.patience).min(BUSY_PATIENCE)),
            Outcome::Interrupted => before.max(2 * FIRST_PATIENCE),
            _ if is_quick && proven > 0 => FIRST_PATIENCE,
            _ => before,
        };
        standing.patience > before && matches!(outcome, Outcome::Stalled)
    }

    /// Ends a request whose transfer is over.
    pub fn abandon(&mut self, ask: Ask, is_overdue: bool) {
        self.release(ask).into_iter().for_each(|standing| standing.is_lagging |= is_overdue);
    }

    fn release(&mut self, ask: Ask) -> Option<&mut Standing> {
        self.open_indices -= ask.indices;
        let standing = self.peers.get_mut(&ask.peer)?;
        standing.open_requests -= 1;
        Some(standing)
    }
}
