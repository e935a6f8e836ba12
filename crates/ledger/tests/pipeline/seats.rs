//! Sixteen proposers, each with a block every 50 ms.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{
    BlockEncoder, BlockPlan, END_OF_BLOCK, Keypair, Root, Schedule, Shape, encode_set,
};
use keelway_sequencer::{SlotStatus, WindowTracker};
use keelway_types::{
    Event, MemoryLimits, Now, SLOT_ROWS, SlotSet, SlotTiming, TipSource, Window, WindowSettings,
};

use crate::rig::*;

const SEATS: u64 = 16;
const ROUND: Duration = Duration::from_millis(50);
const FIRST_ROUND: u64 = 2_000;
const SINGLE: Shape = Shape { k: 1, m: 1 };

struct Chain {
    rig: Rig,
    keys: Vec<Keypair>,
    leader: fn(u64) -> u64,
    schedule: Arc<Schedule>,
    tracker: WindowTracker,
    /// Each seat's last block.
    heads: Vec<(u64, Root)>,
}

impl Chain {
    fn new(memory: MemoryLimits, window: WindowSettings) -> Self {
        Self::with_leaders(memory, window, |slot| slot % SEATS)
    }

    /// `leader` gives the number of each slot's key.
    fn with_leaders(memory: MemoryLimits, window: WindowSettings, leader: fn(u64) -> u64) -> Self {
        let count = (0..100_000).map(leader).max().unwrap() as u16 + 1;
        let seed = |key: u16| std::array::from_fn(|at| key.to_le_bytes()[at % 2]);
        let keys = Vec::from_iter((0..count).map(|key| Keypair::from_seed(seed(key))));
        let leaders = (0..100_000).map(|slot| (slot, keys[leader(slot) as usize].public()));
        let schedule = Arc::new(Schedule::from_leaders(leaders));
        let (source, now) = (TipSource::Clock { genesis_unix: Duration::ZERO }, at(FIRST_ROUND));
        let timing = SlotTiming::new(["50x16".parse().unwrap()]).unwrap();
        let mut tracker = WindowTracker::new(window, source, now).with_timing(timing);
        let mut rig = Rig::with(Setup { memory, window: tracker.window(now), ..Setup::default() });
        rig.pipeline.shared.set_schedule(schedule.clone());
        let followed = schedule.clone();
        rig.pipeline.books.follow_schedule(move || followed.clone());
        let heads = Vec::from_iter(slots_of(FIRST_ROUND - 1).map(|slot| (slot, [0; 32])));
        Self { rig, keys, leader, schedule, tracker, heads }
    }

    fn begin_round(&mut self, round: u64) -> Window {
        self.rig.now = at(round);
        self.tracker.follow(self.rig.pipeline.books.sequencer(), &self.schedule, self.rig.now);
        self.rig.move_window(self.tracker.window(self.rig.now));
        self.rig.setup.window
    }

    /// One packet for each set of the seat's next block.
    fn sign(&mut self, slot: u64, sets: u32) -> Vec<Vec<u8>> {
        let seat = (slot % SEATS) as usize;
        let (parent_slot, parent_id) = self.heads[seat];
        let parent_offset = (slot - parent_slot) as u16;
        let start = BlockPlan { chain_version: CHAIN, slot, parent_offset, parent_id };
        let mut plan = BlockEncoder::new(start).plan(SINGLE, 0);
        let sign_set = |index| {
            (plan.key.index, plan.coding.first_parity) = (index, index);
            plan.last_flags = if index + 1 == sets { END_OF_BLOCK } else { 0 };
            let mut set = encode_set(&self.keys[(self.leader)(slot) as usize], &plan, b"block");
            (plan.chained_root, self.heads[seat]) = (set.root, (slot, set.root));
            set.fragments.remove(1)
        };
        (0..sets).map(sign_set).collect()
    }

    fn slots_with(&self, slots: fn(Event) -> Option<Range<u64>>) -> SlotSet {
        SlotSet::from_runs(self.rig.events().into_iter().filter_map(slots))
    }

    fn blocks(&self) -> SlotSet {
        self.slots_with(|it| if let Event::Block { slot, .. } = it { one(slot) } else { None })
    }

    fn count(&self, slots: Range<u64>, status: SlotStatus) -> usize {
        slots.filter(|&slot| self.rig.pipeline.books.sequencer().status(slot) == status).count()
    }
}

fn one(slot: u64) -> Option<Range<u64>> {
    Some(slot..slot + 1)
}

