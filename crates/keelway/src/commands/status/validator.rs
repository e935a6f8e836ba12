//! Names what a validator feels though blocks keep coming: a hole in its chain, and slow parts.

use std::time::Duration;

use keelway_client::NodeStatus;
use keelway_client::proto::PeerReport;
use keelway_node::{WAIT_PAST_SLOT, paced_timing};

use super::interval::pace;
use crate::commands::findings::Finding;
use crate::commands::units::span;

/// The promise for a whole delivery.
const SLOW_SYNC: Duration = Duration::from_millis(50);
/// Longer than any round trip on Earth.
const SLOW_ANSWER: Duration = Duration::from_millis(500);
const RECENT_FAILURE: Duration = Duration::from_secs(30);

pub fn findings(status: &NodeStatus) -> impl Iterator<Item = Finding> {
    [missing_ancestor, silent_host, slow_disk, slow_blocks, slow_peer, failing_peer]
        .into_iter()
        .filter_map(|finding| finding(status))
}

fn missing_ancestor(status: &NodeStatus) -> Option<Finding> {
    let chain = status.chain.as_ref()?;
    let slot = chain.missing_ancestor?;
    let age = span(paced_timing(status).time_between(slot, status.window.unwrap_or_default().tip));
    let leader = if chain.missing_leader.is_empty() { "unknown" } else { &chain.missing_leader };
    let detail = format!(
        "the newest blocks descend from slot {slot} ({age} ago, leader {leader}), whose block this \
         node lacks, so the validator can't replay them"
    );
    let (level, fix): (fn(_, _, _) -> _, _) = match &status.peers {
        _ if !chain.ancestor_needed => {
            (Finding::warn, "nothing, unless a host or a follower comes to need that block")
        }
        Some(peers) if peers.slots_to_fill > 0 => (Finding::warn, "wait, since it may be filled"),
        Some(_) => (
            Finding::fail,
            "the node keeps asking its peers; if none has it, start the validator from a later snapshot",
        ),
        None => (
            Finding::fail,
            "without peers the node can't fetch it; add a peer list, or start the validator from a later snapshot",
        ),
    };
    Some(level("missing_ancestor", detail, format!("{fix}; `keelway slot {slot}` says what came")))
}

/// An RPC or upstream that is silent has a finding of its own.
fn silent_host(status: &NodeStatus) -> Option<Finding> {
    let silence = span(Duration::from_millis(status.window?.host_silent_ms?));
    let detail = format!("the validator has not set the tip for {silence}");
    let fix = "check that the validator runs and is not stuck; the node goes on taking blocks";
    let is_upstreams = status.observing.as_ref().is_some_and(|it| it.tip_from_upstream);
    (!status.tip_from_rpc && !is_upstreams).then(|| Finding::warn("silent_host", detail, fix))
}

fn slow_disk(status: &NodeStatus) -> Option<Finding> {
    let sync = Duration::from_micros(status.sync_latency?.recent_p99_us);
    let detail =
        format!("a write to the log takes {} at p99, and each range waits for one", span(sync));
    let fix = "look for another program that uses this disk; `keelway doctor` times it";
    (sync > SLOW_SYNC).then(|| Finding::warn("slow_disk", detail, fix))
}

/// One slow block is its leader's affair, so this goes by the median.
fn slow_blocks(status: &NodeStatus) -> Option<Finding> {
    let chain = status.chain.as_ref()?;
    let (plain, repaired) = (chain.block_wait?, chain.repaired_block_wait?);
    let (most, cause) = match repaired.recent_count > plain.recent_count {
        true => (repaired, "most need repair"),
        false => (plain, "most need no repair"),
    };
    let wait = Duration::from_micros(most.recent_p50_us);
    let detail = format!("blocks take {} from their first fragment, and {cause}", span(wait));
    let fix = "see the other findings, and the rows `peer` and `leader`";
    (wait > pace(status).duration() + WAIT_PAST_SLOT)
        .then(|| Finding::warn("slow_blocks", detail, fix))
}

fn slow_peer(status: &NodeStatus) -> Option<Finding> {
    let peer = status.peer_reports.iter().max_by_key(|peer| peer.answer_us)?;
    let takes = Duration::from_micros(peer.answer_us);
    let detail = format!("{} takes {} to answer", name(peer), span(takes));
    let fix = "if other peers are quick, tell its operator; the node asks those meanwhile";
    (takes > SLOW_ANSWER).then(|| Finding::warn("slow_peer", detail, fix))
}

