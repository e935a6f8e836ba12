//! Finds out whether a subscription that has gone quiet would do better on another node.
//!
//! Heartbeats alone can't tell. A node that is cut off still sends them, and one that is slow to find
//! an old cursor sends none, just as if it hung. So the nodes are asked for their status.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::Client;

const QUIET_TIME: Duration = Duration::from_secs(2);
const STATUS_TIME: Duration = Duration::from_secs(1);

/// Resolves once the client's node is not ready and another is. It gives that one's place among
/// the fallbacks, and what is wrong with the first.
pub(crate) async fn better_node(client: Client) -> (usize, String) {
    loop {
        sleep(QUIET_TIME).await;
        if let Err(why) = readiness(client.clone()).await {
            let others =
                join_all(client.fallbacks.iter().map(|it| readiness(Client::at(it.clone()))));
            if let Some(place) = others.await.iter().position(Result::is_ok) {
                return (place, format!("{} is not ready: {why}", client.address.name.display()));
            }
        }
    }
}

async fn readiness(node: Client) -> Result<(), String> {
    let status = timeout(STATUS_TIME, node.status()).await.map_err(|_| "it does not answer")?;
    let status = status.map_err(|error| error.to_string())?;
    if status.ready { Ok(()) } else { Err(status.not_ready_reason) }
}
