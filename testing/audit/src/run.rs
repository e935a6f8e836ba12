//! One audit on this machine: calm, faults, calm, probes, and then the check of the record.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, atomic::Ordering::SeqCst};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use nix::sys::signal::Signal::SIGTERM;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};
use tokio::time::{sleep, timeout};

use crate::consumer::{self, Link};
use crate::fill::{self, Filler, Roamer};
use crate::findings::{Findings, hold};
use crate::leader::{Chain, base58};
use crate::node::{Node, Setup};
use crate::proto::event::Kind;
use crate::proto::subscribe_request::{Oldest, Start};
use crate::record::{
    Disk, Following, Given, Life, Partition, Piece, Place, Record, Role, SECOND, Seen, Sent, now_us,
};
use crate::scenario::{Fault, Name, SEARCH_US, Scenario};
use crate::traffic::Traffic;
use crate::wire::CHAIN_VERSION;
use crate::{check, fetcher, follower, host, probes};

/// With larger blocks, further consumers would take the cores that the load needs.
pub const SMALL_BLOCK_SETS: usize = 100;

pub struct Audit {
    pub setup: Arc<Setup>,
    pub nodes: Vec<Node>,
    pub rng: SmallRng,
    pub findings: Findings,
    /// When a paused node was flooded, and how many packets the kernel then dropped.
    pub flood: Option<(u64, u64)>,
    pub partitions: Vec<Partition>,
    /// No leader signs an earlier slot.
    pub first_slot: u64,
    /// Each with its node, unless it is a nomad.
    consumers: Vec<(Option<usize>, JoinHandle<Vec<Life>>)>,
    /// One for each node, where the logs hold the whole run.
    fillers: Vec<Filler>,
    pub roamer: Option<Roamer>,
    followers: Vec<tokio::task::JoinHandle<Following>>,
    /// What has been signed, while the traffic runs.
    pub sent: Arc<Mutex<Sent>>,
}

/// Prints the findings, and says whether every promise was kept. If not, the folder stays.
pub async fn audit(
    name: Name,
    scenario: Scenario,
    keelway: PathBuf,
    older: Option<PathBuf>,
    seed: u64,
    under: &Path,
) -> Result<bool> {
    let mut folder = tempfile::Builder::new().prefix("keelway-audit-").tempdir_in(under)?;
    let chain = Chain { one_early_leader: scenario.forks, ..Chain::in_progress(seed) };
    let setup = Arc::new(Setup { keelway, folder: folder.path().into(), chain, scenario });
    let mut audit = Audit::new(&setup, older)?;
    let mut sent = Sent::default();
    let outcome = audit.drive(&mut sent).await;
    audit.findings.note("keeps-running", outcome.as_ref().err().map(|it| format!("{it:#}")));
    let (fillers, roamer) = (std::mem::take(&mut audit.fillers), audit.roamer.take());
    audit.unmount_disks().await?;
    let (record, mut findings) = audit.finish(sent).await;
    if outcome.is_ok() {
        for ((number, node), filler) in record.nodes.iter().enumerate().zip(fillers) {
            let (who, owed) = (format!("node {number}'s fill"), node.prompt().whole_blocks());
            let events = filler.finish(&mut findings).await?;
            fill::check(&who, &events, &record.sent, owed.into_keys(), &mut findings);
        }
        if let Some(roamer) = roamer {
            // It may have been away while an earlier log had other blocks.
            let owed = check::in_last_log(&record.nodes[0])
                .map(|it| it.0)
                .collect::<BTreeSet<_>>()
                .into_iter();
            let events = roamer.finish(&mut findings).await?;
            fill::check("the roaming fill", &events, &record.sent, owed, &mut findings);
        }
        check::all(&record, &setup.scenario, &mut findings);
        probes::verify_proofs(&setup, &record, &mut findings).await?;
    }
    let passed = findings.report(&format!("{name:?}, seed {seed}"));
    if !passed {
        folder.disable_cleanup(true);
        write_record(&record, &setup.folder.join("record.txt"))?;
        println!("The record and the nodes' files are in {}", setup.folder.display());
    }
    Ok(passed)
}

