//! What one peer or a stranger can make the server spend, at the cost of the others.

use std::io::ErrorKind;
use std::iter::repeat_n;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream};
use keelway_fragment::Schedule;
use keelway_log::{Log, Options, SimDisk};
use keelway_peers::net::{Directory, Endpoint, Membership};
use keelway_peers::{Call, Counter, Counters, Peer, PeerList, Proof, Request};
use keelway_repair::local::{Chain, LocalLog};
use keelway_repair::net::{Host, Parts, Service};
use keelway_repair::{Readiness, View};
use keelway_signature::Keypair;
use keelway_stream::archive::Archive;
use keelway_transfer::draft::{Draft, Drafts};
use keelway_types::SlotSet;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;

/// A node whose owners never finish with what they are fed.
struct BusyHost {
    log: LocalLog,
    fed: Arc<AtomicUsize>,
}

impl Host for BusyHost {
    fn log(&self) -> &LocalLog {
        &self.log
    }

    fn chain(&self) -> Chain {
        Chain { schedule: Arc::new(Schedule::from_leaders([])), version: 7 }
    }

    async fn view(&self, _: SlotSet, _: View) -> Option<View> {
        std::future::pending().await
    }

    fn drafts(&self) -> Drafts {
        unreachable!("it fetches nothing")
    }

    async fn log_late(&self, _: Arc<Draft>, _: &Arc<Service<Self>>) -> bool {
        false
    }

    fn commits(&self) -> watch::Receiver<()> {
        watch::channel(()).1
    }

    async fn ingest_sets(&self, _: Vec<keelway_fragment::SignedSet>) {}

    async fn ingest(&self, _: Vec<Bytes>) {
        self.fed.fetch_add(1, Relaxed);
        std::future::pending().await
    }
}

fn key(node: u16) -> Keypair {
    Keypair::from_seed(std::array::from_fn(|at| node.to_le_bytes()[at % 2]))
}

fn endpoint(node: u16) -> Endpoint {
    Endpoint::new(Arc::new(key(node)), 7)
}

/// Node 0 of three, which are all listed at 127.0.0.1.
struct Served {
    address: SocketAddr,
    fed: Arc<AtomicUsize>,
    counters: Arc<Counters>,
}

impl Served {
    async fn start() -> Self {
        Self::with_more_peers([]).await
    }

    /// Also lists one peer at each of `addresses`, as node 3 and up.
    async fn with_more_peers(addresses: impl IntoIterator<Item = [u8; 4]>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (fed, counters) = Default::default();
        let served = Self { address: listener.local_addr().unwrap(), fed, counters };
        let addresses = [[127, 0, 0, 1]; 3].into_iter().chain(addresses);
        let peer = |(node, ip)| Peer::new(key(node).public(), (ip, node + 1).into(), 1);
        let list = PeerList::new((0..).zip(addresses).map(peer).collect()).unwrap();
        let log = Log::open(Arc::new(SimDisk::new(1)), Options::new(7, 1 << 20)).unwrap();
        let service = Service::new(
            Parts {
                host: BusyHost {
                    log: LocalLog::new(Archive::new(log.reader())),
                    fed: served.fed.clone(),
                },
                directory: Directory::new(
                    Membership::new(endpoint(0), list.into()),
                    served.address,
                )
                .unwrap(),
                readiness: watch::Sender::new(Readiness::Ready),
                serve_bytes_per_s: 1 << 20,
                counters: served.counters.clone(),
            },
            || 0,
        );
        tokio::spawn(service.run(listener));
        served
    }

    /// Returns once node 2 has been served, so the server has seen all that came before.
    async fn serve_another_peer(&self) {
        let (mut sender, mut receiver) =
            endpoint(2).connect(endpoint(0).identity(), self.address).await.unwrap();
        let request = Request::Proofs { slot: 1, kinds: 1 };
        sender.send(&Call { id: 0, request }).await.unwrap();
        receiver.receive().await.unwrap();
    }

