//! A hostile node: a listed peer with a real key and address that does nothing useful.
//!
//! Each has one vice in the relay tree. Every other one claims to hold every block, has one vice as a
//! server, and floods its peers with requests. The rest put each request to an honest node, and twist
//! its answer as a [`Liar`]. 24 of them have every mix.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::{Fragment, SetKey};
use keelway_peers::net::Endpoint;
use keelway_peers::{
    Answer, Call, FragmentId, Holding, MAX_REQUEST_INDICES, Proof, Reply, Request,
};
use parking_lot::Mutex;
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::run::Run;
use crate::traffic::{Forger, Liar, PeerLie, SLOW_ANSWER};

/// A liar makes do without the true answer after this long.
const SOURCE_PATIENCE: Duration = Duration::from_secs(1);
const MOST_QUESTIONS: usize = 16;
const FLOOD_PER_VICTIM: Duration = Duration::from_secs(3);
const FLOOD_CALLS_PER_MS: u64 = 2;
const SLOTS_KEPT: usize = 167;
const FRAGMENTS_KEPT_PER_SLOT: usize = 64;

/// What it does with a fragment that it should pass on.
#[derive(Clone, Copy)]
enum Relaying {
    Withhold,
    /// Its children get a changed copy.
    Forge,
    /// The sender and two other nodes get it back, and its children get nothing.
    Echo,
}

/// How it answers a request for what it has claimed.
#[derive(Clone, Copy)]
enum Serving {
    Nothing,
    Forgeries,
    /// One real fragment, as late as it can.
    Slowly,
    Never,
    Lies,
}

/// A request for an honest node, and where its answer goes.
type Question = (Request, oneshot::Sender<Answer>);

struct Impostor {
    run: Arc<Run>,
    node: usize,
    relaying: Relaying,
    serving: Serving,
    endpoint: Endpoint,
    questions: mpsc::Sender<Question>,
    state: Mutex<State>,
}

struct State {
    forger: Forger,
    liar: Liar,
    rng: ChaCha8Rng,
    heard: BTreeMap<u64, Vec<Bytes>>,
}

/// Starts the tasks of one hostile node on the current runtime. They end with it.
pub(super) fn start(run: &Arc<Run>, node: usize, listen: SocketAddr) -> io::Result<()> {
    let udp = std::net::UdpSocket::bind(listen)?;
    let tcp = std::net::TcpListener::bind(listen)?;
    udp.set_nonblocking(true).and(tcp.set_nonblocking(true))?;
    let (chain, number) = (&run.plan.chain, node - run.plan.honest);
    let (is_liar, turn) = (number % 2 == 1, number / 2);
    let vice = [Serving::Slowly, Serving::Forgeries, Serving::Nothing, Serving::Never][turn % 4];
    // The first liar tells every lie, and each of the next tells one.
    let lies = match turn % (PeerLie::ALL.len() + 1) {
        0 => PeerLie::ALL.to_vec(),
        next => vec![PeerLie::ALL[next - 1]],
    };
    let (questions, asked) = mpsc::channel(MOST_QUESTIONS);
    let impostor = Arc::new(Impostor {
        run: run.clone(),
        node,
        relaying: [Relaying::Forge, Relaying::Echo, Relaying::Withhold][number % 3],
        serving: if is_liar { Serving::Lies } else { vice },
        endpoint: Endpoint::new(Arc::new(chain.seed.identity(node)), chain.chain_version)
            .with_source(listen.ip()),
        questions,
        state: Mutex::new(State {
            forger: Forger::new(chain.seed, chain.chain_version, node as u32, 1),
            liar: Liar::new(chain.seed, chain.chain_version, node as u64, lies),
            rng: chain.seed.rng("impostor", node as u64),
            heard: BTreeMap::new(),
        }),
    });
    tokio::spawn(impostor.clone().relay(UdpSocket::from_std(udp)?));
    tokio::spawn(impostor.clone().listen(TcpListener::from_std(tcp)?));
    if is_liar {
        tokio::spawn(impostor.ask_honest_nodes(asked));
    } else {
        tokio::spawn(impostor.flood());
    }
    Ok(())
}

impl Impostor {
    fn tip(&self) -> u64 {
        self.run.plan.slot_at(self.run.clock.now())
    }

    fn honest_node(&self) -> usize {
        self.state.lock().rng.random_range(0..self.run.plan.members())
    }

