//! Whole blocks by slot range.

mod chain;
mod proofs;

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use keelway_api::proto::MOST_RUNS_AGAIN;
use keelway_api::{HistoryItem, Refusal, Turn, WaitingBlock, proto};
use keelway_fragment::{PublicKey, Root};
use keelway_peers::net::Directory;
use keelway_pool::Queue;
use keelway_sequencer::FarLink;
use keelway_stream::Cursor;
use keelway_stream::archive::MOST_SLOTS_PER_LOOK_UP;
use keelway_transfer::history::{self, BlockName, FarParent, Fetched, Listing, Sources, Step};
use keelway_transfer::verdict::{ASK_AGAIN_PAUSE, ASK_AGAIN_TIME};
use keelway_transfer::{Limit, Miss, Plan, Report};
use keelway_types::{Rules, SlotSet};
use parking_lot::Mutex;
use tokio::time::Instant;

use self::chain::Chain;
use self::proofs::Proofs;
use crate::NodeHandle;
use crate::blocks::fetch;
use crate::cluster::Ahead;

/// Blocks and gaps from [`NodeHandle::history`] or [`NodeHandle::history_along`].
pub struct History(Kind);

enum Kind {
    /// A plain history asks the nodes that are known as it begins, so it first awaits spares.
    Unbegun(NodeHandle, Box<dyn Fn() -> Plain + Send + Sync>),
    Plain(Box<Plain>),
    Chain(Box<Chain>),
}

/// The blocks of a range of slots, oldest first.
struct Plain {
    node: NodeHandle,
    steps: history::History<LogAndPeers>,
    proofs: Arc<Proofs>,
    /// What is left of a gap that is given in parts, and the id of its last slot's block.
    missing: Option<(RangeInclusive<u64>, Option<Root>)>,
    /// The call asks about slot `u64::MAX`, which no `Range` holds. The chain never passes it, so it is a gap.
    owes_last_of_all: bool,
    /// The first and last slot of a call with `again`, which are a gap at its end if a peer was out of reach.
    doubted_span: Option<RangeInclusive<u64>>,
    /// The spares that the call could not ask.
    absent_spares: u32,
    /// The last blocks given. One that is listed by one id and named by its other is fetched twice.
    given: VecDeque<proto::Block>,
}

impl History {
    pub(crate) fn new(
        node: NodeHandle,
        request: proto::HistoryRequest,
        turn: Turn,
    ) -> Result<Self, Refusal> {
        let proto::HistoryRequest { first_slot, last_slot, again, skip_last_round, cursor, chain } =
            request;
        if !cursor.is_empty() {
            cursor.parse::<Cursor>()?.check_chain(node.core.reader.chain_version())?;
        }
        let slots = checked(first_slot, last_slot)?;
        if again.len() > MOST_RUNS_AGAIN {
            return Err(Refusal::Invalid(format!("`again` holds at most {MOST_RUNS_AGAIN} runs")));
        }
        let mut runs = SlotSet::default();
        for run in &again {
            runs.insert_run(checked(run.first_slot, run.last_slot)?);
        }
        let head = chain.map(|it| proto::block_id(&it.id).map(|id| (it.slot, id))).transpose()?;
        if head.is_some() && !again.is_empty() {
            return Err(Refusal::Invalid("a request can't have both `chain` and `again`".into()));
        }
        node.core.verdict().denies.map_err(Refusal::CatchingUp)?;
        if let Some(head) = head {
            let store = LogAndPeers::new(node, turn);
            return Ok(Self(Kind::Chain(Chain::new(store, head, first_slot..=last_slot).into())));
        }
        let handle = node.clone();
        let begin = move || {
            let (store, slots) = (LogAndPeers::new(node.clone(), turn.clone()), slots.clone());
            let proofs = store.proofs.clone();
            let steps = match again.is_empty() {
                true if skip_last_round => history::History::new(store, slots).without_last_round(),
                true => history::History::new(store, slots),
                false => history::History::again(store, &runs),
            };
            let owes_last_of_all = last_slot == u64::MAX && again.is_empty();
            let doubted_span = runs.first().zip(runs.last()).filter(|_| !skip_last_round);
            let absent_spares = node.cluster.directory().map_or(0, Directory::absent_spares);
            Plain {
                node: node.clone(),
                steps,
                proofs,
                missing: None,
                owes_last_of_all,
                doubted_span: doubted_span.map(|(first, last)| first..=last),
                absent_spares,
                given: VecDeque::new(),
            }
        };
        Ok(Self(match awaits_spares(&handle) {
            true => Kind::Unbegun(handle, Box::new(begin)),
            false => Kind::Plain(begin().into()),
        }))
    }

