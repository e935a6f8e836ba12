//! The node as the peer protocol sees it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelway_fragment::SignedSet;
use keelway_intake::Origin;
use keelway_ledger::Ledger;
use keelway_log::{Options, Position};
use keelway_pool::{Queue, run};
use keelway_relay::Relay;
use keelway_repair::local::{Chain, LocalLog};
use keelway_repair::net::{Host, Service};
use keelway_repair::serve::completing;
use keelway_repair::{Readiness, Repairer, View};
use keelway_sequencer::LatePart;
use keelway_stream::archive::ArchivedSet;
use keelway_transfer::SMALL_BYTES;
use keelway_transfer::draft::{Draft, Drafts, Unfound};
use keelway_types::{CheckedProof, SlotSet};
use tokio::sync::{Mutex, RwLock, Semaphore, watch};

use super::relay_wait::RelayWait;
use crate::Settings;
use crate::core::Core;
use crate::evidence::Evidence;

/// A ledger that takes this long to answer has a slow or full disk.
const CONGESTED_WAIT: Duration = Duration::from_millis(500);
const MOST_CONSUMER_LAG: Duration = Duration::from_secs(1);
/// This part of the log is left for the live blocks that come before a far consumer reads on.
const CONSUMER_MARGIN_ONE_IN: u64 = 8;
const TIP_WAIT: Duration = Duration::from_millis(50);
const FORWARDED_SETS_AT_ONCE: usize = 8;
const FORWARD_TURNS: usize = 8;
const SLOT_TURNS: usize = 256;
const RELAY_WAIT: Duration = Duration::from_millis(2);
/// The most sets of a late block that go into one commit: 1 MB in 32:32 sets, and 2 MB at most.
const LATE_SETS_AT_ONCE: usize = 32;
/// A late block that is being fetched again gives way after this long to one that is at hand.
const TURN_OF_SECOND_PASS: Duration = Duration::from_secs(10);

pub struct PeerHost {
    core: Arc<Core>,
    log: Arc<LocalLog>,
    relay: Relay,
    /// Many answers that are forwarded at once would overflow the relay's queue.
    forward_turns: Semaphore,
    relay_wait: RelayWait,
    /// The log's oldest segment and its end, as of the start.
    log_at_start: (u64, Position),
    /// The oldest place that consumers have been kept from reading.
    unread_from: parking_lot::Mutex<Position>,
    /// The ledger takes one late block at a time. Small ones go in one step, and so share a turn.
    late_turn: RwLock<()>,
    /// Has a receiver for each block that waits for that turn with all of its bytes.
    at_hand: watch::Sender<()>,
    /// Two fetches of one block can end together, and only the first may forward it.
    slot_turns: [Mutex<()>; SLOT_TURNS],
    /// The slots whose blocks were being fetched whole at repair's last step.
    late_slots: parking_lot::Mutex<SlotSet>,
    /// When it was last asked whether consumers keep up, and the answer.
    consumers: parking_lot::Mutex<(Instant, bool)>,
}

impl PeerHost {
    pub fn new(core: Arc<Core>, relay: Relay) -> Self {
        core.unread.stored_places().into_iter().for_each(|it| core.feed.places().remember(it));
        Self {
            log: LocalLog::new(core.archive.clone()).into(),
            relay,
            forward_turns: Semaphore::new(FORWARD_TURNS),
            relay_wait: RelayWait::default(),
            log_at_start: (core.reader.segments().start, core.reader.end()),
            unread_from: core.reader.end().into(),
            late_turn: RwLock::default(),
            at_hand: watch::Sender::default(),
            slot_turns: std::array::from_fn(|_| Mutex::default()),
            late_slots: Default::default(),
            consumers: (Instant::now(), false).into(),
            core,
        }
    }

    /// Asks the kernel about each consumer's socket, so the answer is kept for a while.
    fn consumers_keep_up(&self) -> bool {
        let mut last = self.consumers.lock();
        if last.0.elapsed() >= MOST_CONSUMER_LAG {
            let next_seq = self.core.history.lock().log.next_seq;
            let consumers = self.core.feed.steering_consumers(next_seq);
            let most_lag = consumers.iter().map(|it| Duration::from_millis(it.lag_ms)).max();
            *last = (Instant::now(), most_lag.is_some_and(|lag| lag < MOST_CONSUMER_LAG));
        }
        last.1
    }

