//! Solana's rules between running nodes: parents, Alpenglow's ids, and breaks in a block's chain.

use keelway_fragment::alpenglow::{Marker, Parent};
use keelway_fragment::{BlockEncoder, BlockPlan, END_OF_BATCH, END_OF_BLOCK, Root, Shape};
use keelway_node::proto::{self, FollowKind, Inventory, Kind};
use keelway_node::{History, HistoryItem, Node, Refusal};
use keelway_types::Rules;
use sha2::{Digest, Sha256};

use crate::rig::{Block, CHAIN, PATIENCE, Rig, TIP, events_until, key, until};

pub const OLD: u64 = TIP - 500;

/// A block with an Alpenglow header.
pub struct Led {
    pub block: Block,
    pub id: Root,
}

#[derive(Clone, Copy, Default)]
pub struct Quirks<'a> {
    /// An `UpdateParent` follows the first batch of entries.
    pub moves_to: Option<&'a Led>,
    /// These sets chain to nothing.
    pub breaks_at: &'a [usize],
    pub more_sets: usize,
    /// It goes into the first batch of entries alone.
    pub version: u8,
    /// Other bytes take the header's place.
    pub lacks_header: bool,
}

impl Led {
    fn named(&self) -> Parent {
        Parent { slot: self.block.slot, id: self.id }
    }

    pub fn new(slot: u64, parent: Option<&Self>, quirks: Quirks) -> Self {
        let header = parent.map_or(Parent { slot: slot - 1, id: [0; 32] }, Self::named);
        let update = quirks.moves_to.map(Self::named);
        let mut batches = vec![Marker::Header(header).to_bytes(), vec![quirks.version + 1; 500]];
        batches[0][0] = quirks.lacks_header.into();
        batches.extend(update.map(|it| Marker::UpdateParent(it).to_bytes()));
        batches.extend(vec![vec![7; 27_000]; quirks.more_sets + 1]);
        let (parent_offset, parent_id) =
            ((slot - header.slot) as u16, parent.map_or([0; 32], |it| it.block.id()));
        let mut encoder =
            BlockEncoder::new(BlockPlan { chain_version: CHAIN, slot, parent_offset, parent_id });
        let sets = Vec::from_iter(batches.iter().enumerate().map(|(nth, batch)| {
            let flags = if nth + 1 == batches.len() { END_OF_BLOCK } else { END_OF_BATCH };
            let mut plan = encoder.plan(Shape::STANDARD, flags);
            if quirks.breaks_at.contains(&nth) {
                plan.chained_root = [0xbb; 32];
            }
            encoder.encode(&key(0), &plan, batch)
        }));

        let parent = update.unwrap_or(header);
        let hash = |parts: &[&[u8]]| -> Root { Sha256::digest(parts.concat()).into() };
        let mut level = Vec::from_iter(sets.iter().map(|set| set.root));
        level.push(hash(&[
            &parent.slot.to_le_bytes(),
            &parent.id,
            &(sets.len() as u32).to_le_bytes(),
        ]));
        while level.len() > 1 {
            let join = |pair: &[Root]| {
                hash(&[
                    b"\x01SOLANA_MERKLE_SHREDS_NODE",
                    &pair[0][..20],
                    &pair[pair.len() - 1][..20],
                ])
            };
            level = level.chunks(2).map(join).collect();
        }
        Self { block: Block { slot, bytes: batches.concat(), sets }, id: level[0] }
    }
}

pub fn solana_rig(nodes: usize) -> Rig {
    let mut rig = Rig::new(nodes);
    rig.settings.rules = Some(Rules::Solana);
    rig
}

pub async fn start_all(rig: &mut Rig) {
    (0..rig.peers.len()).for_each(|node| rig.start(node));
    rig.until_ready().await;
}

