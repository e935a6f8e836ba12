//! When the node leads next, when it can be restarted, and whether its slots have landed.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use keelway_api::NodeStatus;
use keelway_api::proto::{OwnSlots, RestartGap};
use keelway_fragment::{PublicKey, Schedule};
use keelway_types::{Fate, Fates, Seats, SlotTiming};

use super::chain::SLOTS_REMEMBERED;

/// A restart and its catching up take seconds. The rest is a margin for one that goes wrong.
const RESTART_TIME: Duration = Duration::from_secs(120);
/// After its own slot, the node may still be the only one with that block.
const SPREAD_TIME: Duration = Duration::from_millis(4800);
/// How far ahead it looks for a gap between its own slots.
const LONGEST_WAIT: Duration = Duration::from_secs(1800);

/// The last search of the schedule, which can take milliseconds.
#[derive(Default)]
pub struct NextTurn {
    schedule: Weak<Schedule>,
    asked: Option<(PublicKey, u64)>,
    found: Option<u64>,
}

impl NextTurn {
    /// The first slot from `tip` on that `key` leads.
    pub fn of(&mut self, key: PublicKey, tip: u64, schedule: &Arc<Schedule>) -> Option<u64> {
        let holds = self.schedule.as_ptr() == Arc::as_ptr(schedule)
            && self.asked.is_some_and(|(asked, from)| asked == key && from <= tip)
            && self.found.is_none_or(|slot| tip <= slot);
        if !holds {
            let found = schedule.since(tip).iter().find(|it| *it.1 == key).map(|(slot, _)| slot);
            *self = Self { schedule: Arc::downgrade(schedule), asked: Some((key, tip)), found };
        }
        self.found
    }
}

/// Why a restart now could cost a block, if it could. `key` is the one that the node leads with.
/// `has_source` is [`Verdict::has_source`](crate::evidence::Verdict::has_source).
pub fn restart_risk(
    status: &NodeStatus,
    key: Option<PublicKey>,
    schedule: &Schedule,
    has_source: bool,
) -> Option<String> {
    let tip = status.window.unwrap_or_default().tip;
    let leads = |slot: &u64| key.is_some() && schedule.leader(*slot) == key.as_ref();
    let timing = paced_timing(status);
    let margin = timing.slots_covering(tip, RESTART_TIME);
    if let Some(slot) = status.next_own_slot.filter(|slot| slot.saturating_sub(tip) < margin) {
        Some(format!("it leads slot {slot} within two minutes"))
    } else if let Some(slot) = (timing.slot_before(tip, SPREAD_TIME)..tip).rfind(leads) {
        Some(format!("it has just led slot {slot}, and peers may still need its block"))
    } else if !has_source && status.gossip.as_ref().is_none_or(|it| it.validators_answering == 0) {
        Some("no peer could give it the blocks that it would miss".into())
    } else if key.is_some() && schedule.slots_left(tip) < margin {
        Some("unknown: the schedule does not cover the next two minutes".into())
    } else {
        None
    }
}

/// The first gap between the slots of `key` that is long enough for a restart, or else the longest.
pub fn restart_gap(status: &NodeStatus, key: PublicKey, schedule: &Schedule) -> Option<RestartGap> {
    let (tip, timing) = (status.window.unwrap_or_default().tip, paced_timing(status));
    let end =
        timing.slot_after(tip, LONGEST_WAIT).min(tip.saturating_add(schedule.slots_left(tip)));
    let own =
        (timing.slot_before(tip, SPREAD_TIME)..end).filter(|&it| schedule.leader(it) == Some(&key));
    let own = Vec::from_iter(own.chain([end]));
    let gaps = own.windows(2).filter_map(|pair| {
        let (last, end_slot) = (pair[0], pair[1]);
        let spread = timing.slots_covering(last, SPREAD_TIME);
        let is_short = timing
            .time_between((last + 1 + spread).clamp(tip.min(end_slot), end_slot), end_slot)
            < RESTART_TIME;
        // A short gap spends only a quarter of itself on that.
        let wait = if is_short { spread.min((end_slot - last) / 4) } else { spread };
        // A round's slots run side by side, so a gap is made of whole rounds.
        let first_slot = tip.max(timing.last_of_round(last + wait) + 1);
        let length = timing.time_between(first_slot, end_slot);
        let merit = if is_short { length } else { Duration::MAX };
        (!length.is_zero()).then_some((merit, RestartGap { first_slot, end_slot, is_short }))
    });
    // Of equal gaps it takes the first.
    gaps.rev().max_by_key(|(merit, _)| *merit).map(|(_, gap)| gap)
}

