//! Time targets and holes, node by node. Times never decide the verdict.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use super::node::NodeFigures;
use super::{Tally, ms, rounded};

const DELIVERY_P99_MS: f64 = 50.0;
const CATCH_UP_MS: f64 = 30_000.0;
const SLOW_NODES_SHOWN: usize = 10;

/// How many nodes met each target. docs/internals/testnet.md defines the fields.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Targets {
    pub silent_holes: usize,
    pub false_gaps: u64,
    pub undisturbed_nodes: usize,
    pub slow_nodes: Vec<SlowNode>,
    pub slow_catch_ups: usize,
}

/// An undisturbed node whose delivery p99 is over 50 ms, beside what its machine was like.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct SlowNode {
    pub node: usize,
    pub host: usize,
    pub p99_ms: f64,
    pub sync_p99_ms: f64,
    pub stolen_percent: f64,
    pub busy_percent: f64,
}

impl Tally {
    pub(super) fn targets(&self, figures: &[NodeFigures]) -> Targets {
        let missing =
            || figures.iter().flat_map(|it| it.missing.iter().map(|&slot| (it.tally, slot)));
        let in_gaps = missing().filter(|(node, slot)| node.has_gap(*slot)).count() as u64;
        let seen = self.nodes.iter().flat_map(|node| &node.intervals);
        let undisturbed =
            || figures.iter().enumerate().filter(|(_, it)| self.is_undisturbed(it.tally));
        let slow = |(node, figures): (usize, &NodeFigures)| {
            let p99_ms =
                figures.delivery.quantile(0.99).map(ms).filter(|&ms| ms > DELIVERY_P99_MS)?;
            let host = node % self.plan.hosts();
            Some(SlowNode {
                node,
                host,
                p99_ms,
                sync_p99_ms: figures.sync_p99_ms(),
                stolen_percent: rounded(self.machines[host].stolen_percent()),
                busy_percent: rounded(self.machines[host].busy_percent()),
            })
        };
        let mut slow_nodes: Vec<_> = undisturbed().filter_map(slow).collect();
        slow_nodes.sort_by(|a, b| b.p99_ms.total_cmp(&a.p99_ms));
        let catch_ups = figures.iter().flat_map(|node| &node.catch_up_us);
        Targets {
            silent_holes: missing()
                .filter(|(node, slot)| !node.has_gap(*slot) && !node.abandoned.contains_key(slot))
                .count(),
            false_gaps: in_gaps
                + seen.filter_map(|(_, it)| it.events.get("false_gap")).sum::<u64>(),
            undisturbed_nodes: undisturbed().count(),
            slow_nodes,
            slow_catch_ups: catch_ups.filter(|&&us| ms(us) > CATCH_UP_MS).count(),
        }
    }
}

impl Display for Targets {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(
            f,
            "{} silent holes, {} false gaps, {} catch-ups over 30 s, {} of {} undisturbed nodes over 50 ms at p99",
            self.silent_holes,
            self.false_gaps,
            self.slow_catch_ups,
            self.slow_nodes.len(),
            self.undisturbed_nodes
        )?;
        self.slow_nodes.iter().take(SLOW_NODES_SHOWN).try_for_each(|slow| {
            write!(
                f,
                "\n  node {} on host {}: p99 {:.0} ms, sync p99 {:.1} ms, machine {:.0}% busy and {:.0}% stolen",
                slow.node, slow.host, slow.p99_ms, slow.sync_p99_ms, slow.busy_percent, slow.stolen_percent
            )
        })
    }
}
