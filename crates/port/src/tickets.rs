//! Finds the tickets of packets that were just read.

use std::time::Duration;

use keelway_fragment::{DATA_BYTES, PARITY_BYTES};
use keelway_relay::PROBE_BYTES;
use keelway_ring::{Cell, DATAGRAM_BYTES};
use keelway_tickets::{TICKET_BYTES, Ticket};

use crate::{Port, Queue};

/// Tickets are loaded this far ahead, so that the waits for memory overlap.
const PREFETCHED_TICKETS: usize = 10;

impl Port {
    /// Looks up the tickets of packets from this queue, notes their holders, and cuts them off.
    pub(crate) fn take_tickets(&self, queue: Queue, cells: &mut [Cell], now: Duration) {
        let book = self.keyring.book();
        if queue == Queue::Open && book.conducts().next().is_none() {
            return;
        }
        // A stranger's bare fragment has no ticket, and its end is a cache miss.
        let may_have_one = |cell: &Cell| {
            queue == Queue::Ticketed
                || ![DATA_BYTES, PARITY_BYTES].contains(&self.bytes(cell).len())
        };
        for at in 0..cells.len() {
            let later = cells.get(at + PREFETCHED_TICKETS).filter(|it| may_have_one(it));
            later
                .and_then(|it| self.cells.tail(it))
                .inspect(|&it| keelway_kernels::prefetch_value(it));
            let cell = &mut cells[at];
            if !may_have_one(cell) {
                continue;
            }
            let ticket = self.cells.tail(cell).copied().map(Ticket);
            let pair = ticket.and_then(|it| book.holder(&it));
            let has_priority = pair.is_some_and(|it| !it.conduct.is_suspended());
            if cell.is_in_batch() && has_priority != (queue == Queue::Ticketed) {
                self.guard.note_mixed_train(queue, self.cells.envelope(cell).received_unix);
            }
            if let Some(pair) = pair {
                pair.note_ticket();
                if has_priority && queue == Queue::Ticketed {
                    self.cells.set_holder(cell, pair.number);
                }
                cell.truncate(without_ticket(self.bytes(cell).len()));
            } else if let (Queue::Ticketed, Some(guess)) = (queue, &ticket)
                && !self.guard.note_guess(&book, guess, now)
            {
                // It counts as malformed.
                cell.truncate(0);
            }
        }
    }
}

/// A probe's ticket is one of its fields, and a fragment's own end may look like one.
fn without_ticket(len: usize) -> usize {
    let would_cut = |whole| (whole..whole + TICKET_BYTES).contains(&len);
    let follows = (PROBE_BYTES + 1..DATAGRAM_BYTES).contains(&len)
        && ![DATA_BYTES, PARITY_BYTES].into_iter().any(would_cut);
    if follows { len - TICKET_BYTES } else { len }
}