impl Audit {
    fn new(setup: &Arc<Setup>, older: Option<PathBuf>) -> Result<Self> {
        let keelway = older.unwrap_or_else(|| setup.keelway.clone());
        let first_setup = Arc::new(Setup { keelway, ..Setup::clone(setup) });
        setup.chain.write_schedule(&setup.schedule())?;
        // Loopback addresses of its own keep audits that run at once apart.
        let [a, b] = [rand::random_range(1..255), rand::random()];
        let (mut nodes, mut peers) = (Vec::new(), String::new());
        for number in 0..setup.scenario.nodes {
            let address = SocketAddr::from(([127, a, b, number as u8 + 1], 7117));
            let key = setup.chain.key("node", number as u64);
            let identity = setup.folder.join(format!("identity{number}.json"));
            let mut file =
                File::options().write(true).create_new(true).mode(0o600).open(identity)?;
            write!(file, "{:?}", key.to_keypair_bytes())?;
            if setup.scenario.spare() != Some(number) {
                peers += &format!("{} {address} {}\n", base58(&key), 100 * (number + 1));
            }
            nodes.push(Node::new(&first_setup, number, address));
        }
        fs::write(setup.folder.join("peers.txt"), peers)?;
        Ok(Self {
            setup: setup.clone(),
            nodes,
            rng: SmallRng::seed_from_u64(setup.chain.seed),
            findings: Findings::default(),
            flood: None,
            partitions: Vec::new(),
            first_slot: setup.chain.slot_at(now_us()),
            consumers: Vec::new(),
            fillers: Vec::new(),
            roamer: None,
            followers: Vec::new(),
            sent: Arc::default(),
        })
    }

    pub fn add_consumer(&mut self, node: usize, role: Role) {
        let (chain, scenario) = (self.setup.chain, &self.setup.scenario);
        let from_slot = match role {
            // `oldest` would leave out blocks that the node has, but will trim next.
            Role::Newcomer => Some(chain.slot_at(now_us()) - scenario.window_behind),
            Role::Latecomer | Role::Rooted => Some(self.first_slot),
            _ => None,
        };
        let home = (role != Role::Nomad).then_some(node);
        let nodes = self.nodes.iter().filter(|it| home.is_none_or(|home| home == it.number));
        let links: Vec<_> = nodes.map(|node| node.link.clone()).collect();
        self.consumers.push((home, consumer::spawn(&links, role, from_slot, chain, scenario)));
    }

    /// Each node gets one with early ranges and one without, and one of each goes from node to node.
    fn add_followers(&mut self) {
        let links: Vec<_> = self.nodes.iter().map(|node| node.link.clone()).collect();
        for home in (0..links.len()).map(Some).chain([None]) {
            for early in [false, true] {
                let seed = self.setup.chain.seed + u64::from(early);
                let follower = follower::follow(links.clone(), home, early, self.first_slot, seed);
                self.followers.push(tokio::spawn(follower));
            }
        }
    }

    async fn drive(&mut self, sent: &mut Sent) -> Result<()> {
        let scenario = self.setup.scenario.clone();
        self.mount_disks().await?;
        self.nodes.iter_mut().try_for_each(|node| node.start(Disk::Empty))?;
        for node in &mut self.nodes {
            if scenario.host_sets_tip {
                tokio::spawn(host::set_tips(node.link.clone(), self.setup.chain));
            }
            node.wait(false).await?;
        }
        for node in 0..scenario.nodes {
            self.nodes[node].wait(true).await?;
            let roles = [Role::Prompt, Role::Fickle, Role::Sleeper, Role::Visitor];
            for role in roles.into_iter().filter(|&it| it == Role::Prompt || !scenario.one_consumer)
            {
                self.add_consumer(node, role);
            }
            if scenario.long_log {
                self.fillers.push(Filler::start(&self.setup, &self.nodes[node], self.first_slot)?);
            }
        }
        if scenario.long_log {
            self.roamer = Some(Roamer::start(&self.setup, &self.nodes, self.first_slot));
        }
        if !scenario.one_consumer && scenario.sets_per_block <= SMALL_BLOCK_SETS {
            self.add_consumer(0, Role::Nomad);
            self.add_followers();
        }
        let addresses = self.nodes.iter().map(|node| node.address).collect();
        let host = self.nodes[0].link.clone();
        let traffic = Traffic::start(self.setup.chain, &scenario, addresses, host)?;
        self.sent = traffic.sent();
        let fetchers = self.nodes.iter().filter(|_| scenario.fetches);
        let fetchers: Vec<_> = fetchers
            .map(|node| fetcher::Fetchers::start(&node.link, &self.setup, traffic.sent()))
            .collect();
        let outcome = self.disturb(&traffic).await;
        for (node, fetchers) in self.nodes.iter_mut().zip(fetchers) {
            node.record.fetches = fetchers.finish().await;
        }
        *sent = traffic.finish().await;
        outcome?;
        self.roamer.iter().for_each(Roamer::settle);
        if scenario.edges {
            self.try_edges(sent).await?;
        } else if scenario.sprawl {
            self.try_sprawl(sent).await?;
        } else if scenario.nodes == 1 {
            self.count_packets().await?;
        } else {
            self.fetch_by_id(sent).await;
        }
        if scenario.resubmits {
            self.resubmit(sent).await?;
        }
        let signed = Mutex::new(std::mem::take(sent));
        for node in 0..scenario.nodes {
            self.ask_history(node, &signed).await;
        }
        *sent = signed.into_inner();
        self.expect_refusal(CHAIN_VERSION).await?;
        self.settle(2 * scenario.window_us()).await;
        if let Some(last) = self.partitions.last() {
            sleep(Duration::from_micros((last.time.end + SEARCH_US).saturating_sub(now_us())))
                .await;
        }
        self.outlast_lost_slots().await;
        // A last start shows what the clean stop logged.
        self.inflict(Fault::Terminate).await?;
        self.settle(0).await;
        self.drain().await;
        for node in (0..scenario.nodes).rev() {
            self.nodes[node].stop(SIGTERM, &mut self.findings).await?;
            let has_whole_peers = scenario.long_log && scenario.spare().is_none() && node > 0;
            if node + 1 == scenario.nodes && has_whole_peers && !scenario.host_sets_tip {
                self.try_unscheduled(node, sent).await?;
            }
        }
        self.expect_refusal(CHAIN_VERSION + 1).await?;
        for node in &self.nodes {
            probes::verify_log(&self.setup, &node.data, &mut self.findings).await?;
        }
        if scenario.nodes == 1 {
            self.try_damage().await?;
        }
        Ok(())
    }

