//! Carries over a restart which fragments have been offered to the relay. The log tells the next run
//! of the finished sets, which take no fragment again, so only slots with another set, with evidence or
//! with [late marks](super::late) matter.

use borsh::BorshDeserialize;
use fixedbitset::FixedBitSet;
use keelway_fragment::PublicKey;

use super::Owner;
use super::sets::State;

type Marks = Vec<(u64, [Vec<usize>; 2], u8)>;
type LateIndices = Vec<(u64, [u8; 32], [Vec<usize>; 2])>;
/// For each of those: whether workers collected a set, its late sets, and whether it shows a conflict.
/// What 0.6.0 stored ends before these.
type Versions = Vec<(bool, Vec<u64>, bool)>;

impl Owner {
    /// The most fragments that any slot has offered to the relay in this run, of those not yet closed.
    pub fn most_offered_to_relay(&self) -> usize {
        self.sets.slots.values().map(|slot| slot.relayed_count).max().unwrap_or(0)
    }

    /// For [`Self::restore_relay_marks`]. `None` if nothing could be relayed twice.
    pub fn relay_marks(&self) -> Option<Vec<u8>> {
        let words = |marks: &[FixedBitSet; 2]| marks.each_ref().map(|it| it.as_slice().to_vec());
        let marks = self.sets.slots.iter().filter_map(|(&number, slot)| {
            let is_open = self.late_marks.slots.contains_key(&number)
                || slot.rows.from(0).any(|(_, row)| row.state != State::Finished);
            let has_marks = is_open && slot.relayed.iter().any(|bits| !bits.is_clear());
            (has_marks || slot.evidence != 0).then(|| (number, words(&slot.relayed), slot.evidence))
        });
        let late = &self.late_marks.slots;
        let indices = late.iter().map(|(&slot, it)| (slot, it.leader.0, words(&it.indices)));
        let versions = late.values().map(|it| {
            let has_collected = it.collected.as_ref().is_none_or(|roots| !roots.is_empty());
            (has_collected, it.late_sets.clone(), it.shows_conflict)
        });
        let all = (
            Marks::from_iter(marks),
            LateIndices::from_iter(indices),
            Versions::from_iter(versions),
        );
        (!all.0.is_empty() || !all.1.is_empty()).then(|| borsh::to_vec(&all).ok())?
    }

    /// Call it before the first packet.
    pub fn restore_relay_marks(&mut self, mut stored: &[u8]) {
        let bits = |words: Vec<usize>| {
            FixedBitSet::with_capacity_and_blocks(words.len() * usize::BITS as usize, words)
        };
        let (open, late) = <(Marks, LateIndices)>::deserialize(&mut stored).unwrap_or_default();
        let mut versions = Versions::deserialize(&mut stored).unwrap_or_default().into_iter();
        for (slot, words, evidence) in open {
            let slot = self.sets.slots.entry(slot).or_default();
            (slot.relayed, slot.evidence) = (words.map(bits), evidence);
        }
        for (slot, leader, words) in late {
            let (has_collected, late_sets, shows_conflict) =
                versions.next().unwrap_or((true, Vec::new(), false));
            self.late_marks.change(slot, PublicKey(leader), |marks| {
                (marks.indices, marks.collected) =
                    (words.map(bits), (!has_collected).then(Vec::new));
                (marks.late_sets, marks.shows_conflict) = (late_sets, shows_conflict);
            });
        }
    }
}
