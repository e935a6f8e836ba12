//! How long each honest block took from its leader's last send to the nodes that no fault held up.

use std::collections::HashSet;

use super::Tally;
use super::node::NodeFigures;
use crate::clock::micros;
use crate::histogram::{Histogram, NEVER};

const QUORUM_PERCENT: u64 = 80;

pub(super) struct BlockSpread {
    pub slot: u64,
    pub members: Histogram,
    pub observers: Histogram,
    /// Until 80% of those members' stake had it, without the withholders'. `None` if they have no stake.
    pub to_quorum_us: Option<u64>,
}

impl BlockSpread {
    pub fn all_nodes(&self) -> Histogram {
        [&self.members, &self.observers].into_iter().sum()
    }
}

impl Tally {
    pub(super) fn spreads(&self, figures: &[NodeFigures]) -> Vec<BlockSpread> {
        let (plan, stakes) = (&self.plan, self.plan.stakes());
        let spread = |(&slot, &ready_us): (&u64, &u64)| {
            let withholders = HashSet::<_>::from_iter(plan.withholders(slot));
            let (mut members, mut observers, mut staked) =
                (Histogram::default(), Histogram::default(), Vec::new());
            for (number, node) in figures.iter().enumerate() {
                let at_us = node.tally.blocks.get(&slot).map_or(NEVER, |&(at_us, _)| at_us);
                if self.owes(node.tally, slot)
                    && node.was_calm(micros(plan.slot_start(slot))..at_us)
                {
                    let us = if at_us == NEVER { NEVER } else { at_us.saturating_sub(ready_us) };
                    let is_member = number < plan.members();
                    if is_member { &mut members } else { &mut observers }.add(us, 1);
                    if is_member && !withholders.contains(&number) {
                        staked.push((us, stakes[number]));
                    }
                }
            }
            BlockSpread { slot, members, observers, to_quorum_us: time_to_quorum(staked) }
        };
        self.led.iter().filter(|(slot, _)| plan.chain.is_honest(**slot)).map(spread).collect()
    }
}

/// Takes each member's time and stake.
fn time_to_quorum(mut members: Vec<(u64, u64)>) -> Option<u64> {
    members.sort_unstable();
    let (total, mut reached) = (members.iter().map(|(_, stake)| stake).sum::<u64>(), 0);
    members.into_iter().find_map(|(us, stake)| {
        reached += stake;
        (reached * 100 >= total * QUORUM_PERCENT).then_some(us)
    })
}