/// Some member of a large cluster is always down, so one failure says nothing.
fn failing_peer(status: &NodeStatus) -> Option<Finding> {
    let is_recent = |peer: &&PeerReport| {
        let is_back = peer.answer_us > 0;
        peer.failures > 1
            && !is_back
            && Duration::from_millis(peer.last_failure_age_ms) < RECENT_FAILURE
    };
    let peer = status.peer_reports.iter().filter(is_recent).max_by_key(|peer| peer.failures)?;
    let (times, ago) = (peer.failures, span(Duration::from_millis(peer.last_failure_age_ms)));
    let detail =
        format!("{} has failed {times} times, last {ago} ago: {}", name(peer), peer.last_failure);
    let fix = "if other peers answer, tell its operator; the node asks those meanwhile";
    Some(Finding::warn("failing_peer", detail, fix))
}

pub fn name(peer: &PeerReport) -> String {
    format!("{} at {}", peer.identity, peer.address)
}

#[cfg(test)]
mod tests {
    use keelway_client::proto::{ChainStatus, Latency, PeerStatus, Window};

    use super::*;

    fn said(change: impl FnOnce(&mut NodeStatus)) -> Vec<(&'static str, bool)> {
        let quick = Some(Latency { recent_count: 9, p99_us: 9_000_000, ..Latency::default() });
        let mut status = NodeStatus {
            window: Some(Window::default()),
            sync_latency: quick,
            chain: Some(ChainStatus {
                block_wait: quick,
                repaired_block_wait: Some(Latency::default()),
                ..ChainStatus::default()
            }),
            peer_reports: vec![PeerReport {
                answer_us: 300_000,
                failures: 1,
                ..Default::default()
            }],
            ..NodeStatus::default()
        };
        change(&mut status);
        findings(&status).map(|finding| (finding.name, finding.passed())).collect()
    }

    #[test]
    fn a_silent_upstream_is_not_blamed_on_the_validator() {
        let blames = |tip_from_upstream| {
            !said(|status| {
                status.window.as_mut().unwrap().host_silent_ms = Some(5000);
                status.observing.get_or_insert_default().tip_from_upstream = tip_from_upstream;
            })
            .is_empty()
        };
        assert_eq!([false, true].map(blames), [true, false]);
    }

    #[test]
    fn each_trouble_has_its_own_name_and_one_that_is_over_has_none() {
        assert_eq!(said(|_| {}), []);
        let hole =
            |status: &mut NodeStatus| status.chain.as_mut().unwrap().missing_ancestor = Some(7);
        assert_eq!(said(hole), [("missing_ancestor", true)]);
        let lose = |status: &mut NodeStatus| {
            hole(status);
            status.chain.as_mut().unwrap().ancestor_needed = true;
        };
        assert_eq!(said(lose), [("missing_ancestor", false)]);
        let filling = |status: &mut NodeStatus| {
            lose(status);
            status.peers = Some(PeerStatus { slots_to_fill: 9, ..PeerStatus::default() });
        };
        assert_eq!(said(filling), [("missing_ancestor", true)]);
        let silence = |it: &mut NodeStatus| it.window.as_mut().unwrap().host_silent_ms = Some(4000);
        assert_eq!(said(silence), [("silent_host", true)]);
        let slow = Some(Latency {
            recent_count: 20,
            recent_p50_us: 900_000,
            recent_p99_us: 900_000,
            ..Latency::default()
        });
        assert_eq!(said(|it| it.sync_latency = slow), [("slow_disk", true)]);
        let repair = |it: &mut NodeStatus| it.chain.as_mut().unwrap().repaired_block_wait = slow;
        assert_eq!(said(repair), [("slow_blocks", true)]);
        assert_eq!(said(|it| it.peer_reports[0].answer_us = 900_000), [("slow_peer", true)]);
        assert_eq!(said(|it| it.peer_reports[0].failures = 2), []);
        let down = PeerReport { failures: 2, ..PeerReport::default() };
        assert_eq!(said(|it| it.peer_reports[0] = down), [("failing_peer", true)]);
    }
}
