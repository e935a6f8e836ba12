//! Hands a block to its leader's node set by set, as a validator does.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelway_client::proto::{SubmitFragmentsRequest, keelway_client::KeelwayClient};

use super::LONGEST_LAG;
use crate::blocks::KnownSlot;
use crate::clock::micros;
use crate::record::Record;
use crate::run::Run;
use crate::traffic::{FULL_SLOT, SignedBlock};

/// Keeps a request of the largest sets under 4 MB.
const SETS_PER_REQUEST: usize = 16;

/// A slot whose node is down is skipped, as on a real chain.
pub(super) async fn submit(
    run: Arc<Run>,
    node: usize,
    block: Arc<SignedBlock>,
    known: Arc<KnownSlot>,
) {
    let (start, span) = run.plan.sending(block.plan.slot);
    let due = |set: usize| start + span * set as u32 / block.sets.len() as u32;
    let submit_all = async {
        run.clock.wait_until(start.saturating_sub(FULL_SLOT / 8)).await;
        let mut api = KeelwayClient::new(run.client(node).channel().await?);
        let (mut next, mut worst_lag) = (0, Duration::ZERO);
        while next < block.sets.len() {
            run.clock.wait_until(due(next)).await;
            let (now, mut fragments) = (run.clock.now(), Vec::new());
            worst_lag = worst_lag.max(now.saturating_sub(due(next)));
            for set in
                (next..block.sets.len()).take(SETS_PER_REQUEST).take_while(|&set| due(set) <= now)
            {
                known.note_ready(set, micros(now));
                keelway_stamps::sent(block.plan.slot, block.plan.sets[set].index);
                let sent = block.plan.sets[set].sent.clone();
                fragments
                    .extend(sent.map(|at| Bytes::copy_from_slice(block.fragment(set as u16, at))));
                next += 1;
            }
            api.submit_fragments(SubmitFragmentsRequest { fragments }).await?;
        }
        anyhow::Ok(worst_lag)
    };
    // On one machine every slot is owed, so a busy machine must delay it and not skip it.
    let patience = if run.plan.is_local() { run.plan.settle.max(LONGEST_LAG) } else { LONGEST_LAG };
    let deadline = run.clock.instant(start + span + patience);
    if let Ok(Ok(worst_lag)) = tokio::time::timeout_at(deadline.into(), submit_all).await {
        keelway_stamps::led(block.plan.slot, block.plan.sets.iter().map(|set| set.bytes).sum());
        run.record(Record::Led {
            slot: block.plan.slot,
            ready_us: known.all_ready_us(),
            sets_topped_up: 0,
        });
        run.record(Record::Offered {
            packets: 0.0,
            elapsed_us: 1,
            worst_lag_us: micros(worst_lag),
            late_packets: 0.0,
        });
    } else {
        run.record(Record::NotLed { slot: block.plan.slot, at_us: run.clock.now_us() });
    }
}
