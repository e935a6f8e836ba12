//! The fill against a node that exists only as lists, in virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use keelway_client::fill::Fill;
use keelway_client::proto::{Abandoned, Block, Conflict, Gap, HistoryGap, Late, SetEnd};
use keelway_client::{Event, EventBatch, FetchedBlock, HistoryItem, Kind, Refusal, Start};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const TICK: Duration = Duration::from_millis(10);

fn root(slot: u64, set: u32) -> Bytes {
    [slot.to_le_bytes(), u64::from(set).to_le_bytes()].concat().repeat(2).into()
}

/// Two sets of one byte.
fn block(slot: u64, parent_slot: u64) -> FetchedBlock {
    let (id, parent_id) = (root(slot, 2), root(parent_slot, 2));
    FetchedBlock {
        block: Block { slot, id, parent_slot, parent_id, bytes: 2, alpenglow: None },
        sets: [1, 2].map(|end| SetEnd { end, root: root(slot, end), bytes: 1, batches: 0 }).into(),
        pieces: vec![Bytes::from_static(b"ab")],
        ..FetchedBlock::default()
    }
}

fn gap(first_slot: u64, last_slot: u64) -> Kind {
    Kind::Gap(Gap { first_slot, last_slot, maybe_had: false })
}

fn late(slot: u64, maybe_had: bool) -> Kind {
    Kind::Late(Late { slot, id: root(slot, 2), maybe_had, ..Late::default() })
}

fn live(slot: u64) -> Kind {
    Kind::Block(Block { slot, ..Block::default() })
}

fn abandoned(slot: u64, reason: &str, end: u32) -> Kind {
    let root_prefix = root(slot, end).slice(..20);
    Kind::Abandoned(Abandoned { slot, reason: reason.into(), end, root_prefix })
}

#[derive(Default)]
struct Node {
    /// Each event's `seq` and kind. Its cursor is its number.
    stream: Vec<(u64, Kind)>,
    /// The parent of each block that can be had.
    parents: BTreeMap<u64, u64>,
    /// Blocks that History finds only through a child.
    unlisted: Vec<u64>,
    /// A fetch of these never ends.
    searched_for: Vec<u64>,
    /// Calls fail until then.
    cut_off_until: Duration,
    /// History has only a gap until then.
    partitioned_until: Duration,
    seats: u8,
}

impl Node {
    fn with_chain(slots: impl IntoIterator<Item = u64>, stream: Vec<(u64, Kind)>) -> Self {
        let mut parent = 0;
        let link = |slot| (slot, std::mem::replace(&mut parent, slot));
        Self { parents: slots.into_iter().map(link).collect(), stream, ..Self::default() }
    }

    fn history(&self, slots: RangeInclusive<u64>, now: Duration) -> VecDeque<HistoryItem> {
        if now < self.partitioned_until {
            let (first_slot, last_slot) = slots.into_inner();
            return [HistoryItem::Gap(HistoryGap { first_slot, last_slot, ..Default::default() })]
                .into();
        }
        let mut items = VecDeque::new();
        for (&slot, &parent) in self.parents.range(slots.clone()) {
            match self.parents.get(&parent) {
                _ if !slots.contains(&parent) => {}
                None => items.push_back(HistoryItem::Gap(HistoryGap {
                    first_slot: parent,
                    last_slot: parent,
                    ..HistoryGap::default()
                })),
                Some(&older) if self.unlisted.contains(&parent) => {
                    items.push_back(HistoryItem::Block(block(parent, older)));
                }
                Some(_) => {}
            }
            if !self.unlisted.contains(&slot) {
                items.push_back(HistoryItem::Block(block(slot, parent)));
            }
        }
        items
    }

    /// A consumer's events for 20 s, each with its time. One call is answered at each tick.
    /// An empty cursor starts a new fill.
    fn fill_from(&self, cursor: &str) -> Vec<(Duration, Event)> {
        let start = if cursor.is_empty() { Start::Oldest } else { Start::Cursor(cursor.into()) };
        let (mut fill, start) = Fill::new(start).unwrap();
        let start = if let Start::Cursor(cursor) = start { cursor.parse().unwrap() } else { 0 };
        fill.set_seats(self.seats);
        let event = |(number, (seq, kind)): (usize, (u64, Kind))| Event {
            seq,
            cursor: number.to_string(),
            kind: Some(kind),
            ..Event::default()
        };
        let events = (1..).zip(self.stream.clone()).skip(start).map(event);
        let cursor = self.stream.len().to_string();
        let end = EventBatch { cursor, ..EventBatch::default() };
        fill.on_batch(EventBatch { events: events.collect(), ..end.clone() });
        let (mut got, mut call, mut items) = (Vec::new(), None, VecDeque::new());
        for now in (0..2000).map(|tick| tick * TICK) {
            while let Some(batch) = fill.poll(now) {
                got.extend(batch.events.into_iter().map(|event| (now, event)));
            }
            if fill.report(now).is_some() {
                fill.on_batch(end.clone());
            }
            if call != fill.history() {
                call = fill.history();
                items = call.clone().map(|slots| self.history(slots, now)).unwrap_or_default();
            }
            if fill.fetch().is_some() && now < self.cut_off_until {
                fill.on_fetch(Err(Refusal::CatchingUp(String::new()).into()), now);
            } else if let Some((slot, _)) =
                fill.fetch().filter(|it| !self.searched_for.contains(&it.0))
            {
                let found = self.parents.get(&slot).map(|&parent| block(slot, parent));
                fill.on_fetch(found.ok_or(Refusal::NotFound(Default::default()).into()), now);
            } else if call.is_some() && now < self.cut_off_until {
                fill.on_history(Err(Refusal::CatchingUp(String::new()).into()), now);
                call = None;
            } else if call.is_some() {
                call.take_if(|_| items.is_empty());
                fill.on_history(Ok(items.pop_front()), now);
            }
        }
        got
    }

    fn story(&self, cursor: &str) -> Vec<String> {
        story(&self.fill_from(cursor))
    }
}

