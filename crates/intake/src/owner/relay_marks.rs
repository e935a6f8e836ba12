//! Carries over a restart which fragments have been offered to the relay. The log tells the next run
//! of the finished sets, which take no fragment again, so only slots with another set, or with evidence, matter.

use fixedbitset::FixedBitSet;
use keelway_fragment::PublicKey;

use super::Owner;
use super::sets::State;

type Marks = Vec<(u64, [Vec<usize>; 2], u8)>;
type MarksOfClosed = Vec<(u64, [u8; 32], [Vec<usize>; 2])>;

impl Owner {
    /// The most fragments that any slot has offered to the relay in this run, of those not yet closed.
    pub fn most_offered_to_relay(&self) -> usize {
        self.sets.slots.values().map(|slot| slot.relayed_count).max().unwrap_or(0)
    }

    /// For [`Self::restore_relay_marks`]. `None` if nothing could be relayed twice.
    pub fn relay_marks(&self) -> Option<Vec<u8>> {
        let words = |marks: &[FixedBitSet; 2]| marks.each_ref().map(|it| it.as_slice().to_vec());
        let marks = self.sets.slots.iter().filter_map(|(&number, slot)| {
            let is_open = slot.rows.from(0).any(|(_, row)| row.state != State::Finished);
            let has_marks = is_open && slot.relayed.iter().any(|bits| !bits.is_clear());
            (has_marks || slot.evidence != 0).then(|| (number, words(&slot.relayed), slot.evidence))
        });
        let closed = self.closed_marks.slots.iter();
        let closed = closed.map(|(&slot, (leader, marks))| (slot, leader.0, words(marks)));
        let all = (Marks::from_iter(marks), MarksOfClosed::from_iter(closed));
        (!all.0.is_empty() || !all.1.is_empty()).then(|| borsh::to_vec(&all).ok())?
    }

    /// Call it before the first packet.
    pub fn restore_relay_marks(&mut self, marks: &[u8]) {
        let bits = |words: Vec<usize>| {
            FixedBitSet::with_capacity_and_blocks(words.len() * usize::BITS as usize, words)
        };
        let (open, closed): (Marks, MarksOfClosed) = borsh::from_slice(marks).unwrap_or_default();
        for (slot, words, evidence) in open {
            let slot = self.sets.slots.entry(slot).or_default();
            (slot.relayed, slot.evidence) = (words.map(bits), evidence);
        }
        for (slot, leader, words) in closed {
            self.closed_marks.insert(slot, PublicKey(leader), words.map(bits));
        }
    }
}
