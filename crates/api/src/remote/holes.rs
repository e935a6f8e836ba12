//! Finds the whole batches that lie beyond a slot's missing sets. A follower gives nothing from there.
//!
//! A *run* is logged sets in a row. Its first batch is whole only if the data fragment before the run is known
//! to end a batch. Every later one is whole once its sets are.
//!
//! Only the missing sets could tie a run to the rest of its slot. So once the slot shows any sign of two
//! versions, it gives no more.
//!
//! A client discards what it has had of a slot when an `UpdateParent` comes, so each batch must be on its own side
//! of that marker. Until it has been given, no hole is passed that may hold it, or that it is seen to follow.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use keelway_fragment::WholeSet;
use keelway_fragment::alpenglow::Edges;
use keelway_stream::archive::{Archive, Holdings};
use keelway_types::{ConflictKind, Rules};

use super::assembly::{LARGEST_BATCH_BYTES, Part};

/// Sets are often recovered out of order, and repair is quick. Waiting for that keeps most slots' batches in order.
const PATIENCE: Duration = Duration::from_millis(100);
/// Bounds what a leader can make it remember. Further runs of a slot wait for their missing sets.
const MOST_RUNS_PER_SLOT: usize = 32;
/// Live batches wait while so many data indices are read.
const INDICES_PER_READ: u32 = 1024;

/// Solana allows an `UpdateParent` only in the first slot of a leader's turn.
const SLOTS_PER_TURN: u64 = 4;
/// A slot whose first set is missing is taken to have a header if one of so many slots before it has.
const HEADER_REACH: u64 = 256;

/// Where a batch ends. Later ones are greater.
type BatchEnd = (u32, std::cmp::Reverse<usize>);

fn end_of(part: &Part) -> BatchEnd {
    (part.indices.end, std::cmp::Reverse(part.bytes_after))
}

#[derive(Default)]
pub(super) struct Holes {
    /// By slot, first index, and whether a batch is known to begin there.
    runs: BTreeMap<(u64, u32, bool), Run>,
    /// The slots that are known to have an `UpdateParent`, each with whether that has been given.
    markers: BTreeMap<u64, bool>,
    /// The highest slot that has begun with an Alpenglow header, under Solana's rules.
    newest_header: Option<u64>,
}

struct Run {
    seen_at: Duration,
    /// `None` once it has met the batches that another run gave, or a marker.
    cutter: Option<Cutter>,
    given: Option<RangeInclusive<BatchEnd>>,
}

#[derive(Clone)]
struct Cutter {
    next: u32,
    /// The first index and the bytes so far of the batch under way. `None` while its start is unknown.
    begun: Option<(u32, usize)>,
}

/// The next sets of a run.
pub(super) struct Read {
    run: (u64, u32, bool),
    cutter: Cutter,
    end: u32,
    batches: Vec<(Part, Vec<u8>)>,
    /// The place among those of the first `UpdateParent`.
    marker: Option<usize>,
}

impl Holes {
    /// What is due to be read of a slot whose ranges have been given below `given_to`.
    pub fn next_read(
        &mut self,
        (slot, given_to): (u64, u32),
        held: &Holdings,
        begins_batch: impl Fn(u32) -> bool,
        now: Duration,
    ) -> Option<Read> {
        if held.ending.is_some() || may_have_two_versions(held) || self.awaits_marker(slot) {
            return None;
        }
        let beyond = || held.ranges.iter().filter(|run| run.start > given_to);
        for &Range { start, .. } in beyond().take(MOST_RUNS_PER_SLOT) {
            if self.runs.range(runs_of(slot)).count() < MOST_RUNS_PER_SLOT {
                let begun = begins_batch(start).then_some((start, 0));
                let run =
                    Run { seen_at: now, cutter: Some(Cutter { next: start, begun }), given: None };
                self.runs.entry((slot, start, begun.is_some())).or_insert(run);
            }
        }
        let mut due =
            self.runs.range(runs_of(slot)).filter(|(_, run)| now >= run.seen_at + PATIENCE);
        let read = |(&run, Run { cutter, .. }): (_, &Run)| {
            let cutter = cutter.clone()?;
            let end = beyond().find(|run| run.contains(&cutter.next))?.end;
            Some(Read {
                run,
                end: end.min(cutter.next + INDICES_PER_READ),
                cutter,
                batches: Vec::new(),
                marker: None,
            })
        };
        due.find_map(read)
    }

