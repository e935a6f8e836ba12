//! Commit copies, which say that a reader may have seen a commit.
//!
//! A crash during a commit and damage just after it leave the same bytes. So each commit has a copy
//! elsewhere in its file, and readers see the commit only once both are durable. A faulty commit
//! without a copy can then be discarded. A [faulty copy](crate::faulty_copy) may still speak for it.
//!
//! The copy holds its commit without the [replaceable](crate::Log::append_replaceable) blobs, and one sync
//! covers both. So a crash can leave a faulty commit with a copy too. A start puts that commit back, and calls
//! its faulty blobs [torn](crate::torn). If that is too long for a slot, the copy has only its
//! commit's head, and is written after it. A fault in that commit is damage.
//!
//! The copies take turns in a *ring* of slots near the start of the file. A duplicate of the file has them too,
//! and a backup of a running node reads them before the commits that they name.

use std::mem::replace;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::commit::Records;
use crate::format::{COMMIT_HEAD_BYTES, CommitHead, RING_HEAD_BYTES, SUM_BYTES, Secret, put};
use crate::{BLOCK_BYTES, Blocks, Position};

/// Twice the most commits in flight.
const MOST_SLOTS: u64 = 12;
/// This is enough for a commit of 90 sets.
const MOST_SLOT_BLOCKS: u64 = 8;
pub const MOST_SLOT_BYTES: usize = MOST_SLOT_BLOCKS as usize * BLOCK_BYTES;
/// Its checksum, the log's secret and its length.
pub const HEAD_BYTES: usize = SUM_BYTES + size_of::<Secret>() + size_of::<u32>();

/// A commit copy holds this much of the start of a replaceable blob. In a set that is the signature, of which
/// a peer may have another.
pub const KEPT_BLOB_BYTES: usize = 64;

/// How many syncs a commit and its copy take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Syncs {
    /// A crash may [tear](crate::LogError::Torn) a replaceable blob. A commit whose copy is too long takes two.
    One,
    /// For a log whose blobs can't be had again.
    Two,
}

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

/// Where a segment's commit copies go.
#[derive(Clone, Copy)]
pub struct Ring {
    pub shape: RingShape,
    pub start: u32,
    next_slot: usize,
}

impl Ring {
    /// The ring at the end of a commit. That commit's own copy gets the slot that is furthest from it.
    pub fn ending_at(end: u32, shape: RingShape) -> Option<Self> {
        let (start, next_slot) =
            (end.checked_sub(shape.bytes() as u32)?, usize::from(shape.slots).checked_sub(1)?);
        Some(Self { shape, start, next_slot }).filter(|_| shape.slot_blocks > 0)
    }

    pub fn offsets(&self) -> Range<u32> {
        self.start..self.start + self.shape.bytes() as u32
    }

    /// A commit copy may be overwritten once readers have been shown a commit that says that its commit is durable.
    /// With six in flight, commit 12 begins after commit 6 was shown, which began after commit 0 was durable.
    pub fn most_in_flight(&self) -> usize {
        usize::from(self.shape.slots) / 2
    }

    /// The offsets of the slot for the next commit copy.
    pub fn take_slot(&mut self) -> Range<u32> {
        let offset = self.start + (self.next_slot * self.shape.slot_bytes()) as u32;
        self.go_on_after(offset);
        offset..offset + self.shape.slot_bytes() as u32
    }

    /// Has the commit copies go on from the slot after the one at `offset`.
    pub fn go_on_after(&mut self, offset: u32) {
        let slot = offset.saturating_sub(self.start) as usize / self.shape.slot_bytes();
        self.next_slot = (slot + 1) % usize::from(self.shape.slots);
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct CommitCopy {
    /// The commit's offsets, with its padding.
    pub commit: Range<u32>,
    /// Stretches of the commit, each with its offset there.
    parts: Vec<(u32, Vec<u8>)>,
    /// Otherwise it has no more than the commit's head.
    #[borsh(skip)]
    pub is_full: bool,
}

impl CommitCopy {
    /// The commit copy of `records`, which `commit` holds. It is full if that takes at most `most_bytes`.
    pub fn of(records: &Records, commit: &[u8], most_bytes: usize) -> Self {
        let end = COMMIT_HEAD_BYTES + records.bytes + records.ring.map_or(0, |_| RING_HEAD_BYTES);
        let kept = || {
            let left_out = records.replaceable().filter(|blob| blob.len() > KEPT_BLOB_BYTES);
            let holes = left_out.map(|blob| blob.start + KEPT_BLOB_BYTES..blob.end);
            holes
                .chain(Some(end..end))
                .scan(0, |from, hole| Some(replace(from, hole.end)..hole.start))
        };
        let offsets = records.start.offset()..records.end().offset();
        let mut commit_copy = Self { commit: offsets, parts: Vec::new(), is_full: false };
        let part_bytes = kept().map(|part| 2 * size_of::<u32>() + part.len()).sum::<usize>();
        commit_copy.is_full =
            commit_copy.stored_bytes() + part_bytes <= most_bytes || records.bytes == 0;
        let copy = |part: Range<usize>| (part.start as u32, commit[part].to_vec());
        match commit_copy.is_full {
            true => commit_copy.parts.extend(kept().map(copy)),
            false => commit_copy.parts.push(copy(0..COMMIT_HEAD_BYTES)),
        }
        commit_copy
    }

    /// Its commit's head, which says how much was durable before it.
    pub fn head(&self, secret: Secret, segment: u64) -> Option<CommitHead> {
        CommitHead::parse(secret, Position::new(segment, self.commit.start), &self.parts.first()?.1)
    }

    /// Puts all that it has of the commit in its place.
    pub fn copy_to(&self, commit: &mut [u8]) -> Option<()> {
        self.parts.iter().try_for_each(|(offset, part)| {
            commit
                .get_mut(*offset as usize..)?
                .get_mut(..part.len())
                .map(|it| it.copy_from_slice(part))
        })
    }

    fn stored_bytes(&self) -> usize {
        HEAD_BYTES + borsh::object_length(self).expect("it is short")
    }

    pub fn encode(&self, secret: Secret, position: Position) -> Blocks {
        let len = self.stored_bytes();
        let mut blocks = Blocks::zeroed(len);
        put(&(secret, len as u32, self), &mut blocks[SUM_BYTES..]);
        secret.seal(position, &mut blocks[..len]);
        blocks
    }

    /// The length of the commit copy that `bytes` start with, if they may start with one.
    pub fn stated_len(secret: Secret, bytes: &[u8]) -> Option<usize> {
        let (stated, len): (Secret, u32) =
            borsh::from_slice(bytes.get(SUM_BYTES..HEAD_BYTES)?).ok()?;
        Some(len as usize).filter(|&len| stated == secret && len <= MOST_SLOT_BYTES)
    }

    pub fn parse(secret: Secret, position: Position, bytes: &[u8]) -> Option<Self> {
        let body = secret.unseal(position, bytes.get(..Self::stated_len(secret, bytes)?)?)?;
        let commit_copy: Self = borsh::from_slice(body.get(HEAD_BYTES - SUM_BYTES..)?).ok()?;
        let is_full = commit_copy.head(secret, position.segment()).is_some_and(|head| {
            commit_copy.parts[0].1.len() > COMMIT_HEAD_BYTES
                || head.len as usize == COMMIT_HEAD_BYTES
        });
        Some(Self { is_full, ..commit_copy })
    }
}
