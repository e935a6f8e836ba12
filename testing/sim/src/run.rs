//! One run of a node's process: the production workers and ledger, stepped in a seeded order.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use keelway_fragment::{Fragment, Verifier, peek_key};
use keelway_intake::{Load, Origin, Packet, Worker};
use keelway_ledger::{Audience, Ledger, LedgerError, Logged, Pipeline, PipelineSettings};
use keelway_log::{CommitWrite, SimDisk};
use keelway_peers::PeerList;
use keelway_sequencer::{SlotStatus, WindowTracker};
use keelway_types::{Now, TipSource, Window, WindowState};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::drops::DropOrder;
use crate::epochs::Loaded;
use crate::expiry::Expiry;
use crate::faults::Fault;
use crate::fetch::Fetcher;
use crate::member::Member;
use crate::scenario::CHAIN_VERSION;
use crate::world::{Moment, STEP};

const KEY_TABLE_BYTES: usize = 32 << 20;
const LARGEST_BATCH: usize = 96;
/// By a slow disk's own clock, each write takes this long, so the ledger overlaps commits.
const SLOW_SYNC: Duration = Duration::from_millis(3);

/// What dies with the process.
pub(crate) struct Run {
    pub pipeline: Pipeline,
    workers: Vec<Worker>,
    pub member: Option<Member>,
    pub schedule: Loaded,
    tracker: WindowTracker,
    pub window: Window,
    /// What consumers were told at the last tick.
    pub expire_below: u64,
    pub abandon_below: u64,
    pub expiry: Expiry,
    /// The slots that ended before their time. Only a peer's block, or the conflict that it shows, excuses that.
    pub awaiting_rivals: BTreeSet<u64>,
    pub drops: DropOrder,
    next_host_word: Duration,
    /// The host has changed its tip or root, which is logged at once.
    owes_tick: bool,
    /// Fragments from the host and from repair, which wait for room instead of being turned away.
    submitted: VecDeque<(Bytes, Origin)>,
    /// The slots for which `SubmitFragments` would have answered `partly_taken`, since memory was full.
    pub partly_taken: BTreeSet<u64>,
    /// Consumers are served from the run's first commit on.
    has_committed: bool,
    /// Its last commit found the disk full.
    pub was_stalled: bool,
    pub has_stepped: bool,
    packets_fed: u64,
    pub has_slow_disk: bool,
    /// The writes that other threads have yet to carry out, in any order.
    writes: Vec<CommitWrite>,
    write_order: ChaCha8Rng,
}

impl Run {
    pub fn new(
        mut ledger: Ledger,
        mark: u64,
        mut tracker: WindowTracker,
        member: Option<(usize, Arc<PeerList>, Fetcher)>,
        schedule: Loaded,
        now: Now,
        at: &mut Moment<'_>,
    ) -> Self {
        let scenario = at.scenario;
        let window = tracker.window(now);
        let settings = PipelineSettings {
            chain_version: CHAIN_VERSION,
            schedule: schedule.get(),
            window,
            memory: scenario.memory,
            verifier: Verifier::new(if scenario.is_measured { KEY_TABLE_BYTES } else { 0 }),
            relay: scenario.is_measured.then(|| Arc::new(|_, _| true) as _),
        };
        // So many that none waits for its time to begin, which does not pass within a step.
        ledger.allow_commits_in_flight(u32::MAX);
        let mut write_order = ChaCha8Rng::seed_from_u64(mark);
        let has_slow_disk = write_order.random();
        // It does not depend on the followers, who must change nothing in a run.
        let audience = match write_order.random_range(0..4) {
            _ if scenario.is_measured => Audience::Durable,
            0 => Audience::Early,
            draw if draw == 1 || scenario.is_all_early => Audience::Mixed,
            _ => Audience::Durable,
        };
        ledger.set_audience(audience, scenario.memory.set_bytes);
        let is_complete = |&slot: &u64| ledger.sequencer().status(slot) == SlotStatus::Complete;
        let newest_block = ledger.sequencer().tracked_slots().filter(is_complete).max();
        let pipeline = Pipeline::new(settings, ledger);
        let member = member.map(|(index, list, fetcher)| {
            let member = Member::new(index, list, fetcher, pipeline.shared.clone(), at);
            pipeline.shared.owner().relay_filter = Some(member.relay_filter(at));
            member
        });
        let mut expiry = Expiry::new(scenario, newest_block, at.now);
        expiry.root = tracker.host().root;
        Self {
            workers: vec![pipeline.worker.clone(); scenario.workers],
            pipeline,
            member,
            schedule,
            tracker,
            window,
            expire_below: 0,
            abandon_below: 0,
            expiry,
            awaiting_rivals: BTreeSet::new(),
            drops: DropOrder::default(),
            next_host_word: at.now,
            owes_tick: false,
            submitted: VecDeque::new(),
            partly_taken: BTreeSet::new(),
            has_committed: false,
            was_stalled: false,
            has_stepped: false,
            packets_fed: 0,
            has_slow_disk,
            writes: Vec::new(),
            write_order,
        }
    }

