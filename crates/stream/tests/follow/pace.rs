//! Followers that read at a fixed share of the chain's rate.

use std::time::Duration;

use keelway_log::Options;
use keelway_proto::{BlockName, FollowBatch, FollowKind, MOST_ENTRIES, ReadMark};
use keelway_stream::archive::Archive;
use keelway_stream::follow::{Following, OldRead};
use keelway_stream::{IfTooOld, Kind, Polled, Previews, Start, Subscription};

use crate::consumer::Consumer;
use crate::rig::{CHAIN, TestNode, block_of, child_of};

const SETS: usize = 8;
const K: u8 = 32;
const SET_TIME: Duration = Duration::from_millis(50);
/// About 80 blocks.
const LOG_BYTES: u64 = 24 << 20;

/// A chain that grows by one set in each step, and a follower that is polled as the API polls it.
struct Run {
    node: TestNode,
    now: Duration,
    chain: Vec<BlockName>,
    has_liars: bool,
    consumer: Consumer,
    call: Option<Following>,
    /// A read, and when the disk will have done it.
    old_read: Option<(OldRead, Duration)>,
    disk_time: Duration,
    calls_again_at_each_block: bool,
    /// How many sets it may still read.
    credit: f64,
    sets_read: usize,
    /// The steps after which it lacked the newest range.
    late_steps: usize,
    subscriber: Option<Subscriber>,
}

/// Reads as much in each step as the follower.
struct Subscriber {
    subscription: Subscription,
    credit: f64,
    /// Those of its blocks.
    slots: Vec<u64>,
}

impl Subscriber {
    fn read(&mut self, sets: f64) {
        self.credit = self.credit.min(0.0) + sets;
        while self.credit > 0.0
            && let Some(batch) = self.subscription.poll().unwrap()
        {
            for event in batch.events {
                match event.kind {
                    Some(Kind::Range(_)) => self.credit -= 1.0,
                    Some(Kind::Block(block)) => self.slots.push(block.slot),
                    _ => {}
                }
            }
        }
    }
}

impl Run {
    /// The follower starts this many blocks behind.
    fn behind(blocks: usize) -> Self {
        Self::on_log_of(LOG_BYTES, 512 << 10, blocks)
    }

    fn on_log_of(log_bytes: u64, segment_bytes: u64, blocks: usize) -> Self {
        let options = Options { cache_bytes: 512 << 10, ..Options::new(CHAIN, log_bytes) };
        let mut run = Self {
            node: TestNode::with(Options { segment_bytes, ..options }),
            now: Duration::ZERO,
            chain: Vec::new(),
            has_liars: false,
            consumer: Consumer::from_slot(1),
            call: None,
            old_read: None,
            disk_time: Duration::ZERO,
            calls_again_at_each_block: false,
            credit: 0.0,
            sets_read: 0,
            late_steps: 0,
            subscriber: None,
        };
        run.grow(blocks, 0.0);
        run.late_steps = 0;
        assert_eq!(run.next_batch().unwrap().events, []);
        run
    }

    fn grow(&mut self, blocks: usize, share: f64) {
        for _ in 0..blocks {
            let parent = self.chain.last().copied().unwrap_or((0, [9; 32]));
            let slot = parent.0 + 2;
            let block = child_of(parent, slot, &[(K, 0); SETS]);
            self.chain.push((slot, block.sets[SETS - 1].root));
            for set in &block.sets {
                if self.has_liars {
                    self.node.change(|ledger, now| ledger.note_overload(1, 0, now));
                }
                self.node.send([set]);
                self.read(share);
                let begun = self.consumer.begun.get(&slot).and_then(|ranges| ranges.last());
                let has_it = begun.is_some_and(|range| range.root == set.root[..])
                    || self.consumer.blocks.contains_key(&(slot, set.root));
                self.late_steps += usize::from(!has_it);
            }
            if self.has_liars {
                // One signs two versions, and the next names a parent that does not exist.
                let (slot, lie) = (slot + 1, slot / 2 % 2);
                self.node.send(&child_of((slot - 2, [7; 32]), slot, &[(1, 0); 2]).sets);
                self.node.send(block_of(slot, &[(1, 1)]).sets.iter().filter(|_| lie == 0));
            }
        }
    }

