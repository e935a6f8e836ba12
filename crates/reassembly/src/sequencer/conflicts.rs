//! Holding a claim against the others, and reporting what that finds with its proof.

use std::cmp::Reverse;

use bytes::Bytes;
use keelway_fragment::{Fragment, FragmentBuf, SetKey, WholeSet};

use super::slot::{Body, Remnants, Set, Slot};
use super::{Sequencer, Store, Turn};
use crate::proof::pick_proof;
use crate::{
    AbandonReason, Claim, Command, ConflictKind, Event, decode_fragments, encode_fragments,
};

impl Sequencer {
    /// Runs whenever more is known of some sets, and before anything of them is delivered.
    pub(super) fn check_against_others(&mut self, keys: &[SetKey], turn: &mut Turn<'_>) {
        let (mut found, mut children) = (Vec::new(), Vec::new());
        for &key in keys {
            // A parked slot's sets are checked when it resumes.
            let slot = self.slots.get(&key.slot).filter(|slot| !slot.parking.has_sets());
            let Some(slot) = slot else { continue };
            let Some(claim) = slot.sets.get(&key.index).map(|set| &set.claim) else { continue };
            self.commands.extend(parity_hints(slot, claim));
            let worst = (slot.neighbours(claim))
                .filter_map(|other| Some((ConflictKind::between(claim, other)?, other.key)))
                .min();
            match worst {
                Some((kind, other)) => found.push((kind, Reverse(key), other)),
                None if key.index == 0 => children.push(key.slot),
                None => {}
            }
        }
        // In order of precedence, and of two new sets the later is the one named.
        found.sort_unstable();
        for (kind, Reverse(key), other) in found {
            self.report_conflict(kind, key, Some(other), Vec::new(), turn);
        }
        children.into_iter().for_each(|child| self.check_parent_root(child, turn));
    }

    /// One root under two names is a bad set that no owner sees whole.
    pub(super) fn check_root_has_one_name(&mut self, claim: &Claim, turn: &mut Turn<'_>) {
        let (key, other) = (claim.key, self.roots.first_name(claim));
        if other != key && self.set(other).is_some_and(|set| set.claim.root == claim.root) {
            self.report_conflict(ConflictKind::BadSet, key, Some(other), Vec::new(), turn);
            if other.slot != key.slot {
                self.report_conflict(ConflictKind::BadSet, other, Some(key), Vec::new(), turn);
            }
        }
    }

    /// Runs when a block completes, for the children that came before it.
    pub(super) fn check_children(&mut self, parent: u64, turn: &mut Turn<'_>) {
        let children: Vec<u64> = (self.slots.range(parent..).skip(1))
            .take_while(|(slot, _)| **slot - parent <= u16::MAX.into())
            .filter(|(_, state)| {
                state.sets.get(&0).is_some_and(|first| first.claim.parent_slot() == Some(parent))
            })
            .map(|(&slot, _)| slot)
            .collect();
        for child in children {
            self.check_parent_root(child, turn);
        }
    }

    fn check_parent_root(&mut self, child: u64, turn: &mut Turn<'_>) {
        let key = SetKey { slot: child, index: 0 };
        if let Some(first) = self.set(key)
            && let Some(parent) = first.claim.parent_slot().and_then(|slot| self.slots.get(&slot))
            && let Some(end) = parent.undisputed_end()
            && ConflictKind::ParentRoot.is_shown_by(end, &first.claim)
        {
            self.report_conflict(ConflictKind::ParentRoot, key, Some(end.key), Vec::new(), turn);
        }
    }

    /// Reports a conflict that set `key` has with set `other`, or that `fragments` show.
    pub(super) fn report_conflict(
        &mut self,
        kind: ConflictKind,
        key: SetKey,
        other: Option<SetKey>,
        mut fragments: Vec<FragmentBuf>,
        turn: &mut Turn<'_>,
    ) {
        let Some(slot) = self.slots.get_mut(&key.slot) else { return };
        self.counters.conflicts += 1;
        let first_of_its_kind = !slot.conflicts.contains(&kind);
        let first_of_its_set = slot.sets.get(&key.index).is_some_and(|set| !set.conflicted);
        if let Some(other) = other.filter(|other| other.slot == key.slot) {
            slot.mark_conflicted(other.index);
        }
        if first_of_its_kind || first_of_its_set {
            let mut proof = Bytes::new();
            if first_of_its_kind {
                // An owner that fails a set brings the whole proof.
                if kind != ConflictKind::BadSet || other.is_some() {
                    for key in other.into_iter().chain([key]) {
                        fragments.extend(self.witnesses(key, turn.store));
                    }
                    fragments = pick_proof(kind, key.slot, &fragments);
                }
                proof = encode_fragments(&fragments);
            }
            self.emit(Event::Conflict { slot: key.slot, set: key.index, kind }, proof, turn);
        }
        if kind.abandons() {
            self.abandon(key.slot, AbandonReason::Conflict, turn);
        }
    }

    fn set(&self, key: SetKey) -> Option<&Set> {
        self.slots.get(&key.slot)?.sets.get(&key.index).map(|set| &**set)
    }

    /// Fragments that between them show all of a set's claim.
    fn witnesses(&self, key: SetKey, store: &dyn Store) -> Vec<FragmentBuf> {
        match self.set(key).map(|set| &set.body) {
            Some(Body::Whole { position, .. }) => {
                let whole = store.blob(*position).and_then(|blob| WholeSet::from_image(blob).ok());
                whole.map_or_else(Vec::new, |whole| {
                    let last_data = usize::from(whole.coding().shape.k) - 1;
                    whole.fragments().into_iter().skip(last_data).take(2).collect()
                })
            }
            Some(body) => {
                let mut fragments: Vec<_> = (body.remnants().iter().flat_map(Remnants::positions))
                    .filter_map(|position| decode_fragments(&store.blob(position)?).ok())
                    .flatten()
                    .filter_map(|bytes| {
                        Some(Fragment::parse(&bytes, self.chain_version).ok()?.to_buf())
                    })
                    .collect();
                if let Body::Partial(partial) = body {
                    fragments.extend_from_slice(&partial.witnesses);
                }
                fragments
            }
            None => Vec::new(),
        }
    }
}

/// A set with only data needs to know where the parity of the set before it ended.
fn parity_hints<'a>(slot: &'a Slot, claim: &'a Claim) -> impl Iterator<Item = Command> + 'a {
    let before = slot.before(claim.key.index).map(|set| (&set.claim, claim));
    let after = slot.after(claim.key.index).map(|set| (claim, &set.claim));
    before.into_iter().chain(after).filter_map(|(earlier, later)| {
        let first_parity = earlier.parity()?.end;
        let helps = later.coding.is_none()
            && earlier.end() == later.key.index
            && first_parity != later.key.index;
        helps.then_some(Command::ParityHint { key: later.key, first_parity })
    })
}
