//! Rebuilding a sequencer from a snapshot and the records around it.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_fragment::SetKey;
use keelway_log::Position;
use keelway_types::{
    AbandonReason, Claim, Command, Event, KnownSet, LoggedSet, MemoryLimits, Now, Record, Rules,
    Seats, SlotSet, Tag, read_if_present,
};

use super::row::Logged;
use super::slot::Ending;
use super::{LateBlocks, Missed, Sequencer, Store, Turn};

/// Counting the rows takes a step for each slot, so it is done once in this many records.
const RECORDS_PER_COUNT: u64 = 1024;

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
    /// No `gap` before this point names this slot or a higher one.
    pub gaps_reported_below: u64,
    /// Which slots the log accounts for. It has its default if the snapshot ends before this field.
    #[borsh(deserialize_with = "read_if_present")]
    pub missed: Missed,
    /// `None` if the snapshot ends before this field. The ledger then reads the segments for it.
    #[borsh(deserialize_with = "read_if_present")]
    pub late: Option<LateBlocks>,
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
            missed: Missed::default(),
            late: Some(LateBlocks::default()),
        }
    }
}

impl SequencerSnapshot {
    /// Whether the slot has a record before this point.
    pub fn has_begun(&self, slot: u64) -> bool {
        [&self.open, &self.ended, &self.closed].iter().any(|slots| slots.contains(slot))
    }

    /// The slots that have had a block or a conflict before this point, and some very old ones that have not.
    pub fn decided(&self) -> SlotSet {
        let mut slots = self.closed.clone();
        self.ended.runs().for_each(|run| slots.insert_slots(run));
        self.late
            .iter()
            .flat_map(|late| late.wanted.runs())
            .for_each(|run| slots.remove_slots(run));
        slots
    }

    /// Holes from this slot on are still holes in [`Self::closed`] and the gaps. Lower ones may have been filled in for room.
    pub fn exact_from(&self) -> u64 {
        self.closed.exact_from().max(self.missed.gaps.exact_from())
    }

    /// The same more closely, for the newest snapshot of a log that begins with `oldest`. A hole is filled only once no
    /// block of the log, or none above the paged holes, can name it. A missed block still can, and it then gets no gap.
    pub fn filled_below(&self, oldest: &Self) -> u64 {
        let paged = self.late.as_ref().map_or(0, |late| late.pages.wanted_from);
        let reach = oldest.highest_begun().unwrap_or(0).max(paged).saturating_sub(u16::MAX.into());
        reach.min(self.exact_from())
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
        let SequencerSnapshot { closed, mut missed, gaps_reported_below, next_seq, .. } = snapshot;
        let empty = Self { chain_version, limits, ..Self::default() };
        let late = snapshot.late.unwrap_or_default().without_old_lists();
        let ancestry = missed.take_ancestry(&closed);
        Self { closed, missed, ancestry, late, gaps_reported_below, next_seq, ..empty }
    }

    /// Judges what comes from now on by these rules. What is logged already stands.
    pub fn under(self, rules: Rules) -> Self {
        Self { rules, ..self }
    }

    /// Says which seat each slot has, until the first tick does.
    pub fn with_seats(mut self, seats: Seats) -> Self {
        self.ancestry.set_seats(seats);
        self
    }

    /// A sequencer that needs only the records after `snapshot` to give a later snapshot. It knows no
    /// earlier set, so it is of no other use.
    pub fn following(chain_version: u16, snapshot: SequencerSnapshot) -> Self {
        let (open, ended) = (snapshot.open.clone(), snapshot.ended.clone());
        let first_segment = snapshot.replay_from_segment;
        let mut sequencer = Self::new(chain_version, MemoryLimits::default(), snapshot);
        for (slots, ending) in [(open, Ending::Open), (ended, Ending::Abandoned)] {
            for slot in slots.runs().flatten() {
                let state = sequencer.track(slot);
                (state.ending, state.first_segment) = (ending, first_segment);
            }
        }
        sequencer
    }

    /// Takes on a record of an earlier run.
    pub fn replay(&mut self, record: &Record, position: Position) {
        self.note_record(record, position);
        match *record {
            Record::Set(LoggedSet { claim, .. }) => self.restore_set(&claim, true),
            Record::Remnant { claim, failed } => self.restore_set(&claim, failed),
            Record::Timer { slot, is_owed, ran_ms } => self.restore_timer(slot, is_owed, ran_ms),
            Record::Resumed { slot } => _ = self.parked.remove(&slot),
            _ => {}
        }
    }

