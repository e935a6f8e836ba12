//! Under Solana's rules, an id names one string of bytes, though versions can share the roots past a break.

use std::sync::Arc;

use bytes::Bytes;
use keelway_fragment::Root;
use keelway_node::proto::{self, FollowKind, Inventory, Kind};
use keelway_node::{Node, Refusal, Settings, Start};
use keelway_peers::{Answer, Call, Reply, Request};
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::rig::{Block, Rig, TIP, delivered, endpoint, events_until, is_block, read_until};
use crate::solana::{Led, OLD, Quirks, follow_until, solana_rig, start_all};

/// A sound version, and a block with its sets from the third on, after the first two of another version.
fn sound_and_spliced(slot: u64, lacks_header: bool, more_sets: usize) -> [Block; 2] {
    let quirks = |version| Quirks { version, lacks_header, more_sets, ..Quirks::default() };
    let [mut spliced, sound] = [0, 1].map(|it| Led::new(slot, None, quirks(it)).block);
    spliced.sets[2..].clone_from_slice(&sound.sets[2..]);
    assert!(spliced.bytes != sound.bytes && spliced.id() == sound.id());
    [sound, spliced]
}

fn start_alone(rig: &Rig, node: usize, tip: u64) -> Node {
    let alone = rig.try_start(node, Settings { peers: None, ..rig.settings.clone() }).unwrap();
    alone.set_tip(Some(tip));
    alone
}

/// Puts the block into a stopped node's log, and returns its event.
async fn preload(rig: &Rig, node: usize, block: &Block) -> proto::Block {
    let alone = start_alone(rig, node, block.slot);
    alone.submit_fragments(block.fragments()).await.unwrap();
    let events = events_until(&alone, is_block(block.slot)).await;
    assert!(delivered(&events, block.slot) == block.bytes);
    alone.stop().unwrap();
    events
        .into_iter()
        .find_map(|it| if let Kind::Block(it) = it { Some(it) } else { None })
        .unwrap()
}

fn root(id: &[u8]) -> Root {
    id.try_into().unwrap()
}

/// Bug 9411.
#[tokio::test]
async fn each_id_gives_its_own_bytes_on_every_node() {
    for lacks_header in [true, false] {
        let (mut rig, versions) = (solana_rig(3), sound_and_spliced(OLD, lacks_header, 40));
        let named = [preload(&rig, 0, &versions[0]).await, preload(&rig, 1, &versions[1]).await];
        assert_eq!(*named[0].id, versions[0].id());
        assert_ne!(named[0].id, named[1].id);
        start_all(&mut rig).await;
        for node in rig.nodes.values() {
            for (block, named) in versions.iter().zip(&named) {
                for id in named.ids() {
                    let fetched = node.fetch_block(OLD, root(id)).await.unwrap();
                    assert!(fetched.pieces.concat() == block.bytes);
                    assert_eq!(fetched.block, *named);
                    assert_eq!(fetched.sets.last().unwrap().root, named.id);
                }
            }
        }
    }
}

/// Bug 9411.
#[tokio::test]
async fn a_consumer_that_changes_nodes_past_a_break_goes_on_only_with_its_own_version() {
    let versions = sound_and_spliced(TIP, true, 2);
    for (first, second) in [(0, 1), (1, 0), (1, 1)] {
        let (rig, whole) = (solana_rig(2), &versions[second]);
        let named = preload(&rig, 1, whole).await;
        let [begun, other] = [0, 1].map(|node| start_alone(&rig, node, TIP));
        begun.submit_fragments(versions[first].fragments()[..4 * 64].to_vec()).await.unwrap();

        // It lists no conflict, as it need not.
        let (mut has, mut bytes) = (Inventory::from_slot(TIP), Vec::new());
        let (mut subscriber, mut cursor) = (begun.subscribe(Start::Oldest).await.unwrap(), None);
        while has.begun(TIP).is_none_or(|it| it.next_index < 4 * 32) {
            let batch = subscriber.next_batch().await.unwrap();
            for event in batch.events {
                if let Some(Kind::Range(range)) = event.kind {
                    bytes.extend_from_slice(&range.data);
                    has.note(&FollowKind::Range(range)).unwrap();
                }
            }
            cursor = Some(batch.cursor);
        }

        let mut is_followed_anew = false;
        for event in follow_until(&other, has, TIP).await {
            match event {
                FollowKind::Range(range) => bytes.extend_from_slice(&range.data),
                FollowKind::Abandoned(_) => (bytes, is_followed_anew) = (Vec::new(), true),
                FollowKind::Block(block) => assert_eq!(block, named),
                _ => {}
            }
        }
        assert!(bytes == whole.bytes);
        assert_eq!(is_followed_anew, first != second);

        let mut subscriber = other.subscribe(Start::Cursor(cursor.unwrap())).await.unwrap();
        let is_end = |it: &Kind| matches!(it, Kind::Block(_) | Kind::Abandoned(_));
        let events = read_until(&mut subscriber, is_end).await.unwrap();
        assert_eq!(events.iter().any(is_block(TIP)), first == second);
    }
}

