//! The host's own fragments. A host that is told Ok believes that its block has gone out, so each
//! fragment is checked before the owner gets it, and accounted for afterwards.
//!
//! The check of a set that comes whole is its recovery, so such a set goes straight to the owner. Other
//! fragments go through the workers. See journal/submitting.md.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use keelway_api::Refusal;
use keelway_fragment::{Fragment, SignedSet, Workspace, peek_key};
use keelway_intake::Owner;
use keelway_peers::Counter;
use keelway_pool::Queue;
use keelway_types::{SlotSet, Window, authenticate_all};

use crate::NodeHandle;
use crate::core::Core;
use crate::runs::runs;

/// The host's fragments are checked in runs of this many, between which consumers are served.
const CHECKED_AT_ONCE: usize = 256;
/// The API's thread reads a set about as fast as one thread checks it.
const CHECKING_THREADS: usize = 2;
/// Past this many runs of the host's slots, those that have no work left are forgotten.
const MOST_HOSTS_RUNS: usize = 64;
const FLUSH_RETRY: Duration = Duration::from_millis(1);

/// The checked fragments of one set that stand together in a call.
struct Part {
    fragments: Vec<Bytes>,
    /// The set, if they are all of it and it breaks no rule.
    whole: Option<SignedSet>,
}

impl NodeHandle {
    /// Takes the host's own fragments. They are verified, logged and delivered like any others, and
    /// never turned away for load: the call waits instead. Ok means that the node has taken every one,
    /// or had it already. [`flush`](Self::flush) makes them durable.
    ///
    /// If any is malformed, outside the window, of a closed slot or not signed by its slot's leader, the
    /// call takes none and fails with [`Refusal::Invalid`]. If a slot closes or leaves the window during
    /// the call, it fails with [`Refusal::PartlyTaken`]. An observer refuses every call as invalid.
    /// A spare that has no way to the other members takes none, and fails with [`Refusal::CatchingUp`].
    pub async fn submit_fragments(&self, fragments: Vec<Bytes>) -> Result<(), Refusal> {
        self.check_not_observer()?;
        let core = &self.core;
        let parts = self.check(&fragments).await.map_err(Refusal::Invalid)?;
        let too_late = core.select(&fragments, Owner::is_too_late);
        if let Some(slot) = self.slot_not_logged(too_late).await? {
            return Err(Refusal::Invalid(format!(
                "slot {slot} has ended and is closed, so this node takes no more of it"
            )));
        }
        let mut slots = SlotSet::default();
        fragments.iter().filter_map(|bytes| peek_key(bytes)).for_each(|key| slots.insert(key.slot));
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
    async fn check(&self, fragments: &[Bytes]) -> Result<Vec<Part>, String> {
        self.check_admissible(fragments)?;
        let uses_pool = fragments.len() > CHECKED_AT_ONCE && keelway_pool::most_running() > 1;
        let check = async |run: &[Bytes]| {
            let (node, run) = (self.clone(), run.to_vec());
            if uses_pool {
                return keelway_pool::run(Queue::Host, move || node.check_run(&run)).await;
            }
            if run.len() < fragments.len() {
                tokio::task::yield_now().await;
            }
            node.check_run(&run)
        };
        let checks = Vec::from_iter(runs(fragments, CHECKED_AT_ONCE).map(check));
        let threads = if uses_pool { CHECKING_THREADS } else { 1 };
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

    /// Takes fragments that are well formed.
    fn check_run(&self, run: &[Bytes]) -> Result<Vec<Part>, String> {
        let (schedule, mut verifier) = (self.core.schedule(), self.verifier.clone());
        let (mut workspace, mut parts, mut loose) = (Workspace::default(), Vec::new(), Vec::new());
        for of_set in run.chunk_by(|one, next| peek_key(one) == peek_key(next)) {
            let parsed = self.core.parse_all(of_set);
            let slot = parsed[0].slot();
            let leader = schedule.leader(slot);
            let leader = leader.ok_or_else(|| format!("slot {slot} is not in the schedule"))?;
            let whole = SignedSet::of_fragments(&parsed, leader, &mut verifier, &mut workspace);
            if whole.is_none() {
                loose.extend(parsed.into_iter().map(|fragment| (fragment, *leader)));
            }
            parts.push(Part { fragments: of_set.to_vec(), whole });
        }
        authenticate_all(&loose, &mut verifier).map(|_| parts).map_err(|forged| {
            let (fragment, leader) = loose[forged];
            let (slot, set) = (fragment.slot(), fragment.key().index);
            format!("a fragment of set {set} is not signed by {leader}, the leader of slot {slot}")
        })
    }

    /// Gives the parts to the owner in their order, and returns the fragments that were not taken.
    async fn hand_over(&self, parts: Vec<Part>) -> Vec<Bytes> {
        let (mut for_workers, mut untaken) = (Vec::new(), Vec::new());
        for Part { fragments, whole } in parts {
            self.cluster.relay.counters().add(Counter::SubmittedFragments, fragments.len());
            if let Some(set) = whole {
                untaken.extend(self.cluster.submit(std::mem::take(&mut for_workers)).await);
                if self.file_whole(set, &fragments).await {
                    continue;
                }
            }
            for_workers.extend(fragments);
        }
        untaken.extend(self.cluster.submit(for_workers).await);
        untaken
    }

    /// Returns whether the owner has taken the set.
    async fn file_whole(&self, set: SignedSet, fragments: &[Bytes]) -> bool {
        let (core, relay, slot) = (&self.core, &self.cluster.relay, set.key().slot);
        self.cluster.wait_for_relay().await;
        core.wait_for_room(slot).await;
        let Window { first, last, .. } = core.window();
        if core.is_stopping() || !(first..=last).contains(&slot) {
            return false;
        }
        relay.lead(slot);
        let (fragments, now) = (core.parse_all(fragments), core.now());
        let taken = core.shared.owner().take_submitted(set, &fragments, now);
        let Some(mut relayed) = taken else { return false };
        relay.pass_on(&mut relayed);
        core.ledger_thread.unpark();
        true
    }
}

impl Core {
    fn parse_all<'a>(&self, fragments: &'a [Bytes]) -> Vec<Fragment<'a>> {
        let parse = |bytes: &'a Bytes| Fragment::parse(bytes, self.settings.chain_version);
        fragments.iter().map(|bytes| parse(bytes).expect("they were checked")).collect()
    }

    /// Those of the host's fragments for which the owner's word is `is_chosen`.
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
