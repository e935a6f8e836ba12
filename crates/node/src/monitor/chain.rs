//! The chain as a validator gets it: whether it can follow, how long it waits, and for which leaders.

pub mod report;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keelway_api::Latencies;
use keelway_fragment::{Root, Schedule};
use keelway_sequencer::Sequencer;
use keelway_types::{Block, Event, Now, Record};

use super::descent::{Descent, Named};

/// Enough for 256 turns.
pub const SLOTS_REMEMBERED: usize = 1024;
const MOST_LEADERS_NAMED: usize = 8;
/// A leader sends for a whole slot, and its last fragment may take a longer way than its first.
/// A block is slow only if it takes longer than its slot and this.
pub const WAIT_PAST_SLOT: Duration = Duration::from_millis(400);

/// A block and its parent.
type Link = (Named, Named);

/// How one slot went.
#[derive(Clone, Copy, Default)]
struct Outcome {
    has_block: bool,
    parent_slot: Option<u64>,
    is_repaired: bool,
    is_abandoned: bool,
    has_conflict: bool,
    wait: Duration,
}

#[derive(Clone, Copy)]
pub struct MissingAncestor {
    pub slot: u64,
    id: Option<[u8; 16]>,
    /// The slot of the block that names it.
    pub child: Option<u64>,
    /// It is not just the parent of the first block that the node heard.
    is_inside: bool,
    /// The newest block from it down that the log could take.
    pub loggable: Option<Block>,
}

/// What the ledger's thread notes of each durable record.
#[derive(Default)]
pub struct Chain {
    descent: Descent,
    /// The blocks that count only once their torn sets are back.
    torn: Vec<Link>,
    outcomes: BTreeMap<u64, Outcome>,
    /// At most one for each seat.
    missing: Vec<MissingAncestor>,
    owed_slots: u64,
    gaps: u64,
    late_blocks: u64,
    /// For blocks that needed no repair, and for those that did.
    pub waits: [Arc<Latencies>; 2],
}

impl Chain {
    pub fn note(&mut self, record: &Record, sequencer: &Sequencer, now: Now) {
        let event = match *record {
            Record::Set(set) if set.repaired > 0 => {
                return self.note_outcome(set.claim.key.slot, |it| it.is_repaired = true);
            }
            Record::Event { event, .. } => event,
            _ => return,
        };
        self.descent.seats = sequencer.window().map_or(self.descent.seats, |window| window.seats);
        match event {
            Event::Block { slot, id, parent_slot, parent_id, alpenglow, .. } => {
                let link = Named::link((slot, id), (parent_slot, parent_id), alpenglow);
                self.note_block(link, sequencer.is_block_torn(slot));
                let wait = sequencer.first_heard(slot).map(|at| now.monotonic.saturating_sub(at));
                let is_repaired = self.outcomes.get(&slot).is_some_and(|it| it.is_repaired);
                wait.into_iter().for_each(|wait| self.waits[usize::from(is_repaired)].record(wait));
                let wait = wait.unwrap_or_default();
                self.note_outcome(slot, |it| (it.has_block, it.wait) = (true, wait));
            }
            Event::Late { slot, id, parent_slot, parent_id, alpenglow } => {
                self.note_block(
                    Named::link((slot, id), (parent_slot, parent_id), alpenglow),
                    false,
                );
                self.torn.retain(|(block, _)| block.usual.slot != slot);
                self.late_blocks += 1;
                self.note_outcome(slot, |it| (it.has_block, it.is_repaired) = (true, true));
            }
            Event::Abandoned { slot, .. } => self.note_outcome(slot, |it| it.is_abandoned = true),
            Event::Conflict { slot, .. } => {
                return self.note_outcome(slot, |it| it.has_conflict = true);
            }
            Event::Gap { .. } => self.gaps += 1,
            _ => return,
        }
        if let Event::Block { slot, parent_slot, parent_id, .. }
        | Event::Late { slot, parent_slot, parent_id, .. } = event
        {
            // A chain's first block has no parent, so it passes over nothing.
            let parent_slot = Block::parent(parent_slot, &parent_id).id.map(|_| parent_slot);
            self.note_outcome(slot, |it| it.parent_slot = parent_slot);
        }
    }

