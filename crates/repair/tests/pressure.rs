//! How a repairer yields to a full link and to its own backed-up sockets, in virtual time.

mod scripted;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::Positions;
use keelway_peers::{Answer, Call, Holding, Peer, PeerList, Request};
use keelway_repair::{Action, Leaders, Repairer, SlotView, View};
use keelway_signature::PublicKey;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rangemap::RangeSet;

const STEP: Duration = Duration::from_millis(4);
const SLOTS: u64 = 180;
const FULL_BLOCK: u32 = 41_536;
const BYTES_PER_INDEX: f64 = 1000.0;

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Unlisted;

impl Leaders for Unlisted {
    fn is_authentic(&self, _: u64, _: &[u8]) -> bool {
        true
    }

    fn leader(&self, _: u64) -> Option<PublicKey> {
        Some(PublicKey([255; 32]))
    }
}

/// A node with three peers, whose answers share one link and its queue.
struct Node {
    repairer: Repairer,
    view: View,
    /// The peers hold full blocks of the slots below this.
    held_below: u64,
    megabytes_per_s: f64,
    round_trip: Duration,
    /// A further delay of an answer from this peer, which no queue causes.
    delay: Box<dyn FnMut(PublicKey, Duration) -> Duration>,
    link_free_at: Duration,
    calls: Vec<(Duration, PublicKey, Call)>,
    called: BTreeSet<PublicKey>,
    indices: u32,
    now: Duration,
}

/// What a stretch of time was like.
#[derive(Debug)]
struct Figures {
    megabytes_per_s: f64,
    /// The wait in the link's queue that nine of ten live packets would stay under.
    queue: Duration,
}

impl Node {
    fn new(megabytes_per_s: f64, round_trip_ms: u64) -> Self {
        let peer =
            |n: u8| Peer::new(PublicKey([n; 32]), ([127, 0, 0, 1], 1 + u16::from(n)).into(), 1);
        let list = Arc::new(PeerList::new((0..4).map(peer).collect()).unwrap());
        let slots = (0..SLOTS).map(|slot| (slot, SlotView::default())).collect();
        Self {
            repairer: Repairer::new(PublicKey([0; 32]), list, 0, Duration::ZERO),
            view: View { tip: SLOTS - 1, polled: 0..SLOTS, slots, ..View::default() },
            held_below: SLOTS - 10,
            megabytes_per_s,
            round_trip: ms(round_trip_ms),
            delay: Box::new(|_, _| Duration::ZERO),
            link_free_at: Duration::ZERO,
            calls: Vec::new(),
            called: BTreeSet::new(),
            indices: 0,
            now: Duration::ZERO,
        }
    }

    fn run(&mut self, time: Duration) -> Figures {
        let (end, before, mut queues) = (self.now + time, self.indices, Vec::new());
        while self.now < end {
            let mut actions = Vec::new();
            self.repairer.step(&self.view, &Unlisted, self.now, &mut actions);
            for action in actions {
                let Action::Call { peer, call } = action else { continue };
                let indices = match scripted::request(&call) {
                    Request::Sets { indices, .. } => indices.len() as f64,
                    _ => 0.0,
                };
                let seconds = indices * BYTES_PER_INDEX / 1e6 / self.megabytes_per_s;
                self.link_free_at =
                    self.link_free_at.max(self.now) + Duration::from_secs_f64(seconds);
                let is_poll = matches!(call.request, Request::Holdings { .. });
                let trips = if is_poll && self.called.insert(peer) { 3 } else { 1 };
                let due =
                    self.link_free_at + self.round_trip * trips + (self.delay)(peer, self.now);
                self.calls.push((due, peer, call));
            }
            queues.push(self.link_free_at.saturating_sub(self.now));
            self.now += STEP;
            for (_, peer, call) in Vec::from_iter(self.calls.extract_if(.., |it| it.0 <= self.now))
            {
                let reply =
                    scripted::reply(&call, self.answer(scripted::request(&call)), &Unlisted);
                self.repairer.on_reply(peer, reply, &Unlisted, self.now, &mut Vec::new());
            }
        }
        queues.sort();
        let megabytes = f64::from(self.indices - before) * BYTES_PER_INDEX / 1e6;
        Figures {
            megabytes_per_s: megabytes / time.as_secs_f64(),
            queue: queues[queues.len() * 9 / 10],
        }
    }

    /// The figures once it has found its pace. Over a long path that takes twice the time, which is bug 860.
    fn settled(&mut self) -> Figures {
        self.run(ms(if self.round_trip < ms(80) { 3000 } else { 6000 }));
        let figures = self.run(ms(5000));
        println!("{} MB/s at {:?}: {figures:?}", self.megabytes_per_s, self.round_trip);
        figures
    }

