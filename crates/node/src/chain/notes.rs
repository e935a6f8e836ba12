//! What the node has worked out of its chain, and neither a later start nor a command could tell from the config.

use std::io;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use keelway_ledger::LedgerError;
use keelway_log::state_file::{read_text, replace_text};
use keelway_log::{Disk, RealDisk};
use keelway_peers::net::Role;
use keelway_pool::Queue;
use keelway_produce::Rotation;
use keelway_stream::archive::Archive;
use keelway_types::{Parameter, SeatChange};

use crate::core::Core;

const SEATS_FILE: &str = "seats";
const ROTATION_END_FILE: &str = "rotation-end";
const BEGUN_FILE: &str = "chain-begun";
/// A schedule may name the rotation's own leader for some slots, but hardly for so many blocks in a row.
const BLOCKS_CHECKED: usize = 256;
const STORE_EVERY: Duration = Duration::from_millis(500);

/// Small files of the data folder. Each is there only if it has something to say.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChainNotes {
    /// The seats with which the node last ran, which it may have from flags or an upstream.
    pub seats: Vec<SeatChange>,
    /// The slot at which other leaders took the place of `rotation`, once the tip has reached it.
    pub rotation_end: Option<u64>,
    /// The version of the chain of which the node's primary or spare has named a block. The log may have none.
    pub begun: Option<u16>,
}

impl ChainNotes {
    /// A file that can't be read says nothing.
    pub fn in_data_dir(data_dir: &Path) -> Self {
        let Ok(disk) = RealDisk::open_read_only(data_dir) else { return Self::default() };
        let seats = read_text(&disk, SEATS_FILE);
        let seats: Option<_> = seats.split_whitespace().map(|it| it.parse().ok()).collect();
        let rotation_end = read_text(&disk, ROTATION_END_FILE).trim().parse().ok();
        let begun = read_text(&disk, BEGUN_FILE).trim().parse().ok();
        Self { seats: seats.unwrap_or_default(), rotation_end, begun }
    }

    fn of(core: &Core, mistaken_end: Option<u64>) -> Self {
        let steps = core.tip.lock().timing().steps(Parameter::Proposers);
        let seats = steps.into_iter().map(|(from_slot, seats)| SeatChange { from_slot, seats });
        let seats = Some(Vec::from_iter(seats)).filter(|it| *it != [SeatChange::default()]);
        let (tip, mut layers) = (core.window().tip, core.layers.lock());
        // A start may not have read every schedule file yet.
        if core.has_read_schedules.initialized() && layers.note_rotation_end(tip, mistaken_end) {
            core.apply_leaders(&mut layers);
        }
        Self { seats: seats.unwrap_or_default(), ..layers.notes }
    }

    fn store(&self, disk: &dyn Disk) -> io::Result<()> {
        let seats = String::from_iter(self.seats.iter().map(|change| format!("{change}\n")));
        let rotation_end = self.rotation_end.map(|slot| slot.to_string()).unwrap_or_default();
        let begun = self.begun.map(|version| version.to_string()).unwrap_or_default();
        for (name, text) in
            [(BEGUN_FILE, begun), (SEATS_FILE, seats), (ROTATION_END_FILE, rotation_end)]
        {
            if !text.is_empty() {
                replace_text(disk, name, text)?;
            } else if disk.size_of(name).is_ok() {
                disk.remove(name)?;
            }
        }
        Ok(())
    }
}

impl Core {
    /// A peer has named a block. That is noted only if it is the node's primary or spare, since another member may lie.
    pub fn note_chain_begun(&self) {
        let version = Some(self.settings.chain_version);
        if self.layers.lock().notes.begun != version
            && let Some(directory) = self.directory.get().and_then(Weak::upgrade)
            && !self.readiness.lock().is_observer
            && (directory.role() == Role::Spare || !directory.expects_peers())
        {
            self.layers.lock().notes.begun = version;
            self.leading.notes_changed.notify_one();
        }
    }

    /// Whether any run has noted that, and the operator does not overrule it.
    pub fn has_heard_of_block(&self) -> bool {
        let begun = self.layers.lock().notes.begun;
        begun == Some(self.settings.chain_version) && !self.settings.cold_start
    }
}

/// The rotation's noted end, if the schedule that began there has been taken back before it had a block.
/// A schedule that has run out and was deleted leaves the same files, and only the log tells the two apart.
async fn mistaken_rotation_end(core: &Core) -> Option<u64> {
    // A stored tip shows nothing, since the chain may have gone on into the leaders that it has yet to reach.
    let has_new_tip = core.layers.lock().has_new_tip;
    (has_new_tip || core.tip.lock().host().tip.is_none()).then_some(())?;
    let (tip, archive) = (core.window().tip, core.archive.clone());
    let (rotation, end) = core.layers.lock().doubted_rotation_end(tip)?;
    let look = move || has_other_leaders_block(&archive, &rotation, end);
    matches!(keelway_pool::run(Queue::Upkeep, look).await, Ok(false)).then_some(end)
}

/// Whether one of the newest blocks from the slot `first` on is not signed by the rotation's leader.
fn has_other_leaders_block(
    archive: &Archive,
    rotation: &Rotation,
    first: u64,
) -> Result<bool, LedgerError> {
    let mut end = u64::MAX;
    for _ in 0..BLOCKS_CHECKED {
        let Some((slot, _)) = archive.newest_block_below(end)?.filter(|it| it.0 >= first) else {
            break;
        };
        let set = archive.read_sets(archive.sets_in(slot, 0..1)?).next().transpose()?;
        if set.is_some_and(|it| !it.root_is_signed_by(rotation.leader(slot))) {
            return Ok(true);
        }
        end = slot;
    }
    Ok(false)
}

/// Keeps the files up to date. A write that fails, as on a full disk, is tried again.
pub async fn keep_stored(core: Arc<Core>) {
    let mut stored = core.layers.lock().notes_at_start.clone();
    loop {
        let notes = ChainNotes::of(&core, mistaken_rotation_end(&core).await);
        if notes != stored {
            // Weak, since a job that waits in the pool would keep the port taken after a stop.
            let weak = Arc::downgrade(&core);
            let store = move || notes.store(&*weak.upgrade()?.folder.disk).ok().map(|()| notes);
            stored = keelway_pool::run(Queue::Upkeep, store).await.unwrap_or(stored);
        }
        _ = tokio::time::timeout(STORE_EVERY, core.leading.notes_changed.notified()).await;
    }
}
