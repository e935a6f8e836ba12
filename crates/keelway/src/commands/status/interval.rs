//! Two answers of one node, and what changed between them.

use std::time::Duration;

use keelway_client::NodeStatus;
use keelway_intake::Outcome;
use keelway_node::paced_timing;
use keelway_types::SlotLength;

#[derive(Default)]
pub struct Interval {
    pub before: NodeStatus,
    pub after: NodeStatus,
    /// Whether a datagram was sent to the node's port in between.
    pub probed: bool,
    /// Datagrams with a bad checksum that came to this machine in between.
    pub checksum_errors: u64,
    /// Whether a time service keeps this machine's clock.
    pub is_clock_synchronised: bool,
}

impl Interval {
    /// How much a counter rose.
    pub fn rise(&self, counter: impl Fn(&NodeStatus) -> u64) -> u64 {
        counter(&self.after).saturating_sub(counter(&self.before))
    }

    pub fn per_second(&self, counter: impl Fn(&NodeStatus) -> u64) -> f64 {
        self.rise(counter) as f64 * 1e3 / self.rise(|status| status.uptime_ms).max(1) as f64
    }
}

pub fn packets(status: &NodeStatus) -> u64 {
    status.outcomes.values().sum()
}

pub fn outcome(status: &NodeStatus, name: &str) -> u64 {
    status.outcomes.get(name).copied().unwrap_or(0)
}

pub fn sum(status: &NodeStatus, kinds: &[Outcome]) -> u64 {
    kinds.iter().map(|kind| outcome(status, kind.name())).sum()
}

pub fn is_spare(status: &NodeStatus) -> bool {
    status.member.as_ref().is_some_and(|member| member.role == "spare")
}

pub fn lacks_stake(status: &NodeStatus) -> bool {
    status.member.as_ref().is_some_and(|member| member.lacks_stake)
}

pub fn repaired(status: &NodeStatus) -> u64 {
    status.peers.as_ref().map_or(0, |peers| peers.repair_fragments_received)
}

pub fn submitted(status: &NodeStatus) -> u64 {
    status.peers.as_ref().map_or(0, |peers| peers.submitted_fragments)
}

/// How long ago that was, by the node's clock.
pub fn age(status: &NodeStatus, unix_ms: Option<u64>) -> Option<Duration> {
    unix_ms.map(|then| Duration::from_millis(status.unix_ms.saturating_sub(then)))
}

/// How long slots take at the tip.
pub fn pace(status: &NodeStatus) -> SlotLength {
    paced_timing(status).length_at(status.window.unwrap_or_default().tip)
}

/// Whether the socket has had no datagram for a whole slot.
pub fn is_silent(status: &NodeStatus) -> bool {
    age(status, status.last_packet_unix_ms).is_none_or(|age| age >= pace(status).duration())
}
