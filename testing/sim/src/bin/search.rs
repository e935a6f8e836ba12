//! Runs the search for costly attacks, and prints the worst found for each cost.

use std::process::ExitCode;

use clap::Parser;
use keelway_sim::search::{Cost, Finding, Recipe, ordinary_costs, search, worst};
use rayon::prelude::*;
use strum::VariantArray;

/// Searches what one leader can sign, and forgeries, for what costs a node most.
///
/// Each thread takes up to 2 GB. RAYON_NUM_THREADS sets their number.
#[derive(Parser)]
struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many attacks in each round
    #[arg(long, default_value_t = 26)]
    attacks: u64,
    /// How many rounds. Each after the first varies the worst attacks so far
    #[arg(long, default_value_t = 2)]
    rounds: u64,
    /// The costs that later rounds try to raise. All by default
    #[arg(long, value_delimiter = ',')]
    aim: Vec<Cost>,
    /// Run only these attacks
    #[arg(long, value_delimiter = ',')]
    only: Vec<Recipe>,
}

fn main() -> anyhow::Result<ExitCode> {
    let Args { first, attacks, rounds, aim, only } = Args::parse();
    let aims = if aim.is_empty() { Cost::VARIANTS } else { &aim };
    let (ordinary, findings) = rayon::join(ordinary_costs, || match only.is_empty() {
        true => search(first..first + attacks, rounds, aims),
        false => only.into_par_iter().with_max_len(1).map(Finding::new).collect(),
    });
    let ordinary = ordinary?;
    println!("{:<38}{:>12}{:>12}{:>12}  attack", "", "ordinary", "worst", "bound");
    let mut shown: Vec<&Finding> = Vec::new();
    for &cost in Cost::VARIANTS {
        let Some(worst) = worst(&findings, cost) else { continue };
        let bound = cost.bound().map_or("none".into(), |bound| bound.to_string());
        let (ordinary, most) = (ordinary[cost], worst.cost(cost));
        println!("{cost:<38}{ordinary:>12}{most:>12}{bound:>12}  {}", worst.recipe);
        if shown.iter().all(|one| one.recipe != worst.recipe) {
            shown.push(worst);
        }
    }
    shown.iter().for_each(|one| println!("{}: {}", one.recipe, one.describe()));

    let (mut failed, mut expected) = (0, 0);
    for finding in &findings {
        let why = match &finding.costs {
            Err(error) => format!("{error:#}"),
            Ok(costs) => {
                let mut why = String::new();
                for cost in costs.excesses() {
                    let excess = format!("{cost}: {}; ", costs[cost]);
                    match finding.open_bug(cost) {
                        Some(bug) => {
                            println!("attack {}: {excess}this is open bug {bug}", finding.recipe)
                        }
                        None => why += &excess,
                    }
                }
                expected += usize::from(why.is_empty() && costs.excesses().count() > 0);
                why
            }
        };
        if !why.is_empty() {
            eprintln!("attack {} failed: {why} {}", finding.recipe, finding.describe());
            failed += 1;
        }
    }
    let passed = findings.len() - failed - expected;
    println!("{passed} passed, {expected} failed as expected, {failed} failed");
    Ok(ExitCode::from(u8::from(failed > 0)))
}
