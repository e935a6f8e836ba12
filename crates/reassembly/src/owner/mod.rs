//! The one owner of a share of the sets.
//!
//! An owner counts each packet under one [`Outcome`](crate::Outcome), keeps nothing of a packet
//! before its signature is known to be good, and recovers each set at most once. The caller must
//! give it only packets and commands that the [`Router`](crate::Router) sends its way (a packet
//! too short to have a key may go to any), pass on all of its [`Output`], and call
//! [`Owner::tick`] by [`Owner::next_deadline`].

mod collect;
mod intake;
mod round;
mod sets;
mod shape_search;
mod triage;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{Schedule, SetKey, Verifier, Workspace};

use self::sets::{Sets, State, Tracked};
use self::shape_search::SearchQueue;
use self::triage::Triage;
use crate::{Command, Counters, DropReason, MemoryBudget, Now, Outcome, Report, SlotSet, Window};

/// A set that gets nothing for this long is reported as stalled, and its shape is searched for if
/// it has only data. Parity sent with the data comes sooner, and saves the search.
const QUIET: Duration = Duration::from_millis(2);

/// Packets worked on together: enough to fill the lanes, few enough to stay in cache.
const BATCH: usize = 128;

/// Where a packet came from. It never affects a verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// The fragment socket. The address may be spoofed.
    Network(SocketAddr),
    /// A peer's answer.
    Repair,
    /// The host validator.
    Host,
}

/// One datagram, not yet trusted in any way.
#[derive(Clone, Copy, Debug)]
pub struct Packet<'a> {
    /// The UDP payload.
    pub bytes: &'a [u8],
    /// Where it came from.
    pub origin: Origin,
    /// When it arrived, since 1970.
    pub received_unix: Duration,
}

/// How well the node is keeping up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Load {
    /// Check everything.
    Normal,
    /// Packets are queueing: shed unverified ones that are unlikely to be authentic.
    Behind,
    /// The log is not keeping up: turn away all unverified packets, so that no new set opens. Sets
    /// that are open get a limited number of further fragments.
    Saturated,
}

/// Says whether this node has anyone to pass a set's position on to.
pub type RelayFilter = Arc<dyn Fn(SetKey, u8) -> bool + Send + Sync>;

/// How the node came by a fragment that it passes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelaySource {
    /// It arrived, and is authentic.
    Arrived(Origin),
    /// It was rebuilt.
    Recovered {
        /// Whether the set needed repair.
        repaired: bool,
    },
}

/// A fragment to pass on. Each position of a set comes out at most once in a run.
#[derive(Clone, Debug)]
pub struct Relayed {
    /// Its set.
    pub key: SetKey,
    /// Its position in the set.
    pub position: u8,
    /// The wire bytes.
    pub bytes: Vec<u8>,
    /// How it came.
    pub source: RelaySource,
}

/// What an owner wants done. Calls append to it; the caller drains it.
#[derive(Debug, Default)]
pub struct Output {
    /// For the sequencer, in order.
    pub reports: Vec<Report>,
    /// For the network.
    pub relay: Vec<Relayed>,
    /// For other owners, to be routed like the sequencer's. Losing one costs only time.
    pub commands: Vec<Command>,
    /// Memory is short: every other owner should [`Owner::tick`] soon.
    pub wake_other_owners: bool,
}

/// What an owner is made from.
pub struct OwnerSettings {
    /// Which of the budget's owners this is.
    pub index: usize,
    /// Packets for any other chain are refused.
    pub chain_version: u16,
    /// Keys the tables that senders must not be able to aim at.
    pub seed: u64,
    /// Shared by all owners.
    pub memory: Arc<MemoryBudget>,
    /// A clone of the node's one verifier.
    pub verifier: Verifier,
    /// The leaders.
    pub schedule: Arc<Schedule>,
    /// The window at the start.
    pub window: Window,
    /// `None` on a node that passes nothing on.
    pub relay: Option<RelayFilter>,
}

/// Authenticates, collects and recovers the sets that are routed to it.
pub struct Owner {
    chain_version: u16,
    schedule: Arc<Schedule>,
    window: Window,
    closed: SlotSet,
    relay: Option<RelayFilter>,
    verifier: Verifier,
    workspace: Workspace,
    triage: Triage,
    sets: Sets,
    /// Sets that gained a fragment in this batch.
    touched: Vec<SetKey>,
    /// Verdicts wait for the batch's claims.
    verdicts: Vec<Report>,
    /// Fragments accepted since the load last was less than [`Load::Saturated`].
    accepted_while_saturated: u64,
    quiet_timers: BinaryHeap<Reverse<(Duration, SetKey)>>,
    searches: SearchQueue,
    counters: Counters,
}

impl Owner {
    /// An owner that knows no set. Give it the ledger's first commands before any packet.
    pub fn new(settings: OwnerSettings) -> Self {
        Self {
            chain_version: settings.chain_version,
            schedule: settings.schedule,
            window: settings.window,
            closed: SlotSet::default(),
            relay: settings.relay,
            verifier: settings.verifier,
            workspace: Workspace::default(),
            triage: Triage::new(settings.seed),
            sets: Sets::new(settings.index, settings.memory),
            touched: Vec::new(),
            verdicts: Vec::new(),
            accepted_while_saturated: 0,
            quiet_timers: BinaryHeap::new(),
            searches: SearchQueue::default(),
            counters: Counters::default(),
        }
    }

