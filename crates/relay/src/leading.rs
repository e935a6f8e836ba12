//! Where a leader's node sends its own fragments, and when it sends them again, without I/O.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::SetKey;
use keelway_peers::PeerIndex;
use keelway_peers::duty::WIRE_BYTES;
use keelway_signature::PublicKey;
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;

use crate::delivery_check::{DeliveryCheck, SEATS, Verdict};
use crate::echoes::{ECHO_WAIT, Echoes};
use crate::lanes::{Lane, Lanes};
use crate::liveness::Liveness;
use crate::monitor::MonitorMessage;
use crate::near::{Near, Standing};
use crate::route::{FEW_MEMBERS, Fitness, Hop, Routes, fragment_id};
use crate::shortfall::Shortfall;
use crate::silence::{Carrier, Silence};
use crate::zone_finder::NEAR;

/// The seat's next leader is looked for this many rounds ahead, which is a whole turn on Solana.
const TURN_ROUNDS: u64 = 4;
/// One position in so many may try a relay that is new or has been silent.
const TRIAL_ONE_IN: u8 = 4;
/// The next leader and lanes get every data fragment, and one in so many of the parity.
const COPIED_PARITY_ONE_IN: u8 = 4;
/// The next leader gets nothing directly while the leader's upload is this far behind, since the tree comes first.
pub const DIRECT_BACKLOG: Duration = Duration::from_millis(5);

/// Lanes come last, and get only what leaves the leader's or a relay's upload less far behind than this.
const LANE_BACKLOG: Duration = Duration::from_millis(3);

/// An overcommitted relay is given more only while its upload is at most this far behind.
const FULL_BACKLOG: Duration = Duration::from_millis(10);

/// A member that is further behind than this is not the first choice as a substitute.
const BUSY_BACKLOG: Duration = Duration::from_millis(4);
/// In a smaller cluster, every member can repair a hidden set from the leader.
const LEAST_MEMBERS_FOR_MONITORS: usize = 16;
/// Each monitor is the first near one of so many draws by stake, or else the nearest. Verdicts wait for the furthest.
const MONITOR_DRAWS: usize = 4;
/// A slot's monitors are heard until the node leads one that begins this much later, and for three rounds at least.
const HEARD_FOR: Duration = Duration::from_millis(1200);
const HEARD_ROUNDS: u64 = 3;

/// One of the leader's own fragments.
pub trait Own: Clone {
    /// Its set and its position.
    fn place(&self) -> (SetKey, u8);
    /// Whether it is data, and not parity.
    fn is_data(&self) -> bool;
    /// A part of its set's signature, which a stranger can't guess.
    fn tag(&self) -> u64;
    /// Gives it memory of its own, so that keeping it does not keep the host's whole request.
    fn detach(&mut self) {}
}

/// Whether a second copy of its set needs it. That has no faulty relays to outlast, only lost packets.
fn is_copied(fragment: &impl Own) -> bool {
    fragment.is_data() || fragment.place().1.is_multiple_of(COPIED_PARITY_ONE_IN)
}

/// What a leader's choices depend on, for the fragments that leave together.
pub struct Turn<'a> {
    routes: &'a Routes,
    leader: &'a dyn Fn(u64) -> Option<PublicKey>,
    /// The slot that the next fields are of.
    slot: Option<u64>,
    is_leader: bool,
    steers: bool,
    next_leader: Option<PeerIndex>,
}

impl<'a> Turn<'a> {
    /// `leader` is the schedule.
    pub fn new(routes: &'a Routes, leader: &'a dyn Fn(u64) -> Option<PublicKey>) -> Self {
        Self { routes, leader, slot: None, is_leader: false, steers: false, next_leader: None }
    }

    fn identity(&self, peer: PeerIndex) -> &'a PublicKey {
        &self.routes.list.as_ref().expect("an index is of the list").peer(peer).identity
    }

    fn go_to(&mut self, slot: u64) {
        if self.slot.replace(slot) != Some(slot) {
            let (present, me) =
                ((self.leader)(slot), self.routes.own_entry().map(|me| me.identity));
            let seats = self.routes.timing.length_at(slot).seats();
            let mut coming =
                (1..=TURN_ROUNDS).map(|ahead| (self.leader)(slot.saturating_add(ahead * seats)));
            let next = coming.find(|it| *it != present).flatten().filter(|&it| Some(it) != me);
            self.next_leader = next.and_then(|it| self.routes.list.as_ref()?.index_of(&it));
            self.is_leader = me.is_some() && me == present;
            self.steers = self.is_leader && me.is_some_and(|me| self.routes.steers(&me, slot));
        }
    }
}

