//! A running node against peers that speak the protocol with real keys, and abuse it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelway_node::settings::Size;
use keelway_peers::net::{Endpoint, Protocol, Receiver, Sender};
use keelway_peers::{Answer, Call, Holding, Message, Peer, Reply, Request};
use keelway_signature::{Keypair, PublicKey, Signature, Signer};
use rand::{Rng, SeedableRng};
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::rig::{Block, CHAIN, PATIENCE, Rig, TIP, endpoint, key, until};

type Connection = (Sender<Call>, Receiver<Reply>);

async fn connect(rig: &Rig, from: &Endpoint, node: usize) -> std::io::Result<Connection> {
    from.connect(rig.peers[node].identity, rig.peers[node].address).await
}

async fn ask(connection: &mut Connection, request: Request) -> std::io::Result<Answer> {
    connection.0.send(&Call { id: 1, request }).await?;
    Ok(connection.1.receive().await?.0.answer)
}

fn poll() -> Request {
    Request::Holdings { first_slot: TIP - 150, salt: 0, fingerprints: vec![0; 166] }
}

fn of_last_release(node: usize) -> Endpoint {
    Endpoint::speaking(3..=4, Arc::new(key(node)), CHAIN)
}

/// A starter lists nothing until it has read its log.
async fn first_list(connection: &mut Connection) -> Answer {
    let since = Instant::now();
    loop {
        match ask(connection, poll()).await.unwrap() {
            Answer::CatchingUp => assert!(since.elapsed() < PATIENCE),
            list => return list,
        }
    }
}

/// Node 0 holds `block`, nodes 0 and 1 are ready, and the others are only listed.
async fn serving(mut rig: Rig, block: &Block) -> Rig {
    rig.preload(0, &[block]).await;
    rig.start_cold(2).await;
    rig
}

/// Names one key and signs with another.
struct Impostor(PublicKey, Keypair);

impl Signer for Impostor {
    fn public(&self) -> PublicKey {
        self.0
    }

    fn sign(&self, message: &[u8]) -> Signature {
        assert!(message.len() > 32 && message.starts_with(&[b' '; 64]));
        self.1.sign(message)
    }
}

#[tokio::test]
async fn only_a_listed_key_of_the_same_chain_is_served() {
    let rig = serving(Rig::new(3), &Block::new(TIP, 1, 0)).await;
    let impostor = Endpoint::new(Arc::new(Impostor(key(2).public(), key(9))), CHAIN);
    let other_chain = Endpoint::new(Arc::new(key(2)), CHAIN + 1);
    let try_poll = async |from| ask(&mut connect(&rig, &from, 0).await?, poll()).await;
    for from in [endpoint(9), impostor, other_chain] {
        assert!(try_poll(from).await.is_err());
    }
    until("all three are counted", || rig.counts(0).refused_connections == 3).await;
    assert!(
        matches!(try_poll(endpoint(2)).await, Ok(Answer::List { held, .. }) if held.len() == 1)
    );
    assert!(endpoint(2).connect(key(1).public(), rig.peers[0].address).await.is_err());
}

#[tokio::test]
async fn a_node_that_is_catching_up_gives_peers_of_the_last_release_nothing() {
    let mut rig = Rig::new(2);
    let block = Block::new(TIP, 1, 0);
    rig.preload(0, &[&block]).await;
    rig.start(0);
    first_list(&mut connect(&rig, &endpoint(1), 0).await.unwrap()).await;
    let mut connection = connect(&rig, &of_last_release(1), 0).await.unwrap();
    let sets = Request::Sets { slot: TIP, indices: 0..32, held: Vec::new() };
    for request in [poll(), sets, Request::Chain { slot: TIP, root: block.id(), indices: 32 }] {
        assert_eq!(ask(&mut connection, request).await.unwrap(), Answer::CatchingUp);
    }
}

