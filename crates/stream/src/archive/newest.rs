//! Finds the newest blocks that a new one could name as its parent.

use std::ops::Range;

use keelway_fragment::Root;
use keelway_ledger::LedgerError;
use keelway_types::{Seat, SlotSet};

use super::{Archive, Held, Holdings, MOST_SLOTS_PER_LOOK_UP};

impl Archive {
    /// The seat's highest complete block among the 65,535 slots below `end`.
    pub fn newest_block_of_seat(
        &self,
        seat: Seat,
        end: u64,
    ) -> Result<Option<(u64, Root)>, LedgerError> {
        let lowest = self.oldest_slot()?.unwrap_or(end).max(end.saturating_sub(u16::MAX.into()));
        let (mut slots, mut width) = (seat.slots_in(lowest..end).rev(), 1);
        while let page = SlotSet::from_iter(slots.by_ref().take(width))
            && !page.is_empty()
        {
            let runs = Vec::from_iter(page.within(0..u64::MAX));
            if let Some(block) = self.newest_in(&self.held_among(&runs)?)? {
                return Ok(Some(block));
            }
            width = (2 * width).min(MOST_SLOTS_PER_LOOK_UP);
        }
        Ok(None)
    }

    /// The highest complete block below `end`, however far back.
    pub fn newest_block_below(&self, mut end: u64) -> Result<Option<(u64, Root)>, LedgerError> {
        let (mut start, mut newest) = (self.oldest_slot()?.unwrap_or(end), None);
        let mut width = 1_u64;
        // It steps back ever further until it meets a block, and then halves what is left above that.
        while start < end {
            let from = end - width.min((end - start).div_ceil(2));
            match self.any_block_in(from..end)? {
                Some(block) => (start, newest) = (block.0 + 1, Some(block)),
                None => (end, width) = (from, width.saturating_mul(2)),
            }
        }
        Ok(newest)
    }

    fn any_block_in(&self, mut slots: Range<u64>) -> Result<Option<(u64, Root)>, LedgerError> {
        while !slots.is_empty() {
            let page = self.held_among(std::slice::from_ref(&slots))?;
            if let Some(block) = self.newest_in(&page)? {
                return Ok(Some(block));
            }
            slots.start = page.next;
        }
        Ok(None)
    }

    /// The index does not say who signed a block, and the schedule may have been corrected since.
    fn newest_in(&self, held: &Held) -> Result<Option<(u64, Root)>, LedgerError> {
        for (&slot, _) in held.slots.iter().rev().filter(|(_, it)| it.block_id().is_some()) {
            // A block that can't be read just now is the newest all the same.
            _ = self.signed(slot);
            let held = self.held_among(std::slice::from_ref(&(slot..slot + 1)))?;
            if let Some(id) = held.slots.get(&slot).and_then(Holdings::block_id) {
                return Ok(Some((slot, id)));
            }
        }
        Ok(None)
    }
}
