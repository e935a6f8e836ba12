//! Seeded tests of what a node concludes when it hears from few members, or none.

use std::collections::BTreeMap;

use tokio::time::sleep;

use super::records::{joined, rng};
use super::world::{LISTED, Machine, SPARE, TIP, World, address, key, next_key};
use super::{DRAIN, ms};
use crate::{Peer, Stakes};

const FIRST: Machine = (0, LISTED);

fn cut_off(world: &World, machines: &[Machine]) {
    world.network.lock().far_side = machines.iter().copied().map(address).collect();
}

fn wipe_and_start(world: &mut World, machine: Machine, entrypoint: Machine) {
    world.stop(machine);
    let mut folder = world.new_folder(machine);
    folder.entrypoints = vec![address(entrypoint)];
    world.folders.insert(machine, folder);
    world.start(machine);
}

fn give_stakes(world: &World, stakes: &Stakes) {
    let machines = (0..8).flat_map(|member| (LISTED..=SPARE).map(move |it| (member, it)));
    machines.filter_map(|it| world.directory(it)).for_each(|it| it.set_stakes(stakes.clone()));
}

fn stakes_of(members: &[u16]) -> Stakes {
    Stakes::new([(0, members.iter().map(|&it| (key(it), 1)).collect())].into(), 0)
}

