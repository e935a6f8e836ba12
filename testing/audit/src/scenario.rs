//! The workloads and faults that the audit runs, and what each must have put to the test.

use crate::record::{SECOND, SLOT_US};

/// How long a node is down in `catch-up`, and how long it then has.
pub const DOWNTIME_US: u64 = 30 * SECOND;
/// How long a node with small blocks has to fetch what it missed, before a wipe may undo that.
pub const FILLING_US: u64 = 8 * SECOND;
/// How long a node of a small cluster has to find a block, once the way to it is open.
pub const SEARCH_US: u64 = 25 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Name {
    /// A short run of one node, for two cores
    QuickNode,
    /// A short run of four nodes, for two cores
    QuickCluster,
    /// A short run of one node, and then requests and packets at each documented limit
    Edges,
    /// One node through outages of several windows, wipes and wrong clocks, among forks
    Gaps,
    /// Three nodes on a chain that is behind the clock, whose hosts go silent
    SilentHosts,
    /// Four nodes through outages of several windows, wipes and wrong clocks, among forks
    Outages,
    /// Four members that move, and a spare that takes over
    Moves,
    /// Four nodes through long partitions, in which a leader gives each side its own block
    Splits,
    /// One node that is killed while its syncs hang, and is then sent another version of a slot
    LostSyncs,
    /// Three nodes that are killed while their syncs hang
    LostSyncsCluster,
    /// Three nodes whose disks fill up, or are mounted over
    Disks,
    /// Four nodes that start on the last release, and are upgraded one at a time
    Upgrade,
    /// One node, and leaders who sign more for one slot than it may log or relay
    Sprawl,
    /// Five nodes with all of those faults but silent hosts, and partitions of several windows
    LongOutages,
    /// One node at full load, through 210 kills
    Load,
    /// One node at full load and with 256 MiB, through wipes, rollbacks and fetches
    LoadWipes,
    /// Three nodes with 40 MB blocks and 256 MiB, through wipes, rollbacks and fetches
    BigBlocks,
    /// The same with the least log that the documents ask for, so no trim is excused
    SizedLog,
    /// One node with little memory, lying leaders, wipes and an outage
    Hostile,
    /// Seven nodes with kills, wipes and partitions
    Cluster,
    /// Four nodes at full load, of which one is down for 30 s. For about 24 cores and 35 GB of disk
    CatchUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Kill,
    /// A kill, and a second one while the node mends its log.
    KillTwice,
    KillAll,
    /// No sync begins for a while, and then the node is killed.
    LostSyncs,
    Terminate,
    Pause,
    Wipe,
    /// A wipe of a node that then can't reach any peer.
    WipeAlone,
    RollBack,
    /// Down for longer than the window.
    Outage,
    /// The same, and a kill while the node fetches what it missed.
    OutageTwice,
    /// Down for longer than the window, and back on an empty disk.
    Replace,
    /// A wipe, after which the host sets its root at the first block.
    WipeAndRoot,
    /// One run with a clock that is minutes fast or slow.
    WrongClock,
    /// A wipe, and one run with a fast clock.
    WipeAndWrongClock,
    /// No host sets a tip for longer than the window, and one node is killed meanwhile.
    SilentHosts,
    /// A start at an address that no list has.
    Move,
    /// A second node runs with a member's key for a while.
    Twin,
    /// The spare takes its primary's place, and gives it back.
    Takeover,
    /// Down for 30 s, and then left alone for as long.
    Downtime,
    Partition,
    /// A partition for longer than the window.
    LongPartition,
    /// The same, between the halves to which a lying leader gives different versions.
    Split,
    /// The same, around one node.
    CutOff,
    /// Another program fills the disk, and the node is killed and started on it.
    FullDisk,
    /// A disk with another copy of the log is mounted over the running node's folder.
    MountOver,
    /// Such a copy is moved to that folder's path.
    MoveOver,
    /// A node of the last release starts again as this one.
    Upgrade,
}

