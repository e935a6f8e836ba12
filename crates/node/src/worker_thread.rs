//! The threads that read packets.
//!
//! The first takes full load alone. Idle, it sleeps in `poll`. Under load it naps between steps,
//! because waking for each packet costs more than the packet does, and a batch fills the vector
//! lanes. A worker that falls behind wakes the next one, which works until it has caught up. None
//! ever waits for the disk, the network or a consumer.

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

const LONGEST_NAP: Duration = Duration::from_micros(500);
/// Socket buffer that a burst of 500,000 packets a second fills, at 2,304 bytes for each.
const BURST_BYTES_PER_US: u64 = 1152;
/// A worker wakes the next once packets have waited this long, or this many are unverified.
const HELP_AFTER: Duration = Duration::from_micros(1500);
const HELP_FROM_UNVERIFIED: usize = 512;
/// Packets that have waited this long go before the signature checks.
const BEHIND_AFTER: Duration = Duration::from_millis(3);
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
    pub relay: Option<Relay>,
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
        let batch = &mut Batch::new();
        if self.index == 0 { self.lead(batch) } else { self.help(batch) }
    }

    fn lead(&mut self, batch: &mut Batch) -> io::Result<()> {
        let core = self.core.clone();
        // A burst that starts during a nap may fill a quarter of the sockets' buffers.
        let buffer_bytes = u64::from(core.port.buffer_bytes) * core.port.sockets.len() as u64;
        let nap = Duration::from_micros(buffer_bytes / 4 / BURST_BYTES_PER_US).min(LONGEST_NAP);
        let mut is_dense = false;
        while !core.is_stopping() {
            let started = Instant::now();
            match self.step(batch)? {
                Found::MoreToDo => {}
                Found::CaughtUp if is_dense => {
                    core.first_worker.wait(&[], Some(nap.saturating_sub(started.elapsed())));
                }
                _ => {
                    let since = Instant::now();
                    self.sleep();
                    // A nap after a lone packet would only add a wake-up.
                    is_dense = since.elapsed() < nap;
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

    fn help(&mut self, batch: &mut Batch) -> io::Result<()> {
        self.core.further_workers[self.index - 1].register();
        let mut found = Found::Nothing;
        while !self.core.is_stopping() {
            if found != Found::MoreToDo {
                self.core.wake_for_deadline();
                std::thread::park();
            }
            found = self.step(batch)?;
        }
        Ok(())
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
                self.wake_next_if(load > Load::Normal || delay > HELP_AFTER);
            }
        }
        if let Some(relay) = &self.relay {
            self.worker.count_probes(relay.inspect(&mut packets, core.settings.chain_version));
        }
        self.worker.step(&packets, now, load);
        self.publish();

        let submission = (self.index == 0).then(|| core.submissions.try_recv()).flatten();
        if let Some(&Submission { ref fragments, origin, received_unix, .. }) = submission.as_ref()
        {
            let packet = |bytes| Packet { bytes, origin, received_unix };
            let packets: Vec<_> = fragments.iter().map(Bytes::as_ref).map(packet).collect();
            self.worker.step(&packets, core.now(), load);
            self.publish();
        }
        if !sockets_hold_more && self.worker.check_unverified(now) {
            self.publish();
        }
        let unverified = core.shared.unverified();
        self.wake_next_if(unverified >= HELP_FROM_UNVERIFIED);
        Ok(match sockets_hold_more || submission.is_some() || unverified > 0 {
            true => Found::MoreToDo,
            false if packets.is_empty() => Found::Nothing,
            false => Found::CaughtUp,
        })
    }

    fn wake_next_if(&self, needed: bool) {
        self.core.further_workers.get(self.index).filter(|_| needed).inspect(|next| next.unpark());
    }

    fn publish(&mut self) {
        if self.core.shared.owner().report_bytes() > 0 {
            self.core.ledger_thread.unpark();
        }
        if let Some(relay) = &self.relay {
            relay.pass_on(&mut self.worker.relayed);
        }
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
