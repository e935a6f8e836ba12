//! Repair against scripted peers, in virtual time: late blocks, the sweep, and contact with peers.

mod scripted;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keelway_peers::{Answer, Holding, Peer, PeerList, Request};
use keelway_repair::{
    Action, Lag, LateBlock, LateEnd, Leaders, Readiness, Repairer, SlotView, View,
};
use keelway_sequencer::Lacking;
use keelway_signature::PublicKey;
use keelway_types::SlotSet;

const TIP: u64 = 1000;
const WINDOW: Range<u64> = TIP - 10..TIP + 2;
const STEP: Duration = Duration::from_millis(20);

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn key(node: usize) -> PublicKey {
    PublicKey(std::array::from_fn(|at| node.to_le_bytes()[at % 2]))
}

fn node_of(key: PublicKey) -> usize {
    u16::from_le_bytes([key.0[0], key.0[1]]).into()
}

/// Each node has more stake than the one before.
fn list(nodes: usize) -> Arc<PeerList> {
    let peer = |n| Peer::new(key(n), ([127, 0, 0, 1], 1 + n as u16).into(), (1 + n * n) as u64);
    Arc::new(PeerList::new((0..nodes).map(peer).collect()).unwrap())
}

/// Each leader has 100 slots in a row.
struct Schedule;

impl Leaders for Schedule {
    fn is_authentic(&self, _: u64, packet: &[u8]) -> bool {
        packet != b"junk"
    }

    fn leader(&self, slot: u64) -> Option<PublicKey> {
        Some(key(slot as usize / 100))
    }
}

fn block() -> Holding {
    Holding { ranges: std::iter::once(0..32).collect(), id: Some([1; 32]), proof_kinds: 0 }
}

/// What a peer says that holds these blocks and gives no sets.
fn holding(slots: &[u64], request: &Request) -> Option<Answer> {
    let among = |asked: &[Range<u64>]| {
        let held = slots.iter().filter(|slot| asked.iter().any(|range| range.contains(slot)));
        held.map(|&slot| (slot, block())).collect()
    };
    match request {
        Request::Holdings { .. } => Some(Answer::Holdings(among(&[WINDOW]))),
        Request::Blocks { slots } => {
            Some(Answer::Blocks { held: among(slots), listed_below: u64::MAX, reaches_from: 0 })
        }
        _ => None,
    }
}

struct Node {
    repairer: Repairer,
    view: View,
    now: Duration,
    /// How long each answer seems to have taken.
    round_trip: Duration,
    /// Every late fetch that it has started.
    fetches: Vec<LateBlock>,
    cancelled: Vec<u64>,
    calls_for_images: usize,
}

impl Node {
    /// It has every block but those of the `ended` slots.
    fn new(me: usize, list: Arc<PeerList>, seed: u64, ended: &[u64]) -> Self {
        let repairer = Repairer::new(key(me), list, seed, Duration::ZERO);
        let view = View { tip: TIP, polled: WINDOW, fill_limit_bytes: 1 << 30, ..View::default() };
        let (now, round_trip, fetches, cancelled) = Default::default();
        let mut node =
            Self { repairer, view, now, round_trip, fetches, cancelled, calls_for_images: 0 };
        node.set_ended(ended);
        node
    }

    fn set_ended(&mut self, ended: &[u64]) {
        let mut closed = SlotSet::default();
        closed.insert_run(0..WINDOW.end);
        self.view.lacking = Lacking::new(0..WINDOW.end, closed, ended.iter().copied().collect());
    }

