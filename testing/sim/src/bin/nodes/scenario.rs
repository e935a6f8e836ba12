//! What a seed picks: the cluster, the chain, and the faults.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use keelway_testnet::traffic::{PeerLie, Seats, Seed, Shapes};
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use crate::faults::{self, Fault};
use crate::{os, outages};

/// Faults begin and end within this time.
pub const STORM: Duration = Duration::from_secs(40);
/// No run lasts longer.
pub const LONGEST_RUN: Duration = Duration::from_secs(180);
/// The members that all name as their entrypoints.
pub const ENTRYPOINTS: Range<usize> = 0..2;
/// The machine, and the number of the key, of the peer that lies.
pub const LIAR: usize = 50;
/// The machine of the RPC with the number 0. The nodes' machines are numbered from 0.
pub const FIRST_RPC: usize = 100;
/// The machine of the simulator itself, and of the leaders that lie.
pub const OUTSIDE: usize = 200;
/// From this seed on, hosts lead by `MayLead`, and there are [`outages`].
const FIRST_MAY_LEAD_SEED: u64 = 1_000_000_000;
const ROUNDS_PER_TURN: u64 = 4;
const LONGEST_SEAT_LAG: Duration = Duration::from_millis(140);
const PORT: u16 = 8002;
/// How far windows reach back. Outages outlast the shorter ones.
const WINDOWS: [Duration; 3] =
    [Duration::from_secs(8), Duration::from_secs(20), Duration::from_secs(60)];

#[derive(Clone, Debug, PartialEq)]
pub enum Role {
    Member,
    /// Of member 0.
    Spare,
    Observer {
        upstreams: Vec<usize>,
    },
}

/// Where members and spares get the tip and the leaders.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    ClockAndSchedule,
    ClockAndEpochs,
    HostAndEpochs,
    Rpcs(usize),
}

impl Source {
    pub fn is_clock(self) -> bool {
        matches!(self, Self::ClockAndSchedule | Self::ClockAndEpochs)
    }
}

#[derive(Debug)]
pub struct Scenario {
    pub seed: Seed,
    /// The members come first, and all have the same stake.
    pub roles: Vec<Role>,
    pub members: usize,
    pub source: Source,
    /// Otherwise there is a peer list.
    pub joins_by_entrypoint: bool,
    pub workers: usize,
    /// The length of a round.
    pub slot_time: Duration,
    pub seats: Seats,
    /// Its leaders sign nothing.
    pub empty_seat: Option<u64>,
    /// The slot at the start of the run.
    pub first_slot: u64,
    pub epoch_slots: u64,
    pub window_behind: Duration,
    pub block_bytes: usize,
    pub shapes: Shapes,
    pub has_lying_leaders: bool,
    /// If there are any, the list has one more member, which tells them.
    pub peer_lies: Vec<PeerLie>,
    /// A node whose log is trimmed within the run.
    pub small_log: Option<usize>,
    pub hosts_set_roots: bool,
    /// Otherwise an observer takes the chain's settings and tip from its upstreams.
    pub observers_use_clock: bool,
    /// The longest one-way delay.
    pub delay: Duration,
    /// Whether the RPCs refuse each node's calls beyond five a second.
    pub rpcs_throttle: bool,
    /// The share of the chain's rate at which a follower reads, once all else is checked.
    pub slow_follower: Option<f64>,
    /// Otherwise a host leads whenever its node is ready, on the newest block that it has.
    pub leads_by_may_lead: bool,
    /// No leader signs during this time.
    pub quiet: Range<Duration>,
    pub faults: Vec<Fault>,
}

impl Scenario {
    /// With `proposers`, the seed does not pick their number.
    pub fn new(seed: u64, proposers: Option<u64>) -> Self {
        let (seed, rng) = (Seed(seed), &mut Seed(seed).rng("whole nodes", 0));
        let leads_by_may_lead = seed.0 >= FIRST_MAY_LEAD_SEED;
        // A follower's speed is a share of a chain that fills every slot, which those hosts don't.
        let is_slow = rng.random_ratio(1, 10) && !leads_by_may_lead;
        let slow_follower = is_slow.then(|| rng.random_range(0.5..1.0));
        let sizes: &[usize] =
            if slow_follower.is_some() { &[1, 2] } else { &[1, 2, 2, 3, 3, 3, 4, 4, 5, 5, 6] };
        let members = *sizes.choose(rng).expect("there are some");
        let mut roles = vec![Role::Member; members];
        roles
            .extend(vec![Role::Spare; *[0, 0, 0, 0, 1, 1, 2].choose(rng).expect("there are some")]);
        if rng.random_ratio(1, 3) {
            let count = rng.random_range(1..=members.min(2));
            let upstreams = rand::seq::index::sample(rng, members, count).into_vec();
            roles.push(Role::Observer { upstreams });
        }
        let source = match rng.random_range(0..6) {
            0 => Source::ClockAndSchedule,
            1 => Source::ClockAndEpochs,
            2 | 3 => Source::HostAndEpochs,
            _ => Source::Rpcs(rng.random_range(1..=2)),
        };
        let mut scenario = Self {
            seed,
            roles,
            members,
            source,
            joins_by_entrypoint: source != Source::ClockAndSchedule && members > 1 && rng.random(),
            workers: if rng.random_ratio(1, 4) { 2 } else { 1 },
            slot_time: Duration::from_millis(if rng.random_ratio(1, 5) { 200 } else { 400 }),
            seats: Seats { term_rounds: ROUNDS_PER_TURN, ..Seats::default() },
            empty_seat: None,
            first_slot: rng.random_range(10_000..20_000),
            epoch_slots: if rng.random() { 128 } else { 1024 },
            window_behind: *WINDOWS.choose(rng).expect("there are some"),
            block_bytes: slow_follower.map_or(rng.random_range(1000..10_000), |_| 200_000),
            shapes: if slow_follower.is_some() { Shapes::Even } else { Shapes::Small },
            has_lying_leaders: rng.random_ratio(1, 5),
            peer_lies: Vec::new(),
            small_log: None,
            hosts_set_roots: rng.random_ratio(1, 4),
            observers_use_clock: source.is_clock() && rng.random(),
            delay: Duration::from_millis(*[1, 10, 60].choose(rng).expect("there are some")),
            rpcs_throttle: rng.random_ratio(1, 4),
            slow_follower,
            leads_by_may_lead,
            quiet: Range::default(),
            faults: Vec::new(),
        };
        if members >= 3 && !scenario.joins_by_entrypoint && rng.random_ratio(1, 3) {
            let count = rng.random_range(1..=3);
            scenario.peer_lies = PeerLie::ALL.choose_multiple(rng, count).copied().collect();
        }
        if scenario.window_behind == WINDOWS[0] && slow_follower.is_none() && rng.random() {
            scenario.small_log = Some(rng.random_range(0..scenario.roles.len()));
        }
        scenario.draw_seats(proposers);
        scenario.faults = faults::draw(&scenario, rng);
        if scenario.leads_by_may_lead {
            // The checks could not tell which version of a lie a leader should build on.
            scenario.has_lying_leaders = false;
            outages::add(&mut scenario, rng);
        }
        scenario
    }

