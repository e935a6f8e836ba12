//! How much of the pool the host may hold when it opens a set.
//!
//! Its sets are not dropped for others, so they must leave them room in advance. The likelier a set is
//! to be finished, the more it may use. So slots that are left unfinished can't shut out a sound block.

use std::collections::BTreeSet;

use keelway_fragment::{Fragment, Positions, SetKey};

/// Calls that run side by side cut about so many whole sets in two at a time.
const FEW_UNFINISHED: usize = 8;
/// One call cuts a set at each of its ends.
const CUT_BY_A_CALL: usize = 2;

/// What one batch has of a set.
#[derive(Default)]
pub(crate) struct Brought {
    positions: Positions,
    k: Option<u8>,
}

impl Brought {
    pub fn add(&mut self, fragment: Fragment<'_>) {
        self.positions.insert(fragment.position());
        self.k = self.k.or_else(|| fragment.coding().map(|coding| coding.shape.k));
    }

    fn is_recoverable(&self) -> bool {
        self.k.is_some_and(|k| self.positions.len() >= k.into())
    }

    /// Data alone doesn't show where its set ends.
    fn may_be_whole(&self) -> bool {
        self.k.is_none() && self.positions.iter().all(|at| usize::from(at) < self.positions.len())
    }
}

#[derive(Default)]
pub(super) struct Submitted {
    /// The sets that a batch has left short of fragments, or is about to.
    unfinished: BTreeSet<SetKey>,
    /// The sets that a batch in hand brings k positions of.
    recoverable: BTreeSet<SetKey>,
}

impl Submitted {
    pub fn expect(&mut self, key: SetKey, brought: &Brought) {
        if brought.is_recoverable() {
            self.recoverable.insert(key);
        } else if !brought.may_be_whole() {
            self.unfinished.insert(key);
        }
    }

    /// Puts what became of a set in place of what was expected.
    pub fn note(&mut self, key: SetKey, is_unfinished: bool) {
        self.recoverable.remove(&key);
        match is_unfinished {
            true => self.unfinished.insert(key),
            false => self.unfinished.remove(&key),
        };
    }

    /// The most that the host's sets may hold for this one to open.
    pub fn most_bytes(&self, key: SetKey, limit_bytes: usize) -> usize {
        let slot = SetKey { index: 0, ..key }..=SetKey { index: u32::MAX, ..key };
        let twenty_fourths = match self.unfinished.range(slot).take(FEW_UNFINISHED + 1).count() {
            _ if self.recoverable.contains(&key) => 22,
            count if count <= CUT_BY_A_CALL => 20,
            count if count <= FEW_UNFINISHED => 19,
            _ => 18,
        };
        limit_bytes / 24 * twenty_fourths
    }
}
