//! Look-ups by something else than a record's own slot: children, far links and conflicts.

use keelway_fragment::FragmentBuf;
use keelway_ledger::{Key, LedgerError, Logged, Order};
use keelway_sequencer::{FarLink, Link};
use keelway_types::{ConflictKind, Event, Record, SlotSet};

use super::late::read_witnesses;
use super::{Archive, unless_overtaken};

/// One page of conflicts ends after so many segments or conflicts.
const SEGMENTS_PER_PAGE: usize = 64;
const CONFLICTS_PER_PAGE: usize = 2048;

/// Some of the conflicts that have abandoned slots.
#[derive(Debug, Default)]
pub struct Conflicts {
    /// Each one's slot and kind, in log order.
    pub found: Vec<(u64, ConflictKind)>,
    /// The segment to ask on from. It is 0 after the last page.
    pub next_segment: u64,
}

/// Damage costs each of these lists only what it hides.
impl Archive {
    /// The lowest [`FarLink::MOST`] far links of logged blocks to parents from `first_slot` on. If there
    /// are that many, each parent has only its highest child, so that no one parent fills the page.
    pub fn far_links(&self, first_slot: u64) -> Result<Vec<FarLink>, LedgerError> {
        unless_overtaken(|| {
            let mut search = self.search(Key::FarParent, first_slot..=u64::MAX, Order::Slot)?;
            let (mut links, mut last) = (Vec::new(), u64::MAX);
            while let Some(found) = search.next_up_to(last)? {
                let records = found.records.unwrap_or_default();
                links.extend(records.iter().filter_map(|it| FarLink::of(&it.record)));
                cut_to_page(&mut links);
                last = links.get(FarLink::MOST - 1).map_or(u64::MAX, |link| link.parent.0);
            }
            Ok(links)
        })
    }

    /// The slots that a logged block names as its parent from far above, by the last refresh.
    pub fn far_parents(&self) -> SlotSet {
        self.with_slots(|slots| slots.late.far_parents.clone()).unwrap_or_default()
    }

    /// The logged first sets, whole or not, that name this slot as their parent.
    pub fn children(&self, parent: u64) -> Result<Vec<Link>, LedgerError> {
        unless_overtaken(|| {
            let mut search = self.search(Key::Parent, parent..=parent, Order::Log)?;
            let mut firsts = Vec::new();
            while let Some(found) = search.next_segment()? {
                let link = |it: Logged| Link::of_first_set(&it.record, it.position);
                firsts.extend(found.records.into_iter().flatten().filter_map(link));
            }
            Ok(firsts)
        })
    }

    /// The fragments that show the claim of such a set.
    pub fn witnesses_of(&self, first: &Link) -> Result<Vec<FragmentBuf>, LedgerError> {
        read_witnesses(&self.reader, &self.signers, first.position, first.is_whole)
    }

    /// Whether the log may have more conflicts than the sequencer lists, by the last refresh.
    pub fn has_unlisted_conflicts(&self) -> bool {
        self.with_slots(|slots| slots.late.may_lack_conflicts()) == Some(true)
    }

    /// A page of the conflicts from this segment on.
    pub fn conflicts(&self, first_segment: u64) -> Result<Conflicts, LedgerError> {
        let conflict = |logged: Logged| match logged.record {
            Record::Event { event: Event::Conflict { slot, kind, .. }, .. } => Some((slot, kind)),
            _ => None,
        };
        unless_overtaken(|| {
            let search = self.search(Key::Conflict, 0..=u64::MAX, Order::Log)?;
            let (mut search, mut page) = (search.from_segment(first_segment), Conflicts::default());
            for _ in 0..SEGMENTS_PER_PAGE {
                let Some(found) = search.next_segment()? else {
                    return Ok(Conflicts { next_segment: 0, ..page });
                };
                page.found.extend(found.records.into_iter().flatten().filter_map(conflict));
                page.next_segment = found.segment + 1;
                if page.found.len() >= CONFLICTS_PER_PAGE {
                    break;
                }
            }
            Ok(page)
        })
    }
}

/// Sorts links, and leaves those that one answer of [`Archive::far_links`] has.
pub fn cut_to_page(links: &mut Vec<FarLink>) {
    links.sort_unstable_by_key(|link| (link.parent, std::cmp::Reverse(link.child)));
    links.dedup();
    if links.len() >= FarLink::MOST {
        links.dedup_by_key(|link| link.parent);
        links.truncate(FarLink::MOST);
    }
}
