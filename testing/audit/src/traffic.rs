//! Sends the leaders' fragments as a bad network would, among forgeries, and notes when.
//! Node 0 is always sent enough of an honest set. In a cluster, the others mostly rely on it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use xxhash_rust::xxh3::xxh3_64;

use crate::consumer::Link;
use crate::leader::{Chain, LIES, Leaders, unchained_block};
use crate::proto::SubmitFragmentsRequest;
use crate::record::{Conduct, MS, SECOND, SLOT_US, Sent, SignedSlot, WINDOW_AHEAD, now_us};
use crate::scenario::Scenario;
use crate::wire;

const HONEST_SOURCES: usize = 200;
const HOSTILE_SOURCES: usize = 50;
pub const SLOTS_ENCODED_AHEAD: u64 = 4;
/// One slot in this many is sent again, which completes it across a restart.
const RESEND_EVERY: u64 = 4;

pub struct Traffic {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    sent: Arc<Mutex<Sent>>,
    only_honest: AtomicBool,
    no_more_slots: AtomicBool,
    silent: AtomicBool,
    submissions: Mutex<Vec<tokio::task::JoinHandle<()>>>,
}

struct Shot {
    due_us: u64,
    packet: Bytes,
    node: usize,
    source: usize,
    /// A set's packets share a lane, and so a thread, which keeps them in order.
    lane: usize,
    mark: Option<Mark>,
}

#[derive(Clone, Copy)]
struct Mark {
    slot: u64,
    set: usize,
    first: bool,
    enough: bool,
}

impl Traffic {
    /// `host` is node 0's API, through which a cluster gets every other block.
    pub fn start(
        chain: Chain,
        scenario: &Scenario,
        nodes: Vec<SocketAddr>,
        host: Arc<Link>,
    ) -> std::io::Result<Self> {
        let shared = Arc::new(Shared::default());
        let from = if nodes[0].ip().is_loopback() { Ipv4Addr::LOCALHOST } else { 0.into() };
        let sources = (0..HONEST_SOURCES + HOSTILE_SOURCES).map(|_| UdpSocket::bind((from, 0)));
        let sources = Arc::new(sources.collect::<Result<Vec<_>, _>>()?);
        let (mut threads, mut lanes) = (Vec::new(), Vec::new());
        for _ in 0..scenario.sender_threads {
            let (lane, shots) = mpsc::channel();
            let (shared, sources, nodes) = (shared.clone(), sources.clone(), nodes.clone());
            threads.push(thread::spawn(move || send(&shared, &shots, &sources, &nodes)));
            lanes.push(lane);
        }
        let planner = Planner {
            chain,
            scenario: scenario.clone(),
            rng: SmallRng::seed_from_u64(!chain.seed),
            shots: Vec::new(),
            shared: shared.clone(),
            runtime: tokio::runtime::Handle::current(),
            host,
        };
        let (produced, blocks) = mpsc::sync_channel(1);
        threads.push(thread::spawn(move || planner.run(blocks, &lanes)));
        let (for_leaders, scenario) = (shared.clone(), scenario.clone());
        threads.push(thread::spawn(move || lead(chain, &scenario, &for_leaders, &produced)));
        Ok(Self { shared, threads })
    }

    pub fn only_honest(&self) {
        self.shared.only_honest.store(true, Relaxed);
    }

    /// What has been signed and sent so far.
    pub fn sent(&self) -> Arc<Mutex<Sent>> {
        self.shared.sent.clone()
    }

    /// Finishes the slots that are already encoded.
    pub async fn finish(self) -> Sent {
        self.shared.no_more_slots.store(true, Relaxed);
        tokio::time::sleep(Duration::from_micros((SLOTS_ENCODED_AHEAD + 3) * SLOT_US)).await;
        self.shared.silent.store(true, Relaxed);
        self.threads.into_iter().for_each(|thread| thread.join().expect("panics abort"));
        // On a busy machine the host can be seconds late, and its last block is not owed before it is in.
        let submissions = std::mem::take(&mut *self.shared.submissions.lock());
        for submission in submissions {
            submission.await.expect("panics abort");
        }
        std::mem::take(&mut self.shared.sent.lock())
    }
}

impl Shared {
    fn note(&self, mark: Mark, at_us: u64) {
        let mut sent = self.sent.lock();
        let Some(slot) = sent.slots.get_mut(&mark.slot) else { return };
        if mark.first {
            slot.sets[mark.set].first_sent_us = at_us;
        }
        if mark.enough {
            slot.sets[mark.set].enough_sent_us = at_us;
        }
    }
}

