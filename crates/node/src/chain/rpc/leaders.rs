//! Counts an RPC's leaders as its vote, and says when to ask for them again.
//!
//! [`Votes`] has the rule for whose leaders are in force.

use std::ops::Range;
use std::time::Duration;

use keelway_api::Refusal;
use keelway_api::proto::SetEpochRequest;
use keelway_backoff::Backoff;
use keelway_epochs::{Epoch, Source, Standing, Votes, digest, has_exact_stakes, leaders_of};
use tokio::time::Instant;

use super::fetch::RETRY;
use crate::NodeHandle;
use crate::chain::epochs::Heard;

/// The wait between looks at the stored leaders.
const RECHECK: Backoff = Backoff::from_secs(4, 600);
/// So near to its turn, an epoch that an RPC has got wrong is asked for in every slot.
const NEAR_TURN_SLOTS: u64 = 16;

/// One RPC's part in one epoch's leaders.
pub struct Voter<'a> {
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
    tries: u32,
    /// What it found at the last poll.
    votes: Option<Votes>,
    was_awaited: bool,
}

impl Recheck {
    pub fn new(slot: u64) -> Self {
        Self { tried: Instant::now(), slot, tries: 0, votes: None, was_awaited: false }
    }

    /// Counts a try if one is due. They come ever less often, but sooner before a turn and while no blocks come.
    pub fn try_now(&mut self, of: &Voter<'_>) -> bool {
        let (core, start) = (&of.node.core, of.slots.start);
        let is_awaited = matches!(of.standing(), Standing::Unheard | Standing::Best);
        let is_newly_awaited = !std::mem::replace(&mut self.was_awaited, is_awaited) && is_awaited;
        // An RPC has changed its schedule, so reset the back-off and check again soon.
        if std::mem::replace(&mut self.votes, of.votes()) != self.votes {
            self.tries = 0;
        }
        let lacks_blocks = of.slot >= start && !core.tip.lock().are_blocks_coming(core.now());
        let wait = if is_newly_awaited || of.slot > self.slot && of.is_doubted_at_its_turn() {
            Duration::ZERO
        } else if start.saturating_sub(of.slot) < start.saturating_sub(self.slot) / 2 {
            RECHECK.first
        } else {
            let longest = if lacks_blocks || is_awaited { RETRY.longest } else { RECHECK.longest };
            Backoff { longest, ..RECHECK }.nth(self.tries)
        };
        if self.tried.elapsed() < wait {
            return false;
        }
        (self.tried, self.slot) = (Instant::now(), of.slot);
        self.tries = if is_newly_awaited { 0 } else { self.tries + 1 };
        true
    }
}

impl Voter<'_> {
    pub fn stored(&self) -> Option<Epoch> {
        let slots = self.slots.start..=self.slots.end - 1;
        let is_it = |it: &&Epoch| it.source != Source::Host && it.slots == slots;
        self.node.core.epochs().iter().find(is_it).cloned()
    }

    fn votes(&self) -> Option<Votes> {
        self.stored()?.votes
    }

    fn standing(&self) -> Standing {
        let names = &self.node.core.rpcs.names;
        self.votes().map_or(Standing::Unheard, |it| it.standing(names, &names[self.rpc]))
    }

    /// What the RPC's `reply` changes in the store, if anything.
    pub fn judge(&self, reply: &SetEpochRequest) -> Option<Heard> {
        let (names, named) = (&self.node.core.rpcs.names, digest(leaders_of(reply)));
        let Some(stored) = self.stored() else {
            let votes = Votes::of(&names[self.rpc], named);
            return Some(Heard { before: None, votes, replaces: false, takes_reply: true });
        };
        // Earlier releases noted no giver.
        let assumed =
            || Votes::assumed(&names[0], digest(stored.leaders.iter().map(|it| &it.1.0[..])));
        let mut votes = stored.votes.clone().unwrap_or_else(assumed);
        let replaces = votes.cast(names, &names[self.rpc], named);
        let takes_reply = replaces || votes.are_in_force(named) && has_exact_stakes(reply);
        let is_damaged = self.node.core.epochs().is_damaged(&stored);
        let is_news = takes_reply || is_damaged || stored.votes.as_ref() != Some(&votes);
        is_news.then_some(Heard { before: stored.votes, votes, replaces, takes_reply })
    }

    /// Stores what the `reply` changes. If another RPC's is stored meanwhile, it is judged again.
    pub async fn store(&self, source: Source, reply: &SetEpochRequest) -> Result<(), Refusal> {
        while let Some(heard) = self.judge(reply) {
            let replaces = heard.replaces;
            if !self.node.add_rpcs_epoch(source, reply.clone(), heard).await? {
                continue;
            }
            let (first_slot, url) = (self.slots.start, &self.node.core.settings.rpc[self.rpc]);
            if replaces && self.slot < first_slot {
                tracing::warn!(first_slot, %url, "an RPC corrected the next epoch's leaders");
            } else if replaces {
                tracing::warn!(first_slot, %url, "an RPC corrected the leaders of an epoch");
            }
            break;
        }
        Ok(())
    }

    fn is_doubted_at_its_turn(&self) -> bool {
        // The RPC may lag, and a leader may sign early.
        let places = [self.slot, self.node.core.tip.lock().chain_tip()];
        places.iter().any(|it| it.abs_diff(self.slots.start) <= NEAR_TURN_SLOTS)
            && self.slot.saturating_sub(self.slots.start) <= NEAR_TURN_SLOTS
            && self.votes().is_some_and(|it| it.show_an_error())
    }
}
