//! Holds an RPC's leaders against the stored ones, and says when to ask for them again.
//!
//! [`Words`] has the rule for whose count.

use std::hash::Hasher;
use std::ops::Range;
use std::time::{Duration, Instant};

use keelway_api::Refusal;
use keelway_api::proto::SetEpochRequest;
use keelway_epochs::{
    Epoch, Evidence, Source, Standing, Verdict, Words, has_exact_stakes, leaders_of,
};
use keelway_fragment::Schedule;
use tokio::sync::oneshot;
use twox_hash::XxHash3_64;

use super::follower::{LONGEST_RETRY, POLL_EVERY};
use crate::NodeHandle;
use crate::epochs::Heard;
use crate::requests::Request;

/// While blocks come, the wait between looks at the stored leaders doubles from the first to the second.
const RECHECK: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(600)];
/// Leaders that are tried in a lull have as long to bring a block as the last ones had, within these bounds.
const TRIAL: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];
/// After so long without blocks, even one misnamed leader may be why.
const LONG_LULL: Duration = Duration::from_secs(30);
/// A trial waits at most so long for a slot that it changes. That spans the wait between two replies.
const TRIAL_REACH: Duration = LONGEST_RETRY.saturating_add(SILENT_AFTER);
/// Longer than one poll can hang.
const SILENT_AFTER: Duration = Duration::from_secs(10);
/// So near to its turn, an epoch that an RPC has got wrong is asked for in every slot.
const NEAR_TURN_SLOTS: u64 = 16;

/// One RPC's part in one epoch's leaders.
pub struct Hearing<'a> {
    pub node: &'a NodeHandle,
    pub rpc: usize,
    pub slots: &'a Range<u64>,
    /// Where that RPC is.
    pub slot: u64,
}

/// When an RPC was last asked for an epoch's leaders.
pub struct Recheck {
    tried: Instant,
    /// The RPC's slot then.
    pub slot: u64,
    /// How often it has asked, and how often since blocks last came.
    tries: u32,
    tries_without_blocks: u32,
    /// What it found at the last poll.
    words: Option<Words>,
    was_awaited: bool,
}

impl Recheck {
    pub fn new(slot: u64) -> Self {
        Self {
            tried: Instant::now(),
            slot,
            tries: 0,
            tries_without_blocks: 0,
            words: None,
            was_awaited: false,
        }
    }

    /// Counts a try if one is due. They come ever less often, but sooner in a lull and before a turn.
    pub fn try_now(&mut self, of: &Hearing<'_>) -> bool {
        let (lacks_blocks, start) = (of.lull().is_some(), of.slots.start);
        let is_awaited = match of.standing() {
            Standing::Unheard => true,
            Standing::Best => !(lacks_blocks && of.is_on_trial()),
            Standing::InForce | Standing::Outranked => false,
        };
        let is_newly_awaited = !std::mem::replace(&mut self.was_awaited, is_awaited) && is_awaited;
        // A new word may be a wrong one.
        if std::mem::replace(&mut self.words, of.words()) != self.words {
            self.tries = 0;
        }
        if !lacks_blocks {
            self.tries_without_blocks = 0;
        }
        let doubled = |wait: Duration, times| wait.saturating_mul(2u32.saturating_pow(times));
        let wait = if is_newly_awaited || of.slot > self.slot && of.is_doubted_at_its_turn() {
            Duration::ZERO
        } else if lacks_blocks {
            doubled(POLL_EVERY, self.tries_without_blocks).min(LONGEST_RETRY)
        } else if start.saturating_sub(of.slot) < start.saturating_sub(self.slot) / 2 {
            RECHECK[0]
        } else {
            doubled(RECHECK[0], self.tries).min(RECHECK[1])
        };
        if self.tried.elapsed() < wait {
            return false;
        }
        (self.tried, self.slot) = (Instant::now(), of.slot);
        for tries in [&mut self.tries, &mut self.tries_without_blocks] {
            *tries = if is_newly_awaited { 0 } else { *tries + 1 };
        }
        true
    }
}

fn digest<'a>(leaders: impl Iterator<Item = &'a [u8]>) -> u64 {
    let mut digest = XxHash3_64::new();
    leaders.for_each(|key| digest.write(key));
    digest.finish()
}

fn keys_of(leaders: &Schedule) -> impl Iterator<Item = &[u8]> {
    leaders.iter().map(|(_, key)| &key.0[..])
}

fn changed_slots<'a>(stored: &'a Epoch, others: impl Iterator<Item = &'a [u8]>) -> Vec<u64> {
    let pairs = stored.slots.clone().zip(keys_of(&stored.leaders).zip(others));
    pairs.filter(|(_, (a, b))| a != b).map(|(slot, _)| slot).collect()
}

