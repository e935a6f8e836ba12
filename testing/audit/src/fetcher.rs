//! Fetches blocks by id or by slot, and writes down what comes.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::sleep;
use tonic::{Code, Status};
use xxhash_rust::xxh3::xxh3_128;

use crate::consumer::{Link, trailer};
use crate::node::Setup;
use crate::proto::{BlockPart, FetchBlockRequest, HistoryRequest, history_part::Kind};
use crate::record::{Fetch, Fetched, History, Piece, Sent, now_us};
use crate::wire::Root;

/// The most that the API allows.
pub const AT_ONCE: usize = 4;
const REST: Duration = Duration::from_secs(3);

/// Asks one node for several blocks at once, again and again.
pub struct Fetchers {
    finished: Arc<AtomicBool>,
    task: JoinHandle<Vec<Fetch>>,
}

impl Fetchers {
    pub fn start(link: &Arc<Link>, setup: &Arc<Setup>, sent: Arc<Mutex<Sent>>) -> Self {
        let finished = Arc::new(AtomicBool::new(false));
        let task = tokio::spawn(run(link.clone(), setup.clone(), sent, finished.clone()));
        Self { finished, task }
    }

    pub async fn finish(self) -> Vec<Fetch> {
        self.finished.store(true, SeqCst);
        self.task.await.expect("panics abort")
    }
}

async fn run(
    link: Arc<Link>,
    setup: Arc<Setup>,
    sent: Arc<Mutex<Sent>>,
    finished: Arc<AtomicBool>,
) -> Vec<Fetch> {
    let (mut rng, mut fetches) = (SmallRng::seed_from_u64(setup.chain.seed), Vec::new());
    while !finished.load(SeqCst) {
        let mut round = JoinSet::new();
        // Callers who stall make the node hold all their blocks at one time.
        let stall = Duration::from_secs(rng.random_range(0..2));
        for _ in 0..AT_ONCE {
            // The oldest are out of the window, so a node that was wiped must ask its peers.
            let age = rng.random_range(3..setup.scenario.log_slots());
            let sent = sent.lock();
            let newest = sent.slots.range(..setup.chain.slot_at(now_us()) - age).next_back();
            let Some((&slot, signed)) = newest else { continue };
            let (link, id) = (link.clone(), signed.sets.last().expect("it has sets").root);
            let sizes: Vec<_> = signed.sets.iter().map(|set| set.bytes).collect();
            round.spawn(async move { fetch(&link, slot, id, &sizes, stall).await });
        }
        fetches.extend(round.join_all().await);
        sleep(REST).await;
    }
    fetches
}

/// `sizes` are those of the block's sets. With none, the node's own are taken. The caller stalls after the first part.
pub async fn fetch(link: &Link, slot: u64, id: Root, sizes: &[usize], stall: Duration) -> Fetch {
    let asked_us = now_us();
    let read = async {
        let reply = link.client().fetch_block(FetchBlockRequest { slot, id: id.into() }).await?;
        let (mut parts, mut reading) = (reply.into_inner(), Reading::new(sizes.to_vec()));
        while let Some(part) = parts.message().await? {
            if reading.got.head.is_none() {
                sleep(stall).await;
            }
            reading.add(part);
        }
        Ok(reading.got)
    };
    let answer = read.await.map_err(|status: Status| {
        // Only the message tells which of several limits was met.
        if status.code() == Code::ResourceExhausted {
            eprintln!("a fetch of slot {slot} was refused: {}", status.message());
        }
        trailer(&status, "keelway-error")
    });
    Fetch { slot, id, time: asked_us..now_us(), answer }
}

pub async fn history(link: &Link, slots: RangeInclusive<u64>, sent: &Mutex<Sent>) -> History {
    let asked_us = now_us();
    let request = HistoryRequest {
        first_slot: *slots.start(),
        last_slot: *slots.end(),
        ..Default::default()
    };
    let read = async {
        let mut parts = link.client().history(request).await?.into_inner();
        let (mut pieces, mut reading) = (Vec::new(), None::<Reading>);
        while let Some(part) = parts.message().await? {
            if !matches!(part.kind, Some(Kind::Part(BlockPart { block: None, .. }))) {
                pieces.extend(reading.take().map(|it| Piece::Block(it.got)));
            }
            match part.kind {
                Some(Kind::Part(part)) => {
                    let sizes = || {
                        let (sent, block) = (sent.lock(), part.block.as_ref()?);
                        let sets = sent.slots.get(&block.slot)?.version(&block.id);
                        Some(sets.iter().map(|set| set.bytes).collect())
                    };
                    reading
                        .get_or_insert_with(|| Reading::new(sizes().unwrap_or_default()))
                        .add(part);
                }
                Some(Kind::Gap(gap)) => pieces.push(Piece::Gap(gap)),
                None => {}
            }
        }
        pieces.extend(reading.map(|it| Piece::Block(it.got)));
        Ok(pieces)
    };
    let answer = read.await.map_err(|status: Status| status.to_string());
    History { slots, time: asked_us..now_us(), answer }
}

/// One block's parts, hashed set by set as they come.
struct Reading {
    sizes: Vec<usize>,
    got: Fetched,
    unhashed: Vec<u8>,
}

impl Reading {
    fn new(sizes: Vec<usize>) -> Self {
        Self { sizes, got: Fetched::default(), unhashed: Vec::new() }
    }

    fn add(&mut self, part: BlockPart) {
        let got = &mut self.got;
        if got.head.is_none() {
            if self.sizes.is_empty() {
                self.sizes = part.sets.iter().map(|set| set.bytes as usize).collect();
            }
            (got.head, got.batch_ends) = (part.block, part.batch_ends);
        }
        got.bytes += part.data.len();
        self.unhashed.extend(part.data);
        let mut rest = &self.unhashed[..];
        while let Some(set) = self.sizes.get(got.digests.len()).and_then(|it| rest.split_off(..*it))
        {
            got.digests.push(xxh3_128(set));
        }
        self.unhashed = rest.to_vec();
    }
}
