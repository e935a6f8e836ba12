//! `keelway run --solana-gossip`, against a mock validator on loopback.

use std::collections::BTreeMap;
use std::net::{SocketAddr, SocketAddrV4, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keelway_client::proto::FollowKind;
use keelway_client::{Inventory, Kind, Start};
use keelway_fragment::alpenglow::{Marker, Parent};
use keelway_fragment::{
    BlockEncoder, BlockPlan, END_OF_BLOCK, Fragment, Shape, Stage, encode_set, encode_set_with,
};
use serde_json::json;
use sha2::{Digest, Sha256};

use crate::mock_rpc::{MockRpc, leader_of};
use crate::mock_validator::{Blocks, Validator, ping};
use crate::rig::{CHAIN, Rig, key};
use crate::support::member::until;
use crate::support::set_up::PATIENCE;

/// The three leaders, which share a ledger, and their RPC.
struct Cluster {
    rpc: MockRpc,
    state: Arc<Mutex<(Vec<Validator>, Blocks)>>,
    made: BTreeMap<u64, Vec<u8>>,
}

impl Cluster {
    fn start() -> Self {
        let validators = Vec::from_iter((1..=3).map(|it| Validator::new(key(it))));
        let (rpc, state) =
            (MockRpc::at(230), Arc::new(Mutex::new((validators, Blocks::default()))));
        for place in 0..3 {
            let [gossip, repair] = [true, false].map(|is_gossip| {
                let (socket, state) = (UdpSocket::bind("127.0.0.1:0").unwrap(), state.clone());
                let address = socket.local_addr().unwrap();
                std::thread::spawn(move || {
                    let mut buffer = [0; 1500];
                    while let Ok((length, SocketAddr::V4(from))) = socket.recv_from(&mut buffer) {
                        let (validators, blocks) = &mut *state.lock().unwrap();
                        let reply = match is_gossip {
                            true => validators[place].on_gossip(&buffer[..length], from),
                            false => validators[place].on_repair(&buffer[..length], from, blocks),
                        };
                        reply.into_iter().for_each(|reply| _ = socket.send_to(&reply, from));
                    }
                });
                address
            });
            rpc.state().more_nodes.push(json!({
                "pubkey": key(place as u64 + 1).public(), "shredVersion": CHAIN, "gossip": gossip, "serveRepair": repair,
            }));
        }
        let mut cluster = Self { rpc, state, made: BTreeMap::new() };
        cluster.make(225..=230);
        cluster
    }

    fn start_node(&self) -> (Rig, SocketAddrV4) {
        let free = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let flag = format!("--solana-gossip={free}");
        let rig = Rig::start(&[&self.rpc.flag(), "--slot-ms=200", "--window-behind=20", &flag]);
        (rig, free.to_string().parse().unwrap())
    }

    fn make(&mut self, slots: impl Iterator<Item = u64>) {
        for slot in slots {
            let bytes = self.state.lock().unwrap().1.add(&leader_of(slot), CHAIN, slot, 2);
            self.made.insert(slot, bytes);
            self.rpc.state().slot = slot;
        }
    }

    fn contact(&self) -> Option<crate::mock_validator::Contact> {
        self.state.lock().unwrap().0[0].contact
    }

    /// Reads the log from its start until it has given every block, and no gap above the first.
    async fn assert_delivered(&self, rig: &Rig) {
        let (mut events, mut left) = (rig.client.subscribe(Start::Oldest), self.made.clone());
        let mut bytes = BTreeMap::<u64, Vec<u8>>::new();
        while !left.is_empty() {
            let Ok(event) = tokio::time::timeout(PATIENCE, events.next()).await else {
                panic!("{:?} are left: {:?}", left.keys(), rig.client.status().await)
            };
            match event.unwrap().kind.unwrap() {
                Kind::Range(range) => bytes.entry(range.slot).or_default().extend(range.data),
                Kind::Block(block) => {
                    assert_eq!(bytes.remove(&block.slot), left.remove(&block.slot))
                }
                Kind::Gap(gap) => assert!(gap.last_slot < 225, "{gap:?}"),
                Kind::Restart(_) | Kind::Drop(_) => {}
                other => panic!("{other:?}"),
            }
        }
    }
}

#[tokio::test]
async fn a_node_joins_and_repairs_what_turbine_leaves_short_and_then_an_outage() {
    let mut cluster = Cluster::start();
    let (mut rig, address) = cluster.start_node();
    until(async || cluster.contact().is_some()).await;
    let (contact, status) = (cluster.contact().unwrap(), rig.until(|_| true).await);
    assert_eq!((contact.gossip, contact.tvu.to_string()), (address, status.listen));
    cluster.assert_delivered(&rig).await;

    // Turbine brings too little of a block, before the validators have it.
    let before = rig.until(|_| true).await.gossip.unwrap().repair_shreds;
    let mut unserved = cluster.state.lock().unwrap().1.clone();
    let bytes = unserved.add(&leader_of(231), CHAIN, 231, 1);
    let turbine = UdpSocket::bind("127.0.0.1:0").unwrap();
    for shred in &unserved.sets[&231][0][36..] {
        turbine.send_to(shred, contact.tvu).unwrap();
    }
    rig.until(|it| it.memory_bytes > 0).await;
    cluster.made.insert(231, bytes);
    cluster.state.lock().unwrap().1 = unserved;
    cluster.assert_delivered(&rig).await;
    rig.until(|it| it.gossip.as_ref().unwrap().repair_shreds > before).await;
    let text = rig.output_of("status");
    assert!(text.contains("/s by Turbine") && text.contains(&contact.key.to_string()), "{text}");

    // The window has 20 slots.
    rig.kill();
    cluster.make((232..330).filter(|slot| slot % 9 != 0));
    rig.restart();
    cluster.assert_delivered(&rig).await;
    until(async || cluster.contact().unwrap().outset_us > contact.outset_us).await;
    assert_eq!(cluster.contact().unwrap().key, contact.key);
}

/// The events from the start of the log, up to the first that is `the_last`.
async fn events_until(rig: &Rig, the_last: impl Fn(&Kind) -> bool) -> Vec<Kind> {
    let (mut stream, mut events) = (rig.client.subscribe(Start::Oldest), Vec::new());
    while !events.last().is_some_and(&the_last) {
        let event = tokio::time::timeout(PATIENCE, stream.next()).await.expect("the last event");
        events.extend(event.unwrap().kind);
    }
    events
}

/// Bugs 12201 and 11034.
#[tokio::test]
async fn a_slot_that_has_ended_is_still_asked_for_and_comes_late() {
    let mut cluster = Cluster::start();
    let (rig, _) = cluster.start_node();
    cluster.assert_delivered(&rig).await;
    let mut withheld = cluster.state.lock().unwrap().1.clone();
    withheld.add(&leader_of(231), CHAIN, 231, 2);
    let sets = withheld.sets.remove(&231).unwrap();
    cluster.state.lock().unwrap().1 = withheld;
    cluster.make(232..240);
    rig.until(|it| it.blocks == 14).await;
    let since = std::time::Instant::now();
    while rig.until(|_| true).await.chain.unwrap().gaps == 0 {
        assert!(since.elapsed() < PATIENCE, "slot 231 gets no gap");
        let next = cluster.made.last_key_value().unwrap().0 + 1;
        cluster.make(next..=next);
        rig.until(|it| it.last_block_slot == Some(next)).await;
    }
    cluster.state.lock().unwrap().1.sets.insert(231, sets);
    events_until(&rig, |it| matches!(it, Kind::Late(late) if late.slot == 231)).await;
}

/// Bug 12201.
#[tokio::test]
async fn a_first_start_gets_all_of_its_window_though_that_moves_on() {
    let mut cluster = Cluster::start();
    let mut slow = cluster.state.lock().unwrap().1.sets.clone();
    cluster.state.lock().unwrap().1.sets = slow.split_off(&229);
    let (rig, _) = cluster.start_node();
    rig.until(|it| it.blocks == 2).await;
    cluster.make(231..256);
    rig.until(|it| it.blocks == 27 && it.window.unwrap().tip == 255).await;
    cluster.state.lock().unwrap().1.sets.append(&mut slow);
    rig.until(|it| it.blocks + it.chain.as_ref().unwrap().late_blocks == 31).await;
}

/// Bug 12203.
#[tokio::test]
async fn an_rpc_that_hangs_keeps_no_other_from_listing_the_validators() {
    let cluster = Cluster::start();
    let (mut rig, _) = cluster.start_node();
    cluster.assert_delivered(&rig).await;
    rig.kill();
    _ = std::fs::remove_file(rig.folder.path().join("data/solana-validators"));
    let hung = MockRpc::at(230);
    hung.state().delay = Some(("getClusterNodes", Duration::from_secs(3600), 0));
    rig.flags.insert(0, hung.flag());
    rig.restart();
    let status = rig.until(|it| it.gossip.as_ref().is_some_and(|it| it.nodes > 0)).await;
    // The call to the first has 30 s.
    assert!(status.uptime_ms < 30_000, "{status:?}");
}

/// Bugs 11034 and 12207. The leader has signed other parity than its data gives, and the validators have the data.
#[tokio::test]
async fn a_follower_gets_a_block_that_the_log_cannot_take_from_validators() {
    let cluster = Cluster::start();
    let (rig, _) = cluster.start_node();
    cluster.assert_delivered(&rig).await;
    let plan_of = |slot, parent_id| {
        let block = BlockPlan { chain_version: CHAIN, slot, parent_offset: 1, parent_id };
        BlockEncoder::new(block).plan(Shape::STANDARD, END_OF_BLOCK)
    };
    let spoil = |stage, position, fragment: &mut [u8]| {
        fragment[200] ^= u8::from(stage == Stage::BeforeHashing && position >= 32)
    };
    let odd = encode_set_with(&leader_of(231), &plan_of(231, [0; 32]), b"final", spoil);
    let child = encode_set(&leader_of(232), &plan_of(232, odd.root), b"child");
    let sets = [(231, vec![odd.fragments]), (232, vec![child.fragments])];
    cluster.state.lock().unwrap().1.sets.extend(sets);
    cluster.rpc.state().slot = 232;

    let (mut follower, mut bytes) = (rig.client.follow(Inventory::from_slot(231)), Vec::new());
    loop {
        let batch = tokio::time::timeout(PATIENCE, follower.next_batch()).await.unwrap().unwrap();
        for event in batch.events.into_iter().flat_map(|it| it.kind) {
            match event {
                FollowKind::Range(range) if range.slot == 231 => bytes.extend(range.data),
                FollowKind::Block(block) if block.slot == 231 => {
                    return assert_eq!(bytes, b"final");
                }
                _ => {}
            }
        }
        assert!(rig.until(|_| true).await.uptime_ms < PATIENCE.as_millis() as u64);
    }
}

/// Bugs 12202 and 13302. No shred of the new version comes by Turbine.
#[tokio::test]
async fn a_slot_that_is_made_again_under_alpenglow_gets_that_block_and_no_conflict() {
    let cluster = Cluster::start();
    let (rig, _) = cluster.start_node();
    cluster.assert_delivered(&rig).await;
    let genesis = cluster.state.lock().unwrap().1.sets[&229].last().unwrap()[0].clone();
    let mut root = Fragment::parse(&genesis, CHAIN).unwrap().root();
    let (mut parent, mut remade) = (Parent { slot: 229, id: root }, None);
    for slot in 230..258 {
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset: 1, parent_id: root };
        let header = Marker::Header(parent).to_bytes();
        let plan = BlockEncoder::new(plan).plan(Shape::STANDARD, END_OF_BLOCK);
        let set = encode_set(&leader_of(slot), &plan, &header);
        let count = Sha256::digest([&header[14..], &1_u32.to_le_bytes()].concat());
        let node = [&b"\x01SOLANA_MERKLE_SHREDS_NODE"[..], &set.root[..20], &count[..20]];
        (root, parent) = (set.root, Parent { slot, id: Sha256::digest(node.concat()).into() });
        remade.get_or_insert(root);
        cluster.state.lock().unwrap().1.sets.insert(slot, vec![set.fragments]);
    }
    cluster.rpc.state().slot = 257;
    let status = rig.until(|it| it.chain.as_ref().is_some_and(|it| it.late_blocks == 1)).await;
    assert!(status.conflicts.values().all(|&count| count == 0), "{status:?}");
    cluster.state.lock().unwrap().1.sets.remove(&230);
    let id = String::from_iter(remade.unwrap().iter().map(|byte| format!("{byte:02x}")));
    let text = rig.output_of(&format!("fetch 230 {id} --json"));
    assert!(text.contains("alpenglow_id"), "{text}");
}

