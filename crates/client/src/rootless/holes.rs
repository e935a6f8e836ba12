//! The slots below a follower's lowest that have had no block, and what it has had of them.

use std::ops::RangeInclusive;

use keelway_proto::runs::Runs;
use keelway_proto::{
    Abandoned, Begun, FetchedBlock, FollowEvent, FollowKind, FollowRequest, Inventory, Range,
};

use crate::fill::answers::{ROOT_PREFIX_BYTES, ranges_of};

/// A member may be gone for good, and each skipped slot is a hole. So only the newest runs wait for a silent peer.
const MOST_UNSURE_RUNS: usize = 4096;

#[derive(Default)]
pub(super) struct Holes {
    slots: Runs,
    /// Their begun versions and conflicts.
    had: Inventory,
    /// The last round asked about these after they had left the window.
    asked_late: Runs,
    /// A peer has not answered about these since then.
    unsure: Runs,
}

impl Holes {
    pub fn slots(&self) -> &Runs {
        &self.slots
    }

    /// Takes over the holes of a list whose lowest slot is about to rise to `slot`.
    /// Returns the other slots below that in which a listed block lacks its parent.
    pub fn pass(&mut self, has: &Inventory, slot: u64) -> Runs {
        let Some(lowest) = has.lowest_slot().filter(|&it| it < slot) else { return Runs::new() };
        self.slots.insert(lowest..=slot - 1);
        for ((filled, _), _) in has.blocks().take_while(|(block, _)| block.0 < slot) {
            self.slots.remove(filled..=filled);
        }
        let FollowRequest { begun, conflicts, .. } = has.into();
        let begun = begun.into_iter().map(|it| {
            let (slot, end, root) = (it.slot, it.next_index, it.last_root);
            FollowKind::Range(Range { slot, end, root, ..Range::default() })
        });
        for kind in begun.chain(conflicts.into_iter().map(FollowKind::Conflict)) {
            if kind.slot().is_some_and(|it| self.slots.contains(&it)) {
                self.had.note(&kind).expect("a list's roots are whole");
            }
        }
        let parents = has.blocks().filter(|(block, parent)| parent.0 < block.0).map(|it| it.1);
        let lacked = parents.filter(|&parent| {
            parent.0 < slot
                && parent.1 != [0; 32]
                && has.has_block_in(parent.0)
                && !has.has_block(parent)
        });
        lacked.map(|(slot, _)| slot..=slot).collect()
    }

    /// The events that `Follow` would have had for this block, if its slot is a hole.
    pub fn fill(&mut self, mut fetched: FetchedBlock) -> Vec<FollowEvent> {
        let (block, slot) = (fetched.block.clone(), fetched.block.slot);
        if !self.slots.contains(&slot) {
            return Vec::new();
        }
        self.slots.remove(slot..=slot);
        let (mut kinds, mut next_index) = (Vec::new(), 0);
        if let Some(Begun { next_index: end, last_root }) = self.had.begun(slot) {
            if fetched.sets.iter().any(|set| set.end == end && *set.root == last_root) {
                next_index = end;
            } else {
                let root_prefix = last_root[..ROOT_PREFIX_BYTES].to_vec().into();
                let reason = "diverged".into();
                kinds.push(FollowKind::Abandoned(Abandoned { slot, reason, end, root_prefix }));
            }
        }
        let conflict = fetched.conflict.take().filter(|it| !self.had.has_conflict(slot, &it.kind));
        kinds.extend(conflict.map(FollowKind::Conflict));
        kinds.extend(ranges_of(fetched).filter(|it| it.start >= next_index).map(FollowKind::Range));
        let events = kinds.into_iter().map(|it| FollowEvent { kind: Some(it), unlogged: false });
        // History does not say whether the block is from the log or from a peer.
        events
            .chain([FollowEvent { kind: Some(FollowKind::Block(block)), unlogged: true }])
            .collect()
    }

    pub fn note_unsure(&mut self, slots: RangeInclusive<u64>) {
        self.unsure.insert(slots);
    }

