//! Slot lengths while the node runs: the changes that it is told of, and the pace of its host's tip.
//!
//! A file keeps that pace, since a host may still be silent after a restart. There is none while the
//! chain keeps to its slot length.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keelway_api::Refusal;
use keelway_log::{BLOCK_BYTES, Blocks, Disk, state_file};
use keelway_pool::Queue;
use keelway_types::{SlotLength, SlotTiming};
use parking_lot::MutexGuard;

use crate::chain::layers::{Layers, TimingGiver};
use crate::core::Core;
use crate::{NodeHandle, Settings};

const FILE_NAME: &str = "host-pace";
const STORE_EVERY: Duration = Duration::from_millis(500);
/// The file may be off by one part in this many, which is half of what a silent host's window allows for.
const STORED_ERROR_ONE_IN: u64 = 16;

impl NodeHandle {
    /// Replaces the slot lengths of the settings or an upstream until the node stops.
    ///
    /// While the clock moves the tip, it refuses lengths by which the current slot started at another time.
    pub fn set_slot_timing(&self, timing: SlotTiming) -> Result<(), Refusal> {
        self.give_timing(self.core.layers.lock(), TimingGiver::Host, timing)
    }

    pub(crate) fn take_upstreams_timing(&self, timing: SlotTiming) {
        let mut layers = self.core.layers.lock();
        if layers.timing_giver == TimingGiver::Upstream {
            layers.set_timing = timing.clone();
        }
        layers.upstreams_timing = timing;
        self.apply_timing(layers);
    }

    /// Returns false if the `new` settings change the lengths in a way that only a restart applies.
    pub(crate) fn reload_timing(&self, new: &Settings) -> bool {
        let (old, layers) = (&self.core.settings, self.core.layers.lock());
        let stated = |it: &Settings| {
            let is_upstreams = it.leaves_slot_ms_open() && old.may_take_timing_from_upstream();
            (!is_upstreams).then(|| it.slot_timing())
        };
        let (giver, timing) = match stated(new) {
            asked if layers.timing_giver == TimingGiver::Host => {
                return asked == stated(old) || asked.as_ref() == Some(&layers.set_timing);
            }
            // That upstream counts only after a restart.
            Some(_) if new.slot_ms_from_upstream => return true,
            Some(timing) => (TimingGiver::Settings, timing),
            None => (TimingGiver::Upstream, layers.upstreams_timing.clone()),
        };
        self.give_timing(layers, giver, timing).is_ok()
    }

    fn give_timing(
        &self,
        mut layers: MutexGuard<Layers>,
        giver: TimingGiver,
        timing: SlotTiming,
    ) -> Result<(), Refusal> {
        self.check_timing(&layers.epochs.timing(&timing))?;
        (layers.timing_giver, layers.set_timing) = (giver, timing);
        self.apply_timing(layers);
        Ok(())
    }

    pub(crate) fn check_timing(&self, timing: &SlotTiming) -> Result<(), Refusal> {
        let mut tracker = self.core.tip.lock();
        let tip = tracker.window(self.core.now()).tip;
        let is_on_clock = tracker.is_tip_known() && tracker.host().tip.is_none();
        if is_on_clock && timing.start_of(tip) != tracker.timing().start_of(tip) {
            return Err(Refusal::Invalid(format!(
                "a slot before the tip, {tip}, would change its length, so the clock's tip would jump"
            )));
        }
        Ok(())
    }

    pub(crate) fn apply_timing(&self, layers: MutexGuard<Layers>) {
        let (timing, mut tracker) = (layers.timing(), self.core.tip.lock());
        if *tracker.timing() != timing {
            tracker.set_timing(timing);
            drop((tracker, layers));
            self.cluster.set_routes();
        }
    }
}

/// A wrong pace can only widen a silent host's window, so the file has no checksum.
pub fn stored_pace(folder: &dyn Disk) -> Option<SlotLength> {
    let bytes = state_file::read(folder, FILE_NAME, BLOCK_BYTES).ok()?;
    SlotLength::from_ms(str::from_utf8(&bytes).ok()?.trim().parse().ok()?).ok()
}

/// Keeps the file up to date. A write that fails, as on a full disk, is tried again.
pub async fn keep_pace_stored(core: Arc<Core>) {
    loop {
        tokio::time::sleep(STORE_EVERY).await;
        if core.stored_pace.try_lock().is_some_and(|stored| pace_to_store(&core, *stored).is_some())
        {
            // Weak, since a job that waits in the pool would keep the port taken after a stop.
            let weak = Arc::downgrade(&core);
            let store = move || weak.upgrade().inspect(|core| _ = store_pace(core)).is_some();
            keelway_pool::run(Queue::Upkeep, store).await;
        }
    }
}

/// Brings the file up to date. It waits for the disk.
pub fn store_pace(core: &Core) -> io::Result<()> {
    let (mut stored, disk) = (core.stored_pace.lock(), &core.folder.disk);
    let Some(pace) = pace_to_store(core, *stored) else { return Ok(()) };
    match pace.map(|pace| format!("{:<1$}\n", pace.ms(), BLOCK_BYTES - 1)) {
        Some(text) => {
            disk.open_or_create(FILE_NAME)?.write_durably(0, &Blocks::holding(text.as_bytes()))?
        }
        None if disk.size_of(FILE_NAME).is_ok() => disk.remove(FILE_NAME)?,
        None => {}
    }
    disk.sync_folder()?;
    *stored = pace;
    Ok(())
}

/// What the file should say, unless `stored` is near enough.
fn pace_to_store(core: &Core, stored: Option<SlotLength>) -> Option<Option<SlotLength>> {
    let tracker = core.tip.lock();
    let (pace, length) = (tracker.fastest_pace(), tracker.timing().length_at(tracker.host().tip?));
    let [new, old] = [pace, stored].map(|pace| pace.unwrap_or(length).ms());
    (new.abs_diff(old) > new / STORED_ERROR_ONE_IN).then_some(pace)
}
