//! Owners and a sequencer on the calling thread, with time passed in.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::{Schedule, Verifier, peek_key};
use keelway_log::Position;
use keelway_reassembly::{
    Command, Counters, Load, MemoryBudget, MemoryLimits, Now, Output, Owner, OwnerSettings, Packet,
    Record, RelayFilter, Relayed, Report, Router, Sequencer, SequencerSnapshot, Store, Window,
};

use crate::Ledger;

/// The far side of the owners: a [`Ledger`], or [`Unlogged`].
pub trait Books {
    /// Takes one report.
    fn apply(&mut self, report: Report, now: Now);

    /// What the owners must be told.
    fn take_commands(&mut self) -> Vec<Command>;
}

impl Books for Ledger {
    fn apply(&mut self, report: Report, now: Now) {
        self.apply(report, now);
    }

    fn take_commands(&mut self) -> Vec<Command> {
        self.take_commands()
    }
}

/// A sequencer whose records are encoded and thrown away, to time everything but the disk.
pub struct Unlogged(pub Sequencer);

impl Unlogged {
    /// A fresh sequencer.
    pub fn new(chain_version: u16, limits: MemoryLimits) -> Self {
        Self(Sequencer::new(chain_version, limits, SequencerSnapshot::default()))
    }
}

struct Discard;

impl Store for Discard {
    fn append(&mut self, record: Record, blob: Bytes) -> Position {
        std::hint::black_box((record.encode(), blob));
        Position::default()
    }

    fn blob(&self, _: Position) -> Option<Bytes> {
        None
    }
}

impl Books for Unlogged {
    fn apply(&mut self, report: Report, now: Now) {
        self.0.apply(report, now, &mut Discard);
        while self.0.has_backlog() {
            self.0.prepare_commit(now, &mut Discard);
        }
    }

    fn take_commands(&mut self) -> Vec<Command> {
        self.0.take_commands()
    }
}

/// What a pipeline's owners are made from.
#[derive(Clone)]
pub struct PipelineSettings {
    /// Packets for any other chain are refused.
    pub chain_version: u16,
    /// The leaders.
    pub schedule: Arc<Schedule>,
    /// The window at the start.
    pub window: Window,
    /// How many owners take turns. More than one is only of use in tests.
    pub owners: usize,
    /// Keys the router and the owners' tables.
    pub seed: u64,
    /// The same limits as the sequencer has.
    pub memory: MemoryLimits,
    /// Checks signatures.
    pub verifier: Verifier,
    /// `None` if nothing is passed on.
    pub relay: Option<RelayFilter>,
}

/// Owners and their [`Books`]. Committing and ticking a ledger is left to the caller.
pub struct Pipeline<B = Ledger> {
    /// The ledger, or what stands in for it.
    pub books: B,
    owners: Vec<Owner>,
    router: Router,
    memory: Arc<MemoryBudget>,
    output: Output,
}

impl<B: Books> Pipeline<B> {
    /// Makes the owners, and tells them what the books already know.
    pub fn new(settings: PipelineSettings, books: B) -> Self {
        let router = Router::new(settings.seed, settings.owners);
        let memory = Arc::new(MemoryBudget::new(settings.memory, router.owners()));
        let owner = |index| {
            Owner::new(OwnerSettings {
                index,
                chain_version: settings.chain_version,
                seed: settings.seed,
                memory: memory.clone(),
                verifier: settings.verifier.clone(),
                schedule: settings.schedule.clone(),
                window: settings.window,
                relay: settings.relay.clone(),
            })
        };
        let owners = (0..router.owners()).map(owner).collect();
        let mut pipeline = Self { books, owners, router, memory, output: Output::default() };
        pipeline.pass_commands();
        pipeline
    }

    /// Takes packets, and applies all that comes of them to the books.
    pub fn ingest(&mut self, packets: &[Packet<'_>], now: Now, load: Load) {
        self.pass_commands();
        if let [owner] = &mut self.owners[..] {
            owner.ingest(packets, now, load, &mut self.output);
        } else {
            let mut shares = vec![Vec::new(); self.owners.len()];
            for packet in packets {
                let owner = peek_key(packet.bytes).map_or(0, |key| self.router.owner_of(key));
                shares[owner].push(*packet);
            }
            for (owner, share) in self.owners.iter_mut().zip(shares) {
                owner.ingest(&share, now, load, &mut self.output);
            }
        }
        self.tick(now);
    }

    /// Runs the owners' timers that are due.
    pub fn tick(&mut self, now: Now) {
        loop {
            self.owners.iter_mut().for_each(|owner| owner.tick(now, &mut self.output));
            if !std::mem::take(&mut self.output.wake_other_owners) {
                break;
            }
        }
        self.pass_reports(now);
    }

    /// The monotonic time by which [`Pipeline::tick`] has work.
    pub fn next_deadline(&self) -> Option<Duration> {
        self.owners.iter().filter_map(Owner::next_deadline).min()
    }

    /// Moves `now` to the next timer and runs it. Repeat until it returns false to finish all work.
    pub fn run_next_timer(&mut self, now: &mut Now) -> bool {
        let Some(deadline) = self.next_deadline() else { return false };
        now.monotonic = now.monotonic.max(deadline);
        self.tick(*now);
        true
    }

    /// Moves the owners' window.
    pub fn set_window(&mut self, window: Window) {
        self.owners.iter_mut().for_each(|owner| owner.set_window(window));
    }

    /// Drops every incomplete set, for a clean stop.
    pub fn shut_down(&mut self, now: Now) {
        self.pass_commands();
        self.owners.iter_mut().for_each(|owner| owner.shut_down(&mut self.output));
        self.pass_reports(now);
    }

    /// The fragments to pass on since the last call.
    pub fn take_relayed(&mut self) -> Vec<Relayed> {
        std::mem::take(&mut self.output.relay)
    }

    /// The owners' totals.
    pub fn counters(&self) -> Counters {
        let mut total = Counters::default();
        self.owners.iter().for_each(|owner| total += owner.counters());
        total
    }

    /// Bytes in incomplete sets.
    pub fn held_bytes(&self) -> usize {
        self.memory.held_bytes()
    }

    fn pass_reports(&mut self, now: Now) {
        self.output.reports.drain(..).for_each(|report| self.books.apply(report, now));
        self.pass_commands();
    }

    /// Tells the owners what the books have to say. Only a tick of the books makes this necessary.
    pub fn pass_commands(&mut self) {
        for command in self.output.commands.drain(..).chain(self.books.take_commands()) {
            match command.key() {
                Some(key) => self.owners[self.router.owner_of(key)].command(command),
                None => self.owners.iter_mut().for_each(|owner| owner.command(command.clone())),
            }
        }
    }
}
