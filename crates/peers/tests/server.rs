//! What one peer or a stranger can make the server spend, at the cost of the others.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use keelway_fragment::Schedule;
use keelway_log::{Log, Options, SimDisk};
use keelway_peers::local::{Chain, LocalLog};
use keelway_peers::net::{Endpoint, Host, Parts, Service};
use keelway_peers::repair::{Readiness, View};
use keelway_peers::{Call, Counter, Counters, Peer, PeerList, Proof, Request};
use keelway_signature::Keypair;
use keelway_stream::archive::Archive;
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

    async fn view(&self) -> Option<View> {
        std::future::pending().await
    }

    fn commits(&self) -> watch::Receiver<()> {
        watch::channel(()).1
    }

    async fn ingest(&self, _: Vec<Bytes>) {
        self.fed.fetch_add(1, Relaxed);
        std::future::pending().await
    }
}

fn endpoint(node: u8) -> Endpoint {
    Endpoint::new(Arc::new(Keypair::from_seed([node; 32])), 7)
}

/// Node 0 of three, which are all listed at 127.0.0.1.
struct Served {
    address: SocketAddr,
    fed: Arc<AtomicUsize>,
    counters: Arc<Counters>,
}

impl Served {
    async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (fed, counters) = Default::default();
        let served = Self { address: listener.local_addr().unwrap(), fed, counters };
        let peer =
            |n| Peer::new(endpoint(n).identity(), ([127, 0, 0, 1], u16::from(n) + 1).into(), 1);
        let list = PeerList::new((0..3).map(peer).collect()).unwrap();
        let log = Log::open(Arc::new(SimDisk::new(1)), Options::new(7, 1 << 20)).unwrap();
        let service = Service::new(Parts {
            host: BusyHost {
                log: LocalLog::new(Archive::new(log.reader())),
                fed: served.fed.clone(),
            },
            endpoint: endpoint(0),
            list: watch::channel(Arc::new(list)).1,
            readiness: watch::Sender::new(Readiness::Ready),
            serve_bytes_per_s: 1 << 20,
            counters: served.counters.clone(),
        });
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
