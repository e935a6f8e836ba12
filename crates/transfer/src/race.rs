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

use super::breadth::{Breadth, MOST_AT_ONCE, OVERLOAD_PATIENCE};
use super::limit::Progress;
use super::shared::{FIRST_PATIENCE, QUICK, Shared};
use super::{Ask, Gain, Limit, Outcome, Plan, Report, Scope};

/// How long the first of a block's holders is asked alone.
const HEAD_START: Duration = Duration::from_millis(250);
/// How often a transfer looks at the time, and at what its peers have given to others.
const RECHECK: Duration = Duration::from_secs(1);
/// While a peer gives sets at this rate, a search of more than [`FEW_PEERS`] leaves alone those that have
/// said that they lack one. Or each set of a busy holder would have the whole cluster called again.
const GIVING_BYTES_PER_S: f64 = 2000.0;
const MOST_LEFT_ALONE: Duration = Duration::from_secs(15);
const FEW_PEERS: usize = 32;
/// One that lacked a set is asked again after this in any case, since it may have got the block.
const LACK_LASTS: Duration = Duration::from_secs(60);
/// A busy peer that lists the block, or has given some of it, gets so many times as long.
const HOLDER_PATIENCE: u32 = 4;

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
    /// A request has gone out to it.
    was_asked: bool,
    /// Its last request failed on this node.
    is_unsent: bool,
    /// It is up, but its last request got no answer.
    is_busy: bool,
    /// The time of its requests that got no answer, and of the rests after them.
    waited: Duration,
    /// What counts of that since its last answer.
    silent_for: Duration,
}

/// A request that has no outcome yet.
struct Open {
    candidate: Candidate,
    ask: Ask,
    asked_at: Duration,
    /// What its peer had given to all transfers, and when that last grew.
    given: (u64, Duration),
}