fn story(events: &[(Duration, Event)]) -> Vec<String> {
    let words = |(_, event): &(Duration, Event)| match event.kind.as_ref().unwrap() {
        Kind::Range(range) => format!("range {}.{}", range.slot, range.start),
        Kind::Block(block) => format!("block {}", block.slot),
        Kind::Abandoned(it) => format!("{} {}", it.reason, it.slot),
        Kind::Gap(gap) => format!("gap {}-{}", gap.first_slot, gap.last_slot),
        Kind::Late(late) if late.maybe_had => format!("maybe {}", late.slot),
        Kind::Late(late) => format!("late {}", late.slot),
        Kind::Conflict(conflict) => format!("{} {}", conflict.kind, conflict.slot),
        Kind::Drop(drop) => format!("{} {}.{}", drop.reason, drop.slot, drop.set),
        other => panic!("{other}"),
    };
    events.iter().map(words).collect()
}

fn without_ranges(mut story: Vec<String>) -> Vec<String> {
    story.retain(|words| !words.starts_with("range"));
    story
}

#[test]
fn a_late_block_comes_whole_and_what_can_not_be_filled_is_passed_on() {
    let stream = [abandoned(2, "expired", 0), late(1, true), late(2, false), late(9, false)];
    let node = Node::with_chain(1..=2, (1..).zip(stream).collect());
    let expected = ["expired 2", "maybe 1", "range 2.0", "range 2.1", "block 2", "late 9"];
    assert_eq!(node.story(""), expected);
}

#[test]
fn a_doubted_late_follows_another_block_of_its_slot_even_after_a_resume() {
    let other = Late { slot: 1, id: root(9, 2), maybe_had: true, ..Late::default() };
    let stream = vec![(0, abandoned(1, "diverged", 1)), (1, Kind::Late(other))];
    let node = Node { searched_for: vec![1], ..Node::with_chain([1], stream) };
    let events = node.fill_from("");
    assert_eq!(without_ranges(story(&events)), ["diverged 1", "block 1", "maybe 1"]);
    assert_eq!(node.story(&events[events.len() - 2].1.cursor), ["maybe 1"]);
}

#[test]
fn a_gap_in_doubt_is_passed_on_and_not_filled() {
    let doubt = Kind::Gap(Gap { first_slot: 1, last_slot: 1, maybe_had: true });
    let node = Node::with_chain(1..=2, vec![(0, doubt), (0, gap(2, 2))]);
    assert_eq!(without_ranges(node.story("")), ["gap 1-1", "block 2"]);
}

#[test]
fn a_block_whose_late_is_left_to_the_consumer_is_not_given_too() {
    let lates = (1..=100).map(|slot| late(slot, slot == 1));
    let mut node =
        Node::with_chain(1..=100, (1..).zip([gap(1, 100)].into_iter().chain(lates)).collect());
    node.cut_off_until = Duration::from_secs(3);
    let story = without_ranges(node.story(""));
    assert!(story.contains(&"maybe 1".into()) && story.contains(&"block 2".into()));
    let mut slots: Vec<u64> =
        Vec::from_iter(story[1..].iter().map(|it| it.split_once(' ').unwrap().1.parse().unwrap()));
    slots.sort();
    assert_eq!(slots, Vec::from_iter(1..=100u64));
}

#[test]
fn late_blocks_come_whole_and_once_however_many_wait_and_after_a_resume() {
    let slots = || (1..=200).map(|n| 2 * n);
    let mut node = Node::with_chain(slots(), slots().map(|it| (it, late(it, false))).collect());
    node.cut_off_until = Duration::from_secs(3);
    let sorted = |events: &[_]| BTreeSet::from_iter(without_ranges(story(events)));
    let (events, blocks) = (node.fill_from(""), slots().map(|it| format!("block {it}")).collect());
    assert_eq!((sorted(&events), events.len()), (blocks, 600));
    let resumed = [&events[..1], &node.fill_from(&events[0].1.cursor)].concat();
    assert_eq!((sorted(&resumed), resumed.len()), (sorted(&events), 600));
}

#[test]
fn a_late_block_that_the_cursor_has_no_room_for_is_announced_and_still_comes() {
    let slots = || (1..=600).map(|n| 2 * n);
    let mut node = Node::with_chain(slots(), slots().map(|it| (it, late(it, false))).collect());
    node.cut_off_until = Duration::from_secs(1);
    let story = node.story("");
    assert!(story.contains(&"late 1200".into()));
    assert_eq!(story.iter().filter(|it| it.starts_with("block")).count(), 600);
}

#[test]
fn a_call_that_began_before_a_late_does_not_pass_over_its_block() {
    let (mut fill, now) = (Fill::new(Start::Oldest).unwrap().0, Duration::from_secs(1));
    pass(&mut fill, [gap(100, 100)]);
    assert_eq!(fill.history(), Some(100..=100));
    let events = (1..=64).chain([100]).map(|slot| late(slot, false));
    let events = events.map(|kind| Event { seq: 1, kind: Some(kind), ..Event::default() });
    fill.on_batch(EventBatch { events: events.collect(), ..EventBatch::default() });
    (1..=2).for_each(|step| _ = fill.poll(step * now));
    fill.on_history(Ok(None), 2 * now);
    fill.poll(3 * now);
    assert_eq!(fill.history(), Some(100..=100));
}

#[test]
fn a_slot_is_not_filled_after_its_conflict() {
    let conflict = |slot, kind: &str| {
        Kind::Conflict(Conflict { slot, kind: kind.into(), ..Conflict::default() })
    };
    let stream = [gap(1, 2), conflict(1, "equivocation"), conflict(2, "parent_root")];
    let story = without_ranges(Node::with_chain(1..=2, (1..).zip(stream).collect()).story(""));
    assert_eq!(story, ["gap 1-2", "equivocation 1", "parent_root 2", "block 2"]);
}

#[test]
fn a_late_block_does_not_wait_for_the_search_for_another() {
    let mut node = Node::with_chain([3], (1..=3).map(|slot| (slot, late(slot, false))).collect());
    node.searched_for = vec![1, 2];
    assert_eq!(without_ranges(node.story("")), ["block 3"]);
}

#[test]
fn an_expired_slot_is_filled_though_the_node_never_says_late() {
    let stream = vec![(1, abandoned(1, "expired", 0)), (2, abandoned(2, "conflict", 0))];
    let story = without_ranges(Node::with_chain(1..=2, stream).story(""));
    assert_eq!(story, ["expired 1", "conflict 2", "block 1"]);
}

