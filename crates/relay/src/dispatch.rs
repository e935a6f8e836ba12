//! The relay's first thread. It turns the queue into rounds, sends them with as many helpers as
//! their size calls for, and probes before the node's own slots.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use keelway_fragment::PARITY_BYTES;
use keelway_intake::Relayed;
use keelway_peers::duty::WIRE_BYTES;
use keelway_peers::{Counter, PeerIndex, Priority};

use super::duty::{Duty, Quotas};
use super::leading::{DIRECT_BACKLOG, Turn};
use super::liveness::{PROBE_AHEAD, PROBE_INTERVAL};
use super::outlet::Outlet;
use super::round::Round;
use super::route::{FEW_MEMBERS, Hop, Routes, fragment_id, is_repaired};
use super::{Shared, Slots, Testimony};

/// A helper is woken for each so much of a round's cost: about a millisecond of CPU.
const COST_PER_THREAD: usize = 400;
/// How often an idle member looks for a coming slot of its own.
const IDLE_WAIT: Duration = Duration::from_millis(100);

/// What one round sends down the tree.
#[derive(Default)]
struct Routed<'a> {
    /// By hop and slot.
    hops: BTreeMap<(Hop, u64), Vec<&'a Relayed>>,
    summonses: Vec<(PeerIndex, Testimony)>,
    /// To the next leader, by slot.
    direct: Vec<(u64, PeerIndex, Vec<&'a Relayed>)>,
}

impl<'a> Routed<'a> {
    fn add(&mut self, hop: Hop, fragment: &'a Relayed) {
        self.hops.entry((hop, fragment.key.slot)).or_default().push(fragment);
    }

    fn add_to(mut self, round: &mut Round, routes: &Routes, slots: &impl Slots) {
        for (witness, summons) in self.summonses {
            let to = routes.addresses_of(Hop::Relay(witness), summons.slot, 0);
            routes
                .permit_key(witness)
                .inspect(|key| round.add(vec![&summons.seal(key)], &to, false));
        }
        let direct =
            self.direct.into_iter().map(|(slot, next, it)| (((Hop::Relay(next), slot), it), false));
        // The node's own duty takes longest, so it goes behind the first hops. Lanes go last.
        let later = self.hops.split_off(&(Hop::Members, 0));
        let [first, later] = [self.hops, later].map(|hops| hops.into_iter().map(|it| (it, true)));
        for (((hop, slot), fragments), may_name) in first.chain(direct).chain(later) {
            let mut to = routes.addresses_of(hop, slot, rand::random());
            if hop == Hop::Zone {
                // The leader would take it for the echo of another relay.
                let leader = slots.leader(slot).and_then(|it| routes.list.as_ref()?.find(&it));
                to.retain(|&to| leader.is_none_or(|leader| to != leader.address));
            }
            let datagram = |it: &&Relayed| {
                let permit = may_name.then(|| routes.permit(hop, fragment_id(it.key, it.position)));
                [&it.bytes[..], permit.flatten().as_slice().as_flattened()].concat()
            };
            let mut datagrams = Vec::from_iter(fragments.iter().map(datagram));
            if to.len() > FEW_MEMBERS && datagrams.iter().any(|it| it.len() == PARITY_BYTES) {
                // Padding lets data and parity share a batch.
                datagrams.iter_mut().for_each(|datagram| datagram.resize(PARITY_BYTES, 0));
            }
            round.add(datagrams.iter().map(Vec::as_slice).collect(), &to, true);
        }
    }
}

pub(super) struct Dispatcher<S> {
    pub shared: Arc<Shared>,
    pub slots: S,
    pub outlet: Outlet,
    pub helpers: Vec<mpsc::SyncSender<Arc<Round>>>,
    pub quotas: Quotas,
}

impl<S: Slots> Dispatcher<S> {
    pub fn run(mut self) {
        let (mut routes, mut probe_at) = (self.shared.routes.load_full(), Duration::ZERO);
        while self.shared.wait(routes.sends_probes.then(|| self.next_call(probe_at))) {
            routes = self.shared.routes.load_full();
            let (tip, now) = (self.slots.tip(), self.shared.now());
            if now >= probe_at {
                self.look_for_zone(&routes, tip, now);
                probe_at = now + self.probe(&routes, tip, now);
            }
            let round = Arc::new(self.next_round(&routes, tip, now));
            for helper in self.helpers.iter().take(round.cost() / COST_PER_THREAD) {
                let _ = helper.try_send(round.clone());
            }
            self.shared.send(&round, &mut self.outlet);
        }
    }

    /// Echoes are judged a few sets at a time, and not with a wake-up for each.
    fn next_call(&self, probe_at: Duration) -> Duration {
        let judge_at = self.shared.leading.lock().next_deadline().map(|at| at + PROBE_INTERVAL);
        judge_at.map_or(probe_at, |judge_at| judge_at.min(probe_at))
    }

    fn look_for_zone(&mut self, routes: &Routes, tip: u64, now: Duration) {
        let Some((member, on_zone)) = routes.member().zip(routes.on_zone.as_ref()) else { return };
        let mut compass = self.shared.compass.lock();
        routes.zones.name_of(member.1).inspect(|zone| compass.resume(member.0, zone));
        let (before, probes, zone) =
            (compass.zone(), compass.due(member, tip, now), compass.zone());
        drop(compass);
        for (peer, probe) in probes {
            self.outlet.send_probe(probe.to_bytes(), member.0.peer(peer).address);
        }
        zone.into_iter().filter(|it| Some(it) != before.as_ref()).for_each(&**on_zone);
    }

