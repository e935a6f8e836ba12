//! Runs a cluster of the model on real nodes, and prints the model's figures as measured.
//!
//! ```sh
//! keelway-model third-withholds --nodes 60 --block-bytes 500kB --layout > cluster.json
//! keelway-spread cluster.json target/release/keelway
//! ```

mod faults;
mod links;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use bytes::Bytes;
use clap::Parser;
use keelway_client::{Client, Kind, Start};
use keelway_fragment::{BlockEncoder, BlockPlan, Fragment, Root, Schedule, Shape};
use keelway_signature::Keypair;
use serde_json::{Value, json};
use tokio::time::{sleep_until, timeout_at};

use crate::faults::Faults;
use crate::links::Links;

const CHAIN_VERSION: u16 = 4242;
/// The chain has had so many rounds before the first block.
const ROUNDS_BEFORE: u32 = 1000;
/// A block is missing if it has not come this long after the last slot.
const SETTLE: Duration = Duration::from_secs(4);
/// The nodes must be ready this long before the first slot.
const READY_BEFORE: Duration = Duration::from_millis(400);
const QUORUM: f64 = 0.8;

/// Time how blocks spread among real nodes, each in a network namespace. Needs root and `ip`
#[derive(Parser)]
struct Options {
    /// What `keelway-model CASE --layout` printed. Faulty nodes pass on no fragment, but still serve repair
    layout: PathBuf,
    /// Builds of `keelway`, which the nodes take in turn
    #[arg(required = true)]
    programs: Vec<PathBuf>,
    /// The nodes' time to start and find each other
    #[arg(long, default_value_t = 10)]
    warm_up_s: u64,
    /// Where the logs go
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
    /// Submit each block at its slot's start, and not evenly over the slot
    #[arg(long)]
    at_once: bool,
    #[command(flatten)]
    faults: Faults,
}

#[derive(serde::Deserialize)]
struct Layout {
    nodes: Vec<Node>,
    /// One way, by place.
    delays_ms: Vec<Vec<f64>>,
    /// By slot.
    leaders: Vec<usize>,
    block_bytes: Vec<usize>,
    proposers: usize,
    slot_ms: u64,
    loss_percent: f64,
    /// Whether the faulty nodes still send to the leader.
    faulty_echo: bool,
    #[serde(skip)]
    faults: Faults,
}

#[derive(serde::Deserialize)]
struct Node {
    stake: u64,
    place: usize,
    upload_mbit: u64,
    #[serde(rename = "is_faulty")]
    withholds: bool,
}

impl Layout {
    fn first_slot(&self) -> u64 {
        u64::from(ROUNDS_BEFORE) * self.proposers as u64
    }

    fn round(&self) -> Duration {
        Duration::from_millis(self.slot_ms)
    }

    /// How long after the first block's slot that of another starts.
    fn start_of(&self, block: usize) -> Duration {
        self.round() * (block / self.proposers) as u32
    }

    fn is_withheld(&self, from: usize, to: usize, block: usize) -> bool {
        let is_echo = self.faulty_echo && self.leaders.get(block) == Some(&to);
        self.nodes[from].withholds && self.counts_block(block) && !is_echo
    }

    fn delay(&self, from: usize, to: usize) -> Duration {
        if self.is_inside_rack(from, to) {
            return Duration::ZERO;
        }
        Duration::from_secs_f64(self.delays_ms[self.nodes[from].place][self.nodes[to].place] / 1e3)
    }
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Starts a node from a thread that never ends, since the kernel kills the node when that thread goes.
fn start_node(node: usize, mut command: Command) -> anyhow::Result<(Running, std::fs::File)> {
    let (started, result) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        _ = started.send(links::enter(node).and_then(|link| Ok((Running(command.spawn()?), link))));
        loop {
            std::thread::park();
        }
    });
    result.recv()?
}

fn node_command(program: &Path, folder: &Path, node: usize, chain: &str) -> Command {
    // `setpriv` ends the node with this process, however that ends.
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL"]).arg(program).current_dir(folder);
    let flags = format!(
        "run --listen {}:8002 --identity {node}.key --data-dir {node} --peers peers --schedule schedule.json \
         {chain} --owners 1 --log-limit 256MiB --log-level error",
        links::address(node),
    );
    command.args(flags.split_whitespace());
    command
}

/// A block's id, and the fragments of each set.
type Block = (Root, Vec<Vec<Bytes>>);

