//! What a test's options mean in blocks, lies and hostile packets.

use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::ensure;
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::{Attack, Load, Options, first_slot, slot_before_change, sped_up};
use crate::CHAIN_VERSION;
use crate::traffic::{
    Chain, FULL_BLOCK_BYTES, FULL_BOGUS_PER_S, Floods, Lie, Seats, Seed, Tactic, Weather,
};

/// 2,048 sets of 32:32 use up a slot's indices.
const LARGEST_BLOCK_BYTES: usize = 63_000_000;
/// Sets of mixed shapes use more parity indices and longer proofs.
const LARGEST_MIXED_BLOCK_BYTES: usize = 55_000_000;
/// 313 sets, which are 20,032 fragments.
const BURST_BYTES: usize = 313 * 30_816;
const ROUND_BYTES: usize = 10_000_000;
const BURST_EVERY_MS: u64 = 5200;

/// Hostile packets a second for each node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Noise {
    /// Bogus keys over the whole window.
    pub bogus: f64,
    /// Bogus fragments with the key of one real set.
    pub one_set: f64,
    /// Real fragments with one part changed.
    pub tampered: f64,
    /// Real fragments of earlier slots.
    pub replays: f64,
    /// Malformed packets.
    pub garbage: f64,
    /// Bogus fragments that come in groups under one root.
    pub siblings: f64,
    /// Forgeries that imitate the sets being sent.
    #[serde(default)]
    pub imitations: f64,
    /// The ways in which they do, in turn.
    #[serde(default)]
    pub tactics: Vec<Tactic>,
    /// The size of a group of siblings.
    pub siblings_per_root: u8,
    /// Whether bogus keys and siblings name only the current slot.
    #[serde(default)]
    pub aimed_at_tip: bool,
    /// Unless it is zero, they come for this long and then pause for as long.
    #[serde(default)]
    pub pulse: Duration,
    /// Whether they carry the tickets of a third of the members.
    #[serde(default)]
    pub has_tickets: bool,
}

impl Noise {
    /// All kinds together.
    pub fn packets_per_s(&self) -> f64 {
        let Self { bogus, one_set, tampered, replays, garbage, siblings, imitations, .. } = self;
        bogus + one_set + tampered + replays + garbage + siblings + imitations
    }
}

pub(super) fn traffic(options: &Options, is_cluster: bool) -> anyhow::Result<(Chain, Weather)> {
    let usual_bytes = match options.load {
        Load::Light if options.nodes > 100 => 30_000,
        Load::Light => 200_000,
        Load::Full | Load::Peak => FULL_BLOCK_BYTES,
        Load::Round => ROUND_BYTES,
        Load::QuietRound => ROUND_BYTES / 10,
        Load::Burst => BURST_BYTES,
    };
    let largest =
        if options.shapes.is_mixed() { LARGEST_MIXED_BLOCK_BYTES } else { LARGEST_BLOCK_BYTES };
    let sizes = || options.block_bytes.iter().map(|size| size.0 as usize);
    let unscaled = sizes().max().unwrap_or(usual_bytes);
    ensure!(unscaled <= largest, "--block-bytes can be at most {largest}");
    let wanted = unscaled as f64 * options.scale;
    let mut weather = match options.load {
        Load::Peak => Weather::PEAK,
        Load::Round | Load::QuietRound => Weather::ROUND,
        _ => Weather::FULL,
    };
    weather.packets_per_fragment *= (wanted / largest as f64).max(1.0);
    if is_cluster || options.load == Load::Burst || options.shapes.is_data_only() {
        weather = Weather::CALM;
    }
    if options.attack.contains(&Attack::Scatter) {
        weather = weather.with_jitter(Duration::from_millis(150));
    }

    let mut usual_lies = Vec::new();
    if options.load == Load::Light {
        usual_lies.extend(Lie::CONFLICTS);
        usual_lies.extend((is_cluster && options.nodes > 1).then_some(Lie::Split));
    }
    let lies = options.lies.clone().unwrap_or(usual_lies);
    let slot_time = Duration::from_millis(options.slot_ms.into());
    let before_change = slots_before_change(options);
    let rest =
        options.seconds.saturating_sub(slot_before_change(options.proposers) * before_change);
    let after_change = rest.as_micros() / sped_up(slot_time, options.speed).as_micros();
    let mut seats = seats(options);
    let first = first_slot(slot_time, seats.count, before_change);
    let change = first + u64::from(before_change);
    let slots = first..change + after_change as u64 * seats.count;
    if seats.count > 1 && before_change > 0 {
        seats.from = change;
    }
    let rounds_per_step = (options.step_seconds.as_micros() / slot_time.as_micros()) as u64;
    let usual_period =
        |lie: &Lie| if lie.is_flood() { lie.slots_needed(slot_time).max(8) } else { 3 };
    let usual_together = if lies.contains(&Lie::UnfinishedSets) { 4 } else { 1 };
    let chain = Chain {
        floods: Floods {
            scale: options.flood_scale,
            together: options.floods_together.unwrap_or(usual_together),
            displace: options.load == Load::Full && !options.whole_blocks && seats.count == 1,
        },
        slot_time,
        seats,
        size_shares: sizes().map(|size| size as f64 / unscaled.max(1) as f64).collect(),
        step_slots: NonZeroU64::new(rounds_per_step * seats.count),
        shapes: options.shapes,
        data_only_every: options.data_only_every,
        block_every: if options.load == Load::Burst {
            BURST_EVERY_MS / u64::from(options.slot_ms)
        } else {
            1
        },
        lie_every: options.lie_every.or(lies.iter().map(usual_period).max()).unwrap_or(3),
        lies,
        ..Chain::honest(Seed(options.seed), CHAIN_VERSION, slots, largest.min(wanted as usize))
    };
    Ok((chain, weather))
}