/// Bug 10305.
#[tokio::test]
async fn a_node_that_is_catching_up_lists_and_serves_its_log_and_denies_nothing() {
    let mut rig = Rig::new(2);
    let block = Block::new(TIP, 1, 0);
    rig.preload(0, &[&block]).await;
    rig.start(0);
    let mut connection = connect(&rig, &endpoint(1), 0).await.unwrap();
    let Answer::List { held, heads, is_ready } = first_list(&mut connection).await else {
        panic!()
    };
    assert!(matches!(held[..], [(TIP, _)]) && heads == [(TIP, block.id())] && !is_ready);
    let sets = |slot| Request::Sets { slot, indices: 0..32, held: Vec::new() };
    let chain = |slot| Request::Chain { slot, root: block.id(), indices: 32 };
    assert!(
        matches!(ask(&mut connection, sets(TIP)).await, Ok(Answer::Fragments(it)) if it.len() == 32)
    );
    assert!(
        matches!(ask(&mut connection, chain(TIP)).await, Ok(Answer::Chain(it)) if it.len() == 1)
    );
    for request in [sets(TIP - 1), chain(TIP - 1), Request::Proofs { slot: TIP, kinds: 1 }] {
        assert_eq!(ask(&mut connection, request).await.unwrap(), Answer::CatchingUp);
    }
    let (from, Peer { identity, address, .. }) = (endpoint(1), rig.peers[0].clone());
    let transfer = from.open(from.dial(address).await.unwrap(), identity, Protocol::Transfer).await;
    let blocks = Request::Blocks { slots: std::iter::once(0..TIP).collect() };
    assert_eq!(ask(&mut transfer.unwrap().split(), blocks).await.unwrap(), Answer::CatchingUp);
}

/// Bug 12002.
#[tokio::test]
async fn a_list_names_the_logs_newest_block_however_old() {
    for slots in [vec![], vec![501], vec![503, 504, 507], Vec::from_iter((600..730).chain([733]))] {
        let (mut rig, blocks) =
            (Rig::new(2), Vec::from_iter(slots.iter().map(|&it| Block::new(it, 1, 0))));
        rig.preload(0, &Vec::from_iter(&blocks)).await;
        rig.start(0);
        let mut connection = connect(&rig, &endpoint(1), 0).await.unwrap();
        let Answer::List { heads, .. } = first_list(&mut connection).await else { panic!() };
        assert_eq!(heads, Vec::from_iter(blocks.last().map(|it| (it.slot, it.id()))));
    }
}

#[tokio::test]
async fn a_poll_is_told_of_all_that_is_durable() {
    let rig = serving(Rig::new(3), &Block::new(TIP, 1, 0)).await;
    let mut connection = connect(&rig, &endpoint(2), 0).await.unwrap();
    for held in 2..10 {
        rig.nodes[&0].submit_fragments(Block::new(TIP - held, 1, 0).fragments()).await.unwrap();
        rig.nodes[&0].flush().await.unwrap();
        let Ok(Answer::List { held: slots, .. }) = ask(&mut connection, poll()).await else {
            panic!()
        };
        assert_eq!(slots.len() as u64, held);
    }
}

#[tokio::test]
async fn mangled_requests_harm_nothing() {
    let block = Block::new(TIP, 2, 0);
    let rig = serving(Rig::new(3), &block).await;
    let requests = [
        Request::Holdings { first_slot: u64::MAX, salt: 0, fingerprints: vec![0; 3] },
        Request::Sets { slot: TIP, indices: 0..64, held: vec![(0, (0..64).collect())] },
        Request::Proofs { slot: TIP, kinds: 255 },
        Request::Chain { slot: TIP, root: block.id(), indices: 0 },
    ];
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    let mut connection = connect(&rig, &endpoint(2), 0).await.unwrap();
    for request in requests.iter().cycle().take(200) {
        let mut frame = Call { id: 0, request: request.clone() }.encode().to_vec();
        let at = rng.random_range(0..frame.len());
        frame[at] = rng.random();
        let is_valid = Call::decode(&frame).is_some();
        connection.0.send_frame(frame.into()).await.unwrap();
        assert_eq!(connection.1.receive().await.is_ok(), is_valid);
        if !is_valid {
            connection = connect(&rig, &endpoint(2), 0).await.unwrap();
        }
    }
    rig.nodes[&0].readiness().unwrap();
}

