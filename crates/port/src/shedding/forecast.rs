//! Foretells which slots are about to begin, from when earlier ones did.
//!
//! A node that is behind reads a slot's first packet long after it came, and the tip may be off by many slots.
//! So each seat's next slots are counted on from the last one that it was seen to begin, at the pace that slots have lately had.

use std::time::Duration;

use keelway_types::SlotLength;

/// A slot is named this long before its start, since a worker that is short of CPU looks only now and then.
const LEAD: Duration = Duration::from_millis(30);
/// It is named earlier by this part of the time that was counted on, since the pace is not exact.
const DRIFT_ONE_IN: u32 = 32;
/// The pace is the median of so many rounds. One leader's four slots in a row can't move it.
const PACES: usize = 9;
/// After so many rounds without a start, a seat goes by any slot that begins.
const STALE_ROUNDS: u32 = 8;

/// Times are monotonic.
pub struct Forecast {
    length: SlotLength,
    seats: Vec<Option<Seat>>,
    /// The newest is last.
    paces: [Duration; PACES],
}

#[derive(Clone, Copy)]
struct Seat {
    /// The last slot that was seen to begin, and when its first packet came.
    slot: u64,
    began: Duration,
    /// How many of the seat's slots after that one have been named.
    named: u32,
}

/// A slot that is about to begin.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Upcoming {
    pub slot: u64,
    pub start: Duration,
}

impl Forecast {
    pub fn new(length: SlotLength) -> Self {
        let seats = vec![None; length.seats() as usize];
        Self { length, seats, paces: [length.duration(); PACES] }
    }

    pub fn length(&self) -> SlotLength {
        self.length
    }

    /// The time from one round to the next.
    pub fn pace(&self) -> Duration {
        let mut paces = self.paces;
        (*paces.select_nth_unstable(PACES / 2).1).max(Duration::from_millis(1))
    }

    /// For the first authentic packet of a slot. That is ignored if its leader sends out of turn: behind
    /// the seat's last slot, or ahead of both the forecast and the `tip`.
    pub fn note_start(&mut self, slot: u64, began: Duration, tip: u64) {
        let (pace, seats) = (self.pace(), self.length.seats());
        let (seat, mut named) = (&mut self.seats[(slot % seats) as usize], 0);
        let is_fresh = |it: &Seat| began < it.began + self.length.duration() * STALE_ROUNDS;
        if let Some(last) = seat.filter(is_fresh) {
            let rounds = u32::try_from(slot.saturating_sub(last.slot) / seats).unwrap_or(u32::MAX);
            let time = began.saturating_sub(last.began);
            if rounds == 0 || (rounds - 1 > time.div_duration_f32(pace) as u32 && slot > tip) {
                return;
            }
            self.paces.rotate_left(1);
            self.paces[PACES - 1] = time / rounds;
            named = last.named.saturating_sub(rounds);
        }
        *seat = Some(Seat { slot, began, named });
    }

    /// Names each slot once, just before its start. One that a stalled caller has missed is named while it still lasts.
    pub fn take_upcoming(&mut self, now: Duration) -> Vec<Upcoming> {
        let (pace, seats, mut upcoming) = (self.pace(), self.length.seats(), Vec::new());
        for seat in self.seats.iter_mut().flatten() {
            let time = now.saturating_sub(seat.began);
            let [passed, due] = [time, time + (time / DRIFT_ONE_IN).min(pace / 4) + LEAD]
                .map(|it| it.div_duration_f64(pace) as u32);
            upcoming.extend((passed.max(seat.named.saturating_add(1))..=due).map(|rounds| {
                let slot = seat.slot.saturating_add(u64::from(rounds) * seats);
                Upcoming { slot, start: seat.began + pace * rounds }
            }));
            // If the chain has fallen behind the forecast, its slots are named again when they are due.
            seat.named = due;
        }
        upcoming
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIP: u64 = 100;

    /// The slots that are named from one millisecond to another, with the time of each.
    fn named(forecast: &mut Forecast, from: u64, to: u64) -> Vec<(u64, u64)> {
        let at = |ms| forecast.take_upcoming(time(ms)).into_iter().map(move |it| (it.slot, ms));
        (from..to).step_by(10).flat_map(at).collect()
    }

    fn time(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    #[test]
    fn each_slot_is_named_once_just_before_its_start_whatever_a_leader_sends_out_of_turn() {
        let forecast = &mut Forecast::new(SlotLength::DEFAULT);
        for (slot, ms) in [(100, 0), (110, 50), (90, 60), (100, 70), (102, 80)] {
            forecast.note_start(slot, time(ms), TIP);
        }
        assert_eq!(named(forecast, 100, 1000), [(101, 360), (102, 750)]);
        forecast.note_start(101, time(410), TIP);
        assert_eq!(named(forecast, 1000, 1300), [(103, 1160)]);
    }

    #[test]
    fn seats_keep_their_own_delays() {
        let length = SlotLength::from_ms(200).unwrap().with_seats(2).unwrap();
        let forecast = &mut Forecast::new(length);
        [(100, 0), (101, 140)]
            .into_iter()
            .for_each(|it| forecast.note_start(it.0, time(it.1), TIP));
        assert_eq!(named(forecast, 150, 400), [(102, 170), (103, 310), (104, 360)]);
    }

    #[test]
    fn the_pace_follows_a_feed_that_catches_up_but_not_one_leaders_turn() {
        let mut forecast = Forecast::new(SlotLength::DEFAULT);
        let paces = [0, 1, 2, 3, 4, 6].map(|slot| {
            forecast.note_start(slot, time(100 * slot), TIP);
            forecast.pace().as_millis()
        });
        assert_eq!(paces, [400, 400, 400, 400, 400, 100]);
    }
}
