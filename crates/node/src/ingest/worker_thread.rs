//! The threads that read packets: one reader, and helpers that sleep until it needs them.
//!
//! Idle, the reader sleeps in `poll`. Under load, waking for each packet would cost more than the packet
//! does, so it naps between reads. The [unverified queue](keelway_intake::Worker) keeps a set's packets until it is complete.
//! Whenever the work is late, helpers take the same steps. None waits for the disk, the network or a consumer.

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelway_intake::{Filling, Load, Origin, Packet, Run, Worker};
use keelway_port::{Queue, Reader};
use keelway_relay::Relay;

use crate::conflicts::old_packets::OldPackets;
use crate::core::Core;
use crate::ingest::batch::Batch;
use crate::ingest::requests::Submission;

/// Packets that come closer together than this are dense, and are read this far apart.
/// It must end well before the work counts as late, or each nap would call helpers.
const NAP: Duration = Duration::from_micros(200);
/// The same without helpers. Such a node is short of CPU or meant to be small.
const NAP_ALONE: Duration = Duration::from_micros(500);
/// Once packets have been dense for so long, a helper goes on watch. A short burst is not worth its wake-ups.
const BURST: Duration = Duration::from_millis(2);
/// On a dedicated core, the reader spins until no packet has come for this long.
const LONGEST_SPIN: Duration = Duration::from_secs(1);
/// The checks that the reader makes between two reads: two vectors.
const READERS_CHECKS: usize = 16;
const HELPERS_CHECKS: usize = 64;
/// Socket buffer that a burst of 500,000 packets a second fills, at 2,304 bytes for each.
const BURST_BYTES_PER_US: u64 = 1152;
/// The kernel gives buffer space back a quarter at a time, so a socket that is fuller may overflow.
const NEARLY_FULL: f32 = 0.67;
/// About 1 ms of work, for which this worker reads no packet.
const SUBMISSIONS_PER_STEP: usize = 4;
/// The slots' accounts hear this often of the duplicates that the port has filtered.
const FILTERED_EVERY: Duration = Duration::from_millis(10);
/// How long a stop goes on reading packets that have already come.
const LAST_READS: Duration = Duration::from_millis(200);

pub struct WorkerThread {
    core: Arc<Core>,
    /// 0 for the reader.
    index: usize,
    worker: Worker,
    relay: Relay,
    old_packets: Arc<OldPackets>,
    reader: Reader,
    /// When it last asked the port for the duplicates that were filtered.
    asked_port_at: Duration,
    saturation: Saturation,
    /// How full its last batch left the sockets and how long it waited, until the owner is told.
    sockets: Option<(f32, Duration)>,
    /// Whether its last step left submissions or the owner's work undone.
    has_backlog: bool,
    /// When the owner next has work, and the packets that were worth a check, when it last looked.
    owner_due: Option<Duration>,
    unverified: usize,
}

/// What a step found, which decides how long the next can wait.
#[derive(PartialEq)]
enum Found {
    Nothing,
    CaughtUp,
    MoreToDo,
}

impl WorkerThread {
    pub fn new(
        core: Arc<Core>,
        index: usize,
        worker: Worker,
        relay: Relay,
        old_packets: Arc<OldPackets>,
    ) -> Self {
        Self {
            reader: Reader::new(),
            asked_port_at: Duration::ZERO,
            old_packets,
            core,
            index,
            worker,
            relay,
            saturation: Saturation::default(),
            sockets: None,
            has_backlog: false,
            owner_due: None,
            unverified: 0,
        }
    }

    /// Runs until the node stops.
    pub fn run(mut self) -> io::Result<()> {
        if self.core.wakeups.has_helpers() {
            keelway_pool::ask_for_short_slices();
        }
        let _heap_top = self.core.wakeups.has_helpers().then(crate::footprint::touch_heap);
        match self.index.checked_sub(1) {
            Some(helper) => self.help(helper),
            None => self.read(),
        }
    }

