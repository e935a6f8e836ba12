//! Durations, for the status and for Prometheus.

use std::time::{Duration, SystemTime};

use keelway_proto::Latency;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;

/// Longer samples count as this long in the quantiles.
const LONGEST_US: u64 = 600_000_000;
/// The promise is 50 ms.
const BUCKETS_MS: [f64; 12] = [0.25, 0.5, 1., 2., 3., 5., 10., 20., 50., 100., 400., 2000.];

/// Samples of one duration. Any thread may add to them.
#[derive(Debug)]
pub struct Latencies {
    /// To two significant digits.
    fine_us: Mutex<hdrhistogram::Histogram<u64>>,
    /// In seconds, in Prometheus's buckets.
    pub buckets: Histogram,
}

impl Default for Latencies {
    fn default() -> Self {
        let fine_us = hdrhistogram::Histogram::new_with_max(LONGEST_US, 2).expect("valid bounds");
        Self { fine_us: fine_us.into(), buckets: Histogram::new(BUCKETS_MS.map(|ms| ms / 1e3)) }
    }
}

impl Latencies {
    /// Adds a sample.
    pub fn record(&self, sample: Duration) {
        self.fine_us.lock().saturating_record(sample.as_micros() as u64);
        self.buckets.observe(sample.as_secs_f64());
    }

    /// Of all samples so far.
    pub fn quantiles(&self) -> Latency {
        let samples = self.fine_us.lock();
        let [p50_us, p99_us, p999_us] = [0.5, 0.99, 0.999].map(|at| samples.value_at_quantile(at));
        Latency { count: samples.len(), p50_us, p99_us, p999_us, max_us: samples.max() }
    }
}

/// How long ago the wall clock read `unix_us`.
pub(crate) fn age(unix_us: u64) -> Duration {
    (SystemTime::UNIX_EPOCH + Duration::from_micros(unix_us)).elapsed().unwrap_or_default()
}
