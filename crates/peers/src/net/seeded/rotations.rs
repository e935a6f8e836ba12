//! Member 0 rotates its key after a failover, by the steps of the manual.

use std::sync::Arc;

use tokio::time::sleep;

use super::world::{LISTED, SPARE, TIP, World, address, key, next_key};
use super::{DRAIN, settled};
use crate::PeerList;
use crate::net::Role;

/// It has taken over. The listed machine follows it with the member's key, and the spare with its own.
const MEMBER: u16 = 1;

async fn failed_over(members: u16) -> World {
    let mut world = settled(members).await;
    world.start((0, MEMBER));
    world.start((0, SPARE));
    sleep(2 * DRAIN).await;
    // So it knows the spare only from its primary.
    world.directory((0, MEMBER)).unwrap().state().membership.spares.clear();
    sleep(DRAIN).await;
    world.take_over((0, MEMBER));
    sleep(2 * DRAIN).await;
    world
}

/// Gives every node a list with the next key at this machine.
fn hand_out_list(world: &World, machine: u16, has_old_key: bool) {
    let others = world.list.to_string();
    let others = others.lines().filter(|line| !line.starts_with(&key(0).to_string()));
    let new = format!("{} {} 1@{TIP}", next_key().identity(), address((0, machine)));
    let old = format!("{} {} 1 none@{TIP}", key(0), address((0, LISTED)));
    let lines = Vec::from_iter(others.chain([&*new]).chain(has_old_key.then_some(&*old)));
    let list = Arc::new(PeerList::parse(&lines.join("\n")).unwrap());
    let members = 0..world.list.peers().len() as u16;
    let machines = members.flat_map(|member| (LISTED..=SPARE).map(move |it| (member, it)));
    for directory in machines.filter_map(|it| world.directory(it)) {
        let now = directory.state().membership.clone();
        directory.reload(list.clone(), now.primary, now.spares).unwrap();
    }
}

fn set_primary(world: &World, machine: u16) {
    let directory = world.directory((0, machine)).unwrap();
    let now = directory.state().membership.clone();
    directory.reload(now.list, Some(next_key().identity()), now.spares).unwrap();
}

fn take_next_key(world: &World) {
    world.directory((0, MEMBER)).unwrap().take_over(next_key()).unwrap();
}

async fn assert_fed(world: &World, spares: &[u16]) {
    sleep(3 * DRAIN).await;
    let member = world.directory((0, MEMBER)).unwrap();
    let fed = member.placement().borrow().spares.clone();
    for &spare in spares {
        assert!(fed.contains(&address((0, spare))), "{spare} is not among {fed:?}");
        let following = world.directory((0, spare)).unwrap().following();
        assert_eq!(following, Some((next_key().identity(), address((0, MEMBER)))));
    }
    assert!(matches!(member.summary().role, Role::Member { .. }));
}

async fn rotated(members: u16, listed_at: u16) -> World {
    let world = failed_over(members).await;
    hand_out_list(&world, listed_at, true);
    sleep(DRAIN).await;
    take_next_key(&world);
    [LISTED, SPARE].into_iter().for_each(|it| set_primary(&world, it));
    world
}