/// The transfer of one block.
pub(super) struct Race<'a> {
    shared: &'a Mutex<Shared>,
    number: u64,
    limit: Limit,
    /// In the order in which they are asked.
    waiting: VecDeque<Candidate>,
    asked: Vec<Open>,
    breadth: Breadth,
    /// Until then, only a peer that is ahead is asked.
    race_at: Duration,
    /// Until then, a peer that lacked an earlier set is asked only if no giver is left.
    lackers_at: Duration,
    /// The same for peers that were never asked. Only the first sets move it, so a liar gains little.
    unasked_at: Duration,
    progress: Progress,
    stepped_at: Duration,
    /// When the next step was to come at the latest.
    due_at: Duration,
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
            was_asked: false,
            is_unsent: false,
            is_busy: false,
            waited: Duration::ZERO,
            silent_for: Duration::ZERO,
        };
        Self {
            shared,
            number,
            limit,
            waiting: peers.into_iter().enumerate().map(candidate).collect(),
            asked: Vec::new(),
            breadth: Breadth::default(),
            race_at: if are_holders { now + HEAD_START } else { now },
            lackers_at: now,
            unasked_at: now,
            progress: Progress::new(now),
            due_at: now,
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
        let elapsed = now - std::mem::replace(&mut self.stepped_at, now);
        let (root, mut shared) = (wanted?, self.shared.lock());
        self.excuse_waits(&shared, elapsed, now);
        let deadline = self.progress.deadline(self.limit);
        self.report.is_out_of_time = match deadline {
            Some(deadline) => now >= deadline,
            None => shared.is_crowded_out(self.number, self.progress, now),
        };
        if self.report.is_out_of_time {
            return None;
        }
        let (race_at, may_ask) = (self.race_at, now < self.progress.asks_until());
        let may_give = |it: &Candidate| it.lacks.is_none() && self.report.givers.contains(&it.peer);
        let (lackers_at, unasked_at) = match self.candidates().any(may_give) {
            true => (self.lackers_at, self.unasked_at),
            false => (now, now),
        };
        let due_at = |it: &Candidate| {
            let left_alone_until = match it.lacks {
                Some(_) => lackers_at.min(it.rests_until + LACK_LASTS),
                None if it.was_asked => now,
                None => unasked_at,
            };
            let rests_until = it.rests_until.max(race_at).max(left_alone_until);
            (may_ask && it.lacks != wanted).then_some(if it.is_ahead { now } else { rests_until })
        };
        while let Some(next) =
            self.waiting.iter().position(|it| due_at(it).is_some_and(|at| at <= now))
            && (self.waiting[next].is_ahead || self.has_room(root, now))
            && let Some(mut candidate) = self.waiting.remove(next)
        {
            // Each peer gets its full time, however many were asked before it or between its tries.
            let is_first =
                !std::mem::replace(&mut candidate.was_asked, true) || candidate.lacks.is_some();
            if (is_first || candidate.is_busy) && self.is_awaited() {
                let first_asked_at = now.saturating_sub(candidate.silent_for);
                self.progress.renewed_at = self.progress.renewed_at.max(first_asked_at);
            }
            let ask = shared.open(candidate.peer, root, candidate.is_ahead, now);
            out.push(ask);
            let given = (shared.given_by(&ask.peer), now);
            self.asked.push(Open { candidate, ask, asked_at: now, given });
        }
        let next = self.waiting.iter().filter_map(due_at).filter(|&at| at > now).min();
        self.due_at = [next, deadline].into_iter().flatten().fold(now + RECHECK, Duration::min);
        (next.is_some() || !self.asked.is_empty()).then_some(self.due_at)
    }

    /// Stops the clock while the node was paused, and while a peer served its other transfers first.
    /// Slows it for a peer that is worth waiting for.
    fn excuse_waits(&mut self, shared: &Shared, elapsed: Duration, now: Duration) {
        if now > self.due_at + QUICK {
            self.progress.excuse(now - self.due_at, now);
            self.report.paused += now - self.due_at;
        } else if self.is_awaited() {
            let is_overloaded = shared.load.is_over(now);
            let slowdown = self.candidates().map(|it| self.slowdown(it, is_overloaded)).max();
            self.progress.excuse(elapsed - elapsed / slowdown.unwrap_or(1), now);
        }
        let mut most = (0, Duration::ZERO);
        for Open { ask, given: (bytes, since), .. } in &mut self.asked {
            let given = shared.given_by(&ask.peer);
            if given > *bytes {
                most = most.max((given - *bytes, now - *since));
                (*bytes, *since) = (given, now);
            }
        }
        if self.is_awaited() {
            self.progress.excuse_queueing(most.0, most.1, now);
        }
    }

    /// How many times as long this peer is waited for. The holder of a rare block may have every member's
    /// request in its queue, while all other peers answer at once.
    fn slowdown(&self, candidate: &Candidate, is_overloaded: bool) -> u32 {
        let is_holder = || match self.limit {
            Limit::Listed => self.progress.bytes == 0,
            Limit::Doubted => false,
            _ => self.report.givers.contains(&candidate.peer),
        };
        match is_overloaded {
            true => OVERLOAD_PATIENCE,
            false if candidate.is_busy && is_holder() => HOLDER_PATIENCE,
            false => 1,
        }
    }

    fn is_overloaded(&self, now: Duration) -> bool {
        self.shared.lock().load.is_over(now)
    }

    fn candidates(&self) -> impl Iterator<Item = &Candidate> {
        self.waiting.iter().chain(self.asked.iter().map(|it| &it.candidate))
    }

    /// Whether a caller will take its failure to mean that the peers lack the block.
    fn is_awaited(&self) -> bool {
        matches!(self.limit, Limit::Needed | Limit::Listed | Limit::Doubted)
    }

    /// Whether one more request may go out. Those that are slow, or that are for sets which have come
    /// since, make room. Otherwise a few liars could keep every other peer from being asked.
    fn has_room(&self, root: Root, now: Duration) -> bool {
        let counts = |it: &&Open| it.ask.root == root && now < it.asked_at + FIRST_PATIENCE;
        self.asked.len() < MOST_AT_ONCE
            && self.asked.iter().filter(counts).count() < self.breadth.at_once()
    }

    /// Takes what came of the request to `peer`.
    pub fn on_outcome(&mut self, peer: PublicKey, outcome: Outcome, now: Duration) {
        let Some(at) = self.asked.iter().position(|it| it.ask.peer == peer) else { return };
        let Open { mut candidate, ask, asked_at, .. } = self.asked.swap_remove(at);
        let has_more_patience = self.shared.lock().close(ask, outcome, now - asked_at, now);
        let (gain, lacks_root) = match outcome {
            Outcome::Gain(gain) => (gain, gain.proven == 0),
            // A refused connection counts as lacking the block, unless the peer was giving sets. That one
            // may only be restarting.
            Outcome::Refused => {
                (Gain::default(), !self.report.givers.contains(&peer) || !candidate.is_ahead)
            }
            Outcome::Interrupted | Outcome::Busy | Outcome::Stalled | Outcome::Unsent => {
                (Gain::default(), false)
            }
        };
        let is_answer = matches!(outcome, Outcome::Gain(_));
        candidate.is_busy = matches!(outcome, Outcome::Busy | Outcome::Stalled)
            || (candidate.is_busy && matches!(outcome, Outcome::Interrupted));
        let is_miss = candidate.is_busy || matches!(outcome, Outcome::Interrupted);
        if is_miss {
            let is_overloaded = self.is_overloaded(now);
            candidate.waited += now - asked_at + QUICK;
            candidate.silent_for +=
                (now - asked_at + QUICK) / self.slowdown(&candidate, is_overloaded);
        } else if gain.added > 0 || lacks_root {
            candidate.silent_for = Duration::ZERO;
        }
        candidate.is_unsent = matches!(outcome, Outcome::Unsent);
        self.report.is_answered |= is_answer;
        self.report.givers.extend((gain.proven > 0).then_some(peer));
        self.progress.add(gain.added_bytes, now);
        if gain.added > 0 || (has_more_patience && self.limit == Limit::Background) {
            (self.progress.renewed_at, self.breadth) = (now, Breadth::default());
        }
        if gain.added > 0 && self.limit == Limit::Needed && self.candidates().count() >= FEW_PEERS {
            let earned = Duration::from_secs_f64(gain.added_bytes as f64 / GIVING_BYTES_PER_S);
            self.lackers_at = now + earned.min(MOST_LEFT_ALONE);
            if self.progress.bytes == gain.added_bytes && self.is_overloaded(now) {
                self.unasked_at = self.lackers_at;
            }
        }
        let had_stalled = candidate.is_stalled && gain.proven == 0;
        candidate.is_stalled = had_stalled || is_miss;
        if had_stalled && is_answer {
            self.report.answered_after.insert(peer, candidate.waited);
        } else if is_miss {
            self.report.answered_after.remove(&peer);
        }
        candidate.lacks = lacks_root.then_some(ask.root);
        let is_good = gain.proven >= ask.indices && now < asked_at + QUICK;
        if std::mem::replace(&mut candidate.is_ahead, gain.added > 0) || candidate.is_ahead {
            self.race_at = if is_good && candidate.is_ahead { now + QUICK } else { now };
        }
        if candidate.is_ahead {
            return self.waiting.push_front(candidate);
        }
        if gain.proven == 0 {
            self.breadth.note(is_answer.then(|| now - asked_at));
            if is_answer {
                self.shared.lock().load.note(peer, now - asked_at, now);
            }
        }
        self.waiting.push_back(Candidate { rests_until: now + QUICK, ..candidate });
    }

    pub fn finish(mut self) -> Report {
        // The transfer may end before an open request times out, so a peer that has given nothing for
        // long is reported here.
        for Open { candidate, asked_at, .. } in &mut self.asked {
            candidate.is_stalled |= self.stepped_at >= *asked_at + FIRST_PATIENCE
                && !self.report.givers.contains(&candidate.peer);
        }
        let all = || self.candidates();
        let stalled = all().filter(|it| it.is_stalled).map(|it| it.peer).collect();
        // Other limits cut a transfer short on purpose, as does that on a holder who trickles.
        let is_owed =
            self.limit == Limit::Needed || (self.is_awaited() && self.progress.bytes == 0);
        let is_unfinished = all().any(|it| it.is_unsent || (is_owed && !it.was_asked));
        let has_asked = all().any(|it| it.was_asked);
        Report { stalled, has_asked, is_unfinished, ..std::mem::take(&mut self.report) }
    }
}

/// A caller may drop a transfer at any time.
impl Drop for Race<'_> {
    fn drop(&mut self) {
        let mut shared = self.shared.lock();
        for &Open { ask, asked_at, .. } in &self.asked {
            shared.abandon(ask, self.stepped_at >= asked_at + HEAD_START);
        }
        shared.end(self.number);
    }
}
