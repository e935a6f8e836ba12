//! The cases, and what each reports. Spread is always the time above its floor.

use clap::ValueEnum;
use keelway_peers::Zone;
use serde_json::{Value, json};

use crate::load::Load;
use crate::network::{Network, Node, mix};
use crate::places::{CONTINENTS, continent};
use crate::repair::{self, Block};
use crate::{Fault, NEVER, Options, Run, START_MS, relays, turbine, zones};

/// The blocks of this long after a fault are reported apart.
const FIRST_MS: f32 = 2000.0;
/// A block is final once this share of the stake has voted.
const QUORUM: f64 = 0.8;
/// In each block of the case `lost-set`.
const LOST_SETS: usize = 20;
/// In the case `site-goes-dark`: its seats among 16, when it goes, and the share of all stake that is timed
/// from a second later.
const DARK_SEATS: usize = 5;
const DARK_AFTER_MS: f32 = 400.0;
const DARK_QUORUM: f64 = 0.6;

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
    /// A quarter of the seats send ten times their share, and a fifth of the stake withholds from one other
    HostileSeats,
    /// A fifth of the stake in one place goes dark in the middle of a turn, with 5 of 16 seats
    SiteGoesDark,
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
    (0..run.leaders.len()).filter(|&slot| run.counts(slot)).flat_map(nodes).filter(counts)
}

fn floor(run: &Run, (slot, node): (usize, usize)) -> f32 {
    run.network.delay(run.leaders[slot], node)
}

fn above_floor(run: &Run, complete_at: impl Fn(usize, usize) -> f32) -> Vec<f32> {
    let spread = |(slot, node)| complete_at(slot, node) + run.log_ms - run.last_send(slot);
    pairs(run).map(|pair| spread(pair) - floor(run, pair)).collect()
}

/// When the healthy nodes that hold a [`QUORUM`] of their stake have a block, if each has it at `time`. Beside
/// a dark site, they must hold [`DARK_QUORUM`] of all stake.
fn quorum(run: &Run, time: impl Fn(usize) -> f32) -> f32 {
    let healthy = (0..run.faulty.len()).filter(|&node| !run.faulty[node]);
    let mut nodes =
        Vec::from_iter(healthy.map(|it| (time(it), run.network.nodes[it].stake as f64)));
    nodes.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut left = match run.fault {
        Fault::Dark => {
            DARK_QUORUM * run.network.nodes.iter().map(|it| it.stake as f64).sum::<f64>()
        }
        _ => QUORUM * nodes.iter().map(|it| it.1).sum::<f64>(),
    };
    nodes.iter().find(|it| (left -= it.1, left <= 0.0).1).map_or(NEVER, |it| it.0)
}

/// The figures of those slots that `counts` picks. `times` are in the order of [`pairs`].
fn figures(run: &Run, times: &[f32], counts: impl Fn(usize) -> bool) -> Value {
    let mut excess = vec![vec![0.0; run.faulty.len()]; run.leaders.len()];
    pairs(run).zip(times).for_each(|((slot, node), &ms)| excess[slot][node] = ms);
    let slots = || (0..run.leaders.len()).filter(|&slot| run.counts(slot) && counts(slot));
    let direct =
        |slot, node| if node == run.leaders[slot] { 0.0 } else { floor(run, (slot, node)) };
    // Only the last block of a turn keeps the next leader waiting.
    let next_leader = |slot: usize| {
        let next = *run.leaders.get(slot + run.load.seats)?;
        (next != run.leaders[slot] && !run.faulty[next]).then(|| excess[slot][next])
    };
    let round_excess = |round: &[usize]| {
        let quorum_with = |added: &dyn Fn(usize, usize) -> f32| {
            let at = |slot, node| run.last_send(slot) + direct(slot, node) + added(slot, node);
            quorum(run, |node| round.iter().map(|&slot| at(slot, node)).fold(0.0, f32::max))
        };
        quorum_with(&|slot, node| excess[slot][node]) - quorum_with(&|_, _| 0.0)
    };
    let counted = Vec::from_iter(slots());
    let rounds = counted.chunk_by(|a, b| a / run.load.seats == b / run.load.seats);
    json!({
        "turns": counted.len().div_ceil(run.turn),
        "round_ms": percentiles(rounds.map(round_excess).collect()),
        "ms": percentiles(pairs(run).zip(times).filter(|it| counts(it.0.0)).map(|it| *it.1).collect()),
        "quorum_ms": percentiles(slots().map(|slot| quorum(run, |it| excess[slot][it] + direct(slot, it))).collect()),
        "direct_quorum_ms": percentiles(slots().map(|slot| quorum(run, |it| direct(slot, it))).collect()),
        "next_leader_ms": percentiles(slots().filter_map(next_leader).collect()),
    })
}

