//! Everything about one test, fixed before it starts. Machines that have the same plan derive the same
//! keys, blocks and faults, so they need not talk to each other.

mod faults;
mod load;
mod options;

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use keelway_fragment::Schedule;
use keelway_peers::PeerList;
use serde::{Deserialize, Serialize};

pub use faults::{Fault, FaultKind};
pub use load::Noise;
pub use options::{Attack, Feed, Load, Options, Rights, Stakes, Stream, seconds};

pub use crate::member::Member;

use crate::clock::micros;
use crate::host::own_cores;
use crate::member::MEMBERS;
use crate::traffic::{Chain, FULL_SLOT, Floods, Lie, MEAN_STAKE, Weather, stakes};

/// A node leads no slot that starts this near to one of its faults.
const LEADER_MARGIN: Duration = Duration::from_millis(800);
/// A node listens within this time of its start.
const RESTART_TIME: Duration = Duration::from_secs(1);
/// Peak load is meant for a node with this many cores.
const PEAK_NODE_CORES: usize = 8;
/// Five more for the senders, and one for the consumer.
const PEAK_MACHINE_CORES: usize = 14;
/// With entrypoints, every observer and one member in ten has this many places for observers.
const OPEN_PLACES: usize = 16;
const FEEDING_ONE_IN: usize = 10;
/// The most that a node's setting allows.
const MOST_PLACES: usize = 128;

/// The machines of a test.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Machines {
    /// One machine. Each node has its own address, from this one up, and the same port.
    Loopback(Ipv4Addr),
    /// Node n runs on host n modulo their number. A host's nodes have consecutive ports.
    Hosts(Vec<String>),
}

/// One test. Times are from the start of the first slot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// What the leaders sign.
    pub chain: Chain,
    /// When the first slot starts.
    pub start_unix_ms: u64,
    /// The longest wait for blocks after the last slot.
    pub settle: Duration,
    /// The time between samples.
    pub interval: Duration,
    /// All nodes: first the honest ones, then the hostile, then the dead.
    pub nodes: usize,
    /// Nodes that run the product.
    pub honest: usize,
    /// So many of those, the last ones, are observers.
    #[serde(default)]
    pub observers: usize,
    /// So many members, the first ones, are entrypoints. With none, there is a peer list.
    #[serde(default)]
    pub entrypoints: usize,
    /// The time over which each machine starts its nodes, before the first slot.
    #[serde(default)]
    pub start_over: Duration,
    /// Nodes that misbehave.
    pub hostile: usize,
    /// How they share the stake.
    pub stakes: Stakes,
    /// The upload that the peer list gives for each honest node.
    pub upload: Option<String>,
    /// Set if the only node has a peer list, whose other members are mere addresses.
    pub member: Option<Member>,
    /// Where they run.
    pub machines: Machines,
    /// The first node's port.
    pub port: u16,
    /// How blocks get to them.
    pub feed: Feed,
    /// What happens to honest packets on the way.
    pub weather: Weather,
    /// How many times as fast as usual the slots go by, if the testnet sets the tip.
    #[serde(default)]
    pub speed: Option<f64>,
    /// So many of the run's slots, the first ones, have one seat and last [`Self::early_slot_time`].
    #[serde(default)]
    pub slots_before_change: u32,
    /// The time over which a block is sent.
    pub block_span: Duration,
    /// How late the first set of each block is sent.
    #[serde(default)]
    pub first_set_delay: Duration,
    /// The delay is for the first set after this share of the block.
    #[serde(default)]
    pub late_set_at: f64,
    /// How long after its slot begins each honest block is sent.
    #[serde(default)]
    pub block_delay: Duration,
    /// Whether each honest block is sent a second time.
    #[serde(default)]
    pub looped_blocks: bool,
    /// The file from which blocks are cut, unless they are random.
    #[serde(default)]
    pub content: Option<PathBuf>,
    /// Whether honest packets go out in GSO batches, as from relays.
    #[serde(default)]
    pub batches: bool,
    /// Whether the senders go through a veth.
    #[serde(default)]
    pub has_veth: bool,
    /// The cores on which the kernel receives from it, unless they are the senders'.
    #[serde(default)]
    pub veth_cores: Vec<usize>,
    /// Hostile packets.
    pub noise: Noise,
    /// In order of time.
    pub faults: Vec<Fault>,
    /// Packets lost on every hop.
    pub loss_percent: u8,
    /// Whether node 0 has a consumer that stops reading.
    pub stalled_consumer: bool,
    /// Whether node 0 has a consumer that starts late.
    pub backlog_reader: bool,
    /// The further consumers of each node, which call `Follow`.
    #[serde(default)]
    pub followers: Vec<Stream>,
    /// The call that the timed consumers make.
    #[serde(default)]
    pub stream: Stream,
    /// When the consumers start.
    #[serde(default)]
    pub consumer_delay: Duration,
    /// Slots that begin sooner are not timed.
    #[serde(default)]
    pub timed_from: Duration,
    /// What is added to each of a node's syncs.
    #[serde(default)]
    pub flush_time: Duration,
    /// Whether another writer keeps the disk busy.
    pub busy_disk: bool,
    /// Threads that keep the nodes' cores busy.
    #[serde(default)]
    pub spinners: u8,
    /// Whether a thread with the highest priority spins on the first of those cores.
    #[serde(default)]
    pub takes_core: bool,
    /// What the nodes may do.
    #[serde(default)]
    pub rights: Rights,
    /// Flags for every node.
    pub node_args: Vec<String>,
    /// The program that each node runs until its first restart.
    #[serde(default)]
    pub upgrade_from: Option<PathBuf>,
    /// The cores for nodes, or none for all.
    pub pin: Vec<usize>,
    /// How many of those each node has to itself, unless all nodes share them.
    pub node_cores: Option<usize>,
    /// How many cores the consumers have to themselves.
    #[serde(default)]
    pub consumer_cores: usize,
    /// Live consumers of node 0, if it has more than one.
    #[serde(default)]
    pub consumers: u8,
    /// The first node's metrics port.
    pub metrics_port: Option<u16>,
}

