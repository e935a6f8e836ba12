//! Runs every node's production [`Repairer`] beside the tree, on a view of what the tree has brought.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use bytes::Bytes;
use keelway_fragment::{Root, WholeSet};
use keelway_peers::checked::CheckedReply;
use keelway_peers::{Answer, Call, Holding, Proof, Reply, Request};
use keelway_repair::serve::{self, Store};
use keelway_repair::{Action, Leaders, Repairer, SlotView, View};
use keelway_signature::PublicKey;
use rayon::prelude::*;

use crate::bill::{Bill, HANDSHAKE_BYTES, Item};
use crate::network::{identity, mix, node_of};
use crate::tree::Spread;
use crate::{K, NEVER, Run, START_MS, duration, millis};

/// A set that a node has this long after the floor is followed on its own.
const LATE_MS: f32 = 150.0;
/// Views reach this far back, and the run goes on this long after its last slot.
const WINDOW_MS: f32 = 4000.0;
/// The least time between two steps that commits cause, as in the node: when fetching, and else.
const STEP_MS: [f32; 2] = [5.0, 15.0];
/// A node that will have nothing to repair is stepped less often, to save time.
const IDLE_STEP_MS: f32 = 700.0;
/// TCP sends a lost message again after a round trip and this long.
const RETRANSMIT_MS: f32 = 200.0;

/// One block at one node.
pub struct Block {
    /// When the tree has brought all sets but the late ones.
    rest_at: f32,
    /// Each late set, in order, with when the node has it.
    late: Vec<(usize, f32)>,
    /// Whether repair brought any set before the tree did.
    pub is_repaired: bool,
}

impl Block {
    pub fn late_at(&self, set: usize) -> f32 {
        self.late.iter().find(|late| late.0 == set).map_or(self.rest_at, |late| late.1)
    }

    pub fn complete_at(&self) -> f32 {
        self.late.iter().map(|late| late.1).fold(self.rest_at, f32::max)
    }
}

enum Event {
    Step,
    Call(usize, u64, Call),
    Reply(usize, u64, CheckedReply),
}

#[derive(Clone, Copy)]
struct Link {
    id: u64,
    /// When the last call and the last reply arrive, as each way keeps its order.
    busy_until: [f32; 2],
}

struct World<'a> {
    run: &'a Run<'a>,
    spread: &'a Spread<'a>,
    /// By slot and node.
    blocks: Vec<Vec<Block>>,
    /// By time and number, each with its node.
    events: BTreeMap<(u32, u64), (usize, Event)>,
    numbered: u64,
    links: HashMap<(usize, usize), Link>,
    steps_at: Vec<f32>,
    /// By node, the slots that have late sets.
    late_slots: Vec<Vec<usize>>,
    bill: Bill,
}

/// Every block at every node by slot, and the whole bill. `withheld` is a set that the tree never brings to a node.
pub fn blocks(run: &Run, spread: &Spread, withheld: &[(usize, usize)]) -> (Vec<Vec<Block>>, Bill) {
    let block = |(rest_at, mut late): (f32, Vec<_>)| {
        late.reverse();
        Block { rest_at, late, is_repaired: false }
    };
    // Nobody fetches what a dead leader has not sent, and a hostile seat's blocks are only load.
    let of_slot = |slot| match run.counts(slot) {
        true => spread.outcome(slot, LATE_MS).into_iter().map(block).collect(),
        false => run.faulty.iter().map(|_| block((0.0, Vec::new()))).collect(),
    };
    let mut blocks: Vec<Vec<_>> = (0..run.leaders.len()).into_par_iter().map(of_slot).collect();
    for &(set, node) in withheld {
        blocks[run.load.place_of(set).0][node].late = vec![(set, NEVER)];
    }
    if !run.repairs {
        return (blocks, spread.bill.clone());
    }
    let (events, links, count) = (BTreeMap::new(), HashMap::new(), run.network.nodes.len());
    let (steps_at, bill) = (vec![NEVER; count], spread.bill.clone());
    let late_at =
        |node: usize| (0..blocks.len()).filter(|&it| !blocks[it][node].late.is_empty()).collect();
    let late_slots = (0..count).map(late_at).collect();
    let mut world =
        World { run, spread, blocks, events, numbered: 0, links, steps_at, late_slots, bill };
    let new = |node| {
        Repairer::new(
            identity(node),
            run.network.list.clone(),
            mix(run.network.seed, node as u64),
            duration(0.0),
        )
    };
    let mut repairers: Vec<_> = (0..count).map(new).collect();
    (0..count).for_each(|node| world.step_by(node, (mix(node as u64, 4) % 100) as f32));
    let end = run.slot_start(run.leaders.len() + run.slots_in(WINDOW_MS));
    while let Some(((now, _), (node, event))) =
        world.events.pop_first().filter(|it| it.0.0 < end.to_bits())
    {
        let now = f32::from_bits(now);
        if !run.is_down(node, now) {
            world.take(node, &mut repairers[node], event, now);
        }
    }
    (world.blocks, world.bill)
}

