//! Everything that a seed decides before a run starts.

use std::ops::Range;
use std::time::Duration;

use keelway_log::Options;
use keelway_testnet::traffic::{Chain, Lie, PeerLie, Seed, Shapes, Weather};
use keelway_types::{
    MemoryLimits, SlotChange, SlotLength, SlotTiming, VariantArray, WindowSettings,
};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::conduct::Conduct;
use crate::epochs::Epochs;
use crate::faults::Fault;
use crate::host::Host;
use crate::outage::{Outage, OutageKind};

/// The chain of every simulated node.
pub const CHAIN_VERSION: u16 = 7;
pub(crate) const FIRST_SLOT: u64 = 1000;
/// After the storm, for restarts and stalls to end before any block must complete.
const SETTLING_SLOTS: u64 = 2;
const CALM_SLOTS: u64 = 4;
const CLUSTER_ONE_IN: u32 = 5;
/// Of the clusters, one in this many is large, one has a long partition, and one is cramped.
const RARE_CLUSTER_ONE_IN: u32 = 6;
const LONG_PARTITION: Duration = Duration::from_secs(30);
const FLOODS: [Lie; 4] = [Lie::NeverFinish, Lie::WithholdFirst, Lie::TinySets, Lie::DataPrefixes];
const FLOODS_ONE_IN: u32 = 3;
const OUTAGE_ONE_IN: u32 = 3;
const FORKS_ONE_IN: u32 = 2;
/// How many blocks back a fork may start.
const DEEPEST_FORK: usize = 4;
const LONG_STORM_ONE_IN: u32 = 8;
const LONG_STORM_EXTRA_SLOTS: u64 = 40;
const SPARSE_ONE_IN: u32 = 16;
/// More skipped slots, and more runs of them, than a cursor can remember.
const SPARSE_EXTRA_SLOTS: u64 = 300;

/// The seeds from this one on cut many more commits short, so that torn sets meet lies and every other fault.
pub const FIRST_TEARING_SEED: u64 = 1_000_000_000;

/// One seed in this many has other slot lengths than the default.
const RETIMED_ONE_IN: u32 = 3;
const SLOT_MS: [u64; 8] = [100, 200, 200, 200, 300, 400, 1000, 2000];

/// One run's sizes, leaders and faults.
#[derive(Clone, Debug)]
pub struct Scenario {
    pub(crate) seed: Seed,
    pub(crate) chain: Chain,
    /// The lengths of the chain's slots, which every node is told.
    pub(crate) timing: SlotTiming,
    /// One entry for each node. A single node has no peers.
    pub(crate) conduct: Vec<Conduct>,
    /// What the nodes with [`Conduct::Lies`] do.
    pub(crate) peer_lies: Vec<PeerLie>,
    /// The leaders of these slots give their blocks to those nodes alone.
    pub(crate) hoarded: Vec<u64>,
    /// Without this, every node always has the whole schedule.
    pub(crate) epochs: Option<Epochs>,
    pub(crate) one_way: Duration,
    /// Slots from this one on have no faults and no loss.
    pub(crate) storm_ends: u64,
    /// From this slot until the storm ends, a cluster is split in two.
    pub(crate) long_partition: Option<u64>,
    /// A cluster whose window or log may be too short for repair. It need not complete any block.
    pub(crate) is_cramped: bool,
    /// Some nodes are away for several windows.
    pub(crate) outage: Option<Outage>,
    /// The validator beside each node, if it sets the tip or a root.
    pub(crate) host: Host,
    /// Blocks may have any size, so the checks whose time grows faster than that are off.
    pub(crate) is_measured: bool,
    pub(crate) weather: Weather,
    /// The share of sets of which too little arrives at first.
    pub(crate) starved_sets: f64,
    pub(crate) workers: usize,
    pub(crate) window: WindowSlots,
    pub(crate) memory: MemoryLimits,
    pub(crate) log_bytes: u64,
    /// Each run has only some kinds, so that the rare ones get to go deep.
    pub(crate) faults: Vec<Fault>,
    pub(crate) faults_per_slot: f64,
    /// For a fixed case: what happens to node 0, and for which slots.
    pub(crate) script: Vec<(Range<u64>, Fault)>,
    /// Every follower takes early ranges from the start, and every ledger runs ahead of its disk.
    pub(crate) is_all_early: bool,
}

