//! False, short and slow lists cost History no block and little time.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use keelway_node::Schedule;
use keelway_peers::{Answer, Request};

use crate::rig::{Rig, endpoint, key};

use crate::mock::{
    NOW, SMALL, Served, Subject, honest_peer, mock, ms, page, schedule, serve, slow_mock_at, whole,
};

/// Peer 1 holds all twelve blocks. Peer 2 lists the second one so many times, and never gives it.
async fn history_beside_repeats(repeats: usize) -> (usize, Vec<Range<u64>>) {
    let (rig, blocks) = (Rig::new(3), Served::chain(500..512));
    honest_peer(&rig, 1, &blocks).await;
    let offer = blocks[1].offer();
    mock(&rig, 2, move |request| match request {
        Request::Blocks { slots } if slots.iter().any(|run| run.contains(&501)) => {
            (NOW, page(vec![offer.clone(); repeats], u64::MAX))
        }
        Request::Chain { .. } => (ms(60_000), Answer::CatchingUp),
        _ => (NOW, serve(&[], request, 8)),
    })
    .await;
    let subject = Subject::start(&rig, schedule(0..3000), 150, 1000);
    subject.ready().await;
    let mut worst = (12, Vec::new());
    for _ in 0..4 {
        let began = Instant::now();
        let (blocks, gaps) = subject.history(500..512).await;
        println!(
            "{repeats} repeats: {} blocks, gaps {gaps:?}, {:?}",
            blocks.len(),
            began.elapsed()
        );
        if blocks.len() < worst.0 {
            worst = (blocks.len(), gaps);
        }
    }
    worst
}

#[tokio::test]
async fn a_list_with_repeats_causes_no_gap() {
    assert_eq!(history_beside_repeats(256).await, (12, Vec::new()));
}

/// Seven peers hold all 30 blocks. The eighth lists each 256 times, a slot to a page, and gives none.
#[tokio::test]
async fn a_list_with_repeats_causes_no_gap_beside_seven_holders() {
    let (rig, blocks) = (Rig::new(9), Served::chain(500..530));
    for number in 1..8 {
        honest_peer(&rig, number, &blocks).await;
    }
    let offers: HashMap<_, _> = blocks.iter().map(Served::offer).collect();
    mock(&rig, 8, move |request| match request {
        Request::Blocks { slots } if offers.contains_key(&slots[0].start) => {
            let slot = slots[0].start;
            (NOW, page(vec![(slot, offers[&slot].clone()); 256], slot + 1))
        }
        Request::Chain { .. } => (ms(60_000), Answer::CatchingUp),
        _ => (NOW, serve(&[], request, 8)),
    })
    .await;
    let subject = Subject::start(&rig, schedule(0..3000), 150, 1000);
    subject.ready().await;
    let began = Instant::now();
    let (blocks, gaps) = subject.history(500..530).await;
    assert_eq!((blocks.len(), gaps), (30, Vec::new()), "after {:?}", began.elapsed());
}

#[tokio::test]
async fn a_list_without_repeats_causes_no_gap() {
    assert_eq!(history_beside_repeats(1).await, (12, Vec::new()));
}

/// The node's own log has all 20 blocks. A peer lists one slot a page, and takes 1.8 s for each.
/// Returns how many such pages History asked for.
async fn short_pages_asked_for(repeats: usize) -> usize {
    let (rig, blocks) = (Rig::new(2), Served::chain(980..1000));
    let offers: HashMap<_, _> = blocks.iter().map(Served::offer).collect();
    let is_slow = Arc::new(AtomicBool::new(false));
    let asked = Arc::new(AtomicUsize::new(0));
    let (slow, pages) = (is_slow.clone(), asked.clone());
    mock(&rig, 1, move |request| match request {
        Request::Blocks { slots } if slow.load(Relaxed) && offers.contains_key(&slots[0].start) => {
            let slot = slots[0].start;
            pages.fetch_add(1, Relaxed);
            (ms(1800), page(vec![(slot, offers[&slot].clone()); repeats], slot + 1))
        }
        _ => (NOW, serve(&[], request, 8)),
    })
    .await;
    let subject = Subject::start(&rig, schedule(0..3000), 150, 1000);
    subject.ready().await;
    for block in blocks {
        subject.node.submit_fragments(block.fragments).await.unwrap();
    }
    subject.node.flush().await.unwrap();
    is_slow.store(true, Relaxed);
    assert_eq!(subject.history(980..1000).await.0.len(), 20);
    asked.load(Relaxed)
}