    fn read(&mut self, sets: f64) {
        self.now += SET_TIME;
        self.subscriber.iter_mut().for_each(|it| it.read(sets));
        self.credit = self.credit.min(0.0) + sets;
        while self.credit > 0.0
            && let Some(batch) = self.next_batch()
        {
            let is_honest_range = |kind: &Option<FollowKind>| matches!(kind, Some(FollowKind::Range(range)) if range.slot % 2 == 0);
            let sets = batch.events.iter().filter(|it| is_honest_range(&it.kind)).count();
            (self.credit, self.sets_read) = (self.credit - sets as f64, self.sets_read + sets);
            let blocks = self.consumer.blocks.len();
            self.consumer.list.note_read_to(batch.read_to);
            self.consumer.take(batch.events);
            if self.calls_again_at_each_block && self.consumer.blocks.len() > blocks {
                (self.call, self.old_read) = (None, None);
            }
        }
    }

    fn next_batch(&mut self) -> Option<FollowBatch> {
        let now = self.now;
        let call = self.call.get_or_insert_with(|| {
            let (archive, has) = (Archive::new(self.node.log()), self.consumer.list.clone());
            Following::new(archive, Previews::default(), has, None, now).unwrap()
        });
        loop {
            if let Some((read, _)) = self.old_read.take_if(|(_, done)| *done <= now) {
                call.end_old_read(read.run(), now).unwrap();
            }
            match call.poll_memory(now) {
                Polled::Batch(batch) => return Some(batch),
                Polled::CaughtUp if self.old_read.as_ref().is_some_and(|it| it.1 <= now) => {}
                Polled::CaughtUp => return None,
                Polled::NeedsDisk => match call.begin_old_read(now) {
                    Some(read) => self.old_read = Some((read, now + self.disk_time)),
                    None => return call.poll(now).unwrap(),
                },
            }
        }
    }

    fn unbroken_blocks(&self) -> usize {
        self.chain.iter().take_while(|block| self.consumer.blocks.contains_key(block)).count()
    }

    fn assert_gets_all(mut self) {
        (0..1000).for_each(|_| self.read(100.0));
        assert_eq!(self.unbroken_blocks(), self.chain.len());
    }
}

#[test]
fn a_slow_followers_chain_grows_by_what_it_reads_and_it_loses_no_block() {
    for (share, behind) in [(0.5, 0), (0.5, 5), (0.95, 0), (0.95, 5), (0.95, 50)] {
        for has_liars in [false, true] {
            let mut run = Run { has_liars, ..Run::behind(behind) };
            run.grow(100, share);
            let (chain, read) = (run.unbroken_blocks() * SETS, run.sets_read);
            assert!(chain * 10 >= read * 9, "{chain} of {read} sets at {share}, {behind} behind");
            assert!(run.node.log().segments().start > 0);
            run.assert_gets_all();
        }
    }
}

#[test]
fn a_slow_follower_that_calls_again_as_its_root_moves_stays_in_order() {
    let mut run = Run::behind(10);
    run.grow(5, 0.5);
    run.calls_again_at_each_block = true;
    run.grow(80, 0.5);
    assert!(run.unbroken_blocks() * SETS * 10 >= run.sets_read * 9);
}

#[test]
fn a_slow_follower_is_told_of_a_missing_ancestor() {
    let mut run = Run { has_liars: true, ..Run::behind(0) };
    run.grow(2, 0.0);
    run.grow(20, 0.95);
    // That is the word for `missing` here, since the archive has no schedule.
    let verdicts = run.consumer.verdicts;
    assert!(verdicts.iter().any(|it| it.starts_with("unscheduled")), "{verdicts:?}");
}

#[test]
fn a_follower_that_is_barely_faster_than_the_chain_is_not_overtaken_by_the_trimming() {
    for has_liars in [false, true] {
        let mut run = Run { has_liars, ..Run::behind(20) };
        run.grow(150, 1.05);
        run.assert_gets_all();
    }
}

