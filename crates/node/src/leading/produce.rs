//! The node as `keelway-produce` sees it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelway_api::Refusal;
use keelway_api::proto::BlockName;
use keelway_fragment::{Schedule, SetKey};
use keelway_pool::Queue;
use keelway_produce::{Fetched, Lists, Rotation};
use keelway_types::Window;

use crate::core::Core;
use crate::handle::ApiBackend;

/// The rotation is known for hours ahead, so this is soon enough unless the tip jumps.
const ROTATION_GAP: Duration = Duration::from_millis(500);
/// For the leaders around halts. A liar can name any slot, so none that a run has kept makes way.
const MOST_HALT_BYTES: usize = 4 << 20;

/// Gives the node the leaders of the setting `rotation`. The future keeps them around the tip.
pub fn start_rotation(core: Arc<Core>) -> impl Future<Output = ()> {
    let rotation = core.rotation().inspect(|it| core.extend(it)).map(Arc::new);
    // Weak, since a job that waits in the pool would keep the port taken after a stop.
    let core = Arc::downgrade(&core);
    async move {
        while let Some(rotation) = rotation.clone() {
            tokio::time::sleep(ROTATION_GAP).await;
            let core = core.clone();
            keelway_pool::run(Queue::Upkeep, move || core.upgrade().map(|it| it.extend(&rotation)))
                .await;
        }
    }
}

impl Core {
    /// After a far jump of the tip, works out the window's leaders at once. That takes some milliseconds.
    pub fn cover_window(&self) {
        let (Window { first, last, .. }, schedule) = (self.window(), self.schedule());
        if schedule.leader(first).and(schedule.leader(last)).is_none() {
            self.rotation().inspect(|it| self.extend(it));
        }
    }

    /// Works out the leaders around the last block before a halt, so that it can still be fetched and checked.
    pub fn cover_halt(&self, slot: u64) {
        let is_due =
            |kept: &Schedule| kept.leader(slot).is_none() && kept.bytes() < MOST_HALT_BYTES;
        if self.schedule().leader(slot).is_none()
            && is_due(&self.layers.lock().rotated_at_halt)
            && let Some(rotation) = Rotation::new(&self.settings.rotation)
            && let Some(leaders) = rotation.around(slot, &Schedule::default())
        {
            let mut layers = self.layers.lock();
            layers.rotated_at_halt = layers.rotated_at_halt.corrected_by(&leaders);
            self.apply_leaders(&mut layers);
        }
    }

    fn rotation(&self) -> Option<Rotation> {
        Some(Rotation::new(&self.settings.rotation)?.at(self.settings.slot_timing().shortest()))
    }

    /// The tip is read under the lock, so that the leaders around an older tip can't come last.
    fn extend(&self, rotation: &Rotation) {
        let mut layers = self.layers.lock();
        if let Some(rotated) = rotation.around(self.window().tip, &layers.rotated) {
            layers.rotated = rotated;
            self.apply_leaders(&mut layers);
        }
    }
}

impl keelway_produce::Node for ApiBackend {
    fn window(&self) -> Window {
        self.0.core.window()
    }

    fn schedule(&self) -> Arc<Schedule> {
        self.0.core.cover_window();
        self.0.core.schedule()
    }

    fn check_may_lead(&self) -> Result<(), String> {
        self.0.core.verdict().leads
    }

    fn lists(&self) -> Result<Option<Lists>, String> {
        self.0.core.verdict().lists
    }

    async fn judge_waiting_packets(&self) {
        super::waiting::judge_packets(&self.0.core).await;
    }

    fn fetch_old(&self, block: BlockName) -> Fetched {
        super::old_parents::fetch(&self.0, block)
    }

    fn has_heard_of_block(&self) -> bool {
        self.0.core.has_heard_of_block()
    }

    fn seek_first_block(&self) {
        *self.0.core.leading.first_block_sought_at.lock() = Some(tokio::time::Instant::now());
    }

    fn check_can_lead(&self) -> Result<(), Refusal> {
        self.0.check_not_observer().and_then(|()| self.0.core.feed.check_serving())
    }

    fn knows_set_from(&self, key: SetKey) -> bool {
        self.0.core.shared.owner().knows_set_from(key)
    }

    fn is_stopping(&self) -> bool {
        self.0.is_stopping()
    }

    async fn submit(
        &self,
        count: usize,
        make: impl FnOnce() -> Vec<Bytes> + Send + 'static,
    ) -> Result<(), Refusal> {
        self.0.submit_made(count, make).await
    }
}
