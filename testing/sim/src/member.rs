//! A running node's part in a cluster: the production relay routes, repairer and server.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use keelway_entrance::{Blocks, Forwarder};
use keelway_fragment::{PublicKey, Root, SignedSet};
use keelway_intake::{Origin, RelayFilter, Shared};
use keelway_ledger::Pipeline;
use keelway_peers::checked::OpenCalls;
use keelway_peers::{Answer, Call, Message, PeerList, Reply, Request};
use keelway_relay::Routes;
use keelway_repair::local::{Chain, LocalLog};
use keelway_repair::serve::{Store, answer, into_list, starter_answers, without_denial};
use keelway_repair::{Action, Readiness, Repairer, View};
use keelway_sequencer::Arrival;
use keelway_testnet::traffic::Liar;
use keelway_transfer::fetch::{BlockCheck, proven_sets};
use keelway_types::{Now, Window};
use rand::Rng;

use crate::compare::Comparisons;
use crate::conduct::Conduct;
use crate::entrance::Entrance;
use crate::epochs::Loaded;
use crate::fetch::Fetcher;
use crate::forwarding::Forwarding;
use crate::network::{Delivery, Link};
use crate::scenario::CHAIN_VERSION;
use crate::wiretap::{Wiretap, without_false_ids};
use crate::world::Moment;

/// A node whose ledger takes this long to give repair its view is congested.
const CONGESTED_WAIT: Duration = Duration::from_millis(500);
const TRANSFER_LINKS: u64 = 3;
const SPARE_ONE_IN: u32 = 3;
/// A block takes several steps, so that faults can strike in the middle of it.
const MOST_SETS_A_STEP: usize = 4;

pub(crate) struct Member {
    index: usize,
    list: Arc<PeerList>,
    routes: Routes,
    pub repairer: Repairer,
    log: LocalLog,
    /// Repair's last view, and the schedule that it was made under.
    earlier: (View, Arc<keelway_fragment::Schedule>),
    pub entrance: Entrance,
    comparisons: Comparisons,
    /// By peer and number. 0 is for repair, and the others for images.
    links: BTreeMap<(PublicKey, u64), (Link, OpenCalls)>,
    /// Whole sets that wait for the owner.
    pub sets: VecDeque<Vec<SignedSet>>,
    actions: Vec<Action>,
    due: Duration,
    ledger_idle_at: Duration,
    pub forwarding: Forwarding,
    last_served: Vec<Bytes>,
    liar: Liar,
    schedule: Loaded,
    wiretap: Wiretap,
}

impl Member {
    pub fn new(
        index: usize,
        list: Arc<PeerList>,
        fetcher: Fetcher,
        shared: Arc<Shared>,
        at: &mut Moment<'_>,
    ) -> Self {
        let me = at.scenario.seed.identity(index).public();
        let lies = at.scenario.peer_lies.clone();
        let has_spare = !at.scenario.is_measured && at.rng.random_ratio(1, SPARE_ONE_IN);
        let forwarding =
            Forwarding::new(has_spare, Forwarder::new(shared, fetcher.archive.clone()));
        let step_sets = at.rng.random_range(1..=MOST_SETS_A_STEP);
        let blocks = Blocks::new(forwarding.forwarder.clone(), step_sets, u64::MAX);
        Self {
            index,
            routes: Routes::new(Some((list.clone(), me)), Vec::new()),
            repairer: Repairer::new(me, list.clone(), at.rng.random(), at.now),
            list,
            log: LocalLog::new(fetcher.archive.clone()),
            schedule: fetcher.schedule.clone(),
            comparisons: Comparisons::new(fetcher.clone()),
            entrance: Entrance::new(fetcher, blocks),
            links: BTreeMap::new(),
            sets: VecDeque::new(),
            actions: Vec::new(),
            earlier: Default::default(),
            due: at.now,
            ledger_idle_at: at.now,
            forwarding,
            last_served: Vec::new(),
            liar: Liar::new(at.scenario.seed, CHAIN_VERSION, index as u64, lies),
            wiretap: Wiretap::default(),
        }
    }

