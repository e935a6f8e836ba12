//! Gets the chain version, tip and epochs from Solana RPCs.
//!
//! Each RPC is followed by itself, so one that hangs holds up no other. The highest slot moves the tip,
//! and an epoch comes from whichever gives it first. The others then vote on its leaders.

mod fetch;
mod follower;
mod leaders;
pub mod readiness;
pub mod shared;
mod trouble;
mod version;

use std::time::Duration;

use futures_util::future::join_all;
use keelway_rpc::{Rpc, RpcUrl};

use self::follower::Follower;
pub use self::version::{block_on_own_thread, chain_version, lacks_log, logged_chain_version};
use crate::{NodeError, NodeHandle};

const STOP_POLL: Duration = Duration::from_millis(50);

/// Follows every RPC until the node stops.
pub fn follow(node: &NodeHandle, rpcs: Vec<Rpc>) -> Result<(), NodeError> {
    let urls = &node.core.settings.rpc;
    if node.core.settings.takes_tip_from_rpc() {
        node.core.tip.lock().doubt_tips(node.core.settings.has_peers());
    }
    let followers =
        rpcs.into_iter().enumerate().map(|(index, rpc)| Follower::new(node, index, rpc).run());
    let stop = async {
        let mut has_named_missed = false;
        while !node.is_stopping() {
            let is_over = || node.core.window().last_in_doubt == 0;
            if let Some((first, last)) = node.core.missed_at_start().filter(|_| is_over())
                && !std::mem::replace(&mut has_named_missed, true)
            {
                tracing::warn!(first, last, "missed these slots, since every RPC lags far");
            }
            tokio::time::sleep(STOP_POLL).await;
        }
    };
    block_on(urls.len(), async {
        tokio::select! {
            _ = join_all(followers) => {}
            () = stop => {}
        }
    })
}

/// One for each URL: the host's own, or else a new one.
pub fn clients(urls: &[RpcUrl], hosts: &[Rpc]) -> Vec<Rpc> {
    let client = |(place, url)| hosts.get(place).cloned().or_else(|| Rpc::new(url));
    urls.iter()
        .enumerate()
        .map(|it: (usize, _)| client(it).expect("the settings are validated"))
        .collect()
}

/// Names are resolved on further threads. One that hangs is not waited for.
fn block_on<T>(names: usize, work: impl Future<Output = T>) -> Result<T, NodeError> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime =
        builder.enable_all().thread_name("kw-dns").max_blocking_threads(names.max(1)).build()?;
    let output = runtime.block_on(work);
    runtime.shutdown_background();
    Ok(output)
}