    /// Ends a round that has asked about these slots after they had left the window, and returns those that it gives up.
    /// Each gets two such rounds in which every peer answers, since a node of an earlier release does not say if one is silent.
    pub fn note_asked_late(&mut self, mut slots: Runs) -> Runs {
        let unsure = Vec::from_iter(std::mem::take(&mut self.unsure).intersection(&slots));
        unsure.into_iter().rev().take(MOST_UNSURE_RUNS).for_each(|run| slots.remove(run));
        let asked_twice = Runs::from_iter(slots.intersection(&self.asked_late));
        let given_up = Runs::from_iter(asked_twice.intersection(&self.slots));
        given_up.iter().for_each(|run| self.slots.remove(run.clone()));
        self.asked_late = slots;
        match self.slots.first() {
            Some(run) => self.had.forget_below(*run.start()),
            None => self.had = Inventory::default(),
        }
        given_up
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use keelway_proto::{Block, SetEnd};

    use super::*;

    fn root(byte: u8) -> Bytes {
        vec![byte; 32].into()
    }

    fn block(slot: u64, parent_id: u8) -> Block {
        let (id, parent_id) = (root(1), root(parent_id));
        Block { slot, id, parent_slot: slot - 1, parent_id, bytes: 2, alpenglow: None }
    }

    /// What it gives for a block of two sets.
    fn fill(holes: &mut Holes, slot: u64) -> Vec<String> {
        let sets =
            [(1, 5), (2, 1)].map(|(end, id)| SetEnd { end, root: root(id), bytes: 1, batches: 0 });
        let (block, sets, pieces) = (block(slot, 1), sets.into(), vec![Bytes::from("ab")]);
        let events = holes.fill(FetchedBlock {
            block,
            sets,
            pieces,
            batch_ends: Vec::new(),
            conflict: None,
        });
        Vec::from_iter(events.into_iter().map(|event| match event.kind.unwrap() {
            FollowKind::Range(range) => format!("range {}", range.start),
            FollowKind::Abandoned(abandoned) => abandoned.reason,
            _ => "block".into(),
        }))
    }

    #[test]
    fn a_hole_goes_on_from_what_was_begun_and_is_given_up_only_outside_the_window() {
        let (mut has, mut holes) = (Inventory::from_slot(10), Holes::default());
        for (slot, parent_id) in [(10, 1), (11, 9), (17, 1), (20, 1)] {
            has.note(&FollowKind::Block(block(slot, parent_id))).unwrap();
        }
        for (slot, last_root) in [(12, 5), (13, 6)] {
            let range = Range { slot, end: 1, root: root(last_root), ..Range::default() };
            has.note(&FollowKind::Range(range)).unwrap();
        }
        assert_eq!(holes.pass(&has, 19), Runs::from([10..=10]));
        assert_eq!(*holes.slots(), Runs::from([12..=16, 18..=18]));
        assert_eq!(fill(&mut holes, 12), ["range 1", "block"]);
        assert_eq!(fill(&mut holes, 13), ["diverged", "range 0", "range 1", "block"]);
        assert_eq!([11, 12, 19].map(|slot| fill(&mut holes, slot).len()), [0; 3]);
        assert_eq!(holes.note_asked_late(Runs::from([12..=15])), Runs::new());
        assert_eq!(holes.note_asked_late(Runs::from([12..=16])), Runs::from([14..=15]));
        assert_eq!(fill(&mut holes, 16), ["range 0", "range 1", "block"]);
    }

    #[test]
    fn only_the_newest_holes_wait_for_a_silent_peer() {
        let slots = Runs::from_iter((0..=MOST_UNSURE_RUNS as u64).map(|it| 2 * it..=2 * it));
        let mut holes = Holes { slots, ..Holes::default() };
        let given_up = [(); 3].map(|()| {
            holes.note_unsure(0..=u64::MAX - 1);
            holes.note_asked_late(holes.slots().clone())
        });
        assert_eq!(given_up, [Runs::new(), Runs::from([0..=0]), Runs::new()]);
    }
}
