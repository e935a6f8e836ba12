//! `keelway slot` on the folder of a node whose window has moved on.

mod support;

use std::time::Duration;

use keelway_fragment::{BlockEncoder, BlockPlan, Shape};
use keelway_node::proto::Kind;
use keelway_node::settings::{Size, TipSource};
use keelway_node::{Host, Node, Schedule, Settings, Start};
use support::leader;
use support::set_up::{PATIENCE, run};
use tempfile::TempDir;

fn start(folder: &TempDir, chain_version: u16, window_behind: u32, log_mib: u64) -> Node {
    let settings = Settings {
        listen: "127.0.0.1:0".parse().unwrap(),
        data_dir: folder.path().into(),
        tip: TipSource::Host,
        log_limit: Size::mib(log_mib),
        chain_version,
        window_behind,
        ..Settings::default()
    };
    let schedule = Some(Schedule::from_leaders((0..1000).map(|slot| (slot, leader().public()))));
    Node::start_with(settings, Host { schedule, ..Host::default() }).unwrap()
}

/// Submits so many of the four sets of a block, whose parent is the slot before it.
async fn lead(node: &Node, slot: u64, sets: usize) {
    lead_on(node, slot, 1, sets).await;
}

async fn lead_on(node: &Node, slot: u64, parent_offset: u16, sets: usize) {
    let plan = BlockPlan { chain_version: 7, slot, parent_offset, parent_id: [9; 32] };
    let (leader, bytes) = (leader(), [7; 100_000]);
    let sets = BlockEncoder::new(plan).finish(&leader, Shape::STANDARD, &bytes).take(sets);
    node.submit_fragments(sets.flat_map(|set| set.fragments).map(Into::into).collect())
        .await
        .unwrap();
    node.flush().await.unwrap();
}

async fn wait_for(node: &Node, is_it: impl Fn(&Kind) -> bool) {
    let mut events = node.subscribe(Start::Oldest).await.unwrap();
    let has_it = async {
        while !events.next_batch().await.unwrap().events.iter().flat_map(|it| &it.kind).any(&is_it)
        {
        }
    };
    tokio::time::timeout(PATIENCE, has_it).await.unwrap();
}

fn verdict(folder: &TempDir, slot: u64) -> String {
    let output = run(folder.path(), &["slot", &slot.to_string(), "--data-dir=.", "--json"]);
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    report["verdict"].as_str().unwrap().into()
}

#[tokio::test]
async fn a_slot_of_a_gap_is_not_open_because_a_set_of_it_came() {
    let folder = tempfile::tempdir().unwrap();
    let node = start(&folder, 7, 2, 16);
    // It is in force even if a busy disk is slow to store it.
    _ = node.set_root(Some(99));
    node.set_tip(Some(103));
    lead(&node, 101, 4).await;
    wait_for(&node, |event| matches!(event, Kind::Gap(_))).await;
    lead(&node, 100, 1).await;
    node.stop().unwrap();
    assert_eq!(verdict(&folder, 100), "gap");
}

