//! Sixteen seats, each with its own line of blocks.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use keelway_transfer::history::Step;
use keelway_types::Seats;

use crate::rig::{Blocks, Cluster, Peer, chain, given, missing, name, part};

const SEATS: u64 = 16;

/// Each block names the last one of its seat.
fn lines(slots: Range<u64>, is_led: impl Fn(u64) -> bool) -> Blocks {
    let mut last = Vec::from_iter(slots.start - SEATS..slots.start);
    last.sort_by_key(|slot| slot % SEATS);
    let link = |slot| {
        (name(slot, 0), name(std::mem::replace(&mut last[(slot % SEATS) as usize], slot), 0))
    };
    slots.filter(|&slot| is_led(slot)).map(link).collect()
}

fn cluster(log: Blocks) -> Cluster {
    let mut cluster = Cluster::new(log, [Peer::Holds(Blocks::new())]);
    (cluster.seats, cluster.leaders) = (Seats::ONE.then(0, SEATS as u8), 7);
    cluster
}

async fn gaps(cluster: &Cluster, slots: Range<u64>) -> Vec<u64> {
    let steps = cluster.history(slots).await.into_iter();
    let gaps = steps
        .filter_map(|it| if let Step::Missing { slots, .. } = it { Some(slots) } else { None });
    let mut gaps = Vec::from_iter(gaps.flatten());
    gaps.sort_unstable();
    gaps
}

#[tokio::test]
async fn slots_that_their_own_seat_passed_over_are_no_gap() {
    let blocks =
        lines(16..3000, |slot| slot % 11 > 0 && !(slot % SEATS == 3 && (200..900).contains(&slot)));
    assert_eq!(cluster(blocks.clone()).history(100..400).await, given(&blocks, 100..400));
}

#[tokio::test]
async fn one_seats_lost_blocks_are_gaps_though_the_other_seats_go_on() {
    let is_lost = |slot: &u64| slot % SEATS == 3 && (200..2000).contains(slot);
    let mut log = lines(16..4000, |_| true);
    log.retain(|block, _| !is_lost(&block.0));
    assert_eq!(gaps(&cluster(log), 100..300).await, Vec::from_iter((100..300).filter(is_lost)));
}

#[tokio::test]
async fn a_seat_that_lags_is_not_taken_for_skipped() {
    let log = lines(16..320, |slot| slot % SEATS != 3 || slot < 280);
    assert_eq!(gaps(&cluster(log), 100..310).await, [291, 307]);
}

#[tokio::test]
async fn a_seat_that_stays_empty_is_named_after_a_bounded_search() {
    let cluster = cluster(lines(16..70_000, |slot| slot % SEATS != 3));
    assert_eq!(gaps(&cluster, 100..150).await, [115, 131, 147]);
    assert!(cluster.fetches.load(Relaxed) < 5000);
    assert_eq!(gaps(&cluster, 100..69_000).await, Vec::from_iter((115..69_000).step_by(16)));
}

#[tokio::test]
async fn the_new_seats_show_what_became_of_the_last_slots_before_a_change() {
    let mut log = chain(1..150);
    log.extend(lines(160..2000, |_| true));
    log.iter_mut().filter(|it| (160..176).contains(&it.0.0)).for_each(|it| *it.1 = name(149, 0));
    let mut cluster = cluster(log.clone());
    cluster.seats = Seats::ONE.then(160, SEATS as u8);
    assert_eq!(cluster.history(100..170).await, given(&log, 100..170));
    cluster.log = part(&log, 0..150).into_iter().chain(part(&log, 400..2000)).collect();
    assert_eq!(cluster.history(150..160).await, [missing(150..160, None)]);
}

#[tokio::test]
async fn each_seat_may_begin_with_a_block_that_has_no_parent() {
    let mut log = lines(32..1000, |_| true);
    log.values_mut().filter(|parent| parent.0 < 32).for_each(|parent| parent.1 = [0; 32]);
    assert_eq!(cluster(log.clone()).history(0..100).await, given(&log, 0..100));
}

#[tokio::test]
async fn lost_blocks_are_gaps_however_often_the_seats_have_changed_since() {
    let is_lost = |slot: &u64| slot % SEATS == 3 && (200..2000).contains(slot);
    let mut log = lines(16..4000, |_| true);
    log.retain(|block, _| !is_lost(&block.0));
    for changes in [4, 100] {
        let mut cluster = cluster(log.clone());
        let change =
            |seats: Seats, nth: u64| seats.then(4000 + 32 * nth, [8, 16][nth as usize % 2]);
        cluster.seats = (0..changes).fold(cluster.seats, change);
        assert_eq!(gaps(&cluster, 100..300).await, Vec::from_iter((100..300).filter(is_lost)));
    }
}
