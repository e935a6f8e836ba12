//! What readers keep in memory. Each cache is bounded, and none is locked during I/O.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::Position;

/// A quiet log gives its memory back, so that thousands fit on one machine.
const KEEP_FOR: Duration = Duration::from_secs(1);

/// Stretches of bytes, of which the oldest go first.
#[derive(Default)]
pub struct Recent {
    pub items: VecDeque<Stretch>,
    bytes: usize,
}

pub struct Stretch {
    pub position: Position,
    pub bytes: Bytes,
    added: Duration,
}

impl Recent {
    pub fn push(&mut self, position: Position, bytes: Bytes, now: Duration) {
        self.bytes += bytes.len();
        self.items.push_back(Stretch { position, bytes, added: now });
    }

    pub fn shrink(&mut self, most_bytes: usize, most_items: usize, now: Duration) {
        while let Some(oldest) = self.items.front()
            && (self.bytes > most_bytes
                || self.items.len() > most_items
                || now > oldest.added + KEEP_FOR)
        {
            self.bytes -= oldest.bytes.len();
            self.items.pop_front();
        }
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
