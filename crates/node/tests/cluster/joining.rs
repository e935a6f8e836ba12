//! Nodes that have no peer list: each has its key, its host's epochs, and one address.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use keelway_node::proto::{MemberStatus, SetEpochRequest};
use keelway_node::settings::Upstream;
use keelway_node::{Host, NOT_JOINED, Node, Refusal, Settings};

use crate::rig::*;

const EPOCH_SLOTS: u64 = 1000;
/// Validators that have stake, and do not run Keelway.
const OTHERS: u16 = 796;

/// The `members` lead in turn. The rig's node 0 is the entrypoint.
struct Chain {
    rig: Rig,
    epochs: Vec<SetEpochRequest>,
    tip: u64,
    /// The entrypoint has had its first start, for which it needs `cold_start`.
    is_founded: bool,
}

impl Chain {
    fn new() -> Self {
        let mut rig = Rig::new(8);
        (rig.settings.peers, rig.settings.entrypoint) = (None, vec![rig.address(0)]);
        Self { rig, epochs: Vec::new(), tip: EPOCH_SLOTS - 10, is_founded: false }
    }

    fn add_epoch(&mut self, members: &[usize]) {
        let keys = Vec::from_iter(members.iter().map(|&it| key(it).public().0));
        let other = |it: u16| std::array::from_fn(|byte| it.to_le_bytes()[byte % 2]);
        let stakes = keys.iter().copied().chain((0..OTHERS).map(other)).map(|it| (it, 1000));
        let leaders = keys.iter().copied().cycle().take(EPOCH_SLOTS as usize);
        let epoch = SetEpochRequest::new(self.epochs.len() as u64 * EPOCH_SLOTS, leaders, stakes);
        self.rig.nodes.values().for_each(|node| _ = node.set_epoch(epoch.clone()).unwrap());
        self.epochs.push(epoch);
    }

    /// Starts `identity` at the address of `machine`, as a node whose host has not called yet.
    fn start_bare(&mut self, machine: usize, identity: usize) {
        let host = Host { signer: Some(Arc::new(key(identity))), ..Host::default() };
        let data_dir = self.rig.folder.path().join(machine.to_string());
        let (listen, cold_start) = (self.rig.address(machine), machine == 0 && !self.is_founded);
        self.is_founded |= cold_start;
        let settings = Settings { listen, data_dir, cold_start, ..self.rig.settings.clone() };
        self.rig.nodes.insert(machine, Node::start_with(settings, host).unwrap());
    }

    fn start(&mut self, machine: usize, identity: usize) {
        self.start_bare(machine, identity);
        self.call_as_host(machine);
    }

    fn call_as_host(&self, machine: usize) {
        let node = &self.rig.nodes[&machine];
        self.epochs.iter().for_each(|epoch| _ = node.set_epoch(epoch.clone()).unwrap());
        node.set_tip(Some(self.tip));
    }

    fn set_tip(&mut self, tip: u64) {
        self.tip = tip;
        self.rig.nodes.values().for_each(|node| _ = node.set_tip(Some(tip)));
    }

    fn place(&self, machine: usize) -> MemberStatus {
        self.rig.nodes[&machine].status().member.unwrap()
    }

    /// Waits until these machines are members that agree on the tree, and each sends to all the others.
    async fn until_settled(&self, machines: &[usize]) {
        let addresses = Vec::from_iter(machines.iter().map(|&it| self.rig.address(it)));
        let is_settled = |&machine: &usize| {
            let (node, place) = (&self.rig.nodes[&machine], self.place(machine));
            let members = node.members(self.tip);
            let sends_to = |address: &SocketAddr| members.iter().any(|it| it.1 == Some(*address));
            node.readiness().is_ok()
                && place.role == "member"
                && place.stakes_fingerprint == self.place(machines[0]).stakes_fingerprint
                && members.len() == machines.len()
                && addresses.iter().all(sends_to)
        };
        until("all have settled", || machines.iter().all(is_settled)).await;
    }