/// The fourth begins on the third, and then moves to the second.
fn handover(first: u64) -> [Led; 5] {
    let base = Led::new(first, None, Quirks::default());
    let [kept, skipped] = [1, 2].map(|nth| Led::new(first + nth, Some(&base), Quirks::default()));
    let moved =
        Led::new(first + 3, Some(&skipped), Quirks { moves_to: Some(&kept), ..Quirks::default() });
    let child = Led::new(first + 4, Some(&moved), Quirks::default());
    [base, kept, skipped, moved, child]
}

async fn slots_of(mut history: History) -> Vec<u64> {
    let mut slots = Vec::new();
    while let Some(item) = history.next().await.unwrap() {
        let HistoryItem::Block(given) = item else { panic!("a gap after {slots:?}") };
        slots.push(given.block.slot);
    }
    slots
}

/// The events up to that slot's block.
pub async fn follow_until(node: &Node, has: Inventory, slot: u64) -> Vec<FollowKind> {
    let (mut call, mut events) = (node.follow(has).unwrap(), Vec::new());
    let read = async {
        while !events.iter().any(|it| matches!(it, FollowKind::Block(block) if block.slot == slot))
        {
            events
                .extend(call.next_batch().await.unwrap().events.into_iter().flat_map(|it| it.kind));
        }
    };
    tokio::time::timeout(PATIENCE, read).await.expect("the block");
    events
}

fn check_moved(block: &proto::Block, moved: &Led, kept: &Led) {
    let ids = block.alpenglow.as_ref().expect("Alpenglow's ids");
    assert_eq!((&block.id[..], &ids.id[..]), (&moved.block.id()[..], &moved.id[..]));
    assert_eq!(
        (block.parent_slot, &ids.parent_id[..], ids.void_bytes),
        (kept.block.slot, &kept.id[..], 554)
    );
}

#[tokio::test]
async fn a_marker_moves_the_parent_on_every_stream_whatever_the_order_and_across_a_restart() {
    let (mut rig, [base, kept, skipped, moved, _]) = (solana_rig(1), handover(TIP - 8));
    let part =
        |sets: &[_]| Block { slot: moved.block.slot, bytes: Vec::new(), sets: sets.to_vec() };
    let (start, rest) = (part(&moved.block.sets[..2]), part(&moved.block.sets[2..]));
    rig.preload(0, &[&base.block, &kept.block, &skipped.block, &rest]).await;
    start_all(&mut rig).await;
    let (node, slot) = (&rig.nodes[&0], moved.block.slot);
    node.submit_fragments(start.fragments()).await.unwrap();

    let subscribed =
        events_until(node, |it| matches!(it, Kind::Block(it) if it.slot == slot)).await;
    let subscribed = subscribed.into_iter().map(|kind| match kind {
        Kind::Range(range) => FollowKind::Range(range),
        Kind::Block(block) => FollowKind::Block(block),
        other => panic!("{other:?}"),
    });
    for events in [subscribed.collect(), follow_until(node, Inventory::from_slot(slot), slot).await]
    {
        let mut ranges = Vec::new();
        for event in events.into_iter().filter(|it| it.slot() == Some(slot)) {
            match event {
                FollowKind::Range(range) => ranges.push((range.parent_slot, range.voids_earlier)),
                FollowKind::Block(block) => {
                    check_moved(&block, &moved, &kept);
                    assert_eq!(*block.parent_id, kept.block.id());
                }
                other => panic!("{other:?}"),
            }
        }
        assert_eq!(
            ranges,
            [(slot - 1, false), (slot - 1, false), (slot - 2, true), (slot - 2, false)]
        );
    }
}

