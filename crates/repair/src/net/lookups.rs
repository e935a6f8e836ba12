//! Lets a node get its observers and spares the sets that its own log lacks.
//!
//! After an equivocation the chain may build on a version that this node has not logged, and those can call
//! nobody else. So the node asks a few of its own peers. The asker checks that like any answer.
//!
//! A lookup is a task of its own, which may outlast many requests. Until it ends, they are told to ask again.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use futures_util::{StreamExt, stream};
use keelway_fragment::Root;
use keelway_peers::{Answer, Request};
use keelway_pool::Queue;
use keelway_signature::PublicKey;
use keelway_transfer::fetch::proven_sets;
use keelway_transfer::links::{Links, Query};
use keelway_transfer::{FIRST_PATIENCE, Miss};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::fetcher::{OVERSHOOT, image_bytes, is_own_trouble, miss_of};
use super::{Host, Service};
use crate::Leaders;

/// How long a request waits for its lookup, which is under an asker's least patience.
const ANSWER_TIME: Duration = Duration::from_secs(3);
/// How long the peer that gave the block's last sets is asked alone.
const GIVER_TIME: Duration = Duration::from_secs(1);
/// An upstream that may in turn be waiting for this node gets only the time to answer from its own log.
const SIDEWAYS_TIME: Duration = Duration::from_millis(500);
/// A peer whose machine is up, but which gives no answer, is asked once more after this.
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// An outcome stands this long, so that an asker that has been told to ask again finds it.
const KEPT_FOR: Duration = Duration::from_secs(1);
/// The sets of so many lookups are kept.
const MOST_FOUND: usize = 8;
/// Turns are given in order, and one asker has only two in the queue. So askers alternate.
const TURNS: usize = 8;
const TURNS_PER_ASKER: usize = 2;
/// A lookup that finds nothing holds its turn this long for each peer, however long those take. So
/// made-up roots cost 128 calls a second.
const TURN_PER_PEER: Duration = Duration::from_micros(62_500);
/// With those that only wait.
const MOST_PER_ASKER: usize = 16;
const MOST_INDICES: u32 = 128;
/// The partners, the leader, and others that are drawn anew each time.
const MOST_PEERS: usize = 16;

/// Askers that want the same sets share one.
pub(super) struct Lookups {
    all: Mutex<HashMap<Subject, Lookup>>,
    turns: Arc<Semaphore>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Subject {
    slot: u64,
    root: Root,
    /// The asker, if it is one of this node's peers too. It is not asked back.
    without: Option<PublicKey>,
}

struct Lookup {
    asker: PublicKey,
    askers_turns: Arc<Semaphore>,
    outcome: watch::Receiver<Option<Arc<Outcome>>>,
}

struct Outcome {
    ended_at: Instant,
    verdict: Verdict,
}

enum Verdict {
    Found(Found),
    /// All who could be reached have said so.
    Lacking,
    /// One of them is busy, or none was reached.
    Unsure,
}

struct Found {
    giver: PublicKey,
    images: Vec<Bytes>,
    /// How many data indices each image covers.
    indices: Vec<u32>,
}

/// What a lookup asks of each peer.
#[derive(Clone, Copy)]
struct Question {
    subject: Subject,
    leader: PublicKey,
    indices: u32,
}

impl Lookup {
    /// Who gave its sets, and when.
    fn given(&self) -> Option<(Instant, PublicKey)> {
        match self.outcome.borrow().as_deref()? {
            Outcome { ended_at, verdict: Verdict::Found(it) } => Some((*ended_at, it.giver)),
            _ => None,
        }
    }

