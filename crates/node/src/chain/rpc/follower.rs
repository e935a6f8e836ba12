//! Follows one RPC: checks its chain, and offers its slot as the tip. [`super::fetch`] gets the epochs around that.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashSet};
use std::mem::Discriminant;
use std::ops::Range;
use std::time::Duration;

use keelway_api::proto::SetEpochRequest;
use keelway_epochs::Source;
use keelway_rpc::{Chain, Fault, Reading, Rpc};
use keelway_types::SlotLength;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::trouble::Trouble;
use crate::NodeHandle;

/// Well within the 3.2 s after which the default window counts its tip as silent.
pub const POLL_EVERY: Duration = Duration::from_millis(400);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// For the small calls beside the slot's. With all of them, a node makes under five calls a second.
const CHECK_EVERY: Duration = Duration::from_secs(2);
/// The chain version takes megabytes to ask for. It changes only when the cluster restarts.
const CHECK_VERSION_EVERY: Duration = Duration::from_secs(600);
/// The same for an RPC that has had trouble since, as a restart of the cluster causes.
const RECHECK_VERSION_AFTER: Duration = Duration::from_secs(30);

/// Its loops run side by side in one task.
pub struct Follower<'a> {
    pub(super) node: &'a NodeHandle,
    pub(super) index: usize,
    pub(super) rpc: Rpc,
    pub(super) present: watch::Sender<Option<Present>>,
    /// Leaders that wait for a check or a write that has failed, by their first slot.
    pub(super) downloads: RefCell<BTreeMap<u64, SetEpochRequest>>,
    /// Why the next epoch is lacking.
    pub(super) lack: RefCell<Option<Trouble>>,
    /// What it last said of its chain, and when.
    chain: Cell<Option<(Chain, Instant)>>,
    has_had_trouble: Cell<bool>,
    /// What was wrong at the last poll. `None` before the first has ended.
    troubles: RefCell<Option<Vec<Trouble>>>,
    /// The kinds of trouble that have been logged since it last worked.
    logged: RefCell<HashSet<Discriminant<Trouble>>>,
}

/// Where the RPC was at its last poll.
#[derive(Clone)]
pub struct Present {
    pub chain: Chain,
    pub epoch: Range<u64>,
    pub slot: u64,
}

/// What one poll hands on to the next, unless it fails.
#[derive(Default)]
struct Polls {
    slot: Option<u64>,
    /// When it was last asked for its health and genesis, and for the chain's clock.
    checked: Option<Instant>,
    dated: Option<Instant>,
    illness: Option<Trouble>,
    lacks_clock: bool,
}

/// Notes a try, if [`CHECK_EVERY`] has passed since the `last`.
fn is_due(last: &mut Option<Instant>) -> bool {
    let is_due = last.is_none_or(|it| it.elapsed() >= CHECK_EVERY);
    *last = if is_due { Some(Instant::now()) } else { *last };
    is_due
}

impl<'a> Follower<'a> {
    pub fn new(node: &'a NodeHandle, index: usize, rpc: Rpc) -> Self {
        Self {
            node,
            index,
            rpc,
            present: watch::Sender::new(None),
            downloads: RefCell::default(),
            lack: RefCell::default(),
            chain: Cell::default(),
            has_had_trouble: Cell::default(),
            troubles: RefCell::default(),
            logged: RefCell::default(),
        }
    }

    /// Epochs take large and slow calls. Each job has a loop, so that neither the tip nor a correction waits.
    pub async fn run(self) {
        // A poll may wait long for a rate limit.
        let keep_reporting = async {
            loop {
                sleep(POLL_EVERY).await;
                self.report();
            }
        };
        tokio::join!(
            self.keep_tip(),
            self.keep_neighbours(),
            self.keep_voting(),
            self.keep_root(),
            keep_reporting
        );
    }

    /// Asks only an RPC whose polls work, since those check its chain.
    async fn keep_root(&self) {
        let (core, mut polls) = (&self.node.core, self.present.subscribe());
        while core.settings.takes_tip_from_rpc() && polls.changed().await.is_ok() {
            if let Ok(slot) = self.rpc.finalized_slot().await {
                let is_sound = self.troubles.borrow().as_ref().is_some_and(Vec::is_empty);
                core.tip.lock().note_finalized(slot, is_sound, core.now());
            }
            sleep(CHECK_EVERY).await;
            polls.mark_unchanged();
        }
    }

