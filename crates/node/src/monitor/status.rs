//! The node's state in the API's terms. Nothing here touches the disk.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use keelway_api::{NodeStatus, Refusal, proto};
use keelway_kernels::CpuPath;
use keelway_log::Stall;
use keelway_types::Parameter;

use crate::core::Core;
use crate::evidence::Verdict;

pub fn of(core: &Core) -> NodeStatus {
    let (now, counters, mut history) = (core.now(), core.counters(), core.history.lock().clone());
    history.log.next_seq = history.log.next_seq.max(core.feed.last_given() + 1);
    let incomplete_bytes = core.shared.owner().incomplete_bytes();
    let packets_aside = core.shared.owner().packets_aside() as u64;
    core.port.tend(now.monotonic, || core.shared.counters());
    let readiness = readiness(core);
    let slots = super::slots::status(core);
    let sources = core.sources.table.lock().status();
    let stall = core.reader.stall();
    let (disk_stalled, write_hangs) = (stall.is_some(), matches!(stall, Some(Stall::Hung { .. })));
    let lacks_room = core.reader.room().is_lacking();
    let window = window(core);
    let timing = core.tip.lock().paced_timing();
    let epochs = core.epochs();
    let current_epochs = epochs.iter().filter(|epoch| *epoch.slots.end() >= window.sought_from);
    NodeStatus {
        version: env!("CARGO_PKG_VERSION").into(),
        ready: readiness.is_ok(),
        not_ready_reason: readiness.err().unwrap_or_default(),
        chain_version: core.settings.chain_version.into(),
        identity: core.identity.map(|key| key.to_string()).unwrap_or_default(),
        listen: core.port.address.to_string(),
        cpu_path: CpuPath::active().name().into(),
        uptime_ms: now.monotonic.as_millis() as u64,
        unix_ms: now.unix.as_millis() as u64,
        genesis_unix_ms: core.settings.genesis_unix_ms,
        window: Some(window),
        pace_ms_from_slot: timing.steps(Parameter::SlotMs).into_iter().collect(),
        proposers_from_slot: timing.steps(Parameter::Proposers).into_iter().collect(),
        chain: Some(super::chain::report::status(core, window.root, &timing)),
        schedule: Some(schedule(core)),
        epochs: current_epochs.map(|epoch| epoch.status()).collect(),
        rpcs: core.rpc_statuses(),
        gossip: history.gossip,
        missed_at_start: core
            .missed_at_start()
            .map(|(first, last)| proto::MissedSlots { first, last }),
        tip_from_rpc: core.settings.takes_tip_from_rpc(),
        epoch_faults: epochs.faults().cloned().collect(),
        outcomes: owned(counters.outcomes().map(|(outcome, count)| (outcome.name(), count))),
        packets_aside,
        flood: Some(core.port.flood_status(now.monotonic)),
        filter: Some(core.port.filter_status()),
        sources,
        slots,
        recoveries: counters.recoveries,
        repaired_sets: history.repaired_sets,
        blocks: history.blocks,
        abandoned: owned(history.abandoned),
        conflicts: owned(history.conflicts),
        drops: owned(history.drops),
        last_block_slot: history.last_block_slot,
        latest_block_slot: history.latest_block_slot,
        last_block_unix_ms: history.last_block_unix_ms,
        last_packet_unix_ms: core.port.last_traffic().map(|it| it.as_millis() as u64),
        other_chain_version: counters.other_chain_version.map(Into::into),
        outside_window_slot: counters.outside_window_slot,
        memory_bytes: incomplete_bytes as u64,
        memory_limit_bytes: core.settings.memory_limit.0,
        socket_buffer_bytes: core.port.buffer_bytes.into(),
        log: Some(proto::LogStatus { disk_stalled, write_hangs, lacks_room, ..history.log }),
        stall_reason: stall.map(|stall| stall.to_string()).unwrap_or_default(),
        log_latency: Some(history.log_latency.quantiles()),
        sync_latency: Some(history.sync_latency.quantiles()),
        delivery_latency: Some(core.feed.delivery_latency().quantiles()),
        consumers: core.feed.consumers(history.log.next_seq),
        lost_log_lines: super::LOST_LOG_LINES.load(Relaxed),
        subscribers: core.feed.subscribers() as u32,
        ..NodeStatus::default()
    }
}

/// Adds when the node leads next, whether it can, and whether it may restart. `status` must have the cluster's part.
pub fn with_turn(core: &Core, mut status: NodeStatus, start_risk: Option<String>) -> NodeStatus {
    let is_spare = status.member.as_ref().is_some_and(|member| member.role == "spare");
    let key = status.identity.parse().ok().filter(|_| !is_spare);
    let (tip, schedule) = (status.window.unwrap_or_default().tip, core.schedule());
    let next_turn = core.history.lock().next_turn.clone();
    status.next_own_slot = key.and_then(|key| next_turn.lock().of(key, tip, &schedule));
    let chain = core.history.lock().chain.clone();
    let parents = chain.lock().parents(tip);
    let seats = core.window().seats;
    status.own_slots = key.map(|key| super::turn::own_slots(key, tip, &schedule, &parents, seats));
    let Verdict { has_source, .. } = core.verdict();
    status.halted_at_slot = core.halt_without_parent().filter(|_| status.ready);
    let is_tip_known = core.tip.lock().is_tip_known();
    status.restart_risk = if let Some(risk) = start_risk {
        risk
    } else if !is_tip_known {
        "unknown: the host has set no tip".into()
    } else {
        let risk = super::turn::restart_risk(&status, key, &schedule, has_source);
        let key = key.filter(|_| risk.is_some() && has_source);
        status.restart_gap = key.and_then(|key| super::turn::restart_gap(&status, key, &schedule));
        risk.unwrap_or_default()
    };
    status
}

/// Whether the node can log, or else why not.
pub fn health(core: &Core) -> Result<(), String> {
    match core.is_stopping() {
        true => Err(Refusal::Stopping.to_string()),
        false => core.reader.stall().map_or(Ok(()), |stall| Err(stall.to_string())),
    }
}

/// The one verdict behind `/ready`, the metric `ready` and the status.
pub fn readiness(core: &Core) -> Result<(), String> {
    core.verdict().ready
}

pub fn window(core: &Core) -> proto::Window {
    let (window, tip) = (core.window(), core.tip.lock());
    proto::Window {
        first: window.first,
        sought_from: window.sought_from(),
        tip: window.tip,
        last: window.last,
        tip_from_host: tip.host().tip.is_some() || !tip.is_tip_known(),
        root: tip.root(),
        slot_ms: window.slot_length.ms(),
        pace_ms: window.pace.ms(),
        proposers: window.slot_length.seats(),
        host_silent_ms: window.is_host_silent.then_some(window.host_tip_age.as_millis() as u64),
    }
}

pub fn schedule(core: &Core) -> proto::ScheduleStatus {
    let schedule = core.schedule();
    proto::ScheduleStatus {
        first_slot: schedule.first_slot().unwrap_or_default(),
        last_slot: schedule.last_slot().unwrap_or_default(),
        slots_left: schedule.slots_left(core.window().tip),
    }
}

fn owned(counts: impl IntoIterator<Item = (&'static str, u64)>) -> BTreeMap<String, u64> {
    counts.into_iter().map(|(name, count)| (name.into(), count)).collect()
}