fn send(shared: &Shared, new: &mpsc::Receiver<Vec<Shot>>, from: &[UdpSocket], to: &[SocketAddr]) {
    let (mut queue, mut arrivals) = (BTreeMap::new(), 0..u64::MAX);
    let mut packets = BTreeMap::<u64, u64>::new();
    while !shared.silent.load(Relaxed) {
        for shot in new.try_iter().flatten() {
            queue.insert((shot.due_us, arrivals.next()), shot);
        }
        let now = now_us();
        let Some(due) = queue.first_entry().filter(|first| first.key().0 <= now) else {
            thread::sleep(Duration::from_micros(100));
            continue;
        };
        let shot: Shot = due.remove();
        if from[shot.source].send_to(&shot.packet, to[shot.node]).is_ok() {
            *packets.entry(now / SECOND).or_default() += 1;
            shot.mark.into_iter().for_each(|mark| shared.note(mark, now));
        }
    }
    for (second, count) in packets {
        *shared.sent.lock().packets.entry(second).or_default() += count;
    }
}

type Produced = (u64, SignedSlot, Vec<Vec<Bytes>>);

/// Has each slot's leader act, a little ahead of time.
fn lead(chain: Chain, scenario: &Scenario, shared: &Shared, out: &mpsc::SyncSender<Produced>) {
    let mut leaders = Leaders::new(chain, scenario.sets_per_block, scenario.varied);
    leaders.forks = scenario.forks;
    let mut early = BTreeSet::new();
    let mut misconduct = [Conduct::Withhold].into_iter().chain(LIES.map(Conduct::Lie)).cycle();
    for slot in chain.slot_at(now_us()) + SLOTS_ENCODED_AHEAD.. {
        let begin_us = chain.start_us(slot) - SLOTS_ENCODED_AHEAD * SLOT_US;
        thread::sleep(Duration::from_micros(begin_us.saturating_sub(now_us())));
        if shared.no_more_slots.load(Relaxed) {
            return;
        }
        if scenario.forks
            && slot % 10 == 3
            && leaders.parent.is_some()
            && !shared.only_honest.load(Relaxed)
        {
            let ahead = slot + WINDOW_AHEAD;
            let mut hasty = Leaders::new(chain, 0, false);
            hasty.parent = leaders.parent;
            let (signed, sets) = hasty.produce(ahead, Conduct::Early);
            out.send((ahead, signed, sets)).expect("the planner outlives the leaders");
            early.insert(ahead);
        }
        let conduct = match slot % 10 {
            _ if early.remove(&slot) => continue,
            // A fault has had a liar sign it ahead of time.
            9 if shared.sent.lock().slots.contains_key(&slot) => continue,
            // A leader that a busy machine has made late misses its slot.
            _ if now_us() > chain.start_us(slot) => continue,
            _ if !slot.is_multiple_of(scenario.block_every) => continue,
            _ if !scenario.varied || shared.only_honest.load(Relaxed) => Conduct::Honest,
            1 | 5 | 7 => misconduct.next().expect("it cycles"),
            3 | 9 if scenario.hoarders => Conduct::Hoard,
            9 => continue,
            _ => Conduct::Honest,
        };
        let (signed, sets) = match scenario.unchained {
            true => unchained_block(chain, scenario.sets_per_block, slot),
            false => leaders.produce(slot, conduct),
        };
        out.send((slot, signed, sets)).expect("the planner outlives the leaders");
    }
}

struct Planner {
    chain: Chain,
    scenario: Scenario,
    rng: SmallRng,
    shots: Vec<Shot>,
    shared: Arc<Shared>,
    runtime: tokio::runtime::Handle,
    host: Arc<Link>,
}

impl Planner {
    fn run(mut self, blocks: mpsc::Receiver<Produced>, lanes: &[mpsc::Sender<Vec<Shot>>]) {
        let varied = self.scenario.varied;
        for (slot, signed, sets) in blocks {
            let conduct = signed.conduct;
            let hosted = self.scenario.all_hosted
                || self.scenario.nodes > 1 && conduct == Conduct::Honest && slot % 4 != 2;
            if conduct == Conduct::Early {
                let due_us = self.chain.start_us(slot - WINDOW_AHEAD) + SLOT_US / 2;
                (0..self.scenario.nodes)
                    .for_each(|node| _ = self.shoot(due_us, &sets[0][0], node, 0));
            } else {
                if !hosted {
                    self.broadcast(slot, &signed, &sets);
                }
                self.forge(slot, &sets);
            }
            let mut sent = self.shared.sent.lock();
            sent.slots.insert(slot, signed);
            if varied || self.scenario.sprawl {
                sent.fragments.extend(sets.iter().flatten().map(|fragment| xxh3_64(fragment)));
            }
            drop(sent);
            if hosted {
                self.submit(slot, sets);
            }
            let mut split: Vec<_> = lanes.iter().map(|_| Vec::new()).collect();
            self.shots.drain(..).for_each(|shot| split[shot.lane % lanes.len()].push(shot));
            for (lane, shots) in lanes.iter().zip(split) {
                // A sender is gone only once the traffic has ended.
                lane.send(shots).ok();
            }
        }
    }

