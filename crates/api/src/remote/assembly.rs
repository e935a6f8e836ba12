//! Cuts a follower's ranges into whole batches, of one version of each slot.

use std::collections::{BTreeMap, BTreeSet};

use keelway_proto::shredstream::Entry;
use keelway_proto::{FollowKind, LARGEST_MESSAGE_BYTES, Range};

/// Leaves room for the slot and the length. A longer message would end every stock client's stream.
const LARGEST_BATCH_BYTES: usize = LARGEST_MESSAGE_BYTES - 16;
/// For the batches of all slots that have begun and not ended.
pub(super) const MOST_BEGUN_BYTES: usize = 2 * LARGEST_MESSAGE_BYTES;

#[derive(Default)]
pub(super) struct Assembly {
    /// By slot, the bytes since its last batch's end.
    begun: BTreeMap<u64, Vec<u8>>,
    /// The slots that give no more. A client could not tell a second version from the first.
    ended: BTreeSet<u64>,
}

impl Assembly {
    /// Takes a follower's next event, and calls `give` for each batch that this completes.
    pub fn take(&mut self, event: &FollowKind, give: impl FnMut(Entry)) {
        match event {
            FollowKind::Range(range) if !self.ended.contains(&range.slot) => self.cut(range, give),
            FollowKind::Block(block) => self.end(block.slot),
            FollowKind::Abandoned(abandoned) => self.end(abandoned.slot),
            _ => {}
        }
    }

    pub fn forget_below(&mut self, slot: u64) {
        (self.begun, self.ended) = (self.begun.split_off(&slot), self.ended.split_off(&slot));
    }

    fn cut(&mut self, range: &Range, mut give: impl FnMut(Entry)) {
        let (slot, mut start) = (range.slot, 0);
        for end in range.batch_ends.iter().map(|&end| end as usize) {
            let last_part = range.data.slice(std::mem::replace(&mut start, end)..end);
            let entries = match self.begun.remove(&slot) {
                Some(begun) => [&begun[..], &last_part].concat().into(),
                None => last_part,
            };
            match entries.len() {
                0 => {}
                1..=LARGEST_BATCH_BYTES => give(Entry { slot, entries }),
                _ => return self.give_up(slot),
            }
        }
        if start < range.data.len() {
            self.begun.entry(slot).or_default().extend_from_slice(&range.data[start..]);
        }
        if self.begun.values().map(Vec::capacity).sum::<usize>() > MOST_BEGUN_BYTES
            && let Some((&largest, _)) = self.begun.iter().max_by_key(|(_, it)| it.capacity())
        {
            self.give_up(largest);
        }
    }

    fn give_up(&mut self, slot: u64) {
        tracing::warn!(slot, "a batch is too large for the feed of entries; its slot stops there");
        self.end(slot);
    }

    fn end(&mut self, slot: u64) {
        self.begun.remove(&slot);
        self.ended.insert(slot);
    }
}

#[cfg(test)]
mod tests {
    use keelway_proto::{Abandoned, Block};

    use super::*;

    fn range(slot: u64, data: &[u8], batch_ends: &[u32]) -> FollowKind {
        let (data, batch_ends) = (data.to_vec().into(), batch_ends.into());
        FollowKind::Range(Range { slot, data, batch_ends, ..Range::default() })
    }

    fn given(events: impl IntoIterator<Item = FollowKind>) -> Vec<String> {
        let (mut assembly, mut all) = (Assembly::default(), Vec::new());
        for event in events {
            assembly.take(&event, |it| {
                all.push(format!("{} {:.9}", it.slot, it.entries.escape_ascii().to_string()))
            });
            assert!(assembly.begun.values().map(Vec::capacity).sum::<usize>() <= MOST_BEGUN_BYTES);
        }
        all
    }

    #[test]
    fn batches_come_whole_across_ranges_and_only_of_each_slots_first_version() {
        let events = [
            range(1, b"abc", &[1, 1, 2]),
            range(2, b"xy", &[1]),
            range(1, b"d", &[]),
            range(1, b"ef", &[2]),
            FollowKind::Block(Block { slot: 1, ..Block::default() }),
            FollowKind::Abandoned(Abandoned { slot: 2, ..Abandoned::default() }),
            range(1, b"other", &[5]),
            range(2, b"other", &[5]),
        ];
        assert_eq!(given(events), ["1 a", "1 b", "2 x", "1 cdef"]);
    }

    #[test]
    fn leaders_whose_batches_are_too_large_or_never_end_stop_only_their_own_slots() {
        let large = vec![b'!'; 1 << 20];
        let mut events = vec![range(1, b"hon", &[])];
        events.extend([&[][..], &[], &[], &[1 << 20], &[1]].map(|ends| range(2, &large, ends)));
        events.extend((3..30).map(|slot| range(slot, &large, &[])));
        events.push(range(1, b"est", &[3]));
        assert_eq!(given(events), ["1 honest"]);
    }
}
