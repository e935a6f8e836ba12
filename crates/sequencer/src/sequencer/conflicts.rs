//! Holding a claim against the others, and reporting what that finds with its proof.

use std::cmp::Reverse;

use bytes::Bytes;
use keelway_fragment::{Fragment, FragmentBuf, SetKey, WholeSet};
use keelway_log::Position;
use keelway_types::{
    AbandonReason, Claim, Command, ConflictKind, Event, Rules, Tag, decode_fragments,
    encode_fragments, pick_proof,
};

use super::row::{Logged, TaggedClaim};
use super::slot::Slot;
use super::torn::Unproven;
use super::{Sequencer, Store, Turn};

impl Sequencer {
    /// Runs whenever more is known of some sets, and before anything of them is delivered.
    pub(super) fn check_against_others(&mut self, keys: &[SetKey], turn: &mut Turn<'_>) {
        let (mut found, mut children) = (Vec::new(), Vec::new());
        for &key in keys {
            let Some(slot) = self.slots.get_mut(&key.slot) else { continue };
            slot.first_heard.get_or_insert(turn.now.monotonic);
            let Some(claim) = slot.claim(key.index) else { continue };
            self.commands.extend(parity_hints(slot, claim));
            match slot.worst_conflict(&claim, self.rules) {
                Some((kind, other)) => found.push((kind, Reverse(key), other)),
                None if key.index == 0 => children.push(key.slot),
                None => {}
            }
        }
        // In order of precedence, and of two new sets the later is the one named.
        found.sort_unstable();
        for (kind, Reverse(key), other) in found {
            let other = other.or_else(|| self.slots.get(&key.slot)?.parity_rival(key));
            if other.is_some() {
                self.report_conflict(kind, key, other, Vec::new(), turn);
            }
        }
        children.into_iter().for_each(|child| _ = self.check_parent_root(child, turn));
    }

    /// Runs when a block completes, for the children that came before it.
    pub(super) fn check_children(&mut self, parent: u64, turn: &mut Turn<'_>) {
        let closed =
            self.late.links.firsts.range(parent..).filter(|(_, first)| first.parent == parent);
        let mut children = self.slots.children_of(parent);
        children.extend(closed.map(|(&slot, _)| slot));
        for child in children {
            self.check_parent_root(child, turn);
        }
    }

    /// Each of the two slots is either tracked, or closed and known by its link.
    pub(super) fn check_parent_root(&mut self, child: u64, turn: &mut Turn<'_>) -> Option<()> {
        // Alpenglow gives a first set's chained root no meaning. An honest leader may put the parent's Alpenglow id there.
        let is_chained = || self.slots.get(&child).is_some_and(|slot| slot.lacks_header);
        (self.rules == Rules::Keelway || is_chained()).then_some(())?;
        let (kind, links) = (ConflictKind::ParentRoot, &self.late.links);
        let first = self.slots.get(&child).and_then(|slot| slot.claim(0));
        let closed_first = links.firsts.get(&child);
        let (parent, named) = (first.and_then(|it| Some((it.parent_slot()?, it.chained_root))))
            .or(closed_first.map(|it| (it.parent, Tag::of(&it.id))))?;
        (!self.may_be_remade_parent(parent)).then_some(())?;
        let last = self.slots.get(&parent).and_then(Slot::undisputed_end);
        let closed_last = links.lasts.get(&parent);
        let id = last.map(|it| it.root).or(closed_last.map(|it| Tag::of(&it.id)));
        let is_reported = links.is_reported(child);
        (id != Some(named) && parent < child && is_reported != Some(true)).then_some(())?;
        if id.is_none() || is_reported.is_none() {
            if id.is_some() || (self.is_retired(parent) && !self.late.wanted.contains(parent)) {
                self.log_first_claim(child, turn);
                self.unlinked.insert(parent);
            }
            return None;
        }

        let tracked = last.iter().chain(&first).flat_map(|it| self.witnesses(it.key, turn.store));
        let closed = closed_last.into_iter().chain(closed_first);
        let closed =
            closed.flat_map(|it| self.read_witnesses(it.position, it.is_whole, turn.store));
        let proof = pick_proof(kind, child, &tracked.chain(closed).collect::<Vec<_>>());
        (!proof.is_empty()).then_some(())?;
        self.counters.conflicts += 1;
        self.emit(Event::Conflict { slot: child, set: 0, kind }, encode_fragments(&proof), turn);
        Some(())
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
        // A start can't check a slot whose schedule comes later. The owner then knows the other key's sets, so the
        // slot is closed, and its block comes from a peer.
        let is_first = self.slots.get(&key.slot).is_some_and(|it| !it.conflicts.contains(&kind));
        if is_first && self.disown_if_unsigned(key.slot, turn) {
            return self.close_now(key.slot, AbandonReason::Expired, turn);
        }
        if self.adds_nothing_to_doubt(kind, key) {
            return;
        }
        let Some(slot) = self.slots.get_mut(&key.slot) else { return };
        self.counters.conflicts += 1;
        let first_of_its_kind = !slot.conflicts.contains(&kind);
        let first_of_its_set = slot.rows.get(key.index).is_some() && !slot.is_conflicted(key.index);
        let other_here = other.filter(|other| other.slot == key.slot);
        if first_of_its_kind
            && !other_here.iter().chain([&key]).all(|it| slot.has_evidence(it.index))
        {
            return;
        }
        // An owner that fails a set brings the whole proof.
        if first_of_its_kind && (kind != ConflictKind::BadSet || other.is_some()) {
            let logged =
                other.into_iter().chain([key]).flat_map(|it| self.witnesses(it, turn.store));
            let all = Vec::from_iter(fragments.iter().cloned().chain(logged));
            let given = std::mem::replace(&mut fragments, pick_proof(kind, key.slot, &all));
            if fragments.is_empty() && turn.store.torn_slots().contains(key.slot) {
                return self.park(Unproven { kind, key, other, fragments: given }, turn);
            }
            if self.holds_back(kind, key, &all, turn) {
                return;
            }
        }
        // Every set of a block may break the chain, and consumers still have to read its ranges.
        if kind == ConflictKind::ChainBreak && !first_of_its_kind {
            return;
        }
        if let Some((other, slot)) = other_here.zip(self.slots.get_mut(&key.slot)) {
            slot.mark_conflicted(other.index);
        }
        if first_of_its_kind || first_of_its_set {
            let proof = if first_of_its_kind { encode_fragments(&fragments) } else { Bytes::new() };
            self.emit(Event::Conflict { slot: key.slot, set: key.index, kind }, proof, turn);
        }
        if kind.abandons() {
            self.abandon(key.slot, AbandonReason::Conflict, turn);
        }
    }

