//! A node's [`Worker`] and its ledger on the calling thread, with time passed in.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::{Schedule, Verifier};
use keelway_intake::{Counters, Load, Owner, Packet, RelayFilter, Relayed, Shared, Worker};
use keelway_log::Position;
use keelway_sequencer::{Sequencer, SequencerSnapshot, Store};
use keelway_types::{Command, MemoryLimits, Now, Record, Report, Window};

use crate::{Books, Ledger};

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
        std::hint::black_box((record.encode_in(&mut [0; _]), blob));
        Position::default()
    }

    fn blob(&self, _: Position) -> Option<Bytes> {
        None
    }

    fn is_in_memory(&self, _: Position) -> bool {
        true
    }
}

impl Books for Unlogged {
    fn apply(&mut self, batch: Vec<Report>, now: Now) {
        self.0.apply(batch, now, &mut Discard);
        while self.0.has_backlog() {
            self.0.prepare_commit(now, &mut Discard);
        }
    }

    fn take_commands(&mut self) -> Vec<Command> {
        self.0.take_commands()
    }
}

/// What a pipeline's worker and owner are made from.
#[derive(Clone)]
pub struct PipelineSettings {
    /// Packets for any other chain are refused.
    pub chain_version: u16,
    /// The leaders.
    pub schedule: Arc<Schedule>,
    /// The window at the start.
    pub window: Window,
    /// The same limits as the sequencer has.
    pub memory: MemoryLimits,
    /// Checks signatures.
    pub verifier: Verifier,
    /// `None` if nothing is passed on.
    pub relay: Option<RelayFilter>,
}

/// A worker, the owner and the [`Books`].
///
/// To run them as a node does, call [`Worker::step`], [`Worker::check_unverified`] and
/// [`Ledger::step`] on the fields, in any order. The methods here take those same steps at once,
/// and leave committing and ticking the ledger to the caller.
pub struct Pipeline<B = Ledger> {
    /// The ledger, or what stands in for it.
    pub books: B,
    /// Clone it for further workers.
    pub worker: Worker,
    /// The owner and the unverified packets.
    pub shared: Arc<Shared>,
}

impl<B: Books> Pipeline<B> {
    /// Makes the owner, and tells it what the books already know.
    pub fn new(settings: PipelineSettings, books: B) -> Self {
        let PipelineSettings { chain_version, schedule, window, verifier, .. } = settings;
        let shared = Shared::new(Owner::new(settings.memory));
        shared.owner().relay_filter = settings.relay;
        shared.set_schedule(schedule);
        let worker = Worker::new(shared.clone(), chain_version, verifier, window);
        let mut pipeline = Self { books, worker, shared };
        pipeline.pass_commands();
        pipeline
    }

    /// Takes packets, and applies all that comes of them to the books. Only at [`Load::Normal`] is
    /// there time to check every unverified packet.
    pub fn ingest(&mut self, packets: &[Packet<'_>], now: Now, load: Load) {
        self.pass_commands();
        self.worker.step(packets, now, load);
        while load == Load::Normal && self.worker.check_unverified(now) {}
        self.books.exchange(&self.shared, now, false, |_, _| true);
    }

    /// Runs the owner's timers that are due.
    pub fn tick(&mut self, now: Now) {
        self.ingest(&[], now, Load::Normal);
    }

    /// The monotonic time by which [`Pipeline::tick`] has work.
    pub fn next_deadline(&self) -> Option<Duration> {
        let at_once = (self.shared.unverified() > 0).then_some(Duration::ZERO);
        at_once.or(self.shared.owner().next_deadline())
    }

    /// Moves `now` to the next timer and runs it. Repeat until it returns false to finish all work.
    pub fn run_next_timer(&mut self, now: &mut Now) -> bool {
        let Some(deadline) = self.next_deadline() else { return false };
        now.monotonic = now.monotonic.max(deadline);
        self.tick(*now);
        true
    }

    /// Drops every incomplete set, for a clean stop.
    pub fn shut_down(&mut self, now: Now) {
        self.pass_commands();
        self.shared.prepare_to_stop();
        self.books.exchange(&self.shared, now, false, |_, _| true);
        self.shared.shut_down();
        self.books.exchange(&self.shared, now, false, |_, _| true);
    }

    /// The fragments to pass on since the last call.
    pub fn take_relayed(&mut self) -> Vec<Relayed> {
        std::mem::take(&mut self.worker.relayed)
    }

    /// The owner's totals.
    pub fn counters(&self) -> Counters {
        self.shared.owner().counters
    }

    /// Bytes in incomplete sets.
    pub fn held_bytes(&self) -> usize {
        self.shared.owner().incomplete_bytes()
    }

    /// Tells the owner what the books have to say. Only a tick of the books makes this necessary.
    fn pass_commands(&mut self) {
        self.books.exchange(&self.shared, Now::default(), false, |_, _| false);
    }
}
