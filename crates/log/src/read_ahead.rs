//! Reads segments in chunks that suit the way they are being read.
//!
//! Direct I/O gets no help from the kernel here. A lone read takes little more than it needs.
//! Reading on, in either direction, doubles each chunk. Once forward chunks are full-sized, threads
//! fetch the next ones, across the ends of segments too, while the caller works through the last.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, mpsc};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::cache::{BySegment, Recent};
use crate::disk::BULK_READ_BYTES;
use crate::folder::{Folder, SegmentFile};
use crate::{BLOCK_BYTES, LogError, Position};

/// Enough for a usual record.
const LEAST_CHUNK_BYTES: usize = 40 << 10;
/// A cache with no room for chunks of this size belongs to a log too small to need threads.
const LEAST_FETCHED_BYTES: usize = 1 << 20;
/// Backward chunks stop at this part of a full one: about what a peer asks for at a time.
const BACKWARD_SHARE: usize = 4;
const MOST_CHUNKS: usize = 64;
const CHUNKS_AHEAD: usize = 2;
/// Each has one read in flight, and a commit may have to wait behind them all.
const FETCHERS: usize = 2;
const WAITING_FETCHES: usize = 8;

/// Room for every chunk that can be kept.
pub const AMPLE_CACHE_BYTES: usize = MOST_CHUNKS * BULK_READ_BYTES;

pub struct ReadAhead {
    chunks: Arc<Chunks>,
    /// Started when first needed. They end when this is dropped.
    fetchers: OnceLock<mpsc::SyncSender<Fetch>>,
}

struct Chunks {
    folder: Folder,
    cache_bytes: usize,
    full_chunk_bytes: usize,
    kept: Mutex<Recent<Arc<Chunk>>>,
    /// Where sealed segments' commits end. It only steers fetching.
    sealed_ends: Mutex<BySegment<u32, 16>>,
}

/// Whoever needs it first reads it, and anyone else waits for that.
struct Chunk {
    start: Position,
    len: usize,
    bytes: OnceLock<Result<Bytes, LogError>>,
    /// Set in a long run of reads, until the first use of this chunk has asked for the next ones.
    leads_on: AtomicBool,
}

/// A request for the chunks from `from` on.
struct Fetch {
    from: Position,
    durable_end: Position,
}

impl Chunk {
    fn offset(&self) -> usize {
        self.start.offset() as usize
    }

    fn end(&self) -> Position {
        advanced(self.start, self.len)
    }

    fn holds(&self, position: Position) -> bool {
        (self.start..self.end()).contains(&position)
            && !self.bytes.get().is_some_and(Result::is_err)
    }

    fn load(&self, file: &SegmentFile) -> &Result<Bytes, LogError> {
        self.bytes.get_or_init(|| file.read(self.start.offset(), self.len))
    }
}

impl ReadAhead {
    pub fn new(folder: Folder, cache_bytes: usize) -> Self {
        // The chunk in use, the one before it, and those ahead.
        let room =
            (cache_bytes / (2 + CHUNKS_AHEAD)).clamp(BACKWARD_SHARE * BLOCK_BYTES, BULK_READ_BYTES);
        let chunks = Chunks {
            folder,
            cache_bytes,
            full_chunk_bytes: 1 << room.ilog2(),
            kept: Mutex::default(),
            sealed_ends: Mutex::default(),
        };
        Self { chunks: Arc::new(chunks), fetchers: OnceLock::new() }
    }

    /// At least `len` bytes from `position`, unless the file or the log ends first. Bytes from
    /// `durable_end` on will change, so they are never read. `file` is called only if the disk must
    /// be waited for.
    pub fn bytes_at(
        &self,
        position: Position,
        len: usize,
        durable_end: Position,
        file: impl Fn() -> Result<SegmentFile, LogError>,
    ) -> Result<Bytes, LogError> {
        let len = len.min(readable_bytes(position, durable_end));
        let first = self.rest_of_chunk(position, len, durable_end, &file)?;
        if first.len() >= len {
            return Ok(first);
        }
        let mut joined = Vec::with_capacity(len);
        joined.extend_from_slice(&first);
        while let lacking @ 1.. = len - joined.len() {
            let next = advanced(position, joined.len());
            let more = self.rest_of_chunk(next, lacking, durable_end, &file)?;
            if more.is_empty() {
                break;
            }
            joined.extend_from_slice(&more[..lacking.min(more.len())]);
        }
        Ok(joined.into())
    }

    pub fn forget_old_chunks(&self) {
        self.chunks.shrink(&mut self.chunks.kept.lock());
    }

    /// Empty only at the end of the file.
    fn rest_of_chunk(
        &self,
        position: Position,
        wanted: usize,
        durable_end: Position,
        file: impl Fn() -> Result<SegmentFile, LogError>,
    ) -> Result<Bytes, LogError> {
        let chunk = self.chunks.find_or_plan(position, wanted, durable_end);
        if chunk.leads_on.swap(false, Ordering::Relaxed) {
            let fetchers = self.fetchers.get_or_init(|| start_fetchers(&self.chunks));
            // If they are busy or fail, each chunk's reader loads it.
            _ = fetchers.try_send(Fetch { from: chunk.end(), durable_end });
        }
        let loaded = match chunk.bytes.get() {
            Some(loaded) => loaded,
            None => chunk.load(&file()?),
        };
        let bytes = loaded.as_ref().map_err(LogError::clone)?;
        Ok(bytes.slice(bytes.len().min(position.offset() as usize - chunk.offset())..))
    }
}

