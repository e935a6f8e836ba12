//! Joins a cluster through an entrypoint, and keeps the book the same as other members'.
//!
//! The caller sends a digest of each part of its book, and gets the callee's records of the parts that
//! differ. So a new node gets all records in one call, and two nodes that agree send half a kilobyte.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join_all;
use keelway_signature::PublicKey;
use keelway_tickets::{TicketKey, TicketSecret};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep};
use twox_hash::XxHash3_64;

use super::book::Book;
use super::directory::{Directory, Role};
use super::greeter::Greeter;
use super::record::{Record, RecordError, UncheckedRecord};
use super::tls::Connection;
use crate::message::Message;
use crate::{Delegation, Lapse};

const PARTS: usize = 64;
/// Room for the records of 4,500 members. The rest of a larger book comes with the next call.
const PAGE_BYTES: usize = 1 << 20;
/// Pages that are being sent or received.
pub(super) const WAITING_BYTES: usize = 3 * PAGE_BYTES;
/// The buffers for spreading records: notes and pages that wait, and both forms of the page in work.
pub const RECORD_BUFFER_BYTES: usize =
    super::note::MOST_WAITING_BYTES + WAITING_BYTES + 2 * PAGE_BYTES;
const ROUND: Duration = Duration::from_secs(2);
const JOINING_ROUND: Duration = Duration::from_millis(250);
/// About this many members call an entrypoint in each round, however large the cluster is.
const ENTRYPOINT_CALLERS: usize = 8;
/// A node that no entrypoint lets in may have lost its disk. It waits this long for its members to call,
/// before it believes them or takes itself for the first.
const CALLERS_WAIT: Duration = Duration::from_secs(3);
/// In each round a member calls those that follow it in the order of keys, until one has joined or it has
/// called this many.
const MOST_SUCCESSORS: usize = 8;
const RECORDS_BETWEEN_YIELDS: usize = 16;
/// A page's `instance` if, by the callee's stakes, only the caller's key has any left. Older releases
/// could not read a further field.
const TO_THE_ONLY_KEY: u64 = u64::MAX;

const NO_STAKES: &str = "it has no stakes yet, which come from `rpc` or the host's SetEpoch";
const ONLY_STRANGERS: &str = "none of its members has stake in the epochs that this node has";
const NO_ADDRESS: &str = "it is behind a NAT, so it can't tell its own address; set `advertise`";

/// A call for records.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Query {
    /// The caller's own record, if it has one.
    pub record: Option<Vec<u8>>,
    /// A spare has no record, and gives its primary this instead.
    pub spares_ticket_key: Option<TicketKey>,
    /// Seeds the digests, so that nobody can make records that cancel out.
    pub salt: u64,
    /// Of each part of the caller's book.
    pub digests: [u64; PARTS],
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Page {
    /// Random for each run, or `TO_THE_ONLY_KEY`. By it a node knows that it has called itself.
    pub instance: u64,
    /// The caller's IP address, as the callee sees it.
    pub sees_you_at: IpAddr,
    /// Whether the callee has joined, so that its book is the cluster's.
    pub is_joined: bool,
    /// The records of the parts that differ, or why the caller gets none.
    pub records: Result<Vec<Vec<u8>>, Denial>,
}

/// Why a node gives a caller no records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Denial {
    /// The callee has no epoch.
    #[error("it has no stakes yet")]
    NoStakes,
    /// The caller is no member and no spare of the callee.
    #[error("it knows of no stake for this node's key, and its `spares` does not name that key")]
    Stranger,
    /// The caller's record is too large or malformed.
    #[error("it can't read this node's record")]
    Malformed,
    /// The caller's record is not signed by the caller.
    #[error("it finds this node's record forged")]
    Forged,
    /// The caller's delegation does not hold.
    #[error("it finds that this node's delegation {0}")]
    Lapsed(Lapse),
}

impl Message for Query {
    const MAX_BYTES: usize = 2 << 10;

    fn is_valid(&self) -> bool {
        true
    }
}

impl Message for Page {
    const MAX_BYTES: usize = PAGE_BYTES + 64;

    fn is_valid(&self) -> bool {
        // An empty vector takes six times its encoded size in memory.
        self.records.as_ref().is_ok_and(|it| it.len() <= PAGE_BYTES / 128) || self.records.is_err()
    }
}

fn part_of(record: &Record) -> usize {
    usize::from(record.identity.0[0]) % PARTS
}

impl Book {
    fn digests(&self, salt: u64) -> [u64; PARTS] {
        let mut digests = [0; PARTS];
        for record in self.records.values() {
            digests[part_of(record)] ^= XxHash3_64::oneshot_with_seed(salt, record.bytes());
        }
        digests
    }