fn sign(layout: &Layout, keys: &[Keypair]) -> Vec<Block> {
    let (mut parents, parent_offset) = (vec![[1; 32]; layout.proposers], layout.proposers as u16);
    let block = |(number, &leader): (usize, &usize)| {
        let (slot, parent) =
            (layout.first_slot() + number as u64, &mut parents[number % layout.proposers]);
        let plan =
            BlockPlan { chain_version: CHAIN_VERSION, slot, parent_offset, parent_id: *parent };
        let bytes = Vec::from_iter(rand::random_iter::<u8>().take(layout.block_bytes[number]));
        let sets =
            Vec::from_iter(BlockEncoder::new(plan).finish(&keys[leader], Shape::STANDARD, &bytes));
        *parent = sets[sets.len() - 1].root;
        (
            *parent,
            sets.into_iter()
                .map(|set| set.fragments.into_iter().map(Into::into).collect())
                .collect(),
        )
    };
    layout.leaders.iter().enumerate().map(block).collect()
}

/// Submits the sets evenly over `length`, and returns when it sent the last.
async fn lead(
    client: Client,
    sets: Vec<Vec<Bytes>>,
    start: Instant,
    length: Duration,
) -> anyhow::Result<Instant> {
    let mut sent_at = start;
    for (number, set) in (0..).zip(&sets) {
        sleep_until((start + length * number / sets.len() as u32).into()).await;
        sent_at = Instant::now();
        client.submit_fragments(set).await?;
    }
    Ok(sent_at)
}

/// When each block came, by its id.
async fn consume(client: Client, blocks: usize, end: Instant) -> HashMap<Vec<u8>, Instant> {
    let (mut events, mut came) = (client.subscribe(Start::Oldest), HashMap::new());
    while came.len() < blocks
        && let Ok(Ok(event)) = timeout_at(end.into(), events.next()).await
    {
        if let Some(Kind::Block(block)) = event.kind {
            came.insert(block.id.to_vec(), Instant::now());
        }
    }
    came
}

fn percentiles(mut times: Vec<f64>) -> Value {
    times.sort_by(f64::total_cmp);
    let at = |share| times.get((times.len().saturating_sub(1) as f64 * share) as usize);
    let ms = |share| at(share).map(|ms| (ms * 10.0).round() / 10.0);
    json!({"p50": ms(0.5), "p90": ms(0.9), "p99": ms(0.99), "max": ms(1.0)})
}

