//! Holds what is read from the log against the schedule of today.
//!
//! A set is checked before it is logged, but under the schedule of that time, which an operator may
//! have corrected since. And version 0.4.0 logged a late block unchecked if it lacked the slot's leader.
//! So a set is served or compared only if the leader that its slot has now signed it.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;

use keelway_fragment::{Authentic, Fragment, PublicKey, Schedule, WholeSet};
use keelway_log::{LogReader, Position};
use parking_lot::{Mutex, MutexGuard};

use crate::{Checkpoint, LedgerError};

/// A refusal that is forgotten costs only another check.
const MOST_REFUSED_SLOTS: usize = 16_384;
const MOST_REFUSALS_PER_SLOT: usize = 4;

/// Says which of a log's records may be used. The default has no schedule, and admits all.
#[derive(Clone, Default)]
pub struct Signers(Option<Arc<Shared>>);

struct Shared {
    log: LogReader,
    schedule: Box<dyn Fn() -> Arc<Schedule> + Send + Sync>,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    schedule: Arc<Schedule>,
    /// Counts the schedules.
    number: u64,
    /// A lower slot may have changed its leader while the sequencer held the old key's fragments, and logged them later.
    doubted_below: u64,
    /// The ledger has held the records from here on against that schedule. `None` until it has seen it.
    compared_from: Option<Position>,
    refused: BTreeMap<u64, Refused>,
    /// The segment last asked about, and whether its late blocks were checked when they were logged.
    last_segment: Option<(u64, bool)>,
}

/// What has failed of one slot.
struct Refused {
    leader: PublicKey,
    /// The latest records that did.
    records: Vec<Position>,
    /// See [`Signers::note_lacking`].
    lacking_at: Option<Position>,
}

impl Signers {
    /// For all that `log` holds now, and for what it holds whenever `schedule` gives another.
    pub fn new(
        log: LogReader,
        schedule: impl Fn() -> Arc<Schedule> + Send + Sync + 'static,
    ) -> Self {
        Self::default().following(log, schedule)
    }

    /// The same, and it takes over what these have found.
    pub(crate) fn following(
        &self,
        log: LogReader,
        schedule: impl Fn() -> Arc<Schedule> + Send + Sync + 'static,
    ) -> Self {
        let known = self.0.as_ref().map(|it| std::mem::take(&mut *it.known.lock()));
        let known = Mutex::new(known.unwrap_or_default());
        let shared = Shared { log, schedule: Box::new(schedule), known };
        drop(shared.known());
        Self(Some(Arc::new(shared)))
    }

    /// Changes whenever the schedule does.
    pub fn schedule_number(&self) -> u64 {
        self.0.as_deref().map_or(0, |shared| shared.known().number)
    }

    /// The schedule of today, which is empty if there is none.
    pub fn schedule(&self) -> Arc<Schedule> {
        self.schedule_if_any().unwrap_or_default()
    }

    pub(crate) fn schedule_if_any(&self) -> Option<Arc<Schedule>> {
        self.0.as_deref().map(|shared| shared.known().schedule.clone())
    }

    /// Returns the schedule of today, for a ledger that will hold its further records against it.
    /// The records that are not durable yet end at `undurable_end`.
    pub(crate) fn begin_comparing(&self, undurable_end: Option<Position>) -> Option<Arc<Schedule>> {
        let shared = self.0.as_deref()?;
        let mut known = shared.known();
        let end = || shared.log.end().max(undurable_end.unwrap_or_default());
        known.compared_from.get_or_insert_with(end);
        Some(known.schedule.clone())
    }

    /// Has all records of this slot and lower ones checked when they are read.
    pub(crate) fn doubt_through(&self, slot: u64) {
        if let Some(mut known) = self.0.as_deref().map(Shared::known) {
            known.doubted_below = known.doubted_below.max(slot.saturating_add(1));
        }
    }

    /// Whether sets of this slot can be told apart by their signers.
    pub fn knows_leader(&self, slot: u64) -> bool {
        self.0.as_deref().is_none_or(|shared| shared.known().schedule.leader(slot).is_some())
    }

