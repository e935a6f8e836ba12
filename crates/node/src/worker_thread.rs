//! The threads that read packets.
//!
//! Idle, the first sleeps in `poll`. Under load the sockets are read at a steady interval, because
//! waking for each packet costs more than the packet does, and a batch fills the vector lanes. The
//! workers that are awake take those reads in turn. One whose step outlasts its turn wakes the next,
//! which parks again once it is no longer needed. None waits for the disk, the network or a consumer.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelway_peers::relay::Relay;
use keelway_reassembly::{Load, Origin, Packet, Worker};
use tokio::sync::mpsc;

use crate::core::Core;
use crate::udp::Batch;

const LONGEST_INTERVAL_US: u64 = 500;
/// A worker that was woken takes turns for this long.
const STAY_AWAKE_US: u64 = 10_000;
/// Socket buffer that a burst of 500,000 packets a second fills, at 2,304 bytes for each.
const BURST_BYTES_PER_US: u64 = 1152;
/// A worker wakes the next once packets have waited this long, or this many are unverified.
const HELP_AFTER: Duration = Duration::from_micros(1500);
const HELP_FROM_UNVERIFIED: usize = 512;
/// Packets that have waited this long go before the signature checks.
const BEHIND_AFTER: Duration = Duration::from_millis(3);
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
    pub core: Arc<Core>,
    pub index: usize,
    pub worker: Worker,
    pub relay: Relay,
    /// How long its recent steps took.
    pub usual_step_us: u64,
}

/// What a step found, which decides how long the next can wait.
#[derive(PartialEq)]
enum Found {
    Nothing,
    CaughtUp,
    MoreToDo,
}

impl WorkerThread {
    /// Runs until the node stops.
    pub fn run(mut self) -> io::Result<()> {
        let batch = &mut Batch::new(!self.core.further_workers.is_empty());
        // A burst that starts between two reads may fill a quarter of the sockets' buffers.
        let port = &self.core.port;
        let buffer_bytes = u64::from(port.buffer_bytes) * port.sockets.len() as u64;
        let interval_us = (buffer_bytes / 4 / BURST_BYTES_PER_US).min(LONGEST_INTERVAL_US);
        if self.index == 0 { self.lead(batch, interval_us) } else { self.help(batch, interval_us) }
    }

    fn lead(&mut self, batch: &mut Batch, interval_us: u64) -> io::Result<()> {
        let mut is_dense = false;
        while !self.core.is_stopping() {
            match self.timed_step(batch, interval_us)? {
                Found::MoreToDo => {}
                Found::CaughtUp if is_dense => {
                    self.core.first_worker.wait(&[], Some(self.take_turn(interval_us)))
                }
                _ => {
                    let since_us = self.now_us();
                    self.sleep();
                    // A nap after a lone packet would only add a wake-up.
                    is_dense = self.now_us() - since_us < interval_us;
                }
            }
        }
        let since = Instant::now();
        while self.step(batch)? != Found::Nothing && since.elapsed() < LAST_READS {}
        Ok(())
    }

    fn sleep(&self) {
        let core = &self.core;
        // Until the true time is known, any new deadline must wake this thread.
        core.sleeps_until_us.store(u64::MAX, SeqCst);
        let deadline = core.shared.owner().next_deadline();
        core.sleeps_until_us.store(deadline.map_or(u64::MAX, |it| it.as_micros() as u64), SeqCst);
        let timeout = deadline.map(|deadline| deadline.saturating_sub(core.now().monotonic));
        core.first_worker.wait(&core.port.sockets, timeout);
        core.sleeps_until_us.store(0, SeqCst);
    }

    fn help(&mut self, batch: &mut Batch, interval_us: u64) -> io::Result<()> {
        let core = self.core.clone();
        let (unparker, needed_until_us) = &core.further_workers[self.index - 1];
        unparker.register();
        let mut found = Found::Nothing;
        while !core.is_stopping() {
            match found {
                Found::MoreToDo => {}
                Found::CaughtUp if self.now_us() < needed_until_us.load(Relaxed) => {
                    std::thread::sleep(self.take_turn(interval_us));
                }
                _ => {
                    core.wake_for_deadline();
                    std::thread::park();
                }
            }
            found = self.timed_step(batch, interval_us)?;
        }
        Ok(())
    }

