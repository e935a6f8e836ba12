//! A member whose schedule named the wrong leader.

use std::sync::Arc;

use keelway_log::LogReader;
use keelway_node::proto::Kind;
use keelway_node::{Host, Node, Schedule, Settings, Start};
use keelway_types::Record;

use crate::rig::*;

#[tokio::test]
async fn a_strangers_whole_block_gives_way_to_the_one_that_a_peer_holds() {
    for (tip, is_conflicted) in [(TIP, false), (TIP + 10, false), (TIP + 10, true)] {
        let mut rig = Rig::new(2);
        rig.settings.window_behind = 2;
        let (right, wrong) = (Block::new(TIP, 2, 0), Block::signed_by(&key(7), TIP, 2, 5));
        rig.preload(0, &[&right]).await;

        let host = Host {
            schedule: Some(Schedule::from_leaders((0..TIP * 2).map(|it| (it, key(7).public())))),
            disk: Some(Arc::new(rig.disks[1].clone())),
            ..Host::default()
        };
        let (listen, data_dir) = (rig.address(1), rig.folder.path().join("1"));
        std::fs::create_dir(&data_dir).unwrap();
        let settings = Settings { listen, data_dir, peers: None, ..rig.settings.clone() };
        let misled = Node::start_with(settings, host).unwrap();
        misled.set_tip(Some(TIP));
        misled.submit_fragments(wrong.fragments()).await.unwrap();
        if is_conflicted {
            let rival = Block::signed_by(&key(7), TIP, 1, 6);
            misled.submit_fragments(rival.fragments()[..1].to_vec()).await.unwrap();
        }
        let mut subscriber = misled.subscribe(Start::Oldest).await.unwrap();
        let cursor = loop {
            let batch = subscriber.next_batch().await.unwrap();
            if batch.events.iter().filter_map(|it| it.kind.as_ref()).any(is_block(TIP)) {
                break batch.cursor;
            }
        };
        misled.set_tip(Some(tip));
        until("the slot has closed", || tip == TIP || has_closed(&rig)).await;
        drop((subscriber, misled));

        // The second start reads the same back from the log, with no peer.
        for members in [0..2, 1..2] {
            for member in members {
                rig.start(member);
                rig.nodes[&member].set_tip(Some(tip));
            }
            rig.until_ready().await;
            let node = &rig.nodes[&1];
            let mut subscriber = node.subscribe(Start::Cursor(cursor.clone())).await.unwrap();
            let events = read_until(&mut subscriber, |it| matches!(it, Kind::Late(_))).await;
            let about_slot = events.unwrap().into_iter().filter_map(|event| match event {
                Kind::Late(it) => Some(it.maybe_had && it.id[..] == right.id()),
                Kind::Abandoned(_) | Kind::Conflict(_) => Some(false),
                _ => None,
            });
            assert_eq!(Vec::from_iter(about_slot), [true]);
            assert!(
                node.fetch_block(TIP, right.id()).await.unwrap().pieces.concat() == right.bytes
            );
            drop(subscriber);
            rig.nodes.clear();
            rig.settings.peers = None;
        }
    }
}

fn has_closed(rig: &Rig) -> bool {
    let log = LogReader::open(Arc::new(rig.disks[1].clone()));
    let entries = log.and_then(|log| log.entries_of(0)).unwrap_or_default();
    entries.iter().any(|it| Record::decode(&it.meta).unwrap() == Record::Closed { slot: TIP })
}
