//! Choosing which of a batch's packets are worth hashing now.
//!
//! Packets with one set key and one signature form a *group*, whose set is looked up once a round.
//! A batch takes up to three rounds, so that one check turns the rest of a new set into packets whose
//! proof alone decides, and no more of a set is hashed than its recovery needs. In the last round
//! nothing waits, so forgeries can't starve a set.

use std::time::Duration;

use foldhash::{HashMap, HashMapExt, HashSet};
use keelway_fragment::{
    Fragment, Malformed, PartialSet, Positions, PublicKey, climb, hash_leaves, offset,
    prefetch_header,
};

use super::{Load, Origin, PACKETS_PER_CHECK, Packet, Receipt, Worker};
use crate::Outcome;
use crate::owner::Standing;

const ROUNDS: usize = 3;
/// Checks of a batch that go ahead of its reports.
const MOST_AT_ONCE: usize = 32;
/// Further ones for fragments that this node must pass on.
const DUTY_CHECKS: usize = 4;

/// A well-formed fragment in the window.
#[derive(Clone, Copy)]
struct Arrival<'a> {
    fragment: Fragment<'a>,
    packet: &'a Packet<'a>,
    group: usize,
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
    /// It joins the queue of unverified packets.
    Queue(PublicKey),
}

/// What one round does with a group.
enum Plan<'a> {
    Count(Outcome),
    Offer(Needs<'a>),
    CheckFirst(PublicKey),
    Wait,
    All(Next),
}

/// What an incomplete set lacks.
struct Needs<'a> {
    set: &'a PartialSet,
    /// The positions held, and those picked in this round.
    expected: Positions,
    /// From a held or a picked parity fragment. A forged one only makes others wait a round.
    k: Option<u8>,
}

impl Needs<'_> {
    /// Says whether the fragment is probably needed, and if so counts on it.
    fn include(&mut self, fragment: Fragment<'_>) -> bool {
        let has_enough = self.k.is_some_and(|k| self.expected.len() >= k.into());
        if has_enough || !self.expected.insert(fragment.position()) {
            return false;
        }
        self.k = self.k.or(fragment.coding().map(|coding| coding.shape.k));
        true
    }
}

impl Worker {
    /// A group's first packet may be checked at once, in the hope that it is authentic. A worker that
    /// is behind pays for that from the batch's checks. Returns how many are left for the queue.
    pub(super) fn take_batch(
        &mut self,
        packets: &[Packet<'_>],
        now: Duration,
        load: Load,
        sheds: bool,
    ) -> usize {
        self.recent_packets += packets.len();
        let (mut waiting, groups) = self.group(packets);
        let (mut checks, mut at_once) = (packets.len().div_ceil(PACKETS_PER_CHECK), 0);
        // A lone packet can wait, unless it may be evidence against what this batch completes.
        let busy_slots: HashSet<_> =
            groups.iter().filter(|(_, size)| *size > 1).map(|(slot, _)| *slot).collect();
        for round in 1..=ROUNDS {
            if waiting.is_empty() {
                break;
            }
            let checks_at_once = |group: usize| {
                let (slot, size) = groups[group];
                let may = round == 1
                    && match load {
                        Load::Normal => at_once < MOST_AT_ONCE && busy_slots.contains(&slot),
                        // Sizes are easy to fake, so half of the checks are kept for the queue.
                        _ => at_once < checks / 2 && size >= PACKETS_PER_CHECK,
                    };
                at_once += usize::from(may);
                may
            };
            let work = self.pick_round(&mut waiting, groups.len(), checks_at_once, round);
            if load != Load::Normal {
                checks -= std::mem::take(&mut at_once);
            }
            self.run_round(&work, now, sheds.then_some(&mut checks));
        }
        checks
    }

    /// The packets that are admitted, and each group's slot and size.
    fn group<'a>(&mut self, packets: &'a [Packet<'a>]) -> (Vec<Arrival<'a>>, Vec<(u64, usize)>) {
        packets.iter().for_each(|packet| prefetch_header(packet.bytes));
        let (mut arrivals, mut sizes) = (Vec::with_capacity(packets.len()), Vec::new());
        let (mut groups, mut last) = (HashMap::with_capacity(packets.len()), None);
        for packet @ &Packet { bytes, origin, .. } in packets {
            let fragment = match self.admit(bytes) {
                Ok(fragment) => fragment,
                Err(outcome) => {
                    self.counters[outcome] += 1;
                    continue;
                }
            };
            let name = (fragment.key(), origin.is_network(), fragment.signature());
            let group = match last {
                Some((last_name, group)) if last_name == name => group,
                _ => *groups.entry(name).or_insert_with(|| {
                    sizes.push((fragment.slot(), 0));
                    sizes.len() - 1
                }),
            };
            last = Some((name, group));
            sizes[group].1 += 1;
            arrivals.push(Arrival { fragment, packet, group });
        }
        (arrivals, sizes)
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

    /// Settles what needs no hashing, takes out this round's work, and leaves the rest waiting.
    fn pick_round<'a>(
        &mut self,
        waiting: &mut Vec<Arrival<'a>>,
        groups: usize,
        mut checks_at_once: impl FnMut(usize) -> bool,
        round: usize,
    ) -> Vec<(Arrival<'a>, Next)> {
        let mut work = Vec::with_capacity(waiting.len());
        let owner = self.shared.owner();
        // A relay's own fragment is the first of its set to come, and the whole cluster waits for it.
        let mut duty_checks = if round == 1 { DUTY_CHECKS } else { 0 };
        let mut is_duty = |arrival: &Arrival<'_>| {
            let wanted = owner.relay_filter.as_ref().filter(|_| duty_checks > 0);
            let (key, position) = (arrival.fragment.key(), arrival.fragment.position());
            let is_duty =
                wanted.is_some_and(|it| arrival.receipt().permit.is_some() || it(key, position));
            duty_checks -= usize::from(is_duty);
            is_duty
        };
        let mut plans: Vec<_> = (0..groups).map(|_| None).collect();
        waiting.retain(|arrival @ &Arrival { fragment, packet: &Packet { origin, .. }, group }| {
            let plan = plans[group].get_or_insert_with(|| match owner.standing(fragment, origin) {
                Standing::Settled(outcome) => Plan::Count(outcome),
                Standing::Known(set) => {
                    let k = set.coding().map(|coding| coding.shape.k);
                    Plan::Offer(Needs { set, expected: set.held(), k })
                }
                Standing::Unverified => match self.schedule.leader(fragment.slot()) {
                    None => Plan::Count(Outcome::Unscheduled),
                    Some(&leader) if !origin.is_network() && round == 1 => Plan::CheckFirst(leader),
                    Some(&leader) if !origin.is_network() => Plan::All(Next::Check(leader)),
                    Some(&leader) if checks_at_once(group) || is_duty(arrival) => {
                        Plan::CheckFirst(leader)
                    }
                    Some(&leader) => Plan::All(Next::Queue(leader)),
                },
            });
            match plan {
                Plan::Count(outcome) => self.counters[*outcome] += 1,
                // The host's copy must reach the set, which is then kept for it.
                Plan::Offer(needs) if origin != Origin::Host && needs.set.holds(fragment) => {
                    self.counters[Outcome::Duplicate] += 1;
                }
                Plan::Offer(needs) => match round == ROUNDS || needs.include(fragment) {
                    true => work.push((*arrival, Next::Offer)),
                    false => return true,
                },
                Plan::CheckFirst(leader) => {
                    work.push((*arrival, Next::Check(*leader)));
                    *plan = Plan::Wait;
                }
                Plan::Wait => return true,
                Plan::All(next) => work.push((*arrival, *next)),
            }
            false
        });
        work
    }

