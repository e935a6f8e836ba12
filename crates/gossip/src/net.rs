//! Runs [`Gossip`] on its two sockets, against a node and its RPCs.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::{self, IoSlice, IoSliceMut};
use std::net::SocketAddrV4;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use keelway_fragment::ProvenData;
use keelway_proto::GossipStatus;
use keelway_repair::local::Chain;
use keelway_rpc::Rpc;
use keelway_rpc::replies::NodeAddresses;
use keelway_signature::{PublicKey, Signer};
use keelway_types::Now;
use libc::in_pktinfo;
use nix::sys::socket::sockopt::Ipv4PacketInfo;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrIn, recvmsg, sendmsg, setsockopt,
};
use socket2::{SockFilter, SockRef};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use crate::wire::{Contact, MOST_BYTES, PING_BYTES, Protocol};
use crate::{Download, Gossip, Holds, Lacks};

const TEND_PAUSE: Duration = Duration::from_millis(50);
/// The most time between two views. An incomplete set causes no commit, so nothing else tells of it.
const VIEW_PAUSE: Duration = Duration::from_millis(10);
const LEAST_VIEW_PAUSE: Duration = Duration::from_millis(2);
/// The list of nodes is asked for at about 50 kB/s, but at least once a minute of each RPC. That is the rate for a cluster of 6,000.
const LIST_PAUSE_PER_NODE: Duration = Duration::from_millis(10);
const LEAST_LIST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_LIST_PAUSE: Duration = Duration::from_secs(60);
/// The leaders' addresses are stored as soon as any is known. Changes wait longer, since the leaders keep changing.
const STORE_PAUSE: Duration = Duration::from_millis(500);
const STORE_PAUSE_PER_LEADER: Duration = Duration::from_millis(100);
/// Further callers wait.
const MOST_CALLS: usize = 64;
/// Answers that may wait for the workers, 2.5 MB in all. With half as many, nothing more is asked for.
const MOST_ANSWERS: usize = 2048;
/// Room for the pings of a whole cluster, or for a burst of answers. The kernel may grant less.
const SOCKET_BUFFER_BYTES: usize = 2 << 20;
const UDP_HEADER_BYTES: usize = 8;

/// The node, as gossip sees it.
pub trait Host {
    /// Its clocks.
    fn now(&self) -> Now;
    /// Its leaders.
    fn chain(&self) -> Chain;
    /// What it lacks. `None` while it has no tip, or once it stops.
    fn lacks(&self) -> impl Future<Output = Option<Lacks>>;
    /// Puts the `new` holds in place of the `old`.
    fn hold(&self, old: &Holds, new: &Holds);
    /// Has these checked and collected, as repaired packets.
    fn ingest(&self, shreds: Vec<Bytes>) -> impl Future<Output = ()>;
    /// Checks a whole block. `None` if its shreds make none.
    fn check(&self, download: Download) -> impl Future<Output = Option<WholeBlock>>;
    /// Offers it to the log. Returns false if the log has no room for so old a block.
    fn offer(&self, slot: u64, block: &WholeBlock) -> impl Future<Output = bool>;
    /// What [`Self::store_addresses`] last stored, in any run.
    fn stored_addresses(&self) -> Vec<NodeAddresses>;
    /// Returns whether they are durable.
    fn store_addresses(&self, leaders: &[NodeAddresses]) -> impl Future<Output = bool>;
    /// Takes the status, and [when](Gossip::contact_at) a validator last answered. Returns whether to go on.
    fn report(&self, status: GossipStatus, contact_at: Option<Duration>) -> bool;
}

/// One version of a slot. Clones are cheap.
#[derive(Clone)]
pub struct WholeBlock {
    /// The validator that gave it, or else its leader.
    pub giver: PublicKey,
    /// In order, and not yet checked against each other.
    pub sets: Arc<[ProvenData]>,
}

type Call = (u64, oneshot::Sender<WholeBlock>);

/// Asks the validators for whole blocks, from any thread.
pub struct Caller(mpsc::Sender<Call>);

/// What a [`Caller`] has asked for.
pub struct Calls(mpsc::Receiver<Call>);

impl Caller {
    /// Give the second to [`run`].
    pub fn new() -> (Self, Calls) {
        let (sender, receiver) = mpsc::channel(MOST_CALLS);
        (Self(sender), Calls(receiver))
    }

    /// The slot's block as some validator has it, once the log has been offered it. `None` says nothing of whether there is one.
    pub async fn download(&self, slot: u64) -> Option<WholeBlock> {
        let (answer, answered) = oneshot::channel();
        self.0.send((slot, answer)).await.ok()?;
        answered.await.ok()
    }
}

/// The sockets, bound and not yet read.
pub struct Sockets {
    gossip: std::net::UdpSocket,
    repair: std::net::UdpSocket,
}

