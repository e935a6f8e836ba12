//! Runs in which some nodes, or their hosts, are away for several windows.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use keelway_testnet::traffic::{Chain, Lie};
use keelway_types::{MemoryLimits, VariantArray};
use rand::Rng;

use crate::Scenario;
use crate::conduct::Conduct;
use crate::faults::{Fault, SLOW_LINK_RATES};
use crate::host::Host;
use crate::node::Node;
use crate::scenario::{FIRST_SLOT, pick};
use crate::world::Moment;

/// These cost no block that a peer holds.
const GENTLE_FAULTS: [Fault; 9] = [
    Fault::Stop,
    Fault::Kill,
    Fault::PowerLoss,
    Fault::CrashAtAStep,
    Fault::KillThenPowerLoss,
    Fault::SlowDisk,
    Fault::ClockJump,
    Fault::StartWithWrongClock,
    Fault::Pause,
];
/// Time for a block to spread from one peer before the way to it closes.
const REPAIR: Duration = Duration::from_millis(1200);
const LONE_HOLDER_ONE_IN: u32 = 5;
const CONSUMER_FAULTS: [Fault; 3] = [Fault::StallConsumer, Fault::NewConsumer, Fault::Request];

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub(crate) enum OutageKind {
    Stop,
    Kill,
    Pause,
    /// In a cluster both sides go on leading. A lone node hears nothing.
    CutOff,
    /// The same, but the other side builds on this side's blocks, of which it gets a part at most.
    /// It lasts until such a slot has ended there.
    LoneHolder,
    /// The node's connections crawl, and most of its datagrams are lost.
    SlowLink,
    /// The node comes back on an empty disk.
    Wipe,
    /// The host stops setting the tip, and the chain runs on.
    SilentHost,
    /// The chain halts for as long as the slots would take. Then it passes them, with the host still silent.
    Halt,
}

#[derive(Clone, Debug)]
pub(crate) struct Outage {
    pub kind: OutageKind,
    pub slots: Range<u64>,
    /// The first so many nodes are hit.
    pub nodes: usize,
    /// Only those nodes have other faults, and none that loses data. So no block may be missed.
    pub is_gentle: bool,
}

impl Outage {
    /// Makes the window short and the storm long, and picks the hosts.
    pub fn add_to(scenario: &mut Scenario, rng: &mut impl Rng) {
        let behind = scenario.as_long_as(pick(rng, &[16, 24]));
        (scenario.window.behind, scenario.log_bytes) = (behind, 64 << 20);
        let honest = scenario.conduct.partition_point(|&it| it == Conduct::Honest);
        let kind = match pick(rng, OutageKind::VARIANTS) {
            _ if honest > 1 && rng.random_ratio(1, LONE_HOLDER_ONE_IN) => OutageKind::LoneHolder,
            OutageKind::LoneHolder | OutageKind::SlowLink if honest == 1 => OutageKind::CutOff,
            kind => kind,
        };
        // Those need blocks of several sets.
        let needs_parts = matches!(kind, OutageKind::LoneHolder | OutageKind::SlowLink);
        scenario.chain.block_bytes /= if needs_parts { 2 } else { 8 };
        scenario.chain.lie_every += 3;
        scenario.faults_per_slot /= 4.0;

        let start = rng.random_range(FIRST_SLOT..scenario.storm_ends);
        let shortest = if kind == OutageKind::LoneHolder { 2 * behind } else { behind + 2 };
        let length = u64::from(rng.random_range(shortest..4 * behind));
        scenario.lengthen_storm(length);
        let is_about_host = matches!(kind, OutageKind::SilentHost | OutageKind::Halt);
        // A host that is silent from the start has never set the tip.
        let start = start.max(FIRST_SLOT + 2 * u64::from(is_about_host));
        let nodes = rng.random_range(1..=honest.div_ceil(2));
        let outage = Self { kind, slots: start..start + length, nodes, is_gentle: rng.random() };

        let sets_tip = is_about_host || rng.random_ratio(1, 3);
        scenario.host = Host {
            sets_tip,
            is_awaited: false,
            root_lag: rng.random_ratio(1, 3).then(|| pick(rng, &[2, 32])),
            clock_lead: Duration::from_secs(pick(rng, &[0, 0, 280])) * u32::from(sets_tip),
        };
        if outage.is_gentle {
            let has_steady_peer = honest > 1 && !outage.is_partition();
            scenario.faults.retain(|fault| {
                CONSUMER_FAULTS.contains(fault) || has_steady_peer && GENTLE_FAULTS.contains(fault)
            });
            scenario.starved_sets = 0.0;
            scenario.weather.longest_delay_us = scenario.weather.longest_delay_us.min(100_000);
            scenario.memory = MemoryLimits::default();
        } else if rng.random_ratio(1, 3) {
            // Peers have trimmed part of the outage, and the rest may take over half of this log.
            (scenario.log_bytes, scenario.is_cramped) = (pick(rng, &[768 << 10, 2 << 20]), true);
        }
        scenario.outage = Some(outage);
    }

