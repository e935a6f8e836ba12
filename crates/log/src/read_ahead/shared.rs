//! Lets readers that are behind use each other's reads.
//!
//! Consumers fall behind together, as after a pause of their node. If each then read and checked the same
//! bytes, being behind would cost more than keeping up, and a crowd that once fell behind would stay there.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use super::Span;
use crate::Position;
use crate::cache::KEEP_FOR;

/// The latest reads. Their bytes are kept only while reads are being repeated, and only in lent memory.
#[derive(Default)]
pub(super) struct SharedReads {
    by_position: BTreeMap<Position, Weak<Span>>,
    /// The keys of `by_position`, oldest first.
    positions: VecDeque<Position>,
    most_positions: usize,
    /// Oldest first, each with when it was started.
    kept: VecDeque<(Arc<Span>, Duration)>,
    pub kept_bytes: usize,
    lent_bytes: usize,
    repeated_at: Option<Duration>,
}

impl SharedReads {
    pub fn remembering(most_positions: usize) -> Self {
        Self { most_positions, ..Self::default() }
    }

    /// Whether a blob has lately been wanted that had just been read.
    pub fn are_repeated(&self, now: Duration) -> bool {
        self.repeated_at.is_some_and(|at| now <= at + KEEP_FOR)
    }

    /// A read that has the blob, or will have it.
    pub fn find(&mut self, position: Position, now: Duration) -> Option<Arc<Span>> {
        let span = self.by_position.get(&position)?;
        self.repeated_at = Some(now);
        span.upgrade().filter(|_| self.lent_bytes > 0)
    }

    pub fn add(&mut self, span: &Arc<Span>, now: Duration) {
        for &position in &span.positions {
            if self.by_position.insert(position, Arc::downgrade(span)).is_none() {
                self.positions.push_back(position);
            }
        }
        let excess = self.positions.len().saturating_sub(self.most_positions);
        self.positions.drain(..excess).for_each(|it| _ = self.by_position.remove(&it));
        if self.are_repeated(now) {
            self.kept_bytes += span.memory_bytes();
            self.kept.push_back((span.clone(), now));
            self.limit_to(self.lent_bytes, now);
        }
    }

    pub fn limit_to(&mut self, lent_bytes: usize, now: Duration) {
        self.lent_bytes = lent_bytes;
        while let Some((span, _)) = self
            .kept
            .pop_front_if(|(_, added)| self.kept_bytes > lent_bytes || now > *added + KEEP_FOR)
        {
            self.kept_bytes -= span.memory_bytes();
        }
    }
}
