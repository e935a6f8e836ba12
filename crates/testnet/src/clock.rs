//! Time since the first slot began.

use std::time::{Duration, Instant, SystemTime};

/// Set once from the wall clock and monotonic from then on, so a clock that jumps moves no packet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    start: Instant,
}

impl Clock {
    pub fn starting_at(start_unix_ms: u64) -> Self {
        Self { start: Instant::now() + Duration::from_millis(start_unix_ms) - unix_now() }
    }

    /// Zero until the first slot begins.
    pub fn now(self) -> Duration {
        self.start.elapsed()
    }

    pub fn now_us(self) -> u64 {
        micros(self.now())
    }

    pub fn instant(self, time: Duration) -> Instant {
        self.start + time
    }

    /// How long it is until `time`.
    pub fn until(self, time: Duration) -> Duration {
        self.instant(time).saturating_duration_since(Instant::now())
    }

    pub async fn wait_until(self, time: Duration) {
        tokio::time::sleep_until(self.instant(time).into()).await;
    }
}

/// The wall clock.
pub fn unix_now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub(crate) fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}
