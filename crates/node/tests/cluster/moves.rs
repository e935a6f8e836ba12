//! Members that move, spares that take over, and those who may do neither.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_node::proto::MemberStatus;
use keelway_node::{NodeError, Settings, Start};
use keelway_peers::StakeChange;
use keelway_peers::net::{Greeting, Postscript, Protocol, Role};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, UdpSocket};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::cuttable::proxy;
use crate::rig::{
    Block, PATIENCE, Rig, TIP, delivered, endpoint, is_block, key, read_until, until,
};

pub fn greeting(member: usize, at: SocketAddr, takeover: u64) -> Greeting {
    Greeting {
        instance: 1,
        role: Role::Member { takeover },
        member: key(member).public().0,
        port: at.port(),
        slot: TIP,
        stakes: 0,
        sees_you_at: at.ip(),
        knows_you_at: None,
        moves: Vec::new(),
        postscript: Some(Postscript { ip: None, is_probe: false, spares: Vec::new() }),
        credentials: None,
    }
}

impl Rig {
    pub fn start_as(&mut self, node: usize, identity: usize, settings: Settings) {
        let started = self.try_start_as(node, identity, settings).unwrap();
        started.set_tip(Some(TIP));
        self.nodes.insert(node, started);
    }

    pub fn member(&self, node: usize) -> MemberStatus {
        self.nodes[&node].status().member.unwrap()
    }

    pub async fn until_role(&self, node: usize, role: &str) {
        until(&format!("node {node} says {role}"), || self.member(node).role == role).await;
    }

    pub async fn until_moved(&self, nodes: &[usize], count: u32) {
        let have_followed = || nodes.iter().all(|&node| self.member(node).moved_members == count);
        until("peers have followed", have_followed).await;
    }

    /// A disk that stalls makes the node say that the takeover is not stored, so it is asked again.
    pub fn take_over(&self, node: usize, identity: usize) -> MemberStatus {
        let since = Instant::now();
        loop {
            match self.nodes[&node].set_identity(Arc::new(key(identity))) {
                Err(NodeError::TakeoverNotStored(_)) if since.elapsed() < PATIENCE => {}
                outcome => return outcome.unwrap(),
            }
        }
    }

    /// Like [`Self::take_over`], for a node that may not have caught up.
    pub fn force_takeover(&self, node: usize, identity: usize) {
        let outcome = self.nodes[&node].force_identity(Arc::new(key(identity)));
        assert!(matches!(outcome, Ok(_) | Err(NodeError::TakeoverNotStored(_))), "{outcome:?}");
    }

    /// A node is ready once it can repair, which may be before its peers or its member send to it.
    async fn until_each_is_fed(&self) {
        let is_fed = |&node: &usize| {
            let feeds = |other: &usize| {
                let other = self.member(*other);
                other.role == "member" && other.spares.contains(&self.address(node).to_string())
            };
            self.member(node).role == "member" || self.nodes.keys().any(feeds)
        };
        until("each node is a member or is fed by one", || self.nodes.keys().all(is_fed)).await;
        let members = self.nodes.keys().copied().filter(|&it| self.member(it).role == "member");
        let members = Vec::from_iter(members);
        let has_moved =
            |&&it: &&usize| self.member(it).listed_address != self.address(it).to_string();
        self.until_moved(&members, members.iter().filter(has_moved).count() as u32).await;
    }

    /// Leads `slot` from `leader`. Every node must get the block, and datagrams that suffice for one.
    ///
    /// On a busy machine, repair can bring a relay a set first, which it then does not pass on. So
    /// blocks of earlier slots follow until the tree has reached each node.
    pub async fn relays_to_all(&self, leader: usize, slot: u64) {
        self.until_ready().await;
        self.until_each_is_fed().await;
        let not_repaired = |node: usize| {
            let packets: u64 = self.nodes[&node].status().outcomes.values().sum();
            packets as i64 - self.counts(node).repair_fragments_received as i64
        };
        let mut unreached = Vec::from_iter(self.nodes.keys().map(|&node| (node, 0)));
        for behind in (0..120).step_by(4) {
            unreached.iter_mut().for_each(|(node, before)| *before = not_repaired(*node));
            let block = Block::new(slot - behind, 2, 0);
            self.nodes[&leader].submit_fragments(block.fragments()).await.unwrap();
            if behind == 0 {
                self.all_deliver(&block).await;
            }
            for _ in 0..200 {
                unreached.retain(|&(node, before)| not_repaired(node) < before + 64);
                if unreached.is_empty() {
                    return;
                }
                sleep(Duration::from_millis(10)).await;
            }
        }
        panic!("the tree does not reach these nodes: {unreached:?}");
    }

