//! A consumer that has outgrown its cursor's memory, and moves to another log. Whatever repeats must say so.

mod support;

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Lines};
use std::path::Path;
use std::process::{ChildStdout, Stdio};
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use keelway_fragment::{BlockEncoder, BlockPlan, EncodedSet, Keypair, Schedule, Shape};
use keelway_peers::{Peer, PeerList};
use serde_json::Value;
use support::member::{Node, own_address, until};
use support::set_up::PATIENCE;
use support::{Running, keelway, leader};

const FIRST: u64 = 1_000;
/// Every slot of a test is in the window at once.
const FLAGS: &str = "--window-behind 400 --log-limit 64MiB";

fn folder() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    let schedule = Schedule::from_leaders((0..4 * FIRST).map(|slot| (slot, leader().public())));
    schedule.write_file(folder.path().join("schedule.json")).unwrap();
    folder
}

fn block(slot: u64, (parent, parent_id): (u64, [u8; 32]), byte: u8) -> EncodedSet {
    let parent_offset = (slot - parent) as u16;
    let plan = BlockPlan { chain_version: 7, slot, parent_offset, parent_id };
    BlockEncoder::new(plan).finish(&leader(), Shape { k: 1, m: 1 }, &[byte]).next().unwrap()
}

async fn submit(node: &Node, set: &EncodedSet) {
    node.client.submit_fragments(&[set.fragments[1].clone().into()]).await.unwrap();
}

/// `keelway tail`, which is killed when its patience runs out.
struct Tail {
    lines: Lines<BufReader<ChildStdout>>,
    events: Vec<Value>,
    _alive: Sender<()>,
}

impl Tail {
    fn start(folder: &Path, words: &str) -> Self {
        let mut command = keelway(folder, ["tail", "--json"].into_iter().chain(words.split(' ')));
        let mut tail = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let lines = BufReader::new(tail.stdout.take().unwrap()).lines();
        let (tail, (_alive, dropped)) = (Running(tail), channel());
        std::thread::spawn(move || drop((dropped.recv_timeout(2 * PATIENCE), tail)));
        Self { lines, events: Vec::new(), _alive }
    }

    fn read_one(&mut self) {
        self.events.push(self.lines.next().unwrap().unwrap().parse().unwrap());
    }

    fn read_until(&mut self, is_last: impl Fn(&Value) -> bool) {
        while !self.events.iter().any(&is_last) {
            self.read_one();
        }
    }

    fn read_block(&mut self, slot: u64) {
        self.read_until(|it| it["event"] == "block" && it["slot"] == slot);
    }

