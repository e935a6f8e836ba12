//! What makes a test fail.

use super::node::NodeFigures;
use super::tally::{NodeTally, Tally, Violations};

impl Tally {
    /// What the checkers saw, and what they should have seen and did not.
    pub(super) fn all_violations(&self) -> Violations {
        let mut violations = self.violations.clone();
        for (number, node) in self.nodes.iter().enumerate() {
            let mut add = |what: &str| violations.add(number, what);
            if !node.watched {
                add("no checker followed it to the end");
                continue;
            }
            if node.log_changed && !node.lost_its_log() {
                add("its log lost events that a consumer had seen");
            }
            for slot in node.late_refused.iter().filter(|_| !node.lost_its_log()) {
                add(&format!("slot {slot}: its late block could not be fetched"));
            }
            for (slot, lie, _) in self.lies_owed(node).filter(|(.., is_exposed)| !is_exposed) {
                add(&format!("slot {slot}: the lie {lie:?} was not reported"));
            }
            for (slot, _, error) in
                node.fetches.iter().filter(|(slot, set, _)| self.is_held(*slot, *set))
            {
                error.iter().for_each(|error| {
                    add(&format!(
                        "slot {slot}: a version that a peer holds could not be fetched: {error}"
                    ))
                });
            }
        }
        if self.backlogs.len() < self.backlogs_owed() {
            violations.add(0, "a consumer that fell behind never caught up");
        }
        violations
    }

    /// Whether a member that still has its log delivered this version of the slot.
    pub(crate) fn is_held(&self, slot: u64, last_set: usize) -> bool {
        let holds =
            |node: &NodeTally| node.blocks.get(&slot).is_some_and(|&(_, set)| set == last_set);
        let spare = self.plan.last_spare();
        let is_member = |node: usize| node < self.plan.members() && Some(node) != spare;
        let mut members = self.nodes.iter().enumerate().filter(|(node, _)| is_member(*node));
        members.any(|(_, node)| holds(node) && !node.lost_its_log())
    }
}

pub(super) fn describe_missing(all: &Tally, number: usize, node: &NodeFigures) -> Option<String> {
    let describe = |slot: &u64| match node.tally.abandoned.get(slot) {
        Some(reason) => format!("{slot} (abandoned: {reason})"),
        None if !all.led.contains_key(slot) => format!("{slot} (not sent in full)"),
        None => slot.to_string(),
    };
    let first: Vec<_> = node.missing.iter().take(8).map(describe).collect();
    let count = node.missing.len();
    (count > 0).then(|| {
        format!("node {number}: {count} block(s) incomplete, first in slots {}", first.join(", "))
    })
}
