//! The leaders, and the attackers who are not nodes.

use std::time::Duration;

use bytes::Bytes;
use keelway_intake::Origin;
use keelway_testnet::traffic::{Forger, Lie, SetIndices, SignedBlock, Weather};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::conduct::Conduct;
use crate::network::{Delivery, address};
use crate::world::Moment;

/// A leader sends its block over this long, or half a slot if that is less.
const SENDING: Duration = Duration::from_millis(200);
const EARLY_FRAGMENT_ONE_IN: u32 = 20;
const FORGERIES_PER_SLOT: usize = 12;

fn from_outside(bytes: &[u8], source: u16) -> Delivery {
    let origin = Origin::Network(address(1000 + usize::from(source)));
    Delivery::Packet(Bytes::copy_from_slice(bytes), origin)
}

/// Sends the block of this slot. In the storm, the next leader sends its flood ahead of its slot.
pub(crate) fn lead(slot: u64, at: &mut Moment<'_>) {
    if !at.scenario.chain.is_flood(slot) {
        send(slot, at);
    }
    if at.scenario.chain.is_flood(slot + 1) && slot + 1 < at.scenario.storm_ends {
        at.tally.note("flood from an upcoming leader");
        send(slot + 1, at);
    }
    let (chain, outage) = (&at.scenario.chain, at.scenario.outage.as_ref());
    if outage.is_some_and(|it| it.has_lone_holder(chain, slot)) && chain.is_honest(slot) {
        at.tally.note("block with a lone holder");
        send_head(slot, at);
    }
    // The furthest leader in the window sends one fragment early, just before an outage too.
    let is_eve = at.scenario.outage.as_ref().is_some_and(|outage| outage.slots.start == slot + 1);
    if at.rng.random_ratio(1, if is_eve { 2 } else { EARLY_FRAGMENT_ONE_IN })
        && let early = slot + u64::from(at.scenario.window.ahead)
        && early < at.scenario.storm_ends
        && let Some(bytes) = at.truth.blocks.get(&early).and_then(|block| fragments(block).last())
    {
        at.tally.note("early fragment");
        let nodes = 0..at.scenario.conduct.len();
        nodes.for_each(|to| at.network.inject(to, at.now + SENDING, from_outside(bytes, 0)));
    }
}

/// Now and then every node gets the start of a block, but never enough of its last set.
fn send_head(slot: u64, at: &mut Moment<'_>) {
    let block = &at.truth.blocks[&slot];
    let before_last = block.sets.iter().rev().skip(1).map(|set| set.fragments.len()).sum::<usize>();
    let is_one_enough = block.plan.sets.last().is_some_and(|last| last.coding.shape.k == 1);
    let most = before_last + usize::from(!is_one_enough);
    let count = if at.rng.random() { at.rng.random_range(0..=most) } else { 0 };
    for bytes in fragments(block).take(count) {
        let nodes = 0..at.scenario.conduct.len();
        nodes.for_each(|to| at.network.inject(to, at.now + SENDING, from_outside(bytes, 0)));
    }
}

