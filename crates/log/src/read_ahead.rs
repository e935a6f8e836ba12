//! Reads segments in chunks that suit the way they are being read.
//!
//! Direct I/O gets no help from the kernel here. A lone read takes little more than it needs.
//! Reading on in order doubles each chunk, and once they are full-sized a thread fetches the next
//! while the caller works through the last.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, mpsc};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::cache::Recent;
use crate::folder::{Folder, SegmentFile};
use crate::{BLOCK_BYTES, LogError, Position};

/// Enough for a usual record. Chunks that are fetched ahead overlap by this much.
const LEAST_CHUNK_BYTES: usize = 40 << 10;

/// A commit may have to wait behind one such read, and larger ones are no faster.
const MOST_CHUNK_BYTES: usize = 1 << 20;

const MOST_CHUNKS: usize = 64;

/// Room for every chunk that can be kept.
pub const AMPLE_CACHE_BYTES: usize = MOST_CHUNKS * MOST_CHUNK_BYTES;

pub struct ReadAhead {
    folder: Folder,
    cache_bytes: usize,
    chunks: Mutex<Recent<Arc<Chunk>>>,
    /// Started when first needed. It ends when this is dropped.
    fetcher: OnceLock<Option<mpsc::SyncSender<Arc<Chunk>>>>,
}

/// Whoever needs it first reads it, and anyone else waits for that.
struct Chunk {
    start: Position,
    len: usize,
    bytes: OnceLock<Result<Bytes, LogError>>,
    has_successor: AtomicBool,
}

impl Chunk {
    fn offset(&self) -> usize {
        self.start.offset() as usize
    }

    fn has_failed(&self) -> bool {
        self.bytes.get().is_some_and(Result::is_err)
    }

    fn load(&self, file: &SegmentFile) -> &Result<Bytes, LogError> {
        self.bytes.get_or_init(|| file.read(self.start.offset(), self.len))
    }
}

impl ReadAhead {
    pub fn new(folder: Folder, cache_bytes: usize) -> Self {
        Self { folder, cache_bytes, chunks: Mutex::default(), fetcher: OnceLock::new() }
    }

    /// At least `len` bytes from `position`, unless the file or `readable_end` comes first.
    /// `file` is called only if the disk must be waited for.
    pub fn bytes_at(
        &self,
        position: Position,
        len: usize,
        readable_end: u32,
        file: impl FnOnce() -> Result<SegmentFile, LogError>,
    ) -> Result<Bytes, LogError> {
        let chunk = self.chunk_for(position, len, readable_end as usize);
        if chunk.len >= MOST_CHUNK_BYTES && !chunk.has_successor.swap(true, Ordering::Relaxed) {
            self.fetch_after(&chunk, readable_end as usize);
        }
        let loaded = match chunk.bytes.get() {
            Some(loaded) => loaded,
            None => chunk.load(&file()?),
        };
        let bytes = loaded.as_ref().map_err(LogError::clone)?;
        Ok(bytes.slice(bytes.len().min(position.offset() as usize - chunk.offset())..))
    }

    pub fn forget_old_chunks(&self) {
        self.chunks.lock().shrink(self.cache_bytes, MOST_CHUNKS, self.folder.disk.now());
    }

    fn chunk_for(&self, position: Position, len: usize, readable_end: usize) -> Arc<Chunk> {
        let offset = position.offset() as usize;
        let wanted_end = (offset + len).min(readable_end);
        let mut chunk_bytes = LEAST_CHUNK_BYTES;
        for chunk in self.chunks.lock().values() {
            if chunk.start.segment() == position.segment()
                && chunk.offset() <= offset
                && !chunk.has_failed()
            {
                if wanted_end <= chunk.offset() + chunk.len {
                    return chunk.clone();
                }
                if offset <= chunk.offset() + 2 * chunk.len {
                    chunk_bytes = chunk_bytes.max(2 * chunk.len);
                }
            }
        }
        let start = offset / BLOCK_BYTES * BLOCK_BYTES;
        let end = start + chunk_bytes.min(MOST_CHUNK_BYTES).min(self.cache_bytes / 4);
        self.plan(position.segment(), start, end.min(readable_end).max(wanted_end))
    }

    fn plan(&self, segment: u64, start: usize, end: usize) -> Arc<Chunk> {
        let (start, len) =
            (Position::new(segment, start as u32), (end - start).next_multiple_of(BLOCK_BYTES));
        let chunk =
            Arc::new(Chunk { start, len, bytes: OnceLock::new(), has_successor: false.into() });
        self.chunks.lock().push(chunk.clone(), len, self.folder.disk.now());
        self.forget_old_chunks();
        chunk
    }

    fn fetch_after(&self, chunk: &Chunk, readable_end: usize) {
        let start = chunk.offset() + chunk.len - LEAST_CHUNK_BYTES;
        let end = start + MOST_CHUNK_BYTES;
        if end <= readable_end
            && self.cache_bytes >= 4 * MOST_CHUNK_BYTES
            && let Some(fetcher) = self.fetcher.get_or_init(|| start_fetcher(self.folder.clone()))
        {
            // If the fetcher is busy or fails, the chunk's reader loads it.
            _ = fetcher.try_send(self.plan(chunk.start.segment(), start, end));
        }
    }
}

fn start_fetcher(folder: Folder) -> Option<mpsc::SyncSender<Arc<Chunk>>> {
    if !folder.disk.allows_threads() {
        return None;
    }
    let (sender, chunks) = mpsc::sync_channel::<Arc<Chunk>>(8);
    let fetch = move || {
        for chunk in chunks {
            if let Ok(file) = folder.segment(chunk.start.segment()) {
                chunk.load(&file);
            }
        }
    };
    std::thread::Builder::new().name("log-read-ahead".into()).spawn(fetch).ok().map(|_| sender)
}