#[derive(Clone)]
pub struct Scenario {
    pub nodes: usize,
    pub sets_per_block: usize,
    /// One slot in this many has a leader.
    pub block_every: u64,
    /// Lying leaders, all shapes, sets without parity, and a check of relay.
    pub varied: bool,
    pub hoarders: bool,
    /// Forks, children of withheld blocks, and fragments from the window's far end.
    pub forks: bool,
    pub host_sets_tip: bool,
    /// The log holds the whole run, so no outage may cost a block that a peer has.
    pub long_log: bool,
    /// By how many slots an outage outlasts the window.
    pub outage_slots: u64,
    /// No block builds on another, so a machine that has lost its memory can make any of them.
    pub unchained: bool,
    /// Recent blocks are fetched by id all along.
    pub fetches: bool,
    pub edges: bool,
    pub sprawl: bool,
    /// At the end a leader submits a block again after its slot has expired.
    pub resubmits: bool,
    /// Each node has just its prompt consumer.
    pub one_consumer: bool,
    /// Every block goes through node 0's API and the tree, so no set waits for repair by design.
    pub all_hosted: bool,
    pub bogus_per_slot: usize,
    pub sender_threads: usize,
    pub window_behind: u64,
    pub memory_limit_mib: u64,
    pub log_limit_mib: u64,
    /// Seconds without faults, at the start and again at the end.
    pub calm_s: u64,
    pub faults: &'static [(Fault, usize)],
    /// Divides those seconds, and the number of each fault.
    pub shorten: usize,
    pub mean_fault_gap_ms: u64,
    pub sleeper_s: u64,
    /// Whether promises of speed are held too. They need a machine with cores to spare.
    pub timed: bool,
    pub least_packets_per_s: u64,
    /// Checks that must have had something to look at.
    pub must_exercise: &'static [&'static str],
}

impl Scenario {
    /// The log that a node with peers needs: 160 s for a window of 60 s, in full 32:32 sets.
    pub fn sized_log_mib(&self) -> u64 {
        let window_bytes =
            self.sets_per_block as u64 * 30_816 * self.window_behind / self.block_every;
        (window_bytes * 160 / 60).div_ceil(1 << 20)
    }

    pub fn outage_us(&self) -> u64 {
        (self.window_behind + self.outage_slots) * SLOT_US
    }

    /// The number of the node that is in no peer list.
    pub fn spare(&self) -> Option<usize> {
        self.has(Fault::Takeover).then_some(self.nodes - 1)
    }

    pub fn window_us(&self) -> u64 {
        self.window_behind * SLOT_US
    }

    /// How many slots of full 32:32 sets the log's limit has room for.
    pub fn log_slots(&self) -> u64 {
        (self.log_limit_mib << 20) / (self.sets_per_block as u64 * 32_000) * self.block_every
    }

    pub fn has(&self, fault: Fault) -> bool {
        self.faults.iter().any(|&(it, _)| it == fault)
    }
}

