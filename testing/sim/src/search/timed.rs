//! Runs liars beside honest blocks on one node whose work takes time, and measures the honest delays.
//!
//! The workers, the ledger, a consumer and the relay each run the production code, and are then busy
//! for as long as real ones would be. docs/internals/worst-cases.md says how each cost was
//! measured.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap, HashMap, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use keelway_fragment::{Schedule, SetKey, Shape, Verifier};
use keelway_intake::{Load, Origin, Outcome, Packet};
use keelway_ledger::{Ledger, LedgerSettings, Logged, Pipeline, PipelineSettings};
use keelway_log::{CommitWrite, Options, Position, SimDisk};
use keelway_sequencer::WindowTracker;
use keelway_testnet::traffic::{BlockPlan, Chain, FULL_SLOT, Seed, SignedBlock, Timeline};
use keelway_types::{MemoryLimits, Now, Record, TipSource, WindowSettings, WindowState};

use super::meters::{Consumer, Relay, nanos, p99_ms};
use super::rivals::{FIRST_SLOT, Rivals, start_of};
use super::{Cost, Costs};
use crate::scenario::CHAIN_VERSION;

const TICK: Duration = Duration::from_micros(250);
/// What has not come by this long after the last honest slot counts as coming then.
const AFTERMATH: Duration = Duration::from_secs(3);

/// Of four cores, the workers get three.
const WORKERS: f64 = 3.0;
/// What a worker reads at once, and what sixteen sockets of 8 MiB hold.
const BATCH_PACKETS: usize = 256;
const SOCKET_PACKETS: usize = 58_000;
const PACKET_NS: f64 = 1_700.0;
const SIGNATURE_NS: f64 = 13_000.0;
const REBUILT_FRAGMENT_NS: f64 = 900.0;

const SYNC_NS: f64 = 400_000.0;
const RECORD_NS: f64 = 2_000.0;
const LOGGED_BYTE_NS: f64 = 1.5;
/// The ledger waits for each.
const LEDGER_READ_NS: f64 = 100_000.0;

/// A packet on its way. The earliest comes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Arrival {
    at: Duration,
    number: usize,
    /// The fragments of the honest set that it completes.
    rebuilds: usize,
    bytes: Bytes,
}

struct Trial {
    chain: Chain,
    schedule: Arc<Schedule>,
    plans: BTreeMap<u64, BlockPlan>,
    arrivals: BinaryHeap<Reverse<Arrival>>,
    sockets: VecDeque<Arrival>,
    lost_at_sockets: u64,
    /// From when each honest set and all before it could be recovered.
    ready_at: HashMap<SetKey, Duration>,
    lying_set_width: usize,
    disk: SimDisk,
    tracker: WindowTracker,
    pipeline: Pipeline,
    workers_free_at: Duration,
    ledger_free_at: Duration,
    /// Those still to come: from when, and how long each takes.
    slow_syncs: VecDeque<(Duration, Duration)>,
    consumer: Consumer,
    relay: Relay,
    /// The most fragments of one slot that a node which passes on all of them would send.
    most_relayed: usize,
    logged_bytes: BTreeMap<u64, u64>,
}

fn clock(at: Duration) -> Now {
    Now { monotonic: at, unix: at }
}

/// A segment may end early, and its rest is never written.
fn bytes_between(start: Position, end: Position) -> u64 {
    (end.offset() - if start.segment() == end.segment() { start.offset() } else { 0 }).into()
}

pub(super) fn run(rivals: &Rivals) -> Result<Costs> {
    let (chain, late) = (rivals.chain(), Duration::from_millis(rivals.honest_late_ms));
    let (mut trial, mut now) = Trial::new(rivals, chain.clone())?;
    let (mut parent_id, mut unsent) = ([1; 32], chain.slots.clone().peekable());
    let end = start_of(chain.slots.end) + late + AFTERMATH;
    while now < end {
        let due = unsent.next_if(|&slot| start_of(slot) + late <= now);
        if let Some(plan) = due.and_then(|slot| rivals.blocks.plan(&chain, slot)) {
            let timeline = rivals.blocks.timeline(&plan, &mut Seed(0).rng("weather", plan.slot));
            let leader = chain.leader(plan.slot);
            let block = plan.sign(&leader, CHAIN_VERSION, parent_id);
            parent_id = block.id().context("an honest block has no end")?;
            trial.send(block, timeline, now);
        }
        trial.step(now).with_context(|| format!("at {now:?}"))?;
        now += TICK;
    }
    let mut costs = trial.costs(end, rivals.blocks.shape() == Shape::STANDARD);
    if let Some(&sync_ms) = rivals.slow_syncs_ms.iter().max() {
        let delay_ms = std::mem::take(&mut costs[Cost::ConsumerDelayMs]);
        costs[Cost::DelayAfterSlowSyncMs] = delay_ms.saturating_sub(sync_ms);
    }
    Ok(costs)
}

