//! The yardstick: a Turbine-shaped tree on links without limit.
//!
//! Each fragment has its own shuffle by stake. The leader sends to the first node, that one to the
//! next 200, and they share the rest. Nodes also pass on what they recover.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::network::mix;
use crate::tree::nth;
use crate::{K, NEVER, POSITIONS, Run};

const FAN_OUT: usize = 200;
/// Fragments draw from this many shuffles.
const SHUFFLES: usize = 1024;
/// Only a block's last sets are followed, which flatters this tree.
const LAST_SETS: usize = 48;
/// Each pass lets recovered fragments go one step further.
const PASSES: usize = 3;

/// Every node with its parent, parents first. The root is its own parent.
type Shuffle = Vec<(u16, u16)>;

fn shuffle(run: &Run, rng: &mut ChaCha8Rng) -> Shuffle {
    let keys = run.network.nodes.iter().map(|node| -rng.random::<f64>().ln() / node.stake as f64);
    let mut order: Vec<_> = keys.zip(0u16..).collect();
    order.sort_by(|a, b| a.0.total_cmp(&b.0));
    let parent = |rank: usize| if rank <= FAN_OUT { 0 } else { 1 + (rank - 1) % FAN_OUT };
    (0..order.len()).map(|rank| (order[rank].1, order[parent(rank)].1)).collect()
}

/// When each node has each block.
pub fn blocks(run: &Run) -> Vec<Vec<f32>> {
    let rng = &mut ChaCha8Rng::seed_from_u64(run.network.seed);
    let shuffles: Vec<_> = (0..SHUFFLES).map(|_| shuffle(run, rng)).collect();
    let block = |slot| {
        let sets = run.load.sets_of(slot).rev().take(LAST_SETS).map(|it| set(run, &shuffles, it));
        sets.reduce(|a, b| a.iter().zip(b).map(|(a, b)| a.max(b)).collect()).unwrap_or_default()
    };
    (0..run.leaders.len()).into_par_iter().map(block).collect()
}

fn set(run: &Run, shuffles: &[Shuffle], set: usize) -> Vec<f32> {
    let (network, leader) = (run.network, run.leaders[run.load.place_of(set).0]);
    let mut recovered = vec![NEVER; network.nodes.len()];
    let mut arrivals = vec![[NEVER; POSITIONS]; network.nodes.len()];
    for _ in 0..PASSES {
        for (position, packet) in (0..POSITIONS).zip((set * POSITIONS) as u64..) {
            for &(node, parent) in &shuffles[mix(packet, 3) as usize % SHUFFLES] {
                let [node, parent] = [node, parent].map(usize::from);
                let (from, at) = match node == parent {
                    true => (leader, run.sent_at(set)),
                    false => (parent, arrivals[parent][position].min(recovered[parent])),
                };
                let way = run.check_ms + network.delay(from, node) + network.mishap(packet, node);
                arrivals[node][position] = at + way;
            }
        }
        recovered = arrivals.iter().map(|times| nth(&mut times.clone(), K)).collect();
    }
    recovered
}
