//! Whether the workers keep up with the sockets.
//!
//! Leaders who send tiny sets could overflow the sockets, where the kernel drops every slot's packets
//! alike. So workers that fall behind put off the slots that are [over their share](super::account).

use std::time::Duration;

/// Workers that keep up read a packet within a quarter of this.
const LATE: Duration = Duration::from_millis(2);
/// Late workers are short of time once the packets' wait has grown by this much.
const MOST_GROWTH: Duration = Duration::from_millis(8);
/// Late workers take a turn at what was put aside this often.
const SPARE_WORK_EVERY: Duration = Duration::from_millis(2);
/// The same for a slot that is over its share, once they are short of time. A turn at lone fragments takes up to 0.8 ms, with the drops that it causes.
const SCARCE_WORK_EVERY: Duration = Duration::from_millis(8);

/// Tells sockets that are filling from those that a pause has left full, and that are emptying.
#[derive(Default)]
pub struct Filling {
    /// The shortest wait of a batch since the sockets became full enough to matter.
    least_delay: Option<Duration>,
}

impl Filling {
    /// Takes a batch that waited for `delay`, and says by how much the wait has grown.
    pub fn note(&mut self, is_full_enough: bool, delay: Duration) -> Duration {
        self.least_delay =
            is_full_enough.then(|| self.least_delay.map_or(delay, |it| it.min(delay)));
        delay - self.least_delay.unwrap_or(delay)
    }
}

#[derive(Default)]
pub(super) struct SocketBacklog {
    filling: Filling,
    pub is_late: bool,
    /// It lasts until the workers have caught up.
    pub is_short_of_time: bool,
    pub is_half_full: bool,
    last_spare_work: Duration,
}

impl SocketBacklog {
    pub fn note(&mut self, fullness: f32, delay: Duration) {
        self.is_half_full = fullness > 0.5;
        self.is_late = delay > LATE;
        let has_grown = self.filling.note(self.is_late, delay) > MOST_GROWTH;
        self.is_short_of_time = self.is_late && (self.is_short_of_time || has_grown);
    }

    /// The monotonic time from which workers have time for packets that were put aside.
    pub fn spare_time_from(&self, is_over_share: bool) -> Duration {
        let gap = if self.is_short_of_time && is_over_share {
            SCARCE_WORK_EVERY
        } else {
            SPARE_WORK_EVERY
        };
        if self.is_late { self.last_spare_work + gap } else { Duration::ZERO }
    }

    pub fn note_spare_work(&mut self, now: Duration) {
        self.last_spare_work = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_over_its_share_gets_fewer_turns_from_when_the_wait_grows_until_the_workers_catch_up()
    {
        let mut sockets = SocketBacklog::default();
        let gaps_ms = [0, 3, 20, 3, 0].map(|waited_ms| {
            sockets.note(0.0, Duration::from_millis(waited_ms));
            [true, false].map(|is_over_share| sockets.spare_time_from(is_over_share).as_millis())
        });
        assert_eq!(gaps_ms, [[0, 0], [2, 2], [8, 2], [8, 2], [0, 0]]);
    }
}
