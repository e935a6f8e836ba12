//! Runs transfers over real connections, and asks peers which blocks they have.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::io;
use std::iter::once;
use std::mem::replace;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keelway_fragment::{MAX_SHARDS, PARITY_BYTES, Root};
use keelway_pool::Queue;
use keelway_sequencer::FarLink;
use keelway_signature::PublicKey;
use keelway_transfer::links::{
    Links, Query, SlowHandshake, Stalled, is_caused_by, is_hang_up, timeout_awake,
};
use keelway_types::{CheckedProof, ConflictKind};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rustix::io::Errno;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, sleep_until};

use super::inquiry::{Inquiry, Said};
use super::lookups::ANSWER_TIME;
use super::{Host, Service};
use crate::Leaders;
use crate::rivals::LARGEST_ANSWER_BYTES;
use keelway_peers::checked::Page;
use keelway_peers::{Answer, Request};
use keelway_transfer::draft::Draft;
use keelway_transfer::history::Listing;
use keelway_transfer::verdict::{ASK_AGAIN_PAUSE, ASK_AGAIN_TIME, Verdict};
use keelway_transfer::{
    Ask, FIRST_PATIENCE, Gain, Limit, Miss, Outcome, Plan, Report, Route, Scope,
};

/// An answer's last set may reach this far beyond the indices asked for.
pub(super) const OVERSHOOT: usize = MAX_SHARDS as usize - 1;
/// The answers of one transfer may together be this many indices longer than that.
pub(super) const EXCESS_INDICES: usize = 384;
/// Twice what a full page takes.
pub(super) const LARGEST_LISTING_BYTES: usize = 32 << 10;
/// A short answer is waited for this long on top of its patience, and as long again whenever its peer
/// has served others meanwhile.
const SHORT_ANSWER_TIME: Duration = Duration::from_secs(8);
/// A miss that may pass takes at least this part of the patience, so that its peer is not called again at once.
const BACK_OFF_PART: u32 = 8;
/// A search that waits for its turn asks so many peers meanwhile. An observer has no more upstreams.
const FIRST_PEERS: usize = 8;
/// It does so once no turn has come free for this long. Peers ration their lists, so a quick queue is better.
const SLOW_QUEUE: Duration = Duration::from_millis(100);
/// After this long, the searches that have the turns are waiting for slow lookups.
const STUCK_QUEUE: Duration = Duration::from_secs(1);
pub(super) const LARGEST_FAR_LINKS_BYTES: usize = 64 + FarLink::MOST * size_of::<FarLink>();

/// Even a set of one index is shorter, as an image, than a parity fragment.
pub(super) fn image_bytes(indices: usize) -> usize {
    indices * PARITY_BYTES
}

/// Whether a call failed for want of something on this node, which says nothing about the peer.
pub(super) fn is_own_trouble(error: &io::Error) -> bool {
    let own = [Errno::MFILE, Errno::NFILE, Errno::NOBUFS, Errno::NOMEM, Errno::ADDRINUSE];
    Errno::from_io_error(error).is_some_and(|errno| own.contains(&errno))
}

/// Whether the peer's machine held the connection open, and the call's time ran out.
pub(super) fn is_silence(error: &io::Error) -> bool {
    is_caused_by::<Stalled>(error) || is_caused_by::<SlowHandshake>(error)
}

/// `EADDRNOTAVAIL` may be this node's lack of ports, so it is no refusal. But an IPv6 peer gives it for
/// good on a host without IPv6, and as the node's own trouble it would let that peer fail every call.
pub(super) fn miss_of(error: &io::Error) -> Miss {
    match error.kind() {
        _ if is_silence(error) || is_hang_up(error) => Miss::Busy,
        // A socket that is reset before its address is read gives `ENOTCONN`.
        io::ErrorKind::Interrupted | io::ErrorKind::NotConnected => Miss::Busy,
        io::ErrorKind::TimedOut | io::ErrorKind::AddrNotAvailable => Miss::Unreached,
        _ => Miss::Refused,
    }
}

struct Fetch {
    draft: Arc<Draft>,
    plan: Plan,
    /// Before any wait for a turn, so that one lookup at an upstream serves all who have waited.
    began_at: Instant,
}

