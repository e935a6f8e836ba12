//! Sets whose records a start has kept, and whose bytes were being written at the crash.
//!
//! A consumer may have had such a set, so its events stay and it is never logged or delivered anew. When it comes
//! again, from a peer or as fragments, its bytes go back in their place.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use keelway_backoff::Backoff;
use keelway_fragment::{SetKey, WholeSet};
use keelway_log::{Entry, Log, LogReader, Position};
use keelway_types::{Claim, Record, SlotSet};

use crate::decode_record;

/// A bad sector takes long to read, so the pauses between tries grow.
const PAUSE: Backoff = Backoff::from_millis(200, 30_000);
/// Once the pause is this long, the fault is no passing one.
const LASTING_PAUSE: Duration = Duration::from_millis(800);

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

/// The sets that have come back, until they are written. The owner recovers each only once.
#[derive(Default)]
pub(crate) struct WriteBacks {
    waiting: BTreeMap<Position, (SetKey, Bytes)>,
    pause: Duration,
    next_try: Duration,
}

impl WriteBacks {
    /// Writes the set back wherever it is torn.
    pub fn restore(&mut self, log: &mut Log, set: &WholeSet) {
        for (position, _) in torn_sets(&log.reader()).filter(|(_, it)| it.root == *set.root()) {
            if !self.waiting.contains_key(&position)
                && !write_back(log, position, set.key(), &set.image())
            {
                self.waiting.insert(position, (set.key(), set.image()));
            }
        }
    }

    /// Tries the writes that have failed again, if that is due.
    pub fn retry(&mut self, log: &mut Log, now: Duration) {
        if self.waiting.is_empty() {
            self.pause = Duration::ZERO;
        } else if now >= self.next_try {
            let torn = log.reader().torn();
            self.waiting.retain(|&position, (key, image)| {
                torn.iter().any(|it| it.position == position)
                    && !write_back(log, position, *key, image)
            });
            self.pause = PAUSE.after(self.pause);
            self.next_try = now + self.pause;
        }
    }

    /// The slots whose torn sets have all come back, and keep failing to be written.
    pub fn unwritable(&self, log: &LogReader) -> SlotSet {
        if self.pause < LASTING_PAUSE {
            return SlotSet::default();
        }
        let lacked = torn_sets(log).filter(|(position, _)| !self.waiting.contains_key(position));
        let lacked = lacked.map(|(_, claim)| claim.key.slot).collect();
        SlotSet::from_iter(self.waiting.values().map(|(key, _)| key.slot)).without(&lacked)
    }
}

/// Returns false if it is worth another try. After a failed write or sync, the log's next call fails too.
fn write_back(log: &mut Log, position: Position, key: SetKey, image: &[u8]) -> bool {
    let (outcome, SetKey { slot, index }) = (log.restore(position, image), key);
    match &outcome {
        Ok(true) => tracing::info!(slot, index, "a set that a crash tore is whole again"),
        Ok(false) => {}
        Err(error) => tracing::warn!(%error, slot, index, "a torn set can't be written back yet"),
    }
    outcome.is_ok()
}
