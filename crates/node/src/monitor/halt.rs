//! Notices a chain whose newest block is further back than a block can state.

use std::sync::Arc;
use std::time::Duration;

use keelway_pool::Queue;
use keelway_produce::Lists;
use keelway_types::{FURTHEST_PARENT_SLOTS, Rules};

use crate::core::Core;

const LOOK_GAP: Duration = Duration::from_millis(500);

/// The slot of the chain's newest block, if it is that far behind the `tip`. `logged` is the log's newest.
///
/// Any partner's newer block is enough to show that the chain goes on, but it takes most of them to show that
/// it has begun.
fn halted_at(tip: u64, logged: Option<u64>, lists: Option<&Lists>) -> Option<u64> {
    let partners = || lists.iter().flat_map(|it| it.named.iter());
    let naming: u128 = partners().filter(|it| !it.1.is_empty()).map(|it| it.0).sum();
    let has_begun = logged.is_some() || 2 * naming > partners().map(|it| it.0).sum();
    let named = partners().flat_map(|(_, blocks)| blocks).map(|&(slot, _)| slot);
    named.chain(logged).max().filter(|&newest| has_begun && is_out_of_reach(newest, tip))
}

fn is_out_of_reach(parent: u64, slot: u64) -> bool {
    slot.saturating_sub(parent) > FURTHEST_PARENT_SLOTS
}

impl Core {
    /// The slot of the chain's newest block after a long halt, and whether the log has that block.
    fn halt(&self) -> Option<(u64, bool)> {
        let history = self.history.lock();
        let logged = history.earlier_block_slot?.max(history.last_block_slot);
        drop(history);
        let lists = self.verdict().lists.ok()?;
        halted_at(self.window().tip, logged, lists.as_ref()).map(|it| (it, Some(it) == logged))
    }

    /// That slot, if the node can't lead on from it. A block that its log lacks must be checked first.
    pub fn halt_without_parent(&self) -> Option<u64> {
        let (slot, is_logged) = self.halt()?;
        let is_unchecked = !is_logged
            && self.settings.rotation.is_empty()
            && self.schedule().leader(slot).is_none();
        (is_unchecked || self.settings.rules() == Rules::Solana).then_some(slot)
    }
}

/// Looks for the newest block of earlier runs, once this run's blocks are not enough to rule a halt out.
/// During a halt, it has the node keep the leaders of the last blocks.
pub async fn find_newest_block(core: Arc<Core>) {
    loop {
        tokio::time::sleep(LOOK_GAP).await;
        let (window, of_this_run) = (core.window(), core.history.lock().last_block_slot);
        if !is_out_of_reach(of_this_run.unwrap_or(0), window.tip) {
            continue;
        }
        if core.history.lock().earlier_block_slot.is_none() {
            let archive = core.archive.clone();
            let search = move || archive.newest_block_below(u64::MAX);
            let newest = keelway_pool::run(Queue::Upkeep, search).await;
            core.history.lock().earlier_block_slot = newest.ok().map(|it| Some(it?.0));
        }
        if let Some((slot, _)) = core.halt() {
            core.cover_halt(slot);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[test]
    fn a_halt_takes_a_begun_chain_and_no_block_in_reach() {
        let halt = |logged, named: [Option<u64>; 3]| {
            let named = named.map(|slot| (1, Vec::from_iter(slot.map(|it| (it, [1; 32]))))).into();
            let lists = Lists { listed_at: Instant::now(), named, empty_below: 0 };
            halted_at(70_000, logged, Some(&lists))
        };
        assert_eq!([4464, 4465].map(|it| halted_at(70_000, Some(it), None)), [Some(4464), None]);
        assert_eq!(halt(Some(5), [None, Some(9), None]), Some(9));
        assert_eq!(halt(Some(5), [None, Some(69_000), None]), None);
        assert_eq!(halt(None, [None, Some(9), None]), None);
        assert_eq!(halt(None, [Some(7), Some(9), None]), Some(9));
    }
}
