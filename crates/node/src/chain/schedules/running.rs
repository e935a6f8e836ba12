//! Changes to a running node's schedule.

use std::ops::RangeInclusive;

use keelway_fragment::{Schedule, ScheduleError};

use super::{MOST_HOST_BYTES, SLOTS_KEPT, ScheduleFiles, Unread};
use crate::NodeHandle;
use crate::core::Core;

impl ScheduleFiles {
    /// The leaders of the host and these files. It fails if they change one that a file or the host
    /// gave for a slot that has not expired.
    pub fn applied_to(&self, core: &Core) -> Result<Schedule, ScheduleError> {
        core.check_filed(&self.from_files).map(|()| self.filed())
    }

    pub(crate) fn filed(&self) -> Schedule {
        self.from_host.corrected_by(&self.from_files)
    }
}

impl Core {
    /// The first and last of the node's slots, from the tip on, that a start with these files' leaders would lack.
    pub(crate) fn lacked_at_start(&self, filed: &Schedule) -> Option<RangeInclusive<u64>> {
        let at_start = self.layers.lock().schedule_at_start(filed);
        let coming = self.schedule().since(self.window().tip);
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
        let slots_kept = self.core.window().slot_length.scale_slots(SLOTS_KEPT);
        self.core.check_filed(more)?;
        let kept_from = self.core.first_unexpired().saturating_sub(slots_kept);
        let recent = self.core.filed_schedule().since(kept_from);
        self.core.set_filed_schedule(files.filed().corrected_by(&recent).corrected_by(more));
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
    fn first_unexpired(&self) -> u64 {
        let window = self.window();
        window.first.min(window.expire_below)
    }

    fn check_filed(&self, more: &Schedule) -> Result<(), ScheduleError> {
        self.filed_schedule().since(self.first_unexpired()).merged(more).map(drop)
    }

    /// Takes a reload's leaders. Of a deleted file, only the slots that have not expired stay.
    pub fn refile(&self, filed: Schedule) {
        let unexpired = self.first_unexpired();
        let mut layers = self.layers.lock();
        layers.unfiled =
            layers.unfiled.corrected_by(&layers.filed).since(unexpired).without(&filed);
        layers.filed = filed;
        self.apply_leaders(&mut layers);
    }

    /// Waits while a file that is still to be read could name the leader of `slot`, or of any slot.
    pub async fn wait_for_schedule(&self, slot: Option<u64>) {
        if slot.is_none_or(|slot| self.layers.lock().filed.leader(slot).is_none()) {
            self.has_read_schedules.wait().await;
        }
    }
}
