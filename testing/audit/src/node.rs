//! One `keelway run` process after another on one data folder.

use std::collections::HashMap;
use std::fs::{self, File};
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Arc, atomic::Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use keelway_syncs::Syncs;
use nix::sys::signal::{Signal, kill};
use nix::sys::socket::{setsockopt, sockopt::RcvBuf};
use nix::unistd::Pid;
use parking_lot::Mutex;
use tokio::process::{Child, Command};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::consumer::Link;
use crate::findings::{Findings, hold};
use crate::leader::{Chain, base58};
use crate::record::{Disk, NodeRecord, Run, SECOND, now_us};
use crate::scenario::{Fault, Scenario};
use crate::wire::CHAIN_VERSION;

pub const PATIENCE_US: u64 = 30 * SECOND;
/// How far a chain whose hosts set the tip has fallen behind the clock.
const CHAIN_LAG_MS: i64 = 280_000;
/// The node that the spare follows.
pub const PRIMARY: usize = 1;

/// What all nodes of one audit have in common.
#[derive(Clone)]
pub struct Setup {
    pub keelway: PathBuf,
    pub folder: PathBuf,
    pub chain: Chain,
    pub scenario: Scenario,
}

impl Setup {
    pub fn schedule(&self) -> PathBuf {
        self.folder.join("schedule.json")
    }

    pub fn command(&self, words: &[&str]) -> Command {
        let mut command = Command::new(&self.keelway);
        command.args(words).arg("--schedule").arg(self.schedule());
        command.kill_on_drop(true).stdin(Stdio::null());
        command
    }

    /// An earlier genesis stands in for a fast clock, since the machine's own can't be changed.
    pub fn run_command(
        &self,
        listen: SocketAddr,
        data: &Path,
        chain_version: u16,
        clock_error_ms: i64,
    ) -> Command {
        let lag_ms = if self.scenario.host_sets_tip { CHAIN_LAG_MS } else { 0 };
        let genesis_ms = self.chain.genesis_unix_ms.saturating_add_signed(-clock_error_ms - lag_ms);
        let mut command = self.command(&["run"]);
        command.arg("--data-dir").arg(data).args([
            format!("--listen={listen}"),
            format!("--chain-version={chain_version}"),
            format!("--genesis-unix-ms={genesis_ms}"),
            format!("--window-behind={}", self.scenario.window_behind),
            format!("--memory-limit={}MiB", self.scenario.memory_limit_mib),
            format!("--log-limit={}MiB", self.scenario.log_limit_mib),
        ]);
        command.args(self.scenario.host_sets_tip.then_some("--tip=host"));
        command
    }
}

pub struct Node {
    pub number: usize,
    pub address: SocketAddr,
    pub first_address: SocketAddr,
    pub data: PathBuf,
    pub link: Arc<Link>,
    pub record: NodeRecord,
    /// Names the last release until the node is upgraded.
    pub setup: Arc<Setup>,
    /// Set where a fault holds them.
    pub syncs: Option<Syncs>,
    child: Option<Child>,
    forwarded: Arc<Mutex<Vec<u64>>>,
    listener: Option<JoinHandle<()>>,
}

impl Node {
    pub fn new(setup: &Arc<Setup>, number: usize, address: SocketAddr) -> Self {
        let data = match setup.scenario.has(Fault::FullDisk) {
            true => setup.folder.join(format!("disk{number}/data")),
            false => setup.folder.join(format!("data{number}")),
        };
        Self {
            number,
            address,
            first_address: address,
            link: Link::to_folder(&data),
            data,
            record: NodeRecord::default(),
            setup: setup.clone(),
            syncs: None,
            child: None,
            forwarded: Arc::default(),
            listener: None,
        }
    }

    pub fn start(&mut self, disk: Disk) -> Result<()> {
        self.start_with_clock(disk, 0)
    }

    pub fn start_with_clock(&mut self, disk: Disk, clock_error_ms: i64) -> Result<()> {
        let file = |name: &str| self.setup.folder.join(name);
        let mut command =
            self.setup.run_command(self.address, &self.data, CHAIN_VERSION, clock_error_ms);
        let stderr = file(&format!("stderr{}.txt", self.number));
        command.stderr(File::options().create(true).append(true).open(stderr)?);
        if self.setup.scenario.nodes > 1 {
            command.arg("--peers").arg(file("peers.txt"));
            command.arg("--identity").arg(file(&format!("identity{}.json", self.number)));
        }
        let identity = |number: usize| base58(&self.setup.chain.key("node", number as u64));
        match self.setup.scenario.spare() {
            Some(spare) if self.number == spare => command.args(["--primary", &identity(PRIMARY)]),
            Some(spare) if self.number == PRIMARY => command.args(["--spares", &identity(spare)]),
            _ => &mut command,
        };
        if self.setup.scenario.varied || self.setup.scenario.sprawl {
            command.arg(format!("--forward-to={}", self.listen_to_relay()?));
        }
        self.link.run.store(self.record.runs.len(), SeqCst);
        let run = Run {
            started_us: now_us(),
            stopped_us: u64::MAX,
            disk,
            clock_error_ms,
            ..Run::default()
        };
        self.record.runs.push(run);
        let keelway = self.setup.keelway.display();
        let started = if self.setup.scenario.has(Fault::LostSyncs) {
            let runtime = tokio::runtime::Handle::current();
            let spawn = move || {
                let _in_runtime = runtime.enter();
                command.spawn()
            };
            Syncs::of(Duration::ZERO, spawn).map(|(syncs, child)| (Some(syncs), Some(child)))
        } else {
            command.spawn().map(|child| (None, Some(child)))
        };
        (self.syncs, self.child) = started.with_context(|| format!("can't start {keelway}"))?;
        Ok(())
    }

