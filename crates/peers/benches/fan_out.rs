//! Compares fan-outs on a model of 2,500 equal nodes, and times the tree's work for a fragment.
//!
//! The model has three sites 40, 100 and 150 ms apart. It sends one 32:32 set
//! at a time down the real tree. Nodes pass on recovered fragments, and nothing is repaired.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hint::black_box;
use std::time::Instant;

use keelway_fragment::Positions;
use keelway_peers::{FragmentId, PeerIndex, Tree};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const NODES: PeerIndex = 2500;
const SETS: u64 = 200;
const K: usize = 32;
const POSITIONS: u8 = 64;
const ONE_WAY_US: [[u32; 3]; 3] =
    [[500, 20_000, 75_000], [20_000, 500, 50_000], [75_000, 50_000, 500]];

/// Microseconds to send one datagram, the share of them lost, and the share of nodes dead.
type Weather = (u32, f64, f64);

fn tree(nodes: PeerIndex, fan_out: usize) -> Tree {
    Tree::new((0..nodes).map(|node| (node, 1)).collect(), fan_out)
}

/// Appends each live node's time to k positions, or `u32::MAX`.
fn spread(tree: &Tree, slot: u64, (send_us, loss, dead_share): Weather, times_us: &mut Vec<u32>) {
    let mut rng = ChaCha8Rng::seed_from_u64(slot);
    let is_dead: Vec<bool> = (0..NODES).map(|_| rng.random_bool(dead_share)).collect();
    let id = |position| FragmentId { slot, set_index: 0, position };
    let mut arrivals = BinaryHeap::new();
    let mut send =
        |arrivals: &mut BinaryHeap<_>, at_us: u32, from: usize, to: PeerIndex, position| {
            if !rng.random_bool(loss) && !is_dead[usize::from(to)] {
                arrivals.push(Reverse((
                    at_us + ONE_WAY_US[from % 3][usize::from(to) % 3],
                    to,
                    position,
                )));
            }
        };
    for position in 0..POSITIONS {
        let first_hop = tree.first_hop(id(position)).unwrap();
        send(&mut arrivals, u32::from(position) * send_us, slot as usize, first_hop, position);
    }
    let mut nodes = vec![(Positions::default(), 0, u32::MAX); NODES.into()];
    let mut children = Vec::new();
    while let Some(Reverse((now_us, node, position))) = arrivals.pop() {
        let (held, link_free_us, done_us) = &mut nodes[usize::from(node)];
        let mut new = position..position + 1;
        if held.len() == K - 1 && !held.contains(position) {
            (new, *done_us) = (0..POSITIONS, now_us);
        }
        for position in new.filter(|&position| held.insert(position)) {
            tree.children(node, id(position), &mut children);
            for child in children.drain(..) {
                *link_free_us = now_us.max(*link_free_us) + send_us;
                send(&mut arrivals, *link_free_us, node.into(), child, position);
            }
        }
    }
    times_us.extend(nodes.iter().zip(&is_dead).filter(|(_, dead)| !**dead).map(|(node, _)| node.2));
}

fn main() {
    println!("fan-out  send us  loss  dead  recovered  median ms  burst kB");
    for fan_out in [50, 200, 625, 2500] {
        let tree = tree(NODES, fan_out);
        for weather @ (send_us, loss, dead) in [
            (10, 0.02, 0.0),
            (40, 0.02, 0.0),
            (100, 0.02, 0.0),
            (10, 0.2, 0.0),
            (10, 0.02, 0.1),
            (10, 0.0, 1.0 / 3.0),
        ] {
            let mut times_us = Vec::new();
            (0..SETS).for_each(|slot| spread(&tree, slot, weather, &mut times_us));
            times_us.sort_unstable();
            let recovered = times_us.partition_point(|&us| us < u32::MAX);
            let share = 100.0 * recovered as f64 / times_us.len() as f64;
            let median_ms = times_us[recovered / 2] / 1000;
            let burst_kb = (fan_out + usize::from(NODES).div_ceil(fan_out)) * 1228 / 1000;
            println!(
                "{fan_out:7} {send_us:8} {loss:5.2} {dead:5.2} {share:9.2}% {median_ms:10} {burst_kb:9}"
            );
        }
    }
    for nodes in [25, 250, 2500, 20_000] {
        const FRAGMENTS: u32 = 4_000_000;
        let (tree, began, mut children) =
            (tree(nodes, keelway_peers::FAN_OUT), Instant::now(), Vec::new());
        for n in 0..FRAGMENTS {
            let id = FragmentId { slot: 7, set_index: n / 64, position: (n % 64) as u8 };
            tree.children(black_box(3), id, &mut children);
            black_box(&mut children).clear();
        }
        println!("{nodes} nodes: {:?} a fragment", began.elapsed() / FRAGMENTS);
    }
}