/// `parents` has the parent's slot of each recent block.
pub fn own_slots(
    key: PublicKey,
    tip: u64,
    schedule: &Schedule,
    parents: &BTreeMap<u64, u64>,
    seats: Seats,
) -> OwnSlots {
    let (fates, mut own) = (Fates::new(parents, seats), OwnSlots::default());
    let recent = tip.saturating_sub(SLOTS_REMEMBERED as u64)..tip;
    for slot in recent.filter(|&slot| schedule.leader(slot) == Some(&key)) {
        match fates.of(slot) {
            Some(Fate::Landed) => own.landed += 1,
            Some(Fate::Missed) => (own.missed, own.last_missed) = (own.missed + 1, Some(slot)),
            None => {}
        }
    }
    own
}

/// How long slots take by a node's status, which goes by the pace at which its host's tip has really moved.
pub fn paced_timing(status: &NodeStatus) -> SlotTiming {
    let steps = [&status.pace_ms_from_slot, &status.proposers_from_slot];
    SlotTiming::from_steps(steps.map(|it| it.clone().into_iter().collect())).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use keelway_api::proto::Window;

    use super::*;

    #[test]
    fn a_restart_is_safe_only_with_peers_and_away_from_the_nodes_own_slots() {
        let [me, other] = [1, 2].map(|byte| PublicKey([byte; 32]));
        let leader = |slot| (slot, if [1000, 3000].contains(&slot) { me } else { other });
        let (schedule, mut turn) =
            (Arc::new(Schedule::from_leaders((0..4000).map(leader))), NextTurn::default());
        let mut at = |tip, sources| {
            let status = NodeStatus {
                window: Some(Window { tip, ..Window::default() }),
                next_own_slot: turn.of(me, tip, &schedule),
                ..NodeStatus::default()
            };
            (
                status.next_own_slot,
                restart_risk(&status, Some(me), &schedule, sources > 0).is_none(),
            )
        };
        assert_eq!(at(10, 3), (Some(1000), true));
        assert_eq!(at(10, 0), (Some(1000), false));
        assert_eq!(at(900, 3), (Some(1000), false));
        assert_eq!(at(1005, 3), (Some(3000), false));
        assert_eq!(at(3500, 3), (None, true));
        assert_eq!(at(3900, 3), (None, false));
        assert_eq!(at(20, 3), (Some(1000), true));
    }

    #[test]
    fn the_gap_for_a_restart_is_the_first_long_one_or_else_the_longest() {
        let [me, other] = [1, 2].map(|byte| PublicKey([byte; 32]));
        let gap_at = |tip, leads: fn(u64) -> bool| {
            let leaders = (0..9000).map(|slot| (slot, if leads(slot) { me } else { other }));
            let status = NodeStatus {
                window: Some(Window { tip, ..Window::default() }),
                ..NodeStatus::default()
            };
            let gap = restart_gap(&status, me, &Schedule::from_leaders(leaders));
            gap.map(|it| (it.first_slot, it.end_slot, it.is_short))
        };
        assert_eq!(gap_at(90, |it| [100, 200, 600, 3000].contains(&it)), Some((213, 600, false)));
        assert_eq!(gap_at(1000, |it| it / 4 % 4 == 0), Some((1015, 1024, true)));
        assert_eq!(gap_at(1000, |it| it % 50 == 0 && it != 2000), Some((1963, 2050, true)));
        assert_eq!(gap_at(1000, |_| true), None);
    }

    /// Bug 12602.
    #[test]
    fn a_gap_among_seats_is_made_of_whole_rounds() {
        let [me, other] = [1, 2].map(|byte| PublicKey([byte; 32]));
        let gap_with_turns_every = |slots| {
            let leaders = (0..90_000).map(|it| (it, if it % slots == 2 { me } else { other }));
            let status = NodeStatus {
                window: Some(Window { tip: 1600, ..Window::default() }),
                proposers_from_slot: [(0, 16)].into(),
                ..NodeStatus::default()
            };
            let gap = restart_gap(&status, me, &Schedule::from_leaders(leaders));
            gap.map(|it| (it.first_slot, it.end_slot))
        };
        assert_eq!([4, 16, 48].map(gap_with_turns_every), [None, None, Some((1600, 1634))]);
    }

    #[test]
    fn the_margins_around_a_turn_are_times_at_any_slot_length() {
        let [me, other] = [1, 2].map(|byte| PublicKey([byte; 32]));
        let leader = |slot| (slot, if slot == 1000 { me } else { other });
        let schedule = Schedule::from_leaders((0..4000).map(leader));
        for (paces, last_safe, safe_again) in [
            (&[(0, 200)][..], 400, 1025),
            (&[(0, 2000)], 940, 1004),
            (&[(0, 400), (800, 100)], 550, 1049),
        ] {
            let is_safe = |tip| {
                let status = NodeStatus {
                    window: Some(Window { tip, ..Window::default() }),
                    next_own_slot: (tip <= 1000).then_some(1000),
                    pace_ms_from_slot: paces.iter().copied().collect(),
                    ..NodeStatus::default()
                };
                restart_risk(&status, Some(me), &schedule, true).is_none()
            };
            let tips = [last_safe, last_safe + 1, safe_again - 1, safe_again];
            assert_eq!(tips.map(is_safe), [true, false, false, true], "{paces:?}");
        }
    }
}
