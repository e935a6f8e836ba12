//! When an owner thread naps, asks for help and sheds load.

use std::time::Duration;

use keelway_reassembly::Load;

use crate::udp::QueueState;

const LONGEST_NAP: Duration = Duration::from_millis(1);
/// Socket buffer that a burst of 500,000 packets a second fills, at 2,304 bytes for each.
const BURST_BYTES_PER_US: u32 = 1152;
/// About three batches.
const HELP_BYTES: u32 = 900_000;
/// About 900 packets, which a flooded thread works off in 7 ms.
const LONG_BYTES: u32 = 2 << 20;
/// Batches over which the trend of a backlog is judged.
const TREND_BATCHES: u32 = 2;

/// A burst that starts during a nap may fill a quarter of the sockets' buffers.
pub fn nap_length(buffer_bytes: u32, sockets: usize) -> Duration {
    let micros = u64::from(buffer_bytes / 4 / BURST_BYTES_PER_US) * sockets as u64;
    Duration::from_micros(micros).min(LONGEST_NAP)
}

/// All naps end on the same beat, so that the sets which the owners then recover share a commit.
pub fn until_next_beat(now: Duration, nap: Duration) -> Duration {
    nap - Duration::from_nanos((now.as_nanos() % nap.as_nanos().max(1)) as u64)
}

/// Whether other threads should read this socket too.
pub fn needs_help(queue: QueueState) -> bool {
    queue.queued_bytes > HELP_BYTES.min(queue.limit_bytes / 4)
}

/// Tells too much traffic from a thread that was only kept waiting. Both leave a long queue, but
/// after a wait it shrinks, and shedding would lose a few honest packets for nothing. An overflow
/// loses whole sets, though, so a queue that is nearly full is shed either way.
#[derive(Default)]
pub struct Backlog {
    /// Since the queue was last short.
    batches: u32,
    earlier_delay: Duration,
    is_growing: bool,
}

impl Backlog {
    /// Call it for each batch. `delay` is how long the batch's packets were queued.
    pub fn load(&mut self, queue: QueueState, delay: Duration) -> Load {
        let long_bytes = LONG_BYTES.min(queue.limit_bytes / 4);
        if queue.queued_bytes <= if self.is_growing { long_bytes / 2 } else { long_bytes } {
            *self = Self::default();
            return Load::Normal;
        }
        if self.batches.is_multiple_of(TREND_BATCHES) {
            self.is_growing |= self.batches > 0 && delay >= self.earlier_delay;
            self.earlier_delay = delay;
        }
        self.batches = self.batches.wrapping_add(1);
        let nearly_full = queue.queued_bytes > queue.limit_bytes / 4 * 3;
        if self.is_growing || nearly_full { Load::Behind } else { Load::Normal }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn loads(
        backlog: &mut Backlog,
        percent: u32,
        delays_ms: impl Iterator<Item = u64>,
    ) -> Vec<Load> {
        let queue = QueueState { queued_bytes: percent * 8, limit_bytes: 800, drops: 0 };
        delays_ms.map(|delay| backlog.load(queue, Duration::from_millis(delay))).collect()
    }

    #[test]
    fn a_queue_is_shed_once_it_is_long_and_growing_or_nearly_full() {
        let backlog = &mut Backlog::default();
        assert_eq!(loads(backlog, 99, (40..45).rev()), [Load::Behind; 5]);
        assert_eq!(loads(backlog, 70, (10..40).rev()), [Load::Normal; 30]);
        assert_eq!(loads(backlog, 20, 1..9), [Load::Normal; 8]);
        assert_eq!(loads(backlog, 30, 9..19)[2..], [Load::Behind; 8]);
        assert_eq!(loads(backlog, 20, (9..19).rev()), [Load::Behind; 10]);
        assert_eq!(loads(backlog, 10, 8..9), [Load::Normal]);
    }
}