    /// Greets `peer` from the address `from`, as the member with node 2's key.
    async fn claim(&self, peer: usize, from: SocketAddr, takeover: u64) {
        let caller = endpoint(2).with_source(from.ip());
        let stream = caller.dial(self.address(peer)).await.unwrap();
        let connection = caller.open(stream, key(peer).public(), Protocol::Greeting).await.unwrap();
        let (mut sender, mut receiver) = connection.split::<Greeting, Greeting>();
        sender.send(&greeting(2, from, takeover)).await.unwrap();
        receiver.receive().await.unwrap();
    }

    /// Three members, and node 3 as the spare of node 2.
    pub async fn with_spare() -> Self {
        let mut rig = Self::new(3);
        rig.settings.spares = vec![key(3).public()];
        rig.settings.primary = Some(key(2).public());
        (0..4).for_each(|node| rig.start(node));
        until("the spare follows", || rig.member(2).spares.len() == 1).await;
        rig.until_ready().await;
        rig
    }
}

#[tokio::test]
async fn peers_follow_a_member_that_moves_and_moves_back() {
    let mut rig = Rig::running(3).await;
    rig.stop(2);
    rig.start_as(5, 2, rig.settings.clone());
    rig.until_moved(&[0, 1, 5], 1).await;
    rig.relays_to_all(0, TIP).await;

    rig.stop(5);
    rig.start(2);
    rig.until_moved(&[0, 1, 2], 0).await;
    rig.relays_to_all(0, TIP + 1).await;
}

#[tokio::test]
async fn members_that_move_together_or_restart_later_find_each_other() {
    let mut rig = Rig::running(4).await;
    for (node, new) in [(2, 6), (3, 7)] {
        rig.stop(node);
        rig.start_as(new, node, rig.settings.clone());
    }
    rig.until_moved(&[0, 1, 6, 7], 2).await;
    rig.stop(1);
    rig.start(1);
    rig.until_moved(&[1], 2).await;
    rig.relays_to_all(1, TIP).await;
}

#[tokio::test]
async fn a_second_node_with_the_same_key_takes_nothing() {
    let mut rig = Rig::running(3).await;
    rig.start_as(5, 2, rig.settings.clone());
    until("it follows the first", || rig.member(2).spares.len() == 1).await;
    assert_eq!([2, 5].map(|node| rig.member(node).role), ["member", "spare"]);
    rig.relays_to_all(0, TIP).await;
    rig.until_moved(&[0, 1, 2], 0).await;
    assert_eq!(rig.counts(5).relay_packets, 0);
}

#[tokio::test]
async fn a_spare_takes_over_from_a_dead_primary_and_its_consumer_misses_nothing() {
    let mut rig = Rig::with_spare().await;
    rig.relays_to_all(0, TIP).await;
    let mut consumer = rig.nodes[&3].subscribe(Start::Oldest).await.unwrap();
    rig.stop(2);
    let unfollowed = Block::new(TIP + 1, 2, 0);
    rig.nodes[&0].submit_fragments(unfollowed.fragments()).await.unwrap();

    assert_eq!(rig.take_over(3, 2).role, "member");
    rig.until_moved(&[0, 1], 1).await;
    let events = read_until(&mut consumer, is_block(TIP + 1)).await.unwrap();
    assert!(delivered(&events, TIP + 1) == unfollowed.bytes);
    rig.all_deliver(&unfollowed).await;
    rig.relays_to_all(3, TIP + 2).await;

    // The old primary comes back as it was, and must not take the identity back.
    rig.start(2);
    until("it follows", || rig.member(3).spares.len() == 1).await;
    rig.until_ready().await;
    rig.all_deliver(&unfollowed).await;
    assert_eq!([2, 3].map(|node| rig.member(node).role), ["spare", "member"]);
    rig.until_moved(&[0, 1], 1).await;
}

#[tokio::test]
async fn a_spare_follows_its_primary_to_a_new_address() {
    let mut rig = Rig::with_spare().await;
    rig.stop(2);
    rig.start_as(6, 2, rig.settings.clone());
    until("the spare follows", || rig.member(6).spares.len() == 1).await;
    rig.relays_to_all(0, TIP).await;
}

