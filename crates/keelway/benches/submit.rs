//! Times how long a node with no peers takes to accept a signed block of 40 MB from the Rust client.
//!
//! ```sh
//! cargo bench -p keelway --bench submit -- [PROGRAM...]
//! ```
//!
//! It runs each program in turn, or this build. The data folder is in `TMPDIR`.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::stream;
use keelway_client::Client;
use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Schedule, Shape};

const BLOCK_BYTES: usize = 40_000_000;
const BLOCKS: u64 = 7;

/// Prints the milliseconds until the last answer for each block, in rising order.
async fn measure(client: &Client, leader: &Keypair) -> Result<()> {
    while client.set_tip(Some(2 * BLOCKS)).await.is_err() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let (block, mut parent_id) = (vec![7; BLOCK_BYTES], [0; 32]);
    let (mut by_calls, mut by_stream) = (Vec::new(), Vec::new());
    for slot in 1..=2 * BLOCKS {
        let plan = BlockPlan { chain_version: 7, slot, parent_offset: 1, parent_id };
        let sets = BlockEncoder::new(plan).finish(leader, Shape::STANDARD, &block).map(|set| {
            parent_id = set.root;
            Vec::from_iter(set.fragments.into_iter().map(Bytes::from))
        });
        let (sets, began) = (Vec::from_iter(sets), Instant::now());
        if slot % 2 == 0 {
            client.submit_sets(stream::iter(sets.iter().cloned())).await?;
            by_stream.push(began.elapsed().as_millis());
        } else {
            for set in &sets {
                client.submit_fragments(set).await?;
            }
            by_calls.push(began.elapsed().as_millis());
        }
        while client.status().await?.blocks < slot {
            ensure!(began.elapsed().as_secs() < 30, "block {slot} was not logged");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    by_calls.sort_unstable();
    by_stream.sort_unstable();
    println!("a call for each set: {by_calls:?} ms; `submit_sets`: {by_stream:?} ms");
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut programs = Vec::from_iter(std::env::args().skip(1).filter(|it| it != "--bench"));
    if programs.is_empty() {
        programs.push(env!("CARGO_BIN_EXE_keelway").into());
    }
    let leader = Keypair::from_seed([1; 32]);
    for program in programs {
        let folder = tempfile::tempdir()?;
        let schedule = Schedule::from_leaders((0..100).map(|slot| (slot, leader.public())));
        schedule.write_file(folder.path().join("schedule"))?;
        let words = "run --listen 127.0.0.1:0 --schedule schedule --chain-version 7 --tip host \
                     --genesis-unix-ms 0 --data-dir data --log-limit 2GiB";
        let mut command = Command::new(std::fs::canonicalize(program)?);
        command.current_dir(&folder).args(words.split_whitespace()).stderr(Stdio::null());
        let mut node = command.spawn()?;
        let outcome = measure(&Client::for_data_dir(folder.path().join("data")), &leader).await;
        node.kill()?;
        node.wait()?;
        outcome?;
    }
    Ok(())
}
