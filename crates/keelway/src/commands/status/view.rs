//! The status as people read it: figures first, findings last.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_client::NodeStatus;
use keelway_client::proto::{ChainStatus, Latency, LeaderReport, MemberStatus, PeerReport};
use keelway_node::paced_timing;

use super::interval::{Interval, age, outcome, pace, packets, repaired};
use crate::commands::findings::{Finding, is_observer};
use crate::commands::units::{bytes, span};

/// `--json` has them all.
const MOST_PEER_ROWS: usize = 8;

pub fn render(interval: Option<&Interval>, findings: &[Finding]) -> String {
    let mut lines = interval.map(figures).unwrap_or_default();
    lines.extend(findings.iter().map(Finding::to_string));
    lines.join("\n") + "\n"
}

fn figures(interval: &Interval) -> Vec<String> {
    let status = &interval.after;
    let (window, log) = (status.window.unwrap_or_default(), status.log.unwrap_or_default());
    let mut lines = Vec::new();
    let mut row = |label: &str, text: String| lines.push(format!("{label:<10}{text}"));

    let NodeStatus { version, chain_version, listen, cpu_path, subscribers, .. } = status;
    let up = span(Duration::from_millis(status.uptime_ms));
    row("node", format!("keelway {version} on {listen}, up {up}, {cpu_path} path"));
    if !status.identity.is_empty() {
        row("identity", status.identity.clone());
    }
    if let Some(member) = &status.member {
        let MemberStatus { role, member_address: at, listed_address: listed, .. } = member;
        let mut text = if role == "spare" {
            format!("spare, following {at}")
        } else if *at == keelway_peers::Peer::UNKNOWN.to_string() {
            role.clone()
        } else {
            format!("{role} at {at}")
        };
        if at != listed {
            text += &format!(" (listed at {listed})");
        }
        if !member.spares.is_empty() {
            text += &format!("; followed by {}", member.spares.join(", "));
        }
        row("role", text);
        if let Some(it) = member.delegation.as_ref().filter(|it| it.in_use) {
            row("delegate", format!("{}, until slot {}", it.delegate, it.last_slot));
        }
        let (fingerprint, moved) = (&member.stakes_fingerprint, member.moved_members);
        row("stakes", format!("fingerprint {fingerprint}; members that have moved: {moved}"));
    }
    super::observers::rows(interval).into_iter().for_each(|(label, text)| row(label, text));
    let (first, tip, last) = (window.first.max(window.sought_from), window.tip, window.last);
    let source = if status.tip_from_rpc {
        "RPC"
    } else if status.observing.is_some_and(|it| it.tip_from_upstream) {
        "upstream"
    } else if window.tip_from_host {
        "host"
    } else {
        "clock"
    };
    let slots = match window.proposers {
        0 | 1 => "slots".into(),
        count => format!("{count} proposers; rounds"),
    };
    let slots = match (window.slot_ms, window.pace_ms) {
        (set, real) if set != real => format!("{slots} take {real} ms, but slot-ms is {set}"),
        _ => format!("{slots} of {} ms", pace(status).ms()),
    };
    row(
        "chain",
        format!(
            "version {chain_version}, slot {tip} by the {source}, window {first} to {last}; {slots}"
        ),
    );
    status.rpcs.iter().for_each(|rpc| row("rpc", super::rpc::row(rpc)));
    super::gossip::rows(interval).into_iter().for_each(|(name, text)| row(name, text));

    let newest = status.last_block_slot.zip(age(status, status.last_block_unix_ms));
    let newest = newest.map(|(slot, age)| format!(", up to slot {slot}, last {} ago", span(age)));
    let (blocks, newest) = (status.blocks, newest.unwrap_or_default());
    row("blocks", format!("{blocks}{newest}; {subscribers} consumers"));
    validator_rows(status).into_iter().for_each(|(label, text)| row(label, text));
    for consumer in &status.consumers {
        let pid = consumer.pid.map(|pid| format!(" (process {pid})")).unwrap_or_default();
        let lag = match (consumer.lag_events, Duration::from_millis(consumer.lag_ms)) {
            (0, _) => "up to date".into(),
            (events, lag) => format!("{events} events and {} behind", span(lag)),
        };
        row("consumer", format!("{}{pid}: {lag}", consumer.name));
    }
    for (label, counts) in [
        ("abandoned", &status.abandoned),
        ("conflicts", &status.conflicts),
        ("drops", &status.drops),
    ] {
        let counts = not_zero(counts).map(|(name, count)| format!("{count} {name}"));
        if let counts @ [_, ..] = &counts.collect::<Vec<_>>()[..] {
            row(label, counts.join(", "));
        }
    }
    row(
        "latency",
        format!(
            "delivery {}; log {}; sync {}",
            latency(status.delivery_latency),
            latency(status.log_latency),
            latency(status.sync_latency)
        ),
    );
    let (held, limit) = (bytes(status.memory_bytes), bytes(status.memory_limit_bytes));
    row("memory", format!("{held} in incomplete sets, limit {limit}"));
    let kept = age(status, log.oldest_unix_ms).map(|age| format!(", reaches back {}", span(age)));
    row(
        "log",
        format!("{} of {}{}", bytes(log.bytes), bytes(log.limit_bytes), kept.unwrap_or_default()),
    );
    if let Some(peers) = status.peers.as_ref().filter(|_| is_observer(status)) {
        let (asked, repaired) = (peers.connected, interval.per_second(repaired));
        row("repair", format!("{repaired:.0}/s; upstreams that answer it: {asked}"));
    } else if let Some(peers) = &status.peers {
        let relayed =
            interval.per_second(|s| s.peers.as_ref().map_or(0, |peers| peers.relay_packets));
        let (connected, listed, repaired) =
            (peers.connected, peers.listed, interval.per_second(repaired));
        row(
            "peers",
            format!(
                "{connected} of {listed} connected; {relayed:.0}/s relayed, {repaired:.0}/s repaired"
            ),
        );
    }

    let label = if is_observer(status) { "" } else { "peer" };
    status.peer_reports.iter().take(MOST_PEER_ROWS).for_each(|peer| row(label, peer_text(peer)));

    super::flood::rows(interval).into_iter().for_each(|(label, text)| row(label, text));
    super::sources::rows(status).into_iter().for_each(|text| row("source", text));
    let rate = |name: &str, per_second: f64, total: u64| {
        format!("{name:<22}{per_second:>9.0}/s {total:>15}")
    };
    row("packets", rate("all", interval.per_second(packets), packets(status)));
    for (name, total) in not_zero(&status.outcomes) {
        row("", rate(name, interval.per_second(|status| outcome(status, name)), *total));
    }
    lines.push(String::new());
    lines
}

