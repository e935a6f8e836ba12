//! Gathers records, and knows what each node owes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::time::Duration;

use crate::clock::micros;
use crate::histogram::{Histogram, NEVER};
use crate::member::Duty;
use crate::plan::{FaultKind, Plan};
use crate::record::{self, MachineUsage, Record, Seen, Status, Usage};
use crate::traffic::{FULL_SLOT, Lie};

const VIOLATIONS_KEPT: usize = 20;
/// Delayed packets, and a node's time to listen again, reach this far beyond a fault.
const FAULT_MARGIN_US: u64 = 1_000_000;
/// A node is live if it lacks no block whose slot ended longer ago than this.
const LIVE_LAG_US: u64 = 200_000;

/// Everything recorded about a test so far.
pub struct Tally {
    pub(super) plan: Plan,
    /// Faults and samples from then on are left out.
    until_us: u64,
    pub(super) nodes: Vec<NodeTally>,
    /// When each slot that was sent in full became ready.
    pub(super) led: BTreeMap<u64, u64>,
    /// When each other slot was given up.
    not_led: BTreeMap<u64, u64>,
    /// Slots that some node completed.
    completed: BTreeSet<u64>,
    pub(super) sets_topped_up: usize,
    pub(super) offered: f64,
    pub(super) offered_per_s: f64,
    pub(super) worst_lag_us: u64,
    pub(super) late_packets: f64,
    /// The bytes and time of each second consumer.
    pub(super) backlogs: Vec<(u64, u64)>,
    pub(super) violations: Violations,
    /// For each host, over the whole run.
    pub(super) machines: Vec<MachineUsage>,
    /// A lone node's CPU time by thread, at each sample.
    pub(super) threads: BTreeMap<u64, BTreeMap<String, u64>>,
    pub(super) takeovers_us: Vec<u64>,
    pub(super) duty: Option<Duty>,
    pub(super) bare_syncs: Histogram,
}

#[derive(Clone, Default)]
pub(super) struct Violations {
    pub count: u64,
    pub first: Vec<String>,
}

impl Violations {
    pub fn add(&mut self, node: usize, what: &str) {
        self.count += 1;
        if self.first.len() < VIOLATIONS_KEPT {
            self.first.push(format!("node {node}: {what}"));
        }
    }
}

#[derive(Clone)]
pub(super) struct Disturbance {
    pub kind: Option<FaultKind>,
    pub span_us: Range<u64>,
}

#[derive(Clone, Default)]
pub(super) struct NodeTally {
    pub from_slot: u64,
    pub watched: bool,
    /// When each slot completed, and with which last set.
    pub blocks: BTreeMap<u64, (u64, usize)>,
    /// Those of them that came as `late`.
    pub late: BTreeSet<u64>,
    pub late_refused: BTreeSet<u64>,
    /// Slots whose lie was reported as what it is.
    exposed: BTreeSet<u64>,
    pub abandoned: BTreeMap<u64, String>,
    gaps: Vec<RangeInclusive<u64>>,
    pub log_changed: bool,
    pub intervals: Vec<(u32, Seen)>,
    pub usage: Vec<Usage>,
    pub status: Option<Status>,
    pub disturbances: Vec<Disturbance>,
    pub fetches: Vec<(u64, usize, Option<String>)>,
}

impl NodeTally {
    pub fn has_gap(&self, slot: u64) -> bool {
        self.gaps.iter().any(|gap| gap.contains(&slot))
    }

    pub fn lost_its_log(&self) -> bool {
        self.disturbances
            .iter()
            .any(|d| matches!(d.kind, Some(FaultKind::Wipe | FaultKind::Snapshot)))
    }
}

impl Tally {
    /// A tally with no records.
    pub fn new(plan: Plan) -> Self {
        Self {
            nodes: vec![NodeTally::default(); plan.honest],
            machines: vec![MachineUsage::default(); plan.hosts()],
            threads: BTreeMap::new(),
            takeovers_us: Vec::new(),
            duty: None,
            bare_syncs: Histogram::default(),
            plan,
            until_us: NEVER,
            led: BTreeMap::new(),
            not_led: BTreeMap::new(),
            completed: BTreeSet::new(),
            sets_topped_up: 0,
            offered: 0.0,
            offered_per_s: 0.0,
            worst_lag_us: 0,
            late_packets: 0.0,
            backlogs: Vec::new(),
            violations: Violations::default(),
        }
    }

    /// A tally of only the slots, faults and samples before `time`.
    pub fn until(mut plan: Plan, time: Duration) -> Self {
        plan.chain.slots.end = plan.chain.slots.end.min(plan.slot_at(time));
        Self { until_us: micros(time), ..Self::new(plan) }
    }

