//! Runs one machine's part of a test, from start to end.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::check::follower::Follower;
use crate::check::judge::{Files, judge};
use crate::check::{Note, consumer, fetch, receiver};
use crate::clock::{Clock, micros};
use crate::nodes::{Group, OwnNetwork};
use crate::plan::{Machines, Plan};
use crate::record::{Record, Status};
use crate::report::Tally;
use crate::run::Run;
use crate::send::{hostile, leader};
use crate::traffic::Content;
use crate::{busy_cores, busy_disk, member};

const STEP: Duration = Duration::from_millis(10);
/// A machine that stands still for this long was frozen from outside.
const FROZEN: Duration = Duration::from_secs(2);
const READY_PATIENCE: Duration = Duration::from_millis(400);
const STATUS_PATIENCE: Duration = Duration::from_secs(10);
/// Seconds of notes at any load. Past it, consumers wait for the judge.
const NOTES_QUEUED: usize = 1 << 16;

/// A part that a process can play.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Role {
    /// Run this machine's nodes, honest and hostile, and cause the plan's faults
    Nodes,
    /// Send the blocks: with the submit feed those of this machine's nodes, else all
    Leader,
    /// Send hostile packets
    Hostile,
    /// Consume from this machine's nodes
    Check,
}

/// What this process is to do.
pub struct Part {
    /// The `keelway` binary that nodes run.
    pub program: PathBuf,
    /// Its number among the plan's hosts, unless it only sends.
    pub host: Option<usize>,
    /// The parts that it plays.
    pub roles: Vec<Role>,
    /// The folder that holds the nodes' folders.
    pub dir: PathBuf,
    /// The folder for its records.
    pub records: Option<PathBuf>,
}

/// Plays the part, and returns what it recorded, or `None` if a signal cut it short. No process that it
/// started outlives it. Call it on the main thread, before any other starts.
pub fn play(plan: Plan, part: &Part) -> anyhow::Result<Option<Tally>> {
    ensure!(
        part.host.is_none_or(|host| host < plan.hosts()),
        "the plan has only {} hosts",
        plan.hosts()
    );
    let network = match plan.machines {
        Machines::Loopback(first) if plan.needs_own_network() => {
            Some(OwnNetwork::enter(first, plan.loss_percent)?)
        }
        _ => None,
    };
    if let Some(network) = network.as_ref().filter(|_| plan.has_veth) {
        network.add_veth(&plan.veth_cores)?;
    }
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
    if let Some(file) = &plan.content {
        let sample =
            std::fs::read(file).with_context(|| format!("--content {}", file.display()))?;
        ensure!(!sample.is_empty(), "--content {}: it is empty", file.display());
        Content::cut_from(sample);
    }
    set_cores_aside(&[&plan.pin[..], &plan.veth_cores].concat())?;
    let consumer_cores = take_cores(plan.consumer_cores)?;
    let roles: Vec<_> = part.roles.iter().map(|role| format!("{role:?}").to_lowercase()).collect();
    let name = part.host.map_or("sender".into(), |host| format!("host{host}"));
    let files = part.records.as_ref().map(|dir| {
        let name = if part.roles.contains(&Role::Check) {
            name
        } else {
            format!("{name}-{}", roles.join("-"))
        };
        Files::open(dir, &plan, &name).with_context(|| format!("records {}", dir.display()))
    });
    let files = files.transpose()?;
    let bookmarks = files.as_ref().map(|files| files.bookmarks.clone()).unwrap_or_default();

    let (notes, noted) = mpsc::sync_channel(NOTES_QUEUED);
    let addresses = plan.addresses()?;
    let run = Arc::new(Run {
        host: part.host,
        dir: part.dir.clone(),
        peers: plan.peers(&addresses)?,
        tickets: member::Tickets::new(&plan, addresses[0].into()),
        addresses,
        clock: match &part.records {
            Some(dir) if !plan.is_local() => Clock::kept_in(dir, plan.start_unix_ms)?,
            _ => Clock::starting_at(plan.start_unix_ms),
        },
        blocks: Default::default(),
        holds: Default::default(),
        notes,
        stop: CancellationToken::new(),
        plan,
    });
    ensure!(run.clock.now() < run.plan.end() + run.plan.settle, "the plan's test is already over");
    let tally = Mutex::new(Tally::new(run.plan.clone()));
    let workers = std::thread::available_parallelism()?.get().min(2 + run.own_nodes().len()).min(8);
    let runtime = Builder::new_multi_thread().worker_threads(workers).enable_all().build()?;
    let own_runtime = consumer_cores.map(runtime_on).transpose()?;
    let receivers = own_runtime.as_ref().unwrap_or(&runtime);
    let finished = std::thread::scope(|scope| {
        let judging = scope.spawn(|| judge(&run, noted, &tally, files));
        let host = Host { run: &run, runtime: &runtime, receivers, part, tally: &tally };
        let finished = host.run(network, bookmarks);
        run.stop.cancel();
        run.note(Note::End);
        judging.join().expect("a panic ends the process").context("can't write the records")?;
        finished
    })?;
    Ok(finished.then(|| tally.into_inner()))
}

