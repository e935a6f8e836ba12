//! Seeded runs of a node whose tip comes from an RPC. See journal/what-bears-out-a-tip.md.
//!
//! The RPC lags, leads, stalls, crawls, answers late, comes and goes. Any share of the leaders is heard,
//! some sign early, the feed breaks, the node restarts and the slot length changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{PublicKey, Root, Schedule};
use keelway_intake::Load;
use keelway_ledger::{Ledger, Pipeline};
use keelway_sequencer::WindowTracker;
use keelway_types::{Event, Now, Record, SlotLength, SlotTiming, TipSource, WindowSettings};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::missed::after;
use crate::rig::*;

const FIRST_SLOT: u64 = 5000;
const LEADERS: u8 = 40;
const STEP: Duration = Duration::from_millis(200);
const POLL_EVERY: Duration = Duration::from_millis(400);
/// Long enough for a first tip's trial to end.
const WARM_UP: Duration = Duration::from_secs(100);
const FAULTS: Duration = Duration::from_secs(200);
/// A window for a slot's timer, and as much again for the leaders to be heard.
const CALM: Duration = Duration::from_secs(130);
/// Seeds that have each found a fault.
const ONCE_FAILED: [u64; 9] = [30, 34, 54, 142, 187, 202, 392, 695, 1429];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rpc {
    Sound,
    Down,
    /// It makes so many tenths of the chain's slots, and keeps the lag that it had.
    AtPace(u32),
    /// Its replies are right, but take 3 s.
    Slow,
    Ahead(u64),
}

#[derive(Clone, Copy, Debug)]
struct Phase {
    time: Duration,
    rpc: Rpc,
    has_feed: bool,
    restarts: bool,
}

#[derive(Clone, Debug)]
struct Plan {
    /// The slot lengths of the node's settings, and the chain's real ones.
    set: SlotTiming,
    real: SlotTiming,
    /// The first so many leaders are heard, and the last so many sign as early as the window lets them.
    heard: u8,
    early: u8,
    is_member: bool,
    /// How far the chain's own clock is behind.
    clock_error: Duration,
    phases: Vec<Phase>,
}

fn timing(changes: &[&str]) -> SlotTiming {
    SlotTiming::new(changes.iter().map(|it| it.parse().unwrap())).unwrap()
}

fn phase(seconds: u64, rpc: Rpc, has_feed: bool) -> Phase {
    Phase { time: Duration::from_secs(seconds), rpc, has_feed, restarts: false }
}

impl Plan {
    fn calm(heard: u8) -> Self {
        let (set, real) = Default::default();
        let phases = vec![phase(WARM_UP.as_secs(), Rpc::Sound, true)];
        Self { set, real, heard, early: 0, is_member: false, clock_error: Duration::ZERO, phases }
    }

    fn then(mut self, phase: Phase) -> Self {
        self.phases.push(phase);
        self
    }

    fn random(rng: &mut ChaCha8Rng) -> Self {
        let mut plan = Self::calm(*[1, 2, 4, 10, 20, 38].choose(rng).unwrap());
        (plan.early, plan.is_member) = (rng.random_range(0..3), rng.random());
        let lengths: [(&[&str], &[&str]); 5] = [
            (&["400"], &["400"]),
            (&["200"], &["400"]),
            (&["400", "200@5400"], &["400", "200@5400"]),
            (&["200", "400@5800"], &["200", "400@5800"]),
            (&["400"], &["200"]),
        ];
        // Nothing but the RPC shows a faster pace until a block has come.
        let choices = if plan.heard >= 10 { &lengths[..] } else { &lengths[..4] };
        let (set, real) = choices.choose(rng).unwrap();
        (plan.set, plan.real) = (timing(set), timing(real));
        // No node can tell an RPC that leads from a sound one, if most leaders that it hears sign along.
        let may_lead = plan.early == 0 || plan.heard >= 10;
        let mut time = Duration::ZERO;
        if may_lead && rng.random_ratio(1, 4) {
            plan.phases.insert(0, phase(rng.random_range(2..90), Rpc::Ahead(600), true));
        }
        while time < FAULTS {
            let rpc = match rng.random_range(0..8) {
                0 => Rpc::Sound,
                1 => Rpc::Down,
                2 => Rpc::Slow,
                3 if may_lead => Rpc::Ahead(*[10, 100, 600].choose(rng).unwrap()),
                4 | 5 => Rpc::AtPace(10),
                _ => Rpc::AtPace(rng.random_range(0..10)),
            };
            let next = phase(rng.random_range(2..70), rpc, rng.random_ratio(2, 3));
            plan.phases.push(Phase { restarts: rng.random_ratio(1, 6), ..next });
            time += next.time;
        }
        plan
    }
}

