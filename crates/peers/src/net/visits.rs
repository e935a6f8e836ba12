//! Asks members by [note](super::note) where they are, which also tells them where this node is.
//!
//! A node that has moved asks every member at once. Each then asks it back at the address in its record,
//! and asks the old address too. So a move takes one and a half round trips, and no connection.

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use keelway_signature::PublicKey;
use keelway_types::LeakyBucket;
use rand::Rng;
use tokio::sync::oneshot;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep, timeout};

use super::claims::Claims;
use super::directory::Role;
use super::greeter::{Greeter, GreetingRole, SelfReport};
use super::note::Note;
use super::pacing::LEAST_AT_ONCE;
use super::rank::Rank;
use super::record::{Contact, Record};
use super::state::Location;
use super::wire::CONNECT_TIME;

/// How long a question waits for its answer after each time that it is sent.
const TRY_GAP: Duration = Duration::from_millis(300);
const WAITS: [Duration; 4] = [TRY_GAP, TRY_GAP, TRY_GAP, Duration::from_millis(600)];
/// The same for a first meeting in a large cluster. When many join at once, each has thousands of notes to
/// read. A question that is sent again adds to those, and an answer that comes too late is wasted.
const FIRST_WAITS: [Duration; 4] = [
    Duration::from_secs(1),
    Duration::from_secs(3),
    Duration::from_secs(8),
    Duration::from_secs(8),
];
/// A node that has just moved has thousands of questions to answer, so its last answer may come this much later.
const MOVERS_DELAY: Duration = Duration::from_secs(2);
/// Questions leave in bursts that fit any socket buffer.
const BURST: usize = 64;
const BURST_GAP: Duration = Duration::from_millis(1);
/// Each member gets an answer this often, after a burst. A check and an answer take about 0.1 ms.
const ANSWER_GAP: Duration = Duration::from_millis(100);
const ANSWER_BURST: Duration = Duration::from_secs(3);
/// The same for the checks that fail. Past that, questions are dropped unchecked and their senders
/// greet instead, so forgers can't keep the thread that repairs busy.
const FORGERY_GAP: Duration = Duration::from_millis(1);
const FORGERY_BURST: Duration = Duration::from_millis(200);
/// Each other task has a turn at a yield. With one note a turn, greetings would starve the notes that replace them.
const NOTES_BETWEEN_YIELDS: u64 = 32;
/// The least time between two new placements that records cause.
const PUBLISH_GAP: Duration = Duration::from_millis(50);
/// A placement takes time for each member, so while records keep coming, a large cluster gets fewer.
const PUBLISH_GAP_PER_MEMBER: Duration = Duration::from_micros(400);
const PUBLISH_BURST: Duration = Duration::from_secs(5);
const LOOK_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Visits {
    /// By nonce: whom this node has asked, and who waits for the answer.
    questions: HashMap<u64, (PublicKey, oneshot::Sender<Option<Record>>)>,
    /// The addresses that are being asked to prove a key.
    checking: HashSet<(PublicKey, SocketAddr)>,
    /// Members that answer no note at an address that they have yet to prove.
    to_greet: VecDeque<(PublicKey, SocketAddr)>,
    /// A member may have left its address, so the next placement can't wait.
    has_move: bool,
    claims: Claims,
    /// A peer has said that it looks for this node's member elsewhere.
    pub is_sought_elsewhere: bool,
    pub last_round: Option<super::announcement::NoteRound>,
    /// The voters that answered while their record was lacking.
    pub to_ask_for_record: Vec<(PublicKey, SocketAddr)>,
    /// On a spare: the instance of the member that last answered. A new one lacks the spare's ticket key.
    pub primarys_run: u64,
}

/// Takes its entry out of [`Visits`] however its task ends.
struct Cleanup<'a, F: FnMut(&mut Visits)>(&'a Greeter, F);

impl<F: FnMut(&mut Visits)> Drop for Cleanup<'_, F> {
    fn drop(&mut self) {
        (self.1)(&mut self.0.visits.lock());
    }
}

impl Greeter {
    fn note_to(&self, peer: PublicKey, nonce: u64, is_answer: bool) -> Vec<u8> {
        let record = self.directory.own_record().map(|it| it.bytes().to_vec());
        let own = self.directory.endpoint();
        let last_move = self.directory.state().move_to_report(&peer).filter(|_| is_answer);
        let last_move = last_move.map(|at| (at.address, at.takeover));
        Note { from: own.identity().0, to: peer.0, nonce, is_answer, record, last_move }.sign(&own)
    }