    /// Sets count as durable at once.
    fn answer(&mut self, request: Request) -> Answer {
        match request {
            Request::Sets { slot, indices, .. } => {
                self.indices += indices.len() as u32;
                let ranges = &mut self.view.slots.get_mut(&slot).unwrap().holding.ranges;
                *ranges =
                    RangeSet::from_iter(ranges.drain(..).chain([indices])).into_iter().collect();
                Answer::Fragments(vec!["a fragment".into()])
            }
            Request::Holdings { first_slot, fingerprints, .. } => {
                let held = Holding {
                    ranges: std::iter::once(0..FULL_BLOCK).collect(),
                    ..Holding::default()
                };
                let end = self.held_below.min(first_slot + fingerprints.len() as u64);
                Answer::Holdings((first_slot..end).map(|slot| (slot, held.clone())).collect())
            }
            _ => Answer::Blocks { held: Vec::new(), listed_below: u64::MAX, reaches_from: 0 },
        }
    }
}

#[test]
fn catching_up_uses_a_link_of_any_rate_and_keeps_its_queue_short() {
    let cases = [(12.0, 2), (12.0, 80), (125.0, 2), (125.0, 80), (600.0, 10)];
    for (rate, figures) in
        cases.map(|(rate, round_trip)| (rate, Node::new(rate, round_trip).settled()))
    {
        assert!(
            figures.megabytes_per_s > 0.75 * rate && figures.queue < ms(50),
            "{rate}: {figures:?}"
        );
    }
}

#[test]
fn a_partner_that_delays_its_answers_slows_no_other() {
    let mut node = Node::new(125.0, 20);
    node.delay = Box::new(|peer, now| ms(100) * u32::from(peer.0[0] == 1 && now > ms(300)));
    assert!(node.settled().megabytes_per_s > 110.0);
}

/// As when a connection has lost its last packets.
#[test]
fn the_end_of_a_backlog_does_not_wait_for_answers_that_are_stuck() {
    let mut node = Node::new(125.0, 2);
    node.held_below = 1;
    node.delay = Box::new(|peer, now| ms(1500) * u32::from(peer.0[0] == 1 && now > ms(20)));
    node.run(ms(900));
    let held = node.view.slots.values().map(|it| it.holding.indices()).sum::<usize>();
    assert_eq!(held, FULL_BLOCK as usize);
}

/// As on a machine whose cores are busy with other programs.
#[test]
fn delays_that_no_queue_causes_do_not_starve_catching_up() {
    let rates = [0, 1, 2].map(|seed| {
        let (mut node, mut rng) = (Node::new(200.0, 2), StdRng::seed_from_u64(seed));
        node.delay =
            Box::new(move |_, now| ms(if now < ms(10) { 0 } else { rng.random_range(20..80) }));
        node.settled().megabytes_per_s
    });
    assert!(rates.iter().all(|&rate| rate > 140.0), "{rates:?}");
}

#[test]
fn a_node_whose_sockets_are_backed_up_asks_for_less_until_they_are_not() {
    let mut node = Node::new(500.0, 40);
    let calm = node.settled().megabytes_per_s;
    node.view.socket_wait = Some(ms(50));
    node.run(ms(500));
    let yielding = node.run(ms(1000)).megabytes_per_s;
    assert!((20.0..calm / 5.0).contains(&yielding), "{yielding} after {calm}");
    node.view.socket_wait = None;
    node.run(ms(2000));
    assert!(node.run(ms(1000)).megabytes_per_s > calm / 2.0);
}

#[test]
fn a_live_slot_is_not_repaired_while_its_packets_may_be_in_the_sockets() {
    let mut node = Node::new(500.0, 2);
    node.held_below = 0;
    node.run(ms(1000));
    let partial_sets = vec![(0, Positions::from_iter(0..16))];
    node.view.slots.insert(SLOTS - 1, SlotView { partial_sets, ..SlotView::default() });
    (node.held_below, node.view.socket_wait, node.view.polled.start) =
        (SLOTS, Some(ms(100)), SLOTS - 1);
    node.run(ms(200));
    assert_eq!((node.repairer.counters().stall_polls, node.indices), (0, 0));
    node.run(ms(100));
    assert!(node.indices > 0, "the sockets may have dropped them");
}

/// Known issue 860.
#[test]
#[should_panic(expected = "the queue is long")]
fn catching_up_keeps_its_links_queue_short_from_the_start() {
    let cases = [(12.0, 2), (25.0, 80), (125.0, 2), (125.0, 80), (600.0, 10)];
    let figures = cases.map(|(rate, round_trip)| Node::new(rate, round_trip).run(ms(4000)));
    assert!(figures.iter().all(|it| it.queue < ms(50)), "the queue is long: {figures:?}");
}
