//! Times an empty node catching up with three peers, and a fetch by id, without live traffic.
//!
//! The four logs go to the temporary folder, and take 3.2 GB.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/cluster/rig.rs"]
mod rig;
#[path = "../tests/support/mod.rs"]
mod support;

use std::time::Instant;

use rig::{Block, Rig, TIP};

const BLOCKS: u64 = 18;
const SETS_PER_BLOCK: usize = 1300;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut rig = Rig::new(4);
    rig.disks.clear();
    rig.settings.owners = Some(4);
    let blocks: Vec<_> =
        (0..BLOCKS).map(|n| Block::new(TIP - 100 + n, SETS_PER_BLOCK, 0)).collect();
    let old = Block::new(600, SETS_PER_BLOCK, 0);
    for node in 1..4 {
        rig.preload(node, &[&old]).await;
        rig.preload(node, &blocks.iter().collect::<Vec<_>>()).await;
    }
    (1..4).for_each(|node| rig.start(node));
    rig.until_ready().await;

    println!("catching up");
    let began = Instant::now();
    rig.start(0);
    rig.until_ready().await;
    let seconds = began.elapsed().as_secs_f64();
    assert_eq!(rig.blocks(0).await, BLOCKS, "{:?}", rig.counts(0));
    let megabytes = blocks.iter().map(|block| block.bytes.len()).sum::<usize>() as f64 / 1e6;
    println!("{megabytes:.0} MB of blocks in {seconds:.2} s: {:.0} MB/s", megabytes / seconds);

    let began = Instant::now();
    let fetched = rig.nodes[&0].fetch_block(old.slot, old.id()).await.unwrap();
    println!("a 40 MB block fetched from peers in {:.0?}", began.elapsed());
    assert!(fetched.pieces.concat() == old.bytes);
}
