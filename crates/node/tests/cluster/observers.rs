//! Nodes without stake, and those that feed them.

use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{join_all, select_all};
use keelway_node::proto::{ObservingStatus, SetEpochRequest};
use keelway_node::settings::Upstream;
use keelway_node::{HistoryItem, Host, Node, NodeError, Refusal, Schedule, Settings};
use keelway_observers::Stripes;
use keelway_observers::message::{Ask, Beacon, Challenge, Follow, Refusal as NoPlace, Told};
use keelway_peers::net::{Protocol, Receiver, Sender};
use keelway_peers::{Answer, Call, Peer, Reply, Request, StakeChange};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};

use crate::rig::{Block, CHAIN, PATIENCE, Rig, TIP, endpoint, key, until};

impl Rig {
    /// Members that each feed up to so many observers.
    async fn feeding(members: usize, observers: usize) -> Self {
        let mut rig = Self::new(members);
        rig.settings.observers = observers;
        (0..members).for_each(|node| rig.start(node));
        rig.until_ready().await;
        rig
    }

    pub fn trusted(&self, node: usize) -> Upstream {
        Upstream { key: Some(key(node).public()), address: self.address(node) }
    }

    /// They say nothing of the chain.
    fn observer_settings(&self, node: usize, upstreams: &[usize]) -> Settings {
        Settings {
            listen: self.address(node),
            data_dir: self.folder.path().join(node.to_string()),
            owners: Some(1),
            upstream: upstreams.iter().map(|&it| self.trusted(it)).collect(),
            observers: self.settings.observers,
            ..Settings::default()
        }
    }

    fn try_observe(&self, node: usize, settings: Settings) -> Result<Node, NodeError> {
        Node::start_with(settings, Host { signer: Some(Arc::new(key(node))), ..Host::default() })
    }

    pub fn observe(&mut self, node: usize, upstreams: &[usize]) {
        let started = self.try_observe(node, self.observer_settings(node, upstreams));
        self.nodes.insert(node, started.unwrap());
    }

    fn observing(&self, node: usize) -> ObservingStatus {
        self.nodes[&node].status().observing.unwrap()
    }

    /// The stripes that `upstream` sends to `observer`.
    fn stripes(&self, upstream: usize, observer: usize) -> u32 {
        let (all, at) =
            (self.nodes[&upstream].status().observers, self.address(observer).to_string());
        all.iter().filter(|it| it.proved && it.address == at).map(|it| it.stripes).sum()
    }

    /// Sends node 0 a block, and checks that every running node delivers it.
    async fn spread(&self, slot: u64) -> Block {
        let block = Block::new(slot, 3, 0);
        self.nodes[&0].submit_fragments(block.fragments()).await.unwrap();
        self.all_deliver(&block).await;
        block
    }
}

/// An observer that a test plays itself.
struct Caller(Sender<Ask>, Receiver<Told>);

impl Caller {
    async fn of(rig: &Rig, upstream: usize, identity: usize) -> Self {
        let endpoint = endpoint(identity).with_source(rig.address(identity).ip());
        let stream = endpoint.dial(rig.address(upstream)).await.unwrap();
        let connection = endpoint.open(stream, key(upstream).public(), Protocol::Upstream).await;
        let (sender, receiver) = connection.unwrap().split();
        Self(sender, receiver)
    }

    async fn follow(&mut self, follow: &Follow) -> Told {
        self.0.send(&Ask::Follow(follow.clone())).await.unwrap();
        self.1.receive().await.unwrap().0
    }
}

#[tokio::test]
async fn one_upstream_with_its_key_makes_a_whole_node() {
    let mut rig = Rig::new(2);
    (rig.settings.observers, rig.settings.slot_ms) = (1, vec!["200".parse().unwrap()]);
    let old = Block::new(600, 2, 0);
    rig.preload(1, &[&old]).await;
    (0..2).for_each(|node| rig.start(node));
    rig.until_ready().await;
    let earlier = rig.spread(TIP - 1).await;

    rig.nodes.insert(2, Node::start(rig.observer_settings(2, &[1])).unwrap());
    rig.until_ready().await;
    assert_eq!(rig.blocks(2).await, 1, "it is ready only once it has caught up");
    rig.all_deliver(&earlier).await;
    let status = rig.nodes[&2].status();
    let window = status.window.unwrap();
    assert_eq!((status.chain_version, window.tip, window.slot_ms), (CHAIN.into(), TIP, 200));
    assert_eq!(status.schedule, rig.nodes[&1].status().schedule);

    until("it is fed", || rig.stripes(1, 2) == 8).await;
    rig.spread(TIP).await;
    until("each fragment is sent", || rig.observing(1).packets == 3 * 64).await;

    let observer = &rig.nodes[&2];
    assert!(observer.fetch_block(old.slot, old.id()).await.unwrap().pieces.concat() == old.bytes);
    let first = observer.history(old.slot, TIP).unwrap().next().await.unwrap();
    assert!(matches!(first, Some(HistoryItem::Block(it)) if it.pieces.concat() == old.bytes));
    assert_eq!((rig.counts(1).listed, rig.nodes[&1].members(TIP).len()), (1, 2));

    let epoch = SetEpochRequest::new(2 * TIP, [key(0).public().0; 50], []);
    for member in [0, 1] {
        rig.nodes[&member]
            .set_epoch(SetEpochRequest { slot_ms: Some(300), ..epoch.clone() })
            .unwrap();
        rig.nodes[&member].set_tip(Some(2 * TIP + 1));
    }
    let window = || rig.nodes[&2].status().window.map(|it| (it.tip, it.slot_ms));
    until("it follows into the next epoch", || window() == Some((2 * TIP + 1, 300))).await;
    rig.spread(2 * TIP + 1).await;
}

#[tokio::test]
async fn observers_get_a_version_that_no_upstream_has_logged() {
    let mut rig = Rig::new(2);
    rig.settings.observers = 2;
    let versions = [0, 1].map(|version| Block::new(600, 12, version));
    for (member, version) in versions.iter().enumerate() {
        rig.preload(member, &[version]).await;
    }
    (0..2).for_each(|node| rig.start(node));
    rig.until_ready().await;
    // Only node 2 follows a member, and the three make a loop.
    for (node, upstreams) in [(2, &[1, 4][..]), (3, &[2]), (4, &[3])] {
        rig.observe(node, upstreams);
        rig.until_ready().await;
    }
    for observer in [4, 3, 2] {
        let fetched = rig.nodes[&observer].fetch_block(600, versions[0].id()).await.unwrap();
        assert!(fetched.pieces.concat() == versions[0].bytes);
    }
    let unknown = rig.nodes[&4].fetch_block(600, Block::new(600, 1, 2).id()).await;
    assert!(matches!(unknown, Err(Refusal::NotFound(_))));
}

#[tokio::test]
async fn searches_in_vain_hold_up_no_block_that_a_near_peer_has() {
    const SILENT: usize = 2;
    let (mut rig, block) = (Rig::new(3), Block::new(600, 12, 0));
    rig.preload(0, &[&block]).await;
    (rig.settings.spares, rig.settings.primary) = (vec![key(3).public()], Some(key(0).public()));
    rig.settings.observers = 1;
    rig.start(0);
    rig.start(3);
    rig.start(1);
    rig.observe(4, &[0]);
    rig.until_ready().await;

    // This member takes requests and answers none, so each search and each lookup lasts for seconds.
    let mut asked_for = rig.play_member(SILENT).await;
    for (name, number) in [("member", 1), ("spare", 3), ("observer", 4)] {
        let node = &rig.nodes[&usize::from(number)];
        let vain = select_all([601, 602].map(|slot| node.fetch_block(slot, [number; 32]).boxed()));
        let fetch = async {
            for _ in 0..2 {
                while asked_for.recv().await.unwrap().0 != [number; 32] {}
            }
            node.fetch_block(600, block.id()).await.unwrap()
        };
        tokio::select! {
            biased;
            _ = vain => panic!("the {name}'s fetch waited for a search in vain"),
            fetched = fetch => assert!(fetched.pieces.concat() == block.bytes),
        }
    }
}

