//! Keeps one slot's `drop` and `conflict` events from filling the log with padding.
//!
//! Every commit takes whole disk blocks, and a leader can cause 49,000 such notices in a slot. So once a slot
//! has had enough commits that held nothing else, its notices wait until they can share one.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_log::Position;
use keelway_sequencer::SlotStatus;
use keelway_types::{Event, Record};

use crate::{Ledger, TICK_PERIOD};

/// They take about 1 MB.
const MOST_LONE_COMMITS: u32 = 256;
/// Padding is then at most a sixteenth of a commit.
const MOST_HELD_BYTES: usize = 64 << 10;
const LONGEST_HOLD: Duration = TICK_PERIOD;

#[derive(Default)]
pub(crate) struct Notices {
    /// For each tracked slot, the commits that held only notices.
    lone_commits: BTreeMap<u64, u32>,
    /// The last record that is held back, and the monotonic time until which it is.
    held: Option<(Position, Duration)>,
}

fn slot_of_notice(record: &Record) -> Option<u64> {
    match record {
        Record::Remnant { .. }
        | Record::Event { event: Event::Drop { .. } | Event::Conflict { .. }, .. } => record.slot(),
        _ => None,
    }
}

impl Ledger {
    /// Whether the records that are in no commit yet should wait. If not, it counts their commit.
    pub(crate) fn holds_notices(&mut self, now: Duration) -> bool {
        let (from, bytes) = (self.log().end_in_flight(), self.log().pending_bytes());
        let has_closed_commit = self.log().has_closed_commit();
        let (appended, notices) = (&self.journal.appended, &mut self.notices);
        let until = notices.held.take().map_or(now + LONGEST_HOLD, |(_, until)| until);
        let unwritten = &appended[appended.partition_point(|it| it.position < from)..];
        if has_closed_commit || !unwritten.iter().all(|it| slot_of_notice(&it.record).is_some()) {
            return false;
        }
        let mut slots =
            Vec::from_iter(unwritten.iter().filter_map(|it| slot_of_notice(&it.record)));
        slots.dedup();
        let is_spent = |slot| notices.lone_commits.get(slot) >= Some(&MOST_LONE_COMMITS);
        if slots.iter().all(is_spent) && bytes < MOST_HELD_BYTES && now < until {
            notices.held = unwritten.last().map(|last| (last.position, until));
            return true;
        }
        slots.into_iter().for_each(|slot| *notices.lone_commits.entry(slot).or_default() += 1);
        false
    }

    /// The monotonic time until which all the records that are in no commit yet may wait.
    pub(crate) fn notices_held_until(&self) -> Option<Duration> {
        let (last, until) = self.notices.held?;
        (self.has_unwritten() && self.journal.appended.last()?.position == last).then_some(until)
    }

    /// Whether a record is in no commit yet, apart from notices that wait to share one.
    pub fn has_due_records(&self) -> bool {
        self.has_unwritten() && self.notices_held_until().is_none()
    }

    pub(crate) fn forget_closed_notices(&mut self) {
        let sequencer = &self.sequencer;
        self.notices.lone_commits.retain(|&slot, _| sequencer.status(slot) != SlotStatus::Closed);
    }
}
