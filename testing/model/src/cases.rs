//! The cases, and what each reports. Spread is always the time above its floor.

use clap::ValueEnum;
use keelway_peers::Zone;
use serde_json::{Value, json};

use crate::network::{Network, Node, mix};
use crate::places::{CONTINENTS, continent};
use crate::repair::{self, Block};
use crate::{Fault, NEVER, Options, Run, SET_BYTES, TURN_SLOTS, relays, turbine, zones};

/// The blocks of this long after a fault are reported apart.
const FIRST_MS: f32 = 2000.0;
/// A block is final once this share of the stake has voted.
const QUORUM: f64 = 0.8;
/// In each block of the case `lost-set`.
const LOST_SETS: usize = 20;

#[derive(Clone, Copy, ValueEnum)]
pub enum Case {
    /// No fault
    Calm,
    /// The largest stake crashes
    LargestDies,
    /// A random third of the stake crashes
    ThirdCrashes,
    /// A random 40% of the stake crashes
    FortyCrashes,
    /// The largest hosting network crashes
    HosterCrashes,
    /// The smallest nodes, with a fifth of the stake, answer but pass nothing on
    SmallestWithhold,
    /// A random third of the stake does the same
    ThirdWithholds,
    /// A random third withholds from all but the leader
    ThirdEchoes,
    /// It also claims to be in the largest zone
    ThirdLiesAtHub,
    /// It claims the next four zones instead, where it outweighs the honest nodes
    ThirdLiesAbroad,
    /// The place with the most stake fails, too late for any leader's probes
    SiteFails,
    /// The tree does not bring one set to one node
    LostSet,
    /// The duty that a share of the stake can get
    Duty,
}

fn percentiles(mut times: Vec<f32>) -> Value {
    times.sort_unstable_by(f32::total_cmp);
    let at = |share: f64| times.get((times.len().saturating_sub(1) as f64 * share) as usize);
    let ms = |share| at(share).map(|&ms| (f64::from(ms) * 10.0).round() / 10.0);
    json!({"p50": ms(0.5), "p90": ms(0.9), "p99": ms(0.99), "max": ms(1.0)})
}

/// Each slot with each node that counts in it.
fn pairs<'a>(run: &'a Run) -> impl Iterator<Item = (usize, usize)> + 'a {
    let nodes = |slot| (0..run.faulty.len()).map(move |node| (slot, node));
    let counts = |&(slot, node): &(usize, usize)| !run.faulty[node] && node != run.leaders[slot];
    (0..run.leaders.len()).flat_map(nodes).filter(counts)
}

fn floor(run: &Run, (slot, node): (usize, usize)) -> f32 {
    run.network.delay(run.leaders[slot], node)
}

fn above_floor(run: &Run, complete_at: impl Fn(usize, usize) -> f32) -> Vec<f32> {
    let last_send = |slot| run.sent_at(run.sets_of(slot).end - 1);
    let spread = |(slot, node)| complete_at(slot, node) + run.log_ms - last_send(slot);
    pairs(run).map(|pair| spread(pair) - floor(run, pair)).collect()
}

/// When the healthy nodes that hold a [`QUORUM`] of their stake have a block, if each has it at `time`.
fn quorum(run: &Run, time: impl Fn(usize) -> f32) -> f32 {
    let healthy = (0..run.faulty.len()).filter(|&node| !run.faulty[node]);
    let mut nodes =
        Vec::from_iter(healthy.map(|it| (time(it), run.network.nodes[it].stake as f64)));
    nodes.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut left = QUORUM * nodes.iter().map(|it| it.1).sum::<f64>();
    nodes.iter().find(|it| (left -= it.1, left <= 0.0).1).map_or(NEVER, |it| it.0)
}