#[tokio::test]
async fn no_restart_of_an_observer_or_of_its_lone_upstream_costs_a_block() {
    let mut rig = Rig::new(1);
    (rig.settings.observers, rig.settings.peers) = (1, None);
    rig.settings.slot_ms = vec!["200".parse().unwrap()];
    rig.start(0);
    assert!(rig.nodes[&0].status().peers.is_none());
    let settings = rig.observer_settings(1, &[0]);
    rig.nodes.insert(1, Node::start(settings.clone()).unwrap());
    let (identity, mut blocks) = (rig.nodes[&1].status().identity, vec![rig.spread(TIP - 2).await]);

    rig.stop(1);
    blocks.push(rig.spread(TIP - 1).await);
    rig.stop(0);
    rig.nodes.insert(1, Node::start(settings).expect("a restart needs no upstream"));
    let status = || rig.nodes[&1].status();
    until("it says why it waits", || status().not_ready_reason.contains("no upstream feeds")).await;
    assert_eq!((status().identity, status().window.unwrap().slot_ms), (identity, 200));
    rig.start(0);
    blocks.push(rig.spread(TIP).await);

    rig.stop(0);
    until("it is cut off", || rig.nodes[&1].readiness().is_err()).await;
    let unknown = rig.nodes[&1].fetch_block(7, [1; 32]).await;
    assert!(matches!(unknown, Err(Refusal::CatchingUp(_))), "{:?}", unknown.err());
    rig.start(0);
    blocks.push(rig.spread(TIP + 1).await);
    for block in &blocks {
        rig.all_deliver(block).await;
    }
}

#[tokio::test]
async fn a_node_feeds_only_as_many_as_it_is_set_to_and_only_those_that_it_names() {
    let mut rig = Rig::new(2);
    rig.start(0);
    rig.settings.observers = 1;
    rig.settings.observer_keys = Some(vec![key(2).public(), key(3).public()]);
    rig.start(1);
    rig.observe(2, &[1]);
    rig.until_ready().await;
    let refusal = |node, upstream| {
        let settings = Settings { upstream: vec![upstream], ..rig.observer_settings(node, &[]) };
        rig.try_observe(node, settings).err().unwrap().to_string()
    };
    assert!(refusal(3, rig.trusted(0)).contains("it feeds no observers"));
    assert!(refusal(3, rig.trusted(1)).contains("all of its 1 places"));
    assert!(refusal(4, rig.trusted(1)).contains("`observer-keys` does not name"));
    let impostor = Upstream { key: Some(key(0).public()), ..rig.trusted(1) };
    assert!(refusal(3, impostor).contains("it has the identity"));
    let other_chain = Follow { chain_version: Some(CHAIN + 1), ..Follow::default() };
    let told = Caller::of(&rig, 1, 3).await.follow(&other_chain).await;
    assert_eq!(told, Told::Refused(NoPlace::OtherChain(CHAIN), Vec::new()));

    for (caller, upstream, is_served) in [(2, 1, true), (2, 0, false), (3, 1, false)] {
        let connected =
            endpoint(caller).connect(key(upstream).public(), rig.address(upstream)).await;
        let (mut sender, mut receiver) = connected.unwrap();
        _ = sender.send(&Call { id: 1, request: Request::FarLinks { first_slot: 0 } }).await;
        assert_eq!(receiver.receive().await.is_ok(), is_served);
    }
}

