//! What the simulator knows: the blocks that were signed, who holds them, and what state each node is in.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::OnceLock;
use std::time::Duration;

use keelway_testnet::traffic::{Chain, SignedBlock};
use parking_lot::{Mutex, MutexGuard};

use crate::consumers::Consumers;
use crate::disk::Drive;
use crate::rpc::RpcState;
use crate::scenario::{Role, Scenario, Source};
use crate::{leaders, os};

static SETUP: OnceLock<(Scenario, bool)> = OnceLock::new();
static WORLD: OnceLock<Mutex<World>> = OnceLock::new();

pub struct World {
    /// A slot counts as skipped until its leader signs.
    pub chain: Chain,
    pub signed: BTreeMap<u64, SignedBlock>,
    pub nodes: Vec<NodeState>,
    /// For each member, the node that has its place.
    pub places: Vec<usize>,
    /// When a spare took the place of node 0.
    pub taken_over_at: Option<Duration>,
    pub rpcs: BTreeMap<usize, RpcState>,
    /// Until when each pair of machines, the lower first, has a fault on a link between them.
    pub link_trouble: BTreeMap<(usize, usize), Duration>,
    pub counts: BTreeMap<String, u64>,
}

/// What a node's log is known to hold.
#[derive(Clone, Default)]
pub struct Holdings {
    /// The honest blocks, each with the time at which that was seen and the number of its event.
    pub blocks: BTreeMap<u64, (Duration, u64)>,
    /// The start of its window when it was first ready. It need not get older blocks.
    pub owed_from: Option<u64>,
    /// The tip at the first start on this disk. The host knows no earlier epoch.
    pub snapshot: Option<u64>,
}

/// One process of a node.
pub struct Life {
    pub process: os::Process,
    pub began: Duration,
    pub ended: Option<Duration>,
    /// When it first served consumers.
    pub caught_up: Option<Duration>,
    /// Why it is not ready, as of the last look.
    pub unready: Option<String>,
    /// What its status calls it, as of the last look.
    pub role: String,
    /// When it first knew of every member.
    pub met_all_at: Option<Duration>,
    /// The number of the last event that is in [`Holdings`].
    pub seen_seq: u64,
    pub must_stop: bool,
    pub has_stopped: bool,
}

#[derive(Default)]
pub struct NodeState {
    pub lives: Vec<Life>,
    pub drive: Drive,
    pub holdings: Holdings,
    pub consumers: Consumers,
    /// Until when its process is paused.
    pub paused_until: Duration,
    pub must_take_over: bool,
    pub must_follow_slowly: bool,
}

impl NodeState {
    pub fn life(&mut self) -> &mut Life {
        self.lives.last_mut().expect("it has been started")
    }

    pub fn is_running(&self) -> bool {
        self.lives.last().is_some_and(|life| life.ended.is_none())
    }

    /// Whether it has served all the time since then.
    pub fn has_served_since(&self, time: Duration) -> bool {
        let has_caught_up = |life: &Life| life.caught_up.is_some_and(|at| at <= time);
        self.is_running()
            && self.lives.last().is_some_and(has_caught_up)
            && self.paused_until <= time
    }
}

impl World {
    pub fn count(&mut self, what: impl Into<String>) {
        *self.counts.entry(what.into()).or_default() += 1;
    }

    pub fn honest_blocks(&self) -> impl DoubleEndedIterator<Item = u64> + Clone {
        self.signed.keys().copied().filter(|&slot| self.chain.is_honest(slot))
    }

    /// The slots whose signed blocks name a block of `slot` as their parent.
    pub fn children_of(&self, slot: u64) -> impl Iterator<Item = u64> {
        self.chain.parents.iter().filter(move |it| *it.1 == Some(slot)).map(|it| *it.0)
    }

    /// Whether a node is sure to have held a block ever since then. A small log may have trimmed it.
    pub fn has_held(&self, node: usize, slot: u64, since: Duration) -> bool {
        let seen = self.nodes[node].holdings.blocks.get(&slot);
        scenario().small_log != Some(node) && seen.is_some_and(|&(seen, _)| seen <= since)
    }

    /// Whether two nodes have had no fault between them since then.
    pub fn are_linked_since(&self, a: usize, b: usize, time: Duration) -> bool {
        self.link_trouble.get(&(a.min(b), a.max(b))).is_none_or(|&until| until <= time)
    }

