//! What the archive knows of one slot, and a group of such indexes under one byte limit.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use fixedbitset::FixedBitSet;
use keelway_fragment::{Root, Shape};
use keelway_log::Position;
use keelway_types::{AbandonReason, Claim, ConflictKind, Event, LoggedSet, Record};

use super::late::SlotRecords;
use crate::lookahead::IMAGE_OVERHEAD_BYTES;

/// A full block of 32:32 sets has 1,300. A list longer than this is the first to be let go.
const USUAL_MOST_SETS: usize = 2048;
/// Lists grow by doubling up to this step, so that little of the limit goes to spare capacity.
const LARGEST_GROWTH_SETS: usize = 256;

/// How a slot ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    /// Its block is whole in the log: it was delivered, or came late.
    Complete {
        /// The root of its last set.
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
    /// That set's root, which is the block's id even if the block was never delivered.
    pub last_root: Option<Root>,
    /// The parent block's slot, by the first set that was logged.
    pub parent_slot: Option<u64>,
    /// The parent block's id, if the set at index 0 is logged.
    pub parent_id: Option<Root>,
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
        self.last_root.filter(|_| is_block && first.start == 0 && first.end >= end)
    }

    /// The slot and id of the parent, if the slot is complete and its block has this id.
    pub fn parent_of(&self, id: Root) -> Option<(u64, Root)> {
        self.parent_slot
            .zip(self.parent_id)
            .filter(|_| self.ending == Some(Ending::Complete { id }))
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

/// One slot's records.
#[derive(Clone)]
pub struct SlotIndex {
    /// Its first record.
    pub first: Position,
    /// Its last set, or else its first record.
    pub last_set: Position,
    /// In index order. `None` once let go: the log's own indexes still have them.
    sets: Option<Vec<SetRow>>,
    /// One bit for each logged data index. Emptied when the block is complete.
    covered: FixedBitSet,
    /// All but `ranges` and `proof_kinds`.
    facts: Holdings,
    pub proofs: Vec<(ConflictKind, Position)>,
    /// Its records were read only as far as its block.
    pub lacks_late_conflicts: bool,
    /// It takes in the slot's late block, or the conflict that this showed.
    pub is_late: bool,
    has_late_sets: bool,
    /// Another key's version of the slot follows it.
    pub is_replaced: bool,
}

impl SlotIndex {
    pub fn new(first: Position) -> Self {
        Self {
            first,
            last_set: first,
            sets: Some(Vec::new()),
            covered: FixedBitSet::new(),
            facts: Holdings::default(),
            proofs: Vec::new(),
            lacks_late_conflicts: false,
            is_late: false,
            has_late_sets: false,
            is_replaced: false,
        }
    }

    /// An index that takes 8 KiB at most, and can't say where sets are.
    pub fn without_sets(first: Position) -> Self {
        Self { sets: None, ..Self::new(first) }
    }

    /// Takes in one of the slot's records.
    pub fn note(&mut self, position: Position, record: &Record) {
        if matches!(record, Record::NewLeader { .. }) {
            *self = Self { sets: self.sets.as_ref().map(|_| Vec::new()), ..Self::new(position) };
            self.facts.ending = Some(Ending::Abandoned(AbandonReason::Diverged));
        }
        self.has_late_sets |= matches!(record, Record::LateSet { logged_at: None, .. });
        match record {
            Record::Set(LoggedSet { claim, bytes, .. })
            | Record::LateSet { set: LoggedSet { claim, bytes, .. }, .. } => {
                self.facts.bytes += u64::from(*bytes);
                if !self.is_complete() {
                    self.note_claim(claim);
                }
                self.list_set(position, claim);
            }
            Record::Event { event: Event::Conflict { kind, .. }, .. } => {
                self.add_proofs([(*kind, position)]);
            }
            Record::Event { event, .. } => {
                self.facts.ending = Ending::of(event).or(self.facts.ending);
                if self.whole_block().is_some() {
                    self.covered = FixedBitSet::new();
                }
            }
            _ => {}
        }
    }

    /// Keeps the first of each kind.
    pub fn add_proofs(&mut self, proofs: impl IntoIterator<Item = (ConflictKind, Position)>) {
        for (kind, position) in proofs {
            if self.proofs.iter().all(|(proven, _)| *proven != kind) {
                self.proofs.push((kind, position));
            }
        }
    }

    /// Joins the index of a slot's late records to that of its earlier ones, which a block replaces.
    pub fn following(self, earlier: Option<Self>) -> Self {
        let Some(earlier) = earlier else { return self };
        let proofs = [&earlier.proofs[..], &self.proofs].concat();
        let (lacks_late_conflicts, is_late) = (earlier.lacks_late_conflicts, self.is_late);
        let main = if self.is_complete() { self } else { earlier };
        Self { proofs, lacks_late_conflicts, is_late, ..main }
    }

    fn note_claim(&mut self, claim: &Claim) {
        let facts = &mut self.facts;
        facts.parent_slot = facts.parent_slot.or(claim.parent_slot());
        if claim.key.index == 0 {
            facts.parent_id.get_or_insert(claim.chained_root);
        }
        if claim.ends_block && facts.end.is_none_or(|end| claim.end() < end) {
            (facts.end, facts.last_root) = (Some(claim.end()), Some(claim.root));
        }
        let indices = claim.key.index as usize..claim.end() as usize;
        self.covered.grow(indices.end.next_power_of_two());
        self.covered.insert_range(indices);
    }

    fn list_set(&mut self, position: Position, claim: &Claim) {
        self.last_set = self.last_set.max(position);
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
        let row = SetRow {
            offset: position.offset(),
            segment,
            start: claim.key.index as u16,
            k: claim.least_k,
            root_prefix: std::array::from_fn(|byte| claim.root[byte]),
        };
        if sets.len() == sets.capacity() {
            sets.reserve_exact(sets.len().clamp(2, LARGEST_GROWTH_SETS));
        }
        sets.insert(sets.partition_point(|other| other.start <= row.start), row);
    }

    pub fn ending(&self) -> Option<Ending> {
        self.facts.ending
    }

    pub fn is_complete(&self) -> bool {
        matches!(self.facts.ending, Some(Ending::Complete { .. }))
    }

    /// The indices of a delivered block, unless a trim has cut into it.
    fn whole_block(&self) -> Option<Range<u32>> {
        let end = self.facts.end.filter(|_| self.is_complete())?;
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
        let proof_kinds = self.proofs.iter().map(|(kind, _)| *kind).collect();
        Holdings { ranges: self.ranges(), proof_kinds, ..self.facts.clone() }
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
        size_of::<Self>() + sets + size_of_val(self.covered.as_slice())
    }
}

impl SlotRecords for SlotIndex {
    fn for_late(_: u64, first: Position, is_partial: bool) -> Self {
        Self { is_late: !is_partial, ..Self::new(first) }
    }

    fn note_late(&mut self, position: Position, record: &Record) {
        match *record {
            Record::LateSet { logged_at: Some(earlier), .. } => self.note(earlier, record),
            _ => self.note(position, record),
        }
    }
}

/// Indexes that let go of their lists of sets to stay within a byte limit: oversized lists first,
/// so that no leader pushes out another's, and then the oldest.
pub struct SlotIndexes {
    by_slot: BTreeMap<u64, SlotIndex>,
    bytes: usize,
    most_bytes: usize,
}

impl SlotIndexes {
    pub fn new(most_bytes: usize) -> Self {
        Self { by_slot: BTreeMap::new(), bytes: 0, most_bytes }
    }

    pub fn by_slot(&self) -> &BTreeMap<u64, SlotIndex> {
        &self.by_slot
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes in one of a slot's records.
    pub fn note(&mut self, slot: u64, position: Position, record: &Record) {
        let before = self.by_slot.get(&slot).map_or(0, SlotIndex::bytes);
        let index = self.by_slot.entry(slot).or_insert_with(|| SlotIndex::new(position));
        index.note(position, record);
        self.bytes = self.bytes + index.bytes() - before;
        while self.bytes > self.most_bytes && self.let_go_of_a_list().is_some() {}
    }

    fn let_go_of_a_list(&mut self) -> Option<()> {
        let order = |index: &&mut SlotIndex| {
            index.sets.as_ref().map(|sets| (sets.len().max(USUAL_MOST_SETS), Reverse(index.first)))
        };
        let sets = self.by_slot.values_mut().max_by_key(order)?.sets.take()?;
        self.bytes -= sets.capacity() * size_of::<SetRow>();
        Some(())
    }

    pub fn remove(&mut self, slot: u64) -> Option<SlotIndex> {
        self.by_slot.remove(&slot).inspect(|index| self.bytes -= index.bytes())
    }

    pub fn into_by_slot(self) -> BTreeMap<u64, SlotIndex> {
        self.by_slot
    }
}
