//! Counts a sample's authentic fragments by the address that they came from.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use keelway_api::proto::SourceStatus;

/// The table keeps so many sources for the fragments that they lately brought first, and as many again for
/// all that they brought. Replays are never first, so they can compete only for the second half.
const KEPT_BY_EACH: usize = 32;
/// Past this, the lowest slots' fragments are forgotten, and further ones of those slots count as repeats.
const MOST_FRAGMENTS: usize = 8192;
/// What is left of the recent counts after a round. They cover about 10 s.
const DECAY: f64 = 0.98;

/// Whether a fragment is data, and its index.
type Name = (bool, u32);

/// One authentic packet of a sample.
pub struct Sighting {
    pub slot: u64,
    pub name: Name,
    pub source: SocketAddr,
    pub received_unix: Duration,
    pub rank: u32,
}

#[derive(Default)]
pub struct Table {
    sources: HashMap<SocketAddr, Source>,
    slots: BTreeMap<u64, Slot>,
    forgotten_below: u64,
}

#[derive(Clone, Copy, Default)]
struct Source {
    total: Counts,
    recent: Counts,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    first: f64,
    repeats: f64,
    /// The sum over all repeats.
    trailed_us: f64,
}

#[derive(Default)]
struct Slot {
    /// The highest of its rounds. A fragment of a lower rank may have come before without being seen.
    level: u32,
    first_unix_us: HashMap<Name, u64>,
    firsts: HashMap<SocketAddr, u64>,
}

impl Table {
    /// Takes one round, whose sample has this `level`.
    pub fn count(&mut self, mut sightings: Vec<Sighting>, level: u32, window: RangeInclusive<u64>) {
        for Source { recent: Counts { first, repeats, trailed_us }, .. } in
            self.sources.values_mut()
        {
            [first, repeats, trailed_us].into_iter().for_each(|count| *count *= DECAY);
        }
        sightings.retain(|it| window.contains(&it.slot));
        sightings.sort_by_key(|it| it.received_unix);
        sightings.iter().for_each(|it| self.note(it, level));
        let mut fragments: usize = self.slots.values().map(|it| it.first_unix_us.len()).sum();
        while fragments > MOST_FRAGMENTS
            && let Some((number, slot)) = self.slots.pop_first()
        {
            (fragments, self.forgotten_below) =
                (fragments - slot.first_unix_us.len(), number.saturating_add(1));
        }
        let mut ranked = self.by_recent_firsts();
        if let Some(others) = ranked.get_mut(KEPT_BY_EACH..) {
            others.sort_by(|(_, a), (_, b)| b.recent.all().total_cmp(&a.recent.all()));
            others
                .iter()
                .skip(KEPT_BY_EACH)
                .for_each(|(address, _)| _ = self.sources.remove(address));
        }
    }

    fn note(&mut self, sighting: &Sighting, level: u32) {
        let &Sighting { slot, name, source, received_unix, rank } = sighting;
        let (mut weight, mut trailed_us) = (1 << level, Some(0));
        if slot >= self.forgotten_below {
            let (slot, unix_us) =
                (self.slots.entry(slot).or_default(), received_unix.as_micros() as u64);
            slot.level = slot.level.max(level);
            if rank < slot.level {
                return;
            }
            weight = 1 << slot.level;
            trailed_us = slot.first_unix_us.get(&name).map(|&first| unix_us.saturating_sub(first));
            if trailed_us.is_none() {
                slot.first_unix_us.insert(name, unix_us);
                *slot.firsts.entry(source).or_default() += weight;
            }
        }
        let Source { total, recent } = self.sources.entry(source).or_default();
        [total, recent].into_iter().for_each(|counts| counts.add(weight as f64, trailed_us));
    }

    fn by_recent_firsts(&self) -> Vec<(SocketAddr, Source)> {
        let mut all = Vec::from_iter(self.sources.clone());
        all.sort_by(|a, b| b.1.recent.first.total_cmp(&a.1.recent.first).then(a.0.cmp(&b.0)));
        all
    }

    /// Where most of a slot's fragments came from first.
    pub fn best_source(&self, slot: u64) -> Option<SocketAddr> {
        let firsts = self.slots.get(&slot)?.firsts.iter();
        firsts
            .max_by_key(|&(address, count)| (count, Reverse(address)))
            .map(|(&address, _)| address)
    }

    pub fn status(&self) -> Vec<SourceStatus> {
        let status = |(address, Source { total, recent }): (SocketAddr, _)| SourceStatus {
            address: address.to_string(),
            first: total.first as u64,
            repeats: total.repeats as u64,
            trailed_us: total.trailed_us as u64,
            recent_first: recent.first.round() as u64,
            recent_repeats: recent.repeats.round() as u64,
            recent_trail_us: (recent.trailed_us / recent.repeats).round() as u64,
        };
        self.by_recent_firsts().into_iter().map(status).collect()
    }
}

impl Counts {
    fn all(&self) -> f64 {
        self.first + self.repeats
    }

    /// `trailed_us` is `None` for a fragment that came first.
    fn add(&mut self, weight: f64, trailed_us: Option<u64>) {
        match trailed_us {
            None => self.first += weight,
            Some(us) => {
                self.repeats += weight;
                self.trailed_us += weight * us as f64;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seen(slot: u64, index: u32, port: u16, ms: u64, rank: u32) -> Sighting {
        let (source, received_unix) = (([127, 0, 0, 1], port).into(), Duration::from_millis(ms));
        Sighting { slot, name: (true, index), source, received_unix, rank }
    }

    fn counts(table: &Table, port: u16) -> Option<[u64; 3]> {
        let source =
            table.status().into_iter().find(|it| it.address.ends_with(&format!(":{port}")));
        source.map(|it| [it.first, it.repeats, it.recent_trail_us])
    }

    #[test]
    fn a_copy_is_not_called_first_because_the_real_first_was_left_out_of_the_sample() {
        let mut table = Table::default();
        table.count(vec![seen(5, 0, 2, 13, 3), seen(5, 0, 1, 10, 3)], 3, 0..=9);
        table.count(vec![seen(5, 1, 2, 300, 0)], 0, 0..=9);
        assert_eq!([1, 2].map(|port| counts(&table, port)), [[8, 0, 0], [0, 8, 3000]].map(Some));
    }

    #[test]
    fn replays_from_many_addresses_push_out_neither_the_best_source_nor_a_steady_second() {
        let mut table = Table::default();
        for slot in 0..200 {
            let feed =
                |port, ms| (0..64).map(move |index| seen(slot, index, port, slot * 100 + ms, 0));
            let replays =
                (0..300).map(|nth| seen(0, 0, 10 + slot as u16 * 300 + nth, slot * 100 + 9, 0));
            table.count(feed(1, 0).chain(feed(2, 2)).chain(replays).collect(), 0, 0..=200);
        }
        assert!(table.forgotten_below > 0 && table.sources.len() == 2 * KEPT_BY_EACH);
        assert_eq!(
            [1, 2].map(|port| counts(&table, port)),
            [[12_800, 0, 0], [0, 12_800, 2000]].map(Some)
        );
        assert_eq!(table.status().iter().filter(|it| it.first > 0).count(), 1);
        assert_eq!(table.best_source(199).map(|it| it.port()), Some(1));
    }
}
