//! The one rule, on random trees of blocks: every ancestor of a given block ends, however little is remembered.

use std::collections::{BTreeMap, BTreeSet};

use keelway_ancestry::{Ancestry, Block, Seats, SlotSet};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

#[test]
fn the_parent_of_every_given_block_is_given_or_owed_however_much_is_forgotten() {
    for seed in 0..200 {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut parents = BTreeMap::from([(1, 0)]);
        for slot in 2..400 {
            let back = if rng.random_ratio(1, 10) { rng.random_range(0..parents.len()) } else { 0 };
            let parent = *parents.keys().nth_back(back).unwrap();
            parents.extend(rng.random_ratio(2, 3).then_some((slot, parent)));
        }
        let mut order = Vec::from_iter(parents.keys().copied().filter(|_| rng.random_ratio(4, 5)));
        order.chunks_mut(1 + seed as usize).for_each(|blocks| blocks.shuffle(&mut rng));

        let mut chain = Ancestry::from_floor(1);
        for &slot in &order {
            chain.note_block(Block::in_slot(slot), Some(Block::in_slot(parents[&slot])));
            chain.limit_debts(8, 0);
            chain.limit_runs(6);
            assert!(chain.owed().len() <= 8 && chain.ended().runs().len() <= 6 + 6 + 8);
        }
        let given = BTreeSet::from_iter(order.iter().copied().chain([0]));
        for parent in order.iter().map(|slot| parents[slot]).filter(|it| !given.contains(it)) {
            let is_owed = chain.debt(parent).is_some() || chain.doubt().slots.contains(parent);
            assert!(is_owed, "seed {seed}: slot {parent} is a silent hole");
        }
    }
}

#[test]
fn a_debt_stays_while_one_of_its_holes_is_held() {
    let mut chain = Ancestry::from_floor(1);
    chain.note_block(Block::in_slot(1), None);
    chain.note_block(Block::in_slot(9), Some(Block::in_slot(8)));
    let named = chain.settle(&[8], &SlotSet::from_iter([4]));
    assert_eq!(Vec::from_iter(named.runs()), [2..=3, 5..=8]);
    assert_eq!(Vec::from_iter(chain.settle(&[8], &SlotSet::default()).runs()), [4..=4]);
    assert_eq!(chain.debt(8), None);
}

#[test]
fn live_blocks_do_not_push_out_the_last_block_before_an_outage() {
    let block = |slot: u64| Block::new(slot, &[slot as u8 | 1; 32]);
    let mut chain = Ancestry::from_floor(1);
    chain.note_block(block(3), None);
    for slot in (10_000..12_000).step_by(2) {
        chain.note_block(block(slot), Some(block(slot - 2)));
        chain.retire(slot, |_| false);
    }
    chain.note_block(block(4), Some(block(3)));
    assert_eq!(Vec::from_iter(chain.owed().map(|(slot, _)| slot)), [9_998]);
}

#[test]
fn an_abandoned_parent_under_the_floor_owes_its_holes_once_the_floor_falls() {
    let mut chain = Ancestry::from_floor(78);
    chain.note_block(Block::in_slot(67), None);
    chain.note_ended(69..=69);
    chain.note_block(Block::in_slot(70), Some(Block::new(69, &[1; 32])));
    chain.set_floor(67);
    let owed = Vec::from_iter(chain.owed().map(|(slot, _)| slot));
    assert_eq!(Vec::from_iter(chain.settle(&owed, &SlotSet::default()).runs()), [68..=68]);
}

/// Closing a slot asks whether there is any hole under it. A walk of all holes would take hours here.
#[test]
fn the_first_hole_under_a_slot_is_found_without_walking_the_history() {
    let (mut chain, runs) = (Ancestry::from_floor(0), 300_000);
    (0..runs).for_each(|run| chain.note_ended(32 * run + 4..=32 * run + 31));
    for start in (0..runs).map(|run| 32 * run) {
        assert_eq!(chain.holes_under(start + 31).next(), Some(start..start + 4));
    }
}

/// A restart tracks every slot that was never closed, and then closes them all.
#[test]
fn retiring_many_slots_at_once_takes_a_few_visits_for_each() {
    const SLOTS: u64 = 10_000;
    let mut chain = Ancestry::from_floor(0);
    for slot in 1..=SLOTS {
        match slot % 2 {
            0 => chain.note_block(Block::new(slot, &[1; 32]), None),
            _ => chain.note_begun(slot, Some(slot - 1)),
        }
    }
    let visits = std::cell::Cell::new(0);
    for slot in 1..=SLOTS {
        chain.retire(slot, |other| {
            visits.set(visits.get() + 1);
            other > slot
        });
    }
    assert!(visits.get() < 20 * SLOTS, "{} visits", visits.get());
    let (ids, parents) = (chain.blocks().count(), chain.parents().len());
    assert!(ids < 400 && parents < 1200, "{ids} ids and {parents} parents are kept");
}