struct Run {
    plan: Plan,
    rig: Rig,
    tracker: WindowTracker,
    schedule: Schedule,
    /// Since slot 0.
    time: Duration,
    rpc_lag: Duration,
    next_poll: Duration,
    next_slot: u64,
    sent: BTreeMap<u64, Root>,
    read: usize,
    ended: BTreeSet<u64>,
}

impl Run {
    fn new(plan: Plan, rng: &mut ChaCha8Rng) -> Self {
        let turns =
            Vec::from_iter((0..5000).map(|_| PublicKey([rng.random_range(0..LEADERS); 32])));
        let schedule = Schedule::from_leaders((0..20_000).map(|it| (it, turns[it as usize / 4])));
        let mut run = Self {
            time: plan.real.start_of(FIRST_SLOT),
            plan,
            rig: Rig::new(),
            tracker: crate::missed::tracker(TipSource::AwaitingHost),
            schedule,
            rpc_lag: Duration::ZERO,
            next_poll: Duration::ZERO,
            next_slot: FIRST_SLOT + 1,
            sent: BTreeMap::new(),
            read: 0,
            ended: BTreeSet::new(),
        };
        run.start(None);
        run
    }

    fn now(&self) -> Now {
        Now { monotonic: self.time, unix: self.time }
    }

    fn chain_slot(&self) -> u64 {
        self.plan.real.slot_at(self.time)
    }

    fn start(&mut self, pace: Option<SlotLength>) {
        let now = self.now();
        self.tracker = WindowTracker::new(WindowSettings::default(), TipSource::AwaitingHost, now)
            .with_timing(self.plan.set.clone())
            .with_host_pace(pace);
        self.tracker.doubt_tips(self.plan.is_member);
        let rig = &mut self.rig;
        rig.disk.power_loss();
        let (disk, settings) = (rig.disk.clone(), ledger_settings(&rig.setup, rig.disk.steps()));
        let mut ledger =
            Ledger::start(Arc::new(disk), settings, &mut self.tracker, &self.schedule, now)
                .unwrap();
        // Only the tracker has many leaders. One key signs all blocks.
        let owners = owner_settings(&rig.setup);
        let signed_by = owners.schedule.clone();
        ledger.follow_schedule(move || signed_by.clone());
        (rig.pipeline, rig.now) = (Pipeline::new(owners, ledger), now);
        rig.commit();
    }

    fn poll(&mut self, rpc: Rpc) {
        self.rpc_lag = match rpc {
            Rpc::AtPace(tenths) => self.rpc_lag + STEP * (10 - tenths) / 10,
            Rpc::Down => self.rpc_lag,
            _ => Duration::ZERO,
        };
        if rpc == Rpc::Down || self.time < self.next_poll {
            return;
        }
        let age = if rpc == Rpc::Slow { Duration::from_secs(3) } else { Duration::ZERO };
        let lead = if let Rpc::Ahead(slots) = rpc { slots } else { 0 };
        let (made, now) = (self.time - self.rpc_lag - age, self.now());
        let slot = self.plan.real.slot_at(made) + lead;
        self.next_poll = self.time + age + POLL_EVERY;
        if self.tracker.refuse_far_tip(slot, now).is_none() {
            self.tracker.offer_tip_of_age(slot, age, now);
            self.tracker.date_tip(slot, made - self.plan.clock_error, now);
        }
    }

    fn send(&mut self, slot: u64) {
        let parent_id = self.sent.get(&(slot - 1)).copied().unwrap_or([1; 32]);
        let set = &block_on(slot, &[SMALL], parent_id, 0)[0];
        self.sent.insert(slot, set.root);
        self.rig.feed(set.data(), Load::Normal);
    }

    fn leader(&self, slot: u64) -> u8 {
        self.schedule.leader(slot).unwrap().0[0]
    }

