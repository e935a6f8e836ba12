//! Does one thing to the nodes, undoes it, and waits until they say that they are ready.
//! In a cluster node 0 keeps its disk, so whatever it delivered is owed to every other node.

use std::fs;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};
use rand::{Rng, seq::IteratorRandom, seq::SliceRandom};
use tokio::process::Command;
use tokio::time::sleep;

use crate::consumer::trailer;
use crate::cut_off;
use crate::fill::Roamer;
use crate::findings::hold;
use crate::node::PRIMARY;
use crate::proto::subscribe_request::{Oldest, Start};
use crate::proto::{SetIdentityRequest, SetRootRequest};
use crate::record::{Disk, MS, Partition, Role, SECOND, now_us};
use crate::run::{Audit, SMALL_BLOCK_SETS};
use crate::scenario::{DOWNTIME_US, FILLING_US, Fault};

const FAST_MS: i64 = 600_000;
const SLOW_MS: i64 = -200_000;

impl Audit {
    pub async fn inflict(&mut self, fault: Fault) -> Result<()> {
        let count = self.nodes.len();
        let one = match fault {
            Fault::Takeover => PRIMARY,
            Fault::Upgrade => {
                let old = self.nodes.iter().filter(|it| it.setup.keelway != self.setup.keelway);
                old.map(|it| it.number)
                    .choose(&mut self.rng)
                    .context("no node is left to upgrade")?
            }
            Fault::Move | Fault::Twin => {
                self.rng.random_range(1..self.setup.scenario.spare().unwrap_or(count))
            }
            _ => self.rng.random_range(usize::from(count > 1)..count),
        };
        let outage = Duration::from_micros(self.setup.scenario.outage_us());
        if fault == Fault::SilentHosts {
            return self.silence_hosts(outage).await;
        }
        if fault == Fault::Twin {
            return self.run_twin(one).await;
        }
        let everyone = matches!(
            fault,
            Fault::KillAll | Fault::Partition | Fault::LongPartition | Fault::Split | Fault::CutOff
        );
        let hit = if everyone { 0..count } else { one..one + 1 };
        let wipes = [
            Fault::Wipe,
            Fault::WipeAlone,
            Fault::Replace,
            Fault::WipeAndRoot,
            Fault::WipeAndWrongClock,
        ];
        if wipes.contains(&fault) {
            // Events that are wiped before anyone reads them can't be owed to a consumer.
            self.idle(2000..2001).await;
            self.let_prompt_read(one).await;
        }
        let from_us = now_us();
        match fault {
            Fault::Kill | Fault::KillAll => {
                for node in hit.clone() {
                    self.nodes[node].stop(SIGKILL, &mut self.findings).await?;
                }
                self.idle(0..if count > 1 { 3000 } else { 60 }).await;
                hit.clone().try_for_each(|node| self.start(node, Disk::Own))?;
            }
            Fault::KillTwice => {
                self.nodes[one].stop(SIGKILL, &mut self.findings).await?;
                self.nodes[one].start(Disk::Own)?;
                self.idle(1..40).await;
                self.nodes[one].stop(SIGKILL, &mut self.findings).await?;
                self.start(one, Disk::Own)?;
            }
            Fault::Terminate => {
                self.nodes[one].stop(SIGTERM, &mut self.findings).await?;
                self.start(one, Disk::Own)?;
            }
            Fault::Upgrade => {
                // A log must open whether or not the last release closed it.
                let signal = if self.rng.random_bool(0.5) { SIGTERM } else { SIGKILL };
                self.nodes[one].stop(signal, &mut self.findings).await?;
                self.nodes[one].setup = self.setup.clone();
                self.start(one, Disk::Own)?;
                self.roamer.iter().for_each(Roamer::roam);
            }
            Fault::LostSyncs => self.lose_syncs(one).await?,
            Fault::FullDisk => self.fill_disk(one).await?,
            Fault::MountOver | Fault::MoveOver => self.cover_folder(one, fault).await?,
            Fault::Outage | Fault::OutageTwice => {
                self.nodes[one].stop(SIGKILL, &mut self.findings).await?;
                sleep(outage).await;
                if fault == Fault::OutageTwice {
                    self.nodes[one].start(Disk::Own)?;
                    self.nodes[one].wait(false).await?;
                    self.idle(0..300).await;
                    self.nodes[one].stop(SIGKILL, &mut self.findings).await?;
                }
                self.start(one, Disk::Own)?;
            }
            Fault::Replace => {
                self.erase(one).await?;
                sleep(outage).await;
                self.start(one, Disk::Empty)?;
            }
            Fault::WipeAndRoot => self.wipe_and_root(one).await?,
            Fault::WrongClock => {
                self.nodes[one].stop(SIGTERM, &mut self.findings).await?;
                let error_ms = if self.rng.random_bool(0.7) { FAST_MS } else { SLOW_MS };
                self.run_with_clock(one, Disk::Own, error_ms).await?;
            }
            Fault::WipeAndWrongClock => {
                self.erase(one).await?;
                self.run_with_clock(one, Disk::Empty, FAST_MS).await?;
            }
            Fault::Move => self.relocate(one).await?,
            Fault::Takeover => self.take_over().await?,
            Fault::SilentHosts | Fault::Twin => unreachable!("they disturb no node"),
            Fault::Downtime => {
                self.nodes[one].stop(SIGKILL, &mut self.findings).await?;
                sleep(Duration::from_micros(DOWNTIME_US)).await;
                self.start(one, Disk::Own)?;
                self.nodes[one].wait(false).await?;
                sleep(Duration::from_micros(DOWNTIME_US)).await;
            }
            Fault::Pause => {
                self.nodes[one].signal(SIGSTOP)?;
                self.idle(50..2500).await;
                self.nodes[one].signal(SIGCONT)?;
            }
            Fault::Wipe => self.wipe(one).await?,
            Fault::WipeAlone => self.wipe_alone(one).await?,
            Fault::RollBack => self.roll_back(one).await?,
            Fault::Partition | Fault::LongPartition | Fault::Split | Fault::CutOff => {
                let mut side: Vec<_> = (0..count).collect();
                side.shuffle(&mut self.rng);
                side.truncate(self.rng.random_range(1..=count / 2));
                match fault {
                    Fault::Split => side = (1..count).step_by(2).collect(),
                    Fault::CutOff => side = vec![one],
                    _ => {}
                }
                self.cut_off(&side).await?;
                let cut_us = now_us();
                match fault {
                    Fault::Partition => self.idle(3000..12_000).await,
                    _ if side.len() == 1 && outage >= cut_off::PROBE_TIME => {
                        let (link, early) = (&self.nodes[side[0]].link, self.first_slot - 10);
                        let probe = cut_off::probe(link, early, &mut self.findings);
                        tokio::join!(probe, sleep(outage));
                    }
                    _ => sleep(outage).await,
                }
                self.heal().await?;
                self.partitions.push(Partition { time: from_us..now_us(), cut_us, side });
            }
        }
        for node in hit.clone() {
            self.nodes[node].wait(false).await?;
        }
        for node in hit {
            self.nodes[node].wait(true).await?;
            self.nodes[node].record.disturbed.push(from_us..now_us());
        }
        let scenario = &self.setup.scenario;
        let changed = wipes.contains(&fault) || matches!(fault, Fault::RollBack | Fault::Outage);
        if changed && !scenario.one_consumer && scenario.sets_per_block <= SMALL_BLOCK_SETS {
            self.add_consumer(one, Role::Latecomer);
        }
        Ok(())
    }

