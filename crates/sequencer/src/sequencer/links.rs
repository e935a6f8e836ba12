//! What `parent_root` needs of closed slots, whose parent or child may still come, late or as ranges.
//!
//! Only an id and a place in the log are kept of each set. The set is read when a proof needs it.
//! Only the latest are kept. For the others, the sequencer names a parent whose children the log is searched for.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_fragment::Root;
use keelway_log::Position;
use keelway_types::{ConflictKind, Event, LoggedSet, Record, SlotSet};

use super::Sequencer;
use super::row::Logged;
use super::slot::Slot;

/// For blocks that wait for a child. The log is asked about those that have made way.
const MOST_WAITING: usize = 1024;
/// A block that has a child can get another only by a fork.
const MOST_WITH_CHILD: usize = 256;
const MOST_REPORTED_RUNS: usize = 4096;
const MOST_FIRSTS: usize = 1024;
const MOST_UNLISTED_RUNS: usize = 256;

/// One side of the link between two blocks: a child's first set, or a parent's last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    /// The parent's slot.
    pub parent: u64,
    /// The parent's id, as this side has it.
    pub id: Root,
    /// The set's record.
    pub position: Position,
    /// Whether that holds the set, or else its remnant.
    pub is_whole: bool,
    is_matched: bool,
}

impl Link {
    /// The link of a record that holds a slot's first set or its remnant.
    pub fn of_first_set(record: &Record, position: Position) -> Option<Self> {
        let (claim, position, is_whole) = match record {
            Record::Set(set) => (&set.claim, position, true),
            Record::LateSet { set, logged_at } => (&set.claim, logged_at.unwrap_or(position), true),
            Record::Remnant { claim, .. } => (claim, position, false),
            _ => return None,
        };
        let parent =
            claim.parent_slot().filter(|&it| claim.key.index == 0 && it < claim.key.slot)?;
        Some(Self { parent, id: claim.chained_root, position, is_whole, is_matched: false })
    }
}

impl Sequencer {
    /// The blocks whose logged children have to be held against them, since the last call.
    pub fn take_unlinked(&mut self) -> SlotSet {
        std::mem::take(&mut self.unlinked)
    }

    /// The slots from `first` on that a block descends from and that have not ended, lowest first.
    pub fn owed_from(&self, first: u64) -> impl Iterator<Item = u64> {
        let owed = self.ancestry.owed().map(|(slot, _)| slot);
        owed.filter(move |&slot| slot >= first && !self.ancestry.ended().contains(slot))
    }

    /// It runs for the records that a start reads too, since a stop may have cut their checks short.
    pub(super) fn note_closed_links(&mut self, record: &Record, position: Position) {
        let closing =
            if let Record::Closed { slot } = record { self.slots.get(slot) } else { None };
        self.late.links.note(record, position, closing);
        let cut = cut_older_half(&mut self.late.links.firsts, MOST_FIRSTS, |it| it.position);
        if !cut.is_empty() {
            let unlisted = &mut self.late.unlisted_parents;
            unlisted.insert_runs(cut.iter().map(|first| first.parent..first.parent + 1));
            unlisted.fill_narrowest_holes(MOST_UNLISTED_RUNS);
        }
        if let Record::Event { event: Event::Block { slot, .. } | Event::Late { slot, .. }, .. } =
            *record
            && self.late.unlisted_parents.contains(slot)
        {
            self.unlinked.insert(slot);
        }
    }
}

/// If there are over `most`, takes out all but the half of that which was logged last.
pub(super) fn cut_older_half<K: Ord, V>(
    list: &mut BTreeMap<K, V>,
    most: usize,
    position_of: impl Fn(&V) -> Position,
) -> Vec<V> {
    if list.len() <= most {
        return Vec::new();
    }
    let mut positions = Vec::from_iter(list.values().map(&position_of));
    let kept_from = *positions.select_nth_unstable(list.len() - most / 2).1;
    list.extract_if(.., |_, it| position_of(it) < kept_from).map(|(_, it)| it).collect()
}

/// The links of closed slots that may yet be checked. It is part of each checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Links {
    /// By slot, the first sets that have not met their parent.
    pub firsts: BTreeMap<u64, Link>,
    /// By slot, the last sets of blocks without a conflict.
    pub lasts: BTreeMap<u64, Link>,
    /// Slots that have had their `parent_root`.
    pub reported: SlotSet,
    /// The first set of the late block that is being logged.
    pub arriving: Option<(u64, Link)>,
}

