//! The turns that slots take at having their sets recovered.

use std::time::Duration;

use keelway_fragment::{SetKey, Workspace};
use keelway_types::Pace;

use super::Owner;
use crate::Origin;
use crate::shard::{Rebuilt, Recoverable, shard_of};

/// What one step recovers, during which its worker reads no packet: about 0.15 ms, and what the
/// step's own fragments need in 32:32 sets.
const LEAVES_PER_STEP: usize = 256;
/// A slot's turn goes on until it has had this much, so a turn of tiny sets is no longer than one 32:32 set.
/// Choosing a slot costs as much as recovering a tiny set.
const LEAVES_PER_TURN: usize = 32;
pub(super) const LEAVES_PER_FRAGMENT: usize = 2;
/// The leaves that a packet pays for. Others are recovered at a pace of about half a core.
pub(super) const PRICE: usize = 8;
const LEAF_BYTES: usize = 1200;

impl Owner {
    /// Half of an honest slot's packets come after their sets are recovered. If only the others paid
    /// for relaying, room and turns, a liar who sends just k of each set would be cheaper.
    pub(crate) fn note_duplicates(&self, slot: u64, count: usize) {
        self.reports.queue.note_duplicates(slot, count);
        self.recoverable.note_duplicates(slot, count);
        if let Some(slot) = self.relay_filter.as_ref().and_then(|_| self.sets.slots.get(&slot)) {
            slot.packets_since_relay.add(count, self.sets.halvings);
        }
    }

    /// Notes positions that a slot's sets did not need, and that may come as duplicates.
    pub(super) fn note_spare(&mut self, slot: u64, positions: usize) {
        if positions > 0 {
            self.reports.queue.note_spare(slot, positions);
            self.recoverable.note_spare(slot, positions);
        }
    }

    pub(super) fn queue_recovery(
        &mut self,
        Recoverable { key, shape, bytes, origin }: Recoverable,
    ) {
        let leaves = shape.total();
        self.recoverable.push(key.slot, leaves, (key.index, bytes as u32));
        self.note_spare(key.slot, shape.m.into());
        // Charge for a set that has to wait. Otherwise its slot would look cheap, and get more room, just
        // because its sets are not being logged.
        if !self.reports.has_room(key.slot, self.coming_bytes) {
            self.reports.charge_for_waiting(key.slot, shape.capacity(false));
        }
        // The host and repair bring no more than the workers take, so they need no pace.
        if origin.is_some_and(|it| !it.is_network()) {
            self.recoverable.credit(key.slot, leaves / PRICE);
        }
        // The host may stop the node as soon as it has its answer.
        self.leaves_earned += leaves * usize::from(origin.is_none_or(|it| it == Origin::Host));
    }

    pub(super) fn is_paced(&self, slot: u64) -> bool {
        self.recoverable.cost_per_packet(slot) > PRICE as f32 && !self.sets.is_replay
    }

    /// When the next recovery is due, and its slot.
    pub(super) fn next_recovery(
        &self,
        coming_bytes: usize,
        now: Duration,
    ) -> Option<(Duration, u64)> {
        let paced = self.recovery_pace.due(Pace::SPARE_BURST);
        self.recoverable.next_due(now, |slot| {
            let due = if self.is_paced(slot) { paced } else { Duration::ZERO };
            self.reports.has_room(slot, coming_bytes).then_some(due)
        })
    }

    /// Recovers every set that waits for its turn, room or not. Each gives back the memory that its report takes.
    pub(super) fn recover_waiting(&mut self) {
        let mut workspace = Workspace::default();
        while let Some((_, slot)) =
            self.recoverable.next_due(Duration::ZERO, |_| Some(Duration::ZERO))
            && let Some((_, (index, _))) = self.recoverable.pop_of(slot)
        {
            let key = SetKey { slot, index };
            self.sets.count_with_workers(slot, 1);
            self.change_shard(shard_of(key), |shard| {
                let Some(set) = shard.take_to_recover(key) else { return };
                let verdict = set.partial.recover(&mut workspace);
                shard.finish_recovery(
                    &set,
                    verdict.map(|it| Rebuilt::new(it, None, &mut workspace)),
                );
            });
            self.queue_reports();
        }
    }

    /// Names the sets whose turn it is. The worker must take each from its shard.
    pub(crate) fn take_recoverable(&mut self, now: Duration) -> Vec<SetKey> {
        let mut leaves_left = LEAVES_PER_STEP + std::mem::take(&mut self.leaves_earned);
        let mut keys = Vec::new();
        while leaves_left > 0
            && let Some((_, slot)) =
                self.next_recovery(self.coming_bytes, now).filter(|it| it.0 <= now)
        {
            let (mut leaves, before) = (0, keys.len());
            while leaves < LEAVES_PER_TURN.min(leaves_left)
                && let Some((more, (index, bytes))) = self.recoverable.pop_of(slot)
            {
                (leaves, self.coming_bytes) = (leaves + more, self.coming_bytes + bytes as usize);
                keys.push(SetKey { slot, index });
            }
            self.recoverable.note_turn(slot, leaves);
            self.recovery_pace.charge(usize::from(self.is_paced(slot)) * leaves * LEAF_BYTES, now);
            self.sets.count_with_workers(slot, (keys.len() - before).cast_signed());
            leaves_left = leaves_left.saturating_sub(leaves);
        }
        keys
    }
}
