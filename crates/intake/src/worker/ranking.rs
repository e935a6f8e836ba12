//! The order in which signatures are checked: **the more positions one check could settle, the sooner it is made.**
//!
//! A forger pays a packet for each position, and can pick all else: slots, repeats and addresses. So those count for nothing.
//!
//! Spare time goes down this order. So that a node without any still starves no set, packets also pay for checks:
//! 16 positions pay for their own, and every 16 parked packets earn one more, which goes to the best of the rest.
//! A check that passes is free.

use std::collections::VecDeque;

use super::opened::Id;

/// The packets that pay for one check. More positions than this rank no higher.
const PRICE: usize = 16;
/// Enough for the small sets of several workers' batches, until those have passed.
const MOST_EARNED: usize = 512 * PRICE;
/// Older ones lose their rank, and wait like lone packets.
const MOST_PER_RANK: usize = 1024;
pub(super) const RANKING_BYTES: usize = PRICE * MOST_PER_RANK * size_of::<Candidate>();

/// A group, or the packets of a group that have one root.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub id: Id,
    /// The number of one of its packets.
    pub number: u32,
}

#[derive(Default)]
pub(super) struct Ranking {
    /// By their positions, from 1, and then by age. Some have had their check since, or have a newer entry.
    ranks: [VecDeque<Candidate>; PRICE],
    /// What is missing from [`MOST_EARNED`].
    spent: usize,
}

impl Ranking {
    pub fn len(&self) -> usize {
        self.ranks.iter().map(VecDeque::len).sum()
    }

    pub fn add(&mut self, candidate: Candidate, positions: u32) {
        let rank = &mut self.ranks[(positions as usize).clamp(1, PRICE) - 1];
        if rank.pop_back_if(|it| it.id == candidate.id).is_none() && rank.len() == MOST_PER_RANK {
            rank.pop_front();
        }
        rank.push_back(candidate);
    }

    /// The best candidate, and what its check costs. Without spare time, only one whose check is paid for.
    pub fn next(&mut self, has_spare_time: bool) -> Option<(Candidate, usize)> {
        let rank = self.ranks.iter().rposition(|it| !it.is_empty())?;
        let price = if has_spare_time || rank + 1 == PRICE { 0 } else { PRICE };
        (self.spent + price <= MOST_EARNED).then_some(())?;
        self.spent += price;
        self.ranks[rank].pop_front().map(|it| (it, price))
    }

    /// For so many parked packets, or the price of a check that has passed or was not needed.
    pub fn earn(&mut self, packets: usize) {
        self.spent = self.spent.saturating_sub(packets);
    }
}
