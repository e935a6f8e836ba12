//! What is kept, and what goes when memory runs out.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::Shape;
use keelway_intake::{Load, Origin, Outcome, Packet};
use keelway_types::{DropReason, MemoryLimits};
use rand::Rng;

use crate::rig::*;

const LIMIT_BYTES: usize = 2 << 20;
/// At one set in this time, each is past its least life when it has to go.
const SLOWLY: Duration = Duration::from_millis(10);

fn tight() -> Setup {
    let memory = MemoryLimits { set_bytes: LIMIT_BYTES, ..MemoryLimits::default() };
    Setup { memory, relay: Some(Arc::new(|_, _| true)), ..Setup::default() }
}

/// Sends all but one of the positions that each set needs.
fn send_slowly(rig: &mut Rig, sets: &[Set]) {
    for set in sets {
        rig.send(&set.parity()[..31]);
        rig.pass(SLOWLY);
    }
}

fn submit(rig: &mut Rig, fragments: &[Vec<u8>]) {
    let packets =
        fragments.iter().map(|bytes| Packet { origin: Origin::Host, ..from_network(bytes) });
    rig.pipeline.ingest(&packets.collect::<Vec<_>>(), rig.now, Load::Normal);
    rig.commit();
}

#[test]
fn the_oldest_sets_go_first_whatever_their_slots() {
    let mut rig = Rig::with(tight());
    let mut arrived = Vec::new();
    for slot in [30, 10, 20] {
        for set in block(slot, &[EVEN; 44]).iter().rev() {
            rig.send(&set.parity()[..31]);
            rig.pass(SLOWLY);
            arrived.push((slot, set.plan.key.index));
            assert!(rig.pipeline.held_bytes() <= LIMIT_BYTES);
        }
    }
    let dropped: HashSet<_> = rig.drops(DropReason::Pressure).into_iter().collect();
    assert!((80..110).contains(&dropped.len()), "{} dropped", dropped.len());
    assert_eq!(dropped, arrived[..dropped.len()].iter().copied().collect());

    rig.stop_and_start();
    assert_eq!(rig.drops(DropReason::Shutdown).len() + dropped.len(), arrived.len());
}

#[test]
fn a_dropped_set_keeps_its_root_and_what_it_relayed_and_can_still_complete() {
    let sets = block(9, &[EVEN; 100]);
    let mut rig = Rig::with(tight());
    send_slowly(&mut rig, &sets);
    assert!(rig.drops(DropReason::Pressure).contains(&(9, 0)));
    rig.pass(SLOWLY * 30);
    sets.iter().for_each(|set| rig.send(set.parity()));
    rig.assert_delivered(&sets);
    assert_eq!(rig.pipeline.take_relayed().len(), 100 * 64);

    let others = block(20, &[EVEN; 100]);
    send_slowly(&mut rig, &others);
    rig.send(&others[0].edited(|_| {}).fragments);
    assert_eq!(rig.proven_conflicts().len(), 1);
    assert!(!rig.story(20).contains('r'));
}

#[test]
fn reordered_chains_leave_no_backlog() {
    let mut rig = Rig::new();
    let mut rng = rng(4);
    for slot in (10..50).step_by(2) {
        let sets = block(slot, &[SMALL; 200]);
        let mut order: Vec<_> = (0..sets.len()).collect();
        order.sort_by_cached_key(|&place| place + if rng.random_bool(0.05) { 50 } else { 0 });
        // The first set comes last of all, so that every other one has to wait for it.
        for place in order.into_iter().filter(|&place| place != 0).chain([0]) {
            rig.feed(sets[place].parity(), Load::Normal);
            assert_eq!(rig.pipeline.held_bytes(), 0, "a waiting set is kept in the log");
        }
        rig.assert_delivered(&sets);
        assert_eq!(rig.pipeline.books.sequencer().needs(rig.setup.window), []);
    }
}

#[test]
fn a_host_that_fills_the_memory_is_refused_new_sets_and_loses_none_that_were_taken() {
    let (own, mut rig) = (block(9, &[EVEN; 100]), Rig::with(tight()));
    own.iter().for_each(|set| submit(&mut rig, &set.parity()[1..]));
    let taken = rig.pipeline.counters()[Outcome::Accepted] as usize / 31;
    assert!((10..100).contains(&taken), "{taken} sets were taken");
    send_slowly(&mut rig, &block(20, &[EVEN; 20]));
    assert_eq!(rig.story(9), "");
    own[..taken].iter().for_each(|set| submit(&mut rig, &set.parity()[..1]));
    own[taken..].iter().for_each(|set| submit(&mut rig, set.parity()));
    rig.assert_delivered(&own);
}

