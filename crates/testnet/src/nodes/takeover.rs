//! Makes a spare the member, and times how long the cluster takes to follow.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use keelway_client::NodeStatus;

use crate::record::Record;
use crate::run::Run;

const POLL: Duration = Duration::from_millis(10);
const PATIENCE: Duration = Duration::from_secs(10);

/// Gives `node` the identity of node 0.
pub(super) async fn take_over(run: Arc<Run>, node: usize) {
    let from_us = run.clock.now_us();
    let done = tokio::time::timeout(PATIENCE, set_identity_and_wait(&run, node)).await;
    match done.context("peers did not follow, or it does not relay").flatten() {
        Ok(()) => {
            let to_us = run.clock.now_us();
            run.record(Record::TookOver { elapsed_us: to_us - from_us });
            run.record(Record::Disturbed { node, kind: None, from_us, to_us });
        }
        Err(error) => run.violation(node, format!("its takeover failed: {error:#}")),
    }
}

/// Returns once the node relays, and every other member knows where it is.
async fn set_identity_and_wait(run: &Run, node: usize) -> anyhow::Result<()> {
    let relayed = |status: &NodeStatus| status.peers.as_ref().map_or(0, |it| it.relay_packets);
    let relayed_before = relayed(&run.client(node).status().await?);
    run.client(node).set_identity(run.plan.chain.seed.identity_seed(0)).await?;
    until(run, node, |status| relayed(status) > relayed_before).await?;
    let moved = u32::from(node != 0);
    for peer in (1..run.plan.members()).filter(|&peer| Some(peer) != run.plan.spare()) {
        until(run, peer, |it| it.member.as_ref().is_some_and(|it| it.moved_members == moved))
            .await?;
    }
    Ok(())
}

async fn until(run: &Run, node: usize, holds: impl Fn(&NodeStatus) -> bool) -> anyhow::Result<()> {
    while !holds(&run.client(node).status().await?) {
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}