    async fn relay(self: Arc<Self>, socket: UdpSocket) -> io::Result<()> {
        let (peers, chain) = (&self.run.peers, &self.run.plan.chain);
        let me = peers.index_of(&chain.seed.identity(self.node).public()).expect("it is listed");
        let is_honest = |address: &SocketAddr| {
            self.run.addresses[..self.run.plan.honest].iter().any(|&a| *address == a.into())
        };
        let (mut buffer, mut out, mut children) = ([0; 1500], Vec::new(), Vec::new());
        loop {
            let (length, from) = socket.recv_from(&mut buffer).await?;
            let Ok(fragment) = Fragment::parse(&buffer[..length], chain.chain_version) else {
                continue;
            };
            // Impostors ignore each other, or they would echo for ever.
            if !is_honest(&from) || fragment.slot().abs_diff(self.tip()) > SLOTS_KEPT as u64 {
                continue;
            }
            self.state.lock().keep(fragment);
            let targets = match self.relaying {
                Relaying::Withhold => continue,
                Relaying::Forge => {
                    self.state.lock().forger.tamper(fragment.bytes(), &mut out);
                    let SetKey { slot, index } = fragment.key();
                    peers.children(
                        me,
                        FragmentId { slot, set_index: index, position: fragment.position() },
                        &mut children,
                    );
                    children.drain(..).map(|child| peers.peer(child).address).collect()
                }
                Relaying::Echo => {
                    fragment.bytes().clone_into(&mut out);
                    let other = || self.run.addresses[self.honest_node()].into();
                    vec![from, other(), other()]
                }
            };
            for target in targets {
                let _ = socket.send_to(&out, target).await;
            }
        }
    }

    async fn listen(self: Arc<Self>, listener: TcpListener) -> io::Result<()> {
        loop {
            tokio::spawn(self.clone().serve(listener.accept().await?.0));
        }
    }

    async fn serve(self: Arc<Self>, stream: TcpStream) -> io::Result<()> {
        let (_, mut replies, mut calls) = self.endpoint.accept(stream).await?;
        loop {
            let (Call { id, request }, _) = calls.receive().await?;
            let is_poll = matches!(request, Request::Holdings { .. });
            match self.serving {
                Serving::Lies => {
                    if let Some(answer) = self.lie(request).await {
                        replies.send(&Reply { id, answer }).await?;
                    }
                    continue;
                }
                Serving::Slowly => sleep(SLOW_ANSWER).await,
                Serving::Never if !is_poll => continue,
                _ => {}
            }
            replies.send(&Reply { id, answer: self.answer(request) }).await?;
        }
    }

    async fn lie(&self, request: Request) -> Option<Answer> {
        let honest = match request {
            Request::TakeProof(_) => Answer::Taken,
            _ => self.true_answer(&request).await.unwrap_or_else(|| self.answer(request.clone())),
        };
        let slots = self.run.plan.chain.slots.start..self.tip() + 1;
        let (delay, answer) = self.state.lock().liar.answer(&request, honest, slots)?;
        sleep(delay).await;
        Some(answer)
    }

    async fn true_answer(&self, request: &Request) -> Option<Answer> {
        let (sender, answer) = oneshot::channel();
        self.questions.try_send((request.clone(), sender)).ok()?;
        match timeout(SOURCE_PATIENCE, answer).await.ok()?.ok()? {
            // The lies about a poll are made from these.
            Answer::List { held, .. } => Some(Answer::Holdings(held)),
            answer => Some(answer),
        }
    }

    /// Stays with one honest node until that fails to answer in time.
    async fn ask_honest_nodes(self: Arc<Self>, mut questions: mpsc::Receiver<Question>) {
        loop {
            _ = self.ask_one(self.honest_node(), &mut questions).await;
            sleep(Duration::from_millis(50)).await;
        }
    }

    async fn ask_one(
        &self,
        node: usize,
        questions: &mut mpsc::Receiver<Question>,
    ) -> io::Result<()> {
        let identity = self.run.plan.chain.seed.identity(node).public();
        let connecting = self.endpoint.connect(identity, self.run.addresses[node].into());
        let (mut calls, mut replies) = timeout(SLOW_ANSWER, connecting).await??;
        while let Some((request, sender)) = questions.recv().await {
            if !sender.is_closed() {
                calls.send(&Call { id: 0, request }).await?;
                let (reply, _) = timeout(SOURCE_PATIENCE, replies.receive()).await??;
                _ = sender.send(reply.answer);
            }
        }
        Ok(())
    }

