//! Takes every fragment of a run of blocks down the production tree, through queues on the uplinks.

use std::collections::VecDeque;
use std::time::Duration;

use keelway_fragment::{Positions, SetKey};
use keelway_peers::duty::WIRE_BYTES;
use keelway_peers::{FragmentId, Upload};
use keelway_relay::{
    ECHO_WAIT, Echoes, Hop, LONGEST_ROUND, Liveness, MAX_WAIT, PROBE_AHEAD, PROBE_INTERVAL, Routes,
    batching_wait,
};
use keelway_signature::PublicKey;

use crate::network::{REORDER_MS, identity, mix};
use crate::{K, NEVER, POSITIONS, Run, duration, millis};

/// One fragment's way from its relay to all members.
#[derive(Clone, Copy)]
struct Broadcast {
    relay: u16,
    /// The round starts with this many members before node 0.
    rotation: u16,
    held_at: f32,
    starts_at: f32,
    per_member: f32,
}

/// When each fragment of each set reaches each node. Sets are numbered across all blocks.
pub struct Spread<'a> {
    run: &'a Run<'a>,
    /// By set and position.
    broadcasts: Vec<Broadcast>,
}

fn wire_ms(datagrams: usize, upload: Upload) -> f32 {
    (datagrams as u64 * WIRE_BYTES * 8) as f32 * 1e3 / upload.bits_per_s() as f32
}

/// When the `rank`-th of `times` comes, counting from 1.
pub fn nth(times: &mut [f32], rank: usize) -> f32 {
    match rank <= times.len() {
        true => *times.select_nth_unstable_by_key(rank - 1, |time| time.to_bits()).1,
        false => NEVER,
    }
}

/// What a leader knows after probing before its slot.
fn probe(run: &Run, slot: usize) -> Liveness {
    let (network, leader, start) = (run.network, run.leaders[slot], run.slot_start(slot));
    let (mut liveness, mut answers) = (Liveness::default(), Vec::new());
    let mut now = start - PROBE_AHEAD.as_millis() as f32;
    while now < start {
        for (peer, probe) in liveness.due(&network.list, &identity(leader), duration(now)) {
            let (peer, packet) = (usize::from(peer), mix(now.to_bits().into(), peer.into()));
            let there = now + network.delay(leader, peer) + network.mishap(packet, peer);
            let back = there + network.delay(peer, leader) + network.mishap(packet, leader);
            let answer = probe.answer(&identity(peer)).filter(|_| !run.is_down(peer, there));
            answers.extend(answer.map(|answer| (back, answer)));
        }
        now += millis(PROBE_INTERVAL);
        answers.extract_if(.., |it| it.0 <= now).for_each(|it| liveness.on_answer(&it.1));
    }
    answers.iter().filter(|it| it.0 < NEVER).for_each(|it| liveness.on_answer(&it.1));
    liveness
}

/// A leader's node during its slot.
struct Leader {
    node: usize,
    routes: Routes,
    liveness: Liveness,
}

impl Leader {
    fn new(run: &Run, slot: usize) -> Self {
        let node = run.leaders[slot];
        let routes = Routes::new(Some((run.network.list.clone(), identity(node))), Vec::new());
        Self { node, routes, liveness: probe(run, slot) }
    }

    fn is_dead(&self, now: f32) -> impl Fn(&PublicKey) -> bool {
        move |peer| self.liveness.is_dead(peer, duration(now))
    }

    fn receiver(&self, hop: Option<Hop>) -> usize {
        match hop {
            Some(Hop::Relay(peer) | Hop::Substitute(peer)) => peer.into(),
            _ => self.node,
        }
    }
}

impl<'a> Spread<'a> {
    pub fn new(run: &'a Run<'a>) -> Self {
        let leaders: Vec<_> = (0..run.leaders.len()).map(|slot| Leader::new(run, slot)).collect();
        let mut spread = Self { run, broadcasts: Vec::new() };
        leaders.iter().enumerate().for_each(|(slot, leader)| spread.send_block(slot, leader));
        spread.queue_on_uplinks();
        spread.relay_recovered();
        spread.queue_on_uplinks();
        leaders.iter().enumerate().for_each(|(slot, leader)| spread.resend(slot, leader));
        spread.queue_on_uplinks();
        spread
    }

