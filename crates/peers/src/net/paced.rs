//! Sends messages within the node's [upload budget](crate::UploadBudget).

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::future::poll_immediate;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::tls::{Sender, framed};
use crate::{Priority, Upload, UploadBudget};

/// A message leaves in pieces that each take the upload this long, since duty can't pass a piece.
const PIECE_TIME: Duration = Duration::from_micros(500);
/// One packet.
const LEAST_PIECE_BYTES: u64 = 1400;
/// Ethernet, IP, TCP and TLS add a byte for so many.
const BYTES_PER_HEADER_BYTE: usize = 16;

/// The connections of one priority take turns through it, a message at a time.
pub struct Pacer {
    budget: Arc<UploadBudget>,
    priority: Priority,
    turn: Mutex<()>,
}

fn time_on_link(bytes: usize, upload: Upload) -> Duration {
    upload.time_for((bytes + bytes / BYTES_PER_HEADER_BYTE) as u64)
}

impl Pacer {
    /// One with no message waiting.
    pub fn new(budget: Arc<UploadBudget>, priority: Priority) -> Self {
        Self { budget, priority, turn: Mutex::default() }
    }

    /// Waits behind the messages that are ready. Call it before making one, so that few wait in memory.
    pub async fn wait_for_room(&self) {
        let _turn = self.turn.lock().await;
        self.take(Duration::ZERO).await;
    }

    /// Counts a message that does not wait.
    pub fn charge(&self, bytes: usize, upload: Upload) {
        self.budget.lock().charge(self.priority, time_on_link(bytes, upload), self.budget.now());
    }

    /// Sends an encoded message. It fails once the receiver has kept it waiting for `patience` in all.
    pub async fn send<M>(
        &self,
        sender: &mut Sender<M>,
        frame: Bytes,
        upload: Upload,
        mut patience: Duration,
    ) -> io::Result<()> {
        let piece_bytes = upload.bits_per_s() * PIECE_TIME.as_micros() as u64 / 8_000_000;
        let (mut rest, mut turn) = (framed(frame), None);
        while let left @ 1.. = rest.remaining() {
            if turn.is_none() {
                turn = Some(self.turn.lock().await);
            }
            let bytes = left.min(piece_bytes.max(LEAST_PIECE_BYTES) as usize);
            self.take(time_on_link(bytes, upload)).await;
            let mut write = pin!(sender.write((&mut rest).take(bytes)));
            if let Some(written) = poll_immediate(&mut write).await {
                written?;
            } else {
                // A peer that does not read must hold up no other.
                turn = None;
                let since = Instant::now();
                timeout(patience, write).await??;
                patience = patience.saturating_sub(since.elapsed());
            }
        }
        Ok(())
    }

    async fn take(&self, time: Duration) {
        loop {
            let now = self.budget.now();
            let Err(at) = self.budget.lock().take(self.priority, time, now) else { return };
            sleep(at - now).await;
        }
    }
}
