//! Nodes without stake, and those that feed them.

use std::net::UdpSocket;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::select_all;
use keelway_node::proto::{ObservingStatus, SetEpochRequest};
use keelway_node::settings::Upstream;
use keelway_node::{HistoryItem, Host, Node, NodeError, Refusal, Schedule, Settings};
use keelway_observers::Stripes;
use keelway_observers::message::{Ask, Challenge, Follow, Refusal as NoPlace, Told};
use keelway_peers::net::{Protocol, Receiver, Sender};
use keelway_peers::{Call, Peer, Request, StakeChange};
use tokio::net::TcpListener;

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

    fn trusted(&self, node: usize) -> Upstream {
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

    fn observe(&mut self, node: usize, upstreams: &[usize]) {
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
    let listener = TcpListener::bind(rig.address(SILENT)).await.unwrap();
    let (tell, mut asked_for) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let tell = tell.clone();
            tokio::spawn(async move {
                let (_, _replies, mut calls) = endpoint(SILENT).accept(stream).await.ok()?;
                while let Ok((call, _)) = calls.receive().await {
                    if let Request::Chain { root, .. } = call.request {
                        tell.send(root).ok()?;
                    }
                }
                Some(())
            });
        }
    });
    for (name, number) in [("member", 1), ("spare", 3), ("observer", 4)] {
        let node = &rig.nodes[&usize::from(number)];
        let vain = select_all([601, 602].map(|slot| node.fetch_block(slot, [number; 32]).boxed()));
        let fetch = async {
            for _ in 0..2 {
                while asked_for.recv().await != Some([number; 32]) {}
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
    let (mut links, mut places) = (Vec::new(), Vec::new());
    // The first is the other member. Each has the most connections that one key can.
    for caller in 1..72 {
        if caller > 1 {
            let mut place = Caller::of(&rig, 0, caller).await;
            assert!(matches!(place.follow(&Follow::default()).await, Told::Welcome(_)));
            places.push(place);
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
