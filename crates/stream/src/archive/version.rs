//! What the log has of a slot under one leader's key.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use fixedbitset::FixedBitSet;
use keelway_fragment::alpenglow::Alpenglow;
use keelway_fragment::{Root, Shape};
use keelway_log::Position;
use keelway_types::{AbandonReason, Claim, ConflictKind, Event, LoggedSet, Record};

use super::summary::SlotSummary;
use crate::lookahead::IMAGE_OVERHEAD_BYTES;

/// Lists grow by doubling up to this step, so that little of the limit goes to spare capacity.
const LARGEST_GROWTH_SETS: usize = 256;

/// How a slot ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    /// Its block is whole in the log: it was delivered, or came late.
    Complete {
        /// The [running root](keelway_fragment::running_root) at its last set.
        id: Root,
    },
    /// It was given up.
    Abandoned(AbandonReason),
}

impl Ending {
    pub(super) fn of(event: &Event) -> Option<Self> {
        match *event {
            Event::Block { id, .. } | Event::Late { id, .. } => Some(Self::Complete { id }),
            Event::Abandoned { reason, .. } => Some(Self::Abandoned(reason)),
            _ => None,
        }
    }
}

/// What the log holds of one slot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    /// The data indices that logged sets cover, merged and in order.
    pub ranges: Vec<Range<u32>>,
    /// One past the end marker, if the set that carries it is logged.
    pub end: Option<u32>,
    /// That set's root, which is the id of an unbroken block even if that was never delivered.
    pub last_root: Option<Root>,
    /// The parent block's slot, by the first set that was logged, or by the latest `UpdateParent` or header.
    pub parent_slot: Option<u64>,
    /// The parent block's id, if the set at index 0 is logged.
    pub parent_id: Option<Root>,
    /// The ids of a complete block that was logged under Solana's rules, if it has a header.
    pub alpenglow: Option<Alpenglow>,
    /// The data index of the `UpdateParent` that has been delivered, or 0.
    pub void_below: u32,
    /// Block bytes in the logged sets.
    pub bytes: u64,
    /// `None` while the slot is open.
    pub ending: Option<Ending>,
    /// The conflicts that have a proof.
    pub proof_kinds: Vec<ConflictKind>,
}

impl Holdings {
    /// The id of the block whose sets are all logged, whether or not it was delivered. In a slot with a
    /// conflict they may not fit each other, which only a fetch shows.
    pub fn whole_id(&self) -> Option<Root> {
        let (first, end) = (self.ranges.first()?, self.end?);
        let is_block = self.ending != Some(Ending::Abandoned(AbandonReason::TooManySets));
        let id = self.block_id().or(self.last_root);
        id.filter(|_| is_block && first.start == 0 && first.end >= end)
    }

    /// The id of the slot's block, if that is complete and none of its sets is torn.
    pub fn block_id(&self) -> Option<Root> {
        let Some(Ending::Complete { id }) = self.ending else { return None };
        (*self.ranges.first()? == (0..self.end?)).then_some(id)
    }

    /// The slot and id of the parent, if the slot is complete and its block has this id or Alpenglow id.
    pub fn parent_of(&self, id: Root) -> Option<(u64, Root)> {
        let is_named = self.ending == Some(Ending::Complete { id })
            || self.alpenglow.is_some_and(|it| it.id == id);
        self.parent_slot.zip(self.parent_id).filter(|_| is_named)
    }
}

/// Where a logged set is, and what it covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchivedSet {
    /// For [`Archive::read_sets`](super::Archive::read_sets).
    pub position: Position,
    /// It is one of the sets of a late block that a peer gave whole.
    pub(super) is_late: bool,
    row: SetRow,
}

impl ArchivedSet {
    /// Keeps the sets that tile a slot from index 0 up to `end`. A liar's others can be logged after its block.
    pub(crate) fn keep_tiling(sets: &mut Vec<Self>, end: Option<u32>) {
        let mut next = 0;
        sets.retain(|set| {
            let is_next = set.start() == next && Some(next) != end;
            next = if is_next { set.end() } else { next };
            is_next
        });
    }

