//! What is kept, and what goes when memory runs out.

use std::collections::HashSet;
use std::sync::Arc;

use keelway_reassembly::{DropReason, Load, MemoryLimits, Origin, Outcome, Packet};
use rand::Rng;

use crate::rig::*;

const LIMIT_BYTES: usize = 2 << 20;

fn tight(owners: usize) -> Setup {
    let memory = MemoryLimits { incomplete_bytes: LIMIT_BYTES, ..MemoryLimits::default() };
    Setup { owners, memory, relay: Some(Arc::new(|_, _| true)), ..Setup::default() }
}

#[test]
fn the_oldest_sets_of_all_owners_go_first_whatever_their_slots() {
    let mut rig = Rig::with(tight(5));
    let mut arrived = Vec::new();
    for slot in [30, 10, 20] {
        for set in block(slot, &[EVEN; 40]).iter().rev() {
            rig.send(&set.parity()[..31]);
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
    let mut rig = Rig::with(tight(2));
    sets.iter().for_each(|set| rig.send(&set.parity()[..31]));
    assert!(rig.drops(DropReason::Pressure).contains(&(9, 0)));
    sets.iter().for_each(|set| rig.send(set.parity()));
    rig.assert_delivered(&sets);
    assert_eq!(rig.pipeline.take_relayed().len(), 100 * 64);

    let others = block(20, &[EVEN; 100]);
    others.iter().for_each(|set| rig.send(&set.parity()[..31]));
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
fn open_sets_can_not_fill_the_queue_of_a_stalled_log_without_bound() {
    let sets = block(9, &[EVEN; 200]);
    let mut rig = Rig::with(tight(1));
    sets.iter().for_each(|set| rig.feed(&set.parity()[..1], Load::Normal));
    assert_eq!(rig.drops(DropReason::Pressure), []);
    sets.iter().for_each(|set| rig.feed(set.parity(), Load::Saturated));
    let recovered_bytes = rig.pipeline.counters().recoveries as usize * sets[0].payload.len();
    assert!((1..LIMIT_BYTES / 4).contains(&recovered_bytes), "{recovered_bytes} bytes queued");
    sets.iter().for_each(|set| rig.send(set.parity()));
    rig.assert_delivered(&sets);
}

#[test]
fn the_hosts_own_block_gets_in_while_a_slow_owner_keeps_memory_full() {
    let mut rig = Rig::with(tight(2));
    let (flood, own) = (block(20, &[EVEN; 200]), block(9, &[EVEN; 20]));
    flood[..20].iter().for_each(|set| rig.send(&set.parity()[..1]));
    // Within one call, the second owner drops nothing until the first has had all of its share.
    let hostile = flood.iter().flat_map(|set| &set.parity()[..31]).map(|it| (it, Origin::Repair));
    let submitted = own.iter().flat_map(|set| &set.fragments).map(|it| (it, Origin::Host));
    let packets: Vec<_> = (hostile.chain(submitted))
        .map(|(bytes, origin)| Packet { bytes, origin, received_unix: rig.now.unix })
        .collect();
    rig.pipeline.ingest(&packets, rig.now, Load::Normal);
    rig.send(&[]);
    assert!(rig.pipeline.counters()[Outcome::TurnedAway] > 0);
    rig.assert_delivered(&own);
}
