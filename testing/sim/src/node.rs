//! One simulated machine: a disk, the production pipeline while it runs, and its consumers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use keelway_fragment::SetKey;
use keelway_intake::{Load, Origin};
use keelway_ledger::{Audience, Ledger, LedgerError, LedgerSettings, Logged};
use keelway_log::{LogError, SimDisk, Snapshot};
use keelway_peers::PeerList;
use keelway_sequencer::{SlotStatus, WindowTracker};
use keelway_stream::Start;
use keelway_stream::archive::Archive;
use keelway_testnet::traffic::SignedBlock;
use keelway_types::{AbandonReason, DropReason, Event, Now, Record, Window};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::consumer::{Consumer, Surroundings};
use crate::crowding::{self, Crowding};
use crate::epochs::Loaded;
use crate::expiry::Expiry;
use crate::faults::Ailments;
use crate::fetch::Fetcher;
use crate::follower::Follower;
use crate::history::History;
use crate::network::Delivery;
use crate::requests::Requests;
use crate::run::Run;
use crate::starving::Starving;
use crate::trust::{check_not_behind, check_record};
use crate::world::Moment;

/// A restart takes about this many writes and syncs, its first commit included.
const RESTART_STEPS: u64 = 8;
/// In the storm, the ledger gets no turn after one batch in this many.
const LEDGER_LATE_ONE_IN: u32 = 4;

