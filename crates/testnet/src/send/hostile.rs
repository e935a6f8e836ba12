//! Sends forged, replayed and malformed packets at steady rates, or in pulses.

use std::net::SocketAddrV4;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use keelway_fragment::SetKey;
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::udp::{BATCH, Sender};
use super::{LONGEST_LAG, Lag, become_sender, threads_for};
use crate::plan::Noise;
use crate::run::Run;
use crate::traffic::{FULL_SLOT, Forger, SetIndices, SignedBlock, WINDOW_AHEAD, WINDOW_BEHIND};

/// Replays reach back past the window.
const OLDEST_REPLAY: Duration = Duration::from_secs(80);
const PATH_ROUND: Duration = Duration::from_secs(20);
const TACTIC_TURN: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
enum Kind {
    Bogus,
    OneSet,
    Tampered,
    Replay,
    Garbage,
    Siblings,
    Imitations,
}

/// Each machine aims at all other machines' nodes in turn, and shares the work with them.
pub(crate) fn start(run: &Arc<Run>) -> std::io::Result<Vec<JoinHandle<()>>> {
    let plan = &run.plan;
    let own_host = run.host.filter(|_| plan.hosts() > 1 && plan.honest > 1);
    let nodes = (0..plan.honest).map(|node| (node + own_host.unwrap_or(0)) % plan.honest);
    let nodes = nodes.filter(|node| Some(node % plan.hosts()) != own_host);
    let targets: Vec<_> = nodes.map(|node| run.addresses[node]).collect();
    let victims = if own_host.is_some() { run.own_nodes().len() } else { plan.honest };
    let Noise { bogus, one_set, tampered, replays, garbage, siblings, imitations, .. } = plan.noise;
    let rates = [
        (Kind::Bogus, bogus),
        (Kind::OneSet, one_set),
        (Kind::Tampered, tampered),
        (Kind::Replay, replays),
        (Kind::Garbage, garbage),
        (Kind::Siblings, siblings / f64::from(plan.noise.siblings_per_root.max(1))),
        (Kind::Imitations, imitations),
    ];
    let total = plan.noise.packets_per_s() * victims as f64;
    let lanes = threads_for(plan, total) as u32;
    let start_lane = |lane| {
        let (mut sender, targets) = (Sender::for_plan(plan)?, targets.clone());
        run.spawn("hostile", move |run| {
            become_sender(&run.plan);
            let chain = &run.plan.chain;
            let forger = Forger::new(chain.seed, chain.chain_version, lane, lanes);
            let mut source = Source {
                run,
                forger,
                rng: chain.seed.rng("hostile", lane.into()),
                kinds: rates.map(|(kind, _)| kind),
                weights: WeightedIndex::new(rates.map(|(_, rate)| rate)).expect("some rate is set"),
                group: Vec::new(),
                imitations: Vec::new(),
                imitations_sent: 0,
            };
            if lane == 0 && !run.plan.is_local() {
                open_paths(run, &mut sender, &targets);
            }
            source.send(sender, &targets, total / f64::from(lanes));
        })
    };
    (0..lanes).map(start_lane).collect()
}

/// Until the first slot, sends each target an empty datagram now and then. A network that finds a path on
/// its first packet, by ARP or a tunnel's handshake, would otherwise delay the first blocks.
fn open_paths(run: &Run, sender: &mut Sender, targets: &[SocketAddrV4]) {
    let is_early = || run.clock.now().is_zero() && !run.stop.is_cancelled();
    for &target in targets.iter().cycle().take_while(|_| is_early()) {
        sender.push(None, target, &[]);
        sender.flush();
        std::thread::sleep((PATH_ROUND / targets.len() as u32).min(FULL_SLOT));
    }
    sender.sent = 0;
}

struct Source<'a> {
    run: &'a Run,
    forger: Forger,
    rng: ChaCha8Rng,
    kinds: [Kind; 7],
    weights: WeightedIndex<f64>,
    group: Vec<Vec<u8>>,
    /// They are made in groups, and sent one by one among the other kinds.
    imitations: Vec<Vec<u8>>,
    imitations_sent: usize,
}

