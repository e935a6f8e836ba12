//! Walks a segment's commits, and tells a torn tail from damage.
//!
//! A commit is written only after the one before it is durable. So a faulty commit is damage if
//! any later commit's head is in the file, and is a torn tail if none is.

use bytes::Bytes;

use crate::folder::SegmentFile;
use crate::format::{COMMIT_HEAD_BYTES, CommitHead, Extent, RecordHead};
use crate::index::Index;
use crate::{BLOCK_BYTES, LogError};

/// A restart waits for each of these reads in turn, so they are few.
const CHUNK_BYTES: usize = 4 << 20;

pub struct Scan<'a> {
    file: &'a SegmentFile,
    size: u64,
    chunk: Bytes,
    chunk_start: u32,
    pub index: Index,
    /// Where the commits that were walked end.
    pub end: u32,
    /// The start of the last commit walked, if one of its blobs fails its checksum.
    last_with_bad_blob: Option<u32>,
}

impl<'a> Scan<'a> {
    /// Finds the whole commits of a segment that may end in a torn one. `end` is 0 if it has none.
    /// A damaged blob before the tail is left for whoever reads it to find.
    pub fn of_newest(file: &'a SegmentFile) -> Result<Self, LogError> {
        let mut scan = Self::new(file)?;
        while scan.walk_commit()? {}
        if scan.has_later_head()? {
            // Beside a running writer, the faulty commit may have been finished in the meantime.
            (scan.size, scan.chunk) = (file.size()?, Bytes::new());
            if !scan.walk_commit()? {
                return Err(file.folder.damaged(file.at(scan.end)));
            }
        } else if let Some(start) = scan.last_with_bad_blob
            && file.commit_head(scan.end)?.is_none()
        {
            scan.index.truncate(start);
            scan.end = start;
        }
        Ok(scan)
    }

    /// Rebuilds a sealed segment's index. `read` is as much of its start as the caller has read.
    pub fn of_sealed(file: &'a SegmentFile, extent: Extent, read: Bytes) -> Result<Self, LogError> {
        let mut scan = Self { chunk: read, ..Self::new(file)? };
        while scan.end < extent.end && scan.walk_commit()? {}
        if scan.end == extent.end { Ok(scan) } else { Err(file.folder.damaged(file.at(scan.end))) }
    }

    fn new(file: &'a SegmentFile) -> Result<Self, LogError> {
        let (size, index) = (file.size()?, Index::default());
        Ok(Self {
            file,
            size,
            chunk: Bytes::new(),
            chunk_start: 0,
            index,
            end: 0,
            last_with_bad_blob: None,
        })
    }

    /// At least `len` bytes from `offset`, unless the file ends first.
    fn bytes(&mut self, offset: u32, len: usize) -> Result<Bytes, LogError> {
        let skip = offset.checked_sub(self.chunk_start).map(|skip| skip as usize);
        if let Some(skip) = skip.filter(|skip| skip + len <= self.chunk.len()) {
            return Ok(self.chunk.slice(skip..));
        }
        let left = self.size.saturating_sub(offset.into()) as usize;
        (self.chunk, self.chunk_start) =
            (self.file.read(offset, len.max(CHUNK_BYTES).min(left))?, offset);
        Ok(self.chunk.clone())
    }

    fn head(&mut self, offset: u32) -> Result<Option<CommitHead>, LogError> {
        let bytes = self.bytes(offset, COMMIT_HEAD_BYTES)?;
        Ok(CommitHead::parse(self.file.folder.secret, self.file.at(offset), &bytes))
    }

    /// Takes in the commit at `end`, if all its heads and metas are sound.
    fn walk_commit(&mut self) -> Result<bool, LogError> {
        let start = self.end;
        let Some(head) = self.head(start)? else { return Ok(false) };
        let bytes = self.bytes(start, head.len as usize)?;
        let next = head
            .len
            .checked_next_multiple_of(BLOCK_BYTES as u32)
            .and_then(|len| len.checked_add(start));
        match next.and_then(|next| {
            Some((next, self.walk_records(&head, bytes.get(..head.len as usize)?)?))
        }) {
            Some((next, blobs_match)) if next > start => {
                self.last_with_bad_blob = (!blobs_match).then_some(start);
                self.end = next;
                Ok(true)
            }
            _ => {
                self.index.truncate(start);
                Ok(false)
            }
        }
    }

    /// Indexes a commit's records, and returns whether its blobs are sound too.
    fn walk_records(&mut self, head: &CommitHead, commit: &[u8]) -> Option<bool> {
        let secret = self.file.folder.secret;
        let (mut done, mut sums, mut blobs_match) = (COMMIT_HEAD_BYTES, Vec::new(), true);
        while done < commit.len() {
            let position = self.file.at(self.end + done as u32);
            let record = RecordHead::parse(secret, position, &commit[done..])?;
            blobs_match &=
                record.matches(secret, position, commit[done..].get(record.blob_range())?);
            sums.extend_from_slice(record.sum);
            let is_checkpoint = position.offset() as usize == COMMIT_HEAD_BYTES;
            if !is_checkpoint {
                self.index.push(position.offset(), record.meta);
            }
            done += record.blob_range().end;
        }
        (secret.sum(self.file.at(self.end), &sums) == head.records_sum).then_some(blobs_match)
    }

    fn has_later_head(&mut self) -> Result<bool, LogError> {
        let size = u32::try_from(self.size).unwrap_or(u32::MAX);
        for offset in (self.end..size).step_by(BLOCK_BYTES).skip(1) {
            if self.head(offset)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// A sealed segment's stored index, unless it is missing or damaged.
pub fn stored_index(file: &SegmentFile, extent: Extent) -> Result<Option<Index>, LogError> {
    let len = extent.index_bytes as usize;
    let bytes = file.read(extent.end, len)?;
    Ok(bytes
        .get(..len)
        .and_then(|stored| Index::decode(file.folder.secret, file.at(extent.end), stored)))
}
