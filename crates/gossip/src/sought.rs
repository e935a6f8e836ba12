//! Chooses the slots to ask about, from repair's view of the log.
//!
//! Those are the window's unfinished slots, and the older ones that a block descends from. An outage is
//! thus filled from its end backwards, until the chain meets the log or no validator has the next parent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keelway_repair::View;
use keelway_types::SlotSet;

/// An owed slot's own parent is unknown, so this many slots below it are asked about with it.
const SLOTS_BELOW_OWED: u64 = 32;
/// The sequencer keeps 128 slots open behind the window.
const MOST_OLD_SLOTS: usize = 64;
/// The slots below an owed one don't end until it has been asked for this long, in which its block should come.
const HELD_FOR: Duration = Duration::from_secs(30);
/// Nothing was asked for in the rest of a longer time between two steps, as while the disk stalls.
const LONGEST_STEP: Duration = Duration::from_millis(100);
/// An outage's fill is over once no old slot is owed, and none has come for this long.
const END_OF_FILL: Duration = Duration::from_secs(10);

/// What the node lacks at one moment.
#[derive(Clone, Debug, Default)]
pub struct Lacks {
    /// The same view that repair from Keelway's peers goes by.
    pub view: View,
    /// The slots that a block descends from and that have not ended, lowest first.
    pub owed: Vec<u64>,
    /// The slots that may have been made again at the switch to Alpenglow. More shreds would only mix two versions.
    pub in_doubt: SlotSet,
}

/// What the node must keep open for the answers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holds {
    /// The oldest slot behind the window that is being asked about.
    pub admit_from: Option<u64>,
    /// The slots that an outage's fill has yet to reach. They must not end.
    pub coming: SlotSet,
}

#[derive(Debug, Default)]
pub struct Sought {
    /// For each owed slot, how long it has been asked for.
    timers: BTreeMap<u64, Duration>,
    stepped_at: Duration,
    filled_at: Duration,
    /// The ended slots below this one did not fit in a fill's share of the log.
    left_below: u64,
    /// The last view's [`View::filled_bytes`] and [`View::logged_bytes`].
    last_bytes: [u64; 2],
    /// What the fill has taken of the log so far.
    spent_bytes: u64,
}

impl Sought {
    /// The slots that take packets and are to be asked about.
    pub fn step(&mut self, lacks: &Lacks, now: Duration) -> (BTreeSet<u64>, Holds) {
        let Lacks { view, owed, in_doubt } = lacks;
        let timer = |slot| self.timers.get(&slot).copied().unwrap_or_default();
        self.timers = owed.iter().map(|&slot| (slot, timer(slot))).collect();
        self.note_spending(view, now);
        if self.spent_bytes > view.fill_limit_bytes {
            self.leave_below(view.polled.start);
        }
        let has_old_debt = owed.first().is_some_and(|&slot| slot < view.polled.start);
        if !has_old_debt && now >= self.filled_at + END_OF_FILL {
            self.spent_bytes = 0;
        }
        let is_wanted = |slot: &u64| match view.slots.get(slot) {
            _ if in_doubt.contains(*slot) => false,
            Some(mine) => !mine.ended && view.lacking.takes_packets(*slot),
            None => view.lacking.takes_packets(*slot) && view.lacking.contains(*slot),
        };

        // The slot after the newest block is asked about too, so that blocks come without Turbine.
        let blocks = view.slots.iter().filter(|(_, mine)| mine.holding.id.is_some());
        let begun = blocks.map(|(slot, _)| slot + 1).next_back().unwrap_or(0).max(view.tip);
        let live = view.slots.range(view.polled.start..).filter(|&(&slot, mine)| {
            slot <= begun || !mine.holding.ranges.is_empty() || !mine.partial_sets.is_empty()
        });
        let mut slots = BTreeSet::from_iter(live.map(|(&slot, _)| slot).filter(is_wanted));

        let mut holds = Holds::default();
        if self.spent_bytes > view.fill_limit_bytes {
            return (slots, holds);
        }
        let below = owed.iter().map(|&slot| slot.saturating_sub(SLOTS_BELOW_OWED)..slot + 1);
        let below = SlotSet::from_runs(below);
        let old = below.within(0..view.polled.start).rev().flat_map(Iterator::rev);
        // Owed slots come first, so that skipped ones can't take all the places.
        let old_owed = owed.iter().rev().copied().filter(|&slot| slot < view.polled.start);
        let old = old_owed.chain(old.filter(|slot| !self.timers.contains_key(slot)));
        slots.extend(old.filter(is_wanted).take(MOST_OLD_SLOTS));
        holds.admit_from = slots.first().copied().filter(|&slot| slot < view.polled.start);

        for (&owed, _) in self.timers.iter().filter(|(_, asked_for)| **asked_for < HELD_FOR) {
            let closed = view.lacking.last_closed_below(owed).unwrap_or(0);
            let hole = view.lacking.ranges(closed).find(|hole| hole.end > owed);
            let outage = hole.filter(|hole| hole.start < view.polled.start);
            holds.coming.insert_runs(outage.map(|hole| hole.start..owed + 1));
        }
        (slots, holds)
    }

    /// Ends a step. The timers run on, but for those of the slots that have had to `wait` for their turn.
    pub fn run_timers(&mut self, waits: impl Fn(u64) -> bool, now: Duration) {
        let step = now.saturating_sub(std::mem::replace(&mut self.stepped_at, now));
        let running = self.timers.iter_mut().filter(|(slot, _)| !waits(**slot));
        running.for_each(|(_, asked_for)| *asked_for += step.min(LONGEST_STEP));
    }

    /// The slots that only a whole block can help.
    pub fn whole(&self, Lacks { view, .. }: &Lacks) -> SlotSet {
        let sought = SlotSet::from_runs(Some(self.left_below.max(1)..u64::MAX));
        view.lacking.ended_among(&sought)
    }

    /// Asks for no ended slot below this one any more.
    pub fn leave_below(&mut self, slot: u64) {
        self.left_below = self.left_below.max(slot);
    }

    /// Sets come one by one, and each may take a padded commit that is many times its size. So while old
    /// ones come, all of the log's growth counts.
    fn note_spending(&mut self, view: &View, now: Duration) {
        let bytes = [view.filled_bytes, view.logged_bytes.unwrap_or(0)];
        let last = std::mem::replace(&mut self.last_bytes, bytes);
        let [filled, grown] = [0, 1].map(|it| bytes[it].saturating_sub(last[it]));
        if filled > 0 {
            (self.spent_bytes, self.filled_at) = (self.spent_bytes + filled.max(grown), now);
        }
    }
}
