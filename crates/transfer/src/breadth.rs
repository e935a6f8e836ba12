//! How many peers a search asks at a time, and whether the cluster is overloaded.
//!
//! Each call may need a handshake, and all members may be searching at once. Calls beyond what the
//! machines get through only wait, time out and are made again, and make the holder look silent.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_signature::PublicKey;

pub(crate) const LEAST_AT_ONCE: usize = 8;
/// So 2,500 distant peers take 16 s.
pub(crate) const MOST_AT_ONCE: usize = 64;
/// Three of the longest round trips, and a little more. A slower answer has waited in a queue.
const SLOW_ANSWER: Duration = Duration::from_millis(900);
/// Fewer peers say too little about the cluster.
const LEAST_SAMPLE: usize = 16;
/// A slow answer is remembered for this long.
const MEMORY: Duration = Duration::from_secs(120);
/// An overloaded cluster gives a busy peer so many times as long.
pub(crate) const OVERLOAD_PATIENCE: u32 = 6;

/// It shrinks only while most answers are slow, which liars under a third can't bring about.
#[derive(Clone, Debug, Default)]
pub(crate) struct Breadth {
    extra: usize,
    was_slow: bool,
}

impl Breadth {
    pub fn at_once(&self) -> usize {
        LEAST_AT_ONCE + self.extra
    }

    /// `None` is a call without an answer. Its peer may be dead or busy, so it counts like the last answer.
    pub fn note(&mut self, took: Option<Duration>) {
        self.was_slow = took.map_or(self.was_slow, |took| took >= SLOW_ANSWER);
        let step = if self.was_slow { -1 } else { 1 };
        self.extra = self.extra.saturating_add_signed(step).min(MOST_AT_ONCE - LEAST_AT_ONCE);
    }
}

/// Whether the peers that the node has called lately were slow to give even a short answer.
#[derive(Debug, Default)]
pub(crate) struct Load {
    /// When each peer last answered, and when it was last slow.
    peers: BTreeMap<PublicKey, (Duration, Option<Duration>)>,
    swept_at: Duration,
}

impl Load {
    pub fn note(&mut self, peer: PublicKey, took: Duration, now: Duration) {
        if now >= self.swept_at + MEMORY {
            self.peers.retain(|_, (at, _)| now < *at + MEMORY);
            self.swept_at = now;
        }
        let (answered_at, slow_at) = self.peers.entry(peer).or_default();
        (*answered_at, *slow_at) = (now, (took >= SLOW_ANSWER).then_some(now).or(*slow_at));
    }

    /// Whether more of them were slow than could be liars.
    pub fn is_over(&self, now: Duration) -> bool {
        let is_recent = |at: &Duration| now < *at + MEMORY;
        let all = self.peers.values().filter(|(at, _)| is_recent(at)).count();
        let slow = self.peers.values().filter(|(_, at)| at.as_ref().is_some_and(is_recent));
        all >= LEAST_SAMPLE && 3 * slow.count() > all
    }
}
