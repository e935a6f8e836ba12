//! Holds what is read from the log against the schedule of today.
//!
//! A set is checked before it is logged, but under the schedule of that time, which an operator may
//! have corrected since. And version 0.4.0 logged a late block unchecked if it lacked the slot's leader.
//! So a set is served or compared only if the leader that its slot has now signed it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use keelway_fragment::{Authentic, Fragment, PublicKey, Schedule, WholeSet};
use keelway_log::{LogReader, Position};
use parking_lot::Mutex;

use crate::{Checkpoint, LedgerError};

/// A refusal that is forgotten costs only another check.
const MOST_REFUSALS: usize = 16_384;

/// Says which of a log's records may be used. The default has no schedule, and admits all.
#[derive(Clone, Default)]
pub struct Signers(Option<Arc<Shared>>);

struct Shared {
    log: LogReader,
    schedule: Box<dyn Fn() -> Arc<Schedule> + Send + Sync>,
    known: Mutex<Known>,
}

/// What holds for as long as the schedule stays the same.
#[derive(Default)]
struct Known {
    schedule: Weak<Schedule>,
    /// The records from here on were checked under that schedule.
    checked_from: Position,
    /// For each slot, the latest of its records that has failed a check.
    refused: BTreeMap<u64, Position>,
    /// The segment last asked about, and whether its late blocks were checked when they were logged.
    last_segment: Option<(u64, bool)>,
}

impl Signers {
    /// For all that `log` holds now, and for what it holds whenever `schedule` gives another.
    pub fn new(
        log: LogReader,
        schedule: impl Fn() -> Arc<Schedule> + Send + Sync + 'static,
    ) -> Self {
        let shared = Shared { log, schedule: Box::new(schedule), known: Mutex::default() };
        shared.schedule_if_newer_than(Position::default());
        Self(Some(Arc::new(shared)))
    }

    /// Whether the record was logged under an earlier schedule, or in an earlier run.
    pub fn needs_check(&self, at: Position) -> bool {
        self.doubting(at).is_some()
    }

    /// Whether the set at this position may be used. It may if its slot has no known leader.
    pub fn admits_set(&self, at: Position, set: &WholeSet) -> bool {
        let Some((shared, schedule)) = self.doubting(at) else { return true };
        shared.admits(&schedule, at, set.key().slot, |leader| set.root_is_signed_by(leader))
    }

    /// The same for a set of a late block, which is held back if it may never have been checked.
    pub fn admits_late_set(&self, at: Position, set: &WholeSet) -> Result<bool, LedgerError> {
        let Some((shared, schedule)) = self.doubting(at) else { return Ok(true) };
        match schedule.leader(set.key().slot) {
            Some(_) => Ok(self.admits_set(at, set)),
            None => shared.were_late_blocks_checked(at.segment()),
        }
    }

    /// Whether the fragments of the proof or the remnant at this position may be used.
    pub fn admits_fragments(&self, at: Position, fragments: &[Vec<u8>]) -> bool {
        let Some((shared, schedule)) = self.doubting(at) else { return true };
        let chain_version = shared.log.chain_version();
        fragments.iter().filter_map(|it| Fragment::parse(it, chain_version).ok()).all(|it| {
            shared.admits(&schedule, at, it.key().slot, |leader| {
                Authentic::check(it, leader).is_some()
            })
        })
    }

    /// Whether a check has already failed for a record of the slot from `first` on. It reads nothing.
    pub fn has_refused(&self, slot: u64, first: Position) -> bool {
        self.doubting(first)
            .is_some_and(|(shared, _)| shared.known.lock().refused.get(&slot) >= Some(&first))
    }

    fn doubting(&self, at: Position) -> Option<(&Shared, Arc<Schedule>)> {
        let shared = self.0.as_deref()?;
        Some((shared, shared.schedule_if_newer_than(at)?))
    }
}

impl Shared {
    fn schedule_if_newer_than(&self, at: Position) -> Option<Arc<Schedule>> {
        let mut known = self.known.lock();
        let schedule = (self.schedule)();
        if known.schedule.as_ptr() != Arc::as_ptr(&schedule) {
            let (schedule, checked_from) = (Arc::downgrade(&schedule), self.log.end());
            *known = Known { schedule, checked_from, ..Known::default() };
        }
        (at < known.checked_from).then_some(schedule)
    }

    fn admits(
        &self,
        schedule: &Schedule,
        at: Position,
        slot: u64,
        signed: impl Fn(&PublicKey) -> bool,
    ) -> bool {
        let Some(leader) = schedule.leader(slot).filter(|leader| !signed(leader)) else {
            return true;
        };
        let mut known = self.known.lock();
        if !std::ptr::eq(known.schedule.as_ptr(), schedule) {
            return false;
        }
        if known.refused.len() >= MOST_REFUSALS {
            known.refused.pop_first();
        }
        let earlier = known.refused.remove(&slot);
        known.refused.insert(slot, earlier.unwrap_or(at).max(at));
        drop(known);
        if earlier.is_none() {
            tracing::warn!(slot, %leader, "the log has sets that the slot's leader did not sign; they are not used");
        }
        false
    }

    fn were_late_blocks_checked(&self, segment: u64) -> Result<bool, LedgerError> {
        let last = self.known.lock().last_segment;
        if let Some((_, were_checked)) = last.filter(|last| last.0 == segment) {
            return Ok(were_checked);
        }
        let late = Checkpoint::read_stored(&self.log, segment)?.sequencer.late;
        let were_checked = late.is_some_and(|late| late.is_from_release_that_checks());
        self.known.lock().last_segment = Some((segment, were_checked));
        Ok(were_checked)
    }
}
