//! Says whether a flood is on, what floods have cost, and what is amiss with tickets.

use std::time::Duration;

use keelway_client::NodeStatus;
use keelway_client::proto::{FilterStatus, FloodStatus};
use keelway_intake::Outcome;

use super::interval::{Interval, sum};
use crate::commands::findings::Finding;
use crate::commands::units::{bytes, span};

fn flood(status: &NodeStatus) -> FloodStatus {
    status.flood.unwrap_or_default()
}

fn lost_without_ticket(status: &NodeStatus) -> u64 {
    flood(status).open_drops + sum(status, &[Outcome::TurnedAway])
}

/// Why the kernel's filter is not loaded, and what would load it.
pub fn filter_lack(filter: &FilterStatus) -> (String, &'static str) {
    match &filter.lacks[..] {
        "rights" => (
            "the process lacks CAP_BPF or CAP_PERFMON".into(),
            "run the packaged service, which has both, or give them to the node's process",
        ),
        "memory" => ("`memory-limit` has no room for its ring".into(), "raise `memory-limit`"),
        "off" => ("`kernel-filter` is off".into(), "set kernel-filter = \"auto\""),
        _ => (
            format!("the kernel refuses it: {}", filter.error),
            "use Linux 5.12 or later (5.18 on ARM), with eBPF",
        ),
    }
}

fn filter_row(interval: &Interval, filter: &FilterStatus) -> String {
    if !filter.is_loaded {
        return format!("not in the kernel, since {}", filter_lack(filter).0);
    }
    let rate = interval.per_second(|it| it.filter.as_ref().map_or(0, |it| it.filtered_packets));
    format!("in the kernel, with {}; takes {rate:.0} packets/s", bytes(filter.shared_bytes))
}

pub fn rows(interval: &Interval) -> Vec<(&'static str, String)> {
    let (status, mut rows) = (&interval.after, Vec::new());
    let FloodStatus { ticket_holders, suspended_holders, ticketed_drops, flooded_ms, .. } =
        flood(status);
    rows.extend(status.filter.as_ref().map(|filter| ("filter", filter_row(interval, filter))));
    if ticket_holders > 0 {
        let rate = interval.per_second(|it| flood(it).ticketed_packets);
        let text = format!(
            "of {ticket_holders} keys, {suspended_holders} suspended; on {rate:.0} packets/s"
        );
        rows.push(("tickets", text));
    }
    if flooded_ms > 0 {
        let (time, others) = (span(Duration::from_millis(flooded_ms)), lost_without_ticket(status));
        rows.push((
            "floods",
            format!("{time} in all; lost {ticketed_drops} ticketed packets and {others} others"),
        ));
    }
    rows
}

pub fn findings(interval: &Interval) -> Vec<Finding> {
    let FloodStatus { is_flooded, suspended_holders, unsteered_tickets, .. } =
        flood(&interval.after);
    let mut all = Vec::from_iter(is_flooded.then(|| flooded(interval)));
    if let Some(filter) = interval.after.filter.as_ref().filter(|it| is_flooded && !it.is_loaded) {
        let (lack, fix) = filter_lack(filter);
        let detail = format!("the node meets this flood without the kernel's filter, since {lack}");
        all.push(Finding::warn("kernel_filter", detail, fix));
    }
    if suspended_holders > 0 {
        all.push(Finding::warn(
            "tickets_suspended",
            format!("{suspended_holders} peers' tickets came on forgeries, repeats or too many copies"),
            "wait, since they get their priority back by themselves; if most peers are among them, check the schedule",
        ));
    }
    if unsteered_tickets > 0 {
        all.push(Finding::warn(
            "tickets_unsteered",
            format!("the kernel can't steer {unsteered_tickets} tickets, so a flood can drown their packets"),
            "sudo sysctl -w net.core.optmem_max=131072, unless the node's log gives another cause",
        ));
    }
    all
}

fn flooded(interval: &Interval) -> Finding {
    let ticketed = interval.per_second(|it| flood(it).ticketed_drops);
    let others = interval.per_second(lost_without_ticket);
    let fix = match flood(&interval.after).is_rationing && ticketed == 0.0 {
        true => {
            "nothing while blocks come, since tickets hold it off; feeds without tickets lose packets"
        }
        false => {
            "if blocks are lost, have the flood filtered before this machine, or give the node more cores"
        }
    };
    let detail = format!(
        "bad packets flood the port; {ticketed:.0} ticketed packets/s and {others:.0} others are lost"
    );
    Finding::warn("flood", detail, fix)
}
