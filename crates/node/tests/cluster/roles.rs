//! Which of two nodes with one key says that it is the member, when links fail and nodes restart.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_node::{NodeError, Settings};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::rig::{Block, Rig, TIP, key, until};

const PRIMARY: usize = 2;
const SPARE: usize = 3;
const PROMISED: Duration = Duration::from_secs(5);

/// Three members and a spare. Their TCP goes through proxies, which can cut any pair apart.
struct Cuttable {
    rig: Rig,
    cuts: watch::Sender<Vec<[IpAddr; 2]>>,
}

impl Cuttable {
    async fn new() -> Self {
        let mut rig = Rig::new(3);
        rig.settings.spares = vec![key(SPARE).public()];
        rig.settings.primary = Some(key(PRIMARY).public());
        let mut net = Self { rig, cuts: watch::Sender::default() };
        for node in 0..4 {
            let listener = TcpListener::bind(net.rig.address(node)).await.unwrap();
            tokio::spawn(proxy(listener, net.behind_proxy(node), net.cuts.subscribe()));
            net.start_as(node, node);
        }
        net.rig.until_ready().await;
        net.until_roles(["member", "spare"]).await;
        net
    }

    fn behind_proxy(&self, node: usize) -> SocketAddr {
        let address = self.rig.address(node);
        (address.ip(), address.port() + 1000).into()
    }

    fn start_as(&mut self, node: usize, identity: usize) {
        let peer_listen = Some(self.behind_proxy(node));
        self.rig.start_as(node, identity, Settings { peer_listen, ..self.rig.settings.clone() });
    }

    fn restart_with_the_members_key(&mut self, node: usize) {
        self.rig.stop(node);
        self.start_as(node, PRIMARY);
    }

    /// Cuts the primary off from these nodes, and from no others.
    fn cut_primary_from(&self, nodes: &[usize]) {
        let pair = |&node: &usize| [PRIMARY, node].map(|node| self.rig.address(node).ip());
        self.cuts.send_replace(nodes.iter().map(pair).collect());
    }

    async fn fail_over(&self) {
        self.rig.nodes[&SPARE].set_identity(Arc::new(key(PRIMARY))).unwrap();
        self.rig.until_moved(&[0, 1], 1).await;
    }

    fn roles(&self) -> [String; 2] {
        [PRIMARY, SPARE].map(|node| self.rig.member(node).role)
    }

    async fn until_roles(&self, roles: [&str; 2]) {
        until(&format!("the roles are {roles:?}"), || self.roles() == roles).await;
    }

    /// Watches for several rounds of greetings.
    async fn primary_never_says_member(&self) {
        let since = Instant::now();
        while since.elapsed() < Duration::from_secs(3) {
            assert_ne!(self.rig.member(PRIMARY).role, "member");
            sleep(Duration::from_millis(5)).await;
        }
    }
}

/// The node sees each connection come from its caller's own IP address.
async fn proxy(listener: TcpListener, node: SocketAddr, cuts: watch::Receiver<Vec<[IpAddr; 2]>>) {
    while let Ok((mut caller, from)) = listener.accept().await {
        let (mut cuts, ends) = (cuts.clone(), [from.ip(), node.ip()]);
        tokio::spawn(async move {
            let carry = async {
                let socket = TcpSocket::new_v4()?;
                socket.bind((from.ip(), 0).into())?;
                copy_bidirectional(&mut caller, &mut socket.connect(node).await?).await
            };
            let is_cut = |cuts: &Vec<_>| cuts.contains(&ends) || cuts.contains(&[ends[1], ends[0]]);
            tokio::select! {
                biased;
                _ = async { cuts.wait_for(is_cut).await.is_ok() } => {}
                _ = carry => {}
            }
        });
    }
}

#[tokio::test]
async fn a_running_spare_never_promotes_itself() {
    let mut net = Cuttable::new().await;
    net.fail_over().await;
    net.until_roles(["spare", "member"]).await;
    net.cut_primary_from(&[SPARE]);
    net.primary_never_says_member().await;
    assert_eq!(net.roles(), ["spare", "member"]);
    net.rig.stop(SPARE);
    net.primary_never_says_member().await;
}

#[tokio::test]
async fn a_primary_that_restarts_out_of_the_members_reach_becomes_a_spare() {
    let mut net = Cuttable::new().await;
    net.fail_over().await;
    net.cut_primary_from(&[SPARE]);
    net.restart_with_the_members_key(PRIMARY);
    net.primary_never_says_member().await;
    net.until_roles(["spare", "member"]).await;
    net.rig.until_moved(&[0, 1], 1).await;
}

#[tokio::test]
async fn a_primary_learns_of_a_takeover_from_its_peers_alone() {
    let net = Cuttable::new().await;
    net.cut_primary_from(&[SPARE]);
    net.fail_over().await;
    net.until_roles(["spare", "member"]).await;
}