    /// Its set index.
    pub fn start(self) -> u32 {
        self.row.start.into()
    }

    /// One past its last data index.
    pub fn end(self) -> u32 {
        self.start() + u32::from(self.row.k)
    }

    /// The least parity gives the shortest proofs, and so the most room for block bytes.
    pub(super) fn most_image_bytes(self) -> usize {
        Shape { k: self.row.k, m: 1 }.capacity(false) + IMAGE_OVERHEAD_BYTES
    }

    /// Only the start of its root is known.
    pub fn may_have_root(self, root: &Root) -> bool {
        root.starts_with(&self.row.root_prefix)
    }
}

/// An [`ArchivedSet`] in 12 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct SetRow {
    offset: u32,
    /// Counted from the segment of the slot's first record.
    segment: u16,
    start: u16,
    k: u8,
    root_prefix: [u8; 3],
}

/// One version of a slot. Nearly every slot has only one.
#[derive(Clone)]
pub struct Version {
    /// Its first record.
    pub first: Position,
    /// Its last set, or else its first record.
    pub last_set: Position,
    /// Its set with the lowest index, which shows who signed it.
    pub lowest_set: Option<ArchivedSet>,
    /// In index order. `None` once let go: the log's own indexes still have them.
    sets: Option<Vec<SetRow>>,
    /// One bit for each logged data index. Emptied when the block is complete.
    covered: FixedBitSet,
    /// One past the lowest end marker, and the root of its set.
    end: Option<(u32, Root)>,
    parent_id: Option<Root>,
    alpenglow: Option<Box<Alpenglow>>,
    void_below: u32,
    /// Whether any of its sets was logged with its edges, and any without.
    has_named_set: bool,
    has_unnamed_set: bool,
    /// Its ending and its counts, without holes or proofs.
    pub summary: SlotSummary,
    /// Where each of the summary's conflicts is logged.
    pub proofs: Vec<(ConflictKind, Position)>,
    /// It is a block that a peer gave whole.
    pub is_late: bool,
    has_late_sets: bool,
    /// Such a block has shown a conflict instead.
    pub is_refuted: bool,
    /// If the schedule has picked it from several: whether a later version follows it.
    pub is_replaced: Option<bool>,
}

impl Version {
    pub fn new(first: Position, lists_sets: bool) -> Self {
        Self {
            first,
            last_set: first,
            lowest_set: None,
            sets: lists_sets.then(Vec::new),
            covered: FixedBitSet::new(),
            end: None,
            parent_id: None,
            alpenglow: None,
            void_below: 0,
            has_named_set: false,
            has_unnamed_set: false,
            summary: SlotSummary::default(),
            proofs: Vec::new(),
            is_late: false,
            has_late_sets: false,
            is_refuted: false,
            is_replaced: None,
        }
    }

    /// As a late block, whose first set a trim may have taken.
    pub fn late(mut self, has_first_set: bool) -> Self {
        self.summary.is_partial = !has_first_set;
        Self { is_late: true, ..self }
    }

    /// A late block takes the place of its slot's earlier sets, but keeps their conflicts.
    pub fn replacing(mut self, earlier: Option<Self>) -> Self {
        if let Some(earlier) = earlier {
            (self.proofs, self.summary.conflicts) = (earlier.proofs, earlier.summary.conflicts);
        }
        self
    }

    /// As the version that a [`Record::NewLeader`] begins.
    pub fn diverging_from(mut self, earlier: Option<&Self>) -> Self {
        let ended_at = earlier.and_then(|it| it.summary.ending).map_or(0, |(_, unix_us)| unix_us);
        self.summary.ending = Some((Ending::Abandoned(AbandonReason::Diverged), ended_at));
        self
    }

