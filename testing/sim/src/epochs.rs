//! The schedule comes in two epochs, and in the storm a node may have only one of them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::Schedule;
use keelway_types::SlotLength;
use parking_lot::Mutex;
use rand::Rng;

use crate::Scenario;
use crate::outage::OutageKind;
use crate::scenario::{FIRST_SLOT, pick};
use crate::world::Moment;

#[derive(Clone, Debug)]
pub(crate) struct Epochs {
    /// The first slot of the new epoch.
    pub boundary: u64,
    /// Node 0 is stopped for these slots, and comes back without the old epoch.
    pub stop: Range<u64>,
}

impl Epochs {
    /// Where the chain halts, the epoch ends just before. Its last slots then end for a node that
    /// missed them while they are still in the window.
    pub fn new(scenario: &Scenario, rng: &mut impl Rng) -> Self {
        let halt = scenario.outage.as_ref().filter(|outage| outage.kind == OutageKind::Halt);
        let boundary = match halt {
            Some(halt) => halt.slots.start - rng.random_range(1..4),
            None => rng.random_range(FIRST_SLOT + 2..scenario.storm_ends - 2),
        };
        Self { boundary, stop: boundary - rng.random_range(1..6)..boundary }
    }
}

/// What one run of a node has loaded. Clones share it, so a fetch that is running sees each change.
#[derive(Clone)]
pub(crate) struct Loaded(Arc<Mutex<State>>);

struct State {
    schedule: Arc<Schedule>,
    /// The slots whose leaders this run has known at some time.
    ever_known: Range<u64>,
    /// When the operator adds the epoch that is missing.
    completed_at: Duration,
    /// Whether it lets go of the old epoch once that has left the window.
    forgets: bool,
}

impl Loaded {
    pub fn at_start(node: usize, at: &mut Moment<'_>) -> Self {
        let (scenario, tip) = (at.scenario, at.scenario.tip(at.now));
        let rng = &mut scenario.seed.rng("epochs", at.now.as_millis() as u64 * 64 + node as u64);
        let epochs = scenario.epochs.as_ref().filter(|_| tip < scenario.storm_ends);
        let (known, completed_at) = match epochs {
            Some(it) if tip >= it.boundary && (node == 0 && tip == it.stop.end || rng.random()) => {
                at.tally.note("start without the old epoch");
                (
                    it.boundary..u64::MAX,
                    at.now + SlotLength::DEFAULT.time_of(pick(rng, &[1, 6, 30, 1000])),
                )
            }
            Some(it) if tip < it.boundary && rng.random_ratio(1, 3) => {
                at.tally.note("start without the new epoch");
                (0..it.boundary, scenario.start_of(it.boundary + rng.random_range(0..8) - 2))
            }
            _ => (0..u64::MAX, Duration::MAX),
        };
        let (schedule, forgets) = (part(&known, at), epochs.is_some() && rng.random());
        crate::trace(node, at.now, format_args!("starts with {schedule:?}"));
        Self(Arc::new(Mutex::new(State { schedule, ever_known: known, completed_at, forgets })))
    }

    pub fn get(&self) -> Arc<Schedule> {
        self.0.lock().schedule.clone()
    }

    /// Whether this run has ever had the key to check the slot's sets with.
    pub fn has_known(&self, slot: u64) -> bool {
        self.0.lock().ever_known.contains(&slot)
    }

    /// Makes the change that is due. The calm has both epochs.
    pub fn reload(&self, node: usize, window_first: u64, at: &mut Moment<'_>) {
        let (state, Some(epochs)) = (&mut *self.0.lock(), &at.scenario.epochs) else { return };
        let is_calm = at.scenario.tip(at.now) >= at.scenario.storm_ends;
        let is_whole = Arc::ptr_eq(&state.schedule, &at.truth.schedule);
        if !is_whole && (is_calm || at.now >= state.completed_at) {
            at.tally.note("epoch loaded");
            (state.schedule, state.ever_known) = (at.truth.schedule.clone(), 0..u64::MAX);
            state.completed_at = Duration::MAX;
        } else if is_whole && !is_calm && state.forgets && window_first >= epochs.boundary {
            at.tally.note("old epoch let go");
            state.schedule = part(&(epochs.boundary..u64::MAX), at);
        } else {
            return;
        }
        crate::trace(node, at.now, format_args!("now has {:?}", state.schedule));
    }
}

fn part(slots: &Range<u64>, at: &Moment<'_>) -> Arc<Schedule> {
    if *slots == (0..u64::MAX) {
        return at.truth.schedule.clone();
    }
    let leaders = at.truth.schedule.iter().filter(|(slot, _)| slots.contains(slot));
    Arc::new(Schedule::from_leaders(leaders.map(|(slot, leader)| (slot, *leader))))
}