    /// Each run has a port of its own, so that no packet is put down to the wrong one.
    fn listen_to_relay(&mut self) -> Result<SocketAddr> {
        let socket = UdpSocket::bind((self.address.ip(), 0))?;
        setsockopt(&socket, RcvBuf, &(8 << 20))?;
        socket.set_nonblocking(true)?;
        let (address, socket) = (socket.local_addr()?, tokio::net::UdpSocket::from_std(socket)?);
        self.forwarded = Arc::default();
        let forwarded = self.forwarded.clone();
        self.listener = Some(tokio::spawn(async move {
            let mut packet = [0; 2048];
            while let Ok(length) = socket.recv(&mut packet).await {
                forwarded.lock().push(xxhash_rust::xxh3::xxh3_64(&packet[..length]));
            }
        }));
        Ok(address)
    }

    /// Waits until the node answers, and if `ready` until it has caught up.
    pub async fn wait(&mut self, ready: bool) -> Result<()> {
        let (number, since_us) = (self.number, now_us());
        loop {
            let status = self.link.status().await;
            if let Some(exit) = self.child.as_mut().context("not started")?.try_wait()? {
                bail!("node {number} ended by itself: {exit}");
            }
            if let Some(status) = &status {
                self.run().up_us.get_or_insert(now_us());
                if status.ready || !ready {
                    return Ok(());
                }
            }
            if now_us() > since_us + PATIENCE_US {
                let reason = status.map(|status| status.not_ready_reason);
                bail!("node {number} is not ready after 30 s: {reason:?}");
            }
            sleep(Duration::from_millis(5)).await;
        }
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.pid()? as i32), signal)?)
    }

    pub async fn stop(&mut self, signal: Signal, findings: &mut Findings) -> Result<()> {
        let (number, scenario) = (self.number, self.setup.scenario.clone());
        let peak_kib = self.peak_rss_kib().with_context(|| format!("node {number} has died"))?;
        self.run().peak_rss_kib = Some(peak_kib);
        let signalled_us = now_us();
        self.signal(signal)?;
        let mut child = self.child.take().context("not started")?;
        let exit = timeout(Duration::from_micros(PATIENCE_US), child.wait()).await;
        let exit = exit.with_context(|| format!("node {number} ignores {signal}"))??;
        if signal == Signal::SIGTERM {
            let took_us = now_us() - signalled_us;
            let kept = exit.success() && (took_us <= 2 * SECOND || !scenario.timed);
            hold!(findings, "sigterm", kept, "node {number}: {exit} after {took_us} µs");
        }
        self.listener.take().inspect(|listener| listener.abort());
        let forwarded = std::mem::take(&mut *self.forwarded.lock());
        let run = self.run();
        (run.stopped_us, run.stopped_cleanly) = (signalled_us, exit.success());
        run.forwarded = forwarded;
        // A kill can come between a commit and the trim that follows it. A commit is cut at
        // "about" 1/256 of the limit, taken as twice that, and at 8 MiB. One more set may follow.
        let cut_bytes = ((scenario.log_limit_mib << 20) / 128).min(8 << 20);
        let commit_bytes = if exit.success() { 0 } else { cut_bytes + (128 << 10) };
        let bytes = folder_bytes(&self.data);
        let within = bytes <= (scenario.log_limit_mib << 20) + commit_bytes;
        hold!(findings, "log-limit", within, "node {number} left {bytes} bytes after {signal}");
        Ok(())
    }

    pub fn forwarded(&self) -> usize {
        self.forwarded.lock().len()
    }

    pub fn run(&mut self) -> &mut Run {
        self.record.runs.last_mut().expect("it was started")
    }

    fn pid(&self) -> Result<u32> {
        self.child.as_ref().and_then(Child::id).context("the node is not running")
    }

    fn peak_rss_kib(&self) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid().ok()?)).ok()?;
        let line = status.lines().find(|line| line.starts_with("VmHWM:"))?;
        line.split_whitespace().nth(1)?.parse().ok()
    }
}

pub fn folder_bytes(data: &Path) -> u64 {
    let folders = ["log", "slots"].into_iter().flat_map(|name| fs::read_dir(data.join(name)));
    let files = folders.flatten().flatten().flat_map(|entry| entry.metadata());
    files.map(|file| (file.ino(), file.len())).collect::<HashMap<_, _>>().values().sum()
}
