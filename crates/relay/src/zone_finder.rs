//! How a node finds its zone, without I/O.
//!
//! It probes the members from the largest stake down. The first that answers within [`NEAR`] is its
//! **landmark**, and gives the zone its name. Neighbours mostly find the same one, and nothing breaks if they don't.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use keelway_backoff::Backoff;
use keelway_peers::{PeerIndex, PeerList, Zone};
use keelway_signature::PublicKey;

use crate::liveness::Probe;

/// The longest round trip to a landmark. It makes one zone of Europe, and two of the United States.
pub(crate) const NEAR: Duration = Duration::from_millis(40);
const STEP: Duration = Duration::from_millis(100);
/// Each member is asked this often, since a probe may be lost or held up.
const TRIES: usize = 3;
/// Members are asked in groups that grow from the first size to the second.
const GROUP: [usize; 2] = [8, 64];
/// The pause between searches. They are repeated, since members may start after this one.
const PAUSE: Backoff = Backoff::from_secs(2, 600);
/// A busy machine looks far away, at either end. So a landmark stays until so many searches in a row have
/// missed it, which takes a minute.
const MISSES_TO_LEAVE: u32 = 3;
const PAUSE_PER_MISS: Duration = Duration::from_secs(20);

/// One node's search for its zone.
#[derive(Default)]
pub struct ZoneFinder {
    secret: RandomState,
    /// How many members this search has ruled out, and when it has asked the next group.
    ruled_out: usize,
    tries: Vec<Duration>,
    /// That group, each with its shortest round trip.
    asked: Vec<(PublicKey, Duration)>,
    landmark: Option<PublicKey>,
    misses: u32,
    due_at: Duration,
    pause: Duration,
}

impl ZoneFinder {
    /// In a smaller cluster, zones would have too few members for a lane.
    pub const LEAST_MEMBERS: usize = 32;

    /// The zone, once a search has ended.
    pub fn zone(&self) -> Option<Zone> {
        self.landmark.as_ref().map(Zone::around)
    }

    /// Starts from the zone that an earlier run found.
    pub fn resume(&mut self, list: &PeerList, zone: &Zone) {
        let mut members = list.peers().iter().map(|it| it.identity);
        self.landmark = self.landmark.or_else(|| members.find(|it| Zone::around(it) == *zone));
    }

    /// The probes that `me` should send now, by the stakes of `slot`. Call it about ten times a second.
    pub fn due(
        &mut self,
        (list, me): (&PeerList, PeerIndex),
        slot: u64,
        now: Duration,
    ) -> Vec<(PeerIndex, Probe)> {
        let (members, own_key) = (list.tree(slot).members(), list.peer(me).identity);
        if now < self.due_at || members.len() < Self::LEAST_MEMBERS {
            return Vec::new();
        }
        if self.tries.len() == TRIES {
            let is_missed = |it: &(_, _)| self.landmark == Some(it.0) && !self.is_near(it);
            if self.asked.iter().any(is_missed) && self.misses + 1 < MISSES_TO_LEAVE {
                self.misses += 1;
                return self.rest(PAUSE_PER_MISS * self.misses, now);
            } else if let Some(&(landmark, _)) = self.asked.iter().find(|it| self.is_near(it)) {
                return self.end_search(landmark, now);
            }
            (self.ruled_out, self.tries) = (self.ruled_out + self.asked.len(), Vec::new());
        }
        if self.tries.is_empty() {
            let larger = members.iter().rev().take_while(|&&it| it != me);
            let group = larger.skip(self.ruled_out).take(self.ruled_out.clamp(GROUP[0], GROUP[1]));
            self.asked = group.map(|&it| (list.peer(it).identity, Duration::MAX)).collect();
            if self.asked.is_empty() {
                return self.end_search(own_key, now);
            }
        }
        self.tries.push(now);
        self.due_at = now + STEP;
        let ask = |(key, _): &(_, _)| {
            Some((list.index_of(key)?, Probe::question(&own_key, key, self.tag(key, now))))
        };
        self.asked.iter().filter_map(ask).collect()
    }

    /// A new zone costs every member new routes, so the present landmark may be a quarter further away.
    fn is_near(&self, &(member, round_trip): &(PublicKey, Duration)) -> bool {
        round_trip <= if self.landmark == Some(member) { NEAR * 5 / 4 } else { NEAR }
    }

    fn end_search(&mut self, landmark: PublicKey, now: Duration) -> Vec<(PeerIndex, Probe)> {
        (self.landmark, self.misses) = (Some(landmark), 0);
        self.rest(PAUSE.after(self.pause), now)
    }

    fn rest(&mut self, pause: Duration, now: Duration) -> Vec<(PeerIndex, Probe)> {
        (self.ruled_out, self.tries, self.asked) = Default::default();
        (self.pause, self.due_at) = (pause, now + pause);
        Vec::new()
    }

    /// Takes an answer. One that is forged changes nothing.
    pub fn on_answer(&mut self, answer: &Probe, now: Duration) {
        let peer = answer.sender();
        if let Some(&asked_at) = self.tries.iter().find(|&&at| answer.answers(self.tag(&peer, at)))
            && let Some(asked) = self.asked.iter_mut().find(|it| it.0 == peer)
        {
            asked.1 = asked.1.min(now.saturating_sub(asked_at));
        }
    }

    fn tag(&self, peer: &PublicKey, asked_at: Duration) -> u32 {
        self.secret.hash_one((peer, asked_at)) as u32
    }
}
