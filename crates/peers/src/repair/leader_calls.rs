//! Holds an overdue slot back until its leader has been asked for it.
//!
//! A block whose leader was cut off in mid-slot is whole only there. No sample of other peers can
//! show that, and to the large side of a partition nothing else looks wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keelway_reassembly::Overdue;
use keelway_signature::PublicKey;
use rand::Rng;

use super::{Action, Leaders, Repairer, View};

/// For how long a slot waits for its own leader.
const PATIENCE: Duration = Duration::from_secs(600);
/// And for those of the other slots of its gap. They may have been skipped because those are down.
const PATIENCE_WITH_OTHERS: Duration = Duration::from_secs(60);
/// The leaders of this many of a gap's slots are asked, from its end down.
const SLOTS_OF_GAP: usize = 256;
/// Calls to one leader are spread over this long for each member, in case all of them call.
const SPREAD_PER_MEMBER: Duration = Duration::from_millis(10);

#[derive(Debug)]
struct Wait {
    since: Duration,
    /// Those that have not yet said that they lack the slot.
    leaders: BTreeSet<PublicKey>,
}

#[derive(Debug, Default)]
pub(super) struct LeaderCalls {
    waits: BTreeMap<Overdue, Wait>,
    next_calls: BTreeMap<PublicKey, Duration>,
}

impl LeaderCalls {
    /// A survey of `peer` from before this time does not answer all that it is asked.
    pub fn asked_since(&self, peer: &PublicKey) -> Option<Duration> {
        self.waits.values().filter(|wait| wait.leaders.contains(peer)).map(|wait| wait.since).max()
    }

    pub fn next_call(&self) -> Option<Duration> {
        self.next_calls.values().copied().min()
    }
}

impl Repairer {
    /// Takes out of `overdue` the slots that still wait for a leader, and calls those leaders.
    pub(super) fn hold_for_leaders(
        &mut self,
        overdue: &mut Vec<Overdue>,
        view: &View,
        leaders: &impl Leaders,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        let (calls, list, me) = (&mut self.leader_calls, &self.roster.list, self.roster.me);
        calls.waits.retain(|it, _| overdue.binary_search(it).is_ok());
        overdue.retain(|&Overdue { slot, gaps_from }| {
            let wait = calls.waits.entry(Overdue { slot, gaps_from }).or_insert_with(|| {
                let slots = (gaps_from.unwrap_or(slot)..=slot).rev().take(SLOTS_OF_GAP);
                let lacking = slots.filter(|&slot| view.slot(slot).is_some_and(|it| !it.ended));
                let leaders = lacking.filter_map(|slot| leaders.leader(slot));
                Wait {
                    since: now,
                    leaders: leaders
                        .filter(|it| *it != me && list.index_of(it).is_some())
                        .collect(),
                }
            });
            for partner in self.partners.iter().filter(|it| it.lacks(slot, wait.since)) {
                wait.leaders.remove(&partner.identity);
            }
            wait.leaders.retain(|&leader| {
                let is_own = leaders.leader(slot) == Some(leader);
                now < wait.since + if is_own { PATIENCE } else { PATIENCE_WITH_OTHERS }
            });
            wait.leaders.is_empty()
        });

        let wanted: BTreeSet<_> =
            calls.waits.values().flat_map(|it| &it.leaders).copied().collect();
        calls.next_calls.retain(|leader, _| wanted.contains(leader));
        let spread = SPREAD_PER_MEMBER * list.peers().len() as u32;
        for leader in wanted {
            let mut draw = || now + self.rng.random_range(SPREAD_PER_MEMBER..=spread);
            let call_at = self.leader_calls.next_calls.entry(leader).or_insert_with(&mut draw);
            if now < *call_at {
                continue;
            }
            *call_at = draw() + super::PICK_PAUSE;
            if self.position(&leader).is_none()
                && let Some(at) = self.add_leader(leader, now)
            {
                self.poll(at, &view.polled, view, now, out);
            }
        }
    }
}