/// Bug 10440.
#[tokio::test]
async fn a_marker_moves_the_parent_of_a_block_without_a_header() {
    let (mut rig, [_, kept, skipped, ..]) = (solana_rig(2), handover(TIP - 8));
    let quirks = Quirks { moves_to: Some(&kept), lacks_header: true, ..Quirks::default() };
    let (slot, moved) = (TIP - 5, Led::new(TIP - 5, Some(&skipped), quirks));
    start_all(&mut rig).await;
    for set in moved.block.sets.chunks(1).rev() {
        let part = Block { slot, bytes: Vec::new(), sets: set.to_vec() };
        rig.nodes[&0].submit_fragments(part.fragments()).await.unwrap();
    }
    for node in rig.nodes.values() {
        let events = follow_until(node, Inventory::from_slot(slot), slot).await;
        let voids = |it: &&_| matches!(it, FollowKind::Range(it) if it.voids_earlier);
        assert_eq!(events.iter().filter(voids).count(), 1);
        let block = events.iter().find_map(|it| match it {
            FollowKind::Block(block) => Some(block),
            _ => None,
        });
        check_moved(block.unwrap(), &moved, &kept);
        check_moved(&node.fetch_block(slot, moved.id).await.unwrap().block, &moved, &kept);
    }
}

#[tokio::test]
async fn every_call_takes_either_id_from_the_log_from_a_peer_and_from_a_log_of_other_rules() {
    for written_under in [Rules::Solana, Rules::Keelway] {
        let (mut rig, blocks) = (solana_rig(2), handover(OLD));
        rig.settings.rules = Some(written_under);
        rig.preload(0, &Vec::from_iter(blocks.iter().map(|it| &it.block))).await;
        rig.settings.rules = Some(Rules::Solana);
        start_all(&mut rig).await;
        let [_, kept, _, moved, child] = &blocks;
        for node in rig.nodes.values() {
            for id in [moved.id, moved.block.id()] {
                let fetched = node.fetch_block(OLD + 3, id).await.unwrap();
                check_moved(&fetched.block, moved, kept);
                assert!(fetched.pieces.concat() == moved.block.bytes);
            }
            assert!(matches!(node.fetch_block(OLD + 3, kept.id).await, Err(Refusal::NotFound(_))));
            for id in [child.id, child.block.id()] {
                let chain = node.history_along((OLD + 4, id), OLD, OLD + 4).unwrap();
                assert_eq!(slots_of(chain).await, [OLD + 4, OLD + 3, OLD + 1, OLD]);
            }
            let mut all = slots_of(node.history(OLD, OLD + 4).unwrap()).await;
            all.sort_unstable();
            assert_eq!(all, Vec::from_iter(OLD..OLD + 5));
        }
    }
}

#[tokio::test]
async fn a_follower_gets_the_ancestors_that_markers_name_and_none_that_it_lists_by_either_id() {
    let (mut rig, [base, kept, skipped, moved, child]) = (solana_rig(2), handover(OLD));
    let top = Led::new(TIP, Some(&child), Quirks::default());
    rig.preload(0, &[&base.block, &kept.block, &skipped.block, &moved.block, &child.block]).await;
    start_all(&mut rig).await;
    let node = &rig.nodes[&1];
    node.submit_fragments(top.block.fragments()).await.unwrap();
    for id in [child.id, child.block.id()] {
        let (id, parent_id) = (id.to_vec().into(), moved.id.to_vec().into());
        let listed = proto::Block {
            slot: OLD + 4,
            id,
            parent_slot: OLD + 3,
            parent_id,
            ..Default::default()
        };
        let mut has = Inventory::from_slot(OLD);
        has.note(&FollowKind::Block(listed)).unwrap();
        let (mut call, mut given) = (node.follow(has).unwrap(), Vec::new());
        while [OLD, OLD + 1, OLD + 3, TIP].iter().any(|slot| !given.contains(slot)) {
            let batch = tokio::time::timeout(PATIENCE, call.next_batch()).await.expect("a batch");
            for event in batch.unwrap().events {
                if let Some(FollowKind::Block(block)) = event.kind {
                    given.push(block.slot);
                }
            }
        }
        assert!(!given.contains(&(OLD + 4)), "{given:?}");
    }
}

