//! Takes every fragment of a run of blocks down the tree, in the order of time. Leaders run the
//! production [`Leading`], and relays queue on their uplinks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, VecDeque};
use std::sync::Arc;

use keelway_fragment::SetKey;
use keelway_peers::duty::WIRE_BYTES;
use keelway_peers::{FragmentId, Upload};
use keelway_relay::{
    DIRECT_BACKLOG, Duty, Hop, LONGEST_ROUND, Leading, MAX_WAIT, MonitorMessage, Own, PROBE_AHEAD,
    PROBE_BYTES, PROBE_INTERVAL, PermitKeys, Probe, Quotas, REPORT_GAP, Reassigned, RelayMonitor,
    Routes, Turn, batching_wait,
};

use keelway_signature::PublicKey;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::bill::{FRAGMENT_BYTES, Item};
use crate::network::{identity, mix};
use crate::tree::{Broadcast, ORDERS, Spread};
use crate::{Fault, K, NEVER, POSITIONS, Run, duration, millis};

/// A leader is stepped, and a relay waits to recover a set, for this long after the set was sent.
const AFTERMATH_MS: f32 = 1000.0;
/// How often a relay that lacks its fragment looks whether it has recovered the set.
const RECOVERY_POLL_MS: f32 = 8.0;
/// The most datagrams in one send.
const BATCH: usize = 48;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Fragment {
    slot: u16,
    /// Its set's number within the slot.
    number: u16,
    position: u8,
}

impl Own for Fragment {
    fn place(&self) -> (SetKey, u8) {
        (SetKey { slot: self.slot.into(), index: u32::from(self.number) * K as u32 }, self.position)
    }

    fn is_data(&self) -> bool {
        usize::from(self.position) < K
    }

    fn tag(&self) -> u64 {
        0
    }
}

/// A slot, a seat among its monitors, and the number of a gap between reports.
type ReportId = (u16, u8, u32);

/// Each happens at one node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    /// A leader probes, and sends what is overdue.
    Step,
    Submit {
        set: u32,
    },
    Arrive(Fragment, Duty),
    Recover(Fragment),
    /// The node's machine may start a round.
    Round,
    Echo(Fragment),
    Report(ReportId),
}

/// All nodes share secrets, so any of them can be named.
struct AllKeys;

impl PermitKeys for AllKeys {
    fn outgoing(&self, _: &PublicKey) -> Option<[u8; 16]> {
        Some([0; 16])
    }

    fn incoming(&self, _: &PublicKey) -> Option<[u8; 16]> {
        Some([0; 16])
    }
}

struct Leader {
    routes: Routes,
    leading: Leading<Fragment>,
    /// Answers to probes, each with its time of arrival.
    answers: Vec<(f32, Probe)>,
    /// When its uplink has carried its own fragments. An `f32` would round one datagram's time away.
    free_at: f64,
}

#[derive(Clone, Default)]
struct Machine {
    /// Each with the time at which it came, and its relay. Those that arrived go before those recovered,
    /// and those of hostile seats go last, as the relay's fair queue has it.
    waiting: [VecDeque<(f32, usize, Fragment, Duty)>; 3],
    free_at: f32,
}

struct World<'a> {
    run: &'a Run<'a>,
    spread: Spread<'a>,
    events: BinaryHeap<Reverse<(u32, u16, Event)>>,
    leaders: HashMap<usize, Leader>,
    machines: Vec<Machine>,
    relays: Vec<(Routes, Quotas, Reassigned)>,
    /// By set and position, whether the tree's relay has taken the fragment.
    is_taken: Vec<bool>,
    /// The fragments that substitutes have taken, each with its substitute.
    substituted: BTreeSet<(Fragment, u16)>,
    packets: u64,
    /// By slot and seat.
    monitors: Vec<Vec<Option<usize>>>,
    reports: BTreeMap<ReportId, RelayMonitor>,
    rng: ChaCha8Rng,
}

fn wire_ms(datagrams: usize, upload: Upload) -> f32 {
    millis(upload.time_for(datagrams as u64 * WIRE_BYTES))
}