impl Sockets {
    /// Binds the gossip port. Repair gets any free port of the same IP address, since only answers come to it.
    pub fn bind(gossip: SocketAddrV4) -> io::Result<Self> {
        let bind = |address| {
            let socket = std::net::UdpSocket::bind(address)?;
            socket.set_nonblocking(true)?;
            setsockopt(&socket, Ipv4PacketInfo, &true)?;
            SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES).map(|()| socket)
        };
        let (repair, gossip) = (bind(SocketAddrV4::new(*gossip.ip(), 0))?, bind(gossip)?);
        // Other nodes push the whole cluster's gossip here. The kernel drops all that can't be a ping.
        let instruction = |code: u32, skip, value| SockFilter::new(code as u16, 0, skip, value);
        SockRef::from(&gossip).attach_filter(&[
            instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_LEN, 0, 0),
            instruction(libc::BPF_JMP | libc::BPF_JEQ, 1, (UDP_HEADER_BYTES + PING_BYTES) as u32),
            instruction(libc::BPF_RET, 0, u32::MAX),
            instruction(libc::BPF_RET, 0, 0),
        ])?;
        Ok(Self { gossip, repair })
    }
}

/// Its loops run side by side in one task, so a stalled disk or RPC does not take the node out of gossip.
struct Driver<'a, H> {
    host: &'a H,
    gossip: RefCell<Gossip>,
    gossip_socket: UdpSocket,
    repair_socket: UdpSocket,
    answers: mpsc::Sender<Bytes>,
    /// For each RPC that has been asked, whether it last gave a list of nodes, or else why not.
    listings: RefCell<BTreeMap<usize, Result<(), String>>>,
    callers: RefCell<BTreeMap<u64, Vec<oneshot::Sender<WholeBlock>>>>,
}

/// Takes this thread until the host says to stop, or a socket fails.
pub fn run(
    host: &impl Host,
    me: (Arc<dyn Signer>, Contact),
    sockets: Sockets,
    rpcs: &[Rpc],
    calls: Calls,
) -> io::Result<()> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder
        .enable_all()
        .thread_name("kw-dns")
        .max_blocking_threads(rpcs.len().max(1))
        .build()?;
    let outcome = runtime.block_on(drive(host, me, sockets, rpcs, calls));
    // A look-up of an RPC's name that hangs is not waited for.
    runtime.shutdown_background();
    outcome
}

async fn drive(
    host: &impl Host,
    (key, contact): (Arc<dyn Signer>, Contact),
    sockets: Sockets,
    rpcs: &[Rpc],
    calls: Calls,
) -> io::Result<()> {
    let (answers, mut waiting) = mpsc::channel(MOST_ANSWERS);
    let driver = Driver {
        host,
        gossip: Gossip::new(key, contact, rand::random()).into(),
        gossip_socket: UdpSocket::from_std(sockets.gossip)?,
        repair_socket: UdpSocket::from_std(sockets.repair)?,
        answers,
        listings: RefCell::default(),
        callers: RefCell::default(),
    };
    let stored = host.stored_addresses();
    driver.gossip.borrow_mut().take_nodes(stored.clone(), host.now());
    let addresses = async {
        let lists = join_all((0..rpcs.len()).map(|place| driver.list_nodes(rpcs, place)));
        tokio::join!(lists, driver.store_addresses(stored))
    };
    let blocks = async { tokio::join!(driver.take_calls(calls), driver.give_blocks()) };
    let ingest = async {
        let mut shreds = Vec::new();
        while waiting.recv_many(&mut shreds, MOST_ANSWERS / 2).await > 0 {
            host.ingest(std::mem::take(&mut shreds)).await;
        }
    };
    tokio::select! {
        () = driver.tend() => Ok(()),
        result = driver.receive(Protocol::Gossip) => result,
        result = driver.receive(Protocol::Repair) => result,
        _ = async { tokio::join!(driver.repair(), addresses, blocks, ingest) } => Ok(()),
    }
}

