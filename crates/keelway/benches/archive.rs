//! Restarts a node whose log is an archive, and looks up old slots in it.
//!
//! ```sh
//! cargo bench -p keelway --bench archive -- DIR slots 1000000
//! cargo bench -p keelway --bench archive -- DIR segments 1000000
//! ```
//!
//! `slots` has a node log that many small blocks, with one slot in twenty skipped: about 1 GB in DIR.
//! `segments` makes the folder of a log that has as many files, which at full load is 33 TB. Only its
//! first and last are real, and the rest are small and sparse, so it times the start alone.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use keelway_client::{Client, HistoryItem, Kind, Start};
use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Schedule, Shape};
use keelway_ledger::{Checkpoint, LOG_FOLDER};
use keelway_log::{Disk, Log, Options, SimDisk};
use keelway_types::Record;
use rand::{Rng, SeedableRng};

const CHAIN: u16 = 7;
const RESTARTS: usize = 5;
const LOOK_UPS: usize = 200;
const SLOTS_PER_SUBMISSION: usize = 128;
const EPOCH_SLOTS: u64 = 432_000;
/// A node keeps its log within its disk, and would trim files of full size.
const STAND_IN_BYTES: u64 = 8 << 10;

fn leader() -> Keypair {
    Keypair::from_seed([1; 32])
}

fn is_skipped(slot: u64) -> bool {
    slot % 20 == 7
}

fn bytes_of(slot: u64) -> Vec<u8> {
    slot.to_le_bytes().repeat(8)
}

struct Node {
    process: Child,
    client: Client,
}

