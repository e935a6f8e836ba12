//! The host's own fragments. A host that is told Ok believes that its block has gone out, so each
//! fragment is checked before the workers get it, and accounted for afterwards.

use std::time::Duration;

use bytes::Bytes;
use keelway_api::Refusal;
use keelway_fragment::{Fragment, peek_key};
use keelway_intake::Owner;
use keelway_pool::Queue;
use keelway_types::{SlotSet, Window, authenticate_all};

use crate::NodeHandle;
use crate::core::Core;

/// The host's fragments are checked in runs of this many, between which consumers are served.
const CHECKED_AT_ONCE: usize = 256;
/// Past this many runs of the host's slots, those that have no work left are forgotten.
const MOST_HOSTS_RUNS: usize = 64;
const FLUSH_RETRY: Duration = Duration::from_millis(1);

impl NodeHandle {
    /// Takes the host's own fragments. They are verified, logged and delivered like any others, and
    /// never turned away for load: the call waits instead. Ok means that the node has taken every one,
    /// or had it already. [`flush`](Self::flush) makes them durable.
    ///
    /// If any is malformed, outside the window, of a closed slot or not signed by its slot's leader, the
    /// call takes none and fails with [`Refusal::Invalid`]. If a slot closes or leaves the window during
    /// the call, it fails with [`Refusal::PartlyTaken`].
    pub async fn submit_fragments(&self, fragments: Vec<Bytes>) -> Result<(), Refusal> {
        let core = &self.core;
        self.check_admissible(&fragments).await.map_err(Refusal::Invalid)?;
        let too_late = core.select(&fragments, Owner::is_too_late);
        if let Some(slot) = self.slot_not_logged(too_late).await? {
            return Err(Refusal::Invalid(format!(
                "slot {slot} has ended and is closed, so this node takes no more of it"
            )));
        }
        let mut slots = SlotSet::default();
        fragments.iter().filter_map(|bytes| peek_key(bytes)).for_each(|key| slots.insert(key.slot));
        let untaken = self.cluster.submit(fragments).await;
        core.note_hosts_slots(&slots);
        match self.slot_not_logged(untaken).await? {
            None => Ok(()),
            Some(slot) => Err(Refusal::PartlyTaken(format!(
                "slot {slot} closed, left the window or ran out of memory during the call, so not \
                 all of its fragments were taken; don't sign it again"
            ))),
        }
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

    /// The owners would only count these, and the host would believe that its block had gone out.
    async fn check_admissible(&self, fragments: &[Bytes]) -> Result<(), String> {
        let (Window { first, last, .. }, schedule) = (self.core.window(), self.core.schedule());
        let mut parsed = Vec::with_capacity(fragments.len());
        for (number, bytes) in fragments.iter().enumerate() {
            let fragment = Fragment::parse(bytes, self.core.settings.chain_version);
            let fragment =
                fragment.map_err(|why| format!("fragment {number} is refused: {why}"))?;
            let slot = fragment.slot();
            if !(first..=last).contains(&slot) {
                return Err(format!(
                    "slot {slot} is outside the window, {first} to {last}; check the clock or set the tip"
                ));
            }
            let leader = schedule.leader(slot);
            parsed.push((
                fragment,
                *leader.ok_or_else(|| format!("slot {slot} is not in the schedule"))?,
            ));
        }
        for run in parsed.chunks(CHECKED_AT_ONCE) {
            if let Err(forged) = authenticate_all(run, &mut self.verifier.clone()) {
                let (fragment, leader) = run[forged];
                let (slot, set) = (fragment.slot(), fragment.key().index);
                return Err(format!(
                    "a fragment of set {set} is not signed by {leader}, the leader of slot {slot}"
                ));
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }
}

impl Core {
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
