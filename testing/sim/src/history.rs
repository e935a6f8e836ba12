//! What one disk has been seen to hold, through crashes and trimming. A consumer's cursor hides
//! repeats, so the promises about the log itself are checked here.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use keelway_fragment::{Root, SetKey};
use keelway_ledger::{decode_record, replaced_sets, torn_sets};
use keelway_log::LogReader;
use keelway_stream::Kind;
use keelway_stream::proto::{Block, DroppedSet, Late, Overload};
use keelway_testnet::traffic::SignedBlock;
use keelway_types::{Claim, ConflictKind, DropReason, Event, Record};

use crate::Tally;

#[derive(Clone, Default)]
pub(crate) struct History {
    /// Changes whenever the disk may have lost what it had made durable.
    pub lineage: u64,
    pub has_rotted: bool,
    /// The sets that were recovered or failed. Neither is worked on again.
    sets: BTreeSet<SetKey>,
    /// The segment that has each set.
    roots: BTreeMap<Root, u64>,
    /// The sets among those whose bytes a power cut has torn, and that have not come back.
    torn: BTreeMap<keelway_log::Position, Claim>,
    /// The slots that have had one.
    pub torn_slots: BTreeSet<u64>,
    /// Where each event lies, and the slot that it gives or ends. Unlike `slot_events`, it outlasts rot.
    events: BTreeMap<u64, (keelway_log::Position, Option<u64>)>,
    started_in: Option<u64>,
    next_index: BTreeMap<u64, u32>,
    first_segments: BTreeMap<u64, u64>,
    ended: BTreeSet<u64>,
    gaps: keelway_types::SlotSet,
    /// Of each `block` and `late`.
    block_ids: BTreeMap<u64, Root>,
    conflicts: BTreeSet<(u64, ConflictKind)>,
    first_of_their_kind: BTreeSet<u64>,
    /// The events that give a slot's data or end it, by `seq`, with that slot. No consumer may miss one without a `gap`.
    pub slot_events: BTreeMap<u64, Option<u64>>,
    /// The slots of which a set was dropped for memory.
    pub pressed: BTreeSet<u64>,
    /// Each event as a consumer first got it.
    given: BTreeMap<u64, Option<Kind>>,
    last_seq: Option<u64>,
    /// The records before this one are accounted for.
    read_to: keelway_log::Position,
}

impl History {
    /// For a disk of which nothing is known any more.
    pub fn fresh(lineage: u64, has_rotted: bool) -> Self {
        Self { lineage, has_rotted, ..Self::default() }
    }

    /// Takes the records that a commit says are durable.
    pub fn note(
        &mut self,
        position: keelway_log::Position,
        record: Record,
        tally: &mut Tally,
    ) -> Result<()> {
        ensure!(position >= self.read_to, "position {position} was used twice");
        self.read_to = position.after();
        record
            .slot()
            .inspect(|&slot| _ = self.first_segments.entry(slot).or_insert(position.segment()));
        match record {
            Record::Set(set) => {
                ensure!(self.sets.insert(set.claim.key), "{:?} was logged twice", set.claim.key);
                self.roots.insert(set.claim.root, position.segment());
            }
            Record::LateSet { set, logged_at } => {
                self.torn.retain(|&at, torn| {
                    torn.root != set.claim.root || at == logged_at.unwrap_or(position)
                });
                self.roots.insert(set.claim.root, logged_at.unwrap_or(position).segment());
            }
            Record::Remnant { claim, failed: true } => {
                ensure!(self.sets.insert(claim.key), "{:?} was tried again", claim.key);
            }
            Record::Event { seq, event, .. } => {
                ensure!(
                    self.last_seq.is_none_or(|last| seq == last + 1),
                    "seq {seq} after {:?}",
                    self.last_seq
                );
                self.last_seq = Some(seq);
                self.note_event(seq, event, tally)?;
                self.events.insert(seq, (position, self.slot_events.get(&seq).copied().flatten()));
            }
            _ => {}
        }
        Ok(())
    }

    /// Takes what an opened log holds beyond the commits that returned: the one cut off by a crash.
    pub fn catch_up(&mut self, log: &LogReader, tally: &mut Tally) -> Result<()> {
        if self.has_rotted {
            // Rot in the last commit and in its copy looks like a torn tail, and it is only now that the commit goes.
            // A slot that consumers lost to a torn set stays ended for them.
            let Self { torn_slots, mut events, lineage, .. } = std::mem::take(self);
            events.retain(|_, (position, _)| *position < log.end());
            let torn = replaced_sets(log).collect();
            *self = Self { torn, torn_slots, events, ..Self::fresh(lineage + 1, true) };
            self.note_readable_events(log);
            return self.note_torn(log, tally);
        }
        ensure!(log.end() >= self.read_to, "a commit that had returned was lost");
        self.note_torn(log, tally)?;
        let oldest = keelway_log::Position::start_of(log.segments().start);
        for entry in log.entries(self.read_to.max(oldest), usize::MAX).map(|page| page.entries)? {
            self.note(entry.position, decode_record(&entry)?, tally)?;
        }
        let is_done = log.entries(self.read_to.max(oldest), 1)?.entries.is_empty();
        if is_done { Ok(()) } else { self.catch_up(log, tally) }
    }

