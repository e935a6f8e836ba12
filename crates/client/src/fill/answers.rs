//! What a fill does with the answers of History and FetchBlock.

use std::time::Duration;

use bytes::Bytes;
use keelway_proto::{
    Block, DroppedSet, FetchedBlock, HistoryItem, Kind, Late, Range, Refusal, SetEnd,
};

use super::progress::{Fetch, OpenSlot, Progress};
use super::wanted::{Prospect, RETRY, Search};
use super::{Fill, MOST_FETCHES};
use crate::Error;

/// As much of a root as the node's cursors keep.
pub(crate) const ROOT_PREFIX_BYTES: usize = 20;

impl Fill {
    /// Takes what the running History call gave next. `None` or an error ends that call.
    pub fn on_history(&mut self, item: Result<Option<HistoryItem>, Error>, now: Duration) {
        let Some(search) = self.search.clone() else { return };
        let (first, last) = search.slots.clone().into_inner();
        let is_over = !matches!(item, Ok(Some(_)));
        let has_failed = item.is_err();
        self.bypass.note_call_moved();
        if !search.only_looks() {
            self.note_passed(&item);
        }
        match item {
            Ok(Some(HistoryItem::Block(fetched))) => self.on_history_block(fetched, &search, now),
            Ok(Some(HistoryItem::Gap(gap))) if search.only_looks() => {
                self.progress.wanted.note_missing(gap.first_slot..=gap.last_slot);
            }
            Ok(None) if search.only_looks() => {}
            Ok(Some(HistoryItem::Gap(gap))) => {
                let named_to = gap.last_slot.min(last);
                self.progress.wanted.note_missing(gap.first_slot.max(first)..=named_to);
                self.pass_over(first, named_to);
            }
            Ok(None) => self.pass_over(first, last),
            Err(error) if error.is_temporary() => {}
            // It says nothing of these slots. The subscription will move to another node, or end.
            Err(Error::Refused(Refusal::OtherChain(_))) => {}
            Err(_) => {
                self.progress.wanted.note_missing(first..=last);
                self.pass_over(first, last);
            }
        }
        search.overtaken.iter().for_each(|run| self.progress.wanted.ask_anew(run.clone()));
        self.forget_excess();
        // With nothing left to want, the call would only go on to check the blocks past its end.
        if is_over || !search.is_of_use(&self.progress.wanted) {
            self.turns.end(&search, has_failed, &self.progress.wanted, now);
            self.search = None;
        }
    }

    /// The same for the [second call](Self::bypass_request).
    pub fn on_bypass(&mut self, item: Result<Option<HistoryItem>, Error>, now: Duration) {
        let Some(look) = self.bypass.look.clone() else { return };
        match item {
            Ok(Some(HistoryItem::Block(fetched))) => {
                self.bypass.note_look_moved(fetched.block.slot);
                self.on_history_block(fetched, &look, now);
                self.forget_excess();
            }
            Ok(Some(HistoryItem::Gap(gap))) => self.bypass.note_look_moved(gap.last_slot),
            Ok(None) | Err(_) => self.bypass.note_look_ended(item.is_err(), now),
        }
    }

    /// Notes the slots that the running call has passed over to give this answer.
    fn note_passed(&mut self, item: &Result<Option<HistoryItem>, Error>) {
        let (Some(search), Ok(item)) = (&mut self.search, item) else { return };
        let end = search.slots.end().saturating_add(1);
        let (first, last) = match item {
            Some(HistoryItem::Block(fetched)) => (fetched.block.slot, fetched.block.slot),
            Some(HistoryItem::Gap(gap)) => (gap.first_slot, gap.last_slot),
            None => (end, end),
        };
        if search.next_slot < first.min(end) {
            self.progress.wanted.doubt(search.next_slot..=first.min(end) - 1, &self.named);
        }
        search.next_slot = search.next_slot.max(last.saturating_add(1));
    }

    fn on_history_block(&mut self, fetched: FetchedBlock, search: &Search, now: Duration) {
        let (slot, first) = (fetched.block.slot, *search.slots.start());
        if !search.runs().any(|run| run.contains(&slot)) {
            return;
        }
        let first = if search.only_looks() { slot } else { first };
        if search.only_looks() {
            parent_of(&fetched.block).inspect(|&parent| self.note_link(parent, slot));
        } else if first < slot {
            self.progress.wanted.pass_over(first..=slot - 1);
        }
        // A call that began above this parent, or that only looks, does not look for it.
        let waits = fetched.block.parent_slot < first && self.fetches_parent_first(&fetched.block);
        if !waits && self.progress.wanted.overlaps(&(slot..=slot)) {
            if search.prospect != Prospect::Unasked {
                self.turns.note_find(now);
            }
            self.offer(fetched);
        }
    }