#[tokio::test(start_paused = true)]
async fn a_spare_with_the_old_key_follows_the_new_one_after_restarts_and_without_its_line() {
    for (members, listed_at) in [(4, LISTED), (4, MEMBER), (1, LISTED), (1, MEMBER)] {
        for restarts in [&[][..], &[LISTED, MEMBER]] {
            let mut world = rotated(members, listed_at).await;
            assert_fed(&world, &[LISTED]).await;
            for &machine in restarts {
                world.start((0, machine));
                assert_fed(&world, &[LISTED]).await;
            }
            hand_out_list(&world, listed_at, false);
            assert_fed(&world, &[LISTED]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn inherited_spares_follow_a_member_through_a_rotation() {
    for (members, listed_at) in [(4, LISTED), (4, MEMBER), (1, LISTED), (1, MEMBER)] {
        assert_fed(&rotated(members, listed_at).await, &[SPARE]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_restarts_with_the_new_primary_looks_where_the_old_key_was() {
    let mut world = failed_over(1).await;
    hand_out_list(&world, LISTED, true);
    [LISTED, SPARE].into_iter().for_each(|it| world.stop((0, it)));
    take_next_key(&world);
    world.folders.get_mut(&(0, SPARE)).unwrap().primary = Some(next_key().identity());
    world.start((0, SPARE));
    assert_fed(&world, &[SPARE]).await;
}

#[tokio::test(start_paused = true)]
async fn the_only_member_takes_neither_of_its_keys_for_a_peer() {
    for knows_its_move in [true, false] {
        let mut world = failed_over(1).await;
        hand_out_list(&world, MEMBER, true);
        [LISTED, SPARE, MEMBER].into_iter().for_each(|it| world.stop((0, it)));
        world.folders.get_mut(&(0, MEMBER)).unwrap().last_seen.retain(|_, _| knows_its_move);
        for _ in 0..3 {
            world.start((0, MEMBER));
            sleep(3 * DRAIN).await;
            assert_eq!(world.role_names(0), ["member"]);
            assert_eq!(world.directory((0, MEMBER)).unwrap().state().peers().count(), 0);
            take_next_key(&world);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_with_a_retired_key_follows_its_primary_only_once_that_answers() {
    for members in [1, 4] {
        let mut world = failed_over(members).await;
        hand_out_list(&world, LISTED, true);
        set_primary(&world, MEMBER);
        world.stop((0, LISTED));
        sleep(3 * DRAIN).await;
        assert_eq!(world.role_names(0), ["member", "spare"]);
        take_next_key(&world);
        world.start((0, LISTED));
        sleep(3 * DRAIN).await;
        assert_eq!(world.role_names(0), ["member", "member", "spare"]);
        set_primary(&world, LISTED);
        assert_fed(&world, &[LISTED]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_retired_key_that_no_spare_has_is_shut_out_with_its_line() {
    let mut world = failed_over(4).await;
    world.stop((0, LISTED));
    hand_out_list(&world, LISTED, true);
    sleep(DRAIN).await;
    take_next_key(&world);
    set_primary(&world, SPARE);
    hand_out_list(&world, LISTED, false);
    assert!(!world.directory((0, MEMBER)).unwrap().admits(&key(0)));
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_takes_the_new_key_has_the_old_member_for_a_peer_until_that_follows_it() {
    let mut world = settled(1).await;
    world.start((0, SPARE));
    sleep(2 * DRAIN).await;
    hand_out_list(&world, SPARE, true);
    sleep(DRAIN).await;
    let new = world.directory((0, SPARE)).unwrap();
    new.take_over(next_key()).unwrap();
    sleep(3 * DRAIN).await;
    assert_eq!(Vec::from_iter(new.state().peers().map(|it| it.identity)), [key(0)]);
    assert!(new.state().sources().find(&key(0)).is_some());
    set_primary(&world, LISTED);
    sleep(3 * DRAIN).await;
    assert_eq!(world.role_names(0), ["spare", "member"]);
    assert_eq!(new.placement().borrow().spares, [address((0, LISTED))]);
    assert_eq!(new.state().peers().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_member_that_restarts_before_it_gets_its_new_key_stays_the_member() {
    for members in [1, 4] {
        let mut world = settled(members).await;
        hand_out_list(&world, LISTED, true);
        set_primary(&world, LISTED);
        world.start((0, LISTED));
        sleep(3 * DRAIN).await;
        assert_eq!(world.role_names(0), ["member"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_with_the_old_key_that_was_down_for_the_rotation_follows_the_new_one() {
    for (members, listed_at) in [(4, LISTED), (4, MEMBER), (1, LISTED), (1, MEMBER)] {
        let mut world = failed_over(members).await;
        hand_out_list(&world, listed_at, true);
        world.stop((0, LISTED));
        take_next_key(&world);
        sleep(DRAIN).await;
        world.folders.get_mut(&(0, LISTED)).unwrap().primary = Some(next_key().identity());
        world.start((0, LISTED));
        assert_fed(&world, &[LISTED]).await;
    }
}