/// Bug 9760.
#[tokio::test]
async fn a_broken_block_comes_late_under_the_same_id() {
    let (mut rig, [_, broken]) = (solana_rig(2), sound_and_spliced(TIP - 9, true, 2));
    rig.settings.window_behind = 5;
    let named = preload(&rig, 0, &broken).await;
    let alone = start_alone(&rig, 1, broken.slot);
    alone.submit_fragments(broken.fragments()[..64].to_vec()).await.unwrap();
    alone.set_tip(Some(TIP));
    alone.submit_fragments(Led::new(TIP, None, Quirks::default()).block.fragments()).await.unwrap();
    events_until(&alone, |it| matches!(it, Kind::Abandoned(it) if it.slot == broken.slot)).await;
    alone.stop().unwrap();

    start_all(&mut rig).await;
    events_until(&rig.nodes[&1], |it| matches!(it, Kind::Late(it) if it.id == named.id)).await;
    rig.stop(0);
    let fetched = rig.nodes[&1].fetch_block(broken.slot, root(&named.id)).await.unwrap();
    assert!(fetched.pieces.concat() == broken.bytes);
}

/// Bug 9763.
#[tokio::test]
async fn versions_that_share_their_last_set_are_reported() {
    let (mut rig, versions) = (solana_rig(2), sound_and_spliced(OLD, true, 20));
    for (node, block) in versions.iter().enumerate() {
        rig.preload(node, &[block]).await;
    }
    start_all(&mut rig).await;
    for node in rig.nodes.values() {
        events_until(node, |it| matches!(it, Kind::Conflict(it) if it.kind == "equivocation"))
            .await;
    }
}

/// The block's sets as a peer sends them, last first.
async fn images_of(block: &Block) -> Vec<Bytes> {
    let mut rig = solana_rig(3);
    rig.preload(0, &[block]).await;
    (0..2).for_each(|node| rig.start(node));
    rig.until_ready().await;
    let mut link = endpoint(2).connect(rig.peers[0].identity, rig.peers[0].address).await.unwrap();
    let request = Request::Chain { slot: block.slot, root: block.id(), indices: 128 };
    link.0.send(&Call { id: 1, request }).await.unwrap();
    let Answer::Chain(images) = link.1.receive().await.unwrap().0.answer else { panic!() };
    images
}

/// Stands in for a peer that answers requests for sets, and no others.
async fn serve_sets<F>(rig: &Rig, peer: usize, answer: impl Fn(Root) -> F + Send + Sync + 'static)
where
    F: Future<Output = Vec<Bytes>> + Send,
{
    let listener = TcpListener::bind(rig.peers[peer].address).await.unwrap();
    let answer = Arc::new(answer);
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let answer = answer.clone();
            tokio::spawn(async move {
                let (_, mut sender, mut receiver) = endpoint(peer).accept(stream).await.ok()?;
                while let Call { id, request: Request::Chain { root, .. } } =
                    receiver.receive().await.ok()?.0
                {
                    let answer = Answer::Chain(answer(root).await);
                    sender.send(&Reply { id, answer }).await.ok()?;
                }
                Some(())
            });
        }
    });
}

/// Bug 9761.
#[tokio::test]
async fn a_peer_that_answers_first_with_another_versions_last_set_fails_no_fetch() {
    let [wanted, other] =
        [0, 1].map(|version| Led::new(OLD, None, Quirks { version, ..Quirks::default() }));
    let (truth, lie) = (images_of(&wanted.block).await, images_of(&other.block).await.remove(0));
    let mut rig = solana_rig(5);
    rig.start_cold(3).await;

    // The liar is asked a second time only once the fetch has taken its set.
    let (is_misled, id) = (watch::Sender::new(false), watch::Sender::new(wanted.id));
    let (misled, sought) = (is_misled.clone(), id.clone());
    serve_sets(&rig, 3, move |root| {
        let is_sought = root == *sought.borrow();
        misled.send_modify(|it| *it |= !is_sought);
        std::future::ready(Vec::from_iter(is_sought.then(|| lie.clone())))
    })
    .await;
    let (misled, ids) = (is_misled.clone(), [wanted.id, wanted.block.id()]);
    serve_sets(&rig, 4, move |root| {
        let (mut misled, truth) = (misled.subscribe(), truth.clone());
        async move {
            misled.wait_for(|it| *it).await.unwrap();
            if ids.contains(&root) { truth } else { Vec::new() }
        }
    })
    .await;

    for sought in ids {
        _ = (is_misled.send_replace(false), id.send_replace(sought));
        let fetched = rig.nodes[&0].fetch_block(OLD, sought).await.unwrap();
        assert!(fetched.pieces.concat() == wanted.block.bytes);
    }
    id.send_replace([5; 32]);
    let Err(Refusal::NotFound(denial)) = rig.nodes[&0].fetch_block(OLD, [5; 32]).await else {
        panic!("no such block exists");
    };
    assert_eq!(denial.unreachable_peers, 1, "the liar gave no usable answer");
}

/// Bug 9765.
#[tokio::test]
async fn an_observer_gets_a_block_that_its_upstream_lacks_by_either_id() {
    let (mut rig, [_, broken]) = (solana_rig(2), sound_and_spliced(OLD, false, 9));
    rig.settings.observers = 1;
    let named = preload(&rig, 0, &broken).await;
    start_all(&mut rig).await;
    let upstream = vec![rig.trusted(1)];
    let settings = Settings { upstream, peers: None, ..rig.settings.clone() };
    rig.nodes.insert(2, rig.try_start(2, settings).unwrap());
    rig.nodes[&2].set_tip(Some(TIP));
    rig.until_ready().await;
    for id in named.ids() {
        let fetched = rig.nodes[&2].fetch_block(OLD, root(id)).await.unwrap();
        assert!(fetched.pieces.concat() == broken.bytes);
    }
}
