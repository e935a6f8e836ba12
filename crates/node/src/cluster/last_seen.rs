//! Keeps in the data folder where moved members and spares last were. Without that, a node could not
//! find its peers once all had left their listed addresses. The file also has the later takeover for
//! which the node only stands in.
//!
//! Each address must prove its key again, so a file that is stale, damaged or missing costs only time, or a warning.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::PublicKey;
use keelway_log::{BLOCK_BYTES, Blocks, Disk};
use keelway_peers::net::{Directory, LaterTakeover};
use keelway_pool::Task;

const FILE_NAME: &str = "addresses";
/// Many members may move at once, and one may never stop.
const WRITE_AFTER: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// More than the longest list needs.
const MOST_BYTES: u64 = 24 << 20;

/// Begins the line of a later takeover.
const LATER: &str = "later ";

#[derive(PartialEq)]
pub struct LastSeen {
    pub addresses: BTreeMap<PublicKey, SocketAddr>,
    pub later_takeover: Option<LaterTakeover>,
}

impl LastSeen {
    fn by(directory: &Directory) -> Self {
        Self { addresses: directory.last_seen(), later_takeover: directory.later_takeover() }
    }
}

/// Empty if the file can't be read.
pub fn read_text(folder: &dyn Disk, name: &str) -> String {
    let read = || {
        let file = folder.open(name)?;
        file.read(0, (file.size()?.min(MOST_BYTES) as usize).next_multiple_of(BLOCK_BYTES))
    };
    String::from_utf8_lossy(&read().unwrap_or_default()).into()
}

/// A crash leaves the old text or the new. Empty lines fill the last block.
pub fn replace_text(folder: &dyn Disk, name: &str, mut text: String) -> io::Result<()> {
    text += &"\n".repeat(BLOCK_BYTES - text.len() % BLOCK_BYTES);
    replace_file(folder, name, text.as_bytes())
}

/// Takes whole blocks. A crash leaves the old file or the new one.
pub fn replace_file(folder: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let next = format!("{name}.next");
    let file = folder.open_or_create(&next)?;
    file.truncate(0)?;
    file.write_durably(0, &Blocks::holding(bytes))?;
    folder.rename(&next, name)?;
    folder.sync_folder()
}

pub fn read(folder: &dyn Disk) -> LastSeen {
    let parse = |line: &str| {
        let (key, address) = line.split_once(' ')?;
        Some((key.parse().ok()?, address.parse().ok()?))
    };
    let parse_later = |line: &str| {
        let mut words = line.strip_prefix(LATER)?.split(' ');
        let (identity, number) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        Some(LaterTakeover { identity, number, address: words.next()?.parse().ok() })
    };
    let text = read_text(folder, FILE_NAME);
    LastSeen {
        addresses: text.lines().filter_map(parse).collect(),
        later_takeover: text.lines().find_map(parse_later),
    }
}

pub struct LastSeenFile(Task<Writer>);

struct Writer {
    folder: Arc<dyn Disk>,
    directory: Arc<Directory>,
    stored: LastSeen,
}

impl LastSeenFile {
    pub fn new(folder: Arc<dyn Disk>, directory: Arc<Directory>) -> Self {
        let stored = LastSeen::by(&directory);
        Self(Task::new(Writer { folder, directory, stored }, Writer::step))
    }

    pub fn note_change(&self) {
        self.0.wake_after(WRITE_AFTER);
    }
}

impl Writer {
    fn step(&mut self) -> Option<Duration> {
        let latest = LastSeen::by(&self.directory);
        if latest != self.stored && self.write(&latest).is_err() {
            return Some(RETRY_AFTER);
        }
        self.stored = latest;
        None
    }

    fn write(&self, LastSeen { addresses, later_takeover }: &LastSeen) -> io::Result<()> {
        let mut text: String = addresses.iter().map(|(key, at)| format!("{key} {at}\n")).collect();
        if let Some(LaterTakeover { identity, number, address }) = later_takeover {
            let address = address.map_or("unknown".into(), |at| at.to_string());
            text += &format!("{LATER}{identity} {number} {address}\n");
        }
        replace_text(&*self.folder, FILE_NAME, text)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.step();
    }
}
