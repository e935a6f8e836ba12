//! Names what keeps a node from delivering blocks.

use std::net::SocketAddr;
use std::time::Duration;

use keelway_client::NodeStatus;
use keelway_intake::Outcome;
use keelway_node::{OTHER_LEADERS, OTHER_TIMING, OUTSIDE_WINDOW, paced_timing};

use super::interval::{Interval, is_spare, lacks_stake, sum};
use super::traffic::{ASK_THE_PRIMARY, traffic};
use crate::commands::findings::{self, Finding};
use crate::commands::units::span;

const CONSUMER_LAG: Duration = Duration::from_secs(5);
/// Peers switch to a new node within 2 s, so a start is not worth a warning.
const JOINING_TIME: Duration = Duration::from_secs(10);
const PEERS_NAMED: usize = 3;

pub fn findings(interval: &Interval) -> Vec<Finding> {
    let mut all = of_the_node(interval);
    if let Some(not_joined) = findings::not_joined(&interval.after) {
        // Those would only say the same, or blame the network.
        all.retain(|it| !["not_ready", "cut_off", "no_senders"].contains(&it.name));
        all.push(not_joined);
    }
    if let Some(no_member) = no_member(&interval.after) {
        // Those would point to the primary's other spares, or to the firewall.
        all.retain(|it| !["not_fed", "much_repair"].contains(&it.name));
        all.push(no_member);
    }
    if let Some(delegation) = findings::delegation_of(&interval.after) {
        let follows = ["not_ready", "not_joined", "cut_off"];
        all.retain(|it| delegation.passed() || !follows.contains(&it.name));
        all.push(delegation);
    }
    all.extend(super::rpc::findings(&interval.after));
    all.extend(super::observers::findings(interval));
    super::gossip::amend(interval, &mut all);
    all
}

fn of_the_node(interval: &Interval) -> Vec<Finding> {
    let status = &interval.after;
    let tip = status.window.unwrap_or_default().tip;
    if tip == 0 && status.tip_from_rpc {
        return vec![Finding::fail(
            "no_tip",
            "no RPC has given a tip, so no slot is taken",
            "name an RPC that works",
        )];
    }
    if tip == 0 && status.observing.is_some_and(|it| it.tip_from_upstream) {
        let detail = "no upstream with a key has given a tip, so no slot is taken";
        return vec![Finding::fail("no_tip", detail, findings::upstream_fix(status))];
    }
    if tip == 0 && status.window.unwrap_or_default().tip_from_host {
        // All else that looks wrong follows from this.
        let fix = "have the host validator set the tip, or set tip = \"clock\"";
        return vec![Finding::fail("no_tip", "the host has set no tip, so no slot is taken", fix)];
    }
    let mut schedule =
        findings::schedule(&status.schedule.unwrap_or_default(), tip, &paced_timing(status));
    if !status.rpcs.is_empty() {
        schedule.fix = schedule
            .fix
            .and(Some("have an RPC that works; the node asks it for each epoch".into()));
    } else if status.upstreams.iter().any(|it| it.trusted) {
        schedule.fix =
            schedule.fix.and(Some("have the upstream's operator give it the next epoch".into()));
    } else if !status.epochs.is_empty() {
        schedule.fix = schedule.fix.and(Some("have the host validator call SetEpoch".into()));
    }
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
        halted(status),
        disk_crowded(status),
        filling(status),
        no_consumer(status),
        slow_consumer(status),
        // A ration drops packets by design, and `flood` tells of that.
        losses(interval).filter(|_| !status.flood.is_some_and(|it| it.is_rationing)),
        repairs(interval),
        super::duty::finding(interval),
        reload_refused(status),
        status.epoch_faults.first().map(findings::bad_epoch),
        other_stakes(status),
        not_member(status),
        stands_in(status),
        uncalled(status),
        spare_unreached(status),
        too_many_spares(status),
        no_stake(status),
    ];
    let general = [Some(schedule), traffic(interval)].into_iter().chain(troubles).flatten();
    general
        .chain(super::flood::findings(interval))
        .chain(super::validator::findings(status))
        .collect()
}

