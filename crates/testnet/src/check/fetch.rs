//! Asks a node for both versions of a split block by id, and checks what it returns.

use std::sync::Arc;
use std::time::Duration;

use keelway_client::FetchedBlock;

use crate::blocks::{KnownSlot, Signed};
use crate::record::Record;
use crate::run::Run;
use crate::traffic::Lie;

const PATIENCE: Duration = Duration::from_secs(20);
/// A rare version makes a node call most of its peers. All nodes at once would make millions of calls.
const ASKERS_IN_A_LARGE_CLUSTER: usize = 4;

/// Fetches the versions of the run's last split block, if it has one. A spare can ask only its
/// primary, so it is not expected to find them.
pub(crate) async fn both_versions(run: Arc<Run>, node: usize) {
    let chain = &run.plan.chain;
    let split = chain.slots.clone().rfind(|&slot| chain.lie(slot) == Some(Lie::Split));
    let asks = run.plan.honest <= 64 || node < ASKERS_IN_A_LARGE_CLUSTER;
    let split = split.filter(|_| asks && run.plan.last_spare() != Some(node));
    let Some(known) = split.and_then(|slot| run.slot(slot)) else { return };
    let (slot, signed, client) = (known.plan.slot, known.signed(chain), run.client(node));
    let fetch = async |last_set: usize| {
        let error = match tokio::time::timeout(
            PATIENCE,
            client.fetch_block(slot, signed.roots[last_set].0),
        )
        .await
        {
            Ok(Ok(block)) => {
                if !is_version(&block, &known, signed, last_set) {
                    run.violation(
                        node,
                        format!("slot {slot}: a fetch by id gave what the leader did not sign"),
                    );
                }
                None
            }
            Ok(Err(error)) => Some(error.to_string()),
            Err(_) => Some(format!("no answer in {PATIENCE:?}")),
        };
        run.record(Record::Fetched { node, slot, last_set, error });
    };
    let sets = known.plan.sets.len();
    tokio::join!(fetch(sets / 2 - 1), fetch(sets - 1));
}

fn is_version(fetched: &FetchedBlock, known: &KnownSlot, signed: &Signed, last_set: usize) -> bool {
    let (path, block) = (known.plan.path_to(last_set), &fetched.block);
    let (mut bytes, mut batch_ends) = (Vec::new(), Vec::new());
    for spec in path.iter().map(|&set| &known.plan.sets[set]) {
        let start = bytes.len();
        bytes.resize(start + spec.bytes, 0);
        spec.content.fill(&mut bytes[start..]);
        batch_ends.extend(spec.ends_batch().then_some(bytes.len() as u32));
    }
    fetched.pieces.concat() == bytes
        && fetched.batch_ends == batch_ends
        && (block.slot, &block.id[..]) == (known.plan.slot, &signed.roots[last_set].0[..])
        && block.parent_slot == block.slot - u64::from(known.plan.sets[last_set].parent_offset)
        && block.parent_id[..] == signed.roots[path[0]].1
}