    /// With `shedding_checks`, nothing is queued: it has that many checks, and turns the rest away.
    fn run_round(
        &mut self,
        work: &[(Arrival<'_>, Next)],
        now: Duration,
        shedding_checks: Option<&mut usize>,
    ) {
        let fragments: Vec<_> = work.iter().map(|(arrival, _)| arrival.fragment).collect();
        let mut hashed = Vec::with_capacity(work.len());
        hash_leaves(&fragments, &mut hashed);

        let (mut owner, mut unverified, mut leaves) =
            (None, Vec::with_capacity(work.len()), Vec::with_capacity(work.len()));
        for ((arrival, next), hashed) in work.iter().zip(hashed) {
            if let Next::Offer = next {
                let owner = owner.get_or_insert_with(|| self.shared.owner());
                self.counters[owner.take_hashed(hashed, arrival.receipt())] += 1;
            } else {
                unverified.push((arrival, next));
                leaves.push(hashed);
            }
        }
        drop(owner);

        let mut rooted = Vec::with_capacity(leaves.len());
        climb(&leaves, &mut rooted);
        let (mut queued, mut notes) = (Vec::new(), Vec::new());
        let (mut checks, mut receipts) = (Vec::new(), Vec::new());
        for (rooted, (arrival, &next)) in rooted.iter().zip(unverified) {
            if let Next::Check(leader) = next {
                checks.push((*rooted, leader));
                receipts.push(arrival.receipt());
            } else if let Next::Queue(leader) = next {
                queued.push(rooted);
                notes.push((arrival, leader));
            }
        }
        self.recently_queued += queued.len();
        if let Some(left) = shedding_checks {
            let picked = self.shared.sightings.get_or_init(Default::default).pick(&queued, left);
            for ((rooted, (arrival, leader)), picked) in queued.into_iter().zip(notes).zip(picked) {
                checks.extend(picked.then_some((*rooted, leader)));
                receipts.extend(picked.then(|| arrival.receipt()));
                self.counters[Outcome::TurnedAway] += u64::from(!picked);
            }
        } else if !queued.is_empty() {
            let copies = self.shared.pool.copy_all(&queued).into_iter().zip(notes);
            let turned_away = self.shared.queue().push_all(
                copies.map(|(copy, (arrival, leader))| (copy, arrival.receipt(), leader)),
            );
            let count = turned_away.iter().map(|group| group.packets.len() as u64);
            self.counters[Outcome::TurnedAway] += count.sum::<u64>();
            self.recycle(turned_away);
        }
        if !checks.is_empty() {
            self.check(&checks, &receipts, now);
        }
    }
}