/// The figures of those slots that `counts` picks. `times` are in the order of [`pairs`].
fn figures(run: &Run, times: &[f32], counts: impl Fn(usize) -> bool) -> Value {
    let mut excess = vec![vec![0.0; run.faulty.len()]; run.leaders.len()];
    pairs(run).zip(times).for_each(|((slot, node), &ms)| excess[slot][node] = ms);
    let slots = || (0..run.leaders.len()).filter(|&slot| counts(slot));
    let direct =
        |slot, node| if node == run.leaders[slot] { 0.0 } else { floor(run, (slot, node)) };
    // Only the last block of a turn keeps the next leader waiting.
    let next_leader = |slot: usize| {
        let next = run.leaders.get(slot + 1).filter(|&&next| next != run.leaders[slot])?;
        Some(excess[slot][*next])
    };
    json!({
        "turns": slots().count().div_ceil(TURN_SLOTS),
        "ms": percentiles(pairs(run).zip(times).filter(|it| counts(it.0.0)).map(|it| *it.1).collect()),
        "quorum_ms": percentiles(slots().map(|slot| quorum(run, |it| excess[slot][it] + direct(slot, it))).collect()),
        "direct_quorum_ms": percentiles(slots().map(|slot| quorum(run, |it| direct(slot, it))).collect()),
        "next_leader_ms": percentiles(slots().filter_map(next_leader).collect()),
    })
}

/// The spreads in the order of [`pairs`], and a summary.
fn measure(run: &Run, options: &Options) -> (Vec<f32>, Value) {
    let spread = relays::spread(run);
    let blocks = repair::blocks(run, &spread, &[]);
    let times = above_floor(run, |slot, node| blocks[slot][node].complete_at());
    let count = |is: fn(&Block) -> bool| pairs(run).filter(|it| is(&blocks[it.0][it.1])).count();
    let first_blocks = run.slots_in(FIRST_MS).min(run.leaders.len());
    let (first, later) = times.split_at(times.len() / run.leaders.len() * first_blocks);
    let mut summary = figures(run, &times, |_| true);
    summary["blocks"] = times.len().into();
    summary["missing"] = count(|block| block.complete_at() == NEVER).into();
    summary["repaired"] = count(|block| block.is_repaired).into();
    summary["bytes_per_byte"] = ((spread.copies() * 100.0).round() / 100.0).into();
    summary["first_2_s_ms"] = percentiles(first.to_vec());
    summary["later_ms"] = percentiles(later.to_vec());
    for name in CONTINENTS.into_iter().filter(|_| options.sites.is_none()) {
        let is_there =
            |slot: usize| continent(run.network.nodes[run.leaders[slot]].place) == Some(name);
        summary["leaders_in"][name] = figures(run, &times, is_there);
    }
    (times, summary)
}

fn calm(run: &Run, options: &Options) -> Value {
    let turbine = || options.compare.then(|| turbine::blocks(run));
    let ((times, tree), turbine) = rayon::join(|| measure(run, options), turbine);
    json!({
        "tree": tree,
        "turbine_ms": turbine.map(|it| percentiles(above_floor(run, |slot, node| it[slot][node]))),
        "with_floor_ms": percentiles(pairs(run).zip(times).map(|(it, ms)| ms + floor(run, it)).collect()),
    })
}

fn with_fault(run: &Run, fault: Fault, options: &Options) -> Value {
    let (faulty, calm) =
        (Run { fault, ..run.clone() }, || options.compare.then(|| measure(run, options)));
    let ((times, faulty), calm) = rayon::join(|| measure(&faulty, options), calm);
    let mut report = json!({"faulty_duty": duty_of(run.network, &run.faulty), "faulty": faulty});
    if let Some((calm_times, calm)) = calm {
        let added = times.iter().zip(calm_times).map(|(faulty, calm)| faulty - calm).collect();
        (report["calm"], report["added_ms"]) = (calm, percentiles(added));
    }
    report
}

/// From when the tree would have brought the set until repair has.
fn lost_set(run: &Run) -> Value {
    let draw = |number: usize| {
        let random = mix(number as u64, run.network.seed) as usize;
        (number / LOST_SETS * run.sets + random % run.sets, (random >> 32) % run.faulty.len())
    };
    let mut lost: Vec<_> = (0..run.leaders.len() * LOST_SETS).map(draw).collect();
    lost.retain(|&(set, node)| node != run.leaders[set / run.sets]);
    lost.sort_by_key(|&(set, node)| (set / run.sets, node));
    lost.dedup_by_key(|&mut (set, node)| (set / run.sets, node));
    let spread = relays::spread(run);
    let blocks = repair::blocks(run, &spread, &lost);
    let took = |&(set, node): &(usize, usize)| {
        blocks[set / run.sets][node].late_at(set) - spread.recovered_at(set, node)
    };
    // A near peer is one of the nearest twentieth.
    let near_round_trip = |node| {
        let both_ways = |peer| run.network.delay(node, peer) + run.network.delay(peer, node);
        let mut times: Vec<f32> = (0..run.faulty.len()).map(both_ways).collect();
        *times.select_nth_unstable_by(run.faulty.len() / 20, f32::total_cmp).1
    };
    let beyond = lost.iter().map(|pair| took(pair) - 2.0 * near_round_trip(pair.1));
    json!({
        "sets": lost.len(),
        "repaired_in_ms": percentiles(lost.iter().map(took).collect()),
        "beyond_two_near_round_trips_ms": percentiles(beyond.collect()),
    })
}

