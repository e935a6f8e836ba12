//! Tells whether the chain went through a slot or past it.
//!
//! One child proves nothing, since any leader can name any parent. So most of the newest blocks must agree.
//! A link says nothing of the other seats' slots that it passes over, so only the slot's own seat has a say.

use std::collections::BTreeMap;

use crate::{Seat, Seats, may_be_earlier};

/// Four leaders' turns, so that a majority takes three of them.
const NEWEST_BLOCKS: usize = 16;

/// What the chain made of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Most of the newest blocks descend from a block of it.
    Landed,
    /// Most of them descend from a block whose parent is older than it.
    Missed,
}

/// The slots' fates as the newest blocks show them.
pub struct Fates {
    seats: Seats,
    /// For each of a seat's newest blocks, its own slot and its known ancestors' slots, highest first.
    lines: BTreeMap<Seat, Vec<Vec<u64>>>,
}

impl Fates {
    /// `parents` maps the slot of each known block to its parent's slot.
    pub fn new(parents: &BTreeMap<u64, u64>, seats: Seats) -> Self {
        let parent = |&slot: &u64| {
            parents.get(&slot).copied().filter(|&it| it < slot && !may_be_earlier(slot, it))
        };
        let mut lines = BTreeMap::<_, Vec<_>>::new();
        for &slot in parents.keys().rev() {
            let own = lines.entry(seats.of(slot)).or_default();
            if own.len() < NEWEST_BLOCKS {
                own.push(std::iter::successors(Some(slot), parent).collect());
            }
        }
        Self { seats, lines }
    }

    /// `None` while too few later blocks are known, or the links that lead to the slot are not.
    pub fn of(&self, slot: u64) -> Option<Fate> {
        let votes = self.lines.get(&self.seats.of(slot))?.iter().filter_map(|line| {
            let later = line.partition_point(|&it| it > slot);
            let next = line.get(later).filter(|_| later > 0)?;
            Some(if *next == slot { Fate::Landed } else { Fate::Missed })
        });
        let has_most =
            |fate: &Fate| votes.clone().filter(|it| it == fate).count() > NEWEST_BLOCKS / 2;
        [Fate::Landed, Fate::Missed].into_iter().find(has_most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_has_a_fate_only_once_most_of_the_newest_blocks_agree() {
        let mut parents = BTreeMap::from_iter((10..50).map(|slot| (slot, slot - 1)));
        // Slots 20 to 23 are a fork, the block of 15 is not here, and the last leader lies.
        parents.extend([(24, 19), (46, 1)]);
        parents.remove(&15);
        let fates = Fates::new(&parents, Seats::ONE);
        assert_eq!([15, 19, 24, 36].map(|slot| fates.of(slot)), [Some(Fate::Landed); 4]);
        assert_eq!([20, 23].map(|slot| fates.of(slot)), [Some(Fate::Missed); 2]);
        assert_eq!([5, 14, 37, 46, 60].map(|slot| fates.of(slot)), [None; 5]);
    }

    #[test]
    fn other_seats_do_not_make_a_slot_missed() {
        let mut parents = BTreeMap::from_iter((16..800).map(|slot| (slot, slot - 16)));
        parents.insert(116, 84);
        let fates = Fates::new(&parents, Seats::ONE.then(0, 16));
        assert!((101..116).all(|slot| fates.of(slot) == Some(Fate::Landed)));
        assert_eq!(fates.of(100), Some(Fate::Missed));
    }
}