    pub(crate) fn header(plan: &Plan) -> Record {
        Record::Test { seed: plan.chain.seed.0, start_unix_ms: plan.start_unix_ms }
    }

    /// Adds a file of records, or all those under a folder.
    pub fn read(&mut self, path: &Path) -> anyhow::Result<()> {
        record::read(path, &Self::header(&self.plan), &mut |record| self.add(record))
    }

    /// Notes a fault that something outside the test caused on these hosts, or on all if none is named.
    pub fn disturbed(&mut self, span: Range<Duration>, hosts: &[usize]) {
        for node in 0..self.plan.honest {
            if hosts.is_empty() || hosts.contains(&(node % self.plan.hosts())) {
                self.add(Record::Disturbed {
                    node,
                    kind: None,
                    from_us: micros(span.start),
                    to_us: micros(span.end),
                });
            }
        }
    }

    /// How many violations the checkers have seen for themselves.
    pub fn violations_seen(&self) -> u64 {
        self.violations.count
    }

    /// Gives `None` for a record of a node that the plan lacks.
    fn try_add(&mut self, record: Record) -> Option<()> {
        let (nodes, interval) = (&mut self.nodes, self.plan.interval);
        match record {
            Record::Machine { at_us, .. }
            | Record::Threads { at_us, .. }
            | Record::Disturbed { from_us: at_us, .. }
                if at_us > self.until_us => {}
            Record::Interval { number, .. } if micros(interval * number) >= self.until_us => {}
            Record::Test { .. } => {}
            Record::Led { slot, ready_us, sets_topped_up } => {
                self.led.entry(slot).and_modify(|us| *us = ready_us.min(*us)).or_insert(ready_us);
                self.sets_topped_up += sets_topped_up;
            }
            Record::NotLed { slot, at_us } => _ = self.not_led.insert(slot, at_us),
            Record::Offered { packets, elapsed_us, worst_lag_us, late_packets } => {
                self.late_packets += late_packets;
                self.offered += packets;
                self.offered_per_s += packets * 1e6 / elapsed_us as f64;
                self.worst_lag_us = self.worst_lag_us.max(worst_lag_us);
            }
            Record::Watching { node, from_slot } => {
                let node = nodes.get_mut(node)?;
                node.from_slot = node.from_slot.max(from_slot);
            }
            Record::Watched { node } => nodes.get_mut(node)?.watched = true,
            Record::Block(node, slot, at_us, last_set) => {
                // A checker that resumes after a power cut may note a block again.
                let first = nodes.get_mut(node)?.blocks.entry(slot).or_insert((at_us, last_set));
                first.0 = first.0.min(at_us);
                self.completed.insert(slot);
            }
            Record::Late(node, slot, at_us, last_set) => {
                nodes.get_mut(node)?.late.insert(slot);
                self.try_add(Record::Block(node, slot, at_us, last_set))?;
            }
            Record::LateRefused { node, slot } => {
                _ = nodes.get_mut(node)?.late_refused.insert(slot)
            }
            Record::Conflict { node, slot, kind } => {
                let lie = self.plan.chain.lie(slot);
                if lie.and_then(Lie::conflict_kind) == Some(&kind)
                    || (lie == Some(Lie::Split) && kind == "chain")
                {
                    nodes.get_mut(node)?.exposed.insert(slot);
                }
            }
            Record::Abandoned { node, slot, reason } => {
                let node = nodes.get_mut(node)?;
                node.exposed.extend((reason == "too_many_sets").then_some(slot));
                node.abandoned.insert(slot, reason);
            }
            Record::Gap(node, first, last) => nodes.get_mut(node)?.gaps.push(first..=last),
            Record::Machine { host, usage, .. } => self.machines.get_mut(host)?.add(usage),
            Record::Threads { at_us, cpu_us } => _ = self.threads.insert(at_us, cpu_us),
            Record::TookOver { elapsed_us } => self.takeovers_us.push(elapsed_us),
            Record::Relayed(duty) => self.duty = Some(duty),
            Record::BareSyncs(times) => self.bare_syncs.merge(&times),
            Record::LogChanged { node } => nodes.get_mut(node)?.log_changed = true,
            Record::Interval { node, number, seen } => {
                nodes.get_mut(node)?.intervals.push((number, seen))
            }
            Record::Usage { node, usage } => nodes.get_mut(node)?.usage.push(usage),
            Record::Status { node, status } => nodes.get_mut(node)?.status = Some(*status),
            Record::Disturbed { node, kind, from_us, to_us } => {
                nodes
                    .get_mut(node)?
                    .disturbances
                    .push(Disturbance { kind, span_us: from_us..to_us });
            }
            Record::Fetched { node, slot, last_set, error } => {
                nodes.get_mut(node)?.fetches.push((slot, last_set, error))
            }
            Record::ReadBacklog { bytes, elapsed_us } => self.backlogs.push((bytes, elapsed_us)),
            Record::Violation { node, what } => self.violations.add(node, &what),
        }
        Some(())
    }