    pub fn hits(&self, node: usize) -> bool {
        node < self.nodes
    }

    fn is_partition(&self) -> bool {
        matches!(self.kind, OutageKind::CutOff | OutageKind::LoneHolder)
    }

    /// Whether only the side that is hit gets all of this slot, though the whole chain builds on it.
    pub fn has_lone_holder(&self, chain: &Chain, slot: u64) -> bool {
        self.kind == OutageKind::LoneHolder
            && self.slots.contains(&slot)
            && chain.leader_node(slot).is_some_and(|node| self.hits(node))
    }

    /// In a partition, whether the leader of `slot` is on the side that is hit.
    pub fn side_of_leader(&self, chain: &Chain, slot: u64) -> Option<bool> {
        let is_split = self.kind == OutageKind::CutOff && self.slots.contains(&slot);
        chain.leader_node(slot).filter(|_| is_split).map(|node| self.hits(node))
    }

    /// Whether the leader of `slot` gives each side of the partition a version of its own.
    pub fn splits(&self, chain: &Chain, slot: u64) -> bool {
        chain.lie(slot) == Some(Lie::Split) && self.side_of_leader(chain, slot).is_some()
    }

    fn stops_nodes(&self) -> bool {
        matches!(self.kind, OutageKind::Stop | OutageKind::Kill | OutageKind::Wipe)
    }

    pub fn keeps_down(&self, node: usize, at: &Moment<'_>) -> bool {
        self.stops_nodes() && self.hits(node) && self.slots.contains(&at.scenario.tip(at.now))
    }

    /// Does what is due at the start of `slot`.
    pub fn apply(&self, slot: u64, nodes: &mut [Node], at: &mut Moment<'_>) -> Result<()> {
        if !self.slots.contains(&slot) {
            return Ok(());
        }
        let (is_first, is_lone) = (slot == self.slots.start, nodes.len() == 1);
        let until = at.scenario.start_of(self.slots.end);
        if is_first {
            at.tally.note(format_args!("outage: {:?}", self.kind));
        }
        if is_first && self.is_partition() {
            at.network.partition((1 << self.nodes) - 1, until, at.rng);
        }
        for node in &mut nodes[..self.nodes] {
            match self.kind {
                OutageKind::Stop if is_first => node.stop(until, at)?,
                OutageKind::Kill if is_first => node.kill(until),
                OutageKind::Wipe if is_first => node.wipe(until),
                OutageKind::SlowLink if is_first => {
                    at.network.slow_down(node.index, pick(at.rng, &SLOW_LINK_RATES), until);
                }
                OutageKind::Pause => node.ailments.paused_until = until,
                OutageKind::CutOff if is_lone => node.ailments.deaf_until = until,
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether the consumers of `node` must get this honest block as ranges, and not as `late`.
    pub fn owes_ranges(&self, node: usize, slot: u64, all: &[Node], scenario: &Scenario) -> bool {
        let is_clear_of_it = slot + 1 < self.slots.start || slot > self.slots.end;
        // A node can't tell a slow or cut-off peer from a dead one. But it knows when it reaches none.
        let is_alone = self.is_partition() && self.nodes == 1 && self.hits(node);
        // A replay can bring a peer a block at any time, even after the slot has rightly ended here.
        let mut in_time = scenario.start_of(slot)
            + scenario.timing.shortest().time_of(u64::from(scenario.window.behind / 2 + 1));
        if self.hits(node) && self.slots.contains(&slot) && (is_alone || self.stops_nodes()) {
            in_time = in_time.max(scenario.start_of(self.slots.end));
        }
        let is_held = all.iter().any(|peer| {
            let is_hindered = match self.kind {
                _ if is_alone => false,
                _ if self.is_partition() => self.hits(peer.index) != self.hits(node),
                OutageKind::SlowLink => self.hits(peer.index) || self.hits(node),
                _ => false,
            };
            let had_at = peer.block_times.get(&slot).zip(peer.first_ready_at);
            had_at.map(|(&completed, ready)| completed.max(ready)).is_some_and(|had_at| {
                // Beside a slow link, this node may have been down just before.
                let has_spread =
                    self.is_partition() && had_at + REPAIR < scenario.start_of(self.slots.start);
                let is_way_open = has_spread || slot > self.slots.end;
                let is_steady = self.is_partition() || !self.hits(peer.index);
                had_at <= in_time && is_steady && (is_way_open || !is_hindered)
            })
        });
        self.is_gentle
            && all[node].first_logged_in.is_some_and(|first| first <= slot)
            && match self.kind {
                OutageKind::SilentHost | OutageKind::Halt if all.len() == 1 => true,
                OutageKind::Wipe if all.len() == 1 => slot > self.slots.end,
                _ if all.len() == 1 => is_clear_of_it,
                // An empty disk is filled back to the host's root, or else for the window.
                OutageKind::Wipe if self.hits(node) && scenario.host.root_lag.is_some() => {
                    is_held && slot >= self.slots.start
                }
                OutageKind::Wipe if self.hits(node) => is_held && slot >= self.slots.end,
                _ => is_held,
            }
    }
}
