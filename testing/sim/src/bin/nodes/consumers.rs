//! A host's streams. Each event is held against what the leader signed, and a stream resumes after any restart.

use std::collections::BTreeSet;
use std::time::Duration;

use keelway_node::proto::{FollowEvent, FollowKind, Inventory, Kind, SubscribeRequest};
use keelway_node::{NodeHandle, Refusal, Start};
use keelway_testnet::CHAIN_VERSION;
use keelway_testnet::check::{FollowRules, StreamRules};
use keelway_testnet::traffic::SignedBlock;
use keelway_types::{ConflictKind, verify_proof};
use tokio::time::sleep;

use crate::host::POLL;
use crate::os;
use crate::world::{World, fail, scenario, trace, world};

/// How long the slow follower reads.
const SLOW_READING: Duration = Duration::from_secs(30);
/// The most that a batch holds, and so what a follower may read before its first old block.
const BATCH_BYTES: usize = 1 << 20;

/// What a host keeps of its streams, on a disk of its own.
pub struct Consumers {
    pub events: StreamRules,
    cursor: Option<String>,
    pub followed: FollowRules,
    inventory: Inventory,
    pub stalled_until: Duration,
}

impl Default for Consumers {
    fn default() -> Self {
        Self {
            events: StreamRules::default(),
            cursor: None,
            followed: FollowRules::default(),
            inventory: Inventory::from_slot(scenario().first_slot),
            stalled_until: Duration::ZERO,
        }
    }
}

impl Consumers {
    pub fn note_power_cut(&mut self) {
        self.events.note_power_cut(0..scenario().tip() + 1);
    }
}

/// Fails the run unless the host may try the call again, and waits before it does.
pub async fn accept_refusal(call: &str, index: usize, refusal: Refusal) {
    trace(format_args!("{call} is refused: {refusal}"));

    let is_damage = matches!(refusal, Refusal::DamagedLog(_));
    if !(refusal.is_temporary() || is_damage && scenario().has_failed_reads(index, Duration::ZERO))
    {
        fail(format_args!("{call} is refused as {}: {refusal}", refusal.name()));
    }
    sleep(POLL).await;
}

async fn stall(index: usize) {
    let time = world().nodes[index].consumers.stalled_until.saturating_sub(os::now());
    if !time.is_zero() {
        sleep(time).await;
    }
}

/// A small log may trim what a subscriber has yet to read.
fn request(start: Start, index: usize) -> SubscribeRequest {
    SubscribeRequest { gap_if_too_old: scenario().small_log == Some(index), ..start.into() }
}

/// Reads the whole log, as fast as it can, so that the simulator knows what the node holds.
pub async fn note_holdings(node: NodeHandle, index: usize) {
    let mut start = Start::Oldest;
    loop {
        let mut read = async || -> Result<(), Refusal> {
            let mut events = node.subscribe(request(start.clone(), index)).await?;
            world().nodes[index].life().caught_up.get_or_insert(os::now());
            loop {
                let batch = events.next_batch().await?;
                let World { nodes, chain, .. } = &mut *world();
                for event in &batch.events {
                    let state = &mut nodes[index];
                    state.life().seen_seq = event.seq.max(state.life().seen_seq);
                    if let Some(kind @ (Kind::Block(_) | Kind::Late(_))) = &event.kind
                        && let Some(slot) = kind.slot().filter(|&slot| chain.is_honest(slot))
                        && !state.holdings.blocks.contains_key(&slot)
                    {
                        trace(format_args!("holds block {slot}"));
                        state.holdings.blocks.insert(slot, (os::now(), event.seq));
                    }
                }
                start = Start::Cursor(batch.cursor);
            }
        };
        if let Err(refusal) = read().await {
            accept_refusal("Subscribe", index, refusal).await;
        }
    }
}

/// The rules leave roots and proofs to their caller. `set` is what they have matched the event to.
fn check_signed(world: &World, kind: &Kind, set: Option<usize>) -> Result<(), String> {
    let block = kind.slot().and_then(|slot| world.signed.get(&slot));
    let has_id = |block: &SignedBlock, id: &[u8]| block.sets.iter().any(|set| set.root[..] == *id);
    let is_signed = match (kind, block.zip(set)) {
        (Kind::Range(range), Some((block, set))) => {
            range.root == block.sets[set].root[..]
                && range.chained_root == block.chained_roots[set][..]
        }
        (Kind::Late(late), _) => block.is_some_and(|block| has_id(block, &late.id)),
        (Kind::Conflict(it), _) if !it.proof.is_empty() => {
            let schedule = world.chain.schedule(scenario().first_slot..=it.slot);
            let holds =
                |kind| verify_proof(kind, it.slot, &it.proof, &schedule, CHAIN_VERSION).is_ok();
            it.kind.parse::<ConflictKind>().is_ok_and(holds)
        }
        _ => true,
    };
    if is_signed {
        Ok(())
    } else {
        Err(format!("slot {:?}: its leader did not sign that", kind.slot()))
    }
}

fn trace_unusual(stream: &str, kind: &Kind) {
    match kind {
        Kind::Range(_) | Kind::Block(_) => {}
        Kind::Conflict(it) => trace(format_args!("{stream}: conflict {} in {}", it.kind, it.slot)),
        Kind::Late(it) => trace(format_args!("{stream}: late {}", it.slot)),
        _ => trace(format_args!("{stream}: {kind:?}")),
    }
}

