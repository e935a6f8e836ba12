//! What the node's RPCs are doing.

use keelway_client::NodeStatus;
use keelway_client::proto::{MissedSlots, RpcStatus};

use crate::commands::findings::Finding;

pub fn findings(status: &NodeStatus) -> impl Iterator<Item = Finding> {
    disagreement(status).into_iter().chain(missed_at_start(status)).chain(troubles(status))
}

fn disagreement(status: &NodeStatus) -> Option<Finding> {
    let epoch = status.rpcs.iter().flat_map(|rpc| &rpc.disputed_epochs).min()?;
    // URLs may differ only in their secret parts, so each has its place in the setting.
    let urls = |disputes: bool| {
        let side = status.rpcs.iter().zip(1..);
        let side = side.filter(|(rpc, _)| rpc.disputed_epochs.contains(epoch) == disputes);
        Vec::from_iter(side.map(|(rpc, place)| format!("{} (number {place})", rpc.url))).join(", ")
    };
    let (these, others) = (urls(true), urls(false));
    let detail = format!(
        "for the epoch at slot {epoch}, the leaders in force are disputed by {these}, and not by {}",
        if others.is_empty() { "any other RPC" } else { &others }
    );
    let fix = "correct the RPC that is wrong, or take it out of `rpc` and restart; the node goes by most, or by the first in a tie";
    Some(Finding::fail("rpcs_disagree", detail, fix))
}

fn missed_at_start(status: &NodeStatus) -> Option<Finding> {
    let MissedSlots { first, last } = status.missed_at_start?;
    let detail = format!("every RPC lags far, so the start missed slots {first} to {last}");
    let fix =
        "name an RPC that is up to date; the node repairs those slots from any peer that has them";
    Some(Finding::warn("missed_at_start", detail, fix))
}

/// One for each RPC that has trouble. The schedule's own finding says how long the node can do without.
fn troubles(status: &NodeStatus) -> impl Iterator<Item = Finding> {
    status.rpcs.iter().filter(|rpc| !rpc.trouble.is_empty()).map(|rpc| {
        let fix = match rpc.trouble.contains("another chain") {
            true => "correct `rpc`; if the cluster has restarted, stop the node and run `keelway log reset`",
            false => "check that RPC, or name a second one; the node goes on while its schedule lasts",
        };
        Finding::warn("rpc", format!("{}: {}", rpc.url, rpc.trouble), fix)
    })
}

pub fn row(RpcStatus { url, slot, .. }: &RpcStatus) -> String {
    slot.map_or(format!("{url} has given no slot"), |slot| format!("{url} last gave slot {slot}"))
}