    fn read(&mut self) -> io::Result<()> {
        let core = self.core.clone();
        let nap = nap(&core);
        let may_spin = core.settings.reader_core().is_some();
        if core.wakeups.has_helpers() {
            // Linux would add up to 50 µs to each nap.
            let _ = rustix::thread::set_current_timer_slack(NonZero::new(1000));
        }
        let (mut is_dense, mut last_work, mut quiet_at) = (false, Duration::ZERO, Duration::ZERO);
        while !core.is_stopping() {
            let began = self.now();
            let found = self.step()?;
            last_work = if found == Found::Nothing { last_work } else { began };
            let is_quiet = found != Found::MoreToDo && (!is_dense || began > last_work + nap);
            quiet_at = if is_quiet { began } else { quiet_at };
            if began > quiet_at + BURST {
                core.wakeups.keep_watch(began);
            }
            if found == Found::MoreToDo || (is_quiet && self.check(READERS_CHECKS, false) > 0) {
                continue;
            }
            let next_read = began + nap;
            while !core.wakeups.has_helpers()
                && self.check(READERS_CHECKS, true) == READERS_CHECKS
                && self.now() < next_read
            {}
            if may_spin && began < last_work + LONGEST_SPIN {
                is_dense = began < last_work + nap;
                // The kernel may have queued a thread behind this one, such as the one that ends a disk write.
                std::thread::yield_now();
            } else if is_dense && found == Found::CaughtUp {
                core.wakeups.nap(next_read.saturating_sub(self.now()));
            } else {
                let since = self.now();
                core.wakeups.sleep(&core.port, core.clock, || {
                    self.owner_due = core.reader_due();
                    self.owner_due
                });
                // A nap after a lone packet would only add a wake-up.
                is_dense = self.now() - since < nap;
            }
        }
        let since = Instant::now();
        while (self.step()? != Found::Nothing
            || self.check(HELPERS_CHECKS, false) > 0
            || core.has_hosts_work())
            && since.elapsed() < LAST_READS
        {}
        Ok(())
    }

    fn help(&mut self, helper: usize) -> io::Result<()> {
        let core = self.core.clone();
        let pinning = core.wakeups.join(helper);
        while !core.is_stopping() {
            // It takes no lock while it is pinned, since another program may have its core.
            self.unverified = core.wakeups.unverified();
            let is_late = |it: &Self| core.wakeups.is_late(helper, it.now()) && !core.is_stopping();
            let checks = |it: &Self| helper < core.wakeups.checkers_needed(it.unverified);
            if is_late(self) || checks(self) {
                pinning.lifted(|| -> io::Result<()> {
                    while !is_late(self)
                        && checks(self)
                        && self.check(HELPERS_CHECKS, true) == HELPERS_CHECKS
                    {
                        // Or a thread that is woken on this core would wait for all the checks.
                        std::thread::yield_now();
                    }
                    // It stays until the backlog is gone. If it left once the work was no longer late, the work
                    // would always be nearly late.
                    if is_late(self) {
                        while self.step()? == Found::MoreToDo && !core.is_stopping() {}
                    }
                    core.wake_for_deadline();
                    Ok(())
                })?;
            }
            core.wakeups.rest(helper, self.now());
        }
        Ok(())
    }

    fn now(&self) -> Duration {
        self.core.clock.monotonic()
    }

    /// Reads the sockets, and works on their packets, on a few submissions, and on what the owner has to do.
    fn step(&mut self) -> io::Result<Found> {
        let (core, began) = (self.core.clone(), self.now());
        let mut submission = core.submissions.try_recv();
        let batch = Batch::read(&mut self.reader, &core.port, began)?;
        let (sockets_hold_more, mut has_worked) = (batch.port_holds_more, !batch.is_empty());
        if began > self.asked_port_at + FILTERED_EVERY {
            core.port.take_duplicates(|slot, count| self.worker.note_filtered(slot, count));
            self.asked_port_at = began;
        }
        if has_worked {
            core.wakeups.call_if_late(began);
        }
        if !sockets_hold_more && !self.has_backlog {
            core.wakeups.note_caught_up(began);
        }
        let load = self.work_on_batch(batch)?;
        let mut is_due = self.publish();

        let mut submissions = 0;
        while let Some(taken) = submission.take() {
            (submissions, has_worked) = (submissions + 1, true);
            self.work_on_submission(&taken, load);
            is_due = self.publish();
            if submissions < SUBMISSIONS_PER_STEP {
                submission = core.submissions.try_recv();
            }
        }
        // Packets that were put aside can fill all spare time, so the checks take turns with them.
        if is_due && !sockets_hold_more && !core.wakeups.has_helpers() {
            self.check(READERS_CHECKS, true);
        }
        self.has_backlog = is_due || submissions == SUBMISSIONS_PER_STEP;
        if sockets_hold_more || self.has_backlog {
            core.wakeups.call_if_late(self.now());
            if core.wakeups.has_helpers() {
                keelway_pool::give_way();
            }
            return Ok(Found::MoreToDo);
        }
        core.wakeups.note_caught_up(began);
        Ok(if has_worked { Found::CaughtUp } else { Found::Nothing })
    }

