//! A folder in memory that fails as real ones do. The same seed and calls give the same bytes.
//!
//! Each write, sync and change of a name is one *step*. A crash can be set for any step: that step
//! and all later calls fail, until [`SimDisk::kill`] or [`SimDisk::power_loss`] says what survived.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Blocks, Disk, DiskFile};

mod temporary;

const SECTOR_BYTES: usize = 512;

type FileId = u64;

/// A simulated folder. Clones are the same disk, so a test keeps one to cause faults.
#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<State>>);

/// All that a [`SimDisk`] held at one moment.
#[derive(Clone, Default)]
pub struct Snapshot {
    files: BTreeMap<FileId, Contents>,
    names: BTreeMap<String, FileId>,
    durable_names: BTreeMap<String, FileId>,
    unsynced_names: Vec<NameChange>,
}

#[derive(Clone)]
struct NameChange {
    file: FileId,
    from: Option<String>,
    to: Option<String>,
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<String, FileId>) {
        if let Some(from) = &self.from {
            names.remove(from);
        }
        if let Some(to) = &self.to {
            names.insert(to.clone(), self.file);
        }
    }
}

#[derive(Clone, Default)]
struct Contents {
    bytes: Vec<u8>,
    durable_len: usize,
    /// The offset of each unsynced write, and the bytes that it replaced.
    replaced: Vec<(usize, Vec<u8>)>,
    /// The file before a cut that no write or sync has followed.
    uncut: Option<Box<Contents>>,
}

impl Contents {
    fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.uncut = None;
        self.bytes.resize(self.bytes.len().max(offset + bytes.len()), 0);
        let target = &mut self.bytes[offset..][..bytes.len()];
        self.replaced.push((offset, target.to_vec()));
        target.copy_from_slice(bytes);
    }

    fn cut(&mut self, len: usize) {
        if self.uncut.is_none() {
            self.uncut = Some(Box::new(self.clone()));
        }
        self.bytes.truncate(len);
        self.durable_len = self.durable_len.min(len);
        self.replaced.retain_mut(|(offset, old)| {
            old.truncate(len.saturating_sub(*offset));
            !old.is_empty()
        });
    }

    /// Makes these bytes durable and no others, as `RWF_DSYNC` may.
    fn sync_range(&mut self, range: Range<usize>) {
        self.durable_len = self.durable_len.max(range.end);
        self.replaced.retain_mut(|(offset, old)| {
            let shared = range.start.max(*offset)..range.end.min(*offset + old.len());
            if !shared.is_empty() {
                old[shared.start - *offset..][..shared.len()]
                    .copy_from_slice(&self.bytes[shared.clone()]);
            }
            shared.len() < old.len()
        });
    }

    fn sync(&mut self) {
        self.uncut = None;
        self.replaced.clear();
        self.durable_len = self.bytes.len();
    }

    /// Keeps all, none, a prefix, all but one or a random half of each unsynced write's sectors.
    fn tear(&mut self, random: &mut ChaCha8Rng) {
        for (offset, old) in self.replaced.iter().rev() {
            let style = random.random_range(0..5);
            let chosen = random.random_range(0..=old.len() / SECTOR_BYTES);
            for (number, sector) in old.chunks(SECTOR_BYTES).enumerate() {
                let lost =
                    [false, true, number >= chosen, number == chosen, random.random()][style];
                if lost {
                    self.bytes[offset + number * SECTOR_BYTES..][..sector.len()]
                        .copy_from_slice(sector);
                }
            }
        }
        if self.bytes.len() > self.durable_len && random.random_ratio(1, 3) {
            self.bytes.truncate(random.random_range(self.durable_len..self.bytes.len()));
        }
        self.sync();
    }
}