    pub fn reload(&mut self, list: Arc<PeerList>, at: &mut Moment<'_>) {
        at.tally.note("peer list reloaded");
        let me = at.scenario.seed.identity(self.index).public();
        self.routes = Routes::new(Some((list.clone(), me)), Vec::new());
        self.repairer.set_list(list.clone(), &mut self.actions);
        (self.list, self.due) = (list, at.now);
    }

    pub fn is_ready(&self) -> bool {
        *self.repairer.readiness() == Readiness::Ready
    }

    pub fn relay_filter(&self, at: &Moment<'_>) -> RelayFilter {
        let (routes, chain, index) = (self.routes.clone(), at.scenario.chain.clone(), self.index);
        let has_spare = self.forwarding.has_spare;
        Arc::new(move |key, position| {
            has_spare || chain.leader_node(key.slot) == Some(index) || routes.wants(key, position)
        })
    }

    pub fn relay(&mut self, pipeline: &mut Pipeline, tip: u64, at: &mut Moment<'_>) -> Result<()> {
        let mut addresses = Vec::new();
        // As if the relay's queue were filling.
        pipeline.shared.owner().defers_repaired = self.forwarding.has_spare && at.rng.random();
        let mut fragments = pipeline.take_relayed();
        self.forwarding.pass_on(&mut fragments, &self.schedule.get(), at)?;
        for fragment in fragments {
            let (key, position) = (fragment.key, fragment.position);
            ensure!(
                at.scenario.is_measured || at.truth.was_signed(key.slot, position, &fragment.bytes),
                "a forgery was relayed"
            );
            let conduct = at.scenario.conduct[self.index];
            if conduct == Conduct::Honest {
                let is_own = at.scenario.chain.leader_node(key.slot) == Some(self.index);
                self.routes.addresses(&fragment, is_own, tip, &mut addresses);
            }
            let bytes = fragment.bytes;
            if let Some(unasked) = conduct.unasked(&bytes) {
                let to = at.rng.random_range(0..at.scenario.conduct.len());
                at.network.relay(self.index, to, unasked, at.now, at.rng);
            }
            for address in addresses.drain(..) {
                if let Some(to) = at.network.node_at(address) {
                    at.network.relay(self.index, to, bytes.clone(), at.now, at.rng);
                }
            }
        }
        Ok(())
    }

    pub fn take(&mut self, delivery: Delivery, at: &mut Moment<'_>) -> Result<()> {
        let peer_on =
            |link: Link| self.links.iter().find(|(_, own)| own.0 == link).map(|(key, _)| *key);
        match delivery {
            Delivery::Call(link, call) => return self.serve(link, call, at),
            Delivery::Reply(link, reply) if let Some(key @ (peer, _)) = peer_on(link) => {
                crate::trace(
                    self.index,
                    at.now,
                    format_args!("hears from {peer}: {:?}", reply.answer),
                );
                let real = without_false_ids(&reply, link.server, at);
                self.wiretap.note_reply(peer, &real, at.network.held_at_first_poll.get(&link));
                let chain = chain(&self.schedule);
                match self.links.get_mut(&key).and_then(|(_, open)| open.check(reply, &chain)) {
                    Some(reply) => {
                        self.repairer.on_reply(peer, reply, &chain, at.now, &mut self.actions)
                    }
                    None => return self.take(Delivery::Refused(link), at),
                }
                self.act(at)?;
            }
            Delivery::Refused(link) if let Some((peer, _)) = peer_on(link) => {
                self.hang_up(peer);
                self.repairer.on_failure(peer, "refused", at.now, &mut self.actions);
            }
            _ => return Ok(()),
        }
        self.due = at.now;
        Ok(())
    }

    /// Call it after [`Self::repair`], whose view must be of a ledger that has committed all.
    pub fn log_late_blocks(&mut self, pipeline: &mut Pipeline, now: Now, at: &mut Moment<'_>) {
        if self.comparisons.step(&mut self.repairer, &self.entrance, at.now, at.tally) {
            self.due = at.now;
        }
        self.poll_fetches(at);
        self.entrance.give_to(&mut pipeline.books, now);
    }

    fn poll_fetches(&mut self, at: &Moment<'_>) {
        for end in self.entrance.poll_fetches() {
            self.repairer.on_late_done(end, at.now, &mut self.actions);
            self.due = at.now;
        }
    }

