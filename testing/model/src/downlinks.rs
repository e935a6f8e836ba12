//! The queues at the nodes' downlinks. All nodes of a place get the same packets at about the same time,
//! so a place has one queue, which drains as fast as its slowest link.

use keelway_peers::duty::WIRE_BYTES;

use crate::millis;
use crate::network::Network;
use crate::tree::Broadcast;

const STEP_MS: f32 = 0.1;

/// By place and step, how long a packet waits.
#[derive(Default)]
pub struct Downlinks(Vec<Vec<f32>>);

impl Downlinks {
    /// `reaching` gives the broadcasts that a node gets.
    pub fn new<I>(network: &Network, reaching: impl Fn(usize) -> I) -> Self
    where
        I: Iterator<Item = Broadcast>,
    {
        let nodes = &network.nodes;
        let of_place = |place| {
            let there = (0..nodes.len()).filter(|&node| nodes[node].place == place);
            let Some(slowest) = there.min_by_key(|&it| nodes[it].upload) else { return Vec::new() };
            let (packet_ms, mut work) =
                (millis(nodes[slowest].upload.time_for(WIRE_BYTES)), Vec::new());
            for it in reaching(slowest) {
                let left_at = it.starts_at + it.per_member * nodes.len() as f32 / 2.0;
                let step = ((left_at + network.delay(it.relay.into(), slowest)) / STEP_MS) as usize;
                work.resize(work.len().max(step + 1), 0.0);
                work[step] += packet_ms;
            }
            let queue =
                |wait: &mut f32, ms: f32| Some((*wait = (*wait + ms - STEP_MS).max(0.0), *wait).1);
            work.into_iter().scan(0.0, queue).collect()
        };
        Self((0..network.delays.len()).map(of_place).collect())
    }

    pub fn wait(&self, place: usize, at: f32) -> f32 {
        self.0.get(place).and_then(|it| it.get((at / STEP_MS) as usize)).copied().unwrap_or(0.0)
    }
}
