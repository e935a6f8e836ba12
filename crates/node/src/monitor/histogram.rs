//! Durations, kept to two significant digits, for the status and for Prometheus.

use std::time::Duration;

use keelway_api::proto::Latency;

/// Longer samples count as this long.
const MAX_US: u64 = 600_000_000;
/// Upper bounds of the Prometheus buckets. The promise is 50 ms.
const BOUNDS_US: [u64; 12] =
    [250, 500, 1_000, 2_000, 3_000, 5_000, 10_000, 20_000, 50_000, 100_000, 400_000, 2_000_000];

#[derive(Clone, Debug)]
pub struct Histogram {
    samples_us: hdrhistogram::Histogram<u64>,
    sum: Duration,
}

impl Default for Histogram {
    fn default() -> Self {
        let samples_us = hdrhistogram::Histogram::new_with_max(MAX_US, 2).expect("valid bounds");
        Self { samples_us, sum: Duration::ZERO }
    }
}

impl Histogram {
    pub fn record(&mut self, sample: Duration) {
        let sample = sample.min(Duration::from_micros(MAX_US));
        self.samples_us.saturating_record(sample.as_micros() as u64);
        self.sum += sample;
    }

    pub fn quantiles(&self) -> Latency {
        Latency {
            count: self.samples_us.len(),
            p50_us: self.samples_us.value_at_quantile(0.5),
            p99_us: self.samples_us.value_at_quantile(0.99),
            p999_us: self.samples_us.value_at_quantile(0.999),
            max_us: self.samples_us.max(),
        }
    }

    pub fn sum(&self) -> Duration {
        self.sum
    }

    /// Each bucket's upper bound in seconds, and its own count. The last is unbounded.
    pub fn buckets(&self) -> Vec<(f64, u64)> {
        let bounds = BOUNDS_US.iter().map(|&us| us as f64 / 1e6).chain([f64::MAX]);
        let mut buckets: Vec<_> = bounds.map(|bound| (bound, 0)).collect();
        for samples in self.samples_us.iter_recorded() {
            let bucket = BOUNDS_US.partition_point(|&bound| bound < samples.value_iterated_to());
            buckets[bucket].1 += samples.count_at_value();
        }
        buckets
    }
}
