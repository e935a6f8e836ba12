//! Solana's switch from Tower to Alpenglow, at which honest leaders sign two versions of a slot.
//!
//! Validators agree on a last Tower block and discard the later ones. Those slots are then made again, with
//! Alpenglow's headers. Any leader can sign such a pair too, so only the rest of the chain can say which it was.
//! While the chain is under Tower, and just after, a conflict that the switch could explain is held back:
//!
//! | Most of the next blocks | The slot |
//! | --- | --- |
//! | have no header | has its conflict |
//! | have a header | accuses nobody, and takes the version that they descend from in place of its own |

use std::collections::BTreeMap;

use bytes::Bytes;
use keelway_fragment::alpenglow::may_be_of_header_set;
use keelway_fragment::{FragmentBuf, SetKey};
use keelway_types::{AbandonReason, CheckedProof, ConflictKind, Record, Rules, pick_proof};

use super::row::Logged;
use super::slot::Slot;
use super::{Arrival, Sequencer, Turn};

/// A leader that hears late of the switch may finish its turn under Tower, and so may the next.
const LAGGING_SLOTS: u64 = 8;
/// How far past the newest Tower block that the node has there may be others.
const UNSEEN_SLOTS: u64 = 64;
/// The chain has left Tower once three quarters of so many newest blocks have a header. One leader seldom has that share.
const NEWEST_BLOCKS: usize = 32;
/// A held proof is dropped only so many slots on, in case a few leaders' headers have only looked like the switch.
const HELD_SLOTS: u64 = 256;
/// Far more slots than a switch discards. Past this, the oldest is forgotten.
const MOST_DOUBTS: usize = 1024;

#[derive(Default)]
pub(super) struct Switch {
    /// For each of the newest blocks by slot, whether it has a header.
    newest: BTreeMap<u64, bool>,
    first_header: Option<u64>,
    /// A chain leaves Tower only once.
    has_switched: bool,
    /// The newest Tower block, but for any that came once the chain had left Tower.
    last_tower: Option<u64>,
    doubts: BTreeMap<u64, Doubt>,
    /// The slot whose held proof is being reported.
    reporting: Option<u64>,
}

struct Doubt {
    /// `None` once the chain has gone on under Alpenglow.
    proof: Option<CheckedProof>,
    /// No block up to this slot shows how the chain has gone on.
    newest_before: u64,
    /// The slot's logged sets may be a discarded block's, or two blocks', so it delivers no more.
    is_paused: bool,
}

impl Switch {
    /// Takes each block's event, also at a restart.
    pub fn note_block(&mut self, slot: u64, has_header: bool) {
        self.newest.insert(slot, has_header);
        if self.newest.len() > NEWEST_BLOCKS {
            self.newest.pop_first();
        }
        if has_header {
            self.has_switched |= self.has_left_tower();
            self.first_header = Some(self.first_header.map_or(slot, |first| first.min(slot)));
        } else if self.is_under_tower() || Some(slot) < self.first_header {
            self.last_tower = self.last_tower.max(Some(slot));
        }
    }

    /// Whether most of the newer half of those blocks have no header. Right after the switch, neither this nor the next holds.
    fn is_under_tower(&self) -> bool {
        let newer = self.newest.values().rev().take(NEWEST_BLOCKS / 2);
        !self.has_switched
            && 2 * newer.clone().filter(|&&has_header| has_header).count() <= newer.len()
    }

    /// Whether this block and all of the last two turns' have no header. One leader's turn, even signed early, shows nothing.
    fn goes_on_under_tower(&self, block: u64) -> bool {
        let last_turns = self.newest.range(..=block).rev().take(LAGGING_SLOTS as usize);
        last_turns.filter(|(_, has_header)| !**has_header).count() as u64 == LAGGING_SLOTS
    }

    fn has_left_tower(&self) -> bool {
        let headers = self.newest.values().filter(|&&has_header| has_header).count();
        4 * headers >= 3 * NEWEST_BLOCKS
    }
}

impl Slot {
    fn has_header(&self) -> bool {
        self.rows.get(0).is_some_and(|row| row.logged == Logged::Whole)
            && !self.lacks_header
            && !self.has_unnamed_set
    }
}

impl Sequencer {
    /// The slots that deliver no more, since they may have been made again under Alpenglow.
    pub fn slots_in_doubt(&self) -> impl Iterator<Item = u64> {
        self.switch.doubts.iter().filter(|(_, it)| it.is_paused).map(|(&slot, _)| slot)
    }

    pub(super) fn is_in_doubt(&self, slot: u64) -> bool {
        self.switch.doubts.get(&slot).is_some_and(|it| it.is_paused)
    }

    /// Whether the chain has left Tower, and may have discarded a block of this slot.
    pub fn may_be_remade(&self, slot: u64) -> bool {
        self.may_have_tower_version(slot) && self.switch.has_left_tower()
    }

    fn may_have_tower_version(&self, slot: u64) -> bool {
        let is_towers = || self.slots.get(&slot).is_some_and(|it| it.lacks_header);
        self.rules == Rules::Solana
            && (self.switch.last_tower.is_some_and(|it| slot <= it.saturating_add(UNSEEN_SLOTS))
                || self.switch.is_under_tower() && is_towers())
    }

