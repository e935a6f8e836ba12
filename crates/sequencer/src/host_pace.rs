//! Measures the pace at which the host's tip moves.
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
}

impl HostPace {
    pub fn last_tip(&self) -> Option<u64> {
        self.last_tip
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
