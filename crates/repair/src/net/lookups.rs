//! Lets a node get its observers and spares the sets that its own log lacks.
//!
//! After an equivocation the chain may build on a version that this node has not logged, and those can call
//! nobody else. So the node asks its own peers. The asker checks that like any answer.
//!
//! A lookup is a task of its own, which may outlast many requests. Until it ends, they are told to ask again.
//! No denial is cached: one counts only for the searches that began before its lookup did.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use keelway_fragment::{Root, SignedSet, WholeSet};
use keelway_peers::{Answer, Request};
use keelway_pool::Queue;
use keelway_signature::PublicKey;
use keelway_transfer::fetch::{adjacent_sets, proven_sets};
use keelway_transfer::links::{Links, Query, Room};
use keelway_transfer::verdict::Verdict;
use keelway_transfer::{FIRST_PATIENCE, Miss};
use keelway_types::Rules;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::fetcher::{OVERSHOOT, image_bytes, is_silence, miss_of};
use super::inquiry::{Inquiry, Said};
use super::{Host, Service};
use crate::Leaders;

/// How long a request waits for its lookup, which is under an asker's least patience.
pub(super) const ANSWER_TIME: Duration = Duration::from_secs(3);
/// How long the peer that gave the block's last sets is asked alone.
const GIVER_TIME: Duration = Duration::from_secs(1);
/// How long a peer is waited for that is silent right now, or that may in turn be waiting for this node.
const SHORT_WAIT: Duration = Duration::from_millis(500);
/// A request for so many indices starts no lookup, so its answer waits for nobody. No other request has this size.
const FROM_LOG_ONLY: u32 = 2;
/// How often a silent peer is asked again, before lookups wait for it anew.
const WATCH_TRIES: usize = 12;
/// A peer whose machine is up, but which gives no answer, is asked once more after this.
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// An outcome that has been given stands this long from its end, for others that have been told to ask again.
const KEPT_FOR: Duration = Duration::from_secs(1);
/// An asker's next request can wait behind those of its other searches. After this long it has given up.
const ASKS_WITHIN: Duration = Duration::from_secs(15);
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
/// So many are asked at once, too. The partners and the leader come first.
const PEERS_PER_TURN: usize = 16;

/// Askers that want the same sets share one.
pub(super) struct Lookups {
    all: Mutex<HashMap<Subject, Lookup>>,
    turns: Arc<Semaphore>,
    /// The peers that have left a question unanswered, and are still being asked it.
    silent: Mutex<HashSet<PublicKey>>,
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
    asked_at: Instant,
    outcome: Awaited,
}

type Awaited = watch::Receiver<Option<Arc<Outcome>>>;

struct Outcome {
    /// No member gave its answer before this.
    fresh_from: Instant,
    ended_at: Instant,
    ending: Ending,
    was_given: AtomicBool,
}

enum Ending {
    Found(Found),
    /// No peer gave the sets.
    NotFound(Verdict),
}

struct Found {
    giver: PublicKey,
    /// None if this node lacks the leader's key, and so can't tell the sets from a liar's copies.
    images: Vec<Bytes>,
    /// How many data indices each image covers.
    indices: Vec<u32>,
}

/// What a lookup asks of each peer.
#[derive(Clone, Copy)]
struct Question {
    subject: Subject,
    leader: Option<PublicKey>,
    indices: u32,
    /// When the asker's search began.
    sought_since: Instant,
    /// It replaces a lookup whose denial was too old.
    is_repeat: bool,
}

/// Under Solana's rules, a lookup's first signed sets that no root proves. Only the asker can tell whether
/// they are its block, so it gets them if no peer has any that are proven.
type Guess = Mutex<Option<Found>>;

/// One lookup's turns.
struct Turns {
    askers: Arc<Semaphore>,
    shared: Arc<Semaphore>,
    held: Mutex<JoinSet<()>>,
}

type Answered = std::io::Result<(Answer, Room)>;

impl Turns {
    async fn take(&self, peers: usize) {
        let own = self.askers.clone().acquire_owned().await;
        let shared = self.shared.clone().acquire_owned().await;
        self.held.lock().spawn(async move {
            sleep(TURN_PER_PEER * peers as u32).await;
            drop((own, shared));
        });
    }
}

impl Outcome {
    /// Whether it denies the sets on answers that are older than the asker's search.
    fn is_stale(&self, question: Question) -> bool {
        matches!(self.ending, Ending::NotFound(it) if it != Verdict::AskAgain)
            && self.fresh_from < question.sought_since
    }
}

