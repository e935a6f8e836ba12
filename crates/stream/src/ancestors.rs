//! Finds the blocks of a new log that a consumer has had, though its cursor has forgotten that.
//!
//! A cursor fills in its oldest holes, and can then not tell a slot that it had from one that was skipped. But a
//! consumer is told of each parent of a block that it gets. So the new log's chain is followed down from the blocks
//! that the cursor remembers, until anything gives cause for doubt. Its blocks need not come again.

use std::collections::BTreeMap;
use std::ops::Range;

use keelway_fragment::Root;
use keelway_types::{ANCHOR_SLOTS, SlotSet};

use crate::Cursor;
use crate::archive::{Archive, Ending, Holdings, MOST_SLOTS_PER_LOOK_UP};

/// The cursor has no ids, so the consumer may have had another version of a block. It can't have had one of so
/// many in a row, with no proof of any in the log.
const LEAST_REMEMBERED_BLOCKS: usize = 32;
/// They take 1 MiB.
const MOST_RUNS: usize = 65_536;

/// The default has found nothing, and is done.
#[derive(Default)]
pub(crate) struct Ancestors {
    /// The slots that are yet to be looked at, from the highest down.
    unread: Range<u64>,
    /// The parents that the consumer's blocks name, each with the length of its longest chain of those.
    named: BTreeMap<(u64, Root), usize>,
    /// Highest first.
    had: Vec<Range<u64>>,
}

impl Ancestors {
    pub fn of(cursor: &Cursor) -> Self {
        Self { unread: cursor.slots_to_trace(), ..Self::default() }
    }

    pub fn is_done(&self) -> bool {
        self.unread.is_empty()
    }

    pub fn contains(&self, slot: u64) -> bool {
        let place = self.had.partition_point(|run| run.start > slot);
        self.had.get(place).is_some_and(|run| run.contains(&slot))
    }

    /// Looks at one page of slots, and may wait for the disk. An error only ends the search.
    pub fn read_on(&mut self, archive: &Archive, cursor: &Cursor) {
        if !archive.oldest_slot().ok().flatten().is_some_and(|slot| cursor.has_forgotten(slot)) {
            return self.unread = 0..0;
        }
        let Range { start, end } = self.unread;
        let first = end.saturating_sub(MOST_SLOTS_PER_LOOK_UP as u64).max(start);
        let (page, with_versions) = (archive.held_in(first..end), archive.slots_with_versions());
        for (slot, held) in page.iter().flat_map(|page| page.slots.iter().rev()) {
            self.note(*slot, held, &with_versions, cursor);
        }
        self.named.retain(|&(slot, _), _| slot < first);
        let next = self.named.keys().last().map(|&(slot, _)| slot);
        let next = next.max(cursor.last_remembered_below(first));
        self.unread.end = next.filter(|_| self.had.len() < MOST_RUNS).map_or(0, |slot| slot + 1);
    }

    fn note(
        &mut self,
        slot: u64,
        held: &Holdings,
        with_versions: &SlotSet,
        cursor: &Cursor,
    ) -> Option<()> {
        let Ending::Complete { id } = held.ending? else { return None };
        let is_sole =
            !with_versions.contains(slot) && !held.proof_kinds.iter().any(|it| it.abandons());
        (is_sole && cursor.may_have_had_block(slot)).then_some(())?;
        let descendants = self.named.get(&(slot, id)).copied().unwrap_or(0);
        if cursor.has_forgotten(slot) {
            (descendants >= LEAST_REMEMBERED_BLOCKS).then_some(())?;
            match self.had.last_mut().filter(|run| run.start == slot + 1) {
                Some(run) => run.start = slot,
                None => self.had.push(slot..slot + 1),
            }
        }
        // If the consumer had another version, its log has named only the holes nearby as gaps.
        let parent = held.parent_of(id).filter(|it| (1..=ANCHOR_SLOTS).contains(&(slot - it.0)))?;
        let longest = self.named.entry(parent).or_default();
        *longest = (*longest).max(descendants + 1);
        Some(())
    }
}
