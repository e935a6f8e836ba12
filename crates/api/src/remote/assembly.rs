//! Cuts a follower's ranges into whole batches, of one version of each slot.
//!
//! Any number of slots may stop amid a batch, and some go on much later. So when memory is short, the slots that
//! have waited longest let go of their bytes. Those are read from the log if their batch ever ends.

use std::collections::{BTreeMap, BTreeSet};

use keelway_fragment::running_root::is_past_break;
use keelway_proto::{FollowKind, LARGEST_MESSAGE_BYTES, Range};
use keelway_stream::archive::Archive;

/// Leaves room for the slot and the length. A longer message would end every stock client's stream.
pub(super) const LARGEST_BATCH_BYTES: usize = LARGEST_MESSAGE_BYTES - 16;
/// For the batches of all slots that have begun and not ended.
pub(super) const MOST_BEGUN_BYTES: usize = 2 * LARGEST_MESSAGE_BYTES;

#[derive(Default)]
pub(super) struct Assembly {
    begun: BTreeMap<u64, Begun>,
    /// The slots that give no more. A client could not tell a second version from the first.
    ended: BTreeSet<u64>,
    /// The slots that have begun without an Alpenglow header, under Solana's rules.
    towers: BTreeSet<u64>,
    ranges_taken: u64,
}

/// A slot's bytes since its last batch's end.
#[derive(Default)]
struct Begun {
    /// All that has come, whether it is held or not.
    whole: Part,
    /// The first part, if that is not held.
    let_go: Option<Part>,
    held: Vec<u8>,
    /// The number of its last range, among those of all slots.
    fed_by: u64,
}

/// Some bytes of consecutive ranges of a slot.
#[derive(Clone, Default)]
pub(super) struct Part {
    pub slot: u64,
    /// The data indices of those ranges.
    pub indices: std::ops::Range<u32>,
    /// The root of the last of them.
    pub last_root: [u8; 32],
    pub bytes: usize,
    /// How many of those ranges' bytes follow it.
    pub bytes_after: usize,
}

impl Part {
    /// `None` if the log has lost any of it. It waits for the disk.
    pub fn read(&self, archive: &Archive) -> Option<Vec<u8>> {
        archive.refresh().ok()?;
        // Last first, and the part may begin and end amid a set.
        let mut sets = archive.chain(self.slot, self.last_root, self.indices.len() as u32).ok()?;
        let (mut whole, mut unread) = (vec![0; self.bytes], self.bytes + self.bytes_after);
        while unread > 0 {
            let payload = sets.next()?.ok()?.payload();
            let tail = &payload[payload.len().saturating_sub(unread)..];
            let own = (unread - tail.len()).min(self.bytes)..unread.min(self.bytes);
            whole[own.clone()].copy_from_slice(&tail[..own.len()]);
            unread -= tail.len();
        }
        Some(whole)
    }
}

impl Assembly {
    /// What must be read from the log before this event can be taken.
    pub fn lacks(&self, event: &FollowKind) -> Option<Part> {
        let FollowKind::Range(range) = event else { return None };
        self.begun.get(&range.slot)?.let_go.clone().filter(|_| !range.batch_ends.is_empty())
    }

    /// Takes a follower's next event, and calls `give` for each batch that this completes.
    /// A batch that is left out is given as an empty one.
    /// `lacked` is what [`Self::lacks`] has asked for, if the log still has it.
    pub fn take(
        &mut self,
        event: &FollowKind,
        lacked: Option<Vec<u8>>,
        give: impl FnMut(Part, &[u8]),
    ) {
        match event {
            // From a break in the chain on, the sets may be another version's.
            FollowKind::Range(range) if is_past_break(&range.root) => self.end(range.slot),
            FollowKind::Range(range) if !self.ended.contains(&range.slot) => {
                self.cut(range, lacked.unwrap_or_default(), give);
                self.make_room();
            }
            FollowKind::Block(block) => self.end(block.slot),
            FollowKind::Abandoned(abandoned) => self.end(abandoned.slot),
            _ => {}
        }
    }

