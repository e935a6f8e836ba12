//! Lets a member answer for its spares, which no other member can call.
//!
//! A spare's log may reach further back than the member's, as when it is the former primary. So what
//! the member's log lacks is asked of its spares, and passed on. The asker checks it like any answer.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use keelway_peers::checked::Page;
use keelway_peers::net::Role;
use keelway_peers::{
    Answer, Holding, MAX_REPLY_BYTES, MAX_SURVEY_RANGES, MAX_SURVEY_SLOTS, Request,
};
use keelway_signature::PublicKey;
use keelway_stream::archive::cut_to_page;
use keelway_transfer::links::{Query, timeout_awake};
use keelway_types::SlotSet;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::sleep;

use super::fetcher::{
    EXCESS_INDICES, LARGEST_FAR_LINKS_BYTES, LARGEST_LISTING_BYTES, OVERSHOOT, image_bytes,
};
use super::{Host, Service};

/// How long a spare's answer may take. A partner waits twice as long for the member's.
const ANSWER_TIME: Duration = Duration::from_secs(1);
/// Sets for a transfer may take longer, unless they stand still for the patience.
const TRANSFER_TIME: Duration = Duration::from_secs(60);
const PATIENCE: Duration = Duration::from_secs(2);
/// A spare that is silent for this long counts as unreachable. Peers give a busy member over twice
/// as long, so they still get the blocks of its own log.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(8);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The spares that have left a request unanswered. They get no other until they answer it.
#[derive(Default)]
pub(super) struct SilentSpares {
    /// By name: since when, and the request.
    requests: Mutex<HashMap<PublicKey, (Duration, Request)>>,
    added: Notify,
}

impl<H: Host> Service<H> {
    /// The spares whose blocks this node offers to `asker`. A spare offers none, so no request goes in a circle.
    fn spares_for(&self, asker: &PublicKey) -> Vec<PublicKey> {
        let directory = &self.parts.directory;
        let mut spares = directory.followers();
        // Several nodes can have the member's own key.
        let is_asker = |key| key == *asker && key != directory.identity();
        spares.retain(|name| {
            directory.placement().borrow().role != Role::Spare
                && directory.resolve(name).is_some_and(|(key, _)| !is_asker(key))
        });
        spares
    }

    /// Whether `asker` follows this node as a spare, and so can call no other.
    pub(super) fn is_primary_of(&self, asker: &PublicKey) -> bool {
        let directory = &self.parts.directory;
        let is_asker = |name| directory.resolve(name).is_some_and(|(key, _)| key == *asker);
        let is_spare = directory.placement().borrow().role == Role::Spare;
        !is_spare && directory.followers().iter().any(is_asker)
    }

    /// Whether `asker` has a spare's key, and this node is not its primary.
    pub(super) fn is_stray_spare(&self, asker: &PublicKey) -> bool {
        self.parts.directory.names_spare(asker)
            && self.list().index_of(asker).is_none()
            && !self.is_primary_of(asker)
    }

    /// Adds what this node's spares hold to the log's `own` answer. Also gives how many a list leaves out.
    pub(super) async fn add_spares(
        &self,
        asker: &PublicKey,
        (request, is_transfer): (&Request, bool),
        mut own: Answer,
    ) -> (Answer, u32) {
        let spares = self.spares_for(asker);
        let rest = (!spares.is_empty()).then(|| self.left_to_ask(request, is_transfer, &mut own));
        let Some(Some(rest)) = &rest else { return (own, 0) };
        let ask = |spare| self.ask_spare(spare, rest, is_transfer);
        let (mut answers, mut unknown) =
            (FuturesUnordered::from_iter(spares.into_iter().map(ask)), 0);
        while let Some(answer) = answers.next().await {
            match answer.into_parts() {
                (Answer::Unknown, _) => unknown += 1,
                (theirs, left_out) if rest.slot().is_none() => {
                    merge(rest, &mut own, theirs);
                    unknown += left_out.min(1);
                }
                (theirs, _) if !is_empty(&theirs) => return (theirs, 0),
                _ => {}
            }
        }
        // A list is of use without them, but an empty answer would say that none of them has it.
        let is_denial =
            is_transfer && matches!(request, Request::Chain { .. } | Request::Proofs { .. });
        if is_denial && unknown > 0 { (Answer::Unknown, 0) } else { (own, unknown) }
    }

