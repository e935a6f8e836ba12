//! What comes from Solana's Turbine and repair, and why if nothing does.

use std::time::Duration;

use keelway_client::NodeStatus;
use keelway_client::proto::GossipStatus;

use super::interval::{Interval, is_silent, packets, repaired};
use crate::commands::findings::Finding;
use crate::commands::units::span;

/// A validator answers a probe well within this time of the start.
const TIME_TO_MEET: Duration = Duration::from_secs(10);
/// A new contact has gone round a large cluster by then, and the RPC has been asked for its list again.
const TIME_TO_JOIN: Duration = Duration::from_secs(90);

fn from_validators(status: &NodeStatus) -> u64 {
    status.gossip.as_ref().map_or(0, |it| it.repair_shreds)
}

/// The packets that came to the node's port in between, but for the one that `status` sent.
fn by_turbine(interval: &Interval) -> u64 {
    // Repair's counts are read up to 50 ms earlier, so a burst of answers can look like Turbine.
    if interval.after.last_packet_unix_ms == interval.before.last_packet_unix_ms {
        return 0;
    }
    let others = interval.rise(from_validators) + interval.rise(repaired);
    interval.rise(packets).saturating_sub(others + u64::from(interval.probed))
}

pub fn rows(interval: &Interval) -> Vec<(&'static str, String)> {
    let Some(gossip) = &interval.after.gossip else { return Vec::new() };
    let GossipStatus { key, address, nodes, validators_answering, validators_asked, .. } = gossip;
    let listed = if gossip.is_listed { "among" } else { "not yet among" };
    let seconds = interval.rise(|it| it.uptime_ms).max(1) as f64 / 1e3;
    let mut shreds = format!(
        "{:.0}/s by Turbine, {:.0}/s by repair; {validators_answering} of {validators_asked} validators answer",
        by_turbine(interval) as f64 / seconds,
        interval.per_second(from_validators),
    );
    if *validators_answering > 0 {
        shreds +=
            &format!(", the nearest in {}", span(Duration::from_micros(gossip.round_trip_us)));
    }
    vec![
        ("gossip", format!("{key} at {address}, {listed} the RPC's {nodes} nodes")),
        ("shreds", shreds),
    ]
}

/// Adds gossip's findings to `all`, in place of those that would send the operator to peers or a feed.
pub fn amend(interval: &Interval, all: &mut Vec<Finding>) {
    let Some(gossip) = &interval.after.gossip else { return };
    let uptime = Duration::from_millis(interval.after.uptime_ms);
    let turbine = turbine(interval, gossip, uptime);
    let is_explained = turbine.is_some() || gossip.slots_to_fill > 0;
    all.retain(|it| !(is_explained && ["no_senders", "much_repair"].contains(&it.name)));
    for finding in all.iter_mut().filter(|it| it.name == "much_repair") {
        finding.fix = Some(format!("check for UDP loss on the way to {}", gossip.turbine_address));
    }
    let filling = (gossip.slots_to_fill > 0).then(|| {
        let detail =
            format!("{} past slots are still to come from validators", gossip.slots_to_fill);
        Finding::warn("filling", detail, "wait")
    });
    let validators = validators(gossip).filter(|_| uptime > TIME_TO_MEET);
    let turbine = turbine.or_else(|| unlisted(gossip).filter(|_| uptime >= TIME_TO_JOIN));
    all.extend([validators, turbine, filling].into_iter().flatten());
}

/// What feeds and peers send can't be told from Turbine's shreds, so beside them only the RPC's list shows this.
fn unlisted(gossip: &GossipStatus) -> Option<Finding> {
    let detail = "the RPC does not list this node, so its shreds may all be from feeds or peers";
    let is_unlisted = !gossip.is_listed && gossip.rpc_trouble.is_empty();
    is_unlisted.then(|| Finding::warn("no_turbine", detail, how_to_join(gossip)))
}

fn how_to_join(GossipStatus { address, .. }: &GossipStatus) -> String {
    format!("open UDP to {address}, and check that this machine's clock is within 15 s")
}

