//! `keelway status`: what a running node is doing, and if it delivers nothing, why.
//!
//! It compares two answers of the node, a second apart. The exit code is 1 if the node does not
//! answer or a finding is a failure.

mod diagnose;
mod duty;
mod flood;
mod gossip;
mod interval;
mod live;
mod machine;
mod observers;
mod rpc;
mod sources;
mod traffic;
mod validator;
mod view;

pub use flood::filter_lack;

use std::io::{self, IsTerminal, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::process::ExitCode;
use std::time::Duration;

use keelway_client::{Client, NodeStatus};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use super::doctor::clock_error_bound;
use super::findings::Finding;
use super::node::NodeArgs;
use interval::Interval;

const INTERVAL: Duration = Duration::from_secs(1);
const ANSWER_TIME_LIMIT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
    /// Repeat once a second until Ctrl-C. In a terminal, show a live view of the newest slots
    #[arg(long, short)]
    watch: bool,
    /// Print each status as one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report<'a> {
    findings: &'a [Finding],
    #[serde(flatten)]
    status: Option<&'a NodeStatus>,
}

pub fn run(Args { node, watch, json }: Args) -> anyhow::Result<ExitCode> {
    let (is_local, client) = (node.is_local(), node.client()?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let next_view = move || match runtime.block_on(observe(&client, is_local)) {
        Ok(interval) => {
            let findings = diagnose::findings(&interval);
            (Some(interval), findings)
        }
        Err(finding) => (None, vec![finding]),
    };
    let mut out = io::stdout();
    let views = std::iter::repeat(()).scan(false, move |was_away, ()| {
        if *was_away {
            std::thread::sleep(INTERVAL);
        }
        Some(next_view()).inspect(|view| *was_away = view.0.is_none())
    });
    if watch && !json && out.is_terminal() {
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || views.map_while(|view| sender.send(view).ok()).count());
        live::run(&receiver)?;
        return Ok(ExitCode::SUCCESS);
    }
    let mut has_passed = true;
    for (interval, findings) in views.take(if watch { usize::MAX } else { 1 }) {
        if json {
            let report =
                Report { findings: &findings, status: interval.as_ref().map(|i| &i.after) };
            writeln!(out, "{}", serde_json::to_string(&report)?)?;
        } else {
            write!(out, "{}", view::render(interval.as_ref(), &findings))?;
        }
        has_passed = findings.iter().all(Finding::passed);
    }
    Ok(super::verdict(has_passed))
}

/// This machine's counters, port and clock say nothing about a remote node.
async fn observe(client: &Client, is_local: bool) -> Result<Interval, Finding> {
    loop {
        let errors_before = machine::checksum_errors();
        let before = ask(client, is_local).await?;
        let probed =
            is_local && interval::is_silent(&before) && send_probe(&before.listen).is_some();
        sleep(INTERVAL).await;
        let after = ask(client, is_local).await?;
        // After a restart the counters can't be compared.
        if after.uptime_ms >= before.uptime_ms + INTERVAL.as_millis() as u64 / 2 {
            let checksum_errors =
                if is_local { machine::checksum_errors().saturating_sub(errors_before) } else { 0 };
            let is_clock_synchronised = is_local && matches!(clock_error_bound(), Ok(Some(_)));
            return Ok(Interval { before, after, probed, checksum_errors, is_clock_synchronised });
        }
    }
}

async fn ask(client: &Client, is_local: bool) -> Result<NodeStatus, Finding> {
    let Ok(answer) = timeout(ANSWER_TIME_LIMIT, client.status()).await else {
        let detail = format!("no answer within {} s", ANSWER_TIME_LIMIT.as_secs());
        return Err(Finding::fail("node", detail, "resume or restart the node; it may be frozen"));
    };
    answer.map_err(|error| {
        let fix = match error.is_temporary() {
            true => {
                "start it with `keelway run`; `journalctl -u keelway` says why a service stopped"
            }
            false if !is_local => "check --api, --token-file and --ca-file",
            false => "check the path, and run as the node's user or a member of its group",
        };
        Finding::fail("node", error, fix)
    })
}

/// Sends one short datagram to the node's own port, to see whether this machine lets it in.
fn send_probe(listen: &str) -> Option<()> {
    let mut address: SocketAddr = listen.parse().ok()?;
    // If the port is not taken here, the node is in another network namespace, out of reach.
    UdpSocket::bind(address).err().filter(|error| error.kind() == io::ErrorKind::AddrInUse)?;
    if address.ip().is_unspecified() {
        address.set_ip(match address {
            SocketAddr::V4(_) => Ipv4Addr::LOCALHOST.into(),
            SocketAddr::V6(_) => Ipv6Addr::LOCALHOST.into(),
        });
    }
    UdpSocket::bind((address.ip(), 0)).ok()?.send_to(b"keelway status", address).ok().map(drop)
}
