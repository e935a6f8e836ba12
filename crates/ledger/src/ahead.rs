//! Sequencing while the disk writes, for consumers that take ranges before they are durable.
//!
//! Without such a consumer, reports wait for the next commit in the owner's queue, which is fair between
//! slots. With one they are applied at once, and their records wait instead, in commits of the usual size.

use std::time::Duration;

use keelway_intake::Shared;
use keelway_types::Now;

use crate::{Books, Ledger, Previews};

/// Every commit is padded to whole blocks and has a copy. At full load, this makes that 1% of its bytes.
const COMMIT_GAP: Duration = Duration::from_millis(5);
/// Early followers get their ranges after at most this much of a backlog.
const STEP_BYTES: usize = 256 << 10;
/// What a record takes beyond its size in the log: its places in three lists, and the rest of its set's last cell.
const RECORD_MEMORY_BYTES: usize = 1024;
/// Records that wait may push this part of the log out.
const MOST_OF_LOG_ONE_IN: u64 = 8;
const LOOK_FOR_FILE_EVERY: Duration = Duration::from_micros(500);
/// After this the ledger waits for the file, or makes it, and so learns what is wrong with the disk.
const FILE_PATIENCE: Duration = Duration::from_secs(2);

/// Who reads the ledger now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Audience {
    /// Nobody takes early ranges.
    #[default]
    Durable,
    /// Some consumers do.
    Mixed,
    /// All do, so only a block's last set is in a hurry to reach the disk.
    Early,
}

#[derive(Default)]
pub(crate) struct Ahead {
    pub audience: Audience,
    most_memory_bytes: usize,
    most_commit_memory_bytes: Option<usize>,
    /// When the last call left something for the next.
    due: Option<Duration>,
    pub last_commit: Duration,
    /// Since when the next commit has lacked its segment's file, and when to ask again.
    lacks_file_since: Option<Duration>,
    pub next_look_for_file: Duration,
}

impl Ledger {
    /// The ranges that are released but not durable.
    pub fn previews(&self) -> Previews {
        self.journal.previews.clone()
    }

    /// Says who reads, and up to which [`Self::undurable_memory_bytes`] the ledger may run ahead of the disk for them.
    pub fn set_audience(&mut self, audience: Audience, most_memory_bytes: usize) {
        let ahead = &mut self.pace.ahead;
        (ahead.audience, ahead.most_memory_bytes) = (audience, most_memory_bytes);
    }

    /// Ends each commit once its records take so much memory.
    pub fn limit_commit_memory(&mut self, bytes: usize) {
        self.pace.ahead.most_commit_memory_bytes = Some(bytes);
    }

    pub(crate) fn has_commit_used_its_memory(&self) -> bool {
        let bytes = self.log().pending_bytes() + self.log().pending_records() * RECORD_MEMORY_BYTES;
        self.pace.ahead.most_commit_memory_bytes.is_some_and(|most| bytes >= most)
    }

    /// The memory of the records that are not durable yet.
    pub fn undurable_memory_bytes(&self) -> usize {
        self.log().undurable_bytes() + self.journal.appended.len() * RECORD_MEMORY_BYTES
    }

    /// Applies reports for early followers, if there are any, whatever the disk is doing. Call it before each
    /// [`Ledger::begin`], and by [`Self::sequence_due`] while the disk is full.
    pub fn sequence(&mut self, shared: &Shared, now: Now) {
        if !self.may_run_ahead() {
            // It looks again once there is room.
            self.pace.ahead.due = Some(Duration::ZERO);
            return;
        }
        if self.commit_is_due() {
            self.journal.log.close_commit();
            self.start_segment_if_due();
        }
        self.pace_by_load(shared, now);
        let reports_due = self.exchange(shared, now, true, |ledger, bytes| {
            bytes < STEP_BYTES && !ledger.commit_is_due()
        });
        self.prepare_commit(now);
        self.pace.ahead.due = reports_due.into_iter().chain(self.sequencer.backlog_due()).min();
    }

    /// The monotonic time by which [`Self::sequence`] has work, unless a new report comes first.
    pub fn sequence_due(&self) -> Duration {
        self.pace.ahead.due.filter(|_| self.may_run_ahead()).unwrap_or(Duration::MAX)
    }

    /// Whether the sequencer has released a range since the last call.
    pub fn take_has_new_range(&mut self) -> bool {
        std::mem::take(&mut self.journal.has_new_range)
    }

    fn may_run_ahead(&self) -> bool {
        let (ahead, log) = (&self.pace.ahead, self.log());
        ahead.audience != Audience::Durable
            && self.undurable_memory_bytes() < ahead.most_memory_bytes
            && (log.undurable_bytes() as u64) < self.log_options.limit_bytes / MOST_OF_LOG_ONE_IN
            && !log.is_far_over_limit()
    }

    /// Whether the next commit starts a segment whose file is still being made. Beginning it would wait for the disk.
    pub(crate) fn awaits_file(&mut self, now: Now) -> bool {
        let lacks_file = self.pace.ahead.audience != Audience::Durable
            && self.has_unwritten()
            && !self.journal.log.try_take_file();
        let ahead = &mut self.pace.ahead;
        let since = ahead.lacks_file_since.take().unwrap_or(now.monotonic);
        let awaits = lacks_file && now.monotonic < since + FILE_PATIENCE;
        if awaits {
            ahead.lacks_file_since = Some(since);
            ahead.next_look_for_file = now.monotonic + LOOK_FOR_FILE_EVERY;
        }
        awaits
    }

    /// The monotonic time until which the unwritten records wait for others to share their commit.
    pub(crate) fn commit_put_off_until(&self) -> Duration {
        let may_wait = self.pace.ahead.audience == Audience::Early
            && self.has_unwritten()
            && self.journal.last_urgent < Some(self.log().end_in_flight())
            && !self.log().has_closed_commit()
            && !self.commit_is_due()
            && self.may_run_ahead();
        if may_wait { self.pace.ahead.last_commit + COMMIT_GAP } else { Duration::ZERO }
    }
}
