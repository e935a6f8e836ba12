use std::collections::HashSet;

use rand::Rng;

use crate::sim::{Conduct, FIRST, Sim, WINDOW, address};

#[test]
fn a_short_set_is_whole_within_a_round_trip_and_35_ms_for_a_few_requests_to_the_nearest() {
    for seed in 0..10 {
        let mut sim = Sim::new(seed, &[90, 30, 200]);
        sim.run(seed);
        sim.lead(101, 3, |set, position| set != 1 || position % 2 == 0 && position < 56);
        assert!(sim.run_until(1000, Sim::has_all) <= 30 + 35);
        sim.run(500);
        assert_eq!(Vec::from_iter(sim.shreds_asked().map(|it| it.1)), [address(1, 2); 6]);
    }
}

#[test]
fn a_set_whose_shreds_have_only_begun_to_come_is_left_to_turbine_for_100_ms() {
    let mut sim = Sim::new(0, &[10]);
    sim.lead(101, 1, |_, position| position < 5);
    sim.run(99);
    assert_eq!(sim.shreds_asked().count(), 0);
    sim.run_until(50, Sim::has_all);
}

#[test]
fn lost_sets_tails_and_slots_all_come_through_55_percent_loss_each_way() {
    for seed in 0..8 {
        let mut sim = Sim::new(seed, &[5, 40, 90, 150]);
        sim.loss = 0.55;
        let mut rng = sim.rng.clone();
        for slot in (101..116).filter(|slot| slot % 5 != 2) {
            let lost_from = rng.random_range(0..6);
            sim.lead(slot, 3, |set, _| set < lost_from && rng.random_bool(0.45));
            sim.run(400);
        }
        // A child makes the last one owed.
        sim.lead(116, 1, |_, _| true);
        sim.run_until(15_000, Sim::has_all);
    }
}

#[test]
fn the_nearest_validator_can_neither_forge_nor_withhold_for_long() {
    for conduct in [Conduct::Forges, Conduct::Withholds, Conduct::Down] {
        let mut sim = Sim::new(0, &[1, 30]);
        sim.validators[0].1 = conduct;
        let times = Vec::from_iter((101..121).map(|slot| {
            sim.run(300);
            sim.lead(slot, 1, |_, position| position >= 36);
            sim.run_until(200, Sim::has_all)
        }));
        let quick = times.iter().filter(|&&ms| ms <= 30 + 35).count();
        assert!(quick >= 10, "{times:?}");
        let answering = if conduct == Conduct::Withholds { 2 } else { 1 };
        assert_eq!(sim.gossip.status().validators_answering, answering);
    }
}

#[test]
fn a_skipped_slot_costs_few_requests() {
    let mut sim = Sim::new(0, &[10, 10]);
    sim.lead(102, 1, |_, _| true);
    sim.run(1000);
    sim.sent.clear();
    sim.run(59_000);
    let asked = sim.requests(9).filter(|it| it.2 == 101).count();
    // Some of those are probes.
    assert!((10..60).contains(&asked), "{asked}");
}

#[test]
fn one_shred_of_a_block_that_nobody_has_costs_few_requests() {
    let mut sim = Sim::new(0, &[10, 10]);
    sim.lead(101, 100, |set, position| (set, position) == (99, 0));
    sim.blocks.sets.remove(&101);
    sim.run(60_000);
    assert!((512..4000).contains(&sim.shreds_asked().count()));
}

fn after_an_outage(round_trips: &[u64]) -> Sim {
    let mut sim = Sim::new(0, round_trips);
    // More slots in a row are skipped than are asked about below an owed one.
    (101..300).filter(|slot| slot % 7 != 0 && !(150..200).contains(slot)).for_each(|slot| {
        sim.lead(slot, 2, |_, _| false);
    });
    sim
}

#[test]
fn an_outage_is_filled_within_the_validators_limits_and_no_slot_ends_meanwhile() {
    let mut sim = after_an_outage(&[10, 20, 30]);
    sim.run_until(3000, |it| it.has_block(250));
    assert!(sim.holds.coming.contains(FIRST + 1) && sim.gossip.status().slots_to_fill > 100);
    sim.run_until(5000, Sim::has_all);
    sim.run(20);
    assert_eq!(sim.holds, Default::default());

    let asked = Vec::from_iter(sim.shreds_asked().map(|(ms, to, _)| (ms / 500, to)));
    for half_second in HashSet::<_>::from_iter(&asked) {
        // The other two lead the tip's slot and the next.
        let most = if half_second.1 == address(1, 2) { 1080 } else { 450 };
        assert!(asked.iter().filter(|it| *it == half_second).count() <= most);
    }
    assert!(asked.len() < sim.blocks.sets.len() * 64 * 11 / 10);
}

