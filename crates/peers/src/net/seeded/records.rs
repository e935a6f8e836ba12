//! Seeded tests of records, notes and joining.

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::sleep;

use super::world::{LISTED, Machine, SPARE, World, address, endpoint, key};
use super::{DRAIN, ms};
use crate::net::state::Location;
use crate::net::{Contact, Denial, Note, Query, Rank, Record, RecordError, Role, StoredRecord};
use crate::{FragmentId, Peer, PeerList, Stakes, Upload};

const MEMBER: Role = Role::Member { takeover: 0 };

pub fn rng() -> StdRng {
    StdRng::seed_from_u64(0)
}

/// The first `running` of these validators have joined.
pub async fn joined(stakes: &[u64], running: u16) -> World {
    let mut world = World::open(stakes, 20, rng());
    (0..running).for_each(|member| world.start((member, LISTED)));
    sleep(3 * DRAIN).await;
    world
}

fn record_of(member: u16, machine: Machine, issued: u64) -> Record {
    let signer = endpoint(member, false).signer;
    let contact = Contact::new(address(machine), Upload::default(), Default::default(), &*signer);
    let rank = Rank { takeover: 0, since: 0, instance: 0, stands_in_for: 0 };
    Record::sign(contact, (issued, rank), &*signer, 1).unwrap()
}

fn question(from: u16, to: u16, record: Option<&Record>) -> Note {
    let record = record.map(|it| it.bytes().to_vec());
    Note { from: key(from).0, to: key(to).0, nonce: 7, is_answer: false, record, last_move: None }
}

fn why_not_joined(world: &World, machine: Machine) -> String {
    world.directory(machine).unwrap().joined().borrow().clone().unwrap_err()
}

fn notes_to(world: &World, machine: Machine) -> usize {
    world.network.lock().notes_to.get(&address(machine)).copied().unwrap_or(0)
}

/// Round trips take up to 200 ms, and 2% of the notes are lost.
async fn assert_all_follow_within_two_seconds(mut world: World, members: u16, drops: bool) {
    world.network.lock().loss = 0.02;
    sleep(DRAIN).await;
    world.stop((0, LISTED));
    world.network.lock().far_side.extend(drops.then(|| address((0, LISTED))));
    let folder = world.folders.remove(&(0, LISTED)).filter(|it| it.is_open());
    world.folders.extend(folder.map(|it| ((0, 1), it)));
    world.start((0, 1));
    let mut late = Vec::from_iter(1..members);
    for tenths in 1..=20 {
        sleep(ms(100)).await;
        late.retain(|&it| world.sends_to((it, LISTED), 0) != Some(address((0, 1))));
        println!("after {tenths}00 ms, {} peers have not followed", late.len());
    }
    assert!(late.is_empty(), "{} peers have not followed", late.len());
    let greetings = world.network.lock().greetings_to[&address((0, 1))];
    assert!(greetings < 200, "the moved node was greeted {greetings} times");
}

#[tokio::test(start_paused = true)]
async fn all_peers_of_a_large_cluster_follow_a_move_within_two_seconds() {
    assert_all_follow_within_two_seconds(World::new(2500, 200, rng()), 2500, false).await;
}

/// `KEELWAY_MEMBERS=2500` takes 4 GB, since each node has a list and a book of its own.
#[tokio::test(start_paused = true)]
async fn so_they_do_without_a_list_and_from_an_address_that_drops_all() {
    let members = std::env::var("KEELWAY_MEMBERS").map_or(500, |it| it.parse().unwrap());
    assert_all_follow_within_two_seconds(acquainted(members), members, true).await;
}

/// So many members that have each other's records. One more has stake, and has yet to start.
fn acquainted(members: u16) -> World {
    let mut world = World::open(&vec![1; usize::from(members) + 1], 200, rng());
    let stored = |it| StoredRecord { record: record_of(it, (it, LISTED), 1), is_proved: true };
    let records = Vec::from_iter((0..members).map(stored));
    for machine in (0..members).map(|it| (it, LISTED)) {
        let mut folder = world.new_folder(machine);
        folder.records.clone_from(&records);
        world.folders.insert(machine, folder);
        world.start(machine);
    }
    world
}

