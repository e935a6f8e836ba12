//! Gives a consumer what it was refused under an earlier schedule and the present one admits, and the blocks
//! whose torn sets have come back.

use keelway_ancestry::SlotSet;
use keelway_fragment::Fragment;
use keelway_ledger::LedgerError;
use keelway_proto::{self as proto, Kind};

use crate::archive::{Archive, Holdings, Proof};
use crate::cursor::{Cursor, Refused};
use crate::select::{alpenglow_of, bytes_of, conflict, own_event};

/// One subscription's way through its cursor's refused slots.
pub(crate) struct Recheck {
    pub archive: Archive,
    /// The archive's edition in which the `passed` slots were looked at.
    edition: u64,
    passed: SlotSet,
}

impl Recheck {
    pub fn new(archive: Archive) -> Self {
        Self { archive, edition: 0, passed: SlotSet::default() }
    }

    /// The slot has a new event.
    pub fn look_again(&mut self, slot: u64) {
        self.passed.remove_slots(slot..=slot);
    }

    /// The next slot to look at. It reads nothing.
    pub fn next_slot(&mut self, cursor: &Cursor) -> Option<u64> {
        cursor.next_refused(&SlotSet::default())?;
        let number = self.archive.edition();
        if std::mem::replace(&mut self.edition, number) != number {
            self.passed = SlotSet::default();
        }
        cursor.next_refused(&self.passed)
    }

    /// Looks at a slot, and calls `give` with each event that it is worth. If the slot can't be read, it
    /// stays in the cursor for the next subscription.
    pub fn look_at(
        &mut self,
        slot: u64,
        cursor: &mut Cursor,
        mut give: impl FnMut(proto::Event, &mut Cursor),
    ) -> Result<(), LedgerError> {
        self.passed.insert(slot);
        if self.archive.is_torn(slot)? {
            return Ok(());
        }
        let (proofs, signed) = (self.archive.proofs(slot)?, self.archive.signed(slot)?);
        cursor.note_leader(slot, &self.archive.signers.schedule());
        let was_proof_refused = cursor.was_refused(Refused::Proof, slot);
        let what =
            if signed.has_versions && !signed.is_replaced { Refused::Late } else { Refused::Range };
        let wanted = match signed.has_versions {
            true => cursor.wants_another_block(
                slot,
                self.archive.signer_of_torn(self.archive.reader(), slot)?,
            ),
            false => cursor.wants_refused_block(slot),
        };
        // No block follows its slot's conflict.
        let has_had_conflict = !was_proof_refused && proofs.iter().any(|it| it.kind.abandons());
        let wanted = wanted.filter(|_| cursor.was_refused(what, slot) && !has_had_conflict);
        // The consumer may go back to a log that has the block, and resume there past its event.
        let may_be_elsewhere = signed.held.as_ref().and_then(Holdings::block_id).is_none()
            && cursor.awaits_elsewhere(slot);
        if signed.held.is_some() && !may_be_elsewhere {
            cursor.clear_refused(what, slot);
        }
        if let Some(late) = signed.held.zip(wanted).and_then(|(held, had)| late(slot, &held, had)) {
            if signed.has_versions {
                cursor.note_version_given(what, slot);
            }
            give(own_event(cursor, late), cursor);
        }
        let proofs = proofs.into_iter().filter(|_| was_proof_refused);
        let chain_version = self.archive.reader().chain_version();
        for Proof { kind, fragments } in proofs {
            let keys = fragments.iter().filter_map(|it| Fragment::parse(it, chain_version).ok());
            let key = keys.map(|it| it.key()).filter(|key| key.slot == slot).max();
            if let Some(key) = key.filter(|_| !cursor.has_proof(slot, kind as u8)) {
                let maybe_had = !cursor.remembers_conflicts_of(slot);
                let conflict = conflict(cursor, key, kind, fragments, maybe_had);
                give(own_event(cursor, conflict), cursor);
            }
        }
        if !signed.has_versions && !signed.has_refusals {
            cursor.clear_refused(Refused::Proof, slot);
            if !may_be_elsewhere {
                cursor.clear_refused(Refused::Range, slot);
                cursor.clear_refused(Refused::Late, slot);
            }
        }
        Ok(())
    }
}

fn late(slot: u64, held: &Holdings, maybe_had: bool) -> Option<Kind> {
    let id = held.block_id()?;
    let (parent_slot, parent_id) = (held.parent_slot?, bytes_of(held.parent_id?));
    let alpenglow = held.alpenglow.map(alpenglow_of);
    Some(Kind::Late(proto::Late {
        slot,
        id: bytes_of(id),
        parent_slot,
        parent_id,
        maybe_had,
        alpenglow,
    }))
}