struct NetRoute<'a, H> {
    service: &'a Service<H>,
    links: &'a Links,
    draft: &'a Arc<Draft>,
    excess: Arc<Semaphore>,
    began_at: Instant,
    /// Each peer's last answer in this round, and the root that it was about.
    answers: Mutex<BTreeMap<PublicKey, (Root, Said)>>,
    /// A search's turn, and the peers that it has yet to ask. After the last it mostly waits, and needs none.
    turn: Mutex<Option<(SemaphorePermit<'a>, BTreeSet<PublicKey>)>>,
}

impl<H: Host> Route for NetRoute<'_, H> {
    fn now(&self) -> Duration {
        self.service.now()
    }

    async fn sleep_until(&self, time: Duration) {
        sleep_until(self.service.started + time).await;
    }

    fn wanted(&self) -> Option<Root> {
        self.draft.wanted()
    }

    async fn ask(&self, Ask { peer, root, indices, patience }: Ask) -> Outcome {
        let query = Query {
            request: Request::Chain { slot: self.draft.slot(), root, indices },
            patience,
            most_bytes: image_bytes(indices as usize + OVERSHOOT),
            excess: Some(self.excess.clone()),
        };
        self.turn.lock().take_if(|(_, unasked)| unasked.remove(&peer) && unasked.is_empty());
        let asked_at = self.now();
        let answered = self.links.call_in_search(peer, query, Some(self.began_at)).await;
        let before = self.answers.lock().get(&peer).filter(|it| it.0 == root).map(|it| it.1);
        let said = match before {
            // A request can wait behind others while the upstream's lookup goes on.
            Some(Said::Searching) if answered.is_err() => Said::Searching,
            Some(Said::Unknown(since, _)) => self.service.said_by(&answered, since),
            _ => self.service.said_by(&answered, asked_at),
        };
        // Sets that leave this root wanted do not say that the peer lacks the block.
        let has_sets = matches!(&answered, Ok((Answer::Chain(images), _)) if !images.is_empty());
        let said = if has_sets { Said::Lacks(1) } else { said };
        self.answers.lock().insert(peer, (root, said));
        if answered.is_ok() {
            self.service.parts.directory.note_contact(&peer);
        }
        match answered {
            Ok((Answer::Chain(images), _room)) => {
                self.service.waits.lock().note_answer(&peer);
                let draft = self.draft.clone();
                let add = move || draft.add_images(peer, images, root);
                Outcome::Gain(keelway_pool::run(Queue::Host, add).await)
            }
            Ok((Answer::Partial { is_cut_off: false, .. }, _)) => Outcome::Gain(Gain::default()),
            Ok((Answer::CatchingUp, _)) => Outcome::Busy,
            Ok(_) => Outcome::Refused,
            Err(error) if is_caused_by::<Stalled>(&error) => Outcome::Stalled,
            Err(error) if is_own_trouble(&error) => Outcome::Unsent,
            Err(error) => match miss_of(&error) {
                Miss::Refused | Miss::Unknown => Outcome::Refused,
                Miss::Unreached => Outcome::Interrupted,
                Miss::Busy => Outcome::Busy,
            },
        }
    }
}

impl<H: Host> Service<H> {
    /// See [`Host::log_late`].
    pub async fn log_fetched(self: Arc<Self>, draft: Arc<Draft>) -> bool {
        self.parts.host.log_late(draft, &self).await
    }

    /// Fetches the draft of an [`Unfound::Again`](keelway_transfer::draft::Unfound::Again).
    pub async fn fetch_again(self: Arc<Self>, draft: Arc<Draft>) -> Report {
        let givers = Plan { scope: Scope::Holders(draft.givers()), limit: Limit::Needed };
        let mut report = Report::default();
        for plan in [givers, Plan::ANYWHERE] {
            if draft.wanted().is_some() {
                report = self.clone().fetch(draft.clone(), plan).await;
            }
        }
        report
    }