    async fn disturb(&mut self, traffic: &Traffic) -> Result<()> {
        let scenario = self.setup.scenario.clone();
        let calm_ms = scenario.calm_s * 1000 / scenario.shorten as u64;
        let calm_ms = calm_ms..calm_ms + 1;
        let repeated = scenario
            .faults
            .iter()
            .flat_map(|&(fault, count)| vec![fault; count.div_ceil(scenario.shorten)]);
        let mut faults: Vec<_> = repeated.collect();
        faults.shuffle(&mut self.rng);
        // Only a clean stop obliges the node to list the sets that it held in the calm.
        faults.insert(0, Fault::Terminate);
        self.idle(calm_ms.clone()).await;
        let mut done = BTreeMap::<_, usize>::new();
        for fault in faults {
            self.inflict(fault).await?;
            if scenario.long_log && fault == Fault::Replace {
                for node in 0..scenario.nodes {
                    self.ask_history(node, &traffic.sent()).await;
                }
            }
            *done.entry(fault).or_default() += 1;
            self.idle(0..2 * scenario.mean_fault_gap_ms).await;
        }
        self.findings.figures.push(format!("faults: {done:?}"));
        traffic.only_honest();
        self.idle(calm_ms).await;
        Ok(())
    }

    /// A slow consumer can have slots open from an earlier log. A node ends those only once it has run
    /// for a window's length, and the prompt consumer may have none to wait for.
    async fn outlast_lost_slots(&self) {
        for runs in self.nodes.iter().map(|node| &node.record.runs) {
            let changed = runs[1..].iter().any(|run| run.disk != Disk::Own);
            let Some(up_us) = runs.last().and_then(|run| run.up_us).filter(|_| changed) else {
                continue;
            };
            let due_us = up_us + self.setup.scenario.window_us() + 2 * SECOND;
            sleep(Duration::from_micros(due_us.saturating_sub(now_us()))).await;
        }
    }

    async fn settle(&mut self, expiry_us: u64) {
        for node in &self.nodes {
            settle(&node.link, expiry_us, &mut self.findings).await;
        }
    }

    fn still_reading(&self) -> usize {
        self.consumers.iter().filter(|it| !it.1.is_finished()).count()
            + self.followers.iter().filter(|it| !it.is_finished()).count()
    }

    /// Lets every consumer read to the end of its stream.
    async fn drain(&mut self) {
        self.nodes.iter().for_each(|node| node.link.draining.store(true, SeqCst));
        let deadline_us = now_us() + 20 * SECOND;
        while self.still_reading() > 0 && now_us() < deadline_us {
            self.idle(100..101).await;
        }
        let left = self.still_reading();
        hold!(self.findings, "streams-all", left == 0, "{left} consumers never reached the end");
    }

    async fn finish(mut self, sent: Sent) -> (Record, Findings) {
        self.nodes.iter().for_each(|node| node.link.finished.store(true, SeqCst));
        let (mut nomads, mut followers) = (Vec::new(), Vec::new());
        for follower in self.followers {
            followers.push(follower.await.expect("panics abort"));
        }
        for (node, thread) in self.consumers {
            let lives = node.map_or(&mut nomads, |node| &mut self.nodes[node].record.lives);
            lives.extend(thread.join().expect("panics abort"));
        }
        if let Some((flooded_us, dropped)) = self.flood {
            let losses = self.nodes[0].record.prompt().kinds().map(|(got, kind)| match kind {
                Kind::Overload(it) if got.unix_us > flooded_us => it.lost_at_socket,
                _ => 0,
            });
            let told: u64 = losses.sum();
            hold!(self.findings, "overload", told >= dropped, "{told} of {dropped} drops reported");
        }
        let nodes = self.nodes.into_iter().map(|node| node.record).collect();
        (
            Record {
                chain: self.setup.chain,
                sent,
                nodes,
                nomads,
                partitions: self.partitions,
                followers,
            },
            self.findings,
        )
    }
}