impl Links {
    /// Takes on a record, given its slot if that is tracked. Reading it again reports nothing again.
    pub fn note(&mut self, record: &Record, position: Position, tracked: Option<&Slot>) {
        match (*record, tracked) {
            (Record::Closed { slot }, Some(state)) => {
                let link = |index, parent, id| {
                    let row = state.rows.get(index)?;
                    let (position, is_whole) = (row.position, row.logged == Logged::Whole);
                    let link = Link { parent, id, position, is_whole, is_matched: false };
                    (is_whole || row.logged == Logged::Remnant).then_some(link)
                };
                let first =
                    state.claim(0).and_then(|it| link(0, it.parent_slot()?, state.parent_id));
                let last = state
                    .undisputed_end()
                    .and_then(|it| link(it.key.index, slot, state.block_id()?));
                self.keep(slot, first, last);
            }
            (Record::LateSet { set: LoggedSet { claim, .. }, logged_at }, _) => {
                let (slot, position) = (claim.key.slot, logged_at.unwrap_or(position));
                if claim.key.index == 0 {
                    self.arriving = Link::of_first_set(record, position).map(|first| (slot, first));
                }
                if claim.ends_block {
                    let first = self.arriving.take_if(|it| it.0 == slot).map(|it| it.1);
                    let (parent, id) = (slot, claim.root);
                    let last = Link { parent, id, position, is_whole: true, is_matched: false };
                    self.keep(slot, first, Some(last));
                }
            }
            (Record::Event { event: Event::Conflict { slot, kind, .. }, .. }, _) => {
                self.lasts.remove(&slot);
                if kind == ConflictKind::ParentRoot {
                    self.reported.insert(slot);
                    let oldest = self.reported.start_of_newest_runs(MOST_REPORTED_RUNS);
                    self.reported.fill_holes_below(oldest);
                }
            }
            _ => {}
        }
    }

    /// Takes on a segment whose checkpoint had no links. Those come newest first, so a first set waits
    /// until its parent's block has been read.
    pub fn note_unread(&mut self, records: &[(Record, Position)], is_closed: impl Fn(u64) -> bool) {
        let mut blocks = SlotSet::default();
        for (record, position) in records {
            if let Record::Event { event: Event::Block { slot, .. }, .. } = *record {
                blocks.insert(slot);
            }
            if let Some((slot, first)) = record.slot().zip(Link::of_first_set(record, *position))
                && is_closed(slot)
                && self.firsts.get(&slot).is_none_or(|known| !known.is_whole)
            {
                self.firsts.insert(slot, first);
            }
        }
        self.firsts.retain(|_, first| !blocks.contains(first.parent));
    }

    /// The blocks of which a child names another version, and that have no conflict yet.
    pub fn disputed_parents(&self) -> BTreeMap<u64, Root> {
        let parents = self
            .firsts
            .values()
            .filter_map(|first| self.lasts.get(&first.parent).filter(|last| last.id != first.id));
        parents.map(|last| (last.parent, last.id)).collect()
    }

    /// Whether the slot has had its `parent_root`. `None` if only the log can tell.
    pub fn is_reported(&self, slot: u64) -> Option<bool> {
        let is_exact =
            self.reported.runs().len() < MOST_REPORTED_RUNS || slot >= self.reported.exact_from();
        Some(self.reported.contains(slot)).filter(|&is_in| is_exact || !is_in)
    }

    /// Forgets the sets that a trim has taken.
    pub fn forget_before(&mut self, segment: u64) {
        for links in [&mut self.firsts, &mut self.lasts] {
            links.retain(|_, link| link.position.segment() >= segment);
        }
    }

    fn keep(&mut self, slot: u64, first: Option<Link>, last: Option<Link>) {
        let last = last.filter(|_| !self.reported.contains(slot));
        self.firsts.extend(first.filter(|it| it.parent < slot).map(|it| (slot, it)));
        self.lasts.extend(last.map(|it| (slot, it)));
        let is_met = |&child: &u64, first: &mut Link| {
            let is_new = child == slot || first.parent == slot;
            let parent = is_new.then(|| self.lasts.get_mut(&first.parent)).flatten();
            parent.filter(|last| last.id == first.id).map(|last| last.is_matched = true).is_some()
        };
        self.firsts.extract_if(slot.., is_met).for_each(drop);
        limit(&mut self.lasts, false, MOST_WAITING);
        limit(&mut self.lasts, true, MOST_WITH_CHILD);
    }
}

/// Those that were logged first make way, since the slots of late blocks may be of any age.
fn limit(links: &mut BTreeMap<u64, Link>, is_matched: bool, most: usize) {
    loop {
        let alike = links.iter().filter(|(_, link)| link.is_matched == is_matched);
        if alike.clone().count() <= most {
            return;
        }
        let oldest = alike.min_by_key(|(_, link)| link.position).map(|(&slot, _)| slot);
        oldest.inspect(|slot| _ = links.remove(slot));
    }
}