fn not_ready(status: &NodeStatus) -> Option<Finding> {
    let is_other_chain = status.not_ready_reason.contains("another chain");
    let is_cause = |cause| status.not_ready_reason.starts_with(cause);
    let fix = if is_cause(OTHER_TIMING) {
        "compare the row `chain` with a peer's, and give this node the same `proposers` and `slot-ms`, or the epoch that changed them"
    } else if is_cause(OTHER_LEADERS) {
        "have the host call SetEpoch again for the previous, the current and the next epoch, or correct the schedule"
    } else if is_cause(OUTSIDE_WINDOW) {
        "check the clock, or what sets the tip; only if that is right and old packets are being replayed, restart with `keelway run --trust-own-tip`"
    } else if status.not_ready_reason.contains("no longer leads") {
        "have the service start after the mount, with RequiresMountsFor"
    } else if status.not_ready_reason.contains("--cold-start") {
        "start the silent members, or restore the network to them; only if none of them has newer blocks, restart with `keelway run --cold-start`"
    } else if status.not_ready_reason.contains("--trust-own-tip") {
        "check the host or RPC that sets the tip; only if the chain has halted, restart with `keelway run --trust-own-tip`"
    } else if status.not_ready_reason.contains("RPC") || is_other_chain && !status.rpcs.is_empty() {
        "see the finding `rpc`"
    } else if status.not_ready_reason.starts_with("its upstream has the rules") {
        "restart the node, which then takes them; or set `rules`"
    } else if status.not_ready_reason.starts_with("its schedule") {
        // The finding `schedule` says that, with the slots.
        return None;
    } else if findings::is_observer(status) {
        findings::upstream_fix(status)
    } else if is_other_chain {
        "compare the row `chain` with a peer's; if the versions differ, correct chain-version and run `keelway log reset`"
    } else if is_spare(status) {
        "check that the primary runs and has this key in `spares`; if it is dead, run `keelway set-identity`"
    } else {
        "wait; if it lasts, check that the peers' TCP ports are open, and the peer list if there is one"
    };
    (!status.ready).then(|| Finding::fail("not_ready", &status.not_ready_reason, fix))
}

/// A node that leads nothing may just have been without its feed.
fn halted(status: &NodeStatus) -> Option<Finding> {
    let level = if status.next_own_slot.is_some() { Finding::fail } else { Finding::warn };
    Some(level("halted", findings::halt(status.halted_at_slot?), findings::HALT_FIX))
}

