//! When an owner thread naps, asks for help and sheds load.

use std::time::Duration;

use keelway_reassembly::Load;

use crate::udp::QueueState;

const LONGEST_NAP: Duration = Duration::from_micros(500);
/// Socket buffer that a burst of 500,000 packets a second fills, at 2,304 bytes for each.
const BURST_BYTES_PER_US: u32 = 1152;
/// About three batches.
const HELP_BYTES: u32 = 900_000;
/// A nap and the turn after it take less.
const LATE: Duration = Duration::from_millis(3);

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

/// Whether to shed part of a batch that was queued for `delay`, and left `queue` behind it.
pub fn load(queue: QueueState, delay: Duration) -> Load {
    let is_late = queue.queued_bytes > 0 && delay > LATE;
    if is_late || queue.queued_bytes > queue.limit_bytes / 4 { Load::Behind } else { Load::Normal }
}

/// Whether checking every packet would soon cost honest ones at the socket.
pub fn is_near_overflow(queue: QueueState) -> bool {
    queue.queued_bytes > queue.limit_bytes / 3 * 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_is_shed_while_it_is_late_or_a_quarter_full() {
        let load = |queued_bytes, delay_ms| {
            let queue = QueueState { queued_bytes, limit_bytes: 100, drops: 0 };
            load(queue, Duration::from_millis(delay_ms))
        };
        assert_eq!([load(0, 500), load(25, 1)], [Load::Normal; 2]);
        assert_eq!([load(1, 20), load(26, 0)], [Load::Behind; 2]);
    }
}
