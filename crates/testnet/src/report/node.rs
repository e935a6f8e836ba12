//! The figures of one node.

use std::ops::Range;

use super::tally::{NodeTally, Tally};
use crate::clock::micros;
use crate::histogram::{Histogram, NEVER};
use crate::record::Usage;

pub(super) struct NodeFigures<'a> {
    pub tally: &'a NodeTally,
    pub blocks_owed: usize,
    pub missing: Vec<u64>,
    /// Outside its disturbances. Every set of a missing block counts as never delivered.
    pub delivery: Histogram,
    pub to_block: Histogram,
    /// For each round, from when all its honest blocks could be delivered until the consumer had them.
    pub to_round: Histogram,
    pub cores: f64,
    pub peak_rss_kib: u64,
    /// For each disturbance.
    pub catch_up_us: Vec<u64>,
    /// From the start of each disturbance until it had caught up.
    disturbed_us: Vec<Range<u64>>,
}

impl<'a> NodeFigures<'a> {
    pub fn new(all: &Tally, tally: &'a NodeTally) -> Self {
        let plan = &all.plan;
        let catch_up_us: Vec<_> =
            tally.disturbances.iter().map(|d| all.catch_up_us(tally, d)).collect();
        let disturbed = tally.disturbances.iter().zip(&catch_up_us);
        let (cpu_ms, wall_ms) = usage_in_run(all, tally)
            .fold((0, 0), |(cpu, wall), u| (cpu + u.cpu_ms, wall + u.wall_ms));
        let mut figures = Self {
            tally,
            blocks_owed: all.blocks_owed(tally).count(),
            missing: all
                .blocks_owed(tally)
                .filter(|slot| !tally.blocks.contains_key(slot))
                .collect(),
            delivery: Histogram::default(),
            to_block: Histogram::default(),
            to_round: Histogram::default(),
            cores: cpu_ms as f64 / wall_ms.max(1) as f64,
            peak_rss_kib: tally.usage.iter().map(|usage| usage.peak_rss_kib).max().unwrap_or(0),
            disturbed_us: disturbed
                .map(|(d, &us)| d.span_us.start..d.span_us.end.saturating_add(us))
                .collect(),
            catch_up_us,
        };
        for (number, seen) in &tally.intervals {
            if figures
                .was_calm(micros(plan.interval * *number)..micros(plan.interval * (number + 1)))
            {
                figures.delivery.merge(&seen.sets);
                figures.to_block.merge(&seen.blocks);
            }
        }
        if let Some(block) = figures.missing.first().and_then(|&slot| plan.chain.plan(slot)) {
            figures.delivery.add(NEVER, (figures.missing.len() * block.sets.len()) as u64);
            figures.to_block.add(NEVER, figures.missing.len() as u64);
        }
        figures.time_rounds(all);
        figures
    }

    fn time_rounds(&mut self, all: &Tally) {
        let (plan, seats) = (&all.plan, all.plan.chain.seats);
        let is_timed = |slot: &u64| plan.slot_start(*slot) >= plan.timed_from;
        let owed = Vec::from_iter(all.blocks_owed(self.tally).filter(is_timed));
        for round in owed.chunk_by(|&one, other| seats.round(one).contains(other)) {
            let held_us = |slot| self.tally.blocks.get(slot).map_or(NEVER, |&(at_us, _)| at_us);
            let held_us = round.iter().map(held_us).max().unwrap_or(NEVER);
            let ready_us = round.iter().filter_map(|slot| all.led.get(slot)).max().unwrap_or(&0);
            if held_us == NEVER {
                self.to_round.add(NEVER, 1);
            } else if self.was_calm(micros(plan.slot_start(round[0]))..held_us) {
                self.to_round.add(held_us.saturating_sub(*ready_us), 1);
            }
        }
    }

    /// The node's own figure, since its last start.
    pub fn sync_p99_ms(&self) -> f64 {
        let sync_us = self.tally.status.as_ref().and_then(|status| status.sync_us);
        sync_us.map_or(f64::NAN, |[_, p99, ..]| super::ms(p99))
    }

    /// Times from the leader's send, in the intervals that are calm for the node, or in the others.
    pub fn leader_times(
        &self,
        all: &Tally,
        calm: bool,
    ) -> impl Iterator<Item = (u32, &'a Histogram)> {
        let interval = all.plan.interval;
        let intervals =
            self.tally.intervals.iter().map(|(number, seen)| (*number, &seen.from_leader));
        intervals.filter(move |(number, _)| {
            self.was_calm(micros(interval * *number)..micros(interval * (number + 1))) == calm
        })
    }

    pub fn was_calm(&self, span_us: Range<u64>) -> bool {
        self.disturbed_us
            .iter()
            .all(|disturbed| disturbed.end <= span_us.start || span_us.end <= disturbed.start)
    }
}

/// The samples that cover the time from the first slot to the last. The first of all covers the start-up.
pub(super) fn usage_in_run<'a>(
    all: &Tally,
    node: &'a NodeTally,
) -> impl Iterator<Item = &'a Usage> + use<'a> {
    let end_ms = all.plan.end().as_millis() as u64;
    let first_ms = node.usage.iter().map(|usage| usage.at_ms).min();
    node.usage.iter().filter(move |usage| {
        Some(usage.at_ms) != first_ms && usage.at_ms - usage.wall_ms + 1 < end_ms
    })
}