impl Scenario {
    /// The scenario of this seed.
    pub fn new(seed: u64) -> Self {
        let rng = &mut Seed(seed).rng("timing", 0);
        let count = if rng.random_ratio(1, RETIMED_ONE_IN) { rng.random_range(1..=2) } else { 0 };
        let changes = [0, FIRST_SLOT + rng.random_range(0..48)].map(|from_slot| {
            let length = SlotLength::nearest(Duration::from_millis(pick(rng, &SLOT_MS)));
            SlotChange { from_slot, length }
        });
        let timing = SlotTiming::new(changes.into_iter().take(count));
        Self::with_timing(seed, timing.expect("the changes are in different slots"))
    }

    /// The scenario of this seed on a chain with these slot lengths.
    pub fn with_timing(seed: u64, timing: SlotTiming) -> Self {
        let (seed, shortest) = (Seed(seed), timing.shortest());
        let rng = &mut seed.rng("scenario", 0);
        let storm_ends = FIRST_SLOT + rng.random_range(8..32);
        let slots = FIRST_SLOT..storm_ends + shortest.scale(SETTLING_SLOTS) + CALM_SLOTS;
        let mut chain = Chain::honest(seed, CHAIN_VERSION, slots, rng.random_range(0..120_000));
        chain.shapes = pick(rng, &[Shapes::Even, Shapes::Mixed, Shapes::Mixed, Shapes::DataOnly]);
        chain.lies = [&Lie::CONFLICTS[..], &[Lie::Split]].concat();
        if rng.random_ratio(1, FLOODS_ONE_IN) {
            chain.lies.extend(FLOODS);
        }
        chain.lies.shuffle(rng);
        chain.lie_every = rng.random_range(2..8);
        let incomplete_bytes = pick(rng, &[512 << 10, 1 << 20, 64 << 20]);
        let mut scenario = Self {
            seed,
            chain,
            timing,
            conduct: vec![Conduct::Honest],
            peer_lies: Vec::new(),
            hoarded: Vec::new(),
            epochs: None,
            one_way: Duration::ZERO,
            storm_ends,
            long_partition: None,
            is_cramped: false,
            outage: None,
            is_measured: false,
            host: Host::default(),
            weather: Weather {
                loss: pick(rng, &[0.0, 0.2, 0.5]),
                longest_delay_us: pick(rng, &[1_000, 100_000, 2_000_000]),
                ..Weather::FULL
            },
            starved_sets: pick(rng, &[0.0, 0.1, 0.6]),
            workers: pick(rng, &[1, 1, 2, 5]),
            window: WindowSlots { behind: pick(rng, &[4, 10, 40]), ahead: rng.random_range(1..5) },
            memory: MemoryLimits {
                set_bytes: incomplete_bytes + pick(rng, &[0, 512 << 10]),
                ..MemoryLimits::default()
            },
            log_bytes: pick(rng, &[768 << 10, 2 << 20, 64 << 20]),
            faults: Fault::VARIANTS.iter().copied().filter(|_| rng.random_bool(0.4)).collect(),
            faults_per_slot: pick(rng, &[0.2, 1.0, 3.0]),
            script: Vec::new(),
            is_all_early: false,
        };
        scenario.window.behind = scenario.as_long_as(scenario.window.behind);
        scenario.window.ahead = scenario.as_long_as(scenario.window.ahead);
        if rng.random_ratio(1, OUTAGE_ONE_IN) {
            if rng.random_ratio(2, 3) {
                scenario.add_peers(rng.random_range(2..7), rng);
            }
            Outage::add_to(&mut scenario, rng);
        } else if rng.random_ratio(1, CLUSTER_ONE_IN) {
            scenario.make_cluster(rng);
        } else if rng.random_ratio(1, LONG_STORM_ONE_IN) {
            scenario.make_log_wrap_within_window();
        }
        let is_cut = scenario.outage.as_ref().is_some_and(|it| it.kind == OutageKind::CutOff);
        let is_tearing = seed.0 >= FIRST_TEARING_SEED;
        if (is_cut || is_tearing) && scenario.conduct.len() > 1 && seed.rng("sides", 0).random() {
            scenario.chain.lies = vec![Lie::Split];
        }
        if is_tearing {
            scenario.chain.lie_every = 2;
        }
        let is_sparse = scenario.outage.is_none()
            && scenario.long_partition.is_none()
            && seed.rng("sparse", 0).random_ratio(1, SPARSE_ONE_IN);
        if is_sparse {
            scenario.make_chain_long_and_light();
        }
        scenario.choose_leaders(rng);
        scenario.choose_parents(is_sparse, rng);
        scenario.give_split_blocks_two_parents(rng);
        scenario.add_liars(&mut seed.rng("liars", 0));
        if is_tearing {
            scenario.tear_more();
        }
        scenario
    }

