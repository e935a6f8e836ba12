//! Signs each slot shortly before it is due, and hands it to whatever sends it.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use tokio::runtime::Handle;

use super::lane::{self, Job, Sending};
use super::udp::Sender;
use super::{LONGEST_LAG, submit, threads_for};
use crate::blocks::KnownSlot;
use crate::plan::{Feed, Plan};
use crate::run::Run;
use crate::traffic::{FULL_SLOT, SignedBlock, Weather, run_of};

/// What one thread can sign in 400 ms on the slowest CPU path, with time to spare.
const BYTES_PER_SIGNER: usize = 10_000_000;
/// Past this much in its blocks, a signer waits for senders that can't keep up, so that memory stays bounded.
const MOST_UNSENT_BYTES: usize = 600_000_000;
const SIGNER_NICE: i32 = 8;
const FLOOD_SIGNERS: u64 = 4;
const FLOOD_PACKETS_PER_S: f64 = 200_000.0;
const FLOOD_SIGNING_TIME: Duration = Duration::from_secs(4);
const LOOP_TIME: Duration = Duration::from_secs(2);
/// A 32:32 set carries 30,816 bytes in 64 fragments.
const BYTES_PER_FRAGMENT: f64 = 481.5;

struct Leader {
    lanes: Vec<mpsc::Sender<Job>>,
    runtime: Handle,
}

/// Starts the threads. A process that does not lead still signs, to know the roots and to have
/// fragments to forge from.
pub(crate) fn start(run: &Arc<Run>, leads: Option<Handle>) -> std::io::Result<Vec<JoinHandle<()>>> {
    if run.plan.slot_time() < FULL_SLOT {
        grow_heaps_in_large_steps();
    }
    let (mut threads, mut lanes) = (Vec::new(), Vec::new());
    for _ in 0..if leads.is_some() { lanes_needed(&run.plan) } else { 0 } {
        let (sender, (jobs, queue)) = (Sender::for_plan(&run.plan)?, mpsc::channel());
        threads.push(run.spawn("leader", move |run| lane::send(run, sender, &queue))?);
        lanes.push(jobs);
    }
    let leader = leads.map(|runtime| Arc::new(Leader { lanes, runtime }));

    // Signers take branches in turn. Others take the floods, which are due out of turn.
    let chain = &run.plan.chain;
    let bytes_per_slot =
        chain.block_bytes * FULL_SLOT.div_duration_f64(run.plan.slot_time()).ceil() as usize;
    // Each signer holds a branch in memory, so there are no more than can work at once.
    let most = (std::thread::available_parallelism()?.get() / 2).max(4);
    let signers = bytes_per_slot.div_ceil(BYTES_PER_SIGNER).clamp(1, most) as u64;
    let flood_signers = if has_floods(&run.plan) { FLOOD_SIGNERS } else { 0 };
    for signer in 0..signers + flood_signers {
        let leader = leader.clone();
        threads.push(run.spawn("signer", move |run| {
            // They work far ahead, so the senders come first. Shared with nodes, a core would starve them.
            if !run.plan.pin.is_empty() {
                let _ = rustix::process::nice(SIGNER_NICE);
            }
            let chain = &run.plan.chain;
            let signer_of = |slot| match chain.is_flood(slot) {
                true => signers + slot / chain.lie_every % FLOOD_SIGNERS,
                false => chain.branch(slot) % signers,
            };
            let ahead = if signer >= signers {
                FLOOD_SIGNING_TIME
            } else if chain.seats.count > 1 {
                FULL_SLOT + chain.seats.longest_lag
            } else {
                run.plan.slot_time().max(FULL_SLOT / 2) * (2 + signers as u32)
            };
            let slots = chain.slots.clone().filter(|&slot| signer_of(slot) == signer);
            sign(run, slots, ahead, leader.as_deref());
        })?);
    }
    Ok(threads)
}

/// By default glibc grows a thread's heap a page at a time, under a lock of the whole process. Signers
/// that allocate over a gigabyte a second would wait for each other, and fault in the same pages again and again.
#[allow(unsafe_code)]
fn grow_heaps_in_large_steps() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it only sets numbers, under the allocator's own lock.
    unsafe {
        libc::mallopt(libc::M_TOP_PAD, 64 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 1 << 30);
    }
}

/// While a block is being sent, with a lying leader's flood beside it.
pub(super) fn packets_per_s(plan: &Plan) -> f64 {
    honest_per_s(plan) + flood_per_s(plan)
}

fn honest_per_s(plan: &Plan) -> f64 {
    let copies = match plan.feed {
        Feed::Direct => {
            plan.honest as f64
                * (plan.weather.packets_per_fragment.max(1.0) + f64::from(plan.looped_blocks))
        }
        Feed::Tree => 2.0,
        Feed::Submit => 0.0,
    };
    plan.chain.block_bytes as f64 / BYTES_PER_FRAGMENT * copies / plan.block_span.as_secs_f64()
}

fn flood_per_s(plan: &Plan) -> f64 {
    FLOOD_PACKETS_PER_S * plan.chain.floods.scale * f64::from(has_floods(plan))
}