pub fn spread<'a>(run: &'a Run<'a>) -> Spread<'a> {
    let zones = (0..).map(identity).zip(run.zones.iter().cloned()).collect();
    let routes = Routes::new(Some((run.network.list.clone(), identity(0))), Vec::new())
        .with_timing(run.slot_length().into())
        .with_permit_keys(Arc::new(AllKeys))
        .with_zones(&zones);
    let routes = if run.tree_only { routes } else { routes.with_old_members(BTreeSet::new()) };
    let routes = |node: usize| routes.of_member(node as u16);
    let relay = |node| (routes(node), Quotas::default(), Reassigned::default());
    let mut world = World {
        relays: (0..run.network.nodes.len()).map(relay).collect(),
        run,
        spread: Spread::new(run),
        events: BinaryHeap::new(),
        leaders: HashMap::new(),
        machines: vec![Machine::default(); run.network.nodes.len()],
        is_taken: vec![false; run.load.sets() * POSITIONS],
        substituted: BTreeSet::new(),
        packets: 0,
        monitors: vec![Vec::new(); run.leaders.len()],
        reports: BTreeMap::new(),
        rng: ChaCha8Rng::seed_from_u64(run.network.seed),
    };
    for &node in &run.leaders {
        let routes = routes(node);
        let leader =
            Leader { routes, leading: Leading::default(), answers: Vec::new(), free_at: 0.0 };
        if world.leaders.insert(node, leader).is_none() {
            world.at(0.0, node, Event::Step);
        }
    }
    (0..run.leaders.len()).for_each(|slot| world.plan_set(run.load.sets_of(slot).start));
    while let Some(Reverse((now, node, event))) = world.events.pop() {
        world.take(node.into(), event, f32::from_bits(now));
    }
    world.spread.fill_downlinks();
    world.spread
}

