//! `keelway bench core`: times everything but sockets and disk, on one thread.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use anyhow::ensure;
use keelway_capture::{Batch, Reader};
use keelway_kernels::CpuPath;
use keelway_ledger::Unlogged;
use serde::Serialize;

use super::chain::ChainArgs;
use super::playback::{self, MEMORY, Playback, STEP_PACKETS};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    part: Part,
}

#[derive(clap::Subcommand)]
enum Part {
    /// Load a capture into memory, and time parsing, checking, recovery and ordering on one thread
    Core {
        /// A pcap or pcapng file
        capture: PathBuf,
        #[command(flatten)]
        chain: ChainArgs,
        /// How many times to run it, each time from a fresh state
        #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
        runs: u32,
        /// Feed in at most this many packets at a time, as one read of a socket would
        #[arg(long, value_name = "PACKETS", default_value_t = STEP_PACKETS, value_parser = clap::value_parser!(u16).range(1..=i64::from(STEP_PACKETS)))]
        batch: u16,
        /// Print one JSON object for each run
        #[arg(long)]
        json: bool,
    },
}

#[derive(Serialize)]
struct Timing {
    packets: u64,
    sets: u64,
    ns_per_packet: f64,
    seconds: f64,
    cpu_path: &'static str,
    outcomes: BTreeMap<&'static str, u64>,
}

pub fn run(
    Args { part: Part::Core { capture, chain, runs, batch: step_packets, json } }: Args,
) -> anyhow::Result<ExitCode> {
    let schedule = Arc::new(chain.load_schedule()?);
    let (mut reader, mut batch) = (Reader::open(&capture)?, Batch::default());
    reader.read(&mut batch, usize::MAX)?;
    // Reports any damage that ended the first read.
    reader.read(&mut Batch::default(), 1)?;
    playback::warn_about(&capture, reader.tally());
    let packets = playback::packets(&batch);
    ensure!(!packets.is_empty(), "capture {}: there is nothing to time", capture.display());

    for _ in 0..runs {
        let started = Instant::now();
        let books = Unlogged::new(chain.chain_version, MEMORY);
        let mut playback = Playback::new(schedule.clone(), chain.chain_version, books)?;
        let mut left = &packets[..];
        while !left.is_empty() {
            playback.step(&mut left, step_packets);
        }
        playback.finish_work();
        let seconds = started.elapsed().as_secs_f64();

        let counters = playback.pipeline.counters();
        let timing = Timing {
            packets: counters.packets(),
            sets: counters.recoveries,
            ns_per_packet: (seconds * 1e10 / counters.packets() as f64).round() / 10.0,
            seconds,
            cpu_path: CpuPath::active().name(),
            outcomes: playback::outcomes(&counters),
        };
        let line = if json { serde_json::to_string(&timing)? } else { describe(&timing) };
        writeln!(io::stdout(), "{line}")?;
    }
    Ok(ExitCode::SUCCESS)
}

fn describe(Timing { packets, sets, ns_per_packet, seconds, cpu_path, .. }: &Timing) -> String {
    let per_set = match sets {
        0 => String::new(),
        _ => format!(", {:.1} µs a set", seconds * 1e6 / *sets as f64),
    };
    format!(
        "{packets} packets and {sets} sets in {seconds:.3} s on the {cpu_path} path: \
         {ns_per_packet:.0} ns a packet{per_set}"
    )
}