    /// The next block or gap, or `None` at the end. The block is the host's memory, outside the
    /// node's limit. After an error, or if a pending call is dropped, start again from the next slot,
    /// or along a chain from the last block, with a range below it.
    pub async fn next(&mut self) -> Result<Option<HistoryItem>, Refusal> {
        Ok(match self.next_waiting().await? {
            Some(HistoryItem::Block(block)) => Some(HistoryItem::Block(fetch::load(block).await?)),
            Some(HistoryItem::Gap(gap)) => Some(HistoryItem::Gap(gap)),
            None => None,
        })
    }

    pub(crate) async fn next_waiting(
        &mut self,
    ) -> Result<Option<HistoryItem<WaitingBlock>>, Refusal> {
        loop {
            match &mut self.0 {
                Kind::Unbegun(node, begin) => {
                    await_spares(node).await;
                    self.0 = Kind::Plain(begin().into());
                }
                Kind::Plain(plain) => return plain.next().await,
                Kind::Chain(chain) => return chain.next().await,
            }
        }
    }
}

impl Plain {
    async fn next(&mut self) -> Result<Option<HistoryItem<WaitingBlock>>, Refusal> {
        self.node.core.wait_for_schedule(None).await;
        if let Some((slots, id)) = self.missing.take() {
            return Ok(Some(HistoryItem::Gap(self.first_gap_of(slots, id))));
        }
        let mut step = self.steps.next().await;
        while matches!(&step, Ok(Some(Step::Block(it))) if self.is_repeat(&it.block)) {
            step = self.steps.next().await;
        }
        // A node that stops has no peers, and would call their blocks missing.
        if self.node.core.is_stopping() {
            return Err(Refusal::Stopping);
        }
        let (slots, id) = match step? {
            Some(Step::Block(mut given)) => {
                // Not at its fetch: a block may be let go while its parents are fetched, and be fetched again.
                given.conflict = self.proofs.fetch(&self.node, given.block.slot).await?;
                return Ok(Some(HistoryItem::Block(given)));
            }
            Some(Step::Missing { slots, id: None })
                if slots.end == u64::MAX && take(&mut self.owes_last_of_all) =>
            {
                (slots.start..=u64::MAX, None)
            }
            Some(Step::Missing { slots, id }) => (slots.start..=slots.end - 1, id),
            None if take(&mut self.owes_last_of_all) => (u64::MAX..=u64::MAX, None),
            None => match self.doubted_span.take() {
                Some(span) if self.steps.unreachable() > 0 || self.absent_spares > 0 => {
                    (span, None)
                }
                _ => return Ok(None),
            },
        };
        Ok(Some(HistoryItem::Gap(self.first_gap_of(slots, id))))
    }

    fn is_repeat(&mut self, block: &proto::Block) -> bool {
        let is_repeat = self.given.iter().any(|it| it.ids().eq(block.ids()));
        self.given.truncate(MOST_SLOTS_PER_LOOK_UP);
        self.given.push_front(block.clone());
        is_repeat
    }

    /// Names the first of these slots, as far as all or none of them are scheduled, and keeps the rest.
    fn first_gap_of(
        &mut self,
        slots: RangeInclusive<u64>,
        mut id: Option<Root>,
    ) -> proto::HistoryGap {
        let (schedule, first_slot) = (self.node.core.schedule(), *slots.start());
        let is_scheduled = schedule.leader(first_slot).is_some();
        let last_alike = match is_scheduled {
            true => first_slot + (schedule.slots_left(first_slot) - 1),
            false => schedule.since(first_slot).first_slot().map_or(u64::MAX, |next| next - 1),
        };
        let last_slot = last_alike.min(*slots.end());
        if last_slot < *slots.end() {
            self.missing = Some((last_slot + 1..=*slots.end(), id.take()));
        }
        let named = first_slot..last_slot.saturating_add(1);
        let reason = match is_scheduled && !self.steps.has_unscheduled(named.clone()) {
            _ if self.steps.has_damage(named) => "damaged_log",
            true => "not_found",
            false => "unscheduled",
        };
        // An observer or a spare can ask the other members only for a block whose id it knows, which is the last slot's.
        let is_by_id = id.is_some() && first_slot == last_slot;
        let unasked = u32::from(!is_by_id && self.node.cluster.is_spare());
        let unasked = unasked.max(fetch::unasked_validators(&self.node.core));
        let id = id.map(|id| id.to_vec().into()).unwrap_or_default();
        let unreachable_peers =
            self.steps.unreachable().saturating_add(self.absent_spares).max(unasked);
        proto::HistoryGap { first_slot, last_slot, id, reason: reason.into(), unreachable_peers }
    }
}