    fn shoot(&mut self, due_us: u64, packet: &Bytes, node: usize, lane: usize) -> &mut Shot {
        let source = self.rng.random_range(0..HONEST_SOURCES);
        self.shots.push(Shot { due_us, packet: packet.clone(), node, source, lane, mark: None });
        self.shots.last_mut().expect("just pushed")
    }

    /// The positions that reach node 0: a tenth are lost, in runs of two on average.
    fn surviving(&mut self, signed: &SignedSlot, set: usize, positions: usize) -> Vec<usize> {
        let truth = &signed.sets[set];
        let k = (truth.end - truth.start) as usize;
        let mut all: Vec<_> = (0..positions).collect();
        if let Some(count) = truth.starved_at {
            all.shuffle(&mut self.rng);
            all.truncate(count as usize);
        } else if signed.conduct == Conduct::Honest {
            if self.scenario.varied && self.rng.random_bool(0.1) {
                all.truncate(k);
            }
            let (mut losing, mut spare) = (self.rng.random_bool(0.1), all.len() - k);
            all.retain(|_| {
                losing = self.rng.random_bool(if losing { 0.5 } else { 1.0 / 18.0 });
                let lost = losing && spare > 0;
                spare -= usize::from(lost);
                !lost
            });
        }
        all
    }

    fn broadcast(&mut self, slot: u64, signed: &SignedSlot, sets: &[Vec<Bytes>]) {
        let (start_us, honest) = (self.chain.start_us(slot), signed.conduct == Conduct::Honest);
        let set_us = SLOT_US / sets.len() as u64;
        let split = self.scenario.nodes > 1 && signed.conduct == Conduct::Lie("equivocation");
        for (set, fragments) in sets.iter().enumerate() {
            let k = (signed.sets[set].end - signed.sets[set].start) as usize;
            let mut arrivals = Vec::new();
            for position in self.surviving(signed, set, fragments.len()) {
                let late = signed.conduct != Conduct::Hoard && self.rng.random_bool(0.05);
                let delay_us = if late { self.rng.random_range(0..100 * MS) } else { 0 };
                let within_us = position as u64 * set_us.min(2 * MS) / fragments.len() as u64;
                arrivals.push((start_us + set as u64 * set_us + within_us + delay_us, position));
            }
            arrivals.sort_unstable();
            if honest && self.scenario.varied && arrivals.iter().all(|it| it.1 < k) {
                self.pester(arrivals[k - 1].0, &fragments[k], set);
            }
            for (count, &(due_us, position)) in (1..).zip(&arrivals) {
                let (first, enough) = (count == 1, count == k.min(arrivals.len()));
                for node in 0..self.scenario.nodes {
                    // Each half of a cluster gets its own version of the last set, at one time.
                    let (gets, early_us) = match split {
                        true => (set < 3 || node % 2 == set - 3, set as u64 / 4 * set_us),
                        false => (node == 0 || self.rng.random_bool(0.3), 0),
                    };
                    if gets {
                        self.shoot(due_us - early_us, &fragments[position], node, set).mark = (node
                            == 0
                            && (first || enough))
                            .then_some(Mark { slot, set, first, enough });
                    }
                }
            }
        }
        if honest {
            self.duplicate(sets.len());
        }
        if signed.sets.iter().all(|set| set.starved_at.is_none()) {
            self.resend(slot, signed, sets);
        }
    }

    /// Forges the missing parity of a set that has all its data, while node 0 searches for its shape.
    fn pester(&mut self, from_us: u64, parity: &Bytes, lane: usize) {
        let mut altered = parity.to_vec();
        altered[500] ^= 1;
        let altered = altered.into();
        for step in 0..100 {
            self.shoot(from_us + step * 200, &altered, 0, lane);
        }
    }