impl Lookup {
    /// Who gave its sets, and when.
    fn given(&self) -> Option<(Instant, PublicKey)> {
        match self.outcome.borrow().as_deref()? {
            Outcome { ended_at, ending: Ending::Found(it), .. } => Some((*ended_at, it.giver)),
            _ => None,
        }
    }

    fn stands(&self) -> bool {
        self.outcome.borrow().as_deref().is_none_or(|it| {
            let is_owed = !it.was_given.load(Relaxed) && self.asked_at.elapsed() < ASKS_WITHIN;
            !matches!(it.ending, Ending::NotFound(Verdict::AskAgain))
                && (is_owed || it.ended_at.elapsed() < KEPT_FOR)
        })
    }
}

impl Default for Lookups {
    fn default() -> Self {
        Self {
            all: Mutex::default(),
            silent: Mutex::default(),
            turns: Arc::new(Semaphore::new(TURNS)),
        }
    }
}

impl Lookups {
    async fn until_given_up(&self, subject: Subject) {
        let due = || self.all.lock().get(&subject).map(|it| it.asked_at + ASKS_WITHIN);
        while let Some(due) = due().filter(|it| *it > Instant::now()) {
            sleep_until(due).await;
        }
    }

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
        sought_since: Option<Instant>,
    ) -> Answer {
        let leader = self.parts.host.chain().leader(slot);
        let mut peers = self.peers_to_look_at(leader, None);
        let without = peers.extract_if(.., |it| *it == asker).next();
        let lacking = Answer::Chain(Vec::new());
        // An observer whose only upstream asks has its own log to speak for, and no more.
        if indices == FROM_LOG_ONLY || peers.is_empty() && self.parts.directory.is_downstream() {
            return lacking.without(0, indices != FROM_LOG_ONLY);
        }
        let came_at = Instant::now();
        let question = Question {
            subject: Subject { slot, root, without },
            leader,
            indices: indices.clamp(FROM_LOG_ONLY + 1, MOST_INDICES),
            sought_since: sought_since.unwrap_or(came_at),
            is_repeat: false,
        };
        while let Some(mut awaited) = self.join_lookup(asker, question) {
            _ = timeout_at(came_at + ANSWER_TIME, awaited.wait_for(Option::is_some)).await;
            let Some(outcome) = awaited.borrow().clone() else { break };
            if outcome.is_stale(question) {
                continue;
            }
            outcome.was_given.store(true, Relaxed);
            return match outcome.ending {
                Ending::Found(ref found) if !found.images.is_empty() => {
                    Answer::Chain(found.first_sets(indices))
                }
                Ending::NotFound(Verdict::Missing { unreachable }) => {
                    lacking.without(unreachable, false)
                }
                Ending::Found(_) | Ending::NotFound(Verdict::CutOff) => lacking.without(1, true),
                Ending::NotFound(_) => break,
            };
        }
        Answer::CatchingUp
    }

    fn peers_to_look_at(
        &self,
        leader: Option<PublicKey>,
        without: Option<PublicKey>,
    ) -> Vec<PublicKey> {
        let all = [self.relatives(), self.peers_to_ask(leader)].concat();
        all.into_iter().filter(|it| Some(*it) != without).collect()
    }

    /// Begins it, unless it runs or stands. `None` if the asker has too many.
    fn join_lookup(self: &Arc<Self>, asker: PublicKey, mut question: Question) -> Option<Awaited> {
        self.lookups.forget_old();
        let mut all = self.lookups.all.lock();
        if let Some(lookup) = all.get_mut(&question.subject) {
            lookup.asked_at = Instant::now();
            question.is_repeat =
                lookup.outcome.borrow().as_ref().is_some_and(|it| it.is_stale(question));
            if question.is_repeat {
                lookup.outcome = self.begin_lookup(question, None, lookup.askers_turns.clone());
            }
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
        let outcome = self.begin_lookup(question, giver, askers_turns.clone());
        let lookup =
            Lookup { asker, askers_turns, asked_at: Instant::now(), outcome: outcome.clone() };
        all.insert(question.subject, lookup);
        Some(outcome)
    }

    fn begin_lookup(
        self: &Arc<Self>,
        question: Question,
        giver: Option<PublicKey>,
        askers: Arc<Semaphore>,
    ) -> Awaited {
        let ((tell, outcome), service) = (watch::channel(None), self.clone());
        let turns = Turns { askers, shared: self.lookups.turns.clone(), held: Mutex::default() };
        // An upstream may answer from a lookup that is older than this one.
        let is_downstream = self.parts.directory.is_downstream();
        let fresh_from = if is_downstream { question.sought_since } else { Instant::now() };
        tokio::spawn(async move {
            let ending = tokio::select! {
                ending = service.search(question, giver, &turns) => ending,
                () = service.lookups.until_given_up(question.subject) => Ending::NotFound(Verdict::AskAgain),
            };
            if matches!(ending, Ending::NotFound(_)) {
                turns.held.lock().detach_all();
            }
            let (ended_at, was_given) = (Instant::now(), false.into());
            tell.send_replace(Some(Arc::new(Outcome { fresh_from, ended_at, ending, was_given })));
            service.lookups.forget_old();
        });
        outcome
    }

    /// Asks all, and again those that don't know. An upstream that is searching too is never given up.
    async fn search(
        self: &Arc<Self>,
        question: Question,
        mut giver: Option<PublicKey>,
        turns: &Turns,
    ) -> Ending {
        let peers = || self.peers_to_look_at(question.leader, question.subject.without);
        let (mut inquiry, guess) = (Inquiry::new(self, peers()), Guess::default());
        loop {
            match self.ask_each(question, giver.take(), inquiry.asked(), turns, &guess).await {
                Ok(found) => return Ending::Found(found),
                Err(answers) => {
                    answers.into_iter().for_each(|(peer, said)| inquiry.note(peer, Some(said)))
                }
            }
            if inquiry.has_heard(Said::Searching) || inquiry.has_heard(Said::Unsent) {
                return Ending::NotFound(Verdict::AskAgain);
            } else if let Some(verdict) = inquiry.end_round(&peers(), true) {
                return guess.into_inner().map_or(Ending::NotFound(verdict), Ending::Found);
            }
            inquiry.pause().await;
        }
    }

    /// A block's `giver` is asked without a turn, or each of its sets would wait for one.
    async fn ask_each(
        self: &Arc<Self>,
        question: Question,
        giver: Option<PublicKey>,
        mut peers: Vec<PublicKey>,
        turns: &Turns,
        guess: &Guess,
    ) -> Result<Found, Vec<(PublicKey, Said)>> {
        // These upstreams may depend on this node.
        let is_sideways = |it: &PublicKey| !self.parts.directory.is_towards_members(it);
        let sideways = HashSet::<_>::from_iter(peers.iter().copied().filter(is_sideways));
        let ask = |peer| {
            // Or observers that follow each other would set off each other's lookups without end.
            let is_log_only = question.is_repeat && sideways.contains(&peer);
            let indices = if is_log_only { FROM_LOG_ONLY } else { question.indices };
            async move { (peer, self.ask_for_sets(peer, Question { indices, ..question }, guess).await) }
        };
        let mut first = pin!(OptionFuture::from(giver.map(ask)));
        let (mut early, mut is_open) = (None, false);
        match timeout(GIVER_TIME, &mut first).await {
            Ok(Some((_, Ok(found)))) => return Ok(found),
            Ok(answer) => early = answer,
            Err(_) => is_open = true,
        }
        peers.retain(|it| Some(*it) != giver);
        let (all, count) = (Vec::from_iter(peers.iter().copied().chain(giver)), peers.len());
        let in_turn = stream::iter(peers).enumerate().then(|(nth, peer)| async move {
            if nth % PEERS_PER_TURN == 0 {
                turns.take(PEERS_PER_TURN.min(count - nth)).await;
            }
            peer
        });
        let others = in_turn.map(ask).buffer_unordered(PEERS_PER_TURN).boxed();
        let first = stream::once(async { if is_open { first.await } else { early } });
        let answers = stream::select(first.filter_map(std::future::ready), others);
        let open = all.into_iter().partition(|it| !sideways.contains(it));
        self.collect(question, open, answers, guess).await
    }

    /// Takes an answer from each peer. Waiting only for the lookups of the `awaited` ones, which are
    /// nearer to the members, leaves no loop in which all wait.
    async fn collect(
        self: &Arc<Self>,
        question: Question,
        (mut awaited, mut sideways): (HashSet<PublicKey>, HashSet<PublicKey>),
        answers: impl stream::Stream<Item = (PublicKey, Result<Found, Said>)>,
        guess: &Guess,
    ) -> Result<Found, Vec<(PublicKey, Said)>> {
        let (mut answers, mut all) = (pin!(answers), Vec::new());
        let from_log = Question { indices: FROM_LOG_ONLY, ..question };
        let (mut logs, mut has_asked_logs) = (FuturesUnordered::new(), false);
        while !awaited.is_empty() || !sideways.is_empty() {
            let ((peer, answer), is_final) = tokio::select! {
                biased;
                Some(answer) = answers.next() => {
                    let is_final = awaited.remove(&answer.0);
                    (answer, is_final)
                }
                Some(answer) = logs.next() => (answer, true),
                () = sleep(SHORT_WAIT), if awaited.is_empty() && !has_asked_logs => {
                    let ask = |peer| async move { (peer, self.ask_for_sets(peer, from_log, guess).await) };
                    logs.extend(sideways.iter().copied().map(ask));
                    has_asked_logs = true;
                    continue;
                }
                else => break,
            };
            match answer {
                Ok(found) => return Ok(found),
                Err(Said::Searching | Said::Unsent) if !is_final => continue,
                Err(said) => all.push((peer, said)),
            }
            sideways.remove(&peer);
        }
        Err(all)
    }

    /// It waits for as long as the answer moves.
    async fn call_once(&self, peer: PublicKey, question: Question, patience: Duration) -> Answered {
        let Question { subject: Subject { slot, root, .. }, indices, .. } = question;
        let links = if indices == FROM_LOG_ONLY { &self.links } else { self.links_for_search() };
        let request = Request::Chain { slot, root, indices };
        let most_bytes = image_bytes(indices as usize + OVERSHOOT);
        let query = Query { request, patience, most_bytes, excess: None };
        links.call_in_search(peer, query, Some(question.sought_since)).await
    }

    async fn call_for_sets(&self, peer: PublicKey, question: Question) -> Answered {
        let answered = self.call_once(peer, question, FIRST_PATIENCE).await;
        if !answered.as_ref().is_err_and(|error| miss_of(error) == Miss::Busy) {
            return answered;
        }
        sleep(RETRY_AFTER).await;
        self.call_once(peer, question, 2 * FIRST_PATIENCE).await
    }

    /// Keeps a question open at a silent peer, so that not every lookup has to wait for it anew.
    /// Anything but more silence ends that, since even a hang-up may be the peer's restart.
    fn watch(self: &Arc<Self>, peer: PublicKey, question: Question) {
        if !self.lookups.silent.lock().insert(peer) {
            return;
        }
        let (service, question) = (self.clone(), Question { indices: FROM_LOG_ONLY, ..question });
        tokio::spawn(async move {
            for _ in 0..WATCH_TRIES {
                let answered = service.call_once(peer, question, 2 * FIRST_PATIENCE).await;
                if !answered.as_ref().is_err_and(is_silence) {
                    break;
                }
            }
            service.lookups.silent.lock().remove(&peer);
        });
    }

    async fn ask_for_sets(
        self: &Arc<Self>,
        giver: PublicKey,
        question: Question,
        guess: &Guess,
    ) -> Result<Found, Said> {
        let Question { subject: Subject { root, .. }, leader, .. } = question;
        let asked_at = self.now();
        let stays_silent = async {
            sleep(SHORT_WAIT).await;
            self.lookups.silent.lock().contains(&giver)
        };
        let answered = tokio::select! {
            biased;
            answered = self.call_for_sets(giver, question) => answered,
            true = stays_silent => return Err(Said::Unknown(asked_at, self.now())),
        };
        if answered.is_ok() {
            self.parts.directory.note_contact(&giver);
        } else if answered.as_ref().is_err_and(is_silence) {
            self.watch(giver, question);
        }
        let said = self.said_by(&answered, asked_at);
        let Ok((Answer::Chain(images), _room)) = answered else { return Err(said) };
        self.waits.lock().note_answer(&giver);
        let may_guess = self.parts.host.log().rules() == Rules::Solana;
        // The sets are checked here too, or one quick liar could hide every honest answer.
        let check = move || {
            let Some(leader) = leader else {
                let set = WholeSet::from_image(images.first()?.clone()).ok()?;
                let exists = *set.root() == root && set.gives_its_root();
                let found = Found { giver, images: Vec::new(), indices: Vec::new() };
                return exists.then_some((found, true));
            };
            let found = |sets: Vec<SignedSet>| {
                let indices = Vec::from_iter(sets.iter().map(|set| set.end() - set.key().index));
                let is_good = !images.is_empty() && indices.len() == images.len();
                is_good.then(|| Found { giver, images: images.clone(), indices })
            };
            match found(proven_sets(images.clone(), root, leader).collect()) {
                None if may_guess => Some((found(adjacent_sets(images.clone(), leader))?, false)),
                proven => Some((proven?, true)),
            }
        };
        let (found, is_proven) = keelway_pool::run(Queue::Peers, check).await.ok_or(said)?;
        if is_proven {
            return Ok(found);
        }
        guess.lock().get_or_insert(found);
        Err(said)
    }
}
