//! One simulated machine: a disk, the production pipeline while it runs, and its consumers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use keelway_fragment::{Schedule, SetKey, Verifier};
use keelway_ledger::{Ledger, LedgerError, LedgerSettings, Pipeline, PipelineSettings};
use keelway_log::{LogError, SimDisk, Snapshot};
use keelway_peers::PeerList;
use keelway_reassembly::{
    DropReason, Event, Load, Now, Origin, Packet, Record, SLOT_DURATION, SlotStatus, TipSource,
    Window, WindowTracker,
};
use keelway_stream::Start;
use rand::Rng;

use crate::consumer::{Consumer, Surroundings};
use crate::expiry::Expiry;
use crate::faults::Ailments;
use crate::history::History;
use crate::host::Word;
use crate::member::Member;
use crate::network::Delivery;
use crate::scenario::CHAIN_VERSION;
use crate::world::{Moment, STEP};

const KEY_TABLE_BYTES: usize = 32 << 20;
const LARGEST_BATCH: usize = 96;
/// A restart takes about this many writes and syncs, its first commit included.
const RESTART_STEPS: u64 = 8;

pub(crate) struct Node {
    pub index: usize,
    pub peers: Option<Arc<PeerList>>,
    pub disk: SimDisk,
    pub history: History,
    pub snapshot: Option<(Snapshot, History)>,
    pub ailments: Ailments,
    /// The second one may stall.
    pub consumers: Vec<Consumer>,
    pub run: Option<Run>,
    largest_commit_bytes: u64,
}

/// What dies with the process.
pub(crate) struct Run {
    pub pipeline: Pipeline,
    pub member: Option<Member>,
    tracker: WindowTracker,
    expiry: Expiry,
    next_host_word: Duration,
    pub window: Window,
    /// Consumers are served from the run's first commit on.
    has_committed: bool,
    packets_fed: u64,
    batches: u64,
    /// For each incomplete set of an open slot, `batches` when it was first seen.
    ages: BTreeMap<SetKey, u64>,
    unreported_drops: BTreeSet<SetKey>,
    /// Sets that the host has submitted fragments of, which outlast all others.
    hosts_sets: BTreeSet<SetKey>,
}

impl Node {
    pub fn new(index: usize, peers: Option<Arc<PeerList>>, disk_seed: u64) -> Self {
        // No two disks share a lineage.
        let lineage = (index as u64) << 32;
        Self {
            index,
            peers,
            disk: SimDisk::new(disk_seed),
            history: History::fresh(lineage, false),
            snapshot: None,
            ailments: Ailments::default(),
            consumers: [(); 2].map(|()| Consumer::new(Start::Oldest, lineage)).into(),
            run: None,
            largest_commit_bytes: 0,
        }
    }

    /// Whether the process runs and is not paused.
    pub fn is_awake(&self, now: Duration) -> bool {
        self.run.is_some() && now >= self.ailments.paused_until
    }

    pub fn is_ready(&self) -> bool {
        self.run.as_ref().is_some_and(Run::is_ready)
    }

    /// Does one step's work on what has arrived. A node that is not awake loses it.
    pub fn step(&mut self, at: &mut Moment<'_>) -> Result<()> {
        self.make_room_if_due(at.now);
        self.reload_if_due(at);
        if self.ailments.restarts_at.take_if(|due| at.now >= *due).is_some() {
            self.stop(at.now, at)?;
        }
        let is_kept_down =
            at.scenario.outage.as_ref().is_some_and(|it| it.keeps_down(self.index, at));
        if self.run.is_some() || at.now < self.ailments.down_until || is_kept_down {
            return self.work(at);
        }
        let power_goes = std::mem::take(&mut self.ailments.power_goes_after_restart);
        if power_goes {
            self.disk.crash_after(at.rng.random_range(0..RESTART_STEPS));
        }
        self.start(at)?;
        self.work(at)?;
        if power_goes {
            at.tally.note("power lost at a restart");
            self.cut_power(at.now);
        }
        Ok(())
    }

