//! The host's own fragments. A host that is told Ok believes that its block has gone out, so each
//! fragment is checked before the owner gets it, and accounted for afterwards.
//!
//! The check of a set that comes whole is its recovery, so such a set goes straight to the owner. Other
//! fragments go through the workers. See journal/submitting.md.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use keelway_api::Refusal;
use keelway_fragment::{Fragment, Schedule, peek_key};
use keelway_intake::Owner;
use keelway_peers::Counter;
use keelway_pool::Queue;
use keelway_produce::{Part, check_fragments, start_in_pool};
use keelway_types::{SlotSet, Window};

use crate::NodeHandle;
use crate::core::Core;
use crate::leading::runs::runs;

/// The API's thread works on the host's fragments in runs of this many, between which consumers are served.
const CHECKED_AT_ONCE: usize = 256;
/// Up to this many are checked there, since waking a thread of the pool costs as much.
const CHECKED_HERE: usize = 128;
/// One thread of the pool takes a call of up to this many. So many threads share a larger one.
const CHECKED_IN_POOL: usize = 768;
const CHECKING_THREADS: usize = 4;
/// The relay and the ledger are woken once for so many sets.
const FILED_AT_ONCE: usize = 12;
/// Past this many runs of the host's slots, those that have no work left are forgotten.
const MOST_HOSTS_RUNS: usize = 64;
const FLUSH_RETRY: Duration = Duration::from_millis(1);

impl NodeHandle {
    /// Takes the host's own fragments. They are verified, logged and delivered like any others, and
    /// never turned away for load: the call waits instead. Ok means that the node has taken every one,
    /// or had it already. [`flush`](Self::flush) makes them durable.
    ///
    /// If any is malformed, outside the window, of a closed slot or not signed by its slot's leader, the
    /// call takes none and fails with [`Refusal::Invalid`]. If a slot closes, leaves the window or gets
    /// another leader during the call, it fails with [`Refusal::PartlyTaken`]. An observer refuses every call as invalid.
    /// A spare that has no way to the other members takes none, and fails with [`Refusal::CatchingUp`].
    pub async fn submit_fragments(&self, fragments: Vec<Bytes>) -> Result<(), Refusal> {
        self.submit_made(fragments.len(), || fragments).await
    }

    pub(crate) async fn submit_made(
        &self,
        count: usize,
        make: impl FnOnce() -> Vec<Bytes> + Send + 'static,
    ) -> Result<(), Refusal> {
        if count <= CHECKED_HERE || keelway_pool::most_running() == 1 {
            return self.take(make()).await;
        }
        let node = self.clone();
        start_in_pool(async move { node.take(make()).await }).await
    }

    /// A new schedule can make the owner refuse or forget what the call has given it. So the answer is that
    /// of a pass during which the schedule stayed the same. A further pass takes nothing twice.
    async fn take(&self, fragments: Vec<Bytes>) -> Result<(), Refusal> {
        self.check_not_observer()?;
        let mut is_repeat = false;
        loop {
            let (schedule, number) = self.core.shared.schedule();
            match self.take_under(&schedule, &fragments).await {
                Ok(()) | Err(Refusal::PartlyTaken(_))
                    if !self.core.shared.is_newest_schedule(number) =>
                {
                    is_repeat = true;
                }
                Err(Refusal::Invalid(why)) if is_repeat => {
                    return Err(Refusal::PartlyTaken(format!(
                        "the schedule changed during the call, and now {why}"
                    )));
                }
                answer => return answer,
            }
        }
    }

    async fn take_under(
        &self,
        schedule: &Arc<Schedule>,
        fragments: &[Bytes],
    ) -> Result<(), Refusal> {
        let core = &self.core;
        let parts = self.check(schedule, fragments).await.map_err(Refusal::Invalid)?;
        // The fragments of a whole set are all too late, or none is.
        let samples = parts
            .iter()
            .flat_map(|it| it.fragments.iter().take(it.whole.as_ref().map_or(usize::MAX, |_| 1)));
        let samples = Vec::from_iter(samples.cloned());
        let too_late = core.select(&samples, Owner::is_too_late);
        if let Some(slot) = self.slot_not_logged(too_late).await? {
            return Err(Refusal::Invalid(format!(
                "slot {slot} has ended and is closed, so this node takes no more of it"
            )));
        }
        let mut slots = SlotSet::default();
        samples.iter().filter_map(|bytes| peek_key(bytes)).for_each(|key| slots.insert(key.slot));
        if slots.runs().flatten().any(|slot| self.cluster.is_stranded(slot)) {
            return Err(Refusal::CatchingUp(
                "this spare can't send a block to the cluster while its member does not answer; \
                 submit it again, or run `keelway set-identity` if this node should be the member"
                    .into(),
            ));
        }
        let untaken = self.hand_over(parts).await;
        core.note_hosts_slots(&slots);
        match self.slot_not_logged(untaken).await? {
            None => Ok(()),
            Some(slot) => Err(Refusal::PartlyTaken(format!(
                "slot {slot} closed, left the window or ran out of memory during the call, so not \
                 all of its fragments were taken; don't sign it again"
            ))),
        }
    }

