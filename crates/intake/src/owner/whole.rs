//! Sets that come whole from a peer's log, and need no worker.

use keelway_fragment::SignedSet;
use keelway_types::{Now, Report, SignatureTag, Tag, Window};

use super::Owner;
use super::sets::{Row, State};

/// Each set counts as one packet for so many data indices. A live one counts about one for each, so
/// live slots go first in the queue of reports, and these are still not held to a dear slot's pace.
const INDICES_PER_PACKET: usize = 2;

impl Owner {
    /// Files the sets as if they had been recovered. Returns those of which it knows another
    /// version: a fragment of each must go to a worker, which reports the conflict.
    pub fn take_whole(&mut self, sets: Vec<SignedSet>, window: Window, now: Now) -> Vec<SignedSet> {
        let mut rivals = Vec::new();
        for set in sets {
            let (key, root) = (set.key(), Tag::of(set.root()));
            let is_closed = self.is_closed(key.slot);
            match self.sets.row(key) {
                _ if !(window.first..=window.last).contains(&key.slot) => continue,
                None if is_closed => continue,
                None => {
                    let signature = SignatureTag::from(set.signature()).tag();
                    let row =
                        Row { root, signature, state: State::Finished, rival_reported: false };
                    self.sets.slots.entry(key.slot).or_default().rows.insert(key.index, row);
                }
                Some(row) if row.root != root => {
                    rivals.extend((!row.rival_reported).then_some(set));
                    continue;
                }
                Some(row) if row.state != State::Unfinished => continue,
                Some(row) => {
                    row.state = State::Finished;
                    self.sets.take(key, State::Finished);
                }
            }
            self.counters.recoveries += 1;
            let repaired = set.coding().shape.k;
            self.accepted.push((key.slot, usize::from(repaired).div_ceil(INDICES_PER_PACKET)));
            self.verdicts.push(Report::Recovered { set, repaired, received_unix: now.unix });
        }
        self.advance(now.monotonic);
        self.finish_batch(now.monotonic);
        rivals
    }
}
