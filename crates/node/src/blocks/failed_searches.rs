//! Keeps followers from all repeating one slow search for an ancestor that nobody has.
//!
//! An upstream allows its observer two such searches a second, and a follower's other ancestors wait
//! behind its own. So once a search has failed, the followers repeat it one at a time, after a rest.

use std::collections::HashMap;
use std::time::Duration;

use keelway_api::proto::BlockName;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A block rests so many times as long as its search took, which for a member is mostly milliseconds.
const REST_FACTOR: u32 = 16;
const LONGEST_REST: Duration = Duration::from_secs(8);
/// Past this, all are forgotten, which costs only further searches.
const MOST_BLOCKS: usize = 1024;

/// When each block that was not found may be looked for again.
#[derive(Default)]
pub struct FailedSearches(Mutex<HashMap<BlockName, Instant>>);

impl FailedSearches {
    /// Runs `search`, unless the block rests. Followers try again by themselves.
    pub async fn run<T>(
        &self,
        block: BlockName,
        search: impl Future<Output = T>,
        has_failed: impl FnOnce(&T) -> bool,
    ) -> Option<T> {
        let began = Instant::now();
        match self.0.lock().get_mut(&block) {
            Some(due) if began < *due => return None,
            Some(due) => *due = began + LONGEST_REST,
            None => {}
        }
        let outcome = search.await;
        let mut resting = self.0.lock();
        resting.remove(&block);
        if resting.len() == MOST_BLOCKS {
            resting.clear();
        }
        if has_failed(&outcome) {
            resting.insert(block, Instant::now() + LONGEST_REST.min(began.elapsed() * REST_FACTOR));
        }
        Some(outcome)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_failed_search_is_repeated_by_one_follower_after_a_rest_that_suits_its_length() {
        let (searches, ms) = (FailedSearches::default(), Duration::from_millis);
        let runs = async |slot, takes_ms, has_failed| {
            searches.run((slot, [1; 32]), sleep(ms(takes_ms)), |()| has_failed).await.is_some()
        };
        assert!(runs(1, 100, true).await);
        sleep(ms(1500)).await;
        assert!(!runs(1, 100, true).await);
        assert!(runs(2, 200, true).await);
        assert_eq!(tokio::join!(biased; runs(1, 20_000, true), runs(1, 1, true)), (true, false));
        sleep(LONGEST_REST).await;
        assert!(runs(1, 100, false).await);
        assert_eq!(tokio::join!(runs(1, 100, false), runs(1, 100, false)), (true, true));
    }
}
