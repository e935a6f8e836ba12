//! In the calm, one node's validator asks for everything: by History, by id, and through a new fill.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use keelway_stream::Start;
use keelway_transfer::history::BlockName;
use rand::seq::IteratorRandom;

use crate::consumer::Consumer;
use crate::node::Node;
use crate::requests::Requests;
use crate::world::Moment;

const FETCHES: usize = 3;

pub(crate) struct Probe {
    node: usize,
    /// The number of its filling consumer.
    consumer: usize,
    /// The blocks that honest nodes were serving when it began, each with its holder.
    held: BTreeSet<(BlockName, usize)>,
    fetched: Vec<BlockName>,
}

/// Each version of a slot that a ready node has completed and still has whole, with that node.
fn served(honest: &[Node], at: &Moment<'_>) -> BTreeSet<(BlockName, usize)> {
    let of_node = |node: &Node| {
        let blocks = at.truth.blocks.iter().filter_map(|(&slot, block)| {
            let id = node.history.block_id(slot)?;
            let is_whole = node.history.keeps_version(block, id, &node.segments());
            is_whole.then_some(((slot, id), node.index))
        });
        blocks.collect::<Vec<_>>()
    };
    honest.iter().filter(|node| node.is_ready()).flat_map(of_node).collect()
}

impl Probe {
    /// `None` if no node is ready.
    pub fn start(honest: &mut [Node], at: &mut Moment<'_>) -> Option<Self> {
        let (held, slots) = (served(honest, at), &at.scenario.chain.slots);
        // History may give an error that can be retried while no honest peer serves.
        let is_alone = honest.iter().filter(|node| node.is_ready()).count() == 1;
        let node = honest.iter_mut().filter(|node| node.is_ready()).choose(at.rng)?;
        let (fetcher, requests) = node.api.as_mut()?;
        let is_lacked = |&(slot, id): &BlockName| node.history.block_id(slot) != Some(id);
        let blocks = BTreeSet::from_iter(held.iter().map(|(block, _)| *block));
        let fetched = blocks.into_iter().filter(is_lacked).choose_multiple(at.rng, FETCHES);
        *requests = Requests::default();
        requests.retries_history = is_alone;
        fetched.iter().for_each(|&block| requests.ask_by_id(fetcher, block));
        requests.ask_history(fetcher, slots.start..=slots.end - 1);
        let consumer = node.consumers.len();
        node.consumers.push(Consumer::filling(Start::Slot(slots.start), node.history.lineage));
        Some(Self { node: node.index, consumer, held, fetched })
    }

    /// Whatever an honest node has served all along has come, and no slot of it has ended without it.
    pub fn check(&self, honest: &[Node], at: &Moment<'_>) -> Result<()> {
        let node = &honest[self.node];
        let requests = node.api.as_ref().map(|(_, requests)| requests);
        let Some(requests) = requests.filter(|requests| requests.are_answered()) else {
            anyhow::bail!("node {}: History or a fetch has not ended", self.node);
        };
        let consumer = &node.consumers[self.consumer];
        for (block @ (slot, _), _) in served(honest, at).intersection(&self.held) {
            let is_fetched = requests.by_id.contains(block) || !self.fetched.contains(block);
            ensure!(is_fetched, "node {}: block {slot} was not found by its id", self.node);
            let is_given = requests.from_history.contains(block);
            ensure!(is_given, "node {}: History lacks {slot}", self.node);
            ensure!(
                consumer.has_block(*slot)
                    || !consumer.rules.is_settled(*slot)
                    || !at.scenario.chain.is_honest(*slot),
                "node {}: a fill left out block {slot}",
                self.node
            );
        }
        Ok(())
    }
}
