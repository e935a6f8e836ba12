//! Faults that the model has no case for. They hit the last nodes, which have the least stake.

use std::ops::Range;
use std::time::Duration;

use crate::Layout;

/// A dying leader sends so many blocks of its turn. The rest of the turn keeps the next leader from getting a copy.
const BLOCKS_BEFORE_DEATH: usize = 3;
const DYING_TURN: usize = 8;
/// It is cut off this long after its last set has begun to leave, which a busy machine does not shorten.
pub const DIES_AFTER: Duration = Duration::from_millis(10);
const RACK_TURN: usize = 4;

#[derive(Clone, Default, clap::Args)]
pub struct Faults {
    /// How many nodes the next three options are about
    #[arg(long, default_value_t = 6, value_name = "NODES")]
    hit: usize,
    /// They lose this much in both directions. Only their times are reported
    #[arg(long, value_name = "PERCENT", group = "fault")]
    lossy: Option<f64>,
    /// They share one uplink of this rate, whatever they list, and lead in turn. Only the others' times are reported
    #[arg(long, value_name = "MBIT", group = "fault")]
    rack: Option<u64>,
    /// Each leads three blocks and is cut off 10 ms later. Only the third is reported. It alone is withheld by faulty
    /// nodes, and loses this much on every hop
    #[arg(long, value_name = "PERCENT", group = "fault")]
    leaders_die: Option<f64>,
}

impl Layout {
    pub fn set_faults(&mut self, faults: Faults) {
        self.faults = faults;
        let hit = self.hit();
        let turn = match self.faults {
            Faults { rack: Some(_), .. } => RACK_TURN,
            Faults { leaders_die: Some(_), .. } => DYING_TURN,
            _ => return,
        };
        if turn == DYING_TURN {
            self.leaders.truncate(turn * hit.len());
        }
        for (block, leader) in self.leaders.iter_mut().enumerate() {
            *leader = hit.start + block / turn % hit.len();
        }
        let place = self.nodes[hit.start].place;
        for node in &mut self.nodes[hit] {
            node.withholds = false;
            node.place = if turn == RACK_TURN { place } else { node.place };
        }
    }

    fn hit(&self) -> Range<usize> {
        self.nodes.len().saturating_sub(self.faults.hit)..self.nodes.len()
    }

    pub fn is_inside_rack(&self, from: usize, to: usize) -> bool {
        self.faults.rack.is_some() && self.hit().contains(&from) && self.hit().contains(&to)
    }

    /// The node whose uplink carries such a packet, unless the rack's does, and that link's rate in Mbit/s.
    pub fn uplink(&self, from: usize, to: usize) -> (Option<usize>, u64) {
        match self.faults.rack {
            Some(mbit) if self.hit().contains(&from) && !self.hit().contains(&to) => (None, mbit),
            _ => (Some(from), self.nodes[from].upload_mbit),
        }
    }

    /// Of a packet that has a fragment of `block`, or none.
    pub fn loss_percent(&self, from: usize, to: usize, block: Option<usize>) -> f64 {
        let is_hit = self.hit().contains(&from) || self.hit().contains(&to);
        let sudden = self.faults.leaders_die.filter(|_| block.is_some_and(|it| self.is_last(it)));
        sudden.or(self.faults.lossy.filter(|_| is_hit)).unwrap_or(self.loss_percent)
    }

    /// Whether its leader dies after this block.
    pub fn is_last(&self, block: usize) -> bool {
        self.faults.leaders_die.is_some() && block % DYING_TURN == BLOCKS_BEFORE_DEATH - 1
    }

    /// Whether the faults hold for this block, and its times are reported.
    pub fn counts_block(&self, block: usize) -> bool {
        self.faults.leaders_die.is_none() || self.is_last(block)
    }

    pub fn counts_node(&self, node: usize) -> bool {
        let Faults { lossy, rack, leaders_die, .. } = self.faults;
        !self.nodes[node].withholds
            && match self.hit().contains(&node) {
                true => rack.is_none() && leaders_die.is_none(),
                false => lossy.is_none(),
            }
    }
}
