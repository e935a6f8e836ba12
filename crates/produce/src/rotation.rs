//! The leaders of a chain that has no other source of them: a fixed set of keys, which take turns by stake.
//!
//! Every node of such a chain works them out by itself, so this rule must never change.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use keelway_fragment::{PublicKey, Schedule};
use keelway_types::SlotLength;
use serde::{Deserialize, Serialize};

/// Stakes that need a longer cycle are rounded.
const LONGEST_CYCLE: u128 = 1 << 16;
/// So many epochs are known before the tip's own, for History, and after it.
const EPOCHS_BEHIND: u64 = 3;
const EPOCHS_AHEAD: u64 = 2;
/// With many seats those pass quickly, and `status` warns of a schedule that ends sooner than this.
const LEAST_TIME_AHEAD: Duration = Duration::from_secs(2 * 3600);

/// `KEY=STAKE`, or `KEY` for a stake of 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct StakedKey {
    /// The leader.
    pub key: PublicKey,
    /// With 0, it never leads.
    pub stake: u64,
}

impl FromStr for StakedKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (key, stake) = text.split_once('=').unwrap_or((text, "1"));
        let key = key.trim().parse().map_err(|_| "a key is a base58 public key")?;
        Ok(Self { key, stake: stake.trim().parse().map_err(|_| "a stake is a whole number")? })
    }
}

impl TryFrom<String> for StakedKey {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl fmt::Display for StakedKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}={}", self.key, self.stake)
    }
}

impl From<StakedKey> for String {
    fn from(staked: StakedKey) -> Self {
        staked.to_string()
    }
}

/// A cycle of leaders that repeats from slot 0 on.
pub struct Rotation {
    keys: Vec<PublicKey>,
    /// For each slot of the cycle, an index into `keys`.
    cycle: Vec<u32>,
    epochs_ahead: u64,
}

impl Rotation {
    /// The order of `staked` is free. `None` if no key has stake.
    pub fn new(staked: &[StakedKey]) -> Option<Self> {
        let mut staked = Vec::from_iter(staked.iter().filter(|it| it.stake > 0));
        staked.sort();
        let unit = staked.iter().map(|it| it.stake).reduce(greatest_common_divisor)?;
        let units = |it: &StakedKey| u128::from(it.stake / unit);
        let total: u128 = staked.iter().map(|it| units(it)).sum();
        // Each key's turns are spread evenly: the n-th of its t turns is at (n + 1/2) / t of the cycle.
        let mut turns = Vec::new();
        for (number, it) in (0_u32..).zip(&staked) {
            let count = (units(it) * total.min(LONGEST_CYCLE) / total).max(1) as u64;
            turns.extend((0..count).map(|turn| (((2 * turn + 1) << 40) / (2 * count), number)));
        }
        turns.sort_unstable();
        let cycle = turns.into_iter().map(|(_, number)| number).collect();
        Some(Self {
            keys: staked.iter().map(|it| it.key).collect(),
            cycle,
            epochs_ahead: EPOCHS_AHEAD,
        })
    }

    /// The same, known far enough ahead for slots of this length.
    pub fn at(self, length: SlotLength) -> Self {
        let epochs = length.slots_covering(LEAST_TIME_AHEAD).div_ceil(Schedule::SLOTS_PER_EPOCH);
        Self { epochs_ahead: epochs.max(EPOCHS_AHEAD), ..self }
    }

    /// The slot's leader, whether or not the rotation has ended by then.
    pub fn leader(&self, slot: u64) -> &PublicKey {
        &self.keys[self.cycle[(slot % self.cycle.len() as u64) as usize] as usize]
    }

    /// The slot at which the rotation ends for good: the first for which `others` name another leader. Otherwise a
    /// retired key would lead again once they ran out. An end that was `noted` earlier still counts, since the
    /// leaders that began there may have been deleted, unless all other leaders have been taken back.
    pub fn end_before(&self, others: &Schedule, noted: Option<u64>) -> Option<u64> {
        let (first, _) = others.iter().find(|&(slot, leader)| leader != self.leader(slot))?;
        Some(first.min(noted.unwrap_or(first)))
    }