/// Moves this process off the nodes' cores, if that leaves it any.
fn set_cores_aside(pin: &[usize]) -> anyhow::Result<()> {
    let (mut own, mut nodes) = (sched_getaffinity(None)?, CpuSet::new());
    for &core in pin {
        ensure!(
            core < CpuSet::MAX_CPU && (own.is_set(core) || nodes.is_set(core)),
            "--pin: there is no core {core}"
        );
        own.unset(core);
        nodes.set(core);
    }
    if own.count() > 0 {
        sched_setaffinity(None, &own)?;
    }
    Ok(())
}

/// Moves this process off the first `count` of its cores, and returns those.
fn take_cores(count: usize) -> anyhow::Result<Option<CpuSet>> {
    let (mut cores, own) = (CpuSet::new(), own_cores()?);
    ensure!(count < own.len(), "--consumer-cores leaves no core for the senders");
    own[..count].iter().for_each(|&core| cores.set(core));
    set_cores_aside(&own[..count])?;
    Ok((count > 0).then_some(cores))
}

/// The cores on which this thread may run.
pub(crate) fn own_cores() -> std::io::Result<Vec<usize>> {
    let own = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| own.is_set(core)).collect())
}

fn runtime_on(cores: CpuSet) -> std::io::Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(cores.count() as usize)
        .thread_name("consumer")
        .on_thread_start(move || sched_setaffinity(None, &cores).expect("it had these cores"))
        .enable_all()
        .build()
}

struct Host<'a> {
    run: &'a Arc<Run>,
    runtime: &'a Runtime,
    /// Where the consumers that are timed receive.
    receivers: &'a Runtime,
    part: &'a Part,
    tally: &'a Mutex<Tally>,
}