    /// The part of `request` that `own` leaves open. A page is shortened if that is too much for one request.
    fn left_to_ask(
        &self,
        request: &Request,
        is_transfer: bool,
        own: &mut Answer,
    ) -> Option<Request> {
        match (request, own) {
            (Request::Blocks { slots }, Answer::Blocks { held, listed_below, .. }) => {
                let mut open = SlotSet::from_runs(slots.iter().cloned());
                // History gives every version, so only repair is content with the log's.
                if !is_transfer {
                    let blocks = held.iter().filter(|(_, held)| held.id.is_some());
                    open = open.without(&blocks.map(|(slot, _)| *slot).collect());
                    // The sweep brings the rest from the spares, so live repair need not wait behind this.
                    open = self.parts.host.log().unsought(open);
                }
                let mut runs = open.within(0..*listed_below);
                let slots = Vec::from_iter(runs.by_ref().take(MAX_SURVEY_RANGES));
                *listed_below = runs.next().map_or(*listed_below, |run| run.start);
                held.retain(|(slot, _)| slot < listed_below);
                (!slots.is_empty()).then_some(Request::Blocks { slots })
            }
            (_, Answer::FarLinks(_)) => Some(request.clone()),
            (_, own) => is_empty(own).then(|| request.clone()),
        }
    }