impl World<'_> {
    fn at(&mut self, time: f32, node: usize, event: Event) {
        if time < NEVER {
            self.events.push(Reverse((time.to_bits(), node as u16, event)));
        }
    }

    fn set_of(&self, fragment: Fragment) -> usize {
        self.run.load.sets_of(fragment.slot.into()).start + usize::from(fragment.number)
    }

    fn plan_set(&mut self, set: usize) {
        let (run, event) = (self.run, Event::Submit { set: set as u32 });
        self.at(run.sent_at(set) + run.check_ms, run.leaders[run.load.place_of(set).0], event);
    }

    fn relay_of(&self, fragment: Fragment) -> Option<usize> {
        let (SetKey { slot, index }, position) = fragment.place();
        let id = FragmentId { slot, set_index: index, position };
        self.run.network.list.tree(slot).first_hop(id).map(usize::from)
    }

    /// When a datagram arrives that leaves at `now`.
    fn carry(&mut self, from: usize, to: usize, now: f32) -> f32 {
        self.packets += 1;
        now + self.run.network.delay(from, to) + self.run.network.mishap(!self.packets, to)
    }

    fn take(&mut self, node: usize, event: Event, now: f32) {
        let run = self.run;
        match event {
            Event::Step | Event::Submit { .. } if run.is_down(node, now) => {}
            Event::Step | Event::Submit { .. } => {
                let mut leader =
                    self.leaders.remove(&node).expect("only leaders have these events");
                match event {
                    Event::Submit { set } => self.submit(node, &mut leader, set as usize, now),
                    _ => self.step(node, &mut leader, now),
                }
                self.leaders.insert(node, leader);
            }
            Event::Arrive(fragment, duty) => self.hold(node, fragment, duty, now),
            Event::Recover(fragment) => {
                let set = self.set_of(fragment);
                match self.spread.recovered_at(set, node) + run.check_ms {
                    at if at <= now => self.hold(node, fragment, Duty::Tree, now),
                    _ if now > run.sent_at(set) + AFTERMATH_MS => {}
                    at => self.at(at.min(now + RECOVERY_POLL_MS), node, event),
                }
            }
            Event::Report(id) => {
                let reports = self.reports.remove(&id).unwrap_or_default().take_reports();
                let leader = self.leaders.get_mut(&node).expect("only leaders choose monitors");
                for report in reports {
                    self.spread.bill.add_datagram(Item::Monitors, report.seal(&[0; 16]).len());
                    leader.leading.on_report(&report, duration(now));
                }
            }
            Event::Round => self.send_round(node, now),
            Event::Echo(fragment) => {
                let ((key, position), leader) = (fragment.place(), self.leaders.get_mut(&node));
                leader
                    .into_iter()
                    .for_each(|it| it.leading.on_echo(key, position, 0, duration(now)));
            }
        }
    }

    fn step(&mut self, node: usize, leader: &mut Leader, now: f32) {
        let (run, Leader { routes, leading, answers, .. }) = (self.run, &mut *leader);
        for (at, answer) in answers.extract_if(.., |it| it.0 <= now) {
            leading.liveness.on_answer(&answer, duration(at));
        }
        let starts = (0..run.leaders.len()).filter(|&slot| run.leaders[slot] == node);
        let starts = Vec::from_iter(starts.map(|slot| run.slot_start(slot)));
        if starts.iter().any(|&start| now < start && start <= now + millis(PROBE_AHEAD)) {
            for (peer, probe) in
                leading.liveness.due(&run.network.list, &identity(node), duration(now))
            {
                let there = self.carry(node, peer.into(), now);
                let is_dead = run.fault != Fault::Surprise && run.is_down(peer.into(), there);
                for _ in 0..if is_dead { 1 } else { 2 } {
                    self.spread.bill.add_datagram(Item::Probes, PROBE_BYTES);
                }
                let back = self.carry(peer.into(), node, there);
                let answer =
                    probe.answer(&identity(peer.into())).filter(|_| !is_dead && back < NEVER);
                answers.extend(answer.map(|answer| (back, answer)));
            }
        }
        let schedule = |slot| run.leader(slot);
        let overdue = leading.overdue(&mut Turn::new(routes, &schedule), duration(now));
        for (hop, fragment) in overdue {
            self.send(node, leader, hop, fragment, now);
        }
        if starts.iter().any(|&start| now < start + run.slot_ms + AFTERMATH_MS) {
            self.at(now + millis(PROBE_INTERVAL), node, Event::Step);
        }
    }

    fn submit(&mut self, node: usize, leader: &mut Leader, set: usize, now: f32) {
        let run = self.run;
        let (slot, number) = run.load.place_of(set);
        if set + 1 < run.load.sets_of(slot).end {
            self.plan_set(set + 1);
        }
        let (slot, number) = (slot as u16, number as u16);
        let fragments = Vec::from_iter((0..POSITIONS as u8).map(|position| Fragment {
            slot,
            number,
            position,
        }));
        let (schedule, has_upload) =
            (|slot| run.leader(slot), (leader.free_at as f32) < now + millis(DIRECT_BACKLOG));
        let mut turn = Turn::new(&leader.routes, &schedule);
        for (monitor, request) in
            leader.leading.choose_monitors(slot.into(), &mut turn, &mut self.rng, duration(now))
        {
            self.spread.bill.add_datagram(Item::Monitors, request.seal(&[0; 16]).len());
            let has_come = self.carry(node, monitor.into(), now) < NEVER;
            self.monitors[usize::from(slot)].push(has_come.then_some(monitor.into()));
        }
        let send = |it| Some((leader.leading.send(it, &mut turn, duration(now))?, it));
        let routed = Vec::from_iter(fragments.iter().filter_map(send));
        let direct =
            leader.leading.direct(&routed, &mut turn, duration(now)).filter(|_| has_upload);
        let understudies = match has_upload {
            true => leader.leading.understudies(&routed, &turn, duration(now)),
            false => Vec::new(),
        };
        let datagrams =
            routed.len() + understudies.len() + direct.as_ref().map_or(0, |it| it.1.len());
        let behind = (leader.free_at as f32 - now).max(0.0)
            + wire_ms(datagrams, run.network.nodes[node].upload);
        let lanes = leader.leading.lanes(&routed, &mut turn, duration(behind), duration(now));
        for (hop, &fragment) in routed {
            let is_coming = self.send(node, leader, hop, fragment, now);
            // A relay that does not get its fragment sends it once it has recovered the set, unless its leader steers.
            let is_left_out = |&relay: &usize| !is_coming || hop != Hop::Relay(relay as u16);
            if let Some(relay) = self.relay_of(fragment).filter(is_left_out)
                && !leader.routes.steers(&identity(node), slot.into())
                && relay != node
                && !run.withholds(relay, slot.into(), now)
            {
                self.at(now + run.network.delay(node, relay), relay, Event::Recover(fragment));
            }
        }
        for (next, fragments) in direct.into_iter() {
            for fragment in fragments {
                let at = self.send_one(node, leader, next.into(), now);
                self.spread.add_direct(set, fragment.position.into(), next.into(), at);
            }
        }
        for (hop, &fragment) in [understudies, lanes].concat() {
            self.send(node, leader, hop, fragment, now);
        }
    }

    fn send_one(&mut self, node: usize, leader: &mut Leader, to: usize, now: f32) -> f32 {
        self.spread.bill.add(Item::Leaders, 1, FRAGMENT_BYTES);
        let takes = wire_ms(1, self.run.network.nodes[node].upload).max(self.run.send_ms);
        leader.free_at = leader.free_at.max(now.into()) + f64::from(takes);
        self.carry(node, to, leader.free_at as f32)
    }

    /// Returns whether it will arrive.
    fn send(&mut self, node: usize, leader: &mut Leader, hop: Hop, it: Fragment, now: f32) -> bool {
        let (to, at) = match hop.peer().map(usize::from) {
            Some(to) => (to, self.send_one(node, leader, to, now) + self.run.check_ms),
            None => (node, now),
        };
        let duty = match hop {
            Hop::Lane(_) => Duty::Lane,
            Hop::Substitute(_) if self.relay_of(it) != Some(to) => Duty::Substitute,
            _ => Duty::Named,
        };
        self.at(at, to, Event::Arrive(it, duty));
        at < NEVER
    }

    /// A relay or a substitute takes its position once, and a lane's relay takes none of a set that it has recovered.
    fn hold(&mut self, node: usize, fragment: Fragment, duty: Duty, now: f32) {
        let (run, set) = (self.run, self.set_of(fragment));
        let leader = run.leaders[usize::from(fragment.slot)];
        if run.withholds(node, fragment.slot.into(), now) {
            if run.fault == Fault::Echo && duty != Duty::Lane {
                let at = self.carry(node, leader, now);
                self.at(at, leader, Event::Echo(fragment));
                self.report_by_monitors(
                    fragment,
                    |_, monitor| if run.faulty[monitor] { now } else { NEVER },
                );
            }
            return;
        }
        let is_new = match self.relay_of(fragment) == Some(node) {
            true => !std::mem::replace(
                &mut self.is_taken[set * POSITIONS + usize::from(fragment.position)],
                true,
            ),
            false if duty == Duty::Lane => self.spread.recovered_at(set, node) > now,
            false => self.substituted.insert((fragment, node as u16)),
        };
        let ((routes, quotas, reassigned), slot) = (&mut self.relays[node], fragment.slot.into());
        if is_new && quotas.spend(routes, slot, duty) {
            let waiting = (now, node, fragment, reassigned.judge(routes, slot, duty));
            let machine = &mut self.machines[run.network.nodes[node].machine];
            let is_hostile = run.load.is_hostile(fragment.slot.into());
            let rank = if is_hostile { 2 } else { usize::from(duty == Duty::Tree) };
            machine.waiting[rank].push_back(waiting);
            if machine.waiting.iter().map(VecDeque::len).sum::<usize>() == 1 {
                self.plan_round(node);
            }
        }
    }

    /// Has each of the slot's monitors report a fragment that reaches it at the time `arrival`.
    fn report_by_monitors(&mut self, fragment: Fragment, arrival: impl Fn(&Spread, usize) -> f32) {
        let (slot, gap) = (usize::from(fragment.slot), millis(REPORT_GAP));
        for seat in 0..self.monitors[slot].len() {
            let Some(node) = self.monitors[slot][seat] else { continue };
            let at = arrival(&self.spread, node);
            let id = (fragment.slot, seat as u8, (at / gap + 1.0) as u32);
            if at == NEVER || self.run.is_down(node, at) {
                continue;
            } else if !self.reports.contains_key(&id) {
                let (leader, request) =
                    (self.run.leaders[slot], MonitorMessage::request(slot as u64, id.1));
                let back_at = self.carry(node, leader, id.2 as f32 * gap);
                self.at(back_at, leader, Event::Report(id));
                self.reports.entry(id).or_default().on_request(&request, duration(at));
            }
            let (key, position) = fragment.place();
            self.reports.entry(id).or_default().on_fragment(key, position);
        }
    }

    fn plan_round(&mut self, node: usize) {
        let nodes = &self.run.network.nodes;
        let machine = &self.machines[nodes[node].machine];
        if let Some(&(held_at, relay, ..)) = machine.waiting.iter().flatten().next() {
            let due_at = machine.free_at.max(held_at + millis(batching_wait(nodes.len())));
            self.at(due_at, relay, Event::Round);
        }
    }

    /// Gathers a relay's fragments into a round, as the relay does. A machine sends one at a time.
    fn send_round(&mut self, relay: usize, now: f32) {
        let (run, nodes) = (self.run, &self.run.network.nodes);
        let machine = &mut self.machines[nodes[relay].machine];
        let audiences = [nodes.len() - 1, self.spread.zone_size(relay) - 1];
        let copy_ms =
            |duty| wire_ms(audiences[usize::from(duty == Duty::Lane)], nodes[relay].upload);
        // To all members, and to the zone.
        let (mut parts, mut round_ms) = ([(0.0, Vec::new()), (0.0, Vec::new())], 0.0);
        for waiting in &mut machine.waiting {
            while let Some((held_at, _, fragment, duty)) = waiting.pop_front_if(|it| {
                it.1 == relay
                    && (round_ms == 0.0 || round_ms + copy_ms(it.3) <= millis(LONGEST_ROUND))
            }) {
                if now <= held_at + millis(MAX_WAIT) && duration(round_ms) <= duty.patience() {
                    let part = &mut parts[usize::from(duty == Duty::Lane)];
                    (part.0, round_ms) = (part.0 + copy_ms(duty), round_ms + copy_ms(duty));
                    part.1.push((held_at, fragment));
                }
            }
        }
        for ((part, audience), item) in
            parts.iter_mut().zip(audiences).zip([Item::Relays, Item::Lanes])
        {
            self.spread.bill.add(item, part.1.len() * audience, FRAGMENT_BYTES);
            part.0 = part.0.max(run.send_ms * (audience * part.1.len().div_ceil(BATCH)) as f32);
        }
        machine.free_at = now + parts[0].0 + parts[1].0;
        let mut starts_at = now;
        for (is_lane, (part_ms, fragments)) in [false, true].into_iter().zip(parts) {
            self.packets += 1;
            let (order, per_member) =
                ((mix(self.packets, 3) as usize % ORDERS) as u16, part_ms / nodes.len() as f32);
            for (held_at, fragment) in fragments {
                let it = Broadcast { relay: relay as u16, order, held_at, starts_at, per_member };
                let (set, leader) =
                    (self.set_of(fragment), run.leaders[usize::from(fragment.slot)]);
                if is_lane {
                    self.spread.add_lane(set, fragment.position, it);
                    continue;
                }
                let packet = self.spread.add(set, fragment.position.into(), it);
                if relay != leader {
                    self.at(self.spread.arrival(packet, it, leader), leader, Event::Echo(fragment));
                }
                // As monitors, liars cover for each other and accuse all the rest.
                self.report_by_monitors(fragment, |spread, monitor| match run.fault {
                    Fault::Echo if run.faulty[monitor] => NEVER,
                    _ => spread.arrival(packet, it, monitor),
                });
            }
            starts_at += part_ms;
        }
        self.plan_round(relay);
    }
}
