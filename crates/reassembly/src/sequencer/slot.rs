//! One slot's claims, in index order, and how far it has been delivered.

use std::collections::BTreeMap;

use keelway_fragment::{FragmentBuf, Positions, Root};
use keelway_log::Position;

use crate::{Claim, ConflictKind, Event, LoggedSet, Record};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Ending {
    #[default]
    Open,
    Complete,
    Abandoned,
}

/// A set that an owner is collecting.
#[derive(Default)]
pub(super) struct Partial {
    pub held: Positions,
    /// Fragments that show what `remnants` do not.
    pub witnesses: Vec<FragmentBuf>,
    pub remnants: Remnants,
}

/// The records of earlier drops that between them show a set's claim: never more than two.
#[derive(Clone, Copy, Default)]
pub(super) struct Remnants {
    /// For data and for parity. Without `Option`s, a dropped set is no larger than a whole one.
    positions: [Position; 2],
    are_set: [bool; 2],
    /// A failed set is never tried again.
    pub failed: bool,
}

impl Remnants {
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        self.positions.into_iter().zip(self.are_set).filter_map(|(at, is_set)| is_set.then_some(at))
    }

    /// `shown` is what the record's own fragments show, and `known` all that is known of the set.
    fn add(&mut self, position: Position, shown: &Claim, known: &Claim) {
        let has_best_data = shown.parent_offset.is_some()
            && (!self.are_set[0]
                || shown.ends_block
                || (known.coding.is_none() && shown.least_k == known.least_k));
        for (place, is_needed) in [has_best_data, shown.coding.is_some()].into_iter().enumerate() {
            if is_needed {
                (self.positions[place], self.are_set[place]) = (position, true);
            }
        }
    }
}

pub(super) enum Body {
    Partial(Box<Partial>),
    /// Dropped or failed.
    Gone(Remnants),
    Whole {
        position: Position,
        bytes: u32,
        received_unix_us: u64,
    },
}

impl Body {
    pub fn remnants(&self) -> Option<Remnants> {
        match self {
            Self::Partial(partial) => Some(partial.remnants),
            Self::Gone(remnants) => Some(*remnants),
            Self::Whole { .. } => None,
        }
    }

    /// The set's state as one that is being collected, for the first time or again.
    pub fn collecting(&mut self) -> Option<&mut Partial> {
        if let Self::Gone(remnants) = *self {
            *self = Self::Partial(Box::new(Partial { remnants, ..Partial::default() }));
        }
        match self {
            Self::Partial(partial) => Some(partial),
            Self::Gone(_) | Self::Whole { .. } => None,
        }
    }
}

pub(super) struct Set {
    pub claim: Claim,
    pub body: Body,
    pub conflicted: bool,
}

#[derive(Default)]
pub(super) struct Slot {
    /// Boxed, since a tree's nodes are often half empty.
    pub sets: BTreeMap<u32, Box<Set>>,
    pub ending: Ending,
    /// The first index not yet delivered.
    pub next_index: u32,
    /// The oldest segment that holds one of its records.
    pub first_segment: Option<u64>,
    /// The kinds reported so far.
    pub conflicts: Vec<ConflictKind>,
    /// The lowest set with an end marker.
    pub end_set: Option<u32>,
    /// The first set seen to name a parent.
    parent_set: Option<u32>,
    /// From first parity index to set index.
    by_parity: BTreeMap<u32, u32>,
    last_delivered: Option<u32>,
    delivered_bytes: u64,
    ready_unix_us: u64,
}

impl Slot {
    /// Adds a claim, or widens the one under the same root.
    pub fn file(&mut self, claim: Claim, witnesses: Vec<FragmentBuf>) -> &mut Set {
        let index = claim.key.index;
        let mut is_new = false;
        let set = self.sets.entry(index).or_insert_with(|| {
            is_new = true;
            Box::new(Set { claim, body: Body::Gone(Remnants::default()), conflicted: false })
        });
        let widened = set.claim.widened(&claim);
        // A set that comes back after a drop may show less than the log already holds of it.
        if (is_new || widened != set.claim)
            && !witnesses.is_empty()
            && let Some(partial) = set.body.collecting()
        {
            partial.witnesses = witnesses;
        }
        set.claim = widened;
        if let Some(parity) = widened.parity() {
            self.by_parity.entry(parity.start).or_insert(index);
        }
        if widened.ends_block {
            self.end_set = Some(self.end_set.map_or(index, |other| other.min(index)));
        }
        if widened.parent_offset.is_some() {
            self.parent_set.get_or_insert(index);
        }
        set
    }

