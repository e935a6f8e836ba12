//! The slots from which a node without peers expects no block, so that the kernel may drop their packets in a flood.
//!
//! The kernel can't tell a late leader from a replay. So a slot is *settled* only if its block is logged, it is behind
//! the window, or it was over before this run began.

use keelway_types::{Event, Record, SlotSet};

#[derive(Default)]
pub struct Settled {
    blocks: SlotSet,
    /// The lowest slot that has been the tip in this run, or has had a set logged in it.
    run_from: Option<u64>,
}

impl Settled {
    pub fn note(&mut self, record: &Record) {
        match *record {
            Record::Event {
                event: Event::Block { slot, .. } | Event::Late { slot, .. }, ..
            } => self.blocks.insert(slot),
            Record::Set(ref set) => _ = self.lower_run_to(set.claim.key.slot),
            _ => {}
        }
    }

    /// For a window that begins at `first`, on a chain that has reached `tip`.
    pub fn at_tick(&mut self, first: u64, tip: u64) -> SlotSet {
        self.blocks.remove_run(0..first);
        let mut settled = self.blocks.clone();
        settled.insert_run(0..self.lower_run_to(tip).max(first));
        settled
    }

    fn lower_run_to(&mut self, slot: u64) -> u64 {
        *self.run_from.insert(self.run_from.map_or(slot, |it| it.min(slot)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn late(slot: u64) -> Record {
        let (id, parent_id) = ([1; 32], [0; 32]);
        let event = Event::Late { slot, id, parent_slot: slot - 1, parent_id, alpenglow: None };
        Record::Event { seq: 1, unix_us: 0, event }
    }

    #[test]
    fn a_slot_of_this_run_is_not_settled_until_it_has_its_block_or_leaves_the_window() {
        let mut settled = Settled::default();
        assert_eq!(Vec::from_iter(settled.at_tick(50, 100).runs()), [0..=99]);
        [100, 102, 103, 110].into_iter().for_each(|slot| settled.note(&late(slot)));
        assert_eq!(settled.at_tick(55, 105), SlotSet::from_runs([0..101, 102..104, 110..111]));
        assert_eq!(settled.at_tick(103, 153), SlotSet::from_runs([0..104, 110..111]));
        assert_eq!(settled.at_tick(40, 90), SlotSet::from_runs([0..90, 103..104, 110..111]));
    }
}
