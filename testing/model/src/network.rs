//! The cluster: its members, their links, and what goes wrong with them.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use keelway_peers::{Peer, PeerList, Upload};
use keelway_signature::PublicKey;
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Options;
use crate::places::{self, Delays, REGIONS};

/// The largest hosting network's share of the stake, on the same chain as the places.
const LARGEST_HOSTER: f64 = 0.23;
const LOSSY_ONE_IN: usize = 20;
/// A reordered packet is held this much longer.
pub const REORDER_MS: f32 = 10.0;

#[derive(Clone, Copy)]
pub struct Node {
    pub stake: u64,
    pub place: usize,
    /// Nodes on one machine share its uplink.
    pub machine: usize,
    pub upload: Upload,
    hoster: u64,
}

/// A node's number is also its index in the peer list. Node 0 has the largest stake.
pub struct Network {
    pub nodes: Vec<Node>,
    pub list: Arc<PeerList>,
    pub delays: Delays,
    loss: u64,
    /// Of the lossy nodes, if there are any.
    high_loss: Option<u64>,
    reorder: u64,
    pub seed: u64,
}

#[derive(serde::Deserialize)]
struct Validator {
    lamports: u64,
    #[serde(deserialize_with = "csv::invalid_option")]
    latitude: Option<f64>,
    #[serde(deserialize_with = "csv::invalid_option")]
    longitude: Option<f64>,
    network: u64,
}

pub fn identity(node: usize) -> PublicKey {
    let mut key = [0; 32];
    key[..2].copy_from_slice(&(node as u16).to_be_bytes());
    PublicKey(key)
}

pub fn node_of(identity: &PublicKey) -> usize {
    u16::from_be_bytes([identity.0[0], identity.0[1]]).into()
}

/// A quick hash, so that each packet's fate is the same whenever it is looked at.
pub fn mix(a: u64, b: u64) -> u64 {
    let fold = |x: u64| {
        let wide = u128::from(x) * 0x9e37_79b9_7f4a_7c15;
        (wide >> 64) as u64 ^ wide as u64
    };
    fold(fold(a ^ 0x243f_6a88_85a3_08d3) ^ b)
}

impl Network {
    pub fn new(options: &Options) -> anyhow::Result<Self> {
        let (count, rng) =
            (usize::from(options.nodes), &mut ChaCha8Rng::seed_from_u64(options.seed));
        let named = |path: &Path| path.display().to_string();
        let mut nodes = match &options.validators {
            Some(path) => from_file(path, count).with_context(|| named(path))?,
            None => fitted(count, rng)?,
        };
        let mean = nodes.iter().map(|node| node.stake as f64).sum::<f64>() / count as f64;
        for (number, node) in nodes.iter_mut().enumerate() {
            let large = (node.stake as f64 > 5.0 * mean).then(|| Upload::from_mbit(25_000));
            node.upload = options.upload.or(large).unwrap_or_default();
            node.machine = number % options.machines.map_or(count, usize::from);
            node.place = if options.sites.is_some() { node.machine % 3 } else { node.place };
        }
        let delays = match (&options.sites, &options.round_trips) {
            (Some(sites), _) => {
                places::site_delays(sites[..].try_into().context("--sites takes four round trips")?)
            }
            (None, Some(path)) => places::delays_from_file(path).with_context(|| named(path))?,
            (None, None) => places::fitted_delays(),
        };
        let peer = |(number, node): (usize, &Node)| {
            let address = SocketAddr::new(Ipv4Addr::LOCALHOST.into(), number as u16 + 1);
            Peer { upload: node.upload, ..Peer::new(identity(number), address, node.stake) }
        };
        let list = Arc::new(PeerList::new(nodes.iter().enumerate().map(peer).collect())?);
        let of_16_bits = |percent| (percent * 655.36) as u64;
        let [loss, reorder] = [options.loss, options.reorder].map(of_16_bits);
        let high_loss = options.lossy_nodes.map(of_16_bits);
        Ok(Self { nodes, list, delays, loss, high_loss, reorder, seed: options.seed })
    }

    /// One way, in milliseconds.
    pub fn delay(&self, from: usize, to: usize) -> f32 {
        self.delays[self.nodes[from].place][self.nodes[to].place]
    }

    /// What the network adds to one packet's delay: nothing, a reordering, or for ever.
    pub fn mishap(&self, packet: u64, to: usize) -> f32 {
        let high_loss = self.high_loss.filter(|_| to % LOSSY_ONE_IN == LOSSY_ONE_IN - 1);
        let (packet, loss) = high_loss.map_or((packet, self.loss), |loss| (packet / 2, loss));
        let random = mix(packet ^ self.seed << 48, to as u64);
        let late = if random >> 16 & 0xffff < self.reorder { REORDER_MS } else { 0.0 };
        if random & 0xffff < loss { f32::INFINITY } else { late }
    }

    /// More of a set's 64 fragments than this are lost to a node less than once in a million.
    pub fn most_lost(&self) -> usize {
        let (loss, run) = self.high_loss.map_or((self.loss, 1.0), |it| (it.max(self.loss), 2.0));
        let mean = 64.0 * loss as f64 / 65536.0;
        (mean + 7.0 * (run * mean).sqrt()).ceil() as usize
    }