/// Waits until the prompt consumer has all that the node logged, and its slots and their parents have ended.
pub async fn settle(link: &Link, expiry_us: u64, findings: &mut Findings) {
    let deadline_us = now_us() + expiry_us + 10 * SECOND;
    let mut last_seq = None;
    loop {
        sleep(Duration::from_millis(200)).await;
        let next_seq = link.status().await.and_then(|status| Some(status.log?.next_seq));
        let (place, run) = (link.prompt.lock().clone(), link.run.load(SeqCst));
        let stuck =
            last_seq.replace(place.last_seq) == Some(place.last_seq) && place.run == Some(run);
        let current = match next_seq {
            Some(next) => {
                place.has_all(run, next) || stuck && is_spared_the_rest(link, &place, next).await
            }
            None => false,
        };
        if current && place.awaited().is_empty() || now_us() > deadline_us {
            let at = (place.run, place.last_seq);
            return hold!(findings, "streams-all", current, "{at:?} of {next_seq:?}, run {run}");
        }
    }
}

/// Reads the whole log anew, to see that the consumer is owed none of its last events.
async fn is_spared_the_rest(link: &Link, place: &Place, next_seq: u64) -> bool {
    let read = async {
        let (mut stream, mut batch) = link.subscribe(Start::Oldest(Oldest {})).await.ok()?;
        let mut unseen = place.last_seq + 1..next_seq;
        loop {
            for event in batch.events.into_iter().filter(|event| event.seq > place.last_seq) {
                (unseen.next()? == event.seq && place.is_spared(&event.into())).then_some(())?;
                if unseen.is_empty() {
                    return Some(());
                }
            }
            batch = stream.message().await.ok()??;
        }
    };
    matches!(timeout(Duration::from_secs(5), read).await, Ok(Some(())))
}

/// Writes the record for people, without hashes and proofs.
pub fn write_record(record: &Record, path: &Path) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for (slot, signed) in &record.sent.slots {
        let (conduct, parent) = (signed.conduct, signed.sets[0].parent_slot);
        writeln!(file, "sent slot {slot} on {parent} {conduct:?} {:?}", signed.sending())?;
    }
    writeln!(file, "partitions {:?}", record.partitions)?;
    for (number, node) in record.nodes.iter().enumerate() {
        for (count, run) in node.runs.iter().enumerate() {
            let (time, clean) = (run.started_us..run.stopped_us, run.stopped_cleanly);
            let (disk, kib, error) = (run.disk, run.peak_rss_kib, run.clock_error_ms);
            writeln!(
                file,
                "node {number} run {count} {time:?} {disk:?} clean {clean} clock {error:+} ms {kib:?} KiB"
            )?;
        }
        writeln!(file, "node {number} disturbed {:?}", node.disturbed)?;
        writeln!(file, "node {number} syncs held {:?}", node.held_syncs)?;
        for fetch in &node.fetches {
            let answer = fetch.answer.as_ref().map(|it| it.bytes);
            writeln!(file, "node {number} fetch {} {:?} {answer:?}", fetch.slot, fetch.time)?;
        }
        for history in &node.histories {
            let (slots, time) = (&history.slots, &history.time);
            let pieces = history.answer.iter().flatten().map(Piece::to_string).collect::<Vec<_>>();
            writeln!(file, "node {number} history {slots:?} {time:?}: {}", pieces.join(", "))?;
        }
        write_lives(&mut file, &format!("n{number}"), &node.lives)?;
    }
    write_lives(&mut file, "nomad", &record.nomads)?;
    for follower in &record.followers {
        for Given { at_us, node, got } in &follower.given {
            writeln!(file, "{follower} {at_us} from node {node} {got}")?;
        }
    }
    Ok(file.flush()?)
}

fn write_lives(file: &mut impl Write, home: &str, lives: &[Life]) -> Result<()> {
    for (count, life) in lives.iter().enumerate() {
        writeln!(file, "{home} c{count} is {:?} from {:?}", life.role, life.start)?;
        for entry in &life.entries {
            let what = match &entry.seen {
                Seen::Event(got) => got.to_string(),
                Seen::Fetched(it) => {
                    format!("fetched {}: {:?}", it.slot, it.answer.as_ref().map(|it| it.bytes))
                }
                other => format!("{other:?}"),
            };
            writeln!(file, "{home} c{count} {} {what}", entry.at_us)?;
        }
    }
    Ok(())
}
