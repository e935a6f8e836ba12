//! Waits until the log shows what the packets at the node's port have brought.
//!
//! The tip comes straight from the clock. So after a pause, a leader's call would otherwise overtake the blocks
//! that wait in the sockets.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelway_intake::Origin;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::core::Core;
use crate::ingest::requests::Submission;

const LOOK_GAP: Duration = Duration::from_millis(1);
/// A forger can keep packets waiting for a check for ever, so those get only this long.
const WAIT_FOR_CHECKS: Duration = Duration::from_millis(200);

/// It waits for the disk only if the sockets have been backed up since it last did.
pub async fn judge_packets(core: &Core) {
    run_worker(core).await;
    let mark = core.socket_wait.mark();
    if mark <= core.leading.judged_mark.load(Relaxed) {
        return;
    }
    // The reader counts its waking as having caught up, so this time must be later than that.
    let began = core.clock.monotonic();
    while !core.wakeups.has_caught_up_with(began) && !core.is_stopping() {
        run_worker(core).await;
    }
    // The worker that said so may still be at its last packets.
    run_worker(core).await;
    let until = Instant::now() + WAIT_FOR_CHECKS;
    while core.shared.unverified() > 0 && Instant::now() < until {
        sleep(LOOK_GAP).await;
    }
    core.with_ledger(|_| ()).await;
    core.leading.judged_mark.fetch_max(mark, Relaxed);
}

/// Resolves once a worker has read the port, and judged what it read.
async fn run_worker(core: &Core) {
    let (untaken, mut settled) = mpsc::unbounded_channel();
    let (fragments, received_unix) = (Vec::new(), core.now().unix);
    let empty = Submission { fragments, origin: Origin::Repair, received_unix, untaken };
    _ = core.submissions.sender.send(empty).await;
    core.wakeups.wake_reader();
    settled.recv().await;
}
