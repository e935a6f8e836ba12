//! Sets that come whole from a peer's log or from the host, and need no worker.

use keelway_fragment::{Fragment, SignedSet};
use keelway_types::{Now, Report, SignatureTag, Tag, Window};

use super::evidence::Evidence;
use super::sets::{Row, State};
use super::{Owner, RelaySource, Relayed};
use crate::{Origin, Outcome};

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
                None => self.add_finished_row(&set),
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

    /// Files a set that the host has given with all its `fragments`, and returns those to pass on.
    /// It takes only a new set for which there is room. The fragments of any other must go to a worker.
    pub fn take_submitted(
        &mut self,
        set: SignedSet,
        fragments: &[Fragment<'_>],
        now: Now,
    ) -> Option<Vec<Relayed>> {
        let (key, shape) = (set.key(), set.coding().shape);
        if self.sets.row(key).is_some()
            || self.is_closed(key.slot)
            || self.turns_away(key, Origin::Host)
        {
            return None;
        }
        self.add_finished_row(&set);
        fragments.iter().for_each(|&fragment| self.relay_submitted(fragment));
        // They count as they would at a worker, which recovers the set from the first k.
        self.counters.recoveries += 1;
        self.counters[Outcome::Accepted] += u64::from(shape.k);
        self.counters[Outcome::Duplicate] += u64::from(shape.m);
        self.accepted.push((key.slot, shape.total()));
        keelway_stamps::recovered(key.slot, key.index);
        self.verdicts.push(Report::Recovered { set, repaired: 0, received_unix: now.unix });
        self.advance(now.monotonic);
        self.finish_batch(now.monotonic);
        Some(std::mem::take(&mut self.relayed))
    }

    fn add_finished_row(&mut self, set: &SignedSet) {
        let (key, root) = (set.key(), Tag::of(set.root()));
        let signature = SignatureTag::from(set.signature()).tag();
        let row = Row { root, signature, state: State::Finished, rival_reported: false };
        self.sets.slots.entry(key.slot).or_default().rows.insert(key.index, row);
    }

    fn relay_submitted(&mut self, fragment: Fragment<'_>) {
        let (key, position) = (fragment.key(), fragment.position());
        if let Some(wanted) = &self.relay_filter
            && let Some(slot) = self.sets.slots.get_mut(&key.slot)
        {
            if !slot.mark_relayed(fragment.is_data(), fragment.index()) {
                self.forward_evidence(fragment, Evidence::Overlapping);
            } else if wanted(key, position) {
                let (bytes, source) =
                    (fragment.bytes().to_vec(), RelaySource::Arrived(Origin::Host));
                self.relayed.push(Relayed {
                    key,
                    position,
                    bytes,
                    source,
                    permit: None,
                    packets: 1,
                });
            }
        }
    }
}