impl Trial {
    /// Also returns when it starts.
    fn new(rivals: &Rivals, chain: Chain) -> Result<(Self, Duration)> {
        let lies = rivals.lies(&chain);
        let first =
            lies.packets.iter().map(|(at, _)| *at).fold(start_of(FIRST_SLOT), Duration::min);
        let now = clock(first - FULL_SLOT);
        let arrivals = lies
            .packets
            .into_iter()
            .enumerate()
            .map(|(number, (at, bytes))| Reverse(Arrival { at, number, rebuilds: 0, bytes }));
        let source = TipSource::Clock { genesis_unix: Duration::ZERO };
        let mut tracker = WindowTracker::new(WindowSettings::default(), source, now);
        tracker.set_root(rivals.root());
        let window = tracker.window(now);
        let schedule = Arc::new(chain.schedule(window.first..=chain.slots.end + 32));

        let [set_bytes, cache_bytes] =
            if rivals.is_small { [22, 2] } else { [200, 16] }.map(|mib| mib << 20);
        let memory = MemoryLimits { set_bytes, ..MemoryLimits::default() };
        let log = Options { cache_bytes, ..Options::new(CHAIN_VERSION, 16 << 30) };
        let disk = SimDisk::new(0);
        let mut ledger = Ledger::open(
            Arc::new(disk.clone()),
            LedgerSettings { log, memory, mark: 1 },
            window,
            now,
        )?;
        ledger.commit(now)?;
        ledger.offer_cache_loan(if rivals.is_small { 0 } else { keelway_ledger::CACHE_LOAN_BYTES });
        let consumer = Consumer::new(ledger.log().reader(), disk.clone())?;

        let relay = Relay::new(rivals.duty)?;
        let routes = relay.routes.clone();
        let wants = move |key: SetKey, position| routes.wants(key, position);
        let settings = PipelineSettings {
            chain_version: CHAIN_VERSION,
            schedule: schedule.clone(),
            window,
            memory,
            verifier: Verifier::new(32 << 20),
            relay: Some(Arc::new(wants)),
        };
        let slow_syncs = (FIRST_SLOT..).step_by(3).zip(rivals.slow_syncs_ms).map(|(slot, &ms)| {
            let from = start_of(slot) + Duration::from_millis(rivals.honest_late_ms + 150);
            (from, Duration::from_millis(ms))
        });
        let trial = Self {
            chain,
            schedule,
            plans: lies.plans,
            arrivals: arrivals.collect(),
            sockets: VecDeque::new(),
            lost_at_sockets: 0,
            ready_at: HashMap::new(),
            lying_set_width: lies.set_width,
            disk,
            tracker,
            pipeline: Pipeline::new(settings, ledger),
            workers_free_at: Duration::ZERO,
            ledger_free_at: Duration::ZERO,
            slow_syncs: slow_syncs.collect(),
            consumer,
            relay,
            most_relayed: 0,
            logged_bytes: BTreeMap::new(),
        };
        Ok((trial, now.monotonic))
    }

    /// Sends an honest block.
    fn send(
        &mut self,
        SignedBlock { plan, sets, .. }: SignedBlock,
        timeline: Timeline,
        now: Duration,
    ) {
        let fragments: Vec<Vec<Bytes>> = sets
            .into_iter()
            .map(|set| set.fragments.into_iter().map(Bytes::from).collect())
            .collect();
        let mut completed_at = vec![None; plan.sets.len()];
        for (number, packet) in timeline.packets.into_iter().enumerate() {
            let (set, at) =
                (usize::from(packet.set), now + Duration::from_micros(packet.at_us.into()));
            if completed_at[set].is_none() || packet.completes {
                completed_at[set] = Some(at);
            }
            let rebuilds = if packet.completes { fragments[set].len() } else { 0 };
            let bytes = fragments[set][usize::from(packet.position)].clone();
            self.arrivals.push(Reverse(Arrival { at, number, rebuilds, bytes }));
        }
        let mut ready_at = now;
        for (set, at) in plan.sets.iter().zip(completed_at.into_iter().flatten()) {
            ready_at = ready_at.max(at);
            self.ready_at.insert(SetKey { slot: plan.slot, index: set.index }, ready_at);
        }
        self.plans.insert(plan.slot, plan);
    }