    /// Adds to `draft` what peers have, until it wants no more or none gives any.
    pub async fn fetch(self: Arc<Self>, draft: Arc<Draft>, plan: Plan) -> Report {
        let fetch = Fetch { draft, plan, began_at: Instant::now() };
        if fetch.plan.scope != Scope::Everyone {
            return self.inquire(&self.links, &fetch, None).await;
        }
        // A search that fails keeps its turn for seconds, so a block that is easy to find does not wait for one.
        let without_turn = async {
            match self.fetch_from_first_peers(&fetch).await {
                None if self.parts.directory.is_downstream() => self.try_upstreams(&fetch).await,
                report => report,
            }
        };
        let mut turn = tokio::select! {
            biased;
            turn = self.searches.acquire() => turn.ok(),
            Some(report) = without_turn => return report,
        };
        *self.searched_at.lock() = Instant::now();
        // An upstream answers in order, so there a search that waits does hold up the next.
        let lent = turn.take_if(|_| !self.parts.directory.is_downstream());
        self.inquire(self.links_for_search(), &fetch, lent).await
    }

    /// Fetches the whole block, if one of the peers that a search would ask first lists it.
    async fn fetch_from_first_peers(self: &Arc<Self>, fetch: &Fetch) -> Option<Report> {
        let draft = &fetch.draft;
        self.until_queue_has_stood(SLOW_QUEUE).await;
        let (mut peers, slot) = (self.search_order(draft), draft.slot());
        peers.truncate(FIRST_PEERS);
        // Unlike a request for sets, one for a list starts no lookup at an upstream.
        let lists_it = |peer| async move {
            let slots = once(slot..slot.saturating_add(1)).collect();
            let listing = self.clone().list_blocks(peer, slots, FIRST_PATIENCE).await;
            matches!(listing, Ok(Ok(it)) if it.blocks.contains(&(slot, draft.id())))
        };
        let answers = FuturesUnordered::from_iter(peers.iter().copied().map(lists_it));
        if !answers.any(ready).await {
            return None;
        }
        let (report, _) = self.race(&self.links, fetch, peers, None).await;
        draft.wanted().is_none().then_some(report)
    }

    /// Fetches the whole block, if an upstream looks up each of its sets within one request.
    async fn try_upstreams(&self, fetch: &Fetch) -> Option<Report> {
        let (draft, links) = (&fetch.draft, self.trial_links.lock().await);
        self.until_queue_has_stood(STUCK_QUEUE).await;
        let mut transfer = pin!(self.race(&links, fetch, self.search_order(draft), None));
        loop {
            let wanted = draft.wanted();
            match timeout_awake(ANSWER_TIME, &mut transfer).await {
                Ok((report, _)) => return draft.wanted().is_none().then_some(report),
                Err(_) if draft.wanted() == wanted => return None,
                Err(_) => {}
            }
        }
    }

    async fn until_queue_has_stood(&self, time: Duration) {
        let due = || *self.searched_at.lock() + time;
        while Instant::now() < due() {
            sleep_until(due()).await;
        }
    }

    /// Every peer, with those first that have given sets of this block or of its child.
    fn search_order(&self, draft: &Draft) -> Vec<PublicKey> {
        let (leader, givers) = (self.parts.host.chain().leader(draft.slot()), draft.givers());
        let mut all = [self.relatives(), self.peers_to_ask(leader)].concat();
        all.sort_by_key(|peer| !givers.contains(peer));
        all
    }

    /// Gets a verdict on the block itself, though peers may lead the draft to other versions first.
    async fn inquire(
        &self,
        links: &Links,
        fetch @ Fetch { draft, plan, .. }: &Fetch,
        turn: Option<SemaphorePermit<'_>>,
    ) -> Report {
        let mut report = self.race_to_verdict(links, fetch, turn).await;
        // These give up early on purpose, and another fetch may go on with their draft.
        let is_brief = matches!(plan.limit, Limit::Small | Limit::Within(_));
        while draft.wanted().is_some() && !is_brief && !report.is_unfinished {
            let draft = draft.clone();
            if !keelway_pool::run(Queue::Host, move || draft.try_other_peers()).await {
                break;
            }
            let earlier = replace(&mut report, self.race_to_verdict(links, fetch, None).await);
            report.follow(earlier);
        }
        report
    }

