//! Follows one RPC: checks its chain, stores the epochs around its slot, and offers that slot as the tip.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use keelway_api::Refusal;
use keelway_api::proto::SetEpochRequest;
use keelway_epochs::{Epoch, Source, leaders_of};
use keelway_fragment::PublicKey;
use keelway_rpc::{Chain, Fault, Rpc};
use keelway_types::SlotLength;
use tokio::sync::watch;

use super::leaders::{Recheck, Voter};
use crate::NodeHandle;

/// Well within the 3.2 s after which the default window counts its tip as silent.
pub const POLL_EVERY: Duration = Duration::from_millis(400);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// The chain version takes megabytes to ask for. It changes only when the cluster restarts.
const CHECK_VERSION_EVERY: Duration = Duration::from_secs(600);
/// The same for an RPC that has trouble.
const RECHECK_VERSION_AFTER: Duration = Duration::from_secs(30);
/// The wait between tries for what the tip does not need doubles up to this.
pub const LONGEST_RETRY: Duration = Duration::from_secs(60);
/// An RPC knows the next epoch once it has rooted a slot of this one, which takes about 32 slots.
const NEXT_EPOCH_DUE_SLOTS: u64 = 150;

#[derive(Clone, Debug, thiserror::Error)]
enum Trouble {
    #[error(transparent)]
    Call(#[from] keelway_rpc::Error),
    #[error(transparent)]
    NotTaken(#[from] Refusal),
    #[error("it is on another chain, with version {0} in place of {1}")]
    OtherVersion(u16, u16),
    #[error("it is on another chain, with genesis {}", PublicKey(*.0))]
    OtherGenesis([u8; 32]),
    #[error("by its epoch schedule, slot {0} is in no epoch that a node can hold")]
    NoEpoch(u64),
    #[error("it is behind at slot {0}; unless the chain has halted, that is near slot {1}")]
    Behind(u64, u64),
    #[error("it is far ahead at slot {0}, while leaders are signing slot {1}")]
    Ahead(u64, u64),
    #[error("for the epoch at slot {0}, it names other leaders than those in force")]
    OtherLeaders(u64),
    #[error("for the next epoch, {0}")]
    NextEpoch(Box<Self>),
}

impl Trouble {
    fn is(&self, fault: &Fault) -> bool {
        matches!(self, Self::Call(error) if error.fault == *fault)
    }
}

pub struct Follower<'a> {
    node: &'a NodeHandle,
    index: usize,
    rpc: Rpc,
    /// What it last said of its chain, and when.
    chain: Option<(Chain, Instant)>,
    /// Whether the last poll gave no slot, or one that is behind.
    is_doubted: bool,
    has_trouble: bool,
    neighbours: Option<Retry>,
    /// Where it was at its last poll.
    slot: u64,
}

/// An RPC's slot is as old as the call for it.
#[derive(Clone, Copy)]
struct Reading {
    slot: u64,
    asked: Instant,
}

/// Where the RPC was at its last poll.
#[derive(Clone)]
struct Present {
    chain: Chain,
    epoch: Range<u64>,
    slot: u64,
}

impl Present {
    fn this_epoch_and_next(&self) -> impl Iterator<Item = Range<u64>> {
        [self.epoch.clone()].into_iter().chain(self.chain.epochs.epoch_of(self.epoch.end))
    }
}

/// When to ask again for what the epoch that begins at `first_slot` still lacks around it.
struct Retry {
    first_slot: u64,
    tried: Instant,
    wait: Duration,
    outcome: Result<(), Trouble>,
}

impl<'a> Follower<'a> {
    pub fn new(node: &'a NodeHandle, index: usize, rpc: Rpc) -> Self {
        Self {
            node,
            index,
            rpc,
            chain: None,
            is_doubted: true,
            has_trouble: false,
            neighbours: None,
            slot: 0,
        }
    }

    /// Epochs take large and slow calls. Twins make those, so that neither the tip nor a correction waits.
    pub async fn run(self) {
        let twin = || Self::new(self.node, self.index, self.rpc.clone());
        let (present, lack) = (watch::Sender::new(None), RefCell::default());
        tokio::join!(
            twin().keep_neighbours(present.subscribe(), &lack),
            twin().keep_leaders_right(present.subscribe()),
            self.keep_tip(&present, &lack)
        );
    }