#[test]
fn a_cursor_that_a_fill_of_version_0_3_0_gave_goes_on_in_the_middle_of_its_block() {
    const ROOT: &str = "b094f3e7a89a74049089442b64fcec4a5012012ea09ae7be00eada526587b6d6";
    const NODES: &str = "k1.kiH1r-up0aCRg3cBAOkHAAAB6QcLAekHCwAB6QcAAAHpBwvJk2Ti";
    let cursor = format!("f1.43da1e2b.1002.1012.16.{ROOT}.{NODES}");
    let (mut fill, start) = Fill::new(Start::Cursor(cursor)).unwrap();
    assert_eq!((start, fill.poll(TICK)), (Start::Cursor(NODES.into()), None));
    assert_eq!(fill.history(), Some(1002..=1012));
    fill.on_history(Ok(Some(HistoryItem::Block(recorded_block(1002, 1001, ROOT)))), TICK);
    assert_eq!(next_story(&mut fill), ["range 1002.16", "block 1002"]);
}

/// A block whose sets have 16 indices each, and whose first set has this root.
fn recorded_block(slot: u64, parent_slot: u64, first_root: &str) -> FetchedBlock {
    let mut fetched = block(slot, parent_slot);
    (fetched.sets[0].end, fetched.sets[1].end) = (16, 32);
    fetched.sets[0].root = hex::decode(first_root).unwrap().into();
    fetched
}

fn next_story(fill: &mut Fill) -> Vec<String> {
    story(&Vec::from_iter(fill.poll(TICK).unwrap().events.into_iter().map(|it| (TICK, it))))
}

/// Its gap was 1002 to 1016. It had given 1002, 1003 and 1005, and then half of 1004.
#[test]
fn a_cursor_that_a_fill_of_version_0_4_0_gave_goes_on_with_its_gap() {
    const OWN: &str = "f2.8bf7ccdc.AeoH-AfuBwLsBwACCgHsBxAUG3KL72zAPlC8YqIwltI9mnm55VkAAuoHAQIAAA";
    const NODES: &str = "k1.kiGI2e2H-I6Aq_YBAQDqBwAAAeoHDgHqBw4AAeoHAAAB6gcOAeoHDgAAAJc9X8c";
    const ROOT: &str = "1b728bef6cc03e50bc62a23096d23d9a79b9e5598437ba0542175a993d4d7bd7";
    let (mut fill, start) = Fill::new(Start::Cursor(format!("{OWN}.{NODES}"))).unwrap();
    assert_eq!((start, fill.poll(TICK)), (Start::Cursor(NODES.into()), None));
    assert_eq!(fill.history(), Some(1004..=1004));
    fill.on_history(Ok(Some(HistoryItem::Block(recorded_block(1004, 1003, ROOT)))), TICK);
    assert_eq!(next_story(&mut fill), ["range 1004.16", "block 1004"]);
    assert_eq!(fill.history(), Some(1006..=1016));

    fill.on_history(Ok(None), TICK);
    assert_eq!(next_story(&mut fill), ["gap 1006-1016"]);
    let event = |slot| Event { seq: 1, kind: Some(late(slot, false)), ..Event::default() };
    fill.on_batch(EventBatch { events: [1005, 990].map(event).into(), ..EventBatch::default() });
    assert!(next_story(&mut fill).is_empty());
    assert_eq!(fill.fetch(), Some((990, root(990, 2))));
}

/// It had passed on a gap for 1005, and then given the first set of that slot's late block.
#[test]
fn a_cursor_that_a_fill_of_version_0_4_0_gave_goes_on_with_its_late_block() {
    const CURSOR: &str = "f2.fe1b5e1b.Ae0H7QftBwAB7QcQFDVIKINzi6k2u_ZQAdP274AkyWvSAe0HIMrRcoEPEouuh2XzS9z-\
        QigUoWBqWfTEwEUxPI_Is4aR7AcgYeXsRTgWP_XFpIishyPm4g0CquPZdLDGQ-3TZYv2204AAA.\
        k1.kiHrqob72aHv4WJUypfVxamMmQPpBwAAAAHpBxAAAekHAAAAAAAAALcCu9U";
    const ROOT: &str = "35482883738ba936bbf65001d3f6ef8024c96bd24eba838c20086eca1a6b8851";
    const ID: &str = "cad172810f128bae8765f34bdcfe422814a1606a59f4c4c045313c8fc8b38691";
    let (mut fill, _) = Fill::new(Start::Cursor(CURSOR.into())).unwrap();
    assert_eq!(fill.fetch(), Some((1005, hex::decode(ID).unwrap().into())));
    fill.on_fetch(Ok(recorded_block(1005, 1004, ROOT)), TICK);
    assert_eq!(next_story(&mut fill), ["range 1005.16", "block 1005"]);
}

#[test]
fn a_block_from_history_does_not_come_again_when_the_node_gets_it_too() {
    let node = Node::with_chain(1..=2, vec![(0, gap(1, 2)), (1, late(1, false)), (2, live(3))]);
    assert_eq!(without_ranges(node.story("")), ["block 1", "block 2", "block 3"]);
}

#[test]
fn a_lost_slot_goes_on_from_the_consumers_index() {
    let node =
        Node::with_chain([1], vec![(0, abandoned(1, "lost", 1)), (0, abandoned(2, "lost", 1))]);
    assert_eq!(node.story(""), ["range 1.1", "block 1", "lost 2"]);
}

#[test]
fn a_parent_that_comes_out_of_order_comes_after_any_resume() {
    for fork_slots in [1, 50] {
        let child = 4 + fork_slots;
        let mut node = Node::with_chain((1..=2).chain(4..=100), vec![(0, gap(1, 100))]);
        node.parents.extend([(3, 2), (child, 3)]);
        node.unlisted.push(3);
        let whole = node.fill_from("");
        assert_eq!(whole.len(), 300);
        for (seen, (_, event)) in (1..).zip(&whole) {
            assert_eq!(node.story(&event.cursor), story(&whole[seen..]), "after {seen}");
        }
    }
}

