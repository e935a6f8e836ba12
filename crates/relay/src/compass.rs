//! How a node finds its zone, without I/O.
//!
//! It probes the members from the largest stake down. The first that answers within [`NEAR`] is its
//! **landmark**, and gives the zone its name. Neighbours mostly find the same one, and nothing breaks if they don't.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use keelway_peers::{PeerIndex, PeerList, Zone};
use keelway_signature::PublicKey;

use crate::liveness::Probe;

/// The longest round trip to a landmark. It makes one zone of Europe, and two of the United States.
pub(crate) const NEAR: Duration = Duration::from_millis(40);
/// In a smaller cluster, zones would have too few members for a lane.
const LEAST_MEMBERS: usize = 32;
const STEP: Duration = Duration::from_millis(100);
/// Each member is asked this often, since a probe may be lost or held up.
const TRIES: usize = 3;
/// Members are asked in groups that grow from the first size to the second.
const GROUP: [usize; 2] = [8, 64];
/// The pause between searches doubles from the first to the second, as members may start after this one.
const PAUSE: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(600)];

/// One node's search for its zone.
#[derive(Default)]
pub struct Compass {
    secret: RandomState,
    /// How many members this search has ruled out, and when it has asked the next group.
    ruled_out: usize,
    tries: Vec<Duration>,
    /// That group, each with its shortest round trip.
    asked: Vec<(PublicKey, Duration)>,
    landmark: Option<PublicKey>,
    due_at: Duration,
    pause: Duration,
}

impl Compass {
    /// The zone, once a search has ended.
    pub fn zone(&self) -> Option<Zone> {
        self.landmark.as_ref().map(Zone::around)
    }

    /// The probes that `me` should send now, by the stakes of `slot`. Call it about ten times a second.
    pub fn due(
        &mut self,
        (list, me): (&PeerList, PeerIndex),
        slot: u64,
        now: Duration,
    ) -> Vec<(PeerIndex, Probe)> {
        let (members, own_key) = (list.tree(slot).members(), list.peer(me).identity);
        if now < self.due_at || members.len() < LEAST_MEMBERS {
            return Vec::new();
        }
        if self.tries.len() == TRIES {
            if let Some(landmark) = self.nearby() {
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

    /// A new zone costs a note to every member, so the present landmark may be a quarter further away.
    fn nearby(&self) -> Option<PublicKey> {
        let limit = |key| if self.landmark == Some(key) { NEAR * 5 / 4 } else { NEAR };
        self.asked.iter().find(|it| it.1 <= limit(it.0)).map(|it| it.0)
    }

    fn end_search(&mut self, landmark: PublicKey, now: Duration) -> Vec<(PeerIndex, Probe)> {
        self.pause = (2 * self.pause).clamp(PAUSE[0], PAUSE[1]);
        (self.ruled_out, self.tries, self.asked) = Default::default();
        (self.landmark, self.due_at) = (Some(landmark), now + self.pause);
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