#[tokio::test]
async fn a_broken_chain_is_reported_once_and_its_block_reaches_every_node() {
    let mut rig = solana_rig(2);
    let parent = Led::new(TIP - 1, None, Quirks::default());
    let led = Led::new(
        TIP,
        Some(&parent),
        Quirks { breaks_at: &[0, 2, 3], more_sets: 2, ..Quirks::default() },
    );
    rig.preload(0, &[&parent.block, &led.block]).await;
    start_all(&mut rig).await;
    rig.all_deliver(&led.block).await;
    for node in rig.nodes.values() {
        let (mut conflicts, mut ids) = (Vec::new(), vec![led.id]);
        for event in follow_until(node, Inventory::from_slot(TIP), TIP).await {
            match event {
                FollowKind::Conflict(it) => conflicts.push((it.kind, it.tolerated)),
                FollowKind::Block(it) => {
                    assert_eq!(*it.alpenglow.unwrap().parent_id, parent.id);
                    ids.push(it.id[..].try_into().unwrap());
                }
                other => assert!(matches!(other, FollowKind::Range(_)), "{other:?}"),
            }
        }
        assert_eq!(conflicts, [("chain".into(), true)]);
        for id in ids {
            assert!(node.fetch_block(TIP, id).await.unwrap().pieces.concat() == led.block.bytes);
        }
        let by_last_root = node.fetch_block(TIP, led.block.id()).await;
        assert!(matches!(by_last_root, Err(Refusal::NotFound(_))), "it names no broken block");
        let chain = node.history_along((TIP, led.id), TIP - 1, TIP).unwrap();
        assert_eq!(slots_of(chain).await, [TIP, TIP - 1]);
    }
}

/// The versions differ only before a break, so they share their last root.
#[tokio::test]
async fn an_alpenglow_id_picks_its_own_version_across_breaks_and_many_answers() {
    let (mut rig, breaks) = (solana_rig(3), Vec::from_iter(2..80));
    let versions = [0, 1].map(|version| {
        Led::new(
            OLD,
            None,
            Quirks { breaks_at: &breaks, more_sets: 77, version, ..Quirks::default() },
        )
    });
    assert_eq!(versions[0].block.id(), versions[1].block.id());
    rig.preload(0, &[&versions[0].block]).await;
    rig.preload(1, &[&versions[1].block]).await;
    start_all(&mut rig).await;
    for (node, led) in rig.nodes.values().flat_map(|node| versions.iter().map(move |it| (node, it)))
    {
        assert!(node.fetch_block(OLD, led.id).await.unwrap().pieces.concat() == led.block.bytes);
    }
}

/// Bug 9766.
#[tokio::test]
async fn an_observer_takes_its_upstreams_rules_and_is_unready_until_it_has_them() {
    let (mut rig, blocks) = (solana_rig(1), handover(TIP - 8));
    let [_, kept, _, moved, _] = &blocks;
    rig.settings.observers = 1;
    rig.preload(0, &Vec::from_iter(blocks.iter().map(|it| &it.block))).await;
    start_all(&mut rig).await;
    for start in ["the first", "a restart", "an upgrade"] {
        if start == "an upgrade" {
            // Bug 9900: a folder of 0.7.0 has a log, but no rules.
            std::fs::remove_file(rig.folder.path().join("1/upstream-rules")).unwrap();
        }
        rig.observe(1, &[0]);
        rig.until_ready().await;
        let events = follow_until(&rig.nodes[&1], Inventory::from_slot(TIP - 5), TIP - 5).await;
        let is_moved = |it: &_| matches!(it, FollowKind::Block(it) if it.slot == TIP - 5);
        let Some(FollowKind::Block(block)) = events.into_iter().find(is_moved) else { panic!() };
        check_moved(&block, moved, kept);
        rig.stop(1);
    }

    rig.stop(0);
    rig.settings.rules = None;
    rig.start(0);
    rig.observe(1, &[0]);
    let says_why = || rig.nodes[&1].readiness().is_err_and(|it| it.contains("rules `keelway`"));
    until("it names the other rules", says_why).await;
    rig.stop(1);
    rig.observe(1, &[0]);
    rig.until_ready().await;
    // Bug 12204: only a block that is logged from now on goes by those rules.
    let fetched = rig.nodes[&1].fetch_block(TIP - 5, moved.block.id()).await.unwrap();
    check_moved(&fetched.block, moved, kept);
    let new = Led::new(TIP - 3, blocks.last(), Quirks::default());
    rig.nodes[&0].submit_fragments(new.block.fragments()).await.unwrap();
    follow_until(&rig.nodes[&1], Inventory::from_slot(TIP - 3), TIP - 3).await;
    let fetched = rig.nodes[&1].fetch_block(TIP - 3, new.block.id()).await.unwrap();
    assert_eq!(fetched.block.alpenglow, None);
}

