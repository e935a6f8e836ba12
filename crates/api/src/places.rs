//! Where in the log consumers will read on, also those that are away. Catching up spares that.
//!
//! Consumers have no names, so one that resumes is taken to be the one that left off nearest after its cursor.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

/// How long a running node waits for a consumer to read on.
pub const TIME_TO_READ: Duration = Duration::from_secs(30);
/// Past this many consumers that are away, the one that left first is forgotten.
const MOST_AWAY: usize = 64;

/// Where a consumer has left off. As text it is `SEGMENT`, or `SEGMENT:IDLE_MS`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeftOff {
    /// The oldest segment that it needs.
    pub segment: u64,
    /// For how long the node has run, up to [`TIME_TO_READ`], while the consumer was behind and read nothing.
    idle: Duration,
}

impl LeftOff {
    fn just_now(segment: u64) -> Self {
        Self { segment, idle: Duration::ZERO }
    }

    /// Whether it has not yet had its time to read. A `tail` that was run once never comes back.
    pub fn is_awaited(&self) -> bool {
        self.idle < TIME_TO_READ
    }

    fn pass(&mut self, time: Duration, newest_segment: u64) {
        if self.segment < newest_segment {
            self.idle = TIME_TO_READ.min(self.idle + time);
        }
    }
}

impl fmt::Display for LeftOff {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.idle.as_millis() {
            0 => write!(out, "{}", self.segment),
            idle_ms => write!(out, "{}:{idle_ms}", self.segment),
        }
    }
}

impl FromStr for LeftOff {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let (segment, idle_ms) = text.split_once(':').unwrap_or((text, "0"));
        let idle = TIME_TO_READ.min(Duration::from_millis(idle_ms.parse()?));
        Ok(Self { segment: segment.parse()?, idle })
    }
}

/// The places of a node's consumers.
#[derive(Default)]
pub struct Places {
    reading: Mutex<Vec<Weak<Mutex<LeftOff>>>>,
    away: Mutex<Vec<LeftOff>>,
}

/// The place of one subscription. It is remembered when that ends.
pub(crate) struct Place {
    left_off: Arc<Mutex<LeftOff>>,
    places: Arc<Places>,
}

impl Places {
    /// Notes a consumer that is away.
    pub fn remember(&self, left_off: LeftOff) {
        let mut away = self.away.lock();
        away.push(left_off);
        if away.len() > MOST_AWAY {
            away.remove(0);
        }
    }

    /// All places from the log's `oldest` segment on, in order.
    pub fn since(&self, oldest: u64) -> Vec<LeftOff> {
        let mut away = self.away.lock();
        away.retain(|it| it.segment >= oldest);
        let reading = self.reading.lock();
        let reading = reading.iter().filter_map(|it| Some(*it.upgrade()?.lock()));
        let mut all =
            Vec::from_iter(reading.filter(|it| it.segment >= oldest).chain(away.iter().copied()));
        all.sort_unstable();
        all
    }

    /// Counts time against each consumer that is behind the log's newest segment, until it reads on.
    pub fn pass(&self, time: Duration, newest_segment: u64) {
        self.away.lock().iter_mut().for_each(|it| it.pass(time, newest_segment));
        let reading = self.reading.lock();
        reading
            .iter()
            .filter_map(Weak::upgrade)
            .for_each(|it| it.lock().pass(time, newest_segment));
    }

    pub(crate) fn begin(self: &Arc<Self>, segment: u64, is_resumed: bool) -> Place {
        let mut away = self.away.lock();
        let later = (0..away.len()).filter(|&at| away[at].segment >= segment);
        later.min_by_key(|&at| away[at]).filter(|_| is_resumed).map(|at| away.remove(at));
        let left_off = Arc::new(Mutex::new(LeftOff::just_now(segment)));
        let mut reading = self.reading.lock();
        reading.retain(|it| it.strong_count() > 0);
        reading.push(Arc::downgrade(&left_off));
        Place { left_off, places: self.clone() }
    }
}

impl Place {
    pub fn move_to(&self, segment: u64) {
        *self.left_off.lock() = LeftOff::just_now(segment);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let left_off = *self.left_off.lock();
        self.places.remember(left_off);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn texts(places: &Places, oldest: u64) -> Vec<String> {
        places.since(oldest).iter().map(LeftOff::to_string).collect()
    }

    #[test]
    fn a_place_is_kept_until_its_consumer_resumes_or_it_is_trimmed() {
        let places = Arc::<Places>::default();
        [3, 7, 9].into_iter().for_each(|segment| places.begin(0, false).move_to(segment));
        let resumed = places.begin(6, true);
        assert_eq!(texts(&places, 0), ["3", "6", "9"]);
        resumed.move_to(12);
        assert_eq!(texts(&places, 4), ["9", "12"]);
    }

    #[test]
    fn time_counts_against_a_consumer_only_while_it_is_behind_and_reads_nothing() {
        let places = Arc::<Places>::default();
        ["3:20000", "4", "9"].iter().for_each(|it| places.remember(it.parse().unwrap()));
        let [_stalled, slow] = [5, 6].map(|segment| places.begin(segment, false));
        places.pass(Duration::from_secs(20), 9);
        slow.move_to(6);
        assert_eq!(texts(&places, 0), ["3:30000", "4:20000", "5:20000", "6", "9"]);
        let awaited = places.since(0).into_iter().filter(LeftOff::is_awaited);
        assert_eq!(Vec::from_iter(awaited.map(|it| it.segment)), [4, 5, 6, 9]);
    }
}
