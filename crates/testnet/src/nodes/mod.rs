//! The node processes of one machine: starts them, samples them, and causes the plan's faults.

mod epoch;
mod impostor;
mod machine;
mod network;
mod process;
mod takeover;
mod withholding;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use keelway_client::NodeStatus;
use keelway_client::proto::{Latency, SetEpochRequest};
use rustix::process::Signal;

use machine::Machine;
pub(crate) use network::{OwnNetwork, VETH_ADDRESS, VETH_INDEX};
use process::Process;
use withholding::Withholding;

use crate::clock::micros;
use crate::launcher::Launch;
use crate::plan::{Fault, FaultKind};
use crate::record::{Record, Status};
use crate::run::Run;
use crate::traffic::FULL_SLOT;

const SCHEDULE_FILE: &str = "schedule.json";
const PEERS_FILE: &str = "peers.txt";
const CONFIG_FILE: &str = "node.toml";

pub(crate) struct Group<'a> {
    run: &'a Arc<Run>,
    program: PathBuf,
    network: Option<OwnNetwork>,
    running: BTreeMap<usize, Process>,
    /// What members are told at each start, unless they read a schedule.
    epochs: Option<Arc<[SetEpochRequest]>>,
    withholding: Option<Withholding>,
    /// Each fault has two steps: its beginning and its end.
    fault_steps_done: usize,
    next_sample: Duration,
    machine: Machine,
}

impl<'a> Group<'a> {
    /// Starts this machine's nodes from `program`. They die with the calling thread.
    pub fn start(
        run: &'a Arc<Run>,
        program: &Path,
        network: Option<OwnNetwork>,
    ) -> anyhow::Result<Self> {
        write_shared_files(run).with_context(|| format!("can't write to {}", run.dir.display()))?;
        let now = run.clock.now();
        let mut group = Self {
            run,
            program: program.into(),
            network,
            running: BTreeMap::new(),
            epochs: epoch::of(&run.plan),
            withholding: None,
            fault_steps_done: 2 * run.plan.faults.iter().filter(|fault| fault.from < now).count(),
            next_sample: now,
            machine: Machine::default(),
        };
        let hostile = run.plan.honest..run.plan.honest + run.plan.hostile;
        for node in hostile.filter(|node| Some(node % run.plan.hosts()) == run.host) {
            let listen = listen_address(run, node);
            impostor::start(run, node, listen.into())
                .with_context(|| format!("hostile node {node} can't listen on {listen}"))?;
        }
        let began = Instant::now();
        for node in run.own_nodes().into_iter().take_while(|_| !run.stop.is_cancelled()) {
            let turn = run.plan.start_over * node as u32 / run.plan.honest as u32;
            let wait = turn.saturating_sub(began.elapsed());
            std::thread::sleep(wait.min(run.clock.until(Duration::ZERO)));
            if !now.is_zero() && !run.data_dir(node).exists() {
                let now_us = micros(now);
                run.record(Record::Disturbed {
                    node,
                    kind: Some(FaultKind::Wipe),
                    from_us: now_us,
                    to_us: now_us,
                });
            }
            group.start_node(node)?;
        }
        Ok(group)
    }

