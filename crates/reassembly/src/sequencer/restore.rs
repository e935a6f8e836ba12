//! Rebuilding a sequencer from a snapshot and the records around it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keelway_fragment::Positions;
use keelway_log::Position;

use super::roots::Roots;
use super::slot::Ending;
use super::{Sequencer, SequencerCounters};
use crate::{Command, Event, LoggedSet, MemoryLimits, Record, SlotSet, Window};

/// What must outlive trimming, as of one point in the log. The three slot sets do not overlap.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SequencerSnapshot {
    /// The number of the first event after this point.
    pub next_seq: u64,
    /// Slots with a record before this point, and no ending yet.
    pub open: SlotSet,
    /// Slots that ended before this point, and may have more records after it.
    pub ended: SlotSet,
    /// Slots that ended before this point, and have no record after it.
    pub closed: SlotSet,
    /// The oldest segment with a record of an open or ended slot.
    pub replay_from_segment: Option<u64>,
    /// No `gap` will be reported below this slot.
    pub gaps_reported_below: u64,
}

impl Default for SequencerSnapshot {
    fn default() -> Self {
        Self {
            next_seq: 1,
            open: SlotSet::default(),
            ended: SlotSet::default(),
            closed: SlotSet::default(),
            replay_from_segment: None,
            gaps_reported_below: 0,
        }
    }
}

impl SequencerSnapshot {
    /// Whether the slot has a record before this point.
    pub fn has_begun(&self, slot: u64) -> bool {
        [&self.open, &self.ended, &self.closed].iter().any(|slots| slots.contains(slot))
    }

    /// The highest slot with a record before this point.
    pub fn highest_begun(&self) -> Option<u64> {
        self.open.last().max(self.ended.last()).max(self.closed.last())
    }
}

impl Sequencer {
    /// A sequencer for a new log, with the default snapshot, or for an old one. For an old one, go
    /// on with [`Sequencer::replay`] from the snapshot's `replay_from_segment` to the end of
    /// the log, and then [`Sequencer::restore_owners`].
    pub fn new(chain_version: u16, limits: MemoryLimits, snapshot: SequencerSnapshot) -> Self {
        Self {
            chain_version,
            limits,
            window: Window::EVERYTHING,
            headroom: 0,
            resume_allowance: 0,
            last_resumed: None,
            slots: BTreeMap::new(),
            roots: Roots::default(),
            unsettled: Vec::new(),
            closed: snapshot.closed,
            missing_parents: BTreeSet::new(),
            gaps_reported_below: snapshot.gaps_reported_below,
            downtime_checked: false,
            next_seq: snapshot.next_seq,
            commands: Vec::new(),
            counters: SequencerCounters::default(),
        }
    }

    /// Takes on a record of an earlier run. `blob` reads any record's blob.
    pub fn replay(
        &mut self,
        record: &Record,
        position: Position,
        blob: impl Fn(Position) -> Option<Bytes>,
    ) {
        self.note_record(record, position);
        match *record {
            Record::Parked { slot } => self.replay_parked(slot, position, blob),
            Record::Resumed { slot } => self.replay_resumed(slot, blob),
            _ => {}
        }
    }

    /// Takes on what a logged record says, apart from its blob.
    pub(super) fn note_record(&mut self, record: &Record, position: Position) {
        if let Record::Event { seq, event, .. } = *record {
            self.next_seq = self.next_seq.max(seq.saturating_add(1));
            if let Event::Gap { end, .. } = event {
                self.gaps_reported_below = end;
            }
        }
        let Some(slot) = record.slot().filter(|&slot| !self.is_closed(slot)) else { return };
        if let Record::Closed { slot } = *record {
            let sets = self.slots.remove(&slot).unwrap_or_default().sets;
            sets.values().for_each(|set| self.roots.forget(&set.claim));
            self.closed.insert(slot);
            return;
        }
        self.slots.entry(slot).or_default().note_record(record, position);
        if let Record::Set(LoggedSet { claim, .. }) | Record::Remnant { claim, .. } = record {
            self.note_lineage(claim);
            match record {
                Record::Set(_) => self.roots.forget(claim),
                _ => _ = self.roots.first_name(claim),
            }
        }
    }

    /// Queues the commands that tell new owners what earlier runs did.
    pub fn restore_owners(&mut self) {
        self.commands.push(Command::RestoreClosed(self.closed.clone()));
        let sets = self.slots.values().flat_map(|slot| slot.sets.values());
        self.commands.extend(sets.map(|set| set.restore_command(Positions::default())));
        for (&slot, state) in self.slots.iter_mut().filter(|(_, state)| state.parking.has_sets()) {
            self.commands.extend(state.parking.ask_owners(slot));
        }
    }

    /// The oldest segment with a record of a slot that is not closed.
    pub fn oldest_needed_segment(&self) -> Option<u64> {
        self.slots.values().filter_map(|state| state.first_segment).min()
    }

    /// The state as of the last record appended.
    pub fn snapshot(&self) -> SequencerSnapshot {
        let logged = || self.slots.iter().filter(|(_, state)| state.first_segment.is_some());
        let slots_that_are = |open: bool| {
            let matching = logged().filter(|(_, state)| (state.ending == Ending::Open) == open);
            matching.map(|(&slot, _)| slot).collect()
        };
        SequencerSnapshot {
            next_seq: self.next_seq,
            open: slots_that_are(true),
            ended: slots_that_are(false),
            closed: self.closed.clone(),
            replay_from_segment: self.oldest_needed_segment(),
            gaps_reported_below: self.gaps_reported_below,
        }
    }
}
