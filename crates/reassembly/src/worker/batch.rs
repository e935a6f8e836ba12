//! Hashing no more of a batch than it takes to settle its packets.
//!
//! Packets with one set key and one signature form a *bundle*, whose set is looked up once a round.
//! Usually a bundle is part of a new honest set, and takes three rounds:
//!
//! 1. Its first packet joins the unverified ones, ranked by all the bundle's positions, and is checked.
//! 2. The set is now open, so proofs alone decide. Only as many are hashed as recovery needs.
//! 3. The rest are duplicates. If forgeries have left the set short, all are hashed, so none is starved.

use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use keelway_fragment::{
    Fragment, Hashed, Malformed, PartialSet, Positions, PublicKey, RootedBuf, Shape, climb,
    hash_leaves, offset, prefetch_header,
};

use super::unverified::Waiting;
use super::{Load, Origin, Packet, Receipt, Worker};
use crate::owner::Standing;
use crate::{Now, Outcome};

const ROUNDS: usize = 3;
/// A batch's checks for fragments that this node must pass on, beside those that are earned.
const DUTY_CHECKS: usize = 4;

/// A well-formed fragment in the window.
#[derive(Clone, Copy)]
struct Arrival<'a> {
    fragment: Fragment<'a>,
    packet: &'a Packet<'a>,
    bundle: usize,
}

impl Arrival<'_> {
    fn receipt(&self) -> Receipt {
        let &Packet { bytes, origin, received_unix } = self.packet;
        let permit = bytes[self.fragment.bytes().len()..].try_into().ok();
        Receipt { origin, permit, received_unix }
    }
}

/// What follows once a packet's leaf is hashed.
#[derive(Clone, Copy)]
enum Next {
    /// Its set checks its proof.
    Offer,
    /// Its signature is checked at once.
    Check(PublicKey),
    /// It joins the unverified packets, and stands for these positions.
    Queue(PublicKey, Positions),
}

/// What one round does with a bundle.
enum Plan<'a> {
    Count(Outcome),
    Offer(Needs<'a>),
    First(Next),
    Wait,
    CheckAll(PublicKey),
    QueueAll(PublicKey),
}

/// What an incomplete set lacks.
struct Needs<'a> {
    set: &'a PartialSet,
    /// The positions held, and those picked in this round.
    expected: Positions,
    /// From a held or a picked parity fragment. A forged one only makes others wait a round.
    shape: Option<Shape>,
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

/// What one round hashes.
struct Round<'a> {
    work: Vec<(Arrival<'a>, Next)>,
    /// The bundles that seem to complete their sets, which the owner has lent for that.
    shortcuts: Vec<(usize, Arc<PartialSet>)>,
}

