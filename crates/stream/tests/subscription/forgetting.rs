//! Cursors and logs forget old holes. These tests hold them against a consumer that forgets nothing.

use std::collections::BTreeMap;
use std::ops::Range;

use keelway_log::SimDisk;
use keelway_stream::{IfTooOld, Present, Start, Subscription};
use keelway_types::{Seats, SlotLength, Window};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::*;

/// Nodes tick, and the consumer reads, once in so many rounds.
const ROUNDS_PER_STEP: u64 = 10;

/// Each block names the last one of its seat.
struct SeatChain {
    seats: u64,
    blocks: BTreeMap<u64, TestBlock>,
}

impl SeatChain {
    /// Only the first `led` seats make blocks. Those of every seventh round have two sets.
    fn new(seats: u64, led: u64, rounds: u64) -> Self {
        let mut last = BTreeMap::new();
        let link = |slot: u64| {
            let parent = last.entry(slot % seats).or_insert((0, [0; 32]));
            let sets = 1 + usize::from((slot / seats).is_multiple_of(7));
            let block = child_of(*parent, slot, &vec![(1, 0); sets]);
            *parent = (slot, block.sets[sets - 1].root);
            (slot, block)
        };
        let slots = (seats..seats * rounds).filter(|slot| slot % seats < led);
        Self { seats, blocks: slots.map(link).collect() }
    }

    /// It has two steps behind the tip, and its timers run out at once.
    fn window(&self, round: u64) -> Window {
        let (tip, first) =
            (round * self.seats, round.saturating_sub(2 * ROUNDS_PER_STEP) * self.seats);
        let (seats, slot_length) = (
            Seats::ONE.then(0, self.seats as u8),
            SlotLength::DEFAULT.with_seats(self.seats).unwrap(),
        );
        let around =
            Window { tip, first, held_below: first, owed_below: first, ..Window::EVERYTHING };
        Window {
            expire_below: first,
            gap_below: first,
            lost_below: first,
            seats,
            slot_length,
            ..around
        }
    }

    /// Gives the node the step that ends before `round`. Of a missed block it gets only a second set, if it `overhears`.
    fn send(&self, node: &mut TestNode, round: u64, outages: &[Outage], overhears: bool) {
        let slots = (round - ROUNDS_PER_STEP) * self.seats..round * self.seats;
        for (&slot, block) in self.blocks.range(slots) {
            let is_missed = |(seat, rounds): &Outage| {
                slot % self.seats == *seat && rounds.contains(&(slot / self.seats))
            };
            match outages.iter().any(is_missed) {
                true => node.send(block.sets[1..].iter().filter(|_| overhears)),
                false => node.send(&block.sets),
            }
        }
        node.tick(self.window(round));
    }

    fn read(&self, consumer: &mut Consumer, node: &TestNode, round: u64) {
        let window @ Window { tip, seats, slot_length, .. } = self.window(round);
        let now = Present { tip: Some(tip), slot_length, seats, ..Present::default() };
        let opened = Subscription::open_at(node.log(), &consumer.start, IfTooOld::Gap, now);
        let mut subscription = opened.unwrap();
        subscription.expire_below(window.lost_below);
        subscription.run_parent_timer(window.into());
        consumer.take_all(&mut subscription);
        consumer.start = Start::Cursor(subscription.cursor());
    }

    /// The blocks before `round` that no event has named, though later ones descend from them.
    fn unnamed(&self, consumer: &Consumer, round: u64) -> Vec<u64> {
        let is_named = |slot: &u64| {
            consumer.ended.contains_key(slot)
                || consumer.maybe_had.contains(slot)
                || consumer.gaps.iter().chain(&consumer.doubts).any(|it| it.contains(slot))
        };
        self.blocks.range(..round * self.seats).map(|it| *it.0).filter(|it| !is_named(it)).collect()
    }
}

/// A seat, and the rounds in which a node does not hear it.
type Outage = (u64, Range<u64>);

fn steps(rounds: u64) -> impl Iterator<Item = u64> {
    (1..=rounds / ROUNDS_PER_STEP).map(|step| step * ROUNDS_PER_STEP)
}

