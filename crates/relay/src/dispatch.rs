//! The relay's first thread. It turns the queue into rounds, sends them with as many helpers as
//! their size calls for, and probes before the node's own slots.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use keelway_fragment::PARITY_BYTES;
use keelway_intake::Relayed;
use keelway_peers::duty::WIRE_BYTES;
use keelway_peers::{Counter, PeerIndex, Priority};

use super::duty::{Duty, Quotas};
use super::forwarding::ForwardingBudget;
use super::leading::{DIRECT_BACKLOG, Turn};
use super::liveness::{PROBE_AHEAD, PROBE_INTERVAL};
use super::outlet::Outlet;
use super::round::{Datagram, Round};
use super::route::{FEW_MEMBERS, Hop, Routes, fragment_id, is_repaired};
use super::{MonitorMessage, Own, Shared, Slots};

/// A helper is woken for each so much of a round's cost: about a millisecond of CPU.
const COST_PER_THREAD: usize = 400;
/// How often an idle member looks for a coming slot of its own.
const IDLE_WAIT: Duration = Duration::from_millis(100);

/// Routing the host's fragments takes as long as sending them. So while more of them wait, this many rounds are
/// left to helpers, if each takes the upload no longer than this.
const HANDED_OVER: (usize, Duration) = (2, Duration::from_millis(2));

/// What one round sends down the tree.
#[derive(Default)]
struct Routed<'a> {
    hops: BTreeMap<Hop, Vec<&'a Relayed>>,
    monitor_requests: Vec<(PeerIndex, MonitorMessage)>,
    /// To the next leader.
    direct: Vec<(PeerIndex, Vec<&'a Relayed>)>,
}

impl<'a> Routed<'a> {
    fn add(&mut self, hop: Hop, fragment: &'a Relayed) {
        self.hops.entry(hop).or_default().push(fragment);
    }

    fn add_to(mut self, round: &mut Round, routes: &Routes, slots: &impl Slots) {
        for (monitor, request) in self.monitor_requests {
            let to = routes.addresses_of(Hop::Relay(monitor), request.slot, 0);
            routes
                .permit_key(monitor)
                .inspect(|key| round.add(vec![&request.seal(key)], &to, false));
        }
        let direct = self.direct.into_iter().map(|(next, it)| ((Hop::Relay(next), it), false));
        // The node's own duty takes longest, so it goes behind the first hops. Lanes go last.
        let later = self.hops.split_off(&Hop::Members);
        let [first, later] = [self.hops, later].map(|hops| hops.into_iter().map(|it| (it, true)));
        for ((hop, fragments), may_name) in first.chain(direct).chain(later) {
            for (to, fragments) in by_receivers(hop, fragments, routes, slots) {
                for it in &fragments {
                    keelway_stamps::relay_began(it.key.slot, it.key.index, it.position, to.len());
                }
                // Padding lets data and parity share a batch. Its copy is nothing beside so many sends.
                let pads = to.len() > FEW_MEMBERS && fragments.iter().any(|it| !it.is_data());
                let datagram = |it: &Relayed| {
                    if pads && it.is_data() {
                        let padding = &[0; PARITY_BYTES][it.bytes.len()..];
                        return Datagram::plain([&it.bytes, padding].concat().into());
                    }
                    let id = may_name.then(|| fragment_id(it.key, it.position));
                    Datagram {
                        bytes: it.bytes.clone(),
                        permit: id.and_then(|id| routes.permit(hop, id)),
                    }
                };
                round.add_shared(fragments.into_iter().map(datagram), &to, true);
            }
        }
    }
}

/// Groups fragments of any slots by who gets them, so that one send to a member serves many seats.
fn by_receivers<'a>(
    hop: Hop,
    mut fragments: Vec<&'a Relayed>,
    routes: &Routes,
    slots: &impl Slots,
) -> Vec<(Vec<SocketAddr>, Vec<&'a Relayed>)> {
    let Some(list) = &routes.list else { return Vec::new() };
    let own_zone = routes.me.and_then(|me| routes.zones.of(me));
    // The leader would take a lane's fragment for the echo of another relay.
    let left_out = |slot| {
        let leader = (hop == Hop::Zone).then(|| list.index_of(&slots.leader(slot)?)).flatten();
        leader.filter(|&it| routes.zones.of(it) == own_zone).map(|it| list.peer(it).address)
    };
    let mut groups = Vec::<(_, Vec<&Relayed>)>::new();
    fragments.sort_by_key(|it| it.key.slot);
    for of_slot in fragments.chunk_by(|a, b| a.key.slot == b.key.slot) {
        let slot = of_slot[0].key.slot;
        let receivers = (std::ptr::from_ref(list.tree(slot)), left_out(slot));
        match groups.iter_mut().find(|it| it.0 == receivers) {
            Some(group) => group.1.extend(of_slot),
            None => groups.push((receivers, of_slot.to_vec())),
        }
    }
    let with_addresses = |((_, left_out), fragments): (_, Vec<&'a Relayed>)| {
        let mut to = routes.addresses_of(hop, fragments[0].key.slot, rand::random());
        to.retain(|&to| Some(to) != left_out);
        (to, fragments)
    };
    groups.into_iter().map(with_addresses).collect()
}