    /// A gentle outage promises that no block is lost, so it keeps its faults.
    fn tear_more(&mut self) {
        if !self.outage.as_ref().is_some_and(|outage| outage.is_gentle) {
            let tearing = [Fault::FailedSync, Fault::CrashAtAStep].repeat(self.faults.len().max(1));
            self.faults.extend(tearing);
            self.faults_per_slot = 3.0;
        }
    }

    /// Whether some peer lies in its answers, some node may lack an epoch, or the sides of a
    /// partition get different versions.
    pub fn tests_trust(&self) -> bool {
        !self.peer_lies.is_empty() || self.epochs.is_some() || self.chain.lies == [Lie::Split]
    }

    /// In half of the clusters, as many members lie as stay under a third.
    fn add_liars(&mut self, rng: &mut impl Rng) {
        let honest = self.conduct.partition_point(|&it| it == Conduct::Honest);
        if honest > 2 && rng.random() {
            let count = pick(rng, &[1, 1, 2, PeerLie::ALL.len()]);
            self.peer_lies = PeerLie::ALL.choose_multiple(rng, count).copied().collect();
            // Only a forgery can show that a set went unchecked.
            self.peer_lies.extend(rng.random_ratio(1, 4).then_some(PeerLie::Resigns));
            self.conduct.truncate(honest);
            self.conduct.resize(honest + (honest - 1) / 2, Conduct::Lies);
            let odds = pick(rng, &[0.0, 0.0, 0.3]);
            let stormy = FIRST_SLOT..self.storm_ends;
            self.hoarded = stormy.filter(|_| rng.random_bool(odds)).collect();
        }
        // A block is not owed while it is unscheduled, and a gentle outage owes every block.
        let is_gentle = self.outage.as_ref().is_some_and(|outage| outage.is_gentle);
        if honest > 1 && !is_gentle && rng.random() {
            let epochs = Epochs::new(self, rng);
            self.script.push((epochs.stop.clone(), Fault::Stop));
            self.epochs = Some(epochs);
        }
    }

    /// Honest nodes with default settings, and no fault.
    pub(crate) fn calm(chain: Chain, nodes: usize) -> Self {
        Self {
            seed: chain.seed,
            storm_ends: chain.slots.start,
            chain,
            timing: SlotTiming::default(),
            conduct: vec![Conduct::Honest; nodes],
            peer_lies: Vec::new(),
            hoarded: Vec::new(),
            epochs: None,
            one_way: Duration::from_millis(20),
            long_partition: None,
            is_cramped: false,
            outage: None,
            host: Host::default(),
            is_measured: false,
            weather: Weather::CALM,
            starved_sets: 0.0,
            workers: 1,
            window: WindowSlots { behind: 150, ahead: 16 },
            memory: MemoryLimits::default(),
            log_bytes: 16 << 30,
            faults: Vec::new(),
            faults_per_slot: 0.0,
            script: Vec::new(),
            is_all_early: false,
        }
    }

