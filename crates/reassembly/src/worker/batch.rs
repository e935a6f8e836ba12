//! Hashing no more of a batch than it takes to settle its packets.
//!
//! A [bundle](super::bundle) is usually part of a new honest set, and takes three rounds:
//!
//! 1. Its first packet is checked, unless [the rule](super::unverified) has the whole bundle wait.
//! 2. The set is now open, so proofs alone decide. Only as many are hashed as recovery needs.
//! 3. The rest are duplicates. If forgeries have left the set short, all are hashed, so none is starved.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use keelway_fragment::{
    Fragment, Hashed, PartialSet, Positions, Root, Rooted, Shape, authenticate, climb, hash_leaves,
    prefetch_header,
};

use super::bundle::{Arrival, Batch, Bundle};
use super::unverified::{Decision, Shown, Waiting};
use super::{Load, Origin, Packet, Worker};
use crate::owner::Standing;
use crate::{Outcome, Owner};

const ROUNDS: usize = 3;
/// A batch's checks for fragments that this node must pass on, beside those that are earned.
const DUTY_CHECKS: usize = 4;

/// What follows once a packet's leaf is hashed.
#[derive(Clone, Copy, PartialEq)]
enum Next {
    /// Its set checks its proof.
    Offer,
    /// The same if it leads to this root. Forgeries of a set are then hashed without the lock.
    Compare(Root),
    /// Its signature is checked.
    Check,
    /// The rule is asked about its root.
    Ask,
}

/// What one round does with a bundle.
enum Plan<'a> {
    Count(Outcome),
    Offer(Needs<'a>),
    Unverified,
}

/// What one round does with an unverified bundle.
#[derive(Clone, Copy)]
enum Course {
    CheckFirst,
    Hash(Next),
    Queue,
    NextRound,
}

/// What an incomplete set lacks.
struct Needs<'a> {
    set: &'a PartialSet,
    /// The positions held, and those picked in this round.
    expected: Positions,
    /// From a held or a picked parity fragment. A forged one only makes others wait a round.
    shape: Option<Shape>,
    next: Next,
}

impl Needs<'_> {
    /// The shape, if the set will have k positions.
    fn complete_shape(&self) -> Option<Shape> {
        self.shape.filter(|shape| self.expected.len() >= shape.k.into())
    }

    /// Says whether the fragment is probably needed, and if so counts on it.
    fn include(&mut self, fragment: Fragment<'_>) -> bool {
        if self.complete_shape().is_some() || !self.expected.insert(fragment.position()) {
            return false;
        }
        self.shape = self.shape.or(fragment.coding().map(|coding| coding.shape));
        true
    }
}

/// What one round works on.
#[derive(Default)]
struct Round<'a> {
    work: Vec<(Arrival<'a>, Next)>,
    /// The bundles that seem to complete their sets, which the owner has lent for that.
    shortcuts: Vec<(usize, Arc<PartialSet>)>,
    to_queue: Vec<Arrival<'a>>,
}

