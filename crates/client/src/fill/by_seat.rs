//! Writes the outage of one seat in a few bytes. As plain runs, it would take one for each round.

use std::ops::RangeInclusive;

use keelway_proto::runs::Runs;
use serde::{Deserialize, Serialize};

/// The most slots that are kept in this form, which is three minutes of one seat at 50 ms.
pub(super) const MOST_SLOTS: usize = 4096;
/// Each takes about 6 bytes of a cursor.
const MOST_OUTAGES: usize = 64;

/// Slots of one seat in consecutive rounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Outage {
    first_slot: u64,
    rounds: u16,
    seats: u8,
}

impl Outage {
    pub fn seats(&self) -> u8 {
        self.seats
    }
}

/// The highest of these runs, which must come highest first. It stops at one that is a whole round long.
pub(super) fn outages<'a>(
    runs: impl Iterator<Item = &'a RangeInclusive<u64>>,
    seats: u8,
) -> Vec<Outage> {
    let stride = u64::from(seats);
    let short = runs.take_while(|run| (run.end() - run.start()).saturating_add(1) < stride);
    let (mut outages, mut lowest_of_seat) = (Vec::<Outage>::new(), vec![usize::MAX; seats.into()]);
    for slot in short.flat_map(|run| run.clone().rev()).take(MOST_SLOTS) {
        let lowest = &mut lowest_of_seat[(slot % stride) as usize];
        let is_full = outages.len() == MOST_OUTAGES;
        match outages.get_mut(*lowest).filter(|it| it.first_slot - slot == stride) {
            Some(outage) => (outage.first_slot, outage.rounds) = (slot, outage.rounds + 1),
            None if is_full => break,
            None => {
                *lowest = outages.len();
                outages.push(Outage { first_slot: slot, rounds: 1, seats });
            }
        }
    }
    outages
}

/// `None` if no fill can have written these.
pub(super) fn slots_of(outages: &[Outage]) -> Option<Runs> {
    let count: usize = outages.iter().map(|it| usize::from(it.rounds)).sum();
    (count <= MOST_SLOTS).then_some(())?;
    let slots = outages.iter().flat_map(|it| {
        (0..u64::from(it.rounds))
            .map(|round| it.first_slot.checked_add(round * u64::from(it.seats)))
    });
    slots.map(|slot| slot.map(|slot| slot..=slot)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_outages_of_several_seats_read_back_exactly() {
        let is_lacked = |slot: &u64| [3, 4, 9].contains(&(slot % 16)) && slot / 16 != 500;
        let runs = Runs::from_iter((0..16_000).filter(is_lacked).map(|slot| slot..=slot));
        let written = outages(runs.iter().rev(), 16);
        assert_eq!((written.len(), slots_of(&written)), (6, Some(runs.clone())));
        assert_eq!(outages(runs.iter().rev(), 1), []);
        assert_eq!(slots_of(&[Outage { first_slot: u64::MAX, rounds: 2, seats: 2 }]), None);
        assert_eq!(slots_of(&[Outage { first_slot: 0, rounds: u16::MAX, seats: 2 }]), None);
    }
}