#[tokio::test]
async fn short_pages_with_repeats_count_as_waste() {
    assert!(short_pages_asked_for(16).await <= 4);
}

#[tokio::test]
async fn short_pages_count_as_waste() {
    assert!(short_pages_asked_for(1).await <= 4);
}

/// A leader's peer lists four versions of its slot, 20 indices each, and gives a set every 1.8 s.
#[tokio::test]
async fn a_leaders_trickled_versions_do_not_hold_up_history() {
    let (rig, blocks) = (Rig::new(3), Served::chain(501..512));
    honest_peer(&rig, 1, &blocks).await;
    let version = |it: u8| Served::build(&key(2), (500, 1, [0; 32]), (5, SMALL, &[it]), |_, _| {});
    let versions: Vec<_> = (0..4).map(version).collect();
    let asked = Arc::new(AtomicUsize::new(0));
    let sets = asked.clone();
    mock(&rig, 2, move |request| {
        let is_fetch = matches!(request, Request::Chain { .. });
        sets.fetch_add(is_fetch.into(), Relaxed);
        (if is_fetch { ms(1800) } else { NOW }, serve(&versions, request, 1))
    })
    .await;
    let leaders = Schedule::from_leaders([(500, key(2).public())]).merged(&schedule(501..3000));
    let subject = Subject::start(&rig, leaders.unwrap(), 150, 1000);
    subject.ready().await;
    let (blocks, gaps) = subject.history(500..512).await;
    assert_eq!(gaps, vec![500..501; 4], "each version that it lists is named");
    assert_eq!(blocks.iter().filter(|(slot, _)| *slot > 500).count(), 11);
    assert!(asked.load(Relaxed) <= 4, "it asked for {asked:?} trickled sets");
}

/// The peer sits on the first block until it is asked for the second.
#[tokio::test]
async fn history_asks_for_the_next_blocks_while_one_is_on_its_way() {
    let (rig, blocks) = (Rig::new(2), Served::chain(500..512));
    let is_asked_ahead = AtomicBool::new(false);
    mock(&rig, 1, move |request| match request {
        Request::Chain { slot: 500, .. } if !is_asked_ahead.load(Relaxed) => {
            (ms(60_000), Answer::CatchingUp)
        }
        _ => {
            is_asked_ahead.fetch_or(matches!(request, Request::Chain { .. }), Relaxed);
            (NOW, serve(&blocks, request, 8))
        }
    })
    .await;
    let subject = Subject::start(&rig, schedule(0..3000), 150, 1000);
    subject.ready().await;
    let (blocks, gaps) = subject.history(500..512).await;
    assert_eq!((blocks.len(), gaps), (12, vec![]));
}

/// The liar lists, for the last slot, the root of a set that the same leader signed for another slot.
/// It gives that set after the 5 s that a slot's versions share. The true block is too large to come
/// ahead of its turn, and its rest takes over a second.
#[tokio::test]
async fn a_signed_set_of_another_block_spends_no_time_of_the_true_one() {
    let (rig, others) = (Rig::new(3), Served::chain(400..440));
    let bait = others.into_iter().min_by_key(|it| it.id).unwrap();
    let versions = (0..=u8::MAX).map(|it| Served::honest(500, [0; 32], 120, &[it; 3000]));
    let block = versions.into_iter().find(|it| it.id > bait.id).unwrap();
    mock(&rig, 1, move |request| {
        let is_fetch = matches!(request, Request::Chain { .. });
        (if is_fetch { ms(300) } else { NOW }, serve(std::slice::from_ref(&block), request, 8))
    })
    .await;
    let was_asked = AtomicBool::new(false);
    mock(&rig, 2, move |request| match request {
        Request::Blocks { slots } if slots.iter().any(|run| run.contains(&500)) => {
            (NOW, page(vec![(500, whole(bait.id))], u64::MAX))
        }
        Request::Chain { .. } => {
            let delay = if was_asked.swap(true, Relaxed) { 1000 } else { 60_000 };
            (ms(delay), Answer::Chain(vec![bait.sets[0].1.clone()]))
        }
        _ => (NOW, serve(&[], request, 8)),
    })
    .await;
    let subject = Subject::start(&rig, schedule(0..3000), 150, 1000);
    subject.ready().await;
    let (blocks, gaps) = subject.history(500..501).await;
    assert_eq!((blocks.len(), gaps), (1, vec![]));
}

