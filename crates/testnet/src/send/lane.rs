//! One thread that sends its share of each block over UDP, each packet at its time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use keelway_peers::FragmentId;

use super::udp::{BATCH, Sender};
use super::{LONGEST_LAG, Lag, become_sender};
use crate::blocks::KnownSlot;
use crate::record::Record;
use crate::run::Run;
use crate::traffic::{FULL_SLOT, Lie, Packet, SignedBlock};

/// One machine can't send a split block to thousands of nodes in time, so the largest stakes get it.
const MOST_SPLIT_NODES: usize = 64;
/// A hostile seat splits a block in every round, and between machines that must fit its link.
const MOST_SPLIT_NODES_OF_A_SEAT: usize = 4;

/// A block on its way out through several lanes.
pub(super) struct Sending {
    pub block: Arc<SignedBlock>,
    pub known: Arc<KnownSlot>,
    pub start: Duration,
    pub sets_topped_up: usize,
    pub lanes_left: AtomicUsize,
}

/// One lane's share of a block.
pub(super) struct Job {
    pub sending: Arc<Sending>,
    pub packets: VecDeque<Packet>,
}

impl Job {
    fn due(&self) -> Duration {
        self.sending.start
            + Duration::from_micros(self.packets.front().map_or(0, |p| p.at_us.into()))
    }
}

/// Returns when the signers are done and all their jobs are sent.
pub(super) fn send(run: &Run, mut sender: Sender, queue: &Receiver<Job>) {
    become_sender(&run.plan);
    // By when each is due, and then by its slot.
    let (mut jobs, mut lag) = (BTreeMap::<(Duration, u64), Job>::new(), Lag::default());
    let entry = |job: Job| ((job.due(), job.sending.block.plan.slot), job);
    while !run.stop.is_cancelled() {
        jobs.extend(queue.try_iter().map(entry));
        let wait = jobs.first_key_value().map(|((due, _), _)| run.clock.until(*due));
        if wait != Some(Duration::ZERO) {
            let wait = wait.unwrap_or(FULL_SLOT).min(FULL_SLOT);
            match queue.recv_timeout(wait) {
                Ok(job) => jobs.extend([entry(job)]),
                Err(RecvTimeoutError::Disconnected) if jobs.is_empty() => break,
                Err(RecvTimeoutError::Disconnected) => std::thread::sleep(wait),
                Err(RecvTimeoutError::Timeout) => {}
            }
            continue;
        }
        let ((due, _), mut job) = jobs.pop_first().expect("one is due");
        let (now, before) = (run.clock.now(), sender.sent);
        if !run.plan.is_local() && now > due + LONGEST_LAG {
            continue;
        }
        send_due(run, &mut sender, &mut job, now);
        lag.note(now.saturating_sub(due), sender.sent - before);
        let Sending { known, sets_topped_up, lanes_left, .. } = &*job.sending;
        if !job.packets.is_empty() {
            jobs.extend([entry(job)]);
        } else if lanes_left.fetch_sub(1, Ordering::AcqRel) == 1 {
            let (slot, ready_us) = (known.plan.slot, known.all_ready_us());
            run.record(Record::Led { slot, ready_us, sets_topped_up: *sets_topped_up });
        }
    }
    lag.record(run, sender.sent as f64 / run.plan.honest as f64);
}

fn send_due(run: &Run, sender: &mut Sender, job: &mut Job, now: Duration) {
    let sending = job.sending.clone();
    let (block, honest) = (&sending.block, &run.addresses[..run.plan.honest]);
    if block.plan.lie == Some(Lie::Split) && run.plan.is_cluster() {
        let is_seat = run.plan.chain.seats.lie(block.plan.slot).is_some();
        let most = if is_seat && !run.plan.is_local() {
            MOST_SPLIT_NODES_OF_A_SEAT
        } else {
            MOST_SPLIT_NODES
        };
        // Node by node and all at once, to get ahead of the relay.
        for node in 0..honest.len().min(most) {
            let to = run.address(node);
            let version = block.sets.chunks(block.sets.len() / 2).nth(node % 2).unwrap_or_default();
            let from = run.plan.is_local().then_some(*to.ip());
            version
                .iter()
                .flat_map(|set| &set.fragments)
                .for_each(|bytes| sender.push(from, to, bytes));
        }
        job.packets.clear();
    }
    let mut last = None;
    for _ in 0..BATCH {
        let Some(&packet) = job.packets.front().filter(|_| job.due() <= now) else { break };
        job.packets.pop_front();
        if packet.completes {
            // Stamped before its system call, so that the time to send it counts against the node.
            // It goes first in that call, so that the time to send other packets does not.
            if !run.plan.batches {
                sender.flush();
            }
            sending.known.note_ready(packet.set.into(), run.clock.now_us());
            if block.plan.lie.is_none() {
                keelway_stamps::sent(
                    block.plan.slot,
                    block.plan.sets[usize::from(packet.set)].index,
                );
            }
        }
        if run.plan.member.is_some() {
            sending.known.note_sent(packet.set.into(), packet.position, run.clock.now_us());
        }
        let (slot, bytes) = (block.plan.slot, block.fragment(packet.set, packet.position));
        let place = (packet.at_us, packet.position);
        if run.plan.batches && last.replace(place) == Some(place) && sender.extend_last(bytes) {
            continue;
        }
        let Some(leader) = run.plan.chain.leader_node(slot).map(|node| run.address(node)) else {
            let (from, ticket) = (run.source(packet.source), run.honest_ticket(packet.source, now));
            honest.iter().for_each(|&to| sender.push_with(from, to, bytes, ticket));
            continue;
        };
        // The leader's own node gets everything, since repair falls back on it.
        let from = run.plan.is_local().then_some(*leader.ip());
        sender.push(from, leader, bytes);
        let set_index = block.plan.sets[usize::from(packet.set)].index;
        let first_hop =
            run.peers.first_hop(FragmentId { slot, set_index, position: packet.position });
        if let Some(std::net::SocketAddr::V4(to)) = first_hop.map(|peer| peer.address)
            && to != leader
        {
            sender.push(from, to, bytes);
        }
    }
    sender.flush();
}