/// In a cluster an honest leader submits its block to its own node, and a liar goes round it.
pub(crate) fn send(slot: u64, at: &mut Moment<'_>) {
    let (scenario, rng) = (at.scenario, &mut *at.rng);
    let Some(block) = at.truth.blocks.get(&slot) else { return };
    let is_stormy = slot < scenario.storm_ends;
    let weather = if is_stormy { scenario.weather } else { Weather::CALM };
    let starved: Vec<bool> =
        block.sets.iter().map(|_| is_stormy && rng.random_bool(scenario.starved_sets)).collect();
    let (own_node, nodes) = (scenario.chain.leader_node(slot), scenario.conduct.len());
    // Each half then completes its version before it hears of the other.
    let is_burst = block.plan.lie == Some(Lie::Split) && rng.random();
    // At full load a set takes less than this. The host may take its time, as its sets are never dropped.
    let is_burst = is_burst || (scenario.is_measured && own_node.is_none());
    // A lone node may see only the version that the chain does not build on.
    let mut first_sent = 0;
    if scenario.chain.rival_parents.contains_key(&slot) && own_node.is_none() && rng.random() {
        at.tally.note("only the version with a false parent sent");
        first_sent = block.sets.len() / 2;
    }
    let sending = if is_burst {
        Duration::from_millis(1)
    } else {
        SENDING.min(scenario.slot_time(at.now) / 2)
    };
    for packet in weather.timeline(&block.plan, sending, rng).packets {
        let set = usize::from(packet.set);
        if set < first_sent || (starved[set] && packet.position % 3 != 0) {
            continue;
        }
        let bytes = block.fragment(packet.set, packet.position);
        let arrives = at.now + Duration::from_micros(packet.at_us.into());
        match (own_node, block.plan.lie) {
            (Some(_), Some(Lie::Split)) => {
                let cut = scenario.outage.as_ref().filter(|it| it.splits(&scenario.chain, slot));
                let version_of = |node| cut.map_or(node % 2, |cut| usize::from(cut.hits(node)));
                for to in (0..nodes).filter(|&to| version_of(to) == set * 2 / block.sets.len()) {
                    at.network.inject(to, arrives, from_outside(bytes, packet.source));
                }
            }
            (Some(_), None) if scenario.hoarded.contains(&slot) => {
                for to in (0..nodes).filter(|&to| scenario.conduct[to] == Conduct::Lies) {
                    at.network.inject(to, arrives, from_outside(bytes, packet.source));
                }
            }
            (Some(own), None) => {
                at.network.inject(
                    own,
                    arrives,
                    Delivery::Packet(Bytes::copy_from_slice(bytes), Origin::Host),
                );
            }
            _ => at.network.inject(0, arrives, from_outside(bytes, packet.source)),
        }
    }
}

/// Forgeries go on through the calm. Replays of whole old blocks are for the storm.
pub(crate) fn harass(slot: u64, forger: &mut Forger, at: &mut Moment<'_>) {
    let mut sent = Vec::new();
    let signed = at.truth.blocks.range(..=slot).map(|(_, block)| block);
    if slot < at.scenario.storm_ends && at.rng.random_bool(0.5) {
        sent.extend(signed.clone().choose(at.rng).into_iter().flat_map(fragments).cloned());
    }
    let real: Vec<_> = signed.rev().take(2).flat_map(fragments).collect();
    for _ in 0..FORGERIES_PER_SLOT {
        let bytes = sent.push_mut(Vec::new());
        match (at.rng.random_range(0..4), real.choose(at.rng)) {
            (0, _) | (_, None) => forger.garbage(slot, bytes),
            (1, _) => {
                let key = forger.fresh_key(slot - 4..=slot + 4, SetIndices::Aligned);
                forger.bogus(key, bytes);
            }
            (_, Some(real)) => forger.tamper(real, bytes),
        }
    }
    let victim = at.rng.random_range(0..at.scenario.conduct.len());
    for bytes in sent {
        let arrives = at.now + SENDING.mul_f64(at.rng.random());
        at.network.inject(victim, arrives, from_outside(&bytes, forger.source()));
    }
}

/// Sends a node all that was signed for a slot. Each set goes twice, in case pressure drops it halfway.
pub(crate) fn replay(slot: u64, to: usize, at: &mut Moment<'_>) {
    for set in at.truth.blocks.get(&slot).into_iter().flat_map(|block| &block.sets) {
        for bytes in set.fragments.iter().chain(&set.fragments) {
            // Only what arrived before a step is taken in it.
            at.network.inject(to, at.now - Duration::from_nanos(1), from_outside(bytes, 0));
        }
    }
}

fn fragments(block: &SignedBlock) -> impl Iterator<Item = &Vec<u8>> {
    block.sets.iter().flat_map(|set| &set.fragments)
}
