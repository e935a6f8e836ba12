//! A bound that makes room by turning out whoever has sat longest.
//!
//! Refusing newcomers instead would let anyone who fills the seats and sits still shut out the rest.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;

use tokio::sync::oneshot;

pub(super) struct Seats<Party = ()> {
    capacity: usize,
    taken: VecDeque<(Party, oneshot::Sender<()>)>,
}

/// Resolves when its holder must leave. Dropping it frees the seat.
pub(super) type Seat = oneshot::Receiver<()>;

impl Seats {
    pub fn take(&mut self) -> Seat {
        self.take_for((), |()| 0)
    }
}

impl<Party: Copy + Eq + Hash> Seats<Party> {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, taken: VecDeque::new() }
    }

    /// Room is made at the cost of the party with the most seats, and among equals the most `blame`.
    pub fn take_for(&mut self, party: Party, blame: impl Fn(Party) -> u32) -> Seat {
        self.taken.retain(|(_, holder)| !holder.is_closed());
        let (holder, seat) = oneshot::channel();
        self.taken.push_back((party, holder));
        if self.taken.len() > self.capacity {
            let mut held = HashMap::<Party, usize>::new();
            self.taken.iter().for_each(|(party, _)| *held.entry(*party).or_default() += 1);
            // Of equal ones `max_by_key` gives the last, which is the oldest here.
            let newest_first = self.taken.iter().enumerate().rev();
            let worst = newest_first.max_by_key(|(_, (party, _))| (held[party], blame(*party)));
            self.taken.remove(worst.map_or(0, |(at, _)| at));
        }
        seat
    }
}
