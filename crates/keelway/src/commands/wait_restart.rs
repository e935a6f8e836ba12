//! `keelway wait-restart`: returns when a restart would miss none of the node's own slots.

use std::process::ExitCode;
use std::time::Duration;

use keelway_client::proto::RestartGap;
use keelway_client::{Client, NodeStatus};
use keelway_node::paced_timing;

use super::node::{NodeArgs, within};
use super::units::span;

const POLL_PERIOD: Duration = Duration::from_millis(100);
const ANSWER_TIME_LIMIT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
    /// If no gap between the node's own slots lasts two minutes, wait for the longest gap in the next half hour
    #[arg(long)]
    best: bool,
}

pub fn run(Args { node, best }: Args) -> anyhow::Result<ExitCode> {
    let client = node.client()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(wait(&client, best))?;
    match &outcome {
        Ok(text) => super::say(text)?,
        Err(why) => super::warn(why),
    }
    Ok(super::verdict(outcome.is_ok()))
}

/// The inner error says why no restart is safe.
async fn wait(client: &Client, takes_short_gap: bool) -> anyhow::Result<Result<String, String>> {
    let mut awaited: Option<RestartGap> = None;
    loop {
        let status = within(ANSWER_TIME_LIMIT, client.status()).await?;
        let tip = status.window.unwrap_or_default().tip;
        if status.restart_risk.is_empty() {
            return Ok(Ok("safe to restart now".into()));
        }
        let Some(next) = status.restart_gap else {
            let is_alone = status.peers.as_ref().is_none_or(|peers| peers.connected == 0);
            let alone = if is_alone { "; no peer is connected" } else { "" };
            return Ok(Err(format!("not safe to restart: {}{alone}", status.restart_risk)));
        };
        // A longer gap can come into view at any time, so a short one that was chosen stays.
        let gap = awaited.filter(|it| it.is_short && tip < it.end_slot).unwrap_or(next);
        if gap.is_short && !takes_short_gap {
            let best = describe(gap, &status);
            return Ok(Err(format!(
                "no gap between this node's slots has two minutes; the best is {best}. Wait for it \
                 with --best, or fail over to a spare"
            )));
        } else if gap.is_short && gap.first_slot <= tip {
            let left = paced_timing(&status).time_between(tip, gap.end_slot);
            return Ok(Ok(format!(
                "restart now: it leads slot {} in {}",
                gap.end_slot,
                span(left)
            )));
        } else if awaited.replace(gap).is_none() {
            super::warn(format_args!("waiting for a gap of {}", describe(gap, &status)));
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}

fn describe(gap: RestartGap, status: &NodeStatus) -> String {
    let (timing, tip) = (paced_timing(status), status.window.unwrap_or_default().tip);
    let length = span(timing.time_between(gap.first_slot, gap.end_slot));
    let wait = span(timing.time_between(tip.min(gap.first_slot), gap.first_slot));
    format!("{length} from slot {}, in {wait}", gap.first_slot)
}