#[tokio::test]
async fn no_fragment_goes_to_a_port_that_has_not_repeated_its_secret() {
    let rig = Rig::feeding(1, 2).await;
    let mut sockets = Vec::new();
    for (identity, error) in [(1, 1), (2, 0)] {
        let socket = UdpSocket::bind(rig.address(identity)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let (mut caller, mut datagram) = (Caller::of(&rig, 0, identity).await, [0; 2000]);
        let follow =
            Follow { port: rig.address(identity).port(), stripes: Stripes(1), ..Follow::default() };
        caller.follow(&follow).await;
        let bytes = socket.recv(&mut datagram).unwrap();
        let secret = Some(Challenge::parse(&datagram[..bytes]).unwrap().secret ^ error);
        caller.follow(&Follow { secret, ..follow }).await;
        sockets.push((socket, caller));
    }
    rig.spread(TIP).await;
    let positions = |socket: &UdpSocket, most| {
        let datagrams = std::iter::from_fn(|| {
            let mut datagram = [0; 2000];
            let bytes = socket.recv(&mut datagram).ok()?;
            Some(
                keelway_fragment::Fragment::parse(&datagram[..bytes], CHAIN)
                    .map(|it| it.position()),
            )
        });
        Vec::from_iter(datagrams.flatten().take(most))
    };
    let fed = positions(&sockets[1].0, 3 * 8);
    assert!(fed.len() == 3 * 8 && fed.iter().all(|position| position % 8 == 0), "{fed:?}");
    sockets[0].0.set_nonblocking(true).unwrap();
    assert_eq!(positions(&sockets[0].0, 1), [0u8; 0]);
}

#[tokio::test]
async fn an_upstream_that_dies_or_withholds_costs_no_block_and_loses_its_stripes() {
    let mut rig = Rig::feeding(2, 1).await;
    // It stands alone, so it is ready and has no block to give.
    rig.settings.peers = None;
    rig.start(2);
    rig.observe(3, &[2, 1, 0]);
    until("all three feed it", || (0..3).all(|it| (2..=3).contains(&rig.stripes(it, 3)))).await;
    let _withholder = rig.nodes.remove(&2);
    rig.stop(1);
    let mut slots = TIP - 140..TIP;
    while rig.stripes(0, 3) < 8 {
        rig.spread(slots.next().expect("the withholder keeps its stripes")).await;
        tokio::time::sleep(keelway_observers::Audit::PERIOD / 2).await;
    }
    assert_eq!(rig.nodes[&3].status().upstreams[0].trouble, "its fragments did not come");
}

#[tokio::test]
async fn a_loop_of_observers_sends_nothing_twice_and_knows_when_it_is_cut_off() {
    let mut rig = Rig::feeding(1, 2).await;
    rig.observe(1, &[0, 3]);
    rig.observe(2, &[1]);
    rig.observe(3, &[2]);
    rig.until_ready().await;
    until("the loop is closed", || rig.nodes[&1].status().peers.unwrap().connected == 2).await;
    until("all are fed", || (0..3).all(|it| rig.stripes(it, it + 1) == 8)).await;
    rig.spread(TIP).await;
    until("each fragment is sent", || (1..3).all(|it| rig.observing(it).packets >= 3 * 64)).await;
    let to_first = || [0, 3].map(|it| rig.observing(it).packets);
    until("node 1 is sent each too", || to_first().iter().sum::<u64>() >= 3 * 64).await;
    assert!(to_first()[0] <= 3 * 64);
    rig.stop(0);
    until("all are cut off", || rig.nodes.values().all(|it| it.readiness().is_err())).await;
    // Until the loop dies out, node 1 takes half of its stripes from node 3.
    let [first, second, third] = [1, 2, 3].map(|it| rig.observing(it).packets);
    assert_eq!([first, second], [3 * 64; 2]);
    assert!(third <= 3 * 32, "{third}");
    rig.start(0);
    rig.until_ready().await;
    rig.spread(TIP + 1).await;
}

#[tokio::test]
async fn only_an_upstream_that_is_named_with_its_key_gives_the_tip_and_leaders() {
    let mut rig = Rig::feeding(1, 2).await;
    let settings = Settings { peers: None, ..rig.settings.clone() };
    let liar = rig.try_start(1, settings).unwrap();
    liar.add_schedule(&Schedule::from_leaders([(2 * TIP, key(1).public())])).unwrap();
    liar.set_tip(Some(TIP + 9));
    let mut settings = rig.observer_settings(2, &[0]);
    settings.upstream.insert(0, Upstream { key: None, address: rig.address(1) });
    rig.nodes.insert(2, rig.try_observe(2, settings).unwrap());
    rig.observe(3, &[0, 1]);
    rig.until_ready().await;
    until("the liar feeds both", || {
        liar.status().observers.iter().filter(|it| it.proved).count() == 2
    })
    .await;
    let chain = |node: usize| {
        let status = rig.nodes[&node].status();
        (status.window.unwrap().tip, status.schedule.unwrap().last_slot)
    };
    until("the one that trusts it follows", || chain(3) == (TIP + 9, 2 * TIP)).await;
    assert_eq!(chain(2), (TIP, 2 * TIP - 1));
}

#[tokio::test]
async fn an_entrypoint_with_one_place_leads_any_number_of_observers_to_upstreams() {
    let mut rig = Rig::feeding(1, 1).await;
    for node in 1..6 {
        let Settings { listen, data_dir, owners, .. } = rig.observer_settings(node, &[]);
        let (entrypoint, chain) = (vec![rig.address(0)], rig.settings.clone());
        let settings =
            Settings { listen, data_dir, owners, entrypoint, peers: None, observers: 2, ..chain };
        let schedule = Some(Schedule::from_leaders([(TIP, key(0).public())]));
        let started = Node::start_with(settings, Host { schedule, ..Host::default() }).unwrap();
        started.set_tip(Some(TIP));
        rig.nodes.insert(node, started);
        until("it is fed", || (0..node).map(|it| rig.stripes(it, node)).sum::<u32>() == 8).await;
    }
    rig.spread(TIP).await;
}

#[tokio::test]
async fn observers_that_take_all_their_connections_for_repair_cost_a_member_none() {
    let mut rig = Rig::new(2);
    rig.settings.observers = 70;
    rig.start(0);
    let is_served = async |link: &mut (Sender<Call>, Receiver<_>)| {
        _ = link.0.send(&Call { id: 1, request: Request::FarLinks { first_slot: 0 } }).await;
        link.1.receive().await.is_ok()
    };
    let mut links = Vec::new();
    // The first is the other member. Each has the most connections that one key can.
    for caller in 1..72 {
        if caller > 1 {
            // Unlisted addresses share one handshake a millisecond, and each observer makes four.
            tokio::time::sleep(Duration::from_millis(4)).await;
            rig.play_observer(caller, 0).await;
        }
        let endpoint = endpoint(caller).with_source(rig.address(caller).ip());
        for _ in 0..3 {
            let mut link = endpoint.connect(key(0).public(), rig.address(0)).await.unwrap();
            assert!(is_served(&mut link).await);
            links.push(link);
        }
    }
    assert!(!is_served(&mut links[3]).await, "the observers must displace each other");
    for link in &mut links[..3] {
        assert!(is_served(link).await);
    }
}

impl Rig {
    /// Waits until `observer` has stored a line of that `kind` about its upstreams.
    pub async fn until_noted(&self, observer: usize, kind: &str) {
        let path = self.folder.path().join(format!("{observer}/upstream-notes"));
        until("it is noted", || std::fs::read_to_string(&path).is_ok_and(|it| it.contains(kind)))
            .await;
    }

    /// Waits until `observer` is fed by, and repairs from, its upstream at `node` with the key of `identity`.
    async fn until_followed(&self, observer: usize, node: usize, identity: usize) {
        let wanted = (key(identity).public().to_string(), self.address(node).to_string());
        until("the observer has followed its upstream", || {
            let status = self.nodes[&observer].status();
            let named = status.upstreams.into_iter().map(|it| (it.identity, it.address));
            let mut asked = status.peer_reports.into_iter().filter(|it| it.answers > 0);
            named.eq([wanted.clone()])
                && asked.any(|it| (it.identity, it.address) == wanted)
                && status.ready
                && self.stripes(node, observer) == 8
        })
        .await;
    }
}

#[tokio::test]
async fn a_named_upstream_is_followed_to_a_new_address_also_after_a_restart() {
    let mut rig = Rig::feeding(3, 1).await;
    rig.observe(5, &[1]);
    rig.until_followed(5, 1, 1).await;
    rig.stop(1);
    // A stranger at the old address is not taken for it.
    let lone = Settings { peers: None, ..rig.settings.clone() };
    let stranger = rig.try_start_as(1, 9, lone).unwrap();
    rig.start_as(6, 1, rig.settings.clone());
    rig.until_followed(5, 6, 1).await;
    rig.spread(TIP).await;
    rig.stop(5);
    rig.observe(5, &[1]);
    rig.until_followed(5, 6, 1).await;
    rig.spread(TIP + 1).await;
    assert_eq!(stranger.status().observers, []);
}

#[tokio::test]
async fn a_named_upstream_is_followed_to_the_spare_that_takes_its_key() {
    let mut rig = Rig::new(1);
    (rig.settings.observers, rig.settings.spares) = (1, vec![key(1).public()]);
    rig.start(0);
    let primary = Some(key(0).public());
    rig.start_as(1, 1, Settings { primary, spares: Vec::new(), ..rig.settings.clone() });
    until("the spare follows", || rig.member(0).spares.len() == 1).await;
    rig.observe(5, &[0]);
    rig.until_followed(5, 0, 0).await;
    rig.stop(0);
    rig.force_takeover(1, 0);
    rig.until_followed(5, 1, 0).await;
}

#[tokio::test]
async fn an_upstream_is_found_through_members_that_feed_nobody_also_after_a_restart() {
    let mut rig = Rig::new(3);
    let feeding = Settings { observers: 1, ..rig.settings.clone() };
    [0, 2].into_iter().for_each(|node| rig.start(node));
    rig.start_as(1, 1, feeding.clone());
    rig.until_ready().await;
    rig.observe(5, &[1]);
    rig.until_followed(5, 1, 1).await;
    rig.until_noted(5, "trail").await;
    [1, 5].into_iter().for_each(|node| rig.stop(node));
    rig.start_as(6, 1, feeding);
    rig.observe(5, &[1]);
    rig.until_followed(5, 6, 1).await;
}

#[tokio::test]
async fn an_upstream_that_is_an_observer_is_followed_to_a_new_address() {
    let mut rig = Rig::feeding(1, 1).await;
    rig.observe(1, &[0]);
    rig.until_followed(1, 0, 0).await;
    rig.observe(5, &[1]);
    rig.until_followed(5, 1, 1).await;
    rig.stop(1);
    rig.nodes.insert(6, rig.try_observe(1, rig.observer_settings(6, &[0])).unwrap());
    rig.until_followed(5, 6, 1).await;
}

#[tokio::test]
async fn an_upstream_that_stays_unready_is_left_for_a_ready_node_with_its_key() {
    let mut rig = Rig::feeding(3, 1).await;
    rig.observe(4, &[0]);
    rig.until_followed(4, 0, 0).await;
    rig.observe(5, &[4]);
    rig.until_followed(5, 4, 4).await;
    // The upstream loses its member, and a node with its key comes to that contact's address.
    rig.stop(0);
    let settings = Settings { listen: rig.address(0), ..rig.observer_settings(6, &[1]) };
    rig.nodes.insert(0, rig.try_observe(4, settings).unwrap());
    rig.until_followed(5, 0, 4).await;
}

#[tokio::test]
async fn a_sought_node_shows_itself_only_on_a_members_word_and_to_a_key_that_it_would_feed() {
    let mut rig = Rig::new(2);
    (rig.settings.observers, rig.settings.observer_keys) = (1, Some(vec![key(2).public()]));
    rig.start(0);
    let socket = tokio::net::UdpSocket::bind(rig.address(2)).await.unwrap();
    let beacon = |token| Beacon { token, address: rig.address(0) };
    for (token, caller, seeker) in [(0, 3, 2), (1, 1, 3), (2, 1, 2)] {
        let mut caller = Caller::of(&rig, 0, caller).await;
        let (by, at) = (key(seeker).public().0, rig.address(2));
        caller.0.send(&Ask::Sought { by, at, beacon: beacon(token) }).await.unwrap();
        assert_eq!(caller.1.receive().await.unwrap().0, Told::Way(None));
    }
    let mut first = [0; 64];
    let size = tokio::time::timeout(PATIENCE, socket.recv(&mut first)).await.unwrap().unwrap();
    assert_eq!(Beacon::parse(&first[..size]), Some(beacon(2)));
}

#[tokio::test]
async fn a_named_upstream_is_followed_to_its_next_keys_with_or_without_a_restart() {
    let mut rig = Rig::new(2);
    let line = |identity, from_slot, until_slot| {
        let stakes = [(from_slot, Some(1)), (until_slot, None)];
        let stakes = stakes.map(|(from_slot, stake)| StakeChange { from_slot, stake }).into();
        Peer { stakes, ..Peer::new(key(identity).public(), rig.address(1), 1) }
    };
    let lines = [line(1, 0, TIP + 5), line(7, TIP + 5, TIP + 9), line(8, TIP + 9, 2 * TIP)];
    rig.peers.splice(1.., lines);
    rig.write_list();
    rig.settings.observers = 1;
    (0..2).for_each(|node| rig.start(node));
    rig.until_ready().await;
    rig.observe(5, &[1]);
    rig.until_followed(5, 1, 1).await;
    rig.take_over(1, 7);
    rig.until_followed(5, 1, 7).await;
    rig.stop(1);
    rig.start_as(1, 8, rig.settings.clone());
    rig.until_followed(5, 1, 8).await;
}

#[tokio::test]
async fn a_listed_member_tells_the_way_to_another_only_to_those_whom_it_would_feed() {
    let mut rig = Rig::new(2);
    rig.start(0);
    (rig.settings.observers, rig.settings.observer_keys) = (1, Some(vec![key(2).public()]));
    rig.start(1);
    for (asked, asker, way) in [(1, 2, Some(rig.address(0))), (1, 3, None), (0, 2, None)] {
        let mut caller = Caller::of(&rig, asked, asker).await;
        caller.0.send(&Ask::Way(vec![key(1 - asked).public().0])).await.unwrap();
        assert_eq!(caller.1.receive().await.unwrap().0, Told::Way(way));
    }
}

#[tokio::test]
async fn taking_the_last_key_out_of_the_list_leaves_nobody_a_place() {
    let rig = Rig::new(2);
    let (config, data_dir) = (rig.folder.path().join("node.toml"), rig.folder.path().join("0"));
    let base = Settings { listen: rig.address(0), data_dir, observers: 2, ..rig.settings.clone() };
    let allow = |keys: &str| std::fs::write(&config, format!("observer-keys = [{keys}]")).unwrap();
    allow(&format!("\"{}\"", key(2).public()));
    let file = config.clone();
    let read = move || {
        Ok(Settings { observer_keys: Settings::from_file(&file)?.observer_keys, ..base.clone() })
    };
    let (first, signer) = (read().unwrap(), Some(Arc::new(key(0)) as _));
    let host = Host { signer, settings: Some(Arc::new(read)), ..Host::default() };
    let node = Node::start_with(first, host).unwrap();
    let (mut customer, follow) =
        (Caller::of(&rig, 0, 2).await, Follow { wants_referrals: true, ..Follow::default() });
    assert!(matches!(customer.follow(&follow).await, Told::Welcome(_)));

    allow("");
    node.reload().unwrap();
    assert_eq!(node.status().observers, []);
    for caller in [2, 3] {
        let told = Caller::of(&rig, 0, caller).await.follow(&follow).await;
        assert_eq!(told, Told::Refused(NoPlace::NotNamed, Vec::new()));
    }
}

#[tokio::test]
async fn an_observer_with_an_rpc_goes_by_no_upstreams_leaders_however_slow_that_is() {
    let mut rig = Rig::feeding(1, 1).await;
    rig.observe(1, &[0]);
    rig.until_ready().await;
    assert_eq!(rig.nodes[&1].status().epochs.len(), 1);
    rig.stop(1);
    until("it has left", || rig.stripes(0, 1) == 0).await;

    let silent = TcpListener::bind((rig.address(2).ip(), 0)).await.unwrap();
    let rpc = vec![format!("http://{}", silent.local_addr().unwrap()).parse().unwrap()];
    let settings = Settings { rpc, chain_version: CHAIN, ..rig.observer_settings(1, &[0]) };
    let observer = rig.try_observe(1, settings).unwrap();
    // It asks for stripes only once it has acted on the first answer.
    until("it is fed", || rig.stripes(0, 1) == 8).await;
    assert_eq!(observer.status().epochs, []);
}

#[tokio::test]
async fn an_observer_repairs_from_both_of_two_upstreams_that_have_one_key() {
    let mut rig = Rig::new(2);
    (rig.settings.observers, rig.settings.peers) = (1, None);
    let blocks = [600, 601].map(|slot| Block::new(slot, 2, 0));
    for (node, block) in blocks.iter().enumerate() {
        rig.preload(node, &[block]).await;
        rig.start_as(node, 0, rig.settings.clone());
    }
    let mut settings = rig.observer_settings(2, &[0]);
    settings.upstream.push(Upstream { address: rig.address(1), ..rig.trusted(0) });
    rig.nodes.insert(2, rig.try_observe(2, settings).unwrap());
    rig.until_ready().await;
    until("both answer its repair", || rig.nodes[&2].status().peer_reports.len() == 2).await;
    for block in blocks {
        let fetched = rig.nodes[&2].fetch_block(block.slot, block.id()).await.unwrap();
        assert!(fetched.pieces.concat() == block.bytes);
    }
}

#[tokio::test]
async fn a_port_that_opens_late_is_challenged_within_16_renewals() {
    let rig = Rig::feeding(1, 1).await;
    let mut caller = Caller::of(&rig, 0, 1).await;
    let follow = Follow { port: rig.address(1).port(), ..Follow::default() };
    for _ in 0..70 {
        caller.follow(&follow).await;
    }
    let (socket, mut datagram) = (UdpSocket::bind(rig.address(1)).unwrap(), [0; 2000]);
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    for _ in 0..16 {
        caller.follow(&Follow { token: 1, ..follow.clone() }).await;
    }
    let mut challenges = std::iter::from_fn(|| {
        let bytes = socket.recv(&mut datagram).ok()?;
        Challenge::parse(&datagram[..bytes])
    });
    assert!(challenges.any(|it| it.token == 1));
}

/// A request for sets that a member which the test plays has got. It is never answered unless the test does.
type Asked = ([u8; 32], oneshot::Sender<Answer>);

impl Rig {
    async fn play_member(&self, node: usize) -> mpsc::UnboundedReceiver<Asked> {
        let listener = TcpListener::bind(self.address(node)).await.unwrap();
        let (tell, asked) = mpsc::unbounded_channel();
        let serve = move |stream, tell: mpsc::UnboundedSender<Asked>| async move {
            let (_, mut replies, mut calls) = endpoint(node).accept(stream).await.ok()?;
            while let Ok((Call { id, request }, _)) = calls.receive().await {
                let Request::Chain { root, .. } = request else { continue };
                let (give, answer) = oneshot::channel();
                tell.send((root, give)).ok()?;
                if let Ok(answer) = answer.await {
                    replies.send(&Reply { id, answer }).await.ok()?;
                }
            }
            Some(())
        };
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve(stream, tell.clone()));
            }
        });
        asked
    }

    /// Asks `upstream` for the last sets of a block of slot 600, with the key of `caller`.
    async fn look_up(&self, caller: usize, upstream: usize, root: [u8; 32]) -> Answer {
        self.look_up_since(caller, upstream, root, None).await
    }

    async fn look_up_since(
        &self,
        caller: usize,
        upstream: usize,
        root: [u8; 32],
        since: Option<Instant>,
    ) -> Answer {
        let link = endpoint(caller).connect(key(upstream).public(), self.address(upstream)).await;
        let (mut calls, mut replies) = link.unwrap();
        let request = Request::Chain { slot: 600, root, indices: 32 };
        calls.send(&Call::with_search_age(request, since.map(|it| it.elapsed()))).await.unwrap();
        replies.receive().await.unwrap().0.answer
    }

    /// Holds a place at `upstream` until the test ends.
    async fn play_observer(&self, observer: usize, upstream: usize) {
        let mut place = Caller::of(self, upstream, observer).await;
        assert!(matches!(place.follow(&Follow::default()).await, Told::Welcome(_)));
        tokio::spawn(async move {
            while place.0.send(&Ask::Follow(Follow::default())).await.is_ok()
                && place.1.receive().await.is_ok()
            {}
        });
    }

    /// Members 0 and 1, of which the second has the block, and a member 2 that the test plays.
    async fn with_played_member(block: &Block) -> (Self, mpsc::UnboundedReceiver<Asked>) {
        let mut rig = Self::new(3);
        rig.settings.observers = 16;
        rig.preload(1, &[block]).await;
        (0..2).for_each(|node| rig.start(node));
        rig.until_ready().await;
        let asked = rig.play_member(2).await;
        (rig, asked)
    }
}