    fn start_node(&mut self, node: usize) -> anyhow::Result<()> {
        let (run, plan) = (self.run, &self.run.plan);
        let listen = listen_address(run, node);
        let older = plan.upgrade_from.as_ref().filter(|_| self.fault_steps_done == 0);
        let mut command =
            Launch::command(older.unwrap_or(&self.program), plan.cores_of(node), plan.rights);
        command.arg("run").arg("--config").arg(run.dir.join(CONFIG_FILE));
        let upstreams = plan.upstreams(node);
        let is_member = node < plan.members();
        if let Some(epochs) = self.epochs.clone().filter(|_| is_member) {
            tokio::spawn(epoch::give(run.clone(), node, epochs));
        } else if upstreams.is_empty() || plan.changes_addresses() {
            command.arg("--schedule").arg(run.dir.join(SCHEDULE_FILE));
        } else {
            // An observer takes all that it knows of the chain from its upstreams, unless those may move away.
            command.args(["--chain-version=0", "--genesis-unix-ms=0", "--slot-ms=400"]);
        }
        command.arg("--data-dir").arg(run.data_dir(node)).arg(format!("--listen={listen}"));
        let entrypoint =
            plan.entrypoint(node).map(|it| format!("--entrypoint={}", run.address(it)));
        // With an entrypoint, a node that is given no identity is an observer.
        if (plan.is_cluster() || plan.member.is_some()) && (is_member || entrypoint.is_none()) {
            let identity = run.data_dir(node).with_extension("key");
            // A power cut may have left half of one.
            let _ = std::fs::remove_file(&identity);
            plan.chain.seed.identity(node).write_new(&identity)?;
            command.arg("--identity").arg(identity);
            if is_member && entrypoint.is_none() {
                command.arg("--peers").arg(run.dir.join(PEERS_FILE));
            }
        }
        let places = plan.places(node);
        command.args(entrypoint).args((places > 0).then(|| format!("--observers={places}")));
        for upstream in upstreams {
            let key = plan.chain.seed.identity(upstream).public();
            match plan.changes_addresses() {
                true => {
                    command.args(run.both_addresses(upstream).map(|at| format!("--upstream={at}")))
                }
                false => command.arg(format!("--upstream={key}@{}", run.address(upstream))),
            };
        }
        if let Some(spare) = plan.spare() {
            let key = |node| plan.chain.seed.identity(node).public();
            command.args((node == 0).then(|| format!("--spares={}", key(spare))));
            command.args((node == spare).then(|| format!("--primary={}", key(0))));
        }
        if let Some(port) = plan.metrics_port {
            command.arg(format!("--metrics=127.0.0.1:{}", usize::from(port) + node / plan.hosts()));
        }
        command.args(&plan.node_args);
        let output = run.data_dir(node).with_extension("log");
        let flush_time = plan.delays_syncs().then_some(plan.flush_time);
        let process = Process::start(command, output, flush_time, run.clock.now());
        self.running.insert(node, process.with_context(|| format!("can't start node {node}"))?);
        Ok(())
    }

    /// Gives a member its whole list. It starts with only its own line, so that it is ready without peers.
    pub async fn list_all_members(&self) -> anyhow::Result<()> {
        self.run.peers.write_file(&self.run.dir.join(PEERS_FILE))?;
        self.run.client(0).reload().await.context("the member refused its peer list")?;
        Ok(())
    }

    /// The first node that has ended by itself, and how.
    pub fn take_ended(&mut self) -> Option<(usize, String)> {
        let ended =
            self.running.iter_mut().find_map(|(&node, process)| Some((node, process.ending()?)))?;
        self.running.remove(&ended.0);
        Some(ended)
    }

    /// Does what is due.
    pub fn step(&mut self) -> anyhow::Result<()> {
        let (run, now) = (self.run, self.run.clock.now());
        if let Some(fault) = run.plan.faults.get(self.fault_steps_done / 2) {
            match self.fault_steps_done % 2 {
                0 if now >= fault.from => self.begin(fault)?,
                1 if now >= fault.to => self.end(fault)?,
                _ => {}
            }
        }
        if !now.is_zero() && now >= self.next_sample {
            self.sample();
            if let Some((host, usage)) = run.host.zip(self.machine.usage(&run.plan.veth_cores))
                && now < run.plan.end() + run.plan.slot_time()
            {
                run.record(Record::Machine { host, at_us: micros(now), usage });
            }
            if run.plan.nodes == 1
                && run.plan.faults.is_empty()
                && now < run.plan.end() + run.plan.slot_time() / 4
                && let Some(cpu_us) = self.running.get(&0).and_then(Process::thread_cpu_us)
            {
                run.record(Record::Threads { at_us: micros(now), cpu_us });
            }
            let intervals = run.interval_at(micros(now)) + 1;
            self.next_sample = run.plan.interval * intervals;
            if now < run.plan.end() {
                self.next_sample = self.next_sample.min(run.plan.end());
            }
        }
        Ok(())
    }

    pub fn sample(&mut self) {
        while let Some((node, ending)) = self.take_ended() {
            self.run.violation(node, format!("the process ended by itself: {ending}"));
        }
        for (&node, process) in &mut self.running {
            if let Some(usage) = process.usage(self.run.clock.now()) {
                self.run.record(Record::Usage { node, usage });
            }
        }
    }

    fn hit_by(&self, fault: &Fault) -> Vec<usize> {
        let plan = &self.run.plan;
        fault
            .nodes
            .iter()
            .copied()
            .filter(|node| Some(node % plan.hosts()) == self.run.host)
            .collect()
    }

