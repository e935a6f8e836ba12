//! Holds the node's picture of the chain against those of the other members. Nothing here has a side effect.

use std::collections::BTreeSet;
use std::time::Duration;

use keelway_fragment::Schedule;
use keelway_peers::net::{ChainView, Heard, Tally, TipMotion};
use keelway_types::{Parameter, SlotTiming, Steps};

/// A node that is further ahead of most peers would lead its slots before their time.
const MOST_AHEAD: Duration = Duration::from_secs(4);

/// How the causes begin for which a node that most members contradict is not ready.
pub const OTHER_TIMING: &str = "most other members have another `";
/// Likewise.
pub const OTHER_LEADERS: &str = "most other members name other leaders";

/// What the node itself believes.
pub struct Own<'a> {
    pub tip: u64,
    pub motion: TipMotion,
    pub timing: &'a SlotTiming,
    /// The same at the pace that a host's tip really has.
    pub paced: &'a SlotTiming,
    pub schedule: &'a Schedule,
}

impl Own<'_> {
    /// What it tells peers. `set` is the timing of its settings.
    pub fn view(&self, set: &SlotTiming) -> ChainView {
        let steps = |parameter| {
            let steps = self.timing.steps(parameter);
            let last = steps.range(..=self.tip).rev().take(ChainView::MOST_STEPS);
            last.map(|(&slot, &value)| (slot, value)).collect()
        };
        let is_first_set = |it| value_at(self.timing, it, 0) == value_at(set, it, 0);
        let slots = (0..=self.tip).rev().take(ChainView::MOST_LEADERS);
        ChainView {
            tip: self.tip,
            motion: self.motion,
            steps: Parameter::ALL.map(steps),
            is_first_set: Parameter::ALL.map(is_first_set),
            leaders: slots.map(|slot| self.leader(slot)).collect(),
        }
    }

    /// Fails if most peers contradict the node about the seats, the slot length or the leaders.
    pub fn chain_verdict(&self, tally: &Tally) -> Result<(), String> {
        let is_contradicted = |it: &Parameter| tally.most(|peer| self.has_other(*it, &peer.view));
        if let Some(parameter) = Parameter::ALL.into_iter().find(is_contradicted) {
            let (name, own) = (parameter.name().replace('_', "-"), self.timing.length_at(self.tip));
            let own = parameter.of(own);
            Err(format!(
                "{OTHER_TIMING}{name}` than this node's {own}; give it the setting or the epoch with the change"
            ))
        } else if tally.most(|peer| self.has_other_leaders(&peer.view)) {
            Err(format!(
                "{OTHER_LEADERS}; give this node the epochs or the schedule that they have"
            ))
        } else {
            Ok(())
        }
    }

    /// Fails while most peers have moving tips that are far behind the node's.
    pub fn tip_verdict(&self, tally: &Tally) -> Result<(), String> {
        let is_current = |it: &Heard| it.view.motion == TipMotion::ByClock || !it.is_stale();
        match tally.most(|it| is_current(it) && self.is_far_ahead_of(it)) {
            true => Err(format!(
                "its tip, {}, is over {} s ahead of most other members'; check the clock, or what sets the tip",
                self.tip,
                MOST_AHEAD.as_secs()
            )),
            false => Ok(()),
        }
    }

    /// Whether the node would act on this view, if most peers had it.
    pub fn differs(&self, heard: &Heard, learned_up_to: u64) -> bool {
        let view = &heard.view;
        let lacks_step = |it| {
            let steps = steps_to_learn(view, it, learned_up_to);
            steps.into_iter().any(|(slot, value)| value_at(self.timing, it, slot) != value)
        };
        Parameter::ALL.into_iter().any(|it| self.has_other(it, view) || lacks_step(it))
            || self.has_other_leaders(view)
            || self.is_far_ahead_of(heard)
    }

    /// Both are taken at the peer's tip, since the node's own may be wrong for that very reason.
    fn has_other(&self, parameter: Parameter, view: &ChainView) -> bool {
        said_at(view, parameter, view.tip) != Some(value_at(self.timing, parameter, view.tip))
    }

    fn has_other_leaders(&self, view: &ChainView) -> bool {
        let mut pairs = (0..=view.tip).rev().zip(&view.leaders);
        pairs.any(|(slot, theirs)| self.leader(slot).zip(*theirs).is_some_and(|(a, b)| a != b))
    }

    fn is_far_ahead_of(&self, Heard { view, age, .. }: &Heard) -> bool {
        // The peer may have been at the very end of its slot.
        let next_round = self.paced.last_of_round(view.tip).saturating_add(1);
        view.motion != TipMotion::Stands
            && self.paced.time_between(next_round, self.tip) >= MOST_AHEAD + *age
    }

    fn leader(&self, slot: u64) -> Option<[u8; 8]> {
        self.schedule.leader(slot)?.0.first_chunk().copied()
    }
}

/// The highest slot that most peers have reached.
pub fn reached_by_most(tally: &Tally) -> Option<u64> {
    let tips = tally.heard.iter().map(|it| it.view.tip);
    tips.filter(|&tip| tally.most(|it| it.view.tip >= tip)).max()
}

/// The `learned` changes, with those up to the slot `last` that most peers have and the node lacks, and without
/// those that most peers deny. `timing_with` gives the node's timing for a set of learned changes.
pub fn learn(
    mut learned: [Steps; 2],
    tally: &Tally,
    last: u64,
    timing_with: impl Fn(&[Steps; 2]) -> SlotTiming,
) -> [Steps; 2] {
    for parameter in Parameter::ALL {
        let place = parameter as usize;
        learned[place].retain(|&slot, &mut value| {
            !tally.most(|it| said_at(&it.view, parameter, slot).is_some_and(|said| said != value))
        });
        let steps_of = |it: &Heard| steps_to_learn(&it.view, parameter, last);
        let mut timing = timing_with(&learned);
        for (slot, value) in BTreeSet::from_iter(tally.heard.iter().flat_map(steps_of)) {
            let is_said = |it: &Heard| teaches(&it.view, parameter, slot) == Some(value);
            if value_at(&timing, parameter, slot) != value && tally.most(is_said) {
                let mut more = learned.clone();
                more[place].insert(slot, value);
                // The node's settings and epochs win where they name a value.
                let with_it = timing_with(&more);
                if value_at(&with_it, parameter, slot) == value {
                    (learned, timing) = (more, with_it);
                }
            }
        }
    }
    learned
}

fn steps_to_learn(view: &ChainView, parameter: Parameter, last: u64) -> Vec<(u64, u64)> {
    let slots = view.steps[parameter as usize].range(..=last).map(|(&slot, _)| slot);
    slots.filter_map(|slot| Some((slot, teaches(view, parameter, slot)?))).collect()
}

/// The peer's change at `slot`. The value with which its settings begin is no change.
fn teaches(view: &ChainView, parameter: Parameter, slot: u64) -> Option<u64> {
    let value = view.steps[parameter as usize].get(&slot).copied();
    value.filter(|_| slot > 0 || !view.is_first_set[parameter as usize])
}

fn said_at(view: &ChainView, parameter: Parameter, slot: u64) -> Option<u64> {
    let last = view.steps[parameter as usize].range(..=slot).next_back();
    last.map(|(_, &value)| value).filter(|_| slot <= view.tip)
}

fn value_at(timing: &SlotTiming, parameter: Parameter, slot: u64) -> u64 {
    parameter.of(timing.length_at(slot))
}

#[cfg(test)]
mod tests;