impl Source<'_> {
    fn send(&mut self, mut sender: Sender, targets: &[SocketAddrV4], packets_per_s: f64) {
        let (run, mut lag, mut bytes) = (self.run, Lag::default(), Vec::new());
        let mut turns = targets.iter().cycle();
        let due = |number: u64| Duration::from_secs_f64(number as f64 / packets_per_s);
        let count_by = |time: Duration| (time.as_secs_f64() * packets_per_s) as u64;
        let (mut next, count) = (count_by(run.clock.now()), count_by(run.plan.end()));
        while next < count && run.sleep_until(due(next), Duration::ZERO) {
            let now = run.clock.now();
            if now > due(next) + LONGEST_LAG {
                lag.note(now - due(next), count_by(now).min(count) - next);
                next = count_by(now);
                continue;
            }
            let pulse = count_by(run.plan.noise.pulse);
            if next.checked_div(pulse).is_some_and(|number| number % 2 == 1) {
                next = (next / pulse + 1) * pulse;
                continue;
            }
            let last = count_by(now).clamp(next, next + BATCH as u64 - 1).min(count - 1);
            lag.note(now.saturating_sub(due(next)), last + 1 - next);
            while next <= last {
                let to = turns.next().expect("there are targets");
                let kind = self.kinds[self.weights.sample(&mut self.rng)];
                let packets = match kind {
                    Kind::Siblings => {
                        let key = self.fresh_key(now);
                        self.forger.siblings(
                            key,
                            run.plan.noise.siblings_per_root,
                            &mut self.group,
                        );
                        &self.group[..]
                    }
                    Kind::Imitations if self.has_imitation(now) => {
                        self.imitations_sent += 1;
                        &self.imitations[self.imitations_sent - 1..][..1]
                    }
                    kind => {
                        self.forge(kind, now, &mut bytes);
                        std::slice::from_ref(&bytes)
                    }
                };
                for packet in packets {
                    let (from, ticket) =
                        (run.source(self.forger.source()), run.hostile_ticket(next, now));
                    sender.push_with(from, *to, packet, ticket);
                }
                next += packets.len() as u64;
            }
            sender.flush();
        }
        lag.record(run, sender.sent as f64 / run.plan.honest as f64);
    }

    /// Makes the next group if the last is used up. False if no honest block is on its way.
    fn has_imitation(&mut self, now: Duration) -> bool {
        if self.imitations_sent < self.imitations.len() {
            return true;
        }
        let tactics = &self.run.plan.noise.tactics;
        let tactic = tactics[now.div_duration_f64(TACTIC_TURN) as usize % tactics.len()];
        let head_start_us = tactic.head_start_us(&mut self.rng);
        let Some((block, set)) = self.set_due(now, head_start_us) else { return false };
        let key = SetKey { slot: block.plan.slot, index: block.plan.sets[set].index };
        self.forger.imitate(tactic, key, &block.sets[set].fragments, &mut self.imitations);
        self.imitations_sent = 0;
        true
    }

    /// The honest block that is being sent, and the set that it will have reached after the head start.
    fn set_due(&mut self, now: Duration, head_start_us: i64) -> Option<(Arc<SignedBlock>, usize)> {
        let plan = &self.run.plan;
        let slot = self.slot_being_sent(now.saturating_sub(plan.block_delay));
        let block = self.run.blocks.peek(slot)?.whole().filter(|it| it.plan.lie.is_none())?;
        let (start, span) = plan.sending(slot);
        let reached = now.as_secs_f64() + head_start_us as f64 / 1e6 - start.as_secs_f64();
        let set = (reached / span.as_secs_f64() * block.sets.len() as f64) as usize;
        let set = set.min(block.sets.len() - 1);
        Some((block, set))
    }

    /// That of a seat drawn at random.
    fn slot_being_sent(&mut self, now: Duration) -> u64 {
        let plan = &self.run.plan;
        let seats = plan.chain.seats.at(plan.slot_at(now));
        let seat = self.rng.random_range(0..seats.count);
        plan.slot_at(now.saturating_sub(seats.lag(seat))) + seat
    }

    fn fresh_key(&mut self, now: Duration) -> SetKey {
        let (tip, chain) = (self.run.plan.slot_at(now), &self.run.plan.chain);
        let slots = match self.run.plan.noise.aimed_at_tip {
            true => tip..=tip,
            // The oldest slot is about to leave the window.
            false => tip + 1 - chain.slots_in(WINDOW_BEHIND)..=tip + chain.slots_in(WINDOW_AHEAD),
        };
        self.forger.fresh_key(slots, SetIndices::Unused)
    }

    /// Makes a bogus key whenever there is no real fragment to start from.
    fn forge(&mut self, kind: Kind, now: Duration, out: &mut Vec<u8>) {
        let tip = self.slot_being_sent(now);
        let Self { run, forger, rng, .. } = self;
        let mut from_real = || match kind {
            Kind::Bogus | Kind::Siblings | Kind::Imitations => None,
            Kind::Garbage => {
                forger.garbage(tip, out);
                Some(())
            }
            Kind::OneSet => {
                let index = run.blocks.peek(tip)?.plan.sets.last()?.index;
                forger.bogus(SetKey { slot: tip, index }, out);
                Some(())
            }
            Kind::Tampered => {
                // Around the set that the leader is sending, so that some come first and some after.
                let known = run.blocks.peek(tip)?;
                let samples = &known.if_signed()?.samples;
                let start = run.plan.slot_start(tip) + run.plan.chain.seats.lag(tip);
                let through_slot = now.saturating_sub(start).div_duration_f64(run.plan.slot_time());
                let near = (through_slot * samples.len() as f64) as usize + rng.random_range(0..4);
                forger.tamper(samples.get(near.saturating_sub(1)).or(samples.last())?, out);
                Some(())
            }
            Kind::Replay => {
                // A younger slot may be a lagging seat's, whose sets a replay would complete early.
                let (chain, seats) = (&run.plan.chain, run.plan.chain.seats);
                let youngest = 4 * seats.count - 2 + chain.slots_in(seats.longest_lag);
                let oldest = tip.saturating_sub(chain.slots.start);
                let ages = youngest..=oldest.clamp(youngest, chain.slots_in(OLDEST_REPLAY));
                let known = run.blocks.peek(tip - rng.random_range(ages))?;
                known.if_signed()?.samples.choose(rng)?.clone_into(out);
                Some(())
            }
        };
        if from_real().is_none() {
            let key = self.fresh_key(now);
            self.forger.bogus(key, out);
        }
    }
}
