//! Sets that come whole from a peer's log or from the host, and need no worker.

use bytes::Bytes;
use keelway_fragment::{Fragment, PublicKey, SetKey, SignedSet};
use keelway_types::{KnownSet, Now, Report, Tag, Window};

use super::relay_marks::indices_of;
use super::{Owner, RelaySource, Relayed};
use crate::shard::{Evidence, Row, State, shard_of};
use crate::{Origin, Outcome};

/// Each set counts as one packet for so many data indices. A live one counts about one for each, so
/// live slots go first in the queue of reports, and these are still not held to an expensive slot's pace.
const INDICES_PER_PACKET: usize = 2;

impl Owner {
    /// Files the sets as if they had been recovered, up to the first of which it knows another version.
    /// That one is enough to end the slot.
    pub fn take_whole(&mut self, sets: Vec<SignedSet>, window: Window, now: Now) {
        let admitted = window.first..=window.last;
        let sets = sets.into_iter().filter(|set| admitted.contains(&set.key().slot));
        self.file_whole(sets.map(|set| (set.coding().shape.k, set)), now);
    }

    /// The same for a set from the node's own log. It is not logged as repaired, so it is not forwarded again.
    pub fn take_again(&mut self, set: SignedSet, now: Now) {
        self.file_whole([(0, set)], now);
    }

    fn file_whole(&mut self, sets: impl IntoIterator<Item = (u8, SignedSet)>, now: Now) {
        for (repaired, set) in sets {
            let (key, known, coding) = (set.key(), KnownSet::whole(&set), set.coding());
            let packets = usize::from(coding.shape.k).div_ceil(INDICES_PER_PACKET);
            let signer = *set.signer();
            let report = Report::Recovered { set: set.into(), repaired, received_unix: now.unix };
            if !self.takes_signer(key.slot, &signer) {
                break;
            } else if self.finish(key, known, &signer) {
                self.note_coding(key, coding);
                self.counters.recoveries += 1;
                self.note_accepted(key.slot, packets);
                self.verdicts.push(report.into());
            } else if self.report_if_rival(key, known.root, report) {
                break;
            }
        }
        self.advance(now.monotonic);
        self.finish_batch(now.monotonic);
    }

    /// Queues the report if the set is the first rival of a known version.
    fn report_if_rival(&mut self, key: SetKey, root: Tag, report: Report) -> bool {
        self.change_shard(shard_of(key), |shard| {
            let other = shard.row_mut(key).filter(|row| row.root != root);
            let is_first = other.is_some_and(|it| !std::mem::replace(&mut it.rival_reported, true));
            if is_first {
                shard.queue_rival(key, report);
            }
            is_first
        })
    }

    /// Notes that a set has come whole, and lets go of its fragments. Returns whether it was still needed.
    pub(super) fn finish(
        &mut self,
        key: SetKey,
        KnownSet { root, signature, .. }: KnownSet,
        signer: &PublicKey,
    ) -> bool {
        let state = State::Finished;
        (self.sets.slots.contains_key(&key.slot) || !self.is_closed(key.slot))
            && self.takes_signer(key.slot, signer)
            && self.add_to_shard(key, signer, |shard| match shard.row_mut(key) {
                None => shard.put_row(key, Row { root, signature, state, rival_reported: false }),
                Some(row) if row.root == root && row.state == State::Unfinished => {
                    row.state = state;
                    shard.remove(key);
                    true
                }
                Some(_) => false,
            })
    }

    /// Files a set that the host has given with all its `fragments`, by position and without trailing bytes, and
    /// returns those to pass on.
    /// It takes only a new set of its slot's leader, for which there is room. The fragments of any other must go to a worker.
    pub fn take_submitted(
        &mut self,
        set: SignedSet,
        fragments: &[Bytes],
        now: Now,
    ) -> Option<Vec<Relayed>> {
        let (key, shape) = (set.key(), set.coding().shape);
        if self.shards.of(key).row(key).is_some()
            || self.is_closed(key.slot)
            || self.is_unloaded(key.slot)
            || self.turns_away(key, Origin::Host)
            || !self.finish(key, KnownSet::whole(&set), set.signer())
        {
            return None;
        }
        self.note_coding(key, set.coding());
        self.relay_submitted(&set, fragments);
        // They count as they would at a worker, which recovers the set from the first k.
        self.counters.recoveries += 1;
        self.counters[Outcome::Accepted] += u64::from(shape.k);
        self.counters[Outcome::Duplicate] += u64::from(shape.m);
        self.note_accepted(key.slot, shape.total());
        keelway_stamps::recovered(key.slot, key.index);
        self.verdicts.push(
            Report::Recovered { set: set.into(), repaired: 0, received_unix: now.unix }.into(),
        );
        self.advance(now.monotonic);
        self.finish_batch(now.monotonic);
        Some(std::mem::take(&mut self.relayed))
    }

    fn relay_submitted(&mut self, set: &SignedSet, fragments: &[Bytes]) {
        let Some(wanted) = self.relay_filter.clone() else { return };
        let (key, coding, chain) = (set.key(), set.coding(), set.chain_version());
        let (signer, source, permit) = (*set.signer(), RelaySource::Arrived(Origin::Host), None);
        self.relayed.reserve(fragments.len());
        for ((position, bytes), (is_data, index)) in
            (0..).zip(fragments).zip(indices_of(key, coding))
        {
            let Some(slot) = self.sets.slots.get_mut(&key.slot) else { return };
            if !slot.marks.mark(is_data, index) {
                let fragment = Fragment::parse(bytes, chain).expect("it is of a signed set");
                self.forward_evidence(fragment, Evidence::Overlapping);
            } else if wanted(key, position) {
                let bytes = bytes.clone();
                self.relayed.push(Relayed {
                    key,
                    position,
                    bytes,
                    signer,
                    source,
                    permit,
                    packets: 1,
                });
            }
        }
    }
}
