//! Which address each fragment comes from first, and by how much the others trail.
//!
//! The workers can't tell: they never check a repeat, and they call half of a set's first copies
//! duplicates. So they only copy a [sample](sample), which is checked and [counted](table) on the pool.
//! See journal/sources-and-groups.md.

mod sample;
mod table;

use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{Fragment, Verifier, authenticate, climb, hash_leaves};
use keelway_pool::Queue;
use keelway_port::Rules;
use parking_lot::Mutex;

use self::sample::{Copied, Sampler};
use self::table::{Sighting, Table};
use crate::core::Core;

const ROUND: Duration = Duration::from_millis(200);
/// About 0.2 ms. A whole round takes several, and the ledger's thread may be waiting for the same core.
/// The packets of a set that lie in one turn share their signature check.
const CHECKS_PER_TURN: usize = 32;

pub struct Sources {
    pub sampler: Sampler,
    pub table: Mutex<Table>,
}

impl Sources {
    pub fn new(rules: Arc<Rules>) -> Self {
        Self { sampler: Sampler::new(rules), table: Mutex::default() }
    }
}

/// Counts each round's sample, for as long as the node runs. `verifier` is the workers' own, which has the
/// tables for these keys.
pub async fn keep_counting(core: Arc<Core>, verifier: Verifier) {
    // A sample waits for a round, so that the workers have judged its last packets too.
    let mut waiting = (Vec::new(), 0);
    loop {
        tokio::time::sleep(ROUND).await;
        let (copies, level) = std::mem::replace(&mut waiting, core.sources.sampler.end_round());
        if copies.is_empty() {
            continue;
        }
        let (its_core, mut verifier) = (core.clone(), verifier.clone());
        let check = move || {
            Vec::from_iter(copies.chunks(CHECKS_PER_TURN).flat_map(|copies| {
                keelway_pool::give_way();
                authentic(copies, &its_core, &mut verifier)
            }))
        };
        let (sightings, window) = (keelway_pool::run(Queue::Upkeep, check).await, core.window());
        core.sources.table.lock().count(sightings, level, window.first..=window.last);
    }
}

fn authentic(copies: &[Copied], core: &Core, verifier: &mut Verifier) -> Vec<Sighting> {
    let schedule = core.schedule();
    let scheduled = copies.iter().filter_map(|copy| {
        let fragment = Fragment::parse(&copy.bytes, core.settings.chain_version).ok()?;
        // This spares most forgeries a second check, whose keys have no tables on a light node.
        core.shared.knows_signature(fragment).then_some(())?;
        Some((copy, fragment, *schedule.leader(fragment.slot())?))
    });
    let (copies, fragments, leaders): (Vec<_>, Vec<_>, Vec<_>) = scheduled.collect();
    let (mut hashed, mut rooted, mut verdicts) = Default::default();
    hash_leaves(&fragments, &mut hashed);
    climb(&hashed, &mut rooted);
    authenticate(&Vec::from_iter(rooted.into_iter().zip(leaders)), verifier, &mut verdicts);
    let sightings = copies.into_iter().zip(verdicts).filter_map(|(copy, verdict)| {
        let (&Copied { source, received_unix, rank, .. }, fragment) = (copy, verdict?.fragment());
        let (slot, name) = (fragment.slot(), (fragment.is_data(), fragment.index()));
        Some(Sighting { slot, name, source, received_unix, rank })
    });
    sightings.collect()
}
