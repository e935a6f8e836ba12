//! How a leader finds dead relays, without I/O.
//!
//! Only the leader needs to know, so a node probes the others only just before its own slots.
//! However large the cluster, each member then answers a few probes a second.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use keelway_signature::PublicKey;
use keelway_tickets::TICKET_BYTES;

use keelway_peers::{PeerIndex, PeerList};

/// A node starts to probe at least this long before a slot that it leads.
pub const PROBE_AHEAD: Duration = Duration::from_millis(1200);
/// Probes leave in small bursts, so that their answers fit any socket buffer.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(10);
const PROBES_PER_BURST: usize = 64;
/// In a large cluster the bursts grow, so that this many reach every member. Otherwise the first
/// probes would be [`STALE`] before the second ones left.
const BURSTS_PER_ROUND: usize = 40;
const RETRY: Duration = Duration::from_millis(200);
/// Time for a lost probe, a second one, and the longest round trip on Earth.
const DEAD_AFTER: Duration = Duration::from_millis(600);
/// While a node steers, echoes show which relays die, and it asks a member that has answered only this seldom.
const WHILE_STEERING: Duration = Duration::from_secs(10);
/// What was found out longer ago says nothing.
const STALE: Duration = Duration::from_secs(2);

/// A member that answers this soon is in the same building, and may share the node's link.
const SAME_SITE: Duration = Duration::from_micros(1500);

/// So many of the last probes to a peer can still be answered.
const OPEN_PROBES: usize = 8;
const ROUND_TRIPS_KEPT: usize = 3;

/// A probe is known by its length.
pub const PROBE_BYTES: usize = 64;
const QUESTION: &[u8; 8] = b"keelway?";
const ANSWER: &[u8; 8] = b"keelway!";

/// A question or its answer. An answer goes to the asker's listed address and is no longer than
/// the question, so probes can't be used to flood anyone.
#[derive(Clone, Copy, Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Probe {
    kind: [u8; 8],
    from: [u8; 32],
    /// The start of the identity that is meant.
    to: [u8; 8],
    /// Only one who has seen the question can know it.
    tag: u32,
    /// The sender's ticket, if it has one. A node that does not honour the question's ticket
    /// sends that back, so an answer shows what its sender understands.
    pub(crate) ticket: [u8; TICKET_BYTES],
}

impl Probe {
    /// `None` for any other datagram.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let bytes: &[u8; PROBE_BYTES] = datagram.try_into().ok()?;
        borsh::from_slice(bytes).ok().filter(|it: &Self| [QUESTION, ANSWER].contains(&&it.kind))
    }

    /// A question whose answer shows `tag`, which should be random.
    pub(crate) fn question(me: &PublicKey, peer: &PublicKey, tag: u32) -> Self {
        Self { kind: *QUESTION, from: me.0, to: short(peer), tag, ticket: [0; _] }
    }

    pub(crate) fn answers(&self, tag: u32) -> bool {
        self.kind == *ANSWER && self.tag == tag
    }

    /// The datagram.
    pub fn to_bytes(self) -> Vec<u8> {
        borsh::to_vec(&self).expect("a vector takes any write")
    }

    /// Who claims to have sent it.
    pub fn sender(&self) -> PublicKey {
        PublicKey(self.from)
    }

    /// The answer, if this is a question for `me`.
    pub fn answer(self, me: &PublicKey) -> Option<Self> {
        let answer = Self { kind: *ANSWER, from: me.0, to: short(&self.sender()), ..self };
        (self.kind == *QUESTION && self.to == short(me)).then_some(answer)
    }
}

fn short(identity: &PublicKey) -> [u8; 8] {
    std::array::from_fn(|at| identity.0[at])
}

struct Probed {
    at: Duration,
    /// When the last probes left, newest first.
    asked_at_ms: [u64; OPEN_PROBES],
    unanswered_since: Option<Duration>,
    /// How long its last answers took, newest first.
    round_trips: [Option<Duration>; ROUND_TRIPS_KEPT],
    /// Its last answer was to a second or later try.
    needed_retry: bool,
}

/// What one node knows of the others' liveness. A peer is alive until it is found dead.
#[derive(Default)]
pub struct Liveness {
    probed: HashMap<PublicKey, Probed>,
    /// It outlasts `probed`, since a busy machine can make any one answer late.
    in_same_site: HashSet<PublicKey>,
    next_peer: usize,
    steered_at: Option<Duration>,
    secret: RandomState,
}

impl Liveness {
    /// Notes that the node is sending a slot that it steers.
    pub(crate) fn on_steered(&mut self, now: Duration) {
        self.steered_at = Some(now);
    }

