//! Repair and catching up, without I/O: time and replies go in, [`Action`]s come out.
//!
//! A node keeps a few changing partners and polls one of them at a time: "where does your window
//! differ from mine?" It asks only for what a partner has offered and its own log lacks. Missing
//! positions, sets, tails, slots never seen, rival versions and proofs are all found that way, so
//! a block that nobody has costs no request, and a block that turns up late is still fetched.
//! Slots outside the window are found by a survey, and given up on only after a search of peers.
//!
//! A partner is judged by the node's own log, never by its word: if what it was asked for is not
//! durable soon after its answer, it is replaced. Each partner has its own allowance of bytes
//! that are asked for and not yet durable, which is all the flow control there is.
//!
//! The driver calls [`Repairer::step`] after each reply or failure, when the view has changed, and
//! at the time that `step` returns. Calls to one peer must arrive in order or not at all.

mod ask;
mod catch_up;
mod leader_calls;
mod partner;
mod poll;
mod roster;
mod search;
mod slot_plan;
mod survey;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelway_signature::PublicKey;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::catch_up::CatchUp;
pub use self::catch_up::{Lag, Readiness};
use self::leader_calls::LeaderCalls;
pub use self::partner::{MAX_OPEN_REQUESTS, PATIENCE};
use self::partner::{OpenRequest, Partner, Want};
pub use self::roster::Fault;
use self::roster::Roster;
use self::search::Search;
use self::slot_plan::SlotPlan;
pub use self::slot_plan::{POLLS_PER_SLOT, TRIES_PER_PEER};
use self::survey::Fill;
pub use self::view::{Past, SlotView, View};
use crate::list::PeerList;
use crate::message::{Answer, Call, Proof, Reply};

const PARTNERS: usize = 4;
/// A log is trimmed while it is read, so a partner may lack this many old slots that it offered.
const MOST_STALE_OFFERS: usize = 64;
/// Past this many plans, failures in slots that nobody offers any more are forgotten.
const MOST_PLANS: usize = 4096;
/// The pause in picking partners after a failure, so that refusals can't cause a busy loop.
const PICK_PAUSE: Duration = Duration::from_millis(50);

/// How often a node polls, and how often it swaps a partner for a new one.
struct Pace {
    poll: Duration,
    rotation: Duration,
}

/// While every past slot of the window has ended.
const CALM: Pace = Pace { poll: Duration::from_secs(1), rotation: Duration::from_secs(15) };
/// While one has not, be it skipped, unfinished or missed.
const SEARCHING: Pace = Pace { poll: Duration::from_millis(500), rotation: Duration::from_secs(3) };

/// What the driver must do.
#[derive(Clone, Debug)]
pub enum Action {
    /// Send a call, on a new connection if there is none.
    Call {
        /// To whom.
        peer: PublicKey,
        /// What.
        call: Call,
    },
    /// Close the connection to a peer. Its later replies are ignored.
    HangUp(PublicKey),
    /// Feed these to the owners, as repaired packets.
    Ingest(Vec<Bytes>),
    /// Pass these to [`keelway_ledger::Ledger::give_up`].
    GiveUp(Vec<u64>),
    /// Send each of these proofs from the log to each peer, as a [`crate::Request::TakeProof`] with id 0.
    /// Whoever misses one finds it by polling.
    RelayProofs {
        /// The slot.
        slot: u64,
        /// The kinds, as in [`crate::Holding::proof_kinds`].
        kinds: u8,
        /// To whom.
        peers: Vec<PublicKey>,
    },
}

/// What repair asks about slots' leaders.
pub trait Leaders {
    /// The slot's scheduled leader.
    fn leader(&self, slot: u64) -> Option<PublicKey>;
    /// Whether `proof` shows its kind of conflict in `slot`.
    fn shows_conflict(&self, slot: u64, proof: &Proof) -> bool;
}

/// Counts since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RepairCounters {
    /// Polls sent, for whatever reason.
    pub polls: u64,
    /// The polls among them that a stalled slot caused.
    pub stall_polls: u64,
    /// Requests for sets or proofs.
    pub requests: u64,
    /// Fragments in their answers.
    pub fragments: u64,
    /// Partners replaced for silence.
    pub silent_partners: u64,
    /// Partners replaced for not giving what they offered.
    pub fruitless_partners: u64,
    /// Proofs passed on.
    pub proofs_relayed: u64,
}