/// Peer 1 holds a chain that skips slot 501. Peer 2 holds a fork block there, and gets busy.
#[tokio::test]
async fn a_holder_whose_handshakes_take_over_four_seconds_is_not_passed_over() {
    let (rig, first) = (Rig::new(3), Served::honest(500, [0; 32], 1, b"honest"));
    let fork = [Served::honest(501, first.id, 1, b"fork")];
    let next = Served::build(&key(50), (502, 2, first.id), (1, SMALL, b"honest"), |_, _| {});
    honest_peer(&rig, 1, &[first, next]).await;
    let is_busy = Arc::new(AtomicBool::new(false));
    let flag = is_busy.clone();
    let pause = move || ms(if flag.load(Relaxed) { 4100 } else { 0 });
    slow_mock_at(&rig, 2, endpoint(2), pause, move |request| (NOW, serve(&fork, request, 8))).await;
    let subject = Subject::start(&rig, schedule(0..3000), 150, 1000);
    subject.ready().await;
    is_busy.store(true, Relaxed);
    let (blocks, gaps) = subject.history(500..503).await;
    assert_eq!((Vec::from_iter(blocks.iter().map(|it| it.0)), gaps), (vec![500, 501, 502], vec![]));
}

#[tokio::test]
async fn the_only_holder_is_waited_for_while_it_catches_up() {
    let (rig, blocks) = (Rig::new(3), Served::chain(500..512));
    let (id, refusals) = (blocks[0].id, Arc::new(AtomicUsize::new(0)));
    let left = refusals.clone();
    honest_peer(&rig, 1, &[]).await;
    mock(&rig, 2, move |request| {
        let is_for_caller = match request {
            Request::Blocks { slots } => slots[0].start == 500,
            request => request.slot() == Some(500),
        };
        match is_for_caller && left.update(Relaxed, Relaxed, |it| it.saturating_sub(1)) > 0 {
            true => (NOW, Answer::CatchingUp),
            false => (NOW, serve(&blocks, request, 8)),
        }
    })
    .await;
    let subject = Subject::start(&rig, schedule(0..3000), 150, 1000);
    subject.ready().await;
    refusals.store(3, Relaxed);
    let (blocks, gaps) = subject.history(500..512).await;
    assert_eq!((blocks.len(), gaps), (12, Vec::new()));
    refusals.store(3, Relaxed);
    assert!(subject.node.fetch_block(500, id).await.is_ok());
}

#[tokio::test]
async fn each_slot_up_to_the_last_of_all_is_named_with_its_own_reason() {
    let epochs = schedule(0..2000).merged(&schedule(3000..4000)).unwrap();
    let subject = Subject::start(&Rig::new(1), epochs, 150, 1000);
    subject.ready().await;
    let gaps = async |first, last| {
        let (mut history, mut gaps) = (subject.node.history(first, last).unwrap(), Vec::new());
        while let Some(keelway_node::HistoryItem::Gap(gap)) = history.next().await.unwrap() {
            gaps.push((gap.first_slot..=gap.last_slot, gap.reason == "unscheduled"));
        }
        gaps
    };
    assert_eq!(gaps(u64::MAX, u64::MAX).await, [(u64::MAX..=u64::MAX, true)]);
    let epochs = [(1500..=1999, false), (2000..=2999, true), (3000..=3999, false)];
    assert_eq!(gaps(1500, 3999).await, epochs);
    assert_eq!(gaps(1500, u64::MAX).await, [&epochs[..], &[(4000..=u64::MAX, true)]].concat());
}

#[tokio::test]
async fn sets_of_two_versions_are_no_block_to_a_page_that_ends_before_them() {
    let subject = Subject::start(&Rig::new(1), schedule(0..3000), 150, 1000);
    subject.ready().await;
    // Slot 901 is empty, 31 blocks follow it, and the parent of the next one is lost.
    let (mut parent, mut parent_id, mut fragments) = (899, [0; 32], Vec::new());
    for slot in [900].into_iter().chain(902..=931).chain(933..940) {
        let place = (slot, (slot - parent) as u16, parent_id);
        let block = Served::build(&crate::mock::leader(), place, (1, SMALL, b"a"), |_, _| {});
        (parent, parent_id) = (slot, block.id);
        fragments.extend((slot != 934).then_some(block.fragments));
    }
    let [a, b] = [b"a", b"b"].map(|payload| Served::honest(932, [0; 32], 2, payload).fragments);
    for fragments in fragments.into_iter().chain([a[..8].to_vec(), b[8..].to_vec()]) {
        subject.node.submit_fragments(fragments).await.unwrap();
    }
    subject.node.flush().await.unwrap();
    assert!(subject.history(900..940).await.1.contains(&(901..902)));
    assert_eq!(subject.history(901..902).await.1.first(), Some(&(901..902)));
}
