//! Listed peers whose answers a test scripts, and the node that asks them.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelway_fragment::{
    Authentic, BlockEncoder, BlockPlan, END_OF_BLOCK, EncodedSet, Fragment, PartialSet, Root,
    SetPlan, Shape, Workspace,
};
use keelway_node::proto::Kind;
use keelway_node::{HistoryItem, Host, Keypair, Node, Schedule, Settings, Start};
use keelway_peers::{Answer, Call, Holding, Reply, Request};
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::rig::{CHAIN, Rig, endpoint, key};
use crate::support::StoreRoot;

pub const NOW: Duration = Duration::ZERO;
pub const SMALL: Shape = Shape { k: 4, m: 4 };
pub const MADE_UP: &[u8] = b"NO LEADER SIGNED THIS";

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Leads every slot, and is no peer.
pub fn leader() -> Keypair {
    key(50)
}

pub fn schedule(slots: Range<u64>) -> Schedule {
    let leader = leader().public();
    Schedule::from_leaders(slots.map(|slot| (slot, leader)))
}

pub fn image_of(set: &EncodedSet, signer: &Keypair) -> Bytes {
    let chain = u16::from_le_bytes([set.fragments[0][77], set.fragments[0][78]]);
    let check = |at: usize| {
        Authentic::check(Fragment::parse(&set.fragments[at], chain).unwrap(), &signer.public())
    };
    let mut partial = PartialSet::new(check(set.fragments.len() - 1).unwrap());
    (0..set.fragments.len() - 1).for_each(|at| _ = partial.add(check(at).unwrap()));
    partial.recover(&mut Workspace::default()).unwrap().image()
}

/// A block as a peer serves it.
#[derive(Clone)]
pub struct Served {
    pub slot: u64,
    pub id: Root,
    /// Roots and images, in index order.
    pub sets: Vec<(Root, Bytes)>,
    pub fragments: Vec<Bytes>,
}

impl Served {
    /// `edit` may change the plan of each set.
    pub fn build(
        signer: &Keypair,
        (slot, parent_offset, parent_id): (u64, u16, Root),
        (count, shape, payload): (usize, Shape, &[u8]),
        edit: impl Fn(usize, &mut SetPlan),
    ) -> Self {
        let mut encoder =
            BlockEncoder::new(BlockPlan { chain_version: CHAIN, slot, parent_offset, parent_id });
        let (mut sets, mut fragments) = (Vec::new(), Vec::new());
        for number in 0..count {
            let mut plan = encoder.plan(shape, if number + 1 == count { END_OF_BLOCK } else { 0 });
            edit(number, &mut plan);
            let set = encoder.encode(signer, &plan, payload);
            sets.push((set.root, image_of(&set, signer)));
            fragments.extend(set.fragments.into_iter().map(Bytes::from));
        }
        Self { slot, id: sets.last().unwrap().0, sets, fragments }
    }

    pub fn honest(slot: u64, parent_id: Root, count: usize, payload: &[u8]) -> Self {
        Self::build(&leader(), (slot, 1, parent_id), (count, SMALL, payload), |_, _| {})
    }

    pub fn unsigned(slot: u64) -> Self {
        let made = Self::build(&key(99), (slot, 1, [7; 32]), (1, SMALL, MADE_UP), |_, _| {});
        made.with_images(|image| image[..64].fill(0))
    }

    pub fn chain(slots: Range<u64>) -> Vec<Self> {
        let mut parent_id = [0; 32];
        let next = |slot| {
            let block = Self::honest(slot, parent_id, 1, b"honest");
            parent_id = block.id;
            block
        };
        slots.map(next).collect()
    }

    pub fn with_images(mut self, edit: impl Fn(&mut Vec<u8>)) -> Self {
        for (_, image) in &mut self.sets {
            let mut bytes = image.to_vec();
            edit(&mut bytes);
            *image = bytes.into();
        }
        self
    }

    pub fn offer(&self) -> (u64, Holding) {
        (self.slot, whole(self.id))
    }
}

