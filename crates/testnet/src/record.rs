//! What each part of a test notes down, one JSON object a line. The verdict follows from the plan and
//! these records alone, in any order. Times are microseconds from the start of the first slot.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;
use crate::member::Duty;
use crate::plan::FaultKind;

/// One fact.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Record {
    /// Opens each file, so that another test's records are refused.
    Test {
        seed: u64,
        start_unix_ms: u64,
    },
    /// A slot was sent in full. `ready_us` is when the last of its sets had k positions.
    Led {
        slot: u64,
        ready_us: u64,
        sets_topped_up: usize,
    },
    /// The leader's node did not take the whole slot.
    NotLed {
        slot: u64,
        at_us: u64,
    },
    /// One sending thread is done. It sent `packets` to each node.
    Offered {
        packets: f64,
        elapsed_us: u64,
        worst_lag_us: u64,
        /// Those of them that left late, and those that it skipped.
        #[serde(default)]
        late_packets: f64,
    },
    /// A checker began. Earlier slots had left the window, or were about to.
    Watching {
        node: usize,
        from_slot: u64,
    },
    /// A checker saw the test to its end.
    Watched {
        node: usize,
    },
    /// A `block` event that passed every check: node, slot, time and the number of its last set.
    Block(usize, u64, u64, usize),
    /// The same for a `late` event, once its block has been fetched and found exact.
    Late(usize, u64, u64, usize),
    /// The node refused to serve a block for which it had given `late`.
    LateRefused {
        node: usize,
        slot: u64,
    },
    /// A `conflict` event whose proof holds.
    Conflict {
        node: usize,
        slot: u64,
        kind: String,
    },
    Abandoned {
        node: usize,
        slot: u64,
        reason: String,
    },
    /// A `gap` event: node, first slot and last slot.
    Gap(usize, u64, u64),
    /// The consumer was told that the node's log is not the one that its cursor came from.
    LogChanged {
        node: usize,
    },
    /// What one consumer saw in one interval.
    Interval {
        node: usize,
        number: u32,
        seen: Seen,
    },
    Usage {
        node: usize,
        usage: Usage,
    },
    /// The CPU time that a lone node's threads have used so far, by name.
    Threads {
        at_us: u64,
        cpu_us: BTreeMap<String, u64>,
    },
    /// One machine's CPU time in one interval.
    Machine {
        host: usize,
        #[serde(default)]
        at_us: u64,
        usage: MachineUsage,
    },
    /// What a member sent to the sampled addresses.
    Relayed(Duty),
    /// The times of bare synced writes to the nodes' disk.
    BareSyncs(Histogram),
    Status {
        node: usize,
        status: Box<Status>,
    },
    /// A node was down or cut off. The kind is unknown if something outside the test did it.
    Disturbed {
        node: usize,
        kind: Option<FaultKind>,
        from_us: u64,
        to_us: u64,
    },
    /// A spare relays, and its peers have followed, this long after it was given the identity.
    TookOver {
        elapsed_us: u64,
    },
    /// The answer to a fetch by id of the version that ends with set number `last_set`.
    Fetched {
        node: usize,
        slot: u64,
        last_set: usize,
        error: Option<String>,
    },
    /// A second consumer has read up to the live end of the stream.
    ReadBacklog {
        bytes: u64,
        elapsed_us: u64,
    },
    Violation {
        node: usize,
        what: String,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seen {
    /// Delivery latency of each set of an honest block.
    pub sets: Histogram,
    /// From the last set's k-th position to the `block` event.
    pub blocks: Histogram,
    /// In a cluster on one machine: from the leader's send of each set, but not for the slots that
    /// the node was away for.
    #[serde(default, skip_serializing_if = "Histogram::is_empty")]
    pub from_leader: Histogram,
    /// Counts of the events that are no part of a block, such as `drop_pressure`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub events: BTreeMap<String, u64>,
}

/// A node process, as /proc shows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub at_ms: u64,
    /// Since the last sample.
    pub wall_ms: u64,
    /// User and system time since the last sample.
    pub cpu_ms: u64,
    /// Sent to the disk since the last sample.
    #[serde(default)]
    pub written_bytes: u64,
    pub rss_kib: u64,
    pub peak_rss_kib: u64,
    pub threads: u64,
    pub descriptors: u64,
}

/// Times are summed over all cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MachineUsage {
    pub cores: u64,
    pub busy_ms: u64,
    pub idle_ms: u64,
    pub stolen_ms: u64,
    /// The kernel's time for receiving what the testnet sent.
    #[serde(default)]
    pub receiving_ms: u64,
    /// Not summed.
    #[serde(default)]
    pub wall_ms: u64,
}

impl MachineUsage {
    pub fn add(&mut self, other: Self) {
        self.cores = other.cores;
        self.busy_ms += other.busy_ms;
        self.idle_ms += other.idle_ms;
        self.receiving_ms += other.receiving_ms;
        self.wall_ms += other.wall_ms;
        self.stolen_ms += other.stolen_ms;
    }

    fn percent(self, ms: u64) -> f64 {
        100.0 * ms as f64 / (self.busy_ms + self.idle_ms + self.stolen_ms) as f64
    }

    pub fn busy_percent(self) -> f64 {
        self.percent(self.busy_ms)
    }

    pub fn stolen_percent(self) -> f64 {
        self.percent(self.stolen_ms)
    }

    pub fn busy_cores(self) -> f64 {
        self.busy_percent() / 100.0 * self.cores as f64
    }
}

/// A node's own figures, since its last start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Status {
    /// How much of the run they cover.
    pub covered_ms: u64,
    pub outcomes: BTreeMap<String, u64>,
    #[serde(default)]
    pub tickets: BTreeMap<String, u64>,
    /// The median, p99, p99.9 and longest.
    pub log_us: Option<[u64; 4]>,
    pub sync_us: Option<[u64; 4]>,
    pub log_bytes: u64,
    /// The other members, or an observer's upstreams.
    #[serde(default)]
    pub peers_known: u32,
    pub relay_packets: u64,
    pub relay_bytes: u64,
    pub repair_requests: u64,
    pub repair_bytes_sent: u64,
    pub repair_bytes_received: u64,
}

/// Reads a file, or every `.jsonl` file under a folder. A last line that a crash cut short is skipped.
pub(crate) fn read(
    path: &Path,
    test: &Record,
    each: &mut impl FnMut(Record),
) -> anyhow::Result<()> {
    for entry in walkdir::WalkDir::new(path) {
        let entry = entry?;
        let is_wanted =
            entry.depth() == 0 || entry.path().extension().is_some_and(|e| e == "jsonl");
        if is_wanted && !entry.file_type().is_dir() {
            read_file(entry.path(), test, each)
                .with_context(|| format!("records {}", entry.path().display()))?;
        }
    }
    Ok(())
}

fn read_file(path: &Path, test: &Record, each: &mut impl FnMut(Record)) -> anyhow::Result<()> {
    let (mut file, mut line) = (BufReader::new(std::fs::File::open(path)?), Vec::new());
    for number in 1.. {
        line.clear();
        file.read_until(b'\n', &mut line)?;
        if !line.ends_with(b"\n") {
            break;
        }
        let record = serde_json::from_slice(&line).with_context(|| format!("line {number}"))?;
        ensure!(number > 1 || record == *test, "they are not from this plan");
        each(record);
    }
    Ok(())
}