impl Hearing<'_> {
    pub fn stored(&self) -> Option<Epoch> {
        let slots = self.slots.start..=self.slots.end - 1;
        let is_it = |it: &&Epoch| it.source != Source::Host && it.slots == slots;
        self.node.core.epochs().iter().find(is_it).cloned()
    }

    fn words(&self) -> Option<Words> {
        self.stored()?.words
    }

    pub fn standing(&self) -> Standing {
        let names = &self.node.core.rpcs.names;
        self.words().map_or(Standing::Unheard, |it| it.standing(names, &names[self.rpc]))
    }

    /// For an RPC that has failed to send its leaders. If a trial has displaced them, the stored ones stand in.
    pub async fn repeat_displaced_word(&self) {
        let Some(stored) = self.stored().filter(|_| self.standing() == Standing::Best) else {
            return;
        };
        let Some(best) = &stored.displaced else { return };
        let changed = changed_slots(&stored, keys_of(best));
        if matches!(self.evidence(&changed).await, Evidence::None | Evidence::Lull { .. }) {
            self.node.end_trial(&stored, Verdict::Replace).await;
        }
    }

    /// What the RPC's `reply` changes in the store, if anything.
    pub async fn judge(&self, reply: &SetEpochRequest) -> Option<Heard> {
        let (names, named) = (&self.node.core.rpcs.names, digest(leaders_of(reply)));
        let Some(stored) = self.stored() else {
            let words = Words::of(&names[self.rpc], named);
            let (displaced, verdict) = (None, Verdict::Keep);
            return Some(Heard { before: None, words, displaced, verdict, takes_reply: true });
        };
        let own = || keys_of(&stored.leaders);
        let changed = changed_slots(&stored, leaders_of(reply));
        // Earlier releases noted no giver.
        let mut words =
            stored.words.clone().unwrap_or_else(|| Words::assumed(&names[0], digest(own())));
        let evidence = self.evidence(&changed).await;
        let verdict = words.hear(names, &names[self.rpc], named, &evidence);
        let is_damaged = self.node.core.epochs().is_damaged(&stored);
        let takes_reply = verdict != Verdict::Keep || changed.is_empty() && has_exact_stakes(reply);
        let is_news = takes_reply || is_damaged || stored.words.as_ref() != Some(&words);
        is_news.then_some(())?;
        let displaced = words.displaced(names).and_then(|best| {
            if best == named && evidence == Evidence::OnTrial {
                return Some(reply.clone());
            }
            let mut known = stored.displaced.iter().chain([&stored.leaders]);
            known.find(|it| digest(keys_of(it)) == best).map(|it| stored.led_by(it))
        });
        Some(Heard { before: stored.words, words, displaced, verdict, takes_reply })
    }

    /// Stores what the `reply` changes. If another RPC's is stored meanwhile, it is judged again.
    pub async fn store(&self, source: Source, reply: &SetEpochRequest) -> Result<(), Refusal> {
        let (first_slot, mut holding) = (self.slots.start, None);
        while let Some(heard) = self.judge(reply).await {
            let verdict = heard.verdict;
            let displaced = self.stored().filter(|_| verdict == Verdict::Try);
            if let Some(displaced) = displaced.as_ref().filter(|_| holding.is_none()) {
                // The lull may end during the write, and the trial would drop what has come by then.
                holding = Some(self.node.core.hold_packets_of(&displaced.leaders));
                continue;
            }
            let trial =
                displaced.map(|it| self.trial_length(&changed_slots(&it, leaders_of(reply))));
            if let Some(lasts) = trial {
                // Others see the new leaders before this call returns.
                self.node.bar_trials(lasts);
            }
            if !self.node.add_rpcs_epoch(source, reply.clone(), heard).await? {
                continue;
            }
            if let Some(lasts) = trial {
                self.node.bar_trials(lasts);
            }
            if verdict != Verdict::Keep && self.slot >= first_slot {
                *self.node.core.rpcs.in_force_since.lock() = Instant::now();
            }
            let url = &self.node.core.settings.rpc[self.rpc];
            match verdict {
                Verdict::Keep => {}
                Verdict::Try => {
                    tracing::warn!(first_slot, %url, "no blocks come, so an RPC's leaders are tried")
                }
                Verdict::Replace if self.slot < first_slot => {
                    tracing::warn!(first_slot, %url, "an RPC corrected the next epoch's leaders")
                }
                Verdict::Replace => {
                    tracing::warn!(first_slot, %url, "an RPC corrected the leaders of an epoch")
                }
            }
            break;
        }
        Ok(())
    }

    async fn evidence(&self, changed: &[u64]) -> Evidence {
        if changed.is_empty() {
            return Evidence::None;
        }
        if self.slot >= self.slots.end || self.node.has_seen_any(changed.into()).await {
            return Evidence::Settled;
        }
        let Some(empty) = self.lull() else { return Evidence::None };
        if self.is_on_trial() {
            return Evidence::OnTrial;
        }
        let rpcs = &self.node.core.rpcs;
        let explained = changed.iter().filter(|it| empty.contains(it)).count() as u64;
        let answered = rpcs.answered.lock();
        let silent = rpcs.names.iter().zip(&*answered).filter(|it| it.1.elapsed() > SILENT_AFTER);
        Evidence::Lull {
            is_explained: 2 * explained > empty.end.saturating_sub(empty.start)
                || self.wait_in_long_lull(changed).is_some(),
            silent: silent.map(|it| it.0.clone()).collect(),
        }
    }

    /// The slots that have passed empty under these leaders in this run, if the epoch has begun and no blocks come.
    fn lull(&self) -> Option<Range<u64>> {
        let (core, start) = (&self.node.core, self.slots.start);
        let empty =
            core.tip.lock().lull_before(self.slot, core.now()).filter(|_| self.slot >= start)?;
        let lasted = core.rpcs.in_force_since.lock().elapsed();
        let since = self.slot.saturating_sub(core.window().pace.slots_in(lasted));
        Some(empty.start.max(since).max(start)..empty.end)
    }

    /// In a long lull in which a `changed` slot has passed empty, the time until the next, if that is near.
    fn wait_in_long_lull(&self, changed: &[u64]) -> Option<Duration> {
        let (empty, pace) = (self.lull()?, self.node.core.window().pace);
        let (past, coming) = changed.split_at(changed.partition_point(|&it| it <= self.slot));
        let wait = pace.time_of(coming.first()? - self.slot);
        let is_long = pace.time_of(empty.end.saturating_sub(empty.start)) >= LONG_LULL;
        (is_long && wait <= TRIAL_REACH && past.iter().any(|it| empty.contains(it))).then_some(wait)
    }

    fn trial_length(&self, changed: &[u64]) -> Duration {
        let empty = self.lull().map_or(0, |it| it.end.saturating_sub(it.start));
        let lasts = self.node.core.window().pace.time_of(empty).clamp(TRIAL[0], TRIAL[1]);
        // The chain may be slower than its pace says.
        lasts + self.wait_in_long_lull(changed).unwrap_or_default() * 5 / 4
    }

    fn is_on_trial(&self) -> bool {
        self.node.core.rpcs.trial_ends.lock().is_some_and(|end| Instant::now() < end)
    }

    fn is_doubted_at_its_turn(&self) -> bool {
        // The RPC may lag, and a leader may sign early.
        let places = [self.slot, self.node.core.tip.lock().chain_tip()];
        places.iter().any(|it| it.abs_diff(self.slots.start) <= NEAR_TURN_SLOTS)
            && self.slot.saturating_sub(self.slots.start) <= NEAR_TURN_SLOTS
            && self.words().is_some_and(|it| it.show_an_error())
    }
}

