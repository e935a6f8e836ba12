//! Reads logged sets ahead of their use: for followers, History, fetches and peers alike.

use keelway_fragment::WholeSet;
use keelway_ledger::{LedgerError, Signers};
use keelway_log::{LogError, LogReader};

use super::{Archive, ArchivedSet};

/// Clones share what has been read ahead, so one may list the sets that another will read.
#[derive(Clone)]
pub(crate) struct SetReader {
    log: LogReader,
    signers: Signers,
}

impl SetReader {
    pub fn new(archive: &Archive) -> Self {
        Self { log: archive.reader.reading_ahead(), signers: archive.signers.clone() }
    }

    /// Adds to the sets that will be asked for, in that order. Asking for one starts the reads of those after it.
    pub fn will_read(&self, sets: &[ArchivedSet]) {
        self.log.will_read(sets.iter().map(|set| (set.position, set.most_image_bytes())));
    }

    /// `None` if the set is torn, or its leader did not sign it. Unless the caller `can_wait` for the
    /// disk, it fails with [`LogError::NotInMemory`] while the set is on its way.
    pub fn read(
        &self,
        logged: ArchivedSet,
        can_wait: bool,
    ) -> Result<Option<WholeSet>, LedgerError> {
        let log = if can_wait { &self.log } else { &self.log.memory_only() };
        let Some((set, is_admitted)) = read_set(log, &self.signers, logged)? else {
            return Ok(None);
        };
        if !is_admitted {
            self.signers.note_lacking(set.key().slot, logged.position);
        }
        Ok(is_admitted.then_some(set))
    }
}

/// A set, and whether it may be used. `None` if it is torn.
pub(super) fn read_set(
    log: &LogReader,
    signers: &Signers,
    ArchivedSet { position, is_late, .. }: ArchivedSet,
) -> Result<Option<(WholeSet, bool)>, LedgerError> {
    let image = match log.blob(position) {
        Err(LogError::Torn { .. }) => return Ok(None),
        image => image?,
    };
    let set = WholeSet::from_image(image).map_err(|_| LedgerError::Undecodable(position))?;
    let is_admitted = match is_late {
        // Without the leader's key, only the disk knows whether the set was ever checked.
        true if log.is_memory_only() && signers.schedule().leader(set.key().slot).is_none() => {
            return Err(LogError::NotInMemory.into());
        }
        true => signers.admits_late_set(position, &set)?,
        false => signers.admits_set(position, &set),
    };
    Ok(Some((set, is_admitted)))
}
