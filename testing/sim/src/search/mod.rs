//! A seeded search for the attack that costs a node most.
//!
//! The first round draws attacks at random. Each later one changes a few choices of the worst attack so
//! far for each [`Cost`]. Every event is judged too, so the search also finds wrong answers.

mod attack;
mod cost;
mod honest;
mod meters;
mod rivals;
mod timed;
mod trial;

use std::ops::Range;

use anyhow::Result;
use rayon::prelude::*;

pub use self::attack::Recipe;
use self::attack::{Attack, Forged};
pub use self::cost::{Cost, Costs};

/// An attack with what it cost, or the promise that it broke.
pub struct Finding {
    /// Names the attack.
    pub recipe: Recipe,
    /// An error is a wrong answer.
    pub costs: Result<Costs>,
}

impl Finding {
    /// Runs one attack.
    pub fn new(recipe: Recipe) -> Self {
        let replay = format!("cargo run --release -p keelway-sim --bin search -- --only {recipe}");
        let costs = crate::naming_panics(replay, || trial::attack(&Attack::new(&recipe)));
        Self { recipe, costs }
    }

    /// The attack's choices.
    pub fn describe(&self) -> String {
        match Attack::new(&self.recipe) {
            Attack::Signed(signed) => format!("{signed:?}"),
            Attack::Forged(forged) => format!("{forged:?}"),
            Attack::Rivals(rivals) => format!("{rivals:?}"),
        }
    }

    /// The open bug that is known to take attacks of this kind past that bound.
    pub fn open_bug(&self, cost: Cost) -> Option<u32> {
        let Attack::Rivals(rivals) = Attack::new(&self.recipe) else { return None };
        let is_relay = matches!(cost, Cost::RelayDelayMs | Cost::SentRelayDelayMs);
        match rivals.blocks.shape().k {
            ..=4 if is_relay && rivals.has_liars() => Some(96),
            ..=4 if cost == Cost::DelayAfterSlowSyncMs => Some(242),
            _ => None,
        }
    }

    /// One of its costs, or 0 after a wrong answer.
    pub fn cost(&self, cost: Cost) -> u64 {
        self.costs.as_ref().map_or(0, |costs| costs[cost])
    }
}

/// Runs one attack for each seed, and as many again in each further round, to raise each of `aims`.
pub fn search(seeds: Range<u64>, rounds: u64, aims: &[Cost]) -> Vec<Finding> {
    let mut findings: Vec<Finding> = Vec::new();
    for round in 0..rounds {
        let recipe = |(seed, cost): (u64, &Cost)| {
            let base = worst(&findings, *cost).map_or(&[][..], |worst| &worst.recipe.0);
            Recipe([base, &[seed + round * (seeds.end - seeds.start)]].concat())
        };
        let recipes: Vec<_> = seeds.clone().zip(aims.iter().cycle()).map(recipe).collect();
        findings.par_extend(recipes.into_par_iter().with_max_len(1).map(Finding::new));
    }
    findings
}

/// The finding with the highest such cost.
pub fn worst(findings: &[Finding], cost: Cost) -> Option<&Finding> {
    findings.iter().filter(|one| one.cost(cost) > 0).max_by_key(|one| one.cost(cost))
}

/// What an honest 40 MB block costs a lone node, and single forgeries.
pub fn ordinary_costs() -> Result<Costs> {
    let mut costs = trial::honest_block()?;
    costs[Cost::CpuNsPerForgery] = trial::forgeries(&Forged::SINGLE)?[Cost::CpuNsPerForgery];
    let timed = timed::run(&rivals::Rivals::none())?;
    for cost in [
        Cost::ConsumerDelayMs,
        Cost::RelayDelayMs,
        Cost::SentRelayDelayMs,
        Cost::OpenSlots,
        Cost::BlocksLost,
    ] {
        costs[cost] = timed[cost];
    }
    Ok(costs)
}
