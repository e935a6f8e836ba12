//! Cursors on a chain with several seats.

use std::collections::BTreeMap;
use std::ops::Range;

use keelway_log::SimDisk;
use keelway_stream::{IfTooOld, Present, Start, Subscription};
use keelway_types::{Seats, SlotLength};

use crate::gaps::Chain;
use crate::rig::*;

const SEATS: u64 = 4;

/// Each block names the last one of its seat, and seat 3 stays empty.
fn three_lines() -> Chain {
    let mut last = BTreeMap::new();
    let link = |slot| {
        let parent = last.entry(slot % SEATS).or_insert((0, [0; 32]));
        let block = child_of(*parent, slot, &[(1, 0)]);
        *parent = (slot, block.sets[0].root);
        (slot, block)
    };
    Chain((4..1000).filter(|slot| slot % SEATS != 3).map(link).collect())
}

fn catch_up(consumer: &mut Consumer, node: &TestNode, round_ms: u64) {
    let slot_length = SlotLength::from_ms(round_ms).unwrap().with_seats(SEATS).unwrap();
    let now = Present { slot_length, seats: Seats::ONE.then(0, SEATS as u8), ..Present::default() };
    let opened = Subscription::open_at(node.log(), &consumer.start, IfTooOld::Refuse, now);
    let mut subscription = opened.unwrap();
    consumer.take_all(&mut subscription);
    consumer.start = Start::Cursor(subscription.cursor());
}

#[test]
fn a_cursor_remembers_an_empty_seats_holes_for_a_whole_window() {
    let (mut node, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::default());
    three_lines().send(&mut node, 4..=640);
    catch_up(&mut consumer, &node, 400);
    node.restart(SimDisk::wipe);
    node.send_blocks([7]);
    catch_up(&mut consumer, &node, 400);
    assert!(consumer.maybe_had.is_empty() && consumer.ended[&7].is_ok());
}

#[test]
fn another_log_repeats_no_seats_blocks_that_the_cursor_has_forgotten() {
    let (chain, mut consumer) = (three_lines(), Consumer::default());
    let mut node = TestNode::new(ROOMY_BYTES);
    for _ in 0..2 {
        node.restart(SimDisk::wipe);
        chain.send(&mut node, 4..=999);
        catch_up(&mut consumer, &node, 400);
    }
    assert_eq!((consumer.ended.len(), consumer.maybe_had), (chain.0.len(), vec![]));
}

/// The node misses seat 1's blocks among these slots, and is wiped once it has had the slots up to `last`.
fn after_an_outage_and_a_wipe(outage: Range<u64>, last: u64) -> (Consumer, Vec<u64>) {
    let (mut chain, mut consumer) = (three_lines(), Consumer::default());
    let mut node = TestNode::new(ROOMY_BYTES);
    let missed = Vec::from_iter(outage.filter(|slot| slot % SEATS == 1));
    chain.0.retain(|slot, _| !missed.contains(slot));
    chain.send(&mut node, 4..=last);
    catch_up(&mut consumer, &node, 400);
    chain.after_a_wipe(&mut node, last + 1..=last + 8);
    catch_up(&mut consumer, &node, 400);
    let is_named =
        |slot: &u64| consumer.gaps.iter().chain(&consumer.doubts).any(|it| it.contains(slot));
    let unnamed = missed.into_iter().filter(|slot| !is_named(slot)).collect();
    (consumer, unnamed)
}

/// Bug 9925.
#[test]
fn a_seats_outage_is_named_whole_though_an_empty_seat_has_filled_the_cursor_since() {
    let (consumer, unnamed) = after_an_outage_and_a_wipe(40..120, 982);
    assert_eq!((unnamed, consumer.doubts), (vec![], vec![]));
}

#[test]
fn an_outage_that_is_longer_than_the_cursor_remembers_is_named_in_doubt() {
    assert_eq!(after_an_outage_and_a_wipe(40..960, 982).1, [0; 0]);
}