    fn stands(&self) -> bool {
        self.outcome.borrow().as_deref().is_none_or(|it| {
            !matches!(it.verdict, Verdict::Unsure) && it.ended_at.elapsed() < KEPT_FOR
        })
    }
}

impl Default for Lookups {
    fn default() -> Self {
        Self { all: Mutex::default(), turns: Arc::new(Semaphore::new(TURNS)) }
    }
}

impl Lookups {
    fn forget_old(&self) {
        let mut all = self.all.lock();
        all.retain(|_, it| it.stands());
        let mut found =
            Vec::from_iter(all.iter().filter_map(|(key, it)| Some((it.given()?, *key))));
        found.sort_by_key(|(given, _)| *given);
        found.iter().rev().skip(MOST_FOUND).for_each(|(_, key)| _ = all.remove(key));
    }
}

impl Found {
    fn first_sets(&self, indices: u32) -> Vec<Bytes> {
        let mut covered = 0;
        let wanted = self.images.iter().zip(&self.indices).map_while(|(image, more)| {
            covered += more;
            (covered - more < indices).then(|| image.clone())
        });
        wanted.collect()
    }
}

impl<H: Host> Service<H> {
    /// The connections on which to ask for sets that the peer may lack. An upstream or a primary then
    /// looks them up, and since a connection answers in order, that would hold up every other transfer.
    pub(super) fn links_for_search(&self) -> &Links {
        if self.parts.directory.is_downstream() { &self.lookup_links } else { &self.links }
    }

    /// Answers a [`Request::Chain`] for which the log has nothing.
    pub(super) async fn look_up(
        self: &Arc<Self>,
        asker: PublicKey,
        (slot, root): (u64, Root),
        indices: u32,
    ) -> Answer {
        let leader = self.parts.host.chain().leader(slot);
        let mut peers = [self.relatives(), self.peers_to_ask(leader)].concat();
        let without = peers.extract_if(.., |it| *it == asker).next();
        peers.truncate(MOST_PEERS);
        let Some(leader) = leader.filter(|_| !peers.is_empty()) else {
            return Answer::Chain(Vec::new());
        };
        let subject = Subject { slot, root, without };
        let question = Question { subject, leader, indices: indices.clamp(1, MOST_INDICES) };
        let Some(mut outcome) = self.join_lookup(asker, question, peers) else {
            return Answer::CatchingUp;
        };
        _ = timeout(ANSWER_TIME, outcome.wait_for(Option::is_some)).await;
        match outcome.borrow().as_deref().map(|it| &it.verdict) {
            Some(Verdict::Found(found)) => Answer::Chain(found.first_sets(indices)),
            Some(Verdict::Lacking) => Answer::Chain(Vec::new()),
            Some(Verdict::Unsure) | None => Answer::CatchingUp,
        }
    }

    /// Begins it, unless it runs or stands. `None` if the asker has too many.
    fn join_lookup(
        self: &Arc<Self>,
        asker: PublicKey,
        question: Question,
        peers: Vec<PublicKey>,
    ) -> Option<watch::Receiver<Option<Arc<Outcome>>>> {
        self.lookups.forget_old();
        let mut all = self.lookups.all.lock();
        if let Some(lookup) = all.get(&question.subject) {
            return Some(lookup.outcome.clone());
        }
        let mut askers = all.values().filter(|it| it.asker == asker);
        if askers.clone().filter(|it| it.given().is_none()).count() >= MOST_PER_ASKER {
            return None;
        }
        let new_turns = || Arc::new(Semaphore::new(TURNS_PER_ASKER));
        let askers_turns = askers.next().map_or_else(new_turns, |it| it.askers_turns.clone());
        let of_slot = all.iter().filter(|(key, _)| key.slot == question.subject.slot);
        let giver = of_slot.filter_map(|(_, it)| it.given()).max().map(|it| it.1);
        let giver = giver.filter(|it| Some(*it) != question.subject.without);
        let ((tell, outcome), service) = (watch::channel(None), self.clone());
        let lookup = Lookup { asker, askers_turns: askers_turns.clone(), outcome: outcome.clone() };
        all.insert(question.subject, lookup);
        tokio::spawn(async move {
            let mut turn = JoinSet::new();
            let take_turn = async |peers: usize| {
                let own = askers_turns.acquire_owned().await;
                let shared = service.lookups.turns.clone().acquire_owned().await;
                turn.spawn(async move {
                    sleep(TURN_PER_PEER * peers as u32).await;
                    drop((own, shared));
                });
            };
            let verdict = service.search(question, giver, peers, take_turn).await;
            if !matches!(verdict, Verdict::Found(_)) {
                turn.detach_all();
            }
            tell.send_replace(Some(Arc::new(Outcome { ended_at: Instant::now(), verdict })));
            service.lookups.forget_old();
        });
        Some(outcome)
    }