    fn work(&mut self, at: &mut Moment<'_>) -> Result<()> {
        let (now, is_awake) = (self.clock(at), self.is_awake(at.now));
        let datagrams = self.take_deliveries(at)?;
        let Some(run) = self.run.as_mut().filter(|_| is_awake) else { return Ok(()) };
        if at.now >= run.next_host_word {
            run.next_host_word = at.now + SLOT_DURATION / 2;
            run.hear_host(at.scenario.host.word(self.index, at));
        }
        run.move_window(now, &at.truth.schedule)?;
        // Timers fire when they are due, which is often between two steps.
        let mut then = Now { monotonic: at.now.saturating_sub(STEP), ..now };
        run.run_timers(&mut then, at.now)?;

        let packets: Vec<_> = (datagrams.iter())
            .map(|(bytes, origin)| Packet { bytes, origin: *origin, received_unix: now.unix })
            .collect();
        let mut rest = &packets[..];
        while let Some(run) = &mut self.run
            && let Some(batch) =
                rest.split_off(..at.rng.random_range(1..=LARGEST_BATCH).min(rest.len()))
        {
            let disk_is_stuck = at.now < self.ailments.slow_until.max(self.ailments.full_until);
            let load = match disk_is_stuck && run.pipeline.books.commit_is_due() {
                true => Load::Saturated,
                false if at.now < self.ailments.behind_until => Load::Behind,
                false => Load::Normal,
            };
            run.feed(batch, now, load, at)?;
            // Consumers look before the commit too, when they must find nothing new.
            self.serve_consumers(at)?;
            if at.now >= self.ailments.slow_until {
                self.commit(at)?;
            }
            if rest.is_empty() {
                break;
            }
        }
        self.serve_consumers(at)?;
        if let Some(Run { member: Some(member), pipeline, window, .. }) = &mut self.run {
            member.relay(pipeline, window.tip, at)?;
            member.repair(pipeline, *window, !packets.is_empty(), at)?;
        }
        Ok(())
    }

    fn reload_if_due(&mut self, at: &mut Moment<'_>) {
        if let (Some(own), Some(list)) = (&mut self.peers, at.network.list_for(self.index, at.now))
            && !Arc::ptr_eq(own, list)
        {
            *own = list.clone();
            if let Some(Run { member: Some(member), .. }) = &mut self.run {
                member.reload(own.clone(), at);
            }
        }
    }

    /// Handles calls and replies, and returns the packets.
    fn take_deliveries(&mut self, at: &mut Moment<'_>) -> Result<Vec<(Bytes, Origin)>> {
        let (mut packets, is_awake) = (Vec::new(), self.is_awake(at.now));
        let is_running = self.run.is_some();
        let mut member = self.run.as_mut().and_then(|run| run.member.as_mut()).filter(|_| is_awake);
        for delivery in at.network.take_due(self.index, at.now) {
            match (delivery, &mut member) {
                (Delivery::Packet(..), _) if at.now < self.ailments.deaf_until => {}
                (Delivery::Packet(bytes, origin), _) => packets.push((bytes, origin)),
                (delivery, Some(member)) => member.take(delivery, at)?,
                (Delivery::Call(link, _), None) if !is_running => {
                    at.network.carry(link, Delivery::Refused(link), at.now);
                    at.network.sever(link);
                }
                (
                    Delivery::Call(link, _) | Delivery::Reply(link, _) | Delivery::Refused(link),
                    None,
                ) => {
                    at.network.sever(link);
                }
            }
        }
        Ok(packets)
    }

    pub fn status(&self, slot: u64) -> Option<SlotStatus> {
        Some(self.run.as_ref()?.pipeline.books.sequencer().status(slot))
    }

    /// How a slot stands here, for a failure's message.
    pub fn describe(&self, slot: u64) -> String {
        let Some(run) = &self.run else { return "the node is down".into() };
        let sequencer = run.pipeline.books.sequencer();
        let needs = sequencer.needs(Window { first: slot, last: slot, ..run.window });
        format!("{:?}, ready: {}, {needs:?}", sequencer.status(slot), run.is_ready())
    }

    pub fn kill(&mut self, until: Duration) {
        self.disk.kill();
        self.go_down(until);
    }

    pub fn cut_power(&mut self, until: Duration) {
        self.disk.power_loss();
        self.go_down(until);
    }

    pub fn stop(&mut self, until: Duration, at: &mut Moment<'_>) -> Result<()> {
        let now = self.clock(at);
        self.make_room_if_due(at.now);
        if let Some(run) = &mut self.run {
            run.pipeline.shut_down(now);
            ensure!(run.pipeline.held_bytes() == 0, "a clean stop left sets unreported");
            run.pipeline.books.stop();
            self.commit(at)?;
        }
        self.kill(until);
        Ok(())
    }

    fn make_room_if_due(&self, now: Duration) {
        if now >= self.ailments.full_until {
            self.disk.set_capacity(None);
        }
    }

    fn go_down(&mut self, until: Duration) {
        self.run = None;
        self.ailments.down_until = until;
        self.consumers.iter_mut().for_each(Consumer::disconnect);
    }

    pub fn clock(&self, at: &Moment<'_>) -> Now {
        let now = at.now;
        let error_ms =
            if now < self.ailments.clock_wrong_until { self.ailments.clock_error_ms } else { 0 };
        let unix = Duration::from_millis((now.as_millis() as u64).saturating_add_signed(error_ms));
        Now { monotonic: now, unix: unix + at.scenario.host.clock_lead }
    }