#[tokio::test]
async fn a_lookup_says_that_nobody_has_a_block_only_once_the_slow_and_the_busy_have_said_so() {
    let (rig, mut asked) = Rig::with_played_member(&Block::new(600, 1, 0)).await;
    rig.play_observer(3, 0).await;
    assert_eq!(rig.look_up(3, 0, [1; 32]).await, Answer::CatchingUp, "one is slow");
    let lacking = || Answer::Chain(Vec::new());
    for (root, said, expected) in [
        ([2; 32], Answer::CatchingUp, lacking_with_one_unreachable()),
        ([3; 32], lacking(), lacking()),
    ] {
        let answer_all = async {
            loop {
                _ = asked.recv().await.unwrap().1.send(said.clone());
            }
        };
        tokio::select! {
            () = answer_all => {}
            told = rig.look_up_until_told(3, 0, root) => assert_eq!(told, expected),
        }
    }
}

#[tokio::test]
async fn an_observer_says_that_a_member_beyond_one_of_its_upstreams_could_not_tell() {
    let (mut rig, mut asked) = Rig::with_played_member(&Block::new(600, 1, 0)).await;
    tokio::spawn(async move {
        while let Some((_, give)) = asked.recv().await {
            _ = give.send(Answer::CatchingUp);
        }
    });
    rig.start_as(3, 3, Settings { peers: None, ..rig.settings.clone() });
    rig.observe(4, &[0, 3]);
    until("it has both", || rig.nodes[&4].status().peer_reports.len() == 2).await;
    until("it is ready", || rig.nodes[&4].readiness().is_ok()).await;
    let unknown = rig.nodes[&4].fetch_block(600, [1; 32]).await;
    let Err(Refusal::NotFound(told)) = unknown else { panic!("{:?}", unknown.err()) };
    assert_eq!(told.unreachable_peers, 1, "{told}");
}