/// Bug 12102.
#[test]
fn a_failover_during_a_seats_long_outage_hides_none_of_its_blocks() {
    let (chain, outages) = (SeatChain::new(2, 2, 320), [(1, 15..275)]);
    for overhears in [false, true] {
        let (first, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::default());
        let mut nodes = [TestNode::beside(&first, ROOMY_BYTES), first];
        for round in steps(320) {
            chain.send(&mut nodes[0], round, &outages, false);
            chain.send(&mut nodes[1], round, &outages, overhears);
            chain.read(&mut consumer, &nodes[usize::from(round > 260)], round);
        }
        assert_eq!(chain.unnamed(&consumer, 320), [0; 0], "{overhears}");
    }
}

/// Bugs 12103 and 13308.
#[test]
fn an_outage_that_outlasts_what_the_log_remembers_is_named_in_doubt() {
    const ROUNDS: u64 = 4600;
    let (chain, outages) = (SeatChain::new(32, 2, ROUNDS), [(1, 15..ROUNDS - 45)]);
    let (mut node, mut consumer) =
        (TestNode::with_slots(4 << 20, 32 * ROUNDS), Consumer::default());
    for round in steps(ROUNDS) {
        chain.send(&mut node, round, &outages, false);
        chain.read(&mut consumer, &node, round);
    }
    assert_eq!(chain.unnamed(&consumer, ROUNDS), [0; 0]);
    let in_reach = 32 * ROUNDS - u64::from(u16::MAX);
    let [doubt] = &consumer.doubts[..] else { panic!("{} gaps in doubt", consumer.doubts.len()) };
    assert!(*doubt.end() < in_reach, "{doubt:?}");
}

#[test]
fn no_outage_failover_wipe_or_trim_leaves_a_silent_hole() {
    const ROUNDS: u64 = 520;
    const CALM_FROM: u64 = 460;
    let chains =
        [SeatChain::new(2, 2, ROUNDS), SeatChain::new(3, 3, ROUNDS), SeatChain::new(4, 3, ROUNDS)];
    let first = std::env::var("KEELWAY_FIRST_SEED").map_or(0, |it| it.parse().unwrap());
    // Each of the last ones has shown a hole of its own.
    for seed in
        (first..first + 6).chain([52, 67, 90, 102, 211, 224].into_iter().filter(|_| first == 0))
    {
        let chain = &chains[seed as usize % chains.len()];
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut outage = |most_rounds| {
            let end = random.random_range(CALM_FROM / 2..CALM_FROM);
            let start = end.saturating_sub(random.random_range(1..most_rounds)).max(15);
            (random.random_range(1..chain.seats), start..end)
        };
        let shared = [outage(CALM_FROM), outage(CALM_FROM), outage(20)];
        let outages = [(); 2].map(|()| [&shared[..], &[outage(100)]].concat());
        let log_bytes = if random.random() { ROOMY_BYTES } else { 1 << 20 };
        let first = TestNode::with_slots(log_bytes, 4 * ROUNDS);
        let mut nodes = [TestNode::beside(&first, log_bytes), first];
        let (overhears, mut consumer) = (random.random_ratio(1, 3), Consumer::default());
        let (mut reads_from, mut paused_until, mut story) = (0, 0, Vec::new());
        for round in steps(ROUNDS) {
            for (node, outages) in nodes.iter_mut().zip(&outages) {
                chain.send(node, round, outages, overhears);
            }
            if round >= paused_until {
                chain.read(&mut consumer, &nodes[reads_from], round);
            }
            let fault = random.random_range(0..30);
            match fault {
                _ if round >= CALM_FROM => continue,
                0 | 1 => reads_from = 1 - reads_from,
                2 => nodes[reads_from].restart(SimDisk::wipe),
                3 => paused_until = (round + random.random_range(0..150)).min(CALM_FROM + 40),
                _ => continue,
            }
            story.push((round, fault));
        }
        let unnamed = chain.unnamed(&consumer, ROUNDS);
        assert_eq!(
            unnamed, [0; 0],
            "seed {seed}: {outages:?}, {log_bytes}, {overhears}, {story:?}"
        );
    }
}
