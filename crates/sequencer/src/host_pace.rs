//! Measures the pace at which the host's tip moves. It counts each round as one slot, and so knows nothing of seats.
//!
//! A host may set its tip late, in steps of several slots, or far from the last one, and the chain may halt.
//! So the time is cut into stretches, and the pace is the mean of those that are like their median.

use std::collections::VecDeque;
use std::time::Duration;

use keelway_types::SlotLength;

/// A stretch ends at the first new tip after this long.
const LEAST_STRETCH: Duration = Duration::from_millis(500);
/// With fewer, one jump or halt could be the median.
const LEAST_STRETCHES: usize = 3;
const MOST_STRETCHES: usize = 16;
/// A stretch that is over this many times faster or slower than it should be had a jump or a halt.
const OUTLIER_RATIO: u32 = 3;
/// Longer than blocks seem on time to a tip that has begun to fall behind.
const KEEP_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
struct Stretch {
    slots: u32,
    time: Duration,
}

impl Stretch {
    fn time_per_slot(&self) -> Duration {
        self.time / self.slots
    }

    fn is_near(&self, shortest: Duration, longest: Duration) -> bool {
        (shortest / OUTLIER_RATIO..=longest * OUTLIER_RATIO).contains(&self.time_per_slot())
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct HostPace {
    /// `None` until there are enough stretches, unless an earlier run measured it.
    pub measured: Option<SlotLength>,
    /// The tip and the monotonic time at which the current stretch began.
    began: Option<(u64, Duration)>,
    last_tip: Option<u64>,
    stretches: VecDeque<Stretch>,
    /// The last two paces that blocks bore out, and when the newer was kept.
    borne_out: [Option<SlotLength>; 2],
    kept_at: Option<Duration>,
}

impl HostPace {
    /// Goes by what an earlier run measured.
    pub fn restored(pace: Option<SlotLength>) -> Self {
        Self { measured: pace, borne_out: [pace; 2], ..Self::default() }
    }

    /// A tip that slows down may only be falling behind, so a pace that blocks bore out still counts.
    pub fn fastest(&self) -> Option<SlotLength> {
        self.borne_out.into_iter().chain([self.measured]).flatten().min()
    }

    /// The fastest pace that blocks have lately borne out in this run, at the current slot length.
    pub fn fastest_borne_out(&self) -> Option<SlotLength> {
        self.kept_at.and(self.borne_out.into_iter().flatten().min())
    }

    /// Notes that the tip is right at this monotonic time.
    pub fn bear_out(&mut self, now: Duration) {
        if self.measured.is_some() && self.kept_at.is_none_or(|at| now >= at + KEEP_EVERY) {
            (self.borne_out, self.kept_at) = ([self.borne_out[1], self.measured], Some(now));
        }
    }

    /// Notes that the host set `tip` at this monotonic time.
    pub fn note(&mut self, tip: u64, now: Duration) {
        let (first, since) = *self.began.get_or_insert((tip, now));
        let time = now.saturating_sub(since);
        if self.last_tip.replace(tip) == Some(tip) || time < LEAST_STRETCH {
            return;
        }
        self.began = Some((tip, now));
        let Ok(slots @ 1..) = u32::try_from(tip.saturating_sub(first)) else { return };
        let stretch = Stretch { slots, time };
        if stretch.is_near(SlotLength::SHORTEST.duration(), SlotLength::LONGEST.duration()) {
            self.stretches.push_front(stretch);
            self.stretches.truncate(MOST_STRETCHES);
            self.measured = self.usual_length().or(self.measured);
        }
    }

    fn usual_length(&self) -> Option<SlotLength> {
        let mut usual = Vec::from(self.stretches.clone());
        usual.sort_by_key(Stretch::time_per_slot);
        let median = usual.get(usual.len() / 2)?.time_per_slot();
        usual.retain(|stretch| stretch.is_near(median, median));
        let time: Duration = usual.iter().map(|stretch| stretch.time).sum();
        let slots: f64 = usual.iter().map(|stretch| f64::from(stretch.slots)).sum();
        (usual.len() >= LEAST_STRETCHES).then(|| SlotLength::nearest(time.div_f64(slots)))
    }
}
