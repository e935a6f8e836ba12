//! Keeps in the data folder where moved members and spares last were. Without that, a node could not
//! find its peers once all had left their listed addresses. The file also has the later takeover for
//! which the node only stands in, and the other members' takeovers.
//!
//! Each address must prove its key again. Without the file, the node starts as one on a new folder does.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::PublicKey;
use keelway_log::Disk;
use keelway_log::state_file::replace_text;
use keelway_peers::net::{Directory, LaterTakeover};
use keelway_pool::Task;

pub const FILE_NAME: &str = "addresses";
/// Many members may move at once, and one may never stop.
const WRITE_AFTER: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// These begin the line of a later takeover of this node's key, and that of another member's takeover.
const LATER: &str = "later ";
const PEERS: &str = "takeover ";

#[derive(PartialEq)]
pub struct LastSeen {
    pub addresses: BTreeMap<PublicKey, SocketAddr>,
    pub later_takeover: Option<LaterTakeover>,
    pub peers_takeovers: Vec<LaterTakeover>,
}

impl LastSeen {
    fn by(directory: &Directory) -> Self {
        Self {
            addresses: directory.last_seen(),
            later_takeover: directory.later_takeover(),
            peers_takeovers: directory.peers_takeovers(),
        }
    }
}

pub fn parse(text: &str) -> LastSeen {
    let parse = |line: &str| {
        let (key, address) = line.split_once(' ')?;
        Some((key.parse().ok()?, address.parse().ok()?))
    };
    let parse_takeover = |line: &str, prefix| {
        let mut words = line.strip_prefix(prefix)?.split(' ');
        let (identity, number) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        Some(LaterTakeover { identity, number, address: words.next()?.parse().ok() })
    };
    LastSeen {
        addresses: text.lines().filter_map(parse).collect(),
        later_takeover: text.lines().find_map(|line| parse_takeover(line, LATER)),
        peers_takeovers: text.lines().filter_map(|line| parse_takeover(line, PEERS)).collect(),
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

    fn write(&self, seen: &LastSeen) -> io::Result<()> {
        let LastSeen { addresses, later_takeover, peers_takeovers } = seen;
        let mut text: String = addresses.iter().map(|(key, at)| format!("{key} {at}\n")).collect();
        let own = later_takeover.iter().map(|it| (LATER, it));
        for (prefix, takeover) in own.chain(peers_takeovers.iter().map(|it| (PEERS, it))) {
            let LaterTakeover { identity, number, address } = takeover;
            let address = address.map_or("unknown".into(), |at| at.to_string());
            text += &format!("{prefix}{identity} {number} {address}\n");
        }
        replace_text(&*self.folder, FILE_NAME, text)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.step();
    }
}