    /// Solana, whose RPC some seeds have, has one seat.
    fn draw_seats(&mut self, proposers: Option<u64>) {
        let rng = &mut self.seed.rng("seats", 0);
        let drawn = if rng.random_ratio(1, 6) { rng.random_range(2..=5) } else { 1 };
        let count = proposers.unwrap_or(drawn);
        if count > 1 && self.rpcs().is_empty() && self.slow_follower.is_none() {
            self.seats = Seats { count, longest_lag: LONGEST_SEAT_LAG, surges: true, ..self.seats };
            self.empty_seat = rng.random_ratio(1, 3).then(|| rng.random_range(0..count));
            self.first_slot *= count;
            self.epoch_slots *= count;
            self.block_bytes += 1000 * count as usize;
        }
    }

    pub fn rpcs(&self) -> Range<usize> {
        FIRST_RPC..FIRST_RPC + if let Source::Rpcs(count) = self.source { count } else { 0 }
    }

    /// Whether the node's reads have failed at some time since then.
    pub fn has_failed_reads(&self, node: usize, since: Duration) -> bool {
        self.faults.iter().any(|fault| fault.has_failed_reads(node, since))
    }

    pub fn liar(&self) -> Option<usize> {
        (!self.peer_lies.is_empty()).then_some(LIAR)
    }

    pub fn spares(&self) -> Range<usize> {
        self.members..self.members + self.roles.iter().filter(|role| **role == Role::Spare).count()
    }

    /// The member that may move: one whose address no setting names.
    pub fn mover(&self) -> Option<usize> {
        let is_upstream = |member| {
            self.roles
                .iter()
                .any(|it| matches!(it, Role::Observer { upstreams } if upstreams.contains(&member)))
        };
        (ENTRYPOINTS.end..self.members).find(|&member| !is_upstream(member))
    }

    pub fn slots_in(&self, time: Duration) -> u64 {
        (time.as_nanos() / self.slot_time.as_nanos()) as u64 * self.seats.count
    }

    /// The first slot of the chain's true round.
    pub fn tip(&self) -> u64 {
        self.first_slot + self.slots_in(os::now())
    }

    pub fn start_of(&self, slot: u64) -> Duration {
        self.slot_time * ((slot - self.first_slot) / self.seats.count) as u32
    }

    /// Sleeps until the next round has begun, and returns its slots in the order in which they are sent.
    pub async fn next_round(&self) -> Vec<u64> {
        sleep(self.start_of(self.tip() + self.seats.count).saturating_sub(os::now())).await;
        let mut slots = Vec::from_iter(self.tip()..self.tip() + self.seats.count);
        slots.retain(|slot| self.empty_seat != Some(slot % self.seats.count));
        slots.sort_by_key(|&slot| self.seats.lag(slot));
        slots
    }

    /// Sleeps for as long as the slot's seat lags.
    pub async fn await_seat(&self, slot: u64) {
        let left = (self.start_of(slot) + self.seats.lag(slot)).saturating_sub(os::now());
        if !left.is_zero() {
            sleep(left).await;
        }
    }

    pub fn genesis_unix(&self) -> Duration {
        os::BOOT_UNIX - self.slot_time * (self.first_slot / self.seats.count) as u32
    }

    pub fn epoch_of(&self, slot: u64) -> Range<u64> {
        let first = slot / self.epoch_slots * self.epoch_slots;
        first..first + self.epoch_slots
    }
}

/// Where lists and settings say that the node or RPC on a machine is.
pub fn listed_address(machine: usize) -> SocketAddr {
    (os::first_address(machine), PORT).into()
}

/// Where it listens now.
pub fn address(machine: usize) -> SocketAddr {
    (os::address_of(machine), PORT).into()
}