struct State {
    held: Snapshot,
    random: ChaCha8Rng,
    next_file: FileId,
    /// Files opened before a crash don't work after it.
    boot: u64,
    steps: u64,
    reads: u64,
    read_bytes: u64,
    time: Duration,
    crash_at_step: Option<u64>,
    crashed: bool,
    syncs_until_failure: Option<u64>,
    capacity_bytes: Option<u64>,
    size_bytes: Option<u64>,
    temporary_bytes: u64,
    most_used_bytes: u64,
    refuses_name_changes: bool,
    refuses_opens: bool,
    hangs: bool,
    /// A byte of a file, and how many more reads get it wrong.
    misread: Option<(FileId, u64, u32)>,
    /// A byte of a file at which reads fail.
    bad_block: Option<(FileId, u64)>,
    mends_by_writing: bool,
    /// A file that this user may not open.
    forbidden: Option<FileId>,
    allows_threads: bool,
    clock: Option<Box<dyn FnMut() -> Duration + Send>>,
}

impl State {
    fn alive(&self) -> io::Result<()> {
        if self.crashed { Err(io::Error::other("simulated crash")) } else { Ok(()) }
    }

    fn step(&mut self) -> io::Result<()> {
        self.crashed |= self.crash_at_step == Some(self.steps);
        self.steps += u64::from(!self.crashed);
        self.alive()
    }

    fn sync_outcome(&mut self) -> io::Result<()> {
        let fails = self.syncs_until_failure == Some(0);
        self.syncs_until_failure = self.syncs_until_failure.and_then(|left| left.checked_sub(1));
        if fails { Err(io::Error::other("simulated sync failure")) } else { Ok(()) }
    }

    fn reboot(&mut self) {
        self.boot += 1;
        self.crashed = false;
        self.crash_at_step = None;
    }

