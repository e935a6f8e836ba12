//! Members whose logs a power cut has torn.

use std::sync::Arc;

use keelway_fragment::{BlockEncoder, BlockPlan, Shape};
use keelway_ledger::{Ledger, LedgerSettings, Pipeline, PipelineSettings};
use keelway_log::{LogReader, Options, SimDisk};
use keelway_node::Schedule;
use keelway_stream::archive::Archive;
use keelway_types::{MemoryLimits, Now, Window};

use crate::rig::*;

/// Logs the block in one commit, and tears one of its sets.
fn log_torn(disk: &SimDisk, block: &Block, torn: usize) {
    let schedule = Arc::new(Schedule::from_leaders([(block.slot, key(0).public())]));
    let (memory, window, now) = (MemoryLimits::default(), Window::around(TIP), Now::default());
    let settings = LedgerSettings { log: Options::new(CHAIN, 1 << 30), memory, mark: 1 };
    let ledger = Ledger::start_at(Arc::new(disk.clone()), settings, window, &schedule, now);
    let verifier = keelway_fragment::Verifier::new(1 << 20);
    let settings =
        PipelineSettings { chain_version: CHAIN, schedule, window, memory, verifier, relay: None };
    let (mut pipeline, fragments) = (Pipeline::new(settings, ledger.unwrap()), block.fragments());
    let origin = keelway_intake::Origin::Host;
    let packets = fragments.iter().map(|bytes| keelway_intake::Packet {
        bytes,
        origin,
        received_unix: now.unix,
    });
    pipeline.ingest(&Vec::from_iter(packets), now, keelway_intake::Load::Normal);
    pipeline.books.commit(now).unwrap();
    let at = Archive::new(pipeline.books.log().reader()).sets(block.slot).unwrap()[torn].position;
    disk.rot_at("0000000000.segment", u64::from(at.offset()) + 500);
}

#[tokio::test]
async fn two_members_mend_each_others_sets_of_a_block_behind_the_window() {
    let (mut rig, block) = (Rig::new(2), Block::new(TIP, 3, 0));
    rig.settings.window_behind = 2;
    let torn_sets =
        |disk: &SimDisk| LogReader::open(Arc::new(disk.clone())).map(|it| it.torn().len());
    for member in 0..2 {
        log_torn(&rig.disks[member], &block, member);
        assert_eq!(torn_sets(&rig.disks[member]).unwrap(), 1);
        let node = rig.try_start(member, rig.settings.clone()).unwrap();
        node.set_tip(Some(TIP + 20));
        rig.nodes.insert(member, node);
    }
    until("no set is torn", || rig.disks.iter().all(|it| matches!(torn_sets(it), Ok(0)))).await;
}

#[tokio::test]
async fn a_torn_block_that_the_chain_descends_from_is_a_missing_ancestor_until_it_is_whole() {
    let (mut rig, block) = (Rig::new(1), Block::new(TIP, 3, 0));
    rig.settings.peers = None;
    log_torn(&rig.disks[0], &block, 0);
    rig.start(0);
    let (node, mut parent_id) = (&rig.nodes[&0], block.id());
    let mut extend = async |slot| {
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset: 1, parent_id };
        let leader = key(0);
        let sets = BlockEncoder::new(plan).finish(&leader, Shape::STANDARD, b"block");
        let fragments = sets.inspect(|set| parent_id = set.root).flat_map(|set| set.fragments);
        node.set_tip(Some(slot));
        node.submit_fragments(fragments.map(Into::into).collect()).await.unwrap();
    };
    for slot in TIP + 1..TIP + 9 {
        extend(slot).await;
    }
    let missing = || node.status().chain.unwrap().missing_ancestor;
    until("the block is missing", || missing() == Some(TIP)).await;
    node.submit_fragments(block.fragments()).await.unwrap();
    extend(TIP + 9).await;
    until("the block is whole", || missing() != Some(TIP)).await;
}
