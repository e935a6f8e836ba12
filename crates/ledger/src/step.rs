//! The ledger's loop, one step at a time.
//!
//! A step commits whatever reports have come. Those that arrive during its sync share the next one,
//! so commits grow with the load and with a slow disk, and no timer adds latency. On a slow disk, a
//! step may instead only begin its commit, as [`crate::overlap`] decides, and a later one finishes it.

use std::time::Duration;

use keelway_log::{CommitWrite, Finished, Position};
use keelway_reassembly::{Command, Now, Outcome, Report, SLOT_DURATION, Shared, Window};

use crate::overlap::Overlap;
use crate::{Ledger, LedgerError, Logged};

const OVERLOAD_EVENT_GAP: Duration = Duration::from_secs(1);
/// Until a later commit says that one was durable, damage to it passes for a torn tail. If none has
/// come after this long, an empty one says so. It is longer than a slot, so a live chain needs none.
const SEAL_AFTER: Duration = Duration::from_millis(500);
const MEASURE_ROOM_EVERY: Duration = Duration::from_millis(200);
/// A step takes about this much of a backlog, so that one slot's does not hold up the next commit.
const LEAST_STEP_BYTES: usize = 1 << 20;
/// After a slow sync it takes more: twice what full load brings meanwhile.
const STEP_BYTES_PER_SYNC_US: usize = 200;
const LEAST_PAUSE: Duration = Duration::from_millis(1);
/// Reports taken from the owner at once.
const BYTES_PER_LOCK: usize = 64 << 10;

/// What takes the owner's reports: a [`Ledger`], or [`Unlogged`](crate::Unlogged).
pub trait Books {
    /// Takes the reports of one batch.
    fn apply(&mut self, batch: Vec<Report>, now: Now);

    /// What the owner must be told.
    fn take_commands(&mut self) -> Vec<Command>;

    /// Applies the owner's reports in their fair order, while `wants_more` than so many bytes, and
    /// gives it the commands that come of them. Returns when the next report is due, if one is left.
    fn exchange(
        &mut self,
        shared: &Shared,
        now: Now,
        is_paced: bool,
        wants_more: impl Fn(&Self, usize) -> bool,
    ) -> Option<Duration> {
        let (mut bytes, mut due) = (0, Some(Duration::ZERO));
        while due.is_some_and(|due| due <= now.monotonic) && wants_more(self, bytes) {
            let mut owner = shared.owner();
            let batches = owner.take_reports(BYTES_PER_LOCK, is_paced.then_some(now.monotonic));
            due = owner.reports_due();
            drop(owner);
            for batch in batches {
                bytes += batch.iter().map(Report::bytes).sum::<usize>();
                self.apply(batch, now);
            }
        }
        let commands = self.take_commands();
        if !commands.is_empty() {
            let mut owner = shared.owner();
            commands.into_iter().for_each(|command| owner.command(command));
        }
        due
    }
}

impl Books for Ledger {
    fn apply(&mut self, batch: Vec<Report>, now: Now) {
        self.sequencer.apply(batch, now, &mut self.journal);
    }

    fn take_commands(&mut self) -> Vec<Command> {
        self.sequencer.take_commands()
    }
}

/// What [`Ledger::step`] remembers.
#[derive(Default)]
pub(crate) struct Pace {
    next_tick: Duration,
    next_overload_event: Duration,
    /// Socket drops and packets turned away that `overload` events have told of.
    reported_losses: [u64; 2],
    last_sync_time: Duration,
    reports_due: Option<Duration>,
    overlap: Overlap,
    next_measurement: Duration,
    /// The log's durable end after the last step, and when to seal it if that is still to do.
    end: Position,
    seal_due: Option<Duration>,
}

/// What one step made durable.
#[derive(Debug, Default)]
pub struct Stepped {
    /// The new records. With none, there was no sync.
    pub logged: Vec<Logged>,
    /// How long the commit took, or the slowest of several.
    pub sync_time: Duration,
    /// The window, if the step also ticked.
    pub ticked: Option<Window>,
    /// The write of a commit that the step only began. Run it on another thread, and then step again.
    pub write: Option<CommitWrite>,
}

impl Ledger {
    /// Lets steps keep so many commits in flight, where the disk gains by it.
    pub fn allow_commits_in_flight(&mut self, most: u32) {
        self.pace.overlap.most_commits = most;
    }

