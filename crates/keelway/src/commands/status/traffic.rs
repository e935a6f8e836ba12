//! Says whether blocks come, and if not, what the packets show of the cause.
//!
//! Anyone can send packets with any chain version or slot. So refused packets are blamed on a
//! setting only while the socket brings no authentic ones.

use std::time::Duration;

use keelway_client::NodeStatus;
use keelway_intake::Outcome;
use keelway_node::paced_timing;

use super::interval::{
    Interval, age, is_silent, is_spare, lacks_stake, pace, packets, repaired, submitted, sum,
};
use crate::commands::findings::{Finding, is_observer, upstream_fix};
use crate::commands::units::span;

/// A block is recent for this long, or for the slots of three absent leaders if those take longer.
const RECENT: Duration = Duration::from_secs(5);
const RECENT_ROUNDS: u32 = 12;
/// A block that completes this far from its own time, either way, points to the clock.
const LATE: Duration = Duration::from_secs(10);
const EARLY: Duration = Duration::from_millis(1600);
/// A primary does not tell a spare whether it feeds it.
pub const ASK_THE_PRIMARY: &str =
    "run `keelway status` on the primary, which feeds at most four spares and names any others";

pub fn traffic(interval: &Interval) -> Option<Finding> {
    let status = &interval.after;
    let (repaired, submitted) = (interval.rise(repaired), interval.rise(submitted));
    // Whether repair and the host account for so many packets. The counters are not read at one
    // instant, hence the tenth.
    let by_no_socket = |count: u64| count <= (repaired + submitted) * 11 / 10;
    // Without stake, repair is how blocks are meant to come.
    let needs_repair = (repaired > 0 || submitted > 0 && is_last_foreign_slot_repaired(status))
        && !lacks_stake(status);
    if needs_repair
        && is_silent(&interval.before)
        && by_no_socket(interval.rise(packets).saturating_sub(interval.probed.into()))
    {
        return Some(only_by_repair(interval));
    }
    let has_no_datagram = status.last_packet_unix_ms == interval.before.last_packet_unix_ms;
    if is_probe_lost(interval) && (interval.rise(packets) == 0 || submitted > 0 && has_no_datagram)
    {
        return Some(firewall(status, "a test packet from this machine did not arrive"));
    }

    let never_authentic = authentic(status) == 0;
    let count = |kind: Outcome| match never_authentic {
        true => sum(status, &[kind]),
        false => interval.rise(|status| sum(status, &[kind])),
    };
    let recent_block = age(status, status.last_block_unix_ms)
        .is_some_and(|age| age < RECENT.max(pace(status).duration() * RECENT_ROUNDS));
    let refusals = [
        Outcome::WrongChainVersion,
        Outcome::TooOld,
        Outcome::TooNew,
        Outcome::Unscheduled,
        Outcome::BadSignature,
    ];
    let refusal =
        refusals.into_iter().filter(|kind| count(*kind) > 0).max_by_key(|kind| count(*kind));
    match refusal {
        Some(kind) if by_no_socket(interval.rise(authentic)) && (needs_repair || !recent_block) => {
            refused(interval, kind)
        }
        _ if recent_block => Some(receiving(interval)),
        _ if interval.rise(|status| sum(status, &[Outcome::Accepted])) > 0 => Some(Finding::fail(
            "no_blocks",
            "authentic fragments come, but no block completes",
            "ask `keelway slot N` what a recent slot lacks; without peers, lost sets stay lost",
        )),
        _ => Some(idle(status)),
    }
}

/// The test packet is too short to count as the port's last traffic, so it shows only as a malformed one.
fn is_probe_lost(interval: &Interval) -> bool {
    interval.probed && interval.rise(|it| sum(it, &[Outcome::Malformed])) == 0
}

/// The node's own turn can outlast the interval, and needs no repair.
fn is_last_foreign_slot_repaired(status: &NodeStatus) -> bool {
    let last = status.slots.iter().find(|it| it.leader != status.identity);
    last.is_some_and(|it| it.repaired_fragments >= it.data_fragments.max(1))
}

fn only_by_repair(interval: &Interval) -> Finding {
    let status = &interval.after;
    if is_probe_lost(interval) || !is_spare(status) {
        return firewall(status, "peers have fragments, but they come only by repair");
    }
    let fix =
        format!("{ASK_THE_PRIMARY}; if it feeds this one, open UDP port {} to it", port(status));
    Finding::fail("not_fed", "this spare gets its primary's fragments only by repair", fix)
}

fn refused(interval: &Interval, kind: Outcome) -> Option<Finding> {
    let status = &interval.after;
    let window = status.window.unwrap_or_default();
    Some(match kind {
        Outcome::WrongChainVersion => {
            let (ours, theirs) = (status.chain_version, status.other_chain_version?);
            Finding::fail(
                "wrong_chain_version",
                format!("packets carry version {theirs}, and this node takes {ours}"),
                format!(
                    "if the chain's version is {theirs}, set chain-version = {theirs}, with a new or reset data folder"
                ),
            )
        }
        Outcome::TooOld | Outcome::TooNew => {
            let slot = status.outside_window_slot?;
            wrong_tip(
                interval,
                format!("packets are for slot {slot}"),
                slot,
                window.tip,
                Finding::fail,
            )
        }
        Outcome::BadSignature => Finding::fail(
            "wrong_leaders",
            "no packet is signed by the leader that the schedule names",
            "check that the schedule is this chain's; if it is, only forgeries are arriving",
        ),
        // Packets of unscheduled slots are explained by the `schedule` finding.
        _ => return None,
    })
}

