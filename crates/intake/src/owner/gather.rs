//! Moving what the shards have done into the accounts and the queues.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelway_fragment::{PublicKey, SetKey};
use keelway_types::MAX_SETS_PER_SLOT;

use super::Owner;
use super::recovery::LEAVES_PER_FRAGMENT;
use crate::Outcome;
use crate::shard::{Changes, Filing, Opening, SHARDS, Shard, ShardSet, shard_of};

impl Owner {
    /// A worker calls it with the shards that it has changed, at the latest when its batch ends.
    pub(crate) fn gather(&mut self, shards: ShardSet) {
        shards.iter().for_each(|number| self.change_shard(number, |_| {}));
    }

    /// The owner's one way to change a shard. It gathers it afterwards.
    pub(super) fn change_shard<R>(
        &mut self,
        number: usize,
        change: impl FnOnce(&mut Shard) -> R,
    ) -> R {
        let mut shard = self.shards.lock(number);
        let result = change(&mut shard);
        self.sets.summaries[number] = shard.summarize();
        if !shard.changes.is_empty() {
            let mut changes = std::mem::take(&mut self.no_changes);
            std::mem::swap(&mut changes, &mut shard.changes);
            drop(shard);
            self.apply(&mut changes);
            self.no_changes = changes;
        }
        result
    }

    /// The same for a change that may add the set's row. Its slot must not be closed, and must [take](Self::takes_signer) the `signer`.
    pub(super) fn add_to_shard<R>(
        &mut self,
        key: SetKey,
        signer: &PublicKey,
        change: impl FnOnce(&mut Shard) -> R,
    ) -> R {
        let begin = || {
            let mut slot = super::sets::Slot::default();
            slot.marks = self.former_marks.take(key.slot, signer).unwrap_or_default();
            slot
        };
        let slot = self.sets.slots.entry(key.slot).or_insert_with(begin);
        slot.signer = Some(*signer);
        let counts = slot.counts.clone();
        self.change_shard(shard_of(key), |shard| {
            shard.add_slot(key.slot, &counts);
            change(shard)
        })
    }

    /// Leaves the changes empty.
    fn apply(&mut self, changes: &mut Changes) {
        for change in changes.slots.drain(..) {
            self.sets.apply(&change);
            self.note_accepted(change.slot, change.accepted);
            self.note_spare(change.slot, change.spare);
            self.leaves_earned += change.accepted * LEAVES_PER_FRAGMENT;
            self.coming_bytes += change.coming_bytes;
            self.counters.recoveries += change.recoveries;
        }
        self.claims.append(&mut changes.claims);
        self.verdicts.append(&mut changes.verdicts);
        self.has_urgent_report |= std::mem::take(&mut changes.has_urgent_claim);
        changes.recoverable.drain(..).for_each(|set| self.queue_recovery(set));
        changes.searches.drain(..).for_each(|key| self.searches.begin(key));
        self.searches.codings.extend(changes.codings.drain(..));
        changes.offered.drain(..).for_each(|offered| self.relay(offered));
        changes.ended_submissions.drain(..).for_each(|key| self.sets.submitted.note(key, false));
    }

    /// They pay for their slot's costs from the next [`Owner::advance`] on.
    pub(super) fn note_accepted(&mut self, slot: u64, packets: usize) {
        match self.accepted.last_mut() {
            Some((last, sum)) if *last == slot => *sum += packets,
            _ => self.accepted.extend((packets > 0).then_some((slot, packets))),
        }
    }

    /// Opens a set that no shard may open by itself: its first of a slot, or one for the host or for repair.
    pub(crate) fn open(&mut self, opening: Opening<'_>, filing: Filing<'_>) -> Outcome {
        let (key, signer) = (opening.authentic.fragment().key(), *opening.authentic.signer());
        if !self.takes_signer(key.slot, &signer) {
            Outcome::BadSignature
        } else if self.is_closed(key.slot) && self.shards.of(key).row(key).is_none() {
            Outcome::SlotClosed
        } else if self.turns_away(key, opening.receipt.origin) && !self.is_unloaded(key.slot) {
            Outcome::TurnedAway
        } else {
            self.add_to_shard(key, &signer, |shard| {
                let outcome = shard.take_authentic(opening.authentic, opening.receipt, filing);
                outcome.unwrap_or_else(|| shard.open(opening, filing))
            })
        }
    }

    /// Whether a slot takes no new set. The sequencer closes it at the first one past the limit.
    pub(super) fn is_closed(&self, slot: u64) -> bool {
        match self.sets.slots.get(&slot) {
            Some(slot) => slot.counts.rows.load(Relaxed) > MAX_SETS_PER_SLOT,
            None => self.closed.contains(slot),
        }
    }

    pub(super) fn is_unloaded(&self, slot: u64) -> bool {
        self.sets.slots.get(&slot).is_some_and(|slot| slot.counts.is_unloaded.load(Relaxed))
    }

    /// The shards whose timers a worker must run, if its batch has changed those.
    pub(crate) fn timers_due(&self, changed: ShardSet, now: Duration) -> ShardSet {
        let is_due = |&number: &usize| {
            let summary = &self.sets.summaries[number];
            summary.next_timer.is_some_and(|due| due <= now)
                || (summary.has_touched && changed.contains(number))
        };
        (0..SHARDS).filter(is_due).collect()
    }
}
