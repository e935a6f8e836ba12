//! Resuming on a log that was wiped or rolled back.

use keelway_log::SimDisk;
use keelway_stream::{Refusal, Start, Subscription};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::rig::*;

/// A consumer that has slots 1 and 2, and the first two sets of slot 3.
fn midway() -> (TestNode, Consumer) {
    let (mut node, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::default());
    node.send_blocks(1..=2);
    node.send(&block(3).sets[..2]);
    consumer.catch_up(&node);
    (node, consumer)
}

#[test]
fn after_a_wipe_each_slot_goes_on_from_where_it_was() {
    let (mut node, mut consumer) = midway();
    node.restart(|_| {});
    assert!(!says_log_changed(&node, &consumer.start));
    node.restart(SimDisk::wipe);
    assert!(says_log_changed(&node, &consumer.start));
    node.send_blocks([4, 3, 2, 1]);
    consumer.catch_up(&node);
    consumer.assert_has_blocks(1..=4);
    assert!(!says_log_changed(&node, &consumer.start));
}

#[test]
fn another_version_is_abandoned_once_and_never_spliced() {
    let rivals: [&[(u8, u8)]; 5] = [
        &[(4, 1), (4, 1), (4, 1), (4, 1)],
        &[(4, 0), (4, 1), (4, 0), (4, 0)],
        &[(4, 0), (6, 0), (4, 0)],
        &[(4, 0), (4, 0)],
        &[(2, 0)],
    ];
    for rival in rivals {
        let (mut node, mut consumer) = midway();
        node.restart(SimDisk::wipe);
        for set in &block_of(3, rival).sets {
            node.send([set]);
            consumer.catch_up(&node);
        }
        assert_eq!(consumer.ended[&3], Err("diverged".into()), "{rival:?}");
        assert_eq!(consumer.late, [3], "{rival:?}");
    }
}

#[test]
fn a_begun_slot_is_lost_even_while_no_gap_may_be_named() {
    let (mut node, mut consumer) = midway();
    node.restart(SimDisk::wipe);
    let mut subscription = Subscription::open(node.log(), &consumer.start).unwrap();
    subscription.abandon_below(3);
    assert_eq!(drain(&mut subscription).unwrap(), []);
    subscription.abandon_below(100);
    drain(&mut subscription).unwrap().iter().for_each(|event| consumer.take(event));
    assert_eq!(consumer.ended[&3], Err("lost".into()));
    assert!(consumer.gaps.is_empty());
}

#[test]
fn a_slot_that_the_new_log_never_sees_is_lost_when_it_leaves_the_window() {
    let (mut node, mut consumer) = midway();
    node.restart(SimDisk::wipe);
    let mut subscription = Subscription::open(node.log(), &consumer.start).unwrap();
    subscription.expire_below(3);
    assert_eq!(drain(&mut subscription).unwrap(), []);
    subscription.expire_below(4);
    let [lost] = &drain(&mut subscription).unwrap()[..] else { panic!("not one event") };
    consumer.take(lost);
    assert_eq!((lost.seq, &consumer.ended[&3]), (0, &Err("lost".into())));
    // No range comes, even if the window comes back.
    node.send_blocks([3]);
    consumer.catch_up(&node);
    assert_eq!(consumer.late, [3]);
}

#[test]
fn a_rollback_repeats_nothing_whether_or_not_the_copy_has_the_cursors_mark() {
    for restart_after_copy in [false, true] {
        let (mut node, mut consumer) = midway();
        node.send(&block_of(1, &[(4, 1)]).sets);
        node.restart(|_| {});
        let copy = node.disk.snapshot();
        if restart_after_copy {
            node.restart(|_| {});
        }
        node.send_blocks(3..=5);
        node.send(&block_of(4, &[(4, 1)]).sets);
        consumer.catch_up(&node);
        let restarts = consumer.restarts;

        node.restart(|disk| disk.rollback(&copy));
        // More events than were lost, so that the cursor's number is in use again.
        node.send_blocks((3..=12).rev());
        node.send(&block_of(4, &[(4, 1)]).sets);
        node.send(&block_of(5, &[(4, 1)]).sets);
        assert!(says_log_changed(&node, &consumer.start));
        consumer.catch_up(&node);
        consumer.assert_has_blocks(1..=12);
        assert_eq!(consumer.conflicts, [1, 4, 5].map(|slot| (slot, "equivocation".into())));
        assert_eq!(consumer.restarts, restarts + 1);
    }
}