    /// The `rotated` leaders before the slot `end`, with the `others` over them.
    pub fn overruled(rotated: &Schedule, end: Option<u64>, others: &Schedule) -> Schedule {
        let ended = end.map(|end| rotated.since(end)).unwrap_or_default();
        rotated.without(&ended).corrected_by(others)
    }

    /// The leaders around `tip`, unless `known` has them all. What it has of them is shared, not made again.
    pub fn around(&self, tip: u64, known: &Schedule) -> Option<Schedule> {
        const EPOCH: u64 = Schedule::SLOTS_PER_EPOCH;
        let first = (tip / EPOCH).saturating_sub(EPOCHS_BEHIND);
        let starts =
            (first..=tip / EPOCH + self.epochs_ahead).filter_map(|it| it.checked_mul(EPOCH));
        let lacking = starts.filter(|&start| known.leader(start).is_none()).filter_map(|start| {
            let from_start =
                self.cycle.iter().cycle().skip((start % self.cycle.len() as u64) as usize);
            let leaders = Vec::from_iter(from_start.take(EPOCH as usize).copied());
            Schedule::from_indices(start, self.keys.clone(), &leaders)
        });
        let more = lacking.reduce(|all, epoch| all.corrected_by(&epoch))?;
        Some(more.corrected_by(&known.since(first * EPOCH)))
    }
}

fn greatest_common_divisor(one: u64, other: u64) -> u64 {
    if other == 0 { one } else { greatest_common_divisor(other, one % other) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 9924.
    #[test]
    fn the_leaders_of_many_seats_are_known_two_hours_ahead() {
        let length = SlotLength::SHORTEST.with_seats(16).unwrap();
        let (rotation, tip) =
            (rotation(&[(1, 1)]).unwrap().at(length), Schedule::SLOTS_PER_EPOCH - 1);
        let left = rotation.around(tip, &Schedule::default()).unwrap().slots_left(tip);
        assert!(length.time_of(left) >= LEAST_TIME_AHEAD);
    }

    fn rotation(stakes: &[(u8, u64)]) -> Option<Rotation> {
        let staked =
            stakes.iter().map(|&(key, stake)| StakedKey { key: PublicKey([key; 32]), stake });
        Rotation::new(&Vec::from_iter(staked))
    }

    #[test]
    fn keys_take_turns_by_stake_in_an_order_that_never_changes() {
        let first_eight = |stakes| {
            let schedule = rotation(stakes).unwrap().around(0, &Schedule::default()).unwrap();
            Vec::from_iter(schedule.iter().take(8).map(|(_, key)| key.0[0]))
        };
        assert_eq!(first_eight(&[(3, 50), (1, 50), (4, 0), (2, 50)]), [1, 2, 3, 1, 2, 3, 1, 2]);
        assert_eq!(first_eight(&[(2, 100), (1, 300)]), [1, 1, 2, 1, 1, 1, 2, 1]);
        assert!(rotation(&[(1, 0)]).is_none());
        let cycle = rotation(&[(1, u64::MAX), (2, u64::MAX / 3 + 1), (3, 1)]).unwrap().cycle;
        assert_eq!(
            [0, 1, 2].map(|key| cycle.iter().filter(|it| **it == key).count()),
            [49_151, 16_384, 1]
        );
    }

    #[test]
    fn a_node_that_has_run_for_epochs_has_the_leaders_of_one_that_starts() {
        let rotation = rotation(&[(1, 3), (2, 4)]).unwrap();
        let (mut known, tip) = (Schedule::default(), 5 * Schedule::SLOTS_PER_EPOCH + 7);
        for tip in (7..=tip).step_by(Schedule::SLOTS_PER_EPOCH as usize) {
            known = rotation.around(tip, &known).unwrap();
            assert!(rotation.around(tip + 1, &known).is_none());
            assert!(known.slots_left(tip) > 2 * Schedule::SLOTS_PER_EPOCH);
        }
        assert_eq!(rotation.around(tip, &Schedule::default()).unwrap(), known);
        assert!(
            known.iter().all(
                |(slot, key)| *key == rotation.keys[rotation.cycle[slot as usize % 7] as usize]
            )
        );
        assert!(rotation.around(u64::MAX, &known).is_some());
    }
}
