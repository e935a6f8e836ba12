//! Finds an ancestor that a follower names by its Alpenglow id under its usual id first.
//!
//! Peers list blocks by the usual id, so only that finds a block that was fetched ahead, and some peers know no
//! other. It is a guess from the child's first set, and the block counts only if it has the id that was asked for.

use std::collections::HashMap;

use keelway_api::WaitingBlock;
use keelway_api::proto::BlockName;
use keelway_fragment::Root;
use keelway_pool::{Queue, run};
use keelway_types::Rules;
use parking_lot::Mutex;

use crate::core::Core;

/// Past this, all are forgotten, which costs only a search by the other id.
const MOST_GUESSES: usize = 4096;

/// For the parents of blocks that were fetched and not logged.
#[derive(Default)]
pub struct UsualIds(Mutex<HashMap<BlockName, Root>>);

/// Has `find` look for the block by a guess of its usual id, and then by the id that it is named by.
pub async fn by_either_id<F: Future<Output = Option<WaitingBlock>>>(
    core: &Core,
    block @ (slot, id): BlockName,
    find: impl Fn(BlockName) -> F,
) -> Option<WaitingBlock> {
    let by_guess = match guess(core, block).await {
        Some(usual) => find((slot, usual)).await,
        None => None,
    };
    let found = match by_guess.filter(|it| it.block.ids().any(|own| **own == id)) {
        Some(found) => found,
        None => find(block).await?,
    };
    let ids = [found.block.named_parent_id(), &found.block.parent_id].map(|it| it[..].try_into());
    if let [Ok(named), Ok(usual)] = ids
        && named != usual
    {
        let mut guesses = core.usual_ids.0.lock();
        if guesses.len() == MOST_GUESSES {
            guesses.clear();
        }
        guesses.insert((found.block.parent_slot, named), usual);
    }
    Some(found)
}

async fn guess(core: &Core, block @ (slot, id): BlockName) -> Option<Root> {
    (core.reader.rules() == Rules::Solana).then_some(())?;
    let (known, archive) = (core.usual_ids.0.lock().get(&block).copied(), core.archive.clone());
    if known.is_some() {
        return known;
    }
    let children = run(Queue::Host, move || archive.children(slot)).await.ok()?;
    children.first().map(|link| link.id).filter(|_| children.iter().all(|link| link.id != id))
}