/// Far enough from slot 0 for a whole window of bogus keys. The slots before a change have one seat,
/// and the first round with all `seats` begins at a multiple of that number.
fn first_slot(slot_time: Duration, seats: u64, slots_before_change: u32) -> u64 {
    let before = u64::from(slots_before_change);
    let rounds = if slot_time < Duration::from_millis(100) { 2000 } else { 1000 };
    seats * rounds + before.next_multiple_of(seats) - before
}

/// The length of a slot before the change to a chain of so many `seats`.
fn slot_before_change(seats: u64) -> Duration {
    if seats == 1 { FULL_SLOT } else { FULL_SLOT / 2 }
}

fn sped_up(time: Duration, speed: Option<f64>) -> Duration {
    speed.map_or(time, |speed| Duration::from_micros((micros(time) as f64 / speed) as u64))
}

impl Plan {
    /// The plan of a test whose first slot starts at `start_unix_ms`.
    pub fn new(
        options: &Options,
        machines: Machines,
        port: u16,
        start_unix_ms: u64,
    ) -> anyhow::Result<Self> {
        let observers = usize::from(options.observers);
        let nodes = usize::from(options.nodes) + observers;
        let honest = nodes.saturating_sub(options.dead.saturating_add(options.hostile));
        ensure!(honest > observers, "--dead and --hostile leave no honest node");
        let feed = options.feed.unwrap_or(if nodes == 1 { Feed::Direct } else { Feed::Submit });
        let is_cluster = feed != Feed::Direct;
        ensure!(!options.batches || honest == 1 && !is_cluster, "--batches needs --nodes 1");
        let needed = faults::time_needed(options);
        ensure!(
            options.faults.is_empty() || options.seconds >= needed,
            "these faults need --seconds {}, or a shorter --fault-seconds or --fault-gap",
            needed.as_secs_f64()
        );
        let (chain, weather) = load::traffic(options, is_cluster)?;
        let slot_time = sped_up(chain.slot_time, options.speed);
        let hosts = match &machines {
            Machines::Loopback(_) => 1,
            Machines::Hosts(hosts) => hosts.len().max(1),
        };
        let is_set_apart = matches!(options.load, Load::Peak | Load::Round)
            && nodes == 1
            && options.pin.is_empty()
            && own_cores()?.len() >= PEAK_MACHINE_CORES;
        let node_cores =
            options.node_cores.map(usize::from).or(is_set_apart.then_some(PEAK_NODE_CORES));
        let cores_needed = node_cores.unwrap_or(0) * honest.div_ceil(hosts);
        let pin = match machines {
            _ if !options.pin.is_empty() => options.pin.clone(),
            Machines::Loopback(_) => own_cores()?.into_iter().take(cores_needed).collect(),
            Machines::Hosts(_) => (0..cores_needed).collect(),
        };
        let millis = |ms: u16| Duration::from_millis(ms.into());
        let block_span = (options.burst_ms.or((options.load == Load::Burst).then_some(40)))
            .map_or(slot_time, |ms| slot_time.min(millis(ms)));
        let mut plan = Self {
            chain,
            start_unix_ms,
            settle: options.settle.unwrap_or(Duration::from_secs(if is_cluster { 30 } else { 5 })),
            interval: Duration::from_secs(options.interval.unwrap_or(if nodes > 100 {
                10
            } else {
                1
            })),
            nodes,
            honest,
            observers,
            entrypoints: options.entrypoints.into(),
            start_over: options.start_over,
            slots_before_change: load::slots_before_change(options),
            hostile: options.hostile,
            stakes: options.stakes,
            upload: options.upload.clone(),
            member: options.member.map(|stake| Member {
                stake,
                kernel_segments: options.kernel_segments,
                old_senders: options.old_senders.unwrap_or(0.0),
            }),
            machines,
            port,
            feed,
            weather,
            block_span,
            looped_blocks: options.attack.contains(&Attack::LoopedBlocks),
            content: options.content.clone(),
            speed: options.speed,
            first_set_delay: options.late_set_ms.map_or(block_span / 2, millis)
                * options.attack.contains(&Attack::LateSet).into(),
            late_set_at: options.late_set_at.unwrap_or_default(),
            block_delay: Duration::from_secs(2)
                * options.attack.contains(&Attack::LateBlocks).into(),
            batches: options.batches,
            has_veth: options.veth.is_some(),
            veth_cores: options.veth.iter().flatten().map(|&core| core.into()).collect(),
            noise: load::noise(options, nodes.div_ceil(hosts)),
            faults: Vec::new(),
            loss_percent: options.loss,
            stalled_consumer: options.attack.contains(&Attack::StalledConsumer),
            backlog_reader: options.attack.contains(&Attack::BacklogReader),
            followers: [
                (Attack::Followers, Stream::Follow),
                (Attack::EarlyFollowers, Stream::Early),
            ]
            .into_iter()
            .filter_map(|(attack, stream)| options.attack.contains(&attack).then_some(stream))
            .collect(),
            stream: options.stream,
            consumer_delay: options.consumer_delay,
            timed_from: options.warm_up.max(options.consumer_delay),
            flush_time: Duration::from_millis(options.flush_ms.into()),
            busy_disk: options.attack.contains(&Attack::BusyDisk),
            spinners: options.spinners,
            takes_core: options.take_core,
            rights: options.rights,
            node_args: options.node_arg.clone(),
            upgrade_from: options.upgrade_from.clone(),
            pin,
            consumer_cores: options.consumer_cores.unwrap_or(is_set_apart.into()).into(),
            consumers: options.consumers,
            node_cores,
            metrics_port: options.metrics_port,
        };
        plan.chain.seats.hostile_from = plan.slot_at(options.hostile_from);
        plan.faults = faults::draw(options, &plan.stakes()[..honest])?;
        if is_cluster {
            plan.chain.leaders =
                plan.chain.slots.clone().map(|slot| plan.choose_leader(slot)).collect();
        }
        plan.validate()?;
        Ok(plan)
    }