    async fn keep_tip(&self) {
        let mut polls = Polls::default();
        loop {
            let (troubles, pause) = match self.poll(&mut polls).await {
                Ok(lag) => {
                    let core = &self.node.core;
                    *core.rpcs.polled_at.lock() = Some(core.now().monotonic);
                    (Vec::from_iter(polls.illness.clone().into_iter().chain(lag)), POLL_EVERY)
                }
                Err(trouble) => {
                    polls = Polls::default();
                    (vec![trouble], PAUSE_AFTER_FAILURE)
                }
            };
            self.note_chain(&troubles);
            self.has_had_trouble.update(|had| had || !troubles.is_empty());
            self.troubles.replace(Some(troubles));
            self.report();
            sleep(pause).await;
        }
    }

    /// An RPC that was on another chain counts as being there until it is seen on this one.
    fn note_chain(&self, troubles: &[Trouble]) {
        let core = &self.node.core;
        let is_own = self.chain.get().is_some_and(|(chain, _)| self.require_own(chain).is_ok());
        let noted = &mut core.rpcs.chains.lock()[self.index];
        *noted = match troubles.iter().find(|it| it.is_other_chain()) {
            Some(other) => Some(Err(format!("{}: {other}", core.settings.rpc[self.index]))),
            None if troubles.is_empty() => Some(Ok(())),
            None => noted.take().filter(|it| it.is_err() && !is_own),
        };
    }

    /// Fails if it has no slot to offer. Otherwise it says if that slot is behind or far ahead.
    async fn poll(&self, polls: &mut Polls) -> Result<Option<Trouble>, Trouble> {
        let core = &self.node.core;
        let is_doubted = self.troubles.borrow().as_ref().is_none_or(|it| !it.is_empty());
        let is_checked = is_doubted && is_due(&mut polls.checked);
        if is_checked {
            polls.illness = self.rpc.check_health().await.err().map(Trouble::Call);
        }
        let read = self.rpc.slot().await?;
        let (slot, window) = (read.slot, core.window());
        // One URL can lead to many servers, and a slot that is far from the last may be another chain's.
        let last = polls.slot.replace(slot);
        let is_new = last.is_none_or(|last| last.abs_diff(slot) > window.held_above - window.tip);
        let chain = match self.recent_chain().filter(|_| !is_checked && !is_new) {
            Some(chain) => self.require_own(chain)?,
            None => self.checked_chain().await?,
        };
        core.rpcs.statuses.lock()[self.index].slot = Some(slot);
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
        let read = if is_jump { self.confirmed(read, is_new).await? } else { read };
        let slot = read.slot;
        let live = core.tip.lock().refuse_far_tip(slot, core.now());
        if let Some(live) = live {
            // Its epochs may still be right, and the chain will need the next one.
            let epoch = chain.epochs.epoch_of(live).ok_or(Trouble::NoEpoch(live))?;
            self.present.send_replace(Some(Present { chain, epoch, slot: live }));
            return Ok(Some(Trouble::Ahead(slot, live)));
        }
        let lag = self.offer_tip(read, polls).await;
        let slot = slot.clamp(epoch.start, epoch.end - 1);
        self.present.send_replace(Some(Present { chain, epoch, slot }));
        Ok(lag)
    }

    fn recent_chain(&self) -> Option<Chain> {
        let lasts =
            if self.has_had_trouble.get() { RECHECK_VERSION_AFTER } else { CHECK_VERSION_EVERY };
        self.chain.get().filter(|(_, at)| at.elapsed() < lasts).map(|(chain, _)| chain)
    }

    /// Asks only for the genesis, unless that has changed or the version is due.
    pub(super) async fn checked_chain(&self) -> Result<Chain, Trouble> {
        let Some(chain) = self.recent_chain() else { return self.check_chain_anew().await };
        let genesis = self.rpc.genesis().await?;
        let chain = if genesis == chain.genesis { chain } else { self.check_chain_anew().await? };
        self.require_own(Chain { genesis, ..chain })
    }

    pub(super) async fn check_chain_anew(&self) -> Result<Chain, Trouble> {
        let chain = self.rpc.chain().await?;
        self.chain.set(Some((chain, Instant::now())));
        self.has_had_trouble.set(false);
        self.require_own(chain)
    }

