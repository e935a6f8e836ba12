//! The faults of a run. Each begins and ends within the storm, and they overlap freely.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use strum::{IntoStaticStr, VariantArray};
use tokio::time::sleep;

use crate::disk::{Troubles, copy_folder, data_dir};
use crate::rpc::RpcState;
use crate::scenario::{OUTSIDE, STORM, Scenario};
use crate::world::{World, scenario, trace, world};
use crate::{host, os};

#[derive(Clone, Copy, Debug, PartialEq, IntoStaticStr, VariantArray, clap::ValueEnum)]
pub enum Kind {
    /// The node is not started before the fault's end.
    LateStart,
    CleanStop,
    Kill,
    PowerCut,
    Wipe,
    /// The node comes back at another address.
    Move,
    /// The node is killed at the fault's end, and comes back with its disk as of the beginning.
    OldDisk,
    Pause,
    ReadErrors,
    SlowDisk,
    /// Between the victims and all other nodes.
    Cut,
    CutInbound,
    CutOutbound,
    SlowLinks,
    LossyLinks,
    SlowConsumers,
    WrongClock,
    RpcsLag,
    RpcsFail,
    RpcsHang,
    /// The first spare takes its primary's place, whoever the victims are.
    Takeover,
}

#[derive(Debug)]
pub struct Fault {
    pub kind: Kind,
    pub victims: Vec<usize>,
    pub time: Range<Duration>,
    /// From 0 to 1: how slow, how lossy or how wrong.
    pub strength: f64,
}

/// A seed has only some kinds of fault, so that those meet each other often. A fault often shares
/// its time or its victims with an earlier one, or strikes all that the earlier one spared.
pub fn draw(scenario: &Scenario, rng: &mut impl Rng) -> Vec<Fault> {
    let has_use = |kind: &Kind| match kind {
        Kind::RpcsLag | Kind::RpcsFail | Kind::RpcsHang => !scenario.rpcs().is_empty(),
        Kind::Takeover => !scenario.spares().is_empty(),
        Kind::Move => scenario.mover().is_some(),
        _ => true,
    };
    let usable = Vec::from_iter(Kind::VARIANTS.iter().copied().filter(has_use));
    let count = rng.random_range(2..=5);
    let kinds = Vec::from_iter(usable.choose_multiple(rng, count).copied());
    let (nodes, mut faults) = (scenario.roles.len(), Vec::<Fault>::new());
    for _ in 0..rng.random_range(2..=7) {
        let kind = *kinds.choose(rng).expect("there are some");
        let earlier = faults.choose(rng);
        let victims = match (earlier, rng.random_range(0..4)) {
            _ if kind == Kind::Move => Vec::from_iter(scenario.mover()),
            (Some(earlier), 0 | 1) => earlier.victims.clone(),
            (Some(it), 2) => (0..nodes).filter(|node| !it.victims.contains(node)).collect(),
            _ => {
                let count = rng.random_range(1..=nodes.div_ceil(2));
                rand::seq::index::sample(rng, nodes, count).into_vec()
            }
        };
        let begins = match (earlier, rng.random_range(0..4)) {
            _ if kind == Kind::LateStart => Duration::ZERO,
            (Some(earlier), 0) => earlier.time.start,
            (Some(earlier), 1) => earlier.time.end + Duration::from_secs_f64(rng.random()),
            _ => STORM.mul_f64(rng.random_range(0.0..0.8)),
        };
        let longest = *[1.0, 8.0, 30.0].choose(rng).expect("there are some");
        let ends = begins + Duration::from_secs_f64(rng.random_range(0.0..longest));
        let time = begins.min(STORM)..ends.min(STORM);
        let fault = Fault { kind, victims, time, strength: rng.random() };
        let follow_up = (fault.stops_nodes() && rng.random()).then(|| fault.follow_up(nodes, rng));
        faults.extend([fault].into_iter().chain(follow_up));
    }
    // A node that loses the record of a takeover needs an operator.
    if faults.iter().any(|fault| fault.kind == Kind::Takeover) {
        for fault in faults.iter_mut().filter(|it| matches!(it.kind, Kind::Wipe | Kind::OldDisk)) {
            fault.victims.retain(|&node| node != 0 && node != scenario.spares().start);
        }
    }
    faults
}

