//! Fills a running node's disk, or puts another folder at its folder's path.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::signal::Signal::{SIGKILL, SIGTERM};
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_128;

use crate::consumer::Link;
use crate::faults::{copy, succeed};
use crate::findings::hold;
use crate::proto::{NodeStatus, StatusRequest};
use crate::record::{Disk, FullDisk};
use crate::run::Audit;
use crate::scenario::Fault;

/// How long a disk stays full for each of the two processes, and a folder covered.
const SPELL: Duration = Duration::from_secs(3);
/// At most two segments of 8 MiB, at 0.3 MB a second, with room to spare.
const PREPARED_ROOM_LASTS: Duration = Duration::from_secs(90);

/// A node first uses up the files that it had prepared, which can take a minute at this load. It has
/// failed to tell once it has logged nothing for 30 s, or if it goes on for much longer than that room allows.
async fn first_stalled_status(link: &Link) -> Option<NodeStatus> {
    let (deadline, mut next_seq) = (Instant::now() + PREPARED_ROOM_LASTS, 0);
    while Instant::now() < deadline {
        let has_news =
            |it: &NodeStatus| it.log.is_some_and(|log| log.disk_stalled || log.next_seq > next_seq);
        let status = link.wait_for(has_news).await.ok()?;
        if status.log?.disk_stalled {
            return Some(status);
        }
        next_seq = status.log?.next_seq;
    }
    None
}

impl Audit {
    /// The disks that can be filled. Each is in memory, and twice the log's limit, so no log is above its floor.
    fn disks(&self) -> impl Iterator<Item = &Path> {
        let nodes = self.nodes.iter().filter(|_| self.setup.scenario.has(Fault::FullDisk));
        nodes.filter_map(|node| node.data.parent())
    }

    pub async fn mount_disks(&self) -> Result<()> {
        let size = format!("size={}m", 2 * self.setup.scenario.log_limit_mib);
        for disk in self.disks() {
            fs::create_dir(disk)?;
            succeed(Command::new("mount").args(["-t", "tmpfs", "-o", &size, "none"]).arg(disk))
                .await?;
        }
        Ok(())
    }

    /// Leaves a copy of each, to be read after a failure.
    pub async fn unmount_disks(&self) -> Result<()> {
        for disk in self.disks() {
            // A node that was left running may remove a file meanwhile.
            copy(disk, &disk.with_extension("copy")).await.ok();
            succeed(Command::new("umount").arg("--lazy").arg(disk)).await?;
        }
        Ok(())
    }

    pub async fn fill_disk(&mut self, node: usize) -> Result<()> {
        let link = self.nodes[node].link.clone();
        let log = |status: NodeStatus| status.log.unwrap_or_default();
        let before = log(link.wait_for(|_| true).await?);
        let path = self.nodes[node].data.with_file_name("ballast");
        let mut ballast = File::create(&path)?;
        // Like a real program, it takes each byte that the node frees.
        let filling = tokio::spawn(async move {
            loop {
                tokio::task::block_in_place(|| while ballast.write_all(&[0; 1 << 16]).is_ok() {});
                sleep(Duration::from_millis(5)).await;
            }
        });
        let stalled = first_stalled_status(&link).await;
        sleep(SPELL).await;
        self.nodes[node].stop(SIGKILL, &mut self.findings).await?;
        self.start(node, Disk::Own)?;
        sleep(SPELL).await;
        filling.abort();
        filling.await.ok();
        fs::remove_file(path)?;
        self.nodes[node].wait(true).await?;
        let after = log(link.wait_for(|_| true).await?);
        self.nodes[node].record.full_disks.push(FullDisk { stalled, before, after });
        Ok(())
    }

    /// The other folder holds a copy of the log, whose files have the names that the node uses.
    pub async fn cover_folder(&mut self, node: usize, fault: Fault) -> Result<()> {
        let data = self.nodes[node].data.clone();
        let [other, aside] = ["other", "aside"].map(|it| data.with_extension(it));
        self.nodes[node].stop(SIGKILL, &mut self.findings).await?;
        copy(&data, &other).await?;
        fs::remove_file(other.join("api.sock")).ok();
        let before = contents(&other)?;
        self.start(node, Disk::Own)?;
        self.nodes[node].wait(true).await?;
        // Its socket will be out of reach.
        let mut host = self.nodes[node].link.client();
        host.status(StatusRequest {}).await?;

        if fault == Fault::MountOver {
            succeed(Command::new("mount").arg("--bind").args([&other, &data])).await?;
        } else {
            fs::rename(&data, &aside)?;
            fs::rename(&other, &data)?;
        }
        sleep(SPELL).await;
        let said_so = timeout(3 * SPELL, async {
            while host.status(StatusRequest {}).await?.into_inner().ready {
                sleep(Duration::from_millis(100)).await;
            }
            anyhow::Ok(())
        });
        let said_so = said_so
            .await
            .context("it still says that it is ready")
            .flatten()
            .map_err(|it| it.to_string());
        hold!(self.findings, "own-folder", said_so.is_ok(), "node {node}: {said_so:?}");
        self.nodes[node].stop(SIGTERM, &mut self.findings).await?;
        if fault == Fault::MountOver {
            succeed(Command::new("umount").arg("--lazy").arg(&data)).await?;
        } else {
            fs::rename(&data, &other)?;
            fs::rename(&aside, &data)?;
        }

        let after = contents(&other)?;
        let mut files = before.keys().chain(after.keys());
        let changed = files.find(|&it| before.get(it) != after.get(it));
        hold!(self.findings, "own-folder", changed.is_none(), "node {node} changed {changed:?}");
        fs::remove_dir_all(other)?;
        self.start(node, Disk::Own)
    }
}

/// A hash of each file under the folder. That of anything else is 0.
fn contents(folder: &Path) -> Result<BTreeMap<PathBuf, u128>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() {
            files.extend(contents(&path)?);
        }
        let hash = if path.is_file() { xxh3_128(&fs::read(&path)?) } else { 0 };
        files.insert(path, hash);
    }
    Ok(files)
}
