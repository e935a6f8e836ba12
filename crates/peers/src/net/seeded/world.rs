//! Real greeters and directories on a network in memory, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::future::BoxFuture;
use keelway_signature::{Keypair, PublicKey};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::net::followers::Holder;
use crate::net::tls::Ends;
use crate::net::wire::{CONNECT_TIME, Patience, QUERY_TIME, Speaker, Wire};
use crate::net::{
    Directory, Endpoint, Greeter, Greeting, Membership, Page, Query, RankProof, Role,
};
use crate::{Message, Peer, PeerList, Stakes};

/// A member's number, and which of its machines this is.
pub type Machine = (u16, u16);

/// The machine that the list names. The last one is configured as a spare, and the others have the member's key.
pub const LISTED: u16 = 0;
pub const SPARE: u16 = 3;
pub const TIP: u64 = 9;

pub fn address((member, machine): Machine) -> SocketAddr {
    let [high, low] = member.to_be_bytes();
    ([10, high, low, machine as u8], 1).into()
}

fn keypair(member: u16, is_spare: bool) -> Keypair {
    let number = (2 * member + u16::from(is_spare)).to_le_bytes();
    Keypair::from_seed(std::array::from_fn(|byte| number[byte % 2]))
}

/// The key to which a member rotates.
pub fn next_key() -> Endpoint {
    endpoint(u16::MAX / 2, false)
}

pub fn key(member: u16) -> PublicKey {
    keypair(member, false).public()
}

pub fn endpoint(member: u16, is_spare: bool) -> Endpoint {
    Endpoint::new(Arc::new(keypair(member, is_spare)), 1)
}

struct Process {
    greeter: Arc<Greeter>,
    task: JoinHandle<()>,
    is_alive: Arc<AtomicBool>,
}

pub struct Network {
    running: BTreeMap<SocketAddr, Process>,
    /// Packets pass only between machines on the same side.
    pub far_side: BTreeSet<SocketAddr>,
    /// Further pairs that can't reach each other.
    pub cut_pairs: BTreeSet<[SocketAddr; 2]>,
    /// Their kernels take connections, and nothing else happens.
    pub hung: BTreeSet<SocketAddr>,
    pub liars: BTreeSet<PublicKey>,
    /// How often the liar says that its caller is the member.
    pub flattery: f64,
    /// The last proof that the liar saw.
    overheard: Option<RankProof>,
    /// These machines get no note or record through, in either direction.
    pub greet_only: BTreeSet<SocketAddr>,
    /// These machines take notes, but no connection.
    pub closed: BTreeSet<SocketAddr>,
    /// These machines heed no sign that their delegation was replaced.
    pub thieves: BTreeSet<SocketAddr>,
    /// The share of notes that is lost.
    pub loss: f64,
    /// How long each note waits in its receiver's mailbox, as on a busy node.
    pub note_delay: Duration,
    /// How many greetings and notes have been sent to each address.
    pub greetings_to: BTreeMap<SocketAddr, usize>,
    pub notes_to: BTreeMap<SocketAddr, usize>,
    longest_round_trip_ms: u64,
    rng: StdRng,
}

impl Network {
    fn is_cut(&self, one: SocketAddr, other: SocketAddr) -> bool {
        self.far_side.contains(&one) != self.far_side.contains(&other)
            || [[one, other], [other, one]].iter().any(|pair| self.cut_pairs.contains(pair))
    }

    fn draw_round_trip(&mut self) -> Duration {
        Duration::from_millis(self.rng.random_range(1..=self.longest_round_trip_ms))
    }

    /// Says that the caller is the member, or that some other machine has taken over.
    fn twist(&mut self, answer: &mut Greeting, caller: Holder) {
        let mut elsewhere = caller.address;
        elsewhere.set_ip([10, 0, self.rng.random_range(0..12), self.rng.random_range(0..5)].into());
        let at = if self.rng.random_bool(self.flattery) { caller.address } else { elsewhere };
        answer.knows_you_at = Some(at);
        answer.moves =
            vec![(caller.key.0, at, self.rng.random::<u64>() >> self.rng.random_range(0..64))];
        if let Some(credentials) = &mut answer.credentials {
            self.overheard = credentials.proof.or(self.overheard);
            credentials.proof = self.overheard.filter(|_| self.rng.random());
        }
    }
}