    pub(crate) fn log_options(&self) -> Options {
        Options::new(CHAIN_VERSION, self.log_bytes)
    }

    fn choose_leaders(&mut self, rng: &mut impl Rng) {
        let honest = self.conduct.partition_point(|&it| it == Conduct::Honest);
        if self.conduct.len() > 1 {
            self.chain.leaders =
                self.chain.slots.clone().map(|_| rng.random_range(0..honest)).collect();
        }
    }

    /// Each side of a long partition builds on its own blocks. In some runs leaders also skip slots,
    /// fork, and name parents that never were.
    fn choose_parents(&mut self, is_sparse: bool, rng: &mut impl Rng) {
        let odds = if rng.random_ratio(1, FORKS_ONE_IN) { 0.12 } else { 0.0 };
        let skip_odds = if is_sparse { 0.7 } else { odds };
        let mut blocks: Vec<u64> = Vec::new();
        let mut empty = vec![0, FIRST_SLOT - 200, FIRST_SLOT - 1];
        for slot in self.chain.slots.clone() {
            let side = |slot| self.outage.as_ref()?.side_of_leader(&self.chain, slot);
            let is_in_reach =
                |&&block: &&u64| side(slot).zip(side(block)).is_none_or(|(a, b)| a == b);
            let back = if rng.random_bool(odds) { rng.random_range(1..=DEEPEST_FORK) } else { 0 };
            let parent = blocks.iter().rev().filter(is_in_reach).nth(back).copied();
            let named = match self.chain.lie(slot) {
                Some(lie) if lie.is_flood() => Some(FIRST_SLOT - 1),
                Some(_) => Some(parent.unwrap_or(FIRST_SLOT - 1)),
                None if rng.random_bool(skip_odds) && slot < self.calm_slots().start => None,
                None if rng.random_bool(odds / 2.0) => Some(pick(rng, &empty)),
                None => Some(parent.unwrap_or(FIRST_SLOT - 1)),
            };
            self.chain.parents.insert(slot, named);
            if self.chain.has_block(slot) { blocks.push(slot) } else { empty.push(slot) }
        }
    }

    /// One version of a split block keeps its parent, and the other forks. The chain builds on the first.
    fn give_split_blocks_two_parents(&mut self, rng: &mut impl Rng) {
        let chain = &mut self.chain;
        for slot in FIRST_SLOT..self.storm_ends {
            if chain.lie(slot) == Some(Lie::Split)
                && rng.random_ratio(2, 3)
                && let Some(usual) = chain.parent(slot)
                && let Some(other) = (FIRST_SLOT..usual)
                    .rev()
                    .filter(|&earlier| chain.has_block(earlier))
                    .nth(rng.random_range(0..DEEPEST_FORK))
            {
                let (first, second) = if rng.random() { (other, usual) } else { (usual, other) };
                chain.parents.insert(slot, Some(first));
                chain.rival_parents.insert(slot, second);
            }
        }
    }

    /// The true time at which the chain enters `slot`.
    pub(crate) fn start_of(&self, slot: u64) -> Duration {
        let (start, halt) = (self.timing.start_of(slot), self.halt());
        if start > halt.start { start + (halt.end - halt.start) } else { start }
    }

    /// The slot that the chain is in.
    pub(crate) fn tip(&self, now: Duration) -> u64 {
        let halt = self.halt();
        self.timing.slot_at(now - (now.clamp(halt.start, halt.end) - halt.start))
    }

    /// The length of that slot.
    pub(crate) fn slot_time(&self, now: Duration) -> Duration {
        self.timing.length_at(self.tip(now)).duration()
    }

    /// Enough slots to last as long as so many of the default length, and no fewer than those.
    pub(crate) fn as_long_as(&self, default_slots: u32) -> u32 {
        self.timing.shortest().scale(default_slots.into()) as u32
    }

