//! Witnesses, which say that a reader may have seen a commit.
//!
//! A crash during a commit and damage just after it leave the same bytes. So each commit has a witness
//! elsewhere in its file, and readers see the commit only once both are durable. A faulty commit
//! without a witness can then be discarded.
//!
//! The witnesses take turns in a *ring* of slots near the start of the file. A copy of the file has them too,
//! and a backup of a running node reads them before the commits that they name.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::format::{SUM_BYTES, Secret, put};
use crate::{BLOCK_BYTES, Blocks, Position};

/// Twice the most commits in flight.
const MOST_SLOTS: u64 = 12;
/// This is enough for a commit of a hundred sets.
const MOST_SLOT_BLOCKS: u64 = 8;
const HEAD_BYTES: usize = SUM_BYTES + size_of::<Secret>() + size_of::<u32>();

/// The size of a ring. It is the meta of the record that holds the ring.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct RingShape {
    slots: u8,
    slot_blocks: u8,
}

impl RingShape {
    /// It takes about 1% of a full-sized segment, and an eighth of the smallest.
    pub fn for_segment(segment_bytes: u64) -> Self {
        let blocks = segment_bytes / BLOCK_BYTES as u64;
        Self {
            slots: (blocks / 16).clamp(2, MOST_SLOTS) as u8,
            slot_blocks: (blocks / 256).clamp(1, MOST_SLOT_BLOCKS) as u8,
        }
    }

    pub fn slot_bytes(self) -> usize {
        usize::from(self.slot_blocks) * BLOCK_BYTES
    }

    pub fn bytes(self) -> usize {
        usize::from(self.slots) * self.slot_bytes()
    }
}

/// Where a segment's witnesses go.
#[derive(Clone, Copy)]
pub struct Ring {
    pub shape: RingShape,
    pub start: u32,
    next_slot: usize,
}

impl Ring {
    /// The ring at the end of a commit. That commit's own witness gets the slot that is furthest from it.
    pub fn ending_at(end: u32, shape: RingShape) -> Option<Self> {
        let (start, next_slot) =
            (end.checked_sub(shape.bytes() as u32)?, usize::from(shape.slots).checked_sub(1)?);
        Some(Self { shape, start, next_slot }).filter(|_| shape.slot_blocks > 0)
    }

    pub fn offsets(&self) -> Range<u32> {
        self.start..self.start + self.shape.bytes() as u32
    }

    /// A witness may be overwritten once readers have been shown a commit that says that its commit is durable.
    /// With six in flight, commit 12 begins after commit 6 was shown, which began after commit 0 was durable.
    pub fn most_in_flight(&self) -> usize {
        usize::from(self.shape.slots) / 2
    }

    /// The offset for the next witness.
    pub fn take_slot(&mut self) -> u32 {
        let offset = self.start + (self.next_slot * self.shape.slot_bytes()) as u32;
        self.go_on_after(offset);
        offset
    }

    /// Has the witnesses go on from the slot after the one at `offset`.
    pub fn go_on_after(&mut self, offset: u32) {
        let slot = offset.saturating_sub(self.start) as usize / self.shape.slot_bytes();
        self.next_slot = (slot + 1) % usize::from(self.shape.slots);
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Witness {
    /// The commit's offsets, with its padding.
    pub commit: Range<u32>,
}

impl Witness {
    pub fn encode(&self, secret: Secret, position: Position) -> Blocks {
        let len = HEAD_BYTES + borsh::object_length(self).expect("it is short");
        let mut blocks = Blocks::zeroed(len);
        put(&(secret, len as u32, self), &mut blocks[SUM_BYTES..]);
        secret.seal(position, &mut blocks[..len]);
        blocks
    }

    /// The length of the witness that `bytes` start with, if they may start with one.
    pub fn stated_len(secret: Secret, bytes: &[u8]) -> Option<usize> {
        let (stated, len): (Secret, u32) =
            borsh::from_slice(bytes.get(SUM_BYTES..HEAD_BYTES)?).ok()?;
        let most = MOST_SLOT_BLOCKS as usize * BLOCK_BYTES;
        Some(len as usize).filter(|&len| stated == secret && len <= most)
    }

    pub fn parse(secret: Secret, position: Position, bytes: &[u8]) -> Option<Self> {
        let body = secret.unseal(position, bytes.get(..Self::stated_len(secret, bytes)?)?)?;
        borsh::from_slice(body.get(HEAD_BYTES - SUM_BYTES..)?).ok()
    }
}