    fn check_room_for_names(&self) -> io::Result<()> {
        if self.refuses_name_changes { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn named(&self, name: &str) -> io::Result<FileId> {
        self.held.names.get(name).copied().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn change_name(&mut self, file: FileId, from: Option<&str>, to: Option<&str>) {
        let change = NameChange { file, from: from.map(Into::into), to: to.map(Into::into) };
        change.apply(&mut self.held.names);
        self.held.unsynced_names.push(change);
    }

    fn settle_names(&mut self) {
        let held = &mut self.held;
        held.unsynced_names.clear();
        held.durable_names.clone_from(&held.names);
        held.files.retain(|file, _| held.names.values().any(|named| named == file));
    }

    fn free_bytes(&self) -> Option<u64> {
        Some(self.capacity_bytes?.saturating_sub(self.used_bytes() + self.temporary_bytes))
    }

    fn used_bytes(&self) -> u64 {
        self.held.names.values().map(|file| self.held.files[file].bytes.len() as u64).sum()
    }
}

impl SimDisk {
    /// An empty disk without faults.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            held: Snapshot::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
            next_file: 0,
            boot: 0,
            steps: 0,
            reads: 0,
            read_bytes: 0,
            time: Duration::ZERO,
            crash_at_step: None,
            crashed: false,
            syncs_until_failure: None,
            capacity_bytes: None,
            most_used_bytes: 0,
            size_bytes: None,
            temporary_bytes: 0,
            refuses_name_changes: false,
            refuses_opens: false,
            hangs: false,
            misread: None,
            bad_block: None,
            mends_by_writing: false,
            forbidden: None,
            allows_threads: false,
            clock: None,
        })))
    }

    /// Lets the log start its threads, and tells it the time by `clock`. Runs then no longer repeat.
    pub fn with_threads(self, clock: impl FnMut() -> Duration + Send + 'static) -> Self {
        self.0.lock().allows_threads = true;
        self.set_clock(clock);
        self
    }

    /// Tells the log the time by `clock`. Without one, no time passes.
    pub fn set_clock(&self, clock: impl FnMut() -> Duration + Send + 'static) {
        self.0.lock().clock = Some(Box::new(clock));
    }

    /// How many steps have been taken.
    pub fn steps(&self) -> u64 {
        self.0.lock().steps
    }

    /// Tells the log the time, by which its caches age, unless it has a clock.
    pub fn set_time(&self, now: Duration) {
        self.0.lock().time = now;
    }

    /// How many reads have been made.
    pub fn reads(&self) -> u64 {
        self.0.lock().reads
    }

    /// How many bytes have been read.
    pub fn read_bytes(&self) -> u64 {
        self.0.lock().read_bytes
    }

    /// Lets `steps` more steps succeed, and crashes at the next.
    pub fn crash_after(&self, steps: u64) {
        let mut state = self.0.lock();
        state.crash_at_step = Some(state.steps + steps);
    }

    /// Whether the crash that was set has happened.
    pub fn has_crashed(&self) -> bool {
        self.0.lock().crashed
    }

    /// Ends the process. Unsynced writes stay readable, and a later power loss can still take them.
    pub fn kill(&self) {
        self.0.lock().reboot();
    }

    /// Cuts the power. Unsynced writes, cuts and changes of names are each kept, lost or torn.
    pub fn power_loss(&self) {
        let state = &mut *self.0.lock();
        let held = &mut state.held;
        held.names.clone_from(&held.durable_names);
        held.unsynced_names
            .iter()
            .filter(|_| state.random.random())
            .for_each(|change| change.apply(&mut held.names));
        for contents in held.files.values_mut() {
            if let Some(uncut) = contents.uncut.take_if(|_| state.random.random()) {
                *contents = *uncut;
            }
            contents.tear(&mut state.random);
        }
        state.settle_names();
        state.reboot();
    }

    /// Lets `syncs` more syncs succeed. The next fails, and tears what it should have saved.
    pub fn fail_sync_after(&self, syncs: u64) {
        self.0.lock().syncs_until_failure = Some(syncs);
    }

    /// Refuses to grow the files past this many bytes in all; `None` makes room again.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Makes this a disk of so many bytes. Under a lower capacity, other programs have the rest.
    pub fn set_size(&self, size_bytes: u64) {
        self.0.lock().size_bytes = Some(size_bytes);
        self.set_capacity(Some(size_bytes));
    }

    /// Has renaming and removing find the disk full, as a copy-on-write file system can.
    pub fn refuse_name_changes(&self, refuses: bool) {
        self.0.lock().refuses_name_changes = refuses;
    }

    /// Has opening a file fail, as when the process or the system is out of descriptors.
    pub fn refuse_opens(&self, refuses: bool) {
        self.0.lock().refuses_opens = refuses;
    }

    /// Makes each durable write wait until another thread ends this.
    pub fn hang(&self, hangs: bool) {
        self.0.lock().hangs = hangs;
    }

    /// The length of all named files together.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// The most that [`Self::used_bytes`] has been, with the temporary files as of their writes.
    pub fn most_used_bytes(&self) -> u64 {
        self.0.lock().most_used_bytes
    }

    /// Copies the disk as it is.
    pub fn snapshot(&self) -> Snapshot {
        self.0.lock().held.clone()
    }

    /// Ends the process and puts a snapshot back.
    pub fn rollback(&self, snapshot: &Snapshot) {
        let mut state = self.0.lock();
        state.held = snapshot.clone();
        state.next_file =
            state.next_file.max(snapshot.files.keys().last().map_or(0, |last| last + 1));
        state.reboot();
    }

    /// Ends the process and removes every file.
    pub fn wipe(&self) {
        self.rollback(&Snapshot::default());
    }

    /// Flips one random bit, and returns its file and offset unless the disk is empty.
    pub fn rot(&self) -> Option<(String, u64)> {
        let mut state = self.0.lock();
        let used_bytes = Some(state.used_bytes()).filter(|&bytes| bytes > 0)?;
        let mut offset = state.random.random_range(0..used_bytes);
        let name = state.held.names.iter().find_map(|(name, file)| {
            let Some(rest) = offset.checked_sub(state.held.files[file].bytes.len() as u64) else {
                return Some(name.clone());
            };
            offset = rest;
            None
        })?;
        drop(state);
        self.rot_at(&name, offset);
        Some((name, offset))
    }

    /// Has the next `times` reads of this byte give a wrong bit. What is stored stays intact.
    pub fn misread(&self, name: &str, offset: u64, times: u32) {
        let mut state = self.0.lock();
        state.misread = state.held.names.get(name).map(|&file| (file, offset, times));
    }

    /// Has every read of this byte fail, as at a bad sector. It ends an earlier such fault.
    pub fn fail_reads_at(&self, name: &str, offset: u64) {
        let mut state = self.0.lock();
        state.bad_block = state.held.names.get(name).map(|&file| (file, offset));
    }

    /// Has a write to that byte end the fault, as in a drive with spare sectors.
    pub fn mend_by_writing(&self, mends: bool) {
        self.0.lock().mends_by_writing = mends;
    }

    /// Lets this file be renamed and removed, but not opened, as if it were another user's.
    pub fn forbid(&self, name: &str) {
        let mut state = self.0.lock();
        state.forbidden = state.named(name).ok();
    }

    /// Flips a bit of the given byte, if there is such a byte.
    pub fn rot_at(&self, name: &str, offset: u64) {
        let state = &mut *self.0.lock();
        let contents = state.held.names.get(name).and_then(|file| state.held.files.get_mut(file));
        if let Some(byte) = contents.and_then(|contents| contents.bytes.get_mut(offset as usize)) {
            *byte ^= 1 << state.random.random_range(0..8);
        }
    }
}