struct Cable {
    network: Weak<Mutex<Network>>,
    directory: Arc<Directory>,
    is_alive: Arc<AtomicBool>,
}

/// A connection that the callee's kernel has taken.
struct Line<'a> {
    cable: &'a Cable,
    network: Arc<Mutex<Network>>,
    callee: Arc<Greeter>,
    callee_is_alive: Arc<AtomicBool>,
    round_trip: Duration,
    /// As the caller sees them.
    ends: Ends,
}

impl Line<'_> {
    /// What a handshake does with the two delegations. `None` if the caller hangs up, and else whether the
    /// callee takes the caller.
    fn show_delegations(&self) -> Option<bool> {
        let (caller, callee) = (&self.cable.directory, &self.callee.directory);
        let takes = |judge: &Directory, shown: &Directory| {
            if self.network.lock().thieves.contains(&judge.address) {
                *judge.endpoint().delegates.lock() = Default::default();
            }
            shown
                .endpoint()
                .delegation
                .is_none_or(|it| judge.endpoint().check_delegation(&it).is_ok())
        };
        takes(caller, caller).then_some(())?;
        let (is_taken, delegation) = (takes(callee, caller), caller.endpoint().delegation);
        callee.state().note_delegate(delegation.filter(|_| is_taken));
        takes(caller, callee).then_some(is_taken)
    }

    async fn travel(&self, time: Duration) -> Option<()> {
        sleep(time).await;
        let ends = [&self.cable.directory, &self.callee.directory].map(|it| it.address);
        let is_held = || {
            let network = self.network.lock();
            network.is_cut(ends[0], ends[1]) || ends.iter().any(|it| network.hung.contains(it))
        };
        while is_held() {
            sleep(CONNECT_TIME / 4).await;
        }
        (self.cable.is_alive.load(Relaxed) && self.callee_is_alive.load(Relaxed)).then_some(())
    }
}

impl Cable {
    async fn connect(&self, to: SocketAddr) -> Option<Line<'_>> {
        let (network, from) = (self.network.upgrade()?, self.directory.address);
        let round_trip = network.lock().draw_round_trip();
        (to != Peer::UNKNOWN).then_some(())?;
        let is_closed = network.lock().closed.contains(&to);
        if is_closed || network.lock().is_cut(from, to) {
            sleep(CONNECT_TIME).await;
            return None;
        }
        sleep(round_trip).await;
        let (callee, callee_is_alive) =
            network.lock().running.get(&to).map(|it| (it.greeter.clone(), it.is_alive.clone()))?;
        let ends = Ends { local: from.ip(), remote: to.ip() };
        Some(Line { cable: self, network, callee, callee_is_alive, round_trip, ends })
    }

    async fn carry(&self, to: Holder, patience: Patience, speak: Speaker<'_>) -> Option<Greeting> {
        let from = Holder { key: self.directory.identity(), address: self.directory.address };
        *self.network.upgrade()?.lock().greetings_to.entry(to.address).or_default() += 1;
        let line = self.connect(to.address).await?;
        let Line { network, callee, round_trip, ends, .. } = &line;
        let exchange = async {
            line.travel(*round_trip).await?;
            (line.show_delegations()? && callee.directory.identity() == to.key).then_some(())?;
            let delegation = callee.directory.endpoint().delegation;
            self.directory.state().note_delegate(delegation);
            let call = Greeting::decode(&speak(*ends).encode()).unwrap();
            line.travel(*round_trip / 2).await?;
            let ends = Ends { local: ends.remote, remote: ends.local };
            let mut answer = callee.answer(from.key, ends, call).await.ok()?;
            if network.lock().liars.contains(&to.key) && from.key != to.key {
                network.lock().twist(&mut answer, from);
            }
            line.travel(*round_trip / 2).await?;
            Some(Greeting::decode(&answer.encode()).unwrap())
        };
        timeout(patience.time(*round_trip), exchange).await.ok()?
    }

    async fn carry_query(&self, to: SocketAddr, query: &Query) -> Option<(Page, Ends)> {
        let line = self.connect(to).await?;
        let greets_only = |at| line.network.lock().greet_only.contains(&at);
        (!greets_only(to) && !greets_only(self.directory.address)).then_some(())?;
        line.travel(line.round_trip * 3 / 2).await?;
        let query = Query::decode(&query.encode()).unwrap();
        let (own, from) = (self.directory.endpoint(), line.ends.local);
        let page = match line.show_delegations()? {
            true => line.callee.answer_query(own.identity(), from, &query),
            false => line.callee.refuse_delegate(&own.delegation?, from)?,
        };
        line.travel(line.round_trip / 2).await?;
        Some((Page::decode(&page.encode()).unwrap(), line.ends))
    }
}