    /// The salt picks the first record, so that parts which never agree can't fill every page.
    fn page_for(&self, query: &Query) -> Vec<Vec<u8>> {
        let own = self.digests(query.salt);
        let differs = |record: &&Record| own[part_of(record)] != query.digests[part_of(record)];
        let mut records = Vec::from_iter(self.records.values().filter(differs));
        let first = (query.salt as usize).checked_rem(records.len()).unwrap_or(0);
        records.rotate_left(first);
        let mut bytes = 0;
        let fits = |record: &&Record| {
            bytes += size_of::<u32>() + record.bytes().len();
            bytes <= PAGE_BYTES
        };
        records.into_iter().take_while(fits).map(|record| record.bytes().to_vec()).collect()
    }
}

impl Directory {
    /// Runs the sending or receiving of a page, and ends it if newer ones need its memory.
    pub(super) async fn move_page<T>(
        &self,
        peer: PublicKey,
        bytes: usize,
        transfer: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let permit = self.pages.lock().take(peer, bytes);
        tokio::select! {
            outcome = transfer => outcome,
            _ = permit => Err(io::ErrorKind::OutOfMemory.into()),
        }
    }
}

/// Two nodes have no tickets for each other until they have exchanged keys, so news ends a pause.
async fn sleep_unless(has_news: impl Fn() -> bool, time: Duration) {
    let end = Instant::now() + time;
    sleep(JOINING_ROUND).await;
    while Instant::now() < end && !has_news() {
        sleep(JOINING_ROUND).await;
    }
}

/// What came of a call that was answered.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Callee {
    ThisNode,
    Joining,
    Joined,
    /// It has no stake, so it may not hear of new members. It neither lets a node in nor keeps it out.
    Retired,
}

impl Greeter {
    /// Answers a call for records.
    pub(super) async fn serve_records(self: &Arc<Self>, connection: Connection) -> io::Result<()> {
        let (peer, from, delegation) =
            (connection.key, connection.ends.remote, connection.delegation);
        let (mut sender, mut receiver) = connection.split::<Page, Query>();
        let query = receiver.receive().await?.0;
        let refusal = delegation.and_then(|it| self.refuse_delegate(&it, from));
        let page = refusal.unwrap_or_else(|| self.answer_query(peer, from, &query)).encode();
        self.directory.move_page(peer, page.len(), sender.send_frame(page)).await
    }

    /// `None` if the delegation holds. A delegate believes no peer that says it was replaced, so it gets the proof.
    pub(super) fn refuse_delegate(&self, delegation: &Delegation, from: IpAddr) -> Option<Page> {
        let state = self.directory.state();
        let delegates = state.membership.endpoint.delegates.lock();
        let denial = Denial::Lapsed(delegates.check(delegation).err()?);
        let proof = delegates.proof_of_replacement(delegation);
        let records = proof.map(|it| vec![it.bytes().to_vec()]).ok_or(denial);
        Some(Page { instance: state.instance, sees_you_at: from, is_joined: false, records })
    }

    pub(super) fn answer_query(
        self: &Arc<Self>,
        peer: PublicKey,
        from: IpAddr,
        query: &Query,
    ) -> Page {
        let records = self.admit_query(peer, query).map(|()| {
            // A node that no peer has voted for yet must be in its own page, or the caller may find
            // itself alone.
            let own = self.directory.own_record().filter(|_| self.directory.is_joined());
            self.directory.update_later(|state| {
                own.inspect(|own| state.file_own_record(own));
                state.book.page_for(query)
            })
        });
        let is_joined = self.directory.knows_members();
        let state = self.directory.state();
        let is_only_key = state.membership.is_open()
            && ![state.identity(), state.member].contains(&peer)
            && state.membership.stakes.is_only_key_left(&peer);
        let instance = if is_only_key { TO_THE_ONLY_KEY } else { state.instance };
        Page { instance, sees_you_at: from, is_joined, records }
    }

    fn admit_query(self: &Arc<Self>, peer: PublicKey, query: &Query) -> Result<(), Denial> {
        {
            let state = self.directory.state();
            if state.membership.is_open() && state.membership.stakes.is_empty() {
                return Err(Denial::NoStakes);
            } else if !state.may_be_member(&peer) && !state.has_spare(&peer) {
                return Err(Denial::Stranger);
            }
        }
        self.directory.state().note_caller(&peer);
        if let Some(ticket_key) = query.spares_ticket_key {
            self.directory.update(|state| state.note_spares_ticket_key(peer, ticket_key));
        }
        match query.record.as_ref().map(|it| self.take_own_record(peer, it)) {
            Some(Err(RecordError::Forged)) => Err(Denial::Forged),
            Some(Err(_)) => Err(Denial::Malformed),
            Some(Ok(record)) => {
                self.take_record_as_claim(&record);
                Ok(())
            }
            None => Ok(()),
        }
    }

