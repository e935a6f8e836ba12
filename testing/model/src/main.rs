//! A model of a large cluster's network, in virtual time. docs/internals/relay.md says what it
//! simplifies.
//!
//! Routing, probes, substitutes and repair are the production code. Times are `f32` milliseconds.

mod cases;
mod network;
mod observers;
mod places;
mod relays;
mod repair;
mod tree;
mod turbine;
mod zones;

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::{Parser, ValueEnum};
use keelway_peers::{Upload, Zone};
use keelway_signature::PublicKey;
use rayon::prelude::*;

use crate::cases::Case;
use crate::network::Network;

/// Every set is 32:32.
const K: usize = 32;
const POSITIONS: usize = 64;
const SET_BYTES: u64 = 30_816;
/// A leader has this many slots in a row.
const TURN_SLOTS: usize = 4;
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
    /// Blocks in each run. Each leader has four in a row
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u16).range(6..=400))]
    blocks: u16,
    /// Size of each block, up to 63 MB
    #[arg(long, default_value = "40MB", value_name = "SIZE")]
    block_bytes: ByteSize,
    /// Length of a slot
    #[arg(long, default_value_t = 400, value_name = "MS", value_parser = clap::value_parser!(u16).range(100..=2000))]
    slot_ms: u16,
    /// Also run each fault's blocks without the fault, and the calm ones on a Turbine-shaped tree
    #[arg(long)]
    compare: bool,
    /// Put no node in a zone, so that there are no lanes
    #[arg(long)]
    no_zones: bool,
    /// Print the case's cluster for `keelway-spread`, and run nothing
    #[arg(long)]
    layout: bool,
    /// Packets lost on every hop
    #[arg(long, default_value_t = 2.0, value_name = "PERCENT")]
    loss: f64,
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
    /// Gives the places, the leaders and the losses
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    observing: observers::Options,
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
}

/// A run of blocks. The faulty nodes neither lead nor count, so runs with and without the fault compare.
#[derive(Clone)]
struct Run<'a> {
    network: &'a Network,
    leaders: Vec<usize>,
    /// In each block.
    sets: usize,
    slot_ms: f32,
    faulty: Vec<bool>,
    /// What each node's record says.
    zones: Vec<Zone>,
    fault: Fault,
    check_ms: f32,
    log_ms: f32,
}

impl Run<'_> {
    fn leader(&self, slot: u64) -> Option<PublicKey> {
        self.leaders.get(slot as usize).copied().map(network::identity)
    }

    /// How many slots last so long.
    fn slots_in(&self, ms: f32) -> usize {
        (ms / self.slot_ms).ceil() as usize
    }

    fn slot_start(&self, slot: usize) -> f32 {
        START_MS + slot as f32 * self.slot_ms
    }

    fn sets_of(&self, slot: usize) -> Range<usize> {
        slot * self.sets..(slot + 1) * self.sets
    }

    /// A host submits its sets evenly over the slot.
    fn sent_at(&self, set: usize) -> f32 {
        self.slot_start(set / self.sets)
            + (set % self.sets) as f32 * self.slot_ms / self.sets as f32
    }

    fn is_silent(&self, node: usize, now: f32) -> bool {
        self.fault != Fault::None && self.faulty[node] && now >= START_MS
    }

    fn is_down(&self, node: usize, now: f32) -> bool {
        matches!(self.fault, Fault::Crash | Fault::Surprise) && self.is_silent(node, now)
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