#[tokio::test]
async fn a_key_that_is_not_listed_learns_nothing_unless_its_primary_names_it() {
    let mut rig = Rig::new(3);
    (0..2).for_each(|node| rig.start(node));
    rig.start_as(6, 2, Settings { spares: vec![key(3).public()], ..rig.settings.clone() });
    rig.until_moved(&[0, 1], 1).await;
    let ask = async |caller: usize, primary: usize| {
        sleep(Duration::from_millis(150)).await;
        let caller = endpoint(caller);
        let stream = caller.dial(rig.address(0)).await.unwrap();
        let connection = caller.open(stream, key(0).public(), Protocol::Greeting).await.unwrap();
        let (mut sender, mut receiver) = connection.split::<Greeting, Greeting>();
        let call = Greeting { role: Role::Spare, ..greeting(primary, rig.address(8), 0) };
        sender.send(&call).await.unwrap();
        receiver.receive().await.ok().map(|(answer, _)| (answer.knows_you_at, answer.moves))
    };
    assert_eq!(ask(9, 2).await, None);
    assert_eq!(ask(9, 1).await, None);
    // A spare that is turned away, as when its primary is slow to confirm it, asks again.
    let told = async {
        loop {
            if let Some(answer) = ask(3, 2).await {
                break answer;
            }
        }
    };
    assert_eq!(timeout(PATIENCE, told).await.unwrap(), (Some(rig.address(6)), Vec::new()));
}

#[tokio::test]
async fn a_live_primary_becomes_the_spare_and_can_take_over_again() {
    let rig = Rig::with_spare().await;
    for (slot, new, old, moved) in [(TIP, 3, 2, 1), (TIP + 1, 2, 3, 0), (TIP + 2, 3, 2, 1)] {
        rig.take_over(new, 2);
        rig.until_moved(&[0, 1], moved).await;
        until("they have swapped", || rig.member(old).role == "spare").await;
        let old_address = rig.address(old).to_string();
        until("the old one follows", || rig.member(new).spares.contains(&old_address)).await;
        rig.relays_to_all(0, slot).await;
    }
}

#[tokio::test]
async fn a_spare_that_is_not_named_gets_nothing_and_a_key_without_a_place_is_refused() {
    let mut rig = Rig::running(2).await;
    rig.start_as(3, 3, Settings { primary: Some(key(1).public()), ..rig.settings.clone() });
    until("it has been refused", || rig.counts(1).refused_connections >= 3).await;
    assert!(rig.member(1).spares.is_empty() && rig.nodes[&3].readiness().is_err());

    let refusal = rig.nodes[&1].set_identity(Arc::new(key(9))).unwrap_err().to_string();
    assert!(refusal.contains("no line for this node"), "{refusal}");
    assert_eq!(rig.nodes[&1].status().identity, key(1).public().to_string());
}

/// Node 2 is hostile, and the third party takes connections but has no key.
#[tokio::test]
async fn a_member_can_not_aim_fragments_at_a_third_party() {
    let mut rig = Rig::new(3);
    (0..2).for_each(|node| rig.start(node));
    let victim = rig.address(8);
    let (calls, fragments) = (TcpListener::bind(victim).await, UdpSocket::bind(victim).await);
    // As through a proxy that the third party has left open.
    rig.claim(0, victim, u64::MAX).await;
    drop(calls.unwrap().accept().await.unwrap());
    sleep(Duration::from_millis(200)).await;

    rig.relays_to_all(0, TIP).await;
    assert_eq!(rig.member(0).moved_members, 0);
    assert!(timeout(Duration::from_millis(100), fragments.unwrap().recv(&mut [0])).await.is_err());
    assert_eq!(rig.member(0).differing_peers, [key(2).public().to_string()]);
}

