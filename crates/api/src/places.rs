//! Where in the log consumers will read on, also those that are away. Catching up spares that.
//!
//! Consumers have no names, so one that resumes may be any of those that left off after its cursor.
//! The oldest of those places stays until all of them are back.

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
    /// In order of both fields.
    away: Mutex<Vec<Away>>,
}

/// A consumer that is away, and left off in one of these segments or between them.
#[derive(Clone, Copy)]
struct Away {
    first: u64,
    last: u64,
}

/// Only the number of consumers before and after each segment matters, so each field is sorted by itself.
fn sort(away: &mut [Away]) {
    let mut lasts = Vec::from_iter(away.iter().map(|it| it.last));
    lasts.sort_unstable();
    away.sort_unstable_by_key(|it| it.first);
    away.iter_mut().zip(lasts).for_each(|(it, last)| it.last = last);
}

/// The place of one subscription. It is remembered when that ends.
pub(crate) struct Place {
    segment: Arc<AtomicU64>,
    places: Arc<Places>,
}

impl Places {
    /// Notes a consumer that has left off in this segment.
    pub fn remember(&self, segment: u64) {
        let mut away = self.away.lock();
        away.push(Away { first: segment, last: segment });
        sort(&mut away);
        if away.len() > MOST_AWAY {
            let closest =
                (1..away.len()).rev().min_by_key(|&at| away[at].first - away[at - 1].first);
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
        away.retain(|it| it.last >= oldest);
        away.iter_mut().filter(|it| it.first < oldest).for_each(|it| it.first = it.last);
        sort(&mut away);
        let reading = self.reading().into_iter().filter(|&it| it >= oldest);
        let mut all = Vec::from_iter(reading.chain(away.iter().map(|it| it.first)));
        all.sort_unstable();
        all
    }

    pub(crate) fn begin(self: &Arc<Self>, segment: u64, is_resumed: bool) -> Place {
        let mut away = self.away.lock();
        if is_resumed && let Some(nearest) = away.iter().position(|it| it.last >= segment) {
            (nearest + 1..away.len()).for_each(|at| away[at - 1].last = away[at].last);
            away.pop();
        }
        let (segment, mut reading) = (Arc::new(AtomicU64::new(segment)), self.reading.lock());
        reading.retain(|it| it.strong_count() > 0);
        reading.push(Arc::downgrade(&segment));
        Place { segment, places: self.clone() }
    }
}

impl Place {
    pub fn move_to(&self, segment: u64) {
        self.segment.store(segment, Relaxed);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.places.remember(self.segment.load(Relaxed));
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
        assert_eq!(places.since(0), [3, 6, 7]);
        resumed.move_to(12);
        assert_eq!(places.since(4), [7, 12]);
        assert_eq!(places.since(8), [9, 12]);
    }

    #[test]
    fn a_consumer_that_resumes_twice_erases_no_others_place_and_none_stays_once_all_are_back() {
        let places = Arc::<Places>::default();
        [3, 4].into_iter().for_each(|segment| places.remember(segment));
        places.begin(3, true).move_to(9);
        let again = places.begin(3, true);
        again.move_to(12);
        assert!(places.since(0)[0] <= 4);
        let other = places.begin(4, true);
        other.move_to(11);
        assert_eq!(places.since(0), [11, 12]);
    }

    #[test]
    fn many_calls_that_come_and_go_push_out_no_place_that_is_far_from_the_others() {
        let places = Places::default();
        [3, 50].into_iter().chain(100..300).for_each(|segment| places.remember(segment));
        assert_eq!((&places.since(0)[..3], places.since(0).len()), (&[3, 50, 100][..], MOST_AWAY));
    }
}
