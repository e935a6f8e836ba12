//! Lets a node get its observers and spares the sets that its own log lacks.
//!
//! After an equivocation the chain may build on a version that this node has not logged, and those can call
//! nobody else. So the node asks its own peers. The asker checks that like any answer.
//!
//! A lookup is a task of its own, which may outlast many requests. Until it ends, they are told to ask again.
//! A denial needs a chain of answers from a member, each given after the asker's search began. So an older
//! lookup in vain is checked again.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use keelway_fragment::{Root, WholeSet};
use keelway_peers::{Answer, Request};
use keelway_pool::Queue;
use keelway_signature::PublicKey;
use keelway_transfer::fetch::proven_sets;
use keelway_transfer::links::{Links, Query, Room};
use keelway_transfer::{FIRST_PATIENCE, Miss};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::fetcher::{OVERSHOOT, image_bytes, is_own_trouble, is_silence, miss_of};
use super::server::DO_NOT_WAIT;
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
/// A member that is still busy this long after the others have answered counts as unreachable.
const BUSY_TIME: Duration = Duration::from_secs(40);
/// An outcome that has been given stands this long from its end, for others that have been told to ask again.
const KEPT_FOR: Duration = Duration::from_secs(1);
/// An asker's next request can wait behind those of its other searches. After this long it has given up.
const ASKS_WITHIN: Duration = Duration::from_secs(15);
/// One request can wait for two quicker rechecks: the one that it finds running, and its own.
const SLOW_RECHECK: Duration = Duration::from_millis(1500);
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
    /// Since when each asker has been waiting for a denial. It stands in for a search's age that is not told.
    waiting: HashMap<PublicKey, Instant>,
    outcome: Awaited,
}

type Awaited = watch::Receiver<Option<Arc<Outcome>>>;

/// The members that stayed busy for [`BUSY_TIME`]. A recheck does not wait for one that says so again.
#[derive(Clone)]
struct Overdue {
    peers: HashSet<PublicKey>,
    holds_until: Instant,
}

struct Outcome {
    began_at: Instant,
    /// No member gave its answer before this. `None` if upstreams were not told what is too old.
    fresh_from: Option<Instant>,
    ended_at: Instant,
    is_recheck: bool,
    overdue: Overdue,
    verdict: Verdict,
    was_given: AtomicBool,
}

enum Verdict {
    Found(Found),
    /// All who could be reached have said so.
    Lacking,
    /// The same, but for these, which can't tell yet.
    Busy(Vec<PublicKey>),
    /// No peer on the way to the members could be reached.
    CutOff,
    /// None can tell yet, or this node could not ask them all.
    Unsure,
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
    /// When the asker's search began. Older releases don't tell.
    sought_since: Option<Instant>,
    /// Some peer has already said that it lacks them, so this node is not cut off.
    is_repeat: bool,
}

/// One pass over all peers.
struct Round {
    turns: Turns,
    /// The upstreams that may depend on this node. They can give sets, but don't speak for the members.
    sideways: HashSet<PublicKey>,
    /// Only a recheck has this.
    earlier: Option<Overdue>,
    overdue: Mutex<HashSet<PublicKey>>,
}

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
    /// Whether it denies the sets on answers that are too old for a request that `came_at` this time.
    fn is_stale(&self, question: Question, came_at: Instant, waits_since: Instant) -> bool {
        if !matches!(self.verdict, Verdict::Lacking | Verdict::CutOff) {
            return false;
        } else if question.sought_since.is_some() {
            return self.fresh_from < question.sought_since;
        }
        // No request lasts as long as a slow recheck, so there an asker's requests count as one.
        let spans_requests = self.is_recheck
            && self.ended_at >= self.began_at + SLOW_RECHECK
            && came_at < self.ended_at + KEPT_FOR;
        self.began_at < if spans_requests { waits_since } else { came_at }
    }
}

impl Round {
    fn end(self, began_at: Instant, fresh_from: Option<Instant>, verdict: Verdict) -> Outcome {
        if !matches!(verdict, Verdict::Found(_)) {
            self.turns.held.lock().detach_all();
        }
        let (ended_at, is_recheck) = (Instant::now(), self.earlier.is_some());
        let overdue = self.earlier.unwrap_or_else(|| Overdue {
            peers: self.overdue.into_inner(),
            holds_until: ended_at + ASKS_WITHIN,
        });
        let was_given = false.into();
        Outcome { began_at, fresh_from, ended_at, is_recheck, overdue, verdict, was_given }
    }
}