#[tokio::test]
async fn new_connections_do_not_lift_a_peers_rate_limit() {
    let mut rig = Rig::new(3);
    rig.settings.serve_rate = Size::mib(2);
    let rig = serving(rig, &Block::new(TIP, 4, 0)).await;
    let began = Instant::now();
    let mut bytes = 0;
    while bytes < 3 << 20 {
        let mut connection = connect(&rig, &endpoint(2), 0).await.unwrap();
        let request = Request::Sets { slot: TIP, indices: 0..128, held: Vec::new() };
        let Ok(Answer::Fragments(fragments)) = ask(&mut connection, request).await else {
            panic!()
        };
        bytes += fragments.iter().map(Bytes::len).sum::<usize>();
    }
    // A slow machine only makes this more true. The burst is 0.2 s and one answer.
    assert!(began.elapsed().as_secs_f64() > 1.2);
}

#[tokio::test]
async fn liars_neither_stall_catching_up_nor_spoil_a_fetch() {
    let (block, old) = (Block::new(TIP - 30, 10, 0), Block::new(600, 10, 0));
    let rig = Rig::new(6);
    rig.preload(0, &[&old]).await;
    let mut rig = serving(rig, &block).await;
    let mut spoiled = connect(&rig, &endpoint(3), 0).await.unwrap();
    let request = Request::Chain { slot: 600, root: old.id(), indices: 32 };
    let Ok(Answer::Chain(images)) = ask(&mut spoiled, request).await else { panic!() };
    let mut image = images[0].to_vec();
    *image.last_mut().unwrap() ^= 1;
    let forged = Block::new(TIP - 30, 1, 0).fragments()[0].iter().map(|byte| byte ^ 1).collect();

    let lies = [Some(Vec::new()), Some(vec![forged]), None];
    for (liar, lie) in (3..6).zip(lies) {
        let listener = TcpListener::bind(rig.peers[liar].address).await.unwrap();
        let image = Bytes::from(image.clone());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(lie_to(liar, stream, lie.clone(), image.clone()));
            }
        });
    }
    rig.start(2);
    // Half of the members say that they are 29 slots ahead, so it may also call itself behind.
    until("it has caught up", || rig.nodes[&2].history(0, 0).is_ok()).await;
    assert_eq!(rig.blocks(2).await, 1);
    rig.all_deliver(&block).await;
    assert!(rig.counts(2).fruitless_partners >= 2);
    assert!(rig.nodes[&2].fetch_block(600, old.id()).await.unwrap().pieces.concat() == old.bytes);
}

/// Offers every slot, and then answers with `fragments`, or not at all.
async fn lie_to(
    liar: usize,
    stream: tokio::net::TcpStream,
    fragments: Option<Vec<Bytes>>,
    image: Bytes,
) -> std::io::Result<()> {
    let (_, mut sender, mut receiver) = endpoint(liar).accept(stream).await?;
    loop {
        let (Call { id, request }, _) = receiver.receive().await?;
        let ranges = std::iter::once(0..4096).collect();
        let all = Holding { ranges, id: Some([1; 32]), proof_kinds: 0 };
        let answer = match (request, &fragments) {
            (Request::Holdings { .. }, _) => {
                Answer::Holdings((TIP - 30..TIP).map(|slot| (slot, all.clone())).collect())
            }
            (Request::Chain { .. }, _) => Answer::Chain(vec![image.clone()]),
            (_, Some(fragments)) => Answer::Fragments(fragments.clone()),
            (_, None) => continue,
        };
        sender.send(&Reply { id, answer }).await?;
    }
}

