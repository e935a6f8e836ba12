//! The slots that the consumer was refused because their leader had not signed them. The schedule may have
//! been at fault, so they are looked at again under each later one.

use keelway_ancestry::SlotSet;

use super::Cursor;
use crate::archive::TornSigner;

/// Past this many, runs are joined. A slot between them costs only a look.
const MOST_RUNS: usize = 32;

/// What was refused of a slot.
#[derive(Clone, Copy)]
pub(crate) enum Refused {
    /// A range of its first version. It stands for any version but the newest.
    Range,
    /// The `late` of a later version.
    Late,
    Proof,
}

impl Cursor {
    pub(crate) fn note_refused(&mut self, what: Refused, slot: u64) {
        let slots = &mut self.refused[what as usize];
        slots.insert(slot);
        slots.fill_narrowest_holes(MOST_RUNS);
    }

    /// Notes that the consumer is told of one of a slot's versions, and may drop another for it. That one is
    /// news again if a later schedule admits it.
    pub(crate) fn note_version_given(&mut self, given: Refused, slot: u64) {
        self.clear_refused(given, slot);
        let other = if matches!(given, Refused::Late) { Refused::Range } else { Refused::Late };
        self.note_refused(other, slot);
    }

    /// Another log may have a slot's versions in another order, so there any of them may be the refused one.
    pub(super) fn forget_order_of_versions(&mut self) {
        let [ranges, lates, _] = &mut *self.refused;
        *ranges = ranges.union(lates);
        ranges.fill_narrowest_holes(MOST_RUNS);
        lates.clone_from(ranges);
    }

    pub(crate) fn was_refused(&self, what: Refused, slot: u64) -> bool {
        self.refused[what as usize].contains(slot)
    }

    /// The lowest refused slot that has ended, and is none of these.
    pub(crate) fn next_refused(&self, passed: &SlotSet) -> Option<u64> {
        let first_of = |slots: &SlotSet| {
            let left = slots.within(0..u64::MAX).flat_map(|run| passed.holes(run));
            left.flat_map(|run| self.ancestry.ended().within(run)).next().map(|run| run.start)
        };
        self.refused.iter().filter_map(first_of).min()
    }

    /// Forgets a refusal, and with it the slots right below that never had an event.
    pub(crate) fn clear_refused(&mut self, what: Refused, slot: u64) {
        let first = self.ancestry.ended().last_below(slot).map_or(0, |below| below + 1);
        let slots = &mut self.refused[what as usize];
        slots.remove_slots(first..=slot);
        slots.fill_narrowest_holes(MOST_RUNS);
    }

    /// Whether the consumer waits for this slot's block, and may have been refused it by a log that it has left.
    pub(crate) fn awaits_elsewhere(&self, slot: u64) -> bool {
        self.blockless.has_left_a_log && self.blockless.slots.contains(&slot)
    }

    /// Whether the consumer wants to hear of a block of a refused slot, and if so whether it may have had it.
    pub(crate) fn wants_refused_block(&self, slot: u64) -> Option<bool> {
        let is_awaited = self.blockless.slots.contains(&slot);
        (self.is_closed(slot) && self.wants_block(slot).is_some()).then_some(!is_awaited)
    }

    /// The same for a block by another key than the slot's last, which is news even after a `block`.
    /// So is one that replaces a `torn` one. If the leader signed that, any block that a fill has given is as good.
    pub(crate) fn wants_another_block(&self, slot: u64, torn: Option<TornSigner>) -> Option<bool> {
        let is_owed = slot >= self.from_slot && !self.blockless.before_start.contains(&slot);
        // A fill does not report every block that it gives, and would take this `late` for that block's.
        let may_be_filled = self.unfilled_from.is_none_or(|first| slot < first)
            && match torn {
                // The tear may be why the slot was refused.
                Some(signer) => signer == TornSigner::Stranger,
                None => !self.was_refused(Refused::Range, slot),
            };
        is_owed.then(|| may_be_filled || !self.blockless.slots.contains(&slot))
    }

    /// Whether the cursor knows that the consumer has a proof of this kind.
    pub(crate) fn has_proof(&self, slot: u64, kind: u8) -> bool {
        let kinds = self.conflicts.get(&slot).copied().unwrap_or_default();
        (kinds.from_this_log | kinds.from_earlier_logs) & super::bit_of(kind) != 0
    }
}
