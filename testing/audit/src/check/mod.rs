//! Holds a record against the promises. The names in `hold!` are those in the README's tables.

mod catching_up;
mod delivery;
mod follow;
mod gaps;
mod history;
mod late;
mod reports;
mod requests;
mod stream;
#[cfg(test)]
mod tests;

use std::ops::Range;

pub use self::late::in_last_log;
use crate::findings::{Findings, hold};
use crate::proto::event::Kind;
use crate::record::{Disk, Life, MS, NodeRecord, Partition, Record, Run, SECOND, SignedSlot};
use crate::scenario::{FILLING_US, Fault, SEARCH_US, Scenario};

/// Time for a slot's events, and a report of lost packets, to be logged and read.
const SETTLING_US: u64 = 1500 * MS;

/// For a record made on one machine, where no packet is lost unless the node reports it.
pub fn all(record: &Record, scenario: &Scenario, findings: &mut Findings) {
    let heard = Heard::new(&record.nodes[0]);
    delivery::completeness(record, scenario, &heard, findings);
    late::none_lost(record, scenario, findings);
    late::only_with_cause(record, scenario, findings);
    delivery::back_to_root(record, findings);
    delivery::most_sets(record, &heard, findings);
    catching_up::first_answers(record, scenario, findings);
    if scenario.has(Fault::Downtime) {
        catching_up::speed(record, findings);
    }
    reports::conflicts_owed(record, scenario, &heard, findings);
    late::resubmitted(record, findings);
    // The last release made neither promise.
    if scenario.long_log && !scenario.has(Fault::Upgrade) {
        reports::two_versions(record, scenario, findings);
        gaps::none_while_cut_off(record, findings);
    }
    if scenario.nodes == 1 {
        delivery::latency(record, scenario, findings);
        reports::drops_owed(record, &heard, findings);
    }
    anywhere(record, scenario, findings);
}

/// For a record of one node on another machine.
pub fn across_machines(record: &Record, scenario: &Scenario, findings: &mut Findings) {
    // That machine made these blocks itself, so no network lost any of them.
    if scenario.unchained {
        delivery::completeness(record, scenario, &Heard::new(&record.nodes[0]), findings);
        delivery::load_at_losses(&record.nodes[0], scenario.least_packets_per_s, findings);
    }
    anywhere(record, scenario, findings);
}

/// The checks that hold whatever the network loses.
fn anywhere(record: &Record, scenario: &Scenario, findings: &mut Findings) {
    stream::check(record, findings);
    follow::check(record, scenario, findings);
    for (who, home, life) in consumers(record) {
        gaps::no_false_gap(record, &who, life, scenario, findings);
        gaps::no_early_expiry(record, &who, life, scenario, findings);
        gaps::no_silent_hole(record, &who, home, life, scenario, findings);
        late::order(&who, life, findings);
        late::bytes(record, &who, home, life, scenario, findings);
    }
    for (number, node) in record.nodes.iter().enumerate() {
        reports::restarts(number, node, findings);
        reports::overloads(number, node, findings);
        reports::full_disks(number, node, findings);
        reports::relay(record, number, findings);
        requests::fetches(record, number, scenario, findings);
        history::check(record, number, scenario, findings);
        requests::memory(number, node, scenario, findings);
        requests::answers(node, scenario, findings);
    }
    delivery::offered_load(record, scenario, findings);
    delivery::start_times(record, scenario, findings);
    for name in scenario.must_exercise {
        let exercised = findings.promises.contains_key(name);
        hold!(findings, "exercised", exercised, "nothing put `{name}` to the test");
    }
}

/// Every consumer with its name, and its node unless it is a nomad.
fn consumers(record: &Record) -> impl Iterator<Item = (String, Option<usize>, &Life)> {
    let homes = record.nodes.iter().enumerate().map(|(number, node)| (Some(number), &node.lives));
    homes.chain([(None, &record.nomads)]).flat_map(|(home, lives)| {
        let place = home.map_or("any node".into(), |number| format!("node {number}"));
        let name = move |count, life: &Life| format!("{place}, consumer {count} ({:?})", life.role);
        lives.iter().enumerate().map(move |(count, life)| (name(count, life), home, life))
    })
}

/// Why a node owes a slot that its peers have.
#[derive(PartialEq)]
enum Debt {
    InWindow,
    /// The slot came and left the window while the node was down.
    AfterOutage,
    /// The log is too short for that outage. Or it was wiped before an outage or a long partition
    /// could be made up for, and the new one begins after the slot.
    OnlyNamed,
}

fn debt(record: &Record, node: &NodeRecord, slot: u64, scenario: &Scenario) -> Debt {
    let chain = record.chain;
    let sent_us = record.sent.slots[&slot].sending().map_or(chain.start_us(slot + 1), |it| it.end);
    // Two slots' grace, for the node to start and ask.
    let gone_us = chain.start_us(slot + scenario.window_behind - 1);
    let is_wiped_before = |end_us| {
        // An empty log that has a wrong clock can't tell where it is, so it begins only after that run.
        let begins_us =
            |it: &Run| if it.clock_error_ms == 0 { it.started_us } else { it.stopped_us };
        let mut wipes = node.runs.iter().filter(|it| it.disk == Disk::Empty);
        wipes.any(|it| chain.start_us(slot) <= begins_us(it) && it.started_us < end_us)
    };
    if partition_over(record, slot, scenario)
        .is_some_and(|it| is_wiped_before(it.time.end + SEARCH_US))
    {
        return Debt::OnlyNamed;
    }
    let Some(back_us) = node.outage_until_us(sent_us + SETTLING_US..gone_us) else {
        return Debt::InWindow;
    };
    if scenario.long_log && !is_wiped_before(back_us + FILLING_US) {
        Debt::AfterOutage
    } else {
        Debt::OnlyNamed
    }
}

/// The partition that lasted from the slot's own time until it was about to leave the window.
fn partition_over<'a>(record: &'a Record, slot: u64, scenario: &Scenario) -> Option<&'a Partition> {
    let [sent_us, gone_us] =
        [1, scenario.window_behind - 1].map(|it| record.chain.start_us(slot + it));
    record.partitions.iter().find(|it| it.time.start < sent_us && gone_us < it.time.end)
}

/// Which slots node 0 surely got every packet of.
struct Heard<'a> {
    node: &'a NodeRecord,
    overloads_us: Vec<u64>,
}

impl<'a> Heard<'a> {
    fn new(node: &'a NodeRecord) -> Self {
        let overloads = node.prompt().kinds().filter(|(_, it)| matches!(it, Kind::Overload(_)));
        Self { node, overloads_us: overloads.map(|(got, _)| got.unix_us).collect() }
    }

    fn all_of(&self, slot: &SignedSlot) -> bool {
        slot.sending().is_some_and(|time| {
            let time = time.start - 10 * MS..time.end + SETTLING_US;
            !self.overloads_us.iter().any(|at_us| time.contains(at_us))
                && self.node.undisturbed(time)
        })
    }
}

/// Whether the node had been left alone for a while before `time`, and was until it had settled.
fn calm(node: &NodeRecord, time: &Range<u64>) -> bool {
    node.undisturbed(time.start - 3 * SECOND..time.end + SETTLING_US)
}
