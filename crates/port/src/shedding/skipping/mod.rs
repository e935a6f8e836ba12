//! Which slots a node without peers gives up when it is past its CPU. It does no I/O.
//!
//! One short set costs a block, so a queue that overflows spoils every slot. The node therefore *skips* whole slots,
//! by name, just before they begin. It skips one only if both of these hold:
//!
//! - **The slot would not fit.** The backlog, and what a round has lately added to it, are more than the port has room for.
//! - **Authentic work is the cause.** The backlog grew in the last two rounds that were taken whole, while the
//!   workers had no rest and much of what they read was new.
//!
//! So a pause or a pulse skips nothing, and neither does a flood beside a light load. See journal/skipping-slots.md.

use std::time::Duration;

use keelway_types::{SlotLength, SlotSet};

use super::forecast::{Forecast, Upcoming};

/// With fewer unread packets, the workers have caught up. It is one batch.
const CAUGHT_UP: u64 = 256;
/// A backlog within this part of the room skips nothing, or a block that never fits would stop all others.
const NEARLY_EMPTY_ONE_IN: u64 = 16;
/// A duplicate takes about a sixteenth of the time of a new fragment, and any other packet up to a quarter.
const NEW_COST: u64 = 16;
const OTHER_COST: u64 = 4;
/// Over a shorter time, the turns of other programs hide whether the backlog grows.
const SHORTEST_PERIOD: Duration = Duration::from_millis(200);
/// A skipped slot stays so for this long after its forecast end, or a late leader's last packets would pass for a start.
/// It is taken if it comes again later.
const LATE: Duration = Duration::from_millis(1200);

/// What the port holds, in packets, and what has happened since the last review.
#[derive(Clone, Copy, Default)]
pub struct Reading {
    pub backlog: u64,
    pub room: u64,
    /// What found no room.
    pub lost: u64,
    pub work: Work,
}

/// The packets that the workers have settled.
#[derive(Clone, Copy, Default)]
pub struct Work {
    /// Authentic fragments that the node did not have.
    pub new: u64,
    pub duplicates: u64,
    pub others: u64,
}

impl Work {
    fn add(&mut self, more: Self) {
        self.new += more.new;
        self.duplicates += more.duplicates;
        self.others += more.others;
    }

    fn halved(self) -> Self {
        Self { new: self.new / 2, duplicates: self.duplicates / 2, others: self.others / 2 }
    }

    /// Whether new fragments have taken at least half of the time. A forger can only lower their share.
    fn is_mostly_new(self) -> bool {
        self.new * NEW_COST > self.duplicates + self.others * OTHER_COST
    }
}

/// The backlog's course during one round, or a few short ones. A *level* is the backlog and all that was ever lost.
#[derive(Default)]
struct Period {
    began: Duration,
    first_level: u64,
    lowest_level: u64,
    /// The most that the level has risen.
    rise: u64,
    /// Since the workers last caught up. That of earlier periods fades, since a skipped slot leaves only forgeries to read.
    work: Work,
}

/// Times are monotonic.
pub struct Skipper {
    forecast: Forecast,
    period: Period,
    lost: u64,
    caught_up_at: Duration,
    /// Whether authentic work kept the workers behind through the end of the last period, and they still are.
    is_behind: bool,
    /// The rises for each round, in the last two periods that were taken whole. That of one in which the node held its own is 0.
    rises: [u64; 2],
    /// A period that begins earlier lacks a part of its packets.
    whole_from: Duration,
    /// Each with the time at which it is taken again.
    skipped: Vec<(u64, Duration)>,
}

impl Skipper {
    pub fn new(length: SlotLength) -> Self {
        let (period, lost, caught_up_at, is_behind, rises, whole_from, skipped) =
            Default::default();
        let forecast = Forecast::new(length);
        Self { forecast, period, lost, caught_up_at, is_behind, rises, whole_from, skipped }
    }

    pub fn set_length(&mut self, length: SlotLength) {
        if length != self.forecast.length() {
            self.forecast = Forecast::new(length);
        }
    }

    /// See [`Forecast::note_start`].
    pub fn note_start(&mut self, slot: u64, began: Duration, tip: u64) {
        self.forecast.note_start(slot, began, tip);
    }

    /// The slots whose packets should be dropped now.
    pub fn skipped(&self) -> SlotSet {
        let mut slots = SlotSet::default();
        self.skipped.iter().for_each(|&(slot, _)| slots.insert(slot));
        slots
    }

    /// Whether authentic work keeps the node behind, or has lately made it skip a slot.
    pub fn is_overloaded(&self) -> bool {
        self.is_behind || !self.skipped.is_empty()
    }

    /// Call it every few milliseconds while packets come. Returns the slots that it has just decided to skip.
    pub fn review(&mut self, reading: Reading, now: Duration) -> Vec<u64> {
        self.skipped.retain(|&(_, until)| now < until);
        let level = self.note(reading, now);
        let (upcoming, pace) = (self.forecast.take_upcoming(now), self.forecast.pace());
        // With one seat, a period thus runs from one slot's verdict to the next.
        if !upcoming.is_empty() && now >= self.period.began + pace.max(SHORTEST_PERIOD) * 3 / 4 {
            self.end_period(level, pace, now);
        }
        let Reading { backlog, room, .. } = reading;
        // A period that follows a skip begins with few fragments in its backlog, and rises less than others.
        let rise = self.rises[0].max(self.rises[1]);
        if !self.is_behind || self.rises.contains(&0) || backlog <= room / NEARLY_EMPTY_ONE_IN {
            return Vec::new();
        }
        let mut skipped = Vec::new();
        for Upcoming { slot, start } in upcoming {
            let rounds = (start + pace).saturating_sub(now).div_duration_f64(pace);
            if backlog + (rise as f64 * rounds) as u64 > room {
                self.skipped.push((slot, start + pace + LATE));
                self.whole_from = self.whole_from.max(start + pace * 2 / 3);
                skipped.push(slot);
            }
        }
        skipped
    }

    /// Returns the level.
    fn note(&mut self, reading: Reading, now: Duration) -> u64 {
        self.lost += reading.lost;
        let (level, period) = (self.lost + reading.backlog, &mut self.period);
        period.lowest_level = period.lowest_level.min(level);
        period.rise = period.rise.max(level - period.lowest_level);
        period.work.add(reading.work);
        if reading.backlog < CAUGHT_UP {
            (self.caught_up_at, self.is_behind, period.work) = (now, false, Work::default());
        }
        level
    }

    fn end_period(&mut self, level: u64, pace: Duration, now: Duration) {
        let work = self.period.work.halved();
        let next = Period { began: now, first_level: level, lowest_level: level, rise: 0, work };
        let period = std::mem::replace(&mut self.period, next);
        self.is_behind =
            now >= self.caught_up_at + pace.max(SHORTEST_PERIOD) / 2 && period.work.is_mostly_new();
        if period.began >= self.whole_from {
            let has_grown = self.is_behind && level > period.first_level;
            let rounds = (now - period.began).div_duration_f64(pace).max(1.0);
            let rise = if has_grown { (period.rise as f64 / rounds) as u64 } else { 0 };
            self.rises = [self.rises[1], rise];
        }
    }
}

#[cfg(test)]
mod tests;