impl Disk for SimDisk {
    fn folder(&self) -> &Path {
        Path::new("simulated")
    }

    fn list(&self, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        let state = self.0.lock();
        state.alive()?;
        state.held.names.keys().for_each(|name| visit(name));
        Ok(())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let state = self.0.lock();
        state.alive()?;
        if state.refuses_opens {
            return Err(rustix::io::Errno::MFILE.into());
        }
        if state.forbidden == Some(state.named(name)?) {
            return Err(rustix::io::Errno::ACCESS.into());
        }
        Ok(Arc::new(SimFile { disk: self.clone(), file: state.named(name)?, boot: state.boot }))
    }

    fn open_or_create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.0.lock();
        if state.named(name).is_err() {
            state.step()?;
            let file = state.next_file;
            state.next_file += 1;
            state.held.files.insert(file, Contents::default());
            state.change_name(file, None, Some(name));
        }
        drop(state);
        self.open(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.step()?;
        state.check_room_for_names()?;
        let file = state.named(from)?;
        state.change_name(file, Some(from), Some(to));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.step()?;
        state.check_room_for_names()?;
        let file = state.named(name)?;
        state.change_name(file, Some(name), None);
        Ok(())
    }

    fn sync_folder(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.step()?;
        state.sync_outcome()?;
        state.settle_names();
        Ok(())
    }

    fn size(&self) -> Option<u64> {
        self.0.lock().size_bytes
    }

    fn free_bytes(&self) -> Option<u64> {
        self.0.lock().free_bytes()
    }

    fn temporary_file(&self) -> io::Result<Box<dyn FileExt + Send + Sync>> {
        Ok(Box::new(temporary::SimTemporary::new(self.clone())))
    }

    fn random(&self) -> u64 {
        self.0.lock().random.random()
    }

    fn now(&self) -> Duration {
        let State { clock, time, .. } = &mut *self.0.lock();
        clock.as_mut().map_or(*time, |clock| clock())
    }

    fn allows_threads(&self) -> bool {
        self.0.lock().allows_threads
    }
}

struct SimFile {
    disk: SimDisk,
    file: FileId,
    boot: u64,
}

impl SimFile {
    fn contents<'a>(&self, state: &'a mut State) -> io::Result<&'a mut Contents> {
        state.alive()?;
        if state.boot != self.boot {
            return Err(io::Error::other("opened before a simulated crash"));
        }
        state.held.files.get_mut(&self.file).ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    /// Makes these writes durable and no others.
    fn write_and_sync(&self, writes: &[(u64, &Blocks)]) -> io::Result<()> {
        while self.disk.0.lock().hangs {
            std::thread::sleep(Duration::from_millis(1));
        }
        writes.iter().try_for_each(|(offset, blocks)| self.write(*offset, blocks))?;
        let ranges = writes.iter().map(|&(offset, it)| offset as usize..offset as usize + it.len());
        self.sync_with(|contents| ranges.for_each(|range| contents.sync_range(range)))
    }

    fn sync_with(&self, save: impl FnOnce(&mut Contents)) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.step()?;
        let outcome = state.sync_outcome();
        if outcome.is_ok() {
            save(self.contents(&mut state)?);
        } else {
            let mut random = ChaCha8Rng::from_rng(&mut state.random);
            self.contents(&mut state)?.tear(&mut random);
        }
        outcome
    }
}

