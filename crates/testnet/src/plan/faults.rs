//! When each fault happens, and to which nodes.

use std::time::Duration;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use super::Options;
use crate::traffic::Seed;

/// What is done to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL, and a start on the same folder
    Kill,
    /// SIGSTOP, then SIGCONT
    Pause,
    /// SIGKILL, and a start on an empty folder
    Wipe,
    /// Copy the folder, run on, then SIGKILL and start on the old copy
    Snapshot,
    /// SIGKILL every node at once
    KillAll,
    /// Cut the even nodes off from the odd ones; needs nft
    Partition,
}

/// One fault. Times are from the start of the first slot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// What happens.
    pub kind: FaultKind,
    /// When it begins.
    pub from: Duration,
    /// When it ends.
    pub to: Duration,
    /// Whom it hits.
    pub nodes: Vec<usize>,
}

/// As many faults as fit in the run, none of them overlapping.
pub(super) fn draw(options: &Options, honest: usize) -> anyhow::Result<Vec<Fault>> {
    let (length, gap) = (options.fault_seconds, options.fault_gap);
    let hit = options.fault_nodes.unwrap_or(honest / 10).clamp(1, honest);
    let mut rng = Seed(options.seed).rng("faults", 0);
    let mut faults = Vec::new();
    let mut from = gap;
    ensure!(length + gap >= Duration::from_millis(100), "faults must be at least 0.1 s apart");
    for &kind in options.faults.iter().cycle() {
        if from + length + gap > options.seconds {
            break;
        }
        let nodes = match kind {
            FaultKind::KillAll | FaultKind::Partition => (0..honest).collect(),
            _ if options.fault_largest => (0..hit).collect(),
            _ => rand::seq::index::sample(&mut rng, honest, hit).into_vec(),
        };
        faults.push(Fault { kind, from, to: from + length, nodes });
        from += length + gap;
    }
    Ok(faults)
}

/// The shortest run in which each kind of fault happens once.
pub(super) fn time_needed(options: &Options) -> Duration {
    (options.fault_seconds + options.fault_gap) * options.faults.len() as u32 + options.fault_gap
}
