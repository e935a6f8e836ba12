//! The parts of an observer that need no socket.

use std::net::SocketAddr;
use std::time::Duration;

use keelway_fragment::{PublicKey, Schedule};
use keelway_observers::leaders::{Leaders, Piece};
use keelway_observers::{Audit, Chooser, Quality, Tally, Upstream};
use keelway_peers::Upload;
use keelway_peers::duty::WIRE_BYTES;
use keelway_relay::{SpareUpload, Uplink};

const MS: Duration = Duration::from_millis(1);

fn at(host: usize) -> SocketAddr {
    ([192, 0, 2, host as u8], 1).into()
}

#[test]
fn observers_that_all_name_each_other_end_up_with_five_stripes_from_quicker_nodes() {
    let others = |me| (0..6).filter(|it| *it != me).map(at).collect();
    let mut all = Vec::from_iter((1..6).map(|me| Chooser::new(others(me), Vec::new(), 1, MS)));
    let mut told = [Quality::of_source(true); 6];
    for now in (1..200).map(|round| 20 * MS * round) {
        for (me, chooser) in (1..).zip(&mut all) {
            chooser.calls(now);
            (0..6).for_each(|it| chooser.on_answer(at(it), told[it], MS, now));
            told[me] = chooser.quality(now);
        }
    }
    for (me, chooser) in (1..).zip(&all) {
        let quicker = (0..6).filter(|&it| told[it].delay_us < told[me].delay_us);
        assert!(
            quicker.map(|it| chooser.link(at(it)).unwrap().stripes.count()).sum::<usize>() >= 5
        );
    }
}

#[test]
fn a_stranger_refers_to_no_address_in_the_observers_own_machine_or_site() {
    let mut chooser = Chooser::new(Vec::new(), vec![at(0)], 1, MS);
    assert_eq!(chooser.calls(MS), [at(0)]);
    let others = "127.0.0.1:1 10.0.0.1:1 169.254.0.9:1 [::ffff:127.0.0.1]:1 [fd00::1]:1 224.0.0.1:1 0.0.0.0:1 192.0.2.1:0 192.0.2.1:1";
    chooser.on_referrals(
        at(0),
        MS,
        &Vec::from_iter(others.split(' ').map(|it| it.parse().unwrap())),
    );
    assert_eq!(chooser.calls(MS), [at(1)]);
}

#[test]
fn junk_counts_as_nothing_and_a_flood_of_it_blames_no_upstream() {
    for (junk, expected) in [(10, [(1, 1), (1, 0)]), (10_000, [(0, 0); 2])] {
        let mut audit = Audit::default();
        (100..100 + junk).chain([1]).for_each(|hash| audit.note_arrival(hash));
        audit.note_authentic(8, 1);
        audit.note_authentic(9, 2);
        audit.end_period();
        assert_eq!(
            audit.end_period()[..2],
            expected.map(|(authentic, arrived)| Tally { authentic, arrived })
        );
    }
}

#[test]
fn observers_that_want_more_than_the_upload_hold_no_run_of_duty_up_for_2_ms() {
    let (upload, mut spare, mut duty) =
        (Upload::default(), SpareUpload::default(), Uplink::default());
    let (time, mut wire_free, mut fed) =
        (|datagrams| upload.time_for(datagrams * WIRE_BYTES), Duration::ZERO, 0);
    for (step, now) in (0..100_000).map(|step| (step, MS / 100 * step)) {
        if step % 1500 == 0 {
            assert!(wire_free < now + 2 * MS, "at {now:?}");
            duty.reserve(10_000, upload, now);
            wire_free = wire_free.max(now) + time(10_000);
        }
        while spare.take(48, upload, &duty, now).is_ok() {
            (wire_free, fed) = (wire_free.max(now) + time(48), fed + 48);
        }
    }
    assert!(time(fed) > 280 * MS, "duty leaves three tenths");
}

#[test]
fn a_schedule_with_gaps_and_many_epochs_arrives_whole_and_no_other_passes_for_it() {
    let slots = (5..900).chain([1000]).chain(431_000..433_000);
    let with_turns = |turn| {
        Schedule::from_leaders(slots.clone().map(|it| (it, PublicKey([(it / turn) as u8; 32]))))
    };
    let (schedule, other, mut taken) = (with_turns(300), with_turns(4), Schedule::default());
    for piece in Piece::all_of(&schedule) {
        let check = |given| Leaders::of(given, piece.slots()).unwrap().check(&piece);
        assert_eq!(check(&other), None);
        taken = taken.merged(&check(&schedule).unwrap()).unwrap();
    }
    assert_eq!((Piece::all_of(&schedule).count(), &taken), (4, &schedule));
}

#[test]
fn a_bad_upstream_is_refused_by_name_and_its_key_is_not_repeated() {
    let secret = "5".repeat(88);
    for (text, cause) in [
        (&*format!("{secret}@192.0.2.1:1"), "32 bytes"),
        ("node:8002", "IP:PORT"),
        ("0.0.0.0:1", "no address"),
    ] {
        let refusal = text.parse::<Upstream>().unwrap_err();
        assert!(refusal.contains(cause) && !refusal.contains(&secret), "{refusal}");
    }
}