    /// Gets the records that the node at `address` has and this one lacks.
    async fn pull(&self, address: SocketAddr) -> io::Result<Callee> {
        self.pull_of(address, None).await
    }

    /// The same, but it may check and keep `only` one member's.
    async fn pull_of(&self, address: SocketAddr, only: Option<PublicKey>) -> io::Result<Callee> {
        let record = self.directory.own_record().map(|it| it.bytes().to_vec());
        let spares_signer = self.directory.following().map(|_| self.directory.endpoint().signer);
        let spares_ticket_key = spares_signer.map(|it| TicketSecret::of(&*it).key());
        let query = {
            let mut state = self.directory.state();
            let salt = state.rng.random();
            Query { record, spares_ticket_key, salt, digests: state.book.digests(salt) }
        };
        let (page, ends) = self.wire.query(address, &query).await?;
        if self.directory.following().is_some_and(|(_, at)| at == address) {
            self.directory.state().is_stranger_to_member = page.records == Err(Denial::Stranger);
        }
        let mut records = page.records.map_err(io::Error::other)?;
        if let Some(member) = only {
            records.retain(|it| UncheckedRecord::parse(it).is_ok_and(|it| it.identity == member));
        }
        self.directory.update_later(|state| state.note_source(ends.local, page.sees_you_at));
        let mut has_strangers = false;
        for some in records.chunks(RECORDS_BETWEEN_YIELDS) {
            let taken = self.directory.update_later(|state| {
                some.iter().try_for_each(|record| match state.take_record(record) {
                    // An honest peer may know other stakes, or be behind.
                    Err(error @ (RecordError::Stale | RecordError::Stranger)) => {
                        has_strangers |= matches!(error, RecordError::Stranger);
                        Ok(())
                    }
                    outcome => outcome,
                })
            });
            taken.map_err(io::Error::other)?;
            yield_now().await;
        }
        // A node that joined by such a page would take itself for the only member.
        if has_strangers
            && !self.directory.is_joined()
            && !self.directory.state().has_record_of_a_peer()
        {
            // Either side's stakes may be old.
            let both_agree =
                page.instance == TO_THE_ONLY_KEY && !self.directory.state().may_be_others();
            return both_agree.then_some(Callee::Retired).ok_or(io::Error::other(ONLY_STRANGERS));
        }
        Ok(match page.is_joined {
            _ if page.instance == self.directory.state().instance => Callee::ThisNode,
            true => Callee::Joined,
            false => Callee::Joining,
        })
    }

    /// Gets `member`'s record from the node at `address`. It may show that a delegate was replaced.
    pub(super) async fn ask_for_record(&self, member: PublicKey, address: SocketAddr) -> bool {
        self.pull_of(address, Some(member)).await.is_ok()
    }

    /// Joins, and then exchanges records with one member after another, for as long as it is polled.
    pub(super) async fn exchange_records(self: &Arc<Self>) {
        let mut waiting_since = None;
        while !self.directory.is_joined() {
            let outcome = self.try_to_join(&mut waiting_since).await;
            self.directory.set_joined(outcome);
            sleep(JOINING_ROUND).await;
        }
        let mut pulls = JoinSet::new();
        loop {
            self.rejoin().await;
            tokio::spawn(self.clone().call_successors());
            // A listed member gives its record to whoever asks.
            for (peer, address) in std::mem::take(&mut self.visits.lock().to_ask_for_record) {
                let this = self.clone();
                tokio::spawn(async move { this.ask_for_record(peer, address).await });
            }
            let primarys_run = self.visits.lock().primarys_run;
            for address in self.draw_partners() {
                let log = move |error: &_| tracing::debug!(%address, %error, "got no records");
                let this = self.clone();
                pulls.spawn(async move { this.pull(address).await.inspect_err(log).is_ok() });
            }
            let has_news = || {
                let visits = self.visits.lock();
                !visits.to_ask_for_record.is_empty() || visits.primarys_run != primarys_run
            };
            sleep_unless(has_news, ROUND).await;
            while pulls.try_join_next().is_some() {}
        }
    }

