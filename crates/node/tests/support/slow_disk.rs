//! A real folder whose reads and durable writes each take a set time longer, as on a disk across a network.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelway_log::{Blocks, Disk, DiskFile, RealDisk};
use parking_lot::Mutex;

/// How the disk behaves, and what it has seen.
#[derive(Default)]
pub struct Device {
    pub delay: Duration,
    /// Whether a write must wait out the delays of those before it.
    pub takes_turns: bool,
    /// Whether the log is told to keep one commit in flight, as version 0.3.0 did.
    pub refuses_overlap: bool,
    pub turn: Mutex<()>,
    /// Writes hang while a test holds this.
    pub gate: Mutex<()>,
    pub in_flight: AtomicUsize,
    pub most_in_flight: AtomicUsize,
    pub sync_times: Mutex<Vec<Duration>>,
}

pub struct SlowDisk(RealDisk, Arc<Device>);

struct SlowFile(Arc<dyn DiskFile>, Arc<Device>);

impl SlowDisk {
    pub fn open(folder: &Path, device: Arc<Device>) -> Arc<dyn Disk> {
        Arc::new(Self(RealDisk::open(folder.join("slow")).unwrap(), device))
    }
}

impl Disk for SlowDisk {
    fn folder(&self) -> &Path {
        self.0.folder()
    }

    fn list(&self, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        self.0.list(visit)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(SlowFile(self.0.open(name)?, self.1.clone())))
    }

    fn open_or_create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(SlowFile(self.0.open_or_create(name)?, self.1.clone())))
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
        self.0.now()
    }

    fn allows_threads(&self) -> bool {
        true
    }
}

impl SlowFile {
    fn slowly(&self, write_durably: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let (device, began) = (&self.1, Instant::now());
        device.most_in_flight.fetch_max(device.in_flight.fetch_add(1, SeqCst) + 1, SeqCst);
        drop(device.gate.lock());
        let turn = device.takes_turns.then(|| device.turn.lock());
        std::thread::sleep(device.delay);
        turn.into_iter().for_each(parking_lot::MutexGuard::unlock_fair);
        let outcome = write_durably();
        device.in_flight.fetch_sub(1, SeqCst);
        device.sync_times.lock().push(began.elapsed());
        outcome
    }
}

impl DiskFile for SlowFile {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        std::thread::sleep(self.1.delay);
        self.0.read(offset, len)
    }

    fn write(&self, offset: u64, blocks: &Blocks) -> io::Result<()> {
        self.0.write(offset, blocks)
    }

    fn write_durably(&self, offset: u64, blocks: &Blocks) -> io::Result<()> {
        self.slowly(|| self.0.write_durably(offset, blocks))
    }

    fn write_both_durably(&self, writes: [(u64, &Blocks); 2]) -> io::Result<()> {
        self.slowly(|| self.0.write_both_durably(writes))
    }

    fn allows_overlap(&self) -> bool {
        !self.1.refuses_overlap
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn allocate(&self, len: u64, written_len: u64) -> io::Result<()> {
        self.0.allocate(len, written_len)
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.0.truncate(len)
    }
}
