use keelway_fragment::{offset, peek_key};

use super::*;
use crate::tests::{Rig, fragments, message};

/// What a queue lets in, as its first slot.
type Slots = Option<u64>;
const ALL: Slots = Some(0);
const RECENT: Slots = Some(7);
const NONE: Slots = None;

fn first_admitted(shedder: &QueueShedder) -> Slots {
    shedder.refused.holes(0..u64::MAX).next().map(|it| it.start)
}

fn slots(runs: &[(u64, u64)]) -> SlotSet {
    let mut slots = SlotSet::default();
    runs.iter().for_each(|&(first, last)| slots.insert_slots(first..=last));
    slots
}

/// A shedder, with its clock and the kernel's count of drops.
struct Watched {
    shedder: QueueShedder,
    is_flooded: bool,
    now: Duration,
    drops: u64,
}

impl Watched {
    fn new(is_lone: bool) -> Self {
        Self {
            shedder: QueueShedder::new(is_lone),
            is_flooded: false,
            now: Duration::ZERO,
            drops: 0,
        }
    }

    fn outrun(mut self) -> Self {
        self.shedder.outrun_until = Duration::MAX;
        self
    }

    fn flooded(self) -> Self {
        Self { is_flooded: true, ..self }
    }

    /// Takes a look with so many `dropped` since the last, and returns what is then let in.
    fn look(&mut self, fullness: f32, dropped: u64) -> Slots {
        (self.now, self.drops) = (self.now + LOOK_EVERY, self.drops + dropped);
        let settled = slots(&[(0, 6)]);
        let backlog = Backlog { fullness, is_flooded: self.is_flooded, settled };
        self.shedder.look(backlog, || self.drops, self.now);
        first_admitted(&self.shedder)
    }

    /// Takes so many looks. Returns after how many it was shut.
    fn run(&mut self, looks: usize, fullness: f32, dropped: u64) -> usize {
        let look = |_: &usize| (self.look(fullness, dropped), self.shedder.is_shut()).1;
        (0..looks).filter(look).count()
    }

    fn empty_after(&mut self, ms: u64) -> Slots {
        self.now += Duration::from_millis(ms);
        self.shedder.note_emptied(self.now);
        first_admitted(&self.shedder)
    }
}

#[test]
fn a_queue_that_keeps_overflowing_is_shut_until_it_is_read_or_the_load_ends() {
    let queue = &mut Watched::new(false).outrun();
    assert!(queue.run(40, 0.9, 1000) > 0);
    assert_eq!([0.3, 0.1].map(|fullness| queue.run(5, fullness, 5000)), [5, 0]);
    assert_eq!([0, 1000, 10].map(|dropped| queue.run(1, 0.9, dropped)), [0, 1, 0]);
}

#[test]
fn rare_bursts_and_pauses_shut_no_queue() {
    for is_lone in [false, true] {
        let queue = &mut Watched::new(is_lone).outrun();
        for _ in 0..3 {
            assert_eq!(queue.run(20, 1.0, 5000) + queue.run(300, 0.9, 0), 0);
        }
        assert_eq!(Watched::new(is_lone).run(100, 1.0, 5000), 0);
    }
}

#[test]
fn a_flood_neither_shuts_nor_narrows_a_members_queue() {
    let queue = &mut Watched::new(false).outrun().flooded();
    assert!([0.1].into_iter().chain([0.9; 100]).all(|it| queue.look(it, 5000) == ALL));
}

#[test]
fn a_lone_queue_is_shut_until_it_is_read_or_the_load_ends_and_then_only_by_another_overflow() {
    let queue = &mut Watched::new(true).outrun();
    assert_eq!(queue.run(28, 0.9, 1000), 1);
    assert_eq!([5000, 10].map(|dropped| queue.look(0.1, dropped)), [NONE, ALL]);
    assert_eq!([queue.look(0.9, 1000), queue.empty_after(100)], [NONE, ALL]);
    assert!(!queue.shedder.is_in_use());
    assert!((0..100).all(|_| queue.look(0.9, 0) == ALL), "pulses that fit the buffers");
}

#[test]
fn only_a_flood_that_fills_the_sockets_narrows_a_lone_queue() {
    let admitted = |queue: &mut Watched, steps: [f32; 3]| steps.map(|it| queue.look(it, 0));
    let (filling, after_a_pause) = ([0.01, 0.1, 0.2], [0.9, 0.8, 0.85]);
    assert_eq!(admitted(&mut Watched::new(true), filling), [ALL; 3]);
    assert_eq!(admitted(&mut Watched::new(true).flooded(), after_a_pause), [ALL; 3]);

    let queue = &mut Watched::new(true).flooded();
    assert_eq!(admitted(queue, filling), [ALL, ALL, RECENT]);
    assert_eq!(queue.run(100, 0.7, 20_000), 0, "the filter's drops are no overflow");
    assert_eq!(queue.empty_after(0), ALL);
    assert_eq!(admitted(queue, filling), [ALL, ALL, RECENT]);
    assert_eq!([10, 100].map(|ms| queue.empty_after(ms)), [RECENT, ALL]);
}

