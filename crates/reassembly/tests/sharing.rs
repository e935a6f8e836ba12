//! The fair queue and the table of rows.

use std::collections::BTreeMap;

use keelway_reassembly::{FairQueue, SetTable};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const TIP: u64 = 1_000;
const LIMIT: usize = 16 << 20;

/// A third of a window's slots, two of them next to the tip, have each taken all that they could.
fn flooded() -> FairQueue<usize> {
    let mut queue = FairQueue::new(LIMIT, TIP);
    for slot in (900..954).chain([TIP - 1, TIP + 1]) {
        (0..).find(|&item| queue.try_push(slot, 1_000, item).is_err());
    }
    queue
}

#[test]
fn only_slots_over_their_share_are_refused() {
    let mut queue = flooded();
    assert!(!queue.has_room(900) && !queue.has_room(TIP + 1));
    assert!(queue.has_room(TIP - 10));
    while queue.try_push(TIP, 1_000, 0).is_ok() {}
    assert!(queue.cost_of(TIP) > LIMIT / 16);
    (0..10_000).for_each(|slot| while queue.try_push(slot, 1_000, 0).is_ok() {});
    assert!(queue.cost() <= LIMIT + 1_000);
}

#[test]
fn an_item_at_the_tip_waits_for_little_more_than_its_own_cost() {
    let mut queue = flooded();
    queue.push(TIP, 10_000, 0);
    let ahead = std::iter::from_fn(|| queue.pop()).position(|(slot, _)| slot == TIP);
    assert!(ahead.unwrap() <= 20, "{ahead:?} went first");
}

#[test]
fn a_busy_tip_starves_no_slot_and_each_slot_keeps_its_order() {
    let (mut queue, mut served) = (flooded(), BTreeMap::new());
    for _ in 0..1_000 {
        let (slot, item) = queue.pop().unwrap();
        let count = served.entry(slot).or_insert(0);
        assert_eq!(item, *count);
        *count += 1;
    }
    assert_eq!(served.len(), 56);
}

#[test]
fn slots_are_served_by_cost_not_by_count() {
    let mut queue = FairQueue::new(usize::MAX, TIP);
    (0..100).for_each(|_| {
        [(1, 10), (2, 1), (3, 1)].into_iter().for_each(|(slot, cost)| queue.push(slot, cost, ()))
    });
    queue.remove_slot(3);
    (0..55).for_each(|_| _ = queue.pop());
    assert_eq!([1, 2, 3].map(|slot| queue.cost_of(slot)), [950, 50, 0]);
}

#[test]
fn a_set_table_agrees_with_a_tree() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let (mut table, mut tree) = (SetTable::default(), BTreeMap::new());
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