impl Name {
    pub fn scenario(self) -> Scenario {
        use Fault::*;
        let quick = Scenario {
            nodes: 1,
            sets_per_block: 8,
            block_every: 1,
            varied: true,
            hoarders: false,
            forks: false,
            host_sets_tip: false,
            long_log: false,
            outage_slots: 8,
            unchained: false,
            fetches: false,
            edges: false,
            sprawl: false,
            resubmits: false,
            one_consumer: false,
            all_hosted: false,
            bogus_per_slot: 100,
            sender_threads: 1,
            window_behind: 15,
            memory_limit_mib: 256,
            log_limit_mib: 4,
            calm_s: 7,
            faults: &[
                (Kill, 8),
                (KillTwice, 1),
                (Pause, 1),
                (Wipe, 1),
                (RollBack, 1),
                (MoveOver, 1),
            ],
            shorten: 1,
            mean_fault_gap_ms: 400,
            sleeper_s: 12,
            timed: false,
            least_packets_per_s: 0,
            must_exercise: &["exact-bytes", "same-seq", "restart", "proofs", "relay", "counted"],
        };
        match self {
            Self::QuickNode => quick,
            Self::QuickCluster => Scenario {
                nodes: 4,
                sets_per_block: 4,
                window_behind: 40,
                log_limit_mib: 64,
                calm_s: 4,
                faults: &[(Kill, 3), (KillAll, 1), (Wipe, 1), (RollBack, 1)],
                must_exercise: &["exact-bytes", "complete", "caught-up", "fetch", "log-changed"],
                ..quick
            },
            Self::Gaps => Scenario {
                sets_per_block: 3,
                forks: true,
                long_log: true,
                outage_slots: 15,
                window_behind: 10,
                log_limit_mib: 256,
                calm_s: 5,
                faults: &[
                    (Outage, 2),
                    (Replace, 1),
                    (RollBack, 1),
                    (WrongClock, 2),
                    (WipeAndWrongClock, 1),
                ],
                mean_fault_gap_ms: 1500,
                must_exercise: &["no-silent-hole", "no-false-gap", "history", "fill-complete"],
                ..quick
            },
            Self::SilentHosts => Scenario {
                nodes: 3,
                host_sets_tip: true,
                resubmits: true,
                faults: &[(SilentHosts, 2), (Kill, 2), (Outage, 1), (Replace, 1)],
                must_exercise: &["no-silent-hole", "complete", "outage-filled", "resubmitted"],
                ..Self::Gaps.scenario()
            },
            Self::Outages => Scenario {
                nodes: 4,
                faults: &[
                    (OutageTwice, 1),
                    (Replace, 1),
                    (WipeAndRoot, 1),
                    (RollBack, 1),
                    (WrongClock, 2),
                ],
                must_exercise: &[
                    "no-false-gap",
                    "outage-filled",
                    "root-filled",
                    "history",
                    "unscheduled",
                ],
                ..Self::Gaps.scenario()
            },
            Self::Splits => Scenario {
                nodes: 4,
                // Long enough for an equivocation, of which one comes in 30 slots, to leave the window.
                outage_slots: 38,
                faults: &[(Split, 1), (CutOff, 1)],
                must_exercise: &["two-versions", "cut-off", "cut-off-endings", "late-bytes"],
                ..Self::Gaps.scenario()
            },
            Self::LostSyncs => Scenario {
                long_log: true,
                log_limit_mib: 256,
                faults: &[(LostSyncs, 4), (Kill, 2), (Pause, 1)],
                must_exercise: &["after-sync", "early-diverged", "follow-ancestors"],
                ..quick
            },
            Self::LostSyncsCluster => Scenario {
                nodes: 3,
                must_exercise: &["after-sync", "complete", "follow-ancestors"],
                ..Self::LostSyncs.scenario()
            },
            Self::Disks => Scenario {
                nodes: 3,
                sets_per_block: 6,
                window_behind: 25,
                log_limit_mib: 128,
                faults: &[(FullDisk, 2), (MountOver, 1), (Kill, 2)],
                must_exercise: &["full-disk", "log-kept", "own-folder", "complete"],
                ..Self::Gaps.scenario()
            },
            Self::Upgrade => Scenario {
                nodes: 4,
                faults: &[
                    (Upgrade, 4),
                    (Kill, 2),
                    (Outage, 2),
                    (Replace, 1),
                    (RollBack, 1),
                    (LongPartition, 1),
                ],
                must_exercise: &["complete", "outage-filled", "history", "fill-complete"],
                ..Self::Gaps.scenario()
            },
            Self::Moves => Scenario {
                nodes: 5,
                window_behind: 25,
                faults: &[(Move, 3), (Takeover, 2), (Twin, 1), (Kill, 3), (Wipe, 1)],
                must_exercise: &["moved", "takeover", "no-promotion", "twin", "complete"],
                ..Self::Gaps.scenario()
            },
            Self::LongOutages => Scenario {
                nodes: 5,
                timed: true,
                resubmits: true,
                sets_per_block: 12,
                log_limit_mib: 1024,
                faults: &[
                    (Outage, 2),
                    (OutageTwice, 2),
                    (LongPartition, 3),
                    (Replace, 2),
                    (WipeAndRoot, 1),
                    (RollBack, 2),
                    (WrongClock, 3),
                    (WipeAndWrongClock, 1),
                    (Move, 2),
                    (Kill, 4),
                    (KillAll, 1),
                ],
                ..Self::Outages.scenario()
            },
            Self::Edges => Scenario {
                varied: false,
                edges: true,
                // Consumers who come and go would blur the count of subscriptions.
                one_consumer: true,
                window_behind: 50,
                memory_limit_mib: 512,
                log_limit_mib: 128,
                calm_s: 2,
                faults: &[],
                must_exercise: &["most-sets", "cursors", "busy", "invalid", "outcomes", "window"],
                ..quick
            },
            Self::Sprawl => Scenario {
                edges: false,
                sprawl: true,
                log_limit_mib: 1024,
                must_exercise: &["slot-bounds"],
                ..Self::Edges.scenario()
            },
            Self::LoadWipes => Scenario {
                fetches: true,
                memory_limit_mib: 256,
                calm_s: 15,
                faults: &[(Wipe, 6), (RollBack, 6), (Kill, 6)],
                mean_fault_gap_ms: 5000,
                timed: false,
                must_exercise: &["log-changed", "complete", "fetch", "fetch-memory"],
                ..Self::Load.scenario()
            },
            // The log of the second is sized once the window is known.
            Self::BigBlocks | Self::SizedLog => Scenario {
                nodes: 3,
                block_every: 3,
                sender_threads: 3,
                window_behind: 40,
                faults: &[(Wipe, 4), (RollBack, 4), (Kill, 2), (Outage, 1)],
                least_packets_per_s: 0,
                must_exercise: &["log-changed", "caught-up", "fetch", "fetch-memory"],
                ..Self::LoadWipes.scenario()
            },
            Self::CatchUp => Scenario {
                nodes: 4,
                one_consumer: true,
                all_hosted: true,
                bogus_per_slot: 80_000,
                log_limit_mib: 8192,
                calm_s: 8,
                faults: &[(Downtime, 1)],
                least_packets_per_s: 198_000,
                must_exercise: &["complete", "catch-up-time", "peer-latency"],
                ..Self::Load.scenario()
            },
            Self::Load => Scenario {
                sets_per_block: 1300,
                varied: false,
                bogus_per_slot: 20_000,
                sender_threads: 6,
                window_behind: 150,
                memory_limit_mib: 512,
                log_limit_mib: 1024,
                calm_s: 25,
                faults: &[(Kill, 190), (KillTwice, 10), (Pause, 12), (Terminate, 5)],
                mean_fault_gap_ms: 750,
                sleeper_s: 20,
                timed: true,
                least_packets_per_s: 297_000,
                must_exercise: &["exact-bytes", "same-seq", "latency", "too-old", "counted"],
                ..quick
            },
            Self::Hostile => Scenario {
                sets_per_block: 100,
                hoarders: true,
                bogus_per_slot: 4000,
                sender_threads: 2,
                window_behind: 25,
                log_limit_mib: 64,
                calm_s: 25,
                faults: &[
                    (Kill, 30),
                    (KillTwice, 4),
                    (Terminate, 8),
                    (Pause, 4),
                    (Wipe, 3),
                    (RollBack, 3),
                    (Outage, 1),
                ],
                mean_fault_gap_ms: 1200,
                timed: true,
                must_exercise: &[
                    "proofs",
                    "drops",
                    "oldest-first",
                    "no-false-gap",
                    "relay",
                    "log-changed",
                ],
                ..quick
            },
            Self::Cluster => Scenario {
                nodes: 7,
                sets_per_block: 60,
                bogus_per_slot: 4000,
                window_behind: 75,
                memory_limit_mib: 256,
                log_limit_mib: 192,
                calm_s: 10,
                faults: &[
                    (Kill, 16),
                    (KillTwice, 3),
                    (KillAll, 2),
                    (Terminate, 2),
                    (Pause, 3),
                    (Wipe, 4),
                    (WipeAlone, 2),
                    (RollBack, 4),
                    (Partition, 4),
                ],
                mean_fault_gap_ms: 1200,
                sleeper_s: 70,
                timed: true,
                must_exercise: &["complete", "caught-up", "unready", "fetch", "proofs", "relay"],
                ..quick
            },
        }
    }
}