/// A live start does this with all of the log's holes. One by one, these would take many minutes.
#[test]
fn millions_of_holes_are_forgotten_in_one_pass() {
    const END: u64 = 8_000_000;
    let mut chain = Ancestry::from_floor(0);
    (0..END).step_by(2).for_each(|slot| chain.note_ended(slot..=slot));
    let mut slots = chain.ended().clone();
    chain.limit_runs(2);
    assert!(chain.ended().runs().eq([0..=END - 4, END - 2..=END - 2]));
    assert_eq!(chain.forgotten_below(), END - 4);

    slots.insert(END + 9);
    slots.fill_narrowest_holes(2);
    assert!(slots.runs().eq([0..=END - 2, END + 9..=END + 9]));
}

/// A view of 16 seats with their own chains, which was given the blocks of the slots below 16,000 that `has`.
fn sixteen_seats(has: impl Fn(u64) -> bool) -> Ancestry {
    let mut chain = Ancestry::from_floor(0);
    chain.set_seats(Seats::ONE.then(0, 16));
    for slot in (0..16_000).filter(|&slot| has(slot)) {
        chain.note_block(Block::in_slot(slot), slot.checked_sub(16).map(Block::in_slot));
    }
    chain
}

fn settle_all(mut chain: Ancestry) -> SlotSet {
    let due = Vec::from_iter(chain.owed().map(|(slot, _)| slot));
    chain.settle(&due, &SlotSet::default())
}

#[test]
fn an_empty_seat_does_not_draw_the_search_for_another_seats_ancestors_to_the_floor() {
    let named = settle_all(sixteen_seats(|slot| slot % 16 != 5 && slot != 15_000));
    assert!(named.contains(15_000) && named.first() > Some(15_000 - 33 * 16), "{named:?}");
}

#[test]
fn each_seats_outage_is_named_whole_though_a_leader_signs_a_turn_inside_it() {
    let is_lost = |slot| match slot % 16 {
        3 => (14_000..15_000).contains(&slot),
        9 => (2_000..14_500).contains(&slot),
        _ => false,
    };
    let fork = (8_009..8_137).step_by(16);
    let mut chain = sixteen_seats(|slot| !is_lost(slot));
    fork.clone().for_each(|slot| chain.note_block(Block::in_slot(slot), Some(Block::in_slot(9))));
    let lost = SlotSet::from_iter((0..16_000).filter(|&slot| is_lost(slot)));
    assert_eq!(settle_all(chain), lost.without(&fork.collect()));
}

#[test]
fn an_outage_is_followed_into_the_slots_before_the_seats_changed() {
    let mut chain = Ancestry::from_floor(0);
    chain.set_seats(Seats::ONE.then(0, 4).then(1_000, 16));
    let is_lost = |slot: u64| slot == 1_008 || slot % 4 == 1 && (100..1_000).contains(&slot);
    (0..1_024).filter(|&it| !is_lost(it)).for_each(|it| chain.note_block(Block::in_slot(it), None));
    chain.note_block(Block::in_slot(1_024), Some(Block::in_slot(1_008)));
    assert_eq!(settle_all(chain), (0..1_024).filter(|&slot| is_lost(slot)).collect());
}

/// Bug 9926.
#[test]
fn slots_that_have_only_part_of_a_block_hide_no_hole_under_them() {
    for seats in [1, 4] {
        let mut chain = Ancestry::from_floor(0);
        chain.set_seats(keelway_ancestry::Seats::ONE.then(0, seats as u8));
        for slot in 0..200 * seats {
            match (slot % seats, slot / seats) {
                (seat, 10) if seat == seats - 1 => {}
                (0, 60..70 | 150..153) => {}
                (0, 70..150) => {
                    chain.note_begun(slot, Some(slot - seats));
                    chain.note_ended(slot..=slot);
                }
                _ => chain.note_block(Block::in_slot(slot), None),
            }
        }
        let mut rounds =
            Vec::from_iter(chain.holes_under(152 * seats).flatten().map(|it| it / seats));
        rounds.sort_unstable();
        assert_eq!(rounds, Vec::from_iter((60..70).chain(150..153)));
    }
}

/// Bug 9928.
#[test]
fn one_seats_gap_hides_no_part_of_another_seats_outage() {
    let mut chain = Ancestry::from_floor(4);
    chain.set_seats(keelway_ancestry::Seats::ONE.then(0, 4));
    let is_missed = |slot: &u64| matches!((slot % 4, slot / 4), (0, 50..150) | (1, 110..120));
    for slot in (4..800).filter(|slot| !is_missed(slot)) {
        chain.note_block(Block::in_slot(slot), (slot >= 8).then(|| Block::in_slot(slot - 4)));
    }
    let [first, second] =
        [119 * 4 + 1, 149 * 4].map(|due| chain.settle(&[due], &SlotSet::default()));
    assert_eq!(first.union(&second), (0..800).filter(is_missed).collect());
}