impl DiskFile for SimFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.contents(&mut self.disk.0.lock())?.bytes.len() as u64)
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let mut state = self.disk.0.lock();
        let rest = self.contents(&mut state)?.bytes.get(offset as usize..).unwrap_or_default();
        let mut bytes = rest[..len.min(rest.len())].to_vec();
        let asked = offset..offset + bytes.len() as u64;
        if state.bad_block.is_some_and(|(file, at)| file == self.file && asked.contains(&at)) {
            return Err(rustix::io::Errno::IO.into());
        }
        if let Some((file, at, times @ 1..)) = &mut state.misread
            && *file == self.file
            && let Some(byte) = at.checked_sub(offset).and_then(|at| bytes.get_mut(at as usize))
        {
            *byte ^= 1;
            *times -= 1;
        }
        state.reads += 1;
        state.read_bytes += bytes.len() as u64;
        Ok(bytes.into())
    }

    fn write(&self, offset: u64, blocks: &Blocks) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.step()?;
        let (mends, place) = (state.mends_by_writing, offset..offset + blocks.len() as u64);
        state.bad_block.take_if(|(file, at)| mends && *file == self.file && place.contains(at));
        let room = state.free_bytes().unwrap_or(u64::MAX);
        let contents = self.contents(&mut state)?;
        let fits = room.saturating_add(contents.bytes.len() as u64).saturating_sub(offset);
        let written = fits.min(blocks.len() as u64) as usize;
        let grows = offset as usize + written > contents.bytes.len();
        if written > 0 {
            contents.write(offset as usize, &blocks[..written]);
        }
        if grows {
            state.most_used_bytes = state.most_used_bytes.max(state.used_bytes());
        }
        if written < blocks.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn write_durably(&self, offset: u64, blocks: &Blocks) -> io::Result<()> {
        self.write_and_sync(&[(offset, blocks)])
    }

    fn write_both_durably(&self, writes: [(u64, &Blocks); 2]) -> io::Result<()> {
        self.write_and_sync(&writes)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_with(Contents::sync)
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.step()?;
        self.contents(&mut state)?.cut(len as usize);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BLOCK_BYTES;

    /// What `work` leaves in a file after a power loss, for each of some seeds.
    fn after_power_loss(work: impl Fn(&dyn DiskFile)) -> Vec<Bytes> {
        let outcome = |seed| {
            let disk = SimDisk::new(seed);
            let file = disk.open_or_create("file").unwrap();
            disk.sync_folder().unwrap();
            work(&*file);
            disk.power_loss();
            disk.open("file").unwrap().read(0, usize::MAX).unwrap()
        };
        (0..32).map(outcome).collect()
    }

    #[test]
    fn a_durable_write_saves_its_own_bytes_and_no_others() {
        let outcomes = after_power_loss(|file| {
            file.write(0, &Blocks::holding(&[1; 2 * BLOCK_BYTES])).unwrap();
            file.write_durably(BLOCK_BYTES as u64, &Blocks::holding(&[2; BLOCK_BYTES])).unwrap();
        });
        assert!(outcomes.iter().all(|bytes| bytes[BLOCK_BYTES..] == [2; BLOCK_BYTES]));
        assert!(outcomes.iter().any(|bytes| bytes[..BLOCK_BYTES] != [1; BLOCK_BYTES]));
    }

    #[test]
    fn an_unsynced_cut_may_be_undone() {
        let outcomes = after_power_loss(|file| {
            file.write_durably(0, &Blocks::holding(&[1; BLOCK_BYTES])).unwrap();
            file.truncate(0).unwrap();
        });
        assert!(outcomes.iter().any(Bytes::is_empty));
        assert!(outcomes.iter().any(|bytes| bytes[..] == [1; BLOCK_BYTES]));
    }
}