fn validator_rows(status: &NodeStatus) -> Vec<(&'static str, String)> {
    let Some(chain) = &status.chain else { return Vec::new() };
    let ChainStatus { owed_slots, gaps, late_blocks, .. } = chain;
    let waits = [chain.block_wait, chain.repaired_block_wait];
    let [plain, repaired] =
        waits.map(|it| format!("{} blocks, {}", it.unwrap_or_default().recent_count, latency(it)));
    let mut rows = vec![
        ("missed", format!("{owed_slots} slots owed, {gaps} gaps, {late_blocks} late blocks")),
        ("wait", format!("first fragment to block, without repair: {plain}; with: {repaired}")),
    ];
    for leader in &chain.leaders {
        let LeaderReport { identity, blocks, repaired, abandoned, conflicts, .. } = leader;
        let longest = span(Duration::from_millis(leader.longest_wait_ms));
        let text = format!(
            "{identity}: {blocks} blocks, {repaired} by repair, slowest {longest}; \
             {abandoned} abandoned, {conflicts} with conflicts"
        );
        rows.push(("leader", text));
    }
    if let Some(own) = status.own_slots.filter(|it| it.landed + it.missed > 0) {
        let last = own.last_missed.map(|slot| format!(", last slot {slot}")).unwrap_or_default();
        rows.push(("own slots", format!("{} landed, {} missed{last}", own.landed, own.missed)));
    }
    let tip = status.window.unwrap_or_default().tip;
    let turn = status.next_own_slot.map_or("leads no scheduled slot".into(), |slot| {
        format!("leads slot {slot}, in {}", span(paced_timing(status).time_between(tip, slot)))
    });
    let restart = match &*status.restart_risk {
        "" => "safe to restart".into(),
        risk => format!("not safe to restart: {risk}"),
    };
    rows.push(match is_observer(status) {
        true => ("restart", restart),
        false => ("turn", format!("{turn}; {restart}")),
    });
    rows
}

fn peer_text(peer: &PeerReport) -> String {
    let mut text = super::validator::name(peer);
    text += &match peer.answer_us {
        0 => ": no answer timed lately".into(),
        us => format!(": answers in {}", span(Duration::from_micros(us))),
    };
    text += &format!(", gave {} fragments", peer.delivered);
    if peer.failures > 0 {
        let ago = span(Duration::from_millis(peer.last_failure_age_ms));
        text += &format!("; failed {} times, last {ago} ago: {}", peer.failures, peer.last_failure);
    }
    text
}

/// In order of name, so that rows stay put in the live view.
fn not_zero<'a>(
    counts: impl IntoIterator<Item = (&'a String, &'a u64)>,
) -> impl Iterator<Item = (&'a String, &'a u64)> {
    counts.into_iter().filter(|(_, count)| **count > 0).collect::<BTreeMap<_, _>>().into_iter()
}

/// Of the last seconds only, so that it shows how things are now.
pub fn latency(latency: Option<Latency>) -> String {
    let Some(latency) = latency.filter(|latency| latency.recent_count > 0) else {
        return "none lately".into();
    };
    let quantiles = [latency.recent_p50_us, latency.recent_p99_us];
    let [p50, p99] = quantiles.map(|us| span(Duration::from_micros(us)));
    format!("p50 {p50}, p99 {p99}")
}