fn at(round: u64) -> Now {
    Now { monotonic: ROUND * round as u32, unix: ROUND * round as u32 }
}

fn slots_of(round: u64) -> Range<u64> {
    round * SEATS..(round + 1) * SEATS
}

#[test]
fn a_whole_default_window_is_held_and_only_the_missed_block_and_its_neighbours_end_in_gaps() {
    let mut chain = Chain::new(MemoryLimits::default(), WindowSettings::default());
    let (missed, mut sent) = (slots_of(FIRST_ROUND + 100).start + 3, SlotSet::default());
    for round in FIRST_ROUND..FIRST_ROUND + 1_400 {
        let window = chain.begin_round(round);
        assert_eq!((window.tip, window.last - window.first), (round * SEATS, 21_248));
        let slots = Vec::from_iter(slots_of(round).filter(|slot| slot % SEATS != 5));
        let mut blocks = Vec::from_iter(slots.iter().map(|&slot| (slot, chain.sign(slot, 1))));
        blocks.retain(|&(slot, _)| slot != missed);
        blocks.iter().for_each(|&(slot, _)| sent.insert(slot));
        chain.rig.send(&Vec::from_iter(blocks.into_iter().flat_map(|(_, packets)| packets)));
    }
    assert_eq!(chain.blocks(), sent);
    let (window, sequencer) = (chain.rig.setup.window, chain.rig.pipeline.books.sequencer());
    sequencer.check_invariants();
    assert_eq!(chain.count(window.first..window.tip, SlotStatus::Complete), 18_000);
    assert!(sequencer.tracked_slots().count() < 18_100, "slots behind the window stay");

    let gaps = chain.slots_with(|event| match event {
        Event::Gap { start, end } if end > FIRST_ROUND * SEATS => Some(start..end),
        _ => None,
    });
    let of_empty_seat = (missed - 32 * SEATS..missed).filter(|slot| slot % SEATS == 5);
    assert_eq!(gaps, of_empty_seat.chain([missed]).collect());
}

#[test]
fn the_gaps_of_a_long_empty_seat_come_in_parts_and_a_crash_or_a_block_among_them_loses_none() {
    const ROUNDS: u64 = 600;
    let is_empty = |slot: &u64| slot % SEATS == 5;
    for crashes in [false, true] {
        let mut chain = Chain::new(MemoryLimits::default(), WindowSettings::slots(1_600, 160));
        let step = |rig: &mut Rig, packets: &[Vec<u8>]| {
            let packets = Vec::from_iter(packets.iter().map(|it| from_network(it)));
            rig.pipeline.ingest(&packets, rig.now, keelway_intake::Load::Normal);
            let (books, shared) = (&mut rig.pipeline.books, &rig.pipeline.shared);
            let logged = books.step(shared, |_| rig.setup.window, || rig.now).unwrap().logged;
            rig.logged.extend(logged);
        };
        let gaps = |chain: &Chain| {
            chain.slots_with(|event| match event {
                Event::Gap { start, end } if start >= FIRST_ROUND * SEATS => Some(start..end),
                _ => None,
            })
        };
        let missed = slots_of(FIRST_ROUND + ROUNDS).start + 5;
        let mut rounds = FIRST_ROUND..FIRST_ROUND + 2 * ROUNDS;
        let mut run_round = |chain: &mut Chain| {
            let round = rounds.next().expect("the gaps are overdue");
            let Chain { rig, tracker, schedule, .. } = chain;
            rig.now = at(round);
            tracker.follow(rig.pipeline.books.sequencer(), schedule, rig.now);
            rig.setup.window = tracker.window(rig.now);
            rig.pipeline.worker.window = rig.setup.window;
            let slots = slots_of(round).filter(|it| !is_empty(it) || *it >= missed);
            let mut blocks = Vec::from_iter(slots.map(|slot| (slot, chain.sign(slot, 1))));
            blocks.retain(|&(slot, _)| slot != missed);
            step(&mut chain.rig, &Vec::from_iter(blocks.into_iter().flat_map(|it| it.1)));
        };
        let is_told_soon = |chain: &Chain| {
            let sequencer = chain.rig.pipeline.books.sequencer();
            chain.rig.setup.window.tip > missed && sequencer.has_backlog()
        };
        while !is_told_soon(&chain) {
            run_round(&mut chain);
        }
        assert!(gaps(&chain).is_empty());
        chain.rig.now.monotonic += Duration::from_millis(1);
        step(&mut chain.rig, &[]);
        assert!((100..=128).contains(&gaps(&chain).runs().len()));

        // A window that reaches further back takes a set in one of the highest holes.
        let late = missed - SEATS;
        chain.rig.pipeline.worker.window = Window::around(late);
        let head = std::mem::replace(&mut chain.heads[5], (late - 1, [7; 32]));
        let packets = chain.sign(late, 2);
        chain.heads[5] = head;
        step(&mut chain.rig, &packets[..1]);
        if crashes {
            chain.rig.crash_and_start();
        }
        while !gaps(&chain).contains(missed) {
            run_round(&mut chain);
        }
        let empty = (FIRST_ROUND * SEATS..=missed).filter(is_empty);
        assert_eq!(gaps(&chain), empty.filter(|&slot| slot != late).collect());
        chain.rig.pipeline.books.sequencer().check_invariants();
    }
}