#[tokio::test]
async fn a_slot_of_a_gap_shows_a_conflict_that_came_afterwards() {
    let folder = tempfile::tempdir().unwrap();
    let node = start(&folder, 7, 2, 16);
    _ = node.set_root(Some(99));
    node.set_tip(Some(103));
    lead(&node, 101, 4).await;
    wait_for(&node, |event| matches!(event, Kind::Gap(_))).await;
    lead(&node, 100, 1).await;
    let plan = BlockPlan { chain_version: 7, slot: 100, parent_offset: 1, parent_id: [9; 32] };
    let mut rival =
        BlockEncoder::new(plan).finish(&leader(), Shape::STANDARD, &[8]).next().unwrap();
    _ = node.submit_fragments(vec![rival.fragments.remove(0).into()]).await;
    wait_for(&node, |event| matches!(event, Kind::Conflict(_))).await;
    let check = |source: &str| {
        assert_eq!(verdict(&folder, 100), "gap");
        for form in [&[][..], &["--json"], &["--proof=equivocation"]] {
            let output = run(folder.path(), &[&["slot", "100", "--data-dir=."], form].concat());
            assert!(
                String::from_utf8(output.stdout).unwrap().contains("equivocation"),
                "{form:?} from the {source}"
            );
        }
    };
    node.stop().unwrap();
    check("log");
    // The slot has closed by the time of a later gap, and the stop saves its summary before any trim.
    let node = start(&folder, 7, 2, 16);
    _ = node.set_root(None);
    node.set_tip(Some(110));
    lead(&node, 108, 4).await;
    wait_for(&node, |event| matches!(event, Kind::Gap(gap) if gap.last_slot == 107)).await;
    node.stop().unwrap();
    // These blocks wrap the log, which leaves only the slot's summary.
    let node = start(&folder, 7, 2, 16);
    for slot in 110..130 {
        node.set_tip(Some(slot));
        let (leader, plan) = (leader(), BlockPlan { slot, ..plan });
        let sets = BlockEncoder::new(plan).finish(&leader, Shape::STANDARD, &[7; 1 << 20]);
        let fragments = sets.flat_map(|set| set.fragments).map(Into::into).collect();
        node.submit_fragments(fragments).await.unwrap();
        node.flush().await.unwrap();
    }
    node.stop().unwrap();
    check("summary");
}

#[tokio::test]
async fn a_delivered_block_is_never_called_open() {
    let folder = tempfile::tempdir().unwrap();
    let node = start(&folder, 7, 150, 16);
    node.set_tip(Some(140));
    for slot in 100..140 {
        lead(&node, slot, 4).await;
    }
    node.stop().unwrap();
    // The start trims the blocks before their summaries are made.
    start(&folder, 7, 150, 1).stop().unwrap();
    for slot in 100..140 {
        assert!(["block", "forgotten"].contains(&&*verdict(&folder, slot)), "slot {slot}");
    }
}

#[tokio::test]
async fn the_summaries_of_another_chain_are_not_told_and_new_ones_follow_once_they_are_gone() {
    let folder = tempfile::tempdir().unwrap();
    let node = start(&folder, 7, 2, 16);
    node.set_tip(Some(100));
    lead(&node, 100, 1).await;
    node.set_tip(Some(110));
    wait_for(&node, |event| matches!(event, Kind::Abandoned(_))).await;
    node.stop().unwrap();
    std::fs::remove_dir_all(folder.path().join("log")).unwrap();

    let node = start(&folder, 8, 2, 16);
    assert_eq!(verdict(&folder, 100), "unseen");
    tokio::time::sleep(Duration::from_secs(1)).await;
    let summaries = folder.path().join("slots");
    std::fs::rename(&summaries, folder.path().join("old")).unwrap();
    node.stop().unwrap();
    assert!(summaries.join("identity").exists());
}

#[test]
fn a_slot_is_dated_by_the_configs_slot_lengths() {
    let folder = tempfile::tempdir().unwrap();
    start(&folder, 7, 150, 16).stop().unwrap();
    let config = "data-dir = '.'\ngenesis-unix-ms = 1000\nslot-ms = [200, '1000@100']\n";
    std::fs::write(folder.path().join("keelway.toml"), config).unwrap();
    let output = run(folder.path(), &["slot", "110", "--config=keelway.toml"]);
    assert!(String::from_utf8_lossy(&output.stdout).contains("T00:00:31.000Z"), "{output:?}");
}

/// Bug 9920.
#[tokio::test]
async fn another_seats_link_does_not_make_a_slot_skipped() {
    let folder = tempfile::tempdir().unwrap();
    let node = start(&folder, 7, 20, 16);
    node.set_tip(Some(104));
    for slot in [101, 102, 103] {
        lead_on(&node, slot, 4, 4).await;
    }
    node.stop().unwrap();
    std::fs::write(folder.path().join("seats.toml"), "proposers = 4").unwrap();
    for flag in ["--json", "--config=seats.toml"] {
        let said = run(folder.path(), &["slot", "100", "--data-dir=.", flag]).stdout;
        let said = String::from_utf8(said).unwrap();
        assert!(
            said.contains("this node missed it") || said.contains(r#""skipped_by_slot":null"#),
            "{said}"
        );
    }
}