impl Worker {
    /// Settles or queues each packet.
    pub(super) fn take_batch(&mut self, packets: &[Packet<'_>], now: Duration, load: Load) {
        packets.iter().for_each(|packet| prefetch_header(packet.bytes));
        let schedule = self.schedule.clone();
        let admitted = packets.iter().filter_map(|packet| match self.admit(packet.bytes) {
            Ok(fragment) => Some((fragment, packet)),
            Err(outcome) => {
                self.counters[outcome] += 1;
                None
            }
        });
        let batch = Batch::new(admitted, |_, slot| schedule.leader(slot).copied());
        self.run_rounds(batch, now, load);
    }

    /// Settles packets from the queue. They stay admitted, whatever this worker's window and schedule.
    pub(super) fn take_waiting(&mut self, waiting: &[Box<Waiting>], now: Duration) {
        let packets: Vec<_> = waiting.iter().map(|it| it.packet()).collect();
        packets.iter().for_each(|packet| prefetch_header(packet.bytes));
        let parse = |bytes| Fragment::parse(bytes, self.chain_version).expect("it was admitted");
        let admitted = packets.iter().map(|packet| (parse(packet.bytes), packet));
        let batch = Batch::new(admitted, |number, _| Some(waiting[number].leader));
        self.run_rounds(batch, now, Load::Normal);
    }

    fn run_rounds(&mut self, mut batch: Batch<'_>, now: Duration, load: Load) {
        for number in 1..=ROUNDS {
            if batch.arrivals.is_empty() {
                break;
            }
            let round = self.pick_round(&mut batch, number, load);
            self.run_round(round, &mut batch.bundles, now);
        }
    }

    /// Settles what needs no hashing, takes out this round's work, and leaves the rest in the batch.
    fn pick_round<'a>(&mut self, batch: &mut Batch<'a>, number: usize, load: Load) -> Round<'a> {
        let Batch { arrivals, bundles } = batch;
        let mut round = Round { work: Vec::with_capacity(arrivals.len()), ..Round::default() };
        let mut plans: Vec<_> = bundles.iter().map(|_| None).collect();
        let mut unverified = Vec::with_capacity(bundles.len());
        let mut owner = self.shared.owner();
        arrivals.retain(
            |arrival @ &Arrival { fragment, packet: &Packet { origin, .. }, bundle }| {
                let plan =
                    plans[bundle].get_or_insert_with(|| match owner.standing(fragment, origin) {
                        Standing::Settled(outcome) => Plan::Count(outcome),
                        Standing::Known(set) => {
                            let shape = set.coding().map(|coding| coding.shape);
                            let next = match owner.sets.is_forged(set.key()) {
                                true => Next::Compare(*set.root()),
                                false => Next::Offer,
                            };
                            Plan::Offer(Needs { set, expected: set.held(), shape, next })
                        }
                        Standing::Unverified if bundles[bundle].leader.is_none() => {
                            Plan::Count(Outcome::Unscheduled)
                        }
                        Standing::Unverified => {
                            unverified.push(*arrival);
                            Plan::Unverified
                        }
                    });
                match plan {
                    Plan::Count(Outcome::Duplicate) => {
                        self.counters[Outcome::Duplicate] += 1;
                        owner.note_duplicate(fragment.slot());
                    }
                    Plan::Count(outcome) => self.counters[*outcome] += 1,
                    // The host's copy must reach the set, which is then kept for it.
                    Plan::Offer(needs) if origin != Origin::Host && needs.set.holds(fragment) => {
                        self.counters[Outcome::Duplicate] += 1;
                    }
                    Plan::Offer(needs) => match number == ROUNDS || needs.include(fragment) {
                        true => round.work.push((*arrival, needs.next)),
                        false => return true,
                    },
                    Plan::Unverified => return true,
                }
                false
            },
        );
        let completed = plans.iter().enumerate().filter_map(|(bundle, plan)| {
            let Some(Plan::Offer(needs)) = plan else { return None };
            let new = needs.expected.len() - needs.set.held().len();
            Some((bundle, needs.set.key(), needs.complete_shape()?, new))
        });
        for (bundle, key, shape, new) in completed.collect::<Vec<_>>() {
            round.shortcuts.extend(owner.begin_shortcut(key, shape, new).map(|set| (bundle, set)));
        }
        let mut courses = choose_courses(&mut owner, &unverified, bundles, number, load);
        if load != Load::Normal && !unverified.is_empty() {
            owner.unverified.exchange_buffers(&mut self.buffers, arrivals.len());
        }
        drop(owner);

