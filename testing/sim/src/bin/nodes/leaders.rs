//! The chain grows as the run goes: a leader signs only if its node is ready, and builds on the newest block that it
//! has of its seat, or on the one that `MayLead` offers.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::ops::Range;

use bytes::Bytes;
use keelway_node::NodeHandle;
use keelway_node::proto::{MayLeadReply, MayLeadRequest, SetEpochRequest, Validator};
use keelway_testnet::CHAIN_VERSION;
use keelway_testnet::traffic::{Chain, Lie, SignedBlock};
use rand::Rng;
use tokio::time::sleep;

use crate::consumers::accept_refusal;
use crate::host::POLL;
use crate::scenario::{LONGEST_RUN, STORM, Scenario, address};
use crate::world::{World, scenario, trace, world};
use crate::{os, parents};

pub const STAKE: u64 = 1_000_000;
const LIES: [Lie; 5] = [Lie::Equivocation, Lie::Split, Lie::BadSet, Lie::Overlap, Lie::Chain];
const LIE_EVERY: u64 = 11;

/// It has leaders for whole epochs, from well before the run until after it.
pub fn chain(scenario: &Scenario) -> Chain {
    let last = scenario.first_slot + scenario.slots_in(LONGEST_RUN) + 2 * scenario.epoch_slots;
    let slots = scenario.epoch_of(scenario.first_slot - 1024).start..scenario.epoch_of(last).end;
    let rng = &mut scenario.seed.rng("leaders", 0);
    let mut holders = BTreeMap::new();
    let leader = |slot| {
        let holder = holders.entry(scenario.seats.tenure(slot));
        *holder.or_insert_with(|| rng.random_range(0..scenario.members))
    };
    Chain {
        slot_time: scenario.slot_time,
        shapes: scenario.shapes,
        lies: if scenario.has_lying_leaders { LIES.into() } else { Vec::new() },
        lie_every: LIE_EVERY,
        leaders: slots.clone().map(leader).collect(),
        seats: scenario.seats,
        parents: slots.clone().map(|slot| (slot, None)).collect(),
        ..Chain::honest(scenario.seed, CHAIN_VERSION, slots, scenario.block_bytes)
    }
}

pub fn epoch(slots: Range<u64>) -> SetEpochRequest {
    let validator = |member| Validator {
        identity: scenario().seed.identity(member).public().0.to_vec().into(),
        stake: STAKE,
    };
    let (validators, world) = ((0..scenario().members).map(validator).collect(), world());
    let leaders = slots.clone().map(|slot| world.chain.leader_node(slot).unwrap_or(0) as u32);
    SetEpochRequest {
        first_slot: slots.start,
        validators,
        leaders: leaders.collect(),
        ..Default::default()
    }
}

fn is_lie(chain: &Chain, slot: u64) -> bool {
    !chain.lies.is_empty() && (slot - chain.slots.start) % LIE_EVERY == LIE_EVERY - 1
}

/// The newest of these blocks in the slot's own seat, or else in any.
fn parent_among(
    mut blocks: impl DoubleEndedIterator<Item = u64> + Clone,
    slot: u64,
) -> Option<u64> {
    let own = blocks.clone().rfind(|it| (slot - it).is_multiple_of(scenario().seats.count));
    own.or_else(|| blocks.next_back())
}

/// Without a `parent`, it builds on a block from before the run, which no node has.
fn sign(world: &mut World, slot: u64, parent: Option<u64>) -> &SignedBlock {
    world.chain.parents.insert(slot, Some(parent.unwrap_or(scenario().first_slot - 1)));
    let parent_id = parent.and_then(|it| world.signed[&it].id()).unwrap_or([1; 32]);
    let plan = world.chain.plan(slot).expect("the slot is led");
    trace(format_args!("signs slot {slot} on {parent:?}, with the lie {:?}", plan.lie));
    world.count(if plan.lie.is_some() { "lying blocks" } else { "honest blocks" });
    let block = plan.sign(&world.chain.leader(slot), CHAIN_VERSION, parent_id);
    world.signed.entry(slot).or_insert(block)
}

/// Submits the blocks of the member whose place the node has.
pub async fn lead(node: NodeHandle, index: usize) {
    if scenario().leads_by_may_lead {
        return lead_by_may_lead(node, index).await;
    }
    loop {
        for slot in scenario().next_round().await {
            scenario().await_seat(slot).await;
            let member = world().chain.leader_node(slot).expect("the chain outlasts the run");
            if world().places[member] != index || node.readiness().is_err() {
                continue;
            }
            let parent = {
                let world = world();
                let held = world.nodes[index].holdings.blocks.range(..slot).map(|(&slot, _)| slot);
                parent_among(held, slot)
            };
            submit(&node, slot, parent).await;
        }
    }
}

async fn lead_by_may_lead(node: NodeHandle, index: usize) {
    let mut from_slot = scenario().first_slot;
    loop {
        let member = world().places.iter().position(|&holder| holder == index);
        let Some(member) = member.filter(|_| !scenario().quiet.contains(&os::now())) else {
            sleep(POLL).await;
            continue;
        };
        let leader = scenario().seed.identity(member).public().0.to_vec().into();
        let wait_ms = POLL.as_millis() as u32;
        match node.may_lead(MayLeadRequest { leader, from_slot, wait_ms }).await {
            Ok(MayLeadReply { now: true, slot: Some(slot), newest, .. }) => {
                from_slot = slot + 1;
                let parent = newest.map(|block| block.slot);
                parents::check(index, slot, parent);
                if scenario().empty_seat != Some(slot % scenario().seats.count) {
                    submit(&node, slot, parent).await;
                }
            }
            Ok(_) => {}
            Err(refusal) => accept_refusal("MayLead", index, refusal).await,
        }
    }
}

async fn submit(node: &NodeHandle, slot: u64, parent: Option<u64>) {
    let fragments: Vec<Bytes> = {
        let world = &mut *world();
        if is_lie(&world.chain, slot) || world.signed.contains_key(&slot) {
            return;
        }
        let sets = &sign(world, slot, parent).sets;
        sets.iter().flat_map(|set| set.fragments.iter().cloned().map(Bytes::from)).collect()
    };
    if let Err(refusal) = node.submit_fragments(fragments).await {
        trace(format_args!("slot {slot} was refused: {refusal}"));
        world().count(format!("submission refused as {}", refusal.name()));
    }
}

/// In the storm, leaders that lie send to all nodes past their own.
pub async fn lie() {
    let socket = UdpSocket::bind("0.0.0.0:0").expect("a port is free");
    while os::now() < STORM {
        for slot in scenario().next_round().await {
            let world = &mut *world();
            if !is_lie(&world.chain, slot) {
                continue;
            }
            let parent = parent_among(world.honest_blocks().filter(|&it| it < slot), slot);
            let block = sign(world, slot, parent);
            for node in 0..scenario().roles.len() {
                let sets = match block.plan.lie {
                    Some(Lie::Split) => block.sets.chunks(block.sets.len() / 2).nth(node % 2),
                    _ => Some(&block.sets[..]),
                };
                for fragment in sets.into_iter().flatten().flat_map(|set| &set.fragments) {
                    socket.send_to(fragment, address(node)).expect("a send never fails");
                }
            }
        }
    }
}