    fn id(&self, set: usize, position: usize) -> FragmentId {
        let (slot, set_index) = (set / self.run.sets, set % self.run.sets * K);
        FragmentId { slot: slot as u64, set_index: set_index as u32, position: position as u8 }
    }

    fn carry(&self, packet: u64, from: usize, to: usize, at: f32) -> Broadcast {
        let network = self.run.network;
        let way = network.delay(from, to) + network.mishap(!packet, to) + self.run.check_ms;
        let held_at = if from == to { at } else { at + way };
        let held_at = if self.run.is_silent(to, held_at) { NEVER } else { held_at };
        Broadcast { relay: to as u16, rotation: 0, held_at, starts_at: NEVER, per_member: 0.0 }
    }

    fn send_block(&mut self, slot: usize, leader: &Leader) {
        let (run, mut free_at) = (self.run, 0f32);
        let per_fragment = wire_ms(1, run.network.nodes[leader.node].upload);
        for set in run.sets_of(slot) {
            free_at = free_at.max(run.sent_at(set) + run.check_ms);
            for position in 0..POSITIONS {
                let (id, at) = (self.id(set, position), free_at + position as f32 * per_fragment);
                let relay = leader.receiver(leader.routes.first_hop(id, Some(&leader.is_dead(at))));
                self.broadcasts.push(self.carry(
                    self.broadcasts.len() as u64,
                    leader.node,
                    relay,
                    at,
                ));
            }
            free_at += POSITIONS as f32 * per_fragment;
        }
    }

    /// A relay that never got its fragment sends it once it has recovered the set.
    fn relay_recovered(&mut self) {
        for at in 0..self.broadcasts.len() {
            let Broadcast { relay, held_at, .. } = self.broadcasts[at];
            let (set, position) = (at / POSITIONS, at % POSITIONS);
            let tree = self.run.network.list.tree(0);
            if held_at == NEVER && tree.first_hop(self.id(set, position)) == Some(relay) {
                let recovered = self.recovered_at(set, relay.into()) + self.run.check_ms;
                if !self.run.is_silent(relay.into(), recovered) {
                    self.broadcasts[at].held_at = recovered;
                }
            }
        }
    }

    /// The leader names substitutes for sets of which too little came back. Copies of a position
    /// after its first are left out.
    fn resend(&mut self, slot: usize, leader: &Leader) {
        let (run, mut echoes) = (self.run, Echoes::default());
        for set in run.sets_of(slot) {
            let (key, sent) = (SetKey { slot: slot as u64, index: set as u32 }, run.sent_at(set));
            let (positions, now) = (0..POSITIONS as u8, sent + millis(ECHO_WAIT));
            positions
                .clone()
                .for_each(|it| echoes.on_sent(key, it, it < K as u8, it, Duration::ZERO));
            let is_back = |&it: &u8| self.arrival(set, it.into(), leader.node) < now;
            positions.filter(is_back).for_each(|position| echoes.on_echo(key, position, ECHO_WAIT));
            for position in echoes.to_reroute(ECHO_WAIT).into_iter().map(usize::from) {
                let at = set * POSITIONS + position;
                for hop in leader.routes.second_hops(self.id(set, position), &leader.is_dead(now)) {
                    let again =
                        self.carry(mix(at as u64, 1), leader.node, leader.receiver(Some(hop)), now);
                    let is_new = self.recovered_at(set, again.relay.into()) > again.held_at;
                    if is_new && again.held_at < self.broadcasts[at].held_at {
                        self.broadcasts[at] = again;
                    }
                }
            }
        }
    }

