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
use crate::net::wire::{CONNECT_TIME, Patience, Speaker, Wire};
use crate::net::{Directory, Endpoint, Greeter, Greeting, Membership, RankProof, Role};
use crate::{Message, Peer, PeerList};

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

fn endpoint(member: u16, is_spare: bool) -> Endpoint {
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
    pub liar: Option<PublicKey>,
    /// How often the liar says that its caller is the member.
    pub flattery: f64,
    /// The last proof that the liar saw.
    overheard: Option<RankProof>,
    longest_round_trip_ms: u64,
    rng: StdRng,
}

impl Network {
    fn is_cut(&self, one: SocketAddr, other: SocketAddr) -> bool {
        self.far_side.contains(&one) != self.far_side.contains(&other)
            || [[one, other], [other, one]].iter().any(|pair| self.cut_pairs.contains(pair))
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

impl Cable {
    async fn carry(&self, to: Holder, patience: Patience, speak: Speaker<'_>) -> Option<Greeting> {
        let (network, key) = (self.network.upgrade()?, self.directory.identity());
        let from = Holder { key, address: self.directory.address };
        let round_trip = {
            let network = &mut *network.lock();
            Duration::from_millis(network.rng.random_range(1..=network.longest_round_trip_ms))
        };
        if network.lock().is_cut(from.address, to.address) {
            sleep(CONNECT_TIME).await;
            return None;
        }
        sleep(round_trip).await;
        let (callee, callee_is_alive) = network
            .lock()
            .running
            .get(&to.address)
            .map(|it| (it.greeter.clone(), it.is_alive.clone()))?;
        let travel = async |time| {
            sleep(time).await;
            let is_held = || {
                let network = network.lock();
                network.is_cut(from.address, to.address)
                    || [from, to].iter().any(|it| network.hung.contains(&it.address))
            };
            while is_held() {
                sleep(CONNECT_TIME / 4).await;
            }
            (self.is_alive.load(Relaxed) && callee_is_alive.load(Relaxed)).then_some(())
        };
        let exchange = async {
            travel(round_trip).await?;
            (callee.directory.identity() == to.key).then_some(())?;
            let (local, remote) = (from.address.ip(), to.address.ip());
            let call = speak(Ends { local, remote });
            let call = Greeting::decode(&call.encode()).unwrap();
            travel(round_trip / 2).await?;
            let ends = Ends { local: remote, remote: local };
            let mut answer = callee.answer(from.key, ends, call).await.ok()?;
            if network.lock().liar == Some(to.key) && from.key != to.key {
                network.lock().twist(&mut answer, from);
            }
            travel(round_trip / 2).await?;
            Some(Greeting::decode(&answer.encode()).unwrap())
        };
        timeout(patience.time(round_trip), exchange).await.ok()?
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
}

pub struct World {
    pub network: Arc<Mutex<Network>>,
    /// What each stopped machine has in its data folder.
    pub folders: BTreeMap<Machine, Membership>,
    pub rng: StdRng,
    pub list: Arc<PeerList>,
    began: Instant,
}

impl World {
    /// Each member runs at its listed address.
    pub fn new(members: u16, longest_round_trip_ms: u64, mut rng: StdRng) -> Self {
        let peer = |it| Peer::new(key(it), address((it, LISTED)), 1);
        let list = Arc::new(PeerList::new((0..members).map(peer).collect()).unwrap());
        let (running, far_side, cut_pairs, hung, liar, overheard) = Default::default();
        let network = Arc::new(Mutex::new(Network {
            running,
            far_side,
            cut_pairs,
            hung,
            liar,
            flattery: 0.0,
            overheard,
            longest_round_trip_ms,
            rng: StdRng::from_rng(&mut rng),
        }));
        let mut world =
            Self { network, folders: BTreeMap::new(), rng, list, began: Instant::now() };
        (0..members).for_each(|member| world.start((member, LISTED)));
        world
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

    /// Starts it again if it runs.
    pub fn start(&mut self, machine @ (member, number): Machine) {
        self.stop(machine);
        let membership = self.folders.remove(&machine).unwrap_or_else(|| Membership {
            primary: Some(key(member)),
            spares: vec![keypair(member, true).public()],
            is_new: true,
            ..Membership::new(endpoint(member, number == SPARE), self.list.clone())
        });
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
        let state = process.greeter.directory.state();
        let mut folder = state.membership.clone();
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
        self.directory(machine).unwrap().resolve(&key(member)).unwrap().1
    }
}
