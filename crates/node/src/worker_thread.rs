//! The threads that read packets: one reader, and helpers that sleep until it needs them.
//!
//! Idle, the reader sleeps in `poll`. Under load it reads at a steady interval, because waking for each
//! packet costs more than the packet does, and a batch fills the vector lanes. It leaves the checks
//! that can wait to a helper. Whenever the work is late, helpers take the same steps as the reader.
//! None waits for the disk, the network or a consumer.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelway_reassembly::{Filling, Load, Origin, Packet, Worker};
use keelway_relay::Relay;
use tokio::sync::mpsc;

use crate::core::Core;
use crate::udp::Batch;

/// The time from one read to the next under load.
const INTERVAL: Duration = Duration::from_micros(300);
/// The same without helpers. Such a node is short of CPU or meant to be small, so it wakes less.
const INTERVAL_ALONE: Duration = Duration::from_micros(500);
/// Socket buffer that a burst of 500,000 packets a second fills, at 2,304 bytes for each.
const BURST_BYTES_PER_US: u64 = 1152;
/// The kernel gives buffer space back a quarter at a time, so a socket that is fuller may overflow.
const NEARLY_FULL: f32 = 0.67;
/// About 1 ms of work, for which this worker reads no packet.
const SUBMISSIONS_PER_STEP: usize = 4;
/// How long a stop goes on reading packets that have already come.
const LAST_READS: Duration = Duration::from_millis(200);

/// Fragments from the host or from repair. Dropping it tells the sender that they are settled.
pub struct Submission {
    pub fragments: Vec<Bytes>,
    pub origin: Origin,
    pub received_unix: Duration,
    pub _done: mpsc::Sender<()>,
}

pub struct WorkerThread {
    core: Arc<Core>,
    /// 0 for the reader.
    index: usize,
    worker: Worker,
    relay: Relay,
    batch: Batch,
    saturation: Saturation,
    /// How full its last batch left the sockets and how long it waited, until the owner is told.
    sockets: Option<(f32, Duration)>,
    /// Whether its last step left submissions or the owner's work undone.
    has_backlog: bool,
}

/// What a step found, which decides how long the next can wait.
#[derive(PartialEq)]
enum Found {
    Nothing,
    CaughtUp,
    MoreToDo,
}

impl WorkerThread {
    pub fn new(core: Arc<Core>, index: usize, worker: Worker, relay: Relay) -> Self {
        let batch = Batch::new(core.crew.has_helpers());
        Self {
            core,
            index,
            worker,
            relay,
            batch,
            saturation: Saturation::default(),
            sockets: None,
            has_backlog: false,
        }
    }

    /// Runs until the node stops.
    pub fn run(mut self) -> io::Result<()> {
        if self.core.crew.has_helpers() {
            keelway_pool::ask_for_short_slices();
        }
        match self.index.checked_sub(1) {
            Some(helper) => self.help(helper),
            None => self.read(),
        }
    }

    fn read(&mut self) -> io::Result<()> {
        let core = self.core.clone();
        // A burst that starts between two reads may fill a quarter of the sockets' buffers.
        let buffer_bytes = u64::from(core.port.buffer_bytes) * core.port.sockets.len() as u64;
        let interval = Duration::from_micros(buffer_bytes / 4 / BURST_BYTES_PER_US)
            .min(if core.crew.has_helpers() { INTERVAL } else { INTERVAL_ALONE });
        let mut is_dense = false;
        while !core.is_stopping() {
            let next_read = self.now() + interval;
            match self.step()? {
                Found::MoreToDo => {}
                Found::CaughtUp if is_dense => {
                    if core.crew.has_helpers() || !self.check_unverified() {
                        core.crew.nap(next_read.saturating_sub(self.now()));
                    }
                }
                _ if self.check_unverified() => {}
                _ => {
                    let since = self.now();
                    core.crew.sleep(&core.port.sockets, core.clock, || {
                        core.shared.owner().next_deadline()
                    });
                    // A nap after a lone packet would only add a wake-up.
                    is_dense = self.now() - since < interval;
                }
            }
        }
        let since = Instant::now();
        while (self.step()? != Found::Nothing || self.check_unverified())
            && since.elapsed() < LAST_READS
        {}
        Ok(())
    }

    fn help(&mut self, helper: usize) -> io::Result<()> {
        let core = self.core.clone();
        let pinning = core.crew.join(helper);
        while !core.is_stopping() {
            let now = self.now();
            let is_late = core.crew.is_late(now);
            if !is_late && !core.crew.are_checks_due(now) {
                core.crew.rest(helper, now);
                continue;
            }
            pinning.lifted(|| -> io::Result<()> {
                if is_late {
                    self.step()?;
                } else if !self.check_unverified() {
                    core.crew.note_checked(now);
                }
                core.wake_for_deadline();
                Ok(())
            })?;
        }
        Ok(())
    }