    /// Races the peers for the block, and again those that don't know, until there is a verdict.
    async fn race_to_verdict(
        &self,
        links: &Links,
        fetch @ Fetch { draft, plan, .. }: &Fetch,
        mut turn: Option<SemaphorePermit<'_>>,
    ) -> Report {
        let is_everyone = plan.scope == Scope::Everyone;
        let peers = || match &plan.scope {
            Scope::Everyone => self.search_order(draft),
            Scope::Holders(holders) => holders.clone(),
        };
        let (mut inquiry, mut report) = (Inquiry::new(self, peers()), Report::default());
        loop {
            let wanted = draft.wanted();
            let (mut round, mut answers) =
                self.race(links, fetch, inquiry.asked(), turn.take()).await;
            if plan.limit == Limit::Listed
                && round.is_out_of_time
                && draft.wanted().is_some()
                && let [giver, _, ..] = draft.givers()[..]
            {
                // Racing holders send the same sets, so this node's own link may be what was too slow.
                let earlier = round;
                (round, answers) = self.race(links, fetch, vec![giver], None).await;
                round.follow(earlier);
            }
            round.follow(report);
            report = round;
            let Some(root) = draft.wanted() else {
                return Report { is_unfinished: false, ..report };
            };
            if Some(root) != wanted {
                inquiry.start_over();
            }
            for peer in inquiry.asked() {
                let answer = answers.get(&peer).filter(|it| it.0 == root);
                inquiry.note(peer, answer.map(|it| it.1));
            }
            let may_repeat = match plan.limit {
                Limit::Needed => true,
                Limit::Listed | Limit::Doubted => !report.is_out_of_time,
                Limit::Background | Limit::Small | Limit::Within(_) => false,
            };
            // Such a node has only its upstreams' answers, which they may still be looking up.
            report.is_unfinished |= is_everyone && inquiry.has_heard(Said::Searching);
            let verdict = inquiry.end_round(&peers(), is_everyone);
            if verdict.is_none() && may_repeat && !report.is_unfinished {
                inquiry.pause().await;
                continue;
            }
            let mut unknown = inquiry.unknown();
            report.unreachable = match verdict {
                Some(Verdict::Missing { unreachable }) => unreachable,
                _ => unknown.len().max(1) as u32,
            };
            unknown.retain(|it| may_repeat && !report.stalled.contains(it));
            report.is_unfinished |= verdict == Some(Verdict::AskAgain);
            return Report { is_cut_off: verdict == Some(Verdict::CutOff), unknown, ..report };
        }
    }

    /// One round. Also gives each peer's last answer, and the root that it was about.
    async fn race(
        &self,
        links: &Links,
        Fetch { draft, plan, began_at }: &Fetch,
        peers: Vec<PublicKey>,
        turn: Option<SemaphorePermit<'_>>,
    ) -> (Report, BTreeMap<PublicKey, (Root, Said)>) {
        let route = NetRoute {
            service: self,
            links,
            draft,
            excess: Arc::new(Semaphore::new(image_bytes(EXCESS_INDICES))),
            began_at: *began_at,
            answers: Mutex::default(),
            turn: Mutex::new(turn.map(|it| (it, peers.iter().copied().collect()))),
        };
        let scope = match plan.scope {
            Scope::Everyone => Scope::Everyone,
            Scope::Holders(_) => Scope::Holders(peers.clone()),
        };
        let report = self.transfers.run(&route, Plan { scope, limit: plan.limit }, || peers).await;
        draft.note_givers(report.givers.iter().copied());
        (report, route.answers.into_inner())
    }

    /// The links that the peer claims to parents from `first_slot` on.
    pub async fn far_links(
        self: Arc<Self>,
        peer: PublicKey,
        first_slot: u64,
        patience: Duration,
    ) -> io::Result<Result<Vec<FarLink>, Miss>> {
        let request = Request::FarLinks { first_slot };
        let answer = self.ask(peer, request, LARGEST_FAR_LINKS_BYTES, patience).await?;
        Ok(answer.and_then(|it| match it.into_parts().0 {
            Answer::FarLinks(links) => Ok(links),
            _ => Err(Miss::Refused),
        }))
    }

