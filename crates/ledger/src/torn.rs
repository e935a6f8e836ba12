//! Sets whose records a start has kept, and whose bytes were being written at the crash.
//!
//! A consumer may have had such a set, so its events stay and it is never logged or delivered anew. When it comes
//! again, from a peer or as fragments, its bytes go back in their place.

use keelway_fragment::WholeSet;
use keelway_log::{Entry, LogReader, Position};
use keelway_types::{Claim, Record};

use crate::decode_record;

/// Each with its record's position. It never waits for the disk.
pub fn torn_sets(log: &LogReader) -> impl Iterator<Item = (Position, Claim)> + use<> {
    log.torn().into_iter().filter_map(|entry| set_of(&entry))
}

/// The torn sets of versions that a late block has replaced. They are not wanted any more.
pub fn replaced_sets(log: &LogReader) -> impl Iterator<Item = (Position, Claim)> + use<> {
    log.given_up().into_iter().filter_map(|entry| set_of(&entry))
}

fn set_of(entry: &Entry) -> Option<(Position, Claim)> {
    match decode_record(entry).ok()? {
        Record::Set(set) | Record::LateSet { set, .. } => Some((entry.position, set.claim)),
        _ => None,
    }
}

/// Writes the set back wherever it is torn.
pub(crate) fn restore(log: &LogReader, set: &WholeSet) {
    let (slot, index) = (set.key().slot, set.key().index);
    for (position, _) in torn_sets(log).filter(|(_, claim)| claim.root == *set.root()) {
        match log.restore(position, &set.image()) {
            Ok(true) => tracing::info!(slot, index, "a set that a crash tore is whole again"),
            Ok(false) => {}
            Err(error) => tracing::warn!(%error, slot, index, "a torn set can't be written back"),
        }
    }
}
