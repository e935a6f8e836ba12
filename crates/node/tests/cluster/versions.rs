//! Two versions of a block that never met while it was in the window.

use keelway_node::proto::Kind;

use crate::rig::{Block, Rig, TIP, events_until, until};

/// With a short window, the slot is closed by the time that the other side is back. That side has
/// another version, or the same one and a proof.
#[tokio::test]
async fn versions_from_two_sides_of_a_long_cut_are_reported_and_the_block_stays() {
    for (window_behind, has_both) in [(1, false), (150, false), (1, true)] {
        let (mut rig, [one, other]) = (Rig::new(3), [0, 1].map(|it| Block::new(TIP, 2, it)));
        rig.settings.window_behind = window_behind;
        rig.preload(2, &[&one, &other][usize::from(!has_both)..]).await;
        (0..2).for_each(|node| rig.start(node));
        rig.until_ready().await;
        rig.nodes[&0].submit_fragments(one.fragments()).await.unwrap();
        rig.all_deliver(&one).await;

        let later = TIP + 500;
        rig.nodes.values().for_each(|node| _ = node.set_tip(Some(later)));
        let polls = rig.total(|counts| counts.polls);
        until("both have moved on", || rig.total(|counts| counts.polls) > polls + 20).await;
        rig.nodes.insert(2, rig.try_start(2, rig.settings.clone()).unwrap());
        rig.nodes[&2].set_tip(Some(later));

        for node in [0, 1].map(|it| &rig.nodes[&it]) {
            let is_proof = |event: &Kind| matches!(event, Kind::Conflict(it) if it.slot == TIP && it.proof.len() == 2);
            events_until(node, is_proof).await;
            let kept = node.fetch_block(TIP, one.id()).await.unwrap();
            assert!(kept.pieces.concat() == one.bytes);
        }
    }
}