#[test]
fn an_older_block_that_nobody_has_does_not_let_an_outages_slots_end() {
    let mut sim = Sim::new(0, &[10]);
    (101..200).for_each(|slot| sim.lead(slot, 2, |_, _| slot == 102));
    sim.blocks.sets.remove(&101);
    sim.run_until(3000, |it| it.has_block(170));
    assert!(sim.holds.coming.contains(103));
}

/// Bug 12201.
#[test]
fn an_older_hole_does_not_wait_for_a_fill() {
    let mut sim = Sim::new(0, &[10]);
    (101..300).for_each(|slot| sim.lead(slot, 2, |_, _| slot == 105));
    sim.run_until(10_000, |it| (101..105).all(|slot| it.has_block(slot)));
    assert!(!sim.has_block(200));
}

/// Bug 12201.
#[test]
fn an_owed_slots_timer_stands_still_while_no_validator_can_be_asked() {
    let mut sim = Sim::new(0, &[10]);
    sim.validators[0].1 = Conduct::Down;
    sim.run(6000);
    (101..130).for_each(|slot| sim.lead(slot, 1, |_, _| slot != 101));
    sim.run(31_000);
    assert!(sim.holds.coming.contains(101));
}

#[test]
fn a_live_set_does_not_wait_for_a_fill() {
    let mut sim = after_an_outage(&[10]);
    sim.run(1000);
    sim.lead(300, 1, |_, position| position >= 36);
    assert!(sim.run_until(1000, |it| it.has_block(300)) <= 10 + 50);
    assert!(!sim.has_block(101));
}

#[test]
fn a_fill_stops_where_the_validators_ledgers_do_and_lets_the_rest_end() {
    let mut sim = after_an_outage(&[10, 20]);
    sim.blocks.sets = sim.blocks.sets.split_off(&240);
    sim.sent.clear();
    sim.run_until(5000, Sim::has_all);
    sim.run_until(31_000, |it| it.holds.coming.is_empty());
    assert!(sim.requests(9).all(|(_, _, slot)| slot >= 200 || slot <= FIRST));
}

#[test]
fn a_fill_stops_at_its_share_of_the_log() {
    let mut sim = after_an_outage(&[10, 20]);
    sim.fill_limit_bytes = 30;
    sim.run(8000);
    let filled = (101..299 - WINDOW).filter(|&slot| sim.has_block(slot)).count();
    assert!((30..40).contains(&filled) && sim.holds == Default::default(), "{filled}");
}

#[test]
fn a_fill_pays_for_the_padding_of_its_commits() {
    let mut sim = after_an_outage(&[10, 20]);
    (sim.fill_limit_bytes, sim.block_bytes) = (150, Some(5));
    sim.run(8000);
    let filled = (101..299 - WINDOW).filter(|&slot| sim.has_block(slot)).count();
    assert!((20..40).contains(&filled) && sim.holds == Default::default(), "{filled}");
}

/// Bug 13305.
#[test]
fn ended_slots_are_downloaded_down_to_the_first_that_the_log_has_no_room_for() {
    let mut sim = Sim::new(0, &[10, 20]);
    (101..300).for_each(|slot| sim.lead(slot, 1, |_, _| slot >= 270));
    sim.ended = (101..270).collect();
    let mut downloaded = HashSet::new();
    for _ in 0..800 {
        sim.run(10);
        while let Some((slot, download)) = sim.gossip.take_outcome() {
            assert_eq!(download.unwrap().into_sets().unwrap().len(), 1);
            downloaded.insert(slot);
            match slot > 250 {
                true => sim.ended.remove_slots(slot..=slot),
                false => sim.gossip.leave_up_to(slot),
            }
        }
    }
    assert!((251..270).all(|slot| downloaded.contains(&slot)), "{downloaded:?}");
    assert!(downloaded.iter().all(|&slot| slot > 150), "{downloaded:?}");
}