    fn restore_set(&mut self, claim: &Claim, finished: bool) {
        if !self.is_closed(claim.key.slot) {
            let (root, signature) = (Tag::of(&claim.root), claim.signature.tag());
            let sets = self.restored.entry(claim.key.slot).or_default();
            sets.insert(claim.key.index, KnownSet { root, signature, finished });
        }
    }

    /// Takes on what a logged record says, apart from its blob.
    pub(super) fn note_record(&mut self, record: &Record, position: Position) {
        self.note_links(record);
        if let Record::Event { seq, event, .. } = *record {
            self.next_seq = self.next_seq.max(seq.saturating_add(1));
            if let Event::Gap { end, .. } = event {
                self.gaps_reported_below = self.gaps_reported_below.max(end);
            }
        }
        self.late.note(record, position);
        if let Record::Parked { slot } = *record {
            self.parked.insert(slot);
        }
        if let Record::NewLeader { slot } = *record {
            self.forget_sets(slot);
        }
        self.note_closed_links(record, position);
        if let Record::Closed { slot } = *record {
            let rows = self.slots.remove(&slot).unwrap_or_default().rows;
            for (index, row) in rows.from(0).filter(|(_, row)| row.logged != Logged::Whole) {
                self.forget_root(row.root, SetKey { slot, index });
            }
            self.closed.insert(slot);
            self.timers.remove(&slot);
            self.restored.remove(&slot);
            self.unloaded.remove(&slot);
            self.doubted.remove(&slot);
            self.parked.remove(&slot);
            return;
        }
        let is_tracked =
            |&slot: &u64| !self.is_retired(slot) && !matches!(record, Record::LateSet { .. });
        let Some(slot) = record.slot().filter(is_tracked) else { return };
        self.track(slot).note_record(record, position);
        if let Record::Set(LoggedSet { claim, .. }) | Record::Remnant { claim, .. } = record {
            match record {
                Record::Set(_) => self.forget_root(Tag::of(&claim.root), claim.key),
                _ => self.limit_roots(claim),
            }
        }
        self.records += 1;
        if self.records.is_multiple_of(RECORDS_PER_COUNT) {
            self.forget_undelivered_if_short();
        }
    }

    /// Ends a restart: queues the commands that tell the owner what earlier runs did, and the work
    /// that those left undone.
    pub fn restore_owners(&mut self) {
        self.commands.push(Command::RestoreClosed(self.closed.clone()));
        self.note_unproven_links();
        for (&slot, state) in &self.slots {
            self.commands.extend(self.restored_sets(slot, state));
            if !self.is_unloaded(slot) {
                self.restored.remove(&slot);
            }
            // The sets of a parked slot were logged unchecked.
            if self.parked.contains(&slot) {
                self.unsettled.extend(state.claims_from(state.next_index).map(|claim| claim.key));
            }
            // Each turn looks at every slot that waits, and a replay leaves any number of ended ones.
            if state.may_complete() {
                self.backlog.push(slot, 1, ());
            }
        }
    }

    /// Closes the slots whose first records are gone. `oldest` is the oldest snapshot that is kept.
    pub fn close_trimmed(&mut self, oldest: &SequencerSnapshot, now: Now, store: &mut dyn Store) {
        for slot in oldest.open.runs().chain(oldest.ended.runs()).flatten() {
            if !self.is_retired(slot) {
                let state = self.track(slot);
                if oldest.ended.contains(slot) {
                    state.ending = Ending::Abandoned;
                }
                self.close(slot, AbandonReason::Expired, &mut Turn { now, store });
            }
        }
    }

    /// The state as of the last record appended.
    pub fn snapshot(&self) -> SequencerSnapshot {
        let unlogged = self.slots.ages().take_while(|it| it.first_segment.is_none());
        let logged = self.slots.numbers().without(&unlogged.map(|it| it.slot).collect());
        let open = SlotSet::from_iter(self.open_slots().filter(|&slot| logged.contains(slot)));
        SequencerSnapshot {
            next_seq: self.next_seq,
            ended: logged.without(&open),
            open,
            closed: self.closed.clone(),
            replay_from_segment: self.slots.ages().find_map(|it| it.first_segment),
            gaps_reported_below: self.gaps_reported_below,
            missed: self.stored_missed(),
            late: Some(self.late.clone()),
        }
    }
}