    fn segment_bytes(&self) -> u64 {
        let Settings { chain_version, log_limit, .. } = self.core.settings;
        Options::new(chain_version, log_limit.0).segment_bytes
    }

    /// About how much was ever logged before this position.
    fn bytes_before(&self, at: Position) -> u64 {
        at.segment() * self.segment_bytes() + u64::from(at.offset())
    }

    fn grown_since(&self, at: Position) -> u64 {
        self.bytes_before(self.core.reader.end()).saturating_sub(self.bytes_before(at))
    }

    fn kept_and_grown_bytes(&self) -> (u64, u64) {
        let (oldest, end) = self.log_at_start;
        let kept = self.bytes_before(end).saturating_sub(oldest * self.segment_bytes());
        (kept, self.grown_since(end))
    }

    /// How much may be logged before a trim comes near the consumer that is furthest behind. It may be
    /// a segment behind what it was sent, and the spare file and the newest one take two more.
    fn room_before_consumer_bytes(&self) -> Option<u64> {
        let reader = &self.core.reader;
        let segment = *self.core.feed.places().since(reader.segments().start).first()?;
        let capacity = reader.room().capacity_bytes();
        let margin = (capacity / CONSUMER_MARGIN_ONE_IN).max(3 * self.segment_bytes());
        Some(capacity.saturating_sub(margin + self.grown_since(Position::start_of(segment))))
    }

    /// About how much the log has grown since consumers were last able to read it.
    fn logged_bytes(&self) -> u64 {
        let mut from = self.unread_from.lock();
        let places = [self.core.unread.from(), self.core.feed.take_refused_place()];
        *from = places.into_iter().flatten().fold(*from, Position::min);
        self.grown_since(*from)
    }

    /// Feeds whole sets of an open slot as fragments, so that the workers pass them on.
    async fn forward(&self, sets: Vec<SignedSet>) {
        for sets in sets.chunks(FORWARDED_SETS_AT_ONCE).map(<[_]>::to_vec) {
            let enough =
                move || sets.iter().flat_map(|set| completing(set, Default::default())).collect();
            let _turn = self.forward_turns.acquire().await;
            let fragments = run(Queue::Host, enough).await;
            self.wait_for_relay().await;
            self.core.feed(fragments, Origin::Repair).await;
        }
    }

    /// Hands a late block's sets straight to the relay, since the workers may refuse their slot. Those
    /// that were `logged` before have been passed on. Returns false if a stop has cut it short.
    async fn forward_late(&self, parts: &[LatePart], logged: &[ArchivedSet]) -> bool {
        let is_logged = |set: &SignedSet| {
            let place = logged.binary_search_by_key(&set.key().index, |it| it.start());
            place.is_ok_and(|place| logged[place].may_have_root(set.root()))
        };
        let sets = Vec::from_iter(parts.iter().filter_map(|part| match part {
            LatePart::Set { set, .. } if !is_logged(set) => Some(set.clone()),
            _ => None,
        }));
        for sets in sets.chunks(FORWARDED_SETS_AT_ONCE).map(<[_]>::to_vec) {
            let leader = self.core.schedule().leader(sets[0].key().slot).copied();
            let _turn = self.forward_turns.acquire().await;
            let encode = move || Vec::from_iter(sets.iter().flat_map(|set| set.fragments()));
            let fragments = run(Queue::Host, encode).await;
            self.wait_for_relay().await;
            let mut owner = self.core.shared.owner();
            // A stop may have stored the marks already.
            if self.core.is_stopping() {
                return false;
            }
            let unsent = leader.map(|it| owner.relay_late(&fragments, &it));
            drop(owner);
            self.relay.pass_on(&mut unsent.unwrap_or_default());
        }
        true
    }

    async fn wait_for_relay(&self) {
        while self.relay_wait.goes_on(self.relay.is_crowded(), self.core.clock.monotonic()) {
            tokio::time::sleep(RELAY_WAIT).await;
        }
    }

    /// Ends once a block that began its turn then must give it up. Otherwise a peer that trickles its
    /// sets the second time would hold up all late blocks.
    async fn end_of_turn(&self, began: Instant) {
        while began.elapsed() < TURN_OF_SECOND_PASS || self.at_hand.is_closed() {
            tokio::time::sleep(TURN_OF_SECOND_PASS / 10).await;
        }
    }

