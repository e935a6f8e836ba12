//! Gets slots' rows: from memory, or else from the segments that the catalog names.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use keelway_ledger::{Found, Key, LedgerError, Logged, Order, Search, split_damage};
use keelway_types::SlotSet;

use super::row::{Row, Rows};
use super::version::Version;
use super::{Archive, unless_overtaken};

/// The sets of 64 full blocks, or of five of the largest.
const MOST_READ_BYTES: usize = 1 << 20;

/// The slots that may have records in a part of the log that can't be read, each with the error.
pub type Damage = BTreeMap<u64, LedgerError>;

impl Archive {
    /// Refreshes, and begins a search of all that is durable.
    pub(super) fn search(
        &self,
        key: Key,
        slots: RangeInclusive<u64>,
        order: Order,
    ) -> Result<Search<'_>, LedgerError> {
        self.refresh()?;
        let mut wanted = SlotSet::default();
        wanted.insert_slots(slots);
        let catalog = self.with_slots(|slots| slots.catalog.clone()).unwrap_or_default();
        Ok(catalog.search(&self.reader, key, &wanted, order).with_cache(&self.searched))
    }

    /// The lowest slot from `first` on that may have been closed within the log.
    pub(super) fn lowest_closed(&self, first: u64) -> Result<Option<u64>, LedgerError> {
        let mut search = self.search(Key::Closing, first..=u64::MAX, Order::Slot)?;
        let mut lowest = None;
        while let Some(found) = search.next_up_to(lowest.unwrap_or(u64::MAX))? {
            let here = found.records.map_or(found.slots.first(), |records| {
                records.iter().filter_map(|it| it.record.slot()).min()
            });
            lowest = lowest.into_iter().chain(here).min();
        }
        Ok(lowest)
    }

    /// [`Self::look_up_all`] for one slot. It gives the default if the log has nothing of it.
    pub(super) fn look_up<T: Default>(
        &self,
        slot: u64,
        answer: impl Fn(&Version) -> Option<T>,
    ) -> Result<T, LedgerError> {
        let (mut found, mut damage) = unless_overtaken(|| {
            self.refresh()?;
            self.look_up_all(&[slot], |_, version| answer(version))
        })?;
        damage.remove(&slot).map_or_else(|| Ok(found.remove(&slot).unwrap_or_default()), Err)
    }

    /// Answers from the version that counts, for each of these slots that had a record at the last refresh.
    /// `answer` gives `None` if it needs a list of sets that has been let go.
    pub(super) fn look_up_all<T>(
        &self,
        wanted: &[u64],
        answer: impl Fn(u64, &Version) -> Option<T>,
    ) -> Result<(BTreeMap<u64, T>, Damage), LedgerError> {
        let (mut answers, mut damage) = (BTreeMap::new(), Damage::new());
        let (oldest, mut on_disk, mut to_choose) = (self.oldest(), SlotSet::default(), Vec::new());
        let known = self.with_slots(|slots| {
            for &slot in wanted {
                let row = slots.get(slot);
                match row.filter(|row| row.is_kept(oldest)) {
                    Some(row) if row.has_versions => to_choose.push((slot, row.clone())),
                    kept => match kept.and_then(|row| answer(slot, row.latest()?)) {
                        Some(found) => _ = answers.insert(slot, found),
                        None if row.is_some() || slots.closed.contains(slot) => {
                            on_disk.insert(slot)
                        }
                        None => {}
                    },
                }
            }
            let is_answered = on_disk.is_empty() && to_choose.is_empty();
            (!is_answered).then(|| (slots.catalog.clone(), slots.next))
        });
        let Some((catalog, read_to)) = known.flatten() else { return Ok((answers, damage)) };
        let answer_from = |slot, row: &Row| match row.has_versions {
            true => split_damage(self.choose(slot, row, read_to).map(|it| answer(slot, &it))),
            false => Ok(Ok(row.latest().and_then(|latest| answer(slot, latest)))),
        };
        for (slot, row) in to_choose {
            match answer_from(slot, &row)? {
                Ok(Some(found)) => _ = answers.insert(slot, found),
                _ => on_disk.insert(slot),
            }
        }

        let mut rows = Rows::new(if wanted.len() > 1 { MOST_READ_BYTES } else { usize::MAX });
        let search = catalog.search(&self.reader, Key::Slot, &on_disk, Order::Log);
        let mut search = search.with_cache(&self.searched);
        while let Some(Found { slots, records, .. }) = search.next_segment()? {
            let records = records.unwrap_or_else(|error| {
                damage.extend(slots.runs().flatten().map(|slot| (slot, error.clone())));
                Vec::new()
            });
            // Later ones are for a refresh to add.
            for Logged { position, record } in records.iter().filter(|it| it.position < read_to) {
                record.slot().inspect(|&slot| rows.note(slot, *position, record));
            }
        }
        for (slot, row) in rows.into_by_slot() {
            // Damage does not hide a block whose sets all lie outside it.
            let is_whole = || row.latest().is_some_and(|it| it.holdings().whole_id().is_some());
            let is_damaged = damage.contains_key(&slot);
            if is_damaged && (row.has_versions || !is_whole()) {
                continue;
            }
            damage.remove(&slot);
            match answer_from(slot, &row)? {
                Ok(found) => answers.extend(found.map(|found| (slot, found))),
                Err(error) => _ = damage.insert(slot, error),
            }
            if !is_damaged {
                self.with_slots(|slots| slots.cache_if_current(slot, row, read_to));
            }
        }
        Ok((answers, damage))
    }
}
