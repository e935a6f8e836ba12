//! Where a record is.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// A segment number and a byte offset in that segment. Positions grow in log order, and a durable
/// record's position is never given to another record.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Position(u64);

impl Position {
    pub(crate) fn new(segment: u64, offset: u32) -> Self {
        Self(segment << 32 | u64::from(offset))
    }

    /// A position before every record of `segment`, and after every record of earlier ones.
    pub fn start_of(segment: u64) -> Self {
        Self::new(segment, 0)
    }

    /// The segment that holds the record.
    pub fn segment(self) -> u64 {
        self.0 >> 32
    }

    /// The record's byte offset in its segment's file.
    pub fn offset(self) -> u32 {
        self.0 as u32
    }

    /// The lowest position after this one, for reading on from a record.
    pub fn after(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl From<Position> for u64 {
    fn from(position: Position) -> Self {
        position.0
    }
}

impl From<u64> for Position {
    fn from(bits: u64) -> Self {
        Self(bits)
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.segment(), self.offset())
    }
}

impl fmt::Debug for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
