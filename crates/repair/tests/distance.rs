//! How a repairer adapts to the distance of its peers.

mod scripted;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::Positions;
use keelway_peers::{Answer, Call, Holding, Peer, PeerList, Request};
use keelway_repair::{Action, Leaders, Repairer, SlotView, View};
use keelway_signature::PublicKey;
use rangemap::RangeSet;

const STEP: Duration = Duration::from_millis(10);
const FULL_BLOCK: u32 = 41_536;

struct Unlisted;

impl Leaders for Unlisted {
    fn is_authentic(&self, _: u64, _: &[u8]) -> bool {
        true
    }

    fn leader(&self, _: u64) -> Option<PublicKey> {
        Some(PublicKey([255; 32]))
    }
}

/// A node among 100 peers that are all equally far. Sets take three round trips, as under loss.
struct Far {
    repairer: Repairer,
    view: View,
    round_trip: Duration,
    /// The data indices that the peers hold of each slot.
    offered: u32,
    calls: VecDeque<(Duration, PublicKey, Call)>,
    called: BTreeSet<PublicKey>,
    polled: BTreeSet<PublicKey>,
    now: Duration,
}

impl Far {
    fn new(round_trip_ms: u64, offered: u32) -> Self {
        let peer =
            |n: u8| Peer::new(PublicKey([n; 32]), ([127, 0, 0, 1], 1 + u16::from(n)).into(), 1);
        let list = Arc::new(PeerList::new((0..=100).map(peer).collect()).unwrap());
        let slots = (0..100).map(|slot| (slot, SlotView::default())).collect();
        Self {
            repairer: Repairer::new(PublicKey([0; 32]), list, 0, Duration::ZERO),
            view: View { tip: 99, polled: 0..100, slots, ..View::default() },
            round_trip: Duration::from_millis(round_trip_ms),
            offered,
            calls: VecDeque::new(),
            called: BTreeSet::new(),
            polled: BTreeSet::new(),
            now: Duration::ZERO,
        }
    }

    fn run(&mut self, ms: u64) {
        let end = self.now + Duration::from_millis(ms);
        while self.now < end {
            let mut actions = Vec::new();
            self.repairer.step(&self.view, &Unlisted, self.now, &mut actions);
            for action in actions {
                let Action::Call { peer, call } = action else { continue };
                let is_slow = matches!(scripted::request(&call), Request::Sets { .. });
                let is_poll = matches!(call.request, Request::Holdings { .. });
                self.called.insert(peer);
                let trips = if is_poll && self.polled.insert(peer) || is_slow { 3 } else { 1 };
                self.calls.push_back((self.now + self.round_trip * trips, peer, call));
            }
            self.now += STEP;
            self.calls.make_contiguous().sort_by_key(|(due, ..)| *due);
            while let Some((_, peer, call)) = self.calls.pop_front_if(|it| it.0 <= self.now) {
                let reply =
                    scripted::reply(&call, self.answer(scripted::request(&call)), &Unlisted);
                self.repairer.on_reply(peer, reply, &Unlisted, self.now, &mut Vec::new());
            }
        }
    }

    /// Sets count as durable at once.
    fn answer(&mut self, request: Request) -> Answer {
        match request {
            Request::Sets { slot, indices, .. } => {
                let ranges = &mut self.view.slots.get_mut(&slot).unwrap().holding.ranges;
                *ranges =
                    RangeSet::from_iter(ranges.drain(..).chain([indices])).into_iter().collect();
                Answer::Fragments(vec!["a fragment".into()])
            }
            Request::Holdings { .. } if self.offered > 0 => {
                let ranges = std::iter::once(0..self.offered).collect();
                let held = Holding { ranges, ..Holding::default() };
                ready_list((0..100).map(|slot| (slot, held.clone())).collect())
            }
            Request::Holdings { .. } => ready_list(Vec::new()),
            _ => Answer::CatchingUp,
        }
    }

    fn megabytes(&self) -> usize {
        self.view.slots.values().map(|it| it.holding.indices()).sum::<usize>() * 963 / 1_000_000
    }
}

fn ready_list(held: Vec<(u64, Holding)>) -> Answer {
    Answer::List { held, heads: Vec::new(), is_ready: true }
}

#[test]
fn a_far_node_asks_for_over_200_megabytes_a_second() {
    let mut far = Far::new(200, FULL_BLOCK);
    far.run(6000);
    let before = far.megabytes();
    far.run(1200);
    assert!(far.megabytes() - before > 240, "{} MB in 1.2 s", far.megabytes() - before);
}

#[test]
fn only_a_large_backlog_far_away_gets_many_partners() {
    let partners = |round_trip_ms, offered| {
        let mut far = Far::new(round_trip_ms, offered);
        far.run(round_trip_ms * 4);
        far.called.len()
    };
    assert_eq!(partners(200, FULL_BLOCK), 18);
    assert!(partners(200, 64) <= 12);
    assert!(partners(10, FULL_BLOCK) <= 12);
}

/// The leader's neighbour would otherwise fetch every set from the leader, just ahead of the tree.
#[test]
fn nobody_is_polled_for_a_slot_until_the_tree_has_had_time_for_its_first_set() {
    let mut far = Far::new(200, 0);
    far.run(20_000);
    let partial_sets = vec![(0, Positions::from_iter(0..16))];
    far.view.slots.insert(99, SlotView { partial_sets, ..SlotView::default() });
    far.run(200);
    assert_eq!(far.repairer.counters().stall_polls, 0);
    far.run(40);
    assert_eq!(far.repairer.counters().stall_polls, 1);
}

#[test]
fn every_partner_is_polled_at_once_for_a_set_that_later_ones_have_overtaken() {
    let mut far = Far::new(200, 0);
    far.run(20_000);
    let (holding, partners) =
        (Holding { ranges: vec![0..32, 64..96], ..Holding::default() }, far.called.len());
    far.view.slots.insert(99, SlotView { holding, ..SlotView::default() });
    far.run(80);
    assert!(far.repairer.counters().stall_polls >= 3);
    far.run(120);
    assert_eq!(far.called.len(), partners, "no new partner is called before those can answer");
}

#[test]
fn a_stall_that_the_tree_can_explain_costs_one_poll() {
    let awaits_runs =
        SlotView { partial_sets: vec![(0, Positions::from_iter(0..16))], ..SlotView::default() };
    let holding = Holding { ranges: std::iter::once(0..32).collect(), ..Holding::default() };
    let awaits_leader = SlotView { holding, ..SlotView::default() };
    let partial_sets = vec![(32, Positions::from_iter(0..16))];
    let awaits_later_runs = SlotView { partial_sets, ..awaits_leader.clone() };
    for (stalled, explained_ms) in
        [(awaits_runs, 180), (awaits_later_runs, 180), (awaits_leader, 380)]
    {
        let mut far = Far::new(200, 0);
        far.run(20_000);
        far.view.slots.insert(99, stalled);
        far.run(explained_ms);
        assert!(far.repairer.counters().stall_polls <= 1);
        far.run(250);
        assert!(far.repairer.counters().stall_polls >= 4, "every partner is asked in the end");
    }
}