    /// Steps once, and has each call answered at once or never. Returns when the next step is due.
    fn step(&mut self, mut answer: impl FnMut(usize, &Request) -> Option<Answer>) -> Duration {
        let mut actions = Vec::new();
        let mut due = self.repairer.step(&self.view, &Schedule, self.now, &mut actions);
        for action in actions {
            match action {
                Action::Call { peer, call } => {
                    self.calls_for_images +=
                        usize::from(matches!(call.request, Request::Images { .. }));
                    let Some(answer) = answer(node_of(peer), &scripted::request(&call)) else {
                        continue;
                    };
                    let reply = scripted::reply(&call, answer, &Schedule);
                    let at = self.now + self.round_trip;
                    self.repairer.on_reply(peer, reply, &Schedule, at, &mut Vec::new());
                    due = if self.repairer.has_news() { self.now + STEP } else { due };
                }
                Action::FetchLate(block) => self.fetches.push(block),
                Action::CancelLate(number) => self.cancelled.push(number),
                _ => {}
            }
        }
        due
    }

    /// Returns whether `is_done` came true within `time`.
    fn run_until(
        &mut self,
        time: Duration,
        mut answer: impl FnMut(usize, &Request) -> Option<Answer>,
        is_done: impl Fn(&Self) -> bool,
    ) -> bool {
        let end = self.now + time;
        while self.now < end && !is_done(self) {
            self.now = self.step(&mut answer);
        }
        is_done(self)
    }

    fn run(&mut self, time: Duration, answer: impl FnMut(usize, &Request) -> Option<Answer>) {
        self.run_until(time, answer, |_| false);
    }

    fn end_fetch(&mut self, is_logged: bool) -> u64 {
        let LateBlock { number, slot, holders, .. } = self.fetches.pop().expect("a fetch");
        let end = LateEnd { number, is_logged, givers: holders.into_iter().collect() };
        self.repairer.on_late_done(end, self.now, &mut Vec::new());
        slot
    }

    fn has_fetch(&self) -> bool {
        !self.fetches.is_empty()
    }

    fn is_ready(&self) -> bool {
        *self.repairer.readiness() == Readiness::Ready
    }
}

#[test]
fn a_lone_holder_among_32_is_found_within_25_s_however_long_it_was_away() {
    for (seed, slot, are_others_dead) in
        (0..32).map(|n| (n, [5, TIP - 5][n as usize % 2], n % 4 > 1))
    {
        let mut node = Node::new(31, list(32), seed, &[slot]);
        let others = |peer: usize, request: &_| {
            holding(&[], request).filter(|_| peer == 30 || !are_others_dead)
        };
        node.run(secs(200 + seed), |peer, request| others(peer, request).filter(|_| peer != 0));
        let all = |peer, request: &_| {
            if peer == 0 { holding(&[slot], request) } else { others(peer, request) }
        };
        assert!(node.run_until(secs(25), all, Node::has_fetch), "seed {seed}");
        assert_eq!((node.fetches[0].slot, &node.fetches[0].holders), (slot, &vec![key(0)]));
    }
}

/// The holder has the least stake, and a third of the members are dead.
#[test]
fn a_lone_copy_reaches_99_in_100_of_2500_members_within_two_minutes() {
    const NODES: usize = 2500;
    let (list, healed_at) = (list(NODES), secs(20));
    let mut nodes: Vec<_> =
        (0..NODES).map(|n| Node::new(n, list.clone(), n as u64, &[5])).collect();
    let is_alive = |node: &usize| node % 3 != 1;
    let mut steps: BinaryHeap<_> =
        (1..NODES).filter(is_alive).map(|n| Reverse((STEP * n as u32 / 16, n))).collect();
    let (alive, mut holders, mut calls, mut now) = (steps.len(), BTreeSet::from([0]), 0, secs(0));
    while holders.len() <= alive * 99 / 100 {
        let Reverse((due, at)) = steps.pop().unwrap();
        (now, nodes[at].now) = (due, due);
        assert!(now < healed_at + secs(120), "only {} have it", holders.len());
        let due = nodes[at].step(|peer, request| {
            calls += usize::from(now >= healed_at);
            let slots: &[u64] = if holders.contains(&peer) { &[5] } else { &[] };
            holding(slots, request).filter(|_| is_alive(&peer) && (peer != 0 || now >= healed_at))
        });
        match nodes[at].has_fetch() {
            true => _ = holders.insert(at),
            false => steps.push(Reverse((due, at))),
        }
    }
    println!("spread in {:?}, with {calls} calls", now - healed_at);
}