#[test]
fn a_search_holds_up_no_live_event_for_long_and_outlasts_a_network_that_is_down() {
    let mut node = Node::with_chain(1..=2, vec![(0, gap(1, 2)), (1, live(3))]);
    node.cut_off_until = Duration::from_secs(15);
    let events = node.fill_from("");
    assert_eq!(without_ranges(story(&events)), ["block 3", "gap 1-2", "block 1", "block 2"]);
    assert_eq!([events[0].0, events[1].0], [400, 2000].map(Duration::from_millis));
}

#[test]
fn a_gap_that_history_could_not_fill_is_asked_for_again_also_after_a_resume() {
    let mut node = Node::with_chain(1..=2, vec![(0, gap(1, 2)), (1, live(3))]);
    node.partitioned_until = Duration::from_secs(15);
    let events = node.fill_from("");
    assert_eq!(without_ranges(story(&events)), ["gap 1-2", "block 3", "block 1", "block 2"]);
    assert_eq!(node.story(&events[1].1.cursor), story(&events[2..]));
}

#[test]
fn a_slot_that_has_ended_does_not_end_again_while_the_rest_of_its_block_is_awaited() {
    let mut node = Node::with_chain([1], vec![(1, gap(1, 1))]);
    let events = node.fill_from("");
    assert_eq!(story(&events[..2]), ["gap 1-1", "range 1.0"]);
    node.cut_off_until = Duration::from_secs(10);
    assert_eq!(node.story(&events[1].1.cursor), ["range 1.1", "block 1"]);
}

#[test]
fn a_late_block_is_fetched_afresh_if_a_search_from_before_its_late_fails() {
    let events = Node::with_chain([1], vec![(1, gap(1, 1))]).fill_from("");
    let (mut fill, _) = Fill::new(Start::Cursor(events[1].1.cursor.clone())).unwrap();
    assert_eq!((fill.poll(TICK), fill.fetch()), (None, Some((1, root(1, 2)))));
    let late = Event { seq: 2, cursor: "2".into(), kind: Some(late(1, false)), ..Event::default() };
    fill.on_batch(EventBatch { events: vec![late], cursor: "2".into(), log_changed: false });
    let now = Duration::from_secs(10);
    assert_eq!(fill.poll(now).unwrap().events, []);
    fill.on_fetch(Err(Refusal::NotFound(Default::default()).into()), now);
    assert_eq!((fill.poll(now), fill.fetch()), (None, Some((1, root(1, 2)))));
    fill.on_fetch(Ok(block(1, 0)), now);
    assert_eq!(next_story(&mut fill), ["range 1.1", "block 1"]);
}

#[test]
fn a_bare_cursor_may_be_from_a_fill_that_kept_no_record_so_only_later_endings_are_filled() {
    let stream = [gap(1, 1), late(1, false), abandoned(2, "expired", 0), late(2, false)];
    let node = Node::with_chain(1..=2, (1..).zip(stream).collect());
    assert_eq!(without_ranges(node.story("1")), ["maybe 1", "expired 2", "block 2"]);
}

/// The node noted that no fill had used it since slot 5.
#[test]
fn a_plain_consumer_that_switches_the_fill_on_gets_the_late_blocks_of_its_earlier_gaps() {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    let bytes = Vec::from_iter(keelway_proto::unfilled::part(5).chain([0; 4]));
    let cursor = format!("k1.{}", BASE64_URL_SAFE_NO_PAD.encode(bytes));
    let (mut fill, _) = Fill::new(Start::Cursor(cursor)).unwrap();
    let event = |slot| Event { seq: 1, kind: Some(late(slot, false)), ..Event::default() };
    fill.on_batch(EventBatch { events: [4, 5].map(event).into(), ..EventBatch::default() });
    assert_eq!(next_story(&mut fill), ["maybe 4"]);
    assert_eq!(fill.fetch(), Some((5, root(5, 2))));
}

#[test]
fn a_gap_below_a_block_that_has_come_holds_up_nothing() {
    let mut node = Node::with_chain([], vec![(1, live(3)), (0, gap(1, 2)), (2, live(4))]);
    node.cut_off_until = Duration::MAX;
    let events = node.fill_from("");
    assert_eq!(story(&events), ["block 3", "gap 1-2", "block 4"]);
    assert!(events.iter().all(|(time, _)| time.is_zero()));
}

#[test]
fn a_gap_that_a_leader_can_cause_holds_up_nothing() {
    let stream = (1..=300).flat_map(|slot| [gap(2 * slot, 2 * slot), live(2 * slot + 1)]);
    let mut node = Node::with_chain([], (1..).zip(stream).collect());
    node.cut_off_until = Duration::MAX;
    let events = node.fill_from("");
    assert_eq!(events.len(), 600);
    assert!(events.iter().all(|(time, event)| time.is_zero() && event.cursor.len() < 600));
}

#[test]
fn every_slot_of_a_gap_that_gives_no_block_is_passed_on() {
    let gaps = |slots: Vec<u64>| {
        let mut story = Node::with_chain(slots, vec![(0, gap(1, 100))]).story("");
        story.retain(|words| words.starts_with("gap"));
        story
    };
    assert_eq!(gaps((1..=100).filter(|slot| slot % 40 > 0).collect()), ["gap 40-40", "gap 80-80"]);
    assert_eq!(gaps(vec![1, 5, 100]), ["gap 2-4", "gap 6-99"]);
}