/// The earlier slot of a parent that is named from the greatest distance, or 0 if no log reaches back to it.
pub async fn find_earlier(node: &NodeHandle, named: BlockName) -> Option<u64> {
    (node.core.settings.rules() == Rules::Keelway).then_some(())?;
    let store = LogAndPeers::new(node.clone(), Turn::default());
    let slot = match history::find_far_parent(&store, named).await.ok()? {
        FarParent::Found(_, slot) | FarParent::Unscheduled(slot) => slot,
        FarParent::BeforeAllLogs => 0,
        FarParent::Unfound(_) => return None,
    };
    (slot < named.0).then_some(())?;
    let chain = node.core.history.lock().chain.clone();
    chain.lock().note_far_parent((slot, named.1));
    Some(slot)
}

fn awaits_spares(node: &NodeHandle) -> bool {
    node.cluster.directory().is_some_and(Directory::awaits_spares)
}

/// On a bad link one wait may run into the next, so this has a limit.
async fn await_spares(node: &NodeHandle) {
    let began = Instant::now();
    while awaits_spares(node) && began.elapsed() < ASK_AGAIN_TIME {
        tokio::time::sleep(ASK_AGAIN_PAUSE).await;
    }
}

fn checked(first_slot: u64, last_slot: u64) -> Result<Range<u64>, Refusal> {
    let why = || format!("the first slot, {first_slot}, is after the last, {last_slot}");
    let slots = first_slot..last_slot.saturating_add(1);
    (first_slot <= last_slot).then_some(slots).ok_or_else(|| Refusal::Invalid(why()))
}

struct LogAndPeers {
    node: NodeHandle,
    turn: Turn,
    ahead: Mutex<BTreeMap<BlockName, Ahead>>,
    proofs: Arc<Proofs>,
    began_at: Instant,
    /// A history asks the nodes that it could call at its start.
    began_alone: bool,
    began_as_spare: bool,
    relatives: Vec<PublicKey>,
}

impl LogAndPeers {
    fn new(node: NodeHandle, turn: Turn) -> Self {
        Self {
            began_at: Instant::now(),
            began_alone: node.cluster.may_have_unmet_members(),
            began_as_spare: node.cluster.is_spare(),
            relatives: node.cluster.relatives(),
            node,
            turn,
            ahead: Mutex::default(),
            proofs: Arc::default(),
        }
    }
}

impl Sources for LogAndPeers {
    type Block = WaitingBlock;
    type Error = Refusal;

    fn peers(&self) -> Vec<PublicKey> {
        self.node.cluster.peers_to_ask()
    }

    fn relatives(&self) -> Vec<PublicKey> {
        self.relatives.clone()
    }

    fn now(&self) -> Duration {
        self.node.core.now().monotonic
    }

    fn tip(&self) -> u64 {
        let window = self.node.core.window();
        window.tip - window.tip_doubt
    }

    fn seats(&self) -> keelway_types::Seats {
        self.node.core.window().seats
    }

    fn leader(&self, slot: u64) -> Option<PublicKey> {
        self.node.core.schedule().leader(slot).copied()
    }

    fn unscheduled(&self) -> SlotSet {
        SlotSet::from_runs(SlotSet::from_runs(self.node.core.schedule().runs()).holes(0..u64::MAX))
    }

    async fn await_spares(&self) {
        await_spares(&self.node).await;
    }

    fn cut_off(&self) -> Refusal {
        fetch::cut_off(&self.node)
    }

    fn has_been_cut_off(&self) -> bool {
        let since = Some(self.began_at.elapsed());
        self.node.cluster.directory().is_some_and(|it| it.in_contact_for() < since)
    }

    fn is_downstream(&self) -> bool {
        self.began_as_spare
    }

    fn is_cut_off_from_members(&self) -> bool {
        let (cluster, is_lagging) =
            (&self.node.cluster, self.node.core.readiness.lock().lag.is_some());
        // A spare asks only its primary, which lists its own log even while it is behind.
        self.began_alone
            || cluster.is_spare() && is_lagging
            || cluster.is_spare() != self.began_as_spare
            || cluster.relatives().iter().any(|it| !self.relatives.contains(it))
            || awaits_spares(&self.node)
    }

    fn is_overloaded(&self) -> bool {
        self.node.cluster.is_overloaded()
    }

    async fn pace(&self) {
        self.node.cluster.pace_search().await;
    }