    pub fn before(&self, index: u32) -> Option<&Set> {
        self.sets.range(..index).next_back().map(|(_, set)| &**set)
    }

    pub fn after(&self, index: u32) -> Option<&Set> {
        self.sets.range(index.saturating_add(1)..).next().map(|(_, set)| &**set)
    }

    /// The few sets that a claim must be held against. While the others agree with each other, a
    /// claim that agrees with these agrees with all.
    pub fn neighbours(&self, claim: &Claim) -> impl Iterator<Item = &Claim> {
        let index = claim.key.index;
        let by_parity = claim.parity().into_iter().flat_map(|parity| {
            let below = self.by_parity.range(..parity.start).next_back();
            below.into_iter().chain(self.by_parity.range(parity.start..).take(2))
        });
        let named = by_parity.map(|(_, &index)| index).chain(self.end_set).chain(self.parent_set);
        (self.before(index).into_iter().chain(self.after(index)))
            .chain(named.filter_map(|index| self.sets.get(&index).map(|set| &**set)))
            .map(|set| &set.claim)
    }

    /// The last set of a complete block that nothing speaks against.
    pub fn undisputed_end(&self) -> Option<&Claim> {
        let last = self.sets.get(&self.last_delivered?)?;
        (self.ending == Ending::Complete && self.conflicts.is_empty()).then_some(&last.claim)
    }

    /// The `range` or `block` that is due, if any.
    pub fn next_event(&self, slot: u64) -> Option<Event> {
        if self.ending != Ending::Open {
            return None;
        }
        if let Some(last) = self.last_delivered.and_then(|index| self.sets.get(&index))
            && last.claim.ends_block
        {
            return Some(self.block(slot, last.claim.root, &self.sets.get(&0)?.claim));
        }
        let Set { claim, body, .. } = &**self.sets.get(&self.next_index)?;
        let &Body::Whole { position, bytes, received_unix_us } = body else { return None };
        Some(Event::Range {
            slot,
            start: claim.key.index,
            end: claim.end(),
            root: claim.root,
            chained_root: claim.chained_root,
            parent_slot: claim.parent_slot()?,
            bytes,
            set: position,
            ready_unix_us: self.ready_unix_us.max(received_unix_us),
        })
    }

    fn block(&self, slot: u64, id: Root, first: &Claim) -> Event {
        Event::Block {
            slot,
            id,
            parent_slot: first.parent_slot().unwrap_or(slot),
            parent_id: first.chained_root,
            end: self.next_index,
            bytes: self.delivered_bytes,
        }
    }

    /// Takes on what a record of this slot says.
    pub fn note_record(&mut self, record: &Record, position: Position) {
        self.first_segment.get_or_insert(position.segment());
        match *record {
            Record::Set(LoggedSet { claim, bytes, received_unix_us, .. }) => {
                self.file(claim, Vec::new()).body =
                    Body::Whole { position, bytes, received_unix_us };
            }
            Record::Remnant { claim, failed } => {
                let set = self.file(claim, Vec::new());
                if let Some(mut remnants) = set.body.remnants() {
                    remnants.add(position, &claim, &set.claim);
                    remnants.failed |= failed;
                    set.body = Body::Gone(remnants);
                }
            }
            Record::Event { event, .. } => self.note_event(event),
            Record::Started { .. } | Record::Stopped | Record::Closed { .. } => {}
        }
    }

    fn note_event(&mut self, event: Event) {
        match event {
            Event::Range { start, end, bytes, ready_unix_us, .. } => {
                (self.last_delivered, self.next_index) = (Some(start), end);
                self.delivered_bytes += u64::from(bytes);
                self.ready_unix_us = ready_unix_us;
            }
            Event::Block { .. } => self.ending = Ending::Complete,
            Event::Abandoned { .. } => self.ending = Ending::Abandoned,
            Event::Conflict { set, kind, .. } => {
                if !self.conflicts.contains(&kind) {
                    self.conflicts.push(kind);
                }
                self.mark_conflicted(set);
            }
            Event::Drop { .. } | Event::Overload { .. } | Event::Restart | Event::Gap { .. } => {}
        }
    }

    pub fn mark_conflicted(&mut self, index: u32) {
        if let Some(set) = self.sets.get_mut(&index) {
            set.conflicted = true;
        }
    }
}