#[tokio::test]
async fn lookups_that_wait_for_a_silent_member_keep_no_observer_from_its_block() {
    let block = Block::new(600, 1, 0);
    let (rig, _silent) = Rig::with_played_member(&block).await;
    for observer in 3..14 {
        rig.play_observer(observer, 0).await;
    }
    // Each is told to ask again, and its lookup goes on.
    let vain = (4..14).map(|observer| rig.look_up(observer, 0, [observer as u8; 32]));
    assert!(join_all(vain).await.iter().all(|it| *it == Answer::CatchingUp));
    let answer = rig.look_up(3, 0, block.id()).await;
    assert!(matches!(&answer, Answer::Chain(sets) if sets.len() == 1), "{answer:?}");
}

#[tokio::test]
async fn observers_that_all_follow_each_other_agree_that_nobody_has_a_block() {
    let mut rig = Rig::feeding(1, 4).await;
    for (node, upstreams) in [(1, [0, 2, 3]), (2, [0, 1, 3]), (3, [0, 1, 2])] {
        rig.observe(node, &upstreams);
    }
    rig.until_ready().await;
    let is_linked = |node| rig.nodes[&node].status().observers.len() == 2;
    until("the loops are closed", || (1..4).all(is_linked)).await;
    let unknown = rig.nodes[&1].fetch_block(600, [1; 32]).await;
    let Err(Refusal::NotFound(told)) = unknown else { panic!("{:?}", unknown.err()) };
    assert_eq!(told.unreachable_peers, 0, "{told}");
}

fn lacking_with_one_unreachable() -> Answer {
    Answer::Chain(Vec::new()).without(1, false)
}

impl Rig {
    async fn look_up_until_told(&self, caller: usize, upstream: usize, root: [u8; 32]) -> Answer {
        let since = Some(Instant::now());
        let ask = async {
            loop {
                match self.look_up_since(caller, upstream, root, since).await {
                    Answer::CatchingUp => {}
                    answer => return answer,
                }
            }
        };
        tokio::time::timeout(2 * PATIENCE, ask).await.unwrap()
    }
}

#[tokio::test]
async fn lookups_do_not_wait_anew_for_a_member_that_is_still_silent() {
    let (rig, _silent) = Rig::with_played_member(&Block::new(600, 1, 0)).await;
    rig.play_observer(3, 0).await;
    assert_eq!(rig.look_up_until_told(3, 0, [1; 32]).await, lacking_with_one_unreachable());
    assert_eq!(rig.look_up(3, 0, [2; 32]).await, lacking_with_one_unreachable());
}

#[tokio::test]
async fn a_lookup_says_that_nobody_has_a_block_only_once_it_has_asked_every_member() {
    let mut rig = Rig::new(42);
    rig.settings.observers = 1;
    rig.start_cold(4).await;
    let count = Arc::new(AtomicUsize::new(0));
    for member in 4..42 {
        let (mut asked, count) = (rig.play_member(member).await, count.clone());
        tokio::spawn(async move {
            let give = asked.recv().await?.1;
            count.fetch_add(1, Relaxed);
            give.send(Answer::Chain(Vec::new())).ok()
        });
    }
    rig.play_observer(42, 0).await;
    assert_eq!(rig.look_up_until_told(42, 0, [1; 32]).await, Answer::Chain(Vec::new()));
    assert_eq!(count.load(Relaxed), 38);
}

#[tokio::test]
async fn a_denial_rests_on_answers_that_came_after_its_request() {
    let mut rig = Rig::new(4);
    rig.settings.observers = 2;
    rig.start_cold(2).await;
    let (mut quick, mut slow) = (rig.play_member(2).await, rig.play_member(3).await);
    let (count, lacking) = (Arc::new(AtomicUsize::new(0)), || Answer::Chain(Vec::new()));
    let answers = count.clone();
    tokio::spawn(async move {
        while let Some((_, give)) = quick.recv().await {
            answers.fetch_add(1, Relaxed);
            _ = give.send(lacking());
        }
    });
    join_all([4, 5].map(|observer| rig.play_observer(observer, 0))).await;
    for next_asker in [4, 5] {
        let (root, at_first) = ([next_asker as u8; 32], count.load(Relaxed));
        assert_eq!(rig.look_up(4, 0, root).await, Answer::CatchingUp);
        until("the quick one has answered", || count.load(Relaxed) > at_first).await;
        let before = count.load(Relaxed);
        let answer_all = async {
            loop {
                _ = slow.recv().await.unwrap().1.send(lacking());
            }
        };
        tokio::select! {
            () = answer_all => {}
            told = rig.look_up_until_told(next_asker, 0, root) => assert_eq!(told, lacking()),
        }
        assert!(count.load(Relaxed) > before, "the quick one may have the block by now");
    }
}

