//! A cluster of [`Repairer`]s on a virtual network. A "fragment" here is just a set's name.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::{Root, WholeSet};
use keelway_peers::repair::{Action, Leaders, Readiness, Repairer, SlotView, View};
use keelway_peers::serve::{Store, answer};
use keelway_peers::{Answer, Call, Holding, Message, Peer, PeerList, Proof, Reply, Request};
use keelway_reassembly::Resumptions;
use keelway_signature::PublicKey;
use rangemap::RangeSet;

pub const K: u32 = 32;
pub const SLOTS: Range<u64> = 0..150;
const TICK: Duration = Duration::from_millis(10);
/// Stands for a proof in place of a set index.
const PROOF: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Honest,
    Dead,
    /// The liars offer everything. This one then sends nothing.
    Withholds,
    Forges,
    NeverSends,
    /// Gives what it has, just before the timeout.
    Dawdles,
}

#[derive(Default)]
pub struct Log {
    pub sets: BTreeMap<u64, RangeSet<u32>>,
    pub proofs: BTreeMap<u64, u8>,
    /// Which version of each block it has.
    pub version: u8,
    block_indices: u32,
}

impl Log {
    fn holding(&self, slot: u64) -> Holding {
        let ranges: Vec<_> =
            self.sets.get(&slot).into_iter().flat_map(|s| s.iter().cloned()).collect();
        let id = (ranges.first() == Some(&(0..self.block_indices))).then_some([self.version; 32]);
        Holding { ranges, id, proof_kinds: self.proofs.get(&slot).copied().unwrap_or(0) }
    }

    pub fn is_complete(&self, slot: u64) -> bool {
        self.holding(slot).id.is_some()
    }

    fn ingest(&mut self, fragments: &[Bytes]) {
        for (slot, index, version) in fragments.iter().filter_map(|f| borsh::from_slice(f).ok()) {
            let version: u8 = version;
            if index == PROOF || version != self.version {
                self.proofs.insert(slot, 1);
            } else {
                self.sets.entry(slot).or_default().insert(index..index + K);
            }
        }
    }
}

fn fragment(slot: u64, index: u32, version: u8) -> Bytes {
    borsh::to_vec(&(slot, index, version)).unwrap().into()
}

impl Store for Log {
    fn holdings(&self, slots: Range<u64>) -> Vec<(u64, Holding)> {
        slots.map(|slot| (slot, self.holding(slot))).filter(|(_, held)| !held.is_empty()).collect()
    }

    fn sets(&self, _: u64, _: Range<u32>) -> Vec<WholeSet> {
        unreachable!("the model answers for sets itself")
    }

    fn chain(&self, _: u64, _: &Root, _: u32) -> Vec<WholeSet> {
        Vec::new()
    }

    fn proofs(&self, slot: u64) -> Vec<Proof> {
        let proof = |_| Proof { kind: 0, fragments: vec![fragment(slot, PROOF, 0)] };
        self.proofs.get(&slot).map(proof).into_iter().collect()
    }
}

/// Node 0 leads every slot.
struct Schedule;

impl Leaders for Schedule {
    fn leader(&self, _: u64) -> Option<PublicKey> {
        Some(key(0))
    }

    fn shows_conflict(&self, slot: u64, proof: &Proof) -> bool {
        proof.fragments == [fragment(slot, PROOF, 0)]
    }
}

fn key(node: usize) -> PublicKey {
    let mut key = [0; 32];
    key[..8].copy_from_slice(&node.to_be_bytes());
    PublicKey(key)
}

fn node_of(key: PublicKey) -> usize {
    usize::from_be_bytes(key.0[..8].try_into().unwrap())
}

pub struct Node {
    pub role: Role,
    pub log: Log,
    pub repairer: Repairer,
    pub side: u8,
    pub congested: bool,
    /// Its slots turn answers away, and then wait to resume.
    pub is_parked: bool,
    pub resumptions: Resumptions,
    due: Duration,
}

enum Flight {
    Call(Call),
    Reply(Reply),
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub now: Duration,
    pub one_way: Duration,
    list: Arc<PeerList>,
    seed: u64,
    /// By arrival time and order of sending: from, to, what.
    flights: BTreeMap<(Duration, u64), (usize, usize, Flight)>,
    sent: u64,
}

impl Cluster {
    pub fn new(count: usize, sets_per_block: u32, seed: u64) -> Self {
        let peer = |n| Peer::new(key(n), ([127, 0, 0, 1], n as u16 + 1).into(), 1);
        let list = Arc::new(PeerList::new((0..count).map(peer).collect()).unwrap());
        let node = |n| Node {
            role: Role::Honest,
            log: Log { block_indices: sets_per_block * K, ..Log::default() },
            repairer: Repairer::new(key(n), list.clone(), seed << 16 | n as u64, Duration::ZERO),
            side: 0,
            congested: false,
            is_parked: false,
            resumptions: Resumptions::default(),
            due: Duration::ZERO,
        };
        let nodes = (0..count).map(node).collect();
        Self {
            nodes,
            now: Duration::ZERO,
            one_way: TICK * 2,
            list,
            seed,
            flights: BTreeMap::new(),
            sent: 0,
        }
    }

    pub fn give(&mut self, node: usize, slot: u64, sets: Range<u32>) {
        self.nodes[node].log.sets.entry(slot).or_default().insert(sets.start * K..sets.end * K);
        self.nodes[node].due = self.now;
    }