    /// Call it before a first range is taken under Solana's rules. The switch to Alpenglow discards a slot's Tower
    /// version and makes it again, which a client can tell by the header.
    pub fn note_start(&mut self, slot: u64, has_header: bool) {
        if has_header && self.towers.remove(&slot) {
            self.begun.remove(&slot);
            self.ended.remove(&slot);
        } else if !has_header && !self.ended.contains(&slot) {
            self.towers.insert(slot);
        }
    }

    pub fn has_ended(&self, slot: u64) -> bool {
        self.ended.contains(&slot)
    }

    pub fn forget_below(&mut self, slot: u64) {
        (self.begun, self.ended) = (self.begun.split_off(&slot), self.ended.split_off(&slot));
        self.towers = self.towers.split_off(&slot);
    }

    fn cut(&mut self, range: &Range, lacked: Vec<u8>, mut give: impl FnMut(Part, &[u8])) {
        let (slot, mut start) = (range.slot, 0);
        let last_root = range.root[..].try_into().unwrap_or_default();
        for end in range.batch_ends.iter().map(|&end| end as usize) {
            let last_part = range.data.slice(std::mem::replace(&mut start, end)..end);
            let begun = self.begun.remove(&slot);
            let indices =
                begun.as_ref().map_or(range.start, |it| it.whole.indices.start)..range.end;
            let whole_bytes = begun.as_ref().map_or(0, |it| it.whole.bytes) + last_part.len();
            let entries = match begun {
                Some(begun) => [&lacked[..], &begun.held, &last_part].concat().into(),
                None => last_part,
            };
            let (bytes, bytes_after) = (entries.len(), range.data.len() - end);
            match whole_bytes {
                0 => {}
                1..=LARGEST_BATCH_BYTES if bytes == whole_bytes => {
                    give(Part { slot, indices, last_root, bytes, bytes_after }, &entries)
                }
                _ => {
                    let why = match whole_bytes > LARGEST_BATCH_BYTES {
                        true => "it is too large",
                        false => "the log no longer has its start",
                    };
                    tracing::warn!(slot, "the feed of entries leaves out a batch, since {why}");
                    give(Part { slot, ..Part::default() }, &[])
                }
            }
        }
        let rest = &range.data[start..];
        if rest.is_empty() {
            return;
        }
        let Begun { whole, let_go, held, fed_by } = self.begun.entry(slot).or_default();
        let first_index = if whole.bytes == 0 { range.start } else { whole.indices.start };
        let (indices, bytes) = (first_index..range.end, whole.bytes + rest.len());
        self.ranges_taken += 1;
        (*whole, *fed_by) =
            (Part { slot, indices, last_root, bytes, bytes_after: 0 }, self.ranges_taken);
        match bytes > LARGEST_BATCH_BYTES {
            true => (*let_go, *held) = (None, Vec::new()),
            false => held.extend_from_slice(rest),
        }
    }

    fn held_bytes(&self) -> usize {
        self.begun.values().map(|it| it.held.capacity()).sum()
    }

    fn make_room(&mut self) {
        while self.held_bytes() > MOST_BEGUN_BYTES {
            let holding = self.begun.values_mut().filter(|it| !it.held.is_empty());
            let Some(stalest) = holding.min_by_key(|it| it.fed_by) else { break };
            (stalest.let_go, stalest.held) = (Some(stalest.whole.clone()), Vec::new());
        }
    }

    pub fn end(&mut self, slot: u64) {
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
            // Only the first range of slot 1 is ever read again.
            let lacked = assembly.lacks(&event).map(|part| {
                assert_eq!((part.slot, part.bytes), (1, 3));
                b"hon".to_vec()
            });
            assembly.take(&event, lacked, |it, batch| {
                all.push(format!("{} {:.9}", it.slot, batch.escape_ascii().to_string()))
            });
            assert!(assembly.held_bytes() <= MOST_BEGUN_BYTES);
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
    fn leaders_whose_batches_are_too_large_or_never_end_lose_only_those() {
        let large = vec![b'!'; 1 << 20];
        let mut events = vec![range(1, b"hon", &[])];
        events.extend([&[][..], &[], &[], &[1 << 20], &[1]].map(|ends| range(2, &large, ends)));
        events.extend((3..30).map(|slot| range(slot, &large, &[])));
        events.push(range(1, b"est", &[3]));
        assert_eq!(given(events), ["2 ", "2 !", "1 honest"]);
    }
}