#[tokio::test(start_paused = true)]
async fn a_busy_cluster_takes_a_new_member_by_notes_and_blames_nobody_for_other_stakes() {
    let (mut world, new) = (acquainted(200), (200, LISTED));
    sleep(ms(3000)).await;
    world.network.lock().note_delay = ms(2000);
    world.start(new);
    sleep(ms(12_000)).await;
    for old in (0..200).map(|it| (it, LISTED)) {
        assert_eq!(world.sends_to(old, new.0), Some(address(new)));
        assert_eq!(world.sends_to(new, old.0), Some(address(old)));
    }
    let greetings = world.network.lock().greetings_to[&address(new)];
    assert!(greetings < 100, "the new member was greeted {greetings} times");
    for node in (0..=200).map(|it| world.directory((it, LISTED)).unwrap()) {
        assert_eq!(node.summary().differing_peers, []);
    }
}

#[tokio::test(start_paused = true)]
async fn four_of_800_validators_share_all_the_duty_and_agree_on_it() {
    let world = joined(&Vec::from_iter(1..=800), 4).await;
    let list = |it| world.directory((it, LISTED)).unwrap().placement().borrow().list.clone();
    for member in 0..4 {
        assert_eq!(world.roles(member), [((member, LISTED), MEMBER)]);
        assert_eq!(list(member).tree(0).members().len(), 4);
        assert_eq!(list(member).fingerprint(0..=0), list(0).fingerprint(0..=0));
        assert!(
            (0..4).all(|it| world.sends_to((member, LISTED), it) == Some(address((it, LISTED))))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_upload_reaches_all_at_once() {
    let mut world = joined(&[1; 40], 40).await;
    world.stop((1, LISTED));
    world.folders.get_mut(&(1, LISTED)).unwrap().upload = Upload::from_mbit(500);
    world.start((1, LISTED));
    sleep(ms(1000)).await;
    for member in 0..40 {
        let list = world.directory((member, LISTED)).unwrap().placement().borrow().list.clone();
        assert_eq!(list.find(&key(1)).unwrap().upload, Upload::from_mbit(500), "{member}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_needs_no_entrypoint_and_tells_nobody() {
    let mut world = joined(&[1; 4], 4).await;
    let ticket_key = |world: &World| {
        world.directory((2, LISTED)).unwrap().record(&key(1)).unwrap().contact.ticket_key
    };
    let before = (ticket_key(&world), notes_to(&world, (2, LISTED)));
    world.stop((0, LISTED));
    world.start((1, LISTED));
    assert_eq!(world.sends_to((1, LISTED), 2), Some(address((2, LISTED))));
    sleep(3 * DRAIN).await;
    assert_eq!(world.roles(1), [((1, LISTED), MEMBER)]);
    assert_eq!((ticket_key(&world), notes_to(&world, (2, LISTED))), before);
}

#[tokio::test(start_paused = true)]
async fn a_first_node_that_lost_its_disk_never_takes_itself_for_the_only_member() {
    for wait_ms in (0..2000).step_by(250) {
        let mut world = joined(&[1; 2], 2).await;
        sleep(ms(wait_ms)).await;
        world.stop((0, LISTED));
        world.folders.clear();
        world.start((0, LISTED));
        let first = world.directory((0, LISTED)).unwrap();
        first.until_joined().await;
        assert_eq!(first.sources().borrow().peers().len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_says_why_it_has_not_joined() {
    let mut world = World::open(&[1, 1], 20, rng());
    let mut folder = world.new_folder((1, LISTED));
    let stakes = std::mem::take(&mut folder.stakes);
    world.folders.insert((1, LISTED), folder);
    world.start((1, LISTED));
    sleep(DRAIN).await;
    assert!(why_not_joined(&world, (1, LISTED)).contains("no stakes yet"));

    world.directory((1, LISTED)).unwrap().set_stakes(Stakes::clone(&stakes));
    sleep(2 * DRAIN).await;
    assert!(why_not_joined(&world, (1, LISTED)).contains("10.0.0.0:1 gave no records"));
    assert_eq!(world.role_names(1), ["joining"]);

    [0, 2].into_iter().for_each(|member| world.start((member, LISTED)));
    sleep(2 * DRAIN).await;
    assert_eq!(world.role_names(1), ["member"]);
    assert!(why_not_joined(&world, (2, LISTED)).contains("no stake for this node's key"));
    assert_eq!(world.sends_to((0, LISTED), 2), None);
}

#[tokio::test(start_paused = true)]
async fn a_spare_joins_through_its_primary_and_takes_over() {
    let mut world = joined(&[1; 4], 4).await;
    world.start((1, SPARE));
    sleep(DRAIN).await;
    assert_eq!(world.directory((1, LISTED)).unwrap().placement().borrow().spares.len(), 1);
    world.stop((1, LISTED));
    world.take_over((1, SPARE));
    sleep(ms(300)).await;
    for peer in [0, 2, 3] {
        assert_eq!(world.sends_to((peer, LISTED), 1), Some(address((1, SPARE))));
        assert_eq!(world.sends_to((1, SPARE), peer), Some(address((peer, LISTED))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_wiped_successor_follows_the_old_primary_and_both_say_that_they_lack_a_member() {
    let (old, new) = ((1, LISTED), (1, SPARE));
    for (chosen, other) in [(old, new), (new, old)] {
        let mut world = joined(&[1; 4], 4).await;
        let lack = |world: &World| {
            [old, new].map(|it| world.directory(it).unwrap().summary().lacks_member)
        };
        world.start(new);
        sleep(DRAIN).await;
        world.take_over(new);
        sleep(ms(15_000)).await;
        assert_eq!(lack(&world), [false; 2]);

        world.stop(new);
        world.folders.remove(&new);
        world.start(new);
        sleep(ms(15_000)).await;
        assert_eq!(world.role_names(1), ["spare"; 2]);
        assert_eq!(lack(&world), [true; 2]);
        assert_eq!(world.looks_at(new, 1), address(old));

        world.take_over(chosen);
        sleep(ms(5_000)).await;
        assert_eq!(lack(&world), [false; 2]);
        assert_eq!(world.looks_at(other, 1), address(chosen));
        assert_eq!(world.sends_to((0, LISTED), 1), Some(address(chosen)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_record_is_refused_by_name_and_changes_nothing() {
    let world = joined(&[1; 3], 2).await;
    let (node, later) = (world.greeter((0, LISTED)).unwrap(), record_of(1, (1, 1), u64::MAX));
    let before = node.directory.state().stored_records();
    let mut forged = later.bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    let (stale, strangers) = (record_of(1, (1, 1), 1), record_of(9, (9, 1), 1));
    for (bytes, refusal) in [
        (&forged[..], RecordError::Forged),
        (&[later.bytes(), &[0; Record::MAX_BYTES]].concat(), RecordError::TooLarge),
        (&later.bytes()[..100], RecordError::Malformed("its fields can't be read")),
        (stale.bytes(), RecordError::Stale),
        (strangers.bytes(), RecordError::Stranger),
    ] {
        assert_eq!(node.directory.state().take_record(bytes), Err(refusal));
    }
    for (caller, bytes, denial) in [
        (1, &forged[..], Denial::Forged),
        (2, later.bytes(), Denial::Forged),
        (1, &later.bytes()[..100], Denial::Malformed),
        (9, strangers.bytes(), Denial::Stranger),
    ] {
        let query = Query {
            record: Some(bytes.to_vec()),
            spares_ticket_key: None,
            salt: 0,
            digests: [0; 64],
        };
        assert_eq!(
            node.answer_query(key(caller), address((1, 1)).ip(), &query).records,
            Err(denial)
        );
    }
    assert_eq!(node.directory.state().stored_records(), before);
    sleep(DRAIN).await;
    assert_eq!(notes_to(&world, (1, 1)) + notes_to(&world, (9, 1)), 0);
}

#[tokio::test(start_paused = true)]
async fn an_address_that_does_not_prove_the_key_gets_no_fragment_and_few_questions() {
    let world = joined(&[1; 3], 2).await;
    let mailbox = world.directory((0, LISTED)).unwrap().mailbox();
    // A validator names another member's address, and then one at which nothing runs.
    for (issued, named) in [(1, (1, LISTED)), (2, (9, 9))] {
        let record = record_of(2, named, issued);
        mailbox.offer(&question(2, 0, Some(&record)).sign(&endpoint(2, false)));
        world.directory((0, LISTED)).unwrap().state().take_record(record.bytes()).unwrap();
        sleep(ms(300_000)).await;
        assert_eq!([0, 1].map(|it| world.sends_to((it, LISTED), 2)), [Some(Peer::UNKNOWN); 2]);
    }
    assert!((1..=60).contains(&notes_to(&world, (9, 9))), "{}", notes_to(&world, (9, 9)));
}

#[tokio::test(start_paused = true)]
async fn no_note_that_a_stranger_can_make_is_answered() {
    let world = joined(&[1; 3], 2).await;
    let mailbox = world.directory((0, LISTED)).unwrap().mailbox();
    let (members, strangers) = (record_of(1, (9, 9), u64::MAX), record_of(9, (9, 9), 1));
    for datagram in [
        question(9, 0, Some(&strangers)).sign(&endpoint(9, false)),
        question(1, 0, Some(&members)).sign(&endpoint(9, false)),
        // It was sent to another member.
        question(1, 2, Some(&members)).sign(&endpoint(1, false)),
    ] {
        assert!(mailbox.offer(&datagram));
    }
    sleep(DRAIN).await;
    assert_eq!(notes_to(&world, (9, 9)), 0);
    mailbox.offer(&question(1, 0, Some(&members)).sign(&endpoint(1, false)));
    sleep(DRAIN).await;
    assert!(notes_to(&world, (9, 9)) > 0);
}

#[tokio::test(start_paused = true)]
async fn forged_notes_get_only_a_few_checks() {
    let world = joined(&[1; 3], 2).await;
    let mailbox = world.directory((0, LISTED)).unwrap().mailbox();
    let note = question(1, 0, Some(&record_of(1, (9, 9), u64::MAX)));
    let (forged, signed) = (note.sign(&endpoint(9, false)), note.sign(&endpoint(1, false)));
    (0..1000).for_each(|_| assert!(mailbox.offer(&forged)));
    // A signed note that is not answered shows that the checks have stopped.
    mailbox.offer(&signed);
    sleep(DRAIN).await;
    assert_eq!(notes_to(&world, (9, 9)), 0);
    mailbox.offer(&signed);
    sleep(DRAIN).await;
    assert!(notes_to(&world, (9, 9)) > 0);
}

#[tokio::test(start_paused = true)]
async fn a_move_is_followed_while_forged_notes_flood_every_node() {
    let mut world = joined(&[1; 4], 4).await;
    for peer in [0, 2, 3] {
        let mailbox = world.directory((peer, LISTED)).unwrap().mailbox();
        let forged = question(1, peer, None).sign(&endpoint(9, false));
        tokio::spawn(async move {
            loop {
                (0..20).for_each(|_| _ = mailbox.offer(&forged));
                sleep(ms(1)).await;
            }
        });
    }
    world.stop((1, LISTED));
    world.start((1, 1));
    sleep(ms(2000)).await;
    assert!([0, 2, 3].iter().all(|&it| world.sends_to((it, LISTED), 1) == Some(address((1, 1)))));
}

/// That is the worst that a flood can do. A mover greets its voters anyway, so most of these are none.
#[tokio::test(start_paused = true)]
async fn a_move_is_followed_though_no_note_gets_through() {
    let mut world = joined(&[1; 60], 60).await;
    world.network.lock().loss = 1.0;
    world.stop((1, LISTED));
    // On an empty folder it would greet everyone, to prove where they are.
    let folder = world.folders.remove(&(1, LISTED)).unwrap();
    world.folders.insert((1, 1), folder);
    world.start((1, 1));
    sleep(ms(3000)).await;
    for peer in (0..60).filter(|it| *it != 1) {
        assert_eq!(world.sends_to((peer, LISTED), 1), Some(address((1, 1))), "peer {peer}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_node_takes_nothing_and_its_record_does_not_spread() {
    for loss in [0.0, 1.0] {
        let mut world = joined(&[1; 12], 12).await;
        // The member's own notes may all be lost.
        world.network.lock().greet_only.extend((loss > 0.0).then(|| address((1, LISTED))));
        world.start((1, 1));
        for _ in 0..400 {
            sleep(ms(20)).await;
            for peer in (0..12).filter(|it| *it != 1).map(|it| (it, LISTED)) {
                assert_eq!(world.sends_to(peer, 1), Some(address((1, LISTED))));
                let record = world.directory(peer).unwrap().record(&key(1)).unwrap();
                assert_eq!(record.contact.address, address((1, LISTED)));
            }
        }
        assert_eq!(world.role_names(1), ["member", "spare"]);
    }
}

#[tokio::test(start_paused = true)]
async fn many_liars_with_little_stake_neither_hold_back_nor_demote_a_member() {
    let stakes = [&[3000; 3][..], &[1; 40]].concat();
    let mut world = joined(&stakes, 43).await;
    world.network.lock().liars.extend((3..43).map(key));
    for machine in [(1, LISTED), (1, 1), (1, 2)] {
        (LISTED..SPARE).for_each(|it| world.stop((1, it)));
        world.start(machine);
        sleep(ms(2000)).await;
        for _ in 0..300 {
            assert_eq!(world.roles(1), [(machine, MEMBER)]);
            assert_eq!(world.sends_to((2, LISTED), 1), Some(address(machine)));
            sleep(ms(100)).await;
        }
        assert!(!world.directory(machine).unwrap().summary().stands_in);
    }
}

#[tokio::test(start_paused = true)]
async fn it_takes_most_of_the_stake_to_make_a_member_a_stand_in() {
    let world = joined(&[&[3000; 3][..], &[1; 20]].concat(), 23).await;
    let node = world.directory((0, LISTED)).unwrap();
    let takeover = Some(Location { address: address((0, 1)), takeover: 5 });
    for (reporters, stands_in) in [(3..23, false), (1..3, true)] {
        reporters.for_each(|it| node.update(|state| state.note_report(key(it), takeover)));
        assert_eq!(node.summary().stands_in, stands_in);
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_with_most_of_the_stake_stays_one_though_every_peer_lies() {
    let world = joined(&[3000, 1, 1, 1], 4).await;
    world.network.lock().liars.extend((1..4).map(key));
    world.network.lock().flattery = 0.0;
    for _ in 0..600 {
        sleep(ms(100)).await;
        assert_eq!(world.directory((0, LISTED)).unwrap().summary().role, MEMBER);
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_that_loses_its_stake_loses_its_duty_and_later_its_record() {
    let world = joined(&[1; 3], 3).await;
    let node = world.directory((0, LISTED)).unwrap();
    let epoch = |members: u16| (0..members).map(|it| (key(it), 1)).collect();
    node.set_stakes(Stakes::new([(0, epoch(3)), (100, epoch(2))].into(), 0));
    let list = Arc::clone(&node.placement().borrow().list);
    assert_eq!([99, 100].map(|slot| list.tree(slot).members().len()), [3, 2]);
    node.set_stakes(Stakes::new([(100, epoch(2))].into(), 100));
    sleep(2 * DRAIN).await;
    assert!(node.record(&key(2)).is_none() && !node.admits(&key(2)));
}

#[tokio::test(start_paused = true)]
async fn the_members_of_a_list_come_to_have_each_others_records() {
    let world = World::new(40, 20, rng());
    world.network.lock().greet_only.extend((30..40).map(|it| address((it, LISTED))));
    sleep(ms(60_000)).await;
    for node in (0..30).map(|it| world.directory((it, LISTED)).unwrap()) {
        assert!((0..40).all(|it| node.record(&key(it)).is_some() == (it < 30)));
    }
}

/// Members 0 to 99 of 2,500 have 1% of the stake. Those that are in the list have these uploads.
fn list_with(mbit: impl Fn(u16) -> Option<u32>) -> PeerList {
    let stake = |member| if member < 100 { 240 } else { 990 };
    let stakes = Stakes::new([(0, (0..2500).map(|it| (key(it), stake(it))).collect())].into(), 0);
    let members = (0..2500).filter_map(|it| Some((key(it), Upload::from_mbit(mbit(it)?))));
    stakes.list_of(members.collect()).unwrap()
}

/// Of 6,400 fragments.
fn count_other_relays(one: &PeerList, other: &PeerList) -> usize {
    let ids = (0..100).flat_map(|slot| (0..64).map(move |position| (slot, position)));
    let ids = ids.map(|(slot, position)| FragmentId { slot, set_index: 0, position });
    ids.filter(|&id| one.first_hop(id).unwrap().identity != other.first_hop(id).unwrap().identity)
        .count()
}

#[test]
fn liars_that_give_nodes_different_uploads_change_only_their_own_fragments_relays() {
    let lowered = list_with(|it| Some(if it < 100 { 1 } else { 10_000 }));
    let raised = list_with(|it| Some(if it < 100 { 1_000_000 } else { 10_000 }));
    let differing = count_other_relays(&lowered, &raised);
    assert!((32..128).contains(&differing), "{differing} fragments have another relay");
}

/// Above 128 members, a node sends its notes only once and waits longer for a member without a record.
#[tokio::test(start_paused = true)]
async fn in_a_large_cluster_a_second_node_keeps_nothing_unless_the_member_has_gone() {
    for (stall_ms, greets_only) in
        [(0, false), (0, true), (1000, false), (2500, false), (2500, true)]
    {
        let mut world = World::new(150, 100, rng());
        world.network.lock().greet_only.extend(greets_only.then(|| address((1, LISTED))));
        sleep(DRAIN).await;
        let all_send_to = |world: &World, machine| {
            let mut peers = (0..150).filter(|it| *it != 1);
            peers.all(|it| world.sends_to((it, LISTED), 1) == Some(address(machine)))
        };
        world.network.lock().hung.insert(address((1, LISTED)));
        world.start((1, 1));
        sleep(ms(stall_ms)).await;
        world.network.lock().hung.clear();
        for _ in 0..80 {
            sleep(ms(50)).await;
            assert!(stall_ms > 0 || all_send_to(&world, (1, LISTED)));
        }
        assert_eq!(world.role_names(1), ["member", "spare"], "{stall_ms} {greets_only}");
        assert!(all_send_to(&world, (1, LISTED)), "{stall_ms} {greets_only}");

        world.take_over((1, 1));
        sleep(ms(2000)).await;
        assert!(all_send_to(&world, (1, 1)), "{stall_ms} {greets_only}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_joins_through_one_whose_only_peer_is_dead_is_not_alone() {
    let mut world = World::open(&[1; 3], 20, rng());
    world.start((0, LISTED));
    let dead = record_of(1, (1, LISTED), 1);
    world.directory((0, LISTED)).unwrap().state().take_record(dead.bytes()).unwrap();
    sleep(DRAIN).await;
    assert_eq!(world.role_names(0), ["joining"]);
    // A note would bring the entrypoint's record too.
    world.network.lock().loss = 1.0;
    world.start((2, LISTED));
    let joiner = world.directory((2, LISTED)).unwrap();
    joiner.until_joined().await;
    assert!(joiner.sources().borrow().find(&key(0)).is_some());
}

#[tokio::test(start_paused = true)]
async fn a_member_notices_that_no_peer_can_call_it() {
    let world = joined(&[1; 4], 4).await;
    let uncalled =
        || [0, 1, 2, 3].map(|it| world.directory((it, LISTED)).unwrap().summary().is_uncalled);
    world.network.lock().closed.insert(address((2, LISTED)));
    sleep(ms(70_000)).await;
    assert_eq!(uncalled(), [false, false, true, false]);
    world.network.lock().closed.clear();
    sleep(ms(20_000)).await;
    assert_eq!(uncalled(), [false; 4]);
}
