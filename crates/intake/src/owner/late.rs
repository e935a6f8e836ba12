//! Passes on late blocks and late proofs, which go round the workers, so that no fragment goes twice.
//!
//! The log shows which whole sets were passed on, until it trims them. It shows nothing of an unfinished set, or of a
//! late block that was cut short. So a slot for which something late comes, or may come, has [`Marks`] that
//! outlast its closing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use keelway_fragment::{Fragment, FragmentBuf, PublicKey, Schedule};
use keelway_types::Tag;

use super::{Owner, RelaySource, Relayed};

/// Enough for 30 full blocks, or 1,500 of a tenth of a megabyte and less. Past it the lowest slot's
/// marks go, which can repeat a fragment but loses none.
const MOST_BYTES: usize = 1 << 20;
const SLOT_OVERHEAD_BYTES: usize = 384;

/// What has been passed on of one slot.
pub(super) struct Marks {
    /// Whose fragments they name.
    pub leader: PublicKey,
    /// Parity indices and data indices. Until the slot is closed, they are with its sets.
    pub indices: [FixedBitSet; 2],
    /// The roots of the sets that workers collected. `None` if an earlier run had any, since tags can't be stored.
    pub collected: Option<Vec<Tag>>,
    /// The [`short_root`] of each late set.
    pub late_sets: Vec<u64>,
    /// Whether what was passed on shows a conflict.
    pub shows_conflict: bool,
}

impl Marks {
    fn new(leader: PublicKey) -> Self {
        let (indices, late_sets, shows_conflict) = Default::default();
        Self { leader, indices, collected: Some(Vec::new()), late_sets, shows_conflict }
    }

    fn bytes(&self) -> usize {
        SLOT_OVERHEAD_BYTES
            + (self.indices[0].len() + self.indices[1].len()) / 8
            + self.collected.as_ref().map_or(0, Vec::capacity) * size_of::<Tag>()
            + self.late_sets.capacity() * size_of::<u64>()
    }
}

/// A leader who makes two of these alike only keeps a set of its own from being forwarded.
fn short_root(fragment: Fragment<'_>) -> u64 {
    let root = fragment.root();
    u64::from_le_bytes(std::array::from_fn(|byte| root[byte]))
}

#[derive(Default)]
pub(super) struct LateMarks {
    schedule: Option<Arc<Schedule>>,
    pub slots: BTreeMap<u64, Marks>,
    bytes: usize,
}

impl LateMarks {
    /// Changes a slot's marks, which start empty, and then makes room for them.
    pub fn change<R>(
        &mut self,
        slot: u64,
        leader: PublicKey,
        change: impl FnOnce(&mut Marks) -> R,
    ) -> R {
        let known = self.slots.remove(&slot).inspect(|it| self.bytes -= it.bytes());
        let mut marks =
            known.filter(|it| it.leader == leader).unwrap_or_else(|| Marks::new(leader));
        let outcome = change(&mut marks);
        self.bytes += marks.bytes();
        while self.bytes > MOST_BYTES
            && let Some((_, lowest)) = self.slots.pop_first()
        {
            self.bytes -= lowest.bytes();
        }
        self.slots.insert(slot, marks);
        outcome
    }

    /// Whether the fragment's set was passed on as part of a late block.
    pub fn has_set_of(&self, fragment: Fragment<'_>) -> bool {
        let marks = self.slots.get(&fragment.slot());
        marks.is_some_and(|it| it.late_sets.contains(&short_root(fragment)))
    }

    fn leader(&self, slot: u64) -> Option<PublicKey> {
        self.schedule.as_ref()?.leader(slot).copied()
    }
}

impl Owner {
    /// Gives the present schedule to the owner of a node that forwards late blocks. Any other keeps no marks.
    pub fn keep_marks_by(&mut self, schedule: Option<Arc<Schedule>>) {
        self.late_marks.schedule = schedule;
    }

    /// Has a slot's marks outlast its closing. They lack the `logged` sets of earlier runs.
    pub(super) fn await_late(&mut self, number: u64, logged: &[[Range<u32>; 2]]) {
        let Some(leader) = self.late_marks.leader(number) else { return };
        self.late_marks.change(number, leader, |marks| {
            for set in logged {
                for (marked, indices) in marks.indices.iter_mut().zip(set) {
                    marked.grow((indices.end as usize).next_power_of_two());
                    marked.insert_range(indices.start as usize..indices.end as usize);
                }
            }
        });
    }

