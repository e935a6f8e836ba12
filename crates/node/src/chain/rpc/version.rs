//! Finds the chain version for a start whose settings leave it to the RPC.

use std::sync::Arc;

use futures_util::{StreamExt, stream::FuturesOrdered};
use keelway_ledger::{LOG_FOLDER, LedgerError};
use keelway_log::{Disk, LogError, LogReader, RealDisk};
use keelway_rpc::{Rpc, RpcUrl};

use crate::{NodeError, Settings};

/// The chain version that a start would take without asking an RPC: the setting, or else the log's.
pub fn logged_chain_version(settings: &Settings) -> Option<u16> {
    known(settings, None).ok()
}

fn known(settings: &Settings, hosts_disk: Option<Arc<dyn Disk>>) -> Result<u16, LogError> {
    if !settings.leaves_version_open() {
        return Ok(settings.chain_version);
    }
    logged(settings, hosts_disk)
}

pub fn lacks_log(settings: &Settings, hosts_disk: Option<Arc<dyn Disk>>) -> bool {
    matches!(logged(settings, hosts_disk), Err(LogError::NoLog { .. }))
}

fn logged(settings: &Settings, hosts_disk: Option<Arc<dyn Disk>>) -> Result<u16, LogError> {
    LogReader::chain_version_on(match hosts_disk {
        Some(disk) => disk,
        None => Arc::new(RealDisk::open_read_only(settings.data_dir.join(LOG_FOLDER))?),
    })
}

/// Only a node that has no log yet asks.
pub fn chain_version(
    settings: &Settings,
    rpcs: &[Rpc],
    hosts_disk: Option<Arc<dyn Disk>>,
) -> Result<u16, NodeError> {
    match known(settings, hosts_disk) {
        // An upstream has given it already.
        Err(LogError::NoLog { .. }) if settings.rpc.is_empty() => return Ok(settings.chain_version),
        Err(LogError::NoLog { .. }) => {}
        known => return Ok(known.map_err(LedgerError::from)?),
    }
    block_on_own_thread(settings.rpc.len(), || ask(&settings.rpc, rpcs))?
}

/// The caller's thread may be running a runtime already. The work may resolve so many `names` at once.
pub fn block_on_own_thread<F: Future<Output: Send>>(
    names: usize,
    work: impl FnOnce() -> F + Send,
) -> Result<F::Output, NodeError> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("kw-rpc".into());
        let asking = thread.spawn_scoped(scope, || super::block_on(names, work()));
        asking.map_err(NodeError::Thread)?.join().unwrap_or(Err(NodeError::Panic("kw-rpc".into())))
    })
}

/// All are asked at once. Of those that answer, the first in the setting counts.
async fn ask(urls: &[RpcUrl], rpcs: &[Rpc]) -> Result<u16, NodeError> {
    let calls = rpcs.iter().map(async |rpc| rpc.impatient().chain().await?.require_version());
    let (mut answers, mut failures) = (FuturesOrdered::from_iter(calls), Vec::new());
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(version) => return Ok(version),
            Err(error) => failures.push(format!("{}: {error}", urls[failures.len()])),
        }
    }
    Err(NodeError::NoChainVersion(format!(
        "no RPC has given the chain version: {}",
        failures.join("; ")
    )))
}