impl Wire for Cable {
    fn exchange<'a>(
        &'a self,
        callee: Holder,
        patience: Patience,
        speak: Speaker<'a>,
    ) -> BoxFuture<'a, io::Result<Greeting>> {
        Box::pin(async move {
            self.carry(callee, patience, speak).await.ok_or(io::ErrorKind::TimedOut.into())
        })
    }

    fn query<'a>(
        &'a self,
        address: SocketAddr,
        query: &'a Query,
    ) -> BoxFuture<'a, io::Result<(Page, Ends)>> {
        Box::pin(async move {
            let answer = timeout(QUERY_TIME, self.carry_query(address, query)).await?;
            answer.ok_or(io::ErrorKind::TimedOut.into())
        })
    }

    /// A note to a machine that hangs waits in its socket.
    fn post(&self, _: PublicKey, to: SocketAddr, datagram: &[u8]) {
        let Some(network) = self.network.upgrade() else { return };
        let (from, datagram) = (self.directory.address, datagram.to_vec());
        let (delay, is_lost) = {
            let network = &mut *network.lock();
            *network.notes_to.entry(to).or_default() += 1;
            let is_lost = !self.is_alive.load(Relaxed)
                || network.rng.random_bool(network.loss)
                || network.is_cut(from, to)
                || network.hung.contains(&from)
                || [from, to].iter().any(|it| network.greet_only.contains(it));
            (network.draw_round_trip() / 2 + network.note_delay, is_lost)
        };
        let delivery = async move {
            sleep(delay).await;
            let callee = network.lock().running.get(&to)?.greeter.clone();
            while network.lock().hung.contains(&to) {
                sleep(CONNECT_TIME / 4).await;
            }
            Some(callee.directory.mailbox.offer(&datagram))
        };
        if !is_lost {
            tokio::spawn(delivery);
        }
    }
}

pub struct World {
    pub network: Arc<Mutex<Network>>,
    /// What each stopped machine has in its data folder.
    pub folders: BTreeMap<Machine, Membership>,
    pub rng: StdRng,
    pub list: Arc<PeerList>,
    /// In place of the list. Each node then has member 0 as its entrypoint, and a spare its primary too.
    pub stakes: Option<Arc<Stakes>>,
    began: Instant,
}

impl World {
    /// Each member runs at its listed address.
    pub fn new(members: u16, longest_round_trip_ms: u64, rng: StdRng) -> Self {
        let mut world = Self::at_rest(members, longest_round_trip_ms, rng);
        (0..members).for_each(|member| world.start((member, LISTED)));
        world
    }

    /// Members with these stakes and no list, none of which runs yet.
    pub fn open(stakes: &[u64], longest_round_trip_ms: u64, rng: StdRng) -> Self {
        let stakes = (0..).map(key).zip(stakes.iter().copied()).collect();
        let stakes = Some(Arc::new(Stakes::new([(0, stakes)].into(), 0)));
        Self { stakes, ..Self::at_rest(1, longest_round_trip_ms, rng) }
    }

    pub fn at_rest(members: u16, longest_round_trip_ms: u64, mut rng: StdRng) -> Self {
        let peer = |it| Peer::new(key(it), address((it, LISTED)), 1);
        let list = Arc::new(PeerList::new((0..members).map(peer).collect()).unwrap());
        let (running, far_side, cut_pairs, hung, liars, overheard) = Default::default();
        let network = Arc::new(Mutex::new(Network {
            running,
            far_side,
            cut_pairs,
            hung,
            liars,
            greet_only: BTreeSet::new(),
            closed: BTreeSet::new(),
            thieves: BTreeSet::new(),
            loss: 0.0,
            note_delay: Duration::ZERO,
            greetings_to: BTreeMap::new(),
            notes_to: BTreeMap::new(),
            flattery: 0.0,
            overheard,
            longest_round_trip_ms,
            rng: StdRng::from_rng(&mut rng),
        }));
        Self { network, folders: BTreeMap::new(), rng, list, stakes: None, began: Instant::now() }
    }

