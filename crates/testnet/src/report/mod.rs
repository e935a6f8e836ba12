//! From records to figures and a verdict.

mod csv;
mod node;
mod problems;
mod spread;
mod tally;
mod targets;
mod text;

use std::collections::BTreeMap;

use keelway_intake::Outcome;
use serde::Serialize;

use node::NodeFigures;
use problems::describe_missing;
use tally::NodeTally;
pub use tally::Tally;
pub use targets::{SlowNode, Targets};

use crate::clock::micros;
use crate::histogram::{Histogram, NEVER};
use crate::record::Status;
use crate::traffic::FULL_SLOT;

const SHARES: [f64; 4] = [0.5, 0.99, 0.999, 1.0];
/// If more of the packets leave late, the node did not get the planned load.
const MOST_LATE_PERCENT: f64 = 1.0;

/// Milliseconds. In JSON, `null` means that there was no sample, or that the value is infinite.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Quantiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

/// The middle and the largest of some values.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Spread {
    pub median: f64,
    pub max: f64,
}

/// The result of a test. Blocks and conflicts are counted for each node, and other figures are the worst
/// node's. docs/internals/testnet.md defines each.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Summary {
    pub nodes: usize,
    pub packets_per_s: u64,
    pub violations: u64,
    pub blocks_expected: usize,
    pub blocks_complete: usize,
    pub delivery_ms: Quantiles,
    pub log_ms: Quantiles,
    pub node_cores: f64,
    pub node_rss_mib: f64,
    pub passed: bool,
    pub blocks_late: usize,
    pub blocks_excused: usize,
    pub conflicts_expected: usize,
    pub conflicts_reported: usize,
    pub block_ms: Quantiles,
    pub round_ms: Option<Quantiles>,
    pub sync_ms: Quantiles,
    pub socket_drops: u64,
    pub packets_uncounted: Option<i64>,
    pub sender_lag_ms: f64,
    pub late_percent: f64,
    pub void: bool,
    pub sets_topped_up: usize,
    pub quietest_cores: f64,
    pub descriptors: u64,
    pub threads: u64,
    pub thread_cores: BTreeMap<String, f64>,
    pub log_mib: u64,
    pub written_per_byte: f64,
    pub machine_cores: Spread,
    pub receiving_cores: Option<f64>,
    pub stolen_percent: Spread,
    pub bare_sync_ms: Option<Quantiles>,
    pub faults: usize,
    pub catch_up_ms: Option<Spread>,
    pub takeover_ms: Option<Spread>,
    pub backlog_mb_per_s: Option<f64>,
    pub cluster: Option<ClusterSummary>,
    pub member: Option<MemberSummary>,
    pub targets: Targets,
    pub events: BTreeMap<String, u64>,
    pub outcomes: BTreeMap<String, u64>,
    pub tickets: BTreeMap<String, u64>,
    pub problems: Vec<String>,
}

/// Times are over all honest blocks, and rates over the nodes that no fault hit.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct ClusterSummary {
    pub to_half_ms: Spread,
    pub to_99_percent_ms: Spread,
    pub to_all_ms: Spread,
    pub to_quorum_ms: Quantiles,
    pub to_member_ms: Quantiles,
    pub to_observer_ms: Quantiles,
    pub from_leader_ms: Quantiles,
    pub worst_interval_p99_ms: f64,
    pub catching_up_p99_ms: f64,
    pub packets_in_per_s: Spread,
    pub relay_out_per_s: Spread,
    pub relay_out_kb_per_s: Spread,
    pub repair_in_kb_per_s: Spread,
    pub repair_out_kb_per_s: Spread,
    pub repair_requests_per_s: Spread,
    pub cores: Spread,
    pub rss_mib: Spread,
    pub fetches_expected: usize,
    pub fetches_complete: usize,
}

/// What a member sent, as counted at a sample of its destinations.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct MemberSummary {
    pub duty_done: f64,
    pub datagrams_per_s: u64,
    pub repeats: u64,
    pub leave_ms: Quantiles,
}

