//! Finds one root under two names, which is a bad set that no owner sees whole.
//!
//! An index of roots shows that at once. It has no room for every dropped set, so new roots are also
//! held against the rows of the slots that have too many, in one sweep for many roots.

use fixedbitset::FixedBitSet;
use keelway_fragment::SetKey;
use keelway_types::{Claim, ConflictKind, MOST_DROPPED_ROOTS_PER_SLOT, Tag};

use super::row::{Logged, UNSWEPT};
use super::slot::Slot;
use super::{Sequencer, Turn};

/// A sweep comes once so many roots wait, and otherwise at each tick and before a slot closes.
const ROOTS_PER_SWEEP: usize = 4096;
/// So few rows pass this filter that a sweep costs little more than reading them.
const FILTER_BITS: usize = 64 * ROOTS_PER_SWEEP;

impl Slot {
    /// Whether it has more dropped sets than the index of roots has room for.
    pub fn is_crowded(&self) -> bool {
        self.remnants > MOST_DROPPED_ROOTS_PER_SLOT
    }
}

impl Sequencer {
    pub(super) fn check_root_has_one_name(&mut self, claim: &Claim, turn: &mut Turn<'_>) {
        let (key, root) = (claim.key, Tag::of(&claim.root));
        let other = *self.roots.entry(root).or_insert_with(|| {
            if let Some(slot) = self.slots.get_mut(&key.slot)
                && let Some(row) = slot.rows.get_mut(key.index)
            {
                row.mark(UNSWEPT);
                slot.unswept_from = Some(key.index.min(slot.unswept_from.unwrap_or(u32::MAX)));
                self.unswept += 1;
            }
            key
        });
        if other != key {
            self.report_two_names(key, other, turn);
        }
        if self.unswept >= ROOTS_PER_SWEEP {
            self.sweep_roots(turn);
        }
    }

    pub(super) fn sweep_roots(&mut self, turn: &mut Turn<'_>) {
        let mut new = self.take_unswept();
        if new.is_empty() || self.slots.crowded().next().is_none() {
            return;
        }
        new.sort_unstable();
        let filter: FixedBitSet = new.iter().map(|(root, _)| root.below(FILTER_BITS)).collect();
        let mut pairs = Vec::new();
        for (slot, state) in self.slots.crowded() {
            let rows = state.rows.from(0);
            for (index, row) in rows.filter(|(_, it)| filter.contains(it.root.below(FILTER_BITS))) {
                let (root, old) = (row.root, SetKey { slot, index });
                let same = new[new.partition_point(|it| it.0 < root)..].iter();
                let other = same.take_while(|it| it.0 == root).find(|it| it.1 != old);
                pairs.extend(other.map(|&(_, key)| (key, old)));
            }
        }
        pairs.sort_unstable();
        pairs.into_iter().for_each(|(key, old)| self.report_two_names(key, old, turn));
    }

    /// The roots of the sets that wait for a sweep, unless those have been recovered.
    fn take_unswept(&mut self) -> Vec<(Tag, SetKey)> {
        let mut new = Vec::new();
        if std::mem::take(&mut self.unswept) == 0 {
            return new;
        }
        let waiting = self.slots.active().filter(|(_, state)| state.unswept_from.is_some());
        for slot in Vec::from_iter(waiting.map(|(slot, _)| slot)) {
            let Some(state) = self.slots.get_mut(&slot) else { continue };
            let Some(first) = state.unswept_from.take() else { continue };
            let waiting = state.rows.from(first).filter(|(_, row)| row.has(UNSWEPT));
            for index in Vec::from_iter(waiting.map(|(index, _)| index)) {
                let row = state.rows.get_mut(index).expect("it was just listed");
                row.unmark(UNSWEPT);
                new.extend(
                    (row.logged != Logged::Whole).then_some((row.root, SetKey { slot, index })),
                );
            }
        }
        new
    }

    fn report_two_names(&mut self, key: SetKey, other: SetKey, turn: &mut Turn<'_>) {
        self.report_conflict(ConflictKind::BadSet, key, Some(other), Vec::new(), turn);
        if other.slot != key.slot {
            self.report_conflict(ConflictKind::BadSet, other, Some(key), Vec::new(), turn);
        }
    }

    /// Runs when a set has been let go, and no longer pays for its entry.
    pub(super) fn limit_roots(&mut self, claim: &Claim) {
        let root = Tag::of(&claim.root);
        let slot = self.slots.get(&claim.key.slot);
        match slot.is_some_and(|slot| !slot.is_crowded()) {
            true => _ = self.roots.entry(root).or_insert(claim.key),
            false => self.forget_root(root, claim.key),
        }
    }

    pub(super) fn forget_root(&mut self, root: Tag, key: SetKey) {
        if self.roots.get(&root) == Some(&key) {
            self.roots.remove(&root);
        }
    }
}
