//! How long sets from peers wait for room in the relay's queue, on a node that forwards them.
//!
//! A fast transfer would overflow that queue, so it waits. But a slow `forward-to` link keeps the queue
//! crowded for good, and the node's own log must not wait for that link.

use std::time::Duration;

use parking_lot::Mutex;

/// A link of 100 Mbit/s empties a crowded queue in this time.
const PATIENCE: Duration = Duration::from_millis(100);

/// Shared by all transfers, so that they spend the patience only once.
#[derive(Default)]
pub struct RelayWait {
    crowded_since: Mutex<Option<Duration>>,
}

impl RelayWait {
    /// Whether to wait, if the queue `is_crowded` at this monotonic time.
    pub fn goes_on(&self, is_crowded: bool, now: Duration) -> bool {
        let mut since = self.crowded_since.lock();
        *since = is_crowded.then(|| since.unwrap_or(now));
        since.is_some_and(|since| now < since + PATIENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_that_stays_crowded_is_not_waited_for_until_it_has_had_room() {
        let wait = RelayWait::default();
        let looks = [(true, 0), (true, 99), (true, 100), (true, 900), (false, 901), (true, 902)];
        let waits =
            looks.map(|(is_crowded, ms)| wait.goes_on(is_crowded, Duration::from_millis(ms)));
        assert_eq!(waits, [true, true, false, false, false, true]);
    }
}
