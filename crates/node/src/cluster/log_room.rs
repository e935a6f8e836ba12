//! How much catching up may log before it trims what consumers have yet to read.

use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_log::Position;
use keelway_repair::View;

use crate::core::Core;
use crate::unread::room::{self, segment_bytes};

const MOST_CONSUMER_LAG: Duration = Duration::from_secs(1);

pub struct LogRoom {
    core: Arc<Core>,
    /// The log's oldest segment and its end, as of the start.
    log_at_start: (u64, Position),
    /// The oldest place that consumers have been kept from reading.
    unread_from: parking_lot::Mutex<Position>,
    /// When it was last asked whether consumers keep up, and the answer.
    consumers: parking_lot::Mutex<(Instant, bool)>,
}

impl LogRoom {
    pub fn new(core: Arc<Core>) -> Self {
        core.unread.stored_places().into_iter().for_each(|it| core.feed.places().remember(it));
        Self {
            log_at_start: (core.reader.segments().start, core.reader.end()),
            unread_from: core.reader.end().into(),
            consumers: (Instant::now(), false).into(),
            core,
        }
    }

    pub fn complete(&self, view: &mut View) {
        view.logged_bytes = Some(self.logged_bytes());
        view.kept_and_grown_bytes = Some(self.kept_and_grown_bytes());
        view.room_before_consumer_bytes = room::for_catching_up(&self.core);
        view.place_margin_bytes = room::margin_bytes(&self.core);
        view.places_spared_for = room::time_to_return(&self.core);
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

    /// About how much was ever logged before this position.
    fn bytes_before(&self, at: Position) -> u64 {
        at.segment() * segment_bytes(&self.core.settings) + u64::from(at.offset())
    }

    fn grown_since(&self, at: Position) -> u64 {
        self.bytes_before(self.core.reader.end()).saturating_sub(self.bytes_before(at))
    }

    fn kept_and_grown_bytes(&self) -> (u64, u64) {
        let (oldest, end) = self.log_at_start;
        let kept =
            self.bytes_before(end).saturating_sub(oldest * segment_bytes(&self.core.settings));
        (kept, self.grown_since(end))
    }

    /// About how much the log has grown since consumers were last able to read it.
    fn logged_bytes(&self) -> u64 {
        let mut from = self.unread_from.lock();
        *from = self.core.unread.from().map_or(*from, |it| it.min(*from));
        // In a small log, segments can be larger than usual.
        self.grown_since(*from).max(self.core.reader.room().sealed_bytes_from(from.segment() + 1))
    }
}
