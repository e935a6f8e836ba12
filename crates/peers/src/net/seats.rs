//! A bound that makes room by turning out whoever has sat longest.
//!
//! Refusing newcomers instead would let anyone who fills the seats and sits still shut out the rest.

use std::collections::VecDeque;

use tokio::sync::oneshot;

pub(super) struct Seats {
    capacity: usize,
    taken: VecDeque<oneshot::Sender<()>>,
}

/// Resolves when its holder must leave. Dropping it frees the seat.
pub(super) type Seat = oneshot::Receiver<()>;

impl Seats {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, taken: VecDeque::new() }
    }

    pub fn take(&mut self) -> Seat {
        self.taken.retain(|holder| !holder.is_closed());
        if self.taken.len() >= self.capacity {
            self.taken.pop_front();
        }
        let (holder, seat) = oneshot::channel();
        self.taken.push_back(holder);
        seat
    }
}