        arrivals.retain(|arrival| {
            match courses[arrival.bundle] {
                Course::CheckFirst => {
                    round.work.push((*arrival, Next::Check));
                    courses[arrival.bundle] = Course::NextRound;
                }
                Course::Hash(next) => round.work.push((*arrival, next)),
                Course::Queue => round.to_queue.push(*arrival),
                Course::NextRound => return true,
            }
            false
        });
        round
    }

    fn run_round(&mut self, round: Round<'_>, bundles: &mut [Bundle], now: Duration) {
        let Round { work, shortcuts, mut to_queue } = round;
        let fragments: Vec<_> = work.iter().map(|(arrival, _)| arrival.fragment).collect();
        let mut hashed = Vec::with_capacity(work.len());
        hash_leaves(&fragments, &mut hashed);
        let recovered: Vec<_> = (shortcuts.into_iter())
            .filter_map(|(bundle, set)| {
                self.take_shortcut(set, bundle, &work, &hashed).then_some(bundle)
            })
            .collect();

        let (mut owner, mut unverified, mut leaves) = (None, Vec::new(), Vec::new());
        for (&(arrival, next), hashed) in work.iter().zip(hashed) {
            if recovered.contains(&arrival.bundle) {
                continue;
            } else if next != Next::Offer {
                unverified.push((arrival, next));
                leaves.push(hashed);
            } else {
                let owner = owner.get_or_insert_with(|| self.shared.owner());
                self.counters[owner.take_hashed(hashed, arrival.receipt())] += 1;
            }
        }
        drop(owner);

        let mut rooted = Vec::with_capacity(leaves.len());
        climb(&leaves, &mut rooted);
        let (mut to_check, mut to_ask) = (Vec::with_capacity(rooted.len()), Vec::new());
        for (((arrival, next), rooted), leaf) in unverified.into_iter().zip(&rooted).zip(&leaves) {
            match next {
                Next::Compare(root) if root != *rooted.root() => {
                    self.counters[Outcome::BadProof] += 1
                }
                Next::Compare(_) => {
                    self.counters[self.shared.owner().take_hashed(*leaf, arrival.receipt())] += 1;
                }
                _ if bundles[arrival.bundle].refused == Some(*rooted.root()) => {
                    self.counters[Outcome::BadSignature] += 1;
                }
                Next::Ask => to_ask.push((arrival, rooted)),
                _ => to_check.push((arrival, rooted)),
            }
        }
        for (packet, checks) in to_ask.iter().zip(self.ask_by_root(&to_ask, bundles)) {
            if checks { to_check.push(*packet) } else { to_queue.push(packet.0) }
        }
        self.queue(&to_queue, bundles);
        self.check(&to_check, bundles, now);
    }

    /// Tries to recover `set` with this bundle's part of the work. Returns whether that has settled it.
    fn take_shortcut(
        &mut self,
        set: Arc<PartialSet>,
        bundle: usize,
        work: &[(Arrival<'_>, Next)],
        hashed: &[Hashed<'_>],
    ) -> bool {
        let arrivals = work.iter().map(|(arrival, _)| arrival).zip(hashed);
        let own = arrivals.filter(|(arrival, _)| arrival.bundle == bundle);
        let new: Vec<_> = own.clone().map(|(_, hashed)| *hashed).collect();
        let whole = set.recover_with(&new, &mut self.workspace);
        let new = own.map(|(arrival, _)| (arrival.fragment, arrival.receipt()));
        let count = |outcome| self.counters[outcome] += 1;
        self.shared.owner().finish_shortcut(set.key(), whole, new, &mut self.workspace, count)
    }

    /// Says for each packet whether the rule has its root checked now.
    fn ask_by_root(&self, packets: &[(Arrival<'_>, &Rooted<'_>)], bundles: &[Bundle]) -> Vec<bool> {
        let mut roots: HashMap<_, (Shown, Option<bool>)> = HashMap::default();
        for (arrival, rooted) in packets {
            roots.entry((arrival.bundle, rooted.root())).or_default().0.add(arrival.fragment);
        }
        let mut owner = None;
        let answers = packets.iter().map(|(arrival, rooted)| {
            let (shown, answer) = roots.entry((arrival.bundle, rooted.root())).or_default();
            *answer.get_or_insert_with(|| {
                let unverified = &mut owner.get_or_insert_with(|| self.shared.owner()).unverified;
                unverified.decide_by_root(bundles[arrival.bundle].id, rooted.root(), *shown)
            })
        });
        answers.collect()
    }

    fn queue(&mut self, arrivals: &[Arrival<'_>], bundles: &[Bundle]) {
        if arrivals.is_empty() {
            return;
        }
        let copy = |&Arrival { fragment, packet, bundle }| {
            Waiting::copy(self.buffers.pop(), packet, fragment, bundles[bundle].leader())
        };
        let copies: Vec<_> = arrivals.iter().map(copy).collect();
        let mut owner = self.shared.owner();
        for (arrival, copy) in arrivals.iter().zip(copies) {
            // Another worker may have opened its set meanwhile.
            if owner.is_collecting(arrival.fragment) {
                self.taken.push(copy);
            } else if owner.unverified.push(bundles[arrival.bundle].id, copy) {
                self.counters[Outcome::TurnedAway] += 1;
            }
        }
    }

    /// Checks signatures, gives the owner the fragments that pass, and takes their siblings from the queue.
    fn check(
        &mut self,
        packets: &[(Arrival<'_>, &Rooted<'_>)],
        bundles: &mut [Bundle],
        now: Duration,
    ) {
        if packets.is_empty() {
            return;
        }
        let with_leader =
            |&(arrival, rooted): &(Arrival, &_)| (*rooted, bundles[arrival.bundle].leader());
        let checks: Vec<_> = packets.iter().map(with_leader).collect();
        let mut verdicts = Vec::with_capacity(checks.len());
        authenticate(&checks, &mut self.verifier, &mut verdicts);
        let mut owner = None;
        for (verdict, (arrival, rooted)) in verdicts.into_iter().zip(packets) {
            let Some(authentic) = verdict else {
                self.counters[Outcome::BadSignature] += 1;
                bundles[arrival.bundle].refused = Some(*rooted.root());
                continue;
            };
            let owner = owner.get_or_insert_with(|| self.shared.owner());
            let was_open = owner.is_collecting(arrival.fragment);
            let outcome = owner.take_authentic(authentic, arrival.receipt(), now);
            self.counters[outcome] += 1;
            if outcome == Outcome::Accepted && !was_open {
                owner.unverified.take_siblings(bundles[arrival.bundle].id, &mut self.taken);
            }
        }
    }
}

/// Chooses a course for each bundle, given the first packets of those that are `unverified`.
fn choose_courses(
    owner: &mut Owner,
    unverified: &[Arrival<'_>],
    bundles: &mut [Bundle],
    round: usize,
    load: Load,
) -> Vec<Course> {
    let (mut courses, mut duty_checks) = (vec![Course::NextRound; bundles.len()], DUTY_CHECKS);
    for first @ &Arrival { fragment, packet, bundle } in unverified {
        let Bundle { id, shown, .. } = &mut bundles[bundle];
        *id = owner.unverified.id_of(fragment);
        let must_settle = load == Load::Normal || !packet.origin.is_network();
        // A relay's own fragment is the first of its set to come, and the whole cluster waits for it.
        let is_duty = || {
            owner.relay_filter.as_ref().is_some_and(|wanted| {
                first.receipt().permit.is_some() || wanted(fragment.key(), fragment.position())
            })
        };
        courses[bundle] = match round {
            1 if must_settle || owner.unverified.checks_at_once(unverified.len()) => {
                Course::CheckFirst
            }
            1 if duty_checks > 0 && is_duty() => {
                duty_checks -= 1;
                Course::CheckFirst
            }
            1 => match owner.unverified.decide(*id, *shown) {
                Decision::Check => Course::CheckFirst,
                Decision::AskByRoot => Course::Hash(Next::Ask),
                Decision::Wait => Course::Queue,
            },
            _ => Course::Hash(if must_settle { Next::Check } else { Next::Ask }),
        };
    }
    courses
}