    pub fn has_reordering(&self) -> bool {
        self.reorder > 0
    }

    /// Takes nodes in `order` until they hold `share` of the stake.
    pub fn holders(&self, order: impl IntoIterator<Item = usize>, share: f64) -> Vec<bool> {
        holders(&self.nodes, order, share)
    }

    pub fn random_holders(&self, share: f64) -> Vec<bool> {
        let mut order: Vec<_> = (0..self.nodes.len()).collect();
        order.shuffle(&mut ChaCha8Rng::seed_from_u64(self.seed + 1));
        self.holders(order, share)
    }

    pub fn largest_hoster(&self) -> Vec<bool> {
        self.largest_group(|node| node.hoster)
    }

    pub fn largest_site(&self) -> Vec<bool> {
        self.largest_group(|node| node.place as u64)
    }

    /// Nodes of the largest site, with `share` of all stake or all that it has.
    pub fn part_of_largest_site(&self, share: f64) -> Vec<bool> {
        let site = self.largest_site();
        let mut order = Vec::from_iter((0..site.len()).filter(|&node| site[node]));
        order.shuffle(&mut ChaCha8Rng::seed_from_u64(self.seed + 1));
        self.holders(order, share)
    }

    fn largest_group(&self, group: fn(&Node) -> u64) -> Vec<bool> {
        let of = |name| self.nodes.iter().filter(move |node| group(node) == name);
        let stake = |&name: &u64| of(name).map(|node| u128::from(node.stake)).sum::<u128>();
        let largest = self.nodes.iter().map(group).max_by_key(stake);
        self.nodes.iter().map(|node| Some(group(node)) == largest).collect()
    }

    /// Leaders among the nodes that are not `faulty`. Each place leads as often as its stake says.
    pub fn leaders(&self, options: &Options, faulty: &[bool]) -> Vec<usize> {
        let (rounds, seats) = (usize::from(options.blocks), usize::from(options.proposers));
        let turns = self.draw_leaders(rounds.div_ceil(options.turn()) * seats, faulty);
        let leader = |slot| turns[slot / seats / options.turn() * seats + slot % seats];
        (0..rounds * seats).map(leader).collect()
    }

    fn draw_leaders(&self, slots: usize, faulty: &[bool]) -> Vec<usize> {
        let mut nodes: Vec<_> = (0..self.nodes.len()).filter(|&node| !faulty[node]).collect();
        nodes.sort_by_key(|&node| self.nodes[node].place);
        let add = |sum: &mut f64, &node: &usize| {
            *sum += self.nodes[node].stake as f64;
            Some(*sum)
        };
        let ends: Vec<_> = nodes.iter().scan(0.0, add).collect();
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed + 2);
        let (step, start) = (ends[ends.len() - 1] / slots as f64, rng.random::<f64>());
        let at = |slot| nodes[ends.partition_point(|&end| end < (slot as f64 + start) * step)];
        let mut leaders: Vec<_> = (0..slots).map(at).collect();
        leaders.shuffle(rng);
        leaders
    }
}

fn holders(nodes: &[Node], order: impl IntoIterator<Item = usize>, share: f64) -> Vec<bool> {
    let mut left = nodes.iter().map(|node| node.stake as f64).sum::<f64>() * share;
    let mut holders = vec![false; nodes.len()];
    for node in order {
        holders[node] = nodes[node].stake as f64 <= left;
        left -= if holders[node] { nodes[node].stake as f64 } else { 0.0 };
    }
    holders
}

fn node(stake: u64, place: usize, hoster: u64) -> Node {
    Node { stake, place, machine: 0, upload: Upload::default(), hoster }
}

fn fitted(count: usize, rng: &mut ChaCha8Rng) -> anyhow::Result<Vec<Node>> {
    let places = WeightedIndex::new(REGIONS.map(|region| region.3))?;
    let stakes = (1..).zip(keelway_testnet::traffic::stakes(count));
    let mut nodes: Vec<_> =
        stakes.map(|(own, stake)| node(stake, places.sample(rng), own)).collect();
    let mut order: Vec<_> = (0..count).collect();
    order.shuffle(rng);
    let hosted = holders(&nodes, order, LARGEST_HOSTER);
    nodes.iter_mut().zip(hosted).filter(|it| it.1).for_each(|(node, _)| node.hoster = 0);
    Ok(nodes)
}

/// Repeats or thins the table's rows evenly. Those without a place go to the busiest region.
fn from_file(path: &Path, count: usize) -> anyhow::Result<Vec<Node>> {
    let mut rows: Vec<Validator> =
        csv::Reader::from_path(path)?.deserialize().collect::<Result<_, _>>()?;
    rows.sort_by_key(|row| std::cmp::Reverse(row.lamports));
    ensure!(rows.first().is_some_and(|row| row.lamports > 0), "no row has any stake");
    let of_row = |row: &Validator| {
        let place = row.latitude.zip(row.longitude).map(|(a, b)| places::nearest_region(a, b));
        node(row.lamports.max(1), place.unwrap_or(0), row.network)
    };
    Ok((0..count).map(|number| of_row(&rows[number * rows.len() / count])).collect())
}