fn ms(us: u64) -> f64 {
    if us == NEVER { f64::INFINITY } else { us as f64 / 1000.0 }
}

fn rounded(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

fn quantiles_us(histogram: &Histogram) -> Option<[u64; 4]> {
    (histogram.count() > 0).then(|| SHARES.map(|share| histogram.quantile(share).unwrap_or(NEVER)))
}

impl Quantiles {
    fn of(times: &Histogram) -> Self {
        Self::worst([quantiles_us(times)].into_iter())
    }

    /// Each quantile of the node where it is worst.
    fn worst(nodes: impl Iterator<Item = Option<[u64; 4]>>) -> Self {
        let worst =
            nodes.flatten().reduce(|a, b| std::array::from_fn(|index| a[index].max(b[index])));
        let [p50, p99, p999, max] = worst.map_or([f64::NAN; 4], |worst| worst.map(ms));
        Self { p50, p99, p999, max }
    }
}

impl Spread {
    fn of(values: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<_> = values.map(rounded).collect();
        values.sort_by(f64::total_cmp);
        let or_nan = |value: Option<&f64>| value.copied().unwrap_or(f64::NAN);
        Self { median: or_nan(values.get(values.len() / 2)), max: or_nan(values.last()) }
    }
}

fn totals<'a>(counts: impl Iterator<Item = &'a BTreeMap<String, u64>>) -> BTreeMap<String, u64> {
    let mut totals = BTreeMap::new();
    counts.flatten().for_each(|(name, count)| *totals.entry(name.clone()).or_default() += count);
    totals
}

fn packets_in(status: &Status) -> u64 {
    status.outcomes.values().sum()
}