pub(super) struct Dispatcher<S> {
    pub shared: Arc<Shared>,
    pub slots: S,
    pub outlet: Outlet,
    pub helpers: Vec<mpsc::SyncSender<Arc<Round>>>,
    pub quotas: Quotas,
    pub forwarding: ForwardingBudget,
}

impl<S: Slots> Dispatcher<S> {
    pub fn run(mut self) {
        let (mut routes, mut probe_at) = (self.shared.routes.load_full(), Duration::ZERO);
        let mut unsent = VecDeque::new();
        while self.shared.wait(routes.sends_probes.then(|| self.next_call(probe_at))) {
            routes = self.shared.routes.load_full();
            let (tip, now) = (self.slots.tip(), self.shared.now());
            if now >= probe_at {
                self.look_for_zone(&routes, tip, now);
                probe_at = now + self.probe(&routes, tip, now);
            }
            let (round, has_more_of_host) = self.next_round(&routes, tip, now);
            let round = Arc::new(round);
            let time = routes.upload().time_for(round.datagrams() as u64 * WIRE_BYTES);
            let is_handed_over = has_more_of_host && time <= HANDED_OVER.1;
            let kept = if is_handed_over { HANDED_OVER.0.min(self.helpers.len()) } else { 0 };
            self.helpers[..kept].rotate_right(kept.min(1));
            for helper in
                self.helpers.iter().take((round.cost() / COST_PER_THREAD).max(kept.min(1)))
            {
                let _ = helper.try_send(round.clone());
            }
            // This thread sends whatever no helper has taken by then, so one without a core holds up nothing.
            unsent.push_back(round);
            for round in unsent.drain(..unsent.len().saturating_sub(kept)) {
                self.shared.send(&round, &mut self.outlet);
            }
            keelway_stamps::relay_ended();
        }
    }

    /// Echoes are judged a few sets at a time, and not with a wake-up for each.
    fn next_call(&self, probe_at: Duration) -> Duration {
        let judge_at = self.shared.leading.lock().next_deadline().map(|at| at + PROBE_INTERVAL);
        judge_at.map_or(probe_at, |judge_at| judge_at.min(probe_at))
    }

    fn look_for_zone(&mut self, routes: &Routes, tip: u64, now: Duration) {
        let Some((member, on_zone)) = routes.member().zip(routes.on_zone.as_ref()) else { return };
        let mut zone_finder = self.shared.zone_finder.lock();
        routes.zones.name_of(member.1).inspect(|zone| zone_finder.resume(member.0, zone));
        let (before, probes, zone) =
            (zone_finder.zone(), zone_finder.due(member, tip, now), zone_finder.zone());
        drop(zone_finder);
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

    /// Also returns whether it has the host's fragments, and the next round is due already.
    fn next_round(&mut self, routes: &Routes, tip: u64, now: Duration) -> (Round, bool) {
        let (mut fragments, too_old) = self.shared.queue.lock().waiting.take(routes, tip, now);
        let mut is_leaders = self.shared.leader_test();
        fragments.retain(|it| is_leaders(&it.1));
        drop(is_leaders);
        self.shared.taken.notify_waiters();
        self.shared.counters.add(Counter::RelayDropped, too_old);

        // Every other node has what this one fetches to catch up.
        let is_old_news =
            fragments.iter().any(|it| is_repaired(&it.1)) && self.slots.is_catching_up();
        let is_wanted =
            |(_, it): &&(_, Relayed)| routes.is_fresh(it, tip) && !(is_old_news && is_repaired(it));
        let (own, others): (Vec<_>, Vec<_>) =
            fragments.iter().filter(is_wanted).partition(|it| self.shared.is_own(it.1.key.slot));
        let has_own = !own.is_empty();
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
            let forwarded = fragments.iter().filter(|it| it.0 != Duty::Late).map(|it| &it.1);
            self.add_forwarded(&mut round, routes, forwarded, now);
        }
        routed.add_to(&mut round, routes, &self.slots);
        let is_due =
            || self.shared.queue.lock().waiting.due_at.is_some_and(|at| at <= self.shared.now());
        (round, has_own && is_due())
    }

