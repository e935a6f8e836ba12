//! The flags that describe a test.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::builder::ArgPredicate;
use clap::{ArgAction, ValueEnum, value_parser};
use serde::{Deserialize, Serialize};

use super::FaultKind;
use crate::traffic::{Lie, Shapes, Tactic};

/// How much honest traffic there is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Load {
    /// Small blocks, lying leaders and a little of every kind of hostile packet
    Light,
    /// 40 MB blocks and 50,000 bogus keys a second: 300,000 packets a second
    Full,
    /// 40 MB blocks in 200 ms slots, heard 2.4 times, and 50,000 bogus keys a second: a million packets a second
    Peak,
    /// 16 proposers with up to 10 MB in each round of 50 ms, heard 2.4 times, and 50,000 bogus keys a second: 850,000 packets a second
    Round,
    /// A tenth of those bytes, and now and then a block of twenty times its usual size
    QuietRound,
    /// Five idle seconds, then 500,000 packets a second for 40 ms
    Burst,
}

/// How blocks get to the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Feed {
    /// Nodes have no peers, and each is sent everything, with loss, duplicates and delay
    Direct,
    /// Nodes lead in turn: each block is submitted to one node, which sends it into the tree
    Submit,
    /// The testnet sends each fragment into the tree, and to the leader's node
    Tree,
}

/// How stake is shared among the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Stakes {
    /// As on a real chain, where the top tenth hold two thirds
    Real,
    /// The same for all
    Equal,
}

/// The call that a consumer makes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Stream {
    /// Every event, with a cursor
    #[default]
    Subscribe,
    /// The chain, once it is durable
    Follow,
    /// The chain, with ranges that don't wait for the disk
    Early,
}

/// Which of the testnet's own rights a node keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Rights {
    /// All of them
    #[default]
    All,
    /// Only CAP_NET_ADMIN, which allows large socket buffers
    Buffers,
    /// None
    None,
}

/// Something to add to the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Attack {
    /// 500,000 bogus keys a second, over the whole window
    BogusWide,
    /// 500,000 bogus fragments a second, all for the last set of the current slot
    BogusOneSet,
    /// 500,000 forgeries a second, in groups of --siblings under one bogus root
    Siblings,
    /// 100,000 old fragments a second
    Replays,
    /// 700,000 more packets a second: 400,000 bogus keys, 200,000 forgeries of real sets, 100,000 replays
    Flood,
    /// 1.4 million more packets a second, of every hostile kind. With peak load that fills 25 Gbit/s
    PeakFlood,
    /// A second consumer of node 0 stops reading for a minute, or for most of a shorter run
    StalledConsumer,
    /// A second consumer of node 0 reads the whole log, starting halfway through the run
    BacklogReader,
    /// Each node also has a consumer of `Follow`
    Followers,
    /// Each node also has a consumer of `Follow` with early ranges
    EarlyFollowers,
    /// Every fragment of each honest block comes again 2 s later, as from a feed with a loop
    LoopedBlocks,
    /// The first set of each block comes late by --late-set-ms, and releases the sets that wait for it
    LateSet,
    /// Every honest block comes 2 s after its slot, as it does at a node whose clock is fast
    LateBlocks,
    /// Each honest packet is delayed by up to 150 ms, as if every position had a relay of its own
    Scatter,
    /// Another writer syncs 32 MiB at a time to the same disk, and a bare synced write is timed beside it
    BusyDisk,
}