/// One node's repair state.
#[derive(Debug)]
pub struct Repairer {
    roster: Roster,
    partners: Vec<Partner>,
    /// For the slots that are seen or offered.
    plans: BTreeMap<u64, SlotPlan>,
    /// `None` once the node is ready.
    catch_up: Option<CatchUp>,
    readiness: Readiness,
    lag: Option<Lag>,
    behind_since: Option<Duration>,
    /// When any peer last answered.
    answered_at: Duration,
    /// The latest failure, with the peer's address.
    last_error: Option<String>,
    fill: Fill,
    search: Option<Search>,
    leader_calls: LeaderCalls,
    /// Since when partners that deliver have had many slots left to give.
    backlog_since: Option<Duration>,
    /// Old slots that a peer held and did not give.
    known_held: BTreeSet<u64>,
    /// Slots that a peer was asked for and did not send in time, with when that last happened.
    timed_out: BTreeMap<u64, Duration>,
    /// The kinds of proof that each slot had at the last step. `None` before the first.
    known_proofs: Option<BTreeMap<u64, u8>>,
    rng: ChaCha8Rng,
    last_id: u64,
    polled_at: Duration,
    rotated_at: Duration,
    rotations: u32,
    next_pick: Duration,
    counters: RepairCounters,
}

impl Repairer {
    /// The state of a node that has just started. `now` is monotonic, from any origin.
    pub fn new(me: PublicKey, list: Arc<PeerList>, seed: u64, now: Duration) -> Self {
        Self {
            roster: Roster::new(me, list),
            partners: Vec::new(),
            plans: BTreeMap::new(),
            catch_up: Some(CatchUp::default()),
            readiness: Readiness::NoPeerReached { last_error: None },
            lag: None,
            behind_since: None,
            answered_at: now,
            last_error: None,
            fill: Fill::default(),
            search: None,
            leader_calls: LeaderCalls::default(),
            backlog_since: None,
            known_held: BTreeSet::new(),
            timed_out: BTreeMap::new(),
            known_proofs: None,
            rng: ChaCha8Rng::seed_from_u64(seed),
            last_id: 0,
            polled_at: now,
            rotated_at: now,
            rotations: 0,
            next_pick: now,
            counters: RepairCounters::default(),
        }
    }

    /// As of the last step.
    pub fn readiness(&self) -> &Readiness {
        &self.readiness
    }

    /// Why a node that is ready is not up to date, as of the last step.
    pub fn lag(&self) -> Option<&Lag> {
        self.lag.as_ref()
    }

    /// For [`WindowTracker::hold_for_repair`](keelway_reassembly::WindowTracker::hold_for_repair),
    /// after each step: answers must be admitted however old their slots are by then.
    pub fn fetching_from(&self) -> Option<u64> {
        let polls = self.partners.iter().filter_map(|partner| partner.open_poll.as_ref());
        let owed = polls.map(|poll| poll.slots.start).filter(|_| self.catch_up.is_some());
        self.partners.iter().filter_map(Partner::lowest_slot).chain(owed).min()
    }

    /// Counts since the start.
    pub fn counters(&self) -> RepairCounters {
        self.counters
    }

    /// The partners that have answered.
    pub fn partners(&self) -> impl Iterator<Item = PublicKey> {
        self.partners.iter().filter(|p| p.has_answered()).map(|partner| partner.identity)
    }

    /// Whether the next change of the view should be followed by a step at once.
    pub fn is_fetching(&self) -> bool {
        self.partners.iter().any(|partner| !partner.requests.is_empty())
    }

    /// Whether a reply or a failure has left anything for a step to do. Most polls find nothing.
    pub fn has_news(&self) -> bool {
        self.catch_up.is_some()
            || self.search.is_some()
            || self.lag.is_some()
            || self.partners.len() < PARTNERS.min(self.roster.others())
            || self
                .partners
                .iter()
                .any(|p| !p.offers.is_empty() || p.survey.listed_below < u64::MAX)
    }

