//! A member that has lost what the others know of the chain, or that they contradict.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use keelway_client::{Client, Leader};
use keelway_log::SimDisk;
use keelway_node::proto::SetEpochRequest;
use keelway_node::settings::TipSource;
use keelway_node::{Node, Settings};

use crate::rig::{PATIENCE, Rig, TIP, key, until};

/// Epochs begin where the rig's own schedule ends.
const EPOCH: u64 = 2 * TIP;

fn epoch(number: u64, leader: usize) -> SetEpochRequest {
    SetEpochRequest::new(number * EPOCH, [key(leader).public().0; EPOCH as usize], [])
}

fn wipe(rig: &mut Rig, node: usize) {
    rig.stop(node);
    rig.disks[node] = SimDisk::new(9);
    std::fs::remove_dir_all(rig.folder.path().join(node.to_string())).unwrap();
}

fn seats_and_ms(node: &Node) -> (u64, u64) {
    node.status().window.map(|it| (it.proposers, it.slot_ms)).unwrap()
}

fn is_unready_for(node: &Node, cause: &str) -> bool {
    node.readiness().is_err_and(|why| why.contains(cause))
}

/// Bug 11059.
#[tokio::test]
async fn a_wiped_member_has_the_seats_before_it_is_ready_and_keeps_them_without_its_peers() {
    let (mut rig, tip) = (Rig::running(3).await, Some(4 * EPOCH + 1000));
    for node in rig.nodes.values() {
        let change = SetEpochRequest { proposers: Some(4), slot_ms: Some(200), ..epoch(1, 0) };
        [change, epoch(4, 0)].into_iter().for_each(|it| _ = node.set_epoch(it).unwrap());
        node.set_tip(tip);
    }
    wipe(&mut rig, 2);
    let wiped = rig.try_start(2, rig.settings.clone()).unwrap();
    wiped.set_epoch(epoch(4, 0)).unwrap();
    wiped.set_tip(tip);
    until("it is ready", || wiped.readiness().is_ok()).await;
    assert_eq!(seats_and_ms(&wiped), (4, 200));

    let file = rig.folder.path().join("2/epochs/changes.peers");
    until("they are stored", || file.exists()).await;
    wiped.stop().unwrap();
    (0..2).for_each(|node| rig.stop(node));
    let restarted = rig.try_start(2, rig.settings.clone()).unwrap();
    restarted.set_tip(tip);
    assert_eq!(seats_and_ms(&restarted), (4, 200));
}

/// Bug 11059.
#[tokio::test]
async fn a_wiped_member_is_unready_until_it_is_given_the_leaders_that_replaced_its_rotation() {
    let (mut rig, tip) = (Rig::new(3), Some(EPOCH + 1000));
    rig.settings.rotation = vec![key(0).public().to_string().parse().unwrap()];
    for node in 0..3 {
        rig.start(node);
        rig.nodes[&node].set_epoch(epoch(1, 1)).unwrap();
        rig.nodes[&node].set_tip(tip);
    }
    wipe(&mut rig, 2);
    let wiped = rig.try_start(2, rig.settings.clone()).unwrap();
    wiped.set_tip(tip);
    until("it asks for the epochs", || is_unready_for(&wiped, "give this node the epochs")).await;
    rig.until_ready().await;
    wiped.set_epoch(epoch(1, 1)).unwrap();
    until("it is ready", || wiped.readiness().is_ok()).await;
}

/// Bug 11059.
#[tokio::test]
async fn a_member_whose_settings_most_others_contradict_is_unready_and_keeps_them() {
    let mut rig = Rig::new(3);
    (0..2).for_each(|node| rig.start(node));
    let settings = Settings { proposers: vec!["2".parse().unwrap()], ..rig.settings.clone() };
    let odd = rig.try_start(2, settings).unwrap();
    odd.set_tip(Some(TIP));
    until("it names the setting", || is_unready_for(&odd, "`proposers`")).await;
    rig.until_ready().await;
    assert_eq!([&odd, &rig.nodes[&0]].map(seats_and_ms), [(2, 400), (1, 400)]);
}

/// Bug 10460.
#[tokio::test]
async fn a_member_whose_clock_is_ahead_of_most_others_lets_no_key_lead() {
    let mut rig = Rig::new(3);
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    for (node, age_ms) in [(0, 60_000), (1, 30_000), (2, 30_000)] {
        let (tip, genesis_unix_ms) = (TipSource::Clock, now_ms - age_ms);
        let settings = Settings { tip, genesis_unix_ms, ..rig.settings.clone() };
        rig.nodes.insert(node, rig.try_start(node, settings).unwrap());
    }
    rig.until_ready().await;
    let may_lead = async |node: &str| {
        let client = Client::for_data_dir(rig.folder.path().join(node));
        Leader::new(client, Arc::new(key(0)), "unused").may_lead().await.unwrap()
    };
    let wait = async {
        while !may_lead("1").await.now {}
        while !may_lead("0").await.why_not.contains("ahead of most other members") {}
    };
    tokio::time::timeout(PATIENCE, wait).await.unwrap();
}
