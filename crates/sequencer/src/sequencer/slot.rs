//! One slot's claims, in index order, and how far it has been delivered.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use keelway_fragment::alpenglow::Naming;
use keelway_fragment::{Paged, Positions, Root, SetKey, WholeSet, running_root};
use keelway_log::Position;
use keelway_types::{
    AbandonReason, ConflictKind, Event, LoggedSet, Record, Rules, SetTable, Tag, Witnessed,
};

use super::Store;
use super::names::Names;
use super::row::{CONFLICTED, Logged, Row, SHARES_PARITY, TaggedClaim};

/// A slot with a conflict logs sets up to this many data fragments, which is more than any block has.
const MOST_LOGGED_FRAGMENTS: u32 = 80_000;
/// A set counts as this many more, for its record's head and the padding of its commit.
const SET_OVERHEAD_FRAGMENTS: u32 = 4;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Ending {
    #[default]
    Open,
    Complete,
    /// It expired or was in a gap. It gives no ranges, and if its sets complete a block, that is late.
    Expired,
    Abandoned,
}

/// A set that the owner is collecting. The budget for incomplete sets pays for it.
pub(super) struct Partial {
    pub held: Positions,
    /// The owner's latest report.
    pub facts: Witnessed,
    /// What the log shows of it, if it was dropped before.
    pub remnant: Option<TaggedClaim>,
}

/// What a logged set's `range` needs beside its row. It saves reading the set back.
#[derive(Clone, Copy)]
#[repr(Rust, packed(2))]
pub(super) struct Undelivered {
    root: Root,
    bytes: u32,
    received_unix_us: u64,
}

#[derive(Default)]
pub(super) struct Slot {
    number: u64,
    /// The key whose sets it is collecting. `None` for a restored slot whose leader is not known yet.
    pub signer: Option<keelway_fragment::PublicKey>,
    pub rows: SetTable<Row>,
    pub collecting: BTreeMap<u32, Paged<Partial>>,
    /// Under Solana's rules it outlasts an expiry, since a `late` block's id may take every root.
    pub undelivered: SetTable<Undelivered>,
    pub ending: Ending,
    /// The monotonic time at which this run first heard of one of its sets.
    pub first_heard: Option<std::time::Duration>,
    /// The first index not yet delivered. Once expired, the first set that is not logged, or the last.
    pub next_index: u32,
    /// The oldest segment that holds one of its records.
    pub first_segment: Option<u64>,
    /// The kinds reported so far.
    pub conflicts: Vec<ConflictKind>,
    /// The first conflict that rules out its block. That proof may be all that the log has of its signer.
    pub first_proof: Option<Position>,
    /// The indices of the sets whose conflict an earlier run logged before anything else of them.
    conflicted: FixedBitSet,
    /// How many `drop` events it has in the log, and how many sets with a remnant.
    pub drops: usize,
    pub remnants: usize,
    /// The lowest set that waits for a sweep of roots.
    pub unswept_from: Option<u32>,
    /// How many fragments its remnants hold.
    pub remnant_fragments: usize,
    /// The remnants that show something that the one in their set's row does not, with their set indices.
    pub other_remnants: Vec<(u32, Position)>,
    logged_fragments: u32,
    /// The lowest set with an end marker.
    end_set: Option<u32>,
    /// The lowest logged one and its root, so that `late` needs no disk read.
    logged_end: Option<(u32, Root)>,
    /// The first set seen to name a parent.
    parent_set: Option<u32>,
    /// The parity indices that its sets claim.
    parity: FixedBitSet,
    /// The first set's chained root.
    pub parent_id: Root,
    /// Only under Solana's rules.
    pub names: Option<Box<Names>>,
    /// One of its sets was logged under Keelway's rules.
    pub has_unnamed_set: bool,
    pub alpenglow_id: Option<Root>,
    /// Its first set was logged under Solana's rules, and begins with no Alpenglow header.
    pub lacks_header: bool,
    /// Its index, and the [running root](running_root) there.
    last_delivered: Option<(u32, Root)>,
    delivered_bytes: u64,
    ready_unix_us: u64,
}

fn running_root_at(claim: &TaggedClaim, root: &Root, before: Option<Root>) -> Root {
    before.map_or(*root, |it| running_root::after(&it, Tag::of(&it) == claim.chained_root, root))
}

impl Slot {
    pub fn new(number: u64) -> Self {
        Self { number, ..Self::default() }
    }

    pub fn claim(&self, index: u32) -> Option<TaggedClaim> {
        self.rows.get(index).map(|row| self.claim_of((index, row)))
    }