    pub fn greeter(&self, machine: Machine) -> Option<Arc<Greeter>> {
        self.network.lock().running.get(&address(machine)).map(|it| it.greeter.clone())
    }

    pub fn directory(&self, machine: Machine) -> Option<Arc<Directory>> {
        self.greeter(machine).map(|it| it.directory.clone())
    }

    /// The running machines of a member, with the roles that they show.
    pub fn roles(&self, member: u16) -> Vec<(Machine, Role)> {
        let role = |machine| Some((machine, self.directory(machine)?.summary().role));
        (LISTED..=SPARE).filter_map(|machine| role((member, machine))).collect()
    }

    pub fn cut_if(&self, is_cut: bool, pair: [Machine; 2]) {
        self.network.lock().cut_pairs.extend(is_cut.then(|| pair.map(address)));
    }

    pub fn role_names(&self, member: u16) -> Vec<String> {
        self.roles(member).iter().map(|it| it.1.to_string()).collect()
    }

    pub fn new_folder(&self, (member, number): Machine) -> Membership {
        let primarys = (LISTED..SPARE).map(|it| (member, it)).filter(|_| number == SPARE);
        let entrypoints = [(0, LISTED)].into_iter().chain(primarys).map(address);
        Membership {
            entrypoints: entrypoints.filter(|_| self.stakes.is_some()).collect(),
            stakes: self.stakes.clone().unwrap_or_default(),
            primary: Some(key(member)),
            spares: vec![keypair(member, true).public()],
            is_new: true,
            ..Membership::new(endpoint(member, number == SPARE), self.list.clone())
        }
    }

    /// Starts it again if it runs.
    pub fn start(&mut self, machine: Machine) {
        self.stop(machine);
        let membership = self.folders.remove(&machine).unwrap_or_else(|| self.new_folder(machine));
        // Clocks are up to 2 s apart.
        let (began, at_start) = (self.began, 1_000_000 + self.rng.random_range(0..2000));
        let clock = Box::new(move || at_start + began.elapsed().as_millis() as u64);
        let rng = StdRng::from_rng(&mut self.rng);
        let directory = Directory::with(membership, address(machine), rng, clock).unwrap();
        let (network, is_alive) = (Arc::downgrade(&self.network), Arc::new(AtomicBool::new(true)));
        let cable = Cable { network, directory: directory.clone(), is_alive: is_alive.clone() };
        let greeter = Arc::new(Greeter::over(Box::new(cable), directory, Box::new(|| TIP)));
        let running = greeter.clone();
        let task = tokio::spawn(async move { running.run().await });
        self.network.lock().running.insert(address(machine), Process { greeter, task, is_alive });
    }

    pub fn stop(&mut self, machine @ (member, number): Machine) {
        let Some(process) = self.network.lock().running.remove(&address(machine)) else { return };
        process.task.abort();
        process.is_alive.store(false, Relaxed);
        // No repair runs here, so a node that has joined counts as having been ready.
        process.greeter.directory.state().is_book_new = false;
        let records = process.greeter.directory.records_since(u64::MAX);
        let state = process.greeter.directory.state();
        let mut folder = state.membership.clone();
        if let Some((records, _)) = records.filter(|_| folder.is_open()) {
            folder.records = records;
        }
        if state.role == Role::Spare {
            (folder.endpoint, folder.takeover) = (endpoint(member, number == SPARE), 0);
        }
        self.folders.insert(machine, folder);
    }

    pub fn take_over(&self, machine @ (member, _): Machine) {
        self.directory(machine).inspect(|it| _ = it.take_over(endpoint(member, false)).unwrap());
    }

    /// Where the node on `machine` looks for `member`.
    pub fn looks_at(&self, machine: Machine, member: u16) -> SocketAddr {
        self.directory(machine).unwrap().resolve(&key(member)).map_or(Peer::UNKNOWN, |it| it.1)
    }

    /// Where the node on `machine` sends `member`'s fragments, if that has duty there.
    pub fn sends_to(&self, machine: Machine, member: u16) -> Option<SocketAddr> {
        let placement = self.directory(machine).unwrap().placement();
        placement.borrow().list.find(&key(member)).map(|peer| peer.address)
    }
}
