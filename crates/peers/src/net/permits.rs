//! A bound that makes room at the cost of the party with the most permits, by taking its oldest.
//!
//! Refusing newcomers instead would let anyone who fills the permits and sits still shut out the rest.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;

use tokio::sync::oneshot;

/// The permits that parties hold.
pub struct Permits<Party> {
    /// For the sum of the permits' sizes.
    capacity: usize,
    taken: VecDeque<Taken<Party>>,
}

struct Taken<Party> {
    party: Party,
    size: usize,
    holder: oneshot::Sender<()>,
}

/// Resolves when its holder must leave. Dropping it frees the permit.
pub type Permit = oneshot::Receiver<()>;

impl<Party: Copy + Eq + Hash> Permits<Party> {
    /// The sizes of all permits together stay within `capacity`.
    pub fn new(capacity: usize) -> Self {
        Self { capacity, taken: VecDeque::new() }
    }

    /// Its size is not held against a party, or small permits that sit still would shut out large ones.
    pub fn take(&mut self, party: Party, size: usize) -> Permit {
        self.take_or_blame(party, size, |_| 0)
    }

    /// Of parties with equally many permits, the one with the most `blame` makes room.
    pub fn take_or_blame(
        &mut self,
        party: Party,
        size: usize,
        blame: impl Fn(Party) -> u32,
    ) -> Permit {
        self.taken.retain(|taken| !taken.holder.is_closed());
        let (holder, permit) = oneshot::channel();
        self.taken.push_back(Taken { party, size, holder });
        while self.taken.iter().map(|taken| taken.size).sum::<usize>() > self.capacity {
            let mut held = HashMap::<Party, usize>::new();
            self.taken.iter().for_each(|taken| *held.entry(taken.party).or_default() += 1);
            // Of equal ones `max_by_key` gives the last, which is the oldest here.
            let newest_first = self.taken.iter().enumerate().rev();
            let worst = newest_first.max_by_key(|(_, it)| (held[&it.party], blame(it.party)));
            self.taken.remove(worst.map_or(0, |(at, _)| at));
        }
        permit
    }
}
