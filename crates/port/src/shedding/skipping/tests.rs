//! The rule on a seeded model of a port and its workers, in steps of a millisecond.

use std::collections::{BTreeSet, VecDeque};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

/// A default four-core node's ring and sockets, as the rule is told and as they are.
const ROOM: u64 = 49_000 + 87_000 * 3 / 4;
const CAPACITY: f64 = 49_000.0 + 87_000.0;
/// A full socket takes nothing until a quarter of it has been read.
const REOPENS_AT: f64 = CAPACITY - 87_000.0 / 4.0;
/// Full load's packets in a millisecond, and what each costs the workers beside a new fragment.
const NEW: f64 = 104.0;
const DUPLICATES: f64 = 146.0;
const FORGERIES: f64 = 50.0;
const DUPLICATE_COST: f64 = 1.0 / 16.0;
const FORGERY_COST: f64 = 1.0 / 8.0;
/// One that is aimed at a live slot.
const AIMED_COST: f64 = 1.0 / 4.0;
const FULL_LOAD_COST: f64 = NEW + DUPLICATES * DUPLICATE_COST + FORGERIES * FORGERY_COST;
const FIRST_SLOT: u64 = 3200;

#[derive(Clone)]
struct Case {
    seed: u64,
    length: SlotLength,
    ms: u64,
    /// The node's share of the CPU that full load needs.
    cpu: f64,
    has_rule: bool,
    /// When the node is stopped, and for how long.
    pause: (u64, u64),
    pulses: Vec<Pulse>,
}

#[derive(Clone, Copy, Debug)]
struct Pulse {
    from_ms: u64,
    ms: u64,
    /// Up to the peak flood's.
    per_ms: f64,
    is_replay: bool,
}

/// What came of one slot, or of the forgers, in one millisecond.
struct Burst {
    slot: Option<u64>,
    came_ms: u64,
    /// New fragments, duplicates, forgeries and aimed ones.
    packets: [f64; 4],
}

#[derive(Default)]
struct Ending {
    slots: usize,
    skipped: BTreeSet<u64>,
    /// With those that were skipped.
    lost: BTreeSet<u64>,
    fullest: f64,
}

impl Ending {
    fn kept(&self) -> f64 {
        1.0 - self.lost.len() as f64 / self.slots as f64
    }
}

struct Model {
    random: StdRng,
    skipper: Skipper,
    queue: VecDeque<Burst>,
    backlog: f64,
    is_full: bool,
    /// Since the last review.
    lost: f64,
    work: [f64; 4],
    begun: BTreeSet<u64>,
    ending: Ending,
}

impl Model {
    fn offer(&mut self, burst: Burst, is_skipped: bool) {
        let packets: f64 = burst.packets.iter().sum();
        self.is_full = self.backlog + packets > if self.is_full { REOPENS_AT } else { CAPACITY };
        if is_skipped || self.is_full {
            self.lost += if is_skipped { 0.0 } else { packets };
            return self.ending.lost.extend(burst.slot);
        }
        self.backlog += packets;
        self.ending.fullest = self.ending.fullest.max(self.backlog);
        self.queue.push_back(burst);
    }

    fn work(&mut self, mut time: f64) {
        while let Some(burst) = self.queue.front_mut().filter(|_| time > 0.0) {
            if let Some(slot) = burst.slot.filter(|&it| self.begun.insert(it)) {
                self.skipper.note_start(slot, Duration::from_millis(burst.came_ms), 0);
            }
            let costs = [1.0, DUPLICATE_COST, FORGERY_COST, AIMED_COST];
            let cost: f64 = burst.packets.iter().zip(costs).map(|(count, cost)| count * cost).sum();
            let part = (time / cost).min(1.0);
            for (left, done) in burst.packets.iter_mut().zip(&mut self.work) {
                (self.backlog, *done) = (self.backlog - *left * part, *done + *left * part);
                *left *= 1.0 - part;
            }
            time -= cost;
            self.queue.pop_front_if(|_| part == 1.0);
        }
    }

    fn review(&mut self, ms: u64) {
        let [new, duplicates, forged, aimed] = std::mem::take(&mut self.work).map(|it| it as u64);
        let work = Work { new, duplicates, others: forged + aimed };
        let (backlog, lost) = (self.backlog as u64, std::mem::take(&mut self.lost) as u64);
        let reading = Reading { backlog, room: ROOM, lost, work };
        self.ending.skipped.extend(self.skipper.review(reading, Duration::from_millis(ms)));
    }
}

impl Case {
    fn new(seed: u64, (round_ms, seats): (u64, u64), cpu: f64) -> Self {
        let length = SlotLength::from_ms(round_ms).unwrap().with_seats(seats).unwrap();
        Self { seed, length, ms: 24_000, cpu, has_rule: true, pause: (0, 0), pulses: Vec::new() }
    }

