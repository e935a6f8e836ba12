//! Notices a chain that runs on outside the window, as it does if the clock or the host's tip is wrong.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_fragment::{PublicKey, Schedule};
use keelway_types::Now;

use super::{LEADER_RUN_ROUNDS, MOST_SLOTS_COUNTED, WindowTracker};
use crate::progress::reached_by_a_third_and;

/// Shares are taken over so many rounds on either side, so that one turn is a small part of them.
const SHARE_ROUNDS: u64 = 256;
/// A chain counts as running once it has risen for this long, so that a burst of late slots shows nothing.
const LEAST_RISE: Duration = Duration::from_secs(2);
/// It has stopped once it has stood for this long, and for the turns of three absent leaders.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const LONGEST_PAUSE_ROUNDS: u32 = 12;

/// What leaders have signed on one side of the window.
#[derive(Clone, Debug, Default)]
pub(super) struct Outside {
    newest: BTreeMap<PublicKey, u64>,
    rise: Option<Rise>,
}

/// The rise of the slot that leaders of over a third of the slots have reached.
#[derive(Clone, Copy, Debug)]
struct Rise {
    reached: u64,
    /// The monotonic time since which it has had no long pause.
    since: Duration,
    /// The slot that last raised it, and when.
    last: (u64, Duration),
}

impl WindowTracker {
    /// Notes that an authentic fragment has come for a slot that is beyond the window.
    pub fn note_early_fragment(&mut self, slot: u64, schedule: &Schedule, now: Now) {
        self.note_outside(slot, true, schedule, now);
    }

    pub(super) fn note_outside(
        &mut self,
        slot: u64,
        is_ahead: bool,
        schedule: &Schedule,
        now: Now,
    ) {
        // Anyone can send a logged block's packets again.
        let Some(&leader) = schedule.leader(slot).filter(|_| slot > self.chain_tip) else { return };
        let (seats, pause) = (self.seats_at(slot), self.longest_pause(slot));
        let reach = MOST_SLOTS_COUNTED.min(SHARE_ROUNDS * seats);
        let Outside { newest, rise } = &mut self.outside[usize::from(is_ahead)];
        if newest.get(&leader) >= Some(&slot) {
            return;
        }
        newest.insert(leader, slot);
        let around = slot.saturating_sub(reach)..=slot.saturating_add(reach);
        let mut signed = Vec::from_iter(newest.values().copied());
        signed.sort_unstable_by(|a, b| b.cmp(a));
        // Those slots are no whole number of cycles, so a leader of just a third may have a turn more.
        let turn = LEADER_RUN_ROUNDS * seats;
        let reached = reached_by_a_third_and(turn, signed.into_iter(), schedule, around);
        if let Some(reached) = reached.filter(|&it| rise.is_none_or(|old| it > old.reached)) {
            let unbroken = rise.filter(|it| now.monotonic < it.last.1 + pause);
            let since = unbroken.map_or(now.monotonic, |it| it.since);
            *rise = Some(Rise { reached, since, last: (slot, now.monotonic) });
            newest.retain(|_, slot| *slot >= reached.saturating_sub(reach));
        }
    }

    /// The chain's slot, while leaders of over a third of the slots sign ever newer ones that the window shuts out.
    pub fn chain_outside_window(&mut self, now: Now) -> Option<u64> {
        let is_running = |it: &Rise| {
            it.last.1 >= it.since + LEAST_RISE
                && now.monotonic < it.last.1 + self.longest_pause(it.last.0)
        };
        let [behind, ahead] = self.outside.each_ref().map(|it| it.rise.filter(is_running));
        let [behind, ahead] = [behind, ahead].map(|it| Some(self.by_pace(Some(it?.last), now)));
        behind.or(ahead)?;
        let window = self.window(now);
        behind.filter(|&slot| slot < window.first).or(ahead.filter(|&slot| slot > window.last))
    }

    fn longest_pause(&self, slot: u64) -> Duration {
        LONGEST_PAUSE.max(self.timing.length_at(slot).duration() * LONGEST_PAUSE_ROUNDS)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use keelway_types::{TipSource, WindowSettings};

    use super::*;

    const SLOT: Duration = Duration::from_millis(400);

    /// Six keys take turns of two slots. The clock is at slot `tip` when the chain is at slot 1,000.
    struct Rig {
        tracker: WindowTracker,
        schedule: Schedule,
        tip: u32,
    }

    impl Rig {
        fn new(tip: u32) -> Self {
            let leaders = (0..3000).map(|slot| (slot, PublicKey([(slot / 2 % 6) as u8; 32])));
            let source = TipSource::Clock { genesis_unix: Duration::ZERO };
            let now = Now { monotonic: Duration::ZERO, unix: SLOT * tip };
            let tracker = WindowTracker::new(WindowSettings::default(), source, now);
            Self { tracker, schedule: Schedule::from_leaders(leaders), tip }
        }

        fn time_of(&self, slot: u32) -> Now {
            Now { monotonic: SLOT * (slot - 1000), unix: SLOT * (self.tip + slot - 1000) }
        }

        fn hear(&mut self, slots: Range<u32>, signers: Range<u32>) {
            for slot in slots.filter(|slot| signers.contains(&(slot / 2 % 6))) {
                let now = self.time_of(slot);
                match self.tip > 1000 {
                    true => self.tracker.note_old_fragment(slot.into(), &self.schedule, now),
                    false => self.tracker.note_early_fragment(slot.into(), &self.schedule, now),
                }
            }
        }

        fn verdict_at(&mut self, slot: u32) -> Option<u64> {
            self.tracker.chain_outside_window(self.time_of(slot))
        }
    }

    /// Bug 10460.
    #[test]
    fn a_chain_on_either_side_of_the_window_shows_until_it_halts_or_the_clock_is_right() {
        for tip in [1175, 977] {
            let mut rig = Rig::new(tip);
            rig.hear(1000..1020, 0..6);
            assert_eq!(rig.verdict_at(1020), Some(1020));
            rig.tip = 1000;
            assert_eq!(rig.verdict_at(1020), None);
            rig.tip = tip;
            assert_eq!([1025, 1040].map(|it| rig.verdict_at(it)), [Some(1025), None]);
        }
    }

    /// Bug 13405.
    #[test]
    fn a_leader_of_just_a_third_shows_nothing_however_long_its_turns_are() {
        for turn in 1..=8 {
            let mut rig = Rig::new(977);
            let leaders = (0..3000).map(|slot| (slot, PublicKey([(slot / turn % 3) as u8; 32])));
            rig.schedule = Schedule::from_leaders(leaders);
            for slot in (1000..1200).filter(|&slot| u64::from(slot) / turn % 3 == 0) {
                let now = rig.time_of(slot);
                rig.tracker.note_early_fragment(slot.into(), &rig.schedule, now);
                assert!(rig.tracker.outside[1].rise.is_none(), "slot {slot}, turns of {turn}");
            }
        }
    }

    #[test]
    fn few_leaders_one_burst_and_logged_slots_show_nothing() {
        let mut few = Rig::new(1175);
        few.hear(1000..1060, 0..1);
        assert_eq!(few.verdict_at(1060), None);

        let mut burst = Rig::new(1175);
        let now = burst.time_of(1000);
        (900..1000).for_each(|slot| burst.tracker.note_old_fragment(slot, &burst.schedule, now));
        assert_eq!(burst.verdict_at(1001), None);

        let mut replayed = Rig::new(1175);
        replayed.tracker.chain_tip = 1100;
        replayed.hear(1000..1060, 0..6);
        assert_eq!(replayed.verdict_at(1060), None);
    }
}
