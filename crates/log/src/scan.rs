//! Walks a segment's commits, and tells a torn tail from damage.
//!
//! Each commit's head says how much of the segment was durable when it was written. A faulty commit is
//! damage if any head in the file, or in a commit copy, says that it was durable. Otherwise a crash may have torn it, and
//! it starts the torn tail, even if later commits that were in flight with it are whole. A commit that has
//! a commit copy is never discarded. Nor is one with a block that the drive can't read, which may be whole.
//!
//! Beside a running writer, a commit copy may be ahead of its commit. The walk then ends before that commit.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::commit_copy::{CommitCopy, MOST_SLOT_BYTES, Ring};
use crate::faulty_copy::{FaultyCopy, SECTOR_BYTES};
use crate::folder::SegmentFile;
use crate::format::{
    COMMIT_HEAD_BYTES, CommitHead, Extent, FOLLOWS_UNSYNCED, RecordHead, RecordKind, SUM_BYTES,
};
use crate::index::Index;
use crate::{BLOCK_BYTES, LogError, Position, receipts};

/// A restart waits for each of these reads in turn, so they are few.
const CHUNK_BYTES: usize = 4 << 20;

/// A faulty commit, as its copy mends it.
pub struct PutBack {
    start: u32,
    /// Otherwise only its blobs were faulty.
    had_bad_heads: bool,
    /// The blocks that change.
    pub blocks: Vec<(Position, Bytes)>,
    /// The records whose blobs stay faulty.
    pub torn: Vec<Position>,
}

pub struct Scan<'a> {
    file: &'a SegmentFile,
    size: u64,
    chunk: Bytes,
    chunk_start: u32,
    pub index: Index,
    /// Where the commits that were walked end.
    pub end: u32,
    /// Where the commits end that some head says were durable.
    pub durable_end: u32,
    /// The heads from `end` on, in order.
    pub torn_heads: Vec<u32>,
    /// Whether the segment before this one may have been in flight with this one's first commit.
    pub follows_unsynced: bool,
    /// Where that segment ends, by this one's first commit.
    pub previous_end: u32,
    /// Where the commits with a blob that fails its checksum start.
    with_bad_blob: Vec<u32>,
    /// The blocks that the drive could not read, the last time that it was asked.
    unreadable: Vec<u32>,
    /// The ring, if one of the walked commits holds one.
    ring: Option<Ring>,
    /// By their offsets.
    commit_copies: BTreeMap<u32, CommitCopy>,
    /// The slots that start like a copy and fail its checksum, each with its commit's start if that is certain.
    faulty_copies: BTreeMap<u32, Option<u32>>,
    is_beside_writer: bool,
    /// Whether faulty commits are put back from their copies, and those that were.
    puts_back: bool,
    put_back: Vec<PutBack>,
    /// The records of the commit that was last read whose blobs fail their checksums, unless they are called torn.
    bad_blobs: Vec<u32>,
    /// The records that an earlier start has called torn. They may have been restored since.
    pub called_torn: Vec<Position>,
    /// Where the commits with a receipt start.
    with_receipt: Vec<u32>,
    /// Whether the commit that was last read has a copy, a receipt or an unreadable block.
    may_be_whole: bool,
}

impl<'a> Scan<'a> {
    /// Finds the whole commits of a segment that may end in a torn one. `end` is 0 if it has none.
    /// A damaged blob before the tail is left for whoever reads it to find.
    pub fn of_newest(file: &'a SegmentFile, receipts: &receipts::Stored) -> Result<Self, LogError> {
        let is_beside_writer = file.folder.disk.has_other_writer();
        let mut scan = Self { puts_back: true, is_beside_writer, ..Self::new(file)? };
        scan.heed(receipts)?;
        while scan.walk_commit()? {}
        scan.read_ring_again()?;
        scan.walk_to_fault()?;
        // Beside a running writer, the faulty commit may have been finished in the meantime.
        while scan.durable_end > scan.end || (scan.may_be_whole && scan.torn_by_blob().is_none()) {
            let fault = scan.end;
            scan.walk_to_fault()?;
            if scan.end == fault {
                return Err(file.folder.damaged(file.at(fault)));
            }
        }
        if let Some(start) = scan.torn_by_blob() {
            scan.index.truncate(start);
            scan.end = start;
            scan.find_heads()?;
        }
        // A commit that a later head calls durable was not torn.
        let damaged = scan.put_back.extract_if(.., |it| it.start < scan.durable_end);
        match damaged.filter(|it| it.had_bad_heads).map(|it| it.start).min() {
            Some(start) => Err(file.folder.damaged(file.at(start))),
            None => Ok(scan),
        }
    }