/// `spread_ms` is by slot and node, and counts from the slot's `last_send_ms`.
fn report(layout: &Layout, last_send_ms: &[f64], spread_ms: &[Vec<f64>]) -> Value {
    let honest = || (0..layout.nodes.len()).filter(|&node| layout.counts_node(node));
    let blocks = || (0..spread_ms.len()).filter(|&block| layout.counts_block(block));
    let excess = |slot: usize, node: usize| {
        spread_ms[slot][node] - layout.delay(layout.leaders[slot], node).as_secs_f64() * 1e3
    };
    let quorum = |times: &Vec<f64>| {
        let mut nodes =
            Vec::from_iter(honest().map(|it| (times[it], layout.nodes[it].stake as f64)));
        nodes.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut left = QUORUM * nodes.iter().map(|it| it.1).sum::<f64>();
        nodes.iter().find(|it| (left -= it.1, left <= 0.0).1).map_or(f64::INFINITY, |it| it.0)
    };
    let of_slot = |slot| {
        honest().filter(move |&it| it != layout.leaders[slot]).map(move |it| excess(slot, it))
    };
    let all = Vec::from_iter(blocks().flat_map(of_slot));
    let next = layout.leaders.iter().zip(&layout.leaders[layout.proposers..]);
    let turns = next.enumerate().filter(|(_, pair)| pair.0 != pair.1);
    let round_excess = |first: usize| {
        let quorum_by = |spread_ms: &dyn Fn(usize, usize) -> f64| {
            let slots = || first..first + layout.proposers;
            let at =
                |node| slots().map(|it| last_send_ms[it] + spread_ms(it, node)).fold(0.0, f64::max);
            quorum(&(0..layout.nodes.len()).map(at).collect())
        };
        quorum_by(&|slot, node| spread_ms[slot][node])
            - quorum_by(&|slot, node| layout.delay(layout.leaders[slot], node).as_secs_f64() * 1e3)
    };
    json!({
        "missing": all.iter().filter(|ms| ms.is_infinite()).count(),
        "blocks": blocks().count(),
        "blocks_that_nobody_got": blocks().filter(|&it| of_slot(it).all(f64::is_infinite)).count(),
        "ms": percentiles(all),
        "round_ms": percentiles(blocks().step_by(layout.proposers).map(round_excess).collect()),
        "quorum_ms": percentiles(blocks().map(|it| quorum(&spread_ms[it])).collect()),
        "next_leader_ms": percentiles(turns.map(|(slot, pair)| excess(slot, *pair.1)).collect()),
    })
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let mut layout: Layout = serde_json::from_slice(&std::fs::read(&options.layout)?)?;
    layout.set_faults(options.faults);
    let layout = Arc::new(layout);
    let temporary = tempfile::tempdir_in(&options.dir)?;
    let (folder, keys) =
        (temporary.path(), Vec::from_iter(layout.nodes.iter().map(|_| Keypair::generate())));
    let mut peers = String::new();
    for (number, (Node { stake, upload_mbit, .. }, key)) in
        layout.nodes.iter().zip(&keys).enumerate()
    {
        key.write_new(folder.join(format!("{number}.key")))?;
        peers += &format!(
            "{} {}:8002 {stake} upload={upload_mbit}Mbit\n",
            key.public(),
            links::address(number)
        );
    }
    std::fs::write(folder.join("peers"), peers)?;
    let (idle, slots) =
        (Keypair::generate().public(), 0..2 * layout.first_slot() + layout.leaders.len() as u64);
    let leader = |slot: u64| layout.leaders.get(slot.checked_sub(layout.first_slot())? as usize);
    let schedule = slots.map(|slot| (slot, leader(slot).map_or(idle, |&it| keys[it].public())));
    Schedule::from_leaders(schedule).write_file(folder.join("schedule.json"))?;
    let (ids, blocks): (Vec<_>, Vec<_>) = sign(&layout, &keys).into_iter().unzip();

    let warm_up = Duration::from_secs(options.warm_up_s);
    let (start, genesis) = (
        Instant::now() + warm_up,
        SystemTime::UNIX_EPOCH.elapsed()? + warm_up - layout.round() * ROUNDS_BEFORE,
    );
    let mut chain = format!(
        "--chain-version {CHAIN_VERSION} --genesis-unix-ms {} --slot-ms {}",
        genesis.as_millis(),
        layout.slot_ms
    );
    // 0.7.0 knows no such flag.
    if layout.proposers > 1 {
        chain += &format!(" --proposers {}", layout.proposers);
    }
    let started = (0..keys.len()).zip(options.programs.iter().cycle()).map(|(node, program)| {
        start_node(node, node_command(&program.canonicalize()?, folder, node, &chain))
    });
    let (_nodes, devices): (Vec<_>, Vec<_>) = started.collect::<anyhow::Result<_>>()?;
    let last_set =
        |sets: &Vec<Vec<Bytes>>| Some(Fragment::parse(&sets.last()?[0], CHAIN_VERSION).ok()?.key());
    let last_blocks = (0..blocks.len()).filter(|&it| layout.is_last(it));
    let last_sets = last_blocks.filter_map(|it| last_set(&blocks[it])).collect();
    let links = Links::start(layout.clone(), devices, last_sets)?;
    let clients =
        Vec::from_iter((0..keys.len()).map(|it| Client::for_data_dir(folder.join(it.to_string()))));
    sleep_until((start - READY_BEFORE).into()).await;
    for (node, client) in clients.iter().enumerate() {
        ensure!(client.status().await?.ready, "node {node} is not ready; raise --warm-up-s");
    }

    let (count, end) = (blocks.len(), start + layout.start_of(blocks.len()) + SETTLE);
    let fragments: usize = blocks.iter().flatten().map(Vec::len).sum();
    let consumers =
        Vec::from_iter(clients.iter().map(|it| tokio::spawn(consume(it.clone(), count, end))));
    let length = if options.at_once { Duration::ZERO } else { layout.round() };
    let leaders = blocks.into_iter().enumerate().map(|(slot, sets)| {
        let client = clients[layout.leaders[slot]].clone();
        tokio::spawn(lead(client, sets, start + layout.start_of(slot), length))
    });
    let bytes_before = links.sent_bytes.load(Relaxed);
    let (mut sent_at, mut came) = (Vec::new(), Vec::new());
    for leader in Vec::from_iter(leaders) {
        sent_at.push(leader.await?.context("a leader's node refused its block")?);
    }
    for consumer in consumers {
        came.push(consumer.await?);
    }
    let last_send_ms = Vec::from_iter(sent_at.iter().map(|&at| (at - start).as_secs_f64() * 1e3));
    let spread_ms = ids.iter().zip(sent_at).map(|(id, sent_at)| {
        let ms = |at: &Instant| (*at - sent_at).as_secs_f64() * 1e3;
        Vec::from_iter(came.iter().map(|it| it.get(&id[..]).map_or(f64::INFINITY, ms)))
    });
    let mut report = report(&layout, &last_send_ms, &Vec::from_iter(spread_ms));
    let per_data_fragment =
        links.fragments.load(Relaxed) as f64 / (fragments / 2 * keys.len()) as f64;
    let [packets, late] = links.handed_over.each_ref().map(|it| it.load(Relaxed) as f64);
    report["bytes_per_byte"] = ((per_data_fragment * 100.0).round() / 100.0).into();
    let received = layout.block_bytes.iter().sum::<usize>() * (keys.len() - 1);
    let cost = (links.sent_bytes.load(Relaxed) - bytes_before) as f64 / received as f64;
    report["cost"] = ((cost * 100.0).round() / 100.0).into();
    report["rig_late_percent"] = ((late / packets * 1e4).round() / 100.0).into();
    println!("{report}");
    Ok(())
}
