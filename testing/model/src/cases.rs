//! The cases, and what each reports. Spread is always the time above its floor.

use clap::ValueEnum;
use serde_json::{Value, json};

use crate::network::{Network, mix};
use crate::repair::{self, Block};
use crate::tree::Spread;
use crate::{Fault, NEVER, Options, Run, SET_BYTES, turbine};

/// Blocks of the first 2 s after a fault.
const FIRST_BLOCKS: usize = 5;
/// In each block of the case `lost-set`.
const LOST_SETS: usize = 20;

#[derive(Clone, Copy, ValueEnum)]
pub enum Case {
    /// No fault, beside a Turbine-shaped tree on links without limit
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

/// The spreads in the order of [`pairs`], and a summary.
fn measure(run: &Run) -> (Vec<f32>, Value) {
    let blocks = repair::blocks(run, &Spread::new(run), &[]);
    let times = above_floor(run, |slot, node| blocks[slot][node].complete_at());
    let count = |is: fn(&Block) -> bool| pairs(run).filter(|it| is(&blocks[it.0][it.1])).count();
    let (first, later) = times.split_at(times.len() / run.leaders.len() * FIRST_BLOCKS);
    let summary = json!({
        "blocks": times.len(),
        "missing": count(|block| block.complete_at() == NEVER),
        "repaired": count(|block| block.is_repaired),
        "ms": percentiles(times.clone()),
        "first_2_s_ms": percentiles(first.to_vec()),
        "later_ms": percentiles(later.to_vec()),
    });
    (times, summary)
}

fn calm(run: &Run) -> Value {
    let ((times, tree), turbine) = rayon::join(|| measure(run), || turbine::blocks(run));
    json!({
        "tree": tree,
        "turbine_ms": percentiles(above_floor(run, |slot, node| turbine[slot][node])),
        "with_floor_ms": percentiles(pairs(run).zip(times).map(|(it, ms)| ms + floor(run, it)).collect()),
    })
}

fn against_calm(run: &Run, fault: Fault) -> Value {
    let faulty = Run { fault, ..run.clone() };
    let ((calm_times, calm), (times, faulty)) = rayon::join(|| measure(run), || measure(&faulty));
    let added = times.iter().zip(calm_times).map(|(faulty, calm)| faulty - calm).collect();
    let duty = duty_of(run.network, &run.faulty);
    json!({"faulty_duty": duty, "calm": calm, "faulty": faulty, "added_ms": percentiles(added)})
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
    let spread = Spread::new(run);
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

impl Case {
    pub fn report(self, network: &Network, options: &Options) -> Value {
        let count = network.nodes.len();
        let faulty = match self {
            Self::Calm | Self::LostSet | Self::Duty => vec![false; count],
            Self::LargestDies => (0..count).map(|node| node == 0).collect(),
            Self::ThirdCrashes | Self::ThirdWithholds => network.random_holders(1.0 / 3.0),
            Self::FortyCrashes => network.random_holders(0.4),
            Self::HosterCrashes => network.largest_hoster(),
            Self::SmallestWithhold => network.holders((0..count).rev(), 0.2),
        };
        let run = Run {
            network,
            leaders: network.leaders(options.blocks.into(), &faulty),
            sets: options.block_bytes.0.div_ceil(SET_BYTES) as usize,
            faulty,
            fault: Fault::None,
            check_ms: options.check_ms,
            log_ms: options.log_ms,
        };
        let mut report = match self {
            Self::Calm => calm(&run),
            Self::LostSet => lost_set(&run),
            Self::Duty => duty(network),
            Self::SmallestWithhold | Self::ThirdWithholds => against_calm(&run, Fault::Withhold),
            _ => against_calm(&run, Fault::Crash),
        };
        report["case"] = self.to_possible_value().map(|it| it.get_name().to_owned()).into();
        report
    }
}