    /// Brings a 32:32 stream to 77 packets a set, with the 8 that `resend` adds on average.
    fn duplicate(&mut self, sets: usize) {
        let originals = self.shots.len();
        for _ in originals..sets * 69 {
            let mut picks = (0..12).map(|_| self.rng.random_range(0..originals));
            let hot = picks.find(|&at| self.shots[at].lane.is_multiple_of(16));
            let copied = &self.shots[hot.unwrap_or_else(|| self.rng.random_range(0..originals))];
            let (packet, node, lane) = (copied.packet.clone(), copied.node, copied.lane);
            let due_us = copied.due_us + self.rng.random_range(1..20 * MS);
            self.shoot(due_us, &packet, node, lane);
        }
    }

    /// Offers logged sets again after restarts and trims, which tempts a node to repeat them.
    fn resend(&mut self, slot: u64, signed: &SignedSlot, sets: &[Vec<Bytes>]) {
        let window_us = self.scenario.window_us();
        let mut again = vec![(0, window_us / 5), (0, window_us * 3 / 10)];
        if self.scenario.varied {
            again.extend([(0, window_us * 9 / 10), (0, window_us * 3 / 2)]);
        }
        if slot.is_multiple_of(RESEND_EVERY) {
            let step_us = RESEND_EVERY * SLOT_US / sets.len() as u64;
            again.extend((0..sets.len()).map(|set| (set, 2 * SLOT_US + set as u64 * step_us)));
        }
        for (set, delay_us) in again {
            let k = (signed.sets[set].end - signed.sets[set].start) as usize;
            for fragment in sets[set].choose_multiple(&mut self.rng, k) {
                self.shoot(self.chain.start_us(slot) + delay_us, fragment, 0, set);
            }
        }
    }

    /// Bogus set keys all over the window, and altered copies that arrive before the real ones.
    fn forge(&mut self, slot: u64, sets: &[Vec<Bytes>]) {
        let start_us = self.chain.start_us(slot);
        for lane in 0..self.scenario.bogus_per_slot + 100 {
            let real = sets.choose(&mut self.rng).and_then(|set| set.choose(&mut self.rng));
            let real = real.expect("a slot has fragments");
            let mut due_us = start_us + self.rng.random_range(0..SLOT_US);
            let packet = if lane < 100 {
                let mut altered = real.to_vec();
                altered[self.rng.random_range(0..1100)] ^= 1 << self.rng.random_range(0..8);
                due_us -= SLOT_US / 2;
                altered.into()
            } else {
                let aim = self.rng.random_range(slot + 2 - self.scenario.window_behind..slot + 16);
                wire::bogus(aim, real, &mut self.rng)
            };
            let node = self.rng.random_range(0..self.scenario.nodes);
            let hostile = self.rng.random_range(0..HOSTILE_SOURCES) + HONEST_SOURCES;
            let shot = self.shoot(due_us, &packet, node, lane);
            if lane % 2 == 0 {
                shot.source = hostile;
            }
        }
    }

    /// Hands the block to node 0 as its own, over the length of the slot.
    fn submit(&self, slot: u64, sets: Vec<Vec<Bytes>>) {
        let (shared, host, start_us) =
            (self.shared.clone(), self.host.clone(), self.chain.start_us(slot));
        let set_us = SLOT_US / sets.len() as u64;
        let timed_from_calls = self.scenario.all_hosted;
        let submission = self.runtime.spawn(async move {
            let client = host.client();
            // A call for each set of a large block would take several slots.
            let at_once = (5 * MS / set_us).max(1) as usize;
            for (first, sets) in (0..).step_by(at_once).zip(sets.chunks(at_once)) {
                let wait_us = (start_us + first as u64 * set_us).saturating_sub(now_us());
                tokio::time::sleep(Duration::from_micros(wait_us)).await;
                let fragments = sets.iter().flatten().map(|it| it.to_vec()).collect();
                let (mut client, shared) = (client.clone(), shared.clone());
                let submitted = first..first + sets.len();
                let call = async move {
                    let at_us = now_us();
                    if client.submit_fragments(SubmitFragmentsRequest { fragments }).await.is_ok() {
                        for set in submitted {
                            shared.note(Mark { slot, set, first: true, enough: true }, at_us);
                        }
                    }
                };
                // Waiting for a slow answer would put off the next send, and so hide its delay.
                match timed_from_calls {
                    true => _ = tokio::spawn(call),
                    false => call.await,
                }
            }
        });
        self.shared.submissions.lock().push(submission);
    }
}