    fn step(&mut self, now: Duration) -> Result<()> {
        self.disk.set_time(now);
        self.pipeline.worker.window = self.tracker.window(clock(now));
        while let Some(next) = self.arrivals.peek_mut().filter(|next| next.0.at <= now) {
            let (Reverse(next), has_room) =
                (PeekMut::pop(next), self.sockets.len() < SOCKET_PACKETS);
            self.lost_at_sockets += u64::from(!has_room);
            self.sockets.extend(has_room.then_some(next));
        }
        self.workers_free_at = self.workers_free_at.max(now);
        while self.workers_free_at < now + TICK && self.work(now) {}
        let has_reports = || std::mem::take(&mut self.pipeline.shared.owner().has_urgent_report);
        if self.ledger_free_at <= now && (has_reports() || self.pipeline.books.next_step() <= now) {
            self.commit(now)?;
        }
        self.relay.send(self.pipeline.worker.window.tip, now);
        self.consumer.read((now, now + TICK), &self.chain, &self.plans)
    }

    /// One step of a worker. Returns whether it got anything done.
    fn work(&mut self, now: Duration) -> bool {
        let arrived: Vec<_> = self.sockets.drain(..self.sockets.len().min(BATCH_PACKETS)).collect();
        let since = arrived.first().map_or(now, |first| first.at);
        let fullness = self.sockets.len() as f32 / SOCKET_PACKETS as f32;
        self.pipeline.shared.owner().note_sockets(fullness, now - since);
        let is_due = self.pipeline.shared.owner().next_deadline().is_some_and(|due| due <= now);
        if arrived.is_empty() && !is_due && self.pipeline.shared.unverified() == 0 {
            return false;
        }
        let origin = Origin::Network(SocketAddr::from((Ipv4Addr::LOCALHOST, 9)));
        let packets: Vec<_> = arrived
            .iter()
            .map(|it| Packet { bytes: &it.bytes, origin, received_unix: it.at })
            .collect();
        let before = self.work_so_far();
        if is_due || !packets.is_empty() {
            self.pipeline.worker.step(&packets, clock(now), Load::Busy);
        } else {
            self.pipeline.worker.check_unverified(clock(now));
        }

        let after = self.work_so_far();
        let [settled, signatures, recoveries] =
            [0, 1, 2].map(|it| (after[it] - before[it]) as usize);
        let honest = arrived.iter().map(|it| it.rebuilds).filter(|&fragments| fragments > 0);
        let lying = recoveries.saturating_sub(honest.clone().count()) * self.lying_set_width;
        let work = packets.len().max(settled) as f64 * PACKET_NS
            + signatures as f64 * SIGNATURE_NS
            + (honest.sum::<usize>() + lying) as f64 * REBUILT_FRAGMENT_NS;
        self.workers_free_at += nanos(work / WORKERS);
        self.relay.pass_on(&mut self.pipeline.worker.relayed, &self.chain, since, now);
        work > 0.0
    }

    /// The packets that workers have settled, the sets that they have opened, and their recoveries.
    fn work_so_far(&self) -> [u64; 3] {
        let owner = self.pipeline.shared.owner();
        let settled = owner.counters[Outcome::Accepted] + owner.counters[Outcome::Duplicate];
        [settled, owner.sets_opened(), owner.counters.recoveries]
    }

