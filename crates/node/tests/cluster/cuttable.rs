//! Nodes whose TCP goes through proxies, which can cut any pair apart.

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use keelway_node::Settings;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::rig::{Rig, key, until};

pub const PRIMARY: usize = 2;
pub const SPARE: usize = 3;
/// These have a proxy, and run only if a test starts them.
pub const SECOND_SPARE: usize = 4;
pub const TWIN: usize = 5;

/// Three members and a spare.
pub struct Cuttable {
    pub rig: Rig,
    cuts: watch::Sender<Vec<[IpAddr; 2]>>,
    /// What the port that peers know is above the one that takes fragments.
    port_offset: u16,
}

impl Cuttable {
    pub async fn new() -> Self {
        Self::with_port_offset(0).await
    }

    /// Every datagram is lost, so blocks spread only by repair.
    pub async fn without_udp() -> Self {
        Self::with_port_offset(2000).await
    }

    async fn with_port_offset(port_offset: u16) -> Self {
        let mut rig = Rig::new(3);
        rig.settings.spares = vec![key(SPARE).public(), key(SECOND_SPARE).public()];
        rig.settings.primary = Some(key(PRIMARY).public());
        let mut net = Self { rig, cuts: watch::Sender::default(), port_offset };
        let (bound, known) = (net.rig.peers.clone(), [0, 1, PRIMARY].map(|it| net.address(it)));
        net.rig.peers.iter_mut().zip(known).for_each(|(peer, address)| peer.address = address);
        net.rig.write_list();
        net.rig.peers = bound;
        for node in 0..=TWIN {
            let listener = TcpListener::bind(net.address(node)).await.unwrap();
            tokio::spawn(proxy(listener, net.above(node, 1000), net.cuts.subscribe()));
        }
        (0..=SPARE).for_each(|node| net.start_as(node, node));
        net.rig.until_ready().await;
        net.until_roles(["member", "spare"]).await;
        net
    }

    /// Where peers reach the node.
    pub fn address(&self, node: usize) -> SocketAddr {
        self.above(node, self.port_offset)
    }

    fn above(&self, node: usize, ports: u16) -> SocketAddr {
        let address = self.rig.address(node);
        (address.ip(), address.port() + ports).into()
    }

    pub fn start_as(&mut self, node: usize, identity: usize) {
        let settings = Settings {
            peer_listen: Some(self.above(node, 1000)),
            advertise: (self.port_offset > 0).then(|| self.address(node)),
            ..self.rig.settings.clone()
        };
        self.rig.start_as(node, identity, settings);
    }

    pub fn restart_with_the_members_key(&mut self, node: usize) {
        self.rig.stop(node);
        self.start_as(node, PRIMARY);
    }

    /// Cuts one side off from the other, and ends all other cuts.
    pub fn cut(&self, side: &[usize], other: &[usize]) {
        let pairs = side.iter().flat_map(|&one| other.iter().map(move |&two| [one, two]));
        self.cuts.send_replace(pairs.map(|it| it.map(|node| self.address(node).ip())).collect());
    }

    pub fn cut_primary_from(&self, nodes: &[usize]) {
        self.cut(&[PRIMARY], nodes);
    }

    pub async fn fail_over(&self) {
        self.rig.take_over(SPARE, PRIMARY);
        self.rig.until_moved(&[0, 1], 1).await;
    }

    pub fn roles(&self) -> [String; 2] {
        [PRIMARY, SPARE].map(|node| self.rig.member(node).role)
    }

    pub async fn until_roles(&self, roles: [&str; 2]) {
        until(&format!("the roles are {roles:?}"), || self.roles() == roles).await;
    }

    /// Watches for several rounds of greetings.
    pub async fn primary_never_says_member(&self) {
        let since = Instant::now();
        while since.elapsed() < Duration::from_secs(3) {
            assert_ne!(self.rig.member(PRIMARY).role, "member");
            sleep(Duration::from_millis(5)).await;
        }
    }
}

/// The node sees each connection come from its caller's own IP address.
pub async fn proxy(
    listener: TcpListener,
    node: SocketAddr,
    cuts: watch::Receiver<Vec<[IpAddr; 2]>>,
) {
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