/// Node 2 reports that node 1 has moved to another IP address with the same port, and passes
/// connections through from there, both ways. Neither victim answers at its listed address.
#[tokio::test]
async fn a_reported_address_that_passes_connections_through_is_not_followed() {
    let mut rig = Rig::new(3);
    let false_address = rig.address(8);
    let hidden =
        [0, 1].map(|node| SocketAddr::new(rig.address(node).ip(), false_address.port() + 1000));
    let liar = TcpListener::bind(rig.address(2)).await.unwrap();
    let proxy = TcpListener::bind(false_address).await.unwrap();
    let moves = vec![(key(1).public().0, false_address, 0)];
    let lie = Greeting { moves, ..greeting(2, rig.address(2), 0) };
    tokio::spawn(async move {
        while let Ok((stream, _)) = liar.accept().await {
            if let Ok(connection) = endpoint(2).answer(stream).await {
                let (mut sender, mut receiver) = connection.split::<Greeting, Greeting>();
                let _ = (receiver.receive().await, sender.send(&lie).await);
            }
        }
    });
    let (passed, mut has_passed) = watch::channel(0);
    tokio::spawn(async move {
        while let Ok((mut caller, from)) = proxy.accept().await {
            let (passed, to) = (passed.clone(), hidden[usize::from(from.ip() == hidden[0].ip())]);
            tokio::spawn(async move {
                let mut callee = endpoint(2).with_source(false_address.ip()).dial(to).await?;
                passed.send_modify(|count| *count += 1);
                copy_bidirectional(&mut caller, &mut callee).await
            });
        }
    });
    for node in [1, 0] {
        rig.start_as(
            node,
            node,
            Settings { peer_listen: Some(hidden[node]), ..rig.settings.clone() },
        );
    }
    // Node 0 acts on the report in one round after another.
    timeout(PATIENCE, has_passed.wait_for(|count| *count >= 2)).await.unwrap().unwrap();
    sleep(Duration::from_millis(300)).await;
    assert_eq!([0, 1].map(|node| rig.member(node).moved_members), [0, 0]);
}

#[tokio::test]
async fn a_second_spare_follows_the_spare_that_took_over() {
    let mut rig = Rig::new(3);
    (0..2).for_each(|node| rig.start(node));
    let spares = vec![key(3).public(), key(4).public()];
    rig.start_as(2, 2, Settings { spares, ..rig.settings.clone() });
    rig.settings.primary = Some(key(2).public());
    (3..5).for_each(|node| rig.start(node));
    until("both follow", || rig.member(2).spares.len() == 2).await;
    rig.relays_to_all(0, TIP).await;
    rig.stop(2);
    rig.take_over(3, 2);
    until("the other follows", || rig.member(3).spares == [rig.address(4).to_string()]).await;
    rig.relays_to_all(0, TIP + 1).await;
}

#[tokio::test]
async fn stakes_differ_only_once_they_are_in_force() {
    let mut rig = Rig::new(2);
    rig.start(0);
    let next_epoch = StakeChange { from_slot: TIP + 10, stake: Some(2) };
    rig.peers[0].stakes = [rig.peers[0].stakes[0], next_epoch].into();
    rig.write_list();
    rig.start(1);
    until("they have met", || (0..2).all(|node| rig.member(node).role == "member")).await;
    assert!((0..2).all(|node| rig.member(node).differing_peers.is_empty()));
    assert_eq!(rig.member(0).stakes_fingerprint, rig.member(1).stakes_fingerprint);
    rig.nodes.values().for_each(|node| _ = node.set_tip(Some(TIP + 10)));
    until("they differ", || (0..2).all(|node| rig.member(node).differing_peers.len() == 1)).await;
}

#[tokio::test]
async fn peers_whose_stakes_differ_are_named_until_they_reload() {
    let mut rig = Rig::running(2).await;
    assert_eq!(rig.member(0).stakes_fingerprint, rig.member(1).stakes_fingerprint);
    rig.peers[0].stakes[0].stake = Some(2);
    rig.write_list();
    rig.nodes[&0].reload().unwrap();
    assert_ne!(rig.member(0).stakes_fingerprint, rig.member(1).stakes_fingerprint);
    until("it is named", || rig.member(1).differing_peers == [key(0).public().to_string()]).await;
    rig.nodes[&1].reload().unwrap();
    until("they agree", || (0..2).all(|node| rig.member(node).differing_peers.is_empty())).await;
}

#[tokio::test]
async fn peers_leave_an_old_address_that_passes_connections_on() {
    let mut rig = Rig::running(3).await;
    rig.stop(2);
    let (tenant, cuts) =
        (TcpListener::bind(rig.address(2)).await.unwrap(), watch::Sender::default());
    rig.start_as(5, 2, rig.settings.clone());
    tokio::spawn(proxy(tenant, rig.address(5), cuts.subscribe()));
    rig.until_moved(&[0, 1], 1).await;
    rig.relays_to_all(0, TIP).await;
}

#[tokio::test]
async fn the_old_primary_of_a_list_of_one_follows_the_new_member() {
    let mut rig = Rig::new(1);
    (rig.settings.spares, rig.settings.primary) = (vec![key(3).public()], Some(key(0).public()));
    [0, 3].into_iter().for_each(|node| rig.start(node));
    rig.until_ready().await;
    rig.stop(0);
    rig.take_over(3, 0);
    let missed = Block::new(TIP, 2, 0);
    rig.nodes[&3].submit_fragments(missed.fragments()).await.unwrap();
    rig.start(0);
    rig.until_role(0, "spare").await;
    rig.all_deliver(&missed).await;

    rig.stop(3);
    until("it says that it is cut off", || rig.nodes[&0].readiness().is_err()).await;
}