/// Gaps of both kinds with many holes, late blocks, cuts, and a resume at a random event.
#[test]
fn no_mix_of_gaps_late_blocks_and_resumes_repeats_or_loses_a_block() {
    for seed in 0..60 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let slots: Vec<u64> = (1..=600).filter(|_| rng.random_bool(0.7)).collect();
        let mut node = Node::with_chain(slots.clone(), Vec::new());
        for (number, first) in (1..).zip([201, 1, 401]) {
            node.stream.push((number * rng.random_range(0..2), gap(first, first + 199)));
        }
        let lates = slots.iter().filter(|_| rng.random_bool(0.2));
        node.stream.extend(lates.map(|&slot| (9, late(slot, false))));
        let (mut events, mut cursor) = (Vec::new(), String::new());
        for resumes_left in (0..6).rev() {
            node.cut_off_until = Duration::from_secs(rng.random_range(0..2) * 3);
            let kept = if resumes_left > 0 { rng.random_range(1..300) } else { usize::MAX };
            events.extend(node.fill_from(&cursor).into_iter().take(kept).map(|(_, event)| event));
            cursor.clone_from(&events.last().unwrap().cursor);
        }
        let (mut next_index, mut ended) = (BTreeMap::new(), BTreeMap::new());
        for event in events {
            assert!(event.cursor.len() < 8000, "seed {seed}");
            match event.kind.unwrap() {
                Kind::Range(range) => {
                    let next = next_index.insert(range.slot, range.end).unwrap_or(0);
                    assert_eq!(range.start, next, "seed {seed}");
                }
                Kind::Abandoned(lost) => assert!(next_index.remove(&lost.slot).is_some()),
                Kind::Block(Block { slot, .. }) => {
                    assert_eq!(next_index.remove(&slot), Some(2), "seed {seed}");
                    assert_ne!(ended.insert(slot, "block"), Some("block"), "seed {seed}: {slot}");
                }
                Kind::Late(late) if !late.maybe_had => {
                    assert_eq!(ended.insert(late.slot, "late"), None, "seed {seed}");
                }
                Kind::Late(late) => _ = ended.entry(late.slot).or_insert("late"),
                _ => {}
            }
        }
        assert!(next_index.is_empty(), "seed {seed}");
        let lacking: Vec<_> = slots.iter().filter(|slot| !ended.contains_key(slot)).collect();
        assert!(lacking.is_empty(), "seed {seed}: {lacking:?}");
    }
}

#[test]
fn the_conflict_that_comes_with_a_block_is_given_before_its_ranges() {
    let (mut fill, _) = Fill::new(Start::Oldest).unwrap();
    let event = Event { seq: 1, kind: Some(gap(5, 5)), ..Event::default() };
    fill.on_batch(EventBatch { events: vec![event], ..EventBatch::default() });
    assert_eq!(next_story(&mut fill), ["gap 5-5"]);
    let conflict = Some(keelway_proto::Conflict { slot: 5, ..Default::default() });
    fill.on_history(Ok(Some(HistoryItem::Block(FetchedBlock { conflict, ..block(5, 4) }))), TICK);
    let kinds = Vec::from_iter(fill.poll(TICK).unwrap().events.into_iter().flat_map(|it| it.kind));
    assert!(matches!(kinds[..], [Kind::Conflict(_), Kind::Range(_), _, Kind::Block(_)]));
}

fn conflict(slot: u64, kind: &str) -> Conflict {
    Conflict { slot, kind: kind.into(), ..Conflict::default() }
}

/// What the consumer gets for these logged events.
fn pass(fill: &mut Fill, kinds: impl IntoIterator<Item = Kind>) -> Vec<Kind> {
    let event = |kind| Event { seq: 1, kind: Some(kind), ..Event::default() };
    let events = kinds.into_iter().map(event).collect();
    fill.on_batch(EventBatch { events, ..EventBatch::default() });
    fill.poll(TICK).unwrap().events.into_iter().flat_map(|it| it.kind).collect()
}

fn give_with_conflict(fill: &mut Fill, slot: u64, kind: &str) -> EventBatch {
    let fetched = FetchedBlock { conflict: Some(conflict(slot, kind)), ..block(slot, slot - 1) };
    fill.on_history(Ok(Some(HistoryItem::Block(fetched))), TICK);
    fill.poll(TICK).unwrap()
}

#[test]
fn a_conflict_that_history_gave_does_not_come_again_from_the_log() {
    let (mut fill, _) = Fill::new(Start::Oldest).unwrap();
    pass(&mut fill, [gap(5, 5)]);
    let given = give_with_conflict(&mut fill, 5, "chain");
    assert_eq!(given.events[0].kind, Some(Kind::Conflict(conflict(5, "chain"))));
    let (resumed, _) = Fill::new(Start::Cursor(given.cursor)).unwrap();
    // The log may have several conflicts of one kind, and only the first is History's.
    let logged = [(6, "chain"), (5, "overlap"), (5, "chain"), (5, "chain")]
        .map(|(slot, kind)| Kind::Conflict(conflict(slot, kind)));
    for mut fill in [fill, resumed] {
        assert_eq!(pass(&mut fill, logged.clone()), logged[..3]);
    }
}

#[test]
fn a_conflict_that_the_log_gave_does_not_come_again_from_history() {
    let (mut fill, _) = Fill::new(Start::Oldest).unwrap();
    let proved = |slot| Conflict { proof: vec![Bytes::new()], ..conflict(slot, "chain") };
    pass(&mut fill, (1..=33).map(|slot| Kind::Conflict(proved(slot))).chain([gap(1, 34)]));
    assert_eq!(fill.history(), Some(1..=1));
    let doubted = Conflict { maybe_had: true, ..conflict(1, "chain") };
    let given = give_with_conflict(&mut fill, 1, "chain");
    assert_eq!(given.events[0].kind, Some(Kind::Conflict(doubted)));
    assert_eq!(fill.history(), Some(34..=34), "the others are not filled");
}

/// Bug 9902.
#[test]
fn a_slot_is_filled_after_a_tolerated_break() {
    let (mut fill, _) = Fill::new(Start::Oldest).unwrap();
    let broken = Conflict { proof: vec![Bytes::new()], tolerated: true, ..conflict(1, "chain") };
    pass(&mut fill, [Kind::Conflict(broken), gap(1, 1)]);
    assert_eq!(fill.history(), Some(1..=1));
}

#[test]
fn a_conflict_that_the_fill_may_have_given_and_forgotten_has_maybe_had() {
    let (mut fill, _) = Fill::new(Start::Oldest).unwrap();
    pass(&mut fill, [gap(1, 33)]);
    (1..=33).for_each(|slot| _ = give_with_conflict(&mut fill, slot, "chain"));
    let logged = [1, 2, 34].map(|slot| Kind::Conflict(conflict(slot, "chain")));
    let doubted = Conflict { maybe_had: true, ..conflict(1, "chain") };
    assert_eq!(pass(&mut fill, logged.clone()), [Kind::Conflict(doubted), logged[2].clone()]);
}

