//! Which leaders the consumer's slots ended under. A node with a wrong schedule gives a stranger's block,
//! and a node that never had that block can't tell from its own log that the consumer lacks the true one.
//!
//! The cursor keeps a digest of the schedule for a few spans of slots. If a node's schedule gives another,
//! the cursor forgets how those slots ended, so another log's blocks of them come as `late` with `maybe_had`.

use keelway_fragment::Schedule;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::Cursor;

const MOST_SPANS: usize = 4;
/// The newest spans are short, so that a node which lacks an old epoch can still check them.
const NEW_SPAN_SLOTS: u64 = 256;
/// Seven hours. Each subscription hashes its cursor's spans once.
const LONGEST_SPAN_SLOTS: u64 = 1 << 16;

/// In order, and disjoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Leaders(Vec<Span>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Span {
    first: u64,
    slots: u32,
    digest: u32,
}

impl Span {
    fn end(&self) -> u64 {
        self.first.saturating_add(self.slots.into())
    }
}

/// It is a sum, so that spans can join. `None` if a slot has no known leader.
fn digest_of(mut slots: std::ops::Range<u64>, schedule: &Schedule) -> Option<u32> {
    slots.try_fold(0_u32, |sum, slot| {
        let hash = XxHash3_64::oneshot_with_seed(slot, &schedule.leader(slot)?.0);
        Some(sum.wrapping_add(hash as u32))
    })
}

impl Leaders {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a node may have written it.
    pub fn is_valid(&self) -> bool {
        self.0.len() <= MOST_SPANS
            && self.0.iter().all(|span| u64::from(span.slots) <= LONGEST_SPAN_SLOTS)
            && self.0.is_sorted_by(|lower, upper| lower.end() <= upper.first)
    }

    /// Joins span `at` with the next, unless that takes over `most` slots or an unscheduled one.
    fn join(&mut self, at: usize, most: u64, schedule: &Schedule) -> Option<()> {
        let (lower, upper) = (*self.0.get(at)?, *self.0.get(at + 1)?);
        let slots = Some(upper.end() - lower.first).filter(|&slots| slots <= most)? as u32;
        let between = digest_of(lower.end()..upper.first, schedule)?;
        let digest = lower.digest.wrapping_add(between).wrapping_add(upper.digest);
        self.0.splice(at..=at + 1, [Span { first: lower.first, slots, digest }]);
        Some(())
    }
}

impl Cursor {
    /// Notes that the consumer was given a block or a verdict of `slot` under this schedule.
    pub(crate) fn note_leader(&mut self, slot: u64, schedule: &Schedule) {
        let at = self.leaders.0.partition_point(|span| span.end() <= slot);
        if self.leaders.0.get(at).is_some_and(|span| span.first <= slot) {
            return;
        }
        let Some(digest) = digest_of(slot..slot.saturating_add(1), schedule) else { return };
        let leaders = &mut *self.leaders;
        leaders.0.insert(at, Span { first: slot, slots: 1, digest });
        leaders.join(at, NEW_SPAN_SLOTS, schedule);
        at.checked_sub(1).and_then(|below| leaders.join(below, NEW_SPAN_SLOTS, schedule));
        if leaders.0.len() > MOST_SPANS
            && (0..2).find_map(|at| leaders.join(at, LONGEST_SPAN_SLOTS, schedule)).is_none()
        {
            leaders.0.remove(0);
        }
    }

    /// Forgets how the slots ended that had other leaders than this schedule gives them.
    pub(crate) fn compare_leaders(&mut self, schedule: &Schedule) {
        for at in 0..self.leaders.0.len() {
            let span = self.leaders.0[at];
            let digest = digest_of(span.first..span.end(), schedule).unwrap_or(span.digest);
            if digest != span.digest {
                self.leaders.0[at].digest = digest;
                self.ancestry.distrust_below(span.end());
                self.chains.clear();
                self.forget_logs_left();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use keelway_fragment::PublicKey;

    use super::*;

    /// From slot `first` on, with a stranger in one slot.
    fn schedule(first: u64, of_stranger: u64) -> Schedule {
        let leader = |slot| if slot == of_stranger { 9 } else { (slot / 4 % 7) as u8 };
        Schedule::from_leaders((first..200_000).map(|slot| (slot, PublicKey([leader(slot); 32]))))
    }

    #[test]
    fn only_another_leader_casts_doubt_and_only_up_to_its_span() {
        let (mut cursor, usual) = (Cursor::new(7), schedule(0, u64::MAX));
        // Every third slot is skipped, and each pair of blocks comes in the wrong order.
        for slot in (0..180_000).step_by(3).flat_map(|slot| [slot + 1, slot]) {
            cursor.note_leader(slot, &usual);
            assert!(cursor.leaders.is_valid());
        }
        let doubted_below = |schedule: Schedule| {
            let mut cursor: Cursor = cursor.to_string().parse().unwrap();
            cursor.compare_leaders(&schedule);
            cursor.ancestry.forgotten_below()
        };
        assert_eq!([usual, schedule(179_000, 0), Schedule::default()].map(doubted_below), [0; 3]);
        assert!((115_001..179_900).contains(&doubted_below(schedule(0, 115_000))));
        assert_eq!(doubted_below(schedule(179_000, 179_998)), 179_999);
        assert!(cursor.to_string().len() < Cursor::new(7).to_string().len() + 70);
    }
}
