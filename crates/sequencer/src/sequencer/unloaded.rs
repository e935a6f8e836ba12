//! Complete slots whose sets a start has left in the log, because the window had too many to read in time.
//!
//! Such a slot has rows only for its first and last set, which link it to other blocks. The rest are needed only
//! to judge a further fragment. So the caller loads them after the start, before it hands over anything of the slot.

use keelway_log::Position;
use keelway_types::{AbandonReason, Command, Event, Now, Record};

use super::slot::Slot;
use super::{Sequencer, Store, Turn};

/// A start reads this many in about a third of a second. A default window of full blocks has fewer.
const MOST_SETS_AT_A_START: usize = 256 << 10;

impl Sequencer {
    /// The slots that a start from the present snapshot should not load, in order, each with the segment of its first record.
    pub fn slots_to_leave(&self) -> Vec<(u64, u64)> {
        let most_sets = MOST_SETS_AT_A_START.min(self.limits.rows / 4);
        let is_crowded = self.tracked_sets() > most_sets;
        if !is_crowded && self.unloaded.is_empty() {
            return Vec::new();
        }
        let left = self.slots.ages().filter(|it| {
            (is_crowded || self.is_unloaded(it.slot))
                && it.has_block
                && self.late.new_leader_at(it.slot).is_none()
        });
        let mut left = Vec::from_iter(left.filter_map(|it| Some((it.slot, it.first_segment?))));
        left.sort();
        left
    }

    /// Call it before any [`Self::replay`], with one of the [`Self::slots_to_leave`].
    pub fn leave_unloaded(&mut self, slot: u64, first_segment: u64) {
        self.track(slot).first_segment = Some(first_segment);
        self.unloaded.insert(slot);
    }

    /// Whether the slot needs [`Self::load`] before anything more of it is taken.
    pub fn is_unloaded(&self, slot: u64) -> bool {
        self.unloaded.contains(&slot)
    }

    /// Those slots, in order.
    pub fn unloaded(&self) -> impl Iterator<Item = u64> {
        self.unloaded.iter().copied()
    }

    /// The record's slot, if a start passes over that record in a slot that it leaves unloaded.
    pub fn slot_if_needless(record: &Record) -> Option<u64> {
        match record {
            Record::Set(set) if set.claim.key.index > 0 && !set.claim.ends_block => record.slot(),
            Record::Event { event: Event::Range { slot, .. }, .. } => Some(*slot),
            _ => None,
        }
    }

    /// Takes on those of an unloaded slot's records that the start has left out.
    pub fn load(&mut self, record: &Record, position: Position) {
        let was_left = Self::slot_if_needless(record).is_some_and(|slot| self.is_unloaded(slot));
        if was_left && matches!(record, Record::Set(_)) {
            self.replay(record, position);
        }
    }

    /// Tells the owner of the sets that were loaded, and returns their number. If some could not be read, the slot is closed.
    pub fn end_loading(&mut self, slot: u64, now: Now, store: &mut dyn Store) -> usize {
        let claim = |index| self.slots.get(&slot)?.claim(index);
        let chain =
            std::iter::successors(claim(0), |it| claim(it.end()).filter(|_| !it.ends_block));
        let (sets, has_all) = chain.fold((0, false), |(sets, _), it| (sets + 1, it.ends_block));
        self.unloaded.remove(&slot);
        let told = self.slots.get(&slot).and_then(|state| self.restored_sets(slot, state));
        self.commands.extend(told);
        self.restored.remove(&slot);
        if !has_all {
            self.close_now(slot, AbandonReason::Expired, &mut Turn { now, store });
        }
        sets
    }

    pub(super) fn restored_sets(&self, slot: u64, state: &Slot) -> Option<Command> {
        Some(Command::RestoreSets {
            slot,
            signer: state.signer,
            sets: self.restored.get(&slot).filter(|_| !self.doubted.contains(&slot))?.clone(),
            drops: state.drops,
            remnants: state.remnant_fragments,
            is_unloaded: self.is_unloaded(slot),
        })
    }
}