    /// Each of `members`, a key and its machine, leads a slot. Every one of them gets each block, and relays.
    async fn lead_in_turn(&mut self, members: &[(usize, usize)]) {
        let relayed = |chain: &Self| {
            Vec::from_iter(members.iter().map(|it| chain.rig.counts(it.1).relay_packets))
        };
        for _ in members {
            self.set_tip(self.tip + 1);
            let (identity, machine) = members[(self.tip % EPOCH_SLOTS) as usize % members.len()];
            let (block, before) =
                (Block::signed_by(&key(identity), self.tip, 3, self.tip), relayed(self));
            self.rig.nodes[&machine].submit_fragments(block.fragments()).await.unwrap();
            for (_, machine) in members {
                let events = events_until(&self.rig.nodes[machine], is_block(block.slot)).await;
                assert!(delivered(&events, block.slot) == block.bytes);
            }
            // Each has a fifth of the duty or more. With 800 in the tree, it would have none of most blocks.
            let has_relayed = |(after, before): (&u64, &u64)| after - before >= 32;
            until("all have relayed", || relayed(self).iter().zip(&before).all(has_relayed)).await;
        }
    }
}

#[tokio::test]
async fn four_nodes_cross_three_epochs_with_a_joiner_a_leaver_and_a_move() {
    let mut chain = Chain::new();
    chain.add_epoch(&[0, 1, 2, 3]);
    (0..4).for_each(|node| chain.start(node, node));
    chain.until_settled(&[0, 1, 2, 3]).await;
    chain.lead_in_turn(&[(0, 0), (1, 1), (2, 2), (3, 3)]).await;

    // Node 4 joins before its first epoch, and node 3 has no stake in that.
    chain.add_epoch(&[0, 1, 2, 4]);
    chain.start(4, 4);
    until("the joiner is ready", || chain.rig.nodes[&4].readiness().is_ok()).await;
    assert!(chain.place(4).lacks_stake);
    assert_eq!(chain.rig.blocks(4).await, 4);
    chain.set_tip(2 * EPOCH_SLOTS - 10);
    chain.until_settled(&[0, 1, 2, 4]).await;
    assert!(chain.place(3).lacks_stake);
    chain.rig.stop(3);
    chain.lead_in_turn(&[(0, 0), (1, 1), (2, 2), (4, 4)]).await;

    // Node 1 moves to an empty folder on machine 5.
    chain.add_epoch(&[0, 1, 2, 4]);
    chain.rig.stop(1);
    chain.start(5, 1);
    chain.set_tip(2 * EPOCH_SLOTS);
    chain.until_settled(&[0, 5, 2, 4]).await;
    chain.lead_in_turn(&[(0, 0), (1, 5), (2, 2), (4, 4)]).await;
    until("the leaver is forgotten", || chain.rig.counts(0).listed == 3).await;
}

/// `KEELWAY_MEMBERS=200` times a larger cluster.
#[tokio::test]
async fn many_nodes_join_at_once_and_all_follow_a_move() {
    let count = std::env::var("KEELWAY_MEMBERS").map_or(12, |it| it.parse().unwrap());
    let (mut chain, mut machines) = (Chain::new(), Vec::from_iter(0..count));
    chain.rig.settings.owners = Some(1);
    chain.add_epoch(&machines);
    machines.iter().for_each(|&node| chain.start(node, node));
    let began = Instant::now();
    chain.until_settled(&machines).await;
    println!("{count} members had settled {:.2?} after the last one started", began.elapsed());
    for _ in 0..3 {
        let (old, new) = (machines[1], machines.iter().max().unwrap() + 1);
        chain.rig.stop(old);
        machines[1] = new;
        let (began, moved) = (Instant::now(), (key(1).public(), Some(chain.rig.address(new))));
        chain.start(new, 1);
        let follows = |node: &Node| node.members(chain.tip).contains(&moved);
        until("all follow", || chain.rig.nodes.values().all(follows)).await;
        println!("all followed a move to an empty folder after {:.2?}", began.elapsed());
        chain.until_settled(&machines).await;
    }
}

#[tokio::test]
async fn a_restart_works_while_the_entrypoint_is_down_and_the_host_is_silent() {
    let mut chain = Chain::new();
    chain.add_epoch(&[0, 1, 2]);
    (0..3).for_each(|node| chain.start(node, node));
    chain.until_settled(&[0, 1, 2]).await;
    [0, 1, 2].into_iter().for_each(|node| chain.rig.stop(node));
    // A damaged line costs only its own record.
    let records = chain.rig.folder.path().join("1/records");
    std::fs::write(&records, [b"00 proved\n\xff\n", &*std::fs::read(&records).unwrap()].concat())
        .unwrap();
    (1..3).for_each(|node| chain.start_bare(node, node));
    chain.rig.until_ready().await;
    let block = Block::signed_by(&key(1), chain.tip + 1, 3, 0);
    chain.rig.nodes[&1].submit_fragments(block.fragments()).await.unwrap();
    chain.rig.all_deliver(&block).await;
}

