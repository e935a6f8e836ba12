//! Names what keeps a node from delivering blocks.
//!
//! Anyone can send packets with any chain version or slot. So refused packets are blamed on a
//! setting only while the socket brings no authentic ones.

use std::time::Duration;

use keelway_client::NodeStatus;
use keelway_intake::Outcome;

use super::interval::{Interval, age, is_silent, outcome, packets, repaired};
use crate::commands::findings::{self, Finding};
use crate::commands::units::{SLOT_MS, span, span_of_slots};

/// Longer than three absent leaders in a row.
const RECENT: Duration = Duration::from_secs(5);
/// A block that completes this far from its own time, either way, points to the clock.
const SLOTS_LATE: u64 = 25;
const SLOTS_EARLY: u64 = 4;
const CONSUMER_LAG: Duration = Duration::from_secs(5);
const PEERS_NAMED: usize = 3;

pub fn findings(interval: &Interval) -> Vec<Finding> {
    let status = &interval.after;
    let tip = status.window.unwrap_or_default().tip;
    if tip == 0 && status.window.unwrap_or_default().tip_from_host {
        // All else that looks wrong follows from this.
        let fix = "have the host validator set the tip, or set tip = \"clock\"";
        return vec![Finding::fail("no_tip", "the host has set no tip, so no slot is taken", fix)];
    }
    let schedule = findings::schedule(&status.schedule.unwrap_or_default(), tip);
    if let Some(stall) = stall(status) {
        // No block completes and packets are turned away, whatever the network does.
        return vec![schedule, stall];
    }
    if status.not_ready_reason.contains("peer protocol") {
        let fix = "upgrade the peers too, without waiting for this node to be ready";
        return vec![schedule, Finding::fail("other_protocol", &status.not_ready_reason, fix)];
    }
    let troubles = [
        not_ready(status),
        disk_crowded(status),
        filling(status),
        no_consumer(status),
        slow_consumer(status),
        losses(interval),
        repairs(interval),
        super::duty::finding(interval),
        reload_refused(status),
        other_stakes(status),
        stands_in(status),
        spare_unreached(status),
    ];
    let general = [Some(schedule), traffic(interval)].into_iter().chain(troubles).flatten();
    general.chain(super::validator::findings(status)).collect()
}

fn not_ready(status: &NodeStatus) -> Option<Finding> {
    let fix = if status.not_ready_reason.contains("no longer leads") {
        "have the service start after the mount, with RequiresMountsFor"
    } else if is_spare(status) {
        "check that the primary runs and has this key in `spares`; if it is dead, run `keelway set-identity --force`"
    } else {
        "wait; if it lasts, check the peer list and that the peers' TCP ports are open"
    };
    (!status.ready).then(|| Finding::fail("not_ready", &status.not_ready_reason, fix))
}

fn stall(status: &NodeStatus) -> Option<Finding> {
    let log = status.log.filter(|log| log.disk_stalled)?;
    let (name, fix) = match log.write_hangs {
        true => ("disk_hangs", "check that disk, and `dmesg`; the node goes on by itself"),
        false => ("disk_full", "free room, or descriptors; the node goes on by itself"),
    };
    Some(Finding::fail(name, format!("nothing is being logged: {}", status.stall_reason), fix))
}

fn disk_crowded(status: &NodeStatus) -> Option<Finding> {
    let detail = "the disk is nearly full, so late blocks and fetches may fail";
    let fix = "free room, or lower `log-limit`";
    status.log?.lacks_room.then(|| Finding::warn("disk_crowded", detail, fix))
}

fn filling(status: &NodeStatus) -> Option<Finding> {
    let slots = slots_to_fill(status);
    let detail = format!("{slots} past slots are still to come from peers");
    let fix = "wait, and don't lead until they have come, since the newest block may be among them";
    (slots > 0).then(|| Finding::warn("filling", detail, fix))
}

fn slots_to_fill(status: &NodeStatus) -> u64 {
    status.peers.as_ref().map_or(0, |peers| peers.slots_to_fill)
}

/// A spare's validator may be stopped on purpose.
fn no_consumer(status: &NodeStatus) -> Option<Finding> {
    let fix = "check that the validator runs, and that it can open the node's socket";
    (status.ready && status.subscribers == 0 && !is_spare(status))
        .then(|| Finding::warn("no_consumer", "no program is reading this node's blocks", fix))
}

fn is_spare(status: &NodeStatus) -> bool {
    status.member.as_ref().is_some_and(|member| member.role == "spare")
}

fn slow_consumer(status: &NodeStatus) -> Option<Finding> {
    let slowest = status.consumers.iter().max_by_key(|consumer| consumer.lag_ms)?;
    let lag = Duration::from_millis(slowest.lag_ms);
    let fix =
        "unless it is reading a backlog, find what holds it up before the log trims its place";
    let detail = format!("{} is {} behind", slowest.name, span(lag));
    (lag > CONSUMER_LAG).then(|| Finding::warn("slow_consumer", detail, fix))
}

fn losses(interval: &Interval) -> Option<Finding> {
    let dropped = interval.rise(|status| sum(status, &[Outcome::SocketDrop]));
    let corrupt = dropped.min(interval.checksum_errors);
    let lost = dropped - corrupt + interval.rise(|status| sum(status, &[Outcome::TurnedAway]));
    if lost > 0 {
        let fix =
            "run `keelway doctor` for socket buffers and the disk; if they are fine, raise owners";
        return Some(Finding::warn("overloaded", format!("{lost} packets/s are lost"), fix));
    }
    let fix = "if it lasts, check the cable and the network card's offloads; a sender can also cause it, at no cost to blocks";
    let detail = format!("{corrupt} packets/s fail their UDP checksum");
    (corrupt > 0).then(|| Finding::warn("bad_checksums", detail, fix))
}