    pub(crate) fn check_not_observer(&self) -> Result<(), Refusal> {
        let why = "an observer can't send a block to the cluster; submit it to a member or a spare";
        if self.cluster.is_observer() { Err(Refusal::Invalid(why.into())) } else { Ok(()) }
    }

    /// Waits until each set that the host's fragments have completed is durable, also one that came
    /// without parity. So is all else that the node has recovered so far.
    pub async fn flush(&self) -> Result<(), Refusal> {
        let slots = self.core.hosts_slots.lock().clone();
        loop {
            let (core, slots) = (self.core.clone(), slots.clone());
            let is_done = self.core.with_ledger(move |ledger| match core.is_stopping() {
                // A stop drops the sets that are not recovered yet.
                true => None,
                false => Some(ledger.is_idle() && !core.has_work_on(&slots)),
            });
            if is_done.await.flatten().ok_or(Refusal::Stopping)? {
                return Ok(());
            }
            tokio::time::sleep(FLUSH_RETRY).await;
        }
    }

    /// The slot of the first of these fragments whose set the log lacks.
    async fn slot_not_logged(&self, fragments: Vec<Bytes>) -> Result<Option<u64>, Refusal> {
        let (archive, chain) = (self.core.archive.clone(), self.core.settings.chain_version);
        if self.core.is_stopping() {
            return Err(Refusal::Stopping);
        } else if fragments.is_empty() {
            return Ok(None);
        }
        let search = move || {
            let parsed = fragments.iter().filter_map(|bytes| Fragment::parse(bytes, chain).ok());
            let mut sets: Vec<_> = parsed.map(|it| (it.slot(), it.root())).collect();
            sets.dedup();
            let is_logged = |&(slot, root): &_| {
                let first = archive.chain(slot, root, 1).ok().and_then(|mut sets| sets.next());
                matches!(first, Some(Ok(_)))
            };
            sets.into_iter().find(|set| !is_logged(set)).map(|(slot, _)| slot)
        };
        Ok(keelway_pool::run(Queue::Host, search).await)
    }

    /// Checks every fragment, since a worker would only count a bad one, and the host would believe that
    /// its block had gone out. Several threads share a large call.
    async fn check(
        &self,
        schedule: &Arc<Schedule>,
        fragments: &[Bytes],
    ) -> Result<Vec<Part>, String> {
        self.check_admissible(fragments)?;
        let has_pool = keelway_pool::most_running() > 1;
        let check = async |run: &[Bytes]| {
            let (chain, schedule) = (self.core.settings.chain_version, schedule.clone());
            let (owned, verifier) = (run.to_vec(), self.verifier.clone());
            let job = move || check_fragments(owned, chain, &schedule, verifier);
            if run.len() < fragments.len() {
                if has_pool {
                    return keelway_pool::run(Queue::Host, job).await;
                }
                tokio::task::yield_now().await;
            }
            job()
        };
        let (at_once, threads) =
            if has_pool { (CHECKED_IN_POOL, CHECKING_THREADS) } else { (CHECKED_AT_ONCE, 1) };
        let checks = Vec::from_iter(runs(fragments, at_once).map(check));
        stream::iter(checks).buffered(threads).try_concat().await
    }

    fn check_admissible(&self, fragments: &[Bytes]) -> Result<(), String> {
        let Window { first, last, .. } = self.core.window();
        for (number, bytes) in fragments.iter().enumerate() {
            let fragment = Fragment::parse(bytes, self.core.settings.chain_version);
            let slot =
                fragment.map_err(|why| format!("fragment {number} is refused: {why}"))?.slot();
            if !(first..=last).contains(&slot) {
                return Err(format!(
                    "slot {slot} is outside the window, {first} to {last}; check the clock or set the tip"
                ));
            }
        }
        Ok(())
    }

