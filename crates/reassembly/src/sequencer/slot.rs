//! One slot's claims, in index order, and how far it has been delivered.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_fragment::{FragmentBuf, Positions, Root};
use keelway_log::Position;

use super::parking::Parking;
use crate::{Claim, Command, ConflictKind, Event, LoggedSet, Record};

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
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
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

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Body {
    /// Never parked.
    Partial(#[borsh(skip)] Box<Partial>),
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
    fn collecting(&mut self, count: &mut usize) -> Option<&mut Partial> {
        if let Self::Gone(remnants) = *self {
            *self = Self::Partial(Box::new(Partial { remnants, ..Partial::default() }));
            *count += 1;
        }
        match self {
            Self::Partial(partial) => Some(partial),
            Self::Gone(_) | Self::Whole { .. } => None,
        }
    }

    fn come_to_rest(&mut self, body: Self, collecting: &mut usize) {
        *collecting -= usize::from(matches!(std::mem::replace(self, body), Self::Partial(_)));
    }
}

/// Parking stores this in the log, so never reorder its fields or those of its parts.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Set {
    pub claim: Claim,
    pub body: Body,
    pub conflicted: bool,
    /// There was news of it while sets that it must be held against were parked.
    unchecked: bool,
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
    /// Its latest record that was not an event.
    pub last_progress: Position,
    pub parking: Parking,
    /// How many of `sets` are [`Body::Partial`].
    collecting: usize,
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

impl Set {
    /// Tells the set's owner of it.
    pub fn restore_command(&self, relayed: Positions) -> Command {
        let Claim { key, root, signature, .. } = self.claim;
        let finished = self.body.remnants().is_none_or(|remnants| remnants.failed);
        Command::RestoreSet { key, root, signature, finished, relayed }
    }
}

impl Slot {
    /// Adds a claim, or widens the one under the same root.
    pub fn file(&mut self, claim: Claim, witnesses: Vec<FragmentBuf>) {
        let index = claim.key.index;
        let mut is_new = false;
        let set = self.sets.entry(index).or_insert_with(|| {
            is_new = true;
            let body = Body::Gone(Remnants::default());
            Box::new(Set { claim, body, conflicted: false, unchecked: false })
        });
        let widened = set.claim.widened(&claim);
        let is_news = is_new || widened != set.claim;
        if is_news && self.parking.has_sets() {
            (set.unchecked, self.parking.is_wanted) = (true, true);
        }
        // A set that comes back after a drop may show less than the log already holds of it.
        if is_news
            && !witnesses.is_empty()
            && let Some(partial) = set.body.collecting(&mut self.collecting)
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
    }

    pub fn collecting(&mut self, index: u32) -> Option<&mut Partial> {
        self.sets.get_mut(&index)?.body.collecting(&mut self.collecting)
    }

    /// Ends a set's collection, and returns its claim with the fragments that the log lacks.
    pub fn let_go(&mut self, index: u32) -> Option<(Claim, Vec<FragmentBuf>)> {
        let set = self.sets.get_mut(&index)?;
        let partial = set.body.collecting(&mut self.collecting)?;
        let (witnesses, remnants) = (std::mem::take(&mut partial.witnesses), partial.remnants);
        set.body.come_to_rest(Body::Gone(remnants), &mut self.collecting);
        Some((set.claim, witnesses))
    }

    /// The finished and dropped sets in memory. Incomplete ones have a budget of their own.
    pub fn resting_sets(&self) -> usize {
        self.sets.len() - self.collecting
    }

    /// Takes out a finished or dropped set, to be parked. A block's last set stays, for its children.
    pub fn take_resting(&mut self, index: u32) -> Option<Set> {
        self.by_parity.clear();
        let is_resting = !matches!(self.sets.get(&index)?.body, Body::Partial(_));
        let stays = self.last_of_block().is_some_and(|last| last.claim.key.index == index);
        (is_resting && !stays).then(|| self.sets.remove(&index))?.map(|set| *set)
    }

    /// Puts all parked sets back, and returns the sets that are still to be checked.
    pub fn put_back(&mut self, parked: impl Iterator<Item = Set>) -> Vec<u32> {
        for set in parked {
            self.sets.entry(set.claim.key.index).or_insert_with(|| Box::new(set));
        }
        self.by_parity.clear();
        // Unchecked sets go last, or one would hide the set whose parity index it shares.
        for unchecked in [false, true] {
            for (&index, set) in self.sets.iter().filter(|(_, set)| set.unchecked == unchecked) {
                if let Some(parity) = set.claim.parity() {
                    self.by_parity.entry(parity.start).or_insert(index);
                }
            }
        }
        (self.sets.iter_mut())
            .filter_map(|(&index, set)| std::mem::take(&mut set.unchecked).then_some(index))
            .collect()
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

    pub fn last_of_block(&self) -> Option<&Set> {
        let last = self.sets.get(&self.last_delivered?)?;
        (self.ending == Ending::Complete).then_some(last)
    }

    /// The last set of a complete block that nothing speaks against.
    pub fn undisputed_end(&self) -> Option<&Claim> {
        self.last_of_block().filter(|_| self.conflicts.is_empty()).map(|last| &last.claim)
    }

    /// The `range` or `block` that is due, if any.
    pub fn next_event(&self, slot: u64) -> Option<Event> {
        if self.ending != Ending::Open || self.parking.has_sets() {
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
        if !matches!(record, Record::Event { .. }) {
            self.last_progress = position;
        }
        match *record {
            Record::Set(LoggedSet { claim, bytes, received_unix_us, .. }) => {
                self.file(claim, Vec::new());
                if let Some(set) = self.sets.get_mut(&claim.key.index) {
                    let body = Body::Whole { position, bytes, received_unix_us };
                    set.body.come_to_rest(body, &mut self.collecting);
                }
                // It may be next to be delivered.
                self.parking.is_wanted |= self.parking.has_sets();
            }
            Record::Remnant { claim, failed } => {
                self.file(claim, Vec::new());
                if let Some(set) = self.sets.get_mut(&claim.key.index)
                    && let Some(mut remnants) = set.body.remnants()
                {
                    remnants.add(position, &claim, &set.claim);
                    remnants.failed |= failed;
                    set.body.come_to_rest(Body::Gone(remnants), &mut self.collecting);
                }
            }
            Record::Event { event, .. } => self.note_event(event),
            Record::Started { .. }
            | Record::Stopped
            | Record::Closed { .. }
            | Record::Parked { .. }
            | Record::Resumed { .. } => {}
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