    async fn next_poll(&mut self, polls: &mut watch::Receiver<Option<Present>>) -> Option<Present> {
        polls.changed().await.ok()?;
        let present = polls.borrow_and_update().clone()?;
        self.slot = present.slot.clamp(present.epoch.start, present.epoch.end - 1);
        Some(present)
    }

    async fn keep_neighbours(
        mut self,
        mut polls: watch::Receiver<Option<Present>>,
        lack: &RefCell<Option<Trouble>>,
    ) {
        while let Some(Present { chain, epoch, slot }) = self.next_poll(&mut polls).await {
            lack.replace(self.get_neighbours_if_due(&chain, &epoch, slot).await.err());
        }
    }

    /// The stored leaders of this epoch and the next may be wrong, so it asks for them again.
    async fn keep_leaders_right(mut self, mut polls: watch::Receiver<Option<Present>>) {
        let mut rechecks = BTreeMap::<u64, Recheck>::new();
        while let Some(present) = self.next_poll(&mut polls).await {
            // The waits begin anew at an epoch's turn.
            rechecks.retain(|_, it| present.epoch.contains(&it.slot));
            for slots in present.this_epoch_and_next() {
                let recheck = rechecks.entry(slots.start).or_insert(Recheck::new(self.slot));
                if self.stored(&slots).is_some()
                    && recheck.try_now(&self.voter(&slots))
                    && let Err(trouble) = self.fetch_epoch(&present.chain, &slots).await
                {
                    tracing::debug!(%trouble, "the RPC's last vote stands");
                }
            }
        }
    }

    async fn keep_tip(
        mut self,
        present: &watch::Sender<Option<Present>>,
        lack: &RefCell<Option<Trouble>>,
    ) {
        loop {
            let (troubles, pause) = match self.poll(present).await {
                Ok(lag) => {
                    let mut all = Vec::from_iter(lag.into_iter().chain(lack.borrow().clone()));
                    all.extend(
                        self.node.core.disputes(self.index).into_iter().map(Trouble::OtherLeaders),
                    );
                    (all, POLL_EVERY)
                }
                Err(trouble) => (vec![trouble], PAUSE_AFTER_FAILURE),
            };
            let spares_tip =
                |it: &_| matches!(it, Trouble::NextEpoch(_) | Trouble::OtherLeaders(_));
            self.is_doubted = !troubles.iter().all(spares_tip);
            self.report(Vec::from_iter(troubles.iter().map(Trouble::to_string)).join("; "));
            tokio::time::sleep(pause).await;
        }
    }

    /// Fails if it has no slot to offer. Otherwise it says if that slot is behind or far ahead.
    async fn poll(
        &mut self,
        present: &watch::Sender<Option<Present>>,
    ) -> Result<Option<Trouble>, Trouble> {
        if self.is_doubted {
            self.rpc.check_health().await?;
        }
        let read = self.read_slot().await?;
        let (slot, chain) = (read.slot, self.checked_chain().await?);
        let core = &self.node.core;
        core.rpcs.statuses.lock()[self.index].slot = Some(slot);
        self.slot = slot;
        let epoch = chain.epochs.epoch_of(slot).ok_or(Trouble::NoEpoch(slot))?;
        let window = core.window();
        if epoch.end <= window.first {
            return Err(Trouble::Behind(slot, window.tip));
        }
        // The leaders come first. A tip without them would give up blocks that the node can't check.
        self.get_epoch(&chain, &epoch).await?;
        // One wrong reply must not move the tip past the window.
        let by_time = window.held_above.saturating_add(window.tip_lag);
        let is_jump = core.settings.takes_tip_from_rpc() && slot > by_time;
        let read = if is_jump { self.confirmed(read).await? } else { read };
        let slot = read.slot;
        let live = core.tip.lock().refuse_far_tip(slot, core.now());
        if let Some(live) = live {
            // Its epochs may still be right, and the chain will need the next one.
            let epoch = chain.epochs.epoch_of(live).ok_or(Trouble::NoEpoch(live))?;
            present.send_replace(Some(Present { chain, epoch, slot: live }));
            return Ok(Some(Trouble::Ahead(slot, live)));
        }
        present.send_replace(Some(Present { chain, epoch, slot }));
        let is_untested = core.tip.lock().is_tip_untested(core.now());
        let lag = self.offer_tip(read);
        // An RPC may leave this call out.
        if is_untested && let Ok((slot, made_unix)) = self.rpc.clock().await {
            core.tip.lock().date_tip(slot, made_unix, core.now());
        }
        Ok(lag)
    }

