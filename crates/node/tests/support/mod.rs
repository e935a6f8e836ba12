//! A leader's blocks, and the means to read them back from a node.

#![allow(dead_code, reason = "each test program uses a part")]

use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::{BlockEncoder, BlockPlan, EncodedSet, Root, Shape};
use keelway_node::proto::{Kind, Window};
use keelway_node::{Keypair, Node, NodeHandle, Refusal, Start, Subscriber};
use rand::{RngCore, SeedableRng};

pub const CHAIN: u16 = 7;
pub const TIP: u64 = 1000;
/// Only a broken node takes this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Block {
    pub slot: u64,
    pub bytes: Vec<u8>,
    pub sets: Vec<EncodedSet>,
}

impl Block {
    /// Sets of 32:32, filled from `seed`. The last is nearly empty.
    pub fn signed_by(leader: &Keypair, slot: u64, sets: usize, seed: u64) -> Self {
        let mut bytes = vec![0; (sets - 1) * Shape::STANDARD.capacity(false) + 100];
        rand::rngs::StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset: 500, parent_id: [9; 32] };
        let sets = BlockEncoder::new(plan).finish(leader, Shape::STANDARD, &bytes).collect();
        Self { slot, bytes, sets }
    }

    pub fn id(&self) -> Root {
        self.sets.last().unwrap().root
    }

    pub fn fragments(&self) -> Vec<Bytes> {
        self.sets.iter().flat_map(|set| set.fragments.clone()).map(Into::into).collect()
    }
}

/// Every event from the oldest on, through the batch with the first one that `is_last` accepts.
pub async fn events_until(node: &Node, is_last: impl Fn(&Kind) -> bool) -> Vec<Kind> {
    let events = read_until(&mut node.subscribe(Start::Oldest).await.unwrap(), is_last).await;
    events.unwrap_or_else(|| panic!("no such event: {:#?}", node.status()))
}

/// `None` if the node falls silent first.
pub async fn read_until(
    subscriber: &mut Subscriber,
    is_last: impl Fn(&Kind) -> bool,
) -> Option<Vec<Kind>> {
    let mut events = Vec::new();
    while !events.iter().any(&is_last) {
        let batch = tokio::time::timeout(PATIENCE, subscriber.next_batch()).await.ok()?;
        events.extend(batch.unwrap().events.into_iter().filter_map(|event| event.kind));
    }
    Some(events)
}

pub fn is_block(slot: u64) -> impl Fn(&Kind) -> bool {
    move |event| matches!(event, Kind::Block(block) if block.slot == slot)
}

pub fn delivered(events: &[Kind], slot: u64) -> Vec<u8> {
    let ranges = events.iter().filter_map(|event| match event {
        Kind::Range(range) if range.slot == slot => Some(&range.data[..]),
        _ => None,
    });
    ranges.collect::<Vec<_>>().concat()
}

/// Sets the root, and waits however long a busy disk takes to store it.
pub trait StoreRoot {
    fn store_root(&self, slot: Option<u64>) -> Window;
}

impl StoreRoot for NodeHandle {
    fn store_root(&self, slot: Option<u64>) -> Window {
        let mut answers = std::iter::repeat_with(|| self.set_root(slot)).take(20);
        answers.find(|it| !matches!(it, Err(Refusal::NotStored(_)))).unwrap().unwrap()
    }
}