#[test]
fn a_parent_that_is_fetched_by_its_id_brings_its_conflict_once() {
    let (mut fill, _) = Fill::new(Start::Oldest).unwrap();
    let event = Event { seq: 1, kind: Some(gap(5, 7)), ..Event::default() };
    fill.on_batch(EventBatch { events: vec![event], ..EventBatch::default() });
    fill.poll(TICK);
    fill.on_history(Ok(Some(HistoryItem::Block(block(6, 4)))), TICK);
    let above_parent = fill.poll(TICK).unwrap().cursor;

    let (mut fill, _) = Fill::new(Start::Cursor(above_parent)).unwrap();
    fill.poll(TICK);
    fill.on_history(Ok(Some(HistoryItem::Block(block(7, 5)))), TICK);
    assert_eq!((fill.fetch().unwrap().0, fill.wants_conflict()), (5, true));
    let conflict = Some(Conflict { slot: 5, ..Default::default() });
    fill.on_fetch(Ok(FetchedBlock { conflict, ..block(5, 4) }), TICK);
    let first = fill.poll(TICK).unwrap().events.remove(0);
    assert!(matches!(first.kind, Some(Kind::Conflict(_))));

    let (fill, _) = Fill::new(Start::Cursor(first.cursor)).unwrap();
    assert_eq!((fill.fetch().unwrap().0, fill.wants_conflict()), (5, false));
}

#[test]
fn a_half_given_block_that_nobody_has_any_more_is_told_of_and_goes_on_if_it_turns_up() {
    let node = Node::with_chain([1], vec![(1, gap(1, 1))]);
    let half = node.fill_from("")[1].1.cursor.clone();
    let told = Node::with_chain([], node.stream.clone()).fill_from(&half);
    assert_eq!(story(&told), ["unavailable 1.1"]);
    assert_eq!(node.story(&told[0].1.cursor), ["range 1.1", "block 1"]);
}

#[test]
fn a_running_fill_forgets_no_missing_block_and_its_cursor_stays_small() {
    let slots = (1..=300).map(|run| 2 * run);
    let mut node = Node::with_chain(slots.clone(), slots.map(|it| (0, gap(it, it))).collect());
    node.partitioned_until = Duration::from_secs(8);
    let events = node.fill_from("");
    assert_eq!(story(&events).iter().filter(|it| it.starts_with("block")).count(), 300);
    assert!(events.last().unwrap().1.cursor.len() < 1000);
}

#[test]
fn a_passed_over_block_comes_within_a_minute_of_its_holders_return_under_many_skipped_slots() {
    let (mut fill, _) = Fill::new(Start::Live).unwrap();
    let event = |slot| Event { seq: 1, kind: Some(gap(slot, slot)), ..Event::default() };
    let events = (2..180).step_by(2).map(event).collect();
    fill.on_batch(EventBatch { events, ..EventBatch::default() });
    let (returns_at, mut calls, mut came_at) = (Duration::from_secs(3600), 0, None);
    for now in (0..3660).map(Duration::from_secs) {
        while let Some(batch) = fill.poll(now) {
            let is_block = |event: &Event| matches!(event.kind, Some(Kind::Block(_)));
            came_at = came_at.or(batch.events.iter().any(is_block).then_some(now));
        }
        let Some(request) = fill.history_request().cloned() else { continue };
        calls += u32::from(now > Duration::from_secs(600));
        let is_asked = request.first_slot == 4 || request.again.iter().any(|it| it.first_slot == 4);
        if is_asked && now >= returns_at {
            fill.on_history(Ok(Some(HistoryItem::Block(block(4, 3)))), now);
        }
        fill.on_history(Ok(None), now);
    }
    assert!(came_at.is_some() && calls < 70, "{came_at:?} after {calls} calls");
}

#[test]
fn the_blocks_of_an_outage_come_before_each_skipped_slot_below_it_has_had_a_call() {
    let (mut fill, _) = Fill::new(Start::Live).unwrap();
    let gaps = (5..400).step_by(10).map(|slot| gap(slot, slot)).chain([gap(401, 406)]);
    let events = gaps.map(|kind| Event { kind: Some(kind), ..Event::default() }).collect();
    fill.on_batch(EventBatch { events, ..EventBatch::default() });
    fill.poll(TICK);
    assert!(fill.history_request().unwrap().again.iter().any(|run| run.first_slot == 401));
    fill.on_history(Ok(Some(HistoryItem::Block(block(401, 400)))), TICK);
    assert_eq!(without_ranges(next_story(&mut fill)), ["block 401"]);

    fill.on_history(Ok(Some(HistoryItem::Block(block(404, 401)))), TICK);
    fill.on_history(Ok(None), TICK);
    fill.poll(TICK);
    let verdict = fill.history_request().unwrap();
    assert_eq!((verdict.first_slot, verdict.again.len()), (5, 0));

    // A holder may have come back meanwhile. The slots that a link passes over need no call of their own.
    let later = Duration::from_secs(3);
    let gap = HistoryGap { first_slot: 5, last_slot: 5, ..Default::default() };
    fill.on_history(Ok(Some(HistoryItem::Gap(gap))), later);
    fill.on_history(Ok(None), later);
    while fill.poll(later).is_some() {}
    let runs = Vec::from_iter(fill.history_request().unwrap().again.iter().map(|it| it.first_slot));
    assert!(runs.contains(&5) && runs.contains(&405) && !runs.contains(&402), "{runs:?}");
}

#[test]
fn a_parent_that_a_look_has_not_found_is_not_forgotten_among_many_skipped_slots() {
    let (mut fill, _) = Fill::new(Start::Live).unwrap();
    pass(&mut fill, [gap(1, 1), gap(3, 3), gap(5, 5), gap(10, 3000)]);
    // No block names a parent that the look has given, so every other slot is a run of its own.
    for slot in (11..1400).step_by(2) {
        fill.on_history(Ok(Some(HistoryItem::Block(block(slot, slot - 1)))), TICK);
    }
    fill.on_history(Ok(None), TICK);
    let is_asked = (0..2000).any(|tick| {
        while fill.poll(tick * TICK).is_some() {}
        fill.report(tick * TICK).inspect(|_| fill.on_batch(EventBatch::default()));
        let is_asked = fill.history().is_some_and(|slots| slots.contains(&10));
        fill.on_history(Ok(None), tick * TICK);
        is_asked
    });
    assert!(is_asked);
}

