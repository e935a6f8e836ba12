//! Finds out what a folder holds, and for a writer makes that durable and mends a torn tail.
//! Readers and writers get the same verdict.

use crate::commit_copy::Ring;
use crate::folder::{Folder, SegmentFile, list_segments};
use crate::format::Extent;
use crate::index::Index;
use crate::scan::{Scan, stored_index};
use crate::{BLOCK_BYTES, Blocks, LogError, Position, receipts};

#[derive(Clone, Copy, PartialEq)]
pub enum Access {
    Read,
    Write,
}

#[derive(Default)]
pub struct Found {
    pub oldest: u64,
    pub newest: Option<Newest>,
    /// The next segment's file, if it is there.
    pub spare: Option<SegmentFile>,
    pub has_receipts: bool,
    /// The records whose blobs may be torn, and that the saved list may not have yet.
    pub torn_blobs: Vec<Position>,
    /// The newest segment's other records that were once torn.
    pub once_torn: Vec<Position>,
}

pub struct Newest {
    pub file: SegmentFile,
    pub end: u32,
    pub index: Index,
    pub ring: Option<Ring>,
}

pub fn recover(folder: &Folder, access: Access) -> Result<Found, LogError> {
    // These come first, so that beside a running writer they name only commits that the scan finds whole.
    let receipts = receipts::Stored::read(folder)?;
    let mut listed = list_segments(&*folder.disk)?;
    let mut unstarted = Vec::new();
    let (mut newest, mut torn) = (None, Vec::new());
    let (mut stale, mut mends, mut put_back) = (Vec::new(), Vec::new(), Vec::new());
    let (mut torn_blobs, mut once_torn) = (Vec::new(), Vec::new());
    let open = |segment: u32| {
        let file = folder.segment(segment.into())?;
        // A killed process leaves writes that can be read, and that a power cut would still take.
        if access == Access::Write {
            file.sync()?;
        }
        Ok::<_, LogError>(file)
    };
    while let Some(segment) = listed.pop() {
        let file = open(segment)?;
        let mut scan = Scan::of_newest(&file, &receipts)?;
        // Its first commit may have reached the disk while the last one of the segment before did not.
        if scan.end > 0
            && scan.follows_unsynced
            && scan.durable_end == 0
            && let Some(&before) = listed.last().filter(|&&before| before + 1 == segment)
        {
            let earlier_file = open(before)?;
            let mut earlier = Scan::of_newest(&earlier_file, &receipts)?;
            match earlier.end < scan.previous_end {
                true => scan.discard()?,
                false => {
                    put_back.extend(earlier.take_put_back());
                    let is_unvouched = |it: &&Position| it.offset() >= earlier.durable_end;
                    torn_blobs.extend(earlier.called_torn.iter().filter(is_unvouched));
                }
            }
        }
        put_back.extend(scan.take_put_back());
        // The list is saved before any commit vouches for a torn one.
        once_torn.extend(scan.called_torn.extract_if(.., |it| it.offset() < scan.durable_end));
        torn_blobs.append(&mut scan.called_torn);
        for offset in scan.stale_commit_copies() {
            match offset < scan.end {
                true => mends.push((file.at(offset), vec![0; BLOCK_BYTES].into())),
                false => stale.push((file.clone(), offset)),
            }
        }
        let ring = scan.ring();
        let Scan { end, index, torn_heads, .. } = scan;
        torn.extend(torn_heads.into_iter().rev().map(|offset| (file.clone(), offset)));
        if end > 0 {
            newest = Some(Newest { file, end, index, ring });
            break;
        }
        unstarted.push(file);
    }

    let next = newest.as_ref().map_or(0, |newest| newest.file.segment + 1);
    let mut sealed = listed.into_iter().map(u64::from).peekable();
    let oldest = sealed.peek().copied().unwrap_or(next.saturating_sub(1));
    if let Some(missing) = (oldest..next.saturating_sub(1)).find(|&it| sealed.next() != Some(it)) {
        return Err(folder.damaged(Position::start_of(missing)));
    }
    // If N has been removed, or cut short of its first commit, the log is rolled back, and the spare that was made for N + 1 is left over.
    let is_emptied = match &unstarted[..] {
        [_, file] => {
            let first_bytes = file.commit_head(0)?.map_or(BLOCK_BYTES as u32, |head| head.len);
            file.segment == next && file.size()? < first_bytes.into()
        }
        [_] => newest.is_some(),
        _ => false,
    };
    let is_unused = torn.iter().all(|(file, _)| file.segment == next);
    let left_over =
        (is_emptied && unstarted[0].segment == next + 1 && is_unused).then(|| unstarted.remove(0));
    // A file for segment N + 1 is made only once N is durable.
    if unstarted.iter().any(|file| file.segment > next) {
        let lost = if newest.is_some() { next } else { unstarted[unstarted.len() - 1].segment };
        return Err(folder.damaged(Position::start_of(lost)));
    }
    let spare = unstarted.pop();
    // The index of segment N - 1 is also written only once N is durable, so an N that seems unused was
    // overwritten. If N's file is gone or cut short, the log has only been rolled back.
    let has_index = match &newest {
        Some(Newest { file, end, index, .. }) => {
            stored_index(file, Extent { end: *end, index_bytes: index.stored_bytes() as u32 })?
                .is_some()
        }
        None => false,
    };
    if let Some(spare) = &spare
        && has_index
        && spare.size()? >= BLOCK_BYTES as u64
        && torn.is_empty()
        // A running writer may have started it since it was read. The reader then sees the log as it was.
        && (access == Access::Write || spare.commit_head(0)?.is_none())
    {
        return Err(folder.damaged(Position::start_of(next)));
    }

    if access == Access::Write {
        if let Some(file) = left_over {
            tracing::warn!(file = %folder.path(next).display(), "the newest segment is empty or gone; going on without it");
            folder.remove(file.segment)?;
            folder.sync()?;
        }
        // These go first, or a crash in between would leave an erased commit with its copy.
        let end = newest.as_ref().map_or(Position::default(), |newest| newest.file.at(newest.end));
        receipts.erase_from(folder, end)?;
        stale.iter().try_for_each(|(file, offset)| erase_block(file, *offset))?;
        // After a rollback, that index would make the next unused file pass for an overwritten one.
        if let Some(Newest { file, end, .. }) = newest.as_ref().filter(|_| has_index) {
            erase_block(file, *end)?;
        }
        torn.iter().try_for_each(|(file, offset)| erase_torn_commit(file, *offset))?;
    }
    torn_blobs.extend(put_back.iter().flat_map(|it| &it.torn));
    folder.mends.add(put_back.into_iter().flat_map(|it| it.blocks).chain(mends));
    Ok(Found { oldest, newest, spare, has_receipts: receipts.has_file(), torn_blobs, once_torn })
}

/// Without its head, no later write that is torn in turn can make a torn commit whole, and no
/// new commit can lead up to one that was discarded. The last goes first, so a crash here changes no verdict.
fn erase_torn_commit(file: &SegmentFile, offset: u32) -> Result<(), LogError> {
    tracing::warn!(file = %file.folder.path(file.segment).display(), offset, "discarding a commit of a torn tail");
    erase_block(file, offset)
}

/// Nothing from this block on is needed.
fn erase_block(file: &SegmentFile, offset: u32) -> Result<(), LogError> {
    if u64::from(offset) + BLOCK_BYTES as u64 <= file.size()? {
        match file.write_durably(offset, &Blocks::zeroed(BLOCK_BYTES)) {
            // A copy-on-write file system needs room even to overwrite.
            Err(LogError::Full { .. }) => {}
            written => return written,
        }
    }
    file.truncate(file.size()?.min(offset.into()))?;
    file.sync()
}
