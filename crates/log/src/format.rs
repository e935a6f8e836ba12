//! The bytes on disk. Integers are little-endian, and checksums are XXH3-64.
//!
//! ```text
//! segment = commit+ index?                 each starts on a block, and is padded with zeros
//! commit  = commit head, record*           a segment's first record is its checkpoint
//! record  = record head, meta, blob        one blob is the ring of commit copies
//! ```
//!
//! Every checksum is seeded with the log's secret and the position of what it covers. So neither
//! a reused file's old contents nor bytes that someone chose for a blob can pass as a head.

use borsh::{BorshDeserialize, BorshSerialize};
use twox_hash::XxHash3_64;

use crate::commit::Records;
use crate::commit_copy::RingShape;
use crate::{Blocks, Position};

/// The longest meta that a record can have.
pub const MAX_META_BYTES: usize = u8::MAX as usize;

/// It covers the caller's records too. Every earlier version is read as it is, and raised by the first commit.
pub const FORMAT_VERSION: u16 = 5;
pub const MAGIC: [u8; 8] = *b"KEELWLOG";
pub const SUM_BYTES: usize = 8;
pub const COMMIT_HEAD_BYTES: usize = SUM_BYTES + 28;
pub const RECORD_HEAD_BYTES: usize = SUM_BYTES + 13;
/// The head and meta of the record that holds a ring.
pub const RING_HEAD_BYTES: usize = RECORD_HEAD_BYTES + size_of::<RingShape>();
/// A checkpoint's meta, if the segment before it may not have been durable when it was written.
pub const FOLLOWS_UNSYNCED: &[u8] = &[1];

/// What the file `identity` says. Its first two fields stay the same in every format.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    pub magic: [u8; 8],
    pub format_version: u16,
    pub chain_version: u16,
    pub secret: Secret,
    /// The number of the [`Rules`](crate::Rules). Before format 5 it is padding, and so 0.
    pub rules: u8,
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

/// What a record is. Its head's checksum is stored XOR this number.
#[derive(Clone, Copy, PartialEq)]
#[repr(u64)]
pub enum RecordKind {
    Plain = 0,
    /// A start has found its blob [torn](crate::torn). It may have been restored since.
    Torn = u64::MAX,
    /// Its blob is padding and then a [ring](crate::commit_copy::Ring), and has no checksum.
    Ring = 0x5555_5555_5555_5555,
}

impl RecordKind {
    /// Turns the head of a plain record into one of this kind.
    pub fn mark(self, head: &mut [u8]) {
        head.iter_mut().zip((self as u64).to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
    }
}

/// A record's head and meta, checked.
pub struct RecordHead<'a> {
    fields: RecordFields,
    pub kind: RecordKind,
    pub sum: u64,
    pub meta: &'a [u8],
}

impl<'a> RecordHead<'a> {
    pub fn parse(secret: Secret, position: Position, bytes: &'a [u8]) -> Option<Self> {
        let (stored, fields): (u64, RecordFields) =
            borsh::from_slice(bytes.get(..RECORD_HEAD_BYTES)?).ok()?;
        let frame = bytes.get(..RECORD_HEAD_BYTES + usize::from(fields.meta_len))?;
        let sum = secret.sum(position, &frame[SUM_BYTES..]);
        let kinds = [RecordKind::Plain, RecordKind::Torn, RecordKind::Ring];
        let kind = kinds.into_iter().find(|&kind| stored ^ sum == kind as u64)?;
        Some(Self { fields, kind, sum, meta: &frame[RECORD_HEAD_BYTES..] })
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

/// Lays out one commit in `out`, with zeros for a ring.
pub fn encode_commit(secret: Secret, records: &Records, previous: Extent, out: &mut Blocks) {
    let (position, len) = (records.start, records.len());
    out.reuse_for(len);
    out[COMMIT_HEAD_BYTES + records.bytes..].fill(0);
    let mut sums = Vec::with_capacity((records.iter().size_hint().0 + 1) * SUM_BYTES);
    let mut put_head = |record: &mut [u8], at, meta: &[u8], blob_sum, blob_len: usize| {
        let frame = &mut record[..RECORD_HEAD_BYTES + meta.len()];
        let fields =
            RecordFields { blob_sum, blob_len: blob_len as u32, meta_len: meta.len() as u8 };
        put(&fields, &mut frame[SUM_BYTES..]);
        frame[RECORD_HEAD_BYTES..].copy_from_slice(meta);
        sums.extend(secret.seal(at, frame).to_le_bytes());
    };
    for (at, meta, blob) in records.iter() {
        let record = &mut out[(at.offset() - position.offset()) as usize..];
        record[RECORD_HEAD_BYTES + meta.len()..][..blob.len()].copy_from_slice(blob);
        put_head(record, at, meta, secret.sum(at, blob), blob.len());
    }
    if let Some(shape) = records.ring {
        let record = &mut out[COMMIT_HEAD_BYTES + records.bytes..];
        let meta = borsh::to_vec(&shape).expect("memory takes any write");
        put_head(record, records.next_position(), &meta, 0, record.len() - RING_HEAD_BYTES);
        RecordKind::Ring.mark(record);
    }
    let (len, records_sum) = (len as u32, secret.sum(position, &sums));
    put(&CommitHead { secret, len, previous, records_sum }, &mut out[SUM_BYTES..]);
    secret.seal(position, &mut out[..COMMIT_HEAD_BYTES]);
}

pub fn put(value: &impl BorshSerialize, mut out: &mut [u8]) {
    value.serialize(&mut out).expect("the caller made room");
}
