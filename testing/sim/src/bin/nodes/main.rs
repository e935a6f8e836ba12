//! Runs whole nodes in virtual time, through the faults that a seed picks, and checks what their hosts see.
//!
//! The nodes are the production code, on the simulated system of [`os`]. Each seed gets a process of its own,
//! since that system can't be shut down.

mod callers;
mod consumers;
mod disk;
mod faults;
mod host;
mod leaders;
mod liar;
mod os;
mod outages;
mod parents;
mod readiness;
mod rpc;
mod run;
mod scenario;
mod world;

use std::io::Read;
use std::process::{Command, ExitCode, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::Parser;
use keelway_sim::Tally;
use rayon::prelude::*;
use tempfile::TempDir;

use crate::scenario::Scenario;

/// Real time after which a seed is taken to spin. One takes seconds.
const HANG: Duration = Duration::from_secs(300);

const FOLDER_PREFIX: &str = "keelway-sim-";

/// Runs whole nodes through seeded faults in virtual time, and checks what their hosts see.
#[derive(Parser)]
struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds
    #[arg(long, default_value_t = 100)]
    seeds: u64,
    /// Take only seeds that have a fault of this kind. Repeat it to allow several kinds
    #[arg(long)]
    fault: Vec<faults::Kind>,
    /// Run each seed twice, and fail unless every turn of a thread and every packet is the same
    #[arg(long)]
    twice: bool,
    /// Seats for every seed that can have several, in place of the number that it picks
    #[arg(long)]
    proposers: Option<u64>,
    /// Print the faults, the nodes' logs and their events, with seconds since the start. Use it with one seed
    #[arg(long)]
    trace: bool,
    /// Run the first seed in this process, in the current folder
    #[arg(long, hide = true)]
    here: bool,
}

/// What the seed's process has printed: a hash of the run, and then a line for each thing that it counted.
fn run_apart(seed: u64, args: &Args, trace: bool) -> Result<String> {
    let folder = TempDir::with_prefix_in(FOLDER_PREFIX, "/dev/shm")
        .or_else(|_| TempDir::with_prefix(FOLDER_PREFIX))?;
    let mut child = Command::new("/proc/self/exe")
        .args(["--here", "--first", &seed.to_string()])
        .args(trace.then_some("--trace"))
        .args(args.proposers.map(|count| format!("--proposers={count}")))
        .current_dir(&folder)
        .stdout(Stdio::piped())
        .spawn()?;
    let began = Instant::now();
    while child.try_wait()?.is_none() && began.elapsed() < HANG {
        std::thread::sleep(Duration::from_millis(10));
    }
    child.kill()?;
    let (status, mut said) = (child.wait()?, String::new());
    child.stdout.take().expect("it is piped").read_to_string(&mut said)?;
    match status.code() {
        Some(0) => Ok(said),
        Some(_) => bail!("{}", said.trim_end()),
        None => bail!("it hung or crashed ({status})"),
    }
}

fn check(seed: u64, args: &Args) -> Result<Tally> {
    let said = run_apart(seed, args, args.trace)?;
    ensure!(
        !args.twice || run_apart(seed, args, false).is_ok_and(|it| it == said),
        "a second run differs"
    );
    let mut tally = Tally::default();
    for (count, what) in said.lines().skip(1).filter_map(|line| line.split_once(' ')) {
        tally.note_many(what, count.parse()?);
    }
    Ok(tally)
}

fn main() -> ExitCode {
    let args = Args::parse();
    if args.here {
        run::run(Scenario::new(args.first, args.proposers), args.trace);
    } else if args.seeds == 1 {
        println!("{:#?}", Scenario::new(args.first, args.proposers));
    }
    os::fix_addresses_of_children();
    let is_wanted = |&seed: &u64| {
        let faults = Scenario::new(seed, args.proposers).faults;
        args.fault.is_empty() || faults.iter().any(|it| args.fault.contains(&it.kind))
    };
    let seeds = (args.first..).filter(is_wanted).take(args.seeds as usize);
    let outcomes = seeds.par_bridge().map(|seed| {
        let failed = |error| {
            eprintln!("seed {seed} failed: {error:#}");
            (Tally::default(), 1)
        };
        check(seed, &args).map_or_else(failed, |tally| (tally, 0))
    });
    let (tally, failed) = outcomes.reduce(Default::default, |a, b| (a.0 + b.0, a.1 + b.1));
    println!("{tally}{} passed, {failed} failed", args.seeds - failed);
    ExitCode::from(u8::from(failed > 0))
}
