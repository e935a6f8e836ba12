//! Small blocks that History fetches ahead of their turn.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keelway_pool::{Queue, run};
use keelway_transfer::Plan;
use keelway_transfer::draft::Draft;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::peering::Peering;

/// For all calls together. Each takes up to 128 KiB.
pub const MOST_AHEAD: usize = 24;
/// A block whose turn has come gets this long to finish, so that an answer on its way is not lost.
const FINISHING_TIME: Duration = Duration::from_secs(1);

/// A draft that peers are filling. Dropping it ends that.
pub struct Ahead {
    draft: Arc<OnceLock<Arc<Draft>>>,
    task: JoinSet<()>,
    has_turn: oneshot::Sender<()>,
    _room: OwnedSemaphorePermit,
}

impl Ahead {
    pub(super) fn begin(
        peering: &Peering,
        make_draft: impl FnOnce() -> Draft + Send + 'static,
        plan: Plan,
    ) -> Option<Self> {
        let _room = peering.room_ahead.clone().try_acquire_owned().ok()?;
        let (draft, (has_turn, turn)) = (Arc::<OnceLock<_>>::default(), oneshot::channel());
        let made = draft.clone();
        let task = peering.spawn(async move |service| {
            let draft = Arc::new(run(Queue::Host, make_draft).await);
            let time_is_up = async {
                let _ = turn.await;
                sleep(FINISHING_TIME).await;
            };
            tokio::select! {
                _ = service.fetch(made.get_or_init(|| draft).clone(), plan) => {}
                () = time_is_up => {}
            }
        });
        Some(Self { draft, task, has_turn, _room })
    }

    /// The draft, with whatever has come.
    pub async fn into_draft(mut self) -> Option<Arc<Draft>> {
        drop(self.has_turn);
        self.task.join_next().await;
        self.draft.get().cloned()
    }
}