    /// `None` unless `peer` answers there, and is no spare. Its answer may lack a record.
    async fn ask(
        &self,
        peer: PublicKey,
        address: SocketAddr,
        grace: Duration,
    ) -> Option<Option<Record>> {
        let (nonce, (sender, mut answer)) =
            (self.directory.state().rng.random(), oneshot::channel());
        self.visits.lock().questions.insert(nonce, (peer, sender));
        let _cleanup = Cleanup(self, |visits| _ = visits.questions.remove(&nonce));
        let question = self.note_to(peer, nonce, false);
        let is_first_of_many = {
            let state = self.directory.state();
            state.is_large()
                && state.location(&peer).is_none_or(|at| at.address == crate::Peer::UNKNOWN)
        };
        for wait in if is_first_of_many { FIRST_WAITS } else { WAITS } {
            self.wire.post(peer, address, &question);
            if let Ok(answer) = timeout(wait, &mut answer).await {
                return answer.ok();
            }
        }
        timeout(grace, answer).await.ok()?.ok()
    }

    /// Tells `peer` where this node is, and follows it to `address` if that is news and holds. Returns
    /// whether it answered there.
    pub(super) async fn visit(&self, peer: PublicKey, address: SocketAddr) -> bool {
        let is_news = self.directory.state().is_news(peer, address);
        if is_news && self.visits.lock().checking.insert((peer, address)) {
            return self.check_record(peer, address, None).await;
        }
        self.ask(peer, address, Duration::ZERO).await.is_some()
    }

    /// Like [`Self::visit`] for each, in this order. Returns the peers that did not answer.
    pub(super) async fn visit_all(
        self: &Arc<Self>,
        peers: Vec<(PublicKey, SocketAddr)>,
    ) -> Vec<(PublicKey, SocketAddr)> {
        let mut visits = JoinSet::new();
        for burst in peers.chunks(BURST) {
            for &(peer, address) in burst {
                let this = self.clone();
                visits.spawn(async move {
                    (!this.visit(peer, address).await).then_some((peer, address))
                });
            }
            sleep(BURST_GAP).await;
        }
        visits.join_all().await.into_iter().flatten().collect()
    }

    /// Asks `peer` at an address that its record names, and at the known one meanwhile. `claimant` is the
    /// node that has just shown that record, if any. The caller has put the address into `checking`.
    /// Returns whether it answered there.
    async fn check_record(
        &self,
        peer: PublicKey,
        address: SocketAddr,
        claimant: Option<Rank>,
    ) -> bool {
        let _cleanup = Cleanup(self, |visits| _ = visits.checking.remove(&(peer, address)));
        let challenge = async |takeover, answer: Option<SelfReport>| {
            let known = self.directory.state().location(&peer)?;
            let is_contested = takeover <= known.takeover;
            let incumbent = match answer {
                _ if !is_contested => None,
                // A greeting has moved the member there meanwhile.
                Some(answer) if known.address == address => Some(answer),
                _ => self.hear_incumbent(peer, known).await,
            };
            Some((known, is_contested, incumbent))
        };
        let (takeover, grace) = claimant.map(|it| (it.takeover, MOVERS_DELAY)).unwrap_or_default();
        let proof = async {
            let answer = self.ask(peer, address, grace).await?;
            // An address that only passes notes on gets an answer that names the true one.
            let record = answer.filter(|it| it.contact.address == address);
            let mut again = None;
            // Another node may have started only now, after the incumbent came back or rose in rank.
            if let Some(rank) = record.as_ref().map(|it| it.rank)
                && claimant.is_none_or(|it| it.instance != rank.instance)
            {
                again = challenge(rank.takeover, record.as_ref().map(SelfReport::of_record)).await;
            }
            Some((record, again))
        };
        let (proof, first) = tokio::join!(proof, challenge(takeover, None));
        // A greeting may have moved the member meanwhile. It takes this node's call for a sign that this
        // node knows where it is, and so would not say again that it is still there.
        if let Some((known, _, Some(_))) = first {
            self.follow_report(peer, known.address).await;
        }
        let Some((record, again)) = proof else { return false };
        if let Some((record, (known, is_contested, incumbent))) = record.zip(again.or(first)) {
            let reports = (SelfReport::of_record(&record), incumbent);
            self.visits.lock().has_move |= known.address != crate::Peer::UNKNOWN;
            self.directory.update_later(|state| {
                self.weigh_move(state, (peer, known), reports, is_contested);
                state.file_own_record(&record);
            });
        }
        true
    }

