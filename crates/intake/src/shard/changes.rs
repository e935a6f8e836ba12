//! What a shard has done since the owner last gathered it.
//!
//! The list lies in the shard and not with a worker, so one set's reports keep their order, whoever made them.

use std::time::Duration;

use keelway_fragment::{Coding, FragmentBuf, SetKey, Shape};

use super::{Age, Incomplete, Keep, Shard};
use crate::owner::Queued;
use crate::{Origin, Relayed};

#[derive(Default)]
pub(crate) struct Changes {
    /// A slot can have several entries.
    pub slots: Vec<SlotChange>,
    pub claims: Vec<Queued>,
    /// These come after all claims.
    pub verdicts: Vec<Queued>,
    pub recoverable: Vec<Recoverable>,
    /// Sets whose shape must be searched for.
    pub searches: Vec<SetKey>,
    /// Sets whose codings have just become known.
    pub codings: Vec<(SetKey, Coding)>,
    pub offered: Vec<Offered>,
    /// Sets that the host had left unfinished, and that are no longer collected.
    pub ended_submissions: Vec<SetKey>,
    pub has_urgent_claim: bool,
}

/// What is to be added to a slot's accounts.
#[derive(Default)]
pub(crate) struct SlotChange {
    pub slot: u64,
    pub incomplete_sets: isize,
    /// By [`Keep`].
    pub bytes: [isize; 3],
    pub with_workers: isize,
    pub openings: usize,
    pub duty_openings: usize,
    pub last_opened: Duration,
    pub accepted: usize,
    /// Positions that its sets did not need.
    pub spare: usize,
    pub recoveries: u64,
    /// About what the sets of shortcuts add to the reports.
    pub coming_bytes: usize,
}

/// A set that has k positions, and must wait for its turn.
pub(crate) struct Recoverable {
    pub key: SetKey,
    pub shape: Shape,
    pub bytes: usize,
    /// That of its last fragment. `None` after a shortcut that failed.
    pub origin: Option<Origin>,
}

/// Fragments that go to the relay, unless their slot's marks show that they have gone before.
pub(crate) enum Offered {
    Arrived {
        slot: u64,
        is_data: bool,
        index: u32,
        /// Its set was dropped before, so a mark may be its own.
        is_reopened: bool,
        /// `None` if nobody gets it from this node.
        copy: Option<Box<Relayed>>,
    },
    Rebuilt {
        key: SetKey,
        coding: Coding,
        repaired: bool,
        /// By position.
        copies: Vec<(u8, Vec<u8>)>,
    },
    Evidence(FragmentBuf, Evidence),
}

/// With what was passed on before, one fragment of any of these shows a conflict.
#[derive(Clone, Copy)]
pub(crate) enum Evidence {
    /// Its set index has another root.
    Rival,
    /// It contradicts the other fragments under its root.
    Inconsistent,
    /// Another set has taken its index.
    Overlapping,
}

/// What the owner knows of a shard without its lock.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Summary {
    /// By [`Keep`].
    pub oldest: [Option<(Age, SetKey)>; 3],
    pub young_sets: usize,
    pub next_timer: Option<Duration>,
    /// Whether a set has grown that needs [`Shard::run_timers`] at the end of its batch.
    pub has_touched: bool,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        let reports = self.claims.len() + self.verdicts.len() + usize::from(self.has_urgent_claim);
        let sets = self.recoverable.len() + self.searches.len() + self.ended_submissions.len();
        self.slots.len() + reports + sets + self.codings.len() + self.offered.len() == 0
    }

    #[inline]
    pub fn of(&mut self, slot: u64) -> &mut SlotChange {
        let recent = self.slots.iter().enumerate().rev().take(4).find(|(_, it)| it.slot == slot);
        let at = recent.map_or(self.slots.len(), |(at, _)| at);
        if at == self.slots.len() {
            self.slots.push(SlotChange { slot, ..SlotChange::default() });
        }
        &mut self.slots[at]
    }

    /// Charges what an incomplete set has gained or lost since it was last charged.
    pub(super) fn recharge(&mut self, set: &mut Incomplete) {
        let after = set.bytes();
        let before = std::mem::replace(&mut set.charged_bytes, after);
        self.charge(set.partial.key().slot, set.keep, before, after);
    }

    /// Notes that an incomplete set's bytes have changed. They are 0 before it opens, and after it has gone.
    pub(super) fn charge(&mut self, slot: u64, keep: Keep, before: usize, after: usize) {
        let change = self.of(slot);
        change.incomplete_sets += isize::from(after > 0) - isize::from(before > 0);
        change.bytes[keep as usize] += after.cast_signed() - before.cast_signed();
    }
}

impl Shard {
    pub fn summarize(&mut self) -> Summary {
        let is_finished = |key: &mut SetKey| !self.incomplete.contains_key(key);
        while self.touched.pop_if(is_finished).is_some() {}
        self.quiet_timers.skip(is_finished);
        Summary {
            oldest: (self.by_age.each_ref())
                .map(|sets| sets.first_key_value().map(|(&age, &key)| (age, key))),
            young_sets: self.by_age[Keep::WhileYoung as usize].len(),
            next_timer: self.quiet_timers.next_due(),
            has_touched: !self.touched.is_empty(),
        }
    }
}