    /// Applies reports, ticks with `window` once a slot, and commits. Call it when the owner has reports, and by
    /// [`Ledger::next_step`]. Errors are those of [`Ledger::commit`].
    pub fn step(
        &mut self,
        shared: &Shared,
        window: impl FnOnce(&Self) -> Window,
        clock: impl Fn() -> Now,
    ) -> Result<Stepped, LedgerError> {
        let (now, mut stepped) = (clock(), Stepped::default());
        while !self.is_retrying
            && let Some(finished) = self.finish_commit()?
        {
            self.note_sync(finished, now, &mut stepped);
        }
        if now.monotonic >= self.pace.next_measurement {
            self.journal.log.measure_room(now.monotonic);
            self.pace.next_measurement = now.monotonic + MEASURE_ROOM_EVERY;
        }
        if now.monotonic < self.next_commit() {
            // Reports keep their fair order while they wait in the owner's queue.
            self.pace.reports_due = Some(Duration::ZERO);
            return Ok(Stepped { logged: self.take_durable(), ..stepped });
        }
        let most = self.pace.last_sync_time.as_micros() as usize * STEP_BYTES_PER_SYNC_US;
        self.sequencer.pace_backlog();
        // A commit that has found the disk full is tried again as it is.
        let is_retrying = self.is_retrying;
        self.pace.reports_due = self.exchange(shared, now, true, |ledger, bytes| {
            !is_retrying && bytes < most.max(LEAST_STEP_BYTES) && !ledger.commit_is_due()
        });
        let ticked = !is_retrying && now.monotonic >= self.pace.next_tick;
        let window = ticked.then(|| window(self));
        if let Some(window) = window {
            self.tick(window, now);
            self.report_overload(shared, now);
            self.pace.next_tick = now.monotonic + SLOT_DURATION;
        }
        let before = clock();
        if !is_retrying && self.pace.overlap.is_on(now.monotonic) && self.log().may_begin_commit() {
            stepped.write = self.begin_commit(before)?;
            stepped.write.iter().for_each(|_| self.pace.overlap.last_begun = before.monotonic);
            stepped.logged = self.take_durable();
        } else {
            let (bytes, end) = (self.log().pending_bytes(), self.log().reader().end());
            stepped.logged = self.commit(before)?;
            let sync_time = clock().monotonic - before.monotonic;
            if self.log().reader().end() > end {
                self.note_sync(Finished { sync_time, bytes, is_alone: true }, now, &mut stepped);
            }
        }
        if stepped.logged.is_empty() && self.log().commits_in_flight() == 0 {
            self.seal_if_due(now)?;
            stepped.logged = self.trim(now)?;
        }
        self.note_end(now);
        self.exchange(shared, now, true, |_, _| false);
        Ok(Stepped { ticked: window, ..stepped })
    }

    fn note_end(&mut self, now: Now) {
        let end = self.log().reader().end();
        if std::mem::replace(&mut self.pace.end, end) != end {
            self.pace.seal_due = Some(now.monotonic + SEAL_AFTER);
        }
    }

    fn seal_if_due(&mut self, now: Now) -> Result<(), LedgerError> {
        if self.pace.seal_due.is_some_and(|due| now.monotonic >= due) {
            let is_sealed = match self.journal.log.seal() {
                Err(error) if error.is_temporary() => false,
                outcome => outcome?,
            };
            self.pace.seal_due = (!is_sealed).then_some(now.monotonic + SEAL_AFTER);
            self.pace.end = self.log().reader().end();
        }
        Ok(())
    }

    fn note_sync(&mut self, finished: Finished, now: Now, stepped: &mut Stepped) {
        self.pace.overlap.note_sync(finished, now.monotonic);
        self.pace.last_sync_time = finished.sync_time;
        stepped.sync_time = stepped.sync_time.max(finished.sync_time);
    }

    /// The monotonic time from which the commits in flight let another begin.
    fn next_commit(&self) -> Duration {
        match self.log().commits_in_flight() {
            in_flight if in_flight == 0 || self.is_retrying => Duration::ZERO,
            in_flight => (self.pace.overlap.next_begin(in_flight))
                .filter(|_| self.log().may_begin_commit())
                .unwrap_or(Duration::MAX),
        }
    }

    /// The monotonic time by which the next step is due, unless a new report comes or a write ends first.
    pub fn next_step(&self) -> Duration {
        // A step for each paced report would cost a sync for each.
        let reports =
            self.pace.reports_due.map(|due| due + LEAST_PAUSE * u32::from(!due.is_zero()));
        let seal = self.pace.seal_due.filter(|_| self.log().commits_in_flight() == 0);
        let due = [reports, self.sequencer.backlog_due(), seal].into_iter().flatten();
        let is_committed = !self.is_retrying && !self.has_unwritten();
        let due = if is_committed {
            due.fold(self.pace.next_tick, Duration::min)
        } else {
            Duration::ZERO
        };
        due.max(self.next_commit())
    }

    /// Whether all that was reported before the last step is durable, or in a commit in flight.
    pub fn is_idle(&self) -> bool {
        self.pace.reports_due.is_none() && !self.is_retrying
    }

    /// Logs an `overload` event for the packets lost since the last, at most once a second.
    pub fn report_overload(&mut self, shared: &Shared, now: Now) {
        let counters = shared.owner().counters;
        let losses = [counters[Outcome::SocketDrop], counters[Outcome::TurnedAway]];
        if losses != self.pace.reported_losses && now.monotonic >= self.pace.next_overload_event {
            let [dropped, turned_away] = std::mem::replace(&mut self.pace.reported_losses, losses);
            self.note_overload(losses[0] - dropped, losses[1] - turned_away, now);
            self.pace.next_overload_event = now.monotonic + OVERLOAD_EVENT_GAP;
        }
    }
}
