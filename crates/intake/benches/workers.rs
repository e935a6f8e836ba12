//! Times live workers on sets of several shapes and orders, without sockets or a ledger.
//!
//! Each figure is the time that all workers together spent on a set, in the best and the median pass.
//! An argument picks the cases whose names contain it, and `WORKERS` sets how many threads share the packets.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Schedule, Shape, Verifier};
use keelway_intake::{Load, Origin, Owner, Packet, Shared, Worker};
use keelway_types::{MemoryLimits, Now, Window};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const PASSES: usize = 9;
const CHAIN_VERSION: u16 = 1;
/// What a node reads at a time at full load, and how often.
const BATCH: usize = 64;
const BATCH_EVERY: Duration = Duration::from_micros(200);

struct Case {
    name: &'static str,
    shape: Shape,
    slots: u64,
    sets_per_slot: u32,
    /// When a set's position comes, counted in sets. `None` if it is lost.
    time: fn(set: f32, position: u8, &mut ChaCha8Rng) -> Option<f32>,
}

const CASES: [Case; 6] = [
    Case {
        name: "32:32 in order",
        shape: Shape::STANDARD,
        slots: 1,
        sets_per_slot: 1024,
        time: |set, _, rng| rng.random_bool(0.9).then_some(set),
    },
    Case {
        name: "32:32 spread, 16 slots",
        shape: Shape::STANDARD,
        slots: 16,
        sets_per_slot: 64,
        time: |set, _, rng| rng.random_bool(0.9).then(|| set + rng.random_range(0.0..4.0)),
    },
    Case {
        name: "32:32 data alone",
        shape: Shape::STANDARD,
        slots: 1,
        sets_per_slot: 1024,
        time: |set, position, _| (position < 32).then_some(set),
    },
    Case {
        name: "4:4 in order",
        shape: Shape { k: 4, m: 4 },
        slots: 1,
        sets_per_slot: 8192,
        time: |set, _, _| Some(set),
    },
    Case {
        name: "2:2 parity last",
        shape: Shape { k: 2, m: 2 },
        slots: 1,
        sets_per_slot: 16_000,
        time: |set, position, rng| match position {
            0 | 1 => rng.random_bool(0.9).then_some(set),
            _ => Some(set + 16_000.0),
        },
    },
    Case {
        name: "1:1 parity alone, 32 slots",
        shape: Shape { k: 1, m: 1 },
        slots: 32,
        sets_per_slot: 1024,
        time: |set, position, _| (position == 1).then_some(set),
    },
];

fn leader(slot: u64) -> Keypair {
    Keypair::from_seed([slot as u8; 32])
}

fn traffic(case: &Case) -> Vec<Vec<u8>> {
    let (mut rng, mut timed) = (ChaCha8Rng::seed_from_u64(1), Vec::new());
    for slot in 1..=case.slots {
        let block =
            BlockPlan { chain_version: CHAIN_VERSION, slot, parent_offset: 1, parent_id: [0; 32] };
        let (mut encoder, leader) = (BlockEncoder::new(block), leader(slot));
        for set in 0..case.sets_per_slot {
            let plan = encoder.plan(case.shape, 0);
            let payload = vec![rng.random(); case.shape.capacity(false)];
            for (position, bytes) in (0..).zip(encoder.encode(&leader, &plan, &payload).fragments) {
                timed.extend((case.time)(set as f32, position, &mut rng).map(|at| (at, bytes)));
            }
        }
    }
    timed.sort_by(|a, b| a.0.total_cmp(&b.0));
    // The copies lie in memory in order of arrival, as in a ring.
    timed.iter().map(|(_, bytes)| bytes.clone()).collect()
}

/// Works on the next batch until there is none and no work is left, and returns how long that took.
fn work(mut worker: Worker, shared: &Shared, traffic: &[Vec<u8>], next: &AtomicUsize) -> Duration {
    let (origin, began) = (Origin::Network(([127, 0, 0, 1], 1).into()), Instant::now());
    loop {
        let number = next.fetch_add(1, Relaxed);
        let time = BATCH_EVERY * number as u32;
        let (now, batch) = (Now { monotonic: time, unix: time }, traffic.chunks(BATCH).nth(number));
        let packets = batch.unwrap_or_default().iter();
        let packets = packets.map(|bytes| Packet { bytes, origin, received_unix: time });
        worker.step(&Vec::from_iter(packets), now, Load::Busy);
        while worker.check_parked(64, batch.is_some(), now) == 64 {}
        // Any worker plays the ledger, which only frees the reports.
        drop(shared.take_reports(usize::MAX, None));
        if shared.owner().next_deadline().is_none() && batch.is_none() {
            return began.elapsed();
        }
    }
}

fn time(case: &Case, workers: usize) {
    let (traffic, verifier) = (traffic(case), Verifier::new(9 << 20));
    let leaders = (1..=case.slots).map(|slot| (slot, leader(slot).public()));
    let (schedule, sets) =
        (Arc::new(Schedule::from_leaders(leaders)), case.slots * u64::from(case.sets_per_slot));
    let mut passes = [(); PASSES].map(|()| {
        let shared = Shared::new(Owner::new(MemoryLimits::default()));
        shared.owner().relay_filter = Some(Arc::new(|_, _| false));
        shared.set_schedule(schedule.clone());
        let mut worker =
            Worker::new(shared.clone(), CHAIN_VERSION, verifier.clone(), Window::EVERYTHING);
        worker.has_duty = false;
        let next = AtomicUsize::new(0);
        let spent: Duration = std::thread::scope(|scope| {
            let spawn = |worker| scope.spawn(|| work(worker, &shared, &traffic, &next));
            let threads = Vec::from_iter(vec![worker; workers].into_iter().map(spawn));
            threads.into_iter().map(|it| it.join().unwrap()).sum()
        });
        assert_eq!(shared.counters().recoveries, sets);
        spent.as_secs_f64() * 1e6 / sets as f64
    });
    passes.sort_by(f64::total_cmp);
    println!("{:<28} {:>6.2} {:>6.2} µs a set", case.name, passes[0], passes[PASSES / 2]);
}

fn main() {
    let wanted = std::env::args().skip(1).find(|it| !it.starts_with('-')).unwrap_or_default();
    let workers = std::env::var("WORKERS").map_or(1, |it| it.parse().expect("WORKERS is a number"));
    CASES.iter().filter(|case| case.name.contains(&wanted)).for_each(|case| time(case, workers));
}