#[test]
fn a_node_that_lacks_nothing_makes_no_survey_and_one_that_lacks_a_slot_few() {
    for (ended, most_calls) in [(&[][..], 110), (&[5], 180)] {
        let (mut node, mut calls, mut surveys) = (Node::new(1, list(2500), 0, ended), 0, 0);
        node.run(secs(10), |_, request| holding(&[], request));
        node.run(secs(100), |_, request| {
            calls += 1;
            surveys += usize::from(matches!(request, Request::Blocks { .. }));
            holding(&[], request)
        });
        assert!(calls <= most_calls && (surveys == 0) == ended.is_empty(), "{calls}, {surveys}");
    }
}

#[test]
fn large_late_blocks_come_one_at_a_time_with_leaders_in_turn() {
    let mut ended = vec![1, 2, 3, 101, 102, 201];
    let (mut node, held, mut order) = (Node::new(0, list(3), 0, &ended), ended.clone(), vec![]);
    while !ended.is_empty() {
        node.run(secs(2), |_, request| {
            let mut answer = holding(&held, request)?;
            if let Answer::Blocks { held, .. } = &mut answer {
                held.iter_mut().for_each(|(_, offer)| offer.ranges[0].end = 129);
            }
            Some(answer)
        });
        assert_eq!(node.fetches.len(), 1);
        order.push(node.end_fetch(true));
        ended.retain(|slot| !order.contains(slot));
        node.set_ended(&ended);
    }
    assert_eq!(order, [1, 101, 201, 2, 102, 3]);
}

#[test]
fn small_late_blocks_from_far_away_come_side_by_side() {
    let ended = [1, 101, 201];
    let mut node = Node::new(0, list(4), 0, &ended);
    node.round_trip = Duration::from_millis(200);
    assert!(node.run_until(secs(5), |_, request| holding(&ended, request), Node::has_fetch));
    node.run(Duration::from_millis(100), |_, request| holding(&ended, request));
    assert_eq!(Vec::from_iter(node.fetches.iter().map(|block| block.slot)), ended);
}

#[test]
fn small_late_blocks_come_side_by_side_after_a_holder_died_in_mid_fetch() {
    let ended = [1, 2, 3, 4];
    let mut node = Node::new(0, list(5), 0, &ended);
    node.round_trip = Duration::from_millis(200);
    assert!(node.run_until(secs(5), |_, request| holding(&ended, request), Node::has_fetch));
    let dead = node_of(node.fetches[0].holders[0]);
    node.end_fetch(false);
    node.run(Duration::from_millis(300), |peer, it| holding(&ended, it).filter(|_| peer != dead));
    let slots = BTreeSet::from_iter(node.fetches.iter().map(|block| block.slot));
    assert!(slots.len() >= 3, "{slots:?}");
}

/// Each round stands for a round trip, in which all fetches end.
#[test]
fn holders_that_deliver_give_hundreds_of_small_blocks_in_a_few_rounds_and_others_one_at_a_time() {
    for delivers in [true, false] {
        let mut ended = Vec::from_iter(0..225);
        let (mut node, held) = (Node::new(0, list(4), 0, &ended), ended.clone());
        node.round_trip = Duration::from_millis(200);
        assert!(node.run_until(secs(5), |_, request| holding(&held, request), Node::has_fetch));
        for _ in 0..10 {
            node.run(Duration::from_millis(200), |_, request| holding(&held, request));
            assert!(node.fetches.len() <= if delivers { 35 } else { 3 });
            while node.has_fetch() {
                let slot = node.end_fetch(delivers);
                ended.retain(|&other| !delivers || other != slot);
            }
            node.set_ended(&ended);
        }
        assert_eq!(ended.len(), if delivers { 0 } else { 225 });
    }
}