    /// Call it in each step in which the ledger has committed all that it had.
    pub fn repair(
        &mut self,
        pipeline: &mut Pipeline,
        window: Window,
        has_news: bool,
        can_know_tip: bool,
        at: &mut Moment<'_>,
    ) -> Result<()> {
        let was_ready = self.is_ready();
        // On a node, a fetch's end races with the view that shows its block. Half of the nodes get each order.
        if self.index.is_multiple_of(2) {
            self.poll_fetches(at);
        }
        self.wiretap.keep_to(window, &self.schedule.get());
        let (tip, slots) = (at.scenario.tip(at.now), &at.scenario.chain.slots);
        let past =
            (tip + 1 - u64::from(at.scenario.window.behind)).max(slots.start)..tip.min(slots.end);
        self.wiretap.first_true_tail.get_or_insert(tip - u64::from(at.scenario.window.behind));
        self.wiretap.true_window = if can_know_tip { past } else { 0..0 };
        let waited = at.now - std::mem::replace(&mut self.ledger_idle_at, at.now);
        if has_news || at.now >= self.due {
            let sequencer = pipeline.books.sequencer();
            let mut view = View::of(sequencer, window, &self.schedule.get(), at.scenario.log_bytes);
            view.congested = waited > CONGESTED_WAIT;
            self.log.refresh();
            let mut whole = view.clone();
            self.log.complete(&mut whole);
            let (earlier, schedule) = std::mem::take(&mut self.earlier);
            let is_usable = Arc::ptr_eq(&schedule, &self.schedule.get());
            self.log.complete_after(
                &mut view,
                if is_usable { earlier } else { View::default() },
                0,
            );
            if self.log.heads().is_none() {
                self.log.search_heads(window.last + 1);
            }
            anyhow::ensure!(
                view.slots == whole.slots && view.busy().eq(whole.busy()),
                "repair's kept view is stale: {:?}, and not {:?}",
                view.slots.iter().find(|&(slot, mine)| whole.slots.get(slot) != Some(mine)),
                whole.slots.iter().find(|&(slot, mine)| view.slots.get(slot) != Some(mine)),
            );
            self.due = self.repairer.step(&view, &chain(&self.schedule), at.now, &mut self.actions);
            pipeline.books.hold_open(self.repairer.coming(&view));
            self.earlier = (view, self.schedule.get());
        }
        self.act(at)?;
        if self.is_ready() && !was_ready {
            let sequencer = pipeline.books.sequencer();
            let is_logged = |slot| {
                let last = at.truth.blocks.get(&slot).and_then(|block| block.plan.sets.last());
                let held = self.log.holdings(slot..slot + 1).pop().map(|(_, held)| held.ranges);
                sequencer.has_backlog()
                    && held
                        .zip(last)
                        .is_some_and(|(held, last)| held.first() == Some(&(0..last.end())))
            };
            self.wiretap.check_caught_up(
                self.list.peers().len() - 1,
                sequencer,
                window,
                is_logged,
            )?;
        }
        Ok(())
    }

    /// Fetches a block by its id from this node, as a peer would.
    pub fn fetch(&self, slot: u64, id: Root, at: &Moment<'_>) -> Option<Vec<SignedSet>> {
        let leader = *at.truth.schedule.leader(slot)?;
        let (mut check, mut sets) = (BlockCheck::new(CHAIN_VERSION, slot, id), Vec::new());
        while let Some(root) = check.wanted_root() {
            let request = Request::Chain { slot, root, indices: 1 };
            let Answer::Chain(images) = answer(&request, &self.log) else { return None };
            sets.insert(0, proven_sets(images, root, leader).next().filter(|set| check.add(set))?);
        }
        Some(sets)
    }

