//! Decides whether a follower gets new ranges ahead of its backlog, or everything oldest first.
//!
//! A validator can use a block only with its ancestors. New ranges go first while the backlog gets
//! its turns too. A follower that has no time left for the backlog would collect blocks that it can't
//! use while the log trims their ancestors, so it gets everything oldest first until it has caught up.
//!
//! So does one whose list is half full. Each new block stays on that list until the root has passed
//! the backlog, and a call whose list is full ends.
//!
//! This decides only the order. No block is left out in either order.

use std::time::Duration;

use keelway_proto::MOST_ENTRIES;

/// The follower is judged over this long, so that a burst of new ranges does not make it slow.
const PERIOD: Duration = Duration::from_secs(1);
/// New blocks may take this much of the list. The rest is for the old ones that the root has yet to pass.
const CROWDED_ENTRIES: usize = MOST_ENTRIES / 2;

#[derive(Default)]
pub(super) struct Pace {
    is_slow: bool,
    /// The request asked for oldest first, which holds until the backlog is empty.
    is_asked: bool,
    /// How much the backlog must give to make up for the new ranges since its last turn.
    owed_bytes: usize,
    period_began: Duration,
    /// How long the backlog has waited for the disk in this period, up to `reading_since`.
    disk_time: Duration,
    reading_since: Option<Duration>,
}

impl Pace {
    /// `is_slow` is what the follower's last call found, or what a consumer of whole chains asks for.
    pub fn new(is_slow: bool, now: Duration) -> Self {
        Self { is_slow, is_asked: is_slow, period_began: now, ..Self::default() }
    }

    /// Whether it gets everything oldest first.
    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    /// New events went ahead of the backlog. Any turn of the backlog makes up for that, unless the log
    /// may soon trim it. Then it must be read as fast as the chain grows.
    pub fn note_overtaken(&mut self, bytes: usize, may_be_trimmed: bool, now: Duration) {
        let owed = if may_be_trimmed { bytes } else { usize::from(self.owed_bytes == 0) };
        self.note_growth(owed, now);
    }

    /// The backlog has grown by a new range that the follower could not take yet.
    pub fn note_growth(&mut self, bytes: usize, now: Duration) {
        if self.owed_bytes == 0 && !self.is_slow {
            self.begin_period(false, now);
        }
        self.owed_bytes += bytes;
    }

    /// The backlog has had a turn.
    pub fn note_turn(&mut self, bytes: usize) {
        self.owed_bytes = self.owed_bytes.saturating_sub(bytes.max(1));
    }

    /// Whether the backlog waits for the disk from now on.
    pub fn note_reading(&mut self, is_reading: bool, now: Duration) {
        self.disk_time = self.disk_time_until(now);
        self.reading_since = is_reading.then_some(now);
    }

    /// Call it before each read of new records, with the length of the follower's list.
    pub fn update(&mut self, has_backlog: bool, entries: usize, now: Duration) {
        let elapsed = now.saturating_sub(self.period_began);
        if !has_backlog {
            self.is_asked = false;
            self.begin_period(false, now);
        } else if self.is_asked || entries >= CROWDED_ENTRIES {
            self.begin_period(true, now);
        } else if elapsed >= PERIOD {
            // If the disk is what holds the backlog up, new ranges take nothing from it.
            let is_disk_bound = self.disk_time_until(now) >= elapsed * 9 / 10;
            self.begin_period((self.is_slow || self.owed_bytes > 0) && !is_disk_bound, now);
        }
    }

    fn disk_time_until(&self, now: Duration) -> Duration {
        self.disk_time + now.saturating_sub(self.reading_since.unwrap_or(now))
    }

    fn begin_period(&mut self, is_slow: bool, now: Duration) {
        let (is_asked, reading_since) = (self.is_asked, self.reading_since.map(|_| now));
        *self = Self { is_asked, reading_since, ..Self::new(is_slow, now) };
    }
}
