//! The lists that checkpoints had before format 4, in place of the log's catalog. They are read, and written empty.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_types::SlotSet;

use super::{FarLink, LateBlocks, SequencerSnapshot};

/// The newest far links. A checkpoint of version 0.4.0 ends before them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub(super) struct FarLinks {
    links: BTreeSet<FarLink>,
    #[borsh(skip)]
    were_missing: bool,
}

impl BorshDeserialize for FarLinks {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let links = keelway_types::read_unless_ended(reader)?;
        Ok(Self { were_missing: links.is_none(), links: links.unwrap_or_default() })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum List {
    FarLinks,
    Firsts,
    Conflicts,
}

/// Says that a list was cut as `segment` began, and names the lowest and highest slot that went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Overflow {
    list: List,
    segment: u64,
    slots: (u64, u64),
}

/// The slots that the records between two such checkpoints may name.
pub struct Named {
    /// As their own.
    pub slots: SlotSet,
    /// As a far parent.
    pub far_parents: SlotSet,
}

impl SequencerSnapshot {
    /// What the log names between `before`, which opens `segment`, and this snapshot.
    pub fn named_since(&self, segment: u64, before: &Self) -> Named {
        let blank = LateBlocks::default();
        let [earlier, late] = [before, self].map(|it| it.late.as_ref().unwrap_or(&blank));
        let listed = late.conflicts.iter().filter(|(_, at)| at.segment() >= segment);
        let conflicts = SlotSet::from_iter(listed.map(|(&(slot, _), _)| slot))
            .union(&late.cut_after(segment, List::Conflicts));
        let far_links = late.far_links.links.difference(&earlier.far_links.links);
        let far_parents = SlotSet::from_iter(far_links.map(|link| link.parent.0))
            .union(&late.cut_after(segment, List::FarLinks));

        let tracked = [&before.open, &before.ended, &self.open, &self.ended];
        let mut slots =
            tracked.iter().fold(self.closed.without(&before.closed), |all, it| all.union(it));
        let ended = late.by_segment.iter().map(|(first, slots)| {
            earlier.by_segment.get(first).map_or_else(|| slots.clone(), |old| slots.without(old))
        });
        slots.insert_runs(ended.flat_map(|it| Vec::from_iter(it.within(0..u64::MAX))));
        let tried = late.unfinished.iter().filter(|(_, tried)| tried.last() >= Some(&segment));
        tried.for_each(|(&slot, _)| slots.insert(slot));
        late.links.arriving.inspect(|&(slot, _)| slots.insert(slot));
        Named { slots: slots.union(&conflicts), far_parents }
    }
}

impl LateBlocks {
    /// For a checkpoint that was read: whether 0.5.0 or later wrote it. Those check every late block.
    pub fn is_from_release_that_checks(&self) -> bool {
        !self.far_links.were_missing
    }

    pub(super) fn without_old_lists(self) -> Self {
        let unlisted_parents = self.unlisted_parents.union(&self.cut_after(0, List::Firsts));
        let (unfinished, far_links, overflows) = Default::default();
        Self { unfinished, far_links, overflows, unlisted_parents, ..self }
    }

    fn cut_after(&self, segment: u64, list: List) -> SlotSet {
        let mut slots = SlotSet::default();
        let overflows = self.overflows.iter().filter(|it| it.list == list && it.segment > segment);
        overflows.for_each(|overflow| slots.insert_slots(overflow.slots.0..=overflow.slots.1));
        slots
    }
}