impl Lookup {
    /// Who gave its sets, and when.
    fn given(&self) -> Option<(Instant, PublicKey)> {
        match self.outcome.borrow().as_deref()? {
            Outcome { ended_at, verdict: Verdict::Found(it), .. } => Some((*ended_at, it.giver)),
            _ => None,
        }
    }

    fn stands(&self) -> bool {
        self.outcome.borrow().as_deref().is_none_or(|it| {
            let is_owed = !it.was_given.load(Relaxed) && self.asked_at.elapsed() < ASKS_WITHIN;
            matches!(it.verdict, Verdict::Found(_) | Verdict::Lacking | Verdict::CutOff)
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
        let mut peers = [self.relatives(), self.peers_to_ask(leader)].concat();
        let without = peers.extract_if(.., |it| *it == asker).next();
        if indices == FROM_LOG_ONLY {
            return Answer::Chain(Vec::new());
        }
        if peers.is_empty() {
            let is_cut_off = self.parts.directory.is_downstream();
            return if is_cut_off { DO_NOT_WAIT } else { Answer::Chain(Vec::new()) };
        }
        let subject = Subject { slot, root, without };
        let question = Question {
            subject,
            leader,
            indices: indices.clamp(FROM_LOG_ONLY + 1, MOST_INDICES),
            sought_since,
            is_repeat: false,
        };
        let came_at = Instant::now();
        while let Some((mut awaited, waits_since)) =
            self.join_lookup(asker, came_at, question, &peers)
        {
            _ = timeout_at(came_at + ANSWER_TIME, awaited.wait_for(Option::is_some)).await;
            let Some(outcome) = awaited.borrow().clone() else { break };
            if outcome.is_stale(question, came_at, waits_since) {
                continue;
            }
            outcome.was_given.store(true, Relaxed);
            self.lookups.all.lock().entry(subject).and_modify(|it| _ = it.waiting.remove(&asker));
            match &outcome.verdict {
                Verdict::Found(found) if found.images.is_empty() => return DO_NOT_WAIT,
                Verdict::Found(found) => return Answer::Chain(found.first_sets(indices)),
                Verdict::Lacking => return Answer::Chain(Vec::new()),
                Verdict::CutOff => return DO_NOT_WAIT,
                Verdict::Busy(_) | Verdict::Unsure => break,
            }
        }
        Answer::CatchingUp
    }

    /// Begins or rechecks it, unless it runs or stands. Also gives since when the asker waits for it.
    /// `None` if the asker has too many.
    fn join_lookup(
        self: &Arc<Self>,
        asker: PublicKey,
        came_at: Instant,
        question: Question,
        peers: &[PublicKey],
    ) -> Option<(Awaited, Instant)> {
        self.lookups.forget_old();
        let mut all = self.lookups.all.lock();
        if let Some(lookup) = all.get_mut(&question.subject) {
            lookup.asked_at = Instant::now();
            let waits_since = came_at.min(*lookup.waiting.entry(asker).or_insert(came_at));
            let outcome = lookup.outcome.borrow().clone();
            let Some(stale) = outcome.filter(|it| it.is_stale(question, came_at, waits_since))
            else {
                return Some((lookup.outcome.clone(), waits_since));
            };
            if came_at < stale.overdue.holds_until {
                let (turns, earlier) = (lookup.askers_turns.clone(), stale.overdue.clone());
                lookup.outcome = self.begin_round(question, None, peers, turns, Some(earlier));
                return Some((lookup.outcome.clone(), waits_since));
            }
            all.remove(&question.subject);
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
        let outcome = self.begin_round(question, giver, peers, askers_turns.clone(), None);
        let lookup = Lookup {
            asker,
            askers_turns,
            asked_at: Instant::now(),
            waiting: HashMap::from([(asker, came_at)]),
            outcome: outcome.clone(),
        };
        all.insert(question.subject, lookup);
        Some((outcome, came_at))
    }

    fn begin_round(
        self: &Arc<Self>,
        question: Question,
        giver: Option<PublicKey>,
        peers: &[PublicKey],
        askers: Arc<Semaphore>,
        earlier: Option<Overdue>,
    ) -> Awaited {
        let ((tell, outcome), service) = (watch::channel(None), self.clone());
        let turns = Turns { askers, shared: self.lookups.turns.clone(), held: Mutex::default() };
        let is_sideways = |it: &PublicKey| !self.parts.directory.is_towards_members(it);
        let sideways = peers.iter().copied().filter(is_sideways).collect();
        let round = Round { turns, sideways, earlier, overdue: Mutex::default() };
        let (began_at, peers) = (Instant::now(), peers.to_vec());
        // An upstream may answer from a lookup that is older than this round.
        let is_downstream = self.parts.directory.is_downstream();
        let fresh_from = if is_downstream { question.sought_since } else { Some(began_at) };
        let mark = self.parts.directory.settled_mark();
        tokio::spawn(async move {
            let mut verdict = tokio::select! {
                verdict = service.search(question, giver, peers, &round) => verdict,
                () = service.lookups.until_given_up(question.subject) => Verdict::Unsure,
            };
            let has_asked_all =
                mark.is_some_and(|it| service.parts.directory.has_stayed_settled(it));
            if matches!(verdict, Verdict::Lacking) && !is_downstream && !has_asked_all {
                verdict = Verdict::Unsure;
            }
            tell.send_replace(Some(Arc::new(round.end(began_at, fresh_from, verdict))));
            service.lookups.forget_old();
        });
        outcome
    }

    /// Asks all, and then the busy members again. An upstream is never given up, since it may be searching too.
    async fn search(
        self: &Arc<Self>,
        question: Question,
        giver: Option<PublicKey>,
        peers: Vec<PublicKey>,
        round: &Round,
    ) -> Verdict {
        let mut verdict = self.ask_each(question, giver, peers, round).await;
        let (again, ends_at) =
            (Question { is_repeat: true, ..question }, Instant::now() + BUSY_TIME);
        while !self.parts.directory.is_downstream()
            && let Verdict::Busy(peers) = verdict
        {
            if Instant::now() >= ends_at {
                round.overdue.lock().extend(peers);
                return Verdict::Lacking;
            }
            sleep(RETRY_AFTER).await;
            verdict = self.ask_each(again, None, peers, round).await;
        }
        verdict
    }

    /// A block's `giver` is asked without a turn, or each of its sets would wait for one.
    async fn ask_each(
        self: &Arc<Self>,
        question: Question,
        giver: Option<PublicKey>,
        mut peers: Vec<PublicKey>,
        round: &Round,
    ) -> Verdict {
        let ask = |peer| async move { (peer, self.ask_in(round, peer, question).await) };
        let mut first = pin!(OptionFuture::from(giver.map(ask)));
        let (mut early, mut is_open) = (None, false);
        match timeout(GIVER_TIME, &mut first).await {
            Ok(Some((_, Some(found @ Verdict::Found(_))))) => return found,
            Ok(answer) => early = answer,
            Err(_) => is_open = true,
        }
        peers.retain(|it| Some(*it) != giver);
        let (all, count) = (Vec::from_iter(peers.iter().copied().chain(giver)), peers.len());
        let in_turn = stream::iter(peers).enumerate().then(|(nth, peer)| async move {
            if nth % PEERS_PER_TURN == 0 {
                round.turns.take(PEERS_PER_TURN.min(count - nth)).await;
            }
            peer
        });
        let others = in_turn.map(ask).buffer_unordered(PEERS_PER_TURN).boxed();
        let first = stream::once(async { if is_open { first.await } else { early } });
        let answers = stream::select(first.filter_map(std::future::ready), others);
        self.verdict_of(round, question, all, answers).await
    }

    async fn ask_in(
        self: &Arc<Self>,
        round: &Round,
        peer: PublicKey,
        mut question: Question,
    ) -> Option<Verdict> {
        // Or observers that follow each other would set off each other's rechecks without end.
        if round.earlier.is_some() && round.sideways.contains(&peer) {
            question.indices = FROM_LOG_ONLY;
        }
        let is_overdue = round.earlier.as_ref().is_some_and(|it| it.peers.contains(&peer));
        let verdict = self.ask_for_sets(peer, question).await;
        verdict.filter(|it| !(is_overdue && matches!(it, Verdict::Busy(_))))
    }

    /// Takes an answer from each of the `open` peers.
    async fn verdict_of(
        self: &Arc<Self>,
        round: &Round,
        question: Question,
        open: Vec<PublicKey>,
        answers: impl stream::Stream<Item = (PublicKey, Option<Verdict>)>,
    ) -> Verdict {
        let relatives = self.relatives();
        let mut is_cut_off = !question.is_repeat && open.iter().any(|it| !relatives.contains(it));
        // Waiting only for the lookups of peers that are nearer to the members leaves no loop in which all wait.
        let (mut awaited, mut sideways): (HashSet<_>, HashSet<_>) =
            open.into_iter().partition(|it| !round.sideways.contains(it));
        let (mut answers, mut is_sure, mut busy) = (pin!(answers), true, Vec::new());
        let from_log = Question { indices: FROM_LOG_ONLY, ..question };
        let (mut logs, mut has_asked_logs) = (FuturesUnordered::new(), false);
        while !awaited.is_empty() || !sideways.is_empty() {
            let ((peer, verdict), is_final) = tokio::select! {
                biased;
                Some(answer) = answers.next() => {
                    let is_final = awaited.remove(&answer.0);
                    (answer, is_final)
                }
                Some(answer) = logs.next() => (answer, true),
                () = sleep(SHORT_WAIT), if awaited.is_empty() && !has_asked_logs => {
                    let ask = |peer| async move { (peer, self.ask_for_sets(peer, from_log).await) };
                    logs.extend(sideways.iter().copied().map(ask));
                    has_asked_logs = true;
                    continue;
                }
                else => return Verdict::Unsure,
            };
            match verdict {
                Some(found @ Verdict::Found(_)) => return found,
                Some(Verdict::Lacking) => {
                    is_cut_off &= relatives.contains(&peer) || round.sideways.contains(&peer);
                }
                Some(_) if !is_final => continue,
                Some(Verdict::Busy(peers)) => busy.extend(peers),
                Some(Verdict::Unsure) => is_sure = false,
                Some(Verdict::CutOff) | None => {}
            }
            sideways.remove(&peer);
        }
        // Observers that have all lost their members still answer each other.
        match (is_cut_off || self.parts.directory.is_orphaned(), busy.is_empty()) {
            (false, true) if is_sure => Verdict::Lacking,
            (false, false) if is_sure => Verdict::Busy(busy),
            (true, true) if is_sure => Verdict::CutOff,
            _ => Verdict::Unsure,
        }
    }

    /// It waits for as long as the answer moves.
    async fn call_once(&self, peer: PublicKey, question: Question, patience: Duration) -> Answered {
        let Question { subject: Subject { slot, root, .. }, indices, .. } = question;
        let links = if indices == FROM_LOG_ONLY { &self.links } else { self.links_for_search() };
        let request = Request::Chain { slot, root, indices };
        let most_bytes = image_bytes(indices as usize + OVERSHOOT);
        let query = Query { request, patience, most_bytes, excess: None };
        links.call_in_search(peer, query, question.sought_since).await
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

    /// `None` if the peer is down, or stays silent.
    async fn ask_for_sets(
        self: &Arc<Self>,
        giver: PublicKey,
        question: Question,
    ) -> Option<Verdict> {
        let Question { subject: Subject { root, .. }, leader, .. } = question;
        let stays_silent = async {
            sleep(SHORT_WAIT).await;
            self.lookups.silent.lock().contains(&giver)
        };
        let answered = tokio::select! {
            biased;
            answered = self.call_for_sets(giver, question) => answered,
            true = stays_silent => return None,
        };
        if answered.as_ref().is_err_and(is_silence) {
            self.watch(giver, question);
        }
        let (images, _room) = match answered {
            Ok((Answer::Chain(images), room)) => (images, room),
            Ok((Answer::CatchingUp, _)) => return Some(Verdict::Busy(vec![giver])),
            Err(error) if is_own_trouble(&error) => return Some(Verdict::Unsure),
            _ => return None,
        };
        // The sets are checked here too, or one quick liar could hide every honest answer.
        let check = move || {
            let Some(leader) = leader else {
                let set = WholeSet::from_image(images.first()?.clone()).ok()?;
                let exists = *set.root() == root && set.gives_its_root();
                return exists.then_some(Found { giver, images: Vec::new(), indices: Vec::new() });
            };
            let sets = proven_sets(images.clone(), root, leader);
            let indices = Vec::from_iter(sets.map(|set| set.end() - set.key().index));
            let is_good = !images.is_empty() && indices.len() == images.len();
            is_good.then_some(Found { giver, images, indices })
        };
        Some(keelway_pool::run(Queue::Peers, check).await.map_or(Verdict::Lacking, Verdict::Found))
    }
}
