//! What operators and hosts do to a node.

use std::io::{Read, Write};
use std::net::TcpStream;

use keelway_node::proto::Kind;
use keelway_node::{Keypair, Node, Refusal, Schedule, Settings, Start};

use crate::rig::{Block, Rig, TIP, counted, events_until, is_block};
use crate::support::StoreRoot;

#[test]
fn a_second_node_on_the_same_folder_or_port_is_refused() {
    for owners in [1, 4] {
        let rig = Rig::new(owners);
        let node = rig.start();
        let refusal = |settings| Node::start(settings).err().unwrap().to_string();
        assert!(refusal(rig.settings.clone()).contains("another process is using"));
        let (listen, data_dir) = (node.local_addr(), rig.folder.path().join("other"));
        let same_port = refusal(Settings { listen, data_dir, ..rig.settings.clone() });
        assert!(same_port.contains(&listen.to_string()) && same_port.contains("in use"));
        assert!(rig.settings.api_socket_path().exists());
    }
}

#[tokio::test]
async fn a_reload_adds_an_epoch_and_a_bad_file_changes_nothing() {
    let rig = Rig::new(2);
    let (node, slot) = (rig.start(), TIP + 11);
    let file = |name| rig.settings.schedule[0].join(name);
    let last_slot = || node.status().schedule.unwrap().last_slot;
    Schedule::from_leaders([(slot, rig.leader.public())]).write_file(file("1.json")).unwrap();

    std::fs::write(file("2.json"), "{").unwrap();
    assert!(node.reload().unwrap_err().to_string().contains("2.json"));
    let usurper = Schedule::from_leaders([(TIP, Keypair::from_seed([2; 32]).public())]);
    usurper.write_file(file("2.json")).unwrap();
    assert!(node.reload().unwrap_err().to_string().contains("two leaders"));
    assert!(node.add_schedule(&usurper).is_err());
    assert_eq!(last_slot(), TIP + 10);

    std::fs::remove_file(file("2.json")).unwrap();
    std::fs::remove_file(file("0.json")).unwrap();
    node.reload().unwrap();
    assert_eq!(last_slot(), slot);
    for slot in [TIP, slot] {
        rig.send(&node, &rig.block(slot, 1).fragments());
        events_until(&node, is_block(slot)).await;
    }
}

#[tokio::test]
async fn the_root_holds_the_tail_of_the_window() {
    let rig = Rig::new(1);
    let (node, slot) = (rig.start(), TIP - 200);
    let fragments = rig.block(slot, 1).fragments();
    rig.send(&node, &fragments);
    assert_eq!(node.status().outcomes["too_old"], 64);
    assert_eq!(node.store_root(Some(slot)).first, slot);
    node.submit_fragments(fragments).await.unwrap();
    node.flush().await.unwrap();
    let status = node.status();
    assert_eq!(status.last_block_slot, Some(slot));
    assert_eq!(node.store_root(None).first, TIP - 150);
    assert!(!node.set_tip(None).tip_from_host);
}

#[tokio::test]
async fn a_submission_that_the_owners_would_discard_is_refused_whole() {
    let rig = Rig::new(1);
    let (node, good) = (rig.start(), rig.block(TIP, 1).fragments());
    let mut altered = good[3].to_vec();
    altered[500] ^= 1;
    for (bad, cause) in [
        (rig.block(TIP + 17, 1).fragments(), "outside the window"),
        (rig.block(TIP + 11, 1).fragments(), "not in the schedule"),
        (vec!["short".into()], "fragment 64"),
        (
            Block::signed_by(&Keypair::from_seed([2; 32]), TIP + 1, 1, 0).fragments(),
            "not signed by",
        ),
        ([&good[..]; 5].concat().into_iter().chain([altered.into()]).collect(), "not signed by"),
    ] {
        let refusal = node.submit_fragments([good.clone(), bad].concat()).await.unwrap_err();
        assert!(matches!(&refusal, Refusal::Invalid(why) if why.contains(cause)), "{refusal}");
    }
    node.submit_fragments(good).await.unwrap();
    let status = node.status();
    assert_eq!((counted(&status), status.last_packet_unix_ms), (64, None));
}

#[tokio::test]
async fn a_logged_block_is_fetched_by_its_id_only() {
    let rig = Rig::new(2);
    let (node, block) = (rig.start(), rig.block(TIP, 3));
    node.submit_fragments(block.fragments()).await.unwrap();
    node.flush().await.unwrap();
    let fetched = node.fetch_block(TIP, block.sets[2].root).await.unwrap();
    assert!(fetched.pieces.concat() == block.bytes);
    assert_eq!(
        (fetched.block.parent_slot, &fetched.block.parent_id[..]),
        (TIP - 500, &[9; 32][..])
    );
    assert_eq!(fetched.batch_ends, [block.bytes.len() as u32]);
    assert!(matches!(node.fetch_block(TIP, block.sets[1].root).await, Err(Refusal::NotFound(_))));
}

#[tokio::test]
async fn the_metrics_port_answers_and_its_names_are_documented() {
    let mut rig = Rig::new(1);
    rig.settings.metrics = Some("127.0.0.1:0".parse().unwrap());
    let node = rig.start();
    rig.send(&node, &rig.block(TIP, 2).fragments());
    node.flush().await.unwrap();
    let get = |path| {
        let (mut stream, mut page) =
            (TcpStream::connect(node.metrics_addr().unwrap()).unwrap(), String::new());
        write!(stream, "GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").unwrap();
        stream.read_to_string(&mut page).unwrap();
        page
    };
    for (path, code) in [("/health", 200), ("/ready", 200), ("/other", 404)] {
        assert!(get(path).starts_with(&format!("HTTP/1.1 {code}")));
    }
    let page = get("/metrics");
    for line in [
        "keelway_blocks_total 1",
        "keelway_conflicts_total{kind=\"chain\"} 0",
        "keelway_log_latency_seconds_bucket{le=\"+Inf\"} 2",
        "keelway_schedule_slots_left 11",
    ] {
        assert!(page.lines().any(|found| found == line), "no {line} in {page}");
    }
}

#[tokio::test]
async fn a_subscription_right_after_a_lower_root_gets_no_gap_over_the_slots_that_it_holds() {
    let rig = Rig::new(1);
    let node = rig.start();
    rig.send(&node, &rig.block(TIP, 1).fragments());
    node.flush().await.unwrap();
    for root in (1..=10).map(|step| TIP - 200 - step * 10) {
        // The root is in force before the call answers.
        let handle = node.handle();
        let setting = std::thread::spawn(move || handle.store_root(Some(root)));
        while node.status().window.unwrap().root != Some(root) {
            std::thread::yield_now();
        }
        let mut events = node.subscribe(Start::Slot(root + 1)).await.unwrap();
        let first = events.next_batch().await.unwrap().events;
        assert!(!first.iter().any(|it| matches!(it.kind, Some(Kind::Gap(_)))), "{first:?}");
        setting.join().unwrap();
    }
}

#[test]
fn a_node_that_starts_with_a_wild_tip_above_its_root_still_stops() {
    let rig = Rig::new(2);
    let node = rig.start();
    node.store_root(Some(TIP - 10));
    node.set_tip(Some(u64::MAX));
    node.stop().unwrap();
    let (node, (stopped, has_stopped)) = (rig.start(), std::sync::mpsc::channel());
    std::thread::spawn(move || stopped.send(node.stop()));
    has_stopped.recv_timeout(crate::rig::PATIENCE).expect("it must stop").unwrap();
}