    /// What the node at a member's known address says. Notes can be lost, so
    /// only a greeting that fails too shows that the member has left.
    async fn hear_incumbent(&self, member: PublicKey, known: Location) -> Option<SelfReport> {
        let address = Some(known.address).filter(|at| *at != crate::Peer::UNKNOWN)?;
        let by_note = async { self.ask(member, address, Duration::ZERO).await.flatten() };
        let by_greeting = async {
            sleep(TRY_GAP).await;
            let greeting_role = GreetingRole::Challenge(None);
            tokio::join!(
                self.answers(member, address, greeting_role),
                sleep(CONNECT_TIME - TRY_GAP)
            )
            .0
        };
        tokio::select! {
            biased;
            Some(record) = by_note => Some(SelfReport::of_record(&record)),
            reply = by_greeting => reply.map(|it| SelfReport::of_greeting(&it, address)),
        }
    }

    /// Reads the mailbox for as long as it is polled.
    pub(super) async fn read_notes(self: &Arc<Self>) {
        let (began, mut forgeries) = (Instant::now(), <[LeakyBucket; 2]>::default());
        let (mut answers, mut checked) = (HashMap::<PublicKey, LeakyBucket>::new(), 0u64);
        loop {
            let (datagram, is_ticketed) = self.directory.mailbox.next().await;
            let forgeries = &mut forgeries[usize::from(is_ticketed)];
            tokio::task::consume_budget().await;
            let Some((note, signature)) = Note::parse(&datagram) else { continue };
            let (peer, now) = (PublicKey(note.from), began.elapsed());
            let is_expected = {
                let state = self.directory.state();
                let is_for_me = note.to == state.identity().0 && state.role != Role::Spare;
                is_for_me && state.may_be_member(&peer)
            };
            let is_due = match note.is_answer {
                true => {
                    self.visits.lock().questions.get(&note.nonce).is_some_and(|it| it.0 == peer)
                }
                false => {
                    forgeries.debt(now) < FORGERY_BURST
                        && answers.get(&peer).is_none_or(|it| it.debt(now) < ANSWER_BURST)
                }
            };
            if !is_expected || !is_due {
                continue;
            }
            if note.is_signed(&signature, &self.directory.endpoint()) {
                answers
                    .entry(peer)
                    .or_default()
                    .charge(ANSWER_GAP * u32::from(!note.is_answer), now);
                self.take_note(peer, note);
            } else {
                forgeries.charge(FORGERY_GAP, now);
            }
            checked += 1;
            if checked.is_multiple_of(NOTES_BETWEEN_YIELDS) {
                yield_now().await;
            }
        }
    }

    fn take_note(self: &Arc<Self>, peer: PublicKey, note: Note) {
        let waiter = note.is_answer.then(|| self.visits.lock().questions.remove(&note.nonce));
        let record = match note.record.map(|it| self.take_own_record(peer, &it)).transpose() {
            Ok(record) => record,
            Err(refusal) => return tracing::debug!(%peer, %refusal, "refused a note"),
        };
        if let Some(waiter) = waiter {
            record.iter().for_each(|_| self.note_call_of(peer));
            self.note_report(peer, note.last_move, false);
            return waiter.into_iter().for_each(|(_, waiter)| _ = waiter.send(record.clone()));
        }
        // Never to the datagram's source, which anyone can forge.
        let named = record.as_ref().map(|it| it.contact.address);
        let address = named.or_else(|| self.directory.state().reach(&peer));
        address.inspect(|at| self.wire.post(peer, *at, &self.note_to(peer, note.nonce, true)));
        record.inspect(|record| self.take_record_as_claim(record));
    }

    /// Checks the record that `peer` gives as its own, and keeps it if it is the followed node's.
    pub(super) fn take_own_record(
        &self,
        peer: PublicKey,
        bytes: &[u8],
    ) -> Result<Record, super::RecordError> {
        self.directory.update_later(|state| {
            let record = state.check_own_record(peer, bytes)?;
            state.note_signatory(record.signatory(), record.issued, Some(&record));
            if peer != state.identity() {
                state.file_own_record(&record);
                state.note_takeover(peer, record.contact.address, record.rank.takeover);
            }
            Ok(record)
        })
    }

    pub(super) fn take_record_as_claim(self: &Arc<Self>, record: &Record) {
        let (peer, address) = (record.identity, record.contact.address);
        let claimed = Location { address, takeover: record.rank.takeover };
        let is_news = {
            let state = self.directory.state();
            state.role != Role::Spare && state.is_news(peer, address)
        };
        let mut visits = self.visits.lock();
        if is_news
            && !visits.checking.contains(&(peer, address))
            && visits.claims.admit(peer, claimed, Instant::now())
        {
            visits.checking.insert((peer, address));
            let (this, rank) = (self.clone(), record.rank);
            tokio::spawn(async move {
                this.check_record(peer, address, Some(rank)).await;
                if !this.directory.state().is_news(peer, address) {
                    this.visits.lock().claims.note_move(&peer);
                }
            });
        }
    }