    /// The peer's proof of this kind of conflict, if it gives one.
    pub async fn fetch_proof(
        self: Arc<Self>,
        peer: PublicKey,
        (slot, kind): (u64, ConflictKind),
    ) -> Option<CheckedProof> {
        let request = Request::Proofs { slot, kinds: 1 << kind as u8 };
        let began = self.now();
        let answer = loop {
            let answer =
                self.links.call_briefly(peer, request.clone(), LARGEST_ANSWER_BYTES).await?;
            if answer != Answer::Unknown || self.now() >= began + ASK_AGAIN_TIME {
                break answer;
            }
            sleep(ASK_AGAIN_PAUSE).await;
        };
        let (Answer::Proofs(proofs), chain) = (answer, self.parts.host.chain()) else {
            return None;
        };
        let check = move || chain.check_proof(slot, proofs.first()?).filter(|it| it.kind() == kind);
        keelway_pool::run(Queue::Host, check).await
    }

    /// The first blocks that a peer says that it holds of these runs of slots. It is an error if this
    /// node could not ask.
    pub async fn list_blocks(
        self: Arc<Self>,
        peer: PublicKey,
        slots: Vec<Range<u64>>,
        patience: Duration,
    ) -> io::Result<Result<Listing, Miss>> {
        let request = Request::Blocks { slots: slots.clone() };
        let answer = self.ask(peer, request, LARGEST_LISTING_BYTES, patience).await?;
        Ok(answer.and_then(|it| Page::check(&slots, it).map(Listing::from).ok_or(Miss::Refused)))
    }

    /// Makes a request that has a short answer, which may have to wait behind this node's transfers.
    /// It is an error if it could not be sent.
    async fn ask(
        &self,
        peer: PublicKey,
        request: Request,
        most_bytes: usize,
        patience: Duration,
    ) -> io::Result<Result<Answer, Miss>> {
        let query = Query { request, patience, most_bytes, excess: None };
        let (mut call, began) = (pin!(self.links.call(peer, query)), Instant::now());
        let mut was_queued = false;
        let miss = loop {
            let given = self.transfers.given_by(&peer);
            match timeout_awake(SHORT_ANSWER_TIME + patience, &mut call).await {
                Ok(Ok((Answer::CatchingUp, _))) => break Miss::Busy,
                Ok(Ok((Answer::Unknown, _))) => break Miss::Refused,
                Ok(Ok((answer, _))) => {
                    self.waits.lock().note_answer(&peer);
                    self.parts.directory.note_contact(&peer);
                    self.transfers.note_answer(peer, began.elapsed(), self.now());
                    return Ok(Ok(answer));
                }
                Ok(Err(error)) if is_own_trouble(&error) => return Err(error),
                Ok(Err(error)) => break miss_of(&error),
                Err(_) => {
                    // Time in this node's own queue is not the peer's.
                    let had_waited = replace(&mut was_queued, self.links.is_queued(&peer));
                    if !had_waited && !was_queued && self.transfers.given_by(&peer) <= given {
                        break Miss::Busy;
                    }
                }
            }
        };
        let is_final = miss == Miss::Busy || self.gives_up_on(peer, began - self.started);
        let pause = match miss {
            Miss::Refused if is_final => Duration::ZERO,
            Miss::Refused => ASK_AGAIN_PAUSE,
            _ => patience / BACK_OFF_PART,
        };
        sleep_until(began + pause).await;
        Ok(Err(if is_final { miss } else { Miss::Unknown }))
    }

    /// See [`Transfers::is_overloaded`](keelway_transfer::Transfers::is_overloaded).
    pub fn is_overloaded(&self) -> bool {
        self.transfers.is_overloaded(self.now())
    }

    /// Waits until one more peer may be called in a search of the whole cluster.
    pub async fn pace_search(self: Arc<Self>) {
        sleep_until(self.started + self.transfers.book_search_call(self.now())).await;
    }

    /// The other nodes of this member, which no list names: its spares, or the node that has replaced this one.
    pub fn relatives(&self) -> Vec<PublicKey> {
        self.parts.directory.followers()
    }

    /// Every other peer: partners, then the `preferred` one, then the rest in random order.
    pub fn peers_to_ask(&self, preferred: Option<PublicKey>) -> Vec<PublicKey> {
        let mut peers: Vec<_> = self.list().peers().iter().map(|peer| peer.identity).collect();
        peers.retain(|peer| *peer != self.parts.directory.repair_name());
        peers.shuffle(&mut rand::rng());
        let partners = self.partners.lock();
        peers.sort_by_key(|peer| (!partners.contains(peer), Some(*peer) != preferred));
        peers
    }
}
