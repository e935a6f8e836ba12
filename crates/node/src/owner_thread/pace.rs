//! When an owner thread naps, asks for help and sheds load.

use std::time::Duration;

use keelway_reassembly::Load;

use crate::udp::QueueState;

const LONGEST_NAP: Duration = Duration::from_micros(500);
/// Socket buffer that a burst of 500,000 packets a second fills, at 2,304 bytes for each.
const BURST_BYTES_PER_US: u32 = 1152;
/// About three batches.
const HELP_BYTES: u32 = 900_000;
/// Batches over which the trend of a backlog is judged.
const TREND_BATCHES: u32 = 4;

/// A burst that starts during a nap may fill a quarter of the sockets' buffers.
pub fn nap_length(buffer_bytes: u32, sockets: usize) -> Duration {
    let micros = u64::from(buffer_bytes / 4 / BURST_BYTES_PER_US) * sockets as u64;
    Duration::from_micros(micros).min(LONGEST_NAP)
}

/// Whether other threads should read this socket too.
pub fn needs_help(queue: QueueState) -> bool {
    queue.queued_bytes > HELP_BYTES.min(queue.limit_bytes / 4)
}

/// Tells too much traffic from a thread that was only kept waiting. Both leave a long queue, but
/// after a wait it shrinks, and shedding would lose honest packets for nothing.
#[derive(Default)]
pub struct Backlog {
    /// Since the queue was last under half full.
    batches: u32,
    earlier_delay: Duration,
    is_growing: bool,
}

impl Backlog {
    /// Call it for each batch. `delay` is how long the batch's packets were queued.
    pub fn load(&mut self, queue: QueueState, delay: Duration) -> Load {
        if queue.queued_bytes <= queue.limit_bytes / 2 {
            *self = Self::default();
            return Load::Normal;
        }
        if self.batches.is_multiple_of(TREND_BATCHES) {
            self.is_growing |= self.batches > 0 && delay >= self.earlier_delay;
            self.earlier_delay = delay;
        }
        self.batches = self.batches.wrapping_add(1);
        if self.is_growing { Load::Behind } else { Load::Normal }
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
        let queue = QueueState { queued_bytes: percent, limit_bytes: 100, drops: 0 };
        delays_ms.map(|delay| backlog.load(queue, Duration::from_millis(delay))).collect()
    }

    #[test]
    fn only_a_long_queue_that_grows_sheds_load_and_until_it_is_short() {
        let backlog = &mut Backlog::default();
        assert_eq!(loads(backlog, 99, (10..40).rev()), [Load::Normal; 30]);
        assert_eq!(loads(backlog, 40, 1..9), [Load::Normal; 8]);
        assert_eq!(loads(backlog, 60, 9..19)[4..], [Load::Behind; 6]);
        assert_eq!(loads(backlog, 60, (9..19).rev()), [Load::Behind; 10]);
        assert_eq!(loads(backlog, 40, 8..9), [Load::Normal]);
    }
}