    fn run(&self) -> Ending {
        let (round_ms, seats) = (self.length.ms(), self.length.seats());
        let (queue, backlog, is_full, lost, work, begun, ending) = Default::default();
        let (random, skipper) = (StdRng::seed_from_u64(self.seed), Skipper::new(self.length));
        let mut model =
            Model { random, skipper, queue, backlog, is_full, lost, work, begun, ending };
        let delays = Vec::from_iter((0..seats).map(|_| model.random.random_range(0..140)));
        let rounds = (self.ms - 140) / round_ms;
        let (mut refused, mut reviewed_ms, mut turn_ms) = (SlotSet::default(), 0, 0);
        for ms in 0..self.ms {
            for (seat, delay) in (0..).zip(&delays) {
                let round = ms.checked_sub(*delay).map(|it| it / round_ms);
                let Some(round) = round.filter(|&it| it < rounds) else { continue };
                let slot = FIRST_SLOT + round * seats + seat;
                let packets = [NEW, DUPLICATES, 0.0, 0.0].map(|it| it / seats as f64);
                model.offer(
                    Burst { slot: Some(slot), came_ms: ms, packets },
                    refused.contains(slot),
                );
            }
            let mut packets = [0.0, 0.0, FORGERIES, 0.0];
            for it in self.pulses.iter().filter(|it| (it.from_ms..it.from_ms + it.ms).contains(&ms))
            {
                packets[if it.is_replay { 1 } else { 3 }] += it.per_ms;
            }
            model.offer(Burst { slot: None, came_ms: ms, packets }, false);

            // Other programs have the core between the node's turns.
            let gap = model.random.random_range(1..12);
            if ms < turn_ms || (self.pause.0..self.pause.0 + self.pause.1).contains(&ms) {
                continue;
            }
            model.work(self.cpu * FULL_LOAD_COST * gap as f64);
            turn_ms = ms + gap;
            if self.has_rule && ms >= reviewed_ms + 10 {
                model.review(ms);
                (refused, reviewed_ms) = (model.skipper.skipped(), ms);
            }
        }
        Ending { slots: (rounds * seats) as usize, ..model.ending }
    }
}

const CHAINS: [(u64, u64); 4] = [(400, 1), (200, 1), (200, 4), (50, 16)];

#[test]
fn a_node_keeps_four_fifths_of_the_blocks_that_its_cpu_allows_and_all_with_a_fifth_to_spare() {
    let mut short = Vec::new();
    for chain in CHAINS {
        for percent in (30..=95).step_by(5).chain([120, 150, 400]) {
            let cpu = percent as f64 / 100.0;
            let ending = Case::new(percent, chain, cpu).run();
            // Forgeries alone take a sixth of the smallest shares, since no skip ends those.
            let least = match percent {
                ..40 => 0.75 * cpu,
                40..100 => 0.8 * cpu,
                _ => 1.0,
            };
            if ending.kept() < least || (cpu > 1.0 && !ending.skipped.is_empty()) {
                short.push((chain, cpu, ending.kept()));
            }
        }
    }
    assert_eq!(short, []);
    assert!(Case { has_rule: false, ..Case::new(0, CHAINS[0], 0.5) }.run().kept() < 0.1);
}

#[test]
fn a_pause_that_the_port_rides_out_costs_no_block() {
    for (seed, chain) in (0..100).zip(CHAINS.into_iter().cycle()) {
        let pause = (2000 + 17 * seed, 400);
        let ending = Case { ms: 8000, pause, ..Case::new(seed, chain, 1.2) }.run();
        assert!(ending.fullest > ROOM as f64 && ending.lost.is_empty(), "seed {seed}");
    }
}

/// Changes one pulse at a time, and keeps each change that does no less `harm`. Returns the most that it found.
fn search(mut case: Case, harm: impl Fn(&Case) -> (i64, i64)) -> (i64, Vec<Pulse>) {
    let (mut random, mut worst) = (StdRng::seed_from_u64(case.seed), harm(&case));
    for _ in 0..150 {
        let mut tried = case.clone();
        if !tried.pulses.is_empty() && random.random_ratio(1, 3) {
            tried.pulses.swap_remove(random.random_range(0..tried.pulses.len()));
        }
        tried.pulses.push(Pulse {
            from_ms: random.random_range(0..case.ms),
            ms: 1 << random.random_range(2..12),
            per_ms: 1400.0 / 2f64.powf(random.random_range(0.0..5.0)),
            is_replay: random.random(),
        });
        let found = harm(&tried);
        (worst, case) = if found >= worst { (found, tried) } else { (worst, case) };
    }
    (worst.0, case.pulses)
}

#[test]
fn no_forger_has_a_slot_skipped_by_a_node_with_twice_the_cpu_that_it_needs() {
    for (seed, chain) in (0..6).zip(CHAINS[..3].iter().cycle()) {
        let harm = |case: &Case| {
            let ending = case.run();
            (ending.skipped.len() as i64, ending.fullest as i64 - 1000 * ending.lost.len() as i64)
        };
        let (skipped, pulses) = search(Case { ms: 3000, ..Case::new(seed, *chain, 2.0) }, harm);
        assert_eq!(skipped, 0, "seed {seed}: {pulses:?}");
    }
}

#[test]
fn a_forger_gains_at_most_a_slot_from_the_rule_on_a_node_that_has_barely_enough() {
    for seed in 0..6 {
        let harm = |case: &Case| {
            let [with, without] =
                [true, false].map(|has_rule| Case { has_rule, ..case.clone() }.run());
            let more = with.lost.len() as i64 - without.lost.len() as i64;
            (more, with.fullest as i64 - 20_000 * without.lost.len() as i64)
        };
        let (more, pulses) = search(Case { ms: 4000, ..Case::new(seed, CHAINS[0], 1.2) }, harm);
        assert!(more <= 1, "seed {seed}: {more} by {pulses:?}");
    }
}
