//! What repair needs to know of the log to keep an outage within its half.

use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_log::Position;
use keelway_repair::View;

use crate::core::Core;

const MOST_CONSUMER_LAG: Duration = Duration::from_secs(1);

pub struct LogRoom {
    core: Arc<Core>,
    end_at_start: Position,
    /// When it was last asked whether consumers keep up, and the answer.
    consumers: parking_lot::Mutex<(Instant, bool)>,
}

impl LogRoom {
    pub fn new(core: Arc<Core>) -> Self {
        Self { end_at_start: core.reader.end(), consumers: (Instant::now(), false).into(), core }
    }

    pub fn complete(&self, view: &mut View) {
        view.logged_bytes = Some(self.logged_bytes());
        view.consumers_keep_up = self.consumers_keep_up();
    }

    /// Asks the kernel about each consumer's socket, so the answer is kept for a while.
    fn consumers_keep_up(&self) -> bool {
        let mut last = self.consumers.lock();
        if last.0.elapsed() >= MOST_CONSUMER_LAG {
            let next_seq = self.core.history.lock().log.next_seq;
            let consumers = self.core.feed.steering_consumers(next_seq);
            let most_lag = consumers.iter().map(|it| Duration::from_millis(it.lag_ms)).max();
            *last = (Instant::now(), most_lag.is_some_and(|lag| lag < MOST_CONSUMER_LAG));
        }
        last.1
    }

    /// About how much the log has grown since the start.
    fn logged_bytes(&self) -> u64 {
        let (reader, from) = (&self.core.reader, self.end_at_start);
        let before =
            |at: Position| at.segment() * self.core.segment_bytes() + u64::from(at.offset());
        let grown = before(reader.end()).saturating_sub(before(from));
        // In a small log, segments can be larger than usual.
        grown.max(reader.room().sealed_bytes_from(from.segment() + 1))
    }
}
