//! Decides which peer is asked for the next sets of a block, without I/O.
//!
//! A block is fetched backwards, so every peer is asked for the same thing: the sets up to the root
//! that is wanted next. Several peers race for them. The winner is asked again at once, and the
//! others wait for as long as it answers quickly and in full. So a slow or lying peer costs little,
//! and the block is sent about once.

mod check;

use std::collections::VecDeque;
use std::time::Duration;

use keelway_fragment::Root;
use keelway_signature::PublicKey;

pub use self::check::{BlockCheck, proven_sets};
use crate::message::MAX_REQUEST_INDICES;

const PEERS_AT_ONCE: usize = 8;
/// Each peer that lacks the next set makes room for two, up to this. So 2,500 distant ones take 16 s.
const MOST_PEERS_AT_ONCE: usize = 64;
/// A fetch that adds no set for this long is over, even if some peers are still untried.
const PATIENCE: Duration = Duration::from_secs(20);
/// An answer is quick if it comes within this time. A peer that lost a race also rests for this long.
const QUICK: Duration = Duration::from_millis(500);
/// What a peer is asked for at first, and again after slow or short answers.
const LEAST_INDICES: u32 = 32;
/// Only one peer at a time is asked for more than this, which bounds the answers in memory.
const RACING_INDICES: u32 = 128;

/// One [`crate::Request::Chain`] to send. The driver reports one [`Outcome`] for each.
#[derive(Clone, Copy, Debug)]
pub struct Ask {
    /// Whom to ask.
    pub peer: PublicKey,
    /// The root of the last set wanted.
    pub root: Root,
    /// How many data indices to ask for.
    pub indices: u32,
}

/// What came of an [`Ask`].
#[derive(Clone, Copy, Debug)]
pub enum Outcome {
    /// The peer answered with sets, or with none.
    Gain(Gain),
    /// The peer refused the connection, or gave an answer of the wrong kind or size.
    Refused,
    /// The call timed out or the connection broke, which says nothing of what the peer holds.
    Interrupted,
}

/// What one answer was worth, in data indices.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gain {
    /// The sets that were what was asked for.
    pub proven: u32,
    /// Those of them that no other peer gave first.
    pub added: u32,
}

#[derive(Debug)]
struct Candidate {
    peer: PublicKey,
    /// It is asked again only once another root than this is wanted.
    lacks: Option<Root>,
    rests_until: Duration,
    /// The size of its next request. A distant peer needs several answers to reach a useful one.
    indices: u32,
    /// Its last answer added sets, or it has a head start.
    is_ahead: bool,
    /// Its last call was interrupted.
    is_stalled: bool,
}

/// The fetch of one block.
#[derive(Debug)]
pub struct Fetch {
    /// In the order in which they are asked.
    waiting: VecDeque<Candidate>,
    asked: Vec<(Candidate, Ask, Duration)>,
    at_once: usize,
    /// Until then, only a peer that is ahead is asked.
    race_at: Duration,
    wanted: Option<Root>,
    deadline: Duration,
}

impl Fetch {
    /// Asks `peers` in this order. If they say that they hold the block, the first gets a head start.
    pub fn new(peers: Vec<PublicKey>, are_holders: bool, now: Duration) -> Self {
        let candidate = |(place, peer)| Candidate {
            peer,
            lacks: None,
            rests_until: now,
            indices: LEAST_INDICES,
            is_ahead: are_holders && place == 0,
            is_stalled: false,
        };
        Self {
            waiting: peers.into_iter().enumerate().map(candidate).collect(),
            asked: Vec::new(),
            at_once: PEERS_AT_ONCE,
            race_at: if are_holders { now + QUICK / 2 } else { now },
            wanted: None,
            deadline: now,
        }
    }

    /// Makes the requests that are due, given [`crate::draft::Draft::wanted`]. Returns when to step
    /// again if no outcome comes sooner, or `None` if the fetch is over.
    pub fn step(
        &mut self,
        wanted: Option<Root>,
        now: Duration,
        out: &mut Vec<Ask>,
    ) -> Option<Duration> {
        let root = wanted?;
        if self.wanted.replace(root) != wanted {
            (self.deadline, self.at_once) = (now + PATIENCE, PEERS_AT_ONCE);
        }
        let race_at = self.race_at;
        let due_at = |it: &Candidate| {
            (it.lacks != wanted)
                .then(|| if it.is_ahead { now } else { race_at.max(it.rests_until) })
        };
        while self.asked.len() < self.at_once
            && let Some(next) =
                self.waiting.iter().position(|it| due_at(it).is_some_and(|at| at <= now))
            && let Some(candidate) = self.waiting.remove(next)
        {
            let may_be_large = candidate.is_ahead
                && self.asked.iter().all(|(_, ask, _)| ask.indices <= RACING_INDICES);
            let most = if may_be_large { MAX_REQUEST_INDICES } else { RACING_INDICES };
            let ask = Ask { peer: candidate.peer, root, indices: candidate.indices.min(most) };
            out.push(ask);
            self.asked.push((candidate, ask, now));
        }
        let next = self.waiting.iter().filter_map(due_at).filter(|&at| at > now).min();
        let has_hope = next.is_some() || !self.asked.is_empty();
        (has_hope && now < self.deadline)
            .then(|| next.map_or(self.deadline, |at| at.min(self.deadline)))
    }

    /// The peers whose last call got no answer. They are what makes a fetch slow to fail.
    pub fn stalled_peers(&self) -> Vec<PublicKey> {
        let all = self.waiting.iter().chain(self.asked.iter().map(|(candidate, ..)| candidate));
        all.filter(|it| it.is_stalled).map(|it| it.peer).collect()
    }

    /// Takes what came of the request to `peer`.
    pub fn on_outcome(&mut self, peer: PublicKey, outcome: Outcome, now: Duration) {
        let Some(at) = self.asked.iter().position(|(it, ..)| it.peer == peer) else { return };
        let (mut candidate, ask, asked_at) = self.asked.swap_remove(at);
        let (gain, lacks_root) = match outcome {
            Outcome::Gain(gain) => (gain, gain.proven == 0),
            // One that was giving may only be restarting.
            Outcome::Refused => (Gain::default(), !candidate.is_ahead),
            Outcome::Interrupted => (Gain::default(), false),
        };
        let is_good = gain.proven >= ask.indices && now < asked_at + QUICK;
        let indices = if is_good { ask.indices * 2 } else { ask.indices / 2 };
        candidate.indices = indices.clamp(LEAST_INDICES, MAX_REQUEST_INDICES);
        candidate.is_stalled = matches!(outcome, Outcome::Interrupted);
        candidate.lacks = lacks_root.then_some(ask.root);
        if std::mem::replace(&mut candidate.is_ahead, gain.added > 0) || candidate.is_ahead {
            self.race_at = if is_good && candidate.is_ahead { now + QUICK } else { now };
        }
        if candidate.is_ahead {
            return self.waiting.push_front(candidate);
        }
        self.at_once = (self.at_once + usize::from(gain.proven == 0)).min(MOST_PEERS_AT_ONCE);
        self.waiting.push_back(Candidate { rests_until: now + QUICK, ..candidate });
    }
}