#[test]
fn seats_that_finish_no_block_keep_few_slots_open_and_cost_the_others_none() {
    let mut chain = Chain::new(MemoryLimits::default(), WindowSettings::default());
    let (slow_slot, mut slow_end) = (FIRST_ROUND * SEATS + 7, Vec::new());
    for round in FIRST_ROUND..FIRST_ROUND + 200 {
        chain.begin_round(round);
        let mut packets = Vec::new();
        for slot in slots_of(round) {
            packets.extend(chain.sign(slot, 2));
            let last = packets.pop_if(|_| slot % SEATS < 4 || slot == slow_slot);
            slow_end.extend(last.filter(|_| slot == slow_slot));
        }
        chain.rig.send(&packets);
    }
    chain.rig.send(&slow_end);
    let slots = FIRST_ROUND * SEATS..(FIRST_ROUND + 200) * SEATS;
    assert_eq!(chain.blocks(), slots.clone().filter(|slot| slot % SEATS >= 4).collect());
    let open = chain.rig.pipeline.books.sequencer().snapshot().open.runs().flatten().count();
    assert!((4 * 36..=4 * 57).contains(&open), "{open} slots are open");
}

#[test]
fn a_leader_that_opens_all_its_slots_at_once_expires_only_its_own() {
    let mut chain = Chain::new(MemoryLimits::default(), WindowSettings::default());
    let window = chain.begin_round(FIRST_ROUND);
    let honest = Vec::from_iter((1..SEATS).map(|seat| chain.sign(window.tip + seat, 2)));
    chain.rig.send(&Vec::from_iter(honest.iter().map(|packets| packets[0].clone())));
    chain.begin_round(FIRST_ROUND + 1);
    chain.heads[0].0 = window.first;
    let slots = (window.first + 2 * SEATS..window.last).step_by(SEATS as usize);
    let flood = Vec::from_iter(slots.map(|slot| chain.sign(slot, 2).remove(0)));
    chain.rig.send(&flood);
    chain.rig.send(&honest.concat());
    assert_eq!(chain.blocks(), (window.tip + 1..window.tip + SEATS).collect());
    assert!(chain.rig.pipeline.books.sequencer().snapshot().open.runs().flatten().count() <= 600);
}

/// Bug 13802.
#[test]
fn at_the_limit_of_open_slots_a_new_slot_does_not_cost_a_visit_to_them_all() {
    let mut chain = Chain::new(MemoryLimits::default(), WindowSettings::default());
    chain.begin_round(FIRST_ROUND + 200);
    let slots = FIRST_ROUND * SEATS..(FIRST_ROUND + 150) * SEATS;
    let first_sets = Vec::from_iter(slots.map(|slot| chain.sign(slot, 2).remove(0)));
    chain.rig.send(&first_sets);
    let sequencer = chain.rig.pipeline.books.sequencer();
    let visits = sequencer.counters().open_slot_visits as usize;
    assert!(visits < 80 * first_sets.len(), "{visits} visits");
    assert!((588..=600).contains(&sequencer.snapshot().open.runs().flatten().count()));
}

