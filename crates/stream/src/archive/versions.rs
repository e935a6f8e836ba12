//! Slots that two keys have signed, each while the schedule named it. The log keeps every version, and
//! the schedule of the moment picks one, so a wrong schedule costs nothing once it is corrected.

use std::ops::ControlFlow;

use keelway_ledger::LedgerError;
use keelway_log::Position;
use keelway_types::{Record, SlotSet};

use super::late::{LateRecords, stop_if};
use super::search::Need;
use super::slot_index::SlotIndex;
use super::{Archive, Holdings, read_fragments, read_set};
use crate::walk::{first_segment_of, walk};

/// What the log has of a slot, under the present schedule.
pub(crate) struct Signed {
    /// `None` unless the slot's leader signed its sets.
    pub held: Option<Holdings>,
    /// Another key's version was logged after those.
    pub is_replaced: bool,
    /// The log has several.
    pub has_versions: bool,
    /// Some record of the slot has failed a check.
    pub has_refusals: bool,
}

impl Archive {
    /// The slots that have several versions, by the last refresh.
    pub fn slots_with_versions(&self) -> SlotSet {
        self.with_slots(|slots| slots.late.with_new_leaders().collect()).unwrap_or_default()
    }

    /// Reads enough of a slot to notice if another key than its leader signed it. Repair then looks for its block.
    pub fn check_signer(&self, slot: u64) -> Result<(), LedgerError> {
        self.signed(slot).and(self.proofs(slot)).map(drop)
    }

    /// Checks a slot against the schedule.
    pub(crate) fn signed(&self, slot: u64) -> Result<Signed, LedgerError> {
        let first_set = |index: &SlotIndex| {
            let first = index.sets_in(&(0..u32::MAX))?.first().copied();
            Some(first.map(|set| (set, index.holdings(), index.is_replaced)))
        };
        let (mut held, mut is_replaced) = (None, false);
        let found = self.look_up(slot, Need::Sets, first_set)?;
        if let Some((set, holdings, replaced)) = found
            && self.read_sets(vec![set]).next().transpose()?.is_some()
        {
            (held, is_replaced) = (Some(holdings), replaced);
        }
        let has_refusals = self.signers.has_refused(slot, self.oldest()..);
        Ok(Signed { held, is_replaced, has_versions: self.has_versions(slot), has_refusals })
    }

    fn has_versions(&self, slot: u64) -> bool {
        self.with_slots(|slots| slots.late.new_leader_at(slot)).flatten().is_some()
    }

    /// The version that the slot's leader signed, which may be empty. `None` if the slot has only one.
    pub(super) fn signed_version(&self, slot: u64) -> Result<Option<SlotIndex>, LedgerError> {
        if !self.has_versions(slot) {
            return Ok(None);
        }
        // One of them is known to be a stranger's, so none is served unchecked.
        if !self.signers.knows_leader(slot) {
            return Ok(Some(SlotIndex::new(self.oldest())));
        }
        let (read_to, was_closed, in_memory) = self
            .with_slots(|slots| (slots.next, slots.closed.contains(slot), slots.get(slot).cloned()))
            .unwrap_or_default();
        if let Some(index) = in_memory
            && index.is_complete()
            && index.first >= self.oldest()
            && !index.lacks_late_conflicts
            && self.is_signed(&index)?
        {
            return Ok(Some(index));
        }
        let index = self.choose(slot, self.read_versions(slot)?)?;
        if index.ranges().is_empty() && !index.proofs.iter().any(|(kind, _)| kind.abandons()) {
            self.signers.note_lacking(slot, read_to);
        }
        if was_closed && index.is_complete() {
            self.with_slots(|slots| slots.cache(slot, index.clone()));
        }
        Ok(Some(index))
    }

    fn is_signed(&self, version: &SlotIndex) -> Result<bool, LedgerError> {
        let sets = version.sets_in(&(0..u32::MAX)).unwrap_or_default();
        sets.first().map_or(Ok(false), |&set| {
            Ok(read_set(&self.reader, &self.signers, set)?.is_some_and(|it| it.1))
        })
    }

    /// The leader's newest whole version, or else its newest, with the proofs of all that are against it.
    fn choose(&self, slot: u64, versions: Vec<SlotIndex>) -> Result<SlotIndex, LedgerError> {
        let later = self.late_conflicts(&[slot].into())?;
        let mut logged = Vec::from_iter(versions.iter().flat_map(|it| it.proofs.clone()));
        logged.extend(later.into_iter().map(|((_, kind), at)| (kind, at)));
        let (mut chosen, newest) = (None::<SlotIndex>, versions.len());
        for (count, mut version) in (1..).zip(versions) {
            let is_better =
                version.is_complete() || chosen.as_ref().is_none_or(|it| !it.is_complete());
            if is_better && self.is_signed(&version)? {
                version.is_replaced = count < newest;
                chosen = Some(version);
            }
        }
        let mut index = chosen.unwrap_or_else(|| SlotIndex::new(self.oldest()));
        index.proofs.clear();
        for (kind, at) in logged {
            let proof = read_fragments(&self.reader, at)?;
            if !proof.is_empty() && self.signers.admits_fragments(at, &proof) {
                index.add_proofs([(kind, at)]);
            }
        }
        Ok(index)
    }

    /// Oldest first.
    fn read_versions(&self, slot: u64) -> Result<Vec<SlotIndex>, LedgerError> {
        let (reader, mut versions) = (&self.reader, Vec::<SlotIndex>::new());
        if let Some(first) = first_segment_of(reader, slot)? {
            walk(reader, &mut Position::start_of(first.segment), |position, record| {
                if record.slot() == Some(slot) && !matches!(record, Record::LateSet { .. }) {
                    if versions.is_empty() || matches!(record, Record::NewLeader { .. }) {
                        versions.push(SlotIndex::new(position));
                    }
                    versions.last_mut().expect("it has one").note(position, record);
                }
                Ok(stop_if(*record == Record::Closed { slot }))
            })?;
        }
        let segments = self.with_slots(|slots| Vec::from_iter(slots.late.segments_of(slot)));
        let kept = segments.into_iter().flatten().filter(|it| *it >= reader.segments().start);
        for segment in kept {
            let mut records = LateRecords::<SlotIndex>::default();
            walk(reader, &mut Position::start_of(segment), |position, record| {
                // A late block may end in a later segment, but not in a later run.
                let goes_on = records.is_under_way() && !matches!(record, Record::Started { .. });
                if position.segment() > segment && !goes_on {
                    return Ok(ControlFlow::Break(()));
                }
                if record.slot() == Some(slot)
                    && let ControlFlow::Break(Some((_, late))) = records.note(position, record)
                {
                    versions.extend(late.is_late.then_some(late));
                }
                Ok(ControlFlow::Continue(()))
            })?;
        }
        Ok(versions)
    }
}
