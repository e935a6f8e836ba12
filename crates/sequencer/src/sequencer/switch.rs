//! Solana's switch from Tower to Alpenglow, at which honest leaders sign two versions of a slot.
//!
//! Validators agree on a last Tower block and discard the later ones. Those slots are then made again, with
//! Alpenglow's headers. One fragment seldom shows whether its block has a header, so a conflict in a Tower slot
//! may be such a block's first sign. The slot is then *in doubt*: it delivers nothing, and its proof is held back.
//!
//! | What comes next | The slot |
//! | --- | --- |
//! | A whole version with a header | takes that in place of its own, and nobody is accused |
//! | A conflict that the switch can't explain, or a later Tower block | has its conflict |
//! | A later block with a header | loses its proof, and goes on waiting for that version |

use std::collections::BTreeMap;

use bytes::Bytes;
use keelway_fragment::alpenglow::may_be_of_header_set;
use keelway_fragment::{FragmentBuf, SetKey};
use keelway_types::{
    AbandonReason, CheckedProof, ConflictKind, Record, Rules, SlotSet, Tag, pick_proof,
};

use super::{Arrival, Sequencer, Turn};

/// A leader that hears late of the switch may finish its turn under Tower, and so may the next.
const LAGGING_SLOTS: u64 = 8;
/// Far more slots than a switch discards. Past this, the oldest is forgotten.
const MOST_DOUBTS: usize = 1024;

#[derive(Default)]
pub(super) struct Switch {
    doubts: BTreeMap<u64, Doubt>,
    /// The slot whose held proof is being reported.
    reporting: Option<u64>,
    /// The slots that have taken a version with a header. A peer may still show their proofs.
    remade: SlotSet,
}

struct Doubt {
    /// `None` once the chain has gone on under Alpenglow.
    proof: Option<CheckedProof>,
    /// A block past this slot shows which protocol the chain has gone on under.
    newest_before: u64,
}

impl Sequencer {
    /// The slots that may have been made again under Alpenglow. Only that whole block can tell.
    pub fn slots_in_doubt(&self) -> impl Iterator<Item = u64> {
        self.switch.doubts.keys().copied()
    }

    pub(super) fn is_in_doubt(&self, slot: u64) -> bool {
        self.switch.doubts.contains_key(&slot)
    }

    /// Every later set of the other version conflicts too, and each proof would cost a read of the log.
    pub(super) fn adds_nothing_to_doubt(&self, kind: ConflictKind, key: SetKey) -> bool {
        self.is_in_doubt(key.slot) && key.index > 0 && kind != ConflictKind::BadSet
    }

    /// Whether a closed slot's proof adds nothing to a doubt that it has or had.
    pub(super) fn may_be_of_switch(&self, proof: &CheckedProof) -> bool {
        let slot = proof.key().slot;
        (self.is_in_doubt(slot) || self.may_be_remade(slot))
            && may_be_of_two_blocks(proof.kind(), proof.fragments())
    }

    /// The log says only that a slot's block was replaced in an earlier run, and not why.
    pub(super) fn may_be_remade(&self, slot: u64) -> bool {
        self.rules == Rules::Solana
            && (self.switch.remade.contains(slot) || self.late.new_leader_at(slot).is_some())
    }

    /// Puts the slot in doubt if the switch could explain the conflict that these fragments show. Returns whether it did.
    pub(super) fn holds_back(
        &mut self,
        kind: ConflictKind,
        SetKey { slot, .. }: SetKey,
        fragments: &[FragmentBuf],
        turn: &mut Turn<'_>,
    ) -> bool {
        if self.rules != Rules::Solana || self.switch.reporting == Some(slot) {
            return false;
        }
        let Some(state) = self.slots.get(&slot) else { return false };
        let proof = pick_proof(kind, slot, fragments);
        let kept = state.claim(0).map(|first| first.root);
        let mut rivals = (fragments.iter().map(FragmentBuf::view))
            .filter(|it| it.key().index == 0 && Some(Tag::of(&it.root())) != kept);
        if !state.lacks_header
            || state.conflicts.iter().any(|kind| kind.abandons())
            || !may_be_of_two_blocks(kind, &proof)
            || !rivals.all(may_be_of_header_set)
        {
            self.switch.doubts.extract_if(slot..=slot, |_, _| kind.abandons()).for_each(drop);
            return false;
        }
        // Its later sets are logged unchecked, so a restart must check them.
        if state.may_complete() && !self.parked.contains(&slot) {
            self.append(Record::Parked { slot }, Bytes::new(), turn);
        }
        let newest_before =
            self.slots.numbers().last().unwrap_or(slot).saturating_add(LAGGING_SLOTS);
        let proof = CheckedProof::new(kind, slot, proof);
        self.switch.doubts.entry(slot).or_insert(Doubt { proof, newest_before });
        if self.switch.doubts.len() > MOST_DOUBTS {
            self.switch.doubts.pop_first();
        }
        true
    }

    /// Runs when this slot's block is complete.
    pub(super) fn decide_doubts(&mut self, block: u64, turn: &mut Turn<'_>) {
        let due = self.switch.doubts.values_mut().filter(|it| it.newest_before < block);
        let proofs = Vec::from_iter(due.filter_map(|it| it.proof.take()));
        if proofs.is_empty() || self.slots.get(&block).is_some_and(|it| !it.lacks_header) {
            return;
        }
        for proof in proofs {
            self.switch.doubts.remove(&proof.key().slot);
            self.switch.reporting = Some(proof.key().slot);
            self.take(Arrival::Proof(proof), turn.now, turn.store);
        }
        self.switch.reporting = None;
    }

    /// Lets the next late block take the place of the slot's Tower version. Returns whether it may.
    pub(super) fn make_way_for_remade(&mut self, slot: u64, turn: &mut Turn<'_>) -> bool {
        self.close_now(slot, AbandonReason::Expired, turn);
        self.switch.doubts.remove(&slot);
        self.switch.remade.insert(slot);
        let oldest = self.switch.remade.start_of_newest_runs(MOST_DOUBTS);
        self.switch.remade.remove_run(0..oldest);
        if self.is_retired(slot) && !self.late.wanted.contains(slot) {
            self.replacing = Some(slot);
        }
        self.wants_late(slot)
    }
}

/// Whether two blocks that each keep the rules could give this proof. Sets that are chained to each other, or
/// past the first set to the same one, belong to blocks with the same start.
fn may_be_of_two_blocks(kind: ConflictKind, proof: &[FragmentBuf]) -> bool {
    let [a, b] = proof else { return false };
    let (a, b) = (a.view(), b.view());
    match kind {
        ConflictKind::Equivocation => a.key().index == 0 || a.chained_root() != b.chained_root(),
        ConflictKind::PastEnd | ConflictKind::Parent => {
            *a.chained_root() != b.root() && *b.chained_root() != a.root()
        }
        _ => false,
    }
}
