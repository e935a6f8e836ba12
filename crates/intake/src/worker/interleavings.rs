//! Workers and a ledger on threads that `shuttle` switches between at every turn at a lock.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use keelway_fragment::{
    BlockEncoder, BlockPlan, Fragment, Keypair, Schedule, SetKey, Shape, Verifier, encode_set,
};
use keelway_types::{Command, MemoryLimits, Now, Report, Window};
use shuttle::scheduler::{PctScheduler, RandomScheduler};
use shuttle::{Config, Runner, thread};

use super::{Load, Origin, Packet, Shared, Worker};
use crate::shard::{MOST_OPENINGS, shard_of};
use crate::{Counters, Outcome, Owner, RelaySource, Relayed};

const CHAIN: u16 = 7;
const SLOT: u64 = 9;
const SCHEDULES: usize = 150;

type Packets = Vec<Vec<u8>>;

fn leader() -> Keypair {
    Keypair::from_seed([1; 32])
}

/// The fragments of a version of one set, data first.
fn set(shape: Shape, version: u8) -> Packets {
    set_at(shape, 0, 0, version)
}

fn set_at(shape: Shape, index: u32, first_parity: u32, version: u8) -> Packets {
    set_by(&leader(), shape, index, first_parity, version)
}

fn set_by(key: &Keypair, shape: Shape, index: u32, first_parity: u32, version: u8) -> Packets {
    let block =
        BlockPlan { chain_version: CHAIN, slot: SLOT, parent_offset: 1, parent_id: [0; 32] };
    let mut plan = BlockEncoder::new(block).plan(shape, 0);
    (plan.key.index, plan.coding.first_parity) = (index, first_parity);
    encode_set(key, &plan, &[version]).fragments
}

fn config() -> Config {
    let mut config = Config::new();
    config.stack_size = 1 << 20;
    config
}

/// Runs a test that takes locks, and starts no thread.
pub(crate) fn run_alone(test: fn()) {
    Runner::new(RandomScheduler::new_from_seed(1, 1), config()).run(test);
}

/// Runs `test` in random orders, and in orders that hold one thread back at a few points.
fn explore(test: impl Fn() + Clone + Send + Sync + 'static) {
    Runner::new(RandomScheduler::new_from_seed(1, SCHEDULES), config()).run(test.clone());
    Runner::new(PctScheduler::new_from_seed(1, 4, SCHEDULES), config()).run(test);
}

fn led_by(key: &Keypair) -> Arc<Schedule> {
    Arc::new(Schedule::from_leaders([(SLOT, key.public())]))
}

fn receive(worker: &mut Worker, batch: &[Vec<u8>], load: Load) {
    let origin = Origin::Network(SocketAddr::from(([127, 0, 0, 1], 9)));
    let packet = |bytes| Packet { bytes, origin, received_unix: Duration::ZERO };
    worker.step(&Vec::from_iter(batch.iter().map(Vec::as_slice).map(packet)), Now::default(), load);
}

/// What came of one order.
struct Run {
    reports: Vec<Report>,
    counters: Counters,
    /// By position.
    relayed: Vec<Relayed>,
}

/// Gives each worker its batches, while a ledger takes the reports and then gives the `commands`.
fn run(workers: &[Vec<Packets>], load: Load, commands: Vec<Command>, verifier: &Verifier) -> Run {
    run_with(Owner::new(MemoryLimits::default()), workers, load, commands, verifier)
}

fn run_with(
    mut owner: Owner,
    workers: &[Vec<Packets>],
    load: Load,
    commands: Vec<Command>,
    verifier: &Verifier,
) -> Run {
    owner.relay_filter = Some(Arc::new(|_, _| true));
    let (shared, now) = (Shared::new(owner), Now::default());
    shared.set_schedule(led_by(&leader()));
    let first = Worker::new(shared.clone(), CHAIN, verifier.clone(), Window::EVERYTHING);
    let start = |batches: &Vec<Packets>| {
        let (mut worker, batches) = (first.clone(), batches.clone());
        thread::spawn(move || {
            batches.iter().for_each(|batch| receive(&mut worker, batch, load));
            while worker.check_unverified(now) {}
            worker.relayed
        })
    };
    let threads = Vec::from_iter(workers.iter().map(start));
    let take = || shared.take_reports(usize::MAX, None).0.concat();
    let mut reports = Vec::from_iter((0..8).flat_map(|_| take()));
    shared.command(commands);
    let relayed = threads.into_iter().flat_map(|thread| thread.join().unwrap());
    let mut relayed = Vec::from_iter(relayed);
    relayed.sort_by_key(|it| it.position);
    shared.owner().check_invariants();
    reports.extend(take());
    let counters = shared.counters();
    assert_eq!(counters.packets() as usize, workers.iter().flatten().map(Vec::len).sum::<usize>());
    Run { reports, counters, relayed }
}

