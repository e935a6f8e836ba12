//! Reads segments in chunks, since direct I/O gets no help from the kernel.
//!
//! A caller that knows what it will need says so, and threads fetch just that while it works.
//! Otherwise a lone read takes little more than it needs, and reading on, in either direction,
//! doubles each chunk.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak, mpsc};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::cache::Recent;
use crate::disk::{BULK_READ_BYTES, memory_for_read};
use crate::folder::{Folder, SegmentFile};
use crate::{BLOCK_BYTES, LogError, Position};

/// Enough for a usual record. A gap up to this long costs less to read than to skip.
const LEAST_CHUNK_BYTES: usize = 40 << 10;
/// The most that is read on a guess: about what a peer asks for at a time.
const MOST_GUESSED_BYTES: usize = 512 << 10;
/// A smaller cache belongs to a log too small to need threads.
const LEAST_CACHE_BYTES_TO_FETCH: usize = 4 * BULK_READ_BYTES;
const MOST_CHUNKS: usize = 512;
/// Each has one read in flight, and a commit may have to wait behind them all.
const FETCHERS: usize = 3;

/// For a reader that has no memory limit to keep.
pub const AMPLE_CACHE_BYTES: usize = 64 << 20;

pub struct ReadAhead {
    folder: Folder,
    cache_bytes: usize,
    chunks: Mutex<Recent<Arc<Chunk>>>,
    /// Started when first needed. They end when this is dropped.
    fetchers: OnceLock<mpsc::SyncSender<Weak<Chunk>>>,
}

/// Whoever needs it first reads it, and anyone else waits for that.
struct Chunk {
    start: Position,
    len: usize,
    bytes: OnceLock<Result<Bytes, LogError>>,
    is_used: AtomicBool,
}

impl Chunk {
    fn offset(&self) -> usize {
        self.start.offset() as usize
    }

    fn holds(&self, position: Position) -> bool {
        (self.start..advanced(self.start, self.len)).contains(&position)
            && !self.bytes.get().is_some_and(Result::is_err)
    }

    fn load(&self, file: &SegmentFile) -> &Result<Bytes, LogError> {
        self.bytes.get_or_init(|| file.read_gently(self.start.offset(), self.len))
    }
}

impl ReadAhead {
    pub fn new(folder: Folder, cache_bytes: usize) -> Self {
        Self { folder, cache_bytes, chunks: Mutex::default(), fetchers: OnceLock::new() }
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
        // Empty only at the end of the file.
        let rest_of_chunk = |position: Position, wanted| {
            let chunk = self.find_or_guess(position, wanted, durable_end);
            chunk.is_used.store(true, Ordering::Relaxed);
            let loaded = match chunk.bytes.get() {
                Some(loaded) => loaded,
                None => chunk.load(&file()?),
            };
            let bytes = loaded.as_ref().map_err(LogError::clone)?;
            Ok(bytes.slice(bytes.len().min(position.offset() as usize - chunk.offset())..))
        };
        let len = len.min(readable_bytes(position, durable_end));
        let first: Bytes = rest_of_chunk(position, len)?;
        if first.len() >= len {
            return Ok(first);
        }
        let mut joined = Vec::with_capacity(len);
        joined.extend_from_slice(&first);
        while let lacking @ 1.. = len - joined.len() {
            let more = rest_of_chunk(advanced(position, joined.len()), lacking)?;
            if more.is_empty() {
                break;
            }
            joined.extend_from_slice(&more[..lacking.min(more.len())]);
        }
        Ok(joined.into())
    }

    pub fn can_fetch(&self) -> bool {
        self.cache_bytes >= LEAST_CACHE_BYTES_TO_FETCH && self.folder.disk.allows_threads()
    }