    /// Takes the next read that no other worker has taken, and returns the time until then.
    fn take_turn(&self, interval_us: u64) -> Duration {
        let now_us = self.now_us();
        // A nap that is cut short must not push later reads ever further off.
        let latest_us = now_us + interval_us * (self.index as u64 + 2);
        let own = |next_us: u64| next_us.clamp(now_us, latest_us);
        let taken = (self.core.next_read_us)
            .fetch_update(Relaxed, Relaxed, |next_us| Some(own(next_us) + interval_us));
        Duration::from_micros(own(taken.unwrap_or_default()) - now_us)
    }

    fn timed_step(&mut self, batch: &mut Batch, interval_us: u64) -> io::Result<Found> {
        let started_us = self.now_us();
        let found = self.step(batch)?;
        self.usual_step_us = (self.usual_step_us * 7 + self.now_us() - started_us) / 8;
        // With more workers awake each has longer for its step, and each further one costs colder caches.
        self.wake_next(usize::from(self.usual_step_us > interval_us * (2 * self.index as u64 + 1)));
        Ok(found)
    }

    fn now_us(&self) -> u64 {
        self.core.now().monotonic.as_micros() as u64
    }

    fn step(&mut self, batch: &mut Batch) -> io::Result<Found> {
        let core = self.core.clone();
        let sockets_hold_more = batch.receive(&core.port.sockets)?;
        (self.worker.window, self.worker.schedule) = (core.window(), core.schedule());
        let now = core.now();
        let mut packets = batch.packets(now.unix);
        let mut load = Load::Normal;
        if let Some((first, last)) = packets.first().zip(packets.last()) {
            core.last_datagram_unix_ms.store(last.received_unix.as_millis() as u64, Relaxed);
            let delay = now.unix.saturating_sub(first.received_unix);
            if sockets_hold_more {
                load = load_of(core.port.fullness()?, delay);
                self.wake_next(if load > Load::Normal {
                    usize::MAX
                } else {
                    usize::from(delay > HELP_AFTER)
                });
            }
        }
        self.worker.count_probes(self.relay.inspect(&mut packets, core.settings.chain_version));
        self.worker.step(&packets, now, load);
        self.publish();

        let mut submissions = 0;
        while submissions < SUBMISSIONS_PER_STEP
            && let Some(submission) = core.submissions.try_recv()
        {
            let Submission { ref fragments, origin, received_unix, .. } = submission;
            submissions += 1;
            // Its sender may have moved the window or added leaders since this step began.
            (self.worker.window, self.worker.schedule) = (core.window(), core.schedule());
            let packet = |bytes| Packet { bytes, origin, received_unix };
            let packets: Vec<_> = fragments.iter().map(Bytes::as_ref).map(packet).collect();
            self.worker.step(&packets, core.now(), load);
            self.publish();
        }
        if !sockets_hold_more && self.worker.check_unverified(now) {
            self.publish();
        }
        let unverified = core.shared.unverified();
        self.wake_next(unverified / HELP_FROM_UNVERIFIED);
        let is_due = core.shared.owner().next_deadline().is_some_and(|due| due <= now.monotonic);
        Ok(match sockets_hold_more || is_due || submissions > 0 || unverified > 0 {
            true => Found::MoreToDo,
            false if packets.is_empty() => Found::Nothing,
            false => Found::CaughtUp,
        })
    }

    fn wake_next(&self, workers: usize) {
        for (next, needed_until_us) in
            self.core.further_workers.iter().skip(self.index).take(workers)
        {
            needed_until_us.store(self.now_us() + STAY_AWAKE_US, Relaxed);
            next.unpark();
        }
    }

    fn publish(&mut self) {
        if std::mem::take(&mut self.core.shared.owner().has_urgent_report) {
            self.core.ledger_thread.unpark();
        }
        self.relay.pass_on(&mut self.worker.relayed);
    }
}

impl Drop for WorkerThread {
    fn drop(&mut self) {
        if self.index == 0 {
            self.core.submissions.close();
        }
    }
}

/// For a batch that was queued for `delay`, and left the sockets this full.
fn load_of(fullness: f32, delay: Duration) -> Load {
    match fullness {
        0.67.. => Load::Saturated,
        0.25.. => Load::Behind,
        _ if delay > BEHIND_AFTER => Load::Behind,
        _ => Load::Normal,
    }
}