/// Repair delivers, but hundreds of milliseconds late.
fn repairs(interval: &Interval) -> Option<Finding> {
    // A set counts as recovered before it is logged and as repaired after, so some that count as
    // repaired in this interval were recovered in the one before.
    let repaired = interval.rise(|it| it.repaired_sets);
    let all = interval.rise(|it| it.recoveries).max(repaired);
    let detail = format!("{repaired} of {all} sets needed repair");
    let fix = "check for UDP loss, and that `stakes` is the same on other nodes";
    let is_filling = slots_to_fill(&interval.before) + slots_to_fill(&interval.after) > 0;
    (interval.after.ready && !is_filling && repaired >= 2 && repaired * 10 > all)
        .then(|| Finding::warn("much_repair", detail, fix))
}

fn reload_refused(status: &NodeStatus) -> Option<Finding> {
    let fix = "mend the file and run `keelway reload`; the `turn` row says if a restart is safe";
    (!status.reload_refusal.is_empty())
        .then(|| Finding::warn("reload_refused", &status.reload_refusal, fix))
}

fn other_stakes(status: &NodeStatus) -> Option<Finding> {
    let peers = &status.member.as_ref()?.differing_peers;
    let named = peers[..peers.len().min(PEERS_NAMED)].join(", ");
    let detail = format!("{} peers have other stakes or uploads, such as {named}", peers.len());
    let fix = "compare `stakes` with theirs, and import the same epoch; `--json` names them all";
    (!peers.is_empty()).then(|| Finding::warn("other_stakes", detail, fix))
}

fn stands_in(status: &NodeStatus) -> Option<Finding> {
    let detail =
        "a peer reports that another node took this key over; that one wins if it runs again";
    let fix = "start that node, or run `keelway set-identity` here to keep the place";
    status.member.as_ref()?.stands_in.then(|| Finding::warn("stands_in", detail, fix))
}

fn spare_unreached(status: &NodeStatus) -> Option<Finding> {
    let spares = status.member.as_ref()?.unreached_spares.join(", ");
    let detail =
        format!("the spare at {spares} does not answer this node, so it gets no fragments");
    let fix = "open that TCP port to this node, or set `advertise` on the spare";
    (!spares.is_empty()).then(|| Finding::warn("spare_unreached", detail, fix))
}

fn traffic(interval: &Interval) -> Option<Finding> {
    let status = &interval.after;
    let repaired = interval.rise(repaired);
    // The two counters are not read at one instant, hence the tenth.
    let only_repaired = |count: u64| count <= repaired + repaired / 10;
    if repaired > 0
        && is_silent(&interval.before)
        && only_repaired(interval.rise(packets).saturating_sub(interval.probed.into()))
    {
        return Some(firewall(status, "peers have fragments, but they come only by repair"));
    }
    if interval.probed && interval.rise(packets) == 0 {
        return Some(firewall(status, "a test packet from this machine did not arrive"));
    }

    let never_authentic = authentic(status) == 0;
    let count = |kind: Outcome| match never_authentic {
        true => sum(status, &[kind]),
        false => interval.rise(|status| sum(status, &[kind])),
    };
    let recent_block = age(status, status.last_block_unix_ms).is_some_and(|age| age < RECENT);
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
        Some(kind)
            if only_repaired(interval.rise(authentic)) && (repaired > 0 || !recent_block) =>
        {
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
    let tip_then = status.window.unwrap_or_default().tip.saturating_sub(age_ms / SLOT_MS);
    let on_time = tip_then.saturating_sub(SLOTS_LATE)..=tip_then.saturating_add(SLOTS_EARLY);
    if status.ready && !on_time.contains(&slot) {
        let seen = format!("the newest block is of slot {slot}");
        return wrong_tip(interval, seen, slot, tip_then, Finding::warn);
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
    let off = format!("slot {tip}, which is {} {way}", span_of_slots(tip.abs_diff(slot)));
    match interval.after.window.unwrap_or_default().tip_from_host {
        true => finding(
            "wrong_tip",
            format!("{seen}, but the host set {off}"),
            "have the host validator keep the tip up to date",
        ),
        false => finding(
            "wrong_clock",
            format!("{seen}, but the clock says {off}"),
            match interval.is_clock_synchronised {
                true => {
                    "the clock is synchronised, so correct genesis-unix-ms; a chain whose slots drift from the clock needs tip = \"host\""
                }
                false => {
                    "set the clock (sudo timedatectl set-ntp true), or correct genesis-unix-ms; a chain whose slots drift from the clock needs tip = \"host\""
                }
            },
        ),
    }
}

fn firewall(status: &NodeStatus, evidence: &str) -> Finding {
    let port = port(status);
    let fix = format!(
        "open UDP port {port} (sudo ufw allow {port}/udp, and any cloud firewall), and check this node's address in the peer list"
    );
    Finding::fail("closed_firewall", evidence, fix)
}

fn idle(status: &NodeStatus) -> Finding {
    let since = match age(status, status.last_block_unix_ms) {
        Some(age) => format!("no block for {}", span(age)),
        None => "no block since the start".into(),
    };
    match &status.peers {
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

fn sum(status: &NodeStatus, kinds: &[Outcome]) -> u64 {
    kinds.iter().map(|kind| outcome(status, kind.name())).sum()
}

#[cfg(test)]
mod tests;
