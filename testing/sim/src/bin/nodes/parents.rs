//! Checks the parent that `MayLead` offers against what the other members hold.

use std::time::Duration;

use crate::os;
use crate::world::{World, fail, scenario, world};

/// A yes rests on an answer of the last 2 s, which has also spent some time on its way.
const EVIDENCE_AGE: Duration = Duration::from_secs(3);
/// A block that few partners name keeps a leader without a parent waiting for this long.
const WAIT_FOR_ANY_PARENT: Duration = Duration::from_secs(30);

pub fn check(index: usize, slot: u64, parent: Option<u64>) {
    let world = &mut *world();
    world.count("parents checked");
    if parent.is_some_and(|it| !world.signed.contains_key(&it)) {
        fail(format_args!("slot {slot} is offered the parent {parent:?}, which nobody signed"));
    }
    if !world.places.contains(&index) {
        return;
    }
    let earlier = Vec::from_iter(world.honest_blocks().filter(|&it| it < slot));
    if parent.is_none()
        && let Some(block) = earlier.iter().rfind(|&&it| must_know_of(world, index, it))
    {
        fail(format_args!("slot {slot} begins a second chain, though members hold block {block}"));
    }
    let is_of_seat = |other: u64| (slot - other).is_multiple_of(scenario().seats.count);
    let is_newer = |&&it: &&u64| is_of_seat(it) && parent.is_none_or(|p| p < it || !is_of_seat(p));
    if let Some(block) = earlier.iter().filter(is_newer).rfind(|&&it| is_named(world, index, it)) {
        fail(format_args!(
            "slot {slot} is offered {parent:?}, though its peers hold block {block}"
        ));
    }
}

/// Whether so many members held the block at the node's start that the lists which it needs must name it.
fn must_know_of(world: &mut World, index: usize, block: u64) -> bool {
    let began = world.nodes[index].life().began;
    os::now() < began + WAIT_FOR_ANY_PARENT && world.is_in_every_quorum(index, block, began)
}

/// Whether most partners have named the block, whichever peers those are.
fn is_named(world: &World, index: usize, block: u64) -> bool {
    let (peers, since) = (world.sources_of(index), os::now().saturating_sub(EVIDENCE_AGE));
    let has_run = |&peer: &usize| {
        world.nodes[peer].lives.iter().any(|life| life.ended.is_none_or(|at| at >= since))
    };
    let can_name = |&&peer: &&usize| {
        world.nodes[peer].has_served_since(since)
            && world.are_linked_since(index, peer, since)
            && !scenario().has_failed_reads(peer, since)
    };
    let namers = peers.iter().filter(can_name).count();
    scenario().liar().is_none()
        && peers.iter().copied().filter(has_run).all(|peer| world.has_held(peer, block, since))
        && 2 * namers > peers.len()
}