fn lanes_needed(plan: &Plan) -> usize {
    threads_for(plan, honest_per_s(plan)).max(1) + threads_for(plan, flood_per_s(plan))
}

fn has_floods(plan: &Plan) -> bool {
    plan.chain.lies.iter().any(|lie| lie.is_flood())
}

fn sign(
    run: &Arc<Run>,
    slots: impl Iterator<Item = u64>,
    ahead: Duration,
    leader: Option<&Leader>,
) {
    let (mut signer, began) = (run.signer(), run.clock.now());
    // Freeing a full block takes milliseconds, which a sending thread can't spare.
    let mut in_flight: VecDeque<Arc<SignedBlock>> = VecDeque::new();
    for slot in slots {
        let (start, _) = run.plan.sending(slot);
        if !run.sleep_until(start, ahead) {
            return;
        }
        loop {
            in_flight.retain(|block| Arc::strong_count(block) > 1);
            let sets = in_flight.iter().flat_map(|block| &block.plan.sets);
            if sets.map(|set| set.bytes).sum::<usize>() < MOST_UNSENT_BYTES
                || !run.sleep_until(run.clock.now() + FULL_SLOT / 8, Duration::ZERO)
            {
                break;
            }
        }
        if start < began || (!run.plan.is_local() && run.clock.now() > start + LONGEST_LAG) {
            continue;
        }
        let Some((block, known)) = signer.sign(slot).zip(run.slot(slot)) else { continue };
        let block = in_flight.push_back_mut(Arc::new(block));
        known.keep(block, &run.plan.chain);
        if let Some(leader) = leader {
            leader.lead(run, block.clone(), known);
        }
    }
    while in_flight.iter().any(|block| Arc::strong_count(block) > 1)
        && run.sleep_until(run.clock.now() + FULL_SLOT / 8, Duration::ZERO)
    {}
}

impl Leader {
    fn lead(&self, run: &Arc<Run>, block: Arc<SignedBlock>, known: Arc<KnownSlot>) {
        let (plan, slot) = (&run.plan, block.plan.slot);
        if let (Feed::Submit, Some(node)) = (plan.feed, plan.chain.leader_node(slot)) {
            if run.host != Some(node % plan.hosts()) {
                return;
            }
            if block.plan.lie.is_none() {
                self.runtime.spawn(submit::submit(run.clone(), node, block, known));
                return;
            }
        }
        // A lie is sent without loss, so that every node has the evidence.
        let lacks_parity = plan.chain.shapes_in(slot) != plan.chain.shapes;
        let is_calm = block.plan.lie.is_some() || lacks_parity;
        let weather = if is_calm { Weather::CALM } else { plan.weather };
        let (start, span) = plan.sending(slot);
        let mut timeline =
            weather.timeline(&block.plan, span, &mut plan.chain.seed.rng("weather", slot));
        if plan.batches && block.plan.lie.is_none() {
            timeline.gather_runs(&block.plan, span);
        }
        if !plan.first_set_delay.is_zero() {
            let late = (block.plan.sets.len() as f64 * plan.late_set_at) as usize;
            timeline.delay_sets(late..late + 1, plan.first_set_delay);
        }
        if plan.looped_blocks && block.plan.lie.is_none() {
            let delay = LOOP_TIME.max(span * 2);
            if start + delay < plan.end() {
                let rng = &mut plan.chain.seed.rng("loop", slot);
                timeline.add_echo(Weather::CALM.timeline(&block.plan, span, rng), delay);
            }
        }
        if let Some(time) = plan.second_version_time(slot) {
            let second = block.sets.len() / 2;
            timeline.delay_sets(second..block.sets.len(), time - start);
            // Every other first version is cut short, so that the second one's end could be spliced on.
            if (slot / plan.chain.lie_every).is_multiple_of(2) {
                timeline.packets.retain(|packet| usize::from(packet.set) + 1 != second);
            }
        }
        // All packets of a set share a lane, so they leave in the timeline's order.
        let is_in_order =
            block.plan.lie.is_some_and(|lie| lie.conflict_kind().is_some() && !lie.is_flood());
        let used = if is_in_order { 1 } else { self.lanes.len().min(block.sets.len()) };
        let all = self.lanes.iter().cycle().skip(slot as usize % self.lanes.len());
        let lanes = Vec::from_iter(all.take(used));
        let lanes_left = AtomicUsize::new(lanes.len());
        let sets_topped_up = timeline.sets_topped_up;
        let sending = Arc::new(Sending { block, known, start, sets_topped_up, lanes_left });
        let turn_of = |set: u16| match plan.batches {
            true => run_of(&sending.block.plan.sets[usize::from(set)]) as usize,
            false => usize::from(set),
        };
        for (number, lane) in lanes.iter().enumerate() {
            let own = timeline
                .packets
                .iter()
                .filter(|packet| turn_of(packet.set) % lanes.len() == number);
            // A lane is gone only once the test has stopped.
            let _ = lane.send(Job { sending: sending.clone(), packets: own.copied().collect() });
        }
    }
}
