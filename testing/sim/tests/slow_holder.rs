//! A block's only holder is on a slow link, beside lying peers. Run with `--nocapture` to see the times.

use std::time::Duration;

use keelway_sim::{CHAIN_VERSION, Cluster, Conduct};
use keelway_testnet::traffic::{Chain, PeerLie, Seed};
use rand::Rng;
use rand::seq::IndexedRandom;
use rayon::prelude::*;

const SLOT: u64 = 1001;
const BLOCK_BYTES: usize = 300_000;
/// Longer than the window, so the block comes as `late`.
const LONG_CUT: Duration = Duration::from_secs(200);
/// What the search may take, beside the transfer.
const SEARCH: Duration = Duration::from_secs(25);
/// Fragments, with their headers and proofs, take this much more than the block's bytes.
const WIRE_OVERHEAD: f64 = 1.3;

#[test]
fn the_block_takes_25_s_and_its_transfer_on_any_link_of_64_kbit() {
    (0..32).into_par_iter().for_each(|seed| {
        let rng = &mut Seed(seed).rng("slow holder", 0);
        let bytes_per_s = [64_000, 64_000, 128_000, 1_000_000][rng.random_range(0..4)] / 8;
        let (nodes, cut) = (rng.random_range(2..12), LONG_CUT * (seed % 2) as u32);
        let chain = Chain::honest(Seed(seed), CHAIN_VERSION, SLOT - 1..SLOT + 3, BLOCK_BYTES);
        let mut cluster = Cluster::new(nodes, chain, Duration::from_millis(40));
        let lies: Vec<_> = PeerLie::ALL.choose_multiple(rng, seed as usize % 3).copied().collect();
        let liars = if lies.is_empty() { 0 } else { (nodes - 1) / 3 };
        let what = format!("seed {seed}: {nodes} nodes, {bytes_per_s} B/s, {cut:?}, {lies:?}");
        cluster.set_lies(lies);
        (nodes - liars..nodes).for_each(|node| cluster.set_conduct(node, Conduct::Lies));
        cluster.run_until(Duration::from_secs(40), Cluster::is_ready);

        cluster.slow_down(0, bytes_per_s);
        cluster.partition(1, cut);
        cluster.give(0, SLOT, 0..usize::MAX);
        for node in 0..nodes {
            for slot in [SLOT - 1, SLOT + 1, SLOT + 2] {
                cluster.give(node, slot, 0..usize::MAX);
            }
        }
        cluster.run(cut);
        let transfer = BLOCK_BYTES as f64 * WIRE_OVERHEAD / f64::from(bytes_per_s);
        let limit = SEARCH + Duration::from_secs_f64(transfer);
        println!("{what}: {limit:?} allowed");
        let took = cluster.run_until(limit, |cluster| {
            cluster.honest().all(|it| cluster.has_block(it, SLOT) || cluster.has_late(it, SLOT))
        });
        println!("{what}: took {took:?}");
    });
}