impl Tally {
    fn figures(&self) -> Vec<NodeFigures<'_>> {
        self.nodes.iter().map(|node| NodeFigures::new(self, node)).collect()
    }

    /// Judges the test.
    pub fn summary(&self) -> Summary {
        let (plan, figures) = (&self.plan, self.figures());
        let statuses = || self.nodes.iter().filter_map(|node| node.status.as_ref());
        let usages = || self.nodes.iter().flat_map(|node| &node.usage);
        let machines = || self.machines.iter().filter(|machine| machine.cores > 0);
        let violations = self.all_violations();
        let mut problems = violations.first;
        problems.extend(
            figures
                .iter()
                .enumerate()
                .filter_map(|(number, node)| describe_missing(self, number, node))
                .take(10),
        );

        let blocks_expected: usize = figures.iter().map(|node| node.blocks_owed).sum();
        let blocks_missing: usize = figures.iter().map(|node| node.missing.len()).sum();
        if blocks_expected == 0 {
            problems.push("no node was owed any block, so nothing was tested".into());
        }
        let honest_slots =
            plan.chain.slots.clone().filter(|&slot| plan.chain.is_honest(slot)).count();
        let lies = || self.nodes.iter().flat_map(|node| self.lies_owed(node));
        let catch_ups = || figures.iter().flat_map(|node| &node.catch_up_us).map(|&us| ms(us));
        let is_accountable = plan.is_local()
            && !plan.is_cluster()
            && plan.faults.is_empty()
            && plan.loss_percent == 0;
        let cluster = plan.is_cluster().then(|| self.cluster_summary(&figures));
        let quietest = |node| {
            let whole = node::usage_in_run(self, node).filter(|usage| usage.wall_ms >= 900);
            whole.map(|usage| usage.cpu_ms as f64 / usage.wall_ms as f64).reduce(f64::min)
        };
        let late_percent = rounded(100.0 * self.late_packets / self.offered.max(1.0));
        Summary {
            nodes: plan.nodes,
            packets_per_s: cluster
                .as_ref()
                .map_or(self.offered_per_s, |c| c.packets_in_per_s.max)
                .round() as u64,
            violations: violations.count,
            blocks_expected,
            blocks_complete: blocks_expected - blocks_missing,
            delivery_ms: Quantiles::worst(figures.iter().map(|node| quantiles_us(&node.delivery))),
            log_ms: Quantiles::worst(self.calm_statuses().map(|status| status.log_us)),
            node_cores: Spread::of(figures.iter().map(|node| node.cores)).max,
            node_rss_mib: Spread::of(figures.iter().map(|node| node.peak_rss_kib as f64 / 1024.0))
                .max,
            passed: problems.is_empty(),
            blocks_late: (self.nodes.iter().flat_map(|node| &node.late))
                .filter(|&&slot| plan.chain.is_honest(slot))
                .count(),
            blocks_excused: honest_slots * plan.honest - blocks_expected,
            conflicts_expected: lies().count(),
            conflicts_reported: lies().filter(|(.., is_exposed)| *is_exposed).count(),
            block_ms: Quantiles::worst(figures.iter().map(|node| quantiles_us(&node.to_block))),
            round_ms: (plan.chain.seats.count > 1)
                .then(|| Quantiles::worst(figures.iter().map(|node| quantiles_us(&node.to_round)))),
            sync_ms: Quantiles::worst(self.calm_statuses().map(|status| status.sync_us)),
            socket_drops: statuses()
                .filter_map(|status| status.outcomes.get(Outcome::SocketDrop.name()))
                .copied()
                .max()
                .unwrap_or(0),
            packets_uncounted: statuses()
                .filter(|_| is_accountable)
                .map(|status| self.offered.round() as i64 - packets_in(status) as i64)
                .max_by_key(|difference| difference.abs()),
            sender_lag_ms: ms(self.worst_lag_us),
            late_percent,
            void: late_percent > MOST_LATE_PERCENT || self.worst_lag_us > micros(FULL_SLOT),
            sets_topped_up: self.sets_topped_up,
            quietest_cores: Spread::of(self.nodes.iter().filter_map(quietest)).max,
            descriptors: usages().map(|usage| usage.descriptors).max().unwrap_or(0),
            threads: usages().map(|usage| usage.threads).max().unwrap_or(0),
            thread_cores: self.thread_cores(),
            log_mib: statuses().map(|status| status.log_bytes >> 20).max().unwrap_or(0),
            written_per_byte: Spread::of(self.nodes.iter().map(|node| self.written_per_byte(node)))
                .max,
            machine_cores: Spread::of(machines().map(|machine| machine.busy_cores())),
            receiving_cores: (machines().next().filter(|_| plan.is_local()))
                .map(|it| rounded(it.receiving_ms as f64 / it.wall_ms.max(1) as f64)),
            stolen_percent: Spread::of(machines().map(|machine| machine.stolen_percent())),
            bare_sync_ms: plan.busy_disk.then(|| Quantiles::of(&self.bare_syncs)),
            faults: catch_ups().count(),
            catch_up_ms: catch_ups().next().map(|_| Spread::of(catch_ups())),
            takeover_ms: plan
                .spare()
                .map(|_| Spread::of(self.takeovers_us.iter().copied().map(ms))),
            backlog_mb_per_s: self
                .backlogs
                .iter()
                .map(|&(bytes, us)| (bytes as f64 / us as f64).round())
                .reduce(f64::min),
            cluster,
            member: self.duty.as_ref().map(|duty| {
                let sent = duty.leave.count() as f64;
                MemberSummary {
                    duty_done: rounded(sent / duty.owed),
                    datagrams_per_s: (sent * duty.members_per_sample / plan.end().as_secs_f64())
                        as u64,
                    repeats: duty.repeats,
                    leave_ms: Quantiles::of(&duty.leave),
                }
            }),
            targets: self.targets(&figures),
            events: totals(
                self.nodes.iter().flat_map(|node| &node.intervals).map(|(_, seen)| &seen.events),
            ),
            tickets: totals(statuses().map(|status| &status.tickets)),
            outcomes: totals(statuses().map(|status| &status.outcomes)),
            problems,
        }
    }

    /// All that the node sent to its disk since it started, over the honest blocks that it delivered.
    fn written_per_byte(&self, node: &NodeTally) -> f64 {
        let chain = &self.plan.chain;
        let blocks = node.blocks.keys().filter(|&&slot| chain.is_honest(slot));
        let delivered: usize = blocks.map(|&slot| chain.honest_bytes(slot)).sum();
        node.usage.iter().map(|usage| usage.written_bytes).sum::<u64>() as f64 / delivered as f64
    }

    fn thread_cores(&self) -> BTreeMap<String, f64> {
        let mut samples = self.threads.iter();
        let Some(((from_us, before), (to_us, after))) = samples.next().zip(samples.last()) else {
            return BTreeMap::new();
        };
        let cores = |(name, cpu_us): (&String, &u64)| {
            let used_us = cpu_us.saturating_sub(before.get(name).copied().unwrap_or(0));
            (name.clone(), rounded(used_us as f64 / (to_us - from_us) as f64))
        };
        after.iter().map(cores).collect()
    }

    /// The statuses of the nodes that no fault hit, or of all if there is none.
    fn calm_statuses(&self) -> impl Iterator<Item = &Status> {
        let calm = self.nodes.iter().filter(|node| self.is_undisturbed(node));
        calm.filter_map(|node| node.status.as_ref())
    }

    fn cluster_summary(&self, figures: &[NodeFigures]) -> ClusterSummary {
        let spreads = self.spreads(figures);
        let time_to = |share| {
            Spread::of(spreads.iter().filter_map(|it| it.all_nodes().quantile(share)).map(ms))
        };
        let mut to_quorum = Histogram::default();
        spreads.iter().filter_map(|it| it.to_quorum_us).for_each(|us| to_quorum.add(us, 1));
        let rate = |count: fn(&Status) -> u64, unit: f64| {
            Spread::of(self.calm_statuses().map(|status| {
                count(status) as f64 / unit * 1000.0 / status.covered_ms.max(1) as f64
            }))
        };
        let fetches = || self.nodes.iter().flat_map(|node| &node.fetches);
        let from_leader = |calm| {
            Quantiles::worst(figures.iter().map(|node| {
                quantiles_us(&node.leader_times(self, calm).map(|(_, times)| times).sum())
            }))
        };
        let calm_intervals = figures.iter().flat_map(|node| node.leader_times(self, true));
        ClusterSummary {
            from_leader_ms: from_leader(true),
            worst_interval_p99_ms: Quantiles::worst(calm_intervals.map(|(_, it)| quantiles_us(it)))
                .p99,
            catching_up_p99_ms: from_leader(false).p99,
            relay_out_per_s: rate(|status| status.relay_packets, 1.0),
            to_half_ms: time_to(0.5),
            to_99_percent_ms: time_to(0.99),
            to_all_ms: time_to(1.0),
            to_quorum_ms: Quantiles::of(&to_quorum),
            to_member_ms: Quantiles::of(&spreads.iter().map(|it| &it.members).sum()),
            to_observer_ms: Quantiles::of(&spreads.iter().map(|it| &it.observers).sum()),
            packets_in_per_s: rate(packets_in, 1.0),
            relay_out_kb_per_s: rate(|status| status.relay_bytes, 1000.0),
            repair_in_kb_per_s: rate(|status| status.repair_bytes_received, 1000.0),
            repair_out_kb_per_s: rate(|status| status.repair_bytes_sent, 1000.0),
            repair_requests_per_s: rate(|status| status.repair_requests, 1.0),
            cores: Spread::of(figures.iter().map(|node| node.cores)),
            rss_mib: Spread::of(figures.iter().map(|node| node.peak_rss_kib as f64 / 1024.0)),
            fetches_expected: fetches()
                .filter(|(slot, set, error)| error.is_none() || self.is_held(*slot, *set))
                .count(),
            fetches_complete: fetches().filter(|(.., error)| error.is_none()).count(),
        }
    }
}