impl Fault {
    fn stops_nodes(&self) -> bool {
        use Kind::{CleanStop, Kill, LateStart, Move, PowerCut, Wipe};
        matches!(self.kind, LateStart | CleanStop | Kill | PowerCut | Wipe | Move)
    }

    /// Whether it has this node down now.
    pub fn keeps_down(&self, node: usize) -> bool {
        self.stops_nodes() && self.victims.contains(&node) && self.time.contains(&os::now())
    }

    /// Whether it has taken this node's disk by now.
    pub fn has_wiped(&self, node: usize) -> bool {
        let is_due =
            matches!(self.kind, Kind::Wipe | Kind::OldDisk) && self.time.start <= os::now();
        is_due && self.victims.contains(&node)
    }

    /// A fault that meets the victims as they start again, in their links or in all their peers.
    fn follow_up(&self, nodes: usize, rng: &mut impl Rng) -> Self {
        use Kind::{Cut, CutInbound, CutOutbound, Kill, Pause, ReadErrors, SlowDisk, SlowLinks};
        let kinds = [Cut, CutInbound, CutOutbound, SlowLinks, Kill, Pause, ReadErrors, SlowDisk];
        let begins = self.time.end.saturating_sub(Duration::from_millis(200));
        let begins = (begins + Duration::from_millis(rng.random_range(0..400))).min(STORM);
        Self {
            kind: *kinds.choose(rng).expect("there are some"),
            victims: (0..nodes).filter(|node| !self.victims.contains(node)).collect(),
            time: begins..begins + (STORM - begins).mul_f64(rng.random()),
            strength: rng.random(),
        }
    }

    /// Whether it has cut these nodes off from each other ever since then.
    pub fn has_separated(&self, a: usize, b: usize, since: Duration) -> bool {
        let is_throughout = self.time.start <= since && os::now() < self.time.end;
        self.kind == Kind::Cut
            && is_throughout
            && self.victims.contains(&a) != self.victims.contains(&b)
    }

    /// Whether it has made this node's reads fail at some time since then.
    pub fn has_failed_reads(&self, node: usize, since: Duration) -> bool {
        let is_meanwhile = self.time.start <= os::now() && self.time.end >= since;
        self.kind == Kind::ReadErrors && self.victims.contains(&node) && is_meanwhile
    }

    /// Begins it at its time, and ends it. Nodes that are down are started by [`host::supervise`].
    pub async fn inflict(&self) {
        sleep(self.time.start.saturating_sub(os::now())).await;
        trace(format_args!("{:?} of {:?} begins", self.kind, self.victims));
        world().count(format!("fault: {:?}", self.kind));
        let mut old_disks = Vec::new();
        for &node in self.victims.iter().filter(|_| self.kind == Kind::OldDisk) {
            let (state, copy) = (&world().nodes[node], tempfile::tempdir_in(".").expect("it may"));
            copy_folder(&data_dir(node), copy.path()).expect("the folder can be copied");
            old_disks.push((node, state.drive.log.snapshot(), state.holdings.clone(), copy));
        }
        self.switch(&mut world(), true);
        sleep(self.time.end.saturating_sub(os::now())).await;
        trace(format_args!("{:?} of {:?} ends", self.kind, self.victims));
        let world = &mut *world();
        self.switch(world, false);
        for (node, log, mut holdings, copy) in old_disks {
            // The node may have been without a block meanwhile.
            for (slot, (seen, _)) in &mut holdings.blocks {
                *seen = world.nodes[node].holdings.blocks.get(slot).map_or(os::now(), |it| it.0);
            }
            wipe(world, node);
            world.nodes[node].drive.log.rollback(&log);
            world.nodes[node].holdings = holdings;
            copy_folder(copy.path(), &data_dir(node)).expect("the folder can be copied");
        }
    }

