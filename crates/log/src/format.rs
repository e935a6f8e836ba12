//! The bytes on disk. Integers are little-endian, and checksums are XXH3-64.
//!
//! ```text
//! segment = commit+ index?                 each starts on a block, and is padded with zeros
//! commit  = commit head, record*           a segment's first record is its checkpoint
//! record  = record head, meta, blob
//! ```
//!
//! Every checksum is seeded with the log's secret and the position of what it covers. So neither
//! a reused file's old contents nor bytes that someone chose for a blob can pass as a head.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use twox_hash::XxHash3_64;

use crate::{Blocks, Position};

/// The longest meta that a record can have.
pub const MAX_META_BYTES: usize = u8::MAX as usize;

/// It covers the caller's records too. Every earlier version is read as it is, and raised by the first commit.
pub const FORMAT_VERSION: u16 = 3;
pub const MAGIC: [u8; 8] = *b"KEELWLOG";
pub const SUM_BYTES: usize = 8;
pub const COMMIT_HEAD_BYTES: usize = SUM_BYTES + 28;
pub const RECORD_HEAD_BYTES: usize = SUM_BYTES + 13;
/// A checkpoint's meta, if the segment before it may not have been durable when it was written.
pub const FOLLOWS_UNSYNCED: &[u8] = &[1];

/// What the file `identity` says. Its first two fields stay the same in every format.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    pub magic: [u8; 8],
    pub format_version: u16,
    pub chain_version: u16,
    pub secret: Secret,
}

/// Drawn when a log is made, and never sent anywhere.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Secret(pub u64);

impl Secret {
    pub fn sum(self, position: Position, bytes: &[u8]) -> u64 {
        XxHash3_64::oneshot_with_seed(self.0 ^ u64::from(position), bytes)
    }

    /// Fills the start of `frame` with the checksum of the rest.
    pub fn seal(self, position: Position, frame: &mut [u8]) -> u64 {
        let (field, body) = frame.split_at_mut(SUM_BYTES);
        let sum = self.sum(position, body);
        field.copy_from_slice(&sum.to_le_bytes());
        sum
    }

    /// The rest of `frame`, if it starts with the right checksum.
    pub fn unseal(self, position: Position, frame: &[u8]) -> Option<&[u8]> {
        let (field, body) = frame.split_first_chunk()?;
        (u64::from_le_bytes(*field) == self.sum(position, body)).then_some(body)
    }
}

/// Where a sealed segment's commits end, and how long the index after them is.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub end: u32,
    pub index_bytes: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct CommitHead {
    /// In the clear as well, so that telling heads from chosen bytes does not rest on XXH3.
    secret: Secret,
    /// With this head, without padding.
    pub len: u32,
    /// In a segment's first commit: the segment before, which can thus not be cut short unnoticed.
    /// In a later one, `end` is how many bytes before it were not yet durable when it was written.
    pub previous: Extent,
    /// Over all the records' checksums, so that records of two attempts can't be mixed.
    pub records_sum: u64,
}

impl CommitHead {
    pub fn parse(secret: Secret, position: Position, bytes: &[u8]) -> Option<Self> {
        let body = secret.unseal(position, bytes.get(..COMMIT_HEAD_BYTES)?)?;
        Self::try_from_slice(body).ok().filter(|head| head.secret == secret)
    }

    /// How much of its segment was durable when this head was written at `offset`.
    pub fn durable_end(&self, offset: u32) -> u32 {
        offset.saturating_sub(self.previous.end)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct RecordFields {
    blob_sum: u64,
    blob_len: u32,
    meta_len: u8,
}

/// A record's head and meta, checked.
pub struct RecordHead<'a> {
    fields: RecordFields,
    pub sum: &'a [u8],
    pub meta: &'a [u8],
}

impl<'a> RecordHead<'a> {
    pub fn parse(secret: Secret, position: Position, bytes: &'a [u8]) -> Option<Self> {
        let fields = RecordFields::try_from_slice(bytes.get(SUM_BYTES..RECORD_HEAD_BYTES)?).ok()?;
        let frame = bytes.get(..RECORD_HEAD_BYTES + usize::from(fields.meta_len))?;
        secret.unseal(position, frame)?;
        Some(Self { fields, sum: &frame[..SUM_BYTES], meta: &frame[RECORD_HEAD_BYTES..] })
    }

    /// Where the blob lies, from the start of the record. The record ends with it.
    pub fn blob_range(&self) -> std::ops::Range<usize> {
        let start = RECORD_HEAD_BYTES + self.meta.len();
        start..start + self.fields.blob_len as usize
    }

    pub fn matches(&self, secret: Secret, position: Position, blob: &[u8]) -> bool {
        secret.sum(position, blob) == self.fields.blob_sum
    }
}

/// Lays out one commit in `out`. `records` gives each record's position, meta and blob.
pub fn encode_commit<'a>(
    secret: Secret,
    position: Position,
    len: u32,
    previous: Extent,
    records: impl Iterator<Item = (Position, &'a [u8], &'a Bytes)>,
    out: &mut Blocks,
) {
    out.reuse_for(len as usize);
    out[len as usize..].fill(0);
    let mut sums = Vec::with_capacity(records.size_hint().0 * SUM_BYTES);
    for (at, meta, blob) in records {
        let record = &mut out[(at.offset() - position.offset()) as usize..];
        let (frame, rest) = record.split_at_mut(RECORD_HEAD_BYTES + meta.len());
        rest[..blob.len()].copy_from_slice(blob);
        let fields = RecordFields {
            blob_sum: secret.sum(at, blob),
            blob_len: blob.len() as u32,
            meta_len: meta.len() as u8,
        };
        put(&fields, &mut frame[SUM_BYTES..]);
        frame[RECORD_HEAD_BYTES..].copy_from_slice(meta);
        sums.extend(secret.seal(at, frame).to_le_bytes());
    }
    put(
        &CommitHead { secret, len, previous, records_sum: secret.sum(position, &sums) },
        &mut out[SUM_BYTES..],
    );
    secret.seal(position, &mut out[..COMMIT_HEAD_BYTES]);
}

pub fn put(value: &impl BorshSerialize, mut out: &mut [u8]) {
    value.serialize(&mut out).expect("the caller made room");
}
