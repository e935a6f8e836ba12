//! Keeping a view small. Where it must forget, it owes a wider range rather than none.
//!
//! | Forgotten | What is owed instead |
//! | --- | --- |
//! | a block's id, or an abandoned slot's parent | the holes under that slot, once a block descends from it |
//! | whether an old slot has ended | that slot, in [doubt](Doubt), once a block names it |
//! | one of too many missing parents | a range of slots around it, in doubt |

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use crate::{Ancestry, Doubt, SlotSet};

const MOST_VERSIONS: usize = 256;
const MOST_PARENTS: usize = 1024;
const MOST_DOUBTED_RUNS: usize = 32;
/// A sweep visits every id and parent, and a restart may retire a whole log's slots at once. So
/// sweeps are spaced to cost this many visits a slot, and the limits may be passed by one such part.
const VISITS_PER_RETIREMENT: usize = 16;

impl Ancestry {
    /// A lower slot that counts as ended may really be a hole.
    pub fn forgotten_below(&self) -> u64 {
        self.forgotten_below
    }

    /// Raises [`Self::forgotten_below`].
    pub fn distrust_below(&mut self, slot: u64) {
        self.forgotten_below = self.forgotten_below.max(slot);
    }

    /// The slots that are owed in doubt.
    pub fn doubt(&self) -> &Doubt {
        &self.doubt
    }

    /// Owes these slots in doubt.
    pub fn doubt_all(&mut self, slots: Range<u64>) {
        self.doubt.slots.insert_run(slots);
    }

    /// Ends the doubt about these slots, once the reader is known to have been told of each.
    pub fn dismiss_doubt(&mut self, slots: RangeInclusive<u64>) {
        self.doubt.slots.remove_slots(slots);
        self.doubt.since.take_if(|_| self.doubt.slots.is_empty());
    }

    /// Puts back what [`Self::doubt`] gave.
    pub fn restore_doubt(&mut self, doubt: Doubt) {
        self.doubt = doubt;
    }

    /// Says that `slot` is no longer among the `recent` ones, whose ids and parents are always kept.
    pub fn retire(&mut self, slot: u64, is_recent: impl Fn(u64) -> bool) {
        if !self.has_holes_under(slot) {
            self.versions.remove(slot);
        }
        self.until_sweep = self.until_sweep.saturating_sub(1);
        if self.until_sweep == 0 {
            self.sweep(is_recent);
            self.until_sweep = (self.versions.len() + self.parents.len()) / VISITS_PER_RETIREMENT;
        }
    }

    fn sweep(&mut self, is_recent: impl Fn(u64) -> bool) {
        self.versions.keep_latest(MOST_VERSIONS, &is_recent);
        let excess = self.parents.len().saturating_sub(MOST_PARENTS);
        self.parents.extract_if(.., |&slot, _| !is_recent(slot)).take(excess).for_each(drop);
    }

    /// Forgets all lower slots, for a reader whose coming blocks can't name them.
    pub fn raise_floor(&mut self, floor: u64) {
        self.floor = self.floor.max(floor);
        self.ended.remove_run(0..self.floor);
        self.versions.remove_below(self.floor);
        self.owed.extract_if(..self.floor, |_, _| true).for_each(drop);
    }

    /// Keeps at most `most` debts. A missing parent that makes way is owed in doubt.
    ///
    /// A debt that stands only for the holes under an ended slot goes first, and also goes once it is
    /// under `stale_below`. That slot's own ending has told the reader of a hole in the same chain.
    pub fn limit_debts(&mut self, most: usize, stale_below: u64) {
        let mut owed = std::mem::take(&mut self.owed);
        let is_told = |slot| self.ended.contains(slot) || slot < self.floor;
        owed.retain(|&slot, _| {
            !is_told(slot) || (slot >= stale_below && self.has_holes_under(slot))
        });
        let excess = owed.len().saturating_sub(most);
        owed.extract_if(.., |&slot, _| is_told(slot)).take(excess).for_each(drop);
        while owed.len() > most
            && let Some((slot, debt)) = owed.pop_first()
        {
            self.add_doubt(slot, debt.since);
        }
        self.owed = owed;
    }

    /// Fills the lowest holes among the ended slots, until `most` runs are left. The holes under an owed
    /// slot that has ended don't count, up to as many again, and those with an owed slot are never filled.
    ///
    /// An outage of one seat among several is a hole in each round. So while that seat is owed a block, the
    /// holes from there on don't count either, up to twice as many.
    pub fn limit_runs(&mut self, most: usize) {
        if self.ended.runs().len() <= most {
            return;
        }
        let mut suspected = SlotSet::default();
        let mut walks = BTreeMap::new();
        for &slot in self.owed.keys().rev().filter(|&&slot| self.ended.contains(slot)) {
            let walked_to = walks.entry(self.seats.of(slot)).or_insert(u64::MAX);
            for hole in (slot < *walked_to).then(|| self.holes_under(slot)).into_iter().flatten() {
                *walked_to = hole.start;
                suspected.insert_run(hole);
            }
        }
        let outage_from = self.seats_outages().min();
        suspected.insert_run(outage_from.unwrap_or(u64::MAX)..u64::MAX);
        let most_spared = if outage_from.is_some() { 2 * most } else { most };
        let (mut plain, mut spared) = (Vec::<Range<u64>>::new(), Vec::new());
        for hole in
            self.ended.holes(self.ended.first().unwrap_or(0)..self.ended.last().unwrap_or(0))
        {
            match suspected.within(hole.clone()).next() {
                _ if self.owed.range(hole.clone()).next().is_some() => {}
                Some(_) => spared.push(hole),
                None => plain.push(hole),
            }
        }
        plain.truncate((plain.len() + 1).saturating_sub(most));
        spared.truncate(spared.len().saturating_sub(most_spared));
        plain.iter().chain(&spared).for_each(|hole| self.distrust_below(hole.end));
        self.ended.insert_runs(plain.into_iter().chain(spared));
    }

    /// For each outage of one seat among several, where its lowest hole begins.
    fn seats_outages(&self) -> impl Iterator<Item = u64> {
        let mut walks = BTreeMap::new();
        self.owed.keys().rev().filter_map(move |&slot| {
            let seat = Some(self.seats.of(slot)).filter(|seat| seat.stride() > 1)?;
            let walked_to = Some(walks.entry(seat).or_insert(u64::MAX)).filter(|to| slot < **to)?;
            let own = self.holes_under(slot).filter(|hole| seat.may_have_one_of(hole.clone()));
            *walked_to = own.last()?.start;
            Some(*walked_to)
        })
    }

    /// The last slot of a run has really ended, since holes are filled only between two runs.
    pub(crate) fn may_be_forgotten_hole(&self, slot: u64) -> bool {
        (self.floor..self.forgotten_below).contains(&slot) && self.ended.contains(slot + 1)
    }

    pub(crate) fn add_doubt(&mut self, slot: u64, since: Option<Duration>) {
        let Doubt { slots, since: earliest } = &mut self.doubt;
        slots.insert(slot);
        *earliest = earliest.or(since);
        slots.fill_narrowest_holes(MOST_DOUBTED_RUNS);
    }
}
