//! A whole test on this machine.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use clap::ValueEnum;
use rand::Rng;

use crate::clock::unix_now;
use crate::host::{Part, Role, play};
use crate::plan::{Machines, Options, Plan};
use crate::report::Tally;

/// Runs the test in a new folder under `parent`, and removes the folder. `None` if a signal cut it short.
pub fn run(
    options: &Options,
    program: PathBuf,
    parent: &Path,
    keep: bool,
) -> anyhow::Result<Option<Tally>> {
    let (first_node, port) = free_addresses()?;
    let start = unix_now() + options.start_in.map_or_else(|| start_up_time(options), Ok)?;
    let plan = Plan::new(options, Machines::Loopback(first_node), port, start.as_millis() as u64)?;
    let dir = tempfile::Builder::new()
        .prefix("keelway-testnet-")
        .disable_cleanup(keep)
        .tempdir_in(parent);
    let dir = dir.with_context(|| format!("can't make a folder in {}", parent.display()))?;
    if keep {
        eprintln!("Keeping {}.", dir.path().display());
        std::fs::write(dir.path().join("plan.json"), serde_json::to_vec(&plan)?)?;
    }
    let roles = Role::value_variants().to_vec();
    let records = keep.then(|| dir.path().join("records"));
    play(plan, &Part { program, host: Some(0), roles, dir: dir.path().into(), records })
}

fn start_up_time(options: &Options) -> std::io::Result<Duration> {
    let cores = std::thread::available_parallelism()?.get() as u32;
    // A starting node waits 2 s for each round of peers that don't answer.
    let absent_peers =
        Duration::from_secs(if options.dead + options.hostile > 0 || options.loss > 0 {
            10
        } else {
            0
        });
    let each_node = Duration::from_millis(10) + Duration::from_millis(150) / cores;
    // The first node waits 3 s for members that know it.
    let joining = Duration::from_secs(7) * (options.entrypoints > 0).into();
    let members_keys = Duration::from_secs(2) * options.member.is_some().into();
    // Members greet each other before they catch up, and an observer then waits for its next poll of each.
    let greetings = Duration::from_secs(2) * (options.nodes > 1).into();
    let upstreams = Duration::from_secs(2) * (options.observers > 0).into();
    Ok(Duration::from_secs(3)
        + greetings
        + upstreams
        + members_keys
        + joining
        + options.start_over
        + absent_peers
        + each_node * (options.nodes + options.observers).into())
}

/// A random /16 of loopback and a port that is free in it, so that tests can run side by side. The port is
/// below the ephemeral range, where nothing takes it while its node is down.
fn free_addresses() -> anyhow::Result<(Ipv4Addr, u16)> {
    let mut rng = rand::rng();
    let draw =
        |_| (Ipv4Addr::new(127, rng.random_range(2..255), 1, 0), rng.random_range(10_000..32_000));
    let is_free = |address: &(Ipv4Addr, u16)| {
        UdpSocket::bind(address).is_ok() && TcpListener::bind(address).is_ok()
    };
    (0..20).map(draw).find(is_free).context("can't bind to a loopback address")
}
