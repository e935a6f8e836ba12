//! What `doctor` and `status` tell an operator: a named check, what was seen, and the fix.

use std::fmt;
use std::time::Duration;

use keelway_client::proto::{DelegationStatus, ScheduleStatus};
use keelway_types::SlotTiming;
use serde::Serialize;

use super::units::span;

pub const SCHEDULE_FIX: &str = "run `solana leader-schedule --epoch EPOCH --output json | keelway \
    schedule save EPOCH.json` in the folder that the schedule setting names, and then `keelway reload`";
pub const NO_SCHEDULE_FIX: &str =
    "set `rpc` or `schedule`, or have the host validator call SetEpoch";
pub const EPOCH_FIX: &str =
    "have the host or the RPC give that epoch again, or delete the file and restart";
/// As in the alert rules.
const LITTLE_TIME_LEFT: Duration = Duration::from_secs(2 * 3600);
/// Likewise. It spans a weekend, since a renewal may need a key that is kept offline.
const RENEWAL_TIME: Duration = Duration::from_secs(3 * 24 * 3600);
pub const DELEGATION_FIX: &str = "make a new one with `keelway delegate`, and run `keelway reload`";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    Ok,
    /// The node works, but not at full load or not for long.
    Warn,
    /// The node does not start, or delivers no blocks.
    Fail,
}

#[derive(Debug, Serialize)]
pub struct Finding {
    /// A fixed name for scripts.
    pub name: &'static str,
    pub level: Level,
    pub detail: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fix: Option<String>,
}

impl Finding {
    pub fn ok(name: &'static str, detail: impl ToString) -> Self {
        Self { name, level: Level::Ok, detail: detail.to_string(), fix: None }
    }

    pub fn warn(name: &'static str, detail: impl ToString, fix: impl ToString) -> Self {
        Self { level: Level::Warn, fix: Some(fix.to_string()), ..Self::ok(name, detail) }
    }

    pub fn fail(name: &'static str, detail: impl ToString, fix: impl ToString) -> Self {
        Self { level: Level::Fail, ..Self::warn(name, detail, fix) }
    }

    pub fn passed(&self) -> bool {
        self.level != Level::Fail
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let level = match self.level {
            Level::Ok => "ok",
            Level::Warn => "WARN",
            Level::Fail => "FAIL",
        };
        write!(f, "{level:<5} {}: {}", self.name.replace('_', " "), self.detail)?;
        self.fix.iter().try_for_each(|fix| write!(f, "\n      fix: {fix}"))
    }
}

pub const HALT_FIX: &str = "if the node lacks that slot's leader, give it that epoch; under Solana's rules, unless another node has a newer block, have the host set a tip just after that slot";

/// Why no key can lead on a chain whose newest block is of this slot.
pub fn halt(slot: u64) -> String {
    format!(
        "the newest block is in slot {slot}, which is over 65,535 slots back, and the node can't name it as a parent"
    )
}

/// Whether the schedule covers the slot `tip`, and for how long.
pub fn schedule(schedule: &ScheduleStatus, tip: u64, timing: &SlotTiming) -> Finding {
    let ScheduleStatus { first_slot, last_slot, slots_left } = *schedule;
    if (last_slot, slots_left) == (0, 0) {
        return Finding::fail("schedule", "the node knows no leader", NO_SCHEDULE_FIX);
    }
    let time_left = timing.time_between(tip, tip.saturating_add(slots_left));
    let lasts = format!("{slots_left} slots left, or {}", span(time_left));
    let lacks = match slots_left {
        _ if time_left >= LITTLE_TIME_LEFT => return Finding::ok("schedule", lasts),
        1.. => return Finding::warn("schedule", format!("only {lasts}"), SCHEDULE_FIX),
        0 if tip > last_slot => {
            format!(
                "ran out at slot {last_slot}, {} before",
                span(timing.time_between(last_slot, tip))
            )
        }
        0 => format!("spans slots {first_slot} to {last_slot}, but lacks"),
    };
    let fix = format!(
        "{SCHEDULE_FIX}; if the chain is not at slot {tip}, check the clock, slot-ms and genesis-unix-ms"
    );
    Finding::fail("schedule", format!("{lacks} the tip, slot {tip}"), fix)
}

/// Whether a delegation holds, and for how long after the tip, if that is known.
pub fn delegation(it: &DelegationStatus, tip: Option<u64>, timing: &SlotTiming) -> Finding {
    let DelegationStatus { identity, last_slot, lapse, .. } = it;
    let left = tip.map(|tip| timing.time_between(tip, tip.max(*last_slot)));
    let lasts = left.map(|left| format!(", in {}", span(left))).unwrap_or_default();
    if !lapse.is_empty() {
        let level = if it.in_use { Level::Fail } else { Level::Warn };
        Finding { level, ..Finding::warn("delegation", format!("it {lapse}"), DELEGATION_FIX) }
    } else if left.is_some_and(|left| left < RENEWAL_TIME) {
        Finding::warn("delegation", format!("it ends with slot {last_slot}{lasts}"), DELEGATION_FIX)
    } else {
        Finding::ok("delegation", format!("from {identity} until slot {last_slot}{lasts}"))
    }
}

/// The same for a running node.
pub fn delegation_of(status: &keelway_node::NodeStatus) -> Option<Finding> {
    let tip = status.window.map(|it| it.tip).filter(|tip| *tip > 0);
    let held = status.member.as_ref()?.delegation.as_ref()?;
    Some(delegation(held, tip, &keelway_node::paced_timing(status)))
}

/// The node has an entrypoint, and does not know yet who the members are.
pub fn not_joined(status: &keelway_node::NodeStatus) -> Option<Finding> {
    let why = status.not_ready_reason.strip_prefix(keelway_node::NOT_JOINED)?;
    let fix = "it goes on trying; it needs stake for its key, the present epoch, and a running entrypoint with an open TCP port";
    Some(Finding::fail(
        "not_joined",
        why,
        if is_observer(status) { upstream_fix(status) } else { fix },
    ))
}

pub fn upstream_fix(status: &keelway_node::NodeStatus) -> &'static str {
    let troubles = || status.upstreams.iter().map(|it| &it.trouble);
    // While one upstream serves this chain, the log is of use.
    if troubles().any(|it| it.contains("another chain")) && !troubles().any(String::is_empty) {
        "if the chain has restarted, wait until the upstream is on the new one, stop this node and run `keelway log reset`; if not, check `upstream` and its release"
    } else {
        "the node goes on trying; an upstream must have the key that `upstream` names, be ready and have a place free in `observers`, and this node's UDP port must be open"
    }
}

pub fn is_observer(status: &keelway_node::NodeStatus) -> bool {
    status.observing.is_some_and(|it| it.is_observer)
}

pub fn bad_epoch(fault: &String) -> Finding {
    Finding::warn("bad_epoch", fault, EPOCH_FIX)
}

/// Duty passes a member's upload only when all uploads together are too small.
pub fn duty_over_upload(duty_bits_per_s: u64, upload_bits_per_s: u64) -> Option<Finding> {
    let (duty, upload) = (gbit(duty_bits_per_s), gbit(upload_bits_per_s));
    let detail = format!("relaying a full load takes {duty}, but the listed upload is {upload}");
    let fix =
        "the members with stake can't carry a full load; list each one's true rate as upload=";
    (duty_bits_per_s > upload_bits_per_s).then(|| Finding::warn("duty", detail, fix))
}

pub fn gbit(bits_per_s: u64) -> String {
    format!("{:.1} Gbit/s", bits_per_s as f64 / 1e9)
}