    /// Returns whether the ledger took every part.
    async fn feed_late(
        &self,
        draft: Arc<Draft>,
        service: &Arc<Service<Self>>,
    ) -> Result<bool, Unfound> {
        let (core, slot) = (self.core.clone(), draft.slot());
        let has_ended =
            move |ledger: &mut Ledger| ledger.sequencer().lacking(core.window()).has_ended(slot);
        let sized = draft.clone();
        let ((sets, bytes), is_kept) =
            run(Queue::Host, move || (sized.size(), sized.is_kept())).await;
        let waits_at_hand = is_kept.then(|| self.at_hand.subscribe());
        let _slots_turn = self.slot_turns[slot as usize % SLOT_TURNS].lock().await;
        let is_small = sets < LATE_SETS_AT_ONCE && bytes <= SMALL_BYTES;
        // A larger step would not fit in the room that the log keeps free under its limit.
        let step_bytes = if is_small { u64::MAX } else { self.segment_bytes() / 4 };
        let _turn = match is_small {
            true => (Some(self.late_turn.read().await), None),
            false => (None, Some(self.late_turn.write().await)),
        };
        drop(waits_at_hand);
        let began = Instant::now();
        let has_ended = self.core.with_ledger(has_ended).await != Some(false);
        let forwards_from = (has_ended && self.relay.forwards()).then(|| self.core.archive.clone());
        let finish = move || {
            (forwards_from.map(|log| log.sets(slot).unwrap_or_default()), draft.finish_late())
        };
        let (logged, rest) = run(Queue::Host, finish).await;
        let mut rest = rest?;
        loop {
            let read = move || (next_step(&mut rest, step_bytes), rest);
            let (step, unread) = run(Queue::Host, read).await;
            let ((parts, then), core) = (step?, self.core.clone());
            let is_taken = if has_ended {
                if let Some(logged) = &logged
                    && !self.forward_late(&parts, logged).await
                {
                    return Ok(false);
                }
                let relay = self.relay.clone();
                let log = move |ledger: &mut Ledger| {
                    parts.into_iter().all(|it| log_late(&core, &relay, ledger, it))
                };
                self.core.with_ledger(log).await == Some(true)
            } else {
                for part in parts {
                    match part {
                        LatePart::RivalOfTorn(_) => {}
                        LatePart::Set { set, .. } => self.ingest_sets(vec![set]).await,
                        LatePart::Conflict(proof) => {
                            let fragments = proof.fragments().iter().cloned();
                            self.ingest(fragments.map(Bytes::from_owner).collect()).await
                        }
                    }
                }
                true
            };
            match then {
                _ if !is_taken => return Ok(false),
                Then::End => return Ok(true),
                Then::More => {}
                Then::Fetch(draft) => tokio::select! {
                    biased;
                    () = self.end_of_turn(began) => return Ok(false),
                    () = service.clone().fetch_again(draft) => {}
                },
            }
            rest = unread;
        }
    }
}

/// What follows a step of a late block.
enum Then {
    More,
    Fetch(Arc<Draft>),
    End,
}

/// The next parts of a late block, up to the one that reaches `bytes`.
fn next_step(
    rest: &mut impl Iterator<Item = Result<LatePart, Unfound>>,
    mut bytes: u64,
) -> Result<(Vec<LatePart>, Then), Unfound> {
    let mut parts = Vec::new();
    while parts.len() < LATE_SETS_AT_ONCE && bytes > 0 {
        let part = match rest.next() {
            None => return Ok((parts, Then::End)),
            Some(Err(Unfound::Again(draft))) => return Ok((parts, Then::Fetch(draft))),
            Some(part) => part?,
        };
        if let LatePart::Set { set, logged_at: None } = &part {
            bytes = bytes.saturating_sub(set.payload_len() as u64);
        }
        parts.push(part);
    }
    Ok((parts, Then::More))
}

fn log_late(core: &Arc<Core>, relay: &Relay, ledger: &mut Ledger, part: LatePart) -> bool {
    match &part {
        LatePart::Set { .. } | LatePart::RivalOfTorn(_) => ledger.log_late(part, core.now()),
        LatePart::Conflict(proof) => Evidence::new(core, relay, proof.fragments())
            .log_with(ledger, |it, now| it.log_late(part, now)),
    }
}

impl Host for PeerHost {
    fn log(&self) -> &LocalLog {
        &self.log
    }

    fn chain(&self) -> Chain {
        Chain { schedule: self.core.schedule(), version: self.core.settings.chain_version }
    }