/// What a follower gets of one slot, but for ranges that void nothing.
fn outline(events: &[FollowKind], slot: u64) -> Vec<String> {
    let word = |event: &FollowKind| match event {
        FollowKind::Range(range) => range.voids_earlier.then(|| "voids".into()),
        FollowKind::Block(block) => Some(format!("block {}", block.alpenglow.is_some())),
        FollowKind::Conflict(conflict) => Some(conflict.kind.clone()),
        _ => None,
    };
    events.iter().filter(|it| it.slot() == Some(slot)).filter_map(word).collect()
}

fn block_in(events: &[FollowKind], slot: u64) -> &proto::Block {
    let mut blocks = events.iter().filter_map(|event| match event {
        FollowKind::Block(block) => Some(block),
        _ => None,
    });
    blocks.rfind(|block| block.slot == slot).expect("its block")
}

fn part_of(led: &Led, sets: std::ops::Range<usize>) -> Block {
    Block { slot: led.block.slot, bytes: Vec::new(), sets: led.block.sets[sets].to_vec() }
}

/// Bug 12204.
#[tokio::test]
async fn blocks_that_were_logged_or_begun_under_other_rules_have_their_ids_and_parents() {
    for sets_before in [2, 4] {
        let (mut rig, [base, kept, skipped, moved, child]) = (Rig::new(1), handover(TIP - 8));
        let begun = part_of(&moved, 0..sets_before);
        rig.preload(0, &[&base.block, &kept.block, &skipped.block, &begun]).await;
        rig.settings.rules = Some(Rules::Solana);
        start_all(&mut rig).await;
        let node = &rig.nodes[&0];
        node.submit_fragments(part_of(&moved, sets_before..4).fragments()).await.unwrap();
        node.submit_fragments(child.block.fragments()).await.unwrap();
        node.flush().await.unwrap();

        let events = follow_until(node, Inventory::from_slot(TIP - 8), child.block.slot).await;
        assert_eq!(block_in(&events, TIP - 7).alpenglow.as_ref().unwrap().id[..], kept.id);
        assert_eq!(outline(&events, moved.block.slot), ["voids", "block true"]);
        check_moved(block_in(&events, moved.block.slot), &moved, &kept);
        if sets_before == 2 {
            // A client that had the parent before the change knows it only by this id.
            assert_eq!(*block_in(&events, moved.block.slot).parent_id, kept.block.id());
        }
    }
}

/// Bug 12204.
#[tokio::test]
async fn a_block_that_solanas_rules_let_in_can_be_fetched_under_keelways() {
    for sets_before in [3, 4] {
        let mut rig = solana_rig(1);
        let quirks = Quirks { breaks_at: &[2], more_sets: 1, ..Quirks::default() };
        let broken = Led::new(TIP - 3, None, quirks);
        rig.preload(0, &[&part_of(&broken, 0..sets_before)]).await;
        rig.settings.rules = Some(Rules::Keelway);
        start_all(&mut rig).await;
        let node = &rig.nodes[&0];
        node.submit_fragments(part_of(&broken, sets_before..4).fragments()).await.unwrap();
        let events = follow_until(node, Inventory::from_slot(TIP - 3), TIP - 3).await;
        let given = block_in(&events, TIP - 3);
        let fetched = node.fetch_block(TIP - 3, given.id[..].try_into().unwrap()).await.unwrap();
        assert_eq!(&fetched.block, given);
    }
}