    fn answer(&self, request: Request) -> Answer {
        let (tip, state) = (self.tip(), &mut *self.state.lock());
        match request {
            Request::Blocks { .. } => {
                Answer::Blocks { held: Vec::new(), listed_below: u64::MAX, reaches_from: 0 }
            }
            Request::Holdings { first_slot, fingerprints, .. } => {
                let slots = (first_slot..=tip).take(fingerprints.len());
                let claim = |slot| {
                    let ranges = std::iter::once(0..32 * state.rng.random_range(1..128)).collect();
                    (
                        slot,
                        Holding {
                            ranges,
                            id: Some(state.rng.random()),
                            proof_kinds: state.rng.random(),
                        },
                    )
                };
                Answer::Holdings(slots.map(claim).collect())
            }
            Request::Sets { slot, .. } => Answer::Fragments(state.offer(slot, self.serving)),
            Request::Proofs { slot, kinds } => {
                let kind = kinds.trailing_zeros().min(7) as u8;
                Answer::Proofs(vec![Proof { kind, fragments: state.offer(slot, self.serving) }])
            }
            Request::Chain { slot, .. } | Request::Images { slot, .. } => {
                Answer::Chain(state.offer(slot, self.serving))
            }
            Request::ManyImages { parts } => Answer::Chain(
                parts.iter().take(4).flat_map(|it| state.offer(it.0, self.serving)).collect(),
            ),
            Request::FarLinks { .. } => Answer::FarLinks(Vec::new()),
            Request::TakeProof(_) => Answer::Taken,
        }
    }

    async fn flood(self: Arc<Self>) {
        loop {
            // It moves on when it is thrown out, or when the time is up.
            let _ = timeout(FLOOD_PER_VICTIM, self.flood_one(self.honest_node())).await;
            sleep(Duration::from_millis(50)).await;
        }
    }

    async fn flood_one(&self, victim: usize) -> io::Result<()> {
        let identity = self.run.plan.chain.seed.identity(victim).public();
        let (mut calls, mut replies) =
            self.endpoint.connect(identity, self.run.addresses[victim].into()).await?;
        let ask = async {
            for id in 0.. {
                let request = self.state.lock().costly_request(self.tip());
                calls.send(&Call { id, request }).await?;
                if id % FLOOD_CALLS_PER_MS == 0 {
                    sleep(Duration::from_millis(1)).await;
                }
            }
            io::Result::Ok(())
        };
        let discard = async { while replies.receive().await.is_ok() {} };
        tokio::select! { asked = ask => asked, () = discard => Ok(()) }
    }
}

impl State {
    fn keep(&mut self, fragment: Fragment) {
        let heard = self.heard.entry(fragment.slot()).or_default();
        if heard.len() < FRAGMENTS_KEPT_PER_SLOT {
            heard.push(Bytes::copy_from_slice(fragment.bytes()));
        }
        if self.heard.len() > SLOTS_KEPT {
            self.heard.pop_first();
        }
    }

    fn offer(&mut self, slot: u64, serving: Serving) -> Vec<Bytes> {
        let heard = self.heard.get(&slot).map_or(&[][..], Vec::as_slice);
        let forge = |index: usize| {
            let mut bytes = Vec::new();
            match heard.get(index) {
                Some(real) => self.forger.tamper(real, &mut bytes),
                None => self.forger.bogus(SetKey { slot, index: 0 }, &mut bytes),
            }
            bytes.into()
        };
        match serving {
            Serving::Forgeries => (0..FRAGMENTS_KEPT_PER_SLOT).map(forge).collect(),
            Serving::Slowly => heard.choose(&mut self.rng).cloned().into_iter().collect(),
            Serving::Nothing | Serving::Never | Serving::Lies => Vec::new(),
        }
    }

    fn costly_request(&mut self, tip: u64) -> Request {
        let slot = tip - self.rng.random_range(0..20);
        match self.rng.random_range(0..8) {
            0 => Request::Holdings {
                first_slot: tip - 150,
                salt: self.rng.random(),
                fingerprints: vec![0; SLOTS_KEPT],
            },
            1 => Request::Chain { slot, root: self.rng.random(), indices: MAX_REQUEST_INDICES },
            2 => Request::Proofs { slot, kinds: u8::MAX },
            3 => Request::TakeProof(Proof {
                kind: 0,
                fragments: self.offer(slot, Serving::Forgeries),
            }),
            _ => Request::Sets { slot, indices: 0..MAX_REQUEST_INDICES, held: Vec::new() },
        }
    }
}
