//! The host's own blocks, as bytes to sign or as signed fragments.

mod old_parents;
pub mod produce;
pub mod runs;
pub mod submit;
mod waiting;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use keelway_api::proto::BlockName;
use keelway_produce::Fetched;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// Long enough to ask a sample of the largest cluster.
const SEEKS_FIRST_BLOCK_FOR: Duration = Duration::from_secs(10);

/// What the calls that choose a parent share.
#[derive(Default)]
pub struct Leading {
    old_parents: Mutex<BTreeMap<BlockName, Fetched>>,
    /// The [mark](crate::ingest::socket_wait::SocketWait::mark) of the last backlog that the log is known to show.
    judged_mark: AtomicU64,
    first_block_sought_at: Mutex<Option<Instant>>,
    /// The [note](crate::core::Core::note_chain_begun) that the chain has begun is to be stored at once.
    pub notes_changed: Notify,
}

impl Leading {
    /// See [`keelway_repair::View::seeks_first_block`].
    pub fn seeks_first_block(&self) -> bool {
        self.first_block_sought_at.lock().is_some_and(|at| at.elapsed() < SEEKS_FIRST_BLOCK_FOR)
    }
}