    /// Ticketed packets come first, and their sets and duty go on before any stranger's packet is looked at.
    fn work_on_batch(&mut self, batch: Batch) -> io::Result<Load> {
        let sockets_hold_more = batch.port_holds_more;
        let (core, now) = (&*self.core, self.core.now());
        (self.worker.window, self.worker.has_duty) =
            (core.window(), !self.relay.routes().is_empty());
        let queues = (batch.runs.each_ref())
            .map(|(queue, run)| (*queue, run.as_ref().map_or_else(Vec::new, |it| it.packets())));
        let (mut load, mut laggard) = (Load::Busy, None);
        for (queue, packets) in &queues {
            let Some((first, last)) = packets.first().zip(packets.last()) else { continue };
            let waits = [first, last].map(|it| now.unix.saturating_sub(it.received_unix));
            // Rationed strangers wait by design, so their backlog is no sign that the node is behind.
            let counts = *queue == Queue::Ticketed || !core.port.guard.is_rationing();
            if counts && laggard.is_none_or(|(_, longest)| waits > longest) {
                laggard = Some((*queue, waits));
            }
        }
        self.sockets = Some((0.0, Duration::ZERO));
        if let Some((queue, [delay, last_waited])) = laggard {
            let fullness = if sockets_hold_more { core.port.fullness(queue)? } else { 0.0 };
            load = self.saturation.load(fullness, delay);
            if !self.has_backlog {
                core.wakeups.note_caught_up(now.monotonic.saturating_sub(last_waited));
            }
            self.sockets = Some((fullness, delay));
            core.socket_wait.note(delay, now.monotonic);
        }
        if sockets_hold_more {
            let outrun = laggard.filter(|_| load == Load::Saturated).map(|(queue, _)| queue);
            core.port.note_backlog(outrun, now.monotonic);
        }
        let [(_, ticketed), (_, others)] = queues;
        let is_empty = ticketed.is_empty() && others.is_empty();
        if !ticketed.is_empty() {
            work_on(ticketed, None, load, core, &self.relay, &mut self.worker);
            if !others.is_empty() {
                self.relay.pass_on(&mut self.worker.relayed);
                if std::mem::take(&mut core.shared.owner().has_urgent_report) {
                    core.ledger_thread.unpark();
                }
            }
        }
        if is_empty || !others.is_empty() {
            work_on(others, batch.runs[1].1.as_ref(), load, core, &self.relay, &mut self.worker);
        }
        Ok(load)
    }

    fn work_on_submission(&mut self, submission: &Submission, load: Load) {
        let (core, &Submission { ref fragments, origin, received_unix, .. }) =
            (&self.core, submission);
        // Its sender may have moved the window since this step began.
        self.worker.window = core.window();
        let packet = |bytes| Packet { bytes, origin, received_unix };
        let packets: Vec<_> = fragments.iter().map(Bytes::as_ref).map(packet).collect();
        self.worker.step(&packets, core.now(), load);
        if origin == Origin::Host {
            let untaken = core.select(fragments, |owner, fragment| !owner.has_taken(fragment));
            untaken.into_iter().for_each(|bytes| _ = submission.untaken.send(bytes));
        }
    }

    /// Checks at `most` so many parked packets, and returns how many it did.
    fn check(&mut self, most: usize, only_ripe: bool) -> usize {
        if self.unverified == 0 && only_ripe {
            return 0;
        }
        // A helper may do nothing else for hours, and it tells the owner the length of a slot.
        self.worker.window = self.core.window();
        let checked = self.worker.check_parked(most, only_ripe, self.core.now());
        if checked > 0 {
            self.publish();
        }
        checked
    }

