//! Reads the lists whose older parts are in earlier checkpoints. See [`Shelf`].

use std::collections::BTreeSet;

use keelway_fragment::FragmentBuf;
use keelway_ledger::{Checkpoint, LedgerError};
use keelway_log::{LogError, LogReader, Position};
use keelway_sequencer::{FarLink, LateBlocks, Link, List, Shelf};
use keelway_types::ConflictKind;

use super::Archive;
use super::late::read_witnesses;

/// A conflict's slot and kind, and where it is logged.
type LateConflict = ((u64, ConflictKind), Position);

impl Archive {
    /// The lowest [`FarLink::MOST`] far links of logged blocks to parents from `first_slot` on. If there
    /// are that many, each parent has only its highest child, so that no one parent fills the page.
    pub fn far_links(&self, first_slot: u64) -> Result<Vec<FarLink>, LedgerError> {
        self.refresh()?;
        let of_use = |late: &LateBlocks| {
            Vec::from_iter(late.far_links.iter().copied().filter(|it| it.parent.0 >= first_slot))
        };
        let in_memory = self.with_slots(|slots| {
            let shelves = slots.late.shelves(List::FarLinks);
            (of_use(&slots.late), shelves.filter(|it| *it.slots().end() >= first_slot).collect())
        });
        let (mut links, mut shelves): (_, Vec<Shelf>) = in_memory.unwrap_or_default();
        shelves.sort_by_key(|shelf| *shelf.slots().start());
        cut_to_page(&mut links);
        for shelf in shelves {
            if links.get(FarLink::MOST - 1).is_some_and(|it| it.parent.0 < *shelf.slots().start()) {
                break;
            }
            links.extend(of_use(&blank_if_damaged(read_shelf(&self.reader, shelf))?));
            cut_to_page(&mut links);
        }
        Ok(links)
    }

    /// The first sets on a shelf of [`List::Firsts`].
    pub fn shelved_firsts(&self, shelf: Shelf) -> Result<Vec<Link>, LedgerError> {
        Ok(read_shelf(&self.reader, shelf)?.waiting_firsts().collect())
    }

    /// The fragments that show the claim of such a set.
    pub fn witnesses_of(&self, first: &Link) -> Result<Vec<FragmentBuf>, LedgerError> {
        read_witnesses(&self.reader, &self.signers, first.position, first.is_whole)
    }

    /// The shelves of [`List::Conflicts`], by the last refresh.
    pub fn conflict_shelves(&self) -> Vec<Shelf> {
        self.with_slots(|slots| slots.late.shelves(List::Conflicts).collect()).unwrap_or_default()
    }

    /// The slot and kind of each conflict on one of those.
    pub fn shelved_conflicts(&self, shelf: Shelf) -> Result<Vec<(u64, ConflictKind)>, LedgerError> {
        let (stored, oldest) = (read_shelf(&self.reader, shelf)?, self.oldest());
        Ok(stored.conflicts().filter(|(_, at)| *at >= oldest).map(|(key, _)| key).collect())
    }

    /// The [`LateBlocks::conflicts`] of these slots, oldest first.
    pub(super) fn late_conflicts(
        &self,
        slots: &BTreeSet<u64>,
    ) -> Result<Vec<LateConflict>, LedgerError> {
        let search = self.with_slots(|it| ConflictSearch::new(&it.late, slots));
        search.unwrap_or_default().finish(&self.reader)
    }

    /// Lets go of what the sequencer has put on shelves, if the lists here have grown too long.
    pub(super) fn follow_shelves(&self) -> Result<(), LedgerError> {
        let Some(segment) = self.with_slots(|slots| slots.segment_with_shelves()).flatten() else {
            return Ok(());
        };
        let later = Checkpoint::read_or_blank(&self.reader, segment)?.sequencer.late;
        let new = self.with_slots(|slots| slots.late.new_shelves_of(&later.unwrap_or_default()));
        for shelves in new.unwrap_or_default().chunk_by(|a, b| a.segment == b.segment) {
            let stored = blank_if_damaged(read_shelf(&self.reader, shelves[0]))?;
            self.with_slots(|slots| slots.late.take_on(shelves, &stored));
        }
        self.with_slots(|slots| slots.shelves_known_in = segment);
        Ok(())
    }
}

/// Sorts links, and leaves those that one answer of [`Archive::far_links`] has.
pub fn cut_to_page(links: &mut Vec<FarLink>) {
    links.sort_unstable_by_key(|link| (link.parent, std::cmp::Reverse(link.child)));
    links.dedup();
    if links.len() >= FarLink::MOST {
        links.dedup_by_key(|link| link.parent);
        links.truncate(FarLink::MOST);
    }
}

/// A search for late conflicts, which begins in memory and ends on the disk.
#[derive(Default)]
pub(super) struct ConflictSearch {
    found: Vec<LateConflict>,
    /// Each slot, and where its latest version begins.
    slots: Vec<(u64, Option<Position>)>,
    shelves: Vec<Shelf>,
}

impl ConflictSearch {
    pub fn new(late: &LateBlocks, slots: &BTreeSet<u64>) -> Self {
        let is_of_use = |shelf: &Shelf| slots.range(shelf.slots()).next().is_some();
        Self {
            found: slots.iter().flat_map(|&slot| conflicts_of(late, slot)).collect(),
            slots: slots.iter().map(|&slot| (slot, late.new_leader_at(slot))).collect(),
            shelves: late.shelves(List::Conflicts).filter(is_of_use).collect(),
        }
    }

    /// Damage to a shelf costs its proofs, but not the blocks of their slots.
    pub fn finish(mut self, reader: &LogReader) -> Result<Vec<LateConflict>, LedgerError> {
        for shelf in self.shelves {
            let stored = blank_if_damaged(read_shelf(reader, shelf))?;
            for &(slot, from) in &self.slots {
                self.found.extend(conflicts_of(&stored, slot).filter(|(_, at)| Some(*at) > from));
            }
        }
        let oldest = reader.segments().start;
        self.found.retain(|(_, at)| at.segment() >= oldest);
        self.found.sort_unstable_by_key(|(_, at)| *at);
        self.found.dedup();
        Ok(self.found)
    }
}

fn conflicts_of(late: &LateBlocks, slot: u64) -> impl Iterator<Item = LateConflict> {
    late.conflicts_of(slot).map(move |(kind, at)| ((slot, kind), at))
}

/// It is empty if a trim has taken it, and so all the records that it spoke of.
fn read_shelf(reader: &LogReader, shelf: Shelf) -> Result<LateBlocks, LedgerError> {
    match Checkpoint::read(reader, shelf.segment) {
        Err(LedgerError::Log(LogError::Trimmed { .. })) => Ok(LateBlocks::default()),
        checkpoint => Ok(checkpoint?.sequencer.late.unwrap_or_default()),
    }
}

fn blank_if_damaged(read: Result<LateBlocks, LedgerError>) -> Result<LateBlocks, LedgerError> {
    read.or_else(|error| if error.is_damage() { Ok(LateBlocks::default()) } else { Err(error) })
}
