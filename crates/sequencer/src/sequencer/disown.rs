//! Slots whose logged sets are not by the leader that the schedule names now.
//!
//! The schedule may be what is wrong, so nothing is logged because of it alone. Such a slot is only *doubted*, in
//! memory, and repair looks for its block. Once the present leader has signed something for it, a
//! `NewLeader` record begins another version, whose block comes as `late`. The earlier one stays in the log.

use bytes::Bytes;
use keelway_fragment::{PublicKey, Schedule, SetKey};
use keelway_log::Position;
use keelway_types::{AbandonReason, Command, Record, WindowState};

use super::row::{Logged, TaggedClaim};
use super::slot::Slot;
use super::{Sequencer, Store, Turn};

impl Sequencer {
    /// Notes each tracked slot that another key began. The owner is not told of its sets, and so takes the
    /// present leader's afresh. Call it before [`Sequencer::restore_owners`].
    ///
    /// A replay leaves any number of slots tracked. Those that the first tick closes are left to their readers.
    pub fn doubt_unsigned(&mut self, window: WindowState, store: &dyn Store) {
        let closes_below = self.makes_way_below(window);
        let staying =
            self.slots.iter().filter(|&(&slot, it)| slot >= closes_below || it.may_complete());
        let unsigned = staying.map(|(&slot, _)| slot).filter(|&slot| self.is_unsigned(slot, store));
        self.doubted = unsigned.collect();
        self.restored.retain(|slot, _| !self.doubted.contains(slot));
        self.commands.extend(self.doubted.iter().map(|&slot| Command::Forget { slot }));
    }

    /// The key whose sets a tracked slot is collecting.
    pub fn signer_of(&self, slot: u64) -> Option<&PublicKey> {
        self.slots.get(&slot)?.signer.as_ref()
    }

    /// Call it after each batch and each arrival, with the key that signed it.
    pub fn note_signer(&mut self, slot: u64, signer: &PublicKey) {
        if self.signer_of(slot) != Some(signer)
            && let Some(state) = self.slots.get_mut(&slot)
        {
            state.signer = Some(*signer);
        }
    }

    /// Gives each tracked slot to its leader in `schedule`, and returns the highest that was collecting another key's sets.
    pub fn follow_leaders(&mut self, schedule: &Schedule, store: &dyn Store) -> Option<u64> {
        let differing = Vec::from_iter(self.slots.iter().filter_map(|(&slot, state)| {
            let leader = schedule.leader(slot).filter(|&it| state.signer.as_ref() != Some(it))?;
            Some((slot, leader, state.signer.is_some()))
        }));
        let mut highest = None;
        for (slot, leader, had_signer) in differing {
            if had_signer {
                self.note_other_leader(slot, store);
                highest = Some(slot);
            }
            self.note_signer(slot, leader);
        }
        highest
    }

    /// What is not logged of the slot is forgotten, as at the owner.
    fn note_other_leader(&mut self, slot: u64, store: &dyn Store) {
        let Some(state) = self.slots.get_mut(&slot).filter(|_| !self.closing.contains_key(&slot))
        else {
            return;
        };
        let mut forgotten = Vec::new();
        for (index, set) in std::mem::take(&mut state.collecting) {
            let claim = set.facts.claim.tagged();
            let bare =
                TaggedClaim { coding: None, parent_offset: None, ends_block: false, ..claim };
            state.narrow_to(&set.remnant.unwrap_or(bare));
            if state.rows.get(index).is_some_and(|row| row.logged == Logged::Nothing) {
                state.rows.remove(index);
                forgotten.push(claim);
            }
        }
        if state.first_segment.is_none() {
            self.slots.remove(&slot);
            self.timers.remove(&slot);
        }
        forgotten.into_iter().for_each(|claim| self.forget_root(claim.root, claim.key));
        self.unproven.remove(&slot);
        self.restored.remove(&slot);
        match self.is_unsigned(slot, store) {
            true => self.doubted.insert(slot),
            false => self.doubted.remove(&slot),
        };
    }

    /// The owner has reported a set that its slot's present leader did not sign.
    pub fn refuse_unsigned(&mut self, slot: u64, signer: PublicKey) {
        self.commands.push(Command::Disown { slot, signer });
    }

    /// The slots that [`Sequencer::doubt_unsigned`] has found, and that are still tracked.
    pub fn doubted_slots(&self) -> impl Iterator<Item = u64> {
        self.doubted.iter().copied()
    }

    /// The tracked slots that have had a [`Record::NewLeader`].
    pub fn tracked_slots_with_versions(&self) -> impl Iterator<Item = u64> {
        self.late.with_new_leaders().filter(|slot| self.slots.contains_key(slot))
    }

    /// Takes the slots of which readers found no set by the present leader, each with how far they had
    /// read, in place of the last ones. Those that are closed want a late block.
    pub fn doubt_closed(&mut self, slots: impl IntoIterator<Item = (u64, Position)>) {
        let holds = |&(slot, end): &(u64, Position)| {
            self.is_retired(slot) && self.late.new_leader_at(slot) < Some(end)
        };
        self.doubted_closed = slots.into_iter().filter(holds).map(|(slot, _)| slot).collect();
    }

    /// Runs when something that the slot's present leader signed has come, before it is filed.
    pub(super) fn disown_if_doubted(&mut self, slot: u64, turn: &mut Turn<'_>) {
        if !self.doubted.is_empty()
            && !self.closing.contains_key(&slot)
            && self.doubted.remove(&slot)
        {
            self.disown_if_unsigned(slot, turn);
        }
    }

    /// Returns whether it did. A slot that has had its ending gets no other.
    pub(super) fn disown_if_unsigned(&mut self, slot: u64, turn: &mut Turn<'_>) -> bool {
        let is_unsigned = self.is_unsigned(slot, turn.store);
        if is_unsigned {
            self.abandon(slot, AbandonReason::Diverged, turn);
            self.append(Record::NewLeader { slot }, Bytes::new(), turn);
        }
        is_unsigned
    }

    /// Every later set was held against the first, so that one decides. Without any, a proof does.
    fn is_unsigned(&self, slot: u64, store: &dyn Store) -> bool {
        let Some(state) = self.slots.get(&slot) else { return false };
        let first = (state.rows.from(0))
            .filter(|(_, row)| matches!(row.logged, Logged::Whole | Logged::Remnant))
            .map(|(_, row)| (row.position, row.logged == Logged::Whole))
            .min()
            .or(state.first_proof.map(|at| (at, false)));
        first.is_some_and(|(at, is_whole)| !store.is_signed(at, is_whole))
    }

    /// The blob of a slot's `late`, given where one of the block's sets is logged.
    pub(super) fn late_blob(&self, slot: u64, set: Position) -> Bytes {
        let stored = self.late.new_leader_at(slot).and_then(|_| borsh::to_vec(&set).ok());
        stored.unwrap_or_default().into()
    }

    /// Forgets all of a slot's last version but where its records begin.
    pub(super) fn forget_sets(&mut self, slot: u64) {
        self.doubted_closed.remove_slots(slot..=slot);
        self.restored.remove(&slot);
        self.unloaded.remove(&slot);
        let Some(state) = self.slots.get_mut(&slot) else { return };
        let old = std::mem::replace(state, Slot::new(slot));
        (state.first_segment, state.signer) = (old.first_segment, old.signer);
        for (index, row) in old.rows.from(0) {
            self.forget_root(row.root, SetKey { slot, index });
        }
    }
}
