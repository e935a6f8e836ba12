//! Holds real Keelway nodes to their promises, knowing only the documents and the protocol file.
//! Exits with 0 if every promise was kept, 1 if not, and 2 if the audit itself could not run.

mod check;
mod consumer;
mod cut_off;
mod damage;
mod disk;
mod disk_faults;
mod edges;
mod faults;
mod fetcher;
mod fill;
mod findings;
mod follower;
mod gateway;
mod host;
mod leader;
mod local_load;
mod lost_syncs;
mod moves;
mod node;
mod probes;
mod record;
mod remote;
mod resubmit;
mod run;
mod scenario;
mod sprawl;
mod traffic;
mod unscheduled;
mod wire;

mod proto {
    tonic::include_proto!("keelway.v1");
}

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, ensure};
use clap::Parser;

use leader::Chain;
use scenario::{Fault, Name, Scenario};

/// The faults that need a network or mounts of their own.
const IN_NAMESPACES: [Fault; 7] = [
    Fault::Partition,
    Fault::LongPartition,
    Fault::Split,
    Fault::CutOff,
    Fault::WipeAlone,
    Fault::FullDisk,
    Fault::MountOver,
];

// Fragments are made on one thread and freed on another, 200 MB a second.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Holds real Keelway nodes to their promises, from outside
#[derive(Parser)]
enum Arguments {
    /// Runs scenarios on this machine, all at once
    Run {
        /// The program under test
        keelway: PathBuf,
        #[arg(default_values = ["quick-node", "quick-cluster", "edges", "gaps", "silent-hosts", "outages", "moves", "lost-syncs", "lost-syncs-cluster"])]
        scenarios: Vec<Name>,
        /// The last release, from which the scenario `upgrade` starts
        #[arg(long)]
        older: Option<PathBuf>,
        /// Decides the keys, the blocks and the faults
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// Divides the number of each fault, and the calm before and after, by this
        #[arg(long, default_value = "1")]
        shorten: NonZeroUsize,
        /// In place of the scenario's. A run ends only once its open slots have left the window
        #[arg(long, value_parser = clap::value_parser!(u64).range(10..=500))]
        window_behind: Option<u64>,
        /// Where the nodes' folders go
        #[arg(long, default_value_os_t = std::env::temp_dir())]
        under: PathBuf,
    },
    /// Runs one node for `watch`. Anyone who reaches its TCP ports can read and load the node
    Serve {
        /// The program under test
        keelway: PathBuf,
        #[arg(long)]
        data_dir: PathBuf,
        /// The address for fragments (UDP) and for the events (TCP)
        #[arg(long)]
        listen: SocketAddr,
        /// Makes the traffic of the `load` scenario here, when `watch` asks on the next TCP port
        #[arg(long)]
        full_load: bool,
        /// How the disk treats the node's writes
        #[arg(long, value_enum, default_value_t)]
        writes: disk::Writes,
        #[command(flatten)]
        chain: Chain,
    },
    /// Loads and checks a node on another machine while that machine loses power
    Watch {
        /// HOST:PORT of `serve`
        node: String,
        /// Sets in each block
        #[arg(long, default_value_t = 200)]
        sets: usize,
        /// Has `serve --full-load` make the traffic
        #[arg(long, conflicts_with = "sets")]
        full_load: bool,
        /// How many power losses to wait for
        #[arg(long, default_value_t = 20)]
        losses: usize,
        /// How long to wait for them
        #[arg(long, default_value_t = 500)]
        seconds: u64,
        #[command(flatten)]
        chain: Chain,
    },
}

#[tokio::main]
async fn main() -> ExitCode {
    match perform(Arguments::parse()).await {
        Ok(passed) => ExitCode::from(u8::from(!passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

async fn perform(arguments: Arguments) -> Result<bool> {
    match arguments {
        Arguments::Run { keelway, scenarios, older, seed, shorten, window_behind, under } => {
            ensure!(
                older.is_some() || !scenarios.contains(&Name::Upgrade),
                "upgrade needs --older"
            );
            if scenarios.iter().any(|name| IN_NAMESPACES.iter().any(|&it| name.scenario().has(it)))
            {
                enter_namespaces()?;
            }
            let mut audits = tokio::task::JoinSet::new();
            for name in scenarios {
                let (keelway, under) = (keelway.clone(), std::path::absolute(&under)?);
                let older = older.clone().filter(|_| name == Name::Upgrade);
                let mut scenario = Scenario { shorten: shorten.get(), ..name.scenario() };
                scenario.window_behind = window_behind.unwrap_or(scenario.window_behind);
                if name == Name::SizedLog {
                    scenario.log_limit_mib = scenario.sized_log_mib();
                }
                audits.spawn(async move {
                    run::audit(name, scenario, keelway, older, seed, &under).await
                });
            }
            audits.join_all().await.into_iter().try_fold(true, |all, one| Ok(one? && all))
        }
        Arguments::Serve { keelway, data_dir, listen, full_load, writes, chain } => {
            writes.impose()?;
            let scenario = remote::scenario(full_load);
            remote::serve(keelway, data_dir, listen, chain, scenario).await.map(|()| true)
        }
        Arguments::Watch { node, sets, full_load, losses, seconds, chain } => {
            let mut scenario = remote::scenario(full_load);
            if !full_load {
                (scenario.sets_per_block, scenario.bogus_per_slot) = (sets, 15 * sets);
            }
            remote::watch(&node, chain, scenario, losses, seconds).await
        }
    }
}

/// Starts this program again in namespaces of its own, so that partitions and mounts touch nothing else.
fn enter_namespaces() -> Result<()> {
    const MARK: &str = "KEELWAY_AUDIT_HAS_NAMESPACES";
    if std::env::var_os(MARK).is_some() {
        return Ok(());
    }
    let error = Command::new("unshare")
        .args([
            "--map-root-user",
            "--net",
            "--mount",
            "sh",
            "-c",
            r#"ip link set lo up && exec "$@""#,
            "sh",
        ])
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .env(MARK, "1")
        .exec();
    Err(error).context("partitions and mounts need unshare, ip and nft")
}
