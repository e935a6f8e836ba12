//! Checks the fragments that a host submits. The check of a set that comes whole is its recovery.

use bytes::Bytes;
use futures_util::FutureExt;
use keelway_fragment::{Fragment, Schedule, SignedSet, Workspace, peek_key};
use keelway_pool::Queue;
use keelway_signature::Verifier;
use keelway_types::authenticate_all;
use tokio::runtime::Handle;

/// The checked fragments of one set that stand together in a call.
pub struct Part {
    /// They are the host's own bytes, less any that follow a fragment's end.
    pub fragments: Vec<Bytes>,
    /// The set, if they are all of it and it breaks no rule.
    pub whole: Option<SignedSet>,
}

/// Fails unless each fragment is signed by its slot's leader.
///
/// # Panics
/// If one is not well formed.
pub fn check_fragments(
    fragments: Vec<Bytes>,
    chain_version: u16,
    schedule: &Schedule,
    mut verifier: Verifier,
) -> Result<Vec<Part>, String> {
    let (mut workspace, mut sets, mut loose) = (Workspace::default(), Vec::new(), Vec::new());
    let mut lengths = Vec::with_capacity(fragments.len());
    for of_set in fragments.chunk_by(|one, next| peek_key(one) == peek_key(next)) {
        let parsed = of_set.iter().map(|it| Fragment::parse(it, chain_version));
        let parsed = Vec::from_iter(parsed.map(|it| it.expect("it is well formed")));
        let slot = parsed[0].slot();
        let leader = schedule.leader(slot);
        let leader = leader.ok_or_else(|| format!("slot {slot} is not in the schedule"))?;
        let whole = SignedSet::of_fragments(&parsed, leader, &mut verifier, &mut workspace);
        lengths.extend(parsed.iter().map(|it| it.bytes().len()));
        if whole.is_none() {
            loose.extend(parsed.into_iter().map(|fragment| (fragment, *leader)));
        }
        sets.push((of_set.len(), whole));
    }
    authenticate_all(&loose, &mut verifier).map_err(|forged| {
        let (fragment, leader) = loose[forged];
        let (slot, set) = (fragment.slot(), fragment.key().index);
        format!("a fragment of set {set} is not signed by {leader}, the leader of slot {slot}")
    })?;
    let mut trimmed = fragments.into_iter().zip(lengths).map(|(mut bytes, length)| {
        bytes.truncate(length);
        bytes
    });
    let part = |(count, whole)| Part { fragments: trimmed.by_ref().take(count).collect(), whole };
    Ok(sets.into_iter().map(part).collect())
}

/// Runs `work` on the pool until it first has to wait, and from there in the caller's task. A submission seldom
/// waits, so the API's thread is left with only the reading.
pub async fn start_in_pool<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let (mut work, runtime) = (work.boxed(), Handle::try_current());
    let start = move || {
        let _for_timers = runtime.as_ref().map(Handle::enter);
        (&mut work).now_or_never().ok_or(work)
    };
    match keelway_pool::run(Queue::Host, start).await {
        Ok(done) => done,
        Err(rest) => rest.await,
    }
}

#[cfg(test)]
mod tests {
    use std::thread::current;
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn work_that_has_to_wait_leaves_the_pool_and_ends_in_its_task() {
        let work = start_in_pool(async {
            let (first, mut has_waited) = (current().id(), false);
            let wait_once =
                std::future::poll_fn(|_| match std::mem::replace(&mut has_waited, true) {
                    true => std::task::Poll::Ready(()),
                    false => std::task::Poll::Pending,
                });
            // A timer needs the runtime, which no thread of the pool has by itself.
            let timer = tokio::time::sleep(Duration::from_millis(1));
            wait_once.await;
            timer.await;
            (first, current().id())
        });
        let (first, last) = work.await;
        assert!(first != current().id() && last == current().id());
    }
}