    pub fn is_ready(&self) -> bool {
        self.has_committed && self.member.as_ref().is_none_or(Member::is_ready)
    }

    pub fn check_invariants(&self) {
        self.pipeline.books.sequencer().check_invariants();
        self.pipeline.shared.owner().check_invariants();
    }

    /// Call it when all is logged.
    pub fn check_rivals_are_coming(&self) -> Result<()> {
        for &slot in &self.awaiting_rivals {
            let is_coming = self.member.as_ref().is_some_and(|it| it.entrance.is_logging(slot));
            ensure!(is_coming, "slot {slot} expired early, and no peer's block took its place");
        }
        Ok(())
    }

    /// Whether its host speaks or its clock is right. A restored tip needs a clock that was never wrong.
    pub fn can_know_tip(&self, node: usize, now: Now, at: &Moment<'_>) -> bool {
        let is_of_clock =
            |fault: &_| matches!(fault, Fault::ClockJump | Fault::StartWithWrongClock);
        match self.tracker.host().tip {
            Some(_) if at.scenario.host.word(node, at).tip.is_some() => true,
            Some(_) => !at.scenario.faults.iter().any(is_of_clock),
            None => at.scenario.timing.slot_at(now.unix) == at.scenario.tip(at.now),
        }
    }

    /// Hears the host and repair, and runs the owner's timers that fell due since the last step.
    pub fn begin_step(&mut self, node: usize, now: Now, at: &mut Moment<'_>) {
        self.has_stepped = true;
        if at.now >= self.next_host_word {
            self.next_host_word = at.now + at.scenario.slot_time(at.now) / 2;
            let (word, before) = (at.scenario.host.word(node, at), self.tracker.host());
            if let Some(tip) = word.tip {
                self.tracker.set_source(TipSource::Host { tip });
                self.expiry.note_host(tip, at.now);
            }
            if word.root.is_some() {
                self.tracker.set_root(word.root);
            }
            self.owes_tick |= self.tracker.host() != before;
        }
        self.expiry.read_clock(now, at.scenario.tip(at.now));
        let fetching_from = self.member.as_ref().and_then(|it| it.repairer.fetching_from());
        self.tracker.hold_for_repair(fetching_from);
        let contact_at = self.member.as_ref().and_then(|it| it.repairer.contact_at());
        contact_at.inspect(|&at| self.tracker.note_contact(at));
        self.window = self.tracker.window(now);
        self.schedule.reload(node, self.window.first.min(self.window.expire_below), at);
        self.pipeline.shared.set_schedule(self.schedule.get());
        self.workers.iter_mut().for_each(|worker| worker.window = self.window);
        self.run_timers(Now { monotonic: at.now.saturating_sub(STEP), ..now }, at.now);
    }

    /// Keeps the fragments of the host and of repair for [`Self::feed`], and returns the datagrams.
    pub fn submit(&mut self, arrived: Vec<(Bytes, Origin)>) -> VecDeque<(Bytes, Origin)> {
        let (datagrams, submitted): (VecDeque<_>, VecDeque<_>) =
            arrived.into_iter().partition(|(_, origin)| matches!(origin, Origin::Network(_)));
        self.submitted.extend(submitted);
        datagrams
    }

    /// Whether [`Self::feed`] has anything to take.
    pub fn has_input(&self, datagrams: &VecDeque<(Bytes, Origin)>) -> bool {
        !datagrams.is_empty() || self.next_submission_has_room() || self.next_sets_have_room()
    }

    fn next_sets_have_room(&self) -> bool {
        let next = self.member.as_ref().and_then(|member| member.sets.front()?.first());
        next.is_some_and(|set| self.pipeline.shared.owner().has_room(set.key().slot))
    }

    fn next_submission_has_room(&self) -> bool {
        self.submitted.front().is_some_and(|(bytes, _)| {
            self.pipeline.shared.owner().has_room(peek_key(bytes).map_or(0, |key| key.slot))
        })
    }

