//! One real node among 2,500 listed members, to measure its relay duty from outside.
//!
//! The other members are only addresses. A sample of them has a socket that counts and times what the
//! node sends there, and a firewall rule drops the rest.

mod sink;
mod tickets;

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use keelway_fragment::Fragment;
use keelway_peers::FragmentId;
use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;
use crate::nodes::OwnNetwork;
use crate::record::Record;
use crate::run::Run;
use crate::traffic::MEAN_STAKE;
use sink::Sink;
pub(crate) use tickets::{Tickets, write_records};

/// Lines in the peer list.
pub(crate) const MEMBERS: usize = 2500;
/// One member in this many has a socket.
const SAMPLE_EVERY: usize = 100;
/// The sinks never block, because the node would pay for waking them.
const NAP: Duration = Duration::from_millis(2);
/// Longer than any delay that the senders add.
const LAST_PACKETS: Duration = Duration::from_millis(800);

/// The node's place in the list.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    /// Its stake over the mean.
    pub stake: f64,
    /// Whether the kernel cuts its batches into datagrams, as it does for a device that can't.
    pub kernel_segments: bool,
    /// The share of the honest senders that give no ticket.
    #[serde(default)]
    pub old_senders: f64,
}

impl Member {
    /// The others share the rest equally, so that no cap on a large stake moves duty to the node.
    pub(crate) fn stakes(self) -> Vec<u64> {
        let other = (MEMBERS as f64 - self.stake) / (MEMBERS - 1) as f64;
        let over_mean = std::iter::once(self.stake).chain(std::iter::repeat(other));
        over_mean.take(MEMBERS).map(|stake| (stake * MEAN_STAKE as f64) as u64).collect()
    }
}

/// What reached the sampled members.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Duty {
    /// Datagrams that they should have had from the node.
    pub owed: f64,
    /// From when the node could first have had a fragment until one of them had it, for each that came.
    pub leave: Histogram,
    /// Fragments that came to one of them again.
    pub repeats: u64,
    /// The node's destinations for each sampled one.
    pub members_per_sample: f64,
}

fn sampled() -> impl Iterator<Item = usize> {
    (SAMPLE_EVERY / 2..MEMBERS).step_by(SAMPLE_EVERY)
}

/// Starts counting. Another build may have another relay tree, so its duty is taken from its stake.
pub(crate) fn start(
    run: &Arc<Run>,
    member: Member,
    network: &OwnNetwork,
    is_this_build: bool,
) -> anyhow::Result<JoinHandle<()>> {
    let open = std::iter::once(0).chain(sampled()).map(|node| *run.addresses[node].ip());
    network.drop_udp_except_to(open)?;
    if member.kernel_segments {
        network.turn_off_segmentation_offload()?;
    }
    let sinks = sampled().map(|node| Sink::open(run.addresses[node])).collect::<Result<_, _>>()?;
    Ok(run.spawn("sinks", move |run| {
        let mut duty = count(run, sinks);
        duty.members_per_sample = (MEMBERS - 1) as f64 / sampled().count() as f64;
        duty.owed = if is_this_build {
            owed_by_tree(run) as f64
        } else {
            (fragments(run).count() * sampled().count()) as f64 * member.stake / MEMBERS as f64
        };
        run.record(Record::Relayed(duty));
    })?)
}

fn count(run: &Run, mut sinks: Vec<Sink>) -> Duty {
    let (plan, mut duty, mut seen) = (&run.plan, Duty::default(), HashSet::new());
    while run.clock.now() < plan.end() + LAST_PACKETS && !run.stop.is_cancelled() {
        std::thread::sleep(NAP);
        for (number, sink) in sinks.iter_mut().enumerate() {
            sink.drain(|datagram, unix_us| {
                let Ok(fragment) = Fragment::parse(datagram, plan.chain.chain_version) else {
                    return;
                };
                let (key, position) = (fragment.key(), fragment.position());
                let Some(known) = run.slot(key.slot).filter(|it| it.plan.lie.is_none()) else {
                    return;
                };
                if !seen.insert((number, key, position)) {
                    duty.repeats += 1;
                    return;
                }
                let set = known.plan.sets.partition_point(|set| set.index < key.index);
                let at_us = unix_us.saturating_sub(plan.start_unix_ms * 1000);
                duty.leave.add(at_us.saturating_sub(known.available_us(set, position)), 1);
            });
        }
    }
    duty
}

/// Every fragment of every honest block, since the node relays those that it recovers too.
fn fragments(run: &Run) -> impl Iterator<Item = FragmentId> {
    let chain = &run.plan.chain;
    let blocks = chain.slots.clone().filter(|&slot| chain.is_honest(slot));
    blocks.filter_map(|slot| chain.plan(slot)).flat_map(|block| {
        block.sets.into_iter().flat_map(move |set| {
            (0..set.coding.shape.total() as u8).map(move |position| FragmentId {
                slot: block.slot,
                set_index: set.index,
                position,
            })
        })
    })
}

fn owed_by_tree(run: &Run) -> usize {
    let sampled: HashSet<SocketAddr> = sampled().map(|node| run.addresses[node].into()).collect();
    let is_sampled: Vec<_> =
        run.peers.peers().iter().map(|peer| sampled.contains(&peer.address)).collect();
    let node = run.peers.index_of(&run.plan.chain.seed.identity(0).public()).expect("it is listed");
    let mut children = Vec::new();
    let owed = |fragment| {
        run.peers.children(node, fragment, &mut children);
        children.drain(..).filter(|&child| is_sampled[usize::from(child)]).count()
    };
    fragments(run).map(owed).sum()
}
