//! An honest consumer and an honest relay, which take as long over their work as real ones do.
//!
//! docs/internals/worst-cases.md says how each cost was measured.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use keelway_fragment::SetKey;
use keelway_intake::Relayed;
use keelway_log::{LogReader, SimDisk};
use keelway_peers::{Peer, PeerList};
use keelway_relay::{RelayQueue, Routes, Uplink};
use keelway_stream::{Event, Kind, Start, Subscription};
use keelway_testnet::check::StreamRules;
use keelway_testnet::traffic::{BlockPlan, Chain, Seed};
use keelway_types::LeakyBucket;

use super::rivals::Duty;

const EVENT_NS: f64 = 5_000.0;
const DATA_BYTE_NS: f64 = 1.5;
const CURSOR_BYTE_NS: f64 = 1.5;
/// Several are in flight at once.
const READ_NS: f64 = 25_000.0;

pub(super) fn nanos(count: f64) -> Duration {
    Duration::from_nanos(count as u64)
}

/// The 99th percentile, in whole milliseconds.
pub(super) fn p99_ms(delays: impl Iterator<Item = Duration>) -> u64 {
    let mut delays: Vec<_> = delays.collect();
    delays.sort_unstable();
    delays.get(delays.len() * 99 / 100).map_or(0, |delay| delay.as_micros().div_ceil(1000) as u64)
}

pub(super) struct Consumer {
    pub subscription: Subscription,
    disk: SimDisk,
    free_at: Duration,
    /// Reads that the log has made ahead. Each is waited for with a later range.
    reads_ahead: u64,
    /// When each event from this number on is durable.
    pub durable_at: BTreeMap<u64, Duration>,
    pub rules: StreamRules,
    /// When it got each set of an honest block.
    pub got_at: HashMap<SetKey, Duration>,
    open: BTreeSet<u64>,
    pub most_open: usize,
}

impl Consumer {
    pub fn new(log: LogReader, disk: SimDisk) -> Result<Self> {
        Ok(Self {
            subscription: Subscription::open(log, &Start::Oldest)?,
            disk,
            free_at: Duration::ZERO,
            reads_ahead: 0,
            durable_at: BTreeMap::new(),
            rules: StreamRules::default(),
            got_at: HashMap::new(),
            open: BTreeSet::new(),
            most_open: 0,
        })
    }

    /// Reads and judges the batches that it can begin between these times.
    pub fn read(
        &mut self,
        (now, until): (Duration, Duration),
        chain: &Chain,
        plans: &BTreeMap<u64, BlockPlan>,
    ) -> Result<()> {
        self.free_at = self.free_at.max(now);
        while self.free_at < until {
            let reads = self.disk.reads();
            let batch = self.subscription.poll()?;
            self.reads_ahead += self.disk.reads() - reads;
            let Some(batch) = batch else {
                self.free_at += nanos(std::mem::take(&mut self.reads_ahead) as f64 * READ_NS);
                break;
            };
            for event in &batch.events {
                let plan = event.kind.as_ref().and_then(Kind::slot).and_then(|it| plans.get(&it));
                self.rules.check(chain, event, plan).map_err(|why| anyhow!(why))?;
                self.take(event, chain);
            }
        }
        Ok(())
    }

    /// For honest sets in the order in which they became deliverable, each with that time and its
    /// bytes: how long it would wait for the others at a consumer that had nothing else to read.
    pub fn own_waits(
        sets: impl Iterator<Item = (Duration, usize)>,
    ) -> impl Iterator<Item = Duration> {
        let mut work = LeakyBucket::default();
        sets.map(move |(ready_at, bytes)| {
            let wait = work.debt(ready_at);
            work.charge(nanos(EVENT_NS + bytes as f64 * DATA_BYTE_NS), ready_at);
            wait
        })
    }