#[test]
fn a_new_log_that_trimmed_unseen_slots_is_refused() {
    let (mut node, mut consumer) = (TestNode::new(6 * SEGMENT_BYTES), Consumer::default());
    for slot in 1..=30 {
        node.send_blocks([slot]);
        consumer.catch_up(&node);
    }
    node.restart(SimDisk::wipe);
    node.send_blocks(1..=31);
    assert_eq!(
        node.read(&consumer.start).unwrap().len(),
        5,
        "only what the consumer has was trimmed"
    );
    node.send_blocks(32..=60);
    assert!(matches!(node.read(&consumer.start), Err(Refusal::TooOld { .. })));
}

#[test]
fn a_late_slot_is_delivered_however_many_holes_the_cursor_forgot() {
    let (mut node, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::default());
    let tiny = |slot| block_of(slot, &[(1, 0)]);
    (1..400).step_by(2).for_each(|slot| node.send(&tiny(slot).sets));
    consumer.catch_up(&node);
    node.send(&tiny(2).sets);
    consumer.catch_up(&node);
    assert!(consumer.ended.contains_key(&2));
    node.restart(SimDisk::wipe);
    [1, 2, 301, 302, 399].into_iter().for_each(|slot| node.send(&tiny(slot).sets));
    consumer.catch_up(&node);
    assert_eq!((consumer.ended.len(), consumer.ended.contains_key(&302)), (202, true));
}

/// Sets come in any order, every third slot has two versions, and the consumer stops after any event.
#[test]
fn no_history_of_faults_gives_a_repeat_a_splice_or_a_slot_left_open() {
    const SLOTS: u64 = 9;
    let versions = |slot| {
        let rival =
            (slot % 3 == 0).then(|| block_of(slot, &[(4, 0), (3, slot as u8), (5, 0), (4, 0)]));
        std::iter::once(block(slot)).chain(rival).collect::<Vec<_>>()
    };
    let slots: Vec<_> = (1..=SLOTS).map(versions).collect();
    let mut reasons = std::collections::BTreeSet::new();
    for seed in 0..150 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut node = TestNode::new(ROOMY_BYTES);
        let mut consumer = Consumer::starting(&node, Start::Oldest, 1);
        let (mut copies, mut side) = (vec![node.disk.snapshot()], 0);
        for _ in 0..120 {
            match rng.random_range(0..100) {
                0..2 => node.restart(SimDisk::wipe),
                2..6 => node.restart(|disk| disk.rollback(copies.choose(&mut rng).unwrap())),
                6..9 => node.restart(SimDisk::power_loss),
                9..14 => copies.push(node.disk.snapshot()),
                14..18 => side += 1,
                18..40 => {
                    let events = node.read(&consumer.start).unwrap();
                    events
                        .iter()
                        .take(rng.random_range(1..12))
                        .for_each(|event| consumer.take(event));
                }
                _ => {
                    let versions = slots.choose(&mut rng).unwrap();
                    let sets = &versions[side % versions.len()].sets;
                    node.send(&sets[rng.random_range(0..2)..rng.random_range(2..=4)]);
                }
            }
        }
        node.send_blocks(1..SLOTS);
        node.expire_below(SLOTS + 1);
        let mut subscription = Subscription::open(node.log(), &consumer.start).unwrap();
        subscription.expire_below(SLOTS + 1);
        drain(&mut subscription).unwrap().iter().for_each(|event| consumer.take(event));

        assert!(consumer.open.is_empty(), "seed {seed}");
        for (slot, versions) in (1..SLOTS).zip(&slots) {
            match &consumer.ended[&slot] {
                Ok(bytes) => {
                    assert!(versions.iter().any(|version| version.bytes == *bytes), "seed {seed}")
                }
                Err(reason) => {
                    assert!(versions.len() > 1, "seed {seed}: honest slot {slot} was {reason}")
                }
            }
        }
        reasons.extend(consumer.ended.into_values().filter_map(Result::err));
    }
    assert!(reasons.iter().eq(["conflict", "diverged", "expired", "lost"]), "{reasons:?}");
}