#[test]
fn a_late_block_whose_fetch_fails_is_tried_again_for_ever() {
    let mut node = Node::new(0, list(2), 0, &[5]);
    for _ in 0..200 {
        assert!(node.run_until(secs(25), |_, request| holding(&[5], request), Node::has_fetch));
        node.end_fetch(false);
    }
    assert!(node.now > secs(200), "and not in a busy loop");
}

#[test]
fn peers_that_trickle_late_blocks_do_not_hold_up_an_honest_one() {
    let ended: Vec<u64> = (0..=10).collect();
    let mut node = Node::new(11, list(12), 0, &ended);
    node.run(secs(60), |peer, request| holding(&[peer as u64], request).filter(|_| peer != 10));
    assert_eq!((node.fetches.len(), node.cancelled.len()), (10, 0));
    let has_honest = |node: &Node| node.fetches.iter().any(|block| block.slot == 10);
    let all = |peer: usize, request: &_| holding(&[peer as u64], request);
    assert!(node.run_until(secs(25), all, has_honest));
}

/// Every peer but the first partners lists one slot a page, so it never has nothing to give.
#[test]
fn visitors_that_never_finish_listing_do_not_push_out_the_partners() {
    let (mut node, mut pages) = (Node::new(0, list(150), 0, &[]), [0; 150]);
    node.run(secs(1), |_, request| holding(&[], request));
    let partners: Vec<_> = node.repairer.partners().collect();
    node.view.lacking = Lacking::new(0..WINDOW.end, SlotSet::default(), SlotSet::default());
    while node.now < secs(60) {
        node.now += STEP * 25;
        node.step(|peer, request| match request {
            Request::Blocks { .. } if !partners.contains(&key(peer)) => {
                pages[peer] += 1;
                Some(Answer::Blocks {
                    held: Vec::new(),
                    listed_below: pages[peer],
                    reaches_from: 0,
                })
            }
            _ => holding(&[], request),
        });
    }
    let kept: Vec<_> = node.repairer.partners().collect();
    assert!(kept.contains(&partners[0]) && kept.len() <= 16, "{} partners", kept.len());
}

#[test]
fn late_blocks_past_the_budget_are_left_to_history_and_a_later_one_is_not() {
    let mut ended: Vec<u64> = (0..20).collect();
    let (mut node, held) = (Node::new(0, list(2), 0, &ended), ended.clone());
    node.view.fill_limit_bytes = 10 * 32_000;
    while node.run_until(secs(60), |_, request| holding(&held, request), Node::has_fetch) {
        let slot = node.end_fetch(true);
        ended.retain(|it| *it != slot);
        node.set_ended(&ended);
        node.view.filled_bytes += 32_000;
    }
    assert_eq!(ended, held[10..]);
    node.set_ended(&[15, WINDOW.start]);
    node.view.polled.start += 1;
    assert!(node.run_until(secs(25), |_, it| holding(&[15, WINDOW.start], it), Node::has_fetch));
    assert_eq!(node.end_fetch(true), WINDOW.start);
}

#[test]
fn a_block_that_only_a_follower_holds_is_fetched_and_the_follower_is_no_contact() {
    // A demoted primary has the node's own key, or an unlisted one.
    for follower in [0, 77] {
        let mut node = Node::new(0, list(5), 0, &[5]);
        node.run(secs(5), |_, request| holding(&[], request));
        node.view.followers = vec![key(follower)];
        node.run(secs(10), |peer, request| holding(&[5], request).filter(|_| peer == follower));
        assert_eq!(node.fetches[0].holders, [key(follower)]);
        assert!(matches!(node.repairer.lag(), Some(Lag::CutOff(_))));
    }
}

#[test]
fn a_spare_is_cut_off_while_its_primary_does_not_serve() {
    let mut spare = Node::new(77, list(1), 0, &[]);
    spare.run(secs(5), |_, request| holding(&[], request));
    assert_eq!(spare.repairer.lag(), None);
    spare.run(secs(5), |_, _| Some(Answer::CatchingUp));
    assert!(spare.repairer.lag().is_some_and(|lag| lag.to_string().contains("primary")));
}