    pub fn parent_slot(&self) -> Option<u64> {
        self.claim(self.parent_set?)?.parent_slot()
    }

    pub fn claims_from(&self, index: u32) -> impl Iterator<Item = TaggedClaim> {
        self.rows.from(index).map(|row| self.claim_of(row))
    }

    pub fn before(&self, index: u32) -> Option<TaggedClaim> {
        self.rows.before(index).map(|row| self.claim_of(row))
    }

    pub fn after(&self, index: u32) -> Option<TaggedClaim> {
        self.claims_from(index + 1).next()
    }

    fn claim_of(&self, (index, row): (u32, &Row)) -> TaggedClaim {
        row.claim(SetKey { slot: self.number, index })
    }

    /// Adds a claim, or widens the one under the same root.
    pub fn file(&mut self, claim: &TaggedClaim) -> &mut Row {
        let index = claim.key.index;
        let known = self.claim(index);
        if known.is_none() {
            self.rows.insert(index, Row::new(claim));
        }
        let row = self.rows.get_mut(index).expect("it was there or is new");
        row.set_claim(&known.map_or(*claim, |known| known.widened(claim)));
        if let Some(parity) = claim.parity().filter(|_| known.is_none_or(|it| it.coding.is_none()))
        {
            let parity = parity.start as usize..parity.end as usize;
            self.parity.grow(parity.end.next_power_of_two());
            if self.parity.contains_any_in_range(parity.clone()) {
                row.mark(SHARES_PARITY);
            }
            self.parity.insert_range(parity);
        }
        if claim.ends_block {
            self.end_set = Some(self.end_set.map_or(index, |other| other.min(index)));
        }
        if claim.parent_offset.is_some() {
            self.parent_set.get_or_insert(index);
        }
        row
    }

    /// Takes a set back to what its remnant shows, so that every fact here has its evidence.
    pub fn narrow_to(&mut self, remnant: &TaggedClaim) {
        let index = remnant.key.index;
        let Some(row) = self.rows.get_mut(index) else { return };
        let parity = row.claim(remnant.key).parity().filter(|_| !row.has(SHARES_PARITY));
        row.set_claim(remnant);
        if let Some(parity) = parity.filter(|_| remnant.coding.is_none()) {
            self.parity.remove_range(parity.start as usize..parity.end as usize);
        }
        self.end_set.take_if(|set| *set == index && !remnant.ends_block);
        self.parent_set.take_if(|set| *set == index && remnant.parent_offset.is_none());
    }

    /// The first rule that a claim breaks, and the other set unless that takes a search. While the
    /// others agree with each other, a claim that agrees with these few agrees with all.
    pub fn worst_conflict(
        &self,
        claim: &TaggedClaim,
        rules: Rules,
    ) -> Option<(ConflictKind, Option<SetKey>)> {
        let shares_parity = self.rows.get(claim.key.index)?.has(SHARES_PARITY);
        (self.broken_rules(claim, rules).map(|(kind, other)| (kind, Some(other))))
            .chain(shares_parity.then_some((ConflictKind::ParityOverlap, None)))
            .min_by_key(|&(kind, other)| (kind, other.is_none(), other))
    }

    /// The rules that a claim breaks with those few, and with the one that is filed under its name.
    pub fn broken_rules(
        &self,
        claim: &TaggedClaim,
        rules: Rules,
    ) -> impl Iterator<Item = (ConflictKind, SetKey)> {
        let index = claim.key.index;
        let filed = self.claim(index).filter(|filed| filed != claim);
        let named = [self.end_set, self.parent_set].into_iter().flatten();
        (self.before(index).into_iter().chain(self.after(index)).chain(filed))
            .chain(named.filter_map(|index| self.claim(index)))
            .filter_map(move |other| {
                Some((ConflictKind::between(claim, &other, rules)?, other.key))
            })
    }

    /// A set that shares a parity index with this one. Only a proof needs it, so a slot pays for one
    /// search. After that, the set stands for its rival.
    pub fn parity_rival(&self, key: SetKey) -> Option<SetKey> {
        let kind = ConflictKind::ParityOverlap;
        if self.conflicts.contains(&kind) {
            return Some(key);
        }
        let claim = self.claim(key.index).filter(|_| self.may_log_sets())?;
        self.claims_from(0).find(|other| kind.is_shown_by(&claim, other)).map(|other| other.key)
    }

    /// Whether there are fragments, here or in the log, that show a set's claim.
    pub fn has_evidence(&self, index: u32) -> bool {
        self.rows.get(index).is_none_or(|row| row.logged != Logged::Refused)
    }

