//! Asks each RPC for what a node needs of it: its chain, its slot, and that slot's leaders.

use std::error::Error;

use futures_util::future::join_all;
use keelway_node::Settings;
use keelway_rpc::{Fault, Rpc, RpcUrl};

use crate::commands::findings::Finding;

/// `version` is the chain version that a start would take without an RPC. An RPC that is out of reach just now
/// gets only a warning, if the node `has_leaders` or another RPC works.
pub fn check(
    settings: &Settings,
    version: Option<u16>,
    has_leaders: bool,
) -> std::io::Result<Vec<Finding>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcomes = runtime.block_on(join_all(settings.rpc.iter().map(|url| try_out(url, version))));
    // A look-up of a name that hangs is not waited for.
    runtime.shutdown_background();
    let can_do_without = has_leaders || outcomes.iter().any(Result::is_ok);
    let judge = |(url, outcome): (&RpcUrl, Result<u64, Box<dyn Error>>)| match outcome {
        Ok(slot) => Finding::ok("rpc", format!("{url} gives slot {slot} and its leaders")),
        Err(error) if can_do_without && may_pass(&*error) => Finding::warn(
            "rpc",
            format!("{url}: {error}"),
            "check that RPC; the node keeps asking it",
        ),
        Err(error) => {
            Finding::fail("rpc", format!("{url}: {error}"), "correct that RPC, or name another")
        }
    };
    Ok(settings.rpc.iter().zip(outcomes).map(judge).collect())
}

async fn try_out(url: &RpcUrl, version: Option<u16>) -> Result<u64, Box<dyn Error>> {
    let rpc = Rpc::new(url).ok_or("it must begin with http:// or https://")?.impatient();
    let chain = rpc.chain().await?;
    let own = version.map_or_else(|| chain.require_version(), Ok)?;
    if let Some(other) = chain.version.filter(|&it| it != own) {
        Err(format!("it is on another chain, with version {other} in place of {own}"))?;
    }
    let slot = rpc.slot().await?.slot;
    let epoch =
        chain.epochs.epoch_of(slot).ok_or("its slot is in no epoch that a node can hold")?;
    rpc.leaders(&epoch).await?;
    Ok(slot)
}

fn may_pass(error: &(dyn Error + 'static)) -> bool {
    error.downcast_ref().is_some_and(|keelway_rpc::Error { fault, .. }| match fault {
        Fault::Connection(_) | Fault::Slow(_) => true,
        Fault::Http(status) if status.is_server_error() => true,
        other => other.is_rate_limit(),
    })
}
