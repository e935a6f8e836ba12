//! Reads a running node's files again. If any of them is bad, nothing changes.

use std::sync::Arc;

use keelway_api::proto::ReloadReply;
use parking_lot::Mutex;

use crate::monitor::status;
use crate::schedules::ScheduleFiles;
use crate::{NodeError, NodeHandle, Settings, SettingsError};

/// The settings that a reload applies.
const RELOADED: [&str; 5] = ["schedule", "peers", "primary", "spares", "forward-to"];

/// Gives a node's settings as they are now.
pub type SettingsSource = Arc<dyn Fn() -> Result<Settings, SettingsError> + Send + Sync>;

pub struct Reloads {
    pub source: Option<SettingsSource>,
    /// Why the last reload was refused. Empty if it was not.
    pub refusal: Mutex<String>,
}

impl NodeHandle {
    /// Reads the schedule files and the peer list again, blocking meanwhile, and the settings if the
    /// [host](crate::Host::settings) gives them. If any of them is bad, nothing changes.
    pub fn reload(&self) -> Result<ReloadReply, NodeError> {
        let mut files = self.core.schedule_files.lock();
        let reloaded = self.apply_files(&mut files).inspect_err(|error| {
            tracing::error!(error = error.to_string(), "the reload changed nothing");
        });
        *self.reloads.refusal.lock() =
            reloaded.as_ref().err().map(ToString::to_string).unwrap_or_default();
        reloaded
    }

    fn apply_files(&self, files: &mut ScheduleFiles) -> Result<ReloadReply, NodeError> {
        let old = &self.core.settings;
        let new = self.reloads.source.as_ref().map_or_else(|| Ok(old.clone()), |read| read())?;
        let (schedule, new_files) =
            files.read_again(self.schedule_still_needed(), &new.schedule)?;
        let peers = self.cluster.reload(&new)?;
        (*self.core.schedule.lock(), *files) = (Arc::new(schedule), new_files);
        let mut need_restart = old.differences(&new);
        need_restart.retain(|name| !RELOADED.contains(&name.as_str()));
        let schedule = status::schedule(&self.core);
        tracing::info!(schedule.last_slot, ?need_restart, "reloaded");
        Ok(ReloadReply { schedule: Some(schedule), peers, need_restart })
    }
}