    /// Publishes what records have changed, tells all members when this node's own is news to them, and
    /// asks those whose records name addresses that are not proved.
    pub(super) async fn keep_records(self: &Arc<Self>) {
        let (mut told, mut tasks, mut greeters) = (None, JoinSet::new(), JoinSet::new());
        let (began, mut placements) = (Instant::now(), LeakyBucket::default());
        loop {
            while tasks.try_join_next().or_else(|| greeters.try_join_next()).is_some() {}
            let (has_news, members, is_large) = {
                let state = self.directory.state();
                (state.book.has_unpublished, state.membership.list.peers().len(), state.is_large())
            };
            let cost = PUBLISH_GAP_PER_MEMBER * members as u32 * u32::from(has_news);
            placements.cap(PUBLISH_BURST, began.elapsed());
            placements.charge(cost, began.elapsed());
            self.directory.publish_book();
            if self.directory.is_joined() && self.directory.state().role != Role::Spare {
                let mut due = self.directory.state().take_unproved(Instant::now());
                due.retain(|it| !is_large || !self.visits.lock().checking.contains(&(it.0, it.1)));
                let mut peers = Vec::from_iter(due.iter().map(|it| (it.0, it.1)));
                if let Some(own) = self.own_record_if_news(&mut told) {
                    drop(self.note_all(&own));
                    let asked: HashSet<_> = self.peers_by_stake().into_iter().collect();
                    peers.retain(|it| !asked.contains(it));
                }
                due.retain(|it| it.2);
                if !peers.is_empty() {
                    tasks.spawn(self.clone().visit_or_greet(peers, due));
                }
            }
            let at_once = if is_large { LEAST_AT_ONCE } else { BURST };
            let waiting = self.visits.lock().to_greet.len();
            for _ in 0..at_once.saturating_sub(greeters.len()).min(waiting) {
                greeters.spawn(self.clone().greet_the_silent());
            }
            sleep(PUBLISH_GAP).await;
            _ = timeout(LOOK_GAP, self.directory.book_changed.notified()).await;
            let has_move = || std::mem::take(&mut self.visits.lock().has_move);
            while !has_move() && placements.debt(began.elapsed()) > PUBLISH_BURST {
                sleep(PUBLISH_GAP).await;
            }
        }
    }

    /// A member that has left notes unanswered before may be flooded with them, so it is greeted too.
    async fn visit_or_greet(
        self: Arc<Self>,
        peers: Vec<(PublicKey, SocketAddr)>,
        asked_before: Vec<(PublicKey, SocketAddr, bool)>,
    ) {
        let silent: HashSet<_> = self.visit_all(peers).await.into_iter().collect();
        let to_greet = &mut self.visits.lock().to_greet;
        let waiting: HashSet<_> = to_greet.iter().map(|it| it.0).collect();
        let asked_before = asked_before.into_iter().map(|it| (it.0, it.1));
        to_greet.extend(asked_before.filter(|it| silent.contains(it) && !waiting.contains(&it.0)));
    }

    /// Such a member may just be busy, and a greeting costs it more than a note. So they take turns.
    async fn greet_the_silent(self: Arc<Self>) {
        let next = || self.visits.lock().to_greet.pop_front();
        while let Some((peer, address)) = next() {
            self.follow_report(peer, address).await;
        }
    }

    /// A plain restart is no news, or each would cost a note to every member. Nor, in a large cluster, is
    /// a new zone, which a whole region can find at once. It spreads by exchange.
    /// `told` is what this node last told them all.
    fn own_record_if_news(&self, told: &mut Option<(PublicKey, Contact)>) -> Option<Record> {
        let own = self.directory.own_record()?;
        let state = self.directory.state();
        let differs = |known: &Contact| {
            let zone = if state.is_large() { &own.contact.zone } else { &known.zone };
            Contact { zone: zone.clone(), ..known.clone() } != own.contact
        };
        let is_news = told.as_ref().is_none_or(|it| it.0 != own.identity || differs(&it.1))
            && (!state.is_located_by(&own)
                || state.book.known_contacts(&own.identity).any(differs)
                || self.visits.lock().is_sought_elsewhere);
        if is_news {
            *told = Some((own.identity, own.contact.clone()));
        }
        is_news.then_some(own)
    }
}
