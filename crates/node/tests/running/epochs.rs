//! Epochs that an embedding host gives.

use keelway_node::proto::SetEpochRequest;
use keelway_node::settings::TipSource;
use keelway_node::{Keypair, Node, Refusal, Schedule};

use crate::rig::*;

fn epoch(first_slot: u64, leader: &Keypair) -> SetEpochRequest {
    SetEpochRequest::new(first_slot, [leader.public().0; 100], [(leader.public().0, 77)])
}

#[tokio::test]
async fn files_win_over_an_epoch_whichever_came_first() {
    let (rig, hosts) = (Rig::new(1), Keypair::from_seed([2; 32]));
    let mut node = rig.start();
    assert_eq!(node.set_epoch(epoch(TIP, &hosts)).unwrap().slots_left, 100);
    let file = Schedule::from_leaders([(TIP + 12, rig.leader.public())]);
    file.write_file(rig.folder.path().join("schedules/1.json")).unwrap();
    node.reload().unwrap();
    for _ in 0..2 {
        for (slot, right, wrong) in [
            (TIP + 10, &rig.leader, &hosts),
            (TIP + 11, &hosts, &rig.leader),
            (TIP + 12, &rig.leader, &hosts),
        ] {
            let submit = |key| node.submit_fragments(Block::signed_by(key, slot, 1, 0).fragments());
            assert!(matches!(submit(wrong).await, Err(Refusal::Invalid(_))), "{slot}");
            submit(right).await.unwrap();
        }
        assert_eq!(node.epoch_at(TIP + 99).unwrap(), Some(epoch(TIP, &hosts)));
        assert_eq!(node.epoch_at(TIP + 100).unwrap(), None);
        node.stop().unwrap();
        node = rig.start();
    }
}

#[test]
fn a_deleted_file_is_no_risk_to_a_restart_if_an_epoch_has_its_slots() {
    let rig = Rig::new(1);
    let path = rig.folder.path().join("schedules/1.json");
    Schedule::from_leaders([(TIP + 50, rig.leader.public())]).write_file(&path).unwrap();
    let node = rig.start();
    std::fs::remove_file(path).unwrap();
    let lacks_leaders = || {
        node.reload().unwrap();
        node.status().restart_risk.contains("no schedule file has")
    };
    assert!(lacks_leaders());
    node.set_epoch(epoch(TIP, &rig.leader)).unwrap();
    assert!(!lacks_leaders());
}

#[test]
fn an_epochs_slot_length_outlasts_a_restart_and_never_makes_the_clock_jump() {
    let mut rig = Rig::new(1);
    rig.settings.tip = TipSource::Clock;
    let node = Node::start(rig.settings.clone()).unwrap();
    let tip = node.status().window.unwrap().tip;
    let faster = |first| SetEpochRequest { slot_ms: Some(200), ..epoch(first, &rig.leader) };
    node.add_schedule(&Schedule::from_leaders([(tip - 50, rig.leader.public())])).unwrap();
    assert!(matches!(node.set_epoch(faster(tip - 50)), Err(Refusal::Invalid(_))));
    assert_eq!(node.status().epochs, []);

    node.set_epoch(faster(tip + 5000)).unwrap();
    node.set_slot_timing(rig.settings.slot_timing()).unwrap();
    let lengths = [(0, 400), (tip + 5000, 200)].into();
    assert_eq!(node.status().pace_ms_from_slot, lengths);
    node.stop().unwrap();
    assert_eq!(Node::start(rig.settings.clone()).unwrap().status().pace_ms_from_slot, lengths);
}

#[test]
fn a_node_that_has_missed_a_change_of_length_takes_its_epoch_and_moves_its_tip() {
    let mut rig = Rig::new(1);
    rig.settings.tip = TipSource::Clock;
    let node = Node::start(rig.settings.clone()).unwrap();
    let tip = node.status().window.unwrap().tip;
    let missed = SetEpochRequest { slot_ms: Some(200), ..epoch(tip - 5000, &rig.leader) };
    node.set_epoch(missed).unwrap();
    assert!(node.status().window.unwrap().tip >= tip + 5000);
}

#[test]
fn an_epoch_that_cannot_be_stored_is_not_in_force() {
    let rig = Rig::new(1);
    let (node, obstacle) = (rig.start(), rig.settings.data_dir.join("epochs/unfinished"));
    std::fs::create_dir_all(&obstacle).unwrap();
    let refusal = node.set_epoch(epoch(TIP, &rig.leader)).unwrap_err();
    assert!(matches!(refusal, Refusal::NotStored(_)), "{refusal}");
    assert_eq!(node.status().schedule.unwrap().slots_left, 11);
    std::fs::remove_dir_all(obstacle.parent().unwrap()).unwrap();
    assert_eq!(node.set_epoch(epoch(TIP, &rig.leader)).unwrap().slots_left, 100);
}

#[tokio::test]
async fn a_deleted_files_leaders_give_way_to_an_epochs_whichever_came_first() {
    for is_epoch_first in [true, false] {
        let (rig, wrong, slot) = (Rig::new(1), Keypair::from_seed([2; 32]), TIP + 12);
        let path = rig.folder.path().join("schedules/1.json");
        Schedule::from_leaders([(slot, wrong.public())]).write_file(&path).unwrap();
        let node = rig.start();
        if is_epoch_first {
            node.set_epoch(epoch(TIP, &rig.leader)).unwrap();
        }
        std::fs::remove_file(path).unwrap();
        for _ in 0..2 {
            assert!(node.reload().unwrap().schedule.unwrap().last_slot >= slot);
        }
        node.set_epoch(epoch(TIP, &rig.leader)).unwrap();
        let submit = |key| node.submit_fragments(Block::signed_by(key, slot, 1, 0).fragments());
        assert!(matches!(submit(&wrong).await, Err(Refusal::Invalid(_))));
        submit(&rig.leader).await.unwrap();
    }
}