    fn switch(&self, world: &mut World, is_on: bool) {
        let step = |count: u32| if is_on { count + 1 } else { count - 1 };
        match self.kind {
            Kind::RpcsLag => self.change_rpcs(world, |rpc| {
                rpc.lag_slots =
                    if is_on { (self.strength * self.strength * 400.0) as u64 } else { 0 };
            }),
            Kind::RpcsFail => self.change_rpcs(world, |rpc| rpc.failures = step(rpc.failures)),
            Kind::RpcsHang => self.change_rpcs(world, |rpc| rpc.hangs = step(rpc.hangs)),
            Kind::Takeover if is_on && world.places[0] == 0 => {
                world.nodes[scenario().spares().start].must_take_over = true;
            }
            _ => self.victims.iter().for_each(|&node| self.strike(world, node, is_on)),
        }
    }

    /// It strikes the first RPC, and the second too if it has several victims.
    fn change_rpcs(&self, world: &mut World, change: impl Fn(&mut RpcState)) {
        world.rpcs.values_mut().take(self.victims.len()).for_each(change);
    }

    fn strike(&self, world: &mut World, node: usize, is_on: bool) {
        let (state, step) = (&mut world.nodes[node], |n: u32| if is_on { n + 1 } else { n - 1 });
        let change_drive = |count: fn(&Troubles) -> &AtomicU32| {
            let count = count(&state.drive.troubles);
            count.store(step(count.load(Relaxed)), Relaxed);
        };
        let cut = |link: &mut os::Link| link.cuts = step(link.cuts);
        match self.kind {
            Kind::CleanStop if is_on && state.is_running() => state.life().must_stop = true,
            Kind::Kill if is_on => host::kill(state, node, false),
            Kind::PowerCut if is_on => host::kill(state, node, true),
            Kind::Wipe if is_on => wipe(world, node),
            Kind::Move if is_on => {
                host::kill(state, node, true);
                os::move_machine(node);
            }
            Kind::Pause if state.is_running() => {
                state.paused_until = state.paused_until.max(self.time.end);
                let is_paused = state.paused_until > os::now();
                state.life().process.pause(is_paused);
            }
            Kind::ReadErrors => change_drive(|it| &it.read_errors),
            Kind::SlowDisk => change_drive(|it| &it.slow_syncs),
            Kind::Cut => self.change_links(world, node, [true, true], cut),
            Kind::CutInbound => self.change_links(world, node, [true, false], cut),
            Kind::CutOutbound => self.change_links(world, node, [false, true], cut),
            Kind::SlowLinks => self.change_links(world, node, [true, true], |link| {
                link.bytes_per_s = is_on.then_some(8000 + (self.strength * 50_000.0) as u64);
            }),
            Kind::LossyLinks => self.change_links(world, node, [true, true], |link| {
                link.loss = if is_on { self.strength * 0.3 } else { 0.0 };
            }),
            Kind::SlowConsumers => {
                state.consumers.stalled_until = state.consumers.stalled_until.max(self.time.end);
            }
            Kind::WrongClock => os::set_clock_error(node, self.clock_error_ms() * i64::from(is_on)),
            _ => {}
        }
    }

    /// A clock that moves the tip stays within the window, as the guarantees ask.
    fn clock_error_ms(&self) -> i64 {
        let most_ms = if scenario().source.is_clock() { 5000.0 } else { 100_000.0 };
        ((self.strength * 2.0 - 1.0) * most_ms) as i64
    }

    fn change_links(
        &self,
        world: &mut World,
        node: usize,
        [inbound, outbound]: [bool; 2],
        change: impl Fn(&mut os::Link),
    ) {
        let others = (0..world.nodes.len()).chain(scenario().liar()).chain([OUTSIDE]);
        for other in others.filter(|other| !self.victims.contains(other)) {
            let until = world.link_trouble.entry((node.min(other), node.max(other))).or_default();
            *until = self.time.end.max(*until);
            for (from, to, is_hit) in [(other, node, inbound), (node, other, outbound)] {
                is_hit.then(|| os::change_link(from, to, &change));
            }
        }
    }
}

fn wipe(world: &mut World, node: usize) {
    let state = &mut world.nodes[node];
    host::kill(state, node, false);
    state.drive.log.wipe();
    state.holdings = Default::default();
    _ = std::fs::remove_dir_all(data_dir(node));
}
