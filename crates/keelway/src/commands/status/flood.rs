//! Says whether a flood is on, what floods have cost, and what is amiss with tickets.

use std::time::Duration;

use keelway_client::NodeStatus;
use keelway_client::proto::FloodStatus;
use keelway_intake::Outcome;

use super::interval::{Interval, sum};
use crate::commands::findings::Finding;
use crate::commands::units::span;

fn flood(status: &NodeStatus) -> FloodStatus {
    status.flood.unwrap_or_default()
}

fn lost_without_ticket(status: &NodeStatus) -> u64 {
    flood(status).open_drops + sum(status, &[Outcome::TurnedAway])
}

pub fn rows(interval: &Interval) -> Vec<(&'static str, String)> {
    let (status, mut rows) = (&interval.after, Vec::new());
    let FloodStatus { ticket_holders, suspended_holders, ticketed_drops, flooded_ms, .. } =
        flood(status);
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