    /// A search has found this block for a child that names it by a later slot.
    pub fn note_far_parent(&mut self, (slot, id): (u64, Root)) {
        let block = Block::new(slot, &id);
        self.descent.note_far_parent(block.into());
        self.missing.retain(|it| it.id != block.id);
    }

    /// The parents' slots of the recent blocks up to `tip`.
    pub fn parents(&self, tip: u64) -> BTreeMap<u64, u64> {
        self.outcomes
            .range(..=tip)
            .filter_map(|(&slot, it)| Some((slot, it.parent_slot?)))
            .collect()
    }

    /// The one above `root` that most likely is a real loss.
    pub fn missing_ancestor(
        &self,
        root: Option<u64>,
        schedule: &Schedule,
    ) -> Option<MissingAncestor> {
        let missing = self.missing.iter().copied().filter(|it| Some(it.slot) > root);
        missing.max_by_key(|it| (it.is_inside, !self.rests_on_one_key(it.slot, schedule), it.slot))
    }

    /// A key can keep its seat for many rounds, and build on a block that it has shown to nobody.
    fn rests_on_one_key(&self, slot: u64, schedule: &Schedule) -> bool {
        let seats = self.descent.seats;
        let later = self.outcomes.range(slot..).filter(|it| it.1.has_block).map(|it| *it.0);
        let mut own = later.filter(|&it| seats.of(it) == seats.of(slot));
        seats.at(slot) > 1 && own.all(|it| schedule.leader(it) == schedule.leader(slot))
    }

    fn note_block(&mut self, (block, parent): Link, is_torn: bool) {
        match is_torn {
            true => self.torn.push((block, parent)),
            false => self.descent.note_block(block, parent),
        }
    }

    fn note_outcome(&mut self, slot: u64, change: impl FnOnce(&mut Outcome)) {
        change(self.outcomes.entry(slot).or_default());
        if self.outcomes.len() > SLOTS_REMEMBERED {
            self.outcomes.pop_first();
        }
    }

    /// Whether the record may change which blocks are missing.
    pub fn is_due_for_review(record: &Record) -> bool {
        use Event::{Abandoned, Block, Gap, Late};
        matches!(
            record,
            Record::Floor { .. }
                | Record::Event {
                    event: Block { .. } | Late { .. } | Abandoned { .. } | Gap { .. },
                    ..
                }
        )
    }

    /// Call it once for all the records of a commit, since it visits every owed slot.
    pub fn review(&mut self, sequencer: &Sequencer) {
        let whole =
            self.torn.extract_if(.., |(block, _)| !sequencer.is_block_torn(block.usual.slot));
        whole.for_each(|(block, parent)| self.descent.note_block(block, parent));
        let is_lacking =
            |it: &Block| sequencer.lacks_block(it.slot) || self.descent.has_rival_of(*it);
        let last = sequencer.window().map_or(u64::MAX, |window| window.held_above);
        let is_inside = |Block { slot, .. }| {
            !self.descent.is_before_first(slot)
                || sequencer.is_block_torn(slot)
                || sequencer.late_conflicts().any(|((of, _), _)| of == slot)
        };
        let missing = self.descent.common_ends(last).filter(is_lacking).map(|end| {
            let loggable = self.descent.first_lacking(end, |slot| sequencer.lacks_block(slot));
            let child = self.descent.child_of(end);
            MissingAncestor {
                slot: end.slot,
                id: end.id,
                child,
                is_inside: is_inside(end),
                loggable,
            }
        });
        self.missing = missing.collect();
        self.owed_slots = sequencer.owed_slots().count() as u64;
    }
}