fn receiving(interval: &Interval) -> Finding {
    let status = &interval.after;
    let slot = status.last_block_slot.unwrap_or_default();
    let age_ms = age(status, status.last_block_unix_ms).unwrap_or_default().as_millis() as u64;
    let (window, pace) = (status.window.unwrap_or_default(), pace(status));
    // The clock's tip has moved on since that block. A host's may have too, or the chain has halted.
    let least_tip_then = window.tip.saturating_sub(pace.slots_in(Duration::from_millis(age_ms)));
    let tip = if window.tip_from_host { window.tip } else { least_tip_then };
    let on_time = least_tip_then.saturating_sub(pace.slots_covering(LATE))
        ..=tip.saturating_add(pace.slots_covering(EARLY));
    // The highest slot may have been signed early, and the latest block may be a repaired one.
    let latest = status.latest_block_slot.unwrap_or(slot);
    if status.ready && !on_time.contains(&slot) && !on_time.contains(&latest) {
        let seen = format!("the newest block is of slot {slot}");
        return wrong_tip(interval, seen, slot, tip, Finding::warn);
    }
    let detail = match interval.rise(|status| status.blocks) {
        0 => format!("the last block came {} ago", span(Duration::from_millis(age_ms))),
        _ => format!("{:.1} blocks/s", interval.per_second(|status| status.blocks)),
    };
    Finding::ok("receiving", detail)
}

fn wrong_tip(
    interval: &Interval,
    seen: String,
    slot: u64,
    tip: u64,
    finding: fn(&'static str, String, &'static str) -> Finding,
) -> Finding {
    let way = if tip > slot { "ahead" } else { "behind" };
    let distance = paced_timing(&interval.after).time_between(tip.min(slot), tip.max(slot));
    let off = format!("slot {tip}, which is {} {way}", span(distance));
    if interval.after.tip_from_rpc {
        let detail = format!("{seen}, but by the RPC the node is at {off}");
        return finding("wrong_tip", detail, "set `rpc` to one that keeps up with the chain");
    }
    let window = interval.after.window.unwrap_or_default();
    let source = match window.host_silent_ms {
        Some(_) => "without word from the host the node is at",
        None => "the host set",
    };
    match window.tip_from_host {
        true => finding(
            "wrong_tip",
            format!("{seen}, but {source} {off}"),
            "have the host validator keep the tip up to date",
        ),
        false => finding(
            "wrong_clock",
            format!("{seen}, but the clock says {off}"),
            match interval.is_clock_synchronised {
                true => {
                    "the clock is synchronised, so correct slot-ms, proposers or genesis-unix-ms; a chain whose slots drift from the clock needs tip = \"host\""
                }
                false => {
                    "set the clock (sudo timedatectl set-ntp true), or correct slot-ms, proposers or genesis-unix-ms; a chain whose slots drift from the clock needs tip = \"host\""
                }
            },
        ),
    }
}

fn firewall(status: &NodeStatus, evidence: &str) -> Finding {
    let port = port(status);
    let more = match is_observer(status) {
        true => "behind a NAT forward it to this machine",
        false => "check this node's address in the peer list",
    };
    let fix = format!(
        "open UDP port {port} (sudo ufw allow {port}/udp, and any cloud firewall), and {more}"
    );
    Finding::fail("closed_firewall", evidence, fix)
}

fn idle(status: &NodeStatus) -> Finding {
    let since = match age(status, status.last_block_unix_ms) {
        Some(age) => format!("no block for {}", span(age)),
        None => "no block since the start".into(),
    };
    match &status.peers {
        Some(peers) if is_observer(status) && peers.connected == 0 => Finding::fail(
            "cut_off",
            format!("{since}, and no upstream answers"),
            upstream_fix(status),
        ),
        Some(_) if is_observer(status) => {
            Finding::ok("idle_chain", format!("{since}, and its upstreams have nothing new either"))
        }
        Some(peers) if is_spare(status) && peers.connected == 0 => Finding::fail(
            "cut_off",
            format!("{since}, and its primary does not answer"),
            "check that the primary runs, and the way to it; if it is dead, run `keelway set-identity`",
        ),
        Some(peers) if peers.listed > 0 && peers.connected == 0 => Finding::fail(
            "cut_off",
            format!("{since}, and none of {} peers answers", peers.listed),
            "check this machine's network, and that TCP to the peers' ports is allowed",
        ),
        Some(peers) if peers.listed > 0 => {
            Finding::ok("idle_chain", format!("{since}, and peers have nothing new either"))
        }
        // Without a peer to ask, a firewall further out looks like silence.
        _ => Finding::warn(
            "no_senders",
            format!(
                "{since}; the port is open on this machine, so the chain is idle or the way here is closed"
            ),
            format!(
                "on a sender, run `echo > /dev/udp/THIS_HOST/{}`; if the count of packets stays, open the firewall between",
                port(status)
            ),
        ),
    }
}

fn port(status: &NodeStatus) -> &str {
    status.listen.rsplit(':').next().unwrap_or_default()
}

fn authentic(status: &NodeStatus) -> u64 {
    sum(status, &[Outcome::Accepted, Outcome::Duplicate])
}
