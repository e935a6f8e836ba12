//! The host's tip and root. Both take effect at once, and the log keeps both. Only a root is worth
//! waiting for: a host sets the next tip within a slot, but may set its root just once, at its start.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use keelway_api::{Refusal, proto};
use keelway_log::Disk;
use keelway_pool::Queue;
use keelway_types::TipSource;
use tokio::sync::oneshot;

use crate::core::Core;
use crate::ingest::requests::Request;
use crate::monitor::status;
use crate::{NodeHandle, Settings};

/// Longer than it takes for a write to count as hung, so that the refusal can name the disk.
pub const STORE_WAIT: Duration = Duration::from_secs(3);

/// An empty file, which says that the log's tip is an RPC's or an upstream's. The log calls every tip the host's.
const TOLD_TIP_FILE: &str = "told-tip";

fn is_told_tip(settings: &Settings) -> bool {
    settings.takes_tip_from_rpc() || settings.takes_tip_from_upstream()
}

/// Notes who gives this run's tips. Returns whether the log's tip is of a source that the settings no longer name.
pub fn note_tip_source(settings: &Settings, folder: &dyn Disk) -> bool {
    let was_told = folder.size_of(TOLD_TIP_FILE).is_ok();
    if is_told_tip(settings)
        && !was_told
        && let Err(error) = folder.open_or_create(TOLD_TIP_FILE).and_then(|_| folder.sync_folder())
    {
        tracing::warn!(%error, "can't note where the tip comes from");
    }
    was_told && !is_told_tip(settings)
}

/// Takes that note back once the log has dropped such a tip, so that a host's tip outlasts the next restart.
pub async fn forget_old_tip_source(core: Arc<Core>) {
    if is_told_tip(&core.settings) {
        return;
    }
    let (stored, is_stored) = oneshot::channel();
    core.ask_ledger(Request::Look(Box::new(|_| Box::new(|| _ = stored.send(())))));
    // Weak, since a job that waits in the pool would keep the folder and the port taken after a stop.
    let weak = Arc::downgrade(&core);
    let remove = move || {
        let disk = &weak.upgrade()?.folder.disk;
        disk.size_of(TOLD_TIP_FILE).ok()?;
        disk.remove(TOLD_TIP_FILE).and_then(|()| disk.sync_folder()).ok()
    };
    if is_stored.await.is_ok() {
        keelway_pool::run(Queue::Upkeep, remove).await;
    }
}

impl NodeHandle {
    /// Sets the window's tip. `None` hands it back to the clock or the RPC. It never waits for the disk,
    /// so a crash may leave an earlier tip.
    pub fn set_tip(&self, slot: Option<u64>) -> proto::Window {
        if slot.is_none() && !self.core.settings.has_clock() {
            // Such a node has no clock to go by.
            return status::window(&self.core);
        }
        let source = slot.map_or(self.core.settings.clock_tip(), |tip| TipSource::Host { tip });
        let mut tip = self.core.tip.lock();
        let before = tip.host();
        tip.set_source(source);
        let has_changed = tip.host() != before;
        drop(tip);
        self.core.layers.lock().has_new_tip = true;
        if has_changed {
            self.core.cover_window();
            self.core.tick_soon();
        }
        status::window(&self.core)
    }

    /// Holds the window's tail at the host's last rooted slot. `None` lets go of it.
    ///
    /// The change is in force at once. The call blocks until it is durable, or for 3 s, and then fails
    /// with [`Refusal::NotStored`].
    pub fn set_root(&self, slot: Option<u64>) -> Result<proto::Window, Refusal> {
        let (stored, is_stored) = mpsc::channel();
        let window = self.change_root(slot, move || _ = stored.send(()));
        match is_stored.recv_timeout(STORE_WAIT) {
            Ok(()) => Ok(window),
            Err(RecvTimeoutError::Disconnected) => Err(Refusal::Stopping),
            Err(RecvTimeoutError::Timeout) => Err(self.root_not_stored()),
        }
    }

    /// The same for a thread that serves others meanwhile.
    pub(crate) async fn set_root_async(&self, slot: Option<u64>) -> Result<proto::Window, Refusal> {
        let (stored, is_stored) = oneshot::channel();
        let window = self.change_root(slot, move || _ = stored.send(()));
        match tokio::time::timeout(STORE_WAIT, is_stored).await {
            Ok(answer) => answer.map(|()| window).map_err(|_| Refusal::Stopping),
            Err(_) => Err(self.root_not_stored()),
        }
    }

    /// `when_stored` is dropped uncalled if the node stops first. The same root again waits too, since
    /// the first call's record may still be on its way.
    fn change_root(
        &self,
        slot: Option<u64>,
        when_stored: impl FnOnce() + Send + 'static,
    ) -> proto::Window {
        let core = self.core.clone();
        let mut tip = self.core.tip.lock();
        let is_lower = slot.is_some_and(|root| root < tip.host().root.unwrap_or(u64::MAX));
        tip.set_root(slot);
        // Until the lower floor is durable, the log says that it will never give those slots.
        let delay = is_lower.then(|| core.feed.delay_subscriptions());
        drop(tip);
        core.tick_soon();
        self.core.ask_ledger(Request::Look(Box::new(move |_| {
            if is_lower {
                let window = core.window();
                core.feed.expire_below(window.lost_below);
                core.feed.abandon_below(window.abandon_below);
            }
            Box::new(move || {
                drop(delay);
                when_stored();
            })
        })));
        status::window(&self.core)
    }

    fn root_not_stored(&self) -> Refusal {
        let stall = self.core.reader.stall();
        let why = stall.map_or("the disk is slow".into(), |stall| stall.to_string());
        Refusal::NotStored(format!("the root is in force but not stored yet: {why}"))
    }
}