fn sources(world: &World, machine: Machine) -> usize {
    world.directory(machine).unwrap().sources().borrow().peers().len()
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_known_peers_lose_their_stake_expects_others_until_it_has_joined_again() {
    let (mut world, node) = (joined(&[1; 3], 2).await, (1, LISTED));
    world.start(node);
    cut_off(&world, &[node]);
    world.start((2, LISTED));
    sleep(DRAIN).await;
    give_stakes(&world, &stakes_of(&[1, 2]));
    sleep(5 * DRAIN).await;
    assert_eq!(sources(&world, node), 1);
    assert!(world.directory(node).unwrap().expects_peers());
    assert!(world.directory(node).unwrap().records_since(u64::MAX).is_none());

    cut_off(&world, &[]);
    sleep(2 * DRAIN).await;
    assert_eq!(sources(&world, node), 2);
    assert!(world.directory(node).unwrap().knows_members());
}

#[tokio::test(start_paused = true)]
async fn a_restart_does_not_make_such_a_node_the_only_member() {
    let (mut world, node) = (joined(&[1; 3], 2).await, (1, LISTED));
    world.start(node);
    cut_off(&world, &[node]);
    give_stakes(&world, &stakes_of(&[1, 2]));
    sleep(DRAIN).await;
    world.start(node);
    sleep(5 * DRAIN).await;
    assert!(!world.directory(node).unwrap().is_joined());
}

#[tokio::test(start_paused = true)]
async fn the_last_member_stands_alone_if_it_is_the_first_node_or_its_entrypoint_knows_no_other() {
    for (last, has_leaver_stopped) in [(0, true), (1, false)] {
        let mut world = joined(&[1; 3], 2).await;
        if has_leaver_stopped {
            world.stop((1 - last, LISTED));
        }
        give_stakes(&world, &stakes_of(&[last, 2]));
        sleep(2 * DRAIN).await;
        assert!(!world.directory((last, LISTED)).unwrap().expects_peers(), "member {last}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_spare_of_a_first_node_that_has_met_nobody_may_have_unmet_members_too() {
    let (mut world, spare) = (joined(&[1; 3], 3).await, (0, SPARE));
    world.start(spare);
    sleep(DRAIN).await;
    assert!(!world.directory(spare).unwrap().may_have_unmet_members());
    cut_off(&world, &[FIRST, spare]);
    // The first node can't call its spare, and so can't get the records from there.
    world.network.lock().closed.insert(address(spare));
    wipe_and_start(&mut world, FIRST, FIRST);
    sleep(2 * DRAIN).await;
    assert!(world.directory(FIRST).unwrap().may_have_unmet_members());
    assert!(world.directory(spare).unwrap().may_have_unmet_members());

    world.network.lock().closed.clear();
    sleep(2 * DRAIN).await;
    assert_eq!(sources(&world, FIRST), 3);
}

#[tokio::test(start_paused = true)]
async fn a_first_node_that_starts_without_a_network_does_not_displace_the_running_member() {
    let (mut world, replacement) = (joined(&[1; 4], 4).await, (0, 1));
    world.stop(FIRST);
    wipe_and_start(&mut world, replacement, (1, LISTED));
    sleep(2 * DRAIN).await;
    cut_off(&world, &[FIRST]);
    wipe_and_start(&mut world, FIRST, FIRST);
    sleep(3 * DRAIN).await;
    assert_eq!(world.role_names(0), ["member", "member"]);
    cut_off(&world, &[]);
    sleep(4 * DRAIN).await;
    assert_eq!(world.role_names(0), ["spare", "member"]);
}

#[tokio::test(start_paused = true)]
async fn the_only_member_restarts_without_its_entrypoint_after_a_failover() {
    let (mut world, spare) = (joined(&[1; 3], 1).await, (0, SPARE));
    world.start(spare);
    sleep(DRAIN).await;
    world.stop(FIRST);
    world.take_over(spare);
    sleep(DRAIN).await;
    world.start(spare);
    sleep(3 * DRAIN).await;
    assert_eq!(world.role_names(0), ["member"]);
    assert!(!world.directory(spare).unwrap().expects_peers());
    wipe_and_start(&mut world, (1, LISTED), spare);
    sleep(DRAIN).await;
    assert_eq!(world.role_names(1), ["member"]);
}

#[tokio::test(start_paused = true)]
async fn a_wiped_first_node_is_called_in_time_though_no_member_names_it() {
    let mut world = joined(&[[1].as_slice(), &[100; 30]].concat(), 31).await;
    for member in 1..31 {
        let directory = world.directory((member, LISTED)).unwrap();
        directory.state().membership.entrypoints = vec![address((99, LISTED))];
    }
    (1..10).for_each(|member| world.stop((member, LISTED)));
    for wait_ms in (0..2000).step_by(100) {
        sleep(DRAIN + ms(wait_ms)).await;
        wipe_and_start(&mut world, FIRST, FIRST);
        world.directory(FIRST).unwrap().until_joined().await;
        assert_eq!(sources(&world, FIRST), 31);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wiped_node_whose_entrypoint_is_gone_joins_through_the_members_that_call_it() {
    let (mut world, node) = (joined(&[1; 4], 4).await, (1, LISTED));
    world.stop(FIRST);
    wipe_and_start(&mut world, node, FIRST);
    sleep(2 * DRAIN).await;
    assert_eq!(world.role_names(1), ["member"]);
    assert_eq!(sources(&world, node), 4);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_takes_over_before_it_has_joined_is_no_member_yet() {
    let (mut world, spare) = (joined(&[1; 3], 3).await, (1, SPARE));
    world.stop((1, LISTED));
    cut_off(&world, &[spare]);
    world.start(spare);
    world.take_over(spare);
    sleep(2 * DRAIN).await;
    assert_eq!(world.role_names(1), ["joining"]);
    cut_off(&world, &[]);
    sleep(2 * DRAIN).await;
    assert_eq!(world.role_names(1), ["member"]);
    assert_eq!(world.sends_to((2, LISTED), 1), Some(address(spare)));
}

#[tokio::test(start_paused = true)]
async fn a_demoted_primary_follows_a_rotation_without_a_list() {
    let (mut world, demoted, member) = (joined(&[1; 3], 3).await, (1, LISTED), (1, SPARE));
    world.start(member);
    sleep(DRAIN).await;
    world.take_over(member);
    sleep(2 * DRAIN).await;
    let new = next_key().identity();
    let epoch = |own| BTreeMap::from([key(0), own, key(2)].map(|it| (it, 1)));
    let epochs = [(0, epoch(key(1))), (TIP, epoch(new)), (2 * TIP, epoch(new))];
    give_stakes(&world, &Stakes::new(epochs.into(), TIP));
    world.directory(member).unwrap().take_over(next_key()).unwrap();
    let directory = world.directory(demoted).unwrap();
    let list = directory.state().membership.list.clone();
    directory.reload(list, Some(new), Vec::new()).unwrap();
    for stakes in [None, Some(Stakes::new([(TIP, epoch(new))].into(), TIP))] {
        stakes.inspect(|stakes| give_stakes(&world, stakes));
        sleep(3 * DRAIN).await;
        assert_eq!(directory.following(), Some((new, address(member))));
        assert_eq!(
            world.directory(member).unwrap().placement().borrow().spares,
            [address(demoted)]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_address_gets_only_the_fragments_of_the_last_member_that_proved_its_key_there() {
    let mut world = joined(&[1; 4], 4).await;
    let (gone, mover) = ((2, LISTED), (3, LISTED));
    [gone, mover].into_iter().for_each(|it| world.stop(it));
    let folders = [mover, gone].map(|it| world.folders.remove(&it).unwrap());
    for (folder, (member, left)) in folders.into_iter().zip([(3, 2), (2, 3)]) {
        world.stop(gone);
        world.folders.insert(gone, folder);
        world.start(gone);
        sleep(3 * DRAIN).await;
        assert_eq!(world.sends_to(FIRST, member), Some(address(gone)));
        assert_eq!(world.sends_to(FIRST, left), Some(Peer::UNKNOWN));
    }
}

#[tokio::test(start_paused = true)]
async fn peers_without_leader_slots_can_make_a_node_the_member_but_not_by_a_majority() {
    let mut world = World::open(&[5, 5, 0, 0, 0], 20, rng());
    (0..5).for_each(|member| world.start((member, LISTED)));
    sleep(3 * DRAIN).await;
    (0..2).for_each(|member| world.stop((member, LISTED)));
    world.start((2, LISTED));
    sleep(2 * DRAIN).await;
    assert_eq!(world.role_names(2), ["member"]);
    let since = world.directory((2, LISTED)).unwrap().state().rank().since;
    assert_eq!(since, crate::net::rank::BY_A_MINORITY);
}

#[tokio::test(start_paused = true)]
async fn a_spare_without_a_list_has_no_unmet_members_if_its_primary_has_a_list() {
    let (mut world, spare) = (World::new(3, 20, rng()), (0, SPARE));
    world.folders.insert(spare, World::open(&[1; 3], 20, rng()).new_folder(spare));
    world.start(spare);
    sleep(2 * DRAIN).await;
    assert!(!world.directory(spare).unwrap().may_have_unmet_members());
    // The primary then reports a move of its own, and no other.
    world.take_over(FIRST);
    sleep(DRAIN).await;
    assert!(!world.directory(spare).unwrap().may_have_unmet_members());
}

#[tokio::test(start_paused = true)]
async fn a_node_does_not_join_while_its_stakes_name_none_of_the_running_members() {
    let (mut world, node) = (joined(&[1; 4], 2).await, (2, LISTED));
    let mut folder = world.new_folder(node);
    folder.stakes = stakes_of(&[2, 3]).into();
    world.folders.insert(node, folder);
    world.start(node);
    sleep(2 * DRAIN).await;
    assert!(!world.directory(node).unwrap().is_joined());
    give_stakes(&world, &stakes_of(&[0, 1, 2, 3]));
    sleep(DRAIN).await;
    assert_eq!(sources(&world, node), 3);
}

#[tokio::test(start_paused = true)]
async fn a_wiped_node_joins_beside_a_retired_one_only_as_the_first_and_if_both_know_no_other_key() {
    let just_retired = [(0, [(key(0), 1), (key(1), 1)].into()), (TIP, [(key(1), 1)].into())];
    for (theirs, own, further_entrypoints, joins) in [
        (stakes_of(&[1]), &[1, 2][..], &[2][..], false),
        (stakes_of(&[1]), &[1, 2], &[1], false),
        (stakes_of(&[1, 2]), &[1], &[1], false),
        (stakes_of(&[1, 2]), &[1, 2], &[], false),
        (stakes_of(&[1]), &[1], &[], false),
        (stakes_of(&[1]), &[1], &[1, 2], false),
        (stakes_of(&[1]), &[1], &[1], true),
        (Stakes::new(just_retired.into(), TIP + 1), &[1], &[1], true),
    ] {
        let (mut world, node) = (joined(&[1; 3], 2).await, (1, LISTED));
        give_stakes(&world, &theirs);
        sleep(2 * DRAIN).await;
        world.stop(node);
        let mut folder = world.new_folder(node);
        folder.stakes = stakes_of(own).into();
        folder.entrypoints.extend(further_entrypoints.iter().map(|&it| address((it, LISTED))));
        world.folders.insert(node, folder);
        world.start(node);
        sleep(2 * DRAIN).await;
        let is_joined = world.directory(node).unwrap().is_joined();
        assert_eq!(is_joined, joins, "{theirs:?}, {own:?}, {further_entrypoints:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_was_away_awaits_its_spare_and_then_counts_it_as_absent() {
    let (mut world, spare) = (joined(&[1; 3], 3).await, (0, SPARE));
    // Gives how many spares follow, and how many are absent. Repair's polls make the contact.
    let spares_once_awaited = async |world: &World| {
        let (directory, began) = (world.directory(FIRST).unwrap(), tokio::time::Instant::now());
        let peer = world.directory((1, LISTED)).unwrap().identity();
        while {
            directory.note_contact(&peer);
            directory.awaits_spares()
        } {
            assert!(began.elapsed() < ms(10_000));
            sleep(ms(1)).await;
        }
        (directory.followers().len(), directory.absent_spares())
    };
    world.start(spare);
    sleep(DRAIN).await;
    world.stop(FIRST);
    world.start(FIRST);
    assert_eq!(spares_once_awaited(&world).await, (1, 0));

    cut_off(&world, &[FIRST]);
    sleep(ms(20_000)).await;
    assert_eq!(world.directory(FIRST).unwrap().in_contact_for(), None);
    cut_off(&world, &[]);
    assert_eq!(spares_once_awaited(&world).await, (1, 0));

    world.stop(spare);
    world.stop(FIRST);
    world.start(FIRST);
    assert_eq!(spares_once_awaited(&world).await, (0, 1));
}
