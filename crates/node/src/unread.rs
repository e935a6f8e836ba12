//! What consumers have yet to read, kept across a restart so that catching up does not trim it.
//!
//! One file says where the part of the log begins that they have had no chance to read, until they
//! are let in. Another has their places.

pub mod room;
pub mod upkeep;

use std::io;
use std::time::Duration;

use keelway_api::NamedPlace;
use keelway_ledger::Logged;
use keelway_log::{BLOCK_BYTES, Blocks, Disk, Position};
use keelway_types::{Event, Record};
use parking_lot::Mutex;

const FILE_NAME: &str = "unread";
const PLACES_FILE_NAME: &str = "consumers";
/// Once consumers are let in, only their places change.
const STORE_PLACES_EVERY: Duration = Duration::from_secs(1);
/// A crash can leave this much time's records uncounted.
const STORE_EVERY: Duration = Duration::from_millis(200);

pub struct Unread {
    /// `None` once consumers are let in.
    from: Mutex<Option<Position>>,
    /// What the file says. It is locked while the disk is waited for.
    stored: Mutex<Option<Position>>,
    stored_places: Mutex<Vec<NamedPlace>>,
    recent: Mutex<room::Recent>,
}

impl Unread {
    /// A wrong place only lets consumers in sooner or later, so the files have no checksum.
    pub fn restore(folder: &dyn Disk, log_end: Position) -> Self {
        let stored =
            read(folder, FILE_NAME).map(|it| Position::from(it.trim().parse().unwrap_or(u64::MAX)));
        let from = stored.map_or(log_end, |stored| stored.min(log_end));
        let places = read(folder, PLACES_FILE_NAME).unwrap_or_default();
        let stored_places = Vec::from_iter(places.split_whitespace().flat_map(parse_place)).into();
        let recent = room::Recent::from_segment(from.segment()).into();
        Self { from: Some(from).into(), stored: stored.into(), stored_places, recent }
    }

    /// Where the last run's consumers were, until the file is written again.
    pub fn stored_places(&self) -> Vec<NamedPlace> {
        self.stored_places.lock().clone()
    }

    pub fn from(&self) -> Option<Position> {
        *self.from.lock()
    }

    /// A new range needs its set, which may have been logged long before.
    pub fn note_commit(&self, logged: &[Logged]) {
        let Some(from) = &mut *self.from.lock() else { return };
        for Logged { record, .. } in logged {
            if let Record::Event { event: Event::Range { set, .. }, .. } = record {
                *from = (*from).min(*set);
            }
        }
    }
}

/// Reads `SEGMENT` or `SEGMENT:NAME`.
fn parse_place(word: &str) -> Option<NamedPlace> {
    let (segment, name) = word.split_once(':').unwrap_or((word, ""));
    Some(NamedPlace { segment: segment.parse().ok()?, name: name.parse().ok() })
}

fn word_of(&NamedPlace { segment, name }: &NamedPlace) -> String {
    name.map_or(segment.to_string(), |name| format!("{segment}:{name}"))
}

fn read(folder: &dyn Disk, name: &str) -> Option<String> {
    let bytes = folder.open(name).and_then(|file| file.read(0, BLOCK_BYTES)).ok()?;
    Some(String::from_utf8_lossy(&bytes).into())
}

/// A file without words is removed.
fn write(folder: &dyn Disk, name: &str, words: impl IntoIterator<Item = String>) -> io::Result<()> {
    let text = Vec::from_iter(words).join(" ");
    if !text.is_empty() {
        let text = format!("{text:<0$}\n", BLOCK_BYTES - 1);
        folder.open_or_create(name)?.write_durably(0, &Blocks::holding(text.as_bytes()))?;
    } else if folder.size_of(name).is_ok() {
        folder.remove(name)?;
    }
    folder.sync_folder()
}
