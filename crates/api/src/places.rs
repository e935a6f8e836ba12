//! Where in the log consumers will read on, also those that are away. Catching up spares that.
//!
//! Consumers have no names, so one that resumes is taken to be the one that left off nearest after its cursor.
//! If an earlier call resumed at the same place and left off further on, it may be that one, and no place is forgotten.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// Past this many consumers that are away, the place that lies closest after another is forgotten.
/// What spares that other one spares it too.
const MOST_AWAY: usize = 64;

/// The places of a node's consumers, as numbers of segments.
#[derive(Default)]
pub struct Places {
    reading: Mutex<Vec<Weak<AtomicU64>>>,
    away: Mutex<Vec<Away>>,
}

/// Where a consumer left off, and where that call had resumed.
struct Away {
    segment: u64,
    resumed_at: Option<u64>,
}

/// The place of one subscription. It is remembered when that ends.
pub(crate) struct Place {
    segment: Arc<AtomicU64>,
    resumed_at: Option<u64>,
    places: Arc<Places>,
}

impl Places {
    /// Notes a consumer that has left off in this segment.
    pub fn remember(&self, segment: u64) {
        self.add(Away { segment, resumed_at: None });
    }

    fn add(&self, place: Away) {
        let mut away = self.away.lock();
        away.push(place);
        if away.len() > MOST_AWAY {
            away.sort_unstable_by_key(|it| it.segment);
            let closest =
                (1..away.len()).rev().min_by_key(|&at| away[at].segment - away[at - 1].segment);
            closest.map(|at| away.remove(at));
        }
    }

    /// Notes a consumer that was refused in this segment, unless a known place covers it. It calls many times.
    pub(crate) fn note_refused(&self, segment: u64, oldest: u64) {
        if self.since(oldest).first().is_none_or(|&first| segment < first) {
            self.remember(segment);
        }
    }

    /// The oldest place, from the log's `oldest` segment on, of a consumer that is connected.
    pub fn oldest_reading(&self, oldest: u64) -> Option<u64> {
        self.reading().into_iter().filter(|&it| it >= oldest).min()
    }

    fn reading(&self) -> Vec<u64> {
        self.reading.lock().iter().filter_map(|it| Some(it.upgrade()?.load(Relaxed))).collect()
    }

    /// All places from the log's `oldest` segment on, in order.
    pub fn since(&self, oldest: u64) -> Vec<u64> {
        let mut away = self.away.lock();
        away.retain(|it| it.segment >= oldest);
        let reading = self.reading().into_iter().filter(|&it| it >= oldest);
        let mut all = Vec::from_iter(reading.chain(away.iter().map(|it| it.segment)));
        all.sort_unstable();
        all
    }

    pub(crate) fn begin(self: &Arc<Self>, segment: u64, is_resumed: bool) -> Place {
        let mut away = self.away.lock();
        let resumed_at = is_resumed.then_some(segment);
        let later = (0..away.len()).filter(|&at| is_resumed && away[at].segment >= segment);
        let may_be_anothers = |at: usize| {
            away.iter().any(|it| it.resumed_at == resumed_at && it.segment > away[at].segment)
        };
        let own = later.min_by_key(|&at| away[at].segment).filter(|&at| !may_be_anothers(at));
        own.map(|at| away.remove(at));
        let (segment, mut reading) = (Arc::new(AtomicU64::new(segment)), self.reading.lock());
        reading.retain(|it| it.strong_count() > 0);
        reading.push(Arc::downgrade(&segment));
        Place { segment, resumed_at, places: self.clone() }
    }
}

impl Place {
    pub fn move_to(&self, segment: u64) {
        self.segment.store(segment, Relaxed);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.places.add(Away { segment: self.segment.load(Relaxed), resumed_at: self.resumed_at });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_is_kept_until_its_consumer_resumes_or_it_is_trimmed() {
        let places = Arc::<Places>::default();
        [3, 7, 9].into_iter().for_each(|segment| places.begin(0, false).move_to(segment));
        let resumed = places.begin(6, true);
        assert_eq!(places.since(0), [3, 6, 9]);
        resumed.move_to(12);
        assert_eq!(places.since(4), [9, 12]);
    }

    #[test]
    fn a_consumer_that_resumes_twice_erases_no_others_place() {
        let places = Arc::<Places>::default();
        [3, 4].into_iter().for_each(|segment| places.remember(segment));
        places.begin(3, true).move_to(9);
        let again = places.begin(3, true);
        again.move_to(12);
        assert_eq!(places.since(0), [4, 9, 12]);
    }

    #[test]
    fn many_calls_that_come_and_go_push_out_no_place_that_is_far_from_the_others() {
        let places = Places::default();
        [3, 50].into_iter().chain(100..300).for_each(|segment| places.remember(segment));
        assert_eq!((&places.since(0)[..3], places.since(0).len()), (&[3, 50, 100][..], MOST_AWAY));
    }
}
