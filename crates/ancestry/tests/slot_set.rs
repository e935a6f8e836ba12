//! A set of slots against a plain one.

use std::collections::BTreeSet;

use keelway_ancestry::SlotSet;
use rand::{Rng, SeedableRng};

#[test]
fn a_slot_set_agrees_with_a_plain_set_at_both_ends_of_the_numbers() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for base in [0, u64::MAX - 80] {
        let (mut set, mut plain) = (SlotSet::default(), BTreeSet::new());
        for _ in 0..3_000 {
            let start = base + rng.random_range(0..=72);
            let slots = start..start + rng.random_range(0..=8);
            let (inside, outside): (Vec<_>, Vec<_>) =
                slots.clone().partition(|it| plain.contains(it));
            assert!(set.within(slots.clone()).flatten().eq(inside));
            assert!(set.holes(slots.clone()).flatten().eq(outside));
            assert_eq!(set.contains(start), plain.contains(&start));
            assert_eq!(set.last_below(start), plain.range(..start).next_back().copied());
            let (before, run) = (set.clone(), SlotSet::from_runs([slots.clone()]));
            if rng.random() {
                set.insert_run(slots.clone());
                assert_eq!(set, before.union(&run));
                plain.extend(slots);
            } else {
                set.remove_run(slots.clone());
                assert_eq!(set, before.without(&run));
                plain.retain(|slot| !slots.contains(slot));
            }
            assert_eq!(set, plain.iter().copied().collect());
            assert!(set.runs().flatten().eq(plain.iter().copied()));
        }
    }
}