    /// Gathers each relay's fragments into rounds, as the relay does. A machine sends one at a time.
    fn queue_on_uplinks(&mut self) {
        let nodes = &self.run.network.nodes;
        let mut by_machine = vec![Vec::new(); nodes.len()];
        for (at, it) in (0u32..).zip(&self.broadcasts).filter(|(_, it)| it.held_at < NEVER) {
            by_machine[nodes[usize::from(it.relay)].machine].push((
                it.held_at.to_bits(),
                at,
                it.relay,
            ));
        }
        let wait = millis(batching_wait(nodes.len()));
        for mut held in by_machine {
            held.sort_unstable();
            let (mut waiting, mut free_at) = (VecDeque::from(held), 0f32);
            while let Some(&(first, number, relay)) = waiting.front() {
                let starts_at = free_at.max(f32::from_bits(first) + wait);
                let copy_ms = wire_ms(nodes.len() - 1, nodes[usize::from(relay)].upload);
                let most = ((millis(LONGEST_ROUND) / copy_ms) as usize).max(1);
                let is_ready =
                    |it: &&(u32, _, _)| f32::from_bits(it.0) <= starts_at && it.2 == relay;
                let copies = waiting.iter().take(most).take_while(is_ready).count();
                let is_too_old = starts_at > f32::from_bits(first) + millis(MAX_WAIT);
                let round_ms = if is_too_old { 0.0 } else { copies as f32 * copy_ms };
                free_at = starts_at + round_ms;
                let is_lost = is_too_old || self.run.is_silent(relay.into(), free_at);
                for (_, at, _) in waiting.drain(..copies) {
                    let it = &mut self.broadcasts[at as usize];
                    it.starts_at = if is_lost { NEVER } else { starts_at };
                    it.per_member = round_ms / nodes.len() as f32;
                    it.rotation = (mix(number.into(), 2) % nodes.len() as u64) as u16;
                }
            }
        }
    }

    #[inline(always)]
    fn arrival(&self, set: usize, position: usize, node: usize) -> f32 {
        let (network, at) = (self.run.network, set * POSITIONS + position);
        let (it, count) = (self.broadcasts[at], network.nodes.len());
        if usize::from(it.relay) == node {
            return it.held_at;
        }
        let turn = node + usize::from(it.rotation);
        let turn = if turn >= count { turn - count } else { turn };
        let left_at = it.starts_at + (turn + 1) as f32 * it.per_member;
        left_at + network.delay(it.relay.into(), node) + network.mishap(at as u64, node)
    }

    /// When the tree gives `node` k positions of `set`.
    pub fn recovered_at(&self, set: usize, node: usize) -> f32 {
        nth(&mut std::array::from_fn::<_, POSITIONS, _>(|it| self.arrival(set, it, node)), K)
    }

    fn is_recovered_by(&self, set: usize, node: usize, time: f32) -> bool {
        (0..POSITIONS).map(|it| usize::from(self.arrival(set, it, node) <= time)).sum::<usize>()
            >= K
    }

    pub fn held(&self, set: usize, node: usize, now: f32) -> Positions {
        (0..POSITIONS as u8).filter(|&it| self.arrival(set, it.into(), node) <= now).collect()
    }

    /// For each node, the sets of `slot` that it recovers over `late_ms` above the floor or never,
    /// with their times, and before them when it has all the others.
    pub fn outcome(&self, slot: usize, late_ms: f32) -> Vec<(f32, Vec<(usize, f32)>)> {
        let (run, network) = (self.run, self.run.network);
        let mut nodes = vec![(0f32, Vec::new()); network.nodes.len()];
        let slack = if network.has_reordering() { REORDER_MS } else { 0.0 };
        for set in run.sets_of(slot).rev() {
            // Nobody in a place has the set later than this, so most sets need no closer look.
            let latest = |place: usize| {
                let mut times: [f32; POSITIONS] = std::array::from_fn(|position| {
                    let it = self.broadcasts[set * POSITIONS + position];
                    let way = network.delays[network.nodes[usize::from(it.relay)].place][place];
                    it.starts_at + it.per_member * network.nodes.len() as f32 + way + slack
                });
                nth(&mut times, K + network.most_lost())
            };
            let latest: Vec<_> = (0..network.delays.len()).map(latest).collect();
            for (node, (done_at, late)) in nodes.iter_mut().enumerate() {
                let due = run.sent_at(set) + network.delay(run.leaders[slot], node) + late_ms;
                if !run.faulty[node]
                    && node != run.leaders[slot]
                    && latest[network.nodes[node].place] > done_at.min(due)
                    && !self.is_recovered_by(set, node, done_at.min(due))
                {
                    match self.recovered_at(set, node) {
                        at if at > due => late.push((set, at)),
                        at => *done_at = done_at.max(at),
                    }
                }
            }
        }
        nodes
    }
}