/// What a leader's node has sent, and what it knows of its relays.
pub struct Leading<T> {
    /// Who answers probes.
    pub liveness: Liveness,
    silence: Silence,
    /// Each fragment with where it went first.
    echoes: Echoes<(Hop, T)>,
    near: Near,
    shortfall: Shortfall,
    /// By seat: its latest slot, when the host submitted that one's first set, and its lanes once a set needs them.
    lanes: BTreeMap<u64, (u64, Duration, Option<Lanes>)>,
    /// By slot.
    delivery_checks: BTreeMap<u64, Option<DeliveryCheck>>,
}

impl<T> Default for Leading<T> {
    fn default() -> Self {
        let (liveness, silence, echoes, near, shortfall, lanes, delivery_checks) =
            Default::default();
        Self { liveness, silence, echoes, near, shortfall, lanes, delivery_checks }
    }
}

impl<T: Own> Leading<T> {
    /// Call it before a slot's fragments are sent. The first time, it draws the slot's monitors.
    pub fn choose_monitors(
        &mut self,
        slot: u64,
        turn: &mut Turn<'_>,
        rng: &mut impl Rng,
        now: Duration,
    ) -> Vec<(PeerIndex, MonitorMessage)> {
        turn.go_to(slot);
        let length = turn.routes.timing.length_at(slot);
        let heard = length.slots_in(HEARD_FOR).max(HEARD_ROUNDS * length.seats());
        let is_new = !self.delivery_checks.contains_key(&slot)
            && self
                .delivery_checks
                .last_key_value()
                .is_none_or(|(&last, _)| last.saturating_sub(slot) < heard);
        let is_needed = turn.is_leader && turn.routes.members(slot) >= LEAST_MEMBERS_FOR_MONITORS;
        let Some((list, me)) = turn.routes.member().filter(|_| is_new && is_needed) else {
            return Vec::new();
        };
        // The next leader has its fragments from the leader.
        let suits = |&peer: &PeerIndex| {
            ![Some(me), turn.next_leader].contains(&Some(peer))
                && self.fitness(peer, turn, now) < Fitness::Silent
                && turn.routes.permit_key(peer).is_some()
        };
        let round_trip =
            |peer| self.liveness.round_trip(&list.peer(peer).identity).unwrap_or(ECHO_WAIT);
        let stakes = list.peers().iter().map(|peer| peer.stake_at(slot).unwrap_or(0) as f64);
        let by_stake = WeightedIndex::new(stakes).ok();
        let mut seats = Vec::new();
        for by_stake in by_stake.iter().cycle().take(16 * SEATS) {
            let draws =
                by_stake.sample_iter(&mut *rng).take(MONITOR_DRAWS).map(|it| it as PeerIndex);
            let new = draws.filter(|it| seats.len() < SEATS && !seats.contains(it) && suits(it));
            seats.extend(new.min_by_key(|&peer| round_trip(peer).max(NEAR)));
        }
        let seats = <[_; SEATS]>::try_from(seats).ok();
        let delivery_check = seats.map(|seats| {
            let longest = seats.map(round_trip).into_iter().max().unwrap_or_default();
            DeliveryCheck::new(seats.map(|it| list.peer(it).identity), longest.min(ECHO_WAIT))
        });
        self.delivery_checks.insert(slot, delivery_check);
        self.delivery_checks.retain(|&it, _| slot.saturating_sub(it) < heard);
        seats
            .into_iter()
            .flatten()
            .zip(0..)
            .map(|(to, seat)| (to, MonitorMessage::request(slot, seat)))
            .collect()
    }

    fn delivery_check(&mut self, slot: u64) -> Option<&mut DeliveryCheck> {
        self.delivery_checks.get_mut(&slot)?.as_mut()
    }

    /// Who must have sealed `report`.
    pub fn monitor(&mut self, report: &MonitorMessage) -> Option<PublicKey> {
        self.delivery_check(report.slot)?.monitors.get(usize::from(report.seat)).copied()
    }

