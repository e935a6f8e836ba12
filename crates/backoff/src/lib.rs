//! Exponential back-off: a wait that doubles with each failure, up to a limit.
//!
//! A [`Backoff`] only does the arithmetic. It has no state, clock or randomness, so the simulator runs it as it is.
//! Its user keeps either a count of failures, for [`Backoff::nth`], or the last wait, for [`Backoff::after`].
//! Neither overflows, and neither gives more than `longest`.
//!
//! ```
//! use std::time::Duration;
//! use keelway_backoff::Backoff;
//!
//! const RETRY: Backoff = Backoff::from_millis(500, 3000);
//! assert_eq!([0, 1, 2, 3].map(|n| RETRY.nth(n).as_millis()), [500, 1000, 2000, 3000]);
//! assert_eq!(RETRY.after(Duration::ZERO), RETRY.first);
//! assert_eq!(RETRY.after(RETRY.first), RETRY.nth(1));
//! assert_eq!([RETRY.nth(u32::MAX), RETRY.after(Duration::MAX)], [RETRY.longest; 2]);
//! ```

use std::time::Duration;

/// The waits between the tries of something that keeps failing.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    /// The wait after the first failure.
    pub first: Duration,
    /// No wait is longer.
    pub longest: Duration,
}

impl Backoff {
    /// Takes the first and the longest wait in milliseconds.
    pub const fn from_millis(first: u64, longest: u64) -> Self {
        Self { first: Duration::from_millis(first), longest: Duration::from_millis(longest) }
    }

    /// Takes the first and the longest wait in seconds.
    pub const fn from_secs(first: u64, longest: u64) -> Self {
        Self { first: Duration::from_secs(first), longest: Duration::from_secs(longest) }
    }

    /// The wait for a failure that has `earlier_failures` before it.
    pub fn nth(self, earlier_failures: u32) -> Duration {
        self.first.saturating_mul(2u32.saturating_pow(earlier_failures)).min(self.longest)
    }

    /// The wait that follows `last`. Pass zero to get the first.
    pub fn after(self, last: Duration) -> Duration {
        last.saturating_mul(2).max(self.first).min(self.longest)
    }
}
