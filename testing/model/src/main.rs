//! A model of a large cluster's network, in virtual time. docs/internals/relay.md says what it
//! simplifies.
//!
//! Routing, probes, substitutes and repair are the production code. Times are `f32` milliseconds.

mod bill;
mod cases;
mod downlinks;
mod load;
mod network;
mod observers;
mod places;
mod relays;
mod repair;
mod tree;
mod turbine;
mod zones;

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::{Parser, ValueEnum};
use keelway_peers::{Upload, Zone};
use keelway_signature::PublicKey;
use keelway_types::SlotLength;
use rayon::prelude::*;

use crate::cases::Case;
use crate::load::Load;
use crate::network::Network;

/// Every set is 32:32.
const K: usize = 32;
const POSITIONS: usize = 64;
const SET_BYTES: u64 = 30_816;
/// A lone proposer has this many slots in a row. With more seats, a turn lasts as long as it does at 400 ms.
const TURN_SLOTS: u16 = 4;
const TURN_MS: u16 = 1600;
const NEVER: f32 = f32::INFINITY;
/// Slot 0 starts once the nodes have found their partners. Faults start then too.
const START_MS: f32 = 3000.0;

/// Model how blocks spread through a cluster, and print one JSON object for each case
#[derive(Parser)]
struct Options {
    /// What to run [default: all]
    cases: Vec<Case>,
    /// Members
    #[arg(long, default_value_t = 2500, value_parser = clap::value_parser!(u16).range(4..=20_000))]
    nodes: u16,
    /// Blocks of each seat in a run
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u16).range(6..=400))]
    blocks: u16,
    /// Seats. With several, blocks differ in size as at round load
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=32))]
    proposers: u16,
    /// How many rounds a leader keeps its seat [default: 4, or 1.6 s with several seats]
    #[arg(long, value_name = "ROUNDS", value_parser = clap::value_parser!(u16).range(1..))]
    turn: Option<u16>,
    /// Size of each block, or the most in a round of several, up to 63 MB
    #[arg(long, default_value = "40MB", value_name = "SIZE")]
    block_bytes: ByteSize,
    /// Length of a round
    #[arg(long, default_value_t = 400, value_name = "MS", value_parser = clap::value_parser!(u16).range(50..=2000))]
    slot_ms: u16,
    /// Also run each fault's blocks without the fault, and the calm ones on a Turbine-shaped tree
    #[arg(long)]
    compare: bool,
    /// Put no node in a zone, so that there are no lanes
    #[arg(long)]
    no_zones: bool,
    /// Use no near relays, as beside many members of 0.7.0
    #[arg(long)]
    tree_only: bool,
    /// Leave repair out, which takes most of the model's time with several seats
    #[arg(long)]
    no_repair: bool,
    /// Print the case's cluster for `keelway-spread`, and run nothing
    #[arg(long)]
    layout: bool,
    /// Packets lost on every hop
    #[arg(long, default_value_t = 2.0, value_name = "PERCENT")]
    loss: f64,
    /// What one node in twenty loses instead, in runs of two
    #[arg(long, value_name = "PERCENT")]
    lossy_nodes: Option<f64>,
    /// Packets held 10 ms longer on every hop
    #[arg(long, default_value_t = 0.0, value_name = "PERCENT")]
    reorder: f64,
    /// Every machine's uplink [default: 10Gbit, and 25Gbit above five times the mean stake]
    #[arg(long, value_name = "RATE")]
    upload: Option<Upload>,
    /// Machines that the nodes share [default: one each]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    machines: Option<u16>,
    /// Three equal sites, by their round trips: inside one, 1-2, 1-3 and 2-3
    #[arg(long, value_delimiter = ',', value_name = "MS,MS,MS,MS")]
    sites: Option<Vec<f32>>,
    /// A CSV of lamports, latitude, longitude and network, in place of the fitted stakes and places
    #[arg(long, value_name = "FILE")]
    validators: Option<PathBuf>,
    /// A JSON table of round trips between cloud regions, in place of the fitted ones
    #[arg(long, value_name = "FILE")]
    round_trips: Option<PathBuf>,
    /// A node's time to take and check a fragment
    #[arg(long, default_value_t = 0.5, value_name = "MS")]
    check_ms: f32,
    /// Its time from a set's k-th position until its consumer has the bytes
    #[arg(long, default_value_t = 1.5, value_name = "MS")]
    log_ms: f32,
    /// A relay's time for each batch to a member, over all its threads: 3.8 µs on each of four cores
    #[arg(long, default_value_t = 0.95, value_name = "MICROSECONDS")]
    send_us: f32,
    /// Gives the places, the leaders and the losses
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    observing: observers::Options,
}