    /// The probes that `me` should send now. Call it every [`PROBE_INTERVAL`].
    pub fn due(
        &mut self,
        list: &PeerList,
        me: &PublicKey,
        now: Duration,
    ) -> Vec<(PeerIndex, Probe)> {
        let peers = list.peers();
        if self.probed.is_empty() {
            self.in_same_site.retain(|it| list.index_of(it).is_some());
        }
        // A large cluster is probed once before a slot, and a small one all the time.
        let refresh = Duration::from_millis((peers.len() as u64).clamp(100, 1400));
        let burst = peers.len().div_ceil(BURSTS_PER_ROUND).max(PROBES_PER_BURST);
        let is_steering = self.steered_at.is_some_and(|at| now < at + STALE);
        let mut probes = Vec::new();
        for _ in 0..peers.len() {
            let index = self.next_peer % peers.len();
            self.next_peer = index + 1;
            let peer = &peers[index].identity;
            let last = self.probed.get(peer).filter(|last| is_steering || now < last.at + STALE);
            let silent_since = last.and_then(|last| last.unanswered_since);
            let wait = match silent_since {
                Some(since) if is_steering && now >= since + DEAD_AFTER => STALE / 2,
                Some(_) => RETRY,
                None if is_steering => WHILE_STEERING,
                None => refresh,
            };
            if peer == me || last.is_some_and(|last| now < last.at + wait) {
                continue;
            }
            let unanswered_since = silent_since.or(Some(now));
            let round_trips = last.map(|last| last.round_trips).unwrap_or_default();
            let now_ms = now.as_millis() as u64;
            let mut asked_at_ms = last.map_or([now_ms; _], |last| last.asked_at_ms);
            asked_at_ms.rotate_right(1);
            asked_at_ms[0] = now_ms;
            let needed_retry = last.is_some_and(|last| last.needed_retry);
            let probed =
                Probed { at: now, asked_at_ms, unanswered_since, round_trips, needed_retry };
            self.probed.insert(*peer, probed);
            let tag = self.secret.hash_one((peer, now_ms)) as u32;
            let probe = Probe { kind: *QUESTION, from: me.0, to: short(peer), tag, ticket: [0; _] };
            probes.push((index as PeerIndex, probe));
            if probes.len() == burst {
                break;
            }
        }
        probes
    }

    /// Takes an answer. One that is forged or old changes nothing, and gives false.
    pub fn on_answer(&mut self, answer: &Probe, now: Duration) -> bool {
        let peer = answer.sender();
        let is_answered = |ms: &u64| answer.tag == self.secret.hash_one((peer, ms)) as u32;
        if answer.kind == *ANSWER
            && let Some(probed) = self.probed.get_mut(&peer)
            && let Some(asked_at_ms) = probed.asked_at_ms.into_iter().find(is_answered)
            && let asked_at = Duration::from_millis(asked_at_ms + 1)
            && let Some(since) = probed.unanswered_since.take_if(|since| *since <= asked_at)
        {
            probed.needed_retry = asked_at >= since + RETRY;
            probed.round_trips.rotate_right(1);
            probed.round_trips[0] = Some(now.saturating_sub(asked_at));
            self.in_same_site.extend((now < asked_at + SAME_SITE).then_some(peer));
            return true;
        }
        false
    }

    /// How long the last answer of `peer` took.
    pub fn round_trip(&self, peer: &PublicKey) -> Option<Duration> {
        self.probed.get(peer)?.round_trips[0]
    }

    /// The least that its last few answers took. One pause of this node makes a whole burst of answers late.
    pub(crate) fn distance(&self, peer: &PublicKey) -> Option<Duration> {
        self.probed.get(peer)?.round_trips.into_iter().flatten().min()
    }

    /// The share of round trips to live members that lose a probe or its answer.
    pub(crate) fn loss(&self) -> f32 {
        let answered = self.probed.values().filter(|it| it.round_trips[0].is_some());
        answered.clone().filter(|it| it.needed_retry).count() as f32
            / answered.count().max(1) as f32
    }

    /// Whether `peer` has ever answered so soon that it may share this node's link.
    pub(crate) fn is_in_same_site(&self, peer: &PublicKey) -> bool {
        self.in_same_site.contains(peer)
    }

    /// Whether `peer` has left recent probes unanswered.
    pub fn is_dead(&self, peer: &PublicKey, now: Duration) -> bool {
        self.probed.get(peer).is_some_and(|probed| {
            // Without a second probe, one lost datagram would be enough.
            let is_silent = |since| probed.at > since && now >= since + DEAD_AFTER;
            now < probed.at + STALE && probed.unanswered_since.is_some_and(is_silent)
        })
    }

    /// Frees the memory between a node's slots.
    pub fn forget_if_stale(&mut self, now: Duration) {
        let mut used_at = self.probed.values().map(|probed| probed.at).chain(self.steered_at);
        if used_at.all(|at| now >= at + STALE) {
            self.probed = HashMap::default();
        }
    }
}
