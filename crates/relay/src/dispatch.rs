//! The relay's first thread. It turns the queue into rounds, sends them with as many helpers as
//! their size calls for, and probes before the node's own slots.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use keelway_fragment::PARITY_BYTES;
use keelway_intake::Relayed;
use keelway_signature::{PublicKey, Signer};

use super::liveness::{PROBE_AHEAD, PROBE_INTERVAL};
use super::outlet::Outlet;
use super::permit::Permits;
use super::round::Round;
use super::route::{FEW_MEMBERS, Hop, Routes, fragment_id, is_repaired};
use super::{Shared, Slots};
use keelway_peers::Counter;

/// A helper is woken for each so much of a round's cost: about a millisecond of CPU.
const COST_PER_THREAD: usize = 400;
/// How often an idle member looks for a coming slot of its own.
const IDLE_WAIT: Duration = Duration::from_millis(100);

/// A fragment, and where it goes in the tree, if anywhere.
type Routed = (Option<Hop>, Relayed);

pub(super) struct Dispatcher<S> {
    pub shared: Arc<Shared>,
    pub slots: S,
    pub outlet: Outlet,
    pub helpers: Vec<mpsc::SyncSender<Arc<Round>>>,
    pub permits: Permits,
}

impl<S: Slots> Dispatcher<S> {
    pub fn run(mut self) {
        let (mut routes, mut probe_at) = (self.shared.routes.load_full(), Duration::ZERO);
        while self.shared.wait(routes.signer.is_some().then(|| self.next_call(probe_at))) {
            let latest = self.shared.routes.load_full();
            if !Arc::ptr_eq(&latest, &std::mem::replace(&mut routes, latest.clone())) {
                self.permits = Permits::default();
            }
            let (tip, now) = (self.slots.tip(), self.shared.now());
            if now >= probe_at {
                probe_at = now + self.probe(&routes, tip, now);
            }
            let (fragments, too_old) = self.shared.queue.lock().waiting.take(&routes, tip, now);
            self.shared.counters.add(Counter::RelayDropped, too_old);
            let fragments = self.route(&routes, fragments, tip);
            let overdue = self.overdue(&routes, now);
            let round = Arc::new(self.plan(&routes, &fragments, &overdue));
            self.await_echoes(&routes, fragments, now);
            for helper in self.helpers.iter().take(round.cost() / COST_PER_THREAD) {
                let _ = helper.try_send(round.clone());
            }
            self.shared.send(&round, &mut self.outlet);
        }
    }

    /// Echoes are judged a few sets at a time, and not with a wake-up for each.
    fn next_call(&self, probe_at: Duration) -> Duration {
        let judge_at = self.shared.echoes.lock().next_deadline().map(|at| at + PROBE_INTERVAL);
        judge_at.map_or(probe_at, |judge_at| judge_at.min(probe_at))
    }

    fn route(&mut self, routes: &Routes, fragments: Vec<Relayed>, tip: u64) -> Vec<Routed> {
        // Every other node has what this one fetches to catch up.
        let is_old_news = fragments.iter().any(is_repaired) && self.slots.is_catching_up();
        let route = |it| {
            let is_wanted = routes.is_fresh(&it, tip) && !(is_old_news && is_repaired(&it));
            (is_wanted.then(|| self.hop(routes, &it)).flatten(), it)
        };
        fragments.into_iter().map(route).collect()
    }

    /// Only a member gets echoes.
    fn await_echoes(&self, routes: &Routes, mut fragments: Vec<Routed>, now: Duration) {
        fragments.retain(|(_, it)| self.shared.is_own(it.key.slot) && routes.own_entry().is_some());
        let mut echoes = self.shared.echoes.lock();
        for (hop, it) in fragments {
            let is_data = it.bytes.len() < PARITY_BYTES;
            match hop {
                Some(Hop::Members) => echoes.on_own_duty(it.key, is_data, now),
                Some(_) => echoes.on_sent(it.key, it.position, is_data, it, now),
                None => {}
            }
        }
    }

    /// The node's own fragments that have not come back in time, with where they go now.
    fn overdue(&mut self, routes: &Routes, now: Duration) -> Vec<Routed> {
        let mut echoes = self.shared.echoes.lock();
        let (repeated, rerouted) = (echoes.to_repeat(now), echoes.to_reroute(now));
        drop(echoes);
        let mut overdue: Vec<_> =
            repeated.into_iter().map(|it| (self.hop(routes, &it), it)).collect();
        for it in rerouted.iter().filter(|it| self.key_for(routes, it.key.slot).is_some()) {
            let hops = routes.second_hops(fragment_id(it.key, it.position), &|it| self.is_dead(it));
            overdue.extend(hops.into_iter().map(|hop| (Some(hop), it.clone())));
        }
        overdue
    }

