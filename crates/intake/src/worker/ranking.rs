//! The order in which signatures are checked: **the more positions one check could settle, the sooner it is made.**
//!
//! A forger pays a packet for each position, and can pick all else: slots, repeats and addresses. So those count for nothing.
//!
//! Spare time goes down this order. So that a node without any still starves no set, 16 positions pay for their own check,
//! and fewer share an *allowance*. With n positions a check may use it until n/16 is spent, so forgeries leave the rest
//! to sets that show more. A check that passes is free, and parked packets refill what failures have spent.

use std::collections::VecDeque;

use super::opened::Id;

/// More positions than this rank no higher.
const RANKS: usize = 16;
/// The parked packets that make up for one failed check. More checks would only take CPU from a node that lacks it.
const PRICE: usize = 128;
/// Each rank has a batch of the smallest sets beyond the one below it.
const ALLOWANCE_PER_RANK: usize = 64 * PRICE;
/// Older ones lose their rank, and wait like lone packets.
const MOST_PER_RANK: usize = 1024;
pub(super) const RANKING_BYTES: usize = RANKS * MOST_PER_RANK * size_of::<Candidate>();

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
    ranks: [VecDeque<Candidate>; RANKS],
    spent: usize,
}

impl Ranking {
    pub fn len(&self) -> usize {
        self.ranks.iter().map(VecDeque::len).sum()
    }

    pub fn add(&mut self, candidate: Candidate, positions: u32) {
        let rank = &mut self.ranks[(positions as usize).clamp(1, RANKS) - 1];
        if rank.pop_back_if(|it| it.id == candidate.id).is_none() && rank.len() == MOST_PER_RANK {
            rank.pop_front();
        }
        rank.push_back(candidate);
    }

    /// The best candidate, and what its check costs. Without spare time, only one whose check is paid for.
    pub fn next(&mut self, has_spare_time: bool) -> Option<(Candidate, usize)> {
        let positions = self.ranks.iter().rposition(|it| !it.is_empty())? + 1;
        let price = if has_spare_time || positions == RANKS { 0 } else { PRICE };
        if price > 0 && self.spent + price > positions * ALLOWANCE_PER_RANK {
            return None;
        }
        self.spent += price;
        self.ranks[positions - 1].pop_front().map(|it| (it, price))
    }

    /// For so many parked packets, or the price of a check that has passed or was not needed.
    pub fn earn(&mut self, packets: usize) {
        self.spent = self.spent.saturating_sub(packets);
    }
}