#[tokio::test]
async fn a_takeover_outranks_an_earlier_one_after_a_restart() {
    let mut net = Cuttable::new().await;
    net.rig.nodes[&PRIMARY].set_identity(Arc::new(key(PRIMARY))).unwrap();
    net.cut_primary_from(&[0, 1, SPARE]);
    let is_cut_off = || net.rig.nodes[&PRIMARY].readiness().is_err_and(|it| it.contains("cut off"));
    timeout(PROMISED, until("it says so", is_cut_off)).await.unwrap();
    net.fail_over().await;
    net.restart_with_the_members_key(SPARE);
    net.until_roles(["member", "member"]).await;

    net.cut_primary_from(&[0, 1]);
    timeout(PROMISED, net.until_roles(["spare", "member"])).await.unwrap();
    net.cut_primary_from(&[]);
    net.rig.relays_to_all(0, TIP).await;
    assert_eq!(net.roles(), ["spare", "member"]);
}

#[tokio::test]
async fn a_takeover_has_its_room_in_advance_and_is_stored_once_it_can_be() {
    let net = Cuttable::new().await;
    let file = net.rig.folder.path().join(format!("{SPARE}/takeover"));
    let text = || std::fs::read_to_string(&file).unwrap_or_default();
    until("the file has its block", || text().len() == 4096).await;

    std::fs::remove_file(&file).unwrap();
    std::fs::create_dir(&file).unwrap();
    net.fail_over().await;
    std::fs::remove_dir(&file).unwrap();
    until("it is stored", || text().starts_with(&key(PRIMARY).public().to_string())).await;
}

#[tokio::test]
async fn a_node_that_has_not_caught_up_takes_over_only_if_forced() {
    let mut rig = Rig::running(3).await;
    // Its primary does not name it, so it can't catch up.
    let settings = Settings { primary: Some(key(PRIMARY).public()), ..rig.settings.clone() };
    let spare = rig.try_start(SPARE, settings).unwrap();
    let refusal = || match spare.set_identity(Arc::new(key(PRIMARY))) {
        Err(NodeError::NotCaughtUp(cause)) => cause,
        other => panic!("{other:?}"),
    };
    assert!(refusal().contains("tip"));
    spare.set_tip(Some(TIP));
    until("it has tried its primary", || refusal().contains("no peer")).await;
    assert_eq!(spare.status().identity, key(SPARE).public().to_string());

    spare.force_identity(Arc::new(key(PRIMARY))).unwrap();
    rig.nodes.insert(SPARE, spare);
    rig.until_moved(&[0, 1], 1).await;
}

#[tokio::test]
async fn a_block_that_only_a_demoted_primary_holds_spreads() {
    let mut net = Cuttable::new().await;
    net.rig.stop(PRIMARY);
    let block = Block::new(TIP - 10, 2, 0);
    net.rig.preload(PRIMARY, &[&block]).await;
    net.fail_over().await;
    net.start_as(PRIMARY, PRIMARY);
    net.rig.all_deliver(&block).await;
    assert_eq!(net.roles(), ["spare", "member"]);
}

#[tokio::test]
async fn a_spare_is_not_ready_while_its_primary_is_cut_off() {
    let net = Cuttable::new().await;
    net.cut_primary_from(&[0, 1]);
    let is_cut_off = || net.rig.nodes[&SPARE].readiness().is_err_and(|it| it.contains("cut off"));
    until("the spare says so", is_cut_off).await;
    net.cut_primary_from(&[]);
    net.rig.until_ready().await;
}

#[tokio::test]
async fn a_spare_is_not_ready_while_its_primary_is_behind() {
    let (net, later) = (Cuttable::new().await, TIP + 100);
    (0..2).for_each(|node| _ = net.rig.nodes[&node].set_tip(Some(later)));
    net.rig.nodes[&0].submit_fragments(Block::new(later, 1, 0).fragments()).await.unwrap();
    let says_why = || net.rig.nodes[&SPARE].readiness().is_err_and(|it| it.contains("primary"));
    until("the spare says so", says_why).await;
    net.rig.nodes.values().for_each(|node| _ = node.set_tip(Some(later)));
    net.rig.until_ready().await;
}

#[tokio::test]
async fn the_status_names_a_peer_that_fails_and_times_one_that_answers() {
    let mut rig = Rig::running(3).await;
    rig.stop(2);
    let report = |peer: usize| {
        let reports = rig.nodes[&0].status().peer_reports;
        reports
            .into_iter()
            .find(|it| it.identity == key(peer).public().to_string())
            .unwrap_or_default()
    };
    until("it is named", || report(2).failures > 1 && report(1).answer_us > 0).await;
    assert_eq!(report(2).address, rig.address(2).to_string());
    assert!(!report(2).last_failure.is_empty());
}