    fn now(&self) -> Duration {
        self.core.now().monotonic
    }

    /// Takes one batch from the sockets and a few submissions, and does the owner's work that is due.
    fn step(&mut self) -> io::Result<Found> {
        let (core, began) = (self.core.clone(), self.now());
        let sockets_hold_more = self.batch.receive(&core.port)?;
        if !self.batch.is_empty() {
            core.crew.call_if_late(began);
        }
        if !sockets_hold_more && !self.has_backlog {
            core.crew.note_caught_up(began);
        }
        (self.worker.window, self.worker.schedule) = (core.window(), core.schedule());
        let now = core.now();
        let mut packets = self.batch.packets(now.unix);
        let (mut load, mut has_worked) = (Load::Busy, !packets.is_empty());
        if let Some((first, last)) = packets.first().zip(packets.last()) {
            core.last_datagram_unix_ms.store(last.received_unix.as_millis() as u64, Relaxed);
            let fullness = if sockets_hold_more { core.port.fullness()? } else { 0.0 };
            let delay = now.unix.saturating_sub(first.received_unix);
            load = self.saturation.load(fullness, delay);
            self.sockets = Some((fullness, delay));
        }
        self.worker.count_probes(self.relay.inspect(&mut packets, core.settings.chain_version));
        self.worker.step(&packets, now, load);
        let mut is_due = self.publish();

        let mut submissions = 0;
        while submissions < SUBMISSIONS_PER_STEP
            && let Some(submission) = core.submissions.try_recv()
        {
            let Submission { ref fragments, origin, received_unix, .. } = submission;
            (submissions, has_worked) = (submissions + 1, true);
            // Its sender may have moved the window or added leaders since this step began.
            (self.worker.window, self.worker.schedule) = (core.window(), core.schedule());
            let packet = |bytes| Packet { bytes, origin, received_unix };
            let packets: Vec<_> = fragments.iter().map(Bytes::as_ref).map(packet).collect();
            self.worker.step(&packets, core.now(), load);
            is_due = self.publish();
        }
        self.has_backlog = is_due || submissions == SUBMISSIONS_PER_STEP;
        if sockets_hold_more || self.has_backlog {
            core.crew.call_if_late(self.now());
            return Ok(Found::MoreToDo);
        }
        core.crew.note_caught_up(began);
        Ok(if has_worked { Found::CaughtUp } else { Found::Nothing })
    }

    /// Makes some of the checks that were put off. Returns false if there were none.
    fn check_unverified(&mut self) -> bool {
        let has_checked = self.worker.check_unverified(self.core.now());
        if has_checked {
            self.publish();
        }
        has_checked
    }

    /// Wakes the threads that have work now. Returns whether the owner has work that is due.
    fn publish(&mut self) -> bool {
        let (core, now) = (&self.core, self.now());
        let mut owner = core.shared.owner();
        if let Some((fullness, delay)) = self.sockets.take() {
            owner.note_sockets(fullness, delay);
        }
        let has_report = std::mem::take(&mut owner.has_urgent_report);
        let (unverified, deadline) = (owner.unverified(), owner.next_deadline());
        let must_measure = owner.measure_due().is_some_and(|due| due <= now);
        drop(owner);
        if must_measure {
            let memory = core.room.measure();
            core.shared.owner().note_memory(memory, now);
        }
        if has_report {
            core.ledger_thread.unpark();
        }
        self.relay.pass_on(&mut self.worker.relayed);
        core.crew.call_for_checks(unverified, now);
        deadline.is_some_and(|due| due <= now)
    }
}

/// No sender may wait for a reader that has ended.
impl Drop for WorkerThread {
    fn drop(&mut self) {
        if self.index == 0 {
            self.core.submissions.close();
        }
    }
}

#[derive(Default)]
struct Saturation(Filling);

impl Saturation {
    /// More than the waits of batches differ by while a backlog shrinks.
    const GROWTH: Duration = Duration::from_millis(20);

    /// For a batch that waited for `delay`, and left the sockets this full.
    fn load(&mut self, fullness: f32, delay: Duration) -> Load {
        if self.0.note(fullness > NEARLY_FULL, delay) > Self::GROWTH {
            Load::Saturated
        } else {
            Load::Busy
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_sockets_are_saturated_only_while_the_wait_grows() {
        let mut saturation = Saturation::default();
        let mut load = |fullness, ms| saturation.load(fullness, Duration::from_millis(ms));
        let after_a_pause = [load(0.99, 900), load(0.9, 800), load(0.9, 805), load(0.7, 600)];
        assert_eq!(after_a_pause, [Load::Busy; 4]);
        assert_eq!([load(0.1, 10), load(0.6, 120), load(0.7, 140)], [Load::Busy; 3]);
        assert_eq!([load(0.8, 170), load(0.7, 165)], [Load::Saturated; 2]);
        assert_eq!(load(0.6, 165), Load::Busy);
    }
}
