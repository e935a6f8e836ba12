//! Sets that come without any parity.

use std::time::Duration;

use keelway_fragment::Shape;
use keelway_intake::{Load, Origin, Packet};
use keelway_ledger::{Books, Pipeline, Unlogged};
use keelway_types::{Command, Now, Report};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::rig::*;

#[test]
fn any_shapes_are_found_when_parity_follows_on() {
    let mut rng = rng(1);
    let mut shape = || Shape { k: rng.random_range(1..=67), m: rng.random_range(1..=67) };
    let sets = block(9, &(0..40).map(|_| shape()).collect::<Vec<_>>());
    let mut packets: Vec<_> = sets.iter().flat_map(|set| set.data().to_vec()).collect();
    packets.shuffle(&mut rng);
    let mut rig = Rig::new();
    rig.send(&packets);
    rig.assert_delivered(&sets);
    assert_eq!(rig.pipeline.counters().recoveries, 40);
}

#[test]
fn sets_like_their_slots_earlier_ones_are_recovered_without_waiting_to_go_quiet() {
    let small = Shape { k: 3, m: 2 };
    // The first sets of a slot must show each shard an unusual shape.
    for (shape, shown, batch) in [(EVEN, 0, 32), (EVEN, 0, 1), (small, 64, 3)] {
        let (sets, mut rig) = (block(9, &[shape; 80]), Rig::new());
        sets[..shown].iter().for_each(|set| rig.send(set.data()));
        for set in &sets[shown..] {
            set.data().chunks(batch).for_each(|packets| rig.feed(packets, Load::Normal));
        }
        rig.assert_delivered(&sets);
    }
}

#[test]
fn a_set_that_begins_like_its_slots_earlier_ones_is_not_taken_for_one() {
    let (small, longer, wider) = (Shape { k: 3, m: 2 }, Shape { k: 4, m: 2 }, Shape { k: 3, m: 4 });
    let shapes = [&[small; 64][..], &[longer, small, wider, small]].concat();
    let (sets, mut rig) = (block(9, &shapes), Rig::new());
    sets.iter().flat_map(|set| set.data().chunks(3)).for_each(|packets| rig.send(packets));
    rig.assert_delivered(&sets);
    assert_eq!(rig.pipeline.counters().recoveries, 68);
}

#[test]
fn data_that_comes_slowly_is_not_searched_after_each_fragment() {
    let (sets, mut rig) = (block(9, &[Shape { k: 30, m: 30 }]), Rig::new());
    for fragment in sets[0].data().chunks(1) {
        rig.feed(fragment, Load::Normal);
        rig.pass(Duration::from_micros(500));
    }
    let tried = rig.pipeline.counters().failed_shape_tries;
    assert!(tried <= 32, "{tried} tries, where the first fragment alone has 32 shapes");
    rig.pass(Duration::from_micros(1500));
    rig.assert_delivered(&sets);
}

#[test]
fn a_prefix_is_never_taken_for_the_set() {
    let sets = block(9, &[Shape { k: 20, m: 40 }]);
    let mut rig = Rig::new();
    for fragment in sets[0].data().chunks(1) {
        assert_eq!(rig.story(9), "");
        rig.send(fragment);
    }
    rig.assert_delivered(&sets);
    assert_eq!(rig.pipeline.counters().recoveries, 1);
}

#[test]
fn withheld_tails_use_up_only_their_own_slots_budget() {
    let mut rig = Rig::new();
    for slot in 10..20 {
        let sets = block(slot, &[Shape { k: 65, m: 63 }; 10]);
        rig.feed(
            &sets.iter().flat_map(|set| set.data()[..64].to_vec()).collect::<Vec<_>>(),
            Load::Normal,
        );
    }
    rig.pass(Duration::from_millis(20));
    let honest = block(9, &[EVEN; 20]);
    rig.feed(&honest.iter().flat_map(|set| set.data().to_vec()).collect::<Vec<_>>(), Load::Normal);
    rig.pass(Duration::from_millis(5));
    rig.assert_delivered(&honest);

    let tried_so_far = rig.pipeline.counters().failed_shape_tries;
    rig.send(&[]);
    let tried_in_all = rig.pipeline.counters().failed_shape_tries;
    assert!(tried_so_far * 4 < tried_in_all, "{tried_so_far} of {tried_in_all} were not put off");
    assert_eq!(tried_in_all, 10 * 10 * 64, "every m from 1 to 64, for every set");
}

/// Books whose word never reaches the owners, as while the log is in a sync.
struct Silent(Unlogged);

impl Books for Silent {
    fn apply(&mut self, batch: Vec<Report>, now: Now) {
        self.0.apply(batch, now);
    }

    fn take_commands(&mut self) -> Vec<Command> {
        Vec::new()
    }
}

#[test]
fn a_run_of_sets_whose_parity_follows_on_does_not_wait_for_the_log() {
    let (setup, mut now) = (Setup::default(), Now::default());
    let books = Silent(Unlogged::new(CHAIN, setup.memory));
    let mut pipeline = Pipeline::new(owner_settings(&setup), books);
    let sets = block(9, &[Shape { k: 8, m: 3 }; 20]);
    let packets: Vec<_> = (sets.iter().flat_map(Set::data))
        .map(|bytes| Packet { bytes, origin: Origin::Host, received_unix: now.unix })
        .collect();
    pipeline.ingest(&packets, now, Load::Normal);
    while pipeline.run_next_timer(&mut now) {}
    assert_eq!(pipeline.books.0.0.counters().blocks, 1);
}

#[test]
fn a_set_that_was_dropped_with_parity_is_recovered_from_its_data_alone() {
    for parity_gap in [0, 9] {
        let mut sets = block(9, &[Shape { k: 3, m: 17 }, Shape { k: 5, m: 19 }]);
        sets[1] = sets[1].edited(|plan| plan.coding.first_parity += parity_gap);
        let mut rig = Rig::new();
        rig.send(&[&sets[0].fragments[..], &sets[1].parity()[..1]].concat());
        rig.stop_and_start();
        rig.send(sets[1].data());
        assert_eq!(rig.story(9), "rdrB");
    }
}