impl Chunks {
    fn find_or_plan(&self, position: Position, wanted: usize, durable_end: Position) -> Arc<Chunk> {
        let mut kept = self.kept.lock();
        if let Some(chunk) = kept.renew(|chunk| chunk.holds(position), self.folder.disk.now()) {
            return chunk.clone();
        }
        let (segment, offset) = (position.segment(), position.offset() as usize);
        let near = || kept.values().filter(|chunk| chunk.start.segment() == segment);
        let before =
            near().filter(|it| (it.len..=2 * it.len).contains(&offset.wrapping_sub(it.offset())));
        let after = near().filter(|it| (1..=it.len).contains(&it.offset().wrapping_sub(offset)));
        let block = offset / BLOCK_BYTES * BLOCK_BYTES;
        let (start, len) = match (before.map(|it| it.len).max(), after.min_by_key(|it| it.start)) {
            (None, Some(after)) => {
                let len = (2 * after.len).min(self.full_chunk_bytes / BACKWARD_SHARE);
                let start = after.offset().saturating_sub(len).min(block);
                (start, after.offset() - start)
            }
            (Some(len), _) if len > self.full_chunk_bytes / 4 => (block, self.full_chunk_bytes),
            (Some(len), _) => (block, 2 * len),
            (None, None) => (block, LEAST_CHUNK_BYTES.min(self.full_chunk_bytes)),
        };
        let in_long_run = start == block && len == self.full_chunk_bytes;
        let (len, start) = (len.max(offset + wanted - start), Position::new(segment, start as u32));
        self.plan(&mut kept, start, len.min(readable_bytes(start, durable_end)), in_long_run)
    }

    fn plan(
        &self,
        kept: &mut Recent<Arc<Chunk>>,
        start: Position,
        len: usize,
        in_long_run: bool,
    ) -> Arc<Chunk> {
        let leads_on = in_long_run
            && self.full_chunk_bytes >= LEAST_FETCHED_BYTES
            && self.folder.disk.allows_threads();
        let len = len.next_multiple_of(BLOCK_BYTES);
        let chunk =
            Arc::new(Chunk { start, len, bytes: OnceLock::new(), leads_on: leads_on.into() });
        kept.push(chunk.clone(), len, self.folder.disk.now());
        self.shrink(kept);
        chunk
    }

    fn shrink(&self, kept: &mut Recent<Arc<Chunk>>) {
        kept.shrink(self.cache_bytes, MOST_CHUNKS, self.folder.disk.now());
    }

    /// Loads those of the next chunks that no one has planned yet.
    fn fetch(&self, Fetch { mut from, durable_end }: Fetch) -> Result<(), LogError> {
        for _ in 0..CHUNKS_AHEAD {
            let mut end = self.end_of_commits(from.segment(), durable_end)?;
            if from >= end && end != durable_end {
                from = Position::start_of(from.segment() + 1);
                end = self.end_of_commits(from.segment(), durable_end)?;
            }
            let len = readable_bytes(from, end).min(self.full_chunk_bytes);
            // A reader this close to the end finds the rest among the newest blobs.
            if end == durable_end && len < self.full_chunk_bytes {
                break;
            }
            let mut kept = self.kept.lock();
            if let Some(planned) = kept.values().find(|chunk| chunk.holds(from)) {
                from = planned.end();
                continue;
            }
            // Or several runs at once would push out each other's chunks before their use.
            let unused = kept.values().filter(|chunk| chunk.leads_on.load(Ordering::Relaxed));
            if unused.map(|chunk| chunk.len).sum::<usize>() + len > self.cache_bytes / 2 {
                break;
            }
            let chunk = self.plan(&mut kept, from, len, true);
            drop(kept);
            chunk.load(&self.folder.segment(from.segment())?);
            from = chunk.end();
        }
        Ok(())
    }

    fn end_of_commits(&self, segment: u64, durable_end: Position) -> Result<Position, LogError> {
        if segment >= durable_end.segment() {
            return Ok(durable_end);
        }
        let known = self.sealed_ends.lock().get(segment);
        let end = match known {
            Some(end) => end,
            None => {
                let end = self.folder.extent(segment)?.end;
                self.sealed_ends.lock().insert(segment, end);
                end
            }
        };
        Ok(Position::new(segment, end))
    }
}

/// Stays in the segment.
fn advanced(position: Position, bytes: usize) -> Position {
    let offset = u32::try_from(position.offset() as usize + bytes).unwrap_or(u32::MAX);
    Position::new(position.segment(), offset)
}

/// How far it is from `position` to `end`, or to the last offset of a segment before that.
fn readable_bytes(position: Position, end: Position) -> usize {
    let last = if position.segment() < end.segment() { u32::MAX } else { end.offset() };
    last.saturating_sub(position.offset()) as usize
}

fn start_fetchers(chunks: &Arc<Chunks>) -> mpsc::SyncSender<Fetch> {
    let (sender, receiver) = mpsc::sync_channel(WAITING_FETCHES);
    let receiver = Arc::new(Mutex::new(receiver));
    for _ in 0..FETCHERS {
        let (chunks, receiver) = (chunks.clone(), receiver.clone());
        let requests = std::iter::from_fn(move || receiver.lock().recv().ok());
        // A reader meets the same error, and reports it.
        let work = move || requests.for_each(|fetch| _ = chunks.fetch(fetch));
        _ = std::thread::Builder::new().name("log-read-ahead".into()).spawn(work);
    }
    sender
}
