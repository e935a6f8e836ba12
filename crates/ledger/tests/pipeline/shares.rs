//! What one slot can take from the others at the owner: memory, the reports' queue, CPU and relaying.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{Fragment, Shape};
use keelway_intake::{Load, Origin, Outcome, Packet, RelaySource};
use keelway_types::{DropReason, Event, MAX_SETS_PER_SLOT, MemoryLimits, Report};

use crate::rig::*;

const WIDE: Shape = Shape { k: 1, m: 67 };

fn rig_with(change: impl FnOnce(&mut MemoryLimits)) -> Rig {
    let mut setup = Setup::default();
    change(&mut setup.memory);
    Rig::with(setup)
}

fn first_parity(sets: &[Set]) -> Vec<Vec<u8>> {
    sets.iter().map(|set| set.parity()[0].clone()).collect()
}

fn packets_aside(rig: &Rig) -> usize {
    rig.pipeline.shared.owner().packets_aside()
}

/// The worker alone, as while the ledger is in a sync.
fn step(rig: &mut Rig, packets: &[Vec<u8>]) {
    let packets: Vec<_> = packets.iter().map(|bytes| from_network(bytes)).collect();
    rig.pipeline.worker.step(&packets, rig.now, Load::Normal);
    while rig.pipeline.worker.check_unverified(rig.now) {}
}

#[test]
fn a_flood_of_incomplete_sets_does_not_push_out_one_that_is_100_ms_late() {
    let mut rig = rig_with(|limits| limits.set_bytes = 2 << 20);
    let (honest, flood) = (block(9, &[EVEN; 3]), first_parity(&block(20, &[SMALL; 2_000])));
    for (set, flood) in honest.iter().zip(flood.chunks(700)) {
        rig.feed(&set.parity()[..31], Load::Normal);
        rig.feed(flood, Load::Normal);
        rig.pass(Duration::from_millis(33));
        assert!(rig.pipeline.held_bytes() <= 2 << 20);
    }
    honest.iter().for_each(|set| rig.feed(&set.parity()[31..], Load::Normal));
    rig.assert_delivered(&honest);
    rig.pass(Duration::from_millis(100));
    rig.feed(&flood[1_900..], Load::Normal);
    assert_eq!(rig.drops(DropReason::Pressure).first(), Some(&(20, 0)));
}

#[test]
fn sets_that_are_dropped_and_sent_again_are_logged_a_bounded_number_of_times() {
    let mut rig = rig_with(|limits| limits.set_bytes = 2 << 20);
    let flood = first_parity(&block(20, &[SMALL; 1_000]));
    for part in flood.chunks(250).cycle().take(400) {
        rig.feed(part, Load::Normal);
        rig.pass(Duration::from_millis(200));
    }
    let drops = rig.drops(DropReason::Pressure).len();
    assert!((MAX_SETS_PER_SLOT..=2 * MAX_SETS_PER_SLOT).contains(&drops), "{drops} drops");
}

#[test]
fn the_first_drop_of_a_set_is_reported_however_many_its_slot_has_had() {
    let mut rig = rig_with(|limits| limits.set_bytes = 2 << 20);
    let flood = first_parity(&block(20, &[SMALL; 2_000]));
    let (worn, fresh) = flood.split_at(1_000);
    for part in worn.chunks(250).cycle().take(200).chain(fresh.chunks(250)) {
        for batch in part.chunks(64) {
            let repaired = |bytes| Packet { origin: Origin::Repair, ..from_network(bytes) };
            let batch = Vec::from_iter(batch.iter().map(Vec::as_slice).map(repaired));
            rig.pipeline.ingest(&batch, rig.now, Load::Normal);
            rig.commit();
        }
        rig.pass(Duration::from_millis(200));
    }
    rig.stop_and_start();
    let drops = [DropReason::Pressure, DropReason::Shutdown].map(|it| rig.drops(it)).concat();
    assert!((2 * MAX_SETS_PER_SLOT..2 * MAX_SETS_PER_SLOT + 2_000).contains(&drops.len()));
    assert_eq!(HashSet::<_>::from_iter(drops).len(), 2_000);
}

