//! Keeps the members' records in the data folder, so that a restart needs no entrypoint, and has its tickets at once.
//!
//! Each line is a record in hex, and then `proved` if the member had proved its key at that address.
//! Signatures are checked again at the start, so a damaged line costs only that record.

use std::sync::Arc;
use std::time::Duration;

use keelway_log::Disk;
use keelway_log::state_file::replace_text;
use keelway_peers::net::{Directory, StoredRecord, UncheckedRecord};
use keelway_pool::Task;

pub const FILE_NAME: &str = "records";
const PROVED: &str = " proved";
const LOOK_GAP: Duration = Duration::from_secs(1);
/// Among thousands some record is often new, and each write of the file delays the log's syncs.
/// What a crash loses of it comes back with the first exchange.
const WRITE_GAP_PER_RECORD: Duration = Duration::from_millis(10);

pub fn parse(text: &str, chain_version: u16) -> Vec<StoredRecord> {
    let parse = |line: &str| {
        let bytes = hex::decode(line.trim_end_matches(PROVED)).ok()?;
        let record = UncheckedRecord::parse(&bytes).ok()?.check(chain_version).ok()?;
        Some(StoredRecord { record, is_proved: line.ends_with(PROVED) })
    };
    text.lines().filter_map(parse).collect()
}

/// Writes the file whenever the records have changed, and once more when it is dropped.
pub struct RecordsFile {
    _writer: Task<Writer>,
}

struct Writer {
    folder: Arc<dyn Disk>,
    directory: Arc<Directory>,
    stored: Vec<StoredRecord>,
    revision: u64,
}

impl RecordsFile {
    pub fn new(folder: Arc<dyn Disk>, directory: Arc<Directory>) -> Self {
        let writer = Writer { folder, directory, stored: Vec::new(), revision: 0 };
        let writer = Task::new(writer, Writer::step);
        writer.wake_after(LOOK_GAP);
        Self { _writer: writer }
    }
}

impl Writer {
    fn step(&mut self) -> Option<Duration> {
        if let Some((records, revision)) = self.directory.records_since(self.revision) {
            let line = |it: &StoredRecord| {
                let proved = if it.is_proved { PROVED } else { "" };
                format!("{}{proved}\n", hex::encode(it.record.bytes()))
            };
            let write =
                || replace_text(&*self.folder, FILE_NAME, records.iter().map(line).collect());
            if records == self.stored || write().is_ok() {
                (self.stored, self.revision) = (records, revision);
                return Some(LOOK_GAP.max(WRITE_GAP_PER_RECORD * self.stored.len() as u32));
            }
        }
        Some(LOOK_GAP)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.step();
    }
}
