//! Reads logged sets ahead of their use: for followers, History, fetches and peers alike.

use keelway_fragment::WholeSet;
use keelway_ledger::LedgerError;
use keelway_log::{LogError, LogReader, Position, ReadUnderWay};
use keelway_signature::Check;

use super::{Archive, ArchivedSet};

/// Clones share what has been read ahead, so one may list the sets that another will read.
#[derive(Clone)]
pub(crate) struct SetReader {
    log: LogReader,
    archive: Archive,
}

impl SetReader {
    pub fn new(archive: &Archive) -> Self {
        Self { log: archive.reader.reading_ahead(), archive: archive.clone() }
    }

    /// Adds to the sets that will be asked for, in that order. Asking for one starts the reads of those after it.
    pub fn will_read(&self, sets: &[ArchivedSet]) {
        self.log.will_read(sets.iter().map(|set| (set.position, set.most_image_bytes())));
    }

    pub fn read_under_way(&self) -> Option<ReadUnderWay> {
        self.log.read_under_way()
    }

    /// `None` if the set is torn, or its leader did not sign it. Unless the caller `can_wait` for the
    /// disk, it fails with [`LogError::NotInMemory`] while the set is on its way.
    pub fn read(
        &self,
        logged: ArchivedSet,
        can_wait: bool,
    ) -> Result<Option<WholeSet>, LedgerError> {
        let log = if can_wait { &self.log } else { &self.log.memory_only() };
        let Some((set, is_admitted)) = read_set(log, &self.archive, logged)? else {
            return Ok(None);
        };
        if !is_admitted {
            self.archive.signers.note_lacking(set.key().slot, logged.position);
        }
        Ok(is_admitted.then_some(set))
    }
}

impl Archive {
    /// The signers' verdict. A table shows a good signature several times as quickly as they would.
    pub(crate) fn admits_set(&self, at: Position, set: &WholeSet) -> bool {
        let is_signed_by = |key| {
            let check = Check { key, message: set.root(), signature: set.signature() };
            self.verifier.clone().verify(&[check])[0]
        };
        let schedule = self.signers.needs_check(at).then(|| self.signers.schedule());
        schedule.as_ref().and_then(|it| it.leader(set.key().slot)).is_some_and(is_signed_by)
            || self.signers.admits_set(at, set)
    }
}

/// A set, and whether it may be used. `None` if it is torn.
pub(super) fn read_set(
    log: &LogReader,
    archive: &Archive,
    ArchivedSet { position, is_late, .. }: ArchivedSet,
) -> Result<Option<(WholeSet, bool)>, LedgerError> {
    let image = match log.blob(position) {
        Err(LogError::Torn { .. }) => return Ok(None),
        image => image?,
    };
    let set = WholeSet::from_image(image).map_err(|_| LedgerError::Undecodable(position))?;
    let is_admitted = match is_late && archive.signers.schedule().leader(set.key().slot).is_none() {
        // Without the leader's key, only the disk knows whether the set was ever checked.
        true if log.is_memory_only() => return Err(LogError::NotInMemory.into()),
        true => archive.signers.admits_late_set(position, &set)?,
        false => archive.admits_set(position, &set),
    };
    Ok(Some((set, is_admitted)))
}