    /// Whether the record may have been checked under an earlier schedule, or in an earlier run.
    pub fn needs_check(&self, at: Position) -> bool {
        self.doubting(at, 0).is_some()
    }

    /// Whether the set at this position may be used. It may if its slot has no known leader.
    pub fn admits_set(&self, at: Position, set: &WholeSet) -> bool {
        let Some((shared, schedule)) = self.doubting(at, set.key().slot) else { return true };
        shared.admits(&schedule, at, set.key().slot, |leader| set.root_is_signed_by(leader))
    }

    /// The same for a set of a late block, which is held back if it may never have been checked.
    pub fn admits_late_set(&self, at: Position, set: &WholeSet) -> Result<bool, LedgerError> {
        let Some((shared, schedule)) = self.doubting(at, set.key().slot) else { return Ok(true) };
        match schedule.leader(set.key().slot) {
            Some(_) => Ok(self.admits_set(at, set)),
            None => shared.were_late_blocks_checked(at.segment()),
        }
    }

    /// Whether the fragments of the proof or the remnant at this position may be used.
    pub fn admits_fragments(&self, at: Position, fragments: &[Vec<u8>]) -> bool {
        let Some(shared) = &self.0 else { return true };
        let chain_version = shared.log.chain_version();
        fragments.iter().filter_map(|it| Fragment::parse(it, chain_version).ok()).all(|it| {
            self.doubting(at, it.slot()).is_none_or(|(_, schedule)| {
                shared.admits(&schedule, at, it.slot(), |leader| {
                    Authentic::check(it, leader).is_some()
                })
            })
        })
    }

    /// Whether a check has already failed for one of the slot's records among these. It reads nothing.
    pub fn has_refused(&self, slot: u64, records: impl RangeBounds<Position>) -> bool {
        self.0.as_deref().is_some_and(|shared| {
            let known = shared.known();
            known
                .refused
                .get(&slot)
                .is_some_and(|it| it.records.iter().any(|at| records.contains(at)))
        })
    }

    /// Notes that up to this position, the log has no other version of a slot than what has been refused.
    pub fn note_lacking(&self, slot: u64, at: Position) {
        if let Some(shared) = &self.0
            && let Some(refused) = shared.known().refused.get_mut(&slot)
        {
            refused.lacking_at = refused.lacking_at.max(Some(at));
        }
    }

    /// Those slots, each with its position.
    pub(crate) fn lacking(&self) -> Vec<(u64, Position)> {
        let Some(known) = self.0.as_deref().map(Shared::known) else { return Vec::new() };
        known.refused.iter().filter_map(|(&slot, it)| Some((slot, it.lacking_at?))).collect()
    }

    fn doubting(&self, at: Position, slot: u64) -> Option<(&Shared, Arc<Schedule>)> {
        let shared = self.0.as_deref()?;
        let known = shared.known();
        (known.compared_from.is_none_or(|from| at < from) || slot < known.doubted_below)
            .then(|| (shared, known.schedule.clone()))
    }
}

impl Shared {
    /// Brought up to date with the schedule.
    fn known(&self) -> MutexGuard<'_, Known> {
        let mut known = self.known.lock();
        let schedule = (self.schedule)();
        if !Arc::ptr_eq(&known.schedule, &schedule) {
            known.refused.retain(|&slot, it| schedule.leader(slot) == Some(&it.leader));
            (known.schedule, known.compared_from) = (schedule, None);
            known.number += 1;
        }
        known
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
        if known.schedule.leader(slot) != Some(leader) {
            return false;
        }
        let is_first = !known.refused.contains_key(&slot);
        if is_first && known.refused.len() >= MOST_REFUSED_SLOTS {
            known.refused.pop_first();
        }
        let new = Refused { leader: *leader, records: Vec::new(), lacking_at: None };
        let records = &mut known.refused.entry(slot).or_insert(new).records;
        records.insert(0, at);
        records.truncate(MOST_REFUSALS_PER_SLOT);
        drop(known);
        if is_first {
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