pub async fn subscribe(node: NodeHandle, index: usize) {
    let read = async || -> Result<(), Refusal> {
        let cursor = world().nodes[index].consumers.cursor.clone();
        let mut events =
            node.subscribe(request(cursor.map_or(Start::Oldest, Start::Cursor), index)).await?;
        if scenario().small_log == Some(index) {
            world().nodes[index].consumers.events.note_trim();
        }
        loop {
            stall(index).await;
            let batch = events.next_batch().await?;
            let world = &mut *world();
            if batch.log_changed {
                world.nodes[index].consumers.events.log_changed();
            }
            for event in &batch.events {
                let Some(kind) = &event.kind else { continue };
                trace_unusual("subscriber", kind);
                let plan = kind.slot().and_then(|slot| world.signed.get(&slot)).map(|it| &it.plan);
                let set = world.nodes[index].consumers.events.check(&world.chain, event, plan);
                if let Err(what) = set.and_then(|set| check_signed(world, kind, set)) {
                    fail(format_args!("subscriber: {what}"));
                }
                match kind {
                    Kind::Gap(_) => world.count("gap events"),
                    Kind::Late(_) => world.count("late events"),
                    Kind::Conflict(_) => world.count("conflict events"),
                    _ => {}
                }
            }
            world.nodes[index].consumers.cursor = Some(batch.cursor);
        }
    };
    loop {
        if let Err(refusal) = read().await {
            accept_refusal("Subscribe", index, refusal).await;
        }
    }
}

fn check_followed(world: &World, rules: &mut FollowRules, event: FollowEvent) {
    let kind = match event.kind {
        Some(FollowKind::Range(it)) => Kind::Range(it),
        Some(FollowKind::Block(it)) => Kind::Block(it),
        Some(FollowKind::Abandoned(it)) => Kind::Abandoned(it),
        Some(FollowKind::Conflict(it)) => Kind::Conflict(it),
        Some(FollowKind::Drop(it)) => Kind::Drop(it),
        other => return trace(format_args!("follower: {other:?}")),
    };
    trace_unusual("follower", &kind);
    let plan = kind.slot().and_then(|slot| world.signed.get(&slot)).map(|it| &it.plan);
    let set = rules.check(&world.chain, &kind, plan);
    if let Err(what) = set.and_then(|set| check_signed(world, &kind, set)) {
        fail(format_args!("follower: {what}"));
    }
}

/// Every other call asks for early ranges.
pub async fn follow(node: NodeHandle, index: usize) {
    let read = async || -> Result<(), Refusal> {
        let has = world().nodes[index].consumers.inventory.clone();
        let mut follower = node.follow(has.early(rand::random()))?;
        loop {
            stall(index).await;
            let batch = follower.next_batch().await?;
            let world = &mut *world();
            let mut rules = std::mem::take(&mut world.nodes[index].consumers.followed);
            for event in batch.events {
                let inventory = &mut world.nodes[index].consumers.inventory;
                event.kind.iter().try_for_each(|kind| inventory.note(kind))?;
                check_followed(world, &mut rules, event);
            }
            world.nodes[index].consumers.followed = rules;
        }
    };
    loop {
        if let Err(refusal) = read().await {
            accept_refusal("Follow", index, refusal).await;
        }
    }
}

/// A new follower reads the run's blocks more slowly than the chain grows. Nine tenths of what it reads must be
/// of use to a validator: whole blocks that it has with all those of their ancestors that the node holds.
pub async fn follow_slowly(node: &NodeHandle, index: usize) {
    let (scenario, ends) = (scenario(), os::now() + SLOW_READING);
    let share = scenario.slow_follower.expect("the scenario has one");
    let bytes_per_s = share * scenario.block_bytes as f64 / scenario.slot_time.as_secs_f64();
    let (mut rules, mut read_bytes) = (FollowRules::default(), 0);
    let refused = |refusal| fail(format_args!("the slow follower is refused: {refusal}"));
    let mut follower =
        node.follow(Inventory::from_slot(scenario.first_slot)).unwrap_or_else(refused);
    while os::now() < ends {
        let mut bytes = 0;
        match follower.next_batch().await {
            Ok(batch) => batch.events.into_iter().for_each(|event| {
                if let Some(FollowKind::Range(range)) = &event.kind
                    && world().chain.is_honest(range.slot)
                {
                    bytes += range.data.len();
                }
                check_followed(&world(), &mut rules, event);
            }),
            Err(refusal) => fail(format_args!("the slow follower is refused: {refusal}")),
        }
        read_bytes += bytes;
        sleep(Duration::from_secs_f64(bytes as f64 / bytes_per_s)).await;
    }
    let (world, mut usable) = (&mut *world(), BTreeSet::new());
    for slot in world.honest_blocks().filter(|&slot| rules.has_block_in(slot)) {
        let is_held = |parent: &u64| world.nodes[index].holdings.blocks.contains_key(parent);
        if world.chain.parent(slot).filter(is_held).is_none_or(|parent| usable.contains(&parent)) {
            usable.insert(slot);
        }
    }
    let usable_bytes = usable.len() * scenario.block_bytes;
    if usable_bytes + BATCH_BYTES < read_bytes / 10 * 9 {
        fail(format_args!(
            "a slow follower has read {read_bytes} bytes, and can use only {usable_bytes}"
        ));
    }
    world.count("slow followers");
}