impl Host<'_> {
    fn run(
        &self,
        network: Option<OwnNetwork>,
        mut bookmarks: std::collections::BTreeMap<usize, consumer::Bookmark>,
    ) -> anyhow::Result<bool> {
        let (run, plan, plays) = (self.run, &self.run.plan, |role| self.part.roles.contains(&role));
        let _in_runtime = self.runtime.enter();
        self.stop_on_signals()?;
        let mut senders = Vec::new();
        if let Some((member, network)) = plan.member.zip(network.as_ref()) {
            let is_this_build =
                self.part.program.canonicalize().ok() == std::env::current_exe().ok();
            senders.push(member::start(run, member, network, is_this_build)?);
        }
        let group = plays(Role::Nodes).then(|| Group::start(run, &self.part.program, network));
        let mut group = group.transpose()?;
        if group.is_some() {
            senders.extend(busy_cores::start(run)?);
        }
        if plan.busy_disk && group.is_some() {
            senders.extend(busy_disk::start(run)?);
        }
        if self.part.roles != [Role::Nodes] {
            senders.extend(leader::start(
                run,
                plays(Role::Leader).then(|| self.runtime.handle().clone()),
            )?);
        }
        if plays(Role::Hostile) {
            senders.extend(hostile::start(run)?);
        }
        if let Some(group) = group.as_mut().filter(|_| plan.is_local()) {
            self.await_ready(group)?;
            if plan.member.is_some() {
                self.runtime.block_on(group.list_all_members())?;
            }
        }
        let watched = if plays(Role::Check) { run.own_nodes() } else { Vec::new() };
        let receivers = self.receivers.handle();
        let mut consumers: JoinSet<_> = watched
            .iter()
            .map(|&node| {
                consumer::watch(run.clone(), receivers.clone(), node, bookmarks.remove(&node))
            })
            .collect();
        for _ in 1..plan.consumers {
            consumers.spawn_on(receiver::only_time(run.clone()), receivers);
        }
        if plan.sets_tip() {
            consumers.spawn(set_tips(run.clone()));
        }
        for (is_wanted, stalls) in [(plan.stalled_consumer, true), (plan.backlog_reader, false)] {
            if is_wanted && watched.contains(&0) {
                tokio::spawn(consumer::fall_behind(run.clone(), stalls));
            }
        }
        let followed =
            watched.iter().flat_map(|&node| plan.followers.iter().map(move |&it| (node, it)));
        let followers = Vec::from_iter(
            followed.map(|(node, stream)| Follower::start(run.clone(), node, stream)),
        );
        let lacks =
            || followers.iter().filter_map(|it| Some((it, it.first_lack(run, self.tally)?)));

        self.step_until(group.as_mut(), || {
            run.clock.now() > plan.end() && senders.iter().all(|sender| sender.is_finished())
        })?;
        // Nodes are not to blame for senders that ran late.
        let sent = if plan.is_local() { run.clock.now() } else { plan.end() };
        let deadline = sent
            + if group.is_some() || !watched.is_empty() { plan.settle } else { Duration::ZERO };
        // Other machines may still need these nodes, so only a lone machine stops as soon as all is in.
        self.step_until(group.as_mut(), || {
            run.clock.now() > deadline || (plan.is_local() && self.tally.lock().is_settled())
        })?;
        let deadline_of_followers = run.clock.now() + plan.settle;
        self.step_until(group.as_mut(), || {
            run.clock.now() > deadline_of_followers || lacks().next().is_none()
        })?;
        lacks().filter(|_| !run.stop.is_cancelled()).for_each(|(it, what)| it.blame(run, &what));
        let last_calls = tokio::spawn(last_calls(run.clone(), watched.clone()));
        self.step_until(group.as_mut(), || last_calls.is_finished())?;
        if !plan.is_local() && group.is_some() {
            self.step_until(group.as_mut(), || run.clock.now() > deadline + STATUS_PATIENCE)?;
        }
        group.iter_mut().for_each(Group::sample);

        let finished = !run.stop.is_cancelled();
        run.stop.cancel();
        self.runtime.block_on(consumers.join_all());
        senders.into_iter().for_each(|sender| sender.join().expect("a panic ends the process"));
        watched.iter().filter(|_| finished).for_each(|&node| run.record(Record::Watched { node }));
        Ok(finished)
    }

    fn stop_on_signals(&self) -> std::io::Result<()> {
        // Between machines, a hang-up is left alone for `nohup`.
        let hangup = self.run.plan.is_local().then(SignalKind::hangup);
        for kind in [SignalKind::interrupt(), SignalKind::terminate()].into_iter().chain(hangup) {
            let (mut signal, stop) = (signal(kind)?, self.run.stop.clone());
            tokio::spawn(async move {
                signal.recv().await;
                stop.cancel();
            });
        }
        Ok(())
    }

    fn await_ready(&self, group: &mut Group) -> anyhow::Result<()> {
        let (run, began) = (self.run, Instant::now());
        eprintln!("Starting {} node(s).", run.plan.honest);
        for node in run.own_nodes() {
            while !run.stop.is_cancelled() {
                let (client, patience) =
                    (run.client(node), run.clock.until(Duration::ZERO).min(READY_PATIENCE * 2));
                let why = match self
                    .runtime
                    .block_on(tokio::time::timeout(patience + READY_PATIENCE, client.status()))
                {
                    Ok(Ok(status)) if status.ready => break,
                    Ok(Ok(status)) => status.not_ready_reason,
                    Ok(Err(error)) => error.to_string(),
                    Err(_) => "it does not answer".into(),
                };
                if let Some((node, ending)) = group.take_ended() {
                    bail!("node {node} did not start: {ending}");
                }
                ensure!(
                    run.clock.now().is_zero(),
                    "node {node} was not ready in time ({why}); --start-in gives it longer"
                );
                std::thread::sleep(STEP * 5);
            }
        }
        let (took, left) =
            (began.elapsed().as_secs_f64(), run.clock.until(Duration::ZERO).as_secs_f64());
        eprintln!("Ready after {took:.1} s. The first slot begins in {left:.1} s.");
        Ok(())
    }

    fn step_until(
        &self,
        mut group: Option<&mut Group>,
        is_done: impl Fn() -> bool,
    ) -> anyhow::Result<()> {
        let run = self.run;
        let every = if std::io::stderr().is_terminal() { 1 } else { 5 };
        let every = Duration::from_secs(every).max(run.plan.end() / 60).max(run.plan.interval);
        let mut shown = run.clock.now();
        while !run.stop.is_cancelled() && !is_done() {
            group.iter_mut().try_for_each(|group| group.step())?;
            let before = run.clock.now();
            std::thread::sleep(STEP);
            let now = run.clock.now();
            if now > before + FROZEN && !run.plan.is_local() {
                for node in run.own_nodes() {
                    run.record(Record::Disturbed {
                        node,
                        kind: None,
                        from_us: micros(before),
                        to_us: micros(now),
                    });
                }
            }
            if now >= shown + every {
                shown += every;
                let progress = self.tally.lock().progress(now);
                eprintln!("{progress}");
            }
        }
        Ok(())
    }
}

