//! Times each step of a set's life on one thread, on the CPU path that `KEELWAY_CPU` selects.
//! Packets stream from memory, as they do in a node. Each figure is the median of several passes.
//! An argument picks the cases whose names contain it.

use std::hint::black_box;
use std::time::{Duration, Instant};

use keelway_fragment::*;
use keelway_kernels::CpuPath;
use rand::seq::SliceRandom;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

const BLOCK_BYTES: usize = 40_000_000;
const PASSES: usize = 15;
const BLOCK: BlockPlan =
    BlockPlan { chain_version: 1, slot: 1, parent_offset: 1, parent_id: [0; 32] };

type PickShape = fn(&mut ChaCha8Rng) -> Shape;
/// Picks the `k` positions that arrive.
type Arrival = fn(Shape, &mut ChaCha8Rng) -> Vec<u8>;

fn median<const N: usize>(mut pass: impl FnMut() -> [Duration; N]) -> [Duration; N] {
    let mut passes: Vec<_> = (0..PASSES).map(|_| pass()).collect();
    passes.sort_by_key(|steps| steps.iter().sum::<Duration>());
    passes[PASSES / 2]
}

fn in_order_with_loss(shape: Shape, rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut positions: Vec<u8> = (0..shape.total() as u8).collect();
    positions.sort_by_cached_key(|_| rng.random_bool(0.1));
    positions[..shape.k.into()].into()
}

fn any_k(shape: Shape, rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut positions: Vec<u8> = (0..shape.total() as u8).collect();
    positions.partial_shuffle(rng, shape.k.into()).0.into()
}

fn data_alone(shape: Shape, _: &mut ChaCha8Rng) -> Vec<u8> {
    (0..shape.k).collect()
}

fn finish(set: &PartialSet, first_parity: u32, workspace: &mut Workspace) -> Option<SignedSet> {
    let Some(k) = set.data_prefix() else { return set.recover(workspace).ok() };
    let mut shapes = candidate_shapes(k, set.first().height());
    shapes.find_map(|shape| set.try_coding(Coding { shape, first_parity }, workspace).ok())
}

/// Everything but the signature check, which is done beforehand.
fn time_receiving(name: &str, pick_shape: PickShape, arrival: Arrival) {
    let (leader, mut rng) = (Keypair::from_seed([1; 32]), ChaCha8Rng::seed_from_u64(1));
    let (mut encoder, mut sets, mut positions) = (BlockEncoder::new(BLOCK), Vec::new(), 0);
    for _ in 0..1024 {
        let plan = encoder.plan(pick_shape(&mut rng), 0);
        let Coding { shape, first_parity } = plan.coding;
        let set = encoder.encode(&leader, &plan, &vec![rng.random(); shape.capacity(false)]);
        let packets: Vec<_> =
            arrival(shape, &mut rng).iter().map(|at| set.fragments[*at as usize].clone()).collect();
        sets.push((packets, first_parity));
        positions += shape.total();
    }
    let parse = |packet| Fragment::parse(packet, BLOCK.chain_version).unwrap();
    let check = |packet| Authentic::check(parse(packet), &leader.public()).unwrap();
    let firsts: Vec<_> = sets.iter().map(|(packets, _)| check(&packets[0])).collect();
    let (mut fragments, mut hashed, mut workspace) = (Vec::new(), Vec::new(), Workspace::default());
    let mut rooted = Vec::new();
    let steps = median(|| {
        let (mut steps, mut last) = ([Duration::ZERO; 3], Instant::now());
        let mut lap =
            |step: usize| steps[step] += std::mem::replace(&mut last, Instant::now()).elapsed();
        for ((packets, first_parity), first) in sets.iter().zip(&firsts) {
            fragments.clear();
            hashed.clear();
            packets.iter().for_each(|packet| prefetch_header(packet));
            fragments.extend(packets.iter().map(|packet| parse(packet)));
            hash_leaves(&fragments, &mut hashed);
            lap(0);
            rooted.clear();
            climb_related(&hashed, &mut rooted);
            let mut set = PartialSet::new(*first);
            assert!(Copied::each(rooted[1..].iter()).all(|copy| set.offer(copy) == Offer::Added));
            lap(1);
            black_box(finish(&set, *first_parity, &mut workspace).unwrap());
            drop(set);
            lap(2);
        }
        steps
    });
    let [leaves, gather, recover] = steps.map(|step| step.as_secs_f64() * 1e6 / sets.len() as f64);
    let total = leaves + gather + recover;
    let position_ns = total * 1e3 * sets.len() as f64 / positions as f64;
    println!("{name:<28}{leaves:8.1}{gather:8.1}{recover:8.1}{total:8.1}{position_ns:14.0}");
}

fn time_encoding() {
    let (leader, mut block) = (Keypair::from_seed([1; 32]), vec![0; BLOCK_BYTES]);
    ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut block);
    let [time] = median(|| {
        let start = Instant::now();
        BlockEncoder::new(BLOCK)
            .finish(&leader, Shape::STANDARD, &block)
            .for_each(|set| drop(black_box(set)));
        [start.elapsed()]
    });
    println!(
        "encode and sign a 40 MB block: {:.0} MB/s",
        BLOCK_BYTES as f64 / 1e6 / time.as_secs_f64()
    );
}

fn time_loading(slots: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let leaders: Vec<PublicKey> = (0..2500).map(|_| PublicKey(rng.random())).collect();
    let turns =
        std::iter::repeat_with(|| [leaders[rng.random_range(0..leaders.len())]; 4]).flatten();
    let file = tempfile::NamedTempFile::new().unwrap();
    Schedule::from_leaders((0..slots).zip(turns)).write_file(file.path()).unwrap();
    let [time] = median(|| {
        let start = Instant::now();
        black_box(Schedule::from_file(file.path()).unwrap());
        [start.elapsed()]
    });
    println!("load a schedule of {slots} slots: {time:.0?}");
}

fn main() {
    let filter = std::env::args().nth(1).filter(|word| word != "--bench").unwrap_or_default();
    let standard = |_: &mut _| Shape::STANDARD;
    let mixed =
        |rng: &mut ChaCha8Rng| Shape { k: rng.random_range(1..=67), m: rng.random_range(1..=67) };
    println!(
        "{:<28}  leaves  gather recover   total   ns/position",
        format!("µs a set, {}", CpuPath::active())
    );
    let cases: [(_, PickShape, Arrival); _] = [
        ("receive 32:32, 10% lost", standard, in_order_with_loss),
        ("receive 32:32, any 32", standard, any_k),
        ("receive 32:32, data alone", standard, data_alone),
        ("receive any shape, any k", mixed, any_k),
        ("receive any shape, data", mixed, data_alone),
    ];
    for (name, pick_shape, arrival) in cases.into_iter().filter(|case| case.0.contains(&filter)) {
        time_receiving(name, pick_shape, arrival);
    }
    if "encode".contains(&filter) {
        time_encoding();
    }
    if "schedule".contains(&filter) {
        [432_000, 4_320_000].into_iter().for_each(time_loading);
    }
}
