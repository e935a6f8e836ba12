//! How long packets wait in the node's own sockets, for repair to yield to them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Repair counts a slot as stalled after this long, so a shorter wait does not mislead it.
const BACKED_UP: Duration = Duration::from_millis(20);
const PERIOD_MS: u64 = 100;

/// The number of a period in the upper half, and its longest wait in milliseconds in the lower.
#[derive(Default)]
pub struct SocketWait(AtomicU64);

impl SocketWait {
    /// It writes nothing unless the sockets are backed up.
    pub fn note(&self, wait: Duration, now: Duration) {
        if wait >= BACKED_UP {
            let wait_ms = u32::try_from(wait.as_millis()).unwrap_or(u32::MAX);
            self.0.fetch_max(period_of(now) << 32 | u64::from(wait_ms), Relaxed);
        }
    }

    /// Rises whenever the sockets are backed up in a further period.
    pub fn mark(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// The longest recent wait, if the sockets are backed up.
    pub fn get(&self, now: Duration) -> Option<Duration> {
        let last = self.0.load(Relaxed);
        let wait = Duration::from_millis((last as u32).into());
        (last > 0 && period_of(now) <= (last >> 32) + 1).then_some(wait)
    }
}

fn period_of(now: Duration) -> u64 {
    now.as_millis() as u64 / PERIOD_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_and_recent_wait_counts() {
        let (wait, ms) = (SocketWait::default(), Duration::from_millis);
        wait.note(ms(19), ms(10));
        assert_eq!(wait.get(ms(10)), None);
        [50, 30].into_iter().for_each(|it| wait.note(ms(it), ms(110)));
        assert_eq!([290, 300].map(|at| wait.get(ms(at))), [Some(ms(50)), None]);
    }
}