    /// The slot from which on the node has been given every leader. It can't check older blocks.
    pub fn knows_leaders_from(&self, node: usize) -> u64 {
        let scenario = scenario();
        if scenario.source == Source::ClockAndSchedule {
            return 0;
        }
        let is_observer = matches!(scenario.roles[node], Role::Observer { .. });
        let givers = self.sources_of(node).into_iter().filter(|_| is_observer).chain([node]);
        let snapshots = givers.map(|it| self.nodes[it].holdings.snapshot.unwrap_or(scenario.tip()));
        let snapshot = snapshots.max().expect("there is one");
        let first = scenario.epoch_of(snapshot).start;
        match scenario.source {
            // It needs the leaders of its window, and also asks for the last epoch.
            Source::Rpcs(_) => {
                let tail = snapshot - scenario.slots_in(scenario.window_behind);
                scenario.epoch_of(tail.min(first - 1)).start
            }
            _ => first,
        }
    }

    /// Whether so many of the node's peers have held a block since then that one of them is in any share of the
    /// members that may stand for all: two thirds of a list, or five eighths of the stake without one.
    pub fn is_in_every_quorum(&self, node: usize, slot: u64, since: Duration) -> bool {
        let scenario = scenario();
        let holds = |&peer: &usize| self.has_held(peer, slot, since);
        let holders = self.sources_of(node).into_iter().filter(holds).count();
        let members = scenario.members + usize::from(scenario.liar().is_some());
        if scenario.joins_by_entrypoint { 8 * holders > 3 * members } else { 3 * holders > members }
    }

    /// Open bug 13004: whether the node's member has lost its disk along with another, and had yet to learn of every
    /// member at that time. Without a list, it can't tell the rest from validators that run no node.
    pub fn may_miss_members(&self, node: usize, time: Duration) -> bool {
        let scenario = scenario();
        let has_lost_disk = |&it: &usize| scenario.faults.iter().any(|fault| fault.has_wiped(it));
        let has_met_all = |it: usize| {
            let mut lives = self.nodes[it].lives.iter();
            let met_at = lives.rfind(|life| life.began <= time).and_then(|life| life.met_all_at);
            met_at.is_some_and(|at| at <= time)
        };
        let members = if self.places.contains(&node) { vec![node] } else { self.sources_of(node) };
        scenario.joins_by_entrypoint
            && self.places.iter().copied().filter(has_lost_disk).count() > 1
            && members.iter().any(|it| has_lost_disk(it) && !has_met_all(*it))
    }

    /// The nodes that this one asks for blocks.
    pub fn sources_of(&self, node: usize) -> Vec<usize> {
        match &scenario().roles[node] {
            Role::Observer { upstreams } => upstreams.iter().map(|&it| self.places[it]).collect(),
            _ if !self.places.contains(&node) => vec![self.places[0]],
            _ => self.places.iter().copied().filter(|&other| other != node).collect(),
        }
    }
}

pub fn create(scenario: Scenario, traces: bool) {
    let (scenario, _) = SETUP.get_or_init(|| (scenario, traces));
    WORLD.get_or_init(|| {
        Mutex::new(World {
            chain: leaders::chain(scenario),
            signed: BTreeMap::new(),
            nodes: scenario.roles.iter().map(|_| NodeState::default()).collect(),
            places: (0..scenario.members).collect(),
            taken_over_at: None,
            rpcs: scenario.rpcs().map(|machine| (machine, RpcState::default())).collect(),
            link_trouble: BTreeMap::new(),
            counts: BTreeMap::new(),
        })
    });
}

pub fn scenario() -> &'static Scenario {
    &SETUP.get().expect("the run has begun").0
}

/// Don't wait while you hold it, since the thread may be killed there.
pub fn world() -> MutexGuard<'static, World> {
    WORLD.get().expect("the run has begun").lock()
}

/// Prints a line if the run is traced.
pub fn trace(what: impl Display) {
    let line = format!("{:8.3} machine {}: {what}", os::now().as_secs_f64(), os::machine());
    if SETUP.get().is_some_and(|&(_, traces)| traces) {
        eprintln!("{}", line.trim_end());
    }
}

/// Ends the run, since a promise is broken.
pub fn fail(what: impl Display) -> ! {
    println!("at {:.3} s on machine {}: {what}", os::now().as_secs_f64(), os::machine());
    std::process::exit(1)
}