#[test]
fn a_slot_that_fills_its_share_of_a_stalled_logs_queue_holds_up_only_itself() {
    let mut rig = rig_with(|limits| limits.set_bytes = 8 << 20);
    let (honest, large) = (block(9, &[SMALL]), block(20, &[EVEN; 300]));
    // Opened first, and filled once the log has stalled.
    rig.feed(&first_parity(&large), Load::Normal);
    large.iter().for_each(|set| step(&mut rig, set.parity()));
    assert!(rig.pipeline.counters()[Outcome::TurnedAway] > 0);
    assert!(rig.pipeline.shared.owner().report_bytes() < (4 << 20) + 50_000);

    step(&mut rig, &everything(&honest));
    let stepped = rig.pipeline.books.step(&rig.pipeline.shared, |_| rig.setup.window, || rig.now);
    rig.logged.extend(stepped.unwrap().logged);
    rig.assert_delivered(&honest);
    assert!(!rig.pipeline.books.is_idle(), "the commit took the other slot's whole backlog");
    assert!(rig.events().iter().any(|event| matches!(event, Event::Overload { .. })));

    large.iter().for_each(|set| rig.send(set.parity()));
    rig.assert_delivered(&large);
}

#[test]
fn slots_that_send_just_k_of_each_set_leave_room_for_a_block_while_the_log_is_stalled() {
    for shape in [Shape { k: 5, m: 2 }, EVEN] {
        let mut rig = rig_with(|limits| limits.set_bytes = 22 << 20);
        let k = usize::from(shape.k);
        for set in (20..25).flat_map(|slot| block(slot, &vec![shape; 7_000 / k])) {
            step(&mut rig, &set.fragments[1..=k]);
        }
        assert!(rig.pipeline.counters()[Outcome::TurnedAway] > 0);

        // The liars' packets that were put aside may go, but each honest one is taken at once.
        let taken = |rig: &Rig| {
            rig.pipeline.counters()[Outcome::Accepted] + rig.pipeline.counters()[Outcome::Duplicate]
        };
        let (honest, before) = (block(9, &[EVEN; 12]), taken(&rig));
        honest.iter().for_each(|set| step(&mut rig, &set.fragments));
        assert_eq!(taken(&rig), before + 12 * 64);
        rig.send(&[b"noise".to_vec()]);
        rig.assert_delivered(&honest);
    }
}

#[test]
fn duplicates_earn_room_while_the_log_is_stalled() {
    let [just_k, all] = [33, 64].map(|end| {
        let mut rig = rig_with(|limits| limits.set_bytes = 22 << 20);
        for set in (20..50).flat_map(|slot| block(slot, &[EVEN; 25])) {
            step(&mut rig, &set.fragments[1..end]);
        }
        rig.pipeline.counters().recoveries
    });
    assert!(all > just_k, "{all} and {just_k} sets");
}

#[test]
fn filling_sockets_put_off_the_smallest_sets_first_and_a_pause_puts_off_none() {
    let (tiny, small) = (block(20, &[Shape { k: 1, m: 1 }; 1_000]), block(9, &[SMALL; 1_000]));
    // How long two batches in a row have waited in sockets that are half full.
    for (waits_ms, is_filling) in [([20, 150], true), ([190, 160], false)] {
        let mut rig = Rig::new();
        for ms in waits_ms {
            rig.pipeline.shared.owner().note_sockets(0.5, Duration::from_millis(ms));
        }
        rig.feed(&first_parity(&tiny), Load::Normal);
        rig.feed(&everything(&small[..900]), Load::Normal);
        // The ledger may be the first to see that time has passed.
        rig.now.monotonic += Duration::from_millis(100);
        assert!(rig.pipeline.shared.owner().take_reports(0, Some(rig.now.monotonic)).is_empty());
        rig.feed(&everything(&small[900..]), Load::Normal);
        rig.assert_delivered(&small);
        let aside = packets_aside(&rig);
        assert!(if is_filling { aside > 800 } else { aside == 0 }, "{aside}");
        rig.send(&[]);
        rig.assert_delivered(&tiny);
    }
}