    /// Starts to read these positions and lengths, as far as there is room.
    pub fn fetch(&self, mut wanted: Vec<(Position, usize)>, durable_end: Position) {
        wanted.sort_unstable();
        let mut chunks = self.chunks.lock();
        let mut spans: Vec<Range<Position>> = Vec::new();
        for (position, len) in wanted {
            let end = advanced(position, len.min(readable_bytes(position, durable_end)));
            if chunks.values().any(|it| it.holds(position) && end <= advanced(it.start, it.len)) {
                continue;
            }
            match spans.last_mut() {
                Some(last)
                    if position <= advanced(last.end, LEAST_CHUNK_BYTES)
                        && end <= advanced(last.start, BULK_READ_BYTES) =>
                {
                    last.end = last.end.max(end);
                }
                _ => spans.push(block_of(position)..end),
            }
        }
        // Or many readers at once would push out each other's chunks before their use.
        let unused = chunks.values().filter(|chunk| !chunk.is_used.load(Ordering::Relaxed));
        let mut unused_bytes: usize = unused.map(|chunk| chunk.len).sum();
        for span in spans {
            let len = readable_bytes(span.start, span.end);
            unused_bytes += len;
            if unused_bytes > self.cache_bytes / 4 * 3 {
                break;
            }
            let fetchers = self.fetchers.get_or_init(|| start_fetchers(&self.folder));
            // If they are busy or fail, the chunk's reader loads it.
            _ = fetchers.try_send(Arc::downgrade(&self.plan(&mut chunks, span.start, len)));
        }
    }

    pub fn forget_old_chunks(&self) {
        self.shrink(&mut self.chunks.lock());
    }

    fn find_or_guess(&self, position: Position, wanted: usize, end: Position) -> Arc<Chunk> {
        let mut chunks = self.chunks.lock();
        let last = advanced(position, wanted.saturating_sub(1));
        let found = chunks.values().rev().find(|chunk| chunk.holds(position) && chunk.holds(last));
        if let Some(chunk) = found.or_else(|| chunks.values().find(|chunk| chunk.holds(position))) {
            return chunk.clone();
        }
        let (offset, block) = (position.offset() as usize, block_of(position).offset() as usize);
        let near = || chunks.values().filter(|chunk| chunk.start.segment() == position.segment());
        let before = near().filter(|it| offset.wrapping_sub(it.offset()) <= 2 * it.len);
        let after = near().filter(|it| it.offset().wrapping_sub(offset) <= it.len);
        let bounded = |len: usize| len.min(MOST_GUESSED_BYTES).min(self.cache_bytes / 4);
        let (start, len) = match (before.map(|it| it.len).max(), after.min_by_key(|it| it.start)) {
            (Some(len), _) => (block, bounded(2 * len)),
            (None, Some(after)) => {
                let start = after.offset().saturating_sub(bounded(2 * after.len)).min(block);
                (start, after.offset() - start)
            }
            (None, None) => (block, bounded(LEAST_CHUNK_BYTES)),
        };
        let end_offset = (start + len).max(offset + wanted);
        let start = block_of(Position::new(position.segment(), start as u32));
        let len = (end_offset - start.offset() as usize).min(readable_bytes(start, end));
        self.plan(&mut chunks, start, len)
    }

    fn plan(&self, chunks: &mut Recent<Arc<Chunk>>, start: Position, len: usize) -> Arc<Chunk> {
        let len = len.next_multiple_of(BLOCK_BYTES);
        let chunk = Arc::new(Chunk { start, len, bytes: OnceLock::new(), is_used: false.into() });
        chunks.push(chunk.clone(), memory_for_read(len), self.folder.disk.now());
        self.shrink(chunks);
        chunk
    }

    fn shrink(&self, chunks: &mut Recent<Arc<Chunk>>) {
        chunks.shrink(self.cache_bytes, MOST_CHUNKS, self.folder.disk.now());
    }
}

fn block_of(position: Position) -> Position {
    Position::new(position.segment(), position.offset() / BLOCK_BYTES as u32 * BLOCK_BYTES as u32)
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

fn start_fetchers(folder: &Folder) -> mpsc::SyncSender<Weak<Chunk>> {
    let (sender, receiver) = mpsc::sync_channel::<Weak<Chunk>>(MOST_CHUNKS);
    let receiver = Arc::new(Mutex::new(receiver));
    for _ in 0..FETCHERS {
        let (folder, receiver) = (folder.clone(), receiver.clone());
        let planned = std::iter::from_fn(move || receiver.lock().recv().ok());
        let fetch = move || {
            for chunk in planned.filter_map(|chunk| chunk.upgrade()) {
                if !chunk.is_used.load(Ordering::Relaxed)
                    && let Ok(file) = folder.segment(chunk.start.segment())
                {
                    chunk.load(&file);
                }
            }
        };
        _ = std::thread::Builder::new().name("log-read-ahead".into()).spawn(fetch);
    }
    sender
}