    async fn view(&self, coming: SlotSet) -> Option<View> {
        // An empty window would be caught up with at once.
        while !self.core.tip.lock().is_tip_known() {
            tokio::time::sleep(TIP_WAIT).await;
        }
        let (core, asked_at) = (self.core.clone(), Instant::now());
        let late_slots = self.late_slots.lock().clone();
        let mut view = (self.core)
            .with_ledger(move |ledger| {
                ledger.hold_open(coming);
                ledger.note_fetches(late_slots);
                View::of(
                    ledger.sequencer(),
                    core.window(),
                    &core.schedule(),
                    core.reader.room().capacity_bytes(),
                )
            })
            .await?;
        view.congested = asked_at.elapsed() > CONGESTED_WAIT;
        view.root = self.core.tip.lock().host().root;
        view.logged_bytes = Some(self.logged_bytes());
        view.kept_and_grown_bytes = Some(self.kept_and_grown_bytes());
        view.room_before_consumer_bytes = self.room_before_consumer_bytes();
        view.consumers_keep_up = self.consumers_keep_up();
        view.is_memory_short = !self.core.can_lend_to_transfers();
        view.full_slots = {
            let schedule = self.relay.forwards().then(|| self.core.schedule());
            let mut owner = self.core.shared.owner();
            owner.keep_marks_by(schedule);
            view.slots.keys().copied().filter(|&slot| !owner.has_room(slot)).collect()
        };
        if !self.log.refresh_from_memory() {
            let log = self.log.clone();
            run(Queue::Upkeep, move || log.refresh()).await;
        }
        self.log.complete(&mut view);
        Some(view)
    }

    fn has_led(&self, slot: u64) -> bool {
        self.relay.has_led(slot)
    }

    fn is_stalled(&self) -> bool {
        self.core.reader.stall().is_some()
    }

    fn socket_wait(&self) -> Option<Duration> {
        self.core.socket_wait.get(self.core.clock.monotonic())
    }

    fn note_step(&self, repairer: &Repairer, now: Duration) {
        *self.late_slots.lock() = repairer.late_slots().collect();
        let mut tip = self.core.tip.lock();
        tip.hold_for_repair(repairer.fetching_from());
        if let Some(slot) = repairer.peers_reached() {
            tip.note_peers_reached(slot, self.core.now());
        }
        if let Some(at) = repairer.contact_at() {
            tip.note_contact(self.core.now().monotonic.saturating_sub(now - at));
        }
        drop(tip);
        let serves_early = repairer.serves_consumers() && *repairer.readiness() != Readiness::Ready;
        if serves_early && !self.core.readiness.lock().serves_early {
            tracing::warn!("serving consumers before catching up, since the log is about to wrap");
            self.core.change_readiness(|readiness| readiness.serves_early = true);
        }
        let lag = repairer.lag().map(ToString::to_string);
        let before = std::mem::replace(&mut self.core.readiness.lock().lag, lag.clone());
        match (before, lag) {
            (None, Some(why)) => tracing::warn!(why, "not ready"),
            (Some(_), None) => tracing::info!("in step with peers again"),
            _ => {}
        }
    }

    fn drafts(&self) -> Drafts {
        crate::fetch::drafts(&self.core)
    }

    async fn log_late(&self, draft: Arc<Draft>, service: &Arc<Service<Self>>) -> bool {
        let logged = self.feed_late(draft, service).await;
        if let Err(error @ (Unfound::DamagedLog(_) | Unfound::Unwritable(_))) = &logged {
            tracing::warn!(?error, "a late block could not be logged, and will be fetched again");
        }
        logged.unwrap_or(false)
    }

    fn log_late_proof(&self, proof: CheckedProof) {
        let (core, relay) = (self.core.clone(), self.relay.clone());
        self.core
            .on_ledger(move |_, ledger| log_late(&core, &relay, ledger, LatePart::Conflict(proof)));
    }

    fn log_rival(&self, proof: CheckedProof) {
        let evidence = Evidence::new(&self.core, &self.relay, proof.fragments());
        self.core.on_ledger(move |_, ledger| {
            evidence.log_with(ledger, |it, now| it.log_rival(&proof, now))
        });
    }

    fn commits(&self) -> watch::Receiver<()> {
        self.core.commits.subscribe()
    }

    async fn ingest_sets(&self, sets: Vec<SignedSet>) {
        match self.relay.forwards() {
            true => self.forward(sets).await,
            false => self.core.feed_sets(sets).await,
        }
    }

    async fn ingest(&self, fragments: Vec<Bytes>) {
        self.core.feed(fragments, Origin::Repair).await;
    }
}