    fn act(&mut self, at: &mut Moment<'_>) -> Result<()> {
        for action in std::mem::take(&mut self.actions) {
            match action {
                Action::Call { peer, call } => self.call(peer, call, at)?,
                Action::HangUp(peer) => self.hang_up(peer),
                Action::Ingest(fragments) => {
                    at.tally.note_many("fragment repaired", fragments.len());
                    self.ingest(fragments, at);
                }
                Action::IngestSets(sets) => {
                    at.tally.note_many("set transferred", sets.len());
                    self.sets.push_back(sets);
                }
                Action::LateProof(proof) => self.entrance.enter(Arrival::Proof(proof)),
                Action::FetchLate(block) => self.entrance.fetch(block),
                Action::CancelLate(number) => self.entrance.cancel(number),
                Action::Compare { peer, slots } => {
                    crate::trace(
                        self.index,
                        at.now,
                        format_args!("compares {slots:?} with {peer}"),
                    );
                    self.comparisons.start(peer, slots);
                }
                Action::RelayProofs { slot, kinds, peers } => {
                    for proof in self
                        .log
                        .proofs(slot)
                        .into_iter()
                        .flatten()
                        .filter(|one| kinds >> one.kind & 1 == 1)
                    {
                        let call = Call { id: 0, request: Request::TakeProof(proof) };
                        peers.iter().try_for_each(|&peer| self.call(peer, call.clone(), at))?;
                    }
                }
            }
        }
        Ok(())
    }

    fn hang_up(&mut self, peer: PublicKey) {
        self.links.retain(|(to, _), _| *to != peer);
        self.wiretap.note_hang_up(peer);
    }

    fn call(&mut self, peer: PublicKey, call: Call, at: &mut Moment<'_>) -> Result<()> {
        self.wiretap.note_call(peer, &call);
        crate::trace(self.index, at.now, format_args!("calls {peer}: {:?}", call.request));
        at.tally.note("call to a peer");
        let address = self.list.find(&peer).map(|peer| peer.address);
        let Some(server) = address.and_then(|address| at.network.node_at(address)) else {
            return Ok(());
        };
        let is_transfer = matches!(call.request, Request::Images { .. });
        let number = if is_transfer { 1 + call.id % TRANSFER_LINKS } else { 0 };
        let connect = || (at.network.connect(self.index, server), OpenCalls::default());
        let (link, open) = self.links.entry((peer, number)).or_insert_with(connect);
        open.push(call.clone());
        at.network.carry(*link, Delivery::Call(*link, call), at.now);
        Ok(())
    }

    fn ingest(&self, fragments: Vec<Bytes>, at: &mut Moment<'_>) {
        for bytes in fragments {
            at.network.inject(self.index, at.now, Delivery::Packet(bytes, Origin::Repair));
        }
    }

    fn serve(&mut self, link: Link, call: Call, at: &mut Moment<'_>) -> Result<()> {
        ensure!(call.is_valid(), "a call breaks the protocol's limits");
        if let Request::TakeProof(proof) = &call.request {
            self.ingest(proof.fragments.clone(), at);
        }
        let honest = if self.is_ready() {
            self.log.answer_repair(&call.request)
        } else if starter_answers(&call.request, false) && self.log.heads().is_some() {
            into_list(without_denial(answer(&call.request, &self.log)), &self.log, false)
        } else {
            Answer::CatchingUp
        };
        let (conduct, slots) = (at.scenario.conduct[self.index], at.scenario.chain.slots.clone());
        if conduct == Conduct::Honest && matches!(call.request, Request::Holdings { .. }) {
            at.network.held_at_first_poll.entry(link).or_insert_with(|| {
                let held = self.log.holdings(slots.clone()).into_iter();
                let blocks =
                    held.filter(|(_, held)| held.id.is_some() && honest != Answer::CatchingUp);
                blocks.map(|(slot, _)| slot).collect()
            });
        }
        let said = if conduct == Conduct::Lies {
            at.tally.note("answer of a lying peer");
            self.liar.answer(&call.request, honest, slots)
        } else {
            conduct.answer(honest, &mut self.last_served, slots).map(|it| (conduct.delay(), it))
        };
        let Some((delay, answer)) = said else { return Ok(()) };
        let reply = Reply { id: call.id, answer };
        if reply.is_valid() {
            at.network.carry(link, Delivery::Reply(link, reply), at.now + delay);
        } else {
            ensure!(conduct == Conduct::Lies, "a reply breaks the protocol's limits");
            // The asker can't decode it, and drops the connection.
            at.network.carry(link, Delivery::Refused(link), at.now + delay);
        }
        Ok(())
    }
}

fn chain(schedule: &Loaded) -> Chain {
    Chain { schedule: schedule.get(), version: CHAIN_VERSION }
}