/// A block of one set, which no trim can split.
fn whole_or_gone(slot: u64) -> TestBlock {
    block_of(slot, &[(16, 0)])
}

#[test]
fn unseen_slots_are_missed_even_if_they_were_trimmed_without_a_trace() {
    let (mut node, mut consumer) = (TestNode::new(6 * SEGMENT_BYTES), Consumer::default());
    node.send_blocks([1]);
    consumer.catch_up(&node);
    node.restart(SimDisk::wipe);
    (2..=40).for_each(|slot| node.send(&whole_or_gone(slot).sets));
    assert!(matches!(node.read(&consumer.start), Err(Refusal::TooOld { .. })));
}

#[test]
fn a_slot_whose_first_ranges_the_new_log_trimmed_goes_on_only_if_it_chains() {
    for filling in [0, 1] {
        let (mut node, mut consumer) = (TestNode::new(6 * SEGMENT_BYTES), Consumer::default());
        for slot in 1..=40 {
            node.send(&whole_or_gone(slot).sets);
            consumer.catch_up(&node);
        }
        node.send(&block(100).sets[..2]);
        consumer.catch_up(&node);

        node.restart(SimDisk::wipe);
        let version = block_of(100, &[(4, filling); 4]);
        node.send(&version.sets[..2]);
        let mut fillers = (1..=40).map(whole_or_gone);
        fillers.by_ref().take(6).for_each(|filler| node.send(&filler.sets));
        node.send(&version.sets[2..]);
        while node.log().segments().start == 0 {
            node.send(&fillers.next().unwrap().sets);
        }
        consumer.catch_up(&node);
        let expected = if filling == 0 { Ok(version.bytes) } else { Err("diverged".into()) };
        assert!(consumer.ended[&100] == expected);
    }
}

#[test]
fn a_trim_during_the_rereading_of_a_rolled_back_log_costs_nothing() {
    let (mut node, mut consumer) = (TestNode::new(16 * SEGMENT_BYTES), Consumer::default());
    let slots = |range: std::ops::Range<u64>| range.filter(|slot| slot % 10 != 0);
    for slot in slots(1..200) {
        node.send_blocks([slot]);
        consumer.catch_up(&node);
    }
    let copy = node.disk.snapshot();
    node.restart(|_| {});
    consumer.catch_up(&node);

    node.restart(|disk| disk.rollback(&copy));
    let oldest = node.log().segments().start;
    let mut subscription = Subscription::open(node.log(), &consumer.start).unwrap();
    node.send_blocks(slots(200..215));
    assert!(node.log().segments().start > oldest && oldest > 0);
    drain(&mut subscription).unwrap().iter().for_each(|event| consumer.take(event));
    consumer.assert_has_blocks(slots(1..215));
}

#[test]
fn a_second_rollback_repeats_no_restart_of_the_runs_since_the_first() {
    let (mut node, mut consumer) = midway();
    let copy = node.disk.snapshot();
    node.send_blocks(3..=5);
    consumer.catch_up(&node);
    node.restart(|disk| disk.rollback(&copy));
    node.restart(|_| {});
    let copy = node.disk.snapshot();
    node.restart(|_| {});
    consumer.catch_up(&node);
    assert_eq!(consumer.restarts, 3);
    node.restart(|disk| disk.rollback(&copy));
    consumer.catch_up(&node);
    assert_eq!(consumer.restarts, 4);
}