    /// Gives the parts to the owner in their order, and returns the fragments that were not taken.
    async fn hand_over(&self, parts: Vec<Part>) -> Vec<Bytes> {
        let count = parts.iter().map(|it| it.fragments.len()).sum();
        self.cluster.relay.counters().add(Counter::SubmittedFragments, count);
        let (mut parts, mut for_workers) = (VecDeque::from(parts), Vec::new());
        let mut untaken = Vec::new();
        while let Some(part) = parts.front() {
            if let Some(slot) = part.whole.as_ref().map(|set| set.key().slot) {
                untaken.extend(self.cluster.submit(std::mem::take(&mut for_workers)).await);
                self.cluster.relay.wait_for_room().await;
                self.core.wait_for_room(slot).await;
                self.file_whole(slot, &mut parts);
            }
            let loose = parts.pop_front_if(|it| it.whole.is_none());
            for_workers.extend(loose.into_iter().flat_map(|it| it.fragments));
        }
        untaken.extend(self.cluster.submit(for_workers).await);
        untaken
    }

    /// Files the first of `parts`, and a few more whole sets of its slot while there is room.
    /// One that the owner does not take stays there, as loose fragments.
    fn file_whole(&self, slot: u64, parts: &mut VecDeque<Part>) {
        let (core, relay, mut relayed) = (&self.core, &self.cluster.relay, Vec::new());
        let Window { first, last, .. } = core.window();
        if core.is_stopping() || !(first..=last).contains(&slot) {
            parts[0].whole = None;
            return;
        }
        relay.lead(slot);
        for _ in 0..FILED_AT_ONCE {
            let Some(Part { fragments, whole }) = parts.front_mut() else { break };
            let Some(set) = whole.take_if(|set| set.key().slot == slot) else { break };
            let (now, mut owner) = (core.now(), core.shared.owner());
            let Some(taken) = owner.take_submitted(set, fragments, now) else { break };
            let has_room = owner.has_room(slot);
            drop(owner);
            relayed.extend(taken);
            parts.pop_front();
            if !has_room {
                break;
            }
        }
        relay.pass_on(&mut relayed);
        core.ledger_thread.unpark();
        // These sets take memory without a worker's step.
        if core.shared.owner().measure_due().is_some() {
            core.room.measure();
            core.room.trim_heap_if_short();
        }
    }
}

impl Core {
    /// Those of the host's fragments for which the owner's verdict is `is_chosen`.
    pub fn select(
        &self,
        fragments: &[Bytes],
        is_chosen: impl Fn(&Owner, Fragment<'_>) -> bool,
    ) -> Vec<Bytes> {
        let mut chosen = Vec::new();
        for run in fragments.chunks(CHECKED_AT_ONCE) {
            let parse = |bytes| {
                Some((bytes, Fragment::parse(bytes as &Bytes, self.settings.chain_version).ok()?))
            };
            let parsed: Vec<_> = run.iter().filter_map(parse).collect();
            let owner = self.shared.owner();
            let of_run = parsed.into_iter().filter(|&(_, fragment)| is_chosen(&owner, fragment));
            chosen.extend(of_run.map(|(bytes, _)| Bytes::clone(bytes)));
        }
        chosen
    }

    /// Whether a set that the host has submitted may still be recovered or reported.
    pub fn has_hosts_work(&self) -> bool {
        self.has_work_on(&self.hosts_slots.lock())
    }

    fn has_work_on(&self, slots: &SlotSet) -> bool {
        let with_work = self.shared.owner().slots_with_sets_in_work();
        with_work.into_iter().any(|slot| slots.contains(slot))
    }

    fn note_hosts_slots(&self, more: &SlotSet) {
        let mut slots = self.hosts_slots.lock();
        if slots.runs().len() > MOST_HOSTS_RUNS {
            let (all, with_work) =
                (std::mem::take(&mut *slots), self.shared.owner().slots_with_sets_in_work());
            with_work
                .into_iter()
                .filter(|&slot| all.contains(slot))
                .for_each(|slot| slots.insert(slot));
        }
        more.runs().for_each(|run| slots.insert_slots(run));
    }
}