    /// Wakes the threads that have work now. Returns whether the owner has work that is due.
    fn publish(&mut self) -> bool {
        self.old_packets.take_from(&mut self.worker);
        self.core.rivals.offer(&mut self.worker.rivals, self.core.reader.rules());
        let (core, now) = (&self.core, self.now());
        let is_relay_filling = self.relay.is_filling();
        let mut owner = core.shared.owner();
        owner.defers_repaired = is_relay_filling;
        if let Some((fullness, delay)) = self.sockets.take() {
            owner.note_sockets(fullness, delay);
        }
        let has_report = std::mem::take(&mut owner.has_urgent_report);
        let deadline = owner.next_deadline();
        let to_measure = owner.measure_due().filter(|&due| due <= now).map(|_| owner.used_bytes());
        drop(owner);
        let unverified = core.shared.unclaimed();
        self.reader.prefers_ring = core.shared.is_under_pressure();
        if let Some(used_before) = to_measure {
            let (mut memory, mut owner) = (core.room.measure(), core.shared.owner());
            // Otherwise what the sets have taken during a stall of this thread would be lent to them again.
            let taken = owner.used_bytes().saturating_sub(used_before);
            memory.free_bytes = memory.free_bytes.map(|free| free - taken as isize);
            owner.note_memory(memory, now);
            drop(owner);
            core.room.trim_heap_if_short();
        }
        if has_report {
            core.ledger_thread.unpark();
        }
        self.relay.pass_on(&mut self.worker.relayed);
        core.wakeups.call_for_checks(unverified, now);
        core.port.note_verdicts(&mut self.worker.verdicts, now);
        core.port.tend(now, || core.shared.counters());
        (self.owner_due, self.unverified) = (deadline, unverified);
        deadline.is_some_and(|due| due <= now)
    }
}

/// Takes the notes and probes out of one queue's packets, and gives the rest to the `worker`.
fn work_on(
    mut packets: Vec<Packet<'_>>,
    run: Option<&Arc<dyn Run>>,
    load: Load,
    core: &Core,
    relay: &Relay,
    worker: &mut Worker,
) {
    let (now, before, chain_version) = (core.now(), packets.len(), core.settings.chain_version);
    let is_ticketed = packets.first().is_some_and(|it| it.origin.holder().is_some());
    if is_ticketed {
        core.port.sample(&packets, chain_version, now.monotonic);
    }
    core.mailbox
        .get()
        .inspect(|mailbox| packets.retain(|it| !mailbox.offer_with(it.bytes, is_ticketed)));
    worker.count_probes(before - packets.len());
    worker.count_probes(relay.inspect(&mut packets, chain_version));
    worker.step_in_place(&packets, run, now, load, || core.ledger_thread.unpark());
    // Afterwards, since the step has brought the headers into the cache.
    core.sources.sampler.offer(&packets);
    relay.take_late_permits(&packets, &worker.relayed, chain_version);
}

/// The time from one read to the next, while packets are dense.
fn nap(core: &Core) -> Duration {
    // A burst that starts between two reads may fill a quarter of the sockets' buffers.
    let sockets = core.port.sockets_per_queue as u32;
    let buffer_bytes = u64::from(core.port.buffer_bytes) * u64::from(sockets);
    let safe = Duration::from_micros(buffer_bytes / 4 / BURST_BYTES_PER_US);
    safe.min(if core.wakeups.has_helpers() { NAP } else { NAP_ALONE })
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

    /// At a million packets a second, sockets that are nearly full overflow before the wait has grown by that.
    const SOON: Duration = Duration::from_millis(60);

    /// For a batch that waited for `delay`, and left the sockets this full.
    fn load(&mut self, fullness: f32, delay: Duration) -> Load {
        // The packets of `delay` have filled that part, which gives the time until the rest is full.
        let is_soon_full =
            delay.as_secs_f32() * (1.0 - fullness) < Self::SOON.as_secs_f32() * fullness;
        if self.0.note(fullness > NEARLY_FULL || is_soon_full, delay) > Self::GROWTH {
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
        let at_a_high_rate = [load(0.1, 6), load(0.3, 18), load(0.5, 30)];
        assert_eq!(at_a_high_rate, [Load::Busy, Load::Busy, Load::Saturated]);
    }
}
