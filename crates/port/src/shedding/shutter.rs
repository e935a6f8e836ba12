//! When a node with peers drops all of a queue's packets for a while. It repairs what it has missed.
//!
//! The kernel opens a full socket once a quarter of it has been read. A node that stays short of CPU would
//! thus lose a part of every block. So a queue that overflows again and again is *shut* until it has been read.
//! A flood shuts no queue, since a forger's pulses would keep honest packets out for longer than they last.

use std::time::Duration;

use super::{EMPTIED, LOOK_EVERY};

/// A full queue's wait stops growing, so it counts as outrun for this long after that.
const OUTRUN_LASTS: Duration = Duration::from_secs(1);
/// A shorter overload is a burst, and loses least if the queue takes all that fits.
const LONGEST_BURST: Duration = Duration::from_millis(500);
/// Overflows that are further apart belong to two overloads.
const OVERLOAD_LASTS: Duration = Duration::from_secs(5);
/// Sockets overflow only above this part.
const FULL: f32 = 0.5;
/// A shut queue also opens if fewer packets come, which is under a tenth of full load.
const CALM_PER_S: f32 = 20_000.0;

/// For one queue. Times are monotonic.
#[derive(Default)]
pub struct Shutter {
    pub is_shut: bool,
    outrun_until: Duration,
    /// The last count of the kernel's drops in this backlog, with its time.
    last_look: Option<(Duration, u64)>,
    /// The first and the last overflow of the latest overload.
    overload: Option<(Duration, Duration)>,
}

impl Shutter {
    pub fn is_in_use(&self) -> bool {
        self.is_shut || self.last_look.is_some()
    }

    /// For a queue whose wait is growing.
    pub fn note_outrun(&mut self, now: Duration) {
        self.outrun_until = now + OUTRUN_LASTS;
    }

    /// For a backlog that fills this part of the sockets.
    pub fn look(
        &mut self,
        fullness: f32,
        is_flooded: bool,
        drops: impl FnOnce() -> u64,
        now: Duration,
    ) {
        let drop_rate = self.drop_rate(drops, now);
        if self.is_shut {
            let is_calm = drop_rate.is_some_and(|it| it < CALM_PER_S);
            self.is_shut = !is_flooded && !is_calm && fullness > EMPTIED;
        } else if drop_rate > Some(0.0) && fullness > FULL && !is_flooded && now < self.outrun_until
        {
            self.is_shut = self.note_overflow(now) > LONGEST_BURST;
        }
    }

    pub fn note_emptied(&mut self) {
        (self.last_look, self.is_shut) = (None, false);
    }

    /// The drops a second since the last look, if another is due.
    fn drop_rate(&mut self, drops: impl FnOnce() -> u64, now: Duration) -> Option<f32> {
        self.last_look.is_none_or(|(at, _)| now >= at + LOOK_EVERY).then_some(())?;
        let drops = drops();
        let (since, before) = self.last_look.replace((now, drops))?;
        Some((drops - before) as f32 / (now - since).as_secs_f32())
    }

    /// Returns how long this overload has lasted.
    fn note_overflow(&mut self, now: Duration) -> Duration {
        let ongoing = self.overload.filter(|&(_, last)| now < last + OVERLOAD_LASTS);
        let first = ongoing.map_or(now, |(first, _)| first);
        self.overload = Some((first, now));
        now.saturating_sub(first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A shutter, with its clock and the kernel's count of drops.
    #[derive(Default)]
    struct Watched {
        shutter: Shutter,
        is_flooded: bool,
        now: Duration,
        drops: u64,
    }

    impl Watched {
        fn outrun() -> Self {
            let shutter = Shutter { outrun_until: Duration::MAX, ..Shutter::default() };
            Self { shutter, ..Self::default() }
        }

        /// Takes so many looks, each with so many `dropped` since the last. Returns after how many it was shut.
        fn run(&mut self, looks: usize, fullness: f32, dropped: u64) -> usize {
            let look = |_: &usize| {
                (self.now, self.drops) = (self.now + LOOK_EVERY, self.drops + dropped);
                self.shutter.look(fullness, self.is_flooded, || self.drops, self.now);
                self.shutter.is_shut
            };
            (0..looks).filter(look).count()
        }
    }

    #[test]
    fn a_queue_that_keeps_overflowing_is_shut_until_it_is_read_or_the_load_ends() {
        let queue = &mut Watched::outrun();
        assert!(queue.run(40, 0.9, 1000) > 0);
        assert_eq!([0.3, 0.1].map(|fullness| queue.run(5, fullness, 5000)), [5, 0]);
        assert_eq!([0, 1000, 10].map(|dropped| queue.run(1, 0.9, dropped)), [0, 1, 0]);
    }

    #[test]
    fn rare_bursts_and_pauses_shut_no_queue() {
        let queue = &mut Watched::outrun();
        for _ in 0..3 {
            assert_eq!(queue.run(20, 1.0, 5000) + queue.run(300, 0.9, 0), 0);
        }
        assert_eq!(Watched::default().run(100, 1.0, 5000), 0);
    }

    #[test]
    fn no_queue_is_shut_during_a_flood() {
        let queue = &mut Watched::outrun();
        assert_eq!(queue.run(28, 0.9, 1000), 1);
        queue.is_flooded = true;
        assert_eq!(queue.run(300, 1.0, 5000), 0);
        queue.is_flooded = false;
        assert_eq!(queue.run(1, 0.3, 5000), 0);
    }
}