/// Bug 12203.
#[tokio::test]
async fn a_restart_needs_no_rpc_to_find_the_validators() {
    let mut cluster = Cluster::start();
    let (mut rig, _) = cluster.start_node();
    cluster.assert_delivered(&rig).await;
    let stored = rig.folder.path().join("data/solana-validators");
    until(async || stored.exists()).await;
    rig.kill();
    cluster.rpc.state().more_nodes.clear();
    cluster.make(231..235);
    rig.restart();
    cluster.assert_delivered(&rig).await;
}

#[tokio::test]
async fn a_pong_leaves_from_the_address_that_was_pinged() {
    let cluster = Cluster::start();
    let (mut rig, first) = cluster.start_node();
    rig.kill();
    let second = SocketAddrV4::new([127, 0, 0, 5].into(), first.port());
    for flag in &mut rig.flags {
        *flag = flag.replace("--listen=127.0.0.1", "--listen=0.0.0.0");
        *flag = flag.replace(&format!("gossip={first}"), &format!("gossip={second}"));
    }
    rig.restart();
    rig.until(|it| it.gossip.is_some()).await;
    let validator = UdpSocket::bind("127.0.0.1:0").unwrap();
    validator.set_read_timeout(Some(PATIENCE)).unwrap();
    validator.send_to(&ping(4, &key(1)), second).unwrap();
    assert_eq!(validator.recv_from(&mut [0; 1500]).unwrap(), (132, second.into()));
}