#[test]
fn peers_that_answered_and_then_failed_are_tried_for_30_s_before_the_node_serves() {
    let is_ready = |node: &Node| *node.repairer.readiness() == Readiness::Ready;
    for is_silent in [true, false] {
        let mut node = Node::new(0, list(5), 0, &[]);
        node.view.slots.insert(TIP - 5, SlotView::default());
        node.step(|_, request| holding(&[TIP - 5], request));
        let withholding =
            |request: &_| holding(&[TIP - 5], request).unwrap_or(Answer::Fragments(Vec::new()));
        let failing = |_, request: &_| (!is_silent).then(|| withholding(request));
        let serves = |node: &Node| node.repairer.serves_consumers();
        assert!(!node.run_until(secs(29), failing, |node| is_ready(node) || serves(node)));
        assert!(node.run_until(secs(7), failing, serves));
        assert_eq!(is_ready(&node), !is_silent, "a node that reaches no peer is not ready");
    }
}

#[test]
fn only_a_partner_that_has_delivered_holds_slots_open() {
    let mut node = Node::new(0, list(2), 0, &[]);
    let lack = |node: &mut Node, slots: Range<u64>| {
        let closed = (0..WINDOW.end).filter(|slot| !slots.contains(slot)).collect();
        node.view.lacking = Lacking::new(0..WINDOW.end, closed, SlotSet::default());
        // Its first page ends at slot 7.
        node.run(secs(1), |_, request| match (request, holding(&[5, 6], request)) {
            (Request::Sets { .. }, _) => Some(Answer::Fragments(vec!["a fragment".into()])),
            (_, Some(Answer::Blocks { held, .. })) if held.is_empty() => None,
            (_, Some(Answer::Blocks { held, .. })) => {
                Some(Answer::Blocks { held, listed_below: 7, reaches_from: 0 })
            }
            (_, answer) => answer,
        });
        Vec::from_iter(node.repairer.coming(&node.view).within(0..TIP))
    };
    assert!(lack(&mut node, 5..50).is_empty());
    assert_eq!(lack(&mut node, 6..50), std::slice::from_ref(&(6..50)));
}

/// The partner has closed those slots, so its polls name only its newest block.
#[test]
fn a_host_that_replays_far_behind_its_peers_waits_for_no_timer() {
    let (mut node, held) = (Node::new(0, list(2), 0, &[]), Vec::from_iter(TIP..TIP + 800));
    for tip in TIP..TIP + 100 {
        let (window, mut is_asked) = (tip..tip + 1, false);
        node.view.lacking = Lacking::new(window.clone(), SlotSet::default(), SlotSet::default());
        (node.view.tip, node.view.polled) = (tip, window);
        node.view.slots = [(tip, SlotView::default())].into();
        while !is_asked {
            node.now += STEP;
            node.step(|_, request| match request {
                Request::Holdings { .. } => Some(Answer::Holdings(vec![(TIP + 800, block())])),
                Request::Sets { slot, .. } => {
                    is_asked = *slot == tip;
                    Some(Answer::Fragments(vec!["a fragment".into()]))
                }
                _ => holding(&held, request),
            });
            assert!(node.now < secs(8), "the host is at {tip}");
        }
    }
}

/// A node that is catching up has begun a whole fetch from its only peer, which answers no request
/// for sets in time.
fn beside_slow_holder(held: &[u64]) -> Node {
    let mut node = Node::new(0, list(2), 0, &[]);
    node.view.slots.extend(held.iter().map(|&slot| (slot, SlotView::default())));
    assert!(node.run_until(secs(5), |_, request| holding(held, request), Node::has_fetch));
    node
}

#[test]
fn a_node_that_catches_up_waits_for_a_slow_holder_while_new_sets_are_checked() {
    let (mut node, held) = (beside_slow_holder(&[TIP - 5]), [TIP - 5]);
    for round in 1..20 {
        node.run(secs(5), |_, request| holding(&held, request));
        node.repairer.on_late_progress(node.fetches[0].number, 32 * round.min(10), node.now);
        let is_ready = *node.repairer.readiness() == Readiness::Ready;
        assert!(is_ready == (round > 16) || round == 16, "round {round}");
    }
}