#[tokio::test]
async fn a_member_that_is_slower_than_any_request_does_not_keep_a_lookup_from_ending() {
    let (rig, mut asked) = Rig::with_played_member(&Block::new(600, 1, 0)).await;
    tokio::spawn(async move {
        while let Some((_, give)) = asked.recv().await {
            tokio::time::sleep(Duration::from_millis(3200)).await;
            _ = give.send(Answer::Chain(Vec::new()));
        }
    });
    rig.play_observer(3, 0).await;
    assert_eq!(rig.look_up_until_told(3, 0, [1; 32]).await, Answer::Chain(Vec::new()));
}

#[tokio::test]
async fn a_slow_recheck_denies_nothing_to_a_search_that_began_after_it() {
    let (mut rig, mut asked) = Rig::with_played_member(&Block::new(600, 1, 0)).await;
    rig.observe(3, &[0]);
    rig.until_ready().await;
    let (tell, mut rounds) = tokio::sync::watch::channel(0);
    tokio::spawn(async move {
        while let Some((_, give)) = asked.recv().await {
            tell.send_modify(|it| *it += 1);
            tokio::time::sleep(Duration::from_millis(3200)).await;
            _ = give.send(Answer::Chain(Vec::new()));
        }
    });
    for upstream in [0, 3] {
        rig.play_observer(4, upstream).await;
        let search = async |rounds: tokio::sync::watch::Receiver<usize>| {
            let (before, since) = (*rounds.borrow(), Some(Instant::now()));
            let mut answer = Answer::CatchingUp;
            while answer == Answer::CatchingUp {
                answer = rig.look_up_since(4, upstream, [upstream as u8; 32], since).await;
            }
            assert_eq!(answer, Answer::Chain(Vec::new()));
            assert!(*rounds.borrow() > before, "another member may have the block by now");
        };
        let all = async {
            search(rounds.clone()).await;
            rounds.mark_unchanged();
            tokio::join!(search(rounds.clone()), async {
                rounds.changed().await.unwrap();
                search(rounds.clone()).await;
            });
        };
        tokio::time::timeout(2 * PATIENCE, all).await.unwrap();
    }
}

#[tokio::test]
async fn callers_that_wait_for_one_missing_block_share_a_lookup() {
    const CALLERS: usize = 24;
    let (mut rig, mut asked) = Rig::with_played_member(&Block::new(600, 1, 0)).await;
    rig.observe(3, &[0]);
    rig.until_ready().await;
    let rounds = Arc::new(AtomicUsize::new(0));
    let counted = rounds.clone();
    tokio::spawn(async move {
        while let Some((_, give)) = asked.recv().await {
            counted.fetch_add(1, Relaxed);
            tokio::time::sleep(Duration::from_millis(300)).await;
            _ = give.send(Answer::Chain(Vec::new()));
        }
    });
    let calls = (0..CALLERS).map(|_| rig.nodes[&3].fetch_block(600, [1; 32]));
    for fetched in join_all(calls).await {
        assert!(matches!(fetched, Err(Refusal::NotFound(_))), "{:?}", fetched.err());
    }
    assert!(rounds.load(Relaxed) <= CALLERS / 4, "{rounds:?}");
}

#[tokio::test]
async fn observers_in_a_loop_deny_nothing_without_the_word_of_a_member() {
    let mut rig = Rig::feeding(2, 4).await;
    rig.observe(2, &[0, 3]);
    rig.observe(3, &[2]);
    until("it has both", || rig.nodes[&2].status().peer_reports.len() == 2).await;
    rig.until_ready().await;
    rig.play_observer(4, 2).await;
    rig.stop(1);
    let (fetched, told) = tokio::join!(
        rig.nodes[&2].fetch_block(600, [1; 32]),
        rig.look_up_until_told(4, 2, [2; 32])
    );
    assert!(matches!(fetched, Err(Refusal::CatchingUp(_))), "{:?}", fetched.err());
    assert!(matches!(told, Answer::Partial { is_cut_off: true, .. }), "{told:?}");
}

#[tokio::test]
async fn a_member_that_is_always_busy_does_not_keep_a_lookup_from_ending() {
    let (rig, mut asked) = Rig::with_played_member(&Block::new(600, 1, 0)).await;
    tokio::spawn(async move {
        while let Some((_, give)) = asked.recv().await {
            _ = give.send(Answer::CatchingUp);
        }
    });
    rig.play_observer(3, 0).await;
    assert_eq!(rig.look_up_until_told(3, 0, [1; 32]).await, lacking_with_one_unreachable());
}

#[tokio::test]
async fn a_recheck_waits_in_full_for_a_member_that_has_come_back() {
    let mut rig = Rig::new(4);
    rig.settings.observers = 1;
    rig.start_cold(2).await;
    let (mut slow, lacking) = (rig.play_member(2).await, || Answer::Chain(Vec::new()));
    rig.play_observer(4, 0).await;
    assert_eq!(rig.look_up(4, 0, [1; 32]).await, Answer::CatchingUp);

    // It was down when the lookup began.
    let (mut far, count) = (rig.play_member(3).await, Arc::new(AtomicUsize::new(0)));
    let answers = count.clone();
    tokio::spawn(async move {
        while let Some((_, give)) = far.recv().await {
            tokio::time::sleep(Duration::from_secs(1)).await;
            answers.fetch_add(1, Relaxed);
            _ = give.send(lacking());
        }
    });
    tokio::spawn(async move {
        while let Some((_, give)) = slow.recv().await {
            _ = give.send(lacking());
        }
    });
    assert_eq!(rig.look_up_until_told(4, 0, [1; 32]).await, lacking());
    assert!(count.load(Relaxed) > 0, "the far one may have the block");
}

#[tokio::test]
async fn a_cut_off_upstream_counts_as_one_that_is_down() {
    let mut rig = Rig::feeding(2, 2).await;
    rig.start_as(2, 2, Settings { peers: None, ..rig.settings.clone() });
    rig.observe(3, &[0, 2]);
    rig.observe(4, &[0]);
    until("it has both", || rig.nodes[&3].status().peer_reports.len() == 2).await;
    rig.until_ready().await;
    rig.stop(1);
    let unknown = rig.nodes[&3].fetch_block(600, [1; 32]).await;
    assert!(matches!(unknown, Err(Refusal::NotFound(_))), "{:?}", unknown.err());
    let unknown = rig.nodes[&4].fetch_block(600, [1; 32]).await;
    assert!(matches!(unknown, Err(Refusal::CatchingUp(_))), "{:?}", unknown.err());
}

#[tokio::test]
async fn searches_in_vain_hold_up_no_block_that_an_upstream_can_look_up() {
    let block = Block::new(600, 12, 0);
    let (mut rig, mut asked) = Rig::with_played_member(&block).await;
    rig.observe(3, &[0]);
    rig.until_ready().await;
    let (tell, mut sought) = tokio::sync::watch::channel(std::collections::BTreeSet::new());
    tokio::spawn(async move {
        while let Some((root, give)) = asked.recv().await {
            tell.send_modify(|roots| _ = roots.insert(root));
            _ = give.send(Answer::CatchingUp);
        }
    });
    let observer = &rig.nodes[&3];
    let vain = select_all([1, 2].map(|nth| observer.fetch_block(601, [nth; 32]).boxed()));
    let fetch = async {
        sought.wait_for(|roots| roots.len() == 2).await.unwrap();
        observer.fetch_block(600, block.id()).await.unwrap()
    };
    tokio::select! {
        biased;
        _ = vain => panic!("the fetch waited for a search in vain"),
        fetched = fetch => assert!(fetched.pieces.concat() == block.bytes),
    }
}