/// What to test.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Node processes; more than one form a cluster
    #[arg(long, default_value_t = 4, default_value_if("member", ArgPredicate::IsPresent, "1"), value_name = "N", value_parser = value_parser!(u16).range(1..=10_000))]
    pub nodes: u16,
    /// Further nodes that have no stake. They get the same checks and faults
    #[arg(long, default_value_t = 0, value_name = "N", value_parser = value_parser!(u16).range(..=6_000))]
    pub observers: u16,
    /// Nodes get no peer list, and join through the first N members; observers find their upstreams there
    #[arg(long, default_value_t = 0, value_name = "N", conflicts_with_all = ["upgrade_from", "member", "hostile", "dead", "upload"])]
    pub entrypoints: u16,
    /// How long leaders send
    #[arg(long, default_value = "14", value_name = "S", value_parser = seconds)]
    pub seconds: Duration,
    /// How much traffic
    #[arg(
        long,
        default_value = "light",
        default_value_if("member", ArgPredicate::IsPresent, "full")
    )]
    pub load: Load,
    /// Gives the keys, the bytes, the losses and the faults
    #[arg(long, default_value_t = 1, value_name = "X")]
    pub seed: u64,

    /// Length of a slot or round; each has the load's whole block [default: 200 at peak load, 50 at round loads]
    #[arg(long, default_value_t = 400, default_value_ifs([("load", "peak", "200"), ("load", "round", "50"), ("load", "quiet-round", "50")]), value_name = "MS", value_parser = value_parser!(u16).range(50..=2000), help_heading = "Traffic")]
    pub slot_ms: u16,
    /// Seats in each round, which share the load's block unevenly [default: 16 at round loads]
    #[arg(long, default_value_t = 1, default_value_ifs([("load", "round", "16"), ("load", "quiet-round", "16")]), value_name = "N", value_parser = value_parser!(u64).range(1..=32), help_heading = "Traffic")]
    pub proposers: u64,
    /// Several proposers lag by steady delays of up to this
    #[arg(long, default_value_t = 140, value_name = "MS", value_parser = value_parser!(u64).range(..=1000), help_heading = "Traffic")]
    pub seat_lag_ms: u64,
    /// Several proposers pass their seats to new keys after this many rounds
    #[arg(long, default_value_t = 32, value_name = "N", value_parser = value_parser!(u64).range(1..), help_heading = "Traffic")]
    pub term_rounds: u64,
    /// Seats that lie in every round: with ten times their share, sets of 1:1, two versions, or unfinished sets
    #[arg(long, default_value_t = 0, value_name = "N", help_heading = "Traffic")]
    pub hostile_seats: u64,
    /// Those seats are honest until this second
    #[arg(long, default_value = "0", value_name = "S", value_parser = seconds, help_heading = "Traffic")]
    pub hostile_from: Duration,
    /// Slots last 400 ms until this second, and then --slot-ms. With --proposers, one proposer has slots of 200 ms until then
    #[arg(long, default_value = "0", value_name = "S", value_parser = seconds, conflicts_with_all = ["speed", "burst_ms"], help_heading = "Traffic")]
    pub slot_change: Duration,
    /// Multiplies the load; past 63 MB a block, the rest is duplicates
    #[arg(long, default_value_t = 1.0, value_name = "X", value_parser = factor, help_heading = "Traffic")]
    pub scale: f64,
    /// Sends a lone node the same blocks and hostile packets this many times as fast, in shorter slots
    #[arg(long, value_name = "X", value_parser = speed, conflicts_with_all = ["faults", "attack", "slot_ms"], help_heading = "Traffic")]
    pub speed: Option<f64>,
    /// Size of each block, in place of the load's; several are taken in turn
    #[arg(long, value_name = "SIZE", value_delimiter = ',', action = ArgAction::Set, help_heading = "Traffic")]
    pub block_bytes: Vec<ByteSize>,
    /// Each of those sizes holds for this long, so that the load rises in steps
    #[arg(long, default_value = "0", value_name = "S", value_parser = seconds, conflicts_with_all = ["speed", "slot_change"], help_heading = "Traffic")]
    pub step_seconds: Duration,
    /// Each block is sent in a burst of this length, and not over its whole slot
    #[arg(long, value_name = "MS", value_parser = value_parser!(u16).range(1..=2000), help_heading = "Traffic")]
    pub burst_ms: Option<u16>,
    /// Blocks are cut from this file, such as a real block, and not made of random bytes
    #[arg(long, value_name = "FILE", help_heading = "Traffic")]
    pub content: Option<PathBuf>,
    /// Sets of honest blocks
    #[arg(long, default_value = "even", help_heading = "Traffic")]
    pub shapes: Shapes,
    /// How blocks get to the nodes [default: direct for one node, submit for more]
    #[arg(long, help_heading = "Traffic")]
    pub feed: Option<Feed>,
    /// Lies that leaders tell in turn; with no value, none [default: at light load, every conflict]
    #[arg(long, value_delimiter = ',', num_args = 0..=1, help_heading = "Traffic")]
    pub lies: Option<Vec<Lie>>,
    /// One slot in this many has a lie [default: 3; with floods 8, or as many as the longest takes]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(2..), help_heading = "Traffic")]
    pub lie_every: Option<u64>,
    /// The floods of this many slots are sent at once [default: 4 with unfinished-sets, else 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=64), help_heading = "Traffic")]
    pub floods_together: Option<u64>,
    /// Shrinks floods and attacks to this share of their size and rate, for slow links
    #[arg(long, default_value_t = 1.0, value_name = "X", value_parser = share, help_heading = "Traffic")]
    pub flood_scale: f64,
    /// Honest blocks keep their size beside a flood, which then adds to the load
    #[arg(long, help_heading = "Traffic")]
    pub whole_blocks: bool,
    /// Attacks to add
    #[arg(long, value_delimiter = ',', help_heading = "Traffic")]
    pub attack: Vec<Attack>,
    /// 1.4 million forgeries a second from forgers who hear the feed, and change tactics every half second; with no value, all tactics
    #[arg(long, value_name = "TACTICS", value_delimiter = ',', num_args = 0..=1, action = ArgAction::Set, help_heading = "Traffic")]
    pub forgers: Option<Vec<Tactic>>,
    /// The delay of the late-set attack [default: half of a block's time]
    #[arg(long, value_name = "MS", help_heading = "Traffic")]
    pub late_set_ms: Option<u16>,
    /// This share of each block comes before its late set [default: none]
    #[arg(long, value_name = "X", value_parser = share, help_heading = "Traffic")]
    pub late_set_at: Option<f64>,
    /// One block in this many is sent without parity, and without loss
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..), help_heading = "Traffic")]
    pub data_only_every: Option<u64>,
    /// Forgeries under each bogus root of the siblings attack
    #[arg(long, default_value_t = 2, value_name = "N", value_parser = value_parser!(u8).range(1..=64), help_heading = "Traffic")]
    pub siblings: u8,
    /// Bogus keys and siblings all name the current slot, and not any slot of the window
    #[arg(long, help_heading = "Traffic")]
    pub aim_at_tip: bool,
    /// A lone node gets honest packets as relays send them: one position of a run of sets in each GSO batch
    #[arg(long, help_heading = "Traffic")]
    pub batches: bool,
    /// Hostile packets come for this long, then pause for as long, and so on
    #[arg(long, default_value = "0", value_name = "S", value_parser = seconds, help_heading = "Traffic")]
    pub pulse: Duration,
    /// A third of the 2,500 members send the hostile packets, under their own tickets
    #[arg(long, requires = "member", help_heading = "Traffic")]
    pub members_flood: bool,
    /// This share of the member's honest senders give no ticket, as if they lacked its record
    #[arg(long, value_name = "X", value_parser = share, requires = "member", help_heading = "Traffic")]
    pub old_senders: Option<f64>,
    /// Send whole frames through a veth, which is faster than loopback. The kernel receives on these cores, or with no value on the senders'
    #[arg(long, value_name = "CORES", value_delimiter = ',', num_args = 0..=1, help_heading = "Traffic")]
    pub veth: Option<Vec<u8>>,
    /// Multiplies all hostile packet rates
    #[arg(long, default_value_t = 1.0, value_name = "X", value_parser = factor, help_heading = "Traffic")]
    pub noise: f64,

    /// Faults to cause, one after another in turn
    #[arg(long, value_delimiter = ',', help_heading = "Faults")]
    pub faults: Vec<FaultKind>,
    /// How long each fault lasts
    #[arg(long, default_value = "2", value_name = "S", value_parser = seconds, help_heading = "Faults")]
    pub fault_seconds: Duration,
    /// Calm time before, between and after faults
    #[arg(long, default_value = "2", value_name = "S", value_parser = seconds, help_heading = "Faults")]
    pub fault_gap: Duration,
    /// Stop after this many faults [default: as many as fit]
    #[arg(long, value_name = "N", help_heading = "Faults")]
    pub fault_count: Option<usize>,
    /// When the first fault begins [default: after --fault-gap]
    #[arg(long, value_name = "S", value_parser = seconds, help_heading = "Faults")]
    pub first_fault: Option<Duration>,
    /// Nodes that each fault hits [default: a tenth]
    #[arg(long, value_name = "N", help_heading = "Faults")]
    pub fault_nodes: Option<usize>,
    /// Each fault hits random members with up to this share of the honest stake
    #[arg(long, value_name = "X", value_parser = share, conflicts_with_all = ["fault_nodes", "fault_largest", "upgrade_from"], help_heading = "Faults")]
    pub fault_stake: Option<f64>,
    /// Faults hit the largest stakes, and not nodes drawn at random
    #[arg(long, help_heading = "Faults")]
    pub fault_largest: bool,
    /// Listed nodes that never start
    #[arg(long, default_value_t = 0, value_name = "N", help_heading = "Faults")]
    pub dead: usize,
    /// Listed nodes that withhold, forge, echo, claim what they lack, answer slowly or flood requests
    #[arg(long, default_value_t = 0, value_name = "N", help_heading = "Faults")]
    pub hostile: usize,
    /// Percentage of all UDP and TCP packets lost on every hop; needs nft
    #[arg(long, default_value_t = 0, value_name = "PERCENT", value_parser = value_parser!(u8).range(..100), help_heading = "Faults")]
    pub loss: u8,

    /// A flag for every `keelway run`, such as --node-arg=--memory-limit=256MiB; repeatable
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true, help_heading = "Nodes")]
    pub node_arg: Vec<String>,
    /// Start nodes from this older keelway, and restart each from this one; faults then hit the nodes in turn
    #[arg(long, value_name = "FILE", help_heading = "Nodes")]
    pub upgrade_from: Option<PathBuf>,
    /// Run nodes only on these cores, and the testnet only on the others
    #[arg(long, value_name = "CORES", value_delimiter = ',', help_heading = "Nodes")]
    pub pin: Vec<usize>,
    /// Give each node this many cores of its own, from --pin or else the lowest that the testnet may use [default: 8 for a lone node at peak load, on 14 cores or more]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..), help_heading = "Nodes")]
    pub node_cores: Option<u16>,
    /// Give the consumers this many cores of their own, away from the nodes, senders and checks [default: 1 with those 8, else 0]
    #[arg(long, value_name = "N", help_heading = "Nodes")]
    pub consumer_cores: Option<u8>,
    /// The call that a lone node's consumers make
    #[arg(long, default_value = "subscribe", help_heading = "Nodes")]
    pub stream: Stream,
    /// A lone node's consumer starts this late, reads all that it missed, and is timed on new slots
    #[arg(long, default_value = "0", value_name = "S", value_parser = seconds, conflicts_with = "consumers", help_heading = "Nodes")]
    pub consumer_delay: Duration,
    /// Time the delivery only of slots that begin after this many seconds, such as once the log has wrapped
    #[arg(long, default_value = "0", value_name = "S", value_parser = seconds, conflicts_with = "consumers", help_heading = "Nodes")]
    pub warm_up: Duration,
    /// Each sync of a node first waits for a flush of this length, as on a slow disk
    #[arg(long, default_value_t = 0, value_name = "MS", help_heading = "Nodes")]
    pub flush_ms: u16,
    /// Live consumers of a lone node; all are timed, and the first is checked
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = value_parser!(u8).range(1..), help_heading = "Nodes")]
    pub consumers: u8,
    /// Threads that spin on the nodes' cores, as other programs would
    #[arg(long, default_value_t = 0, value_name = "N", help_heading = "Nodes")]
    pub spinners: u8,
    /// Another program spins at nice -20 on the first of the nodes' cores; needs root
    #[arg(long, help_heading = "Nodes")]
    pub take_core: bool,
    /// Which of the testnet's rights the nodes keep
    #[arg(long, default_value = "all", help_heading = "Nodes")]
    pub rights: Rights,
    /// The stakes in the peer list; node 0 has the largest
    #[arg(long, default_value = "real", help_heading = "Nodes")]
    pub stakes: Stakes,
    /// The upload in each running node's line of the peer list, such as 100Gbit
    #[arg(long, value_name = "RATE", help_heading = "Nodes")]
    pub upload: Option<String>,
    /// Run one node, by default at full load, as one of 2,500 members, with this many times the mean stake; needs nft
    #[arg(long, value_name = "X", value_parser = member_stake, conflicts_with_all = ["feed", "faults"], help_heading = "Nodes")]
    pub member: Option<f64>,
    /// The kernel cuts the member's batches into datagrams, as for a device without segmentation offload
    #[arg(long, requires = "member", help_heading = "Nodes")]
    pub kernel_segments: bool,
    /// Each machine's nodes serve /metrics on 127.0.0.1, from this port up
    #[arg(long, value_name = "PORT", help_heading = "Nodes")]
    pub metrics_port: Option<u16>,
    /// Time for the nodes to start [default: 3, and more for many nodes]
    #[arg(long, value_name = "S", value_parser = seconds, help_heading = "Nodes")]
    pub start_in: Option<Duration>,
    /// Spread the nodes' first starts over this much of --start-in, so that they don't all join at once
    #[arg(long, default_value = "0", value_name = "S", value_parser = seconds, help_heading = "Nodes")]
    pub start_over: Duration,
    /// Longest wait for blocks after the last slot [default: 30 in a cluster, else 5]
    #[arg(long, value_name = "S", value_parser = seconds, help_heading = "Nodes")]
    pub settle: Option<Duration>,
    /// Time between samples of latency, CPU and memory [default: 1, or 10 above 100 nodes]
    #[arg(long, value_name = "S", value_parser = value_parser!(u64).range(1..=3600), help_heading = "Nodes")]
    pub interval: Option<u64>,
}

/// Reads a time of up to a day.
pub fn seconds(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=86_400.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or_else(|| "must be seconds, from 0 to 86400".into())
}

fn share(text: &str) -> Result<f64, String> {
    let share = text.parse().ok().filter(|share| (0.0001..=1.0).contains(share));
    share.ok_or_else(|| "must be a number from 0.0001 to 1".into())
}

fn speed(text: &str) -> Result<f64, String> {
    let speed = text.parse().ok().filter(|speed| (1.0..=10.0).contains(speed));
    speed.ok_or_else(|| "must be a number from 1 to 10".into())
}

fn member_stake(text: &str) -> Result<f64, String> {
    let stake = text.parse().ok().filter(|stake| (0.0..=1000.0).contains(stake));
    stake.ok_or_else(|| "must be a number from 0 to 1000".into())
}

fn factor(text: &str) -> Result<f64, String> {
    let factor = text.parse().ok().filter(|factor| (0.0..=20.0).contains(factor));
    factor.ok_or_else(|| "must be a number from 0 to 20".into())
}