    /// Sets that tile a slot always fit. Ones that overlap could fill the log.
    pub fn may_log_sets(&self) -> bool {
        self.logged_fragments < MOST_LOGGED_FRAGMENTS
            || !self.conflicts.iter().any(|kind| kind.abandons())
    }

    /// Whether a set's data shows a parent offset or an end marker that no other set stands for. Once
    /// a conflict has abandoned the slot, any number of sets may, and only one is counted.
    pub fn is_sole_witness(&self, index: u32) -> bool {
        let differs =
            |it: TaggedClaim| it.parent_offset.is_some() && it.parent_slot() != self.parent_slot();
        self.parent_set == Some(index)
            || (!self.conflicts.iter().any(|kind| kind.abandons())
                && self.claim(index).is_some_and(|it| it.ends_block || differs(it)))
    }

    /// Whether its fragments can still give a `block` or a `late`.
    pub fn may_complete(&self) -> bool {
        matches!(self.ending, Ending::Open | Ending::Expired)
    }

    pub fn block_id(&self) -> Option<Root> {
        self.last_delivered.filter(|_| self.ending == Ending::Complete).map(|(_, root)| root)
    }

    /// The last set of a complete block that nothing speaks against.
    pub fn undisputed_end(&self) -> Option<TaggedClaim> {
        let is_undisputed = self.ending == Ending::Complete && self.conflicts.is_empty();
        self.claim(self.last_delivered.filter(|_| is_undisputed)?.0)
    }

    /// What Alpenglow calls the block, if all its sets are logged.
    pub fn naming(&self) -> Option<&Naming> {
        self.names.as_ref()?.up_to(self.claim(self.logged_end?.0)?.end())
    }

    /// The `range`, `block` or `late` that is due, if any.
    pub fn next_event(&self, store: &dyn Store) -> Option<Event> {
        let slot = self.number;
        match self.ending {
            Ending::Open => {}
            Ending::Expired => return self.late_event(store),
            Ending::Complete | Ending::Abandoned => return None,
        }
        if let Some((last, id)) = self.last_delivered
            && self.claim(last)?.ends_block
        {
            let (parent_slot, parent_id) = (self.claim(0)?.parent_slot()?, self.parent_id);
            let (end, bytes) = (self.next_index, self.delivered_bytes);
            return Some(Event::Block {
                slot,
                id,
                parent_slot,
                parent_id,
                end,
                bytes,
                alpenglow: None,
            });
        }
        let start = self.next_index;
        let row = self.rows.get(start).filter(|row| row.logged == Logged::Whole)?;
        let Undelivered { root, bytes, received_unix_us } = self.undelivered(start, store)?;
        let claim = self.claim_of((start, row));
        let before = self.last_delivered.map(|(_, root)| root);
        let update =
            self.names.as_ref().and_then(|it| it.naming.update()).filter(|it| it.0 <= start);
        Some(Event::Range {
            slot,
            start,
            end: claim.end(),
            root: running_root_at(&claim, &root, before),
            chained_root: before.unwrap_or(self.parent_id),
            parent_slot: update.map(|(_, parent)| parent).or(claim.parent_slot())?,
            bytes,
            set: row.position,
            ready_unix_us: self.ready_unix_us.max(received_unix_us),
            voids_earlier: update.is_some_and(|(index, _)| index == start),
        })
    }

    fn undelivered(&self, index: u32, store: &dyn Store) -> Option<Undelivered> {
        let read_back = || {
            let set = WholeSet::from_image(store.blob(self.rows.get(index)?.position)?).ok()?;
            let bytes = set.payload().len() as u32;
            Some(Undelivered { root: *set.root(), bytes, received_unix_us: 0 })
        };
        self.undelivered.get(index).copied().or_else(read_back)
    }

    /// The id of a block whose sets are all logged, up to the one at `last`.
    fn id_across_breaks(&self, last: u32, store: &dyn Store) -> Option<Root> {
        let (mut index, mut id) = match self.last_delivered {
            Some((index, root)) => (self.claim(index)?.end(), Some(root)),
            None => (0, None),
        };
        while index <= last {
            let (claim, Undelivered { root, .. }) =
                (self.claim(index)?, self.undelivered(index, store)?);
            (index, id) = (claim.end(), Some(running_root_at(&claim, &root, id)));
        }
        id
    }