    pub async fn idle(&mut self, ms: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.rng.random_range(ms))).await;
    }

    pub fn start(&mut self, node: usize, disk: Disk) -> Result<()> {
        self.nodes[node].start(disk)?;
        if self.nodes.len() > 1 && !self.setup.scenario.one_consumer {
            self.add_consumer(node, Role::Newcomer);
        }
        Ok(())
    }

    /// Waits for the prompt consumer to get what is logged now. On a busy disk it may be far behind.
    async fn let_prompt_read(&mut self, node: usize) {
        let (link, since_us) = (self.nodes[node].link.clone(), now_us());
        let Some(log) = link.status().await.and_then(|status| status.log) else { return };
        while link.prompt.lock().last_seq + 1 < log.next_seq && now_us() < since_us + 30 * SECOND {
            self.idle(20..21).await;
        }
        let late_ms = (now_us() - since_us) / MS;
        self.findings.figures.extend(
            (late_ms > 2000).then(|| format!("node {node}'s consumer was {late_ms} ms behind")),
        );
    }

    async fn erase(&mut self, node: usize) -> Result<()> {
        self.nodes[node].stop(SIGKILL, &mut self.findings).await?;
        Ok(fs::remove_dir_all(&self.nodes[node].data)?)
    }

    async fn wipe(&mut self, node: usize) -> Result<()> {
        self.erase(node).await?;
        self.start(node, Disk::Empty)
    }

    async fn wipe_and_root(&mut self, node: usize) -> Result<()> {
        self.wipe(node).await?;
        self.nodes[node].wait(false).await?;
        let mut host = self.nodes[node].link.client();
        host.set_root(SetRootRequest { slot: Some(self.first_slot) }).await?;
        self.add_consumer(node, Role::Rooted);
        self.nodes[node].wait(true).await?;
        sleep(Duration::from_micros(FILLING_US)).await;
        host.set_root(SetRootRequest { slot: None }).await?;
        Ok(())
    }

    /// The run is as likely to outlast a window as not. The next one has the right clock.
    async fn run_with_clock(&mut self, node: usize, disk: Disk, error_ms: i64) -> Result<()> {
        self.nodes[node].start_with_clock(disk, error_ms)?;
        self.nodes[node].wait(false).await?;
        self.idle(500..2 * self.setup.scenario.window_us() / MS).await;
        self.nodes[node].stop(SIGTERM, &mut self.findings).await?;
        self.start(node, Disk::Own)
    }

    async fn silence_hosts(&mut self, outage: Duration) -> Result<()> {
        // A node that has never been told a tip can't know the window.
        self.idle(1000..1001).await;
        self.nodes.iter().for_each(|node| node.link.host_is_silent.store(true, SeqCst));
        sleep(outage).await;
        Box::pin(self.inflict(Fault::Kill)).await?;
        self.idle(2000..2001).await;
        self.nodes.iter().for_each(|node| node.link.host_is_silent.store(false, SeqCst));
        Ok(())
    }

    async fn wipe_alone(&mut self, node: usize) -> Result<()> {
        self.cut_off(&[node]).await?;
        self.wipe(node).await?;
        self.nodes[node].run().began_cut_off = true;
        self.nodes[node].wait(false).await?;
        // Longer than a node takes to give up on silent peers.
        for _ in 0..12 {
            let link = &self.nodes[node].link;
            let refusal = link.subscribe(Start::Oldest(Oldest {})).await.err();
            let name = refusal.and_then(|status| trailer(&status, "keelway-error"));
            let status = link.status().await.map(|it| (it.ready, it.not_ready_reason));
            let kept = name.as_deref() == Some("catching_up")
                && status.as_ref().is_some_and(|(ready, why)| !ready && !why.is_empty());
            hold!(self.findings, "unready", kept, "lone node {node} gave {name:?}, {status:?}");
            self.idle(500..501).await;
        }
        let seed = self.setup.chain.key("node", node as u64).to_bytes().into();
        let request = SetIdentityRequest { seed, force: false };
        let refusal = self.nodes[node].link.client().set_identity(request).await.err();
        let name = refusal.and_then(|status| trailer(&status, "keelway-error"));
        let kept = name.as_deref() == Some("invalid");
        hold!(self.findings, "early-takeover", kept, "lone node {node} gave {name:?}");
        self.heal().await
    }

    async fn roll_back(&mut self, node: usize) -> Result<()> {
        let (data, snapshot) = (self.nodes[node].data.clone(), self.setup.folder.join("snapshot"));
        self.nodes[node].stop(SIGKILL, &mut self.findings).await?;
        copy(&data, &snapshot).await?;
        self.start(node, Disk::Own)?;
        self.nodes[node].wait(true).await?;
        self.idle(2000..4000).await;
        self.nodes[node].stop(SIGKILL, &mut self.findings).await?;
        fs::remove_dir_all(&data)?;
        fs::rename(snapshot, data)?;
        self.start(node, Disk::Snapshot)
    }

    async fn cut_off(&self, side: &[usize]) -> Result<()> {
        let addresses = |inside: bool| {
            let nodes = self.nodes.iter().filter(|node| side.contains(&node.number) == inside);
            nodes.map(|node| node.address.ip().to_string()).collect::<Vec<_>>().join(", ")
        };
        let (us, them, table) = (addresses(true), addresses(false), self.table());
        let rules = format!(
            "table ip {table} {{ chain cut {{ type filter hook input priority 0; \
             ip saddr {{ {us} }} ip daddr {{ {them} }} drop; \
             ip saddr {{ {them} }} ip daddr {{ {us} }} drop; }}; }}"
        );
        succeed(Command::new("nft").arg(rules)).await
    }

    async fn heal(&self) -> Result<()> {
        succeed(Command::new("nft").arg(format!("delete table ip {}", self.table()))).await
    }

    /// Scenarios that run at once must not heal each other's partitions.
    fn table(&self) -> String {
        format!("audit{}", self.nodes[0].first_address.ip()).replace('.', "_")
    }
}

pub async fn copy(from: &Path, to: &Path) -> Result<()> {
    succeed(Command::new("cp").arg("-a").args([from, to])).await
}

pub async fn succeed(command: &mut Command) -> Result<()> {
    let exit = command.status().await.with_context(|| format!("can't run {command:?}"))?;
    ensure!(exit.success(), "{command:?} failed: {exit}");
    Ok(())
}
