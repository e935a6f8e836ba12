//! Decides which peer is asked for the next sets of one block.
//!
//! A block is fetched backwards, so every peer is asked for the same thing: the sets up to the root
//! that is wanted next. Several peers race for them. The winner is asked again at once, and the
//! others wait for as long as it answers quickly and in full. So a slow or lying peer costs little,
//! and the block is sent about once.

use std::collections::VecDeque;
use std::time::Duration;

use keelway_fragment::Root;
use keelway_signature::PublicKey;
use parking_lot::Mutex;

use super::limit::Progress;
use super::shared::{FIRST_PATIENCE, QUICK, Shared};
use super::{Ask, Gain, Limit, Outcome, Plan, Report, Scope};

const PEERS_AT_ONCE: usize = 8;
/// Each peer that lacks the next set makes room for two, up to this. So 2,500 distant ones take 16 s.
const MOST_PEERS_AT_ONCE: usize = 64;
/// How long the first of a block's holders is asked alone.
const HEAD_START: Duration = Duration::from_millis(250);
/// How often a transfer without a deadline looks whether it must make way.
const RECHECK: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct Candidate {
    peer: PublicKey,
    /// It is asked again only once another root than this is wanted.
    lacks: Option<Root>,
    rests_until: Duration,
    /// Its last answer added sets, or it has a head start.
    is_ahead: bool,
    /// A request got no answer, and it has given no set since.
    is_stalled: bool,
}

/// The transfer of one block.
pub(super) struct Race<'a> {
    shared: &'a Mutex<Shared>,
    number: u64,
    limit: Limit,
    /// In the order in which they are asked.
    waiting: VecDeque<Candidate>,
    asked: Vec<(Candidate, Ask, Duration)>,
    at_once: usize,
    /// Until then, only a peer that is ahead is asked.
    race_at: Duration,
    progress: Progress,
    stepped_at: Duration,
    report: Report,
}

impl<'a> Race<'a> {
    pub fn new(
        shared: &'a Mutex<Shared>,
        Plan { scope, limit }: Plan,
        everyone: impl FnOnce() -> Vec<PublicKey>,
        now: Duration,
    ) -> Self {
        let number = shared.lock().begin(now);
        let (peers, are_holders) = match scope {
            Scope::Everyone => (everyone(), false),
            Scope::Holders(mut holders) => {
                shared.lock().rank(&mut holders);
                (holders, true)
            }
        };
        let candidate = |(place, peer)| Candidate {
            peer,
            lacks: None,
            rests_until: now,
            is_ahead: are_holders && place == 0,
            is_stalled: false,
        };
        Self {
            shared,
            number,
            limit,
            waiting: peers.into_iter().enumerate().map(candidate).collect(),
            asked: Vec::new(),
            at_once: PEERS_AT_ONCE,
            race_at: if are_holders { now + HEAD_START } else { now },
            progress: Progress { began: now, renewed_at: now, bytes: 0 },
            stepped_at: now,
            report: Report::default(),
        }
    }

    /// Makes the requests that are due. Returns when to step again if no outcome comes sooner, or
    /// `None` if the transfer is over.
    pub fn step(
        &mut self,
        wanted: Option<Root>,
        now: Duration,
        out: &mut Vec<Ask>,
    ) -> Option<Duration> {
        self.stepped_at = now;
        let (root, deadline) = (wanted?, self.progress.deadline(self.limit));
        let mut shared = self.shared.lock();
        self.report.is_out_of_time = match deadline {
            Some(deadline) => now >= deadline,
            None => shared.is_crowded_out(self.number, self.progress, now),
        };
        if self.report.is_out_of_time {
            return None;
        }
        let (race_at, may_ask) = (self.race_at, now < self.progress.asks_until());
        let due_at = |it: &Candidate| {
            (may_ask && it.lacks != wanted)
                .then(|| if it.is_ahead { now } else { race_at.max(it.rests_until) })
        };
        while self.asked.len() < self.at_once
            && let Some(next) =
                self.waiting.iter().position(|it| due_at(it).is_some_and(|at| at <= now))
            && let Some(candidate) = self.waiting.remove(next)
        {
            let ask = shared.open(candidate.peer, root, candidate.is_ahead, now);
            out.push(ask);
            self.asked.push((candidate, ask, now));
        }
        let next = self.waiting.iter().filter_map(due_at).filter(|&at| at > now).min();
        let latest = deadline.unwrap_or(now + RECHECK);
        (next.is_some() || !self.asked.is_empty()).then(|| next.map_or(latest, |at| at.min(latest)))
    }

    /// Takes what came of the request to `peer`.
    pub fn on_outcome(&mut self, peer: PublicKey, outcome: Outcome, now: Duration) {
        let Some(at) = self.asked.iter().position(|(it, ..)| it.peer == peer) else { return };
        let (mut candidate, ask, asked_at) = self.asked.swap_remove(at);
        let has_more_patience = self.shared.lock().close(ask, outcome, now - asked_at, now);
        let (gain, lacks_root) = match outcome {
            Outcome::Gain(gain) => (gain, gain.proven == 0),
            // A refused connection counts as lacking the block, unless the peer was giving sets. That one
            // may only be restarting.
            Outcome::Refused => {
                (Gain::default(), !self.report.givers.contains(&peer) || !candidate.is_ahead)
            }
            Outcome::Interrupted | Outcome::Stalled => (Gain::default(), false),
        };
        self.report.givers.extend((gain.proven > 0).then_some(peer));
        self.progress.bytes += gain.added_bytes;
        if gain.added > 0 || (has_more_patience && self.limit == Limit::Background) {
            (self.progress.renewed_at, self.at_once) = (now, PEERS_AT_ONCE);
        }
        let had_stalled = candidate.is_stalled && gain.proven == 0;
        candidate.is_stalled =
            had_stalled || matches!(outcome, Outcome::Interrupted | Outcome::Stalled);
        candidate.lacks = lacks_root.then_some(ask.root);
        let is_good = gain.proven >= ask.indices && now < asked_at + QUICK;
        if std::mem::replace(&mut candidate.is_ahead, gain.added > 0) || candidate.is_ahead {
            self.race_at = if is_good && candidate.is_ahead { now + QUICK } else { now };
        }
        if candidate.is_ahead {
            return self.waiting.push_front(candidate);
        }
        self.at_once = (self.at_once + usize::from(gain.proven == 0)).min(MOST_PEERS_AT_ONCE);
        self.waiting.push_back(Candidate { rests_until: now + QUICK, ..candidate });
    }

    pub fn finish(mut self) -> Report {
        // The transfer may end before an open request times out, so a peer that has given nothing for
        // long is reported here.
        for (candidate, _, asked_at) in &mut self.asked {
            candidate.is_stalled |= self.stepped_at >= *asked_at + FIRST_PATIENCE
                && !self.report.givers.contains(&candidate.peer);
        }
        let all = self.waiting.iter().chain(self.asked.iter().map(|(candidate, ..)| candidate));
        let stalled = all.filter(|it| it.is_stalled).map(|it| it.peer).collect();
        Report { stalled, ..std::mem::take(&mut self.report) }
    }
}

/// A caller may drop a transfer at any time.
impl Drop for Race<'_> {
    fn drop(&mut self) {
        let mut shared = self.shared.lock();
        for &(_, ask, asked_at) in &self.asked {
            shared.abandon(ask, self.stepped_at >= asked_at + HEAD_START);
        }
        shared.end(self.number);
    }
}