/// Bug 12304.
#[test]
fn hostile_keys_that_each_open_one_slot_expire_no_honest_one_even_of_their_own_seat() {
    const TIP: u64 = FIRST_ROUND * SEATS;
    // Seat 0 passes to an honest key. Each earlier slot of four seats has a key of its own.
    let leader = |slot| match slot % SEATS {
        seat @ ..4 if slot < TIP - 4 * SEATS => SEATS + slot / SEATS % 200 * 4 + seat,
        seat => seat,
    };
    let mut chain = Chain::with_leaders(MemoryLimits::default(), WindowSettings::default(), leader);
    chain.begin_round(FIRST_ROUND);
    chain.heads.iter_mut().for_each(|head| head.0 = TIP - 300 * SEATS);
    let hostile = (TIP - 230 * SEATS..TIP - 30 * SEATS).filter(|slot| slot % SEATS < 4);
    let flood = Vec::from_iter(hostile.map(|slot| chain.sign(slot, 2).remove(0)));
    let slots = TIP - 3 * SEATS..TIP + SEATS;
    let honest = Vec::from_iter(slots.clone().map(|slot| chain.sign(slot, 2)));
    chain.rig.send(&Vec::from_iter(honest.iter().map(|packets| packets[0].clone())));
    chain.rig.send(&flood);
    chain.begin_round(FIRST_ROUND + 1);
    chain.rig.send(&honest.concat());
    assert_eq!(chain.blocks(), slots.collect());
}

#[test]
fn when_rows_run_short_the_leader_with_the_most_loses_its_oldest_and_not_the_one_with_the_largest()
{
    let memory = MemoryLimits { rows: 60 * SLOT_ROWS, ..MemoryLimits::default() };
    let mut chain = Chain::new(memory, WindowSettings::default());
    chain.begin_round(FIRST_ROUND);
    let large_slot = FIRST_ROUND * SEATS + 1;
    let large = chain.sign(large_slot, 200);
    chain.rig.send(&large[..199]);
    for round in FIRST_ROUND..FIRST_ROUND + 100 {
        let small = chain.sign(round * SEATS, 1);
        chain.rig.send(&small);
        chain.begin_round(round + 1);
    }
    chain.rig.send(&large[199..]);
    assert!(chain.blocks().contains(large_slot));
    let sequencer = chain.rig.pipeline.books.sequencer();
    let [oldest, newest] = [0, 99].map(|round| sequencer.status((FIRST_ROUND + round) * SEATS));
    assert_eq!([oldest, newest], [SlotStatus::Closed, SlotStatus::Complete]);
}

#[test]
fn a_silent_host_that_was_faster_than_the_setting_costs_no_seat_a_block() {
    let mut chain = Chain::new(MemoryLimits::default(), WindowSettings::slots(1_600, 160));
    let slower = SlotTiming::new(["100x16".parse().unwrap()]).unwrap();
    chain.tracker.set_timing(slower);
    let rounds = FIRST_ROUND..FIRST_ROUND + 300;
    for round in rounds.clone() {
        if round < FIRST_ROUND + 60 {
            chain.tracker.set_source(TipSource::Host { tip: round * SEATS + round % SEATS });
        }
        let window = chain.begin_round(round);
        assert!(window.tip < (round + 1) * SEATS && window.tip + 12 * SEATS > round * SEATS);
        let packets = Vec::from_iter(slots_of(round).flat_map(|slot| chain.sign(slot, 1)));
        chain.rig.send(&packets);
    }
    assert_eq!(chain.blocks(), (rounds.start * SEATS..rounds.end * SEATS).collect());
    let window = chain.rig.setup.window;
    assert_eq!((window.pace.ms(), window.pace.seats()), (50, SEATS));
    assert!(window.expire_below > (FIRST_ROUND + 60) * SEATS, "{window:?}");
}

#[test]
fn whole_blocks_that_wait_for_their_turn_after_a_pause_do_not_expire() {
    let mut chain = Chain::new(MemoryLimits::default(), WindowSettings::default());
    chain.begin_round(FIRST_ROUND + 100);
    // A step sets the pace of the backlog.
    chain
        .rig
        .pipeline
        .books
        .step(&chain.rig.pipeline.shared, |_| chain.rig.setup.window, || chain.rig.now)
        .unwrap();
    let slots = FIRST_ROUND * SEATS..(FIRST_ROUND + 100) * SEATS;
    let packets = Vec::from_iter(slots.clone().flat_map(|slot| chain.sign(slot, 1)));
    let rig = &mut chain.rig;
    let packets = Vec::from_iter(packets.iter().map(|it| from_network(it)));
    rig.pipeline.ingest(&packets, rig.now, keelway_intake::Load::Normal);
    while rig.pipeline.run_next_timer(&mut rig.now) {}
    while rig.pipeline.books.has_pending() {
        rig.now.monotonic += ROUND;
        rig.logged.extend(rig.pipeline.books.commit(rig.now).unwrap());
    }
    let sequencer = rig.pipeline.books.sequencer();
    assert_eq!((sequencer.counters().blocks, sequencer.counters().abandoned), (1_600, 0));
}
