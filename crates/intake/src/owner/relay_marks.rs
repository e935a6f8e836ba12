//! What has been offered to the relay of each slot, so that no fragment goes twice in one run.
//!
//! An open slot's [`Marks`] lie with its sets, where the workers use them. Sets, late blocks and proofs are passed on
//! from the log, perhaps long after their slot has closed. So a closing slot hands its marks to [`ClosedMarks`].

use std::collections::BTreeMap;
use std::ops::Range;

use fixedbitset::FixedBitSet;
use keelway_fragment::{Coding, Fragment, PublicKey, Root, Schedule, SetKey, WholeSet};
use keelway_types::{Claim, MAX_RELAYED_PER_SLOT, Tag};

use super::{Owner, RelaySource, Relayed};
use crate::shard::Offered;
use crate::shard::{Rows, State};

/// Enough for 30 full blocks, or 1,500 of a tenth of a megabyte and less. Past it the lowest closed slot's
/// marks go, which can repeat a fragment but loses none.
const MOST_BYTES: usize = 1 << 20;
const SLOT_OVERHEAD_BYTES: usize = 384;

#[derive(Default)]
pub(crate) struct Marks {
    /// Parity indices and data indices.
    indices: [FixedBitSet; 2],
    /// How many fragments have gone in this run.
    count: usize,
    /// A bit for each kind of evidence that the workers have passed on.
    kinds: u8,
    /// The [`name_of`] each fragment that has gone as evidence, since an index can't tell it from its rival.
    evidence: Vec<u64>,
    /// Of the sets that were forgotten while the slot had another leader, in order. Their fragments are no rivals.
    former_roots: Vec<Tag>,
}

impl Marks {
    /// Says whether the index is new. Overlapping sets share their bits, which bounds a slot's relaying.
    pub fn mark(&mut self, is_data: bool, index: u32) -> bool {
        let marked = &mut self.indices[usize::from(is_data)];
        marked.grow((index as usize + 1).next_power_of_two());
        !marked.put(index as usize) && self.count_one()
    }

    /// Says whether both the kind of evidence and the fragment are new.
    pub fn mark_evidence(&mut self, kind: u8, fragment: Fragment<'_>) -> bool {
        let before = self.kinds;
        self.kinds |= 1 << kind;
        self.kinds != before && !self.has_named(fragment) && self.name(fragment)
    }

    pub fn is_of_former_set(&self, fragment: Fragment<'_>) -> bool {
        !self.former_roots.is_empty()
            && self.former_roots.binary_search(&Tag::of(&fragment.root())).is_ok()
    }

    fn bytes(&self) -> usize {
        SLOT_OVERHEAD_BYTES
            + self.indices.iter().map(|it| it.len() / 8).sum::<usize>()
            + self.evidence.capacity() * size_of::<u64>()
            + self.former_roots.capacity() * size_of::<Tag>()
    }

    fn has_named(&self, fragment: Fragment<'_>) -> bool {
        self.evidence.contains(&name_of(fragment))
    }

    fn name(&mut self, fragment: Fragment<'_>) -> bool {
        self.evidence.push(name_of(fragment));
        self.count_one()
    }

    fn count_one(&mut self) -> bool {
        self.count += 1;
        self.count <= MAX_RELAYED_PER_SLOT
    }
}

/// A leader who makes two of these alike only keeps a fragment of its own from being forwarded.
fn name_of(fragment: Fragment<'_>) -> u64 {
    name_at(&fragment.root(), fragment.is_data(), fragment.index())
}

fn name_at(root: &Root, is_data: bool, index: u32) -> u64 {
    let place = index << 1 | u32::from(is_data);
    u64::from_le_bytes(std::array::from_fn(|byte| root[byte])) ^ u64::from(place)
}

/// Whether each position of a set is data, and its index.
pub(super) fn indices_of(key: SetKey, coding: Coding) -> impl Iterator<Item = (bool, u32)> {
    let (data, parity) = (
        key.index..key.index + u32::from(coding.shape.k),
        coding.first_parity..coding.parity_end(),
    );
    data.map(|index| (true, index)).chain(parity.map(|it| (false, it)))
}

/// A set's parity indices and data indices.
type SetIndices = [Range<u32>; 2];

#[derive(Default)]
struct Closed {
    marks: Marks,
    /// Whose fragments they name, once that is known. A corrected schedule may name another leader.
    leader: Option<PublicKey>,
    /// Of the sets that the marks are for. They tell one version from another.
    roots: Vec<Tag>,
    wants_block: bool,
    /// Fragments have gone that are in no logged set, so only the marks can tell if a later proof repeats one.
    has_loose_fragments: bool,
    /// See [`Owner::review_marks`].
    logged: Vec<SetIndices>,
}

impl Closed {
    fn bytes(&self) -> usize {
        self.marks.bytes()
            + self.logged.capacity() * size_of::<SetIndices>()
            + self.roots.capacity() * size_of::<Tag>()
    }
}

