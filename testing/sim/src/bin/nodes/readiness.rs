//! Checks that a node is ready only if it has a tip, leaders, and what its peers held.

use std::time::Duration;

use keelway_node::NodeHandle;
use tokio::time::sleep;

use crate::host::POLL;
use crate::os;
use crate::world::{Life, World, fail, scenario, trace, world};

/// A starting node may give up on peers that have answered once, and then been silent for this long.
const GIVES_UP_AFTER: Duration = Duration::from_secs(30);

/// A node that has lost all its peers says so within 5 s, and is then seen to.
const NOTICES_CUT_AFTER: Duration = Duration::from_millis(5200);
/// A node that was ready on the word of starters asks them again. Meanwhile the window's oldest slots leave it.
const ASKS_WITHIN: Duration = Duration::from_secs(2);
/// The status is read at one look in so many.
const LOOKS_PER_STATUS: usize = 10;

pub async fn watch(node: NodeHandle, index: usize) {
    let mut has_been_ready = false;
    for look in 0.. {
        let unready = node.readiness().err();
        if unready.is_none() && is_long_cut_off(&world(), index) {
            fail("it is ready, though it has long reached no peer");
        }
        if look % LOOKS_PER_STATUS == 0 {
            let status = node.status();
            let state = &mut world().nodes[index];
            state.life().role = status.member.unwrap_or_default().role;
            if status.peers.unwrap_or_default().listed as usize + 1 >= scenario().members {
                state.life().met_all_at.get_or_insert(os::now());
            }
        }
        if world().nodes[index].life().unready != unready {
            trace(unready.as_ref().map_or("ready".into(), |why| format!("not ready: {why}")));
        }
        if unready.is_none() && !std::mem::replace(&mut has_been_ready, true) {
            tokio::spawn(check_start(node.clone(), index));
        }
        world().nodes[index].life().unready = unready;
        sleep(POLL).await;
    }
}

/// Without a list, the first node may be ready before it has met anyone.
fn is_long_cut_off(world: &World, index: usize) -> bool {
    let (scenario, since) = (scenario(), os::now().saturating_sub(NOTICES_CUT_AFTER));
    let is_out_of_reach = |peer: usize| {
        let has_ended = |life: &Life| life.ended.is_some_and(|at| at <= since);
        world.nodes.get(peer).is_some_and(|it| it.lives.iter().all(has_ended))
            || scenario.faults.iter().any(|fault| fault.has_separated(index, peer, since))
    };
    let peers = (0..scenario.members).chain(scenario.spares()).chain(scenario.liar());
    scenario.members > 1
        && !scenario.joins_by_entrypoint
        && world.nodes[index].has_served_since(since)
        && peers.filter(|&peer| peer != index).all(is_out_of_reach)
}

async fn check_start(node: NodeHandle, index: usize) {
    let (status, ready_at) = (node.status(), os::now());
    let window = status.window.unwrap_or_default();
    if status.schedule.is_none_or(|it| !(it.first_slot..=it.last_slot).contains(&window.tip)) {
        fail(format_args!("it is ready without a leader for its tip {}", window.tip));
    }
    let first = window
        .first
        .max(window.sought_from)
        .max(scenario().tip() - scenario().slots_in(scenario().window_behind))
        .max(world().knows_leaders_from(index));
    world().nodes[index].holdings.owed_from.get_or_insert(first + scenario().slots_in(ASKS_WITHIN));
    _ = node.flush().await;
    let next_seq = node.status().log.unwrap_or_default().next_seq;
    while world().nodes[index].life().seen_seq + 1 < next_seq {
        sleep(POLL).await;
    }
    let world = &mut *world();
    let began = world.nodes[index].life().began;
    if !world.places.contains(&index) || ready_at > began + GIVES_UP_AFTER {
        return;
    }
    let held = &world.nodes[index].holdings.blocks;
    let lacks = |slot: &u64| held.get(slot).is_none_or(|&(_, seq)| seq >= next_seq);
    for slot in
        world.honest_blocks().filter(|slot| (first..=window.last).contains(slot)).filter(lacks)
    {
        if is_owed_to_starter(world, index, slot, began, ready_at) {
            let ready_at = ready_at.as_secs_f64();
            fail(format_args!(
                "it was ready at {ready_at:.3} s without block {slot}, which its peers held"
            ));
        }
    }
    world.count("starts checked");
}

/// A starter may trust one ready peer, or a share of the members whether they are ready or not. So it must have a
/// block if each peer that served meanwhile held it, and any such share has a member whose log held it.
fn is_owed_to_starter(
    world: &World,
    index: usize,
    slot: u64,
    began: Duration,
    ready_at: Duration,
) -> bool {
    let has_served = |life: &Life| {
        life.ended.is_none_or(|at| at >= began)
            && life.caught_up.is_some_and(|at| at < ready_at - POLL)
    };
    let has_served_without = |peer: usize| {
        !world.has_held(peer, slot, began) && world.nodes[peer].lives.iter().any(has_served)
    };
    scenario().liar().is_none()
        && !world.sources_of(index).into_iter().any(has_served_without)
        && world.is_in_every_quorum(index, slot, began)
}
