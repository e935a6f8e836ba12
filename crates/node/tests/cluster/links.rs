//! Repair goes to the right node, when several have one key.

use crate::cuttable::{Cuttable, PRIMARY, SECOND_SPARE, SPARE};
use crate::rig::{Block, Rig, TIP, events_until, is_block, until};

#[tokio::test]
async fn peers_repair_from_the_new_member_though_the_old_primary_still_answers() {
    let net = Cuttable::without_udp().await;
    until("both have it as a partner", || (0..2).all(|it| net.rig.counts(it).connected == 2)).await;
    net.fail_over().await;
    net.until_roles(["spare", "member"]).await;
    net.cut_primary_from(&[SPARE]);
    let block = Block::new(TIP, 2, 0);
    net.rig.nodes[&SPARE].submit_fragments(block.fragments()).await.unwrap();
    net.rig.all_deliver(&block).await;
}

#[tokio::test]
async fn a_second_spare_repairs_from_the_new_member_though_the_old_primary_still_answers() {
    let mut net = Cuttable::without_udp().await;
    net.start_as(SECOND_SPARE, SECOND_SPARE);
    net.rig.until_ready().await;
    until("both follow", || net.rig.member(PRIMARY).spares.len() == 2).await;
    net.cut_primary_from(&[0, 1, SPARE]);
    net.rig.force_takeover(SPARE, PRIMARY);
    // It hears of the takeover once the primary has stopped saying that it is the member.
    net.cut_primary_from(&[0, 1]);
    net.until_roles(["spare", "member"]).await;
    net.cut_primary_from(&[0, 1, SPARE]);
    let block = Block::new(TIP, 2, 0);
    net.rig.nodes[&0].submit_fragments(block.fragments()).await.unwrap();
    events_until(&net.rig.nodes[&SECOND_SPARE], is_block(TIP)).await;
}

/// The holder has the highest address, and comes after all that the member feeds.
#[tokio::test]
async fn a_block_spreads_from_any_of_the_followers_that_have_the_members_key() {
    for earlier in [1, 4] {
        let mut rig = Rig::running(3).await;
        rig.until_role(2, "member").await;
        (4..4 + earlier).for_each(|node| rig.start_as(node, 2, rig.settings.clone()));
        until("they follow", || rig.member(2).spares.len() == earlier).await;
        let block = Block::new(TIP - 10, 2, 0);
        rig.preload(9, &[&block]).await;
        rig.start_as(9, 2, rig.settings.clone());
        rig.all_deliver(&block).await;
        assert_eq!(rig.member(9).role, "spare");
    }
}

#[tokio::test]
async fn a_demoted_primary_that_reaches_only_the_member_repairs_from_it() {
    let net = Cuttable::without_udp().await;
    net.fail_over().await;
    let follows = || net.rig.member(SPARE).spares == [net.address(PRIMARY).to_string()];
    until("it follows", follows).await;
    net.cut_primary_from(&[0, 1]);
    let block = Block::new(TIP - 1, 2, 0);
    net.rig.nodes[&0].submit_fragments(block.fragments()).await.unwrap();
    net.rig.all_deliver(&block).await;
}