    /// Spares and `forward-to` may have no repair, so their fragments can't wait. Observers and transfers make room.
    fn add_forwarded<'a>(
        &mut self,
        round: &mut Round,
        routes: &Routes,
        fragments: impl Iterator<Item = &'a Relayed>,
        now: Duration,
    ) {
        let each = self.shared.queue.lock().waiting.times(routes).1;
        self.forwarding.note_duty(self.shared.uplink.lock().used(Priority::Duty), now);
        let (sent, left_out): (Vec<_>, Vec<_>) =
            fragments.partition(|it| self.forwarding.admits(it, each, now));
        self.shared.forwarded.fetch_add(sent.len() as u64, Relaxed);
        self.shared.uplink.lock().charge(Priority::Feed, each * sent.len() as u32, now);
        let datagram = |it: &Relayed| Datagram::plain(it.bytes.clone());
        round.add_shared(sent.into_iter().map(datagram), &routes.forward_to, false);
        if !left_out.is_empty() {
            self.shared.counters.add(Counter::RelayDropped, left_out.len());
            let local = routes.forward_to.iter().copied().filter(|to| to.ip().is_loopback());
            round.add_shared(left_out.into_iter().map(datagram), &Vec::from_iter(local), false);
        }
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
        let mut is_leaders = self.shared.leader_test();
        overdue.retain(|it| is_leaders(&it.1));
        let mut first_hops = Vec::new();
        own.sort_by_key(|it| it.key.slot);
        for fragments in own.chunk_by(|a, b| a.key.slot == b.key.slot) {
            routed.monitor_requests.extend(leading.choose_monitors(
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
            routed.direct.extend(direct);
            let behind = behind + routes.upload().time_for(datagrams as u64 * WIRE_BYTES);
            if has_time {
                first_hops.extend(leading.lanes(&sent, &mut turn, behind, now));
            }
            first_hops.extend([sent, understudies].concat());
        }
        self.shared.is_watching.store(leading.is_watching(), Relaxed);
        drop(leading);
        let mut substituted = 0;
        for (hop, it) in overdue.iter().map(|(hop, it)| (*hop, it)).chain(first_hops) {
            // The leader's node can be the substitute itself, and then needs no permit.
            let is_substitute = match hop {
                Hop::Members => !routes.relays(fragment_id(it.key, it.position)),
                _ => matches!(hop, Hop::Substitute(_)),
            };
            substituted += usize::from(is_substitute);
            routed.add(hop, it);
        }
        self.shared.counters.add(Counter::RelaySubstituted, substituted);
        routed
    }

    /// Where another leader's fragment goes, if the slot's quota lasts.
    fn hop_of(&mut self, routes: &Routes, duty: Duty, slot: u64) -> Option<Hop> {
        let hop = if duty == Duty::Lane { Hop::Zone } else { Hop::Members };
        let is_due = duty != Duty::None && routes.me.is_some();
        (is_due && self.quotas.spend(routes, slot, duty)).then_some(hop)
    }
}

#[cfg(test)]
mod tests {
    use keelway_fragment::{DATA_BYTES, SetKey};
    use keelway_intake::RelaySource;
    use keelway_peers::{Peer, PeerList};
    use keelway_signature::PublicKey;

    use super::*;

    #[derive(Clone)]
    struct NoLeaders;

    impl Slots for NoLeaders {
        fn tip(&self) -> u64 {
            0
        }

        fn leader(&self, _: u64) -> Option<PublicKey> {
            None
        }

        fn is_catching_up(&self) -> bool {
            false
        }
    }

    #[test]
    fn each_member_gets_the_fragments_of_sixteen_slots_in_one_send() {
        let peer = |n: u8| Peer::new(PublicKey([n; 32]), ([127, 0, 0, n], 1).into(), 1);
        let list = Arc::new(PeerList::new((1..=100).map(peer).collect()).unwrap());
        let routes = Routes::new(Some((list, PublicKey([1; 32]))), vec![]);
        let fragments = Vec::from_iter((0..16).map(|slot| Relayed {
            key: SetKey { slot, index: 0 },
            position: 0,
            bytes: vec![slot as u8; [DATA_BYTES, PARITY_BYTES][slot as usize % 2]].into(),
            signer: PublicKey([0; 32]),
            source: RelaySource::Recovered { repaired: false },
            permit: None,
            packets: 1,
        }));
        let (mut routed, mut round) = (Routed::default(), Round::new(routes.upload()));
        fragments.iter().for_each(|it| routed.add(Hop::Members, it));
        routed.add_to(&mut round, &routes, &NoLeaders);
        let sends = Vec::from_iter(std::iter::from_fn(|| round.take_share()).flatten());
        assert_eq!(sends.len(), 99);
        for (batch, _) in sends {
            assert_eq!(batch.datagrams(), 16);
            assert!(
                batch
                    .datagrams
                    .iter()
                    .zip(&fragments)
                    .all(|(it, of)| it.bytes.starts_with(&of.bytes))
            );
        }
    }
}
