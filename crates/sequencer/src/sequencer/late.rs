//! Which ended slots still want a block, and where the late ones lie.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_fragment::Root;
use keelway_log::Position;
use keelway_types::{ANCHOR_SLOTS, AbandonReason, Command, ConflictKind, Event, Record, SlotSet};

use super::links::{Link, Links, cut_older_half};
use super::old_lists::{FarLinks, Overflow};
use super::{Sequencer, SequencerSnapshot};

const MOST_FAR_PARENTS: usize = 4096;
/// Past this, the older half is left to the log's catalog.
const MOST_CONFLICTS: usize = 4096;

/// A block that names a parent over [`ANCHOR_SLOTS`] slots below it. Each is given by slot and id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct FarLink {
    /// The block that is named.
    pub parent: (u64, Root),
    /// The block that names it.
    pub child: (u64, Root),
}

impl FarLink {
    /// How many one answer lists.
    pub const MOST: usize = 1024;

    /// The far link of the block that this record completes, if any.
    pub fn of(record: &Record) -> Option<Self> {
        let Record::Event { event, .. } = record else { return None };
        let (Event::Block { slot, id, parent_slot, parent_id, .. }
        | Event::Late { slot, id, parent_slot, parent_id, .. }) = *event
        else {
            return None;
        };
        (slot.saturating_sub(parent_slot) > ANCHOR_SLOTS)
            .then_some(Self { parent: (parent_slot, parent_id), child: (slot, id) })
    }
}

/// Which ended slots still want a block, and where the late ones lie. It is part of each checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LateBlocks {
    /// Slots that ended in a gap or expired, and have had neither a block nor a conflict since.
    pub(super) wanted: SlotSet,
    /// For each segment, the slots whose late records start in it.
    pub(super) by_segment: BTreeMap<u64, SlotSet>,
    /// Before format 4: for each late block that had no end yet, the segments with bytes of it.
    pub(super) unfinished: BTreeMap<u64, BTreeSet<u64>>,
    /// The latest slots that a block names as its parent from over [`ANCHOR_SLOTS`] slots above.
    pub far_parents: SlotSet,
    /// The segments below this one have checkpoints that list no endings, and their records are yet to be
    /// noted.
    pub unread_below: u64,
    /// Only the sequencer keeps these up.
    pub(super) links: Links,
    /// Before format 4.
    pub(super) far_links: FarLinks,
    /// The first conflict of each of the latest slots that one has abandoned. Nothing tells whether peers have heard
    /// of them. Empty if the checkpoint ends before this field.
    #[borsh(deserialize_with = "keelway_types::read_if_present")]
    pub(super) conflicts: BTreeMap<(u64, ConflictKind), Position>,
    /// Each slot's latest [`Record::NewLeader`]. Empty if the checkpoint ends before this field.
    #[borsh(deserialize_with = "keelway_types::read_if_present")]
    pub(super) new_leaders: BTreeMap<u64, Position>,
    /// Before format 4. Empty if the checkpoint ends before this field.
    #[borsh(deserialize_with = "keelway_types::read_if_present")]
    pub(super) overflows: Vec<Overflow>,
    /// Only the sequencer keeps these up. Empty if the checkpoint ends before this field.
    #[borsh(deserialize_with = "keelway_types::read_if_present")]
    pub(super) pages: super::old_holes::Pages,
    /// The slots that a first set may be waiting for without being in `links`. Empty before format 4.
    #[borsh(deserialize_with = "keelway_types::read_if_present")]
    pub(super) unlisted_parents: SlotSet,
}

impl LateBlocks {
    /// Takes on what a record says. Reading a stretch of the log again changes nothing.
    pub fn note(&mut self, record: &Record, position: Position) {
        // A parent that is named by zeros may not exist, which History can judge only from the link.
        if let Some(link) = FarLink::of(record).filter(|it| it.parent.1 != keelway_ancestry::NO_ID)
        {
            self.far_parents.insert(link.parent.0);
            let oldest = self.far_parents.start_of_newest_runs(MOST_FAR_PARENTS);
            self.far_parents.remove_run(0..oldest);
        }
        if let Record::NewLeader { slot } = *record {
            self.wanted.insert(slot);
            self.new_leaders.insert(slot, position);
            self.conflicts.retain(|(of, _), at| *of != slot || *at > position);
        }
        match *record {
            Record::GivenUp { start, end } => self.wanted.insert_run(start..end),
            Record::Event {
                event: Event::Abandoned { slot, reason: AbandonReason::Expired },
                ..
            } => self.wanted.insert(slot),
            Record::Event { event: Event::Late { slot, .. }, .. } => {
                self.wanted.remove_run(slot..slot + 1);
            }
            Record::Event { event: Event::Conflict { slot, kind, .. }, .. } if kind.abandons() => {
                self.wanted.remove_run(slot..slot + 1);
                if !self.has_conflict(slot) {
                    self.conflicts.insert((slot, kind), position);
                    cut_older_half(&mut self.conflicts, MOST_CONFLICTS, |at| *at);
                }
            }
            Record::LateEnd { slot, first_segment } => {
                let segment = first_segment.unwrap_or(position.segment());
                self.by_segment.entry(segment).or_default().insert(slot);
            }
            _ => {}
        }
    }

    /// The slots that ended without a block, and may yet get one.
    pub fn wanted(&self) -> &SlotSet {
        &self.wanted
    }

    /// The slot and kind of the latest conflicts that have abandoned slots, and where each is logged.
    pub fn conflicts(&self) -> impl Iterator<Item = ((u64, ConflictKind), Position)> {
        self.conflicts.iter().map(|(&conflict, &position)| (conflict, position))
    }