    /// Takes in one of its records.
    pub fn note(&mut self, position: Position, record: &Record) {
        self.summary.note(record);
        self.note_parent(record);
        self.has_late_sets |= matches!(record, Record::LateSet { logged_at: None, .. });
        match record {
            Record::Set(LoggedSet { claim, edges, .. })
            | Record::LateSet { set: LoggedSet { claim, edges, .. }, .. } => {
                self.has_named_set |= edges.is_some();
                self.has_unnamed_set |= edges.is_none();
                if !self.is_complete() {
                    self.note_claim(claim);
                }
                self.list_set(position, claim);
            }
            Record::LateEnd { first_segment: None, .. } => self.is_refuted = true,
            Record::Event { event: Event::Conflict { kind, .. }, .. } => {
                self.add_proof(*kind, position);
            }
            Record::Event { .. } if self.whole_block().is_some() => {
                self.covered = FixedBitSet::new();
            }
            _ => {}
        }
    }

    /// Under Solana's rules, events may name another parent than the sets do.
    fn note_parent(&mut self, record: &Record) {
        let Record::Event { event, .. } = *record else { return };
        match event {
            Event::Range { start, parent_slot, voids_earlier: true, .. } => {
                (self.void_below, self.summary.parent_slot) = (start, Some(parent_slot));
            }
            Event::Block { parent_slot, parent_id, alpenglow: Some(ids), .. }
            | Event::Late { parent_slot, parent_id, alpenglow: Some(ids), .. } => {
                (self.void_below, self.summary.parent_slot) = (ids.void_below, Some(parent_slot));
                (self.parent_id, self.alpenglow) =
                    (self.parent_id.and(Some(parent_id)), Some(ids.into()));
            }
            _ => {}
        }
    }

    /// Whether Solana's rules have judged any of it.
    pub fn is_by_solanas_rules(&self) -> bool {
        let has_break = self.proofs.iter().any(|(kind, _)| *kind == ConflictKind::ChainBreak);
        self.has_named_set || self.alpenglow.is_some() || has_break
    }

    /// Whether it is a block of which only the bytes can tell whether it has markers.
    pub fn may_hide_markers(&self) -> bool {
        self.is_complete() && self.has_unnamed_set && self.alpenglow.is_none()
    }

    /// Keeps the first of each kind.
    pub fn add_proof(&mut self, kind: ConflictKind, position: Position) {
        if self.proofs.iter().all(|(proven, _)| *proven != kind) {
            self.proofs.push((kind, position));
        }
    }

    fn note_claim(&mut self, claim: &Claim) {
        if claim.key.index == 0 {
            self.parent_id.get_or_insert(claim.chained_root);
        }
        if claim.ends_block && self.end.is_none_or(|(end, _)| claim.end() < end) {
            self.end = Some((claim.end(), claim.root));
        }
        let indices = claim.key.index as usize..claim.end() as usize;
        self.covered.grow(indices.end.next_power_of_two());
        self.covered.insert_range(indices);
    }

    fn list_set(&mut self, position: Position, claim: &Claim) {
        self.last_set = self.last_set.max(position);
        let mut row = SetRow {
            offset: position.offset(),
            segment: 0,
            start: claim.key.index as u16,
            k: claim.least_k,
            root_prefix: std::array::from_fn(|byte| claim.root[byte]),
        };
        if self.lowest_set.is_none_or(|lowest| row.start < lowest.row.start) {
            self.lowest_set = Some(ArchivedSet { position, is_late: false, row });
        }
        self.lowest_set.iter_mut().for_each(|lowest| lowest.is_late = self.has_late_sets);
        // A late block can reuse sets that were logged long before it.
        if position < self.first {
            let sooner = self.first.segment() - position.segment();
            let moved = |row: &mut SetRow| {
                u16::try_from(u64::from(row.segment) + sooner).map(|it| row.segment = it).is_ok()
            };
            self.sets.take_if(|sets| !sets.iter_mut().all(moved));
            self.first = position;
        }
        let segment = u16::try_from(position.segment() - self.first.segment());
        let (Some(sets), Ok(segment)) = (&mut self.sets, segment) else { return self.sets = None };
        row.segment = segment;
        if sets.len() == sets.capacity() {
            sets.reserve_exact(sets.len().clamp(2, LARGEST_GROWTH_SETS));
        }
        sets.insert(sets.partition_point(|other| other.start <= row.start), row);
    }