    pub(crate) fn add(&mut self, record: Record) {
        if self.try_add(record).is_none() {
            self.violations
                .add(self.plan.honest, "a record names a node that the plan does not have");
        }
    }

    /// Whether `node` must have what the leader of `slot` sent. It need not if the slot was skipped, or
    /// if it was sent while no one who could pass it on was there.
    pub(super) fn owes(&self, node: &NodeTally, slot: u64) -> bool {
        let missed = |disturbance: &Disturbance| {
            let nobody_heard = !self.plan.is_cluster()
                || (disturbance.kind == Some(FaultKind::KillAll) && !self.is_proven_sent(slot));
            nobody_heard && self.was_sent_during(slot, disturbance)
        };
        let was_sent = (self.plan.is_local() && !self.ran_into_a_fault(slot))
            || (self.led.contains_key(&slot) && !self.died_with_its_leader(slot))
            || (self.plan.chain.is_honest(slot) && self.completed.contains(&slot));
        node.blocks.contains_key(&slot) && self.plan.chain.is_honest(slot)
            || was_sent && slot >= node.from_slot && !node.disturbances.iter().any(missed)
    }

    /// Whether a late sender found the leader's node down, by a fault that the plan had put after the slot.
    fn ran_into_a_fault(&self, slot: u64) -> bool {
        let leader = self.plan.chain.leader_node(slot).and_then(|node| self.nodes.get(node));
        leader.zip(self.not_led.get(&slot)).is_some_and(|(leader, at_us)| {
            let down_us = |it: &Disturbance| it.span_us.start..it.span_us.end + FAULT_MARGIN_US;
            leader.disturbances.iter().any(|it| down_us(it).contains(at_us))
        })
    }

    /// Whether no node had the slot, and a fault hit its leader's node while it was sent.
    fn died_with_its_leader(&self, slot: u64) -> bool {
        let leader = self.plan.chain.leader_node(slot).and_then(|node| self.nodes.get(node));
        leader.is_some_and(|it| it.disturbances.iter().any(|it| self.was_sent_during(slot, it)))
            && self.plan.chain.lie(slot) != Some(Lie::Split)
            && !self.is_proven_sent(slot)
    }

    /// Whether no fault hit `node`. If faults hit all nodes, all count, for the time between their faults.
    pub(super) fn is_undisturbed(&self, node: &NodeTally) -> bool {
        node.disturbances.is_empty() || self.nodes.iter().all(|node| !node.disturbances.is_empty())
    }

    fn was_sent_during(&self, slot: u64, disturbance: &Disturbance) -> bool {
        let (start, span) = self.plan.sending(slot);
        disturbance.span_us.start < micros(start + span + FULL_SLOT / 2)
            && micros(start) < disturbance.span_us.end + FAULT_MARGIN_US
    }

    /// One version of a split block goes only to the even nodes, and the other to the odd ones. Across a
    /// partition the halves compare them later, however long it lasted.
    fn half_was_down(&self, slot: u64) -> bool {
        let was_down = |node| self.was_down(node, slot);
        (0..2).any(|first| self.nodes.iter().skip(first).step_by(2).all(was_down))
    }

    fn was_down(&self, node: &NodeTally, slot: u64) -> bool {
        (node.disturbances.iter().filter(|it| it.kind != Some(FaultKind::Partition)))
            .any(|disturbance| self.was_sent_during(slot, disturbance))
    }

    /// Whether a lie went to the only member while that was down, so that no observer could hear of it.
    fn missed_only_member(&self, slot: u64) -> bool {
        (self.plan.members() == 1 && self.plan.observers > 0 && !self.is_proven_sent(slot))
            && self.was_down(&self.nodes[0], slot)
    }

    fn is_proven_sent(&self, slot: u64) -> bool {
        if self.plan.chain.is_honest(slot) {
            self.completed.contains(&slot)
        } else {
            self.nodes.iter().any(|node| node.exposed.contains(&slot))
        }
    }

