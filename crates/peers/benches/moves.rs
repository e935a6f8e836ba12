//! Times a move among members that have real sockets and run only the greeter.
//!
//! `cargo bench -p keelway-peers --bench moves -- [MEMBERS] [no-notes] [delegates]`. The node that moves has a thread
//! of its own, as in a real node. With `no-notes` no node reads any, so the move goes by greetings.
//! With `delegates`, every node has a delegation.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use keelway_peers::net::{Admission, Directory, Endpoint, Greeter, Membership, Protocol, Role};
use keelway_peers::{Grant, Peer, PeerList};
use keelway_signature::Keypair;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpListener, UdpSocket};
use tokio::runtime::{Builder, Runtime};

const MOVES: u32 = 3;
const PATIENCE: Duration = Duration::from_secs(20);
const REST: Duration = Duration::from_secs(3);
/// All the first votes at once would take more descriptors than a process has.
const START_GAP: Duration = Duration::from_millis(3);

fn key(member: u32) -> Keypair {
    Keypair::from_seed(std::array::from_fn(|byte| member.to_le_bytes()[byte % 4]))
}

fn endpoint(member: u32) -> Endpoint {
    if std::env::args().all(|word| word != "delegates") {
        return Endpoint::new(Arc::new(key(member)), 1);
    }
    let (member, own) = (key(member), key(!member));
    let (identity, delegate) = (member.public(), own.public());
    let grant = Grant {
        identity,
        delegate,
        chain_version: 1,
        first_slot: 0,
        last_slot: 1,
        issued_unix_ms: 0,
    };
    Endpoint::new(Arc::new(own), 1).with_delegation(grant.sign(&member).unwrap())
}

fn address(machine: u32) -> SocketAddr {
    (Ipv4Addr::from_bits(0x7f63_0001 + machine), 16_800).into()
}

fn runtime(threads: usize) -> Runtime {
    Builder::new_multi_thread()
        .thread_name(format!("of-{threads}"))
        .worker_threads(threads)
        .enable_all()
        .build()
        .unwrap()
}

async fn serve(directory: Arc<Directory>, greeter: Arc<Greeter>, at: SocketAddr) {
    let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None).unwrap();
    socket.set_reuse_address(true).and_then(|()| socket.bind(&at.into())).unwrap();
    socket.listen(i32::MAX).unwrap();
    let (listener, mut admission) =
        (TcpListener::from_std(socket.into()).unwrap(), Admission::default());
    loop {
        let (stream, from) = listener.accept().await.expect("too few descriptors");
        let list = directory.placement().borrow().list.clone();
        let permit = admission.permit_for(from.ip(), list, false).await;
        let (directory, greeter) = (directory.clone(), greeter.clone());
        tokio::spawn(async move {
            let _permit = permit?;
            // Once all have started, each would check every record. On one machine that takes minutes.
            let connection = directory.answer(stream).await.ok();
            greeter.welcome(connection.filter(|it| it.protocol == Protocol::Greeting)?).await.ok()
        });
    }
}

/// The node's port is read on `readers`, as a real node's is by its workers.
fn start(
    (runtime, readers): (&Runtime, Option<&Runtime>),
    (member, machine): (u32, u32),
    list: &Arc<PeerList>,
) -> Arc<Directory> {
    let at = address(machine);
    let endpoint = endpoint(member).with_source(at.ip());
    let directory = Directory::new(Membership::new(endpoint, list.clone()), at).unwrap();
    let (greeter, mailbox) = (Arc::new(Greeter::new(directory.clone(), || 0)), directory.mailbox());
    let read = async move {
        let (socket, mut buffer) = (UdpSocket::bind(at).await.unwrap(), [0; 1500]);
        SockRef::from(&socket).set_recv_buffer_size(4 << 20).unwrap();
        while let Ok(length) = socket.recv(&mut buffer).await {
            mailbox.offer(&buffer[..length]);
        }
    };
    readers.map(|readers| readers.spawn(read));
    runtime.spawn(serve(directory.clone(), greeter.clone(), at));
    runtime.spawn(async move { greeter.run().await });
    directory
}

fn main() {
    let members = std::env::args().find_map(|word| word.parse().ok()).unwrap_or(2500);
    let reads_notes = std::env::args().all(|word| word != "no-notes");
    let peer = |it| Peer::new(key(it).public(), address(it), 1);
    let list = Arc::new(PeerList::new((0..members).map(peer).collect()).unwrap());
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let (shared, readers) = (runtime(cores.saturating_sub(2).max(1)), runtime(1));
    let start_peer = |it| start((&shared, reads_notes.then_some(&shared)), (it, it), &list);
    let peers = Vec::from_iter((1..members).inspect(|_| sleep(START_GAP)).map(start_peer));
    while peers.iter().any(|it| it.summary().role == Role::Joining) {
        sleep(Duration::from_millis(100));
    }
    sleep(REST);

    for machine in members..members + MOVES {
        let (own, mover, began) = (runtime(1), key(0).public(), Instant::now());
        start((&own, reads_notes.then_some(&readers)), (0, machine), &list);
        let (mut late, mut half) = (peers.clone(), None);
        while !late.is_empty() && began.elapsed() < PATIENCE {
            sleep(Duration::from_millis(10));
            late.retain(|it| {
                it.placement().borrow().list.find(&mover).unwrap().address != address(machine)
            });
            half = half.or((2 * late.len() < peers.len()).then(|| began.elapsed()));
        }
        let (half, end) = (half.unwrap_or(PATIENCE), began.elapsed());
        println!(
            "{members} members: half follow after {half:.2?}, and all but {} after {end:.2?}",
            late.len()
        );
        sleep(REST);
        let busy = own.metrics().worker_total_busy_duration(0);
        println!("  the moved node's thread has been busy for {busy:.2?}");
    }
}
