//! A node starts while members that have moved are out of its reach.

use std::net::{IpAddr, SocketAddr};

use keelway_node::Settings;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::cuttable::proxy;
use crate::rig::{Block, Rig, TIP, key, until};

const STARTER: usize = 0;
const PRIMARY: usize = 1;
const SUCCESSOR: usize = 2;
pub const AWAITS_TAKEOVER: &str = "took a member's key over";

impl Rig {
    /// The node must not be ready before it gives this cause.
    pub async fn until_unready_for(&self, node: usize, cause: &str) {
        let says_it = || self.nodes[&node].readiness().expect_err("it is ready").contains(cause);
        until(&format!("it says {cause:?}"), says_it).await;
    }
}

/// Each node names the address of a proxy, which takes no datagram. So a cut stops everything.
struct Net {
    rig: Rig,
    cuts: watch::Sender<Vec<[IpAddr; 2]>>,
}

impl Net {
    /// Only these machines get a proxy. The ports of the others are closed.
    async fn new(members: usize, machines: &[usize]) -> Self {
        let mut net = Self { rig: Rig::new(members), cuts: watch::Sender::default() };
        let bound = net.rig.peers.clone();
        net.rig.peers.iter_mut().for_each(|it| it.address.set_port(it.address.port() + 2000));
        net.rig.write_list();
        net.rig.peers = bound;
        for &machine in machines {
            let [inside, named] = net.addresses(machine);
            let listener = TcpListener::bind(named).await.unwrap();
            tokio::spawn(proxy(listener, inside, net.cuts.subscribe()));
        }
        net
    }

    fn addresses(&self, machine: usize) -> [SocketAddr; 2] {
        let own = self.rig.address(machine);
        [1000, 2000].map(|ports| (own.ip(), own.port() + ports).into())
    }

    fn start(&mut self, machine: usize, identity: usize) {
        let [peer_listen, advertise] = self.addresses(machine).map(Some);
        let settings = Settings { peer_listen, advertise, ..self.rig.settings.clone() };
        self.rig.start_as(machine, identity, settings);
    }

    /// Restarts the nodes at their listed addresses. The `moved` ones run on behind a cut, and get a block.
    async fn restart_without(&mut self, moved: &[usize]) {
        let others = self.rig.nodes.keys().copied().filter(|it| !moved.contains(it));
        let others = Vec::from_iter(others);
        others.iter().for_each(|&node| self.rig.stop(node));
        let pairs = moved.iter().flat_map(|&one| others.iter().map(move |&two| [one, two]));
        let ips = pairs.map(|it| it.map(|node| self.rig.address(node).ip()));
        self.cuts.send_replace(ips.collect());
        let block = Block::new(TIP - 10, 1, 0);
        self.rig.nodes[&moved[0]].submit_fragments(block.fragments()).await.unwrap();
        self.rig.all_deliver(&block).await;
        others.iter().for_each(|&node| self.start(node, node));
    }

    async fn until_starter_is_ready(&self) {
        until("it is ready", || self.rig.nodes[&STARTER].readiness().is_ok()).await;
    }

    /// Of two members, one has failed over. The other starts again together with the old primary.
    async fn with_a_replaced_primary() -> Self {
        let mut net = Self::new(2, &[STARTER, PRIMARY, SUCCESSOR]).await;
        net.rig.settings.spares = vec![key(SUCCESSOR).public()];
        net.rig.settings.primary = Some(key(PRIMARY).public());
        (0..3).for_each(|node| net.start(node, node));
        net.rig.until_ready().await;
        net.rig.until_role(PRIMARY, "member").await;
        net.rig.take_over(SUCCESSOR, PRIMARY);
        net.rig.until_moved(&[STARTER], 1).await;
        net.restart_without(&[SUCCESSOR]).await;
        net.rig.until_unready_for(STARTER, AWAITS_TAKEOVER).await;
        net
    }
}

#[tokio::test]
async fn a_starter_waits_for_the_node_that_took_over_through_further_restarts() {
    let mut net = Net::with_a_replaced_primary().await;
    net.rig.stop(STARTER);
    net.start(STARTER, STARTER);
    net.rig.until_unready_for(STARTER, AWAITS_TAKEOVER).await;
    net.cuts.send_replace(Vec::new());
    net.until_starter_is_ready().await;
    assert_eq!(net.rig.blocks(STARTER).await, 1);
}

#[tokio::test]
async fn a_later_takeover_ends_the_wait_for_a_silent_one() {
    let net = Net::with_a_replaced_primary().await;
    net.rig.force_takeover(PRIMARY, PRIMARY);
    net.until_starter_is_ready().await;
}

#[tokio::test]
async fn a_cold_start_ends_the_wait_for_a_silent_takeover() {
    let mut net = Net::with_a_replaced_primary().await;
    net.rig.stop(STARTER);
    net.rig.settings.cold_start = true;
    net.start(STARTER, STARTER);
    net.until_starter_is_ready().await;
}

#[tokio::test]
async fn a_closed_port_at_a_members_old_address_does_not_show_that_it_is_down() {
    let places = [0, 1, 4, 5];
    let mut net = Net::new(4, &places).await;
    places.into_iter().zip(0..).for_each(|(machine, member)| net.start(machine, member));
    net.rig.until_moved(&places, 2).await;
    net.rig.until_ready().await;
    net.restart_without(&[4, 5]).await;
    net.rig.until_unready_for(STARTER, "50% of the cluster is silent").await;
    net.cuts.send_replace(Vec::new());
    net.until_starter_is_ready().await;
    assert_eq!(net.rig.blocks(STARTER).await, 1);
}

#[tokio::test]
async fn a_closed_port_at_the_node_that_took_over_does_not_let_the_replaced_one_speak_for_it() {
    let mut rig = Rig::new(2);
    rig.start(STARTER);
    rig.start_as(SUCCESSOR, PRIMARY, rig.settings.clone());
    rig.until_ready().await;
    rig.take_over(SUCCESSOR, PRIMARY);
    let file = rig.folder.path().join(format!("{STARTER}/addresses"));
    let is_stored = || std::fs::read_to_string(&file).is_ok_and(|it| it.contains("takeover"));
    until("the starter has stored the takeover", is_stored).await;
    [STARTER, SUCCESSOR].into_iter().for_each(|node| rig.stop(node));
    [STARTER, PRIMARY].into_iter().for_each(|node| rig.start(node));
    rig.until_unready_for(STARTER, AWAITS_TAKEOVER).await;
    rig.force_takeover(PRIMARY, PRIMARY);
    rig.until_ready().await;
}
