//! Where in the log consumers will read on, also those that are away. Catching up spares that.
//!
//! Each subscription gets a name, which its cursors carry. One that resumes takes over the place with that name.

use std::hash::{BuildHasher, RandomState};
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// Past this many consumers that are away, the place that lies closest after another is forgotten.
/// What spares that other one spares it too.
const MOST_AWAY: usize = 64;

/// The places of a node's consumers.
#[derive(Default)]
pub struct Places {
    reading: Mutex<Vec<(Weak<AtomicU64>, NonZeroU32)>>,
    away: Mutex<Vec<NamedPlace>>,
}

/// Where one consumer will read on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NamedPlace {
    /// The number of a segment.
    pub segment: u64,
    /// Older releases gave none. Nobody takes over such a place.
    pub name: Option<NonZeroU32>,
}

/// The place of one subscription. It is remembered when that ends.
pub(crate) struct Place {
    segment: Arc<AtomicU64>,
    name: NonZeroU32,
    places: Arc<Places>,
}

impl Places {
    /// Notes a consumer that has left off.
    pub fn remember(&self, place: NamedPlace) {
        let mut away = self.away.lock();
        away.push(place);
        if away.len() > MOST_AWAY {
            away.sort_unstable();
            let closest =
                (1..away.len()).rev().min_by_key(|&at| away[at].segment - away[at - 1].segment);
            if let Some(at) = closest {
                // It now stands for both, so neither consumer may take it over.
                away[at - 1].name = None;
                away.remove(at);
            }
        }
    }

    /// Notes a consumer that was refused, unless its known place covers that. It calls many times.
    pub(crate) fn note_refused(&self, place: NamedPlace) {
        let covers = |it: &NamedPlace| {
            it.segment <= place.segment && (it.name.is_none() || it.name == place.name)
        };
        if !self.away.lock().iter().any(covers) {
            self.remember(place);
        }
    }

    /// The oldest place, from the log's `oldest` segment on, of a consumer that is connected.
    pub fn oldest_reading(&self, oldest: u64) -> Option<u64> {
        self.reading().into_iter().map(|it| it.segment).filter(|&it| it >= oldest).min()
    }

    fn reading(&self) -> Vec<NamedPlace> {
        let reading = self.reading.lock();
        let places = reading.iter().filter_map(|(segment, name)| {
            Some(NamedPlace { segment: segment.upgrade()?.load(Relaxed), name: Some(*name) })
        });
        places.collect()
    }

    /// All places from the log's `oldest` segment on, in order.
    pub fn since(&self, oldest: u64) -> Vec<NamedPlace> {
        let mut away = self.away.lock();
        away.retain(|it| it.segment >= oldest);
        let reading = self.reading().into_iter().filter(|it| it.segment >= oldest);
        let mut all = Vec::from_iter(reading.chain(away.iter().copied()));
        all.sort_unstable();
        all
    }

    /// A call that finds no place of its name at or after its cursor may have a copy of another's. It gets a new name.
    pub(crate) fn begin(self: &Arc<Self>, segment: u64, resumed: Option<NonZeroU32>) -> Place {
        let mut away = self.away.lock();
        let is_own = |it: &mut NamedPlace| it.name == resumed && it.segment >= segment;
        let name = resumed.filter(|_| away.extract_if(.., is_own).count() > 0);
        let name = name.unwrap_or_else(random_name);
        let (segment, mut reading) = (Arc::new(AtomicU64::new(segment)), self.reading.lock());
        reading.retain(|it| it.0.strong_count() > 0);
        reading.push((Arc::downgrade(&segment), name));
        Place { segment, name, places: self.clone() }
    }
}

fn random_name() -> NonZeroU32 {
    NonZeroU32::MIN | RandomState::new().hash_one(()) as u32
}

impl Place {
    pub fn name(&self) -> NonZeroU32 {
        self.name
    }

    pub fn move_to(&self, segment: u64) {
        self.segment.store(segment, Relaxed);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let segment = self.segment.load(Relaxed);
        self.places.remember(NamedPlace { segment, name: Some(self.name) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn segments(places: &Places, oldest: u64) -> Vec<u64> {
        places.since(oldest).iter().map(|it| it.segment).collect()
    }

    /// A call that reads these segments and ends. Returns the name in its cursors.
    fn read(
        places: &Arc<Places>,
        name: Option<NonZeroU32>,
        from: u64,
        to: u64,
    ) -> Option<NonZeroU32> {
        let place = places.begin(from, name);
        place.move_to(to);
        Some(place.name())
    }

    #[test]
    fn a_place_is_kept_until_its_consumer_resumes_or_it_is_trimmed() {
        let places = Arc::<Places>::default();
        let names = [3, 7, 9].map(|segment| read(&places, None, 0, segment));
        let resumed = places.begin(6, names[1]);
        assert_eq!(segments(&places, 0), [3, 6, 9]);
        resumed.move_to(12);
        assert_eq!(segments(&places, 4), [9, 12]);
    }

    #[test]
    fn a_consumer_that_resumes_twice_erases_no_others_place() {
        let places = Arc::<Places>::default();
        let [name, _] = [8, 4].map(|segment| read(&places, None, 0, segment));
        for end in [9, 12] {
            assert_eq!(read(&places, name, 3, end), name);
            assert_eq!(segments(&places, 0), [4, end]);
        }
    }

    #[test]
    fn a_copied_cursor_and_one_without_a_name_get_places_of_their_own() {
        let places = Arc::<Places>::default();
        places.remember(NamedPlace { segment: 2, name: None });
        let first = places.begin(5, None);
        let copy = read(&places, Some(first.name()), 5, 7);
        drop(first);
        read(&places, copy, 5, 8);
        read(&places, None, 1, 9);
        assert_eq!(segments(&places, 0), [2, 5, 8, 9]);
    }

    #[test]
    fn many_calls_that_come_and_go_push_out_no_place_that_is_far_from_the_others() {
        let places = Arc::<Places>::default();
        [3, 50].into_iter().chain(100..300).for_each(|it| _ = read(&places, None, it, it));
        let kept = segments(&places, 0);
        assert_eq!((&kept[..3], kept.len()), (&[3, 50, 100][..], MOST_AWAY));
    }

    #[test]
    fn a_place_that_stands_for_two_outlasts_the_return_of_either() {
        for returning in 0..2 {
            let places = Arc::<Places>::default();
            let names = [3, 3].map(|it| read(&places, None, it, it));
            (100..200).for_each(|it| _ = read(&places, None, it, it));
            read(&places, names[returning], 3, 200);
            assert_eq!(segments(&places, 0)[0], 3);
        }
    }
}