fn validators(gossip: &GossipStatus) -> Option<Finding> {
    let (detail, fix) = match gossip {
        GossipStatus { validators_answering: 1.., .. } => return None,
        GossipStatus { nodes: 0, rpc_trouble, .. } if !rpc_trouble.is_empty() => (
            format!("no RPC lists the cluster's nodes: {rpc_trouble}"),
            "name an RPC that has getClusterNodes, or start the validator with --full-rpc-api",
        ),
        GossipStatus { validators_asked: 0, address, .. } => (
            format!("the RPC lists no leader that could reach {address}"),
            "set solana-gossip to an address of the validators' kind: public, private or loopback",
        ),
        GossipStatus { validators_asked, .. } => (
            format!("none of {validators_asked} validators answers, so lost shreds stay lost"),
            "let this machine send UDP to any port and get the answers, and check its clock",
        ),
    };
    Some(Finding::fail("no_validators", detail, fix))
}

fn turbine(interval: &Interval, gossip: &GossipStatus, uptime: Duration) -> Option<Finding> {
    // The counters are not read at one instant, hence the tenth.
    let is_absent = by_turbine(interval) <= interval.rise(from_validators) / 10;
    (is_absent && is_silent(&interval.before)).then_some(())?;
    let GossipStatus { turbine_address, .. } = gossip;
    let (detail, fix) = match gossip.is_listed {
        _ if uptime < TIME_TO_JOIN => {
            let detail = "Turbine has yet to learn of this node, so blocks come only by repair";
            return Some(Finding::warn("joining", detail, "wait for a minute"));
        }
        false => ("the cluster does not know this node", how_to_join(gossip)),
        // Without new blocks, the chain may have halted.
        true if interval.rise(from_validators) == 0 => return None,
        true => (
            "the cluster knows this node, but blocks come only by repair",
            format!(
                "open UDP to {turbine_address}, and run no other Solana node at that IP address"
            ),
        ),
    };
    Some(Finding::fail("no_turbine", detail, fix))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The findings for a second in which so many shreds came by Turbine and by repair.
    fn findings(uptime_s: u64, (turbine, repair): (u64, u64), gossip: GossipStatus) -> String {
        let at = |second: u64| NodeStatus {
            uptime_ms: (uptime_s + second) * 1000,
            last_packet_unix_ms: (turbine > 0).then_some(second),
            outcomes: [("accepted".into(), second * (turbine + repair))].into(),
            gossip: Some(GossipStatus { repair_shreds: second * repair, ..gossip.clone() }),
            ..NodeStatus::default()
        };
        let mut all = Vec::new();
        amend(&Interval { before: at(0), after: at(1), ..Interval::default() }, &mut all);
        all.iter().map(ToString::to_string).collect()
    }

    #[test]
    fn a_finding_names_the_port_that_is_closed() {
        let known = GossipStatus {
            address: "192.0.2.1:1".into(),
            turbine_address: "192.0.2.1:2".into(),
            is_listed: true,
            nodes: 5,
            validators_asked: 3,
            validators_answering: 3,
            ..GossipStatus::default()
        };
        let unknown = GossipStatus { is_listed: false, ..known.clone() };
        let unserved = GossipStatus { validators_answering: 0, ..known.clone() };
        assert_eq!(findings(100, (900, 50), known.clone()), "");
        assert_eq!(findings(100, (0, 0), known.clone()), "");
        assert!(findings(5, (0, 900), unknown.clone()).starts_with("WARN  joining"));
        // A feed or a peer sends to the port.
        assert_eq!(findings(5, (900, 0), unknown.clone()), "");
        assert!(findings(100, (900, 0), unknown.clone()).contains("open UDP to 192.0.2.1:1"));
        assert!(findings(100, (0, 900), unknown).contains("open UDP to 192.0.2.1:1"));
        assert!(findings(100, (0, 900), known).contains("open UDP to 192.0.2.1:2"));
        assert!(findings(100, (900, 0), unserved).starts_with("FAIL  no validators"));
    }

    #[test]
    fn answers_that_gossip_has_yet_to_count_do_not_pass_for_turbine() {
        let at = |second: u64| NodeStatus {
            uptime_ms: (100 + second) * 1000,
            outcomes: [("accepted".into(), second * 606)].into(),
            gossip: Some(GossipStatus { repair_shreds: second * 480, ..GossipStatus::default() }),
            ..NodeStatus::default()
        };
        let (interval, mut all) =
            (Interval { before: at(0), after: at(1), ..Interval::default() }, Vec::new());
        amend(&interval, &mut all);
        assert!(all.iter().any(|it| it.name == "no_turbine"));
        assert!(rows(&interval)[1].1.starts_with("0/s by Turbine"));
    }
}