#[tokio::test]
async fn a_lookup_waits_for_the_log_of_a_distant_upstream_that_is_no_member() {
    let (mut rig, block) = (Rig::new(2), Block::new(600, 1, 0));
    rig.settings.observers = 4;
    rig.preload(1, &[&block]).await;
    let lone = Settings { peers: None, ..rig.settings.clone() };
    rig.start_as(0, 0, lone.clone());
    rig.start_as(1, 1, Settings { upstream: vec![rig.trusted(0)], ..lone });
    let (detour, keeper) = (TcpListener::bind(rig.address(4)).await.unwrap(), rig.address(1));
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = detour.accept().await {
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(800)).await;
                copy_bidirectional(&mut caller, &mut TcpStream::connect(keeper).await?).await
            });
        }
    });
    let mut settings = rig.observer_settings(2, &[0, 1]);
    settings.upstream[1].address = rig.address(4);
    rig.nodes.insert(2, rig.try_observe(2, settings).unwrap());
    rig.until_ready().await;
    until("both answer its repair", || rig.nodes[&2].status().peer_reports.len() == 2).await;
    rig.play_observer(3, 2).await;
    let answer = rig.look_up_until_told(3, 2, block.id()).await;
    assert!(matches!(&answer, Answer::Chain(sets) if sets.len() == 1), "{answer:?}");
}

#[tokio::test]
async fn searches_that_wait_for_a_silent_member_hold_no_turn() {
    let (rig, mut asked) = Rig::with_played_member(&Block::new(600, 1, 0)).await;
    let fetches = (1..=6).map(|nth| rig.nodes[&0].fetch_block(601, [nth; 32]).boxed());
    let mut roots = std::collections::BTreeSet::new();
    let all_are_sought = async {
        while roots.len() < 6 {
            roots.insert(asked.recv().await.unwrap().0);
        }
    };
    tokio::select! {
        biased;
        _ = select_all(fetches) => panic!("a search waited for another to end"),
        () = all_are_sought => {}
    }
}

impl Rig {
    /// Starts a lone node that names `leader` for the slots from `2 * TIP` on.
    fn start_naming(&mut self, node: usize, leader: usize) {
        self.start_as(node, node, Settings { peers: None, observers: 1, ..self.settings.clone() });
        let epoch = SetEpochRequest::new(2 * TIP, [key(leader).public().0; 50], []);
        self.nodes[&node].set_epoch(epoch).unwrap();
    }

    fn restart_naming(&mut self, node: usize, leader: usize) {
        self.stop(node);
        std::fs::remove_dir_all(self.folder.path().join(node.to_string())).unwrap();
        self.start_naming(node, leader);
    }

    /// Whether `observer` has stored that `leader` has `slot`.
    pub fn goes_by(&self, observer: usize, slot: u64, leader: usize) -> bool {
        let epoch = self.nodes[&observer].epoch_at(slot).ok().flatten();
        let named = |it: SetEpochRequest| {
            let index = *it.leaders.get((slot - it.first_slot) as usize)?;
            Some(it.validators[index as usize].identity.clone())
        };
        epoch.and_then(named).is_some_and(|it| it[..] == key(leader).public().0)
    }
}

#[tokio::test]
async fn an_upstream_may_mend_its_own_leaders_and_never_those_of_an_earlier_one() {
    let mut rig = Rig::new(1);
    rig.start_naming(2, 7);
    rig.observe(3, &[1, 2]);
    until("it takes the second's", || rig.goes_by(3, 2 * TIP, 7)).await;
    rig.stop(3);
    rig.restart_naming(2, 8);
    rig.observe(3, &[1, 2]);
    until("the second mends them", || rig.goes_by(3, 2 * TIP, 8)).await;

    rig.start_naming(1, 9);
    until("the first corrects them", || rig.goes_by(3, 2 * TIP, 9)).await;
    [1, 3].into_iter().for_each(|node| rig.stop(node));
    let more = SetEpochRequest::new(2 * TIP + 50, [key(8).public().0; 50], []);
    rig.nodes[&2].set_epoch(more).unwrap();
    rig.observe(3, &[1, 2]);
    until("the second adds to them", || rig.goes_by(3, 2 * TIP + 50, 8)).await;
    assert!(rig.goes_by(3, 2 * TIP + 49, 9));
}

/// Bug 13503.
#[tokio::test]
async fn an_upstream_that_replaces_its_leaders_takes_back_the_rest_and_a_wiped_one_does_not() {
    let mut rig = Rig::new(1);
    let (later, last) = (2 * TIP + 50, 2 * TIP + 99);
    let give = |rig: &Rig, node: usize, first_slot, leader| {
        let epoch = SetEpochRequest::new(first_slot, [key(leader).public().0; 50], []);
        rig.nodes[&node].set_epoch(epoch).unwrap();
    };
    rig.start_naming(1, 7);
    give(&rig, 1, later, 7);
    rig.observe(3, &[1, 2]);
    until("it takes both epochs", || rig.goes_by(3, last, 7)).await;

    rig.restart_naming(1, 7);
    give(&rig, 1, 3 * TIP, 7);
    until("it has heard the wiped one", || rig.goes_by(3, 3 * TIP, 7)).await;
    assert!(rig.goes_by(3, last, 7));

    rig.restart_naming(1, 8);
    until("the first corrects them", || rig.goes_by(3, 2 * TIP, 8)).await;
    assert!(!rig.goes_by(3, later, 7) && !rig.goes_by(3, 3 * TIP, 7));

    // The second upstream is told later, and by then its new leaders are no news.
    rig.start_naming(2, 7);
    give(&rig, 2, later, 7);
    until("the second gives the old ones", || rig.goes_by(3, last, 7)).await;
    rig.restart_naming(2, 8);
    until("the second takes them back", || !rig.goes_by(3, last, 7)).await;
    [1, 2, 3].into_iter().for_each(|node| rig.stop(node));
    rig.observe(3, &[1, 2]);
    assert!(rig.goes_by(3, later - 1, 8) && !rig.goes_by(3, later, 7));
}

#[tokio::test]
async fn a_later_upstream_changes_the_slot_length_only_while_the_first_is_gone() {
    let mut rig = Rig::new(1);
    rig.start_naming(1, 0);
    rig.settings.slot_ms = ["400", "100@500"].map(|it| it.parse().unwrap()).into();
    rig.start_naming(2, 0);
    rig.observe(3, &[1, 2]);
    let slot_ms = |rig: &Rig| rig.nodes[&3].status().window.unwrap().slot_ms;
    // Each of these tips comes with the second's lengths.
    for tip in TIP + 1..TIP + 6 {
        rig.nodes[&2].set_tip(Some(tip));
        until("it has heard the second", || {
            assert_eq!(slot_ms(&rig), 400);
            rig.nodes[&3].status().window.unwrap().tip == tip
        })
        .await;
    }
    rig.stop(1);
    until("the second's count", || slot_ms(&rig) == 100).await;
}

#[tokio::test]
async fn an_observer_goes_back_to_its_upstream_from_a_relative_that_refuses_it() {
    let mut rig = Rig::new(1);
    rig.settings.spares = vec![key(1).public()];
    rig.start(0);
    let primary = Some(key(0).public());
    let spare = Settings { primary, spares: Vec::new(), observers: 1, ..rig.settings.clone() };
    rig.start_as(1, 1, spare.clone());
    rig.until_ready().await;
    rig.observe(5, &[1]);
    rig.until_followed(5, 1, 1).await;
    rig.stop(1);
    let trouble = |rig: &Rig| rig.nodes[&5].status().upstreams[0].trouble.clone();
    until("the member has refused it", || trouble(&rig).contains("it feeds no observers")).await;
    rig.start_as(1, 1, spare);
    rig.until_followed(5, 1, 1).await;
}

#[tokio::test]
async fn two_observers_that_feed_each_other_know_when_their_member_is_gone() {
    let mut rig = Rig::feeding(1, 2).await;
    rig.observe(1, &[0, 2]);
    rig.observe(2, &[0, 1]);
    let is_linked = |node| rig.nodes[&node].status().peers.unwrap().connected == 2;
    until("the loop is closed", || is_linked(1) && is_linked(2)).await;
    rig.until_ready().await;
    rig.stop(0);
    until("both are cut off", || rig.nodes.values().all(|it| it.readiness().is_err())).await;
    let unknown = rig.nodes[&1].fetch_block(7, [1; 32]).await;
    assert!(matches!(unknown, Err(Refusal::CatchingUp(_))), "{:?}", unknown.err());
    rig.start(0);
    rig.until_ready().await;
}