    /// The time for which the chain stays in one slot. It is empty if the chain never halts.
    fn halt(&self) -> Range<Duration> {
        let halt = self.outage.as_ref().filter(|it| it.kind == OutageKind::Halt);
        let slots = halt.map_or(0..0, |it| it.slots.clone());
        self.timing.start_of(slots.start)..self.timing.start_of(slots.end)
    }

    /// Old blocks are then replayed after every record of them, their closing too, has been trimmed.
    fn make_log_wrap_within_window(&mut self) {
        self.lengthen_storm(LONG_STORM_EXTRA_SLOTS);
        (self.window.behind, self.log_bytes) = (100, 768 << 10);
    }

    /// No window keeps such a run, and small logs trim at different times.
    fn make_chain_long_and_light(&mut self) {
        self.lengthen_storm(SPARSE_EXTRA_SLOTS);
        self.chain.block_bytes /= 8;
        self.chain.lie_every *= 8;
        self.faults_per_slot /= 4.0;
        self.is_cramped |= self.conduct.len() > 1;
    }

    pub(crate) fn lengthen_storm(&mut self, slots: u64) {
        self.storm_ends += slots;
        self.chain.slots.end += slots;
    }

    /// Up to a third of the nodes are hostile. As a rule window and log keep the whole run, so that
    /// all of it can be repaired.
    fn make_cluster(&mut self, rng: &mut impl Rng) {
        let mut honest = rng.random_range(2..7);
        self.chain.block_bytes /= 2;
        match rng.random_range(0..RARE_CLUSTER_ONE_IN) {
            0 => (honest, self.chain.block_bytes) = (rng.random_range(10..20), 1),
            1 => {
                self.long_partition = Some(FIRST_SLOT + 4);
                let end = self.timing.slot_after(FIRST_SLOT + 4, LONG_PARTITION);
                self.lengthen_storm(end.saturating_sub(self.storm_ends));
                self.chain.block_bytes = 1;
            }
            2 => self.is_cramped = true,
            _ => {}
        }
        self.add_peers(honest, rng);
        if !self.is_cramped {
            (self.window.behind, self.log_bytes) = (self.as_long_as(150), 64 << 20);
        }
    }

    fn add_peers(&mut self, honest: usize, rng: &mut impl Rng) {
        // Or few clusters would see a split block.
        let lies = self.chain.lies.len();
        self.chain.lies.insert(rng.random_range(0..lies / 2), Lie::Split);
        let vices = &Conduct::VARIANTS[1..Conduct::Lies as usize];
        self.conduct = vec![Conduct::Honest; honest];
        self.conduct.extend((0..rng.random_range(0..=honest / 2)).map(|_| pick(rng, vices)));
        self.one_way = Duration::from_millis(pick(rng, &[1, 20, 75]));
    }

    /// Whether a node has too few honest peers to catch up with. It then tries a hostile one for 30 s
    /// after each start, and serves nobody meanwhile.
    pub(crate) fn waits_for_hostile_peers(&self) -> bool {
        self.conduct.iter().take(4).any(|&it| it != Conduct::Honest)
    }

    /// Whether every slot of the run can be judged by the node's own state when the calm ends.
    pub(crate) fn keeps_whole_run(&self) -> bool {
        !self.is_cramped && self.outage.is_none()
    }

    /// The slots whose honest blocks every node must deliver.
    pub(crate) fn calm_slots(&self) -> Range<u64> {
        self.storm_ends + self.timing.shortest().scale(SETTLING_SLOTS)..self.chain.slots.end
    }
}

pub(crate) fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}

/// A window that is counted in slots.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WindowSlots {
    pub behind: u32,
    pub ahead: u32,
}

impl From<WindowSlots> for WindowSettings {
    fn from(WindowSlots { behind, ahead }: WindowSlots) -> Self {
        Self::slots(behind, ahead)
    }
}