pub fn whole(id: Root) -> Holding {
    Holding { ranges: vec![0..32], id: Some(id), proof_kinds: 0 }
}

pub fn page(held: Vec<(u64, Holding)>, listed_below: u64) -> Answer {
    Answer::Blocks { held, listed_below, reaches_from: 0 }
}

/// What a peer that holds `blocks` outside its window says. An answer has at most `most` sets.
pub fn serve(blocks: &[Served], request: &Request, most: usize) -> Answer {
    match request {
        Request::Holdings { .. } => Answer::Holdings(Vec::new()),
        Request::Blocks { slots } => {
            let asked = blocks.iter().filter(|it| slots.iter().any(|run| run.contains(&it.slot)));
            page(asked.map(Served::offer).collect(), u64::MAX)
        }
        Request::Chain { slot, root, .. } => {
            let sets = blocks.iter().filter(|it| it.slot == *slot).flat_map(|block| {
                block.sets.iter().rev().skip_while(|(of, _)| of != root).take(most)
            });
            Answer::Chain(sets.map(|(_, image)| image.clone()).collect())
        }
        Request::Sets { .. } => Answer::Fragments(Vec::new()),
        Request::Images { .. } | Request::ManyImages { .. } => Answer::Chain(Vec::new()),
        Request::FarLinks { .. } => Answer::FarLinks(Vec::new()),
        Request::Proofs { .. } => Answer::Proofs(Vec::new()),
        Request::TakeProof(_) => Answer::Taken,
    }
}

/// Peer `number` answers each request after the script's delay.
pub async fn mock(
    rig: &Rig,
    number: usize,
    script: impl Fn(&Request) -> (Duration, Answer) + Send + Sync + 'static,
) {
    slow_mock_at(rig, number, endpoint(number), || NOW, script).await;
}

/// Its machine takes each connection at once, and it begins the handshake after the `pause`.
pub async fn slow_mock_at(
    rig: &Rig,
    number: usize,
    endpoint: keelway_peers::net::Endpoint,
    pause: impl Fn() -> Duration + Send + 'static,
    script: impl Fn(&Request) -> (Duration, Answer) + Send + Sync + 'static,
) {
    let listener = TcpListener::bind(rig.peers[number].address).await.unwrap();
    let script = Arc::new(script);
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (script, endpoint) = (script.clone(), endpoint.clone());
            let pause = pause();
            tokio::spawn(async move {
                if pause > NOW {
                    sleep(pause).await;
                }
                let (_, mut sender, mut receiver) = endpoint.accept(stream).await.ok()?;
                while let Ok((Call { id, request }, _)) = receiver.receive().await {
                    let (delay, answer) = script(&request);
                    sleep(delay).await;
                    sender.send(&Reply { id, answer }).await.ok()?;
                }
                Some(())
            });
        }
    });
}

pub async fn honest_peer(rig: &Rig, number: usize, blocks: &[Served]) {
    let blocks = blocks.to_vec();
    mock(rig, number, move |request| (NOW, serve(&blocks, request, 8))).await;
}

/// Node 0, and all that its consumer has got.
pub struct Subject {
    pub node: Node,
    pub next_slot: Arc<AtomicU64>,
    events: Arc<Mutex<Vec<Kind>>>,
    tasks: tokio::task::JoinSet<()>,
    _folder: tempfile::TempDir,
}

