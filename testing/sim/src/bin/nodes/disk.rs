//! A node's drive: the log's simulated disk, with delays and read errors, and a real folder for its small files.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use keelway_log::{Blocks, Disk, DiskFile, SimDisk};

use crate::os;

const SYNC_TIME: Duration = Duration::from_millis(1);
const SLOW_SYNC_TIME: Duration = Duration::from_millis(300);

pub fn data_dir(node: usize) -> PathBuf {
    format!("node{node}").into()
}

/// Copies the files and folders in `from`, but not the API's socket.
pub fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    std::fs::create_dir_all(to)?;
    for entry in from.read_dir().into_iter().flatten() {
        let entry = entry?;
        let (kind, target) = (entry.file_type()?, to.join(entry.file_name()));
        if kind.is_dir() {
            copy_folder(&entry.path(), &target)?;
        } else if kind.is_file() {
            std::fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// Each counts the faults of its kind that are on.
#[derive(Default)]
pub struct Troubles {
    pub read_errors: AtomicU32,
    pub slow_syncs: AtomicU32,
}

#[derive(Clone)]
pub struct Drive {
    pub log: SimDisk,
    pub troubles: Arc<Troubles>,
}

impl Default for Drive {
    fn default() -> Self {
        Self { log: SimDisk::new(rand::random()).with_threads(os::now), troubles: Arc::default() }
    }
}

impl Drive {
    fn wrap(&self, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(DriveFile { file, troubles: self.troubles.clone() })
    }
}

impl Disk for Drive {
    fn folder(&self) -> &Path {
        self.log.folder()
    }

    fn list(&self, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        self.log.list(visit)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap(self.log.open(name)?))
    }

    fn open_or_create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap(self.log.open_or_create(name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.log.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.log.remove(name)
    }

    fn sync_folder(&self) -> io::Result<()> {
        std::thread::sleep(SYNC_TIME);
        self.log.sync_folder()
    }

    fn temporary_file(&self) -> io::Result<Box<dyn FileExt + Send + Sync>> {
        self.log.temporary_file()
    }

    fn random(&self) -> u64 {
        self.log.random()
    }

    fn now(&self) -> Duration {
        self.log.now()
    }

    fn allows_threads(&self) -> bool {
        true
    }
}

/// A durable write is a write and then a sync, so a power cut can come between them.
struct DriveFile {
    file: Arc<dyn DiskFile>,
    troubles: Arc<Troubles>,
}

impl DiskFile for DriveFile {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        match self.troubles.read_errors.load(Relaxed) {
            0 => self.file.read(offset, len),
            _ => Err(io::Error::from_raw_os_error(libc::EIO)),
        }
    }

    fn write(&self, offset: u64, blocks: &Blocks) -> io::Result<()> {
        self.file.write(offset, blocks)
    }

    fn sync(&self) -> io::Result<()> {
        let is_slow = self.troubles.slow_syncs.load(Relaxed) > 0;
        std::thread::sleep(if is_slow { SLOW_SYNC_TIME } else { SYNC_TIME });
        self.file.sync()
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.file.truncate(len)
    }
}