#[test]
fn the_hosts_own_sets_outlast_any_flood() {
    let (own, mut rig) = (block(9, &[EVEN; 10]), Rig::with(tight()));
    // The first set's fragments are copies of what the network brought.
    rig.send(&own[0].parity()[..20]);
    let submit = |rig: &mut Rig, positions: std::ops::Range<usize>| {
        let fragments = own.iter().flat_map(|set| &set.parity()[positions.clone()]);
        let packets = fragments.map(|bytes| Packet { origin: Origin::Host, ..from_network(bytes) });
        rig.pipeline.ingest(&packets.collect::<Vec<_>>(), rig.now, Load::Saturated);
        rig.commit();
    };
    submit(&mut rig, 0..20);
    send_slowly(&mut rig, &block(20, &[EVEN; 100]));
    assert!(rig.drops(DropReason::Pressure).len() > 50);
    submit(&mut rig, 20..32);
    rig.assert_delivered(&own);
}

fn rig_of_32_mib() -> Rig {
    let mut setup = tight();
    setup.memory.set_bytes = 32 << 20;
    Rig::with(setup)
}

/// Sends a block that waits with 3 MB, for longer than a set's least life.
fn assert_others_have_room(rig: &mut Rig) {
    let honest = block(900, &[EVEN; 60]);
    send_slowly(rig, &honest);
    honest.iter().for_each(|set| rig.send(&set.parity()[31..]));
    assert_eq!(rig.drops(DropReason::Pressure), []);
    rig.assert_delivered(&honest);
}

fn leave_unfinished(rig: &mut Rig, slots: std::ops::Range<u64>, sets: usize) {
    let sets = slots.flat_map(|slot| block(slot, &vec![EVEN; sets]));
    sets.for_each(|set| submit(rig, &set.parity()[1..]));
}

#[test]
fn a_host_that_finishes_none_of_its_slots_leaves_others_room() {
    for (slots, sets) in [(1, 700), (70, 10), (9, 80)] {
        let mut rig = rig_of_32_mib();
        leave_unfinished(&mut rig, 1..1 + slots, sets);
        let held = rig.pipeline.shared.owner().incomplete_bytes();
        assert_others_have_room(&mut rig);
        assert!((24 << 20..27 << 20).contains(&held), "it holds {held} bytes");
        let whole = block(100, &[EVEN; 80]);
        whole.iter().for_each(|set| submit(&mut rig, set.parity()));
        rig.assert_delivered(&whole);
    }
}

#[test]
fn many_unfinished_slots_leave_room_for_sets_that_calls_cut_or_that_have_no_parity() {
    let mut rig = rig_of_32_mib();
    leave_unfinished(&mut rig, 1..2, 700);
    for slot in 2..40 {
        let sets = block(slot, &[EVEN; 16]);
        let fragments = sets.iter().flat_map(|set| set.parity()[1..].to_vec());
        submit(&mut rig, &Vec::from_iter(fragments.take(8 * 31)));
    }
    let refused = rig.pipeline.counters()[Outcome::TurnedAway];
    for (slot, sent) in [(100, 0..64), (110, 32..64), (120, 0..32)] {
        let sets = block(slot, &[EVEN; 10]);
        let fragments = sets.iter().flat_map(|set| set.fragments[sent.clone()].to_vec());
        Vec::from_iter(fragments).chunks(50).for_each(|call| submit(&mut rig, call));
        (0..20).for_each(|_| rig.pass(SLOWLY));
        assert_eq!(rig.pipeline.counters()[Outcome::TurnedAway], refused, "{sent:?}");
        rig.assert_delivered(&sets);
    }
}

#[test]
fn a_host_with_unfinished_slots_is_refused_no_set_that_comes_whole() {
    let mut rig = rig_of_32_mib();
    leave_unfinished(&mut rig, 1..10, 80);
    let refused = rig.pipeline.counters()[Outcome::TurnedAway];
    assert!(refused > 0);
    for (slot, k, sent) in [(20, 1, 2), (30, 2, 4), (40, 32, 32), (50, 32, 64)] {
        let sets = block(slot, &vec![Shape { k, m: k }; 512 / sent]);
        let fragments = sets.iter().flat_map(|set| set.fragments[..sent].to_vec());
        submit(&mut rig, &Vec::from_iter(fragments));
        (0..20).for_each(|_| rig.pass(SLOWLY));
        assert_eq!(rig.pipeline.counters()[Outcome::TurnedAway], refused, "{k}:{k}");
        rig.assert_delivered(&sets);
    }
}
