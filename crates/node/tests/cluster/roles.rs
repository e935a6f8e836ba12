//! Which of two nodes with one key says that it is the member, when links fail and nodes restart.

use std::sync::Arc;

use keelway_node::{NodeError, Settings};

use crate::cuttable::{Cuttable, PRIMARY, SPARE};
use crate::rig::{Block, Rig, TIP, key, until};

#[tokio::test]
async fn a_running_spare_never_promotes_itself() {
    let mut net = Cuttable::new().await;
    net.fail_over().await;
    net.until_roles(["spare", "member"]).await;
    net.cut_primary_from(&[SPARE]);
    net.primary_never_says_member().await;
    assert_eq!(net.roles(), ["spare", "member"]);
    net.rig.stop(SPARE);
    net.primary_never_says_member().await;
}

#[tokio::test]
async fn a_primary_that_restarts_out_of_the_members_reach_becomes_a_spare() {
    let mut net = Cuttable::new().await;
    net.fail_over().await;
    net.cut_primary_from(&[SPARE]);
    net.restart_with_the_members_key(PRIMARY);
    net.until_roles(["spare", "member"]).await;
    net.rig.until_moved(&[0, 1], 1).await;
}

#[tokio::test]
async fn a_primary_learns_of_a_takeover_from_its_peers_alone() {
    let net = Cuttable::new().await;
    net.cut_primary_from(&[SPARE]);
    net.fail_over().await;
    net.until_roles(["spare", "member"]).await;
}

#[tokio::test]
async fn a_takeover_outranks_an_earlier_one_after_a_restart() {
    let mut net = Cuttable::new().await;
    net.rig.take_over(PRIMARY, PRIMARY);
    net.cut_primary_from(&[0, 1, SPARE]);
    let is_cut_off = || net.rig.nodes[&PRIMARY].readiness().is_err_and(|it| it.contains("cut off"));
    until("it says so", is_cut_off).await;
    net.fail_over().await;
    net.restart_with_the_members_key(SPARE);
    net.until_roles(["member", "member"]).await;

    net.cut_primary_from(&[0, 1]);
    net.until_roles(["spare", "member"]).await;
    net.cut_primary_from(&[]);
    net.rig.relays_to_all(0, TIP).await;
    assert_eq!(net.roles(), ["spare", "member"]);
}

#[tokio::test]
async fn a_takeover_has_its_room_in_advance_and_is_stored_once_it_can_be() {
    let net = Cuttable::new().await;
    let file = net.rig.folder.path().join(format!("{SPARE}/takeover"));
    let text = || std::fs::read_to_string(&file).unwrap_or_default();
    until("the file has its block", || text().len() == 4096).await;

    std::fs::remove_file(&file).unwrap();
    std::fs::create_dir(&file).unwrap();
    let refusal = net.rig.nodes[&SPARE].set_identity(Arc::new(key(PRIMARY))).unwrap_err();
    assert!(refusal.to_string().contains("not stored"), "{refusal}");
    assert!(net.rig.nodes[&SPARE].status().restart_risk.contains("not stored"));
    net.rig.until_moved(&[0, 1], 1).await;
    std::fs::remove_dir(&file).unwrap();
    until("it is stored", || text().starts_with(&key(PRIMARY).public().to_string())).await;
}

#[tokio::test]
async fn a_takeover_is_in_the_file_when_it_is_confirmed() {
    let net = Cuttable::new().await;
    let file = net.rig.folder.path().join(format!("{SPARE}/takeover"));
    for identity in [PRIMARY, SPARE].repeat(10) {
        let name = key(identity).public().to_string();
        net.rig.take_over(SPARE, identity);
        assert!(std::fs::read_to_string(&file).unwrap().starts_with(&name));
    }
}

#[tokio::test]
async fn a_node_that_has_not_caught_up_takes_over_only_if_forced() {
    let mut rig = Rig::running(3).await;
    // Its primary does not name it, so it can't catch up.
    let settings = Settings { primary: Some(key(PRIMARY).public()), ..rig.settings.clone() };
    let spare = rig.try_start(SPARE, settings).unwrap();
    let refusal = || match spare.set_identity(Arc::new(key(PRIMARY))) {
        Err(NodeError::NotCaughtUp(cause)) => cause,
        other => panic!("{other:?}"),
    };
    assert!(refusal().contains("tip"));
    spare.set_tip(Some(TIP));
    until("it has tried its primary", || refusal().contains("no peer")).await;
    assert_eq!(spare.status().identity, key(SPARE).public().to_string());

    rig.nodes.insert(SPARE, spare);
    rig.force_takeover(SPARE, PRIMARY);
    rig.until_moved(&[0, 1], 1).await;
}

#[tokio::test]
async fn a_block_that_only_a_demoted_primary_holds_spreads() {
    let mut net = Cuttable::new().await;
    net.rig.stop(PRIMARY);
    let block = Block::new(TIP - 10, 2, 0);
    net.rig.preload(PRIMARY, &[&block]).await;
    net.fail_over().await;
    net.start_as(PRIMARY, PRIMARY);
    net.rig.all_deliver(&block).await;
    assert_eq!(net.roles(), ["spare", "member"]);
}

#[tokio::test]
async fn a_spare_is_not_ready_while_its_primary_is_cut_off() {
    let net = Cuttable::new().await;
    net.cut_primary_from(&[0, 1]);
    let is_cut_off = || net.rig.nodes[&SPARE].readiness().is_err_and(|it| it.contains("cut off"));
    until("the spare says so", is_cut_off).await;
    net.cut_primary_from(&[]);
    net.rig.until_ready().await;
}

#[tokio::test]
async fn a_spare_is_not_ready_while_its_primary_is_behind() {
    let (net, later) = (Cuttable::new().await, TIP + 100);
    (0..2).for_each(|node| _ = net.rig.nodes[&node].set_tip(Some(later)));
    net.rig.nodes[&0].submit_fragments(Block::new(later, 1, 0).fragments()).await.unwrap();
    let says_why = || net.rig.nodes[&SPARE].readiness().is_err_and(|it| it.contains("primary"));
    until("the spare says so", says_why).await;
    net.rig.nodes.values().for_each(|node| _ = node.set_tip(Some(later)));
    net.rig.until_ready().await;
}

#[tokio::test]
async fn the_status_names_a_peer_that_fails_and_times_one_that_answers() {
    let mut rig = Rig::running(3).await;
    rig.stop(2);
    let report = |peer: usize| {
        let reports = rig.nodes[&0].status().peer_reports;
        reports
            .into_iter()
            .find(|it| it.identity == key(peer).public().to_string())
            .unwrap_or_default()
    };
    until("it is named", || report(2).failures > 1 && report(1).answer_us > 0).await;
    assert_eq!(report(2).address, rig.address(2).to_string());
    assert!(!report(2).last_failure.is_empty());
}