    /// A discarded Tower block names the discarded version of its parent.
    pub(super) fn may_be_remade_parent(&self, parent: u64) -> bool {
        let has_header = self.slots.get(&parent).is_some_and(Slot::has_header);
        self.may_be_remade(parent) || has_header && self.may_have_tower_version(parent)
    }

    /// Every later set of the other version conflicts too, and each proof would cost a read of the log.
    pub(super) fn adds_nothing_to_doubt(&self, kind: ConflictKind, key: SetKey) -> bool {
        let doubt = self.switch.doubts.get(&key.slot);
        doubt.is_some_and(|it| it.is_paused || kind != ConflictKind::ChainBreak)
            && key.index > 0
            && kind != ConflictKind::BadSet
    }

    /// Holds back the conflict that these fragments show, if the switch could explain it. Returns whether it did.
    pub(super) fn holds_back(
        &mut self,
        kind: ConflictKind,
        SetKey { slot, .. }: SetKey,
        fragments: &[FragmentBuf],
        turn: &mut Turn<'_>,
    ) -> bool {
        if !self.may_have_tower_version(slot) || self.switch.reporting == Some(slot) {
            return false;
        }
        let (state, proof) = (self.slots.get(&slot), pick_proof(kind, slot, fragments));
        let has_header = state.is_some_and(Slot::has_header);
        if state.is_some_and(|it| it.conflicts.iter().any(|kind| kind.abandons()))
            || !may_be_of_two_protocols(kind, &proof, fragments, has_header)
        {
            self.switch.doubts.extract_if(slot..=slot, |_, _| kind.abandons()).for_each(drop);
            return false;
        }
        // A block with a header can do without the Tower sets that it has not taken in.
        let is_paused = !has_header;
        // Its later sets are logged unchecked, so a restart must check them.
        if state.is_some_and(Slot::may_complete) && !self.parked.contains(&slot) {
            self.append(Record::Parked { slot }, Bytes::new(), turn);
        }
        let newest = self.switch.newest.last_key_value().map_or(slot, |(&newest, _)| newest);
        let newest_before = newest.max(slot);
        let doubt = Doubt { proof: CheckedProof::new(kind, slot, proof), newest_before, is_paused };
        self.switch.doubts.entry(slot).or_insert(doubt).is_paused |= is_paused;
        if self.switch.doubts.len() > MOST_DOUBTS {
            self.switch.doubts.pop_first();
        }
        true
    }

    /// Runs when this slot's block is complete.
    pub(super) fn decide_doubts(&mut self, block: u64, turn: &mut Turn<'_>) {
        if self.switch.doubts.is_empty() {
            return;
        }
        let is_towers = self.switch.goes_on_under_tower(block);
        let wait = if is_towers { 0 } else { HELD_SLOTS };
        // The blocks from before the conflict show nothing either.
        let mut earlier = self.switch.newest.range(..=block).rev().map(|(&slot, _)| slot);
        let first = earlier.nth(LAGGING_SLOTS as usize - 1).unwrap_or(0);
        let is_due = |it: &&mut Doubt| it.newest_before.saturating_add(wait + 1) < first;
        let due = self.switch.doubts.values_mut().filter(is_due);
        let proofs = Vec::from_iter(due.filter_map(|it| it.proof.take()));
        for proof in proofs.into_iter().filter(|_| is_towers) {
            let slot = proof.key().slot;
            self.switch.doubts.remove(&slot);
            self.switch.reporting = Some(slot);
            self.take(Arrival::Proof(proof), turn.now, turn.store);
            self.switch.reporting = None;
        }
    }

    /// Lets the next late block take the place of the slot's version. Returns whether it may.
    pub(super) fn make_way_for_remade(&mut self, slot: u64, turn: &mut Turn<'_>) -> bool {
        if self.may_be_remade(slot) {
            self.close_now(slot, AbandonReason::Expired, turn);
            self.switch.doubts.remove(&slot);
            if self.is_retired(slot) && !self.late.wanted.contains(slot) {
                self.replacing = Some(slot);
            }
        }
        self.may_be_remade(slot) && self.wants_late(slot)
    }
}

/// Whether a Tower block and one with a header could give this proof, which is picked from `all` that is known of
/// its sets. Sets that are chained to each other, or past the first set to the same one, have the same start.
fn may_be_of_two_protocols(
    kind: ConflictKind,
    proof: &[FragmentBuf],
    all: &[FragmentBuf],
    has_header: bool,
) -> bool {
    let [a, b] = proof else { return false };
    let (a, b) = (a.view(), b.view());
    let may_be_header = [a, b].iter().filter(|it| it.key().index == 0).any(|first| {
        let root = first.root();
        all.iter().map(FragmentBuf::view).filter(|it| it.root() == root).all(may_be_of_header_set)
    });
    match kind {
        ConflictKind::Equivocation if a.key().index == 0 => has_header || may_be_header,
        ConflictKind::Equivocation => a.chained_root() != b.chained_root(),
        ConflictKind::PastEnd | ConflictKind::Parent => {
            *a.chained_root() != b.root() && *b.chained_root() != a.root()
        }
        _ => false,
    }
}