    /// Reads what `keelway testnet plan` wrote.
    pub fn from_file(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let text = std::fs::read_to_string(path)?;
            let plan: Self = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
            plan.validate().map(|()| plan)
        };
        read().with_context(|| format!("plan {}", path.display()))
    }

    fn validate(&self) -> anyhow::Result<()> {
        let Chain { slots, lies, lie_every, block_every, slot_time, seats, .. } = &self.chain;
        ensure!((50..=2000).contains(&slot_time.as_millis()), "a slot takes 50 to 2,000 ms");
        ensure!(
            (1..=32).contains(&seats.count) && seats.term_rounds > 0,
            "the seats are out of range"
        );
        ensure!(
            slots.start == first_slot(*slot_time, seats.count, self.slots_before_change)
                && !slots.is_empty(),
            "a run needs at least one slot"
        );
        ensure!(
            seats.count == 1 || self.speed.is_none() && !lies.iter().any(|lie| lie.is_flood()),
            "--proposers can't go with --speed or a lie that is a flood"
        );
        ensure!(
            seats.hostile * 4 <= seats.count,
            "--hostile-seats can be a quarter of --proposers at most"
        );
        ensure!(
            *lie_every >= 2 && *block_every >= 1 && !self.interval.is_zero(),
            "a period is too short"
        );
        ensure!(self.hosts() > 0, "there are no hosts");
        let Floods { scale, together, .. } = self.chain.floods;
        ensure!(together >= 1 && scale > 0.0 && scale <= 1.0, "the floods' size is out of range");
        let cores = self.node_cores.unwrap_or(0) * self.honest.div_ceil(self.hosts());
        ensure!(
            cores <= self.pin.len(),
            "--node-cores needs {cores} cores, from --pin or this machine"
        );
        ensure!(
            !self.takes_core || !self.pin.is_empty(),
            "--take-core needs --node-cores or --pin"
        );
        let is_lone = self.nodes == 1 && self.is_local() && !self.is_cluster();
        ensure!(
            is_lone
                || (self.consumers <= 1
                    && self.stream == Stream::Subscribe
                    && self.consumer_delay.is_zero()),
            "--consumers, --stream and --consumer-delay need a lone node on this machine"
        );
        ensure!(self.consumer_delay < self.end(), "--consumer-delay must be less than --seconds");
        ensure!(self.timed_from < self.end(), "--warm-up must be less than --seconds");
        ensure!(
            self.speed.is_none() || (is_lone && !lies.iter().any(|lie| lie.is_flood())),
            "--speed needs a lone node on this machine, and no flood"
        );
        ensure!(
            self.honest > self.observers && self.honest + self.hostile <= self.nodes,
            "the node counts don't add up"
        );
        ensure!(
            self.observers == 0 || self.is_cluster() && self.upgrade_from.is_none(),
            "--observers needs a cluster of this release"
        );
        ensure!(
            self.entrypoints == 0
                || self.entrypoints <= self.members()
                    && self.is_cluster()
                    && !self.changes_addresses(),
            "--entrypoints needs a cluster of so many members, without moves or spares"
        );
        ensure!(
            self.slot_change()
                .is_none_or(|slot| { slot < slots.end && !lies.iter().any(|lie| lie.is_flood()) }),
            "--slot-change must be less than --seconds, and needs no flood"
        );
        ensure!(
            self.seat_change().is_none() || self.observers == 0 || !self.changes_addresses(),
            "--slot-change with --proposers and --observers can't go with moves or spares"
        );
        let ports = if self.is_local() { 1 } else { self.nodes.div_ceil(self.hosts()) };
        ensure!(usize::from(self.port) + ports <= 1 << 16, "the nodes' ports would pass 65535");
        let last_metrics_port =
            self.metrics_port.map_or(0, usize::from) + self.nodes.div_ceil(self.hosts());
        ensure!(last_metrics_port <= 1 << 16, "the metrics ports would pass 65535");
        ensure!(
            self.is_cluster()
                || !(self.nodes > self.honest
                    || self.has_fault(FaultKind::Partition)
                    || self.changes_addresses()
                    || (lies.contains(&Lie::Split) && !is_lone)),
            "dead and hostile nodes, partitions, moves, spares and split blocks need a cluster"
        );
        ensure!(
            self.member.is_none() || (self.nodes == 1 && self.is_local()),
            "--member runs one node on one machine"
        );
        ensure!(
            self.is_local() || !(self.needs_own_network() || self.changes_addresses()),
            "--loss, --veth, partitions, moves and spares work on one machine only; between hosts, cause them from outside"
        );
        Ok(())
    }

    /// Honest nodes lead in turn. One that is about to go down, or has just come up, misses its turn.
    fn choose_leader(&self, slot: u64) -> usize {
        let (at, margin) = (self.slot_start(slot), LEADER_MARGIN.max(self.slot_time() * 2));
        let is_down = |node: &usize| {
            let hits =
                |fault: &Fault| fault.kind != FaultKind::Partition && fault.nodes.contains(node);
            self.faults.iter().filter(|f| f.from < at + margin && at < f.to + margin).any(hits)
        };
        let members = self.members();
        // Between machines a prime stride spreads the turns over all sites, in a run of any length.
        let stride = if self.is_local() || members.is_multiple_of(7919) { 1 } else { 7919 };
        let tenure = |slot| self.chain.seats.tenure(slot);
        let turn = (tenure(slot) - tenure(self.chain.slots.start)) as usize * stride;
        let mut in_turn = (turn..turn + members).map(|node| node % members);
        let swaps_keys = |node| self.spare().is_some_and(|spare| [0, spare].contains(&node));
        in_turn.find(|node| !is_down(node) && !swaps_keys(*node)).unwrap_or(turn % members)
    }

    /// The honest nodes that are no observers. A spare is among them.
    pub fn members(&self) -> usize {
        self.honest - self.observers
    }

    /// The member through which `node` joins, if there is no peer list. The entrypoints name node 0.
    pub fn entrypoint(&self, node: usize) -> Option<usize> {
        node.checked_rem(self.entrypoints).map(|turn| if turn == node { 0 } else { turn })
    }

    /// How many observers `node` offers to feed.
    pub fn places(&self, node: usize) -> usize {
        let feeds = node >= self.members() || node.is_multiple_of(FEEDING_ONE_IN);
        self.observers.min(match self.entrypoints {
            0 => MOST_PLACES,
            entrypoints => OPEN_PLACES * usize::from(feeds || node < entrypoints),
        })
    }

    /// The upstreams that an observer is given without entrypoints: a member, and by turns another member
    /// or the observer before it. A lone member feeds all by itself.
    pub fn upstreams(&self, node: usize) -> Vec<usize> {
        let members = self.members();
        match node.checked_sub(members).filter(|_| self.entrypoints == 0) {
            None => Vec::new(),
            Some(_) if members == 1 => vec![0],
            Some(nth) if nth.is_multiple_of(2) => vec![nth % members, (nth + 1) % members],
            Some(nth) => vec![nth % members, node - 1],
        }
    }

    /// Whether the nodes have peers.
    pub fn is_cluster(&self) -> bool {
        self.feed != Feed::Direct
    }

    /// Whether one machine runs everything.
    pub fn is_local(&self) -> bool {
        matches!(self.machines, Machines::Loopback(_))
    }

    fn has_fault(&self, kind: FaultKind) -> bool {
        self.faults.iter().any(|fault| fault.kind == kind)
    }

    /// The nodes that pass no fragment on as `slot` starts.
    pub fn withholders(&self, slot: u64) -> &[usize] {
        let mut faults = self.faults.iter().filter(|it| it.kind == FaultKind::Withhold);
        faults
            .find(|it| (it.from..it.to).contains(&self.slot_start(slot)))
            .map_or(&[], |it| &it.nodes)
    }

    /// Whether a key is ever at another address than at the start.
    pub fn changes_addresses(&self) -> bool {
        self.spare().is_some() || self.faults.iter().any(|fault| fault.kind == FaultKind::Move)
    }

    /// The honest node that is not listed, and starts as the spare of node 0.
    pub fn spare(&self) -> Option<usize> {
        self.faults.iter().any(|fault| fault.kind.needs_spare()).then(|| self.members() - 1)
    }

    /// The node that is the spare at the end. It and node 0 swap places at each fault.
    pub fn last_spare(&self) -> Option<usize> {
        self.spare().map(|spare| if self.faults.len().is_multiple_of(2) { spare } else { 0 })
    }

    /// Whether `node` is away from its listed address at `time`.
    pub fn has_moved(&self, node: usize, time: Duration) -> bool {
        let moves =
            self.faults.iter().filter(|fault| fault.kind == FaultKind::Move && fault.to <= time);
        moves.filter(|fault| fault.nodes.contains(&node)).count() % 2 == 1
    }

    /// Whether packets are to be dropped by firewall rules.
    pub fn needs_own_network(&self) -> bool {
        self.loss_percent > 0
            || self.has_fault(FaultKind::Partition)
            || self.has_fault(FaultKind::Withhold) && self.is_local()
            || self.member.is_some()
            || self.has_veth
    }

    /// Whether the senders write whole frames. A GSO batch needs the kernel's own UDP.
    pub fn sends_frames(&self) -> bool {
        self.has_veth && !self.batches
    }

    /// How many machines run nodes.
    pub fn hosts(&self) -> usize {
        match &self.machines {
            Machines::Loopback(_) => 1,
            Machines::Hosts(hosts) => hosts.len(),
        }
    }

    /// The honest nodes of one machine.
    pub fn nodes_on(&self, host: usize) -> impl Iterator<Item = usize> + use<> {
        (host..self.honest).step_by(self.hosts())
    }

    /// The cores on which `node` runs, or none for all.
    pub fn cores_of(&self, node: usize) -> &[usize] {
        self.node_cores.map_or(&self.pin, |each| &self.pin[node / self.hosts() * each..][..each])
    }

    /// Every node's address. This looks up host names.
    pub fn addresses(&self) -> anyhow::Result<Vec<SocketAddrV4>> {
        let resolve = |host: &String| {
            let found = (host.as_str(), 0).to_socket_addrs()?.find_map(|address| match address {
                SocketAddr::V4(address) => Some(*address.ip()),
                SocketAddr::V6(_) => None,
            });
            found.context("it has no IPv4 address")
        };
        let nodes = 0..if self.member.is_some() { MEMBERS } else { self.nodes };
        Ok(match &self.machines {
            Machines::Loopback(first) => nodes
                .map(|node| SocketAddrV4::new((first.to_bits() + node as u32).into(), self.port))
                .collect(),
            Machines::Hosts(hosts) => {
                let ips = hosts
                    .iter()
                    .map(|host| resolve(host).with_context(|| format!("host {host:?}")));
                let ips = ips.collect::<anyhow::Result<Vec<_>>>()?;
                nodes
                    .map(|n| {
                        SocketAddrV4::new(ips[n % ips.len()], self.port + (n / ips.len()) as u16)
                    })
                    .collect()
            }
        })
    }

    /// Every node's stake. Those of honest nodes fall from node 0 on. Hostile and dead nodes take
    /// evenly spaced ranks, so that they hold about as much stake as any others.
    pub fn stakes(&self) -> Vec<u64> {
        if let Some(member) = self.member {
            return member.stakes();
        }
        if self.stakes == Stakes::Equal {
            return vec![MEAN_STAKE; self.nodes];
        }
        let others_above =
            |rank: usize| (rank * (self.nodes - self.honest) + self.nodes / 2) / self.nodes;
        let mut ranked: Vec<_> = stakes(self.nodes).into_iter().enumerate().collect();
        ranked.sort_by_key(|&(rank, _)| others_above(rank + 1) > others_above(rank));
        ranked.into_iter().map(|(_, stake)| stake).collect()
    }

    /// The peer list of the nodes that have these addresses, from node 0 on.
    pub fn peers(&self, addresses: &[SocketAddrV4]) -> anyhow::Result<PeerList> {
        let line = |(node, (address, stake)): (usize, (&SocketAddrV4, u64))| {
            let upload = self.upload.as_ref().filter(|_| node < self.honest);
            let upload = upload.map_or(String::new(), |rate| format!(" upload={rate}"));
            format!("{} {address} {stake}{upload}\n", self.chain.seed.identity(node).public())
        };
        let nodes = addresses.iter().zip(self.stakes()).enumerate();
        let text: String = nodes
            .filter(|(node, _)| {
                Some(*node) != self.spare() && !(self.members()..self.honest).contains(node)
            })
            .map(line)
            .collect();
        Ok(PeerList::parse(&text)?)
    }

    /// Every slot that is ever in a node's window.
    pub fn scheduled_slots(&self) -> RangeInclusive<u64> {
        let [behind, ahead] = [160, 40].map(Duration::from_secs);
        let before = match self.seat_change() {
            Some(_) => micros(behind) / micros(self.early_slot_time()),
            None => self.chain.slots_in(behind),
        };
        let first = self.chain.slots.start.saturating_sub(before);
        first..=self.slot_at(self.end() + self.settle) + self.chain.slots_in(ahead)
    }

    /// Their leaders.
    pub fn schedule(&self) -> Schedule {
        self.chain.schedule(self.scheduled_slots())
    }

    /// How long the run's first slots last.
    pub fn early_slot_time(&self) -> Duration {
        let before = slot_before_change(self.chain.seats.count);
        self.slot_change().map_or(self.chain.slot_time, |_| before)
    }

    /// The first slot that has the chain's length and seats, if earlier ones don't.
    pub fn slot_change(&self) -> Option<u64> {
        let slots = u64::from(self.slots_before_change);
        (slots > 0).then_some(self.chain.slots.start + slots)
    }

    /// That slot, if it has several seats. It then begins an epoch, which tells the members of the change.
    pub fn seat_change(&self) -> Option<u64> {
        self.slot_change().filter(|_| self.chain.seats.count > 1)
    }

    /// When slot 0 started.
    pub fn genesis_unix_ms(&self) -> u64 {
        let first = self.chain.slots.start;
        let rounds = first / self.chain.seats.at(first).count;
        self.start_unix_ms.saturating_sub(rounds * self.early_slot_time().as_millis() as u64)
    }

    /// Whether slots are shorter or longer than the lone node's clock makes them.
    pub fn sets_tip(&self) -> bool {
        self.speed.is_some()
    }

    /// How long a slot lasts.
    pub fn slot_time(&self) -> Duration {
        sped_up(self.chain.slot_time, self.speed)
    }

    /// When the round of `slot` starts.
    pub fn slot_start(&self, slot: u64) -> Duration {
        let slots = slot.saturating_sub(self.chain.slots.start);
        let early = slots.min(self.slots_before_change.into());
        let rounds = (slots - early) / self.chain.seats.count;
        self.early_slot_time() * early as u32 + self.slot_time() * rounds as u32
    }

    /// The first slot of the round that is current at `time`.
    pub fn slot_at(&self, time: Duration) -> u64 {
        let before = time.min(self.early_slot_time() * self.slots_before_change);
        let slots = |time, length| micros(time) / micros(length);
        let later = slots(time - before, self.slot_time()) * self.chain.seats.count;
        self.chain.slots.start + slots(before, self.early_slot_time()) + later
    }

    /// When the last slot ends.
    pub fn end(&self) -> Duration {
        self.slot_start(self.chain.slots.end)
    }

    /// A lone node gets both versions of a split block. If a crash is about to make it forget the first,
    /// the second comes at this time, when it is back.
    pub fn second_version_time(&self, slot: u64) -> Option<Duration> {
        let is_split = self.chain.lie(slot) == Some(Lie::Split) && !self.is_cluster();
        let crashes = self.faults.iter().filter(|it| is_split && it.kind == FaultKind::LostSync);
        let mut around = crashes.filter(|it| (it.from..it.to).contains(&self.slot_start(slot)));
        around.next().map(|fault| fault.to + RESTART_TIME)
    }

    /// Whether the testnet slows or holds the nodes' syncs.
    pub fn delays_syncs(&self) -> bool {
        !self.flush_time.is_zero() || self.faults.iter().any(|fault| fault.kind.holds_syncs())
    }

    /// When the packets of `slot` start, and the time over which they are spread.
    pub fn sending(&self, slot: u64) -> (Duration, Duration) {
        let is_early = Some(slot) < self.slot_change();
        let span = if is_early { self.early_slot_time() } else { self.block_span };
        let start = self.slot_start(slot) + self.block_delay + self.chain.seats.lag(slot);
        self.chain.flood_time(slot).unwrap_or((start, span))
    }
}
