//! What a node tells its peers of its old blocks.

#[path = "../../stream/tests/subscription/rig.rs"]
mod rig;

use std::collections::BTreeSet;

use keelway_fragment::Root;
use keelway_log::Disk;
use keelway_peers::Request;
use keelway_peers::checked::Page;
use keelway_repair::View;
use keelway_repair::local::LocalLog;
use keelway_repair::serve::{Store, answer};
use keelway_sequencer::Lacking;
use keelway_stream::archive::Archive;
use keelway_transfer::history::Listing;
use keelway_types::{SlotSet, Window};
use rig::{ROOMY_BYTES, TestNode, block, block_of};

fn listed_for_peers(node: &TestNode) -> BTreeSet<(u64, Root)> {
    let asked = std::slice::from_ref(&(0..60));
    let answer = LocalLog::new(Archive::new(node.log())).blocks(asked);
    Listing::from(Page::check(asked, answer).expect("it lists")).blocks
}

#[test]
fn peers_are_told_of_every_block_outside_a_damaged_segment() {
    let mut node = TestNode::new(ROOMY_BYTES);
    for slot in 1..50 {
        node.send_blocks([slot]);
        node.tick(Window { first: slot, expire_below: slot, ..Window::EVERYTHING });
    }
    let archive = Archive::new(node.log());
    let is_outside =
        |&slot: &u64| archive.sets(slot).unwrap().iter().all(|it| it.position.segment() != 3);
    let sound = Vec::from_iter((1..50).filter(is_outside));
    node.disk.open("0000000003.segment").unwrap().truncate(4 << 10).unwrap();
    assert!(sound.len() < 49);
    assert_eq!(Vec::from_iter(listed_for_peers(&node).iter().map(|it| it.0)), sound);
}

#[test]
fn peers_are_told_of_a_whole_block_whose_slot_was_abandoned() {
    let (mut node, sets) = (TestNode::new(ROOMY_BYTES), block(5).sets);
    node.send(&sets[1..]);
    node.send(&block_of(5, &[(4, 0), (4, 1)]).sets[1..]);
    node.send(&sets[..1]);
    let own = Listing::of_log(&Archive::new(node.log()), 0..60).unwrap();
    assert!(own.proofs.contains_key(&5));
    assert_eq!(own.blocks, [(5, sets[3].root)].into());
    assert_eq!(listed_for_peers(&node), own.blocks);
}

#[test]
fn a_block_that_was_logged_since_the_last_view_is_listed() {
    let mut node = TestNode::new(ROOMY_BYTES);
    node.send_blocks([4]);
    let log = LocalLog::new(Archive::new(node.log()));
    let lacking = Lacking::new(0..60, [4].into_iter().collect(), SlotSet::default());
    log.complete(&mut View { lacking, ..View::default() });
    node.send_blocks([5]);
    let asked = std::slice::from_ref(&(0..60));
    let page = Page::check(asked, answer(&Request::Blocks { slots: asked.into() }, &log)).unwrap();
    assert_eq!(Vec::from_iter(page.blocks.iter().map(|it| it.0)), [4, 5]);
}