#[derive(Default)]
pub(super) struct ClosedMarks {
    slots: BTreeMap<u64, Closed>,
    bytes: usize,
}

impl ClosedMarks {
    fn remove(&mut self, slot: u64) -> Option<Closed> {
        self.slots.remove(&slot).inspect(|it| self.bytes -= it.bytes())
    }

    /// Changes a slot's marks, which start empty for each leader, and then makes room for them.
    fn change(&mut self, slot: u64, leader: Option<&PublicKey>, change: impl FnOnce(&mut Closed)) {
        let is_theirs = |it: &Closed| it.leader.as_ref().zip(leader).is_none_or(|(a, b)| a == b);
        let mut closed = self.remove(slot).filter(is_theirs).unwrap_or_default();
        closed.leader = closed.leader.or(leader.copied());
        change(&mut closed);
        self.bytes += closed.bytes();
        while self.bytes > MOST_BYTES
            && let Some((_, lowest)) = self.slots.pop_first()
        {
            self.bytes -= lowest.bytes();
        }
        self.slots.insert(slot, closed);
    }
}

/// The marks of the leaders that open slots had before, in case the schedule names one of them again.
#[derive(Default)]
pub(super) struct FormerMarks {
    slots: BTreeMap<(u64, PublicKey), Marks>,
    bytes: usize,
}

impl FormerMarks {
    pub fn put(&mut self, slot: u64, leader: PublicKey, mut marks: Marks, rows: &[Rows]) {
        marks.former_roots.extend(rows.iter().flat_map(|it| it.from(0)).map(|(_, row)| row.root));
        marks.former_roots.sort_unstable();
        marks.former_roots.dedup();
        self.take(slot, &leader);
        self.bytes += marks.bytes();
        self.slots.insert((slot, leader), marks);
        while self.bytes > MOST_BYTES
            && let Some((_, lowest)) = self.slots.pop_first()
        {
            self.bytes -= lowest.bytes();
        }
    }

    pub fn take(&mut self, slot: u64, leader: &PublicKey) -> Option<Marks> {
        self.slots.remove(&(slot, *leader)).inspect(|it| self.bytes -= it.bytes())
    }

    pub fn forget(&mut self, slot: u64) {
        let all = (slot, PublicKey([0; 32]))..=(slot, PublicKey([u8::MAX; 32]));
        self.slots.extract_if(all, |_, _| true).for_each(|(_, it)| self.bytes -= it.bytes());
    }
}

impl Relayed {
    /// Every fragment of a set that came whole from a peer, by position. It costs as much as encoding the set.
    pub fn all_of(set: &WholeSet, signer: &PublicKey) -> Vec<Self> {
        let source = RelaySource::Recovered { repaired: true };
        set.fragments()
            .iter()
            .map(|it| Self::new(it.view(), *signer, source, it.view().is_data().into()))
            .collect()
    }

    pub(crate) fn new(
        fragment: Fragment<'_>,
        signer: PublicKey,
        source: RelaySource,
        packets: usize,
    ) -> Self {
        let (key, position, bytes) =
            (fragment.key(), fragment.position(), fragment.bytes().to_vec().into());
        Self { key, position, bytes, signer, source, permit: None, packets }
    }
}

impl Owner {
    /// For tests: the most fragments of one slot that a relay with all duty would have passed on. A slot's own
    /// marks have only the rebuilt ones that this node's relay wanted, so the first call starts a second count.
    pub fn most_offered_to_relay(&mut self) -> usize {
        let own = self.sets.slots.values().map(|slot| &slot.marks);
        own.chain(self.offers.get_or_insert_default().values())
            .map(|it| it.count)
            .max()
            .unwrap_or(0)
    }

    pub(super) fn count_offer(&mut self, offered: &Offered) {
        let Some(offers) = &mut self.offers else { return };
        match *offered {
            Offered::Arrived { slot, is_data, index, .. } => {
                offers.entry(slot).or_default().mark(is_data, index);
            }
            Offered::Rebuilt { key, coding, .. } => {
                let marks = offers.entry(key.slot).or_default();
                indices_of(key, coding).for_each(|(is_data, index)| _ = marks.mark(is_data, index));
            }
            Offered::Evidence(..) => {}
        }
    }

    /// Has a slot's marks wait for its block.
    pub(super) fn await_late(&mut self, slot: u64, logged: Vec<SetIndices>) {
        if self.relay_filter.is_some() {
            self.closed_marks.change(slot, None, |it| (it.wants_block, it.logged) = (true, logged));
        }
    }

    /// Notes, for the slot's late block, that these sets have gone.
    pub fn mark_sets(&mut self, slot: u64, logged: &[SetIndices]) {
        self.closed_marks.change(slot, None, |closed| {
            for set in logged {
                for (marked, indices) in closed.marks.indices.iter_mut().zip(set) {
                    marked.grow((indices.end as usize).next_power_of_two());
                    marked.insert_range(indices.start as usize..indices.end as usize);
                }
            }
        });
    }

