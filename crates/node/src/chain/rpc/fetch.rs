//! Gets the epochs around an RPC's slot from it, and stores them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use keelway_api::proto::SetEpochRequest;
use keelway_backoff::Backoff;
use keelway_epochs::{Source, leaders_of};
use keelway_rpc::{Chain, Fault};
use tokio::sync::watch;
use tokio::time::Instant;

use super::follower::{Follower, POLL_EVERY, Present};
use super::leaders::{Recheck, Voter};
use super::trouble::Trouble;

/// The wait between tries for what the tip does not need.
pub const RETRY: Backoff = Backoff { first: POLL_EVERY, longest: Duration::from_secs(60) };
/// An RPC knows the next epoch once it has rooted a slot of this one, which takes about 32 slots.
const NEXT_EPOCH_DUE_SLOTS: u64 = 150;
/// The last epoch, the current one and the next.
const MOST_DOWNLOADS: usize = 3;

/// When it last asked for what the epoch that begins at `first_slot` lacks around it, and how long it then waits.
struct Retry {
    first_slot: u64,
    tried: Instant,
    wait: Duration,
}

async fn next_poll(polls: &mut watch::Receiver<Option<Present>>) -> Option<Present> {
    polls.changed().await.ok()?;
    polls.borrow_and_update().clone()
}

impl Follower<'_> {
    pub(super) async fn keep_neighbours(&self) {
        let (mut polls, mut retry) = (self.present.subscribe(), None::<Retry>);
        while let Some(Present { chain, epoch, slot }) = next_poll(&mut polls).await {
            let last = retry.as_ref().filter(|last| last.first_slot == epoch.start);
            // Tries come closer together again as the epoch runs out.
            let time_left = self.node.core.window().pace.time_of(epoch.end - slot);
            if last.is_some_and(|last| last.tried.elapsed() < last.wait.min(time_left / 4)) {
                continue;
            }
            let wait = last.map_or(RETRY.first, |last| RETRY.after(last.wait));
            let lack = self.get_neighbours(&chain, &epoch).await.err();
            if let Some(Fault::Malformed(_)) = lack.as_ref().and_then(Trouble::fault) {
                // The epoch's bounds may be what is wrong.
                self.doubt_chain();
            }
            let is_early = slot - epoch.start < NEXT_EPOCH_DUE_SLOTS;
            let lack = lack.filter(|it| !(is_early && it.fault() == Some(&Fault::Null)));
            self.lack.replace(lack.map(|it| Trouble::NextEpoch(it.into())));
            retry = Some(Retry { first_slot: epoch.start, tried: Instant::now(), wait });
        }
    }

    /// The stored leaders of this epoch and the next may be wrong, so it asks for them again.
    pub(super) async fn keep_voting(&self) {
        let (mut polls, mut rechecks) = (self.present.subscribe(), BTreeMap::<u64, Recheck>::new());
        while let Some(Present { chain, epoch, slot }) = next_poll(&mut polls).await {
            // The waits begin anew at an epoch's turn.
            rechecks.retain(|_, it| epoch.contains(&it.slot));
            let next = chain.epochs.epoch_of(epoch.end);
            for slots in [epoch].into_iter().chain(next) {
                let recheck = rechecks.entry(slots.start).or_insert(Recheck::new(slot));
                let voter = Voter { slot, ..self.voter(&slots) };
                if voter.stored().is_some()
                    && recheck.try_now(&voter)
                    && let Err(trouble) = self.fetch_epoch(&chain, &slots).await
                {
                    tracing::debug!(%trouble, "the RPC's last vote stands");
                }
            }
        }
    }

    /// Fails if the next epoch is lacking. The node can do without the last one, and without exact stakes.
    async fn get_neighbours(&self, chain: &Chain, epoch: &Range<u64>) -> Result<(), Trouble> {
        let next = chain.epochs.epoch_of(epoch.end).ok_or(Trouble::NoEpoch(epoch.end))?;
        let outcome = self.get_epoch(chain, &next).await;
        let last = epoch.start.checked_sub(1).and_then(|slot| chain.epochs.epoch_of(slot));
        self.get_past_epochs(chain, epoch).await;
        for slots in [epoch, &next].into_iter().chain(&last) {
            let stored = self.voter(slots).stored();
            if stored.is_some_and(|it| self.node.core.epochs().is_damaged(&it)) {
                _ = self.fetch_epoch(chain, slots).await;
            }
            if let Err(trouble) = self.get_exact_stakes(chain, slots).await {
                tracing::debug!(first_slot = slots.start, %trouble, "slot counts stand for stakes");
            }
        }
        outcome
    }

    /// Gets the last epoch, and those that an outage has left out or the window reaches, while the RPC has them.
    async fn get_past_epochs(&self, chain: &Chain, epoch: &Range<u64>) {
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
        let slot = self.present.borrow().as_ref().map_or(slots.start, |it| it.slot);
        Voter { node: self.node, rpc: self.index, slots, slot }
    }

    pub(super) async fn get_epoch(&self, chain: &Chain, slots: &Range<u64>) -> Result<(), Trouble> {
        if self.voter(slots).stored().is_some() {
            return Ok(());
        }
        self.fetch_epoch(chain, slots).await
    }

    /// A download outlasts a failure of what follows it, unless that shows another chain.
    async fn fetch_epoch(&self, chain: &Chain, slots: &Range<u64>) -> Result<(), Trouble> {
        let kept = self.downloads.borrow_mut().remove(&slots.start);
        let epoch = match kept.filter(|it| it.leaders.len() as u64 == slots.end - slots.start) {
            Some(epoch) => epoch,
            None => self.rpc.leaders(slots).await?,
        };
        let outcome = self.store(chain, slots, &epoch).await;
        let mut downloads = self.downloads.borrow_mut();
        if outcome.as_ref().is_err_and(|it| !it.is_other_chain()) {
            downloads.insert(slots.start, epoch);
        }
        if downloads.len() > MOST_DOWNLOADS {
            downloads.pop_first();
        }
        outcome
    }

    /// Replaces the counts of slots that stand for a stored epoch's stakes.
    async fn get_exact_stakes(&self, chain: &Chain, slots: &Range<u64>) -> Result<(), Trouble> {
        if self.voter(slots).stored().is_none_or(|epoch| !epoch.has_counts_for_stakes()) {
            return Ok(());
        }
        let stakes = self.rpc.stakes(slots.start).await?;
        let named = self.rpc.leaders(slots).await?;
        let leaders = leaders_of(&named).filter_map(<[u8]>::first_chunk);
        let epoch = SetEpochRequest::new(slots.start, leaders.copied(), stakes);
        self.store(chain, slots, &epoch).await
    }

    /// The chain is checked after the reply, and with its version before new leaders come into force.
    async fn store(
        &self,
        chain: &Chain,
        slots: &Range<u64>,
        reply: &SetEpochRequest,
    ) -> Result<(), Trouble> {
        // A restart of the cluster leaves past leaders as they were.
        let is_past = self.voter(slots).slot >= slots.end;
        match self.voter(slots).judge(reply) {
            None => return Ok(()),
            Some(it) if !is_past && (it.replaces || it.before.is_none()) => {
                self.check_chain_anew().await?
            }
            Some(_) => self.checked_chain().await?,
        };
        Ok(self.voter(slots).store(Source::Rpc { genesis: chain.genesis }, reply).await?)
    }
}
