use keelway_fragment::{offset, peek_key};

use super::*;
use crate::tests::{Rig, fragments, message};

const RECENT: Slots = 7..=u64::MAX;

/// A shutter, with its clock and the kernel's count of drops.
struct Watched {
    shutter: Shutter,
    is_flooded: bool,
    now: Duration,
    drops: u64,
}

impl Watched {
    fn new(is_lone: bool) -> Self {
        Self { shutter: Shutter::new(is_lone), is_flooded: false, now: Duration::ZERO, drops: 0 }
    }

    fn outrun(mut self) -> Self {
        self.shutter.outrun_until = Duration::MAX;
        self
    }

    fn flooded(self) -> Self {
        Self { is_flooded: true, ..self }
    }

    /// Takes a look with so many `dropped` since the last, and returns what is then let in.
    fn look(&mut self, fullness: f32, dropped: u64) -> Slots {
        (self.now, self.drops) = (self.now + LOOK_EVERY, self.drops + dropped);
        let sending_from = self.shutter.is_lone.then_some(*RECENT.start());
        let backlog = Backlog { fullness, is_flooded: self.is_flooded, sending_from };
        self.shutter.look(backlog, || self.drops, self.now);
        self.shutter.admitted.clone()
    }

    /// Takes so many looks. Returns after how many it was shut.
    fn run(&mut self, looks: usize, fullness: f32, dropped: u64) -> usize {
        let look = |_: &usize| (self.look(fullness, dropped), self.shutter.is_shut()).1;
        (0..looks).filter(look).count()
    }

    fn empty_after(&mut self, ms: u64) -> Slots {
        self.now += Duration::from_millis(ms);
        self.shutter.note_emptied(self.now);
        self.shutter.admitted.clone()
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
    assert!(!queue.shutter.is_in_use());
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
    /// Shuts the open queue to all but these slots.
    fn shut(&self, admitted: Slots) {
        self.port.note_backlog(Some(Queue::Open), || None, Duration::ZERO);
        self.port.change(Queue::Open, &mut self.port.shutters.each.lock()[0], |it| {
            (it.state, it.admitted) = (State::Shut, admitted);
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
        rig.port.shutters = Shutters::new(false);
        rig.shut(NONE);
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
    let slots = [0, first - 1, first, first + 3, first + 4, first + (1 << 16), first + (1 << 24)];
    for admitted in [first..=first + 3, first..=u64::MAX, NONE] {
        for mut rig in Rig::both(1) {
            rig.shut(admitted.clone());
            slots.iter().for_each(|&it| rig.send(&of_slot(it)));
            let kept = Vec::from_iter(slots.into_iter().filter(|it| admitted.contains(it)));
            let dropped = (slots.len() - kept.len()) as u64;
            rig.await_drops(dropped);

            // The read opens the queue again.
            assert!(rig.port.shutters.longest_sleep().is_some());
            let mut got = rig.read(Queue::Open).0;
            rig.send(&of_slot(1));
            got.extend(rig.receive(kept.len() + 1 - got.len()));
            let mut got = Vec::from_iter(got.iter().map(|it| peek_key(&it.bytes).unwrap().slot));
            got.sort_unstable();
            assert_eq!((got, rig.port.drops()), ([vec![1], kept].concat(), dropped));
            assert!(rig.port.reopening().is_some());
        }
    }
}
