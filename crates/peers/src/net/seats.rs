//! A bound that makes room by turning out whoever has sat longest.
//!
//! Refusing newcomers instead would let anyone who fills the seats and sits still shut out the rest.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;

use tokio::sync::oneshot;

pub(super) struct Seats<Party = ()> {
    capacity: usize,
    taken: VecDeque<Taken<Party>>,
}

struct Taken<Party> {
    party: Party,
    seats: usize,
    holder: oneshot::Sender<()>,
}

/// Resolves when its holder must leave. Dropping it frees the seat.
pub(super) type Seat = oneshot::Receiver<()>;

impl Seats {
    pub fn take(&mut self) -> Seat {
        self.take_many(1)
    }

    pub fn take_many(&mut self, seats: usize) -> Seat {
        self.seat((), seats, |()| 0)
    }
}

impl<Party: Copy + Eq + Hash> Seats<Party> {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, taken: VecDeque::new() }
    }

    /// Room is made at the cost of the party with the most seats, and among equals the most `blame`.
    pub fn take_for(&mut self, party: Party, blame: impl Fn(Party) -> u32) -> Seat {
        self.seat(party, 1, blame)
    }

    fn seat(&mut self, party: Party, seats: usize, blame: impl Fn(Party) -> u32) -> Seat {
        self.taken.retain(|taken| !taken.holder.is_closed());
        let (holder, seat) = oneshot::channel();
        self.taken.push_back(Taken { party, seats, holder });
        while self.taken.iter().map(|taken| taken.seats).sum::<usize>() > self.capacity {
            let mut held = HashMap::<Party, usize>::new();
            self.taken
                .iter()
                .for_each(|taken| *held.entry(taken.party).or_default() += taken.seats);
            // Of equal ones `max_by_key` gives the last, which is the oldest here.
            let newest_first = self.taken.iter().enumerate().rev();
            let worst = newest_first.max_by_key(|(_, it)| (held[&it.party], blame(it.party)));
            self.taken.remove(worst.map_or(0, |(at, _)| at));
        }
        seat
    }
}
