//! Tables for plots.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;

use super::node::NodeFigures;
use super::{Tally, ms, node, packets_in, quantiles_us};
use crate::histogram::Histogram;

fn latency_cells(quantiles_us: Option<[u64; 4]>) -> String {
    quantiles_us.map_or(",,,".into(), |quantiles| quantiles.map(|us| ms(us).to_string()).join(","))
}

fn share_cells(times: &Histogram, shares: &[f64]) -> String {
    let cell = |&share| times.quantile(share).map_or(f64::NAN, ms).to_string();
    Vec::from_iter(shares.iter().map(cell)).join(",")
}

/// The worst of the nodes in one interval.
#[derive(Default)]
struct Worst {
    latency_us: Option<[u64; 4]>,
    from_leader_us: Option<u64>,
    cores: f64,
    rss_kib: u64,
    descriptors: u64,
}

impl Tally {
    /// Writes intervals.csv, nodes.csv, blocks.csv and spread.csv.
    pub fn write_csv(&self, dir: &Path) -> anyhow::Result<()> {
        let figures = self.figures();
        let mut nodes = "node,host,faults,blocks_missing,p50_ms,p99_ms,p999_ms,max_ms,catch_up_ms,cores,rss_mib,packets_in,relay_bytes_out,repair_bytes_in,repair_bytes_out,stake,sync_p99_ms,busy_percent,stolen_percent,peers_known,packets_per_s\n".to_owned();
        let stakes = self.plan.stakes();
        for (number, node) in figures.iter().enumerate() {
            let status = node.tally.status.clone().unwrap_or_default();
            let machine = self.machines[number % self.plan.hosts()];
            nodes += &format!(
                "{number},{},{},{},{},{},{:.4},{:.1},{},{},{},{},{},{},{:.1},{:.1},{},{}\n",
                number % self.plan.hosts(),
                node.catch_up_us.len(),
                node.missing.len(),
                latency_cells(quantiles_us(&node.delivery)),
                node.catch_up_us.iter().max().map_or(String::new(), |&us| ms(us).to_string()),
                node.cores,
                node.peak_rss_kib as f64 / 1024.0,
                packets_in(&status),
                status.relay_bytes,
                status.repair_bytes_received,
                status.repair_bytes_sent,
                stakes[number],
                node.sync_p99_ms(),
                machine.busy_percent(),
                machine.stolen_percent(),
                status.peers_known,
                packets_in(&status) * 1000 / status.covered_ms.max(1),
            );
        }
        let mut times = Histogram::default();
        let mut blocks = "second,to_half_ms,to_99_percent_ms,to_all_ms,leader,to_quorum_ms,member_p50_ms,member_p99_ms,observer_p50_ms,observer_p99_ms\n".to_owned();
        for block in self.spreads(&figures) {
            let all = block.all_nodes();
            if all.is_empty() {
                continue;
            }
            times.merge(&all);
            blocks += &format!(
                "{},{},{},{},{},{}\n",
                self.plan.slot_start(block.slot).as_secs_f64(),
                share_cells(&all, &[0.5, 0.99, 1.0]),
                self.plan.chain.leader_node(block.slot).map_or(String::new(), |it| it.to_string()),
                block.to_quorum_us.map_or(f64::NAN, ms),
                share_cells(&block.members, &[0.5, 0.99]),
                share_cells(&block.observers, &[0.5, 0.99]),
            );
        }
        let spread: String =
            times.shares().map(|(us, share)| format!("{},{share:.6}\n", ms(us))).collect();
        let files = [
            ("intervals.csv", self.intervals(&figures)),
            ("blocks.csv", blocks),
            ("nodes.csv", nodes),
            ("spread.csv", format!("ms,share\n{spread}")),
        ];
        std::fs::create_dir_all(dir)
            .and_then(|()| {
                files.iter().try_for_each(|(name, text)| std::fs::write(dir.join(name), text))
            })
            .with_context(|| format!("can't write to {}", dir.display()))
    }

    fn intervals(&self, figures: &[NodeFigures]) -> String {
        let (mut intervals, length_ms) =
            (BTreeMap::<u64, Worst>::new(), self.plan.interval.as_millis() as u64);
        for node in &self.nodes {
            for (number, seen) in &node.intervals {
                let worst = &mut intervals.entry((*number).into()).or_default().latency_us;
                *worst = worst
                    .iter()
                    .copied()
                    .chain(quantiles_us(&seen.sets))
                    .max_by_key(|[_, p99, ..]| *p99);
            }
            for usage in
                node::usage_in_run(self, node).filter(|usage| usage.wall_ms * 2 > length_ms)
            {
                let worst =
                    intervals.entry((usage.at_ms - usage.wall_ms / 2) / length_ms).or_default();
                worst.cores = worst.cores.max(usage.cpu_ms as f64 / usage.wall_ms as f64);
                worst.rss_kib = worst.rss_kib.max(usage.rss_kib);
                worst.descriptors = worst.descriptors.max(usage.descriptors);
            }
        }
        for (number, times) in figures.iter().flat_map(|node| node.leader_times(self, true)) {
            let worst = &mut intervals.entry(number.into()).or_default().from_leader_us;
            *worst = times.quantile(0.99).max(*worst);
        }
        let row = |(number, worst): (u64, Worst)| {
            let (second, rss_mib) = (number * length_ms / 1000, worst.rss_kib as f64 / 1024.0);
            format!(
                "{second},{},{:.3},{rss_mib:.1},{},{}\n",
                latency_cells(worst.latency_us),
                worst.cores,
                worst.descriptors,
                worst.from_leader_us.map_or(String::new(), |us| ms(us).to_string())
            )
        };
        let rows: String =
            intervals.into_iter().filter(|(_, worst)| worst.rss_kib > 0).map(row).collect();
        format!(
            "second,p50_ms,p99_ms,p999_ms,max_ms,cores,rss_mib,descriptors,from_leader_p99_ms\n{rows}"
        )
    }
}