    /// Takes the node's new key, and hangs up on all partners, who knew it by the old one.
    pub fn set_identity(&mut self, me: PublicKey, out: &mut Vec<Action>) {
        if std::mem::replace(&mut self.roster.me, me) != me {
            out.extend(self.partners.drain(..).map(|partner| Action::HangUp(partner.identity)));
        }
    }

    /// Takes a reloaded list, and hangs up on partners that left it or moved.
    pub fn set_list(&mut self, list: Arc<PeerList>, out: &mut Vec<Action>) {
        let address = |list: &PeerList, peer| list.find(&peer).map(|peer| peer.address);
        let moved =
            |p: &mut Partner| address(&list, p.identity) != address(&self.roster.list, p.identity);
        out.extend(self.partners.extract_if(.., moved).map(|p| Action::HangUp(p.identity)));
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.given_up.clear();
            catch_up.matched.retain(|peer| list.index_of(peer).is_some());
        }
        self.roster.set_list(list);
    }

    /// The connection to `peer` could not be made, or broke.
    pub fn on_failure(
        &mut self,
        peer: PublicKey,
        error: &str,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        if let Some(at) = self.position(&peer) {
            self.replace(at, Fault::Silent, error, now, out);
        }
    }

    /// Takes a reply, which must have passed [`crate::Message::is_valid`].
    pub fn on_reply(
        &mut self,
        peer: PublicKey,
        reply: Reply,
        leaders: &impl Leaders,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        let Some(at) = self.position(&peer) else { return };
        let partner = &mut self.partners[at];
        self.answered_at = now;
        if let Some(poll) = partner.open_poll.take_if(|poll| poll.id == reply.id) {
            partner.is_serving = reply.answer != Answer::CatchingUp;
            let offers = match reply.answer {
                Answer::Holdings(offers) => offers,
                Answer::CatchingUp => Vec::new(),
                _ => return self.replace(at, Fault::Fruitless, "it sent a wrong answer", now, out),
            };
            partner.note_answer(reply.id, now);
            partner.note_round_trip(now - poll.sent_at);
            partner.set_offers(&poll, offers);
            self.catch_up.iter_mut().for_each(|catch_up| catch_up.note_answer(poll.slots.start));
            return;
        }
        if partner.survey.open_id.take_if(|id| *id == reply.id).is_some() {
            partner.note_answer(reply.id, now);
            if let Answer::Blocks { held, listed_below, reaches_from } = reply.answer {
                partner.survey.reaches_from = reaches_from;
                if self.take_page(at, held, listed_below, leaders) {
                    return;
                }
            }
            return self.replace(at, Fault::Fruitless, "it did not list its blocks", now, out);
        }
        let Some(open) = partner.requests.iter_mut().find(|open| open.answered_at.is_none()) else {
            return;
        };
        if open.id != reply.id {
            return;
        }
        let fragments = match (&open.want, reply.answer) {
            (Want::Sets(_) | Want::Rival, Answer::Fragments(fragments)) => fragments,
            (&Want::Proofs(kinds), Answer::Proofs(proofs))
                if proofs.iter().fold(0, |all, proof| all | 1 << proof.kind) == kinds
                    && proofs.iter().all(|proof| leaders.shows_conflict(open.slot, proof)) =>
            {
                self.plans.entry(open.slot).and_modify(|plan| plan.note_proofs_fed(kinds));
                proofs.into_iter().flat_map(|proof| proof.fragments).collect()
            }
            _ => Vec::new(),
        };
        if fragments.is_empty() {
            return self.take_empty_answer(at, reply.id, now, out);
        }
        open.answered_at = Some(now);
        partner.waiting_since = now;
        self.counters.fragments += fragments.len() as u64;
        out.push(Action::Ingest(fragments));
    }

    /// An old slot may have been trimmed since it was offered. Anything else is withheld.
    fn take_empty_answer(&mut self, at: usize, id: u64, now: Duration, out: &mut Vec<Action>) {
        let partner = &mut self.partners[at];
        let Some(open) = partner.requests.iter().position(|open| open.id == id) else { return };
        let slot = partner.requests[open].slot;
        partner.stale_offers += 1;
        // Or it would count among the peers whose holdings the node has.
        let is_owed =
            self.catch_up.is_some() && partner.debt.iter().any(|it| it.contains_key(&slot));
        if is_owed || slot >= partner.survey.tail() || partner.stale_offers > MOST_STALE_OFFERS {
            return self.replace(at, Fault::Fruitless, "it withheld what it offered", now, out);
        }
        partner.requests.remove(open);
        partner.waiting_since = now;
        partner.forget(slot, None);
        self.plans.entry(slot).and_modify(|plan| plan.note_failure(partner.identity));
        self.note_lost_offers(at, [slot]);
    }

    /// Does all that is due, and returns when to step again at the latest.
    pub fn step(
        &mut self,
        view: &View,
        leaders: &impl Leaders,
        now: Duration,
        out: &mut Vec<Action>,
    ) -> Duration {
        self.settle_requests(view, now);
        self.judge_partners(view, now, out);
        self.update_plans(view, now);
        self.relay_new_proofs(view, out);
        self.renew_stale_debts(view, now, out);
        self.judge_readiness(view);
        self.judge_lag(view, now);
        self.keep_to_fill_limit(view, now);
        self.search(view, leaders, now, out);
        self.survey(view, now, out);

        let past = view
            .slots
            .range(..view.tip.saturating_sub(2))
            .filter(|(slot, _)| view.polled.contains(slot));
        let is_calm = self.catch_up.is_none() && past.into_iter().all(|(_, slot)| slot.ended);
        let pace = if is_calm { CALM } else { SEARCHING };
        self.note_backlog(now);
        self.rotate(pace.rotation, now, out);
        self.pick_partners(view, now, out);
        if now >= self.polled_at + pace.poll {
            self.polled_at = now;
            self.poll_next(view, now, out);
        }
        if !view.congested {
            self.ask(view, now, out);
            self.nudge(view, leaders, now, out);
        }

        let polled = self.plans.range(view.polled.clone());
        let open_slots = polled.filter(|(slot, _)| view.slot(**slot).is_some_and(|it| !it.ended));
        let nudges = open_slots.filter_map(|(_, plan)| plan.next_nudge());
        let stalls = self.plans.values().filter_map(SlotPlan::stalls_at);
        let answers = self.partners.iter().filter_map(Partner::answer_deadline);
        let reservations = self.open_requests().map(|open| open.reserved_until());
        let is_busy = self.is_fetching()
            || view.congested
            || !view.full_slots.is_empty()
            || self.search.is_some();
        let recheck = is_busy.then_some(now + PICK_PAUSE).into_iter().chain([self.next_pick]);
        let recheck = recheck.chain(self.leader_calls.next_call());
        let deadlines = nudges.chain(stalls).chain(answers).chain(reservations).chain(recheck);
        deadlines.filter(|&at| at > now).fold(self.polled_at + pace.poll, Duration::min)
    }

    fn position(&self, peer: &PublicKey) -> Option<usize> {
        self.partners.iter().position(|partner| partner.identity == *peer)
    }

    fn settle_requests(&mut self, view: &View, now: Duration) {
        for partner in &mut self.partners {
            let Some(slot) = partner.settle(view, now) else { continue };
            self.roster.forgive(&partner.identity);
            self.search.iter_mut().for_each(|search| search.note_progress(slot, now));
            if slot < partner.survey.tail() {
                self.fill.progress_at = now;
            }
        }
    }

    fn judge_partners(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        for at in (0..self.partners.len()).rev() {
            let partner = &mut self.partners[at];
            // An answer that waits for room keeps the partner's later ones from being read.
            let waits = |open: &OpenRequest| {
                open.answered_at.is_some() && view.full_slots.contains(&open.slot)
            };
            if view.congested || partner.requests.iter().any(waits) {
                let answered = partner.requests.iter_mut().filter_map(|r| r.answered_at.as_mut());
                answered.for_each(|answered_at| *answered_at = now);
                // Its next answers are not read until the owners have had those.
                if partner.requests.iter().any(|open| open.answered_at.is_some()) {
                    partner.waiting_since = now;
                }
            }
            let is_overdue =
                |answered_at: Option<_>| answered_at.is_some_and(|at| now >= at + PATIENCE);
            // A good proof that changes nothing here is nobody's fault.
            partner
                .requests
                .retain(|r| !(matches!(r.want, Want::Proofs(_)) && is_overdue(r.answered_at)));
            if partner.requests.iter().any(|open| is_overdue(open.answered_at)) {
                self.replace(at, Fault::Fruitless, "its answer came to nothing", now, out);
            } else if partner.answer_deadline().is_some_and(|deadline| now >= deadline) {
                self.replace(at, Fault::Silent, "no answer within 2 s", now, out);
            }
        }
    }

    fn replace(
        &mut self,
        at: usize,
        fault: Fault,
        why: &str,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        if fault == Fault::Silent {
            let past = self.partners[at].offers.range(..self.partners[at].survey.tail());
            self.note_lost_offers(at, past.map(|(&slot, _)| slot).collect::<Vec<_>>());
        }
        let Partner { identity, requests, .. } = self.partners.remove(at);
        let mut slots: Vec<u64> = requests.iter().map(|open| open.slot).collect();
        slots.sort_unstable();
        slots.dedup();
        for slot in slots {
            if fault == Fault::Silent {
                self.timed_out.insert(slot, now);
            }
            self.plans.entry(slot).and_modify(|plan| plan.note_failure(identity));
        }
        match fault {
            Fault::Silent => self.counters.silent_partners += 1,
            Fault::Fruitless => self.counters.fruitless_partners += 1,
        }
        self.catch_up.iter_mut().for_each(|catch_up| catch_up.give_up_on(identity));
        self.search.iter_mut().for_each(|search| search.note_failure(identity, false));
        let peer = self.roster.list.find(&identity);
        self.last_error = peer.map(|peer| format!("{}: {why}", peer.address));
        self.roster.bench(identity, fault, now);
        if self.next_pick <= now {
            self.next_pick = now + PICK_PAUSE;
        }
        out.push(Action::HangUp(identity));
    }

    fn update_plans(&mut self, view: &View, now: Duration) {
        let has_room = self.plans.len() <= MOST_PLANS;
        self.plans.retain(|&slot, plan| {
            let is_kept = view.slots.contains_key(&slot) || (plan.has_failures() && has_room);
            let is_offered = || self.partners.iter().any(|p| p.offers.contains_key(&slot));
            view.slot(slot).is_some() && (is_kept || is_offered())
        });
        let seen = view.slots.iter().filter(|(_, slot)| !slot.ended && slot.is_seen());
        let offered = self.partners.iter().flat_map(|partner| partner.offers.keys());
        for &slot in seen.map(|(slot, _)| slot).chain(offered) {
            self.plans.entry(slot).or_insert_with(|| SlotPlan::new(now));
        }
        for (&slot, plan) in &mut self.plans {
            view.slot(slot).inspect(|mine| plan.observe(mine, now));
            for partner in &mut self.partners {
                if !plan.may_ask(&partner.identity) {
                    partner.forget(slot, None);
                } else if plan.spent_proofs() != 0 {
                    partner.forget(slot, Some(plan.spent_proofs()));
                }
            }
        }
    }

    fn relay_new_proofs(&mut self, view: &View, out: &mut Vec<Action>) {
        let held = view
            .slots
            .range(view.polled.clone())
            .map(|(&slot, mine)| (slot, mine.holding.proof_kinds));
        let held: BTreeMap<_, _> = held.filter(|&(_, kinds)| kinds != 0).collect();
        // What the log had at the start was passed on by an earlier run.
        let mut known = self.known_proofs.take().unwrap_or_else(|| held.clone());
        for (slot, kinds) in held {
            let known = known.entry(slot).or_default();
            let new = kinds & !std::mem::replace(known, *known | kinds);
            let is_old_news = self.catch_up.is_some()
                && self.plans.get(&slot).is_some_and(SlotPlan::has_fetched_proofs);
            if new != 0 && !is_old_news {
                self.counters.proofs_relayed += u64::from(new.count_ones());
                out.push(Action::RelayProofs {
                    slot,
                    kinds: new,
                    peers: self.partners().collect(),
                });
            }
        }
        known.retain(|slot, _| view.slots.contains_key(slot));
        self.known_proofs = Some(known);
    }
}
