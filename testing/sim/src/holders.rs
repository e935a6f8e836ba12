//! What a call of History must not pass over, in a storm too: the blocks of honest nodes that were
//! within its reach from its start to its end.

use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use keelway_transfer::history::BlockName;
use parking_lot::Mutex;

use crate::Conduct;
use crate::node::Node;
use crate::world::Moment;

/// The blocks of one call's slots, each with a node that has served it all along.
pub(crate) struct Holders {
    slots: RangeInclusive<u64>,
    /// `None` until the end of the call's first step.
    pub blocks: Option<Vec<(usize, BlockName)>>,
}

/// One node's running calls.
#[derive(Clone, Default)]
pub(crate) struct Watched(Arc<Mutex<Vec<Weak<Mutex<Holders>>>>>);

impl Watched {
    /// The result is kept up to date until it is dropped.
    pub fn watch(&self, slots: RangeInclusive<u64>) -> Arc<Mutex<Holders>> {
        let holders = Arc::new(Mutex::new(Holders { slots, blocks: None }));
        self.0.lock().push(Arc::downgrade(&holders));
        holders
    }
}

/// Call it after each step.
pub(crate) fn update(nodes: &[Node], at: &Moment<'_>) {
    for asker in nodes {
        let Some((fetcher, _)) = &asker.api else { continue };
        let mut calls = fetcher.watched.0.lock();
        calls.retain(|call| call.strong_count() > 0);
        for call in calls.iter().filter_map(Weak::upgrade) {
            let Holders { slots, blocks } = &mut *call.lock();
            let blocks = blocks.get_or_insert_with(|| {
                let peers = nodes.iter().enumerate().filter(|(_, it)| it.index != asker.index);
                let of_peer = |(place, peer): (usize, &Node)| {
                    let ids = at.truth.blocks.range(slots.clone()).filter_map(|(&slot, _)| {
                        Some((place, (slot, peer.history.block_id(slot)?)))
                    });
                    Vec::from_iter(ids)
                };
                peers.flat_map(of_peer).collect()
            });
            blocks.retain(|&(place, block)| {
                nodes.get(place).is_some_and(|holder| serves(holder, asker, block, at))
            });
        }
    }
}

fn serves(holder: &Node, asker: &Node, (slot, id): BlockName, at: &Moment<'_>) -> bool {
    let has_leader =
        |(fetcher, _): &(crate::fetch::Fetcher, _)| fetcher.schedule.get().leader(slot).is_some();
    at.scenario.conduct[holder.index] == Conduct::Honest
        && holder.is_ready()
        && [holder, asker].iter().all(|node| node.is_awake(at.now))
        && at.network.is_clear(asker.index, holder.index, at.now)
        && asker.api.as_ref().is_some_and(has_leader)
        && holder.history.keeps_version(&at.truth.blocks[&slot], id, &holder.segments())
}