    async fn read_slot(&self) -> Result<Reading, Trouble> {
        let asked = Instant::now();
        Ok(Reading { slot: self.rpc.slot().await?, asked })
    }

    /// The genesis is asked for after each reply that the node would act on, since one URL can lead to many servers.
    async fn checked_chain(&mut self) -> Result<Chain, Trouble> {
        let (core, genesis) = (&self.node.core, self.rpc.genesis().await?);
        let lasts = if self.is_doubted { RECHECK_VERSION_AFTER } else { CHECK_VERSION_EVERY };
        let chain = match self.chain {
            Some((chain, at)) if chain.genesis == genesis && at.elapsed() < lasts => chain,
            _ => self.chain.insert((self.rpc.chain().await?, Instant::now())).0,
        };
        if chain.version != core.settings.chain_version {
            return Err(Trouble::OtherVersion(chain.version, core.settings.chain_version));
        }
        let stored = core.epochs().iter().find_map(|epoch| match epoch.source {
            Source::Rpc { genesis } => Some(genesis),
            Source::Host | Source::Upstream => None,
        });
        let own = *core.rpcs.genesis.get_or_init(|| stored.unwrap_or(chain.genesis));
        match [genesis, chain.genesis].into_iter().find(|&other| other != own) {
            Some(other) => Err(Trouble::OtherGenesis(other)),
            None => Ok(chain),
        }
    }

    /// The slow calls come first, so that the slot is fresh. A second reading that the time since the first
    /// can't explain is not taken either.
    async fn confirmed(&mut self, first: Reading) -> Result<Reading, Trouble> {
        if self.chain.is_none_or(|(_, checked)| checked < first.asked) {
            self.check_chain_anew().await?;
        }
        let again = self.read_slot().await?;
        self.checked_chain().await?;
        let most_made = SlotLength::SHORTEST.slots_covering(first.asked.elapsed());
        Ok(if again.slot.saturating_sub(first.slot) <= most_made { again } else { first })
    }

    async fn check_chain_anew(&mut self) -> Result<(), Trouble> {
        self.chain = None;
        self.checked_chain().await.map(drop)
    }

    fn offer_tip(&self, Reading { slot, asked }: Reading) -> Option<Trouble> {
        let core = Some(&self.node.core).filter(|core| core.settings.takes_tip_from_rpc())?;
        let mut tracker = core.tip.lock();
        let before = tracker.host();
        let chain_at = tracker.offer_tip_of_age(slot, asked.elapsed(), core.now());
        let has_moved = tracker.host() != before;
        drop(tracker);
        if has_moved {
            core.tick_soon();
        }
        Some(Trouble::Behind(slot, chain_at?))
    }

    async fn get_neighbours_if_due(
        &mut self,
        chain: &Chain,
        epoch: &Range<u64>,
        slot: u64,
    ) -> Result<(), Trouble> {
        let last = self.neighbours.as_ref().filter(|last| last.first_slot == epoch.start);
        // Tries come closer together again as the epoch runs out.
        let time_left = self.node.core.window().pace.time_of(epoch.end - slot);
        if let Some(last) = last.filter(|last| last.tried.elapsed() < last.wait.min(time_left / 4))
        {
            return last.outcome.clone();
        }
        let wait = last.map_or(POLL_EVERY, |last| LONGEST_RETRY.min(2 * last.wait));
        let outcome = match self.get_neighbours(chain, epoch).await {
            Err(it)
                if it.is(&Fault::Null)
                    && slot.saturating_sub(epoch.start) < NEXT_EPOCH_DUE_SLOTS =>
            {
                Ok(())
            }
            outcome => outcome.map_err(|trouble| Trouble::NextEpoch(trouble.into())),
        };
        let retry = Retry { first_slot: epoch.start, tried: Instant::now(), wait, outcome };
        self.neighbours.insert(retry).outcome.clone()
    }

