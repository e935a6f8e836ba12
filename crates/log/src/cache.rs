//! What readers keep in memory. Each cache is bounded, and none is locked during I/O.

use std::collections::VecDeque;
use std::time::Duration;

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

/// Values that take memory, of which the oldest go first.
pub struct Recent<T> {
    items: VecDeque<Item<T>>,
    bytes: usize,
}

struct Item<T> {
    value: T,
    bytes: usize,
    added: Duration,
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), bytes: 0 }
    }
}

impl<T> Recent<T> {
    pub fn push(&mut self, value: T, bytes: usize, now: Duration) {
        self.bytes += bytes;
        self.items.push_back(Item { value, bytes, added: now });
    }

    pub fn shrink(&mut self, most_bytes: usize, most_items: usize, now: Duration) {
        while let Some(oldest) = self.items.front()
            && (self.bytes > most_bytes
                || self.items.len() > most_items
                || now > oldest.added + KEEP_FOR)
        {
            self.bytes -= oldest.bytes;
            self.items.pop_front();
        }
    }

    pub fn oldest(&self) -> Option<&T> {
        self.items.front().map(|item| &item.value)
    }

    /// Finds a value among ones that were pushed in the order of their keys.
    pub fn find<K: Ord>(&self, key: K, key_of: impl Fn(&T) -> K) -> Option<&T> {
        let found = self.items.binary_search_by_key(&key, |item| key_of(&item.value)).ok()?;
        Some(&self.items[found].value)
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
