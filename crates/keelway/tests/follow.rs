//! `Follow` on node processes, through the Rust client and `keelway follow`.

#[path = "../../stream/tests/follow/consumer.rs"]
mod consumer;
mod support;

use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use bytes::Bytes;
use consumer::Consumer;
use keelway_client::rootless::RootlessFollower;
use keelway_client::{Error, FollowKind, Follower, Inventory, proto};
use keelway_fragment::{BlockEncoder, BlockPlan, EncodedSet, Keypair, Schedule, Shape};
use proto::{BlockName, MOST_ENTRIES};
use rustix::process::Signal;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use support::member::{Node, own_address, until};
use support::set_up::PATIENCE;
use support::{Running, keelway, leader};

const SHAPE: Shape = Shape { k: 4, m: 1 };
const NO_PARENT: BlockName = (1, [0; 32]);

struct Block {
    name: BlockName,
    bytes: Vec<u8>,
    sets: Vec<EncodedSet>,
}

/// A block of four sets.
fn block(slot: u64, (parent, parent_id): BlockName, filling: u8) -> Block {
    let plan =
        BlockPlan { chain_version: 7, slot, parent_offset: (slot - parent) as u16, parent_id };
    let bytes =
        Vec::from_iter((0..=3 * SHAPE.capacity(false)).map(|at| (at % 251) as u8 ^ filling));
    let sets = Vec::from_iter(BlockEncoder::new(plan).finish(&leader(), SHAPE, &bytes));
    Block { name: (slot, sets[3].root), bytes, sets }
}

fn folder_with_schedule() -> tempfile::TempDir {
    let (folder, leader) = (tempfile::tempdir().unwrap(), leader().public());
    let schedule = Schedule::from_leaders((50..1000).map(|slot| (slot, leader)));
    schedule.write_file(folder.path().join("schedule.json")).unwrap();
    folder
}

async fn submit(node: &Node, sets: &[EncodedSet]) {
    let fragments = sets.iter().flat_map(|set| set.fragments.clone()).map(Bytes::from);
    node.client.submit_fragments(&fragments.collect::<Vec<_>>()).await.unwrap();
}

async fn read_until(
    follower: &mut Follower,
    consumer: &mut Consumer,
    holds: impl Fn(&Consumer) -> bool,
) {
    while !holds(consumer) {
        let batch = tokio::time::timeout(PATIENCE, follower.next_batch()).await;
        let batch = batch.unwrap_or_else(|_| panic!("nothing came after {:?}", consumer.verdicts));
        consumer.take(batch.unwrap().events);
    }
}

fn has_ranges(slot: u64, count: usize) -> impl Fn(&Consumer) -> bool {
    move |consumer| consumer.begun.get(&slot).is_some_and(|ranges| ranges.len() == count)
}

#[tokio::test]
async fn each_range_comes_once_through_a_kill_a_wipe_with_another_version_and_a_failover() {
    let folder = folder_with_schedule();
    let start = async |name, at| Node::start(folder.path(), name, own_address(at), 101, "").await;
    let (first, second) = (start("first", 1).await, start("second", 2).await);
    let (honest, [one, other]) =
        (block(100, NO_PARENT, 0), [1, 2].map(|it| block(101, NO_PARENT, it)));
    let consumer = &mut Consumer::from_slot(100);
    let follower =
        &mut first.client.clone().or(second.client.clone()).follow(consumer.list.clone());
    drop(second);

    submit(&first, &honest.sets[..1]).await;
    submit(&first, &one.sets[..2]).await;
    read_until(follower, consumer, |it| has_ranges(100, 1)(it) && has_ranges(101, 2)(it)).await;
    drop(first);
    let first = start("first", 1).await;
    submit(&first, &honest.sets[1..2]).await;
    read_until(follower, consumer, has_ranges(100, 2)).await;

    drop(first);
    std::fs::remove_dir_all(folder.path().join("first")).unwrap();
    let first = start("first", 1).await;
    submit(&first, &other.sets).await;
    submit(&first, &honest.sets[..3]).await;
    read_until(follower, consumer, |it| it.blocks.len() == 1 && has_ranges(100, 3)(it)).await;

    let second = start("second", 2).await;
    submit(&second, &other.sets).await;
    submit(&second, &honest.sets).await;
    first.process.signal(Signal::STOP);
    read_until(follower, consumer, |it| it.blocks.len() == 2).await;
    submit(&second, &block(102, other.name, 0).sets).await;
    read_until(follower, consumer, |it| it.blocks.len() == 3).await;
    assert_eq!(
        consumer.verdicts,
        ["abandoned as diverged 101", "block 101", "block 100", "block 102"]
    );
    assert!([honest, other].iter().all(|block| consumer.blocks[&block.name].1 == block.bytes));
    consumer.list.note_read_to(Some(follower.inventory().read_to().unwrap()));
    assert_eq!(*follower.inventory(), consumer.list);
}

