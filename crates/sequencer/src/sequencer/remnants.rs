//! The evidence that a dropped set leaves in the log, for a conflict that shows only later.
//!
//! Each drop that brings news logs a remnant, which is usually one fragment and replaces the set's last.
//! Any parity fragment shows all of a set's indices, and without one the highest data fragment shows
//! the most. Only [a few sets](Slot::keeps_data) need both.
//!
//! No evidence is ever let go while its slot is tracked. The log stays bounded because the owner stops
//! opening the sets of a slot that has had too many drops, and repair then gets its block whole.

use bytes::Bytes;
use keelway_fragment::{Paged, SetKey};
use keelway_log::Position;
use keelway_types::{
    AbandonReason, Command, MOST_REMNANTS_PER_SLOT, Record, Witnessed, encode_fragments,
};

use super::row::{Logged, TaggedClaim};
use super::slot::{Ending, Partial, Slot};
use super::{Sequencer, Turn};

/// Until a slot's remnants hold this many fragments, they leave out nothing.
const FEW_FRAGMENTS: usize = 256;
/// More than the network's packets can cause. It is below the owner's limit on repair, or repair
/// would go on asking for fragments that the owner turns away.
const FRAGMENTS_UNTIL_WORN: usize = MOST_REMNANTS_PER_SLOT - 1024;

impl Sequencer {
    /// Ends an incomplete set's collection, and moves its evidence to the log. If the log
    /// already shows all that matters of it, it keeps only that.
    pub(super) fn let_go(&mut self, key: SetKey, failed: bool, turn: &mut Turn<'_>) {
        let Some(slot) = self.slots.get_mut(&key.slot) else { return };
        let Some(Partial { facts, remnant, .. }) =
            slot.collecting.remove(&key.index).map(Paged::into_inner)
        else {
            return;
        };
        let Witnessed { mut claim, mut witnesses } = facts;
        let known = slot.claim(key.index);
        let parity_is_enough =
            known.is_some_and(|it| it.coding.is_some()) && !slot.keeps_data(key.index);
        if parity_is_enough && claim.coding.is_some() {
            witnesses.retain(|it| !it.view().is_data());
            (claim.parent_offset, claim.ends_block) = (None, false);
        }
        let stays = |logged: &TaggedClaim| {
            known == Some(*logged) || (parity_is_enough && logged.coding.is_some())
        };
        let Some(remnant) = remnant.filter(stays) else {
            self.append(Record::Remnant { claim, failed }, encode_fragments(&witnesses), turn);
            return;
        };
        slot.narrow_to(&remnant);
        self.limit_roots(&claim);
        if failed {
            self.append(Record::Remnant { claim: claim.bare(), failed }, Bytes::new(), turn);
        } else {
            self.commands.push(Command::NoRemnant { slot: key.slot });
        }
    }

    /// Logs the evidence of one of a slot's incomplete sets, which goes on being collected.
    pub(super) fn log_one_claim(&mut self, slot: u64, turn: &mut Turn<'_>) {
        let first = self.slots.get_mut(&slot).and_then(|it| it.collecting.values_mut().next());
        let Some(Partial { facts: Witnessed { claim, witnesses }, remnant, .. }) =
            first.map(|set| &mut **set)
        else {
            return;
        };
        *remnant = Some(claim.tagged());
        let (claim, blob) = (*claim, encode_fragments(witnesses));
        self.append(Record::Remnant { claim, failed: false }, blob, turn);
    }

    /// Makes sure that the log shows which parent the slot's first set names.
    pub(super) fn log_first_claim(&mut self, slot: u64, turn: &mut Turn<'_>) {
        let first = self.slots.get(&slot).and_then(|it| it.collecting.get(&0));
        if first.is_some_and(|set| set.remnant.is_none_or(|it| it.parent_offset.is_none())) {
            self.log_one_claim(slot, turn);
        }
    }

    /// A worn slot expires, but keeps its evidence for the block that comes whole.
    pub(super) fn expire_if_worn(&mut self, slot: u64, turn: &mut Turn<'_>) {
        let Some(state) = self.slots.get(&slot) else { return };
        if state.is_worn() && state.ending == Ending::Open {
            self.settle(turn.now, turn.store);
            self.abandon(slot, AbandonReason::Expired, turn);
        }
    }
}

impl Slot {
    /// Whether its sets were dropped so often that repair must get its block whole.
    pub(super) fn is_worn(&self) -> bool {
        self.remnant_fragments > FRAGMENTS_UNTIL_WORN
    }

    /// Whether a set's evidence needs a data fragment even beside a parity fragment. Data adds the
    /// parent offset and the end marker, and one witness of each serves the whole slot. The first
    /// set's also ties the slot to its parent.
    fn keeps_data(&self, index: u32) -> bool {
        self.remnant_fragments < FEW_FRAGMENTS || index == 0 || self.is_sole_witness(index)
    }

    /// Takes on a [`Record::Remnant`].
    pub(super) fn note_remnant(&mut self, claim: &TaggedClaim, position: Position) {
        let (index, has_data) = (claim.key.index, claim.parent_offset.is_some());
        let known = self.file(claim).claim(claim.key);
        let replaces = known == *claim || (known.coding == claim.coding && !self.keeps_data(index));
        let fragments = usize::from(has_data) + usize::from(claim.coding.is_some());
        self.remnant_fragments += fragments;
        let row = self.rows.get_mut(index).expect("it was just filed");
        match row.logged {
            Logged::Nothing => {
                (row.logged, row.position) = (Logged::Remnant, position);
                self.remnants += 1;
                self.narrow_to(claim);
            }
            Logged::Remnant if fragments == 0 => {}
            Logged::Remnant if replaces => {
                row.position = position;
                self.narrow_to(claim);
            }
            // The row names the remnant with data, since the link to the parent needs that one.
            Logged::Remnant if has_data => {
                self.other_remnants.push((index, row.position));
                row.position = position;
            }
            Logged::Remnant => self.other_remnants.push((index, position)),
            Logged::Whole | Logged::Refused => {}
        }
    }
}
