//! Passes on the fragments of a late block, whose slot may have left the window and been closed.
//!
//! The log shows which sets were passed on whole. It does not show that of an unfinished set's fragments, so
//! a slot that is closed with such a set leaves its marks here.

use std::collections::BTreeMap;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use keelway_fragment::{FragmentBuf, PublicKey, Schedule};

use super::sets::State;
use super::{Owner, RelaySource, Relayed};

/// Enough for 64 full blocks, or 1,500 of a tenth of a megabyte and less. Past it the lowest slot's
/// marks go, which can repeat a fragment but loses none.
const MOST_BYTES: usize = 1 << 20;
const SLOT_OVERHEAD_BYTES: usize = 256;

/// The marks of closed slots, each with the leader whose fragments they name.
#[derive(Default)]
pub(super) struct ClosedMarks {
    schedule: Option<Arc<Schedule>>,
    pub slots: BTreeMap<u64, (PublicKey, [FixedBitSet; 2])>,
    bytes: usize,
}

impl ClosedMarks {
    pub fn insert(&mut self, slot: u64, leader: PublicKey, marks: [FixedBitSet; 2]) {
        let bytes_of =
            |it: &[FixedBitSet; 2]| SLOT_OVERHEAD_BYTES + (it[0].len() + it[1].len()) / 8;
        self.bytes += bytes_of(&marks);
        self.bytes -= self.slots.insert(slot, (leader, marks)).map_or(0, |it| bytes_of(&it.1));
        while self.bytes > MOST_BYTES
            && let Some((_, (_, marks))) = self.slots.pop_first()
        {
            self.bytes -= bytes_of(&marks);
        }
    }

    fn leader(&self, slot: u64) -> Option<PublicKey> {
        self.schedule.as_ref()?.leader(slot).copied()
    }
}

impl Owner {
    /// Gives the present schedule to the owner of a node that forwards late blocks. Any other keeps no marks.
    pub fn keep_marks_by(&mut self, schedule: Option<Arc<Schedule>>) {
        self.closed_marks.schedule = schedule;
    }

    /// Call it before the slot is forgotten.
    pub(super) fn keep_marks_of(&mut self, number: u64) {
        if let Some(leader) = self.closed_marks.leader(number)
            && let Some(slot) = self.sets.slots.get_mut(&number)
            && slot.rows.from(0).any(|(_, row)| row.state != State::Finished)
        {
            self.closed_marks.insert(number, leader, std::mem::take(&mut slot.relayed));
        }
    }

    /// Of a late set's fragments, those that have not been passed on. `leader` signed them.
    pub fn relay_late(&mut self, fragments: &[FragmentBuf], leader: &PublicKey) -> Vec<Relayed> {
        let mut is_new = |number, is_data, index| {
            if !self.closed.contains(number) {
                return self.sets.slots.entry(number).or_default().mark_relayed(is_data, index);
            }
            let kept = self.closed_marks.slots.get(&number).filter(|(of, _)| of == leader);
            kept.is_none_or(|(_, marks)| !marks[usize::from(is_data)].contains(index as usize))
        };
        (fragments.iter().map(FragmentBuf::view))
            .filter(|it| is_new(it.key().slot, it.is_data(), it.index()))
            .map(|it| Relayed {
                key: it.key(),
                position: it.position(),
                bytes: it.bytes().to_vec(),
                source: RelaySource::Recovered { repaired: true },
                permit: None,
                packets: it.is_data().into(),
            })
            .collect()
    }
}