    fn of_kind(&self, kind: &str) -> impl Iterator<Item = &Value> {
        self.events.iter().filter(move |it| it["event"] == kind)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_fill_gives_no_block_twice_and_marks_a_gap_only_for_a_parent_that_it_has_forgotten() {
    // The cursor remembers 95 holes.
    for skips in [90, 110] {
        let folder = folder();
        let last = FIRST + 20 + 2 * skips + 40;
        let slots = (FIRST..FIRST + 20).chain((FIRST + 20..last - 40).step_by(2));
        let (mut chain, mut head) = (BTreeMap::new(), (FIRST - 1, [0; 32]));
        for slot in slots.chain(last - 40..=last + 1) {
            head = (slot, chain.entry(slot).or_insert(block(slot, head, 0)).root);
        }
        let keys = [2, 3].map(|seed| Keypair::from_seed([seed; 32]));
        let peers = (0..).zip(&keys).map(|(n, key)| Peer::new(key.public(), own_address(n + 1), 1));
        PeerList::new(peers.collect()).unwrap().write_file(&folder.path().join("peers")).unwrap();
        let start = async |name: &str, number, flags: &str| {
            let flags = format!("{flags} --peers peers --identity {name}.key");
            Node::start(folder.path(), name, own_address(number), last, &flags).await
        };
        for (key, name) in keys.iter().zip(["node.key", "holder.key"]) {
            key.write_new(folder.path().join(name)).unwrap();
        }
        let (node, holder) = (start("node", 1, FLAGS).await, start("holder", 2, FLAGS).await);
        for member in [&node, &holder] {
            until(async || member.client.status().await.unwrap().ready).await;
            for (_, set) in chain.range(..=last) {
                submit(member, set).await;
            }
        }
        let words = format!("--data-dir node --fill --from-slot {FIRST}");
        let mut tail = Tail::start(folder.path(), &words);
        while tail.of_kind("block").count() < chain.range(..=last).count() {
            tail.read_one();
        }

        // The new log is too young for the old blocks, but History can get them from the holder.
        drop(node);
        std::fs::remove_dir_all(folder.path().join("node")).unwrap();
        let node = start("node", 1, "--window-behind 5 --log-limit 64MiB").await;
        until(async || node.client.status().await.unwrap().ready).await;
        let parent = FIRST + 15;
        submit(&node, &chain[&(last + 1)]).await;
        submit(&node, &block(last + 3, (parent, chain[&parent].root), 0)).await;
        tail.read_block(last + 3);
        // Nobody has this one's parent, whose gap ends the test.
        submit(&node, &block(last + 5, (last + 4, [1; 32]), 0)).await;
        let clients = [node.client.clone(), holder.client.clone()];
        let chain_goes_on = tokio::spawn(async move {
            for tip in last + 6.. {
                for client in &clients {
                    _ = client.set_tip(Some(tip)).await;
                }
                tokio::time::sleep(Duration::from_millis(400)).await;
            }
        });
        tail.read_until(|it| it["event"] == "gap" && it["last_slot"] == last + 4);
        if skips > 95 {
            tail.read_until(|it| it["event"] == "gap" && it["first_slot"] == parent);
        }
        chain_goes_on.abort();

        let mut blocks = Vec::from_iter(tail.of_kind("block").map(|it| it["slot"].as_u64()));
        blocks.sort_unstable();
        let given = chain.range(..=last + 1).map(|it| *it.0).chain([last + 3, last + 5]);
        assert_eq!(blocks, Vec::from_iter(given.map(Some)));
        let gaps = tail.of_kind("gap").map(|it| {
            let slot = |name| it[name].as_u64().unwrap();
            (slot("first_slot")..=slot("last_slot"), it["maybe_had"] == true)
        });
        let repeats =
            gaps.filter(|(slots, _)| blocks.iter().flatten().any(|it| slots.contains(it)));
        let expected = if skips > 95 { vec![(parent..=parent, true)] } else { vec![] };
        assert_eq!(Vec::from_iter(repeats), expected);
    }
}

#[tokio::test]
async fn only_the_conflicts_that_a_cursor_has_forgotten_come_again_and_each_is_marked() {
    for count in [30u64, 40] {
        let (folder, last) = (folder(), FIRST + 3 * count);
        let first = Node::start(folder.path(), "first", own_address(3), last, FLAGS).await;
        let second = Node::start(folder.path(), "second", own_address(4), last, FLAGS).await;
        let disputed = Vec::from_iter((FIRST..last).step_by(3));
        let mut tail = Tail::start(folder.path(), "--data-dir first --data-dir second");
        for node in [&first, &second] {
            for (&slot, byte) in disputed.iter().flat_map(|slot| [(slot, 0), (slot, 1)]) {
                submit(node, &block(slot, (FIRST - 1, [0; 32]), byte)).await;
            }
        }
        tail.read_until(|it| it["event"] == "conflict" && it["slot"] == last - 3);
        submit(&second, &block(last, (FIRST - 1, [0; 32]), 0)).await;
        drop(first);
        tail.read_block(last);

        let conflicts = tail.of_kind("conflict");
        let conflicts = conflicts.map(|it| (it["slot"].as_u64().unwrap(), it["maybe_had"] == true));
        let forgotten = &disputed[..disputed.len().saturating_sub(32)];
        let expected = disputed.iter().map(|&slot| (slot, false));
        let expected = expected.chain(forgotten.iter().map(|&slot| (slot, true)));
        assert_eq!(Vec::from_iter(conflicts), Vec::from_iter(expected));
    }
}