#[test]
fn slots_that_history_named_while_their_holder_was_down_are_seldom_asked_for_once_it_passes_over_them()
 {
    let (mut fill, _) = Fill::new(Start::Live).unwrap();
    let event = |kind| Event { seq: 1, kind: Some(kind), ..Event::default() };
    let child = Kind::Block(Block { slot: 9, parent_slot: 3, ..Block::default() });
    let events = [gap(1, 1), gap(3, 3), child].map(event).into();
    fill.on_batch(EventBatch { events, ..EventBatch::default() });
    let mut calls = BTreeMap::<u64, u32>::new();
    for now in (0..6000).map(|tick| tick * TICK) {
        while fill.poll(now).is_some() {}
        let Some(slot) = fill.history().map(|slots| *slots.start()) else { continue };
        *calls.entry(slot).or_default() += 1;
        if calls[&slot] == 1 {
            let gap = HistoryGap { first_slot: slot, last_slot: slot, ..Default::default() };
            fill.on_history(Ok(Some(HistoryItem::Gap(gap))), now);
        }
        fill.on_history(Ok(None), now);
    }
    assert!(calls[&1] <= 6 && calls[&3] > 20, "{calls:?}");
}

#[test]
fn searches_that_bring_no_block_share_one_wait() {
    let (mut fill, _) = Fill::new(Start::Oldest).unwrap();
    let event = |seq, kind| Event { seq, kind: Some(kind), ..Event::default() };
    let pair = |it| [event(0, gap(2 * it, 2 * it)), event(it, abandoned(it + 100, "conflict", 0))];
    fill.on_batch(EventBatch { events: (1..10).flat_map(pair).collect(), ..EventBatch::default() });
    let mut now = Duration::ZERO;
    loop {
        while fill.poll(now).is_some() {}
        if fill.wants_batch() {
            break;
        }
        now += Duration::from_millis(300);
        assert!(now <= Duration::from_millis(600), "the events are still held");
        fill.on_history(Ok(None), now);
    }
}

/// Answers a fill's calls for five minutes from the blocks that `parents` links. Those in `rare` can't be
/// had until the fill has dealt with the rest. Returns the slots that never came.
fn lacking_after_return(parents: &BTreeMap<u64, u64>, rare: &[u64], resumes: bool) -> Vec<u64> {
    let (mut fill, _) = Fill::new(Start::Live).unwrap();
    let last = *parents.keys().last().unwrap();
    let gaps = [gap(1, 1), gap(3, 3), gap(5, 5), gap(10, last)];
    let events = gaps.map(|kind| Event { kind: Some(kind), ..Event::default() }).into();
    fill.on_batch(EventBatch { events, ..EventBatch::default() });
    let (mut lacking, returns_at) = (BTreeSet::from_iter(parents.keys().copied()), 6000 * TICK);
    let (mut cursor, mut call, mut items) = (String::new(), None, VecDeque::new());
    let rare = BTreeSet::from_iter(rare);
    for now in (0..30_000).map(|tick| tick * TICK) {
        if resumes && now == returns_at {
            (fill, call) = (Fill::new(Start::Cursor(cursor.clone())).unwrap().0, None);
        }
        while let Some(batch) = fill.poll(now) {
            for event in batch.events {
                if let Some(Kind::Block(block)) = event.kind {
                    assert!(lacking.remove(&block.slot), "{} comes twice", block.slot);
                }
            }
            cursor = batch.cursor;
            assert!(cursor.len() < 8000);
        }
        fill.report(now).inspect(|_| fill.on_batch(EventBatch::default()));
        let is_away = |slot: u64| now < returns_at && rare.contains(&slot);
        if let Some((slot, _)) = fill.fetch() {
            let found = Some(block(slot, parents[&slot])).filter(|_| !is_away(slot));
            fill.on_fetch(found.ok_or(Refusal::NotFound(Default::default()).into()), now);
        }
        if call.as_ref() != fill.history_request() {
            call = fill.history_request().cloned();
            let Some(request) = &call else { continue };
            assert!(request.again.len() <= keelway_proto::MOST_RUNS_AGAIN);
            let only_looks = !request.again.is_empty();
            let slots = request.again.iter().flat_map(|it| it.first_slot..=it.last_slot);
            let slots = BTreeSet::from_iter(slots.chain(request.first_slot..=request.last_slot));
            let item = |slot| match parents.get(&slot)? {
                &parent if !is_away(slot) => Some(HistoryItem::Block(block(slot, parent))),
                _ if only_looks => None,
                _ => Some(HistoryItem::Gap(HistoryGap {
                    first_slot: slot,
                    last_slot: slot,
                    ..HistoryGap::default()
                })),
            };
            items = slots.into_iter().filter_map(item).collect();
        }
        if call.is_some() {
            call.take_if(|_| items.is_empty());
            fill.on_history(Ok(items.pop_front()), now);
        }
    }
    lacking.into_iter().collect()
}

/// One slot in three from `first` on is skipped.
fn chain_with_skips(first: u64, last: u64) -> BTreeMap<u64, u64> {
    Node::with_chain((10..=last).filter(|it| *it < first || it % 3 > 0), Vec::new()).parents
}

#[test]
fn blocks_that_a_fork_passes_over_come_when_their_holder_is_back_also_after_a_resume() {
    let one_fork = (vec![20, 21, 22, 23, 24], vec![(25, 19), (26, 24)]);
    let in_turns = (vec![20, 22, 24], vec![(21, 19), (22, 20), (23, 21), (24, 22), (25, 24)]);
    let far_link = (Vec::from_iter(20..150), vec![(200, 10), (202, 199)]);
    for (rare, links) in [one_fork, in_turns, far_link] {
        let mut parents = chain_with_skips(160, 700);
        parents.extend(links);
        for resumes in [false, true] {
            assert_eq!(
                lacking_after_return(&parents, &rare, resumes),
                [0; 0],
                "{rare:?} {resumes}"
            );
        }
    }
}