    /// Reads each segment as far as the rot allows, for the events of commits that a crash cut off.
    fn note_readable_events(&mut self, log: &LogReader) {
        for segment in log.segments() {
            let mut from = keelway_log::Position::start_of(segment);
            while from.segment() == segment
                && let Ok(page) = log.entries(from, 1)
                && let [entry] = &page.entries[..]
            {
                if let Ok(Record::Event { seq, event, .. }) = decode_record(entry) {
                    let slot = event.slot().filter(|_| gives_or_ends_slots(&event));
                    self.events.insert(seq, (entry.position, slot));
                }
                from = page.next;
            }
        }
    }

    fn note_torn(&mut self, log: &LogReader, tally: &mut Tally) -> Result<()> {
        for (position, claim) in torn_sets(log) {
            if self.torn.insert(position, claim).is_none() {
                ensure!(position >= self.read_to, "a set that had been durable is called torn");
                self.torn_slots.insert(claim.key.slot);
                tally.note("set torn by a power cut");
            } else {
                tally.note("torn set outlasted another start");
            }
            if self.has_rotted {
                tally.note("torn set beside rot");
            }
        }
        Ok(())
    }

    /// Forgets the torn sets that the log can give again.
    pub fn note_restored(&mut self, log: &LogReader, tally: &mut Tally) {
        let is_listed = |position| log.torn().iter().any(|it| it.position == position);
        let restored = self.torn.extract_if(.., |&at, _| !is_listed(at) && log.blob(at).is_ok());
        restored.for_each(|_| tally.note("torn set restored"));
    }

    /// Whether the log still lacks this set's bytes.
    pub fn is_set_torn(&self, root: &[u8]) -> bool {
        self.torn.values().any(|claim| claim.root == root)
    }

    /// The slots of the sets whose bytes the log still lacks.
    pub fn slots_torn_now(&self) -> impl Iterator<Item = u64> {
        self.torn.values().map(|claim| claim.key.slot)
    }

    /// Whether this event gives or ends a slot that has had a torn set.
    pub fn may_be_of_torn_slot(&self, seq: u64) -> bool {
        self.events.get(&seq).and_then(|it| it.1).is_some_and(|it| self.torn_slots.contains(&it))
    }

    fn note_event(&mut self, seq: u64, event: Event, tally: &mut Tally) -> Result<()> {
        if gives_or_ends_slots(&event) {
            self.slot_events.insert(seq, event.slot());
        }
        match event {
            Event::Range { slot, start, end, .. } => {
                let expected = self.next_index.insert(slot, end);
                ensure!(!self.has_ended_or_gap(slot), "slot {slot} has a range after its end");
                ensure!(
                    expected.unwrap_or(0) == start || self.has_rotted,
                    "slot {slot} repeats or skips"
                );
            }
            Event::Block { slot, id, .. } => {
                ensure!(self.block_ids.insert(slot, id).is_none(), "block {slot} was logged twice");
                ensure!(self.ended.insert(slot), "slot {slot} ended twice");
                ensure!(!self.is_conflicted(slot), "slot {slot} completed after a conflict");
                tally.note("block");
            }
            Event::Abandoned { slot, reason } => {
                ensure!(self.ended.insert(slot), "slot {slot} ended twice");
                tally.note(format_args!("abandoned: {reason}"));
            }
            Event::Conflict { slot, kind, .. } => {
                if self.conflicts.insert((slot, kind)) && !self.has_rotted {
                    self.first_of_their_kind.insert(seq);
                }
                tally.note(format_args!("conflict: {kind}"));
                if self.torn_slots.contains(&slot) {
                    tally.note("torn set's slot had a conflict");
                }
            }
            Event::Drop { slot, reason, .. } => {
                self.pressed.extend((reason == DropReason::Pressure).then_some(slot));
                tally.note(format_args!("drop: {reason}"));
            }
            Event::Gap { start, end } => {
                self.gaps.insert_run(start..end);
                tally.note("gap");
            }
            Event::Restart => tally.note("restart"),
            Event::Late { slot, id, .. } => {
                if let Some(earlier) = self.block_ids.insert(slot, id) {
                    let is_torn = self.torn.values().any(|set| set.key.slot == slot);
                    ensure!(is_torn && earlier != id, "block {slot} was logged twice");
                    tally.note("torn block replaced by another version");
                }
                ensure!(!self.is_conflicted(slot), "slot {slot} came late after a conflict");
                tally.note(if self.has_ended(slot) {
                    "late after expiry"
                } else {
                    "late after a gap"
                });
            }
            Event::Overload { .. } => tally.note("overload"),
        }
        Ok(())
    }

    /// Trimming ends the open slots that began in the oldest quarter of the log.
    pub fn may_have_been_trimmed(&self, slot: u64, segments: &Range<u64>) -> bool {
        let is_old = |first| first <= segments.start + (segments.end - segments.start) / 4;
        segments.start > 0 && (self.has_rotted || is_old(self.first_segments[&slot]))
    }

