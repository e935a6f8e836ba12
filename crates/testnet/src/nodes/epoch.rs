//! Gives members their stakes and leaders by `SetEpoch`, as a validator does.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use keelway_client::proto::SetEpochRequest;

use crate::plan::Plan;
use crate::run::Run;

const RETRY: Duration = Duration::from_millis(200);
/// An epoch is given this long before its first slot, which is before that enters the window.
const NOTICE: Duration = Duration::from_secs(15);

/// The epochs that cover the test: one, or two if the seats change. `None` if a schedule file does.
pub(super) fn of(plan: &Plan) -> Option<Arc<[SetEpochRequest]>> {
    let chain = &plan.chain;
    let epoch = |slots: RangeInclusive<u64>| {
        let leaders = chain.public_keys(slots.clone()).map(|key| key.0);
        let members = (0..plan.members()).map(|node| chain.seed.identity(node).public().0);
        SetEpochRequest::new(*slots.start(), leaders, members.zip(plan.stakes()))
    };
    let (first, last) = plan.scheduled_slots().into_inner();
    let Some(change) = plan.seat_change() else {
        return (plan.entrypoints > 0).then(|| [epoch(first..=last)].into());
    };
    let second = SetEpochRequest {
        slot_ms: Some(chain.slot_time.as_millis() as u64),
        proposers: Some(chain.seats.count),
        ..epoch(change..=last)
    };
    Some([epoch(first..=change - 1), second].into())
}

/// Waits for a node that is starting, and for each epoch's time.
pub(super) async fn give(run: Arc<Run>, node: usize, epochs: Arc<[SetEpochRequest]>) {
    for epoch in epochs.iter() {
        if let Some(time) = run.plan.slot_start(epoch.first_slot).checked_sub(NOTICE) {
            run.clock.wait_until(time).await;
        }
        while let Err(error) = run.client(node).set_epoch(epoch.clone()).await {
            if !error.is_temporary() {
                return run.violation(node, format!("it refused its epoch: {error}"));
            }
            tokio::time::sleep(RETRY).await;
        }
    }
}
