//! A consumer of two nodes, one of which hangs and one of which dies.

mod support;

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use bytes::Bytes;
use keelway_fragment::{BlockEncoder, BlockPlan, Schedule, Shape};
use rustix::process::Signal;
use serde_json::Value;
use support::member::{Node, own_address};
use support::{Running, keelway, leader};

const SHAPE: Shape = Shape { k: 1, m: 1 };

#[tokio::test]
async fn tail_leaves_a_node_that_hangs_or_dies_and_gives_each_range_once() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let schedule = Schedule::from_leaders([(100, leader().public())]);
    schedule.write_file(folder.join("schedule.json")).unwrap();
    let plan = BlockPlan { chain_version: 7, slot: 100, parent_offset: 1, parent_id: [0; 32] };
    let block = vec![1; 2 * SHAPE.capacity(false) + 1];
    let sets = BlockEncoder::new(plan).finish(&leader(), SHAPE, &block).collect::<Vec<_>>();
    let sets = Vec::from_iter(sets.into_iter().map(|set| Bytes::from(set.fragments[1].clone())));
    let first = Node::start(folder, "first", own_address(1), 100, "").await;
    let second = Node::start(folder, "second", own_address(2), 100, "").await;
    first.client.submit_fragments(&sets[..1]).await.unwrap();
    second.client.submit_fragments(&sets[..2]).await.unwrap();

    // `timeout` ends the output, and so the test, if the consumer stays with the node that hangs.
    let tail = keelway(folder, ["tail", "--json", "--data-dir", "first", "--data-dir", "second"]);
    let mut command = std::process::Command::new("timeout");
    command.current_dir(folder).arg("60").arg(tail.get_program()).args(tail.get_args());
    let mut tail = Running(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    let mut lines = BufReader::new(tail.0.stdout.take().unwrap()).lines();
    let mut next = || {
        let event: Value = lines.next().unwrap().unwrap().parse().unwrap();
        (event["event"].as_str().unwrap().to_owned(), event["start"].as_u64())
    };
    assert_eq!(next(), ("range".into(), Some(0)));
    first.process.signal(Signal::STOP);
    assert_eq!(next(), ("range".into(), Some(1)));

    first.process.signal(Signal::CONT);
    first.client.submit_fragments(&sets).await.unwrap();
    drop(second);
    assert_eq!([next(), next()], [("range".into(), Some(2)), ("block".into(), None)]);
    tail.signal(Signal::TERM);
    tail.0.wait().unwrap();
}