/// The spreads in the order of [`pairs`], and a summary.
fn measure(run: &Run, options: &Options) -> (Vec<f32>, Value) {
    let spread = relays::spread(run);
    let (blocks, bill) = repair::blocks(run, &spread, &[]);
    let times = above_floor(run, |slot, node| blocks[slot][node].complete_at());
    let count = |is: fn(&Block) -> bool| pairs(run).filter(|it| is(&blocks[it.0][it.1])).count();
    let first_pairs = pairs(run).take_while(|it| it.0 < run.slots_in(FIRST_MS)).count();
    let (first, later) = times.split_at(first_pairs);
    let mut summary = figures(run, &times, |_| true);
    summary["blocks"] = times.len().into();
    summary["missing"] = count(|block| block.complete_at() == NEVER).into();
    summary["repaired"] = count(|block| block.is_repaired).into();
    summary["bytes_per_byte"] = ((spread.copies() * 100.0).round() / 100.0).into();
    summary["cost"] = bill.cost(run);
    summary["control_packets_per_s"] = bill.control_packets_per_s(run);
    for (name, times) in ["to_relay", "at_relay", "sending"].into_iter().zip(spread.stages()) {
        summary["stages_ms"][name] = percentiles(times);
    }
    if run.fault == Fault::Dark {
        let is_later = |slot| run.slot_start(slot) >= run.fault_at + 1000.0;
        summary["after_1_s"] = figures(run, &times, is_later);
    } else if run.fault == Fault::Target {
        summary["first_seat"] = figures(run, &times, |it| it.is_multiple_of(run.load.seats));
    }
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
        let sets = run.load.sets_of(number / LOST_SETS);
        (sets.start + random % sets.len(), (random >> 32) % run.faulty.len())
    };
    let slot_of = |set| run.load.place_of(set).0;
    let mut lost: Vec<_> = (0..run.leaders.len() * LOST_SETS).map(draw).collect();
    lost.retain(|&(set, node)| node != run.leaders[slot_of(set)]);
    lost.sort_by_key(|&(set, node)| (slot_of(set), node));
    lost.dedup_by_key(|&mut (set, node)| (slot_of(set), node));
    let spread = relays::spread(run);
    let (blocks, _) = repair::blocks(run, &spread, &lost);
    let took = |&(set, node): &(usize, usize)| {
        blocks[slot_of(set)][node].late_at(set) - spread.recovered_at(set, node)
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
        "block_bytes": run.load.bytes,
        "proposers": options.proposers,
        "slot_ms": options.slot_ms,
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
            Self::HostileSeats => network.random_holders(0.2),
            Self::SiteGoesDark => network.part_of_largest_site(0.2),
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
        let (seats, mut leaders) =
            (usize::from(options.proposers), network.leaders(options, &faulty));
        let (mut hostile_seats, mut fault_at) = (0, START_MS);
        match self {
            Self::HostileSeats => hostile_seats = seats / 4,
            Self::SiteGoesDark => {
                fault_at += DARK_AFTER_MS;
                let dark = Vec::from_iter((0..count).filter(|&node| faulty[node]));
                for round in leaders.chunks_mut(seats) {
                    let taken = round.iter_mut().rev().take(seats * DARK_SEATS / 16);
                    taken.zip(&dark).for_each(|(leader, &dark)| *leader = dark);
                }
            }
            _ => {}
        }
        let run = Run {
            zones,
            network,
            leaders,
            load: Load::new(options, hostile_seats),
            turn: options.turn(),
            fault_at,
            repairs: !options.no_repair,
            tree_only: options.tree_only,
            send_ms: options.send_us / 1e3,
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
            Self::HostileSeats => with_fault(&run, Fault::Target, options),
            Self::SiteGoesDark => with_fault(&run, Fault::Dark, options),
            _ => with_fault(&run, Fault::Crash, options),
        };
        report["case"] = self.to_possible_value().map(|it| it.get_name().to_owned()).into();
        report
    }
}
