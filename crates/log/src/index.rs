//! One segment's metas, without its blobs. It can always be rebuilt from the segment.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::format::{RECORD_HEAD_BYTES, SUM_BYTES, Secret, put};
use crate::{Blocks, Entry, Position};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Index {
    /// Each record's offset in the segment, and where its meta starts in `metas`.
    records: Vec<(u32, u32)>,
    metas: Vec<u8>,
}

impl Index {
    pub fn push(&mut self, offset: u32, meta: &[u8]) {
        self.records.push((offset, self.metas.len() as u32));
        self.metas.extend_from_slice(meta);
    }

    /// Forgets the records from `offset` on.
    pub fn truncate(&mut self, offset: u32) {
        let kept = self.first_from(offset);
        self.metas.truncate(self.meta_start(kept));
        self.records.truncate(kept);
    }

    /// Adds the entries from `from` on to `out`, until it holds `max`. Returns whether none is left.
    pub fn list(&self, from: Position, max: usize, out: &mut Vec<Entry>) -> bool {
        let first = self.first_from(from.offset());
        let end = self.records.len().min(first.saturating_add(max - out.len()));
        let base = self.meta_start(first);
        let metas = Bytes::copy_from_slice(&self.metas[base..self.meta_start(end)]);
        out.extend((first..end).map(|number| Entry {
            position: Position::new(from.segment(), self.records[number].0),
            meta: metas.slice(self.meta_start(number) - base..self.meta_start(number + 1) - base),
        }));
        end == self.records.len()
    }

    /// The room between a record's meta and the next record, if there is one. Unless a commit ends
    /// there, that is the length of its blob.
    pub fn most_blob_bytes(&self, offset: u32) -> Option<usize> {
        let number = self.first_from(offset);
        let &[(found, meta), (next, next_meta)] = self.records.get(number..)?.first_chunk()?;
        let head_bytes = RECORD_HEAD_BYTES + (next_meta - meta) as usize;
        (found == offset).then(|| ((next - offset) as usize).saturating_sub(head_bytes))
    }

    /// What a record adds to [`Self::stored_bytes`].
    pub fn entry_bytes(meta: &[u8]) -> usize {
        size_of::<(u32, u32)>() + meta.len()
    }

    pub fn stored_bytes(&self) -> usize {
        SUM_BYTES + 2 * size_of::<u32>() + size_of_val(self.records.as_slice()) + self.metas.len()
    }

    pub fn encode(&self, secret: Secret, position: Position) -> Blocks {
        let mut blocks = Blocks::zeroed(self.stored_bytes());
        put(self, &mut blocks[SUM_BYTES..]);
        secret.seal(position, &mut blocks[..self.stored_bytes()]);
        blocks
    }

    pub fn decode(secret: Secret, position: Position, stored: &[u8]) -> Option<Self> {
        let index = Self::try_from_slice(secret.unseal(position, stored)?).ok()?;
        (0..=index.records.len())
            .map(|number| index.meta_start(number))
            .is_sorted()
            .then_some(index)
    }

    fn first_from(&self, offset: u32) -> usize {
        self.records.partition_point(|&(at, _)| at < offset)
    }

    fn meta_start(&self, number: usize) -> usize {
        self.records.get(number).map_or(self.metas.len(), |&(_, start)| start as usize)
    }
}
