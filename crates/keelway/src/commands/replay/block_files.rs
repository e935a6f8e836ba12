//! Writes each complete block to `SLOT.block`, whole or not at all.
//!
//! Ranges collect in a hidden file, which gets its name once it is complete and synced. So any
//! number of open slots takes no memory and no descriptors.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use keelway_client::{Kind, proto::Late};
use keelway_stream::archive::Archive;

use crate::commands::{warn, whole_file};

pub struct BlockFiles {
    folder: PathBuf,
    /// Locked, so that two replays can't write into one hidden file.
    handle: File,
    begun: HashSet<u64>,
}

impl BlockFiles {
    pub fn new(folder: &Path) -> anyhow::Result<Self> {
        let open = || {
            fs::create_dir_all(folder)?;
            tempfile::tempfile_in(folder)?;
            let handle = File::open(folder)?;
            handle.try_lock().map_err(|error| match error {
                fs::TryLockError::WouldBlock => io::Error::other("another replay is writing there"),
                fs::TryLockError::Error(error) => error,
            })?;
            io::Result::Ok(handle)
        };
        let handle = open().with_context(|| format!("output folder {}", folder.display()))?;
        Ok(Self { folder: folder.into(), handle, begun: HashSet::new() })
    }

    /// Each slot's ranges must come in order from index 0.
    pub fn take(&mut self, event: &Kind) -> anyhow::Result<()> {
        let Some(slot) = event.slot() else { return Ok(()) };
        let (part, whole) = (self.part(slot), self.folder.join(format!("{slot}.block")));
        let result = match event {
            Kind::Range(range) => {
                let file = match self.begun.insert(slot) {
                    true => File::create(part),
                    false => File::options().append(true).open(part),
                };
                file.and_then(|mut file| file.write_all(&range.data))
            }
            Kind::Block(block) => {
                self.begun.remove(&slot);
                self.publish(&part, &whole, block.bytes)
            }
            Kind::Abandoned(_) if self.begun.remove(&slot) => fs::remove_file(part),
            _ => Ok(()),
        };
        result.with_context(|| format!("can't write {}", whole.display()))
    }

    /// A block of a slot that a node had given up on has no ranges, so it is read from the log.
    pub fn take_late(&self, late: &Late, archive: &Archive) -> anyhow::Result<()> {
        let sets = archive.chain(late.slot, late.id[..].try_into()?, u32::MAX)?;
        let sets = sets.collect::<Result<Vec<_>, _>>()?;
        if sets.last().is_none_or(|first| first.key().index != 0) {
            warn(format_args!(
                "the log no longer holds all of slot {}, so it gets no file",
                late.slot
            ));
            return Ok(());
        }
        let pieces = Vec::from_iter(sets.iter().rev().map(|set| set.payload()));
        whole_file::write(&self.folder.join(format!("{}.block", late.slot)), &pieces)
    }

    fn publish(&self, part: &Path, whole: &Path, bytes: u64) -> io::Result<()> {
        let file = File::open(part)?;
        if file.metadata()?.len() != bytes {
            return Err(io::Error::other("its hidden file was changed from outside"));
        }
        file.sync_data()?;
        fs::rename(part, whole)
    }

    fn part(&self, slot: u64) -> PathBuf {
        self.folder.join(format!(".{slot}.part"))
    }
}

/// The log still holds the ranges of open slots, for the next run.
impl Drop for BlockFiles {
    fn drop(&mut self) {
        for &slot in &self.begun {
            let _ = fs::remove_file(self.part(slot));
        }
        let _ = self.handle.sync_all();
    }
}