impl Node {
    /// Starts a node at its smallest memory limit, and waits until it has given a consumer a batch.
    async fn start(
        folder: &Path,
        slots: std::ops::Range<u64>,
        tip: u64,
    ) -> Result<(Self, Duration)> {
        let key = leader().public();
        Schedule::from_leaders(slots.map(|slot| (slot, key)))
            .write_file(folder.join("schedule"))?;
        let words = "run --listen 127.0.0.1:0 --schedule schedule --chain-version 7 --tip host \
                     --genesis-unix-ms 0 --data-dir data --log-limit 100TiB --memory-limit 256MiB";
        let mut command = Command::new(env!("CARGO_BIN_EXE_keelway"));
        command.current_dir(folder).args(words.split_whitespace()).stderr(Stdio::null());
        let began = Instant::now();
        let mut node =
            Self { process: command.spawn()?, client: Client::for_data_dir(folder.join("data")) };
        while node.client.set_tip(Some(tip)).await.is_err() {
            ensure!(node.process.try_wait()?.is_none(), "the node did not start");
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        node.client.subscribe(Start::Live).next_batch().await?;
        Ok((node, began.elapsed()))
    }

    fn peak_mib(&self) -> Result<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        let line =
            status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no VmHWM")?;
        Ok(line.trim_end_matches("kB").trim().parse::<u64>()? >> 10)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

async fn log_slots(folder: &Path, count: u64) -> Result<()> {
    let (node, _) = Node::start(folder, 0..count + 1, 1).await?;
    let mut events = node.client.subscribe(Start::Oldest);
    let (leader, mut parent) = (leader(), (0, [0; 32]));
    let slots: Vec<u64> = (1..=count).filter(|&slot| !is_skipped(slot)).collect();
    for slots in slots.chunks(SLOTS_PER_SUBMISSION) {
        let mut fragments = Vec::new();
        for &slot in slots {
            let (parent_offset, parent_id) = ((slot - parent.0) as u16, parent.1);
            let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset, parent_id };
            for set in
                BlockEncoder::new(plan).finish(&leader, Shape { k: 1, m: 1 }, &bytes_of(slot))
            {
                parent = (slot, set.root);
                fragments.extend(set.fragments.into_iter().map(Bytes::from));
            }
        }
        node.client.set_tip(Some(parent.0)).await?;
        node.client.submit_fragments(&fragments).await?;
        let mut blocks = 0;
        while blocks < slots.len() {
            match events.next().await?.kind {
                Some(Kind::Block(_)) => blocks += 1,
                Some(Kind::Range(_)) => {}
                other => bail!("{other:?}"),
            }
        }
    }
    // Lets the slots that have left the window close.
    tokio::time::sleep(Duration::from_secs(1)).await;
    Ok(())
}

/// Checks the history of these slots, and returns how long it took.
async fn history(client: &Client, first: u64, last: u64) -> Result<Duration> {
    let began = Instant::now();
    let mut history = client.history(first, last).await?;
    for slot in (first..=last).filter(|&slot| !is_skipped(slot)) {
        let Some(HistoryItem::Block(fetched)) = history.next().await? else {
            bail!("no slot {slot}")
        };
        ensure!((fetched.block.slot, fetched.pieces.concat()) == (slot, bytes_of(slot)));
    }
    ensure!(history.next().await?.is_none());
    Ok(began.elapsed())
}

async fn look_up(node: &Node, count: u64) -> Result<()> {
    let (mut rng, mut times) = (rand::rngs::StdRng::seed_from_u64(1), Vec::new());
    for _ in 0..LOOK_UPS {
        let slot = rng.random_range(1..count - 1);
        times.push(history(&node.client, slot, slot).await?);
    }
    times.sort_unstable();
    println!(
        "one old slot: median {:.1?}, longest {:.1?}",
        times[LOOK_UPS / 2],
        times[LOOK_UPS - 1]
    );
    let last = (count - 2).min(100_000);
    println!("slots 1 to {last}: {:.1?}", history(&node.client, 1, last).await?);
    Ok(())
}

/// A log in memory is rolled on that far, which on a disk would take an hour.
fn make_segments(folder: &Path, count: u64) -> Result<()> {
    let (disk, folder) = (SimDisk::new(1), folder.join("data").join(LOG_FOLDER));
    std::fs::create_dir_all(&folder)?;
    let options = Options { segment_bytes: 8 << 10, ..Options::new(CHAIN, 64 << 10) };
    let mut log = Log::open(Arc::new(disk.clone()), options)?;
    let checkpoint = Bytes::from(borsh::to_vec(&Checkpoint::default())?);
    for segment in 0..count {
        File::create(folder.join(format!("{segment:010}.segment")))?.set_len(STAND_IN_BYTES)?;
        log.start_segment(checkpoint.clone());
        log.append(&Record::Stopped.encode(), Bytes::new());
        log.commit()?;
        log.trim_through(segment.saturating_sub(4))?;
        if segment == 0 || segment == count - 1 {
            let mut names = Vec::new();
            disk.list(&mut |name| names.push(name.to_owned()))?;
            let spare = format!("{:010}.segment", segment + 1);
            for name in names.into_iter().filter(|name| *name != spare) {
                let bytes = disk.open(&name)?.read(0, disk.size_of(&name)? as usize)?;
                File::create(folder.join(name))?.write_all_at(&bytes, 0)?;
            }
        }
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let words: Vec<_> = std::env::args().skip(1).filter(|word| word != "--bench").collect();
    let [folder, kind, count] = &words[..] else {
        println!("usage: archive DIR slots|segments COUNT");
        return Ok(());
    };
    let (folder, count) = (tempfile::tempdir_in(folder)?, count.parse()?);
    let (folder, began) = (folder.path(), Instant::now());
    match &**kind {
        "slots" => log_slots(folder, count).await?,
        _ => make_segments(folder, count)?,
    }
    println!("{count} {kind} made in {:.0?}", began.elapsed());
    for run in 1..=RESTARTS {
        let epoch = count.saturating_sub(EPOCH_SLOTS)..count + 1;
        let (node, time) = Node::start(folder, epoch, count).await?;
        if run == RESTARTS && kind == "slots" {
            look_up(&node, count).await?;
        } else {
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
        // The status has the log's size as of its last commit, and a new root makes one.
        node.client.set_root(Some(count - run as u64)).await?;
        tokio::time::sleep(Duration::from_secs(1)).await;
        let log_bytes = node.client.status().await?.log.unwrap_or_default().bytes;
        let (mib, log_mib) = (node.peak_mib()?, log_bytes >> 20);
        println!(
            "restart {run}: serving after {time:.2?}; peak memory {mib} MiB; log {log_mib} MiB"
        );
    }
    Ok(())
}
