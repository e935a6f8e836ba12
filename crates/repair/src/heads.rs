//! Each seat's newest block in the node's own log, however old. Peers get them with every list.

use std::collections::BTreeMap;

use keelway_fragment::Root;
use keelway_ledger::LedgerError;
use keelway_peers::MAX_HEADS;
use keelway_stream::archive::{Archive, Holdings};
use keelway_types::{Seat, Seats, SlotSet};

#[derive(Clone, Debug, Default)]
pub(crate) struct Heads {
    seats: Seats,
    by_seat: BTreeMap<Seat, (u64, Root)>,
    /// The log's first segment at the last search. Before the first, a list would leave out blocks.
    first_segment: Option<u64>,
    /// No record was missed since, and no head was lost.
    is_complete: bool,
    /// Slots with a new record that memory could not tell of.
    unread: SlotSet,
}

impl Heads {
    /// `None` until the log was searched.
    pub fn blocks(&self) -> Option<Vec<(u64, Root)>> {
        self.first_segment.map(|_| self.by_seat.values().copied().collect())
    }

    /// Takes in the slots that have had a record, from memory. `None` stands for any.
    pub fn note(&mut self, archive: &Archive, seats: Seats, logged: Option<&SlotSet>) {
        self.is_complete &= std::mem::replace(&mut self.seats, seats) == seats && logged.is_some();
        for slot in logged.iter().flat_map(|it| it.runs().flatten()) {
            if self.head_of(slot) <= Some(slot) {
                match archive.holdings(slot) {
                    Some(held) => self.note_slot(slot, Some(&held)),
                    None => self.unread.insert(slot),
                }
            }
        }
    }

    pub fn needs_search(&self, archive: &Archive) -> bool {
        !self.is_complete
            || !self.unread.is_empty()
            || self.first_segment != Some(archive.reader().segments().start)
    }

    /// Reads what memory could not tell of the slots below `end`. It may wait for the disk.
    ///
    /// No block can name a parent that is over 65,535 slots back. So a seat that had been idle for that
    /// long when the newest block was made is left out.
    pub fn searched(mut self, archive: &Archive, end: u64) -> Result<Self, LedgerError> {
        let mut unread = std::mem::take(&mut self.unread);
        let first_segment = Some(archive.reader().segments().start);
        if std::mem::replace(&mut self.first_segment, first_segment) != first_segment {
            self.by_seat.values().for_each(|head| unread.insert(head.0));
        }
        for slot in unread.runs().flatten() {
            let held = archive.held_among(std::slice::from_ref(&(slot..slot + 1)))?;
            self.note_slot(slot, held.slots.get(&slot));
        }
        if !std::mem::replace(&mut self.is_complete, true) {
            self.by_seat.clear();
            let Some(newest @ (slot, _)) = archive.newest_block_below(end)? else {
                return Ok(self);
            };
            for seat in self.seats.among(slot.saturating_sub(self.seats.at(slot) - 1)..slot) {
                archive.newest_block_of_seat(seat, slot)?.into_iter().for_each(|it| self.add(it));
            }
            self.add(newest);
        }
        Ok(self)
    }

    fn head_of(&self, slot: u64) -> Option<u64> {
        self.by_seat.get(&self.seats.of(slot)).map(|head| head.0)
    }

    fn note_slot(&mut self, slot: u64, held: Option<&Holdings>) {
        match held.and_then(Holdings::block_id) {
            Some(id) => self.add((slot, id)),
            None => self.is_complete &= self.head_of(slot) != Some(slot),
        }
    }

    fn add(&mut self, block @ (slot, _): (u64, Root)) {
        if self.head_of(slot) <= Some(slot) {
            self.by_seat.insert(self.seats.of(slot), block);
        }
        // Seats from before a change of their number come first.
        if self.by_seat.len() > MAX_HEADS {
            self.by_seat.pop_first();
        }
    }
}