#[tokio::test]
async fn a_node_that_has_not_joined_is_not_ready_and_says_why() {
    let mut chain = Chain::new();
    chain.add_epoch(&[0, 1]);
    let says = |chain: &Chain, machine, why: &str| {
        let reason = chain.rig.nodes[&machine].status().not_ready_reason;
        reason.starts_with(NOT_JOINED) && reason.contains(why)
    };
    chain.start_bare(1, 1);
    until("it lacks stakes", || says(&chain, 1, "no stakes yet")).await;
    chain.call_as_host(1);
    until("the entrypoint is down", || says(&chain, 1, "Connection refused")).await;
    chain.start(0, 0);
    chain.start(2, 2);
    until("its key has no stake", || says(&chain, 2, "no stake for this node's key")).await;
    chain.until_settled(&[0, 1]).await;
    assert!(chain.rig.nodes[&2].readiness().is_err());
    assert_eq!(chain.rig.counts(0).listed, 1);
}

#[tokio::test]
async fn a_first_node_denies_no_block_until_it_has_met_a_member() {
    let mut chain = Chain::new();
    chain.add_epoch(&[0, 1]);
    chain.start(0, 0);
    chain.rig.until_ready().await;
    let slot = chain.tip - 2;
    let fetched = chain.rig.nodes[&0].fetch_block(slot, [7; 32]).await;
    assert!(matches!(fetched, Err(Refusal::CatchingUp(_))));
    chain.start(1, 1);
    chain.until_settled(&[0, 1]).await;
    let fetched = chain.rig.nodes[&0].fetch_block(slot, [7; 32]).await;
    assert!(matches!(fetched, Err(Refusal::NotFound(_))));
}

#[tokio::test]
async fn nor_do_its_spare_and_its_observer() {
    let mut chain = Chain::new();
    chain.add_epoch(&[0, 1]);
    (chain.rig.settings.spares, chain.rig.settings.observers) = (vec![key(7).public()], 1);
    chain.start(0, 0);
    chain.rig.settings.primary = Some(key(0).public());
    chain.start(7, 7);
    let observer = Settings {
        listen: chain.rig.address(6),
        data_dir: chain.rig.folder.path().join("6"),
        owners: Some(1),
        upstream: vec![Upstream { key: Some(key(0).public()), address: chain.rig.address(0) }],
        ..Settings::default()
    };
    chain.rig.nodes.insert(6, Node::start(observer).unwrap());
    chain.rig.until_ready().await;
    let slot = chain.tip - 2;
    for machine in [6, 7] {
        let fetched = chain.rig.nodes[&machine].fetch_block(slot, [7; 32]).await;
        assert!(matches!(fetched, Err(Refusal::CatchingUp(_))), "node {machine}");
        let told = chain.rig.nodes[&machine].history(slot, slot).unwrap().next().await;
        assert!(matches!(told, Err(Refusal::CatchingUp(_))), "node {machine}");
    }
    chain.start(1, 1);
    chain.until_settled(&[0, 1]).await;
    for machine in [6, 7] {
        let began = Instant::now();
        let fetch = || chain.rig.nodes[&machine].fetch_block(slot, [7; 32]);
        while !matches!(fetch().await, Err(Refusal::NotFound(_))) {
            assert!(began.elapsed() < PATIENCE, "node {machine} never says `not_found`");
        }
    }
}

#[tokio::test]
async fn a_spare_follows_through_its_primary_and_takes_over() {
    let mut chain = Chain::new();
    chain.add_epoch(&[0, 1, 2]);
    chain.rig.settings.spares = vec![key(7).public()];
    (0..3).for_each(|node| chain.start(node, node));
    chain.rig.settings.primary = Some(key(1).public());
    chain.rig.settings.entrypoint = vec![chain.rig.address(1)];
    chain.start(7, 7);
    until("it is fed", || chain.place(1).spares.len() == 1).await;
    chain.rig.until_ready().await;
    chain.rig.stop(1);
    chain.rig.nodes[&7].set_identity(Arc::new(key(1))).unwrap();
    chain.until_settled(&[0, 7, 2]).await;
    chain.lead_in_turn(&[(0, 0), (1, 7), (2, 2)]).await;
}