    fn start(&mut self, at: &mut Moment<'_>) -> Result<()> {
        let (scenario, now) = (at.scenario, self.clock(at));
        let source = TipSource::Clock { genesis_unix: Duration::ZERO };
        let mut tracker =
            WindowTracker::new(scenario.window, source, now).with_peers(self.peers.is_some());
        let window = tracker.window(now);
        let log = scenario.log_options();
        let settings = LedgerSettings { log, memory: scenario.memory, mark: at.rng.random() };
        let ledger = match Ledger::open(Arc::new(self.disk.clone()), settings, window, now) {
            Ok(ledger) => ledger,
            Err(error) => return self.fail(error, at).context("opening the log"),
        };
        ensure!(ledger.sequencer().counters().abandoned == 0, "a slot expired at a start");
        tracker.follow(ledger.sequencer(), &at.truth.schedule, now);
        let window = tracker.window(now);
        self.history.catch_up(&ledger.log().reader(), at.tally)?;
        let join = |list| Member::new(self.index, list, ledger.log().reader(), at);
        let member = self.peers.clone().map(join);
        let settings = PipelineSettings {
            chain_version: CHAIN_VERSION,
            schedule: at.truth.schedule.clone(),
            window,
            owners: scenario.owners,
            seed: at.rng.random(),
            memory: scenario.memory,
            verifier: Verifier::new(if scenario.is_measured { KEY_TABLE_BYTES } else { 0 }),
            relay: match &member {
                Some(member) => Some(member.relay_filter(at)),
                None => scenario.is_measured.then(|| Arc::new(|_, _| true) as _),
            },
        };
        self.run = Some(Run {
            pipeline: Pipeline::new(settings, ledger),
            member,
            tracker,
            expiry: Expiry::new(scenario.window.behind, at.now),
            next_host_word: at.now,
            window,
            has_committed: false,
            packets_fed: 0,
            batches: 0,
            ages: BTreeMap::new(),
            unreported_drops: BTreeSet::new(),
            hosts_sets: BTreeSet::new(),
        });
        Ok(())
    }

    fn commit(&mut self, at: &mut Moment<'_>) -> Result<()> {
        let now = self.clock(at);
        let Some(run) = &mut self.run else { return Ok(()) };
        let pending_bytes = run.pipeline.books.log().pending_bytes() as u64;
        self.largest_commit_bytes = self.largest_commit_bytes.max(pending_bytes);
        let durable = match run.pipeline.books.commit(now) {
            Ok(durable) => durable,
            Err(error) if error.is_disk_full() && at.now < self.ailments.full_until => {
                at.tally.note("commit stalled by a full disk");
                return Ok(());
            }
            Err(error) => return self.fail(error, at).context("committing"),
        };
        run.has_committed = true;
        for logged in durable {
            self.history.note(logged.position, logged.record, at.tally)?;
            if let Record::Event { event, .. } = logged.record
                && let Event::Drop { slot, set, reason: DropReason::Pressure, .. } = event
            {
                run.unreported_drops.remove(&SetKey { slot, index: set });
            }
        }
        ensure!(run.unreported_drops.is_empty(), "unreported drops: {:?}", run.unreported_drops);
        let (used, limit) = (self.disk.used_bytes(), at.scenario.log_bytes);
        ensure!(
            used <= limit + 2 * self.largest_commit_bytes,
            "the log takes {used} of {limit} bytes"
        );
        Ok(())
    }

    /// An error stops the node. It is a violation unless a fault explains it.
    fn fail(&mut self, error: LedgerError, at: &mut Moment<'_>) -> Result<()> {
        // A sync that failed in the background may stop it after the storm, which ends all downtime.
        let storm_ends = at.scenario.start_of(at.scenario.storm_ends);
        let until = (at.now + Duration::from_millis(at.rng.random_range(0..500))).min(storm_ends);
        if self.disk.has_crashed() {
            at.tally.note("crash at a write or sync");
            if self.ailments.power_goes_after_restart || at.rng.random() {
                self.kill(until);
            } else {
                self.cut_power(until);
            }
        } else if error.is_disk_full() && at.now < self.ailments.full_until {
            self.kill(until);
        } else if self.ailments.sync_may_fail > 0
            && matches!(&error, LedgerError::Log(LogError::Io { cause, .. }) if cause.to_string() == "simulated sync failure")
        {
            self.ailments.sync_may_fail -= 1;
            at.tally.note("stop after a failed sync");
            self.kill(until);
        } else if self.history.has_rotted {
            at.tally.note("damage named, disk replaced");
            self.wipe(until);
        } else {
            bail!(error);
        }
        Ok(())
    }

