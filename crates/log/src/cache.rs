//! What readers keep in memory. Each cache is bounded, and none is locked during I/O.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::Position;

/// A quiet log gives its memory back, so that thousands fit on one machine.
pub const KEEP_FOR: Duration = Duration::from_secs(1);

/// A set's buffer is a whole number of these, however short its blob is.
pub const BLOB_CELL_BYTES: usize = 1536;

/// A blob's entry in the cache, and the handle that shares its buffer.
const BLOB_ENTRY_BYTES: usize = 128;

/// The memory that the cache holds for a blob of this length.
pub fn blob_memory_bytes(len: usize) -> usize {
    len.next_multiple_of(BLOB_CELL_BYTES) + BLOB_ENTRY_BYTES
}

/// The blobs that readers get without the disk.
///
/// Most are read as soon as they are logged, so the newest are kept. But a set that waits for an earlier one is
/// read only once that has come, which can be a whole block later. Such blobs go on to a second part, of borrowed memory.
#[derive(Default)]
pub struct BlobCache {
    newest: Blobs,
    awaited: Blobs,
    /// The size of `awaited`.
    pub lent_bytes: usize,
}

/// In the log's order. The oldest go first.
#[derive(Default)]
struct Blobs {
    items: VecDeque<Item>,
    bytes: usize,
}

struct Item {
    position: Position,
    blob: Bytes,
    added: Duration,
    /// Until then, readers may have yet to come to it.
    wanted_until: Duration,
}

impl BlobCache {
    pub fn push(&mut self, position: Position, blob: Bytes, now: Duration) {
        self.newest.push(Item { position, blob, added: now, wanted_until: Duration::ZERO });
    }

    /// Leaves the newest blobs so much, and the awaited ones what has been lent.
    pub fn shrink(&mut self, most_bytes: usize, most_items: usize, now: Duration) {
        while let Some(item) = self.newest.pop_excess(most_bytes, most_items, now) {
            if now < item.wanted_until {
                self.awaited.push(Item { added: now, ..item });
            }
        }
        while self.awaited.pop_excess(self.lent_bytes, usize::MAX, now).is_some() {}
    }

    /// The part of the loan that the awaited blobs leave.
    pub fn unused_loan_bytes(&self) -> usize {
        self.lent_bytes.saturating_sub(self.awaited.bytes)
    }

    /// Says until when readers may have yet to come to a blob.
    pub fn want_until(&mut self, position: Position, until: Duration) {
        if let Some(at) = self.newest.index_of(position) {
            self.newest.items[at].wanted_until = until;
        }
    }

    /// It has every blob from here on.
    pub fn whole_from(&self) -> Option<Position> {
        self.newest.items.front().map(|item| item.position)
    }

    /// Whether the blob is among those that go next: the oldest quarter of the newest.
    pub fn is_leaving(&self, position: Position) -> bool {
        self.newest.index_of(position).is_some_and(|at| at < self.newest.items.len() / 4)
    }

    pub fn get(&self, position: Position) -> Option<&Bytes> {
        let mut parts = [&self.newest, &self.awaited].into_iter();
        parts.find_map(|part| Some(&part.items[part.index_of(position)?].blob))
    }
}

impl Blobs {
    fn push(&mut self, item: Item) {
        self.bytes += blob_memory_bytes(item.blob.len());
        self.items.push_back(item);
    }

    fn pop_excess(&mut self, most_bytes: usize, most_items: usize, now: Duration) -> Option<Item> {
        let is_full = self.bytes > most_bytes || self.items.len() > most_items;
        let oldest = self.items.pop_front_if(|oldest| is_full || now > oldest.added + KEEP_FOR)?;
        self.bytes -= blob_memory_bytes(oldest.blob.len());
        Some(oldest)
    }

    fn index_of(&self, position: Position) -> Option<usize> {
        self.items.binary_search_by_key(&position, |item| item.position).ok()
    }
}

/// A value for each of the `N` segments that were used last.
pub struct BySegment<T, const N: usize>(VecDeque<(u64, T)>);

impl<T, const N: usize> Default for BySegment<T, N> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T: Clone, const N: usize> BySegment<T, N> {
    pub fn get(&mut self, segment: u64) -> Option<T> {
        let (_, value) = self.0.remove(self.0.iter().position(|(held, _)| *held == segment)?)?;
        self.0.push_front((segment, value.clone()));
        Some(value)
    }

    pub fn insert(&mut self, segment: u64, value: T) {
        self.0.truncate(N - 1);
        self.0.push_front((segment, value));
    }

    pub fn forget_before(&mut self, oldest: u64) {
        self.0.retain(|(segment, _)| *segment >= oldest);
    }
}