#[tokio::test]
async fn the_only_member_is_ready_while_its_next_key_is_listed_too() {
    let mut rig = Rig::new(2);
    rig.peers[1].address = rig.peers[0].address;
    let change = |stake| StakeChange { from_slot: TIP + 10, stake };
    rig.peers[0].stakes = [rig.peers[0].stakes[0], change(None)].into();
    rig.peers[1].stakes = [change(Some(1))].into();
    rig.write_list();
    rig.start(0);
    rig.until_ready().await;
    rig.until_role(0, "member").await;
    rig.take_over(0, 1);
    let block = Block::new(TIP, 2, 0);
    rig.nodes[&0].submit_fragments(block.fragments()).await.unwrap();
    rig.all_deliver(&block).await;
}

#[tokio::test]
async fn a_spare_finds_a_primary_that_is_back_at_its_listed_address() {
    let mut rig = Rig::with_spare().await;
    rig.stop(2);
    rig.start_as(6, 2, rig.settings.clone());
    until("the spare follows", || rig.member(6).spares.len() == 1).await;
    [6, 0, 1].into_iter().for_each(|node| rig.stop(node));
    let without_spares = Settings { spares: Vec::new(), ..rig.settings.clone() };
    (0..2).for_each(|node| rig.start_as(node, node, without_spares.clone()));
    rig.start(2);
    until("the spare follows", || rig.member(2).spares.len() == 1).await;
}

#[tokio::test]
async fn the_last_member_to_move_finds_the_others_where_they_were() {
    let mut rig = Rig::running(2).await;
    rig.stop(0);
    rig.start_as(5, 0, rig.settings.clone());
    rig.until_moved(&[1], 1).await;
    rig.stop(1);
    let folder = |node: usize| rig.folder.path().join(node.to_string());
    std::fs::rename(folder(1), folder(6)).unwrap();
    rig.start_as(6, 1, rig.settings.clone());
    rig.until_moved(&[5, 6], 2).await;
    rig.relays_to_all(5, TIP).await;
}

#[tokio::test]
async fn a_spare_can_not_aim_its_primarys_stream_at_a_third_party() {
    let mut rig = Rig::new(2);
    (rig.settings.spares, rig.settings.primary) = (vec![key(3).public()], Some(key(1).public()));
    (0..2).for_each(|node| rig.start(node));
    let calls = TcpListener::bind(rig.address(8)).await.unwrap();
    rig.start_as(3, 3, Settings { advertise: Some(rig.address(8)), ..rig.settings.clone() });
    // The second call shows that the first has failed.
    for _ in 0..2 {
        timeout(PATIENCE, calls.accept()).await.unwrap().unwrap();
    }
    assert_eq!(rig.member(3).announced_address, rig.address(8).to_string());
    assert!(rig.member(1).spares.is_empty());
    let is_named = || rig.member(1).unreached_spares == [rig.address(8).to_string()];
    until("the status names it", is_named).await;
}

#[tokio::test]
async fn a_fifth_spare_is_named_as_unfed_until_another_leaves() {
    let mut rig = Rig::new(1);
    let spares = (1..6).map(|node| key(node).public()).collect();
    rig.start_as(0, 0, Settings { spares, ..rig.settings.clone() });
    rig.settings.primary = Some(key(0).public());
    (1..6).for_each(|node| rig.start(node));
    let counts = |it: MemberStatus| (it.spares.len(), it.unfed_spares.len());
    until("one is unfed", || counts(rig.member(0)) == (4, 1)).await;
    rig.stop(1);
    until("all are fed", || counts(rig.member(0)) == (4, 0)).await;
}

#[tokio::test]
async fn a_member_lacks_stake_only_outside_its_lines_slots() {
    let mut rig = Rig::new(2);
    let change = |from_slot, stake| StakeChange { from_slot, stake };
    rig.peers[1].stakes = [change(TIP + 1, Some(0)), change(TIP + 2, None)].into();
    rig.write_list();
    rig.start(1);
    for (tip, lacks_stake) in [(TIP, true), (TIP + 1, false), (TIP + 2, true)] {
        rig.nodes[&1].set_tip(Some(tip));
        assert_eq!(rig.member(1).lacks_stake, lacks_stake, "{tip}");
    }
}