impl<H: Host> Driver<'_, H> {
    fn socket(&self, protocol: Protocol) -> &UdpSocket {
        match protocol {
            Protocol::Gossip => &self.gossip_socket,
            Protocol::Repair => &self.repair_socket,
        }
    }

    /// A packet that can't be sent counts as lost. A pong leaves from the address at which its ping `arrived`,
    /// since validators take no other as proof, and the machine may have several.
    fn send(&self, arrived: Option<in_pktinfo>) {
        let source = arrived.map(|it| in_pktinfo { ipi_ifindex: 0, ..it });
        let control = source.as_ref().map(ControlMessage::Ipv4PacketInfo);
        for it in self.gossip.borrow_mut().outbox().drain(..) {
            let (socket, to) = (self.socket(it.protocol).as_raw_fd(), SockaddrIn::from(it.to));
            let bytes = [IoSlice::new(&it.bytes)];
            _ = sendmsg(socket, &bytes, control.as_slice(), MsgFlags::empty(), Some(&to));
        }
    }

    async fn tend(&self) {
        loop {
            self.gossip.borrow_mut().tend(&self.host.chain(), self.host.now());
            self.send(None);
            let status =
                GossipStatus { rpc_trouble: self.rpc_trouble(), ..self.gossip.borrow().status() };
            if !self.host.report(status, self.gossip.borrow().contact_at()) {
                return;
            }
            sleep(TEND_PAUSE).await;
        }
    }

    async fn receive(&self, protocol: Protocol) -> io::Result<()> {
        // One more byte shows a packet that is too long.
        let mut buffer = [0; MOST_BYTES + 1];
        let (socket, mut control) = (self.socket(protocol), nix::cmsg_space!(in_pktinfo));
        loop {
            let read = socket.async_io(Interest::READABLE, || {
                let (bytes, flags) = (&mut [IoSliceMut::new(&mut buffer)], MsgFlags::empty());
                let got =
                    recvmsg::<SockaddrIn>(socket.as_raw_fd(), bytes, Some(&mut control), flags)?;
                let arrived = got.cmsgs()?.find_map(|it| match it {
                    ControlMessageOwned::Ipv4PacketInfo(info) => Some(info),
                    _ => None,
                });
                Ok((got.bytes, got.address, arrived))
            });
            let (length, Some(from), arrived) = read.await? else { continue };
            let (from, packet) = (SocketAddrV4::from(from), &buffer[..length]);
            let now = self.host.now();
            if protocol == Protocol::Gossip {
                self.gossip.borrow_mut().on_gossip(packet, from, now);
            } else if let Some(shred) =
                self.gossip.borrow_mut().on_repair(packet, from, &self.host.chain(), now)
            {
                _ = self.answers.try_send(Bytes::copy_from_slice(shred));
            }
            self.send(arrived);
            // A flood of pings would otherwise use up the budget that tokio gives all loops of this task.
            if protocol == Protocol::Gossip {
                tokio::task::yield_now().await;
            }
        }
    }

    async fn repair(&self) {
        let mut holds = Holds::default();
        loop {
            let mut pause = VIEW_PAUSE;
            if self.answers.capacity() > MOST_ANSWERS / 2
                && let Some(lacks) = self.host.lacks().await
            {
                let now = self.host.now();
                let step = self.gossip.borrow_mut().repair(&lacks, &self.host.chain(), now);
                if step.holds != holds {
                    self.host.hold(&std::mem::replace(&mut holds, step.holds), &holds);
                }
                self.send(None);
                pause = step.due.saturating_sub(now.monotonic).clamp(LEAST_VIEW_PAUSE, VIEW_PAUSE);
            }
            sleep(pause).await;
        }
    }

    async fn take_calls(&self, Calls(mut calls): Calls) {
        while let Some((slot, answer)) = calls.recv().await {
            if self.gossip.borrow_mut().call_for(slot) {
                self.callers.borrow_mut().entry(slot).or_default().push(answer);
            }
        }
    }

    /// Gives each whole block to the host, and then to those who called for it.
    async fn give_blocks(&self) {
        loop {
            let outcome = self.gossip.borrow_mut().take_outcome();
            let Some((slot, download)) = outcome else {
                sleep(VIEW_PAUSE).await;
                continue;
            };
            let callers = self.callers.borrow_mut().remove(&slot).unwrap_or_default();
            if let Some(download) = download
                && let Some(block) = self.host.check(download).await
            {
                if !self.host.offer(slot, &block).await {
                    self.gossip.borrow_mut().leave_up_to(slot);
                }
                callers.into_iter().for_each(|caller| _ = caller.send(block.clone()));
            }
        }
    }

    /// So that a restart needs no RPC.
    async fn store_addresses(&self, mut stored: Vec<NodeAddresses>) {
        loop {
            let leaders = self.gossip.borrow().leaders_addresses(&self.host.chain());
            if let Some(leaders) = leaders.filter(|it| !it.is_empty() && *it != stored)
                && self.host.store_addresses(&leaders).await
            {
                stored = leaders;
            }
            sleep(STORE_PAUSE + STORE_PAUSE_PER_LEADER * stored.len() as u32).await;
        }
    }

    /// Why there is no list of nodes. It is empty while any RPC gives one.
    fn rpc_trouble(&self) -> String {
        let listings = self.listings.borrow();
        let best = listings.values().min().cloned();
        best.and_then(Result::err).unwrap_or_default()
    }

    /// Each RPC has a loop of its own, so that one which hangs or asks for a pause holds up no other.
    async fn list_nodes(&self, rpcs: &[Rpc], place: usize) {
        let mut retry = LEAST_LIST_PAUSE;
        loop {
            let listed = rpcs[place].nodes().await;
            let listing = listed.as_ref().map(drop).map_err(ToString::to_string);
            self.listings.borrow_mut().insert(place, listing);
            let pause = match listed {
                Ok(nodes) => {
                    let pause = LIST_PAUSE_PER_NODE * nodes.len() as u32;
                    self.gossip.borrow_mut().take_nodes(nodes, self.host.now());
                    retry = LEAST_LIST_PAUSE;
                    pause
                }
                Err(_) => {
                    let longer = (retry * 5 / 4).min(LONGEST_LIST_PAUSE);
                    std::mem::replace(&mut retry, longer)
                }
            };
            sleep((pause * rpcs.len() as u32).clamp(LEAST_LIST_PAUSE, LONGEST_LIST_PAUSE)).await;
        }
    }
}
