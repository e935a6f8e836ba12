//! Durations, for the status and for Prometheus.

use std::time::{Duration, Instant, SystemTime};

use keelway_proto::Latency;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;

/// Longer samples count as this long in the quantiles.
const LONGEST_US: u64 = 600_000_000;
/// The promise is 50 ms.
const BUCKETS_MS: [f64; 12] = [0.25, 0.5, 1., 2., 3., 5., 10., 20., 50., 100., 400., 2000.];

/// Recent quantiles cover this period and the one before.
const PERIOD: Duration = Duration::from_secs(10);

/// Samples of one duration. Any thread may add to them.
#[derive(Debug)]
pub struct Latencies {
    fine: Mutex<Fine>,
    /// In seconds, in Prometheus's buckets.
    pub buckets: Histogram,
}

/// Microseconds, to two significant digits.
#[derive(Debug)]
struct Fine {
    all: hdrhistogram::Histogram<u64>,
    this_period: hdrhistogram::Histogram<u64>,
    last_period: hdrhistogram::Histogram<u64>,
    period_began: Instant,
}

impl Fine {
    fn advance(&mut self, now: Instant) {
        let age = now.saturating_duration_since(self.period_began);
        if age >= PERIOD {
            std::mem::swap(&mut self.this_period, &mut self.last_period);
            self.this_period.reset();
            self.period_began += PERIOD;
        }
        if age >= 2 * PERIOD {
            self.last_period.reset();
            self.period_began = now;
        }
    }
}

impl Default for Latencies {
    fn default() -> Self {
        let [all, this_period, last_period] = [(); 3]
            .map(|()| hdrhistogram::Histogram::new_with_max(LONGEST_US, 2).expect("valid bounds"));
        let fine = Fine { all, this_period, last_period, period_began: Instant::now() };
        Self { fine: fine.into(), buckets: Histogram::new(BUCKETS_MS.map(|ms| ms / 1e3)) }
    }
}

impl Latencies {
    /// Adds a sample.
    pub fn record(&self, sample: Duration) {
        let (mut fine, us) = (self.fine.lock(), sample.as_micros() as u64);
        fine.advance(Instant::now());
        fine.all.saturating_record(us);
        fine.this_period.saturating_record(us);
        drop(fine);
        self.buckets.observe(sample.as_secs_f64());
    }

    /// Of all samples so far, and of the recent ones.
    pub fn quantiles(&self) -> Latency {
        self.quantiles_at(Instant::now())
    }

    fn quantiles_at(&self, now: Instant) -> Latency {
        let mut fine = self.fine.lock();
        fine.advance(now);
        let (all, recent) = (fine.all.clone(), fine.this_period.clone() + &fine.last_period);
        drop(fine);
        Latency {
            count: all.len(),
            p50_us: all.value_at_quantile(0.5),
            p99_us: all.value_at_quantile(0.99),
            p999_us: all.value_at_quantile(0.999),
            max_us: all.max(),
            recent_count: recent.len(),
            recent_p50_us: recent.value_at_quantile(0.5),
            recent_p99_us: recent.value_at_quantile(0.99),
        }
    }
}

/// How long ago the wall clock read `unix_us`.
pub(crate) fn age(unix_us: u64) -> Duration {
    (SystemTime::UNIX_EPOCH + Duration::from_micros(unix_us)).elapsed().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_sample_leaves_the_recent_quantiles_and_stays_in_the_others() {
        let (latencies, start) = (Latencies::default(), Instant::now());
        latencies.record(Duration::from_millis(700));
        let after = |periods: u32| latencies.quantiles_at(start + periods * PERIOD);
        assert!(after(1).recent_p99_us >= 700_000);
        let later = after(3);
        assert!(later.recent_count == 0 && later.recent_p99_us == 0 && later.p99_us >= 700_000);
    }
}
