//! The one thread that sequences and logs.
//!
//! It commits whenever it has no more reports. Those that arrive during a sync share the next one,
//! so groups grow with the load and with a slow disk, and no timer adds latency.

use std::sync::Arc;
use std::time::Duration;

use keelway_ledger::{Ledger, LedgerError};
use keelway_reassembly::{Outcome, SLOT_DURATION};
use keelway_stream::archive::SummaryWriter;

use crate::core::Core;
use crate::ledger_queue::Work;

const OVERLOAD_EVENT_GAP: Duration = Duration::from_secs(1);
const FULL_DISK_RETRY: Duration = Duration::from_millis(200);

pub struct LedgerThread {
    core: Arc<Core>,
    ledger: Ledger,
    summaries: SummaryWriter,
    /// The size of the reports applied since the last commit.
    applied_bytes: usize,
    next_tick: Duration,
    next_overload_event: Duration,
    /// Socket drops and packets turned away that `overload` events have told of.
    reported_losses: [u64; 2],
}

impl LedgerThread {
    /// Gives the owners what earlier runs knew, and logs this start unless the disk is full.
    pub fn new(
        core: Arc<Core>,
        ledger: Ledger,
        summaries: SummaryWriter,
    ) -> Result<Self, LedgerError> {
        let (applied_bytes, next_tick, next_overload_event, reported_losses) = Default::default();
        let mut this = Self {
            core,
            ledger,
            summaries,
            applied_bytes,
            next_tick,
            next_overload_event,
            reported_losses,
        };
        this.send_commands();
        match this.try_commit() {
            Err(error) if !error.is_disk_full() => Err(error),
            _ => Ok(this),
        }
    }

    /// Runs until the queue is closed, then marks a clean stop.
    pub fn run(mut self) -> Result<(), LedgerError> {
        let mut work = Work::default();
        while !work.closed {
            let patience = self.next_tick.saturating_sub(self.core.now().monotonic);
            let patience = if self.ledger.has_pending() { Duration::ZERO } else { patience };
            self.core.reports.take(&mut work, patience);
            let mut now = self.core.now();
            for report in work.reports.drain(..) {
                self.applied_bytes += report.bytes();
                self.ledger.apply(report, now);
                if self.ledger.commit_is_due() {
                    self.commit()?;
                    now = self.core.now();
                }
            }
            if now.monotonic >= self.next_tick {
                self.tick()?;
            }
            self.commit()?;
            work.jobs.drain(..).for_each(|job| job(&mut self.ledger));
            self.commit()?;
        }
        self.report_overload();
        self.ledger.stop();
        self.commit()
    }

    fn tick(&mut self) -> Result<(), LedgerError> {
        let (window, now) = (self.core.window_after(&self.ledger), self.core.now());
        self.ledger.tick(window, now);
        self.report_overload();
        self.next_tick = now.monotonic + SLOT_DURATION;
        self.commit()?;
        self.core.feed.expire_below(window.expire_below.min(window.first));
        Ok(())
    }

    fn report_overload(&mut self) {
        let (counters, now) = (self.core.counters(), self.core.now());
        let losses = [counters[Outcome::SocketDrop], counters[Outcome::TurnedAway]];
        if losses != self.reported_losses && now.monotonic >= self.next_overload_event {
            let [dropped, turned_away] = std::mem::replace(&mut self.reported_losses, losses);
            self.ledger.note_overload(losses[0] - dropped, losses[1] - turned_away, now);
            self.next_overload_event = now.monotonic + OVERLOAD_EVENT_GAP;
        }
    }

    /// Waits out a full disk, unless the node is stopping. Meanwhile the queue fills, and the owners
    /// turn packets away.
    fn commit(&mut self) -> Result<(), LedgerError> {
        loop {
            match self.try_commit() {
                Err(error) if error.is_disk_full() => {
                    if self.core.reports.closes_within(FULL_DISK_RETRY) {
                        return self.try_commit();
                    }
                }
                outcome => return outcome,
            }
        }
    }

    fn try_commit(&mut self) -> Result<(), LedgerError> {
        if self.ledger.has_pending() {
            let before = self.core.now();
            let logged = self.ledger.commit(before);
            let now = self.core.now();
            let logged =
                logged.inspect_err(|error| self.core.history.lock().note_failure(error))?;
            let sync_time = now.monotonic - before.monotonic;
            let commit =
                self.core.history.lock().note_commit(&logged, &self.ledger, sync_time, now);
            if commit.has_mark {
                self.core.change_readiness(|readiness| readiness.mark_is_logged = true);
            }
            if commit.has_events {
                self.core.feed.committed();
            }
            self.summaries.note_commit();
            self.core.commits.send_replace(());
        }
        if self.core.reports.release(std::mem::take(&mut self.applied_bytes)) {
            self.core.wake_owners();
        }
        self.send_commands();
        Ok(())
    }

    fn send_commands(&mut self) {
        self.ledger.take_commands().into_iter().for_each(|command| self.core.send_command(command));
    }
}

/// However the thread ends, no one is left waiting for it.
impl Drop for LedgerThread {
    fn drop(&mut self) {
        self.core.reports.close();
        self.core.reports.take(&mut Work::default(), Duration::ZERO);
        self.core.feed.close();
    }
}