    /// Takes the marks and the rows of a slot that has just been forgotten.
    pub(super) fn close_marks(&mut self, number: u64, open: Marks, rows: &[Rows]) {
        if self.relay_filter.is_some() {
            self.closed_marks.change(number, None, |closed| {
                let Closed { marks, roots, has_loose_fragments, .. } = closed;
                let mut states = rows.iter().flat_map(|it| it.from(0)).map(|(_, row)| row.state);
                *has_loose_fragments |=
                    !open.evidence.is_empty() || states.any(|state| state != State::Finished);
                let logged = std::mem::replace(marks, open).indices;
                marks.indices.iter_mut().zip(&logged).for_each(|(all, more)| all.union_with(more));
                roots.reserve_exact(rows.iter().map(Rows::len).sum());
                roots.extend(rows.iter().flat_map(|it| it.from(0)).map(|(_, row)| row.root));
            });
        }
    }

    /// Call it once a slot's closing is durable, with the schedule if the node forwards. The marks stay only if
    /// something of the slot `is_owed`, or a block or proof that is yet to come needs them. It then returns the slot's logged sets for
    /// [`Self::mark_sets`], since the marks lack those of earlier runs.
    pub fn review_marks(
        &mut self,
        slot: u64,
        schedule: Option<&Schedule>,
        is_owed: bool,
    ) -> Vec<SetIndices> {
        let is_needed = self
            .closed_marks
            .slots
            .get(&slot)
            .is_some_and(|it| is_owed || it.wants_block || it.has_loose_fragments);
        let mut logged = Vec::new();
        match schedule.filter(|_| is_needed).map(|it| it.leader(slot)) {
            Some(leader) => {
                self.closed_marks.change(slot, leader, |it| logged = std::mem::take(&mut it.logged))
            }
            None => drop(self.closed_marks.remove(slot)),
        }
        logged
    }

    /// Whether a whole set's slot is open, and all of its indices have gone.
    pub fn has_relayed(&self, set: &Claim) -> bool {
        self.sets.slots.get(&set.key.slot).zip(set.parity()).is_some_and(|(slot, parity)| {
            let mut kinds = slot.marks.indices.iter().zip([parity, set.key.index..set.end()]);
            kinds.all(|(marked, mut indices)| indices.all(|it| marked.contains(it as usize)))
        })
    }

    /// Keeps those of [`Relayed::all_of`] a logged set that have not gone. Returns false, and marks none,
    /// if the slot has got another `leader` while the set was read.
    pub fn relay_set(
        &mut self,
        set: &WholeSet,
        all: &mut Vec<Relayed>,
        leader: &PublicKey,
    ) -> bool {
        let (slot, mut indices) = (set.key().slot, indices_of(set.key(), set.coding()));
        if !self.takes_signer(slot, leader) {
            return false;
        }
        let mut sift = |marks: &mut Marks| {
            all.retain(|_| {
                indices.next().is_some_and(|(is_data, index)| {
                    marks.mark(is_data, index)
                        && !marks.evidence.contains(&name_at(set.root(), is_data, index))
                })
            })
        };
        match self.sets.slots.get_mut(&slot) {
            Some(open) => sift(&mut open.marks),
            None => self.closed_marks.change(slot, Some(leader), |closed| {
                closed.roots.push(Tag::of(set.root()));
                sift(&mut closed.marks)
            }),
        }
        true
    }

    /// Those of a logged proof's fragments of one slot that have not gone. It takes the roots of the log's
    /// `whole` sets, which go as sets.
    pub fn relay_proof(
        &mut self,
        fragments: &[Fragment<'_>],
        whole: &[Tag],
        leader: &PublicKey,
    ) -> Vec<Relayed> {
        let (slot, mut unsent) = (fragments[0].slot(), Vec::new());
        let roots = Vec::from_iter(fragments.iter().map(|it| Tag::of(&it.root())));
        let mut sift = |marks: &mut Marks, marked: &[Tag]| {
            for (&it, root) in fragments.iter().zip(&roots) {
                let is_rival = !marked.contains(root);
                if !whole.contains(root)
                    && !marks.has_named(it)
                    && (marks.mark(it.is_data(), it.index()) || is_rival)
                    && marks.name(it)
                {
                    unsent.push(Relayed::new(it, *leader, RelaySource::Evidence, 1));
                }
            }
        };
        match self.sets.slots.get_mut(&slot) {
            Some(open) => {
                let rows = fragments.iter().filter_map(|it| self.shards.of(it.key()).row(it.key()));
                sift(&mut open.marks, &Vec::from_iter(rows.map(|row| row.root)))
            }
            None => {
                (self.closed_marks).change(slot, Some(leader), |it| sift(&mut it.marks, &it.roots))
            }
        }
        unsent
    }
}