fn seats(options: &Options) -> Seats {
    let hostile = options.hostile_seats;
    match options.proposers {
        1 => Seats { hostile, ..Seats::default() },
        count => Seats {
            count,
            from: 0,
            term_rounds: options.term_rounds,
            longest_lag: Duration::from_millis(options.seat_lag_ms),
            surges: options.load == Load::QuietRound,
            hostile,
            hostile_from: 0,
        },
    }
}

pub(super) fn slots_before_change(options: &Options) -> u32 {
    (options.slot_change.as_millis() / slot_before_change(options.proposers).as_millis()) as u32
}

pub(super) fn noise(options: &Options, nodes_per_host: usize) -> Noise {
    // At light load a machine gets at most 3,500 hostile packets a second, however many nodes it has.
    let light = options.scale * (10.0 / nodes_per_host as f64).min(1.0);
    let mut rates = match options.load {
        Load::Light => [200.0, 0.0, 50.0, 50.0, 50.0].map(|rate| rate * light),
        Load::Full | Load::Peak | Load::Round | Load::QuietRound => {
            [f64::from(FULL_BOGUS_PER_S) * options.scale, 0.0, 0.0, 0.0, 0.0]
        }
        Load::Burst => [0.0; 5],
    };
    let [bogus, one_set, tampered, replays, garbage] = &mut rates;
    let mut siblings = 0.0;
    let scale = options.flood_scale;
    for attack in &options.attack {
        match attack {
            Attack::BogusWide => *bogus = bogus.max(500_000.0 * scale),
            Attack::BogusOneSet => *one_set += 500_000.0 * scale,
            Attack::Replays => *replays += 100_000.0 * scale,
            Attack::Flood => {
                *bogus += 400_000.0 * scale;
                *tampered += 200_000.0 * scale;
                *replays += 100_000.0 * scale;
            }
            Attack::PeakFlood => {
                *bogus += 800_000.0 * scale;
                *tampered += 200_000.0 * scale;
                for rate in [&mut *one_set, replays, garbage] {
                    *rate += 100_000.0 * scale;
                }
                siblings += 100_000.0 * scale * options.noise;
            }
            Attack::Siblings => siblings += 500_000.0 * scale * options.noise,
            Attack::StalledConsumer
            | Attack::BacklogReader
            | Attack::Followers
            | Attack::EarlyFollowers
            | Attack::LoopedBlocks
            | Attack::LateSet
            | Attack::LateBlocks
            | Attack::Scatter
            | Attack::BusyDisk => {}
        }
    }
    let [bogus, one_set, tampered, replays, garbage] =
        rates.map(|rate| rate * options.noise * options.speed.unwrap_or(1.0));
    let tactics = match options.forgers.as_deref() {
        Some([]) => Tactic::value_variants(),
        named => named.unwrap_or_default(),
    };
    Noise {
        imitations: if tactics.is_empty() { 0.0 } else { 1_400_000.0 * scale * options.noise },
        tactics: tactics.into(),
        bogus,
        one_set,
        tampered,
        replays,
        garbage,
        siblings,
        siblings_per_root: options.siblings,
        aimed_at_tip: options.aim_at_tip,
        pulse: options.pulse,
        has_tickets: options.members_flood,
    }
}
