//! Keeps the node's last changes of key in the data folder, for observers that were away then.

use std::sync::Arc;
use std::time::Duration;

use keelway_log::Disk;
use keelway_peers::net::{Directory, Succession};
use keelway_pool::Task;

use super::last_seen::{RETRY_AFTER, read_text, replace_text};

const FILE_NAME: &str = "succession";

pub struct SuccessionFile(Task<Writer>);

struct Writer {
    folder: Arc<dyn Disk>,
    directory: Arc<Directory>,
    stored: Succession,
}

impl SuccessionFile {
    /// Gives the directory what earlier runs have stored.
    pub fn open(folder: Arc<dyn Disk>, directory: Arc<Directory>) -> Self {
        let stored = Succession::parse(&read_text(&*folder, FILE_NAME)).unwrap_or_default();
        directory.set_succession(stored.clone());
        Self(Task::new(Writer { folder, directory, stored }, Writer::step))
    }

    pub fn note_change(&self) {
        self.0.wake_after(Duration::ZERO);
    }
}

impl Writer {
    fn step(&mut self) -> Option<Duration> {
        let latest = self.directory.succession();
        if latest != self.stored && replace_text(&*self.folder, FILE_NAME, latest.line()).is_err() {
            return Some(RETRY_AFTER);
        }
        self.stored = latest;
        None
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.step();
    }
}