impl NodeHandle {
    /// Ends the trial in `epoch` if a changed slot has a fragment, or else if a displaced leader `has_signed`.
    pub(super) async fn decide_trial(&self, epoch: &Epoch, has_signed: bool) {
        let Some(best) = &epoch.displaced else { return };
        if *epoch.slots.end() < self.core.window().first {
            return;
        }
        if has_signed {
            // The lull lasts until the workers have had the packets.
            self.bar_trials(TRIAL[1]);
        }
        if self.has_seen_any(changed_slots(epoch, keys_of(best))).await {
            self.end_trial(epoch, Verdict::Keep).await;
        } else if has_signed {
            self.end_trial(epoch, Verdict::Replace).await;
        }
    }

    /// Keeps the tried leaders for good, or replaces them with the displaced ones. Callers try again.
    async fn end_trial(&self, epoch: &Epoch, verdict: Verdict) {
        let Some((best, mut words)) = epoch.displaced.as_ref().zip(epoch.words.clone()) else {
            return;
        };
        let (rpcs, first_slot) = (&self.core.rpcs, *epoch.slots.start());
        // The setting may have changed since.
        let takes_reply = verdict == Verdict::Replace
            && words.displaced(&rpcs.names) == Some(digest(keys_of(best)));
        if takes_reply {
            words.end_trial(&rpcs.names);
        }
        let heard =
            Heard { before: epoch.words.clone(), words, displaced: None, verdict, takes_reply };
        match self.add_rpcs_epoch(epoch.source, epoch.led_by(best), heard).await {
            Ok(true) if takes_reply => {
                *rpcs.in_force_since.lock() = Instant::now();
                tracing::warn!(first_slot, "the trial of an RPC's leaders is undone");
            }
            Ok(_) => {}
            Err(refusal) => {
                tracing::debug!(first_slot, %refusal, "a trial goes on");
                // Or each packet would cost a write to a failing disk.
                tokio::time::sleep(POLL_EVERY).await;
            }
        }
    }

    /// For so long, no reply replaces the leaders in a lull.
    fn bar_trials(&self, lasts: Duration) {
        *self.core.rpcs.trial_ends.lock() = Some(Instant::now() + lasts);
    }

    /// Whether the node has a fragment of one of these sorted slots. A node that is stopping says yes.
    async fn has_seen_any(&self, slots: Vec<u64>) -> bool {
        let (answer, answered) = oneshot::channel();
        self.core.ask_ledger(Request::Look(Box::new(move |ledger| {
            let seen = ledger.sequencer().seen_slots_newest_first();
            let mut seen = seen.take_while(|slot| Some(slot) >= slots.first());
            _ = answer.send(seen.any(|slot| slots.binary_search(&slot).is_ok()));
            Box::new(|| {})
        })));
        answered.await.unwrap_or(true)
    }
}
