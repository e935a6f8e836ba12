//! Tables for plots.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;

use super::{Tally, ms, node, packets_in, quantiles_us};
use crate::histogram::Histogram;

fn latency_cells(quantiles_us: Option<[u64; 4]>) -> String {
    quantiles_us.map_or(",,,".into(), |quantiles| quantiles.map(|us| ms(us).to_string()).join(","))
}

/// The worst of the nodes in one interval.
#[derive(Default)]
struct Worst {
    latency_us: Option<[u64; 4]>,
    cores: f64,
    rss_kib: u64,
    descriptors: u64,
}

impl Tally {
    /// Writes intervals.csv, nodes.csv and spread.csv.
    pub fn write_csv(&self, dir: &Path) -> anyhow::Result<()> {
        let figures = self.figures();
        let mut nodes = "node,host,faults,blocks_missing,p50_ms,p99_ms,p999_ms,max_ms,catch_up_ms,cores,rss_mib,packets_in,relay_bytes_out,repair_bytes_in,repair_bytes_out\n".to_owned();
        for (number, node) in figures.iter().enumerate() {
            let status = node.tally.status.clone().unwrap_or_default();
            nodes += &format!(
                "{number},{},{},{},{},{},{:.4},{:.1},{},{},{},{}\n",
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
            );
        }
        let mut times = Histogram::default();
        self.spreads(&figures).iter().for_each(|block| times.merge(block));
        let spread: String =
            times.shares().map(|(us, share)| format!("{},{share:.6}\n", ms(us))).collect();
        let files = [
            ("intervals.csv", self.intervals()),
            ("nodes.csv", nodes),
            ("spread.csv", format!("ms,share\n{spread}")),
        ];
        std::fs::create_dir_all(dir)
            .and_then(|()| {
                files.iter().try_for_each(|(name, text)| std::fs::write(dir.join(name), text))
            })
            .with_context(|| format!("can't write to {}", dir.display()))
    }

    fn intervals(&self) -> String {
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
        let row = |(number, worst): (u64, Worst)| {
            let (second, rss_mib) = (number * length_ms / 1000, worst.rss_kib as f64 / 1024.0);
            format!(
                "{second},{},{:.3},{rss_mib:.1},{}\n",
                latency_cells(worst.latency_us),
                worst.cores,
                worst.descriptors
            )
        };
        let rows: String =
            intervals.into_iter().filter(|(_, worst)| worst.rss_kib > 0).map(row).collect();
        format!("second,p50_ms,p99_ms,p999_ms,max_ms,cores,rss_mib,descriptors\n{rows}")
    }
}
