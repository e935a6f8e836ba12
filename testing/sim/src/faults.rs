//! What can happen to one node.

use std::time::Duration;

use anyhow::Result;
use keelway_stream::{IfTooOld, Start};
use keelway_testnet::traffic::{Forgery, PeerLie};
use keelway_types::SlotLength;
use rand::Rng;

use crate::consumer::Consumer;
use crate::history::History;
use crate::node::Node;
use crate::scenario::{CHAIN_VERSION, FIRST_SLOT, pick};
use crate::world::Moment;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub(crate) enum Fault {
    Stop,
    Kill,
    PowerLoss,
    /// At one of the next few writes or syncs, those of a restart included.
    CrashAtAStep,
    /// The power goes during the restart or just after, while the killed run's writes may be unsynced.
    KillThenPowerLoss,
    FailedSync,
    FullDisk,
    SlowDisk,
    /// Goes back to the last [snapshot](Node::take_snapshot), if there is one.
    Rollback,
    Wipe,
    BitRot,
    ClockJump,
    Pause,
    FallBehind,
    StallConsumer,
    /// Splits a cluster in two at random, in both directions or in one.
    Partition,
    SlowLink,
    /// The machine is destroyed, and one with an empty disk and another address takes its place.
    Replace,
    /// One run, between two clean stops, has a wrong clock from its start.
    StartWithWrongClock,
    /// Another consumer subscribes: live, from the oldest event, or from a slot that may be far older than the node's log.
    NewConsumer,
    /// The validator calls History for some slots, or fetches a set's root as a block's id.
    Request,
    /// A consumer takes its cursor to the next node.
    MoveConsumer,
}

/// In bytes a second. A set takes from a third of a second to half a minute.
pub(crate) const SLOW_LINK_RATES: [u32; 4] = [1_000, 5_000, 20_000, 100_000];
const MOST_CONSUMERS: usize = 5;

impl Node {
    pub fn suffer(&mut self, fault: Fault, at: &mut Moment<'_>) -> Result<()> {
        let slots = pick(at.rng, &[0.1, 1.0, 3.0, 12.0]);
        let until = at.now + SlotLength::DEFAULT.duration().mul_f64(slots * at.rng.random::<f64>());
        self.suffer_until(fault, until, at)
    }

    pub fn suffer_until(
        &mut self,
        fault: Fault,
        until: Duration,
        at: &mut Moment<'_>,
    ) -> Result<()> {
        at.tally.note(format_args!("fault: {fault:?}"));
        crate::trace(self.index, at.now, format_args!("{fault:?} for {:?}", until - at.now));
        match fault {
            Fault::Stop => self.stop(until, at)?,
            Fault::Kill => self.kill(until),
            Fault::PowerLoss => self.cut_power(until),
            Fault::CrashAtAStep => self.disk.crash_after(at.rng.random_range(0..12)),
            Fault::KillThenPowerLoss => {
                self.disk.crash_after(at.rng.random_range(0..4));
                self.ailments.power_goes_after_restart = true;
            }
            Fault::FailedSync => {
                self.disk.fail_sync_after(at.rng.random_range(0..6));
                self.ailments.sync_may_fail += 1;
            }
            Fault::FullDisk => {
                self.crowding.begin(&self.disk, at.rng.random_range(0..50_000), at.scenario);
                self.ailments.full_until = until;
            }
            Fault::SlowDisk => self.ailments.slow_until = until,
            Fault::Rollback => {
                if let Some((disk, history, runs)) = self.snapshot.clone() {
                    at.tally.note("disk rolled back");
                    self.kill(until);
                    self.disk.rollback(&disk);
                    self.earlier_runs = runs;
                    let lineage = self.history.lineage + 1;
                    self.history = history;
                    self.history.lineage = lineage;
                }
            }
            Fault::Wipe => self.wipe(until),
            Fault::Replace => {
                self.wipe(until);
                at.network.move_node(self.index, at.now..=until + (until - at.now), at.rng);
            }
            Fault::BitRot => {
                self.disk.rot();
                self.history.lineage += 1;
                self.history.has_rotted = true;
                // Prompt consumers are served from memory, and would seldom meet the damage.
                if at.rng.random() {
                    self.kill(until);
                    self.consumers[1] = Consumer::new(Start::Oldest, self.history.lineage);
                }
            }
            Fault::ClockJump => {
                let jump_ms: i64 = pick(at.rng, &[1_000, 30_000, 300_000]);
                self.ailments.clock_error_ms = if at.rng.random() { jump_ms } else { -jump_ms };
                self.ailments.clock_wrong_until = until;
            }
            Fault::StartWithWrongClock => {
                self.stop(at.now, at)?;
                self.ailments.clock_error_ms = pick(at.rng, &[-300_000, 30_000, 600_000]);
                self.ailments.clock_wrong_until = until;
                self.ailments.restarts_at = Some(until);
            }
            Fault::NewConsumer if self.consumers.len() < MOST_CONSUMERS => {
                let slot = at.rng.random_range(FIRST_SLOT - 20..=at.scenario.tip(at.now) + 1);
                let start = match at.rng.random_range(0..4) {
                    0 => Start::Live,
                    1 => Start::Oldest,
                    _ => Start::Slot(slot),
                };
                let lineage = self.history.lineage;
                if at.rng.random() {
                    self.consumers.push(Consumer::filling(start, lineage));
                } else {
                    let consumer = self.consumers.push_mut(Consumer::new(start, lineage));
                    consumer.if_too_old = pick(at.rng, &[IfTooOld::Refuse, IfTooOld::Gap]);
                }
            }
            Fault::Request => self.make_request(at),
            Fault::NewConsumer | Fault::MoveConsumer => {}
            Fault::Partition => {
                let side = at.rng.random();
                at.network.partition(side, until, at.rng);
            }
            Fault::SlowLink => {
                let until = until.min(at.scenario.start_of(at.scenario.storm_ends));
                at.network.slow_down(self.index, pick(at.rng, &SLOW_LINK_RATES), until);
            }
            Fault::Pause => self.ailments.paused_until = until,
            Fault::FallBehind => self.ailments.behind_until = until,
            Fault::StallConsumer => {
                let one = at.rng.random_range(1..self.consumers.len());
                self.consumers[one].stalled_until = until + (until - at.now);
            }
        }
        Ok(())
    }