/// Moves a lone node's tip as its host would.
async fn set_tips(run: Arc<Run>) {
    for slot in run.plan.chain.slots.start.. {
        let begun = run.clock.wait_until(run.plan.slot_start(slot));
        if run.stop.run_until_cancelled(begun).await.is_none() {
            return;
        }
        let client = run.client(0);
        if let Some(Err(error)) = run.stop.run_until_cancelled(client.set_tip(Some(slot))).await {
            return run.violation(0, format!("the tip can't be set: {error}"));
        }
    }
}

/// Asks each node for its own figures, and then for the versions of a split block.
async fn last_calls(run: Arc<Run>, nodes: Vec<usize>) {
    let status = async |run: Arc<Run>, node| match tokio::time::timeout(
        STATUS_PATIENCE,
        run.client(node).status(),
    )
    .await
    {
        Ok(Ok(status)) => {
            run.record(Record::Status { node, status: Box::new(Status::new(&run, status)) })
        }
        Ok(Err(error)) => run.violation(node, format!("no status at the end: {error}")),
        Err(_) => run.violation(node, format!("no status within {STATUS_PATIENCE:?} at the end")),
    };
    nodes.iter().map(|&node| status(run.clone(), node)).collect::<JoinSet<_>>().join_all().await;
    nodes
        .iter()
        .map(|&node| fetch::both_versions(run.clone(), node))
        .collect::<JoinSet<_>>()
        .join_all()
        .await;
}