    /// Takes a report that its [monitor](Self::monitor) has sealed.
    pub fn on_report(
        &mut self,
        &MonitorMessage { slot, seat, ref sets, .. }: &MonitorMessage,
        now: Duration,
    ) {
        for &(index, positions) in sets {
            let seen =
                self.delivery_check(slot).map(|it| it.on_report(seat.into(), index, positions));
            for position in seen.unwrap_or_default().iter() {
                self.on_verdict(SetKey { slot, index }, position, Verdict::Seen, now);
            }
        }
    }

    fn on_verdict(&mut self, key: SetKey, position: u8, verdict: Verdict, now: Duration) {
        self.silence.on_verdict(key, position, verdict, now);
        match verdict {
            Verdict::Seen => self.echoes.on_echo(key, position, now),
            _ if self.shortfall.went_near(key, position) => self.shortfall.on_unseen(key, position),
            // A few liars can be all of the near relays, but not all of the tree's.
            Verdict::Unmonitored => self.echoes.on_echo(key, position, now),
            _ => {}
        }
    }

    /// Second hops for those of these fragments that have just left for relays that hide theirs, or in heavy loss.
    pub fn understudies<'a>(
        &mut self,
        routed: &[(Hop, &'a T)],
        turn: &Turn<'_>,
        now: Duration,
    ) -> Vec<(Hop, &'a T)> {
        let understudy = |&(hop, fragment): &(Hop, &'a T)| {
            let ((key, position), list) = (fragment.place(), turn.routes.list.as_ref()?);
            let hides = |peer| self.silence.hides(&list.peer(peer).identity, now);
            let carrier =
                hop.peer().filter(|&it| hides(it) || turn.steers && self.near.is_lossy)?;
            let fitness = |it| self.fitness(it, turn, now);
            let hop =
                turn.routes.understudy(fragment_id(key, position), carrier, &fitness, &hides)?;
            let peer = list.peer(hop.peer()?);
            self.silence.on_doubled(key, position);
            self.silence.add_backlog(
                &peer.identity,
                turn.routes.copy_time(peer.upload, key.slot),
                now,
            );
            Some((hop, fragment))
        };
        routed.iter().filter_map(understudy).collect()
    }

    /// Chooses the fragment's first hop, and from now on waits for its echo.
    pub fn send(&mut self, fragment: &T, turn: &mut Turn<'_>, now: Duration) -> Option<Hop> {
        let (key, position) = fragment.place();
        turn.go_to(key.slot);
        if !turn.steers {
            let hop = self.first_hop(fragment, turn, now)?;
            self.watch(fragment, hop, turn, now);
            return Some(hop);
        }
        self.liveness.on_steered(now);
        let is_trial = position % TRIAL_ONE_IN == TRIAL_ONE_IN - 1;
        // Near relays may fail all at once, and the leader must then have all to send again.
        let near = match self.echoes.keep_whole(key, now) {
            true => self.near_hop(fragment, [is_trial, self.shortfall.trusts_untried()], turn, now),
            false => None,
        };
        let fitness = |peer| match self.fitness(peer, turn, now) {
            Fitness::Silent if is_trial && self.silence.is_retried(turn.identity(peer), now) => {
                Fitness::Busy
            }
            fitness => fitness,
        };
        let hop = near.or_else(|| turn.routes.fittest_hop(fragment_id(key, position), &fitness))?;
        let near = near.and_then(Hop::peer);
        let is_proven = near.is_some_and(|it| self.silence.is_proven(turn.identity(it), now));
        let due = self.watch(fragment, hop, turn, now);
        self.shortfall.on_sent(key, fragment.is_data(), now);
        near.inspect(|&relay| self.shortfall.on_near((key, position), relay, is_proven, due));
        Some(hop)
    }

    /// `None` if no member near the leader has room for it. A trial may go to one that is silent or
    /// untried, and with `takes_untried` any fragment may go to an untried one.
    fn near_hop(
        &mut self,
        fragment: &T,
        [is_trial, takes_untried]: [bool; 2],
        turn: &Turn<'_>,
        now: Duration,
    ) -> Option<Hop> {
        let ((key, position), routes) = (fragment.place(), turn.routes);
        let (id, list) = (fragment_id(key, position), routes.list.as_ref()?);
        self.near.refresh(routes, key.slot, &self.liveness, now);
        let standing = |peer| match self.silence.standing(turn.identity(peer), is_trial, now) {
            Standing::Untried(_) if !is_trial && !takes_untried => Standing::Unfit,
            Standing::Proven(_) | Standing::Untried(_)
                if turn.next_leader == Some(peer)
                    || !self.shortfall.admits(key, peer)
                    || self.liveness.is_dead(turn.identity(peer), now)
                    || routes.permit_key(peer).is_none() =>
            {
                Standing::Unfit
            }
            standing => standing,
        };
        let peer = self.near.choose(id, is_trial, routes, standing)?;
        let is_relay = list.tree(key.slot).is_relay(peer, id);
        Some(if is_relay { Hop::Relay(peer) } else { Hop::Substitute(peer) })
    }

    /// The `lost` positions of a short set, with where they go now.
    fn make_up(
        &mut self,
        key: SetKey,
        lost: Vec<u8>,
        turn: &mut Turn<'_>,
        now: Duration,
    ) -> Vec<(Hop, T)> {
        turn.go_to(key.slot);
        let kept = |at| self.sent(key, at).filter(|it| it.place().1 == at).cloned();
        let fragments = Vec::from_iter(lost.into_iter().filter_map(kept));
        let send = |fragment: T| {
            let id = fragment_id(key, fragment.place().1);
            // The tree's relay takes no permit for a set that it has recovered.
            let near = self
                .near_hop(&fragment, [false; 2], turn, now)
                .filter(|it| matches!(it, Hop::Substitute(_)));
            let relay = turn.routes.first_hop(id).and_then(Hop::peer);
            let fitness =
                |it| if Some(it) == relay { Fitness::Dead } else { self.fitness(it, turn, now) };
            let hop = near.or_else(|| turn.routes.fittest_hop(id, &fitness))?;
            self.watch(&fragment, hop, turn, now);
            Some((hop, fragment))
        };
        fragments.into_iter().filter_map(send).collect()
    }

    /// Notes that the fragment has left by `hop`, and returns when its echo is due.
    fn watch(&mut self, fragment: &T, hop: Hop, turn: &Turn<'_>, now: Duration) -> Duration {
        let ((key, position), routes) = (fragment.place(), turn.routes);
        // Only a member gets echoes.
        let Some((list, me)) = routes.member() else { return now };
        match hop {
            Hop::Members => self.echoes.on_own_duty(key, fragment.is_data(), now),
            _ => {
                self.echoes.on_sent(key, position, fragment.is_data(), (hop, fragment.clone()), now)
            }
        }
        if let Some(delivery_check) = self.delivery_check(key.slot) {
            // Monitors see only what has a ticket, which nothing from a relay without a record has.
            let is_judged = hop.peer().is_some_and(|peer| routes.permit_key(peer).is_some());
            delivery_check.on_sent(key.index, position, is_judged);
        }
        let carrier = hop.peer().map(|it| (it, list.peer(it))).map(|(index, peer)| Carrier {
            identity: &peer.identity,
            round_trip: self
                .liveness
                .round_trip(&peer.identity)
                .unwrap_or(ECHO_WAIT)
                .min(ECHO_WAIT),
            // A quarter stays free, or the backlog that the last leader has left would never shrink.
            copy_time: match routes.copy_time(peer.upload, key.slot) {
                time if routes.is_overcommitted(index, key.slot) => time * 4 / 3,
                time => time,
            },
        });
        let relay = list.tree(key.slot).first_hop(fragment_id(key, position));
        let replaced = relay.filter(|&relay| relay != me && Some(relay) != hop.peer());
        let replaced = replaced.map(|relay| &list.peer(relay).identity);
        self.silence.on_sent((key, position, fragment.tag()), carrier, replaced, now)
    }

    /// The next leader, and what it gets directly of these fragments of one slot, which have just been routed.
    pub fn direct<'a>(
        &self,
        routed: &[(Hop, &'a T)],
        turn: &mut Turn<'_>,
        now: Duration,
    ) -> Option<(PeerIndex, Vec<&'a T>)> {
        turn.go_to(routed.first()?.1.place().0.slot);
        let next = turn.next_leader.filter(|&it| self.fitness(it, turn, now) != Fitness::Dead)?;
        // A substitute that has recovered a set takes no permit for it.
        let permitted = routed.iter().filter(|it| it.0 == Hop::Substitute(next));
        let permitted = Vec::from_iter(permitted.map(|it| it.1.place().0));
        let is_wanted = |&&(hop, it): &&(Hop, &T)| {
            hop.peer().is_some_and(|peer| peer != next)
                && is_copied(it)
                && !permitted.contains(&it.place().0)
        };
        Some((next, routed.iter().filter(is_wanted).map(|it| it.1).collect()))
    }

    /// The lanes' copies of these fragments of one slot, which have just been routed. The leader's upload
    /// is so far `behind`, with what it must send of them already.
    pub fn lanes<'a>(
        &mut self,
        routed: &[(Hop, &'a T)],
        turn: &mut Turn<'_>,
        mut behind: Duration,
        now: Duration,
    ) -> Vec<(Hop, &'a T)> {
        let (routes, mut copies) = (turn.routes, Vec::new());
        let Some(slot) = routed.first().map(|it| it.1.place().0.slot) else { return copies };
        let seat = slot % routes.timing.length_at(slot).seats();
        let is_far = |it: &&(Hop, &T)| is_copied(it.1) && !self.shortfall.is_near(it.1.place().0);
        let taken = Vec::from_iter(routed.iter().filter(is_far).copied());
        turn.go_to(slot);
        let (Some(member), true) = (routes.member(), turn.is_leader) else { return copies };
        let latest = self.lanes.entry(seat).or_insert((slot, now, None));
        if latest.0 < slot {
            *latest = (slot, now, None);
        }
        if latest.0 > slot || taken.is_empty() || routes.zones.count() < 2 {
            return copies;
        }
        let known = latest.2.take().filter(|it| Arc::ptr_eq(&it.zones, &routes.zones));
        let new = || Lanes::new(member, &routes.zones, &self.liveness, (slot, latest.1));
        let mut lanes = known.unwrap_or_else(new);
        let slot_length = routes.timing.length_at(slot).duration();
        let are_open = lanes.are_open(slot_length, self.echoes.latest_took(), now);
        for lane in lanes.lanes.iter_mut().filter(|_| are_open) {
            behind += routes.upload().time_for(taken.len() as u64 * WIRE_BYTES);
            if behind > LANE_BACKLOG {
                break;
            }
            for set in taken.chunk_by(|a, b| a.1.place().0 == b.1.place().0) {
                let send = |it: &(Hop, &'a T)| {
                    Some((self.lane_hop(lane, *it, set.len(), turn, now)?, it.1))
                };
                copies.extend(set.iter().filter_map(send));
            }
        }
        self.lanes.insert(seat, (slot, lanes.began_at, Some(lanes)));
        copies
    }

    /// Where `lane` takes one of a set's so many `positions`, which has also left `by_tree`.
    fn lane_hop(
        &mut self,
        lane: &mut Lane,
        (by_tree, fragment): (Hop, &T),
        positions: usize,
        turn: &Turn<'_>,
        now: Duration,
    ) -> Option<Hop> {
        let ((key, position), list) = (fragment.place(), turn.routes.list.as_ref()?);
        let id = fragment_id(key, position);
        // A node passes a fragment on only once.
        let in_tree = [by_tree.peer(), list.tree(key.slot).first_hop(id)];
        let copy_time = |peer| {
            list.peer(peer).upload.time_for(turn.routes.zones.size_around(peer) as u64 * WIRE_BYTES)
        };
        let suits = |peer| {
            !in_tree.contains(&Some(peer))
                && self.silence.backlog(&list.peer(peer).identity, now).max(copy_time(peer))
                    <= LANE_BACKLOG
                && matches!(self.fitness(peer, turn, now), Fitness::Good | Fitness::Busy)
                && turn.next_leader != Some(peer)
                && turn.routes.permit_key(peer).is_some()
        };
        let has_echoed = |peer| self.silence.has_echoed(&list.peer(peer).identity);
        let peer = lane.choose(id, positions, suits, has_echoed)?;
        self.silence.add_backlog(&list.peer(peer).identity, copy_time(peer), now);
        Some(Hop::Lane(peer))
    }

    /// The fragments of lost sets, with where they go now.
    pub fn overdue(&mut self, turn: &mut Turn<'_>, now: Duration) -> Vec<(Hop, T)> {
        self.silence.expire(now);
        self.echoes.detach_old(now, |it| it.1.detach());
        for slot in Vec::from_iter(self.delivery_checks.keys().copied()) {
            for (index, position, verdict) in
                self.delivery_check(slot).map(|it| it.take_due(now)).unwrap_or_default()
            {
                self.on_verdict(SetKey { slot, index }, position, verdict, now);
            }
        }
        let mut overdue = Vec::new();
        for (key, lost) in self.shortfall.take_short(now) {
            overdue.extend(self.make_up(key, lost, turn, now));
        }
        for (first, fragment) in self.echoes.take_repeats(now) {
            let (key, position) = fragment.place();
            // What near relays lose is made up for above, and a relay drops a fragment that it has.
            if self.shortfall.went_only_near(key, position)
                || self.silence.is_doubled_and_back(key, position)
            {
                continue;
            }
            let Some(hop) = self.first_hop(&fragment, turn, now) else { continue };
            if hop != first {
                self.silence.on_rerouted(key, position);
            }
            let second = self.understudies(&[(hop, &fragment)], turn, now);
            overdue.extend(second.into_iter().map(|it| (it.0, fragment.clone())));
            overdue.push((hop, fragment));
        }
        for (first, fragment) in self.echoes.take_reroutes(now) {
            let (key, position) = fragment.place();
            turn.go_to(key.slot);
            if !turn.is_leader {
                continue;
            }
            let fitness = |peer| self.fitness(peer, turn, now);
            let hops = turn.routes.second_hops(fragment_id(key, position), first, &fitness);
            if !hops.is_empty() {
                self.silence.on_rerouted(key, position);
            }
            overdue.extend(hops.into_iter().map(|hop| (hop, fragment.clone())));
        }
        overdue
    }

    fn first_hop(&self, fragment: &T, turn: &mut Turn<'_>, now: Duration) -> Option<Hop> {
        let (key, position) = fragment.place();
        let id = fragment_id(key, position);
        turn.go_to(key.slot);
        match turn.is_leader {
            true => turn.routes.fittest_hop(id, &|peer| self.fitness(peer, turn, now)),
            false => turn.routes.first_hop(id),
        }
    }

    fn fitness(&self, peer: PeerIndex, turn: &Turn<'_>, now: Duration) -> Fitness {
        let Some(list) = &turn.routes.list else { return Fitness::Dead };
        match &list.peer(peer).identity {
            identity if self.liveness.is_dead(identity, now) => Fitness::Dead,
            identity if self.silence.is_silent(identity, now) => Fitness::Silent,
            _ => self.fitness_by_load(peer, turn, now).unwrap_or(match turn.next_leader {
                Some(next) if next == peer => Fitness::LeadsNext,
                _ => Fitness::Good,
            }),
        }
    }

    /// `None` if the member has room. In a small cluster, only a burst gives all members a backlog at once.
    fn fitness_by_load(&self, peer: PeerIndex, turn: &Turn<'_>, now: Duration) -> Option<Fitness> {
        let (routes, slot) = (turn.routes, turn.slot?);
        let member = routes.list.as_ref()?.peer(peer);
        let backlog = self.silence.backlog(&member.identity, now);
        if routes.is_overcommitted(peer, slot) {
            return Some(if backlog > FULL_BACKLOG { Fitness::Full } else { Fitness::Busy });
        }
        let is_busy = routes.members(slot) > FEW_MEMBERS && backlog > BUSY_BACKLOG;
        is_busy.then_some(Fitness::Busy)
    }

    /// The fragment that left at this position if it is still kept, or else another of its set.
    pub fn sent(&self, key: SetKey, position: u8) -> Option<&T> {
        self.echoes.sent(key, position).map(|it| &it.1)
    }

    /// Notes that a fragment with this [`Own::tag`] has come back.
    pub fn on_echo(&mut self, key: SetKey, position: u8, tag: u64, now: Duration) {
        if self.silence.on_echo((key, position, tag), now) {
            self.shortfall.on_echo(key, position, now);
            if self.delivery_check(key.slot).is_none_or(|it| it.on_echo(key.index, position, now)) {
                self.on_verdict(key, position, Verdict::Seen, now);
            }
        }
    }

    /// Whether any echo would count.
    pub fn is_watching(&self) -> bool {
        self.silence.is_watching() || self.echoes.is_waiting()
    }

    /// When [`Self::overdue`] may next have anything.
    pub fn next_deadline(&self) -> Option<Duration> {
        let verdicts =
            self.delivery_checks.values().flatten().filter_map(DeliveryCheck::next_deadline);
        verdicts.chain(self.echoes.next_deadline()).chain(self.shortfall.next_deadline()).min()
    }
}