    /// Takes the link of a block that a look has found. A call for each slot that it passes over would read
    /// the next blocks for nothing, unless it also passes over a known block, and so may be a fork.
    fn note_link(&mut self, parent: u64, slot: u64) {
        let wanted = &mut self.progress.wanted;
        let between = parent.saturating_add(1)..=slot.saturating_sub(1);
        // With several seats, a link says nothing of the other seats' slots.
        if !between.is_empty()
            && !wanted.has_several_seats()
            && wanted.covers(&between)
            && ![&self.named, &self.parents].iter().any(|it| it.overlaps(&between))
        {
            wanted.pass_over(between.clone());
            wanted.doubt(between, &self.named);
        }
        if wanted.unasked.contains(&parent) {
            wanted.note_missing_parent(parent);
        }
    }

    /// Notes that History is done with these slots, and gives the endings that no longer wait for it.
    fn pass_over(&mut self, first: u64, last: u64) {
        self.progress.wanted.pass_over(first..=last);
        for run in Vec::from_iter(self.progress.wanted.unasked.gaps(&(0..=last))) {
            self.tell(run);
        }
        self.ready.get_or_insert_default();
    }

    /// Takes what came of the running FetchBlock call.
    pub fn on_fetch(&mut self, fetched: Result<FetchedBlock, Error>, now: Duration) {
        let Some(Fetch { slot, id, late, .. }) = self.progress.fetches.front().cloned() else {
            return;
        };
        let is_unannounced = |it: &Fetch| it.slot == slot && it.id == id && it.late.is_none();
        match fetched {
            Ok(fetched) => {
                let is_a_parent = late.is_none() && !self.progress.open.contains_key(&slot);
                if !(is_a_parent && self.fetches_parent_first(&fetched.block)) {
                    // This version does not fit the consumer's ranges. End the slot now, so that the
                    // block can follow: the node sends its `late` only once.
                    if late.is_some() && self.joins_at(&fetched).is_none() {
                        self.tell(slot..=slot);
                    }
                    self.offer(fetched);
                }
            }
            Err(error) if error.is_temporary() => self.fetch_retry_at = Some(now + RETRY),
            // The call may have begun for that other fetch, before the node had the block. So the
            // `late` gets a call of its own.
            Err(_) if late.is_some() && self.progress.fetches.iter().any(is_unannounced) => {
                self.progress.fetches.retain(|it| !is_unannounced(it));
            }
            Err(_) => {
                if late.is_some() {
                    self.tell(slot..=slot);
                }
                self.progress.fetches.pop_front();
                self.named.insert(slot..=slot);
                if !self.progress.wanted.unasked.contains(&slot) {
                    self.progress.wanted.insert(slot..=slot, Prospect::Missing);
                }
                if let Some((parent_slot, parent_id)) = late {
                    let (id, parent_id) = (id.into(), parent_id.into());
                    self.push_own(Kind::Late(Late {
                        alpenglow: None,
                        slot,
                        id,
                        parent_slot,
                        parent_id,
                        maybe_had: false,
                    }));
                } else {
                    self.tell_of_stop(slot);
                }
            }
        }
        self.forget_excess();
    }

    /// Tells the consumer that a half-given block stops here for now. Its slot has had its ending already.
    fn tell_of_stop(&mut self, slot: u64) {
        let Progress { open, untold, .. } = &self.progress;
        if let Some(at) = open.get(&slot).filter(|_| !untold.contains(&slot)) {
            let (set, reason) = (at.next_index, "unavailable".into());
            self.push_own(Kind::Drop(DroppedSet { slot, set, reason, ..DroppedSet::default() }));
        }
    }

    /// If History has passed over the block's parent, has that fetched by its id, and returns true.
    /// The block itself is then asked for again.
    fn fetches_parent_first(&mut self, block: &Block) -> bool {
        let Progress { wanted, fetches, .. } = &mut self.progress;
        let Some(slot) = parent_of(block).filter(|slot| wanted.unlikely.contains(slot)) else {
            return false;
        };
        wanted.note_missing_parent(slot);
        let has_id = block.parent_id.iter().any(|byte| *byte != 0);
        let can_fetch = has_id && fetches.len() < MOST_FETCHES;
        if can_fetch {
            fetches.push_front(Fetch::new(slot, block.parent_id.to_vec(), None));
        }
        can_fetch
    }

    /// The index that the consumer is at in this block. `None` if it has begun another version.
    fn joins_at(&self, fetched: &FetchedBlock) -> Option<u32> {
        let Some(at) = self.progress.open.get(&fetched.block.slot) else { return Some(0) };
        let joins = |set: &SetEnd| set.end == at.next_index && set.root.starts_with(&at.last_root);
        (at.next_index == 0 || fetched.sets.iter().any(joins)).then_some(at.next_index)
    }