    fn step(&mut self, phase: Phase) -> Result<(), String> {
        self.time += STEP;
        self.rig.pass(STEP);
        self.rig.now = self.now();
        self.poll(phase.rpc);
        let (chain, now) = (self.chain_slot(), self.now());
        let window = self.tracker.window(now);
        self.rig.pipeline.worker.window = window;
        let live_start = window.tip.min(window.next_block_from);
        if self.plan.early == 0 && live_start > chain + 1 {
            return Err(format!("at slot {chain}, a live call starts at {live_start}"));
        }
        for slot in std::mem::replace(&mut self.next_slot, chain + 1)..=chain {
            if phase.has_feed && self.leader(slot) < self.plan.heard {
                if !(window.first..=window.last).contains(&slot) {
                    return Err(format!("slot {slot} is refused by {window:?}"));
                }
                self.send(slot);
            }
        }
        for slot in (chain..=window.last.min(chain + 700)).filter(|_| phase.has_feed) {
            if (LEADERS - self.plan.early..LEADERS).contains(&self.leader(slot))
                && !self.sent.contains_key(&slot)
            {
                self.send(slot);
            }
        }
        let books = &mut self.rig.pipeline.books;
        books.tick(self.tracker.for_tick(books.sequencer(), &self.schedule, now), now);
        self.rig.commit();
        for logged in &self.rig.logged[std::mem::replace(&mut self.read, self.rig.logged.len())..] {
            match logged.record {
                Record::Event { event: Event::Gap { end, .. }, .. } if end > chain + 1 => {
                    return Err(format!("at slot {chain}, a gap ends at {end}: {window:?}"));
                }
                Record::Event { event: Event::Gap { start, end }, .. } => {
                    self.ended.extend(start..end)
                }
                Record::Event { event: Event::Block { slot, .. }, .. } => {
                    _ = self.ended.insert(slot)
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn go_through(&mut self, phase: Phase) -> Result<(), String> {
        if phase.restarts {
            self.start(self.tracker.fastest_pace());
            self.next_poll = self.time;
        }
        (0..phase.time.div_duration_f32(STEP) as u32).try_for_each(|_| self.step(phase))
    }

    fn finish(&mut self) -> Result<(), String> {
        self.plan.phases.clone().into_iter().try_for_each(|phase| self.go_through(phase))?;
        let passed = self.chain_slot();
        self.go_through(phase(CALM.as_secs(), Rpc::Sound, true))?;
        self.check_ended_below(passed)
    }

    fn check_ended_below(&self, passed: u64) -> Result<(), String> {
        let floor = self.rig.pipeline.books.sequencer().floor().unwrap();
        let owed = self.sent.range(..passed).flat_map(|(&slot, _)| [slot - 1, slot]);
        match owed.filter(|&slot| slot >= floor).find(|slot| !self.ended.contains(slot)) {
            Some(slot) => Err(format!("slot {slot} has not ended by slot {}", self.chain_slot())),
            None => Ok(()),
        }
    }
}

#[track_caller]
fn check(plan: Plan) -> Run {
    let mut run = Run::new(plan, &mut rng(0));
    run.finish().unwrap();
    run
}

#[test]
fn no_rpc_costs_a_block_or_ends_a_coming_slot_and_each_owed_slot_ends() {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let (first, seeds) = (number("FIRST_SEED", 0), number("SEEDS", 24));
    let failures = (first..first + seeds).chain(ONCE_FAILED).filter_map(|seed| {
        let rng = &mut rng(seed);
        let mut run = Run::new(Plan::random(rng), rng);
        let why = run.finish().err()?;
        let time = run.time - run.plan.real.start_of(FIRST_SLOT);
        Some(format!("seed {seed}, after {time:?}: {why}\n{:?}", run.plan))
    });
    let failures = Vec::from_iter(failures);
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

#[test]
fn owed_slots_end_however_few_leaders_are_heard_and_two_move_the_windows_tail() {
    for heard in [1, 2, 10] {
        let mut run = check(Plan::calm(heard).then(phase(400, Rpc::Sound, true)));
        let window = run.tracker.window(run.now());
        assert!(heard == 1 || window.first > FIRST_SLOT, "{window:?}");
        assert!(heard == 1 || window.last == window.held_above, "{window:?}");
    }
}

#[test]
fn an_rpc_that_falls_behind_during_a_break_costs_no_later_block() {
    let plan = Plan::calm(38).then(phase(60, Rpc::Sound, true));
    check(plan.then(phase(32, Rpc::AtPace(4), false)).then(phase(80, Rpc::AtPace(10), true)));
}

#[test]
fn an_rpc_that_slows_down_does_not_slow_the_measured_pace() {
    for afterwards in [Rpc::Down, Rpc::AtPace(5)] {
        let plan = Plan { real: timing(&["200"]), is_member: true, ..Plan::calm(38) };
        check(plan.then(phase(10, Rpc::AtPace(5), true)).then(phase(45, afterwards, true)));
    }
}

#[test]
fn an_rpcs_slow_spells_delay_no_gap_where_few_leaders_are_heard() {
    let mut run = Run::new(Plan::calm(38), &mut rng(0));
    // One turn in four is heard, and each leader has one in four minutes.
    let leader = |turn: u64| PublicKey([(turn % 4 * 64 + turn / 4 % 38) as u8; 32]);
    run.schedule = Schedule::from_leaders((0..20_000).map(|it| (it, leader(it / 4))));
    for second in 0..330 {
        let rpc = if second % 50 < 36 { Rpc::Sound } else { Rpc::AtPace(5) };
        run.go_through(phase(1, rpc, true)).unwrap();
        // A timer starts once the RPC has passed its slot, which takes up to 7 s.
        let due = run.plan.real.slot_at(run.time - Duration::from_secs(62 + 7));
        run.check_ended_below(due).unwrap();
    }
}

#[test]
fn a_clock_that_has_jumped_ahead_sets_no_live_start() {
    let clock = TipSource::Clock { genesis_unix: Duration::ZERO };
    let mut tracker = crate::missed::tracker(clock);
    let mut next_block_at = |slots, clock| tracker.window(after(slots, clock)).next_block_from;
    assert_eq!([next_block_at(0, 1000), next_block_at(5, 1005)], [u64::MAX; 2]);
    assert_eq!(next_block_at(6, 2506), 1);
}

/// A member whose chain's clock is half an hour slow.
fn with_slow_chain_clock(plan: Plan) -> Run {
    let plan = Plan { is_member: true, clock_error: Duration::from_secs(1800), ..plan };
    Run::new(plan, &mut rng(0))
}

#[test]
fn a_slow_chain_clock_opens_no_slot_while_blocks_come_on_time() {
    let mut run = with_slow_chain_clock(Plan { early: 2, ..Plan::calm(38) });
    for _ in 0..200 {
        run.step(phase(0, Rpc::Sound, true)).unwrap();
        let window = run.tracker.window(run.now());
        assert_eq!(window.last, window.held_above);
    }
}

#[test]
fn a_flood_closes_what_a_slow_chain_clock_has_opened_on_an_idle_chain() {
    let mut run = with_slow_chain_clock(Plan::calm(0));
    run.go_through(phase(10, Rpc::Sound, true)).unwrap();
    assert!(run.tracker.window(run.now()).last > FIRST_SLOT + 4500);
    let turns = Vec::from_iter((6000..9500).filter(|&slot| run.leader(slot) < 3));
    turns.into_iter().for_each(|slot| run.send(slot));
    run.go_through(phase(1, Rpc::Sound, true)).unwrap();
    let window = run.tracker.window(run.now());
    assert_eq!(window.last, window.held_above);
}

#[test]
fn early_signers_cannot_push_the_window_past_its_trial() {
    let clock_error = Duration::from_secs(6);
    for (is_member, reach) in [(false, 2048), (true, 20)] {
        let mut run = Run::new(Plan { is_member, clock_error, ..Plan::calm(30) }, &mut rng(0));
        for _ in 0..600 {
            run.step(phase(0, Rpc::Sound, true)).unwrap();
            let window = run.tracker.window(run.now());
            assert!(window.last <= window.held_above + reach, "{window:?}");
            let furthest = (0..=window.last).rfind(|&slot| run.leader(slot) >= 30).unwrap();
            if !run.sent.contains_key(&furthest) {
                run.send(furthest);
            }
        }
    }
}

#[test]
fn a_sound_rpc_is_not_called_far_ahead_however_rare_the_turns() {
    for heard in [1, 2, 4] {
        let mut run = Run::new(Plan::calm(heard), &mut rng(0));
        for _ in 0..4000 {
            run.step(phase(0, Rpc::Sound, true)).unwrap();
            assert_eq!(run.tracker.refuse_far_tip(run.chain_slot(), run.now()), None);
        }
    }
}