    /// A transfer takes its answer to be final, so it waits for a silent spare until that is given up.
    /// Repair asks again by itself.
    async fn ask_spare(&self, spare: PublicKey, request: &Request, is_transfer: bool) -> Answer {
        let (silent, began) = (&self.silent_spares, self.now());
        loop {
            if !silent.requests.lock().contains_key(&spare) {
                match self.call_spare(spare, request.clone()).await {
                    Answer::CatchingUp => {}
                    answer => return answer,
                }
                silent.requests.lock().entry(spare).or_insert((self.now(), request.clone()));
                silent.added.notify_one();
            }
            let since = silent.requests.lock().get(&spare).map_or(began, |it| began.min(it.0));
            if !is_transfer || self.now() >= since + GIVEN_UP_AFTER {
                return Answer::Unknown;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// "Catching up" stands for any spare that may yet answer. One that does not know may still answer other requests.
    async fn call_spare(&self, spare: PublicKey, request: Request) -> Answer {
        let sets = |indices: u32| image_bytes(indices as usize + 2 * OVERSHOOT);
        let (most_bytes, time) = match &request {
            Request::Blocks { .. } => (LARGEST_LISTING_BYTES, ANSWER_TIME),
            Request::FarLinks { .. } => (LARGEST_FAR_LINKS_BYTES, ANSWER_TIME),
            Request::Chain { indices, .. } => (sets(*indices), TRANSFER_TIME),
            Request::Images { indices, .. } => (sets(indices.end - indices.start), TRANSFER_TIME),
            _ => (MAX_REPLY_BYTES, ANSWER_TIME),
        };
        let excess = Some(Arc::new(Semaphore::new(image_bytes(EXCESS_INDICES))));
        let query = Query { request, patience: PATIENCE, most_bytes, excess };
        match timeout_awake(time, self.links.call(spare, query)).await {
            // That is how a spare of protocol 3 says it.
            Ok(Ok((Answer::Taken, _))) => Answer::Unknown,
            Ok(Ok((answer, _room))) => answer,
            _ if self.parts.directory.resolve(&spare).is_none() => Answer::Unknown,
            _ => Answer::CatchingUp,
        }
    }

    /// Repeats each silent spare's request until it answers or has gone.
    pub(super) async fn retry_spares(&self) {
        let silent = &self.silent_spares;
        loop {
            let open = silent.requests.lock().clone();
            if open.is_empty() {
                silent.added.notified().await;
            }
            let retry = |(spare, (_, request))| async move {
                if self.call_spare(spare, request).await != Answer::CatchingUp {
                    silent.requests.lock().remove(&spare);
                }
            };
            join_all(open.into_iter().map(retry)).await;
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Whether it answers a request for sets or proofs with none.
fn is_empty(answer: &Answer) -> bool {
    match answer {
        Answer::Chain(sets) | Answer::Fragments(sets) => sets.is_empty(),
        Answer::Proofs(proofs) => proofs.is_empty(),
        _ => false,
    }
}

/// Adds a spare's list for `request` to the member's. A page ends where the shorter of the two does.
fn merge(request: &Request, own: &mut Answer, theirs: Answer) {
    match (request, own, theirs) {
        (Request::Blocks { slots }, Answer::Blocks { held, listed_below, .. }, theirs) => {
            let Some(page) = Page::check(slots, theirs) else { return };
            let mut all = BTreeMap::<u64, Vec<Holding>>::new();
            held.drain(..).for_each(|(slot, held)| all.entry(slot).or_default().push(held));
            for (slot, theirs) in page.held {
                add_version(all.entry(slot).or_default(), theirs);
            }
            for (slot, versions) in all {
                held.extend(versions.into_iter().map(|version| (slot, version)));
            }
            let too_many = held.get(MAX_SURVEY_SLOTS).map_or(u64::MAX, |(slot, _)| *slot);
            *listed_below = page.listed_below.min(*listed_below).min(too_many);
            held.retain(|(slot, _)| slot < listed_below);
        }
        (_, Answer::FarLinks(links), Answer::FarLinks(theirs)) => {
            links.extend(theirs);
            cut_to_page(links);
        }
        _ => {}
    }
}

/// The last of a slot's `versions` stays the member's, since repair and older nodes read no other.
fn add_version(versions: &mut Vec<Holding>, theirs: Holding) {
    let is_new = theirs.id.is_some() && versions.iter().all(|it| it.id != theirs.id);
    let mut mine = versions.pop().unwrap_or_default();
    // Proofs are served from one log, which is the member's if that has any.
    let has_own_proofs = mine.is_conflicted() || theirs.proof_kinds == 0;
    let proof_kinds = if has_own_proofs { mine.proof_kinds } else { theirs.proof_kinds };
    if mine.id.is_none() {
        mine = theirs;
    } else if is_new {
        versions.push(theirs);
    }
    versions.push(Holding { proof_kinds, ..mine });
}

#[cfg(test)]
mod tests {
    use keelway_transfer::history::Listing;

    use super::*;

    const ASKED: std::ops::Range<u64> = 0..1000;

    /// The page of a member and its spares, which each hold blocks as slot, id and kinds of proof.
    fn page_of(logs: &[Vec<(u64, u8, u8)>]) -> Page {
        let mut answers = logs.iter().map(|log| {
            let held = log.iter().map(|&(slot, id, proof_kinds)| {
                (slot, Holding { id: Some([id; 32]), proof_kinds, ..Holding::default() })
            });
            Answer::Blocks { held: held.collect(), listed_below: u64::MAX, reaches_from: 0 }
        });
        let (request, mut own) = (Request::Blocks { slots: vec![ASKED] }, answers.next().unwrap());
        answers.for_each(|theirs| merge(&request, &mut own, theirs));
        Page::check(&[ASKED], own).unwrap()
    }

    #[test]
    fn history_sees_each_spares_version_and_repair_sees_the_members() {
        let page = page_of(&[
            vec![(5, 2, 0), (6, 1, 0x80)],
            vec![(5, 3, 0), (6, 1, 0), (7, 1, 0)],
            vec![(5, 1, 0), (7, 2, 0)],
        ]);
        assert_eq!((page.held[&5].id, page.held[&6].proof_kinds), (Some([2; 32]), 0x80));
        let listed = Listing::from(page).blocks.into_iter().map(|(slot, id)| (slot, id[0]));
        assert_eq!(Vec::from_iter(listed), [(5, 1), (5, 2), (5, 3), (6, 1), (7, 1), (7, 2)]);
    }

    #[test]
    fn a_full_page_ends_between_two_slots() {
        let page = page_of(&[1, 2, 3].map(|id| (0..100).map(|slot| (slot, id, 0)).collect()));
        assert_eq!((page.listed_below, page.blocks.len()), (85, 255));
    }
}