    /// Joins again, if the stakes of all the members that the node knew have ended.
    async fn rejoin(&self) {
        let (mut waiting_since, mut has_warned) = (None, false);
        while self.directory.state().has_lost_members {
            match self.try_to_join(&mut waiting_since).await {
                Ok(()) => {
                    self.directory.publish_book();
                    self.directory.state().has_lost_members = false;
                    return;
                }
                Err(why) if !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!(why, "no member that it knew has stake any more; joining again");
                }
                Err(_) => {}
            }
            sleep(JOINING_ROUND).await;
        }
    }

    /// A member that has lost its disk knows nobody, and random calls could miss it for a long time.
    async fn call_successors(self: Arc<Self>) {
        let addresses = {
            let state = self.directory.state();
            if !state.membership.is_open() || state.role == Role::Spare {
                return;
            }
            let (me, records) = (state.member, &state.book.records);
            let ring = records.range(me..).chain(records.range(..me)).filter(|it| *it.0 != me);
            Vec::from_iter(ring.filter_map(|it| state.reach(it.0)).take(MOST_SUCCESSORS))
        };
        for address in addresses {
            if self.pull(address).await.is_ok_and(|it| it == Callee::Joined) {
                return;
            }
        }
    }

    /// Whom to call in this round.
    fn draw_partners(&self) -> Vec<SocketAddr> {
        let state = &mut *self.directory.state();
        let (me, list) = (state.member, state.membership.list.clone());
        let members = list.peers().len();
        let calls_entrypoint = state.rng.random_range(0..members) < ENTRYPOINT_CALLERS;
        let entrypoint = state.membership.entrypoints.choose(&mut state.rng).copied();
        let entrypoint = entrypoint.filter(|_| calls_entrypoint || state.role == Role::Spare);
        if state.role == Role::Spare {
            return state.reach(&me).into_iter().chain(entrypoint).collect();
        }
        // Many keys with little stake could all keep a record back.
        let has_record = |key: &PublicKey| *key != me && state.book.records.contains_key(key);
        let by_stake = list.draw_by_weight(&mut state.rng, has_record);
        let evenly = state.book.records.keys().filter(|it| **it != me).choose(&mut state.rng);
        let partner = by_stake.filter(|_| state.rng.random()).or(evenly.copied());
        // After the loss of its disk, only its spares may know the members.
        let spares = state.relatives().map(|it| it.address).filter(|_| partner.is_none());
        let spares = spares.filter(|_| state.membership.is_open());
        partner
            .and_then(|it| state.reach(&it))
            .into_iter()
            .chain(entrypoint)
            .chain(spares)
            .collect()
    }

    /// Fails with the cause for the operator. `waiting_since` is when the node began to wait for callers.
    async fn try_to_join(&self, waiting_since: &mut Option<Instant>) -> Result<(), String> {
        if let Some(lapse) = self.directory.endpoint().lapse() {
            return Err(format!("its delegation {lapse}"));
        }
        let entrypoints = {
            let state = self.directory.state();
            (!state.membership.stakes.is_empty()).then(|| state.membership.entrypoints.clone())
        };
        let (entrypoints, own) = (entrypoints.ok_or(NO_STAKES)?, self.directory.address);
        let call = async |at| match self.pull(at).await? {
            // Its spare is about to lose the same members.
            Callee::Joined if self.directory.state().has_lost_with(at) => Ok(Callee::Joining),
            callee => io::Result::Ok(callee),
        };
        let enter = async |&at| if at == own { Ok(Callee::ThisNode) } else { call(at).await };
        let outcomes = join_all(entrypoints.iter().map(enter)).await;
        let count = |callee| outcomes.iter().flatten().filter(|it| **it == callee).count();
        let mut failures = entrypoints.iter().zip(&outcomes).filter_map(|(at, outcome)| {
            Some(format!("the entrypoint {at} gave no records: {}", outcome.as_ref().err()?))
        });
        let failure =
            failures.next().filter(|_| count(Callee::Joined) + count(Callee::Joining) == 0);
        let has_address = || {
            let is_known = self.directory.own_record().is_some();
            (is_known || self.directory.state().role == Role::Spare).then_some(()).ok_or(NO_ADDRESS)
        };
        if count(Callee::Joined) > 0 {
            return Ok(has_address()?);
        }
        let has_waited = waiting_since.get_or_insert(Instant::now()).elapsed() >= CALLERS_WAIT;
        // Whoever has called meanwhile knows the other members.
        let callers = self.draw_partners().into_iter().filter(|at| !entrypoints.contains(at));
        let callers = join_all(callers.map(call)).await;
        let is_called = callers.iter().flatten().any(|it| *it == Callee::Joined);
        let was_only_member = self.directory.state().was_only_member;
        // A first node that has a further entrypoint waits for that one too.
        let is_first = count(Callee::ThisNode) > 0 && failure.is_none();
        if !(is_first || was_only_member || is_called) {
            let why = match count(Callee::Retired) {
                0 => "its entrypoint has not joined yet; the first node must name itself",
                _ => "its entrypoint has no stake; the only member must name itself",
            };
            return Err(failure.unwrap_or(why.into()));
        }
        has_address()?;
        let why = match is_first {
            true => "it names itself as an entrypoint, and waits 3 s for members that know it",
            false => "no entrypoint has let it in, and it waits 3 s for members that know it",
        };
        has_waited.then_some(()).ok_or(why.into())
    }
}
