//! Keeps in the data folder where moved members and spares last were. Without that, a node could not
//! find its peers once all had left their listed addresses.
//!
//! Each address must prove its key again, so a file that is stale, damaged or missing costs only time.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::PublicKey;
use keelway_log::{BLOCK_BYTES, Blocks, Disk};
use keelway_peers::net::Directory;
use keelway_pool::Task;

const FILE_NAME: &str = "addresses";
const NEXT_FILE_NAME: &str = "addresses.next";
/// Many members may move at once, and one may never stop.
const WRITE_AFTER: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// More than the longest list needs.
const MOST_BYTES: u64 = 8 << 20;

type Addresses = BTreeMap<PublicKey, SocketAddr>;

pub fn read(folder: &dyn Disk) -> Addresses {
    let read = || {
        let file = folder.open(FILE_NAME)?;
        file.read(0, (file.size()?.min(MOST_BYTES) as usize).next_multiple_of(BLOCK_BYTES))
    };
    let parse = |line: &str| {
        let (key, address) = line.split_once(' ')?;
        Some((key.parse().ok()?, address.parse().ok()?))
    };
    String::from_utf8_lossy(&read().unwrap_or_default()).lines().filter_map(parse).collect()
}

pub struct LastSeenFile(Task<Writer>);

struct Writer {
    folder: Arc<dyn Disk>,
    directory: Arc<Directory>,
    stored: Addresses,
}

impl LastSeenFile {
    pub fn new(folder: Arc<dyn Disk>, directory: Arc<Directory>) -> Self {
        let stored = directory.last_seen();
        Self(Task::new(Writer { folder, directory, stored }, Writer::step))
    }

    pub fn note_change(&self) {
        self.0.wake_after(WRITE_AFTER);
    }
}

impl Writer {
    fn step(&mut self) -> Option<Duration> {
        let latest = self.directory.last_seen();
        if latest != self.stored && self.write(&latest).is_err() {
            return Some(RETRY_AFTER);
        }
        self.stored = latest;
        None
    }

    fn write(&self, addresses: &Addresses) -> io::Result<()> {
        let mut text: String = addresses.iter().map(|(key, at)| format!("{key} {at}\n")).collect();
        text += &"\n".repeat(BLOCK_BYTES - text.len() % BLOCK_BYTES);
        let file = self.folder.open_or_create(NEXT_FILE_NAME)?;
        file.truncate(0)?;
        file.write_durably(0, &Blocks::holding(text.as_bytes()))?;
        self.folder.rename(NEXT_FILE_NAME, FILE_NAME)?;
        self.folder.sync_folder()
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.step();
    }
}