    /// Fragments that between them show all of a set's claim.
    fn witnesses(&self, key: SetKey, store: &dyn Store) -> Vec<FragmentBuf> {
        let slot = self.slots.get(&key.slot);
        let Some((slot, row)) = slot.and_then(|slot| Some((slot, slot.rows.get(key.index)?)))
        else {
            return Vec::new();
        };
        if row.logged == Logged::Whole {
            return self.read_witnesses(row.position, true, store);
        }
        let others = slot.other_remnants.iter().filter(|(index, _)| *index == key.index);
        let held = slot.collecting.get(&key.index).map_or(&[][..], |set| &set.facts.witnesses);
        ((row.logged == Logged::Remnant).then_some(row.position).into_iter())
            .chain(others.map(|&(_, position)| position))
            .flat_map(|position| self.read_witnesses(position, false, store))
            .chain(held.iter().cloned())
            .collect()
    }

    /// The witnesses in the record of a whole set or of a remnant. None if it can't be read, or is not
    /// by its slot's leader.
    fn read_witnesses(&self, at: Position, is_whole: bool, store: &dyn Store) -> Vec<FragmentBuf> {
        let Some(blob) = store.blob(at).filter(|_| store.is_signed(at, is_whole)) else {
            return Vec::new();
        };
        if is_whole {
            return WholeSet::from_image(blob)
                .map(|set| Claim::witnesses_of(&set))
                .unwrap_or_default();
        }
        (decode_fragments(&blob).unwrap_or_default().iter())
            .filter_map(|bytes| Some(Fragment::parse(bytes, self.chain_version).ok()?.to_buf()))
            .collect()
    }
}

/// A set with only data needs its first parity index. That is in its row if it held parity before it
/// was dropped, and otherwise most likely where the parity of the set before it ended.
fn parity_hints(slot: &Slot, claim: TaggedClaim) -> impl Iterator<Item = Command> {
    let (before, after) = (slot.before(claim.key.index), slot.after(claim.key.index));
    let pairs = [(before, claim)].into_iter().chain(after.map(|after| (Some(claim), after)));
    pairs.filter_map(|(earlier, TaggedClaim { key, coding, .. })| {
        // Only what the owner holds now counts, since a drop makes it forget the set's parity.
        slot.collecting.get(&key.index).filter(|set| set.facts.claim.coding.is_none())?;
        let first_parity = match coding {
            Some(coding) => coding.first_parity,
            None => earlier.filter(|earlier| earlier.end() == key.index)?.parity()?.end,
        };
        (first_parity != key.index).then_some(Command::ParityHint { key, first_parity })
    })
}
