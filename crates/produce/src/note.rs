//! The file in which a node notes the slots that it has begun.
//!
//! It has one line of numbers, and then that line's checksum: the chain version, the slot below which all count as
//! begun, the runs `FIRST-LAST` in which all do, and the other begun slots.
//!
//! A start sets its room aside, and it is overwritten in place, so that a node can lead on a disk that other programs
//! have filled. A copy is written first, which counts if a crash has torn the file.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keelway_log::{BLOCK_BYTES, Blocks, Disk, LogReader, state_file};
use keelway_pool::Queue;
use keelway_proto::Refusal;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::DISK_PATIENCE;
use crate::begun::{Begun, BegunSlots};

/// In the data folder. A reset of the log leaves it.
const NOTE_FILE: &str = "begun-slots";
/// Earlier releases rename this over the note at each write, so it is never older than the note.
const COPY_FILE: &str = "begun-slots.next";
/// The longest list fits.
const MOST_BYTES: usize = 2 * BLOCK_BYTES;

pub struct Note {
    chain_version: u16,
    folder: Arc<dyn Disk>,
    log: LogReader,
    begun: OnceCell<Mutex<Begun>>,
    /// A job holds it until its write ends, also if its caller has given up.
    writing: Arc<tokio::sync::Mutex<()>>,
}

impl Note {
    pub fn new(chain_version: u16, folder: Arc<dyn Disk>, log: LogReader) -> Self {
        if let Err(error) = set_room_aside(&*folder, chain_version) {
            tracing::warn!(%error, "can't set room aside for {NOTE_FILE}, so leading needs free room");
        }
        Self { chain_version, folder, log, begun: OnceCell::new(), writing: Arc::default() }
    }

    /// Reads the file at the first call. If it is damaged, every slot up to `last_in_window` counts as begun.
    pub async fn begun(&self, last_in_window: u64) -> Result<&Mutex<Begun>, Refusal> {
        let load = async || {
            let (folder, chain_version) = (self.folder.clone(), self.chain_version);
            let slots =
                keelway_pool::run(Queue::Host, move || read(&*folder, chain_version)).await?;
            Ok(Mutex::new(Begun::after_restart(slots.unwrap_or_else(|| {
                tracing::warn!(
                    "{NOTE_FILE} is damaged, so slots up to {last_in_window} count as begun"
                );
                BegunSlots { all_below: last_in_window.saturating_add(1), ..Default::default() }
            }))))
        };
        self.in_time("read", self.begun.get_or_try_init(load)).await
    }

    /// Makes the slots that are begun by now durable.
    pub async fn store(&self, begun: &Mutex<Begun>) -> Result<(), Refusal> {
        let store = async {
            let writing = self.writing.clone().lock_owned().await;
            let text = to_text(self.chain_version, &begun.lock().slots);
            let (folder, log) = (self.folder.clone(), self.log.clone());
            let job = move || {
                let _held = writing;
                log.room().write_beside((&*folder, "."), Duration::ZERO, || write(&*folder, &text))
            };
            keelway_pool::run(Queue::Host, job).await
        };
        self.in_time("write", store).await
    }

    /// A name for a new attempt.
    pub fn random_name(&self) -> [u8; 16] {
        (u128::from(self.folder.random()) << 64 | u128::from(self.folder.random())).to_le_bytes()
    }

    async fn in_time<T>(
        &self,
        verb: &str,
        work: impl Future<Output = io::Result<T>>,
    ) -> Result<T, Refusal> {
        let outcome = tokio::time::timeout(DISK_PATIENCE, work).await;
        outcome.unwrap_or_else(|_| Err(io::Error::other("the disk hangs"))).map_err(|error| {
            let path = self.folder.folder().join(NOTE_FILE);
            Refusal::NotStored(format!(
                "can't {verb} {}, so no root is offered: {error}",
                path.display()
            ))
        })
    }
}

/// `None` if the file is damaged, and its copy can't stand in.
fn read(folder: &dyn Disk, chain_version: u16) -> io::Result<Option<BegunSlots>> {
    let read = |name| {
        let bytes = state_file::read(folder, name, MOST_BYTES)?;
        io::Result::Ok(from_text(chain_version, &String::from_utf8_lossy(&bytes)))
    };
    match read(NOTE_FILE) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Some(BegunSlots::default())),
        slots => Ok(slots?.or_else(|| read(COPY_FILE).ok()?)),
    }
}

/// It changes nothing that the files say.
fn set_room_aside(folder: &dyn Disk, chain_version: u16) -> io::Result<()> {
    if has_room(folder) {
        return Ok(());
    }
    if folder.size_of(NOTE_FILE).is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
        write(folder, &to_text(chain_version, &BegunSlots::default()))?;
    }
    let (bytes, names) = (MOST_BYTES as u64, [NOTE_FILE, COPY_FILE]);
    names.iter().try_for_each(|name| folder.open_for_overwriting(name)?.allocate(bytes, bytes))?;
    folder.sync_folder()
}

