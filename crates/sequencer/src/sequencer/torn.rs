//! Slots with a set whose record is logged, and whose bytes a crash has torn.
//!
//! No verdict changes. The node only goes on looking for such a slot: for its sets while it is tracked, and then
//! for its whole block. Whatever comes is offered to the store, and is logged only if it would have been anyway.
//!
//! The peers may have only another version, so that the set never comes back. If no whole set proves that
//! conflict, their block replaces the torn one, and comes as `late`.

use bytes::Bytes;
use keelway_fragment::{FragmentBuf, SetKey, WholeSet};
use keelway_types::{AbandonReason, Command, ConflictKind, Record, SlotSet, Tag};

use super::{Sequencer, Turn};

/// A conflict that waits for a torn set. The owner reports a rival set only once, so its fragments are kept.
pub(super) struct Unproven {
    pub kind: ConflictKind,
    pub key: SetKey,
    pub other: Option<SetKey>,
    pub fragments: Vec<FragmentBuf>,
}

impl Sequencer {
    /// Has the owner recover these sets again. Call it before [`Sequencer::restore_owners`] and [`Sequencer::end_loading`].
    pub fn collect_again(&mut self, sets: impl Iterator<Item = SetKey>) {
        for SetKey { slot, index } in sets {
            if let Some(set) = self.restored.get_mut(&slot).and_then(|sets| sets.get_mut(index)) {
                set.finished = false;
            }
        }
    }

    /// A torn set that comes as data alone needs its first parity index, which its row has.
    pub(super) fn hint_if_torn(&mut self, key: SetKey) {
        let state = self.slots.get(&key.slot).filter(|_| self.torn.contains(key.slot));
        let coding = state.and_then(|state| state.claim(key.index)?.coding);
        let hint = coding.map(|it| Command::ParityHint { key, first_parity: it.first_parity });
        self.commands.extend(hint);
    }

    /// Notes the children that name another id than their parent has. An earlier run may have ended between
    /// getting a torn set back and reporting that.
    pub(super) fn note_unproven_links(&mut self) {
        let tracked = self.slots.iter().filter_map(|(&child, state)| {
            let first = state.claim(0)?;
            Some((child, first.parent_slot()?, first.chained_root))
        });
        let firsts = self.late.links.firsts.iter();
        let closed = firsts.map(|(&child, first)| (child, first.parent, Tag::of(&first.id)));
        for (child, parent, named) in tracked.chain(closed) {
            let last = self.slots.get(&parent).and_then(|state| state.undisputed_end());
            let closed_id = self.late.links.lasts.get(&parent).map(|last| Tag::of(&last.id));
            if last.map(|last| last.root).or(closed_id).is_some_and(|id| id != named)
                && self.late.links.is_reported(child) == Some(false)
            {
                self.mended.insert(child);
            }
        }
    }

    /// Takes the slots with torn sets, in place of the last ones.
    pub fn note_torn(&mut self, slots: SlotSet) {
        let whole = std::mem::replace(&mut self.torn, slots).without(&self.torn);
        self.mended.extend(whole.runs().flatten());
        for slot in whole.runs().flatten().filter(|slot| self.parked.contains(slot)) {
            if let Some(state) = self.slots.get(&slot) {
                self.unsettled.extend(state.claims_from(0).map(|claim| claim.key));
                self.backlog.push(slot, 1, ());
            }
        }
    }

    /// Takes those of them that lack nothing but a disk that takes their sets, in place of the last ones.
    pub fn note_unwritable(&mut self, slots: SlotSet) {
        self.unwritable = slots;
    }

    /// The slot has broken a rule, and only a torn set could prove that. It delivers nothing until it is whole, and is
    /// then checked again.
    pub(super) fn park(&mut self, conflict: Unproven, turn: &mut Turn<'_>) {
        let slot = conflict.key.slot;
        self.unproven.entry(slot).or_insert(conflict);
        self.torn.insert(slot);
        if !self.parked.contains(&slot) {
            self.append(Record::Parked { slot }, Bytes::new(), turn);
        }
    }

    /// Reports the conflicts whose slots are whole again.
    pub(super) fn prove_parked(&mut self, turn: &mut Turn<'_>) {
        let whole =
            Vec::from_iter(self.unproven.extract_if(.., |&slot, _| !self.torn.contains(slot)));
        for (_, Unproven { kind, key, other, fragments }) in whole {
            if !self.closing.contains_key(&key.slot) {
                self.report_conflict(kind, key, other, fragments, turn);
            }
        }
        for slot in std::mem::take(&mut self.mended) {
            self.check_parent_root(slot, turn);
            self.check_children(slot, turn);
            // Only the log may know its children by now.
            if self.is_retired(slot) {
                self.unlinked.insert(slot);
            }
        }
    }

    /// Whether the slot is parked for a torn set.
    pub(super) fn awaits_evidence(&self, slot: u64) -> bool {
        self.parked.contains(&slot) && self.torn.contains(slot)
    }

    /// Whether only a whole block from a peer can settle a slot with a torn set. Single sets are of no use to a
    /// parked slot, since the peers may have another version.
    pub(super) fn seeks_whole_block(&self, slot: u64) -> bool {
        match self.slots.get(&slot) {
            Some(state) => {
                self.awaits_evidence(slot)
                    && state.ending != super::Ending::Abandoned
                    && !state.conflicts.iter().any(|kind| kind.abandons())
            }
            None => self.seeks_torn_sets(slot),
        }
    }

    /// Lets the next late block take the place of the slot's torn version. Returns whether it may.
    pub(super) fn make_way_for_rival(&mut self, slot: u64, turn: &mut Turn<'_>) -> bool {
        if self.seeks_whole_block(slot) || self.late.wanted.contains(slot) {
            self.close_now(slot, AbandonReason::Expired, turn);
            self.replacing = (!self.late.wanted.contains(slot)).then_some(slot).or(self.replacing);
        }
        self.wants_late(slot)
    }

    /// Whether the slot is complete or closed, has no conflict, and lacks bytes in the log.
    pub fn is_block_torn(&self, slot: u64) -> bool {
        self.torn.contains(slot)
            && !self.parked.contains(&slot)
            && !self.late.has_conflict(slot)
            && match self.slots.get(&slot) {
                Some(state) => state.ending == super::Ending::Complete,
                None => self.closed.contains(slot),
            }
    }

    /// Whether the slot's block is torn, and a peer's copy would help.
    pub fn seeks_torn_sets(&self, slot: u64) -> bool {
        self.is_block_torn(slot) && !self.unwritable.contains(slot)
    }

    /// Takes a set of a whole block from a peer. Returns whether that block is of no other use.
    pub(super) fn restore_from_late_block(&mut self, set: &WholeSet, turn: &mut Turn<'_>) -> bool {
        let SetKey { slot, index } = set.key();
        if index == 0 {
            let is_torn = self.is_block_torn(slot) || self.awaits_evidence(slot);
            self.restoring = (is_torn && !self.wants_late(slot)).then_some(slot);
        }
        self.restore_if_torn(set, turn);
        self.restoring == Some(slot)
    }

    pub(super) fn restore_if_torn(&mut self, set: &WholeSet, turn: &mut Turn<'_>) {
        if self.torn.contains(set.key().slot) {
            turn.store.restore(set);
            self.note_torn(turn.store.torn_slots());
        }
    }
}
