//! Housekeeping that commits must not wait for: writing indexes, trimming, and preparing the next file.
//!
//! Chores run in order, on a thread that starts with the first of them, or at once if the disk
//! allows no threads. One that finds the disk full is skipped, since the log works without it.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;

use crate::folder::{Folder, SegmentFile};
use crate::format::Extent;
use crate::index::Index;
use crate::scan::{Scan, stored_index};
use crate::{BLOCK_BYTES, Blocks, LogError};

/// Small enough that a commit hardly notices one such write ahead of it.
const FILL_BYTES: u64 = 256 << 10;

/// Leaves the disk to commits in between, and still fills at about twice the rate of full load.
const FILL_PAUSE: Duration = Duration::from_millis(1);

/// On a disk with little to spare, the pause is this many times as long as the write before it. The
/// file is then only partly filled when it is needed, and commits and readers get the disk instead.
const FILL_PAUSE_PER_WRITE: u32 = 4;

const MOST_WAITING_CHORES: usize = 256;

pub enum Chore {
    /// Writes a sealed segment's index, and cuts off its file's unused room if `shrink_to` is given.
    Close {
        segment: u64,
        extent: Extent,
        index: Arc<Index>,
        shrink_to: Option<u64>,
    },
    /// Writes a sealed segment's index if a crash came first.
    RestoreIndex {
        segment: u64,
    },
    /// Removes segments, but keeps the first one's file as the spare if `reuse_as` is given.
    Retire {
        segments: Range<u64>,
        reuse_as: Option<u64>,
    },
    /// Makes the spare file. Writing it out in full saves each commit an update of the file system's journal.
    Prepare {
        segment: u64,
        fill: bool,
    },
    Acknowledge(mpsc::Sender<()>),
}

/// The next segment's file. Its name is durable.
#[derive(Clone)]
pub struct Spare {
    pub file: SegmentFile,
    pub size: u64,
}

pub struct Keeper {
    work: Arc<Work>,
    worker: Option<(mpsc::SyncSender<Chore>, JoinHandle<()>)>,
}

struct Work {
    folder: Folder,
    segment_bytes: u64,
    /// The writer is waiting, so filling should stop.
    hurry: AtomicBool,
    spare: Mutex<Option<Spare>>,
    /// A trimmed segment whose file a full disk would not let go. Later ones must wait for it.
    unretired: Mutex<Option<u64>>,
    failure: Mutex<Option<LogError>>,
}

impl Keeper {
    pub fn new(
        folder: Folder,
        segment_bytes: u64,
        spare: Option<SegmentFile>,
    ) -> Result<Self, LogError> {
        let work = Work {
            folder,
            segment_bytes,
            hurry: false.into(),
            spare: None.into(),
            unretired: None.into(),
            failure: None.into(),
        };
        if let Some(file) = spare {
            work.adopt(file)?;
        }
        Ok(Self { work: Arc::new(work), worker: None })
    }

    pub fn assign(&mut self, chore: Chore) {
        if self.worker.is_none() && self.work.folder.disk.allows_threads() {
            let (sender, chores) = mpsc::sync_channel(MOST_WAITING_CHORES);
            let work = self.work.clone();
            let thread = std::thread::Builder::new().name("log-keeper".into());
            let spawned = thread.spawn(move || chores.iter().for_each(|chore| work.run(chore)));
            self.worker = spawned.ok().map(|thread| (sender, thread));
        }
        match &self.worker {
            Some((sender, _)) => sender.send(chore).expect("the keeper runs until it is dropped"),
            None => self.work.run(chore),
        }
    }

    /// Returns once no chore is left.
    pub fn finish(&mut self) {
        if let Some((_, thread)) = &self.worker {
            let (sender, done) = mpsc::channel();
            self.work.stop_filling(thread);
            self.assign(Chore::Acknowledge(sender));
            done.recv().expect("the keeper runs until it is dropped");
            self.work.hurry.store(false, Ordering::Relaxed);
        }
    }

    /// Hands over the file for `segment`, making it now if it was not prepared.
    pub fn take_spare(&mut self, segment: u64) -> Result<Spare, LogError> {
        self.finish();
        self.check()?;
        self.work.prepare(segment, false)?;
        Ok(self.work.spare.lock().take().expect("it was just prepared"))
    }

    pub fn has_full_spare(&self) -> bool {
        self.work.spare.lock().as_ref().is_some_and(|spare| spare.size >= self.work.segment_bytes)
    }

    /// The error that stopped housekeeping, which is final for the log too.
    pub fn check(&self) -> Result<(), LogError> {
        self.work.failure.lock().clone().map_or(Ok(()), Err)
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.worker.take() {
            self.work.stop_filling(&thread);
            drop(sender);
            _ = thread.join();
        }
    }
}

impl Work {
    /// Also ends a pause, which after a stalled write can be seconds long.
    fn stop_filling(&self, worker: &JoinHandle<()>) {
        self.hurry.store(true, Ordering::Relaxed);
        worker.thread().unpark();
    }