    fn take(&mut self, event: &Event, chain: &Chain) {
        if let Some((_, &durable_at)) = self.durable_at.range(..=event.seq).next_back() {
            self.free_at = self.free_at.max(durable_at);
        }
        self.free_at += nanos(EVENT_NS + event.cursor.len() as f64 * CURSOR_BYTE_NS);
        match &event.kind {
            Some(Kind::Range(range)) => {
                let reads = self.reads_ahead.min(1);
                self.reads_ahead -= reads;
                self.free_at +=
                    nanos(range.data.len() as f64 * DATA_BYTE_NS + reads as f64 * READ_NS);
                self.open.insert(range.slot);
                self.most_open = self.most_open.max(self.open.len());
                if chain.is_honest(range.slot) {
                    self.got_at
                        .insert(SetKey { slot: range.slot, index: range.start }, self.free_at);
                }
            }
            Some(Kind::Block(block)) => _ = self.open.remove(&block.slot),
            Some(Kind::Abandoned(abandoned)) => _ = self.open.remove(&abandoned.slot),
            _ => {}
        }
    }
}

pub(super) struct Relay {
    pub routes: Routes,
    copies: u64,
    queue: RelayQueue,
    uplink: Uplink,
    free_at: Duration,
    /// The same link, if it carried only the honest fragments, each as soon as it came.
    honest_uplink: Uplink,
    pub honest: HashMap<(SetKey, u8), Passage>,
}

/// One honest fragment's way through the relay.
pub(super) struct Passage {
    /// When the node could have had it.
    pub since: Duration,
    /// What the honest fragments before it would have cost it on any link of this speed.
    pub own_wait: Duration,
    /// When its last copy was on the wire.
    pub left_at: Option<Duration>,
}

impl Relay {
    pub fn new(Duty { members, stake_percent }: Duty) -> Result<Self> {
        let stake = stake_percent / (100.0 - stake_percent) * f64::from(members - 1) * 1000.0;
        let peer = |number: u16| {
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, 1 + number));
            let stake = if number == 0 { stake as u64 } else { 1000 };
            Peer::new(Seed(0).identity(number.into()).public(), address, stake)
        };
        let list = Arc::new(PeerList::new((0..members).map(peer).collect())?);
        Ok(Self {
            routes: Routes::new(Some((list, peer(0).identity)), Vec::new()),
            copies: u64::from(members - 1),
            queue: RelayQueue::default(),
            uplink: Uplink::default(),
            free_at: Duration::ZERO,
            honest_uplink: Uplink::default(),
            honest: HashMap::new(),
        })
    }

    /// Takes what came of the packets that arrived from `since` on.
    pub fn pass_on(
        &mut self,
        fragments: &mut Vec<Relayed>,
        chain: &Chain,
        since: Duration,
        now: Duration,
    ) {
        for fragment in fragments.iter().filter(|it| chain.is_honest(it.key.slot)) {
            let own_wait = self.honest_uplink.free_at().saturating_sub(now);
            self.honest_uplink.reserve(self.copies, self.routes.upload(), now);
            let passage = Passage { since, own_wait, left_at: None };
            self.honest.insert((fragment.key, fragment.position), passage);
        }
        let duties = fragments.drain(..).map(|it| (self.routes.duty(&it, |_| None), it)).collect();
        self.queue.push(duties, &self.routes, |_| false, now);
    }

    /// Sends a round, if one is due and the last has been handed to the kernel.
    pub fn send(&mut self, tip: u64, now: Duration) {
        if now < self.free_at {
            return;
        }
        let ((round, _), upload) = (self.queue.take(&self.routes, tip, now), self.routes.upload());
        self.uplink.reserve(round.len() as u64 * self.copies, upload, now);
        self.free_at = now + self.uplink.reserve(0, upload, now);
        for (_, fragment) in round {
            if let Some(passage) = self.honest.get_mut(&(fragment.key, fragment.position)) {
                passage.left_at = Some(self.uplink.free_at());
            }
        }
    }
}
