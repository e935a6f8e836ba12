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
    /// Let no sync of the log end
    HungSync,
    /// Let no sync end, then SIGKILL and start again, which loses all that was not yet written
    LostSync,
    /// SIGKILL every node at once
    KillAll,
    /// Cut the even nodes off from the odd ones; needs nft
    Partition,
    /// Drop every fragment that the node sends, while it answers all else; needs nft, and root across machines
    Withhold,
    /// SIGKILL, and a start at another address with no list edited; the next move goes back
    Move,
    /// SIGKILL the largest stake and make its spare the member; it comes back as the spare
    Failover,
    /// Make the spare of the largest stake the member, while the member is alive
    Takeover,
}

impl FaultKind {
    /// Whether the node's syncs are held while it lasts.
    pub fn holds_syncs(self) -> bool {
        matches!(self, Self::HungSync | Self::LostSync)
    }

    /// Whether the last honest node has to be the spare of node 0.
    pub fn needs_spare(self) -> bool {
        matches!(self, Self::Failover | Self::Takeover)
    }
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

/// As many faults as fit in the run, none of them overlapping. `stakes` are the honest nodes'.
pub(super) fn draw(options: &Options, stakes: &[u64]) -> anyhow::Result<Vec<Fault>> {
    let honest = stakes.len();
    let (length, gap) = (options.fault_seconds, options.fault_gap);
    let hit = options.fault_nodes.unwrap_or(honest / 10).clamp(1, honest);
    let members = honest - usize::from(options.observers);
    let mut rng = Seed(options.seed).rng("faults", 0);
    let mut faults = Vec::new();
    let mut from = options.first_fault.unwrap_or(gap);
    ensure!(length + gap >= Duration::from_millis(100), "faults must be at least 0.1 s apart");
    let with_spare = options.faults.iter().filter(|kind| kind.needs_spare()).count();
    ensure!(
        with_spare == 0 || (with_spare == options.faults.len() && members >= 3),
        "failover and takeover need 3 honest nodes, and don't mix with other faults"
    );
    for &kind in options.faults.iter().cycle().take(options.fault_count.unwrap_or(usize::MAX)) {
        if from + length + gap > options.seconds {
            break;
        }
        let nodes = match kind {
            FaultKind::KillAll | FaultKind::Partition => (0..honest).collect(),
            // Node 0 and its spare take turns as the member.
            FaultKind::Failover | FaultKind::Takeover => vec![faults.len() % 2 * (members - 1)],
            _ if let Some(share) = options.fault_stake => {
                let order = rand::seq::index::sample(&mut rng, members, members);
                let mut left = (stakes[..members].iter().sum::<u64>() as f64 * share) as u64;
                let fits =
                    |&node: &usize| left.checked_sub(stakes[node]).map(|it| left = it).is_some();
                order.into_iter().filter(fits).collect()
            }
            _ if options.fault_largest => (0..hit).collect(),
            _ if options.upgrade_from.is_some() => {
                (0..hit).map(|nth| (faults.len() * hit + nth) % honest).collect()
            }
            _ => rand::seq::index::sample(&mut rng, honest, hit).into_vec(),
        };
        faults.push(Fault { kind, from, to: from + length, nodes });
        from += length + gap;
    }
    Ok(faults)
}

/// The shortest run in which each kind of fault happens once.
pub(super) fn time_needed(options: &Options) -> Duration {
    (options.fault_seconds + options.fault_gap) * options.faults.len() as u32
        + options.first_fault.unwrap_or(options.fault_gap)
}