    fn late_event(&self, store: &dyn Store) -> Option<Event> {
        let (last, mut id) = self.logged_end.filter(|&(index, _)| index == self.next_index)?;
        if self.conflicts.contains(&ConflictKind::ChainBreak) {
            id = self.id_across_breaks(last, store)?;
        }
        let parent_slot = self.claim(0)?.parent_slot()?;
        Some(Event::Late {
            slot: self.number,
            id,
            parent_slot,
            parent_id: self.parent_id,
            alpenglow: None,
        })
    }

    /// Moves an expired slot past its logged sets, up to the one that ends the block.
    fn pass_logged_sets(&mut self) {
        while self.ending == Ending::Expired
            && self.rows.get(self.next_index).is_some_and(|row| row.logged == Logged::Whole)
            && let Some(claim) = self.claim(self.next_index).filter(|claim| !claim.ends_block)
        {
            self.next_index = claim.end();
        }
    }

    /// Takes on what a record of this slot says.
    pub fn note_record(&mut self, record: &Record, position: Position) {
        self.first_segment.get_or_insert(position.segment());
        match *record {
            Record::Set(set @ LoggedSet { claim, bytes, received_unix_us, edges, .. }) => {
                if let Some(edges) = edges.filter(|_| self.may_complete()) {
                    self.names.get_or_insert_default().note(&set, edges);
                    self.lacks_header |= claim.key.index == 0 && !edges.has_header();
                }
                self.has_unnamed_set |= edges.is_none();
                let row = self.file(&claim.tagged());
                (row.logged, row.position) = (Logged::Whole, position);
                self.logged_fragments += u32::from(claim.least_k) + SET_OVERHEAD_FRAGMENTS;
                if claim.key.index == 0 {
                    self.parent_id = claim.chained_root;
                }
                if claim.ends_block && self.logged_end.is_none_or(|end| claim.key.index <= end.0) {
                    self.logged_end = Some((claim.key.index, claim.root));
                }
                if self.keeps_undelivered() {
                    let set = Undelivered { root: claim.root, bytes, received_unix_us };
                    self.undelivered.insert(claim.key.index, set);
                }
            }
            Record::Remnant { claim, .. } => {
                if claim.key.index == 0
                    && self.rows.get(0).is_none_or(|row| row.logged == Logged::Nothing)
                {
                    self.parent_id = claim.chained_root;
                }
                self.note_remnant(&claim.tagged(), position);
            }
            Record::Event { event, .. } => self.note_event(event, position),
            Record::NewLeader { .. } => self.end(Ending::Expired),
            _ => {}
        }
        self.pass_logged_sets();
    }

    fn note_event(&mut self, event: Event, position: Position) {
        match event {
            Event::Range { start, end, root, bytes, ready_unix_us, .. } => {
                (self.last_delivered, self.next_index) = (Some((start, root)), end);
                self.delivered_bytes += u64::from(bytes);
                self.ready_unix_us = ready_unix_us;
                self.undelivered.remove(start);
            }
            Event::Block { id, alpenglow, .. } | Event::Late { id, alpenglow, .. } => {
                self.alpenglow_id = alpenglow.map(|it| it.id);
                self.last_delivered = self.logged_end.map(|(index, _)| (index, id));
                self.end(Ending::Complete);
            }
            Event::Abandoned {
                reason: AbandonReason::Expired | AbandonReason::Diverged, ..
            } => self.end(Ending::Expired),
            Event::Abandoned { .. } => self.end(Ending::Abandoned),
            Event::Conflict { set, kind, .. } => {
                if !self.conflicts.contains(&kind) {
                    self.conflicts.push(kind);
                }
                self.mark_conflicted(set);
                self.first_proof = self.first_proof.or(kind.abandons().then_some(position));
                if self.ending == Ending::Expired && kind.abandons() {
                    self.end(Ending::Abandoned);
                }
            }
            Event::Drop { .. } => self.drops += 1,
            Event::Overload { .. } | Event::Restart | Event::Gap { .. } => {}
        }
    }

    fn end(&mut self, ending: Ending) {
        self.ending = ending;
        self.names.take_if(|_| ending != Ending::Expired);
        if !self.keeps_undelivered() {
            self.undelivered = SetTable::default();
        }
    }

    pub fn keeps_undelivered(&self) -> bool {
        self.ending == Ending::Open || self.names.is_some()
    }

    pub fn mark_conflicted(&mut self, index: u32) {
        match self.rows.get_mut(index) {
            Some(row) => row.mark(CONFLICTED),
            None => self.conflicted.grow_and_insert(index as usize),
        }
    }

    pub fn is_conflicted(&self, index: u32) -> bool {
        self.rows.get(index).is_some_and(|row| row.has(CONFLICTED))
            || self.conflicted.contains(index as usize)
    }
}