fn assert_recovered_once(workers: Vec<Vec<Packets>>, positions: u8) {
    for load in [Load::Normal, Load::Busy] {
        let (workers, verifier) = (workers.clone(), Verifier::new(1 << 20));
        explore(move || {
            let Run { reports, counters, relayed } = run(&workers, load, Vec::new(), &verifier);
            let (verdict, before) = reports.split_last().unwrap();
            assert!(matches!(verdict, Report::Recovered { .. }), "{reports:?}");
            assert!(before.iter().all(|it| matches!(it, Report::Claim { .. })), "{reports:?}");
            assert_eq!(counters.recoveries, 1);
            assert_eq!(
                counters[Outcome::Accepted] + counters[Outcome::Duplicate],
                counters.packets()
            );
            assert!(relayed.iter().map(|it| it.position).eq(0..positions));
        });
    }
}

/// Bug 4001.
#[test]
fn a_batch_that_a_correction_overtakes_leaves_only_the_new_leaders_set_open() {
    let (fragments, verifier) = (set(Shape::STANDARD, 0), Verifier::new(1 << 20));
    let new = || Keypair::from_seed([2; 32]);
    let right = set_by(&new(), Shape::STANDARD, 0, 0, 1);
    explore(move || {
        let shared = Shared::new(Owner::new(MemoryLimits::default()));
        shared.set_schedule(led_by(&leader()));
        let mut worker = Worker::new(shared.clone(), CHAIN, verifier.clone(), Window::EVERYTHING);
        let (host, mut other, half) = (shared.clone(), worker.clone(), right[..16].to_vec());
        let host = thread::spawn(move || {
            host.set_schedule(led_by(&new()));
            receive(&mut other, &half, Load::Normal);
        });
        receive(&mut worker, &fragments[..1], Load::Normal);
        host.join().unwrap();
        while worker.check_unverified(Now::default()) {}
        let before = shared.counters()[Outcome::Accepted];
        receive(&mut worker, &fragments[1..9], Load::Normal);
        while worker.check_unverified(Now::default()) {}
        assert_eq!(shared.counters()[Outcome::Accepted], before);
        receive(&mut worker, &right[48..], Load::Normal);
        assert_eq!(shared.counters().recoveries, 1);
        shared.owner().check_invariants();
    });
}

#[test]
fn the_64_fragments_of_a_set_on_16_workers_recover_it_once() {
    let fragments = set(Shape::STANDARD, 0);
    let own = |worker| vec![fragments.iter().skip(worker).step_by(16).cloned().collect()];
    assert_recovered_once((0..16).map(own).collect(), 64);
}

/// No worker has spare time, so a packet that the set's opening missed would stay parked.
#[test]
fn a_packet_that_is_parked_while_its_set_opens_is_not_left_behind() {
    let (fragments, verifier) = (set(Shape { k: 4, m: 4 }, 0), Verifier::new(1 << 20));
    let forge = |number: u8| [&[number][..], &set(Shape { k: 1, m: 1 }, 1)[0][1..]].concat();
    let forged = Vec::from_iter((0..9).map(forge));
    explore(move || {
        let shared = Shared::new(Owner::new(MemoryLimits::default()));
        shared.set_schedule(led_by(&leader()));
        let mut worker = Worker::new(shared.clone(), CHAIN, verifier.clone(), Window::EVERYTHING);
        receive(&mut worker, &forged, Load::Busy);
        let (mut other, lone) = (worker.clone(), fragments[..1].to_vec());
        let other = thread::spawn(move || receive(&mut other, &lone, Load::Busy));
        receive(&mut worker, &fragments[4..5], Load::Normal);
        other.join().unwrap();
        assert_eq!((shared.counters()[Outcome::Accepted], shared.unverified()), (2, 9));
    });
}

/// Each large batch completes the set by itself, so its worker tries the shortcut.
#[test]
fn a_late_parity_fragment_that_races_with_the_recovery_starts_no_second_one() {
    let fragments = set(Shape { k: 8, m: 8 }, 0);
    let batches = [1..9, 6..14, 14..15, 15..16].map(|range| vec![fragments[range].to_vec()]);
    assert_recovered_once(batches.into(), 16);
}

