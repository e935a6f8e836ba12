//! Takes a stream's batches together during a burst, so that the printer can hash their ranges side by side.

use std::io::{self, Write};

use futures_util::FutureExt;
use keelway_client::Error;
use keelway_client::proto::MOST_LANES;

/// A node's batch has at most four ranges of the usual size. One with fewer is the last that it had.
const EVENTS_IN_FULL_BATCH: usize = 3;

/// More than the printer may have queued, and the most that glibc takes. Its default is 128 KiB.
#[cfg(target_env = "gnu")]
const KEPT_HEAP_BYTES: libc::c_int = 32 << 20;
/// About what the printer of JSON may have queued.
const TOUCHED_HEAP_BYTES: usize = 24 << 20;

/// Has the allocator keep what one burst frees for the next. Fresh pages cost as much as reading the socket.
/// For JSON, it takes those pages now.
#[cfg_attr(target_env = "gnu", expect(unsafe_code, reason = "no library has this call"))]
pub fn keep_freed_memory(is_json: bool) {
    #[cfg(target_env = "gnu")]
    for threshold in [libc::M_TRIM_THRESHOLD, libc::M_MMAP_THRESHOLD] {
        // SAFETY: it takes only numbers.
        unsafe { libc::mallopt(threshold, KEPT_HEAP_BYTES) };
    }
    std::hint::black_box(vec![1_u8; TOUCHED_HEAP_BYTES * usize::from(is_json)]);
}

/// Standard output, which is written only at a flush. So a kill leaves a whole last line, whose cursor can be used.
#[derive(Default)]
pub struct Lines(Vec<u8>);

impl Write for Lines {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        let mut out = io::stdout().lock();
        out.write_all(&self.0)?;
        self.0.clear();
        out.flush()
    }
}

/// Reads a stream in groups of batches.
#[derive(Default)]
pub struct Groups {
    is_amid_burst: bool,
}

impl Groups {
    /// Whether the last group was full. The next read then does not wait, and may give no batch.
    pub fn is_amid_burst(&self) -> bool {
        self.is_amid_burst
    }

    /// Waits for one batch, and adds those that have come behind it. They come before the error, if there is one.
    pub async fn read<B>(
        &mut self,
        mut next: impl AsyncFnMut() -> Result<B, Error>,
        count_events: impl Fn(&B) -> usize,
    ) -> (Vec<B>, Result<(), Error>) {
        let mut read = if self.is_amid_burst { next().now_or_never() } else { Some(next().await) };
        let (mut batches, mut events) = (Vec::new(), 0);
        while let Some(Ok(batch)) = read.take_if(|it| it.is_ok()) {
            let count = count_events(&batch);
            events += count;
            batches.push(batch);
            if count >= EVENTS_IN_FULL_BATCH && events < MOST_LANES {
                read = next().now_or_never();
            }
        }
        self.is_amid_burst = events >= MOST_LANES;
        (batches, read.transpose().map(drop))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_burst_ends_when_it_fills_the_lanes_at_a_short_batch_and_at_an_error() {
        let mut sizes = [4, 4, 4, 4, 4, 1, 4].into_iter();
        let mut next = async || sizes.next().ok_or(Error::Disconnected("gone".into()));
        let mut groups = Groups::default();
        for (batches, is_ok) in [(&[4, 4, 4, 4][..], true), (&[4, 1], true), (&[4], false)] {
            let (got, outcome) = groups.read(&mut next, |&size| size).await;
            assert_eq!((&got[..], outcome.is_ok()), (batches, is_ok));
            assert_eq!(groups.is_amid_burst(), got.len() == 4);
        }
    }

    #[tokio::test]
    async fn the_read_after_a_full_group_does_not_wait() {
        let mut groups = Groups::default();
        _ = groups.read(async || Ok(MOST_LANES), |&size| size).await;
        let read = groups.read(std::future::pending, |&size: &usize| size).now_or_never();
        assert!(read.unwrap().0.is_empty() && !groups.is_amid_burst());
    }
}