impl Leaders for Run<'_> {
    fn is_authentic(&self, _: u64, _: &[u8]) -> bool {
        true
    }

    fn leader(&self, slot: u64) -> Option<PublicKey> {
        Run::leader(self, slot)
    }
}

/// A node's log at one moment. The model moves no real sets.
struct Log<'a>(&'a World<'a>, usize, f32);

impl Store for Log<'_> {
    fn holdings(&self, slots: Range<u64>) -> Vec<(u64, Holding)> {
        let Self(world, node, now) = *self;
        let slots = slots.start..slots.end.min(world.blocks.len() as u64);
        let held = slots.map(|slot| (slot, world.holding(node, slot as usize, now)));
        held.filter(|(_, held)| !held.is_empty() && !world.run.is_silent(node, now)).collect()
    }

    fn newest_slots(&self) -> Vec<u64> {
        Vec::new()
    }

    fn blocks(&self, _: &[Range<u64>]) -> Answer {
        Answer::CatchingUp
    }

    fn sets(&self, _: u64, _: Range<u32>) -> Vec<WholeSet> {
        Vec::new()
    }

    fn chain(&self, _: u64, _: &Root, _: u32) -> Option<Vec<WholeSet>> {
        Some(Vec::new())
    }

    fn proofs(&self, _: u64) -> Option<Vec<Proof>> {
        Some(Vec::new())
    }
}