    pub fn first_segment(&self, slot: u64) -> Option<u64> {
        self.first_segments.get(&slot).copied()
    }

    pub fn owes_proof(&self, seq: u64) -> bool {
        self.first_of_their_kind.contains(&seq) && !self.has_rotted
    }

    pub fn has_conflict(&self, slot: u64) -> bool {
        self.conflicts.iter().any(|&(of, _)| of == slot)
    }

    /// Whether the slot has a conflict that abandons it.
    pub fn is_conflicted(&self, slot: u64) -> bool {
        self.conflicts.iter().any(|&(of, kind)| of == slot && kind.abandons())
    }

    pub fn sets_and_proofs(&self) -> usize {
        self.sets.len() + self.conflicts.len()
    }

    pub fn block_id(&self, slot: u64) -> Option<Root> {
        self.block_ids.get(&slot).copied()
    }

    pub fn has_ended(&self, slot: u64) -> bool {
        self.ended.contains(&slot)
    }

    /// Whether the slot was abandoned, and has had neither a block nor a conflict.
    pub fn awaits_late_block(&self, slot: u64) -> bool {
        self.has_ended(slot) && self.block_id(slot).is_none() && !self.is_conflicted(slot)
    }

    fn has_ended_or_gap(&self, slot: u64) -> bool {
        self.has_ended(slot) || self.gaps.contains(slot)
    }

    pub fn has_logged(&self, root: &Root) -> bool {
        self.roots.contains_key(root) && !self.is_set_torn(root)
    }

    /// Whether these segments have every set of the block.
    pub fn keeps(&self, block: &SignedBlock, segments: &Range<u64>) -> bool {
        block.sets.last().is_some_and(|last| self.keeps_version(block, last.root, segments))
    }

    /// The same for the version that has this id.
    pub fn keeps_version(&self, block: &SignedBlock, id: Root, segments: &Range<u64>) -> bool {
        let is_kept = |&set: &usize| {
            let root = &block.sets[set].root;
            self.has_logged(root) && self.roots[root] >= segments.start
        };
        let last = block.sets.iter().position(|set| set.root == id);
        !self.has_rotted && last.is_some_and(|last| block.plan.path_to(last).iter().all(is_kept))
    }

    /// How many sets of the slots that pass `test` were recovered or failed.
    pub fn sets_where(&self, test: impl Fn(u64) -> bool) -> usize {
        self.sets.iter().filter(|key| test(key.slot)).count()
    }

    pub fn note_start(&mut self, tip: u64) {
        self.started_in.get_or_insert(tip);
    }

    /// An empty log has only the clock to tell where it began.
    pub fn note_wrong_clock(&mut self) {
        if self.sets.is_empty() {
            self.started_in = Some(u64::MAX);
        }
    }

    /// Where the log begins: the true tip at its first start, or its lowest set.
    pub fn first_slot(&self) -> Option<u64> {
        self.sets.first().map(|key| key.slot).into_iter().chain(self.started_in).min()
    }

    /// The stream reads the same for every consumer, before and after any crash.
    pub fn check_unchanged(&mut self, event: &keelway_stream::Event) -> Result<()> {
        // A gap is cut down to the slots that each consumer lacks.
        if matches!(event.kind, Some(Kind::Gap(_))) {
            return Ok(());
        }
        // A consumer for which the slot has ended gets a `block` as `late`.
        let kind = match event.kind.clone() {
            Some(Kind::Block(Block { slot, id, parent_slot, parent_id, .. }))
            | Some(Kind::Late(Late { slot, id, parent_slot, parent_id, .. })) => {
                Some(Kind::Block(Block {
                    slot,
                    id,
                    parent_slot,
                    parent_id,
                    bytes: 0,
                    alpenglow: None,
                }))
            }
            // Whether it may be a repeat depends on the cursor.
            Some(Kind::Conflict(mut conflict)) => {
                conflict.maybe_had = false;
                Some(Kind::Conflict(conflict))
            }
            Some(Kind::Drop(drop)) => Some(Kind::Drop(DroppedSet { maybe_had: false, ..drop })),
            Some(Kind::Overload(it)) => Some(Kind::Overload(Overload { maybe_had: false, ..it })),
            Some(Kind::Restart(_)) => Some(Kind::Restart(Default::default())),
            kind => kind,
        };
        let first = self.given.entry(event.seq).or_insert_with(|| kind.clone());
        ensure!(*first == kind, "another event had this number before");
        Ok(())
    }

    /// Slots with a logged set and no ending.
    pub fn unended_slots(&self) -> BTreeSet<u64> {
        let slots = self.sets.iter().map(|key| key.slot);
        slots.filter(|slot| !self.has_ended_or_gap(*slot) && !self.has_rotted).collect()
    }
}

fn gives_or_ends_slots(event: &Event) -> bool {
    !matches!(
        event,
        Event::Restart | Event::Drop { .. } | Event::Overload { .. } | Event::Conflict { .. }
    )
}
