//! Gives members without a peer list their stakes and leaders, as a validator does.

use std::sync::Arc;
use std::time::Duration;

use keelway_client::proto::SetEpochRequest;

use crate::plan::Plan;
use crate::run::Run;

const RETRY: Duration = Duration::from_millis(200);

/// One epoch that covers the whole test.
pub(super) fn of(plan: &Plan) -> SetEpochRequest {
    let (chain, slots) = (&plan.chain, plan.scheduled_slots());
    let leaders = chain.public_keys(slots.clone()).map(|key| key.0);
    let members = (0..plan.members()).map(|node| chain.seed.identity(node).public().0);
    SetEpochRequest::new(*slots.start(), leaders, members.zip(plan.stakes()))
}

/// Waits for a node that is starting.
pub(super) async fn give(run: Arc<Run>, node: usize, epoch: Arc<SetEpochRequest>) {
    while let Err(error) = run.client(node).set_epoch((*epoch).clone()).await {
        if !error.is_temporary() {
            return run.violation(node, format!("it refused its epoch: {error}"));
        }
        tokio::time::sleep(RETRY).await;
    }
}