#[tokio::test]
async fn a_near_peer_that_trickles_does_not_spoil_a_distant_peers_answers() {
    const SETS: usize = 30;
    let old = Block::new(600, SETS, 0);
    let rig = Rig::new(4);
    rig.preload(0, &[&old]).await;
    let mut rig = serving(rig, &Block::new(601, 1, 0)).await;
    let (mut source, mut images) = (connect(&rig, &endpoint(2), 0).await.unwrap(), Vec::new());
    for set in old.sets.iter().rev() {
        let request = Request::Chain { slot: 600, root: set.root, indices: 1 };
        let Ok(Answer::Chain(mut image)) = ask(&mut source, request).await else { panic!() };
        images.push((set.root, image.remove(0)));
    }
    rig.stop(0);

    // Each time the distant peer is asked, the near one gets one set in ahead of its answer.
    let (images, trickled) = (Arc::new(images), Arc::new(AtomicUsize::new(0)));
    let (distant_is_asked, near_is_ahead) = (Arc::new(Notify::new()), Arc::new(Notify::new()));
    for (peer, is_near) in [(2, true), (3, false)] {
        let listener = TcpListener::bind(rig.peers[peer].address).await.unwrap();
        let shared =
            (images.clone(), trickled.clone(), distant_is_asked.clone(), near_is_ahead.clone());
        let serve = move |stream| {
            let (images, trickled, distant_is_asked, near_is_ahead) = shared.clone();
            async move {
                let (_, mut sender, mut receiver) = endpoint(peer).accept(stream).await.ok()?;
                let mut has_answered = false;
                while let Request::Chain { root, .. } = receiver.receive().await.ok()?.0.request {
                    if is_near {
                        if std::mem::replace(&mut has_answered, true) {
                            near_is_ahead.notify_one();
                        }
                        distant_is_asked.notified().await;
                        trickled.fetch_add(1, Relaxed);
                    } else {
                        distant_is_asked.notify_one();
                        let _ = timeout(Duration::from_secs(1), near_is_ahead.notified()).await;
                    }
                    let sets = images.iter().skip_while(|(of, _)| *of != root);
                    let sets = sets.take(if is_near { 1 } else { 16 });
                    let answer = Answer::Chain(sets.map(|(_, image)| image.clone()).collect());
                    sender.send(&Reply { id: 0, answer }).await.ok()?;
                }
                Some(())
            }
        };
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve(stream));
            }
        });
    }
    assert!(rig.nodes[&1].fetch_block(600, old.id()).await.unwrap().pieces.concat() == old.bytes);
    assert!(trickled.load(Relaxed) < SETS / 2, "{trickled:?} sets came one by one");
}

#[tokio::test]
async fn a_fetch_that_a_stop_cuts_short_does_not_deny_the_block() {
    let mut rig = serving(Rig::new(3), &Block::new(TIP, 1, 0)).await;
    let _silent = TcpListener::bind(rig.peers[2].address).await.unwrap();
    let node = rig.nodes[&1].handle();
    let (fetched, ()) = tokio::join!(node.fetch_block(600, [1; 32]), async { rig.stop(1) });
    assert_eq!(fetched.err(), Some(keelway_node::Refusal::Stopping));
}

#[tokio::test]
async fn a_node_that_is_catching_up_gives_peers_what_its_host_has_submitted() {
    let (mut rig, own) = (Rig::new(2), Block::new(TIP, 1, 0));
    rig.preload(0, &[&Block::new(TIP - 1, 1, 0)]).await;
    rig.start(0);
    rig.nodes[&0].submit_fragments(own.fragments()).await.unwrap();
    rig.nodes[&0].flush().await.unwrap();
    let mut connection = connect(&rig, &of_last_release(1), 0).await.unwrap();
    // Polls are answered from memory, which repair's first step fills after a restart.
    let since = Instant::now();
    let slots = loop {
        match ask(&mut connection, poll()).await.unwrap() {
            Answer::Holdings(slots) => break slots,
            other => {
                assert!(other == Answer::CatchingUp && since.elapsed() < PATIENCE, "{other:?}")
            }
        }
    };
    assert!(matches!(slots[..], [(TIP, _)]));
    let sets = |slot| Request::Sets { slot, indices: 0..32, held: Vec::new() };
    let given = ask(&mut connection, sets(TIP)).await.unwrap();
    assert!(matches!(given, Answer::Fragments(fragments) if fragments.len() == 32));
    assert_eq!(ask(&mut connection, sets(TIP - 1)).await.unwrap(), Answer::CatchingUp);
}