fn has_room(folder: &dyn Disk) -> bool {
    let is_whole = |name| folder.size_of(name).is_ok_and(|size| size >= MOST_BYTES as u64);
    is_whole(NOTE_FILE) && is_whole(COPY_FILE)
}

/// A crash leaves the old text or the new.
fn write(folder: &dyn Disk, text: &str) -> io::Result<()> {
    // A copy that is made only now might not outlast a loss of power that tears the note.
    if !has_room(folder) {
        return state_file::replace(folder, NOTE_FILE, text.into());
    }
    let blocks = Blocks::holding(text.as_bytes());
    let overwrite = |name| folder.open_for_overwriting(name)?.write_durably(0, &blocks);
    overwrite(COPY_FILE).and_then(|()| overwrite(NOTE_FILE))
}

fn to_text(chain_version: u16, BegunSlots { all_below, runs, listed }: &BegunSlots) -> String {
    let runs: String = runs.iter().map(|(first, last)| format!(" {first}-{last}")).collect();
    let listed: String = listed.iter().map(|slot| format!(" {slot}")).collect();
    let line = format!("{chain_version} {all_below}{runs}{listed}");
    let text = format!("{line}\n{}\n", crc32fast::hash(line.as_bytes()));
    format!("{text:\n<0$}", text.len().next_multiple_of(BLOCK_BYTES))
}

fn from_text(chain_version: u16, text: &str) -> Option<BegunSlots> {
    let mut lines = text.lines();
    let line = lines.next()?;
    (lines.next()?.parse() == Ok(crc32fast::hash(line.as_bytes()))).then_some(())?;
    let (runs, numbers): (Vec<_>, Vec<_>) = line.split(' ').partition(|word| word.contains('-'));
    let mut numbers = numbers.into_iter().map(|word| word.parse().ok());
    if numbers.next()?? != u64::from(chain_version) {
        // Each root covers its chain version, so another chain may use the slots again.
        return Some(BegunSlots::default());
    }
    let run = |(first, last): (&str, &str)| first.parse().ok().zip(last.parse().ok());
    let runs = runs.into_iter().map(|word| run(word.split_once('-')?)).collect::<Option<_>>()?;
    Some(BegunSlots { all_below: numbers.next()??, runs, listed: numbers.collect::<Option<_>>()? })
}

#[cfg(test)]
mod tests {
    use keelway_log::SimDisk;

    use super::*;

    #[test]
    fn a_loss_of_power_at_any_step_leaves_the_old_note_or_the_new() {
        let old = BegunSlots { all_below: 3, runs: Vec::new(), listed: [5].into() };
        let (runs, listed) =
            (vec![(u64::MAX, u64::MAX); 32], (u64::MAX - 255..=u64::MAX).collect());
        let longest = BegunSlots { all_below: 9, runs, listed };
        for (seed, steps) in (0..40).flat_map(|seed| (0..8).map(move |steps| (seed, steps))) {
            let disk = SimDisk::new(seed);
            // A start on a full disk sets no room aside.
            if seed >= 20 {
                set_room_aside(&disk, 7).unwrap();
            }
            write(&disk, &to_text(7, &old)).unwrap();
            disk.crash_after(steps);
            let is_stored = write(&disk, &to_text(7, &longest)).is_ok();
            disk.power_loss();
            let found = read(&disk, 7).unwrap().unwrap();
            assert!(found == longest || (found == old && !is_stored), "{seed} {steps}");
            assert!(is_stored || steps < 7);
        }
    }

    #[test]
    fn the_copy_stands_in_for_a_damaged_note_and_a_start_hides_no_damage() {
        let (disk, slots) = (SimDisk::new(0), BegunSlots { all_below: 3, ..BegunSlots::default() });
        state_file::replace(&disk, NOTE_FILE, to_text(7, &slots).into()).unwrap();
        set_room_aside(&disk, 7).unwrap();
        assert_eq!(read(&disk, 7).unwrap(), Some(slots.clone()));
        disk.rot_at(NOTE_FILE, 2);
        set_room_aside(&disk, 7).unwrap();
        assert_eq!(read(&disk, 7).unwrap(), None);
        write(&disk, &to_text(7, &slots)).unwrap();
        disk.rot_at(NOTE_FILE, 2);
        assert_eq!(read(&disk, 7).unwrap(), Some(slots));
    }

    #[test]
    fn damage_is_told_from_a_missing_file_and_from_another_chain() {
        let (disk, slots) =
            (SimDisk::new(0), BegunSlots { all_below: 3, runs: Vec::new(), listed: [5].into() });
        assert_eq!(read(&disk, 7).unwrap(), Some(BegunSlots::default()));
        write(&disk, &to_text(7, &slots)).unwrap();
        assert_eq!(read(&disk, 8).unwrap(), Some(BegunSlots::default()));
        disk.rot_at(NOTE_FILE, 4);
        assert_eq!(read(&disk, 7).unwrap(), None);
        assert_eq!(from_text(7, ""), None);
    }
}