    /// A block's `giver` is asked without a turn, or each of its sets would wait for one.
    async fn search(
        &self,
        question: Question,
        giver: Option<PublicKey>,
        mut peers: Vec<PublicKey>,
        take_turn: impl AsyncFnOnce(usize),
    ) -> Verdict {
        let ask = |peer| async move { (peer, self.ask_for_sets(peer, question).await) };
        let mut first = pin!(OptionFuture::from(giver.map(ask)));
        let (mut early, mut is_open) = (None, false);
        match timeout(GIVER_TIME, &mut first).await {
            Ok(Some((_, Some(found @ Verdict::Found(_))))) => return found,
            Ok(answer) => early = answer,
            Err(_) => is_open = true,
        }
        peers.retain(|it| Some(*it) != giver);
        let all = Vec::from_iter(peers.iter().copied().chain(giver));
        let others = stream::once(async {
            take_turn(peers.len()).await;
            stream::iter(peers).map(ask).buffer_unordered(MOST_PEERS)
        });
        let first = stream::once(async { if is_open { first.await } else { early } });
        let answers = stream::select(first.filter_map(std::future::ready), others.flatten());
        self.verdict_of(all, answers).await
    }

    /// Takes an answer from each of the `awaited` peers.
    async fn verdict_of(
        &self,
        mut awaited: Vec<PublicKey>,
        answers: impl stream::Stream<Item = (PublicKey, Option<Verdict>)>,
    ) -> Verdict {
        // Waiting only for peers that are nearer to the members leaves no loop in which all wait.
        awaited.retain(|it| self.parts.directory.is_towards_members(it));
        let relatives = self.relatives();
        let mut is_cut_off = awaited.iter().any(|it| !relatives.contains(it));
        let (mut answers, mut is_sure) = (pin!(answers), true);
        loop {
            let (peer, verdict) = tokio::select! {
                biased;
                answer = answers.next() => match answer {
                    Some(answer) => answer,
                    None => break,
                },
                () = sleep(SIDEWAYS_TIME), if awaited.is_empty() => break,
            };
            let is_awaited = awaited.extract_if(.., |it| *it == peer).count() > 0;
            match verdict {
                Some(found @ Verdict::Found(_)) => return found,
                Some(Verdict::Lacking) => is_cut_off &= relatives.contains(&peer),
                Some(Verdict::Unsure) => is_sure &= !is_awaited,
                None => {}
            }
        }
        if is_sure && !is_cut_off { Verdict::Lacking } else { Verdict::Unsure }
    }

    /// It waits for as long as the answer moves. `None` if the peer is down, or stays silent.
    async fn ask_for_sets(&self, giver: PublicKey, question: Question) -> Option<Verdict> {
        let Question { subject: Subject { slot, root, .. }, leader, indices } = question;
        let call = |patience| {
            let request = Request::Chain { slot, root, indices };
            let most_bytes = image_bytes(indices as usize + OVERSHOOT);
            self.links_for_search()
                .call(giver, Query { request, patience, most_bytes, excess: None })
        };
        let mut answered = call(FIRST_PATIENCE).await;
        if answered.as_ref().is_err_and(|error| miss_of(error) == Miss::Busy) {
            sleep(RETRY_AFTER).await;
            answered = call(2 * FIRST_PATIENCE).await;
        }
        let (images, _room) = match answered {
            Ok((Answer::Chain(images), room)) => (images, room),
            Ok((Answer::CatchingUp, _)) => return Some(Verdict::Unsure),
            Err(error) if is_own_trouble(&error) => return Some(Verdict::Unsure),
            _ => return None,
        };
        // The sets are checked here too, or one quick liar could hide every honest answer.
        let check = move || {
            let sets = proven_sets(images.clone(), root, leader);
            let indices = Vec::from_iter(sets.map(|set| set.end() - set.key().index));
            let is_good = !images.is_empty() && indices.len() == images.len();
            is_good.then_some(Found { giver, images, indices })
        };
        Some(keelway_pool::run(Queue::Peers, check).await.map_or(Verdict::Lacking, Verdict::Found))
    }
}