#[test]
fn no_queue_is_shut_during_a_flood_and_none_is_narrow_after_it() {
    for (is_lone, in_flood) in [(true, RECENT), (false, ALL)] {
        let queue = &mut Watched::new(is_lone).outrun();
        assert_eq!(queue.run(28, 0.9, 1000), 1);
        queue.is_flooded = true;
        assert_eq!((queue.run(300, 1.0, 5000), queue.look(1.0, 5000)), (0, in_flood));
        queue.is_flooded = false;
        assert_eq!(queue.look(0.3, 5000), ALL);
    }
}

impl Rig {
    /// Shuts the open queue to these slots.
    fn shut(&self, refused: SlotSet) {
        self.port.note_backlog(Some(Queue::Open), Duration::ZERO);
        self.port.change(Queue::Open, &mut self.port.load_shedder.each.lock()[0], |it| {
            (it.state, it.refused) = (State::Shut, refused);
        });
    }

    fn await_drops(&self, drops: u64) {
        let began = std::time::Instant::now();
        while self.port.drops() < drops {
            assert!(began.elapsed() < Duration::from_secs(60), "too few drops were counted");
        }
    }
}

#[test]
fn a_shut_queue_counts_its_drops_and_opens_at_a_read_that_empties_it() {
    for mut rig in Rig::both(1) {
        // As on a node with peers, the classic filter takes the place of the ring's.
        rig.port.load_shedder = LoadShedder::new(false);
        rig.shut(slots(&[(0, u64::MAX)]));
        rig.send(&message(1, 5));
        rig.await_drops(1);
        assert_eq!(rig.read(Queue::Open), (Vec::new(), false));
        rig.send(&message(2, 5));
        assert_eq!(rig.receive(1)[0].bytes, message(2, 5));
        assert_eq!((rig.port.filter_status().overflows, rig.port.reopening()), (0, None));
        assert_eq!(
            rig.port.cells.rings.as_ref().map(|it| it.consumed(Queue::Open)),
            rig.has_ring().then_some(1)
        );
    }
}

#[test]
fn the_kernel_drops_just_the_slots_that_a_lone_queue_shuts_out() {
    let (first, parity) = (0x0102_03fe, fragments(1).remove(40));
    let of_slot = |slot: u64| {
        let mut packet = parity.clone();
        packet[offset::SLOT..][..8].copy_from_slice(&slot.to_le_bytes());
        packet
    };
    let sent = [0, first - 1, first, first + 3, first + 4, first + (1 << 16), first + (1 << 24)];
    let around = [(0, first - 1), (first + 4, first + (1 << 24))];
    let most = Vec::from_iter(
        (0..MOST_REFUSED_RUNS as u64).map(|it| (first + 4 - 2 * it, first + 4 - 2 * it)),
    );
    for refused in [&around[..], &around[..1], &most, &[(0, u64::MAX)]].map(slots) {
        for mut rig in Rig::both(1) {
            rig.shut(refused.clone());
            sent.iter().for_each(|&it| rig.send(&of_slot(it)));
            let mut kept = Vec::from_iter(sent.into_iter().filter(|&it| !refused.contains(it)));
            let dropped = (sent.len() - kept.len()) as u64;
            rig.await_drops(dropped);

            // The read opens the queue again.
            assert!(rig.port.load_shedder.longest_sleep().is_some());
            let mut got = rig.read(Queue::Open).0;
            rig.send(&of_slot(1));
            got.extend(rig.receive(kept.len() + 1 - got.len()));
            let mut got = Vec::from_iter(got.iter().map(|it| peek_key(&it.bytes).unwrap().slot));
            kept.push(1);
            [&mut got, &mut kept].into_iter().for_each(|it| it.sort_unstable());
            assert_eq!((got, rig.port.drops()), (kept, dropped));
            assert!(rig.port.reopening().is_some());
        }
    }
}

#[test]
fn of_too_many_settled_runs_the_longest_are_dropped_and_no_slot_between_them() {
    let runs = Vec::from_iter((1..40).map(|it| (100 * it, 100 * it + it)));
    for rig in Rig::both(1) {
        rig.port.note_settled(&slots(&runs));
        let longest = &runs[runs.len() - MOST_REFUSED_RUNS..];
        assert_eq!(*rig.port.load_shedder.settled.lock(), slots(longest));
    }
}