fn stall(status: &NodeStatus) -> Option<Finding> {
    let log = status.log.filter(|log| log.disk_stalled)?;
    let (name, fix) = match log.write_hangs {
        true => ("disk_hangs", "check that disk, and `dmesg`; the node goes on by itself"),
        false => (
            "disk_full",
            "free some disk space, or raise the limit on open files if that is the cause; the node goes on by itself",
        ),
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
    let fix = match is_spare(&interval.after) {
        true => &format!("{ASK_THE_PRIMARY}; if it feeds this one, check for UDP loss"),
        false if findings::is_observer(&interval.after) => {
            "check for UDP loss, or name a further upstream"
        }
        false => "check for UDP loss, and that `stakes` is the same on other nodes",
    };
    let is_filling = slots_to_fill(&interval.before) + slots_to_fill(&interval.after) > 0;
    let has_other_cause = !interval.after.ready || is_filling || lacks_stake(&interval.after);
    (!has_other_cause && repaired >= 2 && repaired * 10 > all)
        .then(|| Finding::warn("much_repair", detail, fix))
}

fn reload_refused(status: &NodeStatus) -> Option<Finding> {
    let fix = "correct the file and run `keelway reload`; the `turn` row says if a restart is safe";
    (!status.reload_refusal.is_empty())
        .then(|| Finding::warn("reload_refused", &status.reload_refusal, fix))
}

fn other_stakes(status: &NodeStatus) -> Option<Finding> {
    let peers = &status.member.as_ref()?.differing_peers;
    let named = peers[..peers.len().min(PEERS_NAMED)].join(", ");
    let detail = format!("{} peers have other stakes or uploads, such as {named}", peers.len());
    let fix = "compare `stakes` with theirs, and give both the same epoch; `--json` names them all";
    (!peers.is_empty()).then(|| Finding::warn("other_stakes", detail, fix))
}

/// Blocks may still come, at the listed address, so no other finding would show this.
fn not_member(status: &NodeStatus) -> Option<Finding> {
    let is_settled = status.ready && Duration::from_millis(status.uptime_ms) > JOINING_TIME;
    let has_peers = status.peers.as_ref()?.connected > 0;
    let detail = "peers answer, but have not accepted this node as the member, so its validator may not lead";
    let member = status.member.as_ref()?;
    let mut fix = "if it lasts, check that peers can reach this node over TCP at `advertise`, or else at `listen`".to_string();
    // The row `role` has the address that the peers know, which may be another.
    if member.announced_address.parse().is_ok_and(|at: SocketAddr| !at.ip().is_unspecified()) {
        fix += &format!("; it announces {}", member.announced_address);
    }
    (is_settled && has_peers && member.role == "joining")
        .then(|| Finding::warn("not_member", detail, fix))
}

fn stands_in(status: &NodeStatus) -> Option<Finding> {
    let detail =
        "a peer reports that another node took this key over; that one wins if it runs again";
    let fix = "start that node, or run `keelway set-identity` here to keep the place";
    status.member.as_ref()?.stands_in.then(|| Finding::warn("stands_in", detail, fix))
}

fn no_member(status: &NodeStatus) -> Option<Finding> {
    let member = status.member.as_ref()?;
    let detail =
        format!("the key {} has no member that answers this spare", member.member_identity);
    let fix = "start the member, or have it admit this spare; if no node shows `member`, run `keelway set-identity` on one";
    member.lacks_member.then(|| Finding::fail("no_member", detail, fix))
}

fn uncalled(status: &NodeStatus) -> Option<Finding> {
    let member = status.member.as_ref()?;
    let detail = "peers answer this node, but none calls it, so none can repair from it";
    let fix = format!("open TCP to {}", member.member_address);
    member.uncalled.then(|| Finding::warn("uncalled", detail, fix))
}

fn spare_unreached(status: &NodeStatus) -> Option<Finding> {
    let spares = status.member.as_ref()?.unreached_spares.join(", ");
    let detail =
        format!("the spare at {spares} does not answer this node, so it gets no fragments");
    let fix = "open that TCP port to this node, or set `advertise` on the spare";
    (!spares.is_empty()).then(|| Finding::warn("spare_unreached", detail, fix))
}

fn too_many_spares(status: &NodeStatus) -> Option<Finding> {
    let spares = status.member.as_ref()?.unfed_spares.join(", ");
    let detail =
        format!("this node feeds at most four spares, so {spares} gets blocks only by repair");
    let fix = "stop a spare that you don't need, and the next takes its place";
    (!spares.is_empty()).then(|| Finding::warn("too_many_spares", detail, fix))
}

fn no_stake(status: &NodeStatus) -> Option<Finding> {
    let (key, tip) = (&status.member.as_ref()?.member_identity, status.window?.tip);
    let detail = format!("{key} has no stake in slot {tip}, so the relay leaves it out");
    let fix = "wait for its first slot, or with a peer list have all operators list it, with 0 if it has no stake; after a rotation, run `keelway set-identity`";
    lacks_stake(status).then(|| Finding::warn("no_stake", detail, fix))
}

#[cfg(test)]
mod tests;