#[test]
fn a_running_fill_forgets_no_slot_of_an_outage_with_many_missing_runs() {
    let rare = Vec::from_iter((20..4000).filter(|it| it % 3 > 0));
    assert_eq!(lacking_after_return(&chain_with_skips(4010, 4009), &rare, false), [0; 0]);
}

#[test]
fn a_running_fill_asks_on_for_a_fork_that_nothing_names_under_many_skipped_slots() {
    let mut parents = chain_with_skips(30, 1300);
    parents.insert(21, 19);
    assert_eq!(lacking_after_return(&parents, &[20], false), [0; 0]);
}

#[test]
fn the_node_is_told_of_a_filled_blocks_parent_that_is_named_by_zeros() {
    let (mut fill, _) = Fill::new(Start::Oldest).unwrap();
    pass(&mut fill, [gap(7, 7)]);
    let mut fetched = block(7, 5);
    fetched.block.parent_id = vec![0; 32].into();
    fill.on_history(Ok(Some(HistoryItem::Block(fetched))), TICK);
    assert_eq!(fill.report(TICK).unwrap()[0].parent_slot, Some(5));
}

/// Runs a fill of these gaps for two minutes. Every slot has a block, and each History call takes `time`
/// over it, from when it gets there. Returns when each block came, and the time for which a bypass ran.
fn fill_with_delays(
    gaps: &[(u64, u64)],
    time: impl Fn(u64, Duration) -> Duration,
) -> (BTreeMap<u64, Duration>, Duration) {
    let (mut fill, _) = Fill::new(Start::Live).unwrap();
    pass(&mut fill, gaps.iter().map(|&(first, last)| gap(first, last)));
    let (mut came_at, mut bypass_time, mut calls) = (BTreeMap::new(), Duration::ZERO, [None, None]);
    for now in (1..12_000).map(|tick| tick * TICK) {
        for (is_bypass, call) in [false, true].into_iter().zip(&mut calls) {
            for event in std::iter::from_fn(|| fill.poll(now)).flat_map(|batch| batch.events) {
                if let Some(Kind::Block(block)) = event.kind {
                    assert_eq!(came_at.insert(block.slot, now), None, "it comes twice");
                }
            }
            let wanted = if is_bypass { fill.bypass_request() } else { fill.history_request() };
            call.take_if(|(running, _, _)| Some(&*running) != wanted);
            let Some(request) = wanted else { continue };
            bypass_time += TICK * u32::from(is_bypass);
            let (_, slots, since) = call.get_or_insert_with(|| {
                let again = request.again.iter().flat_map(|it| it.first_slot..=it.last_slot);
                let slots = again.chain(request.first_slot..=request.last_slot);
                (request.clone(), BTreeSet::from_iter(slots), now)
            });
            if slots.first().is_none_or(|&slot| now - *since >= time(slot, *since)) {
                *since = now;
                let item = slots.pop_first().map(|slot| HistoryItem::Block(block(slot, slot - 1)));
                call.take_if(|_| item.is_none());
                let take = if is_bypass { Fill::on_bypass } else { Fill::on_history };
                take(&mut fill, Ok(item), now);
            }
        }
        fill.report(now).inspect(|_| fill.on_batch(EventBatch::default()));
    }
    (came_at, bypass_time)
}

#[test]
fn a_liar_that_holds_every_call_at_its_slots_holds_up_no_other_block_of_a_fill() {
    let many = Vec::from_iter((1..40).map(|run| (10 * run, 10 * run + 3)));
    let cases: [(&[_], &[u64], u64); 4] = [
        (&[(13, 13), (34, 34)], &[13], 8),
        (&[(13, 16), (34, 34)], &[13], 20),
        (&[(1, 100)], &[7], 45),
        (&many, &[10, 201], 70),
    ];
    for (gaps, held, seconds) in cases {
        let time = |slot, _| if held.contains(&slot) { Duration::MAX } else { Duration::ZERO };
        let (came_at, _) = fill_with_delays(gaps, time);
        let others = gaps.iter().flat_map(|it| it.0..=it.1).filter(|slot| !held.contains(slot));
        assert_eq!(Vec::from_iter(came_at.keys().copied()), Vec::from_iter(others));
        let last = came_at.values().max().unwrap();
        assert!(last.as_secs() < seconds, "{last:?} behind {held:?}");
    }
}

#[test]
fn a_large_block_and_one_whose_holder_recovers_come_past_a_call_that_is_held() {
    let (came_at, _) = fill_with_delays(&[(1, 1), (3, 3), (5, 5)], |slot, now| match slot {
        3 => Duration::from_secs(5),
        5 if now.as_secs() >= 40 => Duration::ZERO,
        _ => Duration::MAX,
    });
    assert_eq!(Vec::from_iter(came_at.into_keys()), [3, 5]);
}

#[test]
fn a_slow_call_is_never_cut_short_and_the_looks_beside_it_become_rare() {
    let (came_at, bypass_time) = fill_with_delays(&[(1, 100)], |_, _| Duration::from_secs(25));
    assert_eq!(Vec::from_iter(came_at.values().map(Duration::as_secs)), [25, 50, 75, 100]);
    assert!(bypass_time < Duration::from_secs(40), "{bypass_time:?}");
}

/// Bug 9861.
#[test]
fn a_long_outage_of_one_seat_is_filled_whole_also_after_a_resume() {
    let lacked = Vec::from_iter((1..=700).map(|round| 4 * round));
    let gaps = lacked.iter().map(|&slot| (slot, gap(slot, slot))).collect();
    let node = Node { seats: 4, ..Node::with_chain(lacked.clone(), gaps) };
    let blocks = |got: &[(Duration, Event)]| {
        let slots = got.iter().filter_map(|(_, event)| match &event.kind {
            Some(Kind::Block(block)) => Some(block.slot),
            _ => None,
        });
        slots.collect::<Vec<_>>()
    };
    let got = node.fill_from("");
    assert_eq!(blocks(&got), lacked);
    let after_gaps = &got[lacked.len() - 1].1.cursor;
    assert_eq!(blocks(&node.fill_from(after_gaps)), lacked);
    assert!(after_gaps.len() < 1500, "{}", after_gaps.len());
}