    /// Whether one of those is the slot's.
    pub fn has_conflict(&self, slot: u64) -> bool {
        ConflictKind::ALL
            .iter()
            .any(|&it| it.abandons() && self.conflicts.contains_key(&(slot, it)))
    }

    /// Whether the log may have older ones too.
    pub fn may_lack_conflicts(&self) -> bool {
        self.conflicts.len() >= MOST_CONFLICTS / 2
    }

    /// The first sets of closed slots that have not met their parent.
    pub fn waiting_firsts(&self) -> impl Iterator<Item = Link> {
        self.links.firsts.values().copied()
    }

    /// Where the slot's latest [`Record::NewLeader`] is. `None` if it has only one version.
    pub fn new_leader_at(&self, slot: u64) -> Option<Position> {
        self.new_leaders.get(&slot).copied()
    }

    /// The slots that have several versions.
    pub fn with_new_leaders(&self) -> impl Iterator<Item = u64> {
        self.new_leaders.keys().copied()
    }

    /// The segment in which a slot's latest late block, or the conflict that it showed, starts.
    pub fn segment_of(&self, slot: u64) -> Option<u64> {
        self.by_segment.iter().rfind(|(_, slots)| slots.contains(slot)).map(|(&segment, _)| segment)
    }

    /// The slots that have late records, segment by segment.
    pub fn slots(&self) -> impl Iterator<Item = &SlotSet> {
        self.by_segment.values()
    }

    /// Forgets the slots under `slot`, and the records before `segment`.
    pub fn forget_before(&mut self, slot: u64, segment: u64) {
        self.wanted.remove_run(0..slot);
        self.unlisted_parents.remove_run(0..slot);
        self.by_segment = self.by_segment.split_off(&segment);
        self.conflicts.retain(|_, position| position.segment() >= segment);
        self.new_leaders.retain(|_, at| at.segment() >= segment);
        self.pages.segments.retain(|&it| it >= segment);
        self.links.forget_before(segment);
    }
}

impl Sequencer {
    /// The slots and ids of closed blocks of which a child names another version. Whichever peer
    /// holds that version has the evidence of a conflict.
    pub fn disputed_parents(&self) -> BTreeMap<u64, Root> {
        self.late.links.disputed_parents()
    }

    /// See [`LateBlocks::conflicts`].
    pub fn late_conflicts(&self) -> impl Iterator<Item = ((u64, ConflictKind), Position)> {
        self.late.conflicts()
    }

    /// See [`LateBlocks::unread_below`].
    pub fn unread_below(&self) -> u64 {
        self.late.unread_below
    }

    /// Takes on the endings in the newest segment that was unread, given its records.
    pub fn note_unread(&mut self, records: &[(Record, Position)]) {
        records.iter().for_each(|(record, position)| self.late.note(record, *position));
        // After a crash, a segment may be read again when its slots have had their late blocks.
        for run in self.late.by_segment.values().flat_map(SlotSet::runs) {
            self.late.wanted.remove_run(*run.start()..run.end() + 1);
        }
        self.late.links.note_unread(records, |slot| !self.slots.contains_key(&slot));
        // A parent may have come before its child was read.
        let parents = self.late.links.firsts.values().map(|first| first.parent);
        for parent in parents.filter(|&parent| self.late.segment_of(parent).is_some()) {
            self.unlinked.insert(parent);
        }
        self.late.unread_below -= 1;
    }

    pub(super) fn wants_late(&self, slot: u64) -> bool {
        (self.late.wanted.contains(slot)
            || self.doubted_closed.contains(slot)
            || self.replacing == Some(slot))
            && !self.slots.contains_key(&slot)
    }

    /// Notes where the log begins, given its oldest segment and the snapshot that this opens with.
    /// Slots from there on are known exactly, and older ones only well enough never to be given twice.
    pub fn note_oldest(&mut self, segment: u64, before: &SequencerSnapshot) {
        let tracked = [before.open.first(), before.ended.first()].into_iter().flatten().min();
        // A clock that was ahead can leave only future slots tracked.
        let trimmed_below = tracked.unwrap_or(0).min(self.held_below);
        let trimmed_below = trimmed_below.min(self.logged_host().0.root.unwrap_or(u64::MAX));
        self.begins_at = trimmed_below.max(self.begins_at);
        self.recalled.page.slots.remove_run(0..self.begins_at);
        // A filled hole counts as ended, so it gets no gap. Only a missed block can name these as its parent, and
        // consumers allow for that: see `SequencerSnapshot::filled_below`.
        let out_of_reach = self.begins_at.saturating_sub(u16::MAX.into());
        // The fill of a long outage trims its own gap, so a run of wanted slots is kept while its end is in reach.
        let in_reach = self.late.wanted.runs().find(|run| *run.end() >= out_of_reach);
        self.late.forget_before(in_reach.map_or(out_of_reach, |run| *run.start()), segment);
        self.fill_holes_below(out_of_reach);
        self.close_unwanted_gaps();
    }

    pub(super) fn fill_holes_below(&mut self, slot: u64) {
        let closed = self.closed.fill_holes_below(slot);
        if self.missed.gaps.fill_holes_below(slot) || closed {
            let filled = self.closed.runs().chain(self.missed.gaps.runs());
            filled.for_each(|run| self.ancestry.note_ended(run));
            self.commands.push(Command::RestoreClosed(self.closed.clone()));
        }
    }

    /// A gap that wants no late block takes no packets. The owner must know that before one comes,
    /// since the host relies on it.
    pub(super) fn close_unwanted_gaps(&mut self) {
        let unwanted = self.missed.gaps.without(&self.late.wanted).without(self.slots.numbers());
        if self.late.unread_below == 0 && !unwanted.is_empty() {
            self.commands.push(Command::RestoreClosed(unwanted));
        }
    }
}