    /// One worker takes one batch. A node that is behind has no time left for unverified packets.
    pub fn feed(
        &mut self,
        datagrams: &mut VecDeque<(Bytes, Origin)>,
        now: Now,
        load: Load,
        at: &mut Moment<'_>,
    ) -> Result<()> {
        if self.next_sets_have_room()
            && let Some(sets) = self.member.as_mut().and_then(|member| member.sets.pop_front())
        {
            self.pipeline.shared.owner().take_whole(sets, self.window, now);
        }
        let is_submission =
            self.next_submission_has_room() && (datagrams.is_empty() || at.rng.random());
        let source = if is_submission { &mut self.submitted } else { datagrams };
        let count = at.rng.random_range(1..=LARGEST_BATCH).min(source.len());
        let batch: Vec<_> = source.drain(..count).collect();
        let packets: Vec<_> = (batch.iter())
            .map(|(bytes, origin)| Packet { bytes, origin: *origin, received_unix: now.unix })
            .collect();
        self.drops.note_packets(&packets);
        self.packets_fed += packets.len() as u64;

        let [first, second] = [(); 2].map(|()| at.rng.random_range(0..self.workers.len()));
        self.workers[first].step(&packets, now, load);
        while load == Load::Normal && self.workers[second].check_unverified(now) {}
        self.run_timers(now, Duration::ZERO);

        let (counted, unverified) =
            (self.pipeline.counters().packets(), self.pipeline.shared.unverified());
        let waiting = unverified + self.pipeline.shared.owner().packets_aside();
        ensure!(counted + waiting as u64 == self.packets_fed, "a packet has no outcome, or two");
        let (held, limit) = (self.pipeline.held_bytes(), at.scenario.memory.set_bytes);
        ensure!(held <= limit, "incomplete sets hold {held} of {limit} bytes");
        let submitted = packets.iter().filter(|packet| packet.origin == Origin::Host);
        let submitted = submitted.filter_map(|it| Fragment::parse(it.bytes, CHAIN_VERSION).ok());
        let owner = self.pipeline.shared.owner();
        let untaken = submitted.filter(|&fragment| !owner.has_taken(fragment));
        // While a quarter of the limit is free, nothing excuses a refusal.
        if held > limit / 4 * 3 {
            self.partly_taken.extend(untaken.map(|fragment| fragment.slot()));
        }
        Ok(())
    }

    fn run_timers(&mut self, mut now: Now, until: Duration) {
        let shared = &self.pipeline.shared;
        while let Some(due) = { shared.owner().next_deadline() }.filter(|&due| due <= until) {
            now.monotonic = now.monotonic.max(due);
            self.workers[0].step(&[], now, Load::Normal);
        }
        let relayed = &mut self.pipeline.worker.relayed;
        self.workers.iter_mut().for_each(|worker| relayed.append(&mut worker.relayed));
    }

    /// Whether the ledger's thread would be awake.
    pub fn ledger_is_due(&self, now: Now) -> bool {
        self.owes_tick
            || self.pipeline.books.log().commits_in_flight() > 0
            || self.pipeline.shared.owner().reports_due().is_some_and(|due| due <= now.monotonic)
            || self.pipeline.books.next_step() <= now.monotonic
    }

    /// What the ledger's thread does while the disk takes nothing.
    pub fn sequence(&mut self, now: Now) {
        let Pipeline { books, shared, .. } = &mut self.pipeline;
        books.sequence(shared, now);
        while books.sequence_due() <= now.monotonic {
            books.sequence(shared, now);
        }
    }

    /// One step of the ledger, after the jobs that wait for it.
    pub fn step_ledger(&mut self, disk: &SimDisk, now: Now) -> Result<Vec<Logged>, LedgerError> {
        let Self { pipeline: Pipeline { books, shared, .. }, tracker, schedule, .. } = self;
        let mut window_after =
            |ledger: &Ledger| tracker.for_tick(ledger.sequencer(), &schedule.get(), now);
        if books.is_idle() && std::mem::take(&mut self.owes_tick) {
            books.tick_beside(shared, window_after(books), now);
        }
        disk.set_time(Duration::ZERO);
        books.sequence(shared, now);
        let begun = books.begin(shared, window_after, now)?;
        disk.set_time(SLOW_SYNC * u32::from(self.has_slow_disk));
        match begun.overlaps {
            true => self.writes.extend(begun.write),
            false => _ = begun.write.inspect(CommitWrite::run),
        }
        while !self.writes.is_empty() && self.write_order.random_ratio(1, 3) {
            self.writes.swap_remove(self.write_order.random_range(..self.writes.len())).run();
        }
        let stepped = books.finish(now)?;
        if let Some(WindowState::Known(window)) = begun.ticked {
            (self.expire_below, self.abandon_below) = (window.lost_below, window.abandon_below);
        }
        self.has_committed |= !stepped.logged.is_empty();
        Ok(stepped.logged)
    }
}