impl World<'_> {
    fn at(&mut self, time: f32, node: usize, event: Event) {
        self.numbered += 1;
        self.events.insert((time.to_bits(), self.numbered), (node, event));
    }

    /// Nodes poll before and after the run too, when no block pays for it.
    fn is_billed(&self, now: f32) -> bool {
        (START_MS..self.run.slot_start(self.blocks.len())).contains(&now)
    }

    fn step_by(&mut self, node: usize, time: f32) {
        if time < self.steps_at[node] {
            self.steps_at[node] = time;
            self.at(time, node, Event::Step);
        }
    }

    /// Sets that are not late come in order, each as long after its sending as the last.
    fn holding(&self, node: usize, slot: usize, now: f32) -> Holding {
        let (run, block, sets) = (self.run, &self.blocks[slot][node], self.run.load.sets_of(slot));
        let lag = (block.rest_at - run.sent_at(sets.end - 1)).max(0.0) + run.log_ms;
        let come =
            ((now - lag - run.slot_start(slot)) / run.slot_ms * sets.len() as f32 + 1.0) as usize;
        let lacking = block.late.iter().filter(|late| late.1 + run.log_ms > now);
        let ends = lacking.map(|late| late.0 - sets.start).chain([sets.len()]);
        let (mut ranges, mut start) = (Vec::new(), 0);
        for end in ends {
            ranges.extend(
                (start < end.min(come)).then(|| (start * K) as u32..(end.min(come) * K) as u32),
            );
            start = end + 1;
        }
        let is_whole = ranges.first() == Some(&(0..(sets.len() * K) as u32));
        Holding { ranges, id: is_whole.then_some([1; 32]), ..Holding::default() }
    }

    fn lacks_nothing(&self, node: usize, now: f32) -> bool {
        let is_near = |&&it: &&usize| self.run.slot_start(it) < now + 2.0 * IDLE_STEP_MS;
        let slots = self.late_slots[node].iter().take_while(is_near);
        let mut late = slots.flat_map(|&slot| &self.blocks[slot][node].late);
        now > self.run.slot_start(0) - 2.0 * IDLE_STEP_MS
            && late.all(|late| late.1 + IDLE_STEP_MS < now)
    }

    fn view(&self, node: usize, now: f32) -> View {
        let (run, seats) = (self.run, self.run.load.seats);
        let tip = ((now - START_MS) / run.slot_ms) as usize * seats;
        let slot_view = |slot: usize| {
            let holding = self.holding(node, slot, now);
            let lacking =
                self.blocks[slot][node].late.iter().filter(|late| late.1 + run.log_ms > now);
            let lacking = lacking.take_while(|late| run.sent_at(late.0) < now);
            let partial = |&(set, _): &(usize, _)| {
                ((run.load.place_of(set).1 * K) as u32, self.spread.held(set, node, now))
            };
            let partial_sets = lacking.map(partial).filter(|set| !set.1.is_empty()).collect();
            (
                slot as u64,
                SlotView {
                    ended: holding.id.is_some(),
                    holding,
                    partial_sets,
                    ..SlotView::default()
                },
            )
        };
        let slots =
            tip.saturating_sub(run.slots_in(WINDOW_MS))..(tip + 2 * seats).min(self.blocks.len());
        let polled = slots.start as u64..slots.end.max(slots.start) as u64;
        let slot_length = run.slot_length();
        let slots = slots.map(slot_view).collect();
        View { tip: tip as u64, slot_length, polled, slots, ..View::default() }
    }

    fn take(&mut self, node: usize, repairer: &mut Repairer, event: Event, now: f32) {
        let mut actions = Vec::new();
        match event {
            Event::Step if now == self.steps_at[node] => {
                let due =
                    repairer.step(&self.view(node, now), self.run, duration(now), &mut actions);
                let commit = now + STEP_MS[usize::from(!repairer.is_fetching())];
                self.steps_at[node] = NEVER;
                let next = if self.lacks_nothing(node, now) {
                    now + IDLE_STEP_MS
                } else {
                    commit.min(millis(due))
                };
                self.step_by(node, next.max(now + 0.1));
            }
            Event::Call(asker, link, Call { id, request }) => {
                let answer = self.answer(node, &request, now);
                let reply = Reply { id, answer };
                match &reply.answer {
                    Answer::Fragments(sets) => self.bill.add_repaired(sets.len() * K),
                    _ if self.is_billed(now) => self.bill.add_message(Item::Polls, &reply),
                    _ => {}
                }
                let reply = reply.check(&request, self.run);
                self.send((asker, node), link, now, Event::Reply(node, link, reply));
            }
            Event::Reply(peer, link, reply)
                if self.links.get(&(node, peer)).is_some_and(|it| it.id == link) =>
            {
                repairer.on_reply(identity(peer), reply, self.run, duration(now), &mut actions);
                if repairer.has_news() && !self.lacks_nothing(node, now) {
                    self.step_by(node, now + 0.1);
                }
            }
            _ => {}
        }
        actions.into_iter().for_each(|action| self.act(node, action, now));
    }

    /// A set's fragments are stood in for by its number.
    fn answer(&self, node: usize, request: &Request, now: f32) -> Answer {
        let Request::Sets { slot, indices, .. } = request else {
            return serve::answer(request, &Log(self, node, now));
        };
        let held = self.holding(node, *slot as usize, now).ranges;
        let indices =
            indices.clone().step_by(K).filter(|index| held.iter().any(|it| it.contains(index)));
        let set = |index| self.run.load.sets_of(*slot as usize).start + index as usize / K;
        Answer::Fragments(
            indices.map(|index| Bytes::from(set(index).to_le_bytes().to_vec())).collect(),
        )
    }

    fn act(&mut self, node: usize, action: Action, now: f32) {
        match action {
            Action::Call { peer, call } => {
                let (peer, network) = (node_of(&peer), self.run.network);
                if self.is_billed(now) {
                    self.bill.add_message(Item::Polls, &call);
                    let is_new = !self.links.contains_key(&(node, peer));
                    self.bill.add(Item::Polls, is_new.into(), HANDSHAKE_BYTES);
                }
                // TCP and TLS each take a round trip.
                let open_at = now + 2.0 * (network.delay(node, peer) + network.delay(peer, node));
                let busy_until = [open_at + network.delay(node, peer), 0.0];
                let link = self
                    .links
                    .entry((node, peer))
                    .or_insert(Link { id: self.numbered, busy_until })
                    .id;
                self.send((node, peer), link, now, Event::Call(node, link, call));
            }
            Action::HangUp(peer) => drop(self.links.remove(&(node, node_of(&peer)))),
            Action::Ingest(sets) => {
                for set in
                    sets.iter().filter_map(|set| set[..].try_into().ok().map(usize::from_le_bytes))
                {
                    let block = &mut self.blocks[self.run.load.place_of(set).0][node];
                    if let Some(late) =
                        block.late.iter_mut().find(|late| late.0 == set && late.1 > now)
                    {
                        (late.1, block.is_repaired) = (now, true);
                    }
                }
            }
            _ => {}
        }
    }

    fn send(&mut self, (asker, peer): (usize, usize), link: u64, now: f32, message: Event) {
        let Some(link) = self.links.get_mut(&(asker, peer)).filter(|it| it.id == link) else {
            return;
        };
        let (network, is_reply) = (self.run.network, matches!(message, Event::Reply(..)));
        let (from, to) = if is_reply { (peer, asker) } else { (asker, peer) };
        let delay = network.delay(from, to);
        let mishap = network.mishap(mix(self.numbered, 5), to).min(RETRANSMIT_MS + 2.0 * delay);
        let busy_until = &mut link.busy_until[usize::from(is_reply)];
        *busy_until = busy_until.max(now + delay + mishap);
        let arrives_at = *busy_until;
        self.at(arrives_at, to, message);
    }
}