    /// The commits before `end` that were put back.
    pub fn take_put_back(&mut self) -> impl Iterator<Item = PutBack> {
        self.put_back.drain(..).filter(|it| it.start < self.end)
    }

    /// Rebuilds a sealed segment's index. `read` is as much of its start as the caller has read.
    pub fn of_sealed(file: &'a SegmentFile, extent: Extent, read: Bytes) -> Result<Self, LogError> {
        let mut scan = Self { chunk: read, ..Self::new(file)? };
        while scan.end < extent.end && scan.walk_commit()? {}
        if scan.end == extent.end { Ok(scan) } else { Err(file.folder.damaged(file.at(scan.end))) }
    }

    /// The index of a sealed segment whose extent is lost. One that is stored where the commits end
    /// shows that none is missing.
    pub fn index_without_extent(file: &'a SegmentFile) -> Result<Option<Index>, LogError> {
        let mut scan = Self::new(file)?;
        while scan.walk_commit()? {}
        stored_index(file, Extent { end: scan.end, index_bytes: scan.index.stored_bytes() as u32 })
    }

    /// Whether the index after the walked commits was written whole, and has changed since. After a crash
    /// or on a full disk, all or some of its sectors may never have been written, which is no damage.
    pub fn is_index_damaged(&mut self) -> Result<bool, LogError> {
        let len = self.index.stored_bytes();
        let expected = self.index.encode(self.file.folder.secret, self.file.at(self.end));
        let stored = self.bytes(self.end, len)?;
        let (Some(stored), expected) = (stored.get(..len), &expected[..len]) else {
            return Ok(false);
        };
        let is_this_index = stored[..SUM_BYTES] == expected[..SUM_BYTES]
            || stored[SUM_BYTES..] == expected[SUM_BYTES..];
        let is_nearly_equal = |(stored, expected): (&[u8], &[u8])| {
            let changed = stored.iter().zip(expected).filter(|(a, b)| a != b).count();
            changed > 0 && 4 * changed <= expected.iter().filter(|&&byte| byte != 0).count()
        };
        Ok(is_this_index
            && stored.chunks(SECTOR_BYTES).zip(expected.chunks(SECTOR_BYTES)).any(is_nearly_equal))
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
            durable_end: 0,
            torn_heads: Vec::new(),
            follows_unsynced: false,
            previous_end: 0,
            with_bad_blob: Vec::new(),
            unreadable: Vec::new(),
            ring: None,
            commit_copies: BTreeMap::new(),
            faulty_copies: BTreeMap::new(),
            is_beside_writer: false,
            puts_back: false,
            put_back: Vec::new(),
            bad_blobs: Vec::new(),
            called_torn: Vec::new(),
            with_receipt: Vec::new(),
            may_be_whole: false,
        })
    }

    /// Notes the commits whose receipts hold for this file. A copy with no trace of the last commit
    /// that has a receipt was taken before the receipts were, and may end anywhere.
    fn heed(&mut self, receipts: &receipts::Stored) -> Result<(), LogError> {
        let file = self.file;
        let last = receipts.commits_in(file).max_by_key(|(commit, _)| commit.start);
        let Some((last, written_to)) = last else { return Ok(()) };
        if *written_to == file.id() || self.has_trace_of(last)? {
            let commits = receipts.commits_in(file).map(|(commit, _)| commit);
            // A file that was cut short has only been rolled back.
            let here = commits.filter(|commit| u64::from(commit.end.offset()) <= self.size);
            self.with_receipt = here.map(|commit| commit.start.offset()).collect();
        }
        Ok(())
    }

    /// Whether the commit's head, or that of any of its records, is sound. A head passes only at
    /// the position for which it was written, so a reused file's old contents give no trace.
    fn has_trace_of(&self, commit: &Range<Position>) -> Result<bool, LogError> {
        let (file, secret, start) = (self.file, self.file.folder.secret, commit.start.offset());
        let bytes = file.read(start, commit.end.offset().saturating_sub(start) as usize)?;
        let starts_record = |at: usize| {
            RecordHead::parse(secret, file.at(start + at as u32), &bytes[at..]).is_some()
        };
        Ok(CommitHead::parse(secret, commit.start, &bytes).is_some()
            || (COMMIT_HEAD_BYTES..bytes.len()).any(starts_record))
    }

    /// At least `len` bytes from `offset`, unless the file ends first.
    fn bytes(&mut self, offset: u32, len: usize) -> Result<Bytes, LogError> {
        let skip = offset.checked_sub(self.chunk_start).map(|skip| skip as usize);
        if let Some(skip) = skip.filter(|skip| skip + len <= self.chunk.len()) {
            return Ok(self.chunk.slice(skip..));
        }
        let left = self.size.saturating_sub(offset.into()) as usize;
        let len = len.max(CHUNK_BYTES).min(left);
        self.unreadable.retain(|&at| at < offset || (at - offset) as usize >= len);
        (self.chunk, self.chunk_start) =
            (self.file.read_noting(offset, len, &mut self.unreadable)?, offset);
        Ok(self.chunk.clone())
    }

    fn head(&mut self, offset: u32) -> Result<Option<CommitHead>, LogError> {
        let bytes = self.bytes(offset, COMMIT_HEAD_BYTES)?;
        let head = CommitHead::parse(self.file.folder.secret, self.file.at(offset), &bytes);
        let durable_end = head.as_ref().map_or(0, |head| head.durable_end(offset));
        self.durable_end = self.durable_end.max(durable_end);
        Ok(head)
    }

    /// The first walked commit that is torn, though its heads and metas are sound.
    fn torn_by_blob(&self) -> Option<u32> {
        self.with_bad_blob.iter().copied().find(|&start| start >= self.durable_end)
    }

    /// Walks on to the first faulty commit, and finds the heads from there on.
    fn walk_to_fault(&mut self) -> Result<(), LogError> {
        while self.walk_commit()? {}
        let knew_commit_copy = self.commit_copy_of(self.end).is_some();
        self.find_heads()?;
        self.mend_commit_copy(self.end)?;
        // The faulty commit may be the one that holds the ring, which hides its copy until now.
        match !knew_commit_copy && self.commit_copy_of(self.end).is_some() {
            true => self.walk_to_fault(),
            false => Ok(()),
        }
    }

    /// A file that ends within the commit has been cut short, and so has only been rolled back.
    fn commit_copy_of(&self, start: u32) -> Option<&CommitCopy> {
        let is_here = |it: &&CommitCopy| u64::from(it.commit.end) <= self.size;
        self.commit_copies.values().find(|it| it.commit.start == start).filter(is_here)
    }

    fn note_commit_copy(&mut self, offset: u32, bytes: &[u8]) {
        let secret = self.file.folder.secret;
        let Some(commit_copy) = CommitCopy::parse(secret, self.file.at(offset), bytes) else {
            let faulty = FaultyCopy::new(secret, self.file.at(offset), bytes);
            return self.faulty_copies.extend(faulty.map(|it| (offset, it.commit_start())));
        };
        self.add_commit_copy(offset, commit_copy);
    }

    fn add_commit_copy(&mut self, offset: u32, commit_copy: CommitCopy) {
        let (secret, segment) = (self.file.folder.secret, self.file.segment);
        self.faulty_copies.remove(&offset);
        if let Some(head) = commit_copy.head(secret, segment)
            && u64::from(commit_copy.commit.end) <= self.size
        {
            self.durable_end = self.durable_end.max(head.durable_end(commit_copy.commit.start));
        }
        self.commit_copies.insert(offset, commit_copy);
    }

    /// For a faulty commit without a sound copy. It fails if both are damaged beyond mending, since readers may have
    /// seen that commit. Beside a writer, a faulty copy may only be in the middle of its write.
    fn mend_commit_copy(&mut self, start: u32) -> Result<(), LogError> {
        if !self.puts_back || self.is_beside_writer || self.commit_copy_of(start).is_some() {
            return Ok(());
        }
        let file = self.file;
        let others = self.faulty_copies.iter().filter(|(_, of)| of.is_none_or(|it| it == start));
        for offset in Vec::from_iter(others.map(|(&offset, _)| offset)) {
            let slot = file.read(offset, MOST_SLOT_BYTES)?;
            let Some(faulty) = FaultyCopy::new(file.folder.secret, file.at(offset), &slot) else {
                continue;
            };
            let Some(len) = faulty.commit_bytes(start) else { continue };
            let commit = self.bytes(start, len)?;
            match faulty.mend(start, &commit) {
                Some(commit_copy) => self.add_commit_copy(offset, commit_copy),
                // A commit that is known to be durable is not discarded, and its sound records stay readable.
                None if start < self.durable_end => {}
                None if commit.len() >= len && faulty.is_damaged(start, &commit) => {
                    return Err(file.folder.damaged(file.at(start)));
                }
                None => {}
            }
        }
        self.may_be_whole |= self.commit_copy_of(start).is_some();
        Ok(())
    }

    /// No checksum shows that a commit copy was misread, since a slot may be empty or torn.
    fn read_ring_again(&mut self) -> Result<(), LogError> {
        let Some(ring) = self.ring else { return Ok(()) };
        let bytes = self.file.read(ring.start, ring.shape.bytes())?;
        let slot_bytes = ring.shape.slot_bytes();
        for (offset, slot) in ring.offsets().step_by(slot_bytes).zip(bytes.chunks(slot_bytes)) {
            if !self.commit_copies.contains_key(&offset) {
                self.note_commit_copy(offset, slot);
            }
        }
        Ok(())
    }

    /// The ring, if it is before `end`. Its next slot is the one after the last kept commit's.
    pub fn ring(&self) -> Option<Ring> {
        let mut ring = self.ring.filter(|ring| ring.start < self.end)?;
        let kept = self.commit_copies.iter().filter(|(_, it)| it.commit.start < self.end);
        if let Some((&last, _)) = kept.max_by_key(|(_, it)| it.commit.start) {
            ring.go_on_after(last);
        }
        Some(ring)
    }

    /// The offsets of the copies of commits from `end` on. They would speak for whatever is there next.
    pub fn stale_commit_copies(&self) -> impl Iterator<Item = u32> {
        let sound = self.commit_copies.iter().map(|(&at, it)| (at, Some(it.commit.start)));
        let all = sound.chain(self.faulty_copies.iter().map(|(&at, &start)| (at, start)));
        all.filter(|&(_, start)| start >= Some(self.end)).map(|(at, _)| at)
    }

    /// Takes in the commit at `end`, if all its heads and metas are sound. A drive can misread what it
    /// holds intact, so a fault counts only if a second read shows one too.
    fn walk_commit(&mut self) -> Result<bool, LogError> {
        let start = self.end;
        let mut read = self.read_commit()?;
        if read.is_none_or(|(_, blobs_match)| !blobs_match) {
            self.index.truncate(start);
            (self.size, self.chunk) = (self.file.size()?, Bytes::new());
            read = self.read_commit()?;
        }
        if read.is_none_or(|(_, blobs_match)| !blobs_match) {
            self.mend_commit_copy(start)?;
            if self.may_be_in_flight(start) {
                (read, self.may_be_whole) = (None, false);
            } else if let Some(next) = self.put_back(read.is_none())? {
                read = Some((next, true));
            }
        }
        let Some((next, blobs_match)) = read else {
            self.index.truncate(start);
            return Ok(false);
        };
        self.with_bad_blob.extend((!blobs_match && !self.may_be_whole).then_some(start));
        self.end = next;
        Ok(true)
    }

    /// Whether the commit has a copy that is written at the same time, and nothing shows that its write has ended.
    fn may_be_in_flight(&self, start: u32) -> bool {
        self.is_beside_writer
            && start >= self.durable_end
            && !self.with_receipt.contains(&start)
            && self.commit_copy_of(start).is_some_and(|it| it.is_full)
    }

    /// Indexes the faulty commit at `end` from its copy, if that is full. Returns where the next one starts.
    fn put_back(&mut self, had_bad_heads: bool) -> Result<Option<u32>, LogError> {
        let (file, start) = (self.file, self.end);
        let copy = self.commit_copy_of(start).filter(|it| self.puts_back && it.is_full);
        let Some(commit_copy) = copy.cloned() else { return Ok(None) };
        let len = commit_copy.commit.len();
        let stored = self.bytes(start, len)?;
        // What the drive can't read now may be whole, and must not be overwritten.
        let is_unreadable = |&at: &u32| {
            commit_copy.commit.contains(&at)
                && self.ring.is_none_or(|it| !it.offsets().contains(&at))
        };
        let Some(stored) = stored.get(..len).filter(|_| !self.unreadable.iter().any(is_unreadable))
        else {
            return Ok(None);
        };
        let mut commit = stored.to_vec();
        self.index.truncate(start);
        let walked = commit_copy.copy_to(&mut commit).and_then(|()| {
            let head = CommitHead::parse(file.folder.secret, file.at(start), &commit)?;
            self.durable_end = self.durable_end.max(head.durable_end(start));
            self.walk_records(&head, commit.get(..head.len as usize)?)
        });
        walked.ok_or_else(|| file.folder.damaged(file.at(start)))?;
        self.bad_blobs
            .iter()
            .for_each(|at| RecordKind::Torn.mark(&mut commit[(at - start) as usize..]));
        let blocks = (start..).step_by(BLOCK_BYTES).zip(commit.chunks(BLOCK_BYTES));
        let changed = blocks.zip(stored.chunks(BLOCK_BYTES)).filter(|((_, new), old)| new != old);
        self.put_back.push(PutBack {
            start,
            had_bad_heads,
            blocks: changed
                .map(|((at, new), _)| (file.at(at), Bytes::copy_from_slice(new)))
                .collect(),
            torn: self.bad_blobs.iter().map(|&at| file.at(at)).collect(),
        });
        Ok(Some(commit_copy.commit.end))
    }

    /// Indexes the commit at `end`. Returns where the next one starts, and whether its blobs are sound.
    fn read_commit(&mut self) -> Result<Option<(u32, bool)>, LogError> {
        let start = self.end;
        let head = self.head(start)?;
        let len = head.as_ref().map_or(COMMIT_HEAD_BYTES as u32, |head| head.len);
        let bytes = self.bytes(start, len as usize)?;
        let blocks = start..start.saturating_add(len);
        let walked = head.and_then(|head| {
            let padded = head.len.checked_next_multiple_of(BLOCK_BYTES as u32)?;
            let next = padded.checked_add(start).filter(|&next| next > start)?;
            Some((next, self.walk_records(&head, bytes.get(..head.len as usize)?)?))
        });
        self.may_be_whole = self.with_receipt.contains(&start)
            || self.commit_copy_of(start).is_some()
            || self.unreadable.iter().any(|at| blocks.contains(at));
        Ok(walked)
    }

    /// Indexes a commit's records, and returns whether its blobs are sound too.
    fn walk_records(&mut self, head: &CommitHead, commit: &[u8]) -> Option<bool> {
        let secret = self.file.folder.secret;
        let (mut done, mut sums) = (COMMIT_HEAD_BYTES, Vec::new());
        self.bad_blobs.clear();
        while done < commit.len() {
            let position = self.file.at(self.end + done as u32);
            let record = RecordHead::parse(secret, position, &commit[done..])?;
            let blob = commit[done..].get(record.blob_range())?;
            sums.extend(record.sum.to_le_bytes());
            done += record.blob_range().end;
            if record.kind == RecordKind::Ring {
                let shape = borsh::from_slice(record.meta).ok()?;
                let ring = *self.ring.insert(Ring::ending_at(self.end + done as u32, shape)?);
                for offset in ring.offsets().step_by(shape.slot_bytes()) {
                    self.note_commit_copy(
                        offset,
                        commit.get(offset.checked_sub(self.end)? as usize..)?,
                    );
                }
                continue;
            }
            match record.kind {
                RecordKind::Torn => self.called_torn.push(position),
                _ if record.matches(secret, position, blob) => {}
                _ => self.bad_blobs.push(position.offset()),
            }
            let is_checkpoint = position.offset() as usize == COMMIT_HEAD_BYTES;
            if is_checkpoint {
                self.follows_unsynced = record.meta == FOLLOWS_UNSYNCED;
                self.previous_end = head.previous.end;
            } else {
                self.index.push(position.offset(), record.meta);
            }
        }
        (secret.sum(self.file.at(self.end), &sums) == head.records_sum)
            .then_some(self.bad_blobs.is_empty())
    }

    fn find_heads(&mut self) -> Result<(), LogError> {
        let size = u32::try_from(self.size).unwrap_or(u32::MAX);
        self.torn_heads.clear();
        for offset in (self.end..size).step_by(BLOCK_BYTES) {
            if self.head(offset)?.is_some() {
                self.torn_heads.push(offset);
            }
            let block = self.bytes(offset, COMMIT_HEAD_BYTES)?;
            let len = CommitCopy::stated_len(self.file.folder.secret, &block).unwrap_or(0);
            let bytes = self.bytes(offset, len)?;
            self.note_commit_copy(offset, &bytes);
        }
        Ok(())
    }

    /// Takes all that was walked for the torn tail.
    pub fn discard(&mut self) -> Result<(), LogError> {
        self.end = 0;
        self.find_heads()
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
