//! The time, as the parts without I/O take it.

use std::time::{Duration, Instant, SystemTime};

use keelway_types::Now;

#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn monotonic(self) -> Duration {
        self.0.elapsed()
    }

    pub fn now(self) -> Now {
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { monotonic: self.0.elapsed(), unix }
    }
}