pub(crate) struct Node {
    pub index: usize,
    pub peers: Option<Arc<PeerList>>,
    pub disk: SimDisk,
    pub history: History,
    pub snapshot: Option<(Snapshot, History, Vec<Expiry>)>,
    pub ailments: Ailments,
    pub crowding: Crowding,
    /// All but the first may stall.
    pub consumers: Vec<Consumer>,
    pub followers: Vec<Follower>,
    pub run: Option<Run>,
    /// While it runs: what its API fetches with, and the validator's calls.
    pub api: Option<(Fetcher, Requests)>,
    /// The slot in which it first logged a set. Until then it is like a new node.
    pub first_logged_in: Option<u64>,
    /// When it was first ready, and so began to serve its peers.
    pub first_ready_at: Option<Duration>,
    /// The same, after the storm.
    pub ready_in_calm_at: Option<Duration>,
    pub starving: Starving,
    /// When it first logged each block, late or not.
    pub block_times: BTreeMap<u64, Duration>,
    /// The runs that wrote this log, in which the slots' timers have run too.
    pub earlier_runs: Vec<Expiry>,
    largest_commit_bytes: u64,
    /// How many bytes it has committed in each slot of the chain.
    written: BTreeMap<u64, u64>,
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
            crowding: Crowding::default(),
            consumers: [(); 2].map(|()| Consumer::new(Start::Oldest, lineage)).into(),
            followers: Vec::new(),
            run: None,
            api: None,
            first_logged_in: None,
            first_ready_at: None,
            ready_in_calm_at: None,
            starving: Starving::default(),
            block_times: BTreeMap::new(),
            earlier_runs: Vec::new(),
            largest_commit_bytes: 0,
            written: BTreeMap::new(),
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
        self.crowd_disk(at);
        self.reload_if_due(at);
        let by_clock = at.scenario.timing.slot_at(self.clock(at).unix);
        let is_misled = by_clock != at.scenario.tip(at.now)
            && at.scenario.host.word(self.index, at).tip.is_none();
        if is_misled || at.now < self.ailments.clock_wrong_until {
            self.history.note_wrong_clock();
        }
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
        let arrived = self.take_deliveries(at)?;
        let Some(run) = self.run.as_mut().filter(|_| is_awake) else { return Ok(()) };
        run.begin_step(self.index, now, at);
        let mut datagrams = run.submit(arrived);
        let is_stormy = at.scenario.tip(at.now) < at.scenario.storm_ends;
        let (mut has_news, mut is_logged) = (false, false);
        while let Some(run) = &mut self.run {
            let load = match at.now < self.ailments.behind_until {
                true if at.rng.random() => Load::Saturated,
                true => Load::Busy,
                false => Load::Normal,
            };
            has_news |= run.has_input(&datagrams) || run.ledger_is_due(now);
            run.feed(&mut datagrams, now, load, at)?;
            if is_stormy && run.has_input(&datagrams) && at.rng.random_ratio(1, LEDGER_LATE_ONE_IN)
            {
                continue;
            }
            // Consumers look before the commit too, when they must find nothing new.
            self.serve_consumers(at)?;
            let is_overlapping =
                self.run.as_ref().is_some_and(|run| run.has_slow_disk && run.has_input(&datagrams));
            if at.now >= self.ailments.slow_until && is_overlapping {
                self.log_once(at)?;
                continue;
            }
            is_logged = at.now >= self.ailments.slow_until && self.log_all(at)?;
            if let Some(run) = self.run.as_mut().filter(|_| !is_logged) {
                run.sequence(now);
                if run.pipeline.books.log().has_closed_commit() {
                    at.tally.note("commits waited behind a stalled disk");
                }
            }
            if !self.run.as_ref().is_some_and(|run| run.has_input(&datagrams)) {
                break;
            }
        }
        self.serve_consumers(at)?;
        let can_know_tip =
            self.run.as_ref().is_some_and(|run| run.can_know_tip(self.index, now, at));
        if let Some(run) = self.run.as_ref().filter(|_| is_logged) {
            run.check_rivals_are_coming()?;
        }
        if let Some(Run { member: Some(member), pipeline, window, .. }) = &mut self.run {
            member.relay(pipeline, window.tip, at)?;
            // As in a real node, repair waits for the ledger's thread to take its view.
            if is_logged {
                member.repair(pipeline, *window, has_news, can_know_tip, at)?;
                member.log_late_blocks(pipeline, now, at);
                self.history.note_restored(&pipeline.books.log().reader(), at.tally);
            }
        }
        if let (Some((fetcher, _)), Some(list)) = (&self.api, &self.peers) {
            fetcher.caller.send(self.index, list, at);
        }
        if is_logged && at.scenario.tip(at.now) > at.scenario.chain.slots.end {
            check_not_behind(self, at)?;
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
        let caller = self.api.as_ref().filter(|_| is_awake).map(|(fetcher, _)| &fetcher.caller);
        caller.inspect(|caller| caller.begin_step(at.now));
        for mut delivery in at.network.take_due(self.index, at.now) {
            if let Some(caller) = caller {
                let Some(other) = caller.take(delivery) else { continue };
                delivery = other;
            }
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

    /// The segments of its log, which are none while it is down.
    pub fn segments(&self) -> Range<u64> {
        let running = self.run.as_ref().map(|run| run.pipeline.books.log().reader().segments());
        running.unwrap_or(u64::MAX..u64::MAX)
    }

    /// Whether it runs, and its log has every set of the block.
    pub fn keeps(&self, block: &SignedBlock) -> bool {
        self.history.keeps(block, &self.segments())
    }

    /// How many bytes it has committed since the chain entered `slot`.
    pub fn written_since(&self, slot: u64) -> u64 {
        self.written.range(slot..).map(|(_, bytes)| bytes).sum()
    }

    /// Whether it runs, and its log has every record of the slot that it ever had.
    pub fn keeps_all_of(&self, slot: u64) -> bool {
        self.history.first_segment(slot).is_some_and(|first| first >= self.segments().start)
    }

    pub fn describe_readiness(&self) -> String {
        let member = self.run.as_ref().and_then(|run| run.member.as_ref());
        member.map_or("no running member".into(), |member| member.repairer.readiness().to_string())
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
        self.crowd_disk(at);
        if let Some(run) = &mut self.run {
            run.expiry.read_clock(now, at.scenario.tip(at.now));
            run.pipeline.books.set_audience(Audience::Durable, 0);
            run.pipeline.shared.shut_down();
            ensure!(run.pipeline.held_bytes() == 0, "a clean stop left sets unreported");
        }
        if self.log_all(at)?
            && let Some(run) = &mut self.run
        {
            run.pipeline.books.stop();
            let committed = run.pipeline.books.commit(now);
            self.note_commit(committed, at)?;
        }
        self.kill(until);
        Ok(())
    }

    fn crowd_disk(&self, at: &Moment<'_>) {
        match at.now < self.ailments.full_until {
            true => self.crowding.step(&self.disk, at.scenario, at.now),
            false => self.disk.set_capacity(None),
        }
    }

    fn go_down(&mut self, until: Duration) {
        self.earlier_runs.extend(self.run.take().map(|run| run.expiry));
        self.api = None;
        self.ailments.down_until = until;
        self.consumers.iter_mut().for_each(Consumer::disconnect);
        self.followers.iter_mut().for_each(Follower::disconnect);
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
        let source = scenario.host.first_tip();
        let mut tracker = WindowTracker::new(scenario.window.into(), source, now)
            .with_timing(scenario.timing.clone())
            .with_peers(self.peers.is_some());
        let log = crowding::log_options(scenario);
        let settings = LedgerSettings { log, memory: scenario.memory, mark: at.rng.random() };
        let (disk, schedule) = (Arc::new(self.disk.clone()), Loaded::at_start(self.index, at));
        let ledger = match Ledger::start(disk, settings, &mut tracker, &schedule.get(), now) {
            Ok(ledger) => ledger,
            Err(error) => return self.fail(error, at).context("opening the log"),
        };
        // A crash may have come between a trim and the closing of its slots.
        let is_trimmed = ledger.log().reader().segments().start > 0;
        // A parked slot that is whole again gets its conflict at once.
        let counters = ledger.sequencer().counters();
        ensure!(
            is_trimmed
                || counters.abandoned <= counters.abandoned_for_conflict.min(counters.conflicts),
            "a slot expired at a start"
        );
        self.history.catch_up(&ledger.log().reader(), at.tally)?;
        let members = self.peers.iter().flat_map(|list| list.peers()).map(|peer| peer.identity);
        let me = scenario.seed.identity(self.index).public();
        let mut peers: Vec<_> = members.filter(|peer| *peer != me).collect();
        peers.shuffle(at.rng);
        let archive = Archive::new(ledger.log().reader());
        let fetcher = Fetcher {
            caller: Default::default(),
            transfers: Default::default(),
            archive,
            schedule: schedule.clone(),
            peers,
            tip: Default::default(),
            watched: Default::default(),
        };
        self.api = Some((fetcher.clone(), Requests::default()));
        let member = self.peers.clone().map(|list| (self.index, list, fetcher));
        self.run = Some(Run::new(ledger, settings.mark, tracker, member, schedule, now, at));
        Ok(())
    }

    /// Steps the ledger until it is idle. Returns false if the disk is full or the node has stopped.
    fn log_all(&mut self, at: &mut Moment<'_>) -> Result<bool> {
        const MOST_STEPS: u32 = 1_000_000;
        let (now, mut steps) = (self.clock(at), 0);
        while self.run.as_ref().is_some_and(|run| run.ledger_is_due(now)) {
            ensure!(steps < MOST_STEPS, "the ledger is always due, and gets nowhere");
            if !self.log_once(at)? {
                return Ok(false);
            }
            steps += 1;
        }
        let Some(run) = &mut self.run else { return Ok(false) };
        if steps > 0 && !at.scenario.is_measured {
            run.drops.check(run.pipeline.books.sequencer(), &run.pipeline.shared.owner())?;
        }
        Ok(true)
    }

    /// Takes one step of the ledger, which may leave commits in flight. It returns as [`Self::log_all`] does.
    fn log_once(&mut self, at: &mut Moment<'_>) -> Result<bool> {
        let now = self.clock(at);
        let Some(run) = &mut self.run else { return Ok(false) };
        let before = run.pipeline.books.log().end_in_flight();
        let stepped = run.step_ledger(&self.disk, now);
        let log = run.pipeline.books.log();
        if log.commits_in_flight() > 1 {
            at.tally.note("commits overlapped");
        }
        let after = log.end_in_flight();
        let from = if after.segment() == before.segment() { before.offset() } else { 0 };
        let bytes = u64::from(after.offset() - from);
        self.largest_commit_bytes = self.largest_commit_bytes.max(bytes);
        *self.written.entry(at.scenario.tip(at.now)).or_default() += bytes;
        self.note_commit(stepped, at)
    }

    /// Returns whether the commit succeeded.
    fn note_commit(
        &mut self,
        committed: Result<Vec<Logged>, LedgerError>,
        at: &mut Moment<'_>,
    ) -> Result<bool> {
        let Some(run) = &mut self.run else { return Ok(false) };
        let durable = match committed {
            Ok(durable) => durable,
            Err(error) if error.is_temporary() && at.now < self.ailments.full_until => {
                at.tally.note("commit stalled by a full disk");
                run.was_stalled = true;
                return Ok(false);
            }
            Err(error) => return self.fail(error, at).context("committing").map(|()| false),
        };
        if let Some(member) = &mut run.member {
            member.forwarding.note_commit(&durable, &run.schedule.get(), at);
        }
        // A stalled commit was made at an earlier time.
        let was_stalled = std::mem::take(&mut run.was_stalled);
        let segments = run.pipeline.books.log().reader().segments();
        let tip = at.scenario.tip(at.now);
        let conflicted = Vec::from_iter(durable.iter().filter_map(|logged| match logged.record {
            Record::Event { event: Event::Conflict { slot, .. }, .. } => Some(slot),
            _ => None,
        }));
        for Logged { position, record } in durable {
            if !matches!(record, Record::Set(_) | Record::Event { event: Event::Range { .. }, .. })
            {
                crate::trace(self.index, at.now, format_args!("logged {record:?}"));
            }
            if !at.scenario.is_measured {
                check_record(&record, &run.schedule, at.truth)?;
            }
            self.history.note(position, record, at.tally)?;
            // A run that is stopped before its first step has never looked at the tip.
            if run.has_stepped {
                self.history.note_start(tip);
            }
            // A liar's torn version ends at once, to make way for a peer's whole one.
            let mut unless_replaced = |slot, checked: Result<()>| {
                let is_torn = || self.history.slots_torn_now().any(|it| it == slot);
                if checked.is_ok() || at.scenario.chain.is_honest(slot) || !is_torn() {
                    return checked;
                }
                run.awaiting_rivals.insert(slot);
                Ok(())
            };
            match record {
                Record::Event { event: Event::Conflict { slot, kind, .. }, .. }
                    if kind.abandons() =>
                {
                    run.awaiting_rivals.remove(&slot);
                }
                Record::Set(_) => _ = self.first_logged_in.get_or_insert(tip),
                Record::Event {
                    event: Event::Block { slot, .. } | Event::Late { slot, .. },
                    ..
                } => {
                    self.block_times.entry(slot).or_insert(at.now);
                    run.awaiting_rivals.remove(&slot);
                }
                Record::Event { event: Event::Drop { slot, set, reason, .. }, .. } => {
                    run.drops
                        .note_drop(SetKey { slot, index: set }, reason == DropReason::Pressure);
                }
                Record::Event {
                    event: Event::Abandoned { slot, reason: AbandonReason::Expired },
                    ..
                } if !was_stalled && !self.history.may_have_been_trimmed(slot, &segments) => {
                    let later = self.block_times.range(slot + 1..).map(|(_, &at)| at).min();
                    unless_replaced(slot, run.expiry.check(slot, later, &self.earlier_runs))?;
                }
                Record::Host { slots, .. } => run.expiry.root = slots.root,
                // A conflict that a late block shows is logged after its slot's closing.
                Record::Closed { slot }
                    if self.history.awaits_late_block(slot)
                        && !conflicted.contains(&slot)
                        && !self.history.may_have_been_trimmed(slot, &segments) =>
                {
                    unless_replaced(slot, run.expiry.check_closed(slot))?;
                }
                _ => {}
            }
        }
        if self.crowding.check(&self.disk, at.scenario, self.history.lineage)? {
            at.tally.note("log trimmed for another program");
        }
        let (used, limit) = (self.disk.used_bytes(), at.scenario.log_bytes);
        ensure!(
            used <= limit + 2 * self.largest_commit_bytes,
            "the log takes {used} of {limit} bytes"
        );
        Ok(true)
    }

    /// An error stops the node. It is a violation unless a fault explains it.
    fn fail(&mut self, error: LedgerError, at: &mut Moment<'_>) -> Result<()> {
        let until = at.now + Duration::from_millis(at.rng.random_range(0..500));
        if self.disk.has_crashed() {
            at.tally.note("crash at a write or sync");
            if self.ailments.power_goes_after_restart || at.rng.random() {
                self.kill(until);
            } else {
                self.cut_power(until);
            }
        } else if error.is_temporary() && at.now < self.ailments.full_until {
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
        let present = keelway_stream::Present::of(&run.window, self.clock(at).unix);
        let (fetcher, requests) = self.api.as_mut().context("a running node has an API")?;
        let (log, tip) = (run.pipeline.books.log().reader(), at.scenario.tip(at.now));
        self.first_ready_at.get_or_insert(at.now);
        if at.now >= at.scenario.start_of(at.scenario.storm_ends) {
            self.ready_in_calm_at.get_or_insert(at.now);
        }
        self.history.note_restored(&log, at.tally);
        fetcher.tip.store(tip, std::sync::atomic::Ordering::Relaxed);
        let mut surroundings = Surroundings {
            truth: at.truth,
            history: &mut self.history,
            fetcher,
            is_cut_off: at.network.is_cut_off(self.index, at.now),
            expire_below: run.expire_below,
            abandon_below: run.abandon_below,
            present,
            tip,
            node: self.index,
            consumer: 0,
            now: at.now,
            first_unsent: tip + u64::from(at.scenario.window.ahead) + 1,
            tally: at.tally,
        };
        requests.poll(&mut surroundings)?;
        for (number, consumer) in self.consumers.iter_mut().enumerate() {
            if at.now >= consumer.stalled_until {
                surroundings.consumer = number;
                (consumer.read(&log, &mut surroundings, at.rng))
                    .with_context(|| format!("consumer {number}"))?;
            }
        }
        Ok(())
    }
}