    /// How many sets it lists. `None` if the list was let go.
    pub fn listed_sets(&self) -> Option<usize> {
        self.sets.as_ref().map(Vec::len)
    }

    /// Returns the bytes that this frees.
    pub fn let_go_of_list(&mut self) -> Option<usize> {
        Some(self.sets.take()?.capacity() * size_of::<SetRow>())
    }

    pub fn ending(&self) -> Option<Ending> {
        self.summary.ending.map(|(ending, _)| ending)
    }

    pub fn is_complete(&self) -> bool {
        matches!(self.ending(), Some(Ending::Complete { .. }))
    }

    /// The indices of a delivered block, unless a trim has cut into it.
    fn whole_block(&self) -> Option<Range<u32>> {
        let (end, _) = self.end.filter(|_| self.is_complete())?;
        let was_whole = self.covered.is_empty();
        (was_whole || self.covered.contains_all_in_range(..end as usize)).then_some(0..end)
    }

    /// The data indices that its sets cover, merged and in order.
    pub fn ranges(&self) -> Vec<Range<u32>> {
        if let Some(whole) = self.whole_block() {
            return vec![whole];
        }
        // Each bit that differs from the one before it starts or ends a range.
        let (mut edges, mut carry) = (Vec::new(), 0);
        for (number, &word) in self.covered.as_slice().iter().chain([&0]).enumerate() {
            let mut changes = word ^ (word << 1 | carry);
            carry = word >> (usize::BITS - 1);
            while changes != 0 {
                edges.push(number as u32 * usize::BITS + changes.trailing_zeros());
                changes &= changes - 1;
            }
        }
        edges.chunks_exact(2).map(|edge| edge[0]..edge[1]).collect()
    }

    pub fn holdings(&self) -> Holdings {
        Holdings {
            ranges: self.ranges(),
            end: self.end.map(|(end, _)| end),
            last_root: self.end.map(|(_, root)| root),
            parent_slot: self.summary.parent_slot,
            parent_id: self.parent_id,
            alpenglow: self.alpenglow.as_deref().copied(),
            void_below: self.void_below,
            bytes: self.summary.bytes,
            ending: self.ending(),
            proof_kinds: self.proofs.iter().map(|(kind, _)| *kind).collect(),
        }
    }

    /// Whether the version is a complete block, and the set at this position is known to be none of its own.
    pub fn is_beside_block(&self, position: Position) -> bool {
        let Some(block) = self.whole_block() else { return false };
        let Some(mut sets) = self.sets_in(&block) else { return false };
        ArchivedSet::keep_tiling(&mut sets, Some(block.end));
        sets.iter().all(|set| set.position != position)
    }

    /// Whether the set at this position is known to be one of its own.
    pub fn lists(&self, position: Position) -> bool {
        self.sets_in(&(0..u32::MAX)).into_iter().flatten().any(|set| set.position == position)
    }

    /// The sets that cover any of these indices, in index order. `None` if the list was let go.
    pub fn sets_in(&self, indices: &Range<u32>) -> Option<Vec<ArchivedSet>> {
        let unpack = |&row: &SetRow| {
            let segment = Position::start_of(self.first.segment() + u64::from(row.segment));
            let position = (u64::from(segment) + u64::from(row.offset)).into();
            ArchivedSet { position, is_late: self.has_late_sets, row }
        };
        let sets = self.sets.as_ref()?.iter().map(unpack);
        Some(sets.filter(|set| set.start() < indices.end && indices.start < set.end()).collect())
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let sets = self.sets.as_ref().map_or(0, Vec::capacity) * size_of::<SetRow>();
        let ids = self.alpenglow.as_deref().map_or(0, size_of_val);
        size_of::<Self>() + ids + sets + size_of_val(self.covered.as_slice())
    }
}