#[tokio::test]
async fn the_client_calls_again_as_its_root_moves_and_fails_if_its_list_outgrows_the_limit() {
    let folder = folder_with_schedule();
    let node = Node::start(folder.path(), "node", own_address(3), 100, "").await;
    let consumer = &mut Consumer::from_slot(60);
    for (nth, slot) in (0..MOST_ENTRIES).zip([60, 60].into_iter().chain(1000..)) {
        let (id, parent_id) = (vec![nth as u8; 32].into(), vec![0; 32].into());
        let block = proto::Block { slot, id, parent_id, ..proto::Block::default() };
        consumer.list.note(&FollowKind::Block(block)).unwrap();
    }
    let follower = &mut node.client.follow(consumer.list.clone());
    assert_eq!(follower.next_batch().await.unwrap().from_slot, 60);
    follower.forget_below(100);
    consumer.list.forget_below(100);
    for slot in 99..102 {
        submit(&node, &block(slot, NO_PARENT, 0).sets).await;
    }
    read_until(follower, consumer, |it| it.blocks.len() == 2).await;
    submit(&node, &block(102, NO_PARENT, 0).sets).await;
    let error = loop {
        if let Err(error) = tokio::time::timeout(PATIENCE, follower.next_batch()).await.unwrap() {
            break error;
        }
    };
    assert!(matches!(error, Error::Refused(why) if why == Inventory::too_long()));
}

/// It has no block of the slots 270 to 274, nor of 276 to 300.
fn full_list() -> Inventory {
    let mut has = Inventory::from_slot(270);
    for slot in [275].into_iter().chain(301..).take(MOST_ENTRIES) {
        let (id, parent_id) = (vec![1; 32].into(), vec![0; 32].into());
        let block = proto::Block { slot, id, parent_id, ..proto::Block::default() };
        has.note(&FollowKind::Block(block)).unwrap();
    }
    has
}

/// Bug 13550.
#[tokio::test]
async fn the_commands_follower_keeps_a_hole_while_a_peer_that_may_have_it_is_out_of_reach() {
    let (folder, rare) = (folder_with_schedule(), block(272, NO_PARENT, 0));
    let holder = Node::start(folder.path(), "holder", own_address(7), 272, "").await;
    submit(&holder, &rare.sets).await;
    let mut lone = holder.client.follow(Inventory::from_slot(272));
    read_until(&mut lone, &mut Consumer::default(), |it| it.blocks.len() == 1).await;
    drop(holder);
    write_peers(folder.path(), [("holder", 7), ("node", 8), ("other", 9)]);
    let join = async |name, number| {
        let flags = format!("--window-behind 20 --peers peers --identity {name}.json");
        Node::start(folder.path(), name, own_address(number), 300, &flags).await
    };
    let (node, _other) = (join("node", 8).await, join("other", 9).await);
    until(async || node.client.status().await.unwrap().ready).await;

    let (report, mut reports) = tokio::sync::mpsc::unbounded_channel();
    let follower = node.client.follow(full_list());
    let mut chain = RootlessFollower::new(follower, move |it| _ = report.send(it));
    let mut consumer = Consumer::default();
    let reading = async {
        loop {
            consumer.take(chain.next_batch().await.unwrap().events);
        }
    };
    let come_back = async {
        // That is time for several rounds of asking.
        let early = tokio::time::timeout(Duration::from_secs(8), reports.recv()).await;
        assert!(early.is_err(), "{early:?}");
        let _holder = join("holder", 7).await;
        tokio::time::timeout(PATIENCE, reports.recv()).await.unwrap().unwrap()
    };
    let given_up = tokio::select! {
        report = come_back => report,
        () = reading => unreachable!(),
    };
    assert_eq!(given_up, "giving up on slots without a block: 270 to 271, 273 to 274, 276 to 279");
    assert_eq!(consumer.blocks[&rare.name].1, rare.bytes);
}