#[test]
fn workers_that_fall_behind_put_off_expensive_slots_for_a_cheap_one_until_they_have_caught_up() {
    let (honest, lies) = (block(9, &[EVEN; 8]), block(20, &[Shape { k: 8, m: 8 }; 400]));
    let lies: Vec<_> = lies.iter().flat_map(|set| set.parity()[1..].to_vec()).collect();
    let note = |rig: &Rig, ms| {
        rig.pipeline.shared.owner().note_sockets(0.0, Duration::from_millis(ms));
    };
    for has_cheap_slot in [false, true] {
        let mut rig = Rig::new();
        step(&mut rig, &lies[..700]);
        step(&mut rig, &everything(&honest[..4 * usize::from(has_cheap_slot)]));
        [3, 12].into_iter().for_each(|ms| note(&rig, ms));
        step(&mut rig, &lies[700..1_400]);
        // The wait is shorter now, but it would grow again.
        note(&rig, 3);
        step(&mut rig, &lies[1_400..]);
        assert_eq!(packets_aside(&rig), if has_cheap_slot { 2_100 } else { 0 });
        rig.feed(&everything(&honest), Load::Normal);
        rig.assert_delivered(&honest);
        note(&rig, 0);
        rig.send(&[]);
        assert_eq!(rig.pipeline.shared.owner().sets_opened(), 408);
    }
}

#[test]
fn tiny_sets_wait_for_a_cheap_slot_though_a_costlier_one_has_raised_their_share() {
    let (honest, lies) = (block(9, &[EVEN; 4]), block(21, &[Shape { k: 2, m: 2 }; 500]));
    let note = |rig: &Rig, ms| {
        rig.pipeline.shared.owner().note_sockets(0.0, Duration::from_millis(ms));
    };
    let mut rig = Rig::new();
    step(&mut rig, &first_parity(&block(20, &[SMALL; 2_000])));
    step(&mut rig, &everything(&lies[..400]));
    step(&mut rig, &everything(&honest));
    note(&rig, 3);
    step(&mut rig, &everything(&lies[400..]));
    assert_eq!(packets_aside(&rig), 400);
    note(&rig, 0);
    rig.send(&[]);
    rig.assert_delivered(&lies);
}

#[test]
fn the_spare_packets_of_a_set_pay_for_its_turn_and_repeats_of_an_unfinished_one_do_not() {
    let (honest, mut rig) = (block(9, &[EVEN; 40]), Rig::new());
    let lies = block(20, &[Shape { k: 8, m: 8 }; 200]);
    // Only three packets of each set's late half are needed.
    honest.iter().for_each(|set| rig.feed(&set.parity()[3..], Load::Normal));
    rig.pass(Duration::from_millis(200));
    for set in &lies[1..] {
        (0..10).for_each(|_| rig.feed(&set.parity()[6..], Load::Normal));
    }
    step(&mut rig, &lies[0].parity()[6..]);
    honest.iter().for_each(|set| step(&mut rig, set.data()));
    let first = rig.pipeline.shared.owner().take_reports(1, None);
    assert!(matches!(first[0][0], Report::Recovered { .. }));
}

#[test]
fn wide_sets_that_come_whole_are_recovered_before_narrower_ones_that_come_as_one_packet() {
    let (honest, mut rig) = (block(9, &[Shape { k: 1, m: 17 }; 100]), Rig::new());
    for slot in 20..30 {
        rig.feed(&first_parity(&block(slot, &[Shape { k: 1, m: 8 }; 300])), Load::Normal);
    }
    honest.iter().for_each(|set| rig.feed(set.parity(), Load::Normal));
    // Their own 1,800 leaves take 3.6 ms at the pace.
    rig.pass(Duration::from_millis(6));
    rig.assert_delivered(&honest);
}

#[test]
fn late_workers_lose_no_block_whose_sets_are_opened_by_lone_parity() {
    let (pairs, mut rig) = (block(9, &[Shape { k: 2, m: 2 }; 1_000]), Rig::new());
    for ms in [3, 100] {
        rig.pipeline.shared.owner().note_sockets(0.5, Duration::from_millis(ms));
    }
    // An honest leader who sends position by position, parity first. No set has a packet to spare.
    let by_position = (2..4).rev().flat_map(|at| pairs.iter().map(move |set| &set.fragments[at]));
    rig.feed(&by_position.cloned().collect::<Vec<_>>(), Load::Normal);
    assert!(packets_aside(&rig) > 500);
    rig.send(&[]);
    rig.assert_delivered(&pairs);
}

