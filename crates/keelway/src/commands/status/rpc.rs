//! What the node's RPCs are doing.

use keelway_client::NodeStatus;
use keelway_client::proto::RpcStatus;

use crate::commands::findings::Finding;

/// One for each RPC that has trouble. The schedule's own finding says how long the node can do without.
pub fn findings(status: &NodeStatus) -> impl Iterator<Item = Finding> {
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