    async fn logged_parent(&self, (slot, id): BlockName) -> Option<BlockName> {
        let archive = self.node.core.archive.clone();
        let held = keelway_pool::run(Queue::Host, move || archive.held_in(slot..slot + 1)).await;
        held.ok()?.slots.get(&slot)?.parent_of(id)
    }

    async fn far_links(
        &self,
        peer: Option<PublicKey>,
        first_slot: u64,
        patience: Duration,
    ) -> Result<Result<Vec<FarLink>, Miss>, Refusal> {
        match peer {
            Some(peer) => self
                .node
                .cluster
                .far_links(peer, first_slot, patience)
                .await
                .map_err(fetch::cannot_ask),
            None => {
                let archive = self.node.core.archive.clone();
                let links = keelway_pool::run(Queue::Host, move || archive.far_links(first_slot));
                links.await.map(Ok).map_err(fetch::unreadable)
            }
        }
    }

    fn far_parents(&self) -> SlotSet {
        self.node.core.archive.far_parents()
    }

    async fn list_log(&self, slots: Range<u64>) -> Result<Listing, Refusal> {
        let archive = self.node.core.archive.clone();
        let listing = keelway_pool::run(Queue::Host, move || Listing::of_log(&archive, slots));
        listing.await.map_err(fetch::unreadable).inspect(|it| self.proofs.note(None, it))
    }

    async fn list_peer(
        &self,
        peer: PublicKey,
        runs: Vec<Range<u64>>,
        patience: Duration,
    ) -> Result<Result<Listing, Miss>, Refusal> {
        // A peer's block is of no use without the key that must have signed it.
        let schedule = self.node.core.schedule();
        let first = schedule.first_slot().unwrap_or(u64::MAX);
        let end = schedule.last_slot().unwrap_or(0).saturating_add(1);
        let scheduled = runs.into_iter().map(|run| run.start.max(first)..run.end.min(end));
        let runs = Vec::from_iter(scheduled.filter(|run| !run.is_empty()));
        let Some(end) = runs.last().map(|run| run.end) else {
            return Ok(Ok(Listing { next: u64::MAX, ..Listing::default() }));
        };
        let listing = self.node.cluster.list_blocks(peer, runs, patience).await;
        Ok(listing.map_err(fetch::cannot_ask)?.map(|mut listing| {
            listing.blocks.retain(|(slot, _)| schedule.leader(*slot).is_some());
            self.proofs.note(Some(peer), &listing);
            Listing { next: if listing.next < end { listing.next } else { u64::MAX }, ..listing }
        }))
    }

    async fn list_peer_in_any_epoch(
        &self,
        peer: PublicKey,
        slots: Range<u64>,
        patience: Duration,
    ) -> Result<Result<Listing, Miss>, Refusal> {
        self.node.cluster.list_blocks(peer, vec![slots], patience).await.map_err(fetch::cannot_ask)
    }

    fn note_halt(&self, slot: u64) {
        self.node.core.cover_halt(slot);
    }

    fn fetch_ahead(&self, block: BlockName, plan: Plan) {
        let leader = self.leader(block.0);
        let begun = leader.and_then(|leader| self.node.cluster.fetch_ahead(block, leader, plan));
        self.ahead.lock().extend(begun.map(|ahead| (block, ahead)));
    }

    async fn fetch(
        &self,
        (slot, id): BlockName,
        plan: Plan,
        report: &mut Report,
    ) -> Result<Fetched<WaitingBlock>, Refusal> {
        let ahead = self.ahead.lock().extract_if(..=(slot, id), |_, _| true).last();
        let begun = match ahead.filter(|(block, _)| *block == (slot, id)) {
            Some((_, ahead)) => ahead.into_draft().await,
            None => None,
        };
        // An upstream lists its own log even while it is cut off, so the check of contact would pass.
        let needs_answer = plan.limit == Limit::Needed && self.node.cluster.is_spare();
        let (wanted, turn) = (fetch::Wanted::among_others((slot, id)), &self.turn);
        match fetch::find_within(&self.node, wanted, plan, begun, turn, report).await {
            Ok(waiting) => {
                let parent_id = Root::try_from(&waiting.block.parent_id[..]).unwrap_or_default();
                let parent = (waiting.block.parent_slot, parent_id);
                Ok(Fetched::Block(waiting, parent))
            }
            Err(Refusal::NotFound(_)) if needs_answer && report.is_cut_off => Err(self.cut_off()),
            Err(Refusal::NotFound(_)) => Ok(Fetched::Missing),
            Err(Refusal::DamagedLog(error)) => {
                tracing::warn!(%error, slot, "a block can't be read, and no peer made up for it");
                Ok(Fetched::Damaged)
            }
            Err(refusal) => Err(refusal),
        }
    }
}
