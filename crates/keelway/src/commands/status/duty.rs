//! Whether the node does its relay duty.

use keelway_client::proto::RelayStatus;

use super::interval::Interval;
use crate::commands::findings::{self, Finding};

/// A few unroutable peers in a large cluster are their own trouble.
const LOST_ONE_IN: u64 = 50;

pub fn finding(interval: &Interval) -> Option<Finding> {
    let relay = interval.after.relay?;
    let rise = |count: fn(RelayStatus) -> u64| interval.rise(|it| it.relay.map_or(0, count));
    let (sent, lost, dropped) =
        (rise(|it| it.packets), rise(|it| it.errors), rise(|it| it.dropped));
    if lost * LOST_ONE_IN > sent + lost {
        let detail = format!("{}% of relayed datagrams did not leave", lost * 100 / (sent + lost));
        let fix = "check the routes to peers, and that the firewall lets UDP out; if the uplink is full, list its true rate as upload=";
        return Some(Finding::warn("duty", detail, fix));
    }
    if dropped > 0 {
        let detail = format!("{dropped} fragments were not relayed in time");
        return Some(Finding::warn("duty", detail, "run `keelway doctor` for the link and cores"));
    }
    findings::duty_over_upload(relay.duty_bits_per_s, relay.upload_bits_per_s)
}

#[cfg(test)]
mod tests {
    use keelway_client::NodeStatus;

    use super::*;

    #[test]
    fn duty_that_is_lost_late_or_over_the_upload_is_named() {
        let said = |relay| {
            let after = NodeStatus { relay: Some(relay), ..NodeStatus::default() };
            let interval = Interval {
                before: NodeStatus::default(),
                after,
                probed: false,
                checksum_errors: 0,
                is_clock_synchronised: true,
            };
            finding(&interval).map(|finding| finding.to_string()).unwrap_or_default()
        };
        let fine = RelayStatus { packets: 240, errors: 1, ..RelayStatus::default() };
        assert_eq!(said(fine), "");
        assert!(said(RelayStatus { errors: 760, ..fine }).contains("76%"));
        assert!(said(RelayStatus { errors: 760, ..fine }).contains("firewall"));
        assert!(said(RelayStatus { dropped: 3, ..fine }).contains("3 fragments"));
        assert!(said(RelayStatus { duty_bits_per_s: 1, ..fine }).contains("listed upload"));
    }
}