    /// Returns the time until the next call.
    fn probe(&mut self, routes: &Routes, tip: u64, now: Duration) -> Duration {
        let slots = routes.timing.slots_covering(tip, PROBE_AHEAD);
        let mut coming = (1..=slots).map(|ahead| self.slots.leader(tip.saturating_add(ahead)));
        let me = routes.own_entry().filter(|_| routes.sends_probes).map(|me| me.identity);
        let leader = me.filter(|_| coming.any(|leader| leader == me));
        let Some((leader, list)) = leader.zip(routes.list.as_ref()) else {
            self.shared.leading.lock().liveness.forget_if_stale(now);
            return IDLE_WAIT;
        };
        let probes = self.shared.leading.lock().liveness.due(list, &leader, now);
        let wait = if probes.is_empty() { IDLE_WAIT } else { PROBE_INTERVAL };
        for (peer, probe) in probes {
            self.outlet.send_probe(probe.to_bytes(), list.peer(peer).address);
        }
        wait
    }

    fn next_round(&mut self, routes: &Routes, tip: u64, now: Duration) -> Round {
        let (fragments, too_old) = self.shared.queue.lock().waiting.take(routes, tip, now);
        self.shared.counters.add(Counter::RelayDropped, too_old);

        // Every other node has what this one fetches to catch up.
        let is_old_news =
            fragments.iter().any(|it| is_repaired(&it.1)) && self.slots.is_catching_up();
        let is_wanted =
            |(_, it): &&(_, Relayed)| routes.is_fresh(it, tip) && !(is_old_news && is_repaired(it));
        let (own, others): (Vec<_>, Vec<_>) =
            fragments.iter().filter(is_wanted).partition(|it| self.shared.is_own(it.1.key.slot));
        let (own, mut overdue) = (own.into_iter().map(|it| &it.1).collect(), Vec::new());
        let mut routed = self.route_own(routes, own, &mut overdue, now);
        for (duty, fragment) in others {
            if let Some(hop) = self.hop_of(routes, *duty, fragment.key.slot) {
                routed.add(hop, fragment);
            }
        }

        let mut round = Round::new(routes.upload());
        self.shared.add_reports(&mut round, routes, now);
        if !routes.forward_to.is_empty() {
            let forwarded = fragments.iter().filter(|it| it.0 != Duty::Late);
            let datagrams = Vec::from_iter(forwarded.map(|it| &it.1.bytes[..]));
            self.shared.forwarded.fetch_add(datagrams.len() as u64, Relaxed);
            // They have no repair, so they can't wait. Observers and transfers make room for them.
            let each = self.shared.queue.lock().waiting.times(routes).1;
            self.shared.uplink.lock().charge(Priority::Feed, each * datagrams.len() as u32, now);
            round.add(datagrams, &routes.forward_to, false);
        }
        routed.add_to(&mut round, routes, &self.slots);
        round
    }

    /// Routes the host's fragments, behind those that have not come back in time.
    fn route_own<'a>(
        &self,
        routes: &Routes,
        mut own: Vec<&'a Relayed>,
        overdue: &'a mut Vec<(Hop, Relayed)>,
        now: Duration,
    ) -> Routed<'a> {
        let leader = |slot| self.slots.leader(slot);
        let mut turn = Turn::new(routes, &leader);
        let behind = self.shared.uplink.lock().free_at().saturating_sub(now);
        let has_time = !self.shared.queue.lock().waiting.is_crowded();
        let (mut routed, mut leading) = (Routed::default(), self.shared.leading.lock());
        *overdue = leading.overdue(&mut turn, now);
        let mut first_hops = Vec::new();
        own.sort_by_key(|it| it.key.slot);
        for fragments in own.chunk_by(|a, b| a.key.slot == b.key.slot) {
            routed.summonses.extend(leading.summon(
                fragments[0].key.slot,
                &mut turn,
                &mut rand::rng(),
                now,
            ));
            let send = |&it| Some((leading.send(it, &mut turn, now)?, it));
            let sent = Vec::from_iter(fragments.iter().filter_map(send));
            let direct = leading.direct(&sent, &mut turn, now).filter(|_| behind < DIRECT_BACKLOG);
            let understudies = match behind < DIRECT_BACKLOG {
                true => leading.understudies(&sent, &turn, now),
                false => Vec::new(),
            };
            let datagrams =
                sent.len() + understudies.len() + direct.as_ref().map_or(0, |it| it.1.len());
            routed.direct.extend(direct.map(|(next, it)| (fragments[0].key.slot, next, it)));
            let behind = behind + routes.upload().time_for(datagrams as u64 * WIRE_BYTES);
            if has_time {
                first_hops.extend(leading.lanes(&sent, &mut turn, behind, now));
            }
            first_hops.extend([sent, understudies].concat());
        }
        self.shared.is_watching.store(leading.is_watching(), Relaxed);
        drop(leading);
        for (hop, it) in overdue.iter().map(|(hop, it)| (*hop, it)).chain(first_hops) {
            // The leader's node can be the substitute itself, and then needs no permit.
            let is_substitute = match hop {
                Hop::Members => !routes.relays(fragment_id(it.key, it.position)),
                _ => matches!(hop, Hop::Substitute(_)),
            };
            self.shared.counters.add(Counter::RelaySubstituted, is_substitute.into());
            routed.add(hop, it);
        }
        routed
    }

    /// Where another leader's fragment goes, if the slot's quota lasts.
    fn hop_of(&mut self, routes: &Routes, duty: Duty, slot: u64) -> Option<Hop> {
        let hop = if duty == Duty::Lane { Hop::Zone } else { Hop::Members };
        let is_due = duty != Duty::None && routes.me.is_some();
        (is_due && self.quotas.spend(routes, slot, duty)).then_some(hop)
    }
}