/// Bug 12205.
#[tokio::test]
async fn a_parent_that_comes_after_the_block_whose_marker_names_it_is_not_missing() {
    let (mut rig, [base, kept, _, moved, child]) = (solana_rig(1), handover(TIP - 12));
    start_all(&mut rig).await;
    let mut blocks = vec![base, moved, child];
    for slot in TIP - 7..TIP - 2 {
        blocks.push(Led::new(slot, blocks.last(), Quirks::default()));
    }
    let node = &rig.nodes[&0];
    for led in &blocks {
        node.submit_fragments(led.block.fragments()).await.unwrap();
    }
    let missing = || node.status().chain.unwrap().missing_ancestor;
    until("the parent is missed", || missing() == Some(kept.block.slot)).await;
    node.submit_fragments(kept.block.fragments()).await.unwrap();
    until("nothing is missing or owed", || missing().is_none()).await;
}

/// Gives the node these sets, and waits until it has judged them.
async fn give(node: &Node, led: &Led, sets: std::ops::Range<usize>) {
    for set in sets {
        // The host is told that a second version was not taken.
        _ = node.submit_fragments(part_of(led, set..set + 1).fragments()).await;
        node.flush().await.unwrap();
    }
}

/// Gives the node so many blocks on top of `parent`, and returns its events up to the last of them.
async fn go_on(node: &Node, parent: Led, count: u64, quirks: Quirks<'_>) -> Vec<Kind> {
    let mut head = parent;
    for _ in 0..count {
        head = Led::new(head.block.slot + 1, Some(&head), quirks);
        node.submit_fragments(head.block.fragments()).await.unwrap();
        node.flush().await.unwrap();
    }
    events_until(node, |it| matches!(it, Kind::Block(it) if it.slot == head.block.slot)).await
}

fn conflicts(events: &[Kind]) -> usize {
    events.iter().filter(|it| matches!(it, Kind::Conflict(_))).count()
}

const TOWER: Quirks =
    Quirks { moves_to: None, breaks_at: &[], more_sets: 1, version: 1, lacks_header: true };

/// Bugs 12202 and 13303. The node has all of the discarded block or a part, or hears it after the new one.
#[tokio::test]
async fn a_feed_alone_gives_the_block_that_the_switch_makes_again_and_accuses_nobody() {
    for (before, more_sets, after) in
        [(0..4, 3, 0..0), (0..4, 0, 0..0), (0..2, 1, 0..0), (0..0, 1, 0..4)]
    {
        let (mut rig, slot) = (solana_rig(1), TIP - 30);
        start_all(&mut rig).await;
        let node = &rig.nodes[&0];
        let genesis = Led::new(slot - 1, None, TOWER);
        let genesis = Led { id: genesis.block.id(), ..genesis };
        let discarded = Led::new(slot, Some(&genesis), TOWER);
        let remade = Led::new(slot, Some(&genesis), Quirks { more_sets, ..Quirks::default() });
        let (id, bytes) = (remade.id, remade.block.bytes.clone());
        give(node, &genesis, 0..4).await;
        give(node, &discarded, before.clone()).await;
        give(node, &remade, 0..more_sets + 3).await;
        give(node, &discarded, after).await;
        assert_eq!(conflicts(&go_on(node, remade, 26, Quirks::default()).await), 0, "{before:?}");
        let late_blocks = || node.status().chain.unwrap().late_blocks;
        until("it is logged", || before.is_empty() || late_blocks() == 1).await;
        assert!(node.fetch_block(slot, id).await.unwrap().pieces.concat() == bytes);
        assert!(node.status().conflicts.values().all(|&count| count == 0), "{before:?}");
    }
}