impl Options {
    fn turn(&self) -> usize {
        let usual = if self.proposers == 1 { TURN_SLOTS } else { TURN_MS.div_ceil(self.slot_ms) };
        self.turn.unwrap_or(usual).into()
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    Crash,
    /// The nodes answer probes and polls, but pass nothing on.
    Withhold,
    /// They withhold from all but the leader, who so gets its echoes.
    Echo,
    /// They crash, and each leader meets that as news, as if it had come after its probes.
    Surprise,
    /// They withhold only the blocks of the first seat, which is a busy one.
    Target,
    /// They crash in the middle of a turn, and so do the leaders among them.
    Dark,
}

/// A run of blocks. The faulty nodes neither lead nor count, so runs with and without the fault compare.
#[derive(Clone)]
struct Run<'a> {
    network: &'a Network,
    leaders: Vec<usize>,
    load: Load,
    /// In rounds.
    turn: usize,
    slot_ms: f32,
    faulty: Vec<bool>,
    /// What each node's record says.
    zones: Vec<Zone>,
    tree_only: bool,
    repairs: bool,
    fault: Fault,
    fault_at: f32,
    send_ms: f32,
    check_ms: f32,
    log_ms: f32,
}

impl Run<'_> {
    fn leader(&self, slot: u64) -> Option<PublicKey> {
        self.leaders.get(slot as usize).copied().map(network::identity)
    }

    fn slot_length(&self) -> SlotLength {
        let length = SlotLength::nearest(duration(self.slot_ms));
        length.with_seats(self.load.seats as u64).expect("the option has the same range")
    }

    /// How many slots last so long.
    fn slots_in(&self, ms: f32) -> usize {
        (ms / self.slot_ms).ceil() as usize * self.load.seats
    }

    fn slot_start(&self, slot: usize) -> f32 {
        START_MS + (slot / self.load.seats) as f32 * self.slot_ms
    }

    /// A host submits its sets evenly over the slot.
    fn sent_at(&self, set: usize) -> f32 {
        let (slot, number) = self.load.place_of(set);
        self.slot_start(slot) + number as f32 * self.slot_ms / self.load.sets_of(slot).len() as f32
    }

    fn last_send(&self, slot: usize) -> f32 {
        self.sent_at(self.load.sets_of(slot).end - 1)
    }

    /// Whether the slot's block is one whose times are reported.
    fn counts(&self, slot: usize) -> bool {
        !self.load.is_hostile(slot) && !self.faulty[self.leaders[slot]]
    }

    fn is_silent(&self, node: usize, now: f32) -> bool {
        self.fault != Fault::None && self.faulty[node] && now >= self.fault_at
    }

    fn withholds(&self, node: usize, slot: usize, now: f32) -> bool {
        self.is_silent(node, now)
            && (self.fault != Fault::Target || slot.is_multiple_of(self.load.seats))
    }

    fn is_down(&self, node: usize, now: f32) -> bool {
        matches!(self.fault, Fault::Crash | Fault::Surprise | Fault::Dark)
            && self.is_silent(node, now)
    }
}

fn duration(ms: f32) -> Duration {
    Duration::from_secs_f64(f64::from(ms) / 1e3)
}

fn millis(duration: Duration) -> f32 {
    (duration.as_secs_f64() * 1e3) as f32
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    anyhow::ensure!(
        (1..=2048 * SET_BYTES).contains(&options.block_bytes.0),
        "a block has 1 byte to 63 MB"
    );
    let network = Network::new(&options)?;
    let cases = if options.cases.is_empty() { Case::value_variants() } else { &options.cases };
    let reports: Vec<_> = match options.observing.observers {
        Some(_) => observers::Case::value_variants()
            .par_iter()
            .map(|case| case.report(&network, &options))
            .collect(),
        None => cases.par_iter().map(|case| case.report(&network, &options)).collect(),
    };
    reports.iter().for_each(|report| println!("{report}"));
    Ok(())
}
