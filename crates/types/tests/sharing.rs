//! The fair queue and the table of rows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{PublicKey, Schedule};
use keelway_types::{FairQueue, Payers, SetTable, SlotLength};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const HONEST: u64 = 1_000;
const LIARS: std::ops::Range<u64> = 900..955;
const LIMIT: usize = 16 << 20;
const PRICE: f32 = 2_000.0;

/// Serves 130 items a millisecond for 400 ms, to an honest slot that brings 100 with a packet each,
/// and to the liars. Returns the honest slot's longest wait in milliseconds.
fn longest_wait(mut lie: impl FnMut(&mut FairQueue<u64>, u64)) -> u64 {
    let (mut queue, mut longest) = (FairQueue::default(), 0);
    for ms in 0..1_400 {
        queue.advance(Duration::from_millis(ms));
        lie(&mut queue, ms);
        if ms >= 1_000 {
            queue.credit(HONEST, 100);
            (0..100).for_each(|_| queue.push(HONEST, 1_000, ms));
        }
        for _ in 0..130 {
            let Some(slot) = queue.next(|_| true) else { break };
            let (cost, came) = queue.pop_of(slot).unwrap();
            queue.note_turn(slot, cost);
            longest = longest.max(if slot == HONEST { ms - came } else { 0 });
        }
    }
    longest + queue.cost_of(HONEST) as u64 / 100_000
}

#[test]
fn work_that_a_third_of_the_slots_saved_up_does_not_delay_a_block_that_is_nearly_through() {
    let wait = longest_wait(|queue, ms| match ms {
        ..1_000 => LIARS.for_each(|slot| queue.credit(slot, usize::from(ms < 900))),
        1_300 => LIARS.for_each(|slot| (0..900).for_each(|_| queue.push(slot, 1_000, ms))),
        _ => {}
    });
    assert!(wait <= 5, "{wait} ms");
}

#[test]
fn work_that_the_next_leader_multiplies_does_not_delay_a_block() {
    let wait = longest_wait(|queue, ms| {
        queue.credit(HONEST + 1, 3);
        (0..3 * 68).for_each(|_| queue.push(HONEST + 1, 1_000, ms));
    });
    assert!(wait <= 5, "{wait} ms");
}

#[test]
fn a_slot_that_is_a_little_costlier_than_a_flood_is_not_starved() {
    let (mut queue, mut served) = (FairQueue::default(), 0);
    for ms in 0..1_000 {
        queue.advance(Duration::from_millis(ms));
        for (slot, items, cost) in [(HONEST - 20, 200, 1_000), (HONEST, 10, 1_200)] {
            queue.credit(slot, items);
            (0..items).for_each(|_| queue.push(slot, cost, ()));
        }
        for _ in 0..130 {
            let slot = queue.next(|_| true).unwrap();
            let (cost, ()) = queue.pop_of(slot).unwrap();
            queue.note_turn(slot, cost);
            served += u64::from(slot == HONEST);
        }
        assert!(served >= 10 * ms, "{served} items after {ms} ms");
    }
}

#[test]
fn slots_that_fill_up_in_turn_leave_room_for_one_whose_packets_pay() {
    let mut queue = FairQueue::default();
    let mut fill = |slot, cost| {
        while queue.has_room(slot, 0, LIMIT, PRICE) {
            queue.credit(slot, 1);
            queue.push(slot, cost, ());
        }
        queue.cost_of(slot)
    };
    LIARS.for_each(|slot| assert!(fill(slot, 6_000) > 0));
    assert!(fill(HONEST, 1_000) > LIMIT / 8);
    (0..10_000).for_each(|slot| _ = fill(slot, 1_000));
    assert!(queue.cost() <= LIMIT + 1_000);
}

#[test]
fn each_slot_keeps_its_order_and_the_costliest_is_last() {
    let mut queue = FairQueue::default();
    for item in 0..10 {
        [(1, 5), (2, 9), (3, 1)].into_iter().for_each(|(slot, cost)| queue.push(slot, cost, item));
    }
    assert_eq!([queue.last(), queue.next(|slot| slot != 3)], [Some(2), Some(1)]);
    let served =
        std::iter::from_fn(|| queue.next(|_| true).map(|it| (it, queue.pop_of(it).unwrap().1)));
    assert!(
        served.eq([3, 1, 2].into_iter().flat_map(|slot| (0..10).map(move |item| (slot, item))))
    );
}

#[test]
fn a_set_table_agrees_with_a_tree() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let (mut table, mut tree) = (SetTable::<_>::default(), BTreeMap::new());
    for row in 0..5_000u16 {
        let index = rng.random_range(0..65_536) >> rng.random_range(0..8);
        table.insert(index, row);
        tree.insert(index, row);
        let at = rng.random_range(0..70_000) >> rng.random_range(0..8);
        let pair = |(&index, row)| (index, row);
        assert_eq!((table.get(at), table.len()), (tree.get(&at), tree.len()));
        assert_eq!(table.before(at), tree.range(..at).next_back().map(pair));
        assert!(table.from(at).take(9).eq(tree.range(at..).take(9).map(pair)));
    }
}

#[test]
fn a_slot_keeps_its_room_while_its_items_wait_for_a_slow_sync() {
    let mut queue = FairQueue::default();
    queue.credit(HONEST, 6_000);
    (0..6_000).for_each(|_| queue.push(HONEST, 1_000, ()));
    for ms in (0..2_000).step_by(100) {
        queue.advance(Duration::from_millis(ms));
        assert!(queue.has_room(HONEST, 1_000, LIMIT, PRICE), "after {ms} ms");
    }
}

fn sixteen_seats() -> Payers {
    let leaders = (0..32_000).map(|slot| (slot, PublicKey([(slot % 16) as u8; 32])));
    let slot_length = SlotLength::SHORTEST.with_seats(16).unwrap();
    Payers { schedule: Some(Arc::new(Schedule::from_leaders(leaders))), slot_length }
}

#[test]
fn a_leader_gains_no_turn_and_no_room_by_spreading_its_work_over_a_thousand_slots() {
    let liars = || (0..1_000).map(|round| 16 * round);
    let filled = |payers| {
        let mut queue = FairQueue::default();
        queue.set_payers(payers);
        liars().for_each(|slot| queue.push(slot, 8_000, ()));
        queue.credit(HONEST, 100);
        queue.push(HONEST, 100_000, ());
        queue
    };
    let stands = |queue: &FairQueue<()>| {
        (queue.next(|_| true) == Some(HONEST), queue.has_room(16_000, 8_000, LIMIT, PRICE))
    };
    assert_eq!(stands(&filled(sixteen_seats())), (true, false));
    let mut queue = filled(Payers::default());
    assert_eq!(stands(&queue), (false, true), "each slot pays for itself");

    queue.set_payers(sixteen_seats());
    queue.paused_slots = vec![0, HONEST];
    let turn = || queue.next(|_| true).inspect(|&slot| _ = queue.pop_of(slot).unwrap());
    assert!(std::iter::from_fn(turn).eq(liars().skip(1)));
    assert_eq!((queue.cost(), queue.cost_of(0)), (108_000, 8_000));
}