#[tokio::test]
async fn an_observer_without_a_log_asks_its_upstream_where_it_was_last() {
    let rig = Rig::feeding(1, 1).await;
    let named = Upstream { address: rig.address(6), ..rig.trusted(0) };
    let settings = Settings { upstream: vec![named], ..rig.observer_settings(1, &[]) };
    std::fs::create_dir(&settings.data_dir).unwrap();
    let moves = format!("{:<4095}\n", format!("{named} {}", rig.trusted(0)));
    std::fs::write(settings.data_dir.join("upstream-moves"), moves).unwrap();
    assert_eq!(rig.try_observe(1, settings).unwrap().status().chain_version, u32::from(CHAIN));
}

#[tokio::test]
async fn an_observer_takes_the_seats_from_its_upstream_and_keeps_them() {
    let mut rig = Rig::new(1);
    (rig.settings.observers, rig.settings.proposers) = (1, vec!["4@400".parse().unwrap()]);
    rig.start(0);
    let settings =
        Settings { proposers: Settings::default().proposers, ..rig.observer_settings(1, &[0]) };
    let observer = Node::start(settings.clone()).unwrap();
    assert_eq!(observer.status().proposers_from_slot, [(0, 1), (400, 4)].into());

    let epoch = SetEpochRequest::new(2 * TIP, [key(0).public().0; 50], []);
    rig.nodes[&0].set_epoch(SetEpochRequest { proposers: Some(16), ..epoch }).unwrap();
    let seats = [(0, 1), (400, 4), (2 * TIP, 16)].into();
    until("it hears of the change", || observer.status().proposers_from_slot == seats).await;
    observer.stop().unwrap();
    rig.nodes.remove(&0).unwrap().stop().unwrap();
    assert_eq!(Node::start(settings).unwrap().status().proposers_from_slot, seats);
}

#[tokio::test]
async fn a_slot_length_in_the_config_outranks_an_upstreams_even_if_it_is_the_default() {
    let mut rig = Rig::new(1);
    (rig.settings.observers, rig.settings.slot_ms) = (1, vec!["200".parse().unwrap()]);
    rig.start(0);
    let config = rig.folder.path().join("observer.toml");
    let (upstream, listen) = (rig.trusted(0), rig.address(1));
    let text = format!(
        "upstream = '{upstream}'\nlisten = '{listen}'\ndata-dir = '1'\nowners = 1\nslot-ms = 400"
    );
    std::fs::write(&config, text).unwrap();
    rig.nodes.insert(1, Node::start(Settings::from_file(&config).unwrap()).unwrap());
    rig.until_ready().await;
    assert_eq!(rig.nodes[&1].status().window.unwrap().slot_ms, 400);
}

#[tokio::test]
async fn a_reload_takes_the_slot_length_from_the_upstream_and_gives_it_back() {
    let mut rig = Rig::new(1);
    (rig.settings.observers, rig.settings.slot_ms) = (1, vec!["800".parse().unwrap()]);
    rig.start(0);
    let config = rig.folder.path().join("observer.toml");
    let (upstream, listen, file) = (rig.trusted(0), rig.address(1), config.clone());
    let text = format!("upstream = '{upstream}'\nlisten = '{listen}'\ndata-dir = '1'\nowners = 1");
    let write = |line| std::fs::write(&config, format!("{text}\n{line}")).unwrap();
    write("slot-ms = 500");
    let read = Arc::new(move || Settings::from_file(&file));
    let host = Host { settings: Some(read.clone()), ..Host::default() };
    let node = Node::start_with(read().unwrap(), host).unwrap();
    for (line, length) in [("", 800), ("slot-ms = 400", 400), ("", 800)] {
        write(line);
        assert_eq!(node.reload().unwrap().need_restart, [""; 0]);
        // The second tip comes in a later answer than the lengths that came with the first.
        for _ in 0..2 {
            let tip = rig.nodes[&0].status().window.unwrap().tip + 1;
            rig.nodes[&0].set_tip(Some(tip));
            until("it has the tip", || node.status().window.unwrap().tip >= tip).await;
        }
        assert_eq!(node.status().window.unwrap().slot_ms, length);
    }
}

#[tokio::test]
async fn the_slot_length_of_the_hosts_epoch_outranks_an_upstreams() {
    let (mut rig, first) = (Rig::new(1), TIP + 5000);
    let changes = [format!("800@{first}"), format!("600@{}", first + 100)];
    (rig.settings.observers, rig.settings.slot_ms) =
        (1, changes.map(|it| it.parse().unwrap()).into());
    rig.start(0);
    let settings = Settings {
        upstream: vec![rig.trusted(0)],
        listen: rig.address(1),
        data_dir: rig.folder.path().join("1"),
        owners: Some(1),
        ..Settings::default()
    };
    let node = Node::start(settings).unwrap();
    let epoch = SetEpochRequest::new(first, [key(0).public().0; 100], [(key(0).public().0, 1)]);
    node.set_epoch(SetEpochRequest { slot_ms: Some(500), ..epoch }).unwrap();
    assert_eq!(
        node.status().pace_ms_from_slot,
        [(0, 400), (first, 500), (first + 100, 600)].into()
    );
}

#[tokio::test]
async fn a_restart_is_not_called_safe_once_the_upstreams_slots_need_more_memory() {
    let mut rig = Rig::new(1);
    rig.settings.observers = 1;
    rig.start(0);
    let config = rig.folder.path().join("observer.toml");
    let (upstream, listen) = (rig.trusted(0), rig.address(1));
    let text = format!("upstream = '{upstream}'\nlisten = '{listen}'\ndata-dir = '1'\nowners = 1");
    std::fs::write(&config, text + "\nmemory-limit = '300MiB'").unwrap();
    let settings = Settings::from_file(&config).unwrap();
    rig.nodes.insert(1, Node::start(settings.clone()).unwrap());
    rig.until_ready().await;
    settings.check_needs(false).unwrap();

    let shorter = ["400", "200@3000000"].map(|it| it.parse().unwrap());
    let timing = Settings { slot_ms: shorter.into(), ..Settings::default() }.slot_timing();
    rig.nodes[&0].set_slot_timing(timing).unwrap();
    until("it warns", || rig.nodes[&1].status().restart_risk.contains("memory-limit")).await;
    rig.stop(1);
    let foreseen = settings.check_needs(false).unwrap_err().to_string();
    assert_eq!(Node::start(settings).err().unwrap().to_string(), foreseen);
}

#[tokio::test]
async fn naming_the_address_to_which_an_upstream_was_followed_shuts_out_neither() {
    let mut rig = Rig::new(1);
    (rig.settings.observers, rig.settings.peers) = (1, None);
    (0..2).for_each(|node| rig.start_as(node, 0, rig.settings.clone()));
    let (first, second) = (rig.trusted(0), Upstream { address: rig.address(1), ..rig.trusted(0) });
    let settings = Settings { upstream: vec![first, second], ..rig.observer_settings(2, &[]) };
    std::fs::create_dir(&settings.data_dir).unwrap();
    let moves = format!("{:<4095}\n", format!("{first} {second}"));
    let store_move = || std::fs::write(settings.data_dir.join("upstream-moves"), &moves).unwrap();
    store_move();
    rig.nodes.insert(2, rig.try_observe(2, settings.clone()).unwrap());
    until("both feed it", || (0..2).all(|it| rig.stripes(it, 2) == 4)).await;

    // Named with the key that it had as a spare, the second node is reached only by the move.
    [2, 0].into_iter().for_each(|node| rig.stop(node));
    store_move();
    let settings = Settings { upstream: vec![first, rig.trusted(1)], ..settings.clone() };
    rig.nodes.insert(2, rig.try_observe(2, settings).unwrap());
    until("the second feeds it", || rig.stripes(1, 2) == 8).await;
}
