//! How much is read from the disk, and kept in memory, for what is delivered.

#[path = "subscription/rig.rs"]
mod rig;

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use std::{io, ops::RangeInclusive, path::Path};

use bytes::Bytes;
use keelway_log::{Blocks, Disk, DiskFile, Log, Options, SimDisk, Snapshot};
use keelway_stream::{Kind, Start, Subscription, archive::Archive};
use rig::*;

const SLOTS: u64 = 12;
const SETS_PER_SLOT: usize = 100;
const BUDGET_BYTES: usize = 4 << 20;

fn options() -> Options {
    Options {
        segment_bytes: 4 << 20,
        cache_bytes: BUDGET_BYTES,
        ..Options::new(CHAIN, ROOMY_BYTES)
    }
}

/// As a node logs while it catches up: four slots at a time, set by set. Every other slot gets its
/// first set last, so that its ranges come long after its sets.
static INTERLEAVED: LazyLock<Snapshot> = LazyLock::new(|| {
    let mut node = TestNode::with(options());
    let slots = (1..=SLOTS).map(|slot| {
        let mut sets = block_of(slot, &[(32, 0); SETS_PER_SLOT]).sets;
        sets.rotate_left(slot as usize % 2);
        sets
    });
    for slots in slots.collect::<Vec<_>>().chunks(4) {
        node.send((0..SETS_PER_SLOT).flat_map(|set| slots.iter().map(move |sets| &sets[set])));
    }
    node.disk.snapshot()
});

#[derive(Default)]
struct Meter {
    read_bytes: AtomicUsize,
    /// Read, and not freed yet.
    held_bytes: AtomicUsize,
    seconds: AtomicU64,
    /// Reads hang while this is held.
    gate: parking_lot::Mutex<()>,
}

struct Metered<T>(T, Arc<Meter>);

impl Disk for Metered<SimDisk> {
    fn folder(&self) -> &Path {
        self.0.folder()
    }
    fn list(&self, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        self.0.list(visit)
    }
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(Metered(self.0.open(name)?, self.1.clone())))
    }
    fn open_or_create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.open_or_create(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn sync_folder(&self) -> io::Result<()> {
        self.0.sync_folder()
    }
    fn random(&self) -> u64 {
        self.0.random()
    }
    fn now(&self) -> Duration {
        Duration::from_secs(self.1.seconds.load(Relaxed))
    }
    fn allows_threads(&self) -> bool {
        true
    }
}

impl DiskFile for Metered<Arc<dyn DiskFile>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }
    fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let bytes = self.0.read(offset, len)?;
        self.1.read_bytes.fetch_add(bytes.len(), Relaxed);
        drop(self.1.gate.lock());
        self.1.held_bytes.fetch_add(bytes.len(), Relaxed);
        Ok(Bytes::from_owner(Buffer(bytes, self.1.clone())))
    }
    fn write(&self, offset: u64, blocks: &Blocks) -> io::Result<()> {
        self.0.write(offset, blocks)
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
    fn truncate(&self, len: u64) -> io::Result<()> {
        self.0.truncate(len)
    }
}

struct Buffer(Bytes, Arc<Meter>);

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.1.held_bytes.fetch_sub(self.0.len(), Relaxed);
    }
}

fn interleaved_log() -> (Log, Arc<Meter>) {
    let (disk, meter) = (SimDisk::new(1), Arc::<Meter>::default());
    disk.rollback(&INTERLEAVED);
    let disk = Metered(disk, meter.clone());
    let log = Log::open(Arc::new(disk), options()).unwrap();
    meter.read_bytes.store(0, Relaxed);
    (log, meter)
}

/// The block bytes of one batch.
fn poll(subscription: &mut Subscription) -> Option<usize> {
    let bytes = |kind| if let Some(Kind::Range(range)) = kind { range.data.len() } else { 0 };
    Some(subscription.poll().unwrap()?.events.into_iter().map(|event| bytes(event.kind)).sum())
}

#[track_caller]
fn assert_little_waste(meter: &Meter, delivered: usize) {
    let ratio = meter.read_bytes.load(Relaxed) as f64 / delivered as f64;
    assert!((1.0..1.25).contains(&ratio), "{ratio:.2} bytes were read for each delivered");
}

