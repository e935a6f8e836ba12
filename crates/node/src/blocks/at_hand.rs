//! Whole blocks that come from no peer, and so are in memory.

use std::sync::Arc;
use std::time::Duration;

use keelway_entrance::Site;
use keelway_fragment::running_root::RunningRoot;
use keelway_gossip::net::WholeBlock;
use keelway_pool::{Queue, run};
use keelway_sequencer::Arrival;
use keelway_transfer::draft::Draft;

use crate::blocks::fetch;
use crate::core::Core;

/// Gives the draft what it lacks of the block.
pub async fn add(draft: Arc<Draft>, block: WholeBlock) {
    run(Queue::Host, move || draft.add_download(block.giver, &block.sets)).await;
}

/// Logs the block if the log has a use for it, or else the conflict that it shows.
pub async fn offer_to_log(core: &Core, slot: u64, block: &WholeBlock) -> Option<()> {
    let mut id = RunningRoot::default();
    for set in block.sets.iter() {
        id.push(set.chained_root(), set.signed()?.root());
    }
    let (id, leader, drafts) = (id.0?, *core.schedule().leader(slot)?, fetch::drafts(core));
    let begin = move || {
        let held = drafts.archive.held_in(slot..slot.saturating_add(1)).ok()?.slots.remove(&slot);
        (held.and_then(|it| it.block_id()) != Some(id)).then(|| drafts.for_log((slot, id), leader))
    };
    let draft = Arc::new(run(Queue::Host, begin).await?);
    add(draft.clone(), block.clone()).await;
    log(core, draft, block).await.then_some(())
}

/// Returns whether the log took this draft of the block.
pub async fn log(core: &Core, draft: Arc<Draft>, block: &WholeBlock) -> bool {
    core.late_blocks.log(draft, &AtHand(core, block)).await.unwrap_or(false)
}

struct AtHand<'a>(&'a Core, &'a WholeBlock);

impl Site for AtHand<'_> {
    async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        run(Queue::Host, work).await
    }

    async fn enter(&self, arrivals: Vec<Arrival>) -> bool {
        self.0.enter(arrivals).await == Ok(true)
    }

    async fn fetch_again(&self, draft: Arc<Draft>) {
        add(draft, self.1.clone()).await;
    }

    async fn sleep(&self, time: Duration) {
        tokio::time::sleep(time).await;
    }
}
