//! Changes to a running node's schedule.

use std::ops::RangeInclusive;

use keelway_fragment::{Schedule, ScheduleError};

use super::{MOST_HOST_BYTES, SLOTS_KEPT, ScheduleFiles, Unread};
use crate::NodeHandle;
use crate::core::Core;

impl ScheduleFiles {
    /// The node's schedule with these files. It fails if a slot that has not expired would change its leader.
    /// Of a deleted file only such slots stay, since it may have been deleted for being wrong.
    pub fn applied_to(&self, core: &Core) -> Result<Schedule, ScheduleError> {
        self.with(core, &self.from_files, 0)
    }

    /// Keeps the running schedule's leaders for this many `expired` slots.
    fn with(&self, core: &Core, more: &Schedule, expired: u64) -> Result<Schedule, ScheduleError> {
        let (running, window) = (core.filed_schedule(), core.window());
        let unexpired = window.first.min(window.expire_below);
        running.since(unexpired).merged(more)?;
        let recent = running.since(unexpired.saturating_sub(expired));
        Ok(self.from_host.corrected_by(&self.from_files).corrected_by(&recent).corrected_by(more))
    }

    /// The first and last of the node's slots, from the tip on, that a start with these files would lack.
    pub fn lacked_of(&self, core: &Core) -> Option<RangeInclusive<u64>> {
        let filed = self.from_host.corrected_by(&self.from_files);
        let at_start = core.epochs().leaders().corrected_by(&filed);
        let coming = core.schedule().since(core.window().tip);
        let mut lacked = coming.iter().map(|it| it.0).filter(|it| at_start.leader(*it).is_none());
        let first = lacked.next()?;
        Some(first..=lacked.last().unwrap_or(first))
    }
}

impl NodeHandle {
    /// Adds leaders that the host has worked out. It fails, and changes nothing, if a slot that the
    /// node may still take would get another leader.
    pub fn add_schedule(&self, more: &Schedule) -> Result<(), ScheduleError> {
        let mut files = self.core.schedule_files.lock();
        let slots_kept = self.core.window().slot_length.scale(SLOTS_KEPT);
        let schedule = files.with(&self.core, more, slots_kept)?;
        self.core.set_filed_schedule(schedule);
        let mut kept = files.from_host.corrected_by(more);
        while kept.bytes() > MOST_HOST_BYTES
            && let Some(next) =
                kept.first_slot().and_then(|first| first.checked_add(Schedule::SLOTS_PER_EPOCH))
        {
            kept = kept.since(next);
        }
        files.from_host = kept;
        Ok(())
    }

    /// Reads the files that the start left. A bad one is left out, and shown as a refused reload is.
    pub(crate) fn read_other_schedules(&self) {
        let core = &self.core;
        while !core.is_stopping() {
            let mut files = core.schedule_files.lock();
            let Some(Unread { path, .. }) = files.take_nearest(core.window().last) else { break };
            match files.add(&core.filed_schedule(), &path, &ScheduleFiles::default()) {
                Ok(schedule) => core.set_filed_schedule(schedule),
                // An old file may be deleted at any time.
                Err(_) if !path.exists() => {}
                Err(error) => {
                    tracing::error!(error = error.to_string(), "a schedule file is left out");
                    self.reloads.note_refusal(&error, false);
                }
            }
            parking_lot::MutexGuard::unlock_fair(files);
        }
        _ = core.has_read_schedules.set(());
    }
}

impl Core {
    /// Waits while a file that is still to be read could name the leader of `slot`, or of any slot.
    pub async fn wait_for_schedule(&self, slot: Option<u64>) {
        if slot.is_none_or(|slot| self.layers.lock().filed.leader(slot).is_none()) {
            self.has_read_schedules.wait().await;
        }
    }
}