#[test]
fn late_workers_put_off_no_relay_duty_of_an_expensive_slot_until_the_expensive_slots_pass_one_bound()
 {
    let (pairs, cheap) = (Shape { k: 2, m: 2 }, everything(&block(8, &[EVEN; 4])));
    // How many of each slot's lone parity fragments are put aside, and how many are relayed.
    let send = |slots: u64, sets: usize, waited_ms, is_duty| {
        let mut rig =
            Rig::with(Setup { relay: Some(Arc::new(move |_, _| is_duty)), ..Setup::default() });
        step(&mut rig, &cheap);
        rig.pipeline.take_relayed();
        rig.pipeline.shared.owner().note_sockets(0.0, Duration::from_millis(waited_ms));
        let blocks = Vec::from_iter((9..9 + slots).map(|it| block(it, &vec![pairs; sets])));
        for first in (0..sets).step_by(50) {
            blocks.iter().for_each(|it| step(&mut rig, &first_parity(&it[first..first + 50])));
        }
        (packets_aside(&rig), rig.pipeline.take_relayed().len())
    };
    assert!(send(1, 1_000, 3, false).0 > 500);
    assert_eq!(send(1, 1_000, 1, false).0, 0);
    assert_eq!(send(1, 1_000, 3, true), (0, 1_000));
    for (slots, sets) in [(1, 3_000), (4, 750)] {
        let (aside, relayed) = send(slots, sets, 3, true);
        assert!(aside > 1_200 && aside + relayed == 3_000, "{aside} aside, {relayed} relayed");
    }
}

#[test]
fn sets_that_are_cheap_to_send_and_expensive_to_recover_take_turns_by_slot() {
    let (honest, expensive, mut rig) =
        (block(9, &[WIDE; 2]), block(20, &[WIDE; 1_000]), Rig::new());
    rig.feed(&first_parity(&expensive), Load::Normal);
    rig.feed(&first_parity(&honest), Load::Normal);
    rig.assert_delivered(&honest);
    assert!(rig.pipeline.counters().recoveries < 200);
    rig.send(&[]);
    rig.assert_delivered(&expensive);
}

#[test]
fn duplicates_pay_for_relaying_too_but_can_not_be_saved_up() {
    let mut rig = Rig::with(Setup { relay: Some(Arc::new(|_, _| true)), ..Setup::default() });
    let sets = block(9, &[EVEN; 3]);
    let paid = [0, 0, 1].into_iter().zip(&sets).map(|(seconds, set)| {
        rig.pass(Duration::from_secs(seconds));
        rig.feed(&[b"noise".to_vec()], Load::Normal);
        rig.feed(set.data(), Load::Normal);
        rig.feed(&set.parity()[..1], Load::Normal);
        rig.feed(&set.parity()[1..], Load::Normal);
        rig.pipeline.take_relayed().iter().map(|it| it.packets).sum::<usize>()
    });
    assert_eq!(paid.collect::<Vec<_>>(), [32, 64, 32]);
}

#[test]
fn overlapping_sets_relay_each_index_once() {
    let mut rig = Rig::with(Setup { relay: Some(Arc::new(|_, _| true)), ..Setup::default() });
    let overlap = |set: &Set| set.edited(|plan| plan.coding.first_parity = plan.key.index);
    let sets: Vec<_> = block(9, &[WIDE; 100]).iter().map(overlap).collect();
    rig.send(&first_parity(&sets));
    let mut relayed = rig.pipeline.take_relayed();
    assert_eq!(relayed.extract_if(.., |it| it.source == RelaySource::Evidence).count(), 1);
    let fragments = relayed.iter().map(|one| Fragment::parse(&one.bytes, CHAIN).unwrap());
    let indices: HashSet<_> = fragments.map(|one| (one.is_data(), one.index())).collect();
    assert_eq!((relayed.len(), indices.len()), (100 + 166, 100 + 166));
}

#[test]
fn a_restart_lets_no_leader_open_sets_whose_drops_would_go_unreported() {
    let mut rig = rig_with(|limits| limits.set_bytes = 2 << 20);
    let (flood, mut opened) = (first_parity(&block(20, &[SMALL; 1_000])), 0);
    for _ in 0..2 {
        for part in flood.chunks(250).cycle().take(100) {
            rig.feed(part, Load::Normal);
            rig.pass(Duration::from_millis(200));
        }
        opened += rig.pipeline.counters()[Outcome::Accepted] as usize;
        rig.stop_and_start();
    }
    assert!(opened >= 2 * MAX_SETS_PER_SLOT, "only {opened} sets were opened");
    assert_eq!(rig.story(20).len(), opened);
}
