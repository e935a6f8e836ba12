//! Carries over a restart which fragments have been offered to the relay. The log tells the next run
//! of the finished sets, which take no fragment again, so only slots with another set, or with evidence, matter.

use fixedbitset::FixedBitSet;

use super::Owner;
use super::sets::State;

type Marks = Vec<(u64, [Vec<usize>; 2], u8)>;

impl Owner {
    /// The most fragments that any slot has offered to the relay in this run, of those not yet closed.
    pub fn most_offered_to_relay(&self) -> usize {
        self.sets.slots.values().map(|slot| slot.relayed_count).max().unwrap_or(0)
    }

    /// For [`Self::restore_relay_marks`]. `None` if nothing could be relayed twice.
    pub fn relay_marks(&self) -> Option<Vec<u8>> {
        let marks = self.sets.slots.iter().filter_map(|(&number, slot)| {
            let is_open = slot.rows.from(0).any(|(_, row)| row.state != State::Finished);
            let words = || slot.relayed.each_ref().map(|bits| bits.as_slice().to_vec());
            let has_marks = is_open && slot.relayed.iter().any(|bits| !bits.is_clear());
            (has_marks || slot.evidence != 0).then(|| (number, words(), slot.evidence))
        });
        borsh::to_vec(&Some(Marks::from_iter(marks)).filter(|it| !it.is_empty())?).ok()
    }

    /// Call it before the first packet.
    pub fn restore_relay_marks(&mut self, marks: &[u8]) {
        for (slot, words, evidence) in borsh::from_slice::<Marks>(marks).unwrap_or_default() {
            let bits = |words: Vec<usize>| {
                FixedBitSet::with_capacity_and_blocks(words.len() * usize::BITS as usize, words)
            };
            let slot = self.sets.slots.entry(slot).or_default();
            (slot.relayed, slot.evidence) = (words.map(bits), evidence);
        }
    }
}