/// Reads may still be in flight.
#[track_caller]
fn wait_until_held(meter: &Meter, expected: RangeInclusive<usize>) {
    let began = Instant::now();
    let held = || meter.held_bytes.load(Relaxed);
    while !expected.contains(&held()) {
        assert!(began.elapsed().as_secs() < 30, "{} bytes are held", held());
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn consumers_of_an_interleaved_log_read_little_more_than_they_get() {
    for consumers in [1, 7] {
        let (log, meter) = interleaved_log();
        let open = |slot| Subscription::open(log.reader(), &Start::Slot(slot)).unwrap();
        let (mut subscriptions, mut delivered): (Vec<_>, _) =
            ((1..=consumers).map(open).collect(), 0);
        while !subscriptions.is_empty() {
            subscriptions.retain_mut(|it| poll(it).inspect(|bytes| delivered += bytes).is_some());
        }
        assert_little_waste(&meter, delivered);
    }
}

#[test]
fn consumers_that_are_behind_together_share_their_reads_in_lent_memory_and_give_it_back() {
    const LENT_BYTES: usize = 12 << 20;
    let (log, meter) = interleaved_log();
    log.reader().lend_to_cache(LENT_BYTES);
    let open = |_| Subscription::open(log.reader(), &Start::Oldest).unwrap();
    let (mut subscriptions, mut delivered) = (Vec::from_iter((0..20).map(open)), [0; 20]);
    // Each starts three batches after the one before, so the last is 7 MB behind the first.
    for round in 0..500 {
        for (subscription, bytes) in
            subscriptions.iter_mut().zip(&mut delivered).take(1 + round / 3)
        {
            *bytes += poll(subscription).unwrap_or(0);
        }
        assert!(meter.held_bytes.load(Relaxed) <= BUDGET_BYTES + LENT_BYTES);
    }
    assert!(subscriptions.iter_mut().all(|it| poll(it).is_none()));
    assert_eq!(delivered, [delivered[0]; 20]);
    let times_read = meter.read_bytes.load(Relaxed) as f64 / delivered[0] as f64;
    assert!(times_read < 2.0, "the log was read {times_read:.1} times");

    drop(subscriptions);
    log.reader().lend_to_cache(0);
    wait_until_held(&meter, 0..=0);
}

#[test]
fn sets_for_a_peer_cost_little_more_than_their_bytes() {
    let (log, meter) = interleaved_log();
    let (archive, mut delivered) = (Archive::new(log.reader()), 0);
    for slot in 1..=SLOTS {
        for request in archive.sets(slot).unwrap().chunks(16) {
            let sets = archive.read_sets(request.to_vec());
            delivered += sets.map(|set| set.unwrap().payload_len()).sum::<usize>();
        }
    }
    assert_little_waste(&meter, delivered);
}

#[test]
fn stalled_consumers_share_one_budget_and_lose_it_but_no_event() {
    let (mut log, meter) = interleaved_log();
    let open = |_| Subscription::open(log.reader(), &Start::Oldest).unwrap();
    let mut stalled: Vec<_> = (0..32).map(open).collect();
    let first_bytes: Vec<_> = stalled.iter_mut().map(|it| poll(it).unwrap()).collect();
    let mut brisk = open(0);
    let all_bytes: usize = std::iter::from_fn(|| poll(&mut brisk)).sum();
    wait_until_held(&meter, BUDGET_BYTES / 2..=BUDGET_BYTES);

    meter.seconds.store(2, Relaxed);
    log.append(&keelway_types::Record::Stopped.encode(), Bytes::new());
    log.commit().unwrap();
    wait_until_held(&meter, 0..=0);
    let rest_bytes: usize = std::iter::from_fn(|| poll(&mut stalled[0])).sum();
    assert_eq!(first_bytes[0] + rest_bytes, all_bytes);
}

#[test]
fn a_read_that_hangs_holds_up_no_look_up_in_memory() {
    let (log, meter) = interleaved_log();
    let (archive, hang) = (Archive::new(log.reader()), meter.gate.lock());
    let (slow, read_before) = (archive.clone(), meter.read_bytes.load(Relaxed));
    let refreshing = std::thread::spawn(move || slow.refresh().unwrap());
    while meter.read_bytes.load(Relaxed) == read_before {
        std::thread::yield_now();
    }
    let (quick, (answer, answered)) = (archive.clone(), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        answer.send((quick.refresh_from_memory(), quick.holdings(1))).is_ok()
    });
    assert_eq!(answered.recv_timeout(Duration::from_secs(20)), Ok((false, None)));
    drop(hang);
    refreshing.join().unwrap();
    assert!(archive.refresh_from_memory() && archive.holdings(1).is_some());
}