    /// Gives a block that the consumer lacks, unless it has begun another version.
    fn offer(&mut self, fetched: FetchedBlock) {
        let block = fetched.block.clone();
        let slot = block.slot;
        let is_untold = self.progress.untold.contains(&slot);
        match self.joins_at(&fetched) {
            Some(from) => {
                // Only a block of a held slot restarts the wait, or other blocks could hold an ending
                // back for ever.
                if is_untold || self.progress.untold.is_empty() {
                    (self.waiting_since, self.held_since) = (None, None);
                }
                self.give_ranges(fetched, from);
                self.finish(&block);
                self.push_own(Kind::Block(block));
            }
            // The consumer has ranges of another version, which may come next. If it does not, the slot
            // ends as `lost`, and this version is fetched after that.
            None if is_untold => {
                self.progress.fetches.retain(|it| it.slot != slot || it.late.is_some());
                self.progress.wanted.note_missing(slot..=slot);
            }
            // The consumer has ranges of another version, and the slot can't end twice to make it discard
            // them. So it gets a `late`, and fetches this version itself.
            None => {
                self.finish(&block);
                let Block { id, parent_slot, parent_id, alpenglow, .. } = block;
                self.push_own(Kind::Late(Late {
                    alpenglow,
                    slot,
                    id,
                    parent_slot,
                    parent_id,
                    maybe_had: false,
                }));
            }
        }
    }

    fn give_ranges(&mut self, mut fetched: FetchedBlock, from: u32) {
        let slot = fetched.block.slot;
        // A fill that resumes in the middle fetches this very version.
        self.progress.fetches.push_front(Fetch::new(slot, fetched.block.id.to_vec(), None));
        // The conflict goes first and opens the slot, so it comes once wherever the fill resumes.
        if let Some(mut conflict) = fetched.conflict.take()
            && self.progress.conflicts.admit_fetched(&mut conflict)
        {
            self.progress.open.entry(slot).or_default();
            self.push_own(Kind::Conflict(conflict));
        }
        for range in ranges_of(fetched).filter(|range| range.end > from) {
            let last_root = range.root.iter().copied().take(ROOT_PREFIX_BYTES).collect();
            self.progress.open.insert(slot, OpenSlot { next_index: range.end, last_root });
            self.push_own(Kind::Range(range));
        }
    }

    /// Notes that the fill is done with the block's slot.
    fn finish(&mut self, block: &Block) {
        let is_doubted = block.slot < self.progress.doubted_below;
        let Progress { wanted, untold, open, fetches, given, unreported, .. } = &mut self.progress;
        let (slot, parent) = (block.slot, parent_of(block));
        let announced = fetches.iter().find(|it| it.slot == slot && it.late.is_some());
        // The node knows the parent of a block that it has announced.
        let is_news = announced.is_none_or(|it| it.id != block.id);
        if is_news && parent.is_none_or(|parent| !given.contains(&parent)) {
            unreported.push((slot, parent));
        }
        given.extend(announced.is_none().then_some(slot..=slot));
        wanted.remove(slot..=slot);
        untold.remove(slot..=slot);
        open.remove(&slot);
        fetches
            .retain(|it| it.slot != slot || is_doubted && it.is_late_of_another(slot, &block.id));
        self.named.remove(slot..=slot);
        self.note_parent(block.parent_slot);
    }
}

/// The slot that the block names, even by an id of zeros. Only a block of slot 0 names none.
fn parent_of(block: &Block) -> Option<u64> {
    (block.parent_slot < block.slot).then_some(block.parent_slot)
}

/// The `range` events that the stream would have had.
pub(crate) fn ranges_of(fetched: FetchedBlock) -> impl Iterator<Item = Range> {
    let FetchedBlock { block, batch_ends, sets, pieces, .. } = fetched;
    let (mut data, mut batch_ends) = (Bytes::from(pieces.concat()), batch_ends.into_iter());
    let (mut start, mut offset, mut chained_root) = (0, 0, block.parent_id.clone());
    sets.into_iter().map(move |SetEnd { end, root, bytes, batches }| {
        let before = offset;
        offset += bytes;
        let voids_earlier = block.is_voided_at(before) && bytes > 0;
        Range {
            slot: block.slot,
            start: std::mem::replace(&mut start, end),
            end,
            chained_root: std::mem::replace(&mut chained_root, root.clone()),
            root,
            parent_slot: block.parent_slot,
            batch_ends: batch_ends.by_ref().take(batches as usize).map(|at| at - before).collect(),
            ready_unix_us: 0,
            voids_earlier,
            data: data.split_to(bytes as usize),
        }
    })
}