fn duty_of(network: &Network, nodes: &[bool]) -> f64 {
    let duties = network.list.tree(0).duties().filter(|duty| nodes[usize::from(duty.0)]);
    (duties.map(|duty| duty.1).sum::<f64>() * 1000.0).round() / 1000.0
}

/// Stake gets the most duty on the smallest nodes, since no cap holds them back.
fn duty(network: &Network) -> Value {
    let smallest =
        |share| duty_of(network, &network.holders((0..network.nodes.len()).rev(), share));
    let row = |share| json!({"stake": share, "most_duty": smallest(share)});
    json!({"smallest_first": ([0.05, 0.1, 0.2, 0.25, 0.333].map(row))})
}

fn layout(run: &Run, echoes: bool, options: &Options) -> Value {
    let node = |(it, is_faulty): (&Node, &bool)| {
        let upload_mbit = it.upload.bits_per_s() / 1_000_000;
        json!({"stake": it.stake, "place": it.place, "upload_mbit": upload_mbit, "is_faulty": is_faulty})
    };
    json!({
        "nodes": Vec::from_iter(run.network.nodes.iter().zip(&run.faulty).map(node)),
        "delays_ms": run.network.delays,
        "faulty_echo": echoes,
        "leaders": run.leaders,
        "block_bytes": options.block_bytes.0,
        "loss_percent": options.loss,
    })
}

impl Case {
    pub fn report(self, network: &Network, options: &Options) -> Value {
        let count = network.nodes.len();
        let faulty = match self {
            Self::Calm | Self::LostSet | Self::Duty => vec![false; count],
            Self::LargestDies => (0..count).map(|node| node == 0).collect(),
            Self::ThirdCrashes
            | Self::ThirdWithholds
            | Self::ThirdEchoes
            | Self::ThirdLiesAtHub
            | Self::ThirdLiesAbroad => network.random_holders(1.0 / 3.0),
            Self::FortyCrashes => network.random_holders(0.4),
            Self::HosterCrashes => network.largest_hoster(),
            Self::SiteFails => network.largest_site(),
            Self::SmallestWithhold => network.holders((0..count).rev(), 0.2),
        };
        let mut zones =
            if options.no_zones { vec![Zone::NONE; count] } else { zones::found(network) };
        let largest = zones::by_stake(network, &zones);
        for (number, liar) in (0..count).filter(|&node| faulty[node]).enumerate() {
            match self {
                Self::ThirdLiesAtHub => zones[liar] = largest[0].clone(),
                Self::ThirdLiesAbroad => {
                    zones[liar] = largest[(1 + number % 4) % largest.len()].clone()
                }
                _ => {}
            }
        }
        let run = Run {
            zones,
            network,
            leaders: network.leaders(options.blocks.into(), &faulty),
            sets: options.block_bytes.0.div_ceil(SET_BYTES) as usize,
            slot_ms: options.slot_ms.into(),
            faulty,
            fault: Fault::None,
            check_ms: options.check_ms,
            log_ms: options.log_ms,
        };
        let mut report = match self {
            _ if options.layout => layout(&run, matches!(self, Self::ThirdEchoes), options),
            Self::Calm => calm(&run, options),
            Self::LostSet => lost_set(&run),
            Self::Duty => duty(network),
            Self::SmallestWithhold | Self::ThirdWithholds => {
                with_fault(&run, Fault::Withhold, options)
            }
            Self::ThirdEchoes | Self::ThirdLiesAtHub | Self::ThirdLiesAbroad => {
                with_fault(&run, Fault::Echo, options)
            }
            Self::SiteFails => with_fault(&run, Fault::Surprise, options),
            _ => with_fault(&run, Fault::Crash, options),
        };
        report["case"] = self.to_possible_value().map(|it| it.get_name().to_owned()).into();
        report
    }
}