/// Bug 11039.
#[tokio::test]
async fn the_commands_follower_asks_for_the_holes_that_it_passes_and_names_those_it_gives_up() {
    let folder = folder_with_schedule();
    let node = Node::start(folder.path(), "node", own_address(6), 300, "--window-behind 20").await;
    let (report, mut reports) = tokio::sync::mpsc::unbounded_channel();
    let mut chain =
        RootlessFollower::new(node.client.follow(full_list()), move |it| _ = report.send(it));
    assert_eq!(chain.next_batch().await.unwrap().from_slot, 270);
    let (late, mut consumer) = (block(290, NO_PARENT, 0), Consumer::default());
    submit(&node, &late.sets).await;
    let reading = async {
        loop {
            consumer.take(chain.next_batch().await.unwrap().events);
        }
    };
    let given_up = tokio::select! {
        report = tokio::time::timeout(PATIENCE, reports.recv()) => report.unwrap().unwrap(),
        () = reading => unreachable!(),
    };
    assert_eq!(given_up, "giving up on slots without a block: 270 to 274, 276 to 279");
    assert_eq!(consumer.blocks[&late.name].1, late.bytes);
}

fn json_lines(out: impl Read) -> impl Iterator<Item = Value> {
    BufReader::new(out).lines().map(|line| line.unwrap().parse().unwrap())
}

fn write_peers<const N: usize>(folder: &Path, members: [(&str, u8); N]) {
    let line = |(name, number)| {
        let key = Keypair::generate();
        key.write_new(folder.join(format!("{name}.json"))).unwrap();
        format!("{} {} 1\n", key.public(), own_address(number))
    };
    std::fs::write(folder.join("peers"), members.map(line).concat()).unwrap();
}

#[tokio::test]
async fn the_command_prints_ancestors_from_before_the_nodes_log_and_names_the_one_nobody_has() {
    let folder = folder_with_schedule();
    let (folder, mut chain) = (folder.path(), vec![block(100, (40, [4; 32]), 0)]);
    for slot in [101, 103, 500] {
        chain.push(block(slot, chain[chain.len() - 1].name, slot as u8));
    }
    let old = Node::start(folder, "old", own_address(4), 100, "").await;
    for block in &chain[..3] {
        submit(&old, &block.sets).await;
    }
    let mut lone = old.client.follow(Inventory::from_slot(100));
    read_until(&mut lone, &mut Consumer::default(), |it| it.blocks.len() == 3).await;
    drop(old);
    write_peers(folder, [("old", 4), ("new", 5)]);
    let join = async |name, number| {
        let flags = format!("--window-behind 20 --peers peers --identity {name}.json");
        Node::start(folder, name, own_address(number), 500, &flags).await
    };
    let (_old, new) = (join("old", 4).await, join("new", 5).await);
    until(async || new.client.status().await.unwrap().ready).await;
    submit(&new, &chain[3].sets).await;

    // `timeout` ends the output, and so the test, if an event never comes.
    let follow = keelway(folder, ["follow", "--json", "--data-dir", "new", "--from-slot", "0"]);
    let mut command = Command::new("timeout");
    command.current_dir(folder).arg("60").arg(follow.get_program()).args(follow.get_args());
    let mut follow = Running(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    let is_verdict = |it: &Value| it["event"] == "block" || it["slot"] == 40;
    let lines = json_lines(follow.0.stdout.take().unwrap());
    let verdicts = Vec::from_iter(lines.filter(is_verdict).take(5));
    follow.signal(Signal::TERM);
    follow.exit_code();
    let id = hex::encode([4; 32]);
    assert_eq!(verdicts[4], json!({"event": "missing", "slot": 40, "id": id, "unscheduled": true}));
    for block in &chain {
        let line = verdicts.iter().find(|it| it["id"] == hex::encode(block.name.1)).unwrap();
        assert_eq!(line["sha256"], hex::encode(Sha256::digest(&block.bytes)));
        assert!(line.get("seq").is_none() && line.get("cursor").is_none());
    }
}