#[test]
fn a_follower_that_the_trimming_has_overtaken_finishes_as_many_blocks_as_a_subscriber() {
    for share in [0.2, 0.3] {
        // As in the default log, a segment holds about one and a half blocks.
        let mut run = Run::on_log_of(16 << 20, 384 << 10, 0);
        let mut subscription =
            Subscription::open_with(run.node.log(), &Start::Slot(1), IfTooOld::Gap).unwrap();
        let (mut credit, mut subscribers_blocks) = (0.0, 0);
        for _ in 0..150 {
            run.grow(1, share);
            credit += share * SETS as f64;
            while credit > 0.0
                && let Some(batch) = subscription.poll().unwrap()
            {
                for event in batch.events {
                    credit -= f64::from(matches!(event.kind, Some(Kind::Range(_))));
                    subscribers_blocks += usize::from(matches!(event.kind, Some(Kind::Block(_))));
                }
            }
        }
        let blocks = run.consumer.blocks.len();
        assert!(blocks >= subscribers_blocks, "{blocks} and {subscribers_blocks} at {share}");

        // The chain halts just after a loss, so what was put off is never trimmed, and must come.
        run.consumer.verdicts.clear();
        while !run.consumer.verdicts.iter().any(|it| it.contains("lost")) {
            run.grow(1, share);
        }
        (0..1000).for_each(|_| run.read(100.0));
        let had = std::mem::replace(&mut run.consumer, Consumer::from_slot(1)).blocks;
        run.call = None;
        (0..1000).for_each(|_| run.read(100.0));
        assert!(run.consumer.blocks.len() > 40);
        assert!(run.consumer.blocks.keys().all(|block| had.contains_key(block)));
    }
}

/// Bug 9025.
#[test]
fn a_slow_follower_gets_all_that_a_subscriber_gets_until_both_are_overtaken_and_then_no_fewer() {
    // Without a head start, the subscriber would lose the next block to the next trim.
    for (share, least_blocks) in [(0.3, 40), (0.5, 90)] {
        let mut run = Run::on_log_of(16 << 20, 384 << 10, 0);
        let subscription =
            Subscription::open_with(run.node.log(), &Start::Slot(1), IfTooOld::Gap).unwrap();
        run.subscriber = Some(Subscriber { subscription, credit: 0.0, slots: Vec::new() });
        run.grow(200, share);
        let slots = run.subscriber.take().unwrap().slots;
        let unbroken = slots.iter().zip(&run.chain).take_while(|(slot, it)| **slot == it.0).count();
        assert!(
            unbroken < slots.len() && unbroken <= run.unbroken_blocks(),
            "{unbroken} at {share}"
        );
        assert!((least_blocks..=run.consumer.blocks.len()).contains(&slots.len()), "{slots:?}");
    }
}

#[test]
fn a_faster_follower_gets_new_ranges_first_even_from_the_start_of_a_full_log() {
    for (share, behind) in [(5.0, 10), (5.0, 70)] {
        let mut run = Run::behind(behind);
        run.grow(20, share);
        assert_eq!(run.late_steps, 0, "{behind} behind");
        assert_eq!(run.unbroken_blocks(), run.chain.len());
    }
}

/// Bugs 12104 and 12105.
#[test]
fn a_faster_follower_gets_old_blocks_first_once_its_list_is_half_full() {
    for disk_time in [Duration::ZERO, 10 * SET_TIME] {
        let mut run = Run { disk_time, call: None, ..Run::behind(10) };
        for slot in (1000..).take(MOST_ENTRIES / 2) {
            let block = crate::gate::block((slot, [1; 32]), (0, [0; 32]));
            run.consumer.list.note(&FollowKind::Block(block)).unwrap();
        }
        for _ in 0..10 {
            run.grow(1, 3.0);
            assert_eq!(run.unbroken_blocks(), run.consumer.blocks.len());
        }
        run.assert_gets_all();
    }
}

/// Bug 12503. That is how `Blocks` calls.
#[test]
fn a_call_that_asks_for_old_blocks_first_gets_them_first_even_from_a_slow_disk() {
    let mut run = Run { disk_time: 30 * SET_TIME, call: None, ..Run::behind(10) };
    run.consumer.list.note_read_to(Some(ReadMark { slow: true, ..ReadMark::default() }));
    for _ in 0..10 {
        run.grow(1, 3.0);
        assert_eq!(run.unbroken_blocks(), run.consumer.blocks.len());
    }
    run.assert_gets_all();
}

#[test]
fn a_follower_that_has_caught_up_gets_new_ranges_first_again() {
    let mut run = Run::behind(0);
    run.grow(20, 0.5);
    assert!(run.consumer.list.read_to().unwrap().slow);
    run.grow(10, 5.0);
    assert!(!run.consumer.list.read_to().unwrap().slow);
}

#[test]
fn new_ranges_do_not_wait_for_a_disk_that_is_slower_than_the_chain() {
    for disk_time in [10 * SET_TIME, Duration::from_secs(100)] {
        let mut run = Run { disk_time, ..Run::behind(50) };
        run.grow(20, 5.0);
        assert_eq!(run.late_steps, 0);
    }
}