    /// The honest blocks that `node` must complete.
    pub(super) fn blocks_owed<'a>(&'a self, node: &'a NodeTally) -> impl Iterator<Item = u64> + 'a {
        let chain = &self.plan.chain;
        chain.slots.clone().filter(|&slot| chain.is_honest(slot) && self.owes(node, slot))
    }

    /// The lies that `node` must report, and whether it has.
    pub(super) fn lies_owed<'a>(
        &'a self,
        node: &'a NodeTally,
    ) -> impl Iterator<Item = (u64, Lie, bool)> + 'a {
        self.plan.chain.slots.clone().filter_map(|slot| {
            let lie = self.plan.chain.lie(slot)?;
            let is_reportable = match lie {
                Lie::ParentRoot => {
                    let parent = slot - self.plan.chain.seats.at(slot).count;
                    node.blocks.contains_key(&parent)
                        && self.owes(node, parent)
                        && !self.forgot_parent(node, slot)
                }
                Lie::Split => self.is_proven_sent(slot) || !self.half_was_down(slot),
                _ => lie.conflict_kind().is_some() || lie == Lie::TooManySets,
            };
            (is_reportable && self.owes(node, slot) && !self.missed_only_member(slot))
                .then(|| (slot, lie, node.exposed.contains(&slot)))
        })
    }

    /// A node without peers that lost its log between a block and its child can't compare them.
    fn forgot_parent(&self, node: &NodeTally, slot: u64) -> bool {
        !self.plan.is_cluster() && node.lost_its_log() && !node.exposed.contains(&slot)
    }

    /// Whether there is nothing left to wait for.
    pub(crate) fn is_settled(&self) -> bool {
        self.backlogs.len() >= self.backlogs_owed()
            && self.nodes.iter().all(|node| {
                self.blocks_owed(node).all(|slot| node.blocks.contains_key(&slot))
                    && self.lies_owed(node).all(|(.., is_exposed)| is_exposed)
            })
    }

    /// The honest slots whose blocks this node's consumer has.
    pub(crate) fn honest_blocks(&self, node: usize) -> impl Iterator<Item = u64> {
        self.nodes[node].blocks.keys().copied().filter(|&slot| self.plan.chain.is_honest(slot))
    }

    pub(super) fn backlogs_owed(&self) -> usize {
        usize::from(self.plan.stalled_consumer) + usize::from(self.plan.backlog_reader)
    }

    /// From the end of a disturbance until the node is live again: it has every block that began by
    /// then, the next, and all that came due while it got those.
    pub(super) fn catch_up_us(&self, node: &NodeTally, disturbance: &Disturbance) -> u64 {
        // One that ends during another lasts as long as that.
        let around =
            node.disturbances.iter().filter(|it| it.span_us.contains(&disturbance.span_us.end));
        let to_us = around.map(|it| it.span_us.end).max().unwrap_or(disturbance.span_us.end);
        let (mut latest_us, mut has_next, seats) = (to_us, false, self.plan.chain.seats);
        let mut round = None;
        for slot in self.blocks_owed(node) {
            let next_round = seats.round(slot).end;
            let sent_us = micros(self.plan.slot_start(next_round) + seats.at(slot).longest_lag);
            let begins_round = round.replace(next_round) != Some(next_round);
            if has_next && begins_round && latest_us < sent_us + LIVE_LAG_US {
                break;
            }
            has_next = sent_us > to_us;
            latest_us = latest_us.max(node.blocks.get(&slot).map_or(NEVER, |&(at_us, _)| at_us));
        }
        if latest_us == NEVER { NEVER } else { latest_us - to_us }
    }

    /// One line on how the test is going.
    pub(crate) fn progress(&self, now: Duration) -> String {
        let nodes = || self.nodes.iter();
        let honest = |node: &NodeTally| {
            node.blocks.keys().filter(|&&slot| self.plan.chain.is_honest(slot)).count()
        };
        let p99_us = nodes().filter_map(|node| node.intervals.last()?.1.sets.quantile(0.99)).max();
        let usage = || nodes().filter_map(|node| node.usage.last());
        format!(
            "{:>5.0} s of {:.0}: {} blocks, {} violations; worst node: p99 {:.1} ms, {:.2} cores, {} MiB",
            now.as_secs_f64(),
            self.plan.end().as_secs_f64(),
            nodes().map(honest).sum::<usize>(),
            self.violations.count,
            p99_us.unwrap_or(0) as f64 / 1000.0,
            usage()
                .map(|usage| usage.cpu_ms as f64 / usage.wall_ms.max(100) as f64)
                .fold(0.0, f64::max),
            usage().map(|usage| usage.rss_kib >> 10).max().unwrap_or(0),
        )
    }
}