    /// Has the chain asked for again soon.
    pub(super) fn doubt_chain(&self) {
        self.has_had_trouble.set(true);
    }

    fn require_own(&self, chain: Chain) -> Result<Chain, Trouble> {
        let core = &self.node.core;
        if let Some(other) = chain.version.filter(|&it| it != core.settings.chain_version) {
            return Err(Trouble::OtherVersion(other, core.settings.chain_version));
        }
        let stored = core.epochs().iter().find_map(|epoch| match epoch.source {
            Source::Rpc { genesis } => Some(genesis),
            Source::Host | Source::Upstream => None,
        });
        let own = *core.rpcs.genesis.get_or_init(|| stored.unwrap_or(chain.genesis));
        if chain.genesis == own { Ok(chain) } else { Err(Trouble::OtherGenesis(chain.genesis)) }
    }

    /// The slow calls come first, so that the slot is fresh. A second reading that the time since the first
    /// can't explain is not taken either.
    async fn confirmed(&self, first: Reading, is_new: bool) -> Result<Reading, Trouble> {
        if is_new && self.chain.get().is_none_or(|(_, checked)| checked < first.asked) {
            self.check_chain_anew().await?;
        }
        let again = self.rpc.slot().await?;
        if is_new {
            self.checked_chain().await?;
        }
        let most_made = SlotLength::SHORTEST.slots_covering(first.asked.elapsed());
        Ok(if again.slot.saturating_sub(first.slot) <= most_made { again } else { first })
    }

    /// The tip comes with all that is known of its lag, so that no packet is refused on the RPC's report alone.
    async fn offer_tip(
        &self,
        Reading { slot, asked }: Reading,
        polls: &mut Polls,
    ) -> Option<Trouble> {
        let core = Some(&self.node.core).filter(|core| core.settings.takes_tip_from_rpc())?;
        let (is_untested, mut clock) = (core.tip.lock().is_tip_untested(core.now()), None);
        if is_untested && is_due(&mut polls.dated) {
            clock = self.rpc.clock().await.ok();
            polls.lacks_clock = clock.is_none();
        }
        let admitted = match polls.illness.as_ref().and_then(Trouble::fault) {
            Some(&Fault::Unhealthy(slots_behind)) => slots_behind,
            _ => None,
        };
        // Without the clock, only the packets that the node refuses hint at where the chain is.
        let refused = core.rpcs.newest_refused.lock().filter(|_| polls.lacks_clock);

        let mut tracker = core.tip.lock();
        let (before, now) = (tracker.host(), core.now());
        let chain_at = tracker.offer_tip_of_age(slot, asked.elapsed(), now);
        if let Some((dated, made_unix)) = clock {
            tracker.date_tip(dated.min(slot), made_unix, now);
        }
        let hinted =
            refused.filter(|&it| it > tracker.window(now).last).map(|it| it.saturating_sub(slot));
        tracker.suspect_lag(slot, admitted.max(hinted).unwrap_or(0), now);
        let has_moved = tracker.host() != before;
        drop(tracker);
        if has_moved {
            core.tick_soon();
        }
        Some(Trouble::Behind(slot, chain_at?))
    }

    /// Logs only a new kind of trouble, and its end, since the text may change with each poll.
    fn report(&self) {
        let (core, polled) = (&self.node.core, self.troubles.borrow().clone());
        let refusal = self.rpc.refusal().map(Trouble::Call);
        if polled.is_none() && refusal.is_none() {
            return;
        }
        let disputes = core.disputes(self.index).into_iter().map(Trouble::OtherLeaders);
        let troubles = refusal.into_iter().chain(polled.into_iter().flatten());
        let troubles = Vec::from_iter(troubles.chain(self.lack.borrow().clone()).chain(disputes));
        let mut texts = Vec::from_iter(troubles.iter().map(Trouble::to_string));
        texts.dedup();
        let (url, trouble) = (&core.settings.rpc[self.index], texts.join("; "));
        let mut logged = self.logged.borrow_mut();
        let known = logged.len();
        logged.extend(troubles.iter().map(std::mem::discriminant));
        if logged.len() > known {
            tracing::warn!(%url, trouble, "an RPC has trouble");
        } else if troubles.is_empty() && known > 0 {
            logged.clear();
            tracing::info!(%url, "an RPC works again");
        }
        core.rpcs.statuses.lock()[self.index].trouble = trouble;
    }
}