    fn commit(&mut self, now: Duration) -> Result<()> {
        let Self { pipeline: Pipeline { books, shared, .. }, tracker, schedule, disk, .. } = self;
        self.most_relayed = self.most_relayed.max(shared.owner().most_offered_to_relay());
        let (log, reads) = (books.log().reader(), disk.reads());
        let (end, waiting) = (log.end(), shared.owner().report_bytes());
        let logged_bytes = || bytes_between(end, log.end());
        let slow = self.slow_syncs.front().filter(|&&(from, _)| from <= now).map(|&(_, time)| time);
        let sync = slow.unwrap_or(nanos(SYNC_NS));
        let after = |bytes| {
            if bytes == 0 { now } else { now + sync + nanos(bytes as f64 * LOGGED_BYTE_NS) }
        };
        let window_after =
            |ledger: &Ledger| tracker.for_tick(ledger.sequencer(), schedule, clock(now));
        let begun = books.begin(shared, window_after, clock(now))?;
        let ended = after(bytes_between(end, books.log().end_in_flight()));
        disk.set_time(ended);
        begun.write.inspect(CommitWrite::run);
        let stepped = books.finish(clock(ended))?;
        if let Some(WindowState::Known(window)) = begun.ticked {
            self.consumer.subscription.expire_below(window.lost_below);
        }
        self.slow_syncs.pop_front_if(|_| slow.is_some() && logged_bytes() > 0);
        // Reports that leave no record take time too.
        let taken = waiting.saturating_sub(shared.owner().report_bytes()) as u64;
        self.ledger_free_at = after(logged_bytes())
            + nanos(taken.saturating_sub(logged_bytes()) as f64 * LOGGED_BYTE_NS)
            + nanos(stepped.logged.len() as f64 * RECORD_NS)
            + nanos((disk.reads() - reads) as f64 * LEDGER_READ_NS);
        let ends = stepped.logged.iter().skip(1).map(|next| next.position).chain([log.end()]);
        for (Logged { position, record }, end) in stepped.logged.iter().zip(ends) {
            if let Record::Event { seq, .. } = record {
                self.consumer.durable_at.insert(*seq, self.ledger_free_at);
            }
            if let Some(slot) = record.slot() {
                *self.logged_bytes.entry(slot).or_default() += bytes_between(*position, end);
            }
        }
        Ok(())
    }

    fn costs(self, end: Duration, is_standard: bool) -> Costs {
        let (mut costs, Consumer { got_at, rules, most_open, .. }) =
            (Costs::default(), self.consumer);
        let lost = self
            .chain
            .slots
            .clone()
            .filter(|&slot| self.chain.is_honest(slot) && !rules.has_block(slot));
        costs[Cost::BlocksLost] = lost.count() as u64;
        costs[Cost::TurnedAway] =
            self.lost_at_sockets + self.pipeline.counters()[Outcome::TurnedAway];
        let spec = |key: &SetKey| {
            let sets = &self.plans[&key.slot].sets;
            &sets[sets.partition_point(|set| set.index < key.index)]
        };
        // Each is a delay, and the wait that the block caused itself.
        let mut ready: Vec<_> = self.ready_at.iter().map(|(key, at)| (*at, *key)).collect();
        ready.sort_unstable();
        let own_waits = Consumer::own_waits(ready.iter().map(|(at, key)| (*at, spec(key).bytes)));
        let got = ready.iter().map(|(at, key)| got_at.get(key).unwrap_or(&end).saturating_sub(*at));
        let (mut relayed, mut sent) = (Vec::new(), Vec::new());
        for ((key, position), passage) in &self.relay.honest {
            let delay = (passage.left_at.unwrap_or(end) - passage.since, passage.own_wait);
            relayed.push(delay);
            sent.extend(spec(key).sent.contains(position).then_some(delay));
        }
        for (cost, mut delays) in [
            (Cost::ConsumerDelayMs, got.zip(own_waits).collect()),
            (Cost::RelayDelayMs, relayed),
            (Cost::SentRelayDelayMs, sent),
        ] {
            if !is_standard {
                costs.raise(Cost::OwnWaitMs, p99_ms(delays.iter().map(|(_, own)| *own)));
                // Twice, since other slots have their share for as long as the wait lasts.
                delays.iter_mut().for_each(|(delay, own)| *delay = delay.saturating_sub(*own * 2));
            }
            costs[cost] = p99_ms(delays.into_iter().map(|(delay, _)| delay));
        }
        costs[Cost::OpenSlots] = most_open as u64;
        costs[Cost::LogBytes] = self.logged_bytes.values().copied().max().unwrap_or(0);
        costs[Cost::Relayed] = self.most_relayed as u64;
        costs
    }
}