    fn signal(&mut self, nodes: &[usize], signal: Signal) {
        for node in nodes {
            self.running.entry(*node).and_modify(|process| process.signal(signal));
        }
    }

    fn kill(&mut self, nodes: &[usize]) {
        // For their peak memory, and to tell a crash from this kill.
        self.sample();
        self.signal(nodes, Signal::KILL);
        self.running.retain(|node, _| !nodes.contains(node));
    }

    fn begin(&mut self, fault: &Fault) -> anyhow::Result<()> {
        self.fault_steps_done += 1;
        let nodes = self.hit_by(fault);
        match fault.kind {
            FaultKind::Kill | FaultKind::KillAll | FaultKind::Wipe | FaultKind::Move => {
                self.kill(&nodes)
            }
            FaultKind::Failover | FaultKind::Takeover => {
                if fault.kind == FaultKind::Failover {
                    self.kill(&nodes);
                }
                let spare = self.run.plan.spare().filter(|spare| !nodes.contains(spare));
                tokio::spawn(takeover::take_over(self.run.clone(), spare.unwrap_or(0)));
            }
            FaultKind::Pause => self.signal(&nodes, Signal::STOP),
            FaultKind::HungSync | FaultKind::LostSync => {
                for (&node, process) in self.running.iter().filter(|(it, _)| nodes.contains(it)) {
                    process.hold_syncs(true);
                    self.run.holds.begin(node, self.run.clock.now_us());
                }
            }
            FaultKind::Partition => self.network.iter().try_for_each(OwnNetwork::partition)?,
            FaultKind::Withhold => {
                let hit = nodes.iter().filter_map(|node| self.running.get(node));
                self.withholding = Withholding::begin(&Process::udp_sockets(hit)?, fault)?;
            }
            FaultKind::Snapshot => {
                self.signal(&nodes, Signal::STOP);
                for dir in nodes.iter().map(|&node| self.run.data_dir(node)) {
                    copy_files(&dir, &dir.with_extension("old"))
                        .context("can't take a snapshot")?;
                }
                self.signal(&nodes, Signal::CONT);
            }
        }
        Ok(())
    }

    fn end(&mut self, fault: &Fault) -> anyhow::Result<()> {
        self.fault_steps_done += 1;
        let nodes = self.hit_by(fault);
        nodes.iter().for_each(|&node| self.run.holds.end(node, self.run.clock.now_us()));
        match fault.kind {
            // The node was never away, so it is owed every block and stays timed.
            FaultKind::HungSync => {
                self.running.values().for_each(|process| process.hold_syncs(false));
                return Ok(());
            }
            FaultKind::Withhold => {
                self.withholding = None;
                return Ok(());
            }
            FaultKind::Pause => self.signal(&nodes, Signal::CONT),
            FaultKind::Partition => self.network.iter().try_for_each(OwnNetwork::heal)?,
            FaultKind::Snapshot | FaultKind::LostSync => self.kill(&nodes),
            FaultKind::Takeover => return Ok(()),
            _ => {}
        }
        for node in nodes {
            let dir = self.run.data_dir(node);
            if matches!(fault.kind, FaultKind::Wipe | FaultKind::Snapshot) {
                std::fs::remove_dir_all(&dir)
                    .with_context(|| format!("can't wipe {}", dir.display()))?;
            }
            if fault.kind == FaultKind::Snapshot {
                std::fs::rename(dir.with_extension("old"), &dir)
                    .context("can't restore a snapshot")?;
            }
            if !matches!(fault.kind, FaultKind::Pause | FaultKind::Partition) {
                self.start_node(node)?;
            }
            let (from_us, to_us) = (micros(fault.from), self.run.clock.now_us());
            self.run.record(Record::Disturbed { node, kind: Some(fault.kind), from_us, to_us });
        }
        Ok(())
    }
}

impl Drop for Group<'_> {
    /// Kills all before it waits for any.
    fn drop(&mut self) {
        self.running.values_mut().for_each(|process| process.signal(Signal::KILL));
    }
}

/// Between machines a node listens on every interface.
fn listen_address(run: &Run, node: usize) -> SocketAddrV4 {
    let address = run.address(node);
    if address.ip().is_loopback() {
        address
    } else {
        SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, address.port())
    }
}