impl Subject {
    pub fn start(rig: &Rig, schedule: Schedule, window_behind: u32, tip: u64) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let host =
            Host { signer: Some(Arc::new(key(0))), schedule: Some(schedule), ..Host::default() };
        let (listen, data_dir) = (rig.peers[0].address, folder.path().into());
        let settings = Settings { listen, data_dir, window_behind, ..rig.settings.clone() };
        let node = Node::start_with(settings, host).unwrap();
        node.set_tip(Some(tip));
        let (events, handle) = (Arc::new(Mutex::new(Vec::new())), node.handle());
        let (kept, mut tasks) = (events.clone(), tokio::task::JoinSet::new());
        tasks.spawn(async move {
            let mut subscriber = loop {
                match handle.subscribe(Start::Oldest).await {
                    Ok(subscriber) => break subscriber,
                    Err(_) => sleep(ms(20)).await,
                }
            };
            while let Ok(batch) = subscriber.next_batch().await {
                kept.lock().unwrap().extend(batch.events.into_iter().filter_map(|it| it.kind));
            }
        });
        Self { node, next_slot: Arc::new(tip.into()), events, tasks, _folder: folder }
    }

    /// A block every 400 ms. The first names a parent three slots back, which the node lacks.
    pub fn run_chain(&mut self) {
        self.run_chain_from([5; 32]);
    }

    pub fn run_chain_from(&mut self, parent_id: Root) {
        let (handle, next_slot) = (self.node.handle(), self.next_slot.clone());
        self.tasks.spawn(async move {
            let (mut parent_offset, mut parent_id) = (3, parent_id);
            loop {
                let slot = next_slot.fetch_add(1, Relaxed);
                handle.set_tip(Some(slot));
                let place = (slot, parent_offset, parent_id);
                let block = Served::build(&leader(), place, (1, SMALL, b"live"), |_, _| {});
                (parent_offset, parent_id) = (1, block.id);
                _ = handle.submit_fragments(block.fragments).await;
                sleep(ms(400)).await;
            }
        });
    }

    /// Slots 901 to 997 are owed from now on, and end in a gap after the window's 4 s.
    pub fn owing(rig: &Rig, schedule: Schedule) -> Self {
        let mut subject = Self::start(rig, schedule, 10, 1000);
        subject.node.store_root(Some(900));
        subject.run_chain();
        subject
    }

    pub fn find<T>(&self, pick: impl Fn(&Kind) -> Option<T>) -> Vec<T> {
        self.events.lock().unwrap().iter().filter_map(pick).collect()
    }

    pub fn late_slots(&self) -> Vec<u64> {
        self.find(|event| if let Kind::Late(late) = event { Some(late.slot) } else { None })
    }

    /// Slot, set, kind, and the number of fragments in the proof.
    pub fn conflicts(&self) -> Vec<(u64, u32, String, usize)> {
        self.find(|event| match event {
            Kind::Conflict(it) => Some((it.slot, it.set, it.kind.clone(), it.proof.len())),
            _ => None,
        })
    }

    pub fn has_gap(&self, slot: u64) -> bool {
        let names = |event: &Kind| matches!(event, Kind::Gap(gap) if (gap.first_slot..=gap.last_slot).contains(&slot));
        self.events.lock().unwrap().iter().any(names)
    }

    pub async fn ready(&self) {
        within(20, || self.node.readiness().is_ok()).await.expect("the node is ready");
    }

    /// The slots and bytes of the blocks, and the gaps.
    pub async fn history(&self, slots: Range<u64>) -> (Vec<(u64, Vec<u8>)>, Vec<Range<u64>>) {
        let mut history = self.node.history(slots.start, slots.end - 1).unwrap();
        let (mut blocks, mut gaps) = (Vec::new(), Vec::new());
        while let Some(item) = history.next().await.unwrap() {
            match item {
                HistoryItem::Block(it) => blocks.push((it.block.slot, it.pieces.concat())),
                HistoryItem::Gap(gap) => gaps.push(gap.first_slot..gap.last_slot + 1),
            }
        }
        (blocks, gaps)
    }

    pub async fn stop(mut self) {
        self.tasks.shutdown().await;
        self.node.stop().unwrap();
    }
}

/// How long it took for `holds` to become true.
pub async fn within(seconds: u64, holds: impl Fn() -> bool) -> Option<Duration> {
    let began = Instant::now();
    while !holds() {
        (began.elapsed().as_secs() < seconds).then_some(())?;
        sleep(ms(10)).await;
    }
    Some(began.elapsed())
}