impl Worker {
    /// Settles or queues each packet, and makes the checks that are earned.
    pub(super) fn take_batch(&mut self, packets: &[Packet<'_>], now: Now, load: Load) {
        let (mut arrivals, bundles) = self.bundle(packets);
        if packets[0].origin.is_network() {
            let waited = now.unix.saturating_sub(packets[0].received_unix);
            let arrived = now.monotonic.saturating_sub(waited);
            self.shared.owner().unverified.earn(packets.len(), arrived);
        }
        for round in 1..=ROUNDS {
            let picked = self.pick_round(&mut arrivals, &bundles, round);
            let mut checks = self.run_round(picked, load);
            while !checks.is_empty() {
                self.check(&mut checks, now.monotonic, Some(load));
            }
            if arrivals.is_empty() {
                break;
            }
        }
        self.refused.clear();
    }

    /// The packets that are admitted, and each bundle's positions.
    fn bundle<'a>(&mut self, packets: &'a [Packet<'a>]) -> (Vec<Arrival<'a>>, Vec<Positions>) {
        packets.iter().for_each(|packet| prefetch_header(packet.bytes));
        let (mut arrivals, mut bundles) = (Vec::with_capacity(packets.len()), Vec::new());
        let (mut numbers, mut last) = (HashMap::with_capacity(packets.len()), None);
        for packet @ &Packet { bytes, origin, .. } in packets {
            let fragment = match self.admit(bytes) {
                Ok(fragment) => fragment,
                Err(outcome) => {
                    self.counters[outcome] += 1;
                    continue;
                }
            };
            let name = (fragment.key(), origin.is_network(), fragment.signature());
            let bundle = match last {
                Some((last_name, bundle)) if last_name == name => bundle,
                _ => *numbers.entry(name).or_insert_with(|| {
                    bundles.push(Positions::default());
                    bundles.len() - 1
                }),
            };
            last = Some((name, bundle));
            bundles[bundle].insert(fragment.position());
            arrivals.push(Arrival { fragment, packet, bundle });
        }
        (arrivals, bundles)
    }

    /// The examples that it notes let the status tell a wrong setting or clock from an idle chain.
    fn admit<'a>(&mut self, bytes: &'a [u8]) -> Result<Fragment<'a>, Outcome> {
        let fragment = match Fragment::parse(bytes, self.chain_version) {
            Ok(fragment) => fragment,
            Err(Malformed::WrongChainVersion) => {
                let field = bytes[offset::CHAIN_VERSION..].first_chunk();
                self.counters.other_chain_version = field.copied().map(u16::from_le_bytes);
                return Err(Outcome::WrongChainVersion);
            }
            Err(_) => return Err(Outcome::Malformed),
        };
        let slot = fragment.slot();
        if (self.window.first..=self.window.last).contains(&slot) {
            return Ok(fragment);
        }
        self.counters.outside_window_slot = Some(slot);
        Err(if slot < self.window.first { Outcome::TooOld } else { Outcome::TooNew })
    }

    /// Settles what needs no hashing, takes out this round's work, and leaves the rest in `arrivals`.
    fn pick_round<'a>(
        &mut self,
        arrivals: &mut Vec<Arrival<'a>>,
        bundles: &[Positions],
        round: usize,
    ) -> Round<'a> {
        let mut work = Vec::with_capacity(arrivals.len());
        let mut plans: Vec<_> = bundles.iter().map(|_| None).collect();
        let mut owner = self.shared.owner();
        // A relay's own fragment is the first of its set to come, and the whole cluster waits for it.
        let mut duty_checks = DUTY_CHECKS;
        let mut is_duty = |arrival: &Arrival<'_>| {
            let wanted = owner.relay_filter.as_ref().filter(|_| duty_checks > 0);
            let (key, position) = (arrival.fragment.key(), arrival.fragment.position());
            let is_duty =
                wanted.is_some_and(|it| arrival.receipt().permit.is_some() || it(key, position));
            duty_checks -= usize::from(is_duty);
            is_duty
        };
        arrivals.retain(
            |arrival @ &Arrival { fragment, packet: &Packet { origin, .. }, bundle }| {
                let plan =
                    plans[bundle].get_or_insert_with(|| match owner.standing(fragment, origin) {
                        Standing::Settled(outcome) => Plan::Count(outcome),
                        Standing::Known(set) => {
                            let shape = set.coding().map(|coding| coding.shape);
                            Plan::Offer(Needs { set, expected: set.held(), shape })
                        }
                        Standing::Unverified => match self.schedule.leader(fragment.slot()) {
                            None => Plan::Count(Outcome::Unscheduled),
                            Some(&leader) if round > 1 && origin.is_network() => {
                                Plan::QueueAll(leader)
                            }
                            Some(&leader) if round > 1 => Plan::CheckAll(leader),
                            Some(&leader) if !origin.is_network() || is_duty(arrival) => {
                                Plan::First(Next::Check(leader))
                            }
                            Some(&leader) => Plan::First(Next::Queue(leader, bundles[bundle])),
                        },
                    });
                match *plan {
                    Plan::Count(outcome) => self.counters[outcome] += 1,
                    // The host's copy must reach the set, which is then kept for it.
                    Plan::Offer(ref needs)
                        if origin != Origin::Host && needs.set.holds(fragment) =>
                    {
                        self.counters[Outcome::Duplicate] += 1;
                    }
                    Plan::Offer(ref mut needs) => {
                        match round == ROUNDS || needs.include(fragment) {
                            true => work.push((*arrival, Next::Offer)),
                            false => return true,
                        }
                    }
                    Plan::First(next) => {
                        work.push((*arrival, next));
                        *plan = Plan::Wait;
                    }
                    Plan::Wait => return true,
                    Plan::CheckAll(leader) => work.push((*arrival, Next::Check(leader))),
                    Plan::QueueAll(leader) => {
                        let own = Positions::from_iter([fragment.position()]);
                        work.push((*arrival, Next::Queue(leader, own)));
                    }
                }
                false
            },
        );
        let completed = plans.iter().enumerate().filter_map(|(bundle, plan)| {
            let Some(Plan::Offer(needs)) = plan else { return None };
            let new = needs.expected.len() - needs.set.held().len();
            Some((bundle, needs.set.key(), needs.complete_shape()?, new))
        });
        let shortcuts = (completed.collect::<Vec<_>>().into_iter())
            .filter_map(|(bundle, key, shape, new)| {
                Some((bundle, owner.begin_shortcut(key, shape, new)?))
            })
            .collect();
        let copies = work.iter().filter(|(_, next)| !matches!(next, Next::Offer)).count();
        owner.unverified.exchange_buffers(&mut self.buffers, copies);
        Round { work, shortcuts }
    }

    /// Hashes the round's packets and files them. Returns the packets that are to be checked now.
    fn run_round(&mut self, Round { work, shortcuts }: Round<'_>, load: Load) -> Vec<Waiting> {
        if work.is_empty() {
            return Vec::new();
        }
        let fragments: Vec<_> = work.iter().map(|(arrival, _)| arrival.fragment).collect();
        let mut hashed = Vec::with_capacity(work.len());
        hash_leaves(&fragments, &mut hashed);
        let recovered: Vec<_> = (shortcuts.into_iter())
            .filter_map(|(bundle, set)| {
                self.take_shortcut(set, bundle, &work, &hashed).then_some(bundle)
            })
            .collect();
        let (mut checks, queued) = self.copy_unverified(&work, &hashed);

        let mut owner = self.shared.owner();
        for ((arrival, next), hashed) in work.iter().zip(hashed) {
            if matches!(next, Next::Offer) && !recovered.contains(&arrival.bundle) {
                self.counters[owner.take_hashed(hashed, arrival.receipt())] += 1;
            }
        }
        for (packet, positions) in queued {
            if owner.is_collecting(packet.buffer.fragment()) {
                // Another worker has opened its set meanwhile.
                self.counters[owner.take_hashed(packet.buffer.view().hashed(), packet.receipt)] +=
                    1;
                self.buffers.push(packet.buffer);
            } else {
                self.counters[Outcome::TurnedAway] +=
                    owner.unverified.push(packet, positions) as u64;
            }
        }
        owner.unverified.take_earned(load, &mut checks);
        checks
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

    /// Copies the packets that need a check, with their roots: those to check at once, and those to queue.
    fn copy_unverified(
        &mut self,
        work: &[(Arrival<'_>, Next)],
        hashed: &[Hashed<'_>],
    ) -> (Vec<Waiting>, Vec<(Waiting, Positions)>) {
        let unverified = || work.iter().zip(hashed).filter(|(it, _)| !matches!(it.1, Next::Offer));
        let leaves: Vec<_> = unverified().map(|(_, hashed)| *hashed).collect();
        let mut rooted = Vec::with_capacity(leaves.len());
        climb(&leaves, &mut rooted);

        let (mut checks, mut queued) = (Vec::new(), Vec::with_capacity(leaves.len()));
        for ((&(arrival, next), _), rooted) in unverified().zip(&rooted) {
            let (Next::Check(leader) | Next::Queue(leader, _)) = next else { continue };
            if self.refused.contains(&(leader, *rooted.root(), *arrival.fragment.signature())) {
                self.counters[Outcome::BadSignature] += 1;
                continue;
            }
            let buffer = RootedBuf::fill(self.buffers.pop(), rooted);
            let packet = Waiting { buffer, receipt: arrival.receipt(), leader };
            match next {
                Next::Queue(_, positions) => queued.push((packet, positions)),
                _ => checks.push(packet),
            }
        }
        (checks, queued)
    }
}