    fn serve_consumers(&mut self, at: &mut Moment<'_>) -> Result<()> {
        let Some(run) = self.run.as_ref().filter(|run| run.is_ready()) else { return Ok(()) };
        if self.disk.has_crashed() {
            return Ok(());
        }
        let (log, tip) = (run.pipeline.books.log().reader(), at.scenario.tip(at.now));
        let mut surroundings = Surroundings {
            truth: at.truth,
            history: &mut self.history,
            expire_below: run.window.expire_below,
            tip,
            first_unsent: tip + u64::from(at.scenario.window.ahead) + 1,
            tally: at.tally,
        };
        let mut awake =
            self.consumers.iter_mut().filter(|consumer| at.now >= consumer.stalled_until);
        awake.try_for_each(|consumer| consumer.read(&log, &mut surroundings, at.rng))
    }
}

impl Run {
    fn is_ready(&self) -> bool {
        self.has_committed && self.member.as_ref().is_none_or(Member::is_ready)
    }

    fn hear_host(&mut self, word: Word) {
        if let Some(tip) = word.tip {
            self.tracker.set_source(TipSource::Host { tip });
        }
        if word.root.is_some() {
            self.tracker.set_root(word.root);
        }
    }

    fn move_window(&mut self, now: Now, schedule: &Schedule) -> Result<()> {
        self.tracker.follow(self.pipeline.books.sequencer(), schedule, now);
        self.tracker
            .hold_for_repair(self.member.as_ref().and_then(|it| it.repairer.fetching_from()));
        self.window = self.tracker.window(now);
        self.expiry.note_tip(self.window.tip, now.monotonic);
        self.pipeline.set_window(self.window);
        let books = &mut self.pipeline.books;
        let were_open = books.sequencer().needs(Window::EVERYTHING);
        books.tick(self.window, now);
        if let Some(member) = &mut self.member {
            books.give_up(&std::mem::take(&mut member.given_up), self.window, now);
        }
        for open in were_open {
            if books.sequencer().status(open.slot) != SlotStatus::Open {
                self.expiry.check(open.slot)?;
            }
        }
        self.pipeline.pass_commands();
        Ok(())
    }

    fn run_timers(&mut self, now: &mut Now, until: Duration) -> Result<()> {
        while self.pipeline.next_deadline().is_some_and(|due| due <= until) {
            self.pipeline.run_next_timer(now);
        }
        Ok(())
    }

    fn feed(&mut self, batch: &[Packet<'_>], now: Now, load: Load, at: &Moment<'_>) -> Result<()> {
        self.pipeline.ingest(batch, now, load);
        let submitted = batch.iter().filter(|packet| packet.origin == Origin::Host);
        self.hosts_sets
            .extend(submitted.filter_map(|packet| keelway_fragment::peek_key(packet.bytes)));
        self.packets_fed += batch.len() as u64;
        ensure!(
            self.pipeline.counters().packets() + self.pipeline.shared.unverified() as u64
                == self.packets_fed,
            "a packet has no outcome, or two"
        );
        let (held, limit) = (self.pipeline.held_bytes(), at.scenario.memory.incomplete_bytes);
        ensure!(held <= limit, "incomplete sets hold {held} of {limit} bytes");
        if !at.scenario.is_measured {
            self.check_drop_order()?;
        }
        self.run_timers(&mut { now }, Duration::ZERO)
    }

    /// A set whose positions are gone was dropped, and no set that is kept may be older.
    fn check_drop_order(&mut self) -> Result<()> {
        self.batches += 1;
        let (mut ages, mut youngest_dropped) = (BTreeMap::new(), None);
        let sequencer = self.pipeline.books.sequencer();
        for needs in sequencer.needs(Window::EVERYTHING) {
            for set in needs.incomplete.iter().filter(|set| !set.held.is_empty()) {
                let key = SetKey { slot: needs.slot, index: set.index };
                ages.insert(key, self.ages.get(&key).copied().unwrap_or(self.batches));
            }
        }
        for (&key, &age) in &self.ages {
            if sequencer.status(key.slot) == SlotStatus::Open && sequencer.is_let_go(key) {
                youngest_dropped = youngest_dropped.max(Some(age));
                self.unreported_drops.insert(key);
            }
        }
        let kept = ages.iter().filter(|(key, _)| !self.hosts_sets.contains(key));
        let oldest_kept = kept.map(|(_, age)| *age).min().unwrap_or(u64::MAX);
        ensure!(
            youngest_dropped.unwrap_or(0) <= oldest_kept,
            "a set was dropped before an older one"
        );
        self.ages = ages;
        Ok(())
    }
}
