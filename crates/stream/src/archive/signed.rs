//! Slots that two keys have signed, each while the schedule named it. The log keeps every version, and
//! the schedule of the moment picks one, so a wrong schedule costs nothing once it is corrected.

use keelway_ledger::{Key, LedgerError, Order, replaced_sets, torn_sets};
use keelway_log::{LogError, LogReader, Position};
use keelway_signature::verify_strict;
use keelway_types::SlotSet;

use super::row::Row;
use super::set_reader::read_set;
use super::version::Version;
use super::{Archive, ArchivedSet, Holdings, read_fragments, unless_overtaken};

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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TornSigner {
    Leader,
    /// At least one set is another key's, or its signature can't be read.
    Stranger,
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
        let lowest_set = |version: &Version| {
            let is_replaced = version.is_replaced == Some(true);
            Some(version.lowest_set.map(|set| (set, self.untorn(slot, version), is_replaced)))
        };
        let (mut held, mut is_replaced) = (None, false);
        let found = self.look_up(slot, lowest_set)?;
        if let Some((set, holdings, replaced)) = found
            && self.read_sets(vec![set]).next().transpose()?.is_some()
        {
            (held, is_replaced) = (Some(holdings), replaced);
        }
        let has_refusals = self.signers.has_refused(slot, self.oldest()..);
        Ok(Signed { held, is_replaced, has_versions: self.has_versions(slot), has_refusals })
    }

    /// Like [`Self::sets`], but an incomplete version comes with the leader's others. A schedule that has
    /// named another key for a while splits one block between two of them.
    pub(super) fn leaders_sets(&self, slot: u64) -> Result<Vec<ArchivedSet>, LedgerError> {
        let (sets, may_be_split) = self.look_up(slot, |it| {
            Some((it.sets_in(&(0..u32::MAX))?, it.is_replaced.is_some() && !it.is_complete()))
        })?;
        if !may_be_split || sets.is_empty() {
            return Ok(sets);
        }
        unless_overtaken(|| {
            let (mut row, mut sets) = (Row::default(), sets.clone());
            let mut search = self.search(Key::Slot, slot..=slot, Order::Log)?;
            while let Some(found) = search.next_segment()? {
                found.records.iter().flatten().for_each(|it| row.note(it.position, &it.record));
            }
            for version in &row.versions {
                if self.is_signed(version)? {
                    sets.extend(version.sets_in(&(0..u32::MAX)).into_iter().flatten());
                }
            }
            sets.sort_by_key(|it| (it.start(), it.position));
            sets.dedup_by_key(|it| it.position);
            Ok(sets)
        })
    }

    /// The leader's sets in earlier versions, if it has also begun the newest, and none is complete.
    pub fn sets_left_behind(&self, slot: u64) -> Result<Vec<ArchivedSet>, LedgerError> {
        let begun_at = self.look_up(slot, |it| {
            Some((it.is_replaced == Some(false) && !it.is_complete()).then_some(it.first))
        })?;
        let mut sets = self.leaders_sets(slot)?;
        sets.retain(|it| Some(it.position) < begun_at);
        Ok(sets)
    }

    /// Who signed the slot's torn sets, if it has any. The `log` keeps their signatures.
    pub(crate) fn signer_of_torn(
        &self,
        log: &LogReader,
        slot: u64,
    ) -> Result<Option<TornSigner>, LogError> {
        let (schedule, mut signer) = (self.signers.schedule(), None);
        for (at, claim) in
            torn_sets(log).chain(replaced_sets(log)).filter(|it| it.1.key.slot == slot)
        {
            let is_leaders = match (schedule.leader(slot), log.kept_of_torn(at)) {
                (_, Err(LogError::NotInMemory)) => return Err(LogError::NotInMemory),
                (Some(leader), kept) => {
                    kept.is_ok_and(|it| verify_strict(leader, &claim.root, &it))
                }
                (None, _) => true,
            };
            if !is_leaders {
                return Ok(Some(TornSigner::Stranger));
            }
            signer = Some(TornSigner::Leader);
        }
        Ok(signer)
    }

    fn has_versions(&self, slot: u64) -> bool {
        self.with_slots(|slots| slots.late.new_leader_at(slot)).flatten().is_some()
    }

    fn is_signed(&self, version: &Version) -> Result<bool, LedgerError> {
        version
            .lowest_set
            .map_or(Ok(false), |set| Ok(read_set(&self.reader, self, set)?.is_some_and(|it| it.1)))
    }

    /// The leader's newest whole version, or else its newest, with the proofs of all that are against it.
    /// It is empty if the leader signed none.
    pub(super) fn choose(
        &self,
        slot: u64,
        row: &Row,
        read_to: Position,
    ) -> Result<Version, LedgerError> {
        let mut chosen = Version::new(self.oldest(), true);
        chosen.is_replaced = Some(false);
        // One of them is known to be a stranger's, so none is served unchecked.
        if !self.signers.knows_leader(slot) {
            return Ok(chosen);
        }
        for (newer, version) in row.versions.iter().rev().enumerate() {
            let is_better =
                chosen.lowest_set.is_none() || (version.is_complete() && !chosen.is_complete());
            if is_better && self.is_signed(version)? {
                chosen = version.clone();
                (chosen.is_replaced, chosen.proofs) = (Some(newer > 0), Vec::new());
            }
        }
        for &(kind, at) in row.versions.iter().flat_map(|version| &version.proofs) {
            let proof = read_fragments(&self.reader, at)?;
            if !proof.is_empty() && self.signers.admits_fragments(at, &proof) {
                chosen.add_proof(kind, at);
            }
        }
        if chosen.lowest_set.is_none() && !chosen.proofs.iter().any(|(kind, _)| kind.abandons()) {
            self.signers.note_lacking(slot, read_to);
        }
        Ok(chosen)
    }
}