fn write_shared_files(run: &Run) -> anyhow::Result<()> {
    let (plan, chain) = (&run.plan, &run.plan.chain);
    std::fs::create_dir_all(&run.dir)?;
    plan.schedule().write_file(run.dir.join(SCHEDULE_FILE))?;
    plan.peers(&run.addresses[..plan.nodes])?.write_file(&run.dir.join(PEERS_FILE))?;
    if plan.member.is_some() {
        crate::member::write_records(run)?;
    }
    // In a file, so that flags from the user win.
    let mut config = format!(
        "chain-version = {}\ngenesis-unix-ms = {}\n",
        chain.chain_version,
        plan.genesis_unix_ms()
    );
    if plan.seat_change().is_some() {
        config += &format!("slot-ms = {}\n", plan.early_slot_time().as_millis());
    } else if let Some(slot) = plan.slot_change() {
        let [before, after] = [plan.early_slot_time(), chain.slot_time].map(|it| it.as_millis());
        config += &format!("slot-ms = [{before}, \"{after}@{slot}\"]\n");
    } else if chain.slot_time != FULL_SLOT {
        // Only then, since `--upgrade-from` may name a release that does not know this setting.
        config += &format!("slot-ms = {}\n", chain.slot_time.as_millis());
    }
    if chain.seats.count > 1 && plan.seat_change().is_none() {
        config += &format!("proposers = \"{}\"\n", chain.seats.count);
    }
    if plan.nodes > 1 && !chain.lies.iter().any(|lie| lie.is_flood()) {
        // Many nodes share a disk, so each gets room for the run or for two windows and two outages,
        // and half as much again.
        let outage =
            plan.faults.iter().map(|fault| fault.to - fault.from).max().unwrap_or_default();
        let slots = (chain.slots.end - chain.slots.start)
            .min(2 * chain.slots_in(Duration::from_secs(68) + outage));
        let rounds = chain
            .slots
            .clone()
            .take(slots as usize)
            .filter(|&it| chain.seats.round(it).start == it);
        let bytes = rounds.count() as u64 * chain.block_bytes as u64 + slots * 20_000;
        config += &format!("log-limit = {}\n", bytes * 3 / 2 + (4 << 20));
    }
    if run.own_nodes().len() > 1 && chain.block_bytes < 10_000_000 {
        config += "owners = 1\n";
    }
    Ok(std::fs::write(run.dir.join(CONFIG_FILE), config)?)
}

fn copy_files(from: &Path, to: &Path) -> anyhow::Result<()> {
    for entry in walkdir::WalkDir::new(from) {
        let entry = entry?;
        let copy = to.join(entry.path().strip_prefix(from)?);
        if entry.file_type().is_dir() {
            std::fs::create_dir_all(copy)?;
        } else if entry.file_type().is_file() {
            std::fs::copy(entry.path(), copy)?;
        }
    }
    Ok(())
}

impl Status {
    /// The figures in a status that has just come.
    pub fn new(run: &Run, status: NodeStatus) -> Self {
        let started = run.clock.now().saturating_sub(Duration::from_millis(status.uptime_ms));
        let quantiles = |latency: Option<Latency>| {
            latency.filter(|l| l.count > 0).map(|l| [l.p50_us, l.p99_us, l.p999_us, l.max_us])
        };
        let flood = status.flood.unwrap_or_default();
        let tickets = [
            ("packets", flood.ticketed_packets),
            ("dropped", flood.ticketed_drops),
            ("suspensions", flood.suspensions),
        ];
        let peers = status.peers.unwrap_or_default();
        Self {
            covered_ms: run.plan.end().saturating_sub(started).as_millis() as u64,
            outcomes: status.outcomes.into_iter().filter(|(_, count)| *count > 0).collect(),
            tickets: tickets.map(|(name, count)| (name.into(), count)).into(),
            log_us: quantiles(status.log_latency),
            sync_us: quantiles(status.sync_latency),
            log_bytes: status.log.map_or(0, |log| log.bytes),
            peers_known: peers.listed,
            relay_packets: peers.relay_packets,
            relay_bytes: peers.relay_bytes,
            repair_requests: peers.repair_requests_sent,
            repair_bytes_sent: peers.repair_bytes_sent,
            repair_bytes_received: peers.repair_bytes_received,
        }
    }
}