    /// A connection that says nothing.
    async fn connect_from(&self, ip: [u8; 4]) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((ip, 0).into()).unwrap();
        socket.connect(self.address).await.unwrap()
    }

    /// Whether a slow handshake from node 1 outlasts a connection from each of `flood`.
    async fn keeps_a_distant_peer_through(&self, flood: impl Iterator<Item = [u8; 4]>) -> bool {
        let distant = self.connect_from([127, 0, 0, 1]).await.into_std().unwrap();
        let mut held = Vec::new();
        for ip in flood {
            held.push(self.connect_from(ip).await);
        }
        self.serve_another_peer().await;
        distant.peek(&mut [0]).map_err(|error| error.kind()) == Err(ErrorKind::WouldBlock)
    }
}

#[tokio::test]
async fn new_connections_do_not_free_a_peer_of_its_unfinished_requests() {
    let served = Served::start().await;
    let request = Request::TakeProof(Proof { kind: 0, fragments: Vec::new() });
    for _ in 0..12 {
        let (mut sender, _receiver) =
            endpoint(1).connect(endpoint(0).identity(), served.address).await.unwrap();
        sender.send(&Call { id: 0, request: request.clone() }).await.unwrap();
        served.serve_another_peer().await;
    }
    assert_eq!(served.fed.load(Relaxed), 3);
}

#[tokio::test]
async fn peers_with_many_long_calls_waiting_do_not_turn_out_one_with_a_single_call() {
    let served = Served::with_more_peers([[127, 0, 0, 1]; 20]).await;
    let call_from = async |node, fragments| {
        let (mut sender, receiver) =
            endpoint(node).connect(key(0).public(), served.address).await.unwrap();
        let proof = Proof { kind: 0, fragments: vec![vec![0; 1400].into(); fragments] };
        sender.send(&Call { id: 0, request: Request::TakeProof(proof) }).await.unwrap();
        served.serve_another_peer().await;
        (sender, receiver)
    };
    // The owners never finish with these, so all later proofs wait.
    let mut held: Vec<_> = stream::iter(3..23).then(|node| call_from(node, 0)).collect().await;
    let (_sender, mut honest) = call_from(1, 134).await;
    for node in (3..23).flat_map(|node| [node; 2]) {
        held.push(call_from(node, 134).await);
    }
    let mut waiting = held[20..].iter_mut().map(|(_, it)| it.receive().now_or_never().is_none());
    assert!(waiting.any(|is_waiting| !is_waiting), "room ran out");
    assert!(honest.receive().now_or_never().is_none());
}

#[tokio::test]
async fn strangers_do_not_turn_out_a_distant_peers_handshake() {
    let served = Served::start().await;
    let distant = TcpStream::connect(served.address).await.unwrap().into_std().unwrap();
    let mut strangers = Vec::new();
    for _ in 0..200 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        strangers.push(socket.connect(served.address).await.unwrap());
    }
    served.serve_another_peer().await;
    assert!(served.counters.get(Counter::RefusedConnections) >= 200 - 128);
    assert_eq!(distant.peek(&mut [0]).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
}

#[tokio::test]
async fn a_listed_address_turns_out_only_its_own_handshakes() {
    for peers_there in [1, 2000] {
        let served = Served::with_more_peers(vec![[127, 0, 0, 2]; peers_there]).await;
        assert!(served.keeps_a_distant_peer_through(repeat_n([127, 0, 0, 2], 300)).await);
    }
}

#[tokio::test]
async fn all_peers_of_one_address_get_in_at_once() {
    const PEERS: u16 = 2500;
    let served = Served::with_more_peers(repeat_n([127, 0, 0, 1], PEERS.into())).await;
    let connect = async |node| {
        let (mut sender, mut receiver) =
            endpoint(node).connect(key(0).public(), served.address).await.unwrap();
        sender.send(&Call { id: 0, request: Request::Proofs { slot: 1, kinds: 1 } }).await.unwrap();
        receiver.receive().await.unwrap();
    };
    stream::iter(3..3 + PEERS).for_each_concurrent(100, connect).await;
    assert_eq!(served.counters.get(Counter::RefusedConnections), 0);
}