    /// Call it before the slot is forgotten.
    pub(super) fn keep_marks_of(&mut self, number: u64) {
        let Some(leader) = self.late_marks.leader(number) else { return };
        let Some(slot) = self.sets.slots.get(&number) else { return };
        if slot.evidence != 0 {
            self.late_marks.change(number, leader, |marks| marks.shows_conflict = true);
        } else if self.late_marks.slots.contains_key(&number) {
            self.late_marks.change(number, leader, |marks| {
                marks
                    .indices
                    .iter_mut()
                    .zip(&slot.relayed)
                    .for_each(|(all, new)| all.union_with(new));
                if let Some(roots) = &mut marks.collected {
                    roots.reserve_exact(slot.rows.len());
                    roots.extend(slot.rows.from(0).map(|(_, row)| row.root));
                }
            });
        }
    }

    /// Whether a restart has cost the slot's marks their roots, which tell one version from another.
    pub fn lacks_roots_of(&self, number: u64) -> bool {
        self.late_marks.slots.get(&number).is_some_and(|it| it.collected.is_none())
    }

    /// Gives such marks the roots that the log has of their slot.
    pub fn restore_roots(&mut self, number: u64, leader: &PublicKey, roots: Vec<Tag>) {
        self.late_marks.change(number, *leader, |marks| _ = marks.collected.get_or_insert(roots));
    }

    /// Of the fragments of one slot's whole late sets, those that have not been passed on. `leader` signed them.
    pub fn relay_late(&mut self, fragments: &[FragmentBuf], leader: &PublicKey) -> Vec<Relayed> {
        let mut unsent = Vec::new();
        for set in fragments.chunk_by(|a, b| a.view().key() == b.view().key()) {
            let root = short_root(set[0].view());
            self.with_marks(set[0].view().slot(), leader, |slot| {
                let before = unsent.len();
                let new = set.iter().map(FragmentBuf::view).filter(|&it| slot.mark_index(it));
                unsent.extend(new.map(|it| relayed(it, RelaySource::Recovered { repaired: true })));
                slot.marks.late_sets.extend((unsent.len() > before).then_some(root));
            });
        }
        unsent
    }

    /// The same for a proof's fragments of one slot. Nothing late of that slot is passed on afterwards.
    pub fn relay_proof(&mut self, fragments: &[FragmentBuf], leader: &PublicKey) -> Vec<Relayed> {
        let mut unsent = Vec::new();
        let Some(first) = fragments.first() else { return unsent };
        self.with_marks(first.view().slot(), leader, |slot| {
            let views = fragments.iter().map(FragmentBuf::view);
            let new = views.filter(|&it| slot.mark_index(it) || slot.is_other_version(it));
            unsent
                .extend(new.map(|it| Relayed { packets: 1, ..relayed(it, RelaySource::Evidence) }));
            slot.marks.shows_conflict = true;
            if let Some(open) = &mut slot.open {
                open.evidence = u8::MAX;
            }
        });
        unsent
    }

    /// Skips a slot whose conflict has been passed on: its receivers need no more of it, and no mark
    /// says which fragments the evidence was.
    fn with_marks(
        &mut self,
        number: u64,
        leader: &PublicKey,
        work: impl FnOnce(&mut SlotMarks<'_>),
    ) {
        let open = match self.closed.contains(number) {
            true => self.sets.slots.get_mut(&number),
            false => Some(self.sets.slots.entry(number).or_default()),
        };
        self.late_marks.change(number, *leader, |marks| {
            if !marks.shows_conflict && open.as_ref().is_none_or(|it| it.evidence == 0) {
                work(&mut SlotMarks { marks, open });
            }
        });
    }
}

/// A slot's marks, with the part that the workers share until it is closed.
struct SlotMarks<'a> {
    marks: &'a mut Marks,
    open: Option<&'a mut super::sets::Slot>,
}

impl SlotMarks<'_> {
    /// Says whether the fragment's index is new.
    fn mark_index(&mut self, fragment: Fragment<'_>) -> bool {
        let (is_data, index) = (fragment.is_data(), fragment.index());
        let marked = &mut self.marks.indices[usize::from(is_data)];
        if let Some(open) = &mut self.open {
            return !marked.contains(index as usize) && open.mark_relayed(is_data, index);
        }
        marked.grow((index as usize + 1).next_power_of_two());
        !marked.put(index as usize)
    }

    /// Whether it is certain that nothing under the fragment's root was passed on.
    fn is_other_version(&self, fragment: Fragment<'_>) -> bool {
        let root = Tag::of(&fragment.root());
        let row = self.open.as_ref().and_then(|it| it.rows.get(fragment.key().index));
        row.is_none_or(|row| row.root != root)
            && self.marks.collected.as_ref().is_some_and(|roots| !roots.contains(&root))
            && !self.marks.late_sets.contains(&short_root(fragment))
    }
}

fn relayed(fragment: Fragment<'_>, source: RelaySource) -> Relayed {
    let (key, position, bytes) = (fragment.key(), fragment.position(), fragment.bytes().to_vec());
    Relayed { key, position, bytes, source, permit: None, packets: fragment.is_data().into() }
}
