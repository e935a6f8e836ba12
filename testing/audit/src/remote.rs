//! An audit across two machines, so that the record outlives a power loss on the node's.
//! The node is started and cut off from outside; `watch` learns of each start from its status.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;

use crate::consumer::{self, Link};
use crate::findings::{Findings, hold};
use crate::leader::Chain;
use crate::local_load::{self, Order};
use crate::node::Setup;
use crate::record::{MS, NodeRecord, Record, Role, Run, SECOND, now_us};
use crate::scenario::{Name, Scenario};
use crate::traffic::Traffic;
use crate::wire::CHAIN_VERSION;
use crate::{check, gateway, run};

const CALM_US: u64 = 12 * SECOND;

/// Where the traffic is made.
enum Load {
    Here(Traffic),
    There(Order),
}

pub fn scenario(full_load: bool) -> Scenario {
    if full_load {
        let must_exercise = &["exact-bytes", "same-seq", "restart", "complete", "loaded-at-loss"];
        return Scenario { timed: false, unchained: true, must_exercise, ..Name::Load.scenario() };
    }
    Scenario {
        window_behind: 25,
        log_limit_mib: 256,
        memory_limit_mib: 512,
        sender_threads: 2,
        must_exercise: &["exact-bytes", "same-seq", "restart", "proofs"],
        ..Name::QuickNode.scenario()
    }
}

/// Runs a node on `listen`, with a gateway on the TCP port of that address.
pub async fn serve(
    keelway: PathBuf,
    data: PathBuf,
    listen: SocketAddr,
    chain: Chain,
    scenario: Scenario,
) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let setup = Setup { keelway, folder: folder.path().into(), chain, scenario };
    chain.write_schedule(&setup.schedule())?;
    let mut node = setup.run_command(listen, &data, CHAIN_VERSION, 0).spawn()?;
    let link = Link::to_folder(&std::path::absolute(data)?);
    tokio::select! {
        exit = node.wait() => anyhow::bail!("the node ended: {}", exit?),
        failure = gateway::serve(listen, link.clone()) => failure,
        failure = local_load::serve(&setup, listen, link), if setup.scenario.unchained => failure,
    }
}

/// Loads and reads a node that `serve` runs, until it has come back `losses` times or more,
/// and has then stayed up.
pub async fn watch(
    node: &str,
    chain: Chain,
    scenario: Scenario,
    losses: usize,
    most_s: u64,
) -> Result<bool> {
    let address = node.to_socket_addrs()?.next().context("the name has no address")?;
    let (link, mut record) = (Link::to_gateway(address), NodeRecord::default());
    let mut answered_us = 0;
    observe(&link, &mut record, &mut answered_us).await;
    ensure!(!record.runs.is_empty(), "{node} does not answer");
    let roles = [Role::Prompt, Role::Fickle, Role::Sleeper, Role::Visitor];
    let consumers = roles
        .map(|role| consumer::spawn(std::slice::from_ref(&link), role, None, chain, &scenario));
    let traffic = match scenario.unchained {
        true => Load::There(Order::place(chain, &scenario, address, link.clone())?),
        false => Load::Here(Traffic::start(chain, &scenario, vec![address], link.clone())?),
    };
    let until_us = now_us() + most_s * SECOND;
    while now_us() < until_us {
        observe(&link, &mut record, &mut answered_us).await;
        let last = record.runs.last().filter(|_| record.runs.len() > losses);
        if last.is_some_and(|run| answered_us > run.started_us + CALM_US) {
            break;
        }
        sleep(Duration::from_millis(20)).await;
    }
    let sent = match traffic {
        Load::Here(traffic) => traffic.finish().await,
        Load::There(order) => order.finish().await,
    };
    let mut findings = Findings::default();
    run::settle(&link, 2 * scenario.window_us(), &mut findings).await;
    link.finished.store(true, SeqCst);
    record.lives = consumers.into_iter().flat_map(|it| it.join().expect("panics abort")).collect();
    let seen = record.runs.len() - 1;
    findings.figures.push(format!("restarts seen: {seen}"));
    hold!(findings, "keeps-running", seen >= losses, "it came back {seen} times of {losses}");
    let record = Record {
        chain,
        sent,
        nodes: vec![record],
        nomads: Vec::new(),
        partitions: Vec::new(),
        followers: Vec::new(),
    };
    check::across_machines(&record, &scenario, &mut findings);
    let passed = findings.report(&format!("{node}, seed {}", chain.seed));
    if !passed {
        run::write_record(&record, format!("record-{}.txt", address.ip()).as_ref())?;
    }
    Ok(passed)
}

/// Adds a run to the record if the node's start time has moved.
async fn observe(link: &Link, record: &mut NodeRecord, answered_us: &mut u64) {
    let Some(status) = link.status().await else { return };
    // The node's uptime starts a little after its process does.
    let started_us = (status.unix_ms - status.uptime_ms - 300) * MS;
    if record.runs.last().is_none_or(|run| started_us > run.started_us + 300 * MS) {
        if let Some(last) = record.runs.last_mut() {
            last.stopped_us = *answered_us;
        }
        record.disturbed.push(*answered_us..now_us());
        let up_us = Some(now_us());
        record.runs.push(Run { started_us, up_us, stopped_us: u64::MAX, ..Run::default() });
        link.run.store(record.runs.len() - 1, SeqCst);
    }
    let run = record.runs.last_mut().expect("one was just added");
    run.counted.push((status.unix_ms * MS, status.outcomes.values().sum()));
    *answered_us = now_us();
}
