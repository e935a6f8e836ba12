//! What outlives a crash, and what outlives trimming.

use keelway_intake::Outcome;
use keelway_types::Event;

use crate::rig::*;

fn tiny_log() -> Rig {
    Rig::with(Setup { log_bytes: 1 << 20, ..Setup::default() })
}

#[test]
fn only_an_unclean_stop_is_announced() {
    let mut rig = Rig::new();
    rig.stop_and_start();
    assert_eq!(rig.events(), []);
    rig.crash_and_start();
    assert_eq!(rig.events(), [Event::Restart]);
}

#[test]
fn no_logged_set_is_recovered_or_delivered_again() {
    let sets = block(9, &[EVEN; 4]);
    let mut rig = Rig::new();
    for (burst, recoveries) in [(&sets[2..], 2), (&sets[..1], 1), (&sets[..], 1), (&sets[..], 0)] {
        rig.send(&everything(burst));
        assert_eq!(rig.pipeline.counters().recoveries, recoveries);
        rig.crash_and_start();
    }
    rig.assert_delivered(&sets);
}

#[test]
fn ended_slots_stay_ended_after_their_records_are_trimmed() {
    let blocks: Vec<_> = (0..40).map(|n| block(10 + 2 * n, &[EVEN; 2])).collect();
    let mut rig = tiny_log();
    for round in 0..3 {
        blocks.iter().for_each(|sets| rig.send(&everything(sets)));
        assert!(round == 0 || rig.pipeline.counters()[Outcome::SlotClosed] > 0);
        assert!(rig.disk.used_bytes() <= 1 << 20);
        rig.crash_and_start();
    }
    (0..40).for_each(|n| assert_eq!(rig.story(10 + 2 * n), "rrB"));
}

#[test]
fn trimming_abandons_an_open_slot_and_a_far_slot_shuts_out_no_other() {
    let mut rig = tiny_log();
    let far = block(19_000, &[EVEN; 2]);
    rig.send(&far[0].fragments);
    (0..40).for_each(|n| rig.send(&everything(&block(100 + 2 * n, &[EVEN; 2]))));
    assert_eq!(rig.story(19_000), "rA");
    rig.crash_and_start();
    rig.send(&everything(&far));
    assert_eq!(rig.story(19_000), "rA");

    let early = block(5, &[EVEN; 2]);
    rig.send(&everything(&early));
    rig.assert_delivered(&early);
}

#[test]
fn a_late_fragment_never_releases_bytes_that_are_about_to_be_trimmed() {
    let late = block(5, &[EVEN; 2]);
    let mut stories = Vec::new();
    for blocks_between in 0..16 {
        let mut rig = tiny_log();
        let fill = |rig: &mut Rig, slots: std::ops::Range<u64>| {
            slots.for_each(|n| rig.send(&everything(&block(100 + 2 * n, &[EVEN; 2]))));
        };
        fill(&mut rig, 0..20);
        rig.send(&late[1].fragments);
        fill(&mut rig, 20..20 + blocks_between);
        rig.send(&late[0].fragments);
        // A consumer that is two blocks behind must still be able to read them.
        fill(&mut rig, 50..52);
        if rig.story(5) != "A" {
            rig.assert_delivered(&late);
        }
        stories.push(rig.story(5));
    }
    assert_eq!((stories[0].as_str(), stories[15].as_str()), ("rrB", "A"));
}

/// Version 0.2.0 parked three slots, and resumed only the last. The other two then had their last sets
/// logged unchecked, and slot 900's is a lie. Slot 904 lacks its first and last sets.
#[test]
fn a_log_with_parked_slots_opens_whole() {
    let folder = tempfile::tempdir().unwrap();
    for file in std::fs::read_dir("tests/data/parked-by-0.2.0").unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
    }
    let mut rig = Rig::on(std::sync::Arc::new(keelway_log::RealDisk::open(folder.path()).unwrap()));
    let single = keelway_fragment::Shape { k: 1, m: 1 };
    let [second, third] =
        [902, 904].map(|slot| block(slot, &[single, single, single, single, SMALL]));
    rig.send(&[everything(&second), everything(&third)].concat());
    assert_eq!(rig.pipeline.counters().recoveries, 2);
    assert_eq!(rig.story(900), "rrrrcA");
    assert_eq!(rig.proven_conflicts()[0], keelway_types::ConflictKind::ParityOverlap);
    rig.assert_delivered(&second);
    rig.assert_delivered(&third);
}

#[test]
fn a_log_that_fills_its_disk_trims_and_goes_on_also_after_a_restart() {
    let mut rig = Rig::with(Setup { log_bytes: 4 << 20, ..Setup::default() });
    rig.disk.set_size(1 << 20);
    for n in 0..60 {
        let sets = block(100 + 2 * n, &[EVEN; 2]);
        rig.send(&everything(&sets));
        rig.assert_delivered(&sets);
        if n % 20 == 19 {
            rig.disk.set_size(rig.disk.used_bytes());
            rig.crash_and_start();
            rig.disk.set_size(1 << 20);
        }
    }
    assert!(rig.disk.used_bytes() > 1 << 19);
}

#[test]
fn a_crash_while_a_full_disk_is_trimmed_repeats_nothing_and_ends_each_slot_once() {
    let (open, ended) = (block(5, &[EVEN; 2]), block(7, &[EVEN; 2]));
    let mut crashes_after_the_trim = 0;
    for steps in 0..8 {
        let mut rig = Rig::with(Setup { log_bytes: 4 << 20, ..Setup::default() });
        rig.send(&[open[0].fragments.clone(), everything(&ended)].concat());
        (0..12).for_each(|n| rig.send(&everything(&block(100 + 2 * n, &[EVEN; 2]))));
        rig.disk.set_size(rig.disk.used_bytes());
        let books = &mut rig.pipeline.books;
        (0..5000).for_each(|_| books.note_overload(1, 1, rig.now));
        rig.disk.crash_after(steps);
        if books.commit(rig.now).is_ok() {
            continue;
        }
        rig.disk.set_size(1 << 30);
        rig.crash_and_start();
        // Unless the crash kept the commit, which the rig then has not seen.
        if rig.pipeline.books.sequencer().next_seq() > 5000 {
            continue;
        }
        let is_trimmed = rig.pipeline.books.log().reader().segments().start > 0;
        crashes_after_the_trim += u32::from(is_trimmed);
        rig.send(&[everything(&open), everything(&ended)].concat());
        assert_eq!(rig.story(5), if is_trimmed { "rA" } else { "rrB" });
        assert_eq!(rig.story(7), "rrB");
    }
    assert!(crashes_after_the_trim > 0);
}

#[test]
fn a_crash_is_announced_though_the_newest_segment_holds_only_its_checkpoint() {
    let mut rig = Rig::new();
    rig.disk = keelway_log::SimDisk::new(2);
    let options = keelway_log::Options::new(CHAIN, rig.setup.log_bytes);
    let mut log = keelway_log::Log::open(std::sync::Arc::new(rig.disk.clone()), options).unwrap();
    log.start_segment(borsh::to_vec(&keelway_ledger::Checkpoint::default()).unwrap().into());
    log.commit().unwrap();
    drop(log);
    rig.crash_and_start();
    assert_eq!(rig.events(), [Event::Restart]);
}