    /// Takes back a read that has [run](Read::run), and returns the batches to give, which are in a row.
    pub fn take(&mut self, read: Read) -> Vec<(Part, Vec<u8>)> {
        let Read { run: run @ (slot, ..), cutter, mut batches, marker, .. } = read;
        let marker = marker.filter(|_| !self.markers.contains_key(&slot));
        self.markers.extend(marker.map(|_| (slot, false)));
        let met = batches.iter().position(|(part, _)| self.has_given(part));
        let met = met.into_iter().chain(marker).min();
        batches.truncate(met.unwrap_or(usize::MAX));
        if let Some(run) = self.runs.get_mut(&run) {
            run.cutter = met.is_none().then_some(cutter);
            for end in batches.iter().map(|(part, _)| end_of(part)) {
                run.given = Some(run.given.as_ref().map_or(end, |given| *given.start())..=end);
            }
        }
        batches
    }

    fn awaits_marker(&self, slot: u64) -> bool {
        let may_have_one = slot.is_multiple_of(SLOTS_PER_TURN)
            && self.newest_header.is_some_and(|it| slot <= it.saturating_add(HEADER_REACH));
        self.markers.get(&slot).map_or(may_have_one, |is_given| !is_given)
    }

    /// Notes that this slot begins with an Alpenglow header.
    pub fn note_header(&mut self, slot: u64) {
        self.newest_header = self.newest_header.max(Some(slot));
    }

    /// Notes that the slot's ranges have got as far as its `UpdateParent`.
    pub fn note_marker(&mut self, slot: u64) {
        self.markers.insert(slot, true);
    }

    /// Whether this batch was given from beyond a hole.
    pub fn has_given(&self, batch: &Part) -> bool {
        let mut given = self.runs.range(runs_of(batch.slot)).flat_map(|(_, run)| &run.given);
        given.any(|ends| ends.contains(&end_of(batch)))
    }

    /// Whether any batch of this slot was.
    pub fn has_given_in(&self, slot: u64) -> bool {
        self.runs.range(runs_of(slot)).any(|(_, run)| run.given.is_some())
    }

    pub fn forget(&mut self, slots: RangeInclusive<u64>) {
        let runs = *runs_of(*slots.start()).start()..=*runs_of(*slots.end()).end();
        self.runs.extract_if(runs, |_, _| true).for_each(drop);
        self.markers.extract_if(slots, |_, _| true).for_each(drop);
    }
}

/// A break in the chain counts, though it abandons nothing under Solana's rules.
pub(super) fn may_have_two_versions(held: &Holdings) -> bool {
    held.proof_kinds.iter().any(|&kind| kind != ConflictKind::ParentRoot)
}

fn runs_of(slot: u64) -> RangeInclusive<(u64, u32, bool)> {
    (slot, 0, false)..=(slot, u32::MAX, true)
}

impl Read {
    /// It waits for the disk. What can't be read is tried again by the next.
    pub fn run(mut self, archive: &Archive) -> Self {
        let sets = archive.sets_in(self.run.0, self.cutter.next..self.end).unwrap_or_default();
        for set in archive.read_sets(sets).map_while(Result::ok) {
            if set.key().index != self.cutter.next {
                break;
            }
            let payload = set.payload();
            let may_move =
                archive.reader().rules() == Rules::Solana && Edges::of(&set).has_update();
            for part in self.cutter.cut(&set) {
                let end = payload.len() - part.bytes_after;
                if may_move && part.indices.start == set.key().index && part.bytes == end {
                    self.marker.get_or_insert(self.batches.len());
                }
                let batch = match part.indices.start == set.key().index {
                    true => Some(payload[end - part.bytes..end].to_vec()),
                    false if part.bytes > LARGEST_BATCH_BYTES => None,
                    false => part.read(archive),
                };
                // An empty one stands for a batch that is left out.
                self.batches.push(
                    batch.map_or((Part { bytes: 0, ..part.clone() }, Vec::new()), |it| (part, it)),
                );
            }
        }
        self
    }

    /// Whether it has got as far as it was to.
    pub fn is_done(&self) -> bool {
        self.cutter.next >= self.end
    }
}

impl Cutter {
    /// The whole batches that end in the run's next set.
    fn cut(&mut self, set: &WholeSet) -> Vec<Part> {
        let (slot, index, last_root) = (set.key().slot, set.key().index, *set.root());
        let (mut parts, mut start) = (Vec::new(), 0);
        for end in set.batch_ends().into_iter().map(|end| end as usize) {
            let in_set = end - std::mem::replace(&mut start, end);
            if let Some((first, before)) = self.begun.replace((index, 0))
                && before + in_set > 0
            {
                let indices = if before == 0 { index } else { first }..set.end();
                let (bytes, bytes_after) = (before + in_set, set.payload_len() - end);
                parts.push(Part { slot, indices, last_root, bytes, bytes_after });
            }
        }
        self.begun = self.begun.map(|(first, before)| {
            (if before == 0 { index } else { first }, before + set.payload_len() - start)
        });
        self.next = set.end();
        parts
    }
}
