//! Outages after which a node knows least when it is asked most. Random faults seldom meet like this.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::faults::{Fault, Kind};
use crate::leaders;
use crate::scenario::{STORM, Scenario};

/// Gives the scenario one such outage, and often takes its other faults away, so that they can't excuse an answer.
pub fn add(scenario: &mut Scenario, rng: &mut impl Rng) {
    let has_takeover = scenario.faults.iter().any(|fault| fault.kind == Kind::Takeover);
    if has_takeover && rng.random() {
        return;
    }
    if has_takeover || rng.random() {
        scenario.faults.clear();
    }
    let ends = STORM.mul_f64(rng.random_range(0.55..0.95));
    let begins = ends.mul_f64(rng.random_range(0.3..0.8));
    if rng.random() {
        scenario.quiet = begins + Duration::from_secs(2)..ends;
    }
    let faults = match rng.random() {
        true => vec![until_own_turn(scenario, begins..ends, rng)],
        false => uneven_restart(scenario, begins..ends, rng),
    };
    scenario.faults.extend(faults);
}

/// A member is away until a slot that it leads.
fn until_own_turn(scenario: &Scenario, time: Range<Duration>, rng: &mut impl Rng) -> Fault {
    let slot = scenario.first_slot + scenario.slots_in(time.end);
    let victims = Vec::from_iter(leaders::chain(scenario).leader_node(slot));
    let kinds = [Kind::Pause, Kind::Cut, Kind::Kill, Kind::Wipe];
    Fault { kind: *kinds.choose(rng).expect("there are some"), victims, time, strength: 0.0 }
}

/// All members start again together, but some stopped earlier and lack blocks. At times those can't reach the others.
fn uneven_restart(scenario: &Scenario, time: Range<Duration>, rng: &mut impl Rng) -> Vec<Fault> {
    let count = rng.random_range(1..=scenario.members.div_ceil(2));
    let early = rand::seq::index::sample(rng, scenario.members, count).into_vec();
    let others = Vec::from_iter((0..scenario.members).filter(|it| !early.contains(it)));
    let fault = |kind, victims, time| Fault { kind, victims, time, strength: 0.0 };
    let mut faults = vec![
        fault(Kind::Kill, early.clone(), time.clone()),
        fault(Kind::Kill, others, time.end - Duration::from_secs(1)..time.end),
    ];
    faults.extend(rng.random_ratio(1, 3).then(|| fault(Kind::Cut, early, time.end..STORM)));
    faults
}