    fn run(&self, chore: Chore) {
        let failed = self.failure.lock().is_some();
        let outcome = match chore {
            Chore::Acknowledge(sender) => sender.send(()).or(Ok(())),
            _ if failed => return,
            Chore::Close { segment, extent, index, shrink_to } => {
                self.write_index(segment, extent, &index).and_then(|()| {
                    shrink_to.map_or(Ok(()), |len| self.folder.segment(segment)?.truncate(len))
                })
            }
            Chore::RestoreIndex { segment } => self.restore_index(segment),
            Chore::Retire { segments, reuse_as } => self.retire(segments, reuse_as),
            Chore::Prepare { segment, fill } => self.prepare(segment, fill),
        };
        match outcome {
            // Damage is named to whoever reads that part.
            Ok(()) | Err(LogError::Full { .. } | LogError::Damaged { .. }) => {}
            Err(error) => *self.failure.lock() = Some(error),
        }
    }

    fn write_index(&self, segment: u64, extent: Extent, index: &Index) -> Result<(), LogError> {
        let file = self.folder.segment(segment)?;
        file.write_durably(extent.end, &index.encode(self.folder.secret, file.at(extent.end)))
    }

    fn restore_index(&self, segment: u64) -> Result<(), LogError> {
        let (file, extent) = (self.folder.segment(segment)?, self.folder.extent(segment)?);
        match stored_index(&file, extent)? {
            Some(_) => Ok(()),
            None => self.write_index(
                segment,
                extent,
                &Scan::of_sealed(&file, extent, bytes::Bytes::new())?.index,
            ),
        }
    }

    fn retire(&self, segments: Range<u64>, mut reuse_as: Option<u64>) -> Result<(), LogError> {
        let first = self.unretired.lock().unwrap_or(segments.start);
        for segment in first..segments.end {
            *self.unretired.lock() = Some(segment);
            // On a full disk even a rename can fail, and removing is what helps.
            let reused =
                reuse_as.take().filter(|&spare| self.folder.rename(segment, spare).is_ok());
            if reused.is_none() {
                self.folder.remove(segment)?;
            }
            // One at a time, or a power cut could leave a gap in the row of segments.
            self.folder.sync()?;
            if let Some(spare) = reused {
                self.adopt(self.folder.segment(spare)?)?;
            }
        }
        *self.unretired.lock() = None;
        Ok(())
    }

    fn adopt(&self, file: SegmentFile) -> Result<Spare, LogError> {
        let size = file.size()?;
        if size > self.segment_bytes {
            file.truncate(self.segment_bytes)?;
        }
        Ok(self.spare.lock().insert(Spare { file, size: size.min(self.segment_bytes) }).clone())
    }

    fn prepare(&self, segment: u64, fill: bool) -> Result<(), LogError> {
        let held = self.spare.lock().clone();
        let Spare { file, size } = match held {
            Some(spare) => spare,
            None => {
                let file = self.folder.segment_or_create(segment)?;
                self.folder.sync()?;
                self.adopt(file)?
            }
        };
        if !fill || size >= self.segment_bytes {
            return Ok(());
        }
        let filled = self.fill(&file, size);
        if filled.is_err() {
            // On a full disk, commits need the room more.
            file.truncate(size)?;
        }
        file.sync()?;
        self.adopt(file)?;
        filled
    }

    fn fill(&self, file: &SegmentFile, size: u64) -> Result<(), LogError> {
        let mut zeros = Blocks::default();
        let mut offset = size / BLOCK_BYTES as u64 * BLOCK_BYTES as u64;
        while offset < self.segment_bytes && !self.hurry.load(Ordering::Relaxed) {
            zeros.reuse_for(FILL_BYTES.min(self.segment_bytes - offset) as usize);
            let began = self.folder.disk.now();
            file.write(offset, &zeros)?;
            offset += zeros.len() as u64;
            if self.folder.disk.allows_threads() {
                let took = self.folder.disk.now() - began;
                std::thread::park_timeout(FILL_PAUSE.max(took * FILL_PAUSE_PER_WRITE));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SimDisk;

    #[test]
    fn the_pause_after_a_stalled_write_holds_up_neither_the_writer_nor_a_stop() {
        let ends: [fn(Keeper); 2] = [|mut keeper| _ = keeper.take_spare(1).unwrap(), drop];
        for end in ends {
            // An hour passes between any two readings of the clock.
            let mut hours = (0..).map(Duration::from_hours);
            let disk = Arc::new(SimDisk::new(1).with_threads(move || hours.next().unwrap()));
            let folder = Folder::open_or_create(disk, 7).unwrap();
            let mut keeper = Keeper::new(folder.clone(), 4 * FILL_BYTES, None).unwrap();
            keeper.assign(Chore::Prepare { segment: 1, fill: true });
            while !folder.segment(1).is_ok_and(|file| file.size().unwrap() > 0) {
                std::thread::yield_now();
            }
            let (ended, has_ended) = mpsc::channel();
            std::thread::spawn(move || {
                end(keeper);
                ended.send(())
            });
            has_ended.recv_timeout(Duration::from_secs(10)).expect("it waits out the pause");
        }
    }
}