#[tokio::test]
async fn a_node_does_not_say_that_nobody_has_a_block_that_it_has_not_asked_validators_for() {
    let cluster = Cluster::start();
    cluster.state.lock().unwrap().1.sets.remove(&225);
    let (rig, _) = cluster.start_node();
    rig.until(|it| it.blocks == 5).await;
    let id = "11".repeat(32);
    for words in [
        "history 225 225",
        &format!("history 225 225 --chain 225:{id}"),
        &format!("fetch 225 {id}"),
    ] {
        let text = rig.output_of(words);
        assert!(text.contains("1 peer was unreachable"), "{text}");
    }
}

#[tokio::test]
async fn doctor_checks_the_port_and_that_validators_could_reach_it() {
    let cluster = Cluster::start();
    let (mut rig, address) = cluster.start_node();
    rig.kill();
    let text = rig.output_of("doctor");
    assert!(text.contains("3 nodes serve repair"), "{text}");
    let _taken = UdpSocket::bind(address).unwrap();
    let text = rig.output_of("doctor");
    assert!(text.contains("change solana-gossip"), "{text}");

    let place = rig.flags.iter().position(|it| it.starts_with("--solana-gossip")).unwrap();
    for (flag, complaint) in [
        ("10.0.0.1:8001", "no validator could reach 10.0.0.1:8001"),
        ("0.0.0.0:8001", "must be the IP address and port"),
    ] {
        rig.flags[place] = format!("--solana-gossip={flag}");
        let text = rig.output_of("doctor");
        assert!(text.contains(complaint), "{text}");
    }
}