/// Bug 13301.
#[tokio::test]
async fn a_version_with_a_header_is_a_conflict_and_replaces_nothing_if_the_chain_stays_under_tower()
{
    let (mut rig, slot) = (solana_rig(1), TIP - 30);
    start_all(&mut rig).await;
    let (node, tower) = (&rig.nodes[&0], Led::new(slot, None, TOWER));
    let id = tower.block.id();
    give(node, &tower, 0..4).await;
    give(node, &Led::new(slot, None, Quirks::default()), 0..3).await;
    assert!(conflicts(&go_on(node, tower, 12, TOWER).await) > 0);
    node.fetch_block(slot, id).await.unwrap();
}

/// Bug 13306.
#[tokio::test]
async fn a_few_leaders_headers_only_delay_a_tower_conflict() {
    let (mut rig, slot) = (solana_rig(1), TIP - 45);
    start_all(&mut rig).await;
    let node = &rig.nodes[&0];
    go_on(node, Led::new(slot - 11, None, TOWER), 10, TOWER).await;
    let tower = Led::new(slot, None, TOWER);
    give(node, &tower, 0..4).await;
    give(node, &Led::new(slot, None, Quirks::default()), 0..3).await;
    let after = |nth| Led::new(slot + nth, None, Quirks::default());
    go_on(node, after(1), 12, Quirks::default()).await;
    let events = go_on(node, after(14), 12, TOWER).await;
    assert!(events.iter().any(|it| matches!(it, Kind::Conflict(it) if it.slot == slot)));
    node.fetch_block(slot, tower.block.id()).await.unwrap();
}

/// Bug 13601. The leader signs its turn early, or in its time.
#[tokio::test]
async fn one_leaders_tower_blocks_after_the_switch_accuse_nobody() {
    for is_early in [false, true] {
        let (mut rig, slot) = (solana_rig(1), TIP - 45);
        start_all(&mut rig).await;
        let node = &rig.nodes[&0];
        go_on(node, Led::new(slot - 17, None, TOWER), 17, TOWER).await;
        give(node, &Led::new(slot, None, Quirks::default()), 0..3).await;
        let after = |nth| Led::new(slot + nth, None, Quirks::default());
        go_on(node, after(0), if is_early { 1 } else { 8 }, Quirks::default()).await;
        let events = go_on(node, after(8), 4, TOWER).await;
        assert!(!events.iter().any(|it| matches!(it, Kind::Conflict(it) if it.slot == slot)));
    }
}

/// Bugs 13602 and 13605.
#[tokio::test]
async fn a_broken_chain_near_the_switch_is_delivered_and_reported() {
    let (mut rig, slot) = (solana_rig(1), TIP - 20);
    start_all(&mut rig).await;
    let node = &rig.nodes[&0];
    go_on(node, Led::new(slot - 3, None, TOWER), 2, TOWER).await;
    let broken = Quirks { breaks_at: &[1], ..Quirks::default() };
    go_on(node, Led::new(slot - 1, None, TOWER), 1, broken).await;
    until("it is reported", || node.status().conflicts.get("chain") == Some(&1)).await;
}

/// Bug 13604.
#[tokio::test]
async fn blocks_without_headers_hide_no_conflict_once_the_chain_has_left_tower() {
    let (mut rig, slot) = (solana_rig(1), TIP - 5);
    start_all(&mut rig).await;
    let node = &rig.nodes[&0];
    go_on(node, Led::new(slot - 40, None, TOWER), 30, Quirks::default()).await;
    go_on(node, Led::new(slot - 10, None, TOWER), 9, TOWER).await;
    for more_sets in [0, 1] {
        let parent = Led::new(slot - 1 - more_sets as u64, None, TOWER);
        give(node, &Led::new(slot, Some(&parent), Quirks::default()), 0..1).await;
    }
    until("it is reported", || node.status().conflicts.get("equivocation") == Some(&1)).await;
}
