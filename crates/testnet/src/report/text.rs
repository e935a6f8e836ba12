//! The summary for people.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use super::{Quantiles, Spread, Summary};
use crate::send::LATE;

fn number(value: f64) -> String {
    match value {
        _ if value.is_nan() => "-".into(),
        f64::INFINITY => "never".into(),
        ..1.0 => format!("{value:.2}"),
        ..100.0 => format!("{value:.1}"),
        _ => format!("{value:.0}"),
    }
}

impl Display for Quantiles {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let [p50, p99, p999, max] = [self.p50, self.p99, self.p999, self.max].map(number);
        write!(f, "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}")
    }
}

impl Display for Spread {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "{} (worst {})", number(self.median), number(self.max))
    }
}

fn counts(counts: &BTreeMap<String, u64>) -> String {
    let counts = counts.iter().filter(|(_, count)| **count > 0);
    counts.map(|(name, count)| format!("{name} {count}")).collect::<Vec<_>>().join(", ")
}

impl Display for Summary {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let mut row = |name: &str, value: String| {
            if value.is_empty() { Ok(()) } else { writeln!(f, "{name:<22}{value}") }
        };
        row("Nodes", self.nodes.to_string())?;
        row(
            "Packets a second",
            format!(
                "{} for each node; senders were at most {} ms late",
                self.packets_per_s,
                number(self.sender_lag_ms)
            ),
        )?;
        let excused = match self.blocks_excused {
            0 => String::new(),
            count => format!("; {count} more were not sent, or not to anyone who was up"),
        };
        let late = match self.blocks_late {
            0 => String::new(),
            count => format!(", {count} of them late"),
        };
        row(
            "Blocks complete",
            format!("{} of {}{late}{excused}", self.blocks_complete, self.blocks_expected),
        )?;
        if self.conflicts_expected > 0 {
            row(
                "Lies reported",
                format!("{} of {}", self.conflicts_reported, self.conflicts_expected),
            )?;
        }
        row("Delivery, ms", self.delivery_ms.to_string())?;
        row("Last set to block, ms", self.block_ms.to_string())?;
        if let Some(rounds) = self.round_ms {
            row("Round, ms", rounds.to_string())?;
        }
        row("Log, ms", self.log_ms.to_string())?;
        row("Disk sync, ms", self.sync_ms.to_string())?;
        if let Some(bare) = self.bare_sync_ms {
            row("Bare synced write, ms", bare.to_string())?;
        }
        let (cores, rss) = (number(self.node_cores), number(self.node_rss_mib));
        row(
            "Worst node",
            format!(
                "{cores} cores, {rss} MiB, {} threads, {} MiB of log, {} packets lost at the socket",
                self.threads, self.log_mib, self.socket_drops
            ),
        )?;
        if let Some(cores) = self.receiving_cores {
            row("Kernel's receiving", format!("{cores:.2} cores"))?;
        }
        if self.written_per_byte.is_normal() {
            row("Written", format!("{:.2} bytes for each byte of a block", self.written_per_byte))?;
        }
        if let Some(catch_up) = self.catch_up_ms {
            row("Caught up, ms", format!("{catch_up} after {} faults on nodes", self.faults))?;
        }
        if let Some(takeover) = self.takeover_ms {
            row("Takeover, ms", takeover.to_string())?;
        }
        if let Some(rate) = self.backlog_mb_per_s {
            row("Backlog read", format!("{rate} MB/s"))?;
        }
        if let Some(cluster) = &self.cluster {
            let (half, most, all) =
                (cluster.to_half_ms, cluster.to_99_percent_ms, cluster.to_all_ms);
            row(
                "Block spread, ms",
                format!("to half of the nodes {half}, to 99% {most}, to all {all}"),
            )?;
            row("Time to quorum, ms", cluster.to_quorum_ms.to_string())?;
            if !cluster.to_observer_ms.p50.is_nan() {
                row("To a member, ms", cluster.to_member_ms.to_string())?;
                row("To an observer, ms", cluster.to_observer_ms.to_string())?;
            }
            if !cluster.from_leader_ms.p50.is_nan() {
                let worst = number(cluster.worst_interval_p99_ms);
                row(
                    "From the leader, ms",
                    format!("{}; p99 of the worst interval {worst}", cluster.from_leader_ms),
                )?;
            }
            if !cluster.catching_up_p99_ms.is_nan() {
                let p99 = number(cluster.catching_up_p99_ms);
                row(
                    "While catching up, ms",
                    format!("p99 {p99} from the leader, for live blocks"),
                )?;
            }
            let (packets, cores, rss) = (cluster.packets_in_per_s, cluster.cores, cluster.rss_mib);
            row("Median node", format!("{packets} packets a second, {cores} cores, {rss} MiB"))?;
            row("Relay out, kB/s", cluster.relay_out_kb_per_s.to_string())?;
            row(
                "Repair, kB/s",
                format!("in {}, out {}", cluster.repair_in_kb_per_s, cluster.repair_out_kb_per_s),
            )?;
            if cluster.fetches_expected > 0 {
                row(
                    "Fetched by id",
                    format!("{} of {}", cluster.fetches_complete, cluster.fetches_expected),
                )?;
            }
        }
        if let Some(member) = &self.member {
            let (percent, rate) = (member.duty_done * 100.0, member.datagrams_per_s);
            row(
                "Relay duty",
                format!(
                    "{percent:.1}% done, {rate} datagrams a second, {} repeats",
                    member.repeats
                ),
            )?;
            row("Time to leave, ms", member.leave_ms.to_string())?;
        }
        row(
            "Whole machine",
            format!("{} cores busy, {} percent stolen", self.machine_cores, self.stolen_percent),
        )?;
        row("Targets", self.targets.to_string())?;
        row("Packets", counts(&self.outcomes))?;
        if self.tickets.values().any(|count| *count > 0) {
            row("Tickets", counts(&self.tickets))?;
        }
        row("Other events", counts(&self.events))?;
        self.problems.iter().try_for_each(|problem| writeln!(f, "  {problem}"))?;
        if self.void {
            writeln!(
                f,
                "VOID: the senders fell behind, and {}% of the packets left over {} ms late. The figures are not those of the planned load.",
                number(self.late_percent),
                LATE.as_millis()
            )?;
        }
        if self.passed {
            write!(f, "PASS: every block is complete and exact, with no violation.")
        } else {
            let incomplete = self.blocks_expected - self.blocks_complete;
            write!(f, "FAIL: {} violation(s), {incomplete} incomplete block(s).", self.violations)
        }
    }
}