    fn make_request(&mut self, at: &mut Moment<'_>) {
        let is_ready = self.is_ready();
        let Some((fetcher, requests)) = self.api.as_mut().filter(|_| is_ready) else { return };
        let first = at.rng.random_range(FIRST_SLOT - 2..=at.scenario.tip(at.now));
        if at.scenario.peer_lies.contains(&PeerLie::Resigns) {
            at.tally.note("forged id asked for");
            let forgery = Forgery::new(at.scenario.seed, CHAIN_VERSION, first, 0);
            requests.ask_by_id(fetcher, (first, forgery.id));
        }
        match at.truth.blocks.get(&first).filter(|_| at.rng.random()) {
            Some(block) => {
                let set = block.sets.len() - 1 - at.rng.random_range(0..block.sets.len().min(2));
                requests.ask_by_id(fetcher, (first, block.sets[set].root));
            }
            None => requests.ask_history(fetcher, first..=first + at.rng.random_range(0..16)),
        }
    }

    pub fn take_snapshot(&mut self) {
        let runs = self.earlier_runs.iter().chain(self.run.as_ref().map(|run| &run.expiry));
        self.snapshot = Some((self.disk.snapshot(), self.history.clone(), runs.cloned().collect()));
    }

    pub fn wipe(&mut self, until: Duration) {
        self.kill(until);
        self.disk.wipe();
        self.earlier_runs.clear();
        self.history = History::fresh(self.history.lineage + 1, false);
    }

    /// Ends every fault that is in force. A disk with rot is replaced.
    pub fn heal(&mut self, now: Duration) {
        if self.history.has_rotted {
            self.wipe(now);
        }
        // Neither of these can be called off, so they are put out of reach.
        self.disk.crash_after(u64::MAX / 2);
        self.disk.fail_sync_after(u64::MAX / 2);
        // A failed sync or a crash in the background would stop the node at its next commit, in the calm.
        if self.ailments.sync_may_fail > 0 || self.disk.has_crashed() {
            self.kill(now);
        }
        self.ailments = Ailments::default();
        self.consumers.iter_mut().for_each(Consumer::heal);
    }
}

/// The faults in force on a node, each until a time of the world's clock.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ailments {
    pub down_until: Duration,
    pub paused_until: Duration,
    pub full_until: Duration,
    pub slow_until: Duration,
    pub behind_until: Duration,
    pub clock_wrong_until: Duration,
    pub clock_error_ms: i64,
    pub restarts_at: Option<Duration>,
    pub deaf_until: Duration,
    pub sync_may_fail: u32,
    pub power_goes_after_restart: bool,
}