    /// Takes packets, in any number.
    pub fn ingest(&mut self, packets: &[Packet<'_>], now: Now, load: Load, out: &mut Output) {
        let mut shed = Vec::new();
        self.ingest_or_shed(packets, now, load, out, &mut shed);
        self.counters[Outcome::TurnedAway] += shed.len() as u64;
    }

    /// Like [`Owner::ingest`], but the packets that [`Load::Behind`] leaves unchecked are added to
    /// `shed` and not counted. The caller must bring them back or count them.
    pub fn ingest_or_shed<'a>(
        &mut self,
        packets: &'a [Packet<'a>],
        now: Now,
        load: Load,
        out: &mut Output,
        shed: &mut Vec<Packet<'a>>,
    ) {
        for batch in packets.chunks(BATCH) {
            let before = self.counters[Outcome::Accepted];
            self.ingest_batch(batch, now.monotonic, load, out, shed);
            self.accepted_while_saturated = match load {
                Load::Normal | Load::Behind => 0,
                Load::Saturated => {
                    self.accepted_while_saturated + self.counters[Outcome::Accepted] - before
                }
            };
            self.finish_batch(now.monotonic, out);
        }
    }

    /// Takes the sequencer's word.
    pub fn command(&mut self, command: Command) {
        match command {
            Command::ParityHint { key, first_parity } => {
                self.hint_parity(key, first_parity);
            }
            Command::Close { slot } => {
                self.closed.insert(slot);
                self.sets.forget_slot(slot);
                self.searches.forget_slot(slot);
            }
            Command::RestoreClosed(slots) => self.closed = slots,
            Command::RestoreSets { slot, sets } => {
                for (index, set) in sets.from(0) {
                    let state = if set.finished {
                        State::Finished
                    } else {
                        State::Dropped(Default::default())
                    };
                    self.sets.insert(
                        SetKey { slot, index },
                        Tracked::new(set.root, set.signature, state),
                    );
                }
            }
        }
    }

    /// Runs the timers that are due, and drops sets if memory is short. Cheap when idle.
    pub fn tick(&mut self, now: Now, out: &mut Output) {
        let now = now.monotonic;
        while let Some(&Reverse((due, key))) = self.quiet_timers.peek()
            && due <= now
        {
            self.quiet_timers.pop();
            self.check_quiet(key, now, out);
        }
        self.search_shapes(now, out);
        self.finish_batch(now, out);
    }

    /// The monotonic time by which [`Owner::tick`] has work. It may be in the past.
    pub fn next_deadline(&self) -> Option<Duration> {
        let quiet = self.quiet_timers.peek().map(|&Reverse((due, _))| due);
        let at_once = (!self.verdicts.is_empty()).then_some(Duration::ZERO);
        quiet.into_iter().chain(self.searches.next_deadline()).chain(at_once).min()
    }

    /// Drops every incomplete set, for a clean stop.
    pub fn shut_down(&mut self, out: &mut Output) {
        self.drop_older_than(u64::MAX, DropReason::Shutdown, out);
    }

    /// Moves the window.
    pub fn set_window(&mut self, window: Window) {
        self.window = window;
    }

    /// Replaces the schedule with one that covers more.
    pub fn set_schedule(&mut self, schedule: Arc<Schedule>) {
        self.schedule = schedule;
    }

    /// Totals since the start.
    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// Sets that have a fragment and are not yet recovered or dropped.
    pub fn incomplete_sets(&self) -> usize {
        self.sets.incomplete()
    }

    fn check_quiet(&mut self, key: SetKey, now: Duration, out: &mut Output) {
        let Some(set) = self.sets.collecting(key) else { return };
        if set.last_added + QUIET > now {
            self.quiet_timers.push(Reverse((set.last_added + QUIET, key)));
            return;
        }
        set.timer_armed = false;
        out.reports.push(Report::Stalled { key, held: set.partial.held() });
        self.begin_search(key);
    }

    fn finish_batch(&mut self, now: Duration, out: &mut Output) {
        let has_news = !self.touched.is_empty() || !self.verdicts.is_empty();
        for key in self.touched.drain(..) {
            let Some(set) = self.sets.collecting(key) else { continue };
            set.touched = false;
            set.last_added = now;
            set.report_claim(out);
            if !std::mem::replace(&mut set.timer_armed, true) {
                self.quiet_timers.push(Reverse((now + QUIET, key)));
            }
            self.sets.recharge(key);
        }
        out.reports.append(&mut self.verdicts);
        out.reports.extend(has_news.then_some(Report::EndOfBatch));
        loop {
            self.drop_older_than(self.sets.memory().cut_off(), DropReason::Pressure, out);
            if !self.sets.memory().raise_cut_off() {
                break;
            }
            out.wake_other_owners = true;
        }
    }

    fn drop_older_than(&mut self, ticket: u64, reason: DropReason, out: &mut Output) {
        while let Some((key, held)) = self.sets.drop_oldest_below(ticket) {
            out.reports.push(Report::Dropped { key, held, reason });
        }
        self.sets.publish_oldest();
    }
}