#[tokio::test]
async fn nodes_that_listen_on_every_interface_find_their_own_address() {
    let mut chain = Chain::new();
    chain.add_epoch(&[0, 1]);
    // The kernel hands these ports to no other test's socket.
    let ports = 2000 + (std::process::id() % 3000 * 2) as u16..10_000;
    let mut free = (ports.map(|port| SocketAddr::from(([0; 4], port))))
        .filter(|at| std::net::TcpListener::bind(at).and(std::net::UdpSocket::bind(at)).is_ok());
    let listens = [(); 2].map(|()| free.next().unwrap());
    let reached_at = listens.map(|it| SocketAddr::from(([127, 0, 0, 1], it.port())));
    for (machine, listen) in listens.into_iter().enumerate() {
        let host = Host { signer: Some(Arc::new(key(machine))), ..Host::default() };
        let data_dir = chain.rig.folder.path().join(machine.to_string());
        let entrypoint = vec![reached_at[0]];
        let settings = Settings { listen, data_dir, entrypoint, ..chain.rig.settings.clone() };
        chain.rig.nodes.insert(machine, Node::start_with(settings, host).unwrap());
        chain.call_as_host(machine);
    }
    let sends_to_both = |node: &Node| {
        reached_at.iter().all(|at| node.members(chain.tip).iter().any(|it| it.1 == Some(*at)))
    };
    until("each has found both", || chain.rig.nodes.values().all(sends_to_both)).await;
}

#[tokio::test]
async fn without_a_list_a_starter_does_not_catch_up_from_a_replaced_primary() {
    let mut chain = Chain::new();
    chain.add_epoch(&[0, 1]);
    (0..2).for_each(|node| chain.start(node, node));
    chain.until_settled(&[0, 1]).await;
    chain.start(2, 1);
    chain.rig.until_role(2, "spare").await;
    chain.rig.until_ready().await;
    chain.rig.take_over(2, 1);
    chain.until_settled(&[0, 2]).await;
    (0..3).for_each(|node| chain.rig.stop(node));

    // It takes connections, and answers none.
    let _silent = std::net::TcpListener::bind(chain.rig.address(2)).unwrap();
    (0..2).for_each(|node| chain.start(node, node));
    chain.rig.until_unready_for(0, crate::recall::AWAITS_TAKEOVER).await;
}

/// Bug 10320.
#[tokio::test]
async fn an_entrypoint_that_has_lost_its_disk_founds_no_second_cluster() {
    let mut chain = Chain::new();
    chain.add_epoch(&[0, 1, 2]);
    (0..3).for_each(|node| chain.start(node, node));
    chain.until_settled(&[0, 1, 2]).await;
    (0..3).for_each(|node| chain.rig.stop(node));
    (0..2).for_each(|it| {
        std::fs::remove_dir_all(chain.rig.folder.path().join(it.to_string())).unwrap()
    });
    // What the two learn of each other must not pass for the members at their next start.
    for _ in 0..2 {
        (0..2).for_each(|node| chain.start(node, node));
        for node in 0..2 {
            chain.rig.until_unready_for(node, "of the cluster is silent").await;
        }
        (0..2).for_each(|node| chain.rig.stop(node));
    }
    (0..3).for_each(|node| chain.start(node, node));
    chain.until_settled(&[0, 1, 2]).await;
}

#[tokio::test]
async fn without_a_list_two_starters_of_four_wait_for_the_silent_members() {
    let mut chain = Chain::new();
    chain.add_epoch(&[0, 1, 2, 3]);
    (0..4).for_each(|node| chain.start(node, node));
    chain.until_settled(&[0, 1, 2, 3]).await;
    (0..4).for_each(|node| chain.rig.stop(node));

    // They take connections, and answer none.
    let _silent = [2, 3].map(|it| std::net::TcpListener::bind(chain.rig.address(it)).unwrap());
    (0..2).for_each(|node| chain.start(node, node));
    chain.rig.until_unready_for(0, "of the cluster is silent").await;
}
