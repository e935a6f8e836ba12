//! What must hold of the sequencer between any two calls. The simulator checks it after each step.
//! A node never does, since it must not panic on a peer's input.

use keelway_types::ConflictKind;

use super::Sequencer;
use super::row::Logged;
use super::slot::{Ending, Slot};

impl Sequencer {
    /// Panics if the sequencer's tables disagree with each other.
    pub fn check_invariants(&self) {
        assert!(self.unsettled.is_empty(), "a batch ended with sets that were not judged");
        self.slots.check_invariants();
        for (&number, slot) in &self.slots {
            check_rows(number, slot);
            check_delivered(number, slot);
            if slot.ending == Ending::Open {
                let abandons = slot.conflicts.iter().any(|kind| kind.abandons());
                assert!(!abandons, "slot {number} is open despite its conflict");
                assert!(!self.closing.contains_key(&number), "slot {number} closes without an end");
            } else if !slot.keeps_undelivered() {
                assert!(
                    slot.undelivered.is_empty(),
                    "slot {number} has ended, and has more to give"
                );
            }
        }
        for number in self.closing.keys() {
            assert!(self.slots.contains_key(number), "slot {number} is gone before it has closed");
        }
        for key in self.roots.values() {
            let row = self.slots.get(&key.slot).and_then(|slot| slot.rows.get(key.index));
            assert!(row.is_some(), "the index of roots names {key:?}, which has no row");
        }
    }
}

/// A set that is being collected, or that waits to be delivered, has a row that says the same.
fn check_rows(number: u64, slot: &Slot) {
    let logged = |index| slot.rows.get(index).map(|row| row.logged);
    for &index in slot.collecting.keys() {
        let is_incomplete = matches!(logged(index), Some(Logged::Nothing | Logged::Remnant));
        assert!(is_incomplete, "set {index} of slot {number} is collected, but not incomplete");
    }
    for (index, _) in slot.undelivered.from(0) {
        assert!(logged(index) == Some(Logged::Whole), "set {index} of slot {number} is not logged");
        let is_ahead = slot.ending != Ending::Open || index >= slot.next_index;
        assert!(is_ahead, "set {index} of slot {number} would be delivered twice");
    }
}

/// The delivered indices are tiled by logged sets, each chained to the one before.
fn check_delivered(number: u64, slot: &Slot) {
    // Once a slot has ended, `next_index` no longer counts what was delivered.
    if slot.ending != Ending::Open {
        return;
    }
    let (mut index, mut last_root) = (0, None);
    while index < slot.next_index {
        let is_logged = slot.rows.get(index).is_some_and(|row| row.logged == Logged::Whole);
        let claim = slot.claim(index).filter(|_| is_logged);
        let claim = claim.unwrap_or_else(|| panic!("slot {number} has no logged set at {index}"));
        let is_chained = last_root.is_none_or(|root| root == claim.chained_root);
        let is_chained = is_chained || slot.conflicts.contains(&ConflictKind::ChainBreak);
        assert!(is_chained, "set {index} of slot {number} does not follow the one before");
        assert!(!claim.ends_block, "slot {number} is open after its last range");
        (index, last_root) = (claim.end(), Some(claim.root));
    }
    assert_eq!(index, slot.next_index, "slot {number} was delivered up to the middle of a set");
}
