//! The parts of an observer that need no socket.

use std::net::SocketAddr;
use std::time::Duration;

use keelway_fragment::{PublicKey, Schedule};
use keelway_observers::leaders::{Leaders, Piece};
use keelway_observers::message::{Ask, Follow, Told, Welcome};
use keelway_observers::{Audit, Chooser, Quality, Tally, Upstream};
use keelway_peers::duty::WIRE_BYTES;
use keelway_peers::{Message, Upload};
use keelway_peers::{Priority, Uplink};

const MS: Duration = Duration::from_millis(1);

fn at(host: usize) -> SocketAddr {
    ([192, 0, 2, host as u8], 1).into()
}

#[test]
fn observers_that_all_name_each_other_end_up_with_five_stripes_from_quicker_nodes() {
    let others = |me| (0..6).filter(|it| *it != me).map(at).collect();
    let mut all = Vec::from_iter((1..6).map(|me| Chooser::new(others(me), Vec::new(), 1, MS)));
    let mut told = [Quality::of_source(true, true); 6];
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
    let (upload, mut uplink) = (Upload::default(), Uplink::default());
    let (time, mut wire_free, mut fed) =
        (|datagrams| upload.time_for(datagrams * WIRE_BYTES), Duration::ZERO, 0);
    for (step, now) in (0..100_000).map(|step| (step, MS / 100 * step)) {
        if step % 1500 == 0 {
            assert!(wire_free < now + 2 * MS, "at {now:?}");
            uplink.reserve(10_000, upload, now);
            wire_free = wire_free.max(now) + time(10_000);
        }
        while uplink.take(Priority::Feed, time(48), now).is_ok() {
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

/// Runs an observer among 200 members, of which `delivers` says who does at a time. Returns the times of
/// the audits in which any did, and its upstreams after 10 s and after 30 s.
fn observe(
    seed: u64,
    is_chain_live: impl Fn(Duration) -> bool,
    delivers: impl Fn(SocketAddr, Duration) -> bool,
) -> (Vec<Duration>, Vec<Vec<SocketAddr>>) {
    let mut chooser = Chooser::new(Vec::new(), vec![at(0)], seed, Duration::ZERO);
    let (all, mut fed, mut upstreams) = (Vec::from_iter((0..200).map(at)), Vec::new(), Vec::new());
    for now in (0..=120).map(|audit| Audit::PERIOD * audit) {
        let linked = Vec::from_iter(chooser.links().iter().map(|it| it.address));
        upstreams.extend([10_000, 30_000].contains(&now.as_millis()).then(|| linked.clone()));
        for address in chooser.calls(now).into_iter().chain(linked) {
            let round_trip = if address < at(160) { MS } else { 50 * MS };
            chooser.on_answer(
                address,
                Quality::of_source(true, is_chain_live(now)),
                round_trip,
                now,
            );
        }
        chooser.on_referrals(at(0), MS, &all);
        let comes = |stripe| {
            let mut links = chooser.links().iter();
            is_chain_live(now)
                && links.any(|it| it.stripes.has(stripe) && delivers(it.address, now))
        };
        // With one honest upstream it has the set by repair, and with none it has nothing to audit.
        let authentic = 8 * u32::from((0..8).any(comes));
        let tallies =
            std::array::from_fn(|it| Tally { authentic, arrived: 8 * u32::from(comes(it)) });
        chooser.on_audit(&tallies, now);
        fed.extend((authentic > 0).then_some(now));
    }
    (fed, upstreams)
}

/// Bug 970. All the near nodes begin to withhold at once, which is four in five.
#[test]
fn an_observer_whose_upstreams_all_withhold_soon_finds_one_that_does_not() {
    for seed in 0..30 {
        let (fed, _) = observe(seed, |_| true, |it, now| now.as_secs() < 10 || it >= at(160));
        assert!(fed.iter().any(|at| (10..20).contains(&at.as_secs())), "seed {seed}");
    }
}

#[test]
fn an_idle_chain_costs_an_observer_none_of_its_upstreams() {
    let (_, upstreams) = observe(1, |now| now.as_secs() < 10, |_, _| true);
    assert_eq!((upstreams[0].len(), &upstreams[0]), (8, &upstreams[1]));
}

#[test]
fn a_lost_upstream_is_called_again_however_long_the_entrypoint_is_gone() {
    let mut chooser = Chooser::new(Vec::new(), vec![at(0)], 1, MS);
    chooser.calls(MS);
    chooser.on_referrals(at(0), MS, &[at(1)]);
    chooser.on_failure(at(0), MS);
    assert_eq!(chooser.calls(MS), [at(1)]);
    chooser.on_answer(at(1), Quality::of_source(true, true), MS, MS);
    chooser.on_failure(at(1), MS);
    let mut called_at = Duration::ZERO;
    for now in (1..6000).map(|round| 100 * MS * round) {
        for address in chooser.calls(now) {
            called_at = if address == at(1) { now } else { called_at };
            chooser.on_failure(address, now);
        }
        assert!(now < called_at + 5000 * MS, "at {now:?}");
    }
}

/// Borsh takes no field more and none fewer, and released nodes speak version 2.
#[test]
fn a_place_is_asked_for_and_given_in_the_bytes_of_version_2() {
    let follow = [&[0; 17][..], &[7; 32]].concat();
    let asked = Ask::Follow(Follow { ticket_key: [7; 32], ..Follow::default() });
    assert_eq!(asked.encode(), follow);
    let welcome = [&[1][..], &[0; 27], &[7; 32], &[0; 17]].concat();
    assert_eq!(
        Told::Welcome(Welcome { ticket_key: [7; 32], ..Welcome::default() }).encode(),
        welcome
    );
}