    /// Returns the time until the next call.
    fn probe(&mut self, routes: &Routes, tip: u64, now: Duration) -> Duration {
        let slots = routes.timing.slots_covering(tip, PROBE_AHEAD);
        let mut coming = (1..=slots).map(|ahead| tip.saturating_add(ahead));
        let leader = coming.find_map(|slot| self.key_for(routes, slot));
        let Some((leader, list)) = leader.zip(routes.list.as_ref()) else {
            self.shared.liveness.lock().forget_if_stale(now);
            return IDLE_WAIT;
        };
        let probes = self.shared.liveness.lock().due(list, &leader.public(), now);
        let wait = if probes.is_empty() { IDLE_WAIT } else { PROBE_INTERVAL };
        for (peer, probe) in probes {
            self.outlet.send_probe(probe.to_bytes(), list.peer(peer).address);
        }
        wait
    }

    /// The node's key, if it is a listed member's and leads `slot`.
    fn key_for<'a>(&self, routes: &'a Routes, slot: u64) -> Option<&'a dyn Signer> {
        let me = routes.own_entry()?.identity;
        routes.signer.as_deref().filter(|_| self.slots.leader(slot) == Some(me))
    }

    fn plan(&mut self, routes: &Routes, fragments: &[Routed], overdue: &[Routed]) -> Round {
        let mut hops = BTreeMap::<_, Vec<_>>::new();
        for (hop, fragment) in overdue.iter().chain(fragments) {
            if let Some(hop) = *hop {
                hops.entry((hop, fragment.key.slot)).or_default().push(fragment);
            }
        }
        let mut round = Round::new(routes.upload());
        if !routes.forward_to.is_empty() {
            round.add(
                fragments.iter().map(|(_, it)| &it.bytes[..]).collect(),
                &routes.forward_to,
                false,
            );
        }
        for ((hop, slot), fragments) in hops {
            let mut to = routes.addresses_of(hop, slot);
            // Each relay starts at a random member, so that no member is last in every relay's round.
            let start = rand::random_range(0..to.len().max(1));
            to.rotate_left(start);
            let mut datagrams: Vec<_> = fragments.iter().map(|it| it.bytes.to_vec()).collect();
            if let Hop::Substitute(peer) = hop
                && let Some((list, key)) = routes.list.as_ref().zip(routes.signer.as_deref())
            {
                self.shared.counters.add(Counter::RelaySubstituted, fragments.len());
                for (datagram, fragment) in datagrams.iter_mut().zip(fragments) {
                    let id = fragment_id(fragment.key, fragment.position);
                    datagram.extend(self.permits.sign(id, &list.peer(peer).identity, key));
                }
            } else if to.len() > FEW_MEMBERS && datagrams.iter().any(|it| it.len() == PARITY_BYTES)
            {
                // Padding lets data and parity share a batch.
                datagrams.iter_mut().for_each(|datagram| datagram.resize(PARITY_BYTES, 0));
            }
            round.add(datagrams.iter().map(Vec::as_slice).collect(), &to, true);
        }
        round
    }

    fn is_dead(&self, peer: &PublicKey) -> bool {
        self.shared.liveness.lock().is_dead(peer, self.shared.now())
    }

    fn hop(&mut self, routes: &Routes, fragment: &Relayed) -> Option<Hop> {
        let id = fragment_id(fragment.key, fragment.position);
        if self.shared.is_own(id.slot) {
            let is_dead = |peer: &PublicKey| self.is_dead(peer);
            let hop = routes.first_hop(id, self.key_for(routes, id.slot).map(|_| &is_dead as _));
            // The leader's node can be the substitute itself, and then needs no permit.
            let is_substitute = hop == Some(Hop::Members) && !routes.relays(id);
            self.shared.counters.add(Counter::RelaySubstituted, is_substitute.into());
            return hop;
        }
        let is_named = |permits: &mut Permits| {
            let permit = fragment.permit.as_ref().filter(|_| routes.may_substitute(id))?;
            let (me, leader) = (routes.own_entry()?.identity, self.slots.leader(id.slot)?);
            Some(permits.check(id, &me, &leader, permit))
        };
        (routes.relays(id) || is_named(&mut self.permits) == Some(true)).then_some(Hop::Members)
    }
}
