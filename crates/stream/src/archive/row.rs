//! A slot's row in the table, which is the one place where readers fold a slot's records.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use keelway_log::Position;
use keelway_types::Record;

use super::version::{ArchivedSet, Version};

/// A full block of 32:32 sets has 1,300. A list longer than this is the first to be let go.
const USUAL_MOST_SETS: usize = 2048;
/// No default window of one seat has more.
const USUAL_MOST_ROWS: usize = 2048;
const EMPTY_ROW_BYTES: usize = size_of::<Row>() + size_of::<Version>();
/// Past the usual rows, one more list is let go for each so many, since the search visits them all.
const ROWS_PER_LIST: usize = 64;

/// All that the log has of one slot.
#[derive(Clone, Default)]
pub struct Row {
    /// Oldest first. Each [`Record::NewLeader`] begins another.
    pub versions: Vec<Version>,
    /// It has had such a record, whether or not the version before it is trimmed.
    pub has_versions: bool,
    /// The latest try at a late block. It counts only once its end is logged.
    arriving: Option<Box<Version>>,
    lists_no_sets: bool,
    /// The sets of an earlier row of the slot that the log had trimmed when this one was read.
    inherited: Vec<ArchivedSet>,
}

impl Row {
    /// A row that takes about 8 KiB at most, and can't say where sets are.
    pub fn without_sets() -> Self {
        Self { lists_no_sets: true, ..Self::default() }
    }

    /// The same, for a slot whose records before `first` are trimmed.
    pub fn headless(first: Position) -> Self {
        let mut version = Version::new(first, false);
        version.summary.is_partial = true;
        Self { versions: vec![version], ..Self::without_sets() }
    }

    pub fn latest(&self) -> Option<&Version> {
        self.versions.last()
    }

    /// Takes in the slot's next record, or one that is about no slot.
    pub fn note(&mut self, position: Position, record: &Record) {
        let lists_sets = !self.lists_no_sets;
        let new = || Version::new(position, lists_sets);
        match *record {
            Record::LateSet { set, logged_at } => {
                let is_first = set.claim.key.index == 0;
                self.arriving.take_if(|_| is_first);
                let late = self.arriving.get_or_insert_with(|| new().late(is_first).into());
                return late.note(logged_at.unwrap_or(position), record);
            }
            Record::LateEnd { first_segment: Some(_), .. } => {
                let late = self.arriving.take().map_or_else(|| new().late(false), |late| *late);
                let earlier = self.versions.pop();
                self.add(late.replacing(earlier));
            }
            Record::NewLeader { .. } => {
                self.has_versions = true;
                self.add(new().diverging_from(self.latest()));
            }
            Record::Closed { .. } => {}
            _ if self.versions.is_empty() && record.slot().is_some() => self.add(new()),
            _ => {}
        }
        if let Some(latest) = self.versions.last_mut() {
            latest.note(position, record);
        }
    }

    fn add(&mut self, version: Version) {
        self.versions.reserve_exact(1);
        self.versions.push(version);
    }

    /// The sets that it knows to have been logged before `end`.
    pub fn sets_before(&self, end: Position) -> Vec<ArchivedSet> {
        let listed = self.versions.iter().flat_map(|it| it.sets_in(&(0..u32::MAX))).flatten();
        listed.chain(self.inherited.iter().copied()).filter(|it| it.position < end).collect()
    }

    pub fn inherit(&mut self, earlier: &Self) {
        self.inherited =
            self.versions.first().map_or(Vec::new(), |it| earlier.sets_before(it.first));
    }

    /// Whether a trim up to `oldest` has taken none of the records that it was made from.
    pub fn is_kept(&self, oldest: Position) -> bool {
        self.versions.iter().all(|version| version.first >= oldest)
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let versions = self.versions.iter().chain(self.arriving.as_deref());
        let inherited = self.inherited.capacity() * size_of::<ArchivedSet>();
        size_of::<Self>() + inherited + versions.map(Version::bytes).sum::<usize>()
    }
}

/// Rows that let go of their lists of sets to stay within a byte limit: oversized lists first,
/// so that no leader pushes out another's, and then the oldest.
pub struct Rows {
    by_slot: BTreeMap<u64, Row>,
    bytes: usize,
    most_bytes: usize,
}

impl Rows {
    pub fn new(most_bytes: usize) -> Self {
        Self { by_slot: BTreeMap::new(), bytes: 0, most_bytes }
    }

    pub fn by_slot(&self) -> &BTreeMap<u64, Row> {
        &self.by_slot
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes in one of a slot's records.
    pub fn note(&mut self, slot: u64, position: Position, record: &Record) {
        let before = self.by_slot.get(&slot).map_or(0, Row::bytes);
        let row = self.by_slot.entry(slot).or_default();
        row.note(position, record);
        self.bytes = self.bytes + row.bytes() - before;
        // A window of many seats has so many rows that they alone would pass the limit.
        let more_rows = self.by_slot.len().saturating_sub(USUAL_MOST_ROWS);
        let most_bytes = self.most_bytes.saturating_add(more_rows * EMPTY_ROW_BYTES);
        while self.bytes > most_bytes && self.let_go_of_lists(1 + more_rows / ROWS_PER_LIST) {}
    }

    /// Visits every row. Returns whether there was a list.
    fn let_go_of_lists(&mut self, most: usize) -> bool {
        let versions = self.by_slot.values_mut().flat_map(|row| &mut row.versions);
        let mut listing = Vec::from_iter(versions.filter(|it| it.listed_sets().is_some()));
        if listing.len() > most {
            let order = |it: &&mut Version| {
                (Reverse(it.listed_sets().max(Some(USUAL_MOST_SETS))), it.first)
            };
            listing.select_nth_unstable_by_key(most, order);
            listing.truncate(most);
        }
        self.bytes -= listing.iter_mut().filter_map(|it| it.let_go_of_list()).sum::<usize>();
        !listing.is_empty()
    }

    pub fn remove(&mut self, slot: u64) -> Option<Row> {
        self.by_slot.remove(&slot).inspect(|row| self.bytes -= row.bytes())
    }

    pub fn into_by_slot(self) -> BTreeMap<u64, Row> {
        self.by_slot
    }
}