#[test]
fn a_slow_holder_is_asked_for_one_whole_block_after_another_and_for_no_images() {
    let held = [TIP - 10, TIP - 9];
    let mut node = Node { calls_for_images: 0, ..beside_slow_holder(&held) };
    for slot in held {
        for _ in 0..250 {
            node.now += STEP;
            node.step(|_, request| holding(&held, request));
            assert_eq!(node.calls_for_images, 0);
        }
        assert_eq!(node.end_fetch(true), slot);
        node.view.slots.get_mut(&slot).unwrap().ended = true;
    }
}

/// Slot 5 is behind the window, and the log has no room for it before the node is ready.
#[test]
fn a_node_is_ready_only_with_the_windows_blocks_whose_slots_had_ended() {
    let mut ended = vec![5, TIP - 7, TIP - 5];
    let (mut node, held) = (Node::new(0, list(4), 0, &ended), ended.clone());
    node.view.fill_limit_bytes = 0;
    for slot in [TIP - 7, TIP - 5] {
        assert!(!node.run_until(secs(10), |_, request| holding(&held, request), Node::is_ready));
        assert_eq!(node.end_fetch(true), slot);
        ended.retain(|&other| other != slot);
        node.set_ended(&ended);
    }
    assert!(node.run_until(secs(1), |_, request| holding(&held, request), Node::is_ready));
}

#[test]
fn peers_that_withhold_a_late_block_of_the_window_keep_a_node_unready_for_30_s() {
    let (mut node, held) = (Node::new(0, list(9), 0, &[TIP - 5]), [TIP - 5]);
    while !node.is_ready() && node.now < secs(60) {
        node.now = node.step(|_, request| holding(&held, request));
        while node.has_fetch() {
            node.end_fetch(false);
        }
    }
    assert!((secs(30)..secs(37)).contains(&node.now), "{:?}", node.now);
}

#[test]
fn a_node_that_is_catching_up_asks_for_the_slots_that_its_window_jumps_over() {
    let held @ [withheld, missed, newest] = [TIP - 5, TIP + 50, TIP + 95];
    let answer = |request: &_| match holding(&held, request)? {
        Answer::Holdings(held) => Some(Answer::Holdings([held, vec![(newest, block())]].concat())),
        other => Some(other),
    };
    let mut node = Node::new(0, list(2), 0, &[withheld]);
    assert!(!node.run_until(secs(1), |_, request| answer(request), Node::is_ready));
    let window = WINDOW.start + 100..WINDOW.end + 100;
    let closed = SlotSet::from_runs(std::iter::once(0..WINDOW.end));
    node.view.lacking = Lacking::new(0..window.end, closed, SlotSet::from_iter([withheld]));
    node.view.slots = window.clone().map(|slot| (slot, SlotView::default())).collect();
    (node.view.tip, node.view.polled) = (TIP + 100, window);
    let mut is_asked_for = false;
    node.run(secs(1), |_, request| {
        if let Request::Blocks { slots } = request {
            is_asked_for |= slots.iter().any(|run| run.contains(&missed));
        }
        answer(request)
    });
    assert!(is_asked_for);
}

/// Bug 8013.
#[test]
fn a_holder_earns_further_fetches_even_if_its_block_is_seen_before_its_fetch_ends() {
    let slots = Vec::from_iter(1..20);
    let mut node = Node::new(1, list(2), 0, &slots);
    let answer = |_, request: &_| holding(&slots, request);
    assert!(node.run_until(secs(25), answer, Node::has_fetch));
    let first = node.fetches.pop().unwrap();
    assert_eq!((first.slot, node.has_fetch()), (1, false));
    node.set_ended(&slots[1..]);
    node.step(answer);
    node.fetches.push(first);
    node.end_fetch(true);
    node.step(answer);
    assert!(node.fetches.iter().any(|it| it.is_extra) && node.cancelled.is_empty());
}