#[test]
fn the_sequencer_hears_of_the_kept_version_before_its_rival() {
    let (versions, verifier) =
        ([0, 1].map(|it| set(Shape { k: 4, m: 4 }, it)), Verifier::new(1 << 20));
    let halves = |set: &Packets| [4..6, 6..8].map(|range| vec![set[range].to_vec()]);
    let workers = Vec::from_iter(versions.iter().flat_map(halves));
    explore(move || {
        let Run { reports, counters, .. } = run(&workers, Load::Normal, Vec::new(), &verifier);
        // Only a rival's claim holds no position.
        let is_rival = |it: &Report| matches!(it, Report::Claim { held, .. } if held.is_empty());
        assert_eq!(reports.iter().filter(|it| is_rival(it)).count(), 1, "{reports:?}");
        assert!(!is_rival(&reports[0]), "{reports:?}");
        assert_eq!((counters.recoveries, counters[Outcome::Conflicting]), (1, 4));
    });
}

#[test]
fn a_slot_that_closes_while_workers_have_its_set_leaves_nothing_behind() {
    let (fragments, verifier) = (set(Shape { k: 4, m: 4 }, 0), Verifier::new(1 << 20));
    let workers = [1..5, 3..7].map(|range| vec![fragments[range].to_vec(), fragments.clone()]);
    explore(move || {
        let commands = vec![Command::Close { slot: SLOT }];
        assert!(run(&workers, Load::Normal, commands, &verifier).counters.recoveries <= 1);
    });
}

#[test]
fn sets_of_different_shards_that_overlap_relay_each_index_once_and_show_their_conflict() {
    let (indices, verifier) = ([0, 2, 4], Verifier::new(1 << 20));
    let [a, b, c] = indices.map(|index| shard_of(SetKey { slot: SLOT, index }));
    assert!(a != b && b != c && a != c);
    let workers =
        indices.map(|index| vec![set_at(Shape { k: 2, m: 2 }, index, 0, 0)[2..].to_vec()]);
    explore(move || {
        let mut relayed = run(&workers, Load::Normal, Vec::new(), &verifier).relayed;
        assert_eq!(relayed.extract_if(.., |it| it.source == RelaySource::Evidence).count(), 1);
        let fragments = relayed.iter().map(|it| Fragment::parse(&it.bytes, CHAIN).unwrap());
        let mut places = Vec::from_iter(fragments.map(|it| (it.is_data(), it.index())));
        places.sort_unstable();
        assert!(
            places.into_iter().eq((0..2).map(|it| (false, it)).chain((0..6).map(|it| (true, it))))
        );
    });
}

/// The pool is tiny, so each worker's batches drop the sets that the others are filling.
#[test]
fn a_set_that_is_dropped_while_workers_fill_it_is_claimed_first_and_recovered_once_at_most() {
    let indices = [0, 2, 4, 6, 8];
    let sets = indices.map(|index| set_at(Shape { k: 2, m: 2 }, index, index, 0));
    let batches = |position: usize| sets.iter().map(|set| vec![set[position].clone()]).collect();
    let (workers, verifier) = ([1, 2, 3].map(batches), Verifier::new(1 << 20));
    let limits = MemoryLimits { set_bytes: 12 << 10, ..MemoryLimits::default() };
    static HAD_BOTH: AtomicBool = AtomicBool::new(false);
    explore(move || {
        let mut owner = Owner::new(limits);
        owner.admit_every_set();
        let reports = run_with(owner, &workers, Load::Normal, Vec::new(), &verifier).reports;
        for index in indices {
            let letters = reports.iter().filter(|it| it.key().index == index).map(|it| match it {
                Report::Claim { .. } => "c",
                Report::Dropped { .. } => "d",
                Report::Recovered { .. } => "r",
                _ => "",
            });
            let story = String::from_iter(letters);
            assert!(!story.starts_with('d') && !story.contains("dd"), "{story}");
            assert!(story.find('r').is_none_or(|at| at == story.len() - 1), "{story}");
            HAD_BOTH.fetch_or(
                story.contains('d')
                    && reports.iter().any(|it| matches!(it, Report::Recovered { .. })),
                Relaxed,
            );
        }
    });
    assert!(HAD_BOTH.load(Relaxed));
}

#[test]
fn workers_in_different_shards_open_no_set_past_a_slots_limit() {
    let workers = [0, 2, 4].map(|first| {
        Vec::from_iter(
            [first, first + 34].map(|it| set_at(Shape { k: 2, m: 2 }, it, it, 0)[3..].to_vec()),
        )
    });
    let verifier = Verifier::new(1 << 20);
    explore(move || {
        let mut owner = Owner::new(MemoryLimits::default());
        let (sets, drops) = (Default::default(), MOST_OPENINGS - 4);
        owner.command(Command::RestoreSets {
            signer: None,
            slot: SLOT,
            sets,
            drops,
            remnants: 0,
            is_unloaded: false,
        });
        let counters = run_with(owner, &workers, Load::Normal, Vec::new(), &verifier).counters;
        assert_eq!([counters[Outcome::Accepted], counters[Outcome::TurnedAway]], [4, 2]);
    });
}
