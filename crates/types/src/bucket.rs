//! The leaky bucket behind every rate limit.

use std::time::Duration;

/// A leaky bucket whose content is time: each piece of work adds what it takes at the allowed rate,
/// and the passing of time drains it.
///
/// Work is charged when its cost is known, which may be afterwards, so the bucket never refuses.
/// Callers ask it first, each with the burst that it allows. Buckets are ordered by their debt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeakyBucket {
    empty_at: Duration,
}

impl LeakyBucket {
    /// Adds work. Idle time before `now` is not saved up.
    pub fn charge(&mut self, cost: Duration, now: Duration) {
        self.empty_at = self.empty_at.max(now) + cost;
    }

    /// How far the work is ahead of its rate.
    pub fn debt(&self, now: Duration) -> Duration {
        self.empty_at.saturating_sub(now)
    }

    /// From when the debt is no more than `burst`.
    pub fn due(&self, burst: Duration) -> Duration {
        self.empty_at.saturating_sub(burst)
    }

    /// Forgives any debt above `most`.
    pub fn cap(&mut self, most: Duration, now: Duration) {
        self.empty_at = self.empty_at.min(now + most);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_long_rest_saves_up_one_burst_and_then_the_rate_holds() {
        let (mut bucket, start) = (LeakyBucket::default(), 60_000 * MS);
        let mut work_at = |now| {
            let mut done = 0;
            while bucket.due(10 * MS) <= now {
                bucket.charge(MS, now);
                done += 1;
            }
            done
        };
        assert_eq!([0, 0, 1, 4, 100].map(|ms| work_at(start + ms * MS)), [11, 0, 1, 3, 11]);
    }

    #[test]
    fn a_cap_forgives_only_the_excess() {
        let mut bucket = LeakyBucket::default();
        bucket.charge(30 * MS, 5 * MS);
        bucket.cap(40 * MS, 10 * MS);
        assert_eq!(bucket.debt(10 * MS), 25 * MS);
        bucket.cap(20 * MS, 10 * MS);
        assert_eq!([10, 30, 31].map(|ms| bucket.debt(ms * MS)), [20, 0, 0].map(|ms| ms * MS));
    }
}