    /// Fails if the next epoch is lacking. The node can do without the last one, and without exact stakes.
    async fn get_neighbours(&mut self, chain: &Chain, epoch: &Range<u64>) -> Result<(), Trouble> {
        let next = chain.epochs.epoch_of(epoch.end).ok_or(Trouble::NoEpoch(epoch.end))?;
        let outcome = self.get_epoch(chain, &next).await;
        let last = epoch.start.checked_sub(1).and_then(|slot| chain.epochs.epoch_of(slot));
        self.get_past_epochs(chain, epoch).await;
        for slots in [epoch, &next].into_iter().chain(&last) {
            if self.stored(slots).is_some_and(|it| self.node.core.epochs().is_damaged(&it)) {
                _ = self.fetch_epoch(chain, slots).await;
            }
            if let Err(trouble) = self.get_exact_stakes(chain, slots).await {
                tracing::debug!(first_slot = slots.start, %trouble, "slot counts stand for stakes");
            }
        }
        outcome
    }

    /// Gets the last epoch, and those that an outage has left out or the window reaches, while the RPC has them.
    async fn get_past_epochs(&mut self, chain: &Chain, epoch: &Range<u64>) {
        let core = &self.node.core;
        let is_tip_known = core.tip.lock().is_tip_known();
        let oldest_stored = core.epochs().iter().map(|it| *it.slots.start()).min();
        let sought = is_tip_known.then(|| core.window().sought_from());
        let lowest = oldest_stored.into_iter().chain(sought).min().unwrap_or(u64::MAX);
        let mut end = epoch.start;
        while (end == epoch.start || end > lowest)
            && let Some(past) = end.checked_sub(1).and_then(|slot| chain.epochs.epoch_of(slot))
            && self.get_epoch(chain, &past).await.is_ok()
        {
            end = past.start;
        }
    }

    fn voter<'b>(&'b self, slots: &'b Range<u64>) -> Voter<'b> {
        Voter { node: self.node, rpc: self.index, slots, slot: self.slot }
    }

    fn stored(&self, slots: &Range<u64>) -> Option<Epoch> {
        self.voter(slots).stored()
    }

    async fn get_epoch(&mut self, chain: &Chain, slots: &Range<u64>) -> Result<(), Trouble> {
        if self.stored(slots).is_some() {
            return Ok(());
        }
        self.fetch_epoch(chain, slots).await
    }

    async fn fetch_epoch(&mut self, chain: &Chain, slots: &Range<u64>) -> Result<(), Trouble> {
        let epoch = self.rpc.leaders(slots).await?;
        self.store(chain, slots, &epoch).await
    }

    /// Replaces the counts of slots that stand for a stored epoch's stakes.
    async fn get_exact_stakes(&mut self, chain: &Chain, slots: &Range<u64>) -> Result<(), Trouble> {
        if self.stored(slots).is_none_or(|epoch| !epoch.has_counts_for_stakes()) {
            return Ok(());
        }
        let stakes = self.rpc.stakes(slots.start).await?;
        let named = self.rpc.leaders(slots).await?;
        let leaders = leaders_of(&named).filter_map(<[u8]>::first_chunk);
        let epoch = SetEpochRequest::new(slots.start, leaders.copied(), stakes);
        self.store(chain, slots, &epoch).await
    }

    async fn store(
        &mut self,
        chain: &Chain,
        slots: &Range<u64>,
        reply: &SetEpochRequest,
    ) -> Result<(), Trouble> {
        if self.voter(slots).judge(reply).is_none() {
            return Ok(());
        }
        self.check_chain_anew().await?;
        self.voter(slots).store(Source::Rpc { genesis: chain.genesis }, reply).await?;
        Ok(())
    }

    /// Logs only when trouble begins or ends, since its text may change with each poll.
    fn report(&mut self, trouble: String) {
        let core = &self.node.core;
        let url = &core.settings.rpc[self.index];
        let had_trouble = std::mem::replace(&mut self.has_trouble, !trouble.is_empty());
        match (had_trouble, self.has_trouble) {
            (false, true) => tracing::warn!(%url, trouble, "an RPC has trouble"),
            (true, false) => tracing::info!(%url, "an RPC works again"),
            _ => {}
        }
        core.rpcs.statuses.lock()[self.index].trouble = trouble;
    }
}