    pub fn wipe(&mut self, node: usize) {
        self.flights.retain(|_, (from, to, _)| *from != node && *to != node);
        self.nodes[node].repairer =
            Repairer::new(key(node), self.list.clone(), !self.seed, self.now);
        self.nodes[node].log.sets.clear();
        self.nodes[node].log.proofs.clear();
        self.nodes[node].due = self.now;
    }

    pub fn honest(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.role == Role::Honest)
    }

    pub fn is_ready(&self) -> bool {
        self.honest().all(|node| *node.repairer.readiness() == Readiness::Ready)
    }

    pub fn run(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        self.run_until(seconds + 1, |cluster| cluster.now >= end);
    }

    /// Returns how long it took, and fails if it takes over `seconds`.
    #[track_caller]
    pub fn run_until(&mut self, seconds: u64, is_done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !is_done(self) {
            assert!(
                self.now - start < Duration::from_secs(seconds),
                "seed {}: too slow",
                self.seed
            );
            self.tick();
        }
        self.now - start
    }

    fn tick(&mut self) {
        self.now += TICK;
        while let Some(next) = self.flights.first_entry().filter(|next| next.key().0 <= self.now) {
            let (from, to, flight) = next.remove();
            if self.nodes[from].side != self.nodes[to].side || self.nodes[to].role == Role::Dead {
                continue;
            }
            match flight {
                Flight::Call(call) => self.serve(from, to, &call),
                Flight::Reply(reply) => {
                    let mut actions = Vec::new();
                    let node = &mut self.nodes[to];
                    node.repairer.on_reply(key(from), reply, &Schedule, self.now, &mut actions);
                    if node.repairer.has_news() {
                        node.due = self.now;
                    }
                    self.act(to, actions);
                }
            }
        }
        for at in 0..self.nodes.len() {
            let node = &mut self.nodes[at];
            if node.role == Role::Honest && node.due <= self.now {
                let slot_view = |slot| {
                    let (mut holding, resumptions) = (node.log.holding(slot), node.resumptions);
                    holding.id = holding.id.filter(|_| !resumptions.is_awaited);
                    let ended = holding.id.is_some() || holding.proof_kinds != 0;
                    (slot, SlotView { holding, ended, resumptions, ..SlotView::default() })
                };
                let slots = SLOTS.map(slot_view).collect();
                let view = View { tip: SLOTS.end, slots, congested: node.congested };
                let mut actions = Vec::new();
                node.due = node.repairer.step(&view, &Schedule, self.now, &mut actions);
                assert!(node.due > self.now);
                self.act(at, actions);
            }
        }
    }

    fn act(&mut self, node: usize, actions: Vec<Action>) {
        for action in actions {
            match action {
                Action::Call { peer, call } => {
                    assert!(call.is_valid());
                    self.send(node, node_of(peer), self.one_way, Flight::Call(call));
                }
                Action::HangUp(_) => {}
                Action::Ingest(_) if self.nodes[node].congested => {}
                Action::Ingest(_) if self.nodes[node].is_parked => {
                    self.nodes[node].resumptions.is_awaited = true;
                }
                Action::Ingest(fragments) => self.nodes[node].log.ingest(&fragments),
                Action::RelayProofs { slot, peers, .. } => {
                    for peer in peers {
                        let request =
                            Request::TakeProof(self.nodes[node].log.proofs(slot).remove(0));
                        self.send(
                            node,
                            node_of(peer),
                            self.one_way,
                            Flight::Call(Call { id: 0, request }),
                        );
                    }
                }
            }
        }
    }

    fn send(&mut self, from: usize, to: usize, delay: Duration, flight: Flight) {
        self.sent += 1;
        self.flights.insert((self.now + delay, self.sent), (from, to, flight));
    }

    fn serve(&mut self, asker: usize, at: usize, call: &Call) {
        let node = &mut self.nodes[at];
        if let Request::TakeProof(proof) = &call.request {
            node.log.ingest(&proof.fragments);
            node.due = self.now;
        }
        let mut delay = self.one_way;
        let answer = match (node.role, &call.request) {
            (Role::Honest, _) if *node.repairer.readiness() != Readiness::Ready => {
                Answer::CatchingUp
            }
            (Role::Honest | Role::Dawdles, Request::Sets { slot, indices, .. }) => {
                if node.role == Role::Dawdles {
                    delay = Duration::from_millis(1800);
                }
                let sets = (indices.start / K * K..indices.end).step_by(K as usize);
                let held = sets.filter(|i| node.log.sets.get(slot).is_some_and(|s| s.contains(i)));
                Answer::Fragments(
                    held.map(|index| fragment(*slot, index, node.log.version)).collect(),
                )
            }
            (Role::Honest | Role::Dawdles, request) => answer(request, &node.log),
            (_, Request::Holdings { .. }) => {
                let ranges = std::iter::once(0..65_536).collect();
                let all = Holding { ranges, id: Some([9; 32]), proof_kinds: 0 };
                Answer::Holdings(SLOTS.map(|slot| (slot, all.clone())).collect())
            }
            (Role::Withholds, _) => Answer::Fragments(Vec::new()),
            (Role::Forges, _) => Answer::Fragments(vec![Bytes::from_static(b"forged")]),
            _ => return,
        };
        self.send(at, asker, delay, Flight::Reply(Reply { id: call.id, answer }));
    }
}
